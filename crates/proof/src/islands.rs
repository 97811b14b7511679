//! The small parts of the network that no live link joins to the rest, such as a dead switch or pod.
//!
//! No live link has just one end on an island. Both ends of a link that a step alters are changed
//! switches, so if none of those is on an island, no path on either side leads between them and one.

use foldhash::HashSet;
use hopcheck_model::SwitchId;
use hopcheck_tables::{SharedVec, Side, Tables};

/// A connected component with more switches is no island.
const LARGEST: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct Islands(SharedVec<bool>);

impl Islands {
    #[inline]
    pub fn have(&self, switch: SwitchId) -> bool {
        self.0.get(switch.index()).is_some_and(|&it| it)
    }

    /// Takes up the links of some switches. Says whether any switch has come to an island, or left one.
    pub fn review(&mut self, tables: &Tables, switches: impl Iterator<Item = SwitchId>) -> bool {
        let largest = LARGEST.min(tables.switch_ids().len() / 2);
        let (mut reviewed, mut has_changed) = (HashSet::default(), false);
        for start in switches {
            if reviewed.contains(&start) {
                continue;
            }
            let mut members = connected(tables, start, largest, |_| true);
            let is_an_island = members.len() <= largest;
            if !is_an_island {
                members = connected(tables, start, usize::MAX, |it| self.have(it));
            }
            for &member in &members {
                if self.have(member) != is_an_island {
                    (*self.0.or_default(member.index()), has_changed) = (is_an_island, true);
                }
            }
            reviewed.extend(members);
        }
        has_changed
    }
}

/// A switch, and those that live links join to it by way of chosen ones. It stops soon after `most`.
fn connected(
    tables: &Tables,
    start: SwitchId,
    most: usize,
    is_chosen: impl Fn(SwitchId) -> bool,
) -> Vec<SwitchId> {
    let (mut found, mut is_found) = (vec![start], vec![false; tables.switch_ids().len()]);
    is_found[start.index()] = true;
    // Depth first, which is the quicker to leave a full mesh.
    let mut open = vec![start];
    while let Some(id) = open.pop().filter(|_| found.len() <= most) {
        let wiring = tables.switch(id).wiring(Side::After);
        for link in wiring.live_links().iter() {
            let peer = wiring.peer(link).0;
            if is_chosen(peer) && !std::mem::replace(&mut is_found[peer.index()], true) {
                found.push(peer);
                open.push(peer);
            }
        }
    }
    found
}
