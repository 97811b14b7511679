//! Whose entries gain or lose reachability by a step.

mod candidates;
mod ends;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{End, Header, Match, Path, Reachability, Scope, Shift, Step, SwitchId, VrfId};

use self::ends::Ends;
use crate::area::changed_switches;
use crate::sets::Set;
use crate::store::{Plane, Side, Sided};
use crate::walk::{
    Analysis, Class, Comparison, Ending, Entry, Tracer, Upstream, Vertex, Walker, changed_pairs,
};
use crate::{Engine, Settings};

/// A shift names this many of its switches, and of its destinations.
const MOST_NAMED: usize = 32;
/// Visits to switches and steps of symbolic work, over all classes and both sides. They take a few
/// seconds.
const MOST_WORK: usize = 30_000_000;
/// What cutting the lists on its paths down to one class is taken to cost.
const FIXED_WORK: usize = 5000;
/// Past this many times [`Settings::fewest_broad`] switches, going upstream costs more than walking from all of them does.
const UPSTREAM_FACTOR: usize = 4;

/// What [`Engine::diff`] has found, in one scope or in several.
#[derive(Default)]
pub struct Diff {
    shifts: BTreeMap<(Reachability, VrfId, Vec<SwitchId>), Shift>,
    work: usize,
    incomplete: bool,
}

impl Diff {
    /// False if some destinations were too many, or too complex, to look at.
    pub fn is_complete(&self) -> bool {
        !self.incomplete
    }

    /// Adds what was found in a later scope.
    pub fn merge(&mut self, other: Diff) {
        self.incomplete |= other.incomplete;
        for (key, more) in other.shifts {
            let Some(shift) = self.shifts.get_mut(&key) else {
                self.shifts.insert(key, more);
                continue;
            };
            shift.partly |= more.partly;
            shift.prefixes += more.prefixes - more.addresses.len() as u64;
            more.addresses.into_iter().for_each(|addresses| name(shift, addresses));
        }
    }

    /// Losses first, and the widest first.
    pub fn into_shifts(self) -> Vec<Shift> {
        let mut shifts: Vec<Shift> = self.shifts.into_values().collect();
        shifts.sort_by_key(|it| (it.reachability, std::cmp::Reverse(it.switches * it.prefixes)));
        shifts
    }

    /// False once there is no more room for work.
    ///
    /// A class that is too complex, and any after the first share of work, is tried with one header. If that
    /// shows nothing, its pieces may still keep the diff complete.
    fn look_at(&mut self, walker: &mut Walker, class: &Class) -> bool {
        if self.work <= MOST_WORK
            && self.attempt(walker, class, class, class.plane.settings.work_limit)
        {
            return true;
        }
        begin(walker, class);
        let header = class.pick(&mut walker.bdd, Set::ALL);
        let has_room = self.work <= 2 * MOST_WORK && !class.plane.budget.is_spent();
        let shifts =
            has_room && header.is_some_and(|it| self.compare(walker, &class.only(&it), class));
        self.incomplete = self.incomplete || shifts || !self.in_pieces(walker, class);
        has_room
    }

    /// Says whether all were within the work limit. They leave half of the work to the other classes.
    fn in_pieces(&mut self, walker: &mut Walker, class: &Class) -> bool {
        let mut is_cut_short = false;
        let cuts = class.in_pieces(1, |piece, steps| {
            is_cut_short |= self.work > MOST_WORK / 2;
            is_cut_short || self.attempt(walker, piece, class, steps)
        });
        cuts.is_some() && !is_cut_short
    }

    /// Says whether these steps sufficed.
    fn attempt(&mut self, walker: &mut Walker, class: &Class, whole: &Class, steps: u64) -> bool {
        begin(walker, class);
        walker.bdd.allow(steps);
        let before = walker.bdd.steps();
        self.compare(walker, class, whole);
        self.work += (walker.bdd.steps() - before) as usize;
        !walker.has_given_up()
    }

