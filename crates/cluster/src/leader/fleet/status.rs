//! The fleet's part of `hopcheck status`.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hopcheck_model::{Key, Network};

use super::Fleet;
use super::shard::{Duty, Replica, Shard};
use crate::message::{Decided, NodeStatus, ReplicaStatus, ShardStatus, SlowStep, Status, Usage};

impl Fleet {
    /// Whether every shard has a replica that has caught up.
    pub fn is_ready(&self) -> bool {
        let has_one = |shard: &Shard| shard.replicas.iter().any(|it| self.has_caught_up(it));
        self.has_shards() && self.serving().all(has_one)
    }

    /// Whether every shard has all the replicas that the verifiers now up can give it.
    pub fn is_complete(&self) -> bool {
        let wanted = self.replicas.min(self.usable().count());
        self.has_shards()
            && self.serving().all(|shard| self.is_settled(shard) && self.caught_up(shard) >= wanted)
    }

    pub fn fill_status(&self, status: &mut Status, network: &Network) {
        status.ready = self.is_ready();
        status.redundant = self.is_complete()
            && self.is_cut_for_good()
            && self.serving().all(|it| self.caught_up(it) >= self.replicas);
        for usage in self.serving().filter_map(Shard::usage) {
            status.rules += usage.rules;
            status.classes += usage.classes;
            status.unmodelled_switches = status.unmodelled_switches.max(usage.unmodelled_switches);
        }
        status.shards = self.shards.iter().map(|it| self.shard_status(it, network)).collect();
        status.decided = decided(self.shards.iter().flat_map(usages));
        for (name, verifier) in &self.verifiers {
            let replicas = self.shards.iter().flat_map(|shard| &shard.replicas);
            let mut own = replicas.filter(|replica| replica.verifier == *name);
            let up = self.is_up(name);
            let retired =
                if self.is_empty(name) { "retired: it can be stopped" } else { "retiring" };
            status.nodes.push(NodeStatus {
                clock_ahead_us: None,
                release: None,
                newest_format: None,
                name: name.to_string(),
                role: "verifier".into(),
                address: Some(verifier.report.address.clone()).filter(|it| !it.is_empty()),
                up,
                caught_up: up && self.has_shards() && own.all(|it| self.has_caught_up(it)),
                memory_bytes: up.then_some(verifier.report.memory_bytes),
                note: self.retiring.contains(name).then(|| retired.into()),
            });
        }
    }

    fn serving(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(|shard| shard.duty == Duty::Serving)
    }

    fn shard_status(&self, shard: &Shard, network: &Network) -> ShardStatus {
        let replica_status = |replica: &Replica| ReplicaStatus {
            verifier: replica.verifier.to_string(),
            caught_up: self.has_caught_up(replica),
            lag: (replica.cursor.as_ref())
                .map(|cursor| self.marks.committed.0.saturating_sub(cursor.answered.0)),
            load: replica.load,
        };
        ShardStatus {
            id: shard.id.0,
            first: describe(shard.range.first, network),
            last: describe(shard.range.last, network),
            state: match shard.duty {
                Duty::Building => "building".into(),
                Duty::Serving => "serving".into(),
                Duty::Retiring => "retiring".into(),
            },
            rules: shard.usage().map_or(0, |usage| usage.rules),
            classes: shard.usage().map_or(0, |usage| usage.classes),
            replicas: shard.replicas.iter().map(replica_status).collect(),
            slowest: slowest(shard),
        }
    }
}

fn usages(shard: &Shard) -> impl Iterator<Item = &Usage> {
    shard.replicas.iter().filter_map(|replica| replica.usage.as_ref())
}

fn decided<'a>(usages: impl Iterator<Item = &'a Usage>) -> Vec<Decided> {
    let mut sums: Vec<Decided> = Vec::new();
    for more in usages.flat_map(|usage| &usage.decided) {
        match sums.iter_mut().find(|sum| sum.method == more.method) {
            Some(sum) => {
                (sum.steps, sum.seconds) = (sum.steps + more.steps, sum.seconds + more.seconds)
            }
            None => sums.push(more.clone()),
        }
    }
    sums
}

/// A step that several replicas have judged is listed once.
fn slowest(shard: &Shard) -> Vec<SlowStep> {
    let mut steps = Vec::from_iter(usages(shard).flat_map(|usage| &usage.slowest));
    steps.sort_by_key(|step| Reverse(step.took_us));
    let mut listed = BTreeSet::new();
    steps.retain(|&step| listed.insert((step.position, &step.switch, step.seq)));
    steps.into_iter().take(SlowStep::KEPT).cloned().collect()
}

fn describe(key: Key, network: &Network) -> String {
    match key {
        Key::MIN => "start".into(),
        _ if key.vrf.index() >= network.vrf_slots() => "end".into(),
        _ => format!("{} {}", network.vrf_name(key.vrf), key.family.address(key.dst)),
    }
}
