//! What was expected, as [`Debts`] keeps it.
//!
//! An `expect` excuses each root cause that its step brought, as it stood then, while that change stands.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Carried, Excused, Extent, MatchExcept, Site, SiteCauses};
use hopcheck_model::{Edit, Fault, Header, Kind, Match, Position, Scope};
use serde::{Deserialize, Serialize};

use super::Debts;
use super::headers::Headers;
use super::ranges::{as_prefixes, difference, intersection, prefixes, union};
use super::writes::Writes;
use crate::alerts::SHOWN_ADDRESSES;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Excuses {
    /// As of the last sweep, none of these has a finding that wasn't meant.
    pub current: Vec<Excuse>,
    /// In the order in which they are to be reviewed.
    pub lapses: Vec<Lapse>,
    pub writes: Writes,
    pub unread: Vec<Unread>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Excuse {
    pub terms: Terms,
    /// They may take in headers that have no such cause. Any that comes to have one is taken out.
    pub headers: Vec<Headers>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Terms {
    /// The step that expected it. It is 0 if an earlier release read that.
    pub made: Position,
    /// Its name among the [`Writes`].
    pub change: u64,
    pub site: Site,
    /// Those that the step brought there.
    pub causes: BTreeSet<String>,
    /// A missing route is no rule, so it is meant only while it counts.
    pub lacks_a_route: bool,
    /// It has taken over a finding that wasn't meant, which pages again once it is bared.
    pub hides_a_mistake: bool,
    /// None of its step's writes has been taken back. So it covers any loss that takes over at its switch.
    pub is_whole: bool,
}

/// Some destinations' excuses as they were before a mistake overlapped them.
/// Or as they were made, if a mistake stood then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lapse {
    pub since: Position,
    /// Those of the network since then.
    pub edits: Vec<Edit>,
    pub excuses: Vec<Excuse>,
    /// The excuses that were made at that position cover the entries that the mistake kept from them.
    pub is_forgiving: bool,
    /// What has changed since its last review.
    #[serde(with = "as_prefixes")]
    pub due: Scope,
}

/// Steps from before an upgrade whose excuses have yet to be made for some destinations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unread {
    pub after: Position,
    pub through: Position,
    pub within: Scope,
}

impl Terms {
    pub fn new(made: Position, causes: SiteCauses) -> Self {
        let SiteCauses { site, named: causes, lacks_a_route, hides_a_mistake } = causes;
        Self { made, change: made.0, site, causes, lacks_a_route, hides_a_mistake, is_whole: true }
    }

    /// Its causes, or an empty name if it has none of its own.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.causes.iter().map(String::as_str).chain(self.causes.is_empty().then_some(""))
    }
}

impl Excuse {
    pub fn new(terms: Terms, extent: Extent) -> Self {
        Self { terms, headers: headers_of(extent).collect() }
    }

    pub fn scope(&self) -> Scope {
        union(self.headers.iter().map(|it| &it.within))
    }

    /// The same for a part of its destinations, if that leaves any.
    pub fn cut(&self, part_of: impl Fn(&Scope) -> Scope) -> Option<Self> {
        let all = self.headers.iter().map(|it| it.to(part_of(&it.within)));
        let headers = Vec::from_iter(all.filter(|it| !it.within.ranges().is_empty()));
        (!headers.is_empty()).then(|| Self { terms: self.terms.clone(), headers })
    }

    fn remove(&mut self, holes: &Scope) {
        self.headers.iter_mut().for_each(|it| it.within = difference(&it.within, holes));
    }
}

impl Excused for Excuse {
    fn site(&self) -> &Site {
        &self.terms.site
    }

    fn covers(&self, cause: &str) -> bool {
        let Terms { site, causes, is_whole, .. } = &self.terms;
        *is_whole || !matches!(site, Site::Loss(_)) || causes.contains(cause)
    }

    fn hides_a_mistake(&self) -> bool {
        self.terms.hides_a_mistake
    }

    fn matches_in(&self, part: &Scope) -> Vec<MatchExcept> {
        let own = |it: &Headers| match intersection(&it.within, part) == *part {
            true => vec![it.fields()],
            false => it.matches_in(part),
        };
        self.headers.iter().flat_map(own).collect()
    }
}

/// Finds the excuses for an audit's faults.
pub(super) struct BySite<'a>(BTreeMap<&'a Site, Vec<&'a Excuse>>);

impl<'a> BySite<'a> {
    pub fn new(excuses: &'a [Excuse]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        excuses.iter().for_each(|it| all.entry(it.site()).or_default().push(it));
        Self(all)
    }

