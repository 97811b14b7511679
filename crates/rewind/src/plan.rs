//! Decides which steps a rewind judges, for which headers, and on which cuts.
//!
//! A step's true cut holds all that its clock puts more than twice the clock error before it, and
//! some of the close steps. So a step is judged again when a late report touches its headers, and
//! with each choice of its close steps. Steps that are [inert](crate::inert) are left out of both.

use std::collections::BTreeMap;

use foldhash::HashSet;
use hopcheck_engine::Spread;
use hopcheck_model::{Match, Network, Position, Scope, Violation};
use hopcheck_order::review::Review;

use crate::budget::Budget;
use crate::doubts::{follows, overtakers};
use crate::held;
use crate::history::Past;
use crate::inert::{Mix, Stretch};
use crate::lagging::Lagging;
use crate::reach::{self, Part};
use crate::spans::{self, Extent, Spans};

/// A cell in which a step isn't inert for more prefixes than this is planned as a whole.
const MOST_PARTS: usize = 16;
/// So many late steps for the same headers are a batch, if they are at least one in `BATCH_SHARE` of their stretch.
const SMALLEST_BATCH: usize = 256;
const BATCH_SHARE: usize = 4;

/// What is still to be done for one step.
#[derive(Default)]
pub(crate) struct Job {
    /// Where to judge it in the clocks' order.
    pub by_clocks: Scope,
    pub rivalries: Vec<Rivalry>,
    /// The firm witnesses that it has so far.
    pub known: Vec<Violation>,
    /// Some of its close steps were left out altogether.
    pub is_crowded: bool,
    /// Steps on other times may have come on either side of it, so only what none of those touches is firm.
    pub is_blurred: bool,
    pub extent: Extent,
}

impl Job {
    /// Where it has yet to be judged.
    pub fn scopes(&self) -> impl Iterator<Item = &Scope> {
        let all = self.rivalries.iter().map(|it| &it.scope).chain([&self.by_clocks]);
        all.filter(|scope| !scope.ranges().is_empty())
    }
}

/// Close steps that may each have come on either side of a step.
pub(crate) struct Rivalry {
    pub cell: Part,
    pub scope: Scope,
    /// Those that the step's packets may come to. Whether it is idle turns on these alone.
    pub below: Vec<Position>,
    pub others: Vec<Position>,
}

/// Why a step is in question.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ground {
    /// It was judged in the clocks' order, and its close steps are now known.
    Fresh,
    /// It was judged without a late step.
    Overtaker,
    /// It is late, and was judged with steps that came after it.
    Late,
    Suspected,
}

/// The steps whose jobs have yet to be planned, each with its headers.
pub(crate) type Asked = BTreeMap<Position, (Ground, Vec<Part>)>;

pub(crate) struct Planner<'a, 'm> {
    pub network: &'a Network,
    pub review: &'m Review,
    /// The addresses at hand.
    pub within: &'m Scope,
    /// It has all the steps that touch the headers in question, from [`Review::look_back_us`] before
    /// the earliest step in question.
    pub mix: &'m mut Mix<'a>,
    pub asked: &'m mut Asked,
    pub budget: &'m Budget,
    pub lagging: Lagging<'a>,
    pub spans: Spans<'a>,
    /// The late steps in question.
    pub late: HashSet<Position>,
    /// Those that have been asked about for a prefix as part of a [batch](Self::ask_batch).
    pub batched: HashSet<(Position, Part)>,
}

