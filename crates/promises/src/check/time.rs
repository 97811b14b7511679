//! The ring's alarms, against the order in which its changes were really installed.

use super::history::History;
use super::verdicts::has_seqs;
use super::{Findings, Promise, show};
use crate::record::Event;
use crate::world::CLOCK_ERROR_US;
use hopcheck_model::{Change, Kind, Name, Notice, Seq, Step, Violation};
use hopcheck_oracle::Oracle;
use hopcheck_truth::{Alarm, Installed};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

pub fn check(history: &History, findings: &Findings) {
    let mut changes: Vec<(u64, usize, Change)> = Vec::new();
    for (_, event) in history.record.iter() {
        if let Event::Installed(id, true_us) = event {
            let step = history.step_of(*id, &history.network).expect("it is well formed");
            changes.push((*true_us, *id, step.changes[0].clone()));
        }
    }
    changes.sort_by_key(|(true_us, ..)| *true_us);
    let timed: BTreeSet<(Name, Seq)> =
        changes.iter().map(|(.., change)| (history.name(change), change.seq)).collect();
    let (events, alarms): (Vec<usize>, Vec<Alarm>) = alarms(history, &timed).into_iter().unzip();
    let installed: Vec<Installed> = changes
        .iter()
        .map(|(true_us, _, change)| Installed { change, true_us: *true_us, kinds: None })
        .collect();
    let tally = hopcheck_truth::check(history.base(), &installed, &alarms, CLOCK_ERROR_US);
    findings.count("timed: changes", installed.len());
    findings.count("timed: true violations", tally.violations);
    findings.count("timed: violations too brief to be promised", tally.too_brief);
    for alarm in tally.phantoms {
        findings.fail(Promise::NoPhantom, events[alarm], show(alarms[alarm].witness));
    }
    for (index, kind) in tally.missed {
        findings.fail(Promise::NoneMissed, changes[index].1, format!("it made a {kind}"));
    }
    history.notices.par_iter().filter(|(_, notice)| notice.late).for_each(|&(event, notice)| {
        findings.count("timed: late findings", 1);
        let walked = match notice.audit {
            true => walk_audit(history, notice, &changes),
            false => walk(history, notice, &changes),
        };
        if let Err(problem) = walked {
            findings.fail(Promise::NoPhantom, event, format!("{problem}: {}", show(notice)));
        }
    });
    suspicions_end(history, findings);
}

/// The witnesses that blame timed changes, each with its event.
fn alarms<'a>(history: &History<'a>, timed: &BTreeSet<(Name, Seq)>) -> Vec<(usize, Alarm<'a>)> {
    let mut alarms = Vec::new();
    let mut add = |event, name: &Name, seq, witnesses: &'a [Violation]| {
        if let Some(switch) = history.network.switch_id(name)
            && timed.contains(&(name.clone(), seq))
        {
            alarms.extend(witnesses.iter().map(|witness| (event, Alarm { switch, seq, witness })));
        }
    };
    for &(event, verdict) in history.entries.iter().flat_map(|entry| &entry.verdicts) {
        if let (Some(switch), Some(seq)) = (&verdict.switch, verdict.seq) {
            add(event, switch, seq, &verdict.violations);
        }
    }
    // An audit blames nobody, so it can't make up for a missed finding.
    for &(event, notice) in history.notices.iter().filter(|(_, notice)| !notice.audit) {
        add(event, &notice.switch, notice.seq, &notice.violations);
    }
    alarms
}

