//! What a second copy of a gated change gets.

use hopcheck_cluster::message::Answer;
use hopcheck_model::{Change, Op, Outcome, Seq, SwitchId};

use crate::gate::unrecorded;
use crate::gate_queue::{ring_world, route};
use crate::world::{TICK_US, World};

const HOST: &str = "10.0.8.1";

fn ask(world: &mut World, key: u64, line: u64, change: &Change) -> Answer {
    let ticket = world.submit_under(key, line, change.clone());
    world.run_until("it is answered", World::is_answered);
    world.sent[ticket].1[0].clone()
}

fn report(world: &mut World, ops: Vec<Op>) {
    let seq = world.leader.seq_at(SwitchId(1), world.leader.last_placed()).next();
    world.submit(Change::new(SwitchId(1), seq, ops));
    world.run_until("it is answered", World::is_answered);
}

fn refusal(answer: &Answer) -> Option<&str> {
    match answer {
        Answer::Judged(it) if it.result == Outcome::Refused => it.reason.as_deref(),
        _ => None,
    }
}

#[test]
fn a_turned_down_change_keeps_its_verdict_through_failovers_and_hundreds_of_others() {
    for seq in [0, 1] {
        let mut world = ring_world();
        // It is a loop only until switch 1 delivers the prefix itself.
        let turn = route(2, seq, "10.0.3.0/24", "left");
        let mut firsts = Vec::new();
        for key in 1..=200 {
            // Two copies at once, and a failover at every stage of their way.
            let other = world.submit_under(key, 0, turn.clone());
            let own = world.submit_under(key, 0, turn.clone());
            (0..key % 10).for_each(|_| world.tick());
            if key % 3 == 0 {
                world.replace_leader();
            }
            world.run_until("both are answered", World::is_answered);
            assert_eq!(unrecorded(&world.sent[own].1).unwrap().result, Outcome::Unsafe);
            assert_eq!(world.sent[own].1, world.sent[other].1);
            firsts.push(world.sent[own].1[0].clone());
            report(&mut world, Vec::new());
        }
        report(&mut world, route(1, 0, "10.0.3.0/24", "host").ops);
        world.replace_leader();
        for (key, first) in (1..).zip(firsts) {
            assert_eq!(ask(&mut world, key, 0, &turn), first, "key {key}");
        }
        assert!(matches!(ask(&mut world, 201, 0, &turn), Answer::Safe(_)));
    }
}

#[test]
fn a_recorded_change_keeps_its_verdict_until_something_that_it_wrote_is_altered() {
    let set = |port| route(1, 0, HOST, port).ops.remove(0);
    let (vrf, dst) = set("host").route().unwrap();
    let (delete, other) = (Op::DeleteRoute { vrf, dst }, route(1, 0, "10.0.8.2", "host").ops);
    let open = |up| Op::SetPort { port: "host".into(), up };
    let cases = [
        (vec![set("host")], vec![delete.clone()], true),
        (vec![set("host")], vec![set("left")], true),
        (vec![set("host")], vec![Op::Clear], true),
        (vec![set("host")], vec![Op::Clear, set("host")], false),
        (vec![set("host")], other, false),
        (vec![delete.clone()], vec![set("host")], true),
        (vec![delete], vec![Op::Clear], false),
        (vec![open(true)], vec![open(false)], true),
        (vec![open(true)], vec![Op::Clear], false),
    ];
    for (ops, later, is_undone) in cases {
        for seq in [0, 1] {
            let (mut world, change) =
                (ring_world(), Change::new(SwitchId(1), Seq(seq), ops.clone()));
            let first = ask(&mut world, 1, 0, &change);
            assert!(matches!(first, Answer::Safe(_)), "{first:?}");
            report(&mut world, later.clone());
            world.replace_leader();
            let again = ask(&mut world, 1, 0, &change);
            match is_undone {
                true => assert!(refusal(&again).unwrap().contains("seq 1, which seq 2 has")),
                false => assert_eq!(again, first, "{ops:?}, then {later:?}"),
            }
        }
    }
}

#[test]
fn a_later_line_of_the_same_submission_undoes_nothing() {
    let set = route(1, 0, HOST, "host");
    let (vrf, dst) = set.ops[0].route().unwrap();
    let delete = Change { ops: vec![Op::DeleteRoute { vrf, dst }], ..set.clone() };
    for (key, line, is_undone) in [(1, 2, false), (1, 1, true), (2, 2, true)] {
        let mut world = ring_world();
        let first = ask(&mut world, 1, 1, &set);
        let expect = vec![hopcheck_model::Expect {
            kind: hopcheck_model::Kind::BlackHole,
            matching: hopcheck_model::Match::ANY,
            intent: None,
        }];
        ask(&mut world, key, line, &Change { expect, ..delete.clone() });
        assert_eq!(world.leader.committed().0, 2);
        world.replace_leader();
        let again = ask(&mut world, 1, 1, &set);
        assert_eq!((refusal(&again).is_some(), again == first), (is_undone, !is_undone));
    }
}

#[test]
fn a_refusal_for_an_unknown_port_is_final_and_a_recorded_change_is_never_refused_for_one() {
    let mut world = ring_world();
    let open = |up| Op::SetPort { port: "spare".into(), up };
    let change = Change::new(SwitchId(1), Seq(0), vec![open(true)]);
    let refused = ask(&mut world, 1, 0, &change);
    assert!(refusal(&refused).unwrap().contains(r#"no port "spare""#));
    report(&mut world, vec![open(false)]);
    assert_eq!(ask(&mut world, 1, 0, &change), refused);
    // Once the port is up again, the tables don't name it.
    let first = ask(&mut world, 2, 0, &change);
    assert!(matches!(first, Answer::Safe(_)), "{first:?}");
    assert_eq!(ask(&mut world, 2, 0, &change), first);
    assert_eq!(ask(&mut world, 3, 0, &change), refused);
}

#[test]
fn a_long_file_passes_again_although_its_sender_leaves_only_some_lines_unanswered() {
    const LINES: u64 = 6_000;
    const WINDOW: usize = 5_000;
    let mut world = ring_world();
    let last = Op::DeleteRoute { vrf: Default::default(), dst: HOST.parse().unwrap() };
    let mut file = Vec::from_iter((1..=LINES).map(|seq| route(1, seq, HOST, "host")));
    file.last_mut().unwrap().ops = vec![last];
    file.iter().for_each(|it| _ = world.submit_under(1, it.seq.0, it.clone()));
    world.run_until("it is recorded", World::is_answered);
    world.holds.clear();
    for part in file.chunks(1_000) {
        let open = world.sent.iter().filter(|it| it.1.is_empty()).count();
        assert!(open - world.holds.len() < WINDOW, "the rest wouldn't be read");
        part.iter().for_each(|it| _ = world.submit_under(2, it.seq.0, it.clone()));
        world.ticks((1_000_000 / TICK_US) as usize);
    }
    world.run_until("it is answered", World::is_answered);
    assert!(world.sent.iter().all(|it| refusal(&it.1[0]).is_none()));
}
