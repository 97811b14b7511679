//! A backlog that is placed at once has thousands of steps within the clock error of each other.

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Position, Scope, Step};
use hopcheck_order::review::{Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a"}], "links": []}"#;
const STEPS: u64 = 2000;

/// The most memory in use while a burst of changes to one route is reviewed.
fn peak_bytes(timing: Timing) -> u64 {
    let network = std::sync::Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let mut engine = Engine::new(network.clone(), Scope::everything());
    engine.finish_load();
    let mut history = History::default();
    let stamp = Stamp { at_us: 1_000_000, behind_us: 0, timing, unchecked: false };
    for seq in 1..=STEPS {
        let op = r#"{"op": "set_route", "dst": "10.0.0.0/8", "action": "deliver"}"#;
        let line = format!(r#"{{"switch": "a", "seq": {seq}, "ops": [{op}]}}"#);
        let step = Step::from(parse_change(&network, line.as_bytes()).unwrap());
        history.judge(&mut engine, Position(seq), &step, Some(stamp));
    }
    let (through, fresh) = (Position(STEPS), Position(1)..Position(STEPS + 1));
    let task = Task::Rewind {
        late: Vec::new(),
        again: Vec::new(),
        searched: Vec::new(),
        is_quick: false,
        fresh,
    };
    let (unsure, told) = Default::default();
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
    allocation_counter::measure(|| assert_eq!(history.review(&engine, &review), [])).bytes_max
}

#[test]
fn its_review_takes_memory_for_each_step_and_not_for_each_pair() {
    let [timed, untimed] = [Timing::Reported, Timing::Untimed].map(peak_bytes);
    assert!(timed < 4096 * STEPS && untimed < STEPS, "{timed} and {untimed} bytes");
}
