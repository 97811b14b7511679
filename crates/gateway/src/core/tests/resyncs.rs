//! The leader doubts a source's tables from its last progress report until its resync.

use super::*;

/// What the leader hears up to the resync, of a stalled stream that is read all at once.
fn heard_before_a_resync(later_seqs: &[u64]) -> Vec<String> {
    let mut script = Script::new();
    let call = script.open(|_| {});
    let report = |script: &mut Script, time_us, seq| {
        let report = Progress { switch: "a".into(), time_us, seq, ..Progress::default() };
        script.core.handle_progress(call, vec![report]).unwrap();
    };
    script.send(call, "a1");
    (1..=100).for_each(|time_us| report(&mut script, time_us, 1));
    let json = br#"{"switch": "a", "seq": 2, "resync": true, "ops": [{"op": "clear"}]}"#;
    script.core.handle_lines(
        call,
        [Line { id: 0, json: json[..].into(), parsed: None }],
        (0, 0),
        0,
    );
    (102..).zip(later_seqs).for_each(|(time_us, &seq)| report(&mut script, time_us, seq));
    let heard = script.messages().into_iter().flat_map(|message| match message {
        ToLeader::Progress(all) => Vec::from_iter(all.iter().map(|it| format!("t{}", it.time_us))),
        ToLeader::Submit(all) => {
            all.iter().map(|it| format!("a{}", it.decode().unwrap().seq)).collect()
        }
        _ => Vec::new(),
    });
    heard.take(3).collect()
}

#[test]
fn a_resync_does_not_overtake_the_progress_that_shows_that_nothing_was_lost() {
    for later_reports in [0, 1, 50] {
        assert_eq!(heard_before_a_resync(&vec![2; later_reports]), ["a1", "t100", "a2"]);
    }
}

#[test]
fn nor_if_the_progress_of_later_changes_is_read_with_it() {
    for last in [3, 5000] {
        assert_eq!(heard_before_a_resync(&Vec::from_iter(2..=last)), ["a1", "t100", "a2"]);
    }
}

#[test]
fn nor_does_a_sign_off_overtake_that_progress() {
    let mut script = Script::new();
    let call = script.open(|_| {});
    let report = |script: &mut Script, time_us, seq, sign_off| {
        let report = Progress { switch: "a".into(), time_us, seq, sign_off, ..Progress::default() };
        script.core.handle_progress(call, vec![report]).unwrap();
    };
    // These take the call several turns.
    (1..=1000).for_each(|seq| script.send(call, &format!("a{seq}")));
    report(&mut script, 100, 1000, false);
    let json = br#"{"switch": "a", "seq": 1001, "resync": true, "ops": [{"op": "clear"}]}"#;
    script.core.handle_lines(
        call,
        [Line { id: 0, json: json[..].into(), parsed: None }],
        (0, 0),
        0,
    );
    report(&mut script, 102, 1001, true);
    let mut messages = script.messages();
    script.now_us += 1_000_000;
    messages.extend(script.messages());
    let heard = messages.into_iter().flat_map(|message| match message {
        ToLeader::Progress(all) => all,
        _ => Vec::new(),
    });
    assert_eq!(
        Vec::from_iter(heard.map(|it| (it.time_us, it.sign_off))),
        [(100, false), (102, true)]
    );
}
