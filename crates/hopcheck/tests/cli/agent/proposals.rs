//! Edits of a router's own rules, proposed by `agent --propose` before they are installed.

use std::collections::BTreeSet;
use std::process::Output;

use hopcheck_needs::needs;
use serde_json::{Value, json};

use super::controllers::{PATIENT, gate};
use super::pair::{H2, Pair};
use crate::harness::eventually;

const CHAIN: &str =
    "nft 'add table inet t; add chain inet t c { type filter hook forward priority 0; }'";

/// Runs `agent --propose` on r1, with a folder of these files.
fn propose(pair: &Pair, files: &[(&str, &str)]) -> Output {
    let dir = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(dir.path().join(name), text).unwrap());
    pair.agent("r1", &pair.cluster).arg("--propose").arg(dir.path()).output().unwrap()
}

/// The gate's answer to that, and the change.
fn gated(pair: &Pair, file: (&str, &str)) -> (Value, Value) {
    eventually("the gate decides", || {
        let output = propose(pair, &[file]);
        assert!(output.status.success(), "{output:?}");
        let line = String::from_utf8(output.stdout).unwrap();
        let verdict = pair.cluster.run("submit", &["--if-safe", "-"], &line).json().remove(0);
        let is_early = ["blind_spot", "stale", "pending"].iter().any(|it| verdict["reason"] == *it);
        (!is_early).then(|| (verdict, line.parse().unwrap()))
    })
}

/// r1's recorded filters, without their ids.
fn filters(pair: &Pair) -> BTreeSet<String> {
    let mut shown: Value = pair.shown().parse().unwrap();
    let all = shown["ops"].as_array_mut().unwrap().iter_mut().filter(|it| it["op"] == "set_filter");
    let unnamed = |filter: &mut Value| {
        filter["id"].take();
        filter.to_string()
    };
    all.map(unnamed).collect()
}

/// The edit passes the gate and is in the cut. Once `script` has installed it, the agent has nothing to mend.
#[track_caller]
fn passes_and_installs(pair: &Pair, file: (&str, &str), script: &str, end: &str) {
    let (verdict, change) = gated(pair, file);
    assert_eq!(verdict["recorded"], true, "{verdict} {change}");
    assert_eq!(eventually("r1 is known", || Some(pair.traced(H2)).filter(|it| it != "blind")), end);
    let proposed = filters(pair);
    pair.sh("r1", script);
    pair.until_all_is_reported();
    pair.until_traced(H2, end);
    assert_eq!(filters(pair), proposed, "{script}");
}

fn edited_nftables(pair: &Pair, edit: impl FnOnce(&mut Vec<Value>)) -> String {
    let mut listing: Value = pair.sh("r1", "nft -j list ruleset").parse().unwrap();
    edit(listing["nftables"].as_array_mut().unwrap());
    serde_json::to_string_pretty(&listing).unwrap()
}

fn without_handle(pair: &Pair, handle: u64) -> String {
    edited_nftables(pair, |all| all.retain(|it| it["rule"]["handle"] != handle))
}

