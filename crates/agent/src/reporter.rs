//! Numbers the switch's changes, and keeps the service's tables equal to the switch's.
//!
//! A gating controller may record changes of the same switch, ahead of installing them. It takes
//! the next `seq`, so the agent's next report is either the very same change, or is refused. The
//! reporter then reads what was recorded. Whatever the switch shows confirms it, and what the switch
//! still lacks after a while is flagged and corrected. No sockets and no clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_model::{Change, Match, Meta, Name, Op, Seq, SwitchId, Tables, Unmodelled};

/// With this many reports unanswered, as in an outage, later ones wait.
const MOST_UNDER_WAY: usize = 4096;
/// With this many operations waiting, the oldest changes are merged into one.
const MOST_WAITING_OPS: usize = 100_000;
const UNCHECKED: &str = "unchecked";
const UNCHECKED_META: &str = r#"{"unchecked": "the agent didn't see every state of this switch"}"#;
const NEVER_INSTALLED: &str = r#"{"agent": "a recorded change never showed up on the switch"}"#;

pub fn unknown_tables(id: &str, why: &str) -> Op {
    let (id, why) = (id.into(), why.into());
    Op::SetUnmodelled(Arc::new(Unmodelled { id, matching: Match::ANY, hook: None, why }))
}

/// Two changes that stand for states that went unseen. Their verdicts are `unknown`.
pub fn unchecked() -> [Op; 2] {
    let why = "the agent didn't see every state of this switch";
    [unknown_tables(UNCHECKED, why), Op::DeleteUnmodelled { id: UNCHECKED.into() }]
}

pub struct Reporter {
    switch: SwitchId,
    ports: Vec<Name>,
    install_within: Duration,
    /// Makes a resync this agent's own.
    claim: Op,
    /// What the switch has done that can't be reported yet, and how many operations that is.
    waiting: VecDeque<(i64, Vec<Op>)>,
    waiting_ops: usize,
    /// The switch's tables before that, and the time up to which they are known.
    actual: Tables,
    time_us: Option<i64>,
    /// The local prefixes whose end has yet to be recorded. They outlast a resync's `clear`.
    ended_local: BTreeSet<Name>,
    /// The service's tables after `seq`. `None` until a resync is recorded.
    recorded: Option<Tables>,
    seq: Seq,
    under_way: BTreeMap<u64, Change>,
    acknowledged: BTreeSet<u64>,
    unsent: VecDeque<u64>,
    last_id: u64,
    /// Since when the switch has had changes that no report has.
    behind_us: Option<i64>,
    /// How many those are.
    merged: usize,
    /// Since when no agent had seen the switch, until that has been reported.
    unseen_us: Option<i64>,
    /// What others have recorded and the switch doesn't show yet, and since when.
    awaited: Vec<(Op, Instant)>,
    /// Once a controller has been seen, reports go one at a time, so that none overtakes a refusal.
    is_shared: bool,
    is_flagged: bool,
    fetch: Fetch,
    /// Where it stood at the last refusal.
    refused_seq: Option<Seq>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fetch {
    Idle,
    Wanted { after_refusal: bool },
    Started,
}

impl Reporter {
    pub fn new(
        switch: SwitchId,
        ports: Vec<Name>,
        seq: Seq,
        install_within: Duration,
        claim: Op,
    ) -> Reporter {
        Reporter {
            switch,
            ports,
            install_within,
            claim,
            waiting: VecDeque::new(),
            waiting_ops: 0,
            actual: Tables::default(),
            time_us: None,
            ended_local: BTreeSet::new(),
            recorded: None,
            seq,
            under_way: BTreeMap::new(),
            acknowledged: BTreeSet::new(),
            unsent: VecDeque::new(),
            last_id: 0,
            behind_us: None,
            merged: 0,
            unseen_us: None,
            awaited: Vec::new(),
            is_shared: false,
            is_flagged: false,
            fetch: Fetch::Idle,
            refused_seq: None,
        }
    }

    /// From this time until the first observation, the switch may have had any tables.
    pub fn handle_unseen_since(&mut self, time_us: i64) {
        self.unseen_us = Some(time_us);
    }

    pub fn handle_observed(&mut self, time_us: i64, ops: Vec<Op>) {
        self.waiting.pop_back_if(|(_, ops)| ops.is_empty());
        self.waiting_ops += ops.len();
        self.waiting.push_back((time_us, ops));
        while self.waiting_ops > MOST_WAITING_OPS {
            self.take_waiting();
        }
    }

