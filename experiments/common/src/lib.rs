//! Cuts a workload's addresses into shards of equal weight, as the leader does.

use std::collections::BTreeMap;

use hopcheck_model::{Key, KeyRange, Op};
use hopcheck_workload::Workload;

/// How many rules a class weighs as much as.
pub const CLASS_WEIGHT: u64 = 16;
const THREADS: usize = 5;

pub fn shards(workload: &Workload, count: u64) -> Vec<KeyRange> {
    cut(&weights(workload, CLASS_WEIGHT), count)
}

/// What the base's routes weigh, by the key at which their prefixes begin.
pub fn weights(workload: &Workload, class_weight: u64) -> BTreeMap<Key, u64> {
    let count = |turn| {
        let mut rules = foldhash::HashMap::<_, u64>::default();
        let parts = (turn..workload.base_parts()).step_by(THREADS);
        for change in parts.flat_map(|part| workload.base_part(part)) {
            let routes = change.ops.iter().filter_map(Op::route);
            routes.for_each(|route| *rules.entry(route).or_default() += 1);
        }
        rules
    };
    let mut by_route = foldhash::HashMap::default();
    std::thread::scope(|threads| {
        let counting: Vec<_> = (0..THREADS).map(|it| threads.spawn(move || count(it))).collect();
        for (route, rules) in counting.into_iter().flat_map(|it| it.join().unwrap()) {
            *by_route.entry(route).or_insert(class_weight) += rules;
        }
    });
    let mut weights = BTreeMap::new();
    for ((vrf, dst), weight) in by_route {
        *weights.entry(Key::first_of(vrf, dst)).or_default() += weight;
    }
    weights
}

pub fn cut(weights: &BTreeMap<Key, u64>, count: u64) -> Vec<KeyRange> {
    let total: u64 = weights.values().sum();
    let (mut cuts, mut passed) = (Vec::new(), 0);
    for (&key, weight) in weights {
        if passed * count >= total * (cuts.len() as u64 + 1) {
            cuts.push(key);
        }
        passed += weight;
    }
    KeyRange::cut_at(cuts)
}
