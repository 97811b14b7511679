//! Finds the steps that can't be put in order, because the sources' lag may be their clocks'.
//!
//! Untimed steps, and those of sources that have measured, are dated by the cluster's time. A
//! [lagging](hopcheck_order::Stamp::is_lagging) report that is dated earlier than such a step, and placed later, came
//! before it if the lag is a backlog, and after it if not. Then no state between the two is sure to have
//! existed, for the headers that both touch. The same goes for a stalled report on another time that is
//! dated before a doubted one's arrival, though it is placed after it. Lagging reports on one time keep
//! the order of their dates, whichever was placed first.

use hopcheck_engine::Doubt;
use hopcheck_order::Timing;
use hopcheck_order::review::Review;

use crate::doubts::{follows, touched_by};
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
        let reports = Vec::from_iter(steps.iter().filter(|it| it.stamp.is_lagging()));
        Self { reports, steps, brief_us: 2 * near_us }
    }

    /// Whether the step is one of two such, or between them.
    pub fn blurs(&self, own: &Past) -> bool {
        self.is_amid_overtaking(own) || !self.unordered_with(own).is_empty()
    }

    /// The reports on other times that touch the step's headers, and may have come on either side of it.
    pub fn unordered_with(&self, own: &Past) -> Vec<&'a Past> {
        let is_one = |it: &&Past| {
            are_unordered(own, it, self.brief_us) && reach::overlap(&it.reach, &own.reach)
        };
        match own.stamp.is_doubted() {
            true => self.steps.iter().filter(is_one).collect(),
            false => self.reports.iter().copied().filter(is_one).collect(),
        }
    }

    fn is_amid_overtaking(&self, own: &Past) -> bool {
        let touches = |it: &Past| reach::overlap(&it.reach, &own.reach);
        let is_by = |a: &Past, b: &Past| a.stamp.at_us <= b.stamp.span_end_us() + self.brief_us;
        // Of the earlier reports on each time, the one that was placed last.
        let mut lasts: Vec<&Past> = Vec::new();
        for &report in self.reports.iter().filter(|it| is_by(it, own) && touches(it)) {
            match lasts.iter_mut().find(|it| it.stamp.timing == report.stamp.timing) {
                Some(last) if last.position < report.position => *last = report,
                Some(_) => {}
                None => lasts.push(report),
            }
        }
        lasts.into_iter().any(|last| {
            let is_on_its_time =
                |it: &Past| it.stamp.is_lagging() && last.stamp.shares_time_with(&it.stamp);
            let later = self.steps.iter().filter(|it| is_by(own, it));
            later.filter(|it| it.position < last.position && !is_on_its_time(it)).any(touches)
        })
    }
}

/// All that may have been otherwise just after a step, however far each lagging clock is behind. `None` if
/// that may be the topology or the intents.
pub(crate) fn doubts_about(own: &Past, steps: &[Past], review: &Review) -> Option<Vec<Doubt>> {
    // An untimed step is dated early, and a guessed one late, by up to the blur.
    let span_us = |it: &Past| {
        let last_us =
            if it.stamp.is_lagging() { it.stamp.as_of_us() } else { it.stamp.span_end_us() };
        it.stamp.at_us.saturating_sub(review.blur_us)..last_us + review.blur_us + review.near_us
    };
    let (own_us, mut doubts) = (span_us(own), Vec::new());
    for other in
        steps.iter().filter(|it| it.position <= review.through && it.position != own.position)
    {
        let is_unordered = match own.stamp.timing == other.stamp.timing
            && own.stamp.timing != Timing::Guessed
            && !own.stamp.has_span()
            && own.stamp.shares_time_with(&other.stamp)
        {
            true => own.stamp.at_us.abs_diff(other.stamp.at_us) <= review.near_us,
            false => span_us(other).start < own_us.end && own_us.start < span_us(other).end,
        };
        if is_unordered && !follows(&own.step, &other.step) && !follows(&other.step, &own.step) {
            (!reach::is_global(&other.step)).then_some(())?;
            doubts.extend(touched_by(other));
        }
    }
    // A gap is dated by its source's clock, which may be behind by any lag.
    let lag_us = steps.iter().filter(|it| it.stamp.is_lagging()).map(|it| it.stamp.behind_us).max();
    let unknown = review.unknown_in(own_us.start.saturating_sub(lag_us.unwrap_or(0))..own_us.end);
    doubts.extend(unknown.map(|it| Doubt::all_of(it.0)));
    Some(doubts)
}

/// Whether two switches' reports are on different times, and each may have been installed within `margin_us` of the other.
pub(crate) fn are_unordered(a: &Past, b: &Past, margin_us: u64) -> bool {
    let may_follow = |later: &Past, earlier: &Past| {
        later.stamp.is_timed() && earlier.stamp.at_us <= later.stamp.latest_us() + margin_us
    };
    let switch = |it: &Past| it.step.changes.first().map(|it| it.switch);
    !a.stamp.shares_time_with(&b.stamp)
        && may_follow(a, b)
        && may_follow(b, a)
        && switch(a) != switch(b)
}
