//! Makes a verdict `unknown` where it depends on a rule that the model can't express.
//!
//! A witness depends on one as it would on a stale switch. The absence of a witness depends on one
//! if the step sets or removes it, or if a header whose handling the step alters can go on from
//! there, before or after, to a switch that has one for it. The rule may also lie upstream, since it
//! may send its headers anywhere. So it counts too if a changed state's ends differ for one of those.

use hopcheck_model::{Action, Judgement, Reason, Step, SwitchId};

use super::Doubt;
use super::firm::mask;
use super::weigh::{Effort, weigh};
use crate::chart::steering;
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
    let rewritten = rewritten(walker, class);
    for switch in changed_switches(class) {
        let altered = altered_at(walker, class, switch);
        // A packet that has just been rewritten comes to the routes past any filter.
        let inside = walker.bdd.and(altered, rewritten);
        for side in [Side::Before, Side::After].into_iter().filter(|_| !altered.is_empty()) {
            let doors = 0..plane.view(side).config(switch).arrivals.ways.len() as u32;
            let doors = doors.map(|index| (Vertex::Door(Door { switch, index }), altered));
            roots[side].extend(doors.chain([(Vertex::Routes(switch), inside)]));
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

/// The class's headers that the switch may handle otherwise than it did. A shard lacks the rules for
/// other headers, so those have no say.
fn altered_at(walker: &mut Walker, class: &Class, switch: SwitchId) -> Set {
    let (plane, delta) = (class.plane, &class.plane.delta);
    let is_replugged = delta.replugged.binary_search(&switch).is_ok();
    // An edit can make the same ports lead elsewhere, and an unmodelled rule can use any.
    let any_port_counts = delta.edited
        || !plane.tables(switch).unmodelled.is_empty()
            && delta.reported.iter().any(|it| it.0 == switch);
    if is_replugged && any_port_counts
        || class.action(Side::Before, switch) != class.action(Side::After, switch)
    {
        return Set::ALL;
    }
    let goes_otherwise = |action: &Action| {
        let live = |side| plane.view(side).live_ports(switch, action.forwarding(), None);
        delta.entangled && rewrites(action)
            || is_replugged && !live(Side::Before).eq(live(Side::After))
    };
    let diverted = acted_on(walker, class, switch, goes_otherwise);
    let filters = delta.filters_of(switch).iter().map(|edit| &edit.filter.matching);
    let refiltered = class.set_of(&mut walker.bdd, filters);
    walker.bdd.or(diverted, refiltered)
}

/// The class's headers that match a rule of the switch with such an action, on either side.
fn acted_on(
    walker: &mut Walker,
    class: &Class,
    switch: SwitchId,
    counts: impl Fn(&Action) -> bool,
) -> Set {
    let (plane, sides) = (class.plane, [Side::Before, Side::After]);
    let mut routes = sides.into_iter().filter_map(|side| class.action(side, switch));
    if routes.any(|id| counts(plane.actions.get(id))) {
        return Set::ALL;
    }
    let filters = sides.map(|side| steering(plane.view(side).config(switch), class.dest));
    let filters = filters.into_iter().flatten().filter(|filter| counts(&filter.action));
    class.set_of(&mut walker.bdd, filters.map(|filter| &filter.matching))
}

/// The class's headers that a rewrite may act on as they start.
fn rewritten(walker: &mut Walker, class: &Class) -> Set {
    let rewriters = overlay::rewriters(class).into_iter();
    let sets = Vec::from_iter(rewriters.map(|switch| acted_on(walker, class, switch, rewrites)));
    walker.bdd.union(&sets)
}

/// To a packet as it starts, an action that only decapsulates is `deliver`.
fn rewrites(action: &Action) -> bool {
    action.rewrite().is_some_and(|rewrite| !rewrite.only_decaps())
}
