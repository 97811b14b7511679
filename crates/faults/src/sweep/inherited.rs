//! What a restored log takes over from the [`Debts`] of the logs that it has lost.
//!
//! It is the union of what they owed, less what a later log has retired. Generations order the two, so
//! neither a clock nor the order in which copies turn up matters.

use std::collections::BTreeMap;

use hopcheck_model::{Expect, KeyRange, Match, Moment, Name, Network, Position, Prefix, Scope};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::headers::fields_of;
use super::owed::{Demand, Owed, Part};
use super::ranges::{RangeMap, as_prefixes, destinations, difference, intersection, union};

/// What a lost log owed in one VRF. Its parts have that log's number for the VRF.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inherited {
    /// Of the log that saw the loss, or a later one.
    generation: u64,
    pub vrf: Name,
    /// An alert told of it. That names no step, and no more of a header than its destination.
    has_paged: bool,
    owed: Owed,
}

/// What a step has retired, whether or not it was owed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retired {
    pub position: Position,
    /// It holds for the debts whose headers these cover, and whose routes are no longer than `length`.
    pub fields: Match,
    pub length: u8,
    pub within: Scope,
}

/// All that has been retired since the first restore. It grows with the address space, and not with time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirements(Vec<Retirement>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Retirement {
    terms: Terms,
    #[serde(with = "as_prefixes")]
    within: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Terms {
    /// It holds for the debts of earlier ones.
    generation: u64,
    fields: Match,
    length: u8,
    /// A waiver retires only what has paged.
    is_waiver: bool,
}

impl Inherited {
    /// What a record of this generation owes. If its own steps are `known`, only what it had inherited itself.
    /// Its steps after the `fork` are lost, so a shut that one of them expected holds nothing back.
    pub fn of_record(debts: &Debts, generation: u64, fork: Position, is_known: bool) -> Vec<Self> {
        let mut all = Vec::new();
        for owed in debts.owed.iter().filter(|it| it.is_adopted || !is_known) {
            let mut by_vrf = BTreeMap::<_, Vec<_>>::new();
            owed.parts.iter().for_each(|it| by_vrf.entry(it.vrf).or_default().push(*it));
            for (vrf, parts) in by_vrf {
                let Some(vrf) = debts.vrfs.get(vrf.index()).cloned() else { continue };
                let generation = generation.saturating_sub(owed.is_adopted.into());
                let shut = if owed.since.position > fork { Vec::new() } else { owed.shut.clone() };
                let owed = Owed { parts, shut, is_adopted: true, ..owed.clone() };
                all.push(Self { generation, vrf, has_paged: false, owed });
            }
        }
        all
    }

    pub fn of_alert(
        vrf: Name,
        prefixes: &[Prefix],
        since: &Moment,
        generation: u64,
    ) -> Option<Self> {
        let mut debts = Debts::default();
        prefixes.iter().for_each(|&dst| debts.owe(Default::default(), dst, since.clone()));
        let owed = Owed { is_adopted: true, ..debts.owed.pop()? };
        Some(Self { generation, vrf, has_paged: true, owed })
    }

    /// Puts the better informed first: the later log, and then a record before an alert.
    pub fn rank(&self) -> impl Ord + use<> {
        let Self { generation, vrf, has_paged, owed } = self;
        let Moment { unix_ms, position, switch, .. } = &owed.since;
        let step = (!unix_ms, *position, switch.clone());
        (!generation, *has_paged, step, vrf.clone(), Vec::from_iter(self.prefixes()))
    }

    pub fn since(&self) -> &Moment {
        &self.owed.since
    }

    /// Those that are due.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.owed.parts.iter().map(|it| it.dst).filter(|_| self.owed.is_due())
    }

    /// Drops what a waiver names, and says whether anything is left.
    pub fn waive(&mut self, Expect { matching, .. }: &Expect) -> bool {
        let Some(dst) = matching.dst.and_then(|it| it.as_prefix()) else { return true };
        if matching.vrf.is_none() && fields_of(matching).covers(&self.owed.headers().matching) {
            self.owed.parts.retain(|it| !(it.names.lost.covers(dst) && dst.covers(it.dst)));
        }
        !self.owed.parts.is_empty()
    }

    /// `None` if the network lacks its VRF.
    fn placed(&self, network: &Network) -> Option<Owed> {
        let vrf = network.past_vrf_id(&self.vrf)?;
        let parts = self.owed.parts.iter().map(|it| Part { vrf, ..*it }).collect();
        Some(Owed { parts, ..self.owed.clone() })
    }
}

impl Retirements {
    pub(crate) fn note_steps(&mut self, generation: u64, all: impl Iterator<Item = Retired>) {
        let mut by_terms = BTreeMap::<_, Vec<_>>::new();
        for Retired { fields, length, within, .. } in all {
            let terms = Terms { generation, fields, length, is_waiver: false };
            by_terms.entry(terms).or_default().push(within);
        }
        by_terms.into_iter().for_each(|(terms, all)| self.note(terms, &union(&all)));
    }

    /// If it isn't known that the waiver's destinations `have_paged`, an alert may yet show that.
    pub(crate) fn note_waiver(
        &mut self,
        generation: u64,
        (matching, have_paged): (&Match, bool),
        network: &Network,
    ) {
        let Some(length) = matching.dst.and_then(|it| it.as_prefix()).map(|it| it.length()) else {
            return;
        };
        let terms =
            Terms { generation, fields: fields_of(matching), length, is_waiver: !have_paged };
        self.note(terms, &destinations(matching, network));
    }

