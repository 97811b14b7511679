//! Which change of a fixed shape's wave comes next.

use super::broad::Broad;
use super::churn::Churn;
use super::narrow_faults::{Address, NarrowFaults};
use super::tenants::{self, Tenants};
use super::timing::Delay;
use super::{Event, Numbering, Planned, Popular, Scenario, Storm, storm};
use crate::fabric::{Fabric, Rng};
use hopcheck_model::{Op, Seq, SwitchId};
use rand::Rng as _;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The share of changes that start a handover, which has six steps.
const HANDOVERS: f64 = 0.0002;
/// The time between a handover's steps: how long a hasty one loops.
const HANDOVER_STEP_US: u64 = 20_000;

#[derive(Clone)]
struct Handover {
    address: Address,
    due_us: u64,
    steps: VecDeque<Planned>,
    last: Option<(SwitchId, Seq)>,
}

/// What the base holds on the wave's behalf: keys for it to delete, and faults that stand.
#[derive(Default)]
pub(crate) struct Preset {
    keys: BTreeMap<usize, Vec<Op>>,
    faults: Vec<(usize, Planned)>,
}

impl Preset {
    pub fn ops(&self, switch: usize) -> impl Iterator<Item = Op> {
        self.keys.get(&switch).into_iter().flatten().cloned()
    }

    pub fn faults_in(&self, block: usize) -> impl Iterator<Item = (usize, &[Op])> {
        let faults = self.faults.iter().filter(move |fault| fault.0 == block);
        faults.map(|(_, planted)| (planted.switch, &planted.ops[..]))
    }
}

#[derive(Clone)]
pub(crate) struct FixedMix {
    fabric: Arc<Fabric>,
    scale: f64,
    popular: Popular,
    churn: Churn,
    broad: Broad,
    faults: NarrowFaults,
    tenants: Tenants,
    handovers: VecDeque<Handover>,
    /// The fractions of a broad change and of a fault's step that are owed.
    owed: [f64; 2],
}

impl FixedMix {
    pub fn start(fabric: Arc<Fabric>, scale: f64, rng: &mut Rng) -> (FixedMix, Preset) {
        let popular = Popular::new(&fabric, rng);
        let steady = ((100_000.0 * scale) as usize).max(40);
        let (mut churn, mut faults) = (Churn::new(steady), NarrowFaults::default());
        let mut preset = Preset::default();
        // A plain fabric's changes replace routes, so these come after them in the base.
        for _ in 0..steady {
            let Planned { switch, ops, .. } = churn.add(&fabric, &popular, false, rng);
            preset.keys.entry(switch).or_default().extend(ops);
        }
        if !fabric.plain {
            preset.faults = faults.lasting(&fabric, rng);
        }
        let (broad, tenants, handovers, owed) = Default::default();
        (
            FixedMix { fabric, scale, popular, churn, broad, faults, tenants, handovers, owed },
            preset,
        )
    }

    pub(super) fn storm(&self, kind: Storm, rng: &mut Rng) -> Vec<(u64, Planned)> {
        storm::changes(kind, &self.fabric, &self.popular, self.scale, rng)
    }

    pub(super) fn end_scenario(&mut self, span_us: u64) {
        for handover in &mut self.handovers {
            handover.due_us = handover.due_us.saturating_sub(span_us);
        }
    }

    pub(super) fn next(
        &mut self,
        scenario: &Scenario,
        now_us: u64,
        seqs: &mut Numbering,
        rng: &mut Rng,
    ) -> (Event, Delay) {
        let with_faults = scenario.faults > 0.0 && !self.fabric.plain;
        // A plain fabric has no broad change that is safe.
        self.owed[0] +=
            if self.fabric.plain && scenario.faults == 0.0 { 0.0 } else { scenario.broad };
        self.owed[1] += if with_faults { 2.0 * scenario.faults } else { 0.0 };
        if let Some(step) = self.step_handover(scenario, now_us, seqs) {
            return step;
        }
        if with_faults && rng.random_bool(HANDOVERS.max(scenario.faults / 6.0)) {
            self.start_handover(now_us, rng);
        }
        let FixedMix { fabric, popular, .. } = self;
        let planned = match self.owed.iter().position(|&owed| owed >= 1.0) {
            Some(which) => {
                self.owed[which] -= 1.0;
                match which {
                    0 => Some(self.broad.next(fabric, popular, with_faults, rng)),
                    _ => match fabric
                        .overlay
                        .as_ref()
                        .filter(|_| rng.random_bool(tenants::SHARE_OF_FAULTS))
                    {
                        Some(overlay) => Some(self.tenants.fault(fabric, overlay)),
                        None => self.faults.next(fabric, popular, rng),
                    },
                }
            }
            None => None,
        };
        let planned = planned.unwrap_or_else(|| {
            match fabric.overlay.as_ref().filter(|_| rng.random_bool(tenants::SHARE)) {
                Some(overlay) => self.tenants.next(fabric, overlay, popular, rng),
                None => self.churn.next(fabric, popular, rng),
            }
        });
        (seqs.number(planned, now_us), Delay::Random)
    }

    /// Its second step is reported after its third: that hides a hasty handover's loop, and shows
    /// one in a careful handover that never was.
    fn start_handover(&mut self, now_us: u64, rng: &mut Rng) {
        let hasty = rng.random();
        let made = self.faults.handover(&self.fabric, &self.popular, hasty, rng);
        if let Some((address, mut steps)) = made {
            (steps[1].delay, steps[2].delay) = (Delay::Longest, Delay::Shortest);
            let due_us = now_us + HANDOVER_STEP_US;
            self.handovers.push_back(Handover { address, due_us, steps: steps.into(), last: None });
        }
    }

    fn step_handover(
        &mut self,
        scenario: &Scenario,
        now_us: u64,
        seqs: &mut Numbering,
    ) -> Option<(Event, Delay)> {
        let mut handover = self.handovers.pop_front_if(|handover| handover.due_us <= now_us)?;
        let planned = handover.steps.pop_front()?;
        let delay = planned.delay;
        let mut event = seqs.number(planned, now_us);
        let change = &mut event.change;
        let last = handover.last.replace((change.switch, change.seq));
        if scenario.timing.is_none() {
            change.after.extend(last.filter(|last| last.0 != change.switch));
        }
        handover.due_us = now_us + HANDOVER_STEP_US;
        if handover.steps.is_empty() {
            self.faults.release(handover.address);
        } else {
            self.handovers.push_back(handover);
        }
        Some((event, delay))
    }
}
