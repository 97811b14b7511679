//! Three-tier fabrics: pods of racks and aggregation switches, planes of spines, and borders.
//!
//! Three planes are pinned, so that every entry always has a path through each. Plane 0 has the
//! narrow faults and the strictest lists, plane 1 has neither, and plane 2 has the broad faults.

use super::clos_routing::{Clos, ClosPlace, Pod};
use super::{
    AddressMix, FLOATING_HOSTS, HOSTS_PER_FLOATING_BLOCK, MAIN_HOSTS, SIDE_HOSTS, Size, deal_hosts,
};
use crate::acl::Acl;
use crate::fabric::{Block, Branch, Fabric, Hops, Layout, Port, Rng, Space, SwitchState, rng_for};
use crate::overlay::Overlay;
use hopcheck_model::{Family, Prefix};
use rand::Rng as _;
use rand::seq::SliceRandom;
use std::collections::BTreeMap;

const PLANES: usize = 8;
const PINNED_PLANES: usize = 3;
const TWINNED_PLANE: usize = 3;
/// The second spine of these planes is out of service.
const IDLE_SPINES: [(usize, SwitchState); 3] =
    [(4, SwitchState::Still), (5, SwitchState::Empty), (6, SwitchState::Down)];
/// The first racks of a pod with broad faults: a bystander, two stubs, and two that are out.
const STILL_RACKS: [SwitchState; 5] = [
    SwitchState::Still,
    SwitchState::Still,
    SwitchState::Still,
    SwitchState::Empty,
    SwitchState::Down,
];

#[derive(Clone, Copy)]
pub struct ClosPlan {
    pub regions: usize,
    pub aggregates: bool,
    pub mix: AddressMix,
    pub tenant_hosts: usize,
}

struct ClosBuilder {
    plan: ClosPlan,
    size: Size,
    rng: Rng,
    layout: Layout,
    clos: Clos,
}

pub(super) fn build(plan: ClosPlan, size: Size, seed: u64) -> Fabric {
    let clos = Clos { aggregates: plan.aggregates, ..Clos::default() };
    let mut builder =
        ClosBuilder { plan, size, rng: rng_for(&[seed]), layout: Layout::default(), clos };
    plan.mix.declare(&mut builder.layout);
    let borders: Vec<_> = (0..plan.regions).map(|region| builder.add_region(region)).collect();
    builder.join_regions(&borders);
    builder.add_hosts();
    builder.add_aggregates();
    let overlay =
        (plan.tenant_hosts > 0).then(|| Overlay::new(&mut builder.layout, plan.tenant_hosts));
    Fabric { overlay, ..Fabric::new(builder.layout, builder.clos, seed) }
}

impl ClosBuilder {
    fn add_node(&mut self, region: usize, name: String, place: ClosPlace) -> usize {
        let name = if self.plan.regions > 1 { format!("r{region}-{name}") } else { name };
        let transit = matches!(place, ClosPlace::Agg { .. } | ClosPlace::Spine);
        self.clos.add(region, place);
        let switch = self.layout.add_node(name, transit);
        self.layout.nodes[switch].grouped = self.rng.random();
        switch
    }

    /// Links a switch to one in the tier above, which reaches its children in the order they came.
    fn link_up(&mut self, child: usize, parent: usize, number: usize) -> [(usize, Port); 2] {
        let down = format!("d{}", self.clos.down[parent].len() + 1);
        let (near, far) = self.layout.link((child, format!("up{}", number + 1)), (parent, down));
        self.clos.down[parent].push(far);
        if self.layout.nodes[parent].state == SwitchState::Busy || !self.clos.is_spine(parent) {
            self.layout.nodes[child].default.get_or_insert_default().ports.push(near);
        }
        [(child, near), (parent, far)]
    }

    fn pin(&mut self, switch: usize, count: usize) {
        self.layout.nodes[switch].default.get_or_insert_default().pinned = count;
    }

    /// Returns its borders.
    fn add_region(&mut self, region: usize) -> Vec<usize> {
        let borders: Vec<_> = (0..self.size.side(16, 2))
            .map(|number| self.add_node(region, format!("border{number}"), ClosPlace::Border))
            .collect();
        let planes: Vec<_> =
            (0..PLANES).map(|plane| self.add_plane(region, plane, &borders)).collect();
        let entries = self.size.acl_entries(&mut self.rng);
        for (number, &border) in borders.iter().enumerate() {
            self.layout.add_edges(border, "isp", 4);
            let node = &mut self.layout.nodes[border];
            node.default = Some(Hops::new(node.edges.clone(), 0));
            node.acl = Acl::Border { entries };
            self.choose_inward(border, number, &planes);
        }
        let pods = self.size.side(100, 4);
        let faulty = (pods / 12).clamp(1, 8);
        let mut order: Vec<_> = (0..pods).collect();
        order.shuffle(&mut self.rng);
        for (number, rank) in order.into_iter().enumerate() {
            let still_racks = if rank == 0 { 5 } else { 3 * usize::from(rank < faulty) };
            self.add_pod(region, number, &planes, still_racks, rank * 10 >= pods * 6);
        }
        borders
    }

