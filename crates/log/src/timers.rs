//! When a follower campaigns, and when a leader gives up. Time is passed in.
//!
//! The election timeout is short, for a quick failover. Three things stretch it, so that it causes no
//! storm of elections: this node's own timers firing late, which means that the machine is too
//! busy to tell a dead peer from a slow one; elections that end with no working leader, as
//! when a sync takes longer than the timeout; and leaders that keep being given up though they run.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::raft::NodeId;

/// How long a late tick is remembered.
const MEMORY: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 5;
/// How many syncs come one after another, from a campaign to the new leader's first commit.
const SYNCS_OF_AN_ELECTION: u32 = 5;
const MOST_STRETCH: Duration = Duration::from_secs(2);
/// A pause or a cut is a false alarm too, and a few of those are no overload.
const FREE_FALSE_ALARMS: u32 = 2;
/// A false alarm is forgotten after this long in which a shorter timeout would have done well.
const CALM: Duration = Duration::from_secs(5);

/// What a leader should do, by how long it has not heard from a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    InOffice,
    /// It sends nothing. Peers that hear it, but can't be heard, are then free to elect another.
    Muted,
    /// It sends again, in case they haven't.
    Probing,
}

/// What a node knows of its leader, or as the leader, of its quorum.
#[derive(Clone, Copy)]
pub(crate) struct Contact {
    pub heard_at: Option<Instant>,
    /// Whether it is in office, or follows a leader that isn't silent.
    pub is_led: bool,
    /// Whether the leader's link has closed, as when its process has ended.
    pub is_leader_gone: bool,
}

/// Silences that cost a leader its office although it ran. Each new leader begins with much work,
/// so under overload one such loss brings about the next.
struct FalseAlarms {
    count: u32,
    calm_since: Instant,
    /// The term of the last leader that worked, and the silence at its last tick.
    last: Option<(u64, Duration)>,
    has_lapsed: bool,
    is_leader_gone: bool,
}

pub(crate) struct Timers {
    id: NodeId,
    timeout: Duration,
    ticked_at: Instant,
    late_ticks: VecDeque<(Instant, Duration)>,
    /// After a stall, what peers sent meanwhile has to be read before their silence means anything.
    /// This has when each such stall began, and for how much longer the node must run to read that.
    unread: VecDeque<(Instant, Duration)>,
    term: u64,
    term_began_at: Instant,
    /// The terms begun since a leader last got an entry committed.
    fruitless_terms: u32,
    false_alarms: FalseAlarms,
    campaigned_at: Instant,
    slow_sync: Duration,
}

impl Timers {
    pub fn new(id: NodeId, timeout: Duration, now: Instant) -> Self {
        Self {
            id,
            timeout,
            ticked_at: now,
            late_ticks: VecDeque::new(),
            unread: VecDeque::new(),
            term: 0,
            term_began_at: now,
            fruitless_terms: 0,
            false_alarms: FalseAlarms {
                count: 0,
                calm_since: now,
                last: None,
                has_lapsed: false,
                is_leader_gone: false,
            },
            campaigned_at: now,
            slow_sync: Duration::ZERO,
        }
    }

    /// The longest that may pass between two calls of [`Self::handle_tick`].
    pub fn tick(&self) -> Duration {
        self.timeout / 12
    }

    pub fn handle_tick(&mut self, now: Instant, term: u64, has_committed_in_term: bool) {
        let late = (now - self.ticked_at).saturating_sub(self.tick());
        let ran = now - self.ticked_at - late;
        self.unread.iter_mut().for_each(|(_, left)| *left = left.saturating_sub(ran));
        self.unread.retain(|(_, left)| !left.is_zero());
        if late > self.tick() {
            self.late_ticks.push_back((now, late));
            self.unread.push_back((self.ticked_at, late.min(self.timeout / 2)));
        }
        self.ticked_at = now;
        while self.late_ticks.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        if term != self.term {
            (self.term, self.term_began_at) = (term, now);
            self.fruitless_terms += 1;
        }
        if has_committed_in_term {
            self.fruitless_terms = 0;
        }
    }

    /// An alarm counts only once a leader works again, so it slows no election that it has begun.
    pub fn handle_contact(&mut self, Contact { heard_at, is_led, is_leader_gone }: Contact) {
        let (now, silence, patience) = (self.ticked_at, self.silence(heard_at), self.patience());
        let (works, alarms) = (is_led && self.fruitless_terms == 0, &mut self.false_alarms);
        alarms.is_leader_gone = is_leader_gone;
        if is_leader_gone {
            alarms.last = None;
        }
        if !works || silence > patience / 4 {
            alarms.calm_since = now;
        } else if now - alarms.calm_since > CALM {
            (alarms.count, alarms.calm_since) = (alarms.count.saturating_sub(1), now);
        }
        alarms.has_lapsed |= !works;
        if works
            && let (has_lapsed, last) =
                (std::mem::take(&mut alarms.has_lapsed), alarms.last.replace((self.term, silence)))
            && let Some((term, silence)) = last
            // A handover follows no silence.
            && (has_lapsed || term != self.term) && silence > self.timeout / 2
        {
            alarms.count = (alarms.count + 1).min(FREE_FALSE_ALARMS + MOST_DOUBLINGS);
            if alarms.count > FREE_FALSE_ALARMS {
                let ms = self.patience().as_millis() as u64;
                tracing::warn!(
                    ms,
                    "log nodes keep hearing each other late, so elections wait longer"
                );
            }
        }
    }

