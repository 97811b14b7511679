//! What a sweep has listed, and the samples that this ends and begins.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::Ledger;
use hopcheck_model::{Fault, Kind, Name, Network, Position, Scope, Waiver};

use super::following::Destination;
use super::outage::Outage;
use super::sample::{Culprit, Nature, Origin, Sample, part_of};
use super::{Asked, Pages};
use crate::moments::before;
use crate::probes::listed_headers;
use crate::register::id_of;
use crate::replay::Probe;
use crate::sweep::{self, Found, Lookback};

/// A root cause whose witness keeps moving has this many samples at a time.
const SAMPLES_PER_CAUSE: usize = 8;
/// The step to blame is sought so far before the last sweep, since a waiver or another witness may
/// have hidden the finding from that.
const BLAME_STEPS: u64 = 20_000;

/// A sweep's findings, each as the sample that it would be.
pub(super) struct Listing<'a> {
    /// By id.
    pub causes: BTreeMap<Name, Sample>,
    /// By the step that owes them, and kind.
    owed: BTreeMap<(Culprit, Kind), Vec<Sample>>,
    pub gained: Vec<Sample>,
    pub waivers: &'a [Waiver],
    watches: &'a [Scope],
    watched: Vec<Vec<Fault>>,
    /// By id, the destinations that the watches name.
    watched_names: BTreeMap<Name, Vec<Destination>>,
}

impl<'a> Listing<'a> {
    /// It was made `at` one position, and the sweep before it at an `earlier` one.
    fn new(
        (found, watched): (Vec<Found>, Vec<Vec<Fault>>),
        asked: &'a Asked,
        (earlier, at): (Position, Position),
        network: &Network,
    ) -> Self {
        let (mut causes, mut owed, mut gained) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for Found { fault, origin, is_mild, is_lost_everywhere } in found {
            let sample = |origin, opened, seen| {
                let own = Sample::new(fault, origin, opened, network);
                let nature = is_lost_everywhere.then_some(Nature::LostEverywhere).or(own.nature);
                Sample { nature, is_mild: is_mild || own.is_mild, is_listed: true, seen, ..own }
            };
            match origin {
                sweep::Origin::Cause => {
                    let own = sample(Origin::Cause, before(at, asked.now_ms), earlier);
                    causes.insert(id_of(&own.fault), Sample { unlisted_at: earlier, ..own });
                }
                sweep::Origin::Owed(since) => {
                    let steps = [Culprit::of(&since)].into();
                    let mut own = Sample { steps, ..sample(Origin::Part, since, at) };
                    own.is_mild = own.probe.kind == Kind::Inconsistent;
                    let key = (Culprit::of(&own.opened), own.probe.kind);
                    owed.entry(key).or_insert_with(Vec::new).push(own);
                }
                sweep::Origin::Gained(since, part) => {
                    gained.push(Sample { part, ..sample(Origin::Part, since, at) });
                }
            }
        }
        let mut watched_names = BTreeMap::<_, Vec<_>>::new();
        for fault in watched.iter().flatten() {
            watched_names.entry(id_of(fault)).or_default().extend(Destination::all_of(fault));
        }
        Self {
            causes,
            owed,
            gained,
            waivers: &asked.in_force,
            watches: &asked.watches,
            watched,
            watched_names,
        }
    }

    /// The root causes, and the debts.
    pub fn samples(&self) -> impl Iterator<Item = &Sample> {
        self.causes.values().chain(self.owed.values().flatten())
    }

    /// The destinations that the watches name for one of those.
    pub fn watched_names(&self, listed: &Sample) -> &[Destination] {
        let names = self.watched_names.get(&id_of(&listed.fault));
        names.filter(|_| listed.steps.is_empty()).map_or(&[], Vec::as_slice)
    }

    pub fn owed_by(&self, step: &Culprit, kind: Kind) -> &[Sample] {
        self.owed.get(&(step.clone(), kind)).map_or(&[], Vec::as_slice)
    }

    /// A lost prefix is one outage, however loops and black holes take turns, so what is owed has the
    /// age of its debt. But a later loop beside its black hole, or under a waiver, waits its own time.
    fn date_loops(
        &mut self,
        gone: &[Sample],
        firing: &[Outage],
        (earlier, now_ms): (Position, u64),
    ) {
        let loops =
            self.owed.iter_mut().filter(|it| it.0.1 == Kind::Loop && it.0.0.position <= earlier);
        for ((step, _), samples) in loops {
            let is_told = firing.iter().any(|it| it.sample.steps.contains(step));
            let goes_on_as_it = |it: &&Sample| {
                it.steps.contains(step)
                    && (it.probe.kind == Kind::Loop || !is_told && it.paged_ms.is_some())
            };
            let since_ms = gone.iter().filter(goes_on_as_it).map(|it| it.opened.unix_ms).min();
            samples.iter_mut().for_each(|it| it.opened.unix_ms = since_ms.unwrap_or(now_ms));
        }
    }

    /// The root cause, if it is listed: within the part, if that was watched.
    pub fn cause_in(&self, id: &Name, part: &Scope) -> Option<&Fault> {
        let whole = &self.causes.get(id)?.fault;
        match self.watches.iter().position(|it| it == part) {
            Some(index) => self.watched[index].iter().find(|it| id_of(it) == *id),
            None => Some(whole),
        }
    }
}

impl Sample {
    /// A finding that has only changed its root cause keeps its age, if a look finds no break.
    fn as_old_as(&self, earlier: &Sample) -> Sample {
        let mut own =
            Sample { opened: earlier.opened.clone(), paged_ms: earlier.paged_ms, ..self.clone() };
        if self.shows(earlier) {
            // It may come to the new cause from another entry.
            own.probe = Probe { entry: None, ..Probe::of(&earlier.fault.witness) };
        }
        own
    }

