//! A draw's switches and links, and the shortest paths between them.
//!
//! Parallel links make one trunk, and a rule names all of a trunk's ports or none.

use super::draw::Draw;
use super::topology::{self, Cabling};
use crate::fabric::{Hops, Port, Rng, id};
use hopcheck_model::{Edit, Name, Network, PortSet};
use rand::Rng as _;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use smallvec::SmallVec;
use std::ops::Range;

/// The ends of the cable that stands for a firewall.
pub const TO_FIREWALL: &str = "fw1";
pub const FROM_FIREWALL: &str = "fw2";
const UNREACHED: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The only sort that paths lead through.
    Relay,
    /// Has hosts of its own, and carries no other traffic.
    Server,
    /// The default routes end here.
    Border,
    Drained,
    /// Has its tables, and every link down.
    Dead,
}

pub struct DrawnSwitch {
    pub transit: bool,
    pub role: Role,
    /// Both by trunk.
    pub peers: Vec<usize>,
    pub trunks: Vec<PortSet>,
}

impl DrawnSwitch {
    pub fn is_site(&self) -> bool {
        !self.transit && matches!(self.role, Role::Relay | Role::Server)
    }
}

/// They count from 1, and there are at least four.
pub fn edge_port(number: usize) -> Name {
    format!("h{number}").into()
}

/// Where paths lead: a switch, [`Graph::outside`], or the nearest of some other set.
pub type Root = usize;

pub struct Graph {
    pub network: Network,
    pub nodes: Vec<DrawnSwitch>,
    pub borders: Vec<usize>,
    /// The relays and servers that have hosts.
    pub sites: Vec<usize>,
    pub relays: Vec<usize>,
    /// By root, then by switch.
    distances: Vec<Vec<u8>>,
    ecmp: usize,
    edge_ports: PortSet,
}

