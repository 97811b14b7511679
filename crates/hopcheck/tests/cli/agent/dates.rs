//! A change lies between the agent's last look and its reading, and nothing is judged on a guess.

use super::messages::started;
use super::pair::{Pair, SELDOM, is_undated};
use crate::harness::eventually;
use crate::proxy::changes_after;
use hopcheck_needs::needs;
use nix::sys::signal::Signal;
use serde_json::Value;

const TO_R2: &str = "ip route replace 10.9.0.0/24 via 10.2.1.2";
const TO_R1: &str = "ip route replace 10.9.0.0/16 via 10.2.1.1";

/// Each router denies 10.9.0.0/16, before its script.
fn with_scripts(scripts: [&str; 2]) -> Pair {
    let nodes = Pair::wire();
    for (router, script) in ["r1", "r2"].into_iter().zip(scripts) {
        nodes.sh(router, &format!("ip route add prohibit 10.9.0.0/16; {script}"));
    }
    let mut pair = Pair::of(nodes);
    ["r1", "r2"].iter().for_each(|it| pair.start_agent_on(it, SELDOM));
    pair
}

fn has_a_loop(line: &Value, list: &str) -> bool {
    line[list].as_array().is_some_and(|all| all.iter().any(|it| it["kind"] == "loop"))
}

impl Pair {
    fn while_paused(&self, act: impl FnOnce()) {
        self.signal("r1", "agent", Signal::SIGSTOP);
        eventually("it is stale", || self.is_blind().then_some(()));
        act();
        // The pause itself is the fault, and has to be a long one.
        std::thread::sleep(std::time::Duration::from_millis(100));
        self.signal("r1", "agent", Signal::SIGCONT);
    }

    fn assert_no_loop_is_found(&self) {
        self.until_all_is_reported();
        let is_wrong = |it: &Value| has_a_loop(it, "violations") || has_a_loop(it, "suspected");
        assert_eq!(self.verdicts().into_iter().find(is_wrong), None);
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_paused_agent_confirms_no_phantom() {
    let pair = with_scripts([TO_R2, ""]);
    pair.while_paused(|| {
        pair.batch("route del 10.9.0.0/24");
        pair.sh("r2", TO_R1);
        eventually("it is suspected", || {
            pair.verdicts().into_iter().find(|it| has_a_loop(it, "suspected"))
        });
    });
    let end = eventually("the suspicion ends", || {
        pair.verdicts().into_iter().find(|it| it["withdrawn"].is_array() || it["late"] == true)
    });
    pair.until_all_is_reported();
    assert!(!pair.verdicts().iter().any(|it| has_a_loop(it, "violations")), "{end}");
}

/// On a busy machine the pause is a long one, and then a rule marks it.
#[needs("root", "nft", "ping")]
#[test]
fn nor_does_one_that_is_paused_for_less_than_the_longest_wait() {
    let pair = with_scripts([TO_R2, ""]);
    for _ in 0..5 {
        pair.signal("r1", "agent", Signal::SIGSTOP);
        pair.sh("r1", "ip route del 10.9.0.0/24");
        pair.sh("r2", TO_R1);
        // The pause itself is the fault, and the phantom has to outlast the clock error.
        std::thread::sleep(std::time::Duration::from_millis(8));
        pair.signal("r1", "agent", Signal::SIGCONT);
        let seq = pair.seq_of("r2");
        pair.sh("r2", "ip route replace prohibit 10.9.0.0/16");
        eventually("r2 has reported", || (pair.seq_of("r2") > seq).then_some(()));
        pair.until_all_is_reported();
        pair.sh("r1", TO_R2);
        pair.until_all_is_reported();
    }
    assert_eq!(pair.verdicts().into_iter().find(|it| has_a_loop(it, "violations")), None);
}

#[needs("root", "nft", "ping")]
#[test]
fn a_gateway_may_have_failed_at_any_time_since_the_last_poll() {
    let pair = with_scripts([TO_R2, ""]);
    pair.until_all_is_reported();
    let before = pair.seq();
    pair.sh(
        "r1",
        "ip neigh replace 10.2.1.2 nud failed $(ip route get 10.2.1.2 | grep -o 'dev [^ ]*')",
    );
    let report = eventually("it is doubted", || {
        changes_after(&pair.cluster, "r1", before).into_iter().next()
    });
    assert!(report["span_us"].as_u64() >= Some(200_000) || is_undated(&report), "{report}");
}

#[needs("root", "nft", "ping")]
#[test]
fn it_doubts_only_what_changed_and_a_loop_that_still_stands_is_firm() {
    let pair = with_scripts(["", TO_R1]);
    let before = pair.seq();
    pair.while_paused(|| {});
    pair.until_known();
    assert_eq!(pair.seq(), before, "a pause with no change costs nothing");
    pair.while_paused(|| drop(pair.sh("r1", TO_R2)));
    eventually("it is found", || {
        pair.verdicts().into_iter().find(|it| has_a_loop(it, "violations"))
    });
    let changes = pair.cluster.run("history", &["--switch", "r1"], "").json();
    let doubt = changes.iter().find(|it| it["seq"] == before + 1).unwrap();
    assert!(is_undated(doubt) && doubt["ops"][0]["match"]["dst"] == "10.9.0.0/24", "{doubt}");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_rule_and_a_route_that_are_read_together_are_not_swapped() {
    let chain =
        "nft 'add table inet t; add chain inet t f { type filter hook forward priority 0; }'";
    let pair = with_scripts([chain, TO_R1]);
    let add = format!("nft add rule inet t f ip daddr 10.9.0.0/24 drop; {TO_R2}");
    for script in [&add, "ip route del 10.9.0.0/24; nft flush chain inet t f"].repeat(4) {
        pair.signal("r1", "agent", Signal::SIGSTOP);
        pair.sh("r1", script);
        pair.signal("r1", "agent", Signal::SIGCONT);
        pair.assert_no_loop_is_found();
    }
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn nor_are_a_legacy_rule_and_a_route() {
    let pair = with_scripts(["iptables-legacy -P FORWARD ACCEPT", TO_R1]);
    pair.sh("r1", &format!("iptables-legacy -A FORWARD -d 10.9.0.0/24 -j DROP; {TO_R2}"));
    pair.assert_no_loop_is_found();
}

#[needs("root", "nft", "ping", "iptables-legacy")]
#[test]
fn a_legacy_rule_that_is_replaced_is_news_and_its_counters_are_not() {
    use super::pair::{H2, H2_V6};
    let both = |arguments| format!("iptables-legacy {arguments}; ip6tables-legacy {arguments}");
    let pair = started(&both("-A FORWARD -j ACCEPT"));
    for dst in [H2, H2_V6] {
        pair.sh("h1", &format!("ping -f -c 200 {dst}"));
    }
    pair.until_all_is_reported();
    assert!(!pair.verdicts().iter().any(super::pair::is_a_gap));
    pair.sh("r1", &both("-R FORWARD 1 -j DROP"));
    [H2, H2_V6].iter().for_each(|it| pair.until_traced(it, "denied"));
}