    /// One for each destination that it lists beyond the `earlier` ones. A second outage whose verdict
    /// was dropped, or showed a witness that has been mended since, is found so.
    fn growth(&self, earlier: &[String], network: &Network) -> Vec<Sample> {
        let witness = &self.fault.witness;
        let listed = listed_headers(witness, network).zip(&witness.addresses);
        let new =
            listed.filter(|(_, address)| !earlier.contains(address)).map(|(header, address)| {
                let mut own = Sample { origin: Origin::Growth, ..self.clone() };
                (own.fault.witness.addresses, own.fault.prefixes) = (vec![address.clone()], None);
                own.fault.witness.header = header.named(network);
                (own.probe, own.part) =
                    (Probe::of(&own.fault.witness), part_of(&own.fault.witness, network));
                // Its paths and its rule are another header's.
                if own.header() != self.header() {
                    (own.fault.witness.paths, own.fault.witness.blame) = Default::default();
                }
                own
            });
        new.collect()
    }
}

impl Pages {
    /// Ends the outages that it doesn't list, and samples what it lists beyond the others.
    pub(super) fn take_listing(
        &mut self,
        (found, watched, grown): (Vec<Found>, Vec<Vec<Fault>>, Vec<Fault>),
        asked: &Asked,
        (broken, earlier): (&[Lookback], Position),
        (ledger, network): (&Ledger, &Network),
    ) {
        let at = self.debts.swept();
        let mut listing = Listing::new((found, watched), asked, (earlier, at), network);
        let ended = self.follow_outages(&listing, (broken, earlier), (ledger, network));
        let mut gone = Vec::from_iter(ended.into_iter().map(Outage::into_sample));
        gone.extend(self.samples.extract_if(.., |it| {
            it.is_listed
                && match it.origin {
                    // The owed are sampled afresh, since their age is in the debts.
                    _ if !it.steps.is_empty() => true,
                    Origin::Part | Origin::Growth => {
                        listing.cause_in(&id_of(&it.fault), &it.part).is_none()
                    }
                    _ => !listing.causes.contains_key(&id_of(&it.fault)),
                }
        }));
        gone.extend(
            self.samples
                .extract_if(.., |it| it.is_listed && it.is_waived(&asked.in_force, network)),
        );
        listing.date_loops(&gone, &self.outages, (earlier, asked.now_ms));
        let is_over = |it: &&Sample| {
            it.steps.iter().all(|step| listing.owed_by(step, it.probe.kind).is_empty())
        };
        let over = Vec::from_iter(gone.iter().filter(is_over));
        self.sample_listing(listing, (&over, &grown), network);
        // It can then page as soon as its waiver ends.
        let (waived, mended): (Vec<_>, Vec<_>) =
            gone.into_iter().partition(|it| it.is_waived(&asked.in_force, network));
        self.samples.extend(waived.into_iter().map(|it| Sample {
            is_listed: false,
            has_stood: true,
            ..it
        }));
        let mended = mended.into_iter().filter(|it| it.awaited.is_empty());
        self.samples.extend(mended.map(|it| it.set_aside(earlier)));
    }

    /// `gone` are the outages and samples that it has ended.
    fn sample_listing(
        &mut self,
        listing: Listing,
        (gone, grown): (&[&Sample], &[Fault]),
        network: &Network,
    ) {
        let mut telling = BTreeMap::<&Name, Vec<&Outage>>::new();
        let mut told = BTreeSet::new();
        for outage in &self.outages {
            outage.causes.iter().for_each(|id| telling.entry(id).or_default().push(outage));
            told.extend(
                outage.sample.steps.iter().map(|it| (it.clone(), outage.sample.probe.kind)),
            );
        }
        let mut sampled = BTreeMap::<Name, Vec<Probe>>::new();
        for sample in self.samples.iter().filter(|it| it.is_listed && it.origin == Origin::Cause) {
            sampled.entry(id_of(&sample.fault)).or_default().push(sample.probe.clone());
        }
        let earlier = std::mem::take(&mut self.destinations);
        for (id, mut sample) in listing.causes {
            self.destinations.insert(id.clone(), sample.fault.witness.addresses.clone());
            let mut told = telling.get(&id).cloned().unwrap_or_default();
            told.retain(|it| it.is_as_grave_as(&sample));
            if !told.is_empty() {
                let mut known = earlier.get(&id).cloned().unwrap_or_default();
                let parts = grown.iter().filter(|it| it.cause == sample.fault.cause);
                for fault in [&sample.fault].into_iter().chain(parts) {
                    let mut new =
                        Sample { fault: fault.clone(), ..sample.clone() }.growth(&known, network);
                    new.retain(|own| told.iter().all(|it| !it.sample.includes(own, network)));
                    new.truncate(SAMPLES_PER_CAUSE);
                    known.extend(new.iter().flat_map(|it| it.fault.witness.addresses.clone()));
                    self.samples.append(&mut new);
                }
                continue;
            }
            sample.seen = Position(sample.seen.0.saturating_sub(BLAME_STEPS));
            let earlier = gone.iter().find(|it| sample.shows(it) || it.shows(&sample));
            let known = sampled.entry(id).or_default();
            for sample in earlier.map(|it| sample.as_old_as(it)).into_iter().chain([sample]) {
                if known.len() < SAMPLES_PER_CAUSE && !known.contains(&sample.probe) {
                    known.push(sample.probe.clone());
                    self.samples.push(sample);
                }
            }
        }
        let untold = listing.owed.into_iter().filter(|(key, _)| !told.contains(key));
        self.samples.extend(untold.flat_map(|(_, all)| all).chain(listing.gained));
    }
}
