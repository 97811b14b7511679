//! Finds the causes that one cube's packet has at a place, and argues that it has no others.
//!
//! A path that shows one comes from a start to a *seed*, a node at the place, before any rewrite. Its
//! end or its cycle lies in the seed's *region*: the seed itself, or what it leads to.

use std::collections::BTreeMap;

use hopcheck_model::{End, Header, Kind, Row, Stage, SwitchId, Violation};
use hopcheck_tables::{Cube, Dest, Does, Side::After};
use smallvec::SmallVec;

use super::cause::{Cause, Denier};
use super::{Causes, Excuse, Ground, Inquiry, Place, Seeks};
use crate::argument::{Argument, Claim, Endings, Role};
use crate::cycles::{CycleStep, components, depth};
use crate::examine::Finding;
use crate::graph::{Ends, Node, NodeId};
use crate::packet::PLAIN;
use crate::reach::{Goal, Reach, Seen, Visit, Way};
use crate::upstream::{Turn, upstream};
use crate::{Site, witness};

/// What a cube is searched for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sought<'a> {
    AllClasses,
    /// The causes of its headers that lie in no longer prefix than all of it does.
    OwnClass,
    /// These causes, for a cube of one header.
    Witnesses(&'a [Cause]),
}

/// A cause of the packet.
pub(super) struct Sighting {
    pub cause: Cause,
    /// The place among the region's visits of the node that shows it.
    visit: usize,
    step: Option<CycleStep>,
    is_wanted: bool,
}

#[derive(Default)]
pub(super) struct Survey {
    pub sightings: Vec<Sighting>,
    /// Whether it is a fault that an entry has no route, if that was asked.
    pub needs_a_route: bool,
    /// The switches of each of the region's cycles, sought or not.
    pub cycles: Vec<Vec<SwitchId>>,
    /// The way from a start to each seed of the region.
    ways: Vec<Way>,
    region: Vec<Visit>,
    /// Headers that may fare otherwise although they break no premise.
    pub cubes: Vec<Cube>,
    /// Whether it holds only for the classes with no other exits than the cube's own.
    pub rests_on_the_exits: bool,
    /// Whether a header that meets more denies may have a cause that the packet lacks.
    pub denies_may_matter: bool,
    /// Whether it says nothing of the longer prefixes inside the cube.
    pub is_of_one_class: bool,
}

pub(super) struct Surveyor<'a, 'r> {
    pub reach: &'a mut Reach<'r>,
    pub argument: &'a mut Argument,
    pub ground: Ground<'a>,
    pub inquiry: Inquiry,
    pub known: &'a mut Causes,
    pub sites: &'a [Site],
    pub listed: &'a [Cause],
    pub sought: Sought<'a>,
    pub survey: Survey,
    /// All that the entries that deliver lead to, once that has been claimed.
    pub fellows: Option<Seen>,
    /// Whether its prefix is local, for other losses and for a missing route, once that is known.
    pub is_local: [Option<bool>; 2],
}

enum Back {
    Found(Way),
    /// No node passes. These are the entries that lead there, and it is claimed that no others do.
    Entries(Vec<NodeId>),
    TooFar,
}

type Nodes = SmallVec<[NodeId; 4]>;

impl Surveyor<'_, '_> {
    pub fn run(mut self) -> Survey {
        if let Inquiry { seeks: Seeks::MissingRoute, place: Place::At(switch), .. } = self.inquiry
            && self.is_settled(&Cause::Loss(switch, End::NoRoute, None))
        {
            return self.survey;
        }
        let mut seeds = self.seeds();
        let mut region = self.region(&seeds);
        let mut sightings = self.sightings(&region);
        if !sightings.is_empty() && self.drop_those_that_need_a_delivery(&mut sightings, &region) {
            // Such a seed is all of its own region.
            let is_alone =
                matches!(self.inquiry.place, Place::At(_)) && self.inquiry.kind != Kind::Loop;
            let (count, mut ways) = (seeds.len(), Vec::new());
            seeds.retain(|&mut seed| {
                is_alone && sightings.iter().all(|it| region[it.visit].node != seed)
                    || self.way_to(seed).map(|way| ways.push(way)).is_some()
            });
            if seeds.len() < count {
                region = self.region(&seeds);
                sightings = self.sightings(&region);
                self.drop_those_that_need_a_delivery(&mut sightings, &region);
            }
            self.survey.ways = ways;
        }
        self.claim(&region);
        self.survey.is_of_one_class |= !sightings.is_empty();
        Survey { sightings, region, ..self.survey }
    }

