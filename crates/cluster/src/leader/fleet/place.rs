//! Decides which verifiers run each shard: as many replicas for each thread, on different machines.
//! Their loads are evened out by where the keys are cut.
//!
//! Every move is "add a replica, wait until it has caught up, drop another", so a shard never has
//! fewer working replicas because of one, and a death halfway through is just one more repair.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hopcheck_model::Name;

use super::shard::{Duty, Replica, Shard};
use super::{Fleet, QUIET_US};

/// How long things stay as they are before replicas are moved only to even the verifiers out.
const SETTLE_US: u64 = 2_000_000;
/// How long a replica that has been built is given to catch up, before things go on without that.
const TRIAL_US: u64 = 3_000_000;
/// A move must narrow the gap between two verifiers by this share of a replica.
const WORTHWHILE: f32 = 0.25;
/// Replicas pass work to their partners, so the more verifiers one is paired with, the further a
/// burst spreads. A second pairing with the same one costs this share of a replica.
const PAIRING_COST: f32 = 0.5;

impl Fleet {
    /// Starts to empty a verifier, and returns the map to log. Refused if the others couldn't keep
    /// every replica.
    pub fn retire(&mut self, verifier: &str) -> Result<Option<Bytes>, String> {
        if !self.verifiers.contains_key(verifier) {
            let known: Vec<_> = self.verifiers.keys().map(Name::as_str).collect();
            return Err(format!(
                "no verifier is named `{verifier}`; there are {}",
                known.join(", ")
            ));
        }
        let others = self.usable().filter(|name| *name != verifier).count();
        if others < self.replicas {
            return Err(format!(
                "each shard has {} replicas, but only {others} other verifiers are up; add one first",
                self.replicas
            ));
        }
        self.retiring.insert(verifier.into());
        self.note_running();
        Ok(self.changed_map())
    }

    /// Releases up to 0.5.0 didn't note when a retired verifier last ran. By the time that such a
    /// map is restored, the verifier may have joined again.
    pub fn handle_restored(&mut self) {
        self.retiring.retain(|name| self.running_at_us.contains_key(name));
    }

    /// Whether the verifier runs nothing, by a map that is committed.
    pub fn is_empty(&self, verifier: &str) -> bool {
        let mut replicas = self.shards.iter().flat_map(|shard| &shard.replicas);
        self.is_map_committed() && replicas.all(|replica| replica.verifier != verifier)
    }

    /// Keeps the map's word on retired verifiers about a second old, for the next leader.
    pub(super) fn note_running(&mut self) {
        self.running_at_us.retain(|name, _| self.retiring.contains(name));
        for name in &self.retiring {
            let Some(verifier) = self.verifiers.get(name) else { continue };
            let (sent_us, noted_us) = (verifier.report.sent_us, self.running_at_us.get(name));
            let is_due = noted_us.is_none_or(|it| it.abs_diff(sent_us) >= QUIET_US);
            if is_due && self.is_up(name) {
                self.running_at_us.insert(name.clone(), sent_us);
            }
        }
    }

    /// The verifiers that can be given work.
    pub(super) fn usable(&self) -> impl Iterator<Item = &Name> {
        self.verifiers.keys().filter(|name| self.is_up(name) && !self.retiring.contains(*name))
    }

    /// Whether some verifier is neither up nor given up on.
    pub(super) fn awaits_a_verifier(&self) -> bool {
        self.verifiers.keys().any(|name| !self.is_up(name) && !self.is_lost(name))
    }

    /// Whether the shard has all the replicas that it can have, at work, and no others.
    pub(super) fn is_settled(&self, shard: &Shard) -> bool {
        let mut present = shard.replicas.iter().filter(|it| !self.is_lost(&it.verifier));
        self.can_do_with(shard, self.replicas.min(self.usable().count()))
            && present.all(|replica| self.is_keeper(replica))
    }