    pub fn covering(&self, fault: &Fault) -> impl Iterator<Item = &'a Headers> {
        let anywhere = (fault.witness.kind == Kind::BlackHole).then_some(Site::DeadEnd);
        let sites = anywhere.into_iter().chain([Site::of(fault)]);
        let own = sites.filter_map(|it| self.0.get(&it)).flatten();
        own.filter(|it| it.covers(&fault.cause)).flat_map(|it| &it.headers)
    }

    /// The same in a part, as few matches. Several excuses may each have scattered classes of one prefix.
    pub fn matches(&self, fault: &Fault, part: &Scope) -> Vec<MatchExcept> {
        let all = joined(self.covering(fault).cloned());
        headers_of(all).flat_map(|it| it.matches_in(part)).collect()
    }
}

fn headers_of(extent: Extent) -> impl Iterator<Item = Headers> {
    extent.into_iter().map(|(fields, within)| Headers::new(fields, within))
}

pub(super) fn scope_of<'a>(all: impl IntoIterator<Item = &'a Excuse>) -> Scope {
    union(all.into_iter().flat_map(|it| &it.headers).map(|it| &it.within))
}

pub(super) fn within(all: &[Excuse], scope: &Scope) -> Vec<Excuse> {
    all.iter().filter_map(|it| it.cut(|own| intersection(own, scope))).collect()
}

/// Takes some destinations out of those that are chosen. The indices stay as they are.
pub(super) fn remove(all: &mut [Excuse], holes: &Scope, is_chosen: impl Fn(&Terms) -> bool) {
    all.iter_mut().filter(|it| is_chosen(&it.terms)).for_each(|it| it.remove(holes));
}

/// Takes in what the engine says of them. New ones come last, so the indices stay as they are.
pub(super) fn update(all: &mut Vec<Excuse>, carried: &mut Carried) {
    for (index, (classes, left)) in std::mem::take(&mut carried.shrunk) {
        all[index].remove(&classes);
        all[index].headers.extend(headers_of(left));
    }
    for ((index, causes), extent) in std::mem::take(&mut carried.heirs) {
        let Terms { made, change, hides_a_mistake, .. } = all[index].terms;
        all.push(Excuse::new(
            Terms { change, hides_a_mistake, ..Terms::new(made, causes) },
            extent,
        ));
    }
}

/// Leaves one for any terms, with one part for each set of other fields, and none that is empty.
pub(super) fn tidy(all: &mut Vec<Excuse>) {
    let mut alike = BTreeMap::<Terms, Vec<Headers>>::new();
    all.drain(..).for_each(|it| alike.entry(it.terms).or_default().extend(it.headers));
    let tidied = alike.into_iter().map(|(terms, headers)| Excuse::new(terms, joined(headers)));
    all.extend(tidied.filter(|it| !it.headers.is_empty()));
}

fn joined(all: impl IntoIterator<Item = Headers>) -> Extent {
    let mut alike = BTreeMap::<MatchExcept, Vec<Scope>>::new();
    for Headers { matching, within, except, only } in all {
        // The scope says it all, unless the mask has gaps.
        let dst = matching.dst.filter(|it| it.as_prefix().is_none());
        let fields = MatchExcept { matching: Match { vrf: None, dst, ..matching }, except, only };
        if !within.ranges().is_empty() {
            alike.entry(fields).or_default().push(within);
        }
    }
    alike.into_iter().map(|(fields, all)| (fields, union(&all))).collect()
}

impl Excuses {
    /// A shard's part.
    pub fn within(&self, scope: &Scope) -> Self {
        let lapses = self.lapses.iter().map(|it| Lapse {
            excuses: within(&it.excuses, scope),
            due: intersection(&it.due, scope),
            edits: it.edits.clone(),
            ..*it
        });
        let unread =
            self.unread.iter().map(|it| Unread { within: intersection(&it.within, scope), ..*it });
        Self {
            current: within(&self.current, scope),
            lapses: lapses.filter(|it| !it.excuses.is_empty()).collect(),
            writes: self.writes.within(scope),
            unread: unread.filter(|it| !it.within.ranges().is_empty()).collect(),
        }
    }

    /// Adds those of other destinations, or other steps.
    pub fn merge(&mut self, other: Self) {
        self.current.extend(other.current);
        for lapse in other.lapses {
            let is_alike =
                |it: &&mut Lapse| (it.since, it.is_forgiving) == (lapse.since, lapse.is_forgiving);
            let Some(own) = self.lapses.iter_mut().find(is_alike) else {
                self.lapses.push(lapse);
                continue;
            };
            own.excuses.extend(lapse.excuses);
            own.due = union([&own.due, &lapse.due]);
        }
        for unread in other.unread {
            let is_alike =
                |it: &&mut Unread| (it.after, it.through) == (unread.after, unread.through);
            match self.unread.iter_mut().find(is_alike) {
                Some(own) => own.within = union([&own.within, &unread.within]),
                None => self.unread.push(unread),
            }
        }
        self.writes.merge(other.writes);
        self.tidy();
    }

