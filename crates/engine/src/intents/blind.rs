//! Whether a step breaks an intent for packets that a blind switch could send on.
//!
//! An intent is about what comes in at its own entries. So a blind switch has those of its headers that
//! the known tables bring to some blind switch, or all of them if one is itself among the entries.

use hopcheck_model::{Kind, Must, SwitchId};

use super::findings::Case;
use super::paths::{Paths, may_pass};
use crate::blind_senders::Arrivals;
use crate::judge::{Area, Expectations};
use crate::sets::{Bdd, Set};
use crate::store::{Side, Sided};
use crate::walk::{Class, Vertex, Walker};

/// Headers whose paths from some root are another thing to the intent after the step.
struct Shift {
    newly_hit: Set,
    no_longer_hit: Set,
    newly_straying: Set,
}

impl Shift {
    fn of(bdd: &mut Bdd, paths: &Sided<Paths>, roots: &[Sided<Vertex>]) -> Self {
        let [mut newly_hit, mut no_longer_hit, mut newly_straying] = [Set::NONE; 3];
        let Sided { before, after } = paths;
        for root in roots {
            let (old, new) = (before.id(root.before), after.id(root.after));
            bdd.grow_by_excess(&mut newly_hit, after.hits[new], before.hits[old]);
            bdd.grow_by_excess(&mut no_longer_hit, before.hits[old], after.hits[new]);
            bdd.grow_by_excess(&mut newly_straying, after.strays[new], before.strays[old]);
        }
        Self { newly_hit, no_longer_hit, newly_straying }
    }

    /// `agree` is also given the headers that arrive from some entry, and those that don't from some.
    fn harm(self, bdd: &mut Bdd, must: Must, (arriving, missing): (Set, Set)) -> Set {
        match must {
            Must::Reach => bdd.or(self.no_longer_hit, self.newly_straying),
            Must::Agree => {
                let (behind, ahead) =
                    (bdd.and(self.no_longer_hit, arriving), bdd.and(self.newly_hit, missing));
                bdd.or(behind, ahead)
            }
            _ => self.newly_hit,
        }
    }
}

/// A blind switch for whose packets of the class some intent is newly and unexpectedly broken.
pub(crate) fn broken_for_blind(
    walker: &mut Walker,
    class: &Class,
    changed: &[Sided<Vertex>],
    (arrivals, expectations): (&Arrivals, &Expectations),
    visits: &mut usize,
) -> Option<SwitchId> {
    let intents = class.plane.intents.within(Area { dest: class.dest, focus: class.focus });
    // `spread` looks no further than a switch's own ports.
    intents.filter(|it| it.0.intent.must != Must::Spread).find_map(|(watched, _)| {
        let (case, must) =
            (Case { class, watched, only_new: true, rules: None }, watched.intent.must);
        let mut paths_from = |walker: &mut Walker, roots: &[Sided<Vertex>]| {
            let from = |side| Paths::new(walker, side, case, roots.iter().map(|it| it[side]));
            let paths = Sided::from_fn(from);
            *visits += paths.before.analysis.graph.len() + paths.after.analysis.graph.len();
            paths
        };
        let (nearby, bdd) = (paths_from(walker, changed), &mut walker.bdd);
        let worse = Shift::of(bdd, &nearby, changed).harm(bdd, must, (Set::ALL, Set::ALL));
        let own = watched.headers(bdd, class);
        let unexpected =
            expectations.unexpected(bdd, class, Kind::Intent, Some(&watched.intent.id));
        let suspects = [own, unexpected].into_iter().fold(worse, |all, it| bdd.and(all, it));
        class.pick(bdd, suspects)?;

        let (carried, known) = from_entries(walker, case, arrivals);
        let suspects = walker.bdd.and(suspects, carried);
        class.pick(&mut walker.bdd, suspects)?;
        // What is no news only by a blind switch's last tables may be news.
        let entries = known_entries(case, arrivals);
        let mut paths = paths_from(walker, &entries);
        let graph = &paths.before.analysis.graph;
        let met = (0..graph.len()).filter_map(|it| graph.vertex(it).switch());
        let blind = met.chain(watched.from.switches()).find(|&it| arrivals.is_blind(it));
        if let Some(blind) = blind {
            let bdd = &mut walker.bdd;
            paths.before.keep_to(bdd, |it| !arrivals.is_blind(it));
            paths.after.keep_to(bdd, |it| !arrivals.is_blind(it));
            let mut shift = Shift::of(bdd, &paths, &entries);
            if must == Must::Agree {
                // Only the first arrival makes a finding of another entry's miss.
                for entry in &entries {
                    let arrived = paths.before.hits[paths.before.id(entry.before)];
                    shift.newly_hit = bdd.minus(shift.newly_hit, arrived);
                }
            }
            let harm = shift.harm(bdd, must, known);
            let harm = bdd.and(harm, suspects);
            if class.pick(bdd, harm).is_some() {
                return Some(blind);
            }
        }
        let (paths, bdd) = (paths_from(walker, &Vec::from_iter(arrivals.all())), &mut walker.bdd);
        let mut senders = arrivals.by_switch().filter(|it| may_pass(watched, Vertex::Routes(it.0)));
        senders.find_map(|(switch, roots)| {
            let harm = Shift::of(bdd, &paths, &roots).harm(bdd, must, known);
            let harm = bdd.and(harm, suspects);
            class.pick(bdd, harm).map(|_| switch)
        })
    })
}