/// Stands in for a random number where many are needed, in any order.
pub fn mix(a: usize, b: usize) -> usize {
    let product = ((a as u64) << 32 ^ b as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize
}

impl Graph {
    pub fn new(draw: &Draw, switches: usize, rng: &mut Rng) -> Graph {
        let mut cabling = topology::cable(draw.wiring.topology, switches, rng);
        drop_links(&mut cabling, draw.wiring.missing, rng);
        let inner = cabling.transit.len();
        let borders: Vec<_> = (inner..inner + draw.wiring.borders).collect();
        for &border in &borders {
            cabling.transit.push(false);
            let (core, first) = (&cabling.core, 2 * (border - inner) % cabling.core.len());
            let peers: Vec<_> = if cabling.borders_apart {
                core[first..first + 2].into()
            } else {
                core.iter().copied().chain(inner..border).collect()
            };
            peers.into_iter().for_each(|peer| cabling.link(border, peer));
        }
        let edge_ports = (1..=draw.habits.edge_ports).map(edge_port).collect();
        let (network, mut nodes) = plug_in(&cabling, &edge_ports, draw, rng);
        borders.iter().for_each(|&border| nodes[border].role = Role::Border);
        take_out(&mut nodes, Role::Dead, draw.state.dead, rng);
        take_out(&mut nodes, Role::Drained, draw.state.drained, rng);

        let roots = (0..nodes.len()).into_par_iter();
        let mut distances: Vec<_> = roots.map(|root| search(&nodes, &[root])).collect();
        distances.push(search(&nodes, &borders));
        let relays: Vec<_> = (0..inner).filter(|&it| nodes[it].role == Role::Relay).collect();
        let sites = (0..inner).filter(|&it| nodes[it].is_site()).collect();
        Graph {
            network,
            nodes,
            borders,
            sites,
            relays,
            distances,
            ecmp: draw.routes.ecmp,
            edge_ports,
        }
    }

    /// The nearest border.
    pub fn outside(&self) -> Root {
        self.nodes.len()
    }

    /// For each set of sites, a root that is the nearest of them.
    pub fn add_roots(&mut self, sets: &[Vec<usize>]) -> Range<Root> {
        let first = self.distances.len();
        self.distances.par_extend(sets.par_iter().map(|sites| search(&self.nodes, sites)));
        first..self.distances.len()
    }

    /// The switches at which paths to a switch, or to the outside, end.
    pub fn ends<'a>(&'a self, root: &'a Root) -> &'a [usize] {
        if *root == self.outside() { &self.borders } else { std::slice::from_ref(root) }
    }

    pub fn distances(&self, root: Root) -> &[u8] {
        &self.distances[root]
    }

    pub fn diameter(&self) -> u8 {
        let farthest = |&root: &usize| self.relays.iter().map(|&it| self.distances[root][it]).max();
        self.relays.par_iter().filter_map(farthest).max().unwrap_or(0)
    }

    /// The trunks that lead nearer to the root, of which the first is pinned. None at the root.
    pub fn hops(&self, switch: usize, root: Root) -> Hops {
        let row = &self.distances[root];
        self.hops_by(switch, root, |peer| row[peer])
    }

    /// The same, and quicker where one switch is asked about many roots.
    pub fn hops_in_turn(&self, switch: usize, root: Root) -> Hops {
        if root >= self.outside() {
            return self.hops(switch, root);
        }
        self.hops_by(switch, root, |peer| self.distances[peer][root])
    }

    fn hops_by(&self, switch: usize, root: Root, distance: impl Fn(usize) -> u8) -> Hops {
        let Some(nearer) = distance(switch).checked_sub(1) else { return Hops::default() };
        let leads = |peer: usize| {
            distance(peer) == nearer && (nearer == 0 || self.nodes[peer].role == Role::Relay)
        };
        let peers = (0..).zip(&self.nodes[switch].peers);
        let mut ports: SmallVec<[Port; 8]> =
            peers.filter(|it| leads(*it.1)).map(|it| it.0).collect();
        if ports.len() > self.ecmp {
            let first = mix(switch, root) % ports.len();
            ports.rotate_left(first);
            ports.truncate(self.ecmp);
            ports.sort_unstable();
        }
        let pinned = mix(switch, 0) % ports.len();
        ports.swap(0, pinned);
        Hops { ports, pinned: 1 }
    }

    pub fn peer(&self, switch: usize, trunk: Port) -> usize {
        self.nodes[switch].peers[usize::from(trunk)]
    }

    pub fn trunk_to(&self, switch: usize, peer: usize) -> Port {
        self.nodes[switch].peers.iter().position(|&it| it == peer).expect("a neighbour") as Port
    }

    /// The ports of these trunks or, with none, the edge ports.
    pub fn ports(&self, switch: usize, trunks: &[Port]) -> PortSet {
        let all = &self.nodes[switch].trunks;
        match trunks {
            [] => self.edge_ports.clone(),
            [only] => all[usize::from(*only)].clone(),
            _ => trunks.iter().flat_map(|&trunk| all[usize::from(trunk)].iter()).collect(),
        }
    }

    pub fn link_ports(&self, switch: usize) -> PortSet {
        self.nodes[switch].trunks.iter().flat_map(PortSet::iter).collect()
    }
}

fn search(nodes: &[DrawnSwitch], from: &[usize]) -> Vec<u8> {
    let (mut distances, mut queue) = (vec![UNREACHED; nodes.len()], from.to_vec());
    from.iter().for_each(|&switch| distances[switch] = 0);
    let mut next = 0;
    while let Some(&switch) = queue.get(next) {
        next += 1;
        if distances[switch] == 0 || nodes[switch].role == Role::Relay {
            for &peer in &nodes[switch].peers {
                if distances[peer] == UNREACHED {
                    distances[peer] = distances[switch] + 1;
                    queue.push(peer);
                }
            }
        }
    }
    distances
}

/// Spares a tree of shortest paths, so that the graph stays connected and its diameter at most doubles.
fn drop_links(cabling: &mut Cabling, share: f64, rng: &mut Rng) {
    let mut peers = vec![Vec::new(); cabling.transit.len()];
    for &(a, b) in &cabling.links {
        peers[a].push(b);
        peers[b].push(a);
    }
    let (mut parents, mut queue) = (vec![None; peers.len()], std::collections::VecDeque::from([0]));
    while let Some(switch) = queue.pop_front() {
        for &peer in &peers[switch] {
            if parents[peer].is_none() {
                parents[peer] = Some(switch);
                queue.push_back(peer);
            }
        }
    }
    let is_spared = |a: usize, b: usize| parents[a] == Some(b) || parents[b] == Some(a);
    cabling.links.retain(|&(a, b)| is_spared(a, b) || !rng.random_bool(share));
}

fn plug_in(
    cabling: &Cabling,
    edge_ports: &PortSet,
    draw: &Draw,
    rng: &mut Rng,
) -> (Network, Vec<DrawnSwitch>) {
    let sound = "a generated network names nothing twice";
    let (mut network, mut nodes) = (Network::default(), Vec::new());
    for (switch, &transit) in cabling.transit.iter().enumerate() {
        let (name, u_turns) = (format!("s{switch}").into(), draw.wiring.u_turns);
        network.apply(&Edit::AddSwitch { id: id(switch), name, transit, u_turns }).expect(sound);
        for port in edge_ports.iter().filter(|_| !transit) {
            network.add_edge_port(id(switch), port).expect(sound);
        }
        if draw.habits.firewalls && !transit {
            network.add_link((id(switch), TO_FIREWALL), (id(switch), FROM_FIREWALL)).expect(sound);
        }
        let role = if cabling.has_servers && !transit { Role::Server } else { Role::Relay };
        nodes.push(DrawnSwitch { transit, role, peers: Vec::new(), trunks: Vec::new() });
    }
    let mut used = vec![0; nodes.len()];
    for &(a, b) in &cabling.links {
        let members =
            if rng.random_bool(draw.wiring.parallel) { rng.random_range(2..=4) } else { 1 };
        let [near, far] = [(a, b), (b, a)].map(|(switch, peer)| {
            let numbers = used[switch]..used[switch] + members;
            let names: Vec<Name> = numbers.map(|number| format!("e{number}").into()).collect();
            used[switch] += members;
            nodes[switch].peers.push(peer);
            nodes[switch].trunks.push(names.iter().collect());
            names
        });
        for (near, far) in near.iter().zip(&far) {
            network.add_link((id(a), near), (id(b), far)).expect(sound);
        }
    }
    (network, nodes)
}

/// Takes relays out of service, as long as all other switches are still reached, and not much later.
fn take_out(nodes: &mut [DrawnSwitch], role: Role, share: f64, rng: &mut Rng) {
    const MOST_DEPTH: u8 = 100;
    let mut candidates: Vec<_> = (4..nodes.len()).collect();
    candidates.retain(|&switch| nodes[switch].role == Role::Relay);
    candidates.shuffle(rng);
    for &switch in candidates.iter().take((nodes.len() as f64 * share).ceil() as usize) {
        nodes[switch].role = role;
        if search(nodes, &[0]).into_iter().any(|distance| distance > MOST_DEPTH) {
            nodes[switch].role = Role::Relay;
        }
    }
}
