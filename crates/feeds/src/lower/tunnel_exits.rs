//! A forwarding entry may name the port that a tunnel's packets leave by. The model follows their route.

use hopcheck_model::{Family, Hook, Match, Name, Tables, Unmodelled};

use super::fib::{Exits, Fibs};
use super::{Surroundings, add_unmodelled, premises};
use crate::device::{DEFAULT_VRF, Device, host};
use crate::policy::Case;

const UDP: u16 = 17;

/// Doubts the ends whose routes don't lead by that port. Says whether any entry depends on a route so.
pub(super) fn doubt(
    device: &Device,
    fibs: &Fibs,
    around: &Surroundings,
    tables: &mut Tables,
) -> bool {
    let neighbours = device.interfaces.values().flat_map(|it| &it.resolutions);
    let neighbours = neighbours.filter_map(|(&address, it)| Some((it.mac()?, address)));
    let exits = device.forwarding.as_ref().map(|it| it.exits(neighbours)).unwrap_or_default();
    let is_astray = |exits: &Exits, port: &Name| match exits {
        Exits::By(ports) => !ports.contains(port),
        other => *other != Exits::None,
    };
    for family in Family::ALL {
        let ends = Vec::from_iter(exits.iter().filter(|it| host(it.0).family() == family));
        let fib = fibs.merged().get(&(DEFAULT_VRF, family)).filter(|_| !ends.is_empty());
        let Some(route) = fib.map(|it| it.matcher()) else { continue };
        for (end, port) in ends {
            premises::of_tunnel_exit((device, around, fibs), (host(*end), port), tables);
            if route(host(*end)).is_some_and(|it| is_astray(&it.exits, port)) {
                let (vrf, dst) = (around.vrf(&DEFAULT_VRF).ok(), Some(host(*end).into()));
                let rule = Unmodelled {
                    id: format!("tunnel to {end} via {port}").into(),
                    matching: Match { vrf, dst, ..Case::protocol(UDP).condition.matching },
                    hook: Some(Hook::Route { length: family.width() }),
                    why: "its forwarding entry names a port that its route doesn't take".into(),
                };
                add_unmodelled(tables, rule);
            }
        }
    }
    !exits.is_empty()
}