    /// Whether a change can be sent as it is, behind those that are under way.
    fn flows(&self) -> bool {
        self.recorded.is_some()
            && self.fetch == Fetch::Idle
            && !self.is_shared
            && self.behind_us.is_none()
            && self.under_way.len() < MOST_UNDER_WAY
    }

    fn take_waiting(&mut self) {
        let Some((time_us, ops)) = self.waiting.pop_front() else { return };
        self.waiting_ops -= ops.len();
        if ops.is_empty() && self.time_us.is_none() {
            return;
        }
        let time_us =
            *self.time_us.insert(self.time_us.map_or(time_us, |last| time_us.max(last + 1)));
        if ops.is_empty() {
            return;
        }
        for op in &ops {
            self.actual.apply(op);
            match op {
                Op::DeleteLocal { id } => _ = self.ended_local.insert(id.clone()),
                Op::SetLocal(local) => _ = self.ended_local.remove(&local.id),
                _ => {}
            }
        }
        self.awaited.retain(|(awaited, _)| !ops.iter().any(|op| op.written() == awaited.written()));
        if self.flows() {
            self.send(ops, false);
        } else {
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
            self.ended_local.retain(|id| !change.ops.contains(&Op::DeleteLocal { id: id.clone() }));
            self.seq = change.seq;
        }
    }

    pub fn handle_refused(&mut self, id: u64) {
        if self.under_way.contains_key(&id) {
            // Later reports may have been recorded all the same. The fetch will tell.
            self.behind_us = self.under_way.values().next().and_then(|change| change.time_us);
            self.merged += self.under_way.len();
            self.under_way.clear();
            self.acknowledged.clear();
            self.unsent.clear();
            self.fetch = Fetch::Wanted { after_refusal: true };
        }
    }

    pub fn handle_comparison_due(&mut self) {
        if self.fetch == Fetch::Idle && self.recorded.is_some() {
            self.fetch = Fetch::Wanted { after_refusal: false };
        }
    }

    /// The log has come to this `seq`, perhaps by another's change.
    pub fn handle_last_seq(&mut self, seq: Seq) {
        if seq > self.last_sent() {
            self.handle_comparison_due();
        }
    }

    pub fn is_under_way(&self, id: u64) -> bool {
        self.under_way.contains_key(&id)
    }

    /// Has the next report replace all that is recorded, and skip any that is held.
    pub fn handle_resync_needed(&mut self) {
        (self.seq, self.recorded) = (self.last_sent(), None);
        self.under_way.clear();
        self.acknowledged.clear();
        self.unsent.clear();
        self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
    }

    /// The `seq` after which to read the switch's recorded changes, and whether to pause first.
    pub fn poll_fetch(&mut self) -> Option<(Seq, bool)> {
        let Fetch::Wanted { after_refusal } = self.fetch else { return None };
        self.under_way.is_empty().then(|| {
            self.fetch = Fetch::Started;
            (self.seq, after_refusal && self.refused_seq.replace(self.seq) == Some(self.seq))
        })
    }

    /// `changes` is `None` if they can't all be had.
    pub fn handle_recorded_changes(
        &mut self,
        last_seq: Seq,
        changes: Option<Vec<Change>>,
        now: Instant,
    ) {
        (self.fetch, self.seq) = (Fetch::Idle, last_seq);
        let (Some(recorded), Some(changes)) = (&mut self.recorded, changes) else {
            self.recorded = None;
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
            return;
        };
        let mut foreign = Vec::new();
        for change in changes {
            let before = recorded.clone();
            change.ops.iter().for_each(|op| recorded.apply(op));
            // The agent's own reports are the timed ones.
            foreign.extend(
                change
                    .time_us
                    .is_none()
                    .then(|| before.ops_to_reach(recorded))
                    .into_iter()
                    .flatten(),
            );
        }
        self.is_shared |= !foreign.is_empty();
        self.awaited.extend(foreign.into_iter().map(|op| (op, now)));
        let unlike = recorded.ops_to_reach(&self.actual);
        self.awaited
            .retain(|(awaited, _)| unlike.iter().any(|op| op.written() == awaited.written()));
        for (op, _) in self.awaited.extract_if(.., |(_, since)| now - *since >= self.install_within)
        {
            tracing::error!(key = ?op.written(), "a recorded change never showed up on the switch");
            self.is_flagged = true;
        }
        if !unlike.is_empty() {
            self.behind_us.get_or_insert(self.time_us.unwrap_or_default());
        }
    }

