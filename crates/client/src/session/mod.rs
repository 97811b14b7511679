//! A stream of changes and their verdicts that outlives any gateway.

mod beacon;
mod driver;
mod outbox;
mod reorder;
mod resend;

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use hopcheck_model::{Position, Verdict};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::beacon::Beacon;
use self::driver::Driver;
pub use self::outbox::Mark;
use self::outbox::Outbox;
pub(crate) use self::outbox::is_untimed_resync;
use crate::{Client, Error, MeantLog};

/// The [`SessionOptions::release`] of a switch that reports as it goes.
pub const USUAL_RELEASE: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub struct SessionOptions {
    /// Record a change only if it is safe or expected at its own position.
    pub if_safe: bool,
    /// The caller will confirm or undo each pending change, so none counts as installed because its time is over.
    pub will_confirm: bool,
    /// With `if_safe`, lines may leave out their `seq`, and the gate gives each its switch's next.
    /// A session rides out failures by itself. A key lets another one, after a crash, send the same
    /// lines in the same order without recording any twice.
    pub key: Option<hopcheck_api::Key>,
    /// Answer `unknown` (`deadline`) this long after [`Session::send`], even with no gateway.
    pub deadline: Option<Duration>,
    /// Answer `unknown` (`owed`) for a report that is acknowledged and has no verdict after this long, so that its
    /// switch's later verdicts needn't wait. Its own follows, unless the `deadline` passes first.
    pub release: Option<Duration>,
    /// Report [`Event::Acked`] too.
    pub acks: bool,
    /// Keep a connection for this session alone, as a switch does, at the gateway with this number
    /// (modulo their count) whenever it works. Sessions otherwise share their client's.
    pub own_connection: Option<usize>,
    /// Fail at any other log. This rules out `own_connection`.
    pub log: Option<MeantLog>,
    /// Fail rather than send an untimed resync again to a restored log. It would end the switch's blind spot,
    /// though the lost log may have had later changes. A sender that resyncs after each restore needs none of this.
    pub keeps_resyncs_to_their_log: bool,
}

/// What is said of a line, under the id that it was sent with.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every event is of the large variant")]
pub enum Event {
    Held {
        id: u64,
        waits_for: String,
    },
    Acked {
        id: u64,
        position: Position,
    },
    /// Exactly one for each line. It is the last that is said of it, unless it is `owed`.
    Answered {
        id: u64,
        verdict: Verdict,
    },
    /// The verdict of a line that was answered `owed`. Those of its switch's later lines may have come already.
    Settled {
        id: u64,
        verdict: Verdict,
    },
}

/// The sending side of a session. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Session {
    shared: Arc<SharedSession>,
}

struct SharedSession {
    state: Mutex<SessionState>,
    deadline: Option<Duration>,
    /// Wakes whoever waits for a condition on the state.
    changed: Notify,
}

#[derive(Default)]
struct SessionState {
    outbox: Outbox,
    /// Counts calls, so that an abandoned one takes nothing more from the outbox.
    call: u64,
    /// The current call, when it has nothing to send.
    idle_call: Option<Waker>,
    /// The current call's, if it has been given one.
    beacon: Option<Beacon>,
}

impl SharedSession {
    fn next_deadline(&self) -> Option<Instant> {
        self.deadline.and_then(|wait| Instant::now().checked_add(wait))
    }

    fn update<T>(&self, change: impl FnOnce(&mut Outbox) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state.outbox);
        let idle_call = state.idle_call.take();
        drop(state);
        idle_call.into_iter().for_each(Waker::wake);
        self.changed.notify_waiters();
        result
    }

    async fn until(&self, holds: impl Fn(&Outbox) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock().outbox) {
                return;
            }
            changed.await;
        }
    }
}

impl Client {
    /// Opens a session. The future does the work and calls `report`, so it must be polled. It ends
    /// after [`Session::finish`], once every line has been answered and settled.
    pub fn session<F: FnMut(Event) + Send + 'static>(
        &self,
        options: SessionOptions,
        report: F,
    ) -> (Session, impl Future<Output = Result<(), Error>> + Send + use<F>) {
        let (state, changed) = Default::default();
        let shared = Arc::new(SharedSession { state, deadline: options.deadline, changed });
        shared.state.lock().outbox.is_gated = options.if_safe;
        let driver = Driver::new(self.gateways.clone(), shared.clone(), options, report);
        (Session { shared }, driver.run())
    }
}

impl Session {
    /// Queues one line of a change file. It never waits: see [`Self::room`].
    pub fn send(&self, id: u64, line: Bytes) {
        self.send_with_mark(id, line, None);
    }

    /// Queues several lines at once.
    pub fn send_all(&self, lines: impl IntoIterator<Item = (u64, Bytes)>) {
        let deadline = self.shared.next_deadline();
        let push = |outbox: &mut Outbox| {
            outbox.now = Some(Instant::now());
            lines.into_iter().for_each(|(id, line)| outbox.push(id, line, deadline));
        };
        self.shared.update(push);
    }

    /// Queues a line, and a progress report that travels with it.
    pub fn send_with_mark(&self, id: u64, line: Bytes, mark: Option<Mark>) {
        let deadline = self.shared.next_deadline();
        self.shared.update(|outbox| {
            outbox.now = Some(Instant::now());
            outbox.push(id, line, deadline);
            mark.into_iter().for_each(|mark| outbox.mark(mark));
        });
    }

    /// Reports progress, after the lines already queued. It replaces a report not yet sent, unless a
    /// resync came between. A session that reports for one switch sends most as datagrams, if those
    /// get through.
    pub fn mark(&self, mark: Mark) {
        let mut state = self.shared.state.lock();
        if state.beacon.as_mut().is_some_and(|beacon| beacon.carry(&mark)) {
            return state.outbox.keep_mark(mark);
        }
        drop(state);
        self.shared.update(|outbox| outbox.lone_mark(mark));
    }

    /// Has this added to the `time_us` of lines. Marks are left as they are.
    pub fn set_time_offset(&self, offset_us: i64) {
        self.shared.update(|outbox| outbox.time_offset_us = offset_us);
    }

    /// Waits until few enough lines are unanswered that more should be sent.
    pub async fn room(&self) {
        self.shared.until(Outbox::has_room).await;
    }

    /// Waits until the log's leader has seen everything queued so far.
    pub async fn sync(&self) {
        self.shared.update(Outbox::ask_for_sync);
        self.shared.until(Outbox::is_synced).await;
    }

    /// Ends the input. Lines that stay held are waited for, unless a line was refused or not
    /// recorded, or `give_up_held` is set: they are then answered `unknown` (`held`).
    pub fn finish(&self, give_up_held: bool) {
        self.shared.update(|outbox| outbox.finish(give_up_held));
    }
}
