//! What every shape of network has in common: switches, address blocks, and who forwards where.
//!
//! The base and the wave are written against this alone. Their labels hold in any order of changes
//! because of three rules that every shape keeps:
//!
//! - Any subset of a switch's [`Hops`] that keeps the pinned ports leads to the same ends.
//! - Narrow faults lie on the spare addresses of a block, which no coming and going deny matches.
//! - Broad faults lie on switches that take no other changes, and in the main space alone.

use crate::acl::Acl;
use crate::overlay::Overlay;
use hopcheck_model::{Action, Family, Masked, Name, Network, PortSet, Prefix, SwitchId, VrfId};
use rand::{Rng as _, SeedableRng};
use smallvec::SmallVec;

pub type Rng = rand_xoshiro::Xoshiro256PlusPlus;
/// A port's index on its switch.
pub type Port = u16;

/// A generator that depends on nothing but these numbers, so parts can be made in any order.
pub fn rng_for(numbers: &[u64]) -> Rng {
    let mix = |state: u64, &number: &u64| Rng::seed_from_u64(state ^ number).random();
    Rng::seed_from_u64(numbers.iter().fold(0, mix))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Space {
    pub vrf: VrfId,
    pub family: Family,
}

/// The ports that lead toward a destination. Every rule for it keeps the first `pinned`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hops {
    pub ports: SmallVec<[Port; 8]>,
    pub pinned: usize,
}

impl Hops {
    pub fn new(ports: impl IntoIterator<Item = Port>, pinned: usize) -> Hops {
        Hops { ports: ports.into_iter().collect(), pinned }
    }

    pub fn only(port: Port) -> Hops {
        Hops::new([port], 0)
    }

