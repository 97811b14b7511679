//! The classes among the tables' layers.
//!
//! A layer is a class if it is a /0, or has a route on either side of the open step. Its addresses are
//! those of its prefix, less those of the classes inside it.

use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, User};

use super::{Dest, LayerId, Plane, Side};

/// With more layers than this inside a prefix, it is quicker to go by one switch's routes.
const MOST_PROBED_LAYERS: usize = 128;

/// An action, with the switch that its id belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Rule {
    pub switch: SwitchId,
    pub action: ActionId,
}

impl Plane {
    pub fn dest_of(&self, id: LayerId) -> Dest {
        self.tables.layers[id].dest
    }

    /// A prefix's routes after the open step, in switch order.
    pub fn rules(&self, id: LayerId) -> impl Iterator<Item = Rule> {
        let members = self.tables.layers[id].members();
        members.filter_map(|it| Some(Rule { switch: it.switch(), action: it.route()? }))
    }

    pub fn is_widely_routed(&self, id: LayerId) -> bool {
        let few = self.settings.fewest_together.pow(2);
        self.tables.layers[id].len() > few && self.rules(id).nth(few).is_some()
    }

    fn is_class(&self, id: LayerId) -> bool {
        self.dest_of(id).is_root()
            || self.rules(id).next().is_some()
            || !self.tables.delta.routes_of(id).is_empty()
    }

    /// The class of the longest prefix that holds the whole of this one.
    pub fn class_over(&self, dest: Dest) -> LayerId {
        let layers = &self.tables.layers;
        layers.outward(layers.over(dest)).find(|&id| self.is_class(id)).expect("a /0 is a class")
    }

    /// The classes strictly inside a prefix, in address order and each before those inside it.
    pub fn classes_inside(&self, dest: Dest) -> impl Iterator<Item = LayerId> {
        let inside = (!dest.is_host()).then(|| self.tables.layers.inside(dest));
        inside.into_iter().flatten().map(|it| it.1).filter(|&id| self.is_class(id))
    }

    pub fn has_inner(&self, id: LayerId) -> bool {
        self.tables.layers[id].inner > 0 && self.classes_inside(self.dest_of(id)).next().is_some()
    }

    /// Whether more than this many layers lie strictly inside a prefix, be they classes or not.
    pub fn has_more_inside(&self, dest: Dest, count: usize) -> bool {
        let layers = &self.tables.layers;
        !dest.is_host() && {
            let over = layers.over(dest);
            layers[over].inner as usize > count
                && layers.count_inside(dest, over, count + 1) > count
        }
    }

    /// The first address at or after `from` that belongs to the class itself.
    pub fn own_address(&self, id: LayerId, from: u128) -> Option<u128> {
        let layers = &self.tables.layers;
        match layers[id].inner {
            0 => Some(from),
            _ => layers.own_address_among(self.dest_of(id), from, |it| self.is_class(it)),
        }
    }

    /// One route for each action that the switch has, after the open step, among the chosen prefixes
    /// strictly inside this one.
    pub fn unlike_routes(
        &self,
        switch: SwitchId,
        dest: Dest,
        is_chosen: impl Fn(LayerId) -> bool,
    ) -> Vec<(Rule, LayerId)> {
        let (tables, rule) = (&self.tables, |action| Rule { switch, action });
        if !self.has_more_inside(dest, MOST_PROBED_LAYERS) {
            let inside = self.classes_inside(dest);
            let own =
                inside.filter_map(|id| Some((rule(tables.route(Side::After, id, switch)?), id)));
            let mut routes = Vec::from_iter(own.filter(|it| is_chosen(it.1)));
            routes.sort_by_key(|it| it.0);
            routes.dedup_by_key(|it| it.0);
            return routes;
        }
        let is_inside = |id| self.dest_of(id) != dest && dest.contains(self.dest_of(id));
        let first_with = |(action, _)| {
            tables.unsorted_users(switch, action).find_map(|user| match user {
                User::Route(id) if is_inside(id) && is_chosen(id) => Some((rule(action), id)),
                _ => None,
            })
        };
        tables.switch(switch).actions.iter().filter_map(first_with).collect()
    }
}
