//! All the routes of the switches at which a route can cast doubt on packets for other destinations.
//!
//! No packet is walked over them. They only say where such a switch's premises are broken, so they
//! are kept apart from the shard's own routes, which they repeat.

use std::sync::Arc;

use hopcheck_model::{Action, Family, Prefix, SwitchId, VrfId};
use hopcheck_tables::SharedMap;
use imbl::OrdMap;

use super::Dest;

/// Half the size of a [`Dest`], since every shard has a copy.
type Packed = (VrfId, Family, [u8; 16], u8);

fn packed(Dest { vrf, prefix }: Dest) -> Packed {
    (vrf, prefix.family(), prefix.bits().to_be_bytes(), prefix.length())
}

#[derive(Clone, Default)]
pub(crate) struct Followed {
    routes: OrdMap<SwitchId, OrdMap<Packed, Arc<Action>>>,
    /// With how many routes have each.
    actions: SharedMap<Arc<Action>, usize>,
}

impl Followed {
    pub fn has(&self, switch: SwitchId) -> bool {
        self.routes.contains_key(&switch)
    }

    /// It has no routes, until they are put.
    pub fn begin(&mut self, switch: SwitchId) {
        let old = self.routes.insert(switch, OrdMap::new());
        old.iter().flat_map(OrdMap::values).for_each(|it| self.release(it));
    }

    /// Says whether the switch is followed, and this made a difference.
    pub fn put(&mut self, switch: SwitchId, dest: Dest, action: Option<&Action>) -> bool {
        let Some(routes) = self.routes.get_mut(&switch) else { return false };
        if routes.get(&packed(dest)).map(Arc::as_ref) == action {
            return false;
        }
        let old = match action {
            Some(action) => {
                let shared = self.actions.get_key_value(action).map(|it| it.0.clone());
                let shared = shared.unwrap_or_else(|| Arc::new(action.clone()));
                *self.actions.entry(shared.clone()).or_default() += 1;
                routes.insert(packed(dest), shared)
            }
            None => routes.remove(&packed(dest)),
        };
        old.inspect(|it| self.release(it));
        true
    }

    fn release(&mut self, action: &Action) {
        let routes = self.actions.get_mut(action).expect("each route's action is counted");
        *routes -= 1;
        if *routes == 0 {
            self.actions.remove(action);
        }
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
