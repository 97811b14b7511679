//! Networks with no tiers: a torus with random diagonals, routed along all shortest paths.
//!
//! A pool is a block that has rules only along one path from the default's root to its owner, and
//! follows the default until it meets that path. A host has rules along a walk from its block's
//! owner, and follows the block until it meets that walk.

use super::{
    AddressMix, FLOATING_HOSTS, HOSTS_PER_FLOATING_BLOCK, MAIN_HOSTS, SIDE_HOSTS, Size, deal_hosts,
};
use crate::acl::Acl;
use crate::fabric::{
    Block, Fabric, FabricSwitch, FaultSite, Hops, Layout, Port, Rng, Routing, Space, SwitchState,
    rng_for,
};
use hopcheck_model::{Family, Prefix, VrfId};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use std::collections::{BTreeMap, VecDeque};

const ROOT: usize = 0;
const FAR: u16 = u16::MAX;

#[derive(Default)]
struct Mesh {
    /// By switch: its links, twins apart.
    neighbours: Vec<Vec<MeshLink>>,
    /// By owner, then by switch.
    distances: Vec<Vec<u16>>,
    /// By a pool's zone: its switches and their ports, from the owner's neighbour to the root.
    paths: Vec<Vec<(usize, Port)>>,
}

struct MeshBuilder {
    rng: Rng,
    layout: Layout,
    mesh: Mesh,
    /// The switches in service that have edge ports.
    owners: Vec<usize>,
    /// The next free address of each space.
    free: BTreeMap<Space, u128>,
}

pub(super) fn mesh(size: Size, seed: u64) -> Fabric {
    let mut builder = MeshBuilder::new(size.side(77, 8), size.side(78, 8), size, seed);
    AddressMix::DualStack.declare(&mut builder.layout);
    let main = builder.layout.spaces[0];
    for (number, owner) in builder.owners.clone().into_iter().enumerate() {
        let side = AddressMix::DualStack.side_space(&builder.layout.spaces, &mut builder.rng);
        let space = if number % 9 < 2 { main } else { side };
        builder.add_block(space, if space.family == Family::V4 { 22 } else { 64 }, owner, true);
    }
    builder.add_empty_owner(64);
    let floating = size.count(FLOATING_HOSTS, 40);
    for _ in 0..floating.div_ceil(HOSTS_PER_FLOATING_BLOCK).max(4) {
        builder.add_pool(main);
    }
    let layout = &mut builder.layout;
    deal_hosts(layout, floating, |block| !block.dense);
    deal_hosts(layout, size.count(MAIN_HOSTS, 8), |block| block.dense && block.space == main);
    deal_hosts(layout, size.count(SIDE_HOSTS, 8), |block| block.space != main);
    Fabric::new(builder.layout, builder.mesh, seed)
}

pub(super) fn wan(size: Size, seed: u64) -> Fabric {
    let mut builder = MeshBuilder::new(10, 5, size, seed);
    builder.layout.vrfs = vec!["default".into()];
    builder.layout.spaces = Family::ALL.map(|family| Space { vrf: VrfId(0), family }).into();
    let tables =
        [(900_000, [24, 24, 24, 24, 23, 22, 20], 16), (200_000, [48, 48, 48, 48, 44, 40, 36], 29)];
    for (space, (count, lengths, covering)) in builder.layout.spaces.clone().into_iter().zip(tables)
    {
        let mut covered = None;
        for _ in 0..size.count(count, 40) {
            let length = *lengths.choose(&mut builder.rng).expect("not empty");
            let [owner, other] = [(); 2].map(|()| builder.any_owner());
            let inner = builder.add_block(space, length, owner, true).clone();
            let prefix = Prefix::new(space.family, inner.prefix.bits(), covering);
            if covered.replace(prefix) != Some(prefix) && builder.rng.random() {
                builder.layout.blocks.push(Block {
                    prefix,
                    owner: Some(other),
                    busy: false,
                    ..inner
                });
            }
        }
    }
    Fabric::new(builder.layout, builder.mesh, seed)
}

impl MeshBuilder {
    fn new(width: usize, height: usize, size: Size, seed: u64) -> MeshBuilder {
        let mut builder = MeshBuilder {
            rng: rng_for(&[seed]),
            layout: Layout::default(),
            mesh: Mesh::default(),
            owners: Vec::new(),
            free: BTreeMap::new(),
        };
        builder.add_switches(width, height, size);
        builder.add_links(width, height);
        let MeshBuilder { mesh, layout, .. } = &mut builder;
        let all = (0..layout.nodes.len()).into_par_iter();
        mesh.distances = all.map(|owner| mesh.distances_to(&layout.nodes, owner)).collect();
        for switch in 0..layout.nodes.len() {
            layout.nodes[switch].default = Some(mesh.toward(&layout.nodes, switch, ROOT));
        }
        builder
    }

