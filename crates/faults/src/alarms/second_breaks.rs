//! A step may cut off a translated address, and another switch then break the only way to it again.
//!
//! That is safe, no audit lists the loss, and taking back the step alone no longer shows it. So when its
//! alarm has ended, an heir takes back what the other switches have done since too.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Op, Position, Row, Violation};

use super::alarm::Alarm;
use super::{Alarms, STRETCH};

/// So many such heirs are looking at once.
const MOST_LOOKING: usize = 16;
/// Each takes back the changes of so many other switches: those that were the first to make any.
const MOST_SWITCHES: usize = 16;

impl Alarms {
    pub(super) fn look_behind_second_breaks(
        &mut self,
        ledger: &Ledger,
        now: Position,
    ) -> Result<(), Error> {
        let looking = self.alarms.values().filter(|it| it.is_looking_behind()).count();
        let first = Position(now.0.saturating_sub(STRETCH)).max(ledger.oldest());
        let ended = self.alarms.values().filter(|it| {
            it.has_ended()
                && it.witness.kind == Kind::BlackHole
                && !it.is_dropped(first)
                && it.sequel.as_ref().is_some_and(|it| !it.is_wide)
        });
        let ended = Vec::from_iter(ended.take(MOST_LOOKING.saturating_sub(looking)));
        let after = ended.iter().map(|it| it.opened.position).min();
        let Some(after) = after.filter(|_| !ledger.head().targets.is_empty()) else {
            return Ok(());
        };
        // To take a resync back would read the switch's whole tables.
        let (mut changes, mut resynced) = (Vec::new(), BTreeSet::new());
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            changes.extend(placed.step.changes.iter().map(|it| (placed.position, it.switch)));
            resynced.extend(placed.step.ops().filter(|it| *it.1 == Op::Clear).map(|it| it.0));
        }
        let heirs = ended.into_iter().filter_map(|alarm| {
            let (position, mut seen) = (alarm.opened.position, resynced.clone());
            let later = changes.iter().filter(|it| it.0 > position && seen.insert(it.1));
            let later = later.map(|it| it.1).take(MOST_SWITCHES);
            let sequel = alarm.sequel.as_ref()?.widened(position, later)?;
            let witness =
                Violation { finding: Some(Row::CutsOff), blame: None, ..alarm.witness.clone() };
            let mut heir = Alarm::new(alarm.opened.clone(), &witness, false);
            (heir.starts, heir.retired) = (alarm.starts.clone(), alarm.retired.clone());
            (heir.is_heir, heir.began_as_a_loss) = (true, alarm.first_kind() == Kind::BlackHole);
            (heir.sequel, heir.retired_through) = (Some(sequel.into()), alarm.retired_through);
            Some(heir)
        });
        Vec::from_iter(heirs).into_iter().for_each(|it| self.add(it));
        Ok(())
    }
}

impl Alarm {
    pub(super) fn is_looking_behind(&self) -> bool {
        !self.has_stood && self.sequel.as_ref().is_some_and(|it| it.is_wide)
    }
}
