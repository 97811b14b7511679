//! Follows a switch's ports by gNMI, since P4Runtime doesn't tell of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use hopcheck_client::Span;
use hopcheck_model::{Hook, Match, Name, Network, Op, PortSet, Stage, Tables, Unmodelled};
use tokio::sync::watch;
use tokio::time::sleep;
use tonic::Status;

use crate::gnmi::{Edit, Notification, Path, SubscribeResponse, Target, without_module};
use crate::grpc::decode;
use crate::names::Names;
use crate::record::Record;

pub const OPER_STATUS: &str = "interfaces/interface[name=*]/state/oper-status";
const OPER_STATUS_STEPS: [&str; 4] = ["interfaces", "interface", "state", "oper-status"];
const RESUBSCRIBE_AFTER: Duration = Duration::from_secs(1);

/// Whether each is up, if that is known.
#[derive(Default)]
pub struct Interfaces(BTreeMap<String, Option<bool>>);

/// Call this before the switch is first read.
pub fn follow(
    target: Target,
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
            if last_problem.replace(failure.code()) != Some(failure.code()) {
                tracing::warn!(%switch, problem = failure.message(), "no gNMI subscription");
            }
            report(&Interfaces::default(), Span::at(Instant::now()));
            sleep(RESUBSCRIBE_AFTER).await;
        }
    }
}

async fn subscribe(
    target: &Target,
    edits: &mut watch::Receiver<Arc<Network>>,
    delay: Duration,
    report: &impl Fn(&Interfaces, Span),
) -> Result<std::convert::Infallible, Status> {
    let mut responses = target.subscribe(&[OPER_STATUS]).await?;
    let (mut interfaces, mut is_synced) = (Interfaces::default(), false);
    loop {
        let response = tokio::select! {
            response = responses.try_next() => Some(response),
            Ok(()) = edits.changed() => None,
        };
        let mut span = Span::at(Instant::now());
        if let Some(response) = response {
            let response =
                response?.ok_or_else(|| Status::unavailable("the switch has ended it"))?;
            let SubscribeResponse { update, sync_response } = decode(&response)?;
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

impl Notification {
    pub fn of_port(interface: &str, is_up: bool) -> Self {
        Self::of(&OPER_STATUS.replace('*', interface), &[("", if is_up { "UP" } else { "DOWN" })])
    }
}

impl Interfaces {
    /// Says whether the path bears on them. One that stops short of the leaf names a subtree, whose
    /// states are then no longer known.
    pub(crate) fn handle(&mut self, path: &Path, edit: &Edit) -> bool {
        let steps = Vec::from_iter(path.elems.iter().map(|it| it.name.as_str()));
        let is_up = match edit {
            Edit::Set { value: Some(value), .. } if steps == OPER_STATUS_STEPS => {
                match without_module(value) {
                    "UP" => Some(true),
                    "DOWN" | "LOWER_LAYER_DOWN" | "NOT_PRESENT" | "TESTING" | "DORMANT" => {
                        Some(false)
                    }
                    _ => None,
                }
            }
            _ => None,
        };
        match (path.elems.get(1).and_then(|it| it.key()), edit) {
            _ if !OPER_STATUS_STEPS.starts_with(&steps) => return false,
            (Some(name), Edit::Set { .. }) => _ = self.0.insert(name, is_up),
            (Some(name), _) => _ = self.0.remove(&name),
            (None, _) => self.0.clear(),
        }
        true
    }

    /// A port whose state isn't known counts as up, and whatever crosses it is in doubt. An interface
    /// that is no port gets its state too, which is then right as soon as an edit makes it one.
    pub fn rules(&self, switch: &str, names: &Names) -> Vec<Op> {
        let mut states = BTreeMap::<Name, Option<bool>>::new();
        for (own, &is_up) in &self.0 {
            if !names.is_taken(own, |it| self.0.contains_key(it)) {
                let state = states.entry(names.port(own)).or_insert(is_up);
                *state = is_up.filter(|_| *state == is_up);
            }
        }
        let is_unknown = |&port: &&Name| states.entry(port.clone()).or_default().is_none();
        let unknown: PortSet = names.ports_of(switch).keys().filter(is_unknown).cloned().collect();
        let doubt = |(stage, id): (Stage, &str)| {
            let hook = Some(Hook::Filter {
                stage,
                priority: i32::MAX.into(),
                ports: Some(unknown.clone()),
            });
            let why = "gNMI hasn't told whether these ports are up".into();
            Op::SetUnmodelled(Unmodelled { id: id.into(), matching: Match::ANY, hook, why }.into())
        };
        let doubts = [(Stage::In, "ports in"), (Stage::Out, "ports out")].map(doubt);
        let set = |(port, is_up)| Op::SetPort { port, up: is_up != Some(false) };
        let doubts = doubts.into_iter().filter(|_| !unknown.is_empty());
        states.into_iter().map(set).chain(doubts).collect()
    }
}
