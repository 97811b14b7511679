//! Decides which faults page.
//!
//! - Only a [`Sample`] begins an alert: a witness whose finding has stood for the time that alerts ask.
//! - Only a sweep ends one, by not listing it, and not while its repair may be in the record alone.
//! - Each sweep samples whatever it lists that doesn't page yet. So any sample may be dropped, in a
//!   storm or in doubt, at the cost of a later page.
//!
//! An alert therefore depends on the present tables, the waivers and this one record.

pub mod earlier;
mod following;
mod inheritance;
mod listing;
mod losses;
mod outage;
mod paging;
mod repairs;
mod sample;
mod sight;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_cluster::message::BlindSpot;
use hopcheck_cluster::{Uninstalled, UninstalledChange};
use hopcheck_ledger::{Base, Error, Head, Ledger};
use hopcheck_model::{Fault, Footprint, KeyRange, Match, Name, Network, Position, Scope, Waiver};
use serde::{Deserialize, Serialize};

pub use self::inheritance::LostAlert;
use self::inheritance::{Given, Inheritance, Lineage};
pub use self::losses::Loss;
use self::outage::Outage;
pub use self::paging::Paging;
use self::sample::Sample;
use self::sight::Blindness;
use self::verdicts::Reading;
use crate::register::{abridge, id_of};
use crate::sweep::{Debts, Lookback, Retirements, Sweep, Swept};
use crate::{network_of, stored};

/// Of samples, and of outages.
const MOST_KEPT: usize = 10_000;
/// So many of the samples may wait for a waiver to end.
const MOST_WAIVED: usize = 1000;
/// A round looks at this many samples.
const ROUND_SAMPLES: usize = 250;
/// A sweep audits this many outages' parts and destinations apart.
const MOST_WATCHES: usize = 1024;

/// Store it before anyone hears of what it says.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Pages {
    base: Base,
    debts: Debts,
    /// What the switches behind the alerts have come to owe since.
    ahead: Debts,
    reading: Reading,
    /// Oldest first.
    samples: Vec<Sample>,
    outages: Vec<Outage>,
    /// The waivers that a sweep has had the chance to retire something by.
    weighed: BTreeSet<Name>,
    inheritance: Inheritance,
    /// What releases up to 0.8.0 had in its place.
    #[serde(skip_serializing)]
    inherited: Vec<earlier::Inherited>,
    #[serde(skip_serializing)]
    unplaced: earlier::Unplaced,
    #[serde(skip)]
    retirements: Arc<Retirements>,
    lineage: Lineage,
    /// The destinations that the last sweep gave up on.
    too_complex: Vec<String>,
    /// When a sweep last found that retention had dropped steps which none had read.
    gap_ms: Option<u64>,
    /// When one last couldn't work out all that its steps had lost.
    unsure_ms: Option<u64>,
    /// The steps, unswept or unsampled, that only took back changes which were never installed.
    retractions: BTreeSet<Position>,
    /// Those in the cut of the last sweep that this leader has taken in.
    #[serde(skip)]
    uninstalled: Vec<UninstalledChange>,
    #[serde(skip)]
    blindness: Blindness,
    /// The sweep that is under way, and the last that this leader has taken in.
    #[serde(skip)]
    asked: Option<Asked>,
    #[serde(skip)]
    answered: Option<Asked>,
    /// The ids of the root causes that this last one listed.
    #[serde(skip)]
    listed: BTreeSet<Name>,
    /// The destinations that it listed for each of those that are worth an alert.
    #[serde(skip)]
    destinations: BTreeMap<Name, Vec<String>>,
    /// The witnesses that it gave for those, which are newer than the samples'.
    #[serde(skip)]
    found: BTreeMap<Name, Fault>,
    /// A sample has fired or been dropped since the last sweep began, or an alert waits for the next.
    #[serde(skip)]
    is_stale: bool,
}

/// All that pages depend on beside the ledger.
#[derive(Clone, Default)]
pub struct Conditions {
    /// For findings, with those that have ended.
    pub waivers: Vec<Waiver>,
    /// How long a finding must have stood. `None` while alerts are off.
    pub after_ms: Option<u64>,
    /// As they were when this position had been given out. They are needed only while
    /// [`Pages::needs_blind_spots`], or some switch has a backup's tables.
    pub blind: Option<(Vec<BlindSpot>, Position)>,
    /// At least the unswept steps that only took back changes which were never installed.
    pub retractions: Vec<Position>,
    pub now_ms: u64,
}

/// What a sweep was asked.
#[derive(Clone)]
struct Asked {
    base: Base,
    now_ms: u64,
    after_ms: Option<u64>,
    in_force: Vec<Waiver>,
    weighed: BTreeSet<Name>,
    watches: Vec<Scope>,
    /// How much had been inherited, and whether the switches had resynced.
    inherited: Given,
    is_resynced: bool,
}

