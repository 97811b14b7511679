//! What time it is, and how far the sources have got.
//!
//! The **present** is the nodes' time, which the caller has measured, less the steps that it
//! [hasn't followed](nodes). Delay can only make a clock look slow, so if most sources are ahead of
//! that, the present moves up to them: the **lead**. Sources that measure have no say in the time that
//! they are **told**, or their errors would add up.
//!
//! The time that the sources have **reached** is earlier while nearly all their reports are late.
//! The difference is lag. It may be a backlog or slow clocks, and **it is never explained away**:
//! nothing that sources do, short of stepping back, takes the present down to them.

mod doubts;
mod handover;
mod nodes;

pub use self::handover::HandedTime;
use self::nodes::NodesTime;
use crate::{Progress, Settings};

/// A vote is among the latest for one to two of these.
const EPOCH_US: u64 = 1_000_000;
const COUNT_EVERY_US: u64 = 20_000;
/// Fewer sources than this are late one by one, and hold no time back.
const QUORUM: usize = 3;
/// Delays vary by this much with no backlog.
const JITTER_US: i64 = 20_000;
/// The most by which NTP slews a clock in an epoch.
const SLEW_US: i64 = 500;
/// No backlog stays level with the nodes' clocks for this long. A source that does has been put right.
const LEVEL_EPOCHS: u16 = 600;
const NEVER: u64 = u64::MAX;
const FAR: i64 = 1 << 62;

/// Votes and offsets are times less `steady_us`.
#[derive(Debug)]
pub(crate) struct Clock {
    settings: Settings,
    wall_us: u64,
    /// The wall clock with its backward steps taken out. Waits are measured on this.
    steady_us: u64,
    nodes: NodesTime,
    /// The present, while the sources hold it above the nodes' time.
    lead_offset_us: Option<i64>,
    /// The same by those that don't measure.
    told_offset_us: Option<i64>,
    reached_offset_us: Option<i64>,
    /// The same by the sources that still report, however few.
    reporting_offset_us: Option<i64>,
    /// The present and the told time at the last count, and the steady time at which either last jumped.
    counted_offsets_us: Option<[i64; 2]>,
    jumped_us: Option<u64>,
    jumped_to_us: u64,
    /// Until this steady time, lag may be the backlog of a restart.
    catching_up_until_us: u64,
    /// When this leader took over, by the steady time and by the present.
    inherited_us: u64,
    took_over_us: u64,
    /// How far the log's time had got by then.
    pub logged_until_us: u64,
    voters: Vec<Voter>,
    epoch_began_us: u64,
    counted_us: u64,
    is_count_due: bool,
    /// How many sources there are, heard or not.
    pub sources: usize,
    /// Most of them were reporting at the last count, or there are none.
    pub is_confirmed: bool,
    /// Whether most of those that have been heard are in step. `None` if none has been.
    are_in_step: Option<bool>,
    /// The last that was known of that, to this leader or from the log.
    were_in_step: bool,
    /// They were under the last leader, so up to `logged_until_us` their dates are on the log's time.
    was_level: bool,
    /// `are_in_step` for those that don't measure.
    are_unmeasured_in_step: Option<bool>,
    does_any_measure: bool,
    /// The present when that last held. The changes of such a source outlast it.
    measured_until_us: u64,
    /// The latest `report_due_us` of the sources that are unheard.
    reports_due_us: Option<u64>,
    is_any_doubted: bool,
    /// The last leader's sources may have been on several times.
    has_inherited_doubts: bool,
}

/// A source. Its vote is how far a progress report was ahead on arrival.
#[derive(Clone, Copy, Debug, Default)]
struct Voter {
    /// Its highest vote in this epoch and in the one before.
    latest: [Option<i64>; 2],
    /// What its clock is known to have reached.
    best: Option<i64>,
    measures: bool,
    /// It reported its progress to an earlier leader.
    is_inherited: bool,
    /// For how many epochs in a row it has been level with the nodes.
    level_epochs: u16,
    has_stepped_back: bool,
    has_left: bool,
    /// Whether its clock is known not to be behind the present. `None` until it is heard.
    is_in_step: Option<bool>,
    /// Before this time it may have measured a time that the cluster no longer has.
    level_since_us: u64,
    /// If a change came ahead of its first progress report, the steady time by which that should follow.
    report_due_us: Option<u64>,
}

