//! Whether an action takes other steps after the open step than it did.

use hopcheck_model::{Action, SwitchId};

use super::step::is_on_both_sides;
use super::{Sketcher, flag};
use crate::store::{ActionId, Plane, Sided, View};
use crate::walk::{Fans, Twins};

impl Sketcher {
    /// Whether only ports of the switch changed, and none of its actions does anything new.
    pub(super) fn is_replugged_in_vain(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        switch: SwitchId,
    ) -> bool {
        let (delta, views) = (&plane.delta, Sided::from_fn(|side| plane.view(side)));
        let config = views.after.config(switch);
        if !delta.refiltered.is_empty() || !delta.regrouped.is_empty() || !config.u_turns {
            return false;
        }
        let twins = Twins::new(views, switch);
        let steering = config
            .acls()
            .filter(|acl| !acl.only_denies)
            .flat_map(|acl| &acl.filters)
            .map(|filter| &filter.action);
        plane.actions.of_switch(switch).map(|id| plane.actions.get(id)).chain(steering).all(
            |action| {
                let action = action.forwarding();
                let ports = views.after.ports_of(switch, action);
                !ports.is_some_and(|ports| twins.may_lead_elsewhere(ports) || twins.may_gain(ports))
                    || {
                        let leads = Sided::from_fn(|side| {
                            fans.of_action(views[side], switch, action, None)
                        });
                        leads.before == leads.after
                            && !self.ports_differ(views, switch, Sided::from_fn(|_| action))
                    }
            },
        )
    }

    /// Whether a switch's route lookup may take other steps than it did.
    pub fn route_differs(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        switch: SwitchId,
        routes: Sided<Option<ActionId>>,
    ) -> bool {
        let same = routes.before.filter(|_| routes.before == routes.after);
        if routes.before == routes.after
            && (same.is_none() || self.flags[switch.index()] & flag::FORWARDS_OTHERWISE == 0)
        {
            return false;
        }
        if let Some(&known) = same.and_then(|action| self.step.differing.get(&action)) {
            return known;
        }
        let views = Sided::from_fn(|side| plane.view(side));
        let differs = match routes {
            Sided { before: Some(before), after: Some(after) }
                if is_on_both_sides(views, switch) =>
            {
                fans.of_route(views.before, switch, routes.before)
                    != fans.of_route(views.after, switch, routes.after)
                    || self.ports_differ(
                        views,
                        switch,
                        Sided {
                            before: plane.actions.get(before),
                            after: plane.actions.get(after),
                        },
                    )
            }
            _ => true,
        };
        self.step.differing.extend(same.map(|action| (action, differs)));
        differs
    }

    /// For two actions with one fan. A parallel link that goes changes nothing, but one that comes
    /// may be a new step of a cycle.
    pub(super) fn ports_differ(
        &mut self,
        views: Sided<View>,
        switch: SwitchId,
        actions: Sided<&Action>,
    ) -> bool {
        let ports = Sided::from_fn(|side| {
            views[side].live_ports(switch, actions[side], None).collect::<Vec<_>>()
        });
        let refiltered = |&(port, _): &(&str, _)| {
            let acls = Sided::from_fn(|side| {
                views[side]
                    .config(switch)
                    .departures
                    .way_of(Some(port))
                    .acl
                    .as_ref()
                    .map(|acl| acl.serial)
            });
            acls.before != acls.after
        };
        let mut old = ports.before.iter();
        !ports.after.iter().all(|port| old.any(|known| known == port))
            || self.step.doors_changed && ports.before.len() != ports.after.len()
            || self.flags[switch.index()] & flag::DEPARTURES != 0
                && ports.after.iter().any(refiltered)
    }
}
