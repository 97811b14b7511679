//! `hopcheck proxy` between P4Runtime controllers and simulated switches.

mod batches;
mod blind;
mod dates;
mod entries;
mod hangs;
mod lab;
mod ports;
mod random;
mod sai;
mod telemetry;
mod trials;

use hopcheck_client::{Client, Target};
use hopcheck_net::{Authority, Config};
use hopcheck_proxy::TlsFiles;
use hopcheck_proxy::p4::Atomicity;
use hopcheck_proxy::p4::UpdateKind::{Delete, Insert, Modify};
use hopcheck_proxy::simulated::Switches;
use nix::sys::signal::Signal;
use serde_json::json;
use tonic::Code;

use self::lab::{Controller, Lab};
use self::sai::{acl, route};
use crate::harness::{Cluster, eventually};

const ENFORCE: &str = "mode = 'enforce'";
const RACK2: &str = "10.1.2.0/24";
const TOR1: u64 = 0;
const SPINE1: u64 = 2;
const SPINE2: u64 = 3;

fn lab(settings: &str) -> (Lab, Controller) {
    Lab::programmed(settings, Box::new(|_, _| {}))
}

/// As they were sent.
pub fn changes_after(cluster: &Cluster, switch: &str, seq: u64) -> Vec<serde_json::Value> {
    let ask = async {
        let client = Client::new(&Target::new(&cluster.server).unwrap());
        client.changes(switch, Some(hopcheck_model::Seq(seq))).await.unwrap().1.unwrap()
    };
    let lines = tokio::runtime::Runtime::new().unwrap().block_on(ask);
    lines.iter().map(|it| serde_json::from_str(it).unwrap()).collect()
}

#[test]
fn by_default_a_loop_is_forwarded_and_reported_even_if_the_cluster_is_away() {
    let (lab, controller) = lab("");
    let signal = |signal| ["gateway1", "gateway2"].map(|it| lab.cluster.signal(it, signal));
    signal(Signal::SIGSTOP);
    assert_eq!(controller.codes(SPINE1, &[(Modify, route(RACK2, "t1"))]), [Code::Ok]);
    signal(Signal::SIGCONT);
    lab.agrees();
    eventually("it has its verdict", || {
        let latest = lab.cluster.run("history", &["--switch", "spine1"], "").json().swap_remove(0);
        (latest["violations"][0]["kind"] == "loop").then_some(())
    });
}

