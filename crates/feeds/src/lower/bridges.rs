//! Gateways that may have been behind a bridge's dead member, although the router has yet to find that out.

use std::collections::BTreeMap;
use std::net::IpAddr;

use hopcheck_model::Name;

use crate::device::Device;

/// The live members of each bridge that has a dead one.
pub struct DamagedBridges<'a> {
    device: &'a Device,
    live_members: BTreeMap<&'a Name, Vec<&'a Name>>,
}

impl<'a> DamagedBridges<'a> {
    pub fn of(device: &'a Device) -> Self {
        let is_bridge = |name: &&Name| {
            device.interfaces.get(*name).is_some_and(|it| it.is_bridge == Some(true))
        };
        let dead = device.interfaces.values().filter(|it| it.is_down);
        let mut live_members = BTreeMap::new();
        for bridge in dead.filter_map(|it| it.master.as_ref()).filter(is_bridge) {
            let live = || device.members(bridge).filter(|it| device.is_up(it)).collect();
            live_members.entry(bridge).or_insert_with(live);
        }
        DamagedBridges { device, live_members }
    }

    /// Whether the interface is such a bridge, or a VLAN on one.
    pub fn carry(&self, interface: &Name) -> bool {
        self.live_members_beneath(interface).is_some()
    }

    /// Whether they carry its interface, and no forwarding entry places it on a live member.
    pub(super) fn may_have_lost(&self, interface: &Name, gateway: IpAddr) -> bool {
        let Some(live) = self.live_members_beneath(interface) else { return false };
        let Device { answers, forwarding, interfaces, .. } = self.device;
        let mac = answers.get(interface).and_then(|it| it.get(&gateway));
        !mac.zip(forwarding.as_ref()).is_some_and(|(mac, entries)| {
            live.iter().any(|member| entries.is_bridged_to(member, mac, interfaces[interface].vlan))
        })
    }

    fn live_members_beneath(&self, interface: &Name) -> Option<&Vec<&'a Name>> {
        let own = self.device.interfaces.get(interface).filter(|it| !it.is_down)?;
        self.live_members.get(own.parent.as_ref().unwrap_or(interface))
    }
}
