//! Decides where the keys are cut into shards: once for a new base, then by size and by load.
//!
//! A range is never changed in place. New shards are built beside the old ones, from the ledger
//! like any replica, and take over between two steps once all their replicas have caught up. Until
//! then the map in the log doesn't name them, so a new leader simply starts again.

use hopcheck_model::{Key, KeyRange};

use super::Fleet;
use super::shard::{Duty, Shard};

/// A shard lighter than this isn't worth the copy of the network and filters that each one keeps.
const LEAST_WEIGHT: u64 = 100_000;
/// In fair shares of the weight: past which a shard is halved, and up to which two are merged. Two
/// idle shards of the usual size can be, to pay for the parts of a busy one.
const HEAVY_SHARES: f64 = 3.0;
const MERGED_SHARES: f64 = 2.4;
/// A new leader merges nothing for this long, since to it every shard looks cold.
const LEARN_US: u64 = 15_000_000;

/// The keys from `first` up to the next bucket's, and their [`weight`].
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    pub first: Key,
    pub weight: u64,
}

/// A class costs as much memory as several rules, and broad changes go by classes.
pub fn weight(rules: u64, classes: u64) -> u64 {
    rules + 16 * classes
}

fn shares(count: f64, fair: u64) -> u64 {
    (count * fair.max(LEAST_WEIGHT) as f64) as u64
}

impl Fleet {
    /// Takes the weights of a new base, in key order.
    pub fn handle_weights(&mut self, base: Option<u64>, buckets: Vec<Bucket>) {
        if base == self.base && !self.has_shards() {
            (self.uncut, self.upkeep_us) = (Some(buckets), 0);
        }
    }

    /// Whether no shards are taking over from others.
    pub(super) fn is_cut_for_good(&self) -> bool {
        self.shards.iter().all(|shard| shard.duty == Duty::Serving)
    }

    pub(super) fn reshape(&mut self) {
        if !self.awaits_a_verifier()
            && self.usable().next().is_some()
            && let Some(buckets) = self.uncut.take()
        {
            self.cut_base(&buckets);
        }
        self.drop_retired();
        self.take_over();
        if self.is_calm() {
            self.set_extra_replicas();
            let mut ranges = self.splits();
            if ranges.is_empty() {
                ranges = self.merges();
            }
            self.add_shards(ranges, Duty::Building);
        }
    }

    /// As many as can be busy at once, if there is enough to share out, and at least enough for
    /// each verifier to have one.
    fn wanted_shards(&self, total_weight: u64) -> usize {
        let by_size = usize::try_from(total_weight / LEAST_WEIGHT).unwrap_or(usize::MAX);
        let one_each = self.usable().count().div_ceil(self.replicas);
        self.fixed_shards.unwrap_or(by_size.min(self.busy_shards()).max(one_each)).max(1)
    }

    /// How many shards the verifiers have threads for.
    fn busy_shards(&self) -> usize {
        let threads: usize = self.usable().map(|name| self.threads(name)).sum();
        threads / self.replicas.min(self.usable().count()).max(1)
    }

    fn cut_base(&mut self, buckets: &[Bucket]) {
        let total: u64 = buckets.iter().map(|bucket| bucket.weight).sum();
        let wanted = self.wanted_shards(total) as u64;
        let (mut cuts, mut before) = (Vec::new(), 0);
        for bucket in buckets {
            let due = total * (cuts.len() as u64 + 1) / wanted;
            if before > 0 && before + bucket.weight / 2 >= due && cuts.len() as u64 + 1 < wanted {
                cuts.push(bucket.first);
            }
            before += bucket.weight;
        }
        let weigh = |range: KeyRange| {
            let within = buckets.iter().filter(|bucket| range.holds(bucket.first));
            (range, within.map(|bucket| bucket.weight).sum())
        };
        self.add_shards(KeyRange::cut_at(cuts).into_iter().map(weigh).collect(), Duty::Serving);
    }

    fn add_shards(&mut self, ranges: Vec<(KeyRange, u64)>, duty: Duty) {
        if ranges.is_empty() {
            return;
        }
        for &(range, weight) in &ranges {
            let mut shard = Shard::new(self.next_id(), range, duty, self.routed, self.now_us);
            shard.weight = weight;
            let overlaps = |a: &KeyRange, b: &KeyRange| a.intersection(b).is_some();
            let old = self.shards.iter().filter(|it| it.duty == Duty::Serving);
            let share = |old: &Shard| {
                let parts = ranges.iter().filter(|(part, _)| overlaps(&old.range, part)).count();
                old.total_load() / (parts * self.replicas) as f32
            };
            let old = old.filter(|old| overlaps(&old.range, &range));
            shard.expected_load = old.map(share).sum();
            self.shards.push(shard);
        }
        self.moved_us = self.now_us;
        self.reindex();
    }

