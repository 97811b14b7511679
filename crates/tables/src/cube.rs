//! Sets of headers that limit each field by itself, as a `match` does.

use hopcheck_model::{Family, Header, Interval, Masked, Match, Prefix, VrfId};

use crate::Dest;

const ANY_VRF: u32 = u32::MAX;
const BOTH_FAMILIES: u8 = 3;

/// A [`Match`] that isn't empty, in a form that is quick to compare. Equal sets are equal values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cube {
    pub(crate) vrf: u32,
    /// A bit for each family. With both, the masks are zero.
    pub(crate) families: u8,
    pub(crate) dst: u128,
    pub(crate) dst_mask: u128,
    pub(crate) src: u128,
    pub(crate) src_mask: u128,
    /// `proto`, `sport`, `dport` and `dscp`.
    pub(crate) ranges: [Interval; 4],
}

impl Default for Cube {
    fn default() -> Self {
        Self::ALL
    }
}

impl From<Dest> for Cube {
    #[inline]
    fn from(Dest { vrf, prefix }: Dest) -> Self {
        let families = 1 << prefix.family() as u8;
        Self { vrf: vrf.0, families, dst: prefix.bits(), dst_mask: prefix.mask(), ..Self::ALL }
    }
}

impl From<&Header> for Cube {
    fn from(header: &Header) -> Self {
        let mask = Prefix::mask_of(header.family.width());
        let values = [header.proto.into(), header.sport, header.dport, header.dscp.into()];
        Self {
            vrf: header.vrf.0,
            families: 1 << header.family as u8,
            dst: header.dst,
            dst_mask: mask,
            src: header.src,
            src_mask: mask,
            ranges: values.map(Interval::only),
        }
    }
}

impl Cube {
    pub const ALL: Self = Self {
        vrf: ANY_VRF,
        families: BOTH_FAMILIES,
        dst: 0,
        dst_mask: 0,
        src: 0,
        src_mask: 0,
        ranges: [Interval::ANY_PROTO, Interval::ANY_PORT, Interval::ANY_PORT, Interval::ANY_DSCP],
    };

    /// `None` if nothing can meet the match.
    pub fn of(matching: &Match) -> Option<Self> {
        let parts = |address: Option<Masked>| address.map_or((0, 0), |it| (it.bits, it.mask));
        let ((dst, dst_mask), (src, src_mask)) = (parts(matching.dst), parts(matching.src));
        (!matching.is_empty()).then(|| Self {
            vrf: matching.vrf.map_or(ANY_VRF, |vrf| vrf.0),
            families: matching.family().map_or(BOTH_FAMILIES, |family| 1 << family as u8),
            dst,
            dst_mask,
            src,
            src_mask,
            ranges: matching.intervals(),
        })
    }

    /// A match for the same headers.
    pub fn matching(&self) -> Match {
        let [proto, sport, dport, dscp] = self.ranges;
        let address = |bits, mask| self.family().map(|family| Masked::new(family, bits, mask));
        let src = address(self.src, self.src_mask).filter(|it| it.mask != 0);
        let dst = address(self.dst, self.dst_mask);
        Match { vrf: self.vrf(), dst, src, proto, sport, dport, dscp }
    }

    #[inline]
    pub fn vrf(&self) -> Option<VrfId> {
        (self.vrf != ANY_VRF).then_some(VrfId(self.vrf))
    }

    #[inline]
    pub fn family(&self) -> Option<Family> {
        Family::ALL.into_iter().find(|&family| self.families == 1 << family as u8)
    }

    pub fn families(&self) -> impl Iterator<Item = Family> + Clone + use<> {
        let families = self.families;
        Family::ALL.into_iter().filter(move |&family| families >> family as u8 & 1 == 1)
    }

    /// The longest prefix of one of its families that holds all its destinations there.
    #[inline]
    pub fn prefix(&self, family: Family) -> Prefix {
        Prefix::new(family, self.dst, self.dst_mask.leading_ones() as u8)
    }

    /// The longest prefix that holds all its destinations, if it has one VRF and one family.
    #[inline]
    pub fn dest(&self) -> Option<Dest> {
        Some(Dest { vrf: self.vrf()?, prefix: self.prefix(self.family()?) })
    }

