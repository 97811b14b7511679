//! What a shard decides about a step, and the answer that a user gets.

use crate::report::{is_default, json_even_in_binary};
use crate::{Kind, Meta, Name, Position, Seq, Violation};
use serde::{Deserialize, Deserializer, Serialize};
use std::fmt;

/// Why an answer is `unknown`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    TooComplex,
    Unmodelled,
    Stale,
    Clock,
    Held,
    Deadline,
    /// At the gate: a switch whose tables aren't known lies on an affected path.
    BlindSpot,
    /// A report's `seq` was used before the retained history, and its switch's tables already agree with it.
    NotRetained,
    /// At the gate: an agent has yet to see an earlier change installed, or is busy reporting.
    Pending,
    /// The change is recorded, and its verdict is slow to come. A later line settles it.
    Owed,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// What was found for one step, in one shard or in several. The default is "safe".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", from = "StoredJudgement", into = "StoredJudgement")]
pub struct Judgement {
    /// A witness for each kind, and each intent, that has a new finding.
    pub violations: Vec<Violation>,
    /// Some new finding isn't covered by the step's `expect`.
    pub unexpected: bool,
    /// Witnesses that may be phantoms.
    pub suspected: Vec<Violation>,
    /// Why the step can't be called safe, even if it has no violation.
    pub doubt: Option<Reason>,
    /// More on the doubt, for people.
    pub detail: Option<String>,
}
json_even_in_binary!(Judgement);

/// A [`Judgement`] as it is stored and sent.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct StoredJudgement {
    #[serde(skip_serializing_if = "is_default")]
    violations: Vec<Violation>,
    #[serde(skip_serializing_if = "is_default")]
    unexpected: bool,
    #[serde(skip_serializing_if = "is_default")]
    suspected: Vec<Violation>,
    #[serde(skip_serializing_if = "is_default")]
    doubt: Option<Reason>,
    #[serde(skip_serializing_if = "is_default")]
    detail: Option<String>,
    /// An unmodelled rule counts beside expected findings. In a verdict from 0.2.0 or before it
    /// didn't, and such a verdict keeps its result.
    #[serde(skip_serializing_if = "is_default")]
    may_hide: bool,
}

impl From<Judgement> for StoredJudgement {
    fn from(judgement: Judgement) -> Self {
        let Judgement { violations, unexpected, suspected, doubt, detail } = judgement;
        let may_hide = doubt == Some(Reason::Unmodelled);
        StoredJudgement { violations, unexpected, suspected, doubt, detail, may_hide }
    }
}

impl From<StoredJudgement> for Judgement {
    fn from(stored: StoredJudgement) -> Self {
        let StoredJudgement { violations, unexpected, suspected, doubt, detail, may_hide } = stored;
        let counts = |&it: &Reason| it != Reason::Unmodelled || may_hide || violations.is_empty();
        let doubt = doubt.filter(counts);
        Judgement { violations, unexpected, suspected, doubt, detail }
    }
}

impl Judgement {
    pub fn too_complex() -> Judgement {
        Judgement { doubt: Some(Reason::TooComplex), ..Judgement::default() }
    }

    /// Stands in for one that is yet to be made.
    pub fn owed() -> Judgement {
        Judgement { doubt: Some(Reason::Owed), ..Judgement::default() }
    }

    pub fn is_owed(&self) -> bool {
        self.doubt == Some(Reason::Owed)
    }

    pub fn is_safe(&self) -> bool {
        self.outcome() == Outcome::Safe
    }

    /// A search that gave up may have missed a kind, so it is `unknown` whatever else was found.
    /// An unmodelled rule may hide a finding too, so expected ones don't let the step pass.
    pub fn outcome(&self) -> Outcome {
        match self.doubt {
            Some(Reason::TooComplex) => Outcome::Unknown,
            Some(Reason::Unmodelled) if !self.unexpected => Outcome::Unknown,
            _ if !self.violations.is_empty() => Outcome::Unsafe,
            Some(_) => Outcome::Unknown,
            None => Outcome::Safe,
        }
    }

    /// Unsafe, with every new finding covered by `expect`.
    pub fn is_expected(&self) -> bool {
        self.outcome() == Outcome::Unsafe && !self.unexpected
    }

    /// The kinds of the violations, sorted and distinct.
    pub fn kinds(&self) -> Vec<Kind> {
        kinds_of(&self.violations)
    }

    /// Adds another shard's part. The outcome, kinds and `unexpected` don't depend on the order.
    pub fn merge(&mut self, mut other: Judgement) {
        // The first witness of a topic is kept, and an unexpected one tells the operator more.
        if other.unexpected && !self.unexpected {
            std::mem::swap(self, &mut other);
        }
        self.doubt = self.doubt.into_iter().chain(other.doubt).min();
        self.detail = self.detail.take().into_iter().chain(other.detail).min();
        add_topics(&mut self.violations, other.violations);
        add_topics(&mut self.suspected, other.suspected);
        let sure = &self.violations;
        self.suspected.retain(|it| !sure.iter().any(|witness| witness.topic() == it.topic()));
    }

    /// How many hops its witnesses have, which is most of its size.
    pub fn hops(&self) -> usize {
        let paths = self.violations.iter().chain(&self.suspected).flat_map(|it| &it.paths);
        paths.map(|it| it.hops.len()).sum()
    }

