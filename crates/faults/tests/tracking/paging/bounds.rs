//! Headers that take too many disjoint matches are kept as one with exceptions. Each scene is run on
//! both sides of that bound.

use serde_json::{Value, json};

use super::many::{ALL, subnets, with_subnets};
use super::overlaps::{filter, unfilter};
use super::world::route;

/// So many filters for single source ports, and as many for destination ports. The headers that none
/// of them picks take `(count + 1)²` matches.
fn grid(dst: &str, count: u16, action: Value) -> Vec<Value> {
    let picked = |field: &str, number: u16| {
        let matching = json!({"dst": dst, field: 101 + 2 * number});
        filter(&format!("{field}-{number}"), matching, action.clone())
    };
    (0..count).flat_map(|it| [picked("sport", it), picked("dport", it)]).collect()
}

fn expect_beside_a_grid(count: u16, dst: &str) {
    let mut scene = with_subnets(&subnets(40));
    scene.world.submit("tor1", grid(dst, count, json!({"ports": ["up1"]})));
    assert_eq!(scene.settle(), 1);
    let moved = vec![route(dst, json!({"ports": ["up1"]}))];
    scene.world.submit_expecting("tor1", moved, json!({"dst": dst}));
    assert_ne!(scene.settle(), 0, "the older ones weren't expected");
    let mut mended = grid(dst, count, json!({"ports": ["up2"]}));
    let last = mended.split_off(mended.len() - 1);
    scene.world.submit("tor1", mended);
    scene.leader.fail_over();
    assert_ne!(scene.settle(), 0, "one of them is left");
    scene.world.submit("tor1", last);
    assert_eq!(scene.settle(), 0, "a needless page");
    scene.world.submit("tor1", vec![unfilter("sport-7")]);
    assert_ne!(scene.settle(), 0, "one of them is back");
    assert!(!scene.leader.is_unchecked);
}

#[test]
fn an_expected_fault_of_hundreds_of_matches_is_silent() {
    expect_beside_a_grid(30, &subnets(1)[0]);
}

#[test]
fn so_is_one_that_needs_exceptions() {
    expect_beside_a_grid(65, &subnets(1)[0]);
    expect_beside_a_grid(65, ALL);
}

fn deny_beside_a_grid(count: u16) {
    let subnets = subnets(1);
    let (mut scene, dst) = (with_subnets(&subnets), &subnets[0]);
    scene.world.submit("tor2", grid(dst, count, "deny".into()));
    scene.world.submit("tor1", grid(dst, count, "discard".into()));
    assert_eq!(scene.settle(), 0);
    let dead = filter("dead", json!({"dst": dst, "dport": 80}), json!({"ports": []}));
    scene.world.submit("tor1", vec![dead]);
    scene.world.submit("tor2", vec![filter("all", json!({"dst": ALL}), "deny".into())]);
    assert_ne!(scene.settle(), 0, "port 80 is lost");
    scene.world.submit("tor1", vec![unfilter("dead")]);
    scene.leader.fail_over();
    assert_eq!(scene.settle(), 0, "a needless page");
}

#[test]
fn what_was_never_delivered_is_silent_under_a_new_deny_of_hundreds_of_matches() {
    deny_beside_a_grid(30);
}

#[test]
fn so_it_is_under_one_that_needs_exceptions() {
    deny_beside_a_grid(65);
}
