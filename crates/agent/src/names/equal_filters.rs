//! Which of a controller's filters a rule is, if several say the same, or did a little earlier.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Filter, Name, Tables};

use super::{Names, stands_for};
use crate::listing::Listing;

impl Names {
    /// A filter no longer has an earlier value if the others that say the same account for all such rules.
    /// Those that are `awaited` account for none.
    pub fn forget_replaced_values(
        &mut self,
        (actual, ports): (&Tables, &[Name]),
        awaited: &BTreeSet<Name>,
    ) {
        let last = self.filters.values().filter_map(|it| it.last()?.clone());
        let is_installed = |id: &Name| {
            !awaited.contains(id) && !self.missed.contains(id) && !self.unlisted.contains(id)
        };
        let installed = Vec::from_iter(last.filter(|it| is_installed(&it.id)));
        for (id, values) in &mut self.filters {
            let is_replaced = |old: &mut Arc<Filter>| {
                let others =
                    installed.iter().filter(|it| are_equal(it, old, ports) && it.id != *id).count();
                others > 0 && (1..=others).contains(&count_rules(old, &self.listing, actual, ports))
            };
            let is_recorded = !self.missed.contains(id);
            for value in values.iter_mut().rev().skip(is_recorded.into()) {
                value.take_if(is_replaced);
            }
        }
    }

    /// Each takes the first to act of the rules that are left. So equal filters go by their priorities, if
    /// the switch has a rule for each, and one that it has lost comes last.
    pub(super) fn in_claiming_order(
        &self,
        actual: &Tables,
        ports: &[Name],
    ) -> Vec<(&Name, &Vec<Option<Arc<Filter>>>)> {
        let is_lost =
            |id: &Name| self.missed.contains(id) && matches!(self.filters[id][..], [.., Some(_)]);
        let (mut all, lost): (Vec<_>, Vec<_>) = self.filters.iter().partition(|it| !is_lost(it.0));
        let claims = Vec::from_iter(all.iter().map(|it| it.1));
        let is_one_of_several = |own: &&Arc<Filter>| {
            let equal =
                claims.iter().filter(|it| it.iter().flatten().any(|it| are_equal(it, own, ports)));
            let count = equal.count();
            count > 1 && count <= count_rules(own, &self.listing, actual, ports)
        };
        all.sort_by_cached_key(|(_, values)| {
            values.iter().flatten().rfind(is_one_of_several).map(|it| Reverse(it.priority))
        });
        [all, lost].concat()
    }
}

fn are_equal(a: &Filter, b: &Filter, ports: &[Name]) -> bool {
    a.matching.overlaps(&b.matching) && (stands_for(a, b, ports) || stands_for(b, a, ports))
}

/// The tables lack a rule that is idle, and the listing one that isn't plain.
fn count_rules(filter: &Filter, listing: &Listing, actual: &Tables, ports: &[Name]) -> usize {
    let lowered = actual.filters.values().filter(|own| stands_for(own, filter, ports));
    lowered.count().max(listing.rules_for(filter, ports).count())
}
