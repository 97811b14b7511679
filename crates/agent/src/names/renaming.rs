//! Gives the switch's filters the controller's ids and priorities.
//!
//! That compares each filter with all the others, so the result is kept until something that it rests on changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_model::{Action, Filter, Name, Tables};

use super::{Names, Values, stands_for};
use crate::filter_order::set_priorities;

type Filters = BTreeMap<Name, Arc<Filter>>;

/// All that the result rests on, but for the listing.
#[derive(PartialEq)]
struct Inputs {
    actual: Tables,
    ports: Vec<Name>,
    values: Values<Arc<Filter>>,
    missed: BTreeSet<Name>,
}

pub(super) struct Renaming {
    inputs: Inputs,
    result: Filters,
}

impl Names {
    pub(super) fn renamed_filters(&self, all: &Tables, ports: &[Name]) -> Filters {
        let delivered = all.routes.iter().filter(|it| *it.1 == Action::Deliver);
        let actual = Tables {
            routes: delivered.map(|(key, action)| (*key, action.clone())).collect(),
            filters: all.filters.clone(),
            unmodelled: all.unmodelled.clone(),
            ..Tables::default()
        };
        let (values, missed) = (self.filters.clone(), self.missed.clone());
        let inputs = Inputs { actual, ports: ports.to_vec(), values, missed };
        let last = self.last_renaming.take().filter(|it| it.inputs == inputs);
        let result = last.map_or_else(|| self.rename_all(&inputs.actual, ports), |it| it.result);
        self.last_renaming.set(Some(Renaming { inputs, result: result.clone() }));
        result
    }

    fn rename_all(&self, actual: &Tables, ports: &[Name]) -> Filters {
        let mut named = actual.clone();
        let mut priorities = BTreeMap::new();
        let filters = self.in_claiming_order(actual, ports);
        for &(id, values) in filters.iter().filter(|it| !actual.filters.contains_key(it.0)) {
            let given = |own: &Arc<Filter>| {
                let value = values.iter().flatten().rfind(|it| stands_for(own, it, ports))?;
                actual.filters.contains_key(&own.id).then_some(value)
            };
            let Some(value) = named.filters.values().find_map(given) else { continue };
            let equal = named.filters.values().filter(|own| given(own) == Some(value));
            if let Some(own) = equal.max_by_key(|it| it.priority).cloned() {
                rename(&mut named, &own, id);
                priorities.insert(id.clone(), value.priority);
            }
        }
        if !priorities.is_empty() {
            set_priorities(&mut named, priorities);
        }
        // Of a rule in another shape, the piece that acts first takes the id.
        for (id, values) in filters {
            let first_piece = |it: &Arc<Filter>| {
                let all = self.listing.pieces_of(it, &named, ports).into_iter();
                all.filter(|it| actual.filters.contains_key(&it.id)).max_by_key(|it| it.priority)
            };
            if !named.filters.contains_key(id)
                && let Some(own) = values.iter().rev().flatten().find_map(first_piece)
            {
                rename(&mut named, &own, id);
            }
        }
        named.filters
    }
}

fn rename(tables: &mut Tables, own: &Filter, id: &Name) {
    tables.filters.remove(&own.id);
    tables.filters.insert(id.clone(), Filter { id: id.clone(), ..own.clone() }.into());
}
