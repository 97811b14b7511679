//! The cluster's record of one switch: the `seq`s of its changes, and how long it may be trusted.
//!
//! The switch is a source, so the cluster trusts the record only up to the time of its last progress
//! report. That time moves on only while [the record is complete](State::is_complete). So whatever keeps
//! a change from the cluster, the proxy's own death included, makes the switch a blind spot.
//!
//! The gate numbers gated changes, and a report takes the next number. So the two aren't under way
//! together, unless a port's change has waited too long. Nobody waits for a report: one that fails leaves the record outdated, until a resync.
//!
//! So does a number that another sender has taken. The gate may pass a dead proxy's change after its
//! successor's resync. That is pending for 30 s, in which it has to be noticed.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopcheck_api::InstallResult;
use hopcheck_client::{Error, Span};
use hopcheck_model::json::{self, Json};
use hopcheck_model::{Expect, Match, Name, Network, Op, Outcome, Seq, Unmodelled, Verdict};
use parking_lot::Mutex;
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::{Notify, oneshot};

use crate::cluster::Cluster;
use crate::config::Mode;
use crate::{parts, ports};

/// In a longer outage, one resync takes the place of all further reports.
const MOST_UNANSWERED: usize = 1000;
const MOST_EXPECTED: usize = 10_000;
/// After 30 s the cluster may take a gated change to be installed, though nobody has confirmed it.
const SURELY_PENDING: Duration = Duration::from_secs(25);
/// A port's change waits so long for the open proposals, whose verdicts may be waiting for it.
const PORTS_WAIT: Duration = Duration::from_millis(500);
/// The id of the unmodelled rule of a switch that can't be read.
pub const UNREAD: &str = "unread";

pub struct Record {
    pub switch: Name,
    pub cluster: Arc<Cluster>,
    pub mode: Mode,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    last_seq: Seq,
    /// The cluster has been asked for its last `seq` since the record was last found outdated.
    is_seq_checked: bool,
    /// The cluster may lack what it was sent, or have more.
    is_outdated: bool,
    /// It says only that the switch can't be read, which is true whatever the switch does. With that rule's id.
    unmodelled: Option<&'static str>,
    open_reports: usize,
    open_proposals: usize,
    /// These wait for the open reports.
    unsent_proposals: Vec<(Bytes, oneshot::Sender<Verdict>)>,
    /// When the oldest change was gated whose install isn't over.
    gated_at: Option<Instant>,
    /// Likewise of those that will never be installed. They stay pending until a resync.
    abandoned_gated_at: Option<Instant>,
    ports: Vec<Op>,
    /// Newer than `ports`. The first of those changes was made in the span, and has waited for the open proposals since.
    unsent_ports: Option<(Vec<Op>, Span)>,
    /// The gate may have taken an open report's number.
    is_seq_contested: bool,
    /// The [`Lapse`]s that last.
    lapses: usize,
    /// How often the switch may have changed unseen, and how many of those came before the last reading.
    doubts: u64,
    doubts_read: u64,
    /// For a switch that tells of its changes after the event: up to when it has.
    horizon: Option<Instant>,
    /// How far behind the present that stays, when all is well.
    lag: Duration,
    /// The timestamp of the earliest that it has told of, and that has yet to be reported.
    unreported_us: Option<i64>,
    /// The faults that unreported writes were meant to make. The resync that has those writes names them.
    expected: Vec<Expect>,
    /// The latest, unless the cluster has been told.
    progress: Option<Progress>,
    /// When the record was last complete.
    complete_at: Option<Instant>,
    /// The switch may have had tables that no report tells of, since the record was last complete.
    has_missed: bool,
    /// The log has been restored, and only its date shows the cluster that a resync wasn't read before that.
    is_restored: bool,
}

/// The switch had come no further than `seq` until this moment, or this timestamp if that is earlier.
pub struct Progress {
    pub at: Instant,
    pub before_us: Option<i64>,
    pub seq: Seq,
    /// How far behind the present that moment stays, when all is well.
    pub lag: Duration,
}

/// While this lives, the switch's tables may change ahead of the record.
pub struct Lapse(Arc<Record>);

/// A reading of the switch that has begun. It answers only the doubts from before that.
pub struct Reading {
    doubts: u64,
}

