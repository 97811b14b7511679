//! A step's report and its doubt, as the cluster's own sequencer places them.

use hopcheck_model::Position;
use hopcheck_order::{Progress, Sequencer, Settings};

use super::*;

const EPOCH_US: u64 = 1_800_000_000_000_000;
const OWN: SwitchId = SwitchId(0);
const OTHER: SwitchId = SwitchId(1);

/// The lengths that the switch's log has whenever the sequencer rests, which is when the gate may place a change.
/// Another switch has `crowd` earlier reports. Its progress comes a microsecond at a time, before or after the agent's reports.
fn rests(reports: &[Change], crowd: u64, is_late: bool) -> Vec<usize> {
    let first = reports.iter().map(|it| it.seq.0).min().unwrap();
    let mut sequencer = Sequencer::new(Settings::default(), [Seq(first - 1), Seq(0)], Position(0));
    let (mut now_us, mut all) = (EPOCH_US + 1000, Vec::new());
    let mut rest = |sequencer: &mut Sequencer<()>| {
        now_us += 10;
        while sequencer.poll(now_us).is_some() {}
        all.push(sequencer.placed_seq(OWN).0 as usize);
    };
    let report = |sequencer: &mut Sequencer<()>, switch, time_us, seq| {
        let progress = Progress::new(switch, time_us, Seq(seq));
        sequencer.handle_progress(&[progress], EPOCH_US + 1000);
    };
    report(&mut sequencer, OWN, EPOCH_US - 10_000, first - 1);
    report(&mut sequencer, OTHER, if is_late { EPOCH_US } else { EPOCH_US + 900 }, 0);
    for change in reports {
        let time_us = change.time_us.map(|it| it + EPOCH_US as i64);
        sequencer.handle_change(Change { time_us, ..change.clone() }, (), EPOCH_US + 1000);
        rest(&mut sequencer);
    }
    for seq in 1..=crowd {
        let change = Change::new(OTHER, Seq(seq), route(7, true));
        let time_us = Some(EPOCH_US as i64 + 1);
        sequencer.handle_change(Change { time_us, ..change }, (), EPOCH_US + 1000);
    }
    let last = first - 1 + reports.len() as u64;
    for time_us in (EPOCH_US..EPOCH_US + 900).skip(if crowd > 0 { 890 } else { 0 }) {
        report(&mut sequencer, OWN, time_us, last);
        report(&mut sequencer, OTHER, time_us, crowd);
        rest(&mut sequencer);
    }
    assert_eq!(all.last(), Some(&(last as usize)), "all are placed");
    all
}

fn no_rest_lacks_the_second_step(crowd: u64, is_late: bool) {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.gate_all(&[route(1, true), route(1, false)]);
        for is_there in [true, false] {
            scene.sent.clear();
            scene.write(route(1, is_there));
            for length in rests(&scene.sent, crowd, is_late) {
                let cut = Tables::from_iter(scene.log[..length].iter().flat_map(|it| &it.ops));
                assert!(
                    !cut.routes.contains_key(&route(1, true)[0].route().unwrap())
                        || cut.unmodelled.values().any(|it| it.matching == to(1)),
                    "a change that is gated here is judged without the second step"
                );
            }
            if restarts {
                scene.restart(1, Vec::new());
            }
        }
    }
}

#[test]
fn the_sequencer_never_rests_between_a_steps_report_and_its_doubt() {
    no_rest_lacks_the_second_step(0, false);
    no_rest_lacks_the_second_step(0, true);
}

/// The sequencer places 4,096 timed changes in one round.
#[test]
fn nor_does_it_at_the_end_of_a_full_round() {
    (4093..4098).for_each(|crowd| no_rest_lacks_the_second_step(crowd, true));
}
