//! Keeps a replay's filter lists short, by dropping the filters that match no probe.

use foldhash::HashMap;
use hopcheck_model::{Header, Match, Op, Step};

pub(super) struct Sieve {
    /// Every header that is a probe at some time. `None` if rewrites may turn them into others.
    headers: Option<Vec<Header>>,
    /// Whether a match holds any of them.
    known: HashMap<Match, bool>,
}

impl Sieve {
    pub fn new(headers: Option<Vec<Header>>) -> Self {
        Self { headers, known: HashMap::default() }
    }

    /// False for a filter that matches no probe.
    pub fn keeps(&mut self, op: &Op) -> bool {
        let (Op::SetFilter(filter), Some(headers)) = (op, &self.headers) else { return true };
        let holds_any = |matching: &Match| headers.iter().any(|header| matching.holds(header));
        *self.known.entry(filter.matching).or_insert_with_key(holds_any)
    }

    pub fn trimmed(&mut self, step: &Step) -> Step {
        let mut step = step.clone();
        for op in step.changes.iter_mut().flat_map(|change| &mut change.ops) {
            if let (false, Op::SetFilter(filter)) = (self.keeps(op), &*op) {
                *op = Op::DeleteFilter { id: filter.id.clone() };
            }
        }
        step
    }
}
