//! A later change may stop a loop of one of the prefixes that a step lost, and expect the loss.
//!
//! That is safe, and leaves the prefix as the step did. So only the tables around it show that the loss is its own.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Change, Expect, Header, Kind, Match, Op, Position, Prefix, VrfId};

use super::alarm::Alarm;
use super::retirements::MOST_RETIRED;
use crate::cuts::{Cut, Cuts};

/// One look reads the tables around so many changes, for so many routes in all.
const MOST_CHANGES: usize = 16;
const MOST_ROUTES: usize = 128;

/// What one look has read so far.
#[derive(Default)]
pub(super) struct Stops {
    changes: usize,
    routes: usize,
}

impl Stops {
    /// Has each alarm retire those of its step's routes whose loop the change has stopped on purpose.
    pub fn note<'a>(
        &mut self,
        ledger: &Ledger,
        (position, change): (Position, &Change),
        alarms: impl Iterator<Item = &'a mut Alarm>,
    ) -> Result<(), Error> {
        let meant = BTreeSet::from_iter(meant_routes(change));
        if meant.is_empty() || self.changes == MOST_CHANGES {
            return Ok(());
        }
        let alarms = Vec::from_iter(alarms.map(|alarm| {
            let ops = alarm.kept.iter().flat_map(|it| it.ops_of(change.switch));
            (Vec::from_iter(ops.filter_map(Op::route).filter(|it| meant.contains(it))), alarm)
        }));
        let routes = BTreeSet::from_iter(alarms.iter().flat_map(|it| &it.0).copied());
        let routes = Vec::from_iter(routes.into_iter().take(MOST_ROUTES - self.routes));
        if routes.is_empty() {
            return Ok(());
        }
        (self.changes, self.routes) = (self.changes + 1, self.routes + routes.len());
        let stopped = stopped_by(ledger, (position, change), routes)?;
        for (own, alarm) in alarms {
            let room = MOST_RETIRED.saturating_sub(alarm.retired.len());
            for (vrf, dst) in own.into_iter().filter(|it| stopped.contains(it)).take(room) {
                let matching = Match::route(vrf, dst);
                alarm.keep_retired(Expect { kind: Kind::BlackHole, matching, intent: None });
            }
        }
        Ok(())
    }
}

/// The routes that the change writes, and whose loss it expects.
fn meant_routes(change: &Change) -> impl Iterator<Item = (VrfId, Prefix)> {
    change.ops.iter().filter_map(Op::route).filter(|&(vrf, dst)| {
        let mut meant = change.expect.iter().filter(|it| it.kind == Kind::BlackHole);
        meant.any(|it| it.matching.covers(&Match::route(vrf, dst)))
    })
}

/// Those of the routes whose first and last addresses looped from its switch, until the change.
fn stopped_by(
    ledger: &Ledger,
    (position, change): (Position, &Change),
    mut routes: Vec<(VrfId, Prefix)>,
) -> Result<Vec<(VrfId, Prefix)>, Error> {
    let ends = |&(vrf, dst): &(VrfId, Prefix)| {
        [dst.bits(), dst.last()].map(|it| Header::to(vrf, dst.family(), it))
    };
    let (before, headers) = (Position(position.0 - 1), routes.iter().flat_map(ends).collect());
    let at = Cuts::read(ledger, &[before, position].into(), headers, std::iter::empty())?.at;
    let has = |cut: &Cut, header: &Header, kind| {
        let findings = cut.oracle.findings_from(header, &[change.switch]);
        findings.is_some_and(|all| all.iter().any(|it| it.kind == kind))
    };
    let is_stopped = |header: &Header| {
        has(&at[&before], header, Kind::Loop)
            && !has(&at[&before], header, Kind::BlackHole)
            && has(&at[&position], header, Kind::BlackHole)
    };
    routes.retain(|it| ends(it).iter().all(is_stopped));
    Ok(routes)
}
