//! Bounds the steps that a replica has open, and judges those that the leader deals it from the backlog.
//!
//! Every step that the proof doesn't clear is tried on a snapshot, since most end at once. A few may keep
//! theirs however long they take. Any other that turns out long, or that newer ones crowd out, is *parked*:
//! it is then only a position. The leader deals a shard's parked steps to one replica, whose
//! [trail](super::trail) begins them again, a few at a time. So the feed never waits for the pool.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopcheck_engine::Begun;
use hopcheck_model::{Judgement, Position};

use super::decisions::first_change;
use super::open::Deferred;
use super::trail::{Trail, TrailNeed};
use super::{Replica, holds_all_of};
use crate::message::{Assignment, FromReplica, Judged, OpenStep, StepState, Supply};

/// How long a trail waits to be dealt something.
const PATIENCE: Duration = Duration::from_secs(3);
/// What the remembered answers may weigh, in hops of witnesses. It is about 8 MiB.
const REMEMBERED_HOPS: usize = 50_000;

/// How many steps a replica may have open.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// However long they take. Until so many are open, there is no trail.
    pub kept: usize,
    /// Beside those, until they turn out long. A standby holds as many for its partner.
    pub tried: usize,
    /// How many of those may be wide.
    pub wide: usize,
    /// On the trail.
    pub replayed: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { kept: 8, tried: 256, wide: 24, replayed: 12 }
    }
}

#[derive(Default)]
pub struct Backlog {
    /// The unstored steps for which it has neither an answer nor a snapshot from the feed.
    parked: BTreeSet<Position>,
    /// Those that the leader takes to be open.
    untold: Vec<Position>,
    /// The open steps that are never parked.
    kept: BTreeSet<Position>,
    /// Each has yet to be begun, and comes with what other shards have shown of it.
    wanted: BTreeMap<Position, Judgement>,
    /// The other steps that it has been dealt. They are open or answered.
    begun: BTreeSet<Position>,
    trail: Option<Trail>,
    /// Unless it is dealt something, the trail goes then.
    expires: Duration,
    /// Whether it has parked a step since the trail was made, or had something to do.
    has_parked: bool,
    remembered: Remembered,
}

/// The last answers to steps that were open. A new leader asks every shard again about a step that only one
/// of them still owed, and the trail may be past it.
#[derive(Default)]
struct Remembered {
    answers: BTreeMap<Position, Option<Box<Judgement>>>,
    oldest_first: VecDeque<Position>,
    hops: usize,
}

impl Remembered {
    fn get(&self, position: Position) -> Option<Judgement> {
        self.answers.get(&position).map(|it| it.as_deref().cloned().unwrap_or_default())
    }

    fn insert(&mut self, position: Position, judgement: &Judgement) {
        let weight = |it: &Option<Box<Judgement>>| 1 + it.as_ref().map_or(0, |it| it.hops());
        if self.answers.contains_key(&position) {
            return;
        }
        while self.hops >= REMEMBERED_HOPS
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.hops -= self.answers.remove(&oldest).as_ref().map_or(0, weight);
        }
        let answer = (*judgement != Judgement::default()).then(|| judgement.clone().into());
        self.hops += weight(&answer);
        self.answers.insert(position, answer);
        self.oldest_first.push_back(position);
    }
}

impl Backlog {
    pub fn replays_after(&self) -> Option<Position> {
        self.trail.as_ref().map(Trail::after)
    }

    /// Takes the answer to a step that was open or dealt.
    pub fn note_answer(&mut self, position: Position, judgement: &Judgement) {
        self.parked.remove(&position);
        self.remembered.insert(position, judgement);
    }

    pub fn note_stored(&mut self, stored: Position) {
        self.parked.extract_if(..=stored, |_| true).for_each(drop);
    }

    pub fn handle_shown(&mut self, position: Position, shown: &Judgement) {
        self.wanted.entry(position).and_modify(|it| it.merge(shown.clone()));
    }
}

