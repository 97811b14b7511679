//! A router's routes, interfaces and policy as they are now, and their lowering to the model.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_feeds::linux::{Configuration, IpRoute, is_a_daemon};
use hopcheck_feeds::{DamagedBridges, Device, InterfaceKind, Surroundings, is_forwarded};
use hopcheck_model::{Bypass, Family, Name, Op, Prefix, Switch, Tables};
use netlink_packet_route::route::RouteType;

use crate::dumps::Dumps;
use crate::events::RouteEvent;
use crate::gateways::{Gateways, Neighbour};
use crate::route::{IpNames, KernelRoute, NextHopUse};
use crate::routes::{KernelRoutes, uses_of};

#[derive(Default)]
pub struct Router {
    pub routes: KernelRoutes,
    /// Those that [only the kernel tells](Self::is_the_kernels_to_tell), if the others come from zebra.
    own_routes: Vec<(Prefix, KernelRoute)>,
    /// Zebra doesn't tell of the routes that close the kernel's VRFs.
    has_kernel_routes: bool,
    /// The index of an interface that counts as down whatever was read of it.
    pub held_down: Option<u32>,
    pub gateways: Gateways,
    names: IpNames,
    /// Everything but its routes.
    configuration: Configuration,
    /// Whether, when all was last lowered, one route could alter the filters or another prefix's route.
    is_interdependent: Cell<bool>,
    /// For the ports on which a tunnel needs a routing daemon, how many next hops that has at least.
    daemon_hops: RefCell<BTreeMap<Name, usize>>,
    /// What it has claimed of where its routes lead.
    bypasses: RefCell<Vec<Bypass>>,
}

impl Router {
    /// With no routes yet.
    pub fn new(dumps: Dumps, has_kernel_routes: bool) -> anyhow::Result<Router> {
        let (tables, hides_next_hops) = (dumps.table_names()?, dumps.hides_next_hops);
        let configuration = Configuration::read(dumps.texts, &dumps.unread)?;
        let names =
            IpNames { interfaces: configuration.names().collect(), tables, hides_next_hops };
        Ok(Router { has_kernel_routes, names, configuration, ..Router::default() })
    }

    /// Keeps its routes, so the interfaces and the names of tables must be as they were.
    pub fn reconfigure(&mut self, dumps: Dumps) -> anyhow::Result<()> {
        self.configuration = Configuration::read(dumps.texts, &dumps.unread)?;
        Ok(())
    }

    /// Takes one that the kernel has listed. An IPv6 dump that had to begin again may repeat some.
    pub fn add_dumped(&mut self, dst: Prefix, route: KernelRoute) {
        if self.has_kernel_routes {
            self.routes.edit(dst, |known| {
                if dst.family() == Family::V4 || !known.contains(&route) {
                    known.push(route);
                }
            });
        } else if self.is_the_kernels_to_tell(dst, &route) {
            self.own_routes.push((dst, route));
        }
    }

    /// Zebra doesn't send the routes for the router's addresses, and on connecting sends only the VRFs' own tables.
    fn is_the_kernels_to_tell(&self, dst: Prefix, route: &KernelRoute) -> bool {
        let is_for_rules =
            || self.configuration.is_for_rules(&route.describe(dst, &self.names).table);
        route.is_own() || self.may_be_for_rules(dst, route) && is_for_rules()
    }

    /// Whether it is in a table that only an `ip rule` can bring into use.
    pub fn may_be_for_rules(&self, dst: Prefix, route: &KernelRoute) -> bool {
        let table = route.describe(dst, &self.names).table;
        route.kind != RouteType::Broadcast
            && is_forwarded(dst)
            && !self.configuration.is_a_vrfs(&table)
    }

    /// Whether one of the routes that were read beside zebra's rests on this next hop.
    pub fn own_routes_use(&self, next_hop: &NextHopUse) -> bool {
        self.own_routes
            .iter()
            .flat_map(|it| uses_of(std::slice::from_ref(&it.1)))
            .any(|it| it == *next_hop)
    }