    fn splits(&self) -> Vec<(KeyRange, u64)> {
        let total: u64 = self.shards.iter().map(|shard| shard.weight).sum();
        let wanted = self.wanted_shards(total);
        let fair = total / wanted as u64;
        let most = wanted.max(self.fixed_shards.unwrap_or(self.busy_shards())) * 3 / 2 + 2;
        let mean = self.mean_load();
        let cutting_load = self.cutting_load(mean).unwrap_or(f32::INFINITY);
        let (mut count, mut ranges) = (self.shards.len(), Vec::new());
        let mut neediest_first: Vec<&Shard> = self.shards.iter().collect();
        let need = |it: &Shard| {
            (if it.load() > cutting_load { it.load().to_bits() } else { 0 }, it.weight)
        };
        neediest_first.sort_by_key(|it| std::cmp::Reverse(need(it)));
        for shard in neediest_first {
            let Some(usage) = shard.usage() else { continue };
            let is_heavy = shard.weight > shares(HEAVY_SHARES, fair);
            let parts = match shard.load() > cutting_load {
                true => self.cool_parts(shard, mean),
                _ if is_heavy || (count < wanted && shard.weight >= fair) => {
                    shard.parts(usage.middle)
                }
                _ => continue,
            };
            if parts.len() > 1 && count + parts.len() - 1 <= most {
                count += parts.len() - 1;
                ranges.extend(parts.iter().map(|&part| (part, shard.weight / parts.len() as u64)));
            }
        }
        ranges
    }

    /// Joins the lightest cold neighbours, until there are as many shards as wanted. Each shard has
    /// a copy of what all must have, so this keeps the memory from growing with the load.
    fn merges(&self) -> Vec<(KeyRange, u64)> {
        let total: u64 = self.shards.iter().map(|shard| shard.weight).sum();
        let wanted = self.wanted_shards(total);
        let knows_loads = self.now_us >= self.since_us + LEARN_US;
        if self.shards.len() <= wanted || !knows_loads || !self.has_free_cores() {
            return Vec::new();
        }
        let (cold, heaviest) = (self.cold_load(), shares(MERGED_SHARES, total / wanted as u64));
        let joined = |pair: &[Shard]| {
            let range = KeyRange { first: pair[0].range.first, last: pair[1].range.last };
            (range, pair[0].weight + pair[1].weight)
        };
        let is_cold = |pair: &&[Shard]| pair[0].peak_load + pair[1].peak_load < cold;
        let pairs = self.shards.windows(2).filter(is_cold).map(joined);
        let mut pairs: Vec<_> = pairs.filter(|&(_, weight)| weight <= heaviest).collect();
        pairs.sort_by_key(|&(_, weight)| weight);
        // With no hurry they go one at a time, which is felt less and needs less memory.
        pairs.truncate(if self.is_crowded() { usize::MAX } else { 1 });
        let mut chosen: Vec<(KeyRange, u64)> = Vec::new();
        for pair in pairs {
            if self.shards.len() - chosen.len() > wanted
                && chosen.iter().all(|other| other.0.intersection(&pair.0).is_none())
            {
                chosen.push(pair);
            }
        }
        chosen
    }

    fn take_over(&mut self) {
        let building = || self.shards.iter().filter(|shard| shard.duty == Duty::Building);
        let ranges: Vec<KeyRange> = building().map(|shard| shard.range).collect();
        if ranges.is_empty() || !building().all(|shard| self.is_settled(shard)) {
            return;
        }
        for shard in &mut self.shards {
            let is_replaced = ranges.iter().any(|range| range.intersection(&shard.range).is_some());
            // Its replicas have judged nothing yet, and it would seem cold.
            if shard.duty == Duty::Building {
                shard.replicas.iter_mut().for_each(|replica| replica.load = shard.expected_load);
            }
            shard.duty = match shard.duty {
                Duty::Building => Duty::Serving,
                Duty::Serving if is_replaced => Duty::Retiring,
                duty => duty,
            };
        }
        let serving = || self.shards.iter().filter(|shard| shard.duty == Duty::Serving);
        let whole = KeyRange::cut_at(serving().map(|shard| shard.range.first));
        assert!(serving().map(|shard| shard.range).eq(whole), "the shards cover each key once");
        self.moved_us = self.now_us;
    }

    fn drop_retired(&mut self) {
        let is_done = |shard: &Shard| shard.duty == Duty::Retiring && !shard.owes_answers();
        if self.maps_under_way == 0 && self.shards.iter().any(is_done) {
            self.shards.retain(|shard| !is_done(shard));
            self.reindex();
        }
    }
}