    /// The prefixes that hold it, one for each of its VRFs and families.
    pub fn dests(&self, vrf_slots: usize) -> impl Iterator<Item = Dest> + use<> {
        let (own, slots) = (*self, vrf_slots as u32);
        let vrfs = own.vrf().map_or(0..slots, |vrf| vrf.0..slots.min(vrf.0 + 1));
        vrfs.flat_map(move |vrf| {
            own.families().map(move |family| Dest { vrf: VrfId(vrf), prefix: own.prefix(family) })
        })
    }

    /// Whether it is all of a prefix, or of both families, in one VRF or in all.
    pub fn is_prefix(&self) -> bool {
        self.src_mask == 0 && self.ranges == Self::ALL.ranges && !self.has_gaps()
    }

    /// Whether its destinations are less than all of their prefix.
    #[inline]
    pub fn has_gaps(&self) -> bool {
        self.dst_mask.leading_ones() != self.dst_mask.count_ones()
    }

    /// Whether it treats all VRFs and destinations alike.
    pub fn ignores_dst(&self) -> bool {
        self.vrf == ANY_VRF && self.dst_mask == 0
    }

    #[inline]
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.dst ^ other.dst) & self.dst_mask & other.dst_mask == 0
            && (self.src ^ other.src) & self.src_mask & other.src_mask == 0
            && self.families & other.families != 0
            && (self.vrf == other.vrf || self.vrf == ANY_VRF || other.vrf == ANY_VRF)
            && self.ranges.iter().zip(other.ranges).all(|(own, other)| own.overlaps(other))
    }

    #[inline]
    pub fn covers(&self, inner: &Self) -> bool {
        let holds = |own: &Interval, it: Interval| own.first <= it.first && it.last <= own.last;
        self.dst_mask & !inner.dst_mask == 0
            && self.src_mask & !inner.src_mask == 0
            && inner.dst & self.dst_mask == self.dst
            && inner.src & self.src_mask == self.src
            && inner.families & !self.families == 0
            && (self.vrf == inner.vrf || self.vrf == ANY_VRF)
            && self.ranges.iter().zip(inner.ranges).all(|(own, it)| holds(own, it))
    }

    #[inline]
    pub fn holds(&self, header: &Header) -> bool {
        self.covers(&header.into())
    }

    /// The headers that are in both.
    #[inline]
    pub fn and(&self, other: &Self) -> Option<Self> {
        self.overlaps(other).then(|| Self {
            vrf: self.vrf.min(other.vrf),
            families: self.families & other.families,
            dst: self.dst | other.dst,
            dst_mask: self.dst_mask | other.dst_mask,
            src: self.src | other.src,
            src_mask: self.src_mask | other.src_mask,
            ranges: std::array::from_fn(|field| {
                let (a, b) = (self.ranges[field], other.ranges[field]);
                Interval::new(a.first.max(b.first), a.last.min(b.last))
            }),
        })
    }

    /// Disjoint cubes that make up its headers outside another. If it leaves the VRF open, the other must too.
    pub fn minus(&self, hole: &Self) -> Vec<Self> {
        let Some(common) = self.and(hole) else { return vec![*self] };
        let (mut parts, mut rest) = (Vec::new(), Self { families: common.families, ..*self });
        let families = self.families & !common.families;
        parts.extend((families != 0).then_some(Self { families, ..*self }));
        for (field, inner) in common.ranges.into_iter().enumerate() {
            let own = rest.ranges[field];
            let below =
                (own.first < inner.first).then(|| Interval::new(own.first, inner.first - 1));
            let above = (inner.last < own.last).then(|| Interval::new(inner.last + 1, own.last));
            for range in below.into_iter().chain(above) {
                rest.ranges[field] = range;
                parts.push(rest);
            }
            rest.ranges[field] = inner;
        }
        for bit in (0..128).rev().map(|place| 1u128 << place) {
            if common.dst_mask & !rest.dst_mask & bit != 0 {
                rest.dst_mask |= bit;
                parts.push(Self { dst: rest.dst | !common.dst & bit, ..rest });
                rest.dst |= common.dst & bit;
            }
            if common.src_mask & !rest.src_mask & bit != 0 {
                rest.src_mask |= bit;
                parts.push(Self { src: rest.src | !common.src & bit, ..rest });
                rest.src |= common.src & bit;
            }
        }
        parts
    }

    /// The same limits on every field but the VRF and `dst`.
    pub fn for_any_dst(&self) -> Self {
        Self { vrf: ANY_VRF, dst: 0, dst_mask: 0, ..*self }
    }

    /// All headers that have one of its VRFs and destinations.
    pub fn by_dst_alone(&self) -> Self {
        Self { src: 0, src_mask: 0, ranges: Self::ALL.ranges, ..*self }
    }

    /// The least cube that holds both.
    pub fn hull(&self, other: &Self) -> Self {
        let families = self.families | other.families;
        let common = if families == BOTH_FAMILIES { 0 } else { u128::MAX };
        let dst_mask = self.dst_mask & other.dst_mask & !(self.dst ^ other.dst) & common;
        let src_mask = self.src_mask & other.src_mask & !(self.src ^ other.src) & common;
        Self {
            vrf: if self.vrf == other.vrf { self.vrf } else { ANY_VRF },
            families,
            dst: self.dst & dst_mask,
            dst_mask,
            src: self.src & src_mask,
            src_mask,
            ranges: std::array::from_fn(|field| {
                let (a, b) = (self.ranges[field], other.ranges[field]);
                Interval::new(a.first.min(b.first), a.last.max(b.last))
            }),
        }
    }

    /// Its first header. An open VRF is the first one, and an open family IPv4.
    pub fn least(&self) -> Header {
        self.pick(|| 0)
    }

    /// A header whose free bits and fields are drawn from `noise`.
    pub fn pick(&self, mut noise: impl FnMut() -> u128) -> Header {
        let family = self.families().next().expect("a cube has a family");
        let width = Prefix::mask_of(family.width());
        let [proto, sport, dport, dscp] = self.ranges.map(|range| {
            range.first + (noise() as u32 % (u32::from(range.last - range.first) + 1)) as u16
        });
        Header {
            vrf: self.vrf().unwrap_or_default(),
            family,
            dst: self.dst | noise() & width & !self.dst_mask,
            src: self.src | noise() & width & !self.src_mask,
            proto: proto as u8,
            sport,
            dport,
            dscp: dscp as u8,
        }
    }

    /// The union of the two, if the other only goes on where one of this one's ranges ends.
    #[inline]
    pub fn extended_by(&self, other: &Self) -> Option<Self> {
        let field = (0..self.ranges.len()).find(|&it| self.ranges[it] != other.ranges[it])?;
        (self.ranges[field].last.checked_add(1)? == other.ranges[field].first).then_some(())?;
        let mut both = *self;
        both.ranges[field] = other.ranges[field];
        (both == *other).then_some(())?;
        both.ranges[field].first = self.ranges[field].first;
        Some(both)
    }

    /// The same headers, after a rewrite that sets these fields. Addresses are set only in their own
    /// family, so it must have just one.
    pub fn with_set(&self, set: &hopcheck_model::Fields) -> Self {
        self.with_fields_of(&Self::from(&set.applied_to(&self.least())), set)
    }

    /// The same, with no limit on the fields that a rewrite sets.
    pub fn with_unset(&self, set: &hopcheck_model::Fields) -> Self {
        self.with_fields_of(&Self::ALL, set)
    }

    fn with_fields_of(&self, other: &Self, set: &hopcheck_model::Fields) -> Self {
        let is_set = |address: Option<std::net::IpAddr>| {
            address.is_some_and(|it| Some(Family::split(it).0) == self.family())
        };
        let mut cube = *self;
        if set.vrf.is_some() {
            cube.vrf = other.vrf;
        }
        if is_set(set.dst) {
            (cube.dst, cube.dst_mask) = (other.dst, other.dst_mask);
        }
        if is_set(set.src) {
            (cube.src, cube.src_mask) = (other.src, other.src_mask);
        }
        let numbers =
            [set.proto.is_some(), set.sport.is_some(), set.dport.is_some(), set.dscp.is_some()];
        for field in (0..4).filter(|&field| numbers[field]) {
            cube.ranges[field] = other.ranges[field];
        }
        cube
    }

    /// Its part in one family, if it has any.
    pub fn in_family(&self, family: Family) -> Option<Self> {
        let families = self.families & 1 << family as u8;
        (families != 0).then_some(Self { families, ..*self })
    }
}
