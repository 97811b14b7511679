//! A witness that pages if its finding lasts, and the look that decides it.

use std::collections::BTreeSet;

use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger, Placed};
use hopcheck_model::{
    Blast, End, Family, Fault, Footprint, Header, Key, KeyRange, Kind, Moment, Name, NamedHeader,
    Network, Op, Position, Prefix, Row, Scope, Violation, VrfId, Waiver,
};
use serde::{Deserialize, Serialize};

use super::sight::UnmodelledRoutes;
use super::{Pages, earlier};
use crate::moments::moment_of;
use crate::probes::{listed_headers, listed_prefixes};
use crate::replay::{Life, Probe, lives};
use crate::sieve::engine_for;
use crate::sweep::{Debts, lost_by, prefix_in_doubt};
use crate::waivers::{Given, covers};
use crate::{network_of, step_at};

/// An outage's part is its step's routes, if they are no more than this.
const MOST_ROUTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sample {
    /// Its cause is empty until a look or a sweep has named it.
    pub fault: Fault,
    /// Of that cause. An earlier release stored none.
    #[serde(default)]
    pub nature: Option<Nature>,
    pub probe: Probe,
    pub origin: Origin,
    /// The step to blame. Its age counts from this time.
    pub opened: Moment,
    /// Its finding needn't be followed before here.
    pub seen: Position,
    /// A sweep here didn't list its root cause, so no step up to here opened that.
    pub unlisted_at: Position,
    /// The destinations that tell it from another outage with the same root cause.
    pub part: Scope,
    /// The steps that have lost the claims which it is about.
    pub steps: BTreeSet<Culprit>,
    /// It is only worth a warning.
    pub is_mild: bool,
    /// The last sweep listed it, so it is known to count.
    pub is_listed: bool,
    /// A look has found it standing. If it is still a sample, a waiver holds it or it began anew.
    pub has_stood: bool,
    /// When it first paged.
    pub paged_ms: Option<u64>,
    pub blast: Option<Blast>,
    /// It is only suspected, until these switches have reported.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub awaited: BTreeSet<Name>,
    /// Until then its port may lack a link only because a restore has lost that.
    #[serde(skip)]
    pub awaits_an_edit_ms: Option<u64>,
    /// It waits for the next sweep. If it is listed, it rests on a route that isn't modelled. Any other is
    /// mended, but perhaps [only in the record](super::repairs).
    #[serde(default)]
    pub is_unmodelled: bool,
    /// A sweep took it for mild, but its step's verdict shows that it was delivered.
    #[serde(default)]
    pub has_worked: bool,
}

/// What sets some root causes apart.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Nature {
    /// It is only that a destination is lost everywhere.
    LostEverywhere,
    UnlinkedPort,
    Other,
}

impl Nature {
    /// For a root cause that an audit lists.
    pub fn of(fault: &Fault) -> Self {
        let is_unlinked = fault.witness.paths.last().is_some_and(|it| it.end == End::UnlinkedPort);
        match is_unlinked && fault.witness.kind == Kind::BlackHole && !fault.cause.is_empty() {
            true => Self::UnlinkedPort,
            false => Self::Other,
        }
    }
}

/// A step that has lost claims. Its switch tells it from one that a lost log had at the same position.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Culprit {
    pub position: Position,
    switch: Option<Name>,
}

