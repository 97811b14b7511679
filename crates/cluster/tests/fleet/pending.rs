//! The gate beside an agent: one pending value for each key, and a `seq` only while the agent is quiet.

use std::collections::BTreeMap;

use hopcheck_cluster::message::{GateMode, InstallAnswer, InstallStage, ToLeader, Undo};
use hopcheck_model::{Change, Op, Outcome, Position, Reason, Seq, SwitchId};
use hopcheck_order::Progress;
use rand::Rng;

use crate::gate_queue::ring_world;
use crate::installs::{gate_again, terms};
use crate::lines::{forked, out_of, via};
use crate::world::{GATEWAY, TICK_US, World};

const A: &str = "10.0.8.1";
const B: &str = "10.0.8.2";
const DENY: &str = r#"{"op": "set_filter", "id": "f", "priority": 1,
    "match": {"dst": "172.16.0.0/24"}, "action": "deny"}"#;
const SECOND: usize = (1_000_000 / TICK_US) as usize;

/// A ring in which s1 has an agent. The others report their progress, and so need none.
struct Lab {
    world: World,
    /// What the agent says at each tick, but for the time.
    says: Progress,
    stalled_at_us: Option<u64>,
    s2_says: Progress,
    /// How far behind the other two are.
    lag_us: u64,
}

impl Lab {
    fn new() -> Self {
        let plain = Progress::new(SwitchId(1), 0, Seq(1));
        Self::saying(Progress { installed: Some(Seq(1)), is_quiet: true, ..plain })
    }

    fn saying(says: Progress) -> Self {
        let s2_says = Progress::new(SwitchId(2), 0, Seq(0));
        let mut lab = Self { world: ring_world(), says, stalled_at_us: None, s2_says, lag_us: 0 };
        let ticket = lab.claim(1, 1);
        lab.wait_for(ticket);
        lab.ticks(5);
        lab
    }

