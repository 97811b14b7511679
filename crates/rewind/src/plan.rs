//! Decides which steps a rewind judges, for which headers, and on which cuts.
//!
//! A step's true cut holds all that its clock puts more than twice the clock error before it, and
//! some of the close steps. So a step is judged again when a late report touches its headers, and
//! with each choice of its close steps. Steps that are [inert](crate::inert) are left out of both.

use std::collections::BTreeMap;

use hopcheck_engine::{Engine, Spread};
use hopcheck_model::{Position, Scope};
use hopcheck_order::Timing;
use hopcheck_order::review::Review;

use crate::doubts::follows;
use crate::history::Past;
use crate::inert::Mix;
use crate::reach::{self, Part};

/// With up to this many close steps that matter to the same headers, every choice of them is tried.
/// With more, each is tried alone.
const MOST_RIVALS: usize = 8;
/// A review tries at most this many other cuts, and one more for every few steps in question. Any
/// more, and in a crowd each review would take longer than the last.
const MOST_CUTS: usize = 4096;
const STEPS_PER_CUT: usize = 4;
/// With fewer switches than this a cut costs less, and up to so many times as many are tried.
const LARGE_NETWORK: usize = 1000;
const MOST_CHEAPNESS: usize = 32;
/// A cut counts this many times if a step that it moves touches a prefix this short.
const BROAD_WEIGHT: usize = 8;
const BROAD_LENGTH: u8 = 8;
/// For each of those cuts, planning looks at this many steps.
const LOOKS_PER_CUT: usize = 2000;

/// What is to be done for one step.
#[derive(Default)]
pub(crate) struct Job {
    /// Where to judge it in the clocks' order.
    pub by_clocks: Scope,
    pub rivalries: Vec<Rivalry>,
    /// Some of its close steps were left out altogether.
    pub is_crowded: bool,
}

/// Close steps that may each have come on either side of a step.
pub(crate) struct Rivalry {
    pub scope: Scope,
    pub rivals: Vec<Position>,
    /// Whether the step's packets may come to any of them. If not, it is idle with all or with none.
    pub is_below: bool,
    /// Whether to try every choice, or only one rival at a time on its other side.
    pub is_thorough: bool,
    /// What each of its cuts counts for.
    weight: usize,
}

impl Rivalry {
    /// For each cut to try, the places of the rivals that are on their other side.
    pub fn choices(&self) -> Vec<Vec<usize>> {
        let places = 0..self.rivals.len();
        if !self.is_thorough {
            return places.map(|place| vec![place]).collect();
        }
        let chosen = |bits: usize| places.clone().filter(|place| bits >> place & 1 == 1).collect();
        let mut choices: Vec<Vec<usize>> = (1..1 << self.rivals.len()).map(chosen).collect();
        choices.sort_by_key(Vec::len);
        choices
    }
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

pub(crate) struct Planner<'a, 'm> {
    engine: &'a Engine,
    review: &'a Review,
    mix: &'m mut Mix<'a>,
    asked: BTreeMap<Position, (&'a Past, Ground, Vec<Part>)>,
}

impl<'a, 'm> Planner<'a, 'm> {
    /// The mix has all the steps that touch the headers in question, from
    /// [`Review::look_back_us`] before the earliest step in question.
    pub fn new(engine: &'a Engine, mix: &'m mut Mix<'a>, review: &'a Review) -> Self {
        Self { engine, review, mix, asked: BTreeMap::new() }
    }

    pub fn ask(&mut self, own: &'a Past, ground: Ground) {
        let parts = reach::parts(&own.reach, self.engine).into_iter();
        if ground == Ground::Late {
            let stirred = parts.flat_map(|part| self.ask_late(own, part)).collect();
            self.mix.stirred.insert(own.position, stirred);
        } else {
            parts.for_each(|part| self.add(own, ground, part));
        }
    }

    /// Returns the prefixes in which the step isn't inert.
    fn ask_late(&mut self, own: &'a Past, part: Part) -> Vec<Part> {
        let at_us = own.stamp.at_us;
        let from_us = at_us.saturating_sub(self.review.look_back_us());
        let to_us = own.stamp.as_of_us() + self.review.look_ahead_us();
        let stretch = self.mix.whole_stretch(own, part, from_us, to_us);
        let stirred = self.mix.stirred_parts(own, &stretch);
        // It may also decide how long the findings of a step just before it stood.
        let ahead_us = self.review.look_ahead_us();
        let is_unaware = |past: &&Past| {
            past.position < own.position
                && past.stamp.at_us + ahead_us >= at_us
                && !past.stamp.unchecked
        };
        for &part in stirred.iter().filter(|_| stretch.steps.len() > 1) {
            self.add(own, Ground::Late, part);
            for past in self.mix.narrowed(&stretch, part).steps.into_iter().filter(is_unaware) {
                for shared in reach::parts_within(&past.reach, part) {
                    self.add(past, Ground::Overtaker, shared);
                }
            }
        }
        stirred
    }

    fn add(&mut self, past: &'a Past, ground: Ground, part: Part) {
        let (_, known, parts) =
            self.asked.entry(past.position).or_insert((past, ground, Vec::new()));
        *known = ground.max(*known);
        if parts.last() != Some(&part) {
            parts.push(part);
        }
    }

