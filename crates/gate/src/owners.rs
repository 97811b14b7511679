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

type Page = BTreeMap<SwitchId, Seq>;

#[derive(Default)]
pub struct Owners {
    /// By switch, and 0 for none. Every progress report is held against it.
    claims: Vec<Seq>,
    unstored: BTreeSet<u32>,
}

impl Owners {
    pub(crate) fn new(blobs: &Blobs) -> Self {
        let mut owners = Self::default();
        let pages = blobs.keys().filter(|name| name.starts_with(PAGE));
        for page in pages.filter_map(|name| blobs::read::<Page>(blobs, name)) {
            page.into_iter().for_each(|(switch, seq)| owners.handle_claim(switch, seq));
        }
        Self { unstored: BTreeSet::new(), ..owners }
    }

    pub(crate) fn handle_claim(&mut self, switch: SwitchId, seq: Seq) {
        self.claims.resize(self.claims.len().max(switch.index() + 1), Seq(0));
        self.claims[switch.index()] = seq;
        self.unstored.insert(switch.0 / SWITCHES_A_PAGE);
    }

    pub(crate) fn poll_blob(&mut self) -> Option<Blob> {
        let number = self.unstored.pop_first()?;
        let switches = (number * SWITCHES_A_PAGE..).take(SWITCHES_A_PAGE as usize).map(SwitchId);
        let page: Page = switches.filter_map(|it| Some((it, self.claim_of(it)?))).collect();
        Some(blobs::write(&format!("{PAGE}{number}"), &page))
    }

    fn claim_of(&self, switch: SwitchId) -> Option<Seq> {
        self.claims.get(switch.index()).copied().filter(|&it| it > Seq(0))
    }

    /// A claim is logged ahead of its step, and counts only if the step is there too.
    pub fn latest_claim<T>(&self, switch: SwitchId, sequencer: &Sequencer<T>) -> Option<Seq> {
        self.claim_of(switch).filter(|&it| it <= sequencer.placed_seq(switch))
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
