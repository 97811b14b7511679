use std::time::Instant;

use hopcheck_model::{Action, Family, Filter, Prefix, Stage, VrfId, limits};

use super::*;
use crate::inheritance::Inheritance;
use crate::names::stands_for;

pub(super) fn route(number: u32, is_there: bool) -> Vec<Op> {
    let (vrf, dst) = (VrfId(0), Prefix::host(Family::V4, u128::from(number) << 96));
    vec![if is_there {
        Op::SetRoute { vrf, dst, action: Action::Deliver }
    } else {
        Op::DeleteRoute { vrf, dst }
    }]
}

fn unchecked() -> [Op; 2] {
    [Doubt::Unseen.begin(), Doubt::Unseen.end()]
}

pub(super) fn claim() -> Op {
    Op::DeleteUnmodelled { id: "this agent".into() }
}

/// Has everything recorded that there is to send, and returns it in the order of the record.
fn sent(reporter: &mut Reporter) -> Vec<Change> {
    let next = || {
        let (id, change) = reporter.poll_change().map(|(id, it)| (id, it.clone()))?;
        reporter.handle_recorded(id);
        Some(change)
    };
    let mut all = Vec::from_iter(std::iter::from_fn(next));
    all.sort_by_key(|it| it.seq);
    all
}

/// One that has resynced, and is reading what was recorded.
fn comparing() -> Reporter {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim(), Box::new(|_| 64));
    reporter.handle_observed(10, route(0, true));
    assert!(sent(&mut reporter)[0].resync);
    reporter.handle_comparison_due();
    assert!(reporter.poll_fetch().is_some());
    reporter
}

#[test]
fn a_brief_fault_during_a_comparison_is_reported_at_its_own_time() {
    let mut reporter = comparing();
    reporter.handle_observed(100, route(0, false));
    reporter.handle_observed(200, route(0, true));
    assert!(sent(&mut reporter).is_empty() && reporter.progress().unwrap().0 < 100);
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    let changes = sent(&mut reporter).into_iter().map(|it| (it.time_us.unwrap(), it.ops));
    assert_eq!(Vec::from_iter(changes), [(101, route(0, false)), (201, route(0, true))]);
}

#[test]
fn each_resync_ends_the_local_prefixes_that_a_restore_may_have_brought_back() {
    let (mut reporter, end) = (comparing(), Op::DeleteLocal { id: "default 10.0.0.9/32".into() });
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    reporter.handle_observed(100, vec![end.clone()]);
    assert_eq!(sent(&mut reporter)[0].ops, std::slice::from_ref(&end));
    reporter.handle_resync_needed();
    assert!(sent(&mut reporter)[0].ops.contains(&end));
}

#[test]
fn a_resync_skips_a_report_that_is_held() {
    let mut reporter = comparing();
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    reporter.handle_observed(100, route(1, true));
    assert_eq!(reporter.poll_change().map(|it| it.1.seq), Some(Seq(2)));
    reporter.handle_resync_needed();
    let resync = sent(&mut reporter).remove(0);
    assert!(resync.may_skip() && resync.seq == Seq(3));
    assert_eq!(resync.ops[1..], [route(0, true), route(1, true), vec![claim()]].concat());
}

#[test]
fn a_review_that_falls_due_before_the_first_resync_is_recorded_follows_it() {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim(), Box::new(|_| 64));
    reporter.handle_review_due();
    assert!(reporter.poll_fetch().is_none());
    reporter.handle_observed(10, route(0, true));
    assert!(sent(&mut reporter)[0].resync);
    assert!(reporter.poll_fetch().is_some_and(|it| it.asks_if_blind));
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    assert!(reporter.poll_fetch().is_none());
}

#[test]
fn changes_that_had_to_be_merged_are_called_unchecked() {
    let mut reporter = comparing();
    for number in 0..MOST_WAITING_OPS as u32 + 2 {
        reporter.handle_observed(100 + i64::from(number), route(number / 2, number % 2 == 1));
    }
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    let changes = sent(&mut reporter);
    assert_eq!([&changes[0].ops[..], &changes[1].ops].concat(), unchecked());
    assert!(changes[0].meta.is_some() && changes[0].time_us == Some(100));
    assert_eq!(changes[1].time_us, Some(102));
    assert_eq!(changes.len(), 2 + MOST_WAITING_OPS);
}

