//! A new leader's late reports, before and after it has read back its predecessor's stamps.

use hopcheck_model::{Change, Network, Position, Seq, Step, SwitchId};
use hopcheck_order::review::Recall;
use hopcheck_order::{Event, Sequencer, Settings, Stamp, Timing};

const NOW_US: u64 = 1_800_000_000_000_000;

fn timed(switch: u32, seq: u64, time_us: u64) -> Change {
    Change { time_us: Some(time_us as i64), ..Change::new(SwitchId(switch), Seq(seq), Vec::new()) }
}

/// The switch and time of each change that can be placed a second from now.
fn placed(sequencer: &mut Sequencer<()>) -> Vec<(u32, u64)> {
    let nows = [NOW_US, NOW_US + 1_000_000];
    let events = nows.map(|now_us| Vec::from_iter(std::iter::from_fn(|| sequencer.poll(now_us))));
    let stamped = events.into_iter().flatten().map(|event| match event {
        Event::Placed { change, stamp, .. } => (change.switch.0, stamp.unwrap().at_us),
        _ => panic!("only placings are expected"),
    });
    stamped.collect()
}

#[test]
fn a_late_report_waits_for_the_stamp_of_what_it_follows_and_others_dont() {
    let at_us = NOW_US - 10_000;
    let last = Stamp { at_us, behind_us: 0, timing: Timing::Reported, unchecked: false };
    let mut sequencer = Sequencer::new(Settings::default(), [Seq(1), Seq(0), Seq(0)], Position(1));
    sequencer.resume(Default::default(), Some(last), NOW_US);
    let late = Change { after: vec![(SwitchId(0), Seq(1))], ..timed(1, 1, at_us - 700) };
    sequencer.handle_change(late, (), NOW_US);
    sequencer.handle_change(timed(2, 1, at_us + 5), (), NOW_US);
    assert_eq!(placed(&mut sequencer), [(2, at_us + 5)]);

    let mut recall = Recall::new(Position(1), vec![Seq(0); 3], Vec::new(), &Network::default());
    recall.push(Position(1), &Step::from(timed(0, 1, at_us)), Some(last), None);
    sequencer.handle_recall(&mut recall);
    assert_eq!(placed(&mut sequencer), [(1, at_us)]);
}

#[test]
fn so_does_an_untimed_one_that_is_sent_again_and_questions_wait_for_it() {
    let at_us = NOW_US - 10_000;
    let last = Stamp { at_us, behind_us: 0, timing: Timing::Reported, unchecked: false };
    let mut sequencer = Sequencer::new(Settings::default(), [Seq(1), Seq(0), Seq(0)], Position(1));
    sequencer.resume(Default::default(), Some(last), NOW_US);
    for (switch, seq, waited_us) in [(0, 2, 30_000), (1, 1, 20_000), (2, 1, 11_000)] {
        let came_us = Some(sequencer.came_at_us(waited_us, NOW_US));
        let change = Change::new(SwitchId(switch), Seq(seq), Vec::new());
        sequencer.handle_waited_change(change, (), came_us, NOW_US);
    }
    assert_eq!(placed(&mut sequencer), [(2, at_us)]);
    assert!(sequencer.awaits_turns_before(NOW_US));

    let mut recall = Recall::new(Position(1), vec![Seq(0); 3], Vec::new(), &Network::default());
    recall.push(Position(1), &Step::from(timed(0, 1, at_us)), Some(last), None);
    sequencer.handle_recall(&mut recall);
    assert_eq!(placed(&mut sequencer), [(0, at_us), (1, NOW_US - 20_000)]);
    assert!(!sequencer.awaits_turns_before(NOW_US));
}
