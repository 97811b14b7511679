//! What can be read of a change without the network.

use hopcheck_model::{Meta, Name, Position, Reason, Seq, Verdict};
use serde::Deserialize;

#[derive(Default, Deserialize)]
pub struct Heading {
    pub switch: Option<Name>,
    pub seq: Option<Seq>,
    pub time_us: Option<i64>,
    #[serde(default)]
    pub span_us: u32,
    pub at_us: Option<u64>,
    meta: Option<Meta>,
}

impl Heading {
    /// Empty for a line that a gateway will surely refuse.
    pub fn of(line: &[u8]) -> Self {
        serde_json::from_slice(line).unwrap_or_default()
    }

    /// Its switch, if it leaves its `seq` to the gate.
    pub fn unnumbered_switch(&self) -> Option<&Name> {
        self.switch.as_ref().filter(|_| self.seq.unwrap_or_default() == Seq(0))
    }

    /// The answer once a deadline has passed, with the position if the change is acknowledged, or
    /// else with what it waits for if it is held. A malformed line gets it too: a refusal is final,
    /// so the log must first have the blind spot that it makes.
    pub fn past_deadline(
        line: &[u8],
        position: Option<Position>,
        waits_for: Option<&str>,
    ) -> Verdict {
        let detail = waits_for.filter(|_| position.is_none()).map(str::to_owned);
        Verdict { position, ..Self::of(line).left_open(Reason::Deadline, detail) }
    }

    /// An answer that isn't final.
    pub fn left_open(self, reason: Reason, detail: Option<String>) -> Verdict {
        let Self { switch, seq, meta, .. } = self;
        Verdict {
            switch,
            seq,
            reason: Some(reason.to_string()),
            detail,
            meta,
            ..Verdict::default()
        }
    }
}
