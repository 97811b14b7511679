//! The outcomes of the ends of paths.

use hopcheck_model::{End, SwitchId};

use super::marks::Mark;
use super::outcome::{Outcome, OutcomeId};
use super::{Detail, Sketch, Sketcher};
use crate::audit::{Cause, Denier};
use crate::sets::Set;
use crate::store::Side;

impl Sketch<'_> {
    pub(super) fn ending(&mut self, switch: SwitchId, end: End) -> OutcomeId {
        match end {
            End::Delivered => return self.delivered,
            End::Denied => return self.denial(switch, Denier::Route),
            End::Discard if self.unwanted => return OutcomeId::NOTHING,
            _ => {}
        }
        let mut outcome = Outcome::default();
        let (at, dead_end) = if self.surveyed.is_some() {
            let route = self
                .class
                .route(Side::After, switch)
                .filter(|_| end == End::Discard && !self.by_filter);
            let mark = self.mark(Mark::Cause(Cause::Loss(
                switch,
                end,
                route.map(|(_, level)| level.dest),
            )));
            (mark, mark)
        } else {
            // A finding names the switch, but not how it loses the packet.
            (
                self.mark(Mark::Cause(Cause::Loss(switch, End::Discard, None))),
                self.mark(Mark::DeadEnd),
            )
        };
        outcome.stuck = if end == End::Discard { Set::NONE } else { dead_end };
        if !self.unwanted {
            (outcome.causes, outcome.fate.lost) = (at, Set::ALL);
        }
        self.sketcher.outcomes.intern(outcome)
    }

    /// Only a survey of one class tells denies apart. They would keep a sketch from standing for
    /// any class that takes fewer of its ways.
    #[inline]
    pub(super) fn denial(&mut self, switch: SwitchId, denier: Denier) -> OutcomeId {
        if self.surveyed.is_none() || self.detail != Detail::OwnClass || self.unwanted {
            return self.denied;
        }
        let causes = self.mark(Mark::Cause(Cause::Deny(switch, denier)));
        self.sketcher
            .outcomes
            .intern(Outcome { causes, ..*self.sketcher.outcomes.get(OutcomeId::DENIED) })
    }

    fn mark(&mut self, mark: Mark) -> Set {
        let Sketcher { marks, outcomes, .. } = &mut *self.sketcher;
        marks.set(&mut outcomes.bdd, &mark)
    }
}
