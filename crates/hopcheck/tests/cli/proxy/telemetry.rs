//! Switches that are followed by gNMI alone.

use std::net::TcpListener;
use std::process::Stdio;
use std::sync::Arc;

use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::simulated::Switches;
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::RACK2;
use crate::harness::{self, Background, Cluster, brief, eventually, hopcheck};

const AFTS: &str = "network-instances/network-instance[name=DEFAULT]/afts";

/// tor1 and spine2 are followed. Each port has a next hop and a group, under its index.
struct Fabric {
    _proxy: Background,
    cluster: Cluster,
    tor1: Arc<Switches>,
    spine2: Arc<Switches>,
    power: Option<Runtime>,
}

fn route(dst: &str, port: usize) -> Notification {
    let entry = format!("{AFTS}/ipv4-unicast/ipv4-entry[prefix={dst}]");
    Notification::of(&entry, &[("state/next-hop-group", &port.to_string())])
}

fn group(id: usize, next_hop: usize) -> Notification {
    let member = format!("next-hops/next-hop[index={next_hop}]/state/weight");
    Notification::of(&format!("{AFTS}/next-hop-groups/next-hop-group[id={id}]"), &[(&member, "1")])
}

impl Fabric {
    fn new() -> Self {
        Self::starting_with(|_| {})
    }

    fn starting_with(prepare_tor1: impl FnOnce(&Switches)) -> Self {
        let (cluster, power) =
            (Cluster::fabric(&["--max-wait-ms", "8000"]), Runtime::new().unwrap());
        let mut file = "vrfs.DEFAULT = 'default'\ngnmi_delay_ms = 3000\n".to_owned();
        let fabric =
            [("tor1", &["up1", "up2", "h"][..], [2, 1]), ("spine2", &["t1", "t2"], [0, 1])];
        let [tor1, spine2] = fabric.map(|(name, ports, to_racks)| {
            let (switch, listener) =
                (Switches::new(0, Box::new(|_, _| {})), TcpListener::bind("127.0.0.1:0").unwrap());
            file += &format!(
                "[[switches]]\nname = '{name}'\ngnmi = '{}'\n",
                listener.local_addr().unwrap()
            );
            for (index, port) in ports.iter().enumerate() {
                let next_hop = format!("{AFTS}/next-hops/next-hop[index={index}]");
                switch.publish(Notification::of(
                    &next_hop,
                    &[("interface-ref/state/interface", port)],
                ));
                switch.publish(group(index, index));
                switch.publish(Notification::of_port(port, true));
            }
            ["10.1.1.0/24", RACK2]
                .into_iter()
                .zip(to_racks)
                .for_each(|(dst, port)| switch.publish(route(dst, port)));
            let _entered = power.enter();
            power.spawn(switch.clone().serve(listener, None).unwrap());
            switch
        });
        prepare_tor1(&tor1);
        let (path, mut command) = (cluster.dir.path().join("proxy.toml"), hopcheck());
        std::fs::write(&path, file).unwrap();
        command.args(["proxy", "--server", &cluster.server]).arg(path).stdout(Stdio::null());
        let fabric = Self {
            _proxy: Background::start(&mut command),
            cluster,
            tor1,
            spine2,
            power: Some(power),
        };
        assert!(fabric.changes(2).iter().all(|it| it["result"] == "safe"));
        eventually("both are sources", || (fabric.cluster.status()["sources"] == 2).then_some(()));
        fabric
    }

    /// Oldest first, once there are so many.
    fn changes(&self, count: usize) -> Vec<Value> {
        self.cluster.watch(&["--from=1", &format!("--until={count}")]);
        self.cluster.run("history", &[], "").json().into_iter().rev().collect()
    }

    /// All of tor1's changes, once it has been subscribed to afresh twice.
    fn until_third_resync(&self) -> Vec<Value> {
        eventually("the switch has been read again", || {
            let changes = super::changes_after(&self.cluster, "tor1", 0);
            (changes.iter().filter(|it| it["resync"] == true).count() > 2).then_some(changes)
        })
    }

    fn verdicts(&self, count: usize) -> Vec<String> {
        self.changes(count)[2..].iter().map(brief).collect()
    }
}

#[test]
fn changes_are_judged_in_the_order_of_their_timestamps_and_once_their_groups_have_come() {
    let fabric = Fabric::new();
    // In the order in which these two come, they would make a loop.
    let (away, mut back) = (route(RACK2, 0), route(RACK2, 0));
    back.timestamp_ns = away.timestamp_ns + 10_000_000;
    fabric.spine2.publish(back);
    fabric.cluster.status();
    fabric.tor1.publish(away);
    assert_eq!(fabric.verdicts(4), ["tor1 3 safe", "spine2 3 safe"]);

    fabric.tor1.publish(route(RACK2, 7));
    fabric.tor1.publish(group(7, 1));
    assert_eq!(fabric.verdicts(5)[2], "tor1 4 unsafe loop");
}

