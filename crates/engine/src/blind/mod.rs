//! Whether a step that passes on the recorded tables is safe whatever tables the blind switches have.
//!
//! Nothing here trusts a blind switch's last tables or port states. For each class:
//!
//! 1. The step depends on a blind switch that lies downstream of a changed state, on either side.
//!    Otherwise the paths from the changed states are known, and so are their [`ends`].
//! 2. If those gain no end and lose no delivery, no state upstream has a new finding, however it comes there.
//! 3. The headers that are left are safe only from entries whose paths are all known. So they mustn't come
//!    to the change from a blind switch, or from an entry that also leads them to one. A new loss counts from
//!    any entry, and a new loop from anywhere: a blind switch may have begun to deliver the header, which
//!    makes it wanted, or have mended the finding that made this one no news.
//!
//! Intents get the same argument, in `intents::blind`. An `expect` speaks of a packet as it comes to the
//! change. A lost delivery is a black hole. Where the header may go round, it is a loop too: an entry may
//! be left with only that.
//!
//! | module | job |
//! |---|---|
//! | `ends` | the headers that can end otherwise from a changed state |
//! | `links` | where packets may go to a blind switch |
//! | `upstream` | where they may come to the change from |
//! | `alarms` | the opposite question: whether an alarm rests on a blind switch |

mod alarms;
mod ends;
mod links;
mod upstream;

use hopcheck_model::{Edit, Op, Port, Step, SwitchId};
use serde::{Deserialize, Serialize};

pub(crate) use alarms::under_alarm;
pub(crate) use ends::Altered;
pub(crate) use upstream::{Arrivals, Upstream};

use crate::area::changed_switches;
use crate::intents::broken_for_blind;
use crate::judge::Expectations;
use crate::overlay::{is_entangled, preimage_areas};
use crate::sets::Set;
use crate::store::{Plane, Side, Sided};
use crate::suspects;
use crate::walk::{Analysis, Class, Graph, Vertex, Walker, changed_pairs, entry_ingresses};
use links::{first_met, linked_ports};

/// A step that touches more classes than this, and whose altered paths have more states too, is taken
/// to meet any switch. In a large network it nearly always does, and to make sure can take minutes.
const MOST_CLASSES: usize = 512;
const MOST_VISITS: usize = 50_000;

/// The switches whose tables aren't known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blind {
    /// In id order.
    pub switches: Vec<SwitchId>,
    /// The network has rewrites or a `decap`, in any shard. Only one shard knows where a tunnel to an address would end.
    pub may_tunnel: bool,
}

impl Blind {
    pub(crate) fn has(&self, switch: SwitchId) -> bool {
        self.switches.binary_search(&switch).is_ok()
    }

    /// For a dependence that each of them would cause.
    pub(crate) fn any(&self) -> Option<SwitchId> {
        self.switches.first().copied()
    }
}

/// A blind switch that the open step's safety depends on.
pub(crate) fn depended_on(
    plane: &Plane,
    walker: &mut Walker,
    step: &Step,
    blind: &Blind,
) -> Option<SwitchId> {
    if let Some(switch) = rewired(plane, step, blind) {
        return Some(switch);
    }
    // A new entry has a new finding for each header that it loses, if a blind switch delivers that.
    let adds_entries = step.edits.iter().any(|edit| {
        matches!(
            edit,
            Edit::AddEdgePort(..) | Edit::AddSwitch { transit: false, .. } | Edit::AddVrf { .. }
        )
    });
    // An intent speaks of a packet as it enters, and the changed states see it rewritten.
    if adds_entries || preimage_areas(plane).any(|area| plane.intents.may_concern(area)) {
        return blind.any();
    }
    // All the classes together get the symbolic work of one.
    let most_steps = walker.bdd.steps().saturating_add(plane.settings.work_limit);
    let (arrivals, expectations) = (Arrivals::new(plane, blind), Expectations::of(step));
    let mut check = Check { blind, arrivals, expectations, visits: 0 };
    suspects::meets(plane).iter().flat_map(|area| area.classes(plane)).zip(1..).find_map(
        |(class, count)| {
            let met = check.class(walker, &class);
            let is_spent = walker.has_given_up() || walker.bdd.steps() > most_steps;
            let gives_up = is_spent || count > MOST_CLASSES && check.visits > MOST_VISITS;
            met.or(blind.any().filter(|_| gives_up))
        },
    )
}

/// A blind switch that the step writes to, or of which it alters a link. Any of its routes may use that.
fn rewired(plane: &Plane, step: &Step, blind: &Blind) -> Option<SwitchId> {
    let views = Sided::from_fn(|side| plane.view(side));
    let peers = step.ops().filter_map(|(switch, op)| {
        let Op::SetPort { port, .. } = op else { return None };
        let is_down = Sided::from_fn(|side| views[side].is_down(switch, port));
        match views.after.network.switch(switch).ports.get(port)? {
            Port::Link { peer, .. } if is_down.before != is_down.after => Some(*peer),
            _ => None,
        }
    });
    let ports = |side: Side, switch| {
        let network = views[side].network;
        network.has_switch(switch).then(|| &network.switch(switch).ports)
    };
    let edited = blind.switches.iter().copied().filter(|&switch| {
        plane.is_edited() && ports(Side::Before, switch) != ports(Side::After, switch)
    });
    step.changes.iter().map(|it| it.switch).chain(peers).chain(edited).find(|&it| blind.has(it))
}

