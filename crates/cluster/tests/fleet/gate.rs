//! Gated changes that overlap in flight, on random networks, with reports and failures between them.

mod fetches;
mod premises;

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_cluster::message::{Answer, EditFile, GateMode, Role, Trial};
use hopcheck_cluster::{EditOutcome, ShardId};
use hopcheck_compare::{Case, Features, random_case};
use hopcheck_engine::Engine;
use hopcheck_model::{
    Change, Expect, Judgement, Kind, Match, Network, Position, Reason, Scope, Seq, Step, Tables,
    UnknownPorts, Verdict,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::lines::via;
use crate::ring::Ring;
use crate::world::World;
use crate::{THREE, upset};

/// How many changes each network gets, drawn again and again from its case's.
const CHANGES: usize = 150;
const KINDS: [Kind; 3] = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent];

#[test]
fn every_gated_change_is_judged_on_the_cut_that_it_follows() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(64, |it| it.parse().unwrap());
    let (mut turned_down, mut expected) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let features = Features { no_rewrites: true, no_edits: true, ..Features::default() };
        let case = random_case(seed, Features { no_intents: true, ..features });
        let mut world = World::new(seed, case.network.clone(), Some(3));
        world.engine.quick_visits = [0, 120, 16_000][seed as usize % 3];
        // In small slices, a wide step takes long enough to be left.
        world.engine.slice_work = [1, 1, 50_000][seed as usize % 3];
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&case.base);
        play(&mut world, &pool_of(&case), 7, [0.0, 0.0, 0.02, 0.3][seed as usize % 4], 0.03);
        let (own_turned_down, own_expected) = check(&mut world, &case.network, &case.base);
        (turned_down, expected) = (turned_down + own_turned_down, expected + own_expected);
    }
    assert!(turned_down > 400 && expected > 200, "{turned_down} {expected}");
}

#[test]
fn a_change_whose_verdict_is_too_complex_is_not_recorded_whatever_it_expects() {
    let mut turned_down = 0;
    for seed in 0..48 {
        let features = Features { no_rewrites: true, no_edits: true, ..Features::default() };
        let case = random_case(seed, Features { no_intents: true, ..features });
        let mut world = World::new(seed, case.network.clone(), Some(3));
        world.engine.work_limit = [10, 30, 100][seed as usize % 3];
        world.engine.search_limit = world.engine.work_limit;
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&case.base);
        play(&mut world, &pool_of(&case), 7, 0.0, 0.0);
        for (change, answers) in &world.sent {
            if let [Answer::Judged(verdict)] = &answers[..]
                && verdict.unknown_reason() == Some(Reason::TooComplex)
            {
                assert_eq!(verdict.recorded, Some(false), "seed {seed}: {change:?}");
                turned_down += usize::from(!change.expect.is_empty());
            }
        }
    }
    assert!(turned_down > 5, "{turned_down}");
}

/// Wide changes are few here, so that many narrow ones get past each, as in a wave.
#[test]
fn a_slow_change_is_judged_again_for_those_that_overtake_it() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(96, |it| it.parse().unwrap());
    let mut overtaken = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut ring = Ring::new(seed);
        let mut world = World::new(seed, ring.network.clone(), Some(3));
        world.engine.quick_visits = [32, 40][seed as usize % 2];
        (world.engine.slice_work, world.rounds) = (1, Some(Vec::new()));
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&ring.base);
        let mut pool: Vec<_> = (0..200).map(|_| ring.change_among(4)).collect();
        // A witness takes the exact core, so expected changes are the slow ones that pass.
        pool.iter_mut()
            .step_by(2)
            .for_each(|change| change.expect = anything(&KINDS[seed as usize % 2..]));
        play(&mut world, &pool, 1, [0.0, 0.0, 0.0, 0.02][seed as usize % 4], 0.01);
        check(&mut world, &ring.network, &ring.base);
        overtaken += count_overtaken(&world.rounds.unwrap());
    }
    println!("{overtaken} were overtaken");
    assert!(overtaken > 50);
}

