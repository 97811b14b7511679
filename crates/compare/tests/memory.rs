//! Small tables on which a careless engine takes gigabytes. The tests have a process to themselves.

#![cfg(target_os = "linux")]

mod fabric;

use std::collections::VecDeque;

use serde_json::json;

use self::fabric::{add, change, empty, fabric, filter, loaded, out, route, subnet, with};

fn assert_the_process_stayed_small() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
    let mib = peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10;
    assert!(mib < 600, "it took {mib} MiB");
}

#[test]
fn a_redirect_for_each_link_checks_the_neighbours_routes_once() {
    let ports = Vec::from_iter((0..64).map(|it| format!("p{it}")));
    let mut case = empty(json!({
        "switches": [{"name": "core"}, {"name": "border", "edge_ports": ["isp", "firewall"]}],
        "links": Vec::from_iter(ports.iter().map(|it| ["core", it, "border", it])),
    }));
    add(&mut case, "core", [json!({"op": "set_group", "id": "up", "ports": ports})]);
    for (switch, action) in [("core", json!({"group": "up"})), ("border", out("isp"))] {
        add(&mut case, switch, (0..10_000).map(|it| route(&subnet(it), action.clone())));
    }
    let redirects =
        ports.iter().map(|it| with(filter(it, 1, json!({}), out("firewall")), "ports", [&it[..]]));
    assert!(loaded(&case).judge(&change(&case, "border", redirects).into()).is_safe());
    assert_the_process_stayed_small();
}

#[test]
fn a_roll_out_and_its_audit_copy_no_list_of_marks_for_each_switch() {
    let mut case = fabric(3000, 2, 1);
    let deny = |it| filter(&format!("block{it}"), 9, json!({"dst": subnet(it)}), json!("deny"));
    (0..3000).for_each(|it| add(&mut case, &format!("leaf{it}"), (0..20).map(deny)));
    // Only leaves that relay share a zone.
    let relayed = |it: usize| format!("9.{}.{}.0/24", it / 256, it % 256);
    add(&mut case, "spine1", [route("9.0.0.0/8", json!("deliver"))]);
    for (it, leaf) in (0..3000).map(|it| (it, format!("leaf{it}"))) {
        add(&mut case, "spine0", [route(&relayed(it), out(&leaf))]);
        add(&mut case, &leaf, [route("9.0.0.0/8", out("spine1"))]);
    }
    let mut engine = loaded(&case);
    let mut snapshots = VecDeque::new();
    for leaf in 1500..3000 {
        while !engine.has_room_for_snapshots() {
            snapshots.pop_front();
        }
        engine.apply(&change(&case, &format!("leaf{leaf}"), (20..60).map(deny)).into());
        snapshots.push_back(engine.snapshot());
    }
    drop(snapshots);
    assert!(engine.proof_size().0 > 50_000, "{:?}", engine.proof_size());
    let audit = engine.audit();
    assert!(audit.faults.is_empty() && audit.too_complex.is_empty());
    assert_the_process_stayed_small();
}

#[test]
fn a_new_exit_for_many_hosts_has_one_mark() {
    let mut case = fabric(2, 1, 1);
    add(&mut case, "leaf0", (0..5000).map(|it| route(&subnet(it), out("h"))));
    add(&mut case, "spine0", [route("11.0.0.0/8", out("leaf0"))]);
    add(&mut case, "leaf1", [route("11.0.0.0/8", out("spine0"))]);
    let deny = |it: usize| filter(&format!("f{it}"), 9, json!({"dport": 2 * it}), json!("deny"));
    add(&mut case, "leaf1", (0..20).map(|it| with(with(deny(it), "stage", "out"), "ports", ["g"])));
    let mut engine = loaded(&case);
    let marks = engine.proof_size().0;
    let judgement = engine.judge(&change(&case, "leaf1", [route("11.0.0.0/8", out("g"))]).into());
    assert!(judgement.is_safe(), "{judgement:?}");
    assert!(engine.proof_size().0 <= marks + 2, "{marks}, then {:?}", engine.proof_size());
}
