//! What is said of the time when no agent ran, and of a log that lost an agent's reports.

use super::{converged, history, until_blind, until_shown};
use crate::harness::eventually;
use crate::webhooks::{back_up, restore};
use hopcheck_needs::needs;

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_restarted_agent_confirms_no_fault_from_tables_that_were_gone() {
    let mut lab = converged();
    lab.kill("spine1", "agent");
    until_blind(&lab, "spine1", true);
    // Each switch has its route before the one upstream does, so no packet is ever lost at spine1.
    lab.sh("leaf2", "ip route add 10.7.0.0/24 dev host");
    lab.sh("spine1", "ip route add 10.7.0.0/24 via 10.2.21.1");
    lab.sh("leaf1", "ip route add 10.7.0.0/24 via 10.2.11.0");
    let is_of_it = |line: &serde_json::Value, list: &str| {
        line["switch"] == "leaf1" && line[list].to_string().contains("10.7.0.")
    };
    let suspected = eventually("it is suspected", || {
        history(&lab).into_iter().find(|it| is_of_it(it, "suspected"))
    });

    lab.start_agent("spine1");
    until_shown(&lab, "spine1", "10.7.0.0/24", true);
    let end = eventually("the suspicion ends", || {
        history(&lab).into_iter().find(|it| {
            let is_same = it["switch"] == "leaf1" && it["seq"] == suspected["seq"];
            is_same && (it["withdrawn"].is_array() || it["late"] == true)
        })
    });
    assert!(end["withdrawn"].is_array(), "{end}");
    let lines = history(&lab);
    assert!(!lines.iter().any(|it| is_of_it(it, "violations")));
    assert!(lines.iter().any(|it| it["switch"] == "spine1" && it["meta"]["unchecked"].is_string()));
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn after_a_restore_an_agent_resyncs_without_waiting_for_its_next_comparison() {
    let mut lab = converged();
    lab.kill("spine1", "agent");
    let mut agent = lab.agent("spine1", &lab.cluster);
    agent.args(["--compare-every-s", "3600"]);
    lab.spawn("spine1", "agent", agent);
    back_up(&lab.cluster);
    lab.sh("spine1", "ip route add blackhole 10.8.0.0/16");
    until_shown(&lab, "spine1", "10.8.0.0/16", true);
    restore(&mut lab.cluster, &["log1"]);
    until_shown(&lab, "spine1", "10.8.0.0/16", true);
    until_blind(&lab, "spine1", false);
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_second_agent_for_a_switch_is_turned_away() {
    let lab = converged();
    let mut second =
        lab.command("leaf2", crate::harness::hopcheck().get_program().to_str().unwrap());
    second.args(["agent", "--switch", "leaf1", "--server", &lab.cluster.server]);
    let mut second = second.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let has_leaf2s_rack = || super::shown(&lab, "leaf1").contains("10.1.2.1/24");
    eventually("it ends, or gets in", || {
        (second.try_wait().unwrap().is_some() || has_leaf2s_rack()).then_some(())
    });
    second.kill().unwrap();
    let said = String::from_utf8(second.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains(r#"has the addresses of "leaf2", not those of "leaf1""#), "{said}");
    assert!(!has_leaf2s_rack());
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_loopback_that_is_removed_is_no_longer_local() {
    let mut lab = converged();
    let (first, second) = ("default 10.66.0.1/32", "default 10.66.0.2/32");
    lab.sh("leaf1", "ip addr add 10.66.0.1/32 dev lo; ip addr add 10.66.0.2/32 dev lo");
    [first, second].iter().for_each(|id| until_shown(&lab, "leaf1", id, true));
    lab.sh("leaf1", "ip addr del 10.66.0.1/32 dev lo");
    until_shown(&lab, "leaf1", first, false);

    lab.kill("leaf1", "agent");
    lab.sh("leaf1", "ip addr del 10.66.0.2/32 dev lo");
    lab.start_agent("leaf1");
    until_shown(&lab, "leaf1", second, false);
    lab.sh("leaf1", "ip addr add 10.66.0.2/32 dev lo");
    until_shown(&lab, "leaf1", second, true);
}
