//! The present is the nodes' time, or that of most sources if they are ahead, whichever of them then
//! fall silent or behind.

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
    /// It goes by the time that it is told instead of true time, and is `skew_us` off that.
    measures: bool,
    /// How long its reports take. `None` while it is silent.
    delay_us: Option<u64>,
    last_delay_us: u64,
    claimed_us: u64,
}

struct Scene {
    sequencer: Sequencer<()>,
    switches: Vec<Switch>,
    nodes_skew_us: i64,
    /// How far their clocks have been set since the leader began.
    nodes_step_us: i64,
    true_us: u64,
    /// What earlier leaders have logged.
    stored: Roster,
}

impl Scene {
    fn new(switches: Vec<Switch>, nodes_skew_us: i64, true_us: u64, is_heir: bool) -> Self {
        let count = switches.len();
        let sequencer = Sequencer::new(Settings::default(), vec![Seq(0); count], Position(0));
        let stored = Roster::default();
        let mut scene =
            Self { sequencer, switches, nodes_skew_us, nodes_step_us: 0, true_us, stored };
        let inherited = (0..count as u32).map(SwitchId).filter(|_| is_heir);
        scene.sequencer.resume(Roster::new(inherited, []), None, scene.wall_us());
        scene
    }

    fn wall_us(&self) -> u64 {
        self.true_us.saturating_add_signed(self.nodes_skew_us)
    }

    /// Returns the stamp of the last change that was placed meanwhile.
    fn pass(&mut self, us: u64) -> Option<Stamp> {
        let mut last = None;
        for _ in 0..us / TICK_US {
            self.true_us += TICK_US;
            let wall_us = self.wall_us();
            let told_us = wall_us.saturating_add_signed(self.sequencer.handed_time().told_ahead_us);
            for (switch, it) in (0..).map(SwitchId).zip(&mut self.switches) {
                let Some(delay_us) = it.delay_us else { continue };
                let clock_us = if it.measures { told_us } else { self.true_us };
                // A report that is held up comes after the one before it.
                let time_us = (clock_us - delay_us).saturating_add_signed(it.skew_us);
                (it.claimed_us, it.last_delay_us) = (time_us.max(it.claimed_us + 1), delay_us);
                let plain =
                    Progress::new(switch, it.claimed_us, self.sequencer.received_seq(switch));
                let report = Progress { is_measured: it.measures, ..plain };
                self.sequencer.handle_progress(&[report], wall_us);
            }
            while let Some(event) = self.sequencer.poll(wall_us) {
                let Event::Placed { stamp, .. } = event else { panic!("{event:?}") };
                last = stamp;
            }
        }
        last
    }

    fn set_nodes(&mut self, step_us: i64) {
        self.nodes_step_us = step_us;
        self.sequencer.handle_nodes_time(step_us);
    }

    fn delay_all(&mut self, delay_us: u64) {
        self.switches.iter_mut().for_each(|it| it.delay_us = Some(delay_us));
    }

    /// Questions and untimed steps go by true time.
    fn check(&mut self) -> Result<(), String> {
        let (_, stamp) = self.sequencer.place(&[], self.wall_us()).unwrap();
        let off_us = stamp.unwrap().at_us as i64 - self.true_us as i64;
        // A lead allows for a little drift.
        let (settings, drift_us) = (Settings::default(), 1000);
        if !(-(settings.patience_us() as i64) - drift_us..=0).contains(&off_us) {
            return Err(format!("an untimed step is dated {off_us} µs off"));
        } else if !(0..=drift_us)
            .contains(&(self.true_us as i64 - self.sequencer.present_us() as i64))
        {
            return Err("the present is off".into());
        }
        let off_us = self.sequencer.reached_us() as i64 - self.true_us as i64;
        if off_us > 0 || off_us < -drift_us && self.switches.iter().all(|it| it.last_delay_us == 0)
        {
            return Err(format!("the time reached is {off_us} µs off"));
        }
        Ok(())
    }

