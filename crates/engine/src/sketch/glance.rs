//! The rough labels of the commonest doors, in one cache line each.
//!
//! Going from a switch to a door's filters takes half a dozen dependent loads, and a walk meets
//! dozens of guarded doors. Nearly always the label turns out to be the one that every class gets.

use hopcheck_model::{Prefix, Stage, SwitchId};

use crate::sets::Set;
use crate::store::Door;

const MOST_EXCEPTIONS: usize = 7;
/// The low byte of an exception holds its length, and the rest its leading bits.
const KEPT_BITS: u8 = 56;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Glance {
    /// Prefixes, of any VRF and family, outside which the label is `denied` and nothing else.
    exceptions: [u64; MOST_EXCEPTIONS],
    denied: Set,
    exception_count: u8,
    is_known: bool,
}

impl Glance {
    /// `None` if there are too many exceptions.
    pub fn new(denied: Set, exceptions: impl Iterator<Item = Option<Prefix>>) -> Option<Self> {
        let mut glance = Self { denied, is_known: true, ..Self::default() };
        for prefix in exceptions {
            *glance.exceptions.get_mut(usize::from(glance.exception_count))? =
                prefix.map_or(0, pack);
            glance.exception_count += 1;
        }
        Some(glance)
    }

    /// `prefix` is from [`pack`].
    #[inline]
    fn label(&self, prefix: u64) -> Option<Set> {
        let overlaps = |&exception: &u64| {
            (exception ^ prefix).leading_zeros() >= u32::from((exception as u8).min(prefix as u8))
        };
        (self.is_known
            && !self.exceptions[..usize::from(self.exception_count)].iter().any(overlaps))
        .then_some(self.denied)
    }
}

pub(super) fn pack(prefix: Prefix) -> u64 {
    (prefix.bits() >> 64) as u64 & !0xff | u64::from(prefix.length().min(KEPT_BITS))
}

/// For each switch's arrival door 0 and departure doors 0 and 1. They hold on both sides of a step.
#[derive(Default)]
pub(super) struct Glances([Vec<Glance>; 3]);

impl Glances {
    fn table(stage: Stage, door: Door) -> Option<usize> {
        match (stage, door.index) {
            (Stage::In, 0) => Some(0),
            (Stage::Out, index @ 0..=1) => Some(1 + index as usize),
            _ => None,
        }
    }

    /// All that the door's filters do for a prefix from [`pack`], if that is known at a glance.
    #[inline]
    pub fn label(&self, stage: Stage, door: Door, prefix: u64) -> Option<Set> {
        self.0[Self::table(stage, door)?].get(door.switch.index())?.label(prefix)
    }

    pub fn learn(&mut self, stage: Stage, door: Door, glance: impl FnOnce() -> Option<Glance>) {
        let Some(table) = Self::table(stage, door).map(|table| &mut self.0[table]) else { return };
        if door.switch.index() >= table.len() {
            table.resize(door.switch.index() + 1, Glance::default());
        }
        if !table[door.switch.index()].is_known {
            // With too many exceptions, one that takes in everything spares asking again.
            table[door.switch.index()] =
                glance().or(Glance::new(Set::NONE, [None].into_iter())).unwrap_or_default();
        }
    }

    pub fn forget(&mut self, switch: SwitchId) {
        self.0
            .iter_mut()
            .filter_map(|table| table.get_mut(switch.index()))
            .for_each(|glance| glance.is_known = false);
    }

    pub fn forget_all(&mut self) {
        self.0.iter_mut().for_each(Vec::clear);
    }
}
