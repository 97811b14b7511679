//! What a node must learn from its peers, at every start, before it takes part in the log.
//!
//! Its disk may be empty or an old copy, and nothing on it can say so. It may therefore have
//! acknowledged entries, and cast votes, that it no longer knows of. So the node asks until it has
//! heard from another member of every quorum that it can have been in. Then:
//!
//! - It adopts the highest vote that it heard of, so it can't help a leader that it had deposed.
//! - The latest entry that it heard of from a voter is its **floor**. It votes for no candidate whose
//!   log ends before the floor, and doesn't campaign until its own log has reached it.
//!
//! A silent peer may be a leader or a candidate that still counts a forgotten promise, towards a
//! quorum that it has yet to complete. So if one is silent, the node first has the others store a
//! term that is too high for it, and takes the floor from what they hold after that.
//!
//! A peer answers from its disk even while it is itself rejoining, so all can restart at once. One
//! whose disk is of another [`History`] counts as one whose disk is lost. One that has a member at
//! another address counts as silent, since it may be in a quorum with another process of that name.
//!
//! Disks that are marked as rolled back and disks that aren't count as lost to each other, and so do
//! two that have [forked](crate::fork). So only a majority of one kind goes on, and the others wait
//! with their data untouched.
//!
//! If the cluster file names a history, the node takes part in no other. It gives up its own only
//! for a later one, so an out-of-date file erases nothing.

mod obstacle;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_net::HistoryId;

pub(crate) use obstacle::Obstacle;

use crate::addresses::Dispute;
use crate::chosen::has_begun;
use crate::history::Branch;
use crate::raft::{LogId, Members, NodeId, Vote};
use crate::wire::{LeastTerm, Report};
use crate::{Condition, History};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Wait(Obstacle),
    /// The disk's entries may contradict those of the history that the node is to join.
    StartOver,
    /// No node has any entry but the first: the cluster is new. With no history, begin one.
    Found(Option<History>, Promises),
    /// Have the peers store this term, and then ask again.
    RaiseTerm(LeastTerm),
    Join(History, Promises),
}

/// The most that the node can have promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Promises {
    pub vote: Option<Vote>,
    pub floor: Option<LogId>,
}

/// The members according to the most complete log of `history`, or of any if there is none, or else
/// to the cluster file.
pub(crate) fn latest_members(
    reports: &BTreeMap<NodeId, Report>,
    history: Option<History>,
    listed: &Members,
) -> Members {
    let known = reports.values().filter(|report| report.members.is_some());
    let known = known.filter(|report| history.is_none() || report.history == history);
    let latest = known.max_by_key(|report| (report.held(), report.last));
    latest.and_then(|report| report.members.as_ref()).unwrap_or(listed).clone()
}

/// What a node has heard since it started.
pub(crate) struct Heard {
    pub me: NodeId,
    /// Its own, and those of the peers that are within reach.
    pub reports: BTreeMap<NodeId, Report>,
    /// The members in its cluster file.
    pub listed: Members,
    /// Those that the operator gave up when its disk was [chosen](crate::chosen).
    pub given_up: BTreeSet<NodeId>,
    /// That of an earlier [`Step::RaiseTerm`].
    pub raised: Option<LeastTerm>,
}

impl Heard {
    pub fn next_step(mut self) -> Step {
        // This comes first: a peer that has given this node's name to another disputes its address.
        if let Some(old_file) = self.old_file() {
            return Step::Wait(old_file);
        }
        let mut disputes = self.disputes();
        self.reports.retain(|id, _| !disputes.contains_key(id));
        let step = match self.reports[&self.me].named {
            Some(named) => self.step_into(named),
            None => self.step_by_the_disks(),
        };
        match (step, disputes.pop_first()) {
            (Step::Wait(_), Some((_, dispute))) => Step::Wait(Obstacle::Disputed(dispute)),
            (step, _) => step,
        }
    }

