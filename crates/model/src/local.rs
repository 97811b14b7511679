//! Prefixes that a healthy network needn't carry everywhere.
//!
//! They alter no path and no verdict. Audits and alerts take notice of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Action, Edit, End, Expect, Family, Header, Interface, Kind, Match, Name, Network, Op, Port,
    Prefix, SwitchId, Tables, VrfId,
};

/// Declarations cover a route between them only if they are at most this many bits longer.
const MOST_PART_BITS: u8 = 8;

/// It marks the subnet of a bridge for containers, which is declared as a link's although no link has it.
pub const CONTAINER_ID_BEGINS: &str = "bridge ";

/// A switch's own prefix, to which other switches need no route: a loopback, or a subnet that
/// isn't announced. It outlasts a `clear`, as a port's state does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Local {
    pub id: Name,
    pub vrf: VrfId,
    pub dst: Prefix,
    /// It numbers a link between switches, so it comes and goes with that link.
    pub is_link: bool,
}

impl Local {
    pub fn matching(&self) -> Match {
        Match::route(self.vrf, self.dst)
    }

    /// Whether it is no fault that its packets are lost in this way, short of a dead end.
    pub fn excuses(&self, end: End) -> bool {
        self.is_link || end == End::NoRoute
    }

    /// Whether it is left over from a link whose subnet now serves hosts: its switch sends it out of
    /// a live edge port by this route.
    pub fn is_outdated_by(&self, edge_route: Prefix) -> bool {
        self.is_link && self.dst == edge_route && !self.id.starts_with(CONTAINER_ID_BEGINS)
    }

    /// Whether a route is so wide that it may hold addresses which aren't its switch's own.
    pub fn is_summary(route: Prefix) -> bool {
        route.length() <= if route.family() == Family::V4 { 16 } else { 48 }
    }

    /// The black holes that a link's going leaves for its own addresses.
    pub fn expectation(&self) -> Option<Expect> {
        let matching = self.matching();
        self.is_link.then_some(Expect { kind: Kind::BlackHole, matching, intent: None })
    }
}

impl Action {
    /// Whether it sends packets on under another destination. Its switch then takes their address as one that
    /// delivers them does.
    pub fn readdresses(&self) -> bool {
        self.rewrite().is_some_and(|it| it.set.dst.is_some() || !it.encap.is_empty())
    }
}

impl Tables {
    /// What a change of this switch may do to its own links' addresses without alarm.
    pub fn link_expectations(&self, ops: &[Op]) -> Vec<Expect> {
        let may_lose = |local: &&Arc<Local>| {
            ops.iter().any(|op| match *op {
                Op::SetPort { up, .. } => !up,
                Op::DeleteRoute { vrf, dst } => vrf == local.vrf && local.dst.covers(dst),
                _ => false,
            })
        };
        self.local.values().filter(may_lose).filter_map(|local| local.expectation()).collect()
    }
}

/// The local prefixes of all switches.
///
/// On a switch that declares its interfaces, a subnet is a link's only while a linked port has it.
/// On any other, it is so only while a link leads to another switch that declares it, or no other
/// does. Otherwise it counts as one that isn't announced, whose loss is a fault.
///
/// If a link joins two VRFs, its far end delivers the subnet for both. So it shares the near end's declaration.
#[derive(Clone, Debug, Default)]
pub struct LocalPrefixes {
    network: Arc<Network>,
    interfaces: BTreeMap<SwitchId, Arc<[Interface]>>,
    /// As they were declared.
    by_id: BTreeMap<(SwitchId, Name), Arc<Local>>,
    /// Those that were declared as links' subnets.
    of_links: BTreeMap<(VrfId, Prefix), BTreeSet<(SwitchId, Name)>>,
    /// As they count. Those of a removed switch don't.
    by_prefix: BTreeMap<(VrfId, Prefix), Vec<Declaration>>,
}

/// The switch for which it counts comes first, and the one that made it last.
type Declaration = (SwitchId, Arc<Local>, SwitchId);

