//! Plays the wave in real time, open loop, and checks every answer against its label.

use std::collections::HashMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use hopcheck_core::{Core, Inquest, News, Sweeping};
use hopcheck_engine::{Engine, Opened};
use hopcheck_model::{Judgement, Scope, Step, Targets};
use hopcheck_tables::{Budget, Dest, Tables};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::front::Front;
use crate::pool::{self, Cost, Pool, Task};
use crate::subject::{Subject, ns, resident_gib, thread_ns};
use crate::trace::question;

const NAP: Duration = Duration::from_micros(50);

#[derive(clap::Args)]
pub struct Args {
    /// Work that the core gets in order
    #[arg(long, default_value_t = 16_000)]
    quick: u64,
    /// Work that naming the suspects gets in order [default: no limit]
    #[arg(long, requires = "front")]
    sift: Option<usize>,
    /// Threads that name suspects off-line, and try a short search, before the pool gets a step
    #[arg(long, default_value_t = 0)]
    front: usize,
    #[arg(long, default_value_t = 16_000)]
    front_quick: u64,
    /// Work after which a step is `too_complex`
    #[arg(long, default_value_t = 1_000_000_000)]
    cap: u64,
    /// In-order threads, each with a range of destinations. They share the pool
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// Instead of snapshots, this many copies trail the engine, and each stops at a slow step
    #[arg(long, default_value_t = 0, conflicts_with = "shards")]
    trailers: usize,
    /// Give a step more of the pool if its switch sends more changes
    #[arg(long)]
    weighted: bool,
    /// Let no shard stop a search because another has a witness
    #[arg(long)]
    apart: bool,
    /// Keep a core for each in-order thread
    #[arg(long)]
    pin: bool,
    /// How long to wait for answers after the wave
    #[arg(long, default_value_t = 6.0)]
    grace_s: f64,
    /// After the load, wait for a line on standard input
    #[arg(long)]
    cue: bool,
    /// Write down the steps that went off-line
    #[arg(long)]
    out: Option<PathBuf>,
    #[command(flatten)]
    pool: pool::Settings,
}

struct Run {
    subject: Subject,
    args: Args,
    pool: Arc<Pool>,
    front: Arc<Front>,
    start: Instant,
    /// By step: how many shards have yet to answer, when the last did, and when the last had applied it.
    owed: Vec<AtomicU32>,
    answered: Vec<AtomicU64>,
    applied: Vec<AtomicU64>,
    judgements: Mutex<HashMap<usize, Judgement>>,
    news: Mutex<HashMap<usize, Arc<News>>>,
    costs: Mutex<Vec<(usize, u64, Cost)>>,
    deferred: AtomicUsize,
    unsifted: AtomicUsize,
    /// For trailers: how many steps they may apply, and which still need one of them.
    passed: AtomicUsize,
    is_left: Vec<AtomicBool>,
}

#[derive(Default)]
struct Busy {
    all: AtomicU64,
    cpu: AtomicU64,
    sifting: AtomicU64,
    quick: AtomicU64,
    handing_over: AtomicU64,
    longest: AtomicU64,
}

impl Run {
    fn answer(&self, index: usize, judgement: Judgement) {
        if !judgement.is_safe() {
            let news = self.news(index);
            judgement.violations.iter().for_each(|it| news.tell(it.kind, judgement.unexpected));
            self.judgements.lock().entry(index).or_default().merge(judgement);
        }
        self.answered[index].fetch_max(ns(self.start), Relaxed);
        self.owed[index].fetch_sub(1, Release);
    }

    fn news(&self, index: usize) -> Arc<News> {
        match self.args.apart {
            true => Arc::default(),
            false => self.news.lock().entry(index).or_default().clone(),
        }
    }

    fn inquest(&self, index: usize, opened: Opened) -> Inquest {
        let (step, asked) = (&self.subject.steps[index], (opened.suspects, opened.fence));
        let proved = opened.proof.map(|it| Arc::new(it.snapshot()) as _);
        let inquest = Inquest::new(step, asked, 64, self.args.cap).sharing(self.news(index));
        inquest.sweeping(Some(Sweeping::default()), proved)
    }

    fn defer(
        &'static self,
        (index, weight): (usize, u64),
        (tables, inquest): (Arc<Tables>, Inquest),
        then: impl FnOnce() + Send + Sync + 'static,
    ) {
        let begun = Instant::now();
        let done = Box::new(move |judgement, cost| {
            self.answer(index, judgement);
            self.costs.lock().push((index, ns(begun), cost));
            then();
        });
        self.pool.add(Task { tables, inquest, weight, done });
    }

