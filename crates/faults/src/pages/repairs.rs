//! Pages for a finding that is mended in the record alone.
//!
//! A sample that a look finds mended, or that a sweep no longer lists, is *set aside*. Only a sweep is told
//! which changes aren't installed, so the next one decides. If the finding stands without those, it
//! fires once they are watched, which their sender's first wait may bring about at any time.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Network, Position};

use super::outage::Outage;
use super::sample::Sample;
use super::{Asked, Pages, touched_by};
use crate::register::id_of;
use crate::replay::lives;
use crate::sweep::{intersection, union};

/// A sweep replays so many samples without the changes near them. The others wait for the next.
const MOST_REPLAYS: usize = 16;

impl Sample {
    /// One that a sweep has listed is known to count as far as `swept`.
    pub(super) fn set_aside(self, swept: Position) -> Self {
        let has_stood = self.has_stood || self.is_listed;
        let seen = if self.is_listed { self.seen.max(swept) } else { self.seen };
        Self { is_listed: false, has_stood, seen, is_unmodelled: true, ..self }
    }

    /// Whether it had ended, and what the repairs mend is a later finding that may have been expected.
    fn gave_way_to_a_meant_one(
        &self,
        repairs: &BTreeSet<Position>,
        ledger: &Ledger,
    ) -> Result<bool, Error> {
        for repair in repairs.iter().rev().take(MOST_REPLAYS) {
            let (probes, before) = ([(self.seen, &self.probe)], Position(repair.0 - 1));
            if let Some(life) = lives(ledger, &probes, before, &|| false)?.pop().flatten() {
                let is_later = life.began.is_some_and(|it| it.position > self.opened.position);
                return Ok(is_later && life.may_be_meant);
            }
        }
        Ok(false)
    }

    pub(super) fn is_aside(&self) -> bool {
        self.is_unmodelled && !self.is_listed
    }
}

impl Pages {
    /// Whether all is known to be installed that the log has up to here.
    pub(super) fn is_installed_through(&self, last: Position) -> bool {
        self.answered.is_some() && self.debts.swept() >= last && self.uninstalled.is_empty()
    }

    /// Fires, keeps or drops each sample that is aside, after a sweep.
    pub(super) fn review_repairs(&mut self, asked: &Asked, ledger: &Ledger, network: &Network) {
        let at = self.debts.swept();
        let aside = self.samples.extract_if(.., |it| it.is_aside() && it.opened.position <= at);
        let mut aside = Vec::from_iter(aside.filter(|it| !it.is_waived(&asked.in_force, network)));
        let Some(after_ms) = asked.after_ms else { return };
        let pending = touched_by(&self.uninstalled, &union(aside.iter().map(|it| &it.part)));
        aside.retain(|it| !intersection(&it.part, &pending).ranges().is_empty());
        self.is_stale |= !aside.is_empty();
        // The last go first: those that are known to count, and then the newest.
        aside.sort_by_key(|it| (it.has_stood, it.opened.position));
        self.samples.extend(aside.drain(..aside.len().saturating_sub(MOST_REPLAYS)));
        for sample in aside {
            let own = Outage::new(sample.clone(), id_of(&sample.fault), None);
            let [watched, all] = [true, false].map(|must_be_watched| {
                own.changes_near(&self.uninstalled, must_be_watched, network)
            });
            let is_due = sample.opened.unix_ms + after_ms <= asked.now_ms;
            if is_due && own.is_mended_by(&watched, (ledger, at), network) {
                if self.fire_in_spite_of(&watched, &sample, asked, ledger).is_err() {
                    self.samples.push(sample);
                }
            } else if own.is_mended_by(&all, (ledger, at), network) {
                self.samples.push(sample);
            }
        }
    }

    fn fire_in_spite_of(
        &mut self,
        repairs: &BTreeSet<Position>,
        sample: &Sample,
        asked: &Asked,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        if sample.gave_way_to_a_meant_one(repairs, ledger)? {
            return Ok(());
        }
        let mut firing = vec![Sample { is_unmodelled: false, ..sample.clone() }];
        if let Some(first) = repairs.first().filter(|_| !sample.has_stood) {
            let before = (Position(first.0 - 1), asked.now_ms);
            firing = self.examine_at(ledger, firing, before, true, &|| false)?.0;
            firing.retain(|it| !it.is_held());
        }
        let older = self.outages.len();
        self.fire(firing, asked.now_ms);
        self.outages[older..].iter_mut().for_each(|it| it.mended_at = Some(self.debts.swept()));
        Ok(())
    }
}
