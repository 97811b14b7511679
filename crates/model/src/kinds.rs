//! Sets of the three kinds of finding that need no intent.

use crate::Kind;

pub const KINDS: [Kind; 3] = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent];

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Kinds: u8 {
        const LOOP = 1 << Kind::Loop as u8;
        const BLACK_HOLE = 1 << Kind::BlackHole as u8;
        const INCONSISTENT = 1 << Kind::Inconsistent as u8;
    }
}

impl Kinds {
    /// Empty for [`Kind::Intent`].
    pub fn only(kind: Kind) -> Self {
        Self::from_bits_truncate(1 << kind as u8)
    }

    pub fn has(self, kind: Kind) -> bool {
        self.intersects(Self::only(kind))
    }

    pub fn members(self) -> impl Iterator<Item = Kind> {
        KINDS.into_iter().filter(move |&kind| self.has(kind))
    }

    /// Tests only its own members, in order.
    #[inline]
    pub fn those(mut self, mut test: impl FnMut(Kind) -> bool) -> Self {
        self.members().for_each(|kind| self.set(Self::only(kind), test(kind)));
        self
    }

    pub fn when(self, holds: bool) -> Self {
        if holds { self } else { Self::empty() }
    }
}
