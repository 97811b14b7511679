//! Keeps track of the switches that have installed something that the log doesn't have.
//!
//! A refusal is to be answered, and a sender to give up on a held report, only once the blind spot is
//! committed. Nobody sends those reports again, so a new leader would have no other way to know.

use std::collections::BTreeMap;

use hopcheck_messages::BlindCause;
use hopcheck_model::{Change, Network, Seq, Step, SwitchId};
use hopcheck_order::Sequencer;
use serde::{Deserialize, Serialize};

use crate::agents::Agents;
use crate::blobs::{self, Blob, Blobs};
use crate::spots::{Spot, Spots};

/// The log's generation, and what is missing of each switch.
const BLOB: &str = "gate.missing";
/// Where releases up to 0.4.0 kept the gaps and the clashes.
const OLD_BLOBS: [&str; 2] = ["gate.blind", "gate.clashes"];
/// Most holds end within a moment, so unless an answer waits the list is logged no more often.
const LOG_US: u64 = 100_000;
/// A switch with more reports than this missing needs a resync.
const MOST_CLASHES: usize = 64;

/// What the log lacks of one switch. This and its parts are stored formats.
#[derive(Default, Serialize, Deserialize)]
struct Missing {
    /// In Unix time.
    since_us: u64,
    /// Until this `seq` is placed, or a resync is.
    gap: Option<(Seq, Gap)>,
    clashes: Clashes,
    /// The log has been restored, and may have lost any of its changes.
    is_restored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Gap {
    Refused,
    Held,
}

/// Reports that were refused because another change has their `seq`. They leave no gap, so later
/// changes of the switch show nothing about them.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Clashes {
    /// Each one's `seq`, by the digest of its operations.
    reports: BTreeMap<u64, Seq>,
    has_more: bool,
}

/// What is needed of a report with a used `seq`, if it turns out to be refused.
#[derive(Clone, Copy)]
pub struct Repeat {
    switch: SwitchId,
    seq: Seq,
    digest: u64,
    /// The switch's last `seq` that had come before it.
    received: Seq,
}

#[derive(Default)]
pub struct BlindSpots {
    pub agents: Agents,
    generation: u64,
    missing: BTreeMap<SwitchId, Missing>,
    /// A resync up to this `seq` came before the switch's last refusal, and so doesn't mend it.
    refused_after: BTreeMap<SwitchId, Seq>,
    last_resync: BTreeMap<SwitchId, Seq>,
    has_news: bool,
    next_log_us: u64,
}

impl Repeat {
    pub fn of<T>(change: &Change, sequencer: &Sequencer<T>) -> Self {
        let (switch, seq) = (change.switch, change.seq);
        Self { switch, seq, digest: change.ops_digest(), received: sequencer.received_seq(switch) }
    }
}

impl Missing {
    fn has_clashes(&self) -> bool {
        self.clashes.has_more || !self.clashes.reports.is_empty()
    }

    fn is_nothing(&self) -> bool {
        self.gap.is_none() && !self.has_clashes() && !self.is_restored
    }

    /// Takes in a placed change. A resync that `mends_refusals` came after all of them.
    fn mend(&mut self, change: &Change, mends_refusals: bool) {
        // A resync below a held report leaves that one held.
        self.gap.take_if(|(seq, gap)| *seq <= change.seq || *gap == Gap::Refused && mends_refusals);
        self.is_restored &= !change.may_skip();
        if mends_refusals {
            self.clashes = Clashes::default();
        } else if self.has_clashes() {
            self.clashes.reports.remove(&change.ops_digest());
        }
    }

    /// The cause that takes most to mend.
    fn cause(&self) -> (BlindCause, Option<Seq>) {
        let first_clash = self.clashes.reports.values().min().filter(|_| !self.clashes.has_more);
        match self.gap {
            _ if self.is_restored => (BlindCause::Restored, None),
            Some((seq, Gap::Refused)) => (BlindCause::Refused, Some(seq)),
            Some((seq, Gap::Held)) if !self.has_clashes() => (BlindCause::Held, Some(seq)),
            _ => (BlindCause::Clash, first_clash.copied()),
        }
    }
}

impl BlindSpots {
    /// The last generation of the log whose blind spots have been noted.
    pub fn generation(blobs: &Blobs) -> u64 {
        blobs::read(blobs, BLOB).unwrap_or_default()
    }

