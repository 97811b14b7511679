//! Follows a switch's ports by gNMI, since P4Runtime doesn't tell of them.

mod interfaces;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_client::Span;
use hopcheck_model::{Network, Op, Tables};
use tokio::sync::watch;
use tonic::Status;

pub use self::interfaces::{Interfaces, limit_paths, paths};
use crate::gnmi::{Notification, SubscribeResponse, Target};
use crate::names::Names;
use crate::record::Record;

/// Call this before the switch is first read.
pub fn follow(
    mut target: Target,
    record: Arc<Record>,
    names: Names,
    delay: Duration,
) -> impl Future<Output = ()> {
    let (switch, mut edits) = (record.switch.clone(), record.cluster.edits());
    let report = move |interfaces: &Interfaces, span| {
        let names = Names { network: record.cluster.network(), ..names.clone() };
        record.set_ports(interfaces.rules(&record.switch, &names), span);
    };
    report(&Interfaces::default(), Span::at(Instant::now()));
    async move {
        let mut last_problem = None;
        loop {
            let Err(failure) = subscribe(&target, &mut edits, delay, &report).await;
            report(&Interfaces::default(), Span::at(Instant::now()));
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
    delay: Duration,
    report: &impl Fn(&Interfaces, Span),
) -> Result<std::convert::Infallible, Status> {
    let mut responses = target.subscribe().await?;
    let (mut interfaces, mut is_synced) = (Interfaces::default(), false);
    loop {
        let response = tokio::select! {
            response = responses.next() => Some(response),
            Ok(()) = edits.changed() => None,
        };
        let mut span = Span::at(Instant::now());
        if let Some(response) = response {
            let SubscribeResponse { update, sync_response, .. } = response?;
            if let Some(update) = update.as_ref().filter(|_| is_synced) {
                span = span_of(update, delay);
            }
            is_synced |= sync_response;
            for (path, edit) in update.into_iter().flat_map(Notification::into_edits) {
                interfaces.handle(&path, &edit);
            }
        }
        if is_synced {
            report(&interfaces, span);
        }
    }
}

/// From the notification's timestamp until now. If that isn't within the longest `delay`, the switch's clock
/// may be wrong.
fn span_of(notification: &Notification, delay: Duration) -> Span {
    // The default clock error.
    const AHEAD_US: i64 = 1000;
    let age_us = hopcheck_api::unix_us().saturating_sub(notification.timestamp_ns / 1000);
    let age = Duration::from_micros(age_us.max(0).unsigned_abs());
    let (age, until) = (if age_us < -AHEAD_US { delay } else { age.min(delay) }, Instant::now());
    Span { since: until.checked_sub(age).unwrap_or(until), until }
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
