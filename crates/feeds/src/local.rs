//! What a healthy network needn't carry: routes to local prefixes, and traffic from its spines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{
    Action, CONTAINER_ID_BEGINS, Local, Name, Network, Op, Port, Prefix, SwitchId, Tables, VrfId,
};

use crate::device::{Device, InterfaceKind, LinkEnd, host, is_link_local};
use crate::special_addresses::is_forwarded;

impl Device {
    /// What a switch can tell by itself: its links' subnets, and its loopback and management addresses.
    pub fn local_prefixes(&self, network: &Network, switch: SwitchId) -> Vec<Op> {
        let mut ops = Vec::new();
        for (name, interface) in &self.interfaces {
            let Some(vrf) = network.vrf_id(&interface.vrf()) else { continue };
            let is_link = matches!(network.switch(switch).ports.get(name), Some(Port::Link { .. }));
            let dsts = interface.addresses.iter().filter_map(|address| match interface.kind {
                _ if is_link => Some(address.subnet),
                InterfaceKind::Loopback | InterfaceKind::Vrf => Some(host(address.ip)),
                InterfaceKind::Management => Some(address.subnet),
                _ => None,
            });
            let dsts = dsts.filter(|&dst| is_forwarded(dst));
            // A /32 on a link is a loopback's address, lent to an unnumbered port.
            let is_subnet = |dst: Prefix| dst.length() < dst.family().width();
            ops.extend(dsts.map(|dst| declared(network, vrf, dst, is_link && is_subnet(dst))));
        }
        ops
    }

    /// The subnets of bridges such as `docker0`, whose members are only `veth`s that the network lacks.
    /// Like a link's, they come and go, and no other switch need reach them.
    ///
    /// A bridge that is an edge port may be a LAN. So it must have a name that a container runtime
    /// gives, and counts only for the subnets that are known to be `unannounced`.
    pub fn container_subnets(
        &self,
        network: &Network,
        switch: SwitchId,
        unannounced: impl Fn(&Local) -> bool,
    ) -> Vec<Local> {
        let is_edge = |name: &Name| network.switch(switch).ports.get(name) == Some(&Port::Edge);
        let is_stray = |name: &Name| !network.switch(switch).ports.contains_key(name);
        let mut all = Vec::new();
        for (name, bridge) in &self.interfaces {
            let is_for_containers = bridge.is_bridge == Some(true)
                && (is_stray(name) || is_edge(name) && is_named_for_containers(name))
                && self.members(name).all(|it| self.interfaces[it].is_veth && is_stray(it));
            let vrf = network.vrf_id(&bridge.vrf()).filter(|_| is_for_containers);
            let Some(vrf) = vrf else { continue };
            let subnets = bridge.addresses.iter().map(|it| it.subnet);
            let own = subnets.filter(|&it| is_forwarded(it)).map(|dst| {
                let id = format!("{CONTAINER_ID_BEGINS}{}", local_id(&bridge.vrf(), dst)).into();
                Local { id, vrf, dst, is_link: true }
            });
            all.extend(own.filter(|it| is_stray(name) || unannounced(it)));
        }
        all
    }
}

pub(crate) fn is_named_for_containers(bridge: &str) -> bool {
    const STEMS: [&str; 7] =
        ["docker", "docker_gwbridge", "podman", "cni-podman", "lxcbr", "lxdbr", "incusbr"];
    let is_dockers_id = |it: &str| it.len() == 12 && it.bytes().all(|it| it.is_ascii_hexdigit());
    STEMS.contains(&bridge.trim_end_matches(|c: char| c.is_ascii_digit()))
        || bridge.strip_prefix("br-").is_some_and(is_dockers_id)
}

/// Declares the subnets of bridges for containers, unless some switch routes towards them. One that was
/// announced in the `earlier` dumps stays undeclared, since that may be an outage.
pub(crate) fn declare_containers(
    devices: &BTreeMap<Name, Device>,
    network: &Network,
    earlier: Option<&BTreeMap<SwitchId, Tables>>,
    all: &mut BTreeMap<SwitchId, Tables>,
) {
    let is_announced = |&(vrf, dst): &(VrfId, Prefix)| {
        all.iter().any(|(&switch, Tables { routes, .. })| {
            let around = (1..dst.length())
                .filter_map(|it| routes.get(&(vrf, Prefix::new(dst.family(), dst.bits(), it))));
            let inside = routes.range((vrf, dst)..=(vrf, Prefix::host(dst.family(), dst.last())));
            around.chain(inside.map(|it| it.1)).any(|it| {
                !matches!(it, Action::Discard | Action::Deny) && !ends_here(it, network, switch)
            })
        })
    };
    let (mut announced, mut declared) = (BTreeMap::new(), Vec::new());
    for &switch in all.keys() {
        let was_undeclared = |local: &Local| {
            earlier.map(|it| &it[&switch]).is_some_and(|it| {
                it.routes.contains_key(&(local.vrf, local.dst)) && !it.local.contains_key(&local.id)
            })
        };
        let device = &devices[network.switch_name(switch)];
        let mut own = device.container_subnets(network, switch, |it| !was_undeclared(it));
        own.retain(|it| !*announced.entry((it.vrf, it.dst)).or_insert_with_key(is_announced));
        declared.push(own);
    }
    for (tables, own) in all.values_mut().zip(declared) {
        own.into_iter().for_each(|it| tables.apply(&Op::SetLocal(it.into())));
    }
}

