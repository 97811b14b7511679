//! What a restore or a recovery does to the pages: a restored log inherits reasons to page, and never
//! reasons for silence.
//!
//! It may never have seen a lost prefix delivered, so it takes over the lost logs' debts. It may expect a
//! fault that was mended and came back since, so it keeps only the excuses that they had kept.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use hopcheck_cluster::message::{Ancestry, Restore};
use hopcheck_ledger::{Ledger, Query};
use hopcheck_model::{
    Change, End, Key, KeyRange, Kind, Match, Moment, Name, Network, Position, Prefix, Scope, Waiver,
};
use serde::{Deserialize, Serialize};

use super::outage::Outage;
use super::sample::{Origin, Sample};
use super::{Asked, Loss, Pages};
use crate::alerts::Alert;
use crate::moments::before;
use crate::step_at;
use crate::sweep::{Debts, Inherited, Retired, Retirements, difference, intersection};

/// For this long after a restore, a port may lack its link only because an edit has yet to be repeated.
const EDITS_S: u64 = 3600;

/// What an alert that fired in a lost log tells.
#[derive(Clone, Debug, Default)]
pub struct LostAlert {
    /// Of the log in which it began.
    pub generation: u64,
    pub starts_ms: u64,
    pub loss: Loss,
    /// Its root cause, and the destinations on which that stood. With none, they may be any.
    pub cause: Option<(String, Vec<Prefix>)>,
}

/// Each sweep is given it anew, up to the first that begins after the resyncs: until then the restored
/// tables may still deliver what was lost.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Inheritance {
    /// By rank. Those of a VRF that the network lacks stay until it has that.
    debts: Vec<Inherited>,
    /// What stood unexpectedly in a lost log, as in [`LostAlert::cause`].
    unexpected: BTreeSet<(String, Vec<Prefix>)>,
    /// What a lost log still expected, by root cause, of what the steps through a position did.
    excused: Vec<(Position, BTreeMap<String, Scope>)>,
    /// How many times it has grown, and how many of those a sweep after the resyncs has had.
    received: u64,
    settled: u64,
    /// The VRFs of the debts that were left after that, and what is waived in any VRF.
    missing: BTreeSet<Name>,
    waived: Vec<Match>,
    /// The inherited destinations that have been retired since.
    #[serde(skip)]
    retired: Scope,
}

/// How much of it a sweep was given.
#[derive(Clone, Default)]
pub(super) struct Given {
    received: u64,
    vrfs: BTreeSet<Name>,
}

/// Which log a record is of. Releases up to 0.7.0 don't say.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Lineage {
    log: Option<Ancestry>,
}

impl Inheritance {
    pub fn is_settled(&self) -> bool {
        self.settled == self.received
    }

    pub fn brief(&self) -> impl PartialEq {
        (self.received, self.settled, &self.debts, &self.waived)
    }

    pub fn add(&mut self, debts: impl IntoIterator<Item = Inherited>) {
        self.debts.extend(debts);
        self.debts.sort_by_cached_key(Inherited::rank);
        self.debts.dedup();
        self.received += 1;
    }

    /// Ends the backup's excuses that a lost log had seen end.
    fn end_excuses(&self, debts: &mut Debts, kept_through: Position, network: &Network) {
        for (through, left) in &self.excused {
            debts.end_excuses(*through, |cause, within| {
                left.get(cause).map(|it| intersection(it, within)).unwrap_or_default()
            });
        }
        for (unexpected, prefixes) in &self.unexpected {
            // An alert doesn't say in which VRF.
            let in_vrf = |(vrf, _)| prefixes.iter().map(move |&it| KeyRange::of(vrf, it));
            let all = match prefixes.is_empty() {
                true => Scope::everything(),
                false => network.vrfs().flat_map(in_vrf).collect(),
            };
            debts.end_excuses(kept_through, |cause, within| {
                if cause == unexpected { difference(within, &all) } else { within.clone() }
            });
        }
    }

    fn debts_in<'a>(&'a self, network: &'a Network) -> impl Iterator<Item = &'a Inherited> {
        self.debts.iter().filter(|it| network.past_vrf_id(&it.vrf).is_some())
    }
}

impl LostAlert {
    pub(super) fn debts(&self) -> impl Iterator<Item = Inherited> {
        let since =
            Moment { switch: self.loss.switch.clone(), ..before(Position(0), self.starts_ms) };
        self.loss.prefixes.iter().filter_map(move |(vrf, prefixes)| {
            Inherited::of_alert(vrf.clone(), prefixes, &since, self.generation)
        })
    }
}

impl Pages {
    /// For a record of a release that didn't say which log it is of. Its outbox knows the `generation`.
    pub fn assume_log(&mut self, mut log: Ancestry, generation: u64) {
        log.restores.retain(|it| it.unix_s <= generation);
        self.lineage.log.get_or_insert(log);
    }