    /// The last of this node's entries that the reports show its own leader to have committed.
    ///
    /// A node that stores an entry beside a vote for its leader has voted for no later one without
    /// it. So if a quorum does, every later leader has it, whether or not that one heard so.
    pub fn committed(&self) -> Option<LogId> {
        let (own, disputes) = (&self.reports[&self.me], self.disputes());
        let (last, members) = (own.last?, own.members.as_ref()?);
        let ours = |id| {
            let report = self.reports.get(&id).filter(|_| !disputes.contains_key(&id));
            report.filter(|it| it.branch() == own.branch() && !it.is_forked)
        };
        let stored = |id| {
            // A leader also reports entries that it has yet to sync.
            let report = ours(id).filter(|it| it.members == own.members && !it.leads(id))?;
            let has_voted = report.vote?.leader_id == last.leader_id
                && report.stored_term == last.leader_id.term;
            report.promised.filter(|it| has_voted && it.leader_id == last.leader_id)
        };
        let is_on_quorum = |entry: &LogId| members.is_quorum(|id| stored(id) >= Some(*entry));
        let counted = members.voter_ids().filter_map(stored).filter(is_on_quorum);
        let noted = members.voter_ids().filter_map(|id| ours(id)?.outline.committed);
        let latest = counted.chain(noted).filter(|it| it.leader_id == last.leader_id).max()?;
        Some(latest.min(last))
    }

    /// Whether a peer holds a later history, and has a cluster file that names it. What the older
    /// one went on to acknowledge would be lost as soon as that file was copied here. A drill's file
    /// isn't meant for the real log's nodes.
    fn old_file(&self) -> Option<Obstacle> {
        let own = &self.reports[&self.me];
        let known = own.named.max(own.held().map(History::id));
        self.reports.iter().find_map(|(id, report)| {
            let later = report.held().filter(|it| report.named == Some(it.id()))?;
            if later.is_drill() && own.held().is_some_and(|it| !it.is_drill()) {
                return None;
            }
            let members = report.members.as_ref().unwrap_or(&self.listed);
            let peer = members.nodes.get(id)?.name.clone();
            (report.named > known).then_some(Obstacle::OldFile { peer, later })
        })
    }

    /// By the peer that has a member at another address than this node does.
    pub fn disputes(&self) -> BTreeMap<NodeId, Dispute> {
        let own = &self.reports[&self.me];
        let members = latest_members(&self.reports, own.held(), &self.listed);
        let dispute = |(id, report): (&NodeId, &Report)| {
            let peer = members.nodes.get(id).or(self.listed.nodes.get(id))?;
            Some((*id, own.addresses.dispute(&peer.name, &report.addresses, &members)?))
        };
        self.reports.iter().filter_map(dispute).collect()
    }

    /// With a cluster file that names a history.
    fn step_into(&self, named: HistoryId) -> Step {
        let holders = self.reports.values().filter(|it| it.held().map(History::id) == Some(named));
        // One that is still copying what the history began from knows none of its members.
        let holder = holders.min_by_key(|it| it.members.is_none());
        // A node that the history leaves out has no use for an empty disk.
        let is_member = |of: &Report| of.members.iter().any(|it| it.nodes.contains_key(&self.me));
        match (self.reports[&self.me].held(), holder) {
            (Some(held), _) if held.id() == named => self.join(held),
            (Some(held), _) if held.id() > named => Step::Wait(Obstacle::LaterDisk { named, held }),
            (Some(_), Some(holder)) if is_member(holder) => Step::StartOver,
            (Some(_), Some(_)) => Step::Wait(Obstacle::GivenUp),
            (None, Some(&Report { history: Some(it), .. })) => self.begin_with(self.join(it)),
            _ => Step::Wait(Obstacle::NoHolder(named)),
        }
    }

    /// With a cluster file that names none.
    fn step_by_the_disks(&self) -> Step {
        if let Some(held) = self.reports[&self.me].held() {
            return self.join(held);
        }
        // At most one of these is whole on enough disks to be joined.
        let held: BTreeSet<_> = self.reports.values().filter_map(Report::held).collect();
        let steps = held.into_iter().map(|it| self.join(it));
        let best = steps.max_by_key(|step| !matches!(step, Step::Wait(_)));
        self.begin_with(best.unwrap_or_else(|| self.found()))
    }

    /// The step of a disk that holds no history. Damage may have left it entries of an unknown one.
    fn begin_with(&self, step: Step) -> Step {
        match step {
            Step::Join(..) if self.reports[&self.me].has_entries() => Step::StartOver,
            step => step,
        }
    }

