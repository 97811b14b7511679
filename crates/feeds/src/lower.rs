//! Turns a device's routes and filters into the model's tables.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use hopcheck_model::{Action, Family, Header, Match, Name, Network, Op, PortSet, Prefix};
use hopcheck_model::{Rewrite, Tables, Unmodelled, VrfId};

use crate::device::{DEFAULT_VRF, Device, InterfaceKind, NextHop, Route, Target, host};

/// FRR gives this address to every unnumbered BGP neighbour, so it tells nothing of who that is.
const UNNUMBERED: IpAddr = IpAddr::V4(Ipv4Addr::new(169, 254, 0, 1));

/// The other end of a link.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Peer {
    /// `None` if it isn't known. It is then taken to be that of this end.
    pub vrf: Option<Name>,
    pub addresses: Vec<IpAddr>,
}

/// What lowering must know beyond the device itself.
pub struct Surroundings<'a> {
    pub network: &'a Network,
    /// By the device's linked ports. Every other port faces hosts or another network.
    pub peers: BTreeMap<Name, Peer>,
    /// The addresses of all devices in the network, as far as they are known.
    pub addresses: &'a BTreeSet<IpAddr>,
    /// Whether the links were worked out from dumps, which may not show them all.
    pub may_lack_links: bool,
}

impl Device {
    pub fn tables(&self, around: &Surroundings) -> Tables {
        let mut tables = Tables::default();
        let mut routes: Vec<&Route> =
            self.routes.iter().filter(|it| is_forwarded(it.dst)).collect();
        // Of equal metrics, the first listed forwards.
        routes.sort_by_key(|route| route.metric);
        let mut lowered = BTreeMap::new();
        for route in routes {
            lowered.entry((&route.vrf, route.dst)).or_insert(route);
        }
        for route in lowered.into_values() {
            self.lower_route(route, around, &mut tables);
        }
        if let Some(vrf) = around.network.vrf_id(&DEFAULT_VRF) {
            for &address in &self.tunnel_addresses {
                tables.routes.insert((vrf, host(address)), Rewrite::decap().into());
            }
        }
        self.filters
            .iter()
            .for_each(|filter| tables.apply(&Op::SetFilter(Arc::new(filter.clone()))));
        self.gaps
            .iter()
            .for_each(|gap| add_gap(&mut tables, gap.id.clone(), gap.matching, gap.why.clone()));
        tables.down =
            self.ports().filter(|(_, it)| it.is_down).map(|(name, _)| name.clone()).collect();
        tables
    }

    fn lower_route(&self, route: &Route, around: &Surroundings, tables: &mut Tables) {
        let Route { vrf: vrf_name, dst, .. } = route;
        let vrf = around.network.vrf_id(vrf_name);
        let action = vrf_of(around, vrf_name).and_then(|_| self.action(route, around));
        if let Err(why) = &action {
            let matching = Match { vrf, dst: Some((*dst).into()), ..Match::ANY };
            add_gap(tables, format!("route {vrf_name} {dst}").into(), matching, why.clone());
        }
        let Some(vrf) = vrf else { return };
        // An unmodelled route still takes its packets away from shorter ones.
        tables.routes.insert((vrf, *dst), action.unwrap_or(Action::Deliver));
        if let Target::Connected(port) = &route.target
            && let Some(peer) = around.peers.get(port)
            && let Ok(action) = self.forward(vrf_name, [port], around)
        {
            for neighbour in peer.addresses.iter().map(|&it| host(it)).filter(|&it| dst.covers(it))
            {
                tables.routes.entry((vrf, neighbour)).or_insert_with(|| action.clone());
            }
        }
    }

    fn action(&self, route: &Route, around: &Surroundings) -> Result<Action, String> {
        match &route.target {
            Target::Deliver => Ok(Action::Deliver),
            Target::Discard => Ok(Action::Discard),
            Target::Deny => Ok(Action::Deny),
            Target::Unmodelled(why) => Err(why.clone()),
            Target::Lookup(vrf) => Ok(Rewrite::lookup(vrf_of(around, vrf)?).into()),
            Target::Tunnel(ends) => self.tunnel(ends, around),
            // Sent over a link, a subnet's unused addresses would bounce between its two ends.
            Target::Connected(port)
                if around.peers.contains_key(port)
                    && route.dst.length() + 1 < route.dst.family().width() =>
            {
                Ok(Action::Deliver)
            }
            Target::Connected(port) => {
                self.through(route, &[NextHop { interface: port.clone(), gateway: None }], around)
            }
            Target::Forward(hops) => self.through(route, hops, around),
        }
    }

