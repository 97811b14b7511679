//! What a sweep has listed, and the samples that this ends and begins.

use std::collections::BTreeMap;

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
use crate::sweep::{self, Found, Lookback, Watched};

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
    /// By id, the part of a root cause that a deny has left owed.
    denied: BTreeMap<Name, Sample>,
    /// By id, the further destinations of a grave root cause, which may never have worked.
    pub mild: BTreeMap<Name, Vec<String>>,
    pub waivers: &'a [Waiver],
    watches: &'a [Scope],
    watched: Vec<Watched>,
    /// By id, the destinations that the watches name, without the mild ones and with them.
    watched_names: BTreeMap<(Name, bool), Vec<Destination>>,
}

impl<'a> Listing<'a> {
    /// It was made `at` one position, and the sweep before it at an `earlier` one.
    fn new(
        (found, watched): (Vec<Found>, Vec<Watched>),
        asked: &'a Asked,
        (earlier, at): (Position, Position),
        network: &Network,
    ) -> Self {
        let (mut causes, mut owed, mut gained) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let (mut all_denied, mut all_mild) = (BTreeMap::new(), BTreeMap::new());
        for Found { fault, origin, is_mild, is_lost_everywhere, denied, mild } in found {
            let sample = |fault, origin, opened, seen| {
                let own = Sample::new(fault, origin, opened, network);
                let nature = is_lost_everywhere.then_some(Nature::LostEverywhere).or(own.nature);
                Sample { nature, is_mild: is_mild || own.is_mild, is_listed: true, seen, ..own }
            };
            match origin {
                sweep::Origin::Cause => {
                    let (id, opened) = (id_of(&fault), before(at, asked.now_ms));
                    let new = |fault, origin| Sample {
                        unlisted_at: earlier,
                        ..sample(fault, origin, opened.clone(), earlier)
                    };
                    all_denied.extend(denied.map(|it| (id.clone(), new(it, Origin::Denied))));
                    all_mild.insert(id.clone(), mild);
                    causes.insert(id, new(fault, Origin::Cause));
                }
                sweep::Origin::Owed(since) => {
                    let steps = [Culprit::of(&since)].into();
                    let mut own = Sample { steps, ..sample(fault, Origin::Part, since, at) };
                    own.is_mild = own.probe.kind == Kind::Inconsistent;
                    let key = (Culprit::of(&own.opened), own.probe.kind);
                    owed.entry(key).or_insert_with(Vec::new).push(own);
                }
                sweep::Origin::Gained(since, part) => {
                    gained.push(Sample { part, ..sample(fault, Origin::Part, since, at) });
                }
            }
        }
        let mut watched_names = BTreeMap::<_, Vec<_>>::new();
        for (faults, is_mild) in watched.iter().flat_map(|it| [(&it.grave, false), (&it.all, true)])
        {
            for fault in faults {
                let known = watched_names.entry((id_of(fault), is_mild)).or_default();
                known.extend(Destination::all_of(fault));
            }
        }
        Self {
            causes,
            owed,
            gained,
            denied: all_denied,
            mild: all_mild,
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

    /// The destinations that the watches name for one of those, as far as they can be the asker's.
    pub fn watched_names(&self, listed: &Sample, asker: &Sample) -> &[Destination] {
        let names =
            self.watched_names.get(&(id_of(&listed.fault), listed.is_mild || asker.is_mild));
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

    /// The root cause, if it is listed: within the asker's part, if that was watched.
    pub fn cause_in(&self, id: &Name, asker: &Sample) -> Option<&Fault> {
        let Sample { fault: whole, is_mild, .. } = self.causes.get(id)?;
        match self.watches.iter().position(|it| *it == asker.part) {
            Some(index) => {
                let Watched { grave, all } = &self.watched[index];
                let faults = if *is_mild || asker.is_mild { all } else { grave };
                faults.iter().find(|it| id_of(it) == *id)
            }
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
        (found, watched, grown): (Vec<Found>, Vec<Watched>, Vec<Fault>),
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
                    Origin::Part | Origin::Growth | Origin::Denied => {
                        listing.cause_in(&id_of(&it.fault), it).is_none()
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
        let mut told = BTreeMap::<_, Vec<&Outage>>::new();
        for outage in &self.outages {
            outage.causes.iter().for_each(|id| telling.entry(id).or_default().push(outage));
            for step in &outage.sample.steps {
                told.entry((step.clone(), outage.sample.probe.kind)).or_default().push(outage);
            }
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
        for (key, mut all) in listing.owed {
            let told = told.get(&key).into_iter().flatten();
            all.retain(|own| told.clone().all(|it| it.sample.is_mild && !own.is_mild));
            self.samples.append(&mut all);
        }
        self.samples.extend(listing.gained);
        let denied = listing.denied.into_iter().filter(|(id, _)| telling.contains_key(id));
        let denied = Vec::from_iter(denied.map(|it| it.1));
        denied.into_iter().for_each(|it| self.sample_the_unnamed(it, network));
    }

    /// No verdict need show a loss behind a deny, and a wide root cause has no room for it in its list.
    fn sample_the_unnamed(&mut self, mut denied: Sample, network: &Network) {
        let listed = self.samples.iter().filter(|it| it.is_listed);
        let all = self.outages.iter().map(|it| &it.sample).chain(listed);
        let alike = all.filter(|it| it.is_as_grave_as(&denied));
        let named = Vec::from_iter(alike.flat_map(|it| Destination::all_of(&it.fault)));
        let mut left = Destination::all_of(&denied.fault).into_iter();
        let witness = &mut denied.fault.witness;
        let is_named = |own: Destination| named.iter().any(|it| it.covers(&own));
        witness.addresses.retain(|_| !left.next().is_some_and(is_named));
        if !witness.addresses.is_empty() {
            denied.part = part_of(witness, network);
            self.samples.push(denied);
        }
    }
}
