//! Plays a full-size timed wave on a simulated clock, and times each review in each of 15 shards.
//!
//! `cargo run --release -- [mesh] [truth] [sliced] [outage] SECONDS SEED CLOCK_ERROR_US LAG_MS`
//!
//! `truth` also counts phantoms and misses, and `sliced` pauses rewinds as a lone replica does. With
//! `outage`, shards lack their partners for the middle two thirds. For `LAG_MS`, half of the switches send nothing. Slow steps are printed too. It takes about 10 GB.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_engine::Engine;
use hopcheck_model::{Change, Judgement, KeyRange, Position, Seq, Step, SwitchId};
use hopcheck_oracle::Oracle;
use hopcheck_order::review::{Action, Found, Memory, Review, Reviewer, Task};
use hopcheck_order::{Event, Progress, Sequencer, Settings};
use hopcheck_rewind::{History, LARGE_PIECES, Rewind, SMALL_PIECES, Slice};
use hopcheck_truth::{Alarm, Installed};
use hopcheck_workload::{Scenario, Shape, Spec, Timing, Workload};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_US: u64 = 1_800_000_000_000_000;
const TICK_US: u64 = 2000;
const MARK_EVERY_US: u64 = 10_000;
const SLOW: Duration = Duration::from_millis(100);

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let shape = if words.iter().any(|it| it == "mesh") { Shape::Mesh } else { Shape::Larkspur };
    let numbers: Vec<u64> = words.iter().filter_map(|word| word.parse().ok()).collect();
    let [seconds, seed, clock_error_us, lag_ms] = numbers[..] else { panic!("give four numbers") };
    let workload = Workload::new(Spec { shape, scale: 1.0, seed });
    let timing = Some(Timing { clock_error_us, ..Timing::default() });
    let events = workload.wave().run(&Scenario { timing, ..Scenario::wave(seconds as f64) });
    let network = Arc::new(workload.network().clone());
    let parts = (0..workload.base_parts()).into_par_iter();
    let base: Vec<Change> = parts.flat_map_iter(|part| workload.base_part(part)).collect();
    let ranges = common::shards(&workload, 15);
    let load = |range: KeyRange| {
        let mut engine = Engine::new(network.clone(), range.into());
        base.iter().for_each(|change| engine.load(change.switch, &change.ops));
        engine.finish_load();
        (engine, History::default())
    };
    let mut shards: Vec<_> = ranges.into_par_iter().map(load).collect();
    let oracle = words.iter().any(|it| it == "truth").then(|| {
        let mut oracle = Oracle::new(network.clone());
        base.iter().for_each(|change| oracle.load(change.switch, &change.ops));
        oracle
    });
    drop(base);

    let (settings, slots) = (Settings::new(clock_error_us, 50, 60), network.switch_slots());
    let mut sequencer = Sequencer::new(settings, vec![Seq(0); slots], Position(0));
    let mut reviewer = Reviewer::new(settings, vec![Seq(0); slots], Memory::default());
    let (mut lanes, mut skews_us) = (vec![VecDeque::new(); slots], vec![0; slots]);
    for event in &events {
        let (switch, time_us) = (event.change.switch.index(), event.change.time_us.unwrap());
        lanes[switch].push_back(&event.change);
        skews_us[switch] = time_us - event.installed_us as i64;
    }
    let mut last_seqs = vec![Seq(0); slots];
    let mut replies: Vec<(u64, u64, Vec<Found>)> = Vec::new();
    let (mut spent_ms, mut rewinds_ms, mut notices) = ([0.0; 3], Vec::new(), 0);
    let (mut placed_changes, mut witnesses) = (Vec::new(), Vec::new());
    let (is_sliced, mut holds_ms) = (words.iter().any(|it| it == "sliced"), Vec::new());
    let has_outage = words.iter().any(|it| it == "outage");
    let mut end_us = events.last().unwrap().change.at_us.unwrap() + 1_000_000;
    for at_us in (0..).step_by(TICK_US as usize) {
        if !replies.is_empty() || reviewer.backlog() != (0, 0) {
            end_us = end_us.max(at_us + 500_000);
        } else if at_us > end_us {
            break;
        }
        let now_us = START_US + at_us;
        // A third of the way in, half of the switches are cut off, as when their gateway dies.
        let is_lagging = (0..lag_ms * 1000).contains(&at_us.wrapping_sub(seconds * 1_000_000 / 3));
        for index in (0..slots).filter(|index| !is_lagging || index % 2 == 0) {
            while let Some(change) = lanes[index].pop_front_if(|it| it.at_us.unwrap() <= at_us) {
                last_seqs[index] = change.seq;
                let time_us = change.time_us.map(|it| it + START_US as i64);
                sequencer.handle_change(Change { time_us, ..change.clone() }, (), now_us);
            }
            if at_us == 0 || (at_us / TICK_US + index as u64) % (MARK_EVERY_US / TICK_US) == 0 {
                let unsent_us = lanes[index].front().map_or(i64::MAX, |it| it.time_us.unwrap() - 1);
                let time_us = unsent_us.min(at_us as i64 + skews_us[index]);
                let (switch, last_seq) = (SwitchId(index as u32), last_seqs[index]);
                let time_us = START_US.saturating_add_signed(time_us);
                let progress = Progress { switch, time_us, last_seq, sign_off: false };
                sequencer.handle_progress(&[progress], now_us);
            }
        }
        let mut placed = Vec::new();
        while let Some(Event::Placed { position, change, stamp, .. }) = sequencer.poll(now_us) {
            placed_changes.push((change.switch, change.seq));
            let step = Step::from(change);
            reviewer.handle_step(position, &step, stamp);
            placed.push((position, step, stamp));
        }
        let mut judgements = vec![Judgement::default(); placed.len()];
        for (shard, (engine, history)) in shards.iter_mut().enumerate() {
            let judge = || {
                for ((position, step, stamp), all) in placed.iter().zip(&mut judgements) {
                    if step.footprint().touches(engine.scope()) {
                        let start = Instant::now();
                        all.merge(history.judge(engine, *position, step, *stamp));
                        if start.elapsed() > SLOW {
                            let (took, change) = (start.elapsed(), &step.changes[0]);
                            let (name, ops) = (network.switch_name(change.switch), &change.ops);
                            println!(
                                "{took:.0?} in shard {shard}: {:?} by {name} {ops:?}",
                                all.kinds()
                            );
                        }
                    }
                }
            };
            spent_ms[0] += timed("judging", judge).0;
        }
        for ((position, step, stamp), judgement) in placed.iter().zip(judgements) {
            if Reviewer::must_weigh(&judgement) {
                reviewer.handle_judgement(*position, step, stamp.unwrap(), judgement, &sequencer);
            }
        }
        let is_out = has_outage && (1..5).contains(&(6 * at_us / (seconds * 1_000_000)));
        reviewer.limit_depth(is_out.then_some(20_000), &sequencer);
        for (_, id, found) in replies.extract_if(.., |it| it.0 <= now_us) {
            reviewer.handle_reply(id, found);
        }
        let judged = sequencer.position();
        while let Some(action) = reviewer.poll(&mut sequencer, &network, judged) {
            let (id, review, footprint) = match action {
                Action::Ask { id, review, footprint } => (id, review, footprint),
                Action::Rule { position, judgement } => {
                    witnesses.push((placed_changes[position.0 as usize - 1], judgement.violations));
                    continue;
                }
                Action::Publish(notice) => {
                    notices += 1;
                    let switch = network.switch_id(&notice.switch).unwrap();
                    witnesses.push(((switch, notice.seq), notice.violations));
                    continue;
                }
                Action::Remember(_) => continue,
            };
            let is_weighing = matches!(review.task, Task::Weigh(_));
            let ask = |(shard, (engine, history)): (usize, &mut (Engine, History))| {
                let is_asked = footprint.touches(engine.scope());
                let sort = if is_weighing { "weighing" } else { "rewinding" };
                timed(&format!("{sort}-{shard}"), || {
                    if is_asked {
                        answer(history, engine, &review, is_sliced || is_out)
                    } else {
                        Default::default()
                    }
                })
            };
            let (times_ms, found): (Vec<f64>, Vec<_>) =
                shards.par_iter_mut().enumerate().map(ask).unzip();
            let (found, holds): (Vec<_>, Vec<_>) = found.into_iter().unzip();
            holds_ms.extend(holds.concat());
            let longest_ms = times_ms.iter().copied().fold(0.0, f64::max);
            spent_ms[if is_weighing { 1 } else { 2 }] += times_ms.iter().sum::<f64>();
            rewinds_ms.extend((!is_weighing).then_some(longest_ms));
            if let Task::Rewind { late, again, .. } = &review.task {
                let (late, again, unsure) = (late.len(), again.len(), review.unsure.len());
                println!(
                    "{} ms: {late} late, {again} again, {unsure} unsure: {times_ms:.0?}",
                    at_us / 1000
                );
            } else if longest_ms > 20.0 {
                println!("{} ms: weighing: {times_ms:.0?}", at_us / 1000);
            }
            replies.push((now_us + (longest_ms * 1e3) as u64, id, found.concat()));
        }
    }
    rewinds_ms.sort_by(f64::total_cmp);
    let share = |percent: usize| rewinds_ms[(rewinds_ms.len() - 1) * percent / 100];
    println!("judging, weighing and rewinding took {spent_ms:.0?} ms in all shards");
    println!(
        "{} rewinds; in the slowest shard p50, p90, longest {:.0?} ms; {notices} notices, {} crowded",
        rewinds_ms.len(),
        [50, 90, 100].map(share),
        reviewer.crowded(),
    );
    let over = |ms: f64| holds_ms.iter().map(|it| (it - ms).max(0.0)).sum::<f64>();
    println!(
        "the longest that one held its shard was {:.0} ms; in all, {:.0} ms past 20, and {:.0} past 40",
        holds_ms.iter().copied().fold(0.0, f64::max),
        over(20.0),
        over(40.0),
    );
    if let Some(oracle) = oracle {
        let alarms = witnesses.iter().flat_map(|&((switch, seq), ref all)| {
            all.iter().map(move |witness| Alarm { switch, seq, witness })
        });
        let mut installed: Vec<_> = events
            .iter()
            .map(|it| Installed {
                change: &it.change,
                true_us: it.installed_us,
                kinds: Some(&it.kinds),
            })
            .collect();
        installed.sort_by_key(|it| it.true_us);
        let (alarms, start) = (alarms.collect::<Vec<_>>(), Instant::now());
        let tally = hopcheck_truth::check(oracle, &installed, &alarms, clock_error_us);
        println!("{} alarms, checked in {:.0?}: {tally:?}", alarms.len(), start.elapsed());
    }
}

