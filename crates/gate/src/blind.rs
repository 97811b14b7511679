//! Keeps track of the switches that have installed something that the log doesn't have.
//!
//! A refusal is to be answered, and a sender to give up on a held report, only once the blind spot is
//! committed. Nobody sends those reports again, so a new leader would have no other way to know.
//!
//! A cure is logged after its step, but ahead of that step's verdict. So a new leader finds any that
//! the log lacks among the steps that it inherits.

use std::collections::BTreeMap;

use hopcheck_messages::{BlindCause, RefusedReport};
use hopcheck_model::{Change, Edit, Name, Network, Position, Seq, Step, SwitchId};
use hopcheck_order::Sequencer;

use crate::agents::Agents;
use crate::blobs::{self, Blob, Blobs};
use crate::missing::{self, Aftermath, Cures, Lack, Missing, Stored};
use crate::owed::{Debts, Owed, Payment};
use crate::spots::{Moment, Spot, Spots};

/// Most holds end within a moment, so unless an answer waits the list is logged no more often.
const LOG_US: u64 = 100_000;
const MOST_UNADDED: usize = 1024;

/// A report with a used `seq`, of which the ledger is being asked whether it clashes.
pub struct Repeat {
    pub switch: SwitchId,
    owed: Owed,
}

/// One switch's [`Repeat`]s, and the new changes that have been placed while any was open.
#[derive(Default)]
struct OpenRepeats {
    count: usize,
    placed: Vec<Payment>,
}

#[derive(Default)]
pub struct BlindSpots {
    pub agents: Agents,
    pub cures: Cures,
    generation: u64,
    /// When that generation was noted, in Unix time.
    restored_us: u64,
    missing: BTreeMap<SwitchId, Missing>,
    /// By name, switches that have reported before any edit added them, as after a restore.
    unadded: BTreeMap<Name, Missing>,
    aftermath: Option<Aftermath>,
    repeats: BTreeMap<SwitchId, OpenRepeats>,
    arrivals: u64,
    /// The log's last position when this leader began.
    inherited: Position,
    has_news: bool,
    next_log_us: u64,
}

impl BlindSpots {
    /// The last generation of the log whose blind spots have been noted.
    pub fn generation(blobs: &Blobs) -> u64 {
        missing::read(blobs, 0).generation
    }

    /// `unstored` are the steps whose verdicts the log lacks. `generation` rises with each restore or
    /// recovery of the log.
    pub fn new<'a, T>(
        blobs: &Blobs,
        unstored: impl Iterator<Item = (Position, &'a Step)>,
        generation: u64,
        sequencer: &Sequencer<T>,
        network: &Network,
        now_us: u64,
    ) -> Self {
        let Stored { generation: stored, missing, unadded, aftermath, through } =
            missing::read(blobs, now_us);
        let mut blind = Self {
            agents: Agents::new(blobs),
            cures: Cures::new(blobs),
            generation,
            restored_us: if generation > stored { now_us } else { missing::restored_us(blobs) },
            missing,
            unadded,
            aftermath,
            inherited: sequencer.position(),
            ..Self::default()
        };
        let has_any = !blind.missing.is_empty() || !blind.unadded.is_empty();
        blind.has_news = has_any && !blobs.contains_key(missing::BLOB);
        for (_, step) in unstored.filter(|(at, _)| through.is_some_and(|it| it < *at)) {
            blind.handle_placed(step, now_us);
        }
        // The end of a hold isn't logged at once, and earlier releases logged no position.
        for name in Vec::from_iter(blind.unadded.keys().cloned()) {
            network.past_switch_id(&name).into_iter().for_each(|it| blind.note_added(it, &name));
        }
        blind.missing.retain(|&switch, missing| {
            missing.fill_through(sequencer.placed_seq(switch));
            !missing.is_nothing()
        });
        if generation > stored {
            blind.aftermath = Some(Aftermath { slots: 0 });
            blind.has_news = true;
        }
        // A switch that is out of the network may be added again.
        blind.note_restored(network.switch_slots() as u32, now_us);
        blind
    }

    /// A report was refused, whether it is malformed or clashes with another.
    pub fn handle_refused<T>(
        &mut self,
        switch: SwitchId,
        report: RefusedReport,
        sequencer: &Sequencer<T>,
        now_us: u64,
    ) {
        let owed = self.owed(Some(switch), report, sequencer, now_us);
        self.note(switch, now_us).debts.add(owed);
        self.next_log_us = 0;
    }

