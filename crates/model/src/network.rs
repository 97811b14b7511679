//! The topology, and the edits that change it.
//!
//! A removed switch or VRF keeps its id, and gets it back when it is added again. Edits never touch
//! tables: a removed switch's rules, or a removed VRF's routes, just act on nothing.

use crate::{Name, SwitchId, VrfId};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Port {
    Edge,
    Link { peer: SwitchId, peer_port: Name },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switch {
    pub name: Name,
    /// False once it is removed. It then has no ports, and is no start.
    pub present: bool,
    /// Sources no traffic of its own.
    pub transit: bool,
    /// If false, a packet's arrival port is left out of its action's ports, as if it were down.
    pub u_turns: bool,
    pub ports: BTreeMap<Name, Port>,
}

impl Switch {
    pub fn edge_ports(&self) -> impl Iterator<Item = &Name> {
        self.ports.iter().filter(|(_, port)| **port == Port::Edge).map(|(name, _)| name)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Vrf {
    name: Name,
    present: bool,
}

/// An addition carries its id, so that every copy of the network numbers alike, whatever was tried
/// on it and taken back. [`Network::id_for_switch`] and [`Network::id_for_vrf`] give the ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    AddSwitch {
        id: SwitchId,
        name: Name,
        transit: bool,
        u_turns: bool,
    },
    /// Its links and edge ports go with it.
    RemoveSwitch(SwitchId),
    AddLink([(SwitchId, Name); 2]),
    RemoveLink([(SwitchId, Name); 2]),
    AddEdgePort(SwitchId, Name),
    RemoveEdgePort(SwitchId, Name),
    AddVrf {
        id: VrfId,
        name: Name,
    },
    RemoveVrf(VrfId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error("there is already a switch {0:?}; give each switch its own name")]
    SwitchExists(Name),
    #[error("there is already a VRF {0:?}; list each VRF once")]
    VrfExists(Name),
    #[error("the network has no {0}; it may have been removed")]
    Missing(String),
    #[error(
        "port {port:?} of {switch:?} is already in use; give a port one link, or list it once as an edge port"
    )]
    PortInUse { switch: Name, port: Name },
}

/// Cloning shares the switches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredNetwork")]
pub struct Network {
    switches: Vec<Arc<Switch>>,
    vrfs: Vec<Vrf>,
    #[serde(skip_serializing)]
    switch_ids: HashMap<Name, SwitchId>,
    #[serde(skip_serializing)]
    vrf_ids: HashMap<Name, VrfId>,
}

#[derive(Deserialize)]
struct StoredNetwork {
    switches: Vec<Arc<Switch>>,
    vrfs: Vec<Vrf>,
}

impl From<StoredNetwork> for Network {
    fn from(StoredNetwork { switches, vrfs }: StoredNetwork) -> Network {
        let switch_ids = switches.iter().zip(0..).map(|(s, id)| (s.name.clone(), SwitchId(id)));
        let vrf_ids = vrfs.iter().zip(0..).map(|(vrf, id)| (vrf.name.clone(), VrfId(id)));
        Network { switch_ids: switch_ids.collect(), vrf_ids: vrf_ids.collect(), switches, vrfs }
    }
}

impl Network {
    /// One more than the highest switch id, removed switches included.
    pub fn switch_slots(&self) -> usize {
        self.switches.len()
    }

    /// One more than the highest VRF id, removed VRFs included.
    pub fn vrf_slots(&self) -> usize {
        self.vrfs.len()
    }

    /// The switches that are present.
    pub fn switches(&self) -> impl Iterator<Item = (SwitchId, &Switch)> {
        (0..).map(SwitchId).zip(self.switches.iter().map(Arc::as_ref)).filter(|(_, s)| s.present)
    }

    /// The VRFs that are present.
    pub fn vrfs(&self) -> impl Iterator<Item = (VrfId, &Name)> {
        (0..).zip(&self.vrfs).filter(|(_, vrf)| vrf.present).map(|(id, vrf)| (VrfId(id), &vrf.name))
    }

    /// An id that was skipped has no name.
    pub fn removed_switches(&self) -> impl Iterator<Item = &Name> {
        self.switches.iter().filter(|it| !it.present && !it.name.is_empty()).map(|it| &it.name)
    }

    pub fn removed_vrfs(&self) -> impl Iterator<Item = &Name> {
        self.vrfs.iter().filter(|it| !it.present && !it.name.is_empty()).map(|it| &it.name)
    }

    /// A copy in which removed switches and VRFs have no names.
    pub fn without_removed(&self) -> Network {
        let kept = |it: &Arc<Switch>| if it.present { it.clone() } else { Arc::default() };
        let vrfs = self.vrfs.iter().map(|it| if it.present { it.clone() } else { Vrf::default() });
        StoredNetwork { switches: self.switches.iter().map(kept).collect(), vrfs: vrfs.collect() }
            .into()
    }