    /// A random choice that is never empty.
    pub fn subset(&self, rng: &mut Rng) -> Hops {
        let share = if rng.random() { 0.5 } else { 0.85 };
        let surely = rng.random_range(0..self.ports.len());
        let kept = (0..self.ports.len())
            .filter(|&i| i < self.pinned || i == surely || rng.random_bool(share));
        Hops::new(kept.map(|i| self.ports[i]), self.pinned)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SwitchState {
    /// Takes the wave's ordinary changes.
    #[default]
    Busy,
    /// Has its tables, and changes only in a scripted broad fault.
    Still,
    Empty,
    /// Has its tables, and every link down.
    Down,
}

#[derive(Debug, Default)]
pub struct FabricSwitch {
    pub name: String,
    pub transit: bool,
    pub state: SwitchState,
    pub ports: Vec<Name>,
    /// By port: the switch at its other end, or `None` for an edge port.
    pub peers: Vec<Option<usize>>,
    pub edges: Vec<Port>,
    /// A port, and a parallel one that is used wherever it is.
    pub twins: Vec<(Port, Port)>,
    /// A twin that the wave takes down and up.
    pub flapping: Option<Port>,
    pub default: Option<Hops>,
    /// Whether routes that follow the default's ports do so through a group.
    pub grouped: bool,
    /// Whether its traffic passes the site of broad faults.
    pub shadowed: bool,
    pub acl: Acl,
    /// Aggregates and the like. Those without hops are null routes.
    pub routes: Vec<(VrfId, Prefix, Option<Hops>)>,
}

pub const UPLINK_GROUP: &str = "uplinks";

impl FabricSwitch {
    pub fn port_set(&self, ports: &[Port]) -> PortSet {
        let twins =
            self.twins.iter().filter(|(port, _)| ports.contains(port)).map(|(_, twin)| twin);
        ports.iter().chain(twins).map(|&port| &self.ports[usize::from(port)]).collect()
    }

    pub fn forward(&self, hops: &Hops) -> Action {
        Action::Ports(self.port_set(&hops.ports))
    }

    /// What a route of the base does: the same as `forward`, but through the group if it can.
    pub fn base_action(&self, hops: &Hops) -> Action {
        if self.grouped && self.default.as_ref() == Some(hops) {
            Action::Group(UPLINK_GROUP.into())
        } else {
            self.forward(hops)
        }
    }

    pub fn linked(&self) -> Vec<Port> {
        (0..).zip(&self.peers).filter(|(_, peer)| peer.is_some()).map(|(port, _)| port).collect()
    }
}

/// A prefix whose addresses are numbered as slots. The top eighth of them is spare.
#[derive(Clone, Debug)]
pub struct Block {
    pub space: Space,
    pub prefix: Prefix,
    /// Where it is delivered. Without an owner only its host routes are.
    pub owner: Option<usize>,
    /// The shape's own index: a pod, or a row of distances.
    pub zone: usize,
    /// Whether every switch has a route for it. If not, it follows the default.
    pub dense: bool,
    /// Whether the wave touches it.
    pub busy: bool,
    pub hosts: u32,
}

impl Block {
    fn slot_bits(&self) -> u32 {
        u32::from(self.space.family.width() - self.prefix.length()).min(10)
    }

    pub fn slots(&self) -> u32 {
        1 << self.slot_bits()
    }

    pub fn first_spare(&self) -> u32 {
        self.slots() / 8 * 7
    }

    pub fn has_host(&self, slot: u32) -> bool {
        let room = if self.owner.is_some() { self.first_spare() } else { self.slots() };
        // The factor shares no divisor with either count, so this scatters exactly `hosts` slots.
        slot < room && (slot * 379 + self.zone as u32) % room < self.hosts
    }

    pub fn address(&self, slot: u32) -> Prefix {
        let shift = 128 - u32::from(self.prefix.length()) - self.slot_bits();
        let scatter =
            (u128::from(slot) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) & ((1 << shift) - 1);
        Prefix::host(self.space.family, self.prefix.bits() | u128::from(slot) << shift | scatter)
    }

    /// A random prefix inside the block that holds no spare address.
    pub fn regular_part(&self, rng: &mut Rng) -> Prefix {
        let address = self.address(rng.random_range(0..self.first_spare()));
        let length = self.prefix.length() + rng.random_range(3..=self.slot_bits() as u8);
        Prefix::new(self.space.family, address.bits(), length)
    }
}

/// Where a block's partial faults are planted: a switch that all traffic for it may reach.
pub struct FaultSite {
    pub switch: usize,
    /// Leads to a neighbour that sends the block's traffic straight back.
    pub back: Port,
    /// Whether other paths always get around it. If not, it is the owner.
    pub branch: bool,
}

/// A switch that nothing is routed through, on which broad faults come and go.
pub struct Stub {
    pub switch: usize,
    /// Cabled back to the switch itself.
    pub cable: Port,
    /// A working uplink that no rule uses.
    pub idle: Port,
}

/// A switch on one of several paths, on which broad faults come and go.
pub struct Branch {
    pub switch: usize,
    /// Leads to a neighbour whose default comes back.
    pub back: Port,
}

pub trait Routing: Send + Sync {
    /// How a switch may forward the block. `None` where only a null route is right.
    fn hops(&self, nodes: &[FabricSwitch], switch: usize, block: &Block) -> Option<Hops>;
    fn carries(&self, switch: usize, block: &Block) -> bool;
    /// Whether a shorter route takes over rightly when the switch loses the block's own.
    fn falls_back(&self, switch: usize, block: &Block) -> bool;
    /// The rules without which a host isn't reached. Only `movable` ones may leave the owner.
    fn host_rules(
        &self,
        nodes: &[FabricSwitch],
        block: &Block,
        movable: bool,
        rng: &mut Rng,
    ) -> Vec<(usize, Hops)>;
    fn site(&self, nodes: &[FabricSwitch], block: &Block) -> FaultSite;
    /// The owner's port to a neighbour that sends the block's traffic straight back.
    fn way_back(&self, nodes: &[FabricSwitch], block: &Block) -> Port;
}

/// A shape under construction.
#[derive(Default)]
pub struct Layout {
    pub vrfs: Vec<String>,
    /// The first is the main space, which has the most classes.
    pub spaces: Vec<Space>,
    pub nodes: Vec<FabricSwitch>,
    pub links: Vec<[(usize, Port); 2]>,
    pub blocks: Vec<Block>,
    pub stubs: Vec<Stub>,
    pub branches: Vec<Branch>,
}

impl Layout {
    pub fn add_node(&mut self, name: String, transit: bool) -> usize {
        self.nodes.push(FabricSwitch { name, transit, ..FabricSwitch::default() });
        self.nodes.len() - 1
    }

    fn add_port(&mut self, switch: usize, name: String, peer: Option<usize>) -> Port {
        let node = &mut self.nodes[switch];
        node.ports.push(name.into());
        node.peers.push(peer);
        (node.ports.len() - 1) as Port
    }

    pub fn add_edges(&mut self, switch: usize, stem: &str, count: usize) {
        for number in 1..=count {
            let port = self.add_port(switch, format!("{stem}{number}"), None);
            self.nodes[switch].edges.push(port);
        }
    }

    pub fn link(
        &mut self,
        (a, a_port): (usize, String),
        (b, b_port): (usize, String),
    ) -> (Port, Port) {
        let (near, far) = (self.add_port(a, a_port, Some(b)), self.add_port(b, b_port, Some(a)));
        self.links.push([(a, near), (b, far)]);
        (near, far)
    }

    /// Lays a second link beside one, and returns its ports.
    pub fn parallel(&mut self, ends: [(usize, Port); 2]) -> (Port, Port) {
        let [a, b] =
            ends.map(|(s, port)| (s, format!("{}b", self.nodes[s].ports[usize::from(port)])));
        self.link(a, b)
    }

    /// Doubles a link, so that the wave can take the first switch's new port down without harm.
    pub fn twin(&mut self, ends: [(usize, Port); 2]) {
        let (near, far) = self.parallel(ends);
        let [(a, a_port), (b, b_port)] = ends;
        self.nodes[a].twins.push((a_port, near));
        self.nodes[b].twins.push((b_port, far));
        self.nodes[a].flapping = Some(near);
    }

    /// Makes the first switch of a link the site of broad faults.
    pub fn add_stub(&mut self, uplink: [(usize, Port); 2]) {
        let [(switch, _), _] = uplink;
        let (idle, _) = self.parallel(uplink);
        let (cable, _) = self.link((switch, "loop1".into()), (switch, "loop2".into()));
        self.nodes[switch].state = SwitchState::Still;
        self.nodes[switch].grouped = true;
        self.stubs.push(Stub { switch, cable, idle });
    }

    fn network(&self) -> Network {
        let mut network = Network::default();
        let sound = "a generated network names nothing twice";
        for vrf in &self.vrfs {
            network.add_vrf(vrf).expect(sound);
        }
        for node in &self.nodes {
            let id = network.add_switch(&node.name, node.transit).expect(sound);
            for &port in &node.edges {
                network.add_edge_port(id, &node.ports[usize::from(port)]).expect(sound);
            }
        }
        for link in &self.links {
            let [a, b] = link.map(|(s, port)| (id(s), &*self.nodes[s].ports[usize::from(port)]));
            network.add_link(a, b).expect(sound);
        }
        network
    }
}

pub fn id(switch: usize) -> SwitchId {
    SwitchId(switch as u32)
}

pub struct Fabric {
    pub seed: u64,
    /// Whether the base is the dense blocks' routes and nothing else.
    pub plain: bool,
    pub network: Network,
    pub spaces: Vec<Space>,
    pub nodes: Vec<FabricSwitch>,
    pub blocks: Vec<Block>,
    pub stubs: Vec<Stub>,
    pub branches: Vec<Branch>,
    pub routing: Box<dyn Routing>,
    pub overlay: Option<Overlay>,
    pub busy_nodes: Vec<usize>,
    pub busy_blocks: Vec<usize>,
    /// Half of the main space, with no spare address in it. `None` if its blocks differ in size.
    pub lower_halves: Option<Masked>,
}

impl Fabric {
    pub fn new(layout: Layout, routing: impl Routing + 'static, seed: u64) -> Fabric {
        let network = layout.network();
        let Layout { spaces, nodes, blocks, stubs, branches, .. } = layout;
        let main = spaces[0];
        let mut lengths = blocks.iter().filter(|b| b.space == main).map(|b| b.prefix.length());
        let length = lengths.next().filter(|&first| lengths.all(|length| length == first));
        Fabric {
            busy_nodes: (0..nodes.len()).filter(|&i| nodes[i].state == SwitchState::Busy).collect(),
            busy_blocks: (0..blocks.len()).filter(|&i| blocks[i].busy).collect(),
            lower_halves: length.map(|length| Masked::new(main.family, 0, 1 << (127 - length))),
            routing: Box::new(routing),
            seed,
            plain: false,
            overlay: None,
            network,
            spaces,
            nodes,
            blocks,
            stubs,
            branches,
        }
    }

    pub fn main(&self) -> Space {
        self.spaces[0]
    }

    pub fn hops(&self, switch: usize, block: &Block) -> Option<Hops> {
        self.routing.hops(&self.nodes, switch, block)
    }

    /// A host's rules: those that reach it, and a few that steer it and then fall back.
    pub fn host_rules(&self, block: usize, slot: u32) -> Vec<(usize, Hops)> {
        let rng = &mut rng_for(&[self.seed, block as u64, slot.into()]);
        let block = &self.blocks[block];
        if !block.has_host(slot) {
            return Vec::new();
        }
        let movable = rng.random_bool(0.3);
        let mut rules = self.routing.host_rules(&self.nodes, block, movable, rng);
        let steered = if rules.len() > 4 { 1 } else { rng.random_range(1..=3) };
        for _ in (0..steered).filter(|_| slot < block.first_spare()) {
            let switch = self.busy_nodes[rng.random_range(0..self.busy_nodes.len())];
            if rules.iter().all(|rule| rule.0 != switch)
                && let Some(hops) = self.hops(switch, block)
            {
                rules.push((switch, hops.subset(rng)));
            }
        }
        rules
    }
}
