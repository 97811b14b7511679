//! A thousand switches make a change a millisecond between them, and the service hears of it late.

use std::collections::VecDeque;
use std::ops::Range;

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Event, Progress, Sequencer, Settings};

const START_US: u64 = 1_800_000_000_000_000;
const SWITCHES: usize = 1000;
/// A gateway reads this many connections in a millisecond, and at most so many reports of each.
const READS: usize = 150;
const REPORTS_PER_READ: usize = 40;

#[derive(Default)]
struct Outcome {
    late: usize,
    /// For each millisecond, how long its change waited for a position.
    waits_ms: Vec<Option<u64>>,
}

/// For six seconds. `is_read` says whether a switch's connection is read in a millisecond, and in
/// `asleep` the leader does nothing at all.
fn run(asleep: Range<u64>, is_read: impl Fn(usize, u64) -> bool) -> Outcome {
    let mut sequencer = Sequencer::new(Settings::default(), [], Position(0));
    let (mut queues, mut seqs) = (vec![VecDeque::new(); SWITCHES], [Seq(0); SWITCHES]);
    let (mut outcome, mut turns) = (Outcome::default(), (0..SWITCHES).cycle());
    for ms in 0..6000 {
        let (now_us, changing) = (START_US + ms * 1000, ms as usize * 7 % SWITCHES);
        seqs[changing] = seqs[changing].next();
        outcome.waits_ms.push(None);
        for index in (0..SWITCHES).filter(|&it| it == changing || it % 10 == ms as usize % 10) {
            let (switch, last_seq) = (SwitchId(index as u32), seqs[index]);
            let progress = Progress::new(switch, now_us, last_seq);
            queues[index].push_back((progress, (index == changing).then_some(ms)));
        }
        if asleep.contains(&ms) {
            continue;
        }
        for index in turns.by_ref().take(READS).filter(|&it| is_read(it, ms)) {
            let count = queues[index].len().min(REPORTS_PER_READ);
            for (progress, changed_ms) in queues[index].drain(..count) {
                if let Some(changed_ms) = changed_ms {
                    let change = Change::new(progress.switch, progress.last_seq, Vec::new());
                    let time_us = Some(progress.time_us as i64);
                    sequencer.handle_change(Change { time_us, ..change }, changed_ms, now_us);
                }
                sequencer.handle_progress(&[progress], now_us);
            }
        }
        while let Some(Event::Placed { stamp, tag, .. }) = sequencer.poll(now_us) {
            outcome.late += usize::from(stamp.unwrap().is_late() && tag >= 100);
            outcome.waits_ms[tag as usize] = Some(ms - tag);
        }
    }
    outcome
}

fn longest_wait_ms(outcome: &Outcome, span: Range<usize>) -> u64 {
    outcome.waits_ms[span].iter().flatten().copied().max().unwrap()
}

#[test]
fn the_backlog_of_frozen_gateways_or_of_a_paused_leader_is_sorted() {
    // After the first second, the gateways read at a tenth of their speed.
    let is_slow = |ms: u64| (2000..3500).contains(&ms) && !ms.is_multiple_of(11);
    let frozen = run(0..0, |_, ms| !(1000..2000).contains(&ms) && !is_slow(ms));
    let paused = run(1000..2000, |_, ms| !is_slow(ms));
    for outcome in [frozen, paused] {
        assert!(outcome.late <= 10, "{} changes are late", outcome.late);
        assert!(longest_wait_ms(&outcome, 4000..5900) <= 20);
    }
}

#[test]
fn so_is_that_of_one_gateway_that_keeps_losing_its_core() {
    let outcome = run(0..0, |switch, ms| switch % 2 == 0 || ms < 1000 || ms % 300 >= 150);
    assert!(outcome.late <= 30, "{} changes are late", outcome.late);
}

#[test]
fn a_few_silent_switches_are_waited_for_as_stated_and_a_crowd_only_once() {
    let silent = |count| run(0..0, move |switch, ms| switch >= count || ms < 1000);
    assert!(longest_wait_ms(&silent(50), 100..5900) <= 60);
    let half = silent(500);
    assert!(longest_wait_ms(&half, 100..1300) <= 270);
    assert!(longest_wait_ms(&half, 1300..5900) <= 20);
}

#[test]
fn switches_that_stall_one_by_one_do_not_prolong_the_wait_for_a_backlog() {
    // Twenty a second stall for three seconds each.
    let is_stalled = |switch: usize, ms: u64| (0..3000).contains(&(ms as i64 - switch as i64 * 50));
    let outcome = run(1000..2000, |switch, ms| !is_stalled(switch, ms));
    let prompt = (3000..5900).filter(|&ms| !is_stalled(ms * 7 % SWITCHES, ms as u64 + 10));
    let slow = prompt.filter(|&ms| outcome.waits_ms[ms].is_none_or(|it| it > 60));
    assert!(slow.count() <= 3);
}

#[test]
fn nor_the_wait_for_a_gateway_that_is_always_a_little_late() {
    let is_stalled = |switch: usize, ms: u64| (0..3000).contains(&(ms as i64 - switch as i64 * 50));
    let outcome = run(0..0, |switch, ms| {
        !is_stalled(switch, ms) && (switch % 2 == 0 || (ms + switch as u64 / 2) % 80 < 8)
    });
    let prompt = (1000..2800).filter(|&ms| ms * 7 % SWITCHES >= 120);
    let longest_ms = prompt.map(|ms| outcome.waits_ms[ms].unwrap()).max().unwrap();
    assert!(longest_ms <= 150, "{longest_ms}");
}

#[test]
fn a_long_outage_gives_clients_longer_to_connect_again() {
    // A few are back at once, and the rest half a second later.
    let outcome =
        run(0..0, |switch, ms| !(1000..if switch < 10 { 4000 } else { 4500 }).contains(&ms));
    assert!(outcome.late <= 10, "{} changes are late", outcome.late);
}
