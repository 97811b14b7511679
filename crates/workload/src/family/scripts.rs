//! What happens to one spare address, step by step: a fault and its repair, a detour, or a move.
//!
//! The address has no finding before its script or after it. A fault lies on a pinned path from an
//! entry, so whatever else changes, some packet meets it.

use super::Drawn;
use super::addresses::DrawnBlock;
use super::graph::{Role, edge_port};
use super::lists::priority;
use super::specifics::{self, Rules};
use crate::fabric::{Hops, Rng};
use crate::kinds::{BLACK_HOLE, INCONSISTENT, Kinds, LOOP};
use crate::rule::{self, UNPLUGGED};
use crate::wave::Planned;
use foldhash::HashMap;
use hopcheck_model::{Action, Filter, Op, Stage};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::collections::VecDeque;

/// The steps that set something up, and those that take it down again.
pub struct Script {
    pub forth: Vec<Planned>,
    pub back: Vec<Planned>,
}

impl Drawn {
    /// Installs the last rule first, and removes it last.
    fn make_before_break(&self, block: &DrawnBlock, slot: u32, rules: &Rules) -> Script {
        let set = |(switch, hops): &(usize, Hops)| {
            Planned::safe(*switch, vec![self.route(*switch, block, slot, hops)])
        };
        let delete = Op::DeleteRoute { vrf: block.space.vrf, dst: block.specific(slot) };
        let back = rules.iter().map(|rule| Planned::safe(rule.0, vec![delete.clone()])).collect();
        Script { forth: rules.iter().rev().map(set).collect(), back }
    }

    /// The address takes a detour from this switch, or moves to a site nearby.
    pub fn reroute(
        &self,
        switch: usize,
        block: &DrawnBlock,
        slot: u32,
        rng: &mut Rng,
    ) -> Option<Script> {
        let (graph, flood) = (&self.graph, self.plan.flood(block));
        let mut rules = Rules::new();
        if block.flood != 0 && rng.random() {
            let distances = graph.distances(flood.origin);
            let home = graph.sites.choose_multiple(rng, 16).min_by_key(|&&it| distances[it])?;
            specifics::moved(graph, flood, *home, &mut rules, rng);
        } else if graph.nodes[switch].role == Role::Relay {
            let climb = rng.random_range(0..=2);
            rules = specifics::along(graph, &specifics::detour(graph, flood, switch, climb, rng)?);
        }
        (1..=12).contains(&rules.len()).then(|| self.make_before_break(block, slot, &rules))
    }

    /// The last step forth is the unsafe one.
    pub fn fault(&self, block: &DrawnBlock, slot: u32, rng: &mut Rng) -> Script {
        let (graph, flood) = (&self.graph, self.plan.flood(block));
        let midway = self.draw.state.midway;
        let mut site = flood.origin;
        if midway {
            let path =
                flood.pinned_path(graph, *graph.sites.choose(rng).expect("a draw has sites"));
            site = *path
                .choose(rng)
                .filter(|&&it| graph.nodes[it].role == Role::Relay)
                .unwrap_or(&site);
        }
        let (vrf, dst) = (block.space.vrf, block.specific(slot));
        let labelled = |mut script: Script, kinds: Kinds| {
            script.forth.last_mut().expect("a script has steps").kinds = kinds;
            script
        };
        let on_site = |site, forth, back, kinds| {
            let [forth, back] = [forth, back].map(|ops| vec![Planned::safe(site, ops)]);
            labelled(Script { forth, back }, kinds)
        };
        let delete = Op::DeleteRoute { vrf, dst };
        let sort = rng.random_range(0..3);
        if let Some(cycle) = (sort == 0).then(|| self.cycle(block, site, rng)).flatten() {
            return labelled(self.make_before_break(block, slot, &cycle), LOOP);
        }
        if sort == 1 {
            let mut hops = flood.hops(graph, site);
            if hops.ports.len() == 1 {
                (site, hops) = (flood.origin, Hops::default());
            }
            let closed = match hops.ports[..] {
                [.., last] => graph.ports(site, &[last]),
                [] => [edge_port(2)].into_iter().collect(),
            };
            let id = format!("oops-{}-{dst}", vrf.0);
            let deny = rule::filter(id, priority::FAULT, block.matching(dst), Action::Deny);
            let (set, unset) =
                rule::set_and_delete(Filter { stage: Stage::Out, ports: Some(closed), ..deny });
            let forth = vec![self.route(site, block, slot, &hops), set];
            return on_site(site, forth, vec![unset, delete], INCONSISTENT);
        }
        let unplugged = Action::Ports([UNPLUGGED].into_iter().collect());
        let action = if midway && rng.random() { unplugged } else { Action::Discard };
        on_site(site, vec![rule::set_route(vrf, dst, action)], vec![delete], BLACK_HOLE)
    }

    /// Rules that lead from the site back to it. All but the first are harmless.
    fn cycle(&self, block: &DrawnBlock, site: usize, rng: &mut Rng) -> Option<Rules> {
        const LONGEST: usize = 8;
        const MOST_SEEN: usize = 400;
        let (graph, flood) = (&self.graph, self.plan.flood(block));
        let lowest = flood.rank(graph, site);
        let is_open = |&peer: &usize| {
            graph.nodes[peer].role == Role::Relay && flood.rank(graph, peer) >= lowest
        };
        let peers = &graph.nodes[site].peers;
        let first = peers.choose_multiple(rng, 8).copied().find(is_open)?;
        let comes_back =
            flood.hops(graph, first).ports.first().map(|&it| graph.peer(first, it)) == Some(site);
        if self.draw.wiring.u_turns {
            return Some(specifics::along(
                graph,
                &[site, first, site][..if comes_back { 2 } else { 3 }],
            ));
        }
        let mut parents: HashMap<_, _> = [(first, site)].into_iter().collect();
        let mut queue = VecDeque::from([(first, 2)]);
        while let Some((at, length)) = queue.pop_front().filter(|it| it.1 <= LONGEST) {
            if at != first && graph.nodes[at].peers.contains(&site) {
                let back = std::iter::successors(Some(at), |it| parents.get(it).copied());
                let mut path: Vec<_> = [site].into_iter().chain(back).collect();
                path.reverse();
                return Some(specifics::along(graph, &path));
            }
            for &peer in graph.nodes[at].peers.iter().filter(|&&it| it != site).take(16) {
                if parents.len() < MOST_SEEN && !parents.contains_key(&peer) && is_open(&peer) {
                    parents.insert(peer, at);
                    queue.push_back((peer, length + 1));
                }
            }
        }
        None
    }
}
