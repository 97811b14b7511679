//! A fabric with management ports is imported, and then gets its agents. Pings are the judge.

use super::lab::{FPM_ROUTER, Lab, ROUTERS};
use super::main_job::until_clean;
use super::{history, next_seq, until_blind, until_shown};
use crate::harness::webhook::Pager;
use crate::harness::{change, eventually, hopcheck};
use hopcheck_needs::needs;
use serde_json::{Value, json};

pub fn answers_ping(lab: &Lab, dst: &str) -> bool {
    let ping = ["-c", "2", "-i", "0.05", "-W", "0.5", dst];
    lab.command("h1", "ping").args(ping).output().unwrap().status.success()
}

fn until_ping(lab: &Lab, dst: &str, is_answered: bool) {
    eventually(&format!("{dst} answers: {is_answered}"), || {
        (answers_ping(lab, dst) == is_answered).then_some(())
    });
}

/// Waits until pings from h1 and the trace agree. One that is lost may be traced to leaf2's unmodelled rule.
pub fn until_both(lab: &Lab, dst: &str, is_delivered: bool) {
    until_ping(lab, dst, is_delivered);
    eventually(&format!("the trace delivers {dst}: {is_delivered}"), || {
        let flags = [
            "--from",
            "leaf1",
            "--port",
            "host",
            "--src",
            "10.1.1.10",
            "--proto",
            "1",
            "--dst",
            dst,
        ];
        let trace = lab.cluster.run("trace", &flags, "").json().pop()?;
        let has = |key: &str| trace[key].as_array().is_some_and(|it| !it.is_empty());
        let mut ends = trace["paths"].as_array()?.iter().map(|it| it["end"] == "delivered");
        let agrees = match is_delivered {
            true => ends.all(|it| it) && !has("unmodelled"),
            false => !ends.any(|it| it) || has("unmodelled"),
        };
        (agrees && !has("blind_spots")).then_some(())
    });
}

/// A dry run of both spines' losing the route to leaf2's rack.
fn withdrawal(lab: &Lab) -> Value {
    let op = [json!({"op": "delete_route", "dst": "10.1.2.0/24"})];
    let lines = ["leaf1", "spine1", "spine2"].map(|it| change(it, next_seq(lab, it), &op));
    lab.cluster.run("submit", &["--dry-run", "--atomic", "-"], &lines.join("\n")).json().remove(0)
}

pub fn start_agents(lab: &mut Lab, routers: &[&str]) {
    routers.iter().for_each(|router| lab.start_agent(router));
    for router in routers {
        eventually("the agent has reported", || (next_seq(lab, router) > 1).then_some(()));
        until_blind(lab, router, false);
    }
}

fn faults_paged(pager: &Pager) -> Vec<String> {
    // A busy machine may make an agent stale.
    pager.fired().into_iter().filter(|it| !it.contains("aren't known")).collect()
}

