//! Random timed and untimed changes, with copies, gaps, resyncs, `after`s, wrong clocks and reservations.

use std::collections::BTreeMap;

use hopcheck_model::{
    Change, Op, Outline, PackedChange, Position, Scope, Seq, Step, SwitchId, VrfId,
};
use hopcheck_order::{Event, Progress, Sequencer, Settings};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const START_US: u64 = 1_800_000_000_000_000;
const SWITCHES: u32 = 4;
const CHANGES: u64 = 200;

/// In the order of their arrival, each with its millisecond.
fn arrivals(rng: &mut ChaCha8Rng) -> Vec<(u64, Change)> {
    let (mut made, mut arrivals) = (Vec::<Change>::new(), Vec::new());
    for ms in 0..CHANGES {
        let switch = SwitchId(rng.random_range(0..SWITCHES));
        let seq = Seq(made.iter().filter(|it| it.switch == switch).count() as u64 + 1);
        let route =
            Op::DeleteRoute { vrf: VrfId(0), dst: format!("10.0.0.{ms}/32").parse().unwrap() };
        let resync = rng.random_bool(0.03);
        let skew_us = if rng.random_bool(0.1) { rng.random_range(-90_000..90_000) } else { 0 };
        let awaited = made.choose(rng).filter(|_| rng.random_bool(0.1));
        let change = Change {
            resync,
            time_us: rng.random_bool(0.9).then_some((START_US + 1000 * ms) as i64 + skew_us),
            after: Vec::from_iter(awaited.map(|it| (it.switch, it.seq))),
            ..Change::new(switch, seq, vec![if resync { Op::Clear } else { route }])
        };
        for _ in 0..if rng.random_bool(0.1) { 2 } else { 1 } {
            arrivals
                .push((ms + [0, 0, 0, 0, 0, 1, 3, 20, 90].choose(rng).unwrap(), change.clone()));
        }
        made.push(change);
    }
    arrivals.sort_by_key(|it| it.0);
    arrivals
}

/// Every event, with packed changes decoded, and how many those were.
fn play(seed: u64, packs: bool) -> (Vec<Event<usize>>, usize) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut sequencer = Sequencer::new(Settings::default(), [], Position(0));
    let (arrivals, mut events, mut packed_count) = (arrivals(rng), Vec::new(), 0);
    let set_back_ms = rng.random_range(0..4 * CHANGES);
    for ms in 0..4 * CHANGES {
        let now_us = START_US + 1000 * ms;
        if ms == set_back_ms && ms < CHANGES {
            sequencer.handle_nodes_time(-200_000);
        }
        let is_reserved = ms < CHANGES && rng.random_bool(0.1);
        sequencer.reserve(if is_reserved { Scope::everything() } else { Scope::default() });
        for (tag, (_, change)) in arrivals.iter().enumerate().filter(|it| it.1.0 == ms) {
            let step = postcard::to_stdvec(&Step::from(change.clone())).unwrap();
            match Outline::read(&step).filter(|it| packs && sequencer.can_schedule(&it.0)) {
                Some((it, _)) => {
                    sequencer.schedule_packed(PackedChange::new(it, &step, None), tag, now_us)
                }
                None => _ = sequencer.handle_change(change.clone(), tag, now_us),
            }
        }
        let idle = Progress::new(SwitchId(SWITCHES), now_us - 30_000, Seq(0));
        sequencer.handle_progress(&[idle], now_us);
        events.extend(std::iter::from_fn(|| sequencer.poll(now_us)).map(|event| match event {
            Event::PlacedPacked { position, packed, stamp, tag } => {
                packed_count += 1;
                Event::Placed { position, change: packed.decode(), stamp, tag }
            }
            event => event,
        }));
    }
    assert_eq!((events.len(), sequencer.held_weight()), (arrivals.len(), 0), "seed {seed}");
    (events, packed_count)
}

fn check_order(events: &[Event<usize>]) -> Result<(), String> {
    let mut placed = BTreeMap::<SwitchId, Seq>::new();
    for event in events {
        let last = |switch| placed.get(&switch).copied().unwrap_or_default();
        let is_right = match event {
            Event::Placed { change, .. } => {
                let next = last(change.switch).next();
                let is_right = (change.seq == next || change.resync && change.seq > next)
                    && change.after.iter().all(|&(other, seq)| last(other) >= seq);
                placed.insert(change.switch, change.seq);
                is_right
            }
            Event::Repeat { change, .. } | Event::Refused { change, .. } => {
                change.seq <= last(change.switch)
            }
            Event::PlacedPacked { .. } => false,
        };
        is_right.then_some(()).ok_or_else(|| format!("{event:?}"))?;
    }
    Ok(())
}

#[test]
fn each_is_answered_once_and_in_order_whether_or_not_it_is_packed() {
    let mut packed = 0;
    for seed in 0..1000 {
        let [(plain, _), (events, count)] = [false, true].map(|packs| play(seed, packs));
        assert_eq!(check_order(&events), Ok(()), "seed {seed}");
        assert!(
            events == plain,
            "seed {seed}: {:#?}",
            events.iter().zip(&plain).find(|it| it.0 != it.1)
        );
        packed += count;
    }
    assert!(packed > 10_000, "only {packed} were packed");
}
