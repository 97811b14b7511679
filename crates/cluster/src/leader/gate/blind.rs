//! Blind spots: switches that have installed something that the log doesn't have.
//!
//! A refusal is answered, and a sender gives up on a held report, only once the blind spot is
//! committed. Nobody sends those reports again, so a new leader would have no other way to know.

use std::collections::BTreeMap;

use hopcheck_ledger::Head;
use hopcheck_model::{Change, Seq, Step, SwitchId, Verdict};
use hopcheck_order::Refusal;
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{Asker, memory};
use crate::leader::{Leader, LinkId, Tag};
use crate::message::{Answer, BlindSpot, Ticket};

const GAPS_BLOB: &str = "gate.blind";
const CLASHES_BLOB: &str = "gate.clashes";
/// Most holds end within a moment, so unless an answer waits the list is logged no more often.
const LOG_US: u64 = 100_000;
/// A switch with more reports than this missing needs a resync.
const MOST_CLASHES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Cause {
    Refused,
    Held,
}

/// A switch's reports that were refused because another change has their `seq`. They leave no gap,
/// so later changes of the switch show nothing about them.
#[derive(Default, Serialize, Deserialize)]
struct Clashes {
    /// Each one's `seq`, by the digest of its operations.
    reports: BTreeMap<u64, Seq>,
    has_more: bool,
}

/// What is needed of a report once it turns out to be refused.
#[derive(Clone, Copy)]
struct Repeat {
    switch: SwitchId,
    seq: Seq,
    digest: u64,
    /// The switch's last `seq` that had come before it.
    received: Seq,
}

#[derive(Default)]
pub struct Blind {
    /// Each switch is blind until this `seq` of it is placed, or a resync is.
    gaps: BTreeMap<SwitchId, (Seq, Cause)>,
    clashes: BTreeMap<SwitchId, Clashes>,
    /// A resync up to this `seq` came before the switch's last refusal, and so doesn't mend it.
    refused_after: BTreeMap<SwitchId, Seq>,
    last_resync: BTreeMap<SwitchId, Seq>,
    /// Those that the ledger is being asked about.
    repeats: BTreeMap<(LinkId, Ticket), Repeat>,
    /// Answers that wait for the next entry.
    untold: Vec<(Asker, Vec<Verdict>)>,
    has_news: bool,
    logged_us: u64,
}

impl Blind {
    pub fn new(head: &Head) -> Self {
        Self {
            gaps: memory::read(head, GAPS_BLOB).unwrap_or_default(),
            clashes: memory::read(head, CLASHES_BLOB).unwrap_or_default(),
            ..Self::default()
        }
    }

    fn note_gap(&mut self, switch: SwitchId, seq: Seq, cause: Cause) {
        if self.gaps.get(&switch).is_none_or(|&(known, _)| known < seq) {
            self.gaps.insert(switch, (seq, cause));
            self.has_news = true;
        }
    }

    fn note_clash(&mut self, Repeat { switch, seq, digest, received }: Repeat) {
        if self.last_resync.get(&switch).is_some_and(|&resync| resync > received) {
            return;
        }
        let clashes = self.clashes.entry(switch).or_default();
        if clashes.reports.len() < MOST_CLASHES {
            clashes.reports.insert(digest, seq);
        } else {
            clashes.has_more |= !clashes.reports.contains_key(&digest);
        }
        let refused_after = self.refused_after.entry(switch).or_default();
        (*refused_after, self.has_news) = (received.max(*refused_after), true);
    }

    fn mends_refusals(&self, change: &Change) -> bool {
        change.may_skip() && self.refused_after.get(&change.switch) < Some(&change.seq)
    }

    /// A resync below a held report leaves that one held.
    fn fills_gap(&self, change: &Change) -> bool {
        self.gaps.get(&change.switch).is_some_and(|&(seq, cause)| {
            seq <= change.seq || cause == Cause::Refused && self.mends_refusals(change)
        })
    }

