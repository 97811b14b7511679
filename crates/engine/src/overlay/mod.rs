//! Which headers a step bears on by way of rewrites.
//!
//! The exact core follows packets through rewrites, but the sketches take a rewrite for `deliver`.
//! So the classes that a rewrite may act on get a second pass, by the core alone.
//!
//! | module | job |
//! |---|---|
//! | `riders` | the classes whose packets are rewritten into what a step touches |
//! | `tunnels` | whether a step alters where the tunnels to one address end |
//! | `direct` | the classes with rewrites that a step touches as they start |
//! | `single_file` | the classes that have one path from each switch, and so need no core |
//! | `mirror` | the tables that a shard holds beyond its scope, to follow its packets there |

mod direct;
mod mirror;
mod riders;
mod single_file;
mod tunnels;

use hopcheck_model::{Fields, Key, SwitchId};
use smallvec::SmallVec;

pub(crate) use direct::direct_areas;
pub(crate) use riders::{
    Harm, is_entangled, may_be_rewritten_into, rider_areas, riders, riding_on,
};
pub(crate) use single_file::goes_in_single_file;
pub(crate) use tunnels::Underlay;

use crate::store::{Dest, Side};
use crate::walk::Class;

/// The switches at which a rewrite may act on a class's packets as they start, on either side of
/// the open step, sorted and distinct. It may leave out those that only decapsulate.
pub(crate) fn rewriters(class: &Class) -> SmallVec<[SwitchId; 16]> {
    let plane = class.plane;
    let mut switches = SmallVec::new();
    if plane.rewrites.is_empty() {
        return switches;
    }
    for level in class.levels.iter().filter(|level| plane.rewrites.has_prefix(level.dest)) {
        let before = level.edits.iter().filter_map(|edit| Some((edit.switch, edit.before?)));
        let rules = level.rules.iter().map(|rule| (rule.switch, rule.action)).chain(before);
        switches
            .extend(rules.filter(|it| plane.actions.get(it.1).rewrite().is_some()).map(|it| it.0));
    }
    let filters = plane.rewrites.filters.iter();
    switches.extend(filters.filter(|it| class.restrict(&it.1.matching).is_some()).map(|it| it.0));
    switches.sort_unstable();
    switches.dedup();
    switches.retain(|&mut switch| plane.delta.edited || plane.network().has_switch(switch));
    switches
}

/// False if what `from` does to the class's packets can't make them reappear, as they started, on
/// one of these switches.
pub(crate) fn may_reappear(class: &Class, from: SwitchId, at: &[SwitchId]) -> bool {
    let plane = class.plane;
    if plane.rewrites.filters.iter().any(|(switch, _)| *switch == from) {
        return true;
    }
    let rewrite_at =
        |class: &Class, switch| plane.actions.get(class.action(Side::After, switch)?).rewrite();
    let Some(rewrite) = rewrite_at(class, from) else { return false };
    rewrite.encap.is_empty()
        || rewrite.set != Fields::default()
        || rewrite.encap.iter().map(|outer| Dest::host(Key::of(outer))).any(|end| {
            let underlay = Class::over(plane, end);
            plane.rewrites.meets(end) || at.iter().any(|&it| rewrite_at(&underlay, it).is_some())
        })
}
