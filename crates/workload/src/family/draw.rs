//! What a seed draws. Each dimension has a generator of its own, and none depends on the scale.

use crate::fabric::{Rng, rng_for};
use rand::Rng as _;
use rand::seq::IndexedRandom;
use std::fmt::{self, Display, Formatter};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topology {
    Clos,
    Dragonfly,
    Jellyfish,
    ScaleFree,
    Torus,
    Rings,
    Campus,
    Pops,
    Rails,
}

#[derive(Clone, Debug)]
pub struct Wiring {
    pub topology: Topology,
    /// The shares of links that are left out, and that are doubled or more.
    pub missing: f64,
    pub parallel: f64,
    pub u_turns: bool,
    pub borders: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DrawnAddresses {
    Packed,
    /// Packed, under aggregates with null routes.
    Aggregated,
    Scattered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Families {
    Ipv4,
    Dual,
    Ipv6,
}

#[derive(Clone, Debug)]
pub struct DrawnRoutes {
    pub addresses: DrawnAddresses,
    pub families: Families,
    pub vrfs: usize,
    pub ecmp: usize,
    /// The share of switches that reach their next hops through groups.
    pub grouped: f64,
    pub full_tables: bool,
    /// The share of switches that have a route for a site's prefix, apart from those on the way to it.
    pub carried: f64,
    /// Longer prefixes at full size, and whether they are subnets or hosts.
    pub specifics: f64,
    pub subnets: bool,
    /// The share of them under no route but the default.
    pub floating: f64,
    /// The odds that one follows its covering route, leaves it, or runs against it.
    pub courses: [u32; 3],
    /// The share that has rules all the way, as far as the number of rules allows.
    pub all_the_way: f64,
    /// The share of the routes that is left to them.
    pub budget: f64,
    /// The share of switches that the most widely spread of them are on.
    pub spread: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lists {
    None,
    Same,
    /// The same in meaning.
    Respelled,
    Different,
}

#[derive(Clone, Debug)]
pub struct DrawnFilters {
    pub lists: Lists,
    pub on_edges: bool,
    pub on_transit: bool,
    pub bound: bool,
    pub default_deny: bool,
    /// Of all rules.
    pub share: f64,
    /// The shares of the filters that forward by destination, and by source alone.
    pub by_destination: f64,
    pub by_source: f64,
}

#[derive(Clone, Debug)]
pub struct DrawnState {
    pub faults: usize,
    /// Whether faults lie anywhere on a path, and not only at its end.
    pub midway: bool,
    /// Shares of the switches.
    pub dead: f64,
    pub drained: f64,
    pub rewrites: usize,
    pub unmodelled: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangedTable {
    Routes,
    Filters,
    Groups,
}

#[derive(Clone, Debug)]
pub struct Changes {
    pub mostly: ChangedTable,
    /// The most operations in a change.
    pub most_ops: usize,
    /// The share that has `after`, beyond those that need it.
    pub after: f64,
    pub faults: f64,
    pub expect: bool,
}

/// What only particular operators do. No seed draws any of it.
#[derive(Clone, Debug)]
pub struct Habits {
    pub edge_ports: usize,
    /// Whether each edge port has a list of its own.
    pub per_port_lists: bool,
    /// Whether packets from edge ports first go round a cable, at whose end the list is.
    pub firewalls: bool,
    /// The share of routes for prefixes that several switches announce.
    pub anycast: f64,
}

impl Default for Habits {
    fn default() -> Habits {
        Habits { edge_ports: 4, per_port_lists: false, firewalls: false, anycast: 0.0 }
    }
}

/// One network of the family, and its wave.
#[derive(Clone, Debug)]
pub struct Draw {
    pub wiring: Wiring,
    pub routes: DrawnRoutes,
    pub filters: DrawnFilters,
    pub state: DrawnState,
    pub changes: Changes,
    pub habits: Habits,
}

struct Dice {
    seed: u64,
    thrown: u64,
}

impl Dice {
    fn rng(&mut self) -> Rng {
        self.thrown += 1;
        rng_for(&[self.seed, 0xd1ce, self.thrown])
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng()).expect("there are choices")
    }

    fn odds(&mut self, share: f64) -> bool {
        self.rng().random_bool(share)
    }
}

impl Draw {
    pub fn new(seed: u64) -> Draw {
        use Topology::*;
        let dice = &mut Dice { seed, thrown: 0 };
        let wiring = Wiring {
            topology: dice
                .one_of(&[Clos, Clos, Dragonfly, Jellyfish, ScaleFree, Torus, Rings, Campus]),
            missing: dice.one_of(&[0.0, 0.0, 0.02, 0.1]),
            parallel: dice.one_of(&[0.0, 0.0, 0.05, 0.3]),
            u_turns: dice.odds(0.65),
            borders: dice.one_of(&[1, 2, 4]),
        };
        let routes = DrawnRoutes {
            addresses: dice.one_of(&[
                DrawnAddresses::Packed,
                DrawnAddresses::Aggregated,
                DrawnAddresses::Scattered,
            ]),
            families: dice.one_of(&[
                Families::Ipv4,
                Families::Dual,
                Families::Dual,
                Families::Ipv6,
            ]),
            vrfs: dice.one_of(&[1, 1, 4, 16, 100, 1000]),
            ecmp: dice.one_of(&[1, 4, 16, 64, 64]),
            grouped: dice.one_of(&[0.0, 0.5, 1.0]),
            full_tables: dice.odds(0.2),
            carried: dice.one_of(&[1.0, 1.0, 0.3, 0.03]),
            specifics: dice.one_of(&[1.3e6, 1.8e6, 2.4e6]),
            subnets: dice.odds(0.3),
            floating: dice.one_of(&[0.0, 0.2, 0.7]),
            courses: dice.one_of(&[[1, 0, 0], [8, 1, 1], [1, 1, 1], [1, 8, 1], [1, 1, 8]]),
            all_the_way: dice.one_of(&[0.0, 0.1, 0.5, 1.0]),
            budget: dice.one_of(&[0.2, 0.4, 0.7]),
            spread: dice.one_of(&[0.0, 0.01, 0.3, 1.0]),
        };
        let lists =
            [Lists::None, Lists::Same, Lists::Respelled, Lists::Different, Lists::Different];
        let (on_edges, on_transit) = dice.one_of(&[(true, false), (false, true), (true, true)]);
        let mut filters = DrawnFilters {
            lists: dice.one_of(&lists),
            on_edges,
            on_transit,
            bound: dice.odds(0.6),
            default_deny: dice.odds(0.35),
            share: dice.one_of(&[0.003, 0.02, 0.1, 0.33]),
            by_destination: dice.one_of(&[0.0, 0.0, 0.1, 0.5]),
            by_source: dice.one_of(&[0.0, 0.0, 0.0, 0.05, 0.4]),
        };
        if filters.lists == Lists::None {
            (filters.share, filters.by_destination, filters.by_source) = (0.0, 0.0, 0.0);
        }
        let state = DrawnState {
            faults: dice.one_of(&[0, 10, 300, 3000]),
            midway: dice.odds(0.5),
            dead: dice.one_of(&[0.0, 0.001, 0.01]),
            drained: dice.one_of(&[0.0, 0.001, 0.01]),
            rewrites: dice.one_of(&[0, 0, 0, 4, 24]),
            unmodelled: dice.one_of(&[0, 0, 0, 1, 6]),
        };
        let changes = Changes {
            mostly: dice.one_of(&[
                ChangedTable::Routes,
                ChangedTable::Routes,
                ChangedTable::Filters,
                ChangedTable::Groups,
            ]),
            most_ops: dice.one_of(&[1, 1, 8, 4000]),
            after: dice.one_of(&[0.0, 0.05, 0.7]),
            faults: dice.one_of(&[0.001, 0.001, 0.003, 0.01, 0.05, 0.2]),
            expect: dice.odds(0.4),
        };
        Draw { wiring, routes, filters, state, changes, habits: Habits::default() }
    }
}

impl DrawnFilters {
    /// Whether a packet may meet a list after its first switch.
    pub fn are_on_the_way(&self) -> bool {
        self.lists != Lists::None && (self.on_transit || !self.bound)
    }
}

/// A share, as a percentage.
struct Percent(f64);

impl Display for Percent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", (self.0 * 1000.0).round() / 10.0)
    }
}

fn word(value: impl fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

fn either(holds: bool, yes: &'static str, no: &'static str) -> &'static str {
    if holds { yes } else { no }
}

impl Display for Draw {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Draw { wiring, routes, filters, state, changes, .. } = self;
        write!(
            f,
            "{}, {} links missing, {} parallel, {}; ",
            word(wiring.topology),
            Percent(wiring.missing),
            Percent(wiring.parallel),
            either(wiring.u_turns, "U-turns", "no U-turns"),
        )?;
        let [follow, leave, against] = routes.courses;
        write!(
            f,
            "{} {}, {} VRFs, ECMP {}, groups on {}, {}sites on {}, {} that follow:leave:oppose \
             {follow}:{leave}:{against}, up to {} all the way, some on {}, {} under the default; ",
            word(routes.addresses),
            word(routes.families),
            routes.vrfs,
            routes.ecmp,
            Percent(routes.grouped),
            either(routes.full_tables, "full tables, ", ""),
            Percent(routes.carried),
            either(routes.subnets, "subnets", "hosts"),
            Percent(routes.all_the_way),
            Percent(routes.spread),
            Percent(routes.floating),
        )?;
        if filters.lists == Lists::None {
            write!(f, "no ACLs; ")?;
        } else {
            write!(
                f,
                "{} ACLs on {}, {}, default {}, {} of rules, of which {} forward by destination \
                 and {} by source; ",
                word(filters.lists),
                either(filters.on_edges, either(filters.on_transit, "all", "edges"), "transit"),
                either(filters.bound, "bound", "unbound"),
                either(filters.default_deny, "deny", "permit"),
                Percent(filters.share),
                Percent(filters.by_destination),
                Percent(filters.by_source),
            )?;
        }
        write!(
            f,
            "{} faults {}, {} dead, {} drained, {} rewrites, {} unmodelled; mostly {}, up to {} ops, \
             {} after, {} unsafe{}",
            state.faults,
            either(state.midway, "anywhere", "at the last hop"),
            Percent(state.dead),
            Percent(state.drained),
            state.rewrites,
            state.unmodelled,
            word(changes.mostly),
            changes.most_ops,
            Percent(changes.after),
            Percent(changes.faults),
            either(changes.expect, " with expect", ""),
        )
    }
}
