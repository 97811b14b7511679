//! The parts of the network that stay connected without a router, and which of its routes lead to each.

use std::collections::BTreeSet;

use hopcheck_model::{Bypass, Family, Name, PortSet, Prefix, SwitchId, Way};

use super::Surroundings;
use super::fib::{Exits, Fib, FibEntry, Fibs, RouteEffect};
use crate::device::{Device, InterfaceKind, whole_port};
use crate::linux::IpRoute;

/// A link counts whatever its state and its VRFs, since it may come up, and any switch may leak.
pub(super) struct Side {
    /// The router's links to it.
    pub ports: Vec<Name>,
    /// They all end at one switch, in one VRF.
    pub is_hairpin: bool,
    pub has_tunnel_ends: bool,
    /// What lies beyond its edge ports, and also beyond the router's or another side's.
    pub shared: BTreeSet<Prefix>,
}

pub(super) fn has_interface(ports: &PortSet, name: &Name) -> bool {
    ports.iter().any(|it| whole_port(it) == *name)
}

impl Surroundings {
    pub(super) fn sides(&self) -> Vec<Side> {
        let neighbour = |port: &Name| self.far_end(self.switch, port).map(|it| it.0);
        let mut parts = Vec::<BTreeSet<SwitchId>>::new();
        for first in self.peers.keys().filter_map(neighbour).filter(|&it| it != self.switch) {
            if !parts.iter().any(|it| it.contains(&first)) {
                parts.push(self.network.side_of(self.switch, [first]));
            }
        }
        let beyond = |&switch: &SwitchId| self.directory.beyond(self.network.switch(switch));
        let own = beyond(&self.switch);
        let others = parts.iter().map(|it| BTreeSet::from_iter(it.iter().flat_map(beyond)));
        let others = Vec::from_iter(others);
        // Two sites may well use the same subnet, but there is only one Internet.
        let is_shared = |dst: &Prefix| {
            own.contains(dst)
                || dst.length() == 0 && others.iter().filter(|it| it.contains(dst)).count() > 1
        };
        let side = |(part, beyond): (&BTreeSet<SwitchId>, &BTreeSet<Prefix>)| {
            let links = self.peers.iter();
            let links = links.filter(|it| neighbour(it.0).is_some_and(|it| part.contains(&it)));
            let ends = BTreeSet::from_iter(links.clone().map(|it| (neighbour(it.0), &it.1.vrf)));
            Side {
                ports: links.map(|it| it.0.clone()).collect(),
                is_hairpin: ends.len() == 1,
                has_tunnel_ends: part
                    .iter()
                    .any(|&it| self.directory.ends_tunnels(self.network.switch_name(it))),
                shared: beyond.iter().copied().filter(is_shared).collect(),
            }
        };
        parts.iter().zip(&others).map(side).collect()
    }
}

impl Side {
    /// As [`Bypass::destinations`]. It claims nothing of those that are `doubted` already, nor of the links' own
    /// subnets: few networks announce those, so a neighbour's default route would break the claim.
    pub fn destinations(
        &self,
        device: &Device,
        fibs: &Fibs,
        vrf: &Name,
        doubted: &BTreeSet<Prefix>,
    ) -> Vec<(Prefix, Way)> {
        let interfaces = BTreeSet::from_iter(self.ports.iter().map(|it| whole_port(it)));
        let addresses = interfaces.iter().filter_map(|it| device.interfaces.get(it));
        let subnets = addresses.flat_map(|it| &it.addresses).map(|it| it.subnet);
        let unclaimed = BTreeSet::from_iter(subnets.chain(doubted.iter().copied()));
        let may_lead_back = |it| may_lead_to(device, &interfaces, it);
        let own = Family::ALL.iter().filter_map(|&it| fibs.merged().get(&(vrf.clone(), it)));
        let routes = own.flat_map(|it| &it.routes).filter(|it| it.1.effect != RouteEffect::Throw);
        let routes = routes.filter(|own| !unclaimed.contains(own.0));
        let ways =
            routes.map(|(&dst, it)| (dst, if may_lead_back(it) { Way::Back } else { Way::Away }));
        let mut all = Vec::from_iter(ways.chain(unclaimed.iter().map(|&it| (it, Way::Any))));
        all.sort_unstable_by_key(|it| it.0);
        let mut outer = Vec::<(Prefix, Way)>::new();
        all.retain(|&(dst, way)| {
            while outer.pop_if(|it| !it.0.covers(dst)).is_some() {}
            let around = outer.last().map_or(Way::Away, |it| it.1);
            let matters = around != Way::Any && around != way;
            outer.extend(matters.then_some((dst, way)));
            matters
        });
        all
    }
}

/// A tunnel or a leak may lead anywhere.
fn may_lead_to(device: &Device, interfaces: &BTreeSet<Name>, route: &FibEntry) -> bool {
    match &route.exits {
        Exits::By(all) => all.iter().any(|it| {
            interfaces.contains(&whole_port(it)) || device.kind_of(it) == InterfaceKind::Vxlan
        }),
        Exits::Any => !matches!(route.effect, RouteEffect::Unmodelled(_)),
        Exits::None | Exits::Local => false,
    }
}

/// Disjoint prefixes for all but what the routes keep from tunnels and from the sides that have tunnels' ends.
/// What has no route is among them, so that a far rack's route can come and go.
pub(super) fn towards_tunnels(
    device: &Device,
    sides: &[Side],
    fib: &Fib,
    family: Family,
) -> Vec<Prefix> {
    const MOST: usize = 1024;
    let ports = sides.iter().filter(|it| it.has_tunnel_ends).flat_map(|it| &it.ports);
    let interfaces = BTreeSet::from_iter(ports.map(|it| whole_port(it)));
    let routes = fib.routes.iter().filter(|it| it.1.effect != RouteEffect::Throw);
    let routes =
        Vec::from_iter(routes.map(|(&dst, it)| (dst, may_lead_to(device, &interfaces, it))));
    let mut all = Vec::new();
    add_picked(Prefix::all(family), true, &routes, &mut all);
    if all.len() > MOST { vec![Prefix::all(family)] } else { all }
}

/// Adds the parts of `whole` whose longest route is picked. `routes` are those inside it, sorted.
fn add_picked(whole: Prefix, is_picked: bool, routes: &[(Prefix, bool)], all: &mut Vec<Prefix>) {
    let (is_picked, routes) = match routes {
        [(dst, own), rest @ ..] if *dst == whole => (*own, rest),
        _ => (is_picked, routes),
    };
    if routes.iter().all(|it| it.1 == is_picked) {
        return all.extend(is_picked.then_some(whole));
    }
    let halves =
        [whole.bits(), whole.last()].map(|it| Prefix::new(whole.family(), it, whole.length() + 1));
    let (low, high) = routes.split_at(routes.partition_point(|it| halves[0].covers(it.0)));
    add_picked(halves[0], is_picked, low, all);
    add_picked(halves[1], is_picked, high, all);
}

impl IpRoute {
    /// Whether the router's claim is the same with this route as without it.
    pub fn leaves_alone(&self, bypass: &Bypass) -> bool {
        let mut ports = self.hops.iter().map(|it| it.dev.as_ref());
        let leads_back = |it: Option<&Name>| it.map(|own| has_interface(&bypass.side, own));
        bypass.within(self.dst).next().is_none()
            && match bypass.way(self.dst) {
                Way::Any => true,
                way => {
                    !self.hops.is_empty()
                        && ports.all(|it| leads_back(it) == Some(way == Way::Back))
                }
            }
    }
}
