//! Follows the incidents through one term, and keeps the switches' labels.
//!
//! Finding what is cut off takes only the ports' states. Counting its subnets reads all tables, so
//! that is done apart, on idle cores, and holds nothing up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_cluster::{Leader, Order, Taken, has_base};
use hopcheck_faults::incidents::{CutOffs, DownPorts, Grouping, waive_maintenance};
use hopcheck_faults::stored;
use hopcheck_ledger::{Entry, Error, Ledger};
use hopcheck_model::{Incident, Labels, Name, Position, Prefix, json};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use super::faults::{self, Background};
use super::inquiries::{line, work};
use super::requests::{Serving, Stop};
use crate::process::{contained, in_background};

const LABELS_BLOB: &str = "labels";
const CUT_OFFS_BLOB: &str = "cut-offs";
const LEAST_PAUSE: Duration = Duration::from_millis(200);
/// A round, or a count of subnets, is followed by a pause this many times as long, up to the longest.
const PAUSE_FACTOR: u32 = 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const NO_LABELS: &str = "there are no labels here; to remove them all, set allow_empty";

/// What one term's task shares with its requests.
#[derive(Default)]
pub struct Incidents {
    state: Mutex<State>,
    grouping: parking_lot::Mutex<Grouping>,
    /// As of the last round. `None` before the first.
    latest: parking_lot::Mutex<Option<Arc<[Incident]>>>,
    /// Rings when some subnets have yet to be counted.
    uncounted: Notify,
}

#[derive(Default)]
struct State {
    ports: Option<DownPorts>,
    /// As the log has them, and as the grouping does.
    labels: Option<Bytes>,
    /// The addresses of what the last list was made from, which it keeps alive.
    listed: Option<(Arc<hopcheck_faults::Register>, Arc<hopcheck_faults::Paging>, usize)>,
}

impl Incidents {
    pub fn grouping(&self) -> Grouping {
        self.grouping.lock().clone()
    }

    pub fn latest(&self) -> Option<Arc<[Incident]>> {
        self.latest.lock().clone()
    }
}

