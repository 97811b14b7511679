//! Whether a step alters where the tunnels to one address end.
//!
//! To the packet inside, a tunnel is only its ends: the switches that decapsulate it, and the ways
//! in which it is lost, denied or loops. If no changed state gains an end for the outer header, or
//! loses a switch that decapsulates, nothing that rides on it has a new finding. So an underlay
//! change costs one look at each tunnel end, however many tenants there are.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{End, Key, Stage, SwitchId};
use smallvec::SmallVec;

use super::Harm;
use crate::judge::{Upstream, changed_pairs, own_changed_switches, suspected_kinds};
use crate::store::{Dest, Door, Plane, Side, Sided};
use crate::walk::{Class, Ending, Ends, FanId, Graph, Landing, Search, Spoke, Target, Walker};

/// With more switches upstream of a change than this, all tunnels are taken to pass it.
const MOST_INGRESS: usize = 64;

/// Lasts for one step.
#[derive(Default)]
pub(crate) struct Underlay {
    /// For some changed switches, the ends of the tunnels that their routes lead into.
    tunnels_from: HashMap<SwitchId, HashSet<Key>>,
    asked: usize,
}

impl Underlay {
    /// `end` is an address that no rewrite acts on, but those that only decapsulate.
    pub fn harm_to(&mut self, plane: &Plane, walker: &mut Walker, end: Dest) -> Option<Harm> {
        if plane.delta.edited || !plane.settings.shortcuts {
            return Some(Harm::ANY);
        }
        let class = Class::of_tunnels_to(plane, end);
        let changed = own_changed_switches(&class);
        if changed.is_empty() || !plane.network().has_vrf(end.vrf) {
            return None;
        }
        self.asked += 1;
        let rerouted = rerouted(walker, &class, &changed);
        let differing = match &rerouted {
            Some(rerouted) => rerouted.iter().map(|it| it.0).collect(),
            None => changed.clone(),
        };
        // Listing a switch's tunnels pays only if the step touches many ends.
        let pays = self.asked >= plane.settings.fewest_together;
        if pays && !differing.iter().any(|&switch| self.may_pass(walker, &class, switch)) {
            walker.hits.tunnel_passes_elsewhere += 1;
            return None;
        }
        if rerouted.is_some_and(|it| keeps_its_ends(walker, &class, &it).is_some()) {
            walker.hits.tunnel_kept_by_next_hops += 1;
            return None;
        }
        walker.tidy(&plane.settings);
        walker.bdd.allow(plane.settings.work_limit);
        let kinds = compare(walker, &class, &changed);
        if walker.bdd.exhausted() {
            return Some(Harm::ANY);
        }
        if kinds == [false; 3] {
            walker.hits.tunnel_kept_its_ends += 1;
            return None;
        }
        let mut upstream = Upstream::of(&changed);
        let is_all = upstream.extend(walker, &class, MOST_INGRESS);
        Some(Harm { kinds, ingress: is_all.then_some(upstream.switches) })
    }

    /// False if no tunnel to the class begins at the switch, and no neighbour sends one to it.
    fn may_pass(&mut self, walker: &mut Walker, class: &Class, switch: SwitchId) -> bool {
        let (plane, view) = (class.plane, class.plane.view(Side::After));
        let own = self.tunnels_from.entry(switch).or_insert_with(|| {
            let routes = plane.actions.of_switch(switch).map(|id| plane.actions.get(id));
            let filters = plane.rewrites.filters.iter().filter(|it| it.0 == switch);
            let rewrites =
                routes.chain(filters.map(|it| &it.1.action)).filter_map(|it| it.rewrite());
            rewrites.flat_map(|rewrite| &rewrite.encap).map(Key::of).collect()
        });
        own.contains(&class.dest.first())
            || view.config(switch).peers.iter().any(|&peer| {
                let fan = walker.fans.of_route(view, peer, class.action(Side::After, peer));
                let leads_here =
                    |spoke: Spoke| matches!(spoke.to, Target::Door(door) if door.switch == switch);
                walker.fans.spokes(fan).any(leads_here) || !only_routes(walker, class, peer)
            })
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

type Rerouted = SmallVec<[(SwitchId, Sided<FanId>); 2]>;

/// If all that differs is where some switches' routes lead, those switches with their fans.
fn rerouted(walker: &mut Walker, class: &Class, changed: &[SwitchId]) -> Option<Rerouted> {
    let plane = class.plane;
    plane.delta.refiltered.is_empty().then_some(())?;
    let mut rerouted = Rerouted::new();
    for &switch in changed {
        only_routes(walker, class, switch).then_some(())?;
        let actions = Sided::from_fn(|side| class.action(side, switch));
        let fans =
            Sided::from_fn(|side| walker.fans.of_route(plane.view(side), switch, actions[side]));
        // `deliver` and `decap` have the same fan.
        let is_same = fans.before == fans.after
            && (fans.after.end().is_none() || actions.before == actions.after);
        rerouted.extend((!is_same).then_some((switch, fans)));
    }
    Some(rerouted)
}

/// A quick proof for the usual step, which adds or removes some of a switch's next hops: it looks
/// only beyond those, and beyond the others until it has seen the same ends.
fn keeps_its_ends(walker: &mut Walker, class: &Class, rerouted: &Rerouted) -> Option<()> {
    let barred: SmallVec<[SwitchId; 2]> = rerouted.iter().map(|it| it.0).collect();
    let search =
        Search { view: class.plane.view(Side::After), class, barred: &barred, sought: None };
    for (_, fans) in rerouted {
        (fans.before.end().is_none() && fans.after.end().is_none()).then_some(())?;
        let spokes = Sided::from_fn(|side| {
            SmallVec::<[Spoke; 64]>::from_iter(walker.fans.spokes(fans[side]))
        });
        let having = |own: Side, other: Side, shared: bool| {
            let others = &spokes[other];
            spokes[own].iter().copied().filter(move |it| others.binary_search(it).is_ok() == shared)
        };
        let added = search.beyond(walker, having(Side::After, Side::Before, false))?;
        let removed = search.beyond(walker, having(Side::Before, Side::After, false))?;
        let gained = added.iter().filter(|it| !removed.contains(it));
        let lost = removed.iter().filter(|it| it.1 == End::Delivered && !added.contains(it));
        let sought: Ends = gained.chain(lost).copied().collect();
        let kept = Search { sought: Some(&sought), ..search }
            .beyond(walker, having(Side::After, Side::Before, true))?;
        sought.iter().all(|it| kept.contains(it)).then_some(())?;
    }
    Some(())
}

/// By kind, whether the changed states' ends differ in a way that can make a finding new.
fn compare(walker: &mut Walker, class: &Class, changed: &[SwitchId]) -> [bool; 3] {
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
                return [true; 3];
            }
            if !class.focused(bdd, lost).is_empty() {
                kinds = [true, true, kinds[2]];
            }
        }
    }
    kinds
}
