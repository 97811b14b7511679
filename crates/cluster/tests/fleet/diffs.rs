//! Diffs on snapshots that are taken back to an earlier cut.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_cluster::message::{Question, Response};
use hopcheck_cluster::{DiffSteps, Held, QuestionId, reads};
use hopcheck_compare::{Features, Way, random_case};
use hopcheck_engine::Diff;
use hopcheck_ledger::{Batch, Entry, LedgerMachine, Placed, Rules};
use hopcheck_log::Machine;
use hopcheck_model::{KeyRange, Name, Position, Reachability, Scope, Seq, Step, Targets};
use rand::prelude::*;

use crate::gate_queue::route;
use crate::world::World;
use crate::{THREE, start};

fn shifted(diff: Diff) -> BTreeSet<(Reachability, Name, Name)> {
    let own = |it: hopcheck_model::Shift| {
        it.from.into_iter().map(move |switch| (it.reachability, it.header.vrf.clone(), switch))
    };
    diff.into_shifts().into_iter().flat_map(own).collect()
}

/// Returns how many shifts were compared.
fn check(seed: u64) -> usize {
    let case = random_case(seed, Features { no_intents: true, no_edits: true, ..<_>::default() });
    let (mut rules, mut targets, mut seq) = (Rules::default(), Targets::default(), 0);
    for line in &case.base {
        line.ops.iter().for_each(|op| rules.push(line.switch, op));
        targets.note(&line.ops);
    }
    let turns = case.turns.iter().filter(|it| it.way != Way::DryRun);
    let mut steps = Vec::from_iter(turns.map(|it| it.step.clone()));
    for step in &mut steps {
        step.changes.iter_mut().for_each(|it| (seq, it.seq) = (seq + 1, Seq(seq + 1)));
        step.entangled = targets.note_step(step);
    }
    let place = |(at, step): (u64, &Step)| Placed {
        position: Position(at),
        step: step.clone().into(),
        stamp: None,
    };
    let batch = Batch { unix_us: 0, steps: (1..).zip(&steps).map(place).collect() };
    let base = [Entry::BaseBegin { load: 1 }, Entry::BaseRules(rules), Entry::BaseDone];
    let entries =
        [Entry::Start(case.network.clone())].into_iter().chain(base).chain([Entry::Batch(batch)]);
    let dir = tempfile::tempdir().unwrap();
    let mut machine = LedgerMachine::open_inline(dir.path(), <_>::default()).unwrap();
    machine.restore(None).unwrap();
    (1..).zip(entries).for_each(|(index, entry)| machine.apply(index, entry.encode()).unwrap());

    let (ledger, rng, all) =
        (machine.ledger(), &mut StdRng::seed_from_u64(seed), Scope::everything());
    let mut cuts = [(); 3].map(|()| rng.random_range(..=steps.len()));
    cuts.sort_unstable();
    let proposed =
        steps.choose(rng).filter(|_| seed.is_multiple_of(2)).cloned().unwrap_or_default();
    let changes =
        steps[cuts[0]..cuts[1]].iter().chain([&proposed]).flat_map(|it| it.changes.clone());
    let whole = Step { changes: changes.collect(), entangled: true, ..Step::default() };
    let cuts @ [from, _, at] = cuts.map(|it| Position(it as u64));
    let engine =
        |at, scope: &Scope| reads::engine_at(&ledger, at, scope, &targets, |_| true).unwrap();
    let steps = DiffSteps::read(&ledger, cuts, &proposed, (&all, 0)).unwrap().unwrap();
    let compare = |range: KeyRange| {
        let (scope, mut expected) = (Scope::from(range), Diff::default());
        engine(from, &scope).diff(&whole, &scope, &mut expected);
        let found = DiffSteps::diff(&steps.encode_for(range), engine(at, &scope), Arc::default());
        let expected = shifted(expected);
        assert_eq!(shifted(found.unwrap()), expected, "seed {seed}");
        expected.len()
    };
    KeyRange::cut_at(engine(at, &all).split_keys(2)).into_iter().map(compare).sum()
}

#[test]
fn a_later_snapshot_gives_the_diff_that_the_earlier_cuts_tables_do() {
    let compared: usize = (0..400).map(check).sum();
    assert!(compared > 300, "{compared}");
}

fn held(world: &mut World, id: QuestionId) -> Held {
    let tick = |_| {
        world.tick();
        world.leader.take_held(id)
    };
    (0..10_000).find_map(tick).expect("the shards never hold snapshots")
}

fn send_steps(world: &mut World, held: &Held) {
    let (cuts, all) = ([Position(0), Position(1), held.position], Scope::everything());
    let steps = DiffSteps::read(&world.ledger, cuts, &Step::default(), (&all, 0)).unwrap().unwrap();
    world
        .leader
        .send_diff_steps(held, held.ranges.iter().map(|&it| steps.encode_for(it)).collect());
}

/// The first change makes a loop of what one switch delivers.
fn broken(seed: u64) -> World {
    let (mut world, _) = start(seed, &THREE, Some(3));
    world.submit(route(3, 1, "10.0.3.0/24", "left"));
    world.run_until("it is answered", World::is_answered);
    world
}

#[test]
fn a_diff_is_put_again_if_a_replica_that_holds_its_snapshot_dies() {
    let mut world = broken(1);
    let id = world.leader.ask(Question::Diff);
    let first = held(&mut world, id);
    THREE.iter().for_each(|it| world.kill_verifier(it.0));
    THREE.iter().for_each(|it| world.start_verifier(it.0, it.1));
    send_steps(&mut world, &first);
    let second = held(&mut world, id);
    send_steps(&mut world, &second);
    world.run_until("it is answered", |it| it.leader.has_responses(id));
    let mut whole = Diff::default();
    for part in world.leader.take_responses(id).unwrap().parts {
        let Response::Diff(Some(own)) = part else { panic!("{part:?}") };
        whole.merge(own);
    }
    assert!(whole.into_shifts().iter().any(|it| it.reachability == Reachability::Lost));
}

#[test]
fn a_diff_whose_asker_has_gone_is_cancelled() {
    let mut world = broken(2);
    world.set_pools(0);
    let jobs = |world: &World| world.verifiers.values().map(|it| it.pool.jobs()).sum::<usize>();
    let (id, others) = (world.leader.ask(Question::Diff), jobs(&world));
    let held = held(&mut world, id);
    send_steps(&mut world, &held);
    world.run_until("it is in the pools", |it| jobs(it) == others + 3);
    world.leader.forget_question(id);
    world.run_until("it is cancelled", |it| jobs(it) == others);
}
