//! Changes with no time, beside timed reports that wait for their turn or are still on their way. s0 sends
//! the prefix to s1, so s1 makes a loop by turning it back. s3 is slow, but not stale.

use hopcheck_cluster::message::{GateMode, SubmissionWriter, ToLeader};
use hopcheck_model::{Change, Notice, Outcome, Position, Seq, SwitchId};
use hopcheck_order::Progress;

use crate::gate_queue::{ring_world, route};
use crate::world::{GATEWAY, TICK_US, World};

const PREFIX: &str = "10.0.2.0/24";
const LAG_US: u64 = 4 * TICK_US;
const SECOND: usize = (1_000_000 / TICK_US) as usize;

struct Scene {
    world: World,
    /// The timed reports that have been made, each with when it arrives.
    reports: Vec<(Change, u64)>,
    /// How late each switch's reports and progress arrive.
    delays_us: [u64; 4],
    /// How fast s2's clock is, if it reports a route at every tick.
    churn_us: Option<u64>,
    signed_off: Option<SwitchId>,
}

impl Scene {
    fn new() -> Self {
        let (world, delays_us) = (ring_world(), [0, 0, 0, LAG_US]);
        let mut scene =
            Self { world, reports: Vec::new(), delays_us, churn_us: None, signed_off: None };
        scene.world.ticks(SECOND);
        scene.ticks(SECOND);
        scene
    }

    fn now_us(&self) -> u64 {
        self.world.leader.now_us()
    }

    fn report(&mut self, change: Change, ahead_us: u64) {
        let due_us = self.now_us() + self.delays_us[change.switch.index()];
        let time_us = Some((self.now_us() + 1 + ahead_us) as i64);
        self.reports.push((Change { time_us, ..change }, due_us));
    }

    fn ticks(&mut self, count: usize) {
        for _ in 0..count {
            let now_us = self.now_us();
            if let Some(ahead_us) = self.churn_us {
                let seq = self.reports.iter().filter(|it| it.0.switch == SwitchId(2)).count() + 1;
                self.report(route(2, seq as u64, PREFIX, "host"), ahead_us);
            }
            for (change, _) in self.reports.iter().filter(|it| it.1 == now_us) {
                self.world.submit(change.clone());
            }
            let progress = |(index, delay_us)| {
                let (switch, time_us) = (SwitchId(index), now_us - delay_us);
                let own = self.reports.iter().map(|it| &it.0).filter(|it| it.switch == switch);
                let made = own.filter(|it| it.time_us <= Some(time_us as i64));
                Progress::new(switch, time_us, made.map(|it| it.seq).max().unwrap_or_default())
            };
            let all = (0..).zip(self.delays_us).map(progress);
            let all = all.filter(|it| Some(it.switch) != self.signed_off).collect();
            self.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
            self.world.tick();
        }
    }

    fn sign_off(&mut self, switch: u32) {
        let last = Progress::new(SwitchId(switch), self.now_us(), Seq(0));
        let all = vec![Progress { sign_off: true, ..last }];
        self.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
        self.signed_off = Some(last.switch);
    }

    /// Sends the change in this way, and returns its ticket.
    fn send(&mut self, way: &str, change: Change) -> usize {
        let time_us = Some(self.now_us() as i64);
        match way {
            "report" => self.world.submit(change),
            "step" => _ = self.world.report_step(&[change]),
            "timed step" => _ = self.world.report_step(&[Change { time_us, ..change }]),
            "gate" => self.world.submit_if_safe(change),
            _ => self.world.submit_step(GateMode::DryRun, vec![change]),
        }
        self.world.sent.len() - 1
    }

    /// Whether any verdict or line has a violation, and the lines.
    fn alarms(&mut self) -> (bool, Vec<Notice>) {
        self.ticks(3 * SECOND);
        let notices = self.world.ledger.notices(Position(0), 0, usize::MAX).unwrap();
        let notices = Vec::from_iter(notices.into_iter().map(|it| it.notice));
        assert!(notices.iter().all(|it| !it.unchecked && !it.expired), "{notices:?}");
        let mut verdicts = (0..self.world.sent.len()).map(|it| self.world.verdict(it));
        let has_alarm = verdicts.any(|it| it.result == Outcome::Unsafe);
        (has_alarm || notices.iter().any(|it| !it.violations.is_empty()), notices)
    }
}

fn ways_and_delays() -> impl Iterator<Item = (&'static str, u64)> {
    ["report", "step", "timed step"].into_iter().flat_map(|it| [(it, 0), (it, LAG_US)])
}

#[test]
fn an_untimed_change_makes_no_phantom_with_a_report_from_before_it() {
    for (way, delay_us) in ways_and_delays() {
        let mut scene = Scene::new();
        scene.delays_us[0] = delay_us;
        scene.ticks(SECOND);
        scene.report(route(0, 1, PREFIX, "host"), 0);
        scene.ticks(2);
        let ticket = scene.send(way, route(1, 1, PREFIX, "left"));
        let (has_alarm, notices) = scene.alarms();
        assert!(!has_alarm, "{way}, {delay_us}");
        let is_suspected = !scene.world.verdict(ticket).suspected.is_empty();
        assert_eq!(notices.iter().any(|it| !it.withdrawn.is_empty()), is_suspected);
    }
}