impl Voter {
    /// It reported to an earlier leader, and nothing shows how its clock stands to this one's.
    fn is_unheard(&self) -> bool {
        self.is_in_step.is_none() && self.level_since_us == NEVER
    }

    fn latest_vote(&self) -> Option<i64> {
        self.latest[0].max(self.latest[1])
    }

    fn handle_vote(&mut self, vote: i64) {
        if std::mem::take(&mut self.has_stepped_back) {
            (self.latest, self.best) = Default::default();
        }
        self.latest[0] = self.latest[0].max(Some(vote));
        self.best = self.best.max(Some(vote));
    }

    fn begin_epoch(&mut self, is_level: impl Fn(i64) -> bool) {
        let last = self.latest[0];
        self.latest = [None, last];
        if self.has_left {
            (self.best, self.is_in_step) = (self.best.min(last), None);
        } else if let Some((best, last)) = self.best.as_mut().zip(last) {
            self.level_epochs = if is_level(last) { self.level_epochs + 1 } else { 0 };
            if self.level_epochs > LEVEL_EPOCHS {
                (*best, self.level_epochs) = (last, 0);
            } else if last + JITTER_US >= *best {
                *best = last.max(*best - SLEW_US);
            }
        }
    }
}

impl Clock {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            wall_us: 0,
            steady_us: 0,
            nodes: NodesTime::default(),
            lead_offset_us: None,
            told_offset_us: None,
            reached_offset_us: None,
            reporting_offset_us: None,
            counted_offsets_us: None,
            jumped_us: None,
            jumped_to_us: 0,
            catching_up_until_us: 0,
            inherited_us: 0,
            took_over_us: 0,
            logged_until_us: 0,
            voters: Vec::new(),
            epoch_began_us: 0,
            counted_us: 0,
            is_count_due: false,
            sources: 0,
            is_confirmed: false,
            are_in_step: None,
            were_in_step: false,
            was_level: false,
            are_unmeasured_in_step: None,
            does_any_measure: false,
            measured_until_us: 0,
            reports_due_us: None,
            is_any_doubted: false,
            has_inherited_doubts: false,
        }
    }

    pub fn handle_wall_time(&mut self, wall_us: u64) {
        self.steady_us += wall_us.saturating_sub(self.wall_us);
        self.wall_us = wall_us;
        if self.is_count_due || self.steady_us >= self.counted_us + COUNT_EVERY_US {
            self.count_votes();
        }
    }

    pub fn handle_nodes_time(&mut self, ahead_us: i64) {
        self.nodes.measured_us = ahead_us.clamp(-FAR, FAR);
        self.count_votes();
    }

    /// Notes a time that the switch has given. One that doesn't measure, and is ahead, shows that the
    /// nodes' clocks were rightly set forward. Only a step can put its reports in order then.
    pub fn handle_claim(&mut self, switch: usize, time_us: u64) {
        if self.nodes.kept_us() < 0
            && time_us > self.present_us() + self.settings.near_us()
            && self.voters.get(switch).is_none_or(|it| !it.measures)
        {
            self.nodes.step();
            self.count_votes();
        }
    }

    /// Notes a progress report that has just arrived, and the time in the switch's last, or 0.
    pub fn handle_report(&mut self, report: &Progress, before_us: u64) {
        let prompt_us = self.present_us().saturating_sub(self.settings.patience_us());
        let have_remeasured = self.have_remeasured();
        let vote = difference(report.time_us, self.steady_us);
        let voter = self.voter(report.switch.index());
        if voter.has_left {
            *voter = Voter::default();
        }
        voter.measures = report.is_measured;
        voter.has_stepped_back |= report.time_us < before_us;
        // A report that repeats itself is held back behind a change, and says nothing of the clock.
        if before_us != 0 && report.time_us > before_us {
            voter.handle_vote(vote);
        }
        let is_first = voter.is_in_step.is_none();
        if is_first && !have_remeasured {
            voter.level_since_us = NEVER;
        }
        let is_level = report.time_us >= prompt_us;
        if is_level {
            voter.level_since_us = voter.level_since_us.min(prompt_us);
        }
        let is_in_step = is_level || voter.measures && voter.level_since_us != NEVER;
        voter.is_in_step = voter.is_in_step.max(Some(is_in_step));
        // A new leader's first steps can't wait for the next count.
        self.is_count_due |= is_first;
    }

    /// A sign-off may be all that a new leader hears of a source. One that is late is no vote against
    /// the time, since no later report could take that back.
    pub fn handle_sign_off(&mut self, report: &Progress) {
        let is_news = |it: &Voter| it.level_since_us == NEVER && !it.measures && !it.has_left;
        if self.voters.get(report.switch.index()).is_some_and(is_news)
            && !report.is_measured
            && report.time_us >= self.present_us().saturating_sub(self.settings.patience_us())
        {
            self.handle_report(report, 0);
        }
    }

    /// The switch is no longer a source. Its vote lapses once its last changes have had their turn.
    pub fn handle_leaving(&mut self, switch: usize) {
        self.voters.get_mut(switch).into_iter().for_each(|it| it.has_left = true);
    }

    pub fn wall_us(&self) -> u64 {
        self.wall_us
    }

    pub fn steady_us(&self) -> u64 {
        self.steady_us
    }

    pub fn present_us(&self) -> u64 {
        self.steady_us.saturating_add_signed(self.present_offset_us())
    }

    /// The present just after its last jump, or 0.
    pub fn jumped_to_us(&self) -> u64 {
        self.jumped_to_us
    }

    pub fn present_at_us(&self, wall_us: u64) -> u64 {
        self.present_us() + wall_us.saturating_sub(self.wall_us)
    }

    /// How far the present is ahead of the nodes' time.
    pub fn lead_us(&self) -> u64 {
        self.present_offset_us().abs_diff(self.nodes_offset_us())
    }

    /// The same for the time that sources are told.
    fn told_lead_us(&self) -> u64 {
        self.told_offset_us.map_or(0, |it| it.saturating_sub(self.nodes_offset_us()).max(0) as u64)
    }

    /// How far the time is kept ahead of the nodes' clocks, since those were set.
    pub fn kept_us(&self) -> i64 {
        self.nodes.kept_us()
    }

    /// How far all but a tenth of the sources are behind the present.
    pub fn lag_us(&self) -> u64 {
        let lag_us = |it: i64| self.present_offset_us().saturating_sub(it).max(0).unsigned_abs();
        self.reached_offset_us.map_or(0, lag_us)
    }

    /// It trails by the rewind window at most, or a prompt change would wait for as long as they lag.
    pub fn reached_us(&self) -> u64 {
        self.present_us().saturating_sub(self.lag_us().min(self.settings.rewind_us))
    }

    /// No wait begins for a later time. Sources that lagged and then fell silent don't hold this back.
    pub fn awaitable_us(&self) -> u64 {
        let reporting_us =
            self.reporting_offset_us.map(|it| self.steady_us.saturating_add_signed(it));
        reporting_us.unwrap_or(0).clamp(self.reached_us(), self.present_us())
    }

    fn nodes_offset_us(&self) -> i64 {
        difference(self.wall_us, self.steady_us).saturating_add(self.nodes.followed_us)
    }

    fn present_offset_us(&self) -> i64 {
        self.nodes_offset_us().max(self.lead_offset_us.unwrap_or(i64::MIN))
    }

    fn voter(&mut self, switch: usize) -> &mut Voter {
        if self.voters.len() <= switch {
            self.voters.resize(switch + 1, Voter::default());
        }
        &mut self.voters[switch]
    }

    fn count_votes(&mut self) {
        let is_source = |it: &&Voter| !it.has_left || it.is_in_step.is_some();
        self.does_any_measure = self.voters.iter().filter(is_source).any(|it| it.measures);
        match self.does_any_measure {
            true => self.nodes.slew(self.counted_us..self.steady_us, &self.settings),
            false => self.nodes.step(),
        }
        (self.counted_us, self.is_count_due) = (self.steady_us, false);
        self.lead_offset_us = self.count_lead(self.lead_offset_us, |_| true);
        self.told_offset_us = self.count_lead(self.told_offset_us, |it| !it.measures);
        self.count_lag();
        self.note_jump();
        self.count_doubts();
        if self.does_any_measure || self.measured_until_us > self.present_us() {
            self.measured_until_us = self.present_us();
        }
        if self.steady_us >= self.epoch_began_us + EPOCH_US {
            self.epoch_began_us = self.steady_us;
            let (nodes, patience_us) = (self.nodes_offset_us(), self.settings.patience_us());
            let is_level = |vote: i64| vote.abs_diff(nodes) <= patience_us;
            self.voters.iter_mut().for_each(|it| it.begin_epoch(is_level));
        }
    }

    fn count_lead(&self, before: Option<i64>, has_say: impl Fn(&&Voter) -> bool) -> Option<i64> {
        let mut best = Vec::from_iter(self.voters.iter().filter(has_say).filter_map(|it| it.best));
        // Most sources, and most of the clocks that are known, where the nodes' is one.
        let most = (self.sources / 2).max(best.len().div_ceil(2)) + 1;
        // Sources that are within the clock error of the time bear it out.
        let nodes = self.nodes_offset_us();
        let time = nodes.max(before.unwrap_or(nodes));
        let agreeing = time..=time.saturating_add_unsigned(self.settings.clock_error_us);
        let offset = highest(&mut best, most)?;
        Some(if agreeing.contains(&offset) { time } else { offset }).filter(|&it| it > nodes)
    }

    /// Silence changes nothing.
    fn count_lag(&mut self) {
        let mut latest = Vec::from_iter(self.voters.iter().filter_map(Voter::latest_vote));
        let reporting = latest.len();
        self.is_confirmed = self.sources == 0 || 2 * reporting > self.sources;
        self.reporting_offset_us = highest(&mut latest, reporting.div_ceil(10).max(1));
        if self.sources < QUORUM {
            self.reached_offset_us = None;
        } else if self.is_confirmed {
            self.reached_offset_us = self.reporting_offset_us;
        }
    }

    /// Once the present has jumped, only the sources that had reached it are known to be in step.
    fn note_jump(&mut self) {
        let present = self.present_offset_us();
        let told = self.nodes_offset_us().saturating_add_unsigned(self.told_lead_us());
        let Some(before) = self.counted_offsets_us.replace([present, told]) else { return };
        let moves_us = [present.abs_diff(before[0]), told.abs_diff(before[1])];
        let [has_present_jumped, has_told_jumped] =
            moves_us.map(|it| it > self.settings.patience_us());
        if has_present_jumped || has_told_jumped {
            (self.jumped_us, self.catching_up_until_us) = (Some(self.steady_us), 0);
        }
        if has_present_jumped {
            self.jumped_to_us = self.present_us();
            let abreast = Some(present.saturating_sub_unsigned(self.settings.patience_us()));
            for voter in self.voters.iter_mut().filter(|it| it.is_in_step.is_some()) {
                voter.is_in_step = Some(voter.best >= abreast);
                if voter.best < abreast {
                    voter.level_since_us = NEVER;
                }
            }
        }
    }
}

/// The highest value that at least `count` of the votes reach.
fn highest(votes: &mut [i64], count: usize) -> Option<i64> {
    let index = votes.len().checked_sub(count)?;
    Some(*votes.select_nth_unstable(index).1)
}

/// `a - b`, kept well inside what an `i64` holds.
pub(crate) fn difference(a: u64, b: u64) -> i64 {
    (i128::from(a) - i128::from(b)).clamp((-FAR).into(), FAR.into()) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_go_on_when_the_wall_clock_steps_back() {
        const NOW: u64 = 1_800_000_000_000_000;
        let mut clock = Clock::new(Settings::default());
        clock.handle_wall_time(NOW);
        clock.handle_wall_time(NOW - 5_000_000);
        clock.handle_wall_time(NOW - 4_000_000);
        assert_eq!(clock.steady_us(), NOW + 1_000_000);
    }
}
