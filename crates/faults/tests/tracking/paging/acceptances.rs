//! What 0.8.0 had accepted goes on as excuses, and ends as it would have.

use std::collections::BTreeSet;

use hopcheck_faults::sweep::{Debts, Sweep};
use hopcheck_model::{Kind, Match, Prefix, VrfId};
use serde_json::{Value, json};

use super::fabric::{AGGREGATE, Fabric, RACKS, SPINES, expect, via};
use super::world::{World, port, route, unroute};

struct Upgraded {
    world: World,
    debts: Debts,
}

impl Upgraded {
    /// That release has swept all steps so far, and stored these fields.
    fn new(world: World, mut stored: Value) -> Self {
        (stored["load"], stored["is_exact"]) = (json!(1), json!(true));
        stored["swept"] = json!(world.ledger().head().stored);
        Self { world, debts: serde_json::from_str(&stored.to_string()).unwrap() }
    }

    /// The root causes that page after a sweep.
    fn causes(&mut self) -> Vec<String> {
        let ledger = self.world.ledger();
        let swept =
            Sweep::new(&ledger, self.debts.clone(), 1).unwrap().run_on(&ledger, &[]).unwrap();
        self.debts = swept.debts;
        Vec::from_iter(BTreeSet::from_iter(swept.standing.into_iter().map(|it| it.cause)))
    }
}

fn accepted(cause: &str, dst: &str) -> Value {
    let within = [(VrfId(0), dst.parse::<Prefix>().unwrap())];
    json!({"cause": cause, "headers": {"matching": Match::ANY, "within": within}})
}

const NONE: [&str; 0] = [];
const NULL_ROUTE: &str = "spine1 has a null route for 10.1.1.0/24 in default";

#[test]
fn each_sort_of_cause_stays_silent_for_its_own_destinations() {
    let mut world = Fabric::new().scene().world;
    world.declare(
        &json!({"id": "web", "must": "reach", "match": {"vrf": "default", "dst": RACKS[0]}}),
    );
    world.submit("spine1", vec![route(RACKS[0], "discard".into()), route(RACKS[1], "deny".into())]);
    world.submit("spine2", vec![via(RACKS[2], &["d2"])]);
    let all = [
        accepted(NULL_ROUTE, RACKS[0]),
        accepted("the intent web is broken", RACKS[0]),
        accepted("spine1 has a route that denies what other paths deliver", RACKS[1]),
        accepted("packets go round leaf2, spine2", RACKS[2]),
    ];
    let mut own = Upgraded::new(world, json!({"accepted": all, "strays": []}));
    assert_eq!(own.causes(), NONE);
    own.world.submit("spine1", vec![route(RACKS[2], "deny".into())]);
    assert_eq!(own.causes(), ["packets go round leaf2, spine2"], "it now cuts entries off");
}

#[test]
fn a_route_that_goes_behind_a_shut_link_before_or_after_the_upgrade_pages_once_that_is_back() {
    for goes_before in [true, false] {
        let mut world = Fabric::new().scene().world;
        world.submit("spine1", port("d1", false));
        let mut stored = accepted("spine1 has no live port", RACKS[0]);
        stored["shut"] = json!([["spine1", "d1"]]);
        if goes_before {
            world.submit("spine1", vec![unroute(RACKS[0])]);
            (stored["cause"], stored["shut"]) =
                (json!("spine1 has no route"), json!([["spine1", "d1"], ["spine1", "d1"]]));
        }
        let mut own = Upgraded::new(world, json!({"accepted": [stored]}));
        assert_eq!(own.causes(), NONE);
        own.world.submit("spine1", vec![unroute(RACKS[0])]);
        assert_eq!(own.causes(), NONE);
        own.world.submit("spine1", port("d1", true));
        assert_eq!(own.causes(), ["spine1 has no route"]);
    }
}

#[test]
fn so_does_one_that_goes_while_its_prefix_is_down() {
    let mut world = Fabric::new().scene().world;
    world.submit("leaf1", port("h1", false));
    world.submit("spine1", vec![unroute(RACKS[0])]);
    let heir = accepted("spine1 has no route", RACKS[0]);
    let all = [accepted("leaf1 has no live port", RACKS[0]), heir.clone()];
    let mut own = Upgraded::new(world, json!({"accepted": all, "provisional": [heir]}));
    assert_eq!(own.causes(), NONE);
    own.world.submit("spine2", vec![unroute(RACKS[0])]);
    assert_eq!(own.causes(), NONE);
    own.world.submit("leaf1", port("h1", true));
    assert_eq!(own.causes(), SPINES.map(|it| format!("{it} has no route")));
}

#[test]
fn so_does_the_route_to_an_edge_port_that_was_shut() {
    let mut world = Fabric::new().scene().world;
    world.submit("leaf1", port("h1", false));
    let stored = accepted("leaf1 has no live port", RACKS[0]);
    let mut own = Upgraded::new(world, json!({"accepted": [stored]}));
    own.world.submit("leaf1", vec![unroute(RACKS[0])]);
    assert_eq!(own.causes(), NONE);
    own.world.submit("leaf1", port("h1", true));
    assert_eq!(own.causes(), ["leaf1 has no route"]);
}

#[test]
fn one_that_a_mistake_overlaps_pages_until_that_is_mended() {
    for field in ["suspended", "lapsed"] {
        let mut world = Fabric::new().and("leaf3", via(RACKS[0], &["up2"])).scene().world;
        let null = vec![route(RACKS[0], "discard".into())];
        world.submit_with("spine1", null, Some(expect(Kind::BlackHole, AGGREGATE)));
        let mut stored = accepted(NULL_ROUTE, RACKS[0]);
        (stored["since"], stored["edits"]) = (json!(world.ledger().head().stored), json!([]));
        world.submit("leaf3", vec![via(RACKS[0], &["up1"])]);
        let mut own = Upgraded::new(world, json!({field: [stored]}));
        assert_eq!(own.causes(), [NULL_ROUTE], "{field}");
        own.world.submit("leaf3", vec![via(RACKS[0], &["up2"])]);
        assert_eq!(own.causes(), NONE, "{field}");
    }
}
