//! Where packets may go in any mix of some steps, each of them applied or not.
//!
//! It looks at switches, not states, and joins all the headers of a prefix and all the versions of
//! each rule. Denies and ports that are down count for nothing. So it may find a way that no packet
//! has, and never misses one. No rule may rewrite.

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Match, Name, Op, Port, PortSet, Prefix, Step, SwitchId, VrfId};
use smallvec::SmallVec;

use crate::Engine;
use crate::store::{ActionId, ClassId, Dest, Plane, Side};
use crate::walk::Class;

/// A prefix with more routes inside it than this is taken to lead from any switch to any other.
const MOST_ROUTES_INSIDE: usize = 30_000;

/// Each with its id, if it is a route's of the present tables.
type Actions<'a> = SmallVec<[(Option<ActionId>, &'a Action); 4]>;

pub struct Flow<'a> {
    rules: Rules<'a>,
    prefixes: HashMap<Dest, Option<Ways<'a>>>,
}

/// The tables, with every version of what the steps write.
struct Rules<'a> {
    plane: &'a Plane,
    routes: HashMap<SwitchId, Vec<(Dest, Option<&'a Action>)>>,
    steering: HashMap<SwitchId, Vec<(&'a Match, &'a Action)>>,
    groups: HashMap<(SwitchId, &'a Name), Vec<&'a PortSet>>,
    peers_by_action: HashMap<ActionId, Vec<SwitchId>>,
}

/// What is known of one prefix.
struct Ways<'a> {
    class: Class<'a>,
    /// The routes for longer prefixes, sorted.
    inside: Vec<(SwitchId, ActionId)>,
    is_reached: HashMap<SwitchId, bool>,
    downstream: HashMap<SwitchId, HashSet<SwitchId>>,
}

impl Engine {
    /// `steps` are the steps with their inverses. The tables may be at any mix of them.
    pub fn flow<'a>(&'a self, steps: impl Iterator<Item = &'a Step>) -> Flow<'a> {
        let (routes, steering, groups, peers_by_action) = Default::default();
        let mut rules = Rules { plane: &self.plane, routes, steering, groups, peers_by_action };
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
                    rules.groups.entry((switch, id)).or_default().push(ports)
                }
                _ => {}
            }
        }
        Flow { rules, prefixes: HashMap::default() }
    }
}

impl<'a> Flow<'a> {
    /// Whether a packet for the prefix may go from one switch to the other, over one link or more.
    pub fn leads(&mut self, part: (VrfId, Prefix), from: SwitchId, to: SwitchId) -> bool {
        let (ways, rules) = self.ways(part);
        ways.is_none_or(|ways| ways.is_reached(rules, to) && ways.leads(rules, from, to))
    }

    /// False if the step writes only routes and groups that never act on the prefix.
    pub fn may_act(&mut self, part: (VrfId, Prefix), step: &Step) -> bool {
        let (Some(ways), rules) = self.ways(part) else { return true };
        step.ops().any(|(switch, op)| match op {
            &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => {
                ways.may_act(Dest { vrf, prefix: dst }, ways.floor(rules, switch))
            }
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => {
                let mut actions = ways.actions(rules, switch).into_iter();
                actions.any(|(_, action)| matches!(action, Action::Group(own) if own == id))
            }
            _ => true,
        })
    }

    fn ways(&mut self, (vrf, prefix): (VrfId, Prefix)) -> (Option<&mut Ways<'a>>, &mut Rules<'a>) {
        let (dest, plane) = (Dest { vrf, prefix }, self.rules.plane);
        let ways = self.prefixes.entry(dest).or_insert_with(|| Ways::of(plane, dest));
        (ways.as_mut(), &mut self.rules)
    }
}

impl<'a> Ways<'a> {
    fn of(plane: &'a Plane, dest: Dest) -> Option<Self> {
        let (class, routes, mut inside) = (Class::over(plane, dest), &plane.routes, Vec::new());
        if !dest.is_host() {
            let leaves = routes.leaves().between(dest.first(), dest.last());
            let leaves = leaves.flat_map(|cell| cell.leaves()).map(ClassId::Leaf);
            let classes = routes.trunks_in(dest).map(ClassId::Trunk).chain(leaves);
            for (_, rules) in
                classes.filter(|&id| id != class.id).map(|id| routes.dest_and_rules(id))
            {
                (inside.len() + rules.len() <= MOST_ROUTES_INSIDE).then_some(())?;
                inside.extend(rules.iter().map(|rule| (rule.switch, rule.action)));
            }
        }
        inside.sort_unstable_by_key(|&(switch, action)| (switch, action.index()));
        inside.dedup();
        Some(Self { class, inside, is_reached: HashMap::default(), downstream: HashMap::default() })
    }