    fn add_plane(&mut self, region: usize, plane: usize, borders: &[usize]) -> Vec<usize> {
        let width = self.size.side(48, 3);
        let add_spine = |number| {
            let spine = self.add_node(region, format!("spine{plane}-{number}"), ClosPlace::Spine);
            for (index, &border) in borders.iter().enumerate() {
                self.link_up(spine, border, index);
            }
            self.pin(spine, 1);
            let node = &mut self.layout.nodes[spine];
            if let Some(idle) = IDLE_SPINES.iter().find(|idle| idle.0 == plane && number == 1) {
                node.state = idle.1;
            } else if plane == PLANES - 1 {
                node.acl = Acl::Early { entries: self.size.acl_entries(&mut self.rng) };
            }
            spine
        };
        (0..width).map(add_spine).collect()
    }

    /// A border spreads over eight spines of each plane: the first, and seven that it picks.
    fn choose_inward(&mut self, border: usize, number: usize, planes: &[Vec<usize>]) {
        let width = planes[0].len();
        let mut hops = Hops::new([], PINNED_PLANES);
        for step in 0..width.min(8) {
            let spine = if step == 0 { 0 } else { 1 + (number * 7 + step) % (width - 1) };
            let live = (0..PLANES)
                .filter(|&p| self.layout.nodes[planes[p][spine]].state == SwitchState::Busy);
            hops.ports.extend(live.map(|plane| self.clos.down[border][plane * width + spine]));
        }
        self.clos.inward.insert(border, hops);
    }

    fn add_pod(
        &mut self,
        region: usize,
        number: usize,
        planes: &[Vec<usize>],
        still_racks: usize,
        has_policy: bool,
    ) {
        let pod = self.clos.pods.len();
        let entries = self.size.acl_entries(&mut self.rng);
        let mut aggs = Vec::new();
        for (plane, spines) in planes.iter().enumerate() {
            let agg =
                self.add_node(region, format!("pod{number}-agg{plane}"), ClosPlace::Agg { pod });
            let links: Vec<_> = (0..).zip(spines).map(|(i, &s)| self.link_up(agg, s, i)).collect();
            self.layout.twin(links[links.len() - 1]);
            self.pin(agg, 1);
            if has_policy {
                let drift = [1.0, 0.0].get(plane).copied().unwrap_or(0.5);
                self.layout.nodes[agg].acl = Acl::Pod { entries, pod, drift };
            }
            aggs.push(agg);
        }
        self.clos.pods.push(Pod { region, number, aggs: aggs.clone(), ..Pod::default() });
        for index in 0..self.size.side(48, 8).min(60) {
            let state = STILL_RACKS[..still_racks].get(index).copied().unwrap_or(SwitchState::Busy);
            let rack = self.add_rack(pod, index, state);
            self.layout.nodes[rack].shadowed = still_racks > 0;
        }
        if still_racks > 0 {
            let switch = aggs[PINNED_PLANES - 1];
            self.layout.nodes[switch].state = SwitchState::Still;
            self.layout.branches.push(Branch { switch, back: self.clos.down[switch][0] });
        }
    }

    fn add_rack(&mut self, pod: usize, index: usize, state: SwitchState) -> usize {
        let Pod { region, number, aggs, .. } = self.clos.pods[pod].clone();
        let rack =
            self.add_node(region, format!("pod{number}-rack{index}"), ClosPlace::Rack { index });
        let links: Vec<_> = (0..).zip(aggs).map(|(i, agg)| self.link_up(rack, agg, i)).collect();
        self.pin(rack, PINNED_PLANES);
        self.layout.add_edges(rack, "h", 4);
        self.layout.nodes[rack].state = state;
        let busy = state == SwitchState::Busy;
        if busy {
            self.layout.twin(links[TWINNED_PLANE]);
            self.clos.pods[pod].racks.push(rack);
            if self.rng.random_bool(0.047) || rack % 97 == 40 {
                let entries = self.size.acl_entries(&mut self.rng);
                self.layout.nodes[rack].acl = Acl::Leaf { entries };
            }
        } else if matches!(index, 1 | 2) {
            self.layout.add_stub(links[TWINNED_PLANE]);
        }
        // Without aggregates all of the main space's hosts need a rack's prefix to lie in.
        let main_share = if self.plan.aggregates { 2 } else { 5 };
        let space = if busy && (self.clos.pods[pod].racks.len() * 2) % 9 <= main_share {
            self.layout.spaces[0]
        } else {
            self.plan.mix.side_space(&self.layout.spaces, &mut self.rng)
        };
        self.add_block(pod, space, Some(rack), busy);
        rack
    }

