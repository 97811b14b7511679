//! The findings of `spread`: too few ports at one switch.

use std::collections::BTreeMap;

use hopcheck_model::{End, Must, Name, Row, SwitchId};

use super::findings::{Case, Choice, Found, Sought};
use super::watched::Watched;
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Ingress, Plane, Side};
use crate::walk::{Analysis, Class, Graph, State, Target, Tracer, Vertex, Walker};

/// A witness of a finding at one of these switches.
pub(super) fn finding(
    case: Case,
    walker: &mut Walker,
    switches: impl Iterator<Item = SwitchId>,
    sought: Sought,
) -> Option<Found> {
    let mut findings = Vec::new();
    for switch in switches {
        findings.extend(new_sets(case, walker, switch).into_iter().map(|set| (switch, set)));
    }
    let choice = sought.choose(&mut walker.bdd, case.class, findings)?;
    witness(case, walker, choice)
}

/// `None` if that is past a limit on work.
pub(super) fn witness(case: Case, walker: &mut Walker, choice: Choice<SwitchId>) -> Option<Found> {
    let (view, start) =
        (case.class.plane.view(Side::After), State { switch: choice.finding, arrival: None });
    let class = case.class.only(&choice.header);
    let graph = Graph::explore(walker, view, &class, [start.vertex(view)]);
    (!walker.bdd.exhausted()).then_some(())?;
    let analysis = Analysis::without_fates(view, &class, graph);
    let path = Tracer::new(&analysis, &walker.bdd, choice.header).any_path(&start);
    Some(choice.witness(case.class, case.watched, Row::At, vec![path]))
}

/// False if none of these switches has a finding, or with `only_new` a new one, in any class of the
/// part. A switch treats all classes with the same route alike, so each route is tried once, on the
/// whole part. No rule may rewrite.
pub(super) fn may_find(
    plane: &Plane,
    walker: &mut Walker,
    (watched, part): (&Watched, Area),
    mut switches: impl Iterator<Item = SwitchId>,
    only_new: bool,
) -> bool {
    let (head, edits) = (part.first_class(plane), &plane.tables.delta);
    let edited = plane.delta().routes_within(part.dest).iter();
    switches.any(|switch| {
        let unlike = plane.unlike_routes(switch, part.dest, |id| edits.route(id, switch).is_none());
        let unlike = unlike.into_iter().map(|it| it.1);
        let rerouted = edited
            .clone()
            .filter(|edit| edit.switch == switch)
            .map(|edit| plane.class_over(edit.dest));
        [head.id].into_iter().chain(unlike).chain(rerouted).any(|id| {
            walker.tidy(&plane.settings);
            walker.bdd.allow(plane.settings.work_limit);
            let levels = Class::new(plane, id).levels;
            let class = Class { levels, is_whole_prefix: true, ..head.clone() };
            let (case, headers) = (
                Case { class: &class, watched, only_new, rules: None },
                watched.headers(&mut walker.bdd, &class),
            );
            new_sets(case, walker, switch)
                .into_iter()
                .any(|set| !walker.bdd.and(set, headers).is_empty())
                || walker.bdd.exhausted()
        })
    })
}

/// The headers of each of the switch's findings that the state before lacks, if that counts.
fn new_sets(case: Case, walker: &mut Walker, switch: SwitchId) -> Vec<Set> {
    let after = too_few(case, walker, Side::After, switch);
    if after.iter().all(|set| set.is_empty()) {
        return Vec::new();
    }
    let before = too_few(case, walker, Side::Before, switch);
    let new = after.into_iter().zip(before).map(|(has, had)| walker.bdd.minus(has, had));
    new.filter(|set| !set.is_empty()).collect()
}

/// For each n from 1 to the intent's `ports`, the headers that have that finding at the switch.
pub(super) fn too_few(case: Case, walker: &mut Walker, side: Side, switch: SwitchId) -> Vec<Set> {
    let (class, most) = (case.class, case.watched.intent.ports as usize);
    let view = class.plane.view(side);
    if !case.has_side(side) || !view.network.has_switch(switch) {
        return vec![Set::NONE; most];
    }
    let (mut ports, mut excused) = (BTreeMap::<Name, Set>::new(), Set::NONE);
    let ingress = Vertex::Ingress(Ingress { switch, index: 0 });
    let graph = Graph::explore_one_switch(walker, view, class, ingress);
    let arriving = graph.forward(&mut walker.bdd, [(graph.id(ingress), Set::ALL)], |_| true);
    for ending in graph.endings().iter().filter(|it| matches!(it.end, End::Delivered | End::Denied))
    {
        let set = walker.bdd.and(arriving[ending.vertex], ending.set);
        walker.bdd.grow_by(&mut excused, set);
    }
    let mut unsure = Set::NONE;
    for (id, arriving) in arriving.into_iter().enumerate() {
        let vertex = graph.vertex(id);
        if let Some(rules) = case.rules {
            let doubted = rules.at(walker, view, class, vertex);
            let met = walker.bdd.and(arriving, doubted);
            walker.bdd.grow_by(&mut unsure, met);
        }
        for step in walker.port_steps(view, class, vertex) {
            let set = walker.bdd.and(arriving, step.set);
            let is_edge = matches!(step.to, Target::Edge(_));
            walker.bdd.grow_by(
                if is_edge { &mut excused } else { ports.entry(step.port).or_default() },
                set,
            );
        }
    }
    let bdd = &mut walker.bdd;
    let mut at_least = vec![Set::NONE; most + 1];
    at_least[0] = Set::ALL;
    for (known, leaving) in ports.into_values().enumerate() {
        for count in (1..=most.min(known + 1)).rev() {
            let more = bdd.and(leaving, at_least[count - 1]);
            bdd.grow_by(&mut at_least[count], more);
        }
    }
    let leaving = if case.watched.intent.must == Must::Uplinks { at_least[1] } else { Set::ALL };
    let counted = bdd.minus(leaving, excused);
    let too_few = at_least[1..].iter().map(|&enough| {
        let set = bdd.minus(counted, enough);
        if side == Side::After { bdd.minus(set, unsure) } else { bdd.or(set, unsure) }
    });
    too_few.collect()
}