    /// Call it before anything else. After a restore, each outage has to show anew that it stands.
    pub fn handle_log(&mut self, log: Ancestry) {
        self.upgrade_inheritance();
        if self.lineage.log.as_ref().is_some_and(|own| own.fork(&log).is_some()) {
            self.samples.extend(self.outages.drain(..).map(Outage::into_sample));
            self.inheritance.add([]);
        }
        self.lineage.log = Some(log);
    }

    /// The last that its log has been through.
    pub(super) fn restore(&self) -> Option<&Restore> {
        self.lineage.log.as_ref()?.restores.last()
    }

    /// Takes in a log node's copy from before a restore.
    pub fn handle_lost(&mut self, mut copy: Pages) {
        copy.upgrade_inheritance();
        let (own, generation) = (
            self.lineage.log.clone().unwrap_or_default(),
            copy.restore().map_or(0, |it| it.unix_s),
        );
        let log = copy.lineage.log.unwrap_or(Ancestry { restores: Vec::new(), ..own.clone() });
        let fork = own.fork(&log).unwrap_or_default();
        let (swept, ahead) = (copy.debts.swept(), copy.ahead.swept());
        // This log knows better what became of the losses of its own past.
        let is_past = generation == 0 || own.restores.iter().any(|it| it.unix_s == generation);
        let is_known = is_past && swept.max(ahead) <= fork;

        let Inheritance { mut debts, unexpected, excused, .. } = copy.inheritance;
        let excused = excused.into_iter().chain([(swept, copy.debts.excused())]);
        for own in excused.map(|(through, left)| (through.min(fork), left)) {
            if !self.inheritance.excused.contains(&own) {
                self.inheritance.excused.push(own);
            }
        }
        self.inheritance.unexpected.extend(unexpected);
        copy.debts.append(copy.ahead);
        debts.extend(Inherited::of_record(&copy.debts, generation, fork, is_known));
        self.inheritance.add(debts);
        self.is_stale = true;
    }

    /// Likewise the alerts that fired then.
    pub fn handle_lost_alerts(&mut self, alerts: &[LostAlert]) {
        self.inheritance.unexpected.extend(alerts.iter().filter_map(|it| it.cause.clone()));
        self.inheritance.add(alerts.iter().flat_map(LostAlert::debts));
        self.is_stale = true;
    }

    /// They are stored apart from the record, since they seldom change. Store them before it.
    pub fn retirements(&self) -> &Arc<Retirements> {
        &self.retirements
    }

    pub fn with_retirements(self, retirements: Retirements) -> Self {
        Self { retirements: retirements.into(), ..self }
    }

    /// Whether a sweep could settle what is inherited.
    pub(super) fn has_inheritance_to_sweep(&self, network: &Network) -> bool {
        self.blindness.is_resynced()
            && (!self.inheritance.is_settled()
                || self.inheritance.debts_in(network).next().is_some())
    }

    /// Notes the waivers that no sweep has weighed, and those among them that are `retiring`.
    pub(super) fn note_waivers(
        &mut self,
        fresh: &[&Waiver],
        retiring: &[Waiver],
        network: &Network,
    ) {
        let Some(&Restore { unix_s, .. }) = self.restore() else { return };
        let all = fresh.iter().map(|&it| (it, false)).chain(retiring.iter().map(|it| (it, true)));
        for (Waiver { expect, granted_us, .. }, has_paged) in all {
            if expect.kind == Kind::BlackHole && granted_us / 1_000_000 >= unix_s {
                let own = (&expect.matching, has_paged);
                Arc::make_mut(&mut self.retirements).note_waiver(unix_s, own, network);
                let debts = &mut self.inheritance.debts;
                debts.retain_mut(|it| network.past_vrf_id(&it.vrf).is_some() || it.waive(expect));
            }
        }
    }

    /// Alters the debts that a sweep begins with.
    pub(super) fn give_inheritance(&self, debts: &mut Debts, network: &Network) -> Given {
        let (own, kept_through) = (&self.inheritance, self.restore().map(|it| it.kept_through));
        debts.inherit(&own.debts, &self.retirements, network);
        own.end_excuses(debts, kept_through.unwrap_or_default(), network);
        let vrfs = own.debts_in(network).map(|it| it.vrf.clone()).collect();
        Given { received: own.received, vrfs }
    }

