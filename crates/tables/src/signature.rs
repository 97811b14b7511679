//! Sixteen bytes that rule out most cubes that don't overlap, so that a scan needn't read them.

use hopcheck_model::{Family, Prefix};

use crate::Cube;

/// The prefix lengths that get four bits each. They bear only on speed.
const DST_MASKS: [[u128; 8]; 2] =
    [masks([8, 12, 16, 18, 20, 22, 24, 28]), masks([24, 32, 40, 48, 56, 64, 96, 120])];
const SRC_MASKS: [[u128; 4]; 2] = [masks([12, 16, 22, 28]), masks([40, 48, 56, 64])];

const fn masks<const N: usize>(lengths: [u8; N]) -> [u128; N] {
    let (mut masks, mut place) = ([0; N], 0);
    while place < N {
        masks[place] = Prefix::mask_of(lengths[place]);
        place += 1;
    }
    masks
}

/// A few bits of hash for each part of a header that a cube fixes. Two cubes that overlap agree on
/// the bits that both have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signature {
    pub(crate) bits: u64,
    pub(crate) known: u64,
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
        for part in DST_MASKS[family] {
            note(cube.dst_mask & part == part, cube.dst & part, 4);
        }
        for part in SRC_MASKS[family] {
            note(cube.src_mask & part == part, cube.src & part, 4);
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

const DIGITS: usize = 16;

/// Many signatures, turned on their side, so that a scan rules out 64 of them with a few words.
#[derive(Clone, Debug)]
pub struct Slices {
    /// For each 64 signatures, four bits and value of those: which signatures allow it.
    blocks: Vec<[[u64; 16]; DIGITS]>,
}

impl Signature {
    /// Its value in each four bits, if all four are known.
    #[inline]
    fn digits(self) -> impl Iterator<Item = Option<usize>> {
        let digit = |word: u64, place: usize| (word >> (place * 4) & 15) as usize;
        (0..DIGITS).map(move |it| (digit(self.known, it) == 15).then(|| digit(self.bits, it)))
    }
}

impl Slices {
    pub fn of(signatures: &[Signature]) -> Self {
        let block = |signatures: &[Signature]| {
            let (mut block, mut open) = ([[0; 16]; DIGITS], [0; DIGITS]);
            for (bit, signature) in signatures.iter().enumerate() {
                for (place, digit) in signature.digits().enumerate() {
                    *digit.map_or(&mut open[place], |it| &mut block[place][it]) |= 1u64 << bit;
                }
            }
            std::array::from_fn(|place| block[place].map(|word| word | open[place]))
        };
        Self { blocks: signatures.chunks(64).map(block).collect() }
    }

    /// Visits, in order, the places below `end` of those that may overlap the probe.
    #[inline]
    pub fn scan(&self, probe: Signature, end: usize, mut visit: impl FnMut(usize)) {
        let (mut known, mut count) = ([(0, 0); DIGITS], 0);
        for (place, digit) in probe.digits().enumerate() {
            known[count] = (place, digit.unwrap_or(0));
            count += usize::from(digit.is_some());
        }
        for (number, block) in self.blocks[..end.div_ceil(64)].iter().enumerate() {
            let all = u64::MAX >> (64 - (end - number * 64).min(64));
            let mut left = known[..count].iter().fold(all, |left, it| left & block[it.0][it.1]);
            while left != 0 {
                visit(number * 64 + left.trailing_zeros() as usize);
                left &= left - 1;
            }
        }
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
