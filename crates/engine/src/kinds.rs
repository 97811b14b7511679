//! Sets and tables of the three kinds of finding that need no intent.

use std::ops::{Index, IndexMut};

use hopcheck_model::Kind;

pub(crate) const KINDS: [Kind; 3] = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent];

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(crate) struct Kinds: u8 {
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

/// A value for each of [`KINDS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ByKind<T>(pub [T; 3]);

impl<T> ByKind<T> {
    #[inline]
    pub fn from_fn(value: impl FnMut(Kind) -> T) -> Self {
        Self(KINDS.map(value))
    }
}

impl<T> ByKind<Option<T>> {
    /// The kinds that have a value, with it.
    pub fn present(&self) -> impl Iterator<Item = (Kind, &T)> {
        KINDS.into_iter().filter_map(|kind| Some((kind, self[kind].as_ref()?)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }
}

impl<T> Index<Kind> for ByKind<T> {
    type Output = T;

    fn index(&self, kind: Kind) -> &T {
        &self.0[kind as usize]
    }
}

impl<T> IndexMut<Kind> for ByKind<T> {
    fn index_mut(&mut self, kind: Kind) -> &mut T {
        &mut self.0[kind as usize]
    }
}
