//! Once most sources have been heard, the time is theirs: whatever the leader's clock says, and
//! whichever of them then fall silent or behind.

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Event, Progress, Roster, Sequencer, Settings, Stamp, Timing};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const START_US: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;
const HOUR_US: i64 = 3_600_000_000;
const LONGEST_DELAY_US: u64 = 5 * SECOND_US;
const TICK_US: u64 = 20_000;

#[derive(Clone, Copy, Debug, Default)]
struct Switch {
    skew_us: i64,
    /// How long its reports take. `None` while it is silent.
    delay_us: Option<u64>,
    last_delay_us: u64,
    claimed_us: u64,
}

struct Scene {
    sequencer: Sequencer<()>,
    switches: Vec<Switch>,
    leader_skew_us: i64,
    /// That of the cluster's other nodes, if the leader hears of their clocks.
    others_skew_us: Option<i64>,
    true_us: u64,
    /// What the log had of the nodes' lead when this leader began.
    lead_us: Option<i64>,
}

impl Scene {
    fn wall_us(&self) -> u64 {
        self.true_us.saturating_add_signed(self.leader_skew_us)
    }

    /// Returns the stamp of the last change that was placed meanwhile.
    fn pass(&mut self, us: u64) -> Option<Stamp> {
        let mut last = None;
        for _ in 0..us / TICK_US {
            self.true_us += TICK_US;
            let wall_us = self.wall_us();
            if let Some(skew_us) = self.others_skew_us {
                self.sequencer.handle_other_clocks(Some(skew_us - self.leader_skew_us));
            }
            for (switch, it) in (0..).map(SwitchId).zip(&mut self.switches) {
                let Some(delay_us) = it.delay_us else { continue };
                // A report that is held up comes after the one before it.
                let time_us = (self.true_us - delay_us).saturating_add_signed(it.skew_us);
                (it.claimed_us, it.last_delay_us) = (time_us.max(it.claimed_us + 1), delay_us);
                let last_seq = self.sequencer.received_seq(switch);
                let report = Progress::new(switch, it.claimed_us, last_seq);
                self.sequencer.handle_progress(&[report], wall_us);
            }
            while let Some(event) = self.sequencer.poll(wall_us) {
                let Event::Placed { stamp, .. } = event else { panic!("{event:?}") };
                last = stamp;
            }
        }
        last
    }

    /// Switch 0 has a right clock.
    fn check(&mut self) -> Result<(), String> {
        let (_, stamp) = self.sequencer.place(&[], self.wall_us()).unwrap();
        let off_us = stamp.unwrap().at_us as i64 - self.true_us as i64;
        if !(-(Settings::default().patience_us() as i64)..=0).contains(&off_us) {
            return Err(format!("an untimed step is dated {off_us} µs off"));
        }
        let off_us = self.sequencer.now_us() as i64 - self.true_us as i64;
        if off_us > 0 || off_us < 0 && self.switches.iter().all(|it| it.last_delay_us == 0) {
            return Err(format!("the time is {off_us} µs off"));
        }
        Ok(())
    }

    /// Switch 0 comes back with a change that it has only just installed.
    fn check_prompt_change(&mut self) -> Result<(), String> {
        self.pass(TICK_US);
        let (switch, time_us) = (SwitchId(0), self.true_us + 1);
        let seq = self.sequencer.received_seq(switch).next();
        let change = Change { switch, seq, time_us: Some(time_us as i64), ..Change::default() };
        self.sequencer.handle_change(change, (), self.wall_us());
        self.switches[0].delay_us = Some(0);
        // It may wait for the backlog.
        let stamp = self.pass(LONGEST_DELAY_US + SECOND_US);
        match stamp.map(|it| (it.at_us, it.timing, it.unchecked))
            == Some((time_us, Timing::Reported, false))
        {
            true => Ok(()),
            false => Err(format!("a prompt change of {time_us} gets {stamp:?}")),
        }
    }
}

