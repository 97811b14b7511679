//! Judges the past again: in time order for late reports, and in every order that the clocks allow.
//!
//! A rewind can stop between any two of its steps, with the engine back in the present, so verdicts
//! needn't wait for its end. To keep that way back short, a large one goes through the addresses in
//! pieces, each as if it were a shard.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::{Key, KeyRange, Position, Scope};
use hopcheck_order::Timing;
use hopcheck_order::review::{Found, Review, Task};

use crate::budget::Budget;
use crate::gather::Ties;
use crate::history::{History, Record};
use crate::inert::Stirred;
use crate::piece::{Named, Pause, Piece, Shared};
use crate::plan::Ground;
use crate::reach;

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
    for_reports: Question,
    /// These are apart, since they may be wide but never go far back.
    for_close_steps: Question,
    /// It says nothing until all the pieces have added theirs.
    stirred: Stirred,
}

/// Some steps, and all the headers for which they are in question.
struct Question {
    named: Vec<Named>,
    scope: Scope,
    /// The addresses that no piece has had yet.
    rest: Option<KeyRange>,
    /// Where each step that may be taken back begins, in order. Empty if pieces wouldn't help.
    firsts: Vec<Key>,
    piece: Option<Piece>,
}

type Records<'a> = Vec<(&'a Record, Ground)>;

impl Rewind {
    /// `None` if the review is of another sort.
    pub fn new(history: &History, engine: &Engine, review: &Review) -> Option<Self> {
        let Task::Rewind { late, again, fresh } = &review.task else { return None };
        let questions =
            [history.reported(engine, late, again), history.close(engine, review, fresh)];
        let steps = questions.iter().map(|(named, _)| named.len()).sum();
        let budget = Budget::new(engine.network().switch_slots(), steps);
        let [for_reports, for_close_steps] =
            questions.map(|(named, scope)| Question::new(history, review, &named, scope));
        let shared = Shared { review: review.clone(), budget, found: Vec::new() };
        Some(Self { shared, for_reports, for_close_steps, stirred: Stirred::new() })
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
        for question in [&mut self.for_reports, &mut self.for_close_steps] {
            while let Some(piece) = question.piece(engine, piece_steps) {
                piece.advance(history, engine, &mut self.shared, should_pause).continue_value()?;
                for (position, parts) in std::mem::take(&mut piece.stirred) {
                    self.stirred.entry(position).or_default().extend(parts);
                }
                question.piece = None;
            }
            history.stirred.extend(std::mem::take(&mut self.stirred));
        }
        Some(std::mem::take(&mut self.shared.found))
    }
}

impl History {
    fn reported(
        &self,
        engine: &Engine,
        late: &[Position],
        again: &[Position],
    ) -> (Records<'_>, Scope) {
        let late = late.iter().map(|&position| (position, Ground::Late));
        let named = late.chain(again.iter().map(|&position| (position, Ground::Suspected)));
        let named = named.filter_map(|(position, ground)| Some((self.get(position)?, ground)));
        let named: Vec<_> = named.filter(|(record, _)| record.hull.is_some()).collect();
        let scope = reach::scope_of(named.iter().map(|(record, _)| record.unpack()), engine);
        (named, scope)
    }

    /// The steps that have close ones on their headers, and those headers.
    fn close(
        &self,
        engine: &Engine,
        review: &Review,
        fresh: &Range<Position>,
    ) -> (Records<'_>, Scope) {
        // Thousands of steps can be close, so only the longest range from each key is kept.
        let (mut named, mut lasts) = (Vec::new(), BTreeMap::new());
        for own in self.between(fresh).filter(|own| own.stamp.timing != Timing::Untimed) {
            let others = self.around(own.stamp.at_us, review.near_us);
            let shared = others.filter(|other| other.position != own.position);
            let mut is_shared = false;
            for range in shared.filter_map(|other| other.hull?.intersection(&own.hull?)) {
                let last = lasts.entry(range.first).or_insert(range.last);
                (*last, is_shared) = (range.last.max(*last), true);
                if own.hull == Some(range) {
                    break;
                }
            }
            named.extend(is_shared.then_some((own, Ground::Fresh)));
        }
        let ranges = lasts.into_iter().map(|(first, last)| KeyRange { first, last });
        let scope = ranges.flat_map(|range| engine.scope().within(range)).collect();
        (named, scope)
    }
}

impl Question {
    fn new(history: &History, review: &Review, named: &Records, scope: Scope) -> Self {
        let earliest_us = named.iter().map(|(record, _)| record.stamp.at_us).min();
        let since = |it: u64| history.since(it.saturating_sub(review.look_ahead_us()), review);
        // Past a step that is tied to everything, every piece would take back every step.
        let first = |record: &Record| {
            let first = record.hull.and_then(|it| scope.within(it).next()).map(|it| it.first);
            (record.ties != Ties::Everything).then_some(first)
        };
        let firsts: Option<Vec<_>> = earliest_us.into_iter().flat_map(since).map(first).collect();
        let mut firsts: Vec<Key> = firsts.into_iter().flatten().flatten().collect();
        firsts.sort_unstable();
        let named = named.iter().filter_map(|&(&Record { position, stamp, hull, .. }, ground)| {
            Some(Named { position, at_us: stamp.at_us, hull: hull?, ground })
        });
        Self { named: named.collect(), scope, rest: Some(KeyRange::ALL), firsts, piece: None }
    }

    /// The piece at hand, or else the next.
    fn piece(&mut self, engine: &Engine, steps: usize) -> Option<&mut Piece> {
        while self.piece.is_none() {
            let mut range = self.rest.take()?;
            let firsts = &self.firsts[self.firsts.partition_point(|&it| it <= range.first)..];
            let pieces = firsts.len().div_ceil(steps.max(1));
            if pieces > 1 {
                let cut = firsts[firsts.len() / pieces];
                self.rest = Some(KeyRange { first: cut, ..range });
                range.last = cut.previous().expect("it is past the range's first key");
            }
            let named = self.named.iter().filter(|it| it.hull.intersection(&range).is_some());
            let [within, scope] =
                [engine.scope(), &self.scope].map(|it| it.within(range).collect());
            self.piece = Piece::new(named, within, scope);
        }
        self.piece.as_mut()
    }
}
