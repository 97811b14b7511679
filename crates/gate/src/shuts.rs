//! Shuts on switches that have no agent, which an agent at the link's far end has yet to see.
//!
//! That agent reports its own end going down whenever the shut is installed. If the record had gone on
//! to open the link and route over it by then, the report would show a black hole that never existed.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Change, Name, Op, SwitchId};

type End = (SwitchId, Name);

#[derive(Default)]
pub struct Shuts {
    /// When each was recorded, in Unix time.
    recorded: HashMap<End, u64>,
    /// The ports that agents have told this leader are down.
    seen_down: HashSet<End>,
}

impl Shuts {
    /// For a change that no agent has reported.
    pub fn handle_recorded(&mut self, change: &Change, now_us: u64) {
        for (end, up) in ports_set_by(change) {
            match up {
                true => _ = self.recorded.remove(&end),
                false => _ = self.recorded.entry(end).or_insert(now_us),
            }
        }
    }

    pub fn handle_agents_report(&mut self, change: &Change) {
        for (end, up) in ports_set_by(change) {
            _ = if up { self.seen_down.remove(&end) } else { self.seen_down.insert(end) };
        }
    }

    /// When `near` was shut, if it is and `far` hasn't been seen to go down.
    pub fn unseen_since_us(&self, near: &End, far: &End) -> Option<u64> {
        self.recorded.get(near).copied().filter(|_| !self.seen_down.contains(far))
    }
}

fn ports_set_by(change: &Change) -> impl Iterator<Item = (End, bool)> {
    change.ops.iter().filter_map(|op| match op {
        Op::SetPort { port, up } => Some(((change.switch, port.clone()), *up)),
        _ => None,
    })
}
