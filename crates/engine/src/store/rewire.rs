//! Works out what the writes of a step mean for each switch's [`Config`](super::Config), and for its peers'.

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Action, Name, Port, SwitchId};

use super::{ActionId, GroupEdit, Plane};

impl Plane {
    /// Leaves out of the step the groups that no rule of the shard has, on either side. Every shard
    /// gets every group, and most are for one route.
    fn sift_groups(&mut self) {
        let mut edits = std::mem::take(&mut self.delta.regrouped);
        edits.sort_by(|a, b| (a.switch, &a.id).cmp(&(b.switch, &b.id)));
        edits.dedup_by(|later, first| (later.switch, &later.id) == (first.switch, &first.id));
        edits.retain(|&GroupEdit { switch, ref id, .. }| {
            let action = Action::Group(id.clone());
            let is_used = self.actions.find(switch, &action).is_some()
                || self.rewrites.forwards_by_group()
                || self.delta.refiltered.binary_search(&switch).is_ok()
                || self.configs.after[switch.index()].has_filter_with(&action);
            self.delta.regrouped_in_vain.extend((!is_used).then_some(switch));
            is_used
        });
        self.delta.regrouped = edits;
    }

    /// Whether a group that changed is used by a filter, or by a route that the step didn't write.
    fn regrouping_reaches_further(&self) -> bool {
        let mut written: HashMap<ActionId, usize> = HashMap::default();
        for edit in self.delta.routes.iter().take_while(|_| !self.delta.regrouped.is_empty()) {
            for action in edit.before.into_iter().chain(edit.after) {
                *written.entry(action).or_default() += 1;
            }
        }
        self.delta.regrouped.iter().any(|GroupEdit { switch, id, .. }| {
            let action = Action::Group(id.clone());
            self.actions
                .find(*switch, &action)
                .is_some_and(|(id, routes)| written.get(&id) != Some(&routes))
                || self.configs.after[switch.index()].has_filter_with(&action)
        })
    }

    /// Brings the configs after the step in line with the tables.
    pub(super) fn rebuild_configs(&mut self) {
        sort_distinct(&mut self.delta.refiltered);
        sort_distinct(&mut self.delta.replugged);
        self.delta.filters.sort_by_key(|edit| edit.switch);
        let mut rewired = std::mem::take(&mut self.delta.rewired);
        for &switch in &self.delta.replugged {
            let (config, tables) =
                (&mut self.configs.after[switch.index()], &self.tables[switch.index()]);

            config.down = Arc::new(tables.down.clone());
            if self.delta.edited {
                let mut peers =
                    self.networks.after.switch(switch).ports.values().filter_map(peer_of).collect();
                let links = Vec::len(&peers);
                sort_distinct(&mut peers);
                config.has_parallel_links = peers.len() < links;
                config.peers = peers.into();
            }
            rewired.push(switch);
        }
        for &switch in &self.delta.refiltered {
            let (old, config) =
                (&self.configs.before[switch.index()], &mut self.configs.after[switch.index()]);
            let edits = self.delta.filters_of(switch);
            if self.delta.edited
                || self.delta.remodelled
                || config.edit_doors(edits, &mut self.serials).is_none()
            {
                let (ports, filters) =
                    (self.networks.after.switch(switch), &self.filters[switch.index()]);
                let declared = self.tables[switch.index()].unmodelled.values();
                let unmodelled = declared.chain(self.outdated.of(switch));
                config.build_doors(ports, filters, unmodelled, &mut self.serials);
            }
            if !config.departures.same_ports(&old.departures)
                || !config.departures.same_guarded(&old.departures)
            {
                rewired.push(switch);
            }
            if !config.arrivals.same_ports(&old.arrivals) {
                let moved = |port: &Name| {
                    config.arrivals.index_of(Some(port)) != old.arrivals.index_of(Some(port))
                };
                let ports = self.networks.after.switch(switch).ports.iter();
                rewired.extend(
                    ports.filter(|(name, _)| moved(name)).filter_map(|(_, port)| peer_of(port)),
                );
            }
        }
        self.sift_groups();
        self.delta.relinked.clone_from(&rewired);
        self.delta.everywhere = self.delta.edited
            || !self.delta.replugged.is_empty()
            || !self.delta.regrouped.is_empty() && self.rewrites.forwards_by_group()
            || self.regrouping_reaches_further();
        let regrouped = self.delta.regrouped.iter().map(|edit| edit.switch);
        self.delta.replugged.extend(regrouped.clone());
        rewired.extend(regrouped);
        sort_distinct(&mut self.delta.replugged);
        sort_distinct(&mut rewired);
        for &switch in &rewired {
            self.serials += 1;
            self.configs.after[switch.index()].wiring = self.serials;
        }
        self.delta.rewired = rewired;
    }
}

pub(super) fn peer_of(port: &Port) -> Option<SwitchId> {
    let Port::Link { peer, .. } = port else { return None };
    Some(*peer)
}

fn sort_distinct(switches: &mut Vec<SwitchId>) {
    switches.sort_unstable();
    switches.dedup();
}
