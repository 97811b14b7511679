//! Which agent owns each switch.
//!
//! An agent claims its switch with a resync, and a `seq` is given only once, so the log has one
//! latest claim. Its agent is the owner. An earlier one ends once it has read that claim. Until
//! then its progress reports, whose `seq`s are from before the claim, must not make the switch known.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Seq, SwitchId};
use hopcheck_order::{Progress, Sequencer};

use crate::blobs::{self, Blob, Blobs};

/// Each page has the `seq`s of its switches' latest claims. This is a stored format.
const PAGE: &str = "gate.owners.";
const SWITCHES_A_PAGE: u32 = 128;

#[derive(Default)]
pub struct Owners {
    pages: BTreeMap<u32, BTreeMap<SwitchId, Seq>>,
    unstored: BTreeSet<u32>,
}

impl Owners {
    pub(crate) fn new(blobs: &Blobs) -> Self {
        let page = |name: &hopcheck_model::Name| {
            Some((name.strip_prefix(PAGE)?.parse().ok()?, blobs::read(blobs, name)?))
        };
        Self { pages: blobs.keys().filter_map(page).collect(), unstored: BTreeSet::new() }
    }

    pub(crate) fn handle_claim(&mut self, switch: SwitchId, seq: Seq) {
        let number = switch.0 / SWITCHES_A_PAGE;
        self.pages.entry(number).or_default().insert(switch, seq);
        self.unstored.insert(number);
    }

    pub(crate) fn poll_blob(&mut self) -> Option<Blob> {
        let number = self.unstored.pop_first()?;
        Some(blobs::write(&format!("{PAGE}{number}"), &self.pages[&number]))
    }

    /// A claim is logged ahead of its step, and counts only if the step is there too.
    pub fn latest_claim<T>(&self, switch: SwitchId, sequencer: &Sequencer<T>) -> Option<Seq> {
        let seq = *self.pages.get(&(switch.0 / SWITCHES_A_PAGE))?.get(&switch)?;
        (seq <= sequencer.placed_seq(switch)).then_some(seq)
    }

    /// Whether a report is from before the latest claim.
    pub fn has_outdated<T>(&self, report: &Progress, sequencer: &Sequencer<T>) -> bool {
        self.latest_claim(report.switch, sequencer).is_some_and(|it| report.last_seq < it)
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::Position;

    use super::*;

    #[test]
    fn a_new_leader_knows_the_claims_whose_steps_it_has() {
        let (mut old, switch) = (Owners::default(), SwitchId(200));
        old.handle_claim(SwitchId(0), Seq(9));
        old.handle_claim(switch, Seq(5));
        let stored = std::iter::from_fn(|| old.poll_blob()).map(|(name, it)| (name, it.unwrap()));
        let owners = Owners::new(&stored.collect());
        let is_outdated = |last_seq, placed| {
            let sequencer = Sequencer::<()>::without_clock([Seq(placed); 201], Position(0));
            let report = Progress::new(switch, 1, Seq(last_seq));
            owners.has_outdated(&report, &sequencer)
        };
        assert_eq!([is_outdated(4, 5), is_outdated(5, 7), is_outdated(4, 4)], [true, false, false]);
    }
}
