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

#[test]
fn no_gated_change_comes_between_a_steps_report_and_its_doubt() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.gate_all(&[route(1, true), route(1, false)]);
        scene.write(route(1, true));
        if restarts {
            scene.restart(1, Vec::new());
        }
        scene.write(route(1, false));
        let mut doubts = 0;
        for length in std::mem::take(&mut scene.pauses).into_iter().rev().take_while(|&it| it > 3) {
            scene.log.truncate(length);
            doubts += scene.doubted().len();
            assert!(
                scene.action(1).is_none() || scene.doubted() == [to(1)],
                "a change that is gated here is judged without the second step"
            );
        }
        assert!(doubts > 0);
    }
}

#[test]
fn a_steps_report_and_its_doubt_fall_due_together() {
    let mut scene = Scene::new();
    scene.gate_all(&[route(1, true), route(1, false)]);
    for is_there in [true, false] {
        assert_eq!(scene.write(route(1, is_there)).len(), 2);
        let [.., first, second] = &scene.log[..] else { unreachable!() };
        assert_eq!(first.time_us, second.time_us);
    }
}

#[test]
fn a_step_is_not_reported_on_top_of_later_ones_for_its_packets() {
    let by_the_port = set(1, Action::Ports(["p"].into_iter().collect()));
    let begin = || {
        let mut scene = Scene::new();
        scene.gate_all(&[port(false), port(true), by_the_port.clone()]);
        scene.write(port(false));
        assert!(scene.cut().down.is_empty(), "the route never led to a port that was down");
        assert_eq!(scene.doubted(), [Match::ANY]);
        scene
    };
    let mut scene = begin();
    scene.write(port(true));
    scene.write(by_the_port.clone());
    assert_eq!(scene.cut(), scene.switch);

    // The port has failed by itself.
    let mut scene = begin();
    assert_eq!(scene.write(by_the_port.clone()), [port(false)]);
    let mut scene = begin();
    scene.wait(PATIENCE);
    assert_eq!(scene.cut(), scene.switch);
}

#[test]
fn a_route_that_goes_back_to_its_groups_earlier_ports_is_reported_while_another_lags() {
    let ports = |port: &str| hopcheck_model::PortSet::from_iter([port]);
    let group = |port| vec![Op::SetGroup { id: "g".into(), ports: ports(port) }];
    let (by_group, by) = (Action::Group("g".into()), |port| Action::Ports(ports(port)));
    let mut scene = Scene::new();
    scene.gate([group("a"), set(1, by_group.clone()), set(2, by_group.clone())].concat());
    scene.write([set(1, by("a")), set(2, by("a"))].concat());
    scene.gate(group("b"));
    assert!(scene.write(set(1, by("b"))).is_empty());
    assert_eq!(scene.write(set(1, by("a"))), [set(1, by("a"))]);
    assert_eq!(scene.write(set(1, by("b"))), [set(1, by_group)]);
}

#[test]
#[should_panic = "the router's own write is doubted"]
fn known_issue_a_write_after_steps_that_were_installed_before_a_restart_is_not_doubted() {
    let scene = play(&words("ga wa g0 w0 R wa"), false, true);
    assert_eq!(scene.doubted(), [], "the router's own write is doubted");
}

#[test]
#[should_panic = "the router's route is in no cut"]
fn known_issue_a_step_that_is_taken_while_no_agent_runs_is_reported() {
    let mut scene = Scene::new();
    scene.gate_all(&[route(1, true), route(1, false)]);
    scene.restart(1, route(1, true));
    assert_eq!(scene.action(1), Some(Action::Deliver), "the router's route is in no cut");
}
