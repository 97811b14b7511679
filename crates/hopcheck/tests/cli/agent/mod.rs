//! Agents on real FRR routers, with real packets as the judge.

mod controllers;
mod cut_off;
mod dates;
mod gated_filters;
mod guards;
mod imported;
mod installs;
mod ipv6;
mod lab;
mod main_job;
mod messages;
mod neighbours;
mod nics;
mod nodes;
mod owners;
mod pair;
mod ports;
mod probed;
mod proposals;
mod random;
mod readings;
mod reopenings;
mod restarts;
mod restores;
mod unseen;
mod zebra;

use crate::harness::{Cluster, change, eventually, route};
use hopcheck_needs::needs;
use lab::{FPM_ROUTER, Lab, ROUTERS};
use serde_json::{Value, json};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

const FLOWS: usize = 64;

/// Every verdict and late finding so far.
fn history(lab: &Lab) -> Vec<Value> {
    watched(&lab.cluster)
}

fn watched(cluster: &Cluster) -> Vec<Value> {
    let until = cluster.status()["stored"].to_string();
    cluster.watch(&["--from", "0", "--until", &until]).json()
}

/// Waits for an alarm of this kind for this destination, and returns its witness.
fn alarm(lab: &Lab, kind: &str, dst: &str) -> Value {
    eventually(&format!("{dst} has a {kind}"), || {
        let witnesses = history(lab)
            .into_iter()
            .flat_map(|it| it["violations"].as_array().cloned().unwrap_or_default());
        witnesses.into_iter().find(|it| it["kind"] == kind && it["header"]["dst"] == dst)
    })
}

/// A switch's recorded tables, as `show` prints them.
fn shown(lab: &Lab, switch: &str) -> String {
    lab.cluster.run("show", &[switch], "").exits(0).stdout
}

fn until_shown(lab: &Lab, switch: &str, text: &str, is_there: bool) {
    eventually(&format!("{switch} shows {text}: {is_there}"), || {
        (shown(lab, switch).contains(text) == is_there).then_some(())
    });
}

/// Sends flows from h1 to a witness's destination, and counts those that reach h2.
fn arrivals(lab: &Lab, header: &Value) -> usize {
    let port = header["dport"].as_u64().filter(|&port| port > 0).unwrap_or(9000) as u16;
    let receiver = lab.receiver(port);
    let received = || std::iter::from_fn(|| receiver.recv(&mut [0; 8]).ok());
    received().for_each(drop);
    lab.within("h1", || {
        for _ in 0..FLOWS {
            UdpSocket::bind("10.1.1.10:0")
                .unwrap()
                .send_to(b"?", (header["dst"].as_str().unwrap(), port))
                .unwrap();
        }
    });
    received().take(FLOWS).count()
}

/// How many packets have run out of TTL on a router.
fn expired(lab: &Lab, router: &str) -> u64 {
    lab.sh(router, "awk '/^Ip: [0-9]/ { print $5 }' /proc/net/snmp").trim().parse().unwrap()
}

fn until_blind(lab: &Lab, switch: &str, is_blind: bool) {
    eventually(&format!("{switch} is blind: {is_blind}"), || {
        let status = lab.cluster.status();
        let spots = status["blind_spots"].as_array()?;
        (spots.iter().any(|it| it["switch"] == switch) == is_blind).then_some(())
    });
}

fn next_seq(lab: &Lab, switch: &str) -> u64 {
    let cut = lab.cluster.run("cut", &[&lab.cluster.status()["position"].to_string()], "").json();
    cut[0]["seqs"][switch].as_u64().unwrap() + 1
}