    pub fn jobs(mut self) -> BTreeMap<Position, Job> {
        let cheapness = LARGE_NETWORK / self.engine.network().switch_slots().max(1);
        let mut cuts_left =
            MOST_CUTS * cheapness.clamp(1, MOST_CHEAPNESS) + self.asked.len() / STEPS_PER_CUT;
        let most_looks = self.mix.looks + cuts_left * LOOKS_PER_CUT;
        let mut jobs = BTreeMap::new();
        for (position, (own, ground, parts)) in std::mem::take(&mut self.asked) {
            let job = self.job(own, ground, reach::outermost(parts), most_looks);
            if !job.by_clocks.ranges().is_empty() || !job.rivalries.is_empty() || job.is_crowded {
                jobs.insert(position, job);
            }
        }
        // A crowd on some headers mustn't use up what the others need.
        let mut sizes: Vec<_> = jobs
            .iter()
            .flat_map(|(&at, job)| {
                job.rivalries
                    .iter()
                    .enumerate()
                    .map(move |(n, it)| (it.rivals.len(), it.weight, at, n))
            })
            .collect();
        sizes.sort_unstable();
        for (rivals, weight, position, place) in sizes {
            let job = jobs.get_mut(&position).expect("it was just listed");
            let rivalry = &mut job.rivalries[place];
            rivalry.is_thorough = rivals <= MOST_RIVALS && weight << rivals <= cuts_left;
            let cuts = if rivalry.is_thorough { (1 << rivals) - 1 } else { rivals };
            match cuts_left.checked_sub(weight * cuts) {
                Some(left) => cuts_left = left,
                None => (rivalry.rivals, job.is_crowded) = (Vec::new(), true),
            }
        }
        jobs.values_mut().for_each(|job| job.rivalries.retain(|it| !it.rivals.is_empty()));
        jobs
    }

    fn job(&mut self, own: &'a Past, ground: Ground, parts: Vec<Part>, most_looks: usize) -> Job {
        let (at_us, near_us) = (own.stamp.at_us, self.review.near_us);
        let (mut job, mut stirring) = (Job::default(), Vec::new());
        for part in parts {
            let close = self.mix.stretch(own, part, at_us.saturating_sub(near_us), at_us + near_us);
            if ground != Ground::Suspected && self.mix.is_inert(own, &close) {
                continue;
            }
            stirring.push(part);
            let rivals = rivals(own, &close.steps, self.review);
            if rivals.is_empty() {
                continue;
            }
            let until_us = at_us + self.review.look_ahead_us();
            let longer = self.mix.stretch(own, part, at_us.saturating_sub(near_us), until_us);
            let mut cells: Vec<Part> =
                rivals.iter().flat_map(|it| reach::parts_within(&it.reach, part)).collect();
            cells.sort_unstable();
            cells.dedup();
            for cell in cells {
                if self.mix.looks > most_looks {
                    job.is_crowded = true;
                    break;
                }
                let (close, longer) =
                    (self.mix.narrowed(&close, cell), self.mix.narrowed(&longer, cell));
                if self.mix.is_inert(own, &close) {
                    continue;
                }
                // A rival for only some of the cell has a cell of its own.
                let matters = |it: &&&Past| {
                    reach::parts_within(&it.reach, cell).any(|it| it == cell)
                        && !self.mix.is_inert(it, &longer)
                };
                let rivals: Vec<_> = rivals.iter().filter(matters).collect();
                let is_below = rivals.iter().any(|it| self.mix.may_rest_on(own, it, cell));
                if ground == Ground::Fresh && own.was_idle && !is_below {
                    continue;
                }
                let weight = match is_broad(own) || rivals.iter().any(|it| is_broad(it)) {
                    // It will most likely prove idle, and then none of these cuts is tried.
                    _ if own.was_idle && !is_below => 0,
                    true => BROAD_WEIGHT,
                    false => 1,
                };
                let rivals: Vec<_> = rivals.iter().map(|it| it.position).collect();
                let scope = reach::scope_of_parts([cell], self.engine);
                if !rivals.is_empty() && !scope.ranges().is_empty() {
                    job.rivalries.push(Rivalry {
                        scope,
                        rivals,
                        is_below,
                        is_thorough: false,
                        weight,
                    });
                }
            }
        }
        if ground != Ground::Fresh {
            job.by_clocks = reach::scope_of_parts(stirring, self.engine);
        }
        job
    }
}

fn is_broad(past: &Past) -> bool {
    past.reach.iter().any(|it| it.dst.is_none_or(|dst| dst.enclosing().length() <= BROAD_LENGTH))
}

/// Those of the steps that may have come on either side of `own`.
fn rivals<'a>(own: &Past, steps: &[&'a Past], review: &Review) -> Vec<&'a Past> {
    let is_timed = |it: &Past| it.stamp.timing != Timing::Untimed && !it.stamp.unchecked;
    let is_rival = |it: &&Past| {
        is_timed(own)
            && is_timed(it)
            && it.position <= review.through
            && it.stamp.at_us.abs_diff(own.stamp.at_us) <= review.near_us
            && !follows(&it.step, &own.step)
            && !follows(&own.step, &it.step)
    };
    let mut rivals: Vec<&Past> = steps.iter().copied().filter(is_rival).collect();
    if rivals.len() > MOST_RIVALS && !own.is_local {
        // With rewrites, any step may bear on any other. In a crowd, keep the likely ones.
        let rules = |it: &Past| reach::of(&it.step, &it.undo, Spread::Rules);
        let own = rules(own);
        rivals.retain(|it| reach::overlap(&rules(it), &own));
    }
    rivals
}
