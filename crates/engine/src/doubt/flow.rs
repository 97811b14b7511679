//! Where packets may go in any mix of some steps, each of them applied or not.
//!
//! It looks at switches, not states, and joins all the headers of a prefix and all the versions of
//! each rule. Denies count for nothing, nor does a step that takes a port down. So it may find a way that no packet
//! has, and never misses one. It says nothing of headers that a rule rewrites.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Match, Name, Op, Port, PortSet, Prefix, Step, SwitchId, VrfId};
use hopcheck_tables::{ActionId, Does, Face};
use smallvec::SmallVec;

use crate::Engine;
use crate::store::{Dest, Plane, Rule, Side};
use crate::walk::Class;

/// A prefix with more routes inside it than this is taken to lead from any switch to any other.
const MOST_ROUTES_INSIDE: usize = 60_000;
/// With more switches upstream than this, the search goes downstream instead.
const MOST_UPSTREAM: usize = 64;
/// So it does once a prefix has had this many searches upstream. Those downstream have most of their
/// switches in common, and these come to cover the whole network.
const MOST_SEARCHES_UPSTREAM: usize = 8;

/// An action of one switch.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Act<'a> {
    /// Of the present tables.
    Held(ActionId),
    Written(&'a Action),
}

pub struct Flow<'a> {
    rules: Rules<'a>,
    regions: Vec<Ways<'a>>,
    /// The place in `regions` of each prefix that has been asked about, if it has one.
    places: HashMap<Dest, Option<usize>>,
}

/// A prefix that holds one which was asked about, and that many others in it can share.
#[derive(Clone, Copy)]
pub struct Region(Option<usize>);

/// The tables, with every version of what the steps write.
struct Rules<'a> {
    plane: &'a Plane,
    routes: HashMap<SwitchId, Vec<(Dest, Option<&'a Action>)>>,
    steering: HashMap<SwitchId, Vec<(&'a Match, &'a Action)>>,
    groups: HashMap<SwitchId, Vec<(&'a Name, &'a PortSet)>>,
    /// The switches at either end of a link that the steps take up or down.
    replugged: HashSet<SwitchId>,
    hops: HashMap<(SwitchId, Act<'a>), Rc<Hop>>,
}

/// What is known of one prefix.
struct Ways<'a> {
    class: Class<'a>,
    /// The routes for longer prefixes, sorted.
    inside: Vec<Rule>,
    hops: HashMap<SwitchId, Rc<Hop>>,
    /// `None` if they are many.
    upstream: HashMap<SwitchId, Option<Vec<SwitchId>>>,
    /// A bit for each switch.
    downstream: HashMap<SwitchId, Vec<u64>>,
}

/// All that a switch may do with some packets.
#[derive(Default)]
struct Hop {
    peers: Vec<SwitchId>,
    delivers: bool,
}

impl Engine {
    /// `steps` are the steps with their inverses. The tables may be at any mix of them.
    pub fn flow<'a>(&'a self, steps: impl Iterator<Item = &'a Step>) -> Flow<'a> {
        let (plane, (routes, steering, groups, replugged, hops)) =
            (&self.plane, Default::default());
        let mut rules = Rules { plane, routes, steering, groups, replugged, hops };
        for (switch, op) in steps.flat_map(Step::ops) {
            match op {
                Op::SetRoute { vrf, dst, action } => {
                    let dest = Dest { vrf: *vrf, prefix: *dst };
                    rules.routes.entry(switch).or_default().push((dest, Some(action)));
                }
                &Op::DeleteRoute { vrf, dst } => {
                    rules.routes.entry(switch).or_default().push((Dest { vrf, prefix: dst }, None));
                }
                Op::SetFilter(it) if matches!(it.action, Action::Ports(_) | Action::Group(_)) => {
                    rules.steering.entry(switch).or_default().push((&it.matching, &it.action));
                }
                Op::SetGroup { id, ports } => {
                    rules.groups.entry(switch).or_default().push((id, ports))
                }
                Op::SetPort { port, .. } => {
                    rules.replugged.insert(switch);
                    if let Some(Port::Link { peer, .. }) =
                        plane.network().switch(switch).ports.get(port)
                    {
                        rules.replugged.insert(*peer);
                    }
                }
                _ => {}
            }
        }
        Flow { rules, regions: Vec::new(), places: HashMap::default() }
    }
}

