//! Follows each alert from one sweep to the next.
//!
//! An alert is for some destinations. It lasts while a fault of its kind stands on any of them,
//! whatever the root cause, and names just those and what else its root causes affect.
//! It leaves a destination only to another alert that has that already.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::UninstalledChange;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Fault, Header, Key, KeyRange, Name, Network, Position, Prefix, Scope};

use super::listing::Listing;
use super::outage::Outage;
use super::sample::{Culprit, Origin, Sample, part_of};
use super::{MOST_WATCHES, Pages};
use crate::probes::{listed_headers, prefix_of};
use crate::register::{id_of, may_stand_in};
use crate::replay::{Probe, is_mended_by};
use crate::sweep::{Lookback, Unseen, intersection, union};

/// Of an alert's destinations, so many runs are tried without a change.
const MOST_EDGES: usize = 256;
/// An alert names so many destinations beside its own.
const MOST_JOINED: usize = 64;
/// A sweep looks back so many times. Past that, an alert that may have to go on does.
const MOST_LOOKBACKS: usize = 1024;

/// One that a witness lists.
#[derive(Clone)]
pub(super) struct Destination {
    words: String,
    prefix: Option<Prefix>,
    /// It isn't listed less its longer routes.
    is_whole: bool,
}

/// A root cause or a debt that an alert speaks for after a sweep.
struct Share<'a> {
    listed: &'a Sample,
    /// Its witness within the alert's part, if that was watched.
    fault: &'a Fault,
    /// Those of the alert's own on which it stands.
    destinations: Vec<Destination>,
}

impl Destination {
    pub fn all_of(fault: &Fault) -> Vec<Self> {
        Self::all(&fault.witness.addresses)
    }

    fn all<'a>(listed: impl IntoIterator<Item = &'a String>) -> Vec<Self> {
        let own = |words: &String| Self {
            words: words.clone(),
            prefix: prefix_of(words),
            is_whole: !words.contains(' '),
        };
        listed.into_iter().map(own).collect()
    }

    pub fn covers(&self, other: &Self) -> bool {
        let both = self.prefix.zip(other.prefix);
        self.words == other.words
            || both.is_some_and(|(own, other)| own == other || self.is_whole && own.covers(other))
    }

    fn may_meet(&self, other: &Self) -> bool {
        self.prefix.zip(other.prefix).is_some_and(|(own, other)| own.overlaps(other))
    }

    /// The words that a sweep has for what a fault takes of it: from the fault's own list or the
    /// watches, or else a wider one that `meets` it. An alert never uses older words than those.
    fn renamed(
        &self,
        [listed, watched]: [&[Self]; 2],
        meets: fn(&Self, &Self) -> bool,
    ) -> Vec<Self> {
        let inside = [listed, watched].into_iter();
        let mut inside =
            inside.map(|all| Vec::from_iter(all.iter().filter(|it| self.covers(it)).cloned()));
        let wider = || listed.iter().filter(|it| meets(it, self)).cloned().collect();
        inside.find(|it| !it.is_empty()).unwrap_or_else(wider)
    }
}

impl Share<'_> {
    fn is_of(&self, listed: &Sample) -> bool {
        std::ptr::eq(self.listed, listed)
    }

    fn is_told_by(&self, all: &[Vec<Share>]) -> bool {
        let others = all.iter().flatten().filter(|it| it.is_of(self.listed));
        let is_told = |own: &Destination| others.clone().any(|it| it.covers(own));
        self.fault.prefixes.is_none() && Destination::all_of(self.fault).iter().all(is_told)
    }

    fn covers(&self, destination: &Destination) -> bool {
        self.destinations.iter().any(|it| it.covers(destination))
    }
}

impl Outage {
    /// Its destinations, for a sweep to audit apart: a broad root cause names only a few of its own.
    fn watch(&self, network: &Network) -> Scope {
        let Some(header) = self.sample.header().resolve(network) else { return Scope::default() };
        // One that is listed less its longer routes may be most of the network.
        let host = Prefix::host(header.family, header.dst);
        let all = Destination::all(self.named()).into_iter().filter_map(|it| match it.is_whole {
            true => it.prefix,
            false => it.prefix?.covers(host).then_some(host),
        });
        all.map(|dst| KeyRange::of(header.vrf, dst)).collect()
    }

