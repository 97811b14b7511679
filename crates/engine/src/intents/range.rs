//! Where an intent's packets may go at all: its *range*.
//!
//! A range follows every route that holds any of the intent's destinations at once, and stops at most at
//! a filter that denies all of its headers. It is kept from step to step and only grows, so it holds
//! on both sides of a step, and what it lacks is a proof for every class of the intent.

use hopcheck_model::{Must, Name, SwitchId};

use super::places::Share;
use super::watched::Watched;
use crate::area::Area;
use crate::store::{Acl, Dest, Ingress, Plane, Rule, Side, View};
use crate::walk::{Class, EcmpSetId, EcmpSets, Target};

/// Up to this many routes, it pays to list a prefix's before visiting many switches.
const MOST_LISTED: usize = 1 << 19;
/// A growth past this many switches no longer looks for denies, except on the way out. It is
/// network-wide by then, and the lists are long.
const MOST_GUARDED: usize = 1024;

/// A switch that the open step may have given new ways on.
pub(super) struct Opening {
    pub switch: SwitchId,
    /// The neighbours that they lead to. `None` if they may lead anywhere, or to a delivery.
    pub towards: Option<Vec<SwitchId>>,
}

#[derive(Clone, Default)]
pub(super) struct Range {
    /// A bit for each switch whose rules may act.
    switches: Vec<u64>,
    /// Some path may hit.
    pub may_hit: bool,
    /// Some path may be delivered and not arrive.
    pub may_miss: bool,
    /// A step has come by since either was set, so a new range might be smaller.
    pub is_doubted: bool,
}

impl Range {
    /// `like` is a range in the same tables, of an intent that differs only in where its packets start. No
    /// path leaves that, so all of it is taken over once a path has come into it. Also returns how many next
    /// hops were looked at.
    pub fn new(
        plane: &Plane,
        ecmp_sets: &mut EcmpSets,
        watched: &Watched,
        like: Option<&Range>,
    ) -> (Self, u64) {
        let mut range = Self::default();
        let mut growth = Growth { like, ..Growth::new(plane, ecmp_sets, watched, &mut range) };
        if watched.from.switches().len() > MOST_GUARDED {
            growth.entered = watched.from.switches().len();
        }
        watched.from.switches().for_each(|switch| growth.enter_from(switch));
        let next_hops = growth.finish();
        (range, next_hops)
    }

    pub fn switch_count(&self) -> usize {
        self.switches.iter().map(|it| it.count_ones() as usize).sum()
    }

    fn add(&mut self, other: &Self) {
        self.switches.iter_mut().zip(&other.switches).for_each(|(own, more)| *own |= more);
        self.may_hit |= other.may_hit;
        self.may_miss |= other.may_miss;
    }

    #[inline]
    pub fn has(&self, switch: SwitchId) -> bool {
        self.switches
            .get(switch.index() / 64)
            .is_some_and(|word| word >> (switch.index() % 64) & 1 == 1)
    }

    /// Likewise for its filters, which may be what keeps it out of the range.
    pub fn may_meet(&self, watched: &Watched, switch: SwitchId) -> bool {
        self.has(switch) || heeds_denies(watched)
    }

    /// Takes in what the open step did to these destinations.
    pub fn follow(
        &mut self,
        plane: &Plane,
        ecmp_sets: &mut EcmpSets,
        watched: &Watched,
        dest: Dest,
        openings: &[Opening],
    ) {
        let view = plane.view(Side::After);
        let may_grow = |Opening { switch, towards }: &&Opening| {
            self.has(*switch)
                && !watched.excepts(dest)
                && view.network.has_switch(*switch)
                && !towards.as_ref().is_some_and(|peers| peers.iter().all(|&it| self.has(it)))
        };
        let known = Vec::from_iter(openings.iter().filter(may_grow).map(|it| it.switch));
        let picked = || {
            plane.delta().refiltered.iter().filter(|&&it| watched.from.share(it) != Share::Nothing)
        };
        if known.is_empty() && picked().next().is_none() {
            return;
        }
        let mut growth = Growth::new(plane, ecmp_sets, watched, self);
        picked().for_each(|&switch| growth.enter_from(switch));
        let routes = Routes::new(plane, dest, watched);
        known.into_iter().for_each(|switch| growth.expand(switch, std::slice::from_ref(&routes)));
        growth.finish();
    }
}

