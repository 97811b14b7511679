//! What time it is by the switches' clocks.
//!
//! A source's vote is how far its freshest progress report was ahead on arrival. **The time is the
//! caller's until most sources outvote it, and silence changes nothing.**
//!
//! Delay can only make a clock look slow. So a source is held to its best vote, and a majority of
//! those moves the time forward. To move it back takes nine in ten of the latest votes, from most
//! sources. Even that may be a backlog, so the time by the best votes is kept beside it.
//!
//! The cluster's other clocks have one vote together. It never moves the time, but says how far
//! sources can move it back that are too few, or have been heard too briefly, to do so alone.
//!
//! All that is a best guess, since reports that are late by a steady amount look just like slow
//! clocks. **What must not go by old tables makes no guess:** see [`Clock::latest_us`].

/// A vote is among the latest for one to two of these.
const EPOCH_US: u64 = 1_000_000;
const COUNT_EVERY_US: u64 = 20_000;
/// Fewer sources than this can't prove by themselves that the caller's clock is fast.
const QUORUM: usize = 3;
/// A source that reports from behind its best vote for longer than this has a slow clock after all.
const LONGEST_BACKLOG_EPOCHS: u8 = 90;
/// Delays vary by this much with no backlog.
const JITTER_US: i64 = 20_000;
/// A smaller change of the lead isn't stored.
const LEAD_STEP_US: u64 = 5_000;
/// Sources that have been this near the caller's clock bear it out, as do prompt ones.
const ABREAST_US: i64 = 100_000;
/// Sources that have never been nearer than this to the nodes' clocks are not just late.
const LONGEST_DELAY_US: u64 = 600_000_000;
/// Clocks may be this far off after a reboot. It makes no source stale.
const UNSETTLED_US: u64 = 1_000_000;
/// Questions are given up if sources are this far behind, so they are stale, whatever the cause.
pub const LONGEST_STALL_US: u64 = 15_000_000;
const FAR: i64 = 1 << 62;

/// Votes and offsets are times less `steady_us`.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    wall_us: u64,
    /// The wall clock with its backward steps taken out. Waits are measured on this.
    steady_us: u64,
    /// What the sources have put in the place of the wall clock.
    agreed_offset_us: Option<i64>,
    /// What most of them have reached by their best votes.
    reached_offset_us: Option<i64>,
    /// The time by those votes alone. `None` if they bear the wall clock out.
    heard_offset_us: Option<i64>,
    /// The same, with what the other clocks say of a backlog.
    prompt_offset_us: Option<i64>,
    /// Most of them have been within [`LONGEST_DELAY_US`] of the nodes' clocks.
    were_near: bool,
    /// Until then only the other clocks can cast doubt on the wall clock, for the first votes may
    /// come out of a backlog.
    wall_stands_until_us: u64,
    /// A new leader has no best votes, so until then it may have taken over in a backlog.
    inherited_backlog_until_us: u64,
    /// The cluster's other clocks, which no backlog delays.
    others: Voter,
    /// There are such clocks, heard or not.
    has_others: bool,
    /// How far they are ahead of the sources when there is no backlog, as it is now, as the last
    /// leader left it, and as it is stored.
    lead_us: i64,
    inherited_lead_us: i64,
    stored_lead_us: Option<i64>,
    voters: Vec<Voter>,
    epoch_began_us: u64,
    counted_us: u64,
    /// How many sources there are, heard or not.
    pub sources: usize,
    /// How far behind a prompt report may be.
    pub patience_us: u64,
    /// Most of them were reporting at the last count, or there are none.
    pub is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Voter {
    /// Its highest vote in this epoch and in the one before.
    latest: [Option<i64>; 2],
    best: Option<i64>,
    /// In how many epochs it has voted since it last came near `best`.
    epochs_behind: u8,
    /// Since then it has reported an earlier time than before, which no backlog makes it do.
    has_stepped_back: bool,
    has_left: bool,
}

