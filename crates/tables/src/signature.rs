//! Sixteen bytes that rule out most cubes that don't overlap, so that a scan needn't read them.

use hopcheck_model::{Family, Prefix};

use crate::Cube;

/// The prefix lengths that get four bits each. They bear only on speed.
const DST_LENGTHS: [[u8; 8]; 2] =
    [[8, 12, 16, 18, 20, 22, 24, 28], [24, 32, 40, 48, 56, 64, 96, 120]];
const SRC_LENGTHS: [[u8; 4]; 2] = [[12, 16, 22, 28], [40, 48, 56, 64]];

/// A few bits of hash for each part of a header that a cube fixes. Two cubes that overlap agree on
/// the bits that both have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signature {
    bits: u64,
    known: u64,
}

impl Signature {
    pub fn of(cube: &Cube) -> Self {
        let mut signature = Self::default();
        let mut note = |is_fixed: bool, value: u128, width: u32| {
            let folded = (value >> 64) as u64 ^ (value as u64).rotate_left(29);
            let hash = (folded ^ folded >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - width);
            let known = if is_fixed { (1 << width) - 1 } else { 0 };
            signature.bits = signature.bits << width | hash & known;
            signature.known = signature.known << width | known;
        };
        let family = cube.family().unwrap_or(Family::V4) as usize;
        let addresses = [
            (cube.dst, cube.dst_mask, &DST_LENGTHS[family][..]),
            (cube.src, cube.src_mask, &SRC_LENGTHS[family][..]),
        ];
        for (bits, mask, lengths) in addresses {
            for part in lengths.iter().map(|&length| Prefix::mask_of(length)) {
                note(mask & part == part, bits & part, 4);
            }
        }
        let [proto, _, dport, _] = cube.ranges;
        note(cube.vrf().is_some(), cube.vrf.into(), 5);
        note(cube.family().is_some(), family as u128, 1);
        note(proto.first == proto.last, proto.first.into(), 2);
        note(dport.first >> 11 == dport.last >> 11, (dport.first >> 11).into(), 4);
        note(dport.first == dport.last, dport.first.into(), 4);
        signature
    }

    #[inline]
    pub fn may_overlap(self, other: Self) -> bool {
        (self.bits ^ other.bits) & self.known & other.known == 0
    }

    #[inline]
    pub fn may_cover(self, inner: Self) -> bool {
        (self.bits ^ inner.bits | !inner.known) & self.known == 0
    }

    /// Visits the places of the signatures that pass a test, which most of them fail.
    #[inline]
    pub fn scan(all: &[Self], test: impl Fn(Self) -> bool, mut visit: impl FnMut(usize)) {
        const STRIDE: usize = 8;
        let (strides, rest) = all.as_chunks::<STRIDE>();
        for (number, stride) in strides.iter().enumerate() {
            if stride.iter().fold(false, |any, &it| any | test(it)) {
                (0..STRIDE)
                    .filter(|&at| test(stride[at]))
                    .for_each(|at| visit(number * STRIDE + at));
            }
        }
        let first = all.len() - rest.len();
        (first..all.len()).filter(|&at| test(all[at])).for_each(visit);
    }
}

/// A cube that filters are to be held against.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probe {
    pub cube: Cube,
    pub signature: Signature,
}

impl From<Cube> for Probe {
    fn from(cube: Cube) -> Self {
        Self { cube, signature: Signature::of(&cube) }
    }
}
