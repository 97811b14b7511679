//! A step that the proof doesn't clear is judged off the line, once, and holds up no other.

use hopcheck_cluster::message::{Answer, Status, bulk};
use hopcheck_cluster::reads::Repeats;
use hopcheck_cluster::{LinkId, Tag};
use hopcheck_engine::Settings;
use hopcheck_model::{Change, Expect, Kind, Match, Op, Position, Reason, Seq, SwitchId, VrfId};
use rand::Rng;

use crate::gate_queue::route;
use crate::ring::Ring;
use crate::upset;
use crate::world::{TICK_US, World};

fn start(seed: u64, verifiers: usize, shards: usize, engine: Settings) -> (World, Ring) {
    let ring = Ring::new(seed);
    let mut world = World::new(seed, ring.network.clone(), Some(shards));
    world.engine = engine;
    ["a", "b", "c", "d"][..verifiers].iter().for_each(|name| world.start_verifier(name, name));
    world.load(&ring.base);
    world.run_until("it is redundant", |it| it.leader.status().redundant);
    (world, ring)
}

/// Every search is left to the pool, however brief.
fn deferring() -> Settings {
    Settings { search_in_order: 0, ..Settings::default() }
}

/// s2 turns the packets for one of s3's prefixes back.
fn looping(seq: u64) -> Change {
    route(2, seq, &format!("10.0.{}.0/24", 4 * seq - 1), "left")
}

fn started(world: &World) -> usize {
    world.verifiers.values().map(|it| it.started).sum()
}

fn judge(world: &World) -> String {
    world.verifiers.iter().find(|it| it.1.pool.jobs() > 0).unwrap().0.to_string()
}

#[test]
fn later_steps_are_answered_while_one_is_open() {
    let (mut world, mut ring) = start(1, 2, 1, deferring());
    world.set_pools(0);
    world.submit(looping(1));
    (1..=500).for_each(|seq| world.submit(route(1, seq, "10.0.8.0/24", "right")));
    world.run_until("the others are answered", |it| it.sent[1..].iter().all(|it| it.1.len() == 1));
    assert!(world.sent[0].1.is_empty());
    world.set_pools(usize::MAX);
    ring.check(&mut world);
}

#[test]
fn a_wrong_safe_that_is_judged_again_becomes_a_late_finding() {
    let (mut world, _) = start(1, 2, 1, deferring());
    world.verifiers.values_mut().for_each(|it| it.has_a_bug = true);
    world.submit(route(1, 1, "10.0.8.0/24", "right"));
    world.run_until("it is stored", |it| it.ledger.head().stored == Position(1));
    (0..100).for_each(|_| world.tick());
    world.submit(looping(1));
    world.run_until("there is a notice", |it| it.ledger.head().notices > 0);
    assert_eq!(world.ledger.notices_at(Position(1)).unwrap(), []);
    let notice = &world.ledger.notices_at(Position(2)).unwrap()[0];
    assert!(notice.late && notice.violations[0].kind == Kind::Loop, "{notice:?}");
    assert_eq!((&*notice.switch, notice.seq, notice.seqs.len()), ("s2", Seq(1), 2));
}

#[test]
fn so_does_a_gated_one_beside_a_timed_source() {
    let (mut world, _) = start(1, 2, 1, deferring());
    world.verifiers.values_mut().for_each(|it| it.has_a_bug = true);
    for tick in 0..300 {
        world.report_progress(0, world.leader.now_us());
        (tick == 100).then(|| world.submit_if_safe(looping(1)));
        world.tick();
    }
    assert!(world.ledger.steps(Position(0)).next().unwrap().unwrap().stamp.is_some());
    let notices = world.ledger.notices_at(Position(1)).unwrap();
    assert!(notices.iter().any(|it| it.late && it.violations[0].kind == Kind::Loop), "{notices:?}");
}