impl<'a> Planner<'a, '_> {
    pub fn ask(&mut self, own: &'a Past, ground: Ground, only: Option<&[Match]>) {
        let mut parts = reach::parts(&own.reach, self.within, self.network);
        if let Some(only) = only {
            parts = parts.into_iter().flat_map(|part| reach::parts_within(only, part)).collect();
        }
        // The step may have come before an untimed one that is stamped earlier.
        if own.stamp.has_clock() {
            let from_us = own.stamp.at_us.saturating_sub(self.review.near_us);
            for untimed in self.mix.untimed_between(from_us, own.stamp.at_us).to_vec() {
                let shared = parts.iter().flat_map(|&it| reach::parts_within(&untimed.reach, it));
                shared.for_each(|part| self.add(untimed, Ground::Fresh, part));
            }
        }
        for other in self.lagging.unordered_with(own) {
            for part in parts.iter().flat_map(|&it| reach::parts_within(&other.reach, it)) {
                [own, other].into_iter().for_each(|it| self.add(it, Ground::Overtaker, part));
            }
        }
        for other in self.spans.overlapping(own) {
            for part in parts.iter().flat_map(|&it| reach::parts_within(&other.reach, it)) {
                [own, other].into_iter().for_each(|it| self.add(it, Ground::Fresh, part));
            }
        }
        let parts = parts.into_iter();
        if ground == Ground::Late {
            let stirred = parts.flat_map(|part| self.ask_late(own, part)).collect();
            self.mix.stirred.insert(own.position, stirred);
        } else {
            parts.for_each(|part| self.add(own, ground, part));
        }
    }

    /// Returns the prefixes in which the step isn't inert.
    fn ask_late(&mut self, own: &'a Past, part: Part) -> Vec<Part> {
        if self.batched.contains(&(own.position, part)) {
            return vec![part];
        }
        let stretch = self.late_stretch(own, part, own.stamp.at_us, own.stamp.as_of_us());
        if stretch.steps.len() >= SMALLEST_BATCH {
            let is_alike = |it: &&Past| {
                it.reach == own.reach
                    && self.late.contains(&it.position)
                    && !self.batched.contains(&(it.position, part))
            };
            let batch = Vec::from_iter(stretch.steps.iter().copied().filter(is_alike));
            if batch.len() >= SMALLEST_BATCH.max(stretch.steps.len() / BATCH_SHARE) {
                self.ask_batch(own, &batch, part);
                return vec![part];
            }
        }
        let stirred = self.mix.stirred_parts(own, &stretch);
        for &part in stirred.iter().filter(|_| stretch.steps.len() > 1) {
            self.add(own, Ground::Late, part);
            let stretch = self.mix.narrowed(&stretch, part);
            self.ask_overtakers(stretch, own.position, own.stamp.at_us);
        }
        stirred
    }

    /// To find out which of these are inert would take their square, and longer than to judge them all.
    fn ask_batch(&mut self, own: &'a Past, batch: &[&'a Past], part: Part) {
        let (mut first_us, mut last_us, mut last) = (u64::MAX, 0, Position(0));
        for &past in batch.iter().chain([&own]) {
            self.batched.insert((past.position, part));
            self.add(past, Ground::Late, part);
            first_us = first_us.min(past.stamp.at_us);
            (last_us, last) = (last_us.max(past.stamp.as_of_us()), last.max(past.position));
        }
        let stretch = self.late_stretch(own, part, first_us, last_us);
        self.ask_overtakers(stretch, last, first_us);
    }

    fn late_stretch(&mut self, own: &Past, part: Part, at_us: u64, placed_us: u64) -> Stretch<'a> {
        let from_us = at_us.saturating_sub(self.review.look_back_us());
        self.mix.whole_stretch(own, part, from_us, placed_us + self.review.look_ahead_us())
    }

    /// A late step may also decide how long the findings of a step just before it stood.
    fn ask_overtakers(&mut self, stretch: Stretch<'a>, late: Position, at_us: u64) {
        let ahead_us = self.review.look_ahead_us();
        let is_unaware =
            |past: &&Past| past.position < late && past.stamp.at_us + ahead_us >= at_us;
        for past in stretch.steps.into_iter().filter(is_unaware) {
            for shared in reach::parts_within(&past.reach, stretch.part) {
                self.add(past, Ground::Overtaker, shared);
            }
        }
    }

    fn add(&mut self, past: &Past, ground: Ground, part: Part) {
        if !past.stamp.has_past() || !self.within.touches(part.0, part.1) {
            return;
        }
        let (known, parts) = self.asked.entry(past.position).or_insert((ground, Vec::new()));
        *known = ground.max(*known);
        if parts.last() != Some(&part) {
            parts.push(part);
        }
    }

    /// `None` if there is nothing to do.
    pub fn job(&mut self, own: &'a Past, ground: Ground, parts: Vec<Part>) -> Option<Job> {
        if self.lagging.blurs(own) {
            // The review lists stale switches only for the times of the steps that it names.
            let parts = parts.into_iter().filter(|_| ground >= Ground::Late);
            let by_clocks = reach::scope_of_parts(parts, self.within);
            return Some(Job { by_clocks, is_crowded: true, is_blurred: true, ..Job::default() });
        }
        let (near_us, ahead_us) = (self.review.near_us, self.review.look_ahead_us());
        let extent = self.spans.extent_of(own, ahead_us);
        let (from_us, to_us) = (extent.from_us.saturating_sub(near_us), extent.to_us);
        let (mut job, mut stirring) = (Job { extent, ..Job::default() }, Vec::new());
        for part in reach::outermost(parts) {
            let close = self.mix.stretch(own, part, from_us, to_us + near_us);
            if ground != Ground::Suspected && self.mix.is_inert(own, &close) {
                continue;
            }
            stirring.push(part);
            let mut rivals = rivals(own, &close.steps, self.review);
            if rivals.len() > self.budget.most_rivals() && !own.is_local && !own.is_edit() {
                // With rewrites, any step may bear on any other. In a crowd, keep the likely ones.
                let rules = |it: &Past| reach::of(&it.step, &it.undo, Spread::Rules);
                let (own, count) = (rules(own), rivals.len());
                rivals.retain(|it| reach::overlap(&rules(it), &own));
                job.is_crowded |= rivals.len() < count;
            }
            // A window moves no edit into a span, or out of one.
            job.is_crowded |= rivals.iter().any(|it| {
                spans::overlap(own, it, near_us)
                    && [own, it].iter().any(|it| reach::is_global(&it.step))
            });
            if rivals.is_empty() {
                continue;
            }
            let longer = self.mix.stretch(own, part, from_us, to_us + ahead_us);
            let mut cells: BTreeMap<Part, Vec<&Past>> = BTreeMap::new();
            for &rival in &rivals {
                let own = reach::parts_within(&rival.reach, part);
                let own = own.filter(|cell| self.within.touches(cell.0, cell.1));
                own.for_each(|cell| cells.entry(cell).or_default().push(rival));
            }
            for (cell, narrowest) in cells {
                if self.mix.looks > self.budget.looks {
                    job.is_crowded = true;
                    break;
                }
                let close = self.mix.narrowed(&close, cell);
                let mut stirred = self.mix.stirred_parts(own, &close);
                stirred.retain(|it| self.within.touches(it.0, it.1));
                if stirred.is_empty() {
                    continue;
                }
                // With only wider rivals left, a wider cell stands for this one.
                let longer = self.mix.narrowed(&longer, cell);
                if narrowest.iter().all(|it| self.mix.is_inert(it, &longer)) {
                    continue;
                }
                // A rival for only some of the cell has a cell of its own.
                let mut rivals = rivals.clone();
                rivals.retain(|it| reach::covers(&it.reach, cell));
                job.rivalries.extend(self.rivalries((own, ground), &rivals, stirred, &longer));
            }
        }
        if ground != Ground::Fresh {
            job.by_clocks = reach::scope_of_parts(stirring, self.within);
        }
        let has_work = job.scopes().next().is_some();
        (has_work || job.is_crowded).then_some(job)
    }

    /// For the cell that `stretch` is about. The step is inert outside `stirred`, which is often a few
    /// faulty hosts of a busy prefix. Few of the rivals matter to any one of those, and each doubles the cuts.
    fn rivalries(
        &mut self,
        (own, ground): (&Past, Ground),
        rivals: &[&Past],
        stirred: Vec<Part>,
        stretch: &Stretch<'a>,
    ) -> Vec<Rivalry> {
        let cell = stretch.part;
        let (below, others): (Vec<&Past>, _) =
            rivals.iter().partition(|it| self.mix.may_rest_on(own, it, cell));
        let mut alike: BTreeMap<[Vec<Position>; 2], Vec<Part>> = BTreeMap::new();
        for part in if stirred.len() > MOST_PARTS { vec![cell] } else { stirred } {
            let stretch = self.mix.narrowed(stretch, part);
            let mut not_inert = |all: &[&Past]| {
                let those = all.iter().filter(|it| !self.mix.is_inert(it, &stretch));
                Vec::from_iter(those.map(|it| it.position))
            };
            let below = not_inert(&below);
            if ground != Ground::Fresh || !below.is_empty() || !own.stirred_in(part).is_empty() {
                alike.entry([below, not_inert(&others)]).or_default().push(part);
            }
        }
        alike.retain(|[below, others], _| !below.is_empty() || !others.is_empty());
        let rivalry = |([below, others], parts): ([_; 2], _)| Rivalry {
            cell,
            scope: reach::scope_of_parts(parts, self.within),
            below,
            others,
        };
        alike.into_iter().map(rivalry).collect()
    }
}