/// A rewrite ties two shards' destinations together, and the first comes while others are being judged.
#[test]
fn gated_changes_have_the_verdicts_of_their_cuts_while_rewrites_come() {
    play_with_rewrites(1.0);
}

#[test]
fn so_they_do_if_rewrites_leave_the_line_while_their_tables_are_fetched() {
    play_with_rewrites(0.04);
}

fn play_with_rewrites(fork_chance: f64) {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(32, |it| it.parse().unwrap());
    let mut turned_down = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut ring = Ring::new(seed);
        let mut world = World::new(seed, ring.network.clone(), Some(3));
        (world.engine.quick_visits, world.engine.slice_work) = (32, 1);
        THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        world.load(&ring.base);
        world.run_until("all are up", |it| it.leader.status().nodes.iter().all(|it| it.caught_up));
        world.set_fork_chance(fork_chance);
        let mut pool: Vec<_> = (0..100).map(|_| ring.change_among(4)).collect();
        for index in 0..4 {
            let set = format!(r#"{{"set": {{"dst": "10.0.{}.1"}}}}"#, index % 2);
            let rewrite = via(&format!("10.0.6{index}.0/24"), &set);
            pool.push(world.change(&format!("s{index}"), "", &[&rewrite]));
            pool.push(ring.change_of(60 + index));
        }
        pool.iter_mut().step_by(3).for_each(|change| change.expect = anything(&KINDS));
        play(&mut world, &pool, 2, [0.02, 0.3][seed as usize % 2], 0.0);
        turned_down += check(&mut world, &ring.network, &ring.base).0;
    }
    assert!(turned_down > 100, "{turned_down}");
}

/// How often a shard judged a step again for a part, after later ones had been judged without it.
fn count_overtaken(rounds: &[(ShardId, Trial)]) -> usize {
    // For each shard and step, its id in the line and whether it has been left out.
    let (mut judged, mut count) = (BTreeMap::new(), 0);
    for (shard, Trial { steps, .. }) in rounds {
        let mut last = 0;
        for (packed, role) in steps {
            let (Role::Judged(id) | Role::Updated(id)) = *role else { continue };
            let was_left_out =
                judged.insert((shard, &packed.bytes), (id, false)) == Some((id, true));
            count += usize::from(was_left_out && matches!(role, Role::Updated(_)));
            last = id;
        }
        for ((own, bytes), (id, is_left_out)) in &mut judged {
            *is_left_out |=
                *own == shard && *id < last && steps.iter().all(|it| it.0.bytes != bytes);
        }
    }
    count
}

fn anything(kinds: &[Kind]) -> Vec<Expect> {
    kinds.iter().map(|&kind| Expect { kind, matching: Match::ANY, intent: None }).collect()
}

fn pool_of(case: &Case) -> Vec<Change> {
    case.turns.iter().flat_map(|turn| &turn.step.changes).cloned().collect()
}

/// A change that is turned down is sent again, expecting every kind or with nothing left in it.
/// Only a report can close the gap before a held one, so an empty change that is `unknown` is then reported.
fn play(world: &mut World, pool: &[Change], burst: usize, ungated: f64, upsets: f64) {
    let (mut seqs, mut drawn, mut followed_up) = (BTreeMap::new(), 0, Vec::new());
    for tick in 0.. {
        assert!(tick < 100_000, "{:#?}", world.leader.status());
        for _ in 0..world.rng.random_range(0..=burst).min(CHANGES - drawn) {
            let Change { switch, ops, expect, .. } = pool.choose(&mut world.rng).unwrap().clone();
            let seq =
                seqs.entry(switch).and_modify(|it: &mut Seq| *it = it.next()).or_insert(Seq(1));
            let change = Change { expect, ..Change::new(switch, *seq, ops) };
            match world.rng.random_bool(ungated) {
                true => world.submit(change),
                false => world.submit_if_safe(change),
            }
            drawn += 1;
        }
        followed_up.resize(world.sent.len(), false);
        for (ticket, is_followed_up) in followed_up.iter_mut().enumerate() {
            let (change, answers) = &world.sent[ticket];
            if unrecorded(answers).is_some() && !std::mem::replace(is_followed_up, true) {
                let is_blind =
                    unrecorded(answers).unwrap().unknown_reason() == Some(Reason::BlindSpot);
                let (mut change, is_reported) = (change.clone(), is_blind && change.ops.is_empty());
                match world.rng.random_bool(0.6) && change.expect.is_empty() {
                    true => change.expect = anything(&KINDS),
                    false => change.ops.clear(),
                }
                if is_reported { world.submit(change) } else { world.submit_if_safe(change) }
            }
        }
        if drawn == CHANGES && world.is_answered() {
            return;
        }
        if drawn < CHANGES && world.rng.random_bool(upsets) {
            upset(world);
        } else if drawn == CHANGES && upsets > 0.0 && tick % 500 == 499 {
            THREE.iter().for_each(|(name, machine)| world.start_verifier(name, machine));
        }
        world.set_pools(if tick % 12 == 0 { usize::MAX } else { 2 });
        // Lag leaves several rounds out at once.
        world.verifiers.values_mut().for_each(|it| it.paused = world.rng.random_bool(0.5));
        world.tick();
    }
}