#[test]
fn and_one_beside_an_unmodelled_rule_which_is_unchecked_if_that_bears_on_it() {
    for (dst, is_firm) in [("10.0.9.0/24", true), ("10.0.3.0/24", false)] {
        let (mut world, _) = start(1, 2, 1, deferring());
        let rule = format!(
            r#"{{"op": "set_unmodelled", "id": "u", "why": "a test", "match": {{"dst": "{dst}"}}}}"#
        );
        world.report("s1", 1, &[&rule]);
        world.ticks(100);
        world.verifiers.values_mut().for_each(|it| it.has_a_bug = true);
        world.submit(looping(1));
        world.ticks(200);
        let notices = world.ledger.notices_at(Position(2)).unwrap();
        assert_eq!(notices.first().map(|it| (it.late, it.unchecked)), Some((is_firm, !is_firm)));
    }
}

#[test]
fn replicas_share_the_slow_steps_and_judge_each_once() {
    let (mut world, mut ring) = start(2, 2, 1, Settings { work_in_order: 0, ..deferring() });
    world.set_pools(4);
    for _ in 0..100 {
        (0..5).for_each(|_| world.submit(ring.change()));
        world.tick();
    }
    ring.check(&mut world);
    let [a, b] = ["a", "b"].map(|name| world.verifiers[name].started);
    // Now and then a message is a tick late, which is more than a standby waits.
    assert!((500..525).contains(&(a + b)) && a.min(b) > 150, "{a} and {b}");
}

#[test]
fn a_standby_takes_over_within_100_ms_whatever_becomes_of_the_judge() {
    let upsets: [fn(&mut World, &str); 4] = [
        |_, _| {},
        |world, name| world.kill_verifier(name),
        |world, name| world.start_verifier(name, name),
        |world, _| world.replace_leader(),
    ];
    for (seed, upset) in (10..).zip(upsets) {
        let (mut world, mut ring) = start(seed, 2, 1, deferring());
        world.set_pools(0);
        (1..=12).for_each(|seq| world.submit(looping(seq)));
        world.run_until("all are started", |it| started(it) >= 12);
        let judge = judge(&world);
        world.set_pools(usize::MAX);
        world.verifiers.get_mut(&*judge).unwrap().paused = true;
        upset(&mut world, &judge);
        world.ticks((100_000 / TICK_US) as _);
        assert!(world.is_answered(), "seed {seed}");
        ring.check(&mut world);
    }
}

#[test]
fn an_idle_standby_starts_an_overdue_step_and_its_answer_cancels_the_judge() {
    let (mut world, mut ring) = start(3, 2, 1, deferring());
    world.set_pools(0);
    world.submit(looping(1));
    world.ticks(40);
    assert_eq!(started(&world), 1);
    let judge = judge(&world);
    world.set_pools(usize::MAX);
    world.verifiers.get_mut(&*judge).unwrap().slices_a_tick = 0;
    world.log_is_stalled = true;
    world.run_until("it is cancelled", |it| it.verifiers[&*judge].pool.jobs() == 0);
    // The judge has the answer now, though it never worked it out.
    world.kill_verifier(if judge == "a" { "b" } else { "a" });
    world.replace_leader_after(0);
    world.log_is_stalled = false;
    ring.check(&mut world);
}

/// Each half of the prefixes has its own two verifiers. Returns those of the upper half.
fn two_apart(status: &Status) -> Vec<String> {
    let hosts = |shard: usize| status.shards[shard].replicas.iter().map(|it| it.verifier.clone());
    assert!(hosts(0).all(|lower| hosts(1).all(|upper| upper != lower)));
    hosts(1).collect()
}

#[test]
fn a_kind_that_one_shard_has_shown_is_sought_in_no_other() {
    let (mut world, mut ring) = start(4, 4, 2, deferring());
    let upper = two_apart(&world.leader.status());
    upper.iter().for_each(|it| world.verifiers.get_mut(&**it).unwrap().slices_a_tick = 0);
    let down = Op::SetPort { port: "left".into(), up: false };
    world.submit(Change::new(SwitchId(2), Seq(1), vec![down]));
    world.ticks(20);
    world.set_pools(usize::MAX);
    let verdict = world.verdict(0);
    assert_eq!(verdict.kinds(), [Kind::BlackHole]);
    let answers = Vec::from_iter(upper.iter().flat_map(|it| &world.verifiers[&**it].found));
    let [answer] = answers[..] else { panic!("{answers:?}") };
    let lower = world.verifiers.iter().filter(|it| !upper.contains(&it.0.to_string()));
    let shown = lower.flat_map(|it| &it.1.found).next().unwrap();
    assert_eq!(answer.violations, shown.violations);
    ring.check(&mut world);
}

