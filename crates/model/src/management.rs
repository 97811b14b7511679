//! Proposals that the tables would pass, and a switch's interfaces show to be wrong.
//!
//! A management port is an edge port, so traffic that is sent out of it would count as delivered,
//! though it reaches only its own subnet. And a deny can stop a port's neighbour discovery, or miss
//! the ports that stand for its neighbours on a LAN.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::json::Malformed;
use crate::typos::exits;
use crate::{
    Action, Change, Interface, Name, Network, Op, Port, PortSet, Prefix, Role, Step, SwitchId,
};

/// In a port's name, it comes between an interface and one of several neighbours on its segment.
pub const TO: &str = " (to ";
/// After a port's name, it stands for that port while it has no carrier and still draws its share of packets.
pub const DEAD: &str = " (dead)";

/// What the switches have declared of their ports, and their groups. Edits leave both alone.
#[derive(Clone, Debug, Default)]
pub struct PortRoles(BTreeMap<SwitchId, Ports>);

#[derive(Clone, Debug, Default)]
struct Ports {
    interfaces: Arc<[Interface]>,
    groups: BTreeMap<Name, PortSet>,
}

impl PortRoles {
    /// Whether a [`Self::check`] of this change could fail.
    pub fn bear_on(change: &Change, network: &Network) -> bool {
        let ports = &network.switch(change.switch).ports;
        let mut all = change.ops.iter().filter_map(exits).flat_map(PortSet::iter);
        all.any(|it| ports.get(it) == Some(&Port::Edge))
            || change.ops.iter().any(|op| group_of(op).is_some() || matches!(op, Op::SetFilter(_)))
    }

    /// Whether there is anything to [`Self::learn`] from it.
    pub fn are_set_by(op: &Op) -> bool {
        matches!(
            op,
            Op::SetInterfaces(_) | Op::SetGroup { .. } | Op::DeleteGroup { .. } | Op::Clear
        )
    }

    pub fn learn(&mut self, switch: SwitchId, op: &Op) {
        if !Self::are_set_by(op) {
            return;
        }
        let own = self.0.entry(switch).or_default();
        match op {
            Op::SetInterfaces(all) => own.interfaces = all.clone(),
            Op::SetGroup { id, ports } => _ = own.groups.insert(id.clone(), ports.clone()),
            Op::DeleteGroup { id } => _ = own.groups.remove(id),
            _ => own.groups.clear(),
        }
    }

    /// As much of it as is needed to check this step.
    pub fn for_step(&self, step: &Step) -> Self {
        self.for_changes(&step.changes)
    }

    /// Checks the next change. The roles and groups that it sets hold for it, and if it passes, for
    /// later ones.
    pub fn check(&mut self, change: &Change, network: &Network) -> Result<(), Malformed> {
        let mut own = self.for_changes(std::slice::from_ref(change));
        change.ops.iter().for_each(|op| own.learn(change.switch, op));
        own.0.get(&change.switch).map_or(Ok(()), |it| it.check(change, network))?;
        if let Some((index, problem)) = own.misjudged_filter(change, network) {
            return Err(Malformed::new(&format!("ops[{index}]"), problem));
        }
        change.ops.iter().for_each(|op| self.learn(change.switch, op));
        Ok(())
    }

    /// The operation whose filter would do more than the tables show, if one would, and why.
    pub fn misjudged_filter(&self, change: &Change, network: &Network) -> Option<(usize, String)> {
        let interfaces = &self.0.get(&change.switch)?.interfaces;
        change.ops.iter().enumerate().find_map(|(index, op)| {
            let Op::SetFilter(filter) = op else { return None };
            if let Some(part) = filter.missed_parts(network.switch(change.switch).ports.keys()).next() {
                let problem = format!(
                    "its interface is on a LAN, so it would also meet the packets of {part:?}; add each such port to `ports`"
                );
                return Some((index, problem));
            }
            let problem = format!(
                "it would stop neighbour discovery on {:?}, and with that the port's IPv6 in both directions; name a protocol or addresses that leave it out, or use `hopcheck agent --propose`",
                filter.stops_discovery(interfaces, (network, change.switch))?.name
            );
            Some((index, problem))
        })
    }

    /// A switch may have very many groups, so only those that the changes use are copied.
    fn for_changes(&self, changes: &[Change]) -> Self {
        let mut copy = Self::default();
        for change in changes {
            let Some(Ports { interfaces, groups }) = self.0.get(&change.switch) else { continue };
            let own = copy.0.entry(change.switch).or_default();
            own.interfaces = interfaces.clone();
            let used = change.ops.iter().filter_map(|op| groups.get_key_value(group_of(op)?));
            own.groups.extend(used.map(|(id, ports)| (id.clone(), ports.clone())));
        }
        copy
    }
}

impl Ports {
    fn check(&self, change: &Change, network: &Network) -> Result<(), Malformed> {
        let switch = network.switch(change.switch);
        let is_edge = |it: &&Interface| switch.ports.get(&it.name) == Some(&Port::Edge);
        for port in self.interfaces.iter().filter(|it| it.role == Role::Management).filter(is_edge)
        {
            if let Some(index) = change.ops.iter().position(|op| self.strays(op, port, network)) {
                let problem = format!(
                    "{:?} is a management port of {:?}, and reaches only its own subnet; use another port, or leave out a route that is only for the switch's own sessions",
                    port.name, switch.name
                );
                return Err(Malformed::new(&format!("ops[{index}]"), problem));
            }
        }
        Ok(())
    }

    /// A VRF that has only management ports carries none of the network's traffic.
    fn strays(&self, op: &Op, port: &Interface, network: &Network) -> bool {
        let exits = exits(op).or_else(|| self.groups.get(group_of(op)?));
        if !exits.is_some_and(|exits| exits.iter().any(|it| it == port.name)) {
            return false;
        }
        let (vrf, dst) = match op {
            Op::SetRoute { vrf, dst, .. } => (network.vrf_name(*vrf), Some(*dst)),
            _ => (&port.vrf, None),
        };
        let subnets = port.addresses.iter().map(|it| it.subnet());
        let carries = |it: &Interface| matches!(it.role, Role::Port | Role::Data | Role::Outside);
        self.interfaces.iter().any(|it| it.vrf == *vrf && carries(it))
            && !dst.is_some_and(|dst| management_reaches(subnets, dst))
    }
}

/// The group that it forwards to.
fn group_of(op: &Op) -> Option<&Name> {
    let action = match op {
        Op::SetRoute { action, .. } => action,
        Op::SetFilter(filter) => &filter.action,
        _ => return None,
    };
    if let Action::Group(id) = action.forwarding() { Some(id) } else { None }
}

/// Those of a port's interface.
pub fn subnets_of<'a>(all: &'a [Interface], port: &'a str) -> impl Iterator<Item = Prefix> {
    let name = port.split_once(TO).map_or(port, |it| it.0);
    all.iter().filter(move |it| it.name == name).flat_map(|it| &it.addresses).map(|it| it.subnet())
}

/// Whether a route with no gateway is for a management port's own subnet. One with no known
/// address may be on any.
pub fn management_reaches(subnets: impl Iterator<Item = Prefix>, dst: Prefix) -> bool {
    // An address with no subnet, as from DHCPv6, gets it by a route.
    let is_its_subnet = |subnet: Prefix| {
        let is_host = subnet.length() == subnet.family().width();
        subnet.covers(dst) || is_host && dst.length() > 0 && dst.covers(subnet)
    };
    let mut subnets = subnets.peekable();
    subnets.peek().is_none() || subnets.any(is_its_subnet)
}
