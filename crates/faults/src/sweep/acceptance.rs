//! Works out which faults were expected.
//!
//! For one header that is exact: replay the steps, and follow its [`Trail`].
//!
//! Destinations that every rule treats alike form a class, and one header speaks for its class.
//! Filters may tell its headers apart, so a verdict's witness is followed too, and its word wins.
//! There may be too many classes to replay. Then a cause that is meant for one header is accepted
//! for all that the same `expect` covers and the same step moved, less the classes that said no.
//! Either way it is accepted for no header that had it before: `older` sees to that.
//! No header speaks for the others once an unexpected fault has overlapped the cause: see `lapses`.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::slice::from_ref;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{
    End, Expect, Fault, Footprint, Header, Interval, Key, KeyRange, Kind, Masked, Match, Name,
    Network, Op, Position, Prefix, Scope, Step, SwitchId, Target, Violation,
};
use hopcheck_oracle::Oracle;

use super::accepted::{Accepted, Lapsed, Overlap, Suspended, tidy};
use super::audits::{lacks_a_live_port, lacks_a_route, reach_of};
use super::classes::{Class, Classes};
use super::debts::Debts;
use super::headers::{Headers, fields_of, other_fields};
use super::older::{self, Candidate};
use super::owed::Part;
use super::ranges::{destinations, difference, host_of, intersection, prefixes, union};
use super::shuts::{Ports, Shut};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::trail::{Meant, Sight, Trail, has};
use super::{Sweep, Witnessed, lapses, stand_in};

/// A look at one header takes time in proportion to the switches. A sweep replays as many classes,
/// and looks at as many steps that it could skip, as come to these numbers of switches.
const SWITCHES_FOR_CLASSES: usize = 20_000;
const SWITCHES_FOR_STEPS: usize = 200_000;
const LEAST_CLASSES: usize = 16;
/// Up to this many in a sweep, a second load of the tables may cost more than the looks that it saves.
const FEW_EXPECTATIONS: usize = 64;
/// A cause is accepted for about this many sets of other fields at most.
const MOST_PARTS: usize = 256;
/// So many headers of a set are tried for one that is no exception. Without one, its class may page.
const MOST_TRIES: usize = 8192;

/// Up to so many of a header's black holes are told apart by the switches that send into them.
const MOST_CAUSES: usize = 64;

/// How many headers a sweep can afford to follow.
pub(super) fn most_headers(network: &Network) -> usize {
    LEAST_CLASSES.max(SWITCHES_FOR_CLASSES / network.switch_slots().max(1))
}

/// An entry of a step's own `expect`, cut down to what the step moved.
pub(super) struct Expectation {
    pub position: Position,
    pub expect: Expect,
    pub moved: Vec<Arc<Headers>>,
    /// Those of their destinations that were owed after it.
    pub owed: Scope,
    /// The step may act beyond the prefixes of its routes.
    pub is_broad: bool,
    /// The ports that it shuts, by the switches at the ends of their links.
    pub shut: BTreeMap<Name, Ports>,
}

/// The acceptances of one shard, as a sweep brings them up to date.
pub(super) struct Acceptances<'a> {
    window: &'a Window,
    from: Position,
    /// As they were at `from`.
    old: Vec<(String, Arc<Headers>, Shut)>,
    old_suspended: Vec<Suspended>,
    old_provisional: Vec<Accepted>,
    old_strays: BTreeMap<Header, BTreeSet<u64>>,
    old_owed: Scope,
    expectations: Vec<Expectation>,
    /// The witnesses of unsafe verdicts.
    witnesses: &'a [Witnessed],
    /// What counts as wanted, even if nothing delivers it.
    wanted: Scope,
    /// The first keys of classes that have been replayed, with their last keys.
    decided: BTreeMap<Key, KeyRange>,
    /// What the steps may have brought into or out of an acceptance, less those classes.
    undecided: Scope,
    replayed: BTreeSet<Header>,
    refused: Vec<Refusal>,
    pub current: Vec<Accepted>,
    pub provisional: Vec<Accepted>,
    pub strays: BTreeMap<Header, BTreeSet<u64>>,
    pub suspended: Vec<Suspended>,
    pub lapsed: Vec<Lapsed>,
    /// Some headers aren't accepted only because it took too long to tell whether they should be.
    pub is_unsure: bool,
}

/// What an unsafe step sent into a cause without expecting that. No other header speaks for these.
#[derive(Clone)]
struct Refusal {
    cause: String,
    headers: Headers,
    witness: Header,
}

