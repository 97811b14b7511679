//! Whether a step alters where the tunnels to one address end.
//!
//! To the packet inside, a tunnel is only its ends: the switches that decapsulate it, and the ways
//! in which it is lost, denied or loops. If no changed state gains an end for the outer header, or
//! loses a switch that decapsulates, nothing that rides on it has a new finding. So an underlay
//! change costs one look at each tunnel that passes it, however many tenants there are.

use std::collections::BTreeSet;
use std::rc::Rc;

use hopcheck_model::{End, Stage, SwitchId};
use smallvec::SmallVec;

use super::Probe;
use super::riders::Harm;
use super::usage::Usage;
use crate::judge::{changed_pairs, own_changed_switches, suspected_kinds};
use crate::kinds::Kinds;
use crate::store::{ActionId, Dest, Door, Side, Sided, end_of};
use crate::walk::{Class, Ending, Ends, FanId, Graph, Landing, Search, Spoke, Target, Walker};

/// A switch's route on each side, and the spokes that it keeps, gains and loses.
pub(super) struct Reroute {
    switch: SwitchId,
    actions: Sided<Option<ActionId>>,
    fans: Sided<FanId>,
    kept: SmallVec<[Spoke; 8]>,
    added: Vec<Spoke>,
    removed: Vec<Spoke>,
}

/// Each says whether a new step of a cycle there would show for the outer header itself.
type Rerouted = SmallVec<[(Rc<Reroute>, bool); 2]>;

impl Probe<'_, '_> {
    /// Disjoint parts of a prefix that the step touches, outside which no tunnel meets a changed state.
    /// `None` if that may be so for any, or there are few.
    pub(super) fn tunnelled_parts(&mut self, within: Dest) -> Option<Vec<Dest>> {
        let (plane, together) = (self.plane, self.plane.settings.fewest_together);
        plane.rewrites.ends_in(within).map(drop).nth(together * together)?;
        if self.walker.sketcher.pace.allow_slow().is_break() {
            return Some(Vec::new());
        }
        let (mut usage, passed) = Usage::arriving(plane, &mut self.walker.fans, within)?;
        for switch in passed {
            self.tunnels_from(switch).iter().try_for_each(|&end| usage.add(end))?;
        }
        // These may come out of another tunnel anywhere.
        let mut rewritten = plane.rewrites.prefixes_meeting(within);
        rewritten.try_for_each(|prefix| usage.add(Dest { prefix, ..within }))?;
        self.walker.hits.tunnels_by_switch += 1;
        Some(usage.into_parts())
    }

    /// What the step may do to all that is tunnelled to one end. The outer headers meet it themselves,
    /// or else as riders with this harm.
    pub(super) fn harm_to(&mut self, end: Dest, ridden: Option<&Harm>) -> Option<Harm> {
        let plane = self.plane;
        (self.has_time() && plane.network().has_vrf(end.vrf)).then_some(())?;
        let class = Class::of_tunnels_to(plane, end);
        if ridden.is_some() || plane.rewrites.meets(end) {
            self.walker.hits.nested_tunnel += 1;
            return self.harm_to_class(&Class { focus: None, ..class }, ridden);
        }
        let changed = own_changed_switches(&class);
        if changed.is_empty() {
            return None;
        }
        self.asked += 1;
        let rerouted = self.rerouted(&class, &changed);
        let differing = match &rerouted {
            Some(rerouted) => rerouted.iter().map(|it| it.0.switch).collect(),
            None => changed.clone(),
        };
        // Listing a switch's tunnels pays only if the step touches many ends.
        let pays = self.asked >= plane.settings.fewest_together;
        if pays && !differing.iter().any(|&switch| self.may_pass(&class, switch)) {
            self.walker.hits.tunnel_passes_elsewhere += 1;
            return None;
        }
        let walker = &mut *self.walker;
        if rerouted.is_some_and(|it| keeps_its_ends(walker, &class, &it).is_some()) {
            walker.hits.tunnel_kept_by_next_hops += 1;
            return None;
        }
        walker.tidy(&plane.settings);
        self.reroutes.clear();
        walker.bdd.allow(plane.settings.work_limit);
        let kinds = compare(walker, &class, &changed);
        if walker.bdd.exhausted() {
            return Some(Harm::ANY);
        }
        walker.hits.tunnel_kept_its_ends += u64::from(kinds.is_empty());
        (!kinds.is_empty()).then(|| Harm { kinds, ingress: self.ingress(&class, &differing) })
    }

