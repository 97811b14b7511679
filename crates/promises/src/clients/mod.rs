//! The clients, which share one thread and one record.

mod admin;
mod branch;
mod copies;
mod gated;
mod keyed;
mod readers;
mod streams;
mod timed;

use crate::check::as_settled;
use crate::incident::UnderWay;
use crate::record::{Event, Id, Mode, RELEASED, Record, Request, Way};
use crate::wants::WANTS;
use crate::world::{self, Mix, Switch::Leaf, Switch::Spine};
use crate::{Load, Remote};
use futures::FutureExt;
use hopcheck_client::{Client, Error, Session, SessionOptions, Target};
use hopcheck_model::input::Input;
use hopcheck_model::{Position, Verdict};
use parking_lot::Mutex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

/// Whatever takes longer than this on a whole cluster is taken never to end.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Short enough that many verdicts are owed even between the faults.
const RELEASE: Duration = Duration::from_millis(10);

/// A local cluster's limit on held changes, which a flood passes at its gateway.
pub const HELD_CHANGES: usize = 1200;

/// What the clients share.
pub struct Stage {
    /// The gateways, in each of their rotations.
    targets: Vec<Target>,
    rng: RefCell<ChaCha8Rng>,
    notes: Notes,
    is_over: Cell<bool>,
    /// The load is past its end. Clients that don't wait for verdicts then hold back, or a starved
    /// cluster would never get to the others.
    is_wanting: Cell<bool>,
    haste: usize,
    mix: Mix,
    /// Counts sessions, from the seed. Each is of another sort than the last.
    sessions: Cell<u64>,
    /// For `after`: a change of each streaming switch that is sure to be sent.
    promised: RefCell<BTreeMap<String, u64>>,
    /// Switches that are blind spots until their clients resync them.
    clashed: RefCell<BTreeSet<String>>,
    incident: UnderWay,
    /// Calls that have been answered, and whose copies may therefore alter nothing.
    settled: RefCell<Vec<(Id, copies::Call)>>,
}

#[derive(Clone)]
struct Notes {
    start: Instant,
    record: Arc<Mutex<Record>>,
}

impl Notes {
    fn add(&self, event: Event) {
        self.record.lock().events.push((self.start.elapsed().as_millis() as u64, event));
    }
}

/// One client.
struct Actor<'a> {
    stage: &'a Stage,
    name: &'static str,
    client: Client,
    rng: ChaCha8Rng,
}

/// An open session, and the verdicts that it has yet to be asked for.
struct Stream {
    session: Session,
    way: Way,
    verdicts: mpsc::UnboundedReceiver<Verdict>,
    unanswered: usize,
}

impl Stage {
    pub fn new(remote: &Remote, Load { seed, haste, mix, .. }: Load) -> anyhow::Result<Stage> {
        let mut servers: Vec<&str> = remote.server.split(',').collect();
        let mut targets = Vec::new();
        for _ in 0..servers.len() {
            let target = Target::new(&servers.join(","))?;
            targets.push(match &remote.credential {
                Some(path) => target.with_credential(path)?,
                None => target,
            });
            servers.rotate_left(1);
        }
        Ok(Stage {
            targets,
            rng: ChaCha8Rng::seed_from_u64(seed).into(),
            notes: Notes { start: Instant::now(), record: Arc::default() },
            is_over: false.into(),
            is_wanting: false.into(),
            haste,
            mix,
            sessions: seed.into(),
            promised: RefCell::default(),
            clashed: RefCell::default(),
            incident: UnderWay::default(),
            settled: RefCell::default(),
        })
    }

    pub fn note(&self, event: Event) {
        self.notes.add(event);
    }

    pub fn into_record(self) -> Record {
        std::mem::take(&mut self.notes.record.lock())
    }

