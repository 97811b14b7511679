//! What the switches of a network must know of each other for their next hops to be followed.
//!
//! It is made from the interfaces that they declare and from nothing else, whether those come from
//! dumps or from a cluster. So `import` and an agent lower a device alike.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use hopcheck_model::{Family, Switch, SwitchId, TunnelEnd};
use hopcheck_model::{Interface as Declared, InterfaceAddress, Name, Network, Port, Prefix, Role};

use super::DECAP_LINK;
use super::outer_headers::OuterHeaders;
use crate::cabling;
use crate::device::{Arp, DEFAULT_VRF, Declarations, Device, InterfaceKind, TO, Tunnel};
use crate::device::{host, is_host, is_link_local, mac_in, octets};
use crate::local::is_named_for_containers;
use crate::special_addresses::is_forwarded;

/// The other end of a link.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LinkPeer {
    /// `None` if it isn't known. It is then taken to be that of this end.
    pub vrf: Option<Name>,
    pub addresses: Vec<IpAddr>,
    /// Those from which it may ask for this end's MAC address.
    pub askers: Vec<IpAddr>,
    /// Those of all its device's interfaces.
    pub all_addresses: BTreeSet<IpAddr>,
    /// Those that it lists and doesn't answer for there.
    pub unanswered: BTreeSet<IpAddr>,
    pub arp: Arp,
    pub may_drop_discovery: bool,
    pub is_used_without_carrier: bool,
    /// As declared, or else as its link-local addresses have it.
    pub macs: BTreeSet<Vec<u8>>,
}

/// A port that answers only some ARP requests is declared a second time, with one of these after its name.
const ARP_LIMITS: [(Arp, &str); 3] = [
    (Arp::ForItsOwn, " (ARP for its own)"),
    (Arp::ByRouteBack, " (ARP by the route back)"),
    (Arp::InItsSubnets, " (ARP in its subnets)"),
];

/// Likewise.
const DROPS_DISCOVERY: &str = " (may drop neighbour discovery)";
const USED_WITHOUT_CARRIER: &str = " (used with no carrier)";
/// A tunnel's interface is declared again for each link-layer address that it takes frames for, as in
/// `vx (at 02:00:00:00:00:01)`. So is a port, unless its link-local address tells them.
const AT: &str = " (at ";
/// One in a bridge is declared as `vx (in br)` too. It then also takes those of the bridge, which are
/// declared once for all its members, as in `br (takes 02:00:00:00:00:01)`.
const IN: &str = " (in ";
const TAKES: &str = " (takes ";
/// For a port that sends ARP requests from others than all its addresses. `none` stands for no address.
const ASKS_FROM: &str = " (asks from ";
/// After an address that its switch lists and doesn't answer for.
const UNANSWERED: &str = " (is not answered for)";
/// As earlier releases stored it.
const EARLIER_UNANSWERED: &str = " (has no local route)";
/// With a prefix that holds all the destinations which ECMP sends by the port or another way.
const SHARES: &str = " (shares ";
/// For a port by which a default route leaves the network.
const EXITS: [(Family, &str); 2] =
    [(Family::V4, " (exit for IPv4)"), (Family::V6, " (exit for IPv6)")];

/// A tunnel's end, as a sender sees it.
pub(super) struct FarEnd {
    pub tunnel: TunnelEnd,
    /// Its interface's, which are empty if it has declared none, and its bridge's.
    link_addresses: [LinkAddresses; 2],
}

type LinkAddresses = Arc<BTreeSet<Vec<u8>>>;

impl FarEnd {
    /// A VXLAN device drops the frames that come from its own link-layer address.
    pub fn drops_frames_from(&self, mac: &[u8]) -> bool {
        self.link_addresses[0].contains(mac)
    }

    pub fn may_take_frames_for(&self, mac: &[u8]) -> bool {
        self.link_addresses[0].is_empty() || self.link_addresses.iter().any(|it| it.contains(mac))
    }
}

/// The name before the mark and the value after it, for each that is declared with this one.
fn remarks<'a>(all: &'a [Declared], mark: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    all.iter().filter_map(move |it| it.name.strip_suffix(')')?.split_once(mark))
}

