//! Numbers the switch's changes, and keeps the service's tables equal to the switch's.
//!
//! A gating controller may record changes of the same switch, ahead of installing them. It takes
//! the next `seq`, so the agent's next report is either the very same change, or is refused. The
//! reporter then reads what was recorded. Whatever the switch shows confirms it, and what the switch
//! still lacks after a while is flagged and corrected. From then on it reads before it reports.
//!
//! A `seq` is never taken back, so that after a restore no progress report vouches for the backup's
//! tables, and the resync skips what was lost. No sockets and no clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_model::{Change, Local, Meta, Name, Op, Seq, SwitchId, Tables, limits};

use crate::awaited::Awaited;
use crate::doubts::Doubt;
use crate::inheritance::{Earlier, Inheritance};
use crate::names::{Names, View};
use crate::undone;

/// With this many reports unanswered, as in an outage, later ones wait.
const MOST_UNDER_WAY: usize = 4096;
/// With this many operations waiting, the oldest changes are merged into one.
const MOST_WAITING_OPS: usize = 100_000;
/// A change that is too large for a line is sent in pieces of so many bytes.
const PIECE_BYTES: usize = 8 << 20;
/// A change with no more operations than this isn't weighed.
const FEW_OPS: usize = 100;
/// No restore loses so many of one switch's changes, so a `seq` that is further ahead is a typo.
const MOST_LOST: u64 = 100_000_000;
const UNCHECKED_META: &str = r#"{"unchecked": "the agent didn't see every state of this switch"}"#;
const NEVER_INSTALLED: &str = r#"{"agent": "a recorded change never showed up on the switch"}"#;

pub struct Reporter {
    switch: SwitchId,
    ports: Vec<Name>,
    install_within: Duration,
    /// Makes a resync this agent's own.
    claim: Op,
    /// How many bytes an operation takes in a line.
    weigh: Box<dyn Fn(&Op) -> usize>,
    /// What the switch has done that can't be reported yet, and how many operations that is.
    waiting: VecDeque<(i64, Vec<Op>)>,
    waiting_ops: usize,
    /// The switch's tables before that, and the time up to which they are known.
    actual: Tables,
    time_us: Option<i64>,
    /// More has been observed than whether zebra is away.
    has_tables: bool,
    /// The local prefixes that have ended. They outlast a resync's `clear`, and a restore may bring them back.
    ended_local: BTreeSet<Name>,
    /// Those whose end has yet to be recorded, each with its declaration if that was this agent's.
    ending_local: BTreeMap<Name, Option<Arc<Local>>>,
    /// The service's tables after `seq`. `None` until a resync is recorded.
    recorded: Option<Tables>,
    seq: Seq,
    under_way: BTreeMap<u64, Change>,
    acknowledged: BTreeSet<u64>,
    unsent: VecDeque<u64>,
    last_id: u64,
    /// That of the last report that began a doubt about gated steps.
    last_doubt_id: u64,
    /// Since when the switch has had changes that no report has.
    behind_us: Option<i64>,
    /// How many those are.
    merged: usize,
    /// Since when no agent had seen the switch, until that has been reported.
    unseen_us: Option<i64>,
    /// The time before a rule ended, until the tables that lay under it have been taken too.
    before_end_us: Option<i64>,
    awaited: Awaited,
    /// Until the switch has been read.
    earlier: Option<Earlier>,
    names: Names,
    /// Once a controller has been seen, reports go one at a time, so that none overtakes a refusal.
    is_shared: bool,
    /// Since the switch was last quiet, a report has been recorded, or its `seq` was found free. Until then
    /// the others wait behind it: a controller may have taken that, and they would be recorded without it.
    has_led: bool,
    /// The last report whose `seq` was looked up.
    looked_up: u64,
    is_flagged: bool,
    fetch: Fetch,
    /// Where it stood at the last refusal.
    refused_seq: Option<Seq>,
    /// A refusal may have made the switch a blind spot, and the reports since may not have mended that.
    may_be_blind: bool,
    /// The next reading is to ask about blind spots. It may have to wait for a resync to be recorded.
    owes_a_review: bool,
    /// How many of the switch's changes have been observed, how many of those have left `waiting`, and
    /// how many had been observed when the record was last read.
    observed: u64,
    taken: u64,
    read: u64,
}

