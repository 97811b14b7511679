//! The switches whose filters deny what other paths deliver.

use hopcheck_core::{Cause, Causes, Denier, Listing};
use hopcheck_model::{Kind, Match, SwitchId};

use super::search::search;
use crate::area::{Area, Areas};
use crate::store::{Dest, Plane};
use crate::walk::Walker;

/// A switch, and the classes in which it does so. With `None` they are too many to list.
type Listed = (SwitchId, Option<Vec<Dest>>);

/// Also returns the prefixes that may have others, which are disjoint and in address order.
pub(crate) fn deniers(
    plane: &Plane,
    walker: &mut Walker,
    most_listed: usize,
) -> (Vec<Listed>, Vec<Dest>) {
    let mut known = Causes::new(Listing { most_addresses: most_listed, counting_work: 0 });
    let areas = Areas::from_iter(Area::of(plane, &Match::ANY));
    let left = search(plane, &mut walker.core, (&areas, None), &[Kind::Inconsistent], &mut known);
    let listed = known.iter().filter_map(|(cause, classes)| match *cause {
        Cause::Deny(switch, Denier::InFilter | Denier::OutFilter) => {
            Some((switch, (!known.has_enough_of(cause)).then(|| classes.collect())))
        }
        _ => None,
    });
    (listed.collect(), left.iter().map(|it| it.dest).collect())
}