    /// Those out of service lie on a coarse grid, so that none is next to another.
    fn add_switches(&mut self, width: usize, height: usize, size: Size) {
        let spacing = (width / 4).max(3);
        let mut roles =
            [(SwitchState::Still, false), (SwitchState::Empty, false), (SwitchState::Still, false)]
                .into_iter()
                .chain([
                    (SwitchState::Still, true),
                    (SwitchState::Empty, true),
                    (SwitchState::Down, true),
                ])
                .chain(std::iter::repeat((SwitchState::Still, false)));
        for (x, y) in (0..height).flat_map(|y| (0..width).map(move |x| (x, y))) {
            let on_grid = x % spacing == 1 && y % spacing == 1 && x + 1 < width && y + 1 < height;
            let busy = (SwitchState::Busy, x + y > 0 && self.rng.random_bool(0.2));
            let (state, transit) = if on_grid { roles.next().expect("endless") } else { busy };
            let switch = self.layout.add_node(format!("sw{y}-{x}"), transit);
            if !transit {
                self.layout.add_edges(switch, "h", 2);
            }
            let node = &mut self.layout.nodes[switch];
            (node.state, node.grouped) = (state, self.rng.random());
            if state == SwitchState::Busy && (self.rng.random_bool(0.1) || switch == 5) {
                let entries = size.acl_entries(&mut self.rng);
                node.acl = if transit { Acl::Early { entries } } else { Acl::Relay { entries } };
            }
            if state == SwitchState::Busy && !transit {
                self.owners.push(switch);
            }
        }
        self.mesh.neighbours = vec![Vec::new(); width * height];
    }

    fn add_links(&mut self, width: usize, height: usize) {
        let at = |x: usize, y: usize| y % height * width + x % width;
        for (x, y) in (0..height).flat_map(|y| (0..width).map(move |x| (x, y))) {
            let east = self.link(at(x, y), "e", at(x + 1, y), "w");
            self.link(at(x, y), "s", at(x, y + 1), "n");
            if self.rng.random_bool(0.25) {
                self.link(at(x, y), "se", at(x + 1, y + 1), "nw");
            }
            let [near, far] = east.map(|(switch, _)| &self.layout.nodes[switch]);
            if near.state == SwitchState::Still && !near.transit {
                self.layout.add_stub(east);
            } else if x % 3 == 0
                && near.state == SwitchState::Busy
                && far.state == SwitchState::Busy
            {
                self.layout.twin(east);
            }
        }
    }

    fn link(&mut self, a: usize, out: &str, b: usize, back: &str) -> [(usize, Port); 2] {
        let (near, far) = self.layout.link((a, out.into()), (b, back.into()));
        self.mesh.neighbours[a].push(MeshLink { port: near, peer: b });
        self.mesh.neighbours[b].push(MeshLink { port: far, peer: a });
        [(a, near), (b, far)]
    }

    fn any_owner(&mut self) -> usize {
        *self.owners.choose(&mut self.rng).expect("a mesh has switches with edge ports")
    }

    fn add_block(&mut self, space: Space, length: u8, owner: usize, busy: bool) -> &mut Block {
        let start = if space.family == Family::V4 { 10 << 120 } else { 0x2400 << 112 };
        let free = self.free.entry(space).or_insert(start);
        let bits = free.next_multiple_of(1 << (128 - length));
        *free = bits + (1 << (128 - length));
        let prefix = Prefix::new(space.family, bits, length);
        let block =
            Block { space, prefix, owner: Some(owner), zone: owner, dense: true, busy, hosts: 0 };
        self.layout.blocks.push_mut(block)
    }

    /// A prefix that is still routed to a switch whose tables are gone.
    fn add_empty_owner(&mut self, length: u8) {
        let empty = |node: &FabricSwitch| node.state == SwitchState::Empty && !node.transit;
        if let Some(owner) = self.layout.nodes.iter().position(empty) {
            self.add_block(self.layout.spaces[1], length, owner, false);
        }
    }

    fn add_pool(&mut self, space: Space) {
        let (owner, path) = loop {
            let owner = self.any_owner();
            let path = self.mesh.path_from_root(&self.layout.nodes, owner, &mut self.rng);
            // A loop is planted on the last link, whose ports must not come and go.
            if path.first().is_some_and(|&(last, port)| !has_twin(&self.layout.nodes[last], port)) {
                break (owner, path);
            }
        };
        let zone = self.mesh.paths.len();
        let block = self.add_block(space, 22, owner, true);
        (block.dense, block.zone) = (false, zone);
        let prefix = block.prefix;
        for &(switch, port) in path.iter().chain([&(owner, self.layout.nodes[owner].edges[0])]) {
            self.layout.nodes[switch].routes.push((space.vrf, prefix, Some(Hops::only(port))));
        }
        self.mesh.paths.push(path);
    }
}

