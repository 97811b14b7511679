//! What an agent takes over from the record at its start, since it keeps nothing on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_feeds::is_a_lowered_filter;
use hopcheck_model::{Action, Change, Filter, Op, Prefix, Tables, VrfId};

/// What the switch has had for each of some routes.
pub type Standing = BTreeMap<(VrfId, Prefix), Option<Action>>;

#[derive(Default)]
pub struct Inheritance {
    /// The record's filters and groups, and at least the routes by those.
    pub tables: Tables,
    /// The changes that may be yet to be installed.
    pub latest: Vec<Change>,
    /// The tables before those, with at least the routes that a controller has written since.
    pub earlier: Option<Tables>,
}

/// The agent's own reports are the timed ones.
pub fn gated_ops(changes: &[Change]) -> impl Iterator<Item = &Op> {
    changes.iter().filter(|it| it.time_us.is_none()).flat_map(|it| &it.ops)
}

impl Inheritance {
    /// The groups, and the routes by them.
    pub fn groups(&self) -> impl Iterator<Item = Op> {
        self.tables.to_ops().into_iter().filter(|op| {
            matches!(op, Op::SetGroup { .. } | Op::SetRoute { action: Action::Group(_), .. })
        })
    }

    /// The filters that have a controller's ids. The switch may still have those that it has replaced.
    pub fn filters(&self) -> impl Iterator<Item = &Arc<Filter>> {
        let written = gated_ops(&self.latest).filter_map(|op| match op {
            Op::SetFilter(it) => Some(&it.id),
            Op::DeleteFilter { id } => Some(id),
            _ => None,
        });
        let replaced = written.filter_map(|id| self.earlier.as_ref()?.filters.get(id));
        replaced.chain(self.tables.filters.values()).filter(|it| !is_a_lowered_filter(&it.id))
    }

    /// For each route with gated steps, what the switch had before the first. Those by a group are left
    /// out, since the switch shows them otherwise.
    pub fn before_gated_steps(&self) -> Standing {
        let Some(mut tables) = self.earlier.clone() else { return Standing::new() };
        let (mut standing, mut by_group) = (Standing::new(), BTreeSet::new());
        for Change { ops, time_us, resync, .. } in &self.latest {
            for (key, op) in ops.iter().filter_map(|op| Some((op.route()?, op))) {
                if time_us.is_none() {
                    standing.entry(key).or_insert_with(|| tables.routes.get(&key).cloned());
                } else if !resync {
                    standing.remove(&key);
                }
                if matches!(op, Op::SetRoute { action: Action::Group(_), .. }) {
                    by_group.insert(key);
                }
            }
            ops.iter().for_each(|op| tables.apply(op));
        }
        standing.retain(|key, it| !by_group.contains(key) && !matches!(it, Some(Action::Group(_))));
        standing
    }
}
