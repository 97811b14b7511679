//! How the network calls one switch's VRFs and ports.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Name, Network, Port, VrfId};

use crate::config::Aliases;

#[derive(Clone)]
pub struct Names {
    pub network: Arc<Network>,
    pub vrfs: Aliases,
    pub ports: Aliases,
}

impl Names {
    pub fn port(&self, own: &str) -> Name {
        self.ports.get(own).cloned().unwrap_or_else(|| own.into())
    }

    pub fn vrf(&self, own: &str) -> Option<VrfId> {
        match self.vrfs.get(own) {
            Some(alias) => self.network.vrf_id(alias),
            // Or two of the switch's VRFs would be one.
            None if self.vrfs.values().any(|it| it == own) => None,
            None => self.network.vrf_id(own),
        }
    }

    /// What the switch would call one of the network's VRFs.
    pub fn own_vrf(&self, vrf: &Name) -> Name {
        let listed = self.vrfs.iter().find(|it| it.1 == vrf);
        listed.map_or_else(|| vrf.clone(), |it| it.0.as_str().into())
    }

    /// That of a table with no VRFs.
    pub fn default_vrf(&self) -> Option<VrfId> {
        self.network.vrf_id(self.vrfs.get("default").map_or("default", |it| it))
    }

    /// Whether the name of this interface, which isn't listed, is given to one that `exists`.
    pub fn is_taken(&self, own: &str, exists: impl Fn(&str) -> bool) -> bool {
        !self.ports.contains_key(own)
            && self.ports.iter().any(|(other, port)| port == own && exists(other))
    }

    pub fn ports_of(&self, switch: &str) -> &BTreeMap<Name, Port> {
        static NONE: BTreeMap<Name, Port> = BTreeMap::new();
        self.network.switch_id(switch).map_or(&NONE, |it| &self.network.switch(it).ports)
    }

    /// Takes up the network, and says whether the switch's names mean in it what they did.
    pub fn follow(&mut self, switch: &str, network: Arc<Network>) -> bool {
        let last = self.clone();
        self.network = network;
        Arc::ptr_eq(&self.network, &last.network)
            || self.network.vrfs().eq(last.network.vrfs())
                && self.ports_of(switch) == last.ports_of(switch)
    }
}
