//! A route can break a premise about other destinations. No rewind takes that back, since the route is
//! outside its scope. So once the doubt has ended, its time counts as a gap in the switch's tables.

use hopcheck_engine::Engine;
use hopcheck_model::{Match, Position, Reason, SwitchId};
use hopcheck_order::Stamp;
use hopcheck_order::review::{Found, Gap, Review};
use imbl::{OrdMap, Vector};

use crate::History;

#[derive(Clone, Debug, Default)]
pub(crate) struct FarDoubts {
    since_us: OrdMap<(SwitchId, Match), u64>,
    /// Each with the step that ended it.
    ended: Vector<(Position, Gap)>,
}

impl FarDoubts {
    /// The engine has just applied this step.
    pub fn handle_step(&mut self, engine: &Engine, position: Position, stamp: Option<Stamp>) {
        for &(switch, matching, has_begun) in engine.far_doubts_moved() {
            if has_begun {
                self.since_us.entry((switch, matching)).or_insert(stamp.map_or(0, |it| it.at_us));
            } else {
                let known_us = self.since_us.remove(&(switch, matching)).unwrap_or(0);
                let gap =
                    |it: Stamp| (position, Gap { switch, known_us, until_us: it.latest_us() });
                self.ended.extend(stamp.map(gap).filter(|it| self.ended.back() != Some(it)));
            }
        }
    }

    pub fn trim(&mut self, floor: Position) {
        while self.ended.front().is_some_and(|it| it.0 < floor) {
            self.ended.pop_front();
        }
    }
}

impl History {
    /// Answers a review with those gaps. The leader knows nothing of them, so it is told what they leave unchecked.
    pub(crate) fn with_far_doubts(
        &self,
        review: &Review,
        answer: impl FnOnce(&Review) -> Vec<Found>,
    ) -> Vec<Found> {
        let gaps = Vec::from_iter(self.far_doubts.ended.iter().map(|it| it.1));
        if gaps.is_empty() {
            return answer(review);
        }
        let mut found =
            answer(&Review { gaps: [&review.gaps[..], &gaps].concat(), ..review.clone() });
        for own in &mut found {
            let Some(stamp) = self.get(own.position).map(|it| it.stamp) else { continue };
            own.is_crowded |= (own.judgement.doubt == Some(Reason::Stale)
                || !own.unheard.is_empty())
                && gaps
                    .iter()
                    .any(|it| it.bears_on(stamp.at_us, stamp.latest_us(), review.near_us));
        }
        found
    }
}