#[derive(Clone, Copy)]
struct MeshLink {
    port: Port,
    peer: usize,
}

fn has_twin(node: &FabricSwitch, port: Port) -> bool {
    node.twins.iter().any(|&(own, _)| own == port)
}

impl Mesh {
    /// A switch's links to those in service.
    fn live(&self, nodes: &[FabricSwitch], switch: usize) -> impl Iterator<Item = MeshLink> {
        self.neighbours[switch]
            .iter()
            .copied()
            .filter(|link| nodes[link.peer].state == SwitchState::Busy)
    }

    fn port_to(&self, switch: usize, peer: usize) -> Port {
        self.neighbours[switch]
            .iter()
            .find(|link| link.peer == peer)
            .expect("they are neighbours")
            .port
    }

    fn distances_to(&self, nodes: &[FabricSwitch], owner: usize) -> Vec<u16> {
        let mut distances = vec![FAR; nodes.len()];
        distances[owner] = 0;
        let mut queue = VecDeque::from([owner]);
        while let Some(switch) = queue.pop_front() {
            for MeshLink { peer, .. } in self.live(nodes, switch) {
                if distances[peer] == FAR {
                    distances[peer] = distances[switch] + 1;
                    queue.push_back(peer);
                }
            }
        }
        distances
    }

    fn toward(&self, nodes: &[FabricSwitch], switch: usize, owner: usize) -> Hops {
        let distances = &self.distances[owner];
        match distances[switch] {
            0 => Hops::only(nodes[switch].edges[0]),
            // Nothing is routed through it, so any neighbour will do.
            FAR => Hops::new(self.live(nodes, switch).map(|link| link.port), 0),
            own => {
                let closer =
                    self.neighbours[switch].iter().filter(|link| distances[link.peer] < own);
                Hops::new(closer.map(|link| link.port), 0)
            }
        }
    }

    fn path_from_root(
        &self,
        nodes: &[FabricSwitch],
        owner: usize,
        rng: &mut Rng,
    ) -> Vec<(usize, Port)> {
        let (mut path, mut switch) = (Vec::new(), owner);
        while switch != ROOT {
            let port = *self.toward(nodes, switch, ROOT).ports.choose(rng).expect("connected");
            let closer = nodes[switch].peers[usize::from(port)].expect("a link");
            path.push((closer, self.port_to(closer, switch)));
            switch = closer;
        }
        path
    }
}

fn owner_of(block: &Block) -> usize {
    block.owner.expect("every block of a mesh has an owner")
}

impl Routing for Mesh {
    fn hops(&self, nodes: &[FabricSwitch], switch: usize, block: &Block) -> Option<Hops> {
        if block.dense || switch == owner_of(block) {
            return Some(self.toward(nodes, switch, owner_of(block)));
        }
        let on_path = self.paths[block.zone].iter().find(|&&(at, _)| at == switch);
        on_path.map(|&(_, port)| Hops::only(port)).or_else(|| nodes[switch].default.clone())
    }

    fn carries(&self, _: usize, block: &Block) -> bool {
        block.dense
    }

    fn falls_back(&self, _: usize, _: &Block) -> bool {
        false
    }

    fn host_rules(
        &self,
        nodes: &[FabricSwitch],
        block: &Block,
        _: bool,
        rng: &mut Rng,
    ) -> Vec<(usize, Hops)> {
        let (mut rules, mut switch) = (Vec::<(usize, Hops)>::new(), owner_of(block));
        for _ in 0..rng.random_range(0..=11) {
            let fresh = |link: &MeshLink| rules.iter().all(|&(visited, _)| visited != link.peer);
            let links: Vec<_> = self.live(nodes, switch).filter(fresh).collect();
            let Some(&MeshLink { port, peer }) = links.choose(rng) else { break };
            rules.push((switch, Hops::only(port)));
            switch = peer;
        }
        while nodes[switch].transit {
            switch = rules.pop().expect("the walk began at an owner").0;
        }
        rules.push((switch, Hops::only(*nodes[switch].edges.choose(rng).expect("not transit"))));
        rules
    }

    fn site(&self, nodes: &[FabricSwitch], block: &Block) -> FaultSite {
        FaultSite { switch: owner_of(block), back: self.way_back(nodes, block), branch: false }
    }

    fn way_back(&self, nodes: &[FabricSwitch], block: &Block) -> Port {
        let owner = owner_of(block);
        if !block.dense {
            return self.port_to(owner, self.paths[block.zone][0].0);
        }
        let single = self.live(nodes, owner).find(|link| !has_twin(&nodes[owner], link.port));
        single.expect("at most half of a switch's links have twins").port
    }
}
