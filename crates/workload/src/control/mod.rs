//! Shapes whose wave is what a control plane does: jobs of many changes, each on one switch.
//!
//! Jobs that could bear on each other's labels share a lane, in which `after` puts every change behind
//! the one before it. So a job is planned and labelled whole, from the state that the last job of its
//! lane left. Each shape says why changes in different lanes can't bear on each other.

mod backhaul;
mod cdn;
mod fates;
mod graph;
mod tiers;

use crate::fabric::{Rng, id};
use crate::shapes::{Shape, Size};
use crate::wave::{Event, Numbering, Planned, Scenario};
use foldhash::{HashMap, HashSet};
use hopcheck_model::{Change, Family, Network, Op, Prefix, Seq, SwitchId, VrfId};
use rand::Rng as _;
use std::collections::VecDeque;
use std::sync::Arc;

const VRF: VrfId = VrfId(0);
const OPS_PER_LINE: usize = 1000;

type Lane = usize;

pub trait Base: Send + Sync {
    fn network(&self) -> &Network;
    fn rules(&self, switch: usize) -> Vec<Op>;

    fn lines(&self, switch: usize) -> Vec<Change> {
        let line = |ops: &[Op]| Change::new(id(switch), Seq(0), ops.to_vec());
        self.rules(switch).chunks(OPS_PER_LINE).map(line).collect()
    }
}

#[derive(Clone, Copy)]
enum JobSort {
    /// What the shape is about.
    Main,
    /// Single changes, which go on beside it. There is always one to be had.
    Routine,
    Broad,
    /// A fault and its repair.
    Fault,
}

#[derive(Clone, Default)]
struct Job {
    lane: Option<Lane>,
    steps: VecDeque<Planned>,
}

impl Job {
    fn in_lane(lane: Lane, steps: impl IntoIterator<Item = Planned>) -> Job {
        Job { lane: Some(lane), steps: steps.into_iter().collect() }
    }

    /// Its changes bear on no other's label, and no other bears on theirs.
    fn free(steps: impl IntoIterator<Item = Planned>) -> Job {
        Job { lane: None, steps: steps.into_iter().collect() }
    }
}

trait Planner: Send + Sync {
    /// The share of changes that are the main jobs', and how many of those run at a time.
    fn main_jobs(&self) -> (f64, usize);
    /// A job in no busy lane. It may be empty.
    fn plan(&mut self, sort: JobSort, busy: &HashSet<Lane>, rng: &mut Rng) -> Job;
    fn boxed_clone(&self) -> Box<dyn Planner>;
}

impl Clone for Box<dyn Planner> {
    fn clone(&self) -> Self {
        self.boxed_clone()
    }
}

/// The jobs that are under way.
#[derive(Clone)]
pub struct ControlledMix {
    planner: Box<dyn Planner>,
    /// By sort.
    jobs: [Vec<Job>; 4],
    busy: HashSet<Lane>,
    latest: HashMap<Lane, (SwitchId, Seq)>,
}

pub fn build(shape: Shape, scale: f64, seed: u64, rng: &mut Rng) -> (Arc<dyn Base>, ControlledMix) {
    let (base, planner) = match shape {
        Shape::Backhaul => backhaul::build(Size(scale), seed, rng),
        Shape::Cdn => cdn::build(Size(scale), seed, rng),
        Shape::AclTiers => tiers::build(Size(scale), seed, rng),
        _ => unreachable!("{shape:?} has no control plane"),
    };
    let (jobs, busy, latest) = Default::default();
    (base, ControlledMix { planner, jobs, busy, latest })
}

impl ControlledMix {
    pub fn next(
        &mut self,
        scenario: &Scenario,
        now_us: u64,
        seqs: &mut Numbering,
        rng: &mut Rng,
    ) -> Event {
        let ((main_share, main_jobs), roll) = (self.planner.main_jobs(), rng.random::<f64>());
        let (sort, at_a_time) = if roll < scenario.broad {
            (JobSort::Broad, 3)
        } else if roll < scenario.broad + 2.0 * scenario.faults {
            (JobSort::Fault, 3)
        } else if rng.random_bool(main_share) {
            (JobSort::Main, main_jobs)
        } else {
            (JobSort::Routine, 1)
        };
        let step = self.step(sort, at_a_time, rng).or_else(|| self.step(JobSort::Routine, 1, rng));
        let (lane, planned) = step.expect("there is always a routine change");
        let mut event = seqs.number(planned, now_us);
        let Change { switch, seq, .. } = event.change;
        let earlier = lane.and_then(|lane| self.latest.insert(lane, (switch, seq)));
        event.change.after.extend(earlier.filter(|it| it.0 != switch));
        event
    }

    fn step(
        &mut self,
        sort: JobSort,
        at_a_time: usize,
        rng: &mut Rng,
    ) -> Option<(Option<Lane>, Planned)> {
        let jobs = &mut self.jobs[sort as usize];
        if jobs.len() < at_a_time {
            let job = self.planner.plan(sort, &self.busy, rng);
            if !job.steps.is_empty() {
                assert!(job.lane.is_none_or(|lane| self.busy.insert(lane)), "the lane is busy");
                jobs.push(job);
            }
        }
        let index = (!jobs.is_empty()).then(|| rng.random_range(0..jobs.len()))?;
        let step = (jobs[index].lane, jobs[index].steps.pop_front()?);
        if jobs[index].steps.is_empty()
            && let Some(lane) = jobs.swap_remove(index).lane
        {
            self.busy.remove(&lane);
        }
        Some(step)
    }
}

fn tagged(tag: &'static str, switch: usize, ops: Vec<Op>) -> Planned {
    Planned { tag, ..Planned::safe(switch, ops) }
}

fn v4(address: usize, length: u8) -> Prefix {
    Prefix::new(Family::V4, (address as u128) << 96, length)
}

/// A /48 in 2001:db8::/32.
fn v6(number: usize) -> Prefix {
    Prefix::new(Family::V6, 0x2001_0db8 << 96 | (number as u128) << 80, 48)
}

/// A random prefix of this length inside `outer`.
fn inside(outer: Prefix, length: u8, rng: &mut Rng) -> Prefix {
    Prefix::new(outer.family(), outer.bits() | rng.random::<u128>() & !outer.mask(), length)
}
