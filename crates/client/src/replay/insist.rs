//! A controller that overrules the gate: it sends an unsafe change again, expecting what was found.
//! So a trace whose later lines count on that change can be gated whole.

use bytes::Bytes;
use foldhash::HashMap;
use hopcheck_model::{Outcome, Verdict};
use serde_json::{Value, json};

use super::trace::Line;
use crate::{Event, Session};

pub(super) struct Insister {
    /// Each line's switch and text, in sending order.
    lines: Vec<(usize, Bytes)>,
    /// The first verdict of each line that has been sent again, with when it came.
    turned_down: HashMap<u64, Verdict>,
}

impl Insister {
    pub fn new(lines: &[Line]) -> Self {
        let lines = lines.iter().map(|line| (line.switch, line.text.clone())).collect();
        Self { lines, turned_down: HashMap::default() }
    }

    /// Keeps back a first verdict that turns a line down. The second then takes its time, since
    /// that is how long the gate took, and is a refusal unless it has the same kinds.
    pub fn handle(&mut self, event: Event, now_us: u64, sessions: &[Session]) -> Option<Event> {
        let Event::Answered { id, mut verdict } = event else { return Some(event) };
        if let Some(first) = self.turned_down.remove(&id) {
            if verdict.recorded != Some(true) || verdict.kinds() != first.kinds() {
                let why =
                    format!("it was turned down for {:?}, and then not recorded so", first.kinds());
                verdict = Verdict::refused(first.switch, first.seq, why);
            }
            verdict.answered_us = first.answered_us;
        } else if verdict.result == Outcome::Unsafe && verdict.recorded == Some(false) {
            let (switch, text) = &self.lines[id as usize];
            let mut line: Value = serde_json::from_slice(text).expect("the gate has read it");
            line["expect"] = verdict.kinds().iter().map(|kind| json!({"kind": kind})).collect();
            sessions[*switch].send(id, line.to_string().into());
            self.turned_down.insert(id, Verdict { answered_us: Some(now_us), ..verdict });
            return None;
        }
        Some(Event::Answered { id, verdict })
    }
}
