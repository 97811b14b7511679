//! Captures of real networks, imported and held against the packets that really crossed them.

use crate::harness::{Run, shared};
use hopcheck_needs::needs;
use serde_json::Value;
use std::collections::BTreeSet;
use std::path::Path;

const FILES: [&str; 5] = ["--json", "--network", "network.json", "--base", "base.jsonl"];

fn import(format: &str, dirs: &[&Path]) -> (tempfile::TempDir, Value) {
    let out = tempfile::tempdir().unwrap();
    let mut args = vec!["import", "--json", "--out", ".", format];
    args.extend(dirs.iter().map(|dir| dir.to_str().unwrap()));
    let summary = Run::new(out.path(), &args, "").exits(0).json().remove(0);
    (out, summary)
}

fn read(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Each path as a capture names it: its fate, and every `node:port` that the packet arrived at.
fn traced(out: &Path, hosts: &[Value], probe: &Value) -> BTreeSet<(&'static str, String)> {
    let text = |value: &Value| value.as_str().map_or(value.to_string(), str::to_owned);
    let cable = hosts.iter().find(|cable| cable[2] == probe["from"]).unwrap();
    let mut args =
        vec![format!("--from={}", text(&cable[0])), format!("--port={}", text(&cable[1]))];
    args.extend(
        ["src", "dst", "proto", "dport"].map(|field| format!("--{field}={}", text(&probe[field]))),
    );
    let args: Vec<&str> =
        ["trace"].into_iter().chain(FILES).chain(args.iter().map(String::as_str)).collect();
    let path = |path: &Value| {
        let hops = path["hops"].as_array().unwrap();
        let mut seen: Vec<String> = hops
            .iter()
            .map(|hop| format!("{}:{}", text(&hop["switch"]), text(&hop["in"])))
            .collect();
        let last = hops.last().unwrap();
        let host = hosts.iter().find(|it| it[0] == last["switch"] && it[1] == last["out"]);
        seen.extend(host.map(|it| format!("{}:{}", text(&it[2]), text(&it[3]))));
        let fate = match path["end"].as_str().unwrap() {
            "delivered" => "delivered",
            "loop" => "ttl_exceeded",
            _ => "lost",
        };
        (fate, seen.join(" "))
    };
    Run::new(out, &args, "").exits(0).json()[0]["paths"]
        .as_array()
        .unwrap()
        .iter()
        .map(path)
        .collect()
}

/// `hashes_every_flow` says whether the probe's flows can have taken every path that there is.
fn agrees_with_packets(
    format: &str,
    lab: &Path,
    hashes_every_flow: impl Fn(&Value) -> bool,
) -> usize {
    let snapshots = std::fs::read_dir(lab).unwrap().map(|it| it.unwrap().path());
    let mut probes = 0;
    for snapshot in snapshots.filter(|dir| dir.join("truth.json").exists()) {
        let (out, summary) = import(format, &[&snapshot]);
        assert_eq!(summary["unmodelled"], 0);
        let cabling = read(&snapshot.join("cabling.json"));
        for probe in read(&snapshot.join("truth.json"))["probes"].as_array().unwrap() {
            let paths = |fate| {
                probe[fate]
                    .as_object()
                    .into_iter()
                    .flatten()
                    .map(move |(path, _)| (fate, path.clone()))
            };
            let real: BTreeSet<_> =
                ["delivered", "ttl_exceeded", "lost"].into_iter().flat_map(paths).collect();
            let traced = traced(out.path(), cabling["hosts"].as_array().unwrap(), probe);
            let agrees =
                if hashes_every_flow(probe) { real == traced } else { real.is_subset(&traced) };
            assert!(agrees, "{}: {probe}\ntraced {traced:?}", snapshot.display());
            probes += 1;
        }
    }
    probes
}

#[needs("../shared/real/frr-lab")]
#[test]
fn every_snapshot_of_the_frr_lab_agrees_with_its_packets() {
    let lab = shared("real/frr-lab");
    assert_eq!(agrees_with_packets("linux", &lab, |_| true), 350);
}

#[needs("../shared/real/ovs-lab")]
#[test]
fn every_snapshot_of_the_open_vswitch_lab_agrees_with_its_packets() {
    let lab = shared("real/ovs-lab");
    // Its select group leaves UDP ports out of the hash.
    assert_eq!(agrees_with_packets("ovs", &lab, |probe| probe["proto"] == 6), 160);
}

#[needs("../shared/real/frr-lab")]
#[test]
fn two_dumps_give_the_changes_between_them() {
    let lab = shared("real/frr-lab");
    let (out, _) = import("linux", &[&lab.join("healthy"), &lab.join("static-loop")]);
    let run = Run::new(out.path(), &[&["check"], &FILES[..], &["changes.jsonl"]].concat(), "");
    assert_eq!(run.exits(1).verdicts(), ["leaf1 1 unsafe loop", "spine1 1 unsafe loop"]);
}

#[needs("../shared/real")]
#[test]
fn the_other_captures_import_and_evpn_traffic_crosses_the_fabric() {
    let real = shared("real");
    for (format, name, switches, links) in [
        ("eos", "eos-clos", 8, 14),
        ("eos", "eos-containerlab", 3, 2),
        ("linux", "cumulus-clos", 10, 20),
        ("frr", "cumulus-frr", 3, 2),
    ] {
        let (out, summary) = import(format, &[&real.join(name)]);
        assert_eq!(
            [&summary["switches"], &summary["links"], &summary["unmodelled"]],
            [switches, links, 0],
            "{name}"
        );
        if name == "eos-clos" {
            let trace = [
                &["trace"],
                &FILES[..],
                &["--from=leaf01", "--vrf=evpn-vrf", "--dst=172.16.2.201"],
            ]
            .concat();
            let paths = Run::new(out.path(), &trace, "").exits(0).json()[0]["paths"].clone();
            let ends = paths.as_array().unwrap().iter().map(|path| {
                let last = path["hops"].as_array().unwrap().last().unwrap();
                format!("{} {}", path["end"], last["switch"])
            });
            assert_eq!(
                ends.collect::<BTreeSet<_>>(),
                [r#""delivered" "leaf03""#.into(), r#""delivered" "leaf04""#.into()].into()
            );
        }
    }
    assert_eq!(import("sonic", &[&real.join("sonic")]).1["switches"], 7);
}

#[test]
fn import_and_gen_replace_only_their_own_files() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| Run::new(dir.path(), &words.split(' ').collect::<Vec<_>>(), "");
    for (dumps, routes) in [("old/r", "blackhole 10.1.0.0/16"), ("new/r", "blackhole 10.2.0.0/16")]
    {
        std::fs::create_dir_all(dir.path().join(dumps)).unwrap();
        std::fs::write(dir.path().join(dumps).join("routes.txt"), routes).unwrap();
    }
    run("import linux old new --out out").exits(0);
    assert!(dir.path().join("out/changes.jsonl").exists());
    run("import linux new --out out").exits(0);
    assert!(!dir.path().join("out/changes.jsonl").exists(), "it leads from another base");

    let (network, edited) = (dir.path().join("out/network.json"), r#"{"switches": []}"#);
    std::fs::write(&network, edited).unwrap();
    for again in ["import linux old --out out", "gen --scale 0 --seconds 1 --out out"] {
        assert!(run(again).exits(2).stderr.contains("network.json was edited"));
        assert_eq!(std::fs::read_to_string(&network).unwrap(), edited);
        assert!(dir.path().join("out/base.jsonl").exists());
    }
}

#[test]
fn a_table_miss_leaves_known_the_changes_that_no_missing_packet_meets() {
    let flows =
        " priority=9,ip,nw_dst=10.1.0.0/16 actions=output:2\n priority=0 actions=CONTROLLER:65535";
    let result = |dst: &str, port: u8| {
        let dir = tempfile::tempdir().unwrap();
        let more = format!("{flows}\n priority=10,ip,nw_dst={dst} actions=output:{port}");
        let ports = " 1(a): addr:0\n 2(b): addr:0\n 3(c): addr:0\n 4(d): addr:0\n state: LINK_DOWN";
        for (day, flows) in [("before", flows), ("after", &more)] {
            std::fs::create_dir(dir.path().join(day)).unwrap();
            for (name, text) in [("ports", ports), ("flows", flows)] {
                std::fs::write(dir.path().join(format!("{day}/s.{name}.txt")), text).unwrap();
            }
        }
        Run::new(dir.path(), &["import", "ovs", "before", "after", "--out", "."], "").exits(0);
        let run = Run::new(dir.path(), &[&["check"], &FILES[..], &["changes.jsonl"]].concat(), "");
        run.json()[0]["result"].clone()
    };
    assert_eq!(result("10.1.1.0/24,in_port=1", 3), "safe");
    assert_eq!(result("10.1.1.0/24,in_port=1", 4), "unsafe");
    assert_eq!(result("10.2.1.0/24,in_port=1", 3), "unknown");
}

#[test]
fn the_subnet_of_a_link_between_two_vrfs_is_no_fault() {
    let dumps = tempfile::tempdir().unwrap();
    for (name, ports, routes) in [
        ("leaf", "1: up: <UP,LOWER_UP>\n inet 10.9.0.0/31", "10.9.0.0/31 dev up"),
        (
            "border",
            "1: dn: <UP,LOWER_UP>\n inet 10.9.0.1/31\n2: up: <UP,LOWER_UP>\n inet 10.9.1.0/31",
            "10.9.0.0/31 dev dn\n10.9.1.0/31 dev up",
        ),
        (
            "pe",
            "1: dn: <UP,LOWER_UP> master red\n inet 10.9.1.1/31\n2: red: <UP,LOWER_UP>\n vrf table 7",
            "10.9.1.0/31 dev dn table 7",
        ),
    ] {
        let own = dumps.path().join(name);
        std::fs::create_dir(&own).unwrap();
        std::fs::write(own.join("interfaces.txt"), ports).unwrap();
        std::fs::write(own.join("routes.txt"), routes).unwrap();
    }
    let (out, _) = import("linux", &[dumps.path()]);
    let path = out.path().join("base.jsonl");
    let base = std::fs::read_to_string(&path).unwrap();
    let reversed = Vec::from_iter(base.lines().rev()).join("\n");
    // Without that address on its end of the link, the subnet is one of pe's own.
    let elsewhere = base.replace("10.9.1.1/31", "10.9.2.1/31");
    for (base, code) in [(&base, 0), (&reversed, 0), (&elsewhere, 1)] {
        std::fs::write(&path, base).unwrap();
        Run::new(out.path(), &[&["audit"][..], &FILES].concat(), "").exits(code);
    }
}
