//! A retry under a key gets the first verdict, if that recorded the change. If it turned the change
//! down, so must the retry's, which is decided again from scratch like any other.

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
                if first.is_some_and(|first| outcome(first) == outcome(verdict)) {
                    continue;
                }
                if first.is_some_and(|it| it.leaves_gap()) && verdict.recorded == Some(false) {
                    findings.count("retries under a key that were turned down anew", 1);
                } else {
                    let problem = format!("{} in place of {}", show(verdict), show(&first));
                    findings.fail(Promise::Key, event, problem);
                }
            }
            _ => {}
        }
    }
}
