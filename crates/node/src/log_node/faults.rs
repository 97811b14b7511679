//! Runs the fault tracker through one term, and answers requests about faults.
//!
//! The register is in the log before anyone hears of what it says, so a new leader goes on from a
//! state that is no older than any alert or answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hopcheck_cluster::message::Question;
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_engine::{Audit, Excuses};
use hopcheck_faults::{Alarms, Limits, Orphans, Register, Tracker, stored};
use hopcheck_ledger::{Base, Entry, Error, Head, Ledger};
use hopcheck_model::{Position, Scope, Waiver};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, watch};
use tokio::time::{Instant, sleep};

use super::inquiries::{line, too_complex, unmodelled};
use super::requests::{Serving, Stop};
use crate::process::{on_own_thread, thread_time};

const BLOB: &str = "faults";
const UNAUDITED: &str = r#"{"incomplete":true,"unaudited":true}"#;
/// A round has one thread, and is followed by a pause this many times its processor time.
const PAUSE_FACTOR: u32 = 4;
const LEAST_PAUSE: Duration = Duration::from_millis(200);
/// How much processor time a round may spend on auditing small tables after each step.
const EXACT: Duration = Duration::from_secs(2);
/// The log is calm while it has fewer steps than this a second.
const CALM_RATE: f64 = 200.0;
/// A tracker in doubt has the shards audited at once if an alert waits for that, or else once the log
/// has been calm for this long: in small tables, and in large ones.
const CALM: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// But no sooner after the last audit than this many times as long as the shards and the tracker
/// were at it.
const AUDIT_PAUSE_FACTOR: u32 = 10;
/// And this often if the log is never calm.
const AUDIT_EVERY: Duration = Duration::from_secs(600);
/// With no news, the register is still stored after this many steps, to bound a new leader's replay.
const STORE_STEPS: u64 = 200_000;

/// One term's tracker.
#[derive(Default)]
pub struct Tracking {
    /// The tracker, and its register as the log has it.
    state: Mutex<Option<(Tracker, Register)>>,
    /// The register as of the last round, for those who won't wait for the one that is running.
    latest: std::sync::Mutex<Option<Arc<Register>>>,
    /// When the last round that has ended began.
    round_at: std::sync::Mutex<Option<Instant>>,
    pub alarms: watch::Sender<Option<Arc<Alarms>>>,
    /// What the sender has for the alarms to take over.
    pub orphans: watch::Sender<Option<Arc<Orphans>>>,
    /// Whether an alert waits for an audit.
    pub is_awaited: AtomicBool,
    /// Whether someone has been told that the base has yet to be audited.
    is_missed: AtomicBool,
}

pub type Locked<'a> = MappedMutexGuard<'a, (Tracker, Register)>;
/// Serves no caller.
pub type Background<'a> = Serving<'a, ()>;

impl Tracking {
    /// `None` until the base has been audited.
    pub fn open_count(&self, base: Base) -> Option<u64> {
        self.latest().filter(|it| it.knows(base)).map(|it| it.open_count() as u64)
    }

    /// Whether a register's list may lack a fault that stands.
    pub fn may_lack_a_fault(&self, register: &Register, head: &Head) -> bool {
        let round_at = *self.round_at.lock().expect("nothing panics under it");
        let behind_ms = round_at.map_or(u64::MAX, |it| it.elapsed().as_millis() as u64);
        register.may_lack_a_fault(head.stored, behind_ms)
    }

    pub fn latest(&self) -> Option<Arc<Register>> {
        self.latest.lock().expect("nothing panics under it").clone()
    }

    fn publish(&self, register: &Register) {
        let register = Arc::new(register.clone());
        *self.latest.lock().expect("nothing panics under it") = Some(register);
    }
}

pub async fn lock<'a, S>(serving: &Serving<'a, S>) -> Locked<'a> {
    MutexGuard::map(serving.office.desk.tracking.state.lock().await, |state| {
        state.get_or_insert_with(|| {
            let register: Register = load(&serving.node.ledger, BLOB).unwrap_or_default();
            serving.office.desk.tracking.publish(&register);
            (Tracker::new(register.clone(), Limits::default()), register)
        })
    })
}

/// One of a later format stops the node, which would otherwise overwrite it.
pub fn load<T: DeserializeOwned>(ledger: &Ledger, name: &str) -> Option<T> {
    let unknown = || panic!("this release can't read the log's `{name}`; run a newer one");
    ledger.head().blobs.get(name).map(|bytes| stored::decode(bytes).unwrap_or_else(unknown))
}

pub async fn store<T: Serialize + Send + Sync + 'static>(
    serving: &Background<'_>,
    name: &str,
    value: Arc<T>,
) -> Result<(), Stop> {
    let value = serving.read(move |_| Ok(stored::encode(&*value))).await?;
    let entry = Entry::Blob { name: name.into(), value: Some(value.into()) };
    serving.node.log.propose(serving.office.term, entry.encode()).await?;
    Ok(())
}

