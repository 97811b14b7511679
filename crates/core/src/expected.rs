//! The headers whose findings a step expects.

use std::collections::BTreeMap;

use hopcheck_model::{Family, Header, Kind, Match, Prefix, Step, Violation};
use hopcheck_tables::{Cube, Dest, Tables};

use crate::witness;

/// Those of one kind, by the prefix around their destinations. A step may have one for each of its routes.
pub(crate) struct Expectations(BTreeMap<Prefix, Vec<Cube>>);

impl Expectations {
    pub fn of(step: &Step, kind: Kind) -> Self {
        let (mut all, roots) = (BTreeMap::<_, Vec<_>>::new(), Family::ALL.map(Prefix::all));
        for expect in step.expectations().filter(|expect| expect.kind == kind) {
            let own = expect.matching.dst.map(|dst| dst.enclosing());
            for &dst in own.as_ref().map_or(&roots[..], std::slice::from_ref) {
                all.entry(dst).or_default().extend(Cube::of(&expect.matching));
            }
        }
        all.values_mut().for_each(join_ranges);
        Self(all)
    }

    /// At least those that overlap a suspect's cube.
    pub fn near(&self, cube: &Cube) -> Vec<Cube> {
        let Some(dest) = cube.dest().filter(|_| !self.0.is_empty()) else { return Vec::new() };
        let (own, family) = (dest.prefix, dest.family());
        let around =
            (0..own.length()).filter_map(|it| self.0.get(&Prefix::new(family, own.bits(), it)));
        let inside = self.0.range(own..=Prefix::host(family, own.last())).map(|it| it.1);
        around.chain(inside).flatten().copied().collect()
    }
}

/// Each class is held against them all, so those whose ranges go on from one another become one.
fn join_ranges(cubes: &mut Vec<Cube>) {
    for field in 0..if cubes.len() > 1 { Match::ANY.intervals().len() } else { 0 } {
        cubes.sort_by_cached_key(|cube| {
            let own @ Match { vrf, dst, src, .. } = cube.matching();
            let mut ranges = own.intervals();
            ranges.rotate_left(field + 1);
            (vrf, dst, src, ranges)
        });
        cubes.dedup_by(|next, kept| kept.extended_by(next).map(|both| *kept = both).is_some());
    }
}

/// Narrows an unexpected witness's addresses until `expect` treats them all alike. Alerts go by them.
pub(crate) fn leave_out(
    tables: &Tables,
    (header, witness): (&Header, &mut Violation),
    expected: &[Cube],
) {
    let named = witness.addresses.first().and_then(|it| it.split(' ').next()?.parse().ok());
    let Some(named) = named.filter(|_| !expected.is_empty()).map(|it: Prefix| it.length()) else {
        return;
    };
    let around =
        |length| Dest { vrf: header.vrf, prefix: Prefix::new(header.family, header.dst, length) };
    let is_alike = |&dest: &Dest| {
        let mut parts = expected.iter().filter_map(|it| it.and(&dest.into()));
        parts.all(|it| it.dest() == Some(dest) && !it.has_gaps())
    };
    let host = header.family.width();
    let dest = (named..host).map(around).find(is_alike).unwrap_or(around(host));
    if dest.prefix.length() > named {
        witness.addresses =
            vec![witness::addresses(tables, &dest.into(), tables.layers.over(around(host)))];
    }
}
