//! The answering side of the log's links.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use hopcheck_net::{Link, LinkError};
use openraft::ReadPolicy;
use openraft::raft::SnapshotResponse;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::applier::Handed;
use crate::host::{Lane, is_disk_full};
use crate::members::set_members;
use crate::raft::{Raft, Types, Vote, node_id};
use crate::replica::Replica;
use crate::snapshot::{Manifest, Snapshot};
use crate::store::{Record, Tenure};
use crate::votes::{pre_vote, refusal, store_term};
use crate::wire::{Append, Appended, Declined, RaftRequest, Reply, Report, Request};
use crate::{History, tail, transfer};

/// How long a report waits for a term to be stored. A full disk must not silence the node.
const RAISING: Duration = Duration::from_millis(100);

/// Answers the requests on one link. Raft is there only once the node has rejoined.
pub(crate) async fn serve(
    replica: Arc<Replica>,
    started: watch::Receiver<Option<Raft>>,
    mut link: Link,
) -> Result<(), LinkError> {
    link.move_here()?;
    loop {
        let request = link.receiver.recv().await?;
        let raft = started.borrow().clone();
        match (request, raft) {
            (Request::Report(theirs, least_term), _) => {
                if let Some(least) = least_term {
                    _ = timeout(RAISING, store_term(&replica, &started, least)).await;
                }
                let is_go_between = !replica.is_reached() && replica.hears_a_reached_peer();
                link.sender.feed(&Reply::Ok((replica.report_to(&theirs), is_go_between)));
            }
            (Request::Status, _) => link.sender.feed(&Reply::Ok(&*replica.shared.status.lock())),
            (Request::Entries(history, after), _) => {
                link.sender.feed(&tail::entries_after(&replica, history, after));
            }
            (_, None) => link.sender.feed(&Reply::<()>::Err(Declined::Rejoining)),
            (Request::Raft(branch, ..), _) if Some(branch) != replica.branch() => {
                link.sender.feed(&Reply::<()>::Err(Declined::OtherHistory));
            }
            (Request::Raft(_, theirs, _), _)
                if replica.may_have_forked_from(node_id(&link.peer), &theirs.outline) =>
            {
                link.sender.feed(&Reply::<()>::Err(Declined::Forked));
            }
            (Request::Raft(_, theirs, _), _)
                if replica.dispute(&link.peer, &theirs.addresses).is_some() =>
            {
                link.sender.feed(&Reply::<()>::Err(Declined::OtherAddresses));
            }
            (Request::Raft(branch, _, RaftRequest::Append(first)), Some(raft)) => {
                return append_all(&replica, &raft, branch.history, first, link).await;
            }
            (Request::Raft(_, _, RaftRequest::Vote(request)), Some(raft)) => {
                let reply = match refusal(&replica, &request) {
                    Some(refusal) => Ok(refusal),
                    None => raft.vote(request).await.map_err(Declined::failed),
                };
                link.sender.feed(&reply);
            }
            (Request::Raft(_, _, RaftRequest::PreVote(request)), Some(raft)) => {
                link.sender.feed(&pre_vote(&replica, &raft, request).await);
            }
            (Request::Raft(_, _, RaftRequest::HandOver(request)), Some(raft)) => {
                // The node named would campaign at once, which only one that has caught up may do.
                let reply = match *request.to_node_id() != replica.id || replica.is_caught_up() {
                    true => raft.handle_transfer_leader(request).await.map_err(Declined::failed),
                    false => Err(Declined::Rejoining),
                };
                link.sender.feed(&reply);
            }
            (Request::Raft(_, _, RaftRequest::Snapshot(vote, manifest, tenures)), Some(raft)) => {
                link.sender.send(&Reply::Ok(())).await?;
                let reply = install(&replica, &raft, vote, manifest, tenures, &mut link).await;
                if let Err(error) = &reply {
                    tracing::warn!(%error, "a snapshot from the leader could not be installed");
                }
                return link.sender.send(&reply).await;
            }
            (Request::Backup, Some(raft)) => {
                let snapshot = fresh_snapshot(&replica, &raft).await;
                link.sender.send(&snapshot.as_ref().map(|snapshot| &snapshot.manifest)).await?;
                if let Ok(snapshot) = snapshot {
                    transfer::send(&replica, &snapshot, &mut link).await?;
                }
            }
            (Request::SetMembers(members), Some(raft)) => {
                // Its sender waits for the answer, so whatever comes is the link's end.
                let hung_up = link.receiver.recv_frame().map(drop);
                link.sender.feed(&set_members(&replica, &raft, members, hung_up).await);
            }
        }
        link.sender.flush().await?;
    }
}

