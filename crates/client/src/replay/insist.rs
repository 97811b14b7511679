//! A controller that overrules the gate: it sends an unsafe change again, expecting its findings.
//! So a trace whose later lines count on that change can be gated whole.

use bytes::Bytes;
use foldhash::HashMap;
use hopcheck_model::{Kind, Outcome, Verdict};
use serde_json::{Value, json};

use super::trace::TraceLine;
use crate::{Event, Session};

pub(super) struct Insister {
    /// Each line's switch and text, in sending order.
    lines: Vec<(usize, Bytes)>,
    /// The first verdict of each line that has been sent again, with when it came.
    turned_down: HashMap<u64, Verdict>,
}

impl Insister {
    pub fn new(lines: &[TraceLine]) -> Self {
        let lines = lines.iter().map(|line| (line.switch, line.text.clone())).collect();
        Self { lines, turned_down: HashMap::default() }
    }

    /// Keeps back a first verdict that turns a line down. The second then takes its time, since
    /// that is how long the gate took, and is a refusal unless it was recorded. The first comes
    /// back beside it.
    pub fn handle(
        &mut self,
        event: Event,
        now_us: u64,
        sessions: &[Session],
    ) -> Option<(Event, Option<Verdict>)> {
        let Event::Answered { id, mut verdict } = event else { return Some((event, None)) };
        let first = self.turned_down.remove(&id);
        if let Some(first) = &first {
            if verdict.recorded != Some(true) {
                let why = format!("it was first turned down for {:?}", first.kinds());
                verdict = Verdict::refused(first.switch.clone(), first.seq, why);
            }
            verdict.answered_us = first.answered_us;
        } else if verdict.result == Outcome::Unsafe && verdict.recorded == Some(false) {
            let (switch, text) = &self.lines[id as usize];
            let mut line: Value = serde_json::from_slice(text).expect("the gate has read it");
            // On a later cut it may have other kinds.
            let usual = [Kind::Loop, Kind::BlackHole, Kind::Inconsistent];
            let others = verdict.kinds().into_iter().filter(|kind| !usual.contains(kind));
            let kinds = usual.into_iter().chain(others);
            line["expect"] = kinds.map(|kind| json!({"kind": kind})).collect();
            sessions[*switch].send(id, line.to_string().into());
            self.turned_down.insert(id, Verdict { answered_us: Some(now_us), ..verdict });
            return None;
        }
        Some((Event::Answered { id, verdict }, first))
    }
}
