//! A fabric that works, and changes that break it in one place at a time.
//!
//! The engine's charts speak for networks in which nearly everything fits, and their arguments turn on
//! how two or three exceptions combine. Other networks have too many exceptions, or too few tiers.

use super::{Destination, Draw};
use hopcheck_model::{
    Action, Family, Filter, Interval, Match, Name, Op, Port, PortSet, Prefix, Stage, SwitchId,
    VrfId,
};
use rand::prelude::*;

const VRF: VrfId = VrfId(0);

struct Pod {
    uppers: Vec<SwitchId>,
    racks: Vec<SwitchId>,
}

fn prefix(bits: u32, length: u8) -> Prefix {
    Prefix::new(Family::V4, u128::from(bits) << 96, length)
}

impl Draw {
    pub(super) fn tiers(&mut self) {
        self.network.add_vrf("default").expect("it is the first");
        let borders = self.several(1, 2, |draw| draw.add_switch(false, 1));
        let spines = self.several(2, 2, |draw| draw.add_switch(true, 0));
        let pods = self.several(2, 3, |draw| Pod {
            uppers: draw.several(2, 2, |draw| draw.add_switch(true, 0)),
            racks: draw.several(2, 3, |draw| draw.add_switch(false, 2)),
        });
        for &spine in &spines {
            borders.iter().for_each(|&border| self.link(border, spine));
        }
        for pod in &pods {
            for (&upper, &spine) in pod.uppers.iter().zip(&spines) {
                for lower in pod.racks.iter().copied().chain([spine]) {
                    self.link(lower, upper);
                    if self.chance(0.15) {
                        self.link(lower, upper);
                    }
                }
            }
        }
        let cabled = self.one_of(&pods[0].racks);
        self.link(cabled, cabled);

        self.route_to(prefix(0, 0), &borders, &self.switches(), true);
        for (number, pod) in (1..).zip(&pods) {
            self.route_pod(number << 24, pod, &[&borders[..], &spines].concat());
        }
        self.filter_tiers(&pods);
    }

    /// Along the shortest paths to the nearest of the owners, which deliver or else discard.
    pub(super) fn route_to(
        &mut self,
        dst: Prefix,
        owners: &[SwitchId],
        at: &[SwitchId],
        delivers: bool,
    ) {
        self.destinations.push(Destination { vrf: VRF, prefix: dst, owner: owners[0] });
        let distances: Vec<_> = owners.iter().map(|&owner| self.distances(owner)).collect();
        let distance = |switch| distances.iter().map(|it| it[&switch]).min();
        for &switch in at {
            let ports = self
                .ports_where(switch, |peer| peer.is_some_and(|it| distance(it) < distance(switch)));
            let action = match owners.contains(&switch) {
                true if delivers => self.toward(switch, switch, false),
                true => Action::Discard,
                false if dst.length() == 0 && self.chance(0.5) => {
                    self.install(switch, &Op::SetGroup { id: "up".into(), ports });
                    Action::Group("up".into())
                }
                false
                    if self.tables.entry(switch).or_default().groups.get("up") == Some(&ports) =>
                {
                    Action::Group("up".into())
                }
                false => Action::Ports(ports),
            };
            self.install(switch, &Op::SetRoute { vrf: VRF, dst, action });
        }
    }

    /// The ports whose peer, or lack of one, passes the test.
    fn ports_where(&self, switch: SwitchId, test: impl Fn(Option<SwitchId>) -> bool) -> PortSet {
        let peer =
            |port: &Port| if let Port::Link { peer, .. } = port { Some(*peer) } else { None };
        let ports = self.network.switch(switch).ports.iter();
        ports.filter(|(_, port)| test(peer(port))).map(|(name, _)| name).collect()
    }

    /// A null-routed aggregate, racks' prefixes, and hosts that are at home, have moved, or float.
    fn route_pod(&mut self, bits: u32, pod: &Pod, above: &[SwitchId]) {
        let everywhere = self.switches();
        let aggregated =
            if self.chance(0.5) { everywhere.clone() } else { [above, &pod.uppers].concat() };
        self.route_to(prefix(bits, 8), &pod.uppers, &aggregated, false);
        for block in 0..3 {
            let (bits, owner) = (bits | (block as u32) << 16, pod.racks[..2].get(block).copied());
            if let Some(owner) = owner {
                let twin = pod.racks.last().copied().filter(|_| self.chance(0.15));
                let owners: Vec<_> = [owner].into_iter().chain(twin).collect();
                self.route_to(prefix(bits, 16), &owners, &everywhere, true);
            }
            for host in 0..self.below(4) as u32 {
                let (home, length) = (self.one_of(&pod.racks), self.one_of(&[32, 32, 32, 28]));
                let mut at = vec![home, self.switch()];
                if Some(home) != owner {
                    at.extend(pod.uppers.iter().copied().chain(owner));
                }
                self.route_to(prefix(bits | host << 8, length), &[home], &at, true);
            }
        }
    }