/// By the name of an interface.
fn link_addresses<'a>(all: &'a [Declared], mark: &'a str) -> BTreeMap<&'a str, LinkAddresses> {
    let mut macs = BTreeMap::<_, LinkAddresses>::new();
    for (name, mac) in remarks(all, mark) {
        Arc::make_mut(macs.entry(name).or_default()).insert(octets(mac));
    }
    macs
}

/// What a whole network says of its addresses.
#[derive(Default)]
pub struct Directory {
    declarations: Declarations,
    /// The switches whose `eth0` nobody has given a role, and is taken for management.
    managed: BTreeSet<Name>,
    /// Each with the tunnels that end there.
    pub(super) addresses: BTreeMap<IpAddr, Vec<FarEnd>>,
    /// Those that are on a VXLAN interface, and so inside a tunnel.
    pub(super) overlay: BTreeSet<IpAddr>,
    pub(super) outer_headers: BTreeSet<OuterHeaders>,
    /// Whether there are several devices, whose dumps may not show all their links.
    pub(super) may_lack_links: bool,
    pub(super) lacks_link_local_addresses: bool,
    /// Few routers need these.
    answerers: OnceLock<Answerers>,
}

/// Who may answer on the shared segments, beside the ports that have an address.
#[derive(Default)]
pub(super) struct Answerers {
    /// By a port's link-layer address, its subnets.
    pub subnets: BTreeMap<Vec<u8>, Vec<Prefix>>,
    /// A switch has each on one interface, and answers ARP for it on another, in whose subnet it lies.
    pub elsewhere: BTreeSet<IpAddr>,
    pub unusable: BTreeSet<IpAddr>,
}

/// What lowering must know beyond the device itself.
pub struct Surroundings {
    pub network: Arc<Network>,
    pub switch: SwitchId,
    /// By the device's linked ports. Every other port faces hosts or another network.
    pub(crate) peers: BTreeMap<Name, LinkPeer>,
    pub(crate) directory: Arc<Directory>,
    /// The linked ports whose far ends are known to be down.
    pub cut_off: BTreeSet<Name>,
}

fn addresses(interfaces: &[Declared]) -> impl Iterator<Item = IpAddr> {
    interfaces.iter().flat_map(|it| &it.addresses).map(|it| it.ip)
}

fn unanswered(all: &[Declared]) -> impl Iterator<Item = IpAddr> {
    all.iter().filter_map(|it| {
        it.name.strip_suffix(UNANSWERED).or(it.name.strip_suffix(EARLIER_UNANSWERED))?.parse().ok()
    })
}

fn has_remark(all: &[Declared], port: &str, mark: &str) -> bool {
    all.iter().any(|it| it.name.strip_prefix(port) == Some(mark))
}

/// The addresses from which a port may send ARP requests.
fn askers(all: &[Declared], port: &str) -> Vec<IpAddr> {
    let named = Vec::from_iter(remarks(all, ASKS_FROM).filter(|it| it.0 == port));
    let own = all.iter().filter(|it| it.name == port).flat_map(|it| &it.addresses);
    match named.is_empty() {
        true => own.map(|it| it.ip).filter(IpAddr::is_ipv4).collect(),
        false => named.iter().filter_map(|it| it.1.parse().ok()).collect(),
    }
}

impl Directory {
    pub fn new(network: &Network, mut declarations: Declarations) -> Directory {
        declarations.retain(|name, all| !all.is_empty() && network.switch_id(name).is_some());
        let count = network.switches().count();
        let mut all = Directory {
            managed: cabling::managed_by_eth0(network, &declarations),
            may_lack_links: count > 1,
            lacks_link_local_addresses: declarations.len() < count,
            ..Directory::default()
        };
        for (switch, interfaces) in &declarations {
            let [own, bridged] = [AT, TAKES].map(|mark| link_addresses(interfaces, mark));
            let bridges = BTreeMap::from_iter(remarks(interfaces, IN));
            for interface in interfaces.iter() {
                all.outer_headers.extend(OuterHeaders::parse(&interface.name));
                let role = all.role(switch, interface);
                for address in interface.addresses.iter().filter(|_| role != Role::Management) {
                    all.addresses.entry(address.ip).or_default();
                    all.overlay.extend((role == Role::Vxlan).then_some(address.ip));
                }
                for tunnel in &interface.tunnels {
                    let ends = tunnel.address.map(|it| all.addresses.entry(it).or_default());
                    let name = &*interface.name;
                    let macs = [own.get(name), bridges.get(name).and_then(|it| bridged.get(it))];
                    let link_addresses = macs.map(|it| it.cloned().unwrap_or_default());
                    let end = FarEnd { tunnel: tunnel.clone(), link_addresses };
                    if let Some(ends) = ends {
                        ends.push(end);
                    }
                }
            }
            all.lacks_link_local_addresses |= !addresses(interfaces).any(is_link_local);
        }
        Directory { declarations, ..all }
    }

