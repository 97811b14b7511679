//! Judges the past again: in time order for late reports, and in every order that the clocks allow.
//!
//! A rewind can stop between any two of its steps, with the engine back in the present, so verdicts
//! needn't wait for its end. To keep that way back short, a large one goes through the addresses in
//! pieces, each as if it were a shard. The addresses that are rewritten make the last piece.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::{Key, KeyRange, Position, Scope};
use hopcheck_order::review::{Found, Review, Task};

use crate::budget::Budget;
use crate::gather::Ties;
use crate::history::{History, Record};
use crate::inert::Stirred;
use crate::leads::Lead;
use crate::piece::{Named, Pause, Piece, Shared, crowded};
use crate::plan::Ground;
use crate::reach::{self, Reach};
use crate::rewrites::Rewritten;

/// With pieces of this many steps, the way back and forth takes a few tens of milliseconds.
pub const SMALL_PIECES: usize = 512;
/// Each piece takes back every broad step, so these take half as long in all.
pub const LARGE_PIECES: usize = 8192;
const SLICE: Duration = Duration::from_millis(8);

/// Times one call of [`Rewind::advance`] that others wait for.
#[derive(Default)]
pub struct Slice {
    length: Option<Duration>,
}

impl Slice {
    /// Each call begins by going back into the past. The longer that took, the longer it stays, or
    /// it would do little else.
    pub fn is_over(&mut self, elapsed: Duration) -> bool {
        elapsed >= *self.length.get_or_insert(elapsed + SLICE.max(elapsed / 2))
    }
}

/// A rewind that is under way.
pub struct Rewind {
    shared: Shared,
    questions: VecDeque<Question>,
    /// The suspected steps, each with whether it is judged only along its lead.
    suspected: Vec<(Position, bool)>,
    /// It says nothing until all the pieces have added theirs.
    stirred: Stirred,
}

/// Some steps, and all the headers for which they are in question.
struct Question {
    named: Vec<Named>,
    scope: Scope,
    /// The addresses that no piece has had yet.
    rest: Option<KeyRange>,
    has_had_rewritten: bool,
    /// Where each step that may be taken back begins, in order. Empty if pieces wouldn't help.
    firsts: Vec<Key>,
    piece: Option<Piece>,
}

impl Rewind {
    /// `None` if the review is of another sort.
    pub fn new(history: &History, engine: &Engine, review: &Review) -> Option<Self> {
        let Task::Rewind { late, again, fresh, .. } = &review.task else { return None };
        let rewritten = Rewritten::new(history, engine);
        let has_no_past = |it: &Position| history.get(*it).is_some_and(|it| !it.stamp.has_past());
        let found = late.iter().chain(again).copied().filter(has_no_past).map(crowded).collect();
        let late = late
            .iter()
            .filter_map(|&it| history.named((engine, &rewritten), it, Ground::Late, None));
        let (mut reported, mut suspected): (Vec<_>, Vec<_>) = (late.collect(), Vec::new());
        for own in again.iter().filter_map(|&position| history.get(position)) {
            let only = history.follow_lead(own, review, &rewritten);
            suspected.push((own.position, only.is_some()));
            reported.extend(history.named(
                (engine, &rewritten),
                own.position,
                Ground::Suspected,
                only,
            ));
        }
        // Close steps have a question of their own, since they may be wide but never go far back.
        let (close, shared) = history.close((engine, &rewritten), review, fresh);
        let budget = Budget::new(engine.network().switch_slots(), reported.len() + close.len());
        let questions = [
            Question::about(history, review, reported),
            Question::new(history, review, close, shared),
        ];
        let shared = Shared { review: review.clone(), rewritten, budget, found };
        Some(Self { shared, questions: questions.into(), suspected, stirred: Stirred::new() })
    }

    /// Goes on until it is done, or `should_pause` says so. Each call gets somewhere. Any steps may
    /// go through the history between two. The next pieces have about `piece_steps` steps, on which no
    /// finding depends.
    pub fn advance(
        &mut self,
        history: &mut History,
        engine: &mut Engine,
        piece_steps: usize,
        should_pause: Pause,
    ) -> Option<Vec<Found>> {
        while let Some(question) = self.questions.front_mut() {
            while let Some(piece) = question.piece(engine, &self.shared.rewritten, piece_steps) {
                piece.advance(history, engine, &mut self.shared, should_pause).continue_value()?;
                for (position, parts) in std::mem::take(&mut piece.stirred) {
                    self.stirred.entry(position).or_default().extend(parts);
                }
                question.piece = None;
            }
            self.questions.pop_front();
            history.stirred.extend(std::mem::take(&mut self.stirred));
            self.note_leads(history, engine);
        }
        let Shared { review, rewritten, found, .. } = &mut self.shared;
        found.extend(history.name_unheard(review, engine, rewritten));
        history.name_blockers(found, review, engine);
        Some(std::mem::take(found))
    }

    /// Once the suspected steps have been judged. Those whose leads were lost are asked about again.
    fn note_leads(&mut self, history: &mut History, engine: &Engine) {
        let (Shared { review, rewritten, found, .. }, mut lost) = (&self.shared, Vec::new());
        for (position, is_narrowed) in std::mem::take(&mut self.suspected) {
            let earlier = history.leads.remove(&position);
            let keeps_up = |lead: &Lead| earlier.is_some_and(|it| lead.keeps_up_with(&it));
            match Lead::new(position, review, found, engine.network()) {
                Some(lead) if !is_narrowed || keeps_up(&lead) => {
                    history.leads.insert(position, lead);
                }
                _ if is_narrowed => {
                    self.suspected.push((position, false));
                    lost.extend(history.named(
                        (engine, rewritten),
                        position,
                        Ground::Suspected,
                        None,
                    ));
                }
                _ => {}
            }
        }
        if !lost.is_empty() {
            self.questions.push_front(Question::about(history, review, lost));
        }
    }
}