    /// An agent's resync, which leaves the base as it is.
    fn claim(&mut self, switch: usize, seq: u64) -> usize {
        let ops = [r#"{"op": "clear"}"#, r#"{"op": "set_interfaces", "interfaces": []}"#];
        let more = format!(r#""seq": {seq}, "resync": true,"#);
        let claim = self.world.change(&format!("s{switch}"), &more, &ops);
        let base = crate::ring::Ring::new(0).base.swap_remove(switch);
        let ops = claim.ops.into_iter().chain(base.ops).collect();
        self.report(Change { ops, ..claim })
    }

    fn report(&mut self, change: Change) -> usize {
        let time_us = Some(self.world.leader.now_us() as i64 + 1);
        self.world.submit(Change { time_us, ..change });
        self.world.sent.len() - 1
    }

    fn report_route(&mut self, seq: u64) -> usize {
        let more = format!(r#""seq": {seq},"#);
        self.report(self.world.change("s1", &more, &[&out_of("10.0.9.9", "host")]))
    }

    fn ticks(&mut self, count: usize) {
        for _ in 0..count {
            let time_us = self.world.leader.now_us();
            let others =
                [0, 3].map(|it| Progress::new(SwitchId(it), time_us - self.lag_us, Seq(0)));
            let time_us = self.stalled_at_us.unwrap_or(time_us);
            let scripted = [self.says, self.s2_says].map(|it| Progress { time_us, ..it });
            let all = [others, scripted].concat();
            self.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
            self.world.tick();
        }
    }

    fn is_answered(&self, ticket: usize) -> bool {
        !self.world.sent[ticket].1.is_empty()
    }

    fn wait_for(&mut self, ticket: usize) {
        for _ in 0..30 * SECOND {
            if self.is_answered(ticket) {
                return;
            }
            self.ticks(1);
        }
        panic!("{ticket} is never answered");
    }

    /// Whether the change is recorded. If not, it is for what is pending.
    fn passes(&mut self, ticket: usize) -> bool {
        self.wait_for(ticket);
        let verdict = self.world.verdict(ticket);
        let is_pending = verdict.unknown_reason() == Some(Reason::Pending);
        assert!(is_pending || verdict.result == Outcome::Safe, "{verdict:?}");
        assert_eq!(verdict.recorded == Some(false), is_pending);
        !is_pending
    }

    fn gates(&mut self, switch: &str, op: &str) -> bool {
        let ticket = self.world.gate(switch, "", &[op]);
        self.passes(ticket)
    }

    /// How many lines call a report of s2 unchecked.
    fn unchecked(&self) -> usize {
        let notices = self.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
        notices.filter(|it| it.notice.switch == "s2" && it.notice.unchecked).count()
    }

    fn confirm(&mut self, seq: u64) {
        (self.says.last_seq, self.says.installed) = (Seq(seq), Some(Seq(seq)));
    }
}

fn port(name: &str, up: bool) -> String {
    format!(r#"{{"op": "set_port", "port": "{name}", "up": {up}}}"#)
}

fn shut_whatever_it_breaks(lab: &mut Lab, switch: &str, name: &str) -> bool {
    let expect = r#""expect": [{"kind": "black_hole"}],"#;
    let ticket = lab.world.gate(switch, expect, &[&port(name, false)]);
    lab.wait_for(ticket);
    let verdict = lab.world.verdict(ticket);
    assert!(verdict.expected || verdict.unknown_reason() == Some(Reason::Pending), "{verdict:?}");
    verdict.expected
}

#[test]
fn a_key_is_written_again_only_once_its_value_is_installed() {
    let routes = [out_of(A, "host"), forked(A)];
    let ports = [port("host", true), port("host", true)];
    let filters = [DENY.to_owned(), DENY.replace(r#""f""#, r#""g""#)];
    for [first, second] in [routes, ports, filters] {
        let mut lab = Lab::new();
        // In one batch.
        let tickets =
            [&first, &second, &out_of(B, "host")].map(|it| lab.world.gate("s1", "", &[it]));
        assert_eq!(tickets.map(|it| lab.passes(it)), [true, false, true], "{first}");
        let ticket = lab.world.gate("s1", "", &[&second]);
        lab.ticks(SECOND / 2);
        assert!(!lab.is_answered(ticket));
        lab.confirm(2);
        assert!(lab.passes(ticket));
    }
}

#[test]
fn an_untimed_report_is_pending_too() {
    let mut lab = Lab::new();
    lab.world.submit(lab.world.change("s1", r#""seq": 2,"#, &[&out_of(A, "host")]));
    lab.wait_for(lab.world.sent.len() - 1);
    assert!(!lab.gates("s1", &forked(A)) && lab.gates("s1", &forked(B)));
}

#[test]
fn no_seq_is_taken_amid_a_burst() {
    let mut lab = Lab::new();
    // The progress report that ends the quiet is late, so only the lone report shows it.
    lab.report_route(2);
    let ticket = lab.world.gate("s1", "", &[&out_of(A, "host")]);
    lab.says = Progress { last_seq: Seq(2), is_quiet: false, ..lab.says };
    lab.ticks(SECOND / 2);
    // This one overtakes the rest of the burst.
    lab.says = Progress { last_seq: Seq(4), is_quiet: true, ..lab.says };
    lab.ticks(3);
    let burst = [3, 4].map(|seq| lab.report_route(seq));
    assert!(lab.passes(ticket) && lab.world.holds.is_empty());
    assert!(burst.into_iter().all(|it| lab.world.verdict(it).result != Outcome::Refused));
}

#[test]
fn a_lone_report_ends_the_quiet_by_itself() {
    let mut lab = Lab::new();
    let report = lab.report_route(2);
    lab.wait_for(report);
    assert!(!lab.gates("s1", &out_of(A, "host")));
    lab.confirm(2);
    assert!(lab.gates("s1", &out_of(A, "host")));
}

#[test]
fn an_agent_that_died_amid_a_burst_does_not_keep_the_next_one_busy() {
    for was_quiet in [false, true] {
        let mut lab = Lab::new();
        (lab.says.last_seq, lab.says.is_quiet) = (Seq(9), was_quiet);
        lab.ticks(1);
        let ticket = lab.claim(1, 2);
        lab.confirm(2);
        lab.says.is_quiet = true;
        lab.wait_for(ticket);
        assert!(lab.gates("s1", &out_of(A, "host")));
    }
}

#[test]
fn a_new_leader_waits_for_all_that_it_inherited() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &out_of(A, "host")));
    lab.says.last_seq = Seq(2);
    lab.world.replace_leader();
    lab.ticks(5 * SECOND);
    assert!(!lab.gates("s1", &forked(A)) && !lab.gates("s1", &forked(B)));
    assert!(lab.gates("s2", &forked(B)));
    lab.confirm(2);
    assert!(lab.gates("s1", &forked(A)));
}

#[test]
fn groups_and_clear_are_refused_only_under_an_agent() {
    let mut lab = Lab::new();
    let group = r#"{"op": "set_group", "id": "g", "ports": ["host"]}"#;
    for op in [group, &via(A, r#"{"group": "g"}"#), r#"{"op": "clear"}"#] {
        let gated = lab.world.gate("s1", "", &[op]);
        lab.world.submit_step(GateMode::DryRun, vec![lab.world.change("s1", "", &[op])]);
        for ticket in [gated, gated + 1] {
            lab.wait_for(ticket);
            let reason = lab.world.verdict(ticket).reason.unwrap_or_default();
            assert!(reason.contains("s1 has an agent"), "{op}: {reason}");
        }
    }
    assert!(lab.gates("s2", group));
}

#[test]
fn no_link_is_shut_under_a_pending_multipath_route() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &forked(A)));
    assert!(!shut_whatever_it_breaks(&mut lab, "s2", "left"));
    assert!(!shut_whatever_it_breaks(&mut lab, "s1", "right"));
    assert!(shut_whatever_it_breaks(&mut lab, "s3", "left"));
    lab.confirm(2);
    assert!(shut_whatever_it_breaks(&mut lab, "s2", "left"));
}

/// Or the agent's report of the shut would land on top of the plan's last steps, and show a black hole.
#[test]
fn a_link_is_opened_again_only_once_the_agent_at_its_far_end_has_seen_it_shut() {
    for is_seen in [true, false] {
        let mut lab = Lab::new();
        assert!(shut_whatever_it_breaks(&mut lab, "s3", "left"));
        assert!(lab.gates("s3", &port("left", true)), "no agent is on that link");
        assert!(shut_whatever_it_breaks(&mut lab, "s2", "left"));
        assert!(!lab.gates("s2", &port("left", true)));
        if is_seen {
            let report =
                lab.report(lab.world.change("s1", r#""seq": 2,"#, &[&port("right", false)]));
            lab.confirm(2);
            lab.wait_for(report);
        } else {
            lab.ticks(30 * SECOND);
        }
        assert!(lab.gates("s2", &port("left", true)));
    }
}

#[test]
fn so_is_one_that_was_shut_where_an_agent_runs_or_has_run() {
    let mut lab = Lab::new();
    let ticket = lab.claim(2, 1);
    lab.s2_says = Progress { switch: SwitchId(2), ..lab.says };
    lab.wait_for(ticket);
    assert!(shut_whatever_it_breaks(&mut lab, "s2", "left"));
    (lab.s2_says.last_seq, lab.s2_says.installed) = (Seq(2), Some(Seq(2)));
    assert!(!lab.gates("s2", &port("left", true)), "s1 has yet to lose its carrier");
    let report = lab.report(lab.world.change("s1", r#""seq": 2,"#, &[&port("right", false)]));
    lab.confirm(2);
    lab.wait_for(report);
    assert!(lab.gates("s2", &port("left", true)));
}

/// The agent then confirms its end's shut, and so never reports it.
#[test]
fn a_link_that_was_shut_at_both_ends_is_opened_in_either_order() {
    let orders = [[("s1", "right"), ("s2", "left")], [("s2", "left"), ("s1", "right")]];
    for (shuts, unshuts) in orders.into_iter().flat_map(|a| orders.map(|b| (a, b))) {
        let mut lab = Lab::new();
        let [(first, its_port), (second, other_port)] = shuts;
        assert!(shut_whatever_it_breaks(&mut lab, first, its_port));
        assert!(lab.gates(second, &port(other_port, false)));
        lab.confirm(2);
        for (switch, name) in unshuts {
            assert!(lab.gates(switch, &port(name, true)), "{shuts:?}, {unshuts:?}");
        }
    }
}

#[test]
fn an_agent_confirms_what_its_router_installs_and_not_what_it_gives_up() {
    for is_installed in [true, false] {
        let mut lab = Lab::new();
        assert!(
            lab.gates("s1", &out_of("10.0.9.9", "host"))
                && lab.gates("s2", &out_of("10.0.9.9", "host"))
        );
        let ticket = lab.world.wait("s2", 1);
        lab.ticks(SECOND);
        assert_eq!(lab.world.installs[ticket].1, None);
        let (last, answer) = if is_installed {
            (2, InstallAnswer::Clear)
        } else {
            lab.report_route(3);
            (3, gate_again("s1 seq 2, which a report has since overwritten"))
        };
        lab.confirm(last);
        lab.ticks(SECOND);
        assert_eq!(lab.world.installs[ticket].1, Some(answer));
    }
}

#[test]
fn an_agent_that_gives_up_a_value_does_not_end_a_change_whose_sender_may_yet_install_it() {
    for fails_over in [false, true] {
        let (mut lab, op) = (Lab::new(), out_of("10.0.9.9", "host"));
        assert!(lab.gates("s1", &op));
        let own = lab.world.wait("s1", 2);
        lab.ticks(SECOND);
        assert_eq!(lab.world.installs[own].1, Some(InstallAnswer::Clear));
        let delete = r#"{"op": "delete_route", "dst": "10.0.9.9"}"#;
        lab.report(lab.world.change("s1", r#""seq": 3,"#, &[delete]));
        lab.confirm(3);
        lab.ticks(SECOND);
        if fails_over {
            lab.world.replace_leader();
            lab.ticks(5 * SECOND);
        }
        assert!(lab.gates("s2", &op));
        let behind = lab.world.wait("s2", 1);
        lab.ticks(5 * SECOND);
        assert_eq!(lab.world.installs[behind].1, None);
        // Once its time is over, the agent's word ends it.
        lab.ticks(30 * SECOND);
        assert!(matches!(lab.world.installs[behind].1, Some(InstallAnswer::GateAgain(_))));
        assert_eq!(lab.world.leader.status().overdue, []);
    }
}

#[test]
fn progress_that_names_a_seq_which_the_gate_has_taken_confirms_nothing() {
    for fails_over in [false, true] {
        let (mut lab, op) = (Lab::new(), out_of("10.0.9.9", "host"));
        assert!(lab.gates("s1", &op) && lab.gates("s2", &op) && lab.gates("s1", &forked(B)));
        let behind = lab.world.wait("s2", 1);
        if fails_over {
            lab.world.replace_leader();
        }
        // Its report of another value, which it has given seq 3, is yet to be refused.
        lab.confirm(3);
        (lab.says.installed, lab.says.is_quiet) = (Some(Seq(2)), false);
        lab.ticks(5 * SECOND);
        assert_eq!(lab.world.installs[behind].1, None);
        assert!(lab.world.leader.status().stale.iter().any(|it| it.switch == "s1"));
    }
}

/// A report is never dated before a change with a lower `seq`.
#[test]
fn a_gated_change_does_not_push_back_the_date_of_a_report_that_is_held_up() {
    let mut lab = Lab::new();
    lab.world.pause_verifiers(true);
    let gated = lab.world.gate("s1", "", &[&forked(B)]);
    lab.ticks(3);
    let time_us = lab.world.leader.now_us();
    lab.stalled_at_us = Some(time_us - 1);
    lab.ticks(10);
    lab.world.pause_verifiers(false);
    lab.ticks(10);
    let seq = lab.world.leader.seq_at(SwitchId(1), lab.world.leader.last_placed()).next();
    let report = lab.world.change("s1", "", &[&out_of(A, "host")]);
    lab.world.submit(Change { seq, time_us: Some(time_us as i64), ..report });
    lab.stalled_at_us = None;
    lab.confirm(seq.0);
    assert!(lab.passes(gated) && lab.passes(gated + 1));
    let mut stamps = lab.world.ledger.steps(Position(1)).filter_map(|it| it.unwrap().stamp);
    assert_eq!(stamps.find(|it| it.is_timed()).unwrap().at_us, time_us);
}

#[test]
fn a_report_that_was_installed_before_a_change_in_its_cut_is_unchecked() {
    for (dst, is_installed, is_unchecked) in [(A, false, true), (A, true, false), (B, false, false)]
    {
        let mut lab = Lab::new();
        assert!(lab.gates("s1", &out_of(A, "host")));
        lab.says.last_seq = Seq(2);
        // The agent's word comes only after the report's verdict.
        lab.stalled_at_us = Some(lab.world.leader.now_us());
        lab.says.installed_us = lab.stalled_at_us;
        let report = lab.report(lab.world.change("s2", r#""seq": 1,"#, &[&forked(dst)]));
        lab.s2_says.last_seq = Seq(1);
        lab.wait_for(report);
        is_installed.then(|| lab.confirm(2));
        lab.stalled_at_us = None;
        lab.ticks(SECOND);
        let notices = lab.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
        let named = notices.map(|it| (it.notice.switch, it.notice.seq, it.notice.unchecked));
        assert_eq!(
            Vec::from_iter(named),
            Vec::from_iter(is_unchecked.then(|| ("s2".into(), Seq(1), true)))
        );
    }
}

#[test]
fn so_it_is_once_however_late_either_is_heard_of() {
    let cases =
        ["late", "paused", "failover", "told", "many", "step", "untimed", "untimed failover"];
    let notices = cases.map(|case| {
        let mut lab = Lab::new();
        assert!(lab.gates("s1", &out_of("10.0.8.0/25", "host")));
        lab.says.last_seq = Seq(2);
        for host in (0..300).filter(|_| case == "many") {
            assert!(lab.gates("s3", &out_of(&format!("10.0.8.{}", host % 128), "host")));
        }
        lab.ticks(5);
        let time_us = lab.world.leader.now_us();
        let report = lab.world.change("s2", r#""seq": 1,"#, &[&out_of("10.0.8.0/25", "host")]);
        let is_timed = !case.starts_with("untimed");
        let report = Change { time_us: is_timed.then_some(time_us as i64 + 1), ..report };
        let case_of = case.trim_start_matches("untimed ");
        lab.s2_says.last_seq = Seq(1);
        match case {
            "late" => {}
            "step" => _ = lab.world.report_step(std::slice::from_ref(&report)),
            _ => lab.world.submit(report.clone()),
        }
        lab.stalled_at_us = ["paused", "failover"].contains(&case_of).then_some(time_us);
        lab.ticks(SECOND);
        ["failover", "told"].contains(&case_of).then(|| lab.world.replace_leader_after(0));
        lab.ticks(SECOND);
        lab.stalled_at_us = None;
        lab.confirm(2);
        lab.ticks(SECOND);
        (case == "late").then(|| lab.world.submit(report));
        lab.ticks(SECOND);
        let notices = lab.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
        (case, notices.filter(|it| it.notice.switch == "s2" && it.notice.unchecked).count())
    });
    assert_eq!(notices, cases.map(|it| (it, 1)));
}

#[test]
fn so_is_one_that_was_on_its_way_when_the_gate_passed_that_change() {
    let mut lab = Lab::new();
    lab.lag_us = 40_000;
    lab.ticks(SECOND);
    // The gate waits for whatever was installed before it was asked.
    let gated = lab.world.gate("s1", "", &[&out_of(A, "host")]);
    lab.ticks(4);
    let report = lab.report(lab.world.change("s2", r#""seq": 1,"#, &[&out_of(A, "host")]));
    let mut on_its_way = std::mem::take(&mut lab.world.waiting);
    lab.s2_says.last_seq = Seq(1);
    for ticks in 0.. {
        if lab.world.leader.last_placed() == Position(2) {
            break;
        }
        assert!(ticks < SECOND, "the gated change is never placed");
        lab.ticks(1);
    }
    lab.world.waiting.append(&mut on_its_way);
    assert!(lab.passes(gated));
    lab.says.last_seq = Seq(2);
    lab.ticks(SECOND);
    assert_eq!(lab.world.verdict(report).position, Some(lab.world.leader.last_placed()));
    let notices = lab.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
    assert_eq!(notices.filter(|it| it.notice.switch == "s2" && it.notice.unchecked).count(), 1);
}

#[test]
fn so_is_an_untimed_resync_or_a_rollback_that_nobody_waits_for() {
    let cases = [("resync", 1), ("rollback", 1), ("awaited", 0)];
    for (case, count, fails_over) in
        cases.into_iter().flat_map(|it| [false, true].map(|fails_over| (it.0, it.1, fails_over)))
    {
        let mut lab = Lab::new();
        lab.report(lab.world.change("s2", r#""seq": 1,"#, &[&forked(A)]));
        lab.s2_says.last_seq = Seq(1);
        lab.ticks(SECOND);
        assert!(lab.gates("s1", &out_of(A, "host")));
        lab.says.last_seq = Seq(2);
        lab.stalled_at_us = fails_over.then_some(lab.world.leader.now_us());
        let inverse = format!(r#"{{"op": "delete_route", "dst": "{A}"}}"#);
        let mut change = lab.world.change("s2", r#""seq": 2, "meta": {"undoes": 1},"#, &[&inverse]);
        if case == "resync" {
            let ops = [vec![Op::Clear], crate::ring::Ring::new(0).base.swap_remove(2).ops].concat();
            change = Change { resync: true, meta: None, ops, ..change };
        }
        lab.world.submit(change);
        // Progress ahead of a resync would tell of a lost report, which has a line of its own.
        lab.ticks(1);
        lab.s2_says.last_seq = Seq(2);
        lab.ticks(SECOND);
        if case == "awaited" {
            lab.world.ask_about_install("s2", Seq(2), InstallStage::Waiting);
        }
        lab.ticks(SECOND);
        fails_over.then(|| lab.world.replace_leader_after(0));
        lab.stalled_at_us = None;
        lab.ticks(7 * SECOND);
        let notices = lab.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
        let told = notices.filter(|it| it.notice.switch == "s2" && it.notice.unchecked);
        assert_eq!(told.count(), count, "{case}, {fails_over}");
    }
}

#[test]
fn the_date_of_a_confirmation_tells_which_came_first_however_late_it_is_heard() {
    for (is_quiet, fails_over) in [(true, false), (false, false), (true, true)] {
        for (report_after_us, count) in [(-20_000, 1), (20_000, 0)] {
            let mut lab = Lab::new();
            assert!(lab.gates("s1", &out_of(A, "host")));
            lab.says.last_seq = Seq(2);
            lab.stalled_at_us = Some(lab.world.leader.now_us());
            lab.ticks(4);
            let installed_us = lab.world.leader.now_us().checked_add_signed(-report_after_us);
            lab.report(lab.world.change("s2", r#""seq": 1,"#, &[&forked(A)]));
            lab.s2_says.last_seq = Seq(1);
            lab.ticks(4);
            fails_over.then(|| lab.world.replace_leader_after(0));
            lab.stalled_at_us = None;
            lab.confirm(2);
            // Amid a burst, its progress names a report of its own.
            (!is_quiet).then(|| (lab.report_route(3), lab.says.last_seq = Seq(3)));
            lab.says = Progress { installed_us, is_quiet, ..lab.says };
            lab.ticks(7 * SECOND);
            assert_eq!(lab.unchecked(), count, "{is_quiet}, {fails_over}, {report_after_us}");
        }
    }
}

#[test]
fn a_new_leader_knows_when_the_changes_that_have_ended_were_installed() {
    for case in ["unjudged", "late", "late, of many", "undone", "after"] {
        let mut lab = Lab::new();
        assert!(lab.gates("s1", &out_of(A, "host")));
        lab.says.last_seq = Seq(2);
        lab.ticks(5);
        let now_us = |lab: &Lab| Some(lab.world.leader.now_us() as i64 + 1);
        let report = lab.world.change("s2", r#""seq": 1,"#, &[&forked(A)]);
        let mut report = Some(Change { time_us: now_us(&lab), ..report });
        if matches!(case, "unjudged" | "undone") {
            lab.world.pause_verifiers(true);
            lab.world.submit(report.take().unwrap());
        }
        lab.s2_says.last_seq = Seq(1);
        lab.ticks(SECOND / 2);
        if case == "undone" {
            let undo = Undo { switch: "s1".into(), seq: Seq(2), attempt: 1 << 50, sender: None };
            lab.world.leader.undo(undo, terms(true)).unwrap();
            lab.ticks(5);
        } else {
            lab.confirm(2);
            for seq in (3..73).filter(|_| case == "late, of many") {
                let gated = lab.world.gate("s1", "", &[&out_of(&format!("10.0.9.{seq}"), "host")]);
                lab.wait_for(gated);
                lab.confirm(lab.world.leader.seq_at(SwitchId(1), lab.world.leader.last_placed()).0);
            }
            lab.ticks(SECOND / 2);
        }
        lab.world.replace_leader_after(0);
        lab.world.pause_verifiers(false);
        lab.confirm(lab.world.leader.seq_at(SwitchId(1), lab.world.leader.last_placed()).0);
        if case == "after" {
            report.as_mut().unwrap().time_us = now_us(&lab);
        }
        report.into_iter().for_each(|it| lab.world.submit(it));
        lab.ticks(7 * SECOND);
        assert_eq!(lab.unchecked(), usize::from(case != "after"), "{case}");
    }
}

/// The router has the value already, so its agent awaits no install.
#[test]
fn an_agents_word_ends_no_change_that_its_sender_may_be_installing() {
    for (will_confirm, pause) in [(false, 0), (false, SECOND), (true, 10 * SECOND)] {
        let mut lab = Lab::new();
        let change = lab.world.change("s1", "", &[&out_of(A, "host")]);
        lab.world.submit_if_safe(Change { will_confirm, ..change });
        assert!(lab.passes(lab.world.sent.len() - 1));
        lab.says.last_seq = Seq(2);
        will_confirm.then(|| lab.confirm(2));
        lab.ticks(pause);
        let own = lab.world.wait("s1", 2);
        lab.confirm(2);
        assert!(lab.gates("s2", &out_of(A, "host")));
        let behind = lab.world.wait("s2", 1);
        lab.ticks(5 * SECOND);
        assert_eq!(
            [own, behind].map(|it| lab.world.installs[it].1.clone()),
            [Some(InstallAnswer::Clear), None]
        );
        lab.world.ask_about_install("s1", Seq(2), InstallStage::Installed);
        lab.ticks(SECOND);
        assert_eq!(lab.world.installs[behind].1, Some(InstallAnswer::Clear));
    }
}

#[test]
fn but_it_soon_ends_one_that_nobody_is_to_confirm() {
    for (pause, due) in [(SECOND / 10, InstallAnswer::Clear), (SECOND, InstallAnswer::NotPending)] {
        let mut lab = Lab::new();
        assert!(lab.gates("s1", &out_of(A, "host")));
        lab.confirm(2);
        lab.ticks(pause);
        let own = lab.world.wait("s1", 2);
        lab.ticks(SECOND);
        assert_eq!(lab.world.installs[own].1, Some(due));
    }
}

#[test]
fn a_new_leader_takes_no_gated_change_for_one_of_them() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &out_of(A, "host")));
    lab.says.last_seq = Seq(2);
    assert!(lab.gates("s2", &out_of(A, "host")));
    let inverse = format!(r#"{{"op": "delete_route", "dst": "{A}"}}"#);
    lab.world.submit(lab.world.change("s2", r#""seq": 2, "meta": {"undoes": 1},"#, &[&inverse]));
    lab.s2_says.last_seq = Seq(2);
    lab.ticks(2 * SECOND);
    lab.world.replace_leader_after(0);
    lab.ticks(SECOND);
    let notices = lab.world.ledger.notices(Position(1), 0, 9).unwrap().into_iter();
    assert_eq!(notices.filter(|it| it.notice.unchecked).count(), 0);
}

#[test]
fn a_crowd_of_them_is_counted_with_its_positions() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &out_of(A, "host")));
    lab.says.last_seq = Seq(2);
    lab.stalled_at_us = Some(lab.world.leader.now_us());
    for seq in 1..=150 {
        lab.report(lab.world.change("s2", &format!(r#""seq": {seq},"#), &[&forked(A)]));
    }
    lab.s2_says.last_seq = Seq(150);
    lab.ticks(SECOND);
    lab.stalled_at_us = None;
    lab.ticks(SECOND);
    let notices = lab.world.ledger.notices(Position(1), 0, 999).unwrap();
    let lines = notices.iter().map(|it| &it.notice).filter(|it| it.unchecked);
    let runs = lines.clone().flat_map(|it| &it.other_positions);
    let placed: u64 = runs.map(|[first, last]| last.0 - first.0 + 1).sum();
    let (named, others) = (lines.clone().count(), lines.map(|it| it.others).sum::<usize>());
    assert_eq!((named + others, others as u64), (150, placed));
    assert!(others > 0);
}

#[test]
fn only_what_takes_back_a_change_that_was_never_installed_is_a_retraction() {
    let delete = r#"{"op": "delete_route", "dst": "10.0.8.1"}"#;
    for (meta, is_installed, retracts) in [
        (r#""origin": "correction""#, false, true),
        (r#""meta": {"undoes": 2}"#, false, true),
        (r#""meta": {"undoes": 2}"#, true, false),
        (r#""meta": {"never_installed": true}"#, false, false),
    ] {
        let mut lab = Lab::new();
        assert!(lab.gates("s1", &out_of(A, "host")));
        is_installed.then(|| lab.confirm(2));
        // Time doesn't end a change that an agent watches.
        lab.ticks(35 * SECOND);
        let more = format!(r#""seq": 3, {meta},"#);
        let report = lab.report(lab.world.change("s1", &more, &[delete]));
        lab.confirm(3);
        lab.wait_for(report);
        lab.ticks(2);
        let [before, after] =
            [2, 3].map(|at| lab.world.leader.uninstalled(Position(0), Position(at)).unwrap());
        assert_eq!([before.changes.len(), after.changes.len()], [usize::from(retracts), 0]);
        assert_eq!(after.retractions, Vec::from_iter(retracts.then_some(Position(3))), "{meta}");
    }
}

#[test]
fn an_agent_confirms_a_change_that_its_router_came_to_by_way_of_another_value() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &out_of("10.0.9.9", "host")));
    lab.world.wait("s1", 2);
    lab.ticks(SECOND);
    lab.report(lab.world.change("s1", r#""seq": 3,"#, &[&forked("10.0.9.9")]));
    lab.report_route(4);
    lab.confirm(4);
    lab.ticks(SECOND);
    assert_eq!(lab.world.leader.awaited_installs(SwitchId(1)), Some(Vec::new()));
}

#[test]
fn an_undo_takes_no_seq_amid_a_burst() {
    let mut lab = Lab::new();
    assert!(lab.gates("s1", &forked(B)));
    lab.says = Progress { last_seq: Seq(3), is_quiet: false, ..lab.says };
    lab.ticks(1);
    let undo = Undo { switch: "s1".into(), seq: Seq(2), attempt: 1 << 50, sender: None };
    let undo = lab.world.leader.undo(undo, terms(false)).unwrap();
    lab.ticks(3 * SECOND);
    let report = lab.report_route(3);
    lab.wait_for(report);
    assert_ne!(lab.world.verdict(report).result, Outcome::Refused);
    lab.says.is_quiet = true;
    lab.ticks(SECOND);
    assert!(matches!(undo.outcome(), Some(hopcheck_cluster::EditOutcome::Placed(_))));
}

#[test]
fn a_link_stays_shut_for_as_long_as_its_shut_is_pending_and_unseen_under_any_leader() {
    for fails_over in [false, true] {
        let mut lab = Lab::new();
        assert!(shut_whatever_it_breaks(&mut lab, "s2", "left"));
        if fails_over {
            lab.world.replace_leader();
        }
        for _ in 0..3 {
            lab.world.wait("s2", 1);
            lab.ticks(20 * SECOND);
            assert!(!lab.gates("s2", &port("left", true)));
        }
        let report = lab.report(lab.world.change("s1", r#""seq": 2,"#, &[&port("right", false)]));
        lab.confirm(2);
        lab.wait_for(report);
        assert_eq!(lab.world.verdict(report).result, Outcome::Safe);
        assert!(lab.gates("s2", &port("left", true)));
    }
}

/// The agent's side is played by the handshake's rules, and the judge reads only the ledger.
#[test]
fn no_key_is_ever_pending_twice_and_only_lone_reports_collide() {
    let seeds = std::env::var("HOPCHECK_SEEDS").map_or(12, |it| it.parse().unwrap());
    let (mut passed, mut asked) = (0, 0);
    for seed in 0..seeds {
        let mut lab = Lab::new();
        lab.world.rng = rand::SeedableRng::seed_from_u64(seed);
        // For each position, the most that the agent had confirmed before it was given out.
        let mut confirmed = BTreeMap::new();
        for _ in 0..60 {
            let placed =
                |lab: &Lab| lab.world.leader.seq_at(SwitchId(1), lab.world.leader.last_placed());
            match lab.world.rng.random_range(0..20) {
                0 => lab.world.replace_leader_after(usize::MAX),
                1..3 => burst(&mut lab, seed),
                3..10 => {
                    confirmed.entry(lab.world.leader.last_placed()).or_insert(lab.says.installed);
                    lab.confirm(placed(&lab).0);
                }
                _ => {
                    let dst = format!("10.0.8.{}", lab.world.rng.random_range(0..6));
                    lab.world.gate("s1", "", &[&out_of(&dst, "host")]);
                }
            }
            let pause = lab.world.rng.random_range(0..20);
            lab.ticks(pause);
        }
        for ticket in lab.world.gated.clone().into_iter().map(|it| it as usize) {
            lab.wait_for(ticket);
            passed += usize::from(lab.world.fate(ticket).is_ok());
            asked += 1;
        }
        lab.ticks(SECOND);
        confirmed.entry(lab.world.leader.last_placed()).or_insert(lab.says.installed);
        let mut writers = BTreeMap::new();
        for placed in lab.world.ledger.steps(Position(0)).map(Result::unwrap) {
            let change = &placed.step.changes[0];
            let earlier = writers.insert(change.ops[0].route(), change.seq);
            let installed = *confirmed.range(placed.position..).next().unwrap().1;
            assert!(change.time_us.is_some() || earlier <= installed, "seed {seed}: {change:?}");
        }
    }
    assert!(passed * 10 > asked * 8, "only {passed} of {asked} passed");
}

/// Sends one report until the leader has it, and then some more, of which none may be refused.
fn burst(lab: &mut Lab, seed: u64) {
    let mut seq = lab.says.last_seq.0;
    let is_refused = |lab: &mut Lab, seq: u64| {
        let ticket = lab.report_route(seq);
        lab.says = Progress { last_seq: Seq(seq), is_quiet: false, ..lab.says };
        lab.wait_for(ticket);
        lab.world.verdict(ticket).result == Outcome::Refused
    };
    seq = seq.max(lab.world.leader.seq_at(SwitchId(1), lab.world.leader.last_placed()).0) + 1;
    while is_refused(lab, seq) {
        seq += 1;
    }
    for _ in 0..lab.world.rng.random_range(0..4) {
        seq += 1;
        assert!(!is_refused(lab, seq), "seed {seed}");
    }
    lab.says.is_quiet = true;
}
