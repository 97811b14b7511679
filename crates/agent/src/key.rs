//! What an operation sets or deletes, in a form that can be kept and sorted.

use hopcheck_model::{Name, Op, Prefix, Tables, VrfId, Written};

/// The variants from `Filter` on make up a switch's filters, in the wide sense: the lowering works
/// them out together from the router's rules.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Group(Name),
    Route(VrfId, Prefix),
    Port(Name),
    Local(Name),
    Owned(Name),
    Interfaces,
    Filter(Name),
    Unmodelled(Name),
    Premise(Name),
}

impl Key {
    pub const FIRST_OF_FILTERS: Key = Key::Filter(Name::new_static(""));

    /// `None` for `clear`.
    pub fn of(op: &Op) -> Option<Key> {
        Some(match op.written()? {
            Written::Group(id) => Key::Group(id.clone()),
            Written::Route(vrf, dst) => Key::Route(vrf, dst),
            Written::Port(port) => Key::Port(port.clone()),
            Written::Local(id) => Key::Local(id.clone()),
            Written::Owned(id) => Key::Owned(id.clone()),
            Written::Interfaces => Key::Interfaces,
            Written::Filter(id) => Key::Filter(id.clone()),
            Written::Unmodelled(id) => Key::Unmodelled(id.clone()),
            Written::Premise(id) => Key::Premise(id.clone()),
        })
    }

    /// One key for all of the filters, and any other as it is.
    pub fn widened(self) -> Key {
        self.min(Key::FIRST_OF_FILTERS)
    }

    /// The operation that gives it the value that it has in these tables.
    pub fn value_in(&self, tables: &Tables) -> Op {
        match self.clone() {
            Key::Group(id) => match tables.groups.get(&id).cloned() {
                Some(ports) => Op::SetGroup { id, ports },
                None => Op::DeleteGroup { id },
            },
            Key::Route(vrf, dst) => match tables.routes.get(&(vrf, dst)).cloned() {
                Some(action) => Op::SetRoute { vrf, dst, action },
                None => Op::DeleteRoute { vrf, dst },
            },
            Key::Port(port) => Op::SetPort { up: !tables.down.contains(&port), port },
            Key::Local(id) => {
                tables.local.get(&id).cloned().map_or(Op::DeleteLocal { id }, Op::SetLocal)
            }
            Key::Owned(id) => {
                tables.owned.get(&id).cloned().map_or(Op::DeleteOwned { id }, Op::SetOwned)
            }
            Key::Interfaces => Op::SetInterfaces(tables.interfaces.clone()),
            Key::Filter(id) => {
                tables.filters.get(&id).cloned().map_or(Op::DeleteFilter { id }, Op::SetFilter)
            }
            Key::Unmodelled(id) => (tables.unmodelled.get(&id).cloned())
                .map_or(Op::DeleteUnmodelled { id }, Op::SetUnmodelled),
            Key::Premise(id) => tables.premises.restoring(&id),
        }
    }
}
