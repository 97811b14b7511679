//! Feeds a wave of `larkspur` to one replica of each shard, which judges every other chunk as one
//! of a pair does, and prints the share of a core that each needs.
//!
//! `[SEED=1] [RATE=500000] [SECONDS=3] [SHARDS=15] cargo run --release -- [storms] [SHARD...]`
//!
//! `storms` adds a drain and then the hot prefix, whose time is given apart.
//! The feeding runs on threads named `wave`, so `perf report --comm wave` leaves the loading out.

use std::sync::Arc;

use hopcheck_cluster::Replica;
use hopcheck_cluster::message::{Feed, Share};
use hopcheck_engine::Engine;
use hopcheck_ledger::Placed;
use hopcheck_model::{KeyRange, Position, Step};
use hopcheck_workload::{Event, Scenario, Shape, Spec, Storm, Workload};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHUNK_STEPS: usize = 64;
const STORED_BEHIND: u64 = 10_000;

fn setting(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn main() {
    let (rate, seconds) = (setting("RATE", 5e5), setting("SECONDS", 3.0));
    let seed = setting("SEED", 1.0) as u64;
    let workload = Workload::new(Spec { shape: Shape::Larkspur, scale: 1.0, seed });
    let named: Vec<usize> = std::env::args().filter_map(|word| word.parse().ok()).collect();
    let ranges = common::shards(&workload, setting("SHARDS", 15.0) as u64);
    let mut ranges: Vec<_> = ranges.into_iter().enumerate().collect();
    ranges.retain(|(number, _)| named.is_empty() || named.contains(number));
    let network = Arc::new(workload.network().clone());
    let mut engines: Vec<_> =
        ranges.iter().map(|(_, range)| Engine::new(network.clone(), (*range).into())).collect();
    for parts in (0..workload.base_parts()).collect::<Vec<_>>().chunks(256) {
        let lines: Vec<_> = parts.par_iter().flat_map(|&part| workload.base_part(part)).collect();
        let load = |engine: &mut Engine| lines.iter().for_each(|it| engine.load(it.switch, &it.ops));
        engines.par_iter_mut().for_each(load);
    }
    engines.par_iter_mut().for_each(Engine::finish_load);
    let mut scenario = Scenario { rate, broad: 20.0 / rate, ..Scenario::wave(seconds) };
    if std::env::args().any(|word| word == "storms") {
        scenario.storms = vec![(Storm::Drain, 0.5), (Storm::HotPrefix, 1.0)];
    }
    let events = workload.wave().run(&scenario);
    let feeds: Vec<_> = ranges.par_iter().map(|(_, range)| feeds(&events, *range)).collect();
    let named = rayon::ThreadPoolBuilder::new().thread_name(|_| "wave".into());
    let feed = |(engine, feeds): (Engine, &Vec<(usize, Feed)>)| {
        let mut replica = Replica::new(engine, Position(0));
        let (mut total_ms, mut longest_ms, mut hot_ms) = (0.0, 0.0_f64, 0.0);
        for (_, feed) in feeds {
            let start = now_ms();
            replica.handle_feed(feed, drop);
            let ms = now_ms() - start;
            (total_ms, longest_ms) = (total_ms + ms, longest_ms.max(ms));
            if events[feed.through.0 as usize - 1].storm == Some(Storm::HotPrefix) {
                hot_ms += ms;
            }
        }
        std::mem::forget(replica);
        (feeds.iter().map(|it| it.0).sum::<usize>(), total_ms / seconds / 1e3, longest_ms, hot_ms)
    };
    let work = engines.into_par_iter().zip(&feeds).with_max_len(1).map(feed);
    let costs: Vec<_> = named.stack_size(64 << 20).build().unwrap().install(|| work.collect());
    for ((number, _), (steps, cores, longest_ms, hot_ms)) in ranges.iter().zip(&costs) {
        print!("{number:2}: {steps:7} steps, {cores:.3} cores, ");
        println!("longest chunk {longest_ms:.1} ms, hot prefix {hot_ms:.0} ms");
    }
    println!("in all: {:.3} cores", costs.iter().map(|it| it.1).sum::<f64>());
}

/// Each with its number of steps.
fn feeds(events: &[Event], range: KeyRange) -> Vec<(usize, Feed)> {
    let scope = range.into();
    let steps = events.iter().zip(1..).filter_map(|(event, position)| {
        let step = Arc::new(Step::from(event.change.clone()));
        let placed = Placed { position: Position(position), step, stamp: None };
        let is_own = placed.step.footprint().touches(&scope);
        is_own.then(|| (placed.position, postcard::to_stdvec(&placed).unwrap()))
    });
    let mut after = Position(0);
    let feed = |(number, chunk): (usize, &[(Position, Vec<u8>)])| {
        let through = chunk[chunk.len() - 1].0;
        let feed = Feed {
            after: std::mem::replace(&mut after, through),
            through,
            stored: Position(chunk[0].0.0.saturating_sub(STORED_BEHIND)),
            floor: Position(0),
            share: if number % 2 == 0 { Share::All } else { Share::Nothing },
            steps: chunk.iter().flat_map(|it| it.1.clone()).collect(),
        };
        (chunk.len(), feed)
    };
    steps.collect::<Vec<_>>().chunks(CHUNK_STEPS).enumerate().map(feed).collect()
}

fn now_ms() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}