    /// Likewise, wherever packets start. A deny still counts only if some exit delivers.
    pub fn scout(mut self) -> Survey {
        if self.inquiry.place == Place::Unrouted {
            self.survey.needs_a_route = !self.is_local(End::NoRoute) && self.is_wanted();
        }
        let seeds = self.seeds();
        let region = self.region(&seeds);
        let mut sightings = self.sightings(&region);
        if self.inquiry.kind == Kind::Inconsistent && !sightings.is_empty() {
            let (exits, others) = self.exits();
            if exits.is_empty() {
                self.survey.rests_on_the_exits = true;
                self.claim_no_exit(&others);
                sightings.clear();
            }
        }
        self.claim(&region);
        Survey { sightings, ..self.survey }
    }

    fn seeds(&mut self) -> Nodes {
        let graph = &mut self.reach.graph;
        if self.inquiry.place == Place::Anywhere {
            let all: Nodes = graph.tables.switch_ids().flat_map(|it| graph.nodes_at(it)).collect();
            return all.into_iter().filter(|&node| !graph.node(node).crossed).collect();
        }
        let mut seeds: Nodes = self.sites.iter().flat_map(|it| graph.nodes_at(it.switch)).collect();
        if self.inquiry.seeks == Seeks::CausesOfTunnels {
            // A tunnel may begin at the switch, past its filters.
            seeds.extend(self.sites.iter().map(|it| graph.past_and_unbound(it.switch)[0]));
        }
        if self.inquiry.kind != Kind::Loop {
            seeds.retain(|&mut it| graph.node(it).crossed || graph.entry(After, it).is_some());
        }
        if let Place::Rewritten(_) = self.inquiry.place {
            seeds.retain(|&mut node| {
                let rewrites = self.reach.graph.hop(After, node).does == Does::Rewrite;
                if !rewrites {
                    self.argument.claim(After, node, Claim::Lacks(Endings::empty()));
                }
                rewrites
            });
        }
        seeds
    }

    /// The seeds come first.
    fn region(&mut self, seeds: &[NodeId]) -> Vec<Visit> {
        let Place::At(_) = self.inquiry.place else {
            return self.reach.flood(After, seeds.iter().copied());
        };
        let mut visits: Vec<_> = seeds.iter().map(|&node| Visit { node, from: None }).collect();
        let (mut seen, mut place) = (Seen::default(), 0);
        seeds.iter().for_each(|&node| _ = seen.insert(node));
        // A cycle through the switch has only nodes that lead back to it.
        while self.inquiry.kind == Kind::Loop && place < visits.len() {
            for arc in self.reach.graph.arcs(After, visits[place].node) {
                if seen.insert(arc.to) && self.reach.ask(After, arc.to, Goal::Site) {
                    visits.push(Visit { node: arc.to, from: Some((place, arc.port)) });
                }
            }
            place += 1;
        }
        visits
    }

    /// Whether no header of the cube can add to what is known of a cause, but for the survey's `cubes`.
    fn is_settled(&mut self, cause: &Cause) -> bool {
        let (tables, packet) = (self.reach.graph.tables, self.reach.graph.packet(PLAIN));
        let is_known = |dest| self.known.has(tables, cause, dest);
        let is_listed = match self.sought {
            Sought::Witnesses(causes) => !causes.contains(cause),
            _ if self.inquiry.seeks == Seeks::MissingRoute && cause.end() != End::NoRoute => true,
            _ if self.listed.contains(cause) || self.known.spares(cause) => true,
            _ if self.inquiry.seeks == Seeks::CausesOfTunnels => false,
            Sought::OwnClass => is_known(packet.dest),
            Sought::AllClasses => {
                let most = self.ground.fewest_broad;
                let inner = tables.layers.count_inside(packet.dest, packet.chain[0], most);
                inner < most
                    && is_known(packet.dest)
                    && (inner == 0 || tables.layers.inside(packet.dest).all(|it| is_known(it.0)))
            }
        };
        is_listed || self.is_excused(cause)
    }

    /// The excuse's exceptions are left to be searched by themselves.
    fn is_excused(&mut self, cause: &Cause) -> bool {
        let Some(all) = self.ground.excuses.map(|it| it.of(cause)) else { return false };
        let cube = self.reach.graph.packet(PLAIN).inner;
        let holds =
            |it: &&Excuse| it.cube.covers(&cube) && !it.except.iter().any(|it| it.covers(&cube));
        let Some(excuse) = all.iter().find(holds) else { return false };
        self.survey.cubes.extend(excuse.except.iter().filter_map(|it| it.and(&cube)));
        true
    }