    pub fn handle_slow_syncs(&mut self, usual: Duration) {
        self.slow_sync = usual;
    }

    /// How long a silence is put up with. The worst stall is left out: one pause is not a load.
    pub fn patience(&self) -> Duration {
        let mut lates: Vec<_> = self.late_ticks.iter().map(|(_, late)| *late).collect();
        lates.sort_unstable();
        let stretch = lates.iter().rev().nth(1).map_or(Duration::ZERO, |late| 3 * *late);
        let doublings = self.fruitless_terms.saturating_sub(1).min(MOST_DOUBLINGS);
        let syncs = if doublings > 0 { SYNCS_OF_AN_ELECTION } else { 0 };
        let FalseAlarms { count, is_leader_gone, .. } = self.false_alarms;
        let doubts = if is_leader_gone { 0 } else { count.saturating_sub(FREE_FALSE_ALARMS) };
        self.timeout * (1 << doublings.max(doubts))
            + syncs * self.slow_sync
            + stretch.min(MOST_STRETCH)
    }

    fn silence(&self, heard_at: Option<Instant>) -> Duration {
        let read_until = self.unread.front().map_or(self.ticked_at, |(began_at, _)| *began_at);
        read_until - heard_at.map_or(self.term_began_at, |at| at.max(self.term_began_at))
    }

    pub fn is_leader_silent(&self, heard_at: Option<Instant>) -> bool {
        self.silence(heard_at) > self.patience()
    }

    /// Whether a follower should ask for pre-votes now. Nodes take turns by a hash of the term.
    pub fn poll_campaign(&mut self, leader_heard_at: Option<Instant>) -> bool {
        let turn = xxhash_rust::xxh3::xxh3_64_with_seed(&self.id.to_le_bytes(), self.term) % 256;
        let stagger = self.timeout / 4 * turn as u32 / 256;
        let is_due = self.is_leader_silent(leader_heard_at.map(|at| at + stagger))
            && self.ticked_at - self.campaigned_at >= self.patience() / 4;
        if is_due {
            self.campaigned_at = self.ticked_at;
        }
        is_due
    }

    pub fn standing(&self, quorum_heard_at: Option<Instant>) -> Standing {
        let patience = self.patience();
        let overdue = self.silence(quorum_heard_at).checked_sub(patience * 3 / 2);
        match overdue {
            None => Standing::InOffice,
            Some(overdue) if overdue.as_micros() / patience.as_micros() % 4 < 2 => Standing::Muted,
            Some(_) => Standing::Probing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Ticks after each of `gaps`, then on time, and says how long after the gaps it campaigns.
    fn campaign_after(gaps: &[u64]) -> Duration {
        let mut now = Instant::now();
        let mut timers = Timers::new(1, ms(120), now);
        for gap in gaps {
            now += ms(*gap);
            timers.handle_tick(now, 0, true);
        }
        let heard_at = now;
        while !timers.poll_campaign(Some(heard_at)) {
            now += timers.tick();
            timers.handle_tick(now, 0, true);
        }
        now - heard_at
    }

    #[test]
    fn a_busy_machine_waits_longer_but_one_pause_changes_nothing() {
        assert!((ms(120)..=ms(160)).contains(&campaign_after(&[10, 10])));
        assert_eq!(campaign_after(&[10, 3000, 10]), campaign_after(&[10, 10]));
        assert!(campaign_after(&[110, 10, 110]) > ms(420));
    }

    #[test]
    fn a_node_whose_every_tick_is_late_still_campaigns_and_still_gives_up_office() {
        let start = Instant::now();
        let mut timers = Timers::new(1, ms(120), start);
        for tick in 1..=100 {
            let now = start + ms(100 * tick);
            timers.handle_tick(now, 0, true);
            // It reads a heartbeat after each tick, until the leader dies at 8 s.
            let heard_at = Some(start + ms(100 * (tick - 1).min(80)));
            let is_silent = timers.is_leader_silent(heard_at);
            assert!(!is_silent || tick > 80);
            if tick == 100 {
                assert!(timers.poll_campaign(heard_at));
                assert_ne!(timers.standing(heard_at), Standing::InOffice);
            }
        }
    }

    #[test]
    fn a_pause_is_no_silence_even_just_after_another() {
        let start = Instant::now();
        let mut timers = Timers::new(1, ms(120), start);
        for at in [100, 110, 120, 130, 140, 150, 3150, 3160] {
            timers.handle_tick(start + ms(at), 0, true);
            assert!(!timers.is_leader_silent(Some(start + ms(100))));
        }
    }

    #[test]
    fn fruitless_elections_back_off_until_one_works() {
        let now = Instant::now();
        let mut timers = Timers::new(1, ms(120), now);
        let patience = [(1, false), (2, false), (3, false), (3, true)].map(|(term, worked)| {
            timers.handle_tick(now, term, worked);
            timers.patience()
        });
        assert_eq!(patience, [ms(120), ms(240), ms(480), ms(120)]);
    }

    #[test]
    fn a_leader_that_hears_nothing_falls_silent_and_later_tries_again() {
        let start = Instant::now();
        let mut timers = Timers::new(1, ms(120), start);
        let mut standings: Vec<_> = (1..70)
            .map(|tick| {
                timers.handle_tick(start + ms(10 * tick), 0, true);
                timers.standing(Some(start))
            })
            .collect();
        standings.dedup();
        use Standing::*;
        assert_eq!(standings, [InOffice, Muted, Probing, Muted]);
    }
}
