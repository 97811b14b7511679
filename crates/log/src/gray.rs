//! When a leader that still works hands over, because it loses packets, its disk is slow, or its processor
//! time is stolen. Time is passed in.
//!
//! It does so only if it stands out from most of its peers, by reports that are newer than its trouble. So nothing
//! moves when all are slow alike. This only ever starts an ordinary handover, and no answer depends on it.

use std::collections::VecDeque;
use std::time::Duration;

use hopcheck_net::LatePings;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::raft::NodeId;

const SLOW_WRITE: Duration = Duration::from_millis(50);
/// How many times as long as a peer's longest write this node's usual one must take.
const SLOWER: u32 = 4;
/// A disk is slow once it has spent this much of the last [`WINDOW`] on slow writes, and is at another.
const SLOW_FOR: Duration = Duration::from_millis(1100);
const WINDOW: Duration = Duration::from_secs(2);
/// Or on a single one.
const LONG_WRITE: Duration = Duration::from_millis(1500);
const MEMORY: Duration = Duration::from_secs(10);
/// How long it takes for a trouble that all share to show in the peers' reports.
const SPREAD: Duration = Duration::from_millis(200);
/// Symptoms come and go. After this long without any, the trouble is over.
const RELIEF: Duration = Duration::from_secs(1);
/// Trouble that shows this soon after taking over from a gray node may come of leading, as when the load fills
/// the leader's link. It would then follow every heir, so such a leader stays for [`LEAST_OFFICE`].
const TAKING_OVER: Duration = Duration::from_secs(4);
const LEAST_OFFICE: Duration = Duration::from_secs(60);

/// The writes to the log's disk.
#[derive(Default)]
pub(crate) struct Writes {
    since: Option<Instant>,
    /// When each ended, and how long it took. Quick ones are left out.
    past: VecDeque<(Instant, Duration)>,
}

impl Writes {
    pub fn begin(&mut self, now: Instant) {
        self.since = Some(now);
    }

    /// Returns when it began.
    pub fn end(&mut self, now: Instant) -> Option<Instant> {
        let took = self.under_way(now);
        self.past.extend((took * SLOWER > SLOW_WRITE).then_some((now, took)));
        while self.past.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        self.since.take()
    }

    pub fn under_way(&self, now: Instant) -> Duration {
        self.since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn longest(&self, now: Instant) -> Duration {
        self.ended_within(MEMORY, now).fold(self.under_way(now), Duration::max)
    }

    /// How long a write takes, if the disk is slow.
    pub fn slow(&self, now: Instant) -> Option<Duration> {
        let present = Some(self.under_way(now)).filter(|it| *it > SLOW_WRITE)?;
        let earlier = || self.ended_within(WINDOW, now).filter(|it| *it > SLOW_WRITE);
        let (spent, count) = (earlier().sum::<Duration>(), earlier().count() as u32);
        match spent.checked_div(count) {
            Some(usual) => (spent + present >= SLOW_FOR).then_some(usual.max(present)),
            None => (present >= LONG_WRITE).then_some(present),
        }
    }

    fn ended_within(&self, span: Duration, now: Instant) -> impl Iterator<Item = Duration> {
        self.past.iter().rev().take_while(move |(at, _)| now - *at <= span).map(|it| it.1)
    }
}

/// The processor time that a virtual machine has lately wanted, and its host has not given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stolen {
    pub percent_of_a_core: u32,
    /// This is comparable between a leader and a follower, which wants less.
    pub percent_of_wanted: u32,
}

impl Stolen {
    fn stands_out_from(self, other: Self) -> bool {
        self.percent_of_a_core >= 50
            && self.percent_of_wanted >= 25.max(3 * other.percent_of_wanted)
    }
}

/// How a node fares. The default is a node that is well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Symptoms {
    pub late_pings: LatePings,
    /// See [`Writes::slow`].
    pub slow_write: Option<Duration>,
    pub longest_write: Duration,
    pub stolen: Stolen,
    /// Its timers fire late. It then misjudges its own writes, and makes its peers' pings late.
    pub is_starved: bool,
}

