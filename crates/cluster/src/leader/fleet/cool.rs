//! Relieves shards that are busy: by cutting them where their traffic divides, or by giving more
//! replicas to those that no cut would help.

use hopcheck_model::{Key, KeyRange};

use super::Fleet;
use super::shard::{Replica, Shard};

/// The share of a core, for each replica, past which a shard is relieved. That leaves room for the
/// load to grow while new replicas are built, and for one replica to do the work of two.
const HOT_LOAD: f32 = 0.35;
/// It must also be this much busier than the average thread. Otherwise there is no idle thread to
/// give its work to, and building replicas would only take cores from a cluster that is short.
const UNEVEN: f32 = 1.3;
/// And it must have been busy for this long. A burst is over before new replicas could help.
const LASTING_US: u64 = 2_500_000;
/// What each replica should be left with.
const EASY_LOAD: f32 = 0.22;
const MOST_PARTS: usize = 4;
/// What was made for a load is kept this long, in case the load returns.
pub const KEEP_US: u64 = 60_000_000;

impl Replica {
    /// Takes its share of a core since it last said.
    pub fn note_load(&mut self, load: f32, now_us: u64) {
        self.load += (load - self.load) / 4.0;
        if load < EASY_LOAD {
            self.easy_us = now_us;
        }
    }
}

impl Fleet {
    /// The load past which a shard is hot.
    pub(super) fn hot_load(&self) -> f32 {
        let threads: usize = self.usable().map(|name| self.threads(name)).sum();
        let total: f32 = self.shards.iter().map(Shard::total_load).sum();
        let peak = self.shards.iter().map(Shard::load).fold(0.0, f32::max);
        // One shard at its limit holds the others' load down, so those that are near it go with it.
        let least = if peak > HOT_LOAD { peak * 0.7 } else { HOT_LOAD };
        least.max(UNEVEN * total / threads.max(1) as f32)
    }

    pub(super) fn is_hot(&self, shard: &Shard, hot_load: f32) -> bool {
        let has_lasted = |replica: &Replica| self.now_us >= replica.easy_us + LASTING_US;
        shard.load() > hot_load && shard.replicas.iter().any(has_lasted)
    }

    /// The parts that would share a hot shard's work out. Just its range, if there are none.
    pub(super) fn cool_parts(&self, shard: &Shard) -> Vec<KeyRange> {
        let spread = shard.usage().map_or(&[][..], |usage| &usage.spread);
        let parts = (shard.total_load() / self.replicas as f32 / EASY_LOAD).ceil() as usize;
        shard.parts(cuts(spread, parts.clamp(2, MOST_PARTS)))
    }

    /// Gives more replicas to hot shards that can't be cut, and takes back those no longer needed.
    pub(super) fn set_extra_replicas(&mut self) {
        let (hot_load, most) = (self.hot_load(), self.usable().count());
        for index in 0..self.shards.len() {
            let shard = &self.shards[index];
            let needed = ((shard.total_load() / EASY_LOAD).ceil() as usize).min(most);
            let needed = needed.saturating_sub(self.replicas);
            let is_stuck = self.is_hot(shard, hot_load) && self.cool_parts(shard).len() == 1;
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
