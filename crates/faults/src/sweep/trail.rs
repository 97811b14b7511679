//! Follows one header's root causes from step to step, and says which of them were expected.
//!
//! - A cause that begins with a step which expected it is *meant*, until it ends.
//! - So is one that takes over from causes which were all meant, with no new finding. If the header is
//!   delivered nowhere then, that is *provisional*: it ends when the header is delivered again.
//! - Those that a link's shut left, and their heirs, end when a sweep finds the link up.
//! - An unexpected finding that joins a meant cause *suspends* it, until no such finding is left.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;
use std::sync::Arc;

use hopcheck_model::{
    Expect, Fault, Header, Key, Kind, Match, Name, Network, Position, Prefix, Row, SwitchId,
};
use hopcheck_oracle::{Finding, Site};

use super::acceptance::Expectation;
use super::accepted::Overlap;
use super::audits::{lacks_a_live_port, last_switch};
use super::headers::{Headers, fields_of};
use super::ranges::host_of;
use super::shuts::{Ports, Shut};

/// Stands among an overlap's digests while headers break its intent unalike, if they didn't before. Some
/// that no trail follows then still have the mistake.
const UNALIKE: u64 = 0;

/// One header on its way through the steps.
pub(super) struct Trail {
    pub header: Header,
    /// By cause.
    pub meant: BTreeMap<String, Meant>,
    pub suspended: Vec<(Overlap, Meant)>,
    /// The digests of its entries' losses that nobody expected.
    pub strays: BTreeSet<u64>,
    /// Nothing delivers it, and nobody meant that. So all its losses count, listed or not.
    pub is_owed: bool,
    pub seen: Option<Arc<Sight>>,
    /// The causes that it came to have as a verdict's witness, each with the headers that did so too.
    pub harmed: Vec<(String, Match)>,
}

/// How a cause came to be meant.
#[derive(Clone)]
pub(super) struct Meant {
    /// All the headers for which it may be so too.
    pub all: Arc<Headers>,
    /// Its own since the last sweep, and those of the causes that it took over from.
    pub onsets: Vec<Onset>,
    /// The step that expected it, unless an earlier sweep read that.
    pub expected_at: Option<Position>,
    pub was_suspended: bool,
    pub is_provisional: bool,
    pub shut: Shut,
}

/// The step with which a header came to have a cause.
#[derive(Clone)]
pub(super) struct Onset {
    pub position: Position,
    pub cause: String,
    /// It had the cause before, but no audit would have listed that.
    pub was_latent: bool,
}

/// What stands for a header at one position.
pub(super) struct Sight {
    /// As if it were wanted.
    pub faults: Vec<Fault>,
    /// Those that an audit lists.
    pub listed: Vec<Fault>,
    pub findings: Vec<Finding>,
    /// If it has several black holes, the switches whose entries have a path to each.
    pub senders: Option<BTreeMap<String, BTreeSet<SwitchId>>>,
    /// The ports that its rules name where none is live.
    pub dead: Ports,
    pub is_delivered: bool,
    /// Its broken intents that no other header of its destination breaks in another way.
    pub alike: BTreeSet<Name>,
    pub network: Arc<Network>,
}

impl Meant {
    pub fn new(all: Arc<Headers>, shut: Shut) -> Self {
        Self {
            all,
            onsets: Vec::new(),
            expected_at: None,
            was_suspended: false,
            is_provisional: false,
            shut,
        }
    }

    /// The entry for a fault that a step has begun.
    fn passed_to(&self, fault: &Fault, step: Option<Position>) -> (String, Self) {
        let mut own = self.clone();
        own.onsets.extend(step.map(|position| Onset {
            position,
            cause: fault.cause.clone(),
            was_latent: false,
        }));
        (fault.cause.clone(), own)
    }
}

impl Trail {
    pub fn new(header: Header) -> Self {
        let (meant, suspended, strays, seen, harmed) = Default::default();
        Self { header, meant, suspended, strays, is_owed: false, seen, harmed }
    }

    /// Whether it has anything to say.
    pub fn is_followed(&self) -> bool {
        !(self.meant.is_empty() && self.suspended.is_empty() && self.harmed.is_empty())
    }

    /// The meant causes that an unexpected finding has joined, even if it has left again.
    pub fn overlapped(&self) -> impl Iterator<Item = &String> {
        let resumed = self.meant.iter().filter(|(_, it)| it.was_suspended).map(|(cause, _)| cause);
        resumed.chain(self.suspended.iter().filter_map(|(overlap, _)| overlap.cause.as_ref()))
    }

