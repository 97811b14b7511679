//! Intents about sources that routers drop as forged.

use crate::harness::webhook::Pager;
use crate::harness::{Cluster, Run, change, fabric};
use serde_json::json;

#[test]
fn an_intent_that_is_only_about_forged_sources_is_in_doubt() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: serde_json::Value| {
        std::fs::write(dir.path().join(name), text.to_string()).unwrap();
        dir.path().join(name).to_str().unwrap().to_owned()
    };
    let network = write(
        "network.json",
        json!({"switches": [{"name": "r", "edge_ports": ["lan"]}], "links": []}),
    );
    let interfaces = json!([{"name": "lan", "addresses": ["10.1.0.1/24"]}]);
    let ops = json!([
        {"op": "set_interfaces", "interfaces": interfaces},
        {"op": "set_route", "dst": "10.1.0.0/24", "action": {"ports": ["lan"]}},
    ]);
    let base = write("base.jsonl", json!({"switch": "r", "ops": ops}));
    let cluster = Cluster::start(network.as_ref(), &[]);
    cluster.run("load", &[&base], "").exits(0);
    let (router, hosts) = (json!({"switch": "r"}), json!({"switch": "r", "port": "lan"}));
    for (from, src, code) in [
        (&hosts, "10.1.0.0/24", 0),
        (&router, "10.1.0.1", 0),
        (&hosts, "10.1.0.1", 3),
        (&router, "127.0.0.0/8", 3),
    ] {
        let matching = json!({"src": src, "dst": "10.1.0.0/24"});
        let intents = write(
            "intents.jsonl",
            json!({"id": "i", "must": "reach", "from": [from], "match": matching}),
        );
        let args = ["audit", "--network", &network, "--base", &base, "--intents", &intents];
        Run::new(dir.path(), &args, "").exits(code);
        cluster.run("intents", &[&intents], "").exits(code);
        cluster.run("audit", &[], "").exits(code);
    }
}

#[test]
fn a_change_that_breaks_only_such_an_intent_is_unknown_and_pages_nobody() {
    let dir = fabric();
    let interfaces = json!([{"name": "h", "addresses": ["10.1.1.1/24"]}]);
    let declaration =
        change("tor1", 0, &[json!({"op": "set_interfaces", "interfaces": interfaces})]);
    let intent = |(id, src)| {
        let (from, matching) =
            (json!([{"switch": "tor1", "port": "h"}]), json!({"src": src, "dst": "10.1.2.0/24"}));
        format!("{}\n", json!({"id": id, "must": "reach", "from": from, "match": matching}))
    };
    let [base, intents] = ["base.jsonl", "intents.jsonl"].map(|it| dir.path().join(it));
    std::fs::write(&base, crate::harness::base() + &declaration).unwrap();
    std::fs::write(&intents, [("forged", "10.1.1.1"), ("host", "10.1.1.9")].map(intent).concat())
        .unwrap();
    let deny = |seq, src: &str| {
        let op = json!({"op": "set_filter", "id": src, "priority": 1, "match": {"src": src}, "action": "deny"});
        change("tor2", seq, &[op])
    };
    let changes = [deny(1, "10.1.1.1"), deny(2, "10.1.1.9")];
    let expected = ["tor2 1 unknown unmodelled", "tor2 2 unsafe intent"];
    let files = "--network network.json --base base.jsonl --intents intents.jsonl --json";
    for command in ["check -", "check - --from-scratch"] {
        let words = Vec::from_iter(command.split(' ').chain(files.split(' ')));
        let run = Run::new(dir.path(), &words, &changes.concat());
        assert_eq!(run.verdicts(), expected);
        assert_eq!(run.json()[0]["suspected"][0]["intent"], "forged");
    }

    let cluster = Cluster::start(&dir.path().join("network.json"), &[]);
    cluster.run("load", &[base.to_str().unwrap()], "").exits(0);
    cluster.run("intents", &[intents.to_str().unwrap()], "").exits(3);
    let mut pager = Pager::of(&cluster, "0s");
    assert_eq!(cluster.submit(&changes[0]).verdicts(), expected[..1]);
    cluster.run("audit", &[], "").exits(3);
    assert_eq!(cluster.submit(&changes[1]).verdicts(), expected[1..]);
    pager.until("firing", "intent host");
    assert!(!cluster.run("faults", &[], "").stdout.contains("intent forged"));
    assert!(pager.fired().iter().all(|it| !it.contains("forged")), "{:?}", pager.fired());
}
