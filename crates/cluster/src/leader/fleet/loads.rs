//! What the replicas' busy times say: how fast each verifier is, and where the work lies.
//!
//! A replica is busy for as long as it has something to do, whether it has a core or waits for one.
//! So an old processor, a CPU quota and a noisy neighbour all show as a slower verifier.

use std::collections::BTreeMap;

use hopcheck_model::{Key, Name};

use super::Fleet;
use super::level::{Piece, Present};
use super::shard::{Replica, Shard};
use crate::message::Usage;

/// On machines that are busier than this, building only adds to the work.
const FULL_MACHINES: f32 = 0.87;
/// A replica that is less busy than this says little about its verifier's speed.
const TELLING_LOAD: f32 = 0.05;
/// A shard's peak wears off to a third in this long, so that a lull doesn't make it look idle.
const PEAK_US: u64 = 60_000_000;

impl Replica {
    pub fn note_usage(&mut self, usage: Usage) {
        self.load += (usage.load - self.load) / 3.0;
        self.effort += (usage.effort - self.effort) / 3.0;
        self.usage = Some(usage);
    }
}

impl Fleet {
    /// Call this every `period_us`. The replicas of a shard do the same kind of work, so the time
    /// that each takes for its part tells their verifiers' speeds apart.
    pub(super) fn note_loads(&mut self, period_us: u64) {
        let mut sums: BTreeMap<Name, (f32, f32)> = BTreeMap::new();
        for index in 0..self.shards.len() {
            let (shard, work) = (&self.shards[index], self.work(&self.shards[index]));
            let effort: f32 = shard.built().map(|replica| replica.effort).sum();
            if shard.built().all(|it| it.load > TELLING_LOAD && it.effort > 0.0) {
                for replica in shard.built() {
                    let (done, taken) = sums.entry(replica.verifier.clone()).or_default();
                    *done += work * replica.effort / effort;
                    *taken += replica.load;
                }
            }
            let peak = &mut self.shards[index].peak_work;
            *peak = work.max(*peak * (1.0 - period_us as f32 / PEAK_US as f32));
        }
        for (name, (done, taken)) in sums {
            let speed = &mut self.verifiers.get_mut(&name).expect("it has a replica").speed;
            *speed += ((done / taken).clamp(0.1, 4.0) - *speed) / 8.0;
        }
        let mean =
            self.verifiers.values().map(|it| it.speed).sum::<f32>() / self.verifiers.len() as f32;
        self.verifiers.values_mut().for_each(|verifier| verifier.speed /= mean);
    }

    /// How many cores of the usual speed the shard's replicas keep busy.
    pub(super) fn work(&self, shard: &Shard) -> f32 {
        shard.built().map(|replica| replica.load * self.speed(replica)).sum()
    }

    /// Whether there are cores for builds to use. Threads that share them don't count.
    pub(super) fn has_free_cores(&self) -> bool {
        let busy = |name: &Name| self.verifiers[name].report.busy * self.threads(name) as f32;
        self.usable().map(busy).sum::<f32>() < FULL_MACHINES * self.usable_threads() as f32
    }

    /// Spreads a shard's work and weight over its keys, by its replicas' samples.
    pub(super) fn present(&self, shard: &Shard) -> Present {
        let (cuts, spread) = shard.usage().map_or((&[][..], &[][..]), |it| (&it.cuts, &it.spread));
        // A prefix with a large part of the steps is one piece, since each shard in it would get them all.
        let same = spread.chunk_by(|a, b| a == b).filter(|same| 4 * same.len() >= spread.len());
        let hot: Vec<_> = same.map(|same| same[0]).filter(|it| shard.range.covers(it)).collect();
        let mut pieces = BTreeMap::new();
        let mut add = |key: Key, work: f32, weight: f32| {
            let key = hot.iter().find(|prefix| prefix.holds(key)).map_or(key, |it| it.first);
            let first = if shard.range.holds(key) { key } else { shard.range.first };
            let piece = pieces.entry(first).or_insert(Piece { first, work: 0.0, weight: 0.0 });
            (piece.work, piece.weight) = (piece.work + work, piece.weight + weight);
        };
        let (work, stretches) = (self.work(shard), cuts.len() as f32 + 1.0);
        // With hardly any narrow steps the work is that of broad ones, which goes by weight.
        let even_work = if spread.is_empty() { work / stretches } else { 0.0 };
        for &key in [shard.range.first].iter().chain(cuts) {
            add(key, even_work, shard.weight as f32 / stretches);
        }
        for prefix in spread {
            add(prefix.first, work / spread.len() as f32, 0.0);
        }
        hot.iter().filter_map(|prefix| prefix.last.next()).for_each(|key| add(key, 0.0, 0.0));
        let speeds = shard.built().map(|replica| self.speed(replica));
        let speed = speeds.take(self.replicas).sum::<f32>().max(0.1);
        Present { pieces: pieces.into_values().collect(), speed }
    }

    fn speed(&self, replica: &Replica) -> f32 {
        self.verifiers.get(&replica.verifier).map_or(1.0, |verifier| verifier.speed)
    }
}