    fn check_for(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.check().unwrap();
            self.pass(SECOND_US);
        }
    }

    /// Switch 0 has a right clock, and comes back with a change that it has only just installed.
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

fn play(seed: u64) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let skews_us = [0, 300_000, -300_000, 8_000_000, -8_000_000, HOUR_US, -HOUR_US];
    let (count, nodes_skew_us) = (rng.random_range(3..=12), *skews_us.choose(&mut rng).unwrap());
    let mut switches = vec![Switch::default(); count];
    // Fewer than half are dead from the start, and with the nodes', fewer than half the clocks are wrong.
    let dead = rng.random_range(0..count.div_ceil(2));
    let wrong = rng.random_range(0..count.div_ceil(2) - dead).min((count - dead - 2) / 2);
    switches[1..=wrong].iter_mut().for_each(|it| it.skew_us = *skews_us.choose(&mut rng).unwrap());
    let (live, is_heir) = (count - dead, dead > 0 || rng.random());
    let mut scene = Scene::new(switches, nodes_skew_us.min(0), START_US, is_heir);
    for index in 0..live {
        scene.switches[index].delay_us = Some(0);
        scene.pass(rng.random_range(0..400_000));
    }
    scene.pass(3 * SECOND_US);
    let mut story = format!("seed {seed}: nodes {}, {:?}", scene.nodes_skew_us, scene.switches);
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
    let failures = Vec::from_iter((0..2000).map(play).filter_map(Result::err));
    assert!(
        failures.is_empty(),
        "{} fail: {:#?}",
        failures.len(),
        &failures[..failures.len().min(5)]
    );
}

/// A new leader, which has heard its sources for a fifth of a second.
fn takeover(sources: usize, delay_us: u64, nodes_skew_us: i64) -> Scene {
    let switches = vec![Switch { delay_us: Some(delay_us), ..Switch::default() }; sources];
    let mut scene = Scene::new(switches, nodes_skew_us, START_US, true);
    scene.pass(SECOND_US / 5);
    scene
}

/// The leader changes, and reports are then so late.
fn hand_over(mut old: Scene, delay_us: u64) -> Scene {
    let switches = old.switches.iter().map(|&it| Switch { claimed_us: 0, ..it }).collect();
    let mut scene = Scene::new(switches, old.nodes_skew_us + old.nodes_step_us, old.true_us, false);
    scene.stored = old.stored;
    while let Some((page, switches)) = old.sequencer.poll_roster() {
        scene.stored.insert_page(page, switches);
    }
    scene.sequencer.resume(scene.stored.clone(), None, scene.wall_us());
    assert_eq!(scene.sequencer.sources().len(), scene.switches.len());
    let mut time = old.sequencer.handed_time();
    time.told_ahead_us -= old.nodes_step_us;
    scene.sequencer.resume_time(Some(time), false);
    scene.delay_all(delay_us);
    scene.pass(SECOND_US / 5);
    scene
}

#[test]
fn no_backlog_that_a_leader_inherits_is_taken_for_the_present() {
    for (sources, delay_us) in [(2, LONGEST_DELAY_US), (5, LONGEST_DELAY_US), (5, HOUR_US as u64)] {
        let mut scene = takeover(sources, delay_us, 0);
        scene.check_for(120);
        assert_eq!(scene.sequencer.stale().count(), sources);
    }
}

#[test]
fn nor_is_one_that_grows_for_an_hour() {
    let mut scene = takeover(3, 0, 0);
    for delay_us in (0..1800).map(|it| it * SECOND_US) {
        scene.delay_all(delay_us);
        scene.pass(2 * SECOND_US);
        assert_eq!(scene.sequencer.present_us(), scene.true_us);
    }
    assert_eq!(scene.sequencer.stale().count(), 3);
}