    /// Most switches are sent only a few prefixes, and their peers alone can tell.
    fn is_reached(&mut self, rules: &mut Rules<'a>, switch: SwitchId) -> bool {
        self.is_reached.get(&switch).copied().unwrap_or_else(|| {
            let peers = &rules.plane.view(Side::After).config(switch).peers;
            let is_reached = peers.iter().any(|&peer| {
                let mut sends = false;
                self.next(rules, peer, |next| sends |= next.contains(&switch));
                sends
            });
            *self.is_reached.entry(switch).or_insert(is_reached)
        })
    }

    fn leads(&mut self, rules: &mut Rules<'a>, from: SwitchId, to: SwitchId) -> bool {
        if !self.downstream.contains_key(&from) {
            let (mut seen, mut open) = (HashSet::default(), vec![from]);
            while let Some(switch) = open.pop() {
                self.next(rules, switch, |next| {
                    open.extend(next.iter().filter(|&&it| seen.insert(it)))
                });
            }
            self.downstream.insert(from, seen);
        }
        self.downstream[&from].contains(&to)
    }

    /// Visits the peers that the switch may send some of the prefix to.
    fn next(&self, rules: &mut Rules<'a>, switch: SwitchId, mut visit: impl FnMut(&[SwitchId])) {
        for (id, action) in self.actions(rules, switch) {
            match id {
                Some(id) => visit(rules.peers_of_route(switch, id)),
                None => visit(&rules.peers(switch, action)),
            }
        }
    }

    /// All that the switch may do with some of the prefix, but for filters that only permit or deny.
    fn actions(&self, rules: &Rules<'a>, switch: SwitchId) -> Actions<'a> {
        let (dest, plane, floor) = (self.class.dest, rules.plane, self.floor(rules, switch));
        let levels = self.class.levels.iter().take_while(|it| it.dest.prefix.length() >= floor);
        let inside = &self.inside[self.inside.partition_point(|it| it.0 < switch)..];
        let inside = inside.iter().take_while(|it| it.0 == switch).map(|it| it.1);
        let routes = levels.filter_map(|level| level.get(Side::After, switch)).chain(inside);
        let mut actions: Actions = routes.map(|id| (Some(id), plane.actions.get(id))).collect();
        for &(own, action) in rules.routes.get(&switch).into_iter().flatten() {
            actions.extend(action.filter(|_| self.may_act(own, floor)).map(|it| (None, it)));
        }
        let (config, headers) =
            (plane.view(Side::After).config(switch), Match::route(dest.vrf, dest.prefix));
        let ways = config.arrivals.ways.iter().filter(|_| config.filters_forward);
        let present = ways
            .filter_map(|way| way.acl.as_ref())
            .flat_map(|acl| acl.steering.iter().map(|&rank| &acl.filters[rank as usize]));
        let written = rules.steering.get(&switch).into_iter().flatten().copied();
        let filters = present.map(|it| (&it.matching, &it.action)).chain(written);
        actions.extend(filters.filter(|it| it.0.overlaps(&headers)).map(|it| (None, it.1)));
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

impl Rules<'_> {
    fn peers_of_route(&mut self, switch: SwitchId, action: ActionId) -> &[SwitchId] {
        if !self.peers_by_action.contains_key(&action) {
            let peers = self.peers(switch, self.plane.actions.get(action));
            self.peers_by_action.insert(action, peers);
        }
        &self.peers_by_action[&action]
    }

    fn peers(&self, switch: SwitchId, action: &Action) -> Vec<SwitchId> {
        let view = self.plane.view(Side::After);
        let (present, written) = match action {
            Action::Ports(ports) => (Some(ports), None),
            Action::Group(id) => (view.group(switch, id), self.groups.get(&(switch, id))),
            _ => (None, None),
        };
        let ports = present.into_iter().chain(written.into_iter().flatten().copied());
        let peer = |port| match view.network.switch(switch).ports.get(port)? {
            Port::Link { peer, .. } => Some(*peer),
            Port::Edge => None,
        };
        ports.flat_map(|ports| ports.iter()).filter_map(peer).collect()
    }
}
