//! What the entries of openconfig-aft 3.9 come to as rules. One with any leaf that isn't known to be
//! harmless is unmodelled, and so is whatever leads to it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use hopcheck_model::{
    Action, Claim, Family, Hook, Leads, Match, Name, Op, Port, Prefix, Premise, Stage, Subject,
    Unmodelled,
};
use hopcheck_model::{DumpedPort, PortState, Routing, VrfId};

use super::tree::{Key, Kind, ListEntry, Tree};
use crate::gnmi::without_module;
use crate::names::Names;

/// How many backups and addresses are followed in a row.
const MOST_RESOLUTIONS: u8 = 3;
const INTERFACE: &str = "interface-ref/state/interface";
const ADDRESS: &str = "state/ip-address";
/// The leaves that are read or are harmless, by their paths with no `state` and no keys.
const ROUTE_LEAVES: &[&str] = &[
    "prefix",
    "origin-protocol",
    "origin-network-instance",
    "entry-metadata",
    "next-hop-group",
    "next-hop-group-network-instance",
];
const GROUP_LEAVES: &[&str] = &[
    "id",
    "programmed-id",
    "next-hop-group-name",
    "color",
    "auto-size",
    "backup-next-hop-group",
    "backup-active",
    "next-hops/next-hop/index",
    "next-hops/next-hop/weight",
];
const NEXT_HOP_LEAVES: &[&str] = &[
    "index",
    "programmed-index",
    "ip-address",
    "mac-address",
    "origin-protocol",
    "network-instance",
    "interface-ref/interface",
    "interface-ref/subinterface",
];

pub struct Meaning<'a> {
    pub tree: &'a Tree,
    pub names: &'a Names,
    pub ports: &'a BTreeMap<Name, Port>,
    /// Network instances and interfaces.
    pub ignored: &'a BTreeSet<Name>,
}

/// Why an entry is unmodelled.
#[derive(Clone, PartialEq)]
pub enum Gap {
    /// It refers to one that may be on its way.
    Missing(String),
    Unknown(String),
}

#[derive(Clone, Default, PartialEq)]
pub struct Exits {
    ports: BTreeSet<Name>,
    /// While these are up, the switch doesn't turn to a backup by itself.
    relied_on: BTreeSet<Name>,
    /// Each next hop's address that the ports were worked out from, with its route.
    pub resolved: BTreeSet<(Key, IpAddr)>,
}

pub type Groups = BTreeMap<Key, Result<Exits, Gap>>;

impl Key {
    fn describe(&self) -> String {
        let what = match self.kind {
            Kind::Route4 | Kind::Route6 => "route",
            Kind::NextHop => "next hop",
            Kind::Group | Kind::BackupActivation => "group",
            Kind::IngressAcl => "ingress ACL",
            Kind::EgressAcl => "egress ACL",
            Kind::InterfacePolicy => "policy on",
            Kind::InstancePolicy => "policy",
            Kind::Instance | Kind::Synced | Kind::OtherTable => "table",
        };
        format!("{} {what} {}", self.owner, self.id).trim_end().into()
    }

    fn beside(&self, kind: Kind, id: &str) -> Self {
        Self { kind, owner: self.owner.clone(), id: id.into() }
    }

    pub fn group_of(&self, route: &ListEntry) -> Option<Self> {
        let owner =
            route.get("state/next-hop-group-network-instance").unwrap_or(&self.owner).clone();
        Some(Self { kind: Kind::Group, owner, id: route.get("state/next-hop-group")?.clone() })
    }
}

impl Exits {
    pub fn rules(&self, group: &Key) -> impl Iterator<Item = Op> {
        let id = group.describe();
        let set =
            Op::SetGroup { id: id.as_str().into(), ports: self.ports.iter().cloned().collect() };
        let stays_up = move |port: &Name| {
            let why = format!("{id} has a backup, which it may use once {port} is down");
            let claim = Claim::Port { port: port.clone(), up: true };
            Op::SetPremise(Premise { id: format!("{id} by {port}").into(), claim, why }.into())
        };
        self.relied_on.iter().map(stays_up).chain([set])
    }
}

