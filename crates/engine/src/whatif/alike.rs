//! Sorts the classes into groups that one screening can speak for.
//!
//! **Claim.** If an entry has a header delivered, then that has the same paths from it whether or not filters act
//! on any switch but the *heeded* ones. Those are the switches whose filters steer some of its class, and those
//! that an audit lists as denying what another path delivers. Any other filter that acted on one of those paths
//! would be a deny, and so would be listed. A class that is rewritten, or that the audit gave up on, heeds all.
//!
//! Classes are *alike* if each switch sends them down the same live links and delivers them in the same way,
//! and the heeded switches' filters and all doubts mean the same for them. So a rack's hosts are alike, wherever
//! their addresses lie. That is told by a 128-bit hash, which a class gets from the one around it and its own routes.
//! Its few routes that only [take next hops away](narrowings) are left out, and weighed against the group's screening.

use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Local, Match, Prefix, Stage, SwitchId};
use hopcheck_tables::{ActionId, Does, Shelf};
use smallvec::SmallVec;
use xxhash_rust::xxh3::Xxh3;

use crate::area::Area;
use crate::audit::deniers;
use crate::sets::Set;
use crate::store::{Dest, Ingress, LayerId, Plane, Rule, Side};
use crate::walk::{Class, Mask, Walker};

/// A class with more routes of its own is taken as it is.
const MOST_OWN_ROUTES: usize = 64;
/// A switch that is heeded in a prefix with more classes than this is heeded in all.
const MOST_LISTED: usize = 4096;

pub(super) struct Group {
    /// In address order.
    pub classes: Vec<LayerId>,
    /// How many begin in this shard.
    pub counted: u64,
    /// Sorted. `None` is all.
    pub heeded: Option<Arc<[SwitchId]>>,
}

/// How a switch's route delivers a class, if it does.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Delivery {
    /// Its addresses are the switch's own.
    Own,
    /// It is a default route, or a summary out of an edge port, and so leads to other networks.
    Onward,
}

impl Delivery {
    pub fn of(plane: &Plane, Rule { switch, action }: Rule, route: Prefix) -> Option<Self> {
        let (tables, own) = (&plane.tables, plane.tables.switch(switch));
        let by_an_edge = own.actions.get(action).does == Does::Forward
            && tables.live_ports(Side::After, switch, action).meets(&own.wiring(Side::After).edges);
        let is_wide = if by_an_edge { Local::is_summary(route) } else { route.length() == 0 };
        (by_an_edge || action == ActionId::DELIVER).then_some(if is_wide {
            Self::Onward
        } else {
            Self::Own
        })
    }
}

/// All the classes that have an address in the scope.
pub(super) fn groups(plane: &Plane, walker: &mut Walker, doubts: &Mask) -> Vec<Group> {
    let (heeded, routes) = (Heeded::new(plane, walker, doubts), RouteHashes::new(plane));
    plane.budget.renew(0);
    walker.tidy(&plane.settings);
    let (mut groups, mut known) = (Vec::<Group>::new(), HashMap::default());
    let mut around: Vec<(Dest, u128)> = Vec::new();
    for class in Area::of(plane, &Match::ANY).flat_map(|it| it.classes(plane)) {
        while around.pop_if(|it| !it.0.contains(class.dest)).is_some() {}
        let hash = around.last().map_or(0, |it| it.1) ^ routes.of_own(&class);
        around.push((class.dest, hash));
        walker.bdd.allow(plane.settings.work_limit);
        if class.pick(&mut walker.bdd, Set::ALL).is_none() {
            continue;
        }
        let switches = heeded.in_class(&class);
        let narrowed = switches.iter().flat_map(|it| narrowings(&class, it));
        let hash = narrowed.fold(hash, |hash, it| hash ^ routes.of_replacing(&class, it));
        let key = match switches.as_deref().filter(|_| !heeded.stands_alone(&class)) {
            Some([]) => hash,
            Some(all) => hash ^ hash_of_filters(walker, &class, all, doubts),
            None => hash_of(class.id),
        };
        let index = *known.entry(key).or_insert_with(|| {
            groups.push(Group {
                classes: Vec::new(),
                counted: 0,
                heeded: switches.map(Into::into),
            });
            groups.len() - 1
        });
        groups[index].classes.push(class.id);
        groups[index].counted += u64::from(plane.scope().holds(class.dest.first()));
    }
    groups
}

