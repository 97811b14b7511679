//! A leader, a ledger and replicas, each busy for as long as its work really takes.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopcheck_cluster::message::*;
use hopcheck_cluster::{
    Chunk, Host, Leader, LinkId, Output, Replica, Settings, ShardId, Weights, reads,
};
use hopcheck_ledger::{Entry, LedgerMachine};
use hopcheck_log::Machine;
use hopcheck_model::Position;
use hopcheck_pool::Pool;
use rustix::time::{ClockId, clock_gettime};

use crate::base::Base;

pub const TICK_US: u64 = 100;
const HOP_US: u64 = 200;
const COMMIT_US: u64 = 1_000;
const REPORT_US: u64 = 10_000;
const TRACED_US: u64 = 4_000;
const GATEWAY: LinkId = LinkId(0);
const VERIFIERS: [LinkId; 2] = [LinkId(1), LinkId(2)];
const SHARDS: usize = 15;
const POOL_CORES: usize = 4;

thread_local! {
    static NOW_US: Cell<u64> = const { Cell::new(1_800_000_000_000_000) };
}

enum Event {
    Gateway(ToLeader),
    Verifier(LinkId, FromVerifier),
    Committed(Bytes),
}

#[derive(Default)]
struct Core {
    free_us: u64,
    busy_us: u64,
}

struct Worker {
    replica: Replica,
    /// Each with when it arrives.
    inbox: VecDeque<(u64, ToReplica)>,
    core: Core,
    pool: Pool,
    pool_cores: [Core; POOL_CORES],
}

pub struct Rig<'a> {
    base: &'a mut Base,
    leader: Leader,
    core: Core,
    machine: LedgerMachine,
    events: BTreeMap<u64, Vec<Event>>,
    workers: BTreeMap<(LinkId, ShardId), Worker>,
    is_traced: bool,
    pub is_frozen: bool,
    _folder: tempfile::TempDir,
}

impl Core {
    fn is_free(&self) -> bool {
        self.free_us < NOW_US.get() + TICK_US
    }

    /// Returns how long it took.
    fn run(&mut self, work: impl FnOnce()) -> u64 {
        let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let before = cpu_time();
        work();
        let took_us = (cpu_time() - before).as_micros() as u64;
        self.free_us = self.free_us.max(NOW_US.get()) + took_us;
        self.busy_us += took_us;
        took_us
    }
}

impl<'a> Rig<'a> {
    pub fn new(base: &'a mut Base, is_traced: bool) -> Self {
        let _folder = tempfile::tempdir().unwrap();
        let mut machine = LedgerMachine::open(_folder.path(), Default::default()).unwrap();
        machine.restore(None).unwrap();
        machine.apply(0, Entry::Start(base.workload.network().clone().into()).encode()).unwrap();
        let settings = Settings {
            term: 1,
            generation: 0,
            replicas: VERIFIERS.len(),
            shards: Some(SHARDS),
            held_changes: 1_000_000,
            verifiers: Vec::new(),
            time: Default::default(),
        };
        let inherited = reads::inheritance(&machine.ledger()).unwrap();
        let mut leader = Leader::new(&settings, inherited, NOW_US.get());
        leader.handle_gateway_connected(GATEWAY, "gateway".into());
        for link in VERIFIERS {
            leader.handle_verifier_connected(link, report(link).machine, report(link));
        }
        let entry = Entry::BaseRules(base.other_rules.clone()).encode();
        let chunk = Chunk::new(&entry, true);
        leader.begin_load(1).unwrap();
        leader.load_chunk(1, 0, (entry, chunk)).unwrap();
        leader.finish_load(1, 1).unwrap();
        let (core, events, workers, is_frozen) = Default::default();
        let mut rig =
            Self { base, leader, core, machine, events, workers, is_traced, is_frozen, _folder };
        while !rig.leader.status().ready {
            rig.tick(Vec::new());
        }
        rig
    }

    pub fn now_us(&self) -> u64 {
        NOW_US.get()
    }

    pub fn tick(&mut self, messages: Vec<ToLeader>) -> Vec<(Ticket, Answer)> {
        let now_us = NOW_US.get() + TICK_US;
        NOW_US.set(now_us);
        let reporting = VERIFIERS.into_iter().filter(|_| now_us.is_multiple_of(REPORT_US));
        let reports = reporting.map(|it| Event::Verifier(it, FromVerifier::Report(report(it))));
        for event in messages.into_iter().map(Event::Gateway).chain(reports) {
            self.events.entry(now_us).or_default().push(event);
        }
        for (&(link, shard), worker) in self.workers.iter_mut().filter(|_| !self.is_frozen) {
            worker.work(self.is_traced.then_some(shard), |at_us, message| {
                let event = Event::Verifier(link, FromVerifier::Replica(shard, message));
                self.events.entry(at_us + HOP_US).or_default().push(event);
            });
        }
        let mut answers = Vec::new();
        let due_us = self.events.keys().copied().take(1).fold(self.leader.next_wake_us(), u64::min);
        if self.core.is_free() && due_us <= now_us {
            self.lead();
            while let Some(output) = self.leader.poll_output() {
                self.obey(output, &mut answers);
            }
        }
        answers
    }