#[test]
fn the_time_that_no_agent_saw_is_unchecked_until_the_resync() {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(7), Duration::ZERO, claim(), Box::new(|_| 64));
    reporter.handle_unseen_since(100);
    reporter.handle_observed(500, route(0, true));
    assert_eq!(reporter.progress(), Some((99, Seq(7))));
    let changes = sent(&mut reporter);
    assert_eq!([&changes[0].ops[..], &changes[1].ops].concat(), unchecked());
    let brief = changes.iter().map(|it| (it.seq.0, it.time_us.unwrap(), it.resync));
    assert_eq!(Vec::from_iter(brief), [(8, 100, false), (9, 501, false), (10, 502, true)]);
}

#[test]
fn a_resync_that_is_refused_after_a_gap_is_sent_again() {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim(), Box::new(|_| 64));
    reporter.handle_unseen_since(100);
    reporter.handle_observed(500, route(0, true));
    let ids = Vec::from_iter(std::iter::from_fn(|| Some(reporter.poll_change()?.0)));
    assert_eq!(ids.len(), 2, "the claim waits for the reports before it");
    ids.iter().for_each(|&id| reporter.handle_recorded(id));
    let resync = reporter.poll_change().unwrap().0;
    reporter.handle_refused(resync);
    assert!(reporter.poll_fetch().is_some());
    reporter.handle_recorded_changes(Seq(3), Some(Vec::new()), Instant::now());
    assert!(sent(&mut reporter)[0].resync);
}

#[test]
fn a_resync_that_is_too_large_for_a_line_goes_in_pieces_under_a_rule() {
    const OP_BYTES: usize = 1 << 16;
    let weigh = Box::new(|_: &Op| OP_BYTES);
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim(), weigh);
    let interfaces = serde_json::from_str(r#"[{"name": "lo"}]"#).unwrap();
    let routes = (0..2000).flat_map(|it| route(it, true));
    let ops = Vec::from_iter(routes.chain([Op::SetInterfaces(interfaces)]));
    reporter.handle_observed(10, ops.clone());
    let changes = sent(&mut reporter);
    assert!(changes[0].is_an_agents_resync() && changes[0].may_skip());
    assert!(changes[0].ops.contains(&claim()) && changes[1..].iter().all(|it| !it.resync));
    let mut recorded = Tables::default();
    for (place, change) in changes.iter().enumerate() {
        assert!(change.ops.len() * OP_BYTES < limits::LINE_BYTES);
        change.ops.iter().for_each(|op| recorded.apply(op));
        assert_eq!(recorded.unmodelled.is_empty(), place == changes.len() - 1);
    }
    assert_eq!(recorded, Tables::from_iter(&ops));
}

#[test]
fn progress_does_not_pass_the_end_of_a_rule_until_the_tables_under_it_are_sent() {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim(), Box::new(|_| 64));
    reporter.handle_observed(10, vec![Doubt::Zebra.begin()]);
    sent(&mut reporter);
    reporter.handle_observed(5000, vec![Doubt::Zebra.end()]);
    reporter.handle_observed(5000, route(0, true));
    let (end, _) = reporter.poll_change().unwrap();
    assert!(reporter.poll_change().is_none() && reporter.progress().unwrap().0 < 100);
    reporter.handle_recorded(end);
    assert!(sent(&mut reporter)[0].resync);
    assert!(matches!(reporter.progress(), Some((5000.., Seq(3)))));
}

/// All that it reports of a write, beside a controller that records nothing further.
fn after_write(reporter: &mut Reporter, ops: Vec<Op>) -> Vec<Vec<Op>> {
    reporter.handle_observed(100, ops);
    assert!(sent(reporter).is_empty() && reporter.poll_fetch().is_some());
    reporter.handle_recorded_changes(reporter.seq, Some(Vec::new()), Instant::now());
    sent(reporter).into_iter().map(|it| it.ops).collect()
}

fn handle_gated(reporter: &mut Reporter, steps: &[Vec<Op>]) {
    let gated = steps.iter().map(|ops| Change::new(SwitchId(0), Seq(1), ops.clone()));
    let last_seq = Seq(reporter.seq.0 + steps.len() as u64);
    reporter.handle_recorded_changes(last_seq, Some(gated.collect()), Instant::now());
}

/// The switch has taken the first of two gated steps that end where it stood. Also returns the end of the rule.
fn half_way() -> (Reporter, Vec<Op>) {
    let mut reporter = comparing();
    reporter.install_within = Duration::MAX;
    handle_gated(&mut reporter, &[route(1, true), route(1, false)]);
    let reports = after_write(&mut reporter, route(1, true));
    assert_eq!(reports[0], route(1, true), "it may be no installation");
    let [_, rule] = &reports[..] else { panic!("the second step is erased") };
    let [Op::SetUnmodelled(rule)] = &rule[..] else { panic!("{rule:?}") };
    let (vrf, dst) = route(1, true)[0].route().unwrap();
    assert_eq!(rule.matching, hopcheck_model::Match::route(vrf, dst));
    (reporter, vec![Op::DeleteUnmodelled { id: rule.id.clone() }])
}

