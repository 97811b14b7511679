//! Answers an [`Inquiry`] with lines of JSON.

use std::sync::Arc;

use bytes::Bytes;
use hopcheck_cluster::message::{Inquiry, Question, Reply};
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_cluster::{EditOutcome, Leader, Order, Taken};
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::input::Input;
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Intent, Name, Network, Position, Scope};
use serde::Serialize;

use super::past::Traced;
use super::requests::{Serving, Stop};
use super::{history, past};
use crate::process::{contained, in_background};
use hopcheck_cluster::message::TraceOf;

const INCOMPLETE: &str = r#"{"incomplete":true}"#;
const NO_INTENTS: &str = "there are no intents here; to remove them all, set allow_empty";

pub fn line(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("an answer is plain data")
}

/// The line that follows an audit's faults, if these destinations may have more.
pub fn too_complex(destinations: &[String]) -> Option<String> {
    let gap = || format!(r#"{{"incomplete":true,"too_complex":{}}}"#, line(&destinations));
    (!destinations.is_empty()).then(gap)
}

/// The last line of an answer that takes the tables at their word, if some switches do more than they say.
pub fn unmodelled(switches: usize) -> Option<String> {
    (switches > 0).then(|| format!(r#"{{"incomplete":true,"unmodelled_switches":{switches}}}"#))
}

pub async fn serve(serving: &mut Serving<'_>, inquiry: Inquiry) -> Result<(), Stop> {
    if matches!(inquiry, Inquiry::Trace { .. } | Inquiry::Diff { .. } | Inquiry::Faults { .. }) {
        serving.must_have_base()?;
    }
    // Any switch can be an entry, or lie on the way from one.
    let blind = match inquiry {
        Inquiry::Diff { to: None, .. } => serving.await_all_switches(true).await?,
        Inquiry::Faults { cleared: false, quick } => serving.await_all_switches(!quick).await?,
        _ => None,
    };
    let head = serving.node.ledger.head();
    let (latest, setup) = (head.position, head.setup.ok_or(Error::NoNetwork)?);
    let mut lines: Vec<String> = match inquiry {
        Inquiry::Intents => {
            setup.intents.iter().map(|it| line(&Json(&setup.network, it))).collect()
        }
        Inquiry::Declare { attempt, allow_empty, file, sender } => {
            declare(serving, attempt, (file, allow_empty), sender).await?
        }
        Inquiry::Trace { of, switch, port, header, most_paths } => {
            let trace = |of| {
                let (start, header) = ((switch.clone(), port.clone()), header.clone());
                work(serving, move |ledger| {
                    let traced = match of {
                        TraceOf::Cut(at) => Traced::at(ledger, at),
                        TraceOf::TurnedDown(number) => Traced::turned_down(ledger, number),
                        TraceOf::LateFinding(at) => Traced::late_finding(ledger, at, None, &header),
                        TraceOf::NthLateFinding(at, index) => {
                            Traced::late_finding(ledger, at, Some(index), &header)
                        }
                    };
                    past::trace(ledger, traced?, start, &header, most_paths)
                })
            };
            vec![line(&match of {
                Some(of) => trace(of).await?,
                None => serving.trace_now(|at| trace(TraceOf::Cut(at))).await?,
            })]
        }
        Inquiry::Diff { from, to, proposed, within } => {
            let cuts = (from.or(to).unwrap_or(latest), to.unwrap_or(latest));
            let (mut lines, is_complete, switches) =
                work_long(serving, move |it| past::diff(it, cuts, &proposed, &within)).await?;
            lines.extend((!is_complete).then(|| INCOMPLETE.to_owned()));
            lines.extend(unmodelled(switches));
            lines
        }
        Inquiry::History(search) => history::serve(serving, search, latest).await?,
        Inquiry::Locate { unix_us } => {
            history::await_time(serving, unix_us).await?;
            work(serving, move |it| Ok(vec![it.position_at(unix_us)?.to_string()])).await?
        }
        Inquiry::Plan { changes, effort } => {
            super::plan::serve(serving, changes, effort.unwrap_or(hopcheck_plan::DEFAULT_EFFORT))
                .await?
        }
        Inquiry::Waivers(order) => super::waivers::serve(serving, order).await?,
        Inquiry::Excuses => super::waivers::excuses(serving).await,
        Inquiry::Interfaces { after } => super::interfaces::serve(serving, after).await?,
        Inquiry::Trust(order) => trust(serving, order).await?,
        Inquiry::Faults { cleared, quick } => super::faults::serve(serving, cleared, quick).await?,
        Inquiry::Alerts(settings) => super::alerts::serve(serving, settings).await?,
        Inquiry::TestAlerts => super::alerts::test(serving).await?,
    };
    lines.extend(blind);
    serving.send(Reply::Lines(lines)).await
}

/// Runs on another thread. Only a few do at once, so that questions can't crowd out the log.
pub async fn work<T: Send + 'static>(
    serving: &Serving<'_>,
    work: impl FnOnce(&Ledger) -> Result<T, Stop> + Send + 'static,
) -> Result<T, Stop> {
    let turn = serving.leadership.desk.turns.clone().acquire_owned().await;
    serving.read(move |ledger| Ok((work(ledger), drop(turn)).0)).await?
}

/// Answers with those of the order's switches that are now trusted, once that is durable.
async fn trust(
    serving: &Serving<'_>,
    order: hopcheck_cluster::message::TrustOrder,
) -> Result<Vec<String>, Stop> {
    let (leadership, named) = (serving.leadership, order.switches.clone());
    let is_agentless = order.term == hopcheck_cluster::message::TrustTerm::Agentless;
    let attempt = order.attempt;
    serving.obey(Order::Trust, attempt, |it| it.set_trust(order).map(|()| Taken::Done)).await?;
    let status = leadership.call(|leader| leader.status()).await?;
    let trusted = if is_agentless { status.agentless } else { status.trusted };
    serving.flush().await?;
    Ok(trusted.iter().filter(|it| named.contains(&it.switch)).map(line).collect())
}

/// The same for what may take many seconds. It has turns of its own, and gets only idle cores.
async fn work_long<T: Send + 'static>(
    serving: &Serving<'_>,
    work: impl FnOnce(&Ledger) -> Result<T, Stop> + Send + 'static,
) -> Result<T, Stop> {
    let turn = serving.leadership.desk.long_turns.clone().acquire_owned().await;
    let ledger = serving.node.ledger.clone();
    let task = contained(async move { (work(&ledger), drop(turn)).0 });
    in_background("diff".into(), STACK_BYTES, task)
        .await
        .ok_or(Stop::Retry)?
        .ok_or_else(Stop::panicked)?
}

async fn declare(
    serving: &Serving<'_>,
    attempt: u64,
    (file, allow_empty): (Bytes, bool),
    sender: Option<Name>,
) -> Result<Vec<String>, Stop> {
    let network = serving.network()?;
    let read = work(serving, move |ledger| {
        let head = ledger.head();
        // A load that has failed leaves a new one with no chunks.
        let is_empty = head.position == Position(0)
            && (matches!(head.base, hopcheck_ledger::Base::Loading { chunks: 0, .. })
                || ledger.tables(&Scope::everything(), head.position)?.next().is_none());
        let intents = read_intents(&network, file, allow_empty);
        Ok(intents.map(|it| (it, is_empty.then_some(head.base))))
    })
    .await?;
    let leadership = serving.leadership;
    match serving.obey(Order::Intents, attempt, move |it| it.declare(attempt, read, sender)).await?
    {
        Taken::Done => {
            if !leadership.until(|it| it.base_within(0).map(|_| it.has_base())).await? {
                return Ok(Vec::new());
            }
            let is_over =
                move |it: &mut Leader| (it.has_loaded(attempt) != Ok(false)).then_some(());
            leadership.until(is_over).await?;
        }
        Taken::AsStep(pending) => match leadership.outcome_of(pending).await? {
            EditOutcome::Placed(at) => {
                leadership.until(move |it| (it.committed() >= at).then_some(())).await?
            }
            EditOutcome::NotRecorded(verdict) => {
                return Err(verdict.reason.unwrap_or_default().into());
            }
        },
    }
    let (_, audit, _) = serving.audit_by(Question::AuditIntents).await?;
    Ok(audit.faults.iter().map(line).chain(too_complex(&audit.too_complex)).collect())
}

fn read_intents(
    network: &Network,
    file: Bytes,
    allow_empty: bool,
) -> Result<Arc<[Intent]>, String> {
    let input =
        Input::new("the intents", std::io::Cursor::new(file)).map_err(|it| it.to_string())?;
    let intents = json::read_intents(network, input).map_err(|it| it.to_string())?;
    if intents.is_empty() && !allow_empty {
        return Err(NO_INTENTS.into());
    }
    Ok(intents.into())
}
