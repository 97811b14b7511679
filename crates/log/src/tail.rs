//! Copying the last entries from a peer, when a node starts and no leader is there to send them.
//!
//! Only a node whose log has reached the floor can be elected. If the only one can't store a vote,
//! as with a full disk, the log would wait for it. So the others take those entries over.
//!
//! They are only ever added after an entry that both have. The log is then a prefix of the peer's,
//! as if the leader's last messages had arrived. Nothing is acknowledged.

use std::sync::Arc;

use crate::History;
use crate::peer::Peer;
use crate::raft::{Entry, LogId};
use crate::replica::Replica;
use crate::store::Record;
use crate::wire::{Declined, Reply, Request};

/// The records that bring the node's log up to `floor`, or as near as a peer's entries do.
pub(crate) async fn copy(
    replica: &Arc<Replica>,
    history: History,
    floor: Option<LogId>,
) -> Vec<Record> {
    let mut reports = replica.heard().reports;
    let is_rolled_back = replica.is_rolled_back();
    reports.retain(|_, it| it.held() == Some(history) && it.is_rolled_back() == is_rolled_back);
    reports.retain(|_, it| !it.is_forked);
    let own_last = reports.remove(&replica.id).and_then(|own| own.last);
    let has_leader = reports.iter().any(|(id, report)| report.leads(*id));
    let holder = reports.iter().find(|(_, report)| report.promised == floor);
    let holder = holder.and_then(|(id, _)| replica.latest_members().nodes.remove(id));
    let (Some(mut last), Some(holder), false) = (own_last, holder, has_leader) else {
        return Vec::new();
    };
    let (mut peer, mut records) = (Peer::new(replica.clone(), holder), Vec::new());
    while Some(last) < floor {
        let page = peer.ask::<Vec<Entry>>(Request::Entries(history, last)).await;
        // The peer may have gone on to a term that this node's vote hasn't reached.
        let mut page = page.unwrap_or_default();
        page.retain(|entry| Some(entry.id) <= floor);
        let Some(entry) = page.last() else { break };
        last = entry.id;
        records.extend(page.into_iter().map(Record::Entry));
    }
    records
}

pub(crate) fn entries_after(
    replica: &Replica,
    history: History,
    after: LogId,
) -> Reply<Vec<Entry>> {
    if replica.history() != Some(history) {
        return Err(Declined::OtherHistory);
    }
    Ok(replica.store.entries_after(after))
}
