//! Runs the fault tracker through one term, and answers requests about faults.
//!
//! The register is in the log before anyone hears of what it says, so a new leader goes on from a
//! state that is no older than any alert or answer.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_cluster::message::Question;
use hopcheck_cluster::reads::STACK_BYTES;
use hopcheck_engine::Audit;
use hopcheck_faults::{Limits, Register, Tracker};
use hopcheck_ledger::{Entry, Error};
use hopcheck_model::{Position, Waiver};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use super::inquiries::{line, too_complex, unmodelled};
use super::requests::{Serving, Stop};
use crate::process::{in_background, machine_memory_bytes};

const BLOB: &str = "faults";
/// A round that loads tables is followed by a pause this many times as long, within these bounds.
const PAUSE_FACTOR: u32 = 4;
const PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(10)];
/// While the log is busy a survey has a round this often, since each stores the register.
const BUSY_ROUND: Duration = Duration::from_secs(1);
/// What a survey's tables take, and the share of the machine's memory that they may keep.
const BYTES_PER_RULE: u64 = 40;
const MEMORY_SHARE: u64 = 4;
/// How long a round may survey steps one by one.
const SURVEY: Duration = Duration::from_secs(60);
/// How long it may wait for a burst of steps to end.
const BURST: Duration = Duration::from_secs(5);
/// The log is calm while it has fewer steps than this a second.
const CALM_RATE: f64 = 200.0;
/// A tracker in doubt has the shards audited once the log has been calm for this long: if that is
/// quick or an alert waits for it, and otherwise.
const CALM: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// But no sooner after the last audit than this many times as long as it took.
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
}

pub type Locked<'a> = MappedMutexGuard<'a, (Tracker, Register)>;
/// Serves no caller.
pub type Background<'a> = Serving<'a, ()>;

impl Tracking {
    pub fn open_count(&self) -> u64 {
        self.latest().map_or(0, |register| register.open_count() as u64)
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
            let stored =
                serving.node.ledger.head().blobs.get(BLOB).and_then(|it| Register::decode(it));
            let register = stored.unwrap_or_default();
            serving.office.desk.tracking.publish(&register);
            let room = machine_memory_bytes().map(|all| all / MEMORY_SHARE / BYTES_PER_RULE);
            let limits =
                Limits { loaded: room.map_or(usize::MAX, |it| it as usize), ..Limits::default() };
            (Tracker::new(register.clone(), limits), register)
        })
    })
}

/// Waits for this node's term to begin, and works until it is aborted.
pub async fn run(node: Arc<super::LogNode>) {
    let office =
        node.office.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
    if let Some(office) = &office {
        let serving = Serving { node: &node, office, sender: () };
        tokio::join!(track(&serving), super::alerts::send(&serving));
    }
}

async fn track(serving: &Background<'_>) {
    let (mut pause, mut audited_at, mut audit_time) = (PAUSES[0], Instant::now(), Duration::ZERO);
    let (mut last, mut last_at, mut calm_since) =
        (Default::default(), Instant::now(), Instant::now());
    let mut put_off_since = None;
    loop {
        sleep(pause).await;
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
        if is_busy
            && tracker.can_put_off(&head)
            && started - *put_off_since.get_or_insert(started) < BURST
        {
            pause = PAUSES[0];
            continue;
        }
        put_off_since = None;
        if !tracker.is_in_doubt() {
            audited_at = audited_at.max(started - audit_time * AUDIT_PAUSE_FACTOR);
        }
        let can_wait = tracker.is_large() && !tracker.register.holds_an_alert();
        let is_calm = started - calm_since >= CALM[usize::from(can_wait)];
        let is_due = started - audited_at
            >= if is_calm { audit_time * AUDIT_PAUSE_FACTOR } else { AUDIT_EVERY };
        // Counting waits for a round without steps, so that it delays no history.
        let is_idle = head.stored <= tracker.register.through;
        let round = match tracker.next_stop(&head, is_idle) {
            _ if head.is_loading() => Ok(()),
            _ if tracker.is_in_doubt() && is_due => audit(serving, &mut state).await.map(|_| {
                (audited_at, audit_time) =
                    (Instant::now(), started.elapsed().min(AUDIT_EVERY / AUDIT_PAUSE_FACTOR));
            }),
            Some(to) => advance(serving, &mut state, (to, is_idle), None).await,
            None => Ok(()),
        };
        pause = match state.0.is_surveying() {
            true if state.0.register.through < head.stored => Duration::ZERO,
            true if is_busy => BUSY_ROUND.saturating_sub(started.elapsed()),
            true => PAUSES[0],
            false => (started.elapsed() * PAUSE_FACTOR).clamp(PAUSES[0], PAUSES[1]),
        };
        if let Err(Stop::Failed(reason)) = round {
            tracing::debug!(reason, "faults couldn't be followed, and will be tried again");
        }
    }
}

