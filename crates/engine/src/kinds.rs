//! Tables of the three kinds of finding that need no intent.

use std::ops::{Index, IndexMut};

use hopcheck_model::Kind;
pub(crate) use hopcheck_model::{KINDS, Kinds};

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