/// Who has asked for a change, and what faults they mean it to make.
#[derive(Default)]
pub struct Origin {
    pub controller: Option<SocketAddr>,
    pub expect: Option<Box<RawValue>>,
}

const OWN_ORIGIN: Option<hopcheck_model::Origin> = Some(hopcheck_model::Origin::Proxy);

#[derive(Clone, Copy, Serialize)]
struct Line<'a> {
    switch: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    seq: Option<Seq>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    resync: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_us: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    span_us: Option<NonZeroU32>,
    #[serde(serialize_with = "serialize_ops")]
    ops: (&'a Network, &'a [Op]),
    #[serde(skip_serializing_if = "Option::is_none")]
    expect: Option<&'a RawValue>,
    /// On a gated write, and on a resync, which settles the installs of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    origin: Option<hopcheck_model::Origin>,
    meta: Meta,
}

#[derive(Clone, Copy, Serialize)]
struct Meta {
    #[serde(flatten)]
    note: Note,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    simulated: bool,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    Controller(Option<SocketAddr>),
    Undoes(Seq),
    Proxy(&'static str),
}

impl State {
    /// Whether the changes up to `last_seq` come to what the switch has now, but for pending ones.
    fn is_complete(&self, now: Instant) -> bool {
        let mut gated_at = [self.gated_at, self.abandoned_gated_at].into_iter().flatten();
        let has_the_tables = self.lapses == 0
            && self.doubts_read == self.doubts
            && gated_at.all(|it| now < it + SURELY_PENDING);
        !self.is_outdated
            && !self.is_seq_contested
            && self.unsent_ports.is_none()
            && (has_the_tables || self.unmodelled.is_some())
    }

    fn make_progress(&mut self, now: Instant) {
        if self.is_complete(now) {
            (self.complete_at, self.has_missed) = (Some(now), false);
            let horizon = self.horizon.filter(|_| self.unmodelled.is_none());
            let (at, before_us) = (horizon.unwrap_or(now), horizon.and(self.unreported_us));
            self.progress = Some(Progress { at, before_us, seq: self.last_seq, lag: self.lag });
        }
    }

    fn needs_reading(&self) -> bool {
        self.needs_resync() || self.doubts_read < self.doubts
    }

    fn needs_resync(&self) -> bool {
        self.is_outdated || self.abandoned_gated_at.is_some()
    }

    fn can_report(&self) -> bool {
        self.can_send() && self.open_proposals == 0
    }

    fn can_send(&self) -> bool {
        self.is_seq_checked && self.open_reports < MOST_UNANSWERED
    }

    fn note_outdated(&mut self) {
        (self.is_outdated, self.is_seq_checked) = (true, false);
    }
}

impl Record {
    pub fn new(switch: Name, mode: Mode, cluster: Arc<Cluster>) -> Arc<Self> {
        let state = State { is_outdated: true, ..State::default() }.into();
        Arc::new(Self { switch, cluster, mode, state, changed: Notify::new() })
    }

    pub fn poll_progress(self: &Arc<Self>) -> Option<Progress> {
        let mut state = self.state.lock();
        self.send_what_waits(&mut state);
        state.make_progress(Instant::now());
        state.progress.take()
    }

    pub fn lapse(self: &Arc<Self>) -> Lapse {
        self.update(|it| it.lapses += 1);
        Lapse(self.clone())
    }

    pub fn has_lapse(&self) -> bool {
        self.state.lock().lapses > 0
    }

    pub async fn lapses_over(&self) {
        self.until(|it| it.lapses == 0 || it.unmodelled.is_some()).await;
    }

    /// The switch may have changed unseen, so it has to be read.
    pub fn note_doubt(self: &Arc<Self>) {
        self.update(|it| it.doubts += 1);
    }

    /// The cluster may lack what it was sent.
    pub fn note_outdated(self: &Arc<Self>) {
        self.update(State::note_outdated);
    }

    /// The switch may have had tables that no report will tell of. Call this while the record isn't complete.
    pub fn note_missed(&self) {
        self.state.lock().has_missed = true;
    }

    pub fn set_restored(&self, is_restored: bool) {
        self.state.lock().is_restored = is_restored;
    }