/// Waits for this node's term to begin, and works until it is aborted.
pub async fn run(node: Arc<super::LogNode>) {
    let office =
        node.office.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
    if let Some(office) = &office {
        let serving = Serving { node: &node, office, sender: () };
        tokio::join!(
            track(&serving),
            super::alarms::follow(&serving),
            super::alerts::follow_unmodelled(&serving),
            super::alerts::send(&serving)
        );
    }
}

async fn track(serving: &Background<'_>) {
    let (mut pause, mut audited_at, mut audit_time) = (LEAST_PAUSE, Instant::now(), Duration::ZERO);
    let (mut last, mut last_at, mut calm_since) =
        (Default::default(), Instant::now(), Instant::now());
    loop {
        sleep(pause).await;
        let Ok((waivers, now_ms)) = in_force(serving).await else { continue };
        let mut state = lock(serving).await;
        let (head, started) = (serving.node.ledger.head(), Instant::now());
        let (base, position) = std::mem::replace(&mut last, (head.base, head.position));
        let steps = head.position.0.saturating_sub(position.0);
        let is_busy = steps as f64 > CALM_RATE * (started - last_at).as_secs_f64();
        last_at = started;
        if base != head.base || is_busy {
            calm_since = started;
        }
        let tracker = &state.0;
        if !tracker.is_in_doubt() {
            audited_at = audited_at.max(started - audit_time * AUDIT_PAUSE_FACTOR);
        }
        let is_awaited = serving.office.desk.tracking.is_awaited.load(Ordering::Relaxed);
        let is_calm = is_awaited || started - calm_since >= CALM[usize::from(tracker.is_large())];
        let lacks_an_answer = tracker.register.lacks_an_answer(&waivers);
        let needs_the_shards = tracker.is_in_doubt()
            || !tracker.holds_the_tables() && (is_awaited || lacks_an_answer && tracker.is_large());
        // The faults of a large base are unknown until then, so whoever wants them doesn't wait for calm.
        let is_urgent = tracker.is_large()
            && tracker.register.audited.is_none()
            && (serving.office.desk.tracking.is_missed.swap(false, Ordering::Relaxed)
                || !super::alerts::settings(&serving.node.ledger).urls().is_empty());
        let is_due = is_urgent
            || started - audited_at
                >= if is_calm { audit_time * AUDIT_PAUSE_FACTOR } else { AUDIT_EVERY };
        let round = match tracker.is_behind(&head, now_ms)
            || lacks_an_answer && tracker.holds_the_tables()
        {
            _ if head.is_loading() => Ok(Duration::ZERO),
            _ if needs_the_shards && is_due => {
                audit(serving, &mut state).await.map(|(.., cost)| {
                    audit_time = (cost.shards + cost.tracker).min(AUDIT_EVERY / AUDIT_PAUSE_FACTOR);
                    audited_at = Instant::now();
                    cost.tracker
                })
            }
            true => advance(serving, &mut state, head.stored, Audited::No).await,
            false => Ok(Duration::ZERO),
        };
        if round.is_ok() {
            *serving.office.desk.tracking.round_at.lock().expect("nothing panics under it") =
                Some(started);
        }
        pause = round
            .as_ref()
            .map_or(started.elapsed(), |&spent| spent * PAUSE_FACTOR)
            .max(LEAST_PAUSE);
        if let Err(Stop::Failed(reason)) = round {
            tracing::debug!(reason, "faults couldn't be followed, and will be tried again");
        }
    }
}