    /// The same for a switch that the network has never had. It is blind if it is added.
    pub fn handle_refused_unadded<T>(
        &mut self,
        name: Name,
        report: RefusedReport,
        sequencer: &Sequencer<T>,
        now_us: u64,
    ) {
        let owed = self.owed(None, report, sequencer, now_us);
        self.unadded.entry(name).or_insert_with(|| Missing::new(now_us)).debts.add(owed);
        (self.has_news, self.next_log_us) = (true, 0);
        if self.unadded.len() > MOST_UNADDED {
            let oldest = self.unadded.iter().min_by_key(|it| it.1.since_us).map(|it| it.0.clone());
            self.unadded.remove(&oldest.expect("there are some"));
        }
    }

    pub fn handle_held(&mut self, switch: SwitchId, seq: Seq, now_us: u64) {
        if self.missing.get(&switch).and_then(|it| it.held) < Some(seq) {
            self.note(switch, now_us).held = Some(seq);
        }
    }

    /// The gate is about to place a step that is no report. Says whether that takes a `seq` which a missing
    /// report needs. Then log this ahead of the step, or a new leader would take the gap to be filled.
    pub fn handle_numbering(&mut self, step: &Step, now_us: u64) -> bool {
        let mut is_news = false;
        let changes = step.changes.iter().filter(|it| self.lacks_something_of(it.switch));
        for (switch, changes) in by_switch(changes) {
            let missing = self.missing.get_mut(&switch);
            is_news |= missing.is_some_and(|it| it.note_seqs_taken(&changes, now_us));
        }
        self.has_news |= is_news;
        is_news
    }

    /// A report has come whose `seq` is used up. End what this returns by [`Self::end_repeat`].
    pub fn begin_repeat<T>(
        &mut self,
        change: &Change,
        sequencer: &Sequencer<T>,
        now_us: u64,
    ) -> Repeat {
        let switch = change.switch;
        self.repeats.entry(switch).or_default().count += 1;
        Repeat {
            switch,
            owed: self.owed(Some(switch), RefusedReport::of(change), sequencer, now_us),
        }
    }

    /// It `is_refused` if its `seq` was used for other operations, or may have been.
    pub fn end_repeat(&mut self, Repeat { switch, owed }: Repeat, is_refused: bool, now_us: u64) {
        let open = self.repeats.get_mut(&switch).expect("it was begun");
        let mut debts = Debts::default();
        if is_refused {
            let later = open.placed.partition_point(|it| it.seq <= owed.after);
            debts.add(owed);
            open.placed[later..].iter().for_each(|it| _ = debts.pay(it));
        }
        open.count -= 1;
        if open.count == 0 {
            self.repeats.remove(&switch);
        }
        for owed in debts.iter() {
            self.note(switch, now_us).debts.add(owed.clone());
            self.next_log_us = 0;
        }
    }

    pub fn handle_placed(&mut self, step: &Step, now_us: u64) {
        for edit in &step.edits {
            if let Edit::AddSwitch { id, name, .. } = edit {
                self.note_added(*id, name);
                self.note_restored(id.0 + 1, now_us);
            }
        }
        for change in &step.changes {
            let is_resent = self.mend(change, now_us);
            if self.cures.has_one_undone_by(change) {
                self.demand_resync(change.switch, change.seq, now_us);
            }
            if let Some(open) = self.repeats.get_mut(&change.switch).filter(|_| !is_resent) {
                open.placed.push(Payment::of(change, now_us));
            }
        }
    }

    /// The record may differ from the switch after this `seq`, though no report is missing.
    pub fn demand_resync(&mut self, switch: SwitchId, after: Seq, now_us: u64) {
        self.arrivals += 1;
        let owed = Owed { arrival: self.arrivals, ..Owed::resync_after(after, now_us) };
        self.note(switch, now_us).debts.add(owed);
        self.next_log_us = 0;
    }

