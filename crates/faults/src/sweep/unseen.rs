//! Since when each switch has had an unmodelled rule for all headers. That is how a source says that it
//! has lost sight of the switch or of its ports.

use hopcheck_model::{Match, Name, Network, Op, Position, Step};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unseen {
    pub switch: Name,
    rule: Name,
    pub since: Position,
}

/// `network` is the one after the step.
pub(super) fn follow(
    all: &mut Vec<Unseen>,
    (position, step): (Position, &Step),
    network: &Network,
) {
    // A resync sets a rule again, which is no news.
    let mut gone = Vec::new();
    for (switch, op) in step.ops() {
        let id = match op {
            Op::Clear => None,
            Op::DeleteUnmodelled { id } => Some(id),
            Op::SetUnmodelled(rule) => Some(&rule.id),
            _ => continue,
        };
        let switch = network.switch_name(switch);
        let is_its = |it: &Unseen| it.switch == *switch && id.is_none_or(|id| it.rule == *id);
        gone.extend(all.extract_if(.., |it| is_its(it)));
        if let Op::SetUnmodelled(rule) = op
            && rule.matching == Match::ANY
        {
            let since = gone.iter().find(|it| is_its(it)).map_or(position, |it| it.since);
            all.push(Unseen { switch: switch.clone(), rule: rule.id.clone(), since });
        }
    }
    if !step.edits.is_empty() {
        all.retain(|it| network.switch_id(&it.switch).is_some());
    }
}
