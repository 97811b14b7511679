//! Unless it is told to ignore them, Linux goes on using the next hops that have lost their carrier.
//!
//! A routing daemon mends its routes, and the kernel mends next-hop objects. So a router with either
//! claims only the ports of its static multipath routes, and its import lists the routes that are mended.

use hopcheck_model::{Claim, Family, Op, Prefix, Premise, Tables};

use crate::device::Device;
use crate::lower::Surroundings;

const WHY: &str = "Linux goes on using this port in a multipath route while it has no carrier";

pub(in crate::lower) fn of_multipath(device: &Device, around: &Surroundings, tables: &mut Tables) {
    for port in around.peers.keys() {
        let Some(own) = device.interfaces.get(port) else { continue };
        let is_exposed = device.is_linux && !device.has_mended_routes;
        if !is_exposed && !device.uses_without_carrier(port) {
            continue;
        }
        let families = Family::ALL.into_iter().filter(|it| !own.ignores_linkdown.contains(it));
        let within = match Vec::from_iter(families)[..] {
            [] => continue,
            [only] => Some(Prefix::all(only)),
            _ => None,
        };
        let claim =
            Claim::Multipath { port: port.clone(), up: !tables.down.contains(port), within };
        let premise = Premise { id: format!("multipath {port}").into(), claim, why: WHY.into() };
        tables.apply(&Op::SetPremise(premise.into()));
    }
}
