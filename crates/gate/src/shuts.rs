//! Shuts that the far end of their link has yet to follow.
//!
//! An agent there reports its own end going down whenever the shut is installed. If the record had gone
//! on to open the link and route over it by then, the report would show a black hole that never existed.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Change, Name, Network, Op, Port, SwitchId};

pub type End = (SwitchId, Name);

/// A `set_port` for one end of a link.
pub struct LinkChange {
    pub near: End,
    pub far: End,
    pub up: bool,
}

#[derive(Default)]
pub struct Shuts {
    /// The ends that this leader has recorded as down.
    down: HashSet<End>,
    /// Those whose far end hasn't been down since a controller shut them, at this Unix time.
    unfollowed: HashMap<End, u64>,
}

impl Shuts {
    /// An agent's report has no `shut_us`, since it may only repeat that a link has long been down.
    pub fn handle_recorded(&mut self, change: &Change, network: &Network, shut_us: Option<u64>) {
        for LinkChange { near, far, up } in LinkChange::all_of(change, network) {
            if up {
                self.down.remove(&near);
                self.unfollowed.remove(&near);
            } else if self.down.insert(near.clone()) {
                self.unfollowed.remove(&far);
                let shut_us = shut_us.filter(|_| !self.down.contains(&far));
                self.unfollowed.extend(shut_us.map(|it| (near, it)));
            }
        }
    }

    pub fn is_down(&self, end: &End) -> bool {
        self.down.contains(end)
    }

    pub fn unfollowed_since_us(&self, end: &End) -> Option<u64> {
        self.unfollowed.get(end).copied()
    }
}

impl LinkChange {
    pub fn all_of(change: &Change, network: &Network) -> impl Iterator<Item = Self> {
        change.ops.iter().filter_map(|op| {
            let Op::SetPort { port, up } = op else { return None };
            let Port::Link { peer, peer_port } = network.switch(change.switch).ports.get(port)?
            else {
                return None;
            };
            let (near, far) = ((change.switch, port.clone()), (*peer, peer_port.clone()));
            Some(Self { near, far, up: *up })
        })
    }
}
