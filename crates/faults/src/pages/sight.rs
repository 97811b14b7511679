//! Holds back the pages that rest on what isn't known of a switch. That switch has an alert of its own.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Head, Ledger};
use hopcheck_model::{
    Header, Hook, Kind, Match, Name, Network, Op, Position, Prefix, Reason, Row, Scope, SwitchId,
    Unmodelled,
};
use hopcheck_oracle::Oracle;

use super::sample::Sample;
use super::{Conditions, Pages};
use crate::replay::{Probe, tables_for};
use crate::{network_of, step_at};

/// A new leader takes a moment to miss a switch.
const SETTLING_MS: u64 = 3000;

/// Which switches' reports may be missing from the cut of the last verdict, as far as this leader has
/// found out. A switch counts as blind at once, and as known only when that cut has its reports.
#[derive(Clone, Default)]
pub(super) struct Blindness {
    led_ms: Option<u64>,
    is_settled: bool,
    /// With none, any switch may be blind.
    current: Option<Spots>,
    /// What holds from this position on.
    next: Option<(Position, Spots)>,
    /// The last list had no switch with a backup's tables. Any that comes to have them brings a new list.
    was_resynced: bool,
    /// Some sample has ceased to wait, and is yet to be looked at. Without a list it would wait anew.
    pub has_released: bool,
}

#[derive(Clone, Default)]
struct Spots {
    /// Those that still have a backup's tables.
    restored: BTreeSet<Name>,
    /// Those that owe reports, each with the time up to which it is known.
    known_ms: BTreeMap<Name, u64>,
}

impl Spots {
    fn of(all: &[BlindSpot]) -> Self {
        let mut own = Self::default();
        for BlindSpot { switch, cause, since_us, .. } in all {
            match cause {
                BlindCause::NoAgent => {}
                BlindCause::Restored => _ = own.restored.insert(switch.clone()),
                BlindCause::Stale => _ = own.known_ms.insert(switch.clone(), since_us / 1000),
                // It may have been stale long before this cause began.
                _ => _ = own.known_ms.insert(switch.clone(), 0),
            }
        }
        own
    }

    fn add(&mut self, later: &Self) {
        self.restored.extend(later.restored.iter().cloned());
        for (switch, &known_ms) in &later.known_ms {
            let own = self.known_ms.entry(switch.clone()).or_insert(known_ms);
            *own = known_ms.min(*own);
        }
    }
}

impl Blindness {
    fn update(&mut self, Conditions { blind, now_ms, .. }: &Conditions, stored: Position) {
        let led_ms = *self.led_ms.insert(self.led_ms.unwrap_or(*now_ms).min(*now_ms));
        self.is_settled = led_ms + SETTLING_MS <= *now_ms;
        let Some((spots, placed)) = blind.as_ref().map(|it| (Spots::of(&it.0), it.1)) else {
            (self.was_resynced, self.current, self.next) = (self.is_resynced(), None, None);
            return;
        };
        self.was_resynced &= spots.restored.is_empty();
        if placed <= stored {
            (self.current, self.next) = (Some(spots), None);
            return;
        }
        if let Some((_, next)) = self.next.take_if(|it| it.0 <= stored) {
            self.current = Some(next);
        }
        let next = &mut self.next.get_or_insert((placed, Spots::default())).1;
        self.current.iter_mut().chain([next]).for_each(|it| it.add(&spots));
    }

    /// `None` if that isn't known.
    pub fn restored(&self) -> Option<&BTreeSet<Name>> {
        static NONE: BTreeSet<Name> = BTreeSet::new();
        self.current.as_ref().map(|it| &it.restored).or(self.was_resynced.then_some(&NONE))
    }

    pub fn is_resynced(&self) -> bool {
        self.restored().is_some_and(BTreeSet::is_empty)
    }

    fn may_hide(&self, switch: &Name, unix_ms: u64) -> bool {
        let current = self.current.as_ref().filter(|_| self.is_settled);
        current.is_none_or(|all| all.known_ms.get(switch).is_some_and(|&it| it <= unix_ms))
    }