    /// Whether the shard has this many replicas to keep, one of them caught up.
    fn can_do_with(&self, shard: &Shard, count: usize) -> bool {
        shard.replicas.iter().filter(|it| self.is_keeper(it)).count() >= count
            && self.caught_up(shard) > 0
    }

    /// Under overload the slower of two replicas never catches up, and that is just when shards
    /// must be split and moved. So one that has been at work for a while will do.
    fn is_keeper(&self, replica: &Replica) -> bool {
        let has_worked =
            replica.built_us.is_some_and(|built_us| self.now_us >= built_us + TRIAL_US);
        self.stays(replica)
            && (self.has_caught_up(replica) || has_worked && self.is_up(&replica.verifier))
    }

    pub(super) fn place(&mut self) {
        // A retired verifier that has been stopped is forgotten, and may join again under its name.
        let gone = |name: &&Name| self.is_lost(name) && self.is_empty(name);
        for name in self.retiring.iter().filter(gone).cloned().collect::<Vec<_>>() {
            self.retiring.remove(&name);
            self.left.insert(name.clone());
            if let Some(link) = self.verifiers.remove(&name).and_then(|it| it.link) {
                self.links.remove(&link);
            }
        }
        // So is one that is only a name in the map, as after a restore into another cluster.
        self.unlisted.retain(|name| self.verifiers.get(name).is_some_and(|it| it.link.is_none()));
        let gone = |name: &&Name| self.is_lost(name) && self.is_empty(name);
        for name in self.unlisted.iter().filter(gone).cloned().collect::<Vec<_>>() {
            self.verifiers.remove(&name);
        }
        let mut heaviest_first: Vec<usize> = (0..self.shards.len()).collect();
        heaviest_first.sort_by_key(|&index| std::cmp::Reverse(self.shards[index].weight));
        for index in heaviest_first {
            self.drop_spares(index);
            self.replenish(index);
        }
        if self.is_calm() {
            self.even_out();
        }
    }

    /// Whether nothing has moved for a while, and nothing is catching up.
    pub(super) fn is_calm(&self) -> bool {
        self.now_us >= self.moved_us + SETTLE_US
            && !self.awaits_a_verifier()
            && self.is_cut_for_good()
            && self.shards.iter().all(|shard| self.is_settled(shard))
    }

    fn stays(&self, replica: &Replica) -> bool {
        let name = &replica.verifier;
        !replica.leaving && !self.is_lost(name) && !self.retiring.contains(name)
    }

    /// How many of the shard's replicas have caught up and are staying.
    pub(super) fn caught_up(&self, shard: &Shard) -> usize {
        shard.replicas.iter().filter(|it| self.stays(it) && self.has_caught_up(it)).count()
    }

    fn drop_spares(&mut self, index: usize) {
        let shard = &self.shards[index];
        let copies = self.replicas;
        if shard.replicas.len() <= copies || !self.can_do_with(shard, copies) {
            return;
        }
        let mut replicas = std::mem::take(&mut self.shards[index].replicas);
        replicas.retain(|replica| self.is_keeper(replica));
        // A lost verifier may have come back meanwhile. The newest replicas were placed knowing more.
        while replicas.len() > copies {
            replicas.remove(replicas.iter().position(|it| !self.has_caught_up(it)).unwrap_or(0));
        }
        self.shards[index].replicas = replicas;
        self.moved_us = self.now_us;
    }

    fn replenish(&mut self, index: usize) {
        while self.shards[index].replicas.iter().filter(|it| self.stays(it)).count() < self.replicas
        {
            let burdens = self.burdens();
            let shard = &self.shards[index];
            let taken = self.machines(shard, None);
            let rank = |name: &&Name| {
                let pairing = f32::from(self.is_paired(shard, name)) * PAIRING_COST;
                let burden = burdens[*name] + pairing / self.threads(name) as f32;
                (taken.contains(self.machine(name)), burden.to_bits())
            };
            let best = self.usable().filter(|name| !runs(shard, name)).min_by_key(rank).cloned();
            let replicas = &mut self.shards[index].replicas;
            match (best, replicas.iter_mut().find(|replica| replica.leaving)) {
                (Some(verifier), _) => replicas.push(Replica::on(verifier)),
                // The verifier that it was moving to is gone.
                (None, Some(leaving)) => leaving.leaving = false,
                (None, None) => return,
            }
            self.moved_us = self.now_us;
        }
    }

