//! Numbers and sends the reports that keep the cluster's record as the [`Mirror`] says.
//!
//! A gating controller numbers its changes from the same `seq`s, so the two take turns. The gate takes
//! a `seq` only while the agent says that it is **quiet**, and a quiet agent reads the record before it
//! reports. It then sends one report alone. Once the leader has that, the gate is closed, and the rest
//! of the burst flows with no further reading. So only a lone report can meet a gated change, and it is
//! then sent again as it was. Whatever else goes wrong is mended by a resync.
//!
//! A `seq` is never taken back, so that after a restore no progress report vouches for the backup's
//! tables, and the resync skips what was lost. No sockets and no clock.

mod answers;
mod backlog;
mod readings;
mod sending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hopcheck_model::{Change, Local, Name, Op, Seq, SwitchId};

pub use self::backlog::Observed;
use self::backlog::{UnsentChange, UnsentChanges};
pub use self::readings::DueReading;
use self::readings::Fetch;
use crate::doubts::Doubt;
use crate::key::Key;
use crate::mirror::Mirror;

/// With this many reports unanswered, as in an outage, later ones wait.
const MOST_UNDER_WAY: usize = 4096;

/// Whether the next `seq` is the agent's.
#[derive(Clone, Copy, PartialEq)]
enum SeqTurn {
    /// The gate may have taken it.
    Quiet,
    /// Still quiet, but the record has just been read, after so many of the router's changes.
    Read {
        count: u64,
    },
    /// The report with this id is under way, and no other follows until the leader has it.
    Alone {
        id: u64,
        is_looked_up: bool,
    },
    /// That report was refused. It and those behind it wait for a reading.
    Refused,
    Flowing,
}

/// Every change up to this time has been sent, and the last has this `seq`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SentThrough {
    pub time_us: i64,
    pub seq: Seq,
}

pub struct Reporter {
    switch: SwitchId,
    ports: Vec<Name>,
    /// Makes a resync this agent's own.
    claim: Op,
    /// How many bytes an operation takes in a line.
    weigh: Box<dyn Fn(&Op) -> usize>,
    backlog: UnsentChanges,
    /// It has the router's tables before the backlog.
    mirror: Mirror,
    /// The time up to which those are known.
    time_us: Option<i64>,
    /// The local prefixes that have ended. They outlast a resync's `clear`, and a restore may bring them back.
    ended_local: BTreeSet<Name>,
    /// The declarations of those whose end has yet to be recorded.
    ending_local: BTreeMap<Name, Arc<Local>>,
    /// The record is as the mirror says, once the reports under way are in it.
    is_synced: bool,
    /// While it isn't, since when the router has had changes that no report has.
    behind_us: Option<i64>,
    /// Since when no agent had seen the switch, until that has been reported.
    unseen_us: Option<i64>,
    /// Progress up to an earlier time would vouch for tables that nobody saw.
    least_progress_us: i64,
    /// The time before a rule ended, until the tables that lay under it have been taken too.
    before_end_us: Option<i64>,
    /// While a change with a span is being reported, the start of that.
    earliest_us: Option<i64>,
    /// Progress stays here after such a change, since the next may have been read with it.
    before_span_us: Option<i64>,
    /// The record is known up to here.
    seq: Seq,
    under_way: BTreeMap<u64, Change>,
    /// No change up to here was pending when the record was last as the mirror said.
    installed: Seq,
    /// What that comes to once the report with this id is recorded.
    installed_with: BTreeMap<u64, Seq>,
    /// The router had those changes' values, or others in their place, by then.
    installed_us: i64,
    acknowledged: BTreeSet<u64>,
    unsent: VecDeque<u64>,
    last_id: u64,
    turn: SeqTurn,
    fetch: Fetch,
    /// How many refusals have come since a report was last recorded.
    refusals: u32,
    /// A resync skips at least to here: the reports that were given up may be held, or lost in a restore.
    given_up: Seq,
    /// A refusal may have made the switch a blind spot, and the reports since may not have mended that.
    may_be_blind: bool,
    /// The next reading is to ask about blind spots. It may have to wait for a resync to be recorded.
    owes_a_review: bool,
}

