//! The links that addresses show, where no cable does.
//!
//! Two interfaces that alone share a subnet, and use no other gateway there, are the ends of a link,
//! unless it has room for hosts and neither routes across it, as on a LAN with two routers.
//! On a segment with more on it, such as a host that has answered either or a switch with no dump, each interface stays an edge port. It also gets a port for each
//! neighbour that a next hop joins it to.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{Name, Prefix};

use super::Links;
use crate::device::{
    Device, Devices, Interface, InterfaceKind, LinkEnd, RouteTarget, TO, host, is_host,
    is_link_local, whole_port,
};
use crate::special_addresses::UNNUMBERED;

pub(super) fn join(devices: &Devices, adjacent: &BTreeSet<(Name, Name)>, links: &mut Links) {
    let (mut subnets, mut owners) = (
        BTreeMap::<Prefix, BTreeMap<LinkEnd, IpAddr>>::new(),
        BTreeMap::<IpAddr, BTreeSet<LinkEnd>>::new(),
    );
    let mut gateways = BTreeMap::<LinkEnd, BTreeSet<IpAddr>>::new();
    for device in devices.values() {
        for (name, port) in device.ports().filter(|it| may_be_cabled(device, it.0)) {
            let end = LinkEnd::new(&device.name, name);
            for address in &port.addresses {
                owners.entry(address.ip).or_default().insert(end.clone());
                if !is_link_local(address.ip) && !is_host(address.subnet) {
                    subnets
                        .entry(address.subnet)
                        .or_default()
                        .entry(end.clone())
                        .or_insert(address.ip);
                } else if is_host(address.subnet) && address.subnet != host(address.ip) {
                    gateways
                        .entry(end.clone())
                        .or_default()
                        .insert(address.subnet.family().address(address.subnet.bits()));
                }
            }
        }
        let hops = device.routes.iter().flat_map(|it| {
            if let RouteTarget::Forward(hops) = &it.target { &hops[..] } else { &[] }
        });
        let cabled = BTreeSet::from_iter(
            device.ports().map(|it| it.0).filter(|it| may_be_cabled(device, it)),
        );
        for hop in hops.filter(|it| cabled.contains(&it.interface)) {
            gateways
                .entry(LinkEnd::new(&device.name, &hop.interface))
                .or_default()
                .extend(hop.gateway);
        }
    }
    let interface = |end: &LinkEnd| &devices[&end.switch].interfaces[&end.port];
    let lists_link_local = devices.values().all(|it| it.addresses().any(is_link_local));
    let own_addresses = BTreeSet::from_iter(devices.values().flat_map(Device::addresses));
    let (mut pairs, mut crowded) = (BTreeSet::new(), BTreeSet::new());
    for (subnet, members) in &subnets {
        let is_point_to_point = is_point_to_point(*subnet);
        let members = Vec::from_iter(members);
        let is_a_hosts = |(&ip, mac): (&IpAddr, &Vec<u8>)| {
            subnet.covers(host(ip))
                && !own_addresses.contains(&ip)
                && !members.iter().any(|it| interface(it.0).mac().as_ref() == Some(mac))
        };
        let has_heard_a_host = |LinkEnd { switch, port }: &LinkEnd| {
            devices[switch].answers.get(port).is_some_and(|it| it.iter().any(is_a_hosts))
        };
        let shows_more = |end: &LinkEnd| has_heard_a_host(end) || interface(end).leads_outside;
        if !is_point_to_point && (members.len() > 2 || members.iter().any(|it| shows_more(it.0))) {
            crowded.extend(members.iter().map(|it| it.0));
        }
        // Where several pairs reuse one point-to-point subnet, cables tell which go together.
        for (index, (a, a_ip)) in
            members.iter().enumerate().filter(|_| members.len() == 2 || is_point_to_point)
        {
            for (b, b_ip) in &members[index + 1..] {
                // A link that is down has no next hops to show it.
                let is_a_lan = !is_point_to_point
                    && ![a, b].iter().any(|it| gateways.contains_key(it))
                    && ![a, b].iter().all(|it| interface(it).is_down);
                let belong = match members.len() {
                    2 => !is_a_lan,
                    _ => adjacent.contains(&(a.switch.clone(), b.switch.clone())),
                };
                pairs.extend((a.switch != b.switch && a_ip != b_ip && belong).then_some([*a, *b]));
            }
        }
    }
    for (end, gateway) in
        gateways.iter().flat_map(|(end, all)| all.iter().map(move |it| (end, *it)))
    {
        let is_on_its_subnet = |other: &LinkEnd| match is_link_local(gateway) {
            // Any router may be `fe80::1`, but an address that is made from a MAC address is one port's.
            true => matches!(gateway, IpAddr::V6(it) if it.segments()[4] != 0),
            false => [(end, other), (other, end)].iter().all(|(a, b)| {
                interface(a).addresses.iter().any(|a| {
                    !is_link_local(a.ip)
                        && interface(b).addresses.iter().any(|b| a.subnet.covers(host(b.ip)))
                })
            }),
        };
        match &Vec::from_iter(
            owners.get(&gateway).into_iter().flatten().filter(|it| it.switch != end.switch),
        )[..]
        {
            // A router that has no dump, unless the dumps can't show who has such an address.
            [] if is_link_local(gateway) => crowded.extend(lists_link_local.then_some(end)),
            [] => crowded.extend((gateway != UNNUMBERED).then_some(end)),
            [only] if is_on_its_subnet(only) => _ = pairs.insert([end.min(only), end.max(only)]),
            _ => {}
        }
    }
    pairs.retain(|ends| !ends.iter().any(|it| links.used.contains(it)));
    let mut counts = BTreeMap::<&LinkEnd, usize>::new();
    pairs.iter().flatten().for_each(|it| *counts.entry(it).or_default() += 1);
    for [a, b] in pairs {
        let is_shared = [a, b].iter().any(|it| crowded.contains(it) || counts[it] > 1);
        links.add(if is_shared { parts(a, b) } else { [a.clone(), b.clone()] });
    }
}

