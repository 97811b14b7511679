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
pub(crate) use mix::{FixedMix, Preset};
pub(crate) use popular::Popular;
pub use storm::Storm;
pub use timing::Timing;

use crate::fabric::{Rng, id};
use crate::incident::{Cabling, Day, Incident};
use crate::kinds::{BLACK_HOLE, EVERY_KIND, INCONSISTENT, Kinds, LOOP, Upset};
use crate::tables::Tables;
use crate::{control, family};
use hopcheck_model::{Change, Expect, Op, Seq};
use rand::Rng as _;
use rand_distr::Exp1;
use std::ops::Range;
use timing::Delay;

const OVERLOAD: f64 = 5.0;
/// An `after` that isn't needed names one of this many latest changes.
const RECENT: usize = 1000;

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
    /// The share of changes that get an `after` which they don't need, if not the workload's own. A
    /// timed wave has none.
    pub after: Option<f64>,
    /// Only in a wave's first scenario, and in its last if the incident stays.
    pub incident: Option<Incident>,
    /// In these seconds, changes come at five times the rate.
    pub overload_s: Range<f64>,
}

impl Scenario {
    /// The usual wave: 20,000 changes a second, 0.1% of them broad and over 0.1% unsafe.
    pub fn wave(seconds: f64) -> Scenario {
        Scenario {
            rate: 20_000.0,
            seconds,
            broad: 0.001,
            faults: 0.0012,
            storms: Vec::new(),
            timing: None,
            after: None,
            incident: None,
            overload_s: 0.0..0.0,
        }
    }
}

#[derive(Clone, Debug, Default)]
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
    /// Whether it is one of the incident's own changes.
    pub incident: bool,
    /// The true time. Without timing, the same as `at_us`.
    pub installed_us: u64,
    /// Whether its switch had stalled when it was installed.
    pub stalled: bool,
    /// The generator's own name for this sort of change, if it has one.
    pub tag: &'static str,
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
    pub incident: bool,
    pub delay: Delay,
    pub tag: &'static str,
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
        let Planned {
            switch, ops, expect, kinds, open, upset, broad, storm, incident, tag, ..
        } = planned;
        self.0[switch] = self.0[switch].next();
        let change =
            Change { at_us: Some(at_us), expect, ..Change::new(id(switch), self.0[switch], ops) };
        Event {
            change,
            kinds,
            open,
            upset,
            broad,
            storm,
            incident,
            installed_us: at_us,
            stalled: false,
            tag,
        }
    }
}

#[derive(Clone)]
pub(crate) enum WaveMix {
    Fixed(Box<FixedMix>),
    Drawn(Box<family::DrawnMix>),
    Controlled(Box<control::ControlledMix>),
}

/// Where a wave has got to. Each scenario goes on from the state that the last one left.
#[derive(Clone)]
pub struct Wave {
    source: WaveMix,
    tables: Tables,
    seed: u64,
    rng: Rng,
    seqs: Numbering,
}

impl Wave {
    pub(crate) fn new(source: WaveMix, tables: Tables, seed: u64, rng: Rng) -> Wave {
        let seqs = Numbering(vec![Seq(0); tables.network().switch_slots()]);
        Wave { source, tables, seed, rng, seqs }
    }

    fn day(&self, scenario: &Scenario) -> Option<Day<'_>> {
        Some(Day::new(&self.tables, self.seed, scenario.incident?, scenario.seconds, scenario.rate))
    }

    /// The scenario's edits of the network, sorted by time. They change no label.
    pub fn cablings(&self, scenario: &Scenario) -> Vec<Cabling> {
        let has_any = scenario.incident == Some(Incident::Cables);
        has_any.then(|| self.day(scenario)).flatten().map(|day| day.cablings).unwrap_or_default()
    }

    /// The scenario's changes, sorted by `at_us`.
    pub fn run(&mut self, scenario: &Scenario) -> Vec<Event> {
        let span_us = (scenario.seconds * 1e6) as u64;
        let (mut extras, aftermath) =
            self.day(scenario).map(|day| (day.changes, day.aftermath)).unwrap_or_default();
        extras.extend(self.extras(scenario, span_us));
        extras.sort_by_key(|extra| extra.0);
        let mut extras = extras.into_iter().peekable();
        let mut events = Vec::with_capacity((scenario.rate * scenario.seconds * 1.01) as usize);
        let mut delays = Vec::new();
        let mut clock_us = 0.0;
        loop {
            let load = if scenario.overload_s.contains(&(clock_us / 1e6)) { OVERLOAD } else { 1.0 };
            clock_us += self.rng.sample::<f64, _>(Exp1) * 1e6 / (scenario.rate * load);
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
                WaveMix::Fixed(mix) => mix.next(scenario, now_us, seqs, rng),
                WaveMix::Drawn(mix) => (mix.next(scenario, now_us, seqs, rng), Delay::Random),
                WaveMix::Controlled(mix) => (mix.next(scenario, now_us, seqs, rng), Delay::Random),
            };
            delays.push(delay);
            events.push(event);
        }
        match &mut self.source {
            WaveMix::Fixed(mix) => mix.end_scenario(span_us),
            WaveMix::Drawn(mix) => {
                events.extend(mix.end_scenario(span_us).map(|it| self.seqs.number(it, span_us)));
                delays.resize(events.len(), Delay::Random);
            }
            WaveMix::Controlled(_) => {}
        }
        aftermath.apply(&mut events);
        match &scenario.timing {
            Some(timing) => timing.report(&mut events, &delays, self.seqs.0.len(), &mut self.rng),
            None => self.tie(&mut events, scenario.after),
        }
        events
    }

    fn tie(&mut self, events: &mut [Event], share: Option<f64>) {
        let share = share.unwrap_or(match &self.source {
            WaveMix::Fixed(_) | WaveMix::Controlled(_) => 0.0,
            WaveMix::Drawn(mix) => mix.usual_after(),
        });
        for index in (1..events.len()).filter(|_| share > 0.0) {
            let earlier = self.rng.random_range(index.saturating_sub(RECENT)..index);
            let earlier = (events[earlier].change.switch, events[earlier].change.seq);
            let change = &mut events[index].change;
            if self.rng.random_bool(share) && change.after.is_empty() && earlier.0 != change.switch
            {
                change.after.push(earlier);
            }
        }
    }

    /// Storms, and an empty change at the start of each stall, which holds back progress reports.
    fn extras(&mut self, scenario: &Scenario, span_us: u64) -> Vec<(u64, Planned)> {
        let mut extras = Vec::new();
        for &(kind, start_s) in &scenario.storms {
            let changes = match &self.source {
                WaveMix::Fixed(mix) => mix.storm(kind, &mut self.rng),
                WaveMix::Drawn(_) | WaveMix::Controlled(_) => Vec::new(),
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
        extras
    }
}