    pub fn unmeant(&self) -> BTreeSet<String> {
        let causes = self.seen.iter().flat_map(|it| &it.faults).map(|it| it.cause.clone());
        causes.filter(|it| !self.meant.contains_key(it)).collect()
    }

    /// Its step has altered filters with these matches. If it is theirs, they tell who else is harmed.
    pub fn note_harm(&mut self, old: &BTreeSet<String>, filters: &[Match]) {
        // They may meet it only once it is translated.
        let is_theirs = filters.iter().any(|it| fields_of(it).holds(&self.header));
        let alike = match filters.iter().any(|it| it.holds(&self.header)) {
            true => filters.to_vec(),
            false if is_theirs && self.is_rewritten() => {
                let dst = Some(Prefix::host(self.header.family, self.header.dst).into());
                filters.iter().map(|it| Match { dst, ..fields_of(it) }).collect()
            }
            false => vec![Match::ANY],
        };
        for cause in &self.unmeant() - old {
            self.harmed.extend(alike.iter().map(|it| (cause.clone(), *it)));
        }
    }

    fn is_rewritten(&self) -> bool {
        let faults = self.seen.iter().flat_map(|it| &it.faults);
        faults.flat_map(|it| it.witness.hops()).any(|it| !it.headers.is_empty())
    }

    /// Takes in what stands now, after steps that expected nothing of it.
    pub fn catch_up(&mut self, now: Option<Arc<Sight>>) {
        self.advance(now, None, &[]);
    }

    /// Takes in what stands after a step.
    pub fn advance(
        &mut self,
        after: Option<Arc<Sight>>,
        step: Option<Position>,
        expectations: &[Expectation],
    ) {
        // A header that is too complex to follow keeps what it has.
        let Some(after) = after else { return };
        let before = self.seen.take();
        if !after.network.has_vrf(self.header.vrf) {
            self.seen = Some(after);
            return;
        }
        self.meant.retain(|_, it| !(it.is_provisional && after.is_delivered));
        if let Some(before) = &before {
            if self.meant.is_empty() && self.suspended.is_empty() {
                let all = before.entry_losses().filter(|_| before.is_delivered);
                self.strays = before.digests(all.map(|it| it.1));
            }
            for faults in after.faults.chunk_by(|a, b| a.witness.topic() == b.witness.topic()) {
                self.advance_topic(faults, [before, &after], step, expectations);
            }
        }
        self.meant.retain(|cause, _| has(&after.faults, cause));
        self.resume(before.as_deref(), &after, step);
        before.as_ref().inspect(|it| self.follow_strays([it, &after], expectations));
        self.is_owed = match expectations.iter().find(|it| it.may_move(&self.header)) {
            _ if after.is_delivered => false,
            Some(own) => own.owed.holds(Key::of(&self.header)),
            None => self.is_owed || before.is_some_and(|it| it.is_delivered),
        };
        self.seen = Some(after);
    }

