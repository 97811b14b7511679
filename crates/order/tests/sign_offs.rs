//! Reports that a sign-off has overtaken, on another way or in the wait for their time.

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Progress, Sequencer, Settings};

const NOW_US: u64 = 1_800_000_000_000_000;
const SWITCH: SwitchId = SwitchId(0);

/// Whether the switch is a source after this report.
fn report(sequencer: &mut Sequencer<()>, time_us: u64, last_seq: u64, sign_off: bool) -> bool {
    let progress = Progress { switch: SWITCH, time_us, last_seq: Seq(last_seq), sign_off };
    sequencer.handle_progress(&[progress], NOW_US);
    sequencer.sources() == [SWITCH]
}

fn sequencer() -> Sequencer<()> {
    Sequencer::new(Settings::default(), [Seq(3)], Position(3))
}

#[test]
fn only_a_later_report_makes_a_switch_a_source_again() {
    for (time_us, last_seq) in [(NOW_US + 1, 3), (NOW_US - 500, 4)] {
        let mut sequencer = sequencer();
        assert!(report(&mut sequencer, NOW_US - 900, 2, false));
        assert!(!report(&mut sequencer, NOW_US, 3, true));
        assert!(!report(&mut sequencer, NOW_US - 800, 3, false));
        assert!(report(&mut sequencer, time_us, last_seq, false));
    }
}

#[test]
fn a_sign_off_that_waits_for_a_change_is_not_replaced_by_an_earlier_report() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US - 900, 4, false);
    assert!(report(&mut sequencer, NOW_US, 4, true));
    report(&mut sequencer, NOW_US - 800, 4, false);
    sequencer.handle_change(Change::new(SWITCH, Seq(4), Vec::new()), (), NOW_US);
    assert_eq!(sequencer.sources(), []);
}

#[test]
fn a_sign_off_dated_far_ahead_does_not_silence_the_switch_until_then() {
    let mut sequencer = sequencer();
    report(&mut sequencer, NOW_US + 3_600_000_000, 3, true);
    assert!(report(&mut sequencer, NOW_US + 1_000_000, 3, false));
}

#[test]
fn a_switch_that_has_signed_off_is_unsure_until_its_changes_are_placed() {
    let (mut sequencer, silent) = (sequencer(), SwitchId(1));
    sequencer.resume(&[SWITCH, silent], None, NOW_US);
    let time_us = Some(NOW_US as i64 - 900_000);
    sequencer.handle_change(
        Change { time_us, ..Change::new(SWITCH, Seq(4), Vec::new()) },
        (),
        NOW_US,
    );
    report(&mut sequencer, NOW_US, 4, true);
    assert!(sequencer.poll(NOW_US).is_none());
    assert_eq!(sequencer.sources(), [silent]);
    assert_eq!(Vec::from_iter(sequencer.unsure(NOW_US)), [(SWITCH, NOW_US - 900_001), (silent, 0)]);
    assert!(sequencer.poll(NOW_US + 1_000_000).is_some());
    assert_eq!(Vec::from_iter(sequencer.unsure(NOW_US)), [(silent, 0)]);
}
