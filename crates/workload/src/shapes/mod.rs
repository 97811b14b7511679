//! The shapes of network, and their sizes.

mod clos;
mod clos_routing;
mod mesh;
mod peer;

use crate::fabric::{Fabric, Layout, Rng, Space};
use hopcheck_model::{Family, VrfId};
use rand::Rng as _;
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// A three-tier fabric of 6,000 switches and 48 million rules
    Larkspur,
    /// As large, with no tiers and paths of dozens of hops
    Mesh,
    /// A plain fabric of 32 million routes, as other verifiers are measured on
    Peer,
    /// 50 routers that each have a full Internet table
    Wan,
    /// Larkspur with no aggregates: every host lies in a rack's prefix
    NoAggregates,
    /// Larkspur with IPv6 alone
    Ipv6Only,
    /// Larkspur with 1,000 VRFs
    ManyVrfs,
    /// Five Larkspurs, joined at their borders by aggregates
    FiveRegions,
    /// Larkspur with a million tenant routes over VXLAN
    Overlay,
    /// A network and wave whose topology, routes, filters, state and changes the seed draws
    Family,
    /// A campus with an ACL and a source guard on each of 48 ports of every access switch
    Campus,
    /// A carrier's backbone, with full tables in the core and peering in sixteen cities
    Isp,
    /// A rail-optimised GPU fabric, whose servers route and whose flows are pinned by filters
    GpuRails,
    /// A dragonfly whose routes take detours
    Dragonfly,
    /// A fabric with thousands of service addresses, each announced by several racks
    Anycast,
    /// A fabric whose racks send all their hosts' packets through a firewall
    Firewalled,
    /// A carrier's rings, whose weighted shortest paths reconverge after link failures
    Backhaul,
    /// Points of presence that announce and withdraw anycast services, with a policy on every port
    Cdn,
    /// Data centres with an ACL template on every tier, whose terms are rolled out switch by switch
    AclTiers,
}

impl Shape {
    /// Those that follow how particular operators build.
    pub const OPERATORS: [Shape; 9] = [
        Shape::Campus,
        Shape::Isp,
        Shape::GpuRails,
        Shape::Dragonfly,
        Shape::Anycast,
        Shape::Firewalled,
        Shape::Backhaul,
        Shape::Cdn,
        Shape::AclTiers,
    ];

    /// Whether its wave is a control plane's. Those have no storms, incidents or intents, and their
    /// changes are safe only in their turn.
    pub fn has_control_plane(self) -> bool {
        matches!(self, Shape::Backhaul | Shape::Cdn | Shape::AclTiers)
    }
}

pub(crate) fn build(shape: Shape, scale: f64, seed: u64) -> Fabric {
    let size = Size(scale);
    let larkspur = clos::ClosPlan {
        regions: 1,
        aggregates: true,
        mix: AddressMix::DualStack,
        tenant_hosts: 0,
    };
    let plan = match shape {
        Shape::Mesh => return mesh::mesh(size, seed),
        Shape::Wan => return mesh::wan(size, seed),
        Shape::Peer => return peer::build(size, seed),
        Shape::Larkspur => larkspur,
        Shape::Overlay => clos::ClosPlan { tenant_hosts: size.count(100_000, 200), ..larkspur },
        Shape::NoAggregates => clos::ClosPlan { aggregates: false, ..larkspur },
        Shape::Ipv6Only => clos::ClosPlan { mix: AddressMix::Ipv6Only, ..larkspur },
        Shape::ManyVrfs => clos::ClosPlan { mix: AddressMix::Vrfs(size.side(1000, 5)), ..larkspur },
        Shape::FiveRegions => clos::ClosPlan { regions: 5, ..larkspur },
        _ => unreachable!("{shape:?} is built elsewhere"),
    };
    clos::build(plan, size, seed)
}

/// The share of the full number of rules. Most rules are a rack's prefix on a switch, so the number
/// of switches follows its square root, and each of their two dimensions its fourth root.
#[derive(Clone, Copy)]
pub(crate) struct Size(pub f64);

impl Size {
    /// For what each switch has one of for every few others.
    pub fn root(self, full: usize, least: usize) -> usize {
        ((full as f64 * self.0.sqrt()).round() as usize).max(least)
    }

    pub fn side(self, full: usize, least: usize) -> usize {
        ((full as f64 * self.0.powf(0.25)).round() as usize).max(least)
    }

    fn count(self, full: usize, least: usize) -> usize {
        ((full as f64 * self.0).ceil() as usize).max(least)
    }

    fn acl_entries(self, rng: &mut Rng) -> usize {
        let full = f64::from(rng.random_range(250..=1000));
        ((full * self.0.min(1.0).powf(0.35)) as usize).max(12)
    }
}

/// Which VRFs and families the blocks are in.
#[derive(Clone, Copy)]
enum AddressMix {
    DualStack,
    Ipv6Only,
    Vrfs(usize),
}

impl AddressMix {
    fn declare(self, layout: &mut Layout) {
        layout.vrfs = ["default", "blue", "green", "red"].map(String::from).into();
        if let AddressMix::Vrfs(count) = self {
            layout.vrfs.extend((4..count).map(|number| format!("tenant{number}")));
        }
        for vrf in (0..layout.vrfs.len() as u32).map(VrfId) {
            let families: &[Family] = match self {
                AddressMix::Ipv6Only => &[Family::V6],
                AddressMix::Vrfs(_) if vrf.0 > 0 => &Family::ALL[vrf.index() % 2..][..1],
                _ => &Family::ALL,
            };
            layout.spaces.extend(families.iter().map(|&family| Space { vrf, family }));
        }
    }

    /// A space other than the main one. IPv6 has most, to make up for the IPv4 hosts.
    fn side_space(self, spaces: &[Space], rng: &mut Rng) -> Space {
        let index = match self {
            AddressMix::DualStack => match rng.random_range(0..78) {
                0..50 => 1,
                50..74 => 3 + 2 * rng.random_range(0..3),
                _ => 2 + 2 * rng.random_range(0..3),
            },
            AddressMix::Ipv6Only | AddressMix::Vrfs(_) => rng.random_range(1..spaces.len()),
        };
        spaces[index]
    }
}

/// Host routes at full size: in the main space outside any dense prefix, inside one, and elsewhere.
const FLOATING_HOSTS: usize = 1_300_000;
const MAIN_HOSTS: usize = 700_000;
const SIDE_HOSTS: usize = 400_000;
const HOSTS_PER_FLOATING_BLOCK: usize = 820;

/// Deals hosts evenly among the busy blocks that `chosen` picks.
fn deal_hosts(layout: &mut Layout, hosts: usize, chosen: impl Fn(&crate::fabric::Block) -> bool) {
    let blocks: Vec<_> = layout.blocks.iter_mut().filter(|b| b.busy && chosen(b)).collect();
    let each = hosts.div_ceil(blocks.len().max(1)) as u32;
    for block in blocks {
        block.hosts = each.min(block.first_spare());
    }
}