impl Voter {
    fn latest_vote(&self) -> Option<i64> {
        self.latest[0].max(self.latest[1])
    }

    fn handle_vote(&mut self, vote: i64, own: i64) {
        // Reports that overtake each other step back too, but don't land near our own time.
        let near_us = self.best.map_or(0, |it| it.abs_diff(vote) / 4).max(JITTER_US as u64);
        let is_put_right = self.has_stepped_back && vote.abs_diff(own) <= near_us;
        if self.has_left || is_put_right {
            *self = Self::default();
        }
        self.latest[0] = self.latest[0].max(Some(vote));
        if self.best <= Some(vote + JITTER_US) {
            (self.best, self.epochs_behind) = (self.best.max(Some(vote)), 0);
            self.has_stepped_back = false;
        }
    }

    fn begin_epoch(&mut self) {
        self.epochs_behind += u8::from(self.latest[0].is_some());
        self.latest = [None, self.latest[0]];
        if self.epochs_behind > LONGEST_BACKLOG_EPOCHS || self.has_left {
            (self.best, self.epochs_behind) = (self.latest[1], 0);
        }
    }
}

impl Clock {
    pub fn handle_wall_time(&mut self, wall_us: u64) {
        self.steady_us += wall_us.saturating_sub(self.wall_us);
        self.wall_us = wall_us;
        if self.steady_us >= self.counted_us + COUNT_EVERY_US {
            self.counted_us = self.steady_us;
            self.count_votes();
        }
    }

    /// The sources have reported to another leader until now.
    pub fn handle_takeover(&mut self) {
        let longest_us = u64::from(LONGEST_BACKLOG_EPOCHS) * EPOCH_US;
        self.inherited_backlog_until_us = self.steady_us + longest_us;
    }

    /// With none stored, sources that are behind are taken to be in a backlog.
    pub fn resume_lead(&mut self, lead_us: Option<i64>) {
        (self.lead_us, self.stored_lead_us) = (lead_us.unwrap_or(0), lead_us);
        self.inherited_lead_us = self.lead_us;
    }

    pub fn poll_lead(&mut self) -> Option<i64> {
        let is_stored =
            self.stored_lead_us.is_some_and(|it| it.abs_diff(self.lead_us) < LEAD_STEP_US);
        (!is_stored && self.sources > 0).then(|| *self.stored_lead_us.insert(self.lead_us))
    }

    /// Notes a progress report that has just arrived, and the time in the switch's last, or 0.
    pub fn handle_report(&mut self, switch: usize, time_us: u64, before_us: u64) {
        if self.voters.len() <= switch {
            self.voters.resize(switch + 1, Voter::default());
        }
        let voter = &mut self.voters[switch];
        voter.has_stepped_back |= time_us < before_us;
        // A report that repeats itself is held back behind a change, and says nothing of the clock.
        if before_us != 0 && time_us > before_us {
            let [vote, own] = [time_us, self.wall_us].map(|it| difference(it, self.steady_us));
            voter.handle_vote(vote, own);
        }
    }