    /// The positions of those that may have mended it.
    pub(super) fn changes_near(
        &self,
        changes: &[UninstalledChange],
        must_be_watched: bool,
        network: &Network,
    ) -> BTreeSet<Position> {
        let own = union([&self.sample.part, &self.watch(network)]);
        let near = changes.iter().filter(|it| {
            (it.is_watched || !must_be_watched)
                && it.position > self.sample.opened.position
                && it.footprint.touches(&own)
        });
        near.map(|it| it.position).collect()
    }

    /// Whether it is mended only by a guess that a switch's source made as it lost sight of that.
    fn is_out_of_sight(
        &mut self,
        unseen: &[Unseen],
        (ledger, at): (&Ledger, Position),
        earlier: Position,
        network: &Network,
    ) -> bool {
        self.unseen.retain(|switch, since| {
            unseen.iter().any(|it| it.switch == *switch && it.since >= *since)
        });
        let new = unseen.iter().filter(|it| it.since > earlier.max(self.sample.opened.position));
        if self.is_mended_by(&new.clone().map(|it| it.since).collect(), (ledger, at), network) {
            self.unseen.extend(new.map(|it| (it.switch.clone(), it.since)));
        }
        !self.unseen.is_empty()
    }

    /// One for each run of its destinations that routes tell apart, since each may have been mended by itself.
    fn headers_at_edges(
        &self,
        ledger: &Ledger,
        at: Position,
        network: &Network,
    ) -> Result<Vec<Header>, Error> {
        let Some(own) = self.sample.header().resolve(network) else { return Ok(Vec::new()) };
        let (scope, mut edges) = (self.watch(network), BTreeSet::new());
        for rules in ledger.tables(&scope, at)? {
            rules?.for_each(|_, op| {
                if let Some((_, dst)) = op.route().filter(|it| it.1.family() == own.family) {
                    edges.extend([dst.bits(), (dst.bits() | !dst.mask()).wrapping_add(1)]);
                }
            });
        }
        let headers = edges.into_iter().map(|dst| Header { dst, ..own });
        Ok(headers.filter(|it| scope.holds(Key::of(it))).take(MOST_EDGES).collect())
    }

    /// Whether it stands on the cut `at` less these steps. In doubt it does.
    pub(super) fn is_mended_by(
        &self,
        steps: &BTreeSet<Position>,
        (ledger, at): (&Ledger, Position),
        network: &Network,
    ) -> bool {
        let witness = self.tracked().fault.witness;
        if steps.is_empty() {
            return false;
        }
        let Ok(edges) = self.headers_at_edges(ledger, at, network) else { return true };
        let named = listed_headers(&witness, network)
            .chain(edges)
            .map(|it| Probe { header: it.named(network), ..Probe::of(&witness) });
        let probes =
            Vec::from_iter(named.chain([Probe::of_finding(&witness), self.finding.clone()]));
        is_mended_by(ledger, &probes, steps, at).unwrap_or(true)
    }