    /// Says whether the difference is for the next hop of any route, or for a neighbour over a link.
    pub fn replace_gateways(&mut self, gateways: Gateways, around: Option<&Surroundings>) -> bool {
        let old = std::mem::replace(&mut self.gateways, gateways);
        let listed = old.resolutions.keys().chain(self.gateways.resolutions.keys()).copied();
        let linked =
            listed.filter(|it| around.is_some_and(|around| around.has_a_neighbour_at(it.1)));
        around.is_some_and(|it| self.misled(&old, it).ne(self.misled(&self.gateways, it)))
            || old.differ_for(
                &self.gateways,
                self.next_hops().chain(linked),
                &self.on_damaged_bridges(self.interfaces()),
            )
    }

    /// The neighbours whose learnt entries lead elsewhere than the model does.
    fn misled(
        &self,
        gateways: &Gateways,
        around: &Surroundings,
    ) -> impl Iterator<Item = Neighbour> {
        gateways.learnt.iter().flat_map(move |(&index, all)| {
            let is_misled = move |(ip, mac): &(&IpAddr, &Vec<u8>)| {
                self.name_of(index).is_some_and(|it| around.is_misled(it, **ip, mac))
            };
            all.iter().filter(is_misled).map(move |it| (index, *it.0))
        })
    }

    /// The indices of the interfaces that are, or are on, a bridge with a dead member.
    fn on_damaged_bridges(&self, device: &Device) -> BTreeSet<u32> {
        let bridges = DamagedBridges::of(device);
        self.names.interfaces.iter().filter(|it| bridges.carry(it.1)).map(|it| *it.0).collect()
    }

    pub fn next_hops(&self) -> impl Iterator<Item = Neighbour> {
        let routes =
            self.routes.iter().map(|it| it.1).chain(self.own_routes.iter().map(|it| &it.1));
        routes.flat_map(|it| &it.hops).filter_map(|it| Some((it.interface, it.gateway?)))
    }

    pub fn name_of(&self, index: u32) -> Option<&Name> {
        self.names.interfaces.get(&index)
    }

    pub fn is_up(&self, index: u32) -> bool {
        let name = self.name_of(index);
        name.and_then(|it| self.interfaces().interfaces.get(it)).is_some_and(|it| !it.is_down)
    }

    /// Whether the interface is absent, or is nothing to the model but perhaps a bridge's member.
    pub fn is_idle(&self, index: u32, switch: &Switch) -> bool {
        let all = &self.interfaces().interfaces;
        let Some(name) = self.names.interfaces.get(&index) else { return true };
        let is_bridge = |name: &Name| all.get(name).is_some_and(|it| it.is_bridge == Some(true));
        let carries_another = all
            .values()
            .any(|it| [&it.parent, &it.master].into_iter().flatten().any(|it| it == name));
        !switch.ports.contains_key(name)
            && !carries_another
            && all.get(name).is_some_and(|it| {
                it.kind == InterfaceKind::Port
                    && it.parent.is_none()
                    && it.master.as_ref().is_none_or(is_bridge)
                    && !it.addresses.iter().any(|it| is_forwarded(it.subnet))
            })
    }

    /// The router without its routes.
    pub fn interfaces(&self) -> &Device {
        self.configuration.routeless()
    }

    fn port(&self, index: u32) -> Option<&Name> {
        let is_port =
            |name: &&Name| self.interfaces().interfaces.get(*name).is_some_and(|it| it.is_port());
        self.names.interfaces.get(&index).filter(is_port)
    }

    /// The routes for these prefixes are about to change, so their next hops may go.
    pub fn discount_hops(&mut self, prefixes: &BTreeSet<Prefix>) {
        for (port, left) in self.daemon_hops.get_mut() {
            for &dst in prefixes {
                for route in self.routes.get(dst).iter().map(|it| it.describe(dst, &self.names)) {
                    *left = left.saturating_sub(route.arp_ports().filter(|it| *it == port).count());
                }
            }
        }
    }

    /// Whether [`Self::route_tables`] shows all that comes of these events.
    pub fn can_lower_apart(&self, events: &[RouteEvent], around: &Surroundings) -> bool {
        // The router declares whether an unnumbered port sends ARP requests, and claims the ports in reserve.
        let asks = |dst, route: &KernelRoute| {
            let route = route.describe(dst, &self.names);
            route.ports_in_reserve().next().is_some()
                || around.is_an_exit(&route)
                || !self.bypasses.borrow().iter().all(|it| route.leaves_alone(it))
                || route.arp_ports().any(|it| {
                    self.interfaces().routes_decide_arp(it)
                        || self.daemon_hops.borrow().get(it) == Some(&0)
                })
        };
        let is_plain = |it: &RouteEvent| {
            let route = it.route.describe(it.dst, &self.names);
            self.configuration.is_plain(&route)
                && around.declares_shares_of(&route)
                && !around.has_a_neighbour_in(it.dst)
                && !self.routes.get(it.dst).iter().chain([&it.route]).any(|own| asks(it.dst, own))
        };
        !self.is_interdependent.get()
            && events.iter().all(is_plain)
            && self.keeps_static_choices(events)
            && self.keeps_a_mended_route(events)
    }