/// The switch takes a port's routes away once that is down, and others may take their packets.
pub fn premise_of_port(state: &Op) -> Option<Op> {
    let Op::SetPort { port, up } = state else { return None };
    let dumped = DumpedPort {
        port: port.clone(),
        state: if *up { PortState::Up } else { PortState::NoCarrier },
        needs_carrier: Family::ALL.into(),
        routing: Routing::Configured,
    };
    Some(Op::SetPremise(Premise::of_dumped(dumped).into()))
}

/// The switch moves a recursive next hop along with the route to its address, which a change by hand doesn't say.
/// That route has this rule, and its group these exits. Routes of either family in the VRF
/// `used_in` may have the next hop.
pub fn premises_of_next_hop(
    (route, address): &(Key, IpAddr),
    used_in: VrfId,
    used_by: &Name,
    rule: &Op,
    exits: &Exits,
) -> Option<[Op; 2]> {
    let Op::SetRoute { vrf, action, .. } = rule else { return None };
    let action = match action {
        Action::Group(_) => Action::Ports(exits.ports.iter().cloned().collect()),
        other => other.clone(),
    };
    let (family, bits) = Family::split(*address);
    Some(Family::ALL.map(|users| {
        let users = Prefix::all(users);
        let claim = Claim::Routes {
            subject: Subject::of_others(*vrf, (used_in, users)),
            vrf: *vrf,
            dst: Prefix::host(family, bits),
            arrivals: None,
            leads: Leads::Exactly(Some(action.clone())),
        };
        let elsewhere = if used_in == *vrf { String::new() } else { format!(" in {used_by}") };
        let id = format!("{users}{elsewhere} by {} {address}", route.owner).into();
        let why = format!("the routes by the next hop {address} follow the route to that");
        Op::SetPremise(Premise { id, claim, why }.into())
    }))
}

