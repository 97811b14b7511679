//! Which ports carry each VLAN, LAG and subinterface. A trunk carries several VLANs.

use std::collections::BTreeMap;

use hopcheck_model::Name;

use crate::device::Device;

const DEEPEST: usize = 4;

pub struct Layers<'a> {
    pub device: &'a Device,
    /// Those of each VLAN and LAG.
    pub members: &'a BTreeMap<Name, Vec<Name>>,
}

impl Layers<'_> {
    pub fn is_in_lag(&self, port: &str) -> bool {
        let mut lags = self.members.iter().filter(|it| !it.0.starts_with("Vlan"));
        lags.any(|it| it.1.iter().any(|it| it == port))
    }

    /// The routed ports whose packets all pass one of these ports, and those that only some do.
    pub fn ports_above(&self, named: &[&str]) -> [Vec<Name>; 2] {
        let with = |wanted| {
            let all = self.device.ports().map(|it| it.0);
            all.filter(|it| self.share(it, named, 0) == wanted).cloned().collect()
        };
        [with([true, true]), with([false, true])]
    }

    fn share(&self, name: &Name, named: &[&str], depth: usize) -> [bool; 2] {
        let parent = self.device.interfaces.get(name).and_then(|it| it.parent.as_ref());
        let beneath = self.members.get(name).into_iter().flatten().chain(parent);
        let beneath =
            beneath.filter(|_| depth < DEEPEST).map(|it| self.share(it, named, depth + 1));
        let (beneath, is_named) = (Vec::from_iter(beneath), named.contains(&name.as_str()));
        [
            is_named || !beneath.is_empty() && beneath.iter().all(|it| it[0]),
            is_named || beneath.iter().any(|it| it[1]),
        ]
    }
}
