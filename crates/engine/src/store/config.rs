//! All of a switch but its routes, in the form that walks use.
//!
//! Ports that the same filters apply to share a *door*. All states behind one arrival door take the
//! same steps, so walks go from door to door instead of from port to port.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Name, PortSet, Stage, Switch, SwitchId, Tables};
use smallvec::SmallVec;

use super::acl::steers;
use super::{Acl, FilterEdit, Sided};

/// Door 0 is for the ports that no filter names, and for packets with no arrival port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Door {
    pub switch: SwitchId,
    pub index: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Doorway {
    pub acl: Option<Arc<Acl>>,
    /// On a switch without U-turns, the arrival port.
    pub barred: Option<Name>,
}

impl Doorway {
    /// Whether it only permits and denies, and hands the rest to the routes.
    pub fn is_plain(&self) -> bool {
        self.barred.is_none() && self.acl.as_ref().is_none_or(|acl| acl.only_denies)
    }
}

/// The doors of one stage.
#[derive(Clone, Debug)]
pub(crate) struct Doors {
    pub ways: Box<[Doorway]>,
    /// The ports that aren't behind door 0.
    named: Arc<BTreeMap<Name, u32>>,
    /// The sets of ports that filters are limited to, sorted, each with how many are.
    limits: Vec<(PortSet, usize)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Config {
    /// Changes whenever one of the switch's actions may lead to other doors than it did.
    pub wiring: u64,
    pub groups: Arc<BTreeMap<Name, PortSet>>,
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
    /// How many do.
    forwarding_filters: usize,
}

impl Default for Config {
    fn default() -> Self {
        let doors = Arc::new(Doors {
            ways: [Doorway::default()].into(),
            named: Arc::default(),
            limits: Vec::new(),
        });
        Self {
            wiring: 0,
            groups: Arc::default(),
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
            forwarding_filters: 0,
        }
    }
}

impl Config {
    /// Takes up the switch's filters and ports.
    pub fn build_doors(&mut self, switch: &Switch, tables: &Tables, serials: &mut u64) {
        let mut filters: Vec<&Arc<Filter>> = tables.filters.values().collect();
        // The sort is stable and the map is in order of id, which breaks ties.
        filters.sort_by_key(|filter| Reverse(filter.priority));
        let (arriving, leaving): (Vec<_>, Vec<_>) =
            filters.into_iter().partition(|filter| filter.stage == Stage::In);
        self.forwarding_filters = arriving.iter().filter(|filter| forwards(filter)).count();
        self.filters_forward = self.forwarding_filters > 0;
        self.doors_steer_alike = switch.u_turns
            && arriving.iter().all(|filter| filter.ports.is_none() || !steers(filter));
        let mut arrivals = Doors::new(&arriving, &self.arrivals, serials);
        if !switch.u_turns {
            arrivals.bar_u_turns(switch);
        }
        let mut entries: Vec<_> =
            entry_ports(switch).map(|port| (arrivals.index_of(port), port.cloned())).collect();
        entries.sort_by_key(|&(door, _)| door);
        entries.dedup_by_key(|&mut (door, _)| door);
        self.entries = entries.into();
        self.u_turns = switch.u_turns;
        self.plain_doors = arrivals.ways.iter().all(Doorway::is_plain);
        self.arrivals = Arc::new(arrivals);
        self.departures = Arc::new(Doors::new(&leaving, &self.departures, serials));
    }

