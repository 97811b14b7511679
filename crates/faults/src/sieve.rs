//! Keeps a replay's tables short, by dropping the rules that match none of its headers.

use std::borrow::Cow;

use foldhash::HashMap;
use hopcheck_model::{Header, Key, KeyRange, Match, Op, Scope, Step};

pub(crate) fn scope_of(headers: &[Header]) -> Scope {
    headers.iter().map(Key::of).map(|key| KeyRange { first: key, last: key }).collect()
}

pub(crate) struct Sieve {
    /// `None` if rewrites may turn them into others.
    headers: Option<Vec<Header>>,
    /// Whether a match holds any of them.
    known: HashMap<Match, bool>,
}

impl Sieve {
    pub fn new(headers: Option<Vec<Header>>) -> Self {
        Self { headers, known: HashMap::default() }
    }

    /// False for a filter that matches none of them.
    pub fn keeps(&mut self, op: &Op) -> bool {
        let (Op::SetFilter(filter), Some(headers)) = (op, &self.headers) else { return true };
        let holds_any = |matching: &Match| headers.iter().any(|header| matching.holds(header));
        *self.known.entry(filter.matching).or_insert_with_key(holds_any)
    }

    /// A filter that is dropped still replaces the one that had its id.
    pub fn sifted<'a>(&mut self, op: &'a Op) -> Cow<'a, Op> {
        match op {
            Op::SetFilter(it) if !self.keeps(op) => {
                Cow::Owned(Op::DeleteFilter { id: it.id.clone() })
            }
            _ => Cow::Borrowed(op),
        }
    }

    pub fn trimmed(&mut self, step: &Step) -> Step {
        let mut step = step.clone();
        for op in step.changes.iter_mut().flat_map(|change| &mut change.ops) {
            if let Cow::Owned(sifted) = self.sifted(op) {
                *op = sifted;
            }
        }
        step
    }
}
