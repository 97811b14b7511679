//! Where a finding may have been gone for a while, so that two brief lives don't count as one.
//!
//! One that comes back is new again, so it was gone just before some later verdict of its topic, whose
//! step touches its header. A loop and a black hole may be one outage, so either's verdicts count for both.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Footprint, Judgement, Kind, Position, Reason, Violation};

use super::STRETCH;
use super::alarm::Alarm;
use crate::cuts::MOST_REPLAYED;
use crate::probes::meets;
use crate::{network_of, step_at};

const MOST_VERDICTS: usize = 5000;
/// Each alarm gets so many positions before verdicts with its address or its blame.
const MOST_ALIKE: usize = 4;
/// A round's alarms share so many more, since each is a copy of their headers' rules.
const MOST_SHARED: usize = 256;

/// The verdicts after those of a round's alarms.
#[derive(Default)]
pub(super) struct Later {
    now: Position,
    /// Those that have been read are up to here.
    through: Position,
    verdicts: BTreeMap<Position, Judgement>,
    footprints: BTreeMap<Position, Footprint>,
    shared: BTreeSet<Position>,
}

impl Later {
    pub fn new(now: Position) -> Self {
        Self { now, ..Self::default() }
    }

    /// Has the verdicts after a position read, which is no earlier than the last one.
    fn read(&mut self, ledger: &Ledger, after: Position) -> Result<(), Error> {
        self.verdicts = self.verdicts.split_off(&after.next());
        self.through = self.through.max(after);
        let end = self.now.min(Position(after.0 + 4 * MOST_REPLAYED));
        while self.through < end && self.verdicts.len() < MOST_VERDICTS {
            let last = end.min(Position(self.through.0 + STRETCH));
            self.verdicts.append(&mut ledger.exceptions(self.through.next()..=last)?);
            self.through = last;
        }
        Ok(())
    }

    /// The positions just before the verdicts that may have had the alarm's finding anew, and the one
    /// where they end, if not all were read. Alarms must come in the order of their positions.
    pub fn lulls_of(&mut self, ledger: &Ledger, alarm: &Alarm) -> Result<Vec<Position>, Error> {
        let Some(header) = alarm.header().resolve(&*network_of(ledger)?) else {
            return Ok(Vec::new());
        };
        self.read(ledger, alarm.opened.position)?;
        let (own, mut alike) = (&alarm.witness, 0);
        let mut lulls = Vec::from_iter((self.through < self.now).then_some(self.through));
        let is_alike = |it: &Violation| {
            it.header.dst == own.header.dst || it.blame.is_some() && it.blame == own.blame
        };
        for (&position, judgement) in &self.verdicts {
            let witnesses = || judgement.violations.iter().chain(&judgement.suspected);
            let witness = witnesses().find(|it| it.topic() == own.topic());
            let lull = Position(position.0 - 1);
            if alike < MOST_ALIKE && witness.is_some_and(is_alike) {
                alike += 1;
                lulls.push(lull);
                continue;
            }
            let cuts_off = |it: &Violation| matches!(it.kind, Kind::Loop | Kind::BlackHole);
            let may_have_it = witness.is_some()
                || cuts_off(own) && witnesses().any(cuts_off)
                || judgement.doubt == Some(Reason::TooComplex);
            if !may_have_it || self.shared.len() >= MOST_SHARED && !self.shared.contains(&lull) {
                continue;
            }
            let footprint = match self.footprints.get(&position) {
                Some(known) => known,
                None => {
                    let own = step_at(ledger, position)?.step.footprint();
                    self.footprints.entry(position).or_insert(own)
                }
            };
            if meets(footprint, &header) {
                self.shared.insert(lull);
                lulls.push(lull);
            }
        }
        Ok(lulls)
    }
}
