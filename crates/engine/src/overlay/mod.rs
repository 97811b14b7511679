//! Which headers a step bears on by way of rewrites.
//!
//! The exact core follows packets through rewrites, but the sketches take a rewrite for `deliver`.
//! So the classes that a rewrite may act on get a second pass, which leaves as few as it can to the core.
//!
//! | module | job |
//! |---|---|
//! | `rewriters` | the switches that rewrite a class, and those that bring its packets back |
//! | `usage` | the prefixes that a changed switch has to do with |
//! | `direct` | the classes with rewrites that a step touches as they start |
//! | `riders` | the classes whose packets are rewritten into what a step touches |
//! | `probe`, `tunnels` | whether a step alters what becomes of the packets at one target, or in one tunnel |
//! | `course`, `prospect` | the kinds that a class may have at all, and the starts to ask that of |
//! | `marks` | DSCP marks that decide nothing, which the second pass passes over |
//! | `spread` | cuts up a class that a VRF lookup spreads over many others |
//! | `mirror` | the tables that a shard holds beyond its scope, to follow its packets there |

mod course;
mod direct;
mod marks;
mod mirror;
mod probe;
mod prospect;
mod rewriters;
mod riders;
mod spread;
mod tunnels;
mod usage;

pub(crate) use direct::Direct;
pub(crate) use marks::Marks;
pub(crate) use probe::Probe;
pub(crate) use prospect::Prospects;
pub(crate) use rewriters::{has_few_rewriters, reappearing, rewriters, rewrites_at};
pub(crate) use riders::{Harm, is_entangled, rider_areas, riders, riders_through, riding_on};
pub(crate) use spread::pieces;
