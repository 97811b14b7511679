//! Keeps asking each peer for its report, for rejoining and for status.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::Appendix;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::peer::Peer;
use crate::raft::{Member, Members, NodeId};
use crate::replica::Replica;
use crate::spares::refill;
use crate::wire::{Report, Request};

fn interval(replica: &Replica) -> Duration {
    let seeks_heir = !replica.is_reached() && replica.office.borrow().is_some();
    Duration::from_millis(if replica.is_caught_up() && !seeks_heir { 200 } else { 20 })
}

pub(crate) async fn survey(replica: &Arc<Replica>) -> Infallible {
    let listed = Members::listed_in(&replica.config);
    let mut tasks = JoinSet::new();
    let mut asked = BTreeMap::<NodeId, (Member, AbortHandle)>::new();
    loop {
        // The members on an old disk may all have been replaced by those in the cluster file.
        let mut wanted =
            if replica.is_caught_up() { BTreeMap::new() } else { listed.nodes.clone() };
        wanted.extend(replica.latest_members().nodes);
        wanted.remove(&replica.id);
        wanted.values_mut().for_each(|member| member.address = replica.node_of(member).address);
        let unwanted = asked.extract_if(.., |id, (member, _)| wanted.get(id) != Some(member));
        for (id, (member, task)) in unwanted {
            task.abort();
            replica.spares.forget(&member.name);
            note_gone(replica, id);
        }
        for (id, member) in wanted {
            asked.entry(id).or_insert_with(|| {
                (member.clone(), tasks.spawn(keep_in_touch(replica.clone(), id, member)))
            });
        }
        while tasks.try_join_next().is_some() {}
        sleep(interval(replica)).await;
    }
}

/// Its last report no longer counts as recent.
fn note_gone(replica: &Replica, id: NodeId) {
    replica.reports.send_if_modified(|all| {
        all.get_mut(&id).is_some_and(|(heard_at, _)| heard_at.take().is_some())
    });
}

async fn keep_in_touch(replica: Arc<Replica>, id: NodeId, member: Member) -> Infallible {
    tokio::select! {
        biased;
        never = keep_asking(replica.clone(), id, member.clone()) => never,
        never = refill(&replica, &member) => never,
    }
}

async fn keep_asking(replica: Arc<Replica>, id: NodeId, member: Member) -> Infallible {
    let Member { name, address } = member.clone();
    let mut peer = Peer::new(replica.clone(), member);
    let mut was_reachable = false;
    loop {
        let least_term = replica.least_term.lock().filter(|_| !replica.is_caught_up());
        let request = Request::Report(replica.outline(), least_term);
        let asked = peer.ask::<(Report, Appendix<bool>)>(request).await;
        match asked.inspect_err(|_| replica.spares.forget(&name)) {
            Ok((mut report, Appendix(is_go_between))) => {
                replica.go_betweens.lock().insert(id, is_go_between == Some(true));
                report.is_forked |= replica.contradicts(&report.outline);
                was_reachable = true;
                if let Some(own) = report.addresses.0.get(&id).map(|it| it.address()) {
                    replica.answered.lock().insert(id, (address.clone(), own.clone()));
                }
                replica
                    .reports
                    .send_modify(|all| _ = all.insert(id, (Some(Instant::now()), report)));
            }
            Err(error) if std::mem::take(&mut was_reachable) || error.needs_an_operator() => {
                tracing::warn!(peer = name, %error, "can't reach a log node");
                if error.needs_an_operator() {
                    sleep(Duration::from_secs(1)).await;
                }
            }
            Err(_) => {}
        }
        let due = Instant::now() + interval(&replica);
        // A rolling restart goes by `status`, which mustn't show a stopped node as caught up.
        if timeout_at(due, peer.hung_up()).await.is_ok() {
            note_gone(&replica, id);
            sleep_until(due).await;
        }
    }
}