    /// The links of a router with no such route have premises, so its first and its last one alter those.
    fn keeps_a_mended_route(&self, events: &[RouteEvent]) -> bool {
        let is_mended =
            |route: &KernelRoute| route.next_hop_id.is_some() || is_a_daemon(route.protocol);
        let mut own =
            events.iter().flat_map(|it| self.routes.get(it.dst).iter().chain([&it.route]));
        let mut mended = self.routes.iter().filter(|it| is_mended(it.1));
        !own.any(is_mended) || mended.any(|(dst, _)| events.iter().all(|it| it.dst != dst))
    }

    /// Whether the ports of the static multipath routes stay the same, since other prefixes have them too.
    fn keeps_static_choices(&self, events: &[RouteEvent]) -> bool {
        let choice = |dst, route: &KernelRoute| route.describe(dst, &self.names).static_choice();
        let mut open = BTreeSet::new();
        for RouteEvent { dst, route, .. } in events {
            let all = self.routes.get(*dst).iter().chain([route]);
            open.extend(all.filter(|it| it.hops.len() > 1).flat_map(|it| choice(*dst, it)));
        }
        let prefixes = BTreeSet::from_iter(events.iter().map(|it| it.dst));
        let mut others =
            self.routes.iter().filter(|it| it.1.hops.len() > 1 && !prefixes.contains(&it.0));
        open.is_empty()
            || others.any(|(dst, route)| {
                open = &open - &choice(dst, route);
                open.is_empty()
            })
    }

    /// The router with all its routes.
    pub fn device(&self) -> anyhow::Result<Device> {
        self.configuration.device(self.described(self.routes.prefixes()))
    }

    /// The tables of [`Self::device`], and the prefixes that the router can tell to be local or its own.
    pub fn tables(&self, device: Device, around: &Surroundings) -> (Tables, Vec<Op>) {
        let device = self.placed(device, around);
        let lowered = device.tables(around);
        self.is_interdependent.set(lowered.is_interdependent);
        self.daemon_hops.replace(lowered.daemon_hops);
        self.bypasses.replace(lowered.tables.premises.bypasses().map(|it| it.1.clone()).collect());
        let mut declared = device.local_prefixes(&around.network, around.switch);
        let connected = device.connected_subnets(&around.network, around.switch);
        declared.extend(connected.into_iter().map(|it| Op::SetOwned(it.into())));
        (lowered.tables, declared)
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
        let named = prefixes
            .into_iter()
            .flat_map(move |&dst| self.routes.get(dst).iter().map(move |route| (dst, route)));
        let named = named.filter(|&(dst, route)| {
            self.has_kernel_routes || !self.is_the_kernels_to_tell(dst, route)
        });
        own.chain(named).map(|(dst, route)| route.describe(dst, &self.names))
    }

    fn placed(&self, mut device: Device, around: &Surroundings) -> Device {
        if let Some(name) = self.held_down.and_then(|index| self.port(index)) {
            device.interface(name).is_down = true;
        }
        for ((index, address), resolution) in &self.gateways.resolutions {
            let name = self.names.interfaces.get(index);
            if let Some(interface) = name.and_then(|it| device.interfaces.get_mut(it)) {
                interface.resolutions.insert(*address, resolution.clone());
            }
        }
        for (index, learnt) in &self.gateways.learnt {
            let interface = self.name_of(*index).and_then(|it| device.interfaces.get_mut(it));
            interface.into_iter().for_each(|it| it.learnt = learnt.clone());
        }
        for index in self.on_damaged_bridges(&device) {
            let answers = self.gateways.bridged.get(&index).cloned().unwrap_or_default();
            device.answers.insert(self.names.interfaces[&index].clone(), answers);
        }
        device.forwarding = Some(self.gateways.forwarding.clone());
        device.vrfs_fall_through.retain(|_| self.has_kernel_routes);
        around.place(&mut device);
        device
    }
}