    fn note(&mut self, terms: Terms, within: &Scope) {
        match self.0.binary_search_by_key(&terms, |it| it.terms) {
            Ok(at) => self.0[at].within = union([&self.0[at].within, within]),
            Err(at) => self.0.insert(at, Retirement { terms, within: within.clone() }),
        }
    }

    /// The destinations of a debt of this generation that they have retired.
    fn of(&self, owed: &Owed, generation: u64, paged: &Scope) -> Scope {
        let (fields, mut ranges) = (owed.headers().matching, Vec::new());
        for Retirement { terms, within } in &self.0 {
            if terms.generation > generation && terms.fields.covers(&fields) {
                let named =
                    owed.parts.iter().filter(|it| it.names.claimed.length() <= terms.length);
                let own = Scope::from_iter(named.flat_map(|it| within.within(it.range())));
                let own = if terms.is_waiver { intersection(&own, paged) } else { own };
                ranges.extend(own.ranges());
            }
        }
        ranges.into_iter().collect()
    }

    /// Divides what is inherited, in the order of its ranks, into the debts that stand and the
    /// destinations that are retired. A destination that alerts show has only one debt.
    fn divide(&self, all: &[Inherited], network: &Network) -> (Vec<(Owed, bool)>, Scope) {
        let placed = Vec::from_iter(all.iter().filter_map(|it| Some((it, it.placed(network)?))));
        let paged = placed.iter().filter(|it| it.0.has_paged).flat_map(|it| &it.1.parts);
        let paged = Scope::from_iter(paged.map(Part::range));
        let (mut standing, mut retired) = (Vec::new(), Vec::<KeyRange>::new());
        for (Inherited { generation, has_paged, .. }, owed) in placed {
            let own = self.of(&owed, *generation, &paged);
            standing
                .extend(owed.within(&difference(&owed.scope(), &own)).map(|it| (it, *has_paged)));
            retired.extend(own.ranges());
        }
        let due = standing.iter().filter(|it| it.0.is_due());
        let owed = Scope::from_iter(due.flat_map(|it| &it.0.parts).map(Part::range));
        (standing, difference(&retired.into_iter().collect(), &owed))
    }

    /// The inherited destinations that are no longer owed.
    pub(crate) fn among(&self, all: &[Inherited], network: &Network) -> Scope {
        self.divide(all, network).1
    }
}

impl Debts {
    /// Owes what is inherited and not retired, unless it does so already.
    pub(crate) fn inherit(&mut self, all: &[Inherited], retired: &Retirements, network: &Network) {
        let mut known = BTreeMap::<(Demand, _), RangeMap<()>>::new();
        let headers_of = |it: &Owed| (it.demand.clone(), it.except.clone());
        let note = |known: &mut BTreeMap<_, RangeMap<()>>, owed: &Owed| {
            let own = known.entry(headers_of(owed)).or_default();
            owed.parts.iter().for_each(|it| own.insert(it.range(), ()));
        };
        self.owed.iter().filter(|it| it.is_due()).for_each(|it| note(&mut known, it));
        for (owed, has_paged) in retired.divide(all, network).0 {
            let alike = known.iter().filter(|it| has_paged || *it.0 == headers_of(&owed));
            let alike =
                alike.flat_map(|(_, own)| owed.parts.iter().flat_map(|it| own.within(it.range())));
            let new = owed.within(&difference(&owed.scope(), &alike.map(|it| it.0).collect()));
            new.iter().filter(|it| it.is_due()).for_each(|it| note(&mut known, it));
            self.owed.extend(new);
        }
    }

    /// Forgets the debts in a scope that are inherited, or whose step `is_old_news`. Says whether any was.
    pub(crate) fn forgive(
        &mut self,
        scope: &Scope,
        is_old_news: impl Fn(Position) -> bool,
    ) -> bool {
        let old = self.owed.extract_if(.., |it| {
            it.is_due()
                && it.within(scope).is_some()
                && (it.is_adopted || is_old_news(it.since.position))
        });
        let old = Vec::from_iter(old);
        self.owed.extend(old.iter().filter_map(|it| it.within(&difference(&it.scope(), scope))));
        !old.is_empty()
    }

    /// By root cause, the destinations for which it is expected.
    pub(crate) fn excused(&self) -> BTreeMap<String, Scope> {
        let mut all = BTreeMap::<String, Scope>::new();
        let excuses =
            self.excuses.lapses.iter().flat_map(|it| &it.excuses).chain(&self.excuses.current);
        let excuses = excuses.flat_map(|it| it.terms.names().map(|cause| (cause, it.scope())));
        for (cause, scope) in
            self.accepted.iter().map(|it| (&*it.cause, it.headers.within.clone())).chain(excuses)
        {
            let own = all.entry(cause.into()).or_default();
            *own = union([&*own, &scope]);
        }
        all
    }

    /// Cuts what the steps through a position expected down to the destinations that are `left` of a root cause's.
    pub(crate) fn end_excuses(&mut self, through: Position, left: impl Fn(&str, &Scope) -> Scope) {
        for it in &mut self.accepted {
            it.headers.within = left(&it.cause, &it.headers.within);
        }
        for it in self.excuses.lists().flatten().filter(|it| it.terms.made <= through) {
            for own in &mut it.headers {
                it.terms.names().for_each(|cause| own.within = left(cause, &own.within));
            }
        }
    }
}
