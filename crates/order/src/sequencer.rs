//! Gives changes their positions.
//!
//! Hand it changes and progress reports, then call [`Sequencer::poll`] until it returns `None`.
//! Each tag comes back in exactly one event, unless its change is held for ever. Of the untimed
//! changes that can go, the one that came first goes first. Timed ones go in time order, once no
//! source is left to wait for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use hopcheck_model::{Change, Network, Position, Seq, SwitchId};

use crate::holds::{Holds, Waiting};
use crate::sources::{Moment, Sources};
use crate::stamper::Stamper;
use crate::{
    HeldChange, Obstacle, Progress, Refusal, Settings, StaleSwitch, Stamp, Status, Wait, WrongClock,
};

const TICK_US: u64 = 1000;
const IDLE_TICK_US: u64 = 20_000;
/// How many of one switch's held changes `status` lists, and how many in all.
const LISTED_PER_SWITCH: usize = 100;
const LISTED: usize = 10_000;

/// What became of a change.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<T> {
    /// Positions come out in order, with no gaps but those taken by [`Sequencer::place`].
    Placed {
        position: Position,
        change: Change,
        stamp: Option<Stamp>,
        tag: T,
    },
    /// Its `seq` is used up, and any `Placed` event for it has come out. The caller, who keeps what
    /// was placed, answers as before, or with [`Refusal::OtherOps`] or [`Refusal::Skipped`].
    Repeat {
        change: Change,
        tag: T,
    },
    Refused {
        change: Change,
        refusal: Refusal,
        tag: T,
    },
}

/// A released change's turn. The lowest goes first.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    at_us: u64,
    /// As the switch gave it, which still orders the changes whose times had to be replaced.
    time_us: Option<i64>,
    arrival: u64,
    switch: SwitchId,
    seq: Seq,
}

/// Puts changes in one order. `T` is whatever the caller needs to answer a change's sender.
#[derive(Debug)]
pub struct Sequencer<T> {
    /// `None` where there is no clock.
    settings: Option<Settings>,
    holds: Holds<T>,
    sources: Sources,
    stamper: Stamper,
    untimed: BinaryHeap<Reverse<Turn>>,
    timed: BinaryHeap<Reverse<Turn>>,
    events: VecDeque<Event<T>>,
    position: Position,
    arrivals: u64,
}

impl<T> Sequencer<T> {
    /// Carries on after `position`, where the switches, by index, stand at `seqs`.
    pub fn new(
        settings: Settings,
        seqs: impl IntoIterator<Item = Seq>,
        position: Position,
    ) -> Self {
        Self {
            settings: Some(settings),
            holds: Holds::new(seqs),
            sources: Sources::new(settings),
            stamper: Stamper::new(settings),
            untimed: BinaryHeap::new(),
            timed: BinaryHeap::new(),
            events: VecDeque::new(),
            position,
            arrivals: 0,
        }
    }

    /// One that ignores `time_us`, and every `now_us` too.
    pub fn without_clock(seqs: impl IntoIterator<Item = Seq>, position: Position) -> Self {
        Self { settings: None, ..Self::new(Settings::default(), seqs, position) }
    }

    /// Takes over from an earlier leader: its sources, and the stamp of the last step in the log.
    pub fn resume(&mut self, sources: &[SwitchId], last: Option<Stamp>, now_us: u64) {
        self.sources.resume(sources, now_us);
        if let Some(last) = last {
            self.stamper.resume(last);
            self.sources.stay_active();
        }
    }

