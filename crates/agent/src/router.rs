//! A router's routes, interfaces and policy as they are now, and their lowering to the model.

use std::cell::Cell;
use std::collections::BTreeSet;

use hopcheck_feeds::linux::{Configuration, IpRoute};
use hopcheck_feeds::{Device, InterfaceKind, Surroundings, is_forwarded};
use hopcheck_model::{Family, Name, Op, Prefix, Switch, Tables};

use crate::dumps::Dumps;
use crate::events::RouteEvent;
use crate::gateways::Gateways;
use crate::route::{Names, Route};
use crate::routes::Routes;

#[derive(Default)]
pub struct Router {
    pub routes: Routes,
    /// The kernel's [own](Route::is_own), if the others come from zebra.
    own_routes: Vec<(Prefix, Route)>,
    /// Zebra doesn't tell of the routes that close the kernel's VRFs.
    has_kernel_routes: bool,
    /// The index of an interface that counts as down whatever was read of it.
    pub held_down: Option<u32>,
    pub gateways: Gateways,
    names: Names,
    /// Everything but its routes.
    configuration: Configuration,
    /// Whether, when all was last lowered, one route could alter the filters or another prefix's route.
    is_interdependent: Cell<bool>,
}

impl Router {
    /// With no routes yet.
    pub fn new(dumps: Dumps, has_kernel_routes: bool) -> anyhow::Result<Router> {
        let (tables, hides_next_hops) = (dumps.table_names()?, dumps.hides_next_hops);
        let configuration = Configuration::read(dumps.texts, &dumps.unread)?;
        let names = Names { interfaces: configuration.names().collect(), tables, hides_next_hops };
        Ok(Router { has_kernel_routes, names, configuration, ..Router::default() })
    }

    /// Takes one that the kernel has listed. An IPv6 dump that had to begin again may repeat some.
    pub fn add_dumped(&mut self, dst: Prefix, route: Route) {
        if self.has_kernel_routes {
            self.routes.edit(dst, |known| {
                if dst.family() == Family::V4 || !known.contains(&route) {
                    known.push(route);
                }
            });
        } else if route.is_own() {
            self.own_routes.push((dst, route));
        }
    }

    /// Says whether the difference is for the next hop of any route.
    pub fn replace_gateways(&mut self, gateways: Gateways) -> bool {
        let old = std::mem::replace(&mut self.gateways, gateways);
        let mut hops = self.routes.iter().flat_map(|it| &it.1.hops);
        hops.any(|it| old.differ_for(&self.gateways, it.target()))
    }

    pub fn is_up(&self, index: u32) -> bool {
        let name = self.names.interfaces.get(&index);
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

    /// The router with nothing but its interfaces.
    pub fn interfaces(&self) -> &Device {
        self.configuration.interfaces()
    }

    fn port(&self, index: u32) -> Option<&Name> {
        let is_port =
            |name: &&Name| self.interfaces().interfaces.get(*name).is_some_and(|it| it.is_port());
        self.names.interfaces.get(&index).filter(is_port)
    }

    /// Whether [`Self::route_tables`] shows all that comes of these events.
    pub fn can_lower_apart(&self, events: &[RouteEvent], around: &Surroundings) -> bool {
        let is_plain = |it: &RouteEvent| {
            self.configuration.is_plain(&it.route.describe(it.dst, &self.names))
                && !around.has_a_neighbour_in(it.dst)
        };
        !self.is_interdependent.get() && events.iter().all(is_plain)
    }

    /// The tables, and the prefixes that the router can tell to be local.
    pub fn tables(&self, around: &Surroundings) -> anyhow::Result<(Tables, Vec<Op>)> {
        let device =
            self.placed(self.configuration.device(self.described(self.routes.prefixes()))?, around);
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
        let named = prefixes
            .into_iter()
            .flat_map(move |&dst| self.routes.get(dst).iter().map(move |route| (dst, route)));
        own.chain(named).map(|(dst, route)| route.describe(dst, &self.names))
    }

    fn placed(&self, mut device: Device, around: &Surroundings) -> Device {
        if let Some(name) = self.held_down.and_then(|index| self.port(index)) {
            device.interface(name).is_down = true;
        }
        for ((index, address), resolution) in &self.gateways.0 {
            let name = self.names.interfaces.get(index);
            if let Some(interface) = name.and_then(|it| device.interfaces.get_mut(it)) {
                interface.resolutions.insert(*address, resolution.clone());
            }
        }
        device.vrfs_fall_through.retain(|_| self.has_kernel_routes);
        around.place(&mut device);
        device
    }
}
