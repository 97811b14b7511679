//! Turns a device into the model's tables.
//!
//! `next_hops` gives each route its action, and `fib` merges the tables that every packet is looked
//! up in. Those are the model's routes. `filters` has all the rest: it follows packets through the
//! device's policy, through `lookup`, its policy routing, and on to their `departures`. `emit` writes them down,
//! and `premises` what they take for granted.

mod arp;
mod asking;
mod bridges;
mod decap;
mod departures;
mod directory;
mod emit;
mod fib;
mod filters;
mod gateways;
mod lookup;
mod nat;
mod next_hops;
mod outer_headers;
mod ports;
mod premises;
mod sides;
mod tunnel_exits;
mod two_way;

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_model::{Action, Hook, Match, Name, Op, Tables};
use hopcheck_model::{Unmodelled, VrfId};

pub use self::bridges::DamagedBridges;
pub(crate) use self::decap::DECAP_LINK;
use self::directory::LinkPeer;
pub use self::directory::{Directory, Surroundings};
use self::fib::{Fibs, RouteEffect};
pub use self::premises::{claim_filters, is_of_a_backup, keep_used_ids};
pub(crate) use self::premises::{
    claim_unshut_ports, end_premises_of_repaired_ports, restate_inner_premises, restate_lowered,
    watch_far_ends,
};
use crate::device::{DEFAULT_VRF, Device, InterfaceKind, RouteTarget, RoutingTable, host};
use crate::special_addresses::is_forwarded;

pub struct Lowered {
    pub tables: Tables,
    /// Whether one route can alter the filters, or what becomes of a route for another prefix. If
    /// not, [`Device::route_tables`] can lower each prefix by itself.
    pub is_interdependent: bool,
    /// Whether the filters hold only while the routes lead out of the same ports.
    pub filters_follow_routes: bool,
    /// The ports on which a tunnel gets answers to ARP only while a routing daemon has next hops there, and how many it has.
    pub daemon_hops: BTreeMap<Name, usize>,
}

impl Surroundings {
    fn vrf(&self, name: &str) -> Result<VrfId, String> {
        self.network.vrf_id(name).ok_or_else(|| format!("the network has no VRF {name:?}"))
    }
}

impl Device {
    pub fn tables(&self, around: &Surroundings) -> Lowered {
        let fibs = Fibs::new(self, around);
        let mut tables = self.routes_of(&fibs, around);
        outer_headers::doubt_routes(around, &mut tables);
        let has_unmodelled_routes = !tables.unmodelled.is_empty();
        let filters_follow_routes = filters::install(self, around, &fibs, &mut tables);
        lookup::doubt_tunnelled_sources(self, around, &mut tables);
        let doubts =
            self.port_doubts.iter().filter(|it| self.kind_of(&it.0) != InterfaceKind::Management);
        for rule in self.unmodelled.iter().chain(doubts.map(|it| &it.1)) {
            add_unmodelled(&mut tables, self.with_parts(rule.clone()));
        }
        for rule in arp::doubts(self, &fibs, around) {
            add_unmodelled(&mut tables, rule);
        }
        let doubts_follow_routes = two_way::doubt(self, around, &fibs, &mut tables);
        let daemon_hops = arp::doubt_tunnels(self, around, &mut tables);
        let checks_exits = tunnel_exits::doubt(self, &fibs, around, &mut tables);
        let all = self.interfaces.iter();
        let down = all.filter(|(name, it)| it.is_down && (it.is_port() || around.has_port(name)));
        tables.down = down.map(|(name, _)| name.clone()).collect();
        premises::of_exits(self, around, &fibs, &mut tables);
        premises::of_arp_filters(self, around, &fibs, &mut tables);
        premises::of_recursive_routes(self, around, &fibs, &mut tables);
        premises::of_ports(self, around, &mut tables);
        premises::of_multipath(self, around, &mut tables);
        premises::of_dumped_ports(self, around, &mut tables);
        premises::of_carried_ports(self, around, &mut tables);
        let is_interdependent = filters_follow_routes
            || checks_exits
            || doubts_follow_routes
            || tables.premises.bear_on_sources()
            || tables.premises.by_id().values().any(|it| is_of_a_backup(it))
            || fibs.is_layered()
            || has_unmodelled_routes && !tables.filters.is_empty();
        Lowered { tables, is_interdependent, filters_follow_routes, daemon_hops }
    }

    /// Whether it does more to some packet than route it, or has a rule that might.
    pub(crate) fn has_rules(&self, lowered: &Tables) -> bool {
        !lowered.filters.is_empty() || self.policy.chains.iter().any(|it| !it.is_empty())
    }