    /// Those of its debts and root causes that still stand.
    fn own_shares<'a>(&self, listing: &'a Listing, shared: &BTreeSet<Name>) -> Vec<Share<'a>> {
        let Sample { steps, probe, fault, .. } = &self.sample;
        let owed = steps.iter().flat_map(|step| listing.owed_by(step, probe.kind));
        let owed = owed.filter(|it| it.is_mild || !self.sample.is_mild).map(|listed| Share {
            listed,
            fault: &listed.fault,
            destinations: Destination::all_of(&listed.fault),
        });
        let own = Destination::all(&fault.witness.addresses);
        let mut ids = Vec::from_iter(&self.causes);
        ids.sort_by_key(|it| **it != self.id);
        let standing = ids.into_iter().filter_map(|id| {
            let listed = listing.causes.get(id)?;
            let fault = if shared.contains(id) {
                listing.cause_in(id, &self.sample)?
            } else {
                &listed.fault
            };
            let all =
                [&Destination::all_of(&listed.fault), listing.watched_names(listed, &self.sample)];
            let left = own.iter().flat_map(|it| it.renamed(all, Destination::covers));
            Some(Share { listed, fault, destinations: left.collect() })
        });
        owed.chain(standing).collect()
    }

    /// What now stands on the destinations that its `own` shares have left. `all` are every alert's.
    fn further_shares<'a>(
        &self,
        listing: &'a Listing,
        (own, all): (&[Share], &[Vec<Share>]),
        standing: &BTreeSet<Name>,
    ) -> Vec<Share<'a>> {
        let kept = own.iter().flat_map(|it| &it.fault.witness.addresses);
        let kept = kept.chain(own.iter().flat_map(|it| &it.destinations).map(|it| &it.words));
        let kept = BTreeSet::from_iter(kept);
        let left = Destination::all(self.named().filter(|it| !kept.contains(it)));
        if left.is_empty() {
            return Vec::new();
        }
        let share = |listed: &'a Sample| {
            let names =
                [&Destination::all_of(&listed.fault), listing.watched_names(listed, &self.sample)];
            let mut destinations =
                Vec::from_iter(left.iter().flat_map(|it| it.renamed(names, Destination::may_meet)));
            // A debt hides the root causes under it, which would page anew once it is paid.
            let hides_it = !listed.steps.is_empty() && !self.causes.is_disjoint(standing);
            for other in all.iter().flatten().filter(|it| it.is_of(listed) && !hides_it) {
                destinations.retain(|it| !other.covers(it));
            }
            (!destinations.is_empty()).then_some(Share {
                listed,
                fault: &listed.fault,
                destinations,
            })
        };
        let others = listing.samples().filter(|it| own.iter().all(|own| !own.is_of(it)));
        others.filter(|it| self.may_go_on_as(it)).filter_map(share).collect()
    }

    /// Whether it is critical, and the other is of addresses that never worked. That gets its own warning.
    fn outranks(&self, listed: &Sample) -> bool {
        let own = &self.sample;
        let is_exempt = own.has_worked || own.is_mild;
        listed.is_mild && !is_exempt && !listed.is_of_an_unlinked_port()
    }

    /// A prefix that is lost everywhere after an alert has fired is news, and gets its own.
    fn is_older_than(&self, debt: &Sample) -> bool {
        debt.steps.iter().any(|it| it.position > self.fired && !self.sample.steps.contains(it))
    }

    fn take(&mut self, shares: &[Share], standing: &BTreeSet<Name>, network: &Network) {
        let is_spoken = |Share { listed, fault, .. }: &&Share| {
            let is_its_own = self.causes.contains(&id_of(fault))
                || !self.sample.steps.is_disjoint(&listed.steps);
            !self.is_older_than(listed) && (is_its_own || self.is_as_grave_as(listed))
        };
        let spoken = Vec::from_iter(shares.iter().filter(is_spoken));
        let ids = BTreeSet::from_iter(spoken.iter().map(|it| id_of(it.fault)));
        self.causes.retain(|id| standing.contains(id) || ids.contains(id));
        for Share { listed, fault, .. } in &spoken {
            self.causes.extend(listed.steps.is_empty().then(|| id_of(fault)));
            self.sample.steps.extend(listed.steps.iter().cloned());
        }
        self.names_all = shares.iter().all(|it| it.fault.prefixes.is_none());
        self.joined.clear();

        let mut known = BTreeSet::new();
        let named = shares.iter().flat_map(|it| &it.destinations).map(|it| &it.words);
        let mut named = Vec::from_iter(named.filter(|&it| known.insert(it)).cloned());
        let own = &mut self.sample;
        if named.is_empty() {
            (named, own.part) = (shares[0].fault.witness.addresses.clone(), Scope::default());
        }
        if let Some(Share { listed, fault, .. }) = spoken.first() {
            let mut fault = Fault::clone(fault);
            // A verdict knows best which rule to blame.
            if fault.cause == own.fault.cause
                && named.first() == own.fault.witness.addresses.first()
            {
                fault.witness.blame = own.fault.witness.blame.take().or(fault.witness.blame);
            }
            // Its id follows from those words, and its blame says what else is known.
            if own.is_lost_everywhere() && (listed.is_mild || !listed.steps.is_empty()) {
                fault.cause.clone_from(&own.fault.cause);
            } else {
                own.nature = listed.nature;
            }
            (own.probe, own.fault, own.is_listed) = (Probe::of(&fault.witness), fault, true);
        }
        own.fault.witness.addresses = named;
        own.part = union([&own.part, &part_of(&own.fault.witness, network)]);
    }
}

impl Pages {
    /// The parts that tell apart the outages of one root cause, and then each alert's destinations.
    pub(super) fn watches(&self, network: &Network) -> Vec<Scope> {
        let shared = self.shared_causes();
        let outages = self.outages.iter().filter(|it| !it.causes.is_disjoint(&shared));
        let gained = self.samples.iter().filter(|it| it.is_gained());
        let parts = outages.map(|it| &it.sample).chain(gained).map(|it| it.part.clone());
        parts.chain(self.outages.iter().map(|it| it.watch(network))).take(MOST_WATCHES).collect()
    }