    pub fn fork_rng(&self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut self.rng.borrow_mut())
    }

    pub fn client(&self, gateway: usize) -> Client {
        Client::new(&self.targets[gateway % self.targets.len()])
    }

    fn actor(&self, name: &'static str, gateway: usize) -> Actor<'_> {
        Actor { stage: self, name, client: self.client(gateway), rng: self.fork_rng() }
    }

    pub async fn load(&self) -> anyhow::Result<()> {
        timeout(PATIENCE, self.actor("early", 0).ask_too_early()).await??;
        let base = Input::new("the base", std::io::Cursor::new(world::base(self.mix).join("\n")))?;
        let loaded = timeout(PATIENCE, self.client(0).load(base, drop)).await??;
        anyhow::ensure!(loaded.bad_lines == 0, "the cluster has another network");
        self.note(Event::Loaded(self.mix));
        Ok(())
    }

    /// Runs every client until `faults` ends, and then until each has all its answers.
    pub async fn perform(
        &self,
        faults: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let mut count = 0;
        let mut names = Vec::new();
        let mut actor = |name| {
            count += 1;
            names.push(name);
            self.actor(name, count)
        };
        let mut clients = match self.mix {
            Mix::Gated => vec![
                actor("eager0").gate_eagerly(&[Spine(0), Spine(3), Leaf(0)]).boxed_local(),
                actor("eager1").gate_eagerly(&[Spine(1), Leaf(1)]).boxed_local(),
                actor("eager2").gate_eagerly(&[Spine(2)]).boxed_local(),
            ],
            Mix::Full | Mix::Plain => vec![
                actor("orderly")
                    .stream_in_order(&[Spine(0), Spine(3), Leaf(0)], false)
                    .boxed_local(),
                actor("hurried").stream_in_order(&[Spine(2)], true).boxed_local(),
                actor("disorderly").stream_out_of_order(&[Spine(1), Leaf(1)]).boxed_local(),
                actor("repeater").repeat().boxed_local(),
                actor("ring").report_in_time().boxed_local(),
                actor("blind").blind_and_ask().boxed_local(),
                actor("tardy").report_a_day_late().boxed_local(),
            ],
        };
        clients.extend([
            actor("gate2").gate(Leaf(2), false).boxed_local(),
            actor("gate3").gate(Leaf(3), false).boxed_local(),
            actor("gate4").gate_eagerly(&[Leaf(4)]).boxed_local(),
            actor("gate5").gate(Leaf(5), true).boxed_local(),
            actor("atomic").gate_atomically([Leaf(6), Leaf(7)]).boxed_local(),
            actor("keyed0").gate_under_keys([Leaf(8), Leaf(9)]).boxed_local(),
            actor("keyed1").gate_under_keys([Leaf(8), Leaf(9)]).boxed_local(),
            actor("bad day").cause_incidents().boxed_local(),
            actor("searcher").search().boxed_local(),
            actor("dry").dry_run().boxed_local(),
            actor("admin").administer().boxed_local(),
            actor("follower").follow().boxed_local(),
            actor("historian").look_back().boxed_local(),
            actor("auditor").audit().boxed_local(),
            actor("operator").follow_shards().boxed_local(),
            actor("waiver").waive_briefly().boxed_local(),
            actor("chronicler").list_cleared_faults().boxed_local(),
            actor("inspector").only_audit().boxed_local(),
        ]);
        names.push("copier");
        clients.push(Actor::copier(self).copy_calls().boxed_local());
        let clients = names.into_iter().zip(clients).map(async |(name, client)| {
            let overdue = async {
                self.until_over().await;
                sleep(PATIENCE).await;
            };
            let trouble = tokio::select! {
                ended = client => ended.err().map(|error| format!("{name} failed: {error}")),
                () = overdue => Some(format!("{name} still waits, long after the last fault")),
            };
            trouble.into_iter().for_each(|text| self.note(Event::Trouble(text)));
        });
        let faults = faults.inspect(|_| self.is_over.set(true));
        tokio::join!(faults, futures::future::join_all(clients)).0?;
        if !self.in_time("settling", self.actor("settler", 0).settle()).await
            && let Ok(Ok(status)) = timeout(PATIENCE, self.client(0).status()).await
        {
            self.note(Event::Trouble(format!("the status was then {status}")));
        }
        Ok(())
    }

    /// Waits until the record has all that the lies need, and says whether it has only now.
    /// What was sent up to here must be answered as soon as if the load had ended.
    pub async fn go_on_while_wanting(&self) -> bool {
        // No lie is told about a gated mix.
        let mut lacking = if self.mix == Mix::Gated { Vec::new() } else { WANTS.to_vec() };
        let (start, sent) = (Instant::now(), self.notes.record.lock().events.len());
        let trouble = loop {
            {
                let record = self.notes.record.lock();
                // On a starved machine nearly every verdict is owed first.
                let settled = as_settled(&record);
                lacking.retain(|(_, is_met)| !is_met(&settled));
                if start.elapsed() > PATIENCE
                    && let Some(id) = record.first_unanswered().filter(|&id| id < sent)
                {
                    break format!("request {id} still waits, long after the last fault");
                }
            }
            let Some((what, _)) = lacking.first() else { return self.is_wanting.replace(false) };
            if start.elapsed() > 10 * PATIENCE {
                break format!("the clients never came to {what}");
            }
            if !self.is_wanting.replace(true) {
                self.note(Event::Wanting(lacking.iter().map(|it| it.0.into()).collect()));
            }
            sleep(Duration::from_millis(500)).await;
        };
        self.note(Event::Trouble(trouble));
        false
    }

    /// Reads the whole history, and the state that it has led to.
    pub async fn read_back(&self) {
        self.in_time("reading back", self.actor("reader", 0).read_back()).await;
    }

    /// Whether the work succeeded.
    async fn in_time(&self, what: &str, work: impl Future<Output = Result<(), Error>>) -> bool {
        match timeout(PATIENCE, work).await {
            Ok(Ok(())) => return true,
            Ok(Err(error)) => self.note(Event::Trouble(format!("{what} failed: {error}"))),
            Err(_) => self.note(Event::Trouble(format!("{what} never ended"))),
        }
        false
    }

    async fn until_over(&self) {
        while !self.is_over.get() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// A position that has lately been acknowledged.
    fn recent_position(&self) -> Position {
        let record = self.notes.record.lock();
        record.iter().rev().find_map(|(_, event)| event.acknowledges()).unwrap_or_default()
    }
}

impl Actor<'_> {
    /// Waits for some milliseconds, and says whether to go on.
    async fn rest(&mut self, ms: Range<u64>) -> bool {
        sleep(Duration::from_millis(self.rng.random_range(ms))).await;
        !self.stage.is_over.get()
    }

    /// Notes a request that is about to be sent, and returns its id and the text of its lines.
    fn begin(&self, way: Way, mut lines: Vec<Value>) -> (Id, Vec<String>) {
        let notes = &self.stage.notes;
        let events = &mut notes.record.lock().events;
        let id = events.len();
        if let Way::Changes { .. } = way {
            lines.iter_mut().enumerate().for_each(|(n, line)| line["meta"] = json!([id, n]));
        }
        let lines: Vec<String> = lines.iter().map(Value::to_string).collect();
        let request = Request { client: self.name.into(), way, lines: lines.clone() };
        events.push((notes.start.elapsed().as_millis() as u64, Event::Sent(request)));
        (id, lines)
    }

    fn open(&self, mode: Mode, deadline_ms: Option<u64>) -> Stream {
        let (if_safe, deadline) = (mode == Mode::Gated, deadline_ms.map(Duration::from_millis));
        let number = self.stage.sessions.replace(self.stage.sessions.get().wrapping_add(1));
        let (acks, own_connection) =
            (!number.is_multiple_of(5), (!number.is_multiple_of(3)).then_some(0));
        let release = RELEASED.contains(&self.name).then_some(RELEASE);
        let options = SessionOptions {
            if_safe,
            deadline,
            release,
            acks,
            own_connection,
            ..Default::default()
        };
        let ((tell, verdicts), notes) = (mpsc::unbounded_channel(), self.stage.notes.clone());
        let (session, driver) = self.client.session(options, move |event| match event {
            hopcheck_client::Event::Held { .. } => {}
            hopcheck_client::Event::Settled { id, verdict } => {
                notes.add(Event::Settled(id as Id, verdict.into()));
            }
            hopcheck_client::Event::Acked { id, position } => {
                notes.add(Event::Acked(id as Id, position));
            }
            hopcheck_client::Event::Answered { id, verdict } => {
                notes.add(Event::Answered(id as Id, 0, verdict.clone().into()));
                _ = tell.send(verdict);
            }
        });
        let (name, notes) = (self.name, self.stage.notes.clone());
        tokio::spawn(driver.map(move |ended| {
            if let Err(error) = ended {
                notes.add(Event::Trouble(format!("a session of {name} failed: {error}")));
            }
        }));
        let way = Way::Changes { mode, atomic: false, deadline: deadline.is_some() };
        Stream { session, way, verdicts, unanswered: 0 }
    }

    fn send(&self, stream: &mut Stream, change: Value) -> Id {
        let (id, mut lines) = self.begin(stream.way, vec![change]);
        stream.session.send(id as u64, lines.remove(0).into());
        stream.unanswered += 1;
        id
    }
}

