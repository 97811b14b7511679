//! A router's routes, interfaces and policy as they are now, and their lowering to the model.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_feeds::linux::{Configuration, IpNextHop, IpRoute};
use hopcheck_feeds::{Device, Surroundings};
use hopcheck_model::{Family, Name, Op, Prefix, Tables};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType, RouteVia};

use crate::dumps::Dumps;
use crate::events::RouteEvent;
use crate::netlink::{self, ip};

const DEAD: u32 = 1;
const ON_LINK: u32 = 4;
const LINK_DOWN: u32 = 16;
const OFFLOAD_FAILED: u32 = 1 << 29;
const KERNEL: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Hop {
    pub interface: u32,
    pub gateway: Option<IpAddr>,
    pub flags: u32,
    pub encapsulates: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Route {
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
    pub hops: Vec<Hop>,
    pub next_hop_id: Option<u32>,
}

impl Route {
    pub fn new(message: &RouteMessage) -> Route {
        let header = &message.header;
        let mut route = Route {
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

    fn describe(&self, dst: Prefix, names: &Names) -> IpRoute {
        let next_hop = |hop: &Hop| IpNextHop {
            dev: names.interfaces.get(&hop.interface).cloned(),
            gateway: hop.gateway,
            is_dead: hop.flags & DEAD != 0,
            is_on_link: hop.flags & ON_LINK != 0,
            lacks_carrier: hop.flags & LINK_DOWN != 0,
            oddity: (hop.encapsulates.then_some(IpNextHop::ENCAPSULATES))
                .or(self.is_refused.then_some(IpNextHop::NOT_OFFLOADED))
                .map(String::from),
        };
        IpRoute {
            kind: format!("{:?}", self.kind).to_lowercase(),
            from: self.from,
            tos: (self.tos != 0).then(|| self.tos.to_string()),
            table: names.tables.get(&self.table).cloned().unwrap_or_else(|| self.table.to_string()),
            protocol: if self.protocol == KERNEL {
                "kernel".into()
            } else {
                self.protocol.to_string()
            },
            metric: self.metric.into(),
            preference: self.preference.clone(),
            source: self.source,
            hops: self.hops.iter().map(next_hop).collect(),
            ..IpRoute::to(dst)
        }
    }
}

fn hop(interface: u32, flags: u32, attributes: &[RouteAttribute]) -> Hop {
    let mut hop = Hop { interface, flags: flags & (DEAD | ON_LINK | LINK_DOWN), ..Hop::default() };
    for attribute in attributes {
        match attribute {
            RouteAttribute::Oif(interface) => hop.interface = *interface,
            RouteAttribute::Gateway(address) => hop.gateway = ip(address),
            RouteAttribute::Via(RouteVia::Inet(address)) => hop.gateway = Some((*address).into()),
            RouteAttribute::Via(RouteVia::Inet6(address)) => hop.gateway = Some((*address).into()),
            RouteAttribute::Encap(_) => hop.encapsulates = true,
            _ => {}
        }
    }
    hop
}

#[derive(Default)]
pub struct Router {
    /// The routes of all tables for each prefix, in the kernel's order.
    pub routes: BTreeMap<Prefix, Vec<Route>>,
    /// The kernel's [own](Route::is_own), if the others come from zebra.
    own_routes: Vec<(Prefix, Route)>,
    /// Zebra doesn't tell of the routes that close the kernel's VRFs.
    has_kernel_routes: bool,
    /// The interfaces, by index, that count as down whatever was read of them.
    pub held_down: BTreeSet<u32>,
    names: Names,
    /// Everything but its routes.
    configuration: Configuration,
    /// Whether, when all was last lowered, one route could alter the filters or another prefix's route.
    is_interdependent: Cell<bool>,
}

#[derive(Default)]
struct Names {
    interfaces: BTreeMap<u32, Name>,
    /// The routing tables that `ip rule` calls by a name of the administrator's.
    tables: BTreeMap<u32, String>,
}

impl Router {
    /// Also says whether the kernel's routes stood still while they were read.
    pub fn read(with_routes: bool, polled: &Dumps) -> anyhow::Result<(Router, bool)> {
        let mut dumps = Dumps::of_announced()?;
        let tables = dumps.table_names()?;
        dumps.extend(polled);
        let configuration = Configuration::read(dumps.texts, &dumps.unread)?;
        let names = Names { interfaces: configuration.names().collect(), tables };
        let mut router =
            Router { has_kernel_routes: with_routes, names, configuration, ..Router::default() };
        let (routes, is_whole) = netlink::dump_routes()?;
        for (dst, route) in routes.iter().map(|(dst, it)| (*dst, Route::new(it))) {
            if with_routes {
                router.routes.entry(dst).or_default().push(route);
            } else if route.is_own() {
                router.own_routes.push((dst, route));
            }
        }
        Ok((router, is_whole))
    }

    /// The router with nothing but its interfaces.
    pub fn interfaces(&self) -> &Device {
        self.configuration.interfaces()
    }

    pub fn port(&self, index: u32) -> Option<&Name> {
        let is_port =
            |name: &&Name| self.interfaces().interfaces.get(*name).is_some_and(|it| it.is_port());
        self.names.interfaces.get(&index).filter(is_port)
    }

    /// Says whether that changes anything.
    pub fn hold(&mut self, index: u32, is_up: bool) -> bool {
        if is_up { self.held_down.remove(&index) } else { self.held_down.insert(index) }
    }

    /// Returns the prefix's old routes.
    pub fn replace(&mut self, dst: Prefix, routes: Vec<Route>) -> Vec<Route> {
        let old = if routes.is_empty() {
            self.routes.remove(&dst)
        } else {
            self.routes.insert(dst, routes)
        };
        old.unwrap_or_default()
    }

    pub fn forget_rivals(&mut self, RouteEvent { dst, route, .. }: &RouteEvent) {
        let mut known = self.replace(*dst, Vec::new());
        known.retain(|it| (it.table, it.metric) != (route.table, route.metric));
        self.replace(*dst, known);
    }

    /// Zebra has one route for a prefix in each table.
    pub fn apply_zebras(&mut self, RouteEvent { dst, route, is_new, .. }: RouteEvent) {
        let mut known = self.replace(dst, Vec::new());
        known.retain(|it| it.table != route.table);
        known.extend(is_new.then_some(route));
        self.replace(dst, known);
    }

    /// False if only a reading can tell the outcome, as among several routes with one metric.
    pub fn apply_kernels(
        &mut self,
        RouteEvent { dst, route, is_new, is_alone, .. }: RouteEvent,
    ) -> bool {
        let mut known = self.replace(dst, Vec::new());
        let is_rival = |it: &Route| (it.table, it.metric) == (route.table, route.metric);
        let rivals: Vec<usize> = (0..known.len()).filter(|&it| is_rival(&known[it])).collect();
        // A next hop's flags change with no message.
        let is_named = |hop: &Hop| {
            route.hops.iter().any(|it| (it.interface, it.gateway) == (hop.interface, hop.gateway))
        };
        // IPv6 adds and deletes the next hops of a multipath route one by one.
        let has_gateways = |it: &Route| {
            it.next_hop_id.is_none() && it.hops.iter().all(|hop| hop.gateway.is_some())
        };
        let is_multipath =
            |it: &Route| dst.family() == Family::V6 && has_gateways(it) && has_gateways(&route);
        let is_same = |it: &Route| {
            it.kind == route.kind
                && it.hops.len() == route.hops.len()
                && it.hops.iter().all(is_named)
        };
        let same = rivals.iter().copied().find(|&it| is_same(&known[it]));
        let sibling = rivals.iter().copied().find(|&it| is_multipath(&known[it]));
        let mut is_clear = true;
        match (&rivals[..], same, sibling) {
            ([], ..) => known.extend(is_new.then_some(route)),
            (&[index], ..) if is_new && is_alone => known[index] = route,
            _ if is_new && is_alone => is_clear = false,
            (_, Some(index), _) if is_new => known[index] = route,
            (_, Some(index), _) => _ = known.remove(index),
            (.., Some(index)) => {
                known[index].hops.retain(|hop| !is_named(hop));
                known[index].hops.extend(route.hops.into_iter().filter(|_| is_new));
                known.retain(|it| !it.hops.is_empty());
            }
            // IPv4 may put it before its rivals too.
            _ if is_new && dst.family() == Family::V6 => known.push(route),
            _ => is_clear = false,
        }
        self.replace(dst, known);
        is_clear
    }

    /// Whether [`Self::route_tables`] shows all that comes of these events.
    pub fn can_lower_apart(&self, events: &[RouteEvent]) -> bool {
        let is_plain =
            |it: &RouteEvent| self.configuration.is_plain(&it.route.describe(it.dst, &self.names));
        !self.is_interdependent.get() && events.iter().all(is_plain)
    }

    /// The tables, and the prefixes that the router can tell to be local.
    pub fn tables(&self, around: &Surroundings) -> anyhow::Result<(Tables, Vec<Op>)> {
        let device =
            self.placed(self.configuration.device(self.described(self.routes.keys()))?, around);
        let lowered = device.tables(around);
        self.is_interdependent.set(lowered.is_interdependent);
        Ok((lowered.tables, device.local_prefixes(&around.network, around.switch)))
    }

    /// The model's routes, if the router had none but those for these prefixes.
    pub fn route_tables(&self, prefixes: &BTreeSet<Prefix>, around: &Surroundings) -> Tables {
        let mut device = self.configuration.routing(self.described(prefixes));
        device.vrfs_fall_through.extend(Family::ALL);
        self.placed(device, around).route_tables(around)
    }

    fn described<'a>(
        &'a self,
        prefixes: impl IntoIterator<Item = &'a Prefix>,
    ) -> impl Iterator<Item = IpRoute> {
        let own = self.own_routes.iter().map(|(dst, route)| (*dst, route));
        let named = prefixes.into_iter().flat_map(move |&dst| {
            self.routes.get(&dst).into_iter().flatten().map(move |route| (dst, route))
        });
        own.chain(named).map(|(dst, route)| route.describe(dst, &self.names))
    }

    fn placed(&self, mut device: Device, around: &Surroundings) -> Device {
        for name in self.held_down.iter().filter_map(|&index| self.port(index)) {
            device.interface(name).is_down = true;
        }
        device.vrfs_fall_through.retain(|_| self.has_kernel_routes);
        around.place(&mut device);
        device
    }
}
