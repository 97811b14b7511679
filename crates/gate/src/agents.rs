//! Which switches have had an agent, and which need none.
//!
//! Where some switches have agents, one that has none is probably changing unseen. An agent is known
//! by its first report: a timed resync that lists the switch's interfaces.

use std::collections::BTreeMap;

use hopcheck_messages::BlindCause;
use hopcheck_model::{Network, Step, SwitchId};
use hopcheck_order::{Sequencer, Trust, TrustedSwitch};
use serde::{Deserialize, Serialize};

use crate::blobs::{self, Blob, Blobs};
use crate::owners::Owners;
use crate::spots::Spot;

const SEEN: &str = "gate.agents";
const EXEMPT: &str = "gate.agentless";

/// This is a stored format.
#[derive(Default, Serialize, Deserialize)]
struct Seen {
    /// A bit for each switch that has had an agent. It is empty until one has.
    bits: Vec<u8>,
    /// When the last of them first reported, in Unix time. The others are blind from then, so that
    /// none pages while agents are being rolled out.
    latest_us: u64,
}

#[derive(Default)]
pub struct Agents {
    pub owners: Owners,
    seen: Seen,
    exempt: BTreeMap<SwitchId, Trust>,
    is_seen_unstored: bool,
    is_exempt_unstored: bool,
}

impl Seen {
    fn has(&self, switch: SwitchId) -> bool {
        self.bits.get(switch.index() / 8).is_some_and(|byte| byte >> (switch.0 % 8) & 1 == 1)
    }

    fn insert(&mut self, switch: SwitchId) {
        self.bits.resize(self.bits.len().max(switch.index() / 8 + 1), 0);
        self.bits[switch.index() / 8] |= 1 << (switch.0 % 8);
    }
}

impl Agents {
    pub(crate) fn new(blobs: &Blobs) -> Self {
        let seen = blobs::read(blobs, SEEN).unwrap_or_default();
        let exempt = blobs::read(blobs, EXEMPT).unwrap_or_default();
        Self { owners: Owners::new(blobs), seen, exempt, ..Self::default() }
    }

    pub fn handle_placed(&mut self, step: &Step, now_us: u64) {
        for change in step.changes.iter().filter(|it| it.is_an_agents_resync()) {
            self.owners.handle_claim(change.switch, change.seq);
            self.set_exemption(change.switch, None);
            if !self.seen.has(change.switch) {
                self.seen.insert(change.switch);
                (self.seen.latest_us, self.is_seen_unstored) = (now_us, true);
            }
        }
    }

    /// Those that have had one.
    pub(crate) fn switches(&self) -> impl Iterator<Item = SwitchId> {
        (0..self.seen.bits.len() as u32 * 8).map(SwitchId).filter(|&it| self.seen.has(it))
    }

    pub(crate) fn is_exempt(&self, switch: SwitchId) -> bool {
        self.exempt.contains_key(&switch)
    }

    /// An administrator's word that the switch needs no agent. It ends if one starts there.
    pub fn set_exemption(&mut self, switch: SwitchId, word: Option<Trust>) {
        self.is_exempt_unstored |= self.exempt.remove(&switch) != word;
        self.exempt.extend(word.map(|it| (switch, it)));
    }

    pub(crate) fn has_had_one(&self, switch: SwitchId) -> bool {
        self.seen.has(switch)
    }

    pub fn poll_blob(&mut self) -> Option<Blob> {
        if std::mem::take(&mut self.is_seen_unstored) {
            return Some(blobs::write(SEEN, &self.seen));
        }
        if std::mem::take(&mut self.is_exempt_unstored) {
            return Some(blobs::write(EXEMPT, &self.exempt));
        }
        self.owners.poll_blob()
    }

    pub fn exempt(&self, network: &Network) -> Vec<TrustedSwitch> {
        let present = self.exempt.iter().filter(|it| network.has_switch(*it.0));
        let named = |(&switch, trust): (&SwitchId, &Trust)| TrustedSwitch {
            switch: network.switch_name(switch).clone(),
            trust: trust.clone(),
        };
        present.map(named).collect()
    }

    /// A switch that reports its progress by other means goes stale if it stops, so it needs no agent.
    pub(crate) fn lacking<T>(
        &self,
        sequencer: &Sequencer<T>,
        network: &Network,
    ) -> impl Iterator<Item = (SwitchId, Spot)> {
        let slots = if self.seen.bits.is_empty() { 0 } else { network.switch_slots() as u32 };
        let lacks = move |&switch: &SwitchId| {
            !self.seen.has(switch)
                && !self.is_exempt(switch)
                && !sequencer.reports_progress(switch)
                && !sequencer.is_retired(switch)
        };
        let spot = Spot::new(BlindCause::NoAgent, self.seen.latest_us);
        (0..slots).map(SwitchId).filter(lacks).map(move |switch| (switch, spot.clone()))
    }
}
