//! One of the kernel's or zebra's routes.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use hopcheck_feeds::linux::{IpNextHop, IpRoute};
use hopcheck_model::{Family, Name, Prefix};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType, RouteVia};

use crate::netlink::ip;

pub const DEAD: u32 = 1;
const ON_LINK: u32 = 4;
pub const LINK_DOWN: u32 = 16;
const OFFLOAD_FAILED: u32 = 1 << 29;
const KERNEL: u8 = 2;
const ADVERTISED: u8 = 9;
/// The unit of a route's lifetime.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct KernelHop {
    pub interface: u32,
    pub gateway: Option<IpAddr>,
    pub flags: u32,
    pub is_black_hole: bool,
    /// Why the model can't follow it.
    pub oddity: Option<&'static str>,
}

impl KernelHop {
    /// Its flags are left out, since they change with no message.
    pub fn target(&self) -> (u32, Option<IpAddr>) {
        (self.interface, self.gateway)
    }
}

/// When a route's lifetime ends. Each message gives a slightly different time, so all are equal.
#[derive(Clone, Copy, Debug)]
pub struct Expiry(pub Option<Instant>);

impl PartialEq for Expiry {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Of a prefix's routes, those with one key are rivals, which the kernel keeps in an order.
pub type RouteIdentity = (u32, u8, Option<Prefix>, u32);

#[derive(Clone, Debug, PartialEq)]
pub struct KernelRoute {
    pub table: u32,
    pub metric: u32,
    pub kind: RouteType,
    pub protocol: u8,
    pub from: Option<Prefix>,
    pub tos: u8,
    /// IPv6's choice among routes of one metric, in the word that `ip` has for it.
    pub preference: Option<String>,
    pub source: Option<IpAddr>,
    /// By the hardware.
    pub is_refused: bool,
    pub hops: Vec<KernelHop>,
    pub next_hop_id: Option<u32>,
    pub expiry: Expiry,
}

impl KernelRoute {
    pub fn new(message: &RouteMessage) -> KernelRoute {
        let header = &message.header;
        let mut route = KernelRoute {
            table: header.table.into(),
            metric: 0,
            kind: header.kind,
            protocol: header.protocol.into(),
            from: None,
            tos: header.tos,
            preference: None,
            source: None,
            is_refused: header.flags.bits() & OFFLOAD_FAILED != 0,
            hops: vec![hop(0, header.flags.bits(), &message.attributes)],
            next_hop_id: None,
            expiry: Expiry(None),
        };
        for attribute in &message.attributes {
            match attribute {
                RouteAttribute::Table(table) => route.table = *table,
                RouteAttribute::Priority(metric) => route.metric = *metric,
                RouteAttribute::Source(address) => {
                    let length = header.source_prefix_length;
                    route.from = ip(address)
                        .map(Family::split)
                        .map(|(family, bits)| Prefix::new(family, bits, length));
                }
                RouteAttribute::Preference(it) => {
                    route.preference = Some(format!("{it:?}").to_lowercase())
                }
                RouteAttribute::PrefSource(address) => route.source = ip(address),
                RouteAttribute::NhId(id) => route.next_hop_id = Some(*id),
                RouteAttribute::CacheInfo(it) if it.expires != 0 => {
                    let ticks = it.expires.cast_signed().max(0).unsigned_abs();
                    route.expiry = Expiry(Some(Instant::now() + TICK * ticks));
                }
                RouteAttribute::MultiPath(hops) => {
                    route.hops = hops
                        .iter()
                        .map(|it| hop(it.interface_index, it.flags.bits().into(), &it.attributes))
                        .collect();
                }
                _ => {}
            }
        }
        route
    }

    /// Whether it delivers to the router itself. Zebra tells of no such route.
    pub fn is_own(&self) -> bool {
        matches!(self.kind, RouteType::Local | RouteType::Anycast)
    }

    pub fn key(&self) -> RouteIdentity {
        (self.table, self.tos, self.from, self.metric)
    }

    /// The kernel lists such a route until it has collected it, but doesn't use it.
    pub fn has_expired(&self) -> bool {
        self.expiry.0.is_some_and(|it| it <= Instant::now())
    }

    /// Whether a router advertisement can alter its lifetime, which the kernel doesn't announce.
    pub fn may_be_advertised(&self) -> bool {
        self.protocol == ADVERTISED || self.expiry.0.is_some()
    }

    pub fn is_the_kernels(&self) -> bool {
        self.protocol == KERNEL
    }

    pub fn describe(&self, dst: Prefix, names: &IpNames) -> IpRoute {
        let next_hop = |hop: &KernelHop| IpNextHop {
            dev: names.interfaces.get(&hop.interface).cloned(),
            gateway: hop.gateway,
            is_dead: hop.flags & DEAD != 0,
            is_on_link: hop.flags & ON_LINK != 0,
            lacks_carrier: hop.flags & LINK_DOWN != 0,
            oddity: hop
                .oddity
                .or(self.is_refused.then_some(IpNextHop::NOT_OFFLOADED))
                .map(String::from),
        };
        let (kind, hops) = match self.kind {
            _ if names.hides_next_hops && self.next_hop_id.is_some() => {
                let why = "it goes by a next-hop object, and nexthop_compat_mode is 0";
                (
                    RouteType::Unicast,
                    vec![next_hop(&KernelHop { oddity: Some(why), ..KernelHop::default() })],
                )
            }
            RouteType::Unicast if self.hops.iter().any(|it| it.is_black_hole) => {
                (RouteType::BlackHole, Vec::new())
            }
            kind => (kind, self.hops.iter().map(next_hop).collect()),
        };
        IpRoute {
            kind: format!("{kind:?}").to_lowercase(),
            from: self.from,
            tos: (self.tos != 0).then(|| self.tos.to_string()),
            table: names.tables.get(&self.table).cloned().unwrap_or_else(|| self.table.to_string()),
            protocol: if self.is_the_kernels() {
                "kernel".into()
            } else {
                self.protocol.to_string()
            },
            metric: self.metric.into(),
            preference: self.preference.clone(),
            source: self.source,
            next_hop_id: self.next_hop_id.map(Into::into),
            hops,
            ..IpRoute::to(dst)
        }
    }
}

fn hop(interface: u32, flags: u32, attributes: &[RouteAttribute]) -> KernelHop {
    let mut hop = KernelHop {
        interface,
        flags: flags & (DEAD | ON_LINK | LINK_DOWN),
        ..KernelHop::default()
    };
    for attribute in attributes {
        match attribute {
            RouteAttribute::Oif(interface) => hop.interface = *interface,
            RouteAttribute::Gateway(address) => hop.gateway = ip(address),
            RouteAttribute::Via(RouteVia::Inet(address)) => hop.gateway = Some((*address).into()),
            RouteAttribute::Via(RouteVia::Inet6(address)) => hop.gateway = Some((*address).into()),
            RouteAttribute::Encap(_) => hop.oddity = Some(IpNextHop::ENCAPSULATES),
            _ => {}
        }
    }
    hop
}

/// What is needed to put a route in the words of `ip`.
#[derive(Default)]
pub struct IpNames {
    pub interfaces: BTreeMap<u32, Name>,
    /// The routing tables that `ip rule` calls by a name of the administrator's.
    pub tables: BTreeMap<u32, String>,
    /// The kernel doesn't say what becomes of routes when their next-hop objects change.
    pub hides_next_hops: bool,
}

/// How a route can be seen to rest on a next-hop object. It names a group, but not the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NextHopUse {
    Id(u32),
    Target((u32, Option<IpAddr>)),
}
