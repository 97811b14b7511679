//! Chooses the alarms that a round examines, and reads what that takes.

use std::cmp::Reverse;
use std::sync::Arc;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Kind, Position, Step};

use super::alarm::Phase;
use super::lulls::Later;
use super::sequel::{Sequel, Unread};
use super::{Alarms, ROUND_ALARMS};
use crate::cuts::MOST_REPLAYED;
use crate::waivers::Given;
use crate::{network_of, step_at};

/// A round examines so many of the oldest beside the newest, so that those too get their turn.
pub(super) const ROUND_OLDEST: usize = 25;

pub(super) struct Due {
    pub number: u64,
    /// Empty for a late finding.
    pub step: Arc<Step>,
    pub given: Given,
    /// The positions just before later verdicts that may have had its finding anew.
    pub lulls: Vec<Position>,
    pub sequel: Option<(Arc<Sequel>, Unread)>,
}

impl Alarms {
    /// The newest come first, since they may have yet to page. Each is near the newest or the oldest,
    /// so that the tables are read only a few times.
    pub(super) fn due(
        &mut self,
        ledger: &Ledger,
        now: Position,
        oldest: Position,
    ) -> Result<Vec<Due>, Error> {
        let due = self.alarms.iter().filter(|&(&number, it)| self.is_due(number, it));
        let mut due = Vec::from_iter(due.map(|(&number, it)| (it.turn(), number)));
        due.sort_unstable_by_key(|&it| Reverse(it));
        if due.len() > ROUND_ALARMS + ROUND_OLDEST {
            due.drain(ROUND_ALARMS..due.len() - ROUND_OLDEST);
        }
        let ends = Vec::from_iter(due.first().into_iter().chain(due.last()).map(|it| it.0.1));
        let (mut chosen, network) = (Vec::new(), network_of(ledger)?);
        for ((_, position), number) in due {
            let alarm = self.alarm(number);
            // An aftermath has no step to go back to.
            if alarm.is_aftermath && alarm.is_dropped(oldest) {
                alarm.opened.position = now;
            }
            let (given, step) = match &alarm.kept {
                Some(kept) if alarm.is_dropped(oldest) => {
                    (Given { own: kept.expect.clone(), waived: Vec::new() }, kept.undo().into())
                }
                _ if alarm.is_dropped(oldest) || position == Position(0) => {
                    alarm.phase = Phase::Unsettled;
                    continue;
                }
                _ if ends.iter().all(|it| it.0.abs_diff(position.0) > MOST_REPLAYED) => continue,
                _ if alarm.is_late => Default::default(),
                _ => {
                    let own = step_at(ledger, position)?;
                    (Given::to(ledger, &own)?, own.step)
                }
            };
            let has_one = (alarm.witness.kind == Kind::BlackHole || alarm.is_heir)
                && !alarm.is_late
                && !alarm.is_guess;
            let sequel = has_one.then(|| {
                let sequel = alarm.sequel.clone();
                let sequel =
                    sequel.unwrap_or_else(|| Sequel::new(&step, position, &network).into());
                let unread = sequel.unread(&step, oldest);
                (sequel, unread)
            });
            chosen.push(Due { number, step, given, lulls: Vec::new(), sequel });
        }
        let unread = chosen.iter_mut().filter_map(|it| Some(&mut it.sequel.as_mut()?.1));
        Unread::read(ledger, unread.collect(), now)?;
        let mut later = Later::new(now);
        let mut by_position = Vec::from_iter(&mut chosen);
        by_position.sort_by_key(|it| self.alarms[&it.number].opened.position);
        for Due { number, lulls, .. } in by_position {
            let alarm = &self.alarms[number];
            if alarm.is_unproven() && !alarm.is_dropped(oldest) {
                *lulls = later.lulls_of(ledger, alarm)?;
            }
        }
        Ok(chosen)
    }
}