    fn is_sought(&mut self, cause: &Cause) -> bool {
        if self.is_settled(cause) {
            self.known.note_sighting(cause);
            return false;
        }
        !(self.ground.excuses.is_some() && self.is_a_links_own(cause.end()))
    }

    fn sightings(&mut self, region: &[Visit]) -> Vec<Sighting> {
        let mut all = Vec::new();
        for (visit, &Visit { node, .. }) in region.iter().enumerate() {
            let cause = Cause::at(&mut self.reach.graph, node, self.inquiry.kind);
            let step = Some(CycleStep { from: node, arc: None });
            all.extend(cause.map(|cause| Sighting { cause, visit, step, is_wanted: false }));
        }
        if self.inquiry.kind == Kind::Loop {
            self.add_cycles(region, &mut all);
        }
        all.retain(|it| self.is_sought(&it.cause));
        all
    }

    fn add_cycles(&mut self, region: &[Visit], all: &mut Vec<Sighting>) {
        let graph = &mut self.reach.graph;
        let mut places = vec![usize::MAX; graph.len()];
        region.iter().enumerate().for_each(|(place, it)| places[it.node as usize] = place);
        let arcs: Vec<_> = region.iter().map(|it| graph.arcs(After, it.node)).collect();
        let next = |place: usize| {
            let all = arcs[place].iter().map(|arc| (places[arc.to as usize], *arc));
            all.filter(|it| it.0 != usize::MAX)
        };
        let component = components(region.len(), |place| next(place).map(|it| it.0));
        let component = &component;
        let round =
            |place: usize| next(place).filter(move |it| component[it.0] == component[place]);
        let mut knots = BTreeMap::<usize, Vec<usize>>::new();
        for place in (0..region.len()).filter(|&place| round(place).next().is_some()) {
            knots.entry(component[place]).or_default().push(place);
        }
        for members in knots.into_values() {
            // Whether a link has been crossed is no part of a state.
            let first = graph.node(region[members[0]].node);
            let twin = Node { crossed: true, ..first };
            if !first.crossed && region.iter().any(|it| graph.node(it.node) == twin) {
                continue;
            }
            let switch = |place: usize| graph.node(region[place].node).switch;
            let mut switches: Vec<SwitchId> = members.iter().map(|&it| switch(it)).collect();
            switches.sort_unstable();
            switches.dedup();
            self.survey.cycles.push(switches.clone());
            // A header with fewer arcs may go round fewer of the switches.
            let has_one_way =
                |&place: &usize| round(place).all(|a| round(place).all(|b| a.0 == b.0));
            let alternates = |&place: &usize| round(place).all(|it| switch(it.0) != switch(place));
            if !(switches.len() == 2 && members.iter().all(alternates)
                || members.iter().all(has_one_way))
            {
                self.survey.denies_may_matter = true;
                members.iter().for_each(|&it| {
                    self.argument.claim(After, region[it].node, Claim::Exactly);
                });
            }
            let lowest = members.iter().min_by_key(|&&it| depth(graph, region[it].node));
            let visit = *lowest.expect("a knot has members");
            let arc = round(visit).next().map(|it| it.1);
            let step = Some(CycleStep { from: region[visit].node, arc });
            all.push(Sighting { cause: Cause::Cycle(switches), visit, step, is_wanted: false });
        }
    }

    /// Says whether any are left.
    fn drop_those_that_need_a_delivery(
        &mut self,
        sightings: &mut Vec<Sighting>,
        region: &[Visit],
    ) -> bool {
        if self.inquiry.kind == Kind::Loop {
            return true;
        }
        let is_wanted = std::cell::OnceCell::new();
        sightings.retain_mut(|it| {
            let node = region[it.visit].node;
            let dead_ends = Goal::DeadEnd.ends(self.reach.graph.node(node));
            let is_dead_end = self.inquiry.kind == Kind::BlackHole
                && self.reach.graph.hop(After, node).ends.intersects(dead_ends);
            // Only a witness says which of the two it is.
            it.is_wanted = (matches!(self.sought, Sought::Witnesses(_)) || !is_dead_end)
                && !self.is_local(it.cause.end())
                && *is_wanted.get_or_init(|| self.is_wanted());
            it.is_wanted || is_dead_end
        });
        !sightings.is_empty()
    }

    fn exit_switches(&self) -> Vec<SwitchId> {
        let (tables, packet) = (self.reach.graph.tables, self.reach.graph.packet(PLAIN));
        match self.ground.exits {
            Some(exits) => exits.of(tables, &packet.probe.cube, &packet.chain),
            None => tables.switch_ids().collect(),
        }
    }

