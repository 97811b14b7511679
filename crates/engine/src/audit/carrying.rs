//! Carries excuses across a step, header by header.
//!
//! A finding is *meant* if an excused root cause has a part in it. A site stays excused, or comes to
//! be, while all its findings were meant before the step, and none of its causes stood unexcused. If
//! the step expects it, its findings may be new.

mod shortcuts;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::slice::from_ref;

use hopcheck_model::{End, Expect, Key, KeyRange, Kind, Name, Op, Row, Scope, Step, SwitchId};

use super::extents::{Extent, matches_of, own_ranges};
use super::local;
use super::sites::{Mark, Marks, Root, Roots, Site};
use super::vicinity::States;
use crate::Engine;
use crate::area::{Area, areas, clip_to};
use crate::budget::Job;
use crate::sets::{Bdd, MatchExcept, Set};
use crate::store::{Plane, Side};
use crate::walk::{Class, Comparison, Finding, Walker};

/// Some headers for which the causes at a site are excused.
pub trait Excused {
    fn site(&self) -> &Site;
    /// Of those at its site.
    fn covers(&self, cause: &str) -> bool;
    /// If so, its findings are meant only for as long as they have its site.
    fn hides_a_mistake(&self) -> bool;
    /// Outside the part they may hold anything.
    fn matches_in(&self, part: &Scope) -> Vec<MatchExcept>;
}

/// What is to be carried.
pub struct Carry<'a, E> {
    pub excuses: &'a [E],
    /// Others that hold after the step. They aren't carried, but what they excuse overlaps nothing.
    pub settled: &'a [E],
    /// The step's own.
    pub expects: &'a [Expect],
    /// The indices of the excuses whose step has only just expected their headers' faults. That covers the
    /// findings of entries which a mistake keeps from coming to them.
    pub forgiving: &'a [usize],
    pub part: &'a Scope,
    /// Where the caller needn't hear of a black hole that overlaps an excused one or is its heir.
    pub lapsed: &'a Scope,
    /// Each is false only if the step is known not to.
    pub may_bring_dead_ends: bool,
    pub may_break_intents: bool,
}

/// The root causes that stand at a site.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SiteCauses {
    pub site: Site,
    pub named: BTreeSet<String>,
    /// No rule is among them.
    pub lacks_a_route: bool,
    /// They have taken over a finding that wasn't meant.
    pub hides_a_mistake: bool,
}

impl SiteCauses {
    pub fn dead_end() -> Self {
        Self {
            site: Site::DeadEnd,
            named: BTreeSet::new(),
            lacks_a_route: false,
            hides_a_mistake: false,
        }
    }
}

/// An extent may hold headers that have no cause at its site.
#[derive(Default)]
pub struct Carried {
    /// The destinations that the step may bear on, in the part or not.
    pub touched: Scope,
    /// Those of the part that are past the limits on work. Nothing is said of them.
    pub too_complex: Scope,
    /// By an excuse's index: the headers for which a mistake of its kind has joined an excused cause, or taken over
    /// one of its findings.
    pub lapsed: BTreeMap<usize, Extent>,
    /// Where the step has begun a finding of an excuse's kind for its headers, even if nothing delivers them.
    pub worsened: Scope,
    /// Where it is lapsed, and the step has at most led packets into other black holes. So no mistake has ended.
    pub deepened: Scope,
    /// Where the step has brought a cause for headers that have an unexcused one too.
    pub beside_a_mistake: Scope,
    /// By an excuse's index: the destinations of which it loses headers, and what it keeps there.
    pub shrunk: BTreeMap<usize, (Scope, Extent)>,
    /// What has taken over at another site, with the index of the excuse that it has done so from.
    pub heirs: BTreeMap<(usize, SiteCauses), Extent>,
    /// What the step has brought, and expects.
    pub brought: BTreeMap<SiteCauses, Extent>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Shrunk(usize),
    Lapsed(usize),
    Heir(usize, SiteCauses),
    Brought(SiteCauses),
}

/// What is found in one class.
#[derive(Default)]
struct Outcomes {
    sets: Vec<(Outcome, Set)>,
    is_worsened: bool,
    is_deepened: bool,
    is_beside_a_mistake: bool,
}