/// A reading of the record that is due.
#[derive(Clone, Copy)]
pub struct Reading {
    pub after: Seq,
    /// The last refusal was at the same point, so it should pause first.
    pub is_retry: bool,
    pub asks_if_blind: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Fetch {
    Idle,
    Wanted(Why),
    Started,
}

#[derive(Clone, Copy, PartialEq)]
enum Why {
    Refusal,
    /// The reports after a refusal have been recorded.
    Mended,
    Comparison,
}

impl Reporter {
    pub fn new(
        switch: SwitchId,
        ports: Vec<Name>,
        seq: Seq,
        install_within: Duration,
        claim: Op,
        weigh: Box<dyn Fn(&Op) -> usize>,
    ) -> Reporter {
        Reporter {
            switch,
            ports,
            install_within,
            claim,
            weigh,
            waiting: VecDeque::new(),
            waiting_ops: 0,
            actual: Tables::default(),
            time_us: None,
            has_tables: false,
            ended_local: BTreeSet::new(),
            ending_local: BTreeMap::new(),
            recorded: None,
            seq,
            under_way: BTreeMap::new(),
            acknowledged: BTreeSet::new(),
            unsent: VecDeque::new(),
            last_id: 0,
            last_doubt_id: 0,
            behind_us: None,
            merged: 0,
            unseen_us: None,
            before_end_us: None,
            awaited: Awaited::default(),
            earlier: None,
            names: Names::default(),
            is_shared: false,
            has_led: false,
            looked_up: 0,
            is_flagged: false,
            fetch: Fetch::Idle,
            refused_seq: None,
            may_be_blind: false,
            owes_a_review: false,
            observed: 0,
            taken: 0,
            read: 0,
        }
    }

    /// From this time until the first observation, the switch may have had any tables.
    pub fn handle_unseen_since(&mut self, time_us: i64) {
        self.unseen_us = Some(time_us);
    }

    pub fn handle_observed(&mut self, time_us: i64, ops: Vec<Op>) {
        self.waiting.pop_back_if(|(_, ops)| ops.is_empty());
        self.waiting_ops += ops.len();
        self.observed += u64::from(!ops.is_empty());
        self.waiting.push_back((time_us, ops));
        while self.waiting_ops > MOST_WAITING_OPS {
            self.take_waiting();
        }
    }

    /// Whether all that has been taken is recorded or under way, and no reading is due.
    fn is_level(&self) -> bool {
        self.recorded.is_some() && self.fetch == Fetch::Idle && self.behind_us.is_none()
    }

    /// Whether a change can be sent as it is, behind those that are under way.
    fn flows(&self) -> bool {
        self.is_level()
            && !self.is_shared
            && self.under_way.len() < if self.has_led { MOST_UNDER_WAY } else { 1 }
    }

    /// Other switches' reports wait for this one's progress, so that waits for no report.
    fn only_time_has_passed(&self) -> bool {
        self.is_level() && self.waiting.front().is_some_and(|it| it.1.is_empty())
    }

    /// A report that holds up others, for which the switch's last `seq` is to be looked up. Its own answer
    /// would come only after that of every switch with an earlier burst, one by one.
    pub fn poll_lookup(&mut self) -> Option<u64> {
        let id = *self.under_way.keys().next()?;
        let holds_up = self.is_level() && !self.is_shared && !self.has_led && self.waiting_ops > 0;
        (holds_up && std::mem::replace(&mut self.looked_up, id) != id).then_some(id)
    }

    /// If the `seq` is taken, the report's answer is on its way, and will tell by whom.
    pub fn handle_lookup(&mut self, id: u64, last_seq: Seq) {
        self.has_led |= self.under_way.get(&id).is_some_and(|it| last_seq < it.seq);
    }