    pub(super) fn exit_nodes(&mut self) -> Vec<NodeId> {
        let (switches, graph) = (self.exit_switches(), &mut self.reach.graph);
        let lists = |&it| graph.tables.switch(it).filters.lists(Stage::In).count();
        graph.store.work += switches.iter().map(lists).sum::<usize>() * 2;
        switches.into_iter().flat_map(|it| graph.nodes_at(it)).collect()
    }

    /// Those of them that deliver, and the others. Every path that delivers has one of the first.
    fn exits(&mut self) -> (Nodes, Nodes) {
        self.exit_nodes().into_iter().partition(|&it| self.reach.ask(After, it, Goal::Delivered))
    }

    fn claim_no_delivery(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.argument.rely(self.reach, After, node, Goal::Delivered, Role::Any);
        }
    }

    /// Claims that nodes deliver nothing themselves, nor by way of their own rewrites.
    fn claim_no_exit(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            match self.reach.graph.hop(After, node).does {
                Does::Rewrite => self.claim_no_delivery(&[node]),
                _ => self.argument.claim(After, node, Claim::Lacks(Endings::EXIT)),
            }
        }
    }

    /// If it isn't, that is claimed.
    fn is_wanted(&mut self) -> bool {
        if self.exit_switches().into_iter().any(|switch| {
            let origin = self.reach.graph.origin(switch);
            self.reach.ask(After, origin, Goal::Delivered) && is_start(self.reach, origin)
        }) {
            return true;
        }
        let (exits, others) = self.exits();
        self.survey.rests_on_the_exits = true;
        self.claim_no_exit(&others);
        self.is_reached_from_a_start(&exits)
    }

    /// If none of the nodes is, that is claimed.
    pub(super) fn is_reached_from_a_start(&mut self, nodes: &[NodeId]) -> bool {
        matches!(self.back(nodes, usize::MAX, is_start), Back::Found(_))
    }

    /// Goes back from some nodes to one that passes a test, and looks at no more than `most`.
    fn back(
        &mut self,
        from: &[NodeId],
        most: usize,
        mut test: impl FnMut(&mut Reach, NodeId) -> bool,
    ) -> Back {
        let mut met = Vec::new();
        let turn = |reach: &mut Reach, _: &mut Argument, node, _| {
            met.push(node);
            if met.len() > most || test(reach, node) { Turn::Found } else { Turn::GoOn }
        };
        match upstream((self.reach, self.argument), After, from, turn) {
            Some(_) if met.len() > most => Back::TooFar,
            Some(way) => Back::Found(way),
            None => {
                met.retain(|&node| self.reach.graph.entry(After, node).is_some());
                Back::Entries(met)
            }
        }
    }

    /// A way to a seed from a start whose paths count. If there is none, that is claimed.
    fn way_to(&mut self, seed: NodeId) -> Option<Way> {
        let kind = self.inquiry.kind;
        let counts = |reach: &mut Reach, node| match kind {
            Kind::Loop => is_start(reach, node),
            _ => {
                reach.graph.entry(After, node).is_some()
                    && (kind == Kind::BlackHole || reach.ask(After, node, Goal::Delivered))
            }
        };
        // Where no entry both delivers and comes to a deny, mostly few do one or the other.
        let mut most =
            if kind == Kind::Inconsistent { self.ground.fewest_broad } else { usize::MAX };
        loop {
            let earlier = self.argument.begin_apart();
            match self.back(&[seed], most, counts) {
                Back::Found(way) => return Some(way),
                Back::Entries(entries) => {
                    if kind == Kind::Inconsistent {
                        let own = self.argument.premises[earlier..].iter_mut();
                        own.filter(|it| {
                            !it.claim.is_of_routes() && !self.reach.graph.node(it.node).crossed
                        })
                        .for_each(|it| it.role = Role::Departure);
                        self.argument.begin_apart();
                    }
                    for entry in entries {
                        let role = if entry == seed { Role::Any } else { Role::Departure };
                        self.argument.rely(self.reach, After, entry, Goal::Delivered, role);
                    }
                    return None;
                }
                Back::TooFar if self.is_apart_from_deliveries(seed, most * 4) => return None,
                Back::TooFar => most = most * 4 + 1,
            }
        }
    }

    /// Whether few nodes deliver, and no entry among them leads to the seed. If so, that is claimed.
    fn is_apart_from_deliveries(&mut self, seed: NodeId, most: usize) -> bool {
        if self.fellows.is_none() {
            if self.exit_switches().len() > most || self.exit_nodes().len() > most {
                return false;
            }
            let (exits, others) = self.exits();
            let Back::Entries(entries) = self.back(&exits, most, |_, _| false) else {
                return false;
            };
            self.survey.rests_on_the_exits = true;
            self.claim_no_exit(&others);
            let mut fellows = Seen::default();
            for Visit { node, .. } in self.reach.flood(After, entries) {
                fellows.insert(node);
                self.claim_no_more_arcs(node);
            }
            self.fellows = Some(fellows);
        }
        self.fellows.as_ref().is_some_and(|it| !it.has(seed))
    }

    pub(super) fn claim_no_more_arcs(&mut self, node: NodeId) {
        let links = self.reach.graph.switch(node).wiring(After).links.clone();
        self.argument.claim(After, node, Claim::Avoids(links));
    }

    /// Claims that the region gets no larger, and that its nodes have no other causes.
    fn claim(&mut self, region: &[Visit]) {
        let Inquiry { kind, place, length, .. } = self.inquiry;
        let is_local = matches!(place, Place::At(_));
        for &Visit { node: id, .. } in region {
            let node = self.reach.graph.node(id);
            // A cycle through the switch has one of its nodes that a link leads to.
            if kind == Kind::Loop && is_local && !node.crossed {
                continue;
            }
            if kind == Kind::Loop || !is_local {
                self.claim_no_more_arcs(id);
            }
            if kind == Kind::Loop && is_local {
                for arc in self.reach.graph.arcs(After, id) {
                    if !self.reach.ask(After, arc.to, Goal::Site) {
                        self.argument.rely(self.reach, After, arc.to, Goal::Site, Role::Any);
                    }
                }
            }
            let mut sought = Endings::empty();
            match kind {
                Kind::Loop => continue,
                Kind::BlackHole => {
                    let mut loss = |end| !self.is_settled(&Cause::Loss(node.switch, end, None));
                    // Each null route is a cause of its own.
                    let has_routes = !is_local || length.is_none();
                    sought.set(Endings::DISCARD, has_routes || loss(End::Discard));
                    sought.set(Endings::NO_LIVE_PORT, loss(End::NoLivePort));
                    sought.set(Endings::UNLINKED, loss(End::UnlinkedPort));
                }
                _ => {
                    let mut deny = |denier| !self.is_settled(&Cause::Deny(node.switch, denier));
                    sought.set(Endings::IN_DENY, node.crossed && deny(Denier::InFilter));
                    sought.set(Endings::ROUTE_DENY, !is_local && deny(Denier::Route));
                    sought.set(Endings::OUT_DENY, deny(Denier::OutFilter));
                }
            }
            self.argument.claim(After, id, Claim::Lacks(sought));
            // A header whose `dst` is the one that was set has only been leaked.
            let graph = &mut self.reach.graph;
            if graph.hop(After, id).ends.contains(Ends::DISCARD) {
                let (own, plain) = (graph.packet(node.packet), graph.packet(PLAIN));
                let same = Cube::from(Dest { vrf: plain.dest.vrf, ..own.dest }).and(&plain.inner);
                let is_moved = own.outer.is_empty() && own.dest.vrf != plain.dest.vrf;
                self.survey.cubes.extend(same.filter(|it| is_moved && *it != plain.inner));
            }
        }
    }
}