/// A class's own routes that leave a switch with some of the live links that it had, and change nothing else.
pub(super) fn narrowings(class: &Class, heeded: &[SwitchId]) -> SmallVec<[Rule; 4]> {
    let (tables, (own, outer)) =
        (&class.plane.tables, class.levels.split_first().expect("it has a prefix"));
    let narrows = |&Rule { switch, action }: &Rule| {
        let Some(replaced) = outer.iter().find_map(|it| it.get(Side::After, switch)) else {
            return false;
        };
        let wiring = tables.switch(switch).wiring(Side::After);
        let [new, old] =
            [action, replaced.action].map(|it| tables.live_ports(Side::After, switch, it));
        new != old
            && !new.is_empty()
            && new.is_within(&old)
            && old.is_within(&wiring.links)
            && wiring.u_turns
            && heeded.binary_search(&switch).is_err()
    };
    let are_few = tables.layers[class.id].len() <= MOST_OWN_ROUTES;
    own.rules().take_while(|_| are_few).filter(narrows).collect()
}

fn hash_of(value: impl Hash) -> u128 {
    let mut hasher = Xxh3::new();
    value.hash(&mut hasher);
    hasher.digest128()
}

/// A guard keeps its id until the walker is tidied.
fn hash_of_filters(
    walker: &mut Walker,
    class: &Class,
    switches: &[SwitchId],
    doubts: &Mask,
) -> u128 {
    let (view, mut hasher) = (class.plane.view(Side::After), Xxh3::new());
    class.dest.family().hash(&mut hasher);
    for &switch in switches {
        (switch, class.action(Side::After, switch)).hash(&mut hasher);
        let config = view.config(switch);
        for (stage, ways) in [(Stage::In, &config.arrivals), (Stage::Out, &config.departures)] {
            for index in 0..ways.ways.len() as u32 {
                walker.guard(view, class, stage, Ingress { switch, index }).hash(&mut hasher);
            }
        }
        for (matching, _) in doubts.rules.get(&switch).into_iter().flatten() {
            class.restrict(matching).hash(&mut hasher);
        }
    }
    hasher.digest128()
}

/// By switch and action: what a route adds to a class's hash if it is a default, a summary, or neither.
struct RouteHashes(Vec<Vec<[u128; 3]>>);

impl RouteHashes {
    fn new(plane: &Plane) -> Self {
        let tables = &plane.tables;
        let of_switch = |switch| {
            let (own, mut all) = (tables.switch(switch), Vec::new());
            let wiring = own.wiring(Side::After);
            for (action, _) in own.actions.iter() {
                let live = tables.live_ports(Side::After, switch, action);
                // Which edge port delivers matters only if a packet can't leave as it came.
                let ports = if wiring.u_turns { live.minus(&wiring.edges) } else { live };
                let hash = |length| {
                    let route = Prefix::new(hopcheck_model::Family::V4, 0, length);
                    match Delivery::of(plane, Rule { switch, action }, route) {
                        None if ports.is_empty() => 0,
                        // A mask doesn't hash its length, so it must come last.
                        delivery => hash_of((switch, delivery, &ports)),
                    }
                };
                all.resize(all.len().max(action.index() + 1), [0; 3]);
                all[action.index()] =
                    match Delivery::of(plane, Rule { switch, action }, Dest::default().prefix) {
                        Some(_) => [0, 1, 32].map(hash),
                        None => [hash(0); 3],
                    };
            }
            all
        };
        Self(tables.switch_ids().map(of_switch).collect())
    }