    fn role(&self, switch: &str, interface: &Declared) -> Role {
        match interface.role {
            Role::Port if interface.name == "eth0" && self.managed.contains(switch) => {
                Role::Management
            }
            role => role,
        }
    }

    fn interfaces(&self, switch: &str) -> &[Declared] {
        self.declarations.get(switch).map_or(&[], |it| it)
    }

    pub(super) fn shares(&self, switch: &str, port: &str) -> impl Iterator<Item = Prefix> {
        let own = remarks(self.interfaces(switch), SHARES).filter(move |it| it.0 == port);
        own.filter_map(|it| it.1.parse().ok())
    }

    /// What a switch reaches by its edge ports, as far as it declares that: their subnets, and its default routes.
    pub(super) fn beyond(&self, switch: &Switch) -> BTreeSet<Prefix> {
        let all = self.interfaces(&switch.name);
        let edges = Vec::from_iter(all.iter().filter(|it| {
            switch.ports.get(&it.name) == Some(&Port::Edge)
                && self.role(&switch.name, it) != Role::Management
                && !is_named_for_containers(&it.name)
        }));
        let exits =
            EXITS.iter().filter(|own| edges.iter().any(|it| has_remark(all, &it.name, own.1)));
        let subnets = edges.iter().flat_map(|it| &it.addresses).map(|it| it.subnet());
        let subnets = subnets.filter(|&it| is_forwarded(it) && !is_host(it));
        subnets.chain(exits.map(|it| Prefix::all(it.0))).collect()
    }

    pub(super) fn ends_tunnels(&self, switch: &str) -> bool {
        self.interfaces(switch).iter().any(|it| !it.tunnels.is_empty())
    }

    pub(super) fn answerers(&self) -> &Answerers {
        self.answerers.get_or_init(|| {
            let mut found = Answerers::default();
            for all in self.declarations.values() {
                found.unusable.extend(unanswered(all).filter(|&it| !is_link_local(it)));
                let mut declared = link_addresses(all, AT);
                let is_apart = |own: &Declared, it: &InterfaceAddress| {
                    it.ip.is_ipv4() && (own.role == Role::Other || is_host(it.subnet()))
                };
                let apart = all.iter().flat_map(|own| {
                    own.addresses
                        .iter()
                        .filter(move |it| is_apart(own, it))
                        .map(|it| (&own.vrf, it.ip))
                });
                let apart = Vec::from_iter(apart);
                for port in all.iter().filter(|it| !matches!(it.role, Role::Other | Role::Vxlan)) {
                    let own = || port.addresses.iter();
                    let subnets = || own().filter(|it| !is_link_local(it.ip)).map(|it| it.subnet());
                    let made = || own().filter_map(|it| mac_in(it.ip)).collect();
                    for mac in declared.remove(&*port.name).map_or_else(made, Arc::unwrap_or_clone)
                    {
                        found.subnets.entry(mac).or_default().extend(subnets());
                    }
                    let answers_for = |&&(vrf, ip): &&(&Name, IpAddr)| {
                        *vrf == port.vrf
                            && subnets().any(|it| it.covers(host(ip)))
                            && own().all(|it| it.ip != ip)
                            && !ARP_LIMITS.iter().any(|it| {
                                it.0 != Arp::ByRouteBack && has_remark(all, &port.name, it.1)
                            })
                    };
                    found.elsewhere.extend(apart.iter().filter(answers_for).map(|it| it.1));
                }
            }
            found
        })
    }

