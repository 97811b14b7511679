//! One device as its dumps describe it, whatever their format.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use hopcheck_model::{Action, DEAD, Family, Hook, Match, Name, Prefix, Stage, Unmodelled};

use crate::forwarding::ForwardingEntries;
use crate::policy::{Case, Policy};

pub const DEFAULT_VRF: Name = Name::new_static("default");
/// Where the default VRF's own addresses are.
pub const LOCAL_TABLE: RoutingTable = RoutingTable::Other(Name::new_static("local"));
pub use hopcheck_model::TO;

/// One end of a cable or a link.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkEnd {
    pub switch: Name,
    pub port: Name,
}

impl LinkEnd {
    pub fn new(switch: &Name, port: &Name) -> Self {
        Self { switch: switch.clone(), port: port.clone() }
    }
}

pub type Devices = BTreeMap<Name, Device>;

/// Each switch's interfaces, by its name.
pub type Declarations = BTreeMap<Name, Arc<[hopcheck_model::Interface]>>;

#[derive(Clone, Debug, Default)]
pub struct Device {
    pub name: Name,
    pub interfaces: BTreeMap<Name, Interface>,
    pub routes: Vec<DeviceRoute>,
    /// Which tables a packet is looked up in, if the dumps say.
    pub(crate) route_rules: BTreeMap<Family, Vec<RouteRule>>,
    /// Shared, since the agent copies a device for each event.
    pub(crate) policy: Arc<Policy>,
    /// The objects of its nftables and iptables, if a rule depends on connection tracking.
    pub(crate) stateful_rules: Option<Arc<Vec<serde_json::Value>>>,
    /// Those that belong to no route or policy. They name no VRF.
    pub unmodelled: Vec<Unmodelled>,
    /// The same, each for one port. They don't count if it turns out to be for management.
    pub port_doubts: Vec<(Name, Unmodelled)>,
    /// The ports whose states its groups, its backup routes or their far ends' rules, were worked out from.
    pub watched_ports: BTreeSet<Name>,
    /// The ports of its static multipath routes, each with their family.
    pub(crate) static_choices: BTreeSet<(Name, Family)>,
    /// The prefixes for which its RIB or configuration holds a further route in reserve.
    pub(crate) floating: BTreeSet<(RoutingTable, Prefix)>,
    /// For each gateway that is found by a further lookup in a table, a prefix that holds a table's and a
    /// family's routes by it.
    pub(crate) recursive_gateways: BTreeMap<(RoutingTable, IpAddr, RoutingTable, Family), Prefix>,
    /// The OpenFlow flows that its routes were made from.
    pub(crate) routing_flows: BTreeSet<Name>,
    /// Its routes are those of the Linux kernel.
    pub(crate) is_linux: bool,
    /// A routing daemon or a next-hop object keeps some of those right when a link fails.
    pub(crate) has_mended_routes: bool,
    /// The ports of the next-hop objects that no daemon looks after.
    pub(crate) next_hop_object_ports: BTreeSet<Name>,
    /// The prefixes that have a route which neither keeps.
    pub(crate) static_prefixes: BTreeSet<Prefix>,
    /// For each port with an IPv4 gateway, how many such next hops a routing daemon has there. With any, it talks to that.
    pub(crate) daemon_hops: BTreeMap<Name, usize>,
    pub neighbours: Vec<Neighbour>,
    /// By interface, the addresses that have answered there, each with its link-layer address.
    pub answers: BTreeMap<Name, BTreeMap<IpAddr, Vec<u8>>>,
    pub tunnels: Vec<Tunnel>,
    /// Those of its VXLAN devices. `None` if the dumps don't say.
    pub forwarding: Option<Arc<ForwardingEntries>>,
    /// The families in which a lookup that finds nothing in a VRF goes on to the main table.
    pub vrfs_fall_through: BTreeSet<Family>,
    /// Whether the dumps list its interfaces, beyond naming some in routes.
    pub lists_interfaces: bool,
    /// The addresses that it lists and doesn't answer for: they have lost their `local` routes, or have yet
    /// to pass IPv6's check for duplicates.
    pub unanswered: BTreeSet<IpAddr>,
    /// The names of the files that it was imported from.
    pub(crate) dumps: BTreeSet<String>,
    /// An OpenFlow switch originates nothing, and never sends a packet back where it came from.
    pub is_openflow: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Interface {
    pub kind: InterfaceKind,
    pub is_down: bool,
    /// It is known to be down by its own configuration, and not just for want of a carrier.
    pub is_shut: bool,
    /// `None` is the default VRF.
    pub vrf: Option<Name>,
    /// For a subinterface, the interface that carries it.
    pub parent: Option<Name>,
    pub vlan: Option<u16>,
    /// It is a subinterface whose VLAN no dump gives, and whose name doesn't tell.
    pub has_unknown_vlan: bool,
    /// It takes its parent's untagged frames that are for its own address, as a macvlan does.
    pub shares_parent: bool,
    /// The bond or bridge that it is a member of. It then routes nothing itself.
    pub master: Option<Name>,
    /// For a switched port, the VLAN interfaces whose frames it carries, each with their tag. `None` if the dumps don't say.
    pub switched: Option<BTreeMap<Name, Option<u16>>>,
    /// `None` if the dumps don't say.
    pub is_bridge: Option<bool>,
    pub is_veth: bool,
    pub addresses: Vec<Address>,
    /// What else LLDP may call it: other names, and its MAC address.
    pub aliases: Vec<Name>,
    /// The cabling shows that it leads to a neighbour with no dump.
    pub leads_outside: bool,
    /// It stands for the way from this interface to one of several neighbours on its segment.
    pub part_of: Option<Name>,
    /// The families in which it takes only packets for the device itself.
    pub does_not_forward: BTreeSet<Family>,
    /// For each neighbour whose link-layer address doesn't come from its own answers.
    pub resolutions: BTreeMap<IpAddr, Resolution>,
    /// The link-layer addresses that it now uses for the other neighbours.
    pub learnt: Arc<BTreeMap<IpAddr, Vec<u8>>>,
    /// It has the flag `NOARP`, so the kernel gives each neighbour an entry with the interface's own address.
    pub asks_nobody: bool,
    pub takes_no_ipv6: bool,
    /// With `keep_addr_on_down`, its IPv6 addresses outlast a shut.
    pub keeps_addresses: bool,
    /// The families in which routes pass over it while it has no carrier.
    pub ignores_linkdown: BTreeSet<Family>,
    /// The families in which its packets may be exempt from IPsec's policies.
    pub may_skip_ipsec: BTreeSet<Family>,
    pub reverse_path: Option<ReversePath>,
    pub arp: Arp,
    /// It answers ARP only if the route back to the asker leaves by it.
    pub has_arp_filter: bool,
    /// With `arp_ignore` at 3.
    pub ignores_arp_for_host_scope: bool,
    /// With `arp_announce`. Otherwise it asks for the next hop of the device's own packet from that packet's source.
    pub asks_from_its_own: bool,
    /// IPv6's neighbour discovery may not get in or out.
    pub may_drop_discovery: bool,
    /// It has no link-local address, from which to ask for IPv6 neighbours for a forwarded packet.
    pub cannot_solicit: bool,
}

/// The requests that an interface is sure to answer. Each is fewer than the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arp {
    /// For any of the device's addresses.
    #[default]
    ForAny,
    ForItsOwn,
    /// For its own, from a neighbour in the same subnet, or one that it routes to by this interface.
    ByRouteBack,
    /// For its own, from an address in the same subnet.
    InItsSubnets,
    Never,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Resolution {
    /// It was asked, and didn't answer.
    Failed,
    /// It hasn't been asked since this happened to it.
    MayBeCutOff(&'static str),
    /// It doesn't follow the neighbour.
    Fixed {
        mac: Vec<u8>,
        /// Otherwise a routing daemon has set it.
        is_by_hand: bool,
    },
}

/// An IPv4 packet is dropped unless its source has a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReversePath {
    /// By the port that it arrived on.
    Strict,
    Loose,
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
    /// GRE, IP in IP, WireGuard and the like.
    OtherTunnel,
}

impl InterfaceKind {
    /// For formats that give no type.
    pub fn by_name(name: &str) -> InterfaceKind {
        match name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '/') {
            "lo" | "Loopback" => InterfaceKind::Loopback,
            "Management" | "mgmt" => InterfaceKind::Management,
            "Vxlan" => InterfaceKind::Vxlan,
            "Tunnel" => InterfaceKind::OtherTunnel,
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
    pub fn parse(text: &str) -> Option<Address> {
        Some(Address { ip: text.split('/').next()?.parse().ok()?, subnet: text.parse().ok()? })
    }
}

/// What LLDP has heard on a physical port.
#[derive(Clone, Debug, PartialEq)]
pub struct Neighbour {
    pub port: Name,
    pub system: Name,
    /// The other end's id: a name, an alias, a number or a MAC address.
    pub port_id: Name,
    /// Free text, which is often the other end's name.
    pub description: Name,
}

/// Where VXLAN packets of one network identifier begin and end. What the dumps don't say is `None`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tunnel {
    pub interface: Name,
    pub address: Option<IpAddr>,
    pub udp_port: Option<u16>,
    pub vni: Option<u32>,
    /// The lowest source port of its packets, and their DSCP.
    pub sport: u16,
    pub dscp: u8,
    /// Zero if the dumps don't say.
    pub last_sport: u16,
    pub inherits_dscp: bool,
    /// That of its packets, if it sets its own.
    pub ttl: Option<u8>,
    /// The one that its packets are routed in.
    pub vrf: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RoutingTable {
    /// The default VRF's is Linux's `main`.
    Vrf(Name),
    Other(Name),
}

#[derive(Clone, Debug, PartialEq)]
pub struct DeviceRoute {
    pub table: RoutingTable,
    pub dst: Prefix,
    /// Of a table's routes for one prefix, the lowest forwards, and then the first listed.
    pub metric: i64,
    pub target: RouteTarget,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RouteTarget {
    Deliver,
    Discard,
    Deny,
    /// The lookup ends with no route.
    Missing,
    /// The lookup goes on to the next table.
    Throw,
    /// The destination itself is on this interface.
    Connected(Name),
    Forward(Vec<NextHop>),
    /// VXLAN, to any of these addresses in the default VRF.
    Tunnel {
        ends: Vec<IpAddr>,
        from: Box<Tunnel>,
    },
    /// The routes of another VRF decide.
    Lookup(Name),
    /// It does this, which the model can't express.
    Unmodelled(String),
    /// It takes only the packets that meet one of these, such as those from one source prefix.
    Selective(Vec<Match>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct NextHop {
    pub interface: Name,
    pub gateway: Option<IpAddr>,
}

/// One of Linux's `ip rule`s.
#[derive(Clone, Debug)]
pub(crate) struct RouteRule {
    pub priority: u64,
    /// `None` is every packet.
    pub selects: Option<Vec<Case>>,
    pub is_inverted: bool,
    pub action: RuleAction,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum RuleAction {
    /// A route that is shorter than `shortest` counts as none.
    Lookup {
        table: RoutingTable,
        shortest: u8,
    },
    /// In the table of the packet's VRF, if it is this one or, with `None`, any but the default.
    OwnVrf(Option<Name>),
    /// The lookup ends with no route, if the packet is in any VRF but the default.
    CloseVrfs,
    Goto(u64),
    End(Action),
    Unmodelled(String),
}

impl Resolution {
    pub fn mac(&self) -> Option<&[u8]> {
        if let Resolution::Fixed { mac, .. } = self { Some(mac) } else { None }
    }
}

impl DeviceRoute {
    pub fn new(vrf: Name, dst: Prefix, target: RouteTarget) -> DeviceRoute {
        DeviceRoute { table: RoutingTable::Vrf(vrf), dst, metric: 0, target }
    }
}

impl RouteTarget {
    pub fn unmodelled(why: impl Into<String>) -> RouteTarget {
        RouteTarget::Unmodelled(why.into())
    }

    /// The interfaces that it names.
    pub fn interfaces(&self) -> Vec<&Name> {
        match self {
            RouteTarget::Connected(name) => vec![name],
            RouteTarget::Forward(hops) => hops.iter().map(|hop| &hop.interface).collect(),
            _ => Vec::new(),
        }
    }
}

impl Interface {
    pub fn vrf(&self) -> Name {
        self.vrf.clone().unwrap_or(DEFAULT_VRF)
    }

    pub fn mac(&self) -> Option<Vec<u8>> {
        self.aliases.iter().map(|it| octets(it)).find(|it| it.len() == 6)
    }

    pub fn is_for_data(&self) -> bool {
        self.kind == InterfaceKind::Port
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

    pub fn kind_of(&self, interface: &str) -> InterfaceKind {
        self.interfaces.get(interface).map_or(InterfaceKind::Port, |it| it.kind)
    }

    /// The members of a bond or bridge.
    pub fn members(&self, master: &Name) -> impl Iterator<Item = &Name> {
        let all = self.interfaces.iter();
        all.filter(move |(_, it)| it.master.as_ref() == Some(master)).map(|(name, _)| name)
    }

    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.interfaces.values().flat_map(|it| &it.addresses).map(|it| it.ip)
    }

    /// Adds a route, and the interfaces that only it names.
    pub fn add_route(&mut self, route: DeviceRoute) {
        for name in route.target.interfaces().into_iter().filter(|name| !is_dead(name)) {
            if !self.interfaces.contains_key(name) {
                let vrf = if let RoutingTable::Vrf(vrf) = &route.table {
                    Some(vrf.clone())
                } else {
                    None
                };
                self.interface(name).vrf = vrf;
            }
        }
        self.routes.push(route);
    }

    /// For a route whose backup takes over once these next hops are all down. It watches one that is up,
    /// so that a change which shuts it is in doubt. Returns whether there is any.
    pub fn watch_a_primary(&mut self, primaries: &[NextHop]) -> bool {
        let live = primaries.iter().map(|it| &it.interface).filter(|it| self.is_up(it));
        let port = live.max_by_key(|it| self.watched_ports.contains(*it)).cloned();
        port.map(|it| self.watched_ports.insert(it)).is_some()
    }

    /// A configured route with more than the usual distance may be waiting behind the dumped one.
    pub(crate) fn note_static_route(&mut self, vrf: &str, dst: &str, distance: &str) {
        if let (Ok(dst), Ok(2..)) = (dst.parse(), distance.parse::<u8>()) {
            self.floating.insert((RoutingTable::Vrf(vrf.into()), dst));
        }
    }

    pub fn is_up(&self, interface: &str) -> bool {
        self.interfaces.get(interface).is_none_or(|it| !it.is_down)
    }

    /// Declares that packets may do anything at this hook.
    pub fn add_unmodelled(
        &mut self,
        id: impl Into<Name>,
        matching: Match,
        hook: Option<Hook>,
        why: impl Into<String>,
    ) {
        self.unmodelled.push(Unmodelled { id: id.into(), matching, hook, why: why.into() });
    }

    /// Declares that anything may happen to these packets as they arrive by a port, or leave by it.
    pub fn doubt_port(&mut self, port: &Name, stage: Stage, packets: Match, id: String, why: &str) {
        let ports = Some([port].into_iter().collect());
        let hook = Some(Hook::Filter { stage, priority: i64::MAX, ports });
        let rule = Unmodelled { id: id.into(), matching: packets, hook, why: why.into() };
        self.port_doubts.push((port.clone(), rule));
    }

    /// Declares that a port and its neighbours may not find each other's link-layer addresses in a family.
    pub fn doubt_neighbours(&mut self, port: &Name, family: Family, id: &str, why: &str) {
        let interface = self.interface(port);
        interface.may_drop_discovery |= family == Family::V6;
        let has_ipv4_subnet =
            interface.addresses.iter().any(|it| it.ip.is_ipv4() && !is_host(it.subnet));
        let dst = match family {
            // With one, the IPv4 routes to IPv6 next hops are few, and are doubted one by one.
            Family::V6 if !has_ipv4_subnet => None,
            Family::V6 if interface.does_not_forward.contains(&family) => return,
            _ => Some(Prefix::all(family).into()),
        };
        let packets = Match { dst, ..Match::ANY };
        self.doubt_port(port, Stage::In, packets, id.into(), why);
        self.doubt_port(port, Stage::Out, packets, format!("{id}, leaving"), why);
    }

    /// Whether its frames may go through a tunnel, which is a member of it or of the bridge beneath it.
    pub fn is_over_a_tunnel(&self, interface: &Name) -> bool {
        let parent = self.interfaces.get(interface).and_then(|it| it.parent.as_ref());
        let members = [interface].into_iter().chain(parent).flat_map(|it| self.members(it));
        members
            .chain(parent)
            .any(|it| matches!(self.kind_of(it), InterfaceKind::Vxlan | InterfaceKind::OtherTunnel))
    }

    /// The tunnels on this interface, on a bridge that it is, or on the bridge beneath it.
    pub fn tunnels_beneath(&self, interface: &Name) -> impl Iterator<Item = &Tunnel> {
        let parent = self.interfaces.get(interface).and_then(|it| it.parent.as_ref());
        self.tunnels.iter().filter(move |tunnel| {
            let master = self.interfaces.get(&tunnel.interface).and_then(|it| it.master.as_ref());
            tunnel.interface == *interface
                || master.is_some() && [Some(interface), parent].contains(&master)
        })
    }

    /// Whether its interface is down, or the bridge that has it.
    pub fn is_down(&self, tunnel: &Tunnel) -> bool {
        let own = self.interfaces.get(&tunnel.interface);
        let master = own.and_then(|it| self.interfaces.get(it.master.as_ref()?));
        own.into_iter().chain(master).any(|it| it.is_down)
    }

    /// The link-layer addresses for which it routes an interface's frames: its own, and those of all
    /// that lie on top of it and are up, but for its own bridge. `None` if the dumps lack one.
    pub fn link_addresses(&self, interface: &Name) -> Option<BTreeSet<Vec<u8>>> {
        let (mut all, mut open) = (BTreeMap::new(), vec![interface]);
        while let Some(name) = open.pop() {
            let own = self.interfaces.get(name)?;
            if !own.is_down && all.insert(name, own.mac()?).is_none() {
                open.extend(own.master.as_ref().filter(|_| name != interface));
                let above = self.interfaces.iter().filter(|it| it.1.parent.as_ref() == Some(name));
                open.extend(above.map(|it| it.0));
            }
        }
        Some(all.into_values().collect())
    }

    /// Whether its interface seems to have left its bridge, to whose link-layer address its frames are
    /// then still sent: it is bare, and so is a bridge.
    pub fn may_be_adrift(&self, tunnel: &Tunnel) -> bool {
        let has_no_subnet = |it: &Interface| it.addresses.iter().all(|it| is_link_local(it.ip));
        let is_empty = |(name, it): (&Name, &Interface)| {
            it.is_bridge == Some(true) && has_no_subnet(it) && self.members(name).next().is_none()
        };
        let own = self.interfaces.get(&tunnel.interface);
        own.is_some_and(|it| it.master.is_none() && it.vrf.is_none() && has_no_subnet(it))
            && self.interfaces.iter().any(is_empty)
    }

    /// For dumps whose routes may leave out the device's own addresses.
    pub fn add_own_addresses(&mut self) {
        self.route_own_addresses(|_, _, _| Some(RouteTarget::Deliver));
    }

    /// `target` is asked for each address that is up, with its interface and the table of its route.
    /// Linux keeps the IPv4 addresses of an interface that is down.
    pub fn route_own_addresses(
        &mut self,
        mut target: impl FnMut(&Name, &RoutingTable, &Address) -> Option<RouteTarget>,
    ) {
        for (name, interface) in &self.interfaces {
            let vrf = interface.vrf.clone().filter(|it| *it != DEFAULT_VRF);
            let is_up = |it: &&Address| !interface.is_down || self.is_linux && it.ip.is_ipv4();
            for address in interface.addresses.iter().filter(is_up) {
                let (table, dst) =
                    (vrf.clone().map_or(LOCAL_TABLE, RoutingTable::Vrf), host(address.ip));
                let Some(target) = target(name, &table, address) else { continue };
                self.routes.push(DeviceRoute { table, dst, metric: i64::MIN, target });
            }
        }
    }

    pub fn vrfs(&self) -> BTreeSet<Name> {
        let mut vrfs = BTreeSet::from([&DEFAULT_VRF].map(Name::clone));
        for route in &self.routes {
            let looked_up =
                if let RouteTarget::Lookup(vrf) = &route.target { Some(vrf) } else { None };
            let own = if let RoutingTable::Vrf(vrf) = &route.table { Some(vrf) } else { None };
            vrfs.extend(own.into_iter().chain(looked_up).cloned());
        }
        vrfs.extend(self.interfaces.values().map(Interface::vrf));
        vrfs.extend(self.tunnels.iter().filter_map(|it| it.vrf.clone()));
        vrfs
    }
}

/// Stands for a port that is down and still draws its share of packets, since the model leaves a
/// port that is down out of a choice. No switch has this one, so it loses them.
pub fn dead_port(port: &str) -> Name {
    format!("{port}{DEAD}").into()
}

/// The interface itself, for a port that stands for one of its neighbours.
pub fn whole_port(port: &str) -> Name {
    port.split_once(TO).map_or(port, |it| it.0).into()
}

pub fn is_dead(port: &str) -> bool {
    port.ends_with(DEAD)
}

/// Of a link-layer address, as `ip` prints it.
pub fn octets(mac: &str) -> Vec<u8> {
    mac.split(':').filter_map(|it| u8::from_str_radix(it, 16).ok()).collect()
}

/// The MAC address that a link-local address was made from.
pub fn mac_in(ip: IpAddr) -> Option<Vec<u8>> {
    let IpAddr::V6(ip) = ip else { return None };
    let [0xfe, 0x80, 0, 0, 0, 0, 0, 0, a, b, c, 0xff, 0xfe, d, e, f] = ip.octets() else {
        return None;
    };
    Some(vec![a ^ 2, b, c, d, e, f])
}

pub fn host(ip: IpAddr) -> Prefix {
    let (family, bits) = Family::split(ip);
    Prefix::host(family, bits)
}

/// The longest prefix that holds both.
pub fn around(one: Prefix, other: Prefix) -> Prefix {
    let common = (one.bits() ^ other.bits()).leading_zeros() as u8;
    Prefix::new(one.family(), one.bits(), common.min(one.length()).min(other.length()))
}

pub fn is_host(prefix: Prefix) -> bool {
    prefix.length() == prefix.family().width()
}

pub fn is_link_local(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(it) if it.is_unicast_link_local())
}

/// A next hop's address. Formats write "none" as nothing, or as all zeros.
pub fn gateway(text: &str) -> Option<IpAddr> {
    text.trim().parse().ok().filter(|ip: &IpAddr| !ip.is_unspecified())
}