    /// Says whether the change is a refused report that has come again.
    fn mend(&mut self, change: &Change, now_us: u64) -> bool {
        let Some(missing) = self.missing.get_mut(&change.switch) else { return false };
        let before = missing.clone();
        missing.mend_restore(change, self.restored_us, now_us);
        let is_resent = missing.mend(change, now_us);
        if *missing != before {
            if change.may_skip() || is_resent && before.debts.iter().any(|it| !it.is_gap) {
                self.cures.insert(change);
            }
            self.has_news = true;
            // At once, since a new leader couldn't tell from the `seq`s.
            self.next_log_us *= u64::from(before.cause().0 == BlindCause::Held);
        }
        if missing.is_nothing() {
            self.missing.remove(&change.switch);
        }
        is_resent
    }

    /// Whether a change of this switch, other than a resync, could alter anything here.
    pub fn concerns(&self, switch: SwitchId) -> bool {
        self.lacks_something_of(switch) || self.repeats.contains_key(&switch)
    }

    pub fn lacks_something_of(&self, switch: SwitchId) -> bool {
        self.missing.contains_key(&switch)
    }

    /// The earliest time of the refused reports that the switch owes. It is 0 for one with no time.
    pub fn first_owed_us(&self, switch: SwitchId) -> Option<i64> {
        let debts = self.missing.get(&switch)?.debts.iter();
        debts.map(|it| it.fingerprint.time_us.unwrap_or(0).min(it.arrived_us)).min()
    }

    pub fn lacking_since_us(&self, switch: SwitchId) -> Option<u64> {
        Some(self.missing.get(&switch)?.since_us)
    }

    pub(crate) fn lack_of(&self, switch: SwitchId) -> Option<Lack> {
        self.missing.get(&switch)?.lack()
    }

    /// A base gives every switch's tables anew.
    pub fn handle_new_base(&mut self) {
        self.has_news |= self.aftermath.take().is_some();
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

    /// What to log after every step `placed` so far. An answer that waits makes it due, and so does
    /// a refusal or a cure.
    pub fn poll_blob(&mut self, is_awaited: bool, placed: Position, now_us: u64) -> Option<Blob> {
        (self.has_news && (is_awaited || now_us >= self.next_log_us)).then(|| {
            (self.has_news, self.next_log_us) = (false, now_us + LOG_US);
            let Self { generation, missing, unadded, aftermath, .. } = &*self;
            let through = Some(placed.max(self.inherited));
            // The fields of a `Stored`, which would own them.
            let stored = (generation, missing, unadded, aftermath, through);
            blobs::write(missing::BLOB, &(stored, self.restored_us))
        })
    }

    /// Whether any switch may still have a backup's tables.
    pub fn awaits_resyncs<T>(&self, sequencer: &Sequencer<T>, network: &Network) -> bool {
        let noted = self.missing.iter().filter(|it| it.1.is_restored).map(|it| *it.0);
        let added =
            self.aftermath.into_iter().flat_map(|it| it.slots..network.switch_slots() as u32);
        let mut all = noted.chain(added.map(SwitchId));
        all.any(|it| network.has_switch(it) && !sequencer.is_vouched_for(it))
    }

    /// These switches, the stale ones, and those that lack an agent.
    pub fn spots<T>(&self, sequencer: &Sequencer<T>, network: &Network) -> Spots {
        let Spots(mut all) = self.silent(sequencer, network);
        // The network may be that after an edit which is being judged.
        let added =
            self.unadded.iter().filter_map(|(name, it)| Some((network.switch_id(name)?, it)));
        for (switch, missing) in self.missing.iter().map(|(&switch, it)| (switch, it)).chain(added)
        {
            let (cause, seq) = missing.cause();
            let is_mending = cause == BlindCause::Clash && self.agents.has_had_one(switch);
            all.insert(switch, Spot { seq, is_mending, ..Spot::new(cause, missing.since_us) });
        }
        for switch in
            self.aftermath.into_iter().flat_map(|it| it.slots..network.switch_slots() as u32)
        {
            all.insert(SwitchId(switch), Spot::new(BlindCause::Restored, sequencer.reached_us()));
        }
        all.retain(|&switch, _| network.has_switch(switch) && !sequencer.is_vouched_for(switch));
        Spots(all)
    }

    /// The switches that these gated changes would make known to a question, in id order.
    pub(crate) fn revealed_by<'a, T>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
        asked: Moment,
        (sequencer, network): (&Sequencer<T>, &Network),
    ) -> Vec<SwitchId> {
        let missing = |switch| {
            self.missing.get(&switch).or_else(|| self.unadded.get(network.switch_name(switch)))
        };
        let is_restored = |switch: SwitchId| self.aftermath.is_some_and(|it| it.slots <= switch.0);
        let mut mended =
            by_switch(changes.filter(|it| missing(it.switch).is_some() || is_restored(it.switch)));
        mended.retain(|&switch, changes| {
            let mut left = missing(switch).cloned().unwrap_or_default();
            left.is_restored |= is_restored(switch);
            left.note_seqs_taken(changes, asked.wall_us);
            for change in changes {
                left.mend_restore(change, self.restored_us, asked.wall_us);
                left.mend(change, asked.wall_us);
            }
            left.is_nothing()
        });
        if !mended.is_empty() {
            let silent = self.silent(sequencer, network);
            mended.retain(|&switch, _| !silent.is_blind(switch, asked));
        }
        mended.into_keys().collect()
    }

