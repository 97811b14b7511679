//! What is meant to be gone after it has paged: by a waiver for just that, or by a later change.
//!
//! A later change may expect the loss of the very prefix that an alarm follows, as when that is
//! withdrawn while its port is down. The finding then stands as it did, so only the steps tell.

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Expect, Header, Kind, Match, Network, Op, Position, Prefix, Step, VrfId, Waiver,
};

use super::Alarms;
use super::alarm::{Alarm, Phase};
use crate::cuts::MOST_REPLAYED;
use crate::growth::may_deliver;
use crate::network_of;
use crate::probes::listed_prefixes;
use crate::waivers::is_about;

/// A loop keeps so many routes that later changes have retired, and one look reads as many.
const MOST_RETIRED: usize = 1024;

impl Alarms {
    /// How much each alarm has retired, if anything.
    pub(super) fn retirements(&self) -> impl Iterator<Item = (u64, usize)> {
        self.alarms.iter().map(|(&number, it)| (number, it.retired.len())).filter(|it| it.1 > 0)
    }

    /// Has each loop keep the routes of its own whose loss a later step expects. The ledger may drop
    /// that step before the loop ends, and its losses are sought.
    pub(super) fn note_retirements_of_loops(
        &mut self,
        ledger: &Ledger,
        now: Position,
    ) -> Result<(), Error> {
        let read = |it: &Alarm| it.retired_through.max(it.opened.position);
        let loops = self.alarms.values_mut().filter(|it| it.witness.kind == Kind::Loop);
        let loops = Vec::from_iter(loops.filter(|it| it.kept.is_some() && read(it) < now));
        let Some(after) = loops.iter().map(|it| read(it)).min() else { return Ok(()) };
        let after = after.max(Position(now.0.saturating_sub(MOST_REPLAYED))).max(ledger.oldest());
        let mut meant = Vec::new();
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            for change in placed.step.changes.iter().filter(|it| !it.expect.is_empty()) {
                let routes = change.ops.iter().filter_map(Op::route).filter(|&(vrf, dst)| {
                    let own = Match::route(vrf, dst);
                    change
                        .expect
                        .iter()
                        .any(|it| it.kind == Kind::BlackHole && it.matching.covers(&own))
                });
                meant.extend(
                    routes.take(MOST_RETIRED - meant.len()).map(|it| (placed.position, it)),
                );
            }
        }
        for alarm in loops {
            let after = read(alarm);
            alarm.retired_through = now;
            let Some(kept) = alarm.kept.as_ref().filter(|_| !meant.is_empty()) else { continue };
            let own = Vec::from_iter(kept.undo().ops().filter_map(|it| it.1.route()));
            for &(_, (vrf, dst)) in meant.iter().filter(|it| it.0 > after) {
                if alarm.retired.len() < MOST_RETIRED
                    && own.iter().any(|it| it.0 == vrf && it.1.covers(dst))
                {
                    let matching = Match::route(vrf, dst);
                    alarm.keep_retired(Expect { kind: Kind::BlackHole, matching, intent: None });
                }
            }
        }
        Ok(())
    }

    /// Has the alarms examined again whose loss a step after `after` expects, on their own switches.
    pub(super) fn note_retirements(
        &mut self,
        ledger: &Ledger,
        (after, now): (Position, Position),
    ) -> Result<(), Error> {
        let network = network_of(ledger)?;
        let standing = self.alarms.values_mut().filter(|it| it.phase == Phase::Standing);
        let standing = standing.filter_map(|it| {
            Some((it.sequel.clone()?, it.header().resolve(&network)?, &mut it.phase))
        });
        let mut standing = Vec::from_iter(standing);
        let Some(read) = standing.iter().map(|it| it.0.through).min() else { return Ok(()) };
        let after = after.max(read).max(Position(now.0.saturating_sub(MOST_REPLAYED)));
        let after = after.max(ledger.oldest());
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            for change in &placed.step.changes {
                for meant in change.expect.iter().filter(|it| it.kind == Kind::BlackHole) {
                    for (sequel, header, phase) in &mut standing {
                        if sequel.has(change.switch)
                            && sequel.through < placed.position
                            && meant.matching.holds(header)
                        {
                            **phase = Phase::Due;
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

impl Alarm {
    /// Whoever waives just a prefix that has paged for being gone means it to be. What earlier or wider
    /// waivers keep from paging is still followed.
    pub(super) fn retire(&mut self, waivers: &[Waiver], network: &Network) {
        let own = waivers.iter().filter(|it| is_about(&it.expect, &self.witness));
        let lost = self.lost_routes(network);
        let (retiring, others): (Vec<_>, Vec<_>) = own.partition(|it| {
            let matching = &it.expect.matching;
            let holds_it = |&(vrf, own): &(VrfId, Prefix)| {
                matching.dst.is_some_and(|dst| own.covers(dst.enclosing()))
                    && matching.overlaps(&Match::route(vrf, own))
            };
            !self.spared_by.contains(&it.id) && lost.iter().any(holds_it)
        });
        self.is_waived = true;
        self.is_meant |= !retiring.is_empty();
        retiring.into_iter().for_each(|it| self.keep_retired(it.expect.clone()));
        if others.is_empty() {
            self.phase = Phase::Over;
        }
    }

    fn keep_retired(&mut self, entry: Expect) {
        if !self.retired.contains(&entry) {
            self.retired.push(entry);
        }
    }

    /// What its witness lists, and the routes that were lost with it. A shorter route that was only
    /// written over those, such as a default, isn't one.
    fn lost_routes(&self, network: &Network) -> Vec<(VrfId, Prefix)> {
        let Some(header) = self.header().resolve(network) else { return Vec::new() };
        let own = self.kept.as_ref().map(|it| it.undo()).unwrap_or_default();
        let later = self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default();
        let delivered = own.ops().chain(later.ops()).filter_map(|(switch, op)| match op {
            Op::SetRoute { action, .. } if may_deliver(network, switch, action) => op.route(),
            _ => None,
        });
        let mut lost = Vec::from_iter(routes_alone(&own).chain(delivered));
        if let Some(least) = narrowest(lost.iter().copied(), &header) {
            lost.retain(|it| it.0 != header.vrf || it.1 == least || !it.1.covers(least));
        }
        lost.extend(listed_prefixes(&self.witness).chain(self.route).map(|it| (header.vrf, it)));
        lost
    }
}

/// The routes that a step writes, if it writes nothing else that its losses may be due to.
pub(super) fn routes_alone(step: &Step) -> impl Iterator<Item = (VrfId, Prefix)> {
    let may_lose_more = |op: &Op| {
        op.route().is_none() && !matches!(op, Op::SetLocal { .. } | Op::DeleteLocal { .. })
    };
    let is_alone = !step.ops().any(|it| may_lose_more(it.1));
    step.ops().filter(move |_| is_alone).filter_map(|it| it.1.route())
}

/// Of the routes that hold the header.
pub(super) fn narrowest(
    routes: impl Iterator<Item = (VrfId, Prefix)>,
    header: &Header,
) -> Option<Prefix> {
    let holding = routes.filter(|it| it.0 == header.vrf && it.1.holds(header.family, header.dst));
    holding.map(|it| it.1).max_by_key(|it| it.length())
}
