//! Late reports beside ports that are shut and opened by hand on an imported router.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::json::{parse_change, parse_network};
use hopcheck_model::{Position, Scope, Step};
use hopcheck_order::review::{Found, Review, Task};
use hopcheck_order::{Stamp, Timing};
use hopcheck_rewind::History;

const NETWORK: &str = r#"{"switches": [{"name": "a", "edge_ports": ["h", "q"]}, {"name": "b", "edge_ports": ["h"]}],
 "links": [["a", "p", "b", "p"]]}"#;
/// `h` loses its IPv6 address with a shut. `q` was dumped as shut, so its subnet has no route.
const IMPORTED: &str = r#"{"op": "set_route", "dst": "fd01::/64", "action": {"ports": ["h"]}},
    {"op": "set_port", "port": "q", "up": false},
    {"op": "set_premise", "id": "flush h", "port": "h", "state": "up", "routing": "kernel", "why": ""},
    {"op": "set_premise", "id": "flush q", "port": "q", "state": "shut", "routing": "kernel", "why": ""},
    {"op": "set_premise", "id": "unshut h", "unshut": true, "why": ""},
    {"op": "set_premise", "id": "volatile ports", "lose_addresses": ["h"], "lose_next_hops": [], "why": ""},
    {"op": "set_interfaces", "interfaces": [
        {"name": "h", "role": "data", "vrf": "default", "addresses": ["fd01::1/64"], "tunnels": []},
        {"name": "q", "role": "data", "vrf": "default", "addresses": ["10.3.1.1/24"], "tunnels": []}]}"#;
const ACROSS: &str = r#"{"ports": ["p"]}"#;
const DELIVER: &str = r#""deliver""#;

/// A switch, its operation, and when that was installed, in milliseconds.
type Report = (&'static str, String, u64);

fn route(dst: &str, action: &str) -> String {
    format!(r#"{{"op": "set_route", "dst": "{dst}", "action": {action}}}"#)
}

fn port(name: &str, up: bool) -> String {
    format!(r#"{{"op": "set_port", "port": "{name}", "up": {up}}}"#)
}

/// Judges the reports in this order, and then rewinds for those that were late, or does the task.
fn review(base: &[(&str, String)], reports: &[Report], task: Option<Task>) -> Vec<Found> {
    let network = Arc::new(parse_network(NETWORK.as_bytes()).unwrap());
    let step = |switch: &str, ops: &str| {
        let line = format!(r#"{{"switch": "{switch}", "seq": 1, "ops": [{ops}]}}"#);
        Step::from(parse_change(&network, line.as_bytes()).unwrap())
    };
    let mut engine = Engine::new(network.clone(), Scope::everything());
    engine.finish_load();
    engine.apply(&step("a", IMPORTED));
    base.iter().for_each(|(switch, op)| engine.apply(&step(switch, op)));
    let (mut history, mut late, mut latest_us) = (History::default(), Vec::new(), 0);
    for (number, (switch, op, at_ms)) in (1..).zip(reports) {
        let at_us = 1_000_000 + 1000 * at_ms;
        latest_us = at_us.max(latest_us);
        let behind_us = latest_us - at_us;
        late.extend((at_us < latest_us).then_some(Position(number)));
        let stamp = Stamp { at_us, behind_us, timing: Timing::Reported, unchecked: false };
        history.judge(&mut engine, Position(number), &step(switch, op), Some(stamp));
    }
    let through = Position(reports.len() as u64);
    let (again, searched, fresh) = (vec![], vec![], through.next()..through.next());
    let task = task.unwrap_or(Task::Rewind { late, again, searched, fresh, is_quick: false });
    let (unsure, gaps, told, trails) = Default::default();
    let review =
        Review { through, unsure, gaps, near_us: 2000, blur_us: 50_000, told, trails, task };
    history.review(&engine, &review)
}

fn has_an_alarm(found: &[Found]) -> bool {
    found.iter().any(|it| !it.judgement.violations.is_empty())
}

/// `b` sends part of `q`'s subnet to `a` for a while, and `a` reports late that it has sent all of
/// `q`'s neighbourhood to `b`. That loops unless `q` is open.
fn beside_q(is_open: bool) -> Vec<Found> {
    let reports = [
        ("a", port("q", is_open), 0),
        ("b", route("10.3.1.0/25", ACROSS), 200),
        ("b", route("10.3.1.0/25", DELIVER), 300),
        ("a", route("10.3.0.0/23", ACROSS), 100),
    ];
    review(&[("b", route("10.3.0.0/16", DELIVER))], &reports, None)
}

#[test]
fn a_late_finding_does_not_rest_on_a_subnet_that_an_opened_port_lacks() {
    assert!(has_an_alarm(&beside_q(false)));
    assert!(!has_an_alarm(&beside_q(true)), "{:?}", beside_q(true));
}

#[test]
fn nor_does_an_audit_in_place_of_a_rewind() {
    for is_open in [false, true] {
        let reports = [("a", port("q", is_open), 0), ("b", route("10.3.1.0/25", ACROSS), 200)];
        let task = Task::Audit { touched: vec![Position(2)], at: Position(2), as_of_us: 1_200_000 };
        let found = review(&[("a", route("10.3.0.0/23", ACROSS))], &reports, Some(task));
        assert_eq!(has_an_alarm(&found), !is_open, "{found:?}");
    }
}

/// `a` closes a brief loop in `h`'s IPv6 subnet, whose other half `b` reports late. `h` flaps at this time.
/// Says whether that step has an alarm, and whether it is unchecked.
fn beside_a_flap(at_ms: u64) -> Option<(bool, bool)> {
    let mut reports = vec![
        ("a", route("fd01::/80", ACROSS), 300),
        ("a", route("fd01::/80", DELIVER), 400),
        ("a", port("h", false), at_ms),
        ("a", port("h", true), at_ms + 50),
    ];
    reports.sort_by_key(|it| it.2);
    let closing = Position(1 + reports.iter().position(|it| it.2 == 300)? as u64);
    reports.push(("b", route("fd01::1:0:0:0/80", ACROSS), 0));
    reports.push(("b", route("fd01::/80", ACROSS), 250));
    let found = review(&[("b", route("fd01::/64", DELIVER))], &reports, None);
    let own = found.iter().find(|it| it.position == closing)?;
    Some((!own.judgement.violations.is_empty(), own.is_crowded))
}

#[test]
fn a_reopening_puts_only_what_follows_it_in_doubt() {
    assert_eq!(beside_a_flap(100), Some((false, true)));
    assert_eq!(beside_a_flap(500), Some((true, false)));
}
