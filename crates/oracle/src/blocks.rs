//! Which headers a step can touch, cut into blocks that are judged one by one.
//!
//! A header that no changed rule matches, as it starts or after any rewrite, has the same paths
//! before and after the step, so those are left out.

use crate::cut::Cut;
use crate::table::Table;
use foldhash::HashSet;
use hopcheck_model::{
    Action, Family, Header, Interval, Key, KeyRange, Masked, Match, Name, Network, Op, Prefix,
    Rewrite, Scope, Stage, Step, VrfId,
};
use std::sync::Arc;

/// The tables that are read to see where routes lie thick.
const SAMPLED_TABLES: usize = 200;

/// The headers in `bounds` whose destination is in `range`, which is of one VRF and family.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    pub range: KeyRange,
    pub bounds: Match,
}

impl Block {
    pub fn of_one(header: &Header) -> Block {
        let host = |address| Prefix::host(header.family, address);
        let bounds = Match {
            src: Some(host(header.src).into()),
            proto: Interval::only(header.proto.into()),
            sport: Interval::only(header.sport),
            dport: Interval::only(header.dport),
            dscp: Interval::only(header.dscp.into()),
            ..Match::route(header.vrf, host(header.dst))
        };
        Block { range: KeyRange::of(header.vrf, host(header.dst)), bounds }
    }

    /// Its least and greatest destination.
    pub fn dsts(&self) -> [u128; 2] {
        [self.range.first.dst, self.range.last.dst]
    }

    pub fn is_one_address(&self) -> bool {
        self.range.last.dst <= Prefix::host(self.range.first.family, self.range.first.dst).last()
    }

    /// The first destination of each slice, such that no route of the cuts tells apart two of one.
    pub fn slices(&self, before: &Cut, after: &Cut) -> Vec<u128> {
        let (first, last) = (self.range.first, self.range.last);
        if self.is_one_address() {
            return vec![first.dst];
        }
        let mut vrfs = after.rewrites.lookup_vrfs.clone();
        vrfs.insert(first.vrf);
        let changed = before.tables.iter().zip(&after.tables).filter(|(a, b)| !Arc::ptr_eq(a, b));
        let mut prefixes = HashSet::default();
        for table in after.tables.iter().chain(changed.map(|(table, _)| table)) {
            for &vrf in &vrfs {
                prefixes.extend(table.routes.overlapping(in_vrf(self.range, vrf)).map(|it| it.0));
            }
            for stage in [Stage::In, Stage::Out] {
                let filters = table.filters_for(stage, self.dsts());
                let dsts = filters.filter_map(|filter| filter.matching.dst?.as_prefix());
                prefixes.extend(dsts.filter(|dst| dst.family() == first.family));
            }
        }
        let ends = prefixes.into_iter().flat_map(|dst| [dst.bits(), dst.last().wrapping_add(1)]);
        let mut slices: Vec<_> = ends.filter(|&end| first.dst < end && end <= last.dst).collect();
        slices.push(first.dst);
        slices.sort_unstable();
        slices.dedup();
        slices
    }

    /// The block in parts of at most this many slices, since formulas grow faster than blocks do.
    pub fn parts(&self, slices: &[u128], most: usize) -> Vec<(Block, Vec<u128>)> {
        let key = |dst| Key { dst, ..self.range.first };
        let nexts = slices.iter().step_by(most).skip(1);
        let lasts = nexts.map(|next| next - 1).chain([self.range.last.dst]);
        let part = |(slices, last): (&[u128], _)| {
            let range = KeyRange { first: key(slices[0]), last: key(last) };
            (Block { range, ..*self }, slices.to_vec())
        };
        slices.chunks(most).zip(lasts).map(part).collect()
    }

    /// False only if no header of the block matches.
    pub fn may_meet(&self, matching: &Match) -> bool {
        let Key { vrf, family, .. } = self.range.first;
        let [first, last] = self.dsts();
        matching.dst.is_none_or(|dst| dst.bits <= last && first <= dst.bits | !dst.mask)
            && matching.vrf.is_none_or(|own| own == vrf)
            && matching.family().is_none_or(|own| own == family)
            && matching.overlaps(&self.bounds)
    }

