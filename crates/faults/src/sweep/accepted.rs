//! What was expected, as [`Debts`] keeps it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Edit, Fault, Header, Kind, Match, Name, Network, Position, Scope};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::headers::Headers;
use super::ranges::{destinations, union};
use super::shuts::Shut;

/// Headers for which a root cause was expected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Accepted {
    pub cause: String,
    pub headers: Headers,
    #[serde(default, skip_serializing_if = "Shut::is_empty")]
    pub shut: Shut,
}

/// An acceptance that waits for an unexpected fault to leave the expected one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspended {
    pub overlap: Overlap,
    /// The one that has those findings. It speaks for the others.
    pub header: Header,
    pub headers: Headers,
    #[serde(default, skip_serializing_if = "Shut::is_empty")]
    pub shut: Shut,
}

/// The same for the classes that no sweep has replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lapsed {
    pub cause: String,
    pub kind: Kind,
    pub intent: Option<Name>,
    pub headers: Headers,
    /// When it last held.
    pub since: Position,
    /// Those of the network since then.
    pub edits: Vec<Edit>,
}

/// Unexpected findings that share a root cause with expected ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Overlap {
    pub kind: Kind,
    pub intent: Option<Name>,
    /// The expected one. A loop that has never stood by itself has none yet.
    pub cause: Option<String>,
    /// Their digests.
    pub unexpected: BTreeSet<u64>,
}

impl Accepted {
    pub fn new(cause: String, headers: Headers) -> Self {
        Self { cause, headers, shut: Shut::default() }
    }

    /// The same for other headers.
    pub fn to(&self, headers: Headers) -> Self {
        Self { cause: self.cause.clone(), headers, shut: self.shut.clone() }
    }

    /// The same for a part of its destinations.
    pub fn cut(&self, part_of: impl Fn(&Scope) -> Scope) -> Self {
        self.to(self.headers.to(part_of(&self.headers.within)))
    }
}

impl Overlap {
    /// One that has nothing left to wait for.
    pub fn over(Fault { witness, cause, .. }: &Fault) -> Self {
        let (intent, cause) = (witness.intent.clone(), Some(cause.clone()));
        Self { kind: witness.kind, intent, cause, unexpected: BTreeSet::new() }
    }

    pub fn topic(&self) -> (Kind, Option<&Name>) {
        (self.kind, self.intent.as_ref())
    }

    pub fn is_about(&self, fault: &Fault) -> bool {
        self.topic() == fault.witness.topic()
            && self.cause.as_ref().is_none_or(|it| *it == fault.cause)
    }
}

impl Debts {
    /// For a fault that is known to have been expected, though not from this log's steps.
    pub fn accept(&mut self, cause: String, matching: Match, network: &Network) {
        let headers = Headers::new(matching, destinations(&matching, network));
        self.accepted.push(Accepted::new(cause, headers));
    }

    /// Whether the fault was expected for this header.
    pub fn accepts(&self, fault: &Fault, header: &Header) -> bool {
        self.accepted.iter().any(|it| it.cause == fault.cause && it.headers.hold(header))
    }

    pub(super) fn accepts_otherwise(&self, older: &Debts) -> bool {
        (self.unread, &self.accepted, &self.lapsed)
            != (older.unread, &older.accepted, &older.lapsed)
    }

    /// The positions whose tables a later sweep may need.
    pub(super) fn held_for_acceptances(&self) -> impl Iterator<Item = Position> {
        self.lapsed.iter().map(|it| it.since).chain(self.unread)
    }

    pub(super) fn merge_accepted(&mut self, other: &mut Debts) {
        self.accepted = tidy(self.accepted.drain(..).chain(other.accepted.drain(..)));
        self.provisional.append(&mut other.provisional);
        self.suspended.append(&mut other.suspended);
        self.lapsed.append(&mut other.lapsed);
        self.strays.append(&mut other.strays);
    }
}

/// Leaves one acceptance for each cause and each set of other fields, and none that is empty.
pub(super) fn tidy(accepted: impl IntoIterator<Item = Accepted>) -> Vec<Accepted> {
    let mut alike = BTreeMap::<_, Vec<Scope>>::new();
    for Accepted { cause, headers: Headers { matching, within, except }, shut } in accepted {
        // The scope says it all, unless the mask has gaps.
        let dst = matching.dst.filter(|it| it.as_prefix().is_none());
        alike
            .entry((cause, Match { vrf: None, dst, ..matching }, except, shut))
            .or_default()
            .push(within);
    }
    let joined = alike.into_iter().map(|((cause, matching, except, shut), scopes)| Accepted {
        cause,
        shut,
        headers: Headers { matching, within: union(&scopes), except },
    });
    joined.filter(|it| !it.headers.within.ranges().is_empty()).collect()
}