    /// The current ones, and those of each lapse.
    pub fn lists(&mut self) -> impl Iterator<Item = &mut Vec<Excuse>> {
        self.lapses.iter_mut().map(|it| &mut it.excuses).chain([&mut self.current])
    }

    /// Takes some destinations out of all that are chosen, for good.
    pub fn end(&mut self, holes: &Scope, is_chosen: impl Fn(&Terms) -> bool) {
        self.lists().for_each(|it| remove(it, holes, &is_chosen));
    }

    pub fn tidy(&mut self) {
        self.lists().for_each(tidy);
        self.lapses.retain(|it| !it.excuses.is_empty());
        self.lapses
            .iter_mut()
            .for_each(|it| it.due = intersection(&it.due, &scope_of(&it.excuses)));
        let all = self.lapses.iter().flat_map(|it| &it.excuses).chain(&self.current);
        self.writes.keep(&all.map(|it| it.terms.change).collect());
    }

    /// Drops what needs steps or tables that retention has dropped. Says whether there was any.
    pub fn forget_before(&mut self, oldest: Position) -> bool {
        let count = self.lapses.len() + self.unread.len();
        self.lapses.retain(|it| it.since >= oldest);
        self.unread.retain(|it| it.through > oldest);
        self.unread.iter_mut().for_each(|it| it.after = it.after.max(oldest));
        self.lapses.len() + self.unread.len() < count
    }

    pub fn is_unfinished(&self) -> bool {
        !self.unread.is_empty() || self.lapses.iter().any(|it| !it.due.ranges().is_empty())
    }
}

/// An excuse, for people.
#[derive(Clone, Debug, Serialize)]
pub struct ListedExcuse {
    /// Of the step that expected it, if that is known.
    pub position: Option<Position>,
    pub kind: Kind,
    pub causes: Vec<String>,
    /// The first few, each with its VRF.
    pub destinations: Vec<String>,
    pub has_more: bool,
}

impl Debts {
    /// Oldest first.
    pub(crate) fn listed_excuses(&self) -> Vec<ListedExcuse> {
        let listed = |Excuse { terms, headers }: &Excuse| {
            let all = headers.iter().flat_map(|it| it.within.ranges()).copied().flat_map(prefixes);
            let mut all = all
                .filter_map(|(vrf, dst)| Some(format!("{dst} in {}", self.vrfs.get(vrf.index())?)));
            let causes = match &terms.site {
                Site::DeadEnd => vec!["a prefix that nothing delivers has a dead end".into()],
                Site::Loss(switch) if terms.causes.is_empty() => {
                    vec![format!("{switch} loses packets")]
                }
                _ => terms.causes.iter().cloned().collect(),
            };
            let mut destinations = Vec::from_iter(all.by_ref().take(SHOWN_ADDRESSES));
            destinations.sort_unstable();
            destinations.dedup();
            ListedExcuse {
                position: (terms.made > Position(0)).then_some(terms.made),
                kind: terms.site.topic().0,
                causes,
                destinations,
                has_more: all.next().is_some(),
            }
        };
        self.excuses.current.iter().map(listed).collect()
    }

    /// Whether the fault was expected for this header. It must have its paths.
    pub fn accepts(&self, fault: &Fault, header: &Header) -> bool {
        let is_owed = self.owed_since(header).is_some();
        let own = self.excuses.current.iter().filter(|it| {
            it.headers.iter().any(|it| it.hold(header)) && !(is_owed && *it.site() == Site::DeadEnd)
        });
        BySite::new(&Vec::from_iter(own.cloned())).covering(fault).next().is_some()
            || self.accepted.iter().any(|it| it.holds(fault, header))
    }

    /// Whether another sweep may excuse more, even if no step comes.
    pub(crate) fn is_unfinished(&self) -> bool {
        self.excuses.is_unfinished()
    }

    /// The positions whose tables a later sweep may need.
    pub(super) fn held_for_excuses(&self) -> impl Iterator<Item = Position> {
        let Excuses { lapses, unread, .. } = &self.excuses;
        let own = lapses.iter().map(|it| it.since).chain(unread.iter().map(|it| it.after));
        own.chain(self.held_for_an_upgrade())
    }
}