    fn add_block(&mut self, zone: usize, space: Space, owner: Option<usize>, busy: bool) {
        let pod = &mut self.clos.pods[zone];
        let taken = pod.blocks.entry(space).or_default();
        // An IPv4 aggregate has room for 64 blocks. A pod with more would overlap the next one.
        if *taken == 64 && space.family == Family::V4 {
            return;
        }
        let number = *taken as u128;
        *taken += 1;
        let aggregate = pod_prefix(pod, space.family);
        let length = if space.family == Family::V4 { 22 } else { 64 };
        let prefix = Prefix::new(space.family, aggregate.bits() | number << (128 - length), length);
        let dense = owner.is_some();
        self.layout.blocks.push(Block { space, prefix, owner, zone, dense, busy, hosts: 0 });
    }

    fn join_regions(&mut self, borders: &[Vec<usize>]) {
        for near in 0..borders.len() {
            for far in near + 1..borders.len() {
                for (&a, &b) in borders[near].iter().zip(&borders[far]) {
                    let ports = self.layout.link((a, format!("r{far}")), (b, format!("r{near}")));
                    for (switch, region, port) in [(a, far, ports.0), (b, near, ports.1)] {
                        self.clos.across.insert((switch, region), port);
                        let routes = self.layout.spaces.iter().map(|space| {
                            (space.vrf, region_prefix(region, space.family), Some(Hops::only(port)))
                        });
                        self.layout.nodes[switch].routes.extend(routes);
                    }
                }
            }
        }
    }

    fn add_hosts(&mut self) {
        let (size, regions, main) = (self.size, self.plan.regions, self.layout.spaces[0]);
        let pods = self.clos.pods.len();
        // Even the smallest needs enough spare hosts for the faults that stand.
        let floating = size.count(FLOATING_HOSTS, 0).max(48 * pods / regions) * regions;
        let mut in_racks = size.count(MAIN_HOSTS, 8) * regions;
        if self.plan.aggregates {
            for pod in 0..pods {
                for _ in 0..floating.div_ceil(pods * HOSTS_PER_FLOATING_BLOCK) {
                    self.add_block(pod, main, None, true);
                }
            }
            deal_hosts(&mut self.layout, floating, |block| !block.dense);
        } else {
            in_racks += floating;
        }
        deal_hosts(&mut self.layout, in_racks, |block| block.dense && block.space == main);
        let side = size.count(SIDE_HOSTS, 8) * regions;
        deal_hosts(&mut self.layout, side, |block| block.space != main);
    }

    fn add_aggregates(&mut self) {
        let mut upper = BTreeMap::<usize, Vec<usize>>::new();
        for switch in (0..self.layout.nodes.len()).filter(|&s| self.clos.is_above_pods(s)) {
            upper.entry(self.clos.regions[switch]).or_default().push(switch);
        }
        for pod in self.clos.pods.iter().filter(|_| self.plan.aggregates) {
            for space in pod.blocks.keys() {
                let prefix = pod_prefix(pod, space.family);
                for &agg in &pod.aggs {
                    self.layout.nodes[agg].routes.push((space.vrf, prefix, None));
                }
                for &switch in &upper[&pod.region] {
                    let hops = self.clos.toward_pod(switch, pod);
                    self.layout.nodes[switch].routes.push((space.vrf, prefix, Some(hops)));
                }
            }
        }
    }
}

fn region_prefix(region: usize, family: Family) -> Prefix {
    match family {
        Family::V4 => Prefix::new(family, (10 + region as u128) << 120, 8),
        Family::V6 => Prefix::new(family, (0xfd00_0000 + region as u128) << 96, 32),
    }
}

fn pod_prefix(pod: &Pod, family: Family) -> Prefix {
    let length = if family == Family::V4 { 16 } else { 48 };
    let bits = region_prefix(pod.region, family).bits() | (pod.number as u128) << (128 - length);
    Prefix::new(family, bits, length)
}