fn play(seed: u64, others_skew_us: Option<i64>) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let skews_us = [0, 300_000, -300_000, 8_000_000, -8_000_000, HOUR_US, -HOUR_US];
    let (count, leader_skew_us) = (rng.random_range(3..=12), *skews_us.choose(&mut rng).unwrap());
    let mut switches = vec![Switch::default(); count];
    // Fewer than half are dead from the start, and with the leader's, fewer than half the clocks are wrong.
    let dead = rng.random_range(0..count.div_ceil(2));
    let wrong = rng.random_range(0..count.div_ceil(2) - dead).min((count - dead - 2) / 2);
    for switch in &mut switches[1..=wrong] {
        let skew_us = *skews_us.choose(&mut rng).unwrap();
        // A fast leader and a fast switch look just like right ones beside slow connections.
        switch.skew_us = if leader_skew_us > 0 { -skew_us.abs() } else { skew_us };
    }
    let sequencer = Sequencer::new(Settings::default(), vec![Seq(0); count], Position(0));
    let mut scene = Scene {
        sequencer,
        switches,
        leader_skew_us,
        others_skew_us,
        true_us: START_US,
        lead_us: None,
    };
    let (live, is_heir) = (count - dead, dead > 0 || rng.random());
    let inherited = (0..count as u32).map(SwitchId).filter(|_| is_heir);
    scene.sequencer.resume(Roster::new(inherited, []), None, scene.wall_us());
    for index in 0..live {
        scene.switches[index].delay_us = Some(0);
        scene.pass(rng.random_range(0..400_000));
    }
    scene.pass(3 * SECOND_US);
    let mut story = format!("seed {seed}: leader {leader_skew_us}, {:?}", scene.switches);
    scene.check().map_err(|it| format!("{it} at first; {story}"))?;
    for _ in 0..4 {
        let [silent, behind] = [(); 2].map(|()| *[0.0, 0.3, 0.7, 1.0].choose(&mut rng).unwrap());
        let delay_us = rng.random_range(100_000..LONGEST_DELAY_US);
        for switch in &mut scene.switches[..live] {
            let delay_us = if rng.random_bool(behind) { delay_us } else { 0 };
            switch.delay_us = (!rng.random_bool(silent)).then_some(delay_us);
        }
        story +=
            &format!(", then {:?}", Vec::from_iter(scene.switches.iter().map(|it| it.delay_us)));
        // No silence is too long, but a backlog that goes on is taken for slow clocks.
        let step_us = if silent == 1.0 { 15 * SECOND_US } else { 900_000 };
        for _ in 0..8 {
            scene.pass(step_us);
            scene.check().map_err(|it| format!("{it}; {story}"))?;
        }
        scene.check_prompt_change().map_err(|it| format!("{it}; {story}"))?;
    }
    Ok(())
}

#[test]
fn the_time_is_that_of_most_sources_through_silences_and_backlogs() {
    let plays = (0..2000).flat_map(|seed| [None, Some(0)].map(|others| play(seed, others)));
    let failures = Vec::from_iter(plays.filter_map(Result::err));
    assert!(
        failures.is_empty(),
        "{} fail: {:#?}",
        failures.len(),
        &failures[..failures.len().min(5)]
    );
}

/// A new leader, which has heard its sources for a fifth of a second.
fn takeover(sources: u32, delay_us: u64, [leader_skew_us, others_skew_us]: [i64; 2]) -> Scene {
    let switches = vec![Switch { delay_us: Some(delay_us), ..Switch::default() }; sources as usize];
    let sequencer = Sequencer::new(Settings::default(), vec![Seq(0); switches.len()], Position(0));
    let others_skew_us = Some(others_skew_us);
    let mut scene = Scene {
        sequencer,
        switches,
        leader_skew_us,
        others_skew_us,
        true_us: START_US,
        lead_us: None,
    };
    scene.sequencer.resume(Roster::new((0..sources).map(SwitchId), []), None, scene.wall_us());
    scene.pass(SECOND_US / 5);
    scene
}

fn check_for_two_minutes(mut scene: Scene) {
    for _ in 0..120 {
        scene.check().unwrap();
        scene.pass(SECOND_US);
    }
}

#[test]
fn a_fast_leader_dates_no_untimed_step_ahead_however_few_the_sources() {
    [1, 2, 5].into_iter().for_each(|it| check_for_two_minutes(takeover(it, 0, [8_000_000, 0])));
}

#[test]
fn a_few_sources_that_are_behind_set_the_time_back_no_further_than_the_other_nodes() {
    check_for_two_minutes(takeover(2, LONGEST_DELAY_US, [0, 0]));
    check_for_two_minutes(takeover(2, LONGEST_DELAY_US, [8_000_000, 0]));
}

#[test]
fn slow_clocks_of_the_other_nodes_do_not_move_the_time() {
    [1, 2, 5].into_iter().for_each(|it| check_for_two_minutes(takeover(it, 0, [0, -HOUR_US])));
}

