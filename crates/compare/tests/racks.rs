//! Racks with ACLs of their own leave no marks where there is no fault.

mod fabric;

use std::sync::Arc;

use hopcheck_compare::Case;
use hopcheck_model::{Edit, Name};
use serde_json::{Value, json};

use self::fabric::{add, change, fabric, filter, loaded, out, route, subnet, with};

const RACKS: usize = 8;
const UPLINKS: [&str; 2] = ["spine0", "spine1"];

fn on_uplinks(id: &str, priority: usize, matching: Value, action: &str) -> Value {
    with(filter(id, priority, matching, json!(action)), "ports", UPLINKS)
}

fn marks(case: &Case) -> usize {
    loaded(case).proof_size().0
}

/// The marks of the fabric itself: its null routes.
fn bare_marks() -> usize {
    marks(&fabric(RACKS, 2, 1))
}

#[test]
fn racks_that_look_alike_are_edited_one_by_one() {
    let mut case = fabric(RACKS, 2, 1);
    let deny = |it| on_uplinks(&format!("block{it}"), 9, json!({"src": subnet(it)}), "deny");
    (0..RACKS).for_each(|it| add(&mut case, &format!("leaf{it}"), (0..20).map(deny)));
    let mut engine = loaded(&case);
    for rack in 0..RACKS {
        let step = change(&case, &format!("leaf{rack}"), [deny(20 + rack)]).into();
        assert!(engine.judge(&step).is_safe());
    }
    assert_eq!(engine.proof_size().0, bare_marks());
}

#[test]
fn a_short_acl_that_names_its_own_rack_has_no_mark() {
    let mut case = fabric(RACKS, 2, 1);
    for (rack, (stage, field)) in
        (0..RACKS).flat_map(|it| [(it, ("in", "dst")), (it, ("out", "src"))])
    {
        let own = json!({field: format!("10.0.{rack}.0/24")});
        // Each uplink has its own copy.
        for port in UPLINKS {
            let acl = [("own", 9, own.clone(), "permit"), ("rest", 1, json!({}), "deny")];
            let acl = acl.map(|(id, priority, matching, action)| {
                let op = filter(&format!("{id}-{stage}-{port}"), priority, matching, json!(action));
                with(with(op, "ports", [port]), "stage", stage)
            });
            add(&mut case, &format!("leaf{rack}"), acl);
        }
    }
    assert_eq!(marks(&case), bare_marks());
}

#[test]
fn a_null_route_keeps_its_racks_zone_out_of_the_colours_upstream() {
    let mut case = fabric(RACKS, 2, 1);
    for (leaf, port) in [("leaf0", 22), ("leaf1", 23)] {
        let permit = on_uplinks("own", 9, json!({"proto": 6, "dport": port}), "permit");
        add(&mut case, leaf, [permit, on_uplinks("rest", 1, json!({}), "deny")]);
        add(&mut case, leaf, [route("10.1.0.0/24", json!("discard"))]);
    }
    for spine in UPLINKS {
        add(&mut case, spine, [route("10.1.0.0/24", json!({"ports": ["leaf0", "leaf1"]}))]);
    }
    assert_eq!(loaded(&case).proof_size(), (bare_marks() + 2, 0));
}

fn guarded(case: &mut Case, rack: usize) {
    let own = on_uplinks("own", 9, json!({"dst": format!("10.0.{rack}.0/24")}), "permit");
    add(case, &format!("leaf{rack}"), [own, on_uplinks("rest", 1, json!({}), "deny")]);
}

#[test]
fn a_link_between_two_racks_needs_no_acl() {
    let mut case = fabric(RACKS, 2, 1);
    let ends =
        ["leaf0", "leaf1"].map(|it| (case.network.switch_id(it).unwrap(), Name::from("peer")));
    Arc::make_mut(&mut case.network).apply(&Edit::AddLink(ends)).unwrap();
    (0..RACKS).for_each(|rack| guarded(&mut case, rack));
    assert_eq!(marks(&case), bare_marks());
}

#[test]
fn a_rack_that_relays_by_mistake_has_no_mark_for_its_final_deny() {
    let mut case = fabric(RACKS, 2, 1);
    add(&mut case, "spine0", [route("10.9.0.0/24", out("leaf0"))]);
    (0..RACKS).for_each(|rack| guarded(&mut case, rack));
    let edit = on_uplinks("web", 10, json!({"dst": "10.0.1.0/24", "dport": 80}), "deny");
    let step = change(&case, "leaf1", [edit]).into();
    assert!(loaded(&case).claims_about(&step).unwrap().unwrap().suspects.is_empty());
}

#[test]
fn exits_that_differ_only_below_a_permit_have_no_mark() {
    let mut case = fabric(RACKS, 2, 1);
    let anycast = || (0..100).map(|it| format!("10.1.{it}.0/24"));
    for (rack, port) in [("leaf0", 22), ("leaf1", 23)] {
        add(&mut case, rack, anycast().map(|it| route(&it, out("h"))));
        let acl = [
            filter("anycast", 9, json!({"dst": "10.1.0.0/16"}), json!("permit")),
            filter("own", 1, json!({"proto": 6, "dport": port}), json!("deny")),
        ];
        add(&mut case, rack, acl.map(|it| with(with(it, "ports", ["h"]), "stage", "out")));
    }
    for spine in UPLINKS {
        add(&mut case, spine, anycast().map(|it| route(&it, json!({"ports": ["leaf0", "leaf1"]}))));
    }
    assert_eq!(marks(&case), bare_marks());
}