    /// The next report, with the id under which its answers are to be handed in.
    pub fn poll_change(&mut self) -> Option<(u64, &Change)> {
        while self.unsent.is_empty() {
            let is_idle = self.under_way.is_empty() && self.fetch == Fetch::Idle;
            if let Some(since_us) = self.behind_us.take_if(|_| is_idle) {
                self.catch_up(since_us);
            } else if (is_idle || self.flows()) && !self.waiting.is_empty() {
                self.take_waiting();
            } else {
                break;
            }
        }
        // If a rival's claim has the `seq` of a report before it, a claim would depose the winner.
        let first = self.under_way.keys().next();
        let id = self.unsent.pop_front_if(|id| !self.under_way[id].resync || first == Some(id))?;
        Some((id, &self.under_way[&id]))
    }

    /// Every change up to this time has been sent, and the last has this `seq`.
    pub fn progress(&self) -> Option<(i64, Seq)> {
        let since_us = self.unseen_us.or(self.behind_us);
        let time_us = since_us.map(|since_us| since_us - 1).or(self.time_us)?;
        Some((time_us, self.last_sent()))
    }

    /// The rule stands for the whole time, so that no rewind judges others on tables that were gone.
    fn send_gap(&mut self, since_us: i64) {
        let [begin, end] = unchecked();
        let time_us = self.time_us.replace(since_us - 1);
        self.send(vec![begin], false);
        self.time_us = self.time_us.max(time_us);
        self.send(vec![end], false);
    }

    fn catch_up(&mut self, since_us: i64) {
        let has_merged = std::mem::take(&mut self.merged) > 1 && self.recorded.is_some();
        let unseen_us = self.unseen_us.take_if(|_| self.time_us.is_some());
        if let Some(since_us) = unseen_us.or(has_merged.then_some(since_us)) {
            self.send_gap(since_us);
        }
        let ended = self.ended_local.iter().map(|id| Op::DeleteLocal { id: id.clone() });
        let Some(recorded) = &self.recorded else {
            if self.time_us.is_none() {
                return;
            }
            // `clear` leaves port states alone, so those that were recorded as down are set too.
            let up = self.ports.iter().filter(|port| !self.actual.down.contains(*port));
            let up = up.map(|port| Op::SetPort { port: port.clone(), up: true });
            let awaited = self.awaited.iter().map(|(op, _)| op.clone());
            let ops = [Op::Clear].into_iter().chain(up).chain(self.actual.to_ops()).chain(awaited);
            let ops = ops.chain(ended).chain([self.claim.clone()]).collect();
            return self.send(ops, true);
        };
        let mut ops = recorded.ops_to_reach(&self.actual);
        ops.extend(Vec::from_iter(ended.filter(|op| !ops.contains(op))));
        ops.retain(|op| !self.awaited.iter().any(|(awaited, _)| awaited.written() == op.written()));
        if !ops.is_empty() {
            self.send(ops, false);
        }
    }

