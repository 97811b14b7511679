//! Finds the verdicts that were expected only while waivers lasted.
//!
//! They are read apart from the others and a few at a time, and only so many are followed, so that a
//! large maintenance holds up no page. The rest wait in the ledger, and audits cover them meanwhile.

use hopcheck_cluster::waivers_in;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Position, Violation, Waiver};
use serde::{Deserialize, Serialize};

use super::STRETCH;
use super::alarm::Alarm;
use crate::moments::moment_of;
use crate::waivers::Given;
use crate::{network_of, step_at};

/// So many alarms may wait for their waivers to end.
pub(super) const MOST_DEFERRED: usize = 2000;
/// A round makes this many alarms, and reads this many steps and stretches of verdicts.
pub(super) const ROUND_DEFERRED: usize = 50;
const ROUND_READS: usize = 1000;
/// A step that was placed under a waiver may reach the ledger this many steps after that has ended.
const MOST_UNLOGGED: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Deferred {
    /// The verdicts through here have been read.
    pub through: Position,
    /// No step after this has a waiver, as long as the last one ends at this time.
    until: Option<(Position, u64)>,
}

impl Deferred {
    /// Reads on towards `to`, and makes alarms for `wanted` verdicts.
    pub fn take(
        &mut self,
        ledger: &Ledger,
        (to, in_force): (Position, &[Waiver]),
        wanted: usize,
        unix_ms: u64,
    ) -> Result<Vec<Alarm>, Error> {
        let (head, network, mut alarms) = (ledger.head(), network_of(ledger)?, Vec::new());
        let waivers = waivers_in(&head);
        let last_end_us = waivers.iter().map(|it| it.expires_us).max().unwrap_or(0);
        if !in_force.is_empty() {
            self.until = None;
        } else if self.until.is_none_or(|it| it.1 != last_end_us) {
            self.until = Some((Position(head.position.0 + MOST_UNLOGGED), last_end_us));
        }
        self.through = self.through.max(ledger.oldest());
        if waivers.is_empty() || self.until.is_some_and(|it| it.0 <= self.through) {
            self.through = self.through.max(to);
        }
        let mut reads = 0;
        while self.through < to && reads < ROUND_READS {
            let last = to.min(Position(self.through.0 + STRETCH));
            let verdicts = ledger.exceptions(self.through.next()..=last)?.into_iter();
            for (position, judgement) in verdicts.filter(|it| !it.1.unexpected) {
                if alarms.len() >= wanted || reads >= ROUND_READS {
                    return Ok(alarms);
                }
                let placed = step_at(ledger, position)?;
                let waived = Given::to(ledger, &placed)?.waived;
                let is_waived =
                    |witness: &&Violation| waived.iter().any(|it| it.kind == witness.kind);
                for witness in judgement.violations.iter().filter(is_waived) {
                    let opened = moment_of(&placed, &network, unix_ms);
                    alarms.push(Alarm::new(opened, witness, false).deferred());
                }
                (self.through, reads) = (position, reads + 1);
            }
            (self.through, reads) = (last, reads + 10);
        }
        Ok(alarms)
    }
}
