//! The random traces, with edits of the topology and new intents among their changes.
//!
//! None of these alters a finding, so the same faults are due as without them.

use hopcheck_model::{Edit, Step, SwitchId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random::{run_traces, seeds, trace};
use crate::service::Trace;

/// A spare switch is added, linked and removed in turn. An intent may pick any switch, so where
/// there are intents, they are declared again instead.
fn edited(seed: u64, gap_us: u64) -> Trace {
    let mut trace = trace(seed, gap_us, 1000);
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    // Changes are placed up to 50 ms after they are installed, and late ones up to 400 ms.
    let end_us =
        trace.changes.last().map_or(0, |it| it.1) + [50_000, 400_000][seed as usize / 2 % 2];
    let mut times_us: Vec<u64> = (0..9).map(|_| rng.random_range(0..end_us)).collect();
    times_us.sort_unstable();
    for (index, at_us) in times_us.into_iter().enumerate() {
        let id = SwitchId((trace.network.switch_slots() + index / 3) as u32);
        let edit = match index % 3 {
            0 => Edit::AddSwitch { id, name: "spare".into(), transit: true, u_turns: true },
            1 => Edit::AddLink([(id, "spare".into()), (SwitchId(0), "spare".into())]),
            _ => Edit::RemoveSwitch(id),
        };
        let step = match trace.intents.is_empty() {
            true => Step { edits: vec![edit], ..Step::default() },
            false => Step { intents: Some(trace.intents.clone()), ..Step::default() },
        };
        trace.edits.push((step, at_us));
    }
    trace
}

fn check(trace: impl Fn(u64) -> Trace + Sync) {
    let counts = run_traces(seeds(100), 1000, trace);
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
    assert!(counts.late > 0 && counts.withdrawn > 0);
}

#[test]
fn edits_among_close_changes_cause_no_phantom_and_hide_nothing() {
    check(|seed| edited(seed, 3000));
}

#[test]
fn nor_among_many() {
    check(|seed| edited(seed, 700));
}

#[test]
fn nor_while_the_shards_are_away() {
    check(|seed| Trace { away_us: seed % 7 * 50_000..700_000, ..edited(seed, 3000) });
}

#[test]
fn later_intents_are_not_taken_for_a_close_change() {
    let counts = run_traces([539], 1000, |seed| edited(seed, 700));
    assert_eq!((counts.phantoms, counts.missed, counts.truly_missed), (vec![], vec![], vec![]));
}
