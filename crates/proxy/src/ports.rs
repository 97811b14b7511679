//! Follows a switch's ports by gNMI, since P4Runtime doesn't tell of them.

mod interfaces;

use std::sync::Arc;

use hopcheck_model::{Network, Op, Tables};
use tokio::sync::watch;
use tonic::Status;

pub use self::interfaces::{Interfaces, limit_paths, paths};
use crate::gnmi::{Notification, SubscribeResponse, Target};
use crate::names::Names;
use crate::record::Record;

/// Call this before the switch is first read.
pub fn follow(mut target: Target, record: Arc<Record>, names: Names) -> impl Future<Output = ()> {
    let (switch, mut edits) = (record.switch.clone(), record.cluster.edits());
    let report = move |interfaces: &Interfaces| {
        let names = Names { network: record.cluster.network(), ..names.clone() };
        record.set_ports(interfaces.rules(&record.switch, &names));
    };
    report(&Interfaces::default());
    async move {
        let mut last_problem = None;
        loop {
            let Err(failure) = subscribe(&target, &mut edits, &report).await;
            report(&Interfaces::default());
            if target.has_left_out_paths_for(&failure).await {
                continue;
            }
            if last_problem.replace(failure.code()) != Some(failure.code()) {
                tracing::warn!(%switch, problem = failure.message(), "no gNMI subscription");
            }
            target.back_off(&failure).await;
        }
    }
}

async fn subscribe(
    target: &Target,
    edits: &mut watch::Receiver<Arc<Network>>,
    report: &impl Fn(&Interfaces),
) -> Result<std::convert::Infallible, Status> {
    let mut responses = target.subscribe().await?;
    let (mut interfaces, mut is_synced) = (Interfaces::default(), false);
    loop {
        let response = tokio::select! {
            response = responses.next() => Some(response),
            Ok(()) = edits.changed() => None,
        };
        if let Some(response) = response {
            let SubscribeResponse { update, sync_response, .. } = response?;
            is_synced |= sync_response;
            for (path, edit) in update.into_iter().flat_map(Notification::into_edits) {
                interfaces.handle(&path, &edit);
            }
        }
        if is_synced {
            report(&interfaces);
        }
    }
}

/// The operations that lead from one list of [`Interfaces::rules`] to the next.
pub fn change(last: &[Op], next: &[Op]) -> Vec<Op> {
    // An earlier proxy may have left a port down that `last` doesn't list.
    let opposite = |op: &Op| match op {
        Op::SetPort { port, up } => Some(Op::SetPort { port: port.clone(), up: !up }),
        _ => None,
    };
    let unlisted = Vec::from_iter(next.iter().filter_map(opposite));
    Tables::from_iter(unlisted.iter().chain(last)).ops_to_reach(&Tables::from_iter(next))
}
