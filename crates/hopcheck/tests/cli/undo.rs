//! `undo` takes back what one change did and nothing else, whatever else is going on.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use serde_json::{Value, json};

use crate::harness::{Background, Cluster, change, eventually, hopcheck, route};

const DST: &str = "10.1.2.0/25";

fn inverse(cluster: &Cluster, seq: u64) -> Value {
    cluster.run("undo", &["--print", "tor1", &seq.to_string()], "").exits(0).json()[0]["ops"].take()
}

fn undo(cluster: &Cluster, seq: u64) -> Vec<String> {
    cluster.run("undo", &["tor1", &seq.to_string()], "").verdicts()
}

fn has(cluster: &Cluster, text: &str) -> bool {
    cluster.run("show", &["tor1"], "").exits(0).stdout.contains(text)
}

#[test]
fn a_rule_that_later_changes_set_again_stays_until_those_are_undone() {
    let cluster = Cluster::fabric(&[]);
    let lines =
        (1..).zip(["up1", "up2", "up1"]).map(|(seq, it)| change("tor1", seq, &[route(DST, &[it])]));
    cluster.submit(&lines.collect::<String>()).exits(0);
    assert_eq!(inverse(&cluster, 1), json!([]));
    assert_eq!(undo(&cluster, 3), ["tor1 4 safe"]);
    assert_eq!(inverse(&cluster, 1), json!([]));
    // An inverse that a controller sends itself counts too.
    cluster.submit(&cluster.run("undo", &["--print", "tor1", "2"], "").stdout).exits(0);
    assert!(has(&cluster, DST));
    assert_eq!(undo(&cluster, 1), ["tor1 6 safe"]);
    assert!(!has(&cluster, DST));
    assert_eq!(undo(&cluster, 6), ["tor1 7 safe"]);
    assert!(has(&cluster, DST));
}

#[test]
fn an_undo_is_recorded_even_if_it_is_unsafe_and_leaves_out_a_removed_vrf() {
    let cluster = Cluster::fabric(&[]);
    let edit = |op| {
        cluster.run("edit", &["-"], &json!({"edits": [{"op": op, "vrf": "blue"}]}).to_string())
    };
    edit("add_vrf").exits(0);
    let null = json!({"op": "set_route", "dst": DST, "action": "discard"});
    cluster.submit(&change("tor1", 1, &[null])).exits(1);
    let blue = json!({"op": "set_route", "vrf": "blue", "dst": DST, "action": "deny"});
    cluster.submit(&change("tor1", 2, &[route(DST, &["up1"]), blue])).exits(0);
    edit("remove_vrf").exits(0);
    assert_eq!(undo(&cluster, 2), ["tor1 3 unsafe black_hole"]);
    assert_eq!(cluster.status()["blind_spots"], json!([]));
}

#[test]
fn an_undo_does_not_take_the_seq_of_a_missing_report() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&change("tor1", 1, &[route(DST, &["up1"])])).exits(0);
    cluster.submit(&change("tor1", 2, &[json!({"op": "nonsense"})])).exits(2);
    let refused = cluster.run("undo", &["tor1", "1"], "").exits(2);
    assert!(refused.stdout.contains("it needs seq 2"), "{}", refused.stdout);
    assert_eq!(cluster.status()["blind_spots"][0]["switch"], "tor1");
    cluster.submit(&change("tor1", 2, &[])).exits(0);
    assert_eq!(undo(&cluster, 1), ["tor1 3 safe"]);
}

#[test]
fn undos_and_unnumbered_changes_share_a_switch() {
    let cluster = Cluster::fabric(&[]);
    let line =
        |dst: String| format!("{}\n", json!({"switch": "tor1", "ops": [route(&dst, &["up1"])]}));
    let first: String = (1..=20).map(|it| line(format!("10.1.2.{it}"))).collect();
    cluster.run("submit", &["--if-safe", "-"], &first).exits(0);
    let is_over = AtomicBool::new(false);
    let undone = std::thread::scope(|scope| {
        scope.spawn(|| {
            let wave: String =
                (0..2_000).map(|it| line(format!("10.1.2.{}", 128 + it % 128))).collect();
            while !is_over.load(Ordering::Relaxed) {
                cluster.run("submit", &["--if-safe", "-"], &wave).exits(0);
            }
        });
        let undone = Vec::from_iter(
            (1..=20).map(|seq| cluster.run("undo", &["tor1", &seq.to_string()], "")),
        );
        is_over.store(true, Ordering::Relaxed);
        undone
    });
    undone.into_iter().for_each(|it| _ = it.exits(0));
    assert!((1..=20).all(|it| !has(&cluster, &format!("\"10.1.2.{it}/32\""))));
    assert!(has(&cluster, "\"10.1.2.128/32\""));
    assert_eq!(cluster.status()["blind_spots"], json!([]));
}