    /// Searches with a small budget.
    fn attempt(
        &self,
        core: &mut Core,
        index: usize,
        opened: Opened,
        most: u64,
    ) -> Option<Judgement> {
        if opened.suspects.is_empty() {
            return Some(Judgement::default());
        }
        let (step, budget) = (&self.subject.steps[index], &mut Budget(most));
        (most > 0)
            .then(|| core.judge(opened.tables, opened.suspects, question(step, opened), budget))
            .filter(|it| it.doubt.is_none() || most >= self.args.cap)
    }

    fn lead(&'static self, mut engine: Engine, own: &[usize], busy: &Busy) {
        let (mut core, mut sent) = (Core::default(), vec![0u64; engine.network().switch_slots()]);
        let (doubt, doubted) = mpsc::channel::<Vec<Dest>>();
        for &index in own {
            let (event, step) = (&self.subject.events[index], &self.subject.steps[index]);
            let due = Duration::from_micros(event.installed_us);
            due.checked_sub(self.start.elapsed()).into_iter().for_each(std::thread::sleep);
            let begun = Instant::now();
            let (tables, proof, mut laps) = engine.note_step(step);
            let (proof, sifting) = (proof.expect("it has a proof"), Instant::now());
            doubted.try_iter().for_each(|dests| proof.share_doubts(tables, &dests));
            let suspects =
                proof.suspects_within(tables, &tables.scope, self.args.sift.unwrap_or(usize::MAX));
            busy.sifting.fetch_add(ns(sifting), Relaxed);
            let (fence, searching) = (proof.fence(), Instant::now());
            let judgement = suspects.as_ref().and_then(|it| {
                let opened = Opened { tables, suspects: &it.all, fence, proof: Some(proof) };
                self.attempt(&mut core, index, opened, self.args.quick)
            });
            busy.quick.fetch_add(ns(searching), Relaxed);
            let count = &mut sent[event.change.switch.index()];
            *count += 1;
            let rate = *count * 1_000_000 / (event.installed_us + 500_000);
            let place = (index, if self.args.weighted { 1 + rate } else { 1 });
            self.deferred.fetch_add(usize::from(judgement.is_none()), Relaxed);
            let handing = Instant::now();
            match (judgement, suspects) {
                (Some(judgement), _) => self.answer(index, judgement),
                _ if self.args.trailers > 0 => self.is_left[index].store(true, Relaxed),
                (_, Some(suspects)) if self.args.front == 0 => {
                    let inquest = self.inquest(
                        index,
                        Opened { tables, suspects: &suspects.all, fence, proof: Some(proof) },
                    );
                    self.defer(place, (Arc::new(tables.snapshot()), inquest), || ());
                }
                (_, suspects) => {
                    self.unsifted.fetch_add(usize::from(suspects.is_none()), Relaxed);
                    let (tables, proof) = (Arc::new(tables.snapshot()), proof.snapshot());
                    let doubt = doubt.clone();
                    self.front.add(move |core| {
                        let suspects = suspects.unwrap_or_else(|| {
                            let all = proof.suspects(&tables, &tables.scope);
                            _ = doubt.send(proof.doubts(&tables));
                            all
                        });
                        let opened = Opened {
                            tables: &tables,
                            suspects: &suspects.all,
                            fence: proof.fence(),
                            proof: Some(&proof),
                        };
                        match self.attempt(core, index, opened, self.args.front_quick) {
                            Some(judgement) => self.answer(index, judgement),
                            None => self.defer(
                                place,
                                (tables.clone(), self.inquest(index, opened)),
                                || (),
                            ),
                        }
                    });
                }
            }
            busy.handing_over.fetch_add(ns(handing), Relaxed);
            self.applied[index].fetch_max(ns(self.start), Relaxed);
            self.passed.store(index + 1, Release);
            engine.close_step(step, &mut laps);
            busy.all.fetch_add(ns(begun), Relaxed);
            busy.longest.fetch_max(ns(begun), Relaxed);
        }
        busy.cpu.store(thread_ns(), Relaxed);
        std::mem::forget(engine);
    }