    /// If the sample's verdict only suspected it, the switches whose late reports may yet withdraw it.
    fn late_for(&self, sample: &Sample, ledger: &Ledger) -> Result<BTreeSet<Name>, Error> {
        let opened = &sample.opened;
        let verdict = (opened.position > ledger.oldest()).then(|| ledger.verdict(opened.position));
        let verdict = verdict.transpose()?.flatten().unwrap_or_default();
        let topic = sample.fault.witness.topic();
        let is_late = verdict.doubt != Some(Reason::Unmodelled)
            && verdict.violations.iter().all(|it| it.topic() != topic);
        let own = verdict.suspected.iter().filter(|it| is_late && it.topic() == topic);
        let others = own.flat_map(|it| it.hops()).map(|it| &it.switch);
        let others = BTreeSet::from_iter(others.filter(|&it| Some(it) != opened.switch.as_ref()));
        if others.is_empty() {
            return Ok(BTreeSet::new());
        }
        // A sample that has begun anew may have kept its earlier time.
        let stamped_ms = step_at(ledger, opened.position)?.stamp.map_or(0, |it| it.at_us / 1000);
        let unix_ms = opened.unix_ms.max(stamped_ms);
        Ok(others.into_iter().filter(|it| self.may_hide(it, unix_ms)).cloned().collect())
    }
}

impl Pages {
    /// Whether some page waits for a blind switch, or it has yet to learn that all have resynced.
    pub fn needs_blind_spots(&self) -> bool {
        self.restore().is_some() && !self.blindness.is_resynced()
            || self.blindness.has_released
            || self.samples.iter().any(|it| !it.awaited.is_empty())
    }

    /// Has the samples looked at again whose switches may have come to be known.
    pub(super) fn follow_blind_spots(&mut self, head: &Head, conditions: &Conditions) {
        let before = self.blindness.restored().cloned();
        self.blindness.update(conditions, head.stored);
        let (blindness, restored) = (&self.blindness, self.blindness.restored());
        // Any resync may complete a path into the fault.
        let has_news = before.as_ref() != restored && self.restore().is_some();
        let mut has_released = blindness.has_released;
        for Sample { awaited, opened, .. } in &mut self.samples {
            let was_waiting = !awaited.is_empty();
            let is_restored = |it: &Name| restored.is_some_and(|all| all.contains(it));
            awaited.retain(|it| {
                !has_news && (is_restored(it) || blindness.may_hide(it, opened.unix_ms))
            });
            has_released |= was_waiting && awaited.is_empty();
        }
        self.blindness.has_released = has_released;
    }

    /// Says for which switches each of the samples waits. They stand on the cut `at`.
    pub(super) fn find_awaited(
        &self,
        samples: &mut [Sample],
        ledger: &Ledger,
        at: Position,
    ) -> Result<(), Error> {
        for sample in samples.iter_mut() {
            sample.awaited = self.blindness.late_for(sample, ledger)?;
        }
        if self.restore().is_none() || self.blindness.is_resynced() {
            return Ok(());
        }
        let network = network_of(ledger)?;
        let all = || network.switches().map(|(_, it)| it.name.clone()).collect();
        let restored = self.blindness.restored().cloned().unwrap_or_else(all);
        let probes = Vec::from_iter(samples.iter().map(|it| Probe::of(&it.fault.witness)));
        let mut known = tables_for(ledger, at, &probes)?;
        restored
            .iter()
            .filter_map(|it| network.switch_id(it))
            .for_each(|it| known.load(it, &[Op::Clear]));
        for sample in samples {
            if !shows_on(&known, sample, &restored, &network) {
                let hops = sample.fault.witness.hops().map(|it| &it.switch);
                let own = Vec::from_iter(hops.filter(|&it| restored.contains(it)).cloned());
                // Its paths may be outdated, or not have been stored.
                sample.awaited.extend(restored.first().filter(|_| own.is_empty()).cloned());
                sample.awaited.extend(own);
            }
        }
        Ok(())
    }
}