    /// A fence, and in some pods a policy that one of the parallel switches departs from.
    fn filter_tiers(&mut self, pods: &[Pod]) {
        let is_fenced = self.chance(0.7);
        for switch in self.switches() {
            let edges = self.ports_where(switch, |peer| peer.is_none());
            if is_fenced && !edges.is_empty() && self.chance(0.97) {
                let matching = Match { dport: Interval::new(22, 23), ..Match::ANY };
                let fence = Filter { id: "fence".into(), matching, ..self.tiers_filter(switch) };
                let (stage, ports, action) = (Stage::Out, Some(edges), Action::Deny);
                self.install(
                    switch,
                    &Op::SetFilter(Filter { stage, ports, action, priority: 99, ..fence }.into()),
                );
            }
        }
        for pod in pods {
            // Bound to no port, to the uplinks, or to the racks' links.
            let side = self.one_of(&[None, None, Some(false), Some(true)]);
            for number in 0..self.one_of(&[0, 0, 1, 3]) {
                let filter = self.tiers_filter(pod.uppers[0]);
                let action = if self.chance(0.25) { Action::Permit } else { Action::Deny };
                let id = format!("policy{number}").into();
                let filter = Filter { id, action, ..filter };
                for &upper in &pod.uppers {
                    let is_rack = |peer: Option<SwitchId>| peer.is_some_and(|it| it > upper);
                    let ports = side.map(|side| self.ports_where(upper, |it| is_rack(it) == side));
                    if self.chance(0.9) {
                        self.install(
                            upper,
                            &Op::SetFilter(Filter { ports, ..filter.clone() }.into()),
                        );
                    }
                }
            }
        }
    }

    fn tiers_filter(&mut self, switch: SwitchId) -> Filter {
        let Destination { prefix, owner, .. } = self.destination();
        let matching = Match {
            dst: self.chance(0.6).then(|| prefix.into()),
            dport: self.one_of(&[22, 80, 81].map(Interval::only)),
            ..Match::ANY
        };
        let ports = match self.below(6) {
            0 => Some(self.ports_where(switch, |peer| peer.is_none())),
            1 => Some(self.ports_where(switch, |peer| peer.is_some())),
            2 => Some(self.ports_where(switch, |peer| peer.is_some_and(|peer| peer < switch))),
            3 => Some(self.ports(switch)),
            _ => None,
        };
        let stage = if self.chance(0.4) { Stage::Out } else { Stage::In };
        let action = match self.below(8) {
            0 => Action::Permit,
            1 | 2 if stage == Stage::In => self.tiers_action(switch, owner),
            _ => Action::Deny,
        };
        Filter { matching, ports, stage, action, ..self.blind_filter(switch) }
    }

    /// Usually some of the right ports, and now and then one more, or an end.
    fn tiers_action(&mut self, switch: SwitchId, owner: SwitchId) -> Action {
        let narrow = self.chance(0.5);
        match (self.toward(switch, owner, narrow), self.below(12)) {
            (Action::Ports(ports), 0..3) => {
                Action::Ports(ports.iter().map(Name::from).chain([self.port(switch)]).collect())
            }
            (_, 3) => self.one_of(&[Action::Deliver, Action::Deny, Action::Discard]),
            (action, _) => action,
        }
    }

    /// One in a rack's prefix.
    pub(super) fn spare_address(&mut self) -> Destination {
        let racks: Vec<_> =
            self.destinations.iter().filter(|it| it.prefix.length() == 16).copied().collect();
        let rack = self.one_of(&racks);
        let address =
            Destination { prefix: prefix((rack.prefix.bits() >> 96) as u32 | 0xff01, 32), ..rack };
        self.destinations.push(address);
        address
    }

    /// A step of a handover, in any order: the home or a neighbour delivers, lets go, or passes it on.
    pub(super) fn hand_over(&mut self, address: Destination) -> (SwitchId, Vec<Op>) {
        let Destination { vrf, prefix: dst, owner } = address;
        let distances = self.distances(owner).into_iter();
        let near: Vec<SwitchId> = distances.filter(|it| it.1 == 1).map(|it| it.0).collect();
        let neighbour = self.one_of(&near);
        let back = Action::Ports(self.ports_where(owner, |peer| peer == Some(neighbour)));
        let (switch, action) = match self.below(7) {
            0 | 1 => (owner, Some(Action::Deliver)),
            2 => (owner, Some(back)),
            3 | 4 => (neighbour, Some(Action::Deliver)),
            _ => (neighbour, None),
        };
        let set = |action| Op::SetRoute { vrf, dst, action };
        (switch, vec![action.map_or(Op::DeleteRoute { vrf, dst }, set)])
    }

    pub(super) fn tiers_op(&mut self, switch: SwitchId) -> Op {
        let known =
            self.tables.entry(switch).or_default().routes.keys().choose(&mut self.rng).copied();
        let own = self.destinations.iter().find(|it| Some((it.vrf, it.prefix)) == known).copied();
        let Destination { vrf, prefix: mut dst, owner } =
            own.filter(|_| self.chance(0.6)).unwrap_or_else(|| self.destination());
        match self.below(20) {
            0..5 => return Op::SetFilter(self.tiers_filter(switch).into()),
            5 => return Op::DeleteFilter { id: self.filter_id(switch) },
            6 | 7 => return Op::DeleteRoute { vrf, dst },
            8 | 9 => return Op::SetPort { port: self.port(switch), up: self.chance(0.2) },
            10 | 11 => {
                if let Action::Ports(ports) = self.tiers_action(switch, self.destinations[0].owner)
                {
                    return Op::SetGroup { id: "up".into(), ports };
                }
            }
            12 | 13 => {
                dst = self.inside(dst);
                self.destinations.push(Destination { vrf, prefix: dst, owner });
            }
            _ => {}
        }
        Op::SetRoute { vrf, dst, action: self.tiers_action(switch, owner) }
    }
}
