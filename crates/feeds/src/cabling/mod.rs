//! Finds the links between devices: from cables, and then from the subnets that they share.
//!
//! Cabling names physical ports, whereas routes name bonds, subinterfaces and VLANs. A link joins
//! the interfaces that route.

mod declared;
mod lldp;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hopcheck_model::{Name, Prefix};

pub use declared::is_cabling_file;
pub use lldp::read_lldp;

use crate::device::{Device, InterfaceKind};
use crate::import::Devices;

/// A device and one of its interfaces.
pub type End = (Name, Name);

#[derive(Default)]
struct Links {
    links: BTreeSet<[End; 2]>,
    used: BTreeSet<End>,
}

impl Links {
    fn add(&mut self, mut ends: [End; 2]) {
        ends.sort();
        if !ends.iter().any(|end| self.used.contains(end)) {
            self.used.extend(ends.clone());
            self.links.insert(ends);
        }
    }
}

pub fn links(
    dir: &Path,
    devices: &mut Devices,
    notes: &mut BTreeSet<String>,
) -> anyhow::Result<BTreeSet<[End; 2]>> {
    let mut cables = declared::read(dir)?;
    for device in devices.values() {
        let heard = device.neighbours.iter().cloned();
        cables.extend(
            heard.map(|(port, peer, peer_port)| [(device.name.clone(), port), (peer, peer_port)]),
        );
    }
    let by_system: BTreeMap<String, Name> =
        devices.keys().map(|name| (name.to_lowercase(), name.clone())).collect();
    let (mut links, mut adjacent) = (Links::default(), BTreeSet::new());
    for cable in cables {
        let found = cable.clone().map(|end| find(devices, &by_system, &end));
        let [Some(a), Some(b)] = found.clone() else {
            if let Some((switch, port)) = found.iter().flatten().next() {
                let other = &cable[usize::from(found[0].is_some())].0;
                notes.insert(format!("{other} has no dump, so {switch}'s {port} is an edge port"));
                lead_outside(devices.get_mut(switch).expect("it was found"), port);
            }
            continue;
        };
        let is_management = |end: &End| {
            devices[&end.0]
                .interfaces
                .get(&end.1)
                .is_some_and(|it| it.kind == InterfaceKind::Management)
        };
        if a.0 == b.0 || is_management(&a) || is_management(&b) {
            continue;
        }
        for (switch, port) in [&a, &b] {
            if !devices[switch].interfaces.contains_key(port) {
                notes.insert(format!("a cable ends at {switch}'s {port}, which its dumps lack"));
            }
        }
        adjacent.extend([(a.0.clone(), b.0.clone()), (b.0.clone(), a.0.clone())]);
        let [a, b] = [a, b].map(|(name, port)| {
            let master =
                devices.get_mut(&name).expect("it was found").interface(&port).master.clone();
            (name, master.unwrap_or(port))
        });
        let tags = |(name, port): &End| subinterfaces(&devices[name], port);
        let their_tags = tags(&b);
        for (tag, port) in tags(&a) {
            their_tags.get(&tag).into_iter().for_each(|other| {
                links.add([(a.0.clone(), port.clone()), (b.0.clone(), other.clone())])
            });
        }
        if [&a, &b]
            .iter()
            .all(|(name, port)| devices[name].interfaces.get(port).is_some_and(|it| it.is_port()))
        {
            links.add([a, b]);
        }
    }
    join_subnets(devices, &adjacent, &mut links);
    Ok(links.links)
}

/// Marks the interfaces that route over this physical port.
fn lead_outside(device: &mut Device, port: &Name) {
    let bond = device.interfaces.get(port).and_then(|it| it.master.clone());
    let carrier = bond.as_ref().unwrap_or(port);
    for (name, interface) in &mut device.interfaces {
        interface.leads_outside |= name == carrier || interface.parent.as_ref() == Some(carrier);
    }
}

/// Other sources change the case of host names, add a domain, and call `Ethernet1` `eth1`.
fn find(
    devices: &Devices,
    by_system: &BTreeMap<String, Name>,
    (system, port): &End,
) -> Option<End> {
    let lower = system.to_lowercase();
    let name = by_system.get(&lower).or_else(|| by_system.get(lower.split('.').next()?))?;
    let device = devices.get(system).unwrap_or(&devices[name]);
    let spelled_out =
        port.strip_prefix("eth").map(|number| format!("Ethernet{}", number.replace('_', "/")));
    let known = [Some(port.as_str()), spelled_out.as_deref()].into_iter().flatten();
    let known = known
        .flat_map(|port| device.interfaces.keys().find(|it| it.eq_ignore_ascii_case(port)))
        .next();
    Some((device.name.clone(), known.unwrap_or(port).clone()))
}

/// By what follows the dot in their names, which is the VLAN by convention.
fn subinterfaces(device: &Device, parent: &Name) -> BTreeMap<String, Name> {
    let children = device.ports().filter(|(_, it)| it.parent.as_ref() == Some(parent));
    children
        .filter_map(|(name, _)| Some((name.rsplit_once('.')?.1.to_owned(), name.clone())))
        .collect()
}

/// Two interfaces that alone share a subnet are linked. Where several pairs reuse one
/// point-to-point subnet, cables tell which go together.
fn join_subnets(devices: &Devices, adjacent: &BTreeSet<(Name, Name)>, links: &mut Links) {
    let mut subnets: BTreeMap<Prefix, Vec<(End, std::net::IpAddr)>> = BTreeMap::new();
    for device in devices.values() {
        for (name, port) in device.ports().filter(|(_, it)| it.kind == InterfaceKind::Port) {
            for address in &port.addresses {
                subnets
                    .entry(address.subnet)
                    .or_default()
                    .push(((device.name.clone(), name.clone()), address.ip));
            }
        }
    }
    for (subnet, members) in subnets {
        let is_link_local = subnet.family().address(subnet.bits()).to_string() == "fe80::";
        let is_point_to_point = subnet.length() + 2 >= subnet.family().width();
        for (index, (a, a_ip)) in members
            .iter()
            .enumerate()
            .filter(|_| !is_link_local && (members.len() == 2 || is_point_to_point))
        {
            for (b, b_ip) in &members[index + 1..] {
                if a.0 != b.0
                    && a_ip != b_ip
                    && (members.len() == 2 || adjacent.contains(&(a.0.clone(), b.0.clone())))
                {
                    links.add([a.clone(), b.clone()]);
                }
            }
        }
    }
}