impl Meaning<'_> {
    /// Also says whether it waits for another entry.
    pub fn route(&self, key: &Key, route: &ListEntry, groups: &Groups) -> (Op, bool) {
        let Ok(dst) = key.id.parse::<Prefix>() else {
            return (unmodelled(key, Match::ANY, None, "its prefix can't be read"), false);
        };
        let Some(vrf) = self.names.vrf(&key.owner) else {
            let matching = Match { dst: Some(dst.into()), ..Match::ANY };
            return (
                unmodelled(key, matching, None, "its network instance is no VRF of the network"),
                false,
            );
        };
        let hook = Some(Hook::Route { length: dst.length() });
        match self.action(key, route, groups) {
            Ok(action) => (Op::SetRoute { vrf, dst, action }, false),
            Err(Gap::Missing(why)) => (unmodelled(key, Match::route(vrf, dst), hook, &why), true),
            Err(Gap::Unknown(why)) => (unmodelled(key, Match::route(vrf, dst), hook, &why), false),
        }
    }

    fn action(&self, key: &Key, route: &ListEntry, groups: &Groups) -> Result<Action, Gap> {
        self.understood(key, ROUTE_LEAVES)?;
        let group = key.group_of(route).ok_or_else(|| Gap::Missing("it names no group".into()));
        let exits =
            group.clone().and_then(|it| groups.get(&it).ok_or_else(|| missing(&it))?.clone());
        match origin(route) {
            "LOCAL" => Ok(Action::Deliver),
            "DIRECTLY_CONNECTED" if group.as_ref().is_ok_and(|it| self.is_strange(it)) => {
                Err(unknown(key, "is connected by a tunnel or the like"))
            }
            // As in an import. Otherwise a link's spare addresses would loop between its ends.
            "DIRECTLY_CONNECTED" if !exits.as_ref().is_ok_and(|it| self.are_edges(it)) => {
                Ok(Action::Deliver)
            }
            _ => exits.and(group).map(|it| Action::Group(it.describe().into())),
        }
    }

    /// Whether a next hop of the group has a leaf that isn't understood.
    fn is_strange(&self, group: &Key) -> bool {
        let indexes = self.tree.entries.get(group).into_iter().flat_map(|it| members(it).0);
        let mut next_hops = indexes.map(|it| group.beside(Kind::NextHop, it));
        next_hops.any(|it| matches!(self.understood(&it, NEXT_HOP_LEAVES), Err(Gap::Unknown(_))))
    }

    pub fn are_edges(&self, exits: &Exits) -> bool {
        exits.ports.iter().all(|it| self.ports.get(it) == Some(&Port::Edge))
    }

    pub fn group(&self, key: &Key, resolutions: u8) -> Result<Exits, Gap> {
        if resolutions > MOST_RESOLUTIONS {
            return Err(unknown(key, "is reached through too many others"));
        }
        let group = self.understood(key, GROUP_LEAVES)?;
        let backup = group.get("state/backup-next-hop-group");
        if group.get("state/backup-active").is_some_and(|it| it != "false")
            || self.tree.entries.contains_key(&key.beside(Kind::BackupActivation, &key.id))
        {
            let backup =
                backup.ok_or_else(|| unknown(key, "uses a backup that it doesn't name"))?;
            return self.group(&key.beside(Kind::Group, backup), resolutions + 1);
        }
        let mut exits = Exits::default();
        let (used, has_spares) = members(group);
        for index in used {
            let Exits { ports, relied_on, resolved } =
                self.next_hop(&key.beside(Kind::NextHop, index), resolutions)?;
            exits.ports.extend(ports);
            exits.relied_on.extend(relied_on);
            exits.resolved.extend(resolved);
        }
        let first = exits
            .ports
            .first()
            .ok_or_else(|| Gap::Missing(format!("{} is empty", key.describe())))?;
        // EOS says whether a group's backup is active, but never which it is.
        let has_backup = backup.is_some() || group.get("state/backup-active").is_some();
        exits.relied_on.extend((has_backup || has_spares).then(|| first.clone()));
        Ok(exits)
    }

    fn next_hop(&self, key: &Key, resolutions: u8) -> Result<Exits, Gap> {
        let next_hop = self.understood(key, NEXT_HOP_LEAVES)?;
        if let Some(interface) = next_hop.get(INTERFACE) {
            let subinterface = next_hop.get("interface-ref/state/subinterface");
            let own = subinterface.map_or(interface.to_string(), |it| format!("{interface}.{it}"));
            let why = || unknown(key, &format!("leaves by {own}, which is no port of the network"));
            return Ok(Exits {
                ports: [self.port(&own).ok_or_else(why)?].into(),
                ..Exits::default()
            });
        }
        let address = next_hop.get(ADDRESS).and_then(|it| it.parse().ok());
        let address =
            address.ok_or_else(|| Gap::Missing(format!("{} leads nowhere", key.describe())))?;
        if !is_routable(address) {
            return Err(unknown(key, &format!("names no interface for {address}")));
        }
        let owner = next_hop.get("state/network-instance").unwrap_or(&key.owner);
        let mut routes = self.routes_around(owner, address);
        let route = routes.next().ok_or_else(|| Gap::Missing(format!("{address} has no route")))?;
        let entry = self.understood(&route, ROUTE_LEAVES)?;
        // A neighbour is reached by its subnet's port, whatever route its own packets would take.
        let is_connected = |it: &Key| origin(&self.tree.entries[it]) == "DIRECTLY_CONNECTED";
        if !is_connected(&route)
            && (next_hop.get("state/mac-address").is_some() || routes.any(|it| is_connected(&it)))
        {
            return Err(unknown(key, &format!("names no interface for its neighbour {address}")));
        }
        let group = route.group_of(entry).filter(|_| origin(entry) != "LOCAL");
        let group = group.ok_or_else(|| unknown(&route, "leads to no neighbour"))?;
        let mut exits = self.group(&group, resolutions + 1)?;
        exits.resolved.insert((route, address));
        Ok(exits)
    }

    pub fn resolves_addresses(&self) -> bool {
        let mut next_hops = self
            .tree
            .beginning_with(Kind::NextHop)
            .take_while(|(key, _)| key.kind == Kind::NextHop);
        next_hops.any(|(_, it)| it.get(INTERFACE).is_none() && it.get(ADDRESS).is_some())
    }

    /// The longest first. A default route isn't one: it holds any address whose own route wasn't sent.
    fn routes_around(&self, owner: &Name, address: IpAddr) -> impl Iterator<Item = Key> {
        let (family, bits) = Family::split(address);
        let kind = if address.is_ipv4() { Kind::Route4 } else { Kind::Route6 };
        let key = move |length| Key {
            kind,
            owner: owner.clone(),
            id: Prefix::new(family, bits, length).to_string().into(),
        };
        (1..=family.width()).rev().map(key).filter(|it| self.tree.entries.contains_key(it))
    }

    /// For all that the switch has beside routes.
    pub fn doubts(&self) -> impl Iterator<Item = Op> {
        let entries = self
            .tree
            .beginning_with(Kind::IngressAcl)
            .filter(|(key, _)| !self.ignored.contains(&key.owner));
        entries.filter_map(|(key, _)| {
            let (on, why) = match key.kind {
                Kind::IngressAcl => (Some((Stage::In, &key.owner)), "ACLs aren't read by gNMI"),
                Kind::EgressAcl => (Some((Stage::Out, &key.owner)), "ACLs aren't read by gNMI"),
                Kind::InterfacePolicy if self.ignored.contains(&key.id) => return None,
                Kind::InterfacePolicy => {
                    (Some((Stage::In, &key.id)), "policies aren't read by gNMI")
                }
                Kind::InstancePolicy => (None, "policies aren't read by gNMI"),
                _ => (None, "the proxy can't model this table"),
            };
            // An interface that is no port, such as a VLAN's, may stand for any.
            let hook = on.map(|(stage, interface)| {
                let ports = self.port(interface).map(|it| [it].into_iter().collect());
                Hook::Filter { stage, priority: i32::MAX.into(), ports }
            });
            Some(unmodelled(key, Match::ANY, hook, why))
        })
    }

    fn port(&self, interface: &str) -> Option<Name> {
        let spellings = [Some(interface), interface.strip_suffix(".0")].into_iter().flatten();
        let own = spellings.filter(|it| !self.names.is_taken(it, |_| true));
        own.map(|it| self.names.port(it)).find(|it| self.ports.contains_key(it))
    }

    fn understood(&self, key: &Key, known: &[&str]) -> Result<&ListEntry, Gap> {
        let entry = self.tree.entries.get(key).ok_or_else(|| missing(key))?;
        let is_known = |leaf: &str| {
            let steps =
                leaf.split('/').filter(|it| *it != "state").filter_map(|it| it.split('[').next());
            known.iter().any(|it| it.split('/').eq(steps.clone()))
        };
        let is_default = |leaf: &str, value: &str| {
            matches!((leaf, value), ("state/pop-top-label", "false") | ("state/lsp-name", ""))
        };
        match entry.leaves.iter().find(|(leaf, value)| !is_known(leaf) && !is_default(leaf, value))
        {
            Some((leaf, _)) => Err(unknown(key, &format!("has `{leaf}`"))),
            None => Ok(entry),
        }
    }
}

