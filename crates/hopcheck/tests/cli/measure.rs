//! `gen`, `bench`, `scoreboard` and `demo`.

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
fn a_day_gives_the_waits_of_each_sort_of_user() {
    let few = "--engineers 2 --watchers 2 --dry-runs 5 --recheck 20 --patience-s 180";
    let run = with_cluster(&format!("bench --job day --scale 0 --seconds 6 --rate 200 {few}"));
    let lines = run.json();
    let wave = part(&lines, "wave");
    for sort in ["gated", "not_gated", "incident", "watched", "dry_runs"] {
        assert!(wave[sort]["count"].as_u64() > Some(0), "{sort}");
    }
    assert!(wave["questions"]["traces"]["count"].as_u64() > Some(0));
    assert!(wave["outage"]["harm"] == "killed" && wave.get("paged_ms").is_some());
    assert_eq!(part(&lines, "check")["unanswered"], 0);
    for name in ["check", "recheck"] {
        assert_eq!(part(&lines, name)["wrong"], 0);
    }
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
fn bench_gives_each_roles_costs_and_the_waits_of_gated_changes_and_watchers_apart() {
    let extras = "--roofline --watchers 3 --if-safe --gate-one-in 2 --recheck 0";
    let lines = with_cluster(&format!("bench {SMALL} {extras}")).exits(0).json();
    let count = |row: &str| part(&lines, "wave")[row]["count"].as_u64().unwrap();
    assert!(count("gated") > 0 && count("not_gated") > 0);
    assert_eq!(count("gated") + count("not_gated"), count("all"));
    assert_eq!(count("watched"), 3 * count("all"));
    assert!(part(&lines, "wave")["watched"]["max_ms"].is_number());
    let roles = part(&lines, "roofline")["roles"].as_array().unwrap();
    assert_eq!(roles.len(), 5);
    for figure in ["floor_us", "cpu_us", "allocations", "link_bytes"] {
        assert!(roles.iter().all(|role| role[figure].as_f64() > Some(0.0)), "{roles:?}");
    }
}

/// Planted faults tie ungated switches' changes to gated ones that are first turned down.
#[test]
fn a_partly_gated_wave_makes_no_switch_blind() {
    let wave = "--scale 0 --seed 1 --seconds 1 --rate 2000 --broad 0.01 --faults 0.05";
    let args = format!("bench {wave} --if-safe --gate-one-in 2 --recheck 40 --patience-s 180");
    let lines = with_cluster(&args).exits(0).json();
    assert!(part(&lines, "check")["unsafe"].as_u64() > Some(100));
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
    for topic in ["audits", "diffs", "traces", "searches"] {
        let waits = &wave["questions"][topic];
        assert!(waits["max_ms"].is_number() && waits["count"] != 0, "{topic}: {waits}");
    }
    assert_eq!([&check["wrong"], &check["unanswered"], &part(&lines, "recheck")["wrong"]], [0; 3]);
}

#[test]
fn the_scoreboard_lists_each_run_and_ends_one_at_its_limit() {
    let dir = tempfile::tempdir().unwrap();
    let run = |args: &str| {
        let args =
            format!("scoreboard draws --json --seed 5 --count 2 --seconds 1 --parallel 1 {args}");
        Run::new(dir.path(), &args.split(' ').collect::<Vec<_>>(), "")
    };
    let lines =
        run("--scale 0 --respell -- --rate 100 --recheck 5 --incident rack").exits(0).json();
    assert_eq!([&lines[0]["row"]["name"], &lines[1]["row"]["name"]], ["family:5", "family:6"]);
    assert!(lines[0]["row"]["slowest"][0]["ops"].as_str().unwrap().starts_with("{\"op\""));
    let summary = part(&lines, "summary");
    assert_eq!(
        [&summary["rechecked"]["worst"], &summary["reached_percent"]["worst"]],
        [5.0, 100.0]
    );
    for figure in ["p99_ms", "incident_p99_ms", "load_s", "respelled_cores_ratio"] {
        assert!(summary[figure]["worst"].is_number(), "{figure}");
    }

    let lines = run("--scale 1 --limit-gib 0.001").exits(3).json();
    assert_eq!(lines[0]["row"]["ended"], "the limit on memory");
    assert!(part(&lines, "summary")["p99_ms"]["median"].is_null());

    let lines = run("--scale 0.3 --load-s 0.001").exits(3).json();
    assert_eq!(lines[0]["row"]["ended"], "the limit on time, in the load");
}

#[test]
fn bench_checks_a_folder_against_its_labels() {
    let dir = tempfile::tempdir().unwrap();
    let run = |args: &str| Run::new(dir.path(), &args.split(' ').collect::<Vec<_>>(), "");
    let made = run(&format!("gen family --seed 6 {SMALL} --json --out draw")).exits(0).json();
    let (folder, changes) = (dir.path().join("draw"), made[0]["changes"].as_u64().unwrap());
    let answered = |lines: &[Value]| {
        let check = part(lines, "check");
        assert!(
            check["unsafe"] != 0 && check["wrong"] == 0 && part(lines, "recheck")["wrong"] == 0
        );
        check["safe"].as_u64().unwrap() + check["unsafe"].as_u64().unwrap()
    };
    let bench = format!("bench {} --recheck 10 --patience-s 180", folder.display());
    assert_eq!(answered(&with_cluster(&bench).exits(0).json()), changes);
    let engine = "bench draw --job engine --json --recheck 10";
    assert_eq!(answered(&run(engine).exits(0).json()), changes);
    assert!(answered(&run(&format!("{engine} --seconds 0.5")).exits(0).json()) < changes);

    let labels = folder.join("labels.jsonl");
    let [truth, wave] =
        [&labels, &folder.join("wave.jsonl")].map(|it| fs::read_to_string(it).unwrap());
    let parse = |line: &str| line.parse::<Value>().unwrap();
    let mut lie = parse(truth.lines().next().unwrap());
    (lie["kinds"], lie["result"]) = (["intent"].into(), "unsafe".into());
    fs::write(&labels, lie.to_string()).unwrap();
    let lines = run(engine).exits(0).json();
    let check = part(&lines, "check");
    assert_eq!([&check["wrong"], &check["wrong_labels"]["wrong"]], [0, 1]);

    // A change's `expect` is taken to cover its fault, so an answer that doesn't say so is wrong.
    let is_settled = |it: &Value| it["kinds"][0].is_string() && it["open"][0].is_null();
    let fault = truth.lines().map(parse).find(is_settled).unwrap();
    let misled = wave.lines().map(parse).map(|mut it| {
        if (&it["switch"], &it["seq"]) == (&fault["switch"], &fault["seq"]) {
            it["expect"] = parse(r#"[{"kind": "intent"}]"#);
        }
        format!("{it}\n")
    });
    fs::write(folder.join("wave.jsonl"), String::from_iter(misled)).unwrap();
    fs::write(&labels, truth).unwrap();
    let lines = run("scoreboard draw --json").exits(2).json();
    assert_eq!(lines[0]["row"]["wrong"], 1.0);
    fs::write(folder.join("wave.jsonl"), &wave).unwrap();
    fs::remove_file(labels).unwrap();
    assert_eq!(part(&run(engine).exits(0).json(), "check")["open"], changes);

    let refusal = |args: &str| run(args).exits(2).stderr;
    assert!(refusal("bench draw --rate 5").contains("give only --seconds"));
    assert!(refusal("bench drow").contains("no folder"));
    fs::write(folder.join("wave.jsonl"), format!("{0}\n{0}", wave.lines().next().unwrap()))
        .unwrap();
    assert!(refusal(engine).contains("line 2: this switch's next `seq` is 2"));
}