impl LocalPrefixes {
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, ..Self::default() }
    }

    /// Passes over operations on anything but these and interfaces.
    pub fn apply(&mut self, switch: SwitchId, op: &Op) {
        match op {
            Op::SetLocal(new) => self.declare(switch, &new.id, Some(new)),
            Op::DeleteLocal { id } => self.declare(switch, id, None),
            Op::SetInterfaces(all) => {
                let old = self.interfaces.insert(switch, all.clone()).unwrap_or_default();
                self.review(switch);
                old.iter().chain(&**all).for_each(|port| self.review_far_end(switch, port));
            }
            _ => {}
        }
    }

    pub fn edit(&mut self, edit: &Edit) {
        let relinked = match edit {
            Edit::AddLink(ends) | Edit::RemoveLink(ends) => ends.iter().map(|it| it.0).collect(),
            Edit::RemoveSwitch(id) => self.peers(*id).chain([*id]).collect(),
            Edit::AddSwitch { id, .. } => [*id].into(),
            _ => BTreeSet::new(),
        };
        Arc::make_mut(&mut self.network).apply(edit).expect("a step's edits have been checked");
        relinked.into_iter().for_each(|it| self.review(it));
    }

    fn peers(&self, switch: SwitchId) -> impl Iterator<Item = SwitchId> {
        let own = self.network.has_switch(switch).then(|| &self.network.switch(switch).ports);
        own.into_iter().flat_map(|it| it.values()).filter_map(|it| match it {
            Port::Link { peer, .. } => Some(*peer),
            Port::Edge => None,
        })
    }

    /// Sets or deletes one, and counts anew those that it may vouch for.
    fn declare(&mut self, switch: SwitchId, id: &Name, new: Option<&Arc<Local>>) {
        let key_of = |local: &Arc<Local>| local.is_link.then_some((local.vrf, local.dst));
        let own = (switch, id.clone());
        let keys = [self.by_id.get(&own), new].map(|it| it.and_then(key_of));
        if let Some(old) = keys[0] {
            self.of_links.entry(old).or_default().remove(&own);
            if self.of_links[&old].is_empty() {
                self.of_links.remove(&old);
            }
        }
        if let Some(new) = keys[1] {
            self.of_links.entry(new).or_default().insert(own);
        }
        match new {
            Some(new) => self.insert(switch, new.clone()),
            None => self.remove(switch, id),
        }
        for key in keys.into_iter().flatten() {
            // Only a lone declarer depends on any but its peers.
            let all = self.of_links.get(&key).into_iter().flatten();
            let lone = all.map(|it| it.0).find(|&it| it != switch);
            let others = BTreeSet::from_iter(self.peers(switch).chain(lone));
            let due = others.into_iter().flat_map(|it| self.link_declarations(it, key));
            let due = Vec::from_iter(due.map(|it| (it.0, self.by_id[it].clone())));
            due.into_iter().for_each(|(other, local)| self.insert(other, local));
        }
    }

    fn link_declarations(
        &self,
        switch: SwitchId,
        key: (VrfId, Prefix),
    ) -> impl Iterator<Item = &(SwitchId, Name)> {
        let all = self.of_links.get(&key).into_iter();
        all.flat_map(move |it| it.range((switch, Name::default())..))
            .take_while(move |it| it.0 == switch)
    }

    fn review(&mut self, switch: SwitchId) {
        let own = self.by_id.range((switch, Name::default())..).take_while(|it| it.0.0 == switch);
        Vec::from_iter(own.map(|it| it.1.clone()))
            .into_iter()
            .for_each(|it| self.insert(switch, it));
    }

    /// Only its declarations of this port's subnets.
    fn review_far_end(&mut self, switch: SwitchId, port: &Interface) {
        let Some((peer, _)) = self.far_end(switch, &port.name) else { return };
        let all = self.by_id.range((peer, Name::default())..).take_while(|it| it.0.0 == peer);
        let shared = all.map(|it| it.1).filter(|it| has_subnet(port, it.dst));
        Vec::from_iter(shared.cloned()).into_iter().for_each(|it| self.insert(peer, it));
    }

    /// `None` too if no link can join two VRFs.
    fn far_end(&self, switch: SwitchId, port: &Name) -> Option<(SwitchId, &Name)> {
        (self.network.vrf_slots() > 1 && self.network.has_switch(switch)).then_some(())?;
        match self.network.switch(switch).ports.get(port)? {
            Port::Link { peer, peer_port } => Some((*peer, peer_port)),
            Port::Edge => None,
        }
    }

    /// The switches that have a link's subnet on their end of it, in another VRF.
    fn sharers(&self, switch: SwitchId, local: &Local) -> Vec<SwitchId> {
        let ports = |switch| self.interfaces.get(&switch).into_iter().flat_map(|it| it.iter());
        let sharer = |near: &Interface| {
            let (peer, name) = self.far_end(switch, &near.name)?;
            let far = ports(peer).find(|it| it.name == *name && has_subnet(it, local.dst))?;
            (near.vrf == *self.network.vrf_name(local.vrf) && far.vrf != near.vrf).then_some(peer)
        };
        ports(switch)
            .filter(|it| local.is_link && has_subnet(it, local.dst))
            .filter_map(sharer)
            .collect()
    }

    fn insert(&mut self, switch: SwitchId, new: Arc<Local>) {
        self.remove(switch, &new.id);
        let counted = match new.is_link && self.lacks_a_link(switch, &new) {
            true => Arc::new(Local { is_link: false, ..Local::clone(&new) }),
            false => new.clone(),
        };
        if self.network.has_switch(switch) {
            let all = [switch].into_iter().chain(self.sharers(switch, &counted));
            let alike = self.by_prefix.entry((new.vrf, new.dst)).or_default();
            alike.extend(all.map(|it| (it, counted.clone(), switch)));
        }
        self.by_id.insert((switch, new.id.clone()), new);
    }

    fn remove(&mut self, switch: SwitchId, id: &Name) {
        let Some(old) = self.by_id.remove(&(switch, id.clone())) else { return };
        let alike = self.by_prefix.entry((old.vrf, old.dst)).or_default();
        alike.retain(|it| it.2 != switch || it.1.id != *id);
        if alike.is_empty() {
            self.by_prefix.remove(&(old.vrf, old.dst));
        }
    }

    fn lacks_a_link(&self, switch: SwitchId, local: &Local) -> bool {
        let network = &self.network;
        let has_it = |port: &Interface| {
            port.addresses.iter().any(|it| it.subnet().overlaps(local.dst))
                && network.has_switch(switch)
                && matches!(network.switch(switch).ports.get(&port.name), Some(Port::Link { .. }))
                && *network.vrf_name(local.vrf) == port.vrf
        };
        let key = (local.vrf, local.dst);
        let is_shared = || self.of_links.get(&key).into_iter().flatten().any(|it| it.0 != switch);
        let vouches = |peer| self.link_declarations(peer, key).next().is_some();
        !local.id.starts_with(CONTAINER_ID_BEGINS)
            && match self.interfaces.get(&switch).filter(|it| !it.is_empty()) {
                Some(all) => !all.iter().any(has_it),
                None => !self.peers(switch).any(vouches) && is_shared(),
            }
    }

    /// The operation that leaves an id as it is now.
    pub fn restoring(&self, switch: SwitchId, id: &Name) -> Op {
        let local = self.by_id.get(&(switch, id.clone())).cloned();
        local.map_or(Op::DeleteLocal { id: id.clone() }, Op::SetLocal)
    }

    /// `None` if the switch has never declared any.
    pub fn interfaces(&self, switch: SwitchId) -> Option<&Arc<[Interface]>> {
        self.interfaces.get(&switch)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SwitchId, &Local)> {
        self.by_id.iter().map(|((switch, _), local)| (*switch, &**local))
    }

    /// Those that share an address with a prefix.
    pub fn overlapping(&self, vrf: VrfId, dst: Prefix) -> impl Iterator<Item = &Local> {
        self.declarations(vrf, dst).map(|(_, local)| local)
    }

    /// The same, each with its switch.
    pub fn declarations(
        &self,
        vrf: VrfId,
        dst: Prefix,
    ) -> impl Iterator<Item = (SwitchId, &Local)> {
        let shorter = 0..if self.by_prefix.is_empty() { 0 } else { dst.length() };
        let around = shorter.filter_map(move |length| {
            self.by_prefix.get(&(vrf, Prefix::new(dst.family(), dst.bits(), length)))
        });
        let last = Prefix::host(dst.family(), dst.last());
        let inside = self.by_prefix.range((vrf, dst)..=(vrf, last)).map(|(_, alike)| alike);
        around.chain(inside).flatten().map(|(switch, local, _)| (*switch, &**local))
    }

    /// The declarations in a prefix that hold although a switch which doesn't share them delivers
    /// their addresses by this route. Only those that `count` are looked at.
    ///
    /// No switch speaks for another's addresses. But a default route or a summary also holds the
    /// links and loopbacks of others, and the two ends of a link vouch for each other.
    pub fn overruling(
        &self,
        route: Prefix,
        (vrf, dst): (VrfId, Prefix),
        network: &Network,
        count: impl Fn(&Local) -> bool,
    ) -> Vec<&Local> {
        let counting = |within| self.declarations(vrf, within).filter(|it| count(it.1));
        let host = Prefix::host(route.family(), route.bits());
        let is_a_summary = Local::is_summary(route)
            && !counting(host).any(|(_, it)| it.dst.covers(route))
            && self.filling((vrf, route), MOST_PART_BITS, &count).is_empty();
        let is_confirmed = |switch: SwitchId, own: &Local| {
            let alike = counting(own.dst).filter(|(_, it)| it.is_link && it.dst == own.dst);
            let others = Vec::from_iter(alike.map(|it| it.0).filter(|&it| it != switch));
            let mut ports = network.switch(switch).ports.values();
            ports.any(|it| matches!(it, Port::Link { peer, .. } if others.contains(peer)))
        };
        let holds = |&(switch, it): &(SwitchId, &Local)| {
            let host_bits = it.dst.family().width() - it.dst.length();
            let is_narrow = host_bits <= if it.dst.family() == Family::V4 { 8 } else { 64 };
            is_a_summary && (is_narrow || route.length() == 0)
                || it.is_link && matches!(host_bits, 1 | 2) && is_confirmed(switch, it)
        };
        counting(dst).filter(holds).map(|it| it.1).collect()
    }

    /// The switches whose declarations add up to all of a route, which is then no summary.
    fn filling(
        &self,
        (vrf, dst): (VrfId, Prefix),
        bits: u8,
        count: &impl Fn(&Local) -> bool,
    ) -> BTreeSet<SwitchId> {
        let half = |address| {
            self.filling(
                (vrf, Prefix::new(dst.family(), address, dst.length() + 1)),
                bits - 1,
                count,
            )
        };
        let has_halves = bits > 0 && dst.length() < dst.family().width();
        let mut switches = if has_halves { half(dst.last()) } else { BTreeSet::new() };
        if !switches.is_empty() {
            switches = &switches & &half(dst.bits());
        }
        let whole = self.by_prefix.get(&(vrf, dst)).into_iter().flatten();
        switches.extend(whole.filter(|it| count(&it.1)).map(|it| it.0));
        switches
    }

    pub fn holding(&self, header: &Header) -> impl Iterator<Item = &Local> {
        self.overlapping(header.vrf, Prefix::host(header.family, header.dst))
    }
}

fn has_subnet(port: &Interface, subnet: Prefix) -> bool {
    port.addresses.iter().any(|it| it.subnet() == subnet)
}
