//! What the gate asks of a step: which destinations it bears on, and whether the paths that it
//! alters run through given switches.

use hopcheck_model::{
    Action, Judgement, KeyRange, Kind, Match, Name, Op, Port, Scope, Step, SwitchId,
};

use crate::blind_senders::BlindSenders;
use crate::hurry::Pace;
use crate::judge::{Area, Known, areas, changed_pairs, changed_switches, judge};
use crate::kinds::Kinds;
use crate::sets::Set;
use crate::store::{Plane, Side, Sided, View};
use crate::walk::{Class, Graph, Vertex, VertexId, Walker};
use crate::{Blind, Engine, Spread};

/// A step that touches more classes than this, and whose altered paths have more states too, is taken
/// to meet any switch. In a large network it nearly always does, and to make sure can take minutes.
const MOST_CLASSES: usize = 512;
const MOST_VISITS: usize = 50_000;

/// A step that the gate sets aside costs it some milliseconds, so it allows this many quick ones' work.
const QUICK_STEPS: usize = 8;

/// How much of a judgement is wanted. More may be given.
#[derive(Clone, Copy)]
pub enum Depth<'a> {
    Verdict,
    /// The same, for a part of the engine's scope. These kinds have a witness elsewhere, so their
    /// expected findings may be left out.
    VerdictWithin(&'a Scope, &'a [Kind]),
    /// One unexpected finding, if there is any.
    Alarm,
    /// The same, for a part of the engine's scope.
    AlarmWithin(&'a Scope),
}

impl Depth<'_> {
    /// Whether the kind's expected findings are of no interest.
    fn passes_over(self, kind: Kind) -> bool {
        match self {
            Depth::Verdict => false,
            Depth::VerdictWithin(_, witnessed) => witnessed.contains(&kind),
            Depth::Alarm | Depth::AlarmWithin(_) => true,
        }
    }
}

/// Every destination in the scope that a step may bear on, whatever other switches' tables are.
pub struct Reach {
    /// Each is a prefix or all keys, and may go beyond the scope.
    pub ranges: Vec<KeyRange>,
    /// They have more classes than a quick step can go through.
    pub is_wide: bool,
}

impl Engine {
    /// Ask before applying the step. `undo` is its [`Engine::inverse`].
    pub fn reach(&self, step: &Step, undo: &Step) -> Reach {
        if self.spread(step, undo) != Spread::Rules {
            return Reach { ranges: vec![KeyRange::ALL], is_wide: true };
        }
        let matches = step.ops().chain(undo.ops()).filter_map(|(_, op)| match op {
            Op::SetFilter(filter) => Some(filter.matching),
            Op::SetUnmodelled(rule) => Some(rule.matching),
            Op::SetPremise(premise) => Some(premise.claim.matching()),
            _ => op.route().map(|(vrf, dst)| Match::route(vrf, dst)),
        });
        let mut matches: Vec<Match> = matches.collect();
        matches.dedup();
        let mut pace = Pace::hurried(self.plane.settings.quick_visits);
        let mut ranges = Vec::new();
        for Area { dest, .. } in matches.iter().flat_map(|it| Area::of(&self.plane, it)) {
            ranges.push(dest.range());
            if !dest.is_host() {
                let _ = pace.allow_family(&self.plane, dest);
            }
        }
        Reach { ranges, is_wide: pace.has_stopped() }
    }

    /// Applies the step, and judges it unless that would hold up the gate.
    pub fn judge_unless_slow(&mut self, step: &Step, depth: Depth) -> Option<Judgement> {
        let visits = self.plane.settings.quick_visits * QUICK_STEPS;
        self.hurried(visits, |engine| engine.judge_and_meet(step, depth, &Blind::default()).0)
    }

    /// Applies and judges the step. If it passes, also names one of the blind switches
    /// that an affected header visits from a changed state, before the step or after it, or that could
    /// send packets which the step harms.
    pub fn judge_and_meet(
        &mut self,
        step: &Step,
        depth: Depth,
        blind: &Blind,
    ) -> (Judgement, Option<SwitchId>) {
        let own = step.changes.iter().map(|it| it.switch).find(|&it| blind.has(it));
        let rewrites = self.has_rewrites() || step.ops().any(|(_, op)| op.rewrite().is_some());
        let scope = match depth {
            Depth::AlarmWithin(scope) | Depth::VerdictWithin(scope, _) if !rewrites => Some(scope),
            _ => None,
        };
        self.across_within(step, scope, |plane, walker| {
            // Whether an unmodelled rule leaves a doubt depends on the expected findings too.
            let is_modelled = plane.unmodelled.is_empty() && !plane.delta.remodelled;
            let witnessed = Kinds::all().those(|kind| is_modelled && depth.passes_over(kind));
            let judgement = judge(plane, walker, step, Known { witnessed, ..Known::default() });
            let matters =
                !blind.switches.is_empty() && (judgement.is_safe() || judgement.is_expected());
            (judgement, matters.then(|| own.or_else(|| meet(plane, walker, step, blind))).flatten())
        })
    }
}

