//! ARP and IPv6's neighbour discovery. No rule routes them, but without them nothing crosses a port.

use std::net::IpAddr;

use crate::{
    Family, Filter, Hook, Interface, Interval, Match, Network, Port, PortSet, Prefix, Premises,
    Role, Stage, SwitchId, TO, Unmodelled,
};

const ICMPV6: u16 = 58;

/// The questions or the answers that arrive by a port with this address, or that its router sends.
pub fn discovery_header((ip, subnet): (IpAddr, Prefix), arrives: bool, is_question: bool) -> Match {
    let (family, bits) = Family::split(ip);
    let own = Prefix::host(family, bits);
    // An unnumbered port's neighbour may have any address.
    let other = if subnet == own { Prefix::all(family) } else { subnet };
    let (src, dst) = if arrives { (other, own) } else { (own, other) };
    let solicited_nodes = Prefix::new(Family::V6, 0xff02 << 112 | 0x1_ff00_0000, 104);
    let (dst, proto) = match family {
        Family::V4 => (dst, Interval::ANY_PROTO),
        Family::V6 => (if is_question { solicited_nodes } else { dst }, Interval::only(ICMPV6)),
    };
    Match { src: Some(src.into()), dst: Some(dst.into()), proto, ..Match::ANY }
}

impl Interface {
    /// With no IPv4 subnet, its IPv4 routes have IPv6 next hops.
    pub(crate) fn needs_discovery_for_ipv4(&self) -> bool {
        !self.addresses.iter().any(|it| it.ip.is_ipv4() && it.length < 32)
    }
}

impl Premises {
    /// The rules for the ports of a dumped router on which a filter by hand stops neighbour discovery.
    pub fn broken_by_deny(
        &self,
        filter: &Filter,
        interfaces: &[Interface],
        at @ (network, switch): (&Network, SwitchId),
    ) -> Vec<Unmodelled> {
        let mut rules = Vec::new();
        if !filter.may_stop_discovery()
            || !self.is_a_dumped_router()
            || self.lowered_filter(&filter.id).is_some_and(|it| **it == *filter)
        {
            return rules;
        }
        for port in filter.stops_discovery(interfaces, at) {
            let all = network.switch(switch).ports.keys();
            let parts = all.filter(|it| it.split_once(TO).is_some_and(|it| it.0 == port.name));
            let ports: PortSet = parts.chain([&port.name]).collect();
            let dst = (!port.needs_discovery_for_ipv4()).then(|| Prefix::all(Family::V6).into());
            rules.extend([(Stage::In, "into"), (Stage::Out, "out of")].map(|(stage, way)| {
                Unmodelled {
                    id: format!("filter {}, {way} {}", filter.id, port.name).into(),
                    matching: Match { dst, ..Match::ANY },
                    hook: Some(Hook::Filter {
                        stage,
                        priority: i64::MAX,
                        ports: Some(ports.clone()),
                    }),
                    why: "it stops neighbour discovery, and with that the port's IPv6".into(),
                }
            }));
        }
        rules
    }
}

impl Filter {
    /// On some router. ARP meets no IP filter.
    pub fn may_stop_discovery(&self) -> bool {
        let Match { sport, dport, .. } = self.matching;
        let (dst, proto) = (Some(Prefix::all(Family::V6).into()), Interval::only(ICMPV6));
        self.is_deny_on_top()
            && [sport, dport] == [Interval::ANY_PORT; 2]
            && self.matching.overlaps(&Match { dst, proto, ..Match::ANY })
    }

    /// The ports that need neighbour discovery, which this filter would stop.
    pub(crate) fn stops_discovery<'a>(
        &self,
        all: &'a [Interface],
        (network, switch): (&Network, SwitchId),
    ) -> Vec<&'a Interface> {
        let ports =
            || all.iter().filter(|it| matches!(it.role, Role::Port | Role::Data | Role::Outside));
        let is_routed =
            |ip| matches!(ip, IpAddr::V6(it) if !it.is_unicast_link_local() && !it.is_loopback());
        let data = all.iter().filter(|it| it.role != Role::Management);
        let has_ipv6 = data.flat_map(|it| &it.addresses).any(|it| is_routed(it.ip));
        let directions: &[bool] = match (self.stage, &self.ports) {
            (_, None) => &[true, false],
            (Stage::In, _) => &[true],
            (Stage::Out, _) => &[false],
        };
        let (Match { src, dst, .. }, may_stop) = (self.matching, self.may_stop_discovery());
        let is_linked = |name: &str| {
            let mut own = network.switch(switch).ports.iter();
            own.any(|(it, port)| *port != Port::Edge && it.split(TO).next() == Some(name))
        };
        let stopped = ports().filter(|_| may_stop).filter(|port| {
            let (vrf, dscp) = (network.vrf_id(&port.vrf), Interval::only(0));
            let meets = |(arrives, header): (bool, Match)| {
                let (own, all) = if arrives { (src, header.src) } else { (dst, header.dst) };
                let spares_some =
                    own.zip(all).is_some_and(|(own, all)| !own.enclosing().covers(all.enclosing()));
                // A deny of some of a port's hosts cuts off only those.
                self.matching.overlaps(&Match { vrf, dscp, ..header })
                    && (!spares_some || port.role == Role::Outside || is_linked(&port.name))
            };
            let is_needed = has_ipv6 || port.needs_discovery_for_ipv4();
            let mut headers = port.addresses.iter().filter(|it| it.ip.is_ipv6()).flat_map(|it| {
                let sorts =
                    directions.iter().flat_map(|&arrives| [(arrives, true), (arrives, false)]);
                sorts.map(|(arrives, is_question)| {
                    (arrives, discovery_header((it.ip, it.subnet()), arrives, is_question))
                })
            });
            let is_bound = |name: &str| {
                name.strip_prefix(&*port.name)
                    .is_some_and(|it| it.is_empty() || it.starts_with(" ("))
            };
            is_needed
                && self.ports.as_ref().is_none_or(|it| it.iter().any(is_bound))
                && headers.any(meets)
        });
        stopped.collect()
    }
}