/// Whether a sample's fault shows on the `known` tables, in which the `restored` switches have no rules.
/// Its witness is only one of the ways into it.
fn shows_on(known: &Oracle, sample: &Sample, restored: &BTreeSet<Name>, network: &Network) -> bool {
    let witness = &sample.fault.witness;
    let Some(header) = sample.header().resolve(network) else { return false };
    let switches = network.switches().filter(|(_, it)| !restored.contains(&it.name));
    match witness.kind {
        // A switch with no rules would break it.
        Kind::Intent => {
            !witness.paths.is_empty() && witness.hops().all(|it| !restored.contains(&it.switch))
        }
        Kind::Loop | Kind::Inconsistent => {
            let found = known.findings_from(&header, &Vec::from_iter(switches.map(|it| it.0)));
            found.is_none_or(|all| all.iter().any(|it| it.kind == witness.kind))
        }
        Kind::BlackHole => {
            let last = witness.hops().last().and_then(|it| network.switch_id(&it.switch));
            let is_owed =
                sample.is_lost_everywhere() || sample.is_listed && !sample.steps.is_empty();
            let must_cross = witness.finding == Some(Row::DeadEnd) && !is_owed;
            let entries = switches.filter(|&(id, it)| {
                (!it.transit || it.edge_ports().next().is_some())
                    && !(must_cross && Some(id) == last)
            });
            let ends = known.ends_from(&header, &Vec::from_iter(entries.map(|it| it.0)));
            ends.into_iter().any(|(switch, end)| {
                end.is_lost()
                    && !restored.contains(network.switch_name(switch))
                    && (is_owed || Some(switch) == last)
            })
        }
    }
}

/// The unmodelled rules that may stand for routes, by switch.
pub(super) struct UnmodelledRoutes {
    rules: BTreeMap<Name, Vec<Arc<Unmodelled>>>,
    /// Whether each has no routes at all, once that has been read.
    blank: BTreeMap<Name, bool>,
}

impl UnmodelledRoutes {
    pub fn of(engine: &Engine) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        engine.read_rules(&Scope::default(), &mut |switch: SwitchId, op: &Op| {
            if let Op::SetUnmodelled(rule) = op
                && !matches!(rule.hook, Some(Hook::Filter { .. }))
            {
                all.entry(engine.network().switch_name(switch).clone())
                    .or_default()
                    .push(rule.clone());
            }
        });
        for (switch, rule) in engine.missing_routes() {
            all.entry(engine.network().switch_name(switch).clone()).or_default().push(rule.into());
        }
        Self { rules: all, blank: BTreeMap::new() }
    }

    /// Whether a switch on the sample's paths only seems to lack a route: a rule has taken the place of
    /// that route, or of all the switch's tables.
    pub fn explain(
        &mut self,
        sample: &Sample,
        header: &Header,
        ledger: &Ledger,
    ) -> Result<bool, Error> {
        let own = Match::route(header.vrf, Prefix::host(header.family, header.dst));
        for hop in sample.fault.witness.hops() {
            let rules = self.rules.get(&hop.switch).into_iter().flatten();
            for rule in rules.filter(|it| it.matching.covers(&own)) {
                let is_missing = match (&rule.hook, rule.matching.dst.and_then(|it| it.as_prefix()))
                {
                    (&Some(Hook::Route { length }), Some(dst)) if dst.length() == length => {
                        hop.rule.is_none()
                            || hop.route().is_some_and(|it| it != dst && it.covers(dst))
                    }
                    (None, None) if hop.rule.is_none() => {
                        match self.blank.entry(hop.switch.clone()) {
                            Entry::Occupied(it) => *it.get(),
                            Entry::Vacant(it) => *it.insert(is_blank(&hop.switch, ledger)?),
                        }
                    }
                    _ => false,
                };
                if is_missing {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn is_blank(switch: &Name, ledger: &Ledger) -> Result<bool, Error> {
    let Some(id) = network_of(ledger)?.switch_id(switch) else { return Ok(false) };
    Ok(ledger.switch_tables(id, ledger.head().stored)?.routes.is_empty())
}
