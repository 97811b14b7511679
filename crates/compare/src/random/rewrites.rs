//! Random VRF lookups, set fields and tunnels.

use super::{Destination, Draw};
use hopcheck_model::{Action, Family, Fields, Header, Op, Prefix, Rewrite, SwitchId, VrfId};
use rand::prelude::*;
use std::net::IpAddr;

impl Draw {
    /// Where a switch ends tunnels. It lies in the first destination, which is a default route.
    pub(super) fn tunnel_end(&self, switch: SwitchId) -> Destination {
        let family = self.destinations[0].prefix.family();
        let prefix = Prefix::host(family, u128::from(0x0a00_0000 + switch.0) << 96);
        Destination { vrf: VrfId(0), prefix, owner: switch }
    }

    fn tunnel(&mut self, from: SwitchId, to: SwitchId) -> Header {
        let end = self.tunnel_end(to);
        let src = if self.chance(0.7) { self.tunnel_end(from).prefix.bits() } else { 0 };
        Header { src, ..Header::to(end.vrf, end.prefix.family(), end.prefix.bits()).vxlan() }
    }

    /// A working underlay, and some destinations that are reached over it or through a leak.
    pub(super) fn lay_overlay(&mut self) {
        for end in self.switches().into_iter().map(|it| self.tunnel_end(it)).collect::<Vec<_>>() {
            for switch in self.switches() {
                let action = match switch == end.owner {
                    true => Rewrite::decap().into(),
                    false => self.toward(switch, end.owner, false),
                };
                self.install(switch, &Op::SetRoute { vrf: end.vrf, dst: end.prefix, action });
            }
            self.destinations.push(end);
        }
        for _ in 0..1 + self.below(5) {
            let tenant = self.tenant();
            for switch in self.switches() {
                if switch == tenant.owner || self.chance(0.6) {
                    let op = self.overlay_route(switch, tenant);
                    self.install(switch, &op);
                }
            }
        }
    }

    fn tenant(&mut self) -> Destination {
        let Destination { prefix, .. } = self.destination();
        let prefix =
            if prefix.length() > 0 && self.chance(0.3) { prefix } else { self.inside(prefix) };
        // Only the VRFs of the start are sure to exist when the rule is used.
        let vrf = self.destination().vrf.max(self.destination().vrf);
        let tenant = Destination { vrf, prefix, owner: self.owner() };
        self.destinations.push(tenant);
        tenant
    }

    fn overlay_route(&mut self, switch: SwitchId, to: Destination) -> Op {
        let action: Action = match self.below(12) {
            _ if switch == to.owner => self.toward(switch, switch, false),
            0 => Rewrite::lookup(self.destination().vrf).into(),
            1 => {
                let other = self.owner();
                Rewrite::encap([self.tunnel(switch, to.owner), self.tunnel(switch, other)]).into()
            }
            _ => Rewrite::encap([self.tunnel(switch, to.owner)]).into(),
        };
        Op::SetRoute { vrf: to.vrf, dst: to.prefix, action }
    }

    pub(super) fn overlay_op(&mut self, switch: SwitchId) -> Op {
        let to = if self.chance(0.3) { self.tenant() } else { self.destination() };
        self.overlay_route(switch, to)
    }

    fn address(&mut self) -> (VrfId, Family, u128) {
        let Destination { vrf, prefix, .. } = self.destination();
        let bits = self.one_of(&[prefix.bits(), prefix.last()]);
        (vrf, prefix.family(), Prefix::host(prefix.family(), bits).bits())
    }

    fn ip_address(&mut self) -> IpAddr {
        let (_, family, bits) = self.address();
        family.address(bits)
    }

    pub(super) fn blind_rewrite(&mut self, switch: SwitchId) -> Rewrite {
        let mut rewrite = Rewrite::default();
        for _ in 0..self.one_of(&[1, 1, 1, 2, 3]) {
            let Fields { vrf, dst, src, proto, sport, dport, dscp } = &mut rewrite.set;
            match self.below(14) {
                0..3 => rewrite.decap = true,
                3..6 => *vrf = Some(self.destination().vrf),
                6 | 7 => *dst = Some(self.ip_address()),
                8 => *src = Some(self.ip_address()),
                9 => (*proto, *dport) = (Some(6), Some(self.rng.random_range(22..=23))),
                10 => (*sport, *dscp) = (Some(1024), Some(self.one_of(&[0, 46]))),
                11 => {
                    let (vrf, family, dst) = self.address();
                    rewrite.encap.push(Header::to(vrf, family, dst));
                }
                _ => {
                    let end = self.switch();
                    rewrite.encap.push(self.tunnel(switch, end));
                }
            }
        }
        Rewrite {
            then: self
                .chance(if rewrite.encap.is_empty() { 0.3 } else { 0.1 })
                .then(|| self.blind_forward(switch)),
            ..rewrite
        }
    }
}
