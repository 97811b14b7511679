//! Addresses that every router treats specially, whatever its routes say.

use std::net::{IpAddr, Ipv4Addr};

use hopcheck_model::{Family, Prefix};

/// FRR gives this address to every unnumbered BGP neighbour, so it tells nothing of who that is.
pub(crate) const UNNUMBERED: IpAddr = IpAddr::V4(Ipv4Addr::new(169, 254, 0, 1));

/// For a next hop of an IPv4 route. FRR's stand-in for an unnumbered neighbour has a static entry.
pub(crate) fn needs_arp(gateway: Option<IpAddr>) -> bool {
    gateway.is_none_or(|it| it.is_ipv4() && it != UNNUMBERED)
}

/// Routers don't forward loopback and link-local destinations, and multicast has tables of its own.
pub fn is_forwarded(dst: Prefix) -> bool {
    let never = [
        (Family::V4, 127 << 120, 8),
        (Family::V4, 224 << 120, 4),
        (Family::V6, 1, 128),
        (Family::V6, 0xfe80 << 112, 10),
        (Family::V6, 0xff << 120, 8),
    ];
    !never.iter().any(|&(family, bits, length)| Prefix::new(family, bits, length).covers(dst))
}
