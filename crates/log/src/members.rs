//! Changing which nodes make up the log, while it runs.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::select;
use hopcheck_net::Node;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use crate::raft::{Member, Members, NodeId, Raft};
use crate::replica::Replica;
use crate::wire::{Declined, Reply};

/// How long a new node may stay out of reach before the change is given up.
const ABSENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

/// One change of members is under way at a time, and it is the latest.
#[derive(Default)]
pub(crate) struct Turns {
    asked: Notify,
    turn: Mutex<()>,
}

/// New nodes first follow without a vote, and the voters change only once all of them have caught
/// up, so the log is never less available than before. Asking again finishes an interrupted change.
///
/// Until the voters begin to change, it is called off by a later request, or once `abandoned` ends.
pub(crate) async fn set_members(
    replica: &Replica,
    raft: &Raft,
    wanted: Members,
    abandoned: impl Future<Output = ()>,
) -> Reply<()> {
    let mut office = replica.office.subscribe();
    if office.borrow_and_update().is_none() {
        return Err(Declined::NotLeading);
    }
    let current = || Members::from(raft.metrics().borrow_watched().membership_config.membership());
    let Turns { asked, turn } = &replica.changing_members;
    asked.notify_waiters();
    let (overtaken, abandoned) = (pin!(asked.notified()), pin!(abandoned));
    let changing = async {
        let _turn = turn.lock().await;
        let before = current();
        refuse_a_log_of_their_own(replica, raft, &wanted)?;
        for (id, member) in &wanted.nodes {
            // Two processes of one name would each count on what the other has acknowledged.
            let is_in_use = before.voter_ids().any(|voter| voter == *id)
                || replica.recent_report(*id).is_some();
            if let Some(logged) =
                before.nodes.get(id).filter(|logged| is_in_use && *logged != member)
                && let Node { name, address, .. } = replica.node_of(logged)
                && address != member.address
            {
                return Err(Declined::Failed(format!(
                    "`{name}` is at {address}, but the cluster file has it at {}. Use the current \
                     file, and give a node at a new address a new name",
                    member.address
                )));
            }
        }
        if wanted.nodes.iter().any(|(id, member)| before.nodes.get(id) != Some(member)) {
            // Replication begins at once, and mustn't go to the file's address for a name used again.
            let new = wanted.nodes.iter().filter(|(id, _)| !before.nodes.contains_key(id));
            let addresses = new.map(|(_, member)| (member.name.clone(), member.address.clone()));
            replica.newly_logged.lock().extend(addresses);
            change(replica, raft, ChangeMembers::SetNodes(wanted.nodes.clone())).await?;
        }
        let waiting = async {
            for (id, member) in &wanted.nodes {
                if !before.voters.iter().any(|voters| voters.contains(id)) {
                    await_caught_up(replica, raft, *id, member).await?;
                }
            }
            await_healthy_majority(replica, &wanted).await
        };
        tokio::select! {
            biased;
            _ = select(overtaken, abandoned) => {
                return Err(Declined::failed("a later `log members` has taken this one's place"));
            }
            waited = waiting => waited?,
        }
        let voters: BTreeSet<_> = wanted.nodes.keys().copied().collect();
        let unwanted = |members: Members| &members.nodes.into_keys().collect() - &voters;
        let learners = &unwanted(before.clone()) - &before.voters.into_iter().flatten().collect();
        if !learners.is_empty() {
            change(replica, raft, ChangeMembers::RemoveNodes(learners)).await?;
        }
        change(replica, raft, ChangeMembers::ReplaceAllVoters(voters.clone())).await
    };
    tokio::select! {
        biased;
        changed = changing => changed,
        _ = office.changed() => Err(Declined::NotLeading),
    }
}

/// New nodes that are listed with none of the old ones found a second log, and are all its members.
fn refuse_a_log_of_their_own(replica: &Replica, raft: &Raft, wanted: &Members) -> Reply<()> {
    let stored = raft.metrics().borrow_watched().membership_config.clone();
    let are_founders = stored.log_id().is_none_or(|id| id.index == 0)
        && Members::from(stored.membership()).voters == wanted.voters;
    if are_founders && !replica.is_in_use.load(Ordering::Relaxed) {
        return Err(Declined::failed(
            "nothing was changed: these nodes have founded a log of their own, which has \
             no base. If they are to replace others, stop them, empty their folders, and replace \
             one node at a time. To replace a sole node, first add the new one beside it, and \
             then remove the old one",
        ));
    }
    Ok(())
}

fn absent(Member { name, address }: &Member) -> Declined {
    Declined::Failed(format!("`{name}` doesn't answer at {address}; start it and try again"))
}

/// With fewer, the change could be neither finished nor undone.
async fn await_healthy_majority(replica: &Replica, wanted: &Members) -> Reply<()> {
    let is_healthy = |id| replica.recent_report(id).is_some_and(|it| it.can_vote());
    let began_at = Instant::now();
    while !wanted.any_majority(is_healthy) {
        if began_at.elapsed() > ABSENCE {
            return Err(Declined::Failed(format!(
                "the voters weren't changed, because the log would stop: of those in the cluster \
                 file, {} are down, behind or unable to write. Check that the file is the current one",
                wanted.names(|id| !is_healthy(id)).join(" and ")
            )));
        }
        sleep(POLL).await;
    }
    Ok(())
}

async fn change(replica: &Replica, raft: &Raft, edit: ChangeMembers<NodeId, Member>) -> Reply<()> {
    let _tail = replica.tail.lock().await;
    match raft.change_membership(edit, false).await {
        Ok(_) => Ok(()),
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Err(Declined::NotLeading),
        Err(error) => Err(Declined::failed(error)),
    }
}

async fn await_caught_up(replica: &Replica, raft: &Raft, id: NodeId, member: &Member) -> Reply<()> {
    let goal = raft.metrics().borrow_watched().last_applied;
    let mut heard_at = Instant::now();
    loop {
        match replica.recent_report(id) {
            Some(report) if report.caught_up && report.last >= goal => return Ok(()),
            Some(report) if report.held().is_some_and(|it| Some(it) != replica.history()) => {
                return Err(Declined::Failed(format!(
                    "`{}` holds another log; stop it, move its `data_dir` away, and start it again",
                    member.name
                )));
            }
            Some(_) => heard_at = Instant::now(),
            None if heard_at.elapsed() > ABSENCE => return Err(absent(member)),
            None => {}
        }
        sleep(POLL).await;
    }
}
