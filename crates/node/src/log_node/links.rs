//! The standing links of gateways and verifiers.
//!
//! A link idles until this node leads, and is closed when it stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use hopcheck_cluster::LinkId;
use hopcheck_cluster::message::FromVerifier;
use hopcheck_ledger::Progress;
use hopcheck_net::{Appendix, Link, LinkError, LinkSender, Node, Revoked, Role};
use hopcheck_uplink::{BEAT, Downward, LastStep, Lead};
use serde::Serialize;
use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};

use super::leadership::{Event, Leadership};
use super::{LogNode, lineage, restores};

/// Far more than a peer that is reading ever has waiting.
const QUEUED_MESSAGES: usize = 1 << 15;
const GATHER_BYTES: usize = 256 << 10;

pub async fn serve_gateway(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    link.move_here()?;
    let mut revoked = follow_revocations(&node);
    let (leadership, id) = await_leadership(&node, &mut link, &mut revoked).await?;
    let (queue, queued) = mpsc::channel(QUEUED_MESSAGES);
    leadership.send(Event::Gateway(id, link.peer.into(), queue)).await?;
    // The gateway may have let a frame through before it heard of a revocation. So one ends the link,
    // and on the next the gateway checks each unanswered line again.
    let read = async {
        while let Ok(frame) = link.receiver.recv_frame().await
            && revoked.has_changed().is_ok_and(|has_grown| !has_grown)
            && leadership.changes.send((id, frame)).await.is_ok()
        {}
    };
    relay(&leadership, id, read, write(&node, link.sender, queued)).await
}

pub async fn serve_verifier(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    link.move_here()?;
    let (leadership, id) =
        await_leadership(&node, &mut link, &mut follow_revocations(&node)).await?;
    let (queue, queued) = mpsc::channel(QUEUED_MESSAGES);
    let read = async {
        let Ok(FromVerifier::Report(report)) = link.receiver.recv().await else { return };
        let mut event = Event::Verifier(id, link.peer.into(), report, queue);
        while leadership.send(event).await.is_ok()
            && let Ok(message) = link.receiver.recv().await
        {
            event = Event::Heard(id, message);
        }
    };
    relay(&leadership, id, read, write(&node, link.sender, queued)).await
}

pub async fn serve_lineage(node: Arc<LogNode>, mut link: Link) -> Result<(), LinkError> {
    link.sender.send(&lineage::of(&node)).await
}

/// Leaves `revoked` at the list that the peer has been sent.
async fn await_leadership(
    node: &LogNode,
    Link { sender, receiver, .. }: &mut Link,
    revoked: &mut watch::Receiver<Revoked>,
) -> anyhow::Result<(Leadership, LinkId)> {
    static LINKS: AtomicU32 = AtomicU32::new(0);
    let mut leaderships = node.leadership.subscribe();
    let leadership = loop {
        pass_on(revoked, sender);
        if let Some(leadership) = leaderships.borrow_and_update().clone() {
            break leadership;
        }
        if tokio::time::timeout(4 * BEAT, leaderships.changed()).await.is_err() {
            restores::halt(node)
                .into_iter()
                .for_each(|it| sender.feed(&Downward::<()>::Halted(it)));
            sender.send(&Downward::<()>::Members(members(node))).await?;
        }
    };
    super::revocations::refresh(node);
    pass_on(revoked, sender);
    let lead = Lead {
        term: leadership.term.0,
        lineage: lineage::of(node),
        is_named: node.config.log_id.get().is_some(),
        members: members(node),
        position: node.ledger.reached().map(|it| it.0),
    };
    sender.send(&(Downward::<()>::Lead(lead), restores::ancestry(node).to_string())).await?;
    if let (Some(reached), Appendix::<String>(ancestry)) = receiver.recv().await? {
        restores::hear(node, &leadership, reached, ancestry.and_then(|it| it.parse().ok())).await?;
    }
    Ok((leadership, LinkId(LINKS.fetch_add(1, Ordering::Relaxed))))
}

fn members(node: &LogNode) -> Vec<Node> {
    let members = node.log.status().members.into_iter();
    members.map(|member| Node::new(member.name, Role::Log, member.address)).collect()
}

fn follow_revocations(node: &LogNode) -> watch::Receiver<Revoked> {
    let mut revoked = node.transport.revocations().subscribe();
    if !revoked.borrow().is_empty() {
        revoked.mark_changed();
    }
    revoked
}

fn pass_on(revoked: &mut watch::Receiver<Revoked>, sender: &mut LinkSender) {
    if revoked.has_changed().unwrap_or(false) {
        sender.feed(&Downward::<()>::Revoked(revoked.borrow_and_update().clone()));
    }
}

async fn relay(
    leadership: &Leadership,
    id: LinkId,
    read: impl Future<Output = ()>,
    write: impl Future<Output = Result<(), LinkError>>,
) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        _ = write => {}
        () = read => {}
        () = leadership.ended() => {}
    }
    Ok(leadership.send(Event::Closed(id)).await?)
}

/// Writes whatever is queued, in as few writes as it can, the beats, and any change of members.
async fn write<T: Serialize>(
    node: &LogNode,
    mut sender: LinkSender,
    mut queued: mpsc::Receiver<T>,
) -> Result<(), LinkError> {
    let mut revoked = follow_revocations(node);
    let (progress, mut told) = (node.ledger.progress(), None);
    let mut told_members = Vec::new();
    let mut beat = interval(BEAT);
    beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            _ = beat.tick() => {
                sender.feed(&Downward::<()>::Beat);
                let members = members(node);
                if members != told_members {
                    sender.feed(&Downward::<()>::Members(members.clone()));
                    told_members = members;
                }
            }
            first = queued.recv() => sender.feed(&Downward::Message(first.ok_or(LinkError::Closed)?)),
        }
        pass_on(&mut revoked, &mut sender);
        while sender.unflushed_bytes() < GATHER_BYTES
            && let Ok(next) = queued.try_recv()
        {
            sender.feed(&Downward::Message(next));
        }
        let Progress { position, logged_us, .. } = *progress.borrow();
        // The ledger's lock is taken only until there is a base.
        if told != Some(position) && (told.is_some() || node.ledger.reached().is_some()) {
            told = Some(position);
            sender.feed(&Downward::<()>::Reached(LastStep { position: position.0, logged_us }));
        }
        sender.flush().await?;
    }
}