/// Also gives the length of each of a rewind's slices.
fn answer(
    history: &mut History,
    engine: &mut Engine,
    review: &Review,
    is_sliced: bool,
) -> (Vec<Found>, Vec<f64>) {
    let (mut start, mut holds_ms) = (cpu_time(), Vec::new());
    let Some(mut rewind) = Rewind::new(history, engine, review) else {
        return (history.review(engine, review), holds_ms);
    };
    let steps = if is_sliced { SMALL_PIECES } else { LARGE_PIECES };
    loop {
        let mut slice = Slice::default();
        let should_pause = &mut || is_sliced && slice.is_over(cpu_time() - start);
        let found = rewind.advance(history, engine, steps, should_pause);
        holds_ms.push((cpu_time() - start).as_secs_f64() * 1e3);
        start = cpu_time();
        if let Some(found) = found {
            return (found, holds_ms);
        }
    }
}

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
}

/// The thread's name lets `perf report --sort comm,sym` tell the sorts of work apart.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> (f64, T) {
    let _ = rustix::thread::set_name(&std::ffi::CString::new(name).unwrap());
    let start = cpu_time();
    let done = work();
    let took = cpu_time() - start;
    let _ = rustix::thread::set_name(c"between");
    (took.as_secs_f64() * 1e3, done)
}
