//! The packets that come to an unmodelled rule which has a place among its switch's rules.

use hopcheck_model::{Hook, Match, PortSet, Stage, SwitchId};

use super::rewrite::{Effect, Packet};
use super::{Class, Spot, Vertex, Walker};
use crate::sets::Set;
use crate::store::{IngressAcl, StackId, View};

impl Walker {
    /// The headers that come to the rule at one of its switch's vertices, with the stack that they have there.
    pub(super) fn coming_to(
        &mut self,
        (view, class): (View, &Class),
        vertex: Vertex,
        (matching, hook): (&Match, &Hook),
    ) -> Vec<(StackId, Set)> {
        let (stack, spot) = vertex.parts();
        let switch = vertex.switch().expect("only a switch has rules");
        let barred = if let Spot::Ingress(ingress) = spot {
            view.ingress_acl(ingress).barred.as_ref()
        } else {
            None
        };
        match (hook, spot) {
            (Hook::Filter { stage: Stage::In, priority, ports }, Spot::Ingress(ingress)) => {
                let arrivals = &view.config(switch).arrivals;
                let own = &view.network.switch(switch).ports;
                let is_behind = |it: &PortSet| {
                    it.iter().any(|port| {
                        arrivals.index_of(Some(port)) == ingress.index && own.contains_key(port)
                    })
                };
                let met = ports.as_ref().is_none_or(is_behind).then(|| {
                    self.unfiltered(
                        (view, class),
                        stack,
                        view.ingress_acl(ingress),
                        matching,
                        *priority,
                    )
                });
                Vec::from_iter(met.map(|set| (stack, set)))
            }
            (Hook::Filter { stage: Stage::Out, priority, ports }, _) => {
                let (departures, mut met) = (&view.config(switch).departures, Vec::new());
                for (action, set) in self.actions_at(view, class, vertex).0 {
                    for (effect, set) in self.effects(class, stack, &action, set) {
                        let Effect::Act(leaving, action) = effect else { continue };
                        let live = view.live_ports(switch, action, barred).map(|it| it.0);
                        let named = live.filter(|it| ports.as_ref().is_none_or(|p| p.contains(it)));
                        let mut ingresses =
                            Vec::from_iter(named.map(|it| departures.index_of(Some(it))));
                        ingresses.dedup();
                        for ingress_acl in
                            ingresses.into_iter().map(|it| &departures.ways[it as usize])
                        {
                            let own = self.unfiltered(
                                (view, class),
                                leaving,
                                ingress_acl,
                                matching,
                                *priority,
                            );
                            met.push((leaving, self.bdd.and(own, set)));
                        }
                    }
                }
                met
            }
            (&Hook::Route { length }, Spot::Routes(_)) => {
                vec![(stack, self.unrouted((view, class), switch, stack, matching, length))]
            }
            // An ingress that bars a port looks the route up itself.
            (&Hook::Route { length }, Spot::Ingress(ingress)) if barred.is_some() => {
                let packet = Packet::of(class, stack);
                let guard = self.guard_for(view, class, packet.as_ref(), Stage::In, ingress);
                let limit = view.plane.settings.work_limit;
                let filtered = self.guards.split(&mut self.bdd, guard, limit).acted_on;
                let own = self.unrouted((view, class), switch, stack, matching, length);
                vec![(stack, self.bdd.minus(own, filtered))]
            }
            _ => Vec::new(),
        }
    }

    /// The headers that meet the match, and no filter of the ingress ACL above this priority.
    fn unfiltered(
        &mut self,
        (view, class): (View, &Class),
        stack: StackId,
        ingress_acl: &IngressAcl,
        matching: &Match,
        priority: i64,
    ) -> Set {
        let matched = class.outermost_in(&mut self.bdd, stack, [matching]);
        let Some(acl) = ingress_acl.acl.as_ref().filter(|_| !matched.is_empty()) else {
            return matched;
        };
        let headers = Packet::of(class, stack).map_or_else(|| class.cube(), |it| it.seen.cube());
        let filters = headers.map(|it| view.ranked(acl, &it)).unwrap_or_default();
        let above = filters.iter().take_while(|it| it.priority > priority);
        let taken = class.outermost_in(&mut self.bdd, stack, above.map(|it| &it.matching));
        self.bdd.minus(matched, taken)
    }

    /// The headers that meet the match, and have no route at the switch that is longer than `length`.
    pub fn unrouted(
        &mut self,
        (view, class): (View, &Class),
        switch: SwitchId,
        stack: StackId,
        matching: &Match,
        length: u8,
    ) -> Set {
        let matched = class.outermost_in(&mut self.bdd, stack, [matching]);
        let packet = Packet::of(class, stack);
        let levels: Vec<_> = match &packet {
            Some(packet) => packet.levels().collect(),
            None => class.levels.iter().collect(),
        };
        let longer = levels.into_iter().filter(|it| {
            it.dest.prefix.length() > length
                && view.network.has_vrf(it.dest.vrf)
                && it.get(view.side, switch).is_some()
        });
        let longer = Vec::from_iter(longer.map(|it| Match::route(it.dest.vrf, it.dest.prefix)));
        let taken = class.outermost_in(&mut self.bdd, stack, &longer);
        self.bdd.minus(matched, taken)
    }
}
