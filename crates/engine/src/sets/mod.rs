//! Sets of headers of one VRF and family.

mod bdd;
mod headers;

pub(crate) use bdd::{Bdd, Set};