    /// Each link once.
    pub fn links(&self) -> impl Iterator<Item = [(SwitchId, &Name); 2]> {
        self.switches().flat_map(|(id, switch)| {
            switch.ports.iter().filter_map(move |(name, port)| match port {
                Port::Link { peer, peer_port } if (id, name) < (*peer, peer_port) => {
                    Some([(id, name), (*peer, peer_port)])
                }
                _ => None,
            })
        })
    }

    /// Present or removed. Panics on an id that the network never had.
    pub fn switch(&self, id: SwitchId) -> &Switch {
        &self.switches[id.index()]
    }

    pub fn switch_name(&self, id: SwitchId) -> &Name {
        &self.switch(id).name
    }

    pub fn vrf_name(&self, id: VrfId) -> &Name {
        &self.vrfs[id.index()].name
    }

    pub fn has_switch(&self, id: SwitchId) -> bool {
        self.switches.get(id.index()).is_some_and(|switch| switch.present)
    }

    pub fn has_vrf(&self, id: VrfId) -> bool {
        self.vrfs.get(id.index()).is_some_and(|vrf| vrf.present)
    }

    pub fn switch_id(&self, name: &str) -> Option<SwitchId> {
        self.past_switch_id(name).filter(|&id| self.has_switch(id))
    }

    pub fn vrf_id(&self, name: &str) -> Option<VrfId> {
        self.past_vrf_id(name).filter(|&id| self.has_vrf(id))
    }

    /// Finds removed switches too.
    pub fn past_switch_id(&self, name: &str) -> Option<SwitchId> {
        self.switch_ids.get(name).copied()
    }

    /// Finds removed VRFs too.
    pub fn past_vrf_id(&self, name: &str) -> Option<VrfId> {
        self.vrf_ids.get(name).copied()
    }

    /// The id with which to add a switch of this name.
    pub fn id_for_switch(&self, name: &str) -> SwitchId {
        self.past_switch_id(name).unwrap_or(SwitchId(self.switches.len() as u32))
    }

    /// The id with which to add a VRF of this name.
    pub fn id_for_vrf(&self, name: &str) -> VrfId {
        self.past_vrf_id(name).unwrap_or(VrfId(self.vrfs.len() as u32))
    }

    pub fn add_switch(&mut self, name: &str, transit: bool) -> Result<SwitchId, EditError> {
        let id = self.id_for_switch(name);
        self.apply(&Edit::AddSwitch { id, name: name.into(), transit, u_turns: true }).map(|()| id)
    }

    pub fn add_vrf(&mut self, name: &str) -> Result<VrfId, EditError> {
        let id = self.id_for_vrf(name);
        self.apply(&Edit::AddVrf { id, name: name.into() }).map(|()| id)
    }

    pub fn add_link(&mut self, a: (SwitchId, &str), b: (SwitchId, &str)) -> Result<(), EditError> {
        self.apply(&Edit::AddLink([a, b].map(|(switch, port)| (switch, port.into()))))
    }

    pub fn add_edge_port(&mut self, switch: SwitchId, port: &str) -> Result<(), EditError> {
        self.apply(&Edit::AddEdgePort(switch, port.into()))
    }

    /// A refused edit changes nothing.
    pub fn apply(&mut self, edit: &Edit) -> Result<(), EditError> {
        self.admit(edit)?;
        match edit.clone() {
            Edit::AddSwitch { id, name, transit, u_turns } => {
                self.switches.resize_with(self.switches.len().max(id.index() + 1), Arc::default);
                let slot = &mut self.switches[id.index()];
                rename(&mut self.switch_ids, id, &slot.name, &name);
                let ports = BTreeMap::new();
                *slot = Arc::new(Switch { name, present: true, transit, u_turns, ports });
            }
            Edit::RemoveSwitch(id) => {
                self.switch_mut(id).present = false;
                for port in std::mem::take(&mut self.switch_mut(id).ports).into_values() {
                    if let Port::Link { peer, peer_port } = port {
                        self.switch_mut(peer).ports.remove(&peer_port);
                    }
                }
            }
            Edit::AddLink([a, b]) => {
                for ((switch, port), (peer, peer_port)) in [(a.clone(), b.clone()), (b, a)] {
                    self.switch_mut(switch).ports.insert(port, Port::Link { peer, peer_port });
                }
            }
            Edit::RemoveLink(ends) => {
                for (switch, port) in ends {
                    self.switch_mut(switch).ports.remove(&port);
                }
            }
            Edit::AddEdgePort(id, port) => drop(self.switch_mut(id).ports.insert(port, Port::Edge)),
            Edit::RemoveEdgePort(id, port) => drop(self.switch_mut(id).ports.remove(&port)),
            Edit::AddVrf { id, name } => {
                self.vrfs.resize_with(self.vrfs.len().max(id.index() + 1), Vrf::default);
                rename(&mut self.vrf_ids, id, &self.vrfs[id.index()].name, &name);
                self.vrfs[id.index()] = Vrf { name, present: true };
            }
            Edit::RemoveVrf(id) => self.vrfs[id.index()].present = false,
        }
        Ok(())
    }