    /// True only if every header of the block matches. Ask `may_meet` first.
    pub fn surely_meets(&self, matching: &Match) -> bool {
        let holds_range = |dst: Prefix| KeyRange::of(self.range.first.vrf, dst).covers(&self.range);
        let wider = hull(matching, &self.bounds);
        let fixed = |address: Option<Masked>| address.map_or(0, |it| it.mask);
        (fixed(wider.dst) == fixed(matching.dst)
            || matching.dst.and_then(Masked::as_prefix).is_some_and(holds_range))
            && fixed(wider.src) == fixed(matching.src)
            && wider.intervals() == matching.intervals()
    }
}

/// A match that holds both.
fn hull(a: &Match, b: &Match) -> Match {
    let address = |a: Option<Masked>, b: Option<Masked>| {
        let (a, b) = a.zip(b).filter(|(a, b)| a.family == b.family)?;
        Some(Masked::new(a.family, a.bits, a.mask & b.mask & !(a.bits ^ b.bits)))
    };
    let interval =
        |a: Interval, b: Interval| Interval::new(a.first.min(b.first), a.last.max(b.last));
    Match {
        vrf: a.vrf.filter(|_| a.vrf == b.vrf),
        dst: address(a.dst, b.dst),
        src: address(a.src, b.src),
        proto: interval(a.proto, b.proto),
        sport: interval(a.sport, b.sport),
        dport: interval(a.dport, b.dport),
        dscp: interval(a.dscp, b.dscp),
    }
}

/// The VRFs and prefixes that hold a match's destinations.
fn prefixes(network: &Network, matching: &Match) -> Vec<(VrfId, Prefix)> {
    let vrfs = (0..network.vrf_slots() as u32).map(VrfId);
    let vrfs = matching.vrf.map_or_else(|| vrfs.collect(), |vrf| vec![vrf]);
    let families = matching.family().map_or(Family::ALL.to_vec(), |family| vec![family]);
    let dst = |&family| matching.dst.map_or(Prefix::all(family), Masked::enclosing);
    vrfs.into_iter().flat_map(|vrf| families.iter().map(dst).map(move |dst| (vrf, dst))).collect()
}

/// Destinations and bounds that hold every outermost header whose moves the step may alter.
pub(crate) fn touched(before: &Cut, after: &Cut, step: &Step) -> (Scope, Match) {
    let mut matches = Vec::new();
    matches.extend((!step.edits.is_empty()).then_some(Match::ANY));
    for (switch, op) in step.ops() {
        let old_filter = |id: &Name| {
            let mut filters = before.tables.get(switch.index())?.filters();
            Some(filters.find(|filter| filter.id == *id)?.matching)
        };
        match op {
            Op::SetRoute { vrf, dst, .. } | Op::DeleteRoute { vrf, dst } => {
                matches.push(Match::route(*vrf, *dst));
            }
            Op::SetFilter(new) => {
                matches.extend(old_filter(&new.id).into_iter().chain([new.matching]))
            }
            Op::DeleteFilter { id } => matches.extend(old_filter(id)),
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => {
                // A rule that names it on only one side is one that the step writes.
                let is_used =
                    |cut: &Cut| cut.tables.get(switch.index()).is_some_and(|it| uses(it, id));
                matches.extend((is_used(before) && is_used(after)).then_some(Match::ANY));
            }
            Op::SetPremise(_) | Op::DeletePremise { .. } => {}
            Op::SetOwned(_) | Op::DeleteOwned { .. } => {}
            Op::SetLocal(_) | Op::DeleteLocal { .. } | Op::SetInterfaces(_) => {}
            Op::SetPort { .. } | Op::Clear => matches.push(Match::ANY),
            Op::SetUnmodelled(_) | Op::DeleteUnmodelled { .. } => {}
        }
    }
    matches.retain(|matching| !matching.is_empty());
    let ranges = matches.iter().flat_map(|matching| prefixes(&after.network, matching));
    let scope = ranges.map(|(vrf, dst)| KeyRange::of(vrf, dst)).collect();
    (scope, matches.into_iter().reduce(|a, b| hull(&a, &b)).unwrap_or_default())
}

fn uses(table: &Table, group: &Name) -> bool {
    let actions = table.routes.iter().map(|it| it.2).chain(table.filters().map(|it| &it.action));
    let mut forwards = actions.map(|it| it.rewrite().and_then(|it| it.then.as_ref()).unwrap_or(it));
    forwards.any(|action| matches!(action, Action::Group(id) if id == group))
}

