//! Spells out the paths that show a finding of one header.

use foldhash::HashSet;
use hopcheck_model::{End, Header, Hop, Kind, Path, Row, Violation};
use hopcheck_tables::{Cube, Does, LayerId, PortId, Side, Tables};

use crate::cycles::{CycleStep, depth};
use crate::examine::Finding;
use crate::graph::{Ends, NodeId, Rule};
use crate::packet::PLAIN;
use crate::reach::{Answer, Goal, Reach, Seen, Visit, Way};
use Side::After;

/// The graph is that of the header alone.
pub(crate) fn witness(
    reach: &mut Reach,
    header: &Header,
    kind: Kind,
    finding: Finding,
) -> Violation {
    let mut speller = Speller { reach, header };
    let (row, paths) = match finding {
        Finding::Entry { row, node, port } => {
            let goals: &[Goal] = match kind {
                Kind::Loop => &[Goal::Loop],
                Kind::BlackHole => &[Goal::Lost],
                _ => &[Goal::Delivered, Goal::Denied],
            };
            let port =
                port.or_else(|| speller.reach.graph.entry(After, node)).expect("it is an entry");
            (row, goals.iter().map(|&goal| speller.path_from(node, port, goal)).collect())
        }
        Finding::Loss { row, way, goal } => {
            let port = speller.reach.graph.entry(After, way.first()).expect("it is an entry");
            (row, vec![speller.path(port, &way, goal)])
        }
        Finding::Denial { way } => {
            let port = speller.reach.graph.entry(After, way.first()).expect("it is an entry");
            let delivered = speller.path_from(way.first(), port, Goal::Delivered);
            (Row::From, vec![delivered, speller.path(port, &way, Goal::Denied)])
        }
        Finding::On { way, step } => {
            let port = speller.reach.graph.start(After, way.first()).expect("it is a start");
            let way = speller.round(way, step);
            (Row::On, vec![speller.path(port, &way, Goal::Loop)])
        }
    };
    let named = header.named(speller.reach.graph.tables.network(After));
    Violation { finding: Some(row), ..Violation::new(kind, named, paths) }
}

/// The destinations around a witness's header that have its routes, in words for people.
pub(crate) fn addresses(tables: &Tables, around: &Cube, layer: LayerId) -> String {
    let own = tables.layers[layer].dest;
    let dest = around.dest().filter(|&it| own.contains(it)).unwrap_or(own);
    match tables.layers.count_inside(dest, layer, 1) {
        0 => dest.prefix.to_string(),
        _ => format!("{} less its longer routes", dest.prefix),
    }
}

struct Speller<'a, 'r> {
    reach: &'a mut Reach<'r>,
    header: &'a Header,
}

impl Speller<'_, '_> {
    /// Follows the arcs by which the goal was found. Round a cycle, it goes twice.
    fn path_from(&mut self, node: NodeId, arrival: Option<PortId>, goal: Goal) -> Path {
        assert!(self.reach.ask(After, node, goal), "a finding has its path");
        let (mut way, mut rounds) = (Way::at(node), [Seen::default(), Seen::default()]);
        while let Answer::By(arc) = self.reach.answer(After, way.last, goal) {
            if !rounds.iter_mut().any(|seen| seen.insert(way.last)) {
                break;
            }
            way.steps.push((way.last, arc.port));
            way.last = arc.to;
        }
        self.path(arrival, &way, goal)
    }

    /// Goes along a way until it meets a cycle with this step, and then twice round.
    fn round(&mut self, way: Way, step: CycleStep) -> Way {
        let Some(arc) = step.arc else { return way };
        let (graph, mut seen) = (&mut self.reach.graph, Seen::default());
        let (floor, mut visits, mut place) =
            (depth(graph, step.from), vec![Visit { node: arc.to, from: None }], 0);
        seen.insert(arc.to);
        while visits[place].node != step.from {
            for arc in graph.arcs(After, visits[place].node) {
                if depth(graph, arc.to) >= floor && seen.insert(arc.to) {
                    visits.push(Visit { node: arc.to, from: Some((place, arc.port)) });
                }
            }
            place += 1;
        }
        let mut cycle = Way::to(&visits, place).steps;
        cycle.push((step.from, arc.port));
        let nodes = way.steps.iter().map(|it| it.0).chain([way.last]);
        let joined = |(own, node)| Some((own, cycle.iter().position(|it| it.0 == node)?));
        let (own, first) = nodes.enumerate().find_map(joined).expect("the way ends on the cycle");
        let rounds = cycle.iter().cycle().skip(first).take(cycle.len() * 2);
        Way {
            steps: way.steps[..own].iter().chain(rounds).copied().collect(),
            last: cycle[first].0,
        }
    }