#[test]
fn a_route_is_in_doubt_between_steps_that_end_where_the_switch_stood() {
    let (mut reporter, end) = half_way();
    assert_eq!(after_write(&mut reporter, route(1, false)), [end, route(1, false)]);
    assert_eq!(after_write(&mut reporter, route(1, true)), [route(1, true)]);
}

#[test]
fn that_doubt_ends_with_the_wait() {
    let (mut reporter, end) = half_way();
    reporter.install_within = Duration::ZERO;
    handle_gated(&mut reporter, &[]);
    assert_eq!(Vec::from_iter(sent(&mut reporter).into_iter().map(|it| it.ops)), [end]);
}

#[test]
fn steps_that_end_where_the_switch_stands_are_awaited_once_another_follows() {
    let (vrf, dst) = route(1, true)[0].route().unwrap();
    let steps =
        [route(1, true), route(1, false), vec![Op::SetRoute { vrf, dst, action: Action::Deny }]];
    let mut reporter = comparing();
    reporter.install_within = Duration::MAX;
    handle_gated(&mut reporter, &steps[..2]);
    handle_gated(&mut reporter, &steps[2..]);
    steps.into_iter().for_each(|it| assert_eq!(after_write(&mut reporter, it), [[]; 0]));
}

#[test]
fn no_report_overtakes_the_first_whose_seq_a_controller_may_have_taken() {
    let mut reporter = comparing();
    handle_gated(&mut reporter, &[]);
    for round in [1, 11] {
        assert!(sent(&mut reporter).is_empty());
        (round..round + 3).for_each(|it| reporter.handle_observed(100, route(it, true)));
        let first = reporter.poll_change().unwrap().0;
        assert!(reporter.poll_change().is_none());
        reporter.handle_recorded(first);
        let rest = Vec::from_iter(std::iter::from_fn(|| Some(reporter.poll_change()?.0)));
        assert_eq!(rest.len(), 2, "the others don't wait for each other");
        rest.into_iter().for_each(|id| reporter.handle_recorded(id));
    }
}

/// The first of three changes is under way. Returns its id too.
fn in_a_burst() -> (Reporter, u64) {
    let mut reporter = comparing();
    handle_gated(&mut reporter, &[]);
    sent(&mut reporter);
    reporter.handle_observed(100, route(1, true));
    let first = reporter.poll_change().unwrap().0;
    assert_eq!(reporter.poll_lookup(), None, "a lone report needs none");
    (2..4).for_each(|it| reporter.handle_observed(100, route(it, true)));
    assert!(reporter.poll_change().is_none());
    assert_eq!([reporter.poll_lookup(), reporter.poll_lookup()], [Some(first), None]);
    (reporter, first)
}

#[test]
fn a_burst_goes_on_once_its_first_seq_is_found_free() {
    for (last_seq, followers) in [(1, 2), (2, 0)] {
        let (mut reporter, first) = in_a_burst();
        reporter.handle_lookup(first, Seq(last_seq));
        assert_eq!(sent(&mut reporter).len(), followers);
    }
}

#[test]
#[should_panic = "it is recorded without the one before"]
fn known_issue_no_report_overtakes_one_whose_seq_a_controller_takes_amid_a_burst() {
    let (mut reporter, first) = in_a_burst();
    reporter.handle_recorded(first);
    // The controller takes this one's `seq`, and its refusal has yet to come.
    reporter.poll_change().unwrap();
    assert!(reporter.poll_change().is_none(), "it is recorded without the one before");
}

#[test]
fn progress_goes_on_while_a_report_is_under_way() {
    for gated in [Vec::new(), vec![route(9, true)]] {
        let mut reporter = comparing();
        handle_gated(&mut reporter, &gated);
        sent(&mut reporter);
        reporter.handle_observed(100, route(1, true));
        if !gated.is_empty() {
            assert!(reporter.poll_change().is_none() && reporter.poll_fetch().is_some());
            handle_gated(&mut reporter, &[]);
        }
        assert!(reporter.poll_change().is_some());
        reporter.handle_observed(5000, Vec::new());
        assert!(reporter.poll_change().is_none());
        assert_eq!(reporter.progress().unwrap().0, 5000, "all other switches wait for it");
    }
}

