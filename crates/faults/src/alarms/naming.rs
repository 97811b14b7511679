//! Gives an alarm that has stood long enough its root cause and its alert.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Fault, Header, Kind, Name, Position, TrackedFault, Waiver};

use super::alarm::{Alarm, Gravity, Phase};
use crate::alerts::{Alert, SHOWN_ADDRESSES};
use crate::register::{id_of, tracked};
use crate::sieve::engine_for;

const UNLISTED: &str = "has lost a destination that was reachable";

/// Alarms that fire together for one cause share an alert, and so do later ones for the same header.
/// Those that are `unseen` may no longer stand, and those that it has no time for join them. Those
/// that are `young` wait.
pub(super) fn name(
    ledger: &Ledger,
    (now, spent): (Position, &dyn Fn() -> Duration),
    alarms: &mut BTreeMap<u64, Alarm>,
    (unseen, young): (&mut Vec<u64>, &[u64]),
    waivers: &[Waiver],
) -> Result<(), Error> {
    let network = crate::network_of(ledger)?;
    let needs_a_cause = |it: &Alarm| match &it.phase {
        Phase::Standing => it.alert.is_none() && !it.is_silent,
        Phase::Waived(ids) => it.alert.is_some() && (!it.is_waived || *ids != it.waived_by),
        _ => false,
    };
    let skipped = BTreeSet::from_iter(unseen.iter().chain(young).copied());
    let headers =
        alarms.iter().filter(|(number, it)| needs_a_cause(it) && !skipped.contains(number));
    let headers: BTreeMap<u64, Header> = headers
        .filter_map(|(&number, it)| Some((number, it.header().resolve(&network)?)))
        .collect();
    if headers.is_empty() {
        return Ok(());
    }
    let (mut engine, _) = engine_for(ledger, now, headers.values().copied().collect())?;
    let mut new = BTreeMap::<Name, (TrackedFault, BTreeSet<u64>)>::new();
    let mut left = Vec::from_iter(headers);
    left.sort_by_key(|it| alarms[&it.0].turn());
    let named = super::in_time(std::iter::from_fn(|| left.pop()), spent).map(|(number, header)| {
        let cause = cause_of(&alarms[&number], &header, &mut engine);
        let blast = cause.as_ref().and_then(|it| engine.blast(it));
        (number, (cause, blast))
    });
    let named = BTreeMap::from_iter(named);
    unseen.extend(left.into_iter().map(|it| it.0));
    for (number, (cause, blast)) in named {
        let is_lost_alike = |it: &Alarm| {
            it.header() == alarms[&number].header()
                && it.witness.topic() == alarms[&number].witness.topic()
        };
        // A prefix that several switches withdraw is one outage, and is named after the first.
        let first = alarms
            .values()
            .filter(|_| cause.is_none())
            .find(|it| is_lost_alike(it) && it.phase == Phase::Standing);
        let unlisted = unlisted_cause(first.unwrap_or(&alarms[&number]));
        let named = || id_of(&Fault::new(alarms[&number].witness.clone(), unlisted.clone()));
        let id = cause.as_ref().map_or_else(named, id_of);
        let is_of_one_outage = |it: &Alarm| match &alarms[&number] {
            own if own.is_heir || own.is_aftermath => {
                let step_of =
                    |it: &Alarm| (it.opened.switch.clone(), it.opened.seq, it.opened.unix_ms);
                step_of(it) == step_of(own)
            }
            own => own.is_late,
        };
        let alike = |it: &&Alarm| {
            (it.header() == alarms[&number].header() || is_of_one_outage(it))
                && matches!(it.phase, Phase::Standing | Phase::Waived(_))
                && (it.gravity != Gravity::Mild || alarms[&number].gravity == Gravity::Mild)
                && it.alert.as_ref().is_some_and(|alert| {
                    alert.fault() == Some(id.as_str())
                        || alarms[&number].is_adopted && is_lost_alike(it)
                })
        };
        // A finding that is new again has gone and come back, perhaps by another rule.
        let own = &alarms[&number];
        let has_lapsed = |it: &Alarm| {
            !own.is_late
                && it.opened.position < own.opened.position
                && it.findings.iter().any(|finding| own.findings.contains(finding))
        };
        let (lapsed, others): (Vec<_>, Vec<_>) =
            alarms.iter().filter(|(_, it)| alike(it)).partition(|(_, it)| has_lapsed(it));
        let lapsed = Vec::from_iter(lapsed.into_iter().map(|it| *it.0));
        let nearest = others.iter().min_by_key(|it| it.1.header() != own.header());
        let known = nearest.filter(|_| lapsed.is_empty()).and_then(|it| it.1.alert.clone());
        let alarm = alarms.get_mut(&number).expect("it was listed");
        match &alarm.phase {
            Phase::Waived(ids) => alarm.waived_by.clone_from(ids),
            _ => alarm.spared_by = waivers.iter().map(|it| it.id.clone()).collect(),
        }
        match (&alarm.phase, cause) {
            (Phase::Waived(_), None) if !alarm.findings.is_empty() => {
                alarm.retire(waivers, &network)
            }
            (Phase::Waived(_), _) => alarm.is_waived = true,
            _ if known.is_some() => alarm.alert = known,
            (_, cause) => {
                let cause = cause.map_or(unlisted, |it| it.cause);
                let fault = Fault::new(alarm.witness.clone(), cause);
                let own = TrackedFault { blast, ..tracked(&fault, &alarm.opened, false) };
                let (shared, numbers) = new.entry(own.id.clone()).or_insert((own, BTreeSet::new()));
                let known = &mut shared.fault.witness.addresses;
                for address in fault.witness.addresses {
                    if known.len() < SHOWN_ADDRESSES && !known.contains(&address) {
                        known.push(address);
                    }
                }
                numbers.extend(lapsed.into_iter().chain([number]));
            }
        }
    }
    for (fault, numbers) in new.into_values() {
        let is_mild = numbers.iter().all(|it| alarms[it].gravity == Gravity::Mild);
        let alert = Alert::of_alarm(&fault, is_mild);
        for number in numbers {
            alarms.entry(number).and_modify(|it| it.alert = Some(alert.clone()));
        }
    }
    Ok(())
}

/// Of the header's root causes, the one that has most to do with the alarm's findings.
fn cause_of(alarm: &Alarm, header: &Header, engine: &mut Engine) -> Option<Fault> {
    let is_named = |switch: &Name| alarm.findings.iter().any(|it| it.1.as_ref() == Some(switch));
    let nearness = |fault: &Fault| {
        let path = fault.witness.paths.last()?;
        let is_loop = fault.witness.kind == Kind::Loop;
        let hops = if is_loop { path.cycle() } else { path.hops.rchunks(1).next()? };
        let is_changed = hops.iter().any(|hop| alarm.opened.switch.as_ref() == Some(&hop.switch));
        Some((is_changed, hops.iter().any(|hop| is_named(&hop.switch))))
    };
    let faults = engine.faults_of(header).into_iter().flatten();
    faults.filter(|it| it.witness.topic() == alarm.witness.topic()).max_by_key(nearness)
}

/// No audit lists the loss of a header that nothing delivers any more, or of a local prefix.
pub(super) fn unlisted_cause(alarm: &Alarm) -> String {
    let switch = alarm.opened.switch.as_ref().or(alarm.starts.first());
    format!("{} {UNLISTED}", switch.map_or("the network", Name::as_str))
}

pub(super) fn is_unlisted(alert: &Alert) -> bool {
    alert.annotations.get("summary").is_some_and(|it| it.ends_with(UNLISTED))
}
