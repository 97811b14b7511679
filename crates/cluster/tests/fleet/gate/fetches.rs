//! What it costs a replica to fetch the tables that rewrites lead to, and that it misses no step for it.

use std::collections::BTreeSet;
use std::time::Duration;

use hopcheck_cluster::message::GateMode;
use hopcheck_model::{Change, Kind, Position, Seq, SwitchId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::lines::{out_of, via};
use crate::world::{REPLICAS, TICK_US, World};
use crate::{THREE, start};

fn translate(from: &str, to: &str) -> String {
    via(&format!("{from}/32"), &format!(r#"{{"set": {{"dst": "{to}"}}}}"#))
}

fn deny(id: &str, matching: &str) -> String {
    format!(
        r#"{{"op": "set_filter", "id": "{id}", "stage": "in", "priority": 1, "match": {{{matching}}}, "action": "deny"}}"#
    )
}

/// Rewrites from the first shard into the last, and what may befall their targets.
fn random_ops(rng: &mut ChaCha8Rng) -> Vec<String> {
    let (own, other) = (rng.random_range(0..4), rng.random_range(52..64));
    let (dst, port) =
        (format!("10.0.{other}.0/24"), ["left", "right", "right", "host"].choose(rng).unwrap());
    let group = format!(r#"{{"op": "set_group", "id": "g", "ports": ["{port}"]}}"#);
    match rng.random_range(0..24) {
        0..4 => vec![translate(&format!("10.0.{own}.{other}"), &format!("10.0.{other}.1"))],
        4 => vec![translate(&format!("10.0.{other}.1"), &format!("10.0.{}.1", other - 24))],
        5 => vec![out_of(&format!("10.0.{}.0/24", other - 24), port)],
        6 | 7 => vec![deny("f", &format!(r#""vrf": "default", "dst": "{dst}""#))],
        8 => vec![r#"{"op": "delete_filter", "id": "f"}"#.into()],
        9 => vec![group, via(&dst, r#"{"group": "g"}"#)],
        10 => vec![group],
        11 => vec![format!(r#"{{"op": "delete_route", "dst": "{dst}"}}"#)],
        _ => vec![out_of(&dst, port)],
    }
}

fn parse(world: &World, ops: &[String]) -> Vec<hopcheck_model::Op> {
    world.change("s0", "", &Vec::from_iter(ops.iter().map(String::as_str))).ops
}

#[test]
fn a_burst_of_new_targets_takes_few_fetches_and_no_filter_that_the_shard_has() {
    const TARGETS: usize = 300;
    let (mut world, mut ring) = start(1, &THREE, Some(3));
    let acl = (0..200).map(|it| {
        deny(&format!("f{it}"), &format!(r#""src": "9.0.{}.{}/32""#, it / 250, it % 250))
    });
    world.submit(ring.number(parse(&world, &Vec::from_iter(acl))));
    world.submit(ring.number(parse(&world, &[via("10.0.9.0/24", r#"{"ports": ["left"]}"#)])));
    ring.check(&mut world);
    for (prefix, host) in (0..TARGETS).map(|it| (it / 250, it % 250)) {
        let rewrite =
            translate(&format!("10.0.{prefix}.{host}"), &format!("10.0.6{prefix}.{host}"));
        world.submit(ring.number(parse(&world, &[rewrite])));
    }
    ring.check(&mut world);
    let sum = |of: fn(&crate::world::Verifier) -> usize| {
        world.verifiers.values().map(of).sum::<usize>() / REPLICAS
    };
    let (stops, fetched) = (sum(|it| it.feeds_stopped), sum(|it| it.fetched));
    assert!((1..10).contains(&stops) && fetched < TARGETS + 50, "{stops} fetched {fetched}");
}

#[test]
fn a_target_that_is_fetched_early_misses_none_of_the_steps_before_its_rewrite() {
    for seed in 0..20 {
        let (mut world, mut ring) = start(seed, &THREE, Some(3));
        for _ in 0..150 {
            let ops = random_ops(&mut world.rng);
            world.submit(ring.number(parse(&world, &ops)));
        }
        ring.check(&mut world);
    }
}

/// One switch's reports all come late. Returns the verdicts and the late findings.
fn play_late(seed: u64, shards: usize) -> BTreeSet<String> {
    let (mut world, ring) = start(seed, &THREE, Some(shards));
    let (mut rng, mut seqs, mut late) = (ChaCha8Rng::seed_from_u64(seed), [Seq(0); 4], Vec::new());
    let pass = |world: &mut World, ticks| {
        for _ in 0..ticks {
            (1..4).for_each(|switch| world.report_progress(switch, world.leader.now_us()));
            world.tick();
        }
    };
    pass(&mut world, 100);
    for _ in 0..60 {
        let (switch, mut ops) = (rng.random_range(0..4), parse(&world, &random_ops(&mut rng)));
        if rng.random_bool(0.04) {
            ops = [&[hopcheck_model::Op::Clear], &ring.base[switch].ops[..]].concat();
        }
        seqs[switch] = seqs[switch].next();
        let time_us = Some((world.leader.now_us() - TICK_US / 2) as i64);
        let change = Change { time_us, ..Change::new(SwitchId(switch as u32), seqs[switch], ops) };
        if switch == 0 {
            late.push(change)
        } else {
            world.submit(change)
        }
        pass(&mut world, 5);
    }
    pass(&mut world, 50);
    for change in late {
        world.submit(change);
        pass(&mut world, 50);
    }
    pass(&mut world, 500);
    assert!(world.is_answered());
    let verdicts = world.ledger.verdicts(Position(0)).map(Result::unwrap);
    let verdicts = verdicts
        .map(|(placed, it)| format!("{} {:?} {:?}", placed.position, it.outcome(), it.kinds()));
    let notices =
        world.ledger.notices(Position(0), 0, usize::MAX).unwrap().into_iter().map(|it| it.notice);
    let findings = notices.flat_map(|it| {
        let about = format!("{} {} late: {}", it.switch, it.seq, it.late);
        it.violations.into_iter().map(move |it| format!("{about} {:?}", it.kind))
    });
    verdicts.chain(findings).collect()
}

#[test]
fn late_rewrites_are_judged_on_their_targets_past_as_in_one_shard() {
    let mut late = 0;
    for seed in 0..std::env::var("HOPCHECK_SEEDS").map_or(16, |it| it.parse().unwrap()) {
        let (whole, sharded) = (play_late(seed, 1), play_late(seed, 3));
        let differences =
            Vec::from_iter(whole.symmetric_difference(&sharded).map(|it| (it, whole.contains(it))));
        assert!(differences.is_empty(), "seed {seed}: {differences:#?}");
        late += whole.iter().filter(|it| it.contains("late: true")).count();
    }
    assert!(late > 20, "{late}");
}

fn renewed(world: &World) -> usize {
    world.verifiers.values().map(|it| it.renewed).sum()
}

/// By the replicas' clocks, with a change now and then.
fn pass_two_minutes(world: &mut World) {
    for _ in 0..12 {
        let seq = world.sent.iter().filter(|it| it.0.switch == SwitchId(2)).count() as u64 + 1;
        world.report("s2", seq, &[r#"{"op": "delete_filter", "id": "none"}"#]);
        world.skip_replicas_clocks(Duration::from_secs(10));
        world.ticks(60);
    }
}

#[test]
fn a_shard_gives_up_the_tables_of_a_withdrawn_leak_and_fetches_them_anew_for_the_next() {
    let (mut world, _) = start(1, &THREE, Some(3));
    assert!(world.edit(None, &[r#"{"edits": [{"op": "add_vrf", "vrf": "tenant"}]}"#]).is_none());
    let hosts = Vec::from_iter(
        (0..1000).map(|it| out_of(&format!("9.0.{}.{}", it / 250, it % 250), "host")),
    );
    world.report("s0", 1, &Vec::from_iter(hosts.iter().map(String::as_str)));
    let rules_later = |world: &mut World| {
        pass_two_minutes(world);
        world.leader.status().shards[2].rules
    };
    let own = rules_later(&mut world);
    let leak = r#"{"op": "set_route", "vrf": "tenant", "dst": "9.0.0.0/8", "action": {"lookup": "default"}}"#;
    world.report("s0", 2, &[leak]);
    assert_eq!((rules_later(&mut world), renewed(&world)), (own + 1001, 0));
    world.report("s0", 3, &[r#"{"op": "delete_route", "vrf": "tenant", "dst": "9.0.0.0/8"}"#]);
    assert_eq!((rules_later(&mut world), renewed(&world)), (own, REPLICAS));
    world.report("s1", 1, &[&out_of("9.0.0.7", "left")]);
    world.report("s0", 4, &[&out_of("9.0.0.7", "right")]);
    world.report("s0", 5, &[leak]);
    let verdict = world.verdict(world.sent.len() - 1);
    assert!(verdict.violations.iter().any(|it| it.kind == Kind::Loop && it.header.vrf == "tenant"));
}

#[test]
fn the_last_shard_takes_filters_for_any_vrf_only_when_one_is_added() {
    let (mut world, _) = start(1, &THREE, Some(3));
    let rules = |world: &mut World| {
        pass_two_minutes(world);
        world.leader.status().shards[2].rules
    };
    let own = rules(&mut world);
    for (switch, port) in [("s0", "right"), ("s1", "left")] {
        let turn = deny("turn", r#""dst": "10.0.1.0/24""#);
        world.report(
            switch,
            1,
            &[&turn.replace(r#""deny""#, &format!(r#"{{"ports": ["{port}"]}}"#))],
        );
    }
    assert_eq!(rules(&mut world), own);
    let loops = |it: &hopcheck_model::Violation| it.kind == Kind::Loop && it.header.vrf == "tenant";
    let line = r#"{"edits": [{"op": "add_vrf", "vrf": "tenant"}]}"#;
    let turned_down = world.edit(Some(GateMode::IfSafe), &[line]).expect("it loops");
    assert!(turned_down.violations.iter().any(loops), "{turned_down:?}");
    assert!(world.edit(None, &[line]).is_none());
    let (_, verdict) = world.ledger.verdicts(Position(0)).map(Result::unwrap).last().unwrap();
    assert!(verdict.violations.iter().any(loops), "{verdict:?}");
    assert_eq!(rules(&mut world), own + 2);
}

#[test]
fn and_the_names_of_ports_that_have_come_and_gone() {
    let (mut world, _) = start(1, &THREE, Some(1));
    world.ticks(100);
    for seq in 1..=110 {
        let ports = Vec::from_iter((0..1000).map(|it| format!("veth{seq}-{it}")));
        world.report(
            "s0",
            seq,
            &[&format!(r#"{{"op": "set_group", "id": "g", "ports": {ports:?}}}"#)],
        );
    }
    (0..2).for_each(|_| pass_two_minutes(&mut world));
    assert_eq!(renewed(&world), REPLICAS);
}

/// Expected to fail: the set of targets never shrinks.
#[test]
#[should_panic = "went to other shards"]
fn known_issue_a_leak_that_is_withdrawn_should_tie_no_shards_together() {
    let (mut world, mut ring) = start(1, &THREE, Some(3));
    assert!(world.edit(None, &[r#"{"edits": [{"op": "add_vrf", "vrf": "tenant"}]}"#]).is_none());
    let leak = r#"{"op": "set_route", "vrf": "tenant", "dst": "0.0.0.0/0", "action": {"lookup": "default"}}"#;
    for op in [leak, r#"{"op": "delete_route", "vrf": "tenant", "dst": "0.0.0.0/0"}"#] {
        let seq = world.sent.len() as u64 + 1;
        world.report("s0", seq, &[op]);
    }
    world.ticks(10_000);
    let fed = |world: &World| world.verifiers.values().map(|it| it.applied).sum::<usize>();
    let before = fed(&world);
    world.submit(Change { switch: SwitchId(1), ..ring.change_of(5) });
    world.ticks(100);
    assert_eq!(fed(&world) - before, REPLICAS, "a route went to other shards");
}
