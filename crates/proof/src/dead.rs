//! Marks a switch once for all the routes whose links are all down, in place of each route.
//!
//! Labels take no notice of which ports are up. So all that a check of a route can gain or lose by its ports
//! is a loss at its own switch, provided that the action names only links and the switch makes U-turns. Such
//! an action's routes aren't checked when it dies, nor when it gets a link back. Meanwhile the switch has a
//! mark on a prefix that holds them all, which no longer route hides. A route that takes up the action later
//! widens that mark.

use hopcheck_model::SwitchId;
use hopcheck_tables::{
    ActionId, Cube, Dest, Does, LayerId, Shared, SharedMap, Side, Switch, Tables, User,
};

use crate::marks::{Flaws, Mark, MarkList, Marks, NEWEST_LOSSES, Owner};
use crate::summaries::hull;

#[derive(Clone, Default)]
struct Dead {
    /// One counts only for as long as it [is dead](is_dead), since its number may be used again.
    actions: Vec<ActionId>,
    /// One for each VRF and family. They only grow.
    hulls: Vec<Dest>,
}

#[derive(Clone, Default)]
pub(crate) struct DeadActions(SharedMap<SwitchId, Shared<Dead>>);

/// Whether an action's ports can make no other difference than a loss at its switch.
pub(crate) fn may_die(switch: &Switch, action: ActionId) -> bool {
    let (act, wiring) = (switch.actions.get(action), switch.wiring(Side::After));
    act.does == Does::Forward && wiring.u_turns && act.ports.is_within(&wiring.links)
}

pub(crate) fn is_dead(switch: &Switch, action: ActionId) -> bool {
    may_die(switch, action)
        && switch.actions.get(action).ports.is_within(&switch.wiring(Side::After).dead)
}

impl DeadActions {
    #[inline]
    pub fn has(&self, id: SwitchId, action: ActionId) -> bool {
        !self.0.is_empty() && self.0.get(&id).is_some_and(|it| it.actions.contains(&action))
    }

    /// The layers of a switch's routes that its mark stands for. One may come twice.
    pub fn routes<'a>(&'a self, tables: &'a Tables, id: SwitchId) -> impl Iterator<Item = LayerId> {
        let actions = self.0.get(&id).into_iter().flat_map(|it| &it.actions);
        let dead = actions.filter(move |&&it| is_dead(tables.switch(id), it));
        dead.flat_map(move |&it| tables.unsorted_users(id, it)).filter_map(User::layer)
    }

    /// The marks that a check of each member would have made in place of these. One may come twice.
    pub fn itemised<'a>(&'a self, tables: &'a Tables) -> impl Iterator<Item = (Owner, Cube, Mark)> {
        self.0.keys().flat_map(move |&switch| {
            let placeholders = tables.layers_with(switch, ActionId::PLACEHOLDER);
            let heirs = placeholders.filter(move |&it| self.acts_in(tables, switch, it));
            self.routes(tables, switch).chain(heirs).map(move |layer| {
                let dest = tables.layers[layer].dest;
                let mark = Mark { switch, flaws: Flaws::STUCK, length: Some(dest.prefix.length()) };
                (Owner::Member(layer, switch), dest.into(), mark)
            })
        })
    }

    fn acts_in(&self, tables: &Tables, id: SwitchId, layer: LayerId) -> bool {
        let route = tables.layers.outward(layer).find_map(|it| tables.route(Side::After, it, id));
        route.is_some_and(|it| self.has(id, it))
    }

    /// Whether a switch's mark stands for some of a prefix. `None` if that has so many classes.
    pub fn meets(&self, tables: &Tables, id: SwitchId, dest: Dest, most: usize) -> Option<bool> {
        let (layers, over) = (&tables.layers, tables.layers.over(dest));
        let inner = layers.count_inside(dest, over, most);
        let routes = || layers.inside(dest).filter_map(|it| tables.route(Side::After, it.1, id));
        (inner < most).then(|| {
            self.acts_in(tables, id, over) || inner > 0 && routes().any(|it| self.has(id, it))
        })
    }
}

impl Marks {
    /// Takes up an action that has just died, with the layers of its routes.
    pub fn add_dead(
        &mut self,
        tables: &Tables,
        (id, action): (SwitchId, ActionId),
        layers: &[LayerId],
    ) {
        if !self.dead.has(id, action) {
            self.dead.0.entry(id).or_default().actions.push(action);
        }
        let dests = layers.iter().map(|&it| tables.layers[it].dest);
        let room = NEWEST_LOSSES - self.newest_losses.len();
        self.newest_losses.extend(dests.clone().take(room).map(Cube::from));
        self.widen_dead(id, dests);
    }

    /// Has a switch's mark hold some prefixes. It must have a dead action.
    pub fn widen_dead(&mut self, id: SwitchId, dests: impl Iterator<Item = Dest>) {
        let mut hulls = self.dead.0[&id].hulls.clone();
        for dest in dests {
            match hulls.iter_mut().find(|it| (it.vrf, it.family()) == (dest.vrf, dest.family())) {
                Some(own) => *own = hull(*own, dest),
                None => hulls.push(dest),
            }
        }
        if hulls != self.dead.0[&id].hulls {
            self.dead.0[&id].hulls = hulls;
            self.mark_dead(id);
        }
    }

    /// Forgets the actions of a changed switch that are dead no longer.
    pub fn review_dead(&mut self, tables: &Tables, id: SwitchId) {
        let stays = |&it: &ActionId| is_dead(tables.switch(id), it);
        if self.dead.0.get(&id).is_some_and(|it| !it.actions.iter().all(stays)) {
            // Some losses have gone, even if the mark stays.
            self.set(Owner::Dead(id), &[]);
            self.dead.0[&id].actions.retain(stays);
            if self.dead.0[&id].actions.is_empty() {
                self.dead.0.remove(&id);
            } else {
                self.mark_dead(id);
            }
        }
    }

    /// The new marks hold the old ones, so none is lost.
    fn mark_dead(&mut self, switch: SwitchId) {
        let mark = Mark { switch, flaws: Flaws::STUCK, length: None };
        let marks: MarkList =
            self.dead.0[&switch].hulls.iter().map(|&it| (it.into(), mark)).collect();
        self.loud.replace(Owner::Dead(switch), &marks, false, |_, _| ());
    }
}