/// A sweep that has yet to read the verdicts since the last, which may take long.
pub struct Errand {
    asked: Asked,
    debts: Debts,
    retiring: Vec<Waiver>,
    lookbacks: Vec<Lookback>,
    retractions: BTreeSet<Position>,
}

impl Errand {
    /// Where the last sweep was made.
    pub fn swept(&self) -> Position {
        self.debts.swept()
    }

    /// All verdicts through `at` must be stored, and no later one was when the errand was made.
    pub fn into_sweep(
        self,
        ledger: &Ledger,
        at: Position,
        uninstalled: &Uninstalled,
    ) -> Result<Sweep, Error> {
        let mut sweep = Sweep::up_to(at, ledger, self.debts, self.asked.now_ms)?;
        sweep.waivers = self.asked.in_force.into_iter().map(|it| it.expect).collect();
        (sweep.retiring, sweep.watches) = (self.retiring, self.asked.watches);
        (sweep.lookbacks, sweep.retractions) = (self.lookbacks, self.retractions);
        sweep.retractions.extend(&uninstalled.retractions);
        Ok(sweep)
    }
}

impl Conditions {
    pub fn in_force(&self) -> Vec<Waiver> {
        self.waivers.iter().filter(|it| it.is_in_force(self.now_ms * 1000)).cloned().collect()
    }
}

impl Pages {
    /// Leaves out the witnesses' paths, which the next sweep finds again.
    pub fn encode(&self) -> Vec<u8> {
        let mut own = self.clone();
        let outages = own.outages.iter_mut().map(|it| &mut it.sample);
        own.samples.iter_mut().chain(outages).for_each(|it| abridge(&mut it.fault));
        stored::encode(&own)
    }

    pub fn debts(&self) -> &Debts {
        &self.debts
    }

    /// Whether a new leader would page otherwise by the older copy. How far each has read is no news.
    pub fn has_news_for(&self, older: &Self) -> bool {
        fn brief(own: &Pages) -> impl PartialEq {
            let samples = own.samples.iter().filter(|it| it.is_listed || it.has_stood);
            let samples = samples.map(|it| (&it.probe, &it.opened, it.paged_ms, &it.awaited));
            let outages =
                own.outages.iter().map(|it| (it.alert(), &it.causes, &it.sample.steps, &it.unseen));
            let inherited = (own.inheritance.brief(), &own.retirements);
            let doubts = (&own.too_complex, own.gap_ms, own.unsure_ms);
            let firing = (Vec::from_iter(samples), Vec::from_iter(outages));
            (own.base, firing, &own.weighed, inherited, doubts, &own.retractions)
        }
        brief(self) != brief(older)
            || self.debts.has_news_for(&older.debts)
            || self.ahead.has_news_for(&older.ahead)
    }

    /// Notes the time of the verdicts so far. Call it often, and before anything else in a round.
    pub fn handle_progress(&mut self, head: &Head, conditions: &Conditions) {
        if std::mem::replace(&mut self.base, head.base) != head.base {
            // The first sweep of the new base says whether the outages go on.
            (self.reading, self.samples) = (Reading::at(Position(0), head), Vec::new());
            for outage in &mut self.outages {
                (outage.sample.seen, outage.lookbacks) = Default::default();
            }
            self.ahead = Debts::default();
        }
        // A later time is by a clock that was ahead of this one.
        let outages = self.outages.iter_mut().map(|it| &mut it.sample);
        let opened = self.samples.iter_mut().chain(outages).map(|it| &mut it.opened.unix_ms);
        opened
            .chain(&mut self.gap_ms)
            .chain(&mut self.unsure_ms)
            .for_each(|it| *it = conditions.now_ms.min(*it));
        self.follow_blind_spots(head, conditions);
        for Sample { awaits_an_edit_ms, .. } in &mut self.samples {
            awaits_an_edit_ms.take_if(|it| *it <= conditions.now_ms);
        }
        if conditions.after_ms.is_none() {
            // Sweeps go on, so their samples are there when alerts are turned on.
            self.reading = Reading::at(self.debts.swept().min(head.stored), head);
            self.samples.extend(self.outages.drain(..).map(Outage::into_sample));
        }
        let read = self.reading.through.min(self.debts.swept());
        self.retractions.extend(&conditions.retractions);
        self.retractions = self.retractions.split_off(&read.next());
        self.reading.mark(head, conditions.now_ms);
    }

