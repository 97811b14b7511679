//! Intents and waivers, through `check` and through a cluster.

use crate::harness::{Cluster, Run, change, eventually, fabric, route, shared};
use hopcheck_needs::needs;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;

/// A verdict as the cases' `expected.jsonl` has it.
fn outline(verdict: &Value) -> Value {
    let of_witnesses = |field: &str| -> BTreeSet<&str> {
        verdict["violations"]
            .as_array()
            .unwrap()
            .iter()
            .filter_map(|it| it[field].as_str())
            .collect()
    };
    let mut outline = json!({
        "switch": verdict["switch"], "seq": verdict["seq"], "result": verdict["result"],
        "kinds": of_witnesses("kind"), "intents": of_witnesses("intent"),
    });
    if verdict["expected"] == true {
        outline["expected"] = true.into();
    }
    outline
}

fn outlines(run: &Run) -> Vec<String> {
    let mut outlines: Vec<String> = run.json().iter().map(|it| outline(it).to_string()).collect();
    outlines.sort();
    outlines
}

#[needs("../shared/cases")]
#[test]
fn every_operators_case_gets_its_answers_in_one_process_and_on_a_cluster() {
    let cases = shared("cases");
    let cases: Vec<_> = fs::read_dir(cases)
        .unwrap()
        .map(|it| it.unwrap().path())
        .filter(|it| it.is_dir())
        .collect();
    assert!(cases.len() > 20);
    for case in cases {
        let file = |name: &str| case.join(name).to_str().unwrap().to_owned();
        let expected = fs::read_to_string(file("expected.jsonl")).unwrap();
        let mut expected: Vec<String> =
            expected.lines().map(|it| it.parse::<Value>().unwrap().to_string()).collect();
        expected.sort();
        let mut args = vec![
            "check",
            "--json",
            "--network",
            "network.json",
            "--base",
            "base.jsonl",
            "changes.jsonl",
        ];
        let cluster = Cluster::start(&case.join("network.json"), &["--verifiers", "2"]);
        cluster.run("load", &[&file("base.jsonl")], "").exits(0);
        if case.join("intents.jsonl").exists() {
            args.extend(["--intents", "intents.jsonl"]);
            cluster.run("intents", &[&file("intents.jsonl")], "").exits(0);
        }
        assert_eq!(outlines(&Run::new(&case, &args, "")), expected, "{case:?}");
        assert_eq!(
            outlines(&cluster.run("submit", &[&file("changes.jsonl")], "")),
            expected,
            "{case:?}"
        );
    }
}

/// They all hold on the harness's fabric with [`SETUP`].
const INTENTS: &str = r#"{"id": "reach", "must": "reach", "match": {"dst": "10.1.1.0/24", "dport": 80}, "to": [{"switch": "tor1", "port": "h"}]}
{"id": "not_reach", "must": "not_reach", "from": [{"switch": "tor2", "port": "*"}], "match": {"dst": "10.1.1.0/24", "dport": 22}}
{"id": "pass", "must": "pass", "from": [{"switch": "tor2"}], "match": {"dst": "10.1.1.0/24", "dport": 443}, "via": [{"switch": "spine*"}]}
{"id": "avoid", "must": "avoid", "match": {"dst": "10.1.2.0/24", "dscp": 46}, "via": [{"switch": "spine2"}]}
{"id": "agree", "must": "agree", "match": {"dst": "10.1.2.0/24", "dport": 53}}
{"id": "spread", "must": "spread", "from": [{"switch": "tor1"}], "match": {"dst": "10.1.2.0/24"}, "except": [{"dscp": 46}], "ports": 2}
"#;

const SETUP: &str = r#"{"switch": "tor2", "ops": [{"op": "set_filter", "id": "ssh", "priority": 1, "match": {"dport": 22}, "action": "deny"}]}
{"switch": "tor1", "ops": [{"op": "set_filter", "id": "voice", "priority": 1, "match": {"dst": "10.1.2.0/24", "dscp": 46}, "action": {"ports": ["up1"]}}]}
"#;

/// Each breaks the intent of its name, and none is a fault of the three kinds.
fn breaches() -> Vec<(&'static str, String)> {
    let filter = |id: &str, matching: Value, action: Value| json!({"op": "set_filter", "id": id, "priority": 5, "match": matching, "action": action});
    let delete = |id: &str| json!({"op": "delete_filter", "id": id});
    vec![
        ("reach", change("tor1", 1, &[filter("web", json!({"dport": 80}), json!("deny"))])),
        ("not_reach", change("tor2", 1, &[delete("ssh")])),
        (
            "pass",
            change(
                "tor2",
                2,
                &[filter("grab", json!({"dport": 443, "dst": "10.1.1.0/24"}), json!("deliver"))],
            ),
        ),
        ("avoid", change("tor1", 2, &[delete("voice")])),
        ("agree", change("tor1", 3, &[filter("dns", json!({"dport": 53}), json!("deny"))])),
        ("spread", change("tor1", 4, &[route("10.1.2.0/24", &["up2"])])),
    ]
}