/// Never returns.
pub async fn follow(serving: &Background<'_>) {
    let rounds = async {
        while adopt_labels(serving).await.is_err() {
            sleep(LEAST_PAUSE).await;
        }
        loop {
            let started = Instant::now();
            if let Err(Stop::Failed(reason)) = round(serving).await {
                tracing::debug!(reason, "incidents couldn't be followed, and will be tried again");
            }
            sleep((started.elapsed() * PAUSE_FACTOR).clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
        }
    };
    let counts = async {
        loop {
            serving.leadership.desk.incidents.uncounted.notified().await;
            let started = Instant::now();
            _ = count_subnets(serving).await;
            sleep(started.elapsed().max(LEAST_PAUSE)).await;
        }
    };
    tokio::join!(rounds, counts);
}

/// A cluster that has never had labels takes those of its network file.
async fn adopt_labels(serving: &Background<'_>) -> Result<(), Stop> {
    let (ledger, path) = (&serving.node.ledger, serving.node.config.network.clone());
    serving.network()?;
    if ledger.blob(LABELS_BLOB).is_none()
        && let Ok((_, labels)) =
            serving.read(move |_| Ok(json::read_labelled_network(path))).await?
        && !labels.0.is_empty()
    {
        // An administrator's call waits for this lock, and so comes later.
        let _state = serving.leadership.desk.incidents.state.lock().await;
        if ledger.blob(LABELS_BLOB).is_none() {
            faults::store(serving, LABELS_BLOB, labels.into()).await?;
        }
    }
    Ok(())
}

/// Brings the list up to the log's last step, and to the faults as they were last tracked.
async fn round<S: Sync>(serving: &Serving<'_, S>) -> Result<Arc<[Incident]>, Stop> {
    let (ledger, desk) = (&serving.node.ledger, &serving.leadership.desk);
    let mut state = desk.incidents.state.lock().await;
    let (head, old) = (ledger.head(), desk.incidents.grouping());
    if !has_base(head.base, head.position) || head.is_loading() {
        *desk.incidents.latest.lock() = None;
        return Err(Error::Loading.into());
    }
    let (waivers, now_ms) = faults::in_force(serving).await?;
    let windows = serving.leadership.call(|leader| {
        let open = leader.waivers().iter().filter(|it| it.is_in_force(leader.now_us()));
        Vec::from_iter(open.filter(|it| it.window().is_some()).cloned())
    });
    let (windows, mut new) =
        (windows.await?, Grouping { network: serving.network()?, ..old.clone() });
    if state.ports.as_ref().is_none_or(|it| it.is_behind(head.base, head.position)) {
        // If this is broken off, the next round reads them afresh.
        let (ports, known) = (state.ports.take(), old.cut_offs.clone());
        let followed = serving.read(move |ledger| follow_ports(ledger, ports, known, now_ms));
        let (ports, cut_offs) = followed.await?;
        new.cut_offs = keep(serving, cut_offs).await?;
        state.ports = Some(ports);
    }
    let labels = ledger.blob(LABELS_BLOB);
    if labels != state.labels || !Arc::ptr_eq(&new.network, &old.network) {
        let network = new.network.clone();
        new.labels = serving.read(move |it| Ok(labels_of(it).by_switch(&network))).await?.into();
    }
    let register = desk.tracking.latest().filter(|it| it.base == head.base).unwrap_or_default();
    let (paging, terms) = (desk.pager.latest().unwrap_or_default(), waivers.len() + windows.len());
    let is_same = Arc::ptr_eq(&new.cut_offs, &old.cut_offs)
        && Arc::ptr_eq(&new.labels, &old.labels)
        && state.listed.as_ref().is_some_and(|it| {
            Arc::ptr_eq(&it.0, &register) && Arc::ptr_eq(&it.1, &paging) && it.2 == terms
        });
    (*desk.incidents.grouping.lock(), state.labels) = (new.clone(), labels);
    if new.cut_offs.all.iter().any(needs_subnets) {
        desk.incidents.uncounted.notify_one();
    }
    if let Some(latest) = desk.incidents.latest().filter(|_| is_same) {
        return Ok(latest);
    }
    state.listed = None;
    let listed = Some((register.clone(), paging.clone(), terms));
    let list = serving.read(move |_| {
        let open = register.open_faults(&waivers);
        let mut faults = paging.complete(open, &register, &waivers, &new.network);
        waive_maintenance(&mut faults, &windows);
        let windows = Vec::from_iter(windows.iter().filter_map(|it| it.window()).cloned());
        Ok(Arc::from_iter(new.groups(&faults, &windows).into_iter().map(|it| it.incident)))
    });
    let list = list.await?;
    (state.listed, *desk.incidents.latest.lock()) = (listed, Some(list.clone()));
    Ok(list)
}

fn follow_ports(
    ledger: &Ledger,
    ports: Option<DownPorts>,
    mut cut_offs: Arc<CutOffs>,
    now_ms: u64,
) -> Result<(DownPorts, Arc<CutOffs>), Error> {
    if ports.is_none() {
        cut_offs = faults::load::<CutOffs>(ledger, CUT_OFFS_BLOB).unwrap_or_default().into();
    }
    let (ports, has_changed) = DownPorts::of(ledger, ports, now_ms)?;
    if has_changed {
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        Arc::make_mut(&mut cut_offs).update(&ports, &network);
    }
    Ok((ports, cut_offs))
}

/// Returns them once the log has them.
async fn keep<S>(serving: &Serving<'_, S>, new: Arc<CutOffs>) -> Result<Arc<CutOffs>, Stop> {
    let old = serving.leadership.desk.incidents.grouping().cut_offs;
    if new.all == old.all && (new.base == old.base || new.all.is_empty()) {
        return Ok(old);
    }
    faults::store(serving, CUT_OFFS_BLOB, new.clone()).await?;
    Ok(new)
}

/// Those of the base never had any that could be reached.
fn needs_subnets(own: &hopcheck_faults::incidents::CutOff) -> bool {
    !own.has_subnets && own.since.position > Position(0)
}

async fn count_subnets(serving: &Background<'_>) -> Result<(), Stop> {
    let shared = &serving.leadership.desk.incidents;
    let Grouping { network, cut_offs, .. } = shared.grouping();
    let asked = Vec::from_iter(cut_offs.all.iter().filter(|it| needs_subnets(it)).cloned());
    let Some(position) = asked.iter().map(|it| it.since.position).max() else { return Ok(()) };
    let ledger = serving.node.ledger.clone();
    let read = contained(async move {
        let ids = |all: &BTreeSet<Name>| {
            BTreeSet::from_iter(all.iter().filter_map(|it| network.switch_id(it)))
        };
        let groups = Vec::from_iter(asked.iter().map(|it| ids(&it.switches)));
        let found =
            super::maintenance::subnets(&ledger, &network, &groups, position.max(ledger.oldest()))?;
        let found = found.into_iter().map(|all| Vec::from_iter(all.into_iter().map(|it| it.1)));
        Ok::<BTreeMap<_, Vec<Prefix>>, Error>(
            asked.into_iter().map(|it| it.switches).zip(found).collect(),
        )
    });
    let read = in_background("subnets".into(), STACK_BYTES, read).await;
    let mut found = read.ok_or(Stop::Retry)?.ok_or_else(Stop::panicked)??;
    let mut state = shared.state.lock().await;
    let mut cut_offs = CutOffs::clone(&shared.grouping().cut_offs);
    for own in &mut cut_offs.all {
        if let Some(subnets) = found.remove(&own.switches) {
            (own.subnets, own.has_subnets) = (subnets, true);
        }
    }
    let cut_offs = keep(serving, cut_offs.into()).await?;
    (shared.grouping.lock().cut_offs, state.listed) = (cut_offs, None);
    Ok(())
}

fn labels_of(ledger: &Ledger) -> Labels {
    faults::load(ledger, LABELS_BLOB).unwrap_or_default()
}

/// A line for each incident, and then those that say why faults may be missing. It waits for no audit.
pub async fn serve(serving: &Serving<'_>) -> Result<Vec<String>, Stop> {
    let register = faults::latest(serving).await;
    let (_, gaps) = faults::tracked(serving, &register).await?;
    Ok(round(serving).await?.iter().map(line).chain(gaps).collect())
}

/// A line for each of the labels. A new file comes with whether it may be empty, and its call's attempt.
pub async fn labels(
    serving: &Serving<'_>,
    new: Option<(Bytes, bool, u64)>,
) -> Result<Vec<String>, Stop> {
    if let Some((file, allow_empty, attempt)) = new {
        let network = serving.network()?;
        let read = work(serving, move |_| {
            Ok(Labels::parse(&network, &file).and_then(|it| {
                match it.0.is_empty() && !allow_empty {
                    true => Err(NO_LABELS.into()),
                    false => Ok(stored::encode(&it)),
                }
            }))
        });
        let value = read.await?;
        let set = move |leader: &mut Leader| {
            leader.log(&Entry::Blob { name: LABELS_BLOB.into(), value: Some(value?.into()) });
            Ok(Taken::Done)
        };
        let _state = serving.leadership.desk.incidents.state.lock().await;
        serving.obey(Order::Labels, attempt, set).await?;
    }
    serving.read(|it| Ok(labels_of(it).0.iter().map(line).collect())).await
}