impl Refusal {
    /// Where no filter tells who else was harmed, headers that are apart from the witness speak for themselves.
    fn bears_on(&self, cause: &str, headers: &Headers) -> bool {
        let fields = fields_of(&self.headers.matching);
        self.cause == cause
            && headers.matching.overlaps(&fields)
            && (fields != Match::ANY || headers.holds_the_fields_of(&self.witness))
    }
}

/// What a trail says of the headers that it speaks for.
enum Ruling {
    /// And whether that holds only until they are delivered again.
    Accept(String, bool, Shut),
    Suspend(Overlap, Shut),
    /// With the position at which it last held.
    Lapse(Overlap, Position),
}

impl<'a> Acceptances<'a> {
    pub fn new(
        (window, from): (&'a Window, Position),
        (accepted, old_suspended, mut lapsed): (Vec<Accepted>, Vec<Suspended>, Vec<Lapsed>),
        expectations: Vec<Expectation>,
        witnesses: &'a [Witnessed],
        wanted: Scope,
    ) -> Self {
        let old = accepted
            .iter()
            .map(|it| (it.cause.clone(), Arc::new(it.headers.clone()), it.shut.clone()));
        let (decided, undecided, replayed, refused, suspended) = Default::default();
        let old = old.collect();
        lapsed.iter_mut().for_each(|it| it.edits.extend(window.edits_after(from)));
        Self {
            window,
            from,
            old,
            old_suspended,
            old_provisional: Vec::new(),
            old_strays: BTreeMap::new(),
            old_owed: Scope::default(),
            strays: BTreeMap::new(),
            provisional: Vec::new(),
            expectations,
            witnesses,
            wanted,
            decided,
            undecided,
            replayed,
            refused,
            current: accepted,
            suspended,
            lapsed,
            is_unsure: false,
        }
    }

    /// Replays a header of each expectation, and the classes that the steps may have brought into or
    /// out of an acceptance. They wrote routes in `rerouted`, and may have moved `touched`.
    pub async fn update(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        rerouted: &Scope,
        touched: &Scope,
    ) -> Result<(), Unsupplied> {
        let accepted = union(self.old.iter().map(|it| &it.1.within));
        let moved = || self.expectations.iter().flat_map(|it| &it.moved);
        let expected = union(moved().map(|it| &it.within));
        let rerouted = intersection(&accepted, rerouted);
        // A suspension lasts only while every sweep follows it.
        let suspended = union(self.old_suspended.iter().map(|it| &it.headers.within));
        let lapsed = union(self.lapsed.iter().map(|it| &it.headers.within));
        let shown = self.witnesses.iter().map(|it| host_of(&it.header));
        let shown = shown.flat_map(|it| lapsed.within(it)).collect();
        let whole = union([&intersection(&accepted, touched), &expected, &suspended, &shown]);
        if whole.ranges().is_empty() {
            return Ok(());
        }
        let (classes, most) = self.classes(source, &whole).await?;
        let class_of = |key: Key| {
            let class = classes.range(..=key).next_back().map(|(_, class)| *class);
            class.filter(|it| it.holds(key))
        };
        let first_of = |it: &Arc<Headers>| header_in(it, *it.within.ranges().first()?);
        let mut headers = BTreeSet::from_iter(moved().filter_map(first_of));
        let witnesses = self.witnesses.iter().rev().map(|it| it.header);
        headers.extend(witnesses.filter(|it| whole.holds(Key::of(it))).take(most));
        let strays = Vec::from_iter(self.strays.extract_if(.., |it, _| whole.holds(Key::of(it))));
        headers.extend(strays.into_iter().map(|it| it.0).take(most));
        let in_order = [&rerouted, &expected, &whole].into_iter().flat_map(Scope::ranges);
        let followed = suspended.ranges().iter().flat_map(|it| classes.range(it.first..=it.last));
        let mut chosen = BTreeSet::from_iter(followed.map(|it| *it.1));
        for class in in_order.flat_map(|it| classes.range(it.first..=it.last)).map(|it| *it.1) {
            if chosen.len() >= most {
                break;
            }
            chosen.insert(class);
        }
        let chosen = Scope::from_iter(chosen);
        for set in moved().chain(self.old.iter().map(|it| &it.1)) {
            let own = intersection(&set.within, &chosen);
            let own = own.ranges().iter().flat_map(|it| classes.range(it.first..=it.last));
            headers.extend(own.filter_map(|(_, class)| header_in(set, *class)));
        }
        let decided = headers.iter().filter_map(|it| class_of(Key::of(it)));
        self.decided.extend(decided.map(|class| (class.first, class)));
        for range in intersection(&suspended, &chosen).ranges() {
            self.decided.extend(classes.range(range.first..=range.last));
        }
        // What was rerouted is accepted again only if a replay says so.
        let decided = self.decided.values().copied().collect();
        self.undecided = difference(&whole, &decided);
        let doubted = union([&rerouted, &decided]);
        for it in self.current.iter_mut().chain(&mut self.provisional) {
            it.headers.within = difference(&it.headers.within, &doubted);
        }
        for Suspended { header, headers: own, .. } in &mut self.old_suspended {
            own.within = intersection(&own.within, &decided);
            let ranges = own.within.ranges().iter();
            for (first, class) in ranges.flat_map(|it| classes.range(it.first..=it.last)) {
                let dst = if class.holds(Key::of(header)) { header.dst } else { first.dst };
                headers.insert(Header { dst, ..*header });
            }
        }
        self.replay(source, headers).await
    }

    /// Takes over what else the last sweep knew of the acceptances in a scope.
    pub fn recall(&mut self, debts: &Debts, scope: &Scope) {
        self.provisional =
            tidy(debts.provisional.iter().map(|it| it.cut(|own| intersection(own, scope))));
        self.old_provisional = self.provisional.clone();
        self.strays =
            debts.strays.iter().filter(|it| scope.holds(Key::of(&it.0))).cloned().collect();
        self.old_strays = self.strays.clone();
        let due = debts.owed.iter().filter(|it| it.retired_by.is_empty());
        self.old_owed = due.flat_map(|it| &it.parts).map(Part::range).collect();
    }

    /// Ends what is provisional in the classes that no replay has followed, if they are `claimed` again.
    /// So it does where the expected change was `retracted`.
    pub fn end_provisional(&mut self, claimed: &Scope, retracted: &Scope) {
        let back = union([&intersection(claimed, &self.undecided), retracted]);
        for Accepted { cause, headers, .. } in &mut self.provisional {
            let ended = intersection(&headers.within, &back);
            headers.within = difference(&headers.within, &ended);
            for it in self.current.iter_mut().filter(|it| it.cause == *cause) {
                it.headers.within = difference(&it.headers.within, &ended);
            }
        }
    }

    /// Ends what was accepted for as long as some links are shut, if that is over.
    pub fn end_shuts(&mut self, is_live: impl Fn(&(Name, Name)) -> bool) {
        let lasts = |shut: &Shut| !shut.is_over(&is_live);
        self.current.retain(|it| lasts(&it.shut));
        self.provisional.retain(|it| lasts(&it.shut));
        self.suspended.retain(|it| lasts(&it.shut));
    }

    /// Returns what is excused for this sweep only.
    pub async fn review_lapses(
        &mut self,
        sweep: &Sweep,
        source: &mut Source<'_, impl Supplier>,
    ) -> Result<Vec<Accepted>, Unsupplied> {
        let back = lapses::review(sweep, source, &mut self.lapsed, &self.suspended).await?;
        self.current = tidy(self.current.drain(..).chain(back.accepted));
        self.is_unsure |= back.is_cut_short;
        Ok(back.excused)
    }

    /// Cuts a scope wherever a rule, an `expect` or an acceptance begins or ends. Also says how many
    /// of those classes a sweep can afford.
    async fn classes(
        &self,
        source: &mut Source<'_, impl Supplier>,
        scope: &Scope,
    ) -> Result<(BTreeMap<Key, KeyRange>, usize), Unsupplied> {
        let network = source.open(scope.clone(), self.from).await?.network;
        let mut cuts = BTreeSet::new();
        let mut cut = |range: &KeyRange| {
            let ends = [Some(range.first), range.last.next()].into_iter().flatten();
            cuts.extend(ends.filter(|&it| scope.holds(it)));
        };
        let mut note = |op: &Op| match op {
            Op::SetFilter(it) => {
                destinations(&it.matching, &network).ranges().iter().for_each(&mut cut)
            }
            Op::SetLocal(it) => cut(&KeyRange::of(it.vrf, it.dst)),
            _ => op.route().into_iter().for_each(|(vrf, dst)| cut(&KeyRange::of(vrf, dst))),
        };
        source.rules(|_, op| note(op)).await?;
        self.window.steps().for_each(|it| it.step.ops().for_each(|(_, op)| note(op)));
        let sets = self.expectations.iter().flat_map(|it| &it.moved);
        let sets = sets.chain(self.old.iter().map(|it| &it.1));
        let sets = sets.map(Arc::as_ref).chain(self.old_suspended.iter().map(|it| &it.headers));
        sets.flat_map(|it| it.within.ranges()).for_each(cut);
        let classes = KeyRange::cut_at(cuts).into_iter().flat_map(|it| scope.within(it));
        Ok((classes.map(|it| (it.first, it)).collect(), most_headers(&network)))
    }

    /// Replays those of an audit's witnesses that may have been expected. Says whether it accepted any.
    pub async fn explain(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        mut headers: BTreeSet<Header>,
    ) -> Result<bool, Unsupplied> {
        let may_be_meant = |header: &Header| {
            self.expectations.iter().any(|it| it.may_move(header))
                || self.old.iter().any(|it| it.1.hold(header))
        };
        headers.retain(|it| !self.replayed.contains(it) && may_be_meant(it));
        // Where no step has come and no class was replayed, all is accepted that was.
        if headers.is_empty() || self.window.steps().next().is_none() && self.decided.is_empty() {
            return Ok(false);
        }
        let before = self.current.clone();
        self.replay(source, headers).await?;
        Ok(self.current != before)
    }

    async fn replay(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        headers: BTreeSet<Header>,
    ) -> Result<(), Unsupplied> {
        let sound_at = self.last_seen_sound(source, &headers).await?;
        let trails =
            self.follow(&mut self.load(source, &headers).await?, &headers, &sound_at).await;
        self.replayed.extend(headers);

        let (rulings, mut candidates): (Vec<_>, Vec<_>) = self.conclude(trails).into_iter().unzip();
        self.is_unsure |=
            !older::exclude(source, (self.window, self.from), &mut candidates).await?;
        for (ruling, Candidate { header, parts, .. }) in rulings.into_iter().zip(candidates) {
            let mut parts = parts.into_iter();
            match ruling {
                Ruling::Accept(cause, is_provisional, shut) => {
                    let all = parts.map(|headers| Accepted {
                        cause: cause.clone(),
                        headers,
                        shut: shut.clone(),
                    });
                    self.provisional.extend(all.clone().filter(|_| is_provisional));
                    self.current.extend(all);
                }
                Ruling::Lapse(Overlap { cause, kind, intent, .. }, since) => {
                    let (cause, edits) =
                        (cause.expect("only a known one lapses"), self.window.edits_after(since));
                    for headers in parts {
                        let own = self.current.iter_mut().filter(|it| {
                            (&it.cause, it.headers.matching) == (&cause, headers.matching)
                        });
                        own.for_each(|it| {
                            it.headers.within = difference(&it.headers.within, &headers.within)
                        });
                        let (cause, intent, edits) = (cause.clone(), intent.clone(), edits.clone());
                        self.lapsed.push(Lapsed { cause, kind, intent, headers, since, edits });
                    }
                }
                Ruling::Suspend(overlap, shut) => {
                    let own = parts.find(|it| it.hold(&header));
                    self.suspended.extend(own.map(|headers| Suspended {
                        overlap,
                        header,
                        headers,
                        shut,
                    }));
                }
            }
        }
        self.take_out_what_was_refused();
        Ok(())
    }

    /// The tables of these headers, as they were before the steps.
    async fn load(
        &self,
        source: &mut Source<'_, impl Supplier>,
        headers: &BTreeSet<Header>,
    ) -> Result<Replay, Unsupplied> {
        let scope = Scope::from_iter(headers.iter().map(host_of));
        let setup = source.open(scope.clone(), self.from).await?;
        let mut engine = Engine::new(setup.network.clone(), scope);
        let mut oracle = Oracle::new(setup.network.clone());
        let mut classes = Classes::default();
        let intents = Step { intents: Some(setup.intents.clone()), ..Step::default() };
        oracle.apply(&intents);
        classes.apply(&intents);
        let mut mirror = |switch, op: &Op| {
            oracle.load(switch, from_ref(op));
            classes.load(switch, op);
        };
        source
            .rules(|switch, op| {
                engine.load(switch, from_ref(op));
                mirror(switch, op);
            })
            .await?;
        source.finish_load(&mut engine, (self.from, &setup), self.window, mirror).await?;
        Ok(Replay { engine, oracle, classes, sights: Default::default() })
    }

    /// For each header, the last of a few positions at which it had no fault. Nothing is then meant or
    /// suspended for it, so its trail can begin there. They lie ever further apart towards the past, so
    /// a backlog costs about as much as the age of the faults that stand, however long it is.
    async fn last_seen_sound(
        &self,
        source: &mut Source<'_, impl Supplier>,
        headers: &BTreeSet<Header>,
    ) -> Result<BTreeMap<Header, Position>, Unsupplied> {
        let mut sound_at = BTreeMap::new();
        if self.expectations.len() <= FEW_EXPECTATIONS {
            return Ok(sound_at);
        }
        let from_the_end = self.expectations.iter().rev().enumerate();
        let chosen = from_the_end.filter(|(age, _)| age.is_power_of_two());
        let checkpoints = BTreeSet::from_iter(chosen.map(|(_, it)| it.position));
        let Replay { mut engine, .. } = self.load(source, headers).await?;
        for placed in self.window.steps() {
            yield_now().await;
            stand_in::apply(&mut engine, &placed.step);
            if checkpoints.contains(&placed.position) {
                let is_sound = |it: &&Header| {
                    stand_in::faults_if_wanted(&mut engine, it).is_some_and(|all| all.is_empty())
                };
                sound_at.extend(headers.iter().filter(is_sound).map(|&it| (it, placed.position)));
            }
        }
        Ok(sound_at)
    }

    fn class_of(&self, header: &Header) -> Option<KeyRange> {
        let class = self.decided.range(..=Key::of(header)).next_back().map(|it| *it.1);
        class.filter(|it| it.holds(Key::of(header)))
    }

    /// Lets each trail speak for its class, and the first of each `expect` for the undecided too.
    fn conclude(&mut self, trails: Vec<Trail>) -> Vec<(Ruling, Candidate)> {
        let waiting =
            trails.iter().flat_map(|it| it.suspended.iter().map(|own| (it.header, own.0.kind)));
        let waiting = waiting.chain(self.suspended.iter().map(|it| (it.header, it.overlap.kind)));
        let waiting =
            BTreeSet::from_iter(waiting.map(|(header, kind)| (self.class_of(&header), kind)));
        let overlapped = BTreeSet::from_iter(trails.iter().flat_map(Trail::overlapped).cloned());
        let (mut rulings, mut generalised, mut spoiled) = (Vec::new(), BTreeSet::new(), Vec::new());
        for Trail { header, meant, suspended, strays, seen, harmed, .. } in trails {
            if !(strays.is_empty() || meant.is_empty() && suspended.is_empty()) {
                self.strays.insert(header, strays);
            }
            let class = self.class_of(&header);
            let seen = seen.filter(|it| it.network.has_vrf(header.vrf));
            let Some(Sight { faults, listed, network, .. }) = seen.as_deref() else {
                // It is too complex to follow, or its VRF is removed, so it keeps what it had.
                self.current.extend(meant.into_iter().map(|(cause, Meant { all, shut, .. })| {
                    let within = class.unwrap_or(host_of(&header)).into();
                    Accepted { cause, headers: all.to(within), shut }
                }));
                continue;
            };
            for (cause, matching) in harmed {
                // The classes of a destination differ only by filters, and each has its own header.
                let is_for_it =
                    matching.dst == Some(Prefix::host(header.family, header.dst).into());
                let within = match fields_of(&matching) == Match::ANY || is_for_it {
                    true => class.unwrap_or(host_of(&header)).into(),
                    false => destinations(&matching, network),
                };
                if has(faults, &cause) && !meant.contains_key(&cause) {
                    let may_resume = suspended.iter().any(|it| it.0.cause.as_ref() == Some(&cause));
                    let refusal =
                        Refusal { cause, headers: Headers::new(matching, within), witness: header };
                    spoiled.extend((!may_resume).then(|| refusal.clone()));
                    self.refused.push(refusal);
                }
            }
            let lasts = |it: &Fault| {
                !lacks_a_route(it) || has(listed, &it.cause) || self.wanted.holds(Key::of(&header))
            };
            let candidate = |Meant { all, onsets, .. }: &Meant, within| {
                let parts = vec![all.to(within)];
                Candidate { header, onsets: onsets.clone(), parts }
            };
            let suspend = |overlap, meant: &Meant| {
                Some((
                    Ruling::Suspend(overlap, meant.shut.clone()),
                    candidate(meant, class?.into()),
                ))
            };
            let mut for_the_undecided = |overlap: &Overlap, meant: &Meant, reach: &Scope| {
                let cause = overlap.cause.clone()?;
                generalised
                    .insert((cause.clone(), Arc::as_ptr(&meant.all) as usize))
                    .then_some(())?;
                let alike = intersection(&intersection(&meant.all.within, reach), &self.undecided);
                let since = meant.expected_at.unwrap_or(self.from);
                // The ways of a route that went in this sweep are only that route's.
                let mut shut = meant.shut.clone();
                shut.ways.retain(|_| meant.onsets.is_empty());
                let ruling = match overlapped.contains(&cause) {
                    true => Ruling::Lapse(overlap.clone(), since),
                    false => Ruling::Accept(cause, meant.is_provisional, shut),
                };
                (!alike.ranges().is_empty()).then(|| (ruling, candidate(meant, alike)))
            };
            for (overlap, meant) in &suspended {
                if overlap.kind == Kind::Loop
                    || faults.iter().any(|it| overlap.is_about(it) && lasts(it))
                {
                    rulings.extend(suspend(overlap.clone(), meant));
                    rulings.extend(for_the_undecided(overlap, meant, &Scope::everything()));
                }
            }
            for fault in faults.iter().filter(|it| lasts(it)) {
                let Some(meant) = meant.get(&fault.cause) else { continue };
                let reach = reach_of(&header, &fault.witness);
                rulings.extend(for_the_undecided(&Overlap::over(fault), meant, &reach));
                // A class is accepted again only when the last of its headers is.
                if meant.was_suspended && waiting.contains(&(class, fault.witness.kind)) {
                    rulings.extend(suspend(Overlap::over(fault), meant));
                    continue;
                }
                let within = class.unwrap_or_else(|| listed_range(&header, fault)).into();
                let ruling =
                    Ruling::Accept(fault.cause.clone(), meant.is_provisional, meant.shut.clone());
                rulings.push((ruling, candidate(meant, within)));
            }
        }
        for Refusal { cause, headers, .. } in &spoiled {
            let own = self.lapsed.iter_mut().filter(|it| it.cause == *cause);
            own.for_each(|it| it.headers.within = difference(&it.headers.within, &headers.within));
        }
        // A suspension would come to cover a header for which its cause was never meant.
        rulings.retain(|(ruling, Candidate { header, parts, .. })| {
            let Ruling::Suspend(Overlap { cause: Some(cause), .. }, _) = ruling else {
                return true;
            };
            !spoiled.iter().any(|it| {
                it.headers.within.holds(Key::of(header))
                    && parts.iter().any(|own| it.bears_on(cause, own))
            })
        });
        rulings
    }

    fn take_out_what_was_refused(&mut self) {
        self.current = tidy(self.current.drain(..));
        let bears_on_one =
            |it: &&Refusal| self.current.iter().any(|own| it.bears_on(&own.cause, &own.headers));
        for Refusal { cause, headers, .. } in
            Vec::from_iter(self.refused.iter().filter(bears_on_one))
        {
            let own = Vec::from_iter(self.current.extract_if(.., |it| it.cause == *cause));
            // Each filter may multiply the parts, so past a limit its destinations go as a whole.
            let matching = if own.len() > MOST_PARTS { Match::ANY } else { headers.matching };
            let hole = Headers::new(matching, headers.within.clone());
            for it in own {
                let left = it.headers.clone().without(&hole);
                self.current.extend(left.into_iter().map(|headers| it.to(headers)));
            }
        }
        self.current = tidy(self.current.drain(..));
    }

    async fn follow(
        &self,
        replay: &mut Replay,
        headers: &BTreeSet<Header>,
        sound_at: &BTreeMap<Header, Position>,
    ) -> Vec<Trail> {
        let start = |&header: &Header| {
            if sound_at.contains_key(&header) {
                return Trail::new(header);
            }
            let own = self.old.iter().filter(|it| it.1.hold(&header));
            let meant = own.map(|(cause, all, shut)| {
                let mut alike = self.old_provisional.iter().filter(|it| it.cause == *cause);
                let is_provisional = alike.any(|it| it.headers.hold(&header));
                (cause.clone(), Meant { is_provisional, ..Meant::new(all.clone(), shut.clone()) })
            });
            let meant = meant.collect();
            // It takes those of one header only, its own if it has any, or each sweep would multiply them.
            let around = self.old_suspended.iter().filter(|it| it.headers.hold(&header));
            let nearest = around
                .clone()
                .map(|it| it.header)
                .max_by_key(|it| Header { dst: header.dst, ..*it } == header);
            let own = around.filter(|it| Some(it.header) == nearest);
            let suspended = own
                .map(|it| {
                    (it.overlap.clone(), Meant::new(it.headers.clone().into(), it.shut.clone()))
                })
                .collect();
            // A step may have cut its class in two.
            let (first, last) = (Header::to(header.vrf, header.family, 0), header);
            let mut alike = self.old_strays.range(first..=last).rev().take(LEAST_CLASSES);
            let alike = alike.find(|it| replay.classes.of(it.0) == replay.classes.of(&header));
            let strays = alike.map(|it| it.1.clone()).unwrap_or_default();
            let is_owed = self.old_owed.holds(Key::of(&header));
            let mut trail = Trail { meant, suspended, strays, is_owed, ..Trail::new(header) };
            if trail.is_followed() {
                trail.catch_up(replay.look(&header));
            }
            trail
        };
        let mut trails = Vec::from_iter(headers.iter().map(start));
        let begins_after = Vec::from_iter(headers.iter().map(|it| sound_at.get(it).copied()));
        let mut spare_looks = SWITCHES_FOR_STEPS / replay.engine.network().switch_slots().max(1);
        let (mut expectations, mut witnesses) = (&self.expectations[..], self.witnesses);
        for placed in self.window.steps() {
            yield_now().await;
            let (position, step) = (placed.position, &*placed.step);
            let own = take_through(&mut expectations, position, |it| it.position);
            let shown = take_through(&mut witnesses, position, |it| it.position);
            let is_shown = |trail: &Trail| shown.iter().any(|it| it.header == trail.header);
            let mut looked_at = Vec::new();
            let has_begun = |&index: &usize| begins_after[index] < Some(position);
            for index in touched_by(step, &trails).into_iter().filter(has_begun) {
                let trail = &mut trails[index];
                if is_shown(trail) || own.iter().any(|it| it.may_move(&trail.header)) {
                    // What skipped steps did isn't this one's doing.
                    trail.catch_up(replay.look(&trail.header));
                } else if !trail.is_followed() || spare_looks == 0 {
                    continue;
                }
                spare_looks = spare_looks.saturating_sub(1);
                looked_at.push(index);
            }
            let has_a_witness = looked_at.iter().any(|&it| is_shown(&trails[it]));
            let filters = if has_a_witness { replay.filters_altered_by(step) } else { Vec::new() };
            replay.apply(step);
            for index in looked_at {
                let trail = &mut trails[index];
                let old = trail.unmeant();
                trail.advance(replay.look(&trail.header), Some(position), own);
                if is_shown(trail) {
                    trail.note_harm(&old, &filters);
                }
            }
        }
        trails.retain(Trail::is_followed);
        // Steps may have been skipped, and a ruling needs the header's own witnesses.
        trails.iter_mut().for_each(|it| it.catch_up(replay.look_afresh(&it.header)));
        trails
    }
}

/// Takes the items for a position off a list that is in order of positions.
fn take_through<'a, T>(
    items: &mut &'a [T],
    position: Position,
    position_of: impl Fn(&T) -> Position,
) -> &'a [T] {
    let (taken, rest) = items.split_at(items.partition_point(|it| position_of(it) <= position));
    *items = rest;
    &taken[taken.partition_point(|it| position_of(it) < position)..]
}

