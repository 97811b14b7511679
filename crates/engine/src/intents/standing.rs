//! The intents that are broken now.

use std::collections::BTreeMap;

use hopcheck_model::{Fault, Kind, Match, Must, Name, Violation};

use super::findings::{Case, Sought};
use super::paths::Paths;
use super::watched::Watched;
use crate::area::{Area, clip};
use crate::audit::unfinished;
use crate::budget::Job;
use crate::sets::{MatchExcept, Set};
use crate::store::{Ingress, Plane, Side};
use crate::walk::{Class, Vertex, Walker};
use crate::{Audit, Excuses};

/// Adds one fault for each intent that is broken in the scope, beyond any excuses. It has a budget
/// of its own, so that faults which have used theirs up hide no broken intent.
pub(crate) fn audit(
    plane: &Plane,
    walker: &mut Walker,
    excuses: Option<&Excuses>,
    audit: &mut Audit,
) {
    let excused = |id: &Name| match excuses {
        Some(excuses) => excuses.of(&cause_of(id), Kind::Intent, Some(id)),
        None => Some(Vec::new()),
    };
    let broken = Job::Audit
        .run(plane, walker, |plane, walker| broken(plane, walker, excused, &mut audit.too_complex));
    audit.too_complex.dedup();
    audit.faults.extend(broken.into_values().map(fault));
}

/// A witness for each intent that is broken in the scope, outside the headers that are `excused` for
/// it. With `None` for those, it isn't sought.
fn broken(
    plane: &Plane,
    walker: &mut Walker,
    excused: impl Fn(&Name) -> Option<Vec<MatchExcept>>,
    too_complex: &mut Vec<String>,
) -> BTreeMap<Name, Violation> {
    let mut witnesses = BTreeMap::new();
    let areas = Area::of(plane, &Match::ANY).take_while(|_| !plane.intents.is_empty());
    let areas = clip(plane, areas.collect());
    let shares =
        plane.budget.shares(areas.iter().map(|&it| plane.intents.within(it).count()).sum());
    for area in areas {
        for (watched, part) in plane.intents.within(area) {
            let id = &watched.intent.id;
            let Some(excused) = excused(id).filter(|_| !witnesses.contains_key(id)) else {
                continue;
            };
            let is_whole = shares.spend(|| {
                if !plane.budget.is_spent() && may_be_broken(plane, walker, watched, part) {
                    let found = in_part(plane, walker, (watched, &excused), part, too_complex);
                    let found = found.filter(|_| !watched.is_of_forged_sources(plane));
                    witnesses.extend(found.map(|it| (id.clone(), it)));
                }
            });
            too_complex.extend((!is_whole).then(|| unfinished(plane, part.dest)));
        }
    }
    witnesses
}

pub(crate) fn fault(witness: Violation) -> Fault {
    let cause = cause_of(witness.intent.as_deref().unwrap_or_default());
    Fault::new(witness, cause)
}

pub(crate) fn cause_of(id: &str) -> String {
    format!("the intent {id} is broken")
}

fn may_be_broken(plane: &Plane, walker: &mut Walker, watched: &Watched, part: Area) -> bool {
    match watched.intent.must {
        Must::Reach => true,
        Must::Spread | Must::Uplinks if plane.settings.shortcuts && plane.rewrites.is_empty() => {
            super::spread::may_find(plane, walker, (watched, part), watched.from.switches(), false)
        }
        _ => plane.intents.ranges.of(watched).is_none_or(|range| range.may_hit),
    }
}

fn in_part(
    plane: &Plane,
    walker: &mut Walker,
    (watched, excused): (&Watched, &[MatchExcept]),
    part: Area,
    too_complex: &mut Vec<String>,
) -> Option<Violation> {
    let (head, mut holds_by_head) = (part.first_class(plane), None);
    part.classes(plane).take_while(|_| !plane.budget.is_spent()).find_map(|class| {
        // A path follows the head's routes until it comes to a switch with a longer one. So if the
        // intent holds on those routes for the whole prefix, only the paths from there can break it.
        if class.id != head.id
            && *holds_by_head.get_or_insert_with(|| holds_on_routes_of(walker, &head, watched))
            && is_kept_from(walker, &class, watched, own_ingresses(&class, head.levels.len()))
        {
            walker.hits.intent_held_as_around += 1;
            return None;
        }
        standing(walker, &class, watched, excused).unwrap_or_else(|TooComplex| {
            too_complex.push(unfinished(plane, class.dest));
            let sought = unexcused(walker, &class, (watched, excused), plane.settings.work_limit);
            Case { class: &class, watched, only_new: false, rules: None }.sampled(walker, sought)
        })
    })
}

