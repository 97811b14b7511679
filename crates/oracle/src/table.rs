//! One switch's tables, small enough that 45 million routes fit in a few gigabytes.

use crate::routes::Routes;
use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Name, Op, PortSet, Stage, Unmodelled};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

#[derive(Clone, Default)]
pub(crate) struct Table {
    pub routes: Routes,
    /// The routes whose action is a rewrite, once more.
    pub rewrites: Routes,
    /// By stage.
    filters: [Arc<Filters>; 2],
    pub groups: Arc<BTreeMap<Name, PortSet>>,
    pub down: BTreeSet<Name>,
    pub local: BTreeMap<Name, Arc<hopcheck_model::Local>>,
    /// They alter no path, and are kept only to be named.
    pub unmodelled: BTreeMap<Name, Arc<Unmodelled>>,
    pub premises: Arc<hopcheck_model::Premises>,
    /// Only traces and audits read them.
    pub interfaces: Arc<[hopcheck_model::Interface]>,
}

#[derive(Clone, Default)]
struct Filters {
    /// In the order in which they are tried. Each has its least and greatest destination beside it,
    /// which is all that most questions need to read.
    list: Vec<([u128; 2], Arc<Filter>)>,
    stand_ins: OnceLock<HashMap<Name, Name>>,
}

impl Table {
    pub fn apply(&mut self, ops: &[Op]) {
        let mut shared = HashMap::<&Action, Arc<Action>>::default();
        for op in ops {
            match op {
                Op::SetRoute { vrf, dst, action } => {
                    let action = shared.entry(action).or_insert_with(|| Arc::new(action.clone()));
                    self.routes.set(*vrf, *dst, action.clone());
                    match **action {
                        Action::Rewrite(_) => self.rewrites.set(*vrf, *dst, action.clone()),
                        _ => self.rewrites.delete(*vrf, *dst),
                    }
                }
                Op::DeleteRoute { vrf, dst } => {
                    self.routes.delete(*vrf, *dst);
                    self.rewrites.delete(*vrf, *dst);
                }
                Op::SetGroup { id, ports } => {
                    Arc::make_mut(&mut self.groups).insert(id.clone(), ports.clone());
                }
                Op::DeleteGroup { id } => drop(Arc::make_mut(&mut self.groups).remove(id)),
                Op::SetFilter(filter) => self.set_filter(filter),
                Op::DeleteFilter { id } => self.delete_filter(id),
                Op::SetPort { port, up: true } => _ = self.down.remove(port),
                Op::SetPort { port, up: false } => {
                    self.down.insert(port.clone());
                    self.apply(op.implied().as_slice());
                }
                Op::Clear => {
                    let Table { down, local, interfaces, .. } = std::mem::take(self);
                    *self = Table { down, local, interfaces, ..Table::default() };
                }
                Op::SetLocal(local) => drop(self.local.insert(local.id.clone(), local.clone())),
                Op::DeleteLocal { id } => drop(self.local.remove(id)),
                Op::SetOwned(_) | Op::DeleteOwned { .. } => {}
                Op::SetInterfaces(all) => self.interfaces = all.clone(),
                Op::SetPremise(it) => _ = Arc::make_mut(&mut self.premises).put(&it.id, Some(it)),
                Op::DeletePremise { id } => _ = Arc::make_mut(&mut self.premises).put(id, None),
                Op::SetUnmodelled(rule) => {
                    drop(self.unmodelled.insert(rule.id.clone(), rule.clone()))
                }
                Op::DeleteUnmodelled { id } => drop(self.unmodelled.remove(id)),
            }
        }
    }

    fn set_filter(&mut self, filter: &Arc<Filter>) {
        self.delete_filter(&filter.id);
        let rank = |it: &Filter| (Reverse(it.priority), it.id.clone());
        let dst = filter.matching.dst.map_or([0, u128::MAX], |it| [it.bits, it.bits | !it.mask]);
        let list = self.list_to_edit(filter.stage as usize);
        let place = list.partition_point(|other| rank(&other.1) < rank(filter));
        list.insert(place, (dst, filter.clone()));
    }

    fn delete_filter(&mut self, id: &Name) {
        for stage in 0..self.filters.len() {
            if let Some(place) = self.filters[stage].list.iter().position(|it| it.1.id == *id) {
                self.list_to_edit(stage).remove(place);
            }
        }
    }

    fn list_to_edit(&mut self, stage: usize) -> &mut Vec<([u128; 2], Arc<Filter>)> {
        let filters = Arc::make_mut(&mut self.filters[stage]);
        filters.stand_ins = OnceLock::new();
        &mut filters.list
    }

    /// Those of each stage are in the order in which they are tried.
    pub fn filters(&self) -> impl Iterator<Item = &Filter> {
        self.filters.iter().flat_map(|stage| &stage.list).map(|it| &*it.1)
    }

    /// A stage's filters in order, less some that match no destination from `first` to `last`.
    pub fn filters_for(
        &self,
        stage: Stage,
        [first, last]: [u128; 2],
    ) -> impl Iterator<Item = &Filter> {
        let list = self.filters[stage as usize].list.iter();
        list.filter(move |(dst, _)| dst[0] <= last && first <= dst[1]).map(|it| &*it.1)
    }

    /// The ports that an action forwards by, up or down.
    pub fn ports_of<'a>(&'a self, action: &'a Action) -> impl Iterator<Item = &'a str> {
        let ports = match action {
            Action::Ports(ports) => Some(ports),
            Action::Group(id) => self.groups.get(id),
            _ => None,
        };
        ports.into_iter().flat_map(PortSet::iter)
    }

    /// One port for all that the same filters of this stage name, or `None` if none names it.
    pub fn stand_in(&self, stage: Stage, port: &str) -> Option<&Name> {
        let filters = &self.filters[stage as usize];
        filters.stand_ins.get_or_init(|| filters.find_stand_ins()).get(port)
    }
}

impl Filters {
    fn find_stand_ins(&self) -> HashMap<Name, Name> {
        let lists: BTreeSet<_> = self.list.iter().filter_map(|it| it.1.ports.as_ref()).collect();
        let mut named_by = BTreeMap::<&str, Vec<usize>>::new();
        for (number, list) in lists.iter().enumerate() {
            list.iter().for_each(|port| named_by.entry(port).or_default().push(number));
        }
        let mut firsts = HashMap::default();
        let first_like = |(port, lists): (&str, Vec<usize>)| {
            (Name::new(port), firsts.entry(lists).or_insert_with(|| Name::new(port)).clone())
        };
        named_by.into_iter().map(first_like).collect()
    }
}
