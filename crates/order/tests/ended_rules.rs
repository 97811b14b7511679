//! An agent ends its rule for unknown tables in one change, and sends the tables in the next.

use hopcheck_model::{Change, Op, Position, Seq, SwitchId};
use hopcheck_order::{Progress, Sequencer, Settings};

const NOW_US: u64 = 1_800_000_000_000_000;

#[test]
fn the_end_of_a_rule_does_not_say_that_the_tables_are_known() {
    let (switch, mut sequencer) =
        (SwitchId(0), Sequencer::new(Settings::default(), [], Position(0)));
    let report = Progress::new(switch, NOW_US, Seq(0));
    sequencer.handle_progress(&[report], NOW_US);
    let later_us = NOW_US + 5_000_000;
    let mut known_after = |seq, ops| {
        let change =
            Change { time_us: Some((later_us + seq) as i64), ..Change::new(switch, Seq(seq), ops) };
        sequencer.handle_change(change, (), later_us + seq);
        while sequencer.poll(later_us + seq).is_some() {}
        sequencer.known_until_us(switch)
    };
    assert_eq!(known_after(1, vec![Op::DeleteUnmodelled { id: "zebra".into() }]), Some(NOW_US));
    assert!(known_after(2, vec![Op::Clear]) > Some(later_us));
}

#[test]
fn it_is_placed_although_nothing_follows() {
    let (switch, mut sequencer) =
        (SwitchId(0), Sequencer::new(Settings::default(), [], Position(0)));
    let report = Progress::new(switch, NOW_US, Seq(0));
    sequencer.handle_progress(&[report], NOW_US);
    assert!(sequencer.poll(NOW_US).is_none());
    let (time_us, ops) =
        (Some(NOW_US as i64 + 5000), vec![Op::DeleteUnmodelled { id: "zebra".into() }]);
    sequencer.handle_change(
        Change { time_us, ..Change::new(switch, Seq(1), ops) },
        (),
        NOW_US + 5000,
    );
    let mut ticks = (5..1000).map(|ms| NOW_US + ms * 1000);
    assert!(ticks.any(|now_us| sequencer.poll(now_us).is_some()));
}