pub fn unrecorded(answers: &[Answer]) -> Option<&Verdict> {
    match answers {
        [Answer::Judged(verdict)] if verdict.recorded == Some(false) => Some(verdict),
        _ => None,
    }
}

/// By the tables that the switch's earlier changes leave.
fn typo_in(world: &World, network: &Network, base: &[Change], change: &Change) -> Option<String> {
    let mut unknown = Some(UnknownPorts::of([change], network)).filter(|it| !it.is_empty())?;
    let steps: Vec<_> = world.ledger.steps(Position(0)).map(|it| it.unwrap().step).collect();
    let all = base.iter().chain(steps.iter().flat_map(|step| &step.changes));
    let earlier = all.filter(|it| it.switch == change.switch && it.seq < change.seq);
    let tables: Tables = earlier.flat_map(|it| &it.ops).collect();
    tables.to_ops().iter().for_each(|op| unknown.learn(change.switch, op));
    unknown.check(change, network).err().map(|typo| typo.to_string())
}

/// Judges the history and the attempts again with one engine. Returns how many were turned down as
/// unsafe, and how many passed as expected.
fn check(world: &mut World, network: &Arc<Network>, base: &[Change]) -> (usize, usize) {
    world.verifiers.values_mut().for_each(|it| it.paused = false);
    world.run_until("all is stored", |it| it.ledger.head().stored == it.ledger.head().position);
    let mut answered: BTreeMap<Position, Vec<(usize, Verdict)>> = BTreeMap::new();
    for (ticket, (change, answers)) in world.sent.iter().enumerate() {
        let typo = typo_in(world, network, base, change)
            .filter(|_| world.gated.contains(&(ticket as u64)));
        let refusal = unrecorded(answers).filter(|it| it.position.is_none());
        assert_eq!(refusal.and_then(|it| it.reason.clone()), typo, "{change:?}");
        let verdict = match &answers[..] {
            _ if typo.is_some() => continue,
            [Answer::Safe(position)] => Verdict::of_step(*position, Judgement::default()),
            [Answer::Judged(verdict)] => (**verdict).clone(),
            _ => panic!("{change:?} got {answers:?}"),
        };
        let follows = verdict.position.unwrap().0 - u64::from(verdict.recorded != Some(false));
        answered.entry(Position(follows)).or_default().push((ticket, verdict));
    }
    let mut whole = Engine::new(network.clone(), Scope::everything());
    base.iter().for_each(|line| whole.load(line.switch, &line.ops));
    whole.finish_load();
    let mut history = world.ledger.verdicts(Position(0)).map(Result::unwrap);
    let (mut turned_down, mut expected) = (0, 0);
    for cut in (0..=world.ledger.head().position.0).map(Position) {
        let next = history.next();
        for (ticket, given) in answered.remove(&cut).unwrap_or_default() {
            let step = Step::from(world.sent[ticket].0.clone());
            let undo = whole.inverse(&step);
            let right = whole.judge(&step);
            whole.apply(&undo);
            let passes = right.is_safe() || right.is_expected();
            if given.recorded == Some(false) {
                assert!(!passes || given.unknown_reason().is_some(), "{step:?} was turned down");
                turned_down += usize::from(!passes);
            } else {
                let (placed, stored) = next.as_ref().unwrap();
                assert_eq!((&placed.step.changes, stored.kinds()), (&step.changes, right.kinds()));
                assert!(passes || !world.gated.contains(&(ticket as u64)), "{step:?} passed");
                expected += usize::from(right.is_expected());
            }
            if given.unknown_reason().is_none_or(|it| it == Reason::Unmodelled) {
                let right = Verdict::of_step(cut, right);
                assert_eq!(
                    (given.result, given.kinds()),
                    (right.result, right.kinds()),
                    "{step:?}"
                );
            }
        }
        next.iter().for_each(|(placed, _)| whole.apply(&placed.step));
    }
    assert!(answered.is_empty());
    (turned_down, expected)
}

