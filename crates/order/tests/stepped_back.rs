//! A change that is dated before its switch's own progress report.

use hopcheck_model::{Change, Position, Seq, SwitchId};
use hopcheck_order::{Progress, Sequencer, Settings};

const NOW_US: u64 = 1_800_000_000_000_000;

#[test]
fn it_is_placed_although_no_later_time_is_ever_reported() {
    let (switch, mut sequencer) =
        (SwitchId(0), Sequencer::new(Settings::default(), [], Position(0)));
    let report = Progress::new(switch, NOW_US, Seq(0));
    sequencer.handle_progress(&[report], NOW_US);
    assert!(sequencer.poll(NOW_US).is_none());
    let time_us = Some(NOW_US as i64 - 10_000);
    let change = Change { time_us, ..Change::new(switch, Seq(1), Vec::new()) };
    sequencer.handle_change(change, (), NOW_US + 5000);
    let mut ticks = (5..1000).map(|ms| NOW_US + ms * 1000);
    assert!(ticks.any(|now_us| sequencer.poll(now_us).is_some()));
}