    /// `generation` rises with each restore or recovery of the log.
    pub fn new<T>(
        blobs: &Blobs,
        generation: u64,
        sequencer: &Sequencer<T>,
        network: &Network,
        now_us: u64,
    ) -> Self {
        let (stored, missing) = blobs::read(blobs, BLOB).unwrap_or_default();
        let mut blind = Self { agents: Agents::new(blobs), generation, missing, ..Self::default() };
        if !blobs.contains_key(BLOB) {
            blind.migrate(blobs, now_us);
        }
        // The last leader may have died before it logged that a gap was filled.
        blind.missing.retain(|&switch, missing| {
            missing.gap.take_if(|(seq, _)| *seq <= sequencer.placed_seq(switch));
            !missing.is_nothing()
        });
        if generation > stored {
            let switches = (0..network.switch_slots() as u32).map(SwitchId);
            for switch in switches.filter(|&it| network.has_switch(it)) {
                blind.note(switch, now_us).is_restored = true;
            }
        }
        blind
    }

    /// A report was refused, and leaves a gap. If its `seq` is unreadable or used up, the switch is
    /// blind until its next change.
    pub fn handle_refused(&mut self, switch: SwitchId, seq: Seq, received: Seq, now_us: u64) {
        self.note_gap(switch, seq.max(received.next()), Gap::Refused, now_us);
        self.refused_after.insert(switch, received);
    }

    pub fn handle_held(&mut self, switch: SwitchId, seq: Seq, now_us: u64) {
        self.note_gap(switch, seq, Gap::Held, now_us);
    }

    /// A report was refused because its `seq` was used for other operations, or may have been.
    pub fn handle_clash(&mut self, Repeat { switch, seq, digest, received }: Repeat, now_us: u64) {
        if self.last_resync.get(&switch).is_some_and(|&resync| resync > received) {
            return;
        }
        let clashes = &mut self.note(switch, now_us).clashes;
        if clashes.reports.len() < MOST_CLASHES {
            clashes.reports.insert(digest, seq);
        } else {
            clashes.has_more |= !clashes.reports.contains_key(&digest);
        }
        let refused_after = self.refused_after.entry(switch).or_default();
        *refused_after = received.max(*refused_after);
    }

    pub fn handle_placed(&mut self, step: &Step) {
        for change in &step.changes {
            let mends_refusals = self.mends_refusals(change);
            if change.may_skip() {
                self.last_resync.insert(change.switch, change.seq);
            }
            let Some(missing) = self.missing.get_mut(&change.switch) else { continue };
            let before = (missing.gap, missing.clashes.reports.len(), missing.cause().0);
            missing.mend(change, mends_refusals);
            let is_known = missing.is_nothing();
            if is_known || before != (missing.gap, missing.clashes.reports.len(), missing.cause().0)
            {
                self.has_news = true;
                // At once, since a new leader couldn't tell from the `seq`s.
                self.next_log_us *= u64::from(before.2 == BlindCause::Held);
            }
            if is_known {
                self.missing.remove(&change.switch);
            }
        }
    }

    /// Whether a change of this switch, other than a resync, could alter anything here.
    pub fn concerns(&self, switch: SwitchId) -> bool {
        self.missing.contains_key(&switch)
    }

    /// The `seq` of a report that was refused or is held, and that the switch needs.
    pub(crate) fn gap_of(&self, switch: SwitchId) -> Option<Seq> {
        Some(self.missing.get(&switch)?.gap?.0)
    }

    /// A base gives every switch's tables anew.
    pub fn handle_new_base(&mut self) {
        self.missing.retain(|_, missing| {
            self.has_news |= std::mem::take(&mut missing.is_restored);
            !missing.is_nothing()
        });
        self.next_log_us = 0;
    }

    /// An administrator has said that the switch's tables are as the log has them.
    pub fn handle_retired(&mut self, switch: SwitchId) {
        self.missing.remove(&switch);
        (self.has_news, self.next_log_us) = (true, 0);
    }

    /// What to log, after every step placed so far. An answer that waits makes it due.
    pub fn poll_blob(&mut self, is_awaited: bool, now_us: u64) -> Option<Blob> {
        (self.has_news && (is_awaited || now_us >= self.next_log_us)).then(|| {
            (self.has_news, self.next_log_us) = (false, now_us + LOG_US);
            blobs::write(BLOB, &(self.generation, &self.missing))
        })
    }