pub async fn serve(serving: &Serving<'_>, cleared: bool, quick: bool) -> Result<Vec<String>, Stop> {
    let _held = serving.node.ledger.hold_present();
    let (audit, register) = match serving.office.desk.tracking.latest().filter(|_| quick) {
        Some(register) => (None, register),
        None => {
            let mut state = lock(serving).await;
            match quick {
                true => (None, Arc::new(state.0.register.clone())),
                false => audit(serving, &mut state).await.map(|it| (Some(it.0), it.1.into()))?,
            }
        }
    };
    let (waivers, now_ms) = in_force(serving).await?;
    let head = serving.node.ledger.head();
    let (base, tracking) = (head.base, &serving.office.desk.tracking);
    let is_behind =
        quick && !cleared && register.knows(base) && tracking.may_lack_a_fault(&register, &head);
    let audited = register.audited.filter(|_| is_behind);
    let behind =
        audited.map(|at| format!(r#"{{"incomplete":true,"unaudited":true,"audited_at":{at}}}"#));
    let gap = match &audit {
        Some(audit) => too_complex(&audit.too_complex),
        None if cleared => None,
        None if register.knows(base) => too_complex(&register.too_complex),
        None => {
            serving.office.desk.tracking.is_missed.store(true, Ordering::Relaxed);
            Some(UNAUDITED.into())
        }
    };
    let through = register.through;
    let switches = match &audit {
        _ if cleared => 0,
        Some(_) => {
            serving
                .read(move |it| {
                    super::past::unmodelled_switches(it, &[through], &Scope::everything())
                })
                .await?
        }
        None => serving.office.call(|leader| leader.status().unmodelled_switches).await? as usize,
    };
    let faults = match audit {
        _ if cleared => register.cleared_faults(),
        Some(audit) => register.annotate(audit.faults, &waivers, now_ms),
        None if register.base != base => Vec::new(),
        None => register.open_faults(&waivers),
    };
    Ok(faults.iter().map(line).chain(gap).chain(behind).chain(unmodelled(switches)).collect())
}

/// The waivers in force for findings, and the Unix time in milliseconds.
pub async fn in_force<S>(serving: &Serving<'_, S>) -> Result<(Vec<Waiver>, u64), Stop> {
    let waivers = serving.office.call(|leader| {
        let active = leader.waivers().iter().filter(|it| it.is_in_force(leader.now_us()));
        (active.filter(|it| !it.is_for_unmodelled).cloned().collect(), leader.now_us() / 1000)
    });
    Ok(waivers.await?)
}

/// What the shards have said of the position that the tracker is to reach.
enum Audited {
    No,
    Whole(Audit),
    Beyond(Arc<Excuses>, Audit),
}

/// What an audit cost. Waiting for a shard that is down costs nothing.
struct Cost {
    /// How long they were at it.
    shards: Duration,
    /// Its processor time.
    tracker: Duration,
}

/// Has the shards audited, and brings the tracker to that cut. Then it asks them what the excuses
/// leave of each fault, unless the tracker can tell. Returns the first audit, the register at its
/// cut, and the cost of it all.
async fn audit<S: Sync>(
    serving: &Serving<'_, S>,
    state: &mut Locked<'_>,
) -> Result<(Audit, Register, Cost), Stop> {
    let _held = serving.node.ledger.hold_present();
    let (position, audit, mut shards) = ask(serving, Question::Audit).await?;
    let mut spent = advance(serving, state, position, Audited::Whole(audit.clone())).await?;
    let mut register = state.0.register.clone();
    let asked = register.question(&in_force(serving).await?.0).map(Arc::new);
    if let Some(asked) = asked.filter(|_| !state.0.holds_the_tables()) {
        let (position, left, took) = ask(serving, Question::AuditBeyond(asked.clone())).await?;
        shards += took;
        register.handle_answer(&asked, &left, &*serving.network()?);
        spent += advance(serving, state, position, Audited::Beyond(asked, left)).await?;
    }
    Ok((audit, register, Cost { shards, tracker: spent }))
}

/// Returns once the verdicts up to the audit's position are stored.
async fn ask<S: Sync>(
    serving: &Serving<'_, S>,
    question: Question,
) -> Result<(Position, Audit, Duration), Stop> {
    let base = serving.node.ledger.head().base;
    let (position, audit, took) = serving.audit_by(question).await?;
    let mut progress = serving.node.ledger.progress();
    progress.wait_for(|it| it.stored >= position).await.map(drop).map_err(|_| Stop::Retry)?;
    if serving.node.ledger.head().base != base {
        return Err(Error::Loading.into());
    }
    Ok((position, audit, took))
}

async fn advance<S: Sync>(
    serving: &Serving<'_, S>,
    state: &mut Locked<'_>,
    to: Position,
    audited: Audited,
) -> Result<Duration, Stop> {
    let ((waivers, now_ms), mut tracker) = (in_force(serving).await?, state.0.fork());
    let network = serving.network()?;
    let ledger = serving.node.ledger.clone();
    // Requests wait for the lock that this holds, so it gives way by its pauses, and not by priority.
    let advanced = on_own_thread("faults".into(), STACK_BYTES, async move {
        tracker.advance(&ledger, to, now_ms, &|| thread_time() > EXACT)?;
        match &audited {
            Audited::No => {}
            Audited::Whole(audit) => tracker.reconcile(&ledger, audit, now_ms)?,
            Audited::Beyond(asked, audit) => tracker.register.handle_answer(asked, audit, &network),
        }
        tracker.answer(&ledger, &waivers)?;
        Ok::<_, Error>((tracker, thread_time()))
    });
    let (tracker, spent) = advanced.await.ok_or(Stop::Retry)??;
    keep(serving, state, tracker).await.map(|()| spent)
}

/// Makes this the tracker, once its register is in the log.
async fn keep<S: Sync>(
    serving: &Serving<'_, S>,
    state: &mut Locked<'_>,
    tracker: Tracker,
) -> Result<(), Stop> {
    let (register, stored) = (&tracker.register, &state.1);
    if register.has_news_for(stored) || register.through.0 >= stored.through.0 + STORE_STEPS {
        let copy = register.clone();
        let (value, copy) = serving.read(move |_| Ok((copy.encode(), copy))).await?;
        let entry = Entry::Blob { name: BLOB.into(), value: Some(value.into()) };
        serving.node.log.propose(serving.office.term, entry.encode()).await?;
        state.1 = copy;
    }
    serving.office.desk.tracking.publish(register);
    state.0 = tracker;
    Ok(())
}
