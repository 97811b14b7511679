//! The ids that controllers have given to denies, which the router has since named its own way.
//!
//! [`keep_used_ids`] says which of them the record must keep, and why.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_feeds::keep_used_ids;
use hopcheck_model::{Filter, Name, Op, Tables};

use crate::key::Key;

#[derive(Default)]
pub struct UsedIds {
    /// What stands for them in the record, beside the router's tables.
    pub kept: Tables,
    /// The record that the agent began with, until the router's tables are known.
    inherited: Option<Tables>,
    /// The denies that have lately stopped being pending. The router may yet get their rules.
    recent: BTreeMap<Name, RecentDeny>,
}

struct RecentDeny {
    filter: Arc<Filter>,
    until_us: i64,
}

impl UsedIds {
    pub fn new(record: Tables) -> UsedIds {
        UsedIds { inherited: Some(record), ..UsedIds::default() }
    }

    pub fn remember(&mut self, filter: Arc<Filter>, until_us: i64) {
        self.recent.insert(filter.id.clone(), RecentDeny { filter, until_us });
    }

    /// A controller has taken the id up again, or has taken its deny back.
    pub fn forget(&mut self, id: &Name) {
        self.recent.remove(id);
    }

    /// Holds them against the router's tables at this time. Returns the keys at which `kept` changes.
    pub fn follow(&mut self, router: &Tables, time_us: i64) -> Vec<Key> {
        if self.inherited.is_none() && self.recent.is_empty() && self.kept.filters.is_empty() {
            return Vec::new();
        }
        let mut record = self.inherited.take().unwrap_or_else(|| self.kept.clone());
        self.recent.values().for_each(|it| record.apply(&Op::SetFilter(it.filter.clone())));
        self.recent.retain(|_, it| time_us < it.until_us);

        let Tables { filters, unmodelled, premises, .. } = router;
        let (filters, unmodelled, premises) =
            (filters.clone(), unmodelled.clone(), premises.clone());
        let own = Tables { filters, unmodelled, premises, ..Tables::default() };
        let mut all = own.clone();
        keep_used_ids(&mut all, &record);
        let before = std::mem::replace(&mut self.kept, Tables::from_iter(&own.ops_to_reach(&all)));
        before.ops_to_reach(&self.kept).iter().filter_map(Key::of).collect()
    }
}
