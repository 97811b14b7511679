//! What is owed, as [`Debts`] keeps it.

use std::collections::BTreeMap;
use std::mem::take;

use hopcheck_model::{
    Header, Key, KeyRange, Match, Moment, Name, Network, Position, Prefix, Scope, VrfId,
};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::headers::{Headers, fields_of, only};
use super::ranges::{prefixes, union};

/// Destinations that one step lost, and that nothing has claimed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owed {
    pub since: Moment,
    /// The switch that claimed them last. With none, each of these headers is known to have been delivered.
    pub switch: Option<Name>,
    pub demand: Demand,
    /// It isn't due while any of these lasts.
    pub retired_by: Vec<Retirement>,
    /// It comes from a log that was given up.
    pub is_adopted: bool,
    pub parts: Vec<Part>,
}

/// What is owed to a destination.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Demand {
    /// That those of its headers which have these other fields are delivered.
    Delivery(Match),
    /// That this switch has a route to it. It is a declared loopback, for which audits ask no route.
    RouteOn(Name),
}

/// An expected change that withdrew what was already owed. It lasts until that change is put back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Retirement {
    pub switch: Name,
    /// Of the route that the change replaced. It is back once one as long leads on again.
    pub length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Part {
    pub vrf: VrfId,
    pub dst: Prefix,
    pub names: Names,
}

/// The prefixes around a lost destination by which an operator may mean just it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Names {
    /// The route that claimed it.
    pub claimed: Prefix,
    /// The same, unless a longer route took it away. Alerts show this one.
    pub lost: Prefix,
}

impl Names {
    pub fn only(prefix: Prefix) -> Self {
        Self { claimed: prefix, lost: prefix }
    }
}

impl Part {
    pub fn range(&self) -> KeyRange {
        KeyRange::of(self.vrf, self.dst)
    }
}

impl Owed {
    pub fn is_due(&self) -> bool {
        self.retired_by.is_empty()
    }

    pub fn scope(&self) -> Scope {
        self.parts.iter().map(Part::range).collect()
    }

    pub fn headers(&self) -> Headers {
        let fields = if let Demand::Delivery(fields) = self.demand { fields } else { Match::ANY };
        Headers::new(fields, self.scope())
    }

    /// Its part in a scope, if it has one.
    pub fn within(&self, scope: &Scope) -> Option<Self> {
        let parts = self.parts.iter().flat_map(|it| {
            scope.within(it.range()).flat_map(prefixes).map(|(vrf, dst)| Part { vrf, dst, ..*it })
        });
        Some(Self { parts: parts.collect(), ..self.clone() }).filter(|it| !it.parts.is_empty())
    }

    pub fn holds(&self, header: &Header) -> bool {
        self.parts.iter().any(|part| part.range().holds(Key::of(header)))
    }
}

impl Debts {
    pub(super) fn only(owed: Vec<Owed>, swept: Position, network: &Network) -> Self {
        let vrfs = (0..network.vrf_slots() as u32).map(|it| network.vrf_name(VrfId(it)).clone());
        Self { owed, vrfs: vrfs.collect(), ..Self::starting_at(swept) }
    }

    /// Forgets what the steps through `swept` lost.
    pub(crate) fn keep_after(&mut self, swept: Position) {
        self.owed.retain(|it| it.since.position > swept);
    }

    /// Adds what later steps of the same log lost.
    pub(crate) fn append(&mut self, later: Debts) {
        self.owed.extend(later.owed);
        self.vrfs.extend(later.vrfs.into_iter().skip(self.vrfs.len()));
    }

    /// For a destination that is known to have been delivered, though not from this log's steps.
    pub fn owe(&mut self, vrf: VrfId, dst: Prefix, since: Moment) {
        let part = Part { vrf, dst, names: Names::only(dst) };
        match self.owed.last_mut().filter(|it| it.since == since && it.retired_by.is_empty()) {
            Some(owed) => owed.parts.push(part),
            None => self.owed.push(Owed {
                switch: since.switch.clone(),
                since,
                demand: Demand::Delivery(Match::ANY),
                retired_by: Vec::new(),
                is_adopted: false,
                parts: vec![part],
            }),
        }
    }

    /// Likewise for one that an alert shows, whatever delivered it, but only with the other fields of the
    /// alert's header. It leaves what is on record as it is.
    pub(crate) fn owe_if_unknown(&mut self, (shown, dst): (&Header, Prefix), since: &Moment) {
        let vrf = shown.vrf;
        let part = Part { vrf, dst, names: Names::only(dst) };
        let mut known = self.owed.iter().flat_map(|it| &it.parts);
        let is_known = known.any(|it| it.vrf == vrf && it.dst.overlaps(dst));
        if dst.family() == shown.family && !is_known {
            self.owed.push(Owed {
                since: since.clone(),
                switch: None,
                demand: Demand::Delivery(fields_of(&only(shown))),
                retired_by: Vec::new(),
                is_adopted: false,
                parts: vec![part],
            });
        }
    }

    /// The step that lost the header's destination, if that is owed.
    pub fn owed_since(&self, header: &Header) -> Option<&Moment> {
        self.owed.iter().find(|it| it.retired_by.is_empty() && it.holds(header)).map(|it| &it.since)
    }

    /// What is still owed of the destinations that a step lost.
    pub fn owed_by(&self, step: Position) -> impl Iterator<Item = (VrfId, Prefix)> {
        let own = self
            .owed
            .iter()
            .filter(move |it| it.since.position == step && it.retired_by.is_empty());
        own.flat_map(|it| &it.parts).map(|it| (it.vrf, it.dst))
    }

    pub(super) fn owes_otherwise(&self, older: &Debts) -> bool {
        (&self.owed, &self.hidden) != (&older.owed, &older.hidden)
    }

    pub(super) fn merge_owed(&mut self, other: &mut Debts) {
        let mut owed = BTreeMap::<_, Owed>::new();
        for it in self.owed.drain(..).chain(take(&mut other.owed)) {
            let key = (step_of(&it.since), it.switch.clone(), it.demand.clone());
            let alike = owed.entry((key, it.retired_by.clone()));
            alike.and_modify(|known| known.parts.extend(&it.parts)).or_insert(it);
        }
        self.owed = owed.into_values().collect();
        self.is_exact &= other.is_exact;
        for (switch, parts) in take(&mut other.hidden) {
            self.hidden.entry(switch).or_default().extend(parts);
        }
        for (switch, parts) in take(&mut other.unused) {
            self.unused.entry(switch).or_default().extend(parts);
        }
        self.losing = union([&self.losing, &other.losing]);
        self.repaid = union([&self.repaid, &other.repaid]);
        for (switch, scope) in take(&mut other.given_up) {
            let own = self.given_up.entry(switch).or_default();
            *own = union([&*own, &scope]);
        }
        self.denied.append(&mut other.denied);
    }
}

/// Tells steps apart, even those that two logs gave one position.
pub(super) fn step_of(moment: &Moment) -> (Position, u64) {
    (moment.position, moment.unix_ms)
}