    pub fn handle_other_clocks(&mut self, ahead_us: Option<i64>) {
        let own = self.own_offset_us();
        ahead_us.inspect(|&it| self.others.handle_vote(own + it.clamp(-FAR, FAR), own));
        self.has_others = true;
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

    /// The best estimate of what a switch with a right clock shows now.
    pub fn now_us(&self) -> u64 {
        self.time_us(self.agreed_offset_us)
    }

    /// Likewise, if it is a backlog that has lately made them look behind.
    pub fn prompt_us(&self) -> u64 {
        self.time_us(self.prompt_offset_us).max(self.now_us())
    }

    /// The latest that it may be, if every report that this leader has heard was late. To wait for
    /// it costs no more than the nodes' clocks are fast.
    pub fn latest_us(&self) -> u64 {
        let prompt_us = self.prompt_us();
        let nodes_us = self.time_us(Some(self.nodes_offset_us())).min(self.wall_us);
        let may_be_late = self.were_near || nodes_us <= prompt_us + LONGEST_DELAY_US;
        let inherited_us = self.inherited_offset_us().map_or(0, |it| self.time_us(Some(it)));
        prompt_us.max(inherited_us).max(if may_be_late { nodes_us } else { 0 })
    }

    /// The time behind which sources are called stale. A lag that they have had from the start may
    /// be the nodes' fault, so it counts only if it is large.
    pub fn stale_behind_us(&self) -> u64 {
        let heard_us = self.time_us(self.heard_offset_us).max(self.now_us());
        let doubts = [(self.latest_us(), LONGEST_STALL_US), (self.prompt_us(), UNSETTLED_US)];
        doubts
            .into_iter()
            .find(|(it, most_us)| *it > heard_us + most_us)
            .map_or(heard_us, |it| it.0)
    }

    fn own_offset_us(&self) -> i64 {
        difference(self.wall_us, self.steady_us)
    }

    /// The other clocks. Only delay is ruled out by their best vote, so that one which is fast counts
    /// no longer than it has the say.
    fn nodes_offset_us(&self) -> i64 {
        let own = self.own_offset_us();
        self.others.best.map(|it| it.min(own)).max(self.others.latest_vote()).unwrap_or(own)
    }

    fn may_have_inherited_a_backlog(&self) -> bool {
        self.steady_us < self.inherited_backlog_until_us
    }

    /// The last leader's time, if ours is behind it. Sources that bear ours out show that the nodes'
    /// clocks have been put right since, or that the others are fast.
    fn inherited_offset_us(&self) -> Option<i64> {
        let own = self.own_offset_us();
        let earliest = (own - ABREAST_US).min(own.saturating_sub_unsigned(self.patience_us));
        let abreast = earliest..=own + ABREAST_US;
        let is_borne_out = self.reached_offset_us.is_some_and(|it| abreast.contains(&it));
        let offset_us = self.nodes_offset_us().saturating_sub(self.inherited_lead_us);
        (self.may_have_inherited_a_backlog() && !is_borne_out && offset_us > own + JITTER_US)
            .then_some(offset_us)
    }

    fn time_us(&self, offset_us: Option<i64>) -> u64 {
        offset_us.map_or(self.wall_us, |it| self.steady_us.saturating_add_signed(it))
    }

    fn count_votes(&mut self) {
        let mut best = Vec::from_iter(self.voters.iter().filter_map(|it| it.best));
        let mut latest = Vec::from_iter(self.voters.iter().filter_map(Voter::latest_vote));
        let others_latest = self.others.latest_vote();
        if self.steady_us >= self.epoch_began_us + EPOCH_US {
            self.epoch_began_us = self.steady_us;
            self.voters.iter_mut().chain([&mut self.others]).for_each(Voter::begin_epoch);
        }
        let own = self.own_offset_us();
        let (sources, voters, reporting) = (self.sources.max(best.len()), best.len(), latest.len());
        self.is_confirmed = self.sources == 0 || 2 * reporting > sources;
        // What most sources have reached, and also most clocks that are known, our own among them.
        let most = highest(&mut best, sources / 2 + 1);
        let ahead = most.min(highest(&mut best, voters.div_ceil(2) + 1)).filter(|&it| it > own);
        let is_behind = |&it: &i64| it + JITTER_US < own;
        let proven = |it: i64| match sources >= QUORUM {
            true => Some(it),
            false => others_latest.map(|others| others.max(it)).filter(is_behind),
        };
        let behind = match 2 * reporting > sources {
            true => highest(&mut latest, reporting.div_ceil(10)).and_then(proven),
            false => self.agreed_offset_us.filter(|_| voters > 0),
        };
        self.agreed_offset_us = behind.filter(|&it| it < ahead.unwrap_or(own)).or(ahead);
        self.reached_offset_us = most;
        self.heard_offset_us = ahead.or(most.or(self.agreed_offset_us).filter(is_behind));
        self.allow_for_a_backlog();
    }

    /// Even the best votes may have come out of one. So for a while the time goes back no further
    /// than the other clocks, less their lead. After that, the lead is whatever is left.
    fn allow_for_a_backlog(&mut self) {
        let (own, nodes) = (self.own_offset_us(), self.nodes_offset_us());
        if self.agreed_offset_us.is_none_or(|it| it + JITTER_US >= own) {
            self.wall_stands_until_us = self.steady_us + 2 * EPOCH_US;
        }
        let is_heir = self.has_others && self.may_have_inherited_a_backlog();
        let lead_us = match is_heir {
            true => Some(self.inherited_lead_us),
            false => (self.steady_us < self.wall_stands_until_us).then_some(self.lead_us),
        };
        let least = lead_us.map_or(i64::MIN, |it| nodes.saturating_sub(it));
        self.prompt_offset_us = match self.heard_offset_us {
            Some(heard) if heard < own => Some(heard.max(least)).filter(|it| it + JITTER_US < own),
            heard => heard,
        };
        let Some(reached) = self.reached_offset_us else { return };
        self.prompt_offset_us = self.prompt_offset_us.max(self.inherited_offset_us());
        self.were_near |= nodes.min(own).saturating_sub(reached) <= LONGEST_DELAY_US as i64;
        if self.is_confirmed && self.others.best.is_some() {
            let lead_us = nodes.saturating_sub(self.prompt_offset_us.unwrap_or(own));
            self.lead_us = if is_heir { lead_us.min(self.inherited_lead_us) } else { lead_us };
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

    const NOW: u64 = 1_800_000_000_000_000;
    const HOUR: i64 = 3_600_000_000;

    fn offset_after(votes: &[i64]) -> i64 {
        let mut clock = Clock::default();
        clock.handle_wall_time(NOW);
        for (switch, &vote) in votes.iter().enumerate() {
            clock.handle_report(switch, NOW.saturating_add_signed(vote), 1);
        }
        clock.handle_wall_time(NOW + COUNT_EVERY_US);
        difference(clock.now_us(), NOW + COUNT_EVERY_US)
    }

    #[test]
    fn a_wrong_minority_does_not_move_the_time() {
        assert_eq!(offset_after(&[HOUR]), 0);
        assert_eq!(offset_after(&[-HOUR]), 0);
        assert_eq!(offset_after(&[HOUR, 0, 0, -24 * HOUR]), 0);
    }

    #[test]
    fn a_majority_on_slow_connections_does_not_move_the_time() {
        assert_eq!(offset_after(&[-500_000, -500_000, -500_000, -500_000, 0]), 0);
    }

    #[test]
    fn the_switches_outvote_a_wrong_clock_of_our_own() {
        assert_eq!(offset_after(&[HOUR; 3]), HOUR);
        assert_eq!(offset_after(&[-HOUR; 3]), -HOUR);
    }

    #[test]
    fn clocks_that_are_put_right_leave_no_trace() {
        let (mut clock, mut before_us) = (Clock { sources: 5, ..Clock::default() }, 0);
        for wall_us in (NOW..NOW + 6 * EPOCH_US).step_by(COUNT_EVERY_US as usize) {
            let time_us = wall_us + if wall_us < NOW + 3 * EPOCH_US { 8 * EPOCH_US } else { 0 };
            clock.handle_wall_time(wall_us);
            (0..5).for_each(|switch| clock.handle_report(switch, time_us, before_us));
            before_us = time_us;
        }
        assert_eq!((clock.now_us(), clock.prompt_us()), (before_us, before_us));
    }

    #[test]
    fn waits_go_on_when_the_wall_clock_steps_back() {
        let mut clock = Clock::default();
        clock.handle_wall_time(NOW);
        clock.handle_wall_time(NOW - 5_000_000);
        clock.handle_wall_time(NOW - 4_000_000);
        assert_eq!(clock.steady_us(), NOW + 1_000_000);
    }
}