/// Whether the intent would hold for all of the class's prefix, if it had no longer routes.
fn holds_on_routes_of(walker: &mut Walker, head: &Class, watched: &Watched) -> bool {
    let (plane, view) = (head.plane, head.plane.view(Side::After));
    let switches = watched.from.switches().filter(|&it| view.network.has_switch(it));
    let entries = switches.flat_map(|switch| {
        view.config(switch).entries.iter().map(move |&(index, _)| Ingress { switch, index })
    });
    plane.settings.shortcuts
        && plane.rewrites.is_empty()
        && !matches!(watched.intent.must, Must::Agree | Must::Spread | Must::Uplinks)
        && is_kept_from(walker, &Class { is_whole_prefix: true, ..head.clone() }, watched, entries)
}

/// The ingresses of the switches that have a route in the class's levels before the last `shared`.
fn own_ingresses(class: &Class, shared: usize) -> impl Iterator<Item = Ingress> {
    let view = class.plane.view(Side::After);
    let own = class.levels[..class.levels.len() - shared].iter().flat_map(|it| it.rules());
    let switches = own.map(|rule| rule.switch).filter(move |&it| view.network.has_switch(it));
    switches.flat_map(move |switch| {
        let indexes = 0..view.config(switch).arrivals.ways.len();
        indexes.map(move |index| Ingress { switch, index: index as _ })
    })
}

/// Whether no path from these ingresses breaks the intent, for any address of the class's prefix.
fn is_kept_from(
    walker: &mut Walker,
    class: &Class,
    watched: &Watched,
    ingresses: impl Iterator<Item = Ingress>,
) -> bool {
    let headers = begin(walker, class, watched, class.plane.settings.work_limit);
    let ingresses: Vec<Vertex> =
        ingresses.take_while(|_| !headers.is_empty()).map(Vertex::Ingress).collect();
    let case = Case { class, watched, only_new: false, rules: None };
    let paths = Paths::new(walker, Side::After, case, ingresses.iter().copied());
    let failing = if watched.intent.must == Must::Reach { &paths.strays } else { &paths.hits };
    let bdd = &mut walker.bdd;
    ingresses.iter().all(|&ingress| bdd.and(failing[paths.id(ingress)], headers).is_empty())
        && !bdd.exhausted()
}

/// Starts on a class, and returns its headers that the intent is about.
fn begin(walker: &mut Walker, class: &Class, watched: &Watched, steps: u64) -> Set {
    class.plane.forget_many_stacks();
    walker.tidy(&class.plane.settings);
    walker.bdd.allow(steps);
    watched.headers(&mut walker.bdd, class)
}

/// The same, less those that are excused.
fn unexcused(
    walker: &mut Walker,
    class: &Class,
    (watched, excused): (&Watched, &[MatchExcept]),
    steps: u64,
) -> Set {
    let all = begin(walker, class, watched, steps);
    let excused = class.excused_by(&mut walker.bdd, excused);
    walker.bdd.minus(all, excused)
}

struct TooComplex;

fn standing(
    walker: &mut Walker,
    class: &Class,
    watched: &Watched,
    excused: &[MatchExcept],
) -> Result<Option<Violation>, TooComplex> {
    let (mut witness, omissions) = (None, walker.nesting.omissions);
    let cuts = class.in_pieces(1, |class, steps| {
        if witness.is_some() {
            return true;
        }
        let any = unexcused(walker, class, (watched, excused), steps);
        let case = Case { class, watched, only_new: false, rules: None };
        let found = class
            .pick(&mut walker.bdd, any)
            .and_then(|_| case.standing(walker, Sought { any, preferred: Set::NONE }));
        witness = found.filter(|_| !walker.bdd.exhausted()).map(|(witness, _)| witness);
        !walker.bdd.exhausted()
    });
    walker.hits.intent_in_halves +=
        cuts.filter(|_| walker.nesting.omissions == omissions).ok_or(TooComplex)? as u64;
    Ok(witness)
}
