//! The engine against the checker, where some routed prefixes are declared local.

use hopcheck_compare::{Case, Features, Shards, compare, random_case};
use hopcheck_engine::Settings;
use rayon::prelude::*;
use serde_json::json;

#[test]
fn local_prefixes_excuse_the_same_losses_in_both_audits() {
    (0..150).into_par_iter().for_each(|seed| {
        let case = random_case(
            seed,
            Features { tiers: seed % 2 == 0, local: true, ..Features::default() },
        );
        compare(&case).unwrap_or_else(|mismatch| panic!("seed {seed}: {mismatch}"));
    });
}

/// There are 250,000 missing routes, and the work wouldn't do for a look at each.
#[test]
fn a_loopback_is_excused_once_for_all_the_switches_that_lack_it() {
    let names = Vec::from_iter((0..500).map(|it| format!("s{it}")));
    let switches = Vec::from_iter(names.iter().map(|name| json!({"name": name})));
    let mut text = format!("network {}\n", json!({"switches": switches, "links": []}));
    for (number, name) in names.iter().enumerate() {
        let dst = format!("10.0.{}.{}/32", number / 256, number % 256);
        let mut ops = vec![json!({"op": "set_route", "dst": dst, "action": "deliver"})];
        ops.extend((number > 0).then(|| json!({"op": "set_local", "id": "lo", "dst": dst})));
        text += &format!("base {}\n", json!({"switch": name, "ops": ops}));
    }
    let case: Case = text.parse().unwrap();
    let settings = Settings { step_work: 1_000_000, ..Settings::default() };
    let faults = Shards::new("", &case, settings, &[]).audit().expect("it is complete");
    assert_eq!(faults.len(), names.len() - 1);
    assert!(faults.iter().all(|it| it.witness.addresses == ["10.0.0.0/32"]));
}