    fn tunnels_from(&mut self, switch: SwitchId) -> &[Dest] {
        let plane = self.plane;
        self.tunnels_from.entry(switch).or_insert_with(|| {
            let filters = plane.rewrites.filters.iter().filter(|it| it.0 == switch);
            let actions = plane.actions.used_by(switch).chain(filters.map(|it| &it.1.action));
            let outers = actions.filter_map(|it| it.rewrite()).flat_map(|rewrite| &rewrite.encap);
            outers.map(end_of).collect::<BTreeSet<_>>().into_iter().collect()
        })
    }

    /// False if no tunnel to the class begins at the switch, and no neighbour sends one to it.
    fn may_pass(&mut self, class: &Class, switch: SwitchId) -> bool {
        let view = class.plane.view(Side::After);
        self.tunnels_from(switch).binary_search(&class.dest).is_ok()
            || view.config(switch).peers.iter().any(|&peer| {
                let walker = &mut *self.walker;
                let fan = walker.fans.of_route(view, peer, class.action(Side::After, peer));
                let leads_here =
                    |spoke: Spoke| matches!(spoke.to, Target::Door(door) if door.switch == switch);
                walker.fans.spokes(fan).any(leads_here) || !only_routes(walker, class, peer)
            })
    }

    /// If all that differs is where some switches' routes lead, those at which it may matter.
    fn rerouted(&mut self, class: &Class, changed: &[SwitchId]) -> Option<Rerouted> {
        let view = class.plane.view(Side::After);
        class.plane.delta.refiltered.is_empty().then_some(())?;
        let mut rerouted = Rerouted::new();
        for &switch in changed {
            only_routes(self.walker, class, switch).then_some(())?;
            let reroute = self.reroute(class, switch);
            let Reroute { actions, fans, .. } = *reroute;
            // On a cycle, a port that leads where another does is still a new step. The outer header
            // then has that loop too, if it can start at the switch.
            let shows_loops = !self.expects_loops
                && self.walker.passes_outer(view, class, Stage::In, Door { switch, index: 0 });
            let is_moot = match (fans.before.end(), fans.after.end()) {
                (None, None) => {
                    shows_loops && rejoins(self.walker, class, changed, &reroute).is_some()
                }
                // `deliver` and `decap` have the same fan.
                _ => fans.before == fans.after && actions.before == actions.after,
            };
            rerouted.extend((!is_moot).then_some((reroute, shows_loops)));
        }
        Some(rerouted)
    }

    fn reroute(&mut self, class: &Class, switch: SwitchId) -> Rc<Reroute> {
        let actions = Sided::from_fn(|side| class.action(side, switch));
        if let Some(known) = self.reroutes.get(&switch).filter(|it| it.actions == actions) {
            return known.clone();
        }
        let all = &mut self.walker.fans;
        let fans =
            Sided::from_fn(|side| all.of_route(class.plane.view(side), switch, actions[side]));
        let (kept, differing) = all.compare(fans.before, fans.after);
        let is_new = |spoke: &Spoke| all.spokes(fans.after).any(|own| own == *spoke);
        let (added, removed) = differing.into_iter().partition(is_new);
        let reroute = Rc::new(Reroute { switch, actions, fans, kept, added, removed });
        self.reroutes.insert(switch, reroute.clone());
        reroute
    }
}

/// Whether the switch's `in` filters at most deny the class, and its routes may use any port.
fn only_routes(walker: &mut Walker, class: &Class, switch: SwitchId) -> bool {
    let view = class.plane.view(Side::After);
    let config = view.config(switch);
    config.plain_doors
        || config.arrivals.ways.iter().zip(0..).all(|(way, index)| {
            let guard = walker.guard(view, class, Stage::In, Door { switch, index });
            way.barred.is_none() && walker.guards.only_denies(guard)
        })
}

