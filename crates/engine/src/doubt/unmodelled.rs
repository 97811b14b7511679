//! Makes a verdict `unknown` where it depends on a rule that the model can't express.
//!
//! A witness depends on one as it would on a stale switch. The absence of a witness depends on one
//! if the step sets or removes it, or if a header whose handling the step alters can go on from
//! there, before or after, to a switch that has one for it. The rule may also lie upstream, since it
//! may send its headers anywhere. So it counts too if a changed state's ends differ for one of those.

use hopcheck_model::{Judgement, Reason, Step, SwitchId};

use super::Doubt;
use super::firm::mask;
use super::weigh::{Effort, weigh};
use crate::judge::{Area, areas, changed_switches, gaining};
use crate::overlay;
use crate::sets::Set;
use crate::store::{Door, Plane, Side, Sided};
use crate::walk::{Class, Graph, Vertex, Walker};

/// One for each unmodelled rule.
pub(super) fn doubts(plane: &Plane) -> impl Iterator<Item = Doubt> {
    plane.unmodelled.iter().flat_map(|&switch| {
        plane.tables(switch).unmodelled.values().map(move |rule| Doubt {
            switch,
            headers: rule.matching,
            ports: false,
        })
    })
}

/// The open step's judgement, less what can't be known.
pub(crate) fn qualify(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    mut judgement: Judgement,
) -> Judgement {
    if (plane.unmodelled.is_empty() && !plane.delta.remodelled) || judgement.doubt.is_some() {
        return judgement;
    }
    let doubts: Vec<Doubt> = doubts(plane).collect();
    let found = std::mem::take(&mut judgement.violations);
    // A limit on the search would make the result depend on where shards are cut.
    let violations = weigh(plane, walker, step, &doubts, &found, Effort::Full);
    judgement.merge(Judgement { violations, suspected: found, ..Judgement::default() });
    if !judgement.suspected.is_empty()
        || !judgement.unexpected
            && (plane.delta.remodelled || may_hide_a_finding(plane, walker, &doubts))
    {
        judgement.doubt = Some(Reason::Unmodelled);
    }
    judgement
}

fn may_hide_a_finding(plane: &Plane, walker: &mut Walker, doubts: &[Doubt]) -> bool {
    let mut doubted: Vec<_> = doubts
        .iter()
        .flat_map(|doubt| {
            Area::of(plane, &doubt.headers).chain(overlay::riding_on(plane, &doubt.headers))
        })
        .map(|area| area.dest)
        .collect();
    doubted.sort_unstable();
    doubted.dedup_by(|inside, around| around.contains(*inside));
    let changed = areas(plane);
    let pairs = changed.iter().flat_map(|area| doubted.iter().map(move |&dest| (area, dest)));
    let mut common = pairs.filter_map(|(area, dest)| match dest {
        _ if area.dest.contains(dest) => Some(Area { dest, ..*area }),
        _ => dest.contains(area.dest).then_some(*area),
    });
    common.any(|area| area.classes(plane).any(|class| may_hide_in(walker, &class, doubts)))
}

fn may_hide_in(walker: &mut Walker, class: &Class, doubts: &[Doubt]) -> bool {
    let plane = class.plane;
    walker.tidy(&plane.settings);
    walker.bdd.allow(plane.settings.work_limit);
    let mut roots = Sided::<Vec<(Vertex, Set)>>::default();
    for switch in changed_switches(class) {
        let altered = altered_at(walker, class, switch);
        for side in [Side::Before, Side::After].into_iter().filter(|_| !altered.is_empty()) {
            let doors = 0..plane.view(side).config(switch).arrivals.ways.len() as u32;
            let doors = doors.map(|index| Vertex::Door(Door { switch, index }));
            // A packet that has just been rewritten comes to the routes past any filter.
            let inside = (!plane.rewrites.is_empty()).then_some(Vertex::Routes(switch));
            roots[side].extend(doors.chain(inside).map(|root| (root, altered)));
        }
    }
    if roots.after.is_empty() {
        return false;
    }
    let mask = mask(&mut walker.bdd, class, doubts);
    let doubted = walker.bdd.union(&Vec::from_iter(mask.rules.values().copied()));
    let altered = walker.bdd.union(&Vec::from_iter(roots.after.iter().map(|&(_, set)| set)));
    let exposed = exposed(walker, class, altered);
    let mut met = walker.bdd.and(exposed, doubted);
    if class.pick(&mut walker.bdd, met).is_some() {
        return true;
    }
    for side in [Side::Before, Side::After] {
        let graph = Graph::explore(
            walker,
            plane.view(side),
            class,
            roots[side].iter().map(|&(root, _)| root),
        );
        let bdd = &mut walker.bdd;
        let arriving = graph.forward(
            bdd,
            roots[side].iter().map(|&(root, set)| (graph.id(root), set)),
            |_| true,
        );
        for (id, arriving) in arriving.into_iter().enumerate() {
            if let Some(&doubted) =
                graph.vertex(id).switch().and_then(|switch| mask.rules.get(&switch))
            {
                let both = bdd.and(arriving, doubted);
                bdd.grow_by(&mut met, both);
            }
        }
    }
    class.pick(&mut walker.bdd, met).is_some() || walker.bdd.exhausted()
}

/// Those of the altered headers that might have a new finding if they came to every changed state.
fn exposed(walker: &mut Walker, class: &Class, altered: Set) -> Set {
    if class.plane.delta.edited {
        return altered;
    }
    // These intents tell paths apart that have the same end.
    let placed =
        class.plane.intents.declared.iter().filter(|it| it.to.is_some() || !it.via.is_empty());
    let placed = class.set_of(&mut walker.bdd, placed.map(|intent| &intent.matching));
    let gaining = gaining(walker, class);
    let either = walker.bdd.or(placed, gaining);
    walker.bdd.and(either, altered)
}

/// The class's headers that the switch may handle otherwise than it did.
fn altered_at(walker: &mut Walker, class: &Class, switch: SwitchId) -> Set {
    let (plane, delta) = (class.plane, &class.plane.delta);
    let actions = Sided::from_fn(|side| class.action(side, switch));
    let is_replugged = delta.replugged.binary_search(&switch).is_ok() && {
        let ports = Sided::from_fn(|side| {
            let (view, action) =
                (plane.view(side), actions[side].map(|action| plane.actions.get(action)));
            action.into_iter().flat_map(move |action| view.live_ports(switch, action, None))
        });
        // An edit can make the same ports lead elsewhere, and an unmodelled rule can use any.
        delta.edited
            || !plane.tables(switch).unmodelled.is_empty()
                && delta.reported.iter().any(|it| it.0 == switch)
            || plane.view(Side::After).config(switch).filters_forward
            || !ports.before.eq(ports.after)
    };
    let rewrites = delta.entangled && overlay::rewriters(class).contains(&switch);
    if is_replugged || rewrites || actions.before != actions.after {
        Set::ALL
    } else if delta.refiltered.binary_search(&switch).is_ok() {
        class.set_of(&mut walker.bdd, &delta.matches)
    } else {
        Set::NONE
    }
}
