//! What an alert says is owed, so that a restored cluster can go on with it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Kind, Name, Network, Position, Prefix};
use serde::{Deserialize, Serialize};

use super::Pages;
use super::outage::Outage;
use super::sample::Sample;
use crate::sweep::debts_ahead;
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

impl Loss {
    /// `None` if nothing of it is owed.
    pub(super) fn of(outage: &Outage, pages: &Pages, network: &Network) -> Option<Self> {
        let (Pages { debts, ahead, .. }, sample) = (pages, &outage.sample);
        // Its destination may have been lost before the step that it blames.
        let header = sample.header().resolve(network);
        let first = header.and_then(|it| ahead.owed_since(&it)).map(|it| it.position);
        let steps = sample.steps.iter().map(|it| it.position).chain(first);
        let mut owed =
            BTreeSet::from_iter(steps.flat_map(|it| debts.owed_by(it).chain(ahead.owed_by(it))));
        // What a deny had ended is listed by its root cause, and so under no step.
        if sample.probe.kind == Kind::BlackHole && !sample.is_mild {
            let mut named = sample.losses(debts, network);
            named.retain(|it| !owed.contains(it));
            let since = named.iter().filter_map(|&(vrf, dst)| {
                debts.owed_since(&Header::to(vrf, dst.family(), dst.bits())).map(|it| it.position)
            });
            let all = BTreeSet::from_iter(since).into_iter().flat_map(|it| debts.owed_by(it));
            let may_be_any = sample.steps.is_empty() && outage.may_have_unnamed();
            owed.extend(all.filter(|&(vrf, dst)| {
                may_be_any || sample.part.touches(vrf, dst) || named.contains(&(vrf, dst))
            }));
        }
        let named = owed.into_iter().map(|(vrf, dst)| (network.vrf_name(vrf), dst));
        Self::new(sample.opened.switch.clone(), named)
    }

    /// `None` if there are none.
    pub(super) fn new<'a>(
        switch: Option<Name>,
        prefixes: impl Iterator<Item = (&'a Name, Prefix)>,
    ) -> Option<Self> {
        let (mut loss, mut bytes) = (Self { switch, ..Self::default() }, 0);
        for (vrf, prefix) in prefixes {
            bytes += prefix.to_string().len() + r#""","#.len();
            loss.is_cut_short = bytes > MOST_BYTES;
            if loss.is_cut_short {
                break;
            }
            loss.prefixes.entry(vrf.clone()).or_default().push(prefix);
        }
        (bytes > 0).then_some(loss)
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
}
