//! What can be read of a change without the network.

use hopcheck_model::{Meta, Name, Position, Reason, Seq, Verdict, json};
use serde::Deserialize;

#[derive(Default, Deserialize)]
pub struct Heading {
    pub switch: Option<Name>,
    pub seq: Option<Seq>,
    pub time_us: Option<i64>,
    pub at_us: Option<u64>,
    meta: Option<Meta>,
}

impl Heading {
    /// Empty for a line that a gateway will surely refuse.
    pub fn of(line: &[u8]) -> Self {
        serde_json::from_slice(line).unwrap_or_default()
    }

    /// The answer once a deadline has passed, with the position if the change is acknowledged, or
    /// else with what it waits for if it is held. A line that no network admits needs no cluster.
    pub fn past_deadline(
        line: &[u8],
        position: Option<Position>,
        waits_for: Option<&str>,
        needs_seq: bool,
    ) -> Verdict {
        if position.is_none()
            && let Some(refusal) = json::refusal_anywhere(line, needs_seq)
        {
            return Verdict::refused(refusal.switch, refusal.seq, refusal.error);
        }
        let detail = waits_for.filter(|_| position.is_none()).map(str::to_owned);
        let Self { switch, seq, meta, .. } = Self::of(line);
        let reason = Some(Reason::Deadline.to_string());
        Verdict { switch, seq, position, reason, detail, meta, ..Verdict::default() }
    }
}
