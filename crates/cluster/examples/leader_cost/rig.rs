//! A leader and a ledger, with a log that commits in one round and verifiers that find everything safe.

use std::collections::BTreeSet;
use std::time::Duration;

use hopcheck_cluster::message::*;
use hopcheck_cluster::{Bucket, Leader, LinkId, Output, Settings, ShardId, Weights, reads};
use hopcheck_ledger::{Entry, LedgerMachine};
use hopcheck_log::Machine;
use hopcheck_model::KeyRange;
use hopcheck_workload::Workload;
use rustix::time::{ClockId, clock_gettime};

pub const ROUND_US: u64 = 1000;
const START_US: u64 = 1_800_000_000_000_000;
const GATEWAY: LinkId = LinkId(0);
const VERIFIERS: [LinkId; 3] = [LinkId(1), LinkId(2), LinkId(3)];
const SHARDS: usize = 12;

pub struct Rig {
    leader: Leader,
    machine: LedgerMachine,
    buckets: Vec<Bucket>,
    outputs: Vec<Output>,
    replicas: BTreeSet<(LinkId, ShardId)>,
    pub answered: usize,
    leading: Duration,
    applying: Duration,
    background_before: Duration,
    folder: tempfile::TempDir,
}

impl Rig {
    pub fn new(workload: &Workload) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut machine = LedgerMachine::open(folder.path(), Default::default()).unwrap();
        machine.restore(None).unwrap();
        machine.apply(0, Entry::Start(workload.network().clone().into()).encode()).unwrap();
        let settings = Settings {
            term: 1,
            generation: 0,
            replicas: 2,
            shards: Some(SHARDS),
            held_changes: 1_000_000,
            verifiers: Vec::new(),
            time: Default::default(),
        };
        let mut leader =
            Leader::new(&settings, reads::inheritance(&machine.ledger()).unwrap(), START_US);
        leader.handle_gateway_connected(GATEWAY, "gateway".into());
        for link in VERIFIERS {
            let report = report(link, START_US);
            leader.handle_verifier_connected(link, report.machine.clone(), report);
        }
        leader.begin_load(1).and_then(|_| leader.finish_load(1, 0)).unwrap();
        let firsts =
            BTreeSet::from_iter(workload.blocks().map(|it| KeyRange::of(it.0, it.1).first));
        let buckets = firsts.into_iter().map(|first| Bucket { first, weight: 1000 }).collect();
        let (outputs, replicas, answered, leading, applying, background_before) =
            Default::default();
        let mut rig = Self {
            leader,
            machine,
            buckets,
            outputs,
            replicas,
            answered,
            leading,
            applying,
            background_before,
            folder,
        };
        while !rig.leader.status().ready {
            rig.run_round([]);
        }
        Self { leading, applying, background_before: background_time(), ..rig }
    }

    pub fn now_us(&self) -> u64 {
        self.leader.now_us()
    }

    pub fn run_round(&mut self, messages: impl IntoIterator<Item = ToLeader>) {
        let (now_us, mut commits) = (self.now_us() + ROUND_US, 0);
        let mut heard =
            Vec::from(VERIFIERS.map(|it| (it, FromVerifier::Report(report(it, now_us)))));
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Propose(entry) => {
                    self.applying += thread_time(|| self.machine.apply(0, entry).unwrap());
                    commits += 1;
                }
                Output::Gateway(_, ToGateway::Answers(answers)) => {
                    self.answered +=
                        answers.iter().filter(|it| matches!(it.1, Answer::Safe(_))).count();
                }
                Output::Verifier(link, message) => {
                    let replies = self.reply(link, message).into_iter();
                    heard.extend(
                        replies.map(|(shard, it)| (link, FromVerifier::Replica(shard, it))),
                    );
                }
                Output::ReadFilters(at) => {
                    self.leader.handle_filters(reads::filters(&self.machine.ledger(), at).unwrap());
                }
                Output::Weigh(load) => {
                    let buckets = self.buckets.clone();
                    self.leader.handle_weights(load, Weights { buckets, ..Weights::default() });
                }
                _ => {}
            }
        }
        let Self { leader, outputs, .. } = self;
        self.leading += thread_time(|| {
            leader.handle_time(now_us);
            (0..commits).for_each(|_| leader.handle_committed());
            heard.into_iter().for_each(|(link, it)| leader.handle_verifier(link, it));
            messages.into_iter().for_each(|it| leader.handle_gateway(GATEWAY, it));
            leader.advance();
            outputs.extend(std::iter::from_fn(|| leader.poll_output()));
        });
    }

    /// The time of the leader, of applying entries, and of writing the ledger's files.
    pub fn finish(mut self) -> [Duration; 3] {
        let snapshot = tempfile::tempdir_in(self.folder.path()).unwrap();
        self.machine.snapshot().unwrap()(snapshot.path()).unwrap();
        [self.leading, self.applying, background_time() - self.background_before]
    }

    fn reply(&mut self, link: LinkId, message: ToVerifier) -> Vec<(ShardId, FromReplica)> {
        match message {
            ToVerifier::Assign(all) => {
                let new = all.iter().filter(|it| self.replicas.insert((link, it.shard)));
                new.map(|it| (it.shard, FromReplica::Follow(Judged::default()))).collect()
            }
            ToVerifier::Replica(shard, ToReplica::Feed(Feed { after, through, .. })) => {
                vec![(shard, FromReplica::Judged(Judged { after, through, ..Judged::default() }))]
            }
            ToVerifier::Replica(shard, ToReplica::Ask { id, .. }) => {
                let response = Some(Response::Review(Vec::new()));
                vec![(shard, FromReplica::Respond { id, response })]
            }
            ToVerifier::Replica(..) => Vec::new(),
        }
    }
}

fn report(link: LinkId, sent_us: u64) -> Report {
    let machine = format!("verifier{}", link.0).into();
    Report { machine, threads: 8, sent_us, ..Report::default() }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

#[inline(never)]
fn thread_time(work: impl FnOnce()) -> Duration {
    let before = cpu_time(ClockId::ThreadCPUTime);
    work();
    cpu_time(ClockId::ThreadCPUTime) - before
}

fn background_time() -> Duration {
    let own = cpu_time(ClockId::ThreadCPUTime);
    cpu_time(ClockId::ProcessCPUTime) - own
}