    /// The stale switches, and those that lack an agent. No gated change mends either.
    fn silent<T>(&self, sequencer: &Sequencer<T>, network: &Network) -> Spots {
        let stale =
            sequencer.stale().chain(sequencer.removed_sources()).map(|(switch, known_us)| {
                let since_us = sequencer.stale_since_us(switch).unwrap_or(sequencer.reached_us());
                let keeps_its_lag = sequencer.keeps_its_lag(switch);
                (switch, Spot { known_us, keeps_its_lag, ..Spot::new(BlindCause::Stale, since_us) })
            });
        let mut all: BTreeMap<_, _> = stale.collect();
        all.extend(self.agents.lacking(sequencer, network));
        Spots(all)
    }

    /// For a report that has just come. There is no `switch` if the network has never had it.
    fn owed<T>(
        &mut self,
        switch: Option<SwitchId>,
        RefusedReport { seq, fingerprint }: RefusedReport,
        sequencer: &Sequencer<T>,
        now_us: u64,
    ) -> Owed {
        self.arrivals += 1;
        let seq = seq.filter(|&it| it != Seq(0));
        let held = switch.and_then(|it| self.missing.get(&it)?.held);
        let received = switch.map(|it| sequencer.received_seq(it));
        Owed {
            seq,
            is_gap: seq.is_some_and(|seq| switch.is_none_or(|it| !sequencer.has_taken(it, seq))),
            fingerprint,
            after: received.max(held).unwrap_or_default(),
            arrived_us: (sequencer.present_at_us(now_us) + sequencer.near_us()) as i64,
            arrival: self.arrivals,
        }
    }

    fn note_added(&mut self, switch: SwitchId, name: &str) {
        if let Some(missing) = self.unadded.remove(name) {
            self.missing.insert(switch, missing);
            self.has_news = true;
        }
    }

    /// After a restore, makes blind the switches below `slots` that haven't been.
    fn note_restored(&mut self, slots: u32, now_us: u64) {
        let Some(aftermath) = self.aftermath.as_mut().filter(|it| it.slots < slots) else { return };
        for switch in std::mem::replace(&mut aftermath.slots, slots)..slots {
            self.note(SwitchId(switch), now_us).is_restored = true;
        }
    }

    fn note(&mut self, switch: SwitchId, now_us: u64) -> &mut Missing {
        self.has_news = true;
        self.missing.entry(switch).or_insert_with(|| Missing::new(now_us))
    }
}

fn by_switch<'a>(changes: impl Iterator<Item = &'a Change>) -> BTreeMap<SwitchId, Vec<&'a Change>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    changes.for_each(|it| all.entry(it.switch).or_default().push(it));
    all
}

#[cfg(test)]
mod tests {
    use hopcheck_model::json;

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
            let mut blind =
                BlindSpots::new(&blobs, [].into_iter(), 0, &sequencer, &network, now_us);
            let spots = blind.spots(&sequencer, &network).0.into_iter();
            assert_eq!(
                Vec::from_iter(spots.map(|(it, spot)| (it.0, spot.cause, spot.seq, spot.since_us))),
                [
                    (0, BlindCause::Refused, Some(Seq(3)), 7),
                    (2, BlindCause::Clash, Some(Seq(4)), 7)
                ]
            );
            blobs.extend(
                blind.poll_blob(true, Position(0), now_us).map(|(name, it)| (name, it.unwrap())),
            );
        }
    }
}