    fn is_silent(&self, id: NodeId) -> bool {
        !self.reports.contains_key(&id)
    }

    fn found(&self) -> Step {
        let members = latest_members(&self.reports, None, &self.listed);
        // Every other disk may have been lost, and a silent one have all that is left.
        if members.voter_ids().any(|id| self.is_silent(id)) {
            return Step::Wait(Obstacle::Silent(members.names(|id| self.is_silent(id))));
        }
        // A disk that is not whole was about to copy a history that had begun without it.
        let founders = members.voter_ids().map(|id| &self.reports[&id]);
        let begun =
            founders.filter(|it| it.condition == Condition::Whole).find_map(|it| it.history);
        if self.reports.values().any(|it| it.condition == Condition::Damaged || it.has_entries()) {
            let lost = Step::Wait(Obstacle::Lost(members.names(|id| !self.is_silent(id))));
            return begun.map_or(lost, |history| self.join(history));
        }
        let first = members.voter_ids().min();
        if begun.is_none() && first != Some(self.me) {
            return Step::Wait(Obstacle::Founder(members.names(|id| Some(id) == first)));
        }
        let ours = self.reports.values().filter(|it| begun.is_some() && it.history == begun);
        let floor = ours.clone().map(|report| report.promised).max().flatten();
        Step::Found(begun, Promises { vote: highest_vote(ours), floor })
    }

