//! The paths that show a finding.

use foldhash::HashMap;
use hopcheck_model::{End, Kind, Path, SwitchId, Violation};

use super::{Ending, Finding, Spot, State, Tracer, Vertex, VertexId};

impl Tracer<'_> {
    /// A witness of a finding that the header has. Paths begin at one of `entries`, or for a cycle's
    /// step at one of `starts`, the earliest of the nearest. `None` if no allowed way shows it.
    pub fn witness(
        &self,
        finding: &Finding,
        entries: &[State],
        starts: &[State],
    ) -> Option<Violation> {
        let paths = match finding {
            Finding::Entry { kind, entry, .. } => {
                let to = |chosen: fn(End) -> bool| {
                    self.path_to(std::slice::from_ref(entry), |ending, _| chosen(ending.end))
                };
                match kind {
                    Kind::Loop => vec![self.path_round(entry)?],
                    Kind::BlackHole => vec![to(End::is_lost)?],
                    _ => vec![to(|end| end == End::Delivered)?, to(|end| end == End::Denied)?],
                }
            }
            Finding::On(switch, port) => vec![self.path_round_step(*switch, Some(port), starts)?],
            Finding::Inside(switch) => vec![self.path_round_step(*switch, None, starts)?],
            Finding::At(switch) => {
                vec![self.path_to(entries, |ending, _| {
                    ending.end.is_lost() && ending.switch == *switch
                })?]
            }
            Finding::DeadEnd => vec![
                self.path_to(entries, |ending: &Ending, crossed| ending.is_stuck() && crossed)?,
            ],
        };
        Some(Violation { finding: Some(finding.row()), ..self.violation(finding.kind(), paths) })
    }

    pub fn violation(&self, kind: Kind, paths: Vec<Path>) -> Violation {
        Violation::new(kind, self.header.named(self.analysis.view.network), paths)
    }

    /// A path from the state that loops.
    pub fn path_round(&self, start: &State) -> Option<Path> {
        let source = self.vertex_of(start);
        let on_cycle = self.vertex_on_cycle(source)?;
        let cycle = self.way(self.next(on_cycle), |vertex, _| vertex == on_cycle)?;
        self.path_into(std::slice::from_ref(start), &cycle, None)
    }

    /// Searches depth first for a vertex of a switch that leads back to itself.
    fn vertex_on_cycle(&self, source: VertexId) -> Option<VertexId> {
        let mut on_path: HashMap<VertexId, bool> = [(source, true)].into_iter().collect();
        let mut path = vec![(source, self.next(source))];
        while let Some((vertex, rest)) = path.last_mut() {
            let vertex = *vertex;
            let Some(to) = rest.next() else {
                on_path.insert(vertex, false);
                path.pop();
                continue;
            };
            match on_path.get(&to) {
                // An arc never joins two ECMP sets.
                Some(true) => {
                    return [to, vertex]
                        .into_iter()
                        .find(|&end| self.analysis.graph.vertex(end).switch().is_some());
                }
                Some(false) => {}
                None => {
                    on_path.insert(to, true);
                    path.push((to, self.next(to)));
                }
            }
        }
        None
    }

    /// A path from one of the starts into a cycle that leaves the switch by the port or, with none,
    /// goes inside it. The cycle never takes off the header that this step is taken under.
    fn path_round_step(
        &self,
        switch: SwitchId,
        port: Option<&str>,
        starts: &[State],
    ) -> Option<Path> {
        let graph = &self.analysis.graph;
        let acting = (0..graph.len()).filter(|&id| graph.vertex(id).switch() == Some(switch));
        let mut steps = acting.flat_map(|from| self.next(from).map(move |turn| (from, turn)));
        steps.find_map(|(from, turn)| {
            let beyond = match (graph.vertex(turn).parts().1, port) {
                (Spot::EcmpSet(_), Some(port)) => self.beyond(from, turn, port)?,
                (Spot::Inside(_), None) => self.next(turn).next()?,
                _ => return None,
            };
            let depth = graph.vertex(from).depth();
            let allowed = |vertex: Vertex| vertex.depth() >= depth && (self.allowed)(vertex);
            let back =
                Tracer { allowed: &allowed, ..*self }.way([beyond], |vertex, _| vertex == from)?;
            self.path_into(starts, &[vec![turn], back].concat(), port.map(|port| (from, port)))
        })
    }

    /// Goes from one of the states to a cycle, and round it.
    fn path_into(
        &self,
        from: &[State],
        cycle: &[VertexId],
        forced: Option<(VertexId, &str)>,
    ) -> Option<Path> {
        let of_switch = |vertex: VertexId| self.analysis.graph.vertex(vertex).switch().is_some();
        let places: HashMap<VertexId, usize> =
            cycle.iter().copied().zip(0..).filter(|&(vertex, _)| of_switch(vertex)).collect();
        let mut way = self.way(from.iter().map(|state| self.vertex_of(state)), |vertex, _| {
            places.contains_key(&vertex)
        })?;
        let start = from.iter().find(|state| self.vertex_of(state) == way[0])?;
        // The way may join the cycle by another port, so a state is sure to repeat only in the second round.
        let joined = places[way.last()?];
        way.extend(cycle.iter().cycle().skip(joined + 1).take(cycle.len() * 2 + 2));
        Some(self.path(start, &way, End::Loop, forced))
    }
}
