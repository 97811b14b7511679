//! Filters that mostly repeat what their list does anyway.
//!
//! Where a later filter does the same to all of its headers, one that comes or goes matters only for the
//! headers that it keeps from the filters between the two.

use hopcheck_model::{Action, Match};

use crate::store::{Acl, Plane, Side, Sided};

/// If the open step only adds or deletes such filters: matches that hold all the headers that some
/// list treats otherwise.
pub(super) fn overridden(plane: &Plane) -> Option<Vec<Match>> {
    let delta = &plane.delta;
    let only_filters = delta.routes.is_empty() && delta.replugged.is_empty() && !delta.edited;
    if !only_filters || delta.refiltered.is_empty() || !plane.rewrites.is_empty() {
        return None;
    }
    let mut matches = Vec::new();
    for &switch in &delta.refiltered {
        let configs = Sided::from_fn(|side: Side| plane.view(side).config(switch));
        for doors in [
            Sided::from_fn(|side| &configs[side].arrivals),
            Sided::from_fn(|side| &configs[side].departures),
        ] {
            for pair in doors.before.pairs(doors.after) {
                let acls =
                    Sided::from_fn(|side| doors[side].ways[pair[side] as usize].acl.as_ref());
                if acls.before.map(|acl| acl.serial) != acls.after.map(|acl| acl.serial) {
                    let (longer, rank) = acls.after?.edit_of(acls.before?)?;
                    add_overridden(longer, rank, &mut matches)?;
                }
            }
        }
    }
    Some(matches)
}

/// `None` if the list's end would get some of the filter's headers, and treat them otherwise.
fn add_overridden(acl: &Acl, rank: u32, matches: &mut Vec<Match>) -> Option<()> {
    let own = &acl.filters[rank as usize];
    for later in acl.overlapping(rank, rank + 1..acl.filters.len() as u32, |_| true) {
        let later = &acl.filters[later as usize];
        matches.extend((later.action != own.action).then_some(later.matching));
        if later.matching.covers(&own.matching) {
            return Some(());
        }
    }
    (own.action == Action::Permit).then_some(())
}
