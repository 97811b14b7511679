//! Release 0.8.0 wrote two sorts of claim as a [`Claim::Multipath`] for a port that no switch has.

use serde::{Deserialize, Deserializer};

use super::{Claim, DumpedPort, PortState, Routing};
use crate::Family;

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Claim, D::Error> {
    Claim::deserialize(deserializer).map(Claim::converted)
}

impl Claim {
    pub(crate) fn converted(self) -> Claim {
        let Claim::Multipath { port, up, within } = &self else { return self };
        if let Some((port, by)) = port.split_once(" (goes down with) ") {
            return Claim::Carried { port: port.into(), by: by.into() };
        }
        let Some(port) = port.strip_suffix(" (flush)") else { return self };
        let is_named = |family: &Family| within.is_none_or(|it| it == crate::Prefix::all(*family));
        Claim::Dumped(DumpedPort {
            port: port.into(),
            state: if *up { PortState::Up } else { PortState::NoCarrier },
            needs_carrier: Family::ALL.into_iter().filter(is_named).collect(),
            routing: Routing::Configured,
        })
    }
}
