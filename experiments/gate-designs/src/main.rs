//! Plays a gated wave through the real leader and 30 real replicas, in one thread and on a virtual clock.
//!
//! A replica takes the CPU time that it really uses, as if it had a core to itself. A message takes a
//! fixed time, and so does a commit. The leader and the gateways cost nothing. So designs can be
//! compared on a busy machine, but the waits aren't those of a cluster.
//!
//! `cargo run --release -- SCALE SEED SECONDS [no-overtaking] [half-gated] [slower] [trace]`
//!
//! With `slower`, whatever a message takes beyond 15 ms counts ten times. `trace` prints the messages that
//! take long, and the longest wait of each 100 ms in which one is long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::message::*;
use hopcheck_cluster::{
    Bucket, Leader, LinkId, Output, Replica, Settings, ShardId, Weights, reads,
};
use hopcheck_engine::Engine;
use hopcheck_ledger::{Entry, LedgerMachine};
use hopcheck_log::Machine;
use hopcheck_model::{Change, Expect, Match, Op, Position};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TICK_US: u64 = 100;
const HOP_US: u64 = 200;
const COMMIT_US: u64 = 1_000;
/// Leaves time for the shards to be assigned and to follow.
const START_US: u64 = 5_000_000;
const GATEWAY: LinkId = LinkId(0);
const VERIFIERS: [LinkId; 3] = [LinkId(1), LinkId(2), LinkId(3)];
const THREADS: usize = 6;
const TRACED_US: u64 = 8_000;

enum Event {
    Change(Ticket, Change),
    Verifier(LinkId, FromVerifier),
    Committed,
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let has = |word: &str| words.iter().any(|it| it == word);
    let number = |place: usize| words[place].parse::<f64>().expect("a number");
    let workload =
        Workload::new(Spec { shape: Shape::Larkspur, scale: number(0), seed: number(1) as u64 });
    let wave = workload.wave().run(&Scenario::wave(number(2)));
    let mut engine_settings = hopcheck_engine::Settings::default();
    if has("no-overtaking") {
        // Then no step is wide.
        engine_settings.quick_visits = 1 << 40;
    }
    let factor = if has("slower") { 9 } else { 0 };
    let stretch = |us: u64| us + factor * us.saturating_sub(15_000);
    let is_gated = |change: &Change| !has("half-gated") || change.switch.0 % 2 == 0;

    let folder = tempfile::tempdir().unwrap();
    let mut machine = LedgerMachine::open(folder.path(), Default::default()).unwrap();
    machine.restore(None).unwrap();
    machine.apply(0, Entry::Start(Arc::new(workload.network().clone())).encode()).unwrap();
    let settings = Settings {
        term: 1,
        generation: 0,
        replicas: 2,
        shards: Some(15),
        verifiers: Vec::new(),
        time: Default::default(),
    };
    let mut leader = Leader::new(&settings, reads::inheritance(&machine.ledger()).unwrap(), 0);
    let report = |link: LinkId| Report {
        machine: format!("m{}", link.0).into(),
        threads: 10,
        ..Report::default()
    };
    leader.handle_gateway_connected(GATEWAY, "gateway".into());
    for link in VERIFIERS {
        leader.handle_verifier_connected(link, format!("v{}", link.0).into(), report(link));
    }

