//! Which log a disk belongs to, and when it gives that up for another.
//!
//! Two foundings, or two restores, give the same ids to different entries, and Raft would take one
//! for the other. So a node acknowledges and votes within one [`History`] only, and no message of
//! another reaches its Raft. Only an operator's restore or recovery makes it leave one.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::Condition;
use crate::raft::{Members, NodeId, generation};
use crate::wire::Report;

/// All the entries that descend from one founding, restore or recovery. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// 0 for a founding. It is also the high half of each term.
    pub generation: u64,
    /// By the clock of the node that began it. No node begins two in one microsecond.
    pub began_us: u64,
    /// Whether it began from a node's disk, whose last entries may never have been committed.
    pub is_recovery: bool,
    /// The node that began it.
    pub(crate) author: NodeId,
}

impl History {
    /// That of a disk from a release which stored none. It matches only others of its kind.
    pub(crate) fn unnamed(generation: u64) -> Self {
        Self { generation, began_us: generation * 1_000_000, is_recovery: false, author: 0 }
    }

    /// Whether node `me` is to give this up, because an operator has since restored or recovered
    /// the cluster that it is in. A restore for other addresses is a copy, such as a drill. One
    /// that is older than a change in this history was decided without knowing of that change.
    pub(crate) fn is_replaced(
        self,
        me: NodeId,
        reports: &BTreeMap<NodeId, Report>,
        listed: &Members,
    ) -> bool {
        let lists_me = |members: &Members| members.nodes.get(&me) == listed.nodes.get(&me);
        let is_unused = reports
            .values()
            .any(|it| it.history == Some(self) && it.condition == Condition::Chosen);
        // A later change may be on silent disks, and on those whose place the other history has
        // taken. A recovery has asked those, or given them up by name. A restore in place is the
        // operator's order to give them up, and one that a majority holds has won already.
        let may_have_changed = |other: History| {
            let holder = |id| reports.get(&id).filter(|it| it.held() == Some(other));
            let is_silent = |id| !reports.contains_key(&id);
            let is_ordered = holder(other.author)
                .is_some_and(|it| it.is_restored_in_place && it.condition == Condition::Chosen);
            let has_won = listed.any_majority(|id| holder(id).is_some());
            !(other.is_recovery || is_ordered || is_unused || has_won)
                && listed.any_majority(|id| holder(id).is_some() || is_silent(id))
        };
        self.successors(reports)
            .any(|(_, other, members)| !may_have_changed(other) && lists_me(members))
    }

    /// A listed peer whose log has since been restored or recovered at its own address, without `me`
    /// or with another process of that name.
    pub(crate) fn given_up_by(
        self,
        me: NodeId,
        reports: &BTreeMap<NodeId, Report>,
        listed: &Members,
    ) -> Option<NodeId> {
        let found = self.successors(reports).find(|(peer, _, members)| {
            let is_in_place =
                listed.nodes.get(peer).is_some_and(|it| members.nodes.get(peer) == Some(it));
            // The addresses in a log may be those of proxies, so the peer must say so too.
            let is_namesake = |it| {
                Some(it) != listed.nodes.get(&me)
                    && reports[&me].addresses.differ_on(me, &reports[peer].addresses)
            };
            is_in_place && members.nodes.get(&me).is_none_or(is_namesake)
        });
        found.map(|it| it.0)
    }

    /// The nodes that hold a restore or a recovery from after this history's last change.
    fn successors(
        self,
        reports: &BTreeMap<NodeId, Report>,
    ) -> impl Iterator<Item = (NodeId, History, &Members)> {
        let holders = reports.values().filter(|report| report.history == Some(self));
        let in_use_us = holders.map(|report| report.changed_at_us).fold(self.began_us, u64::max);
        reports.iter().filter_map(move |(id, report)| {
            let other = report.held()?;
            let is_later = other.generation >= self.generation.max(1) && other.began_us > in_use_us;
            // A restore writes its vote last, so one that was cut short has none.
            let is_complete = other.generation == generation(report.vote);
            (is_later && is_complete).then_some((*id, other, report.members.as_ref()?))
        })
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at =
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(self.began_us));
        match self {
            Self { began_us: 0, .. } => write!(f, "the log founded by an earlier release"),
            Self { generation: 0, .. } => write!(f, "the log founded at {at}"),
            Self { is_recovery: true, .. } => write!(f, "the log recovered at {at}"),
            _ => write!(f, "the log restored at {at}"),
        }
    }
}
