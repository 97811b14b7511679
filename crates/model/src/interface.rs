//! What a switch says of its own interfaces.
//!
//! They alter no path, and no verdict but through [`ManagementPorts`](crate::ManagementPorts). Whoever
//! turns another switch's next hops into ports needs them.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{Family, Name, Prefix};

/// A switch's list of these outlasts a `clear`. This and its parts are stored formats.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Interface {
    pub name: Name,
    #[serde(default)]
    pub role: Role,
    /// By name, since a switch may have a VRF that the network lacks.
    #[serde(default = "default_vrf")]
    pub vrf: Name,
    #[serde(default)]
    pub addresses: Vec<InterfaceAddress>,
    #[serde(default)]
    pub tunnels: Vec<TunnelEnd>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A port of which nobody has said which of the next three it is.
    #[default]
    Port,
    /// It carries the network's traffic.
    Data,
    /// It does, and is cabled to a router outside the network.
    Outside,
    Management,
    Vxlan,
    /// A loopback, a VRF's device, or a tunnel that isn't VXLAN.
    Other,
}

/// An address with the length of its subnet, as in `10.0.0.1/24`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InterfaceAddress {
    pub ip: IpAddr,
    pub length: u8,
}

/// Where the VXLAN packets of one network identifier begin and end. What isn't known is `None`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TunnelEnd {
    pub address: Option<IpAddr>,
    pub udp_port: Option<u16>,
    pub vni: Option<u32>,
    /// The one that its packets are routed in.
    pub vrf: Option<Name>,
}

/// A switch's interfaces as a cluster has them. The list is empty if it has none, or has been removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchInterfaces {
    pub switch: Name,
    pub interfaces: std::sync::Arc<[Interface]>,
}

/// The line that comes before a cluster's [`SwitchInterfaces`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InterfacesHeading {
    /// Asks for what has changed since this answer.
    pub next: String,
    /// The answer has every switch that has interfaces, and replaces all earlier ones.
    pub whole: bool,
    /// The topology has been edited since the answer that gave the cursor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub edited: bool,
    /// In a whole answer, the switches whose progress has been reported in the last second.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reporting: Vec<Name>,
    /// By switch, all the linked ports that are up while their far ends are down, whatever the cursor.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cut_off: BTreeMap<Name, Vec<Name>>,
}

impl InterfacesHeading {
    pub fn cut_off_ports(&self, switch: &str) -> impl Iterator<Item = &Name> {
        self.cut_off.get(switch).into_iter().flatten()
    }
}

fn default_vrf() -> Name {
    Name::new_static("default")
}

impl Interface {
    /// Whether the router that has it may drop, as forged, whatever arrives in this VRF from these sources.
    /// The model has no such check.
    pub fn takes_for_forged(&self, vrf: Option<&str>, src: Prefix) -> bool {
        let no_hosts = [
            (Family::V4, 127 << 120, 8),
            (Family::V4, 224 << 120, 4),
            (Family::V4, u128::MAX << 96, 32),
            (Family::V6, 1, 128),
            (Family::V6, 0xfe80 << 112, 10),
            (Family::V6, 0xff << 120, 8),
        ];
        let is_own = |own: &InterfaceAddress| {
            let (family, bits) = Family::split(own.ip);
            let broadcast = (family == Family::V4 && own.length < 31).then(|| own.subnet().last());
            [bits].into_iter().chain(broadcast).any(|it| Prefix::host(family, it) == src)
        };
        no_hosts.iter().any(|&(family, bits, length)| Prefix::new(family, bits, length).covers(src))
            || vrf.is_none_or(|it| self.vrf == it) && self.addresses.iter().any(is_own)
    }
}

impl InterfaceAddress {
    pub fn subnet(self) -> Prefix {
        let (family, bits) = Family::split(self.ip);
        Prefix::new(family, bits, self.length.min(family.width()))
    }
}

impl TryFrom<String> for InterfaceAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let ip = text.split('/').next().and_then(|it| it.parse().ok());
        let length = text.parse().ok().map(Prefix::length);
        let (ip, length) = ip
            .zip(length)
            .ok_or_else(|| format!("{text:?} is no address; write one like \"10.0.0.1/24\""))?;
        Ok(Self { ip, length })
    }
}

impl From<InterfaceAddress> for String {
    fn from(InterfaceAddress { ip, length }: InterfaceAddress) -> String {
        format!("{ip}/{length}")
    }
}