impl History {
    /// With the addresses for which it is in question, if this shard has any.
    fn named(
        &self,
        (engine, rewritten): (&Engine, &Rewritten),
        position: Position,
        ground: Ground,
        only: Option<Reach>,
    ) -> Option<(Named, Scope)> {
        let record = self.get(position).filter(|it| it.hull.is_some())?;
        let mut scope = reach::scope_of([record.unpack()], engine);
        if let Some(only) = &only {
            scope = reach::within(only, &scope, engine.network());
        }
        let ends = scope.ranges().first().zip(scope.ranges().last());
        let hull = ends.map(|(first, last)| KeyRange { first: first.first, last: last.last });
        let (at_us, is_passed) = (record.stamp.at_us, rewritten.rests_on(record));
        let named = Named { position, at_us, hull, is_passed, ground, only };
        (is_passed || hull.is_some()).then_some((named, scope))
    }

    /// The steps that have close ones on their headers, and those headers.
    fn close(
        &self,
        (engine, rewritten): (&Engine, &Rewritten),
        review: &Review,
        fresh: &Range<Position>,
    ) -> (Vec<Named>, Scope) {
        // Thousands of steps can be close, so only the longest range from each key is kept.
        let (mut named, mut lasts) = (Vec::new(), BTreeMap::new());
        for own in self.between(fresh.clone()).filter(|own| own.stamp.is_timed()) {
            let others = || {
                self.around(own.stamp.at_us, review.near_us)
                    .filter(|it| it.position != own.position)
            };
            let is_passed = rewritten.rests_on(own) && others().any(|it| rewritten.rests_on(it));
            let mut is_shared = false;
            for range in others().filter_map(|other| other.hull?.intersection(&own.hull?)) {
                let last = lasts.entry(range.first).or_insert(range.last);
                (*last, is_shared) = (range.last.max(*last), true);
                if own.hull == Some(range) {
                    break;
                }
            }
            let (position, at_us, ground) = (own.position, own.stamp.at_us, Ground::Fresh);
            let hull = own.hull.filter(|_| is_shared);
            if is_shared || is_passed {
                named.push(Named { position, at_us, hull, is_passed, ground, only: None });
            }
        }
        let ranges = lasts.into_iter().map(|(first, last)| KeyRange { first, last });
        let scope = ranges.flat_map(|range| engine.scope().within(range)).collect();
        (named, scope)
    }
}

impl Question {
    fn about(history: &History, review: &Review, steps: Vec<(Named, Scope)>) -> Self {
        let scope = steps.iter().flat_map(|it| it.1.ranges()).copied().collect();
        Self::new(history, review, steps.into_iter().map(|it| it.0).collect(), scope)
    }

    fn new(history: &History, review: &Review, named: Vec<Named>, scope: Scope) -> Self {
        let earliest_us = named.iter().map(|it| it.at_us).min();
        let since = |it: u64| history.since(it.saturating_sub(review.look_ahead_us()), review);
        // Past a step that is tied to everything, every piece would take back every step.
        let first = |record: &Record| {
            let first = record.hull.and_then(|it| scope.within(it).next()).map(|it| it.first);
            (record.ties != Ties::Everything).then_some(first)
        };
        let firsts: Option<Vec<_>> = earliest_us.into_iter().flat_map(since).map(first).collect();
        let mut firsts: Vec<Key> = firsts.into_iter().flatten().flatten().collect();
        firsts.sort_unstable();
        Self {
            named,
            scope,
            rest: Some(KeyRange::ALL),
            has_had_rewritten: false,
            firsts,
            piece: None,
        }
    }

    /// The piece at hand, or else the next.
    fn piece(
        &mut self,
        engine: &Engine,
        rewritten: &Rewritten,
        steps: usize,
    ) -> Option<&mut Piece> {
        while let Some(mut range) = self.rest.take_if(|_| self.piece.is_none()) {
            let firsts = &self.firsts[self.firsts.partition_point(|&it| it <= range.first)..];
            let pieces = firsts.len().div_ceil(steps.max(1));
            if pieces > 1 {
                let cut = firsts[firsts.len() / pieces];
                self.rest = Some(KeyRange { first: cut, ..range });
                range.last = cut.previous().expect("it is past the range's first key");
            }
            let named = self
                .named
                .iter()
                .filter(|it| it.hull.is_some_and(|it| it.intersection(&range).is_some()));
            let plain: Scope = reach::complement(&rewritten.sources).within(range).collect();
            let [within, scope] =
                [engine.scope(), &self.scope].map(|it| reach::intersection(it, &plain));
            self.piece = Piece::new(named, within, scope);
        }
        if self.piece.is_none() && !std::mem::replace(&mut self.has_had_rewritten, true) {
            let (named, all) = (self.named.iter().filter(|it| it.is_passed), &rewritten.sources);
            self.piece = Piece::new(named, all.clone(), all.clone());
        }
        self.piece.as_mut()
    }
}
