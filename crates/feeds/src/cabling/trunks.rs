//! Links between VLAN interfaces that addresses show, but that no cable between their switches carries.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::Name;

use crate::device::{Device, Devices, Interface, LinkEnd, Resolution, whole_port};

/// What a cable's port is a member of, or else that port.
fn carrier<'a>(device: &'a Device, port: &Name) -> Option<(&'a Name, &'a Interface)> {
    let own = device.interfaces.get_key_value(port)?;
    Some(own.1.master.as_ref().and_then(|it| device.interfaces.get_key_value(it)).unwrap_or(own))
}

/// The routed interfaces whose frames take a port, each with their tag. `None` if the dumps don't say.
fn tags(device: &Device, port: &Name) -> Option<BTreeMap<Name, Option<u16>>> {
    let (name, own) = carrier(device, port)?;
    if !own.is_port() {
        return own.switched.clone();
    }
    let children = device.ports().filter(|it| it.1.parent.as_ref() == Some(name));
    let tagged = children.map(|(name, it)| Some((name.clone(), Some(it.vlan?))));
    tagged.chain([Some((name.clone(), None))]).collect()
}

/// Their frames may still go round by another switch, so each end's gateways are only doubted.
pub(super) fn doubt_uncarried(
    devices: &mut Devices,
    cables: &[[LinkEnd; 2]],
    links: &BTreeSet<[LinkEnd; 2]>,
) {
    let mut doubts = Vec::new();
    for ends in links.iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
        let [near, far] = ends.map(|it| LinkEnd::new(&it.switch, &whole_port(&it.port)));
        if ![&near, &far].iter().any(|it| it.port.starts_with("Vlan")) {
            continue;
        }
        let both_ways = cables.iter().flat_map(|[a, b]| [[a, b], [b, a]]);
        let between = Vec::from_iter(
            both_ways.filter(|[a, b]| (&a.switch, &b.switch) == (&near.switch, &far.switch)),
        );
        let is_switched = |LinkEnd { switch, port }: &&LinkEnd| {
            carrier(&devices[switch], port).is_some_and(|it| it.1.switched.is_some())
        };
        let may_carry = |cable: &[&LinkEnd; 2]| match cable
            .map(|it| tags(&devices[&it.switch], &it.port))
        {
            _ if !cable.iter().all(|it| devices[&it.switch].is_up(&it.port)) => false,
            [Some(a), Some(b)] => a.get(&near.port).is_some_and(|it| Some(it) == b.get(&far.port)),
            _ => true,
        };
        if between.iter().flatten().any(is_switched) && !between.iter().any(may_carry) {
            let addresses = devices[&far.switch]
                .interfaces
                .get(&far.port)
                .into_iter()
                .flat_map(|it| &it.addresses);
            doubts.extend(addresses.map(|it| (near.clone(), it.ip)));
        }
    }
    for (LinkEnd { switch, port }, gateway) in doubts {
        let why = "is in a VLAN that no cable between the two switches carries";
        let device = devices.get_mut(&switch).expect("it has this link");
        device.interface(&port).resolutions.insert(gateway, Resolution::MayBeCutOff(why));
    }
}