#[test]
fn nor_does_it_hide_the_loop_that_it_ends() {
    for (way, delay_us) in ways_and_delays() {
        let mut scene = Scene::new();
        scene.delays_us[1] = delay_us;
        scene.ticks(SECOND);
        scene.report(route(1, 1, PREFIX, "left"), 0);
        scene.ticks(2);
        scene.send(way, route(0, 1, PREFIX, "host"));
        assert!(scene.alarms().0, "{way}, {delay_us}");
    }
}

/// s0 turns away, behind a report of its own that waits for its turn. Then s1 turns to it.
fn has_phantom_behind_a_report(way: &str, has_others: bool) -> bool {
    let mut scene = Scene::new();
    scene.report(route(0, 1, "10.0.8.0/24", "host"), 0);
    scene.ticks(1);
    scene.send(way, route(0, 2, PREFIX, "host"));
    scene.ticks(2);
    scene.report(route(1, 1, PREFIX, "left"), 0);
    scene.ticks(1);
    has_others.then(|| scene.send("report", route(2, 1, "10.0.6.0/24", "host")));
    scene.alarms().0
}

#[test]
fn one_that_is_held_behind_a_report_keeps_the_date_of_its_arrival() {
    for way in ["report", "step"] {
        assert!(!has_phantom_behind_a_report(way, false), "{way}");
    }
}

#[test]
fn and_so_it_does_if_another_untimed_change_passes_it() {
    for way in ["report", "step"] {
        assert!(!has_phantom_behind_a_report(way, true), "{way}");
    }
}

/// The first change is `after` a report of s3 that takes half a second to come, and the second follows meanwhile.
fn has_alarm_in_a_long_hold(held: Change, next: Change) -> bool {
    let mut scene = Scene::new();
    scene.delays_us[3] = 500_000;
    scene.ticks(SECOND);
    scene.report(route(3, 1, "10.0.8.0/24", "host"), 0);
    scene.ticks(1);
    scene.send("report", Change { after: vec![(SwitchId(3), Seq(1))], ..held });
    scene.ticks(10);
    scene.report(next, 0);
    scene.alarms().0
}

#[test]
fn or_if_the_hold_is_long() {
    let (away, back) = (route(0, 1, PREFIX, "host"), route(1, 1, PREFIX, "left"));
    assert!(!has_alarm_in_a_long_hold(away.clone(), back.clone()), "a phantom");
    assert!(has_alarm_in_a_long_hold(back, away), "a hidden loop");
}

#[test]
fn one_that_is_held_behind_an_untimed_change_casts_no_doubt() {
    let mut scene = Scene::new();
    scene.send(
        "report",
        Change { after: vec![(SwitchId(3), Seq(1))], ..route(0, 1, PREFIX, "host") },
    );
    scene.sign_off(3);
    let ticket = scene.send("report", route(1, 1, PREFIX, "left"));
    scene.ticks(SECOND);
    scene.send("report", route(3, 1, "10.0.8.0/24", "host"));
    assert_eq!(scene.alarms(), (true, Vec::new()));
    assert_eq!(scene.world.verdict(ticket).result, Outcome::Unsafe);
}

/// s2's report gets in a gated change's way, so the gate reserves the prefix while the first change comes.
fn has_alarm_in_a_reservation(way: &str, kept: Change, next: Change) -> bool {
    let mut scene = Scene::new();
    let pause = |scene: &mut Scene, is_paused| {
        scene.world.verifiers.values_mut().for_each(|it| it.paused = is_paused);
    };
    pause(&mut scene, true);
    scene.send("gate", route(3, 1, PREFIX, "host"));
    scene.ticks(20);
    scene.send("report", route(2, 1, PREFIX, "host"));
    scene.ticks(1);
    let placed = scene.world.leader.last_placed();
    scene.send(way, kept);
    scene.ticks(2);
    scene.report(next, 0);
    scene.ticks(2);
    assert_eq!(scene.world.leader.last_placed(), placed, "nothing is reserved");
    scene.send("report", route(2, 2, "10.0.6.0/24", "host"));
    scene.ticks(1);
    pause(&mut scene, false);
    scene.alarms().0
}

#[test]
fn or_if_the_gate_has_reserved_its_destinations() {
    for way in ["report", "step"] {
        let (away, back) = (route(0, 1, PREFIX, "host"), route(1, 1, PREFIX, "left"));
        assert!(!has_alarm_in_a_reservation(way, away.clone(), back.clone()), "{way}: a phantom");
        assert!(has_alarm_in_a_reservation(way, back, away), "{way}: a hidden loop");
    }
}

