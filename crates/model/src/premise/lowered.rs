//! Filters that were worked out from a device's own rules.
//!
//! Lowering multiplies chains, splits rules and leaves out idle ones, so no edit of its filters is
//! known to match an edit of the rules. The exception is a deny above them all, and they have negative
//! priorities to leave it room. Any other edit puts its headers in doubt, unless the premises change with it.
//!
//! Each filter is held against its own premise alone, since a shard has only some of a switch's filters.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Claim, Premises};
use crate::{Action, Filter, Match, Name, Unmodelled};

impl Filter {
    /// Whether it is a deny that lies above every lowered filter.
    pub fn is_deny_on_top(&self) -> bool {
        self.action == Action::Deny && self.priority >= 0
    }
}

impl Premises {
    pub fn is_lowered(&self) -> bool {
        !self.lowered.is_empty()
    }

    /// The value that lowering gave the filter with this id.
    pub fn lowered_filter(&self, id: &Name) -> Option<&Arc<Filter>> {
        self.by_id.get(id)?.claim.filter()
    }

    pub fn lowered_filters(&self) -> impl Iterator<Item = &Arc<Filter>> {
        self.by_id.values().filter_map(|it| it.claim.filter())
    }

    /// The rules that stand for an edit of one filter, which is `present` now. `is_held` says
    /// whether the caller would have a filter with a given match, if the switch did.
    pub fn broken_by_edit(
        &self,
        id: &Name,
        present: Option<&Filter>,
        is_held: impl Fn(&Match) -> bool,
    ) -> Vec<Unmodelled> {
        let lowered = self.lowered_filter(id).map(|it| &**it);
        let Some(premise) = self.lowered.values().next().filter(|_| lowered != present) else {
            return Vec::new();
        };
        let sides = [("removed", lowered), ("added", present.filter(|it| !it.is_deny_on_top()))];
        let rules = sides.into_iter().filter_map(|(how, filter)| {
            let matching =
                filter.map(|it| it.matching).filter(|it| !it.is_empty() && is_held(it))?;
            // The real rule may act at another stage, and on other ports.
            let rule = premise.rule(matching, None);
            Some(Unmodelled { id: format!("filter {id}, {how} by hand").into(), ..rule })
        });
        rules.collect()
    }

    /// Likewise for all of a switch's filters.
    pub fn broken_by_edits<'a>(
        &self,
        filters: impl IntoIterator<Item = &'a Filter>,
        is_held: impl Fn(&Match) -> bool,
    ) -> Vec<Unmodelled> {
        if !self.is_lowered() {
            return Vec::new();
        }
        let (mut rules, mut present) = (Vec::new(), BTreeSet::new());
        for filter in filters.into_iter().filter(|it| is_held(&it.matching)) {
            present.insert(&filter.id);
            rules.extend(self.broken_by_edit(&filter.id, Some(filter), &is_held));
        }
        for gone in
            self.lowered_filters().filter(|it| is_held(&it.matching) && !present.contains(&it.id))
        {
            rules.extend(self.broken_by_edit(&gone.id, None, &is_held));
        }
        rules
    }
}

impl Claim {
    pub fn filter(&self) -> Option<&Arc<Filter>> {
        if let Claim::Filter(filter) = self { Some(filter) } else { None }
    }
}
