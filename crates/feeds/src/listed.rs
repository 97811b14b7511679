//! A device's rules as it lists them, whatever the lowering makes of them.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Filter, Name, Stage};

use crate::device::Device;
use crate::policy::Step;

impl Device {
    /// The rules that one filter could say, each under its own id, once for each of its matches. They have
    /// no order, and no packet need ever come to their chains.
    pub fn listed_filters(&self) -> Vec<Filter> {
        let own = |named: &BTreeSet<Name>| named.iter().filter(|it| !it.is_empty()).collect();
        let mut all = Vec::new();
        for rule in self.policy.chains.iter().flatten() {
            let action = match &rule.steps[..] {
                [Step::Accept] => Action::Permit,
                [Step::End(action)] => action.clone(),
                _ => continue,
            };
            for case in rule.cases.iter().filter(|it| it.doubt.is_none() && it.tests.is_empty()) {
                let (stage, ports) = match (&case.condition.arrivals, &case.departures) {
                    (ports, None) => (Stage::In, ports),
                    (None, ports) => (Stage::Out, ports),
                    _ => continue,
                };
                let (id, ports, action) =
                    (rule.id.clone(), ports.as_deref().map(own), action.clone());
                let matching = case.condition.matching;
                all.push(Filter { id, stage, priority: 0, ports, matching, action });
            }
        }
        all
    }
}

/// Whether the lowering gives this id to a filter that comes of that rule.
pub fn comes_of(filter: &str, rule: &str) -> bool {
    let is_a_suffix =
        |it: &str| it.is_empty() || it.starts_with(" (") || it.starts_with(", leaving");
    filter.strip_prefix(rule).is_some_and(is_a_suffix)
}
