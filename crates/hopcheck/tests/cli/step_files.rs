//! Every way in takes a step whole or not at all, and a report that it doesn't record leaves its switch blind.
//!
//! The judge of the random files knows the steps that it meant, and the cut and blind spots that the cluster shows.

use std::collections::BTreeSet;
use std::io::Write;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{Cluster, Run, brief, eventually, fabric, route};
use crate::late_copies::post;

const SWITCHES: [&str; 4] = ["tor1", "tor2", "spine1", "spine2"];

fn line(step: u64, switch: &str, seq: u64, ops: &[Value]) -> String {
    let seq = if seq > 0 { format!(r#""seq": {seq}, "#) } else { String::new() };
    format!(r#"{{"switch": "{switch}", {seq}"step": {step}, "ops": {}}}"#, json!(ops)) + "\n"
}

fn blind(cluster: &Cluster) -> BTreeSet<String> {
    let spots = cluster.status()["blind_spots"].as_array().cloned().unwrap_or_default();
    spots.iter().map(|it| it["switch"].as_str().unwrap().to_owned()).collect()
}

fn seqs(cluster: &Cluster) -> [u64; 4] {
    let cut = cluster.run("cut", &[], "").exits(0).json().remove(0);
    SWITCHES.map(|it| cut["seqs"][it].as_u64().unwrap_or(0))
}

fn send(cluster: &Cluster, over_http: bool, gate: Option<&str>, file: &str) -> Vec<Value> {
    match (over_http, gate) {
        (true, None) => post(cluster, "changes", file),
        (true, Some(key)) => post(cluster, &format!("changes?if_safe=true&key={key}"), file),
        (false, None) => cluster.submit(file).json(),
        (false, Some("")) => cluster.run("submit", &["--if-safe", "-"], file).json(),
        (false, Some(key)) => cluster.run("submit", &["--if-safe", "--key", key, "-"], file).json(),
    }
}

/// Leaves its `switch` and `seq`.
fn damaged(line: &str, rng: &mut ChaCha8Rng) -> String {
    match rng.random_range(0..3) {
        0 => line.replace("step", "stpe"),
        1 => line.replace("ops", "opps"),
        _ => line[..rng.random_range(line.find("step").unwrap()..line.len() - 2)].to_owned() + "\n",
    }
}

#[test]
fn no_step_of_a_random_file_is_split_and_no_report_is_dropped() {
    let (cluster, mut rng) = (Cluster::fabric(&[]), ChaCha8Rng::seed_from_u64(1));
    let (mut recorded, mut left_out) = (0, 0);
    for _ in 0..80 {
        let (mut next, mut lines) = (seqs(&cluster), Vec::new());
        let (over_http, is_gated) = (rng.random(), rng.random::<bool>());
        for step in 9..rng.random_range(10..14) {
            for _ in 0..rng.random_range(1..4) {
                let switch = rng.random_range(0..SWITCHES.len());
                next[switch] += 1;
                let lost = [json!({"op": "set_route", "dst": "10.1.1.0/25", "action": "discard"})];
                let ops = &lost[..usize::from(is_gated && rng.random_bool(0.1))];
                lines.push((
                    step,
                    switch,
                    next[switch],
                    line(step, SWITCHES[switch], next[switch], ops),
                ));
            }
        }
        let rate = *[0.0, 0.2].choose(&mut rng).unwrap();
        let sent = |it: &(_, _, _, String)| {
            if rng.random_bool(rate) { damaged(&it.3, &mut rng) } else { it.3.clone() }
        };
        let file = String::from_iter(lines.iter().map(sent));
        let verdicts = send(&cluster, over_http, is_gated.then_some(""), &file);
        assert_eq!(verdicts.len(), lines.len(), "{file}");

        let (cut, blind) = (seqs(&cluster), blind(&cluster));
        for step in lines.chunk_by(|a, b| a.0 == b.0) {
            let place = |&(_, switch, seq, _): &(u64, usize, u64, String)| {
                let is_own = |it: &&Value| it["switch"] == SWITCHES[switch] && it["seq"] == seq;
                let is_recorded = seq <= cut[switch];
                assert!(is_recorded || is_gated || blind.contains(SWITCHES[switch]), "{file}");
                is_recorded
                    .then(|| verdicts.iter().find(is_own).unwrap()["position"].as_u64().unwrap())
            };
            let places = BTreeSet::from_iter(step.iter().map(place));
            assert_eq!(places.len(), 1, "{file}{verdicts:?}");
            *if places.contains(&None) { &mut left_out } else { &mut recorded } += 1;
        }
        if !blind.is_empty() {
            cluster.submit(&String::from_iter(lines.into_iter().map(|it| it.3))).exits(0);
        }
    }
    assert!(recorded > 60 && left_out > 40 && blind(&cluster).is_empty(), "{recorded}, {left_out}");
}

#[test]
fn a_gated_file_whose_later_step_replaces_an_earlier_can_be_sent_again_and_finished() {
    let cluster = Cluster::fabric(&[]);
    for key in ["", "CHG-1"] {
        let uplinks: [&[&str]; 3] = [&["up1"], &["up1", "up2"], &["up1"]];
        let step = |(step, ports)| {
            line(step, "tor1", step * u64::from(key.is_empty()), &[route("10.1.2.0/24", ports)])
        };
        let lines = Vec::from_iter((1..).zip(uplinks).map(step));
        let begun = send(&cluster, false, Some(key), &lines[..2].concat());
        let finished = send(&cluster, false, Some(key), &lines.concat());
        assert_eq!((&finished[..2], &finished[2]["recorded"]), (&begun[..], &json!(true)));
        assert_eq!(send(&cluster, true, Some(key), &lines.concat()), finished);
    }
    assert_eq!(seqs(&cluster)[0], 6);
}

#[test]
fn a_retry_tells_of_the_recorded_steps_behind_one_that_has_been_overwritten() {
    let cluster = Cluster::fabric(&[]);
    let reroute = |step, tor, dst, port| line(step, tor, 0, &[route(dst, &[port])]);
    let file = reroute(1, "tor1", "10.1.2.0/24", "up1") + &reroute(2, "tor2", "10.1.1.0/24", "up1");
    let first = send(&cluster, false, Some("mine"), &file);
    send(&cluster, false, Some("theirs"), &reroute(1, "tor1", "10.1.2.0/24", "up2"));
    for over_http in [false, true] {
        let again = send(&cluster, over_http, Some("mine"), &file);
        assert_eq!((&again[0]["result"], &again[1]), (&json!("refused"), &first[1]));
    }
    assert_eq!(seqs(&cluster), [2, 1, 0, 0]);
}

/// A busy machine may take any time over a single step, so longer and longer deadlines are tried, with fewer steps.
#[test]
fn a_step_passes_that_is_begun_after_a_whole_deadline() {
    let cluster = Cluster::fabric(&[]);
    for (index, gate) in [(0, "if_safe=true"), (1, "if_safe=false")] {
        let (last_seq, mut file) = (|| seqs(&cluster)[index], String::new());
        let passes_a_step_begun_after = |deadline_ms| {
            let (before, count) = (last_seq(), 100_000 / deadline_ms);
            let steps = (before + 1..=before + count).map(|it| line(it, SWITCHES[index], it, &[]));
            file = String::from_iter(steps);
            let path = format!("changes?deadline_ms={deadline_ms}&{gate}");
            std::thread::scope(|scope| {
                let call = scope.spawn(|| post(&cluster, &path, &file));
                let has_begun = || (call.is_finished() || last_seq() > before).then_some(());
                eventually("the file is under way", has_begun);
                std::thread::sleep(std::time::Duration::from_millis(deadline_ms));
                let under_way = last_seq() + 1;
                let (safe, open): (Vec<_>, Vec<_>) =
                    call.join().unwrap().into_iter().partition(|it| it["result"] == "safe");
                assert!(open.iter().all(|it| it["reason"] == "deadline"), "{:?}", open[0]);
                safe.iter().any(|it| it["seq"].as_u64() > Some(under_way))
            })
        };
        let deadlines_ms = [100, 300, 1000, 3000, 10_000].repeat(4);
        assert!(deadlines_ms.into_iter().any(passes_a_step_begun_after), "{gate}");
        let file = String::from_iter(file.split_inclusive('\n').take(100));
        let again = post(&cluster, &format!("changes?{gate}"), &file);
        let safe = again.iter().filter(|it| it["result"] == "safe");
        assert_eq!(safe.count(), file.lines().count(), "{gate}");
    }
}

/// Safe as a whole, but its first line loses packets.
fn withdrawal() -> [String; 2] {
    let delete = json!({"op": "delete_route", "dst": "10.1.2.0/24"});
    [line(1, "spine1", 1, &[delete]), line(1, "tor1", 1, &[route("10.1.2.0/24", &["up2"])])]
}

#[test]
fn a_dry_run_and_a_check_judge_no_part_of_a_step() {
    let (cluster, whole) = (Cluster::fabric(&[]), withdrawal().concat());
    let cut = &whole[..whole.len() - 9];
    let tried =
        |file| Vec::from_iter(post(&cluster, "changes?dry_run=true", file).iter().map(brief));
    assert_eq!(tried(&whole), ["spine1 1 safe", "tor1 1 safe"]);
    assert_eq!(tried(cut), ["spine1 1 refused", "tor1 1 refused"]);
    let check = ["check", "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    assert_eq!(Run::new(fabric().path(), &check, cut).exits(2).verdicts(), tried(cut));
}

#[test]
fn a_check_takes_a_step_whole_whatever_its_seqs() {
    let check = ["check", "--json", "--network", "network.json", "--base", "base.jsonl", "-"];
    let checked = |file: String| Run::new(fabric().path(), &check, &file).verdicts();
    let [first, second] = withdrawal();
    let numbered = |seq: u64| second.replace(r#""seq": 1"#, &format!(r#""seq": {seq}"#));
    assert_eq!(checked(first.clone() + &numbered(2)), ["spine1 1 refused", "tor1 2 refused"]);
    assert_eq!(
        checked(line(0, "tor1", 1, &[]) + &first + &second)[1..],
        ["spine1 1 refused", "tor1 1 refused"]
    );
    // Its first line releases one that was held, which comes after the whole step.
    let held = crate::harness::change("spine1", 2, &[]);
    assert_eq!(checked(held + &first + &second), ["spine1 1 safe", "tor1 1 safe", "spine1 2 safe"]);
    let twice = checked([&*first, &second, &line(2, "tor2", 1, &[]), &first, &second].concat());
    assert_eq!(twice[3..], ["spine1 1 safe", "tor1 1 safe"]);
}

#[test]
fn an_atomic_step_that_is_too_large_or_cannot_be_unpacked_leaves_its_switches_blind() {
    let cluster = Cluster::fabric(&[]);
    let reports =
        |switch, count| String::from_iter((1..=count).map(|seq| line(1, switch, seq, &[])));
    let file = reports("tor1", 1_100_000) + &reports("tor2", 1);
    assert!(
        cluster.run("submit", &["--atomic", "-"], &file).exits(2).stderr.contains("split them")
    );
    assert_eq!(Vec::from_iter(blind(&cluster)), ["tor1", "tor2"]);

    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    packer.write_all(reports("spine1", 50_000).as_bytes()).unwrap();
    let packed = packer.finish().unwrap();
    std::fs::write(cluster.dir.path().join("cut.gz"), &packed[..packed.len() - 100]).unwrap();
    cluster.run("submit", &["--atomic", "cut.gz"], "").exits(2);
    assert!(blind(&cluster).contains("spine1") && seqs(&cluster) == [0; 4]);
}

#[test]
fn another_line_under_the_same_sending_is_no_copy() {
    let cluster = Cluster::fabric(&[]);
    let report = |switch, seq| crate::harness::change(switch, seq, &[]);
    let send = |query, file: String| Vec::from_iter(post(&cluster, query, &file).iter().map(brief));
    assert_eq!(send("changes?sending=7", report("tro1", 1)), ["tro1 1 refused"]);
    assert_eq!(send("changes?sending=7&offset=1", report("tor1", 1)), ["tor1 1 safe"]);
    assert_eq!(send("changes?sending=7", report("tor1", 2)), ["tor1 2 safe"]);

    // The first line is a copy, so the step is refused again. The second is news.
    for second in ["spien1", "spine1"] {
        let verdicts =
            send("changes?sending=8&atomic=true", report("tor2", 1) + &report(second, 1));
        assert_eq!(verdicts[0], "tor2 1 refused");
    }
    assert_eq!(Vec::from_iter(blind(&cluster)), ["spine1", "tor2"]);
}

#[test]
fn reports_that_were_recorded_apart_are_refused_as_one_step() {
    let cluster = Cluster::fabric(&[]);
    let file = withdrawal().concat().replace(r#""step": 1, "#, "");
    cluster.submit(&file).exits(1);
    let again = cluster.run("submit", &["--atomic", "-"], &file).exits(2);
    assert_eq!(again.verdicts(), ["spine1 1 refused", "tor1 1 refused"]);
    assert!(blind(&cluster).is_empty());
}