#[test]
fn the_first_leader_after_an_upgrade_allows_for_a_backlog_too() {
    let mut scene = takeover(5, LONGEST_DELAY_US, [0, 0]);
    scene.sequencer.resume_lead(None);
    scene.pass(10 * SECOND_US);
    scene.check().unwrap();
}

/// The leader changes, and the nodes' clocks and the reports' delay are then as given.
fn hand_over(old: Scene, delay_us: u64, skews_us: [i64; 2]) -> Scene {
    hand_over_with(Settings::default(), old, delay_us, skews_us)
}

fn hand_over_with(settings: Settings, mut old: Scene, delay_us: u64, skews_us: [i64; 2]) -> Scene {
    let [leader_skew_us, others_skew_us] = skews_us;
    let lead_us = old.sequencer.poll_lead().or(old.lead_us);
    let (count, others_skew_us) = (old.switches.len(), Some(others_skew_us));
    let switches = vec![Switch { delay_us: Some(delay_us), ..Switch::default() }; count];
    let sequencer = Sequencer::new(settings, vec![Seq(0); count], Position(0));
    let mut scene = Scene { sequencer, switches, leader_skew_us, others_skew_us, lead_us, ..old };
    scene.sequencer.resume(Roster::new((0..count as u32).map(SwitchId), []), None, scene.wall_us());
    scene.sequencer.resume_lead(lead_us);
    scene.pass(SECOND_US / 5);
    scene
}

#[test]
fn slow_nodes_date_no_untimed_step_back_in_an_inherited_backlog() {
    let skews_us = [[-4_000_000; 2], [-4_000_000, 0], [0, -4_000_000], [0, 0]];
    for before in skews_us {
        for (leader_skew_us, delay_us) in [(-4_000_000, 3), (-4_000_000, 5), (0, 5)] {
            let mut scene = takeover(5, 0, before);
            for _ in 0..2 {
                scene = hand_over(scene, delay_us * SECOND_US, [leader_skew_us, before[1]]);
                scene.pass(10 * SECOND_US);
                scene.check().unwrap();
                assert_eq!(scene.sequencer.stale().count(), 5);
            }
        }
    }
}

#[test]
fn nodes_that_are_put_right_make_no_source_stale() {
    for skew_us in [-HOUR_US, -4_000_000, 4_000_000, HOUR_US] {
        let mut scene = takeover(5, 0, [skew_us; 2]);
        scene.pass(100 * SECOND_US);
        let scene = hand_over(scene, 0, [0, 0]);
        assert_eq!(scene.sequencer.maybe_stale().count(), 0);
        check_for_two_minutes(scene);
    }
}

#[test]
fn nor_do_they_or_fast_verifiers_if_reports_take_as_long_as_they_may() {
    let settings = Settings { max_wait_us: 400_000, ..Settings::default() };
    for (before, after) in [([0, 0], [0, 30_000_000]), ([-30_000_000; 2], [0, 0])] {
        for delay_us in [150_000, 350_000] {
            let mut scene = hand_over_with(settings, takeover(5, 0, before), delay_us, after);
            for _ in 0..120 {
                scene.pass(SECOND_US);
                let (_, stamp) = scene.sequencer.place(&[], scene.wall_us()).unwrap();
                assert!(stamp.unwrap().at_us <= scene.true_us, "an untimed step is dated ahead");
                assert_eq!(scene.sequencer.latest_us(), scene.true_us);
                assert_eq!(scene.sequencer.maybe_stale().count(), 0);
            }
        }
    }
}

#[test]
fn nor_do_nodes_that_are_a_little_fast_after_a_reboot() {
    let mut scene = hand_over(takeover(5, 0, [0, 0]), 0, [300_000; 2]);
    for _ in 0..120 {
        assert_eq!(scene.sequencer.stale().count(), 0);
        assert_eq!(scene.sequencer.latest_us(), scene.wall_us(), "it may be a backlog");
        scene.pass(SECOND_US);
    }
}

#[test]
fn no_question_waits_for_a_fast_leader_or_for_nodes_that_are_far_off() {
    for skews_us in [[8_000_000, 0], [0, 8_000_000], [HOUR_US; 2]] {
        let mut scene = takeover(5, 0, skews_us);
        scene.pass(100 * SECOND_US);
        assert_eq!(scene.sequencer.latest_us(), scene.true_us, "{skews_us:?}");
    }
}

