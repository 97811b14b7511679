//! Tells from an action's port names alone that ports going up or down leave its fan as it was.

use hopcheck_model::{Port, PortSet, SwitchId};

use super::Spoke;
use crate::store::{Sided, View};

struct Reported<'a> {
    port: &'a str,
    is_up: bool,
    /// The other ports with the same spoke, which are up on both sides.
    twins: Vec<&'a str>,
}

/// The ports of one switch that the open step took up or down, at either end.
pub(crate) struct Twins<'a>(Vec<Reported<'a>>);

impl<'a> Twins<'a> {
    pub fn new(views: Sided<View<'a>>, switch: SwitchId) -> Self {
        let faced = &views.after.network.switch(switch).ports;
        let peer = |port: Option<&Port>| match port {
            Some(Port::Link { peer, .. }) => Some(*peer),
            _ => None,
        };
        let spokes =
            |port| Sided::from_fn(|side| Spoke::of(views[side], switch, port, faced.get(port)));
        let is_up = |view: View, port| view.faces_if_live(switch, port).is_some();
        let reported = views.after.plane.delta.reported.iter().filter(|(own, _)| *own == switch);
        let with_twins = |port: &'a str| {
            let far = peer(faced.get(port));
            let parallel =
                faced.iter().filter(|(_, faces)| far.is_some() && peer(Some(faces)) == far);
            let twins = parallel.map(|(name, _)| name.as_str()).filter(|&name| {
                is_up(views.before, name)
                    && is_up(views.after, name)
                    && spokes(name) == spokes(port)
            });
            Reported { port, is_up: is_up(views.after, port), twins: twins.collect() }
        };
        Self(reported.map(|(_, port)| with_twins(port)).collect())
    }

    /// Whether an action with these ports may have another fan than it had.
    pub fn may_lead_elsewhere(&self, named: &PortSet) -> bool {
        self.0.iter().any(|Reported { port, twins, .. }| {
            named.contains(port) && !twins.iter().any(|twin| named.contains(twin))
        })
    }

    /// Whether it may leave by a port that it didn't.
    pub fn may_gain(&self, named: &PortSet) -> bool {
        self.0.iter().any(|reported| reported.is_up && named.contains(reported.port))
    }
}
