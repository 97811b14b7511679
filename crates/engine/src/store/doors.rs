//! Ports that the same filters apply to share a *door*. All states behind one arrival door take the
//! same steps, so walks go from door to door instead of from port to port.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Name, PortSet, Switch, SwitchId};
use smallvec::SmallVec;

use super::acl::steers;
use super::{Acl, Sided};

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
    /// How many filters are limited to each set of ports.
    limits: BTreeMap<PortSet, i32>,
    /// How many send packets out of ports.
    pub(super) forwarding: i32,
    /// How many do more than permit and deny, at some ports only.
    pub(super) steering_by_port: i32,
    /// Whether an unmodelled rule stands among the filters.
    pub has_unmodelled: bool,
}

impl Default for Doors {
    fn default() -> Self {
        Self {
            ways: [Doorway::default()].into(),
            named: Arc::default(),
            limits: BTreeMap::new(),
            forwarding: 0,
            steering_by_port: 0,
            has_unmodelled: false,
        }
    }
}

impl Doors {
    /// `filters` are in the order in which they win. A list that `old` has too is kept, with its serial.
    /// `unmodelled` has the ports of each such rule, which tell doors apart as a filter's do.
    pub(super) fn new<'a>(
        filters: &[&Arc<Filter>],
        unmodelled: impl IntoIterator<Item = Option<&'a PortSet>>,
        old: &Doors,
        serials: &mut u64,
    ) -> Self {
        let mut doors = Self::default();
        for ports in unmodelled {
            doors.has_unmodelled = true;
            doors.limits.extend(ports.map(|it| (it.clone(), 1)));
        }
        filters.iter().for_each(|filter| _ = doors.count(filter, 1));
        let mut limits_by_port: BTreeMap<&str, Vec<&PortSet>> = BTreeMap::new();
        for limit in doors.limits.keys() {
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
        let named = Arc::new(named.collect());
        Self { named, ways: ways.into(), ..doors }
    }

    /// Counts a filter in (1) or out (-1). False if it is the first or the last with its ports.
    fn count(&mut self, filter: &Filter, by: i32) -> bool {
        if matches!(filter.action, Action::Ports(_) | Action::Group(_)) {
            self.forwarding += by;
        }
        let Some(ports) = &filter.ports else { return true };
        self.steering_by_port += by * i32::from(steers(filter));
        let count = self.limits.entry(ports.clone()).or_default();
        *count += by;
        *count != by.max(0)
    }

    /// Adds a filter to its lists, or takes it out. `None` if ports would change doors, and then
    /// only the lists are still good.
    pub(super) fn edit(
        &mut self,
        filter: &Arc<Filter>,
        came: bool,
        serials: &mut u64,
    ) -> Option<()> {
        self.count(filter, if came { 1 } else { -1 }).then_some(())?;
        let mut indexes: SmallVec<[u32; 8]> = match &filter.ports {
            Some(ports) => ports.iter().map(|port| self.index_of(Some(port))).collect(),
            None => (0..self.ways.len() as u32).collect(),
        };
        indexes.sort_unstable();
        indexes.dedup();
        for index in indexes {
            let way = &mut self.ways[index as usize];
            *serials += 1;
            let acl = match &way.acl {
                None => Some(Acl::new(*serials, [filter.clone()].into_iter().collect())),
                Some(old) if !came && old.filters.len() == 1 => None,
                Some(old) => {
                    Some(old.edited(*serials, old.rank_of(filter), came.then_some(filter)))
                }
            };
            way.acl = acl.map(Arc::new);
        }
        Some(())
    }

    /// Gives every port of the switch a door of its own.
    pub(super) fn bar_u_turns(&mut self, switch: &Switch) {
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
        if std::ptr::eq(self, after) || Arc::ptr_eq(&self.named, &after.named) {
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
