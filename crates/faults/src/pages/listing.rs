//! Holds the outages and samples against what a sweep has listed.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Fault, Kind, Name, Network, Position, Prefix, Scope};

use super::outage::Outage;
use super::sample::{Culprit, Origin, Sample, part_of};
use super::{Asked, MOST_WATCHES, Pages};
use crate::moments::before;
use crate::probes::{listed_headers, listed_prefixes, prefix_of};
use crate::register::{id_of, may_stand_in};
use crate::replay::Probe;
use crate::sweep::{self, Found};

/// A root cause whose witness keeps moving has this many samples at a time.
const SAMPLES_PER_CAUSE: usize = 8;
/// The step to blame is sought so far before the last sweep, since a waiver or another witness may
/// have hidden the finding from that.
const BLAME_STEPS: u64 = 20_000;
/// An outage remembers this many of its destinations.
const MOST_NAMED: usize = 64;

/// A sweep's findings, each as the sample that it would be.
struct Listing<'a> {
    /// By id.
    causes: BTreeMap<Name, Sample>,
    /// By the step that owes them, and kind.
    owed: BTreeMap<(Culprit, Kind), Vec<Sample>>,
    gained: Vec<Sample>,
    watches: &'a [Scope],
    watched: Vec<Vec<Fault>>,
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
        for Found { fault, origin, is_mild } in found {
            let sample = |origin, opened, seen| {
                let own = Sample::new(fault, origin, opened, network);
                Sample { is_mild: is_mild || own.is_mild, is_listed: true, seen, ..own }
            };
            match origin {
                sweep::Origin::Cause => {
                    let own = sample(Origin::Cause, before(at, asked.now_ms), earlier);
                    causes.insert(id_of(&own.fault), Sample { unlisted_at: earlier, ..own });
                }
                sweep::Origin::Owed(since) => {
                    let steps = [Culprit::of(&since)].into();
                    let own = Sample { steps, ..sample(Origin::Part, since, at) };
                    let key = (Culprit::of(&own.opened), own.probe.kind);
                    owed.entry(key).or_insert_with(Vec::new).push(own);
                }
                sweep::Origin::Gained(since, part) => {
                    gained.push(Sample { part, ..sample(Origin::Part, since, at) });
                }
            }
        }
        Self { causes, owed, gained, watches: &asked.watches, watched }
    }

    fn owed_by(&self, step: &Culprit, kind: Kind) -> &[Sample] {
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
    fn cause_in(&self, id: &Name, part: &Scope) -> Option<&Fault> {
        let whole = &self.causes.get(id)?.fault;
        match self.watches.iter().position(|it| it == part) {
            Some(index) => self.watched[index].iter().find(|it| id_of(it) == *id),
            None => Some(whole),
        }
    }
}

impl Sample {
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

impl Outage {
    /// Takes in what a sweep lists of it, if that is anything.
    fn follow(
        &mut self,
        listing: &Listing,
        is_shared: impl Fn(&Name) -> bool,
        network: &Network,
    ) -> bool {
        let kind = self.sample.probe.kind;
        self.sample.steps.retain(|step| !listing.owed_by(step, kind).is_empty());
        let owed = self.sample.steps.iter().flat_map(|step| listing.owed_by(step, kind));
        let owed = Vec::from_iter(owed.map(|it| &it.fault));
        let ids = [&self.id].into_iter().chain(self.causes.iter().filter(|it| **it != self.id));
        let standing = ids.filter_map(|id| match is_shared(id) {
            true => listing.cause_in(id, &self.sample.part),
            false => listing.causes.get(id).map(|it| &it.fault),
        });
        let all = Vec::from_iter(owed.iter().copied().chain(standing));
        let Some(&first) = all.first() else { return false };
        let is_undelivered =
            !owed.is_empty() || listing.causes.get(&id_of(first)).is_some_and(|it| it.is_mild);
        self.show(first.clone(), is_undelivered, network);
        // It has one summary, but names the destinations of all that it speaks for.
        let named = &mut self.sample.fault.witness.addresses;
        if !owed.is_empty() {
            named.clone_from(&first.witness.addresses);
        }
        let others = all[1..].iter().flat_map(|it| &it.witness.addresses);
        let mut known = BTreeSet::from_iter(named.iter().cloned());
        named.extend(others.filter(|&it| known.insert(it.clone())).cloned());
        true
    }

