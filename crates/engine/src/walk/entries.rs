//! A switch's entries on both sides of a step.

use hopcheck_model::SwitchId;

use super::State;
use crate::store::{Ingress, Plane, Sided};

/// Adds one entry for each way in which the switch's entries can fare.
pub(crate) fn entry_ingresses(
    plane: &Plane,
    switch: SwitchId,
    ingresses: &mut Vec<(State, Sided<Option<Ingress>>)>,
) {
    let views = Sided::from_fn(|side| plane.view(side));
    if !plane.delta().is_refiltered(switch) {
        ingresses.extend(views.after.config(switch).leading_entries().iter().map(
            |(index, arrival)| {
                (
                    State { switch, arrival: arrival.clone() },
                    Sided::from_fn(|_| Some(Ingress { switch, index: *index })),
                )
            },
        ));
        return;
    }
    let first = ingresses.len();
    let ports = Sided::from_fn(|side| views[side].entry_ports(switch).collect::<Vec<_>>());
    for &arrival in ports.after.iter().chain(&ports.before) {
        let own = Sided::from_fn(|side| {
            ports[side].binary_search(&arrival).ok().map(|_| views[side].ingress(switch, arrival))
        });
        if ingresses[first..].iter().all(|(_, known)| *known != own) {
            ingresses.push((State { switch, arrival: arrival.cloned() }, own));
        }
    }
}
