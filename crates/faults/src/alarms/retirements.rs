//! What is meant to be gone after it has paged: by a waiver for just that, or by a later change.
//!
//! A later change may expect the loss of the very prefix that an alarm follows, as when that is
//! withdrawn while its port is down. The finding then stands as it did, so only the steps tell.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Change, Expect, Header, Kind, Match, Network, Op, Position, Prefix, Row, Step, SwitchId, VrfId,
    Waiver,
};

use super::Alarms;
use super::alarm::{Alarm, Phase};
use super::naming::is_unlisted;
use super::withdrawals::Withdrawal;
use crate::cuts::MOST_REPLAYED;
use crate::growth::may_deliver;
use crate::network_of;
use crate::probes::listed_prefixes;
use crate::waivers::{is_about, within};

/// A loop keeps so many routes that later changes have retired, and one look reads as many.
const MOST_RETIRED: usize = 1024;

impl Alarms {
    /// How much each alarm has retired, if anything.
    pub(super) fn retirements(&self) -> impl Iterator<Item = (u64, usize)> {
        self.alarms.iter().map(|(&number, it)| (number, it.retired.len())).filter(|it| it.1 > 0)
    }

    /// Has each loop keep what later steps expect to be lost of its own destinations, until its heir
    /// pages. The ledger may drop such a step before the loop ends.
    pub(super) fn note_retirements_of_loops(
        &mut self,
        ledger: &Ledger,
        now: Position,
    ) -> Result<(), Error> {
        let read = |it: &Alarm| it.retired_through.max(it.opened.position);
        let loops = self.alarms.values_mut().filter(|it| {
            it.witness.kind == Kind::Loop && it.kept.is_some() || it.is_heir && it.alert.is_none()
        });
        let loops = Vec::from_iter(loops.filter(|it| read(it) < now));
        let Some(after) = loops.iter().map(|it| read(it)).min() else { return Ok(()) };
        let after = after.max(Position(now.0.saturating_sub(MOST_REPLAYED))).max(ledger.oldest());
        let (network, mut meant) = (network_of(ledger)?, Vec::new());
        let known = loops.iter().flat_map(|it| &it.withdrawals).map(|it| it.0);
        let (mut known, mut put_back) = (BTreeSet::from_iter(known), BTreeMap::new());
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            let all =
                placed.step.changes.iter().flat_map(meant_by).take(MOST_RETIRED - meant.len());
            for (matching, loops) in all {
                meant.push((placed.position, (matching, loops)));
                if let Loops::All(withdrawal) = loops {
                    for withdrawal in [withdrawal, withdrawal.at_home()] {
                        known.insert(withdrawal);
                        put_back.remove(&withdrawal);
                    }
                }
            }
            for change in placed.step.changes.iter().filter(|_| !known.is_empty()) {
                let own = Withdrawal::put_back_by(change, &known).into_iter();
                put_back.extend(own.map(|it| (it, placed.position)));
            }
        }
        for alarm in loops {
            let after = read(alarm);
            alarm.retired_through = now;
            if meant.is_empty() && put_back.is_empty() {
                continue;
            }
            let undo = alarm.kept.as_ref().map(|it| it.undo()).unwrap_or_default();
            let own = Vec::from_iter(routes_alone(&undo).map(|it| Match::route(it.0, it.1)));
            let lost = alarm.lost_routes(&network);
            let has = |at| undo.changes.iter().any(|it| it.switch == at);
            for &(_, (matching, loops)) in meant.iter().filter(|it| it.0 > after) {
                if alarm.retired.len() < MOST_RETIRED
                    && (own.is_empty() || own.iter().any(|it| it.overlaps(&matching)))
                    && match loops {
                        Loops::All(_) => true,
                        Loops::Of(at) => has(at),
                        Loops::Named(at) => has(at) && holds_one_of(&lost, &matching),
                    }
                {
                    let withdrawal = match loops {
                        Loops::All(it) => Some(if has(it.switch) { it.at_home() } else { it }),
                        _ => None,
                    };
                    alarm.keep_retired_by(withdrawal, matching);
                }
            }
            alarm.take_back_retired(|it| put_back.get(it).is_some_and(|&at| at > after));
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
        let standing = self.alarms.values_mut().filter(|it| {
            matches!(it.phase, Phase::Standing | Phase::Waived(_)) && !it.waits_out_a_dead_end
        });
        let standing = standing
            .filter_map(|it| Some((it.sequel.clone()?, it.header().resolve(&network)?, it)));
        let mut standing = Vec::from_iter(standing);
        let Some(read) = standing.iter().map(|it| it.0.through).min() else { return Ok(()) };
        let after = after.max(read).max(Position(now.0.saturating_sub(MOST_REPLAYED)));
        let after = after.max(ledger.oldest());
        for placed in ledger.steps(after).take(now.0.saturating_sub(after.0) as usize) {
            let placed = placed?;
            for change in placed.step.changes.iter().filter(|it| !it.expect.is_empty()) {
                let own = standing.iter_mut();
                let mut own = own
                    .filter(|it| it.0.has(change.switch) && it.0.through < placed.position)
                    .peekable();
                if own.peek().is_none() {
                    continue;
                }
                let meant = || change.expect.iter().filter(|it| it.kind == Kind::BlackHole);
                let anew = lost_anew(ledger, placed.position, change, &network)?;
                for (_, header, alarm) in own {
                    if meant().any(|it| it.matching.holds(header)) {
                        alarm.phase = Phase::Due;
                    } else if let Some(anew) =
                        anew.clone().filter(|_| alarm.retired.len() < MOST_RETIRED)
                    {
                        let undo = alarm.kept.as_ref().map(|it| it.undo()).unwrap_or_default();
                        let mut routes = undo.ops().filter_map(|it| it.1.route());
                        if routes.any(|it| Match::route(it.0, it.1) == anew.matching) {
                            alarm.keep_retired(anew);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// A route of the change whose loss it expects, if its verdict shows that to have been back till then.
fn lost_anew(
    ledger: &Ledger,
    position: Position,
    change: &Change,
    network: &Network,
) -> Result<Option<Expect>, Error> {
    let witnesses =
        ledger.exceptions(position..=position)?.into_values().flat_map(|it| it.violations);
    let mut losses =
        witnesses.filter(|it| (it.kind, it.finding) == (Kind::BlackHole, Some(Row::CutsOff)));
    Ok(losses.find_map(|witness| {
        let header = witness.header.resolve(network)?;
        let dst = narrowest(change.ops.iter().filter_map(Op::route), &header)?;
        let (kind, matching) = (Kind::BlackHole, Match::route(header.vrf, dst));
        let is_meant =
            change.expect.iter().any(|it| it.kind == kind && it.matching.covers(&matching));
        (is_meant && witness.addresses == [dst.to_string()]).then_some(Expect {
            kind,
            matching,
            intent: None,
        })
    }))
}

impl Alarm {
    /// Whoever waives just a prefix that has paged for being gone means it to be. What earlier or wider
    /// waivers keep from paging is still followed.
    pub(super) fn retire(&mut self, waivers: &[Waiver], network: &Network) {
        let (retiring, others) = self.retiring(waivers, network);
        self.is_waived = true;
        self.is_meant |= !retiring.is_empty();
        retiring.into_iter().for_each(|it| self.keep_retired(it.expect.clone()));
        if others.is_empty() {
            self.phase = Phase::Over;
        }
    }

    /// The same, for one prefix of several, while the alert goes on for the others.
    pub(super) fn retire_in_part(&mut self, waivers: &[Waiver], network: &Network) {
        let has_paged = !self.is_waived && self.alert.as_ref().is_some_and(is_unlisted);
        if has_paged && waivers.iter().any(|it| !self.spared_by.contains(&it.id)) {
            let retiring = self.retiring(waivers, network).0;
            retiring.into_iter().for_each(|it| self.keep_retired(it.expect.clone()));
        }
    }

    /// The waivers that retire something of it, and the others of its topic.
    fn retiring<'a>(
        &self,
        waivers: &'a [Waiver],
        network: &Network,
    ) -> (Vec<&'a Waiver>, Vec<&'a Waiver>) {
        let own = waivers.iter().filter(|it| is_about(&it.expect, &self.witness));
        let lost = self.lost_routes(network);
        own.partition(|it| {
            !self.spared_by.contains(&it.id) && holds_one_of(&lost, &it.expect.matching)
        })
    }

    /// What only routes have retired stays so until those are put back.
    fn keep_retired_by(&mut self, withdrawal: Option<Withdrawal>, matching: Match) {
        let entry = Expect { kind: Kind::BlackHole, matching, intent: None };
        let is_for_good =
            self.retired.contains(&entry) && self.withdrawals.iter().all(|it| it.1 != matching);
        match withdrawal.filter(|_| !is_for_good) {
            Some(own) if self.withdrawals.contains(&(own, matching)) => {}
            Some(own) if self.withdrawals.len() < MOST_RETIRED => {
                self.withdrawals.push((own, matching))
            }
            _ => self.withdrawals.retain(|it| it.1 != matching),
        }
        self.keep_retired(entry);
    }

    fn take_back_retired(&mut self, is_put_back: impl Fn(&Withdrawal) -> bool) {
        for (_, matching) in
            Vec::from_iter(self.withdrawals.extract_if(.., |it| is_put_back(&it.0)))
        {
            if self.withdrawals.iter().all(|it| it.1 != matching) {
                self.retired.retain(|it| (it.kind, it.matching) != (Kind::BlackHole, matching));
            }
        }
    }

    pub(super) fn keep_retired(&mut self, entry: Expect) {
        if !self.retired.contains(&entry) {
            self.retired.push(entry);
        }
    }

    /// What its witness lists, and the routes that were lost with it. A shorter route that was only
    /// written over those, such as a default, isn't one.
    pub(super) fn lost_routes(&self, network: &Network) -> Vec<(VrfId, Prefix)> {
        let Some(header) = self.header().resolve(network) else { return Vec::new() };
        let own = self.kept.as_ref().map(|it| it.undo()).unwrap_or_default();
        let later = self.sequel.as_ref().map(|it| it.undo()).unwrap_or_default();
        let delivered = own.ops().chain(later.ops()).filter_map(|(switch, op)| match op {
            Op::SetRoute { action, .. } if may_deliver(network, switch, action) => op.route(),
            _ => None,
        });
        let mut lost = Vec::from_iter(routes_alone(&own).chain(delivered));
        // Other switches' longer routes may divide the one that was lost. A filter's loss has none.
        let has_filters =
            own.ops().any(|it| matches!(it.1, Op::SetFilter(_) | Op::DeleteFilter { .. }));
        let route = narrowest(lost.iter().copied().filter(|_| !has_filters), &header);
        let route = route.or(self.route);
        lost.extend(listed_prefixes(&self.witness).chain(self.route).map(|it| (header.vrf, it)));
        if let Some(least) = narrowest(lost.iter().copied(), &header) {
            let is_over = |it: Prefix| it != least && it.covers(least) && Some(it) != route;
            lost.retain(|it| it.0 != header.vrf || !is_over(it.1));
        }
        lost
    }
}

/// Whether the match is for just one of the routes, or a part of it.
pub(super) fn holds_one_of(routes: &[(VrfId, Prefix)], matching: &Match) -> bool {
    routes.iter().any(|&(vrf, own)| {
        matching.dst.is_some_and(|dst| own.covers(dst.enclosing()))
            && matching.overlaps(&Match::route(vrf, own))
    })
}

/// The loops that a change's `expect` speaks for.
#[derive(Clone, Copy)]
enum Loops {
    All(Withdrawal),
    Of(SwitchId),
    /// Those of the switch whose prefix it names. The operations don't show which headers they lose.
    Named(SwitchId),
}

/// The losses that a change expects, as far as its routes and new filters can bring them.
fn meant_by(change: &Change) -> impl Iterator<Item = (Match, Loops)> {
    let entries = change.expect.iter().filter(|it| it.kind == Kind::BlackHole);
    entries.flat_map(move |&Expect { matching, .. }| {
        let parts = change.ops.iter().filter_map(move |op| match op {
            Op::SetFilter(it) => {
                Some((within_filter(matching, it.matching)?, Loops::Of(change.switch)))
            }
            Op::Clear => Some((matching, Loops::Of(change.switch))),
            _ => {
                let own = Withdrawal::by(change.switch, op)?;
                Some((within(matching, &own.matching())?, Loops::All(own)))
            }
        });
        let is_unshown = matching.dst.is_some() && change.ops.iter().any(may_lose_more);
        is_unshown.then_some((matching, Loops::Named(change.switch))).into_iter().chain(parts)
    })
}

/// A part of the entry that holds all that it shares with the filter.
fn within_filter(entry: Match, filter: Match) -> Option<Match> {
    let (vrf, dst) = (filter.vrf.or(entry.vrf), filter.dst.or(entry.dst));
    let parts = [Match { vrf, dst, ..filter }, Match { vrf, dst, ..entry }];
    entry.overlaps(&filter).then(|| parts.into_iter().find(|it| entry.covers(it)).unwrap_or(entry))
}

pub(super) fn may_lose_more(op: &Op) -> bool {
    op.route().is_none() && !matches!(op, Op::SetLocal { .. } | Op::DeleteLocal { .. })
}

/// The routes that a step writes, if it writes nothing else that its losses may be due to.
pub(super) fn routes_alone(step: &Step) -> impl Iterator<Item = (VrfId, Prefix)> {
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
