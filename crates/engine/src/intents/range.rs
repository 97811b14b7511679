//! Where an intent's packets may go at all: its *range*.
//!
//! A range follows every route that holds any of the intent's destinations at once, and stops at most at
//! a filter that denies all of its headers. It is kept from step to step and only grows, so it holds
//! on both sides of a step, and what it lacks is a proof for every class of the intent.

use hopcheck_model::{Action, Match, Must, Name, SwitchId};

use super::places::Share;
use super::set::Watched;
use crate::judge::Area;
use crate::store::{Acl, ActionId, ClassId, Dest, Door, Plane, Rule, Rules, Side, View};
use crate::walk::{Class, FanId, Fans, Target};

/// With more trunks than this inside an intent's prefix, or more that most switches have, its range is
/// taken to be the whole network as soon as a route acts.
const MOST_TRUNKS: usize = 4096;
const MOST_DENSE_TRUNKS: usize = 256;
/// Up to this many blocks of leaves, it pays to list a prefix's routes before visiting many switches.
const MOST_LISTED_BLOCKS: usize = 1024;
/// A growth past this many switches no longer looks for denies, except on the way out. It is
/// network-wide by then, and the lists are long.
const MOST_GUARDED: usize = 1024;

#[derive(Default)]
pub(super) struct Range {
    /// A bit for each switch whose rules may act.
    switches: Vec<u64>,
    /// It has them all, whatever the bits say.
    is_everywhere: bool,
    /// Some path may hit.
    pub may_hit: bool,
    /// Some path may be delivered and not arrive.
    pub may_miss: bool,
    /// A step has come by since either was set, so a new range might be smaller.
    pub is_doubted: bool,
}

impl Range {
    pub fn new(plane: &Plane, fans: &mut Fans, watched: &Watched) -> Self {
        let mut range = Self::default();
        let mut growth = Growth::new(plane, fans, watched, &mut range);
        if watched.from.switches().len() > MOST_GUARDED {
            growth.entered = watched.from.switches().len();
        }
        watched.from.switches().for_each(|switch| growth.enter_from(switch));
        growth.finish();
        range
    }

    #[inline]
    pub fn has(&self, switch: SwitchId) -> bool {
        self.is_everywhere
            || self
                .switches
                .get(switch.index() / 64)
                .is_some_and(|word| word >> (switch.index() % 64) & 1 == 1)
    }

    /// Takes in what the open step did to these destinations. `acting` are the switches whose actions
    /// may lead elsewhere, each with whether that may be to a delivery.
    pub fn follow(
        &mut self,
        plane: &Plane,
        fans: &mut Fans,
        watched: &Watched,
        dest: Dest,
        acting: &[(SwitchId, bool)],
    ) {
        if self.is_everywhere {
            return;
        }
        let view = plane.view(Side::After);
        let may_grow = |&&(switch, may_deliver): &&(SwitchId, bool)| {
            self.has(switch)
                && !watched.excepts(dest)
                && view.network.has_switch(switch)
                && (may_deliver || !view.config(switch).peers.iter().all(|&peer| self.has(peer)))
        };
        let known: Vec<SwitchId> = acting.iter().filter(may_grow).map(|it| it.0).collect();
        let picked = || {
            plane.delta.refiltered.iter().filter(|&&it| watched.from.share(it) != Share::Nothing)
        };
        if known.is_empty() && picked().next().is_none() {
            return;
        }
        let mut growth = Growth::new(plane, fans, watched, self);
        picked().for_each(|&switch| growth.enter_from(switch));
        let Some(routes) = Routes::new(plane, dest, watched) else { return growth.give_up() };
        known.into_iter().for_each(|switch| growth.expand(switch, std::slice::from_ref(&routes)));
        growth.finish();
    }
}

/// The routes that hold any address of a prefix, less those inside an intent's exceptions.
struct Routes<'a> {
    watched: &'a Watched,
    around: Class<'a>,
    /// Those of the trunks inside that aren't listed.
    trunks: Vec<&'a Rules>,
    /// The routes of the leaves and of the sparse trunks, sorted, if they have been listed.
    listed: Option<Vec<Rule>>,
}

