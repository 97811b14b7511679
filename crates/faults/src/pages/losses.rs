//! What is owed in a part of the log that a restore or a recovery has lost.
//!
//! The restored log may never have seen those destinations delivered. Then no verdict reports their
//! loss again, and no sweep would list it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, KeyRange, Moment, Name, Network, Position, Prefix};
use serde::{Deserialize, Serialize};

use super::Pages;
use super::lineage::Reach;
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
    #[serde(default)]
    reach: Option<Reach>,
    /// Its log lacks the kept steps after this one, so it can't say what became of their debts.
    #[serde(default)]
    fork: Option<Position>,
    /// Such a log can say what is expected only if it had taken over a record as new as the backup's. Then
    /// these root causes stood unexpectedly in it. It may lack the switches or the VRFs of others.
    #[serde(default)]
    unexpected: Option<BTreeSet<String>>,
}

/// What the lost log had accepted. A sweep keeps only what its tables show, and the restored tables
/// may show such a fault only with a resync.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LostExpects {
    accepted: Option<Box<Debts>>,
    /// The root causes that a first resync has brought, for the next sweep to accept.
    #[serde(skip)]
    shown: BTreeSet<String>,
}

/// By the name of a VRF that is newer than the backup.
pub(super) type Unplaced = BTreeMap<Name, BTreeSet<Lost>>;
/// When a prefix was lost, and by which switch.
type Lost = (u64, Option<Name>, Prefix);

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

impl Source {
    /// What is due of it in the VRFs that a network lacks.
    fn beyond(&self, network: &Network) -> Vec<(&Name, Lost)> {
        let lacks = |vrf: &Name| network.past_vrf_id(vrf).is_none();
        match self {
            Self::Record(debts) => {
                let own = debts.due().filter(|it| lacks(it.0));
                own.map(|(vrf, dst, since)| (vrf, (since.unix_ms, since.switch.clone(), dst)))
                    .collect()
            }
            Self::Alert { loss, starts_ms } => {
                let own = loss.prefixes.iter().filter(|it| lacks(it.0));
                let own = own.flat_map(|(vrf, all)| all.iter().map(move |&dst| (vrf, dst)));
                own.map(|(vrf, dst)| (vrf, (*starts_ms, loss.switch.clone(), dst))).collect()
            }
        }
    }
}

impl Pages {
    /// Adds to a sweep's debts what the lost logs had. An alert adds only what no record has.
    pub(super) fn add_inherited(
        &mut self,
        debts: &mut Debts,
        network: &Network,
        is_resynced: bool,
    ) {
        self.follow_vrfs(network);
        debts.trim_outdated();
        let unexpected = self.unexpected_since_the_restore();
        let LostExpects { accepted, shown } = &self.lost_expects;
        let mut accepted = accepted.clone().filter(|_| debts.follows_a_restore());
        let is_shown = |cause: &str| shown.contains(cause) && !unexpected.contains(cause);
        accepted.iter().for_each(|it| debts.take_acceptances(it, is_shown));
        let mut sources = Vec::from_iter(&self.inherited);
        sources.sort_by_key(|it| matches!(it.source, Source::Alert { .. }));
        for Inherited { source, is_adopted, fork, unexpected: its_own, .. } in sources {
            let knows_acceptances = fork.is_none() || its_own.is_some();
            match source {
                Source::Record(lost) if !knows_acceptances || *is_adopted && !is_resynced => {
                    debts.adopt_owed(lost, *fork, network)
                }
                Source::Record(lost) => {
                    let record = lost.less_acceptances(&unexpected);
                    if let Some(causes) = its_own {
                        debts.adopt_owed(lost, *fork, network);
                        debts.adopt_accepted(
                            record,
                            |it| causes.contains(it),
                            network,
                            is_resynced,
                        );
                    } else {
                        debts.adopt(record, network, is_resynced);
                    }
                    accepted = debts.adopted_acceptances(lost).map(Box::new).or(accepted);
                }
                Source::Alert { loss, starts_ms } => {
                    let since = crate::moments::before(Position(0), *starts_ms);
                    loss.add_to(debts, &Moment { switch: loss.switch.clone(), ..since }, network);
                }
            }
        }
        self.lost_expects = LostExpects { accepted, shown: BTreeSet::new() };
    }

