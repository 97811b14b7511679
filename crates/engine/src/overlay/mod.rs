//! Which headers a step bears on by way of rewrites.
//!
//! | module | job |
//! |---|---|
//! | `rewriters` | the switches that rewrite a class, and those that bring its packets back |
//! | `preimages` | the classes whose packets are rewritten into what a step touches |
//! | `spread` | cuts up a class that a VRF lookup spreads over many others |
//! | `mirror` | the tables that a shard holds beyond its scope, to follow its packets there |

mod mirror;
mod preimages;
mod rewriters;
mod spread;

pub(crate) use preimages::{is_entangled, preimage_areas, preimages_through, riding_on};
pub(crate) use rewriters::{reappearing, rewriters, rewrites_at};
pub(crate) use spread::pieces;
