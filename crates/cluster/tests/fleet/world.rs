//! A leader, a ledger and verifiers in one thread, with queues for links and a clock that is stepped.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_cluster::message::*;
use hopcheck_cluster::{
    Builder, Forked, Host, Leader, LinkId, Output, Replica, Room, Settings, ShardId, TrailNeed,
    reads,
};
use hopcheck_engine::Engine;
use hopcheck_ledger::{Entry, Ledger, LedgerMachine, Placed, Rules};
use hopcheck_log::Machine;
use hopcheck_model::{Change, Judgement, Key, Name, Network, Position, Seq};
use hopcheck_order::review::Task;
use hopcheck_pool::Pool;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const TICK_US: u64 = 10_000;
pub const REPLICAS: usize = 2;
pub const HELD_CHANGES: usize = 50_000;
pub const GATEWAY: LinkId = LinkId(0);

thread_local! {
    /// The time, for replicas.
    static CLOCK: Cell<std::time::Duration> = Cell::default();
}

pub struct Verifier {
    pub paused: bool,
    /// Whether it takes every step for safe, and then judges a sample again.
    pub has_a_bug: bool,
    /// The load that each of its replicas claims.
    pub load: f32,
    /// What it adds to that for each step that the replica has applied since it last said.
    pub load_per_step: f32,
    applied_lately: BTreeMap<ShardId, usize>,
    /// How many steps its replicas have been fed.
    pub applied: usize,
    /// How often one was built again for being wasteful.
    pub renewed: usize,
    pub pool: Pool,
    pub slices_a_tick: usize,
    /// How many steps the pool has been given, those that it has judged, and what it found.
    pub started: usize,
    pub judged: Vec<Position>,
    pub found: Vec<Judgement>,
    /// How many of those answers have a witness that another shard had shown.
    pub spared: usize,
    /// The most steps that one of its replicas has had open.
    pub most_open: usize,
    /// How often a trail has asked for steps, and for tables.
    pub trails_fed: usize,
    pub trails_built: usize,
    /// How often a fork has brought a replica all the re-proofs that it had postponed.
    pub reproved: usize,
    /// The chance that the link breaks before each thing that a trail is sent.
    pub trail_loss: f64,
    trail_supplies: BTreeMap<ShardId, VecDeque<Supply>>,
    room: Room,
    /// How busy it says that its machine is.
    pub busy: f32,
    /// Whether it takes feeds more slowly than they come.
    pub is_slow: bool,
    /// How many ticks it takes over a question, in which it goes on reporting.
    pub question_ticks: u64,
    /// How many steps it weighs in a tick, besides.
    pub weighed_a_tick: u64,
    /// Likewise for a rewind.
    pub rewound_a_tick: u64,
    ticks_at_question: u64,
    /// The chance in each tick that the tables for a fork come.
    pub fork_chance: f64,
    forked: Vec<(ShardId, u64, Question, Forked)>,
    /// How often a feed has had to wait for a rewrite's tables.
    pub feeds_stopped: usize,
    /// How many rules and steps came then.
    pub fetched: usize,
    started_us: u64,
    settings: hopcheck_engine::Settings,
    link: LinkId,
    machine: Name,
    inbox: VecDeque<ToVerifier>,
    /// What waits for the next tick, because its replica has no room.
    stopped: Vec<ToVerifier>,
    outbox: VecDeque<FromVerifier>,
    replicas: BTreeMap<ShardId, (Assignment, Option<Replica>)>,
}