/// The indices of the trails, which are in order, that a step may move.
fn touched_by(step: &Step, trails: &[Trail]) -> BTreeSet<usize> {
    let Footprint::Routes(routes) = step.footprint() else {
        return (0..trails.len()).collect();
    };
    let ranges = routes.into_iter().map(|(vrf, dst)| KeyRange::of(vrf, dst));
    let indices = ranges.flat_map(|range| {
        let first = trails.partition_point(|it| Key::of(&it.header) < range.first);
        first..trails.partition_point(|it| Key::of(&it.header) <= range.last)
    });
    indices.collect()
}

impl Expectation {
    /// A broad step may also have moved the destinations that rewrites send its way.
    pub fn extend_to(&mut self, rewritten: &Scope, network: &Network) {
        let matching = self.expect.matching;
        let within = intersection(&destinations(&matching, network), rewritten);
        if self.is_broad && !within.ranges().is_empty() {
            self.moved.push(Arc::new(Headers::new(matching, within)));
        }
    }

    pub fn may_move(&self, header: &Header) -> bool {
        self.moved.iter().any(|it| it.hold(header))
    }

    /// The headers that go with this one, if the entry is about its fault.
    pub fn around(&self, header: &Header, witness: &Violation) -> Option<Arc<Headers>> {
        let Expect { kind, intent, .. } = &self.expect;
        let is_about = *kind == witness.kind && (intent.is_none() || *intent == witness.intent);
        self.moved.iter().find(|it| is_about && it.hold(header)).cloned()
    }
}