    fn mend_clashes(&mut self, change: &Change) {
        let mends_all = self.mends_refusals(change);
        let Some(clashes) = self.clashes.get_mut(&change.switch) else { return };
        if mends_all || clashes.reports.remove(&change.ops_digest()).is_some() {
            // At once, since a new leader couldn't tell from the `seq`s.
            (self.has_news, self.logged_us) = (true, 0);
        }
        if mends_all || clashes.reports.is_empty() && !clashes.has_more {
            self.clashes.remove(&change.switch);
        }
    }
}

impl Leader {
    /// Refuses a report that leaves a gap. If its `seq` is unreadable or used up, the switch is
    /// blind until its next change.
    pub(in crate::leader) fn refuse_report(&mut self, tag: Tag, switch: SwitchId, why: Verdict) {
        if self.network.has_switch(switch) {
            let (blind, received) = (&mut self.gate.blind, self.sequencer.received_seq(switch));
            blind.note_gap(
                switch,
                why.seq.unwrap_or_default().max(received.next()),
                Cause::Refused,
            );
            blind.refused_after.insert(switch, received);
        }
        self.gate.blind.untold.push((Asker::Gateway(smallvec![tag]), vec![why]));
    }

    /// Refuses a report that the order has no place for.
    pub(in crate::leader) fn refuse_unordered(&mut self, tag: Tag, change: &Change, why: Refusal) {
        let refusal = Verdict::refused(None, Some(change.seq), why);
        match why {
            // The resync that skipped it has all that the switch has.
            Refusal::Skipped => self.refuse_once_logged(tag, why),
            Refusal::OtherOps => self.refuse_clash(tag, self.repeat_of(change), refusal),
            _ => self.refuse_report(tag, change.switch, refusal),
        }
    }

    /// For a refusal that rests on a step which a failover could still lose.
    pub(in crate::leader) fn refuse_once_logged(&mut self, tag: Tag, why: Refusal) {
        let refusal = Verdict::refused(None, None, why);
        self.gate.blind.untold.push((Asker::Gateway(smallvec![tag]), vec![refusal]));
    }

    /// The ledger will be asked whether the report repeats what was recorded.
    pub(in crate::leader) fn note_looking_up(&mut self, tag: Tag, change: &Change) {
        let repeat = self.repeat_of(change);
        self.gate.blind.repeats.insert((tag.link, tag.ticket), repeat);
    }

    /// Passes on the ledger's answer. A report that is too old to compare may have had other
    /// operations too.
    pub(in crate::leader) fn answer_looked_up(&mut self, tag: Tag, answer: Answer) {
        match (self.gate.blind.repeats.remove(&(tag.link, tag.ticket)), answer) {
            (Some(repeat), Answer::Refused(why)) if why != Refusal::Skipped.to_string() => {
                self.refuse_clash(tag, repeat, Verdict::refused(None, None, why));
            }
            (_, answer) => self.outbox.answer(tag, answer),
        }
    }

    fn repeat_of(&self, change: &Change) -> Repeat {
        let (switch, seq) = (change.switch, change.seq);
        let received = self.sequencer.received_seq(switch);
        Repeat { switch, seq, digest: change.ops_digest(), received }
    }

    fn refuse_clash(&mut self, tag: Tag, repeat: Repeat, why: Verdict) {
        self.gate.blind.note_clash(repeat);
        self.gate.blind.untold.push((Asker::Gateway(smallvec![tag]), vec![why]));
    }

    pub(in crate::leader) fn note_held_report(&mut self, switch: SwitchId, seq: Seq) {
        self.gate.blind.note_gap(switch, seq, Cause::Held);
    }

    /// Answers the barrier once every blind spot so far is committed.
    pub(in crate::leader) fn answer_barrier_once_logged(&mut self, tag: Tag) {
        self.gate.blind.untold.push((Asker::Barrier(tag), Vec::new()));
    }

    pub(in crate::leader) fn note_revealed(&mut self, step: &Step) {
        let blind = &mut self.gate.blind;
        for change in &step.changes {
            if blind.fills_gap(change) {
                blind.gaps.remove(&change.switch);
                blind.has_news = true;
            }
            blind.mend_clashes(change);
            if change.may_skip() {
                blind.last_resync.insert(change.switch, change.seq);
            }
        }
    }

