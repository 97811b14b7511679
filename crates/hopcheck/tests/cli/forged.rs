//! Intents about sources that routers drop as forged.

use crate::harness::{Cluster, Run};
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