/// The sender's window bounds how many appends wait here for the disk. A stream outlasts the halt of
/// its log, since that is how a follower learns of the halt.
async fn append_all(
    replica: &Replica,
    raft: &Raft,
    history: History,
    first: Append,
    mut link: Link,
) -> Result<(), LinkError> {
    let append = |append: Append| raft.append_entries(append.into()).map_ok(Appended::from);
    let mut waiting = FuturesOrdered::from_iter([append(first)]);
    loop {
        tokio::select! {
            biased;
            Some(answer) = waiting.next() => {
                link.sender.feed(&answer.map_err(Declined::failed));
                while let Some(Some(answer)) = waiting.next().now_or_never() {
                    link.sender.feed(&answer.map_err(Declined::failed));
                }
                link.sender.flush().await?;
            }
            request = link.receiver.recv() => match request? {
                Request::Raft(of, theirs, RaftRequest::Append(next))
                    if of.history == history && replica.dispute(&link.peer, &theirs.addresses).is_none() =>
                {
                    waiting.push_back(append(next));
                }
                _ => return Err(LinkError::Refused("this link is for appends only".into())),
            },
        }
    }
}

async fn install(
    replica: &Replica,
    raft: &Raft,
    vote: Vote,
    manifest: Manifest,
    tenures: Vec<Tenure>,
    link: &mut Link,
) -> Reply<SnapshotResponse<Types>> {
    let snapshots = replica.snapshots.clone();
    let place = replica.host.offload(Lane::Background, move || snapshots.draft());
    let place = place.await.map_err(Declined::failed)?;
    let have = replica.snapshots.current();
    let own_bytes = have.as_ref().map_or(0, |it| it.manifest.total_bytes());
    let damage = &replica.shared.damage;
    let have = have.filter(|_| !damage.is_found());
    // The last chunk is the one that didn't fit.
    let (mut room_bytes, mut last_bytes) = (0, 0);
    let count = |bytes| room_bytes += std::mem::replace(&mut last_bytes, bytes);
    let received =
        transfer::receive(&replica.host, &manifest, &place.path, have, link, count).await;
    let would_fit = room_bytes > 0 && room_bytes + own_bytes >= manifest.total_bytes();
    if received.as_ref().is_err_and(is_disk_full) && would_fit && is_surplus(replica, &manifest) {
        replica.needs_room.notify_one();
    }
    received.inspect_err(|error| _ = damage.note_if_damage(error)).map_err(Declined::failed)?;
    replica.store.write(vec![Record::Offered(tenures)]).await.map_err(Declined::failed)?;
    let meta = manifest.covers.meta();
    let snapshot = Handed::Received(Snapshot { place, manifest });
    let installing = raft.install_full_snapshot(vote, openraft::Snapshot { meta, snapshot });
    installing.await.map_err(Declined::failed)
}

/// Whether the node's log ends within the offered snapshot, which a quorum has without it.
fn is_surplus(replica: &Replica, offered: &Manifest) -> bool {
    let (own, last) = (replica.report(), offered.covers.last);
    let has_it = |it: Report| it.caught_up && it.promised >= last;
    let is_holder = |id| id != replica.id && replica.recent_report(id).is_some_and(has_it);
    own.last < last && replica.latest_members().is_quorum(is_holder)
}

/// A snapshot that holds every entry committed before the call.
async fn fresh_snapshot(replica: &Replica, raft: &Raft) -> Reply<Arc<Snapshot>> {
    let committed = raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
    let committed = committed.map_err(|_| Declined::NotLeading)?.index();
    let damage = &replica.shared.damage;
    loop {
        // It is about to hand over.
        if damage.is_found() && replica.has_healthy_peer() {
            return Err(Declined::NotLeading);
        }
        let covers = |snapshot: &Arc<Snapshot>| {
            snapshot.manifest.covers.last.is_some_and(|last| last.index >= committed)
        };
        if let Some(snapshot) = replica.snapshots.current().filter(covers) {
            return Ok(snapshot);
        }
        if damage.prevents_snapshots.load(Ordering::Relaxed) {
            return Err(Declined::failed(
                "the leader has a damaged file, and no peer can take over",
            ));
        }
        if !replica.host.has_room(&replica.root) {
            return Err(Declined::failed("the leader's disk is too full for a snapshot"));
        }
        raft.trigger().snapshot().await.map_err(Declined::failed)?;
        sleep(Duration::from_millis(100)).await;
    }
}