    fn join(&self, history: History) -> Step {
        let is_rolled_back = self.reports[&self.me].is_rolled_back();
        let mut on_branch = self.reports.clone();
        on_branch.retain(|_, it| {
            !it.is_forked && it.branch() == Some(Branch { history, is_rolled_back })
        });
        let informed = if on_branch.is_empty() { &self.reports } else { &on_branch };
        let members = latest_members(informed, Some(history), &self.listed);
        let ours = |id| on_branch.get(&id);
        let all_ours = || self.reports.keys().filter_map(|id| ours(*id));
        let vote = highest_vote(all_ours());
        // What only a learner has was never committed, and no one who has it can be elected.
        let floor_of = |counts: &dyn Fn(&Report) -> bool| {
            let counted = members.voter_ids().filter_map(ours).filter(|report| counts(report));
            counted.map(|report| report.promised).max().flatten()
        };
        let floor = floor_of(&|_| true);
        let join = Step::Join(history, Promises { vote, floor });

        let holders = self.holders(&members);
        let is_divided = holders.keys().any(|held| *held != history);
        // Once the operator has named a history, a disk of any other is as good as empty.
        let is_contested = is_divided && self.reports[&self.me].named.is_none();
        let is_silent = |id| self.is_silent(id);
        let has_silent = members.voter_ids().any(is_silent);
        let is_alone = members.voter_ids().all(|id| id == self.me);

        // The disk may be from before the log grew, or of a smaller copy, as the cluster file shows.
        let is_foreign =
            |id| self.reports.get(&id).and_then(Report::held).is_some_and(|it| it != history);
        if is_contested && self.listed.any_majority(|id| is_silent(id) || is_foreign(id)) {
            return Step::Wait(Obstacle::Divided(holders));
        }
        let unheard = self.listed.names(is_silent);
        if is_alone
            && !unheard.is_empty()
            && self.listed.any_majority(|id| id == self.me || is_silent(id))
        {
            return Step::Wait(Obstacle::MayHaveGrown(unheard));
        }

        // A chosen disk stands for those that are empty, and at first for those that are given up.
        // Only it knows which those are, so its peers go by whether it has joined.
        let chosen = on_branch.iter().find(|(_, it)| it.condition == Condition::Chosen);
        let is_chosen = chosen.is_some() && !is_contested;
        let is_new =
            all_ours().all(|it| it.condition != Condition::Whole && !has_begun(it.last, history));
        if let Some((id, report)) = chosen.filter(|_| is_chosen && is_new) {
            let is_kept = |id| !self.given_up.contains(&id);
            let has_heard_enough = match *id == self.me {
                true => {
                    members.is_quorum(is_kept)
                        && members.voter_ids().all(|id| !(is_kept(id) && is_silent(id)))
                }
                false => report.caught_up && members.is_quorum(|id| !is_silent(id)),
            };
            return match has_silent && !has_heard_enough {
                true => Step::Wait(Obstacle::NotBegun(members.names(is_silent))),
                false => join,
            };
        }
        let is_whole = |it: &Report| !matches!(it.condition, Condition::Blank | Condition::Damaged);
        let is_unknown = |id| !ours(id).is_some_and(is_whole);
        let is_unheard = !is_alone && members.any_majority(|id| id == self.me || is_silent(id));
        // The quorum that began its log had stored the history, and only a whole disk campaigns.
        // Without those traces, peers that had copied it may have gone on, and since been lost.
        let has_trace = |id| ours(id).is_some_and(|it| it.condition != Condition::Damaged);
        let has_campaigned =
            |id| all_ours().any(|it| it.vote.is_some_and(|vote| vote.leader_id.node_id == id));
        let is_copying = members.is_quorum(has_trace)
            && !members.voter_ids().any(|id| is_unknown(id) && has_campaigned(id));
        let is_vouched_for = is_chosen && is_copying && !has_silent;
        if is_unheard || members.any_majority(is_unknown) && !is_vouched_for {
            let marked =
                members.names(|id| self.reports.get(&id).is_some_and(Report::is_rolled_back));
            let marks_differ =
                self.reports.values().any(|it| it.is_rolled_back() != is_rolled_back);
            let forked = members.names(|id| self.reports.get(&id).is_some_and(|it| it.is_forked));
            return Step::Wait(match (is_divided, has_silent) {
                (false, _) if marks_differ => Obstacle::RolledBack(marked),
                (false, _) if !forked.is_empty() => Obstacle::Forked(forked),
                (true, _) => Obstacle::Divided(holders),
                (false, true) => Obstacle::Silent(members.names(is_silent)),
                (false, false) => Obstacle::Lost(members.names(is_unknown)),
            });
        }

        // A leader that is being removed is no voter, and may not have been asked.
        let is_outsider = |vote: Vote| {
            vote.committed && members.voter_ids().all(|id| id != vote.leader_id.node_id)
        };
        let has_outsider = all_ours().filter_map(|it| it.vote).any(is_outsider);
        // A node that can't write can't be elected, so a floor that only it has reached stops the
        // log. If there are enough others, it is done without, like a silent one.
        let can_write = |report: &Report| !report.has_disk_trouble;
        // Whether these peers are a quorum, together with this disk or with those that are lost.
        let may_be_all_holders = |is_left_out: &dyn Fn(NodeId) -> bool| {
            members.any_majority(|id| id == self.me || is_left_out(id))
                || members.any_majority(|id| is_unknown(id) || id != self.me && is_left_out(id))
        };
        let can_do_without_full = floor_of(&can_write) < floor
            && !may_be_all_holders(&|id| !ours(id).is_some_and(can_write));
        if is_alone || !(has_silent || has_outsider || can_do_without_full) {
            return join;
        }
        let Some(least) = self.raised.filter(|it| it.history == history) else {
            // No candidate is more than one term ahead of those that granted its pre-vote.
            let term = vote.map_or(0, |vote| vote.leader_id.term) + 2;
            return Step::RaiseTerm(LeastTerm { history, term });
        };
        let is_behind = |id| ours(id).is_none_or(|report| report.stored_term < least.term);
        if may_be_all_holders(&is_behind) {
            return Step::Wait(Obstacle::OldTerm(
                members.names(|id| id != self.me && is_behind(id)),
            ));
        }
        Step::Join(history, Promises { vote, floor: floor_of(&|it| it.stored_term >= least.term) })
    }

    /// The names of the members and listed nodes that hold each history.
    fn holders(&self, members: &Members) -> BTreeMap<History, Vec<String>> {
        let known: BTreeMap<_, _> = self.listed.nodes.iter().chain(&members.nodes).collect();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (id, member) in known {
            if let Some(held) = self.reports.get(id).and_then(Report::held) {
                holders.entry(held).or_default().push(member.name.clone());
            }
        }
        holders.values_mut().for_each(|names| names.sort());
        holders
    }
}

fn highest_vote<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<Vote> {
    let highest = reports.filter_map(|report| report.vote).max_by_key(|vote| vote.leader_id);
    highest.map(|vote| Vote { committed: false, ..vote })
}
