//! An administrator's word on switches whose tables aren't known.

use hopcheck_model::{Name, SwitchId};
use hopcheck_order::Trust;

use crate::leader::Leader;
use crate::message::{TrustOrder, TrustTerm};

const MOST_REASON_BYTES: usize = 1024;
const MOST_SECONDS: u64 = 366 * 86_400;

impl Leader {
    /// It is all or nothing, and is durable once any later entry is.
    pub fn set_trust(&mut self, order: TrustOrder) -> Result<(), String> {
        let TrustOrder { switches, term, reason, sender, .. } = order;
        let id = |name: &Name| {
            self.network.switch_id(name).ok_or_else(|| format!("there is no switch {name:?}"))
        };
        let switches: Vec<SwitchId> = switches.iter().map(id).collect::<Result<_, _>>()?;
        if switches.is_empty() {
            return Err("name at least one switch".into());
        }
        let until_us = match term {
            TrustTerm::Seconds(seconds @ 1..=MOST_SECONDS) => {
                Some(self.now_us + seconds * 1_000_000)
            }
            TrustTerm::Seconds(_) => return Err("vouch for between a second and a year".into()),
            TrustTerm::Retired | TrustTerm::Withdrawn | TrustTerm::Agentless => None,
        };
        let is_given = term != TrustTerm::Withdrawn;
        if is_given && (reason.trim().is_empty() || reason.len() > MOST_REASON_BYTES) {
            return Err(format!("this needs a reason, of up to {MOST_REASON_BYTES} bytes"));
        }
        let trust =
            is_given.then_some(Trust { reason, by: sender, since_us: self.now_us, until_us });
        for switch in switches {
            if matches!(term, TrustTerm::Agentless | TrustTerm::Withdrawn) {
                self.gating.blind.agents.set_exemption(switch, trust.clone());
            }
            if term == TrustTerm::Retired {
                self.gating.blind.handle_retired(switch);
            }
            // A retirement ends only when the switch reports again.
            if term == TrustTerm::Retired
                || term != TrustTerm::Agentless && !self.sequencer.is_retired(switch)
            {
                self.sequencer.set_trust(switch, trust.clone(), self.now_us);
            }
        }
        self.next_dating_us = 0;
        self.log_roster();
        self.log_agents();
        self.log_blind_spots();
        Ok(())
    }
}