    /// The hops of a way, which ends in the goal or comes to a state again.
    fn path(&mut self, mut arrival: Option<PortId>, way: &Way, goal: Goal) -> Path {
        let (mut hops, mut seen) = (Vec::new(), HashSet::default());
        for (place, id) in way.steps.iter().map(|it| it.0).chain([way.last]).enumerate() {
            let node = self.reach.graph.node(id);
            if !seen.insert((node.switch, arrival, node.packet, node.inside, node.crossed)) {
                hops.push(Hop { rule: None, ..self.hop(id, arrival, None) });
                return Path { end: End::Loop, hops };
            }
            let Some(&(_, port)) = way.steps.get(place) else { break };
            hops.push(self.hop(id, arrival, port));
            arrival = port.map(|port| self.reach.graph.switch(id).wiring(After).peer(port).1);
        }
        let (end, last) = self.last_hop(way.last, arrival, goal);
        hops.push(last);
        Path { end, hops }
    }

    fn last_hop(&mut self, id: NodeId, arrival: Option<PortId>, goal: Goal) -> (End, Hop) {
        const NAMES: [(Ends, End); 7] = [
            (Ends::DELIVERED, End::Delivered),
            (Ends::DENIED, End::Denied),
            (Ends::NO_ROUTE, End::NoRoute),
            (Ends::DISCARD, End::Discard),
            (Ends::NO_LIVE_PORT, End::NoLivePort),
            (Ends::UNLINKED, End::UnlinkedPort),
            (Ends::OVERFLOW, End::Loop),
        ];
        let graph = &mut self.reach.graph;
        let (node, switch) = (graph.node(id), graph.switch(id));
        let ends = graph.hop(After, id).ends & goal.ends(node);
        let (_, end) =
            NAMES.into_iter().find(|it| ends.contains(it.0)).expect("the way ends in its goal");
        let wiring = switch.wiring(After);
        let exit = graph.legs(After, id).iter().find_map(|leg| {
            let leaving = leg.live.minus(&leg.denied).minus(&wiring.links);
            let port = match end {
                End::Delivered => leaving.and(&wiring.edges).first(),
                End::Denied => leg.denied.first(),
                _ => leaving.minus(&wiring.edges).first(),
            };
            Some((leg.packet, port?))
        });
        let mut hop = self.hop(id, arrival, exit.map(|it| it.1));
        if let Some((packet, port)) = exit.filter(|_| end == End::Denied) {
            let ports = hopcheck_tables::PortMask::only(port);
            let (slot, _) = self.reach.graph.denials(After, node.switch, packet, &ports)[0];
            hop.rule = Some(format!("out filter {}: deny", switch.filters.entry(slot).id));
        }
        (end, hop)
    }

    fn hop(&mut self, id: NodeId, arrival: Option<PortId>, out: Option<PortId>) -> Hop {
        let graph = &mut self.reach.graph;
        let (node, switch, tables) = (graph.node(id), graph.switch(id), graph.tables);
        let (own, network) = (graph.hop(After, id).clone(), tables.network(After));
        let rule = match own.rule {
            Rule::None => None,
            Rule::Route(layer) => Some(format!("route {}", tables.layers[layer].dest.prefix)),
            Rule::Filter(slot) => Some(format!("filter {}", switch.filters.entry(slot).id)),
        };
        let names_ports = own.does == Does::Forward && !switch.actions.is_group(own.action);
        let packet = (node.packet != PLAIN).then(|| graph.packet(node.packet));
        let stack = packet
            .into_iter()
            .flat_map(|it| it.outer.iter().rev().copied().chain([it.set.applied_to(self.header)]));
        Hop {
            switch: network.switch_name(node.switch).clone(),
            arrival: arrival.map(|port| switch.port_name(port).clone()),
            out: out.map(|port| switch.port_name(port).clone()),
            rule: rule.map(|rule| {
                if names_ports { rule } else { format!("{rule}: {}", switch.action(own.action)) }
            }),
            headers: stack.map(|header| header.named(network)).collect(),
            ..Hop::default()
        }
    }
}
