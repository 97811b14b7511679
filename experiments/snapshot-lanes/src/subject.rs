//! A generated network with its wave, and the machine's clocks and memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Judgement, Key, KeyRange, Reason, Scope, Step};
use hopcheck_workload::{Event, Incident, Label, Scenario, Shape, Spec, Workload, labels};
use nix::time::{ClockId, clock_gettime};

pub struct Subject {
    pub workload: Workload,
    pub events: Vec<Event>,
    pub labels: Vec<Label>,
    pub steps: Vec<Step>,
    pub seconds: f64,
}

impl Subject {
    /// `row` is SHAPE:SEED[+INCIDENT]. The wave is at full size.
    pub fn new(row: &str, seconds: f64) -> Self {
        let (row, incident) = row.split_once('+').map_or((row, None), |it| (it.0, Some(it.1)));
        let (shape, seed) = row.split_once(':').expect("SHAPE:SEED");
        let (shape, seed) = (Shape::from_str(shape, false).unwrap(), seed.parse().unwrap());
        let incident = incident.map(|it| Incident::from_str(it, false).unwrap());
        let spec = Spec { shape, scale: 1.0, seed };
        let seconds = if incident.is_some() { Incident::SECONDS } else { seconds };
        let scenario =
            Scenario { faults: spec.usual_faults(), incident, ..Scenario::wave(seconds) };
        let workload = Workload::new(spec);
        let events = workload.wave().run(&scenario);
        let labels = labels(&events, |index| Some(index as u64 + 1));
        let steps = events.iter().map(|it| it.change.clone().into()).collect();
        Self { workload, events, labels, steps, seconds }
    }

    /// Ranges of destinations with about as many routes each.
    pub fn scopes(&self, count: usize) -> Vec<Scope> {
        if count == 1 {
            return vec![Scope::everything()];
        }
        let sample = |lines: Vec<Change>| {
            let routes = lines.iter().flat_map(|it| &it.ops).filter_map(|op| op.route());
            Vec::from_iter(routes.step_by(97).map(|(vrf, dst)| Key::first_of(vrf, dst)))
        };
        let mut keys: Vec<Key> = self.workload.map_base(sample).flatten().collect();
        keys.sort_unstable();
        let ranges = KeyRange::cut_at((1..count).map(|it| keys[keys.len() * it / count]));
        assert_eq!(ranges.len(), count);
        ranges.into_iter().map(|it| [it].into_iter().collect()).collect()
    }

    /// Loads an engine for each scope, each on a thread of its own.
    pub fn load(&self, scopes: Vec<Scope>) -> Vec<Engine> {
        let network = Arc::new(self.workload.network().clone());
        let mut engines =
            Vec::from_iter(scopes.into_iter().map(|it| Engine::new(network.clone(), it)));
        let mut lacks = true;
        while std::mem::take(&mut lacks) {
            for lines in self.workload.base_batches() {
                each(&mut engines, |it| {
                    lines.iter().for_each(|line| it.load(line.switch, &line.ops))
                });
            }
            for engine in &mut engines {
                let lacking = engine.unmirrored();
                lacks |= !lacking.is_empty();
                engine.mirror(&lacking);
            }
        }
        each(&mut engines, Engine::finish_load);
        engines
    }

    pub fn is_wrong(&self, index: usize, judgement: &Judgement) -> bool {
        judgement.doubt != Some(Reason::TooComplex)
            && !self.labels[index].allows(&judgement.kinds())
    }
}

fn each(engines: &mut [Engine], work: impl Fn(&mut Engine) + Sync) {
    match engines {
        [only] => work(only),
        all => {
            std::thread::scope(|scope| all.iter_mut().for_each(|it| _ = scope.spawn(|| work(it))))
        }
    }
}

pub fn thread_ns() -> u64 {
    Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap()).as_nanos() as u64
}

pub fn ns(since: Instant) -> u64 {
    since.elapsed().as_nanos() as u64
}

pub fn resident_gib() -> f64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap();
    text.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * 4096.0 / f64::from(1 << 30)
}

/// Ends the process once it takes more memory than this.
pub fn limit_memory(gib: f64) {
    std::thread::spawn(move || {
        while resident_gib() <= gib {
            std::thread::sleep(Duration::from_millis(100));
        }
        println!("ended by the limit on memory");
        std::process::exit(3);
    });
}
