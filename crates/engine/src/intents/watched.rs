//! One intent, as a shard holds it.

use std::sync::Arc;

use hopcheck_model::{Intent, Match, Must};

use super::places::Picked;
use crate::sets::{Bdd, Set};
use crate::store::{Dest, Plane};
use crate::walk::Class;

/// An intent with its places looked up.
#[derive(Clone)]
pub(super) struct Watched {
    /// Its place among those in the scope.
    pub number: usize,
    pub intent: Intent,
    pub from: Arc<Picked>,
    pub to: Arc<Picked>,
    pub via: Arc<Picked>,
    /// What its match says of the fields other than the VRF and `dst`.
    pub focus: Option<Match>,
}

impl Watched {
    /// Whether one of its exceptions holds a whole prefix, whose routes then never act on its packets.
    pub fn excepts(&self, dest: Dest) -> bool {
        self.intent.except.iter().any(|it| it.covers(&Match::route(dest.vrf, dest.prefix)))
    }

    /// It is then in doubt, and no finding of it is a fault. This reads all interfaces, so ask last.
    pub fn is_of_forged_sources(&self, plane: &Plane) -> bool {
        let network = plane.network();
        self.intent.is_of_forged_sources(network, plane.outdated.declarations(network))
    }

    /// The class's headers that the intent is about.
    pub fn headers(&self, bdd: &mut Bdd, class: &Class) -> Set {
        let matched = class.set_of(bdd, [&self.intent.matching]);
        let matched = match self.intent.must {
            Must::Uplinks => {
                let (plane, Dest { vrf, prefix }) = (class.plane, class.dest);
                let owned = plane.intents.owned.declared.owned_in(plane.network(), (vrf, prefix));
                let owned = class.set_of(bdd, &Vec::from_iter(owned));
                bdd.and(matched, owned)
            }
            _ => matched,
        };
        let excepted = class.set_of(bdd, &self.intent.except);
        bdd.minus(matched, excepted)
    }
}