/// Declares the local prefixes of a whole network, as it is in its first dumps. A prefix is local
/// if it numbers a link, if it is a loopback that some switch has no route to, or if only the
/// switches that it is attached to have one. Returns those of the last sort.
pub(crate) fn declare(
    devices: &BTreeMap<Name, Device>,
    network: &Network,
    all: &mut BTreeMap<SwitchId, Tables>,
) -> Vec<Prefix> {
    let mut holders = BTreeMap::<(VrfId, Prefix), Holders>::new();
    for (&switch, tables) in all.iter() {
        for (key, action) in &tables.routes {
            let holders = holders.entry(*key).or_default();
            holders.switches.push(switch);
            holders.is_announced |= !ends_here(action, network, switch);
        }
    }
    let covering = |vrf: VrfId, dst: Prefix, shortest: u8| {
        let lengths = shortest..=dst.length();
        let prefixes = lengths.map(move |it| Prefix::new(dst.family(), dst.bits(), it));
        let holders = &holders;
        prefixes.filter_map(move |prefix| holders.get(&(vrf, prefix)))
    };
    let switch_count = all.len();
    let is_routed_by_all = |vrf, dst| {
        covering(vrf, dst, 0).any(|it| it.switches.len() == switch_count)
            || BTreeSet::from_iter(covering(vrf, dst, 0).flat_map(|it| &it.switches)).len()
                == switch_count
    };
    let mut named = Vec::new();
    for (&switch, tables) in all.iter_mut() {
        let own = devices[network.switch_name(switch)].local_prefixes(network, switch);
        let needed = own.into_iter().filter(
            |op| matches!(op, Op::SetLocal(it) if it.is_link || !is_routed_by_all(it.vrf, it.dst)),
        );
        needed.for_each(|op| tables.apply(&op));
        // A default route announces nothing, though it may lead some switches here.
        let is_announced = |vrf, dst| covering(vrf, dst, 1).any(|it| it.is_announced);
        let unannounced = tables.routes.iter().filter(|&(&(vrf, dst), action)| {
            dst.length() > 0
                && ends_here(action, network, switch)
                && !is_announced(vrf, dst)
                && !is_routed_by_all(vrf, dst)
        });
        for (vrf, dst) in unannounced.map(|(&key, _)| key).collect::<Vec<_>>() {
            let id = |length| {
                local_id(network.vrf_name(vrf), Prefix::new(dst.family(), dst.bits(), length))
            };
            if !(0..=dst.length()).any(|it| tables.local.contains_key(&id(it))) {
                tables.apply(&declared(network, vrf, dst, false));
                named.push(dst);
            }
        }
    }
    named
}

/// The ports that traffic can come in or be routed by in any of these dumps, each with its switch.
pub(crate) fn used_ports<'a>(
    devices: impl Iterator<Item = &'a Device>,
) -> BTreeSet<(&'a Name, &'a Name)> {
    let mut all = BTreeSet::new();
    for device in devices {
        let routes = device.routes.iter().filter(|it| is_forwarded(it.dst));
        let mut routed = BTreeSet::new();
        routed.extend(routes.flat_map(|it| it.target.interfaces()));
        let used = device.ports().filter(|&(name, port)| {
            !port.is_for_data()
                || !port.is_down
                || port.leads_outside
                || port.addresses.iter().any(|it| !is_link_local(it.ip))
                || routed.contains(name)
                || device.is_over_a_tunnel(name)
                || device.is_openflow
        });
        all.extend(used.map(|it| (&device.name, it.0)));
    }
    all
}

/// The switches that only join others, in a network where at least two face hosts. Under BGP a
/// spine has no route to a leaf once their link is shut, and that loses no host's packet.
pub(crate) fn cores<'a>(
    devices: impl Iterator<Item = &'a Device>,
    used: &BTreeSet<(&Name, &Name)>,
    links: &BTreeSet<[LinkEnd; 2]>,
) -> BTreeSet<Name> {
    let linked: BTreeSet<(&Name, &Name)> =
        links.iter().flatten().map(|end| (&end.switch, &end.port)).collect();
    let faces_hosts = |device: &&Device| {
        let ports = device.ports().filter(|(_, it)| it.is_for_data());
        ports.map(|it| (&device.name, it.0)).any(|it| used.contains(&it) && !linked.contains(&it))
    };
    let outer: BTreeSet<&Name> = devices.filter(faces_hosts).map(|it| &it.name).collect();
    let mut neighbours = BTreeMap::<&Name, BTreeSet<&Name>>::new();
    for (own, other) in links.iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
        neighbours.entry(&own.switch).or_default().insert(&other.switch);
    }
    neighbours.retain(|name, others| outer.len() > 1 && others.len() > 1 && !outer.contains(name));
    neighbours.into_keys().cloned().collect()
}

/// The switches that have a route for one prefix.
#[derive(Default)]
struct Holders {
    switches: Vec<SwitchId>,
    /// Some of them aren't where it ends.
    is_announced: bool,
}

pub(crate) fn ends_here(action: &Action, network: &Network, switch: SwitchId) -> bool {
    let is_edge = |port| network.switch(switch).ports.get(port) == Some(&Port::Edge);
    match action {
        Action::Ports(ports) => !ports.is_empty() && ports.iter().all(is_edge),
        _ => *action == Action::Deliver,
    }
}

fn declared(network: &Network, vrf: VrfId, dst: Prefix, is_link: bool) -> Op {
    Op::SetLocal(Arc::new(Local { id: local_id(network.vrf_name(vrf), dst), vrf, dst, is_link }))
}

/// The id under which a prefix is declared local.
pub fn local_id(vrf: &str, dst: Prefix) -> Name {
    format!("{vrf} {dst}").into()
}
