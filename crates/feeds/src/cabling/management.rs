//! Which ports face the management network, beyond those that their own dumps show to.

use std::collections::BTreeSet;

use hopcheck_model::{Name, Network, Port, Prefix, Role};

use crate::device::{
    Address, Declarations, Device, Devices, Interface, InterfaceKind, LinkEnd, is_host,
    is_link_local,
};
use crate::import::note_some;

fn subnets(interface: &Interface) -> impl Iterator<Item = Prefix> {
    interface
        .addresses
        .iter()
        .filter(|it| !is_link_local(it.ip) && !is_host(it.subnet))
        .map(|it| it.subnet)
}

/// The switches whose `eth0` has been given no role, and is for management by the rules below.
///
/// Switches that have declared nothing yet are taken to be like the others. Otherwise the first
/// agents would deliver by their default routes, and then be seen to lose all those packets.
pub fn managed_by_eth0(network: &Network, declarations: &Declarations) -> BTreeSet<Name> {
    let is_open = |it: &hopcheck_model::Interface| it.name == "eth0" && it.role == Role::Port;
    let mut open = BTreeSet::from_iter(
        declarations.iter().filter(|it| it.1.iter().any(is_open)).map(|it| it.0.clone()),
    );
    let (mut devices, mut linked) = (Devices::new(), BTreeSet::new());
    for (name, all) in declarations.iter().filter(|_| !open.is_empty()) {
        let device = devices.entry(name.clone()).or_insert(Device::named(name.clone()));
        for declared in all.iter().filter(|it| is_open(it) || it.role == Role::Management) {
            let interface = device.interface(&declared.name);
            let address =
                |it: &hopcheck_model::InterfaceAddress| Address { ip: it.ip, subnet: it.subnet() };
            interface.addresses = declared.addresses.iter().map(address).collect();
            if declared.role == Role::Management {
                interface.kind = InterfaceKind::Management;
            }
        }
        let ports = network.switch_id(name).into_iter().flat_map(|it| &network.switch(it).ports);
        linked.extend(
            ports
                .filter(|(_, kind)| **kind != Port::Edge)
                .map(|(port, _)| LinkEnd::new(name, port)),
        );
    }
    let notes = &mut BTreeSet::new();
    mark(&mut devices, None, notes);
    mark_unlinked(&mut devices, &linked, network.switches().count(), notes);
    open.retain(|it| devices[it].kind_of("eth0") == InterfaceKind::Management);
    open
}

impl Device {
    /// Cumulus names its front ports `swp1` and so on, and keeps `eth0` for management.
    pub(crate) fn is_eth0_of_cumulus(&self, port: &str) -> bool {
        port == "eth0"
            && self.interfaces.get(port).is_some_and(Interface::is_for_data)
            && self.interfaces.keys().any(|it| it.starts_with("swp"))
    }
}

/// The declared ports, or else each `eth0` of Cumulus, or on a subnet that has a management port.
pub(super) fn mark(devices: &mut Devices, declared: Option<&[Name]>, notes: &mut BTreeSet<String>) {
    let mut guessed = Vec::new();
    for device in
        devices.values_mut().filter(|it| declared.is_none() && it.is_eth0_of_cumulus("eth0"))
    {
        device.interface("eth0").kind = InterfaceKind::Management;
        guessed.push(device.name.clone());
    }
    let what = "switches have `swp` ports, so their eth0 is taken for management, unless cabling.json has a \"management\" list";
    note_some(what, guessed, notes);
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
    linked: &BTreeSet<LinkEnd>,
    switch_count: usize,
    notes: &mut BTreeSet<String>,
) {
    let subnet = |device: &Device| {
        let ends = linked.range(LinkEnd::new(&device.name, &Name::default())..);
        let ports =
            Vec::from_iter(ends.take_while(|it| it.switch == device.name).map(|it| &it.port));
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
    if let ([Some(subnet)], false) = (&Vec::from_iter(all)[..], switch_count < 3) {
        devices.values_mut().for_each(|it| it.interface("eth0").kind = InterfaceKind::Management);
        notes.insert(format!(
            "every switch has an eth0 on {subnet}, which is taken for management; if it carries traffic, put `\"management\": []` in cabling.json"
        ));
    }
}