    fn send(&mut self, ops: Vec<Op>, resync: bool) {
        let is_gap = matches!(&ops[..], [op] if op.written() == unchecked()[1].written());
        let is_flagged = !is_gap && std::mem::take(&mut self.is_flagged);
        let meta = is_gap.then_some(UNCHECKED_META).or(is_flagged.then_some(NEVER_INSTALLED));
        let meta = meta.map(|it| Meta::parse(it).expect("it is JSON"));
        // A progress report has already covered the last time that was observed.
        self.time_us = self.time_us.map(|time_us| time_us + 1);
        let change = Change {
            resync,
            meta,
            time_us: self.time_us,
            expect: self.actual.link_expectations(&ops),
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

#[cfg(test)]
mod tests {
    use hopcheck_model::{Action, Family, Prefix, VrfId};

    use super::*;

    fn route(number: u32, is_there: bool) -> Vec<Op> {
        let (vrf, dst) = (VrfId(0), Prefix::host(Family::V4, u128::from(number) << 96));
        vec![if is_there {
            Op::SetRoute { vrf, dst, action: Action::Deliver }
        } else {
            Op::DeleteRoute { vrf, dst }
        }]
    }

    fn claim() -> Op {
        Op::DeleteUnmodelled { id: "this agent".into() }
    }

    /// Has everything recorded that there is to send.
    fn sent(reporter: &mut Reporter) -> Vec<Change> {
        let next = || {
            let (id, change) = reporter.poll_change().map(|(id, it)| (id, it.clone()))?;
            reporter.handle_recorded(id);
            Some(change)
        };
        std::iter::from_fn(next).collect()
    }

    /// One that has resynced, and is reading what was recorded.
    fn comparing() -> Reporter {
        let mut reporter = Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim());
        reporter.handle_observed(10, route(0, true));
        assert!(sent(&mut reporter)[0].resync);
        reporter.handle_comparison_due();
        assert!(reporter.poll_fetch().is_some());
        reporter
    }

    #[test]
    fn a_brief_fault_during_a_comparison_is_reported_at_its_own_time() {
        let mut reporter = comparing();
        reporter.handle_observed(100, route(0, false));
        reporter.handle_observed(200, route(0, true));
        assert!(sent(&mut reporter).is_empty() && reporter.progress().unwrap().0 < 100);
        reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
        let changes = sent(&mut reporter).into_iter().map(|it| (it.time_us.unwrap(), it.ops));
        assert_eq!(Vec::from_iter(changes), [(101, route(0, false)), (201, route(0, true))]);
    }

    #[test]
    fn a_resync_skips_a_report_that_is_held() {
        let mut reporter = comparing();
        reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
        reporter.handle_observed(100, route(1, true));
        assert_eq!(reporter.poll_change().map(|it| it.1.seq), Some(Seq(2)));
        reporter.handle_resync_needed();
        let resync = sent(&mut reporter).remove(0);
        assert!(resync.may_skip() && resync.seq == Seq(3));
        assert_eq!(resync.ops[1..], [route(0, true), route(1, true), vec![claim()]].concat());
    }

    #[test]
    fn changes_that_had_to_be_merged_are_called_unchecked() {
        let mut reporter = comparing();
        for number in 0..MOST_WAITING_OPS as u32 + 2 {
            reporter.handle_observed(100 + i64::from(number), route(number / 2, number % 2 == 1));
        }
        reporter.handle_recorded_changes(Seq(1), Some(Vec::new()), Instant::now());
        let changes = sent(&mut reporter);
        assert_eq!([&changes[0].ops[..], &changes[1].ops].concat(), unchecked());
        assert!(changes[0].meta.is_some() && changes[0].time_us == Some(100));
        assert_eq!(changes[1].time_us, Some(102));
        assert_eq!(changes.len(), 2 + MOST_WAITING_OPS);
    }

    #[test]
    fn the_time_that_no_agent_saw_is_unchecked_until_the_resync() {
        let mut reporter = Reporter::new(SwitchId(0), Vec::new(), Seq(7), Duration::ZERO, claim());
        reporter.handle_unseen_since(100);
        reporter.handle_observed(500, route(0, true));
        assert_eq!(reporter.progress(), Some((99, Seq(7))));
        let changes = sent(&mut reporter);
        assert_eq!([&changes[0].ops[..], &changes[1].ops].concat(), unchecked());
        let brief = changes.iter().map(|it| (it.seq.0, it.time_us.unwrap(), it.resync));
        assert_eq!(Vec::from_iter(brief), [(8, 100, false), (9, 501, false), (10, 502, true)]);
    }

    #[test]
    fn a_resync_that_is_refused_after_a_gap_is_sent_again() {
        let mut reporter = Reporter::new(SwitchId(0), Vec::new(), Seq(0), Duration::ZERO, claim());
        reporter.handle_unseen_since(100);
        reporter.handle_observed(500, route(0, true));
        let ids = Vec::from_iter(std::iter::from_fn(|| Some(reporter.poll_change()?.0)));
        assert_eq!(ids.len(), 2, "the claim waits for the reports before it");
        ids.iter().for_each(|&id| reporter.handle_recorded(id));
        let resync = reporter.poll_change().unwrap().0;
        reporter.handle_refused(resync);
        assert!(reporter.poll_fetch().is_some());
        reporter.handle_recorded_changes(Seq(3), Some(Vec::new()), Instant::now());
        assert!(sent(&mut reporter)[0].resync);
    }
}
