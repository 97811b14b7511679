//! One switch's tables, stored plainly. The engine has its own compact form.

use crate::Premises;
use crate::{
    Action, Filter, Interface, Local, Name, Op, Owned, PortSet, Prefix, Unmodelled, VrfId,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tables {
    pub routes: BTreeMap<(VrfId, Prefix), Action>,
    pub groups: BTreeMap<Name, PortSet>,
    pub filters: BTreeMap<Name, Arc<Filter>>,
    pub unmodelled: BTreeMap<Name, Arc<Unmodelled>>,
    pub down: BTreeSet<Name>,
    pub local: BTreeMap<Name, Arc<Local>>,
    pub owned: BTreeMap<Name, Arc<Owned>>,
    pub interfaces: Arc<[Interface]>,
    pub premises: Premises,
}

impl Tables {
    pub fn apply(&mut self, op: &Op) {
        if let Some(implied) = op.implied() {
            self.apply(&implied);
        }
        match op.clone() {
            Op::SetRoute { vrf, dst, action } => drop(self.routes.insert((vrf, dst), action)),
            Op::DeleteRoute { vrf, dst } => drop(self.routes.remove(&(vrf, dst))),
            Op::SetGroup { id, ports } => drop(self.groups.insert(id, ports)),
            Op::DeleteGroup { id } => drop(self.groups.remove(&id)),
            Op::SetFilter(filter) => drop(self.filters.insert(filter.id.clone(), filter)),
            Op::DeleteFilter { id } => drop(self.filters.remove(&id)),
            Op::SetUnmodelled(rule) => drop(self.unmodelled.insert(rule.id.clone(), rule)),
            Op::DeleteUnmodelled { id } => drop(self.unmodelled.remove(&id)),
            Op::SetPort { port, up: true } => _ = self.down.remove(&port),
            Op::SetPort { port, up: false } => _ = self.down.insert(port),
            Op::SetLocal(local) => drop(self.local.insert(local.id.clone(), local)),
            Op::DeleteLocal { id } => drop(self.local.remove(&id)),
            Op::SetOwned(owned) => drop(self.owned.insert(owned.id.clone(), owned)),
            Op::DeleteOwned { id } => drop(self.owned.remove(&id)),
            Op::SetInterfaces(all) => self.interfaces = all,
            Op::SetPremise(it) => _ = self.premises.put(&it.id, Some(&it)),
            Op::DeletePremise { id } => _ = self.premises.put(&id, None),
            Op::Clear => {
                let Tables { down, local, owned, interfaces, .. } = std::mem::take(self);
                *self = Tables { down, local, owned, interfaces, ..Tables::default() }
            }
        }
    }

    /// The operations that build these tables on an empty switch.
    pub fn to_ops(&self) -> Vec<Op> {
        Tables::default().ops_to_reach(self)
    }

    /// One operation for each key in which `target` differs.
    pub fn ops_to_reach(&self, target: &Tables) -> Vec<Op> {
        let mut ops = Vec::new();
        ops.extend(differences(&self.groups, &target.groups).map(|(id, ports)| match ports {
            Some(ports) => Op::SetGroup { id, ports },
            None => Op::DeleteGroup { id },
        }));
        ops.extend(differences(&self.routes, &target.routes).map(
            |((vrf, dst), action)| match action {
                Some(action) => Op::SetRoute { vrf, dst, action },
                None => Op::DeleteRoute { vrf, dst },
            },
        ));
        ops.extend(
            differences(&self.filters, &target.filters)
                .map(|(id, filter)| filter.map_or(Op::DeleteFilter { id }, Op::SetFilter)),
        );
        ops.extend(
            differences(&self.unmodelled, &target.unmodelled)
                .map(|(id, rule)| rule.map_or(Op::DeleteUnmodelled { id }, Op::SetUnmodelled)),
        );
        ops.extend(
            self.down
                .symmetric_difference(&target.down)
                .map(|port| Op::SetPort { port: port.clone(), up: self.down.contains(port) }),
        );
        ops.extend(
            differences(&self.local, &target.local)
                .map(|(id, local)| local.map_or(Op::DeleteLocal { id }, Op::SetLocal)),
        );
        ops.extend(
            differences(&self.owned, &target.owned)
                .map(|(id, owned)| owned.map_or(Op::DeleteOwned { id }, Op::SetOwned)),
        );
        ops.extend(
            differences(self.premises.by_id(), target.premises.by_id())
                .map(|(id, premise)| premise.map_or(Op::DeletePremise { id }, Op::SetPremise)),
        );
        // Setting a port down deletes this premise, so it is set even if both have it.
        for port in self.down.symmetric_difference(&target.down) {
            let unshut = target.premises.unshut(port);
            ops.extend(unshut.filter(|it| self.premises.unshut(port).as_ref() == Some(it)));
        }
        if self.interfaces != target.interfaces {
            ops.push(Op::SetInterfaces(target.interfaces.clone()));
        }
        ops
    }
}

impl<'a> FromIterator<&'a Op> for Tables {
    fn from_iter<I: IntoIterator<Item = &'a Op>>(ops: I) -> Tables {
        let mut tables = Tables::default();
        ops.into_iter().for_each(|op| tables.apply(op));
        tables
    }
}

/// The keys whose values differ, each with its value in `to`.
fn differences<K: Ord + Clone, V: PartialEq + Clone>(
    from: &BTreeMap<K, V>,
    to: &BTreeMap<K, V>,
) -> impl Iterator<Item = (K, Option<V>)> {
    let set = to.iter().filter(|(key, value)| from.get(key) != Some(value));
    let deleted = from.keys().filter(|key| !to.contains_key(key));
    set.map(|(key, value)| (key.clone(), Some(value.clone())))
        .chain(deleted.map(|key| (key.clone(), None)))
}
