//! A controller gates changes of a switch that has an agent.

use super::pair::{H2, Pair, SELDOM};
use crate::harness::{change, eventually, route};
use hopcheck_needs::needs;
use serde_json::{Value, json};

fn gate(pair: &Pair, op: Value) {
    eventually("the gate passes it", || {
        let line = change("r1", pair.seq() + 1, std::slice::from_ref(&op));
        (pair.cluster.run("submit", &["--if-safe", "-"], &line).code == 0).then_some(())
    });
}

#[needs("root", "nft", "ping")]
#[test]
fn what_the_router_does_to_a_gated_prefix_is_reported_at_once() {
    let mut pair = Pair::imported("");
    pair.start_agent(&[SELDOM, &["--install-within-s", "3600"]].concat());
    gate(&pair, route("10.1.2.0/24", &["up2"]));
    pair.batch("route replace blackhole 10.1.2.0/24");
    pair.until_traced(H2, "discard");
    eventually("the loss is certain", || {
        pair.verdicts().into_iter().find(|it| it["violations"][0]["kind"] == "black_hole")
    });
    pair.batch("route replace 10.1.2.0/24 via 10.2.2.2");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gated_filter_gives_way_to_the_agents_copy_and_only_a_missing_one_is_flagged() {
    let mut pair = Pair::imported(
        "nft 'add table inet t; add chain inet t c { type filter hook prerouting priority 0; }'",
    );
    let ban = |id, dst| json!({"op": "set_filter", "id": id, "priority": 0, "match": {"dst": dst}, "action": "deny"});
    let until_gone = |pair: &Pair, id| {
        eventually("it is deleted", || (!pair.shown().contains(id)).then_some(()))
    };
    let is_flagged = |pair: &Pair| pair.verdicts().iter().any(|it| it["meta"]["agent"].is_string());

    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "3600"]);
    gate(&pair, ban("installed", H2));
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} drop"));
    until_gone(&pair, "installed");
    pair.until_traced(H2, "denied");
    assert!(!is_flagged(&pair));

    pair.stop("r1", "agent");
    pair.start_agent(&["--compare-every-s", "1", "--install-within-s", "1"]);
    gate(&pair, ban("missing", "10.1.2.11"));
    until_gone(&pair, "missing");
    eventually("it is flagged", || is_flagged(&pair).then_some(()));
}
