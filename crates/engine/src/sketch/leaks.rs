//! Where a header inside the fence can be delivered all the same.
//!
//! Denying more of what nothing delivers makes no finding new. So a deny inside the fence, rolled
//! out over a whole network, needs judging only for the few destinations that leak.

use hopcheck_model::{Action, Match, SwitchId};

use super::{Sketcher, flag};
use crate::store::{Plane, Side};
use crate::walk::Fans;

/// With more leaking switches, or routes, than this the fence proves nothing cheaply.
const MOST_SWITCHES: usize = 32;
const MOST_ROUTES: usize = 1024;

/// A route that only decapsulates doesn't count among the plane's rewrites, and delivers.
fn delivers_here(action: &Action) -> bool {
    matches!(action, Action::Deliver | Action::Rewrite(_))
}

impl Sketcher {
    /// If the open step only adds denies inside the fence: matches that hold all that leaks.
    pub fn leaks(&mut self, plane: &Plane, fans: &mut Fans) -> Option<Vec<Match>> {
        let (delta, view) = (&plane.delta, plane.view(Side::Before));
        let is_fenced = |matching| self.labels.fence().iter().any(|fenced| fenced.covers(matching));
        let only_fences = !delta.does_more_than_deny
            && delta.routes.is_empty()
            && delta.replugged.is_empty()
            && !delta.edited;
        if !only_fences
            || self.step.is_empty()
            || !plane.rewrites.is_empty()
            || !delta.matches.iter().all(is_fenced)
        {
            return None;
        }
        let mut switches = self
            .leaky
            .take()
            .unwrap_or_else(|| view.network.switches().map(|(switch, _)| switch).collect());
        let mut open_edges = Vec::new();
        switches.retain(|&switch| {
            let departures = &view.config(switch).departures;
            let mut doors = view
                .network
                .switch(switch)
                .edge_ports()
                .map(|port| departures.way_of(Some(port)).acl.as_deref());
            let has_open_edge =
                doors.any(|acl| !acl.is_some_and(|acl| self.labels.denies_the_fence(acl)));
            open_edges.extend(has_open_edge.then_some(switch));
            has_open_edge || plane.actions.used_by(switch).any(delivers_here)
        });
        let switches = self.leaky.insert(switches);
        if switches.len() > MOST_SWITCHES {
            return None;
        }
        let mut leaks: Vec<Match> = self.wanted.delivering_filters().copied().collect();
        for &switch in
            switches.iter().filter(|&&switch| plane.actions.of_switch(switch).next().is_some())
        {
            leaks.extend(plane.routes.of_switch(switch).filter_map(|(dest, action)| {
                let fan = fans.of_route(view, switch, Some(action));
                let leaks =
                    fans.delivers(fan) && (fan.end().is_some() || open_edges.contains(&switch));
                leaks.then(|| Match::route(dest.vrf, dest.prefix))
            }));
        }
        (leaks.len() <= MOST_ROUTES).then_some(leaks)
    }

    /// Adds the switches that the open step may have made leak.
    pub(super) fn note_leaks(&mut self, plane: &Plane) {
        let Some(leaky) = &mut self.leaky else { return };
        let delivers = |action| delivers_here(plane.actions.get(action));
        let delivering = plane
            .delta
            .routes
            .iter()
            .filter(|edit| edit.after.is_some_and(delivers))
            .map(|edit| edit.switch);
        let refiltered = plane.delta.refiltered.iter().copied();
        let opened = refiltered
            .filter(|switch: &SwitchId| self.flags[switch.index()] & flag::DEPARTURES != 0);
        for switch in delivering.chain(opened) {
            if !leaky.contains(&switch) {
                leaky.push(switch);
            }
        }
        if leaky.len() > 16 * MOST_SWITCHES {
            self.leaky = None;
        }
    }
}
