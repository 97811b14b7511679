//! Several gated steps for one route or filter, and when they put its packets in doubt.

use super::*;

/// Plays a history of one route or filter: `g` gates a value, `w` has the switch write it, and `R` restarts
/// the agent. The values are `a`, `b`, and `0` for none. Unless `is_prompt`, only a write has the record read.
fn play(history: &[String], is_filter: bool, is_prompt: bool) -> Scene {
    let mut scene = Scene::new();
    for step in history {
        let ops = |id: &str, priority| match (&step[1..], is_filter) {
            ("0", false) => route(1, false),
            ("0", true) => lift(id),
            (value, false) => set(1, if value == "a" { Action::Deny } else { Action::Discard }),
            (value, true) => {
                let Op::SetFilter(it) = &ban(id)[0] else { unreachable!() };
                let matching = to(if value == "a" { 5 } else { 6 });
                vec![Op::SetFilter(Filter { priority, matching, ..Filter::clone(it) }.into())]
            }
        };
        match &step[..1] {
            "R" => scene.restart(1, Vec::new()),
            "w" => _ = scene.write(ops("nft 1", 1)),
            _ if is_prompt => scene.gate(ops("guard", 0)),
            _ => scene.record(ops("guard", 0)),
        }
    }
    scene
}

fn words(history: &str) -> Vec<String> {
    history.split(' ').map(String::from).collect()
}

/// All in which so many more values are gated, and each is installed in its turn.
fn orderly_histories(more: usize, last: char, pending: &str) -> Vec<Vec<String>> {
    let mut all = Vec::from_iter((more == 0 && pending.is_empty()).then(Vec::new));
    let mut go_on = |step: String, rests: Vec<Vec<String>>| {
        all.extend(rests.into_iter().map(|rest| [vec![step.clone()], rest].concat()));
    };
    for value in "0ab".chars().filter(|&it| more > 0 && it != last) {
        let pending = format!("{pending}{value}");
        go_on(format!("g{value}"), orderly_histories(more - 1, value, &pending));
    }
    if let Some((first, rest)) = pending.split_at_checked(1) {
        go_on(format!("w{first}"), orderly_histories(more, last, rest));
    }
    all
}

/// Calls it for each such history of up to four values, with a restart anywhere or none, and each way to play it.
fn for_orderly_histories(mut check: impl FnMut(&[String], bool, bool)) {
    for plain in (1..=4).flat_map(|count| orderly_histories(count, '0', "")) {
        let restarted =
            (1..=plain.len()).map(|at| [&plain[..at], &words("R"), &plain[at..]].concat());
        for history in restarted.chain([plain.clone()]) {
            for (is_filter, is_prompt) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                check(&history, is_filter, is_prompt);
            }
        }
    }
}

/// What they do to packets, whatever the filters' ids.
fn effect(tables: &Tables) -> (Vec<Action>, Vec<Match>) {
    let bans = tables.filters.values().map(|it| it.matching);
    (tables.routes.values().cloned().collect(), bans.collect())
}

#[test]
fn steps_that_are_all_installed_leave_no_doubt() {
    for_orderly_histories(|history, is_filter, is_prompt| {
        let mut scene = play(history, is_filter, is_prompt);
        let (cut, case) = (scene.cut(), (history, is_filter, is_prompt));
        assert_eq!(scene.doubted(), [], "{case:?}");
        assert_eq!(effect(&cut), effect(&scene.switch), "{case:?}");
        scene.wait(PATIENCE);
        assert_eq!(scene.cut(), cut, "{case:?}");
    });
}

#[test]
fn on_the_way_the_last_step_is_in_the_cut_or_in_doubt() {
    let mut seen = BTreeSet::new();
    for_orderly_histories(|history, is_filter, is_prompt| {
        for begun in (1..history.len()).map(|count| &history[..count]) {
            let case = (begun.to_vec(), is_filter, is_prompt);
            if seen.insert(case.clone()) {
                let last = begun.iter().rposition(|it| it.starts_with('g')).unwrap();
                let wanted = effect(&play(&begun[last..=last], is_filter, true).cut());
                let scene = play(begun, is_filter, is_prompt);
                assert!(effect(&scene.cut()) == wanted || !scene.doubted().is_empty(), "{case:?}");
            }
        }
    });
}

#[test]
fn a_write_after_steps_that_were_installed_is_not_doubted() {
    for history in
        ["ga wa gb wb wa R", "ga wa g0 w0 wa R", "ga g0 wa w0 wa R", "ga wa g0 gb w0 wb w0"]
    {
        for is_filter in [false, true] {
            assert_eq!(
                play(&words(history), is_filter, true).doubted(),
                [],
                "{history}, {is_filter}"
            );
        }
    }
}

/// The switch has taken the first of two steps that end where it stood. Returns the id of that report too.
fn amid_steps() -> (Scene, u64) {
    let mut scene = Scene::new();
    scene.gate_all(&[route(1, true), route(1, false)]);
    let id = scene.reporter.last_id + 1;
    scene.write(route(1, true));
    (scene, id)
}

impl Scene {
    /// Whether the gate would heed that route 1 may yet be deleted.
    fn heeds_the_second_step(&self) -> bool {
        self.action(1).is_none() || self.doubted() == [to(1)]
    }
}

#[test]
fn a_fault_that_is_found_in_spite_of_the_doubt_does_not_end_it() {
    let (mut scene, _) = amid_steps();
    scene.write(route(2, true));
    scene.reporter.handle_alarm(scene.reporter.last_id);
    scene.settle();
    assert_eq!(scene.doubted(), [to(1)]);
}

#[test]
fn a_restart_brings_back_no_doubt_that_would_hide_a_fault() {
    let (mut scene, id) = amid_steps();
    scene.reporter.handle_alarm(id);
    scene.settle();
    scene.restart(1, Vec::new());
    assert_eq!(scene.doubted(), []);
}

#[test]
#[should_panic = "the second step has left the cut"]
fn known_issue_the_step_after_an_unsafe_one_is_heeded() {
    let (mut scene, id) = amid_steps();
    assert!(scene.heeds_the_second_step());
    scene.reporter.handle_alarm(id);
    scene.settle();
    assert!(scene.heeds_the_second_step(), "the second step has left the cut");
}

#[test]
#[should_panic = "a change that is gated here is judged without the second step"]
fn known_issue_no_gated_change_comes_between_a_steps_report_and_its_doubt() {
    let (mut scene, _) = amid_steps();
    // A controller may take the `seq` after any report.
    while scene.log.last().is_some_and(|it| it.time_us.is_some()) {
        assert!(
            scene.heeds_the_second_step(),
            "a change that is gated here is judged without the second step"
        );
        scene.log.pop();
    }
}