impl Flow<'_> {
    /// The longest widely routed prefix that holds this one, unless there is too much in that.
    pub fn region(&mut self, vrf: VrfId, prefix: Prefix) -> Region {
        let dest = Dest { vrf, prefix };
        if let Some(&known) = self.places.get(&dest) {
            return Region(known);
        }
        let (plane, levels) = (self.rules.plane, Class::over(self.rules.plane, dest).levels);
        let around =
            levels.iter().find(|level| plane.is_widely_routed(level.id)).map(|level| level.dest);
        let place = around.into_iter().chain([dest]).find_map(|dest| {
            *self.places.entry(dest).or_insert_with(|| {
                self.regions.push(Ways::of(self.rules.plane, dest)?);
                Some(self.regions.len() - 1)
            })
        });
        self.places.insert(dest, place);
        Region(place)
    }

    /// Whether a packet may go from one switch to the other, over one link or more.
    pub fn leads(&mut self, Region(place): Region, from: SwitchId, to: SwitchId) -> bool {
        let Some(ways) = place.map(|place| &mut self.regions[place]) else { return true };
        let is_known = ways.downstream.contains_key(&from);
        let by_upstream =
            (!is_known).then(|| Some(ways.upstream(&mut self.rules, to)?.contains(&from)));
        by_upstream.flatten().unwrap_or_else(|| ways.leads(&mut self.rules, from, to))
    }

    pub fn may_deliver(&mut self, Region(place): Region, switch: SwitchId) -> bool {
        place.is_none_or(|place| self.regions[place].hop(&mut self.rules, switch).delivers)
    }

    /// False if the step writes only routes and groups that never act there.
    pub fn may_act(&self, Region(place): Region, step: &Step) -> bool {
        let Some(ways) = place.map(|place| &self.regions[place]) else { return true };
        step.ops().any(|(switch, op)| match op {
            &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => {
                let route = Dest { vrf, prefix: dst };
                ways.class.dest.contains(route)
                    || ways.may_act(route, ways.floor(&self.rules, switch))
            }
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => {
                let mut actions = ways.actions(&self.rules, switch).into_iter();
                actions.any(|act| self.rules.is_group(switch, act, id))
            }
            _ => true,
        })
    }
}

impl<'a> Ways<'a> {
    fn of(plane: &'a Plane, dest: Dest) -> Option<Self> {
        let longer = plane.classes_inside(dest).flat_map(|id| plane.rules(id));
        let mut inside = Vec::from_iter(longer.take(MOST_ROUTES_INSIDE + 1));
        (inside.len() <= MOST_ROUTES_INSIDE).then_some(())?;
        inside.sort_unstable();
        inside.dedup();
        let (hops, upstream, downstream) = Default::default();
        Some(Self { class: Class::over(plane, dest), inside, hops, upstream, downstream })
    }

    /// The switches that may lead to this one, unless they are many. Most are sent a prefix only
    /// from nearby, while a packet from anywhere crosses the whole core.
    fn upstream(&mut self, rules: &mut Rules<'a>, switch: SwitchId) -> Option<&[SwitchId]> {
        if self.upstream.len() < MOST_SEARCHES_UPSTREAM && !self.upstream.contains_key(&switch) {
            let found = self.find_upstream(rules, switch);
            self.upstream.insert(switch, found);
        }
        self.upstream.get(&switch)?.as_deref()
    }

    fn find_upstream(&mut self, rules: &mut Rules<'a>, switch: SwitchId) -> Option<Vec<SwitchId>> {
        let (view, mut found, mut open) = (rules.plane.view(Side::After), Vec::new(), vec![switch]);
        while let Some(to) = open.pop() {
            for &peer in view.config(to).peers.iter() {
                if self.hop(rules, peer).peers.contains(&to) && !found.contains(&peer) {
                    (found.len() < MOST_UPSTREAM).then_some(())?;
                    found.push(peer);
                    open.push(peer);
                }
            }
        }
        Some(found)
    }

    fn leads(&mut self, rules: &mut Rules<'a>, from: SwitchId, to: SwitchId) -> bool {
        let bit = |switch: SwitchId| (switch.index() / 64, 1 << (switch.index() % 64));
        if !self.downstream.contains_key(&from) {
            let mut seen = vec![0; rules.plane.network().switch_slots().div_ceil(64)];
            let mut open = vec![from];
            while let Some(switch) = open.pop() {
                for &peer in &self.hop(rules, switch).peers {
                    let (word, bit) = bit(peer);
                    open.extend((seen[word] & bit == 0).then_some(peer));
                    seen[word] |= bit;
                }
            }
            self.downstream.insert(from, seen);
        }
        let (word, bit) = bit(to);
        self.downstream[&from][word] & bit != 0
    }