/// `reach` and `agree` want their packets delivered, so a filter that denies them all is rare.
fn heeds_denies(watched: &Watched) -> bool {
    !matches!(watched.intent.must, Must::Reach | Must::Agree)
}

/// The routes that hold any address of a prefix, less those inside an intent's exceptions.
struct Routes<'a> {
    watched: &'a Watched,
    around: Class<'a>,
    /// The routes for longer prefixes, sorted and distinct, if they have been listed.
    listed: Option<Vec<Rule>>,
}

impl<'a> Routes<'a> {
    fn new(plane: &'a Plane, dest: Dest, watched: &'a Watched) -> Self {
        Self { watched, around: Class::over(plane, dest), listed: None }
    }

    fn list(&mut self) {
        let Class { plane, dest, .. } = self.around;
        let inside =
            plane.classes_inside(dest).filter(|&id| !self.watched.excepts(plane.dest_of(id)));
        let mut rules = Vec::from_iter(inside.flat_map(|id| plane.rules(id)).take(MOST_LISTED + 1));
        if rules.len() <= MOST_LISTED {
            rules.sort_unstable();
            rules.dedup();
            self.listed = Some(rules);
        }
    }

    /// All its actions, if they are listed and so few that it would be a waste to ask each switch.
    fn sparse(&self) -> Option<Vec<Rule>> {
        let (listed, most) =
            (self.listed.as_ref()?, self.around.plane.network().switch_slots() / 2);
        let around = self.around.levels.iter().flat_map(|it| it.rules());
        let around = around.filter_map(|it| self.around.action(Side::After, it.switch));
        let all = Vec::from_iter(around.chain(listed.iter().copied()).take(most + 1));
        (all.len() <= most).then_some(all)
    }

    fn add_actions(&self, switch: SwitchId, actions: &mut Vec<Rule>) {
        actions.extend(self.around.action(Side::After, switch));
        if let Some(listed) = &self.listed {
            return actions.extend(rules_of(switch, listed));
        }
        let Class { plane, dest, .. } = self.around;
        let own = plane.unlike_routes(switch, dest, |id| !self.watched.excepts(plane.dest_of(id)));
        actions.extend(own.into_iter().map(|it| it.0));
    }
}

fn rules_of(switch: SwitchId, sorted: &[Rule]) -> impl Iterator<Item = Rule> {
    let own = sorted[sorted.partition_point(|rule| rule.switch < switch)..].iter();
    own.take_while(move |it| it.switch == switch).copied()
}

struct Growth<'a> {
    view: View<'a>,
    ecmp_sets: &'a mut EcmpSets,
    watched: &'a Watched,
    range: &'a mut Range,
    /// In the range, and not yet followed on from.
    open: Vec<SwitchId>,
    taken: foldhash::HashSet<EcmpSetId>,
    entered: usize,
    /// The routes of all the VRFs that few switches have, sorted.
    sparse: Vec<Rule>,
    like: Option<&'a Range>,
    next_hops: u64,
}

impl<'a> Growth<'a> {
    fn new(
        plane: &'a Plane,
        ecmp_sets: &'a mut EcmpSets,
        watched: &'a Watched,
        range: &'a mut Range,
    ) -> Self {
        range.switches.resize(plane.network().switch_slots().div_ceil(64), 0);
        Self {
            view: plane.view(Side::After),
            ecmp_sets,
            watched,
            range,
            open: Vec::new(),
            taken: Default::default(),
            entered: 0,
            sparse: Vec::new(),
            like: None,
            next_hops: 0,
        }
    }

