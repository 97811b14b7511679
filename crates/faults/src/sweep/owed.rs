//! What is owed, as [`Debts`] keeps it.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use hopcheck_model::{
    Header, Key, KeyRange, Match, Moment, Name, Network, Position, Prefix, Scope, VrfId,
};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::headers::{Headers, fields_of, only};
use super::ranges::{prefixes, union};

/// Headers whose delivery one step ended, and that nothing has delivered since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owed {
    pub since: Moment,
    /// The switch whose claim ended, if that was how.
    pub switch: Option<Name>,
    pub demand: Demand,
    /// Its headers meet none of these.
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pub except: Arc<[Match]>,
    #[serde(default)]
    pub ending: Ending,
    /// Each header is owed until it is delivered itself. Otherwise all are paid once their destination has
    /// some that is, and no loss.
    #[serde(default)]
    pub is_firm: bool,
    /// It isn't due while any of these lasts.
    pub retired_by: Vec<Retirement>,
    /// Its loss was expected, so it isn't due until one of these ports is up again. Each is with its switch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shut: Vec<(Name, Name)>,
    /// It comes from a log that was given up.
    pub is_adopted: bool,
    pub parts: Vec<Part>,
}

/// What has become of a debt's headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Ending {
    /// All their losses are one outage, which is their step's.
    #[default]
    Lost,
    /// That is no outage, so any loss of theirs is listed by its root cause.
    Denied,
    /// They are retired, but did work. So while a rule still leads to them, their loss is no mere warning.
    Waived,
    /// An earlier release didn't record whether they were delivered. They are due once their switch withdraws them.
    Unproven,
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

impl Ending {
    pub fn is_due(self) -> bool {
        matches!(self, Self::Lost | Self::Denied)
    }
}

impl Owed {
    pub fn new(since: Moment, demand: Demand, parts: Vec<Part>) -> Self {
        let (except, ending, retired_by, shut) = Default::default();
        let (switch, is_firm, is_adopted) = (since.switch.clone(), false, false);
        Self { since, switch, demand, except, ending, is_firm, retired_by, shut, is_adopted, parts }
    }

    pub fn is_due(&self) -> bool {
        self.retired_by.is_empty() && self.shut.is_empty() && self.ending.is_due()
    }

    /// All but its destinations.
    pub fn key(&self) -> impl Ord + use<> {
        let Self { since, switch, demand, except, ending, is_firm, retired_by, shut, .. } = self;
        let terms = (*ending, self.is_adopted, retired_by.clone(), shut.clone());
        // What is kept whole comes first, or it would take the place of the others when it is read.
        (*is_firm, step_of(since), switch.clone(), demand.clone(), except.clone(), terms)
    }

    pub fn scope(&self) -> Scope {
        self.parts.iter().map(Part::range).collect()
    }

    pub fn headers(&self) -> Headers {
        let fields = if let Demand::Delivery(fields) = self.demand { fields } else { Match::ANY };
        Headers { matching: fields, within: self.scope(), except: self.except.clone(), only: None }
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
        match self.owed.last_mut().filter(|it| it.since == since && it.is_due()) {
            Some(owed) => owed.parts.push(part),
            None => self.owed.push(Owed::new(since, Demand::Delivery(Match::ANY), vec![part])),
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
            let demand = Demand::Delivery(fields_of(&only(shown)));
            self.owed.push(Owed { switch: None, ..Owed::new(since.clone(), demand, vec![part]) });
        }
    }

    /// The step that lost the header's destination, if that is owed.
    pub fn owed_since(&self, header: &Header) -> Option<&Moment> {
        self.owed.iter().find(|it| it.is_due() && it.holds(header)).map(|it| &it.since)
    }

    /// What is still owed of the destinations that a step lost.
    pub fn owed_by(&self, step: Position) -> impl Iterator<Item = (VrfId, Prefix)> {
        let own = self.owed.iter().filter(move |it| it.since.position == step && it.is_due());
        own.flat_map(|it| &it.parts).map(|it| (it.vrf, it.dst))
    }

    pub(super) fn owes_otherwise(&self, older: &Debts) -> bool {
        (&self.owed, &self.hidden) != (&older.owed, &older.hidden)
    }

    pub(super) fn merge_owed(&mut self, other: &mut Debts) {
        self.owed = joined(self.owed.drain(..).chain(take(&mut other.owed)).collect());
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
    }
}

/// Tells steps apart, even those that two logs gave one position.
pub(super) fn step_of(moment: &Moment) -> (Position, u64) {
    (moment.position, moment.unix_ms)
}

/// Leaves one for all that differ only in their destinations.
pub(super) fn joined(all: Vec<Owed>) -> Vec<Owed> {
    let mut joined = BTreeMap::<_, Owed>::new();
    for it in all {
        joined.entry(it.key()).and_modify(|known| known.parts.extend(&it.parts)).or_insert(it);
    }
    joined.into_values().collect()
}