    fn lead(&mut self) {
        let (leader, now_us) = (&mut self.leader, NOW_US.get());
        let due =
            Vec::from_iter(self.events.extract_if(..=now_us, |_, _| true).flat_map(|it| it.1));
        for event in &due {
            if let Event::Committed(entry) = event {
                self.machine.apply(0, entry.clone()).unwrap();
            }
        }
        let took_us = self.core.run(|| {
            leader.handle_time(now_us);
            for event in due {
                match event {
                    Event::Gateway(message) => leader.handle_gateway(GATEWAY, message),
                    Event::Verifier(link, message) => leader.handle_verifier(link, message),
                    Event::Committed(_) => leader.handle_committed(),
                }
            }
            leader.advance();
        });
        if self.is_traced && took_us > TRACED_US {
            println!("{} the leader took {took_us} us", now_us % 100_000_000);
        }
    }

    fn obey(&mut self, output: Output, answers: &mut Vec<(Ticket, Answer)>) {
        let (sent_us, ledger) = (self.core.free_us, self.machine.ledger());
        match output {
            Output::Propose(entry) => {
                self.events.entry(sent_us + COMMIT_US).or_default().push(Event::Committed(entry));
            }
            Output::Gateway(_, ToGateway::Answers(more)) => answers.extend(more),
            Output::Verifier(link, ToVerifier::Assign(wanted)) => self.assign(link, wanted),
            Output::Verifier(link, ToVerifier::Replica(shard, message)) => {
                let worker = self.workers.get_mut(&(link, shard)).expect("it is assigned");
                worker.inbox.push_back((sent_us + HOP_US, message));
            }
            Output::LookUp(repeats) => {
                let mut repeats = reads::Repeats::find(&ledger, repeats).unwrap();
                while !repeats.is_empty() {
                    self.leader.handle_looked_up(repeats.next_part(&ledger).unwrap());
                }
            }
            Output::ReadForGate(lookup) => {
                self.leader.handle_read_for_gate(reads::for_gate(&ledger, lookup).unwrap());
            }
            Output::ReadFilters(at) => {
                self.leader.handle_filters(reads::filters(&ledger, at).unwrap());
            }
            Output::Weigh(load) => {
                let buckets = self.base.buckets.clone();
                self.leader.handle_weights(load, Weights { buckets, ..Weights::default() });
            }
            _ => {}
        }
    }

    fn assign(&mut self, link: LinkId, mut wanted: Vec<Assignment>) {
        wanted.retain(|it| !self.workers.contains_key(&(link, it.shard)));
        self.base.load(wanted.iter().map(|it| it.range).collect());
        for Assignment { shard, range, .. } in wanted {
            let (pool, clock) = (Pool::inline(), || Duration::from_micros(NOW_US.get()));
            let host =
                Host { room: Default::default(), pool: pool.clone(), clock, wake: Arc::new(|| ()) };
            let mut replica = Replica::new(self.base.engine(range), Position(0), host);
            self.leader.handle_verifier(link, FromVerifier::Replica(shard, replica.follow()));
            let (inbox, core, pool_cores) = Default::default();
            self.workers.insert((link, shard), Worker { replica, inbox, core, pool, pool_cores });
        }
    }
}

impl Worker {
    fn work(&mut self, traced: Option<ShardId>, mut send: impl FnMut(u64, FromReplica)) {
        let Self { replica, inbox, core, pool, pool_cores } = self;
        let (now_us, mut said) = (NOW_US.get(), Vec::new());
        if core.is_free() {
            replica.poll_pool(|it| send(now_us.max(core.free_us), it));
        }
        while core.is_free()
            && let Some((_, message)) = inbox.pop_front_if(|(at_us, _)| *at_us <= now_us)
        {
            let is_feed = matches!(message, ToReplica::Feed(_));
            let took_us = core.run(|| {
                match message {
                    ToReplica::Feed(feed) => {
                        said.extend(replica.handle_feed(&feed));
                        if replica.is_within(&feed) {
                            inbox.push_front((now_us + TICK_US, ToReplica::Feed(feed)));
                        }
                    }
                    ToReplica::Ask { id, at, question } => {
                        said.extend(replica.handle_question(id, at, question));
                    }
                    ToReplica::Forget(id) => replica.handle_forget(id),
                    ToReplica::News(news) => replica.handle_news(news),
                    ToReplica::Behind(_) => panic!("a replica fell behind"),
                }
                replica.poll_pool(|it| said.push(it));
            });
            said.drain(..).for_each(|it| send(core.free_us, it));
            if let Some(shard) = traced.filter(|_| took_us > TRACED_US) {
                let what = if is_feed { "feed" } else { "question" };
                println!("{} {shard:?} took {took_us} us over a {what}", now_us % 100_000_000);
            }
        }
        while let Some(core) = pool_cores.iter_mut().find(|it| it.is_free())
            && pool.jobs() > 0
        {
            core.run(|| _ = pool.run_slice());
        }
    }
}

impl Display for Rig<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let in_order = || self.workers.values().map(|it| it.core.busy_us / 1000);
        let (in_order, busiest) = (in_order().sum::<u64>(), in_order().max().unwrap_or(0));
        let pools = self.workers.values().flat_map(|it| &it.pool_cores).map(|it| it.busy_us);
        let (pools, leader) = (pools.sum::<u64>() / 1000, self.core.busy_us / 1000);
        write!(f, "CPU ms: leader {leader}, replicas {in_order} (busiest {busiest}), pools {pools}")
    }
}

fn report(link: LinkId) -> Report {
    let machine = format!("verifier{}", link.0).into();
    Report { machine, threads: 16, sent_us: NOW_US.get(), ..Report::default() }
}
