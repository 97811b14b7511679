//! The time up to which changes may be placed.
//!
//! The **watermark** is that time. It moves when every source that had reached it has gone
//! further, or when the others have been waited for long enough. A source below the watermark is
//! stale, and holds nothing up until it is past it again.
//!
//! The wait for a time starts when that time is first heard of, not when a clock says so. After an
//! outage, when every report is old, it therefore starts afresh, and the backlog is still sorted.
//! A crowd of sources that falls behind together is waited for longer: see [`Backlog`](crate::backlog::Backlog).

use hopcheck_model::SwitchId;

use super::{NOT_A_SOURCE, SWEEP_EVERY_US, Sources};

/// To judge a crowd takes a pass over it, so the next look is a microsecond later for each so many of them.
const BEHIND_A_US: u64 = 8;

impl Sources {
    /// A change waits for this time. The wait begins when it is heard of, and no report may bring it.
    pub fn handle_wait(&mut self, time_us: u64) {
        self.latest_heard_us = self.latest_heard_us.max(time_us);
    }

    /// Moves the watermark as far as it may go.
    pub fn advance(&mut self) {
        let steady_us = self.clock.steady_us();
        if steady_us >= self.swept_us + SWEEP_EVERY_US {
            self.swept_us = steady_us;
            self.sweep();
        }
        let mut is_news = self.backlog.handle_time(steady_us);
        let heard_us = self.latest_heard_us.min(self.clock.awaitable_us());
        match self.heard.back_mut() {
            Some(last) if last.1 >= heard_us => {}
            Some(last) if last.0 == steady_us => last.1 = heard_us,
            _ if heard_us > self.target_us => self.heard.push_back((steady_us, heard_us)),
            _ => {}
        }
        while let Some(&(since_us, time_us)) = self.heard.front()
            && since_us + self.settings.patience_us() <= steady_us
            && !self.in_grace()
        {
            self.heard.pop_front();
            self.moved |= time_us > self.target_us;
            self.target_us = self.target_us.max(time_us);
        }
        self.reported_us.set_apart_before(self.target_us);
        if std::mem::take(&mut self.moved) {
            let slowest_us = self.reported_us.first_from(self.target_us);
            self.awaited = slowest_us != NOT_A_SOURCE;
            self.target_us = if self.awaited { slowest_us } else { self.target_us };
            is_news = true;
        }
        if is_news && self.watermark_us < self.target_us && steady_us >= self.next_look_us {
            let behind = self.left_behind();
            self.next_look_us = steady_us + behind.len() as u64 / BEHIND_A_US;
            let limit_us =
                self.backlog.limit_us((self.watermark_us, self.target_us), &behind, self.count);
            self.watermark_us = self.watermark_us.max(limit_us);
        }
    }

    /// Whether nobody is left to wait for before placing a change of this time.
    pub fn is_due(&self, time_us: u64) -> bool {
        time_us <= self.watermark_us || !self.awaited && self.watermark_us >= self.target_us
    }

    /// The earliest time up to which a source has reported, of those that have reached `due_us`.
    /// Unlike the watermark, it counts those that are still catching up.
    pub fn slowest_since_us(&self, due_us: u64) -> u64 {
        self.reported_us.first_from(due_us)
    }

    pub fn watermark_us(&self) -> u64 {
        self.watermark_us
    }

    /// The sources that keep up by progress reports, and that the watermark would pass if it went to its
    /// target. Those that it has only just passed count too, since a crowd falls behind over some time.
    fn left_behind(&self) -> Vec<(usize, u64)> {
        let span =
            self.watermark_us.saturating_sub(2 * self.settings.patience_us())..self.target_us;
        let behind = self.reported_us.within(span);
        behind.filter(|it| self.roster.reports_progress(SwitchId(it.0 as u32))).collect()
    }

    fn in_grace(&self) -> bool {
        self.clock.steady_us() < self.grace_until_us
            && self.reported_us.iter().filter(|&&reported| reported == 0).count() * 10 > self.count
    }
}
