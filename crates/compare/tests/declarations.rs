//! Which outages a local prefix may hide, worked out by hand. The engine and the checker must both agree.

mod fabric;

use hopcheck_compare::{Case, Features, Turn, Way, compare, compare_seeds};
use hopcheck_model::{Edit, Step, SwitchId};
use serde_json::{Value, json};

use self::fabric::{add, fabric, filter, loaded, out, route, with};

const SERVICE: &str = "10.0.1.0/24";

fn declare(vrf: &str, dst: &str) -> Value {
    json!({"op": "set_local", "id": "link", "vrf": vrf, "dst": dst, "link": true})
}

fn lists_the_null_route(case: &Case) -> bool {
    compare(case).unwrap_or_else(|it| panic!("{it}"));
    let mut engine = loaded(case);
    case.turns.iter().for_each(|it| engine.apply(&it.step));
    engine
        .audit()
        .faults
        .iter()
        .any(|it| it.cause.starts_with("spine0 has a null route") && it.cause.contains("/24"))
}

/// A tenant's packets go to spine0, which discards them, and to spine1. leaf2 declares their address.
fn tenant(of_spine1: impl IntoIterator<Item = Value>) -> Case {
    let (mut case, own) = (fabric(4, 2, 2), |it| with(route(SERVICE, it), "vrf", "vrf1"));
    add(&mut case, "leaf0", [own(json!({"ports": ["spine0", "spine1"]}))]);
    add(&mut case, "spine0", [own(json!("discard"))]);
    add(&mut case, "spine1", of_spine1);
    add(&mut case, "leaf1", [with(route("0.0.0.0/0", out("spine1")), "vrf", "vrf1")]);
    add(&mut case, "leaf2", [declare("vrf1", SERVICE)]);
    case
}

#[test]
fn a_declaration_hides_no_address_that_a_leak_delivers_by_a_route_of_its_own() {
    let leak = with(route("0.0.0.0/0", json!({"lookup": "default"})), "vrf", "vrf1");
    assert!(lists_the_null_route(&tenant([leak.clone()])));
    let delete = |dst| json!({"op": "delete_route", "dst": dst});
    let by_default =
        [leak, delete(SERVICE), delete("10.0.0.0/8"), route("0.0.0.0/0", json!("deliver"))];
    assert!(!lists_the_null_route(&tenant(by_default)));
}

#[test]
fn nor_one_that_a_translation_a_tunnel_or_a_policy_route_names() {
    let nat = json!({"lookup": "default", "set": {"dst": "10.0.3.7"}});
    for action in [nat, json!({"encap": {"dst": "10.0.3.7"}}), json!("deliver")] {
        for (dst, is_listed) in [(SERVICE, true), ("0.0.0.0/0", false)] {
            let routed = with(route(dst, action.clone()), "vrf", "vrf1");
            for rule in [routed, filter("f", 1, json!({"vrf": "vrf1", "dst": dst}), action.clone())]
            {
                assert_eq!(lists_the_null_route(&tenant([rule.clone()])), is_listed, "{rule}");
            }
        }
    }
}

#[test]
fn a_removed_switch_declares_nothing_until_it_is_back() {
    let (mut case, id) = (fabric(3, 2, 1), SwitchId(2));
    add(&mut case, "leaf1", [route("10.1.0.0/16", out("h"))]);
    add(&mut case, "spine1", [route("10.1.0.0/16", out("leaf1"))]);
    add(
        &mut case,
        "spine0",
        [route("10.1.0.0/16", out("leaf1")), route("10.1.7.0/24", json!("discard"))],
    );
    add(&mut case, "leaf2", [declare("default", "10.1.7.0/24")]);
    assert!(!lists_the_null_route(&case));
    let back = Edit::AddSwitch { id, name: "leaf2".into(), transit: true, u_turns: true };
    for (edit, is_listed) in [(Edit::RemoveSwitch(id), true), (back, false)] {
        case.turns
            .push(Turn { way: Way::Judge, step: Step { edits: vec![edit], ..Step::default() } });
        assert_eq!(lists_the_null_route(&case), is_listed);
    }
}

#[test]
fn random_declarations_beside_rewrites_excuse_the_same_losses_in_both_audits() {
    let features = Features { chains: true, local: true, no_intents: true, ..Features::default() };
    let tally = compare_seeds(0..100, features).unwrap_or_else(|it| panic!("{it}"));
    assert!(tally.get("audits: with faults") > 100, "{tally}");
}
