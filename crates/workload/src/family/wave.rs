//! Which change of a draw's wave comes next.

use super::Drawn;
use super::addresses::PASSING;
use super::churn::Churn;
use super::graph::Role;
use super::scripts::Script;
use crate::fabric::Rng;
use crate::kinds::{EVERY_KIND, Upset};
use crate::wave::{Event, Numbering, Planned, Popular, Scenario};
use foldhash::HashMap;
use hopcheck_model::{Expect, Match, Seq, SwitchId};
use rand::Rng as _;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

/// The time between the steps of a script, and for which what it set up stays.
const STEP_US: u64 = 20_000;
const STAY_US: Range<u64> = 20_000..1_000_000;
const BROAD_FAULT_US: Range<u64> = 20_000..100_000;
/// Of the broad changes that aren't an undoing.
const BROAD_FAULTS: f64 = 0.15;
/// Broad changes that wait to be undone.
const BROAD_STEADY: usize = 20;
/// The share of changes that start a detour or a move, with few changes tied by `after` and with most.
const REROUTES: [f64; 2] = [0.001, 0.02];

type Id = (SwitchId, Seq);
/// A block, and one of its slots.
type Address = (usize, u32);

/// A script under way: its steps, each with the pause that follows it.
#[derive(Clone)]
struct RunningScript {
    address: Address,
    steps: VecDeque<(Planned, u64)>,
}

#[derive(Clone, Copy, Default)]
struct Use {
    is_busy: bool,
    last: Option<Id>,
}

#[derive(Clone)]
pub struct DrawnMix {
    drawn: Arc<Drawn>,
    popular: Popular,
    /// With the blocks that may have faults.
    faulty: Popular,
    churn: Churn,
    /// By when the next step is due, and then by a number of their own.
    running: BTreeMap<(u64, u64), RunningScript>,
    addresses: HashMap<Address, Use>,
    undoings: Vec<Planned>,
    /// Of the broad fault that stands, with its time.
    repair: Option<(u64, Planned)>,
    /// When the scenario began, by a clock that runs through all of them.
    start_us: u64,
    made: u64,
    /// The fractions of a broad change and of a fault that are owed.
    owed: [f64; 2],
}

impl DrawnMix {
    /// Adds to the base the keys that the wave deletes first.
    pub fn start(mut drawn: Drawn, scale: f64, rng: &mut Rng) -> (Arc<Drawn>, DrawnMix) {
        let mut switches: Vec<_> = (0..drawn.graph.nodes.len()).collect();
        switches.retain(|&switch| drawn.graph.nodes[switch].role != Role::Dead);
        let blocks: Vec<_> = (0..drawn.plan.blocks.len()).collect();
        let popular = Popular::among(&switches, &blocks, 1.0, rng);
        let faulty = Popular::among(&switches, &drawn.faulty_blocks(), 1.0, rng);
        let steady = ((100_000.0 * scale) as usize).max(40);
        let mut churn = Churn::new(steady);
        for _ in 0..steady {
            let Planned { switch, ops, .. } = churn.add(&drawn, &popular, true, rng);
            drawn.preset.entry(switch).or_default().extend(ops);
        }
        let drawn = Arc::new(drawn);
        let (running, addresses, undoings, repair, start_us, made, owed) = Default::default();
        let mix = DrawnMix {
            drawn: drawn.clone(),
            popular,
            faulty,
            churn,
            running,
            addresses,
            undoings,
            repair,
            start_us,
            made,
            owed,
        };
        (drawn, mix)
    }

    /// No broad fault outlasts its scenario, so this may give one more change.
    pub fn end_scenario(&mut self, span_us: u64) -> Option<Planned> {
        self.start_us += span_us;
        self.repair.take().map(|repair| repair.1)
    }

    pub fn next(
        &mut self,
        scenario: &Scenario,
        at_us: u64,
        seqs: &mut Numbering,
        rng: &mut Rng,
    ) -> Event {
        let now_us = self.start_us + at_us;
        self.made += 1;
        self.owed[0] += scenario.broad;
        self.owed[1] = (self.owed[1] + scenario.faults).min(100.0);
        let broad = self.broad(scenario, now_us, rng);
        let script = broad.is_none().then(|| self.script(now_us, rng)).flatten();
        let (mut event, after) = match (broad, script) {
            (None, Some(running)) => self.step(running, now_us, at_us, seqs),
            (Some(planned), _) => (seqs.number(planned, at_us), None),
            _ => (seqs.number(self.churn.next(&self.drawn, &self.popular, rng), at_us), None),
        };
        // Install times order a timed wave.
        let change = &mut event.change;
        change.after.extend(after.filter(|it| it.0 != change.switch && scenario.timing.is_none()));
        event
    }