    fn shared_causes(&self) -> BTreeSet<Name> {
        let mut known = BTreeSet::new();
        let all = self.outages.iter().flat_map(|it| &it.causes);
        all.filter(|&it| !known.insert(it)).cloned().collect()
    }

    /// Returns those that have ended. The sweep before was made at an `earlier` position.
    pub(super) fn follow_outages(
        &mut self,
        listing: &Listing,
        (broken, earlier): (&[Lookback], Position),
        (ledger, network): (&Ledger, &Network),
    ) -> Vec<Outage> {
        for Outage { sample, fired, .. } in &mut self.outages {
            let owed = sample.header().resolve(network).and_then(|it| self.debts.owed_since(&it));
            sample.steps.extend(owed.filter(|it| it.position <= *fired).map(Culprit::of));
        }
        let mut shares = self.share_out(listing);
        let lookbacks =
            self.share_out_the_unnamed(&mut shares, listing, (broken, earlier), network);
        for (outage, own) in self.outages.iter().zip(&mut shares) {
            // A sweep of 0.7.0 knows too little of what has worked.
            if self.debts.is_exact && own.iter().all(|it| outage.outranks(it.listed)) {
                own.clear();
            }
        }
        let spoken = shares.iter().flatten().filter(|it| it.listed.steps.is_empty());
        let spoken = BTreeSet::from_iter(spoken.map(|it| id_of(it.fault)));
        let mut goes_on = Vec::new();
        for ((outage, shares), lookbacks) in self.outages.iter_mut().zip(&shares).zip(lookbacks) {
            let is_unswept = outage.sample.seen > self.debts.swept();
            let at = self.debts.swept();
            let awaits_an_install = shares.is_empty()
                && !is_unswept
                && outage.is_mended_by(
                    &outage.changes_near(&self.uninstalled, true, network),
                    (ledger, at),
                    network,
                );
            outage.mended_at = awaits_an_install.then_some(at);
            // A confirmation takes no position, so nothing else would call for the next sweep.
            self.is_stale |= awaits_an_install;
            let seems_mended =
                shares.is_empty() && !outage.sample.is_waived(listing.waivers, network);
            if !(seems_mended
                && outage.is_out_of_sight(&self.debts.unseen, (ledger, at), earlier, network))
            {
                outage.unseen.clear();
            }
            let is_unswept = is_unswept || awaits_an_install || !outage.unseen.is_empty();
            let Sample { fault, steps, probe, .. } = &mut outage.sample;
            let may_stand = self.too_complex.iter().any(|it| may_stand_in(fault, it));
            let stands = is_unswept || may_stand || !shares.is_empty();
            outage.lookbacks = if stands { Vec::new() } else { lookbacks };
            goes_on.push(stands || !outage.lookbacks.is_empty());
            steps.retain(|step| is_unswept || !listing.owed_by(step, probe.kind).is_empty());
            if !is_unswept && !shares.is_empty() {
                let steps = outage.sample.steps.len();
                outage.take(shares, &self.listed, network);
                // It names the rest of a debt that it has taken over only after the next sweep.
                self.is_stale |= outage.sample.steps.len() > steps;
                // One that several alerts had may now stand in the part of none, and needs its own.
                outage.causes.retain(|id| spoken.contains(id) || !listing.causes.contains_key(id));
            }
        }
        self.name_the_rest(listing, &shares, network);
        let mut goes_on = goes_on.into_iter();
        self.outages.extract_if(.., |_| goes_on.next() == Some(false)).collect()
    }