    fn finish(mut self) -> u64 {
        if self.open.is_empty() {
            return self.next_hops;
        }
        let plane = self.view.plane;
        let areas = Area::of(plane, &self.watched.intent.matching);
        let mut routes = Vec::from_iter(areas.map(|it| Routes::new(plane, it.dest, self.watched)));
        let mut is_listed = false;
        while let Some(switch) = self.open.pop() {
            if self.entered > plane.settings.fewest_together.pow(2)
                && !std::mem::replace(&mut is_listed, true)
            {
                routes.iter_mut().for_each(Routes::list);
                routes.retain(|it| it.sparse().map(|all| self.sparse.extend(all)).is_none());
                self.sparse.sort_unstable();
            }
            self.expand(switch, &routes);
        }
        self.next_hops
    }

    fn enter_from(&mut self, switch: SwitchId) {
        let (view, from) = (self.view, &self.watched.from);
        if from.has_whole(switch) {
            return view
                .config(switch)
                .entries
                .iter()
                .for_each(|&(index, _)| self.enter(Ingress { switch, index }));
        }
        let picked =
            view.entry_ports(switch).filter(|&port| from.holds(view.network, switch, port));
        picked.for_each(|port: Option<&Name>| self.enter(view.ingress(switch, port)));
    }

    fn enter(&mut self, ingress: Ingress) {
        let (switch, watched) = (ingress.switch, self.watched);
        if self.range.has(switch) {
            return;
        }
        if watched.via.has_whole(switch) {
            self.range.may_hit |= watched.intent.must == Must::Avoid;
            if watched.intent.must == Must::Pass {
                return;
            }
        }
        if self.entered > MOST_GUARDED
            || !self.stops_at(self.view.ingress_acl(ingress).acl.as_ref())
        {
            if let Some(like) = self.like.take_if(|it| it.has(switch)) {
                return self.range.add(like);
            }
            self.entered += 1;
            self.range.switches[switch.index() / 64] |= 1 << (switch.index() % 64);
            self.open.push(switch);
        }
    }

    fn expand(&mut self, switch: SwitchId, routes: &[Routes]) {
        let (view, mut actions) = (self.view, Vec::from_iter(rules_of(switch, &self.sparse)));
        routes.iter().for_each(|routes| routes.add_actions(switch, &mut actions));
        actions.sort_unstable();
        actions.dedup();
        for action in actions {
            let ecmp_set = self.ecmp_sets.of_route(view, Some(action));
            self.take(switch, ecmp_set);
        }
        for filter in view.steering(switch, &self.watched.intent.matching) {
            let ecmp_set = self.ecmp_sets.of_route(view, Some(filter.rule));
            self.take(switch, ecmp_set);
        }
    }

    fn take(&mut self, switch: SwitchId, ecmp_set: EcmpSetId) {
        if ecmp_set.end() == Some(hopcheck_model::End::Delivered) {
            self.deliver(switch);
        }
        if !self.taken.insert(ecmp_set) {
            return;
        }
        for next_hop in self.ecmp_sets.next_hops(ecmp_set) {
            self.next_hops += 1;
            if matches!(next_hop.to, Target::Ingress(ingress) if self.range.has(ingress.switch)) {
                continue;
            }
            let way = next_hop
                .departure
                .map(|it| &self.view.config(switch).departures.ways[it.index as usize]);
            match next_hop.to {
                _ if self.stops_at(way.and_then(|way| way.acl.as_ref())) => {}
                Target::Ingress(ingress) => self.enter(ingress),
                Target::Edge(switch) => self.deliver(switch),
                Target::Unlinked(_) => {}
            }
        }
    }

    fn stops_at(&self, acl: Option<&Acl>) -> bool {
        heeds_denies(self.watched)
            && acl.is_some_and(|acl| self.view.denies_all(acl, &self.watched.intent.matching))
    }

    fn deliver(&mut self, switch: SwitchId) {
        let share = self.watched.to.share(switch);
        self.range.may_hit |= share != Share::Nothing && self.watched.intent.must != Must::Avoid;
        self.range.may_miss |= share != Share::Whole;
    }
}