    fn through(
        &self,
        route: &Route,
        hops: &[NextHop],
        around: &Surroundings,
    ) -> Result<Action, String> {
        let kind = |hop: &NextHop| {
            self.interfaces.get(&hop.interface).map_or(InterfaceKind::Port, |it| it.kind)
        };
        match hops {
            [hop] if kind(hop) == InterfaceKind::Vrf && hop.interface != route.vrf => {
                return Ok(Rewrite::lookup(vrf_of(around, &hop.interface)?).into());
            }
            [hop] if matches!(kind(hop), InterfaceKind::Loopback | InterfaceKind::Vrf) => {
                return Ok(Action::Deliver);
            }
            _ => {}
        }
        for hop in hops {
            let is_known = hop.gateway.is_some_and(|it| around.addresses.contains(&it));
            let is_linked = around.peers.contains_key(&hop.interface);
            let may_be_inside = around.may_lack_links
                && hop.gateway == Some(UNNUMBERED)
                && !self.interfaces.get(&hop.interface).is_some_and(|it| it.leads_outside);
            match kind(hop) {
                InterfaceKind::Port if may_be_inside && !is_linked => {
                    return Err(format!(
                        "its next hop on {} is unnumbered, and no cabling says where that leads",
                        hop.interface
                    ));
                }
                InterfaceKind::Port if is_known && !is_linked => {
                    return Err(format!(
                        "its next hop on {} is in the network, but no link leads there",
                        hop.interface
                    ));
                }
                InterfaceKind::Port | InterfaceKind::Management => {}
                _ => return Err(format!("it leaves by {}, which is no port", hop.interface)),
            }
        }
        self.forward(&route.vrf, hops.iter().map(|hop| &hop.interface), around)
    }

    /// A packet takes the VRF of the interface that it arrives on, so the sender changes it.
    fn forward<'a>(
        &self,
        vrf: &Name,
        ports: impl IntoIterator<Item = &'a Name>,
        around: &Surroundings,
    ) -> Result<Action, String> {
        let ports: PortSet = ports.into_iter().collect();
        let arrives_in = |port: &str| {
            let own = || self.interfaces.get(port).map_or(vrf.clone(), |it| it.vrf());
            Some(around.peers.get(port)?.vrf.clone().unwrap_or_else(own))
        };
        let vrfs: BTreeSet<Name> = ports.iter().filter_map(arrives_in).collect();
        let action = Action::Ports(ports);
        match vrfs.first() {
            _ if vrfs.len() > 1 => Err("its next hops are in different VRFs".into()),
            Some(other) if other != vrf => {
                Ok(Rewrite { then: Some(action), ..Rewrite::lookup(vrf_of(around, other)?) }.into())
            }
            _ => Ok(action),
        }
    }

    fn tunnel(&self, ends: &[IpAddr], around: &Surroundings) -> Result<Action, String> {
        let vrf = vrf_of(around, &DEFAULT_VRF)?;
        let outer = |end: &IpAddr| {
            let (family, dst) = Family::split(*end);
            let own =
                self.tunnel_addresses.iter().map(|&it| Family::split(it)).find(|it| it.0 == family);
            Header { src: own.map_or(0, |(_, bits)| bits), ..Header::to(vrf, family, dst).vxlan() }
        };
        match ends.iter().map(outer).collect::<BTreeSet<Header>>() {
            outers if outers.is_empty() => Err("it names no tunnel end".into()),
            outers => Ok(Rewrite::encap(outers).into()),
        }
    }
}

fn vrf_of(around: &Surroundings, name: &str) -> Result<VrfId, String> {
    around.network.vrf_id(name).ok_or_else(|| format!("the network has no VRF {name:?}"))
}

fn add_gap(tables: &mut Tables, id: Name, matching: Match, why: String) {
    tables.apply(&Op::SetUnmodelled(Arc::new(Unmodelled { id, matching, hook: None, why })));
}

/// Routers don't forward loopback and link-local destinations, and multicast has tables of its own.
pub(crate) fn is_forwarded(dst: Prefix) -> bool {
    let never = [
        (Family::V4, 127 << 120, 8),
        (Family::V4, 224 << 120, 4),
        (Family::V6, 1, 128),
        (Family::V6, 0xfe80 << 112, 10),
        (Family::V6, 0xff << 120, 8),
    ];
    !never.iter().any(|&(family, bits, length)| Prefix::new(family, bits, length).covers(dst))
}