    /// It goes on naming what it has named, and the rule that its verdict blamed, while that is listed.
    fn show(&mut self, mut fault: Fault, is_undelivered: bool, network: &Network) {
        let own = &mut self.sample;
        let listed = &fault.witness.addresses;
        let is_whole = fault.prefix_count() == listed.len() as u64;
        let prefixes = Vec::from_iter(listed_prefixes(&fault.witness));
        let is_listed = |it: &String| {
            let prefix = prefix_of(it);
            !is_whole || listed.contains(it) || prefixes.iter().any(|all| Some(*all) == prefix)
        };
        let left =
            Vec::from_iter(own.fault.witness.addresses.iter().filter(|it| is_listed(it)).cloned());
        if left.is_empty() {
            own.part = part_of(&fault.witness, network);
        } else {
            let has_its_first = left.first() == own.fault.witness.addresses.first();
            if fault.cause == own.fault.cause && has_its_first && own.fault.witness.blame.is_some()
            {
                fault.witness.blame.clone_from(&own.fault.witness.blame);
            }
            fault.witness.addresses = left;
        }
        // Its id follows from those words, and its blame says what else is known.
        if own.is_lost_everywhere() && is_undelivered {
            fault.cause.clone_from(&own.fault.cause);
        }
        (own.probe, own.fault, own.is_listed) = (Probe::of(&fault.witness), fault, true);
    }
}

impl Pages {
    /// The parts that tell apart the outages of one root cause.
    pub(super) fn watches(&self) -> Vec<Scope> {
        let shared = self.shared_causes();
        let outages = self.outages.iter().filter(|it| !it.causes.is_disjoint(&shared));
        let gained = self.samples.iter().filter(|it| it.is_gained());
        let parts = outages.map(|it| &it.sample).chain(gained).map(|it| it.part.clone());
        parts.take(MOST_WATCHES).collect()
    }

    fn shared_causes(&self) -> BTreeSet<Name> {
        let mut known = BTreeSet::new();
        let all = self.outages.iter().flat_map(|it| &it.causes);
        all.filter(|&it| !known.insert(it)).cloned().collect()
    }

    /// Ends the outages that it doesn't list, and samples what it lists beyond the others.
    pub(super) fn take_listing(
        &mut self,
        answer: (Vec<Found>, Vec<Vec<Fault>>),
        asked: &Asked,
        earlier: Position,
        network: &Network,
    ) {
        let at = self.debts.swept();
        let mut listing = Listing::new(answer, asked, (earlier, at), network);
        let ended = self.end_outages(&listing, at, network);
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
        self.sample_listing(listing, &over, network);
        // It can then page as soon as its waiver ends.
        let waived = gone.into_iter().filter(|it| it.is_waived(&asked.in_force, network));
        self.samples.extend(waived.map(|it| Sample { is_listed: false, has_stood: true, ..it }));
    }

