//! Makes a step's excuses by audits, for more classes than a sweep can walk.
//!
//! An `expect` excuses no fault that is older than its change. So a class that had a cause at the same
//! site is left for a walk, which tells its headers apart.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Engine, Site, SiteCauses};
use hopcheck_model::{Fault, KeyRange, Kind, Network, Scope};

use super::audits::lacks_a_route;
use super::excuses::{BySite, Excuse, Terms};
use super::expected::Turn;
use super::headers::Headers;
use super::ranges::{destinations, difference, intersection};
use super::stand_in;
use crate::probes::listed_prefixes;

#[derive(Default)]
pub(super) struct Audited {
    pub excuses: Vec<Excuse>,
    /// Where each site had a cause already.
    pub shared: Vec<(Site, Scope)>,
}

/// Looks at a part of the tables on both sides of a step. What is `wanted` counts even if nothing delivers it.
pub(super) fn audit(
    Turn { position: made, step, expects, before, excuses }: &Turn,
    after: &Engine,
    part: &Scope,
    wanted: &Scope,
) -> Audited {
    let sides = [before, after];
    let wanting = |engine: &Engine, scope: &Scope| {
        let mut own = engine.snapshot();
        stand_in::want_all(&mut own, scope);
        own
    };
    let [mut before, mut after] = sides.map(|it| wanting(it, part));
    let (mut counting, network) =
        (wanting(sides[1], &intersection(wanted, part)), sides[1].network());
    let older = before.audit_within(part);
    let mut stood = BTreeMap::<_, BTreeSet<&str>>::new();
    older.faults.iter().for_each(|it| _ = stood.entry(kin_of(it)).or_default().insert(&it.cause));
    let counted =
        BTreeSet::from_iter(counting.audit_within(part).faults.into_iter().map(|it| it.cause));

    let written = BTreeSet::from_iter(step.changes.iter().map(|it| network.switch_name(it.switch)));
    let standing =
        Vec::from_iter(wanting(sides[0], &intersection(wanted, part)).audit_within(part).faults);
    let excuses = BySite::new(excuses);
    let unexcused = standing.iter().filter(|it| {
        let header = it.witness.header.resolve(network);
        !excuses.covering(it).any(|own| header.is_some_and(|it| own.hold(&it)))
    });
    let unexcused = BTreeSet::from_iter(unexcused.map(|it| it.witness.topic()));

    let mut audited = Audited::default();
    for fault in after.audit_within(part).faults {
        let site = Site::of(&fault);
        let own = Vec::from_iter(expects.iter().filter(|it| site.is_meant_by(it)));
        let kin = stood.get(&kin_of(&fault));
        let (counts, stood) = (counted.contains(&fault.cause), kin.into_iter().flatten().copied());
        let is_new = kin.is_none_or(|it| !it.contains(&*fault.cause));
        let is_written =
            matches!(&site, Site::Loss(it) if written.contains(it)) && !lacks_a_route(&fault);
        if own.is_empty() || !(counts || is_new || is_written) {
            continue;
        }
        let mut within = listed(&fault, part, network);
        if kin.is_some() || !older.too_complex.is_empty() {
            let mut shared = within.clone();
            if fault.witness.kind != Kind::Intent {
                shared = before.classes_of(&within, stood.chain([&*fault.cause]));
            }
            within = difference(&within, &shared);
            if fault.witness.kind != Kind::Intent {
                shared = counting.classes_of(&shared, [&*fault.cause]);
            }
            audited.shared.push((site.clone(), shared));
        }
        let headers = own.iter().map(|it| {
            Headers::new(it.matching, intersection(&destinations(&it.matching, network), &within))
        });
        let (named, lacks_a_route) = ([fault.cause.clone()].into(), lacks_a_route(&fault));
        let hides_a_mistake = unexcused.contains(&site.topic());
        let terms = Terms::new(*made, SiteCauses { site, named, lacks_a_route, hides_a_mistake });
        let terms = Terms { is_wide: fault.prefixes.is_some(), ..terms };
        audited.excuses.push(Excuse { terms, headers: headers.collect() });
    }
    audited
}

/// Equal for causes of which one may be another under a new name. Any two loops may.
fn kin_of(fault: &Fault) -> Option<Site> {
    (fault.witness.kind != Kind::Loop).then(|| Site::of(fault))
}

/// Some of a part that hold all of a fault's destinations there.
fn listed(fault: &Fault, part: &Scope, network: &Network) -> Scope {
    if fault.prefixes.is_some() || fault.witness.kind == Kind::Intent {
        return part.clone();
    }
    let in_each_vrf = |dst| network.vrfs().map(move |(vrf, _)| KeyRange::of(vrf, dst));
    intersection(&listed_prefixes(&fault.witness).flat_map(in_each_vrf).collect(), part)
}