impl Culprit {
    pub fn of(moment: &Moment) -> Self {
        Self { position: moment.position, switch: moment.switch.clone() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// A verdict or a late finding. It speaks for all root causes that its step opened.
    Verdict,
    /// A sweep's root cause. Any alert for that speaks for it.
    Cause,
    /// A sweep's owed destinations, or those that have begun to count under an older root cause.
    Part,
    /// A destination that a root cause which pages has begun to list. It counts if its finding is new.
    Growth,
    /// Destinations of such a cause that a deny has left owed. If its finding isn't new, that alert names them.
    Denied,
}

impl Sample {
    pub fn new(fault: Fault, origin: Origin, opened: Moment, network: &Network) -> Self {
        Self {
            nature: Some(Nature::of(&fault)),
            probe: Probe::of(&fault.witness),
            origin,
            seen: opened.position,
            unlisted_at: Position(0),
            opened,
            part: part_of(&fault.witness, network),
            steps: BTreeSet::new(),
            is_mild: fault.witness.kind == Kind::Inconsistent || is_undeclared(&fault.witness),
            is_listed: false,
            has_stood: false,
            paged_ms: None,
            blast: None,
            awaited: BTreeSet::new(),
            awaits_an_edit_ms: None,
            is_unmodelled: false,
            has_worked: false,
            fault,
        }
    }

    pub fn of_verdict(witness: Violation, opened: Moment, network: &Network) -> Self {
        let probe = Probe::of_finding(&witness);
        let own = Self::new(Fault::new(witness, String::new()), Origin::Verdict, opened, network);
        Self { probe, ..own }
    }

    pub fn header(&self) -> &NamedHeader {
        &self.fault.witness.header
    }

    pub fn is_waived(&self, in_force: &[Waiver], network: &Network) -> bool {
        let waived = in_force.iter().map(|it| &it.expect);
        covers(waived, &self.fault.witness, self.header().resolve(network))
    }

    /// Whether it has been looked at, and no sweep lists it: it waits for a waiver to end.
    pub fn is_dormant(&self) -> bool {
        self.has_stood && !self.is_listed && !self.is_aside()
    }

    /// Whether it is a sweep's destinations that an older root cause has gained.
    pub fn is_gained(&self) -> bool {
        matches!(self.origin, Origin::Part | Origin::Growth | Origin::Denied)
            && self.is_listed
            && self.steps.is_empty()
    }

    pub fn is_held(&self) -> bool {
        self.is_unmodelled || !self.awaited.is_empty() || self.awaits_an_edit_ms.is_some()
    }

    pub fn is_due(&self, old_ms: u64, in_force: &[Waiver], network: &Network) -> bool {
        self.opened.unix_ms <= old_ms
            && !self.is_held()
            && !(self.has_stood && self.is_waived(in_force, network))
    }

    /// A warning doesn't speak for anything graver.
    pub fn is_as_grave_as(&self, other: &Sample) -> bool {
        (other.is_mild || !self.is_mild)
            && self.fault.witness.topic() == other.fault.witness.topic()
    }

    pub fn nature(&self) -> Nature {
        self.nature.unwrap_or_else(|| earlier::nature_of(&self.fault.cause))
    }

    /// Whether its root cause is only that a destination is lost everywhere.
    pub fn is_lost_everywhere(&self) -> bool {
        self.nature() == Nature::LostEverywhere
    }

    /// Whether it has the other's topic, and is known to stand for the other's header.
    pub fn shows(&self, other: &Sample) -> bool {
        let (own, header) = (&self.fault.witness, other.header());
        let (family, dst) = Family::split(header.dst);
        // One that is listed less its longer routes may lack any address.
        let mut whole = own.addresses.iter().filter_map(|it| it.parse::<Prefix>().ok());
        // A sweep may give an outage the witness of another with its root cause.
        let is_own_witness =
            own.header == *header && listed_prefixes(own).any(|it| it.holds(family, dst));
        own.topic() == other.fault.witness.topic()
            && (is_own_witness
                || own.header.vrf == header.vrf && whole.any(|it| it.holds(family, dst)))
    }

    /// The same, or the other's header lies in its part, as under a longer route elsewhere.
    pub fn includes(&self, other: &Sample, network: &Network) -> bool {
        let header = other.header().resolve(network);
        self.shows(other) || header.is_some_and(|it| self.part.holds(Key::of(&it)))
    }

    /// The destinations that it is about and that are owed, or may turn out to be.
    pub fn losses(&self, debts: &Debts, network: &Network) -> Vec<(VrfId, Prefix)> {
        let mut all = Vec::from_iter(self.steps.iter().flat_map(|it| debts.owed_by(it.position)));
        if let Some(header) = self.header().resolve(network) {
            // One that is listed less its longer routes may lack any address.
            let whole =
                self.fault.witness.addresses.iter().filter_map(|it| it.parse::<Prefix>().ok());
            let named = whole.chain([Prefix::host(header.family, header.dst)]);
            let is_anothers = |dst: &Prefix| {
                let since = debts.owed_since(&Header::to(header.vrf, dst.family(), dst.bits()));
                since.is_some_and(|it| {
                    self.paged_ms < Some(it.unix_ms)
                        && !self.steps.contains(&Culprit::of(it))
                        && !self.is_listed
                })
            };
            all.extend(named.filter(|it| !is_anothers(it)).map(|dst| (header.vrf, dst)));
        }
        all
    }

    /// Whether the verdict of its step shows a header that was delivered until then and is lost `now`, and that
    /// step didn't expect its loss. A sweep of 0.7.0 may have read the step, and made no debt.
    fn is_shown_to_have_worked(
        &self,
        (ledger, now): (&Ledger, Position),
        network: &Network,
    ) -> Result<bool, Error> {
        let (position, own) = (self.opened.position, self.header());
        if self.probe.kind != Kind::BlackHole
            || self.opened.or_before
            || position <= ledger.oldest()
        {
            return Ok(false);
        }
        let (family, dst) = Family::split(own.dst);
        let shows_it = |it: &Violation| {
            (it.kind, &it.header.vrf) == (Kind::BlackHole, &own.vrf)
                && it.finding != Some(Row::DeadEnd)
                && listed_prefixes(it).any(|it| it.holds(family, dst))
        };
        let verdict = ledger.verdict(position)?.unwrap_or_default();
        let Some(shown) = verdict.violations.into_iter().find(shows_it) else { return Ok(false) };
        // Its own witness may be of a port that never worked.
        let is_alike = shown.header.dst.is_ipv4() == own.dst.is_ipv4();
        let fields = if is_alike { &shown.header } else { own };
        let header = NamedHeader { dst: own.dst, ..fields.clone() };
        let probe = Probe { header, entry: None, ..Probe::of(&shown) };
        Ok(lives(ledger, &[(now, &probe)], now, &|| false)?[0].is_some() && {
            let given = Given::to(ledger, &step_at(ledger, position)?)?;
            !covers(given.own.iter(), &self.fault.witness, own.resolve(network))
        })
    }

    /// Whether it has yet to be given its verdict's step.
    fn lacks_its_step(&self) -> bool {
        self.origin == Origin::Verdict && !self.has_stood && self.opened.switch.is_none()
    }

    /// Says whether it may page with no sweep: the end of an unmodelled rule shows losses that it hid,
    /// and a new one may seem to deliver what a null route has always discarded.
    fn take_step(&mut self, placed: &Placed, network: &Network) -> bool {
        self.opened = moment_of(placed, network, self.opened.unix_ms);
        if let Footprint::Routes(routes) = placed.step.footprint()
            && routes.len() <= MOST_ROUTES
        {
            self.part = routes.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)).collect();
        }
        let is_discarded = self.fault.witness.paths.iter().any(|it| it.end == End::Discard);
        let discarded = self.header().resolve(network).filter(|_| is_discarded);
        !placed.step.ops().any(|(_, op)| match op {
            Op::SetUnmodelled(rule) if prefix_in_doubt(rule).is_some() => {
                discarded.is_some_and(|it| rule.matching.holds(&it))
            }
            _ => matches!(op, Op::DeleteUnmodelled { .. }),
        })
    }