/// Widens those to every starting header that a rewrite may turn into one of them.
///
/// A path meets its first changed rule by way of unchanged ones, so one cut's rewrites will do.
pub(crate) fn with_sources(cut: &Cut, mut scope: Scope, bounds: Match) -> (Scope, Match) {
    let has_end =
        |it: &KeyRange| cut.rewrites.tunnel_ends.range(it.first..=it.last).next().is_some();
    if !cut.rewrites.beyond_tunnels && !scope.ranges().iter().any(has_end) {
        return (scope, bounds);
    }
    let rewrites = rewrites(cut);
    loop {
        let more = rewrites.iter().flat_map(|&(vrf, dst, it)| sent_into(&scope, vrf, dst, it));
        let wider: Scope = more.chain(scope.ranges().iter().copied()).collect();
        if wider == scope {
            return (scope, Match::ANY);
        }
        scope = wider;
    }
}

/// Each rewrite, with the destinations that it may act on.
fn rewrites(cut: &Cut) -> Vec<(VrfId, Prefix, &Rewrite)> {
    let mut all = Vec::new();
    for table in &cut.tables {
        all.extend(
            table.rewrites.iter().filter_map(|(vrf, dst, it)| Some((vrf, dst, it.rewrite()?))),
        );
        for filter in table.filters() {
            if let Action::Rewrite(rewrite) = &filter.action {
                let prefixes = prefixes(&cut.network, &filter.matching);
                all.extend(prefixes.into_iter().map(|(vrf, dst)| (vrf, dst, &**rewrite)));
            }
        }
    }
    all
}

/// The parts of a rule's prefix to which its rewrite may give a destination in `scope`.
fn sent_into(scope: &Scope, vrf: VrfId, dst: Prefix, rewrite: &Rewrite) -> Vec<KeyRange> {
    let header = rewrite.set.applied_to(&Header::to(vrf, dst.family(), 0));
    let sets_dst = rewrite.set.dst.is_some_and(|new| Family::split(new).0 == dst.family());
    // The header under a tunnel's could be any, so we don't know where changing it leads.
    let unknown = rewrite.decap && (rewrite.set.vrf.is_some() || rewrite.set.dst.is_some());
    let mut targets = rewrite.encap.iter().chain(sets_dst.then_some(&header));
    if unknown || targets.any(|target| scope.holds(Key::of(target))) {
        return vec![KeyRange::of(vrf, dst)];
    }
    scope.within(KeyRange::of(header.vrf, dst)).map(|range| in_vrf(range, vrf)).collect()
}

/// The same addresses in another VRF.
pub(crate) fn in_vrf(range: KeyRange, vrf: VrfId) -> KeyRange {
    KeyRange { first: Key { vrf, ..range.first }, last: Key { vrf, ..range.last } }
}

/// Blocks that together hold the headers in both scopes and in `bounds`, with about
/// `routes_per_block` routes in each.
pub(crate) fn split(
    cut: &Cut,
    scopes: [&Scope; 2],
    bounds: Match,
    routes_per_block: usize,
) -> Vec<Block> {
    let spaces = cut
        .network
        .vrfs()
        .flat_map(|(vrf, _)| Family::ALL.map(|family| KeyRange::of(vrf, Prefix::all(family))));
    let ranges = spaces.flat_map(|all| scopes[0].within(all)).flat_map(|it| scopes[1].within(it));
    let stride = cut.tables.len().div_ceil(SAMPLED_TABLES).max(1);
    let sampled_per_block = routes_per_block.div_ceil(stride);
    let every = sampled_per_block.div_ceil(1000);
    let mut blocks = Vec::new();
    for range in ranges {
        let tables = cut.tables.iter().step_by(stride).enumerate();
        let samples = tables.flat_map(|(number, table)| {
            table.routes.overlapping(range).skip(number % every).step_by(every)
        });
        let mut samples: Vec<Key> =
            samples.map(|(dst, _)| Key::first_of(range.first.vrf, dst)).collect();
        samples.sort_unstable();
        let cuts = samples.into_iter().step_by(sampled_per_block / every).skip(1);
        let parts = KeyRange::cut_at(cuts).into_iter().filter_map(|it| it.intersection(&range));
        blocks.extend(parts.map(|range| Block { range, bounds }));
    }
    blocks.retain(|block| block.may_meet(&bounds));
    blocks
}