/// The tables of a few headers. The engine names root causes, and the oracle single findings.
struct Replay {
    engine: Engine,
    oracle: Oracle,
    classes: Classes,
    /// Since the last step.
    sights: foldhash::HashMap<Class, Option<Arc<Sight>>>,
}

impl Replay {
    /// The matches of those that a step takes away or brings. Ask before applying it.
    fn filters_altered_by(&self, step: &Step) -> Vec<Match> {
        let filters = |step: &Step| {
            let own = step.ops().filter_map(|(switch, op)| match op {
                Op::SetFilter(filter) => Some((switch, filter.clone())),
                _ => None,
            });
            foldhash::HashSet::from_iter(own)
        };
        let changes = Step { changes: step.changes.clone(), ..Step::default() };
        let is_known = |(switch, _): (SwitchId, _)| self.engine.network().has_switch(switch);
        let undo = changes.ops().all(is_known).then(|| self.engine.inverse(&changes));
        let (old, new) = (filters(&undo.unwrap_or_default()), filters(step));
        let altered = BTreeSet::from_iter(old.symmetric_difference(&new).map(|it| it.1.matching));
        altered.into_iter().collect()
    }

    fn apply(&mut self, step: &Step) {
        stand_in::apply(&mut self.engine, step);
        let (scope, mirrored) = (self.engine.scope(), self.engine.mirrored());
        let is_held = |op: &Op| {
            op.route().is_none_or(|(vrf, dst)| {
                scope.touches(vrf, dst) || mirrored.touches(Target { vrf: Some(vrf), dst })
            })
        };
        let mut own = step.clone();
        own.changes.iter_mut().for_each(|change| change.ops.retain(is_held));
        self.oracle.apply(&own);
        self.classes.apply(&own);
        self.sights.clear();
    }