#[test]
fn a_verdict_that_is_stored_first_waits_for_no_earlier_one_and_outlasts_its_leader() {
    let scant = Settings { step_work: 1, ..deferring() };
    let (mut world, _) = start(5, 4, 2, scant);
    let upper = two_apart(&world.leader.status());
    upper.iter().for_each(|it| world.verifiers.get_mut(&**it).unwrap().slices_a_tick = 0);
    world.submit(route(1, 1, "10.0.62.0/24", "left"));
    world.submit(looping(1));
    assert_eq!(world.verdict(1).unknown_reason(), Some(Reason::TooComplex));
    assert!(world.sent[0].1.is_empty() && world.ledger.head().stored == Position(0));
    assert!(world.ledger.verdict(Position(2)).unwrap().is_some());

    world.engine = deferring();
    world.replace_leader_after(0);
    ["a", "b", "c", "d"].iter().for_each(|name| world.start_verifier(name, name));
    world.submit(looping(1));
    assert_eq!(world.verdict(2), world.verdict(1));
    assert!(world.verdict(0).kinds().contains(&Kind::Loop));
    world.run_until("all is stored", |it| it.ledger.head().stored == Position(2));
    let doubts = world.ledger.verdicts(Position(0)).map(|it| it.unwrap().1.doubt);
    assert_eq!(Vec::from_iter(doubts), [None, Some(Reason::TooComplex)]);
}

#[test]
fn deaths_among_open_steps_change_no_verdict() {
    die_among_open_steps(|_| Vec::new());
}

/// A shard that hears of an expected witness must still seek an unexpected one.
#[test]
fn nor_whether_it_is_expected_although_only_some_shards_findings_are() {
    let expected = die_among_open_steps(|world| {
        let quarters = (0..4).map(|it| format!("10.0.{}.0/20", 16 * it).parse().unwrap());
        let all = quarters.flat_map(|dst| {
            let matching = Match::route(VrfId(0), dst);
            [Kind::Loop, Kind::BlackHole].map(|kind| Expect { kind, matching, intent: None })
        });
        all.filter(|_| world.rng.random_bool(0.8)).collect()
    });
    assert!(expected > 1000, "{expected}");
}

/// Returns how many verdicts were `expected`.
fn die_among_open_steps(draw_expect: fn(&mut World) -> Vec<Expect>) -> usize {
    let (mut died_at_work, mut spared, mut expected) = (0, 0, 0);
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(16, |it| it.parse().unwrap()) {
        let snapshot_bytes = [1 << 20, 1 << 30][seed as usize % 2];
        let (mut world, mut ring) =
            start(seed, 3, 3, Settings { snapshot_bytes, ..Settings::tiny() });
        for tick in 0..600 {
            for _ in 0..world.rng.random_range(0..4) {
                let expect = draw_expect(&mut world);
                world.submit(Change { expect, ..ring.change_among(64) });
            }
            for verifier in world.verifiers.values_mut().filter(|_| tick % 10 == 0) {
                verifier.slices_a_tick = [0, 20, 2000][world.rng.random_range(0..3)];
                spared += std::mem::take(&mut verifier.spared);
            }
            if world.rng.random_bool(0.02) {
                died_at_work += usize::from(world.verifiers.values().any(|it| it.pool.jobs() > 0));
                upset(&mut world);
            }
            world.tick();
        }
        world.set_pools(usize::MAX);
        world.start_verifier("a", "a");
        println!("seed {seed}");
        ring.check(&mut world);
        let verdicts = world.ledger.verdicts(Position(0)).map(Result::unwrap);
        expected += verdicts.filter(|(_, judgement)| judgement.is_expected()).count();
    }
    assert!(died_at_work >= 50 && spared >= 50, "{died_at_work} {spared}");
    expected
}

#[test]
fn witnesses_come_no_faster_than_they_are_stored_and_yet_all_come() {
    storm(|world| world.log_is_stalled = true);
}

#[test]
fn nor_than_gateways_take_them() {
    storm(|world| world.leader.set_slow_gateway(true));
}