    /// Takes up one filter that came or went, without reading the others. Fails, and leaves the rest
    /// to [`Self::build_doors`], if ports may then be behind other doors.
    pub fn edit_doors(&mut self, edit: &FilterEdit, serials: &mut u64) -> Option<()> {
        let FilterEdit { filter, came, .. } = edit;
        (self.u_turns && (filter.ports.is_none() || !steers(filter))).then_some(())?;
        let doors =
            if filter.stage == Stage::In { &mut self.arrivals } else { &mut self.departures };
        Arc::make_mut(doors).edit(filter, *came, serials)?;
        if forwards(filter) {
            self.forwarding_filters = self.forwarding_filters + 2 * usize::from(*came) - 1;
        }
        self.filters_forward = self.forwarding_filters > 0;
        self.plain_doors = self.arrivals.ways.iter().all(Doorway::is_plain);
        Some(())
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

    /// The filter lists of both stages.
    pub fn acls(&self) -> impl Iterator<Item = &Arc<Acl>> {
        self.arrivals.ways.iter().chain(&self.departures.ways).filter_map(|way| way.acl.as_ref())
    }

    pub fn bytes(&self) -> usize {
        self.acls().map(|acl| acl.bytes() / Arc::strong_count(acl)).sum()
    }
}

fn forwards(filter: &Filter) -> bool {
    matches!(filter.action, Action::Ports(_) | Action::Group(_))
}

/// The arrival ports of the switch's entries.
pub(crate) fn entry_ports(switch: &Switch) -> impl Iterator<Item = Option<&Name>> {
    (switch.present && !switch.transit)
        .then_some(None)
        .into_iter()
        .chain(switch.edge_ports().map(Some))
}

impl Doors {
    /// `filters` are in the order in which they win. A list that `old` has too is kept, with its serial.
    fn new(filters: &[&Arc<Filter>], old: &Doors, serials: &mut u64) -> Self {
        let mut limits: BTreeMap<&PortSet, usize> = BTreeMap::new();
        for limit in filters.iter().filter_map(|filter| filter.ports.as_ref()) {
            *limits.entry(limit).or_default() += 1;
        }
        let mut limits_by_port: BTreeMap<&str, Vec<&PortSet>> = BTreeMap::new();
        for &limit in limits.keys() {
            limit.iter().for_each(|port| limits_by_port.entry(port).or_default().push(limit));
        }

        let mut way_for = |index: usize, limits: &[&PortSet]| {
            let applies = |filter: &&&Arc<Filter>| {
                filter.ports.as_ref().is_none_or(|own| limits.binary_search(&own).is_ok())
            };
            let list = || filters.iter().filter(applies).copied();
            let same =
                |acl: &Arc<Acl>| acl.filters.iter().map(Arc::as_ptr).eq(list().map(Arc::as_ptr));
            let acl =
                old.ways.get(index).and_then(|way| way.acl.clone()).filter(same).or_else(|| {
                    list().next()?;
                    *serials += 1;
                    Some(Arc::new(Acl::new(*serials, list().cloned().collect())))
                });
            Doorway { acl, barred: None }
        };
        let mut ways = vec![way_for(0, &[])];
        let mut index_by_limits: HashMap<&[&PortSet], u32> = HashMap::default();
        let named = limits_by_port.iter().map(|(&port, limits)| {
            let index = index_by_limits.entry(limits).or_insert_with(|| {
                ways.push(way_for(ways.len(), limits));
                ways.len() as u32 - 1
            });
            (Name::from(port), *index)
        });
        let limits = limits.into_iter().map(|(limit, count)| (limit.clone(), count)).collect();
        Self { named: Arc::new(named.collect()), ways: ways.into(), limits }
    }

    /// Fails if the filter is the first or the last to be limited to its ports.
    fn edit(&mut self, filter: &Arc<Filter>, came: bool, serials: &mut u64) -> Option<()> {
        let mut indexes: SmallVec<[u32; 8]> = (0..self.ways.len() as u32).collect();
        if let Some(ports) = &filter.ports {
            let place = self.limits.binary_search_by(|limit| limit.0.cmp(ports)).ok()?;
            let count = &mut self.limits[place].1;
            *count = Some(*count + 2 * usize::from(came) - 1).filter(|&left| left > 0)?;
            indexes = ports.iter().map(|port| self.index_of(Some(port))).collect();
            indexes.sort_unstable();
            indexes.dedup();
        }
        for index in indexes {
            *serials += 1;
            let acl = &mut self.ways[index as usize].acl;
            *acl = match acl {
                None => Some(Acl::new(*serials, [filter.clone()].into_iter().collect())),
                Some(old) if !came && old.filters.len() == 1 => None,
                Some(old) => {
                    Some(old.edited(*serials, old.rank_of(filter), came.then_some(filter)))
                }
            }
            .map(Arc::new);
        }
        Some(())
    }

    /// Gives every port of the switch a door of its own.
    fn bar_u_turns(&mut self, switch: &Switch) {
        let mut ways = std::mem::take(&mut self.ways).into_vec();
        for port in switch.ports.keys() {
            let acl = ways[self.index_of(Some(port)) as usize].acl.clone();
            Arc::make_mut(&mut self.named).insert(port.clone(), ways.len() as u32);
            ways.push(Doorway { acl, barred: Some(port.clone()) });
        }
        self.ways = ways.into();
    }

    pub fn index_of(&self, port: Option<&(impl AsRef<str> + ?Sized)>) -> u32 {
        port.and_then(|port| self.named.get(port.as_ref())).copied().unwrap_or(0)
    }

    pub fn way_of(&self, port: Option<&(impl AsRef<str> + ?Sized)>) -> &Doorway {
        &self.ways[self.index_of(port) as usize]
    }

    /// Whether every port is behind the same door in both.
    pub fn same_ports(&self, other: &Self) -> bool {
        self.named == other.named
    }

    /// Each distinct pair of doors that a port, or none, is behind here and in `after`.
    pub fn pairs(&self, after: &Self) -> SmallVec<[Sided<u32>; 4]> {
        if std::ptr::eq(self, after) {
            return (0..self.ways.len() as u32)
                .map(|index| Sided { before: index, after: index })
                .collect();
        }
        let ports = [None].into_iter().chain(self.named.keys().chain(after.named.keys()).map(Some));
        let mut pairs: SmallVec<[Sided<u32>; 4]> = ports
            .map(|port| Sided { before: self.index_of(port), after: after.index_of(port) })
            .collect();
        pairs.sort_unstable_by_key(|pair| (pair.before, pair.after));
        pairs.dedup();
        pairs
    }

    /// Whether the same doors have filters in both.
    pub fn same_guarded(&self, other: &Self) -> bool {
        self.ways
            .iter()
            .map(|way| way.acl.is_some())
            .eq(other.ways.iter().map(|way| way.acl.is_some()))
    }
}
