//! Rules loops out for a class whose actions form no cycle, whatever its filters deny.
//!
//! An entry that loses its deliveries has a new loop only if it has a looping path. A sketch from
//! every entry says so too, but may give up under the lists of a whole network.

use foldhash::HashMap;
use hopcheck_model::SwitchId;

use super::Judge;
use crate::chart::steering;
use crate::kinds::Kinds;
use crate::sketch::{Changes, Variant};
use crate::store::Side;
use crate::walk::{Class, FanId, Target, Walker};

impl Judge<'_> {
    /// Whether only loops are sought in the class, and it has none. That takes a pass over the
    /// network, so it is tried only in place of a sketch that may take one too, and only in a step
    /// that has had a suspicion that no header confirmed.
    pub(super) fn seeks_loops_in_vain(&mut self, class: &Class, changes: &Changes) -> bool {
        self.unreal.has_unconfirmed()
            && self.search.only_from.is_none()
            && self.seeks_only_loops(class)
            && self.new_sketch(class, changes, Variant::default()).may_make_entries_loop(changes)
            && self.rules_out_cycles(class)
    }

    pub(super) fn seeks_only_loops(&mut self, class: &Class) -> bool {
        self.sought_kinds(class) == Kinds::LOOP
    }

    pub(super) fn rules_out_cycles(&mut self, class: &Class) -> bool {
        let has_none = self.plane.rewrites.is_empty() && is_acyclic(self.walker, class);
        self.walker.hits.loop_without_a_cycle += u64::from(has_none);
        self.walker.sketcher.stirred += u64::from(has_none);
        has_none
    }
}

/// Takes away the switches and fans that nothing leads to, until none is left or a cycle is. A fan
/// that many switches share is read once.
fn is_acyclic(walker: &mut Walker, class: &Class) -> bool {
    let (view, fans) = (class.plane.view(Side::After), &mut walker.fans);
    let slots = view.network.switch_slots();
    // The switches come first, and then the fans.
    let (mut nodes, mut met) = (HashMap::<FanId, usize>::default(), Vec::new());
    let (mut starts, mut arcs) = (vec![0], Vec::new());
    for switch in (0..slots as u32).map(SwitchId) {
        if view.network.has_switch(switch) {
            let route = fans.of_route(view, switch, class.action(Side::After, switch));
            let filters = steering(view.config(switch), class.dest);
            let steered = filters.map(|it| fans.of_action(view, switch, &it.action, None));
            arcs.extend(steered.chain([route]).map(|fan| {
                *nodes.entry(fan).or_insert_with(|| {
                    met.push(fan);
                    slots + met.len() - 1
                })
            }));
        }
        starts.push(arcs.len());
    }
    for fan in met {
        arcs.extend(fans.spokes(fan).filter_map(|spoke| match spoke.to {
            Target::Door(door) => Some(door.switch.index()),
            _ => None,
        }));
        starts.push(arcs.len());
    }
    class.plane.budget.charge(starts.len() + arcs.len() / 4);
    let mut inward = vec![0u32; starts.len() - 1];
    arcs.iter().for_each(|&next| inward[next] += 1);
    let mut free: Vec<usize> = (0..inward.len()).filter(|&node| inward[node] == 0).collect();
    while let Some(node) = free.pop() {
        for &next in &arcs[starts[node]..starts[node + 1]] {
            inward[next] -= 1;
            free.extend((inward[next] == 0).then_some(next));
        }
    }
    inward.iter().all(|&count| count == 0)
}
