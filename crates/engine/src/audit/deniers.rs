//! Which switches have a filter with a given match.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hopcheck_model::{Action, Match, Stage, SwitchId};

use super::{Cause, Denier};
use crate::store::{Plane, Side};

/// By a hash of the match, so a list may hold too many. A filter that neither permits nor denies has
/// no stage here.
pub(super) struct Deniers(HashMap<u64, Vec<(SwitchId, Option<Stage>)>>);

impl Deniers {
    pub fn new(plane: &Plane) -> Self {
        let (view, mut deniers) = (plane.view(Side::After), HashMap::<u64, Vec<_>>::default());
        for (switch, _) in view.network.switches() {
            for filter in view
                .config(switch)
                .acls()
                .flat_map(|acl| &acl.filters)
                .filter(|filter| filter.action != Action::Permit)
            {
                let stage = (filter.action == Action::Deny).then_some(filter.stage);
                deniers
                    .entry(FixedState::default().hash_one(filter.matching))
                    .or_default()
                    .push((switch, stage));
            }
        }
        Self(deniers)
    }

    /// The causes that filters with this match can be, or `None` for one that steers packets.
    pub fn causes(&self, matching: &Match) -> impl Iterator<Item = Option<Cause>> {
        let filters = self.0.get(&FixedState::default().hash_one(matching)).into_iter().flatten();
        filters.map(|&(switch, stage)| Some(Cause::Deny(switch, Denier::at(stage?))))
    }
}
