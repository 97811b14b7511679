//! A retry under a key gets the first verdict.

use super::answers::gist;
use super::history::History;
use super::{Findings, Promise, show};
use crate::record::Event;
use hopcheck_model::Verdict;
use std::collections::BTreeMap;

pub fn check(history: &History, findings: &Findings) {
    let outcome = |it: &Verdict| (it.switch.clone(), it.seq, it.recorded, gist(it));
    let mut first = BTreeMap::new();
    for (event, what) in history.record.iter() {
        match what {
            Event::Answered(id, line, verdict) => _ = first.insert((id, line), verdict),
            Event::Retried(id, line, verdict) => {
                findings.count("retries under a key", 1);
                let first = first.get(&(id, line));
                if first.is_none_or(|first| outcome(first) != outcome(verdict)) {
                    let problem = format!("{} in place of {}", show(verdict), show(&first));
                    let is_turned_down =
                        first.is_some_and(|it| it.leaves_gap()) && verdict.leaves_gap();
                    findings.fail(
                        if is_turned_down { Promise::Retry } else { Promise::Key },
                        event,
                        problem,
                    );
                }
            }
            _ => {}
        }
    }
}