    /// Call it after each sweep.
    pub(super) fn review_inheritance(
        &mut self,
        mut retired: Vec<Retired>,
        asked: &Asked,
        (ledger, network): (&Ledger, &Network),
    ) {
        let Asked { inherited: Given { received, vrfs }, in_force, .. } = asked;
        let began_resynced =
            asked.is_resynced && self.answered.as_ref().is_some_and(|it| it.is_resynced);
        let last = self.restore().map(|it| (it.unix_s, it.kept_through));
        // Until the first restore there is nothing to note.
        let (unix_s, kept_through) = last.unwrap_or((0, self.debts.swept()));
        // The backup's last steps are older than the lost log's debts.
        retired.retain(|it| it.position > kept_through);
        if !retired.is_empty() {
            Arc::make_mut(&mut self.retirements).note_steps(unix_s, retired.into_iter());
        }
        let own = &mut self.inheritance;
        own.retired = self.retirements.among(&own.debts, network);
        let is_old_news = |step| is_first_resync(step, kept_through, ledger);
        let has_changed = self.debts.forgive(&own.retired, is_old_news);
        self.is_stale |= has_changed;
        if began_resynced && !has_changed && *received == own.received {
            own.debts.retain(|it| !vrfs.contains(&it.vrf));
            own.missing = own.debts.iter().map(|it| it.vrf.clone()).collect();
            (own.settled, own.unexpected, own.excused) = (*received, BTreeSet::new(), Vec::new());
        }
        let waived = in_force.iter().map(|it| &it.expect).filter(|it| it.kind == Kind::BlackHole);
        own.waived = waived.map(|it| it.matching).filter(|_| !own.missing.is_empty()).collect();
    }

    /// Of the samples that would fire, returns those that do, and keeps those that wait. A sweep samples
    /// the others again if they count.
    pub(super) fn allow_for_a_restore(
        &mut self,
        mut samples: Vec<Sample>,
        now_ms: u64,
        (ledger, network): (&Ledger, &Network),
    ) -> Vec<Sample> {
        let Some(&Restore { unix_s, kept_through, .. }) = self.restore() else { return samples };
        // A first resync shows the lost log's loss once more.
        samples.retain(|it| {
            let header = it.header().resolve(network).filter(|_| !it.steps.is_empty());
            !(header.is_some_and(|it| self.inheritance.retired.holds(Key::of(&it)))
                && is_first_resync(it.opened.position, kept_through, ledger))
        });
        let until_ms = (unix_s + EDITS_S) * 1000;
        let may_lack_an_edit = |it: &mut Sample| {
            let ends_unlinked = it.fault.witness.paths.iter().any(|it| it.end == End::UnlinkedPort);
            now_ms < until_ms
                && (ends_unlinked || it.is_of_an_unlinked_port())
                && (it.origin != Origin::Verdict
                    || is_first_resync(it.opened.position, kept_through, ledger))
        };
        let waiting = samples.extract_if(.., may_lack_an_edit).filter(|it| it.is_listed);
        self.samples.extend(waiting.map(|it| Sample { awaits_an_edit_ms: Some(until_ms), ..it }));
        samples
    }

    /// One for each VRF that the network lacks, in which a lost log owed something that isn't waived.
    pub(super) fn alerts_of_missing_vrfs(&self) -> Vec<Alert> {
        let Inheritance { debts, missing, waived, .. } = &self.inheritance;
        let is_waived = |dst: Prefix| {
            waived.iter().any(|it| it.covers(&Match { dst: Some(dst.into()), ..Match::ANY }))
        };
        let mut by_vrf = BTreeMap::<&Name, (&Moment, BTreeSet<Prefix>)>::new();
        for debt in debts.iter().filter(|it| missing.contains(&it.vrf)) {
            let own = by_vrf.entry(&debt.vrf).or_insert((debt.since(), BTreeSet::new()));
            own.1.extend(debt.prefixes().filter(|&it| !is_waived(it)));
        }
        let alerts = by_vrf.into_iter().filter_map(|(vrf, (since, prefixes))| {
            let loss = Loss::new(since.switch.clone(), prefixes.iter().map(|&it| (vrf, it)))?;
            Some(Alert::of_missing_vrf(vrf, loss, since.unix_ms))
        });
        alerts.collect()
    }
}

/// Whether the step is one in which switches sent their tables for the first time since the restore.
fn is_first_resync(position: Position, kept_through: Position, ledger: &Ledger) -> bool {
    let is_first = |change: &Change| {
        let positions = kept_through.next()..=Position(position.0 - 1);
        let mut query = Query { positions, switch: Some(change.switch), ..Query::default() };
        let mut is_first = change.may_skip();
        while is_first {
            let searched = ledger.search(&query, |_, record| {
                let mut own = record.step.changes.iter().filter(|it| it.switch == change.switch);
                is_first = !own.any(Change::may_skip);
                if is_first { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
            match searched {
                Ok(Some(at)) => query.positions = kept_through.next()..=Position(at.0 - 1),
                Ok(None) => break,
                Err(_) => return false,
            }
        }
        is_first
    };
    (kept_through.max(ledger.oldest()).next()..=ledger.head().position).contains(&position)
        && step_at(ledger, position)
            .is_ok_and(|it| it.step.edits.is_empty() && it.step.changes.iter().all(is_first))
}