impl Reporter {
    /// The switch's last `seq` is `seq`, and the mirror has been told of the changes that may be pending.
    pub fn new(
        switch: SwitchId,
        ports: Vec<Name>,
        seq: Seq,
        mirror: Mirror,
        claim: Op,
        weigh: Box<dyn Fn(&Op) -> usize>,
    ) -> Reporter {
        Reporter {
            switch,
            ports,
            claim,
            weigh,
            backlog: UnsentChanges::default(),
            mirror,
            time_us: None,
            ended_local: BTreeSet::new(),
            ending_local: BTreeMap::new(),
            is_synced: false,
            behind_us: None,
            unseen_us: None,
            least_progress_us: i64::MIN,
            before_end_us: None,
            earliest_us: None,
            before_span_us: None,
            seq,
            under_way: BTreeMap::new(),
            installed: Seq(0),
            installed_with: BTreeMap::new(),
            installed_us: 0,
            acknowledged: BTreeSet::new(),
            unsent: VecDeque::new(),
            last_id: 0,
            turn: SeqTurn::Quiet,
            fetch: Fetch::Idle,
            refusals: 0,
            given_up: seq,
            may_be_blind: false,
            owes_a_review: false,
        }
    }

    /// From this time until the first observation, the switch may have had any tables.
    pub fn handle_unseen_since(&mut self, time_us: i64) {
        self.unseen_us = Some(time_us);
    }

    /// The same, where it may have been for longer. The cluster knows when the last source fell silent.
    pub fn handle_unseen_at_least_since(&mut self, time_us: i64) {
        (self.unseen_us, self.least_progress_us) = (Some(time_us), time_us);
    }

    pub fn handle_observed(&mut self, observed: Observed) {
        self.backlog.push(observed, None);
    }

    /// It stands for changes that may have happened at any time after this one.
    pub fn handle_undated(&mut self, since_us: i64, observed: Observed) {
        self.backlog.push(observed, Some(since_us));
    }

    /// The next report, with the id under which its answers are to be handed in.
    pub fn poll_change(&mut self) -> Option<(u64, &Change)> {
        while self.advance() {}
        if matches!(self.turn, SeqTurn::Read { .. }) {
            self.turn = SeqTurn::Quiet;
        }
        let first = self.under_way.keys().next();
        let may_go = |id: &mut u64| match self.turn {
            SeqTurn::Alone { id: alone, .. } => *id == alone,
            // If a rival's claim has the `seq` of a report before it, a claim would depose the winner.
            _ => !self.under_way[id].resync || first == Some(id),
        };
        let id = self.unsent.pop_front_if(may_go)?;
        Some((id, &self.under_way[&id]))
    }

    /// Takes the next step through the backlog, if it can.
    fn advance(&mut self) -> bool {
        if self.behind_us.is_some() {
            let may_catch_up = self.time_us.is_some() && self.ask_for_turn(0);
            may_catch_up.then(|| self.catch_up());
            return may_catch_up;
        }
        let Some(entry) = self.backlog.front() else { return false };
        if self.is_synced
            && self.fetch == Fetch::Idle
            && self.mirror.is_in_question(entry.observed.time_us)
        {
            self.fetch = Fetch::Wanted;
        }
        let is_due = self.is_synced && self.mirror.is_due(entry.observed.time_us);
        if entry.is_a_change() || is_due {
            if !self.unsent.is_empty() || !self.ask_for_turn(entry.count) {
                return false;
            }
        } else if self.turn == SeqTurn::Flowing && self.under_way.is_empty() {
            self.turn = SeqTurn::Quiet;
        }
        self.backlog.pop().into_iter().for_each(|it| self.take(it));
        true
    }

    /// Whether reports can be made now, of the router's changes up to this count. If that takes a
    /// reading, it asks for one.
    fn ask_for_turn(&mut self, count: u64) -> bool {
        match self.turn {
            _ if self.fetch != Fetch::Idle => false,
            SeqTurn::Flowing if self.is_synced => self.under_way.len() < MOST_UNDER_WAY,
            SeqTurn::Flowing => self.under_way.is_empty(),
            SeqTurn::Read { count: read } if count <= read => true,
            SeqTurn::Quiet | SeqTurn::Read { .. } => {
                self.fetch = Fetch::Wanted;
                false
            }
            SeqTurn::Alone { .. } | SeqTurn::Refused => false,
        }
    }

