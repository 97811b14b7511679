//! Steps that are judged by the pool, and the order in which it serves its jobs.

use std::sync::{Arc, Barrier, mpsc};

use hopcheck_engine::{Ask, Begun, Engine, Judging, Settings, Witnesses};
use hopcheck_model::{
    Action, Change, Expect, Family, Kind, Kinds, Match, Network, Op, Prefix, Scope, Seq, Step,
    SwitchId, VrfId,
};
use hopcheck_pool::{Class, Pool};

const LEAF: SwitchId = SwitchId(0);
const EXIT: SwitchId = SwitchId(1);
const HOSTS: u128 = 200;

fn route(dst: Prefix, action: Action) -> Op {
    Op::SetRoute { vrf: VrfId(0), dst, action }
}

fn via(port: &str) -> Action {
    Action::Ports([port].iter().collect())
}

fn hosts(numbers: std::ops::Range<u128>, action: Action) -> Step {
    let host = |number| Prefix::host(Family::V4, (0x0a00_0000 + number) << 96);
    Change::new(EXIT, Seq(1), numbers.map(|it| route(host(it), action.clone())).collect()).into()
}

/// The leaf sends everything to the exit, which delivers it.
fn engine() -> Engine {
    let mut network = Network::default();
    network.add_vrf("default").unwrap();
    ["leaf", "exit"].iter().for_each(|name| _ = network.add_switch(name, false).unwrap());
    network.add_link((LEAF, "up"), (EXIT, "down")).unwrap();
    let settings = Settings { slice_work: 1, snapshot_bytes: 1 << 20, ..Settings::default() };
    let mut engine = Engine::with_settings(network.into(), Scope::everything(), settings);
    engine.load(LEAF, &[route(Prefix::all(Family::V4), via("up"))]);
    engine.load(EXIT, &[route(Prefix::all(Family::V4), Action::Deliver)]);
    engine.finish_load();
    engine
}

fn deferred(engine: &mut Engine, step: &Step) -> Judging {
    match engine.begin(step, Ask::default()) {
        Begun::Deferred(judging) => judging,
        Begun::Decided(_) => panic!("the proof can't clear a step that makes a fault"),
    }
}

#[test]
fn each_step_is_judged_at_its_own_position_while_later_ones_undo_it() {
    let (mut engine, pool, (tell, told)) = (engine(), Pool::start(3), mpsc::channel());
    for first in 0..HOSTS {
        let (all, tell) = (first..first + 20, tell.clone());
        let judging = deferred(&mut engine, &hosts(all.clone(), via("down")));
        pool.judge(judging, Class::Verdict, move |it| tell.send(it.judgement.kinds()).unwrap());
        engine.apply(&hosts(all, Action::Deliver));
    }
    drop(tell);
    let kinds = engine.judge(&hosts(0..20, via("down"))).kinds();
    assert!(kinds.contains(&Kind::Loop));
    assert_eq!(Vec::from_iter(told), vec![kinds; HOSTS as usize]);
}

#[test]
fn a_step_that_the_proof_clears_is_decided_at_once() {
    let begun = engine().begin(&hosts(0..1, Action::Deliver), Ask::default());
    assert!(matches!(begun, Begun::Decided(it) if it.judgement.is_safe()));
}

#[test]
fn a_verdict_waits_for_no_question_and_no_slow_step() {
    let (pool, (tell, told), end) = (Pool::start(1), mpsc::channel(), Arc::new(Barrier::new(5)));
    for class in [Class::Question, Class::Rewind, Class::Gate, Class::Verdict] {
        let end = end.clone();
        pool.spawn(class, move || _ = end.wait());
    }
    let judging = deferred(&mut engine(), &hosts(0..1, via("down")));
    pool.judge(judging, Class::Verdict, move |it| tell.send(it).unwrap());
    assert!(!told.recv().unwrap().judgement.is_safe());
    end.wait();
}

#[test]
fn classes_go_in_their_order_and_in_one_the_least_served() {
    let (mut engine, pool, (tell, told)) = (engine(), Pool::inline(), mpsc::channel());
    let say = |name: &'static str| {
        let tell = tell.clone();
        move || tell.send(name).unwrap()
    };
    pool.spawn(Class::Question, say("question"));
    pool.spawn(Class::Rewind, say("rewind"));
    pool.spawn(Class::Gate, say("gate"));
    let steps = [("long", 0..100), ("slow", 100..110), ("short", 200..201)];
    for (name, numbers) in steps {
        // Each loop is expected, so none ends the search. It takes two halves, or no search would begin.
        let mut step = hosts(numbers, via("down"));
        let routes = step.ops().filter_map(|it| it.1.route());
        let expect = |(vrf, dst)| {
            ["0.0.0.0/1", "128.0.0.0/1"].map(|src| Expect {
                kind: Kind::Loop,
                matching: Match { src: Some(src.parse().unwrap()), ..Match::route(vrf, dst) },
                intent: None,
            })
        };
        step.expect = routes.flat_map(expect).collect();
        let (judging, say) = (deferred(&mut engine, &step), say(name));
        pool.judge(judging, Class::Verdict, move |_| say());
    }
    pool.drain();
    assert_eq!(
        Vec::from_iter(told.try_iter()),
        ["short", "gate", "rewind", "question", "slow", "long"]
    );
}

#[test]
fn snapshots_fill_their_room_until_they_are_cancelled() {
    let (mut engine, pool, mut tickets) = (engine(), Pool::inline(), Vec::new());
    while engine.has_room_for_snapshots() {
        let number = tickets.len() as u128;
        assert!(number < HOSTS, "there is no bound");
        let judging = deferred(&mut engine, &hosts(number..number + 1, via("down")));
        tickets.push(pool.judge(judging, Class::Verdict, |_| panic!("it was cancelled")));
    }
    assert!(tickets.len() > 10 && pool.run_slice());
    tickets.iter().for_each(|it| it.cancel());
    assert!(!pool.run_slice());
    assert_eq!(engine.snapshot_bytes(), 0);
}

#[test]
fn a_kind_that_one_shard_has_shown_is_not_sought_in_another() {
    let (step, other) = (hosts(0..1, via("down")), Arc::new(Witnesses::new(|_, _| ())));
    let told = other.clone();
    let own = Witnesses::new(move |witness, is_unexpected| told.tell(witness.kind, is_unexpected));
    let first = deferred(&mut engine(), &step).sharing(own.into()).finish();
    assert!(first.judgement.kinds().contains(&Kind::Loop) && first.spared.is_empty());
    let second = deferred(&mut engine(), &step).sharing(other).finish();
    assert!(second.judgement.violations.is_empty() && second.spared.contains(Kinds::LOOP));
}

#[test]
fn unless_all_that_was_shown_is_expected() {
    let witnesses = Witnesses::new(|_, _| ());
    [Kind::Loop, Kind::BlackHole, Kind::Inconsistent]
        .into_iter()
        .for_each(|it| witnesses.tell(it, false));
    let judging = deferred(&mut engine(), &hosts(0..1, via("down")));
    assert!(judging.sharing(witnesses.into()).finish().judgement.unexpected);
}
