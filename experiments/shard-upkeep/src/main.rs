//! Measures the memory, the pauses and the audit of single shards, with no cluster.
//!
//! ```sh
//! shard-upkeep FOLDER cut SHAPE SCALE SEED SECONDS [SHARD...]    # of 15, each with its wave
//! shard-upkeep FOLDER SHARD... [audit] [apply | narrow | judge | watch] [audit-after] [STEPS]s [CACHE_ITEMS]c
//! ```
//!
//! `narrow` only applies the broad steps, and `watch` follows the faults. Times are each thread's processor time.

mod cut;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use clap::ValueEnum;
use cut::Record;
use hopcheck_engine::{Engine, Settings, Watch};
use hopcheck_model::{Fault, Network, Op, Step};
use hopcheck_workload::{Shape, Spec};
use rayon::prelude::*;

#[cfg(not(feature = "system"))]
use mimalloc::MiMalloc as Inner;
#[cfg(feature = "system")]
use std::alloc::System as Inner;

thread_local!(static LIVE: Cell<isize> = const { Cell::new(0) });

struct Counting;

unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE.set(LIVE.get() + layout.size() as isize);
        unsafe { Inner.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE.set(LIVE.get() - layout.size() as isize);
        unsafe { Inner.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        LIVE.set(LIVE.get() + size as isize - layout.size() as isize);
        unsafe { Inner.realloc(pointer, layout, size) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let folder = Path::new(&words[0]);
    if words[1] == "cut" {
        let shape = Shape::from_str(&words[2], true).unwrap();
        let spec = Spec { shape, scale: words[3].parse().unwrap(), seed: words[4].parse().unwrap() };
        return cut::cut(spec, words[5].parse().unwrap(), &shards_of(&words[6..]), folder);
    }
    let network: Arc<Network> =
        postcard::from_bytes(&std::fs::read(folder.join("network")).unwrap()).unwrap();
    let shards = shards_of(&words);
    println!("network: {} MB", LIVE.get() >> 20);
    let run = |&shard: &u64| shard_run(folder, shard, network.clone(), &words);
    let live: isize = shards.par_iter().with_max_len(1).map(run).sum();
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident: u64 = pages.split(' ').nth(1).unwrap().parse().unwrap();
    println!("in all: {live} MB live, {} MB resident", resident >> 8);
}

fn shards_of(words: &[String]) -> Vec<u64> {
    let named: Vec<u64> = words.iter().filter_map(|word| word.parse().ok()).collect();
    if named.is_empty() { (0..cut::SHARDS).collect() } else { named }
}

/// Returns the megabytes that the shard holds at the end, and never frees them.
fn shard_run(folder: &Path, shard: u64, network: Arc<Network>, words: &[String]) -> isize {
    let has = |word: &str| words.iter().any(|it| it == word);
    let most = words.iter().find_map(|word| word.strip_suffix('s')?.parse().ok());
    let mut settings = Settings::default();
    let cache_items = words.iter().find_map(|word| word.strip_suffix('c')?.parse().ok());
    settings.cache_items = cache_items.unwrap_or(settings.cache_items);
    let mut file = BufReader::new(File::open(folder.join(shard.to_string())).unwrap());
    let mut records = std::iter::from_fn(|| {
        let mut length = [0; 4];
        file.read_exact(&mut length).ok()?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        file.read_exact(&mut bytes).unwrap();
        Some(postcard::from_bytes::<Record>(&bytes).unwrap())
    });
    let Some(Record::Range(range)) = records.next() else { panic!("not a shard") };
    let (start, empty) = (now_ms(), LIVE.get());
    let live = || (LIVE.get() - empty) >> 20;
    let mut engine = Engine::with_settings(network, range.into(), settings);
    loop {
        match records.next().unwrap() {
            Record::Routes(actions, rows) => {
                for (vrf, dst, cells) in rows {
                    for (switch, action) in cells {
                        let action = actions[action as usize].clone();
                        engine.load(switch, &[Op::SetRoute { vrf, dst, action }]);
                    }
                }
            }
            Record::Other(switch, op) => engine.load(switch, &[op]),
            _ => break,
        }
    }
    let read = now_ms();
    engine.finish_load();
    let (stats, indexing) = (engine.stats(), now_ms() - read);
    let mut out = format!(
        "{shard}: load {:.0} + {indexing:.0} ms, {} MB, {} routes, {} classes, {} actions, {} filters",
        read - start, live(), stats.routes, stats.classes, stats.actions, stats.filters
    );
    let audit = |engine: &mut Engine, out: &mut String| {
        let start = now_ms();
        let audit = engine.audit();
        let (ms, faults) = (now_ms() - start, audit.faults.len());
        write!(out, "\n  audit {ms:.0} ms, {faults} faults, too complex {:?}, {} MB", audit.too_complex, live()).unwrap();
    };
    if has("audit") {
        audit(&mut engine, &mut out);
    }
    let mut watch = Watch::new(engine);
    if has("watch") {
        let start = now_ms();
        let faults = watch.count().faults.len();
        write!(out, "\n  count {:.0} ms, {faults} faults", now_ms() - start).unwrap();
    }
    if has("apply") || has("narrow") || has("judge") || has("watch") {
        let mut times = BTreeMap::<String, Vec<(f32, u32)>>::new();
        for (number, record) in records.take(most.unwrap_or(usize::MAX)).enumerate() {
            let Record::Step(step, broad, safe) = record else { panic!("not a step") };
            if number % 1_000_000 == 999_999 {
                // Less the times, which take 8 bytes each.
                let noted: usize = times.values().map(|it| it.capacity() * 8).sum();
                write!(out, ", {} MB", live() - (noted >> 20) as isize).unwrap();
            }
            let start = now_ms();
            if has("watch") {
                watch.follow(&step);
            } else if has("judge") || has("narrow") && !broad {
                let judgement = watch.engine().judge(&step);
                assert!(judgement.doubt.is_none() && (!safe || judgement.is_safe()), "{step:?}");
            } else {
                watch.engine().apply(&step);
            }
            let ms = (now_ms() - start) as f32;
            times.entry(sort_of(&step, broad, safe)).or_default().push((ms, number as u32));
        }
        for (sort, mut times) in times {
            times.sort_by(|a, b| b.0.total_cmp(&a.0));
            let (count, total) = (times.len(), times.iter().map(|it| it.0).sum::<f32>());
            let (median, slow) = (times[count / 2].0, times.iter().filter(|it| it.0 > 1.0).count());
            write!(out, "\n  {sort}: {count}, {total:.0} ms, p50 {median:.3}, {slow} over 1 ms, worst {:.1?}", &times[..count.min(4)]).unwrap();
        }
        write!(out, "\n  after the wave {} MB", live()).unwrap();
    }
    if has("audit-after") {
        audit(watch.engine(), &mut out);
        if has("watch") {
            let causes = |faults: Vec<Fault>| Vec::from_iter(Fault::merge(faults).into_iter().map(|it| it.cause));
            assert_eq!(causes(watch.faults().collect()), causes(watch.engine().audit().faults));
        }
    }
    println!("{out}");
    std::mem::forget(watch);
    live()
}

fn sort_of(step: &Step, broad: bool, safe: bool) -> String {
    let what = match step.ops().next().map(|(_, op)| op) {
        Some(Op::SetFilter(_) | Op::DeleteFilter { .. }) => "filter",
        Some(Op::SetGroup { .. } | Op::DeleteGroup { .. }) => "group",
        Some(Op::SetPort { .. }) => "port",
        _ => "route",
    };
    format!("{} {what} {}", if broad { "broad" } else { "narrow" }, if safe { "safe" } else { "unsafe" })
}

fn now_ms() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}
