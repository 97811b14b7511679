//! Shows that many route changes are safe in any order, without trying their subsets.
//!
//! Each change passes alone, and no class has two of them on one switch. Any state between has only
//! arcs of the *envelope*, where every changed switch has both its old and its new action. For each
//! class, a change may stay if its switch is on no cycle of the envelope, and one of these holds:
//!
//! - It is *idle*: alone, it leaves its switch's states with the same ends. By induction from the
//!   envelope's far end, every state then has the same ends whichever idle changes are applied.
//! - Its switch is a *source*, which no link leads to in the envelope, and the new action leads to
//!   no loss and no cycle. Then only the switch's own entries can have a new finding, and all that
//!   lies downstream keeps its ends, so they have just what they have when the change is alone.
//! - No entry leads to its switch in the envelope, and it leads to no cycle. Then it has no part in any
//!   finding.
//!
//! An idle change may still move the losses of a header that isn't wanted, and the others could make
//! it wanted. So a class has none of those if one of its idle changes leads to a loss. A blind switch
//! may have made it wanted already, so beside one such an idle change is left out itself.
//!
//! Leaving a change out only takes arcs away, so it can't spoil the argument for the others.

use foldhash::HashSet;
use hopcheck_model::{Step, SwitchId};

use crate::area::{areas, changed_switches};
use crate::blind::Arrivals;
use crate::store::{Ingress, Plane, Sided};
use crate::walk::{Class, Graph, Vertex, Walker, changed_pairs, entry_ingresses};
use crate::{Blind, Engine};

/// Visits to switches, over all classes. They take some seconds.
const MOST_WORK: usize = 10_000_000;

impl Engine {
    /// `step` has the changes, and `stirring` the switches of those that aren't idle. Returns the
    /// switches whose changes must be left out, or `None` if nothing can be shown.
    pub fn left_out_of_round(
        &mut self,
        step: &Step,
        stirring: &HashSet<SwitchId>,
        blind: &Blind,
    ) -> Option<HashSet<SwitchId>> {
        let is_plain = step.ops().all(|(_, op)| op.route().is_some() && op.rewrite().is_none());
        if !is_plain || self.has_rewrites() || !self.plane.intents.is_empty() {
            return None;
        }
        let undo = self.inverse(step);
        let left_out = self.across(step, |plane, walker| {
            let (starts, switches) = (Starts::of(plane, blind), plane.network().switch_slots());
            let areas = areas(plane);
            let classes = || areas.iter().flat_map(|area| area.classes(plane));
            if classes().nth(MOST_WORK / switches.max(1)).is_some()
                || plane.intents.owned.may_matter(plane)
            {
                return None;
            }
            let mut left_out = HashSet::default();
            classes().try_for_each(|class| {
                sift(walker, &class, &starts, (stirring, blind), &mut left_out)
            })?;
            Some(left_out)
        });
        self.apply(&undo);
        left_out
    }
}

struct Starts {
    all: Vec<Vertex>,
    /// How many at the front are entries, or where a blind switch's packets may arrive.
    entries: usize,
}

impl Starts {
    fn of(plane: &Plane, blind: &Blind) -> Self {
        let all = (0..plane.network().switch_slots() as u32).map(SwitchId);
        let switches = all.filter(|&switch| plane.network().has_switch(switch));
        let mut entries = Vec::new();
        switches.clone().for_each(|switch| entry_ingresses(plane, switch, &mut entries));
        let ingresses =
            entries.into_iter().filter_map(|(_, ingresses)| ingresses.after).map(Vertex::Ingress);
        let mut all = Vec::from_iter(ingresses.chain(Arrivals::new(plane, blind).by_link()));
        let may_tunnel = blind.may_tunnel && blind.any().is_some();
        all.extend(switches.clone().filter(|_| may_tunnel).map(Vertex::Routes));
        let entries = all.len();
        all.extend(switches.map(|switch| Vertex::Ingress(Ingress { switch, index: 0 })));
        Self { all, entries }
    }
}

fn sift(
    walker: &mut Walker,
    class: &Class,
    starts: &Starts,
    (stirring, blind): (&HashSet<SwitchId>, &Blind),
    left_out: &mut HashSet<SwitchId>,
) -> Option<()> {
    let changed = changed_switches(class);
    if changed.len() < 2 {
        return Some(());
    }
    walker.tidy(&class.plane.settings);
    walker.bdd.allow(class.plane.settings.work_limit);
    // A switch that makes no U-turns looks its routes up at each ingress, and so has several.
    let lookups_of = |&switch: &SwitchId| {
        let pairs = changed_pairs(walker, class, &[switch]);
        pairs.into_iter().map(move |pair| (switch, pair.after))
    };
    let lookups: Vec<(SwitchId, Vertex)> = changed.iter().flat_map(lookups_of).collect();
    let roots = || starts.all.iter().copied().chain(lookups.iter().map(|&(_, lookup)| lookup));
    let Sided { before, after } =
        Sided::from_fn(|side| Graph::explore(walker, class.plane.view(side), class, roots()));
    if walker.bdd.exhausted() {
        return None;
    }
    let envelope = before.laid_over(&after, true);
    let (heights, old_heights) = (envelope.heights(), before.laid_over(&after, false).heights());
    let ecmp_sets =
        (0..envelope.len()).filter(|&id| matches!(envelope.vertex(id), Vertex::EcmpSet(_)));
    let arrivals = ecmp_sets.flat_map(|id| envelope.arcs(id));
    let led_to: HashSet<_> =
        arrivals.filter_map(|arc| envelope.vertex(arc.to()).switch()).collect();
    let losses = after.endings().iter().filter(|ending| ending.end.is_lost());
    let loses: HashSet<_> = losses.map(|ending| ending.vertex).collect();
    let faulty = envelope.leads_to_faults(|ending| ending.end.is_lost());
    let looping = envelope.leads_to_faults(|_| false);
    let entered = envelope.reached_from(&starts.all[..starts.entries]);
    let is_idle = |switch: &SwitchId| !stirring.contains(switch);
    let is_faulty = |lookup: Vertex| faulty[before.id(lookup)];
    let admits_sources = !lookups.iter().any(|(switch, it)| is_idle(switch) && is_faulty(*it));
    for (switch, lookup) in lookups {
        let (id, new) = (before.id(lookup), after.id(lookup));
        let mut onward = after.arcs(new).iter().map(|arc| envelope.id(after.vertex(arc.to())));
        // No old arc rises, so a switch whose new ones all fall is on no cycle of those that stay.
        let (old_height, on_old_cycle) = old_heights[id];
        let falls = !on_old_cycle && onward.clone().all(|to| old_heights[to].0 < old_height);
        let is_calm = is_idle(&switch) && (blind.any().is_none() || !is_faulty(lookup))
            || admits_sources && !entered[id] && !looping[id]
            || admits_sources
                && !led_to.contains(&switch)
                && !loses.contains(&new)
                && !onward.any(|to| faulty[to]);
        if !is_calm || heights[id].1 && !falls {
            left_out.insert(switch);
        }
    }
    Some(())
}