#[test]
fn a_backlog_that_grows_for_an_hour_is_never_taken_for_the_present() {
    let mut scene = takeover(3, 0, [0, 0]);
    for delay_us in (0..1800).map(|it| it * SECOND_US) {
        scene.switches.iter_mut().for_each(|it| it.delay_us = Some(delay_us));
        scene.pass(2 * SECOND_US);
        assert_eq!(scene.sequencer.latest_us(), scene.true_us);
    }
    assert_eq!(scene.sequencer.stale().count(), 3);
}

/// Nodes that are all 8 s fast hear just what right ones do from a backlog of 8 s.
#[test]
#[should_panic = "an untimed step is dated"]
fn known_issue_nodes_that_are_all_fast_date_untimed_steps_ahead() {
    takeover(5, 0, [8_000_000; 2]).check().unwrap();
}

/// Nodes that are all an hour fast hear the same, and must not shut the gate for good.
#[test]
#[should_panic = "questions go by old tables"]
fn known_issue_questions_wait_for_an_inherited_backlog_of_an_hour() {
    let mut scene = takeover(5, HOUR_US as u64, [0, 0]);
    scene.pass(100 * SECOND_US);
    assert_eq!(scene.sequencer.latest_us(), scene.true_us, "questions go by old tables");
}

/// Nodes that have just been put right hear the same.
#[test]
#[should_panic = "questions go by old tables"]
fn known_issue_and_for_one_that_makes_up_for_slow_nodes() {
    let skews_us = [-4_000_000; 2];
    let scene = hand_over(takeover(5, 0, skews_us), 4 * SECOND_US, skews_us);
    assert_eq!(scene.sequencer.latest_us(), scene.true_us, "questions go by old tables");
}

/// Slow nodes that have been set forward by as much hear the same.
#[test]
#[should_panic = "questions go by old tables"]
fn known_issue_and_for_one_that_outlasts_90_s_on_slow_nodes() {
    let mut scene = takeover(5, 0, [-8_000_000; 2]);
    scene.pass(3 * SECOND_US);
    scene.switches.iter_mut().for_each(|it| it.delay_us = Some(LONGEST_DELAY_US));
    scene.pass(60 * SECOND_US);
    assert_eq!(scene.sequencer.latest_us(), scene.true_us);
    scene.pass(40 * SECOND_US);
    assert_eq!(scene.sequencer.latest_us(), scene.true_us, "questions go by old tables");
}

/// No leader has heard a prompt report, so none knows how slow the nodes are.
#[test]
#[should_panic = "an untimed step is dated -"]
fn known_issue_slow_nodes_that_begin_in_a_backlog_date_no_untimed_step_back() {
    let mut scene = takeover(5, LONGEST_DELAY_US, [-4_000_000; 2]);
    scene.sequencer.resume_lead(None);
    scene.pass(10 * SECOND_US);
    scene.check().unwrap();
}

/// A leader that is 30 s slow hears the same from right verifiers and a backlog of 35 s.
#[test]
#[should_panic = "an untimed step is dated"]
fn known_issue_newly_fast_verifiers_date_no_untimed_step_ahead_in_a_backlog() {
    hand_over(takeover(5, 0, [0, 0]), LONGEST_DELAY_US, [0, 30_000_000]).check().unwrap();
}

/// What questions wait for, in a backlog that has lasted 100 s, is this far behind.
fn questions_lag_us(skews_us: [i64; 2]) -> u64 {
    let mut scene = takeover(5, 0, skews_us);
    scene.pass(100 * SECOND_US);
    scene.switches.iter_mut().for_each(|it| it.delay_us = Some(LONGEST_DELAY_US));
    scene.pass(100 * SECOND_US);
    scene.true_us - scene.sequencer.latest_us()
}

/// The reports and clocks are by then those of fast verifiers with no backlog.
#[test]
#[should_panic = "questions go by old tables"]
fn known_issue_questions_wait_for_a_long_backlog_under_a_slow_leader() {
    assert_eq!(questions_lag_us([-10_000_000, 0]), 0, "questions go by old tables");
}

/// Likewise, those of a fast leader.
#[test]
#[should_panic = "questions go by old tables"]
fn known_issue_and_beside_slow_verifiers() {
    assert_eq!(questions_lag_us([0, -10_000_000]), 0, "questions go by old tables");
}
