//! Rules loops out for a class whose actions form no cycle, whatever its filters deny.
//!
//! An entry that loses its deliveries has a new loop only if it has a looping path. A sketch from
//! every entry says so too, but may give up under the lists of a whole network.

use smallvec::SmallVec;

use super::Judge;
use crate::chart::steering;
use crate::store::Side;
use crate::walk::{Class, FanId, Target, Walker};

impl Judge<'_> {
    /// Whether only loops are sought in the class, and it has none. That takes a pass over the
    /// network, so it is tried only in a step that has had a suspicion that no header confirmed.
    pub(super) fn seeks_loops_in_vain(&mut self, class: &Class) -> bool {
        let is_in_vain = self.unreal.has_unconfirmed()
            && self.plane.rewrites.is_empty()
            && self.sought_kinds(class) == [true, false, false]
            && is_acyclic(self.walker, class);
        self.walker.hits.loop_without_a_cycle += u64::from(is_in_vain);
        self.walker.sketcher.stirred += u64::from(is_in_vain);
        is_in_vain
    }
}

/// Takes away the switches that nothing leads to, until none is left or a cycle is.
fn is_acyclic(walker: &mut Walker, class: &Class) -> bool {
    let (view, fans) = (class.plane.view(Side::After), &mut walker.fans);
    let mut own = vec![SmallVec::<[FanId; 2]>::new(); view.network.switch_slots()];
    for (switch, _) in view.network.switches() {
        own[switch.index()].push(fans.of_route(view, switch, class.action(Side::After, switch)));
        let filters = steering(view.config(switch), class.dest);
        own[switch.index()]
            .extend(filters.map(|it| fans.of_action(view, switch, &it.action, None)));
    }
    let onward = |switch: usize| {
        let spokes = own[switch].iter().flat_map(|&fan| fans.spokes(fan));
        spokes.filter_map(|spoke| match spoke.to {
            Target::Door(door) => Some(door.switch.index()),
            _ => None,
        })
    };
    let mut inward = vec![0u32; own.len()];
    (0..own.len()).flat_map(onward).for_each(|next| inward[next] += 1);
    let mut free: Vec<usize> = (0..own.len()).filter(|&switch| inward[switch] == 0).collect();
    while let Some(switch) = free.pop() {
        for next in onward(switch) {
            inward[next] -= 1;
            free.extend((inward[next] == 0).then_some(next));
        }
    }
    inward.iter().all(|&count| count == 0)
}