impl Scene {
    /// As a gateway sends a line that it has had since so long before its link began.
    fn send_again(&mut self, change: Change, waited_us: u64) {
        self.world.submit(change.clone());
        let (ticket, mut lines) =
            (self.world.waiting.pop_back().unwrap(), SubmissionWriter::default());
        lines.push((ticket, ticket), Some(-waited_us.cast_signed()), change);
        self.world.leader.handle_gateway(GATEWAY, ToLeader::Submit(lines.take()));
    }
}

/// The first change is lost with the leader, which has placed the second.
fn alarms_over_a_failover(lost: Change, next: Change, is_timed: bool) -> (bool, Vec<Notice>) {
    let mut scene = Scene::new();
    let came_us = scene.now_us();
    scene.ticks(4);
    match is_timed {
        true => scene.report(next, 0),
        false => _ = scene.send("report", next),
    }
    scene.ticks(7);
    scene.world.replace_leader_after(usize::MAX);
    scene.send_again(lost, scene.now_us() - came_us);
    scene.alarms()
}

#[test]
fn or_if_it_is_sent_again_to_the_next_leader() {
    let (away, back) = (route(0, 1, PREFIX, "host"), route(1, 1, PREFIX, "left"));
    let (_, notices) = alarms_over_a_failover(away.clone(), back.clone(), true);
    assert!(notices.iter().all(|it| !it.late), "a phantom: {notices:?}");
    assert!(notices.iter().any(|it| !it.withdrawn.is_empty()), "a phantom stands");
    assert!(alarms_over_a_failover(back, away, true).0, "a hidden loop");
}

#[test]
fn but_positions_put_untimed_changes_in_order_where_nothing_is_timed() {
    let (away, back) = (route(0, 1, PREFIX, "host"), route(1, 1, PREFIX, "left"));
    assert_eq!(alarms_over_a_failover(away.clone(), back.clone(), false), (true, Vec::new()));
    assert_eq!(alarms_over_a_failover(back, away, false), (false, Vec::new()));
}

#[test]
fn and_it_waits_for_no_report() {
    let mut scene = Scene::new();
    scene.report(route(0, 1, PREFIX, "host"), 0);
    scene.ticks(1);
    scene.send("report", route(1, 1, PREFIX, "left"));
    scene.ticks(1);
    let seq_of = |it| scene.world.leader.seq_at(SwitchId(it), scene.world.leader.last_placed());
    assert_eq!([0, 1].map(seq_of), [Seq(0), Seq(1)]);
}

#[test]
fn the_gate_sees_a_report_that_waits_for_its_turn() {
    for (way, ahead_us) in ["gate", "dry run"].into_iter().flat_map(|it| [(it, 0), (it, LAG_US)]) {
        let mut scene = Scene::new();
        scene.report(route(0, 1, PREFIX, "host"), 0);
        scene.ticks(SECOND / 2);
        scene.report(route(0, 2, PREFIX, "right"), ahead_us);
        scene.ticks(1);
        let ticket = scene.send(way, route(1, 1, PREFIX, "left"));
        scene.ticks(SECOND);
        let verdict = scene.world.verdict(ticket);
        let fate = (verdict.result, verdict.recorded);
        assert_eq!(fate, (Outcome::Unsafe, Some(false)), "{way}, {ahead_us}");
    }
}

#[test]
fn and_one_that_is_still_on_its_way_from_a_source_that_is_not_stale() {
    for way in ["gate", "dry run"] {
        let mut scene = Scene::new();
        scene.report(route(0, 1, PREFIX, "host"), 0);
        scene.ticks(1);
        scene.delays_us[0] = LAG_US;
        scene.ticks(SECOND / 2);
        scene.report(route(0, 2, PREFIX, "right"), 0);
        scene.ticks(1);
        let ticket = scene.send(way, route(1, 1, PREFIX, "left"));
        scene.ticks(SECOND);
        let verdict = scene.world.verdict(ticket);
        assert_eq!((verdict.result, verdict.recorded), (Outcome::Unsafe, Some(false)), "{way}");
    }
}

#[test]
fn a_stream_of_reports_holds_the_gate_only_briefly_however_fast_their_clock() {
    for (way, ahead_us) in ["gate", "dry run"]
        .into_iter()
        .flat_map(|it| [0, LAG_US, 3_600_000_000].map(|ahead_us| (it, ahead_us)))
    {
        let mut scene = Scene::new();
        scene.churn_us = Some(ahead_us);
        scene.ticks(SECOND);
        let tickets = [1, 2].map(|seq| scene.send(way, route(1, seq, PREFIX, "host")));
        scene.ticks(SECOND / 2);
        for ticket in tickets {
            assert!(!scene.world.sent[ticket].1.is_empty(), "{way}, {ahead_us}");
            assert_eq!(scene.world.verdict(ticket).result, Outcome::Safe, "{way}, {ahead_us}");
        }
        assert!(scene.world.holds.is_empty(), "{way}, {ahead_us}");
    }
}
