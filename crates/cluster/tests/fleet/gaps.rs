//! A gap is as long as what its source didn't tell, and no longer. s0 sends the prefix to s1, so s1 makes
//! a loop by turning it back.

use hopcheck_cluster::message::{Refused, RefusedReport, ToLeader, TrustOrder, TrustTerm};
use hopcheck_cluster::reads;
use hopcheck_model::{Change, Meta, Op, Outcome, Position, Seq, SwitchId, Verdict};
use hopcheck_order::Progress;
use hopcheck_order::review::Memory;

use crate::ring::{Ring, set_route};
use crate::world::{GATEWAY, World};

struct Scene {
    world: World,
    ring: Ring,
    /// What each switch's progress counts. One with none is silent.
    seqs: [Option<u64>; 4],
    ahead_us: u64,
}

impl Scene {
    fn new() -> Self {
        let (world, ring) = crate::start(1, &[("v1", "a"), ("v2", "b")], Some(1));
        let mut scene = Self { world, ring, seqs: [Some(0); 4], ahead_us: 0 };
        scene.pass();
        scene
    }

    fn pass(&mut self) {
        let end_us = self.world.leader.now_us() + 1_000_000;
        while self.world.leader.now_us() < end_us {
            self.tick();
        }
    }

    fn tick(&mut self) {
        let time_us = self.world.leader.now_us() + self.ahead_us;
        let own = |(index, seq): (u32, Option<u64>)| {
            Some(Progress::new(SwitchId(index), time_us, Seq(seq?)))
        };
        let all = (0..).zip(self.seqs).filter_map(own).collect();
        self.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
        self.world.tick();
    }

    fn dated(&self, switch: u32, seq: u64, port: &str) -> Change {
        Change {
            time_us: Some(self.world.leader.now_us() as i64),
            ..Change::new(SwitchId(switch), Seq(seq), vec![set_route("10.0.2.0/24", port)])
        }
    }

    /// The switch falls silent, and makes a change.
    fn unreported(&mut self, switch: u32, seq: u64, port: &str) -> Change {
        self.seqs[switch as usize] = None;
        self.pass();
        let change = self.dated(switch, seq, port);
        self.pass();
        change
    }

    fn brief_loop(&mut self, seq: u64) -> [Change; 2] {
        [self.unreported(1, seq, "left"), self.unreported(1, seq + 1, "right")]
    }

    fn resync(&self, seq: u64) -> Change {
        let ops = [vec![Op::Clear], self.ring.base[0].ops.clone()].concat();
        Change { resync: true, ops, ..self.dated(0, seq, "right") }
    }

    /// Its switch's progress then counts it.
    fn report(&mut self, change: Change) -> usize {
        let seq = &mut self.seqs[change.switch.index()];
        *seq = Some(change.seq.0).max(*seq);
        self.send(change)
    }

    fn send(&mut self, change: Change) -> usize {
        self.world.submit(change);
        self.pass();
        self.world.sent.len() - 1
    }

    /// As if it had a typo.
    fn garble(&mut self, change: &Change) {
        self.refuse(change, RefusedReport::of(change));
    }

    fn refuse(&mut self, change: &Change, salvaged: RefusedReport) {
        let name = self.ring.network.switch_name(change.switch).clone();
        let refused = Refused {
            ticket: self.world.sent.len() as _,
            reports: vec![(name, salvaged)],
            sending: None,
            attempt: None,
            verdict: Verdict::refused(None, None, "a typo").into(),
        };
        self.world.sent.push((change.clone(), Vec::new()));
        self.world.leader.handle_gateway(GATEWAY, ToLeader::Refuse(vec![refused]));
        self.pass();
    }