    pub fn is_of_an_unlinked_port(&self) -> bool {
        // One that a root cause has grown by may have no paths.
        is_undeclared(&self.fault.witness) || self.nature() == Nature::UnlinkedPort
    }

    /// An undeclared port is worth a warning only if nothing delivers any of its destinations, or did.
    fn weigh(&mut self, engine: &mut Engine, is_owed: bool, network: &Network) {
        let witness = &self.fault.witness;
        let was_delivered =
            is_owed || self.origin == Origin::Verdict && witness.finding != Some(Row::DeadEnd);
        if self.is_of_an_unlinked_port() {
            let all = listed_headers(witness, network).filter_map(|it| engine.faults_of(&it));
            let is_delivered = all.flatten().any(|it| it.witness.finding != Some(Row::DeadEnd));
            let is_whole = self.fault.prefix_count() == witness.addresses.len() as u64;
            self.is_mild = is_whole && !is_delivered && !was_delivered;
        }
    }

    /// Of its header's root causes, the one that has most to do with its step and its witness.
    fn nearest(&self, faults: Vec<Fault>) -> Option<Fault> {
        let is_shown = |switch: &Name| self.fault.witness.hops().any(|it| it.switch == *switch);
        let nearness = |fault: &Fault| {
            let path = fault.witness.paths.last()?;
            let is_loop = fault.witness.kind == Kind::Loop;
            let hops = if is_loop { path.cycle() } else { path.hops.rchunks(1).next()? };
            let is_changed = hops.iter().any(|it| self.opened.switch.as_ref() == Some(&it.switch));
            Some((
                fault.cause == self.fault.cause,
                is_changed,
                hops.iter().any(|it| is_shown(&it.switch)),
            ))
        };
        let own = faults.into_iter().filter(|it| it.witness.topic() == self.fault.witness.topic());
        own.max_by_key(nearness)
    }
}