    /// The share of changes that have an `after` which they don't need.
    pub fn usual_after(&self) -> f64 {
        self.drawn.draw.changes.after
    }

    fn broad(&mut self, scenario: &Scenario, now_us: u64, rng: &mut Rng) -> Option<Planned> {
        if let Some((_, repair)) = self.repair.take_if(|repair| repair.0 <= now_us) {
            self.owed[0] -= 1.0;
            return Some(repair);
        }
        if self.owed[0] < 1.0 {
            return None;
        }
        self.owed[0] -= 1.0;
        let at = rng.random_range(0..self.undoings.len() + BROAD_STEADY);
        if at < self.undoings.len() {
            return Some(self.undoings.swap_remove(at));
        }
        let id = format!("b{}", self.made).into();
        if scenario.faults > 0.0 && self.repair.is_none() && rng.random_bool(BROAD_FAULTS) {
            let upset = Some(Upset(self.made));
            let [mut fault, repair] =
                self.drawn.broad_fault(id, rng).map(|it| Planned { upset, ..it });
            self.expect(&mut fault, EVERY_KIND, Match::ANY);
            self.repair = Some((now_us + rng.random_range(BROAD_FAULT_US), repair));
            return Some(fault);
        }
        let [change, undoing] = self.drawn.broad_change(self.popular.switch(rng), id, rng);
        self.undoings.push(undoing);
        Some(change)
    }

    fn expect(&self, planned: &mut Planned, kinds: crate::Kinds, matching: Match) {
        if self.drawn.draw.changes.expect {
            planned.expect =
                kinds.iter().map(|&kind| Expect { kind, matching, intent: None }).collect();
        }
    }

    /// A script whose next step is due, or a new one.
    fn script(&mut self, now_us: u64, rng: &mut Rng) -> Option<RunningScript> {
        if let Some(due) = self.running.first_entry().filter(|it| it.key().0 <= now_us) {
            return Some(due.remove());
        }
        let is_fault = self.owed[1] >= 1.0;
        if !is_fault && !rng.random_bool(REROUTES[usize::from(self.drawn.draw.changes.after > 0.5)])
        {
            return None;
        }
        let popular = if is_fault { &self.faulty } else { &self.popular };
        let mut tries = (0..4).map(|_| (popular.block(rng), rng.random_range(PASSING)));
        let address = tries.find(|it| !self.addresses.get(it).is_some_and(|it| it.is_busy))?;
        let (block, slot) = (&self.drawn.plan.blocks[address.0], address.1);
        let Script { mut forth, back } = if is_fault {
            self.owed[1] -= 1.0;
            self.drawn.fault(block, slot, rng)
        } else {
            self.drawn.reroute(self.popular.switch(rng), block, slot, rng)?
        };
        for step in &mut forth {
            self.expect(step, step.kinds, block.matching(block.specific(slot)));
        }
        let set_up = forth.len();
        let mut steps: VecDeque<_> =
            forth.into_iter().chain(back).map(|it| (it, STEP_US)).collect();
        steps[set_up - 1].1 = rng.random_range(STAY_US);
        Some(RunningScript { address, steps })
    }

    /// Also gives the change before it on its address, which it must follow.
    fn step(
        &mut self,
        mut running: RunningScript,
        now_us: u64,
        at_us: u64,
        seqs: &mut Numbering,
    ) -> (Event, Option<Id>) {
        let (planned, pause_us) = running.steps.pop_front().expect("a script has steps");
        let event = seqs.number(planned, at_us);
        let used = self.addresses.entry(running.address).or_default();
        let last = used.last.replace((event.change.switch, event.change.seq));
        used.is_busy = !running.steps.is_empty();
        if used.is_busy {
            self.running.insert((now_us + pause_us, self.made), running);
        }
        (event, last)
    }
}