    fn sign_off(&mut self, switch: u32, seq: u64) {
        let last = Progress::new(SwitchId(switch), self.world.leader.now_us(), Seq(seq));
        let all = vec![Progress { sign_off: true, ..last }];
        self.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(all));
    }

    fn trust(&mut self, switch: &str, term: TrustTerm) {
        let (switches, reason) = (vec![switch.into()], "it is slow".into());
        let order = TrustOrder { switches, term, reason, sender: None, attempt: 0 };
        self.world.leader.set_trust(order).unwrap();
        self.pass();
    }

    fn fail_over_if(&mut self, does: bool) {
        let world = &mut self.world;
        if does {
            world.replace_leader();
            let memory = Memory { floor: Some(Position(1)), resume_from: Position(1) };
            let recall = reads::recall(&world.ledger, &memory, world.ledger.head().position);
            world.leader.handle_recall(recall.unwrap());
            self.pass();
        }
    }

    fn told(&mut self) -> String {
        (0..3).for_each(|_| self.pass());
        let notices = self.world.ledger.notices(Default::default(), 0, usize::MAX).unwrap();
        let mut words = Vec::from_iter(notices.iter().map(|it| match &it.notice {
            it if it.audit => "audit",
            it if it.late => "late",
            it if it.expired => "expired",
            it if it.unchecked => "unchecked",
            _ => "withdrawn",
        }));
        words.sort_unstable();
        words.dedup();
        words.join(" ")
    }

    fn assert_alarm(&mut self, ticket: usize) {
        let (told, result) = (self.told(), self.world.verdict(ticket).result);
        assert_eq!(told, if result == Outcome::Unsafe { "" } else { "late" }, "{result}");
    }
}

#[test]
fn a_verdict_takes_no_notice_of_a_report_that_was_refused_before() {
    for fails_over in [false, true] {
        let mut scene = Scene::new();
        scene.report(scene.dated(0, 1, "right"));
        scene.report(Change { ops: Vec::new(), ..scene.dated(0, 1, "right") });
        scene.fail_over_if(fails_over);
        assert_eq!(scene.world.leader.status().blind_spots.len(), 1);
        let ticket = scene.report(scene.dated(1, 1, "left"));
        assert_eq!(scene.world.verdict(ticket).result, Outcome::Unsafe);
        scene.report(scene.resync(2));
        assert_eq!(scene.told(), "");
    }
}

#[test]
fn a_refusals_gap_ends_at_the_first_resync_that_is_dated_after_it() {
    for fails_over in [false, true] {
        let mut scene = Scene::new();
        let old = scene.dated(0, 1, "host");
        scene.pass();
        scene.report(scene.resync(1));
        scene.fail_over_if(fails_over);
        let changes = scene.brief_loop(1);
        scene.garble(&old);
        let [ticket, _] = changes.map(|it| scene.report(it));
        scene.assert_alarm(ticket);
    }
}

#[test]
fn refused_reports_that_come_again_with_their_times_leave_no_gap() {
    for fails_over in [false, true] {
        let mut scene = Scene::new();
        let first = scene.unreported(1, 1, "right");
        let (held, last) = (scene.brief_loop(2), scene.unreported(1, 4, "right"));
        scene.garble(&first);
        scene.seqs[1] = Some(4);
        let [ticket, _] = held.map(|it| scene.report(it));
        scene.garble(&last);
        scene.fail_over_if(fails_over);
        scene.report(first);
        scene.report(last);
        scene.assert_alarm(ticket);
    }
}

const TERMS: [TrustTerm; 2] = [TrustTerm::Seconds(3600), TrustTerm::Retired];

#[test]
fn a_source_can_still_tell_of_the_time_before_it_was_vouched_for_or_retired() {
    for (term, fails_over) in TERMS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = Scene::new();
        let changes = scene.brief_loop(1);
        scene.trust("s1", term);
        scene.fail_over_if(fails_over);
        let [ticket, _] = changes.map(|it| scene.send(it));
        scene.seqs[1] = Some(2);
        scene.assert_alarm(ticket);
    }
}

