//! Brings the packets that come out of a VXLAN tunnel to their router's filters.
//!
//! No `in` filter sees a packet that its own switch has rewritten. So a Linux router with a tunnel
//! has a link to itself, over which its `decap` sends them. Where the network lacks it, they are in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Action, Match, Name, Port, Rewrite, VrfId};

use super::Surroundings;
use crate::device::{Device, InterfaceKind, RouteTarget, is_host};
use crate::policy::list::{self, ListEntry, Outcomes};
use crate::policy::{Case, Condition, TooMany};
use crate::special_addresses::is_forwarded;

/// Packets leave by the first, and arrive by the second.
pub(crate) const DECAP_LINK: [Name; 2] =
    [Name::new_static("decap (out)"), Name::new_static("decap (in)")];

impl Surroundings {
    pub(super) fn has_decap_link(&self) -> bool {
        let [out, peer_port] = DECAP_LINK;
        let link = Port::Link { peer: self.switch, peer_port };
        self.network.switch(self.switch).ports.get(&out) == Some(&link)
    }

    /// The action for a tunnel's end.
    pub(super) fn decap(&self) -> Action {
        let link = || Action::Ports(DECAP_LINK[..1].iter().collect());
        Rewrite { then: self.has_decap_link().then(link), ..Rewrite::decap() }.into()
    }
}

impl Device {
    /// Whether it is a VXLAN device, a bridge that has one, or a VLAN of such a bridge.
    pub(super) fn is_over_vxlan(&self, name: &Name) -> bool {
        let is_vxlan = |name: &Name| self.kind_of(name) == InterfaceKind::Vxlan;
        let parent = self.interfaces.get(name).and_then(|it| it.parent.as_ref());
        is_vxlan(name) || [name].into_iter().chain(parent).any(|it| self.members(it).any(is_vxlan))
    }

    /// Whether it is the gateway of hosts on a bridge.
    fn serves_hosts(&self, name: &Name) -> bool {
        let own = &self.interfaces[name];
        let mut members = [name].into_iter().chain(&own.parent).flat_map(|it| self.members(it));
        own.addresses.iter().any(|it| is_forwarded(it.subnet) && !is_host(it.subnet))
            && members.any(|it| self.kind_of(it) == InterfaceKind::Port)
    }
}

/// In each VRF, the interfaces by which a routed packet may come out of a tunnel.
pub(super) struct Arrivals {
    by_vrf: BTreeMap<VrfId, Vec<Name>>,
    pub follow_routes: bool,
}

impl Arrivals {
    /// A VNI with hosts only bridges, if the VRF's routes use others.
    pub fn new(device: &Device, around: &Surroundings) -> Arrivals {
        let mut by_vrf = BTreeMap::<_, Vec<Name>>::new();
        for (name, it) in &device.interfaces {
            if it.master.is_none() && !it.is_down && device.is_over_vxlan(name) {
                around.vrf(&it.vrf()).into_iter().for_each(|vrf| {
                    by_vrf.entry(vrf).or_default().push(name.clone());
                });
            }
        }
        let used = BTreeSet::from_iter(device.routes.iter().filter_map(|it| match &it.target {
            RouteTarget::Tunnel { from, .. } => Some(&from.interface),
            _ => None,
        }));
        let mut follow_routes = false;
        for all in by_vrf.values_mut().filter(|it| it.len() > 1) {
            follow_routes |= all.iter().any(|it| device.serves_hosts(it));
            if all.iter().any(|it| used.contains(it)) {
                all.retain(|it| used.contains(it) || !device.serves_hosts(it));
            }
        }
        Arrivals { by_vrf, follow_routes }
    }

    /// Has the `in` filters treat what comes over the link as they treat each VRF's first interface.
    /// Where another differs, they are in doubt.
    pub fn extend(&self, arriving: Outcomes) -> Result<Outcomes, TooMany> {
        let by_link = |vrf, entry: &ListEntry<Option<Action>>| {
            let matching = Match { vrf: Some(vrf), ..entry.condition.matching };
            let condition = Condition { matching, ..Case::arriving(DECAP_LINK).condition };
            let fits = entry.condition.matching.vrf.is_none_or(|it| it == vrf);
            fits.then(|| ListEntry { condition, ..entry.clone() })
        };
        let mut all = Outcomes::new();
        for (&vrf, names) in self.by_vrf.iter().filter(|it| it.1.len() > 1) {
            let seen_by = |name| {
                let own = arriving.iter().filter(|it| applies(it, name)).cloned();
                let rest = ListEntry::new("", Condition::default(), Some(Action::Permit));
                let own = own.chain([rest]).filter_map(|it| by_link(vrf, &it));
                list::without_needless(own.collect(), false)
            };
            let why = "a packet may come out of a tunnel by several interfaces, and it treats them differently";
            let first = seen_by(&names[0]);
            for other in &names[1..] {
                all.extend(list::differences(&first, &seen_by(other), why)?);
            }
        }
        for mut entry in arriving {
            let met = Vec::from_iter(self.by_vrf.iter().filter(|it| applies(&entry, &it.1[0])));
            match &mut entry.condition.arrivals {
                Some(_) if met.is_empty() => {}
                Some(ports) if met.len() == self.by_vrf.len() => {
                    Arc::make_mut(ports).extend(DECAP_LINK)
                }
                Some(_) => all.extend(met.into_iter().filter_map(|it| by_link(*it.0, &entry))),
                None => {}
            }
            all.push(entry);
        }
        Ok(all)
    }
}

fn applies<T>(entry: &ListEntry<T>, arrival: &Name) -> bool {
    entry.condition.arrivals.as_ref().is_none_or(|it| it.contains(arrival))
}