/// What the classes of one step share.
pub(crate) struct Check<'a> {
    pub blind: &'a Blind,
    pub arrivals: Arrivals<'a>,
    pub expectations: Expectations<'a>,
    /// Of the states downstream of the change. The walks upstream are bounded by symbolic work alone.
    pub visits: usize,
}

impl Check<'_> {
    fn class(&mut self, walker: &mut Walker, class: &Class) -> Option<SwitchId> {
        let blind = self.blind;
        walker.tidy(&class.plane.settings);
        walker.bdd.allow(class.plane.settings.work_limit);
        let mut changed = changed_pairs(walker, class, &changed_switches(class));
        changed.retain(
            |it| !matches!(it.after, Vertex::Routes(switch) if routes_alike(class, switch, blind)),
        );
        self.visits += 1;
        if changed.is_empty() {
            return None;
        }
        let mut explore = |side: Side| {
            let (view, roots) = (class.plane.view(side), changed.iter().map(|it| it[side]));
            let graph = Graph::explore(walker, view, class, roots.clone());
            self.visits += graph.len();
            let seeds = roots.map(|root| (graph.id(root), Set::ALL));
            match first_met(walker, view, class, &graph, seeds, blind) {
                Some(downstream) => Err(downstream),
                None => Ok(Analysis::of(walker, view, class, graph)),
            }
        };
        let explored = explore(Side::Before)
            .and_then(|before| Ok(Sided { before, after: explore(Side::After)? }));
        let sides = match explored {
            Ok(sides) => sides,
            Err(downstream) => return Some(downstream),
        };
        let altered = ends::altered(walker, &sides, &changed, &self.expectations);
        self.exposed(walker, class, &altered)
            .or_else(|| broken_for_blind(walker, class, (&changed, &altered), self))
    }

    /// A blind switch that bears on how an entry fares with the altered headers.
    fn exposed(&self, walker: &mut Walker, class: &Class, all: &[Altered]) -> Option<SwitchId> {
        let mut is_real = |of: fn(&Altered) -> Set| {
            all.iter().any(|it| class.pick(&mut walker.bdd, of(it)).is_some())
        };
        if is_real(|it| it.looping) {
            return self.blind.any();
        }
        let (has_any, has_cut_off) = (is_real(|it| it.any), is_real(|it| it.cut_off));
        let seeds =
            |of: fn(&Altered) -> Set| Vec::from_iter(all.iter().map(|it| (it.state, of(it))));
        let (mut any, lost, cut_off) =
            (seeds(|it| it.any), seeds(|it| it.lost), seeds(|it| it.cut_off));
        if has_cut_off && self.may_go_round(walker, class, &cut_off) {
            any.extend(cut_off);
        } else if !has_any {
            return None;
        }
        self.arrivals.sender_of(walker, class, &any).or_else(|| {
            let upstream = Upstream::new(walker, class, self.known_entries(class.plane));
            let bringing = upstream.bringing(walker, &any);
            upstream.first_met(walker, &bringing, self.blind).or_else(|| {
                let losing = upstream.bringing(walker, &lost);
                let losing = walker.bdd.union(&losing);
                class.pick(&mut walker.bdd, losing).and(self.blind.any())
            })
        })
    }

    /// Whether some of these headers loop from an entry, with some tables of the blind switches.
    fn may_go_round(&self, walker: &mut Walker, class: &Class, headers: &[(Vertex, Set)]) -> bool {
        let (blind, view) = (self.blind, class.plane.view(Side::After));
        let mut present = blind.switches.iter().filter(|&&it| view.network.has_switch(it));
        if blind.may_tunnel || present.any(|&it| view.far_ends(it).any(|peer| blind.has(peer))) {
            return true;
        }
        let headers = walker.bdd.union(&Vec::from_iter(headers.iter().map(|it| it.1)));
        let mut roots = Vec::from_iter(self.arrivals.by_link());
        // Only what a blind switch sends can come back to one.
        let sent = vec![headers; roots.len()];
        roots.extend(self.known_entries(class.plane));
        let upstream = Upstream::new(walker, class, roots);
        upstream.first_met(walker, &sent, blind).is_some() || upstream.has_a_loop(walker, headers)
    }

    fn known_entries(&self, plane: &Plane) -> Vec<Vertex> {
        let (mut entries, switches) = (Vec::new(), plane.network().switches().map(|(id, _)| id));
        for switch in switches.filter(|&it| !self.blind.has(it)) {
            entry_ingresses(plane, switch, &mut entries);
        }
        entries.into_iter().filter_map(|(_, it)| it.after).map(Vertex::Ingress).collect()
    }
}

/// Whether the class's route at the switch is clear of the ports, groups and links that have changed.
fn routes_alike(class: &Class, switch: SwitchId, blind: &Blind) -> bool {
    let plane = class.plane;
    let Sided { before, after } = Sided::from_fn(|side| plane.view(side));
    let action = class.action(Side::After, switch);
    !is_entangled(plane)
        && !plane.rewrites.forwards_by_group()
        && plane.delta().filters_of(switch).is_empty()
        && before.network.has_switch(switch)
        && after.network.has_switch(switch)
        && class.action(Side::Before, switch) == action
        && action.map(|rule| plane.action(rule)).as_ref().is_none_or(|action| {
            action.rewrite().is_none()
                && before
                    .live_ports(switch, action, None)
                    .eq(after.live_ports(switch, action, None))
                && linked_ports(before, switch, action, blind)
                    .eq(linked_ports(after, switch, action, blind))
        })
}