fn a_withdrawn_rack_pages(lab: &Lab, pager: &mut Pager) {
    until_both(lab, "10.1.2.10", true);
    let verdict = eventually("the dry run is decided", || {
        Some(withdrawal(lab)).filter(|it| it["result"] != "unknown")
    });
    assert_eq!(verdict["result"], "unsafe");
    let network = "router bgp 65002' -c 'address-family ipv4 unicast' -c 'no network 10.1.2.0/24";
    lab.configure_frr("leaf2", network);
    until_both(lab, "10.1.2.10", false);
    let first = pager.until("firing", "HopcheckFault");
    // The first post can come from one witness, and that may be for leaf2's own address in the rack.
    let mut named = first["annotations"]["destinations"].as_str().unwrap().split(", ");
    assert!(named.any(|it| it.starts_with("10.1.2.0/24") || it == "10.1.2.1/32"), "{first}");
    let whole = pager.until("firing", "10.1.2.0/24");
    assert_eq!(whole["labels"]["alertname"], "HopcheckFault");
    lab.configure_frr("leaf2", &network.replace("no ", ""));
    until_both(lab, "10.1.2.10", true);
    pager.until("resolved", "10.1.2.0/24");
    pager.until("resolved", &format!(r#""serial":{}"#, first["labels"]["serial"]));
    assert!(faults_paged(pager).iter().all(|it| !it.contains("192.168")), "{:?}", pager.fired());
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "iptables-legacy", "ping")]
#[test]
fn agents_start_quietly_and_a_default_route_for_management_hides_no_lost_rack() {
    let mut lab = Lab::imported(true);
    let mut pager = Pager::of(&lab.cluster, "0s");
    lab.cluster.run("audit", &[], "").exits(0);
    assert_eq!(withdrawal(&lab)["result"], "unsafe");
    let shown = |lab: &Lab| ROUTERS.map(|it| lab.cluster.run("show", &[it], "").exits(0).stdout);
    let tables = |lab: &Lab| super::random::operations(&shown(lab).concat(), true);
    let imported = tables(&lab);
    start_agents(&mut lab, &ROUTERS);
    until_clean(&lab);
    assert_eq!(tables(&lab), imported);
    for verdict in history(&lab) {
        // The rule that stands until zebra has sent its routes is set, and deleted.
        let is_zebras = verdict["switch"] == FPM_ROUTER && verdict["seq"].as_u64() <= Some(2);
        assert!(
            verdict["result"] == "safe"
                || is_zebras && verdict["reason"] == "unmodelled"
                || verdict["reason"] == "stale" && verdict["suspected"].is_null(),
            "{verdict}"
        );
    }
    // Alerts come in order, so any false one is ahead of this.
    lab.sh("leaf1", "ip route add blackhole 10.1.2.99");
    pager.until("firing", "10.1.2.99");
    lab.sh("leaf1", "ip route del 10.1.2.99");
    pager.until("resolved", "10.1.2.99");
    let faults = pager.alerts.iter().filter(|it| it["labels"]["alertname"] == "HopcheckFault");
    faults.for_each(|it| assert!(it.to_string().contains("10.1.2.99"), "{it}"));

    // Alerts wait while BGP converges, and then look at all that has happened.
    Pager::of(&lab.cluster, "1h");
    lab.sh("spine2", "ip link set down2 down");
    until_shown(&lab, "spine2", "10.1.2.0/24", false);
    until_both(&lab, "10.1.2.10", true);
    until_both(&lab, "10.0.1.2", true);
    until_clean(&lab);
    let mut pager = Pager::of(&lab.cluster, "0s");
    a_withdrawn_rack_pages(&lab, &mut pager);
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "iptables-legacy", "ping")]
#[test]
fn agents_find_the_management_ports_with_no_base_to_tell_them() {
    let mut lab = Lab::imported(false);
    // Until all have reported, the others' routes lead to empty tables.
    Pager::of(&lab.cluster, "1h");
    for router in ROUTERS {
        start_agents(&mut lab, &[router]);
        let shown = super::shown(&lab, router);
        let mut rules = shown.split(r#"{"op":"#).filter(|it| !it.starts_with(r#""set_premise""#));
        assert!(!rules.any(|it| it.contains("0.0.0.0/0")), "{shown}");
    }
    until_clean(&lab);
    let mut pager = Pager::of(&lab.cluster, "0s");
    a_withdrawn_rack_pages(&lab, &mut pager);
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "iptables-legacy", "ping", "python3")]
#[test]
fn whatever_loses_the_pings_is_not_taken_to_deliver_them() {
    let mut lab = Lab::imported(true);
    start_agents(&mut lab, &ROUTERS);
    let (dst, selector) = ("10.1.2.10", "src 10.1.1.0/24 dst 10.1.2.0/24 dir fwd");
    let mirror = "protocol ip u32 match ip dst 10.1.2.10 action mirred egress redirect dev eth0";
    let shaped = "tc qdisc add dev host root handle 1: htb";
    let classes = "tc class add dev host parent 1: classid 1:1 htb rate 1mbit
        tc class add dev host parent 1:1 classid 1:2 htb rate 1mbit
        tc filter add dev host parent 1: u32 match u8 0 0 flowid 1:1";
    for (router, harm, repair) in [
        (
            "leaf1",
            format!("ip route add {dst} via 10.2.11.77 dev up1 onlink"),
            format!("ip route del {dst}"),
        ),
        (
            "leaf2",
            format!("iptables-legacy -A FORWARD -d {dst} -j DROP"),
            "iptables-legacy -F".into(),
        ),
        (
            "leaf2",
            "iptables-legacy -P FORWARD DROP".into(),
            "iptables-legacy -P FORWARD ACCEPT".into(),
        ),
        ("leaf2", format!("iptables-nft -A FORWARD -d {dst} -j DROP"), "iptables-nft -F".into()),
        (
            "leaf2",
            format!("ip xfrm policy add {selector} action block"),
            "ip xfrm policy flush".into(),
        ),
        (
            "leaf2",
            format!(
                "ip xfrm policy add {selector} tmpl src 10.2.21.0 dst 10.2.21.1 proto esp mode tunnel"
            ),
            "ip xfrm policy flush".into(),
        ),
        (
            "leaf2",
            "ip xfrm policy setdefault fwd block".into(),
            "ip xfrm policy setdefault fwd accept".into(),
        ),
        (
            "leaf1",
            format!("tc qdisc add dev host clsact; tc filter add dev host ingress {mirror}"),
            "tc filter del dev host ingress".into(),
        ),
        (
            "leaf2",
            format!("tc qdisc add dev host clsact; tc filter add dev host egress {mirror}"),
            "tc qdisc del dev host clsact".into(),
        ),
        (
            "leaf2",
            format!("{shaped}; tc filter add dev host parent 1: {mirror}"),
            "tc qdisc del dev host root".into(),
        ),
        (
            "leaf2",
            format!("{shaped}; {classes}; tc filter add dev host parent 1:1 {mirror}"),
            "tc qdisc del dev host root".into(),
        ),
        (
            "leaf2",
            "tc qdisc add dev host root pfifo limit 0".into(),
            "tc qdisc del dev host root".into(),
        ),
    ] {
        println!("{router}: {harm}");
        until_both(&lab, dst, true);
        lab.sh(router, &harm);
        until_both(&lab, dst, false);
        lab.sh(router, &repair);
    }

    until_both(&lab, dst, true);
    let mut program = lab.command("leaf1", "python3");
    program.args(["-c", include_str!("bpf.py"), "host", "tcx"]);
    lab.spawn("leaf1", "tcx", program);
    until_both(&lab, dst, false);
    lab.kill("leaf1", "tcx");

    // Nothing happens on leaf1 when its next hop's owner gives the address up.
    lab.sh("spine1", "ip addr add 10.2.11.77/32 dev down1");
    lab.sh("leaf1", &format!("ip route add {dst} via 10.2.11.77 dev up1 onlink"));
    until_shown(&lab, "leaf1", "10.1.2.10/32", true);
    until_both(&lab, dst, true);
    lab.sh("spine1", "ip addr del 10.2.11.77/32 dev down1");
    lab.sh("leaf1", "ip neigh flush to 10.2.11.77");
    until_both(&lab, dst, false);
}

