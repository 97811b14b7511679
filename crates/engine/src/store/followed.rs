//! All the routes of the switches at which a route can cast doubt on packets for other destinations.
//!
//! No packet is walked over them. They only say where such a switch's premises are broken, so they
//! are kept apart from the shard's own routes, which they repeat.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_model::{Action, Family, Prefix, SwitchId, VrfId};

use super::Dest;

/// Half the size of a [`Dest`], since every shard has a copy.
type Packed = (VrfId, Family, [u8; 16], u8);

fn packed(Dest { vrf, prefix }: Dest) -> Packed {
    (vrf, prefix.family(), prefix.bits().to_be_bytes(), prefix.length())
}

#[derive(Default)]
pub(crate) struct Followed {
    routes: BTreeMap<SwitchId, BTreeMap<Packed, Arc<Action>>>,
    actions: HashSet<Arc<Action>>,
}

impl Followed {
    pub fn has(&self, switch: SwitchId) -> bool {
        self.routes.contains_key(&switch)
    }

    /// It has no routes, until they are put.
    pub fn begin(&mut self, switch: SwitchId) {
        self.routes.insert(switch, BTreeMap::new());
        self.actions.retain(|it| Arc::strong_count(it) > 1);
    }

    /// Says whether the switch is followed, and this made a difference.
    pub fn put(&mut self, switch: SwitchId, dest: Dest, action: Option<&Action>) -> bool {
        let Some(routes) = self.routes.get_mut(&switch) else { return false };
        if routes.get(&packed(dest)).map(Arc::as_ref) == action {
            return false;
        }
        let old = match action {
            Some(action) => {
                let shared = self.actions.get(action).cloned();
                let shared = shared.unwrap_or_else(|| Arc::new(action.clone()));
                self.actions.insert(shared.clone());
                routes.insert(packed(dest), shared)
            }
            None => routes.remove(&packed(dest)),
        };
        if let Some(unused) = old.filter(|it| Arc::strong_count(it) == 2) {
            self.actions.remove(&unused);
        }
        true
    }

    pub fn get(&self, switch: SwitchId, dest: Dest) -> Option<&Action> {
        self.routes.get(&switch)?.get(&packed(dest)).map(Arc::as_ref)
    }

    pub fn of(&self, switch: SwitchId) -> impl Iterator<Item = (Dest, &Action)> {
        self.routes.get(&switch).into_iter().flatten().map(|(&(vrf, family, bits, length), it)| {
            (Dest { vrf, prefix: Prefix::new(family, u128::from_be_bytes(bits), length) }, &**it)
        })
    }
}
