//! Where a class's packets may be, if unmodelled rules may send theirs anywhere.
//!
//! A packet may be in any state as it starts. Once it has been rewritten, it goes by the tables until
//! it meets a rule, and may then be in any state with the headers that it has there.

use foldhash::HashMap;
use hopcheck_model::SwitchId;

use crate::sets::{Bdd, Set};
use crate::store::{Ingress, StackId, View};
use crate::walk::{Class, Graph, Mask, Packet, Spot, Vertex, Walker};

pub(super) struct Roaming {
    pub graph: Graph,
    /// By vertex, the headers that may come to it.
    pub arriving: Vec<Set>,
    /// By switch, those that may meet a rule there after a rewrite, or as they are rewritten.
    pub met: HashMap<SwitchId, Set>,
}

impl Roaming {
    /// Packets are followed as they start at `starts`. It has all that may come to `watched`, if the
    /// starts include every switch that rewrites them.
    pub fn new<'p>(
        walker: &mut Walker,
        (view, class): (View<'p>, &Class<'p>),
        rules: &Mask,
        starts: &[SwitchId],
        watched: &[SwitchId],
    ) -> Self {
        let mut strays = HashMap::<StackId, Set>::default();
        loop {
            let plain = starts.iter().map(|&switch| (StackId::PLAIN, switch, Set::ALL));
            let strayed = strays.iter().flat_map(|(&stack, &set)| {
                let turning = turning_points(view, class, rules, stack);
                turning
                    .into_iter()
                    .chain(watched.iter().copied())
                    .map(move |switch| (stack, switch, set))
            });
            let present = plain.chain(strayed).filter(|it| view.network.has_switch(it.1));
            let roots = Vec::from_iter(present.flat_map(|(stack, switch, set)| {
                states(view, switch, stack).map(move |root| (root, set))
            }));
            let graph = Graph::explore(walker, view, class, roots.iter().map(|it| it.0));
            let seeds = roots.iter().map(|&(root, set)| (graph.id(root), set));
            let arriving = graph.forward(&mut walker.bdd, seeds, |_| true);
            let (mut met, mut grew) = (HashMap::<_, Set>::default(), false);
            for (id, &arriving) in arriving.iter().enumerate() {
                let vertex = graph.vertex(id);
                let Some(switch) = vertex.switch() else { continue };
                for (stack, set) in rules.meetings(walker, view, class, vertex) {
                    let set = walker.bdd.and(set, arriving);
                    if stack != StackId::PLAIN && !set.is_empty() {
                        walker.bdd.grow_by(met.entry(switch).or_default(), set);
                        grew |= walker.bdd.grow_by(strays.entry(stack).or_default(), set);
                    }
                }
            }
            if !grew || walker.bdd.exhausted() {
                return Self { graph, arriving, met };
            }
        }
    }

    /// The headers that may meet a rule anywhere. `matched` are those that one matches as they start.
    pub fn doubted(&self, bdd: &mut Bdd, matched: Set) -> Set {
        self.met.values().fold(matched, |all, &set| bdd.or(all, set))
    }
}

/// The headers that come to one of a switch's rules, from some state of it, as they start.
pub(super) fn meeting_at(
    walker: &mut Walker,
    (view, class): (View, &Class),
    rules: &Mask,
    switch: SwitchId,
) -> Set {
    let own = rules.rules[&switch].iter().filter(|it| class.restrict(&it.0).is_some());
    let mut all =
        class.set_of(&mut walker.bdd, own.clone().filter(|it| it.1.is_none()).map(|it| &it.0));
    if own.clone().any(|it| it.1.is_some()) && view.network.has_switch(switch) {
        for state in states(view, switch, StackId::PLAIN) {
            let met = rules.meetings(walker, view, class, state).into_iter();
            met.filter(|it| it.0 == StackId::PLAIN)
                .for_each(|it| _ = walker.bdd.grow_by(&mut all, it.1));
        }
    }
    all
}

/// Likewise, at any switch.
pub(super) fn meeting(walker: &mut Walker, on: (View, &Class), rules: &Mask) -> Set {
    let sets = Vec::from_iter(rules.rules.keys().map(|&it| meeting_at(walker, on, rules, it)));
    walker.bdd.union(&sets)
}

/// Every state of a switch, for the packets with one stack.
pub(super) fn states(view: View, switch: SwitchId, stack: StackId) -> impl Iterator<Item = Vertex> {
    let ingresses = 0..view.config(switch).arrivals.ways.len() as u32;
    let ingresses = ingresses.map(move |index| Spot::Ingress(Ingress { switch, index }));
    ingresses.chain([Spot::Routes(switch)]).map(move |spot| Vertex::at(stack, spot))
}

/// The switches at which a stray packet may be rewritten or meet a rule. From any other, it comes only
/// to more states with the same stack.
fn turning_points(view: View, class: &Class, rules: &Mask, stack: StackId) -> Vec<SwitchId> {
    let packet = Packet::new(class, stack);
    let rewrites = |route| class.plane.rewrite(route).is_some();
    let switches = view.network.switches().map(|it| it.0).filter(|&switch| {
        rules.rules.contains_key(&switch)
            || !view.config(switch).plain_ingresses
            || packet.all_routes(view.side, switch).flatten().any(rewrites)
    });
    switches.collect()
}
