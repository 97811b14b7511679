//! `check` and `audit` on files.

use crate::harness::{Run, change, fabric, route};
use serde_json::json;

fn run(command: &str, flags: &[&str], changes: &str) -> Run {
    let files = [command, "--network", "network.json", "--base", "base.jsonl", "-"];
    Run::new(fabric().path(), &[&files, flags].concat(), changes)
}

fn check(changes: &str) -> Run {
    run("check", &["--json"], changes)
}

/// Makes spine1 send rack 2's traffic back to rack 1.
fn bounce(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.0/24", &["t1"])])
}

fn mend(seq: u64) -> String {
    change("spine1", seq, &[route("10.1.2.0/24", &["t2"])])
}

#[test]
fn a_loop_is_raised_once_with_the_cut_on_its_hops() {
    let run = check(&(change("tor1", 1, &[]) + &bounce(1) + &bounce(2) + &mend(3))).exits(1);
    assert_eq!(
        run.verdicts(),
        ["tor1 1 safe", "spine1 1 unsafe loop", "spine1 2 safe", "spine1 3 safe"]
    );
    let path = &run.json()[1]["violations"][0]["paths"][0];
    assert_eq!(path["end"], "loop");
    assert!(path["hops"].as_array().unwrap().iter().all(|hop| hop["seq"] == 1), "{path}");
}

#[test]
fn a_switch_that_after_names_twice_is_refused() {
    let line = r#"{"switch": "tor1", "seq": 1, "ops": [], "after": {"tor2": 5, "tor2": 0}}"#;
    assert!(check(line).exits(2).stdout.contains("names a switch twice"));
}

#[test]
fn a_report_has_no_character_that_xml_forbids() {
    let dir = fabric();
    let args = ["check", "--network", "network.json", "--junit", "report.xml", "-"];
    let odd_field = r#"{"switch": "tor1", "seq": 1, "ops": [], "\uffff": 1}"#;
    Run::new(dir.path(), &args, &(change("tor\u{fffe}", 1, &[]) + odd_field)).exits(2);
    let report = std::fs::read_to_string(dir.path().join("report.xml")).unwrap();
    assert!(report.contains("fffe") && !report.contains(['\u{fffe}', '\u{ffff}']), "{report}");
}

#[test]
fn plain_output_says_what_breaks_and_where() {
    let text = run("check", &[], &bounce(1)).exits(1).stdout;
    for part in ["UNSAFE  spine1 #1", "loop for traffic from", "10.1.2.0/24", "out t1", "blame:"] {
        assert!(text.contains(part), "no {part:?} in:\n{text}");
    }
}

#[test]
fn early_changes_wait_and_repeats_get_their_first_answer() {
    let lines = [mend(2), bounce(1), bounce(1), mend(1), change("tor1", 5, &[])].concat();
    let run = check(&lines).exits(2);
    let wanted = [
        "spine1 1 unsafe loop",
        "spine1 2 safe",
        "spine1 1 unsafe loop",
        "spine1 1 refused",
        "tor1 5 unknown held",
    ];
    assert_eq!(run.verdicts(), wanted);
    assert_eq!(run.json()[0], run.json()[2]);
    check(&mend(2)).exits(3);
}

#[test]
fn a_bad_line_is_named_and_loses_no_other() {
    let run = check(&format!(
        "\n{}{{\n{}",
        change("tor1", 1, &[route("10/8", &[])]),
        change("tor1", 1, &[])
    ));
    assert_eq!(run.verdicts(), ["tor1 1 refused", "null refused", "tor1 1 safe"]);
    assert!(run.exits(2).stderr.contains("standard input, line 2: ops[0].dst: "));
}

#[test]
fn an_expected_fault_stops_nothing_and_meta_comes_back() {
    let line = json!({"switch": "spine1", "seq": 1, "ops": [route("10.1.2.0/24", &["t1"])],
        "expect": [{"kind": "loop", "match": {"dst": "10.1.0.0/16"}}], "meta": {"ticket": 7}});
    let verdict = &check(&line.to_string()).exits(0).json()[0];
    assert_eq!((&verdict["result"], &verdict["expected"]), (&json!("unsafe"), &json!(true)));
    assert_eq!(verdict["meta"], line["meta"]);
}

#[test]
fn an_atomic_file_is_judged_by_its_end_state_or_not_at_all() {
    let atomic = |lines: &[String]| run("check", &["--json", "--atomic"], &lines.concat());
    assert_eq!(
        atomic(&[bounce(1), mend(2)]).exits(0).verdicts(),
        ["spine1 1 safe", "spine1 2 safe"]
    );
    assert_eq!(
        atomic(&[mend(1), bounce(2)]).exits(1).verdicts(),
        ["spine1 1 unsafe loop", "spine1 2 unsafe loop"]
    );
    assert_eq!(
        atomic(&[mend(1), mend(3)]).exits(2).verdicts(),
        ["spine1 1 refused", "spine1 3 unknown held"]
    );
}

