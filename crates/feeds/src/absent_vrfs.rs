//! The network's VRFs that a switch has never had. None of their traffic starts there.
//!
//! An entry point is one in every VRF, so filters deny those packets. What arrives by a link passes
//! them, and still finds no route.

use std::collections::BTreeSet;

use hopcheck_model::{
    Action, Claim, Family, Filter, Leads, Match, Name, Network, Op, Port, PortSet,
};
use hopcheck_model::{Prefix, Premise, Stage, Subject, SwitchId, Tables, VrfId};

use crate::device::{Device, Interface, InterfaceKind, host};
use crate::special_addresses::is_forwarded;

const WHY: &str = "it has a route in a VRF that the switch lacks; create the VRF first, and with no \
    agent import the switch again";

/// One switch's. They only ever get fewer, since the loss of a VRF is an outage.
#[derive(Clone, Debug, Default)]
pub struct AbsentVrfs(BTreeSet<VrfId>);

fn id_of(vrf: &Name) -> Name {
    format!("no VRF {vrf}").into()
}

impl AbsentVrfs {
    /// Before the first dump of a switch is read. One that is no source needs no filter.
    pub(crate) fn all(network: &Network, switch: SwitchId) -> Self {
        let own = network.switch(switch);
        let is_a_source = !own.transit || own.edge_ports().next().is_some();
        Self(network.vrfs().map(|it| it.0).filter(|_| is_a_source).collect())
    }

    pub fn recorded(network: &Network, tables: &Tables) -> Self {
        Self(
            network
                .vrfs()
                .filter(|it| tables.filters.get(&id_of(it.1)).is_some_and(|it| it.ports.is_none()))
                .map(|it| it.0)
                .collect(),
        )
    }

    pub fn contains(&self, vrf: VrfId) -> bool {
        self.0.contains(&vrf)
    }

    /// Forgets those in which the device has, or may have, an interface.
    pub fn follow(&mut self, device: &Device, network: &Network) {
        let counts = |it: &&Interface| {
            it.master.is_none()
                && (it.kind != InterfaceKind::Loopback
                    || it.addresses.iter().any(|it| is_forwarded(host(it.ip))))
        };
        let own =
            BTreeSet::from_iter(device.interfaces.values().filter(counts).map(Interface::vrf));
        let is_known = device.lists_interfaces && !device.is_openflow && !own.is_empty();
        self.0.retain(|&it| is_known && !own.contains(network.vrf_name(it)));
    }

    /// Forgets those in which these tables have a route, and adds the filters for the others.
    pub fn close(&mut self, (network, switch): (&Network, SwitchId), tables: &mut Tables) {
        let first_from = |vrf| tables.routes.range((vrf, Prefix::all(Family::V4))..).next();
        self.0.retain(|&vrf| first_from(vrf).is_none_or(|it| it.0.0 != vrf));
        let ports = network.switch(switch).ports.iter();
        let links = PortSet::from_iter(ports.filter(|it| *it.1 != Port::Edge).map(|it| it.0));
        for &vrf in &self.0 {
            let (id, matching) =
                (id_of(network.vrf_name(vrf)), Match { vrf: Some(vrf), ..Match::ANY });
            // Above the device's own rules, which so keep their priorities when a VRF comes.
            let deny = Filter {
                id: id.clone(),
                stage: Stage::In,
                priority: 0,
                ports: None,
                matching,
                action: Action::Deny,
            };
            if !links.is_empty() {
                let (id, ports) = (format!("{id}, by a link").into(), Some(links.clone()));
                let permit = Filter { id, priority: 1, ports, action: Action::Permit, ..deny };
                tables.apply(&Op::SetFilter(permit.into()));
            }
            tables.apply(&Op::SetFilter(deny.into()));
            for dst in Family::ALL.map(Prefix::all) {
                let (subject, leads) = (Subject::Destinations, Leads::Exactly(None));
                let claim = Claim::Routes { subject, vrf, dst, arrivals: None, leads };
                let premise = Premise { id: format!("{id} {dst}").into(), claim, why: WHY.into() };
                tables.apply(&Op::SetPremise(premise.into()));
            }
        }
    }
}