/// Whether the next hops that came or went lead on to the same doors as one that stays, as a plane of
/// spines does.
fn rejoins(
    walker: &mut Walker,
    class: &Class,
    changed: &[SwitchId],
    reroute: &Reroute,
) -> Option<()> {
    let view = class.plane.view(Side::After);
    let search = Search { view, class, barred: changed, sought: None };
    let mut onward = |&Spoke { departure, to }: &Spoke| {
        let Target::Door(door) = to else { return None };
        departure
            .is_none_or(|out| walker.passes_outer(view, class, Stage::Out, out))
            .then_some(())?;
        search.behind(walker, door).filter(|fan| fan.end().is_none())
    };
    let mut covered = None;
    for spoke in reroute.added.iter().chain(&reroute.removed) {
        let own = Some(onward(spoke)?);
        (covered == own || reroute.kept.iter().any(|kept| onward(kept) == own)).then_some(())?;
        covered = own;
    }
    walker.hits.tunnel_rejoins += u64::from(covered.is_some());
    Some(())
}

/// A quick proof for the usual step, which adds or removes some of a switch's next hops: it looks
/// only beyond those, and beyond the others until it has seen the same ends.
fn keeps_its_ends(walker: &mut Walker, class: &Class, rerouted: &Rerouted) -> Option<()> {
    let barred: SmallVec<[SwitchId; 2]> = rerouted.iter().map(|it| it.0.switch).collect();
    let search =
        Search { view: class.plane.view(Side::After), class, barred: &barred, sought: None };
    for (reroute, shows_loops) in rerouted {
        let Reroute { fans, kept, added, removed, .. } = &**reroute;
        (fans.before.end().is_none() && fans.after.end().is_none()).then_some(())?;
        if !shows_loops {
            search.beyond(walker, kept.iter().copied())?;
        }
        let added = search.beyond(walker, added.iter().copied())?;
        let removed = search.beyond(walker, removed.iter().copied())?;
        let gained = added.iter().filter(|it| !removed.contains(it));
        let lost = removed.iter().filter(|it| it.1 == End::Delivered && !added.contains(it));
        let sought: Ends = gained.chain(lost).copied().collect();
        let kept =
            Search { sought: Some(&sought), ..search }.beyond(walker, kept.iter().copied())?;
        sought.iter().all(|it| kept.contains(it)).then_some(())?;
    }
    Some(())
}

/// The kinds of finding that can be new, by how the changed states' ends differ.
fn compare(walker: &mut Walker, class: &Class, changed: &[SwitchId]) -> Kinds {
    let plane = class.plane;
    let pairs = changed_pairs(walker, class, changed);
    let mut kinds = suspected_kinds(walker, class, &pairs);
    let graphs = Sided::from_fn(|side| {
        Graph::explore(walker, plane.view(side), class, pairs.iter().map(|pair| pair[side]))
    });
    // Each way of being delivered: a switch, and whether it decapsulates.
    let exit = |side: Side, ending: &Ending| {
        let is_route = !ending.by_filter && graphs[side].vertex(ending.vertex).switch().is_some();
        let decaps = is_route && Landing::at(class, side, ending.switch) != Landing::Plain;
        (ending.end == End::Delivered).then_some((ending.switch, decaps))
    };
    let exits = [Side::Before, Side::After]
        .map(|side| graphs[side].endings().iter().filter_map(move |it| exit(side, it)));
    for own in exits.into_iter().flatten().collect::<BTreeSet<_>>() {
        let bdd = &mut walker.bdd;
        let leading =
            Sided::from_fn(|side| graphs[side].ending_in(bdd, |it| exit(side, it) == Some(own)));
        for pair in &pairs {
            let Sided { before, after } =
                Sided::from_fn(|side| leading[side][graphs[side].id(pair[side])]);
            let [gained, lost] = [bdd.minus(after, before), bdd.minus(before, after)];
            if !class.focused(bdd, gained).is_empty() {
                return Kinds::all();
            }
            if !class.focused(bdd, lost).is_empty() {
                kinds |= Kinds::LOOP | Kinds::BLACK_HOLE;
            }
        }
    }
    kinds
}
