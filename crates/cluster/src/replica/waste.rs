//! Says when a replica is better built again, since it holds much that a new one wouldn't.
//!
//! An engine gives up neither a mirror nor a port's number: its proof, history and snapshots all refer to them.

use std::time::Duration;

use hopcheck_engine::Engine;
use hopcheck_model::Position;

use super::Replica;

const LOOK: Duration = Duration::from_secs(10);
/// Verdicts would wait for the tables again if a leak came back, so one that flaps keeps them.
const PATIENCE: Duration = Duration::from_secs(60);
/// Fewer than these aren't worth it, nor less than this share of the replica's classes or rules.
const FEW_CLASSES: u64 = 256;
const FEW_PORT_NAMES: u64 = 100_000;
const SHARE: u64 = 8;

#[derive(Default)]
pub struct Waste {
    next_look: Duration,
    /// At the first look. They may all be in use, so it takes as many again.
    port_names: Option<u64>,
    since: Option<(Duration, Position)>,
}

impl Waste {
    fn is_in(&mut self, engine: &Engine) -> bool {
        let (stats, names) = (engine.stats(), engine.port_names());
        let first = *self.port_names.get_or_insert(names);
        names > 2 * first + FEW_PORT_NAMES.max((stats.routes + stats.filters) / SHARE)
            || engine.has_idle_mirror(FEW_CLASSES.max(stats.classes / SHARE) as usize)
    }
}

impl Replica {
    /// Ask every second or so.
    pub fn is_wasteful(&mut self) -> bool {
        let (now, waste) = (self.decisions.now(), &mut self.waste);
        if now < waste.next_look {
            return false;
        }
        waste.next_look = now + LOOK;
        self.ahead.take_back(&mut self.engine);
        let since = waste.since.unwrap_or((now, self.through));
        waste.since = waste.is_in(&self.engine).then_some(since);
        // A new one begins before every step that is unstored, or that a rewind may take back.
        let start = self.stored.min(self.history_after);
        waste.since.is_some_and(|(time, position)| now >= time + PATIENCE && position <= start)
    }
}