impl Replica {
    /// Call it after [`Self::poll_pool`].
    pub fn poll_trail(
        &mut self,
        assignment: Assignment,
        mut send: impl FnMut(FromReplica),
    ) -> Option<TrailNeed> {
        self.take_replayed(&mut send);
        let Some(&first) = self.backlog.wanted.keys().next() else {
            self.expire_trail();
            return None;
        };
        let open = self.backlog.begun.iter().filter(|&&it| self.open.contains(it)).count();
        let room = self.host.room.replayed.saturating_sub(open);
        let is_ready = self.backlog.trail.as_ref().is_none_or(|it| !it.is_at_work());
        if room == 0 || !is_ready || !self.has_room_for_answers() {
            return None;
        }
        let Backlog { trail, wanted, .. } = &mut self.backlog;
        trail.take_if(|it| it.after() >= first).into_iter().for_each(Trail::drop_in_the_pool);
        let (before, settings) = (Position(first.0 - 1), self.engine.settings());
        let trail =
            trail.get_or_insert_with(|| Trail::from_log(self.host.clone(), before, settings));
        let has_room = open == 0 || trail.has_room();
        has_room.then(|| trail.advance(assignment, wanted.keys().copied(), room))?
    }

    /// If not, the link for its last need can be closed.
    pub fn has_trail(&self) -> bool {
        self.backlog.trail.is_some()
    }

    pub fn awaits_trail_supply(&self) -> bool {
        self.backlog.trail.as_ref().is_some_and(Trail::awaits_supply)
    }

    /// Takes the next of what has come for the trail's last need, or `None` if the link has ended.
    pub fn handle_trail_supply(&mut self, supply: Option<Supply>) {
        self.backlog.trail.as_mut().expect("it awaits supply").handle_supply(supply);
    }

    /// How many steps have a snapshot.
    pub fn open_steps(&self) -> usize {
        self.open.count()
    }

    /// See [`News::Backlog`](crate::message::News::Backlog).
    pub(super) fn handle_dealt(&mut self, dealt: &[Position]) {
        let Backlog { parked, wanted, begun, expires, has_parked, .. } = &mut self.backlog;
        if !wanted.is_empty() || !begun.is_empty() {
            (*expires, *has_parked) = (self.decisions.now() + PATIENCE, false);
        }
        let span = ..=dealt.last().copied().unwrap_or(Position(u64::MAX));
        let is_over = |position: &Position| dealt.binary_search(position).is_err();
        wanted.extract_if(span, |position, _| is_over(position)).for_each(drop);
        let closed = begun.extract_if(span, is_over).filter(|&it| self.open.close(it));
        parked.extend(closed.filter(|&it| it > self.stored));
        // A replica that was built again meanwhile has yet to come to some.
        for &position in dealt.iter().filter(|&&it| it <= self.through) {
            if self.open.contains(position) {
                self.open.start(position);
                begun.insert(position);
            } else if !begun.contains(&position) {
                wanted.entry(position).or_default();
            }
        }
    }

    /// The next leader hasn't had the answers so far, and takes a replica with no trail to be dealt nothing.
    pub(super) fn forget_dealt_answers(&mut self) {
        if self.backlog.trail.is_none() {
            self.handle_dealt(&[]);
        }
        self.backlog.begun.retain(|&it| self.open.contains(it));
    }

    /// The steps after a position of which the leader mustn't assume that they are safe, in order. To the
    /// leader, those that were dealt stay parked.
    pub(super) fn unanswered_after(&self, after: Position) -> Vec<OpenStep> {
        let Backlog { parked, begun, .. } = &self.backlog;
        let state = |position| OpenStep { position, state: StepState::Parked };
        let open = self.open.after(after).map(|it| match begun.contains(&it.position) {
            true => state(it.position),
            false => it,
        });
        let parked = parked.range(after.next()..).filter(|&&it| !self.open.contains(it));
        let mut all = Vec::from_iter(open.chain(parked.copied().map(state)));
        all.sort_unstable_by_key(|it| it.position);
        all
    }

