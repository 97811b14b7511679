//! Linux: iproute2's JSON or text, and nftables's JSON.

mod interfaces;
mod nft;
mod nft_match;
mod route_text;
mod routes;
mod rules;

use hopcheck_model::Family;

pub use self::interfaces::{AddrInfo, IpLink, LinkInfo, Links};
pub use self::nft::add_ruleset;
pub use self::routes::{IpEncap, IpNextHop, IpRoute, IpVia, add_route, add_ways_out_of_vrfs};
pub use self::rules::add_rules;
use crate::device::{Device, InterfaceKind, NextHop, Target};
use crate::files::{self, Dumps};

pub(crate) fn read(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    let links = read_interfaces(device, dumps)?;
    let mut any = false;
    let mut add = |routes: Vec<IpRoute>, family| {
        routes.iter().try_for_each(|it| add_route(device, &links, it, family))
    };
    for (names, family) in
        [(["route4.json", "route.json"], Family::V4), (["route6.json", "route-6.json"], Family::V6)]
    {
        any |= dumps.each(&names, |text| add(files::json(text)?, family))?;
    }
    for (name, family) in [("routes.txt", Family::V4), ("routes6.txt", Family::V6)] {
        any |= dumps.each(&[name], |text| add(route_text::parse(text)?, family))?;
    }
    anyhow::ensure!(any, "it has no route4.json, route6.json or routes.txt");
    for family in Family::ALL {
        if device.routes.iter().any(|route| route.dst.family() == family) {
            add_ways_out_of_vrfs(device, family);
        }
    }
    // A dump of the main table alone lacks them.
    device.add_own_addresses();
    read_policy(device, dumps)
}

pub(crate) fn read_interfaces(device: &mut Device, dumps: &Dumps) -> anyhow::Result<Links> {
    let mut links = Links::default();
    dumps.each(&["addr.json", "link.json"], |text| {
        files::json::<Vec<IpLink>>(text)?.into_iter().for_each(|link| links.merge(link));
        Ok(())
    })?;
    dumps.each(&["interfaces.txt"], |text| links.read_text(text))?;
    links.describe(device)?;
    Ok(links)
}

pub(crate) fn read_policy(device: &mut Device, dumps: &Dumps) -> anyhow::Result<()> {
    dumps.each(&["rule4.json"], |text| add_rules(device, text, Family::V4))?;
    dumps.each(&["rule6.json"], |text| add_rules(device, text, Family::V6))?;
    dumps.each(&["nft.json"], |text| add_ruleset(device, text)).map(drop)
}

/// An EVPN route names the far tunnel end as an on-link gateway, on a VXLAN device, a bridge that
/// has one, or a VLAN of such a bridge.
pub(crate) fn forward_or_tunnel(device: &Device, hops: Vec<NextHop>, are_on_link: bool) -> Target {
    let has_tunnel = |hop: &NextHop| {
        let parent = device.interfaces.get(&hop.interface).and_then(|it| it.parent.as_ref());
        let mut tunnels =
            device.interfaces.iter().filter(|(_, it)| it.kind == InterfaceKind::Vxlan);
        tunnels.any(|(name, it)| {
            *name == hop.interface
                || it.master.is_some()
                    && [Some(&hop.interface), parent].contains(&it.master.as_ref())
        })
    };
    let ends = hops.iter().map(|hop| {
        hop.gateway.filter(|_| are_on_link && has_tunnel(hop)).map(|it| it.to_canonical())
    });
    match ends.collect::<Option<Vec<_>>>() {
        Some(ends) if !ends.is_empty() => Target::Tunnel(ends),
        _ => Target::Forward(hops),
    }
}
