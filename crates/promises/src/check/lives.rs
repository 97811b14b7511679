//! When each fault opened and cleared, against what stood on the history's cuts.
//!
//! The from-scratch checker has no root causes. So a fault counts as absent if one of its switches
//! has no finding of its kind, and as there if a true witness settles its cause.

use super::history::History;
use super::reads::{parse_all, place_of, places_of, split_off_beyond_audit};
use super::{Findings, Promise, show};
use crate::record::{Event, Way};
use crate::world::Mix;
use hopcheck_model::{End, Fault, Kind, Name, Position, Scope, Seq, Verdict, Violation};
use hopcheck_oracle::Site;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Deserialize)]
struct Life {
    id: Name,
    opened: Moment,
    cleared: Option<Moment>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Moment {
    position: Position,
    switch: Option<Name>,
    seq: Option<Seq>,
    #[serde(default)]
    or_before: bool,
    #[serde(default)]
    unsure: bool,
}

pub fn check(history: &History, findings: &Findings) {
    let mut lives = BTreeMap::new();
    for (index, event) in history.record.iter() {
        let Event::Replied(id, lines) = event else { continue };
        if matches!(history.record.request(*id).way, Way::Faults | Way::ClearedFaults) {
            // Only an audit's faults have histories.
            let (lines, _) = &split_off_beyond_audit(lines);
            match parse_all::<Life>(lines).and_then(|it| Ok((it, parse_all::<Fault>(lines)?))) {
                Ok((listed, faults)) => {
                    for (Life { id, opened, cleared }, fault) in listed.into_iter().zip(faults) {
                        lives.entry((id, opened, cleared)).or_insert((index, fault));
                    }
                }
                Err(problem) => findings.fail(Promise::Lives, index, problem),
            }
        }
    }
    on_the_idle_cluster(history, findings);
    lives.par_iter().for_each(|((_, opened, cleared), (event, fault))| {
        let moments =
            [("opened", opened)].into_iter().chain(cleared.iter().map(|it| ("cleared", it)));
        for (verb, moment) in moments {
            let is_sure = !moment.or_before && !moment.unsure;
            findings.count(format!("faults {verb}{}", if is_sure { "" } else { ", unsure" }), 1);
            if !moment.or_before
                && let Err(problem) = turns(history, fault, moment, verb == "opened")
            {
                let (moment, fault) = (show(moment), show(fault));
                findings.fail(
                    Promise::Lives,
                    *event,
                    format!("{problem}: {verb} {moment}, {fault}"),
                );
            }
        }
    });
}

/// The tracker isn't behind when `near` has its one fault, so that has no excuse for being unsure.
fn on_the_idle_cluster(history: &History, findings: &Findings) {
    let record = history.record;
    let own = record.answers_to("settler").filter(|it| it.2.switch.as_deref() == Some("near"));
    let [_, Some(opened), _, Some(cleared), _] = Vec::from_iter(own.map(|it| it.2.position))[..]
    else {
        return;
    };
    let last_list = record.iter().rev().find_map(|(index, event)| match event {
        Event::Replied(id, lines) if record.request(*id).way == Way::ClearedFaults => {
            Some((index, parse_all::<Life>(lines).unwrap_or_default()))
        }
        _ => None,
    });
    let (event, lives) = last_list.unwrap_or_default();
    let names = |it: &Moment, at| it.position == at && !it.unsure && !it.or_before;
    findings.count("faults of an idle cluster", 1);
    if !lives
        .iter()
        .any(|it| names(&it.opened, opened) && it.cleared.iter().any(|it| names(it, cleared)))
    {
        let problem = format!("no fault surely opened at {opened} and cleared at {cleared}");
        findings.fail(Promise::Lives, event, problem);
    }
}

/// The moment's step has the fault on one side of it only. One that is unsure may have it on both.
fn turns(
    history: &History,
    fault: &Fault,
    moment: &Moment,
    opens: bool,
) -> Result<(), &'static str> {
    let after = history.count_through(moment.position);
    let Some(before) = after.checked_sub(1) else { return Err("the base is sound") };
    let entry = &history.entries[before];
    let is_named = |(_, it): &(usize, &Verdict)| {
        moment.switch.is_none() || (&it.switch, it.seq) == (&moment.switch, moment.seq)
    };
    if entry.position != moment.position || !entry.verdicts.iter().any(is_named) {
        return Err("that position has another step");
    }
    let (with, without) = if opens { (after, before) } else { (before, after) };
    if (opens || !moment.unsure) && is_absent(history, fault, with) {
        Err("it is absent on both sides of the step")
    } else if !moment.unsure && is_there(history, fault, without) {
        Err("it is there on both sides of the step")
    } else {
        Ok(())
    }
}

fn is_absent(history: &History, fault: &Fault, steps: usize) -> bool {
    let (oracle, topic) = (history.after(steps).0, fault.witness.topic());
    let standing =
        oracle.standing(&Scope::everything(), |it| (it.kind, it.intent.as_ref()) == topic);
    let has = |place| standing.keys().any(|it| place_of(&oracle, it) == Some(place));
    let mut places = places_of(fault).into_iter();
    standing.is_empty()
        || match fault.witness.kind {
            // The steps inside a tunnel that a cycle leaves have no finding.
            Kind::Loop if history.record.mix() == Mix::Full => !places.any(has),
            // A dead end counts for unwanted headers too, and names no switch.
            Kind::BlackHole if standing.keys().any(|it| it.site == Site::Anywhere) => false,
            _ => !places.all(has),
        }
}

/// A cleared fault has no paths, so the checker's own witnesses are tried too.
fn is_there(history: &History, fault: &Fault, steps: usize) -> bool {
    let (oracle, _) = history.after(steps);
    let shows_it = |witness: &Violation| cause_of(witness).as_ref() == Some(&fault.cause);
    shows_it(&fault.witness) && oracle.confirm_standing(&fault.witness).is_ok()
        || matches!(fault.witness.kind, Kind::BlackHole | Kind::Intent)
            && oracle.audit().iter().any(|it| shows_it(&it.witness))
}

/// `None` if the witness leaves it open: which null route or denying rule, or how wide a loop.
fn cause_of(witness: &Violation) -> Option<String> {
    if let Some(intent) = &witness.intent {
        return Some(format!("the intent {intent} is broken"));
    }
    let what = match witness.paths.last()?.end {
        End::NoRoute => "has no route",
        End::NoLivePort => "has no live port",
        End::UnlinkedPort => "sends out of an unlinked port",
        _ => return None,
    };
    Some(format!("{} {what}", witness.hops().last()?.switch))
}