#[test]
fn and_only_its_own_reports_settle_what_rests_on_that_time() {
    for (term, fails_over) in TERMS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (port, resyncs, told) in
            [("right", false, "late"), ("host", false, "withdrawn"), ("host", true, "expired")]
        {
            let mut scene = Scene::new();
            let mut change = scene.unreported(0, 1, port);
            scene.report(scene.dated(1, 1, "left"));
            scene.report(scene.dated(1, 2, "right"));
            scene.trust("s0", term);
            scene.fail_over_if(fails_over);
            if resyncs {
                change = scene.resync(1);
            }
            scene.report(change);
            scene.fail_over_if(fails_over);
            assert_eq!(scene.told(), told, "{term:?}, {fails_over}");
        }
    }
}

fn undo() -> Change {
    let meta = Meta::parse(r#"{"undoes":0}"#).ok();
    Change { meta, ..Change::new(SwitchId(0), Seq(1), Vec::new()) }
}

/// s0 is silent and turns away, and s1 then turns to it. An undo takes s0's `seq` 1.
fn phantom_behind_an_undo(seq: u64) -> (Scene, Change) {
    let mut scene = Scene::new();
    let change = scene.unreported(0, seq, "host");
    scene.report(scene.dated(1, 1, "left"));
    scene.report(scene.dated(1, 2, "right"));
    scene.send(undo());
    (scene, change)
}

#[test]
fn progress_that_overtakes_a_report_with_an_undos_seq_confirms_nothing() {
    for fails_over in [false, true] {
        let (mut scene, _) = phantom_behind_an_undo(1);
        scene.fail_over_if(fails_over);
        scene.seqs[0] = Some(1);
        assert_eq!(scene.told(), "expired");
    }
    let (mut scene, _) = phantom_behind_an_undo(1);
    scene.seqs[0] = Some(0);
    assert_eq!(scene.told(), "late");
}

#[test]
fn nor_is_the_present_audited_while_that_report_may_be_on_its_way() {
    let mut scene = Scene::new();
    let change = scene.unreported(0, 1, "host");
    scene.report(scene.dated(1, 1, "left"));
    scene.send(undo());
    scene.seqs[0] = Some(1);
    scene.pass();
    scene.send(change);
    assert_eq!(scene.told(), "");
}

#[test]
fn a_sign_off_makes_up_for_no_refused_report() {
    let (mut scene, change) = phantom_behind_an_undo(1);
    scene.send(change);
    scene.sign_off(0, 1);
    assert_eq!(scene.told(), "");
}

#[test]
fn nor_for_one_that_counts_only_from_an_undo() {
    let (mut scene, change) = phantom_behind_an_undo(2);
    scene.sign_off(0, 2);
    scene.send(change);
    assert_eq!(scene.told(), "expired unchecked");
}

#[test]
fn a_late_step_of_a_switch_with_no_progress_reports_is_unchecked() {
    let mut scene = Scene::new();
    scene.sign_off(1, 0);
    let changes = scene.brief_loop(1);
    scene.world.report_step(&changes);
    assert_eq!(scene.told(), "unchecked");
}

#[test]
fn a_lead_ends_if_the_clocks_are_put_right_while_there_is_no_leader() {
    let mut scene = Scene::new();
    scene.ahead_us = 3_600_000_000;
    (0..2).for_each(|_| scene.pass());
    assert!(scene.world.leader.status().time.lead_us > 0);
    scene.ahead_us = 0;
    scene.world.replace_leader();
    scene.pass();
    let status = scene.world.leader.status();
    assert_eq!((status.time.lead_us, status.stale.len()), (0, 0));
    let ticket = scene.report(scene.dated(1, 1, "left"));
    scene.assert_alarm(ticket);
}

#[test]
fn a_silent_sources_report_with_a_wrong_date_may_be_from_any_time_in_its_silence() {
    for fails_over in [false, true] {
        let mut scene = Scene::new();
        let mut changes = [scene.unreported(0, 1, "right"), scene.unreported(0, 2, "host")];
        changes.iter_mut().for_each(|it| *it.time_us.as_mut().unwrap() += 30_000_000);
        scene.report(scene.dated(1, 1, "left"));
        scene.fail_over_if(fails_over);
        changes.into_iter().for_each(|it| _ = scene.send(it));
        scene.seqs[0] = Some(2);
        assert_eq!(scene.told(), "expired unchecked");
    }
}

#[test]
fn an_alarm_is_not_firm_for_the_very_packets_of_a_timed_report_that_clashed() {
    let mut scene = Scene::new();
    scene.report(scene.dated(0, 1, "right"));
    scene.report(scene.dated(0, 1, "host"));
    let ticket = scene.report(scene.dated(1, 1, "left"));
    let ops = vec![set_route("10.0.6.0/24", "left")];
    let other = scene.report(Change { ops, ..scene.dated(1, 2, "left") });
    let results = [ticket, other].map(|it| scene.world.verdict(it).result);
    assert_eq!(results, [Outcome::Unknown, Outcome::Unsafe]);
}

#[test]
fn nor_under_the_next_leader_or_if_it_clashed_with_one_that_had_no_verdict_yet() {
    for is_prompt in [false, true] {
        let mut scene = Scene::new();
        let first = scene.dated(0, 1, "right");
        match is_prompt {
            true => scene.world.submit(first),
            false => _ = scene.report(first),
        }
        scene.report(scene.dated(0, 1, "host"));
        scene.fail_over_if(!is_prompt);
        let ticket = scene.report(scene.dated(1, 1, "left"));
        assert_eq!(scene.world.verdict(ticket).result, Outcome::Unknown, "{is_prompt}");
        scene.report(scene.resync(2));
        scene.report(scene.dated(1, 2, "right"));
        let ticket = scene.report(scene.dated(1, 3, "left"));
        assert_eq!(scene.world.verdict(ticket).result, Outcome::Unsafe, "{is_prompt}");
    }
}

#[test]
fn nor_for_any_packets_while_one_that_could_not_be_read_is_owed() {
    for (has_time, fails_over) in [true, false].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = Scene::new();
        let change = scene.dated(0, 1, "host");
        match has_time {
            true => scene.garble(&change),
            false => scene.refuse(&change, RefusedReport::default()),
        }
        scene.fail_over_if(fails_over);
        let ticket = scene.report(scene.dated(1, 1, "left"));
        assert_eq!(scene.world.verdict(ticket).result, Outcome::Unknown, "{has_time}");
        scene.report(scene.resync(1));
        scene.report(scene.dated(1, 2, "right"));
        let ticket = scene.report(scene.dated(1, 3, "left"));
        assert_eq!(scene.world.verdict(ticket).result, Outcome::Unsafe, "{has_time}");
    }
}

#[test]
fn a_retired_sources_sign_off_fills_no_silence_while_a_report_that_it_counts_is_missing() {
    let mut scene = Scene::new();
    let change = scene.unreported(0, 1, "host");
    scene.report(scene.dated(1, 1, "left"));
    scene.trust("s0", TrustTerm::Retired);
    scene.sign_off(0, 1);
    assert_eq!(scene.told(), "");
    scene.send(change);
    assert_eq!(scene.told(), "withdrawn");
}

#[test]
fn a_later_report_or_queued_progress_may_overtake_the_one_with_an_undos_seq_too() {
    for is_progress in [false, true] {
        let (mut scene, change) = phantom_behind_an_undo(1);
        let installed_us = change.time_us.unwrap() as u64;
        let queued = (installed_us - 1_000_000..scene.world.leader.now_us()).step_by(15_000);
        for time_us in queued.filter(|_| is_progress) {
            let progress =
                Progress::new(SwitchId(0), time_us, Seq((time_us >= installed_us).into()));
            scene.world.leader.handle_gateway(GATEWAY, ToLeader::Progress(vec![progress]));
        }
        scene.report(scene.dated(0, 2, "host"));
        assert_eq!(scene.told(), "expired", "{is_progress}");
    }
}
