//! The shards' engines, which are loaded once for all runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_cluster::Bucket;
use hopcheck_engine::Engine;
use hopcheck_ledger::Rules;
use hopcheck_model::{Change, Key, KeyRange};
use hopcheck_workload::Workload;

const CLASS_WEIGHT: u64 = 16;
const THREADS: usize = 4;

pub struct Base {
    pub workload: Workload,
    pub buckets: Vec<Bucket>,
    /// The ledger needs no routes here.
    pub other_rules: Rules,
    engines: BTreeMap<Key, Engine>,
}

impl Base {
    pub fn new(workload: Workload) -> Self {
        let (mut by_key, mut other_rules) = (HashMap::default(), Rules::default());
        for change in changes(&workload) {
            for op in &change.ops {
                match op.route() {
                    Some((vrf, dst)) => {
                        *by_key.entry(Key::first_of(vrf, dst)).or_insert(CLASS_WEIGHT) += 1;
                    }
                    None => other_rules.push(change.switch, op),
                }
            }
        }
        let buckets = BTreeMap::from_iter(by_key).into_iter();
        let buckets = buckets.map(|(first, weight)| Bucket { first, weight }).collect();
        Self { workload, buckets, other_rules, engines: BTreeMap::new() }
    }

    pub fn load(&mut self, mut ranges: Vec<KeyRange>) {
        ranges.retain(|it| !self.engines.contains_key(&it.first));
        let (workload, network) = (&self.workload, Arc::new(self.workload.network().clone()));
        let load = |ranges: &[KeyRange]| {
            let new = |it: &KeyRange| (it.first, Engine::new(network.clone(), (*it).into()));
            let mut engines = Vec::from_iter(ranges.iter().map(new));
            for change in changes(workload) {
                engines.iter_mut().for_each(|(_, it)| it.load(change.switch, &change.ops));
            }
            engines.iter_mut().for_each(|(_, it)| it.finish_load());
            engines
        };
        std::thread::scope(|threads| {
            let parts = ranges.chunks(ranges.len().div_ceil(THREADS).max(1));
            let loading = Vec::from_iter(parts.map(|part| threads.spawn(|| load(part))));
            self.engines.extend(loading.into_iter().flat_map(|it| it.join().unwrap()));
        });
    }

    pub fn engine(&self, range: KeyRange) -> Engine {
        self.engines[&range.first].snapshot()
    }
}

fn changes(workload: &Workload) -> impl Iterator<Item = Change> {
    (0..workload.base_parts()).flat_map(|part| workload.base_part(part))
}
