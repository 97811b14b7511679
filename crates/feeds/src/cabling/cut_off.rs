//! Gateways that the dumps show may be out of reach, although the router has yet to find that out.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hopcheck_model::Name;

use super::End;
use crate::device::{Device, Resolution, Target, whole_port};
use crate::import::Devices;

/// Call it with the links of all folders, since one that is down may show in none of these dumps.
pub fn doubt_gateways(devices: &mut Devices, links: &BTreeSet<[End; 2]>) {
    let mut doubts = Vec::new();
    for (near, far) in links.iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
        let (Some(own), Some(other)) = (devices.get(&near.0), devices.get(&far.0)) else {
            continue;
        };
        let (port, far_port) = (whole_port(&near.1), other.interfaces.get(&whole_port(&far.1)));
        let Some(far_port) = far_port.filter(|it| it.is_down) else { continue };
        // The model leaves such a link out of a choice, whereas a router with a carrier goes on using it.
        if own.lists_interfaces && own.is_up(&port) {
            let is_its = |ip| port == near.1 || far_port.addresses.iter().any(|it| it.ip == ip);
            let chosen = gateways(own, 2).into_iter().filter(|it| it.0 == port && is_its(it.1));
            doubts.extend(chosen.map(|it| (near.0.clone(), it, "is on a port that is down")));
        }
    }
    for device in devices.values() {
        let unplaced = gateways(device, 1).into_iter().filter(|it| may_be_unplugged(device, it));
        let why = "may be on a member of its bridge that is down";
        doubts.extend(unplaced.map(|it| (device.name.clone(), it, why)));
    }
    for (switch, (port, gateway), why) in doubts {
        let interface = devices.get_mut(&switch).expect("it has this route").interface(&port);
        if interface.resolutions.get(&gateway) != Some(&Resolution::Failed) {
            interface.resolutions.insert(gateway, Resolution::MayBeCutOff(why));
        }
    }
}

/// Those of the routes with at least so many next hops, each after its port.
fn gateways(device: &Device, fewest_hops: usize) -> BTreeSet<(Name, IpAddr)> {
    let hops = device.routes.iter().flat_map(|route| match &route.target {
        Target::Forward(hops) if hops.len() >= fewest_hops => &hops[..],
        _ => &[],
    });
    hops.filter_map(|it| Some((it.interface.clone(), it.gateway?))).collect()
}

/// Whether its bridge has a dead member, and no forwarding entry places it on a live one.
fn may_be_unplugged(device: &Device, (port, gateway): &(Name, IpAddr)) -> bool {
    let Some(own) = device.interfaces.get(port).filter(|it| !it.is_down) else { return false };
    let bridge = own.parent.as_ref().unwrap_or(port);
    if device.interfaces.get(bridge).is_none_or(|it| it.is_bridge != Some(true)) {
        return false;
    }
    let (live, dead): (Vec<&Name>, Vec<&Name>) =
        device.members(bridge).partition(|it| device.is_up(it));
    let mac = device.answers.get(port).and_then(|it| it.get(gateway));
    let is_placed = mac.zip(device.forwarding.as_ref()).is_some_and(|(mac, entries)| {
        live.iter().any(|member| entries.is_bridged_to(member, mac, own.vlan))
    });
    !dead.is_empty() && !is_placed
}