    /// The witnesses may be for another header of its class. Every route that came and went in a
    /// backlog has a header, but few of those routes stand at once.
    fn look(&mut self, header: &Header) -> Option<Arc<Sight>> {
        let class = self.classes.of(header);
        if let Some(sight) = self.sights.get(&class) {
            return sight.clone();
        }
        let sight = self.look_afresh(header);
        self.sights.insert(class, sight.clone());
        sight
    }

    /// `None` if that is too complex.
    fn look_afresh(&mut self, header: &Header) -> Option<Arc<Sight>> {
        let listed = self.engine.faults_of(header)?;
        let faults = Fault::merge(stand_in::faults_if_wanted(&mut self.engine, header)?);
        let switches: Vec<SwitchId> = self.oracle.network().switches().map(|it| it.0).collect();
        let mut findings = match faults.is_empty() {
            true => Vec::new(),
            false => self.oracle.findings_from(header, &switches)?,
        };
        findings.sort_unstable();
        let is_delivered =
            self.oracle.ends_from(header, &switches).iter().any(|it| it.1 == End::Delivered);
        let network = self.oracle.network().clone();
        let has_several = faults.iter().filter(|it| it.witness.kind == Kind::BlackHole).count() > 1;
        let senders = has_several
            .then(|| self.engine.senders_by_cause(header, MOST_CAUSES).unwrap_or_default());
        let dead = faults
            .iter()
            .any(lacks_a_live_port)
            .then(|| self.oracle.dead_ports_from(header, &switches));
        let dead =
            dead.into_iter().flatten().map(|(id, port)| (network.switch_name(id).clone(), port));
        let dead = dead.collect();
        let intents = faults.iter().filter_map(|it| it.witness.intent.clone());
        let alike =
            intents.filter(|it| self.engine.break_alike(it, &host_of(header).into())).collect();
        Some(Arc::new(Sight {
            faults,
            listed,
            findings,
            senders,
            dead,
            is_delivered,
            alike,
            network,
        }))
    }
}

