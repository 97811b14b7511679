//! Tenants in VRFs of their own, as operators set them up, over a network that works.
//!
//! The overlay's shortcuts speak for classes that are nearly sound, and that share their default routes
//! with many others. Blind rewrites seldom make either.

use super::{Destination, Draw};
use hopcheck_model::{
    Action, Family, Fields, Filter, Header, Interval, Match, Op, Prefix, Rewrite, Stage, SwitchId,
    VrfId,
};
use rand::prelude::*;

#[derive(Default)]
pub(super) struct Tenants {
    vrfs: Vec<VrfId>,
    /// Several may have one address, and some are reached only through another tunnel.
    ends: Vec<Destination>,
    hosts: Vec<Destination>,
    gateways: Vec<SwitchId>,
}

impl Tenants {
    pub fn is_empty(&self) -> bool {
        self.vrfs.is_empty()
    }
}

fn route(to: Destination, action: impl Into<Action>) -> Op {
    Op::SetRoute { vrf: to.vrf, dst: to.prefix, action: action.into() }
}

impl Draw {
    fn family(&self) -> Family {
        self.destinations[0].prefix.family()
    }

    fn racks(&self) -> Vec<SwitchId> {
        let racks = self.network.switches().filter(|(_, switch)| !switch.transit);
        let racks: Vec<_> = racks.map(|(id, _)| id).collect();
        if racks.is_empty() { self.switches() } else { racks }
    }

    pub(super) fn lay_tenants(&mut self) {
        for number in 0..1 + self.below(3) {
            let vrf = self.network.add_vrf(&format!("tenant{number}")).expect("the name is new");
            self.tenants.vrfs.push(vrf);
        }
        let racks = self.racks();
        racks.iter().for_each(|&rack| self.lay_end(rack));
        self.tenants.gateways = self.several(1, 2, |draw| draw.one_of(&racks));
        if self.chance(0.3) {
            self.lay_nested_ends();
        }
        for vrf in self.tenants.vrfs.clone() {
            let (prefix, manner) = (Prefix::all(self.family()), self.below(7));
            for &owner in &racks {
                let rest = Destination { vrf, prefix, owner };
                if let Some(action) = self.tenant_default(owner, manner) {
                    self.install(owner, &route(rest, action));
                }
            }
            self.destinations.push(Destination { vrf, prefix, owner: racks[0] });
            for _ in 0..2 + self.below(4) {
                self.lay_host(vrf, &racks);
            }
        }
        for _ in 0..self.one_of(&[0, 0, 1, 3]) {
            let switch = self.one_of(&racks);
            let op = self.service(switch);
            self.install(switch, &op);
        }
    }

    /// In one of the rack's own prefixes if it has one, and otherwise with routes everywhere.
    fn lay_end(&mut self, rack: SwitchId) {
        let is_own = |it: &&Destination| it.owner == rack && it.prefix.length() == 16;
        let own = self.destinations.iter().find(is_own).copied().filter(|_| self.chance(0.7));
        let end = own.map_or(self.tunnel_end(rack), |own| Destination {
            prefix: Prefix::host(own.prefix.family(), own.prefix.last()),
            ..own
        });
        let owners = if self.chance(0.15) { vec![rack, self.switch()] } else { vec![rack] };
        for switch in self.switches() {
            if owners.contains(&switch) {
                self.install(switch, &route(end, Rewrite::decap()));
            } else if own.is_none() {
                let action = self.toward(switch, rack, false);
                self.install(switch, &route(end, action));
            }
        }
        self.tenants.ends.push(end);
        self.destinations.push(end);
    }

    fn lay_nested_ends(&mut self) {
        let vrf = self.network.add_vrf("nested").expect("the name is new");
        let (racks, outer) = (self.racks(), self.tenants.ends.clone());
        for end in outer.into_iter().filter(|_| self.chance(0.6)).collect::<Vec<_>>() {
            let inner = Destination { vrf, ..end };
            for &rack in &racks {
                let tunnel = Rewrite::encap([self.outer_header(rack, end)]);
                self.install(
                    rack,
                    &route(inner, if rack == end.owner { Rewrite::decap() } else { tunnel }),
                );
            }
            self.tenants.ends.push(inner);
            self.destinations.push(inner);
        }
    }

    fn outer_header(&self, from: SwitchId, end: Destination) -> Header {
        let src = self.tunnel_end(from).prefix.bits();
        Header { src, ..Header::to(end.vrf, end.prefix.family(), end.prefix.bits()).vxlan() }
    }

    fn tunnels(&mut self, from: SwitchId, to: &[SwitchId]) -> Rewrite {
        let ends = to.iter().filter_map(|&owner| {
            let own = self.tenants.ends.iter().filter(|end| end.owner == owner);
            own.choose(&mut self.rng).copied()
        });
        let ends: Vec<Destination> = ends.collect();
        Rewrite::encap(ends.into_iter().map(|end| self.outer_header(from, end)))
    }