    fn end_outages(&mut self, listing: &Listing, at: Position, network: &Network) -> Vec<Outage> {
        let shared = self.shared_causes();
        let told = self.outages.iter().flat_map(|it| &it.sample.steps);
        let (told, mut unlisted) = (BTreeSet::from_iter(told.cloned()), Vec::new());
        for mut outage in std::mem::take(&mut self.outages) {
            let room = MOST_NAMED.saturating_sub(outage.named.len());
            let listed = outage.causes.iter().filter_map(|id| self.destinations.get(id)).flatten();
            let named = outage.sample.fault.witness.addresses.iter().chain(listed);
            outage.named.extend(named.take(room).cloned());
            let own = &mut outage.sample;
            let header = own.header().resolve(network);
            let owed = header.and_then(|it| self.debts.owed_since(&it)).map(Culprit::of);
            let owed = owed.filter(|step| !listing.owed_by(step, own.probe.kind).is_empty());
            // A later loss of its destination gets an alert of its own, and hides this one's root cause.
            let stands = outage.causes.iter().any(|id| self.listed.contains(id));
            let is_hidden = owed.as_ref().is_some_and(|step| stands || !told.contains(step));
            let is_owed = owed.is_some();
            own.steps.extend(owed.filter(|step| step.position <= outage.fired));
            // What a filter or a rewrite has lost is listed under its root cause, and not as owed.
            if own.is_lost_everywhere() && !is_owed {
                let named = listing.causes.iter().filter(|(_, it)| it.shows(own));
                outage.causes.extend(named.map(|(id, _)| id.clone()));
            }
            let goes_on = own.seen > at
                || outage.follow(listing, |id| shared.contains(id), network)
                || is_hidden
                || self.too_complex.iter().any(|it| may_stand_in(&outage.sample.fault, it));
            if goes_on { &mut self.outages } else { &mut unlisted }.push(outage);
        }
        // What is left of a root cause outside all the parts goes on with its first alert.
        let mut ended = Vec::new();
        for mut outage in unlisted {
            let is_told = |id: &Name| self.outages.iter().any(|it| it.causes.contains(id));
            let left = outage
                .causes
                .iter()
                .filter_map(|id| listing.causes.get(id).filter(|_| !is_told(id)));
            // So does another root cause, or a debt, that has taken over some of its destinations.
            let listed = outage.causes.iter().filter_map(|id| self.destinations.get(id)).flatten();
            let had = listed
                .chain(&outage.sample.fault.witness.addresses)
                .chain(&outage.named)
                .filter_map(|it| prefix_of(it));
            let had = Vec::from_iter(had);
            let is_heir = |it: &&Sample| {
                let is_shared = |dst: Prefix| had.iter().any(|own| own.overlaps(dst));
                outage.is_as_grave_as(it)
                    && it.header().vrf == outage.sample.header().vrf
                    && listed_prefixes(&it.fault.witness).any(is_shared)
            };
            let causes = listing.causes.iter().filter(|it| !is_told(it.0)).map(|it| it.1);
            let is_untold = |step| self.outages.iter().all(|it| !it.sample.steps.contains(step));
            let debts = listing.owed.iter().filter(|it| is_untold(&it.0.0)).flat_map(|it| it.1);
            // A root cause that pages for other destinations doesn't speak for this one's.
            let named = |prefix: &Prefix| {
                let mut all = self.outages.iter().filter(|it| it.is_as_grave_as(&outage.sample));
                all.any(|it| listed_prefixes(&it.sample.fault.witness).any(|own| own == *prefix))
            };
            let untold = Vec::from_iter(
                listed_prefixes(&outage.sample.fault.witness).filter(|it| !named(it)),
            );
            let shared = listing
                .causes
                .values()
                .filter(|it| listed_prefixes(&it.fault.witness).any(|own| untold.contains(&own)));
            match left.chain(causes.chain(debts).chain(shared).filter(is_heir)).next() {
                Some(Sample { fault, steps, is_mild, .. }) => {
                    outage.causes.insert(id_of(fault));
                    outage.sample.steps.extend(steps.iter().cloned());
                    outage.show(fault.clone(), *is_mild || !steps.is_empty(), network);
                    self.outages.push(outage);
                }
                None => ended.push(outage),
            }
        }
        ended
    }

    /// `gone` are the outages and samples that it has ended.
    fn sample_listing(&mut self, listing: Listing, gone: &[&Sample], network: &Network) {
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
            let told = telling.get(&id).map_or(&[][..], Vec::as_slice);
            if told.iter().any(|it| it.is_as_grave_as(&sample)) {
                let mut new = sample.growth(earlier.get(&id).map_or(&[], Vec::as_slice), network);
                new.retain(|own| told.iter().all(|it| !it.sample.includes(own, network)));
                self.samples.extend(new.into_iter().take(SAMPLES_PER_CAUSE));
                continue;
            }
            // An outage that has only changed its root cause keeps its age, if a look finds no break.
            if let Some(earlier) = gone.iter().find(|it| sample.shows(it) || it.shows(&sample)) {
                (sample.opened, sample.paged_ms) = (earlier.opened.clone(), earlier.paged_ms);
                if sample.shows(earlier) {
                    // It may come to the new cause from another entry.
                    sample.probe = Probe { entry: None, ..Probe::of(&earlier.fault.witness) };
                }
            }
            let known = sampled.get(&id).map_or(&[][..], Vec::as_slice);
            if known.len() < SAMPLES_PER_CAUSE && !known.contains(&sample.probe) {
                sample.seen = Position(sample.seen.0.saturating_sub(BLAME_STEPS));
                self.samples.push(sample);
            }
        }
        let untold = listing.owed.into_iter().filter(|(key, _)| !told.contains(key));
        self.samples.extend(untold.flat_map(|(_, all)| all).chain(listing.gained));
    }
}
