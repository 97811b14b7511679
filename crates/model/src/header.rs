//! One packet's header, and the sets of headers that a `match` describes.

use crate::{Family, Masked, Name, Network, Prefix, VrfId};
use serde::{Deserialize, Serialize};
use std::net::IpAddr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Header {
    pub vrf: VrfId,
    pub family: Family,
    pub dst: u128,
    pub src: u128,
    pub proto: u8,
    pub sport: u16,
    pub dport: u16,
    pub dscp: u8,
}

impl Header {
    /// A header for `dst` whose other fields are zero.
    pub fn to(vrf: VrfId, family: Family, dst: u128) -> Header {
        Header { vrf, family, dst, src: 0, proto: 0, sport: 0, dport: 0, dscp: 0 }
    }

    pub fn named(&self, network: &Network) -> NamedHeader {
        NamedHeader {
            vrf: network.vrf_name(self.vrf).clone(),
            dst: self.family.address(self.dst),
            src: self.family.address(self.src),
            proto: self.proto,
            sport: self.sport,
            dport: self.dport,
            dscp: self.dscp,
        }
    }
}

/// A header as a witness shows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedHeader {
    pub vrf: Name,
    pub dst: IpAddr,
    pub src: IpAddr,
    pub proto: u8,
    pub sport: u16,
    pub dport: u16,
    pub dscp: u8,
}

impl NamedHeader {
    /// `None` if the network never had the VRF, the addresses differ in family or `dscp` is over 63.
    pub fn resolve(&self, network: &Network) -> Option<Header> {
        let (family, dst) = Family::split(self.dst);
        let (src_family, src) = Family::split(self.src);
        let vrf = network.past_vrf_id(&self.vrf)?;
        let NamedHeader { proto, sport, dport, dscp, .. } = *self;
        (src_family == family && Interval::ANY_DSCP.holds(dscp.into())).then_some(Header {
            vrf,
            family,
            dst,
            src,
            proto,
            sport,
            dport,
            dscp,
        })
    }
}

/// An inclusive range of a numeric field. It is empty if `first` is above `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub first: u16,
    pub last: u16,
}

impl Interval {
    pub const ANY_PROTO: Interval = Interval::new(0, 255);
    pub const ANY_PORT: Interval = Interval::new(0, u16::MAX);
    pub const ANY_DSCP: Interval = Interval::new(0, 63);

    pub const fn new(first: u16, last: u16) -> Interval {
        Interval { first, last }
    }

    pub const fn only(value: u16) -> Interval {
        Interval::new(value, value)
    }

    pub fn is_empty(self) -> bool {
        self.first > self.last
    }

    pub fn holds(self, value: u16) -> bool {
        self.first <= value && value <= self.last
    }

    #[inline]
    pub fn overlaps(self, other: Interval) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }
}

/// A set of headers, field by field. It may be empty: see [`Match::is_empty`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Match {
    pub vrf: Option<VrfId>,
    /// Like `src`, matches its own family only.
    pub dst: Option<Masked>,
    pub src: Option<Masked>,
    pub proto: Interval,
    pub sport: Interval,
    pub dport: Interval,
    pub dscp: Interval,
}

impl Match {
    pub const ANY: Match = Match {
        vrf: None,
        dst: None,
        src: None,
        proto: Interval::ANY_PROTO,
        sport: Interval::ANY_PORT,
        dport: Interval::ANY_PORT,
        dscp: Interval::ANY_DSCP,
    };

    /// The headers that a route for `dst` could act on.
    pub fn route(vrf: VrfId, dst: Prefix) -> Match {
        Match { vrf: Some(vrf), dst: Some(dst.into()), ..Match::ANY }
    }

    /// The one family that can match, if an address is named.
    pub fn family(&self) -> Option<Family> {
        self.dst.or(self.src).map(|masked| masked.family)
    }

    /// Whether a range is reversed, or `dst` and `src` are of different families.
    pub fn is_empty(&self) -> bool {
        self.intervals().iter().any(|interval| interval.is_empty())
            || self.dst.zip(self.src).is_some_and(|(dst, src)| dst.family != src.family)
    }

    pub fn holds(&self, header: &Header) -> bool {
        self.vrf.is_none_or(|vrf| vrf == header.vrf)
            && self.dst.is_none_or(|dst| dst.holds(header.family, header.dst))
            && self.src.is_none_or(|src| src.holds(header.family, header.src))
            && self.proto.holds(header.proto.into())
            && self.sport.holds(header.sport)
            && self.dport.holds(header.dport)
            && self.dscp.holds(header.dscp.into())
    }

    /// Whether some header is in both.
    pub fn overlaps(&self, other: &Match) -> bool {
        !self.is_empty()
            && !other.is_empty()
            && self.vrf.zip(other.vrf).is_none_or(|(a, b)| a == b)
            && self.family().zip(other.family()).is_none_or(|(a, b)| a == b)
            && self.dst.zip(other.dst).is_none_or(|(a, b)| a.overlaps(b))
            && self.src.zip(other.src).is_none_or(|(a, b)| a.overlaps(b))
            && self.intervals().iter().zip(other.intervals()).all(|(a, b)| a.overlaps(b))
    }

    /// The headers that are in both, if there are any.
    pub fn and(&self, other: &Match) -> Option<Match> {
        let address = |a: Option<Masked>, b: Option<Masked>| match (a, b) {
            (Some(a), Some(b)) => {
                Some(Masked { bits: a.bits | b.bits, mask: a.mask | b.mask, ..a })
            }
            _ => a.or(b),
        };
        let number =
            |a: Interval, b: Interval| Interval::new(a.first.max(b.first), a.last.min(b.last));
        self.overlaps(other).then(|| Match {
            vrf: self.vrf.or(other.vrf),
            dst: address(self.dst, other.dst),
            src: address(self.src, other.src),
            proto: number(self.proto, other.proto),
            sport: number(self.sport, other.sport),
            dport: number(self.dport, other.dport),
            dscp: number(self.dscp, other.dscp),
        })
    }

    /// Whether every header of `other` is in this one. It may say no of an empty `other`.
    pub fn covers(&self, other: &Match) -> bool {
        let address = |own: Option<Masked>, inner: Option<Masked>| {
            own.is_none_or(|own| {
                let known = inner.map_or(0, |inner| inner.mask);
                other.family() == Some(own.family)
                    && own.mask & !known == 0
                    && inner.is_none_or(|it| own.overlaps(it))
            })
        };
        let mut intervals = self.intervals().into_iter().zip(other.intervals());
        (self.vrf.is_none() || self.vrf == other.vrf)
            && address(self.dst, other.dst)
            && address(self.src, other.src)
            && intervals.all(|(own, inner)| own.first <= inner.first && inner.last <= own.last)
    }

    /// `proto`, `sport`, `dport` and `dscp`.
    pub fn intervals(&self) -> [Interval; 4] {
        [self.proto, self.sport, self.dport, self.dscp]
    }
}

impl Default for Match {
    fn default() -> Match {
        Match::ANY
    }
}