pub struct World {
    pub leader: Leader,
    pub ledger: Ledger,
    pub verifiers: BTreeMap<Name, Verifier>,
    pub rng: ChaCha8Rng,
    /// Every change submitted, by ticket, with every final answer that it has had.
    pub sent: Vec<(Change, Vec<Answer>)>,
    /// Every wait and confirmation, by ticket, with its answer.
    pub installs: Vec<(InstallRequest, Option<InstallAnswer>)>,
    /// What each was last told that it waits for.
    pub holds: BTreeMap<Ticket, String>,
    /// Those that have been answered.
    pub barriers: Vec<Ticket>,
    /// As the gateway was last told.
    pub is_crowded: bool,
    /// Those of them that go through the gate.
    pub gated: BTreeSet<Ticket>,
    /// For verifiers that start from now on.
    pub engine: hopcheck_engine::Settings,
    pub room: Room,
    /// If it is set, what the gate has asked each shard.
    pub rounds: Option<Vec<(ShardId, Trial)>>,
    /// How often a shard's backlog was read from the ledger.
    pub feeds_read: usize,
    /// A shard whose replicas are given nothing, and what waits for them.
    pub stuck: Option<ShardId>,
    withheld: Vec<Output>,
    /// Whether the log commits nothing.
    pub log_is_stalled: bool,
    /// The tickets that the leader has yet to read.
    pub waiting: VecDeque<Ticket>,
    /// Given to the leader some ticks later, as if another thread had read it.
    filters_read: Option<hopcheck_cluster::FilterTable>,
    keys: BTreeMap<Ticket, Attempt>,
    settings: Settings,
    machine: LedgerMachine,
    uncommitted: VecDeque<Bytes>,
    now_us: u64,
    links: u32,
    _folder: tempfile::TempDir,
}

impl World {
    pub fn new(seed: u64, network: Arc<Network>, shards: Option<usize>) -> Self {
        Self::retaining(Default::default(), seed, network, shards)
    }

    pub fn retaining(
        retention: hopcheck_ledger::Settings,
        seed: u64,
        network: Arc<Network>,
        shards: Option<usize>,
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut machine = LedgerMachine::open(folder.path(), retention).unwrap();
        machine.restore(None).unwrap();
        machine.apply(0, Entry::Start(network).encode()).unwrap();
        let ledger = machine.ledger();
        let settings = Settings {
            term: 1,
            generation: 0,
            replicas: REPLICAS,
            shards,
            held_changes: HELD_CHANGES,
            verifiers: Vec::new(),
            time: Default::default(),
        };
        let mut leader = Leader::new(&settings, reads::inheritance(&ledger).unwrap(), 0);
        leader.handle_gateway_connected(GATEWAY, "gateway".into());
        Self {
            leader,
            ledger,
            verifiers: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            sent: Vec::new(),
            installs: Vec::new(),
            holds: BTreeMap::new(),
            barriers: Vec::new(),
            is_crowded: false,
            gated: BTreeSet::new(),
            // Every step that needs a look is slow, however quick the engine is on a small network.
            engine: hopcheck_engine::Settings {
                quick_visits: 0,
                search_in_order: 0,
                search_limit: hopcheck_engine::Settings::default().work_limit,
                ..Default::default()
            },
            room: Room::default(),
            rounds: None,
            feeds_read: 0,
            stuck: None,
            withheld: Vec::new(),
            log_is_stalled: false,
            waiting: VecDeque::new(),
            filters_read: None,
            keys: BTreeMap::new(),
            settings,
            machine,
            uncommitted: VecDeque::new(),
            now_us: 0,
            links: 0,
            _folder: folder,
        }
    }

    pub fn load(&mut self, base: &[Change]) {
        self.load_as(7, base);
    }

    pub fn load_as(&mut self, id: u64, base: &[Change]) {
        let mut rules = Rules::default();
        base.iter()
            .for_each(|change| change.ops.iter().for_each(|op| rules.push(change.switch, op)));
        self.leader.begin_load(id).unwrap();
        let entry = Entry::BaseRules(rules).encode();
        let chunk = hopcheck_cluster::Chunk::new(&entry, true);
        self.leader.load_chunk(id, 0, (entry, chunk)).unwrap();
        self.leader.finish_load(id, 1).unwrap();
        self.run_until("the base is loaded", |world| world.leader.has_loaded(id) == Ok(true));
    }

