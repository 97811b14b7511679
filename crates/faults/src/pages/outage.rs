//! A sample that has fired, and which samples share its alert.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Fault, Kind, Name, Network, Position, Row, TrackedFault};
use serde::{Deserialize, Serialize};

use super::following::Destination;
use super::sample::{Origin, Sample};
use super::{MOST_KEPT, Pages};
use crate::alerts::{Alert, SHOWN_ADDRESSES, Source};
use crate::probes::prefix_of;
use crate::register::{id_of, tracked};
use crate::replay::Probe;
use crate::sweep::{Debts, Lookback, union};

/// A root cause has this many alerts for one destination, as it cuts off more and more. Others share them.
const MOST_APART: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Outage {
    pub sample: Sample,
    /// Its alert's label `fault`, which stays while it fires.
    pub id: Name,
    /// Its label `position`, if that root cause had an alert already.
    pub apart: Option<Position>,
    /// The ids of the root causes that it speaks for.
    pub causes: BTreeSet<Name>,
    /// The last step when it fired.
    pub fired: Position,
    /// The finding by which it did.
    pub finding: Probe,
    /// What its root causes affect beyond its own destinations. It names these, but they may yet page.
    #[serde(default)]
    pub joined: Vec<String>,
    /// The last sweep had room to name all its destinations.
    #[serde(default)]
    pub names_all: bool,
    /// It seems mended only by the steps with which these switches' tables ceased to be known.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unseen: BTreeMap<Name, Position>,
    /// All that it named is mended. It ends with the next sweep, unless one of these finds a fault.
    #[serde(skip)]
    pub lookbacks: Vec<Lookback>,
    /// The last sweep found it mended on this cut, but only by a change that isn't installed.
    #[serde(skip)]
    pub mended_at: Option<Position>,
}

impl Outage {
    pub fn new(sample: Sample, id: Name, apart: Option<Position>) -> Self {
        let (causes, fired, finding) = ([id.clone()].into(), sample.seen, sample.probe.clone());
        let (joined, unseen, names_all, lookbacks, mended_at) = Default::default();
        Self {
            sample,
            id,
            apart,
            causes,
            fired,
            finding,
            joined,
            unseen,
            names_all,
            lookbacks,
            mended_at,
        }
    }

    pub fn tracked(&self) -> TrackedFault {
        let Sample { fault, opened, blast, .. } = &self.sample;
        let mut own = tracked(fault, opened, false);
        own.fault.witness.addresses = self.named().cloned().collect();
        TrackedFault { id: self.id.clone(), blast: *blast, ..own }
    }

    pub fn named(&self) -> impl Iterator<Item = &String> {
        self.sample.fault.witness.addresses.iter().chain(&self.joined)
    }

    /// Storing it may have cut its list short, too.
    pub fn may_have_unnamed(&self) -> bool {
        !self.names_all || self.sample.fault.prefixes.is_some()
    }

    pub fn alert(&self) -> Alert {
        let alert = Alert::of_fault(&self.tracked(), self.sample.is_mild);
        let Sample { fault, opened, .. } = &self.sample;
        let listed = self.named().map(|it| prefix_of(it).filter(|_| fault.prefixes.is_none()));
        let source = Source {
            switch: opened.switch.clone().filter(|_| !opened.or_before && !opened.unsure),
            vrf: fault.witness.header.vrf.clone(),
            destinations: listed.collect::<Option<_>>().unwrap_or_default(),
        };
        self.apart.into_iter().fold(Alert { source: Some(source), ..alert }, Alert::apart)
    }

    pub fn into_sample(self) -> Sample {
        self.sample
    }

    /// Makes debts of the destinations that it shows to have been delivered, before the sweeps of `debts`.
    pub fn add_to(&self, debts: &mut Debts, network: &Network) {
        let Sample { fault: Fault { witness, .. }, opened, is_mild, .. } = &self.sample;
        let has_worked =
            [witness.finding, self.finding.row].iter().flatten().any(|it| *it != Row::DeadEnd);
        let is_lost = witness.kind == Kind::BlackHole && !is_mild && has_worked;
        // Other sources or ports may have been dropped all along. A sweep's witness may be one of those.
        let Some(shown) = self.finding.header.resolve(network) else { return };
        if is_lost && opened.position <= debts.swept() {
            let whole = witness.addresses.iter().filter_map(|it| it.parse().ok());
            whole.for_each(|dst| debts.owe_if_unknown((&shown, dst), opened));
        }
    }

    pub fn is_as_grave_as(&self, other: &Sample) -> bool {
        self.sample.is_as_grave_as(other)
    }

    /// Even a warning may, until a graver fault has its own alert.
    pub fn may_go_on_as(&self, other: &Sample) -> bool {
        self.sample.fault.witness.topic() == other.fault.witness.topic()
            && self.sample.header().vrf == other.header().vrf
    }

    /// As routes converge, one failure gives a destination a root cause on switch after switch.
    fn is_one_incident_with(&self, other: &Sample) -> bool {
        other.opened.position <= self.fired
            && self.is_as_grave_as(other)
            && self.may_go_on_as(other)
            && {
                let [own, others] = [&self.sample, other].map(|it| Destination::all_of(&it.fault));
                own.iter().any(|own| others.iter().any(|it| own.covers(it) || it.covers(own)))
            }
    }