fn is_start(reach: &mut Reach, node: NodeId) -> bool {
    reach.graph.start(After, node).is_some()
}

impl Survey {
    /// Lists its sightings. It must be of this header alone.
    pub fn record(self, reach: &mut Reach, (header, around): (&Header, Dest), known: &mut Causes) {
        let tables = reach.graph.tables;
        for sighting in &self.sightings {
            let witness = || self.witness(reach, header, sighting);
            known.add(tables, sighting.cause.clone(), (header, around), witness);
        }
    }

    pub fn causes(&self) -> Vec<Cause> {
        self.sightings.iter().map(|it| it.cause.clone()).collect()
    }

    fn witness(&self, reach: &mut Reach, header: &Header, sighting: &Sighting) -> Violation {
        let rest = Way::to(&self.region, sighting.visit);
        let first = self.ways.iter().find(|way| way.last == rest.first());
        let way = first.expect("each seed has its way").joined(&rest);
        let row = if sighting.is_wanted { Row::At } else { Row::DeadEnd };
        let (kind, finding) = match (sighting.cause.end(), sighting.step) {
            (End::Loop, Some(step)) => (Kind::Loop, Finding::On { way, step }),
            (End::Denied, _) => (Kind::Inconsistent, Finding::Denial { way }),
            _ => (Kind::BlackHole, Finding::Loss { row, way, goal: Goal::Lost }),
        };
        let mut witness = witness::witness(reach, header, kind, finding);
        witness.blame_the_last_rule();
        witness
    }
}