#[test]
fn skipped_states_leave_a_gap_and_a_switch_is_blind_while_silent_and_unmodelled_once_gone() {
    let mut fabric = Fabric::new();
    let mut coalesced = route(RACK2, 0);
    coalesced.updates[0].duplicates = 1;
    fabric.tor1.publish(coalesced);
    assert_eq!(fabric.verdicts(3), ["tor1 4 safe"]);
    let unchecked = eventually("watch says that they were skipped", || {
        let all = fabric.cluster.watch(&["--from=0", "--until=3"]).json();
        Some(Vec::from_iter(all.into_iter().filter(|it| it["unchecked"] == true)))
            .filter(|all| all.iter().any(|it| it["seq"] == 4))
    });
    assert!(unchecked.iter().all(|it| it["switch"] == "tor1" && it["seq"] == 4), "{unchecked:?}");

    let _silence = fabric.tor1.stall_reads();
    eventually("only it is blind", || {
        let spots = fabric.cluster.status()["blind_spots"].take();
        (spots[0]["switch"] == "tor1" && spots[1].is_null()).then_some(())
    });
    fabric.power = None;
    assert!(fabric.changes(5)[3..].iter().all(|it| it["ops"][1]["op"] == "set_unmodelled"));
}

#[test]
fn a_family_that_a_switch_does_not_stream_is_in_doubt_once_the_network_routes_it() {
    let fabric = Fabric::new();
    let shown = || fabric.cluster.run("show", &["tor1"], "").exits(0).stdout;
    assert!(!shown().contains("ipv6-unicast"));
    let ops = [harness::route("2001:db8::/32", &["h"])];
    fabric.cluster.submit(&json!({"switch": "tor2", "seq": 1, "ops": ops}).to_string());
    eventually("it is in doubt", || shown().contains("ipv6-unicast").then_some(()));
}

/// So many milliseconds later than another.
fn after(first: &Notification, ms: i64, notification: Notification) -> Notification {
    Notification { timestamp_ns: first.timestamp_ns + ms * 1_000_000, ..notification }
}

#[test]
fn one_switchs_notifications_are_taken_in_the_order_of_their_timestamps_too() {
    let fabric = Fabric::new();
    let drain = route(RACK2, 0);
    fabric.tor1.publish(after(&drain, 10, route(RACK2, 1)));
    fabric.tor1.publish(drain);
    assert_eq!(fabric.verdicts(4), ["tor1 3 safe", "tor1 4 safe"]);
    let flags = ["--from", "tor1", "--dst", "10.1.2.9"];
    assert!(fabric.cluster.run("trace", &flags, "").stdout.contains("spine2"));
}

#[test]
fn a_null_route_hides_no_brief_loop() {
    let fabric = Fabric::new();
    let nowhere = format!("{AFTS}/next-hops/next-hop[index=9]");
    let first = Notification::of(&nowhere, &[("state/index", "9")]);
    let all =
        [first.clone(), group(9, 9), route("10.9.0.0/16", 9), route(RACK2, 0), route(RACK2, 1)];
    all.into_iter()
        .zip(0..)
        .for_each(|(it, index)| fabric.spine2.publish(after(&first, 50 * index, it)));
    assert_eq!(fabric.verdicts(5)[1..], ["spine2 4 unsafe loop", "spine2 5 safe"]);
}

#[test]
fn anothers_change_is_taken_back_once_its_time_is_over() {
    let fabric = Fabric::new();
    let ops = [harness::route("10.1.1.0/25", &["t1"])];
    fabric.cluster.submit(&json!({"switch": "spine2", "seq": 3, "ops": ops}).to_string()).exits(0);
    let shown = || fabric.cluster.run("show", &["spine2"], "").exits(0).stdout;
    assert!(shown().contains("10.1.1.0/25"));
    eventually("it is taken back", || (!shown().contains("10.1.1.0/25")).then_some(()));
}