    fn hop(&mut self, rules: &mut Rules<'a>, switch: SwitchId) -> &Hop {
        if !self.hops.contains_key(&switch) {
            let hop = match self.actions(rules, switch)[..] {
                [act] => rules.hop(switch, act),
                ref several => {
                    let mut all = Hop::default();
                    for &act in several {
                        let own = rules.hop(switch, act);
                        all.peers.extend(&own.peers);
                        all.delivers |= own.delivers;
                    }
                    all.peers.sort_unstable();
                    all.peers.dedup();
                    Rc::new(all)
                }
            };
            self.hops.insert(switch, hop);
        }
        &self.hops[&switch]
    }

    /// All that the switch may do with some of the prefix, but for filters that only permit or deny.
    fn actions(&self, rules: &Rules<'a>, switch: SwitchId) -> SmallVec<[Act<'a>; 4]> {
        let (dest, plane, floor) = (self.class.dest, rules.plane, self.floor(rules, switch));
        let levels = self.class.levels.iter().take_while(|it| it.dest.prefix.length() >= floor);
        let inside = &self.inside[self.inside.partition_point(|it| it.switch < switch)..];
        let inside = inside.iter().copied().take_while(|it| it.switch == switch);
        let routes = levels.filter_map(|level| level.get(Side::After, switch)).chain(inside);
        let headers = Match::route(dest.vrf, dest.prefix);
        let filters = plane.view(Side::After).steering(switch, &headers).into_iter();
        let held = routes.chain(filters.map(|it| it.rule));
        let mut actions = SmallVec::from_iter(held.map(|it| Act::Held(it.action)));
        for &(own, action) in rules.routes.get(&switch).into_iter().flatten() {
            actions.extend(action.filter(|_| self.may_act(own, floor)).map(Act::Written));
        }
        let written = rules.steering.get(&switch).into_iter().flatten();
        actions.extend(written.filter(|it| it.0.overlaps(&headers)).map(|it| Act::Written(it.1)));
        actions
    }

    /// The length of the switch's longest route for the whole prefix that no step writes. It is
    /// always there, and hides the shorter ones.
    fn floor(&self, rules: &Rules, switch: SwitchId) -> u8 {
        let mut held = self.class.levels.iter().filter(|it| it.get(Side::After, switch).is_some());
        let written = rules.routes.get(&switch).map_or(&[][..], Vec::as_slice);
        let lasting = held.find(|level| written.iter().all(|it| it.0 != level.dest));
        lasting.map_or(0, |level| level.dest.prefix.length())
    }

    fn may_act(&self, route: Dest, floor: u8) -> bool {
        let dest = self.class.dest;
        dest.contains(route) || route.contains(dest) && route.prefix.length() >= floor
    }
}

impl<'a> Rules<'a> {
    fn is_group(&self, switch: SwitchId, act: Act, name: &Name) -> bool {
        match act {
            Act::Held(id) => self.plane.tables.switch(switch).actions.group(name) == Some(id),
            Act::Written(action) => matches!(action, Action::Group(own) if own == name),
        }
    }

    fn hop(&mut self, switch: SwitchId, act: Act<'a>) -> Rc<Hop> {
        self.hops.get(&(switch, act)).cloned().unwrap_or_else(|| {
            let hop = Rc::new(self.follow(switch, act));
            self.hops.entry((switch, act)).or_insert(hop).clone()
        })
    }

    fn follow(&self, switch: SwitchId, act: Act) -> Hop {
        let (view, own) = (self.plane.view(Side::After), self.plane.tables.switch(switch));
        let (wiring, mut ports) = (view.wiring(switch), Vec::new());
        let delivers = match act {
            Act::Held(id) => {
                let held = own.actions.get(id);
                let is_steady = !self.replugged.contains(&switch);
                let named = held.ports.iter().filter(|_| held.does == Does::Forward);
                ports.extend(named.filter(|&port| !(is_steady && wiring.dead.has(port))));
                id == ActionId::DELIVER
            }
            Act::Written(action) => {
                ports.extend(view.ports_of(switch, action).iter().filter_map(|it| own.port(it)));
                *action == Action::Deliver
            }
        };
        let groups = self.groups.get(&switch).into_iter().flatten();
        let written = groups.filter(|it| self.is_group(switch, act, it.0));
        ports.extend(written.flat_map(|it| it.1.iter()).filter_map(|name| own.port(name)));
        let mut faces = ports.into_iter().map(|port| wiring.face(port));
        let peers = faces.clone().filter_map(|face| Some(face.peer()?.0)).collect();
        Hop { peers, delivers: delivers || faces.any(|face| face == Face::EDGE) }
    }
}