/// Those that draw traffic, and whether there are others. One of weight 0 does only when no other can.
fn members(group: &ListEntry) -> (BTreeSet<&str>, bool) {
    let indexes = group
        .leaves
        .keys()
        .filter_map(|it| it.strip_prefix("next-hops/next-hop[")?.split(']').next());
    let is_idle = |index: &&str| {
        group.get(&format!("next-hops/next-hop[{index}]/state/weight")).is_some_and(|it| it == "0")
    };
    let (idle, used): (BTreeSet<_>, _) = indexes.partition(is_idle);
    if used.is_empty() { (idle, false) } else { (used, !idle.is_empty()) }
}

/// Whether a route can say where the address is. Others mean something only on a link, or stand for a tunnel.
fn is_routable(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(it) => !it.is_link_local() && matches!(it.octets()[0], 1..=126 | 128..=223),
        IpAddr::V6(it) => {
            it.segments()[0] != 0 && !it.is_unicast_link_local() && !it.is_multicast()
        }
    }
}

fn origin(route: &ListEntry) -> &str {
    route.get("state/origin-protocol").map_or("", |it| without_module(it))
}

fn missing(key: &Key) -> Gap {
    Gap::Missing(format!("{} is missing", key.describe()))
}

fn unknown(key: &Key, what: &str) -> Gap {
    Gap::Unknown(format!("{} {what}", key.describe()))
}

fn unmodelled(key: &Key, matching: Match, hook: Option<Hook>, why: &str) -> Op {
    Op::SetUnmodelled(
        Unmodelled { id: key.describe().into(), matching, hook, why: why.into() }.into(),
    )
}