    /// `class` is all or a part of `whole`, by which a shift is named. Says whether it found one.
    fn compare(&mut self, walker: &mut Walker, class: &Class, whole: &Class) -> bool {
        let network = class.plane.network();
        let switches = switches_that_may_shift(walker, class, &mut self.work);
        if switches.is_empty() {
            return false;
        }
        let Comparison { sides, entries, .. } = Comparison::new(walker, class, &switches);
        self.work +=
            FIXED_WORK + switches.len() + sides.before.graph.len() + sides.after.graph.len();
        let mut has_shifted = false;
        let ends = Ends::new(&mut walker.bdd, &sides);
        for reachability in
            [Reachability::Lost, Reachability::Degraded, Reachability::Moved, Reachability::Gained]
        {
            let bdd = &mut walker.bdd;
            let (mut from, mut example, mut partly) = (BTreeSet::new(), None, false);
            let mut sets = Vec::new();
            for entry in &entries {
                let set = ends.shifted(bdd, reachability, entry.vertices);
                let Some(header) = class.pick(bdd, set) else { continue };
                partly |= class.focus.is_some() || class.pick(bdd, !set).is_some();
                from.insert(entry.state.switch);
                example.get_or_insert((entry, header));
                sets.push(set);
            }
            let Some((entry, header)) = example else { continue };
            sets.sort_unstable();
            sets.dedup();
            let hull = class.hull(bdd, &sets, &header);
            let hull = class.set_of(bdd, [&Match::route(hull.vrf, hull.prefix)]);
            let key = (reachability, class.dest.vrf, from.iter().copied().collect());
            let is_new = !bdd.exhausted() && !self.shifts.contains_key(&key);
            let both = entry.vertices.before.zip(entry.vertices.after);
            let both = both.filter(|_| reachability == Reachability::Moved);
            let new = both.map(|(before, after)| ends.new_deliveries(bdd, Sided { before, after }));
            let moved_to =
                new.into_iter().flatten().find(|it| bdd.holds(it.1, &header)).map(|it| it.0);
            let shows = |it: &Ending| {
                (it.end == End::Delivered) != (reachability == Reachability::Degraded)
                    && moved_to.is_none_or(|own| own == it.switch)
            };
            let paths = if is_new {
                paths_of(walker, class, (entry, header), shows)
            } else {
                Sided::default()
            };
            if walker.bdd.exhausted() {
                continue;
            }
            let shift = self.shifts.entry(key).or_insert_with(|| Shift {
                reachability,
                from: from
                    .iter()
                    .take(MOST_NAMED)
                    .map(|&it| network.switch_name(it).clone())
                    .collect(),
                switches: from.len() as u64,
                addresses: Vec::new(),
                prefixes: 0,
                partly,
                header: header.named(network),
                before: paths.before,
                after: paths.after,
            });
            shift.partly |= partly;
            name(shift, whole.addresses(&walker.bdd, hull, &header));
            has_shifted = true;
        }
        has_shifted
    }
}

/// A path of the header on each side where the entry exists. The entry is walked by itself, so that the
/// choice doesn't depend on which others were. The later one has an ending that `shows` the shift, if any does.
fn paths_of(
    walker: &mut Walker,
    class: &Class,
    (entry, header): (&Entry, Header),
    shows: impl Fn(&Ending) -> bool,
) -> Sided<Option<Path>> {
    let (only, start) = (class.only(&header), std::slice::from_ref(&entry.state));
    Sided::from_fn(|side| {
        let view = entry.vertices[side].map(|_| class.plane.view(side))?;
        let analysis = Analysis::new(walker, view, &only, [entry.state.vertex(view)]);
        let tracer =
            (!walker.bdd.exhausted()).then(|| Tracer::new(&analysis, &walker.bdd, header))?;
        let chosen = tracer.path_to(start, |ending, _| match side {
            Side::Before => ending.end == End::Delivered,
            Side::After => shows(ending),
        });
        let path = chosen.or_else(|| tracer.path_round(&entry.state));
        Some(path.unwrap_or_else(|| tracer.any_path(&entry.state)))
    })
}

