//! Many rules of two sorts at once, whose product no work and no count of marks may grow with.

mod fabric;
mod patience;

use hopcheck_compare::Case;
use hopcheck_engine::Hits;
use hopcheck_model::{Expect, Interval, Kind, Match, Step, json};
use serde_json::{Value, json};

use self::fabric::{
    add, change, fabric, fabric_with_ports, filter, loaded, out, route, subnet, with,
};
use self::patience::unless_it_hangs;

fn deny(number: usize, priority: usize) -> Value {
    filter(&format!("block{number}"), priority, json!({"src": subnet(number)}), json!("deny"))
}

#[test]
fn policy_routes_are_not_marked_once_for_each_deny() {
    let mut case = fabric(100, 2, 1);
    (0..100).for_each(|it| add(&mut case, &format!("leaf{it}"), (0..50).map(|it| deny(it, 100))));
    let mut engine = loaded(&case);
    let web = |host, action| {
        filter(
            &format!("web{host}"),
            10,
            json!({"dst": format!("10.0.0.{host}"), "dport": 443}),
            action,
        )
    };
    for host in 0..100 {
        assert!(engine.judge(&change(&case, "leaf0", [web(host, out("g"))]).into()).is_safe());
    }
    assert!(engine.proof_size().0 < 110_000, "{:?}", engine.proof_size());
    // The last flow's one mark stands for the denies on its way.
    engine.apply(&change(&case, "spine0", [web(99, json!("deliver"))]).into());
    engine.apply(&change(&case, "spine1", [web(99, out("leaf0")), deny(50, 100)]).into());
    let fork = change(&case, "leaf1", [web(99, out("spine0"))]);
    assert!(engine.judge(&fork.into()).is_safe());
    let fork = change(&case, "leaf1", [web(99, json!({"ports": ["spine0", "spine1"]}))]);
    assert_eq!(engine.judge(&fork.into()).kinds(), [Kind::Inconsistent]);
}

#[test]
fn anycast_exits_are_not_marked_once_for_each_entry_that_differs() {
    let (mut case, leaves) =
        (fabric(100, 2, 1), Vec::from_iter((0..100).map(|it| format!("leaf{it}"))));
    for (number, leaf) in leaves.iter().enumerate().skip(1) {
        let own = (0..20)
            .map(|it| with(with(deny(number * 20 + it, 100), "stage", "out"), "ports", ["h"]));
        add(&mut case, leaf, own.chain([route("10.200.0.1", out("h"))]));
    }
    for spine in ["spine0", "spine1"] {
        add(&mut case, spine, [route("10.200.0.1", out("leaf1"))]);
    }
    let mut engine = loaded(&case);
    assert!(engine.proof_size().0 < 1000, "{:?}", engine.proof_size());
    let step = change(&case, "spine0", [route("10.200.0.1", out("leaf77"))]);
    assert_eq!(engine.judge(&step.into()).kinds(), [Kind::Inconsistent]);
}

#[test]
fn a_resync_of_policy_routes_below_exemptions_is_judged() {
    unless_it_hangs(|| {
        let exempt = |it| {
            filter(&format!("exempt{it}"), 5000 - it, json!({"dst": subnet(it)}), json!("permit"))
        };
        let steer =
            |it| filter(&format!("steer{it}"), 2000 - it, json!({"src": subnet(it)}), out("g"));
        let rules =
            (0..1000).map(exempt).chain((0..1000).map(steer)).chain([route("0.0.0.0/0", out("h"))]);
        let mut case = fabric(1, 1, 1);
        add(&mut case, "leaf0", [json!({"op": "clear"})].into_iter().chain(rules));
        let resync = case.base.last().unwrap().clone();
        assert!(loaded(&case).judge(&resync.into()).is_safe());
    });
}

#[test]
fn a_withdrawn_table_is_judged() {
    unless_it_hangs(|| {
        let mut case = fabric(1, 0, 1);
        for first in (0..400_000).step_by(10_000) {
            add(&mut case, "leaf0", (first..first + 10_000).map(|it| route(&subnet(it), out("h"))));
        }
        let (engine, mut clear) = (loaded(&case), change(&case, "leaf0", [json!({"op": "clear"})]));
        assert_eq!(engine.fork().judge(&clear.clone().into()).kinds(), [Kind::BlackHole]);
        clear.expect.push(Expect { kind: Kind::BlackHole, matching: Match::ANY, intent: None });
        assert!(engine.fork().judge(&clear.into()).is_expected());
    });
}

#[test]
fn a_reordered_blocklist_is_judged() {
    unless_it_hangs(|| {
        let service = |it: usize| {
            let matching =
                json!({"dst": format!("10.0.{}.{}", it % 2, it / 2 % 250), "dport": 1000 + it});
            filter(&format!("service{it}"), 100_000 - it, matching, json!("permit"))
        };
        let mut case = fabric(2, 2, 1);
        add(
            &mut case,
            "spine0",
            (0..3000).map(service).chain((0..10_000).map(|it| deny(it, 50_000 - it))),
        );
        add(&mut case, "spine1", (0..3000).map(service).chain((0..10_000).map(|it| deny(it, it))));
        let reversed = change(&case, "spine0", (0..10_000).map(|it| deny(it, it)));
        assert!(loaded(&case).judge(&reversed.into()).is_safe());
    });
}

