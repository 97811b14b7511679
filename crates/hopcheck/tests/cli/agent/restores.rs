//! The log is restored under an agent.

use super::pair::{Pair, SELDOM};
use crate::harness::{change, eventually};
use crate::webhooks::{back_up, restore};
use hopcheck_needs::needs;
use serde_json::json;

fn until_shown(pair: &Pair, text: &str) {
    eventually(&format!("r1 has {text}"), || pair.shown().contains(text).then_some(()));
}

#[needs("root", "nft", "ping")]
#[test]
fn the_resync_skips_the_lost_changes_and_has_their_local_prefixes() {
    let mut pair = Pair::imported("");
    pair.start_agent(SELDOM);
    back_up(&pair.cluster);
    pair.sh("r1", "ip addr add 10.66.0.1/32 dev lo");
    until_shown(&pair, "default 10.66.0.1/32");
    pair.stop("r1", "agent");
    pair.start_agent(SELDOM);
    pair.until_all_is_reported();
    let last = pair.seq();

    restore(&mut pair.cluster, &["log1"]);
    until_shown(&pair, "fd99::1/128");
    // The tables of the time between then count as unknown, and no claim of that time is read again.
    assert!(pair.seq() > last, "{} after {last}", pair.seq());
    until_shown(&pair, "default 10.66.0.1/32");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_report_that_an_earlier_agent_left_held_is_skipped() {
    let mut pair = Pair::imported("");
    let orphan = json!({"op": "set_route", "dst": "10.7.0.0/24", "action": "discard"});
    let mut sender = crate::harness::hopcheck();
    let path = pair.path("r1", "orphan");
    std::fs::write(&path, change("r1", 500, &[orphan])).unwrap();
    sender.args(["submit", "--server", &pair.cluster.server, &path]);
    pair.spawn("r2", "sender", sender);
    eventually("it is held", || (pair.cluster.status()["held_count"] == 1).then_some(()));
    pair.start_agent(SELDOM);
    assert!(pair.seq() > 500 && !pair.shown().contains("10.7.0.0/24"));
}

#[needs("root", "nft", "ping")]
#[test]
fn the_resync_skips_the_lost_changes_also_if_an_edit_was_lost() {
    let mut pair = Pair::imported("");
    pair.start_agent(SELDOM);
    back_up(&pair.cluster);
    let kept = pair.seq();
    let edit = json!({"edits": [{"op": "add_vrf", "vrf": "red"}]});
    pair.cluster.run("edit", &["-"], &edit.to_string()).exits(0);
    eventually("it has started afresh", || (pair.seq() > kept).then_some(()));
    (0..5).for_each(|_| pair.until_all_is_reported());
    let last = pair.seq();

    restore(&mut pair.cluster, &["log1"]);
    until_shown(&pair, "fd99::5/128");
    pair.until_all_is_reported();
    let all = pair.cluster.run("history", &["--switch", "r1"], "").json();
    assert!(
        all.iter().all(|it| !(kept + 1..=last).contains(&it["seq"].as_u64().unwrap())),
        "{all:?}"
    );
}
