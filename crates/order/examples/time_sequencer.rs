//! Times the sequencer alone, on one core, with 6,000 switches.

use std::time::Instant;

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Progress, Sequencer, Settings};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SWITCHES: usize = 6000;
const CHANGES: usize = 2_000_000;
const START_US: u64 = 1_800_000_000_000_000;

/// One change a microsecond.
fn changes(rng: &mut ChaCha8Rng, timed: bool) -> Vec<Change> {
    let mut seqs = vec![Seq(0); SWITCHES];
    let change = |index: usize| {
        let switch = rng.random_range(0..SWITCHES);
        seqs[switch] = seqs[switch].next();
        let time_us = timed.then_some(START_US as i64 + index as i64);
        Change { time_us, ..Change::new(SwitchId(switch as u32), seqs[switch], Vec::new()) }
    };
    (0..CHANGES).map(change).collect()
}

/// Hands in a millisecond's changes at a time, and each switch's progress every 10 ms.
fn time(what: &str, changes: Vec<Change>) {
    let timed = changes[0].time_us.is_some();
    let mut sequencer = Sequencer::new(Settings::default(), [], Position(0));
    let (mut seqs, mut placed, start) = (vec![Seq(0); SWITCHES], 0, Instant::now());
    let mut changes = changes.into_iter();
    for round in 1..CHANGES / 1000 + 100 {
        let now_us = START_US + round as u64 * 1000;
        for change in changes.by_ref().take(1000) {
            seqs[change.switch.index()] = change.seq;
            sequencer.handle_change(change, (), now_us);
        }
        let report = |index: usize| Progress::new(SwitchId(index as u32), now_us - 1, seqs[index]);
        let due = (round % 10..SWITCHES).step_by(10).filter(|_| timed);
        sequencer.handle_progress(&due.map(report).collect::<Vec<_>>(), now_us);
        placed += std::iter::from_fn(|| sequencer.poll(now_us)).count();
    }
    assert_eq!((placed, sequencer.position()), (CHANGES, Position(CHANGES as u64)));
    println!(
        "{what}: {:.1} million a second",
        CHANGES as f64 / start.elapsed().as_secs_f64() / 1e6
    );
}

fn main() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    time("in order", changes(rng, false));
    let mut shuffled = changes(rng, false);
    shuffled.chunks_mut(100_000).for_each(|chunk| chunk.shuffle(rng));
    time("shuffled 100,000 at a time", shuffled);
    time("timed", changes(rng, true));
}
