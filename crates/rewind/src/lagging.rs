//! Finds the steps that can't be put in order, because the sources' lag may be their clocks'.
//!
//! An untimed step is dated by the cluster's time. A [lagging](Timing::Lagging) report that is dated
//! earlier and placed later came before it if the lag is a backlog, and after it if not. Then no state
//! between the two is sure to have existed, for the headers that both touch.

use hopcheck_order::Timing;

use crate::history::Past;
use crate::reach;

pub(crate) struct Lagging<'a> {
    reports: Vec<&'a Past>,
    untimed: Vec<&'a Past>,
}

impl<'a> Lagging<'a> {
    pub fn among(steps: &'a [Past]) -> Self {
        let reports = Vec::from_iter(steps.iter().filter(|it| it.stamp.timing == Timing::Lagging));
        let untimed = steps.iter().filter(|it| !reports.is_empty() && !it.stamp.is_timed());
        Self { untimed: untimed.collect(), reports }
    }

    /// Whether the step is one of two such, or between them.
    pub fn blurs(&self, own: &Past) -> bool {
        let touches = |it: &&&Past| reach::overlap(&it.reach, &own.reach);
        let later = self.untimed.iter().filter(|it| it.stamp.at_us >= own.stamp.at_us);
        later.filter(touches).map(|it| it.position).min().is_some_and(|first| {
            let earlier = self.reports.iter().filter(|it| it.stamp.at_us <= own.stamp.at_us);
            earlier.filter(|it| it.position > first).any(|it| touches(&it))
        })
    }
}
