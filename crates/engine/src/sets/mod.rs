//! Sets of headers of one VRF and family.

mod bdd;
mod diagram;
mod except;
mod fields;
mod headers;

pub(crate) use bdd::{Bdd, Set};
pub use diagram::Diagram;
pub use except::MatchExcept;
pub use fields::{FieldSets, Fields};
