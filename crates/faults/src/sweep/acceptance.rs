//! Works out which faults were expected.
//!
//! For one header that is exact: replay the steps, and follow its root causes.
//!
//! - A cause that begins with a step which expected it is *meant*, until it ends.
//! - So is one that takes over from causes which were all meant, with no new finding.
//! - A new finding that no new cause explains, and that wasn't expected, leaves none meant.
//!
//! Destinations that every rule treats alike form a class, and one header speaks for its class.
//! Filters may tell its headers apart, so a verdict's witness is followed too, and its word wins.
//! There may be too many classes to replay. Then a cause that is meant for one header is accepted
//! for all that the same `expect` covers and the same step moved, less the classes that said no.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;
use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_model::{
    End, Expect, Fault, Footprint, Header, Key, KeyRange, Kind, Match, Name, Network, Op, Position,
    Prefix, Row, Scope, Step, SwitchId, Target, Violation,
};
use hopcheck_oracle::{Finding, Oracle};

use super::Witnessed;
use super::audits::lacks_a_route;
use super::debts::{Accepted, Headers, tidy};
use super::ranges::{destinations, difference, host_of, intersection, prefixes, union};
use super::stand_in;
use super::supply::{Source, Supplier, Unsupplied, Window};

/// A look at one header takes time in proportion to the switches. A sweep replays as many classes,
/// and looks at as many steps that it could skip, as come to these numbers of switches.
const SWITCHES_FOR_CLASSES: usize = 20_000;
const SWITCHES_FOR_STEPS: usize = 200_000;
const LEAST_CLASSES: usize = 16;
/// A cause is accepted for about this many sets of other fields at most.
const MOST_PARTS: usize = 256;

/// An entry of a step's own `expect`, cut down to what the step moved.
pub(super) struct Expectation {
    pub position: Position,
    pub expect: Expect,
    pub moved: Vec<Arc<Headers>>,
    /// The step may act beyond the prefixes of its routes.
    pub is_broad: bool,
}

/// The acceptances of one shard, as a sweep brings them up to date.
pub(super) struct Acceptances<'a> {
    window: &'a Window,
    from: Position,
    /// As they were at `from`.
    old: Vec<(String, Arc<Headers>)>,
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
    /// What an unsafe step sent into a cause without expecting that. No other header speaks for these.
    refused: Vec<Accepted>,
    pub current: Vec<Accepted>,
}

/// One header on its way through the steps.
struct Trail {
    header: Header,
    /// The causes that are meant, each with all the headers for which it may be so too.
    meant: BTreeMap<String, Arc<Headers>>,
    seen: Option<Sight>,
    /// The causes that it came to have as a verdict's witness, each with the headers that did so too.
    harmed: Vec<(String, Match)>,
}

/// What stands for a header at one position.
struct Sight {
    /// As if it were wanted.
    faults: Vec<Fault>,
    /// Those that an audit lists.
    listed: Vec<Fault>,
    findings: Vec<Finding>,
    is_delivered: bool,
}

