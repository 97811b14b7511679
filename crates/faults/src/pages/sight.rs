//! Holds back the pages that rest on what isn't known of a switch. That switch has an alert of its own.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_cluster::message::{BlindCause, BlindSpot};
use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Hook, Match, Name, Op, Prefix, Reason, Scope, SwitchId, Unmodelled};

use super::sample::Sample;
use crate::network_of;

/// A new leader takes a moment to miss a switch.
const SETTLING_MS: u64 = 3000;

/// Which switches' reports may be missing, as far as this leader has found out.
#[derive(Clone, Default)]
pub(super) struct Blindness {
    led_ms: Option<u64>,
    since_ms: Option<BTreeMap<Name, u64>>,
}

impl Blindness {
    pub fn update(&mut self, spots: Option<&[BlindSpot]>, now_ms: u64) {
        let led_ms = *self.led_ms.insert(self.led_ms.unwrap_or(now_ms).min(now_ms));
        self.since_ms = spots.filter(|_| led_ms + SETTLING_MS <= now_ms).map(|all| {
            // A restore has its own hold, and a switch with no agent owes no report.
            let owing = all
                .iter()
                .filter(|it| !matches!(it.cause, BlindCause::Restored | BlindCause::NoAgent));
            owing.map(|it| (it.switch.clone(), it.since_us / 1000)).collect()
        });
    }

    pub fn may_hide(&self, switch: &Name, unix_ms: u64) -> bool {
        self.since_ms.as_ref().is_none_or(|all| all.get(switch).is_some_and(|&it| it <= unix_ms))
    }

    /// If the sample's verdict only suspected it, the switches whose late reports may yet withdraw it.
    pub fn awaited_by(&self, sample: &Sample, ledger: &Ledger) -> Result<BTreeSet<Name>, Error> {
        let opened = &sample.opened;
        let verdict = (opened.position > ledger.oldest()).then(|| ledger.verdict(opened.position));
        let verdict = verdict.transpose()?.flatten().unwrap_or_default();
        let topic = sample.fault.witness.topic();
        let is_late = verdict.doubt != Some(Reason::Unmodelled)
            && verdict.violations.iter().all(|it| it.topic() != topic);
        let own = verdict.suspected.iter().filter(|it| is_late && it.topic() == topic);
        let others = own
            .flat_map(|it| it.hops())
            .map(|it| &it.switch)
            .filter(|&it| Some(it) != opened.switch.as_ref());
        Ok(others.filter(|it| self.may_hide(it, opened.unix_ms)).cloned().collect())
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