    /// Gives each witness's hops their switch's `seq` in the cut.
    pub fn fill_seqs(&mut self, mut seq_of: impl FnMut(&Name) -> Seq) {
        for witness in self.violations.iter_mut().chain(&mut self.suspected) {
            witness.fill_seqs(&mut seq_of);
        }
    }
}

fn add_topics(kept: &mut Vec<Violation>, more: Vec<Violation>) {
    kept.extend(more);
    kept.sort_by(|a, b| a.topic().cmp(&b.topic()));
    kept.dedup_by(|a, b| a.topic() == b.topic());
}

fn kinds_of(violations: &[Violation]) -> Vec<Kind> {
    let mut kinds: Vec<Kind> = violations.iter().map(|violation| violation.kind).collect();
    kinds.sort_unstable();
    kinds.dedup();
    kinds
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Safe,
    Unsafe,
    #[default]
    Unknown,
    Refused,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// One line of output. Its JSON is the documented format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default)]
pub struct Verdict {
    /// `None` for a step that belongs to no switch, or a line too broken to tell.
    pub switch: Option<Name>,
    pub seq: Option<Seq>,
    #[serde(skip_serializing_if = "is_default")]
    pub position: Option<Position>,
    pub result: Outcome,
    /// A [`Reason`] if unknown, and a message if refused.
    #[serde(skip_serializing_if = "is_default")]
    pub reason: Option<String>,
    /// More on the reason, for people: what a held change waits for, or which switch is stale.
    #[serde(skip_serializing_if = "is_default")]
    pub detail: Option<String>,
    pub violations: Vec<Violation>,
    #[serde(skip_serializing_if = "is_default")]
    pub suspected: Vec<Violation>,
    #[serde(skip_serializing_if = "is_default")]
    pub expected: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub unchecked: bool,
    /// Set in answers to gated changes.
    #[serde(skip_serializing_if = "is_default")]
    pub recorded: Option<bool>,
    /// For a gated change that is sent again: another submission has since undone or replaced it.
    #[serde(skip_serializing_if = "is_default")]
    pub undone: bool,
    /// It follows an answer of `owed`, so it is a notice about an earlier change, and not its switch's latest verdict.
    #[serde(skip_serializing_if = "is_default")]
    pub settles: bool,
    /// With `settles`, in a watch: the position of the verdict that it comes after.
    #[serde(skip_serializing_if = "is_default")]
    pub stands_at: Option<Position>,
    #[serde(skip_serializing_if = "is_default", deserialize_with = "null_too")]
    pub meta: Option<Meta>,
    #[serde(skip_serializing_if = "is_default")]
    pub at_us: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    pub acked_us: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    pub answered_us: Option<u64>,
}
json_even_in_binary!(Verdict);

fn null_too<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Meta>, D::Error> {
    Meta::deserialize(deserializer).map(Some)
}

impl Verdict {
    pub fn judged(switch: Name, seq: Seq, position: Position, judgement: Judgement) -> Verdict {
        Verdict { switch: Some(switch), seq: Some(seq), ..Verdict::of_step(position, judgement) }
    }

    /// The verdict of a step, with no switch named.
    pub fn of_step(position: Position, judgement: Judgement) -> Verdict {
        let (result, expected) = (judgement.outcome(), judgement.is_expected());
        let Judgement { mut violations, mut suspected, doubt, detail, .. } = judgement;
        let mut reason = None;
        if result == Outcome::Unknown {
            suspected.append(&mut violations);
            reason = doubt.map(|doubt| doubt.to_string());
        }
        let (position, detail) = (Some(position), detail.filter(|_| reason.is_some()));
        Verdict {
            position,
            result,
            reason,
            detail,
            violations,
            suspected,
            expected,
            ..Verdict::default()
        }
    }

    pub fn unknown(switch: Name, seq: Seq, reason: Reason) -> Verdict {
        let reason = Some(reason.to_string());
        Verdict { switch: Some(switch), seq: Some(seq), reason, ..Verdict::default() }
    }

    pub fn refused(switch: Option<Name>, seq: Option<Seq>, reason: impl ToString) -> Verdict {
        let reason = Some(reason.to_string());
        Verdict { switch, seq, result: Outcome::Refused, reason, ..Verdict::default() }
    }

    /// Why it is `unknown`, if it is.
    pub fn unknown_reason(&self) -> Option<Reason> {
        let text = self.reason.as_deref().filter(|_| self.result == Outcome::Unknown)?;
        Reason::deserialize(serde::de::value::StrDeserializer::<serde_json::Error>::new(text)).ok()
    }

    /// Whether the change was turned away, so that its `seq` is still free.
    pub fn leaves_gap(&self) -> bool {
        self.result == Outcome::Refused || self.recorded == Some(false)
    }

    pub fn is_owed(&self) -> bool {
        self.unknown_reason() == Some(Reason::Owed)
    }

    /// False for `held`, `deadline` and `owed`, which a later answer replaces.
    pub fn is_final(&self) -> bool {
        !matches!(self.unknown_reason(), Some(Reason::Held | Reason::Deadline | Reason::Owed))
    }

    /// The kinds of the violations, sorted and distinct.
    pub fn kinds(&self) -> Vec<Kind> {
        kinds_of(&self.violations)
    }
}
