//! The subnets that each switch declares as its own.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Name, Network, Op, Owned, Port, Prefix, SwitchId, Tables, VrfId};

use crate::device::{Device, InterfaceKind};
use crate::local::{ends_here, is_named_for_containers, local_id};
use crate::special_addresses::is_forwarded;

type Subnet = (VrfId, Prefix);

impl Device {
    /// Those of its edge ports, but for management, containers and the ports that lead outside. Few networks
    /// announce a provider's link, so another border rightly sends its packets out.
    pub fn connected_subnets(&self, network: &Network, switch: SwitchId) -> Vec<Owned> {
        let mut all = Vec::new();
        let defaults = self.routes.iter().filter(|it| it.dst.length() == 0);
        let exits = BTreeSet::from_iter(defaults.flat_map(|it| it.target.interfaces()));
        for (name, interface) in &self.interfaces {
            let faces_hosts = network.switch(switch).ports.get(name) == Some(&Port::Edge)
                && interface.kind == InterfaceKind::Port
                && !interface.leads_outside
                && !exits.contains(name)
                && !is_named_for_containers(name);
            let Some(vrf) = network.vrf_id(&interface.vrf()).filter(|_| faces_hosts) else {
                continue;
            };
            let subnets = interface.addresses.iter().map(|it| it.subnet);
            let is_one =
                |it: &Prefix| is_forwarded(*it) && (1..it.family().width()).contains(&it.length());
            let owned = |dst| Owned { id: local_id(&interface.vrf(), dst), vrf, dst };
            all.extend(subnets.filter(is_one).map(owned));
        }
        all
    }
}

/// Declares the connected subnets that the network carries in these dumps. Any other's packets have always
/// followed a default route, which is no fault.
pub(crate) fn declare(
    devices: &BTreeMap<Name, Device>,
    network: &Network,
    all: &mut BTreeMap<SwitchId, Tables>,
) {
    let device = |switch| &devices[network.switch_name(switch)];
    let mut connected = BTreeMap::<Subnet, Vec<(SwitchId, Owned)>>::new();
    for &switch in all.keys() {
        for it in device(switch).connected_subnets(network, switch) {
            connected.entry((it.vrf, it.dst)).or_default().push((switch, it));
        }
    }
    let owns = |switch, it: &Subnet| connected[it].iter().any(|own| own.0 == switch);
    let (mut announced, mut taken, mut shared) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (&switch, tables) in all.iter() {
        for (&(vrf, dst), action) in &tables.routes {
            let is_taken = ends_here(action, network, switch);
            if !is_taken && (dst.length() == 0 || matches!(action, Action::Discard | Action::Deny))
            {
                continue;
            }
            let inside =
                connected.range((vrf, dst)..=(vrf, Prefix::host(dst.family(), dst.last())));
            let acts = |it: &Subnet| {
                around(*it).find(|it| tables.routes.contains_key(it)) == Some((vrf, dst))
            };
            let routed = inside.map(|it| *it.0).filter(|it| !owns(switch, it) && acts(it));
            if is_taken { &mut taken } else { &mut announced }.extend(routed);
        }
        // A loopback or a link that is numbered from another switch's subnet is rightly delivered here.
        for interface in device(switch).interfaces.values() {
            let Some(vrf) = network.vrf_id(&interface.vrf()) else { continue };
            let own = interface.addresses.iter().map(|it| (vrf, it.subnet));
            let longest = own.filter_map(|own| around(own).find(|it| connected.contains_key(it)));
            shared.extend(longest.filter(|it| !owns(switch, it)));
        }
    }
    connected
        .retain(|it, _| !shared.contains(it) && (announced.contains(it) || !taken.contains(it)));
    for (switch, owned) in connected.into_values().flatten() {
        all.entry(switch).or_default().apply(&Op::SetOwned(owned.into()));
    }
}

/// A prefix and those that hold it, the longest first.
fn around((vrf, dst): Subnet) -> impl Iterator<Item = Subnet> {
    (0..=dst.length()).rev().map(move |it| (vrf, Prefix::new(dst.family(), dst.bits(), it)))
}
