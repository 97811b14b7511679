//! Numbers the switch's changes, and keeps the service's tables equal to the switch's.
//!
//! A gating controller may record changes of the same switch, ahead of installing them. It takes
//! the next `seq`, so the agent's next report is either the very same change, or is refused. The
//! reporter then reads what was recorded. Whatever the switch shows confirms it, and what the switch
//! still lacks after a while is flagged and corrected. From then on it reads before it reports.
//!
//! A `seq` is never taken back, so that after a restore no progress report vouches for the backup's
//! tables, and the resync skips what was lost. No sockets and no clock.

mod answers;
mod readings;
mod sending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopcheck_model::{Change, Local, Name, Op, Seq, SwitchId, Tables};

pub use self::readings::Reading;
use self::readings::{Fetch, Why};
use crate::awaited::Awaited;
use crate::doubts::Doubt;
use crate::inheritance::Earlier;
use crate::listing::Listing;
use crate::names::{Names, View};

/// With this many reports unanswered, as in an outage, later ones wait.
const MOST_UNDER_WAY: usize = 4096;
/// With this many operations waiting, the oldest changes are merged into one.
const MOST_WAITING_OPS: usize = 100_000;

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
    /// The listings among those, each with how many changes had been observed by then.
    listings: VecDeque<(u64, Listing)>,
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
            listings: VecDeque::new(),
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

    /// The switch lists its filters so after these operations, which are to be handed in next.
    pub fn handle_listing(&mut self, listing: Listing, ops: &[Op]) {
        if listing != *self.listings.back().map_or(self.names.listing(), |it| &it.1) {
            self.listings.push_back((self.observed + u64::from(!ops.is_empty()), listing));
            self.take_listings();
        }
    }

    fn take_listings(&mut self) {
        while let Some((_, listing)) = self.listings.pop_front_if(|it| it.0 <= self.taken) {
            if self.names.handle_listing(listing, &self.ports) {
                self.handle_comparison_due();
            }
        }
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

    fn update_names(&mut self) {
        self.names.follow_links(&self.actual, &self.awaited.unfinished_routes(&self.actual));
        let id = |op: &Op| if let Op::SetFilter(it) = op { Some(it.id.clone()) } else { None };
        let awaited = self.awaited.ops().filter_map(id).collect();
        self.names.forget_replaced_values((&self.actual, &self.ports), &awaited);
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
        self.take_listings();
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
            self.is_shared |= self.names.shows_a_controller();
            self.update_names();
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

    fn last_sent(&self) -> Seq {
        self.under_way.values().next_back().map_or(self.seq, |change| change.seq)
    }
}

#[cfg(test)]
mod gated_tests;
#[cfg(test)]
mod tests;
