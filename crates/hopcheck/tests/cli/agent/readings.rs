//! What changes while the agent reads the router, or while the kernel drops its messages.

use super::pair::{H2, Pair, SELDOM, is_a_gap, is_undated};
use crate::harness::eventually;
use hopcheck_needs::needs;
use nix::sys::signal::Signal;
use rand::prelude::*;
use serde_json::Value;
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

impl Pair {
    /// The agent finds all their messages at once, and can read only the state after the last.
    pub fn unseen(&self, commands: &str) {
        self.signal("r1", "agent", Signal::SIGSTOP);
        self.batch(commands);
        self.signal("r1", "agent", Signal::SIGCONT);
    }

    /// Those for h2's IPv4 subnet, in these lists of the verdicts and late findings.
    fn witnesses(&self, lists: &[&str]) -> Vec<Value> {
        let verdicts = self.verdicts();
        let lists =
            verdicts.iter().flat_map(|it| lists.iter().filter_map(|&key| it[key].as_array()));
        let is_h2s = |it: &&Value| it["header"]["dst"].as_str().unwrap().starts_with("10.1.2.");
        lists.flatten().filter(is_h2s).cloned().collect()
    }

    fn assert_h2_was_never_cut_off(&self) {
        self.until_all_is_reported();
        self.until_traced(H2, "delivered");
        assert_eq!(self.witnesses(&["violations", "suspected"]), [Value::Null; 0]);
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_comparison_undoes_no_route_that_changes_while_it_reads() {
    let mut pair = Pair::imported("");
    let host = |it: u32| format!("{}.{}", it / 256, it % 256);
    let filler = |it| {
        format!(
            "route add 100.64.{0} via 10.1.1.10\nroute add fd64::{it:x} via fd01:1::10\n",
            host(it)
        )
    };
    pair.batch(&String::from_iter((0..5000).map(filler)));
    pair.start_agent(&["--compare-every-s", "1"]);
    let before = pair.seq();
    // The kernel's list of IPv6 routes loses its place when those early in it change.
    let script = "for it in $(seq 1000); do echo route add blackhole 10.9.$((it / 256)).$((it % 256)); \
        echo route del fd64::$(printf %x $it); echo route add fd65::$it via fd01:1::10; sleep 0.004; done | ip -batch -";
    pair.sh("r1", script);
    pair.until_all_is_reported();
    // Commands that were read late are one report, after two about their time.
    let changes = pair.cluster.run("history", &["--switch", "r1", "--limit", "10000"], "").json();
    let new = Vec::from_iter(changes.iter().filter(|it| it["seq"].as_u64() > Some(before)));
    let ops = |it: &Value| it["ops"].as_array().map_or(1, |it| it.len().max(1));
    let own = new.iter().filter(|it| !is_undated(it));
    assert_eq!(own.map(|it| ops(it)).sum::<usize>(), 3 * 1000 + 1, "one for each command");
    // The latest comes first.
    for (at, merged) in new.iter().enumerate().filter(|it| !is_undated(it.1) && ops(it.1) > 1) {
        let marks = new[at + 1..].iter().take(2).filter(|it| is_undated(it));
        assert_eq!(marks.count(), 2, "it has commands that weren't read late: {merged}");
    }
    assert_eq!(pair.shown().matches("discard").count(), 1000 + 1);
    pair.assert_dates_what_it_reads_in_time();
    pair.until_traced("10.9.0.7", "discard");
    pair.until_traced(H2, "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_link_that_is_shut_after_its_traffic_has_moved_raises_no_alarm_and_one_shut_before_does() {
    let mut pair = Pair::imported("");
    pair.start_agent(SELDOM);
    for first in ["addr add 10.2.2.50/24 dev up2", "link set up1 mtu 1400"] {
        pair.unseen(&format!("{first}\nroute replace 10.1.2.0/24 via 10.2.2.2\nlink set up1 down"));
        pair.assert_h2_was_never_cut_off();
        pair.batch("link set up1 up");
        pair.until_traced("10.2.1.2", "delivered");
        pair.batch("route replace 10.1.2.0/24 via 10.2.1.2");
        pair.until_all_is_reported();
    }
    pair.unseen("addr add 10.2.2.51/24 dev up2\nlink set up1 down");
    eventually("the loss is certain", || pair.witnesses(&["violations"]).pop());
    pair.until_traced(H2, "no_route");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_that_went_with_its_link_stays_gone_when_another_comes_for_its_prefix() {
    let mut pair = Pair::imported("ip route add 10.1.2.0/23 via 10.2.2.2");
    pair.start_agent(SELDOM);
    pair.unseen("link set up1 down\nroute add 10.1.2.0/24 via 10.2.2.2 metric 20");
    pair.assert_h2_was_never_cut_off();
    assert!(!pair.verdicts().iter().any(is_a_gap), "one link leaves no gap");
    pair.assert_dates_what_it_reads_in_time();
}

#[needs("root", "nft", "ping")]
#[test]
#[should_panic(expected = "a verdict is unknown")]
fn known_issue_ports_that_come_up_together_leave_no_gap() {
    let mut pair = Pair::imported("");
    pair.start_agent(SELDOM);
    pair.batch("link set up1 down\nlink set up2 down");
    pair.until_all_is_reported();
    let before = pair.seq();
    pair.unseen("link set up1 up\nlink set up2 up");
    pair.until_all_is_reported();
    let is_a_gap = |it: &Value| it["seq"].as_u64() > Some(before) && is_a_gap(it);
    assert!(!pair.verdicts().iter().any(is_a_gap), "a verdict is unknown");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_container_that_joins_a_bridge_leaves_no_gap_and_two_ports_that_change_do() {
    let mut pair = Pair::imported(
        "ip link add br0 type bridge; ip addr add 172.17.0.1/16 dev br0; ip link set br0 up",
    );
    pair.start_agent(SELDOM);
    let gaps = || pair.verdicts().iter().filter(|it| is_a_gap(it)).count();
    // The bridge takes its member's address and MTU, and tells of that.
    let join = |n| {
        format!("link add v{n} mtu 140{n} type veth peer name p{n}\nlink set v{n} master br0 up")
    };
    for commands in [join(2), join(1), "link del v1".into()] {
        pair.unseen(&commands);
        // The kernel tells of the bridge's lost carrier up to a second late. A route that came between
        // two of its messages would rightly make a gap.
        eventually("the bridge has no carrier", || {
            pair.sh("r1", "ip link show br0").contains("state DOWN").then_some(())
        });
        pair.until_all_is_reported();
        assert_eq!(gaps(), 0, "{commands}");
    }
    pair.unseen(&format!("{}\nlink set up2 down", join(0)));
    pair.until_all_is_reported();
    assert_eq!(gaps(), 2);
    pair.assert_dates_what_it_reads_in_time();
}

#[needs("root", "nft", "ping")]
#[test]
fn messages_from_before_an_overflow_are_not_applied_to_the_tables_after_it() {
    let mut pair = Pair::imported("ip route add 10.1.0.0/16 via 10.2.1.2");
    pair.start_agent(SELDOM);
    let filler = "route add 100.64.0.1 via 10.1.1.10 table 77\nroute del 100.64.0.1 table 77\n"
        .repeat(50_000);
    pair.unseen(&format!(
        "route del 10.1.2.0/24\nroute add blackhole 10.9.0.0/16\n{filler}\
         route add 10.1.2.0/24 via 10.2.1.2\nroute del 10.1.0.0/16\nroute del 10.9.0.0/16"
    ));
    eventually("the agent says that it missed some", || {
        pair.verdicts().into_iter().find(|it| it["meta"]["unchecked"].is_string())
    });
    pair.assert_h2_was_never_cut_off();
    pair.until_traced("10.9.0.1", "no_route");
}

/// The routes in 10.9.0.0/16, the ports that are down, and the policy that makes a route in 10.8.0.0/16.
/// `None` if the agent doesn't vouch for the state.
fn gist(base: &str) -> Option<BTreeSet<String>> {
    let lines = base.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let own = lines.filter(|it| it["switch"] == "r1");
    let ops = Vec::from_iter(own.flat_map(|it| it["ops"].as_array().unwrap().clone()));
    let is_wanted = |op: &&Value| {
        let is_inside = |dst: &str| dst.starts_with("10.9.") || dst.starts_with("10.8.");
        op["op"] == "set_port"
            || op["op"] != "set_local"
                && [&op["dst"], &op["match"]["dst"]]
                    .iter()
                    .any(|it| it.as_str().is_some_and(is_inside))
    };
    let brief = |op: &Value| {
        format!("{} {} {} {}", op["dst"], op["match"]["dst"], op["action"], op["port"])
    };
    let is_firm = ops.iter().all(|op| op["op"] != "set_unmodelled");
    is_firm.then(|| ops.iter().filter(is_wanted).map(brief).collect())
}

fn draw(rng: &mut StdRng) -> String {
    let (link, number) = (rng.random_range(1..=2), rng.random_range(0..3));
    let (dst, metric) = (format!("10.9.{number}.0/24"), ["", "metric 9"].choose(rng).unwrap());
    let [add, change, state] =
        [["add", "del"], ["replace", "append"], ["up", "down"]].map(|it| *it.choose(rng).unwrap());
    match rng.random_range(0..12) {
        0..4 => format!("route {change} {dst} via 10.2.{link}.2 {metric}"),
        4 => format!("route {change} blackhole {dst} {metric}"),
        5 => format!("route del {dst}"),
        6 => format!("link set up{link} {state}"),
        7 => format!("link set up{link} up"),
        8 => format!("link set up{link} mtu {}", 1400 + number),
        9 => format!(
            "nexthop replace id {link} via 10.2.{link}.2 dev up{link}\nroute replace {dst} nhid {link}"
        ),
        10 => format!("nexthop del id {link}"),
        _ => format!("rule {add} pref 100 to 10.8.{number}.0/24 prohibit"),
    }
}

/// The kernel refuses some commands, and takes a moment to see a link's carrier.
fn script_of(command: &str) -> String {
    let raised = command.strip_prefix("link set ").and_then(|it| it.strip_suffix(" up"));
    let wait =
        raised.map(|it| format!("; until grep -q up /sys/class/net/{it}/operstate; do :; done"));
    format!("ip {command} 2> /dev/null || true{}", wait.unwrap_or_default())
}

/// One router gets the commands one at a time, and is imported after each. Another gets them in
/// bursts, under an agent. `HOPCHECK_SEEDS=FIRST..LAST` names other seeds.
#[needs("root", "nft", "ping")]
#[test]
fn every_firm_state_that_is_reported_is_one_that_the_router_had() {
    for seed in super::random::seeds() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let commands = Vec::from_iter((0..60).map(|_| draw(rng))).join("\n");
        let commands = Vec::from_iter(commands.lines());
        let slow = Pair::wire();
        let state = || {
            let model = slow.import(&["r1"], None);
            gist(&std::fs::read_to_string(model.join("base.jsonl")).unwrap()).unwrap()
        };
        let mut states = vec![state()];
        for command in &commands {
            slow.sh("r1", &script_of(command));
            states.push(state());
        }

        let mut pair = Pair::imported("");
        pair.start_agent(&["--compare-every-s", if seed % 2 == 0 { "1" } else { "3600" }]);
        let (mut rest, mut done) = (&commands[..], 0);
        while let Some(burst) =
            rest.split_off(..rng.random_range(1..6).min(rest.len())).filter(|it| !it.is_empty())
        {
            let pause = ["0", "0", "0.01", "0.03"].choose(rng).unwrap();
            let script = burst.iter().map(|it| format!("{}; sleep {pause}\n", script_of(it)));
            pair.sh("r1", &String::from_iter(script));
            done += burst.len();
            if rest.is_empty() || rng.random_bool(0.6) {
                pair.until_all_is_reported();
                let shown = eventually("the state is firm", || gist(&pair.shown()));
                assert_eq!(shown, states[done], "seed {seed}: {:#?}", &commands[..done]);
            }
        }
        let mut later = &states[..];
        for verdict in pair.verdicts().iter().filter(|it| it["result"].is_string()) {
            let at = verdict["position"].to_string();
            let shown = pair.cluster.run("show", &["r1", "--at", &at], "").exits(0).stdout;
            let Some(state) = gist(&shown) else { continue };
            let place = later.iter().position(|it| *it == state);
            let from = states.len() - later.len();
            later = &later[place.unwrap_or_else(|| {
                panic!("seed {seed}: {state:#?} doesn't follow {:#?}", &commands[..from])
            })..];
        }
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_dump_that_keeps_failing_leaves_the_switch_blind_until_it_works() {
    let mut pair = Pair::imported("");
    let [bin, nft, broken] = ["", "nft", "broken"].map(|it| pair.path("r1", it));
    let real = pair.sh("r1", "command -v nft");
    std::fs::write(&nft, format!("#!/bin/sh\n[ ! -e {broken} ] && exec {} \"$@\"\n", real.trim()))
        .unwrap();
    std::fs::set_permissions(&nft, std::fs::Permissions::from_mode(0o755)).unwrap();
    let mut agent = pair.agent("r1", &pair.cluster);
    agent.env("PATH", format!("{bin}:{}", std::env::var("PATH").unwrap()));
    pair.spawn("r1", "agent", agent);
    pair.until_all_is_reported();

    std::fs::write(&broken, "").unwrap();
    pair.batch("addr add 10.9.9.9/32 dev lo\nroute replace prohibit 10.1.2.0/24");
    eventually("it has failed twice over", || {
        assert_eq!(pair.exit_code("r1", "agent"), None);
        let log = std::fs::read_to_string(pair.path("r1", "agent.err")).unwrap();
        (log.matches("`nft -j list ruleset` failed").count() >= 2).then_some(())
    });
    assert_eq!(pair.traced(H2), "blind");
    std::fs::remove_file(&broken).unwrap();
    pair.until_traced(H2, "denied");
    assert!(pair.shown().contains("10.9.9.9/32"));
}
