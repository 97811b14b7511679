//! Relieves shards that are busy: by cutting them where their traffic divides, or by giving more
//! replicas to those that no cut would help.

use hopcheck_model::{Key, KeyRange, Name};

use super::Fleet;
use super::shard::{Replica, Shard};

/// The share of a core, for each replica, past which a shard is relieved. That leaves room for the
/// load to grow while new replicas are built, and for one replica to do the work of two.
const HOT_LOAD: f32 = 0.35;
/// It must also be this many times as busy as the average thread. Otherwise there is little to gain,
/// and a shard that has just been merged would be cut again.
const HOT_TIMES: f32 = 1.6;
/// One with this many steps a second is relieved from a lower load, while building is still cheap.
const MANY_STEPS: f32 = 10_000.0;
const WARM_LOAD: f32 = 0.15;
const WARM_TIMES: f32 = 2.0;
/// Among fewer shards than this none can be so far ahead, and less will do, down to `UNEVEN` times.
const MANY_SHARDS: f32 = 8.0;
const UNEVEN: f32 = 1.3;
/// On machines that are busier than this, more replicas only add to the work.
const FULL_MACHINES: f32 = 0.7;
/// And it must have been busy for this long. A burst is over before new replicas could help.
const LASTING_US: u64 = 2_500_000;
/// What each replica should be left with, unless the average thread has less.
const EASY_LOAD: f32 = 0.22;
/// A part that would have less is mostly busy with what every shard is sent.
const LEAST_LOAD: f32 = 0.06;
const MOST_PARTS: usize = 6;
/// Neighbours may be merged if they need less than this share of a core together, or less than so
/// many average threads. What both are sent counts twice in that, and once in the merged shard.
const COLD_LOAD: f32 = 0.15;
const COLD_THREADS: f32 = 1.5;
/// Replicas that were added for a load are kept this long, in case the load returns.
const KEEP_US: u64 = 60_000_000;
/// A shard's peak wears off to a third in this long, so that a lull doesn't make it look cold.
const PEAK_US: u64 = 60_000_000;

impl Replica {
    /// Takes its share of a core since it last said.
    pub fn note_load(&mut self, load: f32, has_free_cores: bool, now_us: u64) {
        self.load += (load - self.load) / 4.0;
        let passed_us = now_us - std::mem::replace(&mut self.noted_us, now_us);
        // Lulls count for half, so that a load which comes in waves is met too.
        self.busy_us = match load < WARM_LOAD || !has_free_cores {
            true => self.busy_us.saturating_sub(passed_us / 2),
            false => (self.busy_us + passed_us.min(LASTING_US / 2)).min(2 * LASTING_US),
        };
    }
}

impl Shard {
    /// Call this every `period_us`.
    pub fn note_peak(&mut self, period_us: u64) {
        let worn = self.peak_load * (1.0 - period_us as f32 / PEAK_US as f32);
        self.peak_load = worn.max(self.load());
    }
}

impl Fleet {
    /// The load of the average thread.
    pub(super) fn mean_load(&self) -> f32 {
        let threads: usize = self.usable().map(|name| self.threads(name)).sum();
        self.shards.iter().map(Shard::total_load).sum::<f32>() / threads.max(1) as f32
    }

    /// The most that neighbours may have had together at their peaks, for one shard to do their work
    /// and not be cut again.
    pub(super) fn cold_load(&self) -> f32 {
        let threads: usize = self.usable().map(|name| self.threads(name)).sum();
        let peaks = self.shards.iter().map(|shard| shard.peak_load * shard.replicas.len() as f32);
        (COLD_THREADS * peaks.sum::<f32>() / threads.max(1) as f32).clamp(COLD_LOAD, 2.0 * HOT_LOAD)
    }

    /// Whether there are cores for more replicas to use. Threads that share them don't count.
    pub(super) fn has_free_cores(&self) -> bool {
        let busy = |name: &Name| self.verifiers[name].report.busy * self.threads(name) as f32;
        let threads: usize = self.usable().map(|name| self.threads(name)).sum();
        self.usable().map(busy).sum::<f32>() < FULL_MACHINES * threads as f32
    }

    fn is_hot(&self, shard: &Shard, mean: f32) -> bool {
        let reachable = (1.0 + self.shards.len() as f32 / MANY_SHARDS).max(UNEVEN);
        let is_over = |load: f32, times: f32| shard.load() > load.max(times.min(reachable) * mean);
        let has_many_steps = shard.chunks.rate() > MANY_STEPS;
        (is_over(HOT_LOAD, HOT_TIMES) || has_many_steps && is_over(WARM_LOAD, WARM_TIMES))
            && shard.replicas.iter().any(|replica| replica.busy_us >= LASTING_US)
    }

    /// Whether some verifier has two replicas for each thread.
    pub(super) fn is_crowded(&self) -> bool {
        let replicas = || self.shards.iter().flat_map(|shard| &shard.replicas);
        let count = |name| replicas().filter(|replica| replica.verifier == name).count();
        self.usable().any(|name| count(name.as_str()) >= 2 * self.threads(name))
    }

    /// The load past which a shard is cut, if any is hot. Those that would be hot next go with it,
    /// since each round of building takes seconds.
    pub(super) fn cutting_load(&self, mean: f32) -> Option<f32> {
        let hot = self.shards.iter().filter(|shard| self.is_hot(shard, mean));
        let peak = hot.filter(|it| self.cool_parts(it, mean).len() > 1).map(Shard::load);
        Some((peak.reduce(f32::max)? / 2.0).max(UNEVEN * mean))
    }

    /// The parts that would share a busy shard's work out. Just its range, if there are none.
    pub(super) fn cool_parts(&self, shard: &Shard, mean: f32) -> Vec<KeyRange> {
        let spread = shard.usage().map_or(&[][..], |usage| &usage.spread);
        let parts = shard.total_load() / self.replicas as f32 / mean.clamp(LEAST_LOAD, EASY_LOAD);
        shard.parts(cuts(spread, (parts.ceil() as usize).clamp(2, MOST_PARTS)))
    }

    /// Gives more replicas to hot shards that can't be cut, and takes back those no longer needed.
    pub(super) fn set_extra_replicas(&mut self) {
        let (mean, most) = (self.mean_load(), self.usable().count());
        for index in 0..self.shards.len() {
            let shard = &self.shards[index];
            let needed = ((shard.total_load() / EASY_LOAD).ceil() as usize).min(most);
            let needed = needed.saturating_sub(self.replicas);
            let is_stuck = self.is_hot(shard, mean) && self.cool_parts(shard, mean).len() == 1;
            let shard = &mut self.shards[index];
            if is_stuck && needed > shard.extra || self.now_us >= shard.extra_needed_us + KEEP_US {
                shard.extra = if is_stuck { needed } else { needed.min(shard.extra) };
            }
            if needed >= shard.extra {
                shard.extra_needed_us = self.now_us;
            }
        }
    }
}

/// The cuts around a prefix that has half the steps, since no cut can share that out and it should
/// slow nothing else. Otherwise those that give each part as many.
fn cuts(spread: &[KeyRange], parts: usize) -> Vec<Key> {
    let Some(&median) = spread.get(spread.len() / 2) else { return Vec::new() };
    if 2 * spread.iter().filter(|&&prefix| prefix == median).count() >= spread.len() {
        return [Some(median.first), median.last.next()].into_iter().flatten().collect();
    }
    (1..parts).map(|part| spread[part * spread.len() / parts].first).collect()
}
