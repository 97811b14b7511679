//! What the paths of one class mean to one intent, on one side of a step.
//!
//! Every intent but `spread` asks of an entry whether some path *hits*, and `reach` also whether some
//! path *strays*. A hit is an arrival; for `pass`, one that kept off `via`; for `avoid`, a visit; for a
//! subnet with owners, a delivery elsewhere.

use foldhash::HashMap;
use hopcheck_model::{End, Must, Name, Path};

use super::findings::Case;
use super::places::Share;
use super::watched::Watched;
use crate::sets::Set;
use crate::store::{Side, View};
use crate::walk::{Analysis, Ending, Graph, State, Target, Tracer, Vertex, VertexId, Walker};

/// Where a path hits or strays.
struct Goal {
    vertex: VertexId,
    set: Set,
    /// `None` if the path goes on.
    end: Option<End>,
    /// The edge port that it leaves by, where the intent tells a switch's edge ports apart.
    port: Option<Name>,
}

pub(super) struct Paths<'a> {
    watched: &'a Watched,
    pub analysis: Analysis<'a>,
    /// If some rules are in doubt, the paths that meet none. Only those then hit or stray.
    firm: Option<Analysis<'a>>,
    /// By vertex, the headers that may have other paths from it. Empty if no rule is in doubt.
    pub unsure: Vec<Set>,
    hit_goals: Vec<Goal>,
    stray_goals: Vec<Goal>,
    /// By vertex, the headers with a path from it that hits.
    pub hits: Vec<Set>,
    /// Likewise, with a path that doesn't arrive. All empty unless the intent is `reach`.
    pub strays: Vec<Set>,
}

impl<'a> Paths<'a> {
    pub fn new(
        walker: &mut Walker,
        side: Side,
        case: Case<'a>,
        roots: impl IntoIterator<Item = Vertex>,
    ) -> Self {
        let (Case { class, watched, .. }, view) = (case, case.class.plane.view(side));
        let graph = Graph::explore(walker, view, class, roots);
        let analysis = Analysis::without_fates(view, class, graph);
        let masked = case.rules.map(|rules| analysis.masked(walker, rules));
        let (firm, unsure) = masked.map_or((None, Vec::new()), |it| (Some(it.firm), it.unsure));
        let graph = &firm.as_ref().unwrap_or(&analysis).graph;
        let (hit_goals, stray_goals) = goals(walker, view, case, graph);
        let bdd = &mut walker.bdd;
        let seeds = |goals: &[Goal]| goals.iter().map(|it| (it.vertex, it.set)).collect::<Vec<_>>();
        let hits = graph.backward(bdd, seeds(&hit_goals), |it| may_pass(watched, graph.vertex(it)));
        let mut strays = graph.backward(bdd, seeds(&stray_goals), |_| true);
        if watched.intent.must == Must::Reach {
            for (strays, looping) in strays.iter_mut().zip(graph.looping(bdd)) {
                bdd.grow_by(strays, looping);
            }
        }
        Self { watched, analysis, firm, unsure, hit_goals, stray_goals, hits, strays }
    }

    pub fn id(&self, root: Vertex) -> VertexId {
        self.analysis.graph.id(root)
    }

    /// A path of the tracer's header that hits.
    pub fn hitting(&self, tracer: Tracer, start: &State) -> Option<Path> {
        let allowed = |vertex| may_pass(self.watched, vertex);
        self.path_to(Tracer { allowed: &allowed, ..tracer }, start, &self.hit_goals)
    }

    /// A path of the tracer's header that doesn't arrive.
    pub fn straying(&self, tracer: Tracer, start: &State) -> Option<Path> {
        let ending = self.path_to(tracer, start, &self.stray_goals);
        ending.or_else(|| self.firmly(tracer).path_round(start))
    }

    fn firmly<'t>(&'t self, tracer: Tracer<'t>) -> Tracer<'t> {
        Tracer { analysis: self.firm.as_ref().unwrap_or(tracer.analysis), ..tracer }
    }

    fn path_to(&self, tracer: Tracer, start: &State, goals: &[Goal]) -> Option<Path> {
        let met = goals.iter().filter(|goal| tracer.bdd.holds(goal.set, &tracer.header));
        let met: HashMap<VertexId, &Goal> = met.map(|goal| (goal.vertex, goal)).collect();
        let way = self
            .firmly(tracer)
            .way([tracer.vertex_of(start)], |vertex, _| met.contains_key(&vertex))?;
        let goal = met[way.last()?];
        let Some(end) = goal.end else { return Some(tracer.path_onward(start, way)) };
        let mut path = tracer.path(start, &way, end, None);
        if let Some(port) = &goal.port {
            path.hops.last_mut()?.out = Some(port.clone());
        }
        Some(path)
    }
}

fn may_pass(watched: &Watched, vertex: Vertex) -> bool {
    watched.intent.must != Must::Pass || vertex.switch().is_none_or(|it| !watched.via.has_whole(it))
}

/// Those that hit, and those that stray.
fn goals(
    walker: &mut Walker,
    view: View,
    Case { class, watched, rules, .. }: Case,
    graph: &Graph,
) -> (Vec<Goal>, Vec<Goal>) {
    let (mut hits, mut strays) = (Vec::new(), Vec::new());
    let switches = (0..graph.len()).filter_map(|it| Some((it, graph.vertex(it).switch()?)));
    if watched.intent.must == Must::Avoid {
        let visits = switches.filter(|&(_, switch)| watched.via.has_whole(switch));
        hits.extend(visits.map(|(vertex, _)| Goal {
            vertex,
            set: Set::ALL,
            end: None,
            port: None,
        }));
        return (hits, strays);
    }
    let mut add = |arrives: bool, goal: Goal| match arrives {
        true if may_pass(watched, graph.vertex(goal.vertex)) => hits.push(goal),
        false if watched.intent.must == Must::Reach => strays.push(goal),
        _ => {}
    };
    let is_translated = |vertex| match graph.vertex(vertex) {
        Vertex::Rewritten(stack, _) => {
            !watched.intent.still_holds(class.plane.stacks.get(stack).inner.dst)
        }
        _ => false,
    };
    let mut by_port = false;
    for &Ending { vertex, switch, end, set, .. } in graph.endings() {
        let share = match (watched.intent.must, watched.to.share(switch)) {
            _ if end != End::Delivered => Share::Nothing,
            (Must::Own, Share::Whole) => Share::Nothing,
            (Must::Own, _) if is_translated(vertex) => Share::Nothing,
            (Must::Own, _) => Share::Whole,
            (_, share) => share,
        };
        if share == Share::Ports && graph.vertex(vertex).switch().is_none() {
            by_port = true;
        } else {
            add(share == Share::Whole, Goal { vertex, set, end: Some(end), port: None });
        }
    }
    // An ECMP set has forgotten its ports, so these deliveries are taken one vertex earlier.
    for (vertex, switch) in switches.filter(|it| by_port && watched.to.share(it.1) == Share::Ports)
    {
        let doubted =
            rules.map_or(Set::NONE, |it| it.at(walker, view, class, graph.vertex(vertex)));
        for step in walker.port_steps(view, class, graph.vertex(vertex)) {
            if step.to == Target::Edge(switch) {
                let arrives = watched.to.holds(view.network, switch, Some(&step.port));
                let (end, port) = (Some(End::Delivered), Some(step.port));
                add(arrives, Goal { vertex, set: walker.bdd.minus(step.set, doubted), end, port });
            }
        }
    }
    (hits, strays)
}
