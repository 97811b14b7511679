//! What a generator can say of a change before the order of the changes is known.

use hopcheck_model::Kind;

/// Sorted, and empty for a safe change.
pub type Kinds = &'static [Kind];

pub(crate) const LOOP: Kinds = &[Kind::Loop];
pub(crate) const BLACK_HOLE: Kinds = &[Kind::BlackHole];
pub(crate) const INCONSISTENT: Kinds = &[Kind::Inconsistent];
pub(crate) const EVERY_KIND: Kinds = &[Kind::Loop, Kind::BlackHole, Kind::Inconsistent];

/// Names changes that break the network widely and mend it again. From the first of them to the
/// last, construction says nothing of any other change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Upset(pub u64);
