//! How many links apart switches are, whether the links are up or not.

use foldhash::HashMap;
use hopcheck_model::SwitchId;

use crate::store::View;

/// A table takes a byte for each switch.
pub(super) const MOST_TABLES: usize = 64;

struct Table {
    /// By switch.
    links: Box<[u8]>,
    /// How many tables had been made when it was last read.
    read_at: u64,
}

/// It holds until the topology is edited.
#[derive(Default)]
pub(super) struct Distances {
    /// By the switch that they measure from.
    tables: HashMap<SwitchId, Table>,
    made: u64,
    /// All switches' peers, end to end, and by switch where its own begin. Empty until needed.
    peers: Vec<SwitchId>,
    starts: Vec<u32>,
}

impl Distances {
    /// Whether two distinct switches may be at most this many links apart. Making a table takes a pass
    /// over the network, so `centre` should be the one that more questions will be about.
    pub fn are_within(
        &mut self,
        view: View,
        centre: SwitchId,
        other: SwitchId,
        links: usize,
    ) -> bool {
        if links <= 2 {
            let [near, far] = [centre, other].map(|switch| &view.config(switch).peers);
            return links >= 1 && near.binary_search(&other).is_ok()
                || links == 2 && have_one_in_common(near, far);
        }
        for (from, to) in [(centre, other), (other, centre)] {
            if let Some(table) = self.tables.get_mut(&from) {
                table.read_at = self.made;
                return usize::from(table.links[to.index()]) <= links;
            }
        }
        if self.tables.len() >= MOST_TABLES {
            let oldest = self.tables.iter().map(|(&from, table)| (table.read_at, from)).min();
            self.tables.remove(&oldest.expect("there are many").1);
        }
        self.made += 1;
        let table = Table { links: self.measure(view, centre), read_at: self.made };
        let are_within = usize::from(table.links[other.index()]) <= links;
        self.tables.insert(centre, table);
        are_within
    }

    fn measure(&mut self, view: View, centre: SwitchId) -> Box<[u8]> {
        let slots = view.network.switch_slots();
        if self.starts.is_empty() {
            self.starts.push(0);
            for switch in (0..slots as u32).map(SwitchId) {
                self.peers.extend(view.config(switch).peers.iter());
                self.starts.push(self.peers.len() as u32);
            }
        }
        let (mut table, mut found) = (vec![u8::MAX; slots], Vec::with_capacity(slots));
        table[centre.index()] = 0;
        found.push(centre.index());
        let mut done = 0;
        while let Some(&switch) = found.get(done).filter(|_| found.len() < slots) {
            done += 1;
            let next = table[switch].saturating_add(1);
            for peer in &self.peers[self.starts[switch] as usize..self.starts[switch + 1] as usize]
            {
                if next < table[peer.index()] {
                    table[peer.index()] = next;
                    found.push(peer.index());
                }
            }
        }
        table.into()
    }
}

/// Of two sorted lists.
fn have_one_in_common<'a>(mut a: &'a [SwitchId], mut b: &'a [SwitchId]) -> bool {
    while let (Some(&first), Some(&other)) = (a.first(), b.first()) {
        if first == other {
            return true;
        }
        a = &a[a.partition_point(|&it| it < other)..];
        (a, b) = (b, a);
    }
    false
}
