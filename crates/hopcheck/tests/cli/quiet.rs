//! A healthy network audits clean, and a broken one doesn't.

use crate::harness::{Run, base, change, fabric, route, shared};
use hopcheck_needs::needs;
use serde_json::{Value, json};

const FILES: [&str; 5] = ["--json", "--network", "network.json", "--base", "base.jsonl"];

fn run(dir: &tempfile::TempDir, command: &str, args: &[&str], stdin: &str) -> Run {
    Run::new(dir.path(), &[&[command], &FILES[..], args].concat(), stdin)
}

#[needs("../shared/real/frr-lab")]
#[test]
fn an_imported_fabric_audits_clean_with_a_redundant_link_up_or_shut() {
    let lab = shared("real/frr-lab");
    let import = |snapshots: &[&str]| {
        let (out, dirs) = (tempfile::tempdir().unwrap(), snapshots.iter().map(|it| lab.join(it)));
        let dirs: Vec<String> = dirs.map(|dir| dir.display().to_string()).collect();
        let args = ["import", "--out", ".", "linux"].into_iter();
        Run::new(out.path(), &Vec::from_iter(args.chain(dirs.iter().map(String::as_str))), "")
            .exits(0);
        out
    };
    let out = import(&["healthy", "link-down"]);
    for scratch in [&[][..], &["--from-scratch"]] {
        run(&out, "audit", scratch, "").exits(0);
        run(&out, "audit", &[scratch, &["changes.jsonl"]].concat(), "").exits(0);
        // A rack's subnet, and a loopback that every switch had a route to.
        for dst in ["10.1.2.0/24", "10.0.0.12/32"] {
            let loss = change("leaf1", 1, &[json!({"op": "delete_route", "dst": dst})]);
            run(&out, "audit", &[scratch, &["-"]].concat(), &loss).exits(1);
        }
    }
    // One spine has no route to the other's loopback, but the leaves had.
    let loss = change("leaf1", 1, &[json!({"op": "delete_route", "dst": "10.0.0.2"})]);
    run(&out, "check", &["-"], &loss).exits(1);
    let shut = run(&out, "check", &["changes.jsonl"], "").json();
    let alarms = shut.iter().filter(|it| it["result"] != "safe" && it["expected"] != true);
    let starts = alarms.map(|it| &it["violations"][0]["paths"][0]["hops"][0]["switch"]);
    assert!(starts.clone().all(|it| it != "spine1"), "{shut:?}");
    run(&import(&["static-loop"]), "audit", &[], "").exits(1);
}

#[test]
fn a_local_prefix_needs_no_route_but_can_still_loop_or_end_dead() {
    let own = |dst, link| {
        let deliver = json!({"op": "set_route", "dst": dst, "action": "deliver"});
        change(
            "tor1",
            0,
            &[deliver, json!({"op": "set_local", "id": dst, "dst": dst, "link": link})],
        )
    };
    let dir = fabric();
    let lines = base() + &own("10.0.0.1", false) + &own("10.2.0.0/31", true);
    std::fs::write(dir.path().join("base.jsonl"), lines).unwrap();
    let causes = |changes: &[String]| -> Vec<Value> {
        let [own, scratch] = [&["-"][..], &["--from-scratch", "-"]]
            .map(|args| run(&dir, "audit", args, &changes.concat()));
        assert_eq!(own.code, scratch.code);
        own.json().iter().map(|it| it["cause"].clone()).collect()
    };
    let null =
        |dst| change("tor2", 1, &[json!({"op": "set_route", "dst": dst, "action": "discard"})]);
    assert!(causes(&[]).is_empty() && causes(&[null("10.2.0.0/16")]).is_empty());
    assert_eq!(causes(&[null("10.0.0.1")]), ["tor2 has a null route for 10.0.0.1/32 in default"]);
    let up = change("tor2", 1, &[route("10.2.0.0/31", &["up1"])]);
    assert_eq!(causes(std::slice::from_ref(&up)), ["spine1 has no route"]);
    let back = change("spine1", 1, &[route("10.2.0.0/31", &["t2"])]);
    assert_eq!(causes(&[up, back]), ["packets go round spine1, tor2"]);
    let undeclared = change("tor1", 1, &[json!({"op": "delete_local", "id": "10.0.0.1"})]);
    assert_eq!(causes(&[undeclared]), ["tor2 has no route"]);
    // No switch speaks for what another delivers, even where it loses that itself.
    let deliver = json!({"op": "set_route", "dst": "10.2.0.0/31", "action": "deliver"});
    let anothers = change("spine2", 1, &[deliver]);
    assert_eq!(causes(std::slice::from_ref(&anothers)), ["tor2 has no route"]);
    let link = json!({"op": "set_local", "id": "l", "dst": "10.2.0.0/31", "link": true});
    let declared = |switch, seq| change(switch, seq, std::slice::from_ref(&link));
    assert!(causes(&[anothers.clone(), declared("spine2", 2)]).is_empty());
    assert_eq!(causes(&[anothers, declared("tor2", 1)]), ["tor2 has no route"]);
    // A default route or a summary doesn't make the addresses its switch's own.
    for (dst, count) in [("10.2.0.0/16", 0), ("10.2.0.0/17", 1)] {
        let wide =
            change("spine2", 1, &[json!({"op": "set_route", "dst": dst, "action": "deliver"})]);
        let rest = change("tor1", 1, &[json!({"op": "set_route", "dst": dst, "action": "deny"})]);
        let null = json!({"op": "set_route", "dst": "10.2.0.0/31", "action": "discard"});
        let ops = [json!({"op": "set_route", "dst": dst, "action": "deny"}), null];
        assert_eq!(causes(&[wide, rest, change("tor2", 1, &ops)]).len(), count, "{dst}");
    }
}

