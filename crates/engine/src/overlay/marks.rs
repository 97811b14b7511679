//! Marks that decide nothing: filters that only set the DSCP of what comes in by an edge port, where
//! no filter reads that field.
//!
//! A marked packet then has the paths of an unmarked one that starts at the same switch, if no filter
//! meets that one. So a finding of the first is new only if the same one of the second is, unless the
//! step edits the lists that tell them apart. The second pass needn't follow such a packet.

use hopcheck_model::{Port, Stage, SwitchId};

use crate::store::{Door, Plane, Side, is_mark, reads_dscp};
use crate::walk::Class;

/// Every filter that rewrites is such a mark, on both sides of the open step.
pub(crate) struct Marks {
    /// The switches whose marked packets have no such twin, sorted and distinct.
    pub unmatched: Vec<SwitchId>,
}

impl Marks {
    /// `None` too if there is no mark.
    pub fn of(plane: &Plane) -> Option<Self> {
        let (delta, marks) = (&plane.delta, &plane.rewrites.filters);
        let is_unread = plane.dscp_readers == 0 && !delta.matches.iter().any(reads_dscp);
        (plane.settings.shortcuts && !marks.is_empty() && !delta.edited && is_unread)
            .then_some(())?;
        let mut unmatched = Vec::new();
        for &(id, ref filter) in marks {
            let switch = plane.network().switch(id);
            let is_link = |port: &str| matches!(switch.ports.get(port), Some(Port::Link { .. }));
            (is_mark(filter) && !filter.ports.as_ref()?.iter().any(is_link)).then_some(())?;
            let start = plane.view(Side::After).doorway(Door { switch: id, index: 0 });
            let is_edited = delta.filters_of(id).iter().any(|it| it.filter.stage == Stage::In);
            unmatched.extend((switch.transit || start.acl.is_some() || is_edited).then_some(id));
        }
        unmatched.sort_unstable();
        unmatched.dedup();
        Some(Self { unmatched })
    }

    /// Whether no route rewrites the class either.
    pub fn are_all_of(&self, class: &Class) -> bool {
        class.levels.iter().all(|level| class.plane.rewrites.of_prefix(level.dest).is_none())
    }
}