    let mut events: BTreeMap<u64, Vec<Event>> = BTreeMap::new();
    for (ticket, event) in (0..).zip(&wave) {
        events
            .entry(START_US + event.installed_us)
            .or_default()
            .push(Event::Change(ticket, event.change.clone()));
    }
    // Each with when it is free.
    let mut replicas: BTreeMap<(LinkId, ShardId), (Replica, u64)> = BTreeMap::new();
    let (mut waits_us, mut answered, mut attempts) = (vec![None; wave.len()], 0, 0);
    let mut now_us = 0;
    while answered < wave.len() {
        now_us += TICK_US;
        assert!(now_us < 60 * START_US, "only {answered} were answered");
        leader.handle_time(now_us);
        if now_us % 10_000 == 0 {
            VERIFIERS
                .into_iter()
                .for_each(|it| leader.handle_verifier(it, FromVerifier::Report(report(it))));
        }
        for event in events.extract_if(..=now_us, |_, _| true).flat_map(|(_, due)| due) {
            match event {
                Event::Change(ticket, change) if is_gated(&change) => {
                    attempts += 1;
                    leader.handle_gateway(
                        GATEWAY,
                        ToLeader::IfSafe(vec![(ticket, attempts, change)]),
                    );
                }
                Event::Change(ticket, change) => {
                    leader.handle_gateway(GATEWAY, ToLeader::Submit(vec![(ticket, change)]))
                }
                Event::Verifier(link, message) => leader.handle_verifier(link, message),
                Event::Committed => leader.handle_committed(),
            }
        }
        leader.advance();
        let mut later = |at_us: u64, event| events.entry(at_us).or_default().push(event);
        while let Some(output) = leader.poll_output() {
            match output {
                Output::Propose(_) => later(now_us + COMMIT_US, Event::Committed),
                Output::Weigh(load) => leader.handle_weights(load, weights(&workload)),
                Output::Verifier(link, ToVerifier::Assign(mut wanted)) => {
                    wanted.retain(|it| !replicas.contains_key(&(link, it.shard)));
                    for (shard, mut replica) in build(&workload, &wanted, engine_settings) {
                        later(
                            now_us,
                            Event::Verifier(link, FromVerifier::Replica(shard, replica.follow())),
                        );
                        replicas.insert((link, shard), (replica, 0));
                    }
                }
                Output::Verifier(link, ToVerifier::Replica(shard, message)) => {
                    let (replica, free_us) = replicas.get_mut(&(link, shard)).unwrap();
                    let (begins_us, before_us) = ((now_us + HOP_US).max(*free_us), cpu_us());
                    let mut send = |message| {
                        let message = FromVerifier::Replica(shard, message);
                        later(
                            begins_us + stretch(cpu_us() - before_us) + HOP_US,
                            Event::Verifier(link, message),
                        );
                    };
                    let summary = has("trace").then(|| describe(&message));
                    match message {
                        ToReplica::Feed(feed) => replica.handle_feed(&feed, send),
                        ToReplica::Ask { id, at, question } => {
                            send(replica.handle_question(id, at, &question))
                        }
                        ToReplica::GoBack(positions) => replica.go_back(&positions, send),
                        ToReplica::Behind => panic!("a replica fell behind"),
                    }
                    *free_us = begins_us + stretch(cpu_us() - before_us);
                    if let Some(summary) = summary.filter(|_| *free_us - begins_us > TRACED_US) {
                        let (at_ms, took_ms) = (begins_us / 1000, (*free_us - begins_us) / 1000);
                        println!("at {at_ms} ms, {shard:?} on {link:?} took {took_ms} ms: {summary}");
                    }
                }
                Output::Gateway(_, ToGateway::Answers(answers)) => {
                    for (ticket, answer) in answers {
                        let event = &wave[ticket as usize];
                        let verdict = match answer {
                            Answer::Safe(_) => Default::default(),
                            Answer::Judged(verdict) => verdict,
                            _ => continue,
                        };
                        assert_eq!(verdict.kinds(), event.kinds[..], "{verdict:?}");
                        if verdict.recorded == Some(false) {
                            let expect =
                                |&kind| Expect { kind, matching: Match::ANY, intent: None };
                            let change = Change {
                                expect: event.kinds.iter().map(expect).collect(),
                                ..event.change.clone()
                            };
                            later(now_us + 4 * HOP_US, Event::Change(ticket, change));
                        } else {
                            waits_us[ticket as usize] =
                                Some(now_us - START_US - event.installed_us);
                            answered += 1;
                        }
                    }
                }
                _ => {}
            }
        }
    }
    if has("trace") {
        let timed: Vec<_> = wave.iter().map(|it| it.installed_us / 100_000).zip(&waits_us).collect();
        for stretch in timed.chunk_by(|a, b| a.0 == b.0) {
            let long = stretch.iter().filter_map(|it| *it.1).filter(|&us| us > 25_000);
            if let Some(longest_us) = long.clone().max() {
                let (at_ms, count) = (START_US / 1000 + stretch[0].0 * 100, long.count());
                println!("at {at_ms} ms, {count} waited long, up to {} ms", longest_us / 1000);
            }
        }
    }
    let mut waits_us: Vec<u64> = waits_us.into_iter().flatten().collect();
    waits_us.sort_unstable();
    let ms = |share: f64| waits_us[((waits_us.len() - 1) as f64 * share) as usize] as f64 / 1e3;
    println!(
        "p50 {} ms, p90 {}, p99 {}, p99.9 {}, longest {}",
        ms(0.5),
        ms(0.9),
        ms(0.99),
        ms(0.999),
        ms(1.0)
    );
}

/// Counts a trial's steps, and spells out those that aren't plain routes.
fn describe(message: &ToReplica) -> String {
    let ToReplica::Ask { question: Question::Try(trial), .. } = message else {
        return "a feed".into();
    };
    let judged = trial.steps.iter().filter(|(_, role)| !matches!(role, Role::Given));
    let steps = judged.map(|(packed, role)| (role, packed.unpack()));
    let is_broad = |op: &Op| op.route().is_none_or(|(_, dst)| dst.length() <= 8);
    let broad = steps.filter(|(_, step)| step.ops().any(|(_, op)| is_broad(op)));
    let broad = broad.map(|(role, step)| format!("{role:?} {:.400}", format!("{:?}", step.changes[0])));
    let broad: Vec<_> = broad.take(3).collect();
    format!("{} steps, {} to judge: {}", trial.steps.len(), trial.work(), broad.join(" | "))
}

fn base(workload: &Workload) -> impl Iterator<Item = Change> {
    (0..workload.base_parts()).flat_map(|part| workload.base_part(part))
}

fn weights(workload: &Workload) -> Weights {
    let weights = common::weights(workload, common::CLASS_WEIGHT);
    let buckets = weights.into_iter().map(|(first, weight)| Bucket { first, weight });
    Weights { buckets: buckets.collect(), ..Weights::default() }
}

fn build(
    workload: &Workload,
    wanted: &[Assignment],
    settings: hopcheck_engine::Settings,
) -> Vec<(ShardId, Replica)> {
    let network = Arc::new(workload.network().clone());
    let build = |own: &[Assignment]| {
        let new =
            |it: &Assignment| Engine::with_settings(network.clone(), it.range.into(), settings);
        let mut engines: Vec<_> = own.iter().map(new).collect();
        for change in base(workload) {
            engines.iter_mut().for_each(|engine| engine.load(change.switch, &change.ops));
        }
        engines.iter_mut().for_each(Engine::finish_load);
        own.iter()
            .zip(engines)
            .map(|(it, engine)| (it.shard, Replica::new(engine, Position(0))))
            .collect::<Vec<_>>()
    };
    std::thread::scope(|threads| {
        let parts = wanted.chunks(wanted.len().div_ceil(THREADS).max(1));
        let running: Vec<_> = parts.map(|own| threads.spawn(|| build(own))).collect();
        running.into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

fn cpu_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_micros() as u64
}
