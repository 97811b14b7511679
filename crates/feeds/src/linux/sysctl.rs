//! The kernel's settings that `ip netconf` leaves out, from `sysctl net.ipv4.conf` and `net.ipv6.conf`.

use hopcheck_model::{Family, Match, Name, Stage};

use super::IpLinks;
use crate::device::{Arp, Device, InterfaceKind, is_link_local};
use crate::files::Dumps;

/// Call it once the device has its settings for forwarding.
pub(super) fn read(device: &mut Device, links: &IpLinks, dumps: &Dumps) -> anyhow::Result<()> {
    dumps.each(&["sysctl4.txt"], |text| add(device, text, Family::V4))?;
    doubt_ports_without_arp(device);
    if !dumps.each(&["sysctl6.txt"], |text| add(device, text, Family::V6))? {
        doubt_ports_without_ipv6(device, links);
    }
    let lists_link_local = device.addresses().any(is_link_local);
    for (name, port) in device.interfaces.iter_mut().filter(|it| lists_link_local && !it.1.is_down)
    {
        port.cannot_solicit = links.makes_link_local_address(name)
            && !port.addresses.iter().any(|it| is_link_local(it.ip));
    }
    Ok(())
}

fn add(device: &mut Device, text: &str, family: Family) -> anyhow::Result<()> {
    let start = if family == Family::V4 { "net.ipv4.conf." } else { "net.ipv6.conf." };
    // The value for all decides, unless it is 0.
    let keeps_none = text.contains("net.ipv6.conf.all.keep_addr_on_down = -");
    for line in text.lines().filter(|it| !it.trim().is_empty()) {
        let setting = line.strip_prefix(start).and_then(|it| {
            let (key, value) = it.split_once(" =")?;
            Some((key.rsplit_once('.')?, value.trim()))
        });
        let Some(((port, key), value)) = setting else {
            anyhow::bail!("{line:?} is not what `sysctl {}` prints", start.trim_end_matches('.'));
        };
        // In a name, sysctl writes a slash for a dot.
        let port = port.replace('/', ".");
        // Setting one of these for all sets it for each, and is then no longer read.
        let is_copied = family == Family::V6
            && matches!(key, "disable_ipv6" | "force_forwarding" | "ignore_routes_with_linkdown");
        let is_for_all = port == "all" && !is_copied;
        let named = device.interfaces.iter_mut().filter(|it| is_for_all || *it.0 == port);
        for (_, interface) in named.filter(|_| value != "0") {
            match key {
                "disable_ipv6" => interface.takes_no_ipv6 = true,
                "disable_policy" | "disable_xfrm" => _ = interface.may_skip_ipsec.insert(family),
                "force_forwarding" => _ = interface.does_not_forward.remove(&family),
                "ignore_routes_with_linkdown" => _ = interface.ignores_linkdown.insert(family),
                "keep_addr_on_down" => {
                    interface.keeps_addresses |= !keeps_none && !value.starts_with('-')
                }
                "arp_announce" => interface.asks_from_its_own = true,
                "arp_ignore" | "arp_filter" => {
                    let answers = match (key, value) {
                        ("arp_filter", _) => Arp::ByRouteBack,
                        (_, "2") => Arp::InItsSubnets,
                        (_, "1" | "3") => Arp::ForItsOwn,
                        (_, "8") => Arp::Never,
                        _ => Arp::ForAny,
                    };
                    interface.arp = interface.arp.max(answers);
                    interface.ignores_arp_for_host_scope |= (key, value) == ("arp_ignore", "3");
                    interface.has_arp_filter |= key == "arp_filter";
                }
                _ => {}
            }
        }
    }
    Ok(())
}

fn doubt_ports_without_arp(device: &mut Device) {
    let mute = device.ports().filter(|(_, it)| it.arp == Arp::Never && !it.is_down);
    for port in Vec::from_iter(mute.map(|it| it.0.clone())) {
        let (id, why) = (format!("arp_ignore on {port}"), "it doesn't answer for its addresses");
        device.doubt_neighbours(&port, Family::V4, &id, why);
    }
}

/// A port that is up has a link-local address, unless IPv6 is off there or it was told to make none.
fn doubt_ports_without_ipv6(device: &mut Device, links: &IpLinks) {
    let bare = device.ports().filter(|(_, it)| {
        it.kind == InterfaceKind::Port
            && !it.is_down
            && !it.does_not_forward.contains(&Family::V6)
            && !it.addresses.iter().any(|it| it.ip.is_ipv6())
    });
    let bare: Vec<Name> = bare.map(|it| it.0.clone()).collect();
    let lists_link_local = device.addresses().any(is_link_local);
    for port in bare.iter().filter(|it| lists_link_local && links.makes_link_local_address(it)) {
        let why = "it has no IPv6 address, so IPv6 may be off there; dump `sysctl net.ipv6.conf`";
        let packets =
            Match { dst: Some(hopcheck_model::Prefix::all(Family::V6).into()), ..Match::ANY };
        device.doubt_port(port, Stage::In, packets, format!("IPv6 on {port}"), why);
    }
}