/// A late finding's witnesses are true paths on the cut that it spells out. Its fabric part is
/// left at the base, since the ring's headers don't depend on that.
fn walk(
    history: &History,
    notice: &Notice,
    changes: &[(u64, usize, Change)],
) -> Result<(), String> {
    let (mut oracle, mut own) = (history.base(), None);
    for (.., change) in changes {
        let name = history.network.switch_name(change.switch);
        if (name, change.seq) == (&notice.switch, notice.seq) {
            own = Some(Step::from(change.clone()));
        } else if notice.seqs.get(name).is_some_and(|&seq| change.seq <= seq) {
            oracle.load(change.switch, &change.ops);
        }
    }
    let own = own.ok_or("no timed change is to blame")?;
    if notice.seqs.get(&notice.switch) != Some(&notice.seq) {
        return Err("its cut doesn't end with its change".into());
    }
    for witness in notice.violations.iter().filter(is_in_ring) {
        has_seqs(witness, &notice.seqs)?;
        oracle.confirm(&own, std::slice::from_ref(witness)).map_err(|error| error.to_string())?;
    }
    Ok(())
}

fn is_in_ring(witness: &&Violation) -> bool {
    witness.hops().all(|hop| hop.switch.starts_with("ring"))
}

/// A step is audited only if its past couldn't be judged. The audit blames nobody, but each
/// witness stands on the cut that it spells out, which is one of the log's, and stood in a true state.
fn walk_audit(
    history: &History,
    audit: &Notice,
    changes: &[(u64, usize, Change)],
) -> Result<(), String> {
    let own = match audit.edit {
        Some(position) => history.entries.iter().position(|it| it.position == position),
        None => history.changes.get(&(audit.switch.clone(), audit.seq)).map(|it| it.0),
    };
    let own = own.ok_or("its step isn't in the history")?;
    let is_ground = |it: &Notice| {
        let is_own = (&it.switch, it.seq, it.edit) == (&audit.switch, audit.seq, audit.edit);
        let covers =
            |&[first, last]: &[_; 2]| (first..=last).contains(&history.entries[own].position);
        is_own && (it.unchecked || it.expired) || it.other_positions.iter().any(covers)
    };
    if !history.notices.iter().any(|it| is_ground(it.1)) {
        return Err("no line says that its step is unchecked".into());
    }
    let (mut oracle, mut seqs) = history.after(own + 1);
    let mut later =
        history.entries[own + 1..].iter().take_while(|it| it.position <= audit.position);
    let stands = |oracle: &Oracle, witness| {
        has_seqs(witness, &audit.seqs).is_ok() && oracle.confirm_standing(witness).is_ok()
    };
    while seqs != audit.seqs || !audit.violations.iter().all(|it| stands(&oracle, it)) {
        let entry = later.next().ok_or("its witnesses stand on no cut with its `seqs`")?;
        history.advance(&mut oracle, &mut seqs, &entry.step);
    }
    let (mut unseen, mut truth) =
        (Vec::from_iter(audit.violations.iter().filter(is_in_ring)), history.base());
    for (.., change) in changes {
        truth.apply(&change.clone().into());
        unseen.retain(|it| !hopcheck_truth::stands(it, &truth));
    }
    unseen.is_empty().then_some(()).ok_or_else(|| "no true state had its fault".into())
}

/// Every switch catches up here, so each suspected kind is confirmed or withdrawn.
fn suspicions_end(history: &History, findings: &Findings) {
    let mut ended: BTreeMap<(&Name, Seq), BTreeSet<Kind>> = BTreeMap::new();
    for (_, notice) in &history.notices {
        let kinds = notice.violations.iter().map(|it| it.kind).chain(notice.withdrawn.clone());
        ended.entry((&notice.switch, notice.seq)).or_default().extend(kinds);
    }
    for &(event, verdict) in history.entries.iter().flat_map(|entry| &entry.verdicts) {
        let (Some(switch), Some(seq)) = (&verdict.switch, verdict.seq) else { continue };
        for Violation { kind, .. } in &verdict.suspected {
            findings.count("timed: suspicions", 1);
            if ended.get(&(switch, seq)).is_none_or(|kinds| !kinds.contains(kind)) {
                findings.fail(Promise::Suspicion, event, format!("{} never ends", show(verdict)));
            }
        }
    }
}