impl<'a> Routes<'a> {
    /// `None` if they are too many.
    fn new(plane: &'a Plane, dest: Dest, watched: &'a Watched) -> Option<Self> {
        let trunks = plane.routes.trunks_in(dest).map(|id| plane.routes.trunk(id));
        let trunks = trunks.filter(|it| !watched.excepts(it.dest)).map(|it| &it.rules);
        let trunks: Vec<_> = trunks.take(MOST_TRUNKS + 1).collect();
        let dense = trunks.iter().filter(|rules| rules.is_many()).count();
        (trunks.len() <= MOST_TRUNKS && dense <= MOST_DENSE_TRUNKS).then(|| Self {
            watched,
            around: Class::over(plane, dest),
            trunks,
            listed: None,
        })
    }

    fn rules_of(&self, id: ClassId) -> Option<&'a Rules> {
        let (dest, rules) = self.around.plane.routes.dest_and_rules(id);
        (!self.watched.excepts(dest)).then_some(rules)
    }

    fn list(&mut self) {
        let (leaves, dest) = (self.around.plane.routes.leaves(), self.around.dest);
        if leaves.ranks_between(dest.first(), dest.last()).len() <= MOST_LISTED_BLOCKS {
            let inside = leaves.between(dest.first(), dest.last()).flat_map(|cell| cell.leaves());
            let inside = inside.filter_map(|leaf| self.rules_of(ClassId::Leaf(leaf)));
            let mut rules: Vec<Rule> = inside.flat_map(Rules::iter).collect();
            rules.extend(self.trunks.extract_if(.., |it| !it.is_many()).flat_map(Rules::iter));
            rules.sort_unstable_by_key(|rule| rule.switch);
            self.listed = Some(rules);
        }
    }

    fn add_actions(&self, switch: SwitchId, actions: &mut Vec<ActionId>) {
        actions.extend(self.around.action(Side::After, switch));
        actions.extend(self.trunks.iter().filter_map(|rules| rules.get(switch)));
        if let Some(listed) = &self.listed {
            let own = listed[listed.partition_point(|rule| rule.switch < switch)..].iter();
            return actions.extend(own.take_while(|it| it.switch == switch).map(|it| it.action));
        }
        let leaves = self.around.plane.routes.leaves();
        let own = leaves.column_within(switch, self.around.dest).flat_map(|cell| cell.leaves());
        actions.extend(own.filter_map(|leaf| self.rules_of(ClassId::Leaf(leaf))?.get(switch)));
    }
}

struct Growth<'a> {
    view: View<'a>,
    fans: &'a mut Fans,
    watched: &'a Watched,
    range: &'a mut Range,
    /// In the range, and not yet followed on from.
    open: Vec<SwitchId>,
    taken: foldhash::HashSet<FanId>,
    entered: usize,
}

impl<'a> Growth<'a> {
    fn new(
        plane: &'a Plane,
        fans: &'a mut Fans,
        watched: &'a Watched,
        range: &'a mut Range,
    ) -> Self {
        range.switches.resize(plane.network().switch_slots().div_ceil(64), 0);
        Self {
            view: plane.view(Side::After),
            fans,
            watched,
            range,
            open: Vec::new(),
            taken: Default::default(),
            entered: 0,
        }
    }

    fn finish(mut self) {
        if self.open.is_empty() {
            return;
        }
        let plane = self.view.plane;
        let areas = Area::of(plane, &self.watched.intent.matching);
        let routes: Option<Vec<Routes>> =
            areas.map(|area| Routes::new(plane, area.dest, self.watched)).collect();
        let Some(mut routes) = routes else { return self.give_up() };
        let mut is_listed = false;
        while let Some(switch) = self.open.pop() {
            if self.entered > plane.settings.fewest_together.pow(2)
                && !std::mem::replace(&mut is_listed, true)
            {
                routes.iter_mut().for_each(Routes::list);
            }
            self.expand(switch, &routes);
        }
    }

    fn give_up(self) {
        self.range.is_everywhere = true;
        self.range.may_hit = true;
        self.range.may_miss |= !self.watched.to.is_everything();
    }

    fn enter_from(&mut self, switch: SwitchId) {
        let (view, from) = (self.view, &self.watched.from);
        if from.has_whole(switch) {
            return view
                .config(switch)
                .entries
                .iter()
                .for_each(|&(index, _)| self.enter(Door { switch, index }));
        }
        let picked =
            view.entry_ports(switch).filter(|&port| from.holds(view.network, switch, port));
        picked.for_each(|port: Option<&Name>| self.enter(view.door(switch, port)));
    }