#[test]
fn a_gated_change_that_its_switch_has_told_of_does_not_stay_overdue() {
    let fabric = Fabric::new();
    let shown = fabric.cluster.run("show", &["tor1"], "").json();
    let mut ops = shown.iter().flat_map(|it| it["ops"].as_array().unwrap());
    let mut op = ops.find(|it| it["dst"] == "10.1.1.0/24").unwrap().clone();
    op["dst"] = "10.1.1.0/25".into();
    let gated = json!({"switch": "tor1", "ops": [op]}).to_string();
    let passed = eventually("the gate passes it", || {
        let mut verdicts = fabric.cluster.run("submit", &["--if-safe", "-"], &gated).json();
        verdicts.pop_if(|it| it["recorded"] == true)
    });
    fabric.cluster.run("wait", &["tor1", &passed["seq"].to_string()], "").exits(0);
    fabric.tor1.publish(route("10.1.1.0/25", 2));
    // Its time has to run out first.
    std::thread::sleep(std::time::Duration::from_secs(30));
    eventually("the proxy has said what the switch has", || {
        let later = super::changes_after(&fabric.cluster, "tor1", passed["seq"].as_u64()?);
        later.into_iter().find(|it| it["resync"] == true)
    });
    assert!(fabric.cluster.status()["overdue"][0].is_null());
    assert!(fabric.cluster.run("show", &["tor1"], "").stdout.contains("10.1.1.0/25"));
}

#[test]
fn a_backlog_that_comes_in_bursts_is_not_vouched_for() {
    let (fabric, is_over) = (Fabric::new(), &std::sync::atomic::AtomicBool::new(false));
    let (tor1, order) = (fabric.tor1.clone(), std::sync::atomic::Ordering::Relaxed);
    let is_blind = || fabric.cluster.status()["blind_spots"][0]["switch"] == "tor1";
    let began = std::time::Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let old = after(&route(RACK2, 1), -60_000, route(RACK2, 1));
            while !is_over.load(order) && began.elapsed() < harness::PATIENCE {
                tor1.publish(old.clone());
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        });
        eventually("it is blind", || is_blind().then_some(()));
        is_over.store(true, order);
    });
    let change =
        json!({"switch": "tor1", "ops": [harness::route("10.1.1.0/25", &["h"])]}).to_string();
    eventually("it is known again", || {
        (fabric.cluster.run("submit", &["--dry-run", "-"], &change).code == 0).then_some(())
    });
}

#[test]
fn two_states_of_a_route_may_have_one_timestamp() {
    let fabric = Fabric::new();
    let back = route(RACK2, 0);
    let all = [back.clone(), after(&back, 0, route(RACK2, 1))];
    let later = [1, 2].map(|it| after(&back, 50 * it, route(&format!("10.1.1.{it}/32"), 0)));
    all.into_iter().chain(later).for_each(|it| fabric.spine2.publish(it));
    assert_eq!(fabric.verdicts(4)[..2], ["spine2 3 unsafe loop", "spine2 4 safe"]);
}

#[test]
fn a_new_next_hop_gives_its_timestamp_to_no_route_that_it_does_not_complete() {
    let fabric = Fabric::new();
    let next_hop = |index: usize| {
        let entry = format!("{AFTS}/next-hops/next-hop[index={index}]");
        Notification::of(&entry, &[("state/index", &index.to_string())])
    };
    let first = next_hop(9);
    let all = [
        (0, first.clone()),
        (0, group(9, 9)),
        (0, route("10.9.0.0/16", 9)),
        (0, route("10.1.1.0/25", 0)),
        (100, next_hop(10)),
        (200, route("10.8.0.0/16", 9)),
        (300, next_hop(11)),
        (400, route("10.1.1.128/25", 0)),
    ];
    all.into_iter().for_each(|(ms, it)| fabric.spine2.publish(after(&first, ms, it)));
    let ms = |it: &Value| (it["time_us"].as_i64().unwrap() - first.timestamp_ns / 1000) / 1000;
    fabric.changes(5);
    let reports = super::changes_after(&fabric.cluster, "spine2", 2);
    assert_eq!(Vec::from_iter(reports.iter().map(ms)), [0, 200, 400]);
}

#[test]
fn an_older_notification_does_not_overwrite_the_first_reading() {
    let older = route(RACK2, 0);
    let fabric = Fabric::starting_with(|tor1| tor1.publish_after_first_reading(older));
    fabric.tor1.publish(route("10.1.1.0/25", 2));
    eventually("all is recorded", || {
        fabric.cluster.run("show", &["tor1"], "").stdout.contains("10.1.1.0/25").then_some(())
    });
    let flags = ["--from", "tor1", "--dst", "10.1.2.9"];
    assert!(fabric.cluster.run("trace", &flags, "").stdout.contains("spine2"));
}