fn meet(plane: &Plane, walker: &mut Walker, step: &Step, blind: &Blind) -> Option<SwitchId> {
    let switches = &blind.switches[..];
    let vrfs = |side: Side| plane.view(side).network.vrfs();
    if plane.delta.edited && !vrfs(Side::Before).eq(vrfs(Side::After)) {
        return switches.first().copied();
    }
    // All the classes together get the symbolic work of one.
    let (mut visits, most_steps) =
        (0, walker.bdd.steps().saturating_add(plane.settings.work_limit));
    let senders = BlindSenders::new(plane, step, blind);
    areas(plane).iter().flat_map(|area| area.classes(plane)).zip(1..).find_map(|(class, count)| {
        let met = meet_in(walker, &class, (switches, &senders), &mut visits);
        let is_spent = walker.has_given_up() || walker.bdd.steps() > most_steps;
        let gives_up = is_spent || count > MOST_CLASSES && visits > MOST_VISITS;
        met.or(switches.first().copied().filter(|_| gives_up))
    })
}

fn meet_in(
    walker: &mut Walker,
    class: &Class,
    (switches, senders): (&[SwitchId], &BlindSenders),
    visits: &mut usize,
) -> Option<SwitchId> {
    walker.tidy(&class.plane.settings);
    walker.bdd.allow(class.plane.settings.work_limit);
    let mut pairs = changed_pairs(walker, class, &changed_switches(class));
    // The routes that a blind switch really has may use any of its ports.
    pairs.retain(|pair| {
        !matches!(pair.after, Vertex::Routes(switch)
            if switches.binary_search(&switch).is_err() && routes_alike(class, switch, switches))
    });
    *visits += 1;
    if pairs.is_empty() {
        return None;
    }
    let mut explore = |side: Side| {
        let roots = || pairs.iter().map(|pair| pair[side]);
        let view = class.plane.view(side);
        let graph = Graph::explore(walker, view, class, roots());
        *visits += graph.len();
        let meetings = meetings(walker, view, class, &graph, switches);
        if !meetings.is_empty() {
            let seeds = roots().map(|root| (graph.id(root), Set::ALL));
            let reached = graph.forward(&mut walker.bdd, seeds, |_| true);
            let met = meetings.into_iter().find_map(|(id, blind, set)| {
                let set = walker.bdd.and(set, reached[id]);
                class.pick(&mut walker.bdd, set).map(|_| blind)
            });
            met.map_or(Ok(()), Err)?;
        }
        Ok(graph)
    };
    match explore(Side::Before)
        .and_then(|before| Ok(Sided { before, after: explore(Side::After)? }))
    {
        Ok(graphs) => senders.harmed(walker, class, (&pairs, &graphs), visits),
        Err(downstream) => Some(downstream),
    }
}

/// Each vertex that is a blind switch's, or may have a live link to one, with the headers that go there.
pub(crate) fn meetings(
    walker: &mut Walker,
    view: View,
    class: &Class,
    graph: &Graph,
    switches: &[SwitchId],
) -> Vec<(VertexId, SwitchId, Set)> {
    let (is_blind, mut meetings) = (|it: &_| switches.binary_search(it).is_ok(), Vec::new());
    for (id, vertex) in (0..graph.len()).map(|id| (id, graph.vertex(id))) {
        let Some(switch) = vertex.switch() else { continue };
        if is_blind(&switch) {
            meetings.push((id, switch, Set::ALL));
        } else if view.config(switch).peers.iter().any(is_blind) {
            for (action, set) in walker.actions_at(view, class, vertex).0 {
                let peers = unsure_links(view, switch, &action, switches);
                meetings.extend(peers.into_iter().map(|(_, peer)| (id, peer, set)));
            }
        }
    }
    meetings
}

/// The action's ports that are down only because a blind peer last said so of its end, each with that peer.
pub(crate) fn unsure_links(
    view: View,
    switch: SwitchId,
    action: &Action,
    blind: &[SwitchId],
) -> Vec<(Name, SwitchId)> {
    let named = view.ports_of(switch, action.forwarding()).into_iter().flat_map(|it| it.iter());
    let unsure = named.filter_map(|port| {
        let Port::Link { peer, peer_port } = view.network.switch(switch).ports.get(port)? else {
            return None;
        };
        let is_unsure = blind.binary_search(peer).is_ok()
            && view.config(*peer).down.contains(peer_port)
            && !view.config(switch).down.contains(port);
        is_unsure.then(|| (port.into(), *peer))
    });
    unsure.collect()
}

/// Whether the class's route at the switch is clear of the ports, groups and links that have changed.
fn routes_alike(class: &Class, switch: SwitchId, blind: &[SwitchId]) -> bool {
    let plane = class.plane;
    let (before, after) = (plane.view(Side::Before), plane.view(Side::After));
    let edge_ports = |view: View| {
        let ports = &view.network.switch(switch).ports;
        ports.iter().filter(|(_, it)| **it == Port::Edge).map(|it| it.0.clone()).collect::<Vec<_>>()
    };
    let action = class.action(Side::After, switch);
    !plane.delta.entangled
        && !plane.rewrites.forwards_by_group()
        && plane.delta.filters_of(switch).is_empty()
        && before.network.has_switch(switch)
        && after.network.has_switch(switch)
        && (!plane.delta.edited || edge_ports(before) == edge_ports(after))
        && class.action(Side::Before, switch) == action
        && action.map(|id| plane.actions.get(id)).is_none_or(|action| {
            action.rewrite().is_none()
                && before
                    .live_ports(switch, action, None)
                    .eq(after.live_ports(switch, action, None))
                && unsure_links(before, switch, action, blind)
                    == unsure_links(after, switch, action, blind)
        })
}