impl Symptoms {
    /// Whether it is worse than the other in one way, and better in none that matters.
    fn stands_out_from(&self, other: &Self) -> bool {
        let is_slower = |of: &Self, than: &Self| {
            of.slow_write.is_some_and(|it| it >= than.longest_write * SLOWER)
        };
        let is_worse = |of: &Self, than: &Self| {
            let is_late = of.late_pings.stands_out_from(than.late_pings) || is_slower(of, than);
            is_late && !of.is_starved || of.stolen.stands_out_from(than.stolen)
        };
        !other.is_starved && is_worse(self, other) && !is_worse(other, self)
    }

    /// Whether it has lately had trouble that makes it a worse heir than a node with none.
    pub fn is_doubtful(&self) -> bool {
        self.late_pings.has_stood_out_from(LatePings::default())
            || self.longest_write >= SLOW_FOR / 2
            || self.stolen.stands_out_from(Stolen::default())
    }
}

/// A peer that is fit to lead, by its last report.
pub(crate) struct Candidate {
    pub id: NodeId,
    pub heard_at: Instant,
    pub symptoms: Symptoms,
}

/// Follows a node's own trouble, whether it leads or not.
#[derive(Default)]
pub(crate) struct Watch {
    own: Symptoms,
    /// When its trouble first showed, and when it last did.
    trouble: Option<(Instant, Instant)>,
    /// When it was elected, and whether a peer had lately had trouble then.
    office: Option<(Instant, bool)>,
}

impl Watch {
    pub fn handle_tick(
        &mut self,
        now: Instant,
        own: Symptoms,
        leads: bool,
        peers: impl Fn() -> Vec<Candidate>,
    ) {
        self.own = own;
        self.trouble.take_if(|(_, last)| now - *last > RELIEF);
        if own.stands_out_from(&Symptoms::default()) {
            self.trouble.get_or_insert((now, now)).1 = now;
        }
        let follows_trouble = || {
            let was_slow = |it: &Symptoms| it.is_doubtful() || it.longest_write > SLOW_WRITE;
            peers().iter().any(|it| was_slow(&it.symptoms))
        };
        self.office = leads.then(|| self.office.unwrap_or_else(|| (now, follows_trouble())));
    }

    /// Since when this node has been a leader in trouble, if it may hand over for that.
    pub fn seeks_heir_since(&self, now: Instant) -> Option<Instant> {
        let ((since, _), (elected_at, follows_trouble)) = self.trouble.zip(self.office)?;
        let came_with_office =
            follows_trouble && (elected_at..elected_at + TAKING_OVER).contains(&since);
        (!came_with_office || now - elected_at > LEAST_OFFICE).then_some(since)
    }

    /// The peers to hand over to, if this node is a gray leader.
    pub fn heirs(&self, now: Instant, peers: impl Fn() -> Vec<Candidate>) -> Vec<NodeId> {
        let Some(since) = self.seeks_heir_since(now) else { return Vec::new() };
        let peers = peers();
        let is_better = |it: &&Candidate| {
            it.heard_at >= since + SPREAD && self.own.stands_out_from(&it.symptoms)
        };
        let better = Vec::from_iter(peers.iter().filter(is_better).map(|it| it.id));
        if 2 * better.len() > peers.len() { better } else { Vec::new() }
    }
}

#[test]
fn a_leader_leaves_a_host_that_steals_from_it_but_not_for_one_that_steals_alike() {
    let symptoms = |percent_of_a_core, percent_of_wanted| Symptoms {
        stolen: Stolen { percent_of_a_core, percent_of_wanted },
        ..Symptoms::default()
    };
    let heirs = |own, peers: [Symptoms; 4]| {
        let (start, mut watch) = (Instant::now(), Watch::default());
        let heard_at = start + SPREAD;
        let peers = || {
            (1..).zip(peers).map(|(id, symptoms)| Candidate { id, heard_at, symptoms }).collect()
        };
        watch.handle_tick(start, own, true, Vec::new);
        watch.heirs(heard_at, peers)
    };
    let [well, robbed] = [symptoms(1, 3), symptoms(15, 45)];
    let own = Symptoms { is_starved: true, ..symptoms(150, 50) };
    assert_eq!(heirs(own, [well, robbed, well, well]), [1, 3, 4]);
    assert!(heirs(own, [well, robbed, robbed, robbed]).is_empty());
    assert!(heirs(symptoms(5, 50), [well; 4]).is_empty(), "it has little to do");
}