#[test]
fn a_subscription_that_is_given_up_is_closed() {
    let older = route(RACK2, 0);
    let fabric = Fabric::starting_with(|tor1| tor1.publish_after_first_reading(older));
    eventually("the switch has been read again", || {
        let changes = super::changes_after(&fabric.cluster, "tor1", 0);
        (changes.iter().filter(|it| it["resync"] == true).count() > 1).then_some(())
    });
    eventually("only one is open", || (fabric.tor1.open_subscriptions() == 1).then_some(()));
}

#[test]
fn nor_does_it_stay_in_place_of_the_second() {
    let older = route(RACK2, 0);
    let fabric = Fabric::starting_with(|tor1| {
        (1..=2).for_each(|number| tor1.publish_after_reading(number, older.clone()));
    });
    let changes = fabric.until_third_resync();
    assert!(changes.iter().all(|it| it["resync"] == true), "it was never news: {changes:?}");
    let flags = ["--from", "tor1", "--dst", "10.1.2.9"];
    assert!(fabric.cluster.run("trace", &flags, "").stdout.contains("spine2"));
}

#[test]
fn a_newer_leaf_does_not_excuse_an_older_deletion_of_its_entry() {
    let older = Notification { updates: Vec::new(), ..route(RACK2, 0) };
    let entry = format!("{AFTS}/ipv4-unicast/ipv4-entry[prefix={RACK2}]");
    let fabric = Fabric::starting_with(|tor1| {
        (1..=2).for_each(|number| tor1.publish_after_reading(number, older.clone()));
        let leaf = Notification::of(&entry, &[("state/origin-protocol", "BGP")]);
        tor1.publish_after_reading(2, Notification { atomic: false, ..leaf });
    });
    let changes = fabric.until_third_resync();
    assert!(changes.iter().all(|it| it["resync"] == true), "it was never news: {changes:?}");
    let flags = ["--from", "tor1", "--dst", "10.1.2.9"];
    assert!(fabric.cluster.run("trace", &flags, "").exits(0).stdout.contains("spine2"));
}

/// The switch's clock is a minute fast, and its stream isn't read until the cluster has answered the resync.
#[test]
fn an_older_notification_is_checked_however_long_it_has_waited_to_be_read() {
    let now = Notification::of_port("h", true);
    let fabric = Fabric::starting_with(|tor1| {
        tor1.publish(after(&now, 61_000, route(RACK2, 1)));
        tor1.publish_after_reading(2, after(&now, 60_000, route(RACK2, 0)));
    });
    let signal = |it| ["gateway1", "gateway2"].map(|name| fabric.cluster.signal(name, it));
    signal(Signal::SIGSTOP);
    fabric.tor1.publish(after(&now, -60_000, now.clone()));
    eventually("it subscribes afresh", || (fabric.tor1.readings() > 1).then_some(()));
    // The delay itself is the fault. It is over twice `gnmi_delay_ms`.
    std::thread::sleep(std::time::Duration::from_secs(7));
    signal(Signal::SIGCONT);
    let changes = eventually("something follows the second resync", || {
        Some(super::changes_after(&fabric.cluster, "tor1", 0)).filter(|it| it.len() > 2)
    });
    assert!(changes.iter().all(|it| it["resync"] == true), "it was never news: {changes:?}");
}

#[test]
fn a_timestamp_in_the_future_does_not_have_each_change_checked_by_a_reading() {
    let up = Notification::of_port("h", true);
    let fabric = Fabric::starting_with(|tor1| tor1.publish(after(&up, 3_600_000, up.clone())));
    let readings_for = |host: usize| {
        let (dst, before) = (format!("10.1.1.{host}/32"), fabric.tor1.readings());
        fabric.tor1.publish(route(&dst, 2));
        eventually("it is recorded", || {
            fabric.cluster.run("show", &["tor1"], "").stdout.contains(&dst).then_some(())
        });
        fabric.tor1.readings() - before
    };
    // Each takes `gnmi_delay_ms`. Those just after the first reading may be older than it.
    let readings = Vec::from_iter((1..=5).map(readings_for));
    assert_eq!(readings[3..], [0, 0], "{readings:?}");
}

