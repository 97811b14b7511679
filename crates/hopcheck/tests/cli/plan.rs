//! `plan`.

use crate::harness::{Cluster, Run, change, fabric, route};

const FILES: [&str; 6] = ["--json", "--network", "network.json", "--base", "base.jsonl", "-"];

fn run(command: &str, changes: &[String]) -> Run {
    Run::new(fabric().path(), &[&[command], &FILES[..]].concat(), &changes.concat())
}

#[test]
fn a_new_prefix_is_used_only_once_its_path_is_whole_and_the_plan_passes_in_any_file_order() {
    let set = |switch, ports| change(switch, 0, &[route("10.9.0.0/24", ports)]);
    let wanted = [
        set("tor1", &["up1", "up2"]),
        set("spine1", &["t2"]),
        set("spine2", &["t2"]),
        set("tor2", &["h"]),
    ];
    run("check", &[change("tor1", 1, &[route("10.9.0.0/24", &["up1"])])]).exits(1);
    let plan = run("plan", &wanted).exits(0);
    let rounds: Vec<String> =
        plan.json().iter().map(|it| format!("{} {}", it["meta"]["round"], it["switch"])).collect();
    assert_eq!(rounds, [r#"1 "spine1""#, r#"1 "spine2""#, r#"1 "tor2""#, r#"2 "tor1""#]);
    let reversed: Vec<String> = plan.stdout.lines().rev().map(|line| format!("{line}\n")).collect();
    assert_eq!(run("check", &reversed).exits(0).json().len(), 4);
}

#[test]
fn an_unsafe_end_state_and_a_deadlock_are_told_apart() {
    let bounce = change("spine1", 0, &[route("10.1.2.0/24", &["t1"])]);
    assert_eq!(run("plan", &[bounce]).exits(1).json()[0]["plan"], "unsafe_end");
    // Each spine alone denies on one path what the other delivers.
    let deny = serde_json::json!({"op": "set_filter", "id": "f", "priority": 1, "match": {"dport": 23}, "action": "deny"});
    let both = ["spine1", "spine2"].map(|spine| change(spine, 0, std::slice::from_ref(&deny)));
    let answer = &run("plan", &both).exits(1).json()[0];
    assert_eq!(answer["plan"], "none_exists");
    assert_eq!(answer["blocked"][1]["verdict"]["violations"][0]["kind"], "inconsistent");
}

#[test]
fn the_example_pipeline_passes_a_good_plan_and_fails_a_bad_one() {
    let example = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/pipeline");
    let program = std::path::Path::new(env!("CARGO_BIN_EXE_hopcheck"));
    let path =
        format!("{}:{}", program.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let dir = tempfile::tempdir().unwrap();
    let jobs = [
        ("good.jsonl", 0, "passed"),
        ("bad.jsonl", 1, "blame:   tor1 set route"),
        ("stuck.jsonl", 1, "failed"),
    ];
    for (changes, code, text) in jobs {
        let mut job = std::process::Command::new(example.join("check.sh"));
        let output =
            job.arg(example.join(changes)).env("PATH", &path).current_dir(&dir).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        let report = std::fs::read_to_string(dir.path().join("report.md")).unwrap();
        assert!(report.contains(text) && report.contains("failed") == (code == 1), "{report}");
        assert_eq!(dir.path().join("ordered.jsonl").exists(), code == 0);
    }
}

#[test]
fn a_cluster_plans_on_its_shards_as_one_process_does() {
    let cluster = crate::harness::Cluster::fabric(&["--shards", "3"]);
    let set = |switch, dst: &str, ports| change(switch, 0, &[route(dst, ports)]);
    let new_prefix = |dst: &str| {
        [("tor1", &["up1", "up2"][..]), ("spine1", &["t2"]), ("spine2", &["t2"]), ("tor2", &["h"])]
            .map(|(switch, ports)| set(switch, dst, ports))
    };
    let port = |switch| {
        change(switch, 0, &[serde_json::json!({"op": "set_port", "port": "up1", "up": false})])
    };
    let deny = serde_json::json!({"op": "set_filter", "id": "f", "priority": 1, "match": {"dport": 23}, "action": "deny"});
    let nested =
        ["10.9.0.0/16", "10.9.1.0/24", "10.9.2.0/24", "10.9.2.0/25"].map(new_prefix).concat();
    let many = Vec::from_iter((0..70).flat_map(|it| new_prefix(&format!("10.8.{it}.0/24"))));
    for (wanted, code) in [
        (new_prefix("10.9.0.0/24").into(), 0),
        (nested.clone(), 0),
        ([&nested[..], &[port("tor1")]].concat(), 1),
        (
            vec![
                port("tor1"),
                port("tor2"),
                set("tor1", "10.1.2.0/24", &["up2"]),
                set("tor2", "10.1.1.0/24", &["up2"]),
            ],
            0,
        ),
        (["spine1", "spine2"].map(|it| change(it, 0, std::slice::from_ref(&deny))).into(), 1),
        (many, 0),
    ] {
        let (here, there) = (run("plan", &wanted), cluster.run("plan", &["-"], &wanted.concat()));
        let (here, there) = (here.exits(code), there.exits(code));
        assert_eq!(here.stderr, there.stderr);
        // Witnesses may differ.
        let gist = |run: &Run| match code {
            0 => run.stdout.clone(),
            _ => run.json()[0]["plan"].to_string(),
        };
        assert_eq!(gist(&here), gist(&there));
    }
}

#[test]
fn a_waiver_counts_in_a_plan_of_any_size_but_is_not_added_to_its_lines() {
    let cluster = Cluster::fabric(&[]);
    let discard = |it: usize| {
        let dst = format!("10.1.{}.{}", 1 + it % 2, it / 2);
        change(
            "spine1",
            0,
            &[serde_json::json!({"op": "set_route", "dst": dst, "action": "discard"})],
        )
    };
    let files = [2, 300].map(|count| String::from_iter((0..count).map(discard)));
    cluster.run("plan", &["-"], &files[0]).exits(1);
    for kind in ["black_hole", "inconsistent"] {
        let matching = r#"--match={"dst": "10.1.0.0/16"}"#;
        cluster
            .run("waive", &["--kind", kind, matching, "--reason=retiring", "--for=1h"], "")
            .exits(0);
    }
    for file in files {
        let plan = cluster.run("plan", &["-"], &file).exits(0).stdout;
        assert!(plan.lines().count() == file.lines().count() && !plan.contains("expect"));
    }
}
