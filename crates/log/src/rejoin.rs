//! What a node must learn from its peers, at every start, before it takes part in the log.
//!
//! Its disk may be empty or an old copy, and nothing on it can say so. It may therefore have
//! acknowledged entries, and cast votes, that it no longer knows of. But each promise that counted
//! was made in a quorum. So the node asks until it has heard from another member of every quorum
//! that it can have been in. Then:
//!
//! - It adopts the highest vote that it heard of, so it can't help a leader that it had deposed.
//! - The latest entry that it heard of from a voter is its **floor**. It votes for no candidate whose
//!   log ends before the floor, and doesn't campaign until its own log has reached it.
//!
//! A peer answers from its disk even while it is itself rejoining, so all can restart at once.

use std::collections::BTreeMap;
use std::fmt;

use crate::Condition;
use crate::raft::{LogId, Members, NodeId, Vote, generation};
use crate::wire::Report;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Wait(Obstacle),
    /// An operator has recovered the log without this node, whose entries may contradict it.
    StartOver,
    /// No node has any entry but the first: the cluster is new.
    Found {
        vote: Option<Vote>,
        floor: Option<LogId>,
    },
    Join {
        vote: Option<Vote>,
        floor: Option<LogId>,
    },
}

/// Why a node can't rejoin yet, with the nodes concerned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    Silent(Vec<String>),
    /// These are a quorum, so they may have acknowledged entries that no disk has any more.
    Lost(Vec<String>),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Obstacle::Silent(names) => write!(
                f,
                "no answer yet from {}, which may hold entries that this disk lacks; if a node is \
                 gone for good, see `hopcheck log recover --help`",
                names.join(" and ")
            ),
            Obstacle::Lost(names) => write!(
                f,
                "the data of {} is empty or damaged, so acknowledged changes may be lost; to go on \
                 with what is left, see `hopcheck log recover --help`",
                names.join(" and ")
            ),
        }
    }
}

/// The members according to the most complete log, or else to the cluster file.
pub(crate) fn latest_members(reports: &BTreeMap<NodeId, Report>, listed: &Members) -> Members {
    let known = reports.values().filter(|report| report.members.is_some());
    let latest = known.max_by_key(|report| (generation(report.vote), report.last));
    latest.and_then(|report| report.members.as_ref()).unwrap_or(listed).clone()
}

/// `reports` has the node's own, and those that peers have made since it started.
pub(crate) fn next_step(me: NodeId, reports: &BTreeMap<NodeId, Report>, listed: &Members) -> Step {
    let latest = reports.values().map(|report| generation(report.vote)).max().unwrap_or(0);
    let own = &reports[&me];
    if generation(own.vote) < latest && (own.vote.is_some() || own.last.is_some()) {
        return Step::StartOver;
    }
    // A peer of an older generation is about to start over, and counts as empty already.
    let blank = Report::default();
    let report_of =
        |id| reports.get(&id).map(|r| if generation(r.vote) < latest { &blank } else { r });
    let heard = || reports.keys().filter_map(|id| report_of(*id));

    let highest = heard().filter_map(|report| report.vote).max_by_key(|vote| vote.leader_id);
    let vote = highest.map(|vote| Vote { committed: false, ..vote });
    let floor = heard().map(|report| report.last).max().flatten();
    if heard().any(|report| report.condition == Condition::Chosen) {
        return Step::Join { vote, floor };
    }

    let members = latest_members(reports, listed);
    let names = |test: &dyn Fn(NodeId) -> bool| {
        let concerned = members.nodes.iter().filter(|(id, _)| test(**id));
        let mut names: Vec<_> = concerned.map(|(_, member)| member.name.clone()).collect();
        names.sort();
        names
    };
    let is_silent = |id| report_of(id).is_none();
    let is_alone = members.voters.iter().flatten().all(|id| *id == me);
    let unheard_quorum = members.any_majority(|id| id == me || is_silent(id));
    if unheard_quorum && !is_alone {
        return Step::Wait(Obstacle::Silent(names(&is_silent)));
    }
    let is_new = |report: &Report| {
        report.condition != Condition::Damaged && report.last.is_none_or(|last| last.index == 0)
    };
    if heard().all(is_new) {
        // Every other disk may have been lost, and the silent one have all that is left.
        if members.voters.iter().flatten().any(|id| is_silent(*id)) {
            return Step::Wait(Obstacle::Silent(names(&is_silent)));
        }
        return Step::Found { vote, floor };
    }
    let is_lost = |id| report_of(id).is_some_and(|report| report.condition != Condition::Whole);
    if members.any_majority(is_lost) {
        return Step::Wait(Obstacle::Lost(names(&is_lost)));
    }
    // What only a learner has was never committed, and no one who has it can be elected.
    let voters = members.voters.iter().flatten().filter_map(|id| report_of(*id));
    Step::Join { vote, floor: voters.map(|report| report.last).max().flatten() }
}

