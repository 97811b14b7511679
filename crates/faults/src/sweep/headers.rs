//! Sets of headers.

use std::sync::Arc;

use hopcheck_engine::MatchExcept;
use hopcheck_model::{Header, Interval, Key, Masked, Match, Prefix, Scope};
use serde::{Deserialize, Serialize};

use super::ranges::{as_prefixes, difference, intersection, prefixes};

/// The headers of a match whose destinations lie in a scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Headers {
    pub matching: Match,
    #[serde(with = "as_prefixes")]
    pub within: Scope,
    /// Their other fields meet none of these.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub except: Arc<[Match]>,
}

impl Headers {
    pub fn new(fields: impl Into<MatchExcept>, within: Scope) -> Self {
        let MatchExcept { matching, except } = fields.into();
        Self { matching, within, except }
    }

    /// The same fields for other destinations.
    pub fn to(&self, within: Scope) -> Self {
        Self { matching: self.matching, within, except: self.except.clone() }
    }

    pub fn hold(&self, header: &Header) -> bool {
        self.matching.holds(header)
            && self.within.holds(Key::of(header))
            && !self.except.iter().any(|it| it.holds(header))
    }

    /// The same headers less some. It may leave out more, if `other` has exceptions or a mask with gaps.
    pub fn without(self, other: &Headers) -> Vec<Headers> {
        let shared = intersection(&self.within, &other.within);
        let fields = fields_of(&other.matching);
        if shared.ranges().is_empty() || !self.matching.overlaps(&fields) {
            return vec![self];
        }
        let rest = self.to(difference(&self.within, &shared));
        let parts = other_fields(self.matching, &fields).into_iter();
        parts
            .map(|matching| Headers { matching, ..self.to(shared.clone()) })
            .chain([rest])
            .collect()
    }

    /// Those of them whose destinations lie in `part`.
    pub fn matches_in(&self, part: &Scope) -> Vec<MatchExcept> {
        let within = intersection(&self.within, part);
        let routes = within.ranges().iter().copied().flat_map(prefixes);
        let own = routes.filter_map(|(vrf, dst)| self.matching.and(&Match::route(vrf, dst)));
        own.map(|matching| MatchExcept { matching, except: self.except.clone() }).collect()
    }
}

pub(super) fn only(header: &Header) -> Match {
    let host = |address| Some(Prefix::host(header.family, address).into());
    Match {
        vrf: Some(header.vrf),
        dst: host(header.dst),
        src: host(header.src),
        proto: Interval::only(header.proto.into()),
        sport: Interval::only(header.sport),
        dport: Interval::only(header.dport),
        dscp: Interval::only(header.dscp.into()),
    }
}

/// The same for any destination.
pub(super) fn fields_of(matching: &Match) -> Match {
    Match { vrf: None, dst: None, ..*matching }
}

/// Disjoint parts of a match, which hold those of its headers that differ from `hole` in their
/// source or in a number. The two must overlap.
pub(super) fn other_fields(mut whole: Match, hole: &Match) -> Vec<Match> {
    let mut parts = Vec::new();
    let numbers: [fn(&mut Match) -> &mut Interval; 4] =
        [|it| &mut it.proto, |it| &mut it.sport, |it| &mut it.dport, |it| &mut it.dscp];
    for (number, cut) in numbers.into_iter().zip(hole.intervals()) {
        let Interval { first, last } = *number(&mut whole);
        let below = (first < cut.first).then(|| Interval::new(first, cut.first - 1));
        let above = (cut.last < last).then(|| Interval::new(cut.last + 1, last));
        for side in below.into_iter().chain(above) {
            *number(&mut whole) = side;
            parts.push(whole);
        }
        *number(&mut whole) = Interval::new(first.max(cut.first), last.min(cut.last));
    }
    if let Some(cut) = hole.src {
        let mut own = whole.src.unwrap_or(Masked::new(cut.family, 0, 0));
        let open = cut.mask & !own.mask;
        for bit in (0..128).rev().map(|it| 1 << it).filter(|it| open & it != 0) {
            own.mask |= bit;
            let differing = Masked { bits: own.bits | bit & !cut.bits, ..own };
            parts.push(Match { src: Some(differing), ..whole });
            own.bits |= bit & cut.bits;
        }
    }
    parts
}