    /// The shares of each outage.
    fn share_out<'a>(&self, listing: &'a Listing) -> Vec<Vec<Share<'a>>> {
        let shared = self.shared_causes();
        let mut all = Vec::from_iter(self.outages.iter().map(|it| it.own_shares(listing, &shared)));
        for (index, outage) in self.outages.iter().enumerate() {
            // All that is left in its part may be another alert's.
            let mut own = std::mem::take(&mut all[index]);
            own.retain(|it| !it.destinations.is_empty() || !it.is_told_by(&all));
            let further = outage.further_shares(listing, (&own, &all), &self.listed);
            all[index] = own.into_iter().chain(further).collect();
        }
        all
    }

    /// Before an alert ends: a root cause that has none may stand on destinations which it had, but
    /// couldn't name. That is so if the cause was its own, or has a destination that was broken before it.
    ///
    /// Returns what the next sweep must find out for each alert.
    fn share_out_the_unnamed<'a>(
        &self,
        all: &mut [Vec<Share<'a>>],
        listing: &'a Listing,
        (broken, earlier): (&[Lookback], Position),
        network: &Network,
    ) -> Vec<Vec<Lookback>> {
        let mut untold = BTreeMap::from_iter(&listing.causes);
        for share in all.iter().flatten().filter(|it| it.listed.steps.is_empty()) {
            untold.remove(&id_of(share.fault));
        }
        let listed = self.samples.iter().filter(|it| it.is_listed && it.origin == Origin::Cause);
        let mut unlisted_at = BTreeMap::new();
        for sample in listed {
            let known = unlisted_at.entry(id_of(&sample.fault)).or_insert(earlier);
            *known = sample.unlisted_at.min(*known);
        }
        let mut room = MOST_LOOKBACKS;
        let share_out = |(outage, shares): (&Outage, &mut Vec<Share<'a>>)| {
            let mut lookbacks = Vec::new();
            let mut takes_over = |id: &Name, listed: &Sample| {
                if listed.fault.prefixes.is_some() || room == 0 {
                    return true;
                }
                if outage.lookbacks.is_empty() {
                    let before = *unlisted_at.get(id).unwrap_or(&earlier);
                    let at = outage.sample.opened.position.clamp(before, self.debts.swept());
                    let Probe { kind, intent, .. } = listed.probe.clone();
                    lookbacks.push(Lookback { at, within: listed.part.clone(), kind, intent });
                    room -= 1;
                }
                let mut own = outage.lookbacks.iter().filter(|it| broken.contains(it));
                own.any(|it| !intersection(&it.within, &listed.part).ranges().is_empty())
            };
            if shares.is_empty() {
                let own = untold.extract_if(.., |id, listed| {
                    outage.causes.contains(*id)
                        || outage.may_have_unnamed()
                            && outage.may_go_on_as(listed)
                            && !listing.gained.iter().any(|it| it.includes(listed, network))
                            && takes_over(id, listed)
                });
                let share =
                    |it: &'a Sample| Share { listed: it, fault: &it.fault, destinations: vec![] };
                shares.extend(own.map(|(_, listed)| share(listed)));
            }
            lookbacks
        };
        self.outages.iter().zip(all).map(share_out).collect()
    }

    /// A destination that no alert has goes to one of its root cause's: the first, unless it lies in
    /// a later one's part.
    fn name_the_rest(&mut self, listing: &Listing, shares: &[Vec<Share>], network: &Network) {
        let mut telling = BTreeMap::<Name, Vec<usize>>::new();
        for (index, shares) in shares.iter().enumerate() {
            let causes = shares.iter().filter(|it| it.listed.steps.is_empty());
            causes.for_each(|it| telling.entry(id_of(it.fault)).or_default().push(index));
        }
        for (id, mut indices) in telling {
            let listed = &listing.causes[&id];
            // What only a warning names has yet to be told.
            let is_grave = |it: &usize| self.outages[*it].is_as_grave_as(listed);
            if indices.iter().any(is_grave) {
                indices.retain(is_grave);
            }
            let vrf = network.past_vrf_id(&listed.header().vrf);
            let named = Destination::all(indices.iter().flat_map(|&it| self.outages[it].named()));
            let mut rest = Destination::all_of(&listed.fault);
            let mut mild = Destination::all(&listing.mild[&id]);
            mild.retain(|own| !rest.iter().any(|it| it.covers(own)));
            rest.append(&mut mild);
            // A list that has a prefix and one inside it may mean them in different VRFs.
            let is_beside = |it: &Destination| listed.fault.witness.addresses.contains(&it.words);
            let has = |it: &Destination, own: &Destination| {
                it.covers(own) && (it.prefix == own.prefix || !is_beside(it))
            };
            rest.retain(|own| !named.iter().any(|it| has(it, own)));
            for Destination { words, prefix, .. } in rest {
                let has_it = |it: &&usize| {
                    let part = &self.outages[**it].sample.part;
                    vrf.zip(prefix).is_some_and(|(vrf, dst)| part.covers(vrf, dst))
                };
                let index = *indices.iter().rfind(has_it).unwrap_or(&indices[0]);
                match &mut self.outages[index] {
                    outage if outage.joined.len() < MOST_JOINED => outage.joined.push(words),
                    outage => outage.names_all = false,
                }
            }
        }
    }
}