    fn take(&mut self, entry: UnsentChange) {
        let is_a_change = entry.is_a_change();
        if !is_a_change && self.time_us.is_none() {
            return;
        }
        let UnsentChange {
            observed: Observed { time_us, span_us, mut ops, has_new_rules, has_lost_carrier },
            merged_since_us,
            undated_since_us,
            ..
        } = entry;
        let is_merged = merged_since_us.is_some();
        let after_the_last = |it: i64| self.time_us.map_or(it, |last| it.max(last + 1));
        let merged_since_us = merged_since_us.or(undated_since_us.map(after_the_last));
        let earliest_us =
            (span_us > 0 && merged_since_us.is_none()).then(|| time_us - i64::from(span_us));
        self.before_span_us =
            earliest_us.and(self.before_span_us.or(self.time_us).max(earliest_us.map(|it| it - 1)));
        self.before_end_us =
            self.before_end_us.or(self.time_us).filter(|_| Op::only_end_unmodelled(&ops));
        let time_us =
            *self.time_us.insert(self.time_us.map_or(time_us, |last| time_us.max(last + 1)));
        self.note_local_prefixes(&ops);
        if !self.is_synced {
            self.mirror.handle_unreported(&ops, time_us);
            self.installed_us = self.installed_us.max(time_us);
            self.behind_us = is_a_change.then_some(merged_since_us.unwrap_or(time_us));
            self.unseen_us = self.unseen_us.or(merged_since_us);
            return;
        }
        self.installed = self.installed();
        if let Some(since_us) = merged_since_us {
            match is_merged || ops.iter().any(|it| it.written() == Doubt::Reading.end().written()) {
                true => self.send_gap(since_us),
                false if !has_new_rules && self.mirror.are_installs(&ops) => {}
                false => self.send_undated(since_us, &ops),
            }
            // The record may have a local prefix that the router's tables never had.
            let is_news = |op: &Op| match Key::of(op) {
                Some(Key::Local(_)) | None => true,
                Some(key) => key.value_in(self.mirror.router()) != *op,
            };
            ops.retain(is_news);
        }
        if has_lost_carrier {
            self.mirror.handle_lost_carrier(&ops);
        }
        let first = self.mirror.first_pending();
        let reports = self.mirror.handle_written(ops, has_new_rules, time_us);
        self.date_installs(first, time_us);
        self.earliest_us = earliest_us;
        self.send_reports(reports);
        self.earliest_us = None;
    }

    /// `first` was the first pending change just before this time.
    fn date_installs(&mut self, first: Option<Seq>, time_us: i64) {
        if first.is_some() && first != self.mirror.first_pending() {
            self.installed_us = self.installed_us.max(time_us);
        }
    }

    fn note_local_prefixes(&mut self, ops: &[Op]) {
        for op in ops {
            match op {
                Op::DeleteLocal { id } => {
                    self.ended_local.insert(id.clone());
                    let declared = self.mirror.router().local.get(id);
                    self.ending_local.extend(declared.map(|it| (id.clone(), it.clone())));
                }
                Op::SetLocal(local) => {
                    self.ended_local.remove(&local.id);
                    self.ending_local.remove(&local.id);
                }
                _ => {}
            }
        }
    }

    pub fn progress(&self) -> Option<SentThrough> {
        let since_us = self.unseen_us.or(self.behind_us);
        let time_us = since_us.map(|since_us| since_us - 1).or(self.time_us)?;
        let time_us =
            self.before_end_us.into_iter().chain(self.before_span_us).fold(time_us, i64::min);
        (time_us >= self.least_progress_us).then_some(())?;
        // A refusal would give the `seq` of a report behind the lone one to an earlier report.
        Some(match self.under_way.values().nth(1).filter(|_| self.turn != SeqTurn::Flowing) {
            Some(second) => SentThrough {
                time_us: second.earliest_us().map_or(time_us, |it| time_us.min(it - 1)),
                seq: Seq(second.seq.0 - 1),
            },
            None => SentThrough { time_us, seq: self.last_sent() },
        })
    }

    /// Each value of the changes up to this `seq` has been seen on the router, or a recorded report has
    /// replaced it.
    pub fn installed(&self) -> Seq {
        let is_level = self.is_synced && self.under_way.is_empty();
        if is_level { self.installed_on_router() } else { self.installed }
    }

    /// By when that was so on the router.
    pub fn installed_us(&self) -> i64 {
        self.installed_us
    }

    /// As [`Self::installed`], if all reports so far were recorded.
    fn installed_on_router(&self) -> Seq {
        self.mirror.first_pending().map_or(self.seq, |first| self.seq.min(Seq(first.0 - 1)))
    }

    pub fn has_pending(&self) -> bool {
        self.mirror.first_pending().is_some()
    }

    /// Whether the next report will go alone, after a reading.
    pub fn is_quiet(&self) -> bool {
        self.is_synced && matches!(self.turn, SeqTurn::Quiet | SeqTurn::Read { .. })
    }

    fn last_sent(&self) -> Seq {
        self.under_way.values().next_back().map_or(self.seq, |change| change.seq)
    }
}

#[cfg(test)]
mod tests;