    /// Ends the suspensions whose unexpected findings are all gone.
    fn resume(&mut self, before: Option<&Sight>, after: &Sight, step: Option<Position>) {
        for (overlap, _) in &mut self.suspended {
            let mut standing = after.digests(after.findings_of(overlap.topic()));
            if !standing.is_empty()
                && overlap.intent.as_ref().is_some_and(|it| !after.alike.contains(it))
            {
                standing.insert(UNALIKE);
            }
            overlap.unexpected.retain(|it| standing.contains(it));
        }
        for (overlap, meant) in self.suspended.extract_if(.., |it| it.0.unexpected.is_empty()) {
            let meant = Meant { was_suspended: true, ..meant };
            for fault in after.faults.iter().filter(|it| overlap.is_about(it)) {
                let is_new = before.is_some_and(|it| !has(&it.faults, &fault.cause));
                let (cause, own) = meant.passed_to(fault, step.filter(|_| is_new));
                self.meant.entry(cause).or_insert(own);
            }
        }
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
        step: Option<Position>,
        expectations: &[Expectation],
    ) {
        let witness = &faults[0].witness;
        let topic @ (kind, intent) = witness.topic();
        let overlap =
            |cause, unexpected| Overlap { kind, intent: intent.cloned(), cause, unexpected };
        let new = Vec::from_iter(faults.iter().filter(|it| !has(&before.faults, &it.cause)));
        // A blanket `expect` isn't about a fault that its step only gives another cause.
        let is_worse = after.new_findings(before, topic).next().is_some();
        let is_about_it = |it: &&Expectation| is_worse || !Expect::is_blanket(from_ref(&it.expect));
        let is_unused = !(before.is_delivered
            || after.is_delivered
            || expectations.iter().any(|it| it.owed.holds(Key::of(&self.header))));
        let mut expectations = expectations.iter().filter(is_about_it);
        if let Some((all, shut)) =
            expectations.find_map(|it| Some((it.around(&self.header, witness)?, &it.shut)))
        {
            let meant = Meant { expected_at: step, ..Meant::new(all, Shut::default()) };
            if kind == Kind::Loop && self.reshapes_an_unmeant_loop([before, after]) {
                let steps = before.findings_of(topic).filter(|it| it.row == Row::On);
                self.suspended.extend(
                    is_worse.then(|| (overlap(None, before.digests(steps)), meant.clone())),
                );
            } else {
                for fault in new {
                    let (cause, mut own) = meant.passed_to(fault, step);
                    let ports = last_switch(fault).filter(|_| lacks_a_live_port(fault));
                    own.shut =
                        Shut::of(ports.and_then(|it| shut.get(it)).cloned().unwrap_or_default());
                    self.meant.insert(cause, own);
                }
            }
            // It has moved the header from a shut link to another dead port.
            for fault in faults.iter().filter(|it| has(&before.faults, &it.cause)) {
                let (own, ports) = (self.meant.get_mut(&fault.cause), after.dead_at(fault));
                if let Some(own) = own.filter(|it| !it.shut.is_empty())
                    && ports != before.dead_at(fault)
                {
                    own.shut = Shut::of(ports);
                }
            }
            for (overlap, _) in
                self.suspended.iter_mut().filter(|it| is_worse && it.0.topic() == topic)
            {
                overlap.unexpected.remove(&UNALIKE);
            }
            // An intent has one root cause, however it is broken. What the step adds is meant once the rest is gone.
            let is_unmeant = !self.meant.contains_key(&faults[0].cause)
                && self.suspended.iter().all(|it| it.0.topic() != topic);
            if is_worse && is_unmeant && intent.is_some_and(|it| before.alike.contains(it)) {
                let all = meant.all.to(host_of(&self.header).into()).into();
                let older = before.digests(before.findings_of(topic));
                self.suspended.push((overlap(None, older), Meant { all, ..meant.clone() }));
            }
            // An entry has no route for an unused address, which is no fault until it is sent there.
            let bared = after.listed.iter().filter(|it| {
                it.witness.topic() == topic
                    && has(&before.faults, &it.cause)
                    && !has(&before.listed, &it.cause)
            });
            for (cause, mut own) in bared.filter(|_| is_unused).map(|it| meant.passed_to(it, step))
            {
                own.onsets.iter_mut().for_each(|it| it.was_latent = true);
                self.meant.entry(cause).or_insert(own);
            }
            return;
        }
        let unexpected = || after.digests(after.new_findings(before, topic));
        for (overlap, _) in self.suspended.iter_mut().filter(|it| it.0.topic() == topic) {
            overlap.unexpected.extend(unexpected());
        }
        if after.has_news_for(before, topic) {
            // Findings that no new cause explains have joined the old ones. A loop that grows is renamed.
            let is_joined = |it: &&Fault| match has(faults, &it.cause) {
                true => new.is_empty(),
                false => kind == Kind::Loop && it.witness.kind == kind,
            };
            let joined = before.faults.iter().filter(is_joined);
            for (cause, meant) in joined.filter_map(|it| self.meant.remove_entry(&it.cause)) {
                let mut all = unexpected();
                all.extend(intent.filter(|it| before.alike.contains(*it)).map(|_| UNALIKE));
                self.suspended.push((overlap(Some(cause), all), meant));
            }
        } else {
            let counted = if self.is_owed { &before.faults } else { &before.listed };
            let old = counted.iter().filter(|it| it.witness.topic() == topic);
            let old: Option<Vec<_>> =
                old.map(|it| Some((it, self.meant.get(&it.cause)?))).collect();
            if let Some(all @ [.., (_, last)]) = old.as_deref() {
                let is_provisional = kind == Kind::BlackHole && !after.is_delivered;
                let heirs = new.iter().filter(|it| has(&after.listed, &it.cause)).map(|heir| {
                    let shut = before.shut_for(heir, all);
                    Meant { is_provisional, shut, ..Meant::clone(last) }.passed_to(heir, step)
                });
                let heirs = Vec::from_iter(heirs);
                self.meant.extend(heirs);
            }
        }
    }

