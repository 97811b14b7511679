//! Where a draw's prefixes lie.
//!
//! A block has 1,024 slots. The first eighth is **plain**: no rule there strays from the block's own
//! paths. The last eighth is **spare**, and has the faults. The longer prefixes of the base lie between.

use super::draw::{DrawnAddresses, DrawnRoutes};
use crate::fabric::{Rng, Space};
use hopcheck_model::{Family, Masked, Match, Prefix};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::ops::Range;

const SLOT_BITS: u8 = 10;
pub const PLAIN: Range<u32> = 0..128;
pub const HOSTS: Range<u32> = 128..896;
pub const REGULAR: Range<u32> = 0..896;
/// The spare slots, for the wave and for the faults that stand.
pub const PASSING: Range<u32> = 896..960;
pub const STANDING: Range<u32> = 960..1024;
/// An aggregate holds two to the power of this many blocks.
pub const AGGREGATE_BITS: u8 = 6;
/// Blocks of one space are numbered below this.
pub const MOST_BLOCKS: usize = 1 << 18;

#[derive(Clone, Debug)]
pub struct DrawnBlock {
    pub space: Space,
    pub prefix: Prefix,
    /// An index into the plan's floods.
    pub flood: usize,
    pub specifics: u32,
    /// Whether its longer prefixes are whole slots.
    pub subnets: bool,
    /// Whether faults may lie in it.
    pub faulty: bool,
}

impl DrawnBlock {
    fn slot_prefix(&self, slot: u32, bits: u8) -> Prefix {
        let first = u128::from(slot) << (128 - self.prefix.length() - SLOT_BITS);
        Prefix::new(self.space.family, self.prefix.bits() | first, self.prefix.length() + bits)
    }

    /// The slot's longer prefix.
    pub fn specific(&self, slot: u32) -> Prefix {
        let whole = self.slot_prefix(slot, SLOT_BITS);
        let scatter = (u128::from(slot) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) & !whole.mask();
        if self.subnets { whole } else { Prefix::host(self.space.family, whole.bits() | scatter) }
    }

    /// The slot of the base's longer prefix with this number. The factor scatters them.
    pub fn slot_of(&self, number: u32) -> u32 {
        HOSTS.start + (number * 379 + self.flood as u32) % HOSTS.len() as u32
    }

    /// A random prefix within some eighths of the block. It has no longer prefix's key.
    pub fn part(&self, slots: Range<u32>, rng: &mut Rng) -> Prefix {
        let slot = rng.random_range(slots);
        if PLAIN.contains(&slot) && rng.random() {
            return self.specific(slot);
        }
        self.slot_prefix(slot, rng.random_range(3..SLOT_BITS))
    }

    pub fn lower_half(&self) -> Prefix {
        self.slot_prefix(0, 1)
    }

    pub fn matching(&self, prefix: Prefix) -> Match {
        Match::route(self.space.vrf, prefix)
    }
}

fn v4(octets: [u8; 4]) -> u128 {
    u128::from(u32::from_be_bytes(octets)) << 96
}

fn block_length(routes: &DrawnRoutes, family: Family) -> u8 {
    match (family, routes.subnets) {
        (Family::V4, true) => 20,
        (Family::V4, false) => 22,
        (Family::V6, true) => 54,
        (Family::V6, false) => 64,
    }
}

/// Every VRF draws on the same addresses.
pub fn block_prefix(routes: &DrawnRoutes, space: Space, number: usize) -> Prefix {
    assert!(number < MOST_BLOCKS, "the address plan has no room for block {number}");
    let length = block_length(routes, space.family);
    let (first, room) = match space.family {
        Family::V4 => (v4([10, 0, 0, 0]), length - 2),
        Family::V6 => (0xfd << 120, length - 8),
    };
    let mut number = number as u128;
    if routes.addresses == DrawnAddresses::Scattered {
        let offset = u128::from(space.vrf.0) * 7919;
        number = ((number + offset) * 0x9e37_79b9_7f4a_7c15) & ((1 << room) - 1);
    }
    Prefix::new(space.family, first + (number << (128 - length)), length)
}

/// The lower half of every block.
pub fn lower_halves(routes: &DrawnRoutes, family: Family) -> Masked {
    Masked::new(family, 0, 1 << (127 - block_length(routes, family)))
}

/// A prefix of a full table, with the Internet's mix of lengths. None overlaps a block.
pub fn public_prefix(family: Family, rng: &mut Rng) -> Prefix {
    let (first, random, lengths): (_, u128, &[u8]) = match family {
        Family::V4 => (
            v4([rng.random_range(101..=191), 0, 0, 0]),
            rng.random::<u128>() >> 8,
            &[24, 24, 24, 24, 24, 24, 24, 24, 24, 24, 23, 23, 22, 22, 21, 20, 19, 16],
        ),
        Family::V6 => (0x24 << 120, rng.random::<u128>() >> 12, &[48, 48, 48, 44, 40, 36, 32, 29]),
    };
    Prefix::new(family, first | random, *lengths.choose(rng).expect("not empty"))
}

/// An address that nothing but the default routes.
pub fn outside_address(family: Family, number: u16) -> Prefix {
    let bits = match family {
        Family::V4 => v4([198, 18, (number >> 8) as u8, number as u8]),
        Family::V6 => 0x2001_0db8_ffff << 80 | u128::from(number),
    };
    Prefix::host(family, bits)
}

/// The sources that a policy steers. No two overlap, and no block holds one.
pub fn steered_sources(family: Family, policy: usize) -> Prefix {
    match family {
        Family::V4 => Prefix::new(family, v4([100, 64, 0, 0]) | (policy as u128) << 104, 24),
        Family::V6 => Prefix::new(family, (0x2001_0db8_0000 | policy as u128) << 80, 48),
    }
}

pub fn bogons() -> [Prefix; 4] {
    [
        Prefix::new(Family::V4, v4([127, 0, 0, 0]), 8),
        Prefix::new(Family::V4, v4([224, 0, 0, 0]), 4),
        Prefix::new(Family::V4, v4([192, 0, 2, 0]), 24),
        Prefix::new(Family::V6, 0xfe80 << 112, 10),
    ]
}
