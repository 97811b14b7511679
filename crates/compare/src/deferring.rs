//! Judges as a replica and its pool do, in the most awkward way that they may.

use std::sync::Arc;

use hopcheck_engine::{Ask, Begun, Engine, Progress, Scratch, Slice, Witnesses};
use hopcheck_model::{Change, Judgement, Op, Seq, Step};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) struct Deferring {
    rng: ChaCha8Rng,
    /// Each stands for a thread.
    scratches: [Scratch; 2],
    /// These three are of the step at hand.
    witnesses: Option<Arc<Witnesses>>,
    slices: Vec<Slice>,
    merged: Judgement,
}

impl Deferring {
    pub fn new(seed: u64) -> Self {
        let (scratches, witnesses, slices, merged) = Default::default();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), scratches, witnesses, slices, merged }
    }

    /// Begins the step in one shard. Either the engine or a snapshot of it goes on, and the other is
    /// spoiled, which nothing may notice.
    pub fn begin(&mut self, engine: &mut Engine, step: &Step) {
        let witnesses = self.witnesses.get_or_insert_with(|| Witnesses::new(|_, _| ()).into());
        let inverse = engine.inverse(step);
        match engine.begin(step, Ask { witnesses: Some(witnesses.clone()), ..Ask::default() }) {
            Begun::Decided(decided) => self.merged.merge(decided.judgement),
            Begun::Deferred(judging) => self.slices.push(judging.first_slice()),
        }
        let mut spoiled = engine.snapshot();
        if self.rng.random() {
            std::mem::swap(engine, &mut spoiled);
        }
        spoiled.judge(&inverse);
        let cleared = spoiled.network().switches().map(|it| it.0).choose(&mut self.rng);
        cleared.inspect(|&it| spoiled.apply(&Change::new(it, Seq(0), vec![Op::Clear]).into()));
    }

    /// Runs the slices of all shards, in any order.
    pub fn finish(&mut self) -> Judgement {
        while !self.slices.is_empty() {
            let slice = self.slices.swap_remove(self.rng.random_range(..self.slices.len()));
            match slice.run(&mut self.scratches[usize::from(self.rng.random::<bool>())]) {
                Progress::Left(left) => self.slices.extend(left),
                Progress::Decided(decided) => self.merged.merge(decided.judgement),
            }
        }
        self.witnesses = None;
        std::mem::take(&mut self.merged)
    }
}
