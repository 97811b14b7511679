//! Routes' actions, kept once for each switch that uses them and freed with their last route.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hopcheck_model::{Action, SwitchId};

use super::slab::Slab;

/// An action of one switch. Ids are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ActionId(u32);

impl ActionId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

struct Held {
    action: Action,
    routes: u32,
}

impl Default for Held {
    fn default() -> Self {
        Self { action: Action::Permit, routes: 0 }
    }
}

#[derive(Default)]
pub(crate) struct Actions {
    held: Slab<Held>,
    /// By switch.
    ids: Vec<HashTable<ActionId>>,
    hasher: RandomState,
}

impl Actions {
    pub fn get(&self, id: ActionId) -> &Action {
        &self.held[id.0].action
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn make_room(&mut self) {
        self.held.make_room();
    }

    pub fn of_switch(&self, switch: SwitchId) -> impl Iterator<Item = ActionId> {
        self.ids.get(switch.index()).into_iter().flatten().copied()
    }

    pub fn used_by(&self, switch: SwitchId) -> impl Iterator<Item = &Action> {
        self.of_switch(switch).map(|id| self.get(id))
    }

    /// The action's id and how many routes have it, on either side of the open step.
    pub fn find(&self, switch: SwitchId, action: &Action) -> Option<(ActionId, usize)> {
        let ids = self.ids.get(switch.index())?;
        let id = *ids.find(self.hasher.hash_one(action), |&id| self.get(id) == action)?;
        Some((id, self.held[id.0].routes as usize))
    }

    /// Counts one more route with this action.
    pub fn acquire(&mut self, switch: SwitchId, action: &Action) -> ActionId {
        if switch.index() >= self.ids.len() {
            self.ids.resize_with(switch.index() + 1, HashTable::new);
        }
        let id = self.find(switch, action).map(|(id, _)| id).unwrap_or_else(|| {
            let id = ActionId(self.held.insert(Held { action: action.clone(), routes: 0 }));
            let hash_of = |id: &ActionId| self.hasher.hash_one(&self.held[id.0].action);
            self.ids[switch.index()].insert_unique(hash_of(&id), id, hash_of);
            id
        });
        self.held[id.0].routes += 1;
        id
    }

    /// Counts one route fewer, and says whether that freed the id.
    pub fn release(&mut self, switch: SwitchId, id: ActionId) -> bool {
        self.held[id.0].routes -= 1;
        if self.held[id.0].routes > 0 {
            return false;
        }
        let action = self.held.remove(id.0).action;
        let hash = self.hasher.hash_one(&action);
        let entry = self.ids[switch.index()].find_entry(hash, |&own| own == id);
        entry.expect("the switch holds the action").remove();
        true
    }
}