#[test]
fn a_waiver_that_comes_or_goes_while_a_change_is_judged_counts() {
    for (is_withdrawn, is_edit) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, _) = crate::start(1, &THREE, Some(1));
        let grant = |world: &mut World| {
            for (id, expect) in ["a", "b", "c"].into_iter().zip(anything(&KINDS)) {
                world
                    .leader
                    .grant_waiver(
                        id.into(),
                        (expect, hopcheck_model::Purpose::Findings),
                        "a test".into(),
                        u64::MAX / 2,
                        None,
                    )
                    .unwrap();
            }
        };
        is_withdrawn.then(|| grant(&mut world));
        world.verifiers.values_mut().for_each(|it| it.paused = true);
        let back = crate::ring::set_route("10.0.2.0/24", "left");
        let change = Change::new(hopcheck_model::SwitchId(1), Seq(1), vec![back]);
        let edit = is_edit.then(|| {
            let line = r#"{"switch": "s1", "seq": 1, "ops": [{"op": "set_route", "dst": "10.0.2.0/24", "action": {"ports": ["left"]}}]}"#;
            let (mode, lines) = (Some(GateMode::IfSafe), vec![(1, line.into())]);
            world.leader.edit(EditFile { mode, attempt: 1, lines, sender: None, intents: None })
        });
        (!is_edit).then(|| world.submit_if_safe(change));
        (0..3).for_each(|_| world.tick());
        match is_withdrawn {
            true => ["a", "b", "c"]
                .iter()
                .for_each(|id| world.leader.withdraw_waiver(id, None).unwrap()),
            false => grant(&mut world),
        }
        world.verifiers.values_mut().for_each(|it| it.paused = false);
        let is_turned_down = if let Some(edit) = edit {
            let outcome = (0..10_000).find_map(|_| {
                world.tick();
                edit.outcome()
            });
            matches!(outcome.unwrap(), EditOutcome::NotRecorded(_))
        } else {
            world.run_until("it is answered", World::is_answered);
            unrecorded(&world.sent[0].1).is_some()
        };
        assert_eq!(is_turned_down, is_withdrawn, "edit: {is_edit}");
    }
}

#[test]
fn a_dry_run_counts_a_waiver_only_on_a_cut_that_has_it() {
    let (mut world, _) = crate::start(1, &THREE, Some(1));
    let change = |switch, ops| Change::new(hopcheck_model::SwitchId(switch), Seq(1), ops);
    world.log_is_stalled = true;
    world.submit(change(0, Vec::new()));
    world.tick();
    for (id, expect) in ["a", "b", "c"].into_iter().zip(anything(&KINDS)) {
        world
            .leader
            .grant_waiver(
                id.into(),
                (expect, hopcheck_model::Purpose::Findings),
                "a test".into(),
                u64::MAX / 2,
                None,
            )
            .unwrap();
    }
    let back = crate::ring::set_route("10.0.2.0/24", "left");
    world.submit_step(GateMode::DryRun, vec![change(1, vec![back])]);
    (0..20).for_each(|_| world.tick());
    world.log_is_stalled = false;
    world.run_until("it is answered", World::is_answered);
    let verdict = unrecorded(&world.sent[1].1).unwrap();
    assert_eq!((verdict.position, verdict.expected), (Some(Position(1)), true));
}
