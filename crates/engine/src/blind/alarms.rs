//! Alarms that rest on what a blind switch last reported.

use hopcheck_model::{End, Header, Judgement, Key, Kind, Path, Row, Step, SwitchId, Violation};

use super::Blind;
use super::links::{first_met, linked_ports};
use crate::sets::Set;
use crate::store::{Dest, Plane, Side};
use crate::walk::{Class, Graph, Vertex, VertexId, Walker};

/// A blind switch that the open step's alarm rests on, if each of its unexpected witnesses has one.
pub(crate) fn under_alarm(
    plane: &Plane,
    walker: &mut Walker,
    (step, judgement): (&Step, &Judgement),
    blind: &Blind,
) -> Option<SwitchId> {
    let mut met = None;
    for witness in &judgement.violations {
        let header = witness.header.resolve(plane.network())?;
        let is_expected = step.expectations().any(|it| {
            it.kind == witness.kind
                && (it.intent.is_none() || it.intent == witness.intent)
                && it.matching.holds(&header)
        });
        if !is_expected {
            met = Some(under_witness(plane, walker, (witness, &header), blind)?);
        }
    }
    met
}

fn under_witness(
    plane: &Plane,
    walker: &mut Walker,
    (witness, header): (&Violation, &Header),
    blind: &Blind,
) -> Option<SwitchId> {
    let mut visited = witness.hops().filter_map(|hop| plane.network().switch_id(&hop.switch));
    visited
        .find(|&it| blind.has(it))
        .or_else(|| witness.paths.iter().find_map(|it| down_peer(plane, witness, it, blind)))
        .or_else(|| {
            let path = witness.paths.first()?;
            let class = Class::over(plane, Dest::host(Key::of(header))).only(header);
            walker.tidy(&plane.settings);
            walker.bdd.allow(plane.settings.work_limit);
            match (witness.kind, witness.finding?) {
                (Kind::Inconsistent, _) => earlier_deliverer(walker, &class, path, blind),
                (_, Row::CutsOff) => cutting_off(walker, &class, path, blind),
                _ => None,
            }
        })
}

/// A blind switch whose port was down, and so ends the path.
fn down_peer(plane: &Plane, witness: &Violation, path: &Path, blind: &Blind) -> Option<SwitchId> {
    let view = plane.view(Side::After);
    let last = path.hops.last().filter(|_| path.end == End::NoLivePort)?;
    let switch = view.network.switch_id(&last.switch)?;
    let header = last.headers.first().unwrap_or(&witness.header).resolve(view.network)?;
    let action = if last.rule.as_ref()?.starts_with("filter ") {
        let ingress_acl = view.ingress_acl(view.ingress(switch, last.arrival.as_ref()));
        plane.action(view.ranked(ingress_acl.acl.as_ref()?, &(&header).into()).first()?.rule)
    } else {
        let class = Class::over(plane, Dest::host(Key::of(&header)));
        plane.action(class.action(Side::After, switch)?)
    };
    let mut ends = linked_ports(view, switch, &action, blind);
    ends.find(|end| view.is_down(end.switch, end.port)).map(|end| end.switch)
}

/// A blind switch that decides whether the step cuts off the path's entry, for the class's one header.
///
/// If the entry had such a failure before, the only news is that its last delivery has ended. That is
/// sure only if known switches made a delivery, and no blind one can make one now.
fn cutting_off(walker: &mut Walker, class: &Class, path: &Path, blind: &Blind) -> Option<SwitchId> {
    let before = Paths::from_entry_of(walker, class, path, Side::Before)?;
    let last = class.plane.network().switch_id(&path.hops.last()?.switch)?;
    let known = before.known_ends(walker, blind);
    let is_old = match path.end {
        End::Loop => !before.graph.looping(&mut walker.bdd)[before.entry].is_empty(),
        End::Delivered => known.contains(&(last, End::Delivered)),
        End::Denied => known.iter().any(|(_, end)| *end != End::Delivered),
        _ => known.iter().any(|(_, end)| end.is_lost()),
    };
    is_old.then_some(())?;
    // An intent's witness may be a delivery at the wrong place.
    let had_delivery = known.iter().any(|&it| it.1 == End::Delivered && it != (last, path.end));
    let after = Paths::from_entry_of(walker, class, path, Side::After)?;
    let mut deciding = [after].into_iter().chain((!had_delivery).then_some(before));
    deciding.find_map(|it| it.first_met(walker, class, blind))
}

/// A blind switch whose delivery would have made an old denial inconsistent before the step.
fn earlier_deliverer(
    walker: &mut Walker,
    class: &Class,
    path: &Path,
    blind: &Blind,
) -> Option<SwitchId> {
    let before = Paths::from_entry_of(walker, class, path, Side::Before)?;
    before.known_ends(walker, blind).iter().find(|(_, end)| *end == End::Denied)?;
    before.first_met(walker, class, blind)
}

/// All the paths from one entry.
struct Paths {
    side: Side,
    graph: Graph,
    entry: VertexId,
}

impl Paths {
    /// `None` if that side lacks the entry.
    fn from_entry_of(walker: &mut Walker, class: &Class, path: &Path, side: Side) -> Option<Self> {
        let (view, first) = (class.plane.view(side), path.hops.first()?);
        let (switch, arrival) = (view.network.switch_id(&first.switch)?, first.arrival.as_ref());
        view.network.has_vrf(class.dest.vrf).then_some(())?;
        let root = Vertex::Ingress(
            view.ingress(switch, view.entry_ports(switch).find(|&it| it == arrival)?),
        );
        let graph = Graph::explore(walker, view, class, [root]);
        Some(Self { side, entry: graph.id(root), graph })
    }

    fn first_met(&self, walker: &mut Walker, class: &Class, blind: &Blind) -> Option<SwitchId> {
        let view = class.plane.view(self.side);
        first_met(walker, view, class, &self.graph, [(self.entry, Set::ALL)], blind)
    }

    /// Where and how those end that meet no blind switch.
    fn known_ends(&self, walker: &mut Walker, blind: &Blind) -> Vec<(SwitchId, End)> {
        let is_known = |id| self.graph.vertex(id).switch().is_none_or(|it| !blind.has(it));
        let reached = self.graph.forward(&mut walker.bdd, [(self.entry, Set::ALL)], is_known);
        let known = self.graph.endings().iter().filter(|it| {
            !blind.has(it.switch) && !walker.bdd.and(reached[it.vertex], it.set).is_empty()
        });
        known.map(|it| (it.switch, it.end)).collect()
    }
}