impl Engine {
    /// Applies a step, and says what becomes of the excuses in each class that it may bear on.
    pub fn apply_carrying(&mut self, step: &Step, carry: &Carry<impl Excused>) -> Carried {
        let shutting = step.ops().filter(|it| matches!(it.1, Op::SetPort { up: false, .. }));
        let walk = Walk { carry, shutting: shutting.map(|it| it.0).collect() };
        self.across(step, |plane, walker| {
            Job::Audit.run(plane, walker, |plane, walker| walk.across(plane, walker))
        })
    }
}

struct Walk<'a, E> {
    carry: &'a Carry<'a, E>,
    /// The switches of which the step shuts a port.
    shutting: BTreeSet<SwitchId>,
}

impl<E: Excused> Walk<'_, E> {
    fn across(&self, plane: &Plane, walker: &mut Walker) -> Carried {
        let areas = areas(plane);
        let touched =
            Scope::from_iter(areas.iter().flat_map(|it| plane.scope().within(it.dest.range())));
        let part =
            Scope::from_iter(touched.ranges().iter().flat_map(|&it| self.carry.part.within(it)));
        let areas = clip_to(&part, areas).into_iter().map(|it| Area { focus: None, ..it });
        let [mut too_complex, mut worsened, mut deepened, mut beside]: [Vec<KeyRange>; 4] =
            Default::default();
        let states = &mut States::default();
        let mut found = BTreeMap::<Outcome, (Vec<KeyRange>, BTreeMap<_, Vec<KeyRange>>)>::new();
        for class in areas.flat_map(|it| it.classes(plane)) {
            let own = own_ranges(plane, class.dest).into_iter();
            let own = Scope::from_iter(own.flat_map(|it| part.within(it)));
            // What is excused in a removed VRF waits for that to be back.
            if own.ranges().is_empty() || !plane.network().has_vrf(class.dest.vrf) {
                continue;
            }
            let outcomes = walker.within_limits(plane, |walker| {
                let mut outcomes = self.in_class(walker, (&class, &own), states);
                let in_matches = |(outcome, set)| {
                    Some((outcome, matches_of(&mut walker.bdd, set, class.dest.prefix)?))
                };
                Some((
                    outcomes.sets.drain(..).map(in_matches).collect::<Option<Vec<_>>>()?,
                    outcomes,
                ))
            });
            let Some((outcomes, Outcomes { is_worsened, is_deepened, is_beside_a_mistake, .. })) =
                outcomes
            else {
                too_complex.extend(own.ranges());
                continue;
            };
            worsened.extend(own.ranges().iter().filter(|_| is_worsened));
            deepened.extend(own.ranges().iter().filter(|_| is_deepened));
            beside.extend(own.ranges().iter().filter(|_| is_beside_a_mistake));
            let key = |&dst: &u128| Key { dst, ..class.dest.first() };
            for (outcome, matches) in outcomes {
                let (classes, extent) = found.entry(outcome).or_default();
                classes.extend(own.ranges());
                for (dsts, fields) in matches {
                    let range = KeyRange { first: key(dsts.start()), last: key(dsts.end()) };
                    extent.entry(fields).or_default().extend(own.within(range));
                }
            }
        }
        let [too_complex, worsened, deepened, beside_a_mistake] =
            [too_complex, worsened, deepened, beside].map(Scope::from_iter);
        let mut carried = Carried {
            touched,
            too_complex,
            worsened,
            deepened,
            beside_a_mistake,
            ..Carried::default()
        };
        for (outcome, (classes, extent)) in found {
            let extent =
                extent.into_iter().map(|(fields, it)| (fields, Scope::from_iter(it))).collect();
            match outcome {
                Outcome::Shrunk(at) => {
                    _ = carried.shrunk.insert(at, (Scope::from_iter(classes), extent))
                }
                Outcome::Lapsed(at) => _ = carried.lapsed.insert(at, extent),
                Outcome::Heir(at, causes) => _ = carried.heirs.insert((at, causes), extent),
                Outcome::Brought(causes) => _ = carried.brought.insert(causes, extent),
            }
        }
        carried
    }

    fn in_class(
        &self,
        walker: &mut Walker,
        (class, own): (&Class, &Scope),
        states: &mut States,
    ) -> Outcomes {
        let excused = self
            .carry
            .excuses
            .iter()
            .map(|it| class.excused_by(&mut walker.bdd, &it.matches_in(own)));
        let excused = Vec::from_iter(excused.enumerate().filter(|it| !it.1.is_empty()));
        let sites = excused.iter().map(|it| self.carry.excuses[it.0].site());
        let mut topics = BTreeSet::from_iter(sites.map(Site::topic));
        for Expect { kind, intent, .. } in self.carry.expects {
            let declared = class.plane.intents.ids_around(class);
            let ids = declared.filter(|it| intent.as_ref().is_none_or(|own| own == *it));
            match kind {
                Kind::Intent => topics.extend(ids.map(|id| (*kind, Some(id)))),
                _ => _ = topics.insert((*kind, None)),
            }
        }
        let (intents, others): (Vec<_>, Vec<_>) = topics.into_iter().partition(|it| it.1.is_some());
        let mut outcomes = Outcomes::default();
        if !others.is_empty() {
            let (work, all) = ((class, &excused[..], &others[..]), class.plane.tables.switch_ids());
            outcomes = (self.nearby(walker, work, own, states))
                .or_else(|| self.walk(walker, work, &Vec::from_iter(all), |_, _| true))
                .expect("any root will do");
        }
        // An intent names its own entries.
        if !intents.is_empty() && self.carry.may_break_intents {
            let comparison = Comparison::new(walker, class, &[]);
            for topic in intents {
                let [before, after] =
                    Side::BOTH.map(|side| Roots::new(walker, (&comparison, side), topic));
                self.case(&comparison, topic, &excused).decide(
                    walker,
                    [&before, &after],
                    &mut outcomes,
                );
            }
        }
        outcomes
    }

    /// From the starts of some switches. `None` if that meets a root which doesn't fit.
    fn walk(
        &self,
        walker: &mut Walker,
        (class, excused, topics): Work,
        switches: &[SwitchId],
        fits: impl Fn(Side, &Root) -> bool,
    ) -> Option<Outcomes> {
        let (comparison, mut outcomes) =
            (Comparison::new(walker, class, switches), Outcomes::default());
        for &topic in topics {
            let roots @ [before, after] =
                &Side::BOTH.map(|side| Roots::new(walker, (&comparison, side), topic));
            zip(Side::BOTH, roots)
                .all(|(side, own)| own.all.iter().all(|it| fits(side, it)))
                .then_some(())?;
            self.case(&comparison, topic, excused).decide(walker, [before, after], &mut outcomes);
        }
        Some(outcomes)
    }

    fn case<'a>(
        &'a self,
        comparison: &'a Comparison,
        topic: Topic<'a>,
        excused: &[(usize, Set)],
    ) -> Case<'a, E> {
        let own = excused.iter().filter(|it| self.carry.excuses[it.0].site().topic() == topic);
        let (carry, shutting) = (self.carry, &self.shutting);
        Case { carry, shutting, comparison, topic, excused: own.copied().collect() }
    }
}

