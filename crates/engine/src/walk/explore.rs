//! Builds a [`Graph`] from the tables: the rules of one hop, over sets of headers.

use std::mem::{replace, take};
use std::rc::Rc;

use foldhash::HashMap;
use hopcheck_model::{Action, End, Name, Stage, SwitchId};

use super::acting::Acting;
use super::cycles::Components;
use super::graph::Arrow;
use super::rewrite::{Effect, Packet};
use super::sample::Sample;
use super::{Class, EcmpSetId, Ending, Graph, GuardId, STACK_WORK, Spot, Target, Vertex, Walker};
use crate::budget::STACK_SIZE;
use crate::sets::Set;
use crate::store::{Ingress, Rule, StackId, View};

/// What a vertex, an ending or a guard's clause counts for, in arcs.
const ITEM_SIZE: usize = 4;

impl Graph {
    /// Once the walker's sets are exhausted, it has the roots but may lack any path from them.
    pub fn explore<'p>(
        walker: &mut Walker,
        view: View<'p>,
        class: &Class<'p>,
        roots: impl IntoIterator<Item = Vertex>,
    ) -> Self {
        Self::explore_where(walker, view, class, roots, |_| true)
    }

    /// Stops at the ECMP sets.
    pub fn explore_one_switch<'p>(
        walker: &mut Walker,
        view: View<'p>,
        class: &Class<'p>,
        root: Vertex,
    ) -> Self {
        Self::explore_where(walker, view, class, [root], |vertex| vertex.switch().is_some())
    }

    fn explore_where<'p>(
        walker: &mut Walker,
        view: View<'p>,
        class: &Class<'p>,
        roots: impl IntoIterator<Item = Vertex>,
        goes_on: impl Fn(Vertex) -> bool,
    ) -> Self {
        let (graph, packets) = Default::default();
        let sample = walker.nesting.is_sampling.then(Sample::default);
        let mut builder =
            Builder { graph, walker, view, class, packets, sample, nested_work: 0, new_stacks: 0 };
        roots.into_iter().for_each(|root| _ = builder.enter(root));
        let roots = builder.graph.len();
        builder.sample.iter_mut().for_each(|it| it.begin(view, &builder.graph.vertices));
        let (mut charged, cached, limit) =
            (0, builder.walker.guards.items(), class.plane.graph_limit());
        while let Some(&vertex) = builder.graph.vertices.get(builder.graph.arc_starts.len()) {
            builder.graph.arc_starts.push(builder.graph.arcs.len() as u32);
            if goes_on(vertex) && !builder.walker.bdd.exhausted() {
                builder.expand(vertex);
            }
            builder.sample.iter_mut().for_each(|it| it.go_on(builder.graph.len()));
            let size = builder.size(cached);
            builder.walker.bdd.spend(size.saturating_sub(replace(&mut charged, size)));
            let is_too_large = size > limit && !builder.walker.bdd.exhausted();
            let nested_limit = if is_too_large { 0 } else { class.plane.settings.nesting_limit };
            if builder.nested_work > nested_limit && builder.walker.nesting.narrow() {
                (builder.nested_work, builder.new_stacks) = (0, 0);
                builder.packets.clear();
                builder.graph.keep_only_roots(roots);
                builder.sample.iter_mut().for_each(|it| it.begin(view, &builder.graph.vertices));
            } else if is_too_large {
                builder.walker.bdd.give_up();
                builder.walker.graphs_given_up += 1;
            }
        }
        let mut graph = builder.graph;
        graph.arc_starts.push(graph.arcs.len() as u32);
        graph.components = Components::of(&graph);
        graph
    }

    fn keep_only_roots(&mut self, roots: usize) {
        let (mut vertices, mut ids) = (take(&mut self.vertices), take(&mut self.ids));
        vertices.truncate(roots);
        ids.retain(|_, id| (*id as usize) < roots);
        *self = Graph { vertices, ids, ..Graph::default() };
    }
}

struct Builder<'a, 'p> {
    graph: Graph,
    walker: &'a mut Walker,
    view: View<'p>,
    class: &'a Class<'p>,
    packets: HashMap<StackId, Rc<Packet<'p>>>,
    sample: Option<Sample>,
    /// On packets with more than one outer header.
    nested_work: u64,
    new_stacks: usize,
}