#[test]
fn anothers_report_is_taken_back_while_an_earlier_gated_change_still_has_time() {
    let fabric = Fabric::new();
    let gated = json!({"switch": "tor1", "ops": [harness::route("10.1.1.0/25", &["h"])]});
    eventually("the gate passes it", || {
        let run = fabric.cluster.run("submit", &["--if-safe", "-"], &gated.to_string());
        (run.code == 0).then_some(())
    });
    let has = |switch, dst| fabric.cluster.run("show", &[switch], "").exits(0).stdout.contains(dst);
    // A sender that keeps reporting gets no more time for that.
    eventually("the report is taken back", || {
        let seq = fabric.cluster.run("cut", &[], "").json()[0]["seqs"]["spine2"].as_u64()?;
        let changes = super::changes_after(&fabric.cluster, "spine2", 2);
        let ops = [harness::route("10.1.1.128/25", &["t1"])];
        fabric.cluster.submit(&json!({"switch": "spine2", "seq": seq + 1, "ops": ops}).to_string());
        changes.into_iter().find(|it| it["resync"] == true)
    });
    assert!(has("tor1", "10.1.1.0/25"));
}

#[test]
fn changes_just_after_the_first_reading_are_not_merged_into_it() {
    let fabric = Fabric::starting_with(|tor1| {
        let first = route(RACK2, 0);
        tor1.publish_after_first_reading(first.clone());
        tor1.publish_after_first_reading(after(&first, 400, route(RACK2, 1)));
    });
    eventually("both states are reported", || {
        (super::changes_after(&fabric.cluster, "tor1", 2).len() == 2).then_some(())
    });
}

#[test]
fn a_change_counts_although_the_first_reading_was_stamped_after_it() {
    let newer = route(RACK2, 0);
    let fabric = Fabric::starting_with(|tor1| {
        tor1.publish(newer.clone());
        tor1.publish_after_first_reading(newer);
    });
    let flags = ["--from", "tor1", "--dst", "10.1.2.9"];
    eventually("it is recorded", || {
        fabric.cluster.run("trace", &flags, "").stdout.contains("spine1").then_some(())
    });
}

#[test]
fn a_deletion_and_an_update_at_one_instant_are_one_change() {
    let fabric = Fabric::new();
    let mut new = route(RACK2, 0);
    new.timestamp_ns |= 1;
    fabric.tor1.publish(Notification { updates: Vec::new(), ..new.clone() });
    fabric.tor1.publish(new);
    assert_eq!(fabric.verdicts(3), ["tor1 3 safe"]);
}

#[test]
fn a_shut_is_in_doubt_if_a_shorter_route_would_take_its_ports_packets() {
    let fabric = Fabric::starting_with(|tor1| tor1.publish(route("10.1.2.0/25", 0)));
    let shut = json!({"switch": "tor1", "ops": [{"op": "set_port", "port": "up1", "up": false}],
        "expect": [{"kind": "black_hole"}]});
    let verdict = eventually("no switch is stale", || {
        let mut verdicts =
            fabric.cluster.run("submit", &["--dry-run", "-"], &shut.to_string()).json();
        verdicts.pop_if(|it| it["result"] != "unknown" || it["reason"] == "unmodelled")
    });
    assert!(verdict["detail"].to_string().contains("flushed route 10.1.2.0/25"), "{verdict}");
}

/// One of tor1's routes has the next hop 10.255.0.2, which it resolves by its own routes.
#[test]
fn a_change_by_hand_that_would_move_a_recursive_next_hop_is_not_safe() {
    const GATEWAY: &str = "10.255.0.2/32";
    let fabric = Fabric::starting_with(|tor1| {
        let next_hop = format!("{AFTS}/next-hops/next-hop[index=9]");
        tor1.publish(Notification::of(&next_hop, &[("state/ip-address", "10.255.0.2")]));
        [group(9, 9), route("10.255.0.0/24", 2), route("10.1.1.0/25", 9)]
            .into_iter()
            .for_each(|it| tor1.publish(it));
    });
    let judge = |op: Value| {
        let change = json!({"switch": "tor1", "ops": [op]}).to_string();
        eventually("no switch is stale", || {
            let mut verdicts = fabric.cluster.run("submit", &["--dry-run", "-"], &change).json();
            verdicts.pop_if(|it| it["result"] != "unknown" || it["reason"] == "unmodelled")
        })
    };
    let deliver = |dst| json!({"op": "set_route", "dst": dst, "action": "deliver"});
    assert_eq!(judge(deliver("10.255.0.3/32"))["result"], "safe");
    assert_eq!(judge(harness::route(GATEWAY, &["h"]))["result"], "safe");
    for dst in [GATEWAY, "10.255.0.0/24"] {
        assert_eq!(judge(deliver(dst))["result"], "unknown", "{dst}");
    }

    // No route has that next hop any more.
    fabric.tor1.publish(route("10.1.1.0/25", 2));
    fabric.verdicts(3);
    assert_eq!(judge(deliver(GATEWAY))["result"], "safe");
}