    /// Takes a change. If `seq` or `after` holds it back, returns what it waits for.
    pub fn handle_change(&mut self, change: Change, tag: T, now_us: u64) -> Option<Wait> {
        self.sources.handle_wall_time(now_us);
        let time_us = change.time_us.filter(|_| self.settings.is_some());
        let admitted = match self.holds.obstacle(&change, |switch| self.holds.placed(switch)) {
            None if time_us.is_none()
                && self.untimed.is_empty()
                && !self.holds.next_awaits_its_time(change.switch) =>
            {
                self.place_change(change, None, tag, Vec::new());
                return None;
            }
            None => Ok(()),
            Some(Obstacle::Waits(_)) => self.holds.admit(&change),
            Some(Obstacle::Refused(refusal)) => Err(refusal),
            Some(Obstacle::Repeat) => {
                self.events.push_back(Event::Repeat { change, tag });
                return None;
            }
            Some(Obstacle::Taken) => {
                let Err((refusal, tag)) = self.holds.insert_twin(&change, tag) else {
                    return self.waits_for(change.switch, change.seq);
                };
                self.events.push_back(Event::Refused { change, refusal, tag });
                return None;
            }
        };
        if let Err(refusal) = admitted {
            self.events.push_back(Event::Refused { change, refusal, tag });
            return None;
        }
        let (switch, seq) = (change.switch, change.seq);
        let moment = time_us.map(|time_us| {
            self.sources.handle_timed_change(
                switch,
                seq,
                time_us.max(0).unsigned_abs(),
                self.holds.received(switch),
            )
        });
        self.arrivals += 1;
        self.holds.insert(Waiting {
            change,
            tag,
            twins: Vec::new(),
            arrival: self.arrivals,
            moment,
            released: false,
        });
        self.note_released(switch);
        self.waits_for(switch, seq)
    }

    pub fn handle_progress(&mut self, reports: &[Progress], now_us: u64) {
        self.sources.handle_wall_time(now_us);
        for &progress in reports {
            self.sources.handle_progress(progress, self.holds.received(progress.switch));
        }
    }

    /// The next event. Hand in everything that has arrived first, so that it can be sorted.
    pub fn poll(&mut self, now_us: u64) -> Option<Event<T>> {
        while self.events.is_empty() {
            let Reverse(turn) = self.untimed.pop().or_else(|| self.pop_due(now_us))?;
            // It is gone if a resync skipped it.
            if let Some(waiting) = self.holds.remove(turn.switch, turn.seq) {
                self.place_change(waiting.change, waiting.moment, waiting.tag, waiting.twins);
            }
        }
        self.events.pop_front()
    }

