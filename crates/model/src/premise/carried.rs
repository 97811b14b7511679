//! Ports that a device takes down together, and the model one by one.

use std::collections::BTreeSet;

use super::{Claim, Premise, Premises};
use crate::Name;

/// Such a premise is stored as a [`Claim::Multipath`] for the two names with this between them. No
/// switch has that port, so earlier releases read the claim and never find it broken.
const GOES_WITH: &str = " (goes down with) ";

impl Premise {
    /// Says that `port` is down whenever `other` is.
    pub fn of_carried(port: &Name, other: &Name) -> Premise {
        let both = Name::from(format!("{port}{GOES_WITH}{other}"));
        let why = format!("{port:?} is down whenever {other:?} is; set both in the same change");
        Premise {
            id: both.clone(),
            claim: Claim::Multipath { port: both, up: true, within: None },
            why,
        }
    }

    /// Whether it is such a premise, and these ports break it by being the only ones down.
    pub fn is_broken_by_shuts(&self, down: &BTreeSet<Name>) -> bool {
        let Claim::Multipath { port: both, .. } = &self.claim else { return false };
        both.split_once(GOES_WITH)
            .is_some_and(|(port, other)| down.contains(other) && !down.contains(port))
    }
}

impl Premises {
    /// The ports that this one goes down with.
    pub fn ports_beneath<'a>(&'a self, port: &'a str) -> impl Iterator<Item = Name> {
        let others = self.of_ports.keys().filter_map(|it| it.split_once(GOES_WITH));
        others.filter(move |it| it.0 == port).map(|it| it.1.into())
    }
}
