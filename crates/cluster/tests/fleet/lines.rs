//! Short ways to write the ring's changes and edits, and to read their answers.

use hopcheck_cluster::EditOutcome;
use hopcheck_cluster::message::{Answer, EditFile, GateMode};
use hopcheck_model::{Change, Judgement, Outcome, Position, Verdict, json};

use crate::world::World;

/// `more` has the line's other fields, each with a comma after it.
pub fn line(switch: &str, more: &str, ops: &[&str]) -> String {
    format!(r#"{{"switch": "{switch}", {more} "ops": [{}]}}"#, ops.join(","))
}

pub fn via(dst: &str, action: &str) -> String {
    format!(r#"{{"op": "set_route", "dst": "{dst}", "action": {action}}}"#)
}

pub fn out_of(dst: &str, port: &str) -> String {
    via(dst, &format!(r#"{{"ports": ["{port}"]}}"#))
}

/// Alters the packets' paths, which still go on round the ring.
pub fn forked(dst: &str) -> String {
    via(dst, r#"{"ports": ["host", "right"]}"#)
}

/// Makes `host` a management port.
pub const DECLARE: &str = r#"{"op": "set_interfaces", "interfaces": [{"name": "right"},
    {"name": "host", "role": "management", "addresses": ["192.168.0.2/24"]}]}"#;

impl World {
    pub fn change(&self, switch: &str, more: &str, ops: &[&str]) -> Change {
        json::parse_proposal(self.leader.network(), line(switch, more, ops).as_bytes()).unwrap()
    }

    /// Waits for the answer.
    pub fn report(&mut self, switch: &str, seq: u64, ops: &[&str]) {
        let ticket = self.sent.len();
        self.submit(self.change(switch, &format!(r#""seq": {seq},"#), ops));
        self.verdict(ticket);
    }

    /// Returns the ticket.
    pub fn gate(&mut self, switch: &str, more: &str, ops: &[&str]) -> usize {
        self.submit_if_safe(self.change(switch, more, ops));
        self.sent.len() - 1
    }

    /// Waits for it.
    pub fn verdict(&mut self, ticket: usize) -> Verdict {
        self.run_until("it is answered", |it| !it.sent[ticket].1.is_empty());
        match &self.sent[ticket].1[..] {
            [Answer::Safe(position)] => Verdict::of_step(*position, Judgement::default()),
            [Answer::Judged(verdict)] => (**verdict).clone(),
            [Answer::Refused(why)] => Verdict::refused(None, None, why),
            answers => panic!("{answers:?}"),
        }
    }

    /// Where a gated change was recorded, or else the result that it was turned down with.
    pub fn fate(&mut self, ticket: usize) -> Result<u64, Outcome> {
        let verdict = self.verdict(ticket);
        let position = verdict.position.filter(|_| verdict.recorded != Some(false));
        position.map(|Position(at)| at).ok_or(verdict.result)
    }

    /// Waits for the outcome. The verdict is that of one that isn't recorded.
    pub fn edit(&mut self, mode: Option<GateMode>, lines: &[&str]) -> Option<Verdict> {
        let lines = (1..).zip(lines).map(|(number, it)| (number, it.to_string().into())).collect();
        let attempt = self.leader.now_us();
        let id = self.leader.edit(EditFile { mode, attempt, lines, sender: None, intents: None });
        let outcome = (0..10_000).find_map(|_| {
            self.tick();
            id.outcome()
        });
        match outcome.expect("the edit is answered") {
            EditOutcome::Placed(at) => {
                self.run_until("it is stored", |it| it.ledger.head().stored >= at);
                None
            }
            EditOutcome::NotRecorded(verdict) => Some(*verdict),
        }
    }

    pub fn pause_verifiers(&mut self, is_paused: bool) {
        self.verifiers.values_mut().for_each(|it| it.paused = is_paused);
    }

    pub fn ticks(&mut self, count: usize) {
        (0..count).for_each(|_| self.tick());
    }
}
