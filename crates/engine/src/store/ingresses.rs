//! Ports that the same filters apply to share an *ingress*. All states behind one arrival ingress take the
//! same steps, so walks go from ingress to ingress instead of from port to port.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use hopcheck_model::{Hook, Name, Stage, Switch, SwitchId};
use hopcheck_tables::{List, ListId, Shelf};
use smallvec::SmallVec;

use super::acl::STEERING;
use super::{Acl, Sided, View};

/// Ingress 0 is for the ports that no filter names, and for packets with no arrival port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Ingress {
    pub switch: SwitchId,
    pub index: u32,
}

#[derive(Debug)]
pub(crate) struct IngressAcl {
    pub acl: Option<Acl>,
    /// On a switch without U-turns, the arrival port.
    pub barred: Option<Name>,
}

impl IngressAcl {
    /// Whether it only permits and denies, and hands the rest to the routes.
    pub fn is_plain(&self) -> bool {
        self.barred.is_none() && self.acl.as_ref().is_none_or(|acl| acl.only_denies)
    }
}

/// The ingresses of one stage.
#[derive(Debug)]
pub(crate) struct Ingresses {
    pub ways: Vec<IngressAcl>,
    /// The ports that aren't behind ingress 0.
    named: BTreeMap<Name, u32>,
    /// Whether an unmodelled rule stands among the filters.
    pub has_unmodelled: bool,
}

/// What names a port. An unmodelled rule tells ingresses apart as a filter does.
#[derive(PartialEq, Eq, Hash)]
enum Binding {
    List(ListId),
    Unmodelled(usize),
}

impl Ingresses {
    pub(super) fn new(view: View, switch: SwitchId, stage: Stage, serials: &AtomicU64) -> Self {
        let (own, filters) = (view.plane.tables.switch(switch), view.filters(switch));
        let first_of = |list: &List, shelves: &[Shelf]| {
            let slots = shelves.iter().flat_map(|&shelf| list.slots(shelf));
            slots.map(|&slot| filters.entry(slot)).find(|entry| entry.exists[view.side])
        };
        let mut unbound = None;
        let mut bindings = BTreeMap::<&str, SmallVec<[Binding; 2]>>::new();
        for list in filters.lists(stage) {
            let Some(id) = first_of(list, &Shelf::ALL).map(|entry| entry.list) else { continue };
            unbound = if list.ports.is_none() { Some(id) } else { unbound };
            for port in list.ports.iter().flat_map(|ports| ports.iter()) {
                bindings.entry(own.port_name(port)).or_default().push(Binding::List(id));
            }
        }
        let mut has_unmodelled = false;
        for (number, rule) in view.plane.unmodelled.on(view.side, switch).enumerate() {
            let (Some(Hook::Filter { stage: Stage::In, ports, .. }), Stage::In) =
                (&rule.hook, stage)
            else {
                continue;
            };
            has_unmodelled = true;
            for port in ports.iter().flat_map(|ports| ports.iter()) {
                bindings.entry(port).or_default().push(Binding::Unmodelled(number));
            }
        }

        let way_for = |bindings: &[Binding]| {
            let bound = bindings.iter().filter_map(|binding| match *binding {
                Binding::List(id) => Some(id),
                Binding::Unmodelled(_) => None,
            });
            let lists = SmallVec::from_iter(bound.chain(unbound));
            let only_denies =
                lists.iter().all(|&id| first_of(filters.list(id), &STEERING).is_none());
            let serial = serials.fetch_add(1, Relaxed);
            let acl = (!lists.is_empty()).then_some(Acl { serial, switch, lists, only_denies });
            IngressAcl { acl, barred: None }
        };
        let (mut ways, mut indexes) = (vec![way_for(&[])], HashMap::default());
        let named = bindings.iter().map(|(&port, bindings)| {
            let index = indexes.entry(bindings).or_insert_with(|| {
                ways.push(way_for(bindings));
                ways.len() as u32 - 1
            });
            (Name::from(port), *index)
        });
        Self { named: named.collect(), ways, has_unmodelled }
    }

    /// Gives every port of the switch an ingress of its own.
    pub(super) fn bar_u_turns(&mut self, switch: &Switch) {
        for port in switch.ports.keys() {
            let acl = self.way_of(Some(port)).acl.clone();
            self.named.insert(port.clone(), self.ways.len() as u32);
            self.ways.push(IngressAcl { acl, barred: Some(port.clone()) });
        }
    }

    pub fn index_of(&self, port: Option<&(impl AsRef<str> + ?Sized)>) -> u32 {
        port.and_then(|port| self.named.get(port.as_ref())).copied().unwrap_or(0)
    }

    pub fn way_of(&self, port: Option<&(impl AsRef<str> + ?Sized)>) -> &IngressAcl {
        &self.ways[self.index_of(port) as usize]
    }

    /// Each distinct pair of ingresses that a port, or none, is behind here and in `after`.
    pub fn pairs(&self, after: &Self) -> SmallVec<[Sided<u32>; 4]> {
        if std::ptr::eq(self, after) {
            return (0..self.ways.len() as u32).map(|index| Sided::from_fn(|_| index)).collect();
        }
        let ports = [None].into_iter().chain(self.named.keys().chain(after.named.keys()).map(Some));
        let mut pairs: SmallVec<[Sided<u32>; 4]> = ports
            .map(|port| Sided { before: self.index_of(port), after: after.index_of(port) })
            .collect();
        pairs.sort_unstable_by_key(|pair| (pair.before, pair.after));
        pairs.dedup();
        pairs
    }
}