    /// Keeps track of the entries' losses that nobody expected. One that has only meant causes left
    /// suspends those, or it would fall silent.
    fn follow_strays(&mut self, [before, after]: [&Sight; 2], expectations: &[Expectation]) {
        let losses = || after.faults.iter().filter(|it| it.witness.kind == Kind::BlackHole);
        let Some(Fault { witness, .. }) = losses().next() else { return self.strays.clear() };
        let is_expected = expectations.iter().any(|it| it.around(&self.header, witness).is_some());
        if is_expected || !before.network.has_vrf(self.header.vrf) {
            return self.strays.clear();
        }
        let (known, mut joined) =
            (std::mem::take(&mut self.strays), BTreeMap::<_, BTreeSet<_>>::new());
        for (switch, finding) in after.entry_losses() {
            let is_new = before.findings.binary_search(finding).is_err();
            let own = (is_new || !known.is_empty()).then(|| digest(finding, &after.network));
            let Some(own) = own.filter(|it| is_new || known.contains(it)) else { continue };
            self.strays.insert(own);
            let causes = losses().map(|it| &it.cause).filter(|it| after.sends(switch, it));
            if after.is_delivered && causes.clone().all(|it| self.meant.contains_key(it)) {
                causes.for_each(|it| _ = joined.entry(it).or_default().insert(own));
            }
        }
        for (cause, unexpected) in joined {
            let (cause, meant) = self.meant.remove_entry(cause).expect("it was just found");
            self.suspended.push((
                Overlap { kind: Kind::BlackHole, intent: None, cause: Some(cause), unexpected },
                meant,
            ));
        }
    }
}

pub(super) fn has(faults: &[Fault], cause: &str) -> bool {
    faults.iter().any(|it| it.cause == cause)
}

impl Sight {
    fn dead_at(&self, fault: &Fault) -> Ports {
        let switch = last_switch(fault).filter(|_| lacks_a_live_port(fault));
        self.dead.iter().filter(|it| Some(&it.0) == switch).cloned().collect()
    }

    /// What a fault inherits from the `old` ones. Its ways are those of the faults at its own switch, or
    /// else of those to which that sent the header.
    fn shut_for(&self, heir: &Fault, old: &[(&Fault, &Meant)]) -> Shut {
        let at = last_switch(heir);
        let has_one = old.iter().any(|it| last_switch(it.0) == at);
        let id = at.and_then(|it| self.network.switch_id(it));
        let parents = old.iter().filter(|(fault, _)| match has_one {
            true => last_switch(fault) == at,
            false => id.is_some_and(|it| self.sends(it, &fault.cause)),
        });
        let ways = parents.flat_map(|(fault, Meant { shut, .. })| {
            let own = self.dead_at(fault).into_iter().filter(|it| shut.has(it, &self.network));
            own.chain(shut.ways.iter().cloned())
        });
        let ways = Ports::from_iter(ways);
        let all = old.iter().flat_map(|it| &it.1.shut.all).chain(&ways);
        Shut { all: all.cloned().collect(), ways }
    }

    fn entry_losses(&self) -> impl Iterator<Item = (SwitchId, &Finding)> {
        self.findings_of((Kind::BlackHole, None)).filter_map(|it| match it.site {
            Site::Entry(switch, _) => Some((switch, it)),
            _ => None,
        })
    }

    /// Whether a switch that loses the header has a path to one of its black holes.
    fn sends(&self, switch: SwitchId, cause: &str) -> bool {
        match &self.senders {
            Some(all) => all.get(cause).is_some_and(|it| it.contains(&switch)),
            None => has(&self.faults, cause),
        }
    }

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
        self.findings_of(topic).filter(|it| before.findings.binary_search(it).is_err())
    }

    fn findings_of(&self, topic: (Kind, Option<&Name>)) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(move |it| (it.kind, it.intent.as_ref()) == topic)
    }

    fn digests<'a>(&self, findings: impl Iterator<Item = &'a Finding>) -> BTreeSet<u64> {
        findings.map(|it| digest(it, &self.network)).collect()
    }
}

/// It is made of names, since a restored log may number the switches otherwise.
fn digest(Finding { row, site, .. }: &Finding, network: &Network) -> u64 {
    let (switch, port, ways) = match site {
        Site::Anywhere => (None, None, None),
        Site::Switch(switch) => (Some(switch), None, None),
        Site::Entry(switch, port) | Site::Step(switch, port) => (Some(switch), port.as_ref(), None),
        Site::Spread(switch, ways) => (Some(switch), None, Some(ways)),
    };
    let named = (row, switch.map(|&it| network.switch_name(it)), port, ways);
    xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&named).expect("it is plain data"))
}