#[test]
fn topology_edits_are_judged_and_later_lines_can_use_them() {
    let edit = |edit| format!("{}\n", json!({ "edits": [edit] }));
    let lines = [
        edit(json!({"op": "add_switch", "switch": "tor3", "edge_ports": ["h"], "transit": true})),
        change("tor3", 1, &[route("0.0.0.0/0", &["h"])]),
        edit(json!({"op": "remove_link", "link": ["tor2", "up1", "spine1", "t2"]})),
        edit(json!({"op": "remove_link", "link": ["tor2", "up1", "spine1", "t2"]})),
    ];
    let wanted =
        ["null unsafe black_hole", "tor3 1 safe", "null unsafe black_hole", "null refused"];
    assert_eq!(check(&lines.concat()).exits(2).verdicts(), wanted);
}

#[test]
fn an_audit_lists_what_stands_after_the_changes() {
    assert_eq!(run("audit", &["--json"], &(bounce(1) + &mend(2))).exits(0).stdout, "");
    let faults = run("audit", &["--json"], &bounce(1)).exits(1).json();
    assert_eq!(faults.iter().map(|fault| &fault["kind"]).collect::<Vec<_>>(), ["loop"]);
}

#[test]
fn standard_input_for_two_files_is_an_error_and_not_an_empty_file() {
    let (dir, args) = (fabric(), ["check", "--network", "network.json", "--base", "-", "-"]);
    let run = Run::new(dir.path(), &args, &crate::harness::base()).exits(2);
    assert!(run.stderr.contains("two files"), "{run:?}");
}

#[test]
fn a_base_with_a_bad_line_gives_no_verdicts() {
    let dir = fabric();
    std::fs::write(dir.path().join("bad.jsonl"), change("tor1", 0, &[]) + &change("tor9", 0, &[]))
        .unwrap();
    let args = ["check", "--json", "--network", "network.json", "--base", "bad.jsonl", "-"];
    let run = Run::new(dir.path(), &args, &mend(1)).exits(2);
    assert_eq!(run.stdout, "");
    assert!(run.stderr.contains("bad.jsonl, line 2: switch: unknown switch"), "{}", run.stderr);
}

#[test]
fn reports_keep_users_text_as_text() {
    let dir = fabric();
    let lines = bounce(1) + &change("<b>\n# x", 1, &[]);
    let args = [
        "check",
        "--network",
        "network.json",
        "--base",
        "base.jsonl",
        "--junit",
        "j.xml",
        "--markdown",
        "r.md",
        "-",
    ];
    Run::new(dir.path(), &args, &lines).exits(2);
    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let (junit, markdown) = (read("j.xml"), read("r.md"));
    assert!(
        junit.contains(r#"errors="1" failures="1""#)
            || junit.contains(r#"failures="1" errors="1""#),
        "{junit}"
    );
    assert!(!junit.contains("<b>"), "{junit}");
    let outside_code: Vec<&str> =
        markdown.lines().filter(|it| !it.is_empty() && !it.starts_with("    ")).collect();
    assert_eq!(outside_code, ["## hopcheck: failed", "2 changes: 1 unsafe, 1 refused."]);
}

#[test]
fn an_audit_lists_a_loop_among_transit_switches_that_deny_all_that_comes_to_them() {
    let dir = fabric();
    let network = json!({
        "switches": [{"name": "tor"}, {"name": "a", "transit": true}, {"name": "b", "transit": true}],
        "links": [["tor", "a", "a", "down"], ["tor", "b", "b", "down"], ["a", "across", "b", "across"]]});
    std::fs::write(dir.path().join("network.json"), network.to_string()).unwrap();
    let shut = json!({"op": "set_filter", "id": "shut", "priority": 1, "ports": ["down"],
        "match": {}, "action": "deny"});
    let bounce = |switch| change(switch, 0, &[route("10.0.0.1", &["across"]), shut.clone()]);
    let base = change("tor", 0, &[route("10.0.0.1", &["a", "b"])]) + &bounce("a") + &bounce("b");
    let args = ["audit", "--json", "--network", "network.json", "--base", "-"];
    let faults = Run::new(dir.path(), &args, &base).exits(1).json();
    assert_eq!(Vec::from_iter(faults.iter().map(|it| &it["cause"])), ["packets go round a, b"]);
}
