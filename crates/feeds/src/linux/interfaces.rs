//! Interfaces, as `ip -j -d addr` has them.
//!
//! The fields that aren't read here or in `link_layer` are counters, sizes and timers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use hopcheck_model::{Name, Stage};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::device::{
    Address, DEFAULT_VRF, Device, InterfaceKind, RoutingTable, Tunnel, gateway, host,
};
use crate::policy::ranges;

/// A VXLAN device's source ports, unless it or `ip_local_port_range` says otherwise.
const LOCAL_PORTS: Range<u16> = 32768..60999;
/// As a VXLAN device's `tos`, it stands for that of the inner packet.
const INHERIT: u128 = 1;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct IpLink {
    pub ifindex: u32,
    pub ifname: Name,
    /// `None` if the dump doesn't show them.
    pub(super) flags: Option<Vec<String>>,
    pub(super) operstate: String,
    /// The interface that carries it, or the other end of a veth pair.
    pub(super) link: Option<Name>,
    pub(super) master: Option<Name>,
    pub(super) address: Option<Name>,
    /// Its link layer, which alone shows a tunnel in a dump that gives no kind.
    pub(super) link_type: String,
    /// Only `ip -d` prints it, and that gives every tunnel's kind.
    pub(super) promiscuity: Option<IgnoredAny>,
    pub(super) altnames: Vec<Name>,
    pub(super) xdp: Option<Value>,
    pub(super) linkinfo: LinkInfo,
    pub(super) addr_info: Vec<AddrInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub(super) struct LinkInfo {
    pub info_kind: String,
    /// Its keys depend on the kind: a VRF's `table`, a VLAN's `id`, and a VXLAN's `id`, `local` and `port`.
    pub info_data: BTreeMap<String, Value>,
    pub info_slave_kind: String,
    /// A bridge's member has its `state`, and `locked`.
    pub info_slave_data: BTreeMap<String, Value>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub(super) struct AddrInfo {
    pub local: String,
    /// The other end's, on a point-to-point link.
    pub address: Option<String>,
    pub prefixlen: u8,
    pub dadfailed: bool,
    pub tentative: bool,
    pub optimistic: bool,
    pub scope: String,
}

/// A device's interfaces, by name.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IpLinks(pub BTreeMap<Name, IpLink>);

impl IpLinks {
    /// `ip link` and `ip addr` each leave out something that the other may have.
    pub(super) fn merge(&mut self, mut link: IpLink) {
        if let Some(known) = self.0.remove(&link.ifname) {
            link.addr_info.extend(known.addr_info);
            link.xdp = link.xdp.or(known.xdp);
            link.promiscuity = link.promiscuity.or(known.promiscuity);
            if link.linkinfo == LinkInfo::default() {
                link.linkinfo = known.linkinfo;
            }
        }
        self.0.insert(link.ifname.clone(), link);
    }

    /// The table of this number or name. Cumulus names a VRF's table after the VRF.
    pub(crate) fn table(&self, table: &str) -> RoutingTable {
        let has_it = |link: &&IpLink| {
            link.ifname == table || link.number("table").is_some_and(|it| table.parse() == Ok(it))
        };
        match table {
            "main" | "254" => RoutingTable::Vrf(DEFAULT_VRF),
            "255" => RoutingTable::Other("local".into()),
            "253" => RoutingTable::Other("default".into()),
            _ => match self.0.values().filter(|link| link.is_vrf()).find(has_it) {
                Some(vrf) => RoutingTable::Vrf(vrf.ifname.clone()),
                None => RoutingTable::Other(table.into()),
            },
        }
    }

    pub(super) fn is_vrf(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(IpLink::is_vrf)
    }

    pub fn describe(&self, device: &mut Device) {
        let links = || self.0.values().filter(|link| !link.ifname.is_empty());
        let has_details = links().any(|it| !it.linkinfo.info_kind.is_empty() && !it.is_vrf());
        for link in links() {
            let has = |flag: &str| link.has(flag);
            let is_in_vrf = link.master.as_ref().is_some_and(|it| self.is_vrf(it));
            let info_kind = link.linkinfo.info_kind.as_str();
            device.lists_interfaces = true;
            let interface = device.interface(&link.ifname);
            interface.kind = match info_kind {
                "vrf" => InterfaceKind::Vrf,
                "vxlan" => InterfaceKind::Vxlan,
                "dummy" => InterfaceKind::Loopback,
                "gre" | "gretap" | "erspan" | "ip6gre" | "ip6gretap" | "ip6erspan" | "ipip"
                | "sit" | "ip6tnl" | "vti" | "vti6" | "xfrm" | "geneve" | "bareudp" | "gtp"
                | "wireguard" | "ovpn" | "ovpn-dco" => InterfaceKind::OtherTunnel,
                // A `tap` device, which has the same kind, is a virtual machine's port.
                "tun" if has("POINTOPOINT") => InterfaceKind::OtherTunnel,
                "" if link.has_a_tunnels_link_layer() => InterfaceKind::OtherTunnel,
                _ if has("LOOPBACK") || link.ifname == "lo" => InterfaceKind::Loopback,
                _ if link.master.as_deref() == Some("mgmt") => InterfaceKind::Management,
                _ => InterfaceKind::Port,
            };
            // In these states `ip` says `NO-CARRIER` of a port that has one, and the kernel routes by it.
            let has_carrier = match link.operstate.as_str() {
                "DORMANT" | "TESTING" => has("LOWER_UP"),
                _ => (has("LOWER_UP") || has("RUNNING")) && !has("NO-CARRIER"),
            };
            interface.is_down = link.flags.is_some() && !(has("UP") && has_carrier);
            interface.is_shut = link.flags.is_some() && !has("UP");
            interface.asks_nobody = has("NOARP");
            interface.vrf = match link.is_vrf() {
                true => Some(link.ifname.clone()),
                false => link.master.clone().filter(|_| is_in_vrf),
            };
            interface.master = link.master.clone().filter(|_| !is_in_vrf);
            interface.parent = link
                .link
                .clone()
                .filter(|it| info_kind != "veth" && *it != link.ifname && self.0.contains_key(it));
            interface.vlan = link.number("id").filter(|_| info_kind == "vlan").map(|it| it as u16);
            interface.shares_parent = matches!(info_kind, "macvlan" | "macvtap" | "ipvlan");
            interface.is_bridge = has_details.then_some(info_kind == "bridge");
            interface.is_veth = info_kind == "veth";
            interface.aliases = link.altnames.iter().chain(&link.address).cloned().collect();
            interface.addresses.clear();
            for info in link.addr_info.iter().filter(|it| !it.dadfailed) {
                let subnet =
                    format!("{}/{}", info.address.as_ref().unwrap_or(&info.local), info.prefixlen);
                let Ok(ip) = info.local.parse() else { continue };
                let address = Address { ip, subnet: subnet.parse().unwrap_or(host(ip)) };
                if !interface.addresses.contains(&address) {
                    interface.addresses.push(address);
                }
            }
        }
        for link in links().filter(|it| it.xdp.is_some()) {
            let id = format!("XDP on {}", link.ifname);
            self.add_unmodelled(device, &link.ifname, Stage::In, id, "it is a program");
        }
        let tunnels =
            links().filter(|it| it.linkinfo.info_kind == "vxlan").map(|it| self.tunnel(it, device));
        device.tunnels = tunnels.collect();
    }

    /// Call it once the device has its routes and settings.
    pub(super) fn add_unusable_addresses(&self, device: &mut Device) {
        for (name, port) in device.interfaces.iter().filter(|it| it.1.is_port() && !it.1.is_down) {
            let is_unusable = |it: &&AddrInfo| {
                it.dadfailed
                    || it.tentative && !it.optimistic
                    || port.ignores_arp_for_host_scope && it.scope == "host"
            };
            let all = self.0.get(name).into_iter().flat_map(|it| &it.addr_info);
            device
                .unanswered
                .extend(all.filter(is_unusable).flat_map(|it| it.local.parse::<IpAddr>()));
        }
    }

    /// IPv6 is still checking that nobody else has the address.
    pub(super) fn is_tentative(&self, name: &str, ip: IpAddr) -> bool {
        let mut all = self.0.get(name).into_iter().flat_map(|it| &it.addr_info);
        all.any(|it| it.tentative && it.local.parse() == Ok(ip))
    }

    pub(super) fn makes_link_local_address(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|it| it.has("BROADCAST"))
    }

    /// An interface, and all beneath it.
    pub(super) fn lower(&self, name: &Name) -> BTreeSet<Name> {
        let (mut all, mut open) = (BTreeSet::new(), vec![name]);
        while let Some(name) = open.pop() {
            if all.insert(name.clone()) {
                open.extend(self.0.get(name).and_then(|it| it.link.as_ref()));
                open.extend(
                    self.0
                        .values()
                        .filter(|it| it.master.as_ref() == Some(name))
                        .map(|it| &it.ifname),
                );
            }
        }
        all
    }

    fn tunnel(&self, link: &IpLink, device: &Device) -> Tunnel {
        let text = |key: &str| link.linkinfo.info_data.get(key).and_then(Value::as_str);
        let routed = device
            .interfaces
            .get(&link.ifname)
            .and_then(|it| it.master.as_ref())
            .unwrap_or(&link.ifname);
        // On a bridge with VLANs, the dump doesn't show which of them has the tunnel.
        let has_vlans = device.interfaces.values().any(|it| it.parent.as_ref() == Some(routed));
        let bound = |key| Some(link.linkinfo.info_data.get("port_range")?[key].as_u64()? as u16);
        let ports = bound("low").zip(bound("high")).map(|(low, high)| low..high);
        let ports = ports.filter(|it| !it.is_empty()).unwrap_or(LOCAL_PORTS);
        let tos = text("tos")
            .and_then(|it| if it == "inherit" { Some(INHERIT) } else { ranges::number(it) });
        Tunnel {
            interface: link.ifname.clone(),
            address: text("local").or(text("local6")).and_then(gateway),
            udp_port: link.number("port").map(|it| it as u16),
            vni: link.number("id").filter(|&it| it != 0).map(|it| it as u32),
            sport: ports.start,
            last_sport: ports.end - 1,
            dscp: tos.map_or(0, |it| it as u8 >> 2),
            inherits_dscp: tos == Some(INHERIT),
            ttl: link.number("ttl").filter(|&it| it != 0).map(|it| it as u8),
            vrf: device.interfaces.get(routed).filter(|_| !has_vlans).map(|it| it.vrf()),
        }
    }
}

impl IpLink {
    pub(super) fn has(&self, flag: &str) -> bool {
        self.flags.iter().flatten().any(|it| it == flag)
    }

    fn has_a_tunnels_link_layer(&self) -> bool {
        match self.link_type.as_str() {
            "gre" | "gre6" | "ipip" | "sit" | "tunnel6" => true,
            // WireGuard and `tun` have none, and so may a modem.
            "none" => self.has("POINTOPOINT") && self.promiscuity.is_none(),
            _ => false,
        }
    }

    fn is_vrf(&self) -> bool {
        self.linkinfo.info_kind == "vrf"
    }

    fn number(&self, key: &str) -> Option<u64> {
        self.linkinfo.info_data.get(key)?.as_u64()
    }
}