#[track_caller]
fn assert_breaks_only(verdict: &Value, id: &str) {
    let outline = outline(verdict);
    assert_eq!(
        (&outline["kinds"], &outline["intents"]),
        (&json!(["intent"]), &json!([id])),
        "{verdict}"
    );
}

fn broken(run: &Run) -> BTreeSet<String> {
    run.json().iter().map(|fault| fault["intent"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn each_kind_of_intent_is_judged_expected_and_audited() {
    let dir = fabric();
    fs::write(dir.path().join("base.jsonl"), crate::harness::base() + SETUP).unwrap();
    fs::write(dir.path().join("intents.jsonl"), INTENTS).unwrap();
    let changes: String = breaches().into_iter().map(|(_, line)| line).collect();
    let run = |command: &str, more: &[&str], stdin: &str| {
        let args = [
            command,
            "--json",
            "--network",
            "network.json",
            "--base",
            "base.jsonl",
            "--intents",
            "intents.jsonl",
            "-",
        ];
        Run::new(dir.path(), &[&args, more].concat(), stdin)
    };
    for method in [&[][..], &["--from-scratch"]] {
        let checked = run("check", method, &changes).exits(1);
        assert_eq!((checked.json().len(), checked.stderr.as_str()), (6, ""));
        checked
            .json()
            .iter()
            .zip(breaches())
            .for_each(|(verdict, (id, _))| assert_breaks_only(verdict, id));
        assert_eq!(broken(&run("audit", method, &changes).exits(1)).len(), 6);
    }
    for (intent, exit) in [("reach", 0), ("agree", 1)] {
        let mut line: Value = breaches()[0].1.parse().unwrap();
        line["expect"] = json!([{"kind": "intent", "intent": intent}]);
        run("check", &[], &line.to_string()).exits(exit);
    }
}

#[test]
fn a_cluster_keeps_its_intents_through_a_load_a_new_leader_and_a_restart() {
    let dir = fabric();
    let mut cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &["-"], "").exits(0);
    let on_empty_tables = cluster.run("intents", &["-"], INTENTS).exits(0);
    assert_eq!(broken(&on_empty_tables), ["reach", "spread"].map(String::from).into());
    cluster.run("load", &["-"], &(crate::harness::base() + SETUP)).exits(0);
    assert_eq!(cluster.run("intents", &[], "").json().len(), 6);
    let misspelt = cluster.run(
        "intents",
        &["-"],
        r#"{"id": "a", "must": "reach", "to": [{"switch": "tro*"}]}"#,
    );
    assert!(misspelt.exits(2).stderr.contains("line 1: to[0]: matches no switch"));

    for (index, (id, line)) in breaches().into_iter().enumerate() {
        match index {
            1 => assert_eq!(cluster.run("intents", &["-"], INTENTS).exits(0).json().len(), 1),
            2 => cluster.kill(&cluster.leader()),
            4 => {
                cluster.stop();
                cluster.resume();
            }
            _ => {}
        }
        for flags in [&["--dry-run", "-"][..], &["--if-safe", "-"], &["-"]] {
            assert_breaks_only(&cluster.run("submit", flags, &line).exits(1).json()[0], id);
        }
    }
    assert_eq!(broken(&cluster.run("audit", &[], "").exits(1)).len(), 6);
    for typo in ["", "\n", r#"{"id": "web", "must": "reach", "match": {"dport": [443, 80]}}"#] {
        cluster.run("intents", &["-"], typo).exits(2);
    }
    assert_eq!(cluster.run("intents", &[], "").json().len(), 6);
    cluster.run("intents", &["--allow-empty", "-"], "").exits(0);
    cluster.run("audit", &[], "").exits(0);
}

#[test]
fn a_waiver_makes_findings_expected_until_it_ends() {
    let mut cluster = Cluster::fabric(&[]);
    let null = |seq, dst: &str| {
        change("spine1", seq, &[json!({"op": "set_route", "dst": dst, "action": "discard"})])
    };
    let waive = |cluster: &Cluster, length| {
        let args = [
            "--kind",
            "black_hole",
            "--match",
            r#"{"dst": "10.1.1.0/24"}"#,
            "--reason",
            "attack",
            "--for",
            length,
        ];
        cluster.run("waive", &args, "").exits(0).json().remove(0)
    };
    let waiver = waive(&cluster, "1h");
    cluster.kill(&cluster.leader());
    cluster.run("submit", &["--if-safe", "-"], &null(1, "10.1.2.9")).exits(1);
    cluster.run("submit", &["--dry-run", "-"], &null(1, "10.1.1.1")).exits(0);
    let gated =
        cluster.run("submit", &["--if-safe", "-"], &null(1, "10.1.1.1")).exits(0).json().remove(0);
    assert_eq!(
        [&gated["result"], &gated["expected"], &gated["recorded"]],
        [&json!("unsafe"), &json!(true), &json!(true)]
    );
    cluster.submit(&null(2, "10.1.1.2")).exits(0);

    cluster.run("waivers", &["--withdraw", waiver["id"].as_str().unwrap()], "").exits(0);
    cluster.submit(&null(3, "10.1.1.3")).exits(1);
    cluster.submit(&null(2, "10.1.1.2")).exits(0);
    waive(&cluster, "1s");
    eventually("the second waiver expires", || {
        let listed = cluster.run("waivers", &[], "").json();
        (listed.len() == 2
            && listed.iter().all(|it| it["active"] == false && it["reason"] == "attack"))
        .then_some(())
    });
    cluster.submit(&null(4, "10.1.1.4")).exits(1);
}

#[test]
fn suggested_intents_hold_and_catch_a_hijack() {
    let cluster = Cluster::fabric(&[]);
    let (dir, files) = (cluster.dir.path(), ["--network", "network.json", "--base", "base.jsonl"]);
    let drafts = Run::new(dir, &[&["intents", "suggest"], &files[..]].concat(), "").exits(0);
    assert_eq!(drafts.json().len(), 4);
    assert_eq!(
        Run::new(dir, &["intents", "suggest", "--server", &cluster.server], "").exits(0).stdout,
        drafts.stdout
    );
    assert_eq!(cluster.run("intents", &["-"], &drafts.stdout).exits(0).stdout, "");
    let hijack = cluster.submit(&change("tor2", 1, &[route("10.1.1.128/25", &["h"])])).exits(1);
    let ids = json!(["owner of 10.1.1.0/24 in default", "reach 10.1.1.0/24 in default"]);
    assert_eq!(outline(&hijack.json()[0])["intents"], ids);
}

#[test]
fn management_ports_alter_no_draft_but_for_its_entries() {
    let drafted = |is_managed: bool| {
        let dir = tempfile::tempdir().unwrap();
        let leaf = |n| {
            let routes =
                format!("10.1.{n}.0/24 dev swp9\n10.1.{}.0/24 via 10.0.{n}.0 dev swp1", 3 - n);
            (vec![("swp1", format!("10.0.{n}.1/31")), ("swp9", format!("10.1.{n}.1/24"))], routes)
        };
        let spine = (
            vec![("swp1", "10.0.1.0/31".into()), ("swp2", "10.0.2.0/31".into())],
            "10.1.1.0/24 via 10.0.1.1 dev swp1\n10.1.2.0/24 via 10.0.2.1 dev swp2".into(),
        );
        for ((name, (mut ports, mut routes)), n) in
            [("leaf1", leaf(1)), ("leaf2", leaf(2)), ("spine", spine)].into_iter().zip(1..)
        {
            if is_managed {
                ports.push(("eth0", format!("192.168.9.{n}/24")));
                routes += "\n192.168.9.0/24 dev eth0";
            }
            let port =
                |((name, ip), index)| format!("{index}: {name}: <UP,LOWER_UP>\n inet {ip}\n");
            let own = dir.path().join("dumps").join(name);
            fs::create_dir_all(&own).unwrap();
            fs::write(
                own.join("interfaces.txt"),
                String::from_iter(ports.into_iter().zip(2..).map(port)),
            )
            .unwrap();
            fs::write(own.join("routes.txt"), routes).unwrap();
        }
        Run::new(dir.path(), &["import", "linux", "dumps", "--out", "."], "").exits(0);
        let files = ["--network", "network.json", "--base", "base.jsonl"];
        let drafts =
            Run::new(dir.path(), &[&["intents", "suggest"], &files[..]].concat(), "").exits(0);
        fs::write(dir.path().join("drafts.jsonl"), &drafts.stdout).unwrap();
        let deny = json!({"op": "set_route", "dst": "10.1.2.0/24", "action": "deny"});
        let check = [&["check", "--intents", "drafts.jsonl", "-"], &files[..]].concat();
        let said = Run::new(dir.path(), &check, &change("spine", 1, &[deny])).exits(1).stdout;
        assert!(said.contains("reach 10.1.2.0/24"), "{said}");
        let mut all = drafts.json();
        all.iter_mut().for_each(|it| _ = it.as_object_mut().unwrap().remove("from"));
        all
    };
    assert_eq!(drafted(true), drafted(false));
}
