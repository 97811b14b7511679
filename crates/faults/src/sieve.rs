//! Keeps a replay's tables short, by dropping the rules that match none of its headers.
//!
//! That is right only while no rule rewrites them. The ledger's targets tell of most rewrites, but not
//! of those that leave the destination alone. So whoever meets one reads the tables again, whole.

use std::borrow::Cow;

use foldhash::HashMap;
use hopcheck_cluster::reads;
use hopcheck_engine::Engine;
use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Header, Key, KeyRange, Match, Op, Position, Scope, Step};

pub(crate) fn scope_of(headers: &[Header]) -> Scope {
    headers.iter().map(Key::of).map(|key| KeyRange { first: key, last: key }).collect()
}

/// An engine that is right for the headers at a position, and the sieve for its later steps.
pub(crate) fn engine_for(
    ledger: &Ledger,
    position: Position,
    headers: Vec<Header>,
) -> Result<(Engine, Sieve), Error> {
    let (scope, targets) = (scope_of(&headers), ledger.head().targets);
    let mut sieve = Sieve::new(targets.is_empty().then_some(headers));
    let engine =
        reads::unproved_engine_at(ledger, position, &scope, &targets, |op| sieve.keeps(op))?;
    if sieve.has_met_a_rewrite { unsifted(ledger, position, &scope) } else { Ok((engine, sieve)) }
}

pub(crate) fn unsifted(
    ledger: &Ledger,
    position: Position,
    scope: &Scope,
) -> Result<(Engine, Sieve), Error> {
    let engine = reads::engine_at(ledger, position, scope, &ledger.head().targets, |_| true)?;
    Ok((engine, Sieve::new(None)))
}

pub(crate) struct Sieve {
    /// `None` if rewrites may turn them into others.
    headers: Option<Vec<Header>>,
    /// Whether a match holds any of them.
    known: HashMap<Match, bool>,
    /// Then what it has dropped may matter.
    pub has_met_a_rewrite: bool,
}

impl Sieve {
    pub fn new(headers: Option<Vec<Header>>) -> Self {
        Self { headers, known: HashMap::default(), has_met_a_rewrite: false }
    }

    /// False for a filter that matches none of them.
    pub fn keeps(&mut self, op: &Op) -> bool {
        let Some(headers) = &self.headers else { return true };
        let holds_any = |matching: &Match| headers.iter().any(|header| matching.holds(header));
        let keeps = match op {
            Op::SetFilter(it) => *self.known.entry(it.matching).or_insert_with_key(holds_any),
            _ => true,
        };
        self.has_met_a_rewrite |= keeps && op.rewrite().is_some();
        keeps
    }

    /// Whether the step may bring the first rewrite of one of them.
    pub fn is_spoilt_by(&mut self, step: &Step) -> bool {
        step.ops().for_each(|(_, op)| self.note(op));
        self.has_met_a_rewrite
    }

    pub fn note(&mut self, op: &Op) {
        if op.rewrite().is_some() {
            self.keeps(op);
        }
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
