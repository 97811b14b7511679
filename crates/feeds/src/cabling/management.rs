//! Which ports face the management network, beyond those that their own dumps show to.

use std::collections::BTreeSet;

use hopcheck_model::{Name, Prefix};

use super::End;
use crate::device::{Device, Interface, InterfaceKind, is_host, is_link_local};
use crate::import::Devices;

fn subnets(interface: &Interface) -> impl Iterator<Item = Prefix> {
    interface
        .addresses
        .iter()
        .filter(|it| !is_link_local(it.ip) && !is_host(it.subnet))
        .map(|it| it.subnet)
}

/// The declared ports, or else each `eth0` on a subnet that has a management port.
pub(super) fn mark(devices: &mut Devices, declared: Option<&[Name]>, notes: &mut BTreeSet<String>) {
    let all = devices.values().flat_map(|it| it.interfaces.values());
    let known = BTreeSet::from_iter(
        all.filter(|it| it.kind == InterfaceKind::Management).flat_map(subnets),
    );
    for device in devices.values_mut() {
        for (name, interface) in
            device.interfaces.iter_mut().filter(|it| it.1.kind == InterfaceKind::Port)
        {
            match declared {
                Some(declared) if declared.contains(name) => {
                    interface.kind = InterfaceKind::Management
                }
                None if name == "eth0" && subnets(interface).any(|it| known.contains(&it)) => {
                    interface.kind = InterfaceKind::Management;
                    notes.insert(format!(
                        "{}'s eth0 is on the management subnet, so it carries no traffic",
                        device.name
                    ));
                }
                _ => {}
            }
        }
    }
}

/// Routers in containers and virtual machines all have an `eth0` on one subnet, beside their links.
pub(super) fn mark_unlinked(
    devices: &mut Devices,
    linked: &BTreeSet<End>,
    is_declared: bool,
    notes: &mut BTreeSet<String>,
) {
    let subnet = |device: &Device| {
        let ports =
            BTreeSet::from_iter(linked.iter().filter(|it| it.0 == device.name).map(|it| &it.1));
        let is_beside_links = !ports.is_empty() && !ports.iter().any(|it| it.starts_with("eth0"));
        subnets(
            device
                .interfaces
                .get("eth0")
                .filter(|it| it.kind == InterfaceKind::Port && is_beside_links)?,
        )
        .next()
    };
    let all = BTreeSet::from_iter(devices.values().map(subnet));
    if let ([Some(subnet)], false) = (&Vec::from_iter(all)[..], is_declared || devices.len() < 3) {
        devices.values_mut().for_each(|it| it.interface("eth0").kind = InterfaceKind::Management);
        notes.insert(format!(
            "every switch has an eth0 on {subnet}, which is taken for management; if it carries traffic, put `\"management\": []` in cabling.json"
        ));
    }
}