    /// The edits that take `edit` back, asked before it is applied.
    pub fn inverse(&self, edit: &Edit) -> Vec<Edit> {
        match edit.clone() {
            Edit::AddSwitch { id, .. } => vec![Edit::RemoveSwitch(id)],
            Edit::RemoveSwitch(id) => {
                let Switch { name, transit, u_turns, ports, .. } = self.switch(id).clone();
                let ports = ports.into_iter().filter_map(|(name, port)| match port {
                    Port::Edge => Some(Edit::AddEdgePort(id, name)),
                    // A link from the switch to itself is listed at both of its ports.
                    Port::Link { peer, peer_port } => (peer != id || name < peer_port)
                        .then_some(Edit::AddLink([(id, name), (peer, peer_port)])),
                });
                [Edit::AddSwitch { id, name, transit, u_turns }].into_iter().chain(ports).collect()
            }
            Edit::AddLink(ends) => vec![Edit::RemoveLink(ends)],
            Edit::RemoveLink(ends) => vec![Edit::AddLink(ends)],
            Edit::AddEdgePort(id, port) => vec![Edit::RemoveEdgePort(id, port)],
            Edit::RemoveEdgePort(id, port) => vec![Edit::AddEdgePort(id, port)],
            Edit::AddVrf { id, .. } => vec![Edit::RemoveVrf(id)],
            Edit::RemoveVrf(id) => vec![Edit::AddVrf { id, name: self.vrf_name(id).clone() }],
        }
    }

    /// Whether [`Self::apply`] would take it.
    pub fn admit(&self, edit: &Edit) -> Result<(), EditError> {
        match edit {
            Edit::AddSwitch { id, name, .. } => {
                let taken = self.switch_id(name).or(Some(*id).filter(|&id| self.has_switch(id)));
                taken
                    .map_or(Ok(()), |id| Err(EditError::SwitchExists(self.switch_name(id).clone())))
            }
            Edit::AddVrf { id, name } => {
                let taken = self.vrf_id(name).or(Some(*id).filter(|&id| self.has_vrf(id)));
                taken.map_or(Ok(()), |id| Err(EditError::VrfExists(self.vrf_name(id).clone())))
            }
            Edit::RemoveSwitch(id) => self.present(*id).map(drop),
            Edit::RemoveVrf(id) if self.has_vrf(*id) => Ok(()),
            Edit::RemoveVrf(id) => Err(EditError::Missing(format!("VRF number {id}"))),
            Edit::AddLink([a, b]) => {
                self.require_free(a.0, &a.1, a == b).and(self.require_free(b.0, &b.1, false))
            }
            Edit::AddEdgePort(id, port) => self.require_free(*id, port, false),
            Edit::RemoveLink([(id, port), (peer, peer_port)]) => {
                let link = Port::Link { peer: *peer, peer_port: peer_port.clone() };
                self.require_port(*id, port, &link, "such link at")
            }
            Edit::RemoveEdgePort(id, port) => self.require_port(*id, port, &Port::Edge, "edge"),
        }
    }

    fn present(&self, id: SwitchId) -> Result<&Switch, EditError> {
        let switch = self.switches.get(id.index()).filter(|switch| switch.present);
        switch.map(Arc::as_ref).ok_or_else(|| EditError::Missing(format!("switch number {id}")))
    }

    fn require_free(&self, id: SwitchId, port: &Name, taken: bool) -> Result<(), EditError> {
        let switch = self.present(id)?;
        if taken || switch.ports.contains_key(port) {
            return Err(EditError::PortInUse { switch: switch.name.clone(), port: port.clone() });
        }
        Ok(())
    }

    fn require_port(
        &self,
        id: SwitchId,
        name: &Name,
        port: &Port,
        what: &str,
    ) -> Result<(), EditError> {
        let switch = self.present(id)?;
        if switch.ports.get(name) != Some(port) {
            return Err(EditError::Missing(format!("{what} port {name:?} of {:?}", switch.name)));
        }
        Ok(())
    }

    fn switch_mut(&mut self, id: SwitchId) -> &mut Switch {
        Arc::make_mut(&mut self.switches[id.index()])
    }
}

fn rename<Id: PartialEq>(ids: &mut HashMap<Name, Id>, id: Id, old: &Name, new: &Name) {
    if ids.get(old) == Some(&id) {
        ids.remove(old);
    }
    ids.insert(new.clone(), id);
}
