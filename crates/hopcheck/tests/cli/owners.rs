//! The built-in intents of imported subnets, and the intent `uplinks`.

use serde_json::{Value, json};

use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, route};
use crate::stateful::{FILES, Router, import};

const RACK: &str = "10.1.2.0/24";
const ID: &str = "built-in: owner of 10.1.2.0/24 in default";

/// Two racks and a border under two spines. The subnet of `b`'s `lab` isn't announced.
const FABRIC: [Router; 5] = [
    ("a", "lan 10.1.1.1/24 s 10.0.1.0/31 t 10.0.2.0/31", "default 10.0.1.1 s"),
    ("b", "lan 10.1.2.1/24 lab 10.9.0.1/24 s 10.0.1.2/31 t 10.0.2.2/31", "default 10.0.1.3 s"),
    (
        "border",
        "wan 192.0.2.1/24 s 10.0.1.4/31 t 10.0.2.4/31",
        "10.1.1.0/24 10.0.1.5 s 10.1.2.0/24 10.0.1.5 s default 192.0.2.2 wan",
    ),
    (
        "s",
        "a 10.0.1.1/31 b 10.0.1.3/31 border 10.0.1.5/31",
        "10.1.1.0/24 10.0.1.0 a 10.1.2.0/24 10.0.1.2 b default 10.0.1.4 border",
    ),
    (
        "t",
        "a 10.0.2.1/31 b 10.0.2.3/31 border 10.0.2.5/31",
        "10.1.1.0/24 10.0.2.0 a 10.1.2.0/24 10.0.2.2 b default 10.0.2.4 border",
    ),
];

fn imported() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    import(dir.path(), &FABRIC);
    dir
}

fn on_files(dir: &tempfile::TempDir, words: &str, stdin: &str) -> Run {
    Run::new(dir.path(), &Vec::from_iter(words.split(' ').chain(FILES)), stdin)
}

fn withdrawal() -> Value {
    json!({"op": "delete_route", "dst": RACK})
}

#[test]
fn a_rack_whose_packets_leave_by_the_default_route_breaks_its_intent() {
    let dir = imported();
    on_files(&dir, "audit", "").exits(0);
    let lost = change("border", 1, &[withdrawal()]);
    let expect = json!([{"kind": "intent", "intent": ID}]);
    let meant = json!({"switch": "border", "seq": 1, "ops": [withdrawal()], "expect": expect});
    let declared = json!({"op": "set_owned", "id": "moved", "dst": RACK});
    for check in ["check - --json", "check - --json --from-scratch"] {
        let verdicts = on_files(&dir, check, &lost).exits(1).json();
        assert_eq!(verdicts[0]["violations"][0]["intent"], ID);
        on_files(&dir, check, &meant.to_string()).exits(0);
        on_files(&dir, check, &change("a", 1, &[route(RACK, &["lan"])])).exits(1);
        on_files(&dir, check, &change("a", 1, &[route(RACK, &["lan"]), declared.clone()])).exits(0);
    }
    assert!(on_files(&dir, "audit -", &lost).exits(1).stdout.contains(ID));

    let taken = json!({"id": ID, "must": "reach"}).to_string();
    std::fs::write(dir.path().join("intents.jsonl"), taken).unwrap();
    let refusal = on_files(&dir, "audit --intents intents.jsonl", "").exits(2).stderr;
    assert!(refusal.contains("only built-in intents may"), "{refusal}");
}

#[test]
fn the_gate_turns_that_down_and_a_report_of_it_pages() {
    let dir = imported();
    let [network, base] = [FILES[1], FILES[3]].map(|it| dir.path().join(it));
    let mut cluster = Cluster::start(&network, &[]);
    cluster.run("load", &[base.to_str().unwrap()], "").exits(0);
    cluster.submit(&change(
        "b",
        1,
        &[json!({"op": "set_owned", "id": "new", "dst": "10.1.2.0/25"})],
    ));
    cluster.submit(&change("b", 2, &[json!({"op": "delete_owned", "id": "new"})])).exits(0);
    cluster.stop();
    cluster.resume();
    let mut pager = Pager::of(&cluster, "0s");
    let lost = change("border", 1, &[withdrawal()]);
    let gated = cluster.run("submit", &["--if-safe", "-"], &lost).exits(1).json();
    assert_eq!(gated[0]["recorded"], false);

    cluster.submit(&lost).exits(1);
    let alert = pager.until("firing", ID);
    assert_eq!(alert["labels"]["severity"], "critical");
    let faults = cluster.run("faults", &[], "").exits(1).json();
    assert!(faults[0]["blast"]["cut_off"].as_u64() > Some(0), "{faults:?}");
    cluster.submit(&change("border", 2, &[route(RACK, &["s"])])).exits(0);
    pager.until_none_fires();
    assert_eq!(pager.fired().len(), 1, "{:?}", pager.fired());

    let waiver = ["--kind", "intent", "--intent", ID, "--reason", "retiring", "--for", "1h"];
    cluster.run("waive", &waiver, "").exits(0);
    cluster.submit(&change("border", 3, &[withdrawal()])).exits(0);
}

#[test]
fn a_diff_shows_a_partial_loss_and_a_delivery_that_moved() {
    let dir = imported();
    let ways = |changes: &str| {
        let shifts = on_files(&dir, "diff - --json", changes).json();
        let own = shifts.iter().filter(|it| it["addresses"].to_string().contains(RACK));
        Vec::from_iter(own.map(|it| (it["reachability"].clone(), it["after"]["end"].clone())))
    };
    assert_eq!(ways(&change("border", 1, &[withdrawal()])), [(json!("moved"), json!("delivered"))]);
    let null = json!({"op": "set_route", "dst": RACK, "action": "discard"});
    let partial = change("a", 1, &[route(RACK, &["s", "t"])]) + &change("t", 1, &[null]);
    assert_eq!(ways(&partial), [(json!("degraded"), json!("discard"))]);
}

#[test]
fn one_line_names_the_least_number_of_uplinks() {
    let dir = imported();
    let intent = json!({"id": "two", "must": "uplinks", "from": [{"switch": "a"}], "ports": 2});
    std::fs::write(dir.path().join("intents.jsonl"), intent.to_string()).unwrap();
    // Other destinations, such as the links' subnets, need only one.
    let changes = [
        change("a", 1, &[route(RACK, &["s", "t"])]),
        change("a", 2, &[json!({"op": "set_port", "port": "t", "up": false})]),
    ];
    on_files(&dir, "audit - --intents intents.jsonl", &changes[0]).exits(0);
    for check in ["check -", "check - --from-scratch"] {
        let words = format!("{check} --json --intents intents.jsonl");
        let verdicts = on_files(&dir, &words, &changes.concat()).json();
        assert_eq!(verdicts[0]["result"], "safe");
        let mut broken = verdicts[1]["violations"].as_array().unwrap().iter();
        assert!(broken.any(|it| it["intent"] == "two"), "{verdicts:?}");
    }
}