/// Those of the steps that may have come on either side of `own`.
fn rivals<'a>(own: &Past, steps: &[&'a Past], review: &Review) -> Vec<&'a Past> {
    let place = |it: &Past| (it.stamp.at_us, it.position);
    let overlaps = |it: &&Past| {
        !own.stamp.unchecked
            && !it.stamp.unchecked
            && it.position <= review.through
            && spans::overlap(own, it, review.near_us)
    };
    if !own.stamp.is_timed() {
        let (earlier, later) = steps.split_at(steps.partition_point(|it| place(it) <= place(own)));
        let mut rivals = overtakers(own, earlier.iter().copied(), later.iter().copied(), review);
        rivals.extend(earlier.iter().copied().filter(overlaps));
        return rivals;
    }
    let mut has_timed_one = false;
    let is_rival = |it: &&Past| {
        let is_close = !own.stamp.unchecked
            && !it.stamp.unchecked
            && it.position <= review.through
            && it.stamp.at_us.abs_diff(own.stamp.at_us) <= review.near_us
            && !held::are_in_order(own, it)
            && !follows(&it.step, &own.step)
            && !follows(&own.step, &it.step);
        has_timed_one |= is_close && it.stamp.is_timed();
        // An untimed change may come after `own` if one before it may. A window sees to edits.
        let is_between = has_timed_one && !it.is_edit() && place(it) < place(own);
        is_close && (it.stamp.is_timed() || is_between) || overlaps(it)
    };
    steps.iter().copied().filter(is_rival).collect()
}
