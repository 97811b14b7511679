//! Sets of headers.

use std::sync::Arc;

use hopcheck_engine::{Diagram, MatchExcept};
use hopcheck_model::{Header, Interval, Key, Match, Prefix, Scope};
use serde::{Deserialize, Serialize};

use super::ranges::{as_prefixes, intersection, prefixes};

/// The headers of a match whose destinations lie in a scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Headers {
    pub matching: Match,
    #[serde(with = "as_prefixes")]
    pub within: Scope,
    /// Their other fields meet none of these.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub except: Arc<[Match]>,
    /// If that would take too many, they are among these. Only an excuse has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only: Option<Diagram>,
}

impl Headers {
    pub fn new(fields: impl Into<MatchExcept>, within: Scope) -> Self {
        let MatchExcept { matching, except, only } = fields.into();
        Self { matching, within, except, only }
    }

    /// The same fields for other destinations.
    pub fn to(&self, within: Scope) -> Self {
        Self::new(self.fields(), within)
    }

    pub fn fields(&self) -> MatchExcept {
        MatchExcept {
            matching: self.matching,
            except: self.except.clone(),
            only: self.only.clone(),
        }
    }

    pub fn has_all_fields(&self) -> bool {
        self.fields() == Match::ANY.into()
    }

    /// False in doubt.
    pub fn has_the_fields_of(&self, other: &Self) -> bool {
        self.has_all_fields() || self.fields() == other.fields()
    }

    pub fn hold(&self, header: &Header) -> bool {
        self.within.holds(Key::of(header)) && self.fields().holds(header)
    }

    /// Those of them whose destinations lie in `part`.
    pub fn matches_in(&self, part: &Scope) -> Vec<MatchExcept> {
        let within = intersection(&self.within, part);
        let routes = within.ranges().iter().copied().flat_map(prefixes);
        let own = routes.filter_map(|(vrf, dst)| self.matching.and(&Match::route(vrf, dst)));
        own.map(|matching| MatchExcept { matching, ..self.fields() }).collect()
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
