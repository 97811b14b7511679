//! Reads what earlier releases stored about pages. Up to 0.6.0 they had no [`Pages`].

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::json::parse_proposal;
use hopcheck_model::{
    Change, End, Expect, Fault, Header, KeyRange, Kind, Match, Moment, Name, NamedHeader, Network,
    Position, Prefix, Row, TrackedFault, Violation, VrfId,
};
use hopcheck_oracle::Oracle;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::outage::Outage;
use super::sample::{Culprit, Nature, Origin, Sample};
use super::verdicts::Reading;
use super::{Loss, LostAlert, Pages};
use crate::alerts::{Alert, Outbox};
use crate::network_of;
use crate::sweep::{self, Debts};

/// The blob `alarms`: each followed one kind of finding of one verdict.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Alarms {
    through: Position,
    is_off: bool,
    alarms: BTreeMap<u64, Alarm>,
}

#[derive(Deserialize)]
struct Alarm {
    opened: Moment,
    witness: Violation,
    starts: Vec<Name>,
    /// Empty if the witness was mended, and only others of its step were left.
    findings: Vec<IgnoredAny>,
    alert: Option<Alert>,
    #[serde(default)]
    is_homeless: Option<bool>,
    #[serde(default)]
    is_heir: bool,
    /// Lines of changes that took its step back.
    #[serde(default)]
    undo: Vec<String>,
    #[serde(default)]
    retired: Vec<Expect>,
}

/// What the blob `faults` said about pages.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Excuses {
    open: BTreeMap<Name, Record>,
}

#[derive(Deserialize)]
struct Record {
    tracked: TrackedFault,
    /// The headers that its steps expected. `None` from 0.5.0 or before.
    meant: Option<Vec<Match>>,
    waived: Option<Vec<Expect>>,
}

/// What 0.7.0 and 0.8.0 had yet to take over after a restore.
#[derive(Clone, Deserialize)]
pub(super) struct Inherited {
    source: Source,
}

#[derive(Clone, Deserialize)]
enum Source {
    Record(Box<Debts>),
    Alert { loss: Loss, starts_ms: u64 },
}

/// By the name of a VRF that was newer than the backup: when a prefix was lost, and by which switch.
pub(super) type Unplaced = BTreeMap<Name, Vec<(u64, Option<Name>, Prefix)>>;

impl Pages {
    pub(super) fn upgrade_inheritance(&mut self) {
        let of_alert = |loss, starts_ms| {
            Vec::from_iter(LostAlert { loss, starts_ms, ..Default::default() }.debts())
        };
        let mut debts = Vec::new();
        for Inherited { source } in self.inherited.drain(..) {
            debts.extend(match source {
                Source::Record(record) => {
                    sweep::Inherited::of_record(&record, 0, record.swept(), false)
                }
                Source::Alert { loss, starts_ms } => of_alert(loss, starts_ms),
            });
        }
        for (vrf, all) in std::mem::take(&mut self.unplaced) {
            for (starts_ms, switch, dst) in all {
                let prefixes = [(vrf.clone(), vec![dst])].into();
                debts.extend(of_alert(Loss { switch, prefixes, is_cut_short: false }, starts_ms));
            }
        }
        if !debts.is_empty() {
            self.inheritance.add(debts);
        }
    }

    /// `outbox` has the alerts that fire. Each goes on under its labels until a sweep ends it.
    pub fn upgraded(
        ledger: &Ledger,
        alarms: Alarms,
        excuses: Excuses,
        outbox: &Outbox,
    ) -> Result<Self, Error> {
        let head = ledger.head();
        let Some(network) = head.setup.as_ref().map(|it| &*it.network) else {
            return Ok(Self::default());
        };
        // The first sweep goes back over all that is retained, unless alarms and excuses have it.
        let is_followed = !alarms.is_off && excuses.open.values().all(|it| it.meant.is_some());
        let swept = if is_followed { alarms.through } else { Position(0) };
        let swept = swept.max(ledger.oldest()).min(head.stored);
        // Excuses lack what was expected for unused addresses, since no audit lists a fault there.
        let debts = Debts::upgraded_at(swept, ledger.oldest());
        let reading = Reading::at(swept, &head);
        let mut pages = Self { base: head.base, debts, reading, ..Self::default() };
        for Record { tracked, meant, waived } in excuses.open.values() {
            let is_meant = tracked.expected && waived.as_ref().is_none_or(Vec::is_empty);
            for matching in meant.clone().unwrap_or(Vec::from_iter(is_meant.then_some(Match::ANY)))
            {
                pages.debts.accept(tracked.fault.cause.clone(), matching, network);
            }
        }
        for alarm in alarms.alarms.values() {
            alarm.loss(ledger)?.add_to(&mut pages.debts, &alarm.opened, network);
        }
        for alert in outbox.firing() {
            let Some(id) = alert.fault() else { continue };
            let is_own = |it: &&Alarm| {
                it.alert
                    .as_ref()
                    .is_some_and(|own| (own.fault(), own.position) == (Some(id), alert.position))
            };
            let own = Vec::from_iter(alarms.alarms.values().filter(is_own));
            let of_cause = excuses.open.get(id).map(|Record { tracked, .. }| {
                Sample::new(tracked.fault.clone(), Origin::Cause, tracked.opened.clone(), network)
            });
            let Some(mut sample) = own.first().map(|it| it.sample(network)).or(of_cause) else {
                continue;
            };
            (sample.nature, sample.fault.cause) = (None, alert.summary().into());
            sample.fault.witness.addresses = alert.named().map(str::to_owned).collect();
            sample.part = super::sample::part_of(&sample.fault.witness, network);
            sample.steps = own.iter().map(|it| Culprit::of(&it.opened)).collect();
            (sample.is_mild, sample.paged_ms) = (!alert.is_critical(), Some(alert.starts_ms));
            let apart = alert.labels.get("position").and_then(|it| it.parse().ok()).map(Position);
            pages
                .outages
                .push(Outage { fired: head.stored, ..Outage::new(sample, id.into(), apart) });
        }
        Ok(pages)
    }
}

