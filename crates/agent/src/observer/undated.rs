//! Tells as one change all that was read late, or in no known order.
//!
//! Told one by one, its states would meet other switches' changes that came after they were gone.

use std::collections::BTreeMap;
use std::time::Instant;

use hopcheck_client::Span;
use hopcheck_model::Op;

use super::{Observation, Observer};
use crate::doubts::Doubt;
use crate::key::Key;

pub(super) struct Undated {
    pub span: Span,
    /// What was read before this has its time.
    noticed_at: Instant,
    ops: BTreeMap<Key, Op>,
    has_new_rules: bool,
}

impl Observer {
    pub(super) fn note_undated(&mut self, span: Span) {
        if !self.has_told_tables() {
            return;
        }
        let first =
            || Undated { span, noticed_at: span.until, ops: BTreeMap::new(), has_new_rules: false };
        let own = &mut self.undated.get_or_insert_with(first).span;
        *own = Span { since: own.since.min(span.since), until: own.until.max(span.until) };
    }

    pub(super) fn pass_on(&mut self, observation: Observation) {
        let is_its =
            |it: &&mut Undated| observation.span.until >= it.noticed_at || !it.ops.is_empty();
        if let Some(undated) = self.undated.as_mut().filter(is_its) {
            undated.has_new_rules |= observation.has_new_rules;
            undated
                .ops
                .extend(observation.ops.into_iter().filter_map(|op| Some((Key::of(&op)?, op))));
        } else if let Some((_, observations)) = &self.listener {
            drop(observations.blocking_send(observation));
        }
    }

    pub(super) fn end_undated(&mut self) {
        if let Some(Undated { span, ops, has_new_rules, .. }) = self.undated.take() {
            let (at, mut ops) = (self.told_at, Vec::from_iter(ops.into_values()));
            let mut since = Some(span.since).filter(|_| !ops.is_empty());
            let doubts = [Doubt::Reading.end(), Doubt::Zebra.end()];
            let ends = Vec::from_iter(ops.extract_if(.., |it| doubts.contains(it)));
            // So that the rest gets a firm verdict.
            if !ends.is_empty() {
                self.pass_on(self.observation((since.take(), at), ends, false));
            }
            self.pass_on(self.observation((since, at), ops, has_new_rules));
        }
    }
}