/// No leader has heard these sources promptly, and an untimed step is placed while their backlog drains.
#[test]
#[should_panic = "Lagging"]
fn known_issue_sources_that_are_first_heard_in_a_backlog_are_believed_once_they_catch_up() {
    let lag_us = 16 * SECOND_US;
    let mut scene = takeover(3, lag_us, 0);
    scene.sequencer.place(&[], scene.wall_us()).unwrap();
    let time_us = Some((scene.true_us - lag_us + 1) as i64);
    let change = Change { seq: Seq(1), time_us, ..Change::default() };
    scene.sequencer.handle_change(change, (), scene.wall_us());
    let stamp = (1..3000).find_map(|tick| {
        scene.delay_all(lag_us.saturating_sub(4 * tick * TICK_US));
        scene.pass(TICK_US)
    });
    assert_eq!(stamp.unwrap().timing, Timing::Reported);
}

#[test]
fn slow_nodes_hide_no_backlog_even_if_it_equals_their_error() {
    for delay_s in [3, 4, 5] {
        let mut scene = takeover(5, 0, -4_000_000);
        scene.delay_all(delay_s * SECOND_US);
        for _ in 0..3 {
            scene.pass(10 * SECOND_US);
            scene.check_for(120);
            assert_eq!(scene.sequencer.stale().count(), 5);
            scene = hand_over(scene, delay_s * SECOND_US);
        }
    }
}

#[test]
fn nodes_that_are_put_right_make_no_source_stale() {
    for skew_us in [-HOUR_US, -4_000_000, 4_000_000, HOUR_US] {
        let mut scene = takeover(5, 0, skew_us);
        scene.pass(100 * SECOND_US);
        scene.set_nodes(-skew_us);
        scene.pass(3 * SECOND_US);
        assert_eq!(scene.sequencer.stale().count(), 0);
        scene.check_for(10);
        hand_over(scene, 0).check_for(120);
    }
}

#[test]
fn nor_do_reports_that_take_as_long_as_they_may() {
    let delay_us = Settings::default().max_wait_us - 1;
    for skew_us in [0, -30_000_000] {
        let mut scene = hand_over(takeover(5, 0, skew_us), delay_us);
        for _ in 0..120 {
            scene.check_for(1);
            assert_eq!(scene.sequencer.stale().count(), 0);
        }
    }
}

/// Five sources have been an hour ahead, and are right from now on.
fn put_right() -> Scene {
    let mut scene = takeover(5, 0, 0);
    scene.switches.iter_mut().for_each(|it| it.skew_us = HOUR_US);
    scene.pass(3 * SECOND_US);
    assert_eq!(scene.sequencer.cluster_time().lead_us, HOUR_US as u64);
    scene.switches.iter_mut().for_each(|it| (it.skew_us, it.claimed_us) = (0, 0));
    scene
}

#[test]
fn sources_that_step_back_end_their_lead_at_once() {
    let mut scene = put_right();
    scene.pass(SECOND_US / 5);
    scene.check_for(10);
}

#[test]
fn if_no_leader_saw_that_it_ends_once_they_have_long_been_level_with_the_nodes() {
    let mut scene = hand_over(put_right(), 0);
    scene.pass(590 * SECOND_US);
    assert_eq!(scene.sequencer.stale().count(), 5);
    scene.pass(20 * SECOND_US);
    scene.check_for(10);
}

#[test]
fn a_lead_follows_clocks_that_drift_back() {
    let mut scene = takeover(5, 0, -4_000_000);
    for _ in 0..600 {
        scene.switches.iter_mut().for_each(|it| it.skew_us -= 400);
        scene.pass(SECOND_US);
    }
    assert_eq!(scene.sequencer.stale().count(), 0);
}

#[test]
fn sources_that_measure_never_push_the_time_on() {
    let mut scene = takeover(5, 0, 0);
    scene.switches.iter_mut().for_each(|it| (it.measures, it.skew_us) = (true, 5000));
    scene.pass(60 * SECOND_US);
    assert_eq!(scene.sequencer.present_us(), scene.true_us + 5000);
}

/// Five sources measure, and the nodes' clocks have just been set.
fn set_under_agents(step_us: i64) -> Scene {
    let mut scene = takeover(5, 0, 0);
    scene.switches.iter_mut().for_each(|it| it.measures = true);
    scene.pass(SECOND_US);
    scene.set_nodes(step_us);
    scene
}