    /// Parks steps until the open ones fit their room. Call it between steps.
    pub(super) fn make_fit(&mut self) {
        let room = self.host.room;
        if self.open.count() < room.kept {
            return;
        }
        self.backlog.kept.retain(|&it| self.open.contains(it));
        if self.backlog.trail.is_none() {
            // The trail can't begin those again that are open already.
            let older = Vec::from_iter(self.open.after(Position(0)).map(|it| it.position));
            older.into_iter().for_each(|it| _ = self.keep_open(it));
            let fork = self.fork(self.host.clone());
            self.backlog.trail = Some(Trail::from_fork(self.host.clone(), fork));
            (self.backlog.expires, self.backlog.has_parked) = (Duration::ZERO, false);
        }
        let Backlog { kept, begun, .. } = &self.backlog;
        let may_go = |position: &Position| !kept.contains(position) && !begun.contains(position);
        let held = Vec::from_iter(self.open.held().filter(may_go));
        let mut tried = Vec::from_iter(self.open.tried().filter(|it| may_go(&it.position)));
        let has_memory = self.engine.has_room_for_snapshots();
        let most = if has_memory { room.tried } else { room.kept };

        held[..held.len().saturating_sub(most)].iter().for_each(|&it| self.park(it));
        for long in tried.extract_if(.., |it| it.is_long) {
            // While the trail has work, the older steps go first.
            if !(has_memory && self.backlog.wanted.is_empty() && self.keep_open(long.position)) {
                self.park(long.position);
            }
        }
        let mut wide = tried.iter().filter(|it| it.is_wide).count();
        if tried.len() > most || wide > room.wide {
            tried.sort_unstable_by_key(|it| (it.is_wide, it.served, it.position));
        }
        while (tried.len() > most || wide > room.wide)
            && let Some(slowest) = tried.pop()
        {
            wide -= usize::from(slowest.is_wide);
            self.park(slowest.position);
        }
    }

    /// Gives up a step's snapshot.
    pub(super) fn park(&mut self, position: Position) {
        if !self.open.close(position) {
            return;
        }
        self.rechecks.forget_through(position);
        let backlog = &mut self.backlog;
        backlog.begun.remove(&position);
        backlog.parked.extend((position > self.stored).then_some(position));
        backlog.untold.extend((position <= self.told).then_some(position));
        if !std::mem::replace(&mut backlog.has_parked, true) {
            backlog.expires = self.decisions.now() + PATIENCE;
        }
    }

    pub(super) fn tell_parked(&mut self, mut send: impl FnMut(FromReplica)) {
        for position in std::mem::take(&mut self.backlog.untold) {
            let open = vec![OpenStep { position, state: StepState::Parked }];
            send(FromReplica::Judged(Judged { open, ..self.span_of(position) }));
        }
    }

    /// Says whether there was room.
    fn keep_open(&mut self, position: Position) -> bool {
        let kept = &mut self.backlog.kept;
        kept.extend((kept.len() < self.host.room.kept).then_some(position));
        kept.contains(&position)
    }

    fn take_replayed(&mut self, mut send: impl FnMut(FromReplica)) {
        let Backlog { wanted, begun, remembered, trail, .. } = &mut self.backlog;
        let known = wanted.keys().map_while(|&it| Some((it, remembered.get(it)?)));
        let known = Vec::from_iter(known);
        for (position, _) in &known {
            wanted.remove(position);
            begun.insert(*position);
        }
        let replayed = trail.as_mut().and_then(Trail::poll);
        trail.take_if(|_| replayed.is_none());
        known.into_iter().for_each(|(position, it)| send(self.answer(position, it)));

        for (position, step) in replayed.into_iter().flatten() {
            let Some(shown) = self.backlog.wanted.remove(&position) else { continue };
            self.backlog.begun.insert(position);
            match step {
                None => send(self.answer(position, Judgement::default())),
                Some((placed, Begun::Decided(decided))) => {
                    let (first, now) = (first_change(&placed.step), self.decisions.now());
                    send(self.note_decided((position, first), now, decided));
                }
                Some((placed, Begun::Deferred(judging))) => {
                    let is_shared = !holds_all_of(&self.engine, &placed.step.footprint());
                    let first_change = first_change(&placed.step);
                    self.open.hold(position, Deferred { judging, first_change, is_shared });
                    self.open.start_late(position);
                    self.open.handle_shown(position, shown);
                }
            }
        }
    }

    /// An idle trail comes to hold a copy of every page that the replica writes.
    fn expire_trail(&mut self) {
        let Backlog { trail: trail @ Some(_), begun, expires, has_parked, .. } = &mut self.backlog
        else {
            return;
        };
        let may_be_dealt = !*has_parked && self.open.count() >= self.host.room.kept;
        if begun.is_empty() && !may_be_dealt && self.decisions.now() >= *expires {
            // One that was never of use is young, and shares nearly all.
            trail
                .take()
                .filter(|_| !expires.is_zero())
                .into_iter()
                .for_each(Trail::drop_in_the_pool);
        }
    }
}
