//! How far the effect of a step can spread.

use hopcheck_model::{Action, ManagementPorts, Op, Step, Target, Written};
use hopcheck_tables::{Dest, User};
use serde::{Deserialize, Serialize};

use crate::Engine;

const MOST_OPS: usize = 256;

/// The headers whose paths a step may alter, by its operations and the rules that they replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Spread {
    /// Those that its routes and filters match. Any group that it writes serves only its own routes.
    Rules,
    /// Any, at the switches that it names.
    Switches,
    /// Any, and a header's paths may depend on the rules for other headers.
    Everything,
}

impl Engine {
    /// The destinations that the rewrites act on, and then those that they send packets to.
    pub fn rewritten(&self) -> (impl Iterator<Item = Target>, impl Iterator<Item = Target>) {
        (self.plane.rewrites.sources(), self.plane.rewrites.targets())
    }

    /// Ask before applying the step. `undo` is its [`Engine::inverse`].
    pub fn spread(&self, step: &Step, undo: &Step) -> Spread {
        let rewrites = self.has_rewrites() || step.ops().any(|(_, op)| op.rewrite().is_some());
        // A route can break a premise about other headers.
        let is_followed = step.changes.iter().any(|it| self.reaches_far(it.switch));
        if rewrites || is_followed {
            Spread::Everything
        } else {
            self.spread_apart_from_rewrites(step, undo)
        }
    }

    /// Likewise, if a rewritten packet is taken for one of the headers that it is given.
    pub fn spread_apart_from_rewrites(&self, step: &Step, undo: &Step) -> Spread {
        let owners = &self.plane.intents.owned.declared;
        let declares = step.ops().any(|(switch, op)| owners.is_changed_by(switch, op));
        if !step.edits.is_empty() || step.intents.is_some() || declares {
            return Spread::Everything;
        }
        // An edit of one piece by hand puts the rule's others in doubt, until it is written again.
        let is_by_hand =
            !step.ops().any(|(_, op)| matches!(op.written(), Some(Written::Premise(_))));
        let is_wide = |(switch, op): (_, &Op)| match op {
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => {
                let action = Action::Group(id.clone());
                let uses =
                    |op: &Op| matches!(op, Op::SetRoute { action: own, .. } if *own == action);
                let own = undo.ops().filter(|&(own, op)| own == switch && uses(op));
                let mut written: Vec<_> = own.filter_map(|(_, op)| op.route()).collect();
                written.sort_unstable();
                written.dedup();
                let (plane, tables) = (&self.plane, &self.plane.tables);
                let is_written = |user| match user {
                    User::Route(layer) => {
                        let Dest { vrf, prefix } = plane.dest_of(layer);
                        written.binary_search(&(vrf, prefix)).is_ok()
                    }
                    User::Filter(_) => false,
                };
                let group = tables.switch(switch).actions.group(id);
                plane.rewrites.forwards_by_group()
                    || group.is_some_and(|it| !tables.unsorted_users(switch, it).all(is_written))
            }
            Op::SetPort { .. } | Op::Clear => true,
            Op::SetInterfaces(new) => {
                ManagementPorts::of(new)
                    != ManagementPorts::of(&self.plane.outdated.interfaces(switch))
            }
            _ => {
                let Some(Written::Filter(id) | Written::Premise(id)) = op.written() else {
                    return false;
                };
                self.plane.outdated.premises(switch).lowered_filter(id).is_some_and(|piece| {
                    let lowered = Op::SetFilter(piece.clone());
                    is_by_hand
                        || piece.may_be_a_piece()
                            && self.plane.restoring(switch, &lowered) != [lowered]
                })
            }
        };
        let stops_discovery = |(switch, op): (_, &Op)| matches!(op, Op::SetFilter(it) if !self.plane.broken_by_deny(switch, it).is_empty());
        let is_small = step.ops().nth(MOST_OPS).is_none();
        let names_group =
            |(_, op): (_, &Op)| matches!(op, Op::SetGroup { .. } | Op::DeleteGroup { .. });
        // Counting a group's users reads the whole step, so a large one isn't looked into.
        if (!is_small && step.ops().any(names_group))
            || step.ops().any(is_wide)
            || step.ops().chain(undo.ops()).any(|it| it.1.reaches_far() || stops_discovery(it))
        {
            Spread::Switches
        } else {
            Spread::Rules
        }
    }
}