    /// Drops the samples of what a first resync has brought, and the lost log had accepted. A sweep
    /// samples again whatever else stands.
    pub(super) fn less_lost_expects(
        &mut self,
        mut samples: Vec<Sample>,
        ledger: &Ledger,
        network: &Network,
    ) -> Vec<Sample> {
        let Some(lost) = &self.lost_expects.accepted else { return samples };
        let unexpected = self.unexpected_since_the_restore();
        let mut shown = Vec::new();
        samples.retain(|it| {
            let (cause, opened) = (&it.fault.cause, it.opened.position);
            let header = it.header().resolve(network);
            if unexpected.contains(cause.as_str())
                || !header.is_some_and(|own| lost.accepts(&it.fault, &own))
            {
                return true;
            }
            if opened > self.debts.swept() {
                // Only a sweep tells whether a resync is its switch's first.
                return !step_at(ledger, opened)
                    .is_ok_and(|it| it.step.changes.iter().any(|it| it.may_skip()));
            }
            // A finding of the backup may have come to this root cause by a resync.
            let is_shown = self.debts.is_a_first_resync(opened)
                || it.steps.is_empty() && self.debts.is_of_the_backup(opened);
            shown.extend(is_shown.then(|| cause.clone()));
            !is_shown
        });
        self.lost_expects.shown.extend(shown);
        samples
    }

    /// Tells the root causes that a resync since `earlier` may have brought, and that the lost log had
    /// accepted. No alert goes on as one of those, so it is sampled, and judged like any that is new.
    pub(super) fn may_be_a_lost_expect(
        &self,
        earlier: Position,
        network: &Network,
    ) -> impl Fn(&Name, &mut Sample) -> bool {
        let lost = self.lost_expects.accepted.as_ref();
        let lost = lost.filter(|_| self.debts.has_a_first_resync_after(earlier));
        move |id, listed| {
            let both = lost.and_then(|it| Some((it, listed.header().resolve(network)?)));
            both.is_some_and(|(lost, header)| lost.accepts(&listed.fault, &header))
                && self.outages.iter().all(|it| !it.causes.contains(id))
        }
    }

    /// The root causes that this log has seen a change open unexpectedly. It knows better than a copy.
    fn unexpected_since_the_restore(&self) -> BTreeSet<&str> {
        let own = self
            .unmended()
            .filter(|it| self.debts.is_a_change_since_the_restore(it.opened.position));
        own.map(|it| it.fault.cause.as_str()).collect()
    }

    /// Keeps aside what was lost in a VRF that the network lacks, until an edit adds that again.
    fn follow_vrfs(&mut self, network: &Network) {
        for (vrf, lost) in self.inherited.iter().flat_map(|it| it.source.beyond(network)) {
            self.unplaced.entry(vrf.clone()).or_default().insert(lost);
        }
        let back = self.unplaced.extract_if(.., |vrf, _| network.past_vrf_id(vrf).is_some());
        let mut losses = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (vrf, all) in back {
            for (starts_ms, switch, dst) in all {
                losses
                    .entry((starts_ms, switch))
                    .or_default()
                    .entry(vrf.clone())
                    .or_default()
                    .push(dst);
            }
        }
        for ((starts_ms, switch), prefixes) in losses {
            self.handle_lost_alert(Loss { switch, prefixes, is_cut_short: false }, starts_ms);
        }
    }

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
        let reach = lost.reach();
        let is_settled = lost.inherited.iter().all(|it| matches!(it.source, Source::Alert { .. }));
        // Before the resyncs its tables may not show all that it knew to be expected.
        if let Some(unshown) = lost.lost_expects.accepted.take().filter(|_| !is_settled) {
            let mut debts = lost.debts.clone();
            let unexpected = lost.unexpected_since_the_restore();
            debts.take_acceptances(&unshown, |it| !unexpected.contains(it));
            lost.debts = debts;
        }
        let knows_the_backup = is_settled
            && self
                .lineage
                .backup_ms()
                .is_some_and(|it| (1..=lost.debts.adopted_ms()).contains(&it));
        let unexpected =
            knows_the_backup.then(|| lost.unmended().map(|it| it.fault.cause.clone()).collect());
        lost.debts.append(lost.ahead);
        lost.inherited.into_iter().for_each(|it| self.inherit(it.source, it.reach, None));
        self.inherit(Source::Record(lost.debts.into()), Some(reach), unexpected);
    }

    /// Likewise, for an alert that fired then.
    pub fn handle_lost_alert(&mut self, loss: Loss, starts_ms: u64) {
        self.inherit(Source::Alert { loss, starts_ms }, None, None);
    }

    /// Each log node hands over its own copy.
    fn inherit(
        &mut self,
        source: Source,
        reach: Option<Reach>,
        unexpected: Option<BTreeSet<String>>,
    ) {
        let is_new = reach.as_ref().is_none_or(|it| self.lineage.admit(it));
        if is_new && self.inherited.iter().all(|it| it.source != source) {
            let fork = reach.as_ref().and_then(|it| self.lineage.early_fork(it));
            let unexpected = fork.and(unexpected);
            self.inherited.push(Inherited { source, is_adopted: false, reach, fork, unexpected });
        }
    }
}
