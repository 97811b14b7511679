//! The nodes that the step changed.

use hopcheck_model::{Header, Key, SwitchId};
use hopcheck_tables::{Cube, Dest, Does, PortId, PortMask, Side, Sided, Tables};
use smallvec::SmallVec;

use crate::Suspect;
use crate::argument::{Argument, Role};
use crate::graph::{Ends, Graph, Leg, NodeId};
use crate::packet::PLAIN;
use crate::reach::{Goal, Reach};

/// A path that differs between the sides is the same up to one of these nodes.
#[derive(Default)]
pub(crate) struct Changed {
    /// All the plain nodes of the switches that were looked at, changed or not.
    pub looked_at: SmallVec<[NodeId; 8]>,
    /// Those that have an arc or an end after the step that they lacked.
    pub gaining: SmallVec<[NodeId; 4]>,
    /// Those that lose an arc, or a delivery.
    pub losing: SmallVec<[NodeId; 4]>,
    /// The entries that the step made.
    pub new_entries: Vec<(NodeId, Option<PortId>)>,
    /// Their nodes, and those of the other starts that it made.
    pub new_starts: Vec<NodeId>,
    /// Whether one of the nodes rewrites. It counts as gaining and losing, since the step may have
    /// changed what lies beyond it.
    pub has_rewrites: bool,
}

impl Changed {
    pub fn of(graph: &mut Graph, suspect: &Suspect) -> Self {
        let (mut changed, tables) = (Self::default(), graph.tables);
        let is_new_vrf = !graph.store.packets.exist(Side::Before);
        let others = tables.switch_ids().filter(|_| is_new_vrf);
        let others = others.take(if is_new_vrf { usize::MAX } else { 0 });
        let others = others.chain(rewriters(graph, suspect).into_iter().filter(|_| !is_new_vrf));
        let others = others.filter(|&it| !tables.switch(it).is_touched);
        for switch in tables.delta.switches.iter().copied().chain(others) {
            let nodes = graph.nodes_at(switch);
            nodes.iter().for_each(|&id| changed.look_at(graph, id));
            changed.looked_at.extend(nodes);
            if tables.delta.edited {
                changed.note_new_starts(graph, switch, is_new_vrf);
            }
        }
        changed
    }

    /// Drops the nodes that the step didn't change, and whose rewritten packets come to none that it did.
    pub fn drop_far_rewriters(
        &mut self,
        reach: &mut Reach,
        argument: &mut Argument,
        is_preimage: bool,
    ) {
        if !self.has_rewrites || reach.graph.tables.delta.edited {
            return;
        }
        self.gaining.retain(|&mut id| {
            let (switch, hop) = (reach.graph.switch(id), reach.graph.hop(Side::After, id));
            let tunnels =
                hop.does == Does::Rewrite && !switch.actions.rewrite(hop.action).encap.is_empty();
            let is_near = switch.is_touched
                || (is_preimage || tunnels)
                    && (reach.ask(Side::After, id, Goal::Change)
                        || argument.rely(reach, Side::After, id, Goal::Change, Role::Root));
            self.losing.retain(|&mut it| is_near || it != id);
            is_near
        });
    }

    pub fn leave_out(&mut self, graph: &Graph, switches: &[SwitchId]) {
        let stays = |id: &mut NodeId| !switches.contains(&graph.node(*id).switch);
        self.looked_at.retain(stays);
        self.gaining.retain(stays);
        self.losing.retain(stays);
    }

