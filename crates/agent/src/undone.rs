//! Gated steps for a route that end where the switch stands.
//!
//! They may be a plan that is yet to be installed, or a change that was taken back, and nothing tells
//! which. So a write that is one of them is reported like any other. The steps after it may then
//! follow or not, and the route is unmodelled until they have, or are given up.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopcheck_model::{Hook, Match, Op, Prefix, Tables, Unmodelled, VrfId};

const ID_BEGINS: &str = "gated steps for ";

#[derive(Default)]
pub struct Undone(BTreeMap<(VrfId, Prefix), Steps>);

#[derive(Default)]
struct Steps {
    /// Each with the time since which it is known.
    left: Vec<(Op, Instant)>,
    /// The switch has taken the one before those.
    have_begun: bool,
}

impl Undone {
    /// Takes them in the order of the record. Those that aren't for a route are dropped.
    pub fn extend(&mut self, steps: impl Iterator<Item = (Op, Instant)>) {
        for step in steps {
            if let Some(key) = step.0.route() {
                self.0.entry(key).or_default().left.push(step);
            }
        }
    }

    /// Gives back those that come before this one, since they no longer end where the switch stands.
    pub fn take_before(&mut self, op: &Op) -> Vec<(Op, Instant)> {
        op.route().and_then(|key| self.0.remove(&key)).unwrap_or_default().left
    }

    pub fn handle_written(&mut self, op: &Op) {
        let mut left = self.take_before(op);
        let taken = left.iter().position(|it| it.0 == *op);
        left.drain(..taken.map_or(left.len(), |it| it + 1));
        let key = op.route().filter(|_| !left.is_empty());
        self.0.extend(key.map(|key| (key, Steps { left, have_begun: true })));
    }

    pub fn give_up(&mut self, patience: Duration, now: Instant) {
        self.0.retain(|_, steps| steps.left.last().is_some_and(|it| now - it.1 < patience));
    }

    /// Says whether there were any.
    pub fn give_up_those_begun(&mut self) -> bool {
        self.0.extract_if(.., |_, steps| steps.have_begun).count() > 0
    }

    /// Adds a rule for each route whose steps have begun.
    pub fn doubted<'a>(&self, mut tables: Cow<'a, Tables>) -> Cow<'a, Tables> {
        for (&(vrf, dst), _) in self.0.iter().filter(|it| it.1.have_begun) {
            tables.to_mut().apply(&Op::SetUnmodelled(Arc::new(Unmodelled {
                id: format!("{ID_BEGINS}{dst} in VRF number {}", vrf.0).into(),
                matching: Match::route(vrf, dst),
                hook: Some(Hook::Route { length: dst.length() }),
                why: "the switch has taken one, and the rest may follow or have been taken back"
                    .into(),
            })));
        }
        tables
    }
}

pub fn begins_a_doubt(op: &Op) -> bool {
    matches!(op, Op::SetUnmodelled(rule) if rule.id.starts_with(ID_BEGINS))
}

pub fn ends_a_doubt(op: &Op) -> bool {
    matches!(op, Op::DeleteUnmodelled { id } if id.starts_with(ID_BEGINS))
}
