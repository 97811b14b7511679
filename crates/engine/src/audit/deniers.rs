//! Which switches have a filter with a given match.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hopcheck_model::{Action, Filter, Match, Stage, SwitchId};

use super::{Cause, Denier};
use crate::store::Plane;

/// By a hash of the match, so a list may hold too many. A filter that neither permits nor denies has
/// no stage here.
pub(super) struct Deniers(HashMap<u64, Vec<(SwitchId, Option<Stage>)>>);

impl Deniers {
    pub fn new(plane: &Plane) -> Self {
        let mut deniers = Self(HashMap::default());
        for (switch, _) in plane.network().switches() {
            plane.filters(switch).iter().for_each(|filter| deniers.note(switch, filter));
        }
        deniers
    }

    fn note(&mut self, switch: SwitchId, filter: &Filter) {
        if filter.action == Action::Permit {
            return;
        }
        let own = (switch, (filter.action == Action::Deny).then_some(filter.stage));
        let hash = FixedState::default().hash_one(filter.matching);
        self.0.entry(hash).or_default().push(own);
    }

    /// The causes that filters with this match can be, or `None` for one that steers packets.
    pub fn causes(&self, matching: &Match) -> impl Iterator<Item = Option<Cause>> {
        let filters = self.0.get(&FixedState::default().hash_one(matching)).into_iter().flatten();
        filters.map(|&(switch, stage)| Some(Cause::Deny(switch, Denier::at(stage?))))
    }
}