impl<'a> Acceptances<'a> {
    pub fn new(
        (window, from): (&'a Window, Position),
        accepted: Vec<Accepted>,
        expectations: Vec<Expectation>,
        witnesses: &'a [Witnessed],
        wanted: Scope,
    ) -> Self {
        let old = accepted.iter().map(|it| (it.cause.clone(), Arc::new(it.headers.clone())));
        let (decided, undecided, replayed, refused) = Default::default();
        let old = old.collect();
        Self {
            window,
            from,
            old,
            expectations,
            witnesses,
            wanted,
            decided,
            undecided,
            replayed,
            refused,
            current: accepted,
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
        let accepted = union(self.old.iter().map(|(_, it)| &it.within));
        let moved = || self.expectations.iter().flat_map(|it| &it.moved);
        let expected = union(moved().map(|it| &it.within));
        let suspended = intersection(&accepted, rerouted);
        let whole = union([&intersection(&accepted, touched), &expected]);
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
        let in_order = [&suspended, &expected, &whole].into_iter().flat_map(Scope::ranges);
        let mut chosen = BTreeSet::new();
        for class in in_order.flat_map(|it| classes.range(it.first..=it.last)).map(|it| *it.1) {
            if chosen.len() == most {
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
        // What was rerouted is accepted again only if a replay says so.
        let decided = self.decided.values().copied().collect();
        self.undecided = difference(&whole, &decided);
        let doubted = union([&suspended, &decided]);
        for it in &mut self.current {
            it.headers.within = difference(&it.headers.within, &doubted);
        }
        self.replay(source, headers).await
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
        sets.flat_map(|it| it.within.ranges()).for_each(cut);
        let classes = KeyRange::cut_at(cuts).into_iter().flat_map(|it| scope.within(it));
        let most = LEAST_CLASSES.max(SWITCHES_FOR_CLASSES / network.switch_slots().max(1));
        Ok((classes.map(|it| (it.first, it)).collect(), most))
    }

    /// Replays those of an audit's witnesses that may have been expected. Says whether it accepted any.
    pub async fn explain(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        mut headers: BTreeSet<Header>,
    ) -> Result<bool, Unsupplied> {
        let may_be_meant = |header: &Header| {
            self.expectations.iter().any(|it| it.may_move(header))
                || self.old.iter().any(|(_, it)| it.hold(header))
        };
        headers.retain(|it| !self.replayed.contains(it) && may_be_meant(it));
        // Where no step has come, nothing has been expected.
        if headers.is_empty() || self.window.steps().next().is_none() {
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
        let scope = Scope::from_iter(headers.iter().map(host_of));
        let setup = source.open(scope.clone(), self.from).await?;
        let mut engine = Engine::new(setup.network.clone(), scope);
        let mut oracle = Oracle::new(setup.network.clone());
        oracle.apply(&Step { intents: Some(setup.intents.clone()), ..Step::default() });
        source
            .rules(|switch, op| {
                engine.load(switch, from_ref(op));
                oracle.load(switch, from_ref(op));
            })
            .await?;
        let mirror = |switch, op: &Op| oracle.load(switch, from_ref(op));
        source.finish_load(&mut engine, (self.from, &setup), self.window, mirror).await?;
        let mut replay = Replay { engine, oracle };
        let trails = self.follow(&mut replay, &headers);
        self.replayed.extend(headers);

        let mut generalised = BTreeSet::new();
        for Trail { header, meant, seen, harmed } in trails {
            let class = self.decided.range(..=Key::of(&header)).next_back().map(|it| *it.1);
            let class = class.filter(|it| it.holds(Key::of(&header)));
            let Some(Sight { faults, listed, .. }) = seen else {
                // It is too complex to follow, so it keeps what it had.
                self.current.extend(meant.into_iter().map(|(cause, all)| {
                    let within = class.unwrap_or(host_of(&header)).into();
                    Accepted { cause, headers: Headers { matching: all.matching, within } }
                }));
                continue;
            };
            for (cause, matching) in harmed {
                // The classes of a destination differ only by filters, and each has its own header.
                let within = match (Match { vrf: None, dst: None, ..matching }) == Match::ANY {
                    true => class.unwrap_or(host_of(&header)).into(),
                    false => destinations(&matching, &setup.network),
                };
                if has(&faults, &cause) && !meant.contains_key(&cause) {
                    self.refused.push(Accepted { cause, headers: Headers { matching, within } });
                }
            }
            let lasts = |it: &Fault| {
                !lacks_a_route(it) || has(&listed, &it.cause) || self.wanted.holds(Key::of(&header))
            };
            let faults = faults.into_iter().filter(lasts);
            for (fault, all) in faults.filter_map(|it| meant.get(&it.cause).map(|all| (it, all))) {
                let mut within =
                    Scope::from(class.unwrap_or_else(|| listed_range(&header, &fault)));
                if generalised.insert((fault.cause.clone(), Arc::as_ptr(all) as usize)) {
                    let alike = intersection(&all.within, &reach_of(&header, &fault.witness));
                    within = union([&within, &intersection(&alike, &self.undecided)]);
                }
                let headers = Headers { matching: all.matching, within };
                self.current.push(Accepted { cause: fault.cause, headers });
            }
        }
        self.current = tidy(self.current.drain(..));
        for Accepted { cause, headers } in &self.refused {
            let own = Vec::from_iter(self.current.extract_if(.., |it| it.cause == *cause));
            // Each filter may multiply the parts, so past a limit its destinations go as a whole.
            let matching = if own.len() > MOST_PARTS { Match::ANY } else { headers.matching };
            let hole = Headers { matching, within: headers.within.clone() };
            let left = own.into_iter().flat_map(|it| it.headers.without(&hole));
            self.current.extend(left.map(|headers| Accepted { cause: cause.clone(), headers }));
        }
        self.current = tidy(self.current.drain(..));
        Ok(())
    }

    fn follow(&self, replay: &mut Replay, headers: &BTreeSet<Header>) -> Vec<Trail> {
        let start = |&header: &Header| {
            let own = self.old.iter().filter(|(_, it)| it.hold(&header));
            let meant = BTreeMap::from_iter(own.cloned());
            let seen = if meant.is_empty() { None } else { replay.look(&header) };
            let mut trail = Trail { header, meant, seen: None, harmed: Vec::new() };
            trail.advance(seen, &[]);
            trail
        };
        let mut trails = Vec::from_iter(headers.iter().map(start));
        let mut spare_looks = SWITCHES_FOR_STEPS / replay.engine.network().switch_slots().max(1);
        let (mut expectations, mut witnesses) = (&self.expectations[..], self.witnesses);
        for placed in self.window.steps() {
            let (position, step) = (placed.position, &*placed.step);
            let own = take_through(&mut expectations, position, |it| it.position);
            let shown = take_through(&mut witnesses, position, |it| it.position);
            let is_shown = |trail: &Trail| shown.iter().any(|it| it.header == trail.header);
            let mut looked_at = Vec::new();
            for index in touched_by(step, &trails) {
                let trail = &mut trails[index];
                let is_followed = !(trail.meant.is_empty() && trail.harmed.is_empty());
                if is_shown(trail) || own.iter().any(|it| it.may_move(&trail.header)) {
                    // What skipped steps did isn't this one's doing.
                    trail.advance(replay.look(&trail.header), &[]);
                } else if !is_followed || spare_looks == 0 {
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
                trail.advance(replay.look(&trail.header), own);
                if is_shown(trail) {
                    trail.note_harm(&old, &filters);
                }
            }
        }
        trails.retain(|it| !(it.meant.is_empty() && it.harmed.is_empty()));
        if spare_looks == 0 {
            trails.iter_mut().for_each(|it| it.advance(replay.look(&it.header), &[]));
        }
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
            self.moved.push(Arc::new(Headers { matching, within }));
        }
    }

    fn may_move(&self, header: &Header) -> bool {
        self.moved.iter().any(|it| it.hold(header))
    }

    /// The headers that go with this one, if the entry is about its fault.
    fn around(&self, header: &Header, witness: &Violation) -> Option<Arc<Headers>> {
        let Expect { kind, intent, .. } = &self.expect;
        let is_about = *kind == witness.kind && (intent.is_none() || *intent == witness.intent);
        self.moved.iter().find(|it| is_about && it.hold(header)).cloned()
    }
}

impl Trail {
    fn unmeant(&self) -> BTreeSet<String> {
        let causes = self.seen.iter().flat_map(|it| &it.faults).map(|it| it.cause.clone());
        causes.filter(|it| !self.meant.contains_key(it)).collect()
    }

    /// Its step has altered filters with these matches. If it is theirs, they tell who else is harmed.
    fn note_harm(&mut self, old: &BTreeSet<String>, filters: &[Match]) {
        let is_theirs = filters.iter().any(|it| it.holds(&self.header));
        let alike = if is_theirs { filters } else { &[Match::ANY] };
        for cause in &self.unmeant() - old {
            self.harmed.extend(alike.iter().map(|it| (cause.clone(), *it)));
        }
    }

    /// Takes in what stands after a step, or after several that expected nothing.
    fn advance(&mut self, after: Option<Sight>, expectations: &[Expectation]) {
        // A header that is too complex to follow keeps what it has.
        let Some(after) = after else { return };
        if let Some(before) = self.seen.take() {
            for faults in after.faults.chunk_by(|a, b| a.witness.topic() == b.witness.topic()) {
                self.advance_topic(faults, [&before, &after], expectations);
            }
        }
        self.meant.retain(|cause, _| has(&after.faults, cause));
        self.seen = Some(after);
    }

    /// A loop's cause names its switches, so one that grows or shrinks has a new cause, yet still stands.
    fn reshapes_an_unmeant_loop(&self, [before, after]: [&Sight; 2]) -> bool {
        let mut loops = before.faults.iter().filter(|it| it.witness.kind == Kind::Loop);
        let mut steps = before.findings.iter().filter(|it| it.row == Row::On);
        loops.any(|it| !self.meant.contains_key(&it.cause) && !has(&after.faults, &it.cause))
            && steps.any(|it| after.findings.binary_search(it).is_ok())
    }

    /// `faults` are all those of one topic that stand after the step.
    fn advance_topic(
        &mut self,
        faults: &[Fault],
        [before, after]: [&Sight; 2],
        expectations: &[Expectation],
    ) {
        let witness = &faults[0].witness;
        if witness.kind == Kind::Loop && self.reshapes_an_unmeant_loop([before, after]) {
            return;
        }
        let new = Vec::from_iter(faults.iter().filter(|it| !has(&before.faults, &it.cause)));
        // A blanket `expect` isn't about a fault that its step only gives another cause.
        let is_worse = after.new_findings(before, witness.topic()).next().is_some();
        let is_about_it = |it: &&Expectation| is_worse || !Expect::is_blanket(from_ref(&it.expect));
        let mut expectations = expectations.iter().filter(is_about_it);
        if let Some(all) = expectations.find_map(|it| it.around(&self.header, witness)) {
            self.meant.extend(new.iter().map(|it| (it.cause.clone(), all.clone())));
        } else if !after.has_news_for(before, witness.topic()) {
            let old = before.listed.iter().filter(|it| it.witness.topic() == witness.topic());
            let old: Option<Vec<_>> = old.map(|it| self.meant.get(&it.cause).cloned()).collect();
            let Some(all) = old.and_then(|mut it| it.pop()) else { return };
            let heirs = new.iter().filter(|it| has(&after.listed, &it.cause));
            self.meant.extend(heirs.map(|it| (it.cause.clone(), all.clone())));
        } else if new.is_empty() {
            self.meant.retain(|cause, _| !has(faults, cause));
        }
    }
}

fn has(faults: &[Fault], cause: &str) -> bool {
    faults.iter().any(|it| it.cause == cause)
}

impl Sight {
    /// Whether a verdict would call one of its findings new.
    fn has_news_for(&self, before: &Sight, topic: (Kind, Option<&Name>)) -> bool {
        let is_wanted = self.is_delivered || before.is_delivered;
        let counts =
            |it: &Finding| it.kind != Kind::BlackHole || it.row == Row::DeadEnd || is_wanted;
        self.new_findings(before, topic).any(counts)
    }

    /// Even if nothing delivers the header.
    fn new_findings(
        &self,
        before: &Sight,
        topic: (Kind, Option<&Name>),
    ) -> impl Iterator<Item = &Finding> {
        let own = self.findings.iter().filter(move |it| (it.kind, it.intent.as_ref()) == topic);
        own.filter(|it| before.findings.binary_search(it).is_err())
    }
}

/// The tables of a few headers. The engine names root causes, and the oracle single findings.
struct Replay {
    engine: Engine,
    oracle: Oracle,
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
        if !step.edits.is_empty() {
            stand_in::remove(&mut self.engine);
        }
        self.engine.apply(step);
        let (scope, mirrored) = (self.engine.scope(), self.engine.mirrored());
        let is_held = |op: &Op| {
            op.route().is_none_or(|(vrf, dst)| {
                scope.touches(vrf, dst) || mirrored.touches(Target { vrf: Some(vrf), dst })
            })
        };
        let mut own = step.clone();
        own.changes.iter_mut().for_each(|change| change.ops.retain(is_held));
        self.oracle.apply(&own);
    }

    /// `None` if that is too complex.
    fn look(&mut self, header: &Header) -> Option<Sight> {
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
        Some(Sight { faults, listed, findings, is_delivered })
    }
}

/// The least header of a set whose destination is in a range, unless its mask has gaps there.
fn header_in(set: &Headers, range: KeyRange) -> Option<Header> {
    let Match { src, proto, sport, dport, dscp, .. } = set.matching;
    let (vrf, first) = prefixes(range).next()?;
    let header = Header {
        src: src.map_or(0, |it| it.bits),
        proto: proto.first as u8,
        sport: sport.first,
        dport: dport.first,
        dscp: dscp.first as u8,
        ..Header::to(vrf, first.family(), first.bits())
    };
    set.hold(&header).then_some(header)
}

/// The destinations that the engine says fare like the header's.
fn listed_range(header: &Header, fault: &Fault) -> KeyRange {
    let plain = fault.witness.addresses.first().and_then(|it| it.parse::<Prefix>().ok());
    plain.map_or(host_of(header), |prefix| KeyRange::of(header.vrf, prefix))
}

/// The destinations that a cause can have: a null route's are its own.
fn reach_of(header: &Header, witness: &Violation) -> Scope {
    let path = witness.paths.last().filter(|it| it.end == End::Discard);
    let route = path.and_then(|it| it.hops.last()?.route());
    let own = route.filter(|it| it.holds(header.family, header.dst));
    own.map_or(Scope::everything(), |prefix| KeyRange::of(header.vrf, prefix).into())
}
