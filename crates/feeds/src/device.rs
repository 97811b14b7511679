//! One device as its dumps describe it, whatever their format.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::Context;
use hopcheck_model::{Family, Filter, Match, Name, Prefix};

pub const DEFAULT_VRF: Name = Name::new_static("default");
const DEAD: &str = " (dead)";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Device {
    pub name: Name,
    pub interfaces: BTreeMap<Name, Interface>,
    pub routes: Vec<Route>,
    /// They name no VRF.
    pub filters: Vec<Filter>,
    pub gaps: Vec<Gap>,
    /// From LLDP: an own physical port, and the system and port at its other end.
    pub neighbours: Vec<(Name, Name, Name)>,
    /// Where its VXLAN tunnels begin and end.
    pub tunnel_addresses: BTreeSet<IpAddr>,
    /// The Linux VRFs in which a lookup that finds nothing doesn't go on to the main table.
    pub closed_vrfs: BTreeSet<(Name, Family)>,
    /// An OpenFlow switch originates nothing, and never sends a packet back where it came from.
    pub is_openflow: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Interface {
    pub kind: InterfaceKind,
    pub is_down: bool,
    /// `None` is the default VRF.
    pub vrf: Option<Name>,
    /// For a subinterface, the interface that carries it.
    pub parent: Option<Name>,
    /// The bond or bridge that it is a member of. It then routes nothing itself.
    pub master: Option<Name>,
    pub addresses: Vec<Address>,
    /// The cabling shows that it leads to a neighbour with no dump.
    pub leads_outside: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum InterfaceKind {
    #[default]
    Port,
    /// Faces the management network, which is never taken for a link.
    Management,
    Loopback,
    Vrf,
    Vxlan,
}

impl InterfaceKind {
    /// For formats that give no type.
    pub fn by_name(name: &str) -> InterfaceKind {
        match name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '/') {
            "lo" | "Loopback" => InterfaceKind::Loopback,
            "Management" | "mgmt" => InterfaceKind::Management,
            "Vxlan" => InterfaceKind::Vxlan,
            _ => InterfaceKind::Port,
        }
    }
}

/// An interface's own address, and the subnet that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub ip: IpAddr,
    pub subnet: Prefix,
}

impl Address {
    pub fn parse(text: &str) -> anyhow::Result<Address> {
        let subnet = text.parse()?;
        Ok(Address { ip: text.split('/').next().unwrap_or_default().parse()?, subnet })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    pub vrf: Name,
    pub dst: Prefix,
    /// Of the routes for one prefix, the lowest forwards.
    pub metric: i64,
    pub target: Target,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Target {
    Deliver,
    Discard,
    Deny,
    /// The subnet of this interface.
    Connected(Name),
    Forward(Vec<NextHop>),
    /// VXLAN, to any of these addresses in the default VRF.
    Tunnel(Vec<IpAddr>),
    /// The routes of another VRF decide.
    Lookup(Name),
    /// It does this, which the model can't express.
    Unmodelled(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct NextHop {
    pub interface: Name,
    pub gateway: Option<IpAddr>,
}

/// Headers to which a device does something that the model can't express.
#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    pub id: Name,
    pub matching: Match,
    pub why: String,
}

impl Gap {
    pub fn new(id: impl Into<Name>, matching: Match, why: impl ToString) -> Gap {
        Gap { id: id.into(), matching, why: why.to_string() }
    }
}

impl Interface {
    pub fn vrf(&self) -> Name {
        self.vrf.clone().unwrap_or(DEFAULT_VRF)
    }

    /// Whether routed packets come and go by it.
    pub fn is_port(&self) -> bool {
        matches!(self.kind, InterfaceKind::Port | InterfaceKind::Management)
            && self.master.is_none()
    }
}

impl Device {
    pub fn named(name: impl Into<Name>) -> Device {
        Device { name: name.into(), ..Device::default() }
    }

    /// The interface of this name, which is added if the dumps haven't listed it.
    pub fn interface(&mut self, name: &str) -> &mut Interface {
        let new = || Interface { kind: InterfaceKind::by_name(name), ..Interface::default() };
        self.interfaces.entry(name.into()).or_insert_with(new)
    }

    pub fn ports(&self) -> impl Iterator<Item = (&Name, &Interface)> {
        self.interfaces.iter().filter(|(_, interface)| interface.is_port())
    }

    /// Adds a route, and the interfaces that only it names.
    pub fn add_route(&mut self, route: Route) {
        let names: Vec<&Name> = match &route.target {
            Target::Connected(name) => vec![name],
            Target::Forward(hops) => hops.iter().map(|hop| &hop.interface).collect(),
            _ => Vec::new(),
        };
        for name in names.into_iter().filter(|name| !name.ends_with(DEAD)) {
            if !self.interfaces.contains_key(name) {
                self.interface(name).vrf = Some(route.vrf.clone());
            }
        }
        self.routes.push(route);
    }

    /// For formats whose routes leave out the device's own addresses.
    pub fn add_own_addresses(&mut self) {
        for interface in self.interfaces.values().filter(|interface| !interface.is_down) {
            for address in &interface.addresses {
                let (vrf, dst) = (interface.vrf(), host(address.ip));
                self.routes.push(Route { vrf, dst, metric: i64::MIN, target: Target::Deliver });
            }
        }
    }

    pub fn vrfs(&self) -> BTreeSet<Name> {
        let looked_up = self.routes.iter().filter_map(|route| match &route.target {
            Target::Lookup(vrf) => Some(vrf.clone()),
            _ => None,
        });
        let own = self.routes.iter().map(|route| route.vrf.clone());
        own.chain(looked_up).chain(self.interfaces.values().map(Interface::vrf)).collect()
    }
}

/// Stands for a port that is down and still draws its share of packets, since the model leaves a
/// port that is down out of a choice. No switch has this one, so it loses them.
pub fn dead_port(port: &str) -> Name {
    format!("{port}{DEAD}").into()
}

pub fn host(ip: IpAddr) -> Prefix {
    let (family, bits) = Family::split(ip);
    Prefix::host(family, bits)
}

pub fn prefix(text: &str) -> anyhow::Result<Prefix> {
    text.parse().with_context(|| format!("in the destination {text:?}"))
}

/// A next hop's address. Formats write "none" as nothing, or as all zeros.
pub fn gateway(text: &str) -> Option<IpAddr> {
    text.parse().ok().filter(|ip: &IpAddr| !ip.is_unspecified())
}