impl<'p> Builder<'_, 'p> {
    /// What the graph holds on to, in arcs. Before it, the guards had `cached` items.
    fn size(&self, cached: usize) -> usize {
        let Graph { vertices, arcs, endings, .. } = &self.graph;
        let items = vertices.len() + endings.len() + self.walker.guards.items() - cached;
        arcs.len() + items * ITEM_SIZE + (self.packets.len() + self.new_stacks) * STACK_SIZE
    }

    /// `None` for the packets as they start.
    #[inline]
    fn packet(&mut self, stack: StackId) -> Option<Rc<Packet<'p>>> {
        (stack != StackId::PLAIN).then(|| {
            let new = || Packet::new(self.class, stack).into();
            self.packets.entry(stack).or_insert_with(new).clone()
        })
    }

    fn enter(&mut self, vertex: Vertex) -> u32 {
        if let Some(&id) = self.graph.ids.get(&vertex) {
            return id;
        }
        let id = match vertex.parts() {
            (stack, Spot::Ingress(ingress)) if self.just_permits(stack, ingress) => {
                self.enter(Vertex::at(stack, Spot::Routes(ingress.switch)))
            }
            _ => {
                self.graph.vertices.push(vertex);
                self.graph.vertices.len() as u32 - 1
            }
        };
        self.graph.ids.insert(vertex, id);
        id
    }

    fn just_permits(&mut self, stack: StackId, ingress: Ingress) -> bool {
        let (view, class, ingress_acl) = (self.view, self.class, self.view.ingress_acl(ingress));
        ingress_acl.barred.is_none()
            && !view.config(ingress.switch).arrivals.has_unmodelled
            && (ingress_acl.acl.is_none() || {
                let packet = self.packet(stack);
                self.walker.guard_for(view, class, packet.as_deref(), Stage::In, ingress)
                    == GuardId::PERMIT
            })
    }

    fn arc(&mut self, stack: StackId, to: Spot, set: Set) {
        if !set.is_empty() {
            self.nested_work += u64::from(stack.depth() > 1);
            let to = self.enter(Vertex::at(stack, to));
            self.graph.arcs.push(Arrow { to, set });
        }
    }

    fn end(&mut self, switch: SwitchId, end: End, set: Set) {
        let vertex = self.graph.arc_starts.len() - 1;
        self.graph.endings.extend((!set.is_empty()).then_some(Ending {
            vertex,
            switch,
            end,
            by_filter: false,
            set,
        }));
    }

    fn fan_out(&mut self, stack: StackId, switch: SwitchId, ecmp_set: EcmpSetId, set: Set) {
        match ecmp_set.end() {
            Some(end) => self.end(switch, end, set),
            None => self.arc(stack, Spot::EcmpSet(ecmp_set), set),
        }
    }

    fn act(
        &mut self,
        stack: StackId,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
        set: Set,
    ) {
        let stacks = || action.rewrite().map_or(0, |_| self.view.plane.stacks.len());
        let known = stacks();
        let effects = self.walker.effects(self.class, stack, action, set);
        self.new_stacks += stacks() - known;
        if stack.depth() > 0 {
            self.nested_work += STACK_WORK * effects.len().saturating_sub(1) as u64;
        }
        for (effect, set) in effects {
            match effect {
                Effect::Inside(stack) => self.arc(stack, Spot::Inside(switch), set),
                Effect::Act(stack, action) => {
                    let ecmp_set =
                        self.walker.ecmp_sets.of_action(self.view, switch, action, barred);
                    self.fan_out(stack, switch, ecmp_set, set);
                }
            }
        }
    }

    #[inline]
    fn route(&mut self, stack: StackId, switch: SwitchId, route: Option<Rule>, set: Set) {
        let plane = self.view.plane;
        let ecmp_set = self.walker.ecmp_sets.of_route(self.view, route);
        // To an ECMP set, a rewrite looks like `deliver`.
        let may_rewrite = !plane.rewrites.is_empty() && ecmp_set.end() == Some(End::Delivered);
        match route.filter(|_| may_rewrite) {
            Some(route) => self.act(stack, switch, &plane.action(route), None, set),
            None => self.fan_out(stack, switch, ecmp_set, set),
        }
    }

    fn expand(&mut self, vertex: Vertex) {
        let (view, class, (stack, spot)) = (self.view, self.class, vertex.parts());
        let packet = self.packet(stack);
        let packet = packet.as_deref();
        match (spot, packet) {
            (Spot::Inside(switch), _) => self.arc(stack, Spot::Routes(switch), Set::ALL),
            (Spot::Routes(switch), None) => {
                self.route(stack, switch, class.action(view.side, switch), Set::ALL);
            }
            (Spot::Routes(switch), _) if stack == StackId::TOO_DEEP => {
                self.arc(stack, Spot::Inside(switch), Set::ALL);
            }
            (Spot::Routes(switch), Some(packet)) => {
                for (route, set) in packet.routes(&mut self.walker.bdd, class, view.side, switch) {
                    self.route(stack, switch, route, set);
                }
            }
            (Spot::Ingress(ingress), _) => {
                let barred = view.ingress_acl(ingress).barred.as_ref();
                let Acting { actions, filters, rest } =
                    self.walker.acting(view, class, packet, spot);
                for (place, (action, set)) in actions.iter().enumerate() {
                    let known = self.graph.endings.len();
                    self.act(stack, ingress.switch, action, barred, *set);
                    self.graph.endings[known..]
                        .iter_mut()
                        .for_each(|it| it.by_filter = place < filters);
                }
                match barred {
                    Some(_) => self.end(ingress.switch, End::NoRoute, rest),
                    None => self.arc(stack, Spot::Routes(ingress.switch), rest),
                }
            }
            (Spot::EcmpSet(ecmp_set), _) => {
                let next_hops = Vec::from_iter(self.walker.ecmp_sets.next_hops(ecmp_set));
                let nesting = &mut self.walker.nesting;
                let is_first = self.sample.as_mut().zip(packet).is_none_or(|(it, packet)| {
                    it.is_first_at(ecmp_set, &packet.fixed.unwrap_or_default(), &nesting.aim)
                });
                let ways = match is_first {
                    true => nesting.ways(stack.depth(), next_hops.len()),
                    false => nesting.one_of(next_hops.len()),
                };
                for next_hop in next_hops.into_iter().take(ways) {
                    let permitted = self.walker.permitted(view, class, packet, next_hop);
                    if let Some(departure) = next_hop.departure {
                        self.end(departure.switch, End::Denied, !permitted);
                    }
                    match next_hop.to {
                        Target::Ingress(ingress) => {
                            self.arc(stack, Spot::Ingress(ingress), permitted)
                        }
                        Target::Edge(switch) => self.end(switch, End::Delivered, permitted),
                        Target::Unlinked(switch) => self.end(switch, End::UnlinkedPort, permitted),
                    }
                }
            }
        }
    }
}