#[cfg(test)]
mod tests {
    use openraft::alias::LeaderIdOf;

    use super::*;
    use crate::raft::{GENERATION_SHIFT, Member, Types};

    fn members(ids: &[NodeId]) -> Members {
        let member = |id: &NodeId| (*id, Member { name: format!("n{id}"), address: String::new() });
        Members {
            voters: vec![ids.iter().copied().collect()],
            nodes: ids.iter().map(member).collect(),
        }
    }

    fn id(term: u64, index: u64) -> Option<LogId> {
        Some(LogId::new(LeaderIdOf::<Types> { term, node_id: 1 }, index))
    }

    fn whole(term: u64, index: u64) -> Report {
        Report {
            vote: Some(Vote::new_committed(term, 1)),
            last: id(term, index),
            members: Some(members(&[1, 2, 3])),
            condition: Condition::Whole,
            ..Report::default()
        }
    }

    fn step(me: NodeId, reports: &[(NodeId, Report)]) -> Step {
        next_step(me, &reports.iter().cloned().collect(), &members(&[1, 2, 3]))
    }

    fn join(term: u64, index: u64) -> Step {
        Step::Join { vote: Some(Vote::new(term, 1)), floor: id(term, index) }
    }

    fn names(names: &[&str]) -> Vec<String> {
        names.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_lagging_peer_is_not_enough() {
        let silent = Step::Wait(Obstacle::Silent(names(&["n1"])));
        assert_eq!(step(2, &[(2, whole(1, 5)), (3, whole(1, 5))]), silent);
        assert_eq!(step(2, &[(1, whole(4, 55)), (2, whole(1, 5)), (3, whole(1, 5))]), join(4, 55));
    }

    #[test]
    fn three_empty_disks_are_a_new_cluster_but_two_are_a_loss() {
        let empty = |id| (id, Report::default());
        assert_eq!(
            step(2, &[empty(1), empty(2), empty(3)]),
            Step::Found { vote: None, floor: None }
        );
        let lost = Step::Wait(Obstacle::Lost(names(&["n2", "n3"])));
        assert_eq!(step(2, &[(1, whole(1, 5)), empty(2), empty(3)]), lost);
        assert_eq!(step(2, &[(1, whole(1, 5)), empty(2), (3, whole(1, 4))]), join(1, 5));
    }

    #[test]
    fn of_five_nodes_one_may_be_silent_except_at_the_founding() {
        let five = members(&[1, 2, 3, 4, 5]);
        let step = |report: Report, heard| {
            next_step(1, &(1..=heard).map(|id| (id, report.clone())).collect(), &five)
        };
        let silent = |list| Step::Wait(Obstacle::Silent(names(list)));
        let member = Report { members: Some(five.clone()), ..whole(1, 5) };
        assert_eq!(step(member.clone(), 4), join(1, 5));
        assert_eq!(step(member, 3), silent(&["n4", "n5"]));
        assert_eq!(step(Report::default(), 4), silent(&["n5"]));
        assert_eq!(step(Report::default(), 5), Step::Found { vote: None, floor: None });
    }

    #[test]
    fn three_damaged_disks_are_not_a_new_cluster() {
        let damaged = |id| (id, Report { condition: Condition::Damaged, ..Report::default() });
        let lost = Step::Wait(Obstacle::Lost(names(&["n1", "n2", "n3"])));
        assert_eq!(step(1, &[damaged(1), damaged(2), damaged(3)]), lost);
    }

    #[test]
    fn members_that_the_disk_has_not_heard_of_are_asked_too() {
        let moved = Report { members: Some(members(&[2, 3, 4])), ..whole(2, 9) };
        let reports = [(1, whole(1, 5)), (2, whole(1, 5)), (3, moved)];
        assert_eq!(step(2, &reports), Step::Wait(Obstacle::Silent(names(&["n4"]))));
    }

    #[test]
    fn an_entry_that_only_a_learner_has_is_not_waited_for() {
        let joining = Members { nodes: members(&[1, 2, 3, 4]).nodes, ..members(&[1, 2, 3]) };
        let mut reports = [1, 2, 3, 4].map(|id| (id, whole(1, 5)));
        reports[3].1 = Report { members: Some(joining), ..whole(1, 6) };
        assert_eq!(step(2, &reports), join(1, 5));
        reports[3].1.members = Some(members(&[1, 2, 3, 4]));
        assert_eq!(step(2, &reports), join(1, 6));
    }

    #[test]
    fn a_chosen_node_overrides_longer_logs_and_silence() {
        let term = 7 << GENERATION_SHIFT;
        let chosen = (1, Report { condition: Condition::Chosen, ..whole(term, 5) });
        assert_eq!(step(1, &[chosen.clone(), (2, whole(3, 50))]), join(term, 5));
        assert_eq!(step(2, &[chosen.clone(), (2, whole(3, 50))]), Step::StartOver);
        assert_eq!(step(2, &[chosen, (2, Report::default())]), join(term, 5));
    }
}
