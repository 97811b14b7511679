//! Looks in an audit for the findings of steps that the shards couldn't settle.
//!
//! A root cause that such a step opens pages by itself. One that stood before it may have gained a
//! second outage, so each destination that it lists becomes an alarm, which ends unless the step
//! brought its finding.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Position, Violation};

use super::alarm::Alarm;
use super::{Alarms, MOST_ALARMS, ROUND_ALARMS};
use crate::moments::moment_of;
use crate::probes::{listed_headers, meets};
use crate::register::Register;
use crate::{network_of, step_at};

const MOST_GUESSES: usize = 128;

impl Alarms {
    /// Whether the register has been audited since a step that is unsettled.
    pub fn can_learn_from(&self, register: &Register) -> bool {
        self.next_audited(register).is_some()
    }

    /// The next round examines the alarms that this makes.
    pub fn learn_from(
        &mut self,
        ledger: &Ledger,
        register: &Register,
        unix_ms: u64,
    ) -> Result<(), Error> {
        let (network, most) = (network_of(ledger)?, self.alarms.len() + ROUND_ALARMS);
        while let Some(position) = self.next_audited(register).filter(|_| self.alarms.len() < most)
        {
            self.unsettled.remove(&position);
            if position <= ledger.oldest() {
                continue;
            }
            let placed = step_at(ledger, position)?;
            let (footprint, opened) =
                (placed.step.footprint(), moment_of(&placed, &network, unix_ms));
            let earlier = register.open.values().filter(|it| it.tracked.opened.position < position);
            let guesses = earlier.map(|it| &it.tracked.fault.witness).flat_map(|witness| {
                let own = listed_headers(witness, &network).filter(|it| meets(&footprint, &it.0));
                own.map(|(header, listed)| Violation {
                    header: header.named(&network),
                    addresses: vec![listed.clone()],
                    ..witness.clone()
                })
            });
            for witness in guesses.take(MOST_GUESSES) {
                let mut alarm = Alarm::new(opened.clone(), &witness, false);
                alarm.is_guess = true;
                self.add(alarm);
            }
        }
        Ok(())
    }

    fn next_audited(&self, register: &Register) -> Option<Position> {
        let is_ready = Some(register.base) == self.base && self.alarms.len() < MOST_ALARMS;
        self.unsettled.first().copied().filter(|&it| is_ready && Some(it) <= register.audited)
    }
}
