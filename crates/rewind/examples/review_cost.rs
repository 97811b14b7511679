//! What the timed wave of a full-size network costs a few of its 15 shards: judging, weighing and rewinding.
//!
//! Arguments: a shape, a seed, changes a second, seconds, and the shards' numbers. The wave runs on a
//! simulated clock, and each review is answered at once. The figures are CPU time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::{Change, Judgement, KeyRange, Network, Op, Position, Seq, Step, SwitchId};
use hopcheck_order::review::{Action, Reviewer, Task};
use hopcheck_order::{Event, Progress, Sequencer, Settings};
use hopcheck_rewind::History;
use hopcheck_workload::{Scenario, Spec, Timing, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 15;
const START_US: u64 = 1_800_000_000_000_000;
const ROUND_US: u64 = 1000;
const ROUNDS_A_REPORT: usize = 20;

struct Service {
    network: Arc<Network>,
    sequencer: Sequencer<()>,
    reviewer: Reviewer,
    shards: Vec<(Engine, History)>,
    steps: u32,
    judging: Duration,
    weighing: Duration,
    rewinds: Vec<Duration>,
    late_findings: usize,
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let number = |index: usize| args[index].parse::<f64>().expect("a number");
    let shape = clap::ValueEnum::from_str(&args[0], false).expect("a shape");
    let workload = Workload::new(Spec { shape, scale: 1.0, seed: number(1) as u64 });
    let (rate, timing) = (number(2), Some(Timing::default()));
    let scenario = Scenario { rate, broad: 20.0 / rate, timing, ..Scenario::wave(number(3)) };
    let wave = workload.wave().run(&scenario).into_iter().map(|it| it.change).collect();
    let (network, ranges) = (Arc::new(workload.network().clone()), ranges(&workload));
    let load = |index| {
        let mut engine = Engine::new(network.clone(), ranges[number(index) as usize].into());
        workload.base().for_each(|line| engine.load(line.switch, &line.ops));
        engine.finish_load();
        (engine, History::default())
    };
    let mut service = Service {
        shards: (4..args.len()).map(load).collect(),
        sequencer: Sequencer::new(Settings::default(), [], Position(0)),
        reviewer: Reviewer::new(Settings::default(), Vec::new(), Default::default()),
        network,
        steps: 0,
        judging: Duration::ZERO,
        weighing: Duration::ZERO,
        rewinds: Vec::new(),
        late_findings: 0,
    };
    let rounds = (number(3) * 1e6) as usize / ROUND_US as usize;
    // Its name lets a profiler leave the load out.
    let thread = std::thread::Builder::new().name("wave".into()).stack_size(64 << 20);
    let run = move || {
        service.play(wave, rounds);
        service.report();
        std::process::exit(0);
    };
    thread.spawn(run).expect("a thread").join().expect("no panic")
}

fn ranges(workload: &Workload) -> Vec<KeyRange> {
    let routes = workload.base().flat_map(|line| line.ops).step_by(101);
    let routes = routes.filter_map(|op| Op::route(&op));
    let mut keys = Vec::from_iter(routes.map(|(vrf, dst)| KeyRange::of(vrf, dst).first));
    keys.sort_unstable();
    KeyRange::cut_at((1..SHARDS).map(|it| keys[it * keys.len() / SHARDS]))
}

impl Service {
    fn play(&mut self, mut wave: VecDeque<Change>, rounds: usize) {
        let switches = self.network.switch_slots();
        let (mut unsent_us, mut seqs) = (vec![VecDeque::new(); switches], vec![Seq(0); switches]);
        for change in &mut wave {
            change.time_us = change.time_us.map(|it| it + START_US as i64);
            unsent_us[change.switch.index()].extend(change.time_us);
        }
        for round in 0..rounds {
            let now_us = START_US + round as u64 * ROUND_US;
            while let Some(change) = wave.pop_front_if(|it| it.at_us <= Some(now_us - START_US)) {
                seqs[change.switch.index()] = change.seq;
                unsent_us[change.switch.index()].pop_front();
                self.sequencer.handle_change(Change { at_us: None, ..change }, (), now_us);
            }
            let report = |index: usize| {
                let unsent_us = unsent_us[index].front().map_or(u64::MAX, |&it| it as u64 - 1);
                Progress::new(SwitchId(index as u32), unsent_us.min(now_us - 1000), seqs[index])
            };
            let reporting = (round % ROUNDS_A_REPORT..switches).step_by(ROUNDS_A_REPORT);
            self.sequencer.handle_progress(&Vec::from_iter(reporting.map(report)), now_us);
            self.judge(now_us);
            self.review();
        }
    }

    fn judge(&mut self, now_us: u64) {
        while let Some(Event::Placed { position, change, stamp, .. }) = self.sequencer.poll(now_us)
        {
            let (step, mut judgement) = (Step::from(change), Judgement::default());
            self.reviewer.handle_step(position, &step, stamp, &self.sequencer);
            let footprint = step.footprint();
            for (engine, history) in &mut self.shards {
                if footprint.touches(engine.scope()) {
                    let judge = || judgement.merge(history.judge(engine, position, &step, stamp));
                    (self.steps, self.judging) = (self.steps + 1, self.judging + cpu_time(judge));
                }
            }
            if let Some(stamp) = stamp.filter(|_| Reviewer::must_weigh(&judgement)) {
                self.reviewer.handle_judgement(position, &step, stamp, judgement, &self.sequencer);
            }
        }
    }

    fn review(&mut self) {
        let judged = self.sequencer.position();
        while let Some(action) = self.reviewer.poll(&mut self.sequencer, &self.network, judged) {
            self.late_findings += usize::from(matches!(&action, Action::Publish(it) if it.late));
            let Action::Ask { id, review, footprint } = action else { continue };
            let mut found = Vec::new();
            for (engine, history) in self.shards.iter().filter(|it| footprint.touches(it.0.scope()))
            {
                let spent = cpu_time(|| found.extend(history.review(engine, &review)));
                match review.task {
                    Task::Weigh(_) => self.weighing += spent,
                    _ => self.rewinds.push(spent),
                }
            }
            self.reviewer.handle_reply(id, found);
        }
    }

    fn report(&self) {
        let rewinding: Duration = self.rewinds.iter().sum();
        let [judging, weighing, rewinding] =
            [self.judging, self.weighing, rewinding].map(|it| it / self.steps);
        println!(
            "{} steps, each {judging:.1?} to judge, {weighing:.1?} to weigh and {rewinding:.1?} to rewind; \
             longest rewind {:.0?}, {} late findings, {} unchecked",
            self.steps,
            self.rewinds.iter().max().copied().unwrap_or_default(),
            self.late_findings,
            self.reviewer.crowded(),
        );
    }
}

fn cpu_time(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a time");
    let before = now();
    work();
    now() - before
}
