//! A plan that is printed keeps the file's order, can be installed, and has been checked as it stands.

use serde_json::{Value, json};

use crate::harness::*;

const FILES: [&str; 6] = ["plan", "--json", "--network", "network.json", "--base", "base.jsonl"];

fn plan(changes: &str) -> Run {
    Run::new(fabric().path(), &[&FILES[..], &["-"]].concat(), changes)
}

fn after(line: String, after: Value) -> String {
    line.replacen('{', &format!(r#"{{"after": {after}, "#), 1)
}

#[test]
fn an_after_binds_the_line_that_will_get_that_seq_and_is_never_lowered() {
    let (spine, tor) = (route("7.0.0.0/8", &["t1"]), route("7.0.0.0/8", &["h"]));
    let (spine, tor) = (change("spine1", 0, &[spine]), change("tor1", 0, &[tor]));
    // Only the other order is safe: tor1 must stop sending to spine2 first.
    let gone = change("spine2", 0, &[json!({"op": "delete_route", "dst": "10.1.2.0/24"})]);
    let drain = change("tor1", 0, &[route("10.1.2.0/24", &["up1"])]);
    let stuck = plan(&(gone + &after(drain, json!({"spine2": 1})))).exits(1);
    assert_eq!(stuck.json()[0]["plan"], "none_exists");
    let found = plan(&(tor + &after(spine, json!({"tor1": 5})))).exits(0).json();
    assert_eq!(found[1]["after"], json!({"tor1": 5}));
}

#[test]
fn a_line_without_a_seq_follows_its_switchs_line_before_it() {
    let via = |seq, port| change("tor1", seq, &[route("10.1.2.0/24", &[port])]);
    let found = plan(&(via(1, "up1") + &via(0, "up2"))).exits(0).json();
    let ports = Vec::from_iter(found.iter().map(|it| &it["ops"][0]["action"]["ports"][0]));
    assert_eq!(ports, ["up1", "up2"]);
}

#[test]
fn a_piped_base_gives_its_management_ports() {
    let dir = fabric();
    let interfaces = json!([{"name": "h", "role": "management", "addresses": ["192.168.0.2/24"]}, {"name": "up1", "role": "data"}]);
    let declare = change("tor1", 0, &[json!({"op": "set_interfaces", "interfaces": interfaces})]);
    let stray = change("tor1", 0, &[route("10.1.2.0/24", &["h"])]);
    std::fs::write(dir.path().join("changes.jsonl"), stray).unwrap();
    let args = [&FILES[..5], &["-", "changes.jsonl"]].concat();
    let run = Run::new(dir.path(), &args, &(base() + &declare)).exits(2);
    assert!(run.stderr.contains("management"), "{run:?}");
}

#[test]
fn a_detour_through_a_blind_switch_leaves_no_plan() {
    let cluster = Cluster::fabric(&[]);
    let via = |seq, port| change("tor1", seq, &[route("10.1.2.0/24", &[port])]);
    cluster.submit(&via(1, "up1")).exits(0);
    // The longer file is planned by the command itself.
    let files = [0, 300]
        .map(|count| change("tor2", 0, &[]).repeat(count) + &via(0, "up2") + &via(0, "up1"));
    files.iter().for_each(|it| _ = cluster.run("plan", &["-"], it).exits(0));
    cluster.submit(&change("spine2", 1, &[route("10.1.2.0/99", &["t1"])])).exits(2);
    for file in &files {
        let report = cluster.run("plan", &["-"], file).exits(3).json().remove(0);
        assert_eq!(report["verdict"]["reason"], "blind_spot", "{report}");
    }
}
