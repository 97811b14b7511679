//! ARP and IPv6's neighbour discovery. No rule routes them, but without them nothing crosses a port.

use std::net::IpAddr;

use crate::{
    Family, Filter, Interface, Interval, Match, Network, Port, Prefix, Role, Stage, SwitchId, TO,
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

impl Filter {
    /// A port that needs neighbour discovery, which this filter would stop. ARP meets no IP filter.
    pub(crate) fn stops_discovery<'a>(
        &self,
        all: &'a [Interface],
        (network, switch): (&Network, SwitchId),
    ) -> Option<&'a Interface> {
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
        let Match { src, dst, sport, dport, .. } = self.matching;
        let may_stop = self.is_deny_on_top() && [sport, dport] == [Interval::ANY_PORT; 2];
        let is_linked = |name: &str| {
            let mut own = network.switch(switch).ports.iter();
            own.any(|(it, port)| *port != Port::Edge && it.split(TO).next() == Some(name))
        };
        ports().filter(|_| may_stop).find(|port| {
            let (vrf, dscp) = (network.vrf_id(&port.vrf), Interval::only(0));
            let meets = |(arrives, header): (bool, Match)| {
                let (own, all) = if arrives { (src, header.src) } else { (dst, header.dst) };
                let spares_some =
                    own.zip(all).is_some_and(|(own, all)| !own.enclosing().covers(all.enclosing()));
                // A deny of some of a port's hosts cuts off only those.
                self.matching.overlaps(&Match { vrf, dscp, ..header })
                    && (!spares_some || port.role == Role::Outside || is_linked(&port.name))
            };
            // With no IPv4 subnet, its IPv4 routes have IPv6 next hops.
            let is_needed =
                has_ipv6 || !port.addresses.iter().any(|it| it.ip.is_ipv4() && it.length < 32);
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
        })
    }
}