impl Stream {
    /// How many verdicts have yet to come.
    fn backlog(&self) -> usize {
        self.unanswered - self.verdicts.len()
    }

    async fn next_verdict(&mut self) -> Result<Verdict, Error> {
        let ended = || Error::Rejected("its session has ended".into());
        self.unanswered -= 1;
        self.verdicts.recv().await.ok_or_else(ended)
    }

    async fn until_unanswered(&mut self, most: usize) -> Result<(), Error> {
        while self.unanswered > most {
            self.next_verdict().await?;
        }
        Ok(())
    }

    /// Has its held lines answered `held`.
    async fn give_up(mut self) -> Result<(), Error> {
        self.session.finish(true);
        self.until_unanswered(0).await
    }

    async fn close(mut self) -> Result<(), Error> {
        self.until_unanswered(0).await?;
        self.session.sync().await;
        self.session.finish(false);
        while self.verdicts.recv().await.is_some() {}
        Ok(())
    }
}

/// Makes a call again for as long as the cluster is out of reach.
pub async fn insist<T, F: Future<Output = Result<T, hopcheck_client::Error>>>(
    call: impl Fn() -> F,
) -> Result<T, hopcheck_client::Error> {
    loop {
        match call().await {
            Err(hopcheck_client::Error::Unreachable(_)) => {}
            ended => return ended,
        }
    }
}