/// The link between two interfaces of a shared segment.
fn parts(a: &LinkEnd, b: &LinkEnd) -> [LinkEnd; 2] {
    [(a, b), (b, a)].map(|(own, other)| LinkEnd {
        switch: own.switch.clone(),
        port: format!("{}{TO}{} {})", own.port, other.switch, other.port).into(),
    })
}

fn is_point_to_point(subnet: Prefix) -> bool {
    subnet.length() + 2 >= subnet.family().width()
}

/// A segment that is a LAN in any folder is one in all. But it must have room for hosts, and keep its
/// addresses: otherwise the further gateway is a mistake, whose packets an edge port would deliver.
pub fn agree_on_lans(
    folders: &[Devices],
    links: &BTreeSet<[LinkEnd; 2]>,
) -> BTreeSet<[LinkEnd; 2]> {
    let ends = links.iter().flatten().filter(|it| it.port.contains(TO));
    let shared =
        BTreeSet::from_iter(ends.map(|it| LinkEnd::new(&it.switch, &whole_port(&it.port))));
    let may_be_on_a_lan = |end: &LinkEnd| {
        let addresses = Vec::from_iter(folders.iter().map(|devices| {
            let port = devices.get(&end.switch).and_then(|it| it.interfaces.get(&end.port));
            let all = port.into_iter().flat_map(|it| &it.addresses);
            Vec::from_iter(all.filter(|it| !is_link_local(it.ip)))
        }));
        addresses.iter().all(|it| *it == addresses[0])
            && !addresses[0].is_empty()
            && !addresses[0].iter().any(|it| is_point_to_point(it.subnet))
    };
    let agreed = |link: &[LinkEnd; 2]| {
        let is_a_lan =
            link.iter().any(|it| shared.contains(it)) && link.iter().all(may_be_on_a_lan);
        if is_a_lan { parts(&link[0], &link[1]) } else { link.clone() }
    };
    links.iter().map(agreed).collect()
}

fn may_be_cabled(device: &Device, port: &Name) -> bool {
    device.kind_of(port) == InterfaceKind::Port && !device.is_over_a_tunnel(port)
}

/// Gives the device this port, if it stands for a neighbour on a shared segment.
pub fn add_part(device: &mut Device, port: &Name) {
    let Some((whole, _)) = port.split_once(TO) else { return };
    let Interface { is_down, vrf, .. } = device.interface(whole).clone();
    device.interfaces.insert(
        port.clone(),
        Interface { is_down, vrf, part_of: Some(whole.into()), ..Interface::default() },
    );
}