type Topic<'a> = (Kind, Option<&'a Name>);
/// A class, the headers of the excuses by their indices, and the topics to decide.
type Work<'a> = (&'a Class<'a>, &'a [(usize, Set)], &'a [Topic<'a>]);

/// One topic in one class.
struct Case<'a, E> {
    carry: &'a Carry<'a, E>,
    shutting: &'a BTreeSet<SwitchId>,
    comparison: &'a Comparison<'a>,
    topic: Topic<'a>,
    /// The headers of the excuses, by their indices.
    excused: Vec<(usize, Set)>,
}

/// What a step does to a site, each as a set of headers.
#[derive(Default)]
struct Standing<'a> {
    roots: Vec<&'a Root>,
    stands: Set,
    /// All its findings were meant.
    kept: Set,
    /// It stood excused, and the step expects whatever it adds to that.
    extended: Set,
    brought: Set,
    /// It has a part in a finding that wasn't meant.
    tainted: Set,
    /// It has a part in a new finding.
    fresh: Set,
}

impl<E: Excused> Case<'_, E> {
    fn decide(&self, walker: &mut Walker, [before, after]: [&Roots; 2], outcomes: &mut Outcomes) {
        let (class, bdd) = (self.comparison.sides.after.class, &mut walker.bdd);
        let excused = self.excused_of(bdd, before, |_| true);
        let older =
            Vec::from_iter(zip(&before.all, &excused).map(|(it, &own)| bdd.minus(it.stands, own)));
        let (mut meant, mut unmeant) =
            (before.findings(bdd, &excused), before.findings(bdd, &older));
        self.forgive(bdd, &mut meant, &mut unmeant);
        let older = Vec::from_iter(zip(&before.all, older).filter(|it| !it.1.is_empty()));
        let was_excused = by_site(bdd, before, &excused);
        let mut worse = self.worse(bdd, after, &older, [&meant, &unmeant]);
        if self.excused.iter().any(|it| self.carry.excuses[it.0].hides_a_mistake()) {
            let clean = self.excused_of(bdd, before, |it| !it.hides_a_mistake());
            let mut clean = before.findings(bdd, &clean);
            self.forgive(bdd, &mut clean, &mut meant.clone());
            let stricter = self.worse(bdd, after, &older, [&clean, &unmeant]);
            let hiding = self.excused_of(bdd, after, E::hides_a_mistake);
            for ((own, stricter), hiding) in zip(zip(&mut worse, stricter), hiding) {
                bdd.grow_by_excess(own, stricter, hiding);
            }
        }
        let sites = self.sites(bdd, (after, &worse), (&older, &was_excused), [&meant, &unmeant]);
        let failing =
            zip(&after.all, self.excused_of(bdd, after, |_| true)).map(|(root, named)| {
                let Standing { kept, extended, brought, .. } = sites[&root.site];
                let lasting = bdd.or(kept, extended);
                let lasting =
                    if self.topic.0 == Kind::BlackHole { bdd.and(lasting, named) } else { lasting };
                let fine = bdd.or(lasting, brought);
                bdd.minus(root.stands, fine)
            });
        let failing = Vec::from_iter(failing);
        let mistaken = bdd.union(&failing);
        let unsettled = self.unsettled(bdd, after, &failing);
        let failing = after.findings(bdd, &failing);
        let (mut overlapped, open) = (Set::NONE, by_site(bdd, after, &unsettled));
        for (mark, &set) in &after.findings(bdd, &unsettled) {
            let taken_over = bdd.and(set, get(&meant, mark));
            bdd.grow_by_excess(&mut overlapped, taken_over, get(&unmeant, mark));
        }
        let fresh = bdd.union(&Vec::from_iter(sites.values().map(|it| it.fresh)));
        outcomes.is_worsened |= self.excused.iter().any(|it| !bdd.and(it.1, fresh).is_empty());

        let covered = self.covered(bdd, |_| true);
        for (site, it) in sites.iter().filter(|it| !it.1.brought.is_empty()) {
            outcomes.is_beside_a_mistake |= !bdd.and(it.brought, mistaken).is_empty();
            let spare = bdd.minus(covered, it.stands);
            outcomes.sets.push((
                Outcome::Brought(it.causes(bdd, site, it.brought)),
                bdd.or(it.brought, spare),
            ));
        }
        // The stored excuses don't shrink for a VRF that comes back, whose findings are all new.
        if !self.comparison.sides.before.view.network.has_vrf(class.dest.vrf) {
            return;
        }
        for &(index, own) in &self.excused {
            let site = self.carry.excuses[index].site();
            if *site != Site::DeadEnd {
                let none = Standing::default();
                let Standing { stands, kept, extended, brought, .. } =
                    *sites.get(site).unwrap_or(&none);
                let fine = bdd.or(kept, extended);
                let lost = bdd.minus(stands, fine);
                let (left, joined) = (bdd.minus(own, lost), bdd.minus(lost, brought));
                let joined = bdd.and(joined, get(&open, site));
                let joined = bdd.and(own, joined);
                bdd.grow_by(&mut overlapped, joined);
                let left = if bdd.and(left, stands).is_empty() { Set::NONE } else { left };
                outcomes.sets.extend((left != own).then_some((Outcome::Shrunk(index), left)));
            }
        }
        let lapsed =
            self.excused.iter().map(|it| (Outcome::Lapsed(it.0), bdd.and(it.1, overlapped)));
        outcomes.sets.extend(lapsed.filter(|it| !it.1.is_empty()));
        self.add_heirs(bdd, before, &sites, outcomes);
        let dead_ends = get(&failing, &Mark::Other(Finding::DeadEnd));
        self.follow_dead_ends(walker, before, dead_ends, outcomes);
    }

    /// For each root, those of its `failing` headers that no settled excuse covers.
    fn unsettled(&self, bdd: &mut Bdd, after: &Roots, failing: &[Set]) -> Vec<Set> {
        let class = self.comparison.sides.after.class;
        let part = LazyCell::new(|| Scope::from_iter(own_ranges(class.plane, class.dest)));
        let left = |(root, &set): (&Root, &Set)| {
            let own =
                self.carry.settled.iter().filter(|it| {
                    !set.is_empty() && *it.site() == root.site && it.covers(&root.cause)
                });
            let own =
                class.excused_by(bdd, &Vec::from_iter(own.flat_map(|it| it.matches_in(&part))));
            bdd.minus(set, own)
        };
        zip(&after.all, failing).map(left).collect()
    }

    fn forgive(&self, bdd: &mut Bdd, meant: &mut Marks, unmeant: &mut Marks) {
        let own = self.excused.iter().filter(|it| self.carry.forgiving.contains(&it.0));
        let headers = bdd.union(&Vec::from_iter(own.map(|it| it.1)));
        for (mark, set) in unmeant.iter_mut().filter(|it| matches!(it.0, Mark::Entry(..))) {
            let forgiven = bdd.and(*set, headers);
            bdd.grow_by(meant.entry(mark.clone()).or_default(), forgiven);
            *set = bdd.minus(*set, headers);
        }
    }

    /// For each root, the headers for which one of the chosen excuses it.
    fn excused_of(&self, bdd: &mut Bdd, roots: &Roots, is_chosen: fn(&E) -> bool) -> Vec<Set> {
        let mut by_site = BTreeMap::<_, Vec<_>>::new();
        for &(index, set) in &self.excused {
            let excuse = &self.carry.excuses[index];
            by_site
                .entry(excuse.site())
                .or_default()
                .extend(is_chosen(excuse).then_some((excuse, set)));
        }
        let own = |root: &Root| {
            let all = by_site.get(&root.site).into_iter().flatten();
            let all = Vec::from_iter(all.filter(|it| it.0.covers(&root.cause)).map(|it| it.1));
            let all = bdd.union(&all);
            bdd.and(all, root.stands)
        };
        roots.all.iter().map(own).collect()
    }

    /// The headers of those of the step's entries that are about the topic.
    fn covered(&self, bdd: &mut Bdd, is_chosen: impl Fn(&Expect) -> bool) -> Set {
        let (kind, intent) = self.topic;
        let own = self.carry.expects.iter().filter(|it| {
            it.kind == kind
                && (it.intent.is_none() || it.intent.as_ref() == intent)
                && is_chosen(it)
        });
        self.comparison.sides.after.class.set_of(bdd, own.map(|it| &it.matching))
    }

    /// `older` are the roots that stood unexcused.
    fn sites<'a>(
        &self,
        bdd: &mut Bdd,
        (after, worse): (&'a Roots, &[Set]),
        (older, was_excused): (&[(&Root, Set)], &BTreeMap<Site, Set>),
        [meant, unmeant]: [&Marks; 2],
    ) -> BTreeMap<&'a Site, Standing<'a>> {
        let worse = by_site(bdd, after, worse);
        let tainted = after.news(bdd, |_, it| !get(unmeant, it));
        let tainted = by_site(bdd, after, &tainted);
        let fresh = after.news(bdd, |bdd, it| bdd.or(get(meant, it), get(unmeant, it)));
        let fresh = by_site(bdd, after, &fresh);
        let covered = self.covered(bdd, |_| true);
        let named = self.covered(bdd, |it| !Expect::is_blanket(from_ref(it)));
        let prefix = self.comparison.sides.after.class.dest.prefix;
        let exact =
            self.covered(bdd, |it| it.matching.dst.is_some_and(|it| prefix.covers(it.enclosing())));
        let exact = bdd.and(exact, named);
        let mut sites = BTreeMap::<&Site, Standing>::new();
        for root in &after.all {
            let own = sites.entry(&root.site).or_default();
            own.roots.push(root);
            bdd.grow_by(&mut own.stands, root.stands);
        }
        let older_at = BTreeMap::from_iter(older.iter().map(|it| (&it.0.cause, it.1)));
        for (&site, it) in &mut sites {
            it.kept = bdd.minus(it.stands, worse[site]);
            (it.tainted, it.fresh) = (tainted[site], fresh[site]);
            let mut joined = Set::NONE;
            for root in &it.roots {
                let again = bdd.and(root.stands, get(&older_at, &&root.cause));
                bdd.grow_by(&mut joined, again);
                // A loop's cause names its switches, so one that grows or shrinks has another.
                for (step, &set) in root.marks.iter().filter(|_| self.topic.0 == Kind::Loop) {
                    let shared = bdd.and(set, get(unmeant, step));
                    bdd.grow_by(&mut joined, shared);
                }
            }
            let (open, stood) = (bdd.minus(it.stands, joined), get(was_excused, site));
            let open = bdd.and(open, covered);
            it.extended = bdd.and(open, stood);
            // A blanket `expect` isn't about a fault that its step only gives another cause.
            let switches = || it.roots.iter().flat_map(|it| &it.switches);
            let repeated = match switches().any(|&it| self.is_rewritten(it)) {
                true => named,
                false if switches().any(|it| self.shutting.contains(it)) => exact,
                false => Set::NONE,
            };
            let renamed = bdd.minus(named, stood);
            let meant_by_name = bdd.or(renamed, repeated);
            let own = bdd.or(it.fresh, meant_by_name);
            it.brought = bdd.and(open, own);
        }
        sites
    }

    /// For each root, the headers for which it stood unexcused, or has a finding that wasn't meant.
    fn worse(
        &self,
        bdd: &mut Bdd,
        after: &Roots,
        older: &[(&Root, Set)],
        [meant, unmeant]: [&Marks; 2],
    ) -> Vec<Set> {
        let cuts_off = |mark: &Mark| matches!(mark, Mark::Entry(_, Row::CutsOff));
        let mut worse =
            after.news(bdd, |_, it| if cuts_off(it) { Set::ALL } else { get(meant, it) });
        let older = BTreeMap::from_iter(older.iter().map(|it| (&it.0.cause, it.1)));
        for (root, own) in zip(&after.all, &mut worse) {
            let stood = bdd.and(root.stands, older.get(&root.cause).copied().unwrap_or_default());
            bdd.grow_by(own, stood);
        }
        // An entry that is cut off is put down to its unexcused causes, for as long as it has any.
        let blamed = after.findings(bdd, &worse);
        let cut = after.news(bdd, |bdd, it| {
            let own = bdd.minus(get(meant, it), get(unmeant, it));
            if cuts_off(it) { bdd.or(own, get(&blamed, it)) } else { Set::ALL }
        });
        zip(worse, cut).map(|(a, b)| bdd.or(a, b)).collect()
    }

    /// Whether the step alters the switch's own rules for the class.
    fn is_rewritten(&self, switch: SwitchId) -> bool {
        let class = self.comparison.sides.after.class;
        class.plane.delta().filters.iter().any(|it| it.switch == switch)
            || class.action(Side::Before, switch) != class.action(Side::After, switch)
    }

    fn add_heirs(
        &self,
        bdd: &mut Bdd,
        before: &Roots,
        sites: &BTreeMap<&Site, Standing>,
        outcomes: &mut Outcomes,
    ) {
        let stood = by_site(bdd, before, &Vec::from_iter(before.all.iter().map(|it| it.stands)));
        for (&site, it) in sites {
            let new = bdd.minus(it.kept, get(&stood, site));
            for &(index, own) in self.excused.iter().filter(|_| !new.is_empty()) {
                let set = bdd.and(own, get(&stood, self.carry.excuses[index].site()));
                let set = bdd.and(set, new);
                if !set.is_empty() {
                    // Without the headers that never come there, it would spell out each ACL on the way.
                    let spare = bdd.minus(own, it.stands);
                    let heir = Outcome::Heir(index, it.causes(bdd, site, set));
                    outcomes.sets.push((heir, bdd.or(set, spare)));
                }
            }
        }
    }

    /// While nothing delivers a header, its dead end may move from switch to switch. `failing` are
    /// those whose dead end lies at a site that isn't excused.
    fn follow_dead_ends(
        &self,
        walker: &mut Walker,
        before: &Roots,
        failing: Set,
        outcomes: &mut Outcomes,
    ) {
        let is_own = |it: &&(usize, Set)| *self.carry.excuses[it.0].site() == Site::DeadEnd;
        let own = Vec::from_iter(self.excused.iter().filter(is_own).copied());
        if own.is_empty() && failing.is_empty() {
            return;
        }
        let (analysis, starts) = (&self.comparison.sides.after, &self.comparison.starts.after);
        let is_local = local::excused(walker, analysis, starts, End::NoRoute);
        let bdd = &mut walker.bdd;
        let undelivered = analysis.undelivered(bdd, starts, Set::ALL);
        let unwanted = bdd.or(undelivered, is_local);
        let failing = bdd.and(failing, unwanted);
        let (mut stood, mut older) = (Set::NONE, Set::NONE);
        for (root, excused) in zip(&before.all, self.excused_of(bdd, before, |_| true)) {
            let dead = get(&root.marks, &Mark::Other(Finding::DeadEnd));
            bdd.grow_by(&mut stood, dead);
            bdd.grow_by_excess(&mut older, dead, excused);
        }
        let causes = SiteCauses::dead_end();
        let (lasting, mut open) = (bdd.and(failing, stood), bdd.minus(failing, older));
        for (index, set) in own {
            let left = bdd.and(set, lasting);
            open = bdd.minus(open, left);
            outcomes.sets.extend((left != set).then_some((Outcome::Shrunk(index), left)));
        }
        let (covered, inherited) = (self.covered(bdd, |_| true), bdd.and(open, stood));
        let heirs = self
            .excused
            .iter()
            .map(|&(index, own)| (Outcome::Heir(index, causes.clone()), bdd.and(own, inherited)));
        let mut all = Vec::from_iter(heirs);
        let new = bdd.minus(open, stood);
        all.push((Outcome::Brought(causes), bdd.and(new, covered)));
        outcomes.sets.extend(all.into_iter().filter(|it| !it.1.is_empty()));
    }
}

impl Standing<'_> {
    /// Those that stand for some of the headers.
    fn causes(&self, bdd: &mut Bdd, site: &Site, headers: Set) -> SiteCauses {
        let own =
            Vec::from_iter(self.roots.iter().filter(|it| !bdd.and(it.stands, headers).is_empty()));
        SiteCauses {
            site: site.clone(),
            named: own.iter().map(|it| it.cause.clone()).collect(),
            lacks_a_route: own.iter().all(|it| it.lacks_a_route),
            hides_a_mistake: !bdd.and(self.tainted, headers).is_empty(),
        }
    }
}

fn get<K: Ord>(sets: &BTreeMap<K, Set>, key: &K) -> Set {
    sets.get(key).copied().unwrap_or_default()
}

/// Joins a set for each root into one for each site.
fn by_site(bdd: &mut Bdd, roots: &Roots, sets: &[Set]) -> BTreeMap<Site, Set> {
    let mut all = BTreeMap::new();
    for (root, &set) in zip(&roots.all, sets) {
        bdd.grow_by(all.entry(root.site.clone()).or_default(), set);
    }
    all
}
