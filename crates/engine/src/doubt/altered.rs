//! The packets that a switch may handle otherwise than it did, going by the rules that match them.

use foldhash::HashMap;
use hopcheck_model::{Hook, Stage, SwitchId};

use super::roam::{Roaming, states};
use crate::area::own_changed_switches;
use crate::sets::Set;
use crate::store::{Side, Sided, StackId};
use crate::walk::{Class, Effect, Spot, Vertex, Walker};

/// Those of a class's packets that have one stack, at one switch.
pub(super) struct Altered {
    pub switch: SwitchId,
    pub stack: StackId,
    /// Those that come by an ingress, which are all of them.
    pub at_ingresses: Set,
    /// Those that come to the routes past any filter, as they do when they have just been rewritten.
    at_routes: Set,
}

impl Altered {
    /// All of them among these headers, for the packets as they start.
    pub fn as_they_start(walker: &mut Walker, class: &Class, among: Set) -> Vec<Self> {
        // A route that does the same as a shorter one can still take packets from an unmodelled rule.
        let rerouted = class.levels.iter().flat_map(|level| level.rerouted());
        let (plane, network) = (class.plane, class.plane.network());
        let ruled = rerouted.filter(|&it| plane.unmodelled.has(it) && network.has_switch(it));
        let changed = own_changed_switches(class).into_iter().chain(ruled);
        changed.filter_map(|it| Self::at(walker, class, it, StackId::PLAIN, among)).collect()
    }

    /// `None` if there are none among these headers.
    fn at(
        walker: &mut Walker,
        class: &Class,
        switch: SwitchId,
        stack: StackId,
        among: Set,
    ) -> Option<Self> {
        let (plane, delta) = (class.plane, class.plane.delta());
        let is_replugged = delta.is_replugged(switch);
        // An edit can make the same ports lead elsewhere, and an unmodelled rule can use any.
        let any_port_counts = plane.is_edited()
            || plane.unmodelled.has(switch) && plane.tables.delta.rewired.contains(&switch);
        if is_replugged && any_port_counts {
            return Some(Self { switch, stack, at_ingresses: among, at_routes: among });
        }
        let refiltered = |walker: &mut Walker, stage: Stage, stack| {
            let edits = delta.filters_of(switch).iter().filter(|it| it.filter.stage == stage);
            class.outermost_in(&mut walker.bdd, stack, edits.map(|it| &it.filter.matching))
        };
        let mut at_ingresses = vec![refiltered(walker, Stage::In, stack)];
        let mut at_routes =
            vec![refiltered(walker, Stage::Out, stack), rerouted(walker, class, switch, stack)];
        let sides = [Side::Before, Side::After].map(|side| plane.view(side));
        for (view, state) in
            sides.iter().flat_map(|&it| states(it, switch, stack).map(move |at| (it, at)))
        {
            let sets = if is_routes(state) { &mut at_routes } else { &mut at_ingresses };
            for (action, set) in walker.actions_at(view, class, state).0 {
                for (effect, mut set) in walker.effects(class, stack, &action, set) {
                    let Effect::Act(leaving, action) = effect else { continue };
                    let [before, after] = sides.map(|it| it.live_ports(switch, action, None));
                    if !is_replugged || before.eq(after) {
                        let refiltered = refiltered(walker, Stage::Out, leaving);
                        set = walker.bdd.and(set, refiltered);
                    }
                    sets.push(set);
                }
            }
        }
        at_ingresses.extend(&at_routes);
        let [at_ingresses, at_routes] = [at_ingresses, at_routes].map(|sets| {
            let all = walker.bdd.union(&sets);
            walker.bdd.and(all, among)
        });
        (!at_ingresses.is_empty()).then_some(Self { switch, stack, at_ingresses, at_routes })
    }

    /// All of them at these switches, which are sorted, for the packets that have been rewritten.
    pub fn after_rewrites(
        walker: &mut Walker,
        class: &Class,
        roaming: &Roaming,
        changed: &[SwitchId],
    ) -> Vec<Self> {
        let mut present = HashMap::<_, Set>::default();
        for (id, &arriving) in roaming.arriving.iter().enumerate() {
            let vertex = roaming.graph.vertex(id);
            let stack = vertex.parts().0;
            if let Some(switch) = vertex.switch().filter(|it| changed.binary_search(it).is_ok())
                && ![StackId::PLAIN, StackId::TOO_DEEP].contains(&stack)
            {
                walker.bdd.grow_by(present.entry((switch, stack)).or_default(), arriving);
            }
        }
        let present = present.into_iter().filter(|it| !it.1.is_empty());
        present.filter_map(|((at, stack), set)| Self::at(walker, class, at, stack, set)).collect()
    }

    /// `state` is one of the switch's.
    pub fn at_state(&self, state: Vertex) -> Set {
        if is_routes(state) { self.at_routes } else { self.at_ingresses }
    }
}

fn is_routes(state: Vertex) -> bool {
    matches!(state.parts().1, Spot::Routes(_))
}

/// The headers whose packets have another route at the switch than they had.
fn rerouted(walker: &mut Walker, class: &Class, switch: SwitchId, stack: StackId) -> Set {
    let routes = Vertex::at(stack, Spot::Routes(switch));
    let Sided { before, after } =
        Sided::from_fn(|side| walker.actions_at(class.plane.view(side), class, routes));
    let mut alike = vec![walker.bdd.and(before.1, after.1)];
    for (action, had) in &before.0 {
        let same = after.0.iter().filter(|it| it.0 == *action);
        alike.extend(same.map(|&(_, has)| walker.bdd.and(*had, has)));
    }
    let mut differing = !walker.bdd.union(&alike);
    for rule in class.plane.unmodelled.on(Side::After, switch) {
        let Some(Hook::Route { length }) = rule.hook else { continue };
        let Sided { before, after } = Sided::from_fn(|side| {
            walker.unrouted((class.plane.view(side), class), switch, stack, &rule.matching, length)
        });
        for moved in [walker.bdd.minus(before, after), walker.bdd.minus(after, before)] {
            walker.bdd.grow_by(&mut differing, moved);
        }
    }
    differing
}