    fn take_waiting(&mut self) {
        let Some((time_us, ops)) = self.waiting.pop_front() else { return };
        self.waiting_ops -= ops.len();
        if ops.is_empty() && self.time_us.is_none() {
            return;
        }
        self.before_end_us =
            self.before_end_us.or(self.time_us).filter(|_| Op::only_end_unmodelled(&ops));
        let time_us =
            *self.time_us.insert(self.time_us.map_or(time_us, |last| time_us.max(last + 1)));
        if ops.is_empty() {
            return;
        }
        self.taken += 1;
        let zebra = Doubt::Zebra.end();
        let had_tables = self.has_tables;
        self.has_tables |= ops.iter().any(|op| op.written() != zebra.written());
        for op in &ops {
            match op {
                Op::DeleteLocal { id } => {
                    self.ended_local.insert(id.clone());
                    self.ending_local
                        .entry(id.clone())
                        .or_insert(self.actual.local.get(id).cloned());
                }
                Op::SetLocal(local) => {
                    self.ended_local.remove(&local.id);
                    self.ending_local.remove(&local.id);
                }
                _ => {}
            }
            self.actual.apply(op);
        }
        let ops = if had_tables { self.awaited.handle_written(ops) } else { Vec::new() };
        if self.has_tables && !had_tables {
            self.names.handle_first_reading(&self.actual, &self.ports);
            let switch = View { actual: &self.actual, names: &self.names, ports: &self.ports };
            self.awaited.handle_first_reading(switch, self.earlier.take().as_ref());
        }
        if self.flows() && !self.names.bears_on(&ops) {
            self.send(ops, false);
        } else {
            self.awaited.handle_unreported(&ops);
            self.behind_us.get_or_insert(time_us);
            self.merged += 1;
        }
    }

    /// A report's news may overtake that of an earlier one, which may yet be a refusal.
    pub fn handle_recorded(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            self.acknowledged.insert(id);
        }
        while let Some(first) = self.under_way.first_entry()
            && self.acknowledged.remove(first.key())
        {
            let change = first.remove();
            if change.resync {
                self.recorded.get_or_insert_default();
            }
            if let Some(recorded) = &mut self.recorded {
                change.ops.iter().for_each(|op| recorded.apply(op));
            }
            self.ending_local
                .retain(|id, _| !change.ops.contains(&Op::DeleteLocal { id: id.clone() }));
            (self.seq, self.has_led) = (change.seq, true);
        }
    }