    /// Just the routes, with the unmodelled rules that stand for some.
    pub fn route_tables(&self, around: &Surroundings) -> Tables {
        let fibs = Fibs::new(self, around);
        let mut tables = self.routes_of(&fibs, around);
        premises::of_exits(self, around, &fibs, &mut tables);
        tables
    }

    fn routes_of(&self, fibs: &Fibs, around: &Surroundings) -> Tables {
        let mut tables = Tables::default();
        for ((name, _), fib) in fibs.merged() {
            let vrf = around.vrf(name);
            let mut declare = |id: String, matching: Match, length, why: &str| {
                let matching = Match { vrf: vrf.clone().ok(), ..matching };
                let hook = Some(Hook::Route { length: if vrf.is_ok() { length } else { 128 } });
                add_unmodelled(
                    &mut tables,
                    Unmodelled { id: id.into(), matching, hook, why: why.into() },
                );
            };
            for (dst, matching, length) in &fib.selective {
                declare(
                    format!("selective route {name} {dst}"),
                    *matching,
                    *length,
                    fib::SELECTIVE,
                );
            }
            let mut routes = Vec::new();
            for (&dst, entry) in &fib.routes {
                let mut doubt = |why| {
                    let matching = Match { dst: Some(dst.into()), ..Match::ANY };
                    declare(format!("route {name} {dst}"), matching, dst.length(), why);
                };
                let action = match (&vrf, &entry.effect) {
                    (_, RouteEffect::Missing) if dst.length() == 0 => continue,
                    (_, RouteEffect::Throw) => continue,
                    (Err(why), _) | (_, RouteEffect::Unmodelled(why)) => {
                        doubt(why);
                        // It still takes its packets away from shorter routes.
                        Action::Deliver
                    }
                    (_, RouteEffect::Doubtful(action, why)) => {
                        doubt(why);
                        action.clone()
                    }
                    (_, RouteEffect::Missing) => Action::Discard,
                    (_, RouteEffect::Act(action)) => action.clone(),
                };
                routes.extend(vrf.iter().map(|&vrf| ((vrf, dst), action.clone())));
            }
            tables.routes.extend(routes);
        }
        for address in self.tunnels.iter().filter_map(|it| it.address) {
            let Ok(key) = around.vrf(&DEFAULT_VRF).map(|vrf| (vrf, host(address))) else {
                continue;
            };
            // An address that isn't up on the device ends no tunnel.
            if tables.routes.get(&key).map_or(!self.lists_interfaces, |it| *it == Action::Deliver) {
                tables.routes.insert(key, around.decap());
            }
        }
        self.declare_stray_tables(&mut tables);
        tables
    }

    /// Without the rules, or the interfaces' details, nothing says which packets use such a table.
    fn declare_stray_tables(&self, tables: &mut Tables) {
        let masters =
            self.interfaces.values().filter_map(|it| self.interfaces.get(it.master.as_ref()?));
        let may_hide_vrfs = !self.lists_interfaces || { masters }.any(|it| it.is_bridge.is_none());
        for route in
            self.routes.iter().filter(|it| is_forwarded(it.dst) && it.target != RouteTarget::Throw)
        {
            let RoutingTable::Other(table) = &route.table else { continue };
            let why = match self.route_rules.get(&route.dst.family()) {
                _ if matches!(table.as_str(), "local" | "default") => continue,
                None => "no VRF has its table; dump `ip rule`, and the interfaces with `ip -d`",
                Some(rules) if may_hide_vrfs && fib::may_be_a_vrf(rules, &route.table) => {
                    "its table may be a VRF's; dump the interfaces with `ip -d`"
                }
                Some(_) => continue,
            };
            let id = format!("route {} in table {table}", route.dst).into();
            let matching = Match { dst: Some(route.dst.into()), ..Match::ANY };
            let hook = Some(Hook::Route { length: 128 });
            add_unmodelled(tables, Unmodelled { id, matching, hook, why: why.into() });
        }
    }
}

/// Gives the rule an id of its own, if another has this one.
fn add_unmodelled(tables: &mut Tables, rule: Unmodelled) {
    let later = (2..).map(|count| Name::from(format!("{} ({count})", rule.id)));
    let mut ids = [rule.id.clone()].into_iter().chain(later);
    let id = ids.find(|id| !tables.unmodelled.contains_key(id)).expect("there is no last number");
    tables.apply(&Op::SetUnmodelled(Arc::new(Unmodelled { id, ..rule })));
}
