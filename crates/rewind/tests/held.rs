//! A held step's date counts only for the addresses that timed changes touch.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Position, Scope, Step};
use hopcheck_order::review::{Found, Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
  "links": [["a", "b", "b", "a"]]}"#;
const DSTS: [&str; 2] = ["10.1.0.0", "10.2.0.0"];
const TURN: Position = Position(2);

/// `a` sends two prefixes to `b`, which turns both back. Then `a` turns away from `b`, by a change that came earlier.
/// A timed change touches the first prefix.
fn shard() -> (Engine, History) {
    let network = Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let routes = |switch: &str, dsts: &[&str], action: &str| {
        let op = |dst| format!(r#"{{"op": "set_route", "dst": "{dst}/16", "action": {action}}}"#);
        let ops = Vec::from_iter(dsts.iter().map(op)).join(",");
        let line = format!(r#"{{"switch": "{switch}", "seq": 1, "ops": [{ops}]}}"#);
        Step::from(parse_change(&network, line.as_bytes()).unwrap())
    };
    let (mut engine, mut history) =
        (Engine::new(network.clone(), Scope::everything()), History::default());
    engine.finish_load();
    engine.apply(&routes("b", &DSTS, r#""deliver""#));
    engine.apply(&routes("a", &DSTS, r#"{"ports": ["b"]}"#));
    let steps = [
        (routes("c", &DSTS[..1], r#""deny""#), 900_000, 0, Timing::Reported),
        (routes("b", &DSTS, r#"{"ports": ["a"]}"#), 1_100_000, 0, Timing::Untimed),
        (routes("a", &DSTS, r#""deliver""#), 1_000_000, 100_000, Timing::Held),
    ];
    for (number, (step, at_us, behind_us, timing)) in (1..).zip(steps) {
        let stamp = Stamp { at_us, behind_us, timing, unchecked: false };
        history.judge(&mut engine, Position(number), &step, Some(stamp));
    }
    (engine, history)
}

/// The addresses of the firm witnesses against `b`, each with whether it is on the cut of its position.
fn firm(task: Task) -> Vec<(String, bool)> {
    let (engine, history) = shard();
    let (through, (unsure, gaps, told, trails)) = (Position(3), Default::default());
    let review =
        Review { through, unsure, gaps, near_us: 2000, blur_us: 50_000, told, trails, task };
    let witnesses = |found: Found| {
        let all = found.judgement.violations.into_iter();
        all.map(move |it| (it.header.dst.to_string(), found.is_on_own_cut))
    };
    let own = history.review(&engine, &review).into_iter().filter(|it| it.position == TURN);
    let mut all = Vec::from_iter(own.flat_map(witnesses));
    all.dedup();
    all
}

#[test]
fn a_verdict_is_in_doubt_only_for_those() {
    assert_eq!(firm(Task::Weigh(vec![(TURN, None)])), [(DSTS[1].into(), false)]);
}

#[test]
fn a_second_look_bears_out_the_verdict_for_the_others() {
    let (late, again, searched) = (vec![Position(3)], vec![TURN], vec![TURN]);
    let (fresh, is_quick) = Default::default();
    let task = Task::Rewind { late, again, searched, fresh, is_quick };
    assert_eq!(firm(task), [(DSTS[1].into(), true)]);
}
