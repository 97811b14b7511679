//! The *fence*: what the `out` filters of most edge ports deny.
//!
//! Networks deny parts of it early, on some paths and not on others, because it is denied at the far
//! end anyway. A sketch needs that one fact about how matches nest.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Match};

use super::Sketcher;
use crate::store::{Acl, View};

impl Sketcher {
    pub fn fence(&self) -> &[Match] {
        self.labels.fence()
    }

    pub fn denies_the_fence(&mut self, acl: &Acl) -> bool {
        self.labels.denies_the_fence(acl)
    }
}

/// The matches, open in `dst`, that the `out` filters of most edge ports deny.
pub(super) fn find_fence(view: View) -> Vec<Match> {
    let (mut votes, mut ports) = (HashMap::<Match, usize>::default(), 0);
    for (id, switch) in view.network.switches() {
        let mut doors: HashMap<u32, usize> = HashMap::default();
        let departures = &view.config(id).departures;
        switch
            .edge_ports()
            .for_each(|port| *doors.entry(departures.index_of(Some(port))).or_default() += 1);
        for (door, count) in doors {
            ports += count;
            let filters = departures.ways[door as usize].acl.iter().flat_map(|acl| &acl.filters);
            let wide = filters
                .filter(|filter| filter.action == Action::Deny && filter.matching.dst.is_none());
            let distinct: HashSet<Match> = wide.map(|filter| filter.matching).collect();
            distinct.into_iter().for_each(|matching| *votes.entry(matching).or_default() += count);
        }
    }
    let mut fence: Vec<Match> = votes
        .into_iter()
        .filter(|&(_, count)| count * 2 > ports)
        .map(|(matching, _)| matching)
        .collect();
    // A catch-all after a list of permits is no fence.
    fence.retain(|matching| *matching != Match::ANY);
    fence.sort_unstable();
    fence
}
