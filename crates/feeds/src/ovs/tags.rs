//! Under two VLAN tags, the next switch may see no IP header. So a push is in doubt if the frame may have a tag.

use hopcheck_model::Name;

use super::actions::{DEEPEST_GROUP, split, verb};
use super::flow::FlowEntry;
use super::switch::OpenFlowSwitch;
use crate::policy::{self, ChainRule, RuleStep, Test};

/// Not zero if some flow may have pushed a tag that is still on the frame.
pub const TAGGED: Name = Name::new_static("tagged");
const WHY: &str = "it pushes a VLAN tag on a frame that may have one";

/// What a flow's actions and its groups do to a frame's tags.
#[derive(Clone, Copy, Default)]
pub struct Tags {
    /// Before any push, and before any other table sees the frame.
    pops: bool,
    pushes: usize,
}

impl Tags {
    pub fn of(actions: &str, switch: &OpenFlowSwitch) -> Tags {
        Tags::within(actions, switch, 0)
    }

    fn within(actions: &str, switch: &OpenFlowSwitch, depth: usize) -> Tags {
        let (mut tags, mut has_left) = (Tags::default(), false);
        for (verb, argument) in split(actions).map(verb) {
            match verb {
                "push_vlan" => tags.pushes += 1,
                "pop_vlan" | "strip_vlan" => tags.pops |= tags.pushes == 0 && !has_left,
                "resubmit" => has_left = true,
                "group" if depth < DEEPEST_GROUP => {
                    let buckets =
                        switch.groups.get(argument).into_iter().flat_map(|it| &it.buckets);
                    let inner = buckets.map(|it| Tags::within(&it.actions, switch, depth + 1));
                    let added = inner.map(|it| it.pushes.saturating_sub(it.pops.into()));
                    tags.pushes += added.max().unwrap_or(0);
                }
                _ => {}
            }
        }
        tags
    }

    /// The steps that come before the flow's others.
    pub fn steps(self) -> Vec<RuleStep> {
        let stacks = self.stacks().then(|| RuleStep::unmodelled(WHY));
        let alters = self.pops || self.pushes > 0;
        stacks
            .into_iter()
            .chain(alters.then(|| RuleStep::assign(TAGGED, (self.pushes > 0).into())))
            .collect()
    }

    pub fn stacks(self) -> bool {
        self.pushes > 1
    }

    fn adds(self) -> bool {
        self.pushes > 0 && !self.pops
    }
}

/// It comes first in a table, since the routes may stand for the flows. Those come highest priority first.
pub fn guard(flows: &[FlowEntry]) -> Option<ChainRule> {
    let last = flows.iter().rposition(|it| it.tags.adds())?;
    let rule = |flow: &FlowEntry| {
        let steps = flow
            .tags
            .adds()
            .then(|| RuleStep::unmodelled(WHY))
            .into_iter()
            .chain([RuleStep::Break]);
        (flow.priority.into(), ChainRule { steps: steps.collect(), ..flow.rule.clone() })
    };
    let rules = policy::by_priority(flows[..=last].iter().map(rule).collect());
    Some(ChainRule::new("", Test::equals(TAGGED, 1, 1), [RuleStep::Block(rules)]))
}