    /// Starts a verifier with no replicas, in place of any that has this name.
    pub fn start_verifier(&mut self, name: &str, machine: &str) {
        self.kill_verifier(name);
        let verifier = Verifier {
            paused: false,
            has_a_bug: false,
            load: 0.0,
            load_per_step: 0.0,
            applied_lately: BTreeMap::new(),
            pool: Pool::inline(),
            slices_a_tick: usize::MAX,
            started: 0,
            applied: 0,
            renewed: 0,
            judged: Vec::new(),
            found: Vec::new(),
            spared: 0,
            most_open: 0,
            trails_fed: 0,
            trails_built: 0,
            reproved: 0,
            trail_loss: 0.0,
            trail_supplies: BTreeMap::new(),
            room: self.room,
            busy: 0.0,
            is_slow: false,
            question_ticks: 0,
            weighed_a_tick: u64::MAX,
            rewound_a_tick: u64::MAX,
            ticks_at_question: 0,
            fork_chance: 1.0,
            forked: Vec::new(),
            feeds_stopped: 0,
            fetched: 0,
            settings: self.engine,
            started_us: self.now_us,
            link: GATEWAY,
            machine: machine.into(),
            inbox: VecDeque::new(),
            stopped: Vec::new(),
            outbox: VecDeque::new(),
            replicas: BTreeMap::new(),
        };
        self.verifiers.insert(name.into(), verifier);
        self.connect(&name.into());
    }

    /// Has every pool run so many slices a tick.
    pub fn set_pools(&mut self, slices: usize) {
        self.verifiers.values_mut().for_each(|it| it.slices_a_tick = slices);
    }

    pub fn set_fork_chance(&mut self, chance: f64) {
        self.verifiers.values_mut().for_each(|it| it.fork_chance = chance);
    }

    pub fn kill_verifier(&mut self, name: &str) {
        if let Some(verifier) = self.verifiers.remove(name) {
            self.leader.handle_closed(verifier.link);
        }
    }

    /// Some of the old leader's last entries are committed, and the rest lost.
    pub fn replace_leader(&mut self) {
        let kept = self.rng.random_range(0..=self.uncommitted.len());
        self.replace_leader_after(kept);
    }

    pub fn replace_leader_after(&mut self, kept: usize) {
        self.start_leader(kept, Some(self.leader.handed_time()));
    }

    /// Every log node is down for so long, and knows only the log afterwards.
    pub fn restart_after(&mut self, time: std::time::Duration) {
        self.now_us += time.as_micros() as u64;
        self.start_leader(self.uncommitted.len(), None);
    }

    fn start_leader(&mut self, kept: usize, time: Option<hopcheck_order::HandedTime>) {
        for entry in std::mem::take(&mut self.uncommitted).into_iter().take(kept) {
            self.machine.apply(0, entry).unwrap();
        }
        self.settings.term += 1;
        self.filters_read = None;
        let mut inherited = reads::inheritance(&self.ledger).unwrap();
        inherited.time = time;
        self.leader = Leader::new(&self.settings, inherited, self.now_us);
        self.leader.handle_gateway_connected(GATEWAY, "gateway".into());
        self.verifiers.keys().cloned().collect::<Vec<_>>().iter().for_each(|it| self.connect(it));
        let unanswered = (0..).zip(&self.sent).filter(|(_, (_, answers))| answers.is_empty());
        self.waiting = unanswered.map(|(ticket, _)| ticket).collect();
        let open = (0..).zip(&self.installs).filter(|(_, (_, answer))| answer.is_none());
        let open = open.map(|(ticket, (request, _))| (ticket, request.clone())).collect();
        self.leader.handle_gateway(GATEWAY, ToLeader::Installs(open));
    }

    /// Returns the ticket.
    pub fn ask_about_install(&mut self, switch: &str, seq: Seq, stage: InstallStage) -> usize {
        let (ticket, request) =
            (self.installs.len(), InstallRequest { switch: switch.into(), seq, stage });
        self.installs.push((request.clone(), None));
        self.leader.handle_gateway(GATEWAY, ToLeader::Installs(vec![(ticket as Ticket, request)]));
        ticket
    }

