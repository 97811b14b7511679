//! Verdicts on the wire. Nearly all are plainly safe, and those travel without JSON.

use hopcheck_model::{self as model, Notice, Position, Seq};

use crate::{Outcome, Verdict};

impl From<model::Outcome> for Outcome {
    fn from(outcome: model::Outcome) -> Self {
        match outcome {
            model::Outcome::Safe => Outcome::Safe,
            model::Outcome::Unsafe => Outcome::Unsafe,
            model::Outcome::Unknown => Outcome::Unknown,
            model::Outcome::Refused => Outcome::Refused,
        }
    }
}

impl Verdict {
    /// A safe verdict with nothing more to say.
    pub fn safe(id: u64, switch: &str, seq: Seq, position: Position) -> Self {
        let (switch, seq, position) = (switch.into(), seq.0, Some(position.0));
        Self {
            id,
            switch,
            seq,
            position,
            result: Outcome::Safe.into(),
            json: String::new(),
            continues: false,
            settles: false,
        }
    }

    pub fn encode_verdict(id: u64, verdict: &model::Verdict) -> Self {
        let result = Outcome::from(verdict.result);
        let mut message = Self {
            id,
            switch: verdict.switch.as_deref().unwrap_or_default().into(),
            seq: verdict.seq.unwrap_or_default().0,
            position: verdict.position.map(|position| position.0),
            result: result.into(),
            json: String::new(),
            continues: false,
            settles: verdict.settles,
        };
        if result != Outcome::Safe || message.plainly_safe() != *verdict {
            message.json = serde_json::to_string(verdict).expect("a verdict is plain data");
        }
        message
    }

    pub fn encode_notice(notice: &Notice) -> Self {
        Self {
            result: Outcome::Notice.into(),
            json: serde_json::to_string(notice).expect("a notice is plain data"),
            ..Self::safe(0, &notice.switch, notice.seq, notice.position)
        }
    }

    /// For a watch, where it is a notice that stands at a later position than its own.
    pub fn encode_settling(verdict: model::Verdict, stands_at: Position) -> Self {
        let verdict = model::Verdict { settles: true, stands_at: Some(stands_at), ..verdict };
        let (result, position) = (Outcome::Notice.into(), Some(stands_at.0));
        Self { result, position, ..Self::encode_verdict(0, &verdict) }
    }

    /// The verdict in full. Not for a notice, unless that `settles` one.
    pub fn decode_verdict(&self) -> serde_json::Result<model::Verdict> {
        if self.json.is_empty() && self.result() == Outcome::Safe {
            return Ok(self.plainly_safe());
        }
        serde_json::from_str(&self.json)
    }

    /// A safe verdict that is `unchecked` counts as unknown.
    pub fn is_safe_and_checked(&self) -> bool {
        self.result() == Outcome::Safe
            && (self.json.is_empty() || self.decode_verdict().is_ok_and(|it| !it.unchecked))
    }

    /// The verdict or notice as a line of JSON.
    pub fn into_json(self) -> String {
        if !self.json.is_empty() {
            return self.json;
        }
        serde_json::to_string(&self.plainly_safe()).expect("a verdict is plain data")
    }

    fn plainly_safe(&self) -> model::Verdict {
        model::Verdict {
            switch: Some(self.switch.as_str().into()),
            seq: Some(Seq(self.seq)),
            position: self.position.map(Position),
            result: model::Outcome::Safe,
            ..model::Verdict::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Judgement, Meta};

    use super::*;

    #[test]
    fn only_a_plainly_safe_verdict_goes_without_json() {
        let safe = model::Verdict::judged("tor1".into(), Seq(7), Position(9), Judgement::default());
        let others = [
            model::Verdict { meta: Meta::parse("null").ok(), ..safe.clone() },
            model::Verdict { unchecked: true, ..safe.clone() },
            model::Verdict::of_step(Position(3), Judgement::default()),
            model::Verdict::refused(None, None, "not JSON"),
        ];
        for verdict in others.iter().chain([&safe]) {
            let message = Verdict::encode_verdict(1, verdict);
            assert_eq!(message.json.is_empty(), *verdict == safe);
            assert_eq!(message.decode_verdict().unwrap(), *verdict);
        }
    }
}