    /// The first trailer to come to a step that was left lends its tables to the pool.
    fn trail(&'static self, mut engine: Engine) {
        let mut stand_in = Some(Tables::new(engine.network().clone(), Scope::everything()));
        for (index, step) in self.subject.steps.iter().enumerate() {
            while self.passed.load(Acquire) <= index {
                std::thread::sleep(NAP);
            }
            let (opened, mut laps) = engine.open_step(step);
            if self.is_left[index].swap(false, Relaxed) {
                let (inquest, (tell, told)) = (self.inquest(index, opened), mpsc::channel());
                let tables = Arc::new(engine.swap_tables(stand_in.take().unwrap()));
                self.defer((index, 1), (tables.clone(), inquest), move || tell.send(()).unwrap());
                told.recv().unwrap();
                while Arc::strong_count(&tables) > 1 {
                    std::thread::yield_now();
                }
                stand_in = Some(engine.swap_tables(Arc::into_inner(tables).unwrap()));
            }
            engine.close_step(step, &mut laps);
        }
        std::mem::forget(engine);
    }
}

/// For each engine, the steps that the leader would send it.
pub fn feeds(subject: &Subject, engines: &[Engine]) -> Vec<Vec<usize>> {
    let (mut feeds, mut targets) = (vec![Vec::new(); engines.len()], Targets::default());
    if engines.len() > 1 {
        subject.workload.base().for_each(|line| _ = targets.note(&line.ops));
    }
    for (index, step) in subject.steps.iter().enumerate() {
        let marked = Step { entangled: targets.note_step(step), ..step.clone() };
        for (feed, engine) in feeds.iter_mut().zip(engines) {
            let is_own = engines.len() == 1 || marked.footprint().touches(engine.scope());
            feed.extend(is_own.then_some(index));
        }
    }
    feeds
}

pub fn run(subject: Subject, args: Args) {
    let mut scopes = subject.scopes(args.shards);
    scopes.extend((0..args.trailers).map(|_| Scope::everything()));
    let mut engines = subject.load(scopes);
    let trailers = engines.split_off(args.shards);
    let (feeds, loaded_gib, count) =
        (feeds(&subject, &engines), resident_gib(), subject.steps.len());
    println!("loaded");
    if args.cue {
        std::io::stdin().read_line(&mut String::new()).unwrap();
    }
    // Threads inherit the cores of the one that starts them.
    let allowed = sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)));
    let pin = |cores: &[usize]| {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&it| set.set(it));
        sched_setaffinity(None, &set).unwrap();
    };
    let kept = if args.pin { args.shards } else { 0 };
    pin(&cores[kept..]);
    fn each<T: Default>(count: usize) -> Vec<T> {
        (0..count).map(|_| T::default()).collect()
    }
    let run: &'static Run = Box::leak(Box::new(Run {
        pool: Pool::start(args.pool),
        owed: each(count),
        answered: each(count),
        applied: each(count),
        is_left: each(count),
        judgements: Mutex::default(),
        news: Mutex::default(),
        costs: Mutex::default(),
        deferred: 0.into(),
        unsifted: 0.into(),
        front: Front::start(args.front),
        passed: 0.into(),
        subject,
        args,
        start: Instant::now(),
    }));
    feeds.iter().flatten().for_each(|&index| _ = run.owed[index].fetch_add(1, Relaxed));
    let spawn = |work: Box<dyn FnOnce() + Send>| {
        std::thread::Builder::new().stack_size(64 << 20).spawn(work).unwrap()
    };
    let busy: &'static [Busy] = each(engines.len()).leak();
    for (place, ((engine, feed), busy)) in engines.into_iter().zip(feeds).zip(busy).enumerate() {
        let own = if kept > 0 { vec![cores[place]] } else { cores.clone() };
        spawn(Box::new(move || {
            pin(&own);
            run.lead(engine, &feed, busy);
        }));
    }
    trailers.into_iter().for_each(|engine| _ = spawn(Box::new(move || run.trail(engine))));
    let (mut first_open, mut most_gib) = (0, loaded_gib);
    let end_s = run.subject.seconds + run.args.grace_s;
    while first_open < count && run.start.elapsed().as_secs_f64() < end_s {
        std::thread::sleep(Duration::from_millis(50));
        first_open += run.owed[first_open..].iter().take_while(|it| it.load(Acquire) == 0).count();
        most_gib = most_gib.max(resident_gib());
    }
    report(run, busy, [loaded_gib, most_gib]);
    std::process::exit(0);
}

fn quantiles(mut waits: Vec<f64>) -> String {
    waits.sort_by(f64::total_cmp);
    let at = |share: f64| waits.get(((waits.len() as f64 - 1.0) * share) as usize).unwrap_or(&0.0);
    let late = waits.iter().filter(|&&it| it > 100.0).count() as f64 / waits.len() as f64 * 100.0;
    let (p50, p99, p999, most) = (at(0.5), at(0.99), at(0.999), at(1.0));
    format!("p50 {p50:.2} p99 {p99:.1} p99.9 {p999:.0} longest {most:.0} late {late:.2}%")
}

