//! Who forwards where in a three-tier fabric: up until above the destination, then down.

use crate::fabric::{Block, FabricSwitch, FaultSite, Hops, Port, Rng, Routing, Space};
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub enum ClosPlace {
    Rack { index: usize },
    Agg { pod: usize },
    Spine,
    Border,
}

#[derive(Clone, Default)]
pub struct Pod {
    pub region: usize,
    /// Counts within the region.
    pub number: usize,
    pub aggs: Vec<usize>,
    /// Those that hosts may live on.
    pub racks: Vec<usize>,
    /// How many blocks it has in each space.
    pub blocks: BTreeMap<Space, usize>,
}

#[derive(Default)]
pub struct Clos {
    pub aggregates: bool,
    pub pods: Vec<Pod>,
    pub places: Vec<ClosPlace>,
    pub regions: Vec<usize>,
    /// By switch: its ports to the tier below, in the order of that tier.
    pub down: Vec<Vec<Port>>,
    /// By border: how it reaches its own region's pods.
    pub inward: BTreeMap<usize, Hops>,
    /// By border and region: the port to that region.
    pub across: BTreeMap<(usize, usize), Port>,
}

impl Clos {
    pub fn add(&mut self, region: usize, place: ClosPlace) {
        self.places.push(place);
        self.regions.push(region);
        self.down.push(Vec::new());
    }

    pub fn is_spine(&self, switch: usize) -> bool {
        matches!(self.places[switch], ClosPlace::Spine)
    }

    pub fn is_above_pods(&self, switch: usize) -> bool {
        matches!(self.places[switch], ClosPlace::Spine | ClosPlace::Border)
    }

    /// For a spine or a border of the pod's region.
    pub fn toward_pod(&self, switch: usize, pod: &Pod) -> Hops {
        match self.inward.get(&switch) {
            Some(hops) => hops.clone(),
            None => Hops::only(self.down[switch][pod.number]),
        }
    }

    fn toward_rack(&self, agg: usize, rack: usize) -> Hops {
        let ClosPlace::Rack { index } = self.places[rack] else {
            unreachable!("only racks own blocks")
        };
        Hops::only(self.down[agg][index])
    }
}

fn first_uplink(node: &FabricSwitch) -> Port {
    node.default.as_ref().expect("every switch has a default").ports[0]
}

impl Routing for Clos {
    fn hops(&self, nodes: &[FabricSwitch], switch: usize, block: &Block) -> Option<Hops> {
        let pod = &self.pods[block.zone];
        let at_home = self.regions[switch] == pod.region;
        match self.places[switch] {
            _ if block.owner == Some(switch) => Some(Hops::only(nodes[switch].edges[0])),
            ClosPlace::Agg { pod } if pod == block.zone => {
                block.owner.map(|rack| self.toward_rack(switch, rack))
            }
            ClosPlace::Spine | ClosPlace::Border if at_home => Some(self.toward_pod(switch, pod)),
            ClosPlace::Border => Some(Hops::only(self.across[&(switch, pod.region)])),
            _ => nodes[switch].default.clone(),
        }
    }

    fn carries(&self, switch: usize, block: &Block) -> bool {
        block.dense && self.regions[switch] == self.pods[block.zone].region
    }

    fn falls_back(&self, switch: usize, block: &Block) -> bool {
        match self.places[switch] {
            ClosPlace::Rack { .. } => block.owner != Some(switch),
            ClosPlace::Agg { pod } => pod != block.zone,
            ClosPlace::Spine | ClosPlace::Border => self.aggregates,
        }
    }

    fn host_rules(
        &self,
        nodes: &[FabricSwitch],
        block: &Block,
        movable: bool,
        rng: &mut Rng,
    ) -> Vec<(usize, Hops)> {
        let pod = &self.pods[block.zone];
        let elsewhere = *pod.racks.choose(rng).expect("a pod has racks in service");
        let rack = block.owner.filter(|_| !movable).unwrap_or(elsewhere);
        let edge = *nodes[rack].edges.choose(rng).expect("a rack has edge ports");
        let mut rules = vec![(rack, Hops::only(edge))];
        if block.owner != Some(rack) {
            rules.extend(pod.aggs.iter().map(|&agg| (agg, self.toward_rack(agg, rack))));
            rules.extend(block.owner.and_then(|old| Some((old, nodes[old].default.clone()?))));
        }
        rules
    }

    fn site(&self, nodes: &[FabricSwitch], block: &Block) -> FaultSite {
        let switch = self.pods[block.zone].aggs[0];
        FaultSite { switch, back: first_uplink(&nodes[switch]), branch: true }
    }

    fn way_back(&self, nodes: &[FabricSwitch], block: &Block) -> Port {
        first_uplink(&nodes[block.owner.expect("only asked of owned blocks")])
    }
}
