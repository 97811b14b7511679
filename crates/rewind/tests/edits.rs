//! An edit of the topology that falls between two close changes.

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Edit, Kind, Network, Position, Scope, Step, SwitchId, VrfId};
use hopcheck_order::review::{Found, Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a", "edge_ports": ["h"]}, {"name": "b", "edge_ports": ["h"]}],
 "links": [["a", "p", "b", "p"]]}"#;
const ACROSS: &str = r#"{"ports": ["p"]}"#;
const DELIVER: &str = r#""deliver""#;

fn route(network: &Network, switch: &str, action: &str) -> Step {
    let op = format!(r#"{{"op": "set_route", "dst": "10.0.0.0/8", "action": {action}}}"#);
    let line = format!(r#"{{"switch": "{switch}", "seq": 1, "ops": [{op}]}}"#);
    Step::from(parse_change(network, line.as_bytes()).unwrap())
}

/// Judges three close steps, and then their past.
fn rewind(engine: &mut Engine, steps: &[Step]) -> Vec<Found> {
    let mut history = History::default();
    for (number, step) in (1..).zip(steps) {
        let timing = if step.edits.is_empty() { Timing::Reported } else { Timing::Untimed };
        let stamp =
            Stamp { at_us: 1_000_000 + 400 * number, behind_us: 0, timing, unchecked: false };
        history.judge(engine, Position(number), step, Some(stamp));
    }
    let fresh = Position(1)..Position(4);
    let task = Task::Rewind {
        late: Vec::new(),
        again: vec![Position(1)],
        searched: vec![],
        is_quick: false,
        fresh,
    };
    let (through, (unsure, told)) = (Position(3), Default::default());
    let review = Review {
        through,
        unsure,
        gaps: Vec::new(),
        near_us: 2000,
        blur_us: 50_000,
        told,
        trails: Vec::new(),
        task,
    };
    history.review(engine, &review)
}

/// `b` closes a loop, the edit follows, and then `a` does `action`, all within the clock error.
/// If `is_joined`, the edit's own step does that too. Returns whether the loop is reported, and whether it is called unchecked.
fn told(edit: Edit, action: &str, is_joined: bool) -> (bool, bool) {
    let network = std::sync::Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let mut edited = Network::clone(&network);
    edited.apply(&edit).unwrap();
    let route = |switch, action| route(&edited, switch, action);
    let mut engine = Engine::new(network.clone(), Scope::everything());
    engine.finish_load();
    [route("a", ACROSS), route("b", DELIVER)].iter().for_each(|step| engine.apply(step));
    let mut steps =
        [route("b", ACROSS), Step { edits: vec![edit], ..Step::default() }, route("a", action)];
    if is_joined {
        steps[1].changes = steps[2].changes.clone();
    }
    let mut found = rewind(&mut engine, &steps);
    // Any other action may give the last step a fault of its own.
    found.retain(|it| it.position == Position(1) || [ACROSS, DELIVER].contains(&action));
    (
        found.iter().any(|it| !it.judgement.violations.is_empty()),
        // The last step has a close change behind it, inside the edit.
        found.iter().any(|it| it.is_crowded && (it.position == Position(1) || !is_joined)),
    )
}

fn edits() -> [Edit; 2] {
    let (id, name) = (SwitchId(2), "spare".into());
    let switch = Edit::AddSwitch { id, name, transit: true, u_turns: true };
    [switch, Edit::AddVrf { id: VrfId(1), name: "blue".into() }]
}

#[test]
fn a_loop_that_the_next_change_ends_is_not_reported() {
    for edit in edits() {
        assert_eq!(told(edit, DELIVER, false), (false, false));
    }
}

#[test]
fn one_that_outlasts_it_is() {
    for edit in edits() {
        assert_eq!(told(edit, ACROSS, false), (true, false));
    }
}

#[test]
fn the_next_change_may_be_part_of_the_edit() {
    for edit in edits() {
        assert_eq!(told(edit.clone(), DELIVER, true), (false, false));
        assert_eq!(told(edit, ACROSS, true), (true, false));
    }
}

#[test]
fn or_may_need_the_vrf_that_it_adds() {
    let [_, edit] = edits();
    let leak = r#"{"lookup": "blue"}"#;
    assert_eq!(told(edit.clone(), leak, false), (false, false));
    let marks = r#"{"set": {"src": "192.0.2.1"}, "ports": ["p"]}"#;
    assert_eq!(told(edit, marks, false), (true, false));
}

/// `b` and then `a` point at each other within the clock error, and their link is removed at this place among the two.
fn has_a_loop(removed_at: usize) -> bool {
    let network = std::sync::Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let mut engine = Engine::new(network.clone(), Scope::everything());
    engine.finish_load();
    ["a", "b"].iter().for_each(|switch| engine.apply(&route(&network, switch, DELIVER)));
    let mut steps = vec![route(&network, "b", ACROSS), route(&network, "a", ACROSS)];
    let link = [0, 1].map(|switch| (SwitchId(switch), "p".into()));
    steps.insert(removed_at, Step { edits: vec![Edit::RemoveLink(link)], ..Step::default() });
    let found = rewind(&mut engine, &steps);
    found.iter().flat_map(|it| &it.judgement.violations).any(|it| it.kind == Kind::Loop)
}

#[test]
fn no_loop_crosses_a_link_that_was_removed_between_its_changes() {
    assert!(!has_a_loop(1));
}

#[test]
fn but_one_that_was_removed_after_both_may_have_had_it_for_long() {
    assert!(has_a_loop(2));
}
