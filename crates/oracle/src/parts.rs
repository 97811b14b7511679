//! Shares the parts of some blocks out among the cores, within the limits on work and memory.

use crate::blocks::Block;
use crate::cut::Cut;
use crate::exact::Exact;
use crate::findings::Finding;
use crate::limits::{Limits, Meter};
use crate::sets::Sets;
use crate::witness::witness;
use hopcheck_model::{Header, Key, KeyRange, Violation};
use rayon::prelude::*;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

const SLICES_PER_BLOCK: usize = 2048;
/// Compiled lists are kept from one part to the next until they have this many entries.
const MOST_KEPT: usize = 8_000_000;

/// The work on one verdict or audit.
pub(crate) struct Effort {
    limits: Limits,
    work: AtomicU64,
    has_given_up: AtomicBool,
    /// The destinations that were given up on.
    unfinished: Mutex<Vec<KeyRange>>,
}

enum Part<T> {
    Due(Box<Block>, Vec<u128>),
    Done(T),
    LeftOut,
}

impl Effort {
    pub fn new(limits: Limits) -> Effort {
        let (work, has_given_up, unfinished) = Default::default();
        Effort { limits, work, has_given_up, unfinished }
    }

    pub fn has_given_up(&self) -> bool {
        self.has_given_up.load(Relaxed)
    }

    pub fn into_unfinished(self) -> Vec<KeyRange> {
        self.unfinished.into_inner().expect("a panic ends the question")
    }

    fn is_spent(&self) -> bool {
        self.work.load(Relaxed) > self.limits.work
    }

    fn give_up_on(&self, range: KeyRange) {
        self.has_given_up.store(true, Relaxed);
        self.unfinished.lock().expect("a panic ends the question").push(range);
    }

    /// Does `work` on each part of the blocks, and leaves out the rest once it `is_over`.
    ///
    /// The cores share the memory evenly. Parts that need more are done again on fewer cores, and at
    /// last on one, so the number of cores makes nothing too complex.
    pub fn each_part<T: Send>(
        &self,
        [before, after]: [&Cut; 2],
        blocks: Vec<Block>,
        is_over: impl Fn() -> bool + Sync,
        work: impl Fn(&mut Sets, &mut Exact) -> T + Sync,
    ) -> Vec<T> {
        let attempt = |exact: &mut Exact, part, cores| match part {
            Part::Due(..) if is_over() => Part::LeftOut,
            Part::Due(block, slices) => self.attempt(exact, (*block, slices), cores, &work),
            part => part,
        };
        let mut cores = rayon::current_num_threads();
        let blocks = blocks.into_par_iter().with_max_len(1).filter(|_| !is_over());
        let parts = blocks.flat_map(|it| it.parts(&it.slices(before, after), SLICES_PER_BLOCK));
        let first = |exact: &mut _, (block, slices)| {
            attempt(exact, Part::Due(Box::new(block), slices), cores)
        };
        let mut parts: Vec<Part<T>> = parts.map_init(Exact::default, first).collect();
        while cores > 1 {
            cores = cores.div_ceil(4);
            let mut due = Vec::from_iter(parts.iter_mut().filter(|it| matches!(it, Part::Due(..))));
            let share = due.len().div_ceil(cores).max(1);
            due.par_chunks_mut(share).for_each(|own| {
                let exact = &mut Exact::default();
                for part in own {
                    **part = attempt(exact, std::mem::replace(part, Part::LeftOut), cores);
                }
            });
        }
        let done = |part| if let Part::Done(done) = part { Some(done) } else { None };
        parts.into_iter().filter_map(done).collect()
    }

    fn attempt<T>(
        &self,
        exact: &mut Exact,
        (block, slices): (Block, Vec<u128>),
        cores: usize,
        work: impl Fn(&mut Sets, &mut Exact) -> T,
    ) -> Part<T> {
        if self.is_spent() {
            self.give_up_on(block.range);
            return Part::LeftOut;
        }
        let entries = self.limits.entries / cores;
        if exact.diagrams.entries() > MOST_KEPT.min(entries / 4) {
            *exact = Exact::default();
        }
        let meter = Meter::new(Limits { entries, ..self.limits });
        meter.hold(exact.diagrams.entries());
        exact.diagrams.meter = meter.clone();
        let done = work(&mut Sets::new(block, slices.clone()).on(&meter), exact);
        if meter.has_run_out() {
            *exact = Exact::default();
        }
        if meter.is_full() && cores > 1 {
            return Part::Due(Box::new(block), slices);
        }
        self.work.fetch_add(meter.work(), Relaxed);
        if meter.has_run_out() {
            self.give_up_on(block.range);
            return Part::LeftOut;
        }
        Part::Done(done)
    }

    /// Seeks the witness of a header whose block has been done, which had more to hold. `None` if
    /// that is past the limits.
    pub fn witness(
        &self,
        [cut, intents]: [&Cut; 2],
        finding: &Finding,
        header: &Header,
    ) -> Option<Violation> {
        let meter = Meter::new(self.limits);
        let witness = witness(cut, intents, finding, (header, Sets::of_one(header).on(&meter)));
        if meter.has_run_out() {
            self.give_up_on(KeyRange { first: Key::of(header), last: Key::of(header) });
            return None;
        }
        Some(witness.expect("a finding has a path that shows it"))
    }
}
