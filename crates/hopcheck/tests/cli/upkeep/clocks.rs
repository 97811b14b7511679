//! A machine's clock that is set while its node leads.

use std::fs;

use hopcheck_needs::needs;

use crate::harness::{Cluster, change, eventually, fabric, route};

/// The nodes start with clocks an hour off, which are then put right.
fn changes_are_dated_by_the_new_time(offset: &str) {
    let dir = fabric();
    let (file, next) = (dir.path().join("clock"), dir.path().join("clock.next"));
    let set_clock = |offset: &str| fs::write(&next, offset).and_then(|()| fs::rename(&next, &file));
    set_clock(offset).unwrap();
    let environment = [
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1"),
        ("FAKETIME_TIMESTAMP_FILE", file.to_str().unwrap()),
        ("FAKETIME_CACHE_DURATION", "1"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    let cluster = Cluster::start_with(dir, &[], &environment);
    cluster.run("load", &["base.jsonl"], "").exits(0);
    let mut seq = 0;
    let mut seconds_off = || {
        seq += 1;
        cluster.submit(&change("tor1", seq, &[route("10.9.0.0/24", &["h"])]));
        let last = cluster.run("history", &[], "").exits(0).json();
        let last = last.iter().find(|it| it["seq"] == seq)?;
        let time = humantime::parse_rfc3339(last["time"].as_str().unwrap()).unwrap();
        Some(time.elapsed().unwrap_or_else(|ahead| ahead.duration()).as_secs())
    };
    assert!(eventually("a change is in the history", &mut seconds_off) > 3000);
    set_clock("+0").unwrap();
    eventually("a change has the right time", || seconds_off().filter(|&it| it < 600));
}

#[needs("faketime")]
#[test]
fn a_leader_follows_its_clock_when_that_is_set_forward() {
    changes_are_dated_by_the_new_time("-3600");
}

#[needs("faketime")]
#[test]
fn and_when_it_is_set_back() {
    changes_are_dated_by_the_new_time("+3600");
}
