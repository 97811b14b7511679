//! The findings of one intent.

use crate::bdd::Bdd;
use crate::findings::{Finding, Site};
use crate::graph::{Graph, NodeId, PerNode, Start};
use crate::hop::{Move, State};
use crate::sets::Sets;
use hopcheck_model::{End, Intent, Kind, Must, Network, Place, Row, SwitchId};
use std::collections::BTreeMap;

/// An intent's places, in a network.
#[derive(Clone, Copy)]
pub(crate) struct Places<'a>(pub &'a Network, pub &'a Intent);

impl Places<'_> {
    fn among(&self, places: Option<&[Place]>, switch: SwitchId, port: Option<&str>) -> bool {
        let name = self.0.switch_name(switch);
        places.is_none_or(|places| places.iter().any(|place| place.holds(name, port)))
    }

    pub fn picks(&self, switch: SwitchId, port: Option<&str>) -> bool {
        self.among(self.1.from.as_deref(), switch, port)
    }

    pub fn picks_entry(&self, start: &Start) -> bool {
        start.is_entry && self.picks(start.switch, start.port.map(|port| port.as_str()))
    }

    /// For a subnet with owners, whether it is delivered elsewhere.
    pub fn arrives(&self, switch: SwitchId, end: End, out: Option<&str>) -> bool {
        end == End::Delivered
            && self.among(self.1.to.as_deref(), switch, out) != (self.1.must == Must::Own)
    }

    /// For a subnet with owners: whether a move delivers one of its packets elsewhere.
    pub fn misdelivers(&self, state: &State, step: &Move<NodeId>) -> bool {
        step.to.is_err_and(|end| self.arrives(state.switch, end, step.out))
            && self.1.still_holds(step.leaving.as_ref().unwrap_or(&state.stack)[0].fields.dst)
    }

    pub fn is_via(&self, switch: SwitchId) -> bool {
        self.among(Some(&self.1.via), switch, None)
    }
}

pub(crate) fn picked(sets: &mut Sets, intent: &Intent) -> Bdd {
    let excepted = intent.except.iter().map(|&except| (except, false));
    sets.first_match(excepted.chain([(intent.matching, true)]))
}

/// The headers that have, from each node, a path of each sort that an intent asks about.
pub(crate) fn rests_on(graph: &Graph, sets: &mut Sets, places: Places) -> Vec<PerNode> {
    let arriving = graph.ending(sets, |switch, end, out| places.arrives(switch, end, out));
    match places.1.must {
        Must::Reach => {
            let astray = graph.ending(sets, |switch, end, out| !places.arrives(switch, end, out));
            let (astray, looping) = (graph.leading_to(sets, &astray), graph.looping(sets));
            let fails = astray.iter().zip(looping).map(|(&ends, loops)| sets.or(ends, loops));
            vec![fails.collect(), graph.leading_to(sets, &arriving)]
        }
        Must::NotReach | Must::Agree => vec![graph.leading_to(sets, &arriving)],
        Must::Own => {
            let here = Vec::from_iter(graph.nodes.iter().map(|node| {
                let moves = node.moves.iter().filter(|it| places.misdelivers(&node.state, it));
                sets.any(moves.map(|it| it.when))
            }));
            vec![graph.leading_to(sets, &here)]
        }
        Must::Pass => {
            vec![graph.leading_through(sets, &arriving, |state| !places.is_via(state.switch))]
        }
        Must::Avoid => {
            let via =
                graph.nodes.iter().map(|node| Bdd::constant(places.is_via(node.state.switch)));
            vec![graph.leading_to(sets, &via.collect::<Vec<_>>())]
        }
        Must::Spread | Must::Uplinks => Vec::new(),
    }
}

pub(crate) fn findings(
    graph: &Graph,
    sets: &mut Sets,
    intent: &Intent,
    all: &mut Vec<(Finding, Bdd)>,
) {
    let picked = picked(sets, intent);
    if picked.is_empty() {
        return;
    }
    let mut add = |sets: &mut Sets, row, site, headers| {
        let headers = sets.and(picked, headers);
        if !headers.is_empty() {
            let intent = Some(intent.id.clone());
            all.push((Finding { kind: Kind::Intent, intent, row, site }, headers));
        }
    };
    let places = Places(&graph.cut.network, intent);
    let entries: Vec<&Start> = graph.starts.iter().filter(|it| places.picks_entry(it)).collect();
    let mut paths = rests_on(graph, sets, places);
    let broken = match intent.must {
        Must::Reach => {
            for entry in &entries {
                let none_does = sets.not(paths[1][entry.node]);
                add(sets, Row::CutsOff, Site::of(entry), none_does);
            }
            paths.swap_remove(0)
        }
        Must::NotReach | Must::Own | Must::Pass | Must::Avoid => paths.swap_remove(0),
        Must::Agree => {
            let from_some = sets.any(entries.iter().map(|entry| paths[0][entry.node]));
            paths[0].iter().map(|&arrives| sets.minus(from_some, arrives)).collect()
        }
        Must::Spread | Must::Uplinks => {
            let picks = |start: &&Start| start.port.is_none() && places.picks(start.switch, None);
            for start in graph.starts.iter().filter(picks) {
                for (ports, headers) in (1..).zip(too_few(graph, sets, start.node, intent)) {
                    add(sets, Row::At, Site::Spread(start.switch, ports), headers);
                }
            }
            return;
        }
    };
    for entry in entries {
        add(sets, Row::From, Site::of(entry), broken[entry.node]);
    }
}

/// For each n from 1 to the intent's `ports`, the headers that leave a node's switch by fewer than n ports, and
/// are neither delivered there nor denied by an action.
fn too_few(graph: &Graph, sets: &mut Sets, start: NodeId, intent: &Intent) -> Vec<Bdd> {
    let mut ports = BTreeMap::<&str, Bdd>::new();
    let mut excused = Bdd::FALSE;
    let mut seen = BTreeMap::from([(start, Bdd::TRUE)]);
    let mut pending = vec![start];
    while let Some(node) = pending.pop() {
        for step in &graph.nodes[node].moves {
            let headers = sets.and(seen[&node], step.when);
            match (step.to, step.out) {
                (Err(End::Delivered), _) | (Err(End::Denied), None) => {
                    excused = sets.or(excused, headers);
                }
                (Err(End::Denied), Some(_)) | (Err(_), None) => {}
                (_, Some(port)) => {
                    let leaving = ports.entry(port).or_insert(Bdd::FALSE);
                    *leaving = sets.or(*leaving, headers);
                }
                (Ok(inside), None) => {
                    let known = seen.entry(inside).or_insert(Bdd::FALSE);
                    let more = sets.or(*known, headers);
                    pending.extend((std::mem::replace(known, more) != more).then_some(inside));
                }
            }
        }
    }
    let mut at_least = vec![Bdd::FALSE; intent.ports as usize + 1];
    at_least[0] = Bdd::TRUE;
    for leaving in ports.into_values() {
        for count in (1..at_least.len()).rev() {
            at_least[count] = sets.choose(leaving, at_least[count - 1], at_least[count]);
        }
    }
    let leaving = if intent.must == Must::Uplinks { at_least[1] } else { Bdd::TRUE };
    let counted = sets.minus(leaving, excused);
    at_least[1..].iter().map(|&enough| sets.minus(counted, enough)).collect()
}