    /// Whether [`Self::look`] would do anything.
    pub fn has_work(&self, ledger: &Ledger, conditions: &Conditions) -> bool {
        conditions.after_ms.zip(network_of(ledger).ok()).is_some_and(|(after_ms, network)| {
            let (old_ms, waivers) =
                (conditions.now_ms.saturating_sub(after_ms), conditions.in_force());
            self.reading.has_aged(old_ms)
                || self.samples.iter().any(|it| it.is_due(old_ms, &waivers, &network))
        })
    }

    /// Samples the verdicts that are old enough, and fires the newest samples that have stood since.
    /// Once it `is_late` it looks for no further break. After an error it may be called again.
    pub fn look(
        &mut self,
        ledger: &Ledger,
        conditions: &Conditions,
        is_late: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        let Some(after_ms) = conditions.after_ms else { return Ok(()) };
        let (_held, network) = (ledger.hold_history(), network_of(ledger)?);
        let (old_ms, waivers) = (conditions.now_ms.saturating_sub(after_ms), conditions.in_force());
        // Only a sweep can tell whether a retraction's finding is an outage that stood before.
        let sampled = self.reading.take(ledger, old_ms, &waivers)?.into_iter();
        self.samples.extend(sampled.filter(|it| !self.retractions.contains(&it.opened.position)));
        self.drop_spare_samples();

        let mut due = Vec::from_iter(0..self.samples.len());
        due.retain(|&it| self.samples[it].is_due(old_ms, &waivers, &network));
        let are_more_due = due.len() > ROUND_SAMPLES;
        // What a sweep has listed is known to be real, so no storm of verdicts holds it up.
        due.sort_by_key(|&it| (self.samples[it].is_listed, self.samples[it].opened.position));
        let due = BTreeSet::from_iter(due.into_iter().rev().take(ROUND_SAMPLES));
        let looked = Vec::from_iter(due.iter().map(|&it| self.samples[it].clone()));
        let now = ledger.head().stored;
        let standing = self.examine(ledger, looked, (now, conditions.now_ms), is_late)?;
        self.blindness.has_released &= are_more_due;

        let held = standing.iter().filter(|it| it.is_listed && it.is_held()).count();
        self.is_stale |= due.iter().filter(|&&it| self.samples[it].is_listed).count() > held;
        self.is_stale |= standing.iter().any(Sample::is_aside);
        let mut indexes = 0..;
        self.samples.retain(|_| !indexes.next().is_some_and(|it| due.contains(&it)));
        let (firing, waiting): (Vec<_>, Vec<_>) =
            standing.into_iter().partition(|it| it.is_due(old_ms, &waivers, &network));
        self.samples.extend(waiting);
        self.is_stale |= !firing.is_empty();
        let firing = self.allow_for_a_restore(firing, conditions.now_ms, (ledger, &network));
        self.fire(firing, conditions.now_ms);
        Ok(())
    }

    /// Whether a sweep could say anything new. One that was begun and has failed still could.
    pub fn needs_a_sweep(&self, head: &Head, conditions: &Conditions) -> bool {
        self.is_stale
            || self.asked.is_some()
            || self.debts.is_unfinished()
            || self.debts.swept() != head.stored
            || head.setup.as_ref().is_some_and(|it| self.has_inheritance_to_sweep(&it.network))
            || self.has_other_terms(head, conditions)
    }

    /// Whether this leader's last sweep, if any, was of another base or under other waivers.
    pub fn has_other_terms(&self, head: &Head, conditions: &Conditions) -> bool {
        self.answered.as_ref().is_none_or(|last| {
            last.base != head.base
                || last.in_force != conditions.in_force()
                || conditions.waivers.iter().any(|it| !last.weighed.contains(&it.id))
        })
    }

    /// Whether some alert fires, and so waits for a sweep to end it.
    pub fn is_paging(&self) -> bool {
        !self.outages.is_empty()
    }

    /// What to ask the shards. It takes the place of any sweep that is under way.
    pub fn begin_sweep(&mut self, head: &Head, conditions: &Conditions) -> Errand {
        self.handle_progress(head, conditions);
        let granted = conditions.waivers.iter().filter(|it| it.after <= head.stored);
        let fresh = Vec::from_iter(granted.clone().filter(|it| !self.weighed.contains(&it.id)));
        let mut debts = self.debts.clone();
        let (mut retiring, mut inherited) = (Vec::new(), Given::default());
        if let Some(network) = head.setup.as_ref().map(|it| &*it.network) {
            if !debts.is_exact {
                self.outages.iter().for_each(|it| it.add_to(&mut debts, network));
            }
            retiring.extend(fresh.iter().flat_map(|it| self.retiring(it, network)));
            self.note_waivers(&fresh, &retiring, network);
            inherited = self.give_inheritance(&mut debts, network);
        }
        let asked = Asked {
            base: head.base,
            now_ms: conditions.now_ms,
            after_ms: conditions.after_ms,
            in_force: conditions.in_force(),
            weighed: granted.map(|it| it.id.clone()).collect(),
            watches: head.setup.iter().flat_map(|it| self.watches(&it.network)).collect(),
            inherited,
            is_resynced: self.blindness.is_resynced(),
        };
        (self.is_stale, self.asked) = (false, Some(asked.clone()));
        let lookbacks = self.outages.iter().flat_map(|it| &it.lookbacks).cloned().collect();
        Errand { asked, debts, retiring, lookbacks, retractions: self.retractions.clone() }
    }

