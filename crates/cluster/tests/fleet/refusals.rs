//! A refusal and its blind spot begin together and end for good, wherever a leader fails and however
//! late a copy comes.

use hopcheck_cluster::message::{Answer, BlindCause, Refused, RefusedReport, Submission, ToLeader};
use hopcheck_model::{Change, Op, Outcome, Seq, SwitchId, Verdict, VrfId};

use crate::gate_queue::{empty, ring_world, route, run_with_stall};
use crate::lines::forked;
use crate::world::{GATEWAY, World};

/// More than a leader logs for one report.
const ENTRIES: usize = 5;

fn edit(world: &mut World, fields: &str) {
    assert_eq!(world.edit(None, &[&format!(r#"{{"edits": [{{{fields}}}]}}"#)]), None);
}

fn is_blind(world: &World) -> bool {
    world.leader.status().blind_spots.iter().any(|it| &*it.switch == "s1")
}

/// It is blind, and not just for being a source that has fallen silent.
fn lacks_a_report(world: &World) -> bool {
    let spots = world.leader.status().blind_spots;
    spots.iter().any(|it| &*it.switch == "s1" && it.cause != BlindCause::Stale)
}

fn resync(seq: u64) -> Change {
    Change { resync: true, ..Change::new(SwitchId(1), Seq(seq), vec![Op::Clear]) }
}

/// After a restore only a timed one counts.
fn resync_after(world: &World, is_restored: bool, seq: u64) -> Change {
    Change { time_us: is_restored.then_some(world.leader.now_us() as i64), ..resync(seq) }
}

/// Sends a report, and replaces the leader when only so many of its entries are committed.
fn across_failover(world: &mut World, report: Change, kept: usize) -> Verdict {
    world.ticks(50);
    world.log_is_stalled = true;
    world.submit(report);
    world.ticks(20);
    world.replace_leader_after(kept);
    world.log_is_stalled = false;
    world.verdict(world.sent.len() - 1)
}

#[test]
fn a_refused_report_leaves_its_switch_blind_wherever_the_leader_fails() {
    let removed_vrf = |world: &mut World| {
        edit(world, r#""op": "add_vrf", "vrf": "old""#);
        edit(world, r#""op": "remove_vrf", "vrf": "old""#);
        let (vrf, dst) = (VrfId(1), "10.0.8.0/24".parse().unwrap());
        Change::new(SwitchId(1), Seq(1), vec![Op::DeleteRoute { vrf, dst }])
    };
    let cycle = |world: &mut World| {
        world.submit(empty(0, 1, &[(1, 1)]));
        empty(1, 1, &[(0, 1)])
    };
    let clash_with_held = |world: &mut World| {
        world.submit(empty(1, 1, &[(0, 1)]));
        route(1, 1, "10.0.8.1", "host")
    };
    let cases: [&dyn Fn(&mut World) -> Change; 3] = [&removed_vrf, &cycle, &clash_with_held];
    for (case, prepare) in cases.iter().enumerate() {
        for kept in 0..ENTRIES {
            let mut world = ring_world();
            let report = prepare(&mut world);
            assert_eq!(across_failover(&mut world, report, kept).result, Outcome::Refused);
            if case == 2 {
                world.report("s0", 1, &[]);
                world.verdict(0);
            }
            assert!(is_blind(&world), "case {case}, with {kept} entries");
        }
    }
}

#[test]
fn a_resync_ends_a_blind_spot_wherever_the_leader_fails() {
    for is_restored in [false, true] {
        for kept in 0..ENTRIES {
            let mut world = ring_world();
            world.report("s1", 1, &[]);
            if is_restored {
                world.restore();
            } else {
                world.report("s1", 1, &[&forked("10.0.3.0/25")]);
            }
            assert!(is_blind(&world));
            let resync = resync_after(&world, is_restored, 2);
            assert!(across_failover(&mut world, resync, kept).position.is_some());
            assert!(!lacks_a_report(&world), "{is_restored}, with {kept} entries");
            world.replace_leader();
            assert!(!lacks_a_report(&world));
        }
    }
}

#[test]
fn a_new_leader_takes_no_earlier_step_for_a_cure() {
    for is_restored in [false, true] {
        // With no verdicts, the next leaders inherit the steps.
        let mut world = ring_world();
        world.pause_verifiers(true);
        let host = |seq| route(1, seq, "10.0.8.1", "host");
        [resync_after(&world, is_restored, 1), host(2), empty(1, 3, &[])]
            .into_iter()
            .for_each(|it| world.submit(it));
        world.run_until("they are committed", |it| it.leader.committed().0 == 3);
        if is_restored {
            world.restore();
        } else {
            world.submit(host(3));
            assert_eq!(world.verdict(3).result, Outcome::Refused);
        }
        for _ in 0..2 {
            world.ticks(20);
            world.replace_leader();
            assert!(lacks_a_report(&world), "{is_restored}");
        }
    }
}

#[test]
fn a_late_copy_of_a_refused_report_leaves_a_resynced_switch_known() {
    let clash = |ticket| {
        let line = ((ticket, 77), route(1, 1, "10.0.8.1", "host"));
        ToLeader::Submit(Submission::from_iter([line]))
    };
    let malformed = |ticket| {
        let verdict = Verdict::refused(Some("s1".into()), Some(Seq(2)), "malformed").into();
        let report = RefusedReport { seq: Some(Seq(2)), ..RefusedReport::default() };
        let (reports, sending) = (vec![("s1".into(), report)], Some(77));
        ToLeader::Refuse(vec![Refused { ticket, reports, sending, attempt: None, verdict }])
    };
    let copies: [&dyn Fn(u64) -> ToLeader; 2] = [&clash, &malformed];
    // After a failover only the ledger has the report that it clashes with.
    for (copy, fails_over) in copies.iter().flat_map(|it| [(it, false), (it, true)]) {
        let send = |world: &mut World| {
            let ticket = world.sent.len();
            world.sent.push((empty(1, 1, &[]), Vec::new()));
            world.leader.handle_gateway(GATEWAY, copy(ticket as u64));
            assert_eq!(world.verdict(ticket).result, Outcome::Refused);
        };
        let mut world = ring_world();
        world.report("s1", 1, &[]);
        if fails_over {
            world.ticks(100);
            world.replace_leader();
            world.ticks(100);
        }
        send(&mut world);
        assert!(is_blind(&world));
        world.submit(resync(2));
        world.run_until("it is answered", World::is_answered);
        send(&mut world);
        assert!(!is_blind(&world));
    }
}

#[test]
fn a_barrier_waits_until_it_is_known_whether_an_earlier_report_clashes() {
    let mut world = ring_world();
    world.report("s1", 1, &[]);
    world.ticks(100);
    world.replace_leader();
    world.ticks(100);
    world.submit(route(1, 1, "10.0.8.1", "host"));
    world.deliver();
    world.leader.handle_gateway(GATEWAY, ToLeader::Barrier(7));
    world.run_until("the barrier is answered", |it| it.barriers == [7]);
    assert_eq!(world.sent[1].1.len(), 1);
}

#[test]
fn a_line_whose_retry_was_refused_is_not_recorded() {
    let mut world = ring_world();
    let stalled = (2, world.leader.now_us());
    run_with_stall(&mut world, 100, stalled);
    let line = world.change("s1", "", &[&forked("10.0.3.0/25")]);
    let first = world.submit_under(1, 1, line.clone());
    run_with_stall(&mut world, 100, stalled);
    edit(&mut world, r#""op": "remove_switch", "switch": "s1""#);
    let retry = world.submit_under(1, 1, line.clone());
    assert_eq!(world.fate(retry), Err(Outcome::Refused));
    assert_eq!(world.sent[first].1, Vec::<Answer>::new());
    edit(&mut world, r#""op": "add_switch", "switch": "s1", "edge_ports": ["host", "right"]"#);
    run_with_stall(&mut world, 200, (9, 0));
    let last = world.submit_under(1, 1, line);
    assert_eq!([first, last].map(|it| world.fate(it)), [Err(Outcome::Refused); 2]);
    assert_eq!(world.leader.last_placed().0, 2);
}

#[test]
fn a_turned_down_line_keeps_its_verdict_while_its_switch_is_out_and_afterwards() {
    for seq in [0, 1] {
        let mut world = ring_world();
        let ask = |world: &mut World| {
            let ticket = world.submit_under(1, 1, route(2, seq, "10.0.3.0/24", "left"));
            world.verdict(ticket)
        };
        let first = ask(&mut world);
        assert_eq!(first.result, Outcome::Unsafe);
        for op in ["remove", "add"] {
            edit(&mut world, &format!(r#""op": "{op}_switch", "switch": "s2""#));
            assert_eq!(ask(&mut world), first);
        }
    }
}

#[test]
fn progress_that_counts_a_refused_report_confirms_no_suspicion() {
    use hopcheck_cluster::reads;
    use hopcheck_model::Position;
    use hopcheck_order::Progress;
    use hopcheck_order::review::Memory;

    use crate::ring::set_route;

    /// For a while, each switch that has a `seq` here reports its progress.
    fn report(world: &mut World, seqs: [Option<u64>; 4]) {
        for _ in 0..100 {
            let now_us = world.leader.now_us();
            let own = |(index, seq): (u32, Option<u64>)| {
                Some(Progress::new(SwitchId(index), now_us, Seq(seq?)))
            };
            let all = (0..).zip(seqs).filter_map(own).collect();
            world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
            world.tick();
        }
    }

    for fails_over in [false, true] {
        let (mut world, ring) = crate::start(1, &[("v1", "a"), ("v2", "b")], Some(1));
        let turn = |world: &World, switch, port| Change {
            time_us: Some(world.leader.now_us() as i64),
            ..Change::new(SwitchId(switch), Seq(1), vec![set_route("10.0.2.0/24", port)])
        };
        report(&mut world, [Some(0); 4]);
        // While s0 is silent, its next `seq` goes to another's change.
        world.submit(Change::new(SwitchId(0), Seq(1), Vec::new()));
        report(&mut world, [None, Some(0), Some(0), Some(0)]);
        let refused = turn(&world, 0, "host");
        report(&mut world, [None, Some(0), Some(0), Some(0)]);
        world.submit(turn(&world, 1, "left"));
        report(&mut world, [None, Some(1), Some(0), Some(0)]);
        world.submit(refused.clone());
        world.run_until("it is refused", World::is_answered);
        if fails_over {
            world.replace_leader();
            let memory = Memory { floor: Some(Position(1)), resume_from: Position(1) };
            let recall = reads::recall(&world.ledger, &memory, world.ledger.head().position);
            world.leader.handle_recall(recall.unwrap());
        }
        report(&mut world, [Some(1), Some(1), Some(0), Some(0)]);
        let ops = [vec![Op::Clear], ring.base[0].ops.clone(), refused.ops].concat();
        world.submit(Change { seq: Seq(2), resync: true, ops, ..turn(&world, 0, "host") });
        report(&mut world, [Some(2), Some(1), Some(0), Some(0)]);
        let notices = world.ledger.notices(Default::default(), 0, usize::MAX).unwrap();
        let told = Vec::from_iter(notices.iter().map(|it| (it.notice.late, it.notice.expired)));
        assert_eq!(told, [(false, true)], "{:?}", world.sent[1].1);
    }
}

#[test]
fn a_refusal_holds_for_a_copy_under_the_next_leader_and_for_no_other_line() {
    let send = |world: &mut World, change: Change| {
        let ticket = world.sent.len();
        world.sent.push((change.clone(), Vec::new()));
        let line = Submission::from_iter([((ticket as u64, 77), change)]);
        world.leader.handle_gateway(GATEWAY, ToLeader::Submit(line));
        world.verdict(ticket).result
    };
    let mut world = ring_world();
    // As by a gateway that hadn't heard of the switch yet.
    let (ticket, line) = (world.sent.len(), route(1, 1, "10.0.8.1", "host"));
    let verdict = Verdict::refused(Some("s1".into()), Some(Seq(1)), "no such switch").into();
    let (reports, sending) = (Vec::new(), Some(77));
    let refused = Refused { ticket: ticket as u64, reports, sending, attempt: None, verdict };
    world.sent.push((line.clone(), Vec::new()));
    world.leader.handle_gateway(GATEWAY, ToLeader::Refuse(vec![refused]));
    assert_eq!(world.verdict(ticket).result, Outcome::Refused);

    world.replace_leader();
    assert_eq!(send(&mut world, line), Outcome::Refused);
    assert_eq!(send(&mut world, empty(2, 1, &[])), Outcome::Safe);
}