    /// Whether the verifier already has a shard in common with one that runs this shard.
    fn is_paired(&self, shard: &Shard, verifier: &Name) -> bool {
        let own = self.shards.iter().filter(|other| runs(other, verifier));
        own.flat_map(|other| &other.replicas).any(|partner| runs(shard, &partner.verifier))
    }

    /// Starts moves, at most one to each verifier, so that none has to build much at once.
    fn even_out(&mut self) {
        let mut free: BTreeSet<Name> = self.usable().cloned().collect();
        while let Some((index, from, to)) = self.best_move(&free) {
            free.remove(&to);
            let shard = &mut self.shards[index];
            shard.replica_mut(&from).expect("it was just found there").leaving = true;
            shard.replicas.push(Replica::on(to));
            self.moved_us = self.now_us;
        }
    }

    fn best_move(&self, free: &BTreeSet<Name>) -> Option<(usize, Name, Name)> {
        let burdens = self.burdens();
        let mut best = (0.0, None);
        for (index, shard) in self.shards.iter().enumerate() {
            if !shard.replicas.iter().all(|replica| self.stays(replica)) {
                continue;
            }
            for from in shard.replicas.iter().map(|replica| &replica.verifier) {
                let taken = self.machines(shard, Some(from));
                let shares = |name| taken.contains(self.machine(name));
                for to in free.iter().filter(|name| !runs(shard, name)) {
                    let added = (1.0 + WORTHWHILE) / self.threads(to) as f32;
                    let gain = match (shares(from), shares(to)) {
                        (true, false) => 1000.0 - burdens[to],
                        (false, true) => continue,
                        _ => burdens[from] - burdens[to] - added,
                    };
                    if gain > best.0 {
                        best = (gain, Some((index, from.clone(), to.clone())));
                    }
                }
            }
        }
        best.1
    }

    /// How many replicas each verifier is to keep, for each of its threads.
    fn burdens(&self) -> BTreeMap<Name, f32> {
        let mut burdens: BTreeMap<_, _> =
            self.verifiers.keys().map(|it| (it.clone(), 0.0)).collect();
        let building: Vec<_> = self.shards.iter().filter(|it| it.duty == Duty::Building).collect();
        let stays = |shard: &&Shard| match shard.duty {
            Duty::Serving => {
                building.iter().all(|it| it.range.intersection(&shard.range).is_none())
            }
            duty => duty == Duty::Building,
        };
        let replicas = self.shards.iter().filter(stays).flat_map(|shard| &shard.replicas);
        for name in replicas.filter(|replica| !replica.leaving).map(|replica| &replica.verifier) {
            *burdens.entry(name.clone()).or_default() += 1.0 / self.threads(name) as f32;
        }
        burdens
    }

    /// The machines that the shard's replicas stay on, leaving one verifier's out.
    fn machines(&self, shard: &Shard, except: Option<&Name>) -> BTreeSet<&Name> {
        let kept =
            shard.replicas.iter().filter(|it| self.stays(it) && Some(&it.verifier) != except);
        kept.map(|replica| self.machine(&replica.verifier)).collect()
    }

    fn machine(&self, verifier: &str) -> &Name {
        &self.verifiers[verifier].report.machine
    }

    pub(super) fn usable_threads(&self) -> usize {
        self.usable().map(|name| self.threads(name)).sum()
    }

    pub(super) fn threads(&self, verifier: &str) -> usize {
        self.verifiers[verifier].report.threads.max(1)
    }
}

fn runs(shard: &Shard, verifier: &Name) -> bool {
    shard.replicas.iter().any(|replica| replica.verifier == *verifier)
}