/// Only tor1 has a route to its subnet, and spine1 calls these its links.
fn assert_is_not_hidden(subnet: &str, links: &[&str]) {
    let link = |dst| json!({"op": "set_local", "id": dst, "dst": dst, "link": true});
    let changes = change("tor1", 1, &[route(subnet, &["h"])])
        + &change("spine1", 1, &Vec::from_iter(links.iter().map(link)));
    for args in [&["-"][..], &["--from-scratch", "-"]] {
        assert!(run(&fabric(), "audit", args, &changes).code == 1, "the outage is hidden");
    }
}

#[test]
fn a_false_link_hides_no_outage_of_a_very_wide_subnet() {
    assert_is_not_hidden("10.2.0.0/16", &["10.2.0.0/16"]);
    assert_is_not_hidden("10.2.0.0/16", &["10.2.0.0/15"]);
    assert_is_not_hidden("2001:db8:2::/48", &["2001:db8:2::/48"]);
}

#[test]
fn nor_do_false_links_for_its_parts() {
    assert_is_not_hidden("10.2.0.0/16", &["10.2.0.0/17", "10.2.128.0/17"]);
    assert_is_not_hidden("10.2.0.0/16", &["10.2.0.0/18", "10.2.64.0/18", "10.2.128.0/17"]);
    assert_is_not_hidden("10.2.0.0/16", &["10.2.64.0/18", "10.2.128.0/17"]);
    assert_is_not_hidden("2001:db8:2::/48", &["2001:db8:2::/49", "2001:db8:2:8000::/49"]);
}

#[test]
fn nor_do_those_of_two_switches() {
    let link = |dst| [json!({"op": "set_local", "id": dst, "dst": dst, "link": true})];
    let changes = change("tor1", 1, &[route("10.2.0.0/16", &["h"])])
        + &change("spine1", 1, &link("10.2.0.0/17"))
        + &change("spine2", 1, &link("10.2.128.0/17"));
    let [own, scratch] =
        [&["-"][..], &["--from-scratch", "-"]].map(|it| run(&fabric(), "audit", it, &changes).code);
    assert_eq!(own, scratch);
    assert!(own == 1, "the outage is hidden");
}

#[test]
fn an_audit_blames_the_longer_route_that_turns_a_loop_back() {
    for (switch, port) in [("spine1", "t1"), ("tor2", "up1")] {
        let turn = change(switch, 1, &[route("10.1.2.0/25", &[port])]);
        let faults = run(&fabric(), "audit", &["-"], &turn).exits(1).json();
        assert_eq!(faults[0]["blame"], format!("{switch} route 10.1.2.0/25"));
    }
}
