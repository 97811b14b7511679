//! A live router's dumps, apart from its routes, which an agent follows one by one.

use hopcheck_model::{Match, Name};

use super::{IpLinks, IpRoute, add_route, finish, read_interfaces};
use crate::device::{Device, RouteRule, RoutingTable, RuleAction};
use crate::files::Dumps;

#[derive(Default)]
pub struct Configuration {
    dumps: Dumps,
    links: IpLinks,
    /// Just the interfaces, without their settings.
    bare: Device,
    /// All that the dumps say of a router with no routes.
    routeless: Device,
}

/// Nobody is there to mend a dump that can't be read, and the routes must still be reported.
fn finish_or_doubt(device: &mut Device, links: &IpLinks, dumps: &Dumps) {
    if let Err(error) = finish(device, links, dumps) {
        device.add_unmodelled("policy", Match::ANY, None, format!("it can't be read: {error:#}"));
    }
}

impl Configuration {
    /// Each text comes with the name of the file that `import` would find it in. `unread` has the parts
    /// of the router that couldn't be dumped, each with the reason.
    pub fn read(texts: Vec<(&str, String)>, unread: &[(&str, String)]) -> anyhow::Result<Self> {
        let (dumps, mut bare) = (Dumps::of_texts(texts), Device::default());
        let links = read_interfaces(&mut bare, &dumps)?;
        unread.iter().for_each(|(part, why)| bare.add_unmodelled(*part, Match::ANY, None, why));
        let mut routeless = bare.clone();
        finish_or_doubt(&mut routeless, &links, &dumps);
        // The kernel's own routes for its addresses come with the others.
        routeless.routes.clear();
        Ok(Self { dumps, links, bare, routeless })
    }

    /// The interfaces' names, by index.
    pub fn names(&self) -> impl Iterator<Item = (u32, Name)> {
        self.links.0.values().map(|it| (it.ifindex, it.ifname.clone()))
    }

    pub fn routeless(&self) -> &Device {
        &self.routeless
    }

    /// Whether the route is in a VRF's own table, takes every packet of its prefix, and isn't the router's own.
    pub fn is_plain(&self, route: &IpRoute) -> bool {
        route.is_plain(&self.links)
    }

    pub fn is_a_vrfs(&self, table: &str) -> bool {
        matches!(self.links.table(table), RoutingTable::Vrf(_))
    }

    /// Whether an `ip rule` names this table.
    pub fn is_for_rules(&self, table: &str) -> bool {
        let table = self.links.table(table);
        let names_it = |it: &RouteRule| matches!(&it.action, RuleAction::Lookup { table: own, .. } if *own == table);
        self.routeless.route_rules.values().flatten().any(names_it)
    }

    /// The router with these routes, as `import` reads it.
    pub fn device(&self, routes: impl Iterator<Item = IpRoute>) -> anyhow::Result<Device> {
        let mut device = self.bare.clone();
        routes.for_each(|route| add_route(&mut device, &self.links, &route));
        finish_or_doubt(&mut device, &self.links, &self.dumps);
        Ok(device)
    }

    /// The same with no dump read again, which is enough for [`Device::route_tables`].
    pub fn routing(&self, routes: impl Iterator<Item = IpRoute>) -> Device {
        let mut device = self.routeless.clone();
        routes.for_each(|route| add_route(&mut device, &self.links, &route));
        device
    }
}
