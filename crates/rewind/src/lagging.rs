//! Finds the steps that can't be put in order, because the sources' lag may be their clocks'.
//!
//! Untimed steps, and those of sources that have measured, are dated by the cluster's time. A
//! [lagging](Timing::Lagging) report that is dated earlier than such a step, and placed later, came
//! before it if the lag is a backlog, and after it if not. Then no state between the two is sure to have
//! existed, for the headers that both touch.

use hopcheck_order::Timing;

use crate::history::Past;
use crate::reach;

pub(crate) struct Lagging<'a> {
    reports: Vec<&'a Past>,
    steps: &'a [Past],
    /// A fault that seems this brief would be passed over, though it may have lasted for the whole lag.
    brief_us: u64,
}

impl<'a> Lagging<'a> {
    pub fn among(steps: &'a [Past], near_us: u64) -> Self {
        let reports = Vec::from_iter(steps.iter().filter(|it| it.stamp.timing == Timing::Lagging));
        Self { reports, steps, brief_us: 2 * near_us }
    }

    /// Whether the step is one of two such, or between them.
    pub fn blurs(&self, own: &Past) -> bool {
        let touches = |it: &Past| reach::overlap(&it.reach, &own.reach);
        let is_by = |a: &Past, b: &Past| a.stamp.at_us <= b.stamp.at_us + self.brief_us;
        let earlier = self.reports.iter().filter(|it| is_by(it, own));
        earlier.filter(|it| touches(it)).map(|it| it.position).max().is_some_and(|last| {
            let later = self.steps.iter().filter(|it| is_by(own, it));
            later.filter(|it| it.position < last).any(touches)
        })
    }
}