/// With a copy of the tables for each earlier line, it takes a hundred times as long.
#[test]
fn the_last_line_of_a_large_atomic_step_is_undone_about_as_quickly_as_the_first() {
    const LINES: u64 = 40_000;
    let cluster = Cluster::fabric(&[]);
    let group = |seq| json!({"op": "set_group", "id": format!("g{seq}"), "ports": ["up1"]});
    let step: String = (1..=LINES).map(|seq| change("tor1", seq, &[group(seq)])).collect();
    cluster.run("submit", &["--if-safe", "--atomic", "-"], &step).exits(0);
    let time = |seq| {
        let began = Instant::now();
        assert_eq!(
            inverse(&cluster, seq),
            json!([{"op": "delete_group", "id": format!("g{seq}")}])
        );
        began.elapsed()
    };
    // Other work on the machine can only slow a try down, so one quick one is proof.
    assert!((0..5).any(|_| time(LINES) < time(1) * 15));
}

fn set(seq: u64, port: &str) -> String {
    change("tor1", seq, &[route(DST, &[port])])
}

fn resync(seq: u64, port: &str) -> String {
    let (own, other) = (route("10.1.1.0/24", &["h"]), route("10.1.2.0/24", &["up1", "up2"]));
    let ops = json!([{"op": "clear"}, own, other, route(DST, &[port])]);
    format!("{}\n", json!({"switch": "tor1", "seq": seq, "resync": true, "ops": ops}))
}

#[test]
fn a_resync_counts_for_what_it_alters_in_the_tables_just_before_it() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&[set(1, "up1"), set(2, "up2"), resync(3, "up2")].concat()).exits(0);
    assert_eq!([2, 1].map(|it| undo(&cluster, it)), [["tor1 4 safe"], ["tor1 5 safe"]]);
    assert!(!has(&cluster, DST));
    // This one alters the rule, to the value that 6 gave it.
    cluster.submit(&[set(6, "up1"), set(7, "up2"), resync(8, "up1")].concat()).exits(0);
    assert_eq!(undo(&cluster, 7), ["tor1 9 safe"]);
    assert_eq!(inverse(&cluster, 6), json!([]));
}

#[test]
fn undos_in_any_order_leave_the_rule_of_the_last_change_that_stands() {
    let cluster = Cluster::fabric(&[]);
    let rule = || {
        let tables = cluster.run("show", &["tor1"], "").exits(0).json().remove(0);
        let mut ops = tables["ops"].as_array().unwrap().iter();
        ops.find(|it| it["dst"] == DST).map(|it| it["action"]["ports"][0].clone())
    };
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let cases = [["up1", "up2", "up1"], ["up1", "up1", "up2"]].map(|it| orders.map(|by| (it, by)));
    for (first, (ports, order)) in (1..).step_by(6).zip(cases.concat()) {
        let lines = (first..).zip(ports).map(|(seq, port)| set(seq, port));
        cluster.submit(&lines.collect::<String>()).exits(0);
        let mut standing = ports.map(|it| Some(json!(it)));
        for index in order {
            undo(&cluster, first + index as u64);
            standing[index] = None;
            let last = standing.iter().flatten().next_back();
            assert_eq!(rule().as_ref(), last, "{ports:?}, {order:?}, at {index}");
        }
    }
}

#[test]
fn an_undo_is_refused_while_a_report_of_a_retired_switch_is_held() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&set(1, "up1")).exits(0);
    let held = json!({"switch": "tor1", "seq": 2, "after": {"tor2": 1}, "ops": []});
    eventually("it is held", || {
        cluster.run("submit", &["--deadline-ms", "500", "-"], &held.to_string()).exits(3);
        cluster.status()["held"].get(0).cloned()
    });
    cluster.run("switch retire", &["--reason", "RMA", "tor1"], "").exits(0);
    let mut command = hopcheck();
    command.args(["undo", "--server", &cluster.server, "tor1", "1"]);
    let mut command = Background::start(&mut command);
    assert_eq!(eventually("it is answered", || command.try_wait().unwrap()).code(), Some(2));
    cluster.submit(&change("tor2", 1, &[])).exits(0);
    cluster.submit(&held.to_string()).exits(0);
    assert!(has(&cluster, DST));
    assert_eq!(undo(&cluster, 1), ["tor1 3 safe"]);
}

#[test]
fn an_undo_is_refused_after_a_report_has_clashed() {
    let cluster = Cluster::fabric(&[]);
    cluster.submit(&set(1, "up1")).exits(0);
    cluster.submit(&change("tor1", 1, &[route("10.1.2.128/25", &["up2"])])).exits(2);
    let refused = cluster.run("undo", &["tor1", "1"], "").exits(2);
    assert!(refused.stdout.contains("ops under a new seq"), "{}", refused.stdout);
    cluster.submit(&change("tor1", 2, &[route("10.1.2.128/25", &["up2"])])).exits(0);
    assert_eq!(undo(&cluster, 1), ["tor1 3 safe"]);
}
