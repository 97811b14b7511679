//! Judges and audits the declared intents.
//!
//! | module | job |
//! |---|---|
//! | `watched`, `set` | the intents that bear on the shard, indexed by prefix |
//! | `owned` | the built-in ones, and which of them could be broken at all |
//! | `places` | which switches and ports an intent's patterns pick |
//! | `paths` | what the paths from each vertex of a class mean to one intent |
//! | `findings` | an intent's findings in one class, standing or new |
//! | `spread` | the same for `spread`, which looks at one hop only |
//! | `header` | the same for one header, with counts of entries |
//! | `listed` | all of them by name, to be followed from one state to the next |
//! | `range`, `ranges` | where an intent's packets may go at all, kept from step to step |
//! | `sift` | how much of an intent a step has to look at |
//! | `search` | which intents and classes a step has to look at |
//! | `standing` | the same for an audit |
//! | `blind` | what a step could break if a blind switch had other tables |

mod blind;
mod findings;
mod header;
mod listed;
mod owned;
mod paths;
mod places;
mod range;
mod ranges;
mod search;
mod set;
mod sift;
mod spread;
mod standing;
mod watched;

use hopcheck_model::Step;

pub(crate) use blind::broken_for_blind;
pub(crate) use header::{blast, faults_of};
pub(crate) use listed::{Breach, Breaches};
pub(crate) use search::{judge, surely_broken};
pub(crate) use set::Intents;
pub(crate) use standing::{audit, cause_of};

use self::owned::OwnedSubnets;
use crate::store::{Plane, Side};
use crate::walk::{EcmpSets, Walker};
use crate::{Audit, Engine};

impl Engine {
    /// The part of an audit that is about intents.
    pub fn audit_intents(&mut self) -> Audit {
        let mut found = Audit::default();
        self.between_steps(|plane, walker| audit(plane, walker, None, &mut found));
        found
    }
}

/// Call it once loading has ended.
pub(crate) fn begin(plane: &mut Plane) {
    with_owned(plane, OwnedSubnets::begin);
}

#[inline]
fn with_owned(plane: &mut Plane, act: impl FnOnce(&mut OwnedSubnets, &Plane)) {
    if let Some(mut owned) = plane.intents.owned.take_if_used() {
        act(&mut owned, plane);
        plane.intents.owned = owned;
    }
}

/// Call it once a step is open.
pub(crate) fn open(plane: &mut Plane, ecmp_sets: &mut EcmpSets) {
    with_owned(plane, OwnedSubnets::open);
    if plane.intents.declared.is_empty() {
        return;
    }
    let mut ranges = std::mem::take(&mut plane.intents.ranges);
    // Places are patterns, so they follow the edits. Another VRF may bring other intents into scope.
    if plane.is_edited() {
        plane.intents = Intents::new(plane, plane.intents.declared.clone());
        let vrfs = |side| plane.view(side).network.vrfs();
        if !vrfs(Side::Before).eq(vrfs(Side::After)) {
            ranges = Default::default();
            plane.intents.vrfs_differ = true;
        }
    }
    ranges.follow(plane, ecmp_sets);
    plane.intents.ranges = ranges;
}

/// Call it once a step is closed: its own intents take effect after it has been judged.
pub(crate) fn close(plane: &mut Plane, walker: &mut Walker, step: &Step) {
    with_owned(plane, |it, plane| it.close(plane, !step.edits.is_empty()));
    if step.intents.is_some() || plane.intents.vrfs_differ {
        let declared = step.intents.as_ref().unwrap_or(&plane.intents.declared);
        plane.intents = Intents::new(plane, declared.clone());
    }
    if !plane.intents.watched.is_empty() {
        let mut ranges = std::mem::take(&mut plane.intents.ranges);
        walker.hits.intent_range_hops += ranges.renew(plane, &mut walker.ecmp_sets);
        plane.intents.ranges = ranges;
    }
}
