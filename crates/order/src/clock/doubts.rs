//! Whose times can't be compared with the cluster's.
//!
//! A late report and a slow clock look alike. So a source's lateness is believed only if its clock is
//! known to be on the cluster's time: it has been level with that time, or has measured it, or is
//! borne out by most of those that don't measure. Sources that measure bear out nobody else, since
//! they are level with any time that they are told.
//!
//! A new leader may never hear more of a source than its last changes. So the log says which sources
//! measure, and whether all kept one time. If they did, their dates from before the takeover agree.

use super::{Clock, NEVER, Voter};
use crate::TimeBase;

/// A source that measures its offset has done so again within this time.
const REMEASURED_US: u64 = 12_000_000;
/// A source that has found a new leader sends its changes again, and within this time its progress.
const RESENT_US: u64 = 250_000;

impl Clock {
    /// Whether the present may be ahead of most sources' clocks.
    pub fn may_be_fast(&self) -> bool {
        self.are_in_step == Some(false)
    }

    /// The same for a change that isn't measured. While no source is heard, the last word on their
    /// clocks stands, but only for one that has signed off, since any other can yet show its own.
    pub fn may_be_ahead_of(&self, switch: usize, at_us: u64, has_signed_off: bool) -> bool {
        let voter = self.voters.get(switch).copied().unwrap_or_default();
        let was_compared = self.were_in_step || self.was_level && at_us <= self.logged_until_us;
        let is_believed = has_signed_off && was_compared;
        let is_open = self.are_in_step.is_none() && !self.has_any_measured_since(at_us);
        !voter.measures
            && (self.may_be_fast() || is_open && !is_believed && self.is_awaited(&voter))
    }

    /// Whether sources that shared an earlier leader's time with this one are still catching up.
    pub fn may_be_borne_out(&self, switch: usize) -> bool {
        self.may_be_fast() && self.voters.get(switch).is_some_and(|it| it.is_inherited)
    }

    /// Whether the lag after a restart may yet turn out to be a backlog. A source that measures can
    /// catch up by measuring again, so waiting for that would prove nothing.
    pub fn awaits_catch_up(&self) -> bool {
        self.steady_us < self.catching_up_until_us
            && !self.does_any_measure
            && self.are_in_step != Some(true)
    }

    /// Whether the date may be on a time that the cluster once had, ahead of this one or behind it.
    pub fn may_be_on_any_time(&self, switch: usize, at_us: u64) -> bool {
        self.doubted_base(switch, at_us) == Some(TimeBase::Unknown)
    }

    pub fn took_over_us(&self) -> u64 {
        self.took_over_us
    }

    /// Whether a late date is by a clock that nothing bears out, and its first progress report may be on its way.
    pub fn awaits_first_report(&self, switch: usize, at_us: u64) -> bool {
        let is_due =
            |it: &Voter| it.is_in_step.is_none() && Some(self.steady_us) < it.report_due_us;
        self.does_any_measure
            && self.are_unmeasured_in_step.is_none()
            && at_us + self.settings.patience_us() < self.present_us()
            && self.voters.get(switch).is_some_and(is_due)
    }

    pub fn handle_change(&mut self, switch: usize) {
        let due_us = self.steady_us + RESENT_US;
        let voter = self.voter(switch);
        if voter.is_in_step.is_none() {
            let due_us = *voter.report_due_us.get_or_insert(due_us);
            if voter.is_unheard() {
                self.reports_due_us = self.reports_due_us.max(Some(due_us));
            }
        }
    }

    /// Whether a doubt may be about to end, since a source's first progress report is on its way.
    pub fn awaits_report(&self) -> bool {
        Some(self.steady_us) < self.reports_due_us
    }

    /// Whether most sources' clocks agree with the nodes' time, and none is doubted. `None` while that is open.
    pub fn is_level(&self) -> Option<bool> {
        if self.has_doubts() {
            return Some(false);
        }
        let is_level = self.are_in_step? && self.lead_us() <= self.settings.patience_us();
        (!self.awaits_catch_up()).then_some(is_level)
    }

    /// The time that this report keeps, if that may be behind the time of the sources that measure.
    pub fn doubted_base(&self, switch: usize, at_us: u64) -> Option<TimeBase> {
        if !self.has_any_measured_since(at_us) {
            return None;
        }
        let voter = self.voters.get(switch).copied().unwrap_or_default();
        if self.have_remeasured() && !self.doubts(&voter, at_us) {
            return None;
        }
        // A source that has measured this leader's time gives no date from before it took over.
        let is_earlier = voter.is_inherited
            && !self.has_inherited_doubts
            && self.jumped_us.is_none()
            && at_us < self.took_over_us;
        match (is_earlier, voter.measures) {
            // The earlier leader lived to see that date, so nothing on this one's time came before it.
            (true, _) if at_us <= self.logged_until_us => None,
            (true, _) => Some(TimeBase::Earlier),
            (false, true) => Some(TimeBase::Unknown),
            (false, false) => Some(TimeBase::Unmeasured),
        }
    }

    fn has_any_measured_since(&self, at_us: u64) -> bool {
        self.does_any_measure || at_us < self.measured_until_us
    }

    /// Whether any source that is reporting is doubted.
    pub(super) fn has_doubts(&self) -> bool {
        self.does_any_measure && (self.is_any_doubted || !self.have_remeasured())
    }

    pub(super) fn have_remeasured(&self) -> bool {
        self.jumped_us.is_none_or(|it| it + REMEASURED_US <= self.steady_us)
    }

    /// It is unheard, and its changes from before the takeover may still count.
    fn is_awaited(&self, voter: &Voter) -> bool {
        voter.is_unheard() && self.steady_us < self.inherited_us + self.settings.rewind_us
    }

    pub(super) fn count_doubts(&mut self) {
        let most_in_step = |has_say: fn(&&Voter) -> bool| {
            let heard = self.voters.iter().filter(has_say).filter_map(|it| it.is_in_step);
            let margin = heard.map(|is| if is { 1 } else { -1 }).reduce(|a: i64, b| a + b);
            margin.map(|it| it >= 0)
        };
        self.are_in_step = most_in_step(|_| true);
        self.were_in_step = self.are_in_step.unwrap_or(self.were_in_step);
        self.are_unmeasured_in_step = most_in_step(|it| !it.measures);
        let unheard = self.voters.iter().filter(|it| it.is_unheard());
        self.reports_due_us = unheard.filter_map(|it| it.report_due_us).max();
        let mut reporting =
            self.voters.iter().filter(|it| it.is_in_step.is_some() || self.is_awaited(it));
        self.is_any_doubted = reporting.any(|it| self.doubts(it, NEVER - 1));
    }

    fn doubts(&self, voter: &Voter, at_us: u64) -> bool {
        if voter.measures {
            return at_us < voter.level_since_us;
        }
        // The nodes' clocks were set back. If that put them right, so is a clock that doesn't pass them.
        let kept_us = self.nodes.kept_us().saturating_sub_unsigned(self.settings.near_us());
        if kept_us > 0 {
            return voter.latest_vote() <= Some(self.nodes_offset_us().saturating_sub(kept_us));
        }
        let is_borne_out = self.are_unmeasured_in_step.unwrap_or(!voter.is_unheard());
        voter.is_in_step != Some(true) && !is_borne_out
    }
}
