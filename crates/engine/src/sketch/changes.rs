//! Where the open step changes one class.

use hopcheck_model::SwitchId;
use smallvec::SmallVec;

use super::step::{DoorPair, door_pairs, is_on_both_sides};
use super::{Detail, Sketcher, flag};
use crate::store::{Door, Sided};
use crate::walk::{Class, Fans};

#[derive(Clone, Copy)]
pub(super) enum Place {
    Routes,
    Door(DoorPair),
}

impl Place {
    pub fn of_entry(doors: Sided<Option<Door>>) -> Self {
        let indexes = Sided::from_fn(|side| doors[side].map(|door| door.index));
        Place::Door(DoorPair { indexes, linked: false })
    }
}

/// Where a step changes a class, or any class inside it that has no route of its own there.
#[derive(Default)]
pub(crate) struct Changes {
    pub(super) places: SmallVec<[(SwitchId, Place); 2]>,
    /// The switches whose route for the class is another, or leads elsewhere.
    pub rerouted: SmallVec<[SwitchId; 2]>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }
}

impl Sketcher {
    pub fn changes(&mut self, fans: &mut Fans, class: &Class) -> Changes {
        let plane = class.plane;
        let routes = |switch| Sided::from_fn(|side| class.action(side, switch));
        let edited = class.levels.iter().flat_map(|level| level.edits).map(|edit| edit.switch);
        let mut changes = Changes::default();
        changes
            .rerouted
            .extend(edited.filter(|&switch| routes(switch).before != routes(switch).after));
        changes.rerouted.sort_unstable();
        changes.rerouted.dedup();
        let mut switches: SmallVec<[SwitchId; 4]> =
            self.step.switches.iter().map(|&(switch, _)| switch).collect();
        let is_disturbed = |switch: &SwitchId| {
            self.step.switches.binary_search_by_key(switch, |&(known, _)| known).is_ok()
        };
        switches.extend(changes.rerouted.iter().copied().filter(|switch| !is_disturbed(switch)));

        plane.budget.charge(switches.len());
        let views = Sided::from_fn(|side| plane.view(side));
        for (place, switch) in switches
            .into_iter()
            .enumerate()
            .filter(|&(_, switch)| plane.network().has_switch(switch))
        {
            let on_both_sides = is_on_both_sides(views, switch);
            if on_both_sides && self.route_differs(plane, fans, switch, routes(switch)) {
                changes.places.push((switch, Place::Routes));
                if !changes.rerouted.contains(&switch) {
                    changes.rerouted.push(switch);
                }
            }
            let mut doors: SmallVec<[DoorPair; 2]> = self
                .step
                .switches
                .get(place)
                .map(|(_, doors)| doors[..].into())
                .unwrap_or_default();
            doors.retain(|pair| self.labels_differ(class, switch, *pair));
            let config = views.after.config(switch);
            let replugged = self.flags[switch.index()] & flag::FORWARDS_OTHERWISE != 0;
            if on_both_sides
                && !plane.network().switch(switch).u_turns
                && (replugged || routes(switch).before != routes(switch).after)
                || on_both_sides
                    && replugged
                    && config.filters_forward
                    && self.filters_lead_elsewhere(fans, class, switch)
            {
                doors = door_pairs(views, switch).into();
                // No sketch looks behind a door whose ports the switch lacks, but an edit may add one.
                let is_sketched = |index| doors.iter().any(|it| it.indexes.after == Some(index));
                self.stirred += u64::from(!(0..config.arrivals.ways.len() as u32).all(is_sketched));
            }
            changes.places.extend(doors.into_iter().map(|pair| (switch, Place::Door(pair))));
        }
        changes
    }

    fn labels_differ(&mut self, class: &Class, switch: SwitchId, pair: DoorPair) -> bool {
        self.next_epoch(&class.plane.settings);
        let labels = Sided::from_fn(|side| {
            let way = class.plane.view(side).doorway(Door { switch, index: pair.indexes[side]? });
            let label = way
                .acl
                .as_ref()
                .map(|acl| self.labels.label(&mut self.outcomes.bdd, acl, class, Detail::Rough));
            Some((label.unwrap_or_default(), &way.barred))
        });
        labels.before != labels.after || self.outcomes.bdd.exhausted()
    }

    /// Whether a filter of the switch sends some of the class out of other ports than it did.
    fn filters_lead_elsewhere(&mut self, fans: &mut Fans, class: &Class, switch: SwitchId) -> bool {
        self.next_epoch(&class.plane.settings);
        let views = Sided::from_fn(|side| class.plane.view(side));
        let acls =
            views.after.config(switch).arrivals.ways.iter().filter_map(|way| way.acl.as_ref());
        acls.filter(|acl| !acl.only_denies).any(|acl| {
            self.labels.label(&mut self.outcomes.bdd, acl, class, Detail::Rough).others.iter().any(
                |(filter, _)| {
                    let leads = Sided::from_fn(|side| {
                        fans.of_action(views[side], switch, &filter.action, None)
                    });
                    leads.before != leads.after
                        || self.ports_differ(views, switch, Sided::from_fn(|_| &filter.action))
                },
            )
        }) || self.outcomes.bdd.exhausted()
    }
}
