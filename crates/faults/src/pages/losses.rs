//! What is owed in a part of the log that a restore or a recovery has lost.
//!
//! The restored log may never have seen those destinations delivered. Then no verdict reports their
//! loss again, and no sweep would list it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, KeyRange, Moment, Name, Network, Position, Prefix};
use serde::{Deserialize, Serialize};

use super::Pages;
use super::sample::Sample;
use crate::sweep::{Debts, debts_ahead};
use crate::{network_of, step_at};

/// An alert carries so many bytes of prefixes.
const MOST_BYTES: usize = 16_384;

/// The owed destinations that an alert is about, by which a restored cluster goes on with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Loss {
    /// The one that lost them.
    pub switch: Option<Name>,
    /// By VRF.
    pub prefixes: BTreeMap<Name, Vec<Prefix>>,
    /// There are more than these.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_short: bool,
}

/// Each sweep takes it over anew, up to the first after the resyncs: until then the restored tables may still
/// claim its destinations, and a sweep would drop them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Inherited {
    source: Source,
    pub is_adopted: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Source {
    Record(Box<Debts>),
    Alert { loss: Loss, starts_ms: u64 },
}

impl Loss {
    /// `None` if nothing of it is owed.
    pub(super) fn of(sample: &Sample, pages: &Pages, network: &Network) -> Option<Self> {
        let (mut loss, mut bytes) =
            (Self { switch: sample.opened.switch.clone(), ..Self::default() }, 0);
        let Pages { debts, ahead, .. } = pages;
        // Its destination may have been lost before the step that it blames.
        let header = sample.header().resolve(network);
        let first = header.and_then(|it| ahead.owed_since(&it)).map(|it| it.position);
        let steps = sample.steps.iter().map(|it| it.position).chain(first);
        let owed =
            BTreeSet::from_iter(steps.flat_map(|it| debts.owed_by(it).chain(ahead.owed_by(it))));
        for (vrf, prefix) in owed {
            bytes += prefix.to_string().len() + r#""","#.len();
            loss.is_cut_short = bytes > MOST_BYTES;
            if loss.is_cut_short {
                break;
            }
            loss.prefixes.entry(network.vrf_name(vrf).clone()).or_default().push(prefix);
        }
        (bytes > 0).then_some(loss)
    }

    pub(super) fn add_to(&self, debts: &mut Debts, since: &Moment, network: &Network) {
        for (vrf, prefixes) in &self.prefixes {
            let Some(vrf) = network.past_vrf_id(vrf) else { continue };
            debts.note_inherited(&prefixes.iter().map(|&dst| KeyRange::of(vrf, dst)).collect());
            let is_owed = |dst: Prefix| {
                let ends = [dst.bits(), dst.last()].map(|it| Header::to(vrf, dst.family(), it));
                ends.iter().all(|it| debts.accounts_for(it))
            };
            let new = Vec::from_iter(prefixes.iter().copied().filter(|&it| !is_owed(it)));
            new.into_iter().for_each(|dst| debts.owe(vrf, dst, since.clone()));
        }
    }
}

impl Inherited {
    /// An alert adds only what no record has.
    pub fn add_all<'a>(
        all: impl Iterator<Item = &'a Self>,
        debts: &mut Debts,
        network: &Network,
        is_resynced: bool,
    ) {
        let mut sources = Vec::from_iter(all);
        sources.sort_by_key(|it| matches!(it.source, Source::Alert { .. }));
        for Self { source, is_adopted } in sources {
            match source {
                Source::Record(lost) if *is_adopted && !is_resynced => {
                    debts.adopt_owed(lost, network)
                }
                Source::Record(lost) => debts.adopt(Debts::clone(lost), network, is_resynced),
                Source::Alert { loss, starts_ms } => {
                    let since = crate::moments::before(Position(0), *starts_ms);
                    loss.add_to(debts, &Moment { switch: loss.switch.clone(), ..since }, network);
                }
            }
        }
    }
}

impl Pages {
    /// Finds out what is owed for the alerts that have fired before a sweep has read their steps.
    /// Call it after each [look](Self::look). If an edge port is to blame, it reads all routes once.
    pub fn account_ahead(&mut self, ledger: &Ledger, now_ms: u64) -> Result<(), Error> {
        let (swept, samples) = (self.debts.swept(), self.outages.iter().map(|it| &it.sample));
        // An alert that has outlasted its base may blame any position.
        let stored = ledger.head().stored;
        let steps_after = |it: &Sample, at: Position| {
            let all = it.steps.iter().map(|it| it.position);
            Vec::from_iter(all.filter(|&it| at < it && it <= stored))
        };
        let is_after = |it: &Sample, at: Position| !steps_after(it, at).is_empty();
        if !samples.clone().any(|it| is_after(it, swept.max(self.ahead.swept()))) {
            return Ok(());
        }
        let (_held, network) = (ledger.hold_history(), network_of(ledger)?);
        let mut debtors = BTreeSet::new();
        for sample in samples.filter(|it| is_after(it, swept)) {
            let hops = sample.fault.witness.hops();
            debtors.extend(hops.filter_map(|it| network.past_switch_id(&it.switch)));
            for position in steps_after(sample, swept.max(ledger.oldest())) {
                let step = step_at(ledger, position)?.step;
                debtors.extend(step.changes.iter().map(|it| it.switch));
            }
        }
        self.ahead = debts_ahead(ledger, swept, &debtors, &self.retractions, now_ms)?;
        Ok(())
    }

    /// Takes over the debts of a log node's copy from before a restore.
    pub fn handle_lost(&mut self, mut lost: Pages) {
        lost.debts.append(lost.ahead);
        lost.inherited.into_iter().for_each(|it| self.inherit(it.source));
        self.inherit(Source::Record(lost.debts.into()));
    }

    /// Likewise, for an alert that fired then.
    pub fn handle_lost_alert(&mut self, loss: Loss, starts_ms: u64) {
        self.inherit(Source::Alert { loss, starts_ms });
    }

    /// Each log node hands over its own copy.
    fn inherit(&mut self, source: Source) {
        if self.inherited.iter().all(|it| it.source != source) {
            self.inherited.push(Inherited { source, is_adopted: false });
        }
    }
}
