//! Settles a debt that no switch claims, and none of whose packets is lost.
//!
//! A deny only hides a loss, so headers are paid for only by one that is delivered and that every rule
//! forwards as it would them. Permits and denies don't tell them apart: without those, they arrive too.
//! An unmodelled route may only hide a loss too, so nothing is paid for while one stands.

use hopcheck_engine::Engine;
use hopcheck_model::{Key, KeyRange, Match, Scope};

use super::claims::Claims;
use super::headers::{fields_of, other_fields};
use super::owed::{Demand, Owed, Part};
use super::ranges::{destinations, intersection, prefixes, union};
use super::stand_in;

/// For each debt. What these haven't settled stays owed, and the next sweep goes on with it.
const MOST_AUDITS: usize = 256;

/// What is left of the debt.
pub(super) fn unpaid(engine: &mut Engine, mut owed: Owed, claims: &Claims) -> Vec<Owed> {
    let vrfs = engine.network().vrf_slots();
    let (_, targets) = engine.rewritten();
    let targets = Scope::from_iter(
        targets.flat_map(|it| it.vrfs(vrfs).map(move |vrf| KeyRange::of(vrf, it.dst))),
    );
    let (network, unmodelled) = (engine.network().clone(), union(claims.unmodelled.values()));
    let may_meet = |filter: &Match, part: &Part| {
        let own = Match::route(part.vrf, part.dst);
        filter.overlaps(&own)
            || claims.rewritten.touches(part.vrf, part.dst)
                && fields_of(filter).overlaps(&own)
                && !intersection(&destinations(filter, &network), &targets).ranges().is_empty()
    };
    owed.parts = owed.parts.iter().flat_map(|it| cut(it, claims)).collect();
    let (mut open, mut left) = (vec![owed], Vec::new());
    for _ in 0..MOST_AUDITS {
        let Some(mut owed) = open.pop() else { break };
        let Demand::Delivery(fields) = owed.demand else { continue };
        let delivered = stand_in::delivered(engine, &owed.parts, fields);
        let is_back =
            |it: &Part| delivered.holds(it.range().first) && !unmodelled.touches(it.vrf, it.dst);
        let (back, denied): (Vec<_>, _) = owed.parts.drain(..).partition(is_back);
        let debt = |fields, parts| Owed { demand: Demand::Delivery(fields), parts, ..owed.clone() };
        left.push(debt(fields, denied));
        let tells_apart = |filter: &&Match| {
            let own = fields_of(filter);
            own.overlaps(&fields)
                && !own.covers(&fields)
                && back.iter().any(|it| may_meet(filter, it))
        };
        let Some(filter) = claims.diverting.iter().find(tells_apart) else { continue };
        let (met, others): (Vec<_>, Vec<_>) = back.iter().partition(|it| may_meet(filter, it));
        let own = fields_of(filter);
        let sides = other_fields(fields, &own).into_iter().chain(fields.and(&own));
        open.extend(sides.map(|side| debt(side, met.clone())));
        open.extend((!others.is_empty()).then(|| debt(fields, others)));
    }
    left.into_iter().chain(open).filter(|it| !it.parts.is_empty()).collect()
}

/// A filter, a translation or a tunnel may have brought back only some addresses of a prefix.
fn cut(part: &Part, claims: &Claims) -> impl Iterator<Item = Part> {
    let (range, names) = (part.range(), part.names);
    let cuts: Vec<Key> = claims.cuts.range(range.first..=range.last).copied().collect();
    let ranges = KeyRange::cut_at(cuts).into_iter().filter_map(move |it| it.intersection(&range));
    ranges.flat_map(prefixes).map(move |(vrf, dst)| Part { vrf, dst, names })
}