/// One that has started after these gated changes, on a switch with route 0.
fn restarted(gated: Vec<Vec<Op>>) -> (Reporter, Tables) {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(9), Duration::MAX, claim(), Box::new(|_| 64));
    let changes = gated.into_iter().map(|ops| Change::new(SwitchId(0), Seq(1), ops));
    reporter.handle_latest_changes(changes.collect(), Instant::now());
    reporter.handle_observed(10, route(0, true));
    let mut recorded = Tables::default();
    assert!(sent(&mut reporter).is_empty() && reporter.poll_fetch().is_some());
    reporter.handle_recorded_changes(Seq(9), Some(Vec::new()), Instant::now());
    sent(&mut reporter)[0].ops.iter().for_each(|op| recorded.apply(op));
    (reporter, recorded)
}

#[test]
fn a_restart_keeps_the_gated_deletion_of_a_route_that_the_switch_has() {
    assert!(restarted(vec![route(0, false)]).1.routes.is_empty());
}

#[test]
fn a_restart_awaits_no_step_that_a_report_has_replaced() {
    let mut reporter =
        Reporter::new(SwitchId(0), Vec::new(), Seq(3), Duration::MAX, claim(), Box::new(|_| 64));
    let step = |is_there| Change::new(SwitchId(0), Seq(1), route(0, is_there));
    let latest = vec![step(true), step(false), Change { time_us: Some(1), ..step(true) }];
    reporter.handle_inheritance(Inheritance { latest, ..Inheritance::default() }, Instant::now());
    assert_eq!(Tables::from_iter(&after_write(&mut reporter, route(0, true))[0]).routes.len(), 1);
}

#[test]
fn a_restart_awaits_no_step_that_the_switch_has_passed() {
    let port = |up| vec![Op::SetPort { port: "p".into(), up }];
    let (mut reporter, _) = restarted(vec![port(false), port(true)]);
    reporter.handle_observed(100, port(false));
    assert!(sent(&mut reporter).is_empty() && reporter.poll_fetch().is_some());
    reporter.handle_recorded_changes(Seq(10), Some(Vec::new()), Instant::now());
    assert_eq!(sent(&mut reporter)[0].ops, port(false));
}

#[test]
fn a_held_typo_is_not_followed() {
    let mut reporter = comparing();
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    reporter.handle_held(Seq(1 << 62));
    reporter.handle_observed(100, route(1, true));
    assert_eq!(sent(&mut reporter)[0].seq, Seq(2));
}

#[test]
fn a_route_that_comes_back_goes_by_its_group_again() {
    let (mut reporter, (vrf, dst)) = (comparing(), route(1, true)[0].route().unwrap());
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    let (id, ports) = (Name::from("g"), hopcheck_model::PortSet::from_iter(["p"]));
    let by_group = Op::SetRoute { vrf, dst, action: Action::Group(id.clone()) };
    let tables = Tables::from_iter(&[Op::SetGroup { id, ports: ports.clone() }, by_group.clone()]);
    reporter.handle_inheritance(Inheritance { tables, ..Inheritance::default() }, Instant::now());
    reporter.handle_observed(100, vec![Op::SetRoute { vrf, dst, action: Action::Ports(ports) }]);
    assert!(sent(&mut reporter).is_empty() && reporter.poll_fetch().is_some());
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    assert!(sent(&mut reporter)[0].ops.contains(&by_group));
}

#[test]
fn a_filter_stands_for_none_of_the_other_stage() {
    let (id, matching, action) = ("f".into(), hopcheck_model::Match::ANY, Action::Deny);
    let own = Filter { id, stage: Stage::In, priority: 1, ports: None, matching, action };
    assert!(stands_for(&own, &own, &[]));
    assert!(!stands_for(&own, &Filter { stage: Stage::Out, ..own.clone() }, &[]));
}

#[test]
fn a_premise_that_a_controller_clears_is_put_back_with_no_complaint() {
    let claim = hopcheck_model::Claim::Port { port: "a".into(), up: true };
    let premise = hopcheck_model::Premise { id: "a".into(), claim, why: String::new() };
    let (mut reporter, premise) = (comparing(), vec![Op::SetPremise(premise.into())]);
    reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
    reporter.handle_observed(100, premise.clone());
    assert_eq!(sent(&mut reporter).len(), 1);
    reporter.handle_comparison_due();
    assert!(reporter.poll_fetch().is_some());
    let gated = Change::new(SwitchId(0), Seq(3), [vec![Op::Clear], route(0, true)].concat());
    reporter.handle_recorded_changes(Seq(3), Some(vec![gated]), Instant::now());
    let changes = sent(&mut reporter).into_iter().map(|it| (it.ops, it.meta));
    assert_eq!(Vec::from_iter(changes), [(premise, None)]);
}