/// The intent's entries at known switches, as far as both sides have them.
fn known_entries(case: Case, arrivals: &Arrivals) -> Vec<Sided<Vertex>> {
    let mut entries = Vec::new();
    let known = case.watched.from.switches().filter(|&it| !arrivals.is_blind(it));
    known.for_each(|switch| case.add_entries(switch, &mut entries));
    let both = entries.into_iter().filter_map(|(_, doors)| doors.before.zip(doors.after));
    both.map(|(before, after)| Sided { before: Vertex::Door(before), after: Vertex::Door(after) })
        .collect()
}

/// The headers that a blind switch may get from the intent's entries. Then those that hit from some
/// entry, and those that would newly miss from some. A blind switch's entries go by its last known tables.
fn from_entries(walker: &mut Walker, case: Case, arrivals: &Arrivals) -> (Set, (Set, Set)) {
    let (watched, mut entries) = (case.watched, Vec::new());
    let (blind, known): (Vec<_>, Vec<_>) =
        watched.from.switches().partition(|&it| arrivals.is_blind(it));
    known.into_iter().for_each(|switch| case.add_entries(switch, &mut entries));
    let mut own = Vec::new();
    if watched.intent.must == Must::Agree {
        blind.iter().for_each(|&switch| case.add_entries(switch, &mut own));
    }
    let roots = || entries.iter().filter_map(|(_, doors)| doors.after.map(Vertex::Door));
    let own = || own.iter().filter_map(|(_, doors)| doors.after.map(Vertex::Door));
    let paths = Paths::new(walker, Side::After, case, roots().chain(own()));
    let meetings = arrivals.meetings(walker, case.class, &paths.analysis.graph);
    let (graph, bdd) = (&paths.analysis.graph, &mut walker.bdd);
    let seeds = roots().map(|root| (paths.id(root), Set::ALL));
    let reached = graph.forward(bdd, seeds, |it| may_pass(watched, graph.vertex(it)));
    let view = case.class.plane.view(Side::After);
    let is_entry = |&switch: &SwitchId| view.entry_ports(switch).next().is_some();
    let mut carried = if blind.iter().any(is_entry) { Set::ALL } else { Set::NONE };
    for (id, _, set) in meetings {
        let set = bdd.and(set, reached[id]);
        bdd.grow_by(&mut carried, set);
    }
    let (mut arriving, mut missing) = (Set::NONE, Set::NONE);
    for hits in roots().map(|root| paths.hits[paths.id(root)]) {
        bdd.grow_by(&mut arriving, hits);
        bdd.grow_by(&mut missing, !hits);
    }
    // A blind switch's entry that misses what a known one has is a finding already.
    let unreached = !arriving;
    for hits in own().map(|root| paths.hits[paths.id(root)]) {
        bdd.grow_by(&mut arriving, hits);
        bdd.grow_by_excess(&mut missing, unreached, hits);
    }
    (carried, (arriving, missing))
}