    fn enter(&mut self, door: Door) {
        let (switch, watched) = (door.switch, self.watched);
        if self.range.has(switch) {
            return;
        }
        if watched.via.has_whole(switch) {
            self.range.may_hit |= watched.intent.must == Must::Avoid;
            if watched.intent.must == Must::Pass {
                return;
            }
        }
        let acl = || self.view.doorway(door).acl.as_deref();
        if self.entered > MOST_GUARDED
            || !self.heeds_denies()
            || !denies_all(acl(), &watched.intent.matching)
        {
            self.entered += 1;
            self.range.switches[switch.index() / 64] |= 1 << (switch.index() % 64);
            self.open.push(switch);
        }
    }

    fn expand(&mut self, switch: SwitchId, routes: &[Routes]) {
        let (view, mut actions) = (self.view, Vec::new());
        routes.iter().for_each(|routes| routes.add_actions(switch, &mut actions));
        actions.sort_unstable_by_key(|action| action.index());
        actions.dedup();
        for action in actions {
            let fan = self.fans.of_route(view, switch, Some(action));
            self.take(switch, fan);
        }
        if view.config(switch).plain_doors {
            return;
        }
        let acls = view.config(switch).arrivals.ways.iter().filter_map(|way| way.acl.as_ref());
        for filter in
            acls.flat_map(|acl| acl.steering.iter().map(|&rank| &acl.filters[rank as usize]))
        {
            if filter.matching.overlaps(&self.watched.intent.matching) {
                let fan = self.fans.of_action(view, switch, &filter.action, None);
                self.take(switch, fan);
            }
        }
    }

    fn take(&mut self, switch: SwitchId, fan: FanId) {
        if fan.end() == Some(hopcheck_model::End::Delivered) {
            self.deliver(switch);
        }
        if !self.taken.insert(fan) {
            return;
        }
        for place in self.fans.span(fan) {
            let spoke = self.fans.spoke(place);
            if matches!(spoke.to, Target::Door(door) if self.range.has(door.switch)) {
                continue;
            }
            let way = spoke
                .departure
                .map(|it| &self.view.config(switch).departures.ways[it.index as usize]);
            match spoke.to {
                _ if self.heeds_denies()
                    && denies_all(
                        way.and_then(|way| way.acl.as_deref()),
                        &self.watched.intent.matching,
                    ) => {}
                Target::Door(door) => self.enter(door),
                Target::Edge(switch) => self.deliver(switch),
                Target::Unlinked(_) => {}
            }
        }
    }

    /// The others want their packets delivered, so a filter that denies them all is rare.
    fn heeds_denies(&self) -> bool {
        !matches!(self.watched.intent.must, Must::Reach | Must::Agree)
    }

    fn deliver(&mut self, switch: SwitchId) {
        let share = self.watched.to.share(switch);
        self.range.may_hit |= share != Share::Nothing && self.watched.intent.must != Must::Avoid;
        self.range.may_miss |= share != Share::Whole;
    }
}

/// Whether some deny covers the match, and nothing but denies before it overlaps it.
fn denies_all(acl: Option<&Acl>, matching: &Match) -> bool {
    let Some(acl) = acl else { return false };
    let Some(dst) = matching.dst else {
        return first_covers(acl, 0..acl.filters.len() as u32, matching);
    };
    let mut specific: Vec<u32> = acl.specific_ranks(dst.enclosing()).collect();
    if specific.is_empty() {
        return first_covers(acl, acl.wide_ranks().iter().copied(), matching);
    }
    specific.extend(acl.wide_ranks());
    specific.sort_unstable();
    first_covers(acl, specific.into_iter(), matching)
}

fn first_covers(acl: &Acl, ranks: impl Iterator<Item = u32>, matching: &Match) -> bool {
    let filters = ranks.map(|rank| &acl.filters[rank as usize]);
    let overlapping = filters.filter(|it| it.matching.overlaps(matching));
    overlapping.take_while(|it| it.action == Action::Deny).any(|it| it.matching.covers(matching))
}