    /// The whole cluster is stopped for so long.
    pub fn stop_for(&mut self, time: std::time::Duration) {
        self.now_us += time.as_micros() as u64;
        self.replace_leader();
    }

    /// A leader takes over whose clock is so much behind the last one's.
    pub fn replace_leader_by_a_slow_one(&mut self, behind: std::time::Duration) {
        self.now_us -= behind.as_micros() as u64;
        self.replace_leader_after(self.uncommitted.len());
    }

    /// Goes on as a restored log would, from what is committed.
    pub fn restore(&mut self) {
        self.uncommitted.clear();
        self.settings.generation += 1;
        self.replace_leader();
    }

    pub fn submit(&mut self, change: Change) {
        self.waiting.push_back(self.sent.len() as Ticket);
        self.sent.push((change, Vec::new()));
    }

    pub fn submit_if_safe(&mut self, change: Change) {
        self.gated.insert(self.sent.len() as Ticket);
        self.submit(change);
    }

    /// As one line of a submission that has a key. Returns its ticket.
    pub fn submit_under(&mut self, key: u64, line: u64, change: Change) -> usize {
        let attempt = Attempt { submission: key << 32, line, has_key: true };
        self.keys.insert(self.sent.len() as Ticket, attempt);
        self.submit_if_safe(change);
        self.sent.len() - 1
    }

    fn attempt_of(&self, ticket: Ticket) -> Attempt {
        let unkeyed = Attempt { submission: ticket, ..Attempt::default() };
        self.keys.get(&ticket).copied().unwrap_or(unkeyed)
    }

    pub fn submit_atomic(&mut self, changes: Vec<Change>) {
        self.submit_step(GateMode::IfSafe, changes);
    }

    /// Sends one step at once, and not again after a failover.
    pub fn submit_step(&mut self, mode: GateMode, changes: Vec<Change>) {
        self.submit_lines(mode, true, changes);
    }

    pub fn submit_lines(&mut self, mode: GateMode, atomic: bool, changes: Vec<Change>) {
        let attempt = self.sent.len() as Ticket;
        self.sent.extend(changes.iter().map(|change| (change.clone(), Vec::new())));
        let changes = (attempt..).map(|ticket| (ticket, ticket)).zip(changes).collect();
        let gate = Gate { mode, atomic, attempt: self.attempt_of(attempt), changes };
        self.leader.handle_gateway(GATEWAY, ToLeader::Gate(gate));
    }

    /// The switch says that it has sent all that it installed up to `time_us`.
    pub fn report_progress(&mut self, switch: u32, time_us: u64) {
        let switch = hopcheck_model::SwitchId(switch);
        let reports = self.sent.iter().zip(0..).filter(|(_, ticket)| !self.gated.contains(ticket));
        let timed = reports.map(|it| &it.0.0).filter(|it| it.switch == switch);
        let timed = timed.filter(|it| it.time_us.is_some_and(|it| it <= time_us as i64));
        let last_seq = timed.map(|it| it.seq).max().unwrap_or_default();
        let progress = hopcheck_order::Progress::new(switch, time_us, last_seq);
        self.leader.handle_gateway(GATEWAY, ToLeader::Progress(vec![progress]));
    }

    pub fn is_answered(&self) -> bool {
        self.waiting.is_empty() && self.sent.iter().all(|(_, answers)| !answers.is_empty())
    }