pub async fn serve(serving: &Serving<'_>, cleared: bool, quick: bool) -> Result<Vec<String>, Stop> {
    let (audit, register) = match serving.office.desk.tracking.latest().filter(|_| quick) {
        Some(register) => (None, register),
        None => {
            let mut state = lock(serving).await;
            let audit = if quick { None } else { Some(audit(serving, &mut state).await?) };
            (audit, Arc::new(state.0.register.clone()))
        }
    };
    let (waivers, now_ms) = in_force(serving).await?;
    let unaudited = audit.as_ref().and_then(|audit| too_complex(&audit.too_complex));
    let through = register.through;
    let switches = match &audit {
        _ if cleared => 0,
        Some(_) => serving.read(move |it| super::past::unmodelled_switches(it, &[through])).await?,
        None => serving.office.call(|leader| leader.status().unmodelled_switches).await? as usize,
    };
    let faults = match audit {
        _ if cleared => register.cleared_faults(),
        Some(audit) => register.annotate(audit.faults, &waivers, now_ms),
        None => register.open_faults(&waivers),
    };
    Ok(faults.iter().map(line).chain(unaudited).chain(unmodelled(switches)).collect())
}

/// The waivers in force, and the Unix time in milliseconds.
pub async fn in_force<S>(serving: &Serving<'_, S>) -> Result<(Vec<Waiver>, u64), Stop> {
    let waivers = serving.office.call(|leader| {
        let active = leader.waivers().iter().filter(|it| leader.now_us() < it.expires_us);
        (active.cloned().collect(), leader.now_us() / 1000)
    });
    Ok(waivers.await?)
}

/// Has the shards audited, and brings the tracker to that cut.
async fn audit<S: Sync>(serving: &Serving<'_, S>, state: &mut Locked<'_>) -> Result<Audit, Stop> {
    let base = serving.node.ledger.head().base;
    let (position, audit) = serving.audit_by(Question::Audit).await?;
    let mut progress = serving.node.ledger.progress();
    progress.wait_for(|it| it.stored >= position).await.map(drop).map_err(|_| Stop::Retry)?;
    if serving.node.ledger.head().base != base {
        return Err(Error::Loading.into());
    }
    advance(serving, state, (position, false), Some(audit.clone())).await?;
    Ok(audit)
}

async fn advance<S: Sync>(
    serving: &Serving<'_, S>,
    state: &mut Locked<'_>,
    (to, is_idle): (Position, bool),
    audit: Option<Audit>,
) -> Result<(), Stop> {
    let (now_ms, mut tracker) = (in_force(serving).await?.1, state.0.fork());
    let ledger = serving.node.ledger.clone();
    let advanced = in_background("faults".into(), STACK_BYTES, async move {
        let (ledger, started) = (&ledger, Instant::now());
        tracker.advance(ledger, to, (now_ms, is_idle), &|| started.elapsed() > SURVEY)?;
        audit.iter().try_for_each(|audit| tracker.reconcile(ledger, audit, now_ms))?;
        Ok::<_, Error>(tracker)
    });
    let tracker = advanced.await.ok_or(Stop::Retry)??;
    keep(serving, state, tracker).await
}

/// Makes this the tracker, once its register is in the log.
pub async fn keep<S: Sync>(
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
