//! The cluster's record of one switch, and the `seq`s of its changes.
//!
//! The gate numbers gated changes, and a report takes the next number. So the two are never under way
//! together. Nobody waits for a report: one that fails leaves the record outdated, until a resync.

use std::net::SocketAddr;
use std::sync::Arc;

use hopcheck_api::InstallResult;
use hopcheck_client::Error;
use hopcheck_model::json::Json;
use hopcheck_model::{Name, Network, Op, Outcome, Seq, Verdict};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::{oneshot, watch};

use crate::cluster::Cluster;

/// In a longer outage, one resync takes the place of all further reports.
const MOST_UNANSWERED: usize = 1000;

pub struct Record {
    pub switch: Name,
    pub cluster: Arc<Cluster>,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    last_seq: Seq,
    /// The cluster has been asked for its last `seq` since the record was last found outdated.
    is_seq_checked: bool,
    is_outdated: bool,
    open_reports: usize,
    open_proposals: usize,
}

/// Who has asked for a change, and what faults they mean it to make.
#[derive(Default)]
pub struct Origin {
    pub controller: Option<SocketAddr>,
    pub expect: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct Line<'a> {
    switch: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    seq: Option<Seq>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    resync: bool,
    ops: Vec<Json<'a, Op>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expect: Option<&'a RawValue>,
    meta: Note,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Note {
    Controller(Option<SocketAddr>),
    Undoes(Seq),
    Proxy(&'static str),
}

impl Record {
    pub fn new(switch: Name, cluster: Arc<Cluster>) -> Self {
        Self {
            switch,
            cluster,
            state: watch::Sender::new(State { is_outdated: true, ..State::default() }),
        }
    }

    pub fn note_outdated(&self) {
        self.state.send_modify(State::note_outdated);
    }

    pub fn is_outdated(&self) -> bool {
        self.state.borrow().is_outdated
    }

    pub async fn outdated(&self) {
        drop(self.state.subscribe().wait_for(|it| it.is_outdated).await);
    }

    pub fn can_report(&self) -> bool {
        let state = self.state.borrow();
        state.is_seq_checked && state.open_proposals == 0 && state.open_reports < MOST_UNANSWERED
    }

    /// Waits, through any outage, until all that has been sent is answered and the last `seq` is known.
    pub async fn settle(&self) -> Result<(), Error> {
        drop(self.state.subscribe().wait_for(|it| it.open_reports + it.open_proposals == 0).await);
        if !self.state.borrow().is_seq_checked {
            let last = self.cluster.last_seq(&self.switch).await?;
            self.state
                .send_modify(|it| (it.last_seq, it.is_seq_checked) = (it.last_seq.max(last), true));
        }
        Ok(())
    }

    pub fn report(&self, network: &Network, ops: &[Op], origin: &Origin) {
        self.send_report(self.line(network, ops, origin));
    }

    pub fn report_ports(&self, ops: &[Op]) {
        let (network, origin) = (self.cluster.network(), Origin::default());
        self.send_report(Line { meta: Note::Proxy("gNMI"), ..self.line(&network, ops, &origin) });
    }

    /// What was pending ends with it, since the record then has what the switch has.
    pub fn resync<'a>(&self, network: &Network, rules: impl Iterator<Item = &'a Op>) {
        let ops = Vec::from_iter([Op::Clear].into_iter().chain(rules.cloned()));
        let origin = Origin::default();
        self.state.send_modify(|it| it.is_outdated = false);
        let line =
            Line { resync: true, meta: Note::Proxy("resync"), ..self.line(network, &ops, &origin) };
        self.send_report(line);
    }

    /// Sends it at once. Call this only once the reports have [settled](Self::settle).
    pub fn gate(
        &self,
        network: &Network,
        ops: &[Op],
        origin: &Origin,
    ) -> oneshot::Receiver<Verdict> {
        let (state, (tell, verdict)) = (self.state.clone(), oneshot::channel());
        state.send_modify(|it| it.open_proposals += 1);
        self.cluster.send(true, self.line(network, ops, origin).encode(), move |verdict| {
            let verdict = verdict.expect("only a report is given up");
            state.send_modify(|it| {
                it.open_proposals -= 1;
                if let (Some(seq), Some(true)) = (verdict.seq, verdict.recorded) {
                    it.last_seq = it.last_seq.max(seq);
                }
            });
            drop(tell.send(verdict));
        });
        verdict
    }

    pub fn wait(&self, seq: Seq) -> impl Future<Output = Result<InstallResult, Error>> + use<> {
        self.cluster.installer.wait(&self.switch, seq)
    }

    pub fn confirm(&self, seq: Seq) {
        drop(self.cluster.installer.confirm(&self.switch, seq));
    }

    pub fn undo(&self, seq: Seq, network: &Network, inverse: &[Op]) {
        let origin = Origin::default();
        self.send_report(Line { meta: Note::Undoes(seq), ..self.line(network, inverse, &origin) });
    }

    fn line<'a>(&'a self, network: &'a Network, ops: &'a [Op], origin: &'a Origin) -> Line<'a> {
        Line {
            switch: &self.switch,
            seq: None,
            resync: false,
            ops: ops.iter().map(|op| Json(network, op)).collect(),
            expect: origin.expect.as_deref(),
            meta: Note::Controller(origin.controller),
        }
    }

    fn send_report(&self, mut line: Line) {
        self.state.send_modify(|it| {
            (it.last_seq, it.open_reports) = (it.last_seq.next(), it.open_reports + 1);
            line.seq = Some(it.last_seq);
        });
        let state = self.state.clone();
        self.cluster.send(false, line.encode(), move |verdict| {
            state.send_modify(|it| {
                it.open_reports -= 1;
                if verdict.is_none_or(|it| it.result == Outcome::Refused) {
                    it.note_outdated();
                }
            });
        });
    }
}

impl State {
    fn note_outdated(&mut self) {
        (self.is_outdated, self.is_seq_checked) = (true, false);
    }
}

impl Line<'_> {
    fn encode(&self) -> bytes::Bytes {
        serde_json::to_vec(self).expect("a change is plain data").into()
    }
}