    pub fn handle_refused(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            // Later reports may have been recorded all the same. The fetch will tell.
            self.behind_us = self.under_way.values().next().and_then(|change| change.time_us);
            self.merged += self.under_way.len();
            let written = self.under_way.values().filter(|it| !it.resync);
            written.for_each(|it| self.awaited.handle_unreported(&it.ops));
            self.under_way.clear();
            self.acknowledged.clear();
            self.unsent.clear();
            self.fetch = Fetch::Wanted(Why::Refusal);
            self.may_be_blind = true;
        }
    }

    /// A report was `unsafe`. No doubt about steps that may follow is to keep its fault from paging.
    /// One that stood when the fault was found doesn't hide it.
    pub fn handle_alarm(&mut self, id: u64) {
        if id <= self.last_doubt_id && self.awaited.undone.give_up_those_begun() {
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
        }
    }

    pub fn handle_comparison_due(&mut self) {
        if self.fetch == Fetch::Idle && self.recorded.is_some() {
            self.fetch = Fetch::Wanted(Why::Comparison);
        }
    }

    /// Has it compare, and find out whether the switch is a blind spot, as soon as it can.
    pub fn handle_review_due(&mut self) {
        self.owes_a_review = true;
    }

    /// The log has come to this `seq`, perhaps by another's change.
    pub fn handle_last_seq(&mut self, seq: Seq) {
        if seq > self.last_sent() {
            self.handle_comparison_due();
        }
    }

    /// The cluster had recorded up to this `seq`.
    pub fn acknowledged_seq(&self) -> Seq {
        self.seq
    }

    pub fn is_under_way(&self, id: u64) -> bool {
        self.under_way.contains_key(&id)
    }

    /// The log lacks reports that it had acknowledged.
    pub fn handle_log_lost(&mut self) {
        if self.recorded.is_some() {
            self.handle_resync_needed();
        }
    }

    /// An earlier agent has left a report that is held, and that this one's numbers may never come to.
    pub fn handle_held(&mut self, seq: Seq) {
        if (1..MOST_LOST).contains(&seq.0.saturating_sub(self.last_sent().0)) && self.has_tables {
            self.handle_resync_needed();
            self.seq = seq;
        }
    }

    /// Has the next report replace all that is recorded, and skip any that is held.
    pub fn handle_resync_needed(&mut self) {
        (self.seq, self.recorded) = (self.last_sent(), None);
        self.under_way.clear();
        self.acknowledged.clear();
        self.unsent.clear();
        self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
    }

    pub fn poll_fetch(&mut self) -> Option<Reading> {
        if self.owes_a_review {
            self.handle_comparison_due();
        }
        let Fetch::Wanted(why) = self.fetch else { return None };
        self.under_way.is_empty().then(|| {
            (self.fetch, self.read) = (Fetch::Started, self.observed);
            let is_retry =
                why == Why::Refusal && self.refused_seq.replace(self.seq) == Some(self.seq);
            let asks_if_blind = std::mem::take(&mut self.owes_a_review) || why == Why::Mended;
            Reading { after: self.seq, is_retry, asks_if_blind }
        })
    }

    /// Call it first.
    pub fn handle_inheritance(&mut self, inheritance: Inheritance, now: Instant) {
        if let Some(earlier) = &inheritance.earlier {
            for (id, ports) in earlier.groups.clone() {
                self.names.handle_recorded(&Op::SetGroup { id, ports });
            }
            earlier.filters.values().for_each(|it| self.names.handle_inherited(it, false));
        }
        for op in inheritance.groups() {
            self.is_shared = true;
            self.names.handle_recorded(&op);
        }
        inheritance.tables.filters.values().for_each(|it| self.names.handle_inherited(it, true));
        self.earlier = inheritance.earlier.map(Earlier::new);
        self.handle_latest_changes(inheritance.latest, now);
    }

    fn handle_foreign(&mut self, ops: Vec<Op>, now: Instant) {
        self.is_shared |= !ops.is_empty();
        ops.iter().for_each(|op| self.names.handle_recorded(op));
        self.awaited.handle_recorded(ops, now);
    }

    /// Some of the switch's last changes, on top of tables that aren't known here. A resync must keep
    /// what a controller has recorded in them.
    pub fn handle_latest_changes(&mut self, changes: Vec<Change>, now: Instant) {
        for change in changes {
            let altered = self.earlier.as_mut().and_then(|it| it.handle_change(&change));
            let Change { ops, time_us, resync, .. } = change;
            self.awaited.undone.handle_earlier_rules(&ops);
            if time_us.is_none() {
                let ops =
                    Vec::from_iter(ops.into_iter().filter(|it| can_show(it) && *it != Op::Clear));
                self.handle_foreign(ops, now);
            } else if let Some(written) = if resync { altered } else { Some(ops) } {
                self.awaited.handle_reported(&written, &self.ports);
            }
        }
    }

    /// `changes` is `None` if they can't all be had.
    pub fn handle_recorded_changes(
        &mut self,
        last_seq: Seq,
        changes: Option<Vec<Change>>,
        now: Instant,
    ) {
        let has_lost_some = last_seq < self.seq && self.has_tables;
        (self.fetch, self.seq) = (Fetch::Idle, if has_lost_some { self.seq } else { last_seq });
        self.recorded.take_if(|_| has_lost_some || changes.is_none());
        let Some(recorded) = &mut self.recorded else {
            self.handle_latest_changes(changes.unwrap_or_default(), now);
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
            return;
        };
        let mut foreign = Vec::new();
        for change in changes.into_iter().flatten() {
            // The agent's own reports are the timed ones.
            let before = change.time_us.is_none().then(|| recorded.clone());
            let ops = change.ops.iter().filter(|op| before.is_none() || can_show(op));
            ops.for_each(|op| recorded.apply(op));
            let Some(altered) = before.map(|it| it.ops_to_reach(recorded)) else { continue };
            // Amid steps the record has the switch's own write, so a further step may alter nothing in it.
            let is_hidden = |op: &&Op| altered.iter().all(|it| it.written() != op.written());
            foreign.extend(self.awaited.undone.amid(&change.ops).filter(is_hidden).cloned());
            // A controller that knows nothing of premises doesn't mean its `clear` to end them.
            let names_premises = change.ops.iter().any(Op::is_of_a_premise);
            foreign
                .extend(altered.into_iter().filter(|op| names_premises || !op.is_of_a_premise()));
        }
        self.handle_foreign(foreign, now);
        let (actual, names) = (&self.actual, &mut self.names);
        let named = names.applied_to(actual, &self.ports);
        let unlike = self.recorded.as_ref().map(|it| it.ops_to_reach(&named)).unwrap_or_default();
        self.awaited.confirm(&unlike, &named, View { actual, names, ports: &self.ports });
        let has_given_up = self.awaited.give_up(self.install_within, now);
        let is_filter = |op: &&Op| matches!(op, Op::SetFilter(_));
        names.keep_for(self.awaited.ops().chain(self.awaited.undone.ops().filter(is_filter)));
        self.is_flagged |= has_given_up;
        if has_given_up || !unlike.is_empty() {
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
        }
    }

    /// The next report, with the id under which its answers are to be handed in.
    pub fn poll_change(&mut self) -> Option<(u64, &Change)> {
        while self.unsent.is_empty() {
            let is_idle = self.under_way.is_empty() && self.fetch == Fetch::Idle;
            if is_idle && self.behind_us.is_some() && self.is_shared && self.read < self.taken {
                // It may be an installation, and a report under the controller's `seq` would be refused.
                self.fetch = Fetch::Wanted(Why::Comparison);
            } else if let Some(since_us) = self.behind_us.take_if(|_| is_idle) {
                self.catch_up(since_us);
            } else if is_idle && self.recorded.is_some() && std::mem::take(&mut self.may_be_blind) {
                self.fetch = Fetch::Wanted(Why::Mended);
            } else if (is_idle || self.flows()) && !self.waiting.is_empty()
                || self.only_time_has_passed()
            {
                self.take_waiting();
            } else {
                break;
            }
        }
        self.has_led &= !self.under_way.is_empty() || self.waiting_ops > 0;
        // If a rival's claim has the `seq` of a report before it, a claim would depose the winner.
        let first = self.under_way.keys().next();
        let id = self.unsent.pop_front_if(|id| !self.under_way[id].resync || first == Some(id))?;
        Some((id, &self.under_way[&id]))
    }

    /// Every change up to this time has been sent, and the last has this `seq`.
    pub fn progress(&self) -> Option<(i64, Seq)> {
        let since_us = self.unseen_us.or(self.behind_us);
        let time_us = since_us.map(|since_us| since_us - 1).or(self.time_us)?;
        Some((time_us.min(self.before_end_us.unwrap_or(time_us)), self.last_sent()))
    }

    /// The rule stands for the whole time, so that no rewind judges others on tables that were gone.
    fn send_gap(&mut self, since_us: i64) {
        let time_us = self.time_us.replace(since_us - 1);
        self.send(vec![Doubt::Unseen.begin()], false);
        self.time_us = self.time_us.max(time_us);
        self.send(vec![Doubt::Unseen.end()], false);
    }

    fn catch_up(&mut self, since_us: i64) {
        let has_merged = std::mem::take(&mut self.merged) > 1 && self.recorded.is_some();
        let unseen_us = self.unseen_us.take_if(|_| self.time_us.is_some());
        if let Some(since_us) = unseen_us.or(has_merged.then_some(since_us)) {
            self.send_gap(since_us);
        }
        self.awaited.handle_caught_up();
        let switch = View { actual: &self.actual, names: &self.names, ports: &self.ports };
        let rules = match self.has_tables {
            true => self.awaited.undone.follow(switch),
            false => Tables::default(),
        };
        let end = |id: &Name| Op::DeleteLocal { id: id.clone() };
        let Some(recorded) = &self.recorded else {
            if self.time_us.is_none() {
                return;
            }
            // With no tables yet, a resync would take the recorded routes away.
            if !self.has_tables {
                let is_away = Doubt::Zebra.is_in(&self.actual);
                return self.send(
                    vec![if is_away { Doubt::Zebra.begin() } else { Doubt::Zebra.end() }],
                    false,
                );
            }
            // `clear` leaves port states alone, so those that were recorded as down are set too.
            let up = self.ports.iter().filter(|port| !self.actual.down.contains(*port));
            let up = up.map(|port| Op::SetPort { port: port.clone(), up: true });
            let awaited = self.awaited.ops().cloned();
            let named = self.names.applied_to(&self.actual, &self.ports).to_ops();
            let ops = [Op::Clear].into_iter().chain(up).chain(named).chain(awaited);
            let ops =
                ops.chain(self.ended_local.iter().map(end)).chain([self.claim.clone()]).collect();
            self.send(ops, true);
            return self.send_doubts(rules.to_ops());
        };
        let mut ops = recorded.ops_to_reach(&self.names.applied_to(&self.actual, &self.ports));
        ops.extend(Vec::from_iter(
            self.ending_local.keys().map(end).filter(|op| !ops.contains(op)),
        ));
        self.awaited.spare(&mut ops);
        // The switch's own write gets a firm verdict, so no rule that is about gated steps goes with it.
        let standing = undone::rules_in(recorded);
        ops.retain(
            |op| !matches!(op, Op::DeleteUnmodelled { id } if standing.unmodelled.contains_key(id)),
        );
        let (ending, beginning) = (standing.ops_to_reach(&rules).into_iter())
            .partition(|op| matches!(op, Op::DeleteUnmodelled { .. }));
        self.send_aside(ending);
        if !ops.is_empty() {
            self.send(ops, false);
        }
        self.send_doubts(beginning);
    }

    fn send_doubts(&mut self, rules: Vec<Op>) {
        if !rules.is_empty() {
            self.send_aside(rules);
            self.last_doubt_id = self.last_id;
        }
    }

    /// For what corrects no recorded change.
    fn send_aside(&mut self, ops: Vec<Op>) {
        if !ops.is_empty() {
            let is_flagged = std::mem::take(&mut self.is_flagged);
            self.send(ops, false);
            self.is_flagged = is_flagged;
        }
    }

    /// The states between the pieces of a change never existed, so they lie under a rule.
    fn send(&mut self, mut ops: Vec<Op>, mut resync: bool) {
        let bytes = |op: &Op| (self.weigh)(op) + 1;
        let fits = ops.len() <= FEW_OPS
            || ops.len() <= limits::OPS
                && ops.iter().map(bytes).sum::<usize>() <= limits::LINE_BYTES - PIECE_BYTES;
        if fits {
            return self.send_whole(ops, resync);
        }
        // These make the first piece a resync, and this agent's claim.
        let leads =
            |op: &mut Op| matches!(op, Op::Clear | Op::SetInterfaces(_)) || *op == self.claim;
        let first = ops.extract_if(.., leads).chain([Doubt::Pieces.begin()]).collect();
        let (mut pieces, mut room) = (vec![first], 0);
        for op in ops {
            let size = bytes(&op);
            if size > room {
                pieces.push(Vec::new());
                room = PIECE_BYTES;
            }
            room = room.saturating_sub(size);
            pieces.last_mut().expect("there is a first").push(op);
        }
        for piece in pieces.into_iter().chain([vec![Doubt::Pieces.end()]]) {
            self.send_whole(piece, std::mem::take(&mut resync));
        }
    }

    fn send_whole(&mut self, ops: Vec<Op>, resync: bool) {
        let is_of =
            |doubt: Doubt| matches!(&ops[..], [op] if op.written() == doubt.end().written());
        let is_gap = is_of(Doubt::Unseen) || is_of(Doubt::Reading);
        let is_flagged = !is_gap && std::mem::take(&mut self.is_flagged);
        let meta = is_gap.then_some(UNCHECKED_META).or(is_flagged.then_some(NEVER_INSTALLED));
        let meta = meta.map(|it| Meta::parse(it).expect("it is JSON"));
        // A progress report has already covered the last time that was observed.
        self.time_us = self.time_us.map(|time_us| time_us + 1);
        // The change that takes a link's subnet away also ends its declaration.
        let ending =
            self.ending_local.iter().filter_map(|(id, it)| Some((id.clone(), it.clone()?)));
        let ending = Tables { local: ending.collect(), ..Tables::default() };
        let change = Change {
            resync,
            meta,
            time_us: self.time_us,
            expect: [&self.actual, &ending].map(|it| it.link_expectations(&ops)).concat(),
            ..Change::new(self.switch, self.last_sent().next(), ops)
        };
        self.last_id += 1;
        self.under_way.insert(self.last_id, change);
        self.unsent.push_back(self.last_id);
    }

    fn last_sent(&self) -> Seq {
        self.under_way.values().next_back().map_or(self.seq, |change| change.seq)
    }
}

/// Whether a router can show it. A local prefix is only ever declared, and another's stays as it is.
fn can_show(op: &Op) -> bool {
    !matches!(op, Op::SetLocal(_) | Op::DeleteLocal { .. })
}

#[cfg(test)]
mod gated_tests;
#[cfg(test)]
mod tests;