#[needs("root", "/usr/lib/frr/zebra", "nft", "iptables-legacy", "ping")]
#[test]
fn a_switch_whose_agent_never_started_is_blind_until_it_is_said_to_need_none() {
    let mut lab = Lab::imported(true);
    let mut pager = Pager::of(&lab.cluster, "0s");
    assert_eq!(lab.cluster.status()["blind_spots"], json!([]));
    start_agents(&mut lab, &["leaf1", "spine1", "spine2"]);
    lab.sh("leaf2", "ip route add blackhole 10.1.2.10");
    until_ping(&lab, "10.1.2.10", false);
    let trace =
        |lab: &Lab| lab.cluster.run("trace", &["--from", "leaf1", "--dst", "10.1.2.10"], "");
    let alert = pager.until("firing", "never had an agent");
    assert_eq!(alert["labels"]["switch"], "leaf2");
    let restart = |lab: &mut Lab| {
        lab.cluster.stop();
        lab.cluster.resume();
    };
    restart(&mut lab);
    assert!(trace(&lab).exits(3).stdout.contains("leaf2: it has never had an agent"));

    let word = |lab: &Lab, words: &[&str]| {
        let args = [&["switch"], words, &["--server", &lab.cluster.server]].concat();
        assert!(hopcheck().args(args).output().unwrap().status.success());
    };
    word(&lab, &["agentless", "--reason", "it is frozen", "leaf2"]);
    pager.until("resolved", "never had an agent");
    restart(&mut lab);
    assert_eq!(lab.cluster.status()["agentless"][0]["trust"]["reason"], "it is frozen");
    eventually("the trace takes its tables as imported", || (trace(&lab).code == 0).then_some(()));
    word(&lab, &["unvouch", "leaf2"]);
    until_blind(&lab, "leaf2", true);

    word(&lab, &["agentless", "--reason", "it is frozen", "leaf2"]);
    start_agents(&mut lab, &["leaf2"]);
    until_both(&lab, "10.1.2.10", false);
    assert_eq!(lab.cluster.status()["agentless"], json!([]));
}
