//! Steps and audits that take a careless engine hours, or that its quick searches give up on.

mod patience;

use std::sync::Arc;

use hopcheck_engine::{Diff, Engine, Settings};
use hopcheck_model::{Edit, End, Judgement, Kind, Network, Reason, Scope, Step, VrfId, json};
use hopcheck_oracle::Oracle;
use serde_json::{Value, json};

use self::patience::unless_it_hangs;

fn route(dst: &str, action: Value) -> Value {
    json!({"op": "set_route", "dst": dst, "action": action})
}

fn out(ports: &[&str]) -> Value {
    json!({"ports": ports})
}

fn filter(id: &str, priority: u32, matching: Value, action: Value) -> Value {
    json!({"op": "set_filter", "id": id, "priority": priority, "match": matching, "action": action})
}

fn step_of(network: &Network, line: Value) -> Step {
    json::parse_proposal(network, line.to_string().as_bytes()).unwrap().into()
}

fn step(engine: &Engine, switch: &str, ops: Vec<Value>) -> Step {
    step_of(engine.network(), json!({"switch": switch, "ops": ops}))
}

fn loaded(network: Value, scope: Scope, base: Vec<(String, Vec<Value>)>) -> Engine {
    let network = json::parse_network(network.to_string().as_bytes()).unwrap();
    let mut engine = Engine::new(Arc::new(network), scope);
    for (switch, ops) in base {
        let line = step(&engine, &switch, ops).changes.remove(0);
        engine.load(line.switch, &line.ops);
    }
    engine.finish_load();
    engine
}

/// `a` sends everything to `b`, which delivers it.
fn pair(scope: Scope) -> Engine {
    let network = json!({"switches": [{"name": "a"}, {"name": "b"}],
        "links": [["a", "p", "b", "p"], ["a", "q", "b", "q"]]});
    let base = [("a", out(&["p"])), ("b", json!("deliver"))];
    loaded(network, scope, base.map(|(at, to)| (at.into(), vec![route("0.0.0.0/0", to)])).into())
}

/// `leaf0` sends everything into a tunnel to any of the other leaves.
fn overlay(ends: usize) -> Engine {
    let end = |leaf| format!("10.255.0.{leaf}");
    let mut switches = vec![json!({"name": "spine", "transit": true})];
    let (mut links, mut base) = (Vec::new(), Vec::new());
    let tunnel: Vec<_> = (1..=ends).map(|it| json!({"type": "vxlan", "dst": end(it)})).collect();
    for leaf in 0..=ends {
        let name = format!("leaf{leaf}");
        switches.push(json!({"name": name}));
        links.push(json!([name, "up", "spine", name]));
        let own = if leaf == 0 { json!({"encap": tunnel}) } else { json!("deliver") };
        let underlay = route("10.255.0.0/24", out(&["up"]));
        base.push(("spine".into(), vec![route(&end(leaf), out(&[&name]))]));
        base.push((
            name,
            vec![route(&end(leaf), json!("decap")), underlay, route("0.0.0.0/0", own)],
        ));
    }
    base.push(("spine".into(), vec![route("10.255.0.0/24", json!("deny"))]));
    loaded(json!({"switches": switches, "links": links}), Scope::everything(), base)
}

fn withdraw_underlay(engine: &mut Engine) -> Judgement {
    engine.judge(&step(
        engine,
        "leaf0",
        vec![json!({"op": "delete_route", "dst": "10.255.0.0/24"})],
    ))
}

#[test]
fn a_tunnel_with_few_ends_that_is_routed_into_itself_loops() {
    let judgement = withdraw_underlay(&mut overlay(6));
    assert_eq!((judgement.kinds(), judgement.doubt), (vec![Kind::Loop], None));
}

#[test]
fn with_many_ends_it_is_too_complex_and_its_loop_is_still_shown() {
    unless_it_hangs(|| {
        let mut engine = overlay(200);
        let judgement = withdraw_underlay(&mut engine);
        assert_eq!(judgement.doubt, Some(Reason::TooComplex));
        assert!(judgement.violations.is_empty(), "nothing is known to be new");
        assert_eq!(Vec::from_iter(judgement.suspected.iter().map(|it| it.kind)), [Kind::Loop]);

        let audit = engine.audit();
        assert!(!audit.too_complex.is_empty());
        assert!(audit.faults.iter().any(|it| it.witness.kind == Kind::Loop), "{audit:?}");

        engine.judge(&step(&engine, "leaf0", vec![route("10.255.0.0/24", out(&["up"]))]));
        let harmless = step(&engine, "leaf0", vec![route("192.0.2.0/24", json!("deliver"))]);
        assert_eq!(engine.judge(&harmless), Judgement::default());
        assert_eq!(engine.audit(), Default::default());
    });
}