    #[inline]
    fn of(&self, Rule { switch, action }: Rule, route: Prefix) -> u128 {
        let width = usize::from(route.length() > 0) + usize::from(!Local::is_summary(route));
        self.0[switch.index()][action.index()][width]
    }

    /// What a class's own routes add, and what those that they replace did.
    fn of_own(&self, class: &Class) -> u128 {
        class.levels[0].rules().fold(0, |hash, rule| hash ^ self.of_replacing(class, rule))
    }

    #[inline]
    fn of_replacing(&self, class: &Class, rule: Rule) -> u128 {
        let replaced = class.levels[1..].iter().find_map(|level| {
            Some(self.of(level.get(Side::After, rule.switch)?, level.dest.prefix))
        });
        self.of(rule, class.dest.prefix) ^ replaced.unwrap_or(0)
    }
}

/// The switches whose filters or doubts may tell a class's paths apart.
#[derive(Default)]
struct Heeded {
    everywhere: Vec<SwitchId>,
    by_class: HashMap<LayerId, SmallVec<[SwitchId; 4]>>,
    unaudited: Vec<Dest>,
    /// The classes that hold some of a link's subnet, which only that link's failure may take.
    of_links: foldhash::HashSet<LayerId>,
}

impl Heeded {
    fn new(plane: &Plane, walker: &mut Walker, doubts: &Mask) -> Self {
        let (listed, unaudited) = deniers(plane, walker, MOST_LISTED);
        let mut own = Self { unaudited, ..Self::default() };
        for (switch, classes) in listed {
            own.everywhere.extend(classes.is_none().then_some(switch));
            for dest in classes.into_iter().flatten() {
                own.by_class.entry(plane.class_over(dest)).or_default().push(switch);
            }
        }
        for switch in plane.tables.switch_ids() {
            let filters = &plane.tables.switch(switch).filters;
            let all = filters.iter(Side::After).take_while(|_| filters.any_forwards());
            let steering = all.filter(|it| Shelf::FORWARDING.contains(&it.1.shelf));
            let doubted = doubts.rules.get(&switch).into_iter().flatten().map(|it| it.0);
            let matches = Vec::from_iter(steering.map(|it| filters.matching(it.0)).chain(doubted));
            let mut dests =
                Vec::from_iter(matches.iter().flat_map(|it| Area::of(plane, it)).map(|it| it.dest));
            dests.sort_unstable();
            dests.dedup_by(|inside, around| around.contains(*inside));
            if dests.iter().any(|&it| plane.has_more_inside(it, MOST_LISTED)) {
                own.everywhere.push(switch);
                continue;
            }
            for class in dests.into_iter().flat_map(|it| classes_meeting(plane, it)) {
                own.by_class.entry(class).or_default().push(switch);
            }
        }
        let subnets = plane.local.iter().filter(|it| it.1.is_link).map(|it| it.1.matching());
        for subnet in subnets {
            own.of_links
                .extend(Area::of(plane, &subnet).flat_map(|it| classes_meeting(plane, it.dest)));
        }
        own
    }

    /// Sorted. `None` is all.
    fn in_class(&self, class: &Class) -> Option<Vec<SwitchId>> {
        let meets = |it: &Dest| it.contains(class.dest) || class.dest.contains(*it);
        let first = self.unaudited.partition_point(|it| it.last() < class.dest.first());
        if class.plane.rewrites.meets(class.dest) || self.unaudited.get(first).is_some_and(meets) {
            return None;
        }
        let own = self.by_class.get(&class.id).into_iter().flatten();
        let mut all = Vec::from_iter(self.everywhere.iter().chain(own).copied());
        all.sort_unstable();
        all.dedup();
        Some(all)
    }

    fn stands_alone(&self, class: &Class) -> bool {
        self.of_links.contains(&class.id)
    }
}

fn classes_meeting(plane: &Plane, dest: Dest) -> impl Iterator<Item = LayerId> {
    [plane.class_over(dest)].into_iter().chain(plane.classes_inside(dest))
}