/// A port that isn't declared may well lead to where a header belongs that nothing else delivers.
fn is_undeclared(witness: &Violation) -> bool {
    witness.finding == Some(Row::DeadEnd)
        && witness.paths.iter().any(|it| it.end == End::UnlinkedPort)
}

/// The destinations that a witness lists.
pub(super) fn part_of(witness: &Violation, network: &Network) -> Scope {
    let vrf = network.past_vrf_id(&witness.header.vrf);
    listed_prefixes(witness).filter_map(|dst| Some(KeyRange::of(vrf?, dst))).collect()
}

impl Pages {
    /// Those of the samples that stand at `now` and count, each with its root cause. One whose finding
    /// has had a break is dated anew. Those that are mended are set aside, unless that is known to be installed.
    pub(super) fn examine(
        &self,
        ledger: &Ledger,
        mut samples: Vec<Sample>,
        (now, now_ms): (Position, u64),
        is_late: &dyn Fn() -> bool,
    ) -> Result<Vec<Sample>, Error> {
        // Its age is by the clock, so a repair counts even if its verdict is held up.
        let (logged, mut mended) = (ledger.head().position, Vec::new());
        if logged > now {
            let probes = Vec::from_iter(samples.iter().map(|it| (logged, &it.probe)));
            let mut lives = lives(ledger, &probes, logged, is_late)?.into_iter();
            mended.extend(samples.extract_if(.., |_| lives.next().flatten().is_none()));
        }
        let (mut standing, others) =
            self.examine_at(ledger, samples, (now, now_ms), false, is_late)?;
        if !self.is_installed_through(logged) {
            standing.extend(
                mended.into_iter().chain(others).map(|it| it.set_aside(self.debts.swept())),
            );
        }
        Ok(standing)
    }