#[test]
fn so_it_is_when_many_gateways_behind_ecmp_have_one_end_each() {
    unless_it_hangs(|| {
        let gateways = Vec::from_iter((0..250).map(|it| format!("gw{it}")));
        let mut switches = vec![json!({"name": "spine", "transit": true})];
        switches.extend(gateways.iter().map(|name| json!({"name": name})));
        let links = Vec::from_iter(gateways.iter().map(|it| json!([it, "up", "spine", it])));
        let mut base = Vec::from_iter(gateways.iter().enumerate().map(|(number, name)| {
            let outer =
                json!({"type": "vxlan", "src": format!("10.254.0.{number}"), "dst": "10.255.0.1"});
            (name.clone(), vec![route("0.0.0.0/0", json!({"encap": outer, "ports": ["up"]}))])
        }));
        let spine = vec![
            route("0.0.0.0/0", json!({"ports": gateways})),
            route("10.255.0.1", json!("deliver")),
        ];
        base.push(("spine".into(), spine));
        let mut engine = loaded(
            json!({"switches": switches, "links": links}),
            Scope::everything(),
            base.clone(),
        );
        let withdrawal =
            step(&engine, "spine", vec![json!({"op": "delete_route", "dst": "10.255.0.1"})]);
        assert_eq!(engine.judge(&withdrawal).doubt, Some(Reason::TooComplex));
        let audit = engine.audit();
        assert!(!audit.too_complex.is_empty());
        assert!(audit.faults.iter().any(|it| it.witness.kind == Kind::Loop), "{audit:?}");

        let (network, mut oracle) = (engine.network(), Oracle::new(engine.network().clone()));
        base.into_iter().for_each(|(switch, ops)| oracle.apply(&step(&engine, &switch, ops)));
        oracle.apply(&withdrawal);
        let header = json::parse_header(network, br#"{"dst": "192.0.2.1"}"#).unwrap();
        let (trace, _) = oracle.trace(&header, (network.switch_id("gw0").unwrap(), None), 1);
        assert_eq!((trace.too_complex, trace.paths[0].end), (true, End::Loop));
    });
}

#[test]
fn a_change_may_expect_a_fault_for_each_of_its_routes() {
    unless_it_hangs(|| {
        let mut engine = pair(Scope::everything());
        let hosts =
            Vec::from_iter((0..100_000).map(|it| format!("{}", std::net::Ipv4Addr::from(it << 4))));
        let ops = Vec::from_iter(hosts.iter().map(|dst| route(dst, json!("discard"))));
        let expect = |dst: &String| json!({"kind": "black_hole", "match": {"dst": dst}});
        for (unexpected, expected) in [(false, &hosts[..]), (true, &hosts[..hosts.len() - 1])] {
            let expect = Vec::from_iter(expected.iter().map(expect));
            let step =
                step_of(engine.network(), json!({"switch": "b", "ops": ops, "expect": expect}));
            let (inverse, judgement) = (engine.inverse(&step), engine.judge(&step));
            assert_eq!(judgement.kinds(), [Kind::BlackHole]);
            assert_eq!((judgement.unexpected, judgement.doubt), (unexpected, None));
            engine.apply(&inverse);
        }
    });
}

#[test]
fn a_full_table_is_judged_under_a_spread_intent() {
    unless_it_hangs(|| {
        let mut engine = pair(Scope::everything());
        let intent = json!({"id": "wide", "must": "spread", "ports": 2, "from": [{"switch": "a"}]});
        let intent = json::parse_intent(engine.network(), intent.to_string().as_bytes()).unwrap();
        engine.apply(&Step { intents: Some([intent].into()), ..Step::default() });
        let prefix = |it: u32| format!("{}/24", std::net::Ipv4Addr::from(it << 9));
        let table = (0..400_000).map(|it| route(&prefix(it), out(&["p", "q"])));
        assert_eq!(engine.judge(&step(&engine, "a", table.collect())), Judgement::default());
        let narrowed = step(&engine, "a", vec![route(&prefix(7), out(&["q"]))]);
        assert_eq!(engine.judge(&narrowed).kinds(), [Kind::Intent]);
    });
}

#[test]
fn an_audit_finds_a_loop_beside_lists_that_its_survey_gives_up_on() {
    let mut switches = Vec::from(
        ["leaf1", "leaf2", "leaf3"].map(|name| json!({"name": name, "edge_ports": ["h"]})),
    );
    let mut links =
        vec![json!(["leaf3", "s", "scrubber", "l"]), json!(["leaf3", "up", "leaf2", "l"])];
    let to = |ports: &[&str]| route("10.2.0.0/24", out(ports));
    let deny = |matching| filter("acl", 1, matching, json!("deny"));
    let (mut base, mut uplinks) = (Vec::new(), Vec::new());
    for plane in 10..34 {
        let [a, b, up] = ["a", "b", "u"].map(|tier| format!("{tier}{plane}"));
        switches.extend([&a, &b].map(|name| json!({"name": name, "transit": true})));
        links.extend([
            json!(["leaf1", up, a, "in"]),
            json!([a, "out", b, "in"]),
            json!([b, "out", "leaf2", up]),
        ]);
        base.push((a, vec![to(&["out"]), deny(json!({"dport": [plane / 33, plane]}))]));
        base.push((b, vec![to(&["out"]), deny(json!({"proto": 6, "dport": 8000 + plane}))]));
        uplinks.push(up);
    }
    switches[3..].sort_by_key(|it| it["name"].to_string());
    switches.push(json!({"name": "scrubber", "transit": true}));
    switches[2..].rotate_left(1);
    let dns =
        filter("dns", 1, json!({"proto": 17, "dport": 53, "dst": "10.2.0.0/24"}), out(&["s"]));
    base.extend([
        ("leaf1".into(), vec![route("10.2.0.0/24", json!({"ports": uplinks}))]),
        ("leaf2".into(), vec![to(&["h"])]),
        ("leaf3".into(), vec![to(&["up"]), dns]),
        ("scrubber".into(), vec![to(&["l"])]),
    ]);
    let audit =
        loaded(json!({"switches": switches, "links": links}), Scope::everything(), base).audit();
    assert_eq!(audit.too_complex, [""; 0]);
    assert_eq!(audit.faults.iter().filter(|it| it.witness.kind == Kind::Loop).count(), 1);
}

#[test]
fn a_diff_names_the_smallest_prefix_that_holds_all_that_is_lost() {
    let mut engine = pair(Scope::everything());
    let gateway = filter("gateway", 2, json!({"dst": "10.1.2.1"}), json!("permit"));
    engine.apply(&step(&engine, "b", vec![gateway]));
    let rack =
        step(&engine, "b", vec![filter("rack", 1, json!({"dst": "10.1.2.0/24"}), json!("deny"))]);
    let mut diff = Diff::default();
    engine.diff(&rack, &Scope::everything(), &mut diff);
    let shifts = Vec::from_iter(diff.into_shifts().into_iter().map(|it| (it.addresses, it.partly)));
    assert_eq!(shifts, [(vec!["10.1.2.0/24".to_owned()], true)]);
}

#[test]
fn a_diff_lists_narrow_changes_however_much_a_broad_one_shifts() {
    let mut engine = pair(Scope::everything());
    let host = |it: u32| route(&format!("10.0.{}.{}", it / 256, it % 256), out(&["q"]));
    let routes = (0..20_000).map(host).chain([route("fd00::/8", json!("deliver"))]);
    engine.apply(&step(&engine, "a", routes.collect()));
    let ops = vec![
        filter("ssh", 1, json!({"dst": "10.0.0.0/8", "dport": 22}), json!("deny")),
        filter("last", 1, json!({"dst": "10.0.78.0"}), json!("deny")),
        route("fd00::/8", json!("deny")),
    ];
    let mut diff = Diff::default();
    engine.diff(&step(&engine, "a", ops), &Scope::everything(), &mut diff);
    assert_eq!(diff.into_shifts()[0].addresses[..2], ["10.0.78.0/32", "fd00::/8"]);
}

/// Each address of the chain is a class, and its packets go through all the rest.
#[test]
fn a_long_chain_of_translations_is_too_complex_and_an_audit_shows_its_loop() {
    unless_it_hangs(|| {
        const LENGTH: u32 = 5_000;
        let address =
            |it: u32| std::net::Ipv4Addr::from_bits(0x0a00_0000 + it % LENGTH).to_string();
        let link = |it| route(&address(it), json!({"set": {"dst": address(it + 1)}}));
        let settings = Settings { step_work: 5_000_000, ..Settings::default() };
        let network = pair(Scope::everything()).network().clone();
        let mut engine = Engine::with_settings(network, Scope::everything(), settings);
        engine.finish_load();
        engine.apply(&step(&engine, "a", vec![route("0.0.0.0/0", json!("deliver"))]));
        let chain = step(&engine, "a", (1..LENGTH).map(link).collect());
        assert_eq!(engine.judge(&chain).doubt, Some(Reason::TooComplex));
        let closed = engine.judge(&step(&engine, "a", vec![link(0)]));
        assert!(!closed.is_safe());

        engine.apply(&step(&engine, "a", vec![route("::/0", out(&["unplugged"]))]));
        let audit = engine.audit();
        assert_eq!(audit.too_complex, ["0.0.0.0/0 in default"]);
        let kinds = Vec::from_iter(audit.faults.iter().map(|it| it.witness.kind));
        assert!(kinds.contains(&Kind::Loop) && kinds.contains(&Kind::BlackHole), "{kinds:?}");
        let harmless = step(&engine, "a", vec![route("192.0.2.0/24", json!("deliver"))]);
        assert_eq!(engine.judge(&harmless), Judgement::default());
    });
}

#[test]
fn an_edit_that_adds_many_vrfs_is_judged() {
    unless_it_hangs(|| {
        let mut engine = pair(Scope::everything());
        let add = |id| Edit::AddVrf { id: VrfId(id), name: format!("v{id}").into() };
        let step = Step { edits: (1..=100_000).map(add).collect(), ..Step::default() };
        assert_eq!(engine.judge(&step), Judgement::default());
    });
}