    fn peer(&self, switch: &str, port: &str) -> LinkPeer {
        let (all, whole) = (self.interfaces(switch), port.split_once(TO).map_or(port, |it| it.0));
        let interface = all.iter().find(|it| it.name == whole);
        let has = |mark| has_remark(all, whole, mark);
        let own = || addresses(interface.map_or(&[], std::slice::from_ref));
        let made = || own().filter_map(mac_in).collect();
        let [near, far] = [true, false].map(|is_near| {
            let own =
                all.iter().filter(|it| interface.is_none_or(|own| own.vrf == it.vrf) == is_near);
            BTreeSet::from_iter(own.flat_map(|it| &it.addresses).map(|it| it.ip))
        });
        let macs = link_addresses(all, AT).remove(whole).map(Arc::unwrap_or_clone);
        LinkPeer {
            askers: askers(all, whole),
            unanswered: unanswered(all).chain(&far - &near).collect(),
            may_drop_discovery: has(DROPS_DISCOVERY),
            is_used_without_carrier: has(USED_WITHOUT_CARRIER),
            macs: macs.unwrap_or_else(made),
            arp: ARP_LIMITS.into_iter().find(|it| has(it.1)).map_or(Arp::ForAny, |it| it.0),
            vrf: interface.map(|it| it.vrf.clone()),
            addresses: own().collect(),
            all_addresses: addresses(all).collect(),
        }
    }
}

impl Surroundings {
    pub fn new(network: Arc<Network>, switch: SwitchId, directory: Arc<Directory>) -> Self {
        let peer = |(name, port): (&Name, &Port)| {
            let Port::Link { peer, peer_port } = port else { return None };
            Some((name.clone(), directory.peer(network.switch_name(*peer), peer_port)))
        };
        let ports = network.switch(switch).ports.iter().filter(|it| !DECAP_LINK.contains(it.0));
        let peers = ports.filter_map(peer).collect();
        Surroundings { network, switch, peers, directory, cut_off: BTreeSet::new() }
    }

    /// If so, a route for this prefix has a say in the host route that leads to that neighbour, or
    /// in the filters for a link's spare addresses.
    pub fn has_a_neighbour_in(&self, dst: Prefix) -> bool {
        let own = self.directory.interfaces(self.network.switch_name(self.switch));
        let linked = own.iter().filter(|it| self.peers.contains_key(&it.name));
        linked.flat_map(|it| &it.addresses).any(|it| it.subnet().covers(dst))
            || self.peers.values().flat_map(|it| &it.addresses).any(|&it| dst.covers(host(it)))
    }

    pub fn has_a_neighbour_at(&self, address: IpAddr) -> bool {
        self.peers.values().any(|it| it.addresses.contains(&address))
    }

    /// Tells a device what its own dumps don't show: its ports' roles, and its neighbours on shared segments.
    pub fn place(&self, device: &mut Device) {
        self.add_lost_ports(device);
        let switch = self.network.switch(self.switch);
        for declared in self.directory.interfaces(&switch.name) {
            let own = device.interfaces.get_mut(&declared.name);
            let Some(own) = own.filter(|it| it.kind == InterfaceKind::Port) else { continue };
            match self.directory.role(&switch.name, declared) {
                Role::Management => own.kind = InterfaceKind::Management,
                role => own.leads_outside = role == Role::Outside,
            }
        }
    }
}