/// Up to 0.8.0, only a cause's words told it.
pub(super) fn nature_of(cause: &str) -> Nature {
    if cause.ends_with("has lost a destination that was reachable") {
        Nature::LostEverywhere
    } else if cause.ends_with("out of an unlinked port") {
        Nature::UnlinkedPort
    } else {
        Nature::Other
    }
}

impl Alarm {
    fn sample(&self, network: &Network) -> Sample {
        let fault = Fault::new(self.witness.clone(), String::new());
        let mut sample = Sample::new(fault, Origin::Verdict, self.opened.clone(), network);
        (sample.probe.entry, sample.has_stood) = (self.starts.first().cloned(), true);
        sample
    }

    /// What it knows to have been delivered. A sweep drops whatever of that is still claimed.
    fn loss(&self, ledger: &Ledger) -> Result<Loss, Error> {
        let witness = &self.witness;
        let was_delivered = self.is_heir
            || self.is_homeless == Some(true)
            || witness.kind == Kind::BlackHole && witness.finding != Some(Row::DeadEnd);
        let shown = (was_delivered && !self.findings.is_empty()).then_some(witness);
        let shown = shown.map(|it| (&it.header, &it.addresses[..]));
        Loss::of_earlier(shown, &self.undo, &self.retired, ledger)
    }
}

impl Loss {
    fn add_to(&self, debts: &mut Debts, since: &Moment, network: &Network) {
        for (vrf, prefixes) in &self.prefixes {
            let Some(vrf) = network.past_vrf_id(vrf) else { continue };
            let is_owed = |dst: Prefix| {
                let ends = [dst.bits(), dst.last()].map(|it| Header::to(vrf, dst.family(), it));
                ends.iter().all(|it| debts.owed_since(it).is_some())
            };
            let new = Vec::from_iter(prefixes.iter().copied().filter(|&it| !is_owed(it)));
            new.into_iter().for_each(|dst| debts.owe(vrf, dst, since.clone()));
        }
    }

    /// The destinations of a witness, and those of the routes that the lines of `undo` would deliver again.
    pub(crate) fn of_earlier(
        shown: Option<(&NamedHeader, &[String])>,
        undo: &[String],
        retired: &[Expect],
        ledger: &Ledger,
    ) -> Result<Self, Error> {
        let network = &*network_of(ledger)?;
        let undo = undo.iter().filter_map(|it| parse_proposal(network, it.as_bytes()).ok());
        let undo = Vec::from_iter(undo);
        let mut routes = delivered_after(&undo, ledger)?;
        if let Some((header, addresses)) = shown {
            add_witnessed(&mut routes, header, addresses, network);
        }
        let excused = Vec::from_iter(undo.iter().flat_map(|it| &it.expect).chain(retired));
        let switch = undo.first().map(|it| network.switch_name(it.switch).clone());
        let mut loss = Self { switch, ..Self::default() };
        for (vrf, dst) in routes {
            let own = Match::route(vrf, dst);
            if !excused.iter().any(|it| it.kind == Kind::BlackHole && it.matching.covers(&own)) {
                loss.prefixes.entry(network.vrf_name(vrf).clone()).or_default().push(dst);
            }
        }
        Ok(loss)
    }
}

/// Those of the changes' routes that the latest tables would deliver after them, from their switches.
fn delivered_after(
    changes: &[Change],
    ledger: &Ledger,
) -> Result<BTreeSet<(VrfId, Prefix)>, Error> {
    let written =
        changes.iter().flat_map(|it| it.ops.iter().filter_map(|op| Some((it.switch, op.route()?))));
    if written.clone().next().is_none() {
        return Ok(BTreeSet::new());
    }
    let scope = written.clone().map(|(_, (vrf, dst))| KeyRange::of(vrf, dst)).collect();
    let tables = ledger.tables(&scope, ledger.head().stored)?;
    let mut oracle = Oracle::new(tables.setup.network.clone());
    for rules in tables {
        rules?.for_each(|switch, op| oracle.load(switch, std::slice::from_ref(op)));
    }
    changes.iter().for_each(|it| oracle.load(it.switch, &it.ops));
    let delivered = written.filter(|&(switch, (vrf, dst))| {
        let ends = |address| oracle.ends_from(&Header::to(vrf, dst.family(), address), &[switch]);
        [dst.bits(), dst.last()].into_iter().flat_map(ends).any(|(_, end)| end == End::Delivered)
    });
    Ok(delivered.map(|(_, route)| route).collect())
}

/// Adds the destinations that a witness with this header and these `addresses` is sure to stand for.
fn add_witnessed(
    all: &mut BTreeSet<(VrfId, Prefix)>,
    header: &NamedHeader,
    addresses: &[String],
    network: &Network,
) {
    let Some(header) = header.resolve(network) else { return };
    // One that is listed less its longer routes may lack any address but the witness's.
    let whole = addresses.iter().filter_map(|it| it.parse::<Prefix>().ok());
    all.extend(whole.map(|dst| (header.vrf, dst)));
    let host = Prefix::host(header.family, header.dst);
    if !all.iter().any(|&(vrf, dst)| vrf == header.vrf && dst.covers(host)) {
        all.insert((header.vrf, host));
    }
}
