//! Builds a replica from what a log node supplies: its own tables, then those that it mirrors, and then
//! the routes of the switches that it follows.

use std::sync::Arc;

use hopcheck_engine::Engine;
use hopcheck_ledger::Rules;
use hopcheck_model::{Intent, Position, Step};

use super::{Host, Replica};
use crate::message::{Assignment, Need};

pub struct Builder {
    engine: Engine,
    position: Position,
    takes_followed_routes: bool,
}

impl Builder {
    /// `engine` is empty, and is about to be given the rules for [`Need::Tables`] at `position`.
    pub fn new(mut engine: Engine, position: Position) -> Self {
        engine.leave_out_later_vrfs();
        Self { engine, position, takes_followed_routes: false }
    }

    pub fn handle_rules(&mut self, rules: &Rules) {
        rules.for_each(|switch, op| match self.takes_followed_routes {
            true => self.engine.load_followed(switch, op),
            false => self.engine.load(switch, std::slice::from_ref(op)),
        });
    }

    /// Call it each time that it has all the rules for a need.
    pub fn next_need(&mut self, assignment: Assignment) -> Option<Need> {
        let targets = self.engine.unmirrored();
        if !targets.is_empty() {
            self.engine.mirror(&targets);
            return Some(Need::Mirror(assignment, self.position, targets));
        }
        let switches = self.engine.unfollowed();
        switches.iter().for_each(|&it| self.engine.follow(it));
        self.takes_followed_routes = true;
        (!switches.is_empty()).then_some(Need::Routes(assignment, self.position, switches))
    }

    pub fn finish(mut self, intents: Arc<[Intent]>, host: Host) -> Replica {
        self.engine.finish_load();
        if !intents.is_empty() {
            self.engine.apply(&Step { intents: Some(intents), ..Step::default() });
        }
        Replica::new(self.engine, self.position, host)
    }
}