    pub fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let give_up_us = self.now_us + 300_000_000;
        while !done(self) {
            assert!(self.now_us < give_up_us, "never: {what}\n{:#?}", self.leader.status());
            self.tick();
        }
    }

    pub fn skip_replicas_clocks(&self, by: std::time::Duration) {
        CLOCK.set(CLOCK.get() + by);
    }

    pub fn tick(&mut self) {
        self.deliver();
        self.leader.advance();
        std::mem::take(&mut self.withheld).into_iter().for_each(|output| self.obey(output));
        while let Some(output) = self.leader.poll_output() {
            self.obey(output);
        }
    }

    /// Gives the leader what has come for it, which it has yet to act on.
    pub fn deliver(&mut self) {
        self.now_us += TICK_US;
        CLOCK.set(CLOCK.get() + std::time::Duration::from_micros(TICK_US));
        self.leader.handle_time(self.now_us);
        while !self.waiting.is_empty() && self.leader.wants_changes() {
            let tickets = self.waiting.drain(..self.waiting.len().min(1000));
            let changes =
                tickets.map(|ticket| ((ticket, ticket), self.sent[ticket as usize].0.clone()));
            let (gated, reports): (Vec<_>, Vec<_>) =
                changes.partition(|it| self.gated.contains(&it.0.0));
            self.leader.handle_gateway(GATEWAY, ToLeader::Submit(Submission::from_iter(reports)));
            let attempts =
                gated.into_iter().map(|(line, change)| (line, self.attempt_of(line.0), change));
            let attempts = attempts.collect();
            self.leader.handle_gateway(GATEWAY, ToLeader::IfSafe(attempts));
        }
        while !self.log_is_stalled
            && self.rng.random_bool(0.8)
            && let Some(entry) = self.uncommitted.pop_front()
        {
            self.machine.apply(0, entry).unwrap();
            self.leader.handle_committed();
        }
        for verifier in self.verifiers.values_mut().filter(|verifier| !verifier.paused) {
            verifier.work(&self.ledger, &mut self.rng, self.now_us);
            while self.rng.random_bool(0.99)
                && let Some(message) = verifier.outbox.pop_front()
            {
                self.leader.handle_verifier(verifier.link, message);
            }
        }
        if let Some(table) = self.filters_read.take_if(|_| self.now_us.is_multiple_of(8 * TICK_US))
        {
            self.leader.handle_filters(table);
        }
    }

    fn obey(&mut self, output: Output) {
        match output {
            Output::Propose(entry) => self.uncommitted.push_back(entry),
            Output::Gateway(_, ToGateway::Answers(answers)) => {
                for (ticket, answer) in answers {
                    match answer {
                        Answer::Held(waits_for) => _ = self.holds.insert(ticket, waits_for),
                        Answer::Acked(_) | Answer::Numbered(_) | Answer::Undone(_) => {}
                        _ => self.sent[ticket as usize].1.push(answer),
                    }
                }
            }
            Output::Gateway(_, ToGateway::Installs(answers)) => {
                answers
                    .into_iter()
                    .for_each(|(ticket, it)| self.installs[ticket as usize].1 = Some(it));
            }
            Output::Gateway(_, ToGateway::Barrier { ticket, .. }) => self.barriers.push(ticket),
            Output::Gateway(_, ToGateway::Crowded(is_crowded)) => self.is_crowded = is_crowded,
            Output::Verifier(_, ToVerifier::Replica(shard, _)) if self.stuck == Some(shard) => {
                self.withheld.push(output);
            }
            Output::Verifier(link, message) => {
                if let ToVerifier::Replica(shard, ToReplica::Ask { question, .. }) = &message
                    && let Question::Try(trial) = question
                {
                    self.rounds.iter_mut().for_each(|it| it.push((*shard, trial.clone())));
                }
                if let Some(verifier) = self.verifiers.values_mut().find(|it| it.link == link) {
                    verifier.inbox.push_back(message);
                }
            }
            Output::LookUp(repeats) => {
                let mut repeats = reads::Repeats::find(&self.ledger, repeats).unwrap();
                while !repeats.is_empty() {
                    self.leader.handle_looked_up(repeats.next_part(&self.ledger).unwrap());
                }
            }
            Output::ReadForGate(lookup) => {
                self.leader.handle_read_for_gate(reads::for_gate(&self.ledger, lookup).unwrap());
            }
            Output::ReadFilters(at) => {
                self.filters_read = Some(reads::filters(&self.ledger, at).unwrap());
            }
            Output::ReadFeeds(shard, range, bounds) => {
                self.feeds_read += 1;
                self.leader
                    .handle_feeds(shard, reads::feeds(&self.ledger, range, &bounds).unwrap());
            }
            Output::ReadMissed(position, found) => {
                self.leader.handle_missed(reads::missed(&self.ledger, position, found).unwrap());
            }
            Output::ReadSeqs(verdicts) => {
                self.leader.handle_seqs(reads::with_seqs(&self.ledger, verdicts).unwrap());
            }
            Output::Recall(memory, through) => {
                self.leader.handle_recall(reads::recall(&self.ledger, &memory, through).unwrap());
            }
            Output::Weigh(load) => {
                self.leader.handle_weights(load, reads::weights(&self.ledger).unwrap_or_default());
            }
            _ => {}
        }
    }

    fn connect(&mut self, name: &Name) {
        self.links += 1;
        let verifier = self.verifiers.get_mut(name).unwrap();
        verifier.link = LinkId(self.links);
        verifier.inbox.clear();
        verifier.forked.clear();
        verifier.outbox.clear();
        self.leader.handle_verifier_connected(
            verifier.link,
            name.clone(),
            verifier.report(self.now_us),
        );
        for (&shard, (_, replica)) in &mut verifier.replicas {
            let follow = replica.as_mut().map(|it| FromVerifier::Replica(shard, it.follow()));
            verifier.outbox.extend(follow);
        }
    }
}