    pub fn is_outdated(&self) -> bool {
        self.state.lock().is_outdated
    }

    /// The id of the rule which says that nothing is known of the switch.
    pub fn unmodelled_by(&self) -> Option<&'static str> {
        self.state.lock().unmodelled
    }

    pub fn last_seq(&self) -> Seq {
        self.state.lock().last_seq
    }

    /// Whether another sender has taken this `seq`. An open proposal's verdict may yet account for it.
    pub fn is_foreign(&self, recorded: Seq) -> bool {
        let state = self.state.lock();
        state.open_proposals == 0 && recorded > state.last_seq
    }

    /// Others may gate changes for a switch that only tells of them afterwards.
    pub fn has_other_writers(&self) -> bool {
        self.state.lock().horizon.is_some()
    }

    /// For a write that only a resync will tell of. A blanket `expect` would cover the rest of that too.
    pub fn keep_expected(&self, origin: &Origin) {
        let (network, expected) = (self.cluster.network(), &mut self.state.lock().expected);
        let items =
            origin.expect.iter().flat_map(|it| serde_json::from_str::<Vec<&RawValue>>(it.get()));
        let before = expected.len();
        expected.extend(
            items.flatten().flat_map(|it| json::parse_expect(&network, it.get().as_bytes())),
        );
        if expected.len() > before
            && (expected.len() > MOST_EXPECTED || Expect::is_blanket(expected))
        {
            expected.truncate(before);
        }
    }

    pub fn needs_reading(&self) -> bool {
        self.state.lock().needs_reading()
    }

    pub async fn reading_needed(&self) {
        self.until(State::needs_reading).await;
    }

    pub fn can_report(&self) -> bool {
        self.state.lock().can_report()
    }

    /// Waits, through any outage, until all that has been sent is answered. Returns the last `seq`.
    pub async fn settle(self: &Arc<Self>) -> Result<Seq, Error> {
        self.until(|it| it.open_reports + it.open_proposals == 0).await;
        if !self.state.lock().is_seq_checked {
            let last = self.cluster.last_seq(&self.switch).await?;
            self.update(|it| (it.last_seq, it.is_seq_checked) = (it.last_seq.max(last), true));
        }
        Ok(self.state.lock().last_seq)
    }

    /// Waits for the answers to the reports, and says whether the cluster has them all.
    pub async fn is_accepted(&self) -> bool {
        self.until(|it| it.open_reports == 0).await;
        !self.state.lock().is_outdated
    }

    /// The switch has made this change at some time in the span.
    pub fn report(self: &Arc<Self>, span: Span, network: &Network, ops: &[Op], origin: &Origin) {
        self.update(|it| self.send_within(it, span, self.line_from(origin, network, ops)));
    }

    pub fn report_at(self: &Arc<Self>, time_us: i64, network: &Network, ops: &[Op]) {
        let line = Line { time_us: Some(time_us), ..self.line(network, ops, Note::Proxy("gNMI")) };
        self.update(|it| self.send_report(it, line));
    }

    pub fn declare_lag(&self, lag: Duration) {
        self.state.lock().lag = lag;
    }

    pub fn set_horizon(&self, told_until: Instant, unreported_us: Option<i64>) {
        let mut state = self.state.lock();
        (state.horizon, state.unreported_us) = (Some(told_until), unreported_us);
    }

    /// Takes the rules that say which ports are up, as they have been from some time in the span. They are
    /// reported as soon as they can be.
    pub fn set_ports(self: &Arc<Self>, rules: Vec<Op>, span: Span) {
        self.update(|state| {
            let first = state.unsent_ports.take().map_or(span, |(_, first)| first);
            state.unsent_ports = (rules != state.ports).then_some((rules, first));
        });
    }

    /// `None` if its outcome couldn't be reported.
    pub fn begin_reading(&self) -> Option<Reading> {
        let state = self.state.lock();
        state.can_report().then_some(Reading { doubts: state.doubts })
    }