    /// These switches, the stale ones, and those that lack an agent.
    pub fn spots<T>(&self, sequencer: &Sequencer<T>, network: &Network) -> Spots {
        let stale =
            sequencer.stale().chain(sequencer.removed_sources()).map(|(switch, known_us)| {
                let since_us = sequencer.stale_since_us(switch).unwrap_or(sequencer.now_us());
                (switch, Spot { cause: BlindCause::Stale, seq: None, since_us, known_us })
            });
        let mut all: BTreeMap<_, _> = stale.collect();
        all.extend(self.agents.lacking(sequencer, network));
        for (&switch, missing) in &self.missing {
            let (cause, seq) = missing.cause();
            all.insert(switch, Spot { cause, seq, since_us: missing.since_us, known_us: 0 });
        }
        all.retain(|&switch, _| network.has_switch(switch) && !sequencer.is_vouched_for(switch));
        Spots(all)
    }

    /// The switches of which these changes would supply all that is missing, in id order.
    pub(crate) fn revealed_by<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Vec<SwitchId> {
        let mut left = BTreeMap::new();
        for change in changes {
            let Some(missing) = self.missing.get(&change.switch) else { continue };
            let copy = || Missing { clashes: missing.clashes.clone(), ..*missing };
            left.entry(change.switch)
                .or_insert_with(copy)
                .mend(change, self.mends_refusals(change));
        }
        left.into_iter().filter(|(_, it)| it.is_nothing()).map(|(switch, _)| switch).collect()
    }

    fn mends_refusals(&self, change: &Change) -> bool {
        change.may_skip() && self.refused_after.get(&change.switch) < Some(&change.seq)
    }

    fn note(&mut self, switch: SwitchId, now_us: u64) -> &mut Missing {
        self.has_news = true;
        self.missing.entry(switch).or_insert(Missing { since_us: now_us, ..Missing::default() })
    }

    fn note_gap(&mut self, switch: SwitchId, seq: Seq, gap: Gap, now_us: u64) {
        if self.missing.get(&switch).and_then(|it| it.gap).is_none_or(|(known, _)| known < seq) {
            self.note(switch, now_us).gap = Some((seq, gap));
        }
    }

    fn migrate(&mut self, blobs: &Blobs, now_us: u64) {
        let gaps: BTreeMap<_, _> = blobs::read(blobs, OLD_BLOBS[0]).unwrap_or_default();
        let clashes: BTreeMap<_, _> = blobs::read(blobs, OLD_BLOBS[1]).unwrap_or_default();
        gaps.into_iter().for_each(|(switch, gap)| self.note(switch, now_us).gap = Some(gap));
        clashes.into_iter().for_each(|(switch, it)| self.note(switch, now_us).clashes = it);
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Position, json};

    use super::*;

    #[test]
    fn the_blind_spots_of_an_earlier_release_are_kept() {
        let network =
            br#"{"switches": [{"name": "a"}, {"name": "b"}, {"name": "c"}], "links": []}"#;
        let network = json::parse_network(network).unwrap();
        // Switch 0 needs seq 3, and switch 2 has had a report with seq 4 and digest 9 refused.
        let old = [("gate.blind", &[1, 0, 3, 0][..]), ("gate.clashes", &[1, 2, 1, 9, 4, 0])];
        let mut blobs: Blobs = old.map(|(name, bytes)| (name.into(), bytes.into())).into();
        let sequencer = Sequencer::<()>::without_clock([], Position(0));
        for now_us in [7, 8] {
            let mut blind = BlindSpots::new(&blobs, 0, &sequencer, &network, now_us);
            let spots = blind.spots(&sequencer, &network).0.into_iter();
            assert_eq!(
                Vec::from_iter(spots.map(|(it, spot)| (it.0, spot.cause, spot.seq, spot.since_us))),
                [
                    (0, BlindCause::Refused, Some(Seq(3)), 7),
                    (2, BlindCause::Clash, Some(Seq(4)), 7)
                ]
            );
            blobs.extend(blind.poll_blob(true, now_us).map(|(name, it)| (name, it.unwrap())));
        }
    }
}