impl Verifier {
    fn report(&self, now_us: u64) -> Report {
        let sent_us = now_us;
        let (machine, started_us) = (self.machine.clone(), self.started_us);
        Report { machine, threads: 2, busy: self.busy, started_us, sent_us, ..Report::default() }
    }

    fn work(&mut self, ledger: &Ledger, rng: &mut ChaCha8Rng, now_us: u64) {
        let mut room =
            if self.is_slow { usize::from(now_us.is_multiple_of(5 * TICK_US)) } else { usize::MAX };
        while room > 0
            && rng.random_bool(0.99)
            && !self.spends_tick_on_question()
            && let Some(message) = self.inbox.pop_front()
        {
            room -= usize::from(matches!(message, ToVerifier::Replica(..)));
            let jobs = self.pool.jobs();
            self.handle(message, ledger);
            self.started += self.pool.jobs().saturating_sub(jobs);
        }
        self.inbox =
            std::mem::take(&mut self.stopped).into_iter().chain(self.inbox.drain(..)).collect();
        for (shard, id, question, tables) in
            self.forked.extract_if(.., |_| rng.random_bool(self.fork_chance))
        {
            let Some((_, Some(replica))) = self.replicas.get_mut(&shard) else { continue };
            let response = replica.handle_forked(id, question, tables);
            self.outbox.extend(response.map(|it| FromVerifier::Replica(shard, it)));
        }
        self.poll_pool(ledger, rng);
        for _ in 0..self.slices_a_tick {
            if !self.pool.run_slice() {
                break;
            }
            self.poll_pool(ledger, rng);
        }
        let report = self.report(now_us);
        self.outbox.push_back(FromVerifier::Report(report));
        for (&shard, (assignment, replica)) in &mut self.replicas {
            let mut send = |message| self.outbox.push_back(FromVerifier::Replica(shard, message));
            match replica {
                Some(replica) if now_us.is_multiple_of(500_000) => {
                    let applied = self.applied_lately.remove(&shard).unwrap_or(0);
                    send(replica.usage(self.load + self.load_per_step * applied as f32, 0.5));
                    if replica.is_wasteful() {
                        *replica =
                            build(ledger, *assignment, self.settings, host(&self.pool, self.room))
                                .unwrap();
                        self.renewed += 1;
                        send(replica.follow());
                    }
                }
                None if rng.random_bool(0.05) => {
                    *replica =
                        build(ledger, *assignment, self.settings, host(&self.pool, self.room));
                    replica.iter_mut().for_each(|replica| send(replica.follow()));
                }
                _ => {}
            }
        }
    }

