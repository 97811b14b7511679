//! Linux: iproute2's JSON or text, and nftables's JSON.

mod configuration;
mod firewall;
mod interface_text;
mod interfaces;
mod iptables;
mod link_layer;
mod neighbours;
mod netconf;
mod nft;
mod queues;
mod route_dump;
mod routes;
mod rules;
mod static_routes;
mod sysctl;
mod unread;
mod xfrm;

use hopcheck_model::Family;

pub use self::configuration::Configuration;
pub(crate) use self::interfaces::{IpLink, IpLinks};
use self::netconf::add_netconf;
pub(crate) use self::nft::{Direction, TwoWayRule, two_way_rules};
use self::routes::add_route;
pub(crate) use self::routes::tunnel_or_forward;
pub use self::routes::{IpNextHop, IpRoute};
use self::rules::add_rules;
pub use self::static_routes::is_a_daemon;
pub use self::unread::filtering_nics;
use crate::device::{DEFAULT_VRF, Device, RoutingTable};
use crate::files::{self, Dumps};
use crate::missing::{BOTH_FAMILIES, doubt_routeless_vrfs, doubt_undumped_tables};

pub(crate) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let links = read_interfaces(device, dumps)?;
    let mut objects = route_dump::NextHopObjects::default();
    dumps.each(&["nexthop.json"], |text| objects.read(text))?;
    let mut any = false;
    for (names, family) in [
        (["route4.json", "route.json", "routes.txt"], Family::V4),
        (["route6.json", "route-6.json", "routes6.txt"], Family::V6),
    ] {
        any |= dumps.each(&names, |text| {
            for route in route_dump::parse(text, family, &objects)? {
                match route {
                    Ok(route) => add_route(device, &links, &route),
                    Err(line) => files::add_unread(device, "routes", &line),
                }
            }
            Ok(())
        })?;
    }
    anyhow::ensure!(any, "it has no route4.json, route6.json or routes.txt");
    // Such an address has a route, if the dump has that family at all.
    let lacks_ipv6 = device.addresses().any(|it| it.is_ipv6())
        && device.routes.iter().all(|it| it.dst.family() == Family::V4);
    if !lacks_ipv6 && dumps.used.borrow().contains("routes.txt") {
        dumps.used.borrow_mut().insert(BOTH_FAMILIES.into());
    }
    // With `table all`, a dump has each address in the `local` table.
    let has_only_main = |family: &Family| {
        let mut own = device.routes.iter().filter(|it| it.dst.family() == *family);
        device.addresses().any(|it| Family::split(it).0 == *family)
            && own.all(|it| it.table == RoutingTable::Vrf(DEFAULT_VRF))
    };
    let partial = Vec::from_iter(Family::ALL.into_iter().filter(has_only_main));
    doubt_routeless_vrfs(device);
    finish(device, &links, dumps)?;
    doubt_undumped_tables(device, &partial, "add `table all`");
    Ok(())
}

/// All that comes after the interfaces and the routes.
fn finish(device: &mut Device, links: &IpLinks, dumps: &Dumps) -> anyhow::Result<()> {
    device.is_linux = true;
    device.vrfs_fall_through = device.routes.iter().map(|route| route.dst.family()).collect();
    routes::add_own_addresses(device, links);
    read_policy(device, links, dumps)
}

pub(crate) fn read_interfaces(device: &mut Device, dumps: &Dumps) -> anyhow::Result<IpLinks> {
    let mut links = IpLinks::default();
    dumps.each(&["addr.json", "link.json"], |text| {
        files::json::<Vec<IpLink>>(text)?.into_iter().for_each(|link| links.merge(link));
        Ok(())
    })?;
    dumps.each(&["interfaces.txt"], |text| interface_text::read(&mut links, text))?;
    links.describe(device);
    Ok(links)
}

pub(crate) fn read_policy(
    device: &mut Device,
    links: &IpLinks,
    dumps: &Dumps,
) -> anyhow::Result<()> {
    dumps.each(&["rule4.json", "rules.txt"], |text| add_rules(device, links, text, Family::V4))?;
    dumps.each(&["rule6.json", "rules6.txt"], |text| add_rules(device, links, text, Family::V6))?;
    neighbours::read(device, dumps)?;
    unread::read(device, links, dumps)?;
    dumps.each(&["netconf.json"], |text| add_netconf(device, text))?;
    sysctl::read(device, links, dumps)?;
    links.doubt_ports(device);
    links.add_unusable_addresses(device);
    firewall::read(device, dumps)
}