    fn tenant_default(&mut self, switch: SwitchId, manner: usize) -> Option<Action> {
        let gateways = self.tenants.gateways.clone();
        let (underlay, first) = (self.destinations[0].vrf, self.tenants.vrfs[0]);
        Some(match manner {
            0 => return None,
            1 | 2 => Action::Deny,
            3 => Rewrite::lookup(underlay).into(),
            _ if !gateways.contains(&switch) => self.tunnels(switch, &gateways).into(),
            4 => self.toward(switch, switch, false),
            5 => Rewrite::lookup(self.one_of(&[underlay, underlay, first])).into(),
            _ => self.translated_source(switch).into(),
        })
    }

    fn translated_source(&mut self, switch: SwitchId) -> Rewrite {
        let src = Some(self.family().address(self.tunnel_end(switch).prefix.bits()));
        let owner = if self.chance(0.8) { switch } else { self.destinations[0].owner };
        let then = match self.toward(switch, owner, false) {
            out @ (Action::Ports(_) | Action::Group(_)) => Some(out),
            _ => None,
        };
        let vrf = (then.is_none() || owner != switch).then_some(self.destinations[0].vrf);
        Rewrite { set: Fields { src, vrf, ..Fields::default() }, then, ..Rewrite::default() }
    }

    fn lay_host(&mut self, vrf: VrfId, racks: &[SwitchId]) {
        let homes = if self.chance(0.25) { 2 } else { 1 };
        let homes = self.several(homes, homes, |draw| draw.one_of(racks));
        let host = self.new_host(vrf, homes[0]);
        for &rack in racks {
            let action = match homes.contains(&rack) {
                true => self.toward(rack, rack, false),
                false if self.tenants.gateways.contains(&rack) || self.chance(0.3) => {
                    self.tunnels(rack, &homes).into()
                }
                false => continue,
            };
            self.install(rack, &route(host, action));
        }
    }

    /// Its address may be one of the underlay's too.
    fn new_host(&mut self, vrf: VrfId, owner: SwitchId) -> Destination {
        let bits = match self.chance(0.3) {
            true => self.destination().prefix.bits(),
            false => (0x6440_0000 + self.below(24) as u128) << 96,
        };
        let length = self.one_of(&[self.family().width(), self.family().width(), 29]);
        let host = Destination { vrf, prefix: Prefix::new(self.family(), bits, length), owner };
        self.tenants.hosts.push(host);
        self.destinations.push(host);
        host
    }

    /// A public address for a host, a leak of one prefix, or a filter that marks or translates.
    fn service(&mut self, switch: SwitchId) -> Op {
        let (host, underlay) = (self.one_of(&self.tenants.hosts.clone()), self.destinations[0].vrf);
        let action: Action = match self.below(5) {
            0 | 1 => {
                let public = self.new_host(underlay, switch);
                let dst = Some(self.family().address(host.prefix.bits()));
                let set = Fields { vrf: Some(host.vrf), dst, ..Fields::default() };
                return route(public, Rewrite { set, ..Rewrite::default() });
            }
            2 => {
                let vrf = self.one_of(&self.tenants.vrfs.clone());
                let prefix = Prefix::new(self.family(), host.prefix.bits(), self.one_of(&[8, 27]));
                let encap = self.tunnels(switch, &[host.owner]).encap;
                let encap = if self.chance(0.3) { encap } else { Vec::new() };
                return route(
                    Destination { vrf, prefix, ..host },
                    Rewrite { encap, ..Rewrite::lookup(host.vrf) },
                );
            }
            3 => self.translated_source(switch).into(),
            _ => Rewrite {
                set: Fields { dscp: Some(46), ..Fields::default() },
                ..Rewrite::default()
            }
            .into(),
        };
        let dport = self.one_of(&[22, 80, 4789].map(Interval::only));
        let matching = Match { vrf: self.chance(0.5).then_some(host.vrf), dport, ..Match::ANY };
        let edges = self.network.switch(switch).edge_ports().collect();
        let ports = Some(edges).filter(|_| self.chance(0.7));
        let filter =
            Filter { matching, action, ports, stage: Stage::In, ..self.blind_filter(switch) };
        Op::SetFilter(filter.into())
    }

    pub(super) fn tenant_op(&mut self, switch: SwitchId) -> Op {
        let (host, racks) = (self.one_of(&self.tenants.hosts.clone()), self.racks());
        let rest = Destination { prefix: Prefix::all(self.family()), ..host };
        match self.below(12) {
            0 | 1 => Op::DeleteRoute { vrf: host.vrf, dst: host.prefix },
            2 => self.service(switch),
            3 => {
                let manner = self.below(7);
                let action = self.tenant_default(switch, manner);
                action.map_or(Op::DeleteRoute { vrf: rest.vrf, dst: rest.prefix }, |it| {
                    route(rest, it)
                })
            }
            4 => route(self.new_host(host.vrf, switch), self.toward(switch, switch, false)),
            5 => {
                let ends = self.several(1, 2, |draw| draw.one_of(&racks));
                route(host, self.tunnels(switch, &ends))
            }
            6 => {
                // It meets the tunnels' own headers.
                let matching = Match { dport: Interval::only(4789), ..Match::ANY };
                Op::SetFilter(Filter { matching, ..self.blind_filter(switch) }.into())
            }
            _ if switch == host.owner => route(host, self.toward(switch, switch, false)),
            _ => route(host, self.tunnels(switch, &[host.owner])),
        }
    }
}