    /// Returns those that stand and count, and those that don't stand. If that cut `is_past`, the debts
    /// say nothing of it.
    pub(super) fn examine_at(
        &self,
        ledger: &Ledger,
        samples: Vec<Sample>,
        (now, now_ms): (Position, u64),
        is_past: bool,
        is_late: &dyn Fn() -> bool,
    ) -> Result<(Vec<Sample>, Vec<Sample>), Error> {
        let (network, mut mended) = (network_of(ledger)?, Vec::new());
        // Steps up to here are old enough to page, and their `expect` is in the debts.
        let settled = self.reading.through.min(self.debts.swept());
        let start = |it: &Sample| match it.has_stood {
            true => it.seen.max(settled),
            // Its own step may have expected it, or ended its link's declaration.
            false if it.lacks_its_step() => Position(it.seen.0.saturating_sub(1)),
            false => it.seen,
        };
        let probes = Vec::from_iter(samples.iter().map(|it| (start(it), &it.probe)));
        let (lives, mut standing) = (lives(ledger, &probes, now, is_late)?, Vec::new());
        for (mut sample, life) in samples.into_iter().zip(lives) {
            let Some(Life { began, may_be_meant }) = life else {
                mended.push(sample);
                continue;
            };
            let Some(header) = sample.header().resolve(&network) else { continue };
            let mut is_plain = sample.is_listed || !may_be_meant;
            is_plain &= began.is_some() || sample.has_stood || sample.origin != Origin::Growth;
            let position = sample.opened.position;
            if is_plain && sample.lacks_its_step() && position > ledger.oldest() {
                is_plain = sample.take_step(&step_at(ledger, position)?, &network);
            }
            match began {
                Some(placed) if placed.position > position => {
                    let is_young = placed.position > self.reading.through;
                    let young_ms = self.reading.time_of(placed.position).unwrap_or(now_ms);
                    let unix_ms = if is_young { young_ms } else { sample.opened.unix_ms };
                    sample.opened = moment_of(&placed, &network, unix_ms);
                }
                Some(placed) if sample.opened.or_before => {
                    sample.opened = moment_of(&placed, &network, sample.opened.unix_ms);
                }
                _ => {}
            }
            if sample.is_listed
                && sample.is_mild
                && sample.is_shown_to_have_worked((ledger, now), &network)?
            {
                (sample.is_mild, sample.has_worked) = (false, true);
            }
            (sample.seen, sample.has_stood) = (now, true);
            standing.extend(is_plain.then_some((sample, header)));
        }
        if standing.is_empty() {
            return Ok((Vec::new(), mended));
        }
        let doubtful = standing.iter().map(|it| &it.0).filter(|it| it.is_of_an_unlinked_port());
        let others = doubtful.flat_map(|it| listed_headers(&it.fault.witness, &network));
        let headers = standing.iter().map(|it| it.1).chain(others).collect();
        let (mut engine, _) = engine_for(ledger, now, headers)?;
        let (mut unmodelled, mut named) = (UnmodelledRoutes::of(&engine), Vec::new());
        for (mut sample, header) in standing {
            sample.weigh(&mut engine, self.debts.owed_since(&header).is_some(), &network);
            if self.name(&mut sample, &header, is_past, &mut engine) {
                sample.is_unmodelled = unmodelled.explain(&sample, &header, ledger)?;
                named.extend((sample.is_listed || !sample.is_unmodelled).then_some(sample));
            }
        }
        self.find_awaited(&mut named, ledger, now)?;
        Ok((named, mended))
    }

    /// Gives a sample that stands its root cause and its blast radius, and says whether it counts.
    fn name(
        &self,
        sample: &mut Sample,
        header: &Header,
        is_past: bool,
        engine: &mut Engine,
    ) -> bool {
        let faults = engine.faults_of(header);
        let is_too_complex = faults.is_none();
        let nearest = sample.nearest(faults.unwrap_or_default());
        sample.blast = nearest.as_ref().and_then(|it| engine.blast(it));
        if let Some(own) = nearest.as_ref().filter(|it| it.cause == sample.fault.cause) {
            let witness = &mut sample.fault.witness;
            witness.paths.clone_from(&own.witness.paths);
            witness.blame = witness.blame.take().or(own.witness.blame.clone());
        }
        sample.blast.iter_mut().for_each(|it| it.prefixes = sample.fault.prefix_count());
        if sample.is_listed {
            return true;
        }
        let is_unswept = is_past || sample.opened.position > self.debts.swept();
        let owed = self.debts.owed_since(header);
        sample.steps.extend(owed.or(is_unswept.then_some(&sample.opened)).map(Culprit::of));
        let is_lost = sample.probe.kind == Kind::BlackHole && (is_unswept || owed.is_some());
        let mut all = self.samples.iter().chain(self.outages.iter().map(|it| &it.sample));
        let is_its_own = |it: &&Sample| {
            it.is_listed && it.shows(sample) && !(is_lost && it.steps.is_disjoint(&sample.steps))
        };
        let (nature, cause) = match nearest {
            Some(fault) if !is_unswept && self.debts.accepts(&fault, header) => return false,
            Some(fault) => (Nature::of(&fault), fault.cause),
            // Nothing delivers it, but a sweep may count it all the same.
            None => match all.find(is_its_own) {
                Some(listed) if !(is_lost && listed.is_lost_everywhere()) => {
                    (listed.nature(), listed.fault.cause.clone())
                }
                _ if is_lost || is_too_complex => {
                    let switch = sample.opened.switch.as_ref().or(sample.probe.entry.as_ref());
                    (Nature::LostEverywhere, lost_by(switch))
                }
                _ => return false,
            },
        };
        (sample.nature, sample.fault.cause) = (Some(nature), cause);
        true
    }
}