#[test]
fn the_time_is_kept_through_leaders_until_no_source_measures_it() {
    for step_us in [-HOUR_US, -300_000, 300_000, HOUR_US] {
        let mut scene = set_under_agents(step_us);
        for _ in 0..3 {
            scene = hand_over(scene, 0);
            scene.check_for(60);
            assert_eq!(scene.sequencer.cluster_time().kept_us, -step_us);
        }
        scene.switches.iter_mut().for_each(|it| it.measures = false);
        scene.pass(SECOND_US);
        assert_eq!(scene.sequencer.cluster_time().kept_us, 0);
    }
}

#[test]
fn a_small_step_is_followed_too_slowly_for_them_to_notice() {
    let mut scene = set_under_agents(20_000);
    for tens in 1..=30 {
        scene.pass(10 * SECOND_US);
        assert_eq!(scene.sequencer.handed_time().told_ahead_us, 1000 * tens.min(20));
    }
}

#[test]
fn fast_nodes_make_only_the_sources_stale_that_do_not_measure() {
    for skew_us in [300_000, 8_000_000, HOUR_US] {
        let mut scene = takeover(5, 0, skew_us);
        scene.pass(700 * SECOND_US);
        let time = scene.sequencer.cluster_time();
        assert_eq!((time.lag_us, time.may_be_fast), (skew_us as u64, true));
        assert_eq!(scene.sequencer.stale().count(), 5);
        scene.switches.iter_mut().for_each(|it| it.measures = true);
        scene.pass(SECOND_US);
        assert_eq!(scene.sequencer.cluster_time(), Default::default());
        assert_eq!(scene.sequencer.stale().count(), 0);
    }
}

#[test]
fn no_change_waits_for_a_time_that_the_nodes_had_wrong() {
    let mut scene = takeover(20, 0, HOUR_US);
    scene.sequencer.place(&[], scene.wall_us()).unwrap();
    scene.set_nodes(-HOUR_US);
    scene.pass(SECOND_US);
    scene.check_prompt_change().unwrap();
}

#[test]
fn the_lag_of_sources_that_have_fallen_silent_lengthens_no_wait() {
    let mut scene = Scene::new(vec![Switch::default(); 5], 0, START_US, false);
    for (delay_us, seconds) in [(0, 2), (20 * SECOND_US, 25)] {
        scene.delay_all(delay_us);
        scene.pass(seconds * SECOND_US);
    }
    scene.switches.iter_mut().for_each(|it| it.delay_us = None);
    scene.pass(3 * SECOND_US);
    (0..).zip(&mut scene.switches).for_each(|(index, it)| it.delay_us = (index < 2).then_some(0));
    scene.pass(5 * SECOND_US);
    scene.switches[1].delay_us = None;
    let time_us = Some(scene.true_us as i64 + 1);
    let change = Change { time_us, ..Change::new(SwitchId(0), Seq(1), Vec::new()) };
    scene.sequencer.handle_change(change, (), scene.wall_us());
    assert!(scene.pass(5 * TICK_US).is_some());
}

#[test]
fn an_old_time_leaves_a_gap_before_a_step_of_reports_but_not_before_a_gated_one() {
    let source = Switch { delay_us: Some(0), ..Switch::default() };
    let gaps = [Sequencer::place, Sequencer::place_gated].map(|place| {
        let mut scene = Scene::new(vec![source; 3], 0, START_US, false);
        scene.pass(5 * SECOND_US);
        while scene.sequencer.poll_gaps().is_some() {}
        let (now_us, change) = (scene.wall_us(), Change::new(SwitchId(0), Seq(1), Vec::new()));
        let change = Change { time_us: Some((now_us - 2 * SECOND_US) as i64), ..change };
        place(&mut scene.sequencer, &[change], now_us).unwrap();
        scene.sequencer.poll_gaps().map_or(0, |it| it.1.gaps.len())
    });
    assert_eq!(gaps, [1, 0]);
}