    fn poll_pool(&mut self, ledger: &Ledger, rng: &mut ChaCha8Rng) {
        for (&shard, (assignment, replica)) in &mut self.replicas {
            let Some(replica) = replica else { continue };
            replica.poll_rechecked(|it| self.outbox.push_back(FromVerifier::Replica(shard, it)));
            let mut send = |message| {
                if let FromReplica::Judged(Judged { through, exceptions, open, .. }) = &message
                    && open.is_empty()
                {
                    self.judged.push(*through);
                    self.found.extend(exceptions.iter().map(|it| it.1.clone()));
                    let is_foreign = |it: &hopcheck_model::Violation| {
                        let network = ledger.head().setup.expect("it has begun").network;
                        let header = it.header.resolve(&network).expect("it names a VRF");
                        !assignment.range.holds(Key::of(&header))
                    };
                    self.spared += exceptions
                        .iter()
                        .filter(|it| it.1.violations.iter().any(is_foreign))
                        .count();
                }
                self.outbox.push_back(FromVerifier::Replica(shard, message));
            };
            let had_postponed = replica.has_postponed();
            replica.poll_pool(&mut send);
            self.reproved += usize::from(had_postponed && !replica.has_postponed());
            let supplies = self.trail_supplies.entry(shard).or_default();
            if let Some(TrailNeed { need, .. }) = replica.poll_trail(*assignment, &mut send) {
                self.trails_fed += usize::from(matches!(need, Need::Steps(..)));
                self.trails_built += usize::from(matches!(need, Need::TablesAt(..)));
                supplies.clear();
                let take = |supply| {
                    supplies.push_back(supply);
                    true
                };
                reads::supply(ledger, need, take).unwrap();
            }
            if replica.awaits_trail_supply() {
                let is_lost = self.trail_loss > 0.0 && rng.random_bool(self.trail_loss);
                replica.handle_trail_supply(supplies.pop_front().filter(|_| !is_lost));
                assert!(replica.poll_trail(*assignment, send).is_none());
            }
            self.most_open = self.most_open.max(replica.open_steps());
        }
    }

    fn ticks_for(&self, question: &Question) -> u64 {
        if let Question::Review(review) = question
            && let Task::Weigh(steps) = &review.task
        {
            return self.question_ticks + steps.len() as u64 / self.weighed_a_tick;
        }
        if let Question::Review(review) = question
            && let Task::Rewind { late, fresh, .. } = &review.task
        {
            let steps = late.len() as u64 + fresh.end.0 - fresh.start.0;
            return self.question_ticks + steps / self.rewound_a_tick;
        }
        self.question_ticks
    }

    fn spends_tick_on_question(&mut self) -> bool {
        let ticks = match self.inbox.front() {
            Some(ToVerifier::Replica(_, ToReplica::Ask { question, .. })) => {
                self.ticks_for(question)
            }
            _ => 0,
        };
        let is_at_it = self.ticks_at_question < ticks;
        self.ticks_at_question = if is_at_it { self.ticks_at_question + 1 } else { 0 };
        is_at_it
    }

