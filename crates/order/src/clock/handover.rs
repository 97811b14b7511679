//! Carries the time from one leader to the next.

use serde::{Deserialize, Serialize};

use super::{Clock, NEVER, Voter};

/// After a restart, sources that were level have this long to get through their backlog.
const CATCH_UP_US: u64 = 30_000_000;

/// What a leader tells the other log nodes of the time. It means nothing without a steady clock
/// that has run ever since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandedTime {
    /// How far the time that sources are told is ahead of the caller's clock. Whoever takes over
    /// measures it against their own.
    pub told_ahead_us: i64,
    /// How much of that is the sources' lead.
    told_lead_us: u64,
    /// The present's lead, if most sources are known to keep up with it.
    lead_us: Option<u64>,
    does_any_measure: bool,
    /// Some sources may be on an earlier time.
    has_doubts: bool,
    /// How much longer the lag may be the backlog of a restart.
    catch_up_us: u64,
}

impl Clock {
    pub fn hand_over(&self) -> HandedTime {
        HandedTime {
            told_ahead_us: self.nodes.followed_us.saturating_add_unsigned(self.told_lead_us()),
            told_lead_us: self.told_lead_us(),
            lead_us: (self.are_in_step == Some(true)).then(|| self.lead_us()),
            does_any_measure: self.does_any_measure,
            has_doubts: self.has_doubts(),
            catch_up_us: self.catching_up_until_us.saturating_sub(self.steady_us),
        }
    }

    /// These sources reported to an earlier leader, whose time may have been another. Each comes with
    /// whether it measures.
    pub fn inherit(&mut self, sources: impl Iterator<Item = (usize, bool)>) {
        (self.inherited_us, self.took_over_us) = (self.steady_us, self.present_us());
        for (switch, measures) in sources {
            *self.voter(switch) =
                Voter { measures, is_inherited: true, level_since_us: NEVER, ..Voter::default() };
        }
    }

    /// Carries on with that leader's time.
    pub fn resume(&mut self, switches: &[usize], handed: HandedTime, was_level: bool) {
        self.was_level = was_level;
        if handed.does_any_measure {
            self.nodes.followed_us = handed.base_ahead_us();
        }
        let moved_us = self.nodes.followed_us.saturating_sub(handed.base_ahead_us());
        self.were_in_step = was_level && moved_us <= self.settings.patience_us().cast_signed();
        let lead_us = handed.lead_us.map(|it| it.cast_signed().saturating_sub(moved_us));
        let is_abreast = |it: &i64| it.saturating_add_unsigned(self.settings.patience_us()) >= 0;
        let best = lead_us.filter(is_abreast).map(|it| self.nodes_offset_us().saturating_add(it));
        for &switch in switches {
            let voter = self.voter(switch);
            voter.best = best;
            if best.is_some() && !handed.has_doubts {
                (voter.is_in_step, voter.level_since_us) = (Some(true), 0);
            }
        }
        self.catching_up_until_us = self.steady_us + handed.catch_up_us;
        self.counted_offsets_us = None;
        self.count_votes();
        (self.took_over_us, self.has_inherited_doubts) = (self.present_us(), handed.has_doubts);
    }

    /// That leader's time is lost. The log tells only whether its sources [were level](Self::is_level).
    pub fn restart(&mut self, was_level: bool) {
        if was_level {
            self.catching_up_until_us = self.steady_us + CATCH_UP_US;
        }
        (self.was_level, self.has_inherited_doubts) = (was_level, !was_level);
        self.count_votes();
    }
}

impl HandedTime {
    /// What counts of it once all log nodes have restarted. That is how an operator ends a time which is
    /// kept apart from their clocks, for sources that measure.
    pub fn over_a_restart(mut self, clock_error_us: u64) -> Option<Self> {
        if self.base_ahead_us().unsigned_abs() <= clock_error_us {
            self.told_ahead_us -= self.base_ahead_us();
        }
        (self.base_ahead_us() == 0 || !self.does_any_measure).then_some(self)
    }

    fn base_ahead_us(&self) -> i64 {
        self.told_ahead_us.saturating_sub_unsigned(self.told_lead_us)
    }
}