    /// Takes in the answer to the sweep that is under way. [Look](Self::look) before telling anyone,
    /// so that an outage which has only changed its root cause has an alert throughout.
    pub fn handle_swept(
        &mut self,
        ledger: &Ledger,
        swept: Swept,
        uninstalled: Uninstalled,
    ) -> Result<(), Error> {
        let network = network_of(ledger)?;
        let Some(asked) = self.asked.take().filter(|it| it.base == self.base) else {
            return Ok(());
        };
        let Swept {
            debts,
            found,
            standing,
            watched,
            broken,
            too_complex,
            has_gap,
            is_unsure,
            grown,
            retired,
        } = swept;
        let earlier = std::mem::replace(&mut self.debts, debts).swept().min(self.debts.swept());
        self.ahead.keep_after(self.debts.swept());
        (self.too_complex, self.weighed) = (too_complex, asked.weighed.clone());
        self.gap_ms = has_gap.then_some(asked.now_ms).or(self.gap_ms);
        self.unsure_ms = is_unsure.then_some(asked.now_ms).or(self.unsure_ms);
        self.samples.iter_mut().for_each(|it| it.is_unmodelled &= !it.is_listed);
        self.listed = standing.iter().map(id_of).collect();
        self.found = found.iter().map(|it| (id_of(&it.fault), it.fault.clone())).collect();
        self.debts.repaid = touched_by(&uninstalled.changes, &self.debts.repaid);
        self.debts.given_up.retain(|_, it| {
            *it = touched_by(&uninstalled.changes, it);
            !it.ranges().is_empty()
        });
        self.uninstalled = uninstalled.changes;
        self.take_listing((found, watched, grown), &asked, (&broken, earlier), (ledger, &network));
        self.review_inheritance(retired, &asked, (ledger, &network));
        self.review_repairs(&asked, ledger, &network);
        self.is_stale |= self.outages.iter().any(|it| !it.lookbacks.is_empty());
        self.drop_spare_samples();
        self.answered = Some(asked);
        Ok(())
    }

    /// A waiver can retire only a loss that had paged when it was granted. So this cuts it down to the
    /// VRFs that have one.
    fn retiring(&self, waiver: &Waiver, network: &Network) -> Vec<Waiver> {
        let all = self.samples.iter().chain(self.outages.iter().map(|it| &it.sample));
        let paged = all.filter(|it| it.paged_ms.is_some_and(|at| at <= waiver.granted_us / 1000));
        let lost = paged.flat_map(|it| it.losses(&self.debts, network));
        let own =
            lost.filter(|&(vrf, dst)| waiver.expect.matching.overlaps(&Match::route(vrf, dst)));
        let within = |vrf| {
            let mut own = waiver.clone();
            own.expect.matching.vrf = Some(vrf);
            own
        };
        BTreeSet::from_iter(own.map(|it| it.0)).into_iter().map(within).collect()
    }

    /// The oldest go, and of several with one probe all but the latest.
    fn drop_spare_samples(&mut self) {
        let (mut known, mut waived, mut kept) = (foldhash::HashSet::default(), 0, Vec::new());
        for sample in self.samples.drain(..).rev() {
            waived += usize::from(sample.is_dormant());
            let is_wanted = match sample.is_listed {
                true => true,
                false if sample.is_aside() => true,
                false if sample.has_stood => waived <= MOST_WAIVED,
                false => known.insert(sample.probe.clone()),
            };
            kept.extend(is_wanted.then_some(sample));
        }
        // It is stable, so those that a sweep has listed stay.
        kept.sort_by_key(|it| (!it.is_listed, it.is_aside()));
        kept.truncate(MOST_KEPT);
        self.samples = kept.into_iter().rev().collect();
    }
}

/// The part of a scope that these changes may bear on.
fn touched_by(changes: &[UninstalledChange], scope: &Scope) -> Scope {
    let mut parts = Vec::new();
    for change in changes {
        let Footprint::Routes(routes) = &change.footprint else { return scope.clone() };
        parts.extend(routes.iter().flat_map(|&(vrf, dst)| scope.within(KeyRange::of(vrf, dst))));
    }
    parts.into_iter().collect()
}