/// A header of a set with the first destination of a range, unless its mask has gaps there.
pub(super) fn header_in(set: &Headers, range: KeyRange) -> Option<Header> {
    let ((vrf, first), mut parts) = (prefixes(range).next()?, vec![set.matching]);
    for _ in 0..MOST_TRIES {
        let part @ Match { src, proto, sport, dport, dscp, .. } = parts.pop()?;
        let header = Header {
            src: src.map_or(0, |it| it.bits),
            proto: proto.first as u8,
            sport: sport.first,
            dport: dport.first,
            dscp: dscp.first as u8,
            ..Header::to(vrf, first.family(), first.bits())
        };
        match set.except.iter().find(|it| it.holds(&header)) {
            Some(hole) if part.holds(&header) => parts.extend(other_fields(part, hole)),
            _ => return set.hold(&header).then_some(header),
        }
    }
    None
}

/// The first and the last header of a match, each as like another as it can be.
pub(super) fn corners(matching: &Match, like: &Header) -> impl Iterator<Item = Header> {
    let nearest =
        |own: Option<Masked>, address| own.map_or(address, |it| it.bits | address & !it.mask);
    let corner = |end: fn(Interval) -> u16| {
        let ends = zip(matching.intervals(), Match::ANY.intervals());
        let mut ends = ends.map(|(own, any)| (own != any).then(|| end(own)));
        let mut next = |otherwise: u16| ends.next().flatten().unwrap_or(otherwise);
        Header {
            dst: nearest(matching.dst, like.dst),
            src: nearest(matching.src, like.src),
            proto: next(like.proto.into()) as u8,
            sport: next(like.sport),
            dport: next(like.dport),
            dscp: next(like.dscp.into()) as u8,
            ..*like
        }
    };
    [corner(|it| it.first), corner(|it| it.last)].into_iter().filter(|it| matching.holds(it))
}

/// The destinations that the engine says fare like the header's.
fn listed_range(header: &Header, fault: &Fault) -> KeyRange {
    let plain = fault.witness.addresses.first().and_then(|it| it.parse::<Prefix>().ok());
    plain.map_or(host_of(header), |prefix| KeyRange::of(header.vrf, prefix))
}