    /// Whether the sample would tell nobody of anything new. `is_fresh` if this has only just fired.
    fn speaks_for(&self, other: &Sample, id: &Name, is_fresh: bool) -> bool {
        let own = &self.sample;
        let is_of_its_step = own.origin == Origin::Verdict
            && !other.opened.or_before
            && other.opened.position > other.unlisted_at
            && other.opened.position == own.opened.position;
        let is_of_its_cause = self.causes.contains(id)
            && (is_fresh
                || other.origin == Origin::Cause
                || other.origin == Origin::Denied && other.opened.or_before
                || own.shows(other) && !self.is_outgrown_by(other));
        // A prefix that several switches withdraw is one outage, and is named after the first.
        let is_lost_alike =
            other.is_lost_everywhere() && own.is_lost_everywhere() && own.shows(other);
        let is_owed_alike = !own.steps.is_disjoint(&other.steps);
        self.is_as_grave_as(other)
            && (is_of_its_step || is_of_its_cause || is_lost_alike || is_owed_alike)
            || self.is_one_incident_with(other)
    }

    /// Whether a later verdict shows more than another path into the same fault.
    fn is_outgrown_by(&self, other: &Sample) -> bool {
        let Probe { header, intent, row, .. } = &other.probe;
        other.origin == Origin::Verdict
            && other.opened.position > self.fired
            && (*header != self.finding.header || intent.is_some() || *row == Some(Row::CutsOff))
    }

    /// Whether a later verdict has found its finding new. It was mended then, though no sweep saw that.
    fn has_come_back_as(&self, other: &Sample, id: &Name) -> bool {
        other.origin == Origin::Verdict
            && other.opened.position > self.fired
            && other.probe == self.finding
            && self.causes.contains(id)
    }

    fn add(&mut self, other: Sample, id: Name) {
        let own = &mut self.sample;
        let known = &mut own.fault.witness.addresses;
        for address in other.fault.witness.addresses {
            match other.origin {
                _ if known.contains(&address) => {}
                Origin::Denied => known.insert(0, address),
                _ if known.len() < SHOWN_ADDRESSES => known.push(address),
                _ => {}
            }
        }
        self.joined.retain(|it| !known.contains(it));
        if other.origin != Origin::Cause {
            own.part = union([&own.part, &other.part]);
        }
        own.steps.extend(other.steps);
        own.seen = own.seen.max(other.seen);
        self.causes.insert(id);
    }
}

impl Pages {
    /// Gives each sample an alert: one that fires already, or its own.
    pub(super) fn fire(&mut self, mut samples: Vec<Sample>, now_ms: u64) {
        // A verdict knows best which change and rule to blame.
        samples.sort_by_key(|it| (it.is_mild, it.origin != Origin::Verdict, it.opened.position));
        let older = self.outages.len();
        for mut sample in samples {
            let (id, position) = (id_of(&sample.fault), sample.opened.position);
            let namesakes = (0..self.outages.len()).filter(|&it| self.outages[it].id == id);
            let namesakes = Vec::from_iter(namesakes);
            let has_label = |apart| namesakes.iter().find(|&&it| self.outages[it].apart == apart);
            let apart = has_label(None).map(|_| position);
            let again = self.outages.iter().position(|it| it.has_come_back_as(&sample, &id));
            if let Some(index) = again.filter(|_| has_label(apart).is_none()) {
                // Another change is to blame, so it pages anew, and the new alert speaks for the old.
                let earlier = &mut self.outages[index];
                sample.steps.append(&mut earlier.sample.steps);
                sample.paged_ms = earlier.sample.paged_ms;
                if earlier.causes.len() > 1 {
                    let named = &mut sample.fault.witness.addresses;
                    let mut others = std::mem::take(&mut earlier.sample.fault.witness.addresses);
                    others.retain(|it| !named.contains(it));
                    named.append(&mut others);
                }
                let causes = std::mem::take(&mut earlier.causes);
                *earlier = Outage { causes, ..Outage::new(sample, id, apart) };
                continue;
            }
            let mut all = self.outages.iter().enumerate();
            let alike = namesakes.iter().copied();
            let alike = alike.filter(|&it| self.outages[it].is_as_grave_as(&sample));
            let shared = (all.position(|(index, it)| it.speaks_for(&sample, &id, index >= older)))
                .or(alike.clone().find(|&it| self.outages[it].apart == apart))
                .or(alike.filter(|&it| self.outages[it].sample.shows(&sample)).nth(MOST_APART));
            match shared {
                Some(index) => self.outages[index].add(sample, id),
                None if self.outages.len() >= MOST_KEPT => {}
                None => {
                    sample.paged_ms.get_or_insert(now_ms);
                    for older in self.outages.iter_mut().filter(|it| it.causes.contains(&id)) {
                        older.joined.retain(|it| !sample.fault.witness.addresses.contains(it));
                    }
                    self.outages.push(Outage::new(sample, id, apart));
                }
            }
        }
    }
}