#[test]
fn an_expect_for_each_port_covers_them_all() {
    unless_it_hangs(|| {
        let case = fabric(500, 2, 1);
        let (engine, mut step) =
            (loaded(&case), change(&case, "leaf0", [route("10.0.0.0/8", json!("discard"))]));
        let ports = (0..20_000).map(Interval::only).chain([Interval::new(20_000, u16::MAX)]);
        let ports = ports.map(|dport| Match { dport, ..Match::ANY });
        step.expect.extend(ports.map(|matching| Expect {
            kind: Kind::BlackHole,
            matching,
            intent: None,
        }));
        assert!(engine.fork().judge(&step.clone().into()).is_expected());
        step.expect.remove(14_000);
        let judgement = engine.fork().judge(&step.into());
        assert!(judgement.unexpected && judgement.violations[0].header.dport == 14_000);
    });
}

#[test]
fn and_so_do_expects_for_ranges_that_overlap() {
    unless_it_hangs(|| {
        let case = fabric(100, 2, 1);
        let mut step = change(&case, "leaf0", [route("10.0.0.0/8", json!("discard"))]);
        let ports = (0..12_000)
            .map(|it| Interval::new(it * 2, it * 2 + 2))
            .chain([Interval::new(24_000, u16::MAX)]);
        let matches = ports.map(|dport| Match { dport, ..Match::ANY });
        step.expect.extend(matches.map(|matching| Expect {
            kind: Kind::BlackHole,
            matching,
            intent: None,
        }));
        assert!(loaded(&case).judge(&step.into()).is_expected());
    });
}

#[test]
fn a_reroute_under_leaked_tunnels_with_one_end_has_no_suspect() {
    let (mut case, end) = (fabric(2, 2, 3), "9.0.0.1");
    let (under, tenant) =
        (|it| with(it, "vrf", "vrf1"), |it| with(route(&subnet(0), it), "vrf", "vrf2"));
    let uplinks = under(route(end, json!({"ports": ["spine0", "spine1"]})));
    add(
        &mut case,
        "leaf0",
        [
            tenant(json!({"encap": {"dst": end}})),
            route(end, json!({"lookup": "vrf1"})),
            uplinks.clone(),
        ],
    );
    add(&mut case, "leaf1", [under(route(end, json!("decap"))), tenant(out("h"))]);
    add(&mut case, "spine0", [under(route(end, out("leaf1")))]);
    add(&mut case, "spine1", [under(route(end, out("leaf1")))]);
    let step = change(&case, "leaf0", [with(uplinks, "action", out("spine0"))]);
    assert_eq!(loaded(&case).claims_about(&step.into()).unwrap().unwrap().suspects, []);
}

#[test]
fn a_reroute_beside_many_marks_on_a_link_is_judged() {
    unless_it_hangs(|| {
        let mut case = fabric(2, 2, 1);
        let matches = (0..200).flat_map(|it| {
            [json!({"dport": it}), json!({"sport": it}), json!({"src": subnet(it)})]
        });
        let marks = matches.enumerate().map(|(number, matching)| {
            let marking = json!({"set": {"dscp": number % 60}});
            with(filter(&format!("q{number}"), number, matching, marking), "ports", ["leaf0"])
        });
        add(&mut case, "spine0", marks);
        let step = change(&case, "leaf0", [route("10.0.1.0/24", out("spine0"))]);
        let (mut engine, step) = (loaded(&case), step.into());
        let suspects = engine.claims_about(&step).unwrap().unwrap().suspects;
        assert!(
            suspects
                .iter()
                .all(|it| it.matching.dst.is_some_and(|it| it.enclosing().length() == 24))
        );
        assert!(engine.judge(&step).is_safe());
    });
}

/// leaf1 denies its rack, but for permits of nested ports if those are above that deny. spine0 discards it.
fn with_nested_permits(priority_of_the_deny: usize) -> Case {
    let (mut case, rack) = (fabric(3, 2, 1), "10.0.1.0/24");
    let permit = |it| {
        filter(&format!("p{it}"), it, json!({"dst": rack, "dport": [it, 65535]}), json!("permit"))
    };
    let shut = filter("shut", priority_of_the_deny, json!({"dst": rack}), json!("deny"));
    add(
        &mut case,
        "leaf1",
        (1..=12_000).map(permit).chain([shut]).map(|it| with(it, "stage", "out")),
    );
    add(&mut case, "spine0", [route(rack, json!("discard"))]);
    case
}

#[test]
fn nested_permits_are_audited() {
    unless_it_hangs(|| {
        for (priority, faults) in [(20_000, 0), (11_990, 1), (0, 1)] {
            let audit = loaded(&with_nested_permits(priority)).audit();
            assert_eq!((audit.faults.len(), audit.too_complex.len()), (faults, 0), "{priority}");
        }
    });
}