fn converged() -> Lab {
    let lab = Lab::start();
    for (router, wanted) in ROUTERS.into_iter().zip([
        r#"["up1","up2"]"#,
        r#"["up1","up2"]"#,
        "10.1.2.0/24",
        "10.1.2.0/24",
    ]) {
        until_shown(&lab, router, wanted, true);
    }
    lab
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_loop_a_black_hole_and_a_one_sided_acl_raise_alarms_that_packets_confirm() {
    let lab = converged();
    for dst in ["10.1.2.65", "10.1.2.66", "10.1.2.67"] {
        eventually("all flows arrive", || {
            (arrivals(&lab, &json!({ "dst": dst })) == FLOWS).then_some(())
        });
    }
    let some_are_lost = |witness: &Value| {
        assert!((1..FLOWS).contains(&arrivals(&lab, &witness["header"])), "{witness}")
    };

    lab.configure_frr("spine1", "ip route 10.1.2.65/32 10.2.11.1");
    let witness = alarm(&lab, "loop", "10.1.2.65");
    assert_eq!(expired(&lab, "leaf1") + expired(&lab, "spine1"), 0);
    some_are_lost(&witness);
    assert!(expired(&lab, "leaf1") + expired(&lab, "spine1") > 0);

    lab.configure_frr(FPM_ROUTER, "ip route 10.1.2.66/32 blackhole");
    let witness = alarm(&lab, "black_hole", "10.1.2.66");
    assert_eq!(
        witness["paths"][0]["hops"].as_array().unwrap().last().unwrap()["switch"],
        FPM_ROUTER
    );
    some_are_lost(&witness);

    lab.sh("spine1", "nft 'add table inet t; add chain inet t f { type filter hook forward priority 0; }; add rule inet t f ip daddr 10.1.2.67 udp dport 9001 drop'");
    let witness = alarm(&lab, "inconsistent", "10.1.2.67");
    assert_eq!(
        (&witness["header"]["proto"], &witness["header"]["dport"]),
        (&json!(17), &json!(9001))
    );
    some_are_lost(&witness);
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn agents_catch_up_with_silent_changes_restarts_and_controllers() {
    let mut lab = converged();
    // Shutting a link removes its IPv4 routes with no message.
    lab.sh("leaf2", "ip link add spare type veth peer name spare2; ip link set spare up; ip route add 10.7.0.0/16 dev spare");
    until_shown(&lab, "leaf2", "10.7.0.0/16", true);
    lab.sh("leaf2", "ip link set spare down");
    until_shown(&lab, "leaf2", "10.7.0.0/16", false);

    lab.kill("leaf2", "agent");
    lab.sh("leaf2", "ip route add blackhole 10.8.0.0/16");
    lab.start_agent("leaf2");
    until_shown(&lab, "leaf2", "10.8.0.0/16", true);

    // The controller records two changes, and installs only the first.
    for dst in ["10.1.2.80", "10.1.2.81"] {
        eventually("the gate passes it", || {
            let line = change("leaf2", next_seq(&lab, "leaf2"), &[route(dst, &["host"])]);
            (lab.cluster.run("submit", &["--if-safe", "-"], &line).code == 0).then_some(())
        });
        if dst == "10.1.2.80" {
            lab.sh("leaf2", "ip route add 10.1.2.80 dev host");
        }
    }
    until_shown(&lab, "leaf2", "10.1.2.81", false);
    assert!(shown(&lab, "leaf2").contains("10.1.2.80"));
    eventually("it is flagged", || {
        history(&lab).into_iter().find(|it| it["meta"]["agent"].is_string())
    });

    lab.kill(FPM_ROUTER, "zebra");
    until_shown(&lab, FPM_ROUTER, "set_unmodelled", true);
    assert!(shown(&lab, FPM_ROUTER).contains("10.1.2.0/24"));
    until_blind(&lab, FPM_ROUTER, true);
    lab.start_daemon(FPM_ROUTER, "zebra");
    until_shown(&lab, FPM_ROUTER, "set_unmodelled", false);
    until_blind(&lab, FPM_ROUTER, false);

    // Only a report would end this blind spot, and the router has nothing to report.
    let nonsense = change("spine1", next_seq(&lab, "spine1"), &[json!({"op": "nonsense"})]);
    lab.cluster.submit(&nonsense).exits(2);
    until_blind(&lab, "spine1", false);
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn what_happens_while_an_agent_reads_the_tables_is_reported_too() {
    let lab = converged();
    // Another switch may be stale, so a fault may be only suspected.
    let until_witnessed = |what: &str, is_it: &dyn Fn(&Value) -> bool| {
        eventually(what, || {
            let lists = history(&lab)
                .into_iter()
                .flat_map(|it| ["violations", "suspected"].map(|key| it[key].clone()));
            lists.filter_map(|it| it.as_array().cloned()).flatten().find(is_it)
        });
    };
    for number in 1..=8 {
        let (dst, mtu) = (format!("10.1.2.{}", 100 + number), 1400 + number);
        lab.sh("spine1", &format!("ip link set down1 mtu {mtu}; ip route add blackhole {dst}; sleep 0.01; ip route del {dst}"));
        until_witnessed("the null route is seen", &|it| it["header"]["dst"] == dst);
        until_shown(&lab, "spine1", &dst, false);
    }
    lab.sh("leaf2", "printf 'link set host down\nlink set host up\n' | ip -batch -");
    until_witnessed("the flap is seen", &|it| {
        it["blame"].as_str().is_some_and(|it| it.starts_with("leaf2"))
    });

    // No message says enough of a rule that has come and gone.
    lab.sh(
        "spine1",
        "printf 'rule add to 10.1.2.9 blackhole\nrule del to 10.1.2.9 blackhole\n' | ip -batch -",
    );
    let gap = eventually("the agent says what it missed", || {
        history(&lab).into_iter().find(|it| {
            it["meta"]["unchecked"].is_string()
                && !pair::is_undated(it)
                && it["result"] == "unknown"
                || it.to_string().contains("10.1.2.9\"")
        })
    });
    assert_eq!(gap["switch"], "spine1", "routes and links alone leave no gap");
}

#[needs("root", "/usr/lib/frr/zebra", "nft")]
#[test]
fn a_router_that_stops_forwarding_or_loses_a_standard_rule_is_not_taken_to_deliver() {
    let lab = converged();
    let h2 = json!({"dst": "10.1.2.65"});
    let until_delivered = |is_delivered: bool| {
        eventually(&format!("the packets and the trace agree on {is_delivered}"), || {
            let flags = ["--from", "leaf1", "--port", "host", "--dst", "10.1.2.65"];
            let trace = lab.cluster.run("trace", &flags, "");
            let paths = trace.json().first()?["paths"].as_array()?.clone();
            let count = paths.iter().filter(|it| it["end"] == "delivered").count();
            // An `unknown` for a stale switch would be no sign that the change was read.
            let is_unmodelled = trace.stdout.contains("leaf2: ");
            let agrees = match is_delivered {
                true => count == paths.len() && trace.code == 0,
                false => count == 0 || is_unmodelled,
            };
            (agrees && arrivals(&lab, &h2) == usize::from(is_delivered) * FLOWS).then_some(())
        });
    };
    for (harm, repair) in [
        ("echo 0 > /proc/sys/net/ipv4/ip_forward", "echo 1 > /proc/sys/net/ipv4/ip_forward"),
        // Until some rule has been added, the kernel's local table is the main one too.
        (
            "ip rule add pref 5 table 99; ip rule del pref 5; ip rule del pref 32766",
            "ip rule add pref 32766 table main",
        ),
        (
            "ip route add blackhole default table default; ip rule add pref 9 table default",
            "ip rule del pref 9",
        ),
    ] {
        until_delivered(true);
        lab.sh("leaf2", harm);
        until_delivered(false);
        lab.sh("leaf2", repair);
    }
}

#[test]
#[ignore = "a measurement: the time from a route's installation to its verdict"]
fn time_to_verdict() {
    let lab = converged();
    let lines =
        || std::fs::read_to_string(lab.path("spine1", "agent.out")).unwrap().lines().count();
    let mut waits: Vec<Duration> = (0..200)
        .map(|number| {
            let (before, start) = (lines(), Instant::now());
            lab.within("spine1", || {
                let add = ["route", "add", "blackhole", &format!("10.9.{number}.0/24")];
                assert!(std::process::Command::new("ip").args(add).status().unwrap().success());
            });
            while lines() == before {
                std::thread::sleep(Duration::from_micros(100));
            }
            start.elapsed()
        })
        .collect();
    waits.sort();
    println!("p50 {:?}, p99 {:?}, longest {:?}", waits[100], waits[197], waits[199]);
}