fn name(shift: &mut Shift, addresses: String) {
    if !shift.addresses.contains(&addresses) {
        shift.prefixes += 1;
        shift.addresses.extend((shift.addresses.len() < MOST_NAMED).then_some(addresses));
    }
}

impl Engine {
    /// Applies the step, and adds what it does to the destinations in `scope`, a part of the engine's.
    pub fn diff(&mut self, step: &Step, scope: &Scope, diff: &mut Diff) {
        self.across_within(step, Some(scope), |plane, walker| {
            candidates::classes(plane, walker).find(|it| !diff.look_at(walker, it));
            diff.incomplete |= plane.budget.is_spent();
        });
    }
}

fn begin(walker: &mut Walker, class: &Class) {
    // The classes behind one port join the same lists, so their sets are worth keeping.
    let settings = class.plane.settings;
    walker.tidy(&Settings { cache_items: 32 * settings.cache_items, ..settings });
    walker.bdd.allow(class.plane.settings.work_limit);
}

/// Whether packets come to a changed state only by routes and filters that leave them as they are.
fn is_plain(plane: &Plane) -> bool {
    plane.settings.shortcuts && plane.rewrites.is_empty()
}

/// Only an entry whose packets can come to a state that shifts fares otherwise than it did.
fn switches_that_may_shift(walker: &mut Walker, class: &Class, work: &mut usize) -> Vec<SwitchId> {
    let plane = class.plane;
    let all = || (0..plane.network().switch_slots() as u32).map(SwitchId).collect();
    if plane.is_edited() {
        return all();
    }
    let shifting = shifting_switches(walker, class, work);
    if shifting.is_empty() {
        return shifting;
    } else if !is_plain(plane) {
        return all();
    }
    let mut upstream = Upstream::of(&shifting);
    let mut switches =
        match upstream.extend(walker, class, plane.settings.fewest_broad * UPSTREAM_FACTOR) {
            true => upstream.switches,
            false => plane.network().switches().map(|(id, _)| id).collect(),
        };
    switches.retain(|&it| Side::BOTH.iter().any(|&side| plane.view(side).wiring(it).has_entries()));
    switches.sort_unstable();
    if switches.len() < plane.settings.fewest_together.pow(2) {
        return switches;
    }
    // Other paths usually make up for a changed state. That shows without the entries' own lists.
    let sides = Sided::from_fn(|side| {
        Analysis::new(
            walker,
            plane.view(side),
            class,
            switches.iter().map(|&it| Vertex::Routes(it)),
        )
    });
    *work += sides.before.graph.len() + sides.after.graph.len();
    let ends = Ends::new(&mut walker.bdd, &sides);
    switches.retain(|&switch| {
        let (config, routes) = (plane.view(Side::After).config(switch), Vertex::Routes(switch));
        ends.may_shift(&mut walker.bdd, Sided::from_fn(|side| sides[side].graph.id(routes)))
            || !config.u_turns
            || class.may_be_steered(plane.view(Side::After), switch)
            || plane.delta().refiltered.binary_search(&switch).is_ok()
    });
    switches
}

/// Those with a changed state whose deliveries differ. A path is the same on both sides up to its first
/// changed state, so an entry's differ only if it comes to one of these.
fn shifting_switches(walker: &mut Walker, class: &Class, work: &mut usize) -> Vec<SwitchId> {
    let changed = changed_switches(class);
    let pairs = changed_pairs(walker, class, &changed);
    let sides = Sided::from_fn(|side| {
        Analysis::new(walker, class.plane.view(side), class, pairs.iter().map(|pair| pair[side]))
    });
    *work += changed.len() + sides.before.graph.len() + sides.after.graph.len();
    let ends = Ends::new(&mut walker.bdd, &sides);
    let shifting = pairs.iter().filter(|pair| {
        ends.may_shift(&mut walker.bdd, Sided::from_fn(|side| sides[side].graph.id(pair[side])))
    });
    let mut switches = Vec::from_iter(shifting.filter_map(|it| it.after.switch()));
    switches.dedup();
    switches
}