    /// The next event that is already decided. Unlike [`Sequencer::poll`], it places nothing.
    pub fn poll_decided(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// When to poll again, if nothing arrives before.
    pub fn next_wake_us(&self, now_us: u64) -> Option<u64> {
        if self.timed.is_empty() {
            self.sources.is_active().then_some(now_us + IDLE_TICK_US)
        } else {
            Some(now_us + TICK_US)
        }
    }

    /// Whether these changes could take the next position together, in this order. If not, says
    /// which one is in the way and why. It uses up nothing, and takes no account of time.
    pub fn can_place(&self, changes: &[Change]) -> Result<(), (usize, Obstacle)> {
        self.can_place_after(&BTreeMap::new(), changes)
    }

    /// The same, as if these switches had first come to these `seq`s.
    pub fn can_place_after(
        &self,
        assumed: &BTreeMap<SwitchId, Seq>,
        changes: &[Change],
    ) -> Result<(), (usize, Obstacle)> {
        // The changes share one position, so any of them meets another's `after`.
        let others = changes.iter().skip(1).map(|change| (change.switch, change.seq));
        let (mut within, last) = (BTreeMap::new(), BTreeMap::from_iter(others));
        for (index, change) in changes.iter().enumerate() {
            let placed = |switch| {
                let so_far = within.get(&switch).or(assumed.get(&switch)).copied();
                let so_far = so_far.unwrap_or_else(|| self.holds.placed(switch));
                let later = last.get(&switch).filter(|_| switch != change.switch);
                later.map_or(so_far, |&later| so_far.max(later))
            };
            if let Some(obstacle) = self.holds.obstacle(change, placed) {
                return Err((index, obstacle));
            }
            within.insert(change.switch, change.seq);
        }
        Ok(())
    }

    /// Gives the next position to a step with these changes, which may be none. They count as
    /// installed from that position. Poll until `None` first, so that positions come out in order,
    /// and again afterwards for what the step has released.
    pub fn place(
        &mut self,
        changes: &[Change],
        now_us: u64,
    ) -> Result<(Position, Option<Stamp>), (usize, Obstacle)> {
        assert!(
            self.events.is_empty(),
            "a step is placed only once every earlier event has been polled"
        );
        self.can_place(changes)?;
        self.sources.handle_wall_time(now_us);
        self.position = self.position.next();
        let stamp = self.stamper.stamp(changes, None, &self.sources);
        for change in changes {
            self.advance(change.switch, change.seq);
        }
        Ok((self.position, stamp))
    }

    /// The last position given out.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The switch's `seq` in the cut at [`Sequencer::position`].
    pub fn placed_seq(&self, switch: SwitchId) -> Seq {
        self.holds.placed(switch)
    }

    /// The last of the switch's `seq`s up to which all have come, with or without a position.
    pub fn received_seq(&self, switch: SwitchId) -> Seq {
        self.holds.received(switch)
    }

    /// What a change waits for, if `seq` or `after` holds it back. Waiting for the time of a change
    /// to come doesn't count, since that ends by itself.
    pub fn waits_for(&self, switch: SwitchId, seq: Seq) -> Option<Wait> {
        let waiting = self.holds.get(switch, seq)?;
        let first = self.holds.queue(switch).next()?;
        if first.released && seq <= self.holds.received(switch) && waiting.change.after.is_empty() {
            return None;
        }
        self.holds
            .wait(&waiting.change)
            .filter(|wait| self.holds.get(wait.switch, wait.seq).is_none_or(|it| !it.released))
    }

    /// The held changes with their tags, by switch and `seq`. A copy is listed like the original.
    pub fn held(&self) -> impl Iterator<Item = (&Change, &T, Wait)> {
        let all = self.holds.switches().flat_map(|switch| self.holds.queue(switch));
        all.filter_map(|waiting| {
            Some((waiting, self.waits_for(waiting.change.switch, waiting.change.seq)?))
        })
        .flat_map(|(waiting, wait)| {
            [&waiting.tag]
                .into_iter()
                .chain(&waiting.twins)
                .map(move |tag| (&waiting.change, tag, wait))
        })
    }

    /// The switches that report their progress, for the next leader's [`Sequencer::resume`].
    pub fn sources(&self) -> Vec<SwitchId> {
        self.sources.iter().map(|(switch, _)| switch).collect()
    }

    /// Rises whenever [`Sequencer::sources`] changes.
    pub fn sources_generation(&self) -> u64 {
        self.sources.generation()
    }

    /// The time up to which all of a source's changes have positions. `None` for other switches,
    /// whose tables are taken to be as reported.
    pub fn known_until_us(&self, switch: SwitchId) -> Option<u64> {
        let first_us = self
            .holds
            .queue(switch)
            .next()
            .and_then(|first| first.moment)
            .map(|it| it.time_us.saturating_sub(1));
        let reported_us = self.sources.sure_until_us(switch)?;
        Some(first_us.map_or(reported_us, |first_us| first_us.min(reported_us)))
    }

    /// The sources that are too far behind to be waited for, each with its `known_until_us`.
    pub fn stale(&self) -> impl Iterator<Item = (SwitchId, u64)> {
        let due_us =
            self.sources.now_us().saturating_sub(self.settings.unwrap_or_default().patience_us());
        self.sources.iter().filter_map(move |(switch, reported_us)| {
            let known_us = if self.holds.next_awaits_its_time(switch) {
                reported_us
            } else {
                self.known_until_us(switch)?
            };
            (known_us < due_us).then_some((switch, known_us))
        })
    }

    /// The sources whose `known_until_us` is before this time, each with it.
    pub fn unsure(&self, time_us: u64) -> impl Iterator<Item = (SwitchId, u64)> {
        let known = self
            .sources
            .iter()
            .filter_map(|(switch, _)| Some((switch, self.known_until_us(switch)?)));
        known.filter(move |&(_, known_us)| known_us < time_us)
    }

    /// Whether all that is going to be placed in time order up to this time has been, as of the last poll.
    pub fn is_settled(&self, time_us: u64) -> bool {
        self.sources.is_due(time_us)
    }

    /// Whether steps get a stamp.
    pub fn is_stamping(&self) -> bool {
        self.sources.is_active()
    }

    /// The time by the switches' clocks, as of the last call that was told the time.
    pub fn now_us(&self) -> u64 {
        self.sources.now_us()
    }

    /// Likewise, on a clock that never steps back.
    pub(crate) fn steady_us(&self) -> u64 {
        self.sources.steady_us()
    }

    pub fn status(&self, network: &Network) -> Status {
        let name = |switch| network.switch_name(switch).clone();
        let now_us = self.sources.now_us();
        let mut stale: Vec<_> = self.stale().collect();
        stale.sort_by_key(|&(switch, known_us)| (known_us, switch));
        let mut status = Status { sources: self.sources.count(), ..Status::default() };
        for (switch, known_us) in stale {
            status.stale.push(StaleSwitch {
                switch: name(switch),
                behind_us: (known_us > 0).then(|| now_us - known_us),
            });
        }
        for (switch, fault) in self.sources.wrong_clocks() {
            status.wrong_clocks.push(WrongClock { switch: name(switch), fault });
        }
        for switch in self.holds.switches() {
            let seqs = self.holds.queue(switch).map(|waiting| waiting.change.seq);
            for (index, (seq, wait)) in
                seqs.filter_map(|seq| Some((seq, self.waits_for(switch, seq)?))).enumerate()
            {
                status.held_count += 1;
                if index < LISTED_PER_SWITCH && status.held.len() < LISTED {
                    let (waits_for_switch, waits_for_seq) = (name(wait.switch), wait.seq);
                    status.held.push(HeldChange {
                        switch: name(switch),
                        seq,
                        waits_for_switch,
                        waits_for_seq,
                    });
                }
            }
        }
        status
    }

    fn pop_due(&mut self, now_us: u64) -> Option<Reverse<Turn>> {
        self.settings?;
        self.sources.handle_wall_time(now_us);
        self.sources.advance();
        let Reverse(turn) = self.timed.peek()?;
        if self.sources.is_due(turn.at_us) { self.timed.pop() } else { None }
    }

    fn place_change(&mut self, change: Change, moment: Option<Moment>, tag: T, twins: Vec<T>) {
        self.position = self.position.next();
        let (switch, seq) = (change.switch, change.seq);
        let stamp = self.stamper.stamp(std::slice::from_ref(&change), moment, &self.sources);
        let repeats: Vec<_> =
            twins.into_iter().map(|tag| Event::Repeat { change: change.clone(), tag }).collect();
        self.events.push_back(Event::Placed { position: self.position, change, stamp, tag });
        self.events.extend(repeats);
        self.advance(switch, seq);
    }

    fn advance(&mut self, switch: SwitchId, seq: Seq) {
        for Waiting { change, tag, twins, .. } in self.holds.advance(switch, seq) {
            for tag in [tag].into_iter().chain(twins) {
                self.events.push_back(Event::Refused {
                    change: change.clone(),
                    refusal: Refusal::Skipped,
                    tag,
                });
            }
        }
        self.note_released(switch);
    }

    /// Follows up a change to the holds of `switch`.
    fn note_released(&mut self, switch: SwitchId) {
        self.sources.handle_received(switch, self.holds.received(switch));
        while let Some(Waiting { change, moment, arrival, .. }) = self.holds.poll_released() {
            let mut turn = Turn {
                at_us: 0,
                time_us: None,
                arrival: *arrival,
                switch: change.switch,
                seq: change.seq,
            };
            if let Some(moment) = *moment {
                (turn.at_us, turn.time_us) = (self.stamper.at_us(change, moment), change.time_us);
                self.timed.push(Reverse(turn));
            } else {
                self.untimed.push(Reverse(turn));
            }
        }
    }
}
