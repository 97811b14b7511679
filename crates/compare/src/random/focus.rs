//! Has each step expect all findings but those of one class, or of a part of one.
//!
//! One witness settles a kind, so a finding that the engine misses is hidden by any other of its kind. In a
//! small network most faults are in several classes at once. Here the verdict turns on just one of them.

use hopcheck_model::{Expect, Family, Interval, KINDS, Match, Prefix, Step, VrfId};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::Case;
use crate::named::{Named, RANGES};

pub fn focus(case: &mut Case, seed: u64) {
    let (named, rng) = (Named::of(case), &mut ChaCha8Rng::seed_from_u64(seed));
    for step in case.turns.iter_mut().map(|it| &mut it.step) {
        let Some((vrf, prefix)) = named.class_for(step, rng) else { return };
        let Some(change) = step.changes.first_mut() else { continue };
        let others = [named.outside(vrf, prefix), named.some_headers(rng)].concat();
        let expect = |matching| KINDS.map(|kind| Expect { kind, matching, intent: None });
        change.expect = others.into_iter().flat_map(expect).collect();
    }
}

impl Named {
    /// Mostly one that the step's routes overlap. Any other may be rewritten into those.
    fn class_for(&self, step: &Step, rng: &mut impl Rng) -> Option<(VrfId, Prefix)> {
        let is_written = |&(vrf, prefix): &(VrfId, Prefix)| {
            let mut written = step.ops().filter_map(|(_, op)| op.route());
            written.any(|(own, dst)| own == vrf && dst.overlaps(prefix))
        };
        let all = self.routes.iter().copied();
        let near = all.clone().filter(is_written).choose(rng);
        near.filter(|_| rng.random_bool(0.7)).or_else(|| all.choose(rng))
    }

    /// Matches for all other classes.
    fn outside(&self, vrf: VrfId, prefix: Prefix) -> Vec<Match> {
        let sibling = |length: u8| {
            Prefix::new(prefix.family(), prefix.bits() ^ (1 << (128 - length)), length)
        };
        let families = Family::ALL.into_iter().filter(|&it| it != prefix.family());
        let inner = self.routes.iter().filter(|&&(own, it)| own == vrf && it != prefix);
        let prefixes = (1..=prefix.length())
            .map(sibling)
            .chain(families.map(Prefix::all))
            .chain(inner.map(|&(_, it)| it).filter(|&it| prefix.covers(it)));
        let vrfs = self.vrfs.iter().filter(|&&it| it != vrf);
        prefixes
            .map(|it| Match { vrf: None, ..Match::route(vrf, it) })
            .chain(vrfs.map(|&it| Match { vrf: Some(it), ..Match::ANY }))
            .collect()
    }

    /// None, those of a filter, or those outside its ranges.
    fn some_headers(&self, rng: &mut impl Rng) -> Vec<Match> {
        let Some(&own) = self.matches.choose(rng) else { return Vec::new() };
        match rng.random_range(0..4) {
            0 => vec![Match { vrf: None, ..own }],
            1 => RANGES.into_iter().flat_map(|field| outside_range(own, field)).collect(),
            _ => Vec::new(),
        }
    }
}

fn outside_range(
    mut own: Match,
    field: fn(&mut Match) -> &mut Interval,
) -> impl Iterator<Item = Match> {
    let mut other = Match::ANY;
    let (all, range) = (*field(&mut other), *field(&mut own));
    let below = (range.first > all.first).then(|| Interval::new(all.first, range.first - 1));
    let above = (range.last < all.last).then(|| Interval::new(range.last + 1, all.last));
    below.into_iter().chain(above).map(move |part| {
        *field(&mut other) = part;
        other
    })
}
