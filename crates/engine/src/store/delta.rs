//! What the open step did, in the form that walks use.

use std::sync::OnceLock;

use hopcheck_model::{Filter, SwitchId};
use hopcheck_tables::{GroupEdit, Tables, User};

use super::unmodelled::UnmodelledRules;
use super::{Dest, Plane, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RouteEdit {
    pub dest: Dest,
    pub switch: SwitchId,
}

/// A filter that the open step put in or took out. Replacing one does both.
#[derive(Debug)]
pub(crate) struct FilterEdit {
    pub switch: SwitchId,
    pub filter: Filter,
    pub came: bool,
}

/// Every list of switches is sorted and distinct.
#[derive(Debug)]
pub(crate) struct Delta {
    /// Sorted.
    pub routes: Vec<RouteEdit>,
    /// Sorted by switch.
    pub filters: Vec<FilterEdit>,
    /// The switches whose filters, unmodelled rules or links changed.
    pub refiltered: Vec<SwitchId>,
    /// The switches whose groups, live ports or links changed, at either end.
    pub replugged: Vec<SwitchId>,
    /// The switches whose actions may lead to other ingresses: both of those, and the peers of the first.
    pub rewired: Vec<SwitchId>,
    /// Whether ports or groups changed for more than the routes and filters that were written.
    pub everywhere: bool,
    /// Whether it may alter what happens to a packet after a rewrite, once that has been asked.
    pub entangled: OnceLock<bool>,
}

impl Delta {
    pub(super) fn of(plane: &Plane) -> Self {
        let (tables, own) = (&plane.tables, &plane.tables.delta);
        let routes = own.routes.iter();
        let routes =
            routes.map(|it| RouteEdit { dest: plane.dest_of(it.layer), switch: it.switch });
        let filters = own.filters.iter().map(|it| FilterEdit {
            switch: it.switch,
            filter: tables.switch(it.switch).filter(it.slot),
            came: it.came,
        });
        let refiltered = sorted(refiltered(tables, &plane.unmodelled));
        let replugged = sorted(own.groups.iter().map(|it| it.switch).chain(own.rewired.clone()));
        let peers = refiltered.iter().flat_map(|&it| plane.view(Side::After).far_ends(it));
        let reaches_further = |&GroupEdit { switch, action, .. }: &GroupEdit| {
            let is_written =
                |user| matches!(user, User::Route(it) if own.route(it, switch).is_some());
            !tables.unsorted_users(switch, action).all(is_written)
        };
        Self {
            routes: sorted(routes),
            filters: filters.collect(),
            rewired: sorted(peers.chain(refiltered.iter().chain(&replugged).copied())),
            refiltered,
            replugged,
            everywhere: own.edited
                || !own.rewired.is_empty()
                || own.groups.iter().any(reaches_further),
            entangled: OnceLock::new(),
        }
    }

    #[inline]
    pub fn is_refiltered(&self, switch: SwitchId) -> bool {
        self.refiltered.binary_search(&switch).is_ok()
    }

    #[inline]
    pub fn is_replugged(&self, switch: SwitchId) -> bool {
        self.replugged.binary_search(&switch).is_ok()
    }

    #[inline]
    pub fn is_rewired(&self, switch: SwitchId) -> bool {
        self.rewired.binary_search(&switch).is_ok()
    }

    /// The edits of a prefix and of those inside it.
    pub fn routes_within(&self, dest: Dest) -> &[RouteEdit] {
        let edits = &self.routes[self.routes.partition_point(|edit| edit.dest < dest)..];
        &edits[..edits.partition_point(|edit| dest.contains(edit.dest))]
    }

    pub fn routes_of(&self, dest: Dest) -> &[RouteEdit] {
        let edits = self.routes_within(dest);
        &edits[..edits.partition_point(|edit| edit.dest == dest)]
    }

    pub fn filters_of(&self, switch: SwitchId) -> &[FilterEdit] {
        let edits = &self.filters[self.filters.partition_point(|edit| edit.switch < switch)..];
        &edits[..edits.partition_point(|edit| edit.switch == switch)]
    }
}

/// The switches whose ingresses may differ between the sides. One may come twice.
pub(super) fn refiltered<'a>(
    tables: &'a Tables,
    unmodelled: &'a UnmodelledRules,
) -> impl Iterator<Item = SwitchId> {
    let delta = &tables.delta;
    let relinked = delta.rewired.iter().copied().filter(|_| delta.edited);
    delta.filters.iter().map(|it| it.switch).chain(relinked).chain(unmodelled.changed())
}

fn sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}
