//! A change that is stamped between two which the clocks may have swapped.

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Position, Scope, Step};
use hopcheck_order::review::{Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a", "edge_ports": ["h"]},
    {"name": "b", "transit": true}, {"name": "c", "transit": true}],
 "links": [["a", "b", "b", "a"], ["a", "c", "c", "a"]]}"#;

/// `c` denies what other paths deliver. By the stamps `a` changes, `b` denies too, and `c` is mended.
/// If `c` was first, the inconsistency cleared and `b` brought it back. Says whether `b` is blamed.
fn is_blamed(timing: Timing) -> bool {
    let network = std::sync::Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let route = |switch: &str, action: &str| {
        let op = format!(r#"{{"op": "set_route", "dst": "10.0.0.0/8", "action": {action}}}"#);
        let line = format!(r#"{{"switch": "{switch}", "seq": 1, "ops": [{op}]}}"#);
        Step::from(parse_change(&network, line.as_bytes()).unwrap())
    };
    let (deny, deliver) = (r#""deny""#, r#""deliver""#);
    let mut engine = Engine::new(network.clone(), Scope::everything());
    engine.finish_load();
    let base = [route("a", r#"{"ports": ["b", "c"]}"#), route("b", deliver), route("c", deny)];
    base.iter().for_each(|step| engine.apply(step));
    let steps = [
        (route("a", r#"{"ports": ["b", "c", "h"]}"#), Timing::Reported),
        (route("b", deny), timing),
        (route("c", deliver), Timing::Reported),
    ];
    let mut history = History::default();
    for (number, (step, timing)) in (1..).zip(steps) {
        let stamp =
            Stamp { at_us: 1_000_000 + 400 * number, behind_us: 0, timing, unchecked: false };
        assert!(history.judge(&mut engine, Position(number), &step, Some(stamp)).is_safe());
    }
    let ((late, again, searched), fresh) = (Default::default(), Position(1)..Position(4));
    let task = Task::Rewind { late, again, searched, fresh, is_quick: false };
    let (through, (unsure, gaps, told)) = (Position(3), Default::default());
    let review = Review {
        through,
        unsure,
        gaps,
        near_us: 2000,
        blur_us: 50_000,
        told,
        trails: Vec::new(),
        task,
    };
    let found = history.review(&engine, &review);
    found.iter().any(|it| it.position == Position(2) && !it.judgement.violations.is_empty())
}

#[test]
fn a_timed_one_may_have_come_after_both() {
    assert!(is_blamed(Timing::Reported));
}

#[test]
fn so_may_an_untimed_one() {
    assert!(is_blamed(Timing::Untimed));
}
