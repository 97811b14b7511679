//! Proposals that send the network's traffic out of a management port. It is an edge port, so they
//! would pass as deliveries, though it reaches only its own subnet.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::json::Malformed;
use crate::typos::exits;
use crate::{Change, Edit, Interface, Network, Op, Port, PortSet, Prefix, Role, Step, SwitchId};

/// What the switches have declared of their ports.
#[derive(Clone, Debug, Default)]
pub struct PortRoles(BTreeMap<SwitchId, Arc<[Interface]>>);

impl PortRoles {
    /// Whether a [`Self::check`] of this change could fail.
    pub fn bear_on(change: &Change, network: &Network) -> bool {
        let ports = &network.switch(change.switch).ports;
        let mut all = change.ops.iter().filter_map(exits).flat_map(PortSet::iter);
        all.any(|it| ports.get(it) == Some(&Port::Edge))
    }

    pub fn learn(&mut self, switch: SwitchId, op: &Op) {
        if let Op::SetInterfaces(all) = op {
            self.0.insert(switch, all.clone());
        }
    }

    pub fn learn_step(&mut self, step: &Step) {
        for edit in &step.edits {
            if let Edit::AddSwitch { id, .. } | Edit::RemoveSwitch(id) = edit {
                self.0.insert(*id, Arc::default());
            }
        }
        step.ops().for_each(|(switch, op)| self.learn(switch, op));
    }

    /// Takes the switches of which it has learned nothing from an earlier reading.
    pub fn fill_from(&mut self, earlier: Self) {
        earlier.0.into_iter().for_each(|(switch, all)| _ = self.0.entry(switch).or_insert(all));
    }

    /// A copy with which to check this step.
    pub fn for_step(&self, step: &Step) -> Self {
        let own = |it: &Change| Some((it.switch, self.0.get(&it.switch)?.clone()));
        Self(step.changes.iter().filter_map(own).collect())
    }

    /// Checks the next change. The roles that it declares hold for it, and for later ones.
    pub fn check(&mut self, change: &Change, network: &Network) -> Result<(), Malformed> {
        change.ops.iter().for_each(|op| self.learn(change.switch, op));
        let Some(all) = self.0.get(&change.switch) else { return Ok(()) };
        let switch = network.switch(change.switch);
        let is_edge = |it: &&Interface| switch.ports.get(&it.name) == Some(&Port::Edge);
        for port in all.iter().filter(|it| it.role == Role::Management).filter(is_edge) {
            if let Some(index) = change.ops.iter().position(|op| strays(op, port, all, network)) {
                let problem = format!(
                    "{:?} is a management port of {:?}, and reaches only its own subnet; use another port, or leave out a route that is only for the switch's own sessions",
                    port.name, switch.name
                );
                return Err(Malformed::new(&format!("ops[{index}]"), problem));
            }
        }
        Ok(())
    }
}

/// A VRF that has only management ports carries none of the network's traffic.
fn strays(op: &Op, port: &Interface, all: &[Interface], network: &Network) -> bool {
    if !exits(op).is_some_and(|exits| exits.iter().any(|it| it == port.name)) {
        return false;
    }
    let (vrf, dst) = match op {
        Op::SetRoute { vrf, dst, .. } => (network.vrf_name(*vrf), Some(*dst)),
        _ => (&port.vrf, None),
    };
    let subnets = port.addresses.iter().map(|it| it.subnet());
    let carries = |it: &Interface| matches!(it.role, Role::Port | Role::Data | Role::Outside);
    all.iter().any(|it| it.vrf == *vrf && carries(it))
        && !dst.is_some_and(|dst| management_reaches(subnets, dst))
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