fn report(run: &Run, busy: &[Busy], [loaded_gib, most_gib]: [f64; 2]) {
    let (subject, judgements, safe) = (&run.subject, run.judgements.lock(), Judgement::default());
    let (mut waits, mut own, mut lags) = ([Vec::new(), Vec::new()], Vec::new(), Vec::new());
    let (mut latest, mut open, mut unknown, mut wrong, mut unsafe_) = (HashMap::new(), 0, 0, 0, 0);
    for (index, event) in subject.events.iter().enumerate() {
        let ms = |at: &AtomicU64| match at.load(Relaxed) {
            0 if run.owed[index].load(Acquire) == 0 => event.installed_us as f64 / 1e3,
            0 => f64::INFINITY,
            at => at as f64 / 1e6,
        };
        let (due, is_open) = (event.installed_us as f64 / 1e3, run.owed[index].load(Acquire) > 0);
        let end = if is_open { f64::INFINITY } else { ms(&run.answered[index]) };
        let last: &mut f64 = latest.entry(event.change.switch).or_default();
        *last = last.max(end);
        let judgement = judgements.get(&index).unwrap_or(&safe);
        let is_unknown = judgement.doubt.is_some();
        waits[usize::from(event.incident)].push(if is_unknown {
            f64::INFINITY
        } else {
            *last - due
        });
        own.push(end - due);
        lags.push(ms(&run.applied[index]) - due);
        if is_open && open < 3 {
            println!(
                "unanswered: step {index}, labelled {:?}, with {:?} so far",
                event.kinds,
                judgement.kinds()
            );
        }
        open += usize::from(is_open);
        unknown += usize::from(is_unknown);
        unsafe_ += usize::from(!judgement.violations.is_empty());
        wrong += usize::from(!is_open && subject.is_wrong(index, judgement));
    }
    let [wave, incident] = waits;
    println!("wave: {}", quantiles(wave));
    if !incident.is_empty() {
        println!("incident: {}", quantiles(incident));
    }
    println!("without the switches' order: {}", quantiles(own));
    println!("in-order part: {}", quantiles(lags));
    println!(
        "answers: {} steps, {unsafe_} unsafe, {wrong} wrong, {unknown} too_complex, {open} unanswered",
        subject.steps.len()
    );
    let cores = |it: &AtomicU64| it.load(Relaxed) as f64 / 1e9 / subject.seconds;
    for Busy { all, cpu, sifting, quick, handing_over, longest } in busy {
        let (all, quick, handing, most) =
            (cores(all), cores(quick), cores(handing_over), longest.load(Relaxed));
        let (sifting, cpu) = (cores(sifting), cores(cpu));
        println!(
            "thread: {cpu:.2} cores by CPU time, busy for {all:.2}, of which sifting {sifting:.2}, core {quick:.2} and handing over {handing:.2}; longest {} ms",
            most / 1_000_000
        );
    }
    let (costs, at_once) = (run.costs.lock(), run.pool.most_jobs.load(Relaxed));
    let (rate, pool) =
        (run.deferred.load(Relaxed) as f64 / subject.seconds, cores(&run.pool.cpu_ns));
    let work: u64 = costs.iter().map(|it| it.2.work).sum();
    let (unsifted, front) =
        (run.unsifted.load(Relaxed) as f64 / subject.seconds, cores(&run.front.cpu_ns));
    println!("off-line: {rate:.0} steps a second, {unsifted:.0} unsifted; front {front:.2} cores");
    println!("pool: {} steps, {at_once} at once, {pool:.2} cores, work {work}", costs.len());
    println!("memory: {loaded_gib:.2} GiB loaded, {most_gib:.2} at most");
    let mut rows = costs.clone();
    rows.sort_by_key(|it| std::cmp::Reverse(it.1));
    let text = |&(index, wall, cost): &(usize, u64, Cost)| {
        let [wall, cpu, chain, part] =
            [wall, cost.cpu_ns, cost.chain_ns, cost.longest_part_ns].map(|it| it as f64 / 1e6);
        let Cost { parts, work, .. } = cost;
        let switch = subject.events[index].change.switch.0;
        format!(
            "step {index} switch {switch} wall {wall:.2} cpu {cpu:.2} chain {chain:.2} part {part:.2} parts {parts} work {work}"
        )
    };
    rows.iter().take(3).for_each(|it| println!("slow: {}", text(it)));
    if let Some(path) = &run.args.out {
        let mut out = std::io::BufWriter::new(std::fs::File::create(path).unwrap());
        rows.iter().for_each(|it| writeln!(out, "{}", text(it)).unwrap());
    }
}
