//! The difference between two dumps is one step, unless the user gives an order.

use serde_json::Value;

use crate::harness::{Cluster, Run};
use crate::late_copies::post;

/// Where `a` and `b` send one prefix. They swap, so `a` alone would make a loop.
const BEFORE: [&str; 2] = ["dev lan", "via 10.0.0.0 dev up"];
const AFTER: [&str; 2] = ["via 10.0.0.1 dev up", "dev lan"];
const LOOP: [&str; 2] = [AFTER[0], BEFORE[1]];

fn import(days: &[[&str; 2]], flags: &[&str]) -> (tempfile::TempDir, Run) {
    let dir = tempfile::tempdir().unwrap();
    let names = Vec::from_iter((0..days.len()).map(|it| it.to_string()));
    for (day, hops) in names.iter().zip(days) {
        for (number, switch) in ["a", "b"].into_iter().enumerate() {
            let own = dir.path().join(day).join(switch);
            std::fs::create_dir_all(&own).unwrap();
            let interfaces =
                format!("2: lan: <UP,LOWER_UP>\n3: up: <UP,LOWER_UP>\n inet 10.0.0.{number}/31");
            let routes = format!("10.9.0.0/16 {}\n10.8.{day}.0/24 dev lan", hops[number]);
            let routes = format!("{routes}\n10.8.0.0/16 dev lan");
            std::fs::write(own.join("interfaces.txt"), interfaces).unwrap();
            std::fs::write(own.join("routes.txt"), routes).unwrap();
        }
    }
    let mut args = [&["import", "linux", "--out", "."], flags].concat();
    args.extend(names.iter().map(String::as_str));
    let run = Run::new(dir.path(), &args, "");
    (dir, run)
}

fn check(days: &[[&str; 2]], flags: &[&str]) -> Vec<String> {
    let (dir, run) = import(days, flags);
    run.exits(0);
    let args = "check --json --network network.json --base base.jsonl changes.jsonl";
    Run::new(dir.path(), &Vec::from_iter(args.split(' ')), "").verdicts()
}

/// A cluster with the first day's tables, and the lines that lead to the others'.
fn cluster_before(days: &[[&str; 2]]) -> (Cluster, String) {
    let (dir, _) = import(days, &[]);
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], &read("base.jsonl")).exits(0);
    (cluster, read("changes.jsonl"))
}

fn positions(verdicts: &[Value]) -> Vec<u64> {
    verdicts.iter().map(|it| it["position"].as_u64().unwrap()).collect()
}

#[test]
fn no_state_between_two_dumps_is_judged() {
    assert_eq!(check(&[BEFORE, AFTER], &[]), ["a 1 safe", "b 1 safe"]);
    let through_a_loop = ["a 1 unsafe loop", "b 1 unsafe loop", "a 2 safe", "b 2 safe"];
    assert_eq!(check(&[BEFORE, LOOP, AFTER], &[]), through_a_loop);
}

#[test]
fn the_users_order_is_judged_line_by_line() {
    assert_eq!(check(&[BEFORE, AFTER], &["--order=a,b"]), ["a 1 unsafe loop", "b 1 safe"]);
    assert_eq!(check(&[BEFORE, AFTER], &["--order=b,a"]), ["b 1 safe", "a 1 safe"]);
    for (order, problem) in [("--order=a", "b has changed too"), ("--order=a,b,c", "no dumps")] {
        assert!(import(&[BEFORE, AFTER], &[order]).1.exits(2).stderr.contains(problem));
    }
}

#[test]
fn a_cluster_takes_each_difference_as_one_step() {
    let (cluster, changes) = cluster_before(&[BEFORE, AFTER, LOOP]);
    let first = String::from_iter(changes.split_inclusive('\n').take(2));
    let submit = |flag, lines| cluster.run("submit", &[flag, "-"], lines);
    assert_eq!(submit("--dry-run", &first).exits(0).verdicts(), ["a 1 safe", "b 1 safe"]);
    assert!(submit("--dry-run", &changes).exits(2).stderr.contains("several steps"));

    let recorded = cluster.submit(&first).exits(0).json();
    assert_eq!(recorded[0]["position"], recorded[1]["position"]);
    let gated = submit("--if-safe", &changes).exits(1).json();
    assert_eq!(gated[0]["position"], recorded[0]["position"]);
    assert_eq!([&gated[2]["recorded"], &gated[3]["recorded"]], [false, false]);

    let reported = cluster.submit(&changes).exits(1);
    assert_eq!(reported.verdicts(), ["a 1 safe", "b 1 safe", "a 2 unsafe loop", "b 2 unsafe loop"]);
    assert_eq!(positions(&reported.json()), [1, 1, 2, 2]);
}

#[test]
fn the_api_records_a_step_whole_or_not_at_all() {
    let (mut cluster, changes) = cluster_before(&[BEFORE, AFTER, LOOP]);
    let lines = Vec::from_iter(changes.split_inclusive('\n'));
    let blind = |cluster: &Cluster| cluster.status()["blind_spots"].as_array().map_or(0, Vec::len);
    let are_refused = |all: &[Value]| all.iter().all(|it| it["result"] == "refused");

    let early = post(&cluster, "changes", &lines[2..].concat());
    assert!(early.len() == 2 && are_refused(&early), "{early:?}");
    assert_eq!(blind(&cluster), 2);
    let beside_a_bad_line = post(&cluster, "changes?atomic=true", &format!("{}{{}}\n", lines[0]));
    assert!(are_refused(&beside_a_bad_line), "{beside_a_bad_line:?}");
    // A file that begins with no step is streamed.
    let streamed = cluster.submit(&format!("{{}}\n{}", lines[0])).exits(2);
    assert!(are_refused(&streamed.json()) && streamed.stdout.contains("`atomic`"));

    let recorded = post(&cluster, "changes", &changes);
    assert_eq!(positions(&recorded), [1, 1, 2, 2]);
    assert_eq!([&recorded[0]["result"], &recorded[2]["result"]], ["safe", "unsafe"]);
    assert_eq!(blind(&cluster), 0);
    cluster.change_leader();
    assert_eq!(post(&cluster, "changes", &changes), recorded);
}

#[test]
fn the_same_change_of_one_switch_after_another_makes_two_steps() {
    let dir = tempfile::tempdir().unwrap();
    for (day, counts) in [[0, 0], [1, 0], [1, 1], [2, 2]].into_iter().enumerate() {
        for (switch, count) in ["a", "b"].into_iter().zip(counts) {
            let own = dir.path().join(day.to_string()).join(switch);
            std::fs::create_dir_all(&own).unwrap();
            let routes = (0..=count).map(|it| format!("10.9.{it}.0/24 dev lan\n"));
            std::fs::write(own.join("interfaces.txt"), "2: lan: <UP,LOWER_UP>").unwrap();
            std::fs::write(own.join("routes.txt"), String::from_iter(routes)).unwrap();
        }
    }
    Run::new(dir.path(), &["import", "linux", "--out", ".", "0", "1", "2", "3"], "").exits(0);
    let lines = std::fs::read_to_string(dir.path().join("changes.jsonl")).unwrap();
    let steps =
        Vec::from_iter(lines.lines().map(|it| it.parse::<Value>().unwrap()["step"].clone()));
    assert_eq!(Vec::from_iter(steps.chunk_by(|a, b| a == b).map(<[_]>::len)), [1, 1, 2]);
}
