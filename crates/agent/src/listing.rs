//! The router's filters as it lists them.
//!
//! The lowering leaves out a rule that is idle, and may turn one into **pieces** of another shape, such as
//! an `in` filter for each route by the port that it names. The listing tells that the router has the rule.

use std::sync::Arc;

use hopcheck_feeds::comes_of;
use hopcheck_model::{Filter, Name, Tables};

use crate::names::stands_for;

#[derive(Default, PartialEq)]
pub struct Listing(pub Vec<Filter>);

impl Listing {
    /// The rules that say what this filter does. One that names no port may be of either stage.
    pub fn rules_for(&self, filter: &Filter, ports: &[Name]) -> impl Iterator<Item = &Filter> {
        self.0.iter().filter(move |it| match it.ports {
            None if it.stage != filter.stage && it.matching.overlaps(&filter.matching) => {
                stands_for(&Filter { stage: filter.stage, ..(*it).clone() }, filter, ports)
            }
            _ => stands_for(it, filter, ports),
        })
    }

    pub fn has(&self, filter: &Filter, ports: &[Name]) -> bool {
        self.rules_for(filter, ports).next().is_some()
    }

    /// What one of an earlier listing's rules has become, if it still holds the filter in a wider match, as
    /// when the members of a set are merged. A legacy table has no sets, and its ids are only places.
    pub fn successor_of(&self, old: &Filter, filter: &Filter) -> Option<&Filter> {
        let holds_it = |it: &&Filter| {
            (it.matching.covers(&old.matching) || it.matching.covers(&filter.matching))
                && Filter { matching: old.matching, ..(*it).clone() } == *old
        };
        if old.id.starts_with("nft legacy ") { None } else { self.0.iter().find(holds_it) }
    }

    /// What the tables have of this filter.
    pub fn pieces_of(&self, filter: &Filter, tables: &Tables, ports: &[Name]) -> Vec<Arc<Filter>> {
        let rules = Vec::from_iter(self.rules_for(filter, ports));
        let all = tables.filters.values().take_while(|_| !rules.is_empty());
        all.filter(|it| rules.iter().any(|rule| is_a_piece(it, rule))).cloned().collect()
    }

    /// The rule that one of the router's filters is only a piece of.
    pub fn whole_of(&self, own: &Filter, tables: &Tables, ports: &[Name]) -> Option<&Filter> {
        let rule =
            self.0.iter().find(|it| is_a_piece(own, it) && it.matching.covers(&own.matching))?;
        let is_reshaped = rule.stage != own.stage || self.pieces_of(rule, tables, ports).len() > 1;
        (is_reshaped && !stands_for(own, rule, ports)).then_some(rule)
    }
}

fn is_a_piece(own: &Filter, rule: &Filter) -> bool {
    own.action == rule.action
        && own.matching.overlaps(&rule.matching)
        && comes_of(&own.id, &rule.id)
}
