//! Networks as particular operators build them. Each has something that no draw of the family has.
//!
//! The seed still draws what is left unsaid here: mostly the state and the mix of changes.

use super::draw::{
    ChangedTable, Changes, Draw, DrawnAddresses, DrawnFilters, Families, Habits, Lists, Topology,
};
use crate::Shape;

impl Draw {
    /// `None` for a shape that is fixed.
    pub fn of(shape: Shape, seed: u64) -> Option<Draw> {
        let shape: fn(&mut Draw) = match shape {
            Shape::Family => return Some(Draw::new(seed)),
            Shape::Campus => campus,
            Shape::Isp => isp,
            Shape::GpuRails => gpu_rails,
            Shape::Dragonfly => dragonfly,
            Shape::Anycast => anycast,
            Shape::Firewalled => firewalled,
            _ => return None,
        };
        let mut draw = Draw::new(seed);
        draw.wiring.u_turns = true;
        (draw.routes.full_tables, draw.state.unmodelled) = (false, 0);
        draw.changes = Changes { faults: draw.changes.faults.min(0.01), ..draw.changes };
        shape(&mut draw);
        Some(draw)
    }
}

/// Bound to the edge ports, with a default permit.
fn lists(lists: Lists, share: f64) -> DrawnFilters {
    DrawnFilters {
        lists,
        on_edges: true,
        on_transit: false,
        bound: true,
        default_deny: false,
        share,
        by_destination: 0.0,
        by_source: 0.0,
    }
}

/// Each of an access switch's 48 ports has the ACL of its user's role, and takes one source only.
/// Clients roam, so host routes lead from their subnet's switch to wherever they are.
fn campus(draw: &mut Draw) {
    (draw.wiring.topology, draw.wiring.parallel) = (Topology::Campus, 0.3);
    draw.habits = Habits { edge_ports: 48, per_port_lists: true, ..Habits::default() };
    let routes = &mut draw.routes;
    (routes.addresses, routes.families, routes.vrfs) =
        (DrawnAddresses::Aggregated, Families::Dual, 8);
    (routes.ecmp, routes.carried, routes.subnets) = (4, 0.3, false);
    (routes.courses, routes.all_the_way, routes.floating) = ([3, 0, 1], 1.0, 0.0);
    draw.filters = lists(Lists::Different, 0.2);
    draw.changes.mostly = ChangedTable::Filters;
}

/// Points of presence on a map, with peering in sixteen of them. Packets leave at the nearest that
/// has their prefix. The core has the full table, and every router protects the infrastructure.
fn isp(draw: &mut Draw) {
    (draw.wiring.topology, draw.wiring.parallel, draw.wiring.borders) = (Topology::Pops, 0.5, 16);
    draw.habits = Habits { anycast: 0.15, ..Habits::default() };
    let routes = &mut draw.routes;
    (routes.addresses, routes.families, routes.vrfs) =
        (DrawnAddresses::Scattered, Families::Dual, 300);
    (routes.ecmp, routes.carried, routes.subnets, routes.grouped) = (16, 1.0, true, 1.0);
    (routes.full_tables, routes.floating, routes.spread) = (true, 0.0, 0.01);
    draw.filters = DrawnFilters { on_transit: true, ..lists(Lists::Different, 0.02) };
    (draw.changes.mostly, draw.changes.most_ops) = (ChangedTable::Routes, 4000);
}

/// Servers route too, each with a NIC on every rail, but carry no traffic of others. A controller pins
/// flows to paths.
fn gpu_rails(draw: &mut Draw) {
    let wiring = &mut draw.wiring;
    (wiring.topology, wiring.missing, wiring.parallel) = (Topology::Rails, 0.0, 0.05);
    let routes = &mut draw.routes;
    (routes.addresses, routes.families, routes.vrfs) = (DrawnAddresses::Packed, Families::Ipv6, 16);
    (routes.ecmp, routes.carried, routes.subnets, routes.grouped) = (128, 1.0, false, 1.0);
    (routes.courses, routes.all_the_way, routes.floating) = ([1, 0, 0], 1.0, 0.0);
    draw.filters =
        DrawnFilters { on_transit: true, by_destination: 0.9, ..lists(Lists::Same, 0.1) };
    draw.changes.mostly = ChangedTable::Filters;
}

/// A supercomputer's fabric, whose routes take detours to spread the load, and are rewritten in bulk.
fn dragonfly(draw: &mut Draw) {
    (draw.wiring.topology, draw.wiring.u_turns) = (Topology::Dragonfly, false);
    let routes = &mut draw.routes;
    (routes.addresses, routes.families, routes.vrfs) = (DrawnAddresses::Packed, Families::Ipv4, 1);
    (routes.ecmp, routes.carried, routes.subnets, routes.budget) = (16, 1.0, false, 0.7);
    (routes.courses, routes.all_the_way, routes.spread) = ([0, 1, 0], 1.0, 0.3);
    draw.filters = lists(Lists::None, 0.0);
    (draw.changes.mostly, draw.changes.most_ops) = (ChangedTable::Groups, 4000);
}

/// A cloud's load balancers: thousands of service addresses, each announced by a few racks of its own.
fn anycast(draw: &mut Draw) {
    draw.wiring.topology = Topology::Clos;
    draw.habits = Habits { anycast: 0.5, ..Habits::default() };
    let routes = &mut draw.routes;
    (routes.families, routes.vrfs, routes.ecmp, routes.grouped) = (Families::Dual, 4, 64, 0.5);
    draw.filters = DrawnFilters { default_deny: true, ..lists(Lists::Same, 0.02) };
    (draw.state.rewrites, draw.changes.mostly) = (24, ChangedTable::Routes);
}

/// Each rack sends what its hosts send through a firewall, and routes it when it comes back.
fn firewalled(draw: &mut Draw) {
    draw.wiring.topology = Topology::Clos;
    draw.habits = Habits { edge_ports: 32, firewalls: true, ..Habits::default() };
    (draw.routes.vrfs, draw.routes.ecmp) = (100, 16);
    draw.filters = DrawnFilters { default_deny: true, ..lists(Lists::Different, 0.15) };
    draw.changes.mostly = ChangedTable::Filters;
}
