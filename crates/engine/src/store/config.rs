//! All of a switch but its routes, in the form that walks use.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use hopcheck_model::{Action, Filter, Hook, Name, Stage, Switch, SwitchId, Unmodelled};

use super::doors::{Doors, Doorway};
use super::{Acl, Dest, FilterEdit, Filters};

/// Each edit copies its lists, so with more than these it is quicker to build them afresh.
const MOST_EDITS: usize = 32;

#[derive(Clone, Debug)]
pub(crate) struct Config {
    /// Changes whenever one of the switch's actions may lead to other doors than it did.
    pub wiring: u64,
    pub down: Arc<BTreeSet<Name>>,
    pub arrivals: Arc<Doors>,
    pub departures: Arc<Doors>,
    /// One entry for each arrival door that has any: the door, and the edge port if there is one.
    pub entries: Arc<[(u32, Option<Name>)]>,
    /// The switches at the other ends of its links, sorted and distinct.
    pub peers: Arc<[SwitchId]>,
    /// Whether every arrival door only permits and denies, and hands the rest to the routes.
    pub plain_doors: bool,
    /// Whether no door bars a port, and all have the same filters that do more than permit and deny.
    pub doors_steer_alike: bool,
    pub u_turns: bool,
    /// Whether two of its links lead to the same switch.
    pub has_parallel_links: bool,
    /// Whether a filter sends packets out of ports by itself.
    pub filters_forward: bool,
}

impl Default for Config {
    fn default() -> Self {
        let doors = Arc::new(Doors::default());
        Self {
            wiring: 0,
            down: Arc::default(),
            arrivals: doors.clone(),
            departures: doors,
            entries: Arc::default(),
            peers: Arc::default(),
            plain_doors: true,
            doors_steer_alike: true,
            u_turns: true,
            has_parallel_links: false,
            filters_forward: false,
        }
    }
}

impl Config {
    /// Takes up the switch's filters and ports afresh.
    pub fn build_doors<'a>(
        &mut self,
        switch: &Switch,
        filters: &Filters,
        unmodelled: impl Iterator<Item = &'a Arc<Unmodelled>>,
        serials: &mut u64,
    ) {
        let mut filters: Vec<&Arc<Filter>> = filters.iter().collect();
        filters.sort_unstable_by_key(|filter| (Reverse(filter.priority), &filter.id));
        let (arriving, leaving): (Vec<_>, Vec<_>) =
            filters.into_iter().partition(|filter| filter.stage == Stage::In);
        let unmodelled = unmodelled.filter_map(|rule| match &rule.hook {
            Some(Hook::Filter { stage: Stage::In, ports, .. }) => Some(ports.as_ref()),
            _ => None,
        });
        let mut arrivals = Doors::new(&arriving, unmodelled, &self.arrivals, serials);
        if !switch.u_turns {
            arrivals.bar_u_turns(switch);
        }
        let mut entries: Vec<_> =
            entry_ports(switch).map(|port| (arrivals.index_of(port), port.cloned())).collect();
        entries.sort_by_key(|&(door, _)| door);
        entries.dedup_by_key(|&mut (door, _)| door);
        self.entries = entries.into();
        self.u_turns = switch.u_turns;
        self.arrivals = Arc::new(arrivals);
        self.departures = Arc::new(Doors::new(&leaving, [], &self.departures, serials));
        self.sum_up_doors();
    }

    /// Takes up a few filters that came or went, by editing only their lists. `None` if the doors
    /// must be built afresh instead.
    pub fn edit_doors(&mut self, edits: &[FilterEdit], serials: &mut u64) -> Option<()> {
        (self.u_turns && edits.len() <= MOST_EDITS).then_some(())?;
        for FilterEdit { filter, came, .. } in edits {
            let doors = match filter.stage {
                Stage::In => &mut self.arrivals,
                Stage::Out => &mut self.departures,
            };
            Arc::make_mut(doors).edit(filter, *came, serials)?;
        }
        self.sum_up_doors();
        Some(())
    }

    fn sum_up_doors(&mut self) {
        self.filters_forward = self.arrivals.forwarding > 0;
        self.doors_steer_alike = self.u_turns && self.arrivals.steering_by_port == 0;
        self.plain_doors = self.arrivals.ways.iter().all(Doorway::is_plain);
    }

    /// The entries that stand for all of the switch's: any other has only findings that one of
    /// these has too, since its filters only take headers away.
    pub fn leading_entries(&self) -> &[(u32, Option<Name>)] {
        let is_open = |&(door, _): &(u32, _)| self.arrivals.ways[door as usize].acl.is_none();
        match self.entries.iter().find(|entry| self.plain_doors && is_open(entry)) {
            Some(open) => std::slice::from_ref(open),
            None => &self.entries,
        }
    }

    /// False if its `in` filters at most permit and deny these destinations.
    pub fn may_steer(&self, dest: Dest) -> bool {
        let mut acls = self.arrivals.ways.iter().filter_map(|way| way.acl.as_deref());
        !self.plain_doors && acls.any(|acl| acl.may_steer(dest))
    }

    /// Whether a filter forwards by this group.
    pub fn has_filter_with(&self, group: &Action) -> bool {
        let has = |acl: &Arc<Acl>| {
            acl.steering.iter().any(|&rank| acl.filters[rank as usize].action == *group)
        };
        self.filters_forward && self.acls().any(has)
    }

    /// The filter lists of both stages.
    pub fn acls(&self) -> impl Iterator<Item = &Arc<Acl>> {
        self.arrivals.ways.iter().chain(&self.departures.ways).filter_map(|way| way.acl.as_ref())
    }
}

/// The arrival ports of the switch's entries.
pub(crate) fn entry_ports(switch: &Switch) -> impl Iterator<Item = Option<&Name>> {
    (switch.present && !switch.transit)
        .then_some(None)
        .into_iter()
        .chain(switch.edge_ports().map(Some))
}
