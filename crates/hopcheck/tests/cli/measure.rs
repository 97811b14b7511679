//! `gen`, `bench` and `demo`.

use crate::harness::{Run, free_ports};
use serde_json::Value;
use std::fs;

fn part<'a>(lines: &'a [Value], name: &str) -> &'a Value {
    lines.iter().rev().find_map(|line| line.get(name)).expect(name)
}

/// Runs a command that starts a cluster, and sees that it leaves nothing behind.
fn with_cluster(args: &str) -> Run {
    let (dir, (port, _claim)) = (tempfile::tempdir().unwrap(), free_ports());
    let args = format!("{args} --json --dir . --port {port}");
    let run = Run::new(dir.path(), &args.split(' ').collect::<Vec<_>>(), "");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    assert!(std::net::TcpStream::connect(("127.0.0.1", port)).is_err());
    run
}

const SMALL: &str = "--scale 0 --seconds 1 --rate 500 --broad 0.01 --faults 0.02";

#[test]
fn check_gives_generated_files_their_labels() {
    let dir = tempfile::tempdir().unwrap();
    let run = |args: &str| Run::new(dir.path(), &args.split(' ').collect::<Vec<_>>(), "");
    run(&format!("gen mesh {SMALL} --out plain")).exits(0);
    run(&format!("gen mesh {SMALL} --out packed --gzip")).exits(0);
    let check = "check --json --network plain/network.json --base packed/base.jsonl.gz";
    let verdicts = run(&format!("{check} packed/wave.jsonl.gz")).exits(1).json();
    let labels = fs::read_to_string(dir.path().join("plain/labels.jsonl")).unwrap();
    assert_eq!(verdicts.len(), labels.lines().count());
    for (verdict, label) in verdicts.iter().zip(labels.lines()) {
        let label: Value = serde_json::from_str(label).unwrap();
        let violations = verdict["violations"].as_array().unwrap();
        let kinds: Value = violations.iter().map(|it| it["kind"].clone()).collect();
        assert_eq!((&verdict["result"], &kinds), (&label["result"], &label["kinds"]), "{label}");
    }
}

#[test]
fn sizes_that_cannot_be_made_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    for (flags, advice) in [(["--scale", "3"], "from 0 to 2"), (["--rate", "1e8"], "lower --rate")]
    {
        let run =
            Run::new(dir.path(), &[&["gen", "--out", "out"], &flags[..]].concat(), "").exits(2);
        assert!(run.stderr.contains(advice), "{}", run.stderr);
    }
    assert!(!dir.path().join("out").exists());
}

#[test]
fn bench_checks_every_answer_through_the_loss_of_the_leader() {
    let args = format!("bench {SMALL} --recheck 40 --kill leader --patience-s 180");
    let lines = with_cluster(&args).exits(0).json();
    let (wave, check) = (part(&lines, "wave"), part(&lines, "check"));
    let count = |value: &Value| value.as_u64().unwrap();
    assert_eq!(count(&wave["all"]["count"]), count(&check["safe"]) + count(&check["unsafe"]));
    let recheck = part(&lines, "recheck");
    assert!(count(&check["unsafe"]) >= 10 && count(&recheck["safe_broad"]) > 0);
    assert_eq!([&check["wrong"], &recheck["wrong"], &recheck["count"]].map(count), [0, 0, 40]);
    assert_eq!(wave["outage"]["harm"], "killed");
}

#[test]
fn the_demo_shows_each_kind_of_fault_and_cleans_up() {
    let lines = with_cluster("demo").exits(0).json();
    for kind in ["loop", "black_hole", "inconsistent"] {
        assert!(lines.iter().any(|line| line["violations"][0]["kind"] == kind), "{kind}");
    }
}

#[test]
fn bench_checks_a_draw_through_an_incident_and_a_freeze() {
    let trouble = "--trouble freeze --of gateway,switches --trouble-s 0.5 --patience-s 180";
    let wave = "--seconds 4 --rate 200 --incident cables --engineers 2 --recheck 20";
    let lines =
        with_cluster(&format!("bench family --seed 6 --scale 0 {wave} {trouble}")).exits(0).json();
    let (wave, check) = (part(&lines, "wave"), part(&lines, "check"));
    assert!(part(&lines, "draw").as_str().unwrap().contains("campus"));
    assert_eq!(
        (&wave["incident"]["count"], &wave["recovery"]["until_s"]),
        (&8.into(), &3.5.into())
    );
    assert!(wave["all"]["max_ms"].as_f64().unwrap() > 400.0, "nothing was frozen");
    assert!(wave["questions"]["max_ms"].is_number() && wave["questions"]["count"] != 0);
    assert_eq!([&check["wrong"], &check["unanswered"], &part(&lines, "recheck")["wrong"]], [0; 3]);
}

#[test]
fn draws_lists_each_run_and_ends_one_at_its_limit() {
    let dir = tempfile::tempdir().unwrap();
    let run = |args: &str| {
        let args = format!("draws --json --engine --seed 5 --count 2 --seconds 1 {args}");
        Run::new(dir.path(), &args.split(' ').collect::<Vec<_>>(), "")
    };
    let lines =
        run("--scale 0 --respell -- --rate 100 --recheck 5 --incident rack").exits(0).json();
    assert_eq!([&lines[0]["draw"]["seed"], &lines[1]["draw"]["seed"]], [5, 6]);
    let summary = part(&lines, "summary");
    assert_eq!(summary["rechecked"]["worst"], 5.0);
    for figure in ["p99_ms", "incident_p99_ms", "load_s", "respelled_cores_ratio"] {
        assert!(summary[figure]["worst"].is_number(), "{figure}");
    }

    let lines = run("--scale 1 --limit-gib 0.001").exits(3).json();
    assert_eq!(lines[0]["draw"]["ended"], "the limit on memory");
    assert!(part(&lines, "summary")["p99_ms"]["median"].is_null());
}
