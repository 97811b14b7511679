//! The switches at which the open step really alters a class.
//!
//! [`changed_switches`] has every switch whose ports, groups or filters were written, for every class. So one
//! shut host port would have all classes walked, and a second of a wave has each walked from hundreds of switches.
//!
//! A switch takes the same steps on both sides for a class's packets as they start, if all of this holds:
//!
//! - the step has no edits, and alters no unmodelled rule;
//! - no filter that it wrote there matches any of them;
//! - the same route acts on them, and has the same live ports;
//! - no filter steers them, unless the switch's ports and groups are as they were.
//!
//! A switch that rewrites them stands for all that follows, as it does among the changed ones.

use hopcheck_model::{Op, Scope, Step, SwitchId};
use smallvec::SmallVec;

use crate::area::{areas, changed_switches};
use crate::audit::own_ranges;
use crate::budget::Job;
use crate::store::{Rule, Side, Sided};
use crate::walk::Class;
use crate::{Engine, overlay};

/// Sorted and distinct.
pub(crate) fn altered_switches(class: &Class) -> SmallVec<[SwitchId; 4]> {
    let (plane, mut switches) = (class.plane, changed_switches(class));
    if plane.settings.shortcuts && !plane.is_edited() && !plane.unmodelled.have_changed() {
        let rewriters = overlay::rewriters(class);
        switches.retain(|it| rewriters.contains(it) || is_altered(class, *it));
    }
    switches
}

fn is_altered(class: &Class, switch: SwitchId) -> bool {
    let (plane, delta) = (class.plane, class.plane.delta());
    let mut written = delta.filters_of(switch).iter().map(|it| &it.filter.matching);
    let route = Sided::from_fn(|side| class.action(side, switch));
    let has_other_ports = |Rule { action, .. }| {
        let [before, after] = Side::BOTH.map(|side| plane.tables.live_ports(side, switch, action));
        before != after
    };
    let is_steered = |side| class.may_be_steered(plane.view(side), switch);
    route.before != route.after
        || written.any(|it| class.restrict(it).is_some() && !class.is_hidden(it))
        || delta.is_replugged(switch)
            && (route.after.is_some_and(has_other_ports) || Side::BOTH.into_iter().any(is_steered))
}

/// Whether a step can alter findings only by altering paths.
pub(crate) fn only_forwards(step: &Step) -> bool {
    step.edits.is_empty() && step.intents.is_none() && step.ops().map(|it| it.1).all(Op::forwards)
}

impl Engine {
    /// Applies a step. Outside the destinations that it returns, those of a part of the scope fare as they did.
    pub fn apply_altering(&mut self, step: &Step, part: &Scope) -> Scope {
        if !only_forwards(step) {
            self.apply(step);
            return part.clone();
        }
        self.across_within(step, Some(part), |plane, walker| {
            Job::Audit.run(plane, walker, |plane, _| {
                let classes = areas(plane).into_iter().flat_map(|it| it.classes(plane));
                let altered = classes.filter(|it| !altered_switches(it).is_empty());
                let ranges = altered.flat_map(|it| own_ranges(plane, it.dest));
                ranges.flat_map(|it| part.within(it)).collect()
            })
        })
    }
}