/// The deny is in another list than the permits, so each of them is an exception of the one around it.
#[test]
fn a_search_that_would_nest_too_deeply_leaves_its_class_to_the_walk() {
    unless_it_hangs(|| {
        let mut case = with_nested_permits(0);
        let shut = filter("port", 20_000, json!({"dst": "10.0.1.0/24"}), json!("deny"));
        add(&mut case, "leaf1", [with(with(shut, "stage", "out"), "ports", ["h"])]);
        let mut engine = loaded(&case);
        let audit = engine.audit();
        assert!(audit.faults.is_empty() && audit.too_complex.is_empty());
        let step = change(&case, "spine1", [route("10.0.1.0/24", json!("discard"))]);
        assert!(engine.judge(&step.into()).is_safe());
    });
}

#[test]
fn intents_for_all_of_many_vrfs_are_set() {
    unless_it_hangs(|| {
        let case = fabric(2000, 2, 4000);
        let intent = |it| {
            let line = json!({"id": format!("i{it}"), "must": "not_reach", "match": {"dport": 23},
                "from": [{"switch": format!("leaf{it}")}], "to": [{"switch": "spine*"}]});
            json::parse_held_intent(&case.network, line.to_string().as_bytes()).unwrap()
        };
        let mut engine = loaded(&case);
        engine.apply(&Step { intents: Some((0..1000).map(intent).collect()), ..Step::default() });
        assert!(
            engine.judge(&change(&case, "leaf0", [route("10.0.0.7", out("h"))]).into()).is_safe()
        );
        engine.apply(
            &change(&case, "spine0", [with(route("0.0.0.0/0", json!("deliver")), "vrf", "vrf9")])
                .into(),
        );
        let step = change(&case, "leaf5", [with(route("0.0.0.0/0", out("spine0")), "vrf", "vrf9")]);
        assert_eq!(engine.judge(&step.into()).kinds(), [Kind::Intent]);
    });
}

#[test]
fn a_long_blocklist_is_judged() {
    unless_it_hangs(|| {
        let case = fabric(8, 4, 1);
        let list = change(&case, "leaf0", (0..100_000).map(|it| deny(7 * it, it)));
        assert!(loaded(&case).judge(&list.into()).is_safe());
    });
}

#[test]
fn so_are_new_subscribers_among_many_ports_with_source_guards() {
    unless_it_hangs(|| {
        const PORTS: usize = 40_000;
        let mut case = fabric_with_ports(2, 2, 1, PORTS);
        let subscriber = |it: usize| {
            let (port, host) = (format!("p{it}"), format!("10.9.{}.{}", it / 256, it % 256));
            let own = filter(&format!("own{it}"), 2, json!({"src": host}), json!("permit"));
            let forged = filter(&format!("forged{it}"), 1, json!({}), json!("deny"));
            [
                route(&host, out(&port)),
                with(own, "ports", [&*port]),
                with(forged, "ports", [&*port]),
            ]
        };
        for spine in ["spine0", "spine1"] {
            add(&mut case, spine, [route("10.9.0.0/16", out("leaf0"))]);
        }
        add(&mut case, "leaf0", [route("10.9.0.0/16", out("h"))]);
        add(&mut case, "leaf0", (0..PORTS - 20).flat_map(subscriber));
        let mut engine = loaded(&case);
        for it in PORTS - 20..PORTS {
            assert!(engine.judge(&change(&case, "leaf0", subscriber(it)).into()).is_safe());
        }
    });
}

#[test]
fn no_suspect_of_a_blocklist_reads_the_whole_list() {
    for count in [500, 5_000] {
        let case = fabric(8, 4, 1);
        let mut engine = loaded(&case);
        let list = change(&case, "leaf0", (0..count).map(|it| deny(7 * it, it)));
        assert!(engine.judge(&list.into()).is_safe());
        let Hits { swept_blocks, swept_edits, .. } = engine.hits();
        assert!(swept_blocks > 100 && swept_edits < 10 * swept_blocks, "{:?}", engine.hits());
    }
}

#[test]
fn an_intent_for_each_rack_takes_work_in_proportion_to_the_racks() {
    for leaves in [100, 1000] {
        let case = fabric(leaves, 2, 1);
        let intent = |it| {
            let line = json!({"id": format!("i{it}"), "must": "not_reach", "match": {"dport": 23},
                "from": [{"switch": format!("leaf{it}")}], "to": [{"switch": "spine*"}]});
            json::parse_held_intent(&case.network, line.to_string().as_bytes()).unwrap()
        };
        let mut engine = loaded(&case);
        engine.apply(&Step { intents: Some((0..leaves).map(intent).collect()), ..Step::default() });
        let hops = engine.hits().intent_range_hops as usize;
        assert!((leaves..20 * leaves).contains(&hops), "{hops} for {leaves}");
        let step = change(&case, "spine1", [route("10.0.7.7", json!("deliver"))]);
        assert_eq!(engine.judge(&step.into()).kinds(), [Kind::Intent]);
    }
}