#[needs("root", "nft", "ping")]
#[test]
fn a_permit_and_its_deletion_are_firm_as_edits_of_nftables() {
    let mut pair = Pair::imported(&format!(
        "{CHAIN}; nft add rule inet t c iifname host oifname up1 drop
        nft add rule inet t c ip daddr 192.0.2.7 limit rate 9/second drop
        echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter"
    ));
    pair.start_agent(PATIENT);
    pair.until_traced(H2, "denied");
    let to_h2 =
        json!({"op": "==", "left": {"payload": {"protocol": "ip", "field": "daddr"}}, "right": H2});
    let expr = json!([{"match": to_h2}, {"accept": null}]);
    let permit = json!({"rule": {"family": "inet", "table": "t", "chain": "c", "expr": expr}});
    let listing = edited_nftables(&pair, |all| all.insert(all.len() - 2, permit));
    let script = format!("nft insert rule inet t c ip daddr {H2} accept");
    passes_and_installs(&pair, ("nft.json", &listing), &script, "delivered");
    let script = "nft delete rule inet t c handle 4";
    passes_and_installs(&pair, ("nft.json", &without_handle(&pair, 4)), script, "denied");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_deny_by_hand_is_lifted_by_a_proposal_which_frees_its_id() {
    let mut pair = Pair::imported(CHAIN);
    pair.start_agent(PATIENT);
    let ban = json!({"op": "set_filter", "id": "ban", "priority": 0, "match": {"dst": H2}, "action": "deny"});
    gate(&pair, ban.clone());
    pair.sh("r1", &format!("nft add rule inet t c ip daddr {H2} drop"));
    eventually("it is reported", || pair.shown().contains("nft t c 2").then_some(()));
    let script = "nft flush chain inet t c";
    passes_and_installs(&pair, ("nft.json", &without_handle(&pair, 2)), script, "delivered");
    gate(&pair, ban);
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn a_rule_of_either_kind_of_iptables_is_lifted_by_a_proposal() {
    for (program, name) in
        [("iptables-nft", "iptables.txt"), ("iptables-legacy", "iptables-legacy.txt")]
    {
        let rule = format!("FORWARD -d {H2}/32 -j DROP");
        let mut pair = Pair::imported(&format!(
            "{program} -A {rule}; {program} -A FORWARD -d 192.0.2.7 -j DROP"
        ));
        pair.start_agent(PATIENT);
        pair.until_traced(H2, "denied");
        let saved = pair.sh("r1", &format!("{program}-save")).replace(&format!("-A {rule}\n"), "");
        let (verdict, change) = gated(&pair, (name, &saved));
        assert_eq!(verdict["recorded"], true, "{verdict} {change}");
        eventually("it is lifted in the cut", || (pair.traced(H2) == "delivered").then_some(()));
        assert!(pair.shown().contains("192.0.2.7"));
        pair.sh("r1", &format!("{program} -D {rule}"));
        pair.until_traced(H2, "delivered");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn the_gate_turns_down_an_ip_rule_that_would_lose_packets_with_no_agent_running() {
    let pair = Pair::imported(
        "ip route add blackhole default table 7; ip route add default via 10.2.2.2 table 8",
    );
    let steering = |table: &str| {
        let mut rules: Vec<Value> = serde_json::from_str(&pair.sh("r1", "ip -j -4 rule")).unwrap();
        rules.insert(
            1,
            json!({"priority": 100, "src": "all", "dst": H2, "iif": "host", "table": table}),
        );
        Value::from(rules).to_string()
    };
    assert_eq!(gated(&pair, ("rule4.json", &steering("7"))).0["result"], "unsafe");
    assert_eq!(gated(&pair, ("rule4.json", &steering("8"))).0["recorded"], true);

    for (files, complaint) in [
        (&[][..], "is empty"),
        (&[("route4.json", "[]")], "can't be proposed"),
        (&[("nft.json", "table inet t {}")], "nft.json"),
        (&[("iptables.txt", "*filter\nCOMMIT")], "iptables-legacy.txt"),
        (&[("rule4.json", &steering("vpn"))], "give its number"),
        (&[("rule4.json", &steering("254"))], "\"main\""),
    ] {
        let Output { status, stdout, stderr } = propose(&pair, files);
        let said = String::from_utf8(stderr).unwrap();
        assert!(
            status.code() == Some(2) && stdout.is_empty() && said.contains(complaint),
            "{said}"
        );
    }
}

/// Each deletes one of two rules that drop the same packets, and counts on the other.
#[needs("root", "nft", "ping")]
#[test]
fn no_proposal_is_made_beside_one_that_is_yet_to_be_installed() {
    for (first, second, has_agent) in [(2, 3, true), (3, 2, true), (3, 2, false)] {
        let drop = format!("nft add rule inet t c ip daddr {H2}");
        let mut pair = Pair::imported(&format!("{CHAIN}; {drop} drop; {drop} tcp dport 22 drop"));
        has_agent.then(|| pair.start_agent(PATIENT));
        pair.until_traced(H2, "denied");
        let (verdict, _) = gated(&pair, ("nft.json", &without_handle(&pair, first)));
        assert_eq!(verdict["recorded"], true, "{verdict}");
        let output = propose(&pair, &[("nft.json", &without_handle(&pair, second))]);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("pending"), "{output:?}");
    }
}