    /// Resyncs, unless the record is known to have these rules. What was pending ends with a resync,
    /// since the record then has what the switch has.
    pub fn finish_reading<'a>(
        self: &Arc<Self>,
        reading: Reading,
        network: &Network,
        rules: impl Iterator<Item = &'a Op>,
        are_as_reported: bool,
    ) {
        self.update(|state| {
            if state.needs_resync() || !are_as_reported {
                self.resync(state, network, rules);
            }
            (state.doubts_read, state.unmodelled) = (reading.doubts, None);
        });
    }

    /// Records that nothing is known of the switch, and says whether that is news.
    pub fn fail_reading(self: &Arc<Self>, _: Reading, id: &'static str, why: String) -> bool {
        self.update(|state| {
            let is_news = state.unmodelled.replace(id) != Some(id);
            if is_news || state.needs_resync() {
                let all = Unmodelled { id: id.into(), matching: Match::ANY, hook: None, why };
                self.resync(state, &self.cluster.network(), [Op::SetUnmodelled(all.into())].iter());
            }
            is_news
        })
    }

    /// Call [`Self::end_installs`] once it has been confirmed, undone or put in doubt.
    pub fn gate(
        self: &Arc<Self>,
        network: &Network,
        ops: &[Op],
        origin: &Origin,
    ) -> oneshot::Receiver<Verdict> {
        let line = Line { origin: OWN_ORIGIN, ..self.line_from(origin, network, ops) };
        let (line, (tell, verdict)) = (line.encode(), oneshot::channel());
        self.update(|state| {
            state.open_proposals += 1;
            state.unsent_proposals.push((line, tell));
            state.gated_at.get_or_insert_with(Instant::now);
        });
        verdict
    }

    pub fn wait(&self, seq: Seq) -> impl Future<Output = Result<InstallResult, Error>> + use<> {
        self.cluster.installer.wait(&self.switch, seq)
    }

    pub fn confirm(&self, seq: Seq) {
        drop(self.cluster.installer.confirm(&self.switch, seq));
    }

    pub fn undo(self: &Arc<Self>, seq: Seq, network: &Network, inverse: &[Op]) {
        self.update(|it| self.send_report(it, self.line(network, inverse, Note::Undoes(seq))));
    }

    /// Has a resync take back whatever the gate has passed, or yet passes, and isn't installed. The
    /// progress goes on meanwhile: the resync waits for the gate's answers, and those wait for the progress.
    pub fn abandon_installs(self: &Arc<Self>) {
        self.update(|it| it.abandoned_gated_at = it.abandoned_gated_at.or(it.gated_at));
    }

    pub fn end_installs(&self) {
        self.state.lock().gated_at = None;
    }

    /// Lines are numbered and sent under one lock, so they go out in order.
    fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let now = Instant::now();
        state.make_progress(now);
        let result = change(&mut state);
        self.send_what_waits(&mut state);
        state.make_progress(now);
        drop(state);
        self.changed.notify_waiters();
        result
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    fn send_what_waits(self: &Arc<Self>, state: &mut State) {
        let is_due = |(_, span): &mut (_, Span)| {
            state.open_proposals == 0 || span.until.elapsed() > PORTS_WAIT
        };
        if state.can_send()
            && !state.is_outdated
            && let Some((ports, span)) = state.unsent_ports.take_if(is_due)
        {
            let ops = ports::change(&state.ports, &ports);
            state.ports = ports;
            if !ops.is_empty() {
                let network = self.cluster.network();
                state.is_seq_contested |= state.open_proposals > 0;
                let line = self.line(&network, &ops, Note::Proxy("gNMI"));
                self.send_since(state, span.since, line);
            }
        }
        if state.open_reports == 0 {
            for (line, tell) in state.unsent_proposals.drain(..) {
                self.send_proposal(line, tell);
            }
        }
    }

    fn resync<'a>(
        self: &Arc<Self>,
        state: &mut State,
        network: &Network,
        rules: impl Iterator<Item = &'a Op>,
    ) {
        state.unsent_ports.take().into_iter().for_each(|(rules, _)| state.ports = rules);
        let rules = rules.cloned().chain(state.ports.iter().cloned());
        let ops = Vec::from_iter([Op::Clear].into_iter().chain(rules));
        state.abandoned_gated_at = None;
        // It may have been found outdated again during the reading.
        state.is_outdated = !state.is_seq_checked;
        // A skipped number tells the cluster that the tables since the last progress report aren't known,
        // and it calls the resync `unchecked`.
        state.last_seq.0 +=
            u64::from(state.horizon.is_some() || state.has_missed || state.is_restored);
        let expected = std::mem::take(&mut state.expected);
        let expect = to_raw_value(&Vec::from_iter(expected.iter().map(|it| Json(network, it))));
        let expect = expect.as_deref().ok().filter(|_| !expected.is_empty());
        let line = Line { resync: true, expect, ..self.line(network, &ops, Note::Proxy("resync")) };
        let time_us = self.cluster.time_us(Instant::now()).filter(|_| state.is_restored);
        self.send_report(state, Line { time_us, origin: OWN_ORIGIN, ..line });
    }

    /// A time would vouch for the tables until then, so there is none while they have long been unknown.
    fn send_since(self: &Arc<Self>, state: &mut State, since: Instant, line: Line) {
        match state.complete_at.is_some_and(|it| !Span::until_now(it).is_vague()) {
            true => self.send_within(state, Span::until_now(since), line),
            false => self.send_report(state, line),
        }
    }

    fn send_within(self: &Arc<Self>, state: &mut State, span: Span, line: Line) {
        let (time_us, span_us) = self.cluster.date(span).unzip();
        let span_us = span_us.and_then(NonZeroU32::new);
        self.send_report(state, Line { time_us, span_us, ..line });
    }

    fn send_report(self: &Arc<Self>, state: &mut State, line: Line) {
        let (network, ops) = line.ops;
        for (index, part) in parts::split(network, ops).iter().enumerate() {
            let resync = line.resync && index == 0;
            self.send_part(state, Line { ops: (network, part), resync, ..line });
        }
    }

    fn send_part(self: &Arc<Self>, state: &mut State, line: Line) {
        (state.last_seq, state.open_reports) = (state.last_seq.next(), state.open_reports + 1);
        let (record, line) = (self.clone(), Line { seq: Some(state.last_seq), ..line });
        let tells_of_a_state = line.time_us.is_some() || line.resync;
        self.cluster.send(false, line.encode(), move |verdict| {
            record.update(|state| {
                state.open_reports -= 1;
                state.is_seq_contested &= state.open_reports > 0;
                if verdict.is_none_or(|it| it.result == Outcome::Refused) {
                    state.note_outdated();
                    state.has_missed |= tells_of_a_state;
                }
            });
        });
    }

    fn send_proposal(self: &Arc<Self>, line: Bytes, tell: oneshot::Sender<Verdict>) {
        let record = self.clone();
        self.cluster.send(true, line, move |verdict| {
            let verdict = verdict.expect("only a report is given up");
            record.update(|state| {
                state.open_proposals -= 1;
                if let (Some(seq), Some(true)) = (verdict.seq, verdict.recorded) {
                    if seq != state.last_seq.next() {
                        state.note_outdated();
                    }
                    state.last_seq = state.last_seq.max(seq);
                }
            });
            drop(tell.send(verdict));
        });
    }

    fn line<'a>(&'a self, network: &'a Network, ops: &'a [Op], note: Note) -> Line<'a> {
        Line {
            switch: &self.switch,
            seq: None,
            resync: false,
            time_us: None,
            span_us: None,
            ops: (network, ops),
            expect: None,
            origin: None,
            meta: Meta { note, simulated: self.cluster.is_simulated },
        }
    }

    fn line_from<'a>(
        &'a self,
        origin: &'a Origin,
        network: &'a Network,
        ops: &'a [Op],
    ) -> Line<'a> {
        let line = self.line(network, ops, Note::Controller(origin.controller));
        Line { expect: origin.expect.as_deref(), ..line }
    }
}

impl Lapse {
    /// Ends it with no word of what the switch has done meanwhile.
    pub fn end_in_doubt(self) {
        self.0.note_doubt();
    }
}

impl Drop for Lapse {
    fn drop(&mut self) {
        self.0.update(|it| it.lapses -= 1);
    }
}

impl Line<'_> {
    fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a change is plain data").into()
    }
}

fn serialize_ops<S: Serializer>(
    &(network, ops): &(&Network, &[Op]),
    out: S,
) -> Result<S::Ok, S::Error> {
    out.collect_seq(ops.iter().map(|op| Json(network, op)))
}
