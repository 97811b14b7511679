//! The shapes whose wave is a control plane's.

use super::{assert_labels, seeds, shuffled};
use hopcheck_workload::{Scenario, Shape, Spec, Workload};
use rayon::prelude::*;
use std::collections::BTreeSet;

/// Two scenarios in a row, since jobs and lanes go on from one to the next. A longer run has
/// some networks of 200 switches.
fn check(shape: Shape, tags: &[&str]) {
    let seen = (1..=2 * seeds()).into_par_iter().flat_map_iter(|seed| {
        let spec = Spec { shape, scale: if seed % 8 == 0 { 0.0012 } else { 0.0 }, seed };
        let workload = Workload::new(spec);
        let scenario = Scenario { rate: 800.0, broad: 0.03, faults: 0.02, ..Scenario::wave(0.5) };
        let mut wave = workload.wave();
        let events = [wave.run(&scenario), wave.run(&scenario)].concat();
        let events = shuffled(events, workload.network().switch_slots(), seed);
        assert!(assert_labels(&workload, 0, &events, spec) > events.len() * 4 / 5);
        events
    });
    let events: Vec<_> = seen.collect();
    assert_eq!(BTreeSet::from_iter(events.iter().flat_map(|event| event.kinds)).len(), 3);
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(events.iter().map(|event| event.tag))), tags);
}

#[test]
fn backhaul() {
    check(Shape::Backhaul, &["attack", "fault", "flooded", "link", "ordered", "subscriber"]);
}

#[test]
fn cdn() {
    let tags = ["fault", "flow", "health", "policy", "rack", "site", "source", "transit"];
    check(Shape::Cdn, &tags);
}

#[test]
fn acl_tiers() {
    check(Shape::AclTiers, &["bgp", "fault", "recompile", "term"]);
}