#[test]
fn each_update_gets_its_own_answer_and_an_unsafe_one_its_witness() {
    let (lab, mut controller) = lab(ENFORCE);
    let updates = [
        (Modify, route(RACK2, "t1")),
        (Insert, route("10.1.1.0/25", "t1")),
        (Insert, route("10.1.1.0/24", "t1")),
        (Delete, route("10.9.0.0/16", "t1")),
        (Modify, sai::interface("t2", "t1")),
    ];
    let statuses = controller.write(SPINE1, &updates).unwrap();
    let codes = [
        Code::FailedPrecondition,
        Code::Ok,
        Code::AlreadyExists,
        Code::NotFound,
        Code::FailedPrecondition,
    ];
    assert_eq!(Vec::from_iter(statuses.iter().map(|it| Code::from(it.canonical_code))), codes);
    assert!(statuses[0].message.contains("loop for traffic from tor1"), "{statuses:?}");
    assert!(lab.switches.entries(SPINE1).contains(&route(RACK2, "t2")));

    assert_eq!(controller.set_pipeline(SPINE1).unwrap_err().code(), Code::FailedPrecondition);
    controller.metadata.insert("hopcheck-expect", r#"[{"kind": "loop"}]"#.parse().unwrap());
    assert_eq!(controller.codes(SPINE1, &updates[..1]), [Code::Ok]);
    lab.agrees();
}

#[test]
fn a_batch_that_is_safe_only_in_some_order_is_put_in_that_order() {
    let (lab, mut controller) = lab(ENFORCE);
    let split = |[whole, half]: [_; 2]| {
        [(whole, RACK2), (half, "10.1.2.0/25"), (half, "10.1.2.128/25")]
            .map(|(kind, dst)| (kind, route(dst, "t2")))
    };
    assert_eq!(controller.codes(SPINE1, &split([Delete, Insert])), [Code::Ok; 3]);
    controller.atomicity = Atomicity::RollbackOnError;
    assert_eq!(controller.write(SPINE1, &split([Insert, Delete])), Err(Code::Unimplemented));
    controller.atomicity = Atomicity::DataplaneAtomic;
    assert_eq!(controller.codes(SPINE1, &split([Insert, Delete])), [Code::Ok; 3]);
    lab.agrees();
}

#[test]
fn a_deposed_controllers_write_is_not_even_gated() {
    let (lab, deposed) = lab(ENFORCE);
    let (primary, update) = (lab.controller(11), [(Modify, route(RACK2, "up1"))]);
    let backup = lab.controller(3);
    let position = lab.cluster.status()["position"].take();
    assert_eq!(backup.write(TOR1, &update), Err(Code::PermissionDenied));
    assert_eq!(lab.cluster.status()["position"], position);
    assert_eq!(deposed.write(TOR1, &update), Err(Code::PermissionDenied));
    assert_eq!(primary.codes(TOR1, &update), [Code::Ok]);
}

#[test]
fn what_is_not_understood_is_unmodelled_and_is_forwarded_only_if_the_operator_says_so() {
    let (mut lab, controller) = lab(ENFORCE);
    let strange = [
        acl("acl_ingress_table", 5, Some((2, 64)), "acl_drop"),
        acl("vendor_table", 5, None, "acl_forward"),
        route("10.1.2.0/25", "missing"),
    ];
    let updates = strange.clone().map(|it| (Insert, it));
    assert_eq!(controller.codes(TOR1, &updates), [Code::Unavailable; 3]);
    lab.start_proxy(&format!("{ENFORCE}\nunknown = 'forward'\nlate_write_ms = 0"));
    let controller = lab.controller(11);
    controller.insert(TOR1, strange.clone());
    lab.agrees_on(TOR1, "three unmodelled rules", |it| it.unmodelled.len() == 3);
    assert_eq!(controller.codes(TOR1, &strange.map(|it| (Delete, it))), [Code::Ok; 3]);
    lab.agrees();
}

#[test]
fn a_write_that_misses_its_deadline_leaves_nothing_in_the_record() {
    let (lab, controller) = lab(&format!("{ENFORCE}\ndeadline_ms = 3000"));
    let signal = |signal| ["gateway1", "gateway2"].map(|it| lab.cluster.signal(it, signal));
    signal(Signal::SIGSTOP);
    assert_eq!(controller.codes(TOR1, &[(Modify, route(RACK2, "up2"))]), [Code::Unavailable]);
    signal(Signal::SIGCONT);
    // It would be safe on top of that write.
    let turn_back = || controller.codes(SPINE1, &[(Modify, route(RACK2, "t1"))])[0];
    let code =
        eventually("it is decided", || Some(turn_back()).filter(|&it| it != Code::Unavailable));
    assert_eq!(code, Code::FailedPrecondition);
    lab.agrees();
}

/// Or the gate would wait for its progress, and its progress for the gate, and every deploy for both.
#[test]
fn nor_does_it_make_its_own_switch_blind() {
    let (mut lab, controller) = lab(&format!("{ENFORCE}\ndeadline_ms = 3000"));
    let logs = ["log1", "log2", "log3"];
    let reroute = || controller.codes(TOR1, &[(Modify, route(RACK2, "up2"))])[0];
    logs.iter().for_each(|it| lab.cluster.kill(it));
    assert_eq!([reroute(), reroute()], [Code::Unavailable; 2]);
    logs.iter().for_each(|it| lab.cluster.restart(it));
    eventually("it is installed", || (reroute() == Code::Ok).then_some(()));
    let turned_down = lab.cluster.run("history", &["--turned-down"], "").json();
    assert!(turned_down.is_empty(), "{turned_down:?}");
    lab.agrees();
}

#[test]
fn a_switch_is_unmodelled_while_it_is_away_and_is_read_when_it_is_back() {
    let (mut lab, _controller) = lab("");
    lab.power = None;
    lab.agrees_on(TOR1, "an unmodelled rule", |it| it.unmodelled.len() == 1);
    lab.switches = Switches::new(0, Box::new(|_, _| {}));
    lab.power_on();
    lab.agrees();
}

#[test]
fn among_several_vrfs_a_packet_is_filtered_and_then_looked_up_in_the_one_that_is_set() {
    let (mut lab, controller) = lab("");
    controller.insert(TOR1, [acl("acl_ingress_table", 1, Some((1, 22)), "acl_drop")]);
    let edit = json!({"edits": [{"op": "add_vrf", "vrf": "blue"}]});
    lab.cluster.run("edit", &["-"], &edit.to_string()).exits(0);
    lab.start_proxy("late_write_ms = 0");
    lab.agrees_on(TOR1, "a lookup", |it| {
        it.filters.values().any(|it| it.action.rewrite().is_some())
    });
    for (dport, end) in [("22", "denied"), ("80", "delivered")] {
        let flags = ["--from", "tor1", "--vrf", "blue", "--dst", "10.1.2.9", "--dport", dport];
        assert_eq!(lab.cluster.run("trace", &flags, "").json()[0]["paths"][0]["end"], end);
    }
}

#[test]
fn with_tls_a_switch_is_read_only_if_each_end_trusts_the_other() {
    let (mut lab, _controller) = lab("");
    let folder = lab.cluster.dir.path().to_owned();
    let node = &Config::load(&lab.cluster.folder().join("cluster.toml")).unwrap().nodes[0];
    let [ours, theirs] = ["ours", "theirs"].map(|name| {
        let own =
            Authority::open(&folder.join(name), name).unwrap().issue_to_node(node, None).unwrap();
        let authority = folder.join(name).join("authority.crt");
        TlsFiles { authority, certificate: own.clone(), key: own }
    });
    let settings = |trusted: &TlsFiles, shown: &TlsFiles| {
        let (authority, own) = (&trusted.authority, &shown.key);
        let tls = format!("{{ authority = {authority:?}, certificate = {own:?}, key = {own:?} }}");
        format!("{ENFORCE}\nlate_write_ms = 0\nswitch_tls = {tls}")
    };
    let (right, wrong) =
        (settings(&ours, &ours), [settings(&theirs, &ours), settings(&ours, &theirs)]);
    (lab.proxy, lab.power, lab.tls) = (None, None, Some(ours));
    lab.power_on();
    for wrong in wrong {
        lab.start_proxy(&wrong);
        lab.agrees_on(TOR1, "an unmodelled rule", |it| it.unmodelled.len() == 1);
        lab.start_proxy(&right);
        lab.agrees();
    }
    lab.await_trust();
    assert_eq!(lab.controller(11).codes(TOR1, &[(Modify, route(RACK2, "up1"))]), [Code::Ok]);
}