#[test]
fn the_repeats_of_a_storm_are_looked_up_in_parts() {
    let mut world = storm(|world| world.leader.set_slow_gateway(true));
    world.run_until("all are stored", |it| it.ledger.head().stored == it.ledger.head().position);
    let tag = |ticket| Tag { link: LinkId(0), ticket };
    let sent = (0..).map(tag).zip(world.sent.iter().map(|it| it.0.clone()));
    let mut repeats = Repeats::find(&world.ledger, sent.collect()).unwrap();
    let mut tickets = Vec::new();
    while !repeats.is_empty() {
        let mut bytes = 0;
        for (tag, answer) in repeats.next_part(&world.ledger).unwrap() {
            tickets.push(tag.ticket);
            bytes += if let Answer::Judged(it) = answer { bulk(&it.violations) } else { 0 };
        }
        assert!(bytes < 5 << 20, "{bytes}");
    }
    assert!(tickets.into_iter().eq(0..world.sent.len() as u64));
}

fn storm(hold_up: fn(&mut World)) -> World {
    const CHANGES: u64 = 40_000;
    let (mut world, _) = start(1, 2, 1, Settings::default());
    world.pause_verifiers(true);
    for seq in 1..=CHANGES {
        world.submit(route(2, seq, "10.0.3.0/24", ["right", "left"][seq as usize % 2]));
    }
    world.run_until("all are committed", |it| it.ledger.head().position == Position(CHANGES));
    hold_up(&mut world);
    world.pause_verifiers(false);
    world.ticks(80);
    let judged = CHANGES - world.leader.status().lag;
    assert!((1..CHANGES * 3 / 4).contains(&judged), "{judged}");
    // Storing may itself wait for the replica, as it does for a weighing.
    world.run_until("all are judged", |it| it.leader.status().lag == 0);
    world.log_is_stalled = false;
    world.run_until("all are answered", World::is_answered);
    world
}

#[test]
fn each_short_term_stores_some_of_a_backlog_that_must_be_weighed() {
    const CHANGES: u64 = 2000;
    let (mut world, _) = start(1, 2, 1, Settings::default());
    pass(&mut world, 100);
    world.pause_verifiers(true);
    for seq in 1..=CHANGES {
        let dst = format!("10.0.{}.{}/32", seq / 256 * 4 + 3, seq % 256);
        let time_us = Some((world.leader.now_us() + seq) as i64);
        world.submit(Change { time_us, ..route(2, seq, &dst, "left") });
    }
    pass(&mut world, 30);
    assert_eq!(world.ledger.head().position, Position(CHANGES));
    world.pause_verifiers(false);
    world.verifiers.values_mut().for_each(|it| it.weighed_a_tick = 2);
    for _ in 0..CHANGES / 64 + 1 {
        world.replace_leader();
        pass(&mut world, 200);
    }
    assert_eq!(world.ledger.head().stored, Position(CHANGES));
}

#[test]
fn and_ends_some_of_a_backlog_of_rewinds() {
    const CHANGES: u64 = 3000;
    let (mut world, _) = start(1, 2, 1, Settings::default());
    pass(&mut world, 100);
    world.verifiers.values_mut().for_each(|it| it.rewound_a_tick = 5);
    for seq in 1..=CHANGES {
        let time_us = Some((world.leader.now_us() + seq) as i64);
        world.submit(Change { time_us, ..route(1, seq, "10.0.8.0/24", "left") });
    }
    pass(&mut world, 30);
    assert!(world.leader.status().oldest_case.is_some());
    for _ in 0..CHANGES / 512 + 2 {
        world.replace_leader();
        ["a", "b"].iter().for_each(|name| world.start_verifier(name, name));
        world.verifiers.values_mut().for_each(|it| it.rewound_a_tick = 5);
        pass(&mut world, 300);
    }
    assert_eq!(world.ledger.head().stored, Position(CHANGES));
    assert_eq!(world.leader.status().oldest_case.map(|it| it.position), None);
    assert_eq!(world.ledger.head().notices, 0, "none was given up");
}

/// All switches are sources, and keep up.
fn pass(world: &mut World, ticks: u64) {
    for _ in 0..ticks {
        (0..4).for_each(|switch| world.report_progress(switch, world.leader.now_us()));
        world.tick();
    }
}
