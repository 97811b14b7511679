//! A router's routes, interfaces and policy as they are now, and their lowering to the model.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::process::Command;

use anyhow::{Context, ensure};
use hopcheck_feeds::linux::{self, IpLink, IpNextHop, IpRoute, Links};
use hopcheck_feeds::{Device, Directory, Peer, Surroundings};
use hopcheck_model::{Family, Name, Network, Op, Port, Prefix, SwitchId, Tables};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteType, RouteVia};

use crate::events::RouteEvent;
use crate::netlink::{self, ip};

const DEAD: u32 = 1;
const ON_LINK: u32 = 4;
const LINK_DOWN: u32 = 16;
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

    fn describe(&self, dst: Prefix, names: &BTreeMap<u32, Name>) -> IpRoute {
        let next_hop = |hop: &Hop| IpNextHop {
            dev: names.get(&hop.interface).cloned(),
            gateway: hop.gateway,
            is_dead: hop.flags & DEAD != 0,
            is_on_link: hop.flags & ON_LINK != 0,
            lacks_carrier: hop.flags & LINK_DOWN != 0,
            oddity: hop.encapsulates.then(|| "it encapsulates by a lightweight tunnel".into()),
        };
        IpRoute {
            kind: format!("{:?}", self.kind).to_lowercase(),
            from: self.from,
            tos: (self.tos != 0).then(|| self.tos.to_string()),
            table: self.table.to_string(),
            protocol: if self.protocol == KERNEL {
                "kernel".into()
            } else {
                self.protocol.to_string()
            },
            metric: self.metric.into(),
            preference: self.preference.clone(),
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
    /// Zebra doesn't tell of the routes that close the kernel's VRFs.
    has_kernel_routes: bool,
    /// The interfaces, by index, that count as down whatever was read of them.
    pub held_down: BTreeSet<u32>,
    links: Links,
    names: BTreeMap<u32, Name>,
    /// Everything but its routes.
    device: Device,
    /// Whether, when all was last lowered, one route could alter the filters or another prefix's route.
    is_interdependent: Cell<bool>,
}

impl Router {
    /// Also says whether the kernel's routes stood still while they were read.
    pub fn read(with_routes: bool) -> anyhow::Result<(Router, bool)> {
        let mut router = Router { has_kernel_routes: with_routes, ..Router::default() };
        router.read_configuration()?;
        let (routes, is_whole) =
            if with_routes { netlink::dump_routes()? } else { (Vec::new(), true) };
        for (dst, route) in routes {
            router.routes.entry(dst).or_default().push(Route::new(&route));
        }
        Ok((router, is_whole))
    }

    pub fn port(&self, index: u32) -> Option<&Name> {
        self.names
            .get(&index)
            .filter(|&name| self.device.interfaces.get(name).is_some_and(|it| it.is_port()))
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

    pub fn local_prefixes(&self, network: &Network, switch: SwitchId) -> Vec<Op> {
        self.device.local_prefixes(network, switch)
    }

    /// Reads interfaces, rules and filters. They change rarely, so `ip` and `nft` do the decoding.
    fn read_configuration(&mut self) -> anyhow::Result<()> {
        let links: Vec<IpLink> = serde_json::from_str(&output("ip", &["-j", "-d", "addr"])?)?;
        self.names = links.iter().map(|link| (link.ifindex, link.ifname.clone())).collect();
        self.links = Links(links.into_iter().map(|link| (link.ifname.clone(), link)).collect());
        let mut device = Device::default();
        self.links.describe(&mut device);
        linux::add_rules(
            &mut device,
            &self.links,
            &output("ip", &["-j", "-4", "rule"])?,
            Family::V4,
        )?;
        linux::add_rules(
            &mut device,
            &self.links,
            &output("ip", &["-j", "-6", "rule"])?,
            Family::V6,
        )?;
        linux::add_netconf(&mut device, &output("ip", &["-j", "netconf"])?)?;
        linux::add_ruleset(&mut device, &output("nft", &["-j", "list", "ruleset"])?)?;
        self.device = device;
        Ok(())
    }

    /// Whether [`Self::route_tables`] shows all that comes of these events.
    pub fn can_lower_apart(&self, events: &[RouteEvent]) -> bool {
        let is_plain =
            |it: &RouteEvent| it.route.describe(it.dst, &self.names).is_plain(&self.links);
        !self.is_interdependent.get() && events.iter().all(is_plain)
    }

    pub fn tables(&self, network: &Network, switch: SwitchId) -> Tables {
        let lowered = self.lower(self.routes.keys(), network, switch, Device::tables);
        self.is_interdependent.set(lowered.is_interdependent);
        lowered.tables
    }

    /// The model's routes, if the router had none but those for these prefixes.
    pub fn route_tables(
        &self,
        prefixes: &BTreeSet<Prefix>,
        network: &Network,
        switch: SwitchId,
    ) -> Tables {
        self.lower(prefixes, network, switch, Device::route_tables)
    }

    fn lower<'a, T>(
        &self,
        prefixes: impl IntoIterator<Item = &'a Prefix>,
        network: &Network,
        switch: SwitchId,
        lower: fn(&Device, &Surroundings) -> T,
    ) -> T {
        let mut device = self.device.clone();
        for name in self.held_down.iter().filter_map(|&index| self.port(index)) {
            device.interface(name).is_down = true;
        }
        for &dst in prefixes {
            for route in self.routes.get(&dst).into_iter().flatten() {
                linux::add_route(&mut device, &self.links, &route.describe(dst, &self.names));
            }
        }
        device.vrfs_fall_through.extend(Family::ALL.into_iter().filter(|_| self.has_kernel_routes));
        device.add_own_addresses();
        let linked = network.switch(switch).ports.iter().filter(|(_, port)| **port != Port::Edge);
        let peers = linked.map(|(name, _)| (name.clone(), Peer::default())).collect();
        lower(&device, &Surroundings { network, switch, peers, directory: &Directory::default() })
    }
}

fn output(program: &str, args: &[&str]) -> anyhow::Result<String> {
    let output = Command::new(program)
        .args(args)
        .output()
        .with_context(|| format!("can't run `{program}`; install it"))?;
    ensure!(
        output.status.success(),
        "`{program} {}` failed: {}",
        args.join(" "),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8(output.stdout)?)
}