    fn handle(&mut self, message: ToVerifier, ledger: &Ledger) {
        let (shard, message) = match message {
            ToVerifier::Replica(shard, message) => (shard, message),
            ToVerifier::Assign(wanted) => {
                self.replicas.retain(|_, (assignment, _)| wanted.contains(assignment));
                for assignment in wanted {
                    self.replicas.entry(assignment.shard).or_insert((assignment, None));
                }
                return;
            }
        };
        let Some((assignment, Some(replica))) = self.replicas.get_mut(&shard) else { return };
        let mut send = |message| self.outbox.push_back(FromVerifier::Replica(shard, message));
        let is_own = |it: &ToVerifier| matches!(it, ToVerifier::Replica(own, _) if *own == shard);
        match message {
            ToReplica::News(news) => replica.handle_news(news),
            _ if self.stopped.iter().any(is_own) => {
                self.stopped.push(ToVerifier::Replica(shard, message));
            }
            ToReplica::Feed(_) if !replica.has_room_for_answers() => {
                self.stopped.push(ToVerifier::Replica(shard, message));
            }
            ToReplica::Feed(mut feed) => {
                if self.has_a_bug {
                    feed.mode = hopcheck_cluster::message::FeedMode::Answered(Vec::new());
                    replica.handle_spare_time();
                }
                *self.applied_lately.entry(shard).or_default() += steps_in(&feed.steps);
                self.applied += steps_in(&feed.steps);
                replica.handle_feed(&feed).into_iter().for_each(&mut send);
                while replica.is_lacking() {
                    for message in self.inbox.iter().filter(|it| is_own(it)) {
                        if let ToVerifier::Replica(_, ToReplica::Feed(feed)) = message {
                            replica.look_ahead(feed);
                        }
                    }
                    self.fetched += mirror(ledger, *assignment, replica);
                    self.feeds_stopped += 1;
                    replica.handle_feed(&feed).into_iter().for_each(&mut send);
                }
                assert!(!replica.is_within(&feed));
                self.most_open = self.most_open.max(replica.open_steps());
            }
            ToReplica::Ask { id, question: Question::Try(_), .. } if self.has_a_bug => {
                send(FromReplica::Respond { id, response: Some(Response::Tried(Tried::default())) })
            }
            ToReplica::Ask { id, at, question } if replica.needs_fork(at, &question) => {
                let mut fork = replica.fork(host(&self.pool, self.room));
                let tables = loop {
                    match fork.tables_for(&question) {
                        Some(tables) => break tables,
                        None => _ = mirror(ledger, *assignment, &mut fork),
                    }
                };
                self.forked.push((shard, id, question, tables));
            }
            ToReplica::Ask { id, at, question } => {
                replica.handle_question(id, at, question).into_iter().for_each(send)
            }
            ToReplica::Forget(id) => {
                self.forked.retain(|it| (it.0, it.1) != (shard, id));
                replica.handle_forget(id);
            }
            ToReplica::Behind(_) => {
                let need = replica.need_of_steps(*assignment);
                let take = |supply| {
                    if let Supply::Feed(feed) = supply {
                        replica.handle_feed(&feed);
                    }
                    !replica.is_lacking()
                };
                reads::supply(ledger, need, take).unwrap();
                mirror(ledger, *assignment, replica);
                send(replica.follow());
            }
        }
    }
}

/// Gives a replica the tables that it lacks. Returns how many rules and steps that took.
fn mirror(ledger: &Ledger, assignment: Assignment, replica: &mut Replica) -> usize {
    let mut count = 0;
    while let Some(need) = replica.need(assignment) {
        let mut awaits_more = true;
        let take = |supply| {
            count += match &supply {
                Supply::Rules(rules) => rules.len(),
                Supply::Feed(feed) => feed.placed().count(),
                _ => 0,
            };
            awaits_more = awaits_more && replica.handle_supply(supply);
            awaits_more
        };
        reads::supply(ledger, need, take).unwrap();
    }
    count
}

fn steps_in(encoded: &[u8]) -> usize {
    postcard::take_from_bytes::<Placed>(encoded).map_or(0, |(_, rest)| 1 + steps_in(rest))
}

fn build(
    ledger: &Ledger,
    assignment: Assignment,
    settings: hopcheck_engine::Settings,
    host: Host,
) -> Option<Replica> {
    let (mut started, mut next) = (None, Some(Need::Tables(assignment)));
    while let Some(need) = next {
        let take = |supply| {
            match (supply, &mut started) {
                (Supply::Start(position, setup), _) => {
                    let engine =
                        Engine::with_settings(setup.network, assignment.range.into(), settings);
                    started = Some((Builder::new(engine, position), setup.intents));
                }
                (Supply::Rules(rules), Some((builder, _))) => builder.handle_rules(&rules),
                _ => {}
            }
            true
        };
        reads::supply(ledger, need, take).ok()?;
        next = started.as_mut()?.0.next_need(assignment);
    }
    started.map(|(builder, intents)| builder.finish(intents, host))
}

fn host(pool: &Pool, room: Room) -> Host {
    Host { pool: pool.clone(), room, clock: || CLOCK.get(), wake: Arc::new(|| ()) }
}