impl Device {
    /// Its interfaces, for other switches to read. `role_of` gives the role of a port that the device
    /// itself says nothing special of. The device must have its routes.
    pub fn declaration(&self, switch: &Switch, role_of: impl Fn(&Name) -> Role) -> Vec<Declared> {
        let mut all = BTreeMap::new();
        let routed = self.interfaces.iter().filter(|(_, it)| it.part_of.is_none());
        for (name, interface) in routed {
            let role = match interface.kind {
                InterfaceKind::Port if interface.leads_outside => Role::Outside,
                InterfaceKind::Port => match role_of(name) {
                    Role::Port if self.is_eth0_of_cumulus(name) => Role::Management,
                    role => role,
                },
                InterfaceKind::Management => Role::Management,
                InterfaceKind::Vxlan => Role::Vxlan,
                _ => Role::Other,
            };
            let addresses = interface.addresses.iter();
            let addresses =
                addresses.map(|it| InterfaceAddress { ip: it.ip, length: it.subnet.length() });
            let addresses = BTreeSet::from_iter(addresses).into_iter().collect();
            let vrf = interface.vrf();
            all.insert(
                name,
                Declared { name: name.clone(), role, vrf, addresses, tunnels: Vec::new() },
            );
        }
        let live = self.tunnels.iter().filter(|it| !self.is_down(it) && !self.may_be_adrift(it));
        let remark = |name: String, vrf| Declared {
            name: name.into(),
            role: Role::Other,
            vrf,
            addresses: Vec::new(),
            tunnels: Vec::new(),
        };
        let with_mac = |name: &Name, mark: &str, mac: &[u8]| {
            let mac = Vec::from_iter(mac.iter().map(|it| format!("{it:02x}"))).join(":");
            remark(format!("{name}{mark}{mac})"), DEFAULT_VRF)
        };
        let (mut remarks, mut bridges) = (Vec::new(), BTreeMap::new());
        for Tunnel { interface, address, udp_port, vni, vrf, .. } in live {
            let bridge = self.interfaces.get(interface).and_then(|it| it.master.as_ref());
            let is_known = bridge.is_none_or(|it| {
                bridges.entry(it).or_insert_with(|| self.link_addresses(it)).is_some()
            });
            if let Some(macs) = self.link_addresses(interface).filter(|_| is_known) {
                remarks.extend(macs.iter().map(|it| with_mac(interface, AT, it)));
                remarks
                    .extend(bridge.map(|it| remark(format!("{interface}{IN}{it})"), DEFAULT_VRF)));
            }
            let unlisted = || Declared {
                name: if interface.is_empty() { "vxlan".into() } else { interface.clone() },
                role: Role::Vxlan,
                vrf: DEFAULT_VRF,
                addresses: Vec::new(),
                tunnels: Vec::new(),
            };
            let end =
                TunnelEnd { address: *address, udp_port: *udp_port, vni: *vni, vrf: vrf.clone() };
            all.entry(interface).or_insert_with(unlisted).tunnels.push(end);
        }
        let outer = self.tunnels.iter().filter_map(OuterHeaders::of);
        remarks.extend(outer.map(|it| remark(it.remark(), DEFAULT_VRF)));
        for (bridge, macs) in bridges {
            remarks.extend(macs.iter().flatten().map(|it| with_mac(bridge, TAKES, it)));
        }
        let mut all = Vec::from_iter(all.into_values().chain(remarks));
        all.extend(
            self.unanswered.iter().map(|it| remark(format!("{it}{UNANSWERED}"), DEFAULT_VRF)),
        );
        let shares = self.shares(switch).into_iter();
        all.extend(
            shares.map(|((port, _), dst)| remark(format!("{port}{SHARES}{dst})"), DEFAULT_VRF)),
        );
        for (port, dst) in self.exits(switch) {
            let marks = EXITS.iter().filter(|it| it.0 == dst.family());
            all.extend(marks.map(|(_, mark)| remark(format!("{port}{mark}"), DEFAULT_VRF)));
        }
        let arp_sources = self.arp_sources();
        for (name, port) in self.ports().filter(|(_, it)| it.part_of.is_none()) {
            let made = BTreeSet::from_iter(port.addresses.iter().filter_map(|it| mac_in(it.ip)));
            let is_link = matches!(switch.ports.get(name), Some(Port::Link { .. }));
            let may_be_a_gateway = self.is_linux
                && (is_link || port.addresses.iter().any(|it| !is_link_local(it.ip)))
                && !self.is_over_a_tunnel(name);
            let macs = match may_be_a_gateway {
                true => self.answering_macs(name),
                false => port.mac().into_iter().filter(|_| !made.is_empty()).collect(),
            };
            all.extend(macs.iter().filter(|_| macs != made).map(|it| with_mac(name, AT, it)));
            let askers = arp_sources(name);
            if BTreeSet::from_iter(&askers) != port.ipv4_addresses().map(|it| &it.ip).collect() {
                let asks = |it: &str| remark(format!("{name}{ASKS_FROM}{it})"), port.vrf());
                all.extend(askers.iter().map(|it| asks(&it.to_string())));
                all.extend(askers.is_empty().then(|| asks("none")));
            }
            let drops = || remark(format!("{name}{DROPS_DISCOVERY}"), port.vrf());
            all.extend(port.may_drop_discovery.then(drops));
            let used = || remark(format!("{name}{USED_WITHOUT_CARRIER}"), port.vrf());
            all.extend((is_link && self.uses_without_carrier(name)).then(used));
            let limit = ARP_LIMITS.iter().find(|it| it.0 == port.arp);
            all.extend(limit.map(|(_, mark)| remark(format!("{name}{mark}"), port.vrf())));
        }
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all.dedup();
        all
    }
}