    pub fn look_at(&mut self, graph: &mut Graph, id: NodeId) {
        let hops = Sided::from_fn(|side| graph.hop(side, id).clone());
        let rewrites = hops.before.does == Does::Rewrite || hops.after.does == Does::Rewrite;
        self.has_rewrites |= rewrites;
        let (none, switch) = (Leg::default(), graph.switch(id));
        let legs =
            Sided::from_fn(|side| hops[side].legs.clone().next().map_or(&none, |it| graph.leg(it)));
        let wirings = Sided::from_fn(|side| switch.wiring(side));
        let is_moved = |ports: &PortMask| {
            graph.tables.delta.edited
                && ports.iter().any(|it| wirings.before.face(it) != wirings.after.face(it))
        };
        // Ports count even where they deny, since a narrower permit may open them.
        let exceeds = |own: &Leg, other: &Leg| {
            !own.live.is_within(&other.live)
                || own.live.minus(&own.denied).meets(&other.denied)
                || is_moved(&own.live)
        };
        // An end by a port may be denied to some headers, and the same end by an action is not.
        let is_unlike = rewrites || hops.before.does != hops.after.does;
        if is_unlike
            || !hops.before.ends.contains(hops.after.ends)
            || exceeds(legs.after, legs.before)
        {
            self.gaining.push(id);
        }
        let lost_ends = hops.before.ends - hops.after.ends;
        if is_unlike || lost_ends.contains(Ends::DELIVERED) || exceeds(legs.before, legs.after) {
            self.losing.push(id);
        }
    }

    fn note_new_starts(&mut self, graph: &mut Graph, switch: SwitchId, is_new_vrf: bool) {
        let [before, after] = Side::BOTH.map(|side| graph.tables.switch(switch).wiring(side));
        let (origin, first) = (graph.origin(switch), self.new_entries.len());
        if after.is_source && (is_new_vrf || !before.is_source) {
            self.new_entries.push((origin, None));
        }
        for port in after.edges.iter().filter(|&port| is_new_vrf || !before.edges.has(port)) {
            self.new_entries.push((graph.arrival(PLAIN, switch, port, false), Some(port)));
        }
        let is_new_start = after.is_present && (is_new_vrf || !before.is_present);
        for id in
            self.new_entries[first..].iter().map(|it| it.0).chain(is_new_start.then_some(origin))
        {
            self.looked_at.push(id);
            self.gaining.push(id);
            self.new_starts.push(id);
        }
    }
}

/// The switches at which the plain packet may be rewritten. With bounds, a rule for only some of its
/// headers is another suspect's concern.
fn rewriters(graph: &Graph, suspect: &Suspect) -> Vec<SwitchId> {
    let (tables, packet, is_bounded) =
        (graph.tables, graph.packet(PLAIN), suspect.bounds.is_some());
    let acts = |own: &Cube| match is_bounded {
        true => own.covers(&packet.inner),
        false => own.overlaps(&packet.inner),
    };
    let listed = suspect.rewriters.iter().filter(|it| acts(&it.0));
    let mut switches: Vec<SwitchId> = listed.flat_map(|it| &it.1).copied().collect();
    let layers = packet.chain.iter().map(|&id| &tables.layers[id]);
    for layer in layers.filter(|it| is_bounded && it.notes.has_rewrites) {
        if !Cube::from(layer.dest).covers(&suspect.cube) {
            let members = layer.members().map(|it| it.switch());
            switches.extend(
                members.filter(|&it| tables.switch(it).actions.rewrites().next().is_some()),
            );
        }
    }
    switches.sort_unstable();
    switches.dedup();
    switches
}

/// The part of a cube for which a rule that [`rewriters`] leaves out would count, and that holds a header.
pub(crate) fn rewritten_part(
    tables: &Tables,
    suspect: &Suspect,
    cube: &Cube,
    header: &Header,
) -> Option<Cube> {
    let layers = &tables.layers;
    let chain = layers.chain(layers.over(Dest::host(Key::of(header))));
    let routes = chain.iter().rev().map(|&id| &layers[id]).filter(|it| it.notes.has_rewrites);
    let mut rules = routes.map(|it| it.dest.into()).chain(suspect.rewriters.iter().map(|it| it.0));
    rules.find(|it: &Cube| it.holds(header) && !it.covers(cube))?.and(cube)
}
