//! The wave: a schedule of changes, each labelled with the kinds of its new findings.

mod broad;
mod broad_faults;
mod churn;
mod mix;
mod narrow_faults;
mod popular;
mod storm;
mod tenants;
mod timing;

pub(crate) use broad_faults::standing_ops;
pub(crate) use mix::{Mix, Preset};
pub(crate) use popular::Popular;
pub use storm::Storm;
pub use timing::Timing;

use crate::fabric::{Rng, id};
use crate::family;
use crate::label::{BLACK_HOLE, EVERY_KIND, INCONSISTENT, Kinds, LOOP, Upset};
use hopcheck_model::{Change, Expect, Op, Seq};
use rand::Rng as _;
use rand_distr::Exp1;
use timing::Delay;

/// A stretch of the wave.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// Changes a second, storms apart. They arrive at random, as a Poisson process.
    pub rate: f64,
    pub seconds: f64,
    /// The share of changes that are broad.
    pub broad: f64,
    /// The share of changes that plant a narrow fault. With 0, no broad change is unsafe either.
    pub faults: f64,
    /// Each with its start, in seconds.
    pub storms: Vec<(Storm, f64)>,
    /// Gives changes a `time_us`, and delays their reports. Labels then hold in true order.
    pub timing: Option<Timing>,
}

impl Scenario {
    /// The usual wave: 20,000 changes a second, 0.1% of them broad and over 0.1% unsafe.
    pub fn wave(seconds: f64) -> Scenario {
        let storms = Vec::new();
        Scenario { rate: 20_000.0, seconds, broad: 0.001, faults: 0.0012, storms, timing: None }
    }
}

#[derive(Clone, Debug)]
pub struct Event {
    /// Has `at_us`, counted from the start of its scenario.
    pub change: Change,
    /// The kinds of its new findings, in any order of changes that keeps to `seq` and `after`.
    pub kinds: Kinds,
    /// Kinds that it may have besides. Both hold only outside an upset: see [`crate::labels`].
    pub open: Kinds,
    pub upset: Option<Upset>,
    pub broad: bool,
    pub storm: Option<Storm>,
    /// The true time. Without timing, the same as `at_us`.
    pub installed_us: u64,
    /// Whether its switch had stalled when it was installed.
    pub stalled: bool,
}

/// A change that has no time or `seq` yet.
#[derive(Clone, Default)]
pub(crate) struct Planned {
    pub switch: usize,
    pub ops: Vec<Op>,
    pub expect: Vec<Expect>,
    pub kinds: Kinds,
    pub open: Kinds,
    pub upset: Option<Upset>,
    pub broad: bool,
    pub storm: Option<Storm>,
    pub delay: Delay,
}

impl Planned {
    pub fn safe(switch: usize, ops: Vec<Op>) -> Planned {
        Planned { switch, ops, ..Planned::default() }
    }
}

/// Each switch's latest `seq`.
#[derive(Clone)]
pub(crate) struct Numbering(Vec<Seq>);

impl Numbering {
    pub fn number(&mut self, planned: Planned, at_us: u64) -> Event {
        let Planned { switch, ops, expect, kinds, open, upset, broad, storm, .. } = planned;
        self.0[switch] = self.0[switch].next();
        let change =
            Change { at_us: Some(at_us), expect, ..Change::new(id(switch), self.0[switch], ops) };
        Event { change, kinds, open, upset, broad, storm, installed_us: at_us, stalled: false }
    }
}

#[derive(Clone)]
pub(crate) enum Source {
    Fixed(Box<Mix>),
    Drawn(Box<family::Mix>),
}

/// Where a wave has got to. Each scenario goes on from the state that the last one left.
#[derive(Clone)]
pub struct Wave {
    source: Source,
    rng: Rng,
    seqs: Numbering,
}

impl Wave {
    pub(crate) fn new(source: Source, switches: usize, rng: Rng) -> Wave {
        Wave { source, rng, seqs: Numbering(vec![Seq(0); switches]) }
    }

    /// The scenario's changes, sorted by `at_us`.
    pub fn run(&mut self, scenario: &Scenario) -> Vec<Event> {
        let span_us = (scenario.seconds * 1e6) as u64;
        let mut extras = self.extras(scenario, span_us).into_iter().peekable();
        let mut events = Vec::with_capacity((scenario.rate * scenario.seconds * 1.01) as usize);
        let mut delays = Vec::new();
        let mut clock_us = 0.0;
        loop {
            clock_us += self.rng.sample::<f64, _>(Exp1) * 1e6 / scenario.rate;
            let now_us = clock_us as u64;
            let over = now_us >= span_us;
            while let Some((at_us, planned)) = extras.next_if(|extra| over || extra.0 <= now_us) {
                delays.push(planned.delay);
                events.push(self.seqs.number(planned, at_us));
            }
            if over {
                break;
            }
            let Wave { seqs, rng, .. } = self;
            let (event, delay) = match &mut self.source {
                Source::Fixed(mix) => mix.next(scenario, now_us, seqs, rng),
                Source::Drawn(mix) => (mix.next(scenario, now_us, seqs, rng), Delay::Random),
            };
            delays.push(delay);
            events.push(event);
        }
        match &mut self.source {
            Source::Fixed(mix) => mix.end_scenario(span_us),
            Source::Drawn(mix) => {
                events.extend(mix.end_scenario(span_us).map(|it| self.seqs.number(it, span_us)));
                delays.resize(events.len(), Delay::Random);
            }
        }
        if let Some(timing) = &scenario.timing {
            timing.report(&mut events, &delays, self.seqs.0.len(), &mut self.rng);
        }
        events
    }

    /// Storms, and an empty change at the start of each stall, which holds back progress reports.
    fn extras(&mut self, scenario: &Scenario, span_us: u64) -> Vec<(u64, Planned)> {
        let mut extras = Vec::new();
        for &(kind, start_s) in &scenario.storms {
            let changes = match &self.source {
                Source::Fixed(mix) => mix.storm(kind, &mut self.rng),
                Source::Drawn(_) => Vec::new(),
            };
            extras.extend(changes.into_iter().map(|(after_us, planned)| {
                ((start_s * 1e6) as u64 + after_us, Planned { storm: Some(kind), ..planned })
            }));
        }
        if let Some(timing) = &scenario.timing {
            for (at_us, switch, length_us) in
                timing.stalls(self.seqs.0.len(), span_us, &mut self.rng)
            {
                extras.push((
                    at_us,
                    Planned { switch, delay: Delay::Stall(length_us), ..Planned::default() },
                ));
            }
        }
        extras.sort_by_key(|extra| extra.0);
        extras
    }
}
