//! The tables `interfaces` and `lldp`.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::Name;
use serde::Deserialize;

use super::Polled;
use super::store::Row;
use crate::device::{Address, Device, Devices, InterfaceKind, Neighbour};
use crate::junos;

#[derive(Default, PartialEq, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct InterfaceRow {
    ifname: Name,
    r#type: Name,
    state: Name,
    admin_state: Name,
    /// Its VRF, bond or bridge.
    master: Name,
    vlan: i64,
    ifindex: i64,
    macaddr: Name,
    ip_address_list: Vec<String>,
    ip6_address_list: Vec<String>,
    pub src_vtep_ip: String,
}

impl Row for InterfaceRow {
    const TABLE: &str = "interfaces";
    const REQUIRED: &[&str] = &["ifname", "type", "state", "master", "ipAddressList"];
    const OPTIONAL: &[&str] =
        &["adminState", "vlan", "ifindex", "macaddr", "ip6AddressList", "srcVtepIp"];
    type Key = Name;

    fn key(&self) -> Name {
        self.ifname.clone()
    }
}

impl InterfaceRow {
    pub fn is_vxlan(&self) -> bool {
        matches!(self.r#type.as_str(), "vxlan" | "vtep")
    }

    /// `None` for one that no route of a packet's can name.
    fn kind(&self, is_junos: bool) -> Option<InterfaceKind> {
        Some(match self.r#type.as_str() {
            "internal" | "null" | "vrf" | "vxlan" | "vtep" => return None,
            _ if matches!(self.ifname.as_str(), "irb" | "vlan") => return None,
            _ if is_junos => return junos::kind_of(&self.ifname),
            "loopback" => InterfaceKind::Loopback,
            "gre" | "tunnel" | "ipip" | "sit" => InterfaceKind::OtherTunnel,
            _ if self.master == "mgmt" || self.ifname.starts_with("MgmtEth") => {
                InterfaceKind::Management
            }
            _ => InterfaceKind::by_name(&self.ifname),
        })
    }
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct LldpRow {
    ifname: Name,
    peer_hostname: Name,
    peer_ifname: Name,
    peer_ifindex: i64,
    peer_macaddr: Name,
}

impl Row for LldpRow {
    const TABLE: &str = "lldp";
    const REQUIRED: &[&str] = &["ifname", "peerHostname", "peerIfname"];
    const OPTIONAL: &[&str] = &["peerIfindex", "peerMacaddr"];
    type Key = Name;

    fn key(&self) -> Name {
        self.ifname.clone()
    }
}

/// The device, as yet with no routes.
pub(super) fn describe(name: &Name, polled: &Polled) -> Device {
    let mut device = Device::named(name.clone());
    device.lists_interfaces = !polled.interfaces.is_empty();
    let declared = polled.interfaces.iter().filter(|it| it.r#type == "vrf").map(|it| &*it.ifname);
    let routed = polled.routes.iter().map(|it| &*it.vrf);
    let vrfs = BTreeSet::from_iter(declared.chain(routed).chain(["default"]));
    for row in &polled.interfaces {
        let Some(kind) = row.kind(polled.is_junos()) else { continue };
        let interface = device.interface(&row.ifname);
        interface.kind = kind;
        interface.is_shut = row.admin_state == "down";
        interface.is_down = interface.is_shut || !matches!(row.state.as_str(), "up" | "unknown");
        match row.master.as_str() {
            "" => {}
            vrf if vrfs.contains(vrf) => interface.vrf = Some(row.master.clone()),
            _ => interface.master = Some(row.master.clone()),
        }
        interface.parent = row.ifname.rsplit_once('.').map(|(parent, _)| parent.into());
        interface.vlan =
            u16::try_from(row.vlan).ok().filter(|&it| it > 0 && interface.parent.is_some());
        interface.has_unknown_vlan = interface.parent.is_some() && interface.vlan.is_none();
        interface.aliases.push(row.macaddr.clone());
        let all = row.ip_address_list.iter().chain(&row.ip6_address_list);
        let all = all.filter_map(|it| Address::parse(it));
        interface.addresses.extend(all.filter(|it| !it.ip.is_unspecified()));
    }
    if polled.is_junos() {
        junos::merge_lone_units(&mut device);
    }
    device
}

pub(super) fn hear_neighbours(devices: &mut Devices, polled: &BTreeMap<Name, Polled>) {
    for (name, device) in devices {
        for row in polled[name].lldp.iter().filter(|it| !it.peer_hostname.is_empty()) {
            // Junos gives its port's SNMP index, and others may give its MAC address.
            let peers = polled.get(&row.peer_hostname).into_iter().flat_map(|it| &it.interfaces);
            let mut indexed = peers.filter(|it| it.ifindex > 0 && it.ifindex == row.peer_ifindex);
            let port_id = match row.peer_ifname.as_str() {
                "-" | "" => indexed.next().map_or(&row.peer_macaddr, |it| &it.ifname),
                _ => &row.peer_ifname,
            };
            device.neighbours.push(Neighbour {
                port: junos::port_name(device, &row.ifname),
                system: row.peer_hostname.clone(),
                port_id: port_id.clone(),
                description: Name::default(),
            });
        }
    }
}