    pub(super) fn log_blind_spots(&mut self) {
        let blind = &mut self.gate.blind;
        let (untold, mut entries) = (std::mem::take(&mut blind.untold), Vec::new());
        if blind.has_news && (!untold.is_empty() || self.now_us >= blind.logged_us + LOG_US) {
            (blind.has_news, blind.logged_us) = (false, self.now_us);
            entries.push(memory::write(GAPS_BLOB, &blind.gaps));
            entries.push(memory::write(CLASHES_BLOB, &blind.clashes));
        }
        if !untold.is_empty() || !entries.is_empty() {
            self.tell_once_logged(entries, untold);
        }
    }

    /// The `seq` that the switch's gap ends with. The last leader may have died before it logged
    /// that a gap was filled.
    fn open_gap(&self, switch: SwitchId) -> Option<(Seq, Cause)> {
        self.gate
            .blind
            .gaps
            .get(&switch)
            .copied()
            .filter(|it| it.0 > self.sequencer.placed_seq(switch))
    }

    /// In id order, each with whether it is stale.
    pub(super) fn blind_switches(&self) -> BTreeMap<SwitchId, bool> {
        let Blind { gaps, clashes, .. } = &self.gate.blind;
        let gapped = gaps.keys().filter(|&&switch| self.open_gap(switch).is_some());
        let unreported = gapped.chain(clashes.keys()).map(|&switch| (switch, false));
        let stale = self.sequencer.stale().map(|(switch, _)| (switch, true));
        unreported.chain(stale).filter(|&(switch, _)| self.network.has_switch(switch)).collect()
    }

    /// Those of the blind switches that the step itself would make known.
    pub(super) fn revealed_by(&self, step: &Step, all: &BTreeMap<SwitchId, bool>) -> Vec<SwitchId> {
        let blind = &self.gate.blind;
        let mut own: BTreeMap<SwitchId, Vec<&Change>> = BTreeMap::new();
        for change in step.changes.iter().filter(|it| all.get(&it.switch) == Some(&false)) {
            own.entry(change.switch).or_default().push(change);
        }
        own.retain(|&switch, changes| {
            let are_resent = |clashes: &Clashes| {
                let is_resent = |&digest: &u64| changes.iter().any(|it| it.ops_digest() == digest);
                !clashes.has_more && clashes.reports.keys().all(is_resent)
            };
            (self.open_gap(switch).is_none() || changes.iter().any(|it| blind.fills_gap(it)))
                && (blind.clashes.get(&switch).is_none_or(are_resent)
                    || changes.iter().any(|it| blind.mends_refusals(it)))
        });
        own.into_keys().collect()
    }

    pub(in crate::leader) fn blind_spots(&self) -> Vec<BlindSpot> {
        let spot = |switch| BlindSpot {
            switch: self.network.switch_name(switch).clone(),
            why: self.why_blind(switch),
        };
        self.blind_switches().into_keys().map(spot).collect()
    }

    /// A refused report takes somebody to mend it.
    pub(super) fn may_clear_by_itself(&self, switch: SwitchId) -> bool {
        !self.gate.blind.clashes.contains_key(&switch)
            && self.open_gap(switch).is_none_or(|(_, cause)| cause == Cause::Held)
    }

    pub(super) fn describe_blind(&self, switch: SwitchId) -> String {
        let (name, why) = (self.network.switch_name(switch), self.why_blind(switch));
        format!("the tables of {name} aren't known, since {why}")
    }

    fn why_blind(&self, switch: SwitchId) -> String {
        let clashes = self.gate.blind.clashes.get(&switch);
        let first_clash = clashes.map(|it| it.reports.values().min().filter(|_| !it.has_more));
        match (self.open_gap(switch), first_clash) {
            (Some((seq, Cause::Refused)), _) => {
                format!("a report was refused; it needs seq {seq} or a resync")
            }
            (Some((seq, Cause::Held)), _) => format!("its report with seq {seq} is held"),
            (None, Some(Some(seq))) => format!(
                "a second report with seq {seq} was refused; it needs those ops under a new seq, \
                 or a resync"
            ),
            (None, Some(None)) => {
                "many reports with used seqs were refused; it needs a resync".into()
            }
            (None, None) => "it is stale".into(),
        }
    }
}
