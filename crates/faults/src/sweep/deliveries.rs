//! Has the engine say what the steps since the last sweep ceased to deliver.
//!
//! Rules only nominate destinations, and a replay then asks about each, up to a bound. Past that the
//! rules are taken at their word, and the sweep says that it is unsure.
//!
//! | nominated | the question |
//! |---|---|
//! | A claim that ended on a switch with filters | Did it deliver anything? |
//! | A claim that a deny has come to cover | Did that end its delivery? |
//! | A route that gave way to a deny | Did a loss go on? |
//! | What needs more than a claim to be delivered, and now has a loss | Which step lost it everywhere? |
//! | An expected loss on a switch that admits by port | Has the switch ceased to admit it? |
//!
//! A safe step can lose something everywhere too, if only a transit switch's own packets still arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_engine::{Bounded, Engine};
use hopcheck_model::{
    Action, Edit, Filter, Footprint, KeyRange, Kind, Match, Op, Position, Scope, Step, SwitchId,
};

use super::claims::{Claims, Handling, diverts};
use super::excuses::scope_of;
use super::denials::may_deny;
use super::headers::fields_of;
use super::moves::Moves;
use super::owing::Occasion;
use super::ranges::{destinations, difference, intersection, prefixes, union};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::{Sweep, stand_in};

/// The engine's visits for one sweep's replay, and again for its payments. They take some seconds.
pub(super) const MOST_VISITS: usize = 1_000_000;

/// What the engine says of one step.
#[derive(Default)]
pub(super) struct Said {
    /// What each switch claimed before it, although none of those packets were delivered.
    pub idle: BTreeMap<SwitchId, Scope>,
    /// What each switch delivered until the step had it deny that.
    pub fenced: BTreeMap<SwitchId, Scope>,
    /// What each switch delivered only if it came in by a link, and no longer would after an expected loss.
    pub paused: BTreeMap<SwitchId, Scope>,
    /// Where a route came to deny, and packets were still lost after that.
    pub still_lost: Scope,
    /// What it lost everywhere, beside the claims that it ended.
    pub lost: Bounded,
}

#[derive(Default)]
pub(super) struct Nominations {
    steps: BTreeMap<Position, Nomination>,
    /// The destinations of the rules that were altered, and rewrite or divert on either side of that.
    indirect: Vec<KeyRange>,
    /// The prefixes of the routes among those.
    rewriting: BTreeSet<KeyRange>,
    /// The prefixes that each switch has come to deny by a filter for just them.
    denied: BTreeSet<(SwitchId, KeyRange)>,
    /// Where each step has brought such a filter that isn't for all destinations.
    blocking: BTreeMap<Position, Scope>,
    /// These may have had filters that they no longer have.
    refiltered: BTreeSet<SwitchId>,
}

#[derive(Default)]
struct Nomination {
    /// The claims that ended.
    ended: BTreeMap<SwitchId, Vec<KeyRange>>,
    /// Where a switch's filters may have come to deny whole addresses.
    fencing: BTreeMap<SwitchId, Scope>,
    /// Where routes came to deny.
    denying: Scope,
    /// It may have lost other destinations.
    is_suspect: bool,
    is_expecting: bool,
}

/// The destinations that may have been delivered with no claim, or not in spite of one, and have a loss.
#[derive(Default)]
struct Failing {
    all: Scope,
    /// Those that seem to be delivered whatever happens, since they lie in some other local prefix.
    shadowed: Scope,
    /// Those that each switch claims or has claimed, though it may deny its own packets.
    guarded: BTreeMap<SwitchId, Scope>,
}

impl Said {
    /// For a caller that has no engine to ask, or no visits left.
    pub fn nothing() -> Self {
        let lost = Bounded { unknown: Scope::everything(), ..Bounded::default() };
        Self { lost, still_lost: Scope::everything(), ..Self::default() }
    }

    fn is_empty(&self) -> bool {
        let Self { idle, fenced, paused, still_lost, lost } = self;
        idle.is_empty()
            && fenced.is_empty()
            && paused.is_empty()
            && lost.found.is_empty()
            && [still_lost, &lost.unknown].iter().all(|it| it.ranges().is_empty())
    }
}

impl Nominations {
    /// `is_harmful` if the step's verdict may have a black hole or a loop.
    pub fn note(&mut self, occasion: &Occasion, moves: &Moves, is_harmful: bool) {
        let (&Occasion { step, network, expects, .. }, position) =
            (occasion, occasion.moment.position);
        let mut own = Nomination { is_expecting: !expects.is_empty(), ..Nomination::default() };
        let (known, mut blocked) = (self.indirect.len(), Vec::new());
        for it in &moves.routes {
            let sides = [it.before, it.after];
            if sides.map(|it| it.is_some_and(|it| it.handling == Handling::Claims)) == [true, false]
            {
                own.ended.entry(it.switch).or_default().push(it.range);
            }
            for route in sides.iter().flatten().filter(|it| it.rewrites) {
                self.indirect.push(it.range);
                self.rewriting.insert(KeyRange::of(it.range.first.vrf, route.prefix));
            }
        }
        own.denying =
            moves.routes.iter().filter(|it| it.comes_to_deny()).map(|it| it.range).collect();
        let mut fencing = BTreeMap::<_, Vec<Scope>>::new();
        for it in &moves.filters {
            let whole =
                it.after.iter().map(|it| &it.0).filter(|it| {
                    it.action == Action::Deny && fields_of(&it.matching) == Match::ANY
                });
            for Filter { matching, .. } in whole.map(Arc::as_ref) {
                let own = destinations(matching, network);
                self.denied.extend(own.ranges().iter().map(|&range| (it.switch, range)));
                blocked.extend(matching.dst.is_some_and(|it| it.mask != 0).then_some(own));
            }
            // A deny for some headers leaves the address delivered, unless it takes a permit's place.
            let lets_less_in = it.before.as_ref().is_some_and(|it| it.0.action != Action::Deny);
            let wide = may_deny(it).filter(|it| lets_less_in || fields_of(it) == Match::ANY);
            wide.for_each(|own| {
                fencing.entry(it.switch).or_default().push(destinations(&own, network))
            });
        }
        self.blocking.extend((!blocked.is_empty()).then(|| (position, union(&blocked))));
        own.fencing = fencing.into_iter().map(|(switch, all)| (switch, union(&all))).collect();
        let filters = moves.filters.iter().flat_map(|it| it.before.iter().chain(&it.after));
        for (filter, _) in filters.filter(|it| diverts(&it.0)) {
            self.indirect.extend(destinations(&filter.matching, network).ranges());
        }
        let refilters =
            |op: &Op| matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. } | Op::Clear);
        self.refiltered.extend(step.ops().filter(|it| refilters(it.1)).map(|it| it.0));
        self.refiltered.extend(step.edits.iter().filter_map(|it| match it {
            Edit::RemoveSwitch(id) | Edit::RemoveEdgePort(id, _) => Some(*id),
            _ => None,
        }));
        own.is_suspect = is_harmful || self.indirect.len() > known;
        if !own.is_empty() {
            self.steps.insert(position, own);
        }
    }

    /// `now` has the sweep's tables, and `scope` its destinations.
    pub async fn ask(
        mut self,
        (sweep, window): (&Sweep, &Window),
        source: &mut Source<'_, impl Supplier>,
        (now, claims): (&mut Engine, &Claims),
        scope: &Scope,
    ) -> Result<BTreeMap<Position, Said>, Unsupplied> {
        let (mut visits, mut all) = (MOST_VISITS, BTreeMap::new());
        let mut ended = BTreeMap::<_, Vec<KeyRange>>::new();
        for (switch, ranges) in self.steps.values().flat_map(|it| &it.ended) {
            ended.entry(*switch).or_default().extend(ranges);
        }
        let ended = ended.into_iter().map(|(switch, it)| (switch, Scope::from_iter(it))).collect();
        let failing = self.failing(now, (claims, &ended), &self.exposed(sweep, window, scope));
        self.block_guarded_claims(now, claims);
        let silent = self.silent(now, (claims, &ended), &mut visits);
        let still_lost = with_a_loss(now, &union(self.steps.values().map(|it| &it.denying)));
        self.steps.retain(|_, it| {
            it.is_suspect &= !failing.all.ranges().is_empty();
            it.ended.retain(|id, _| {
                self.refiltered.contains(id) || now.has_filters(*id) || it.is_suspect
            });
            it.fencing.retain(|id, own| {
                *own = intersection(own, &silent[id]);
                !own.ranges().is_empty()
            });
            it.denying = intersection(&it.denying, &still_lost);
            !it.is_empty()
        });
        let has_failing = !failing.all.ranges().is_empty();
        if self.steps.is_empty() && !has_failing {
            return Ok(all);
        }
        let ended =
            self.steps.values().flat_map(|it| it.ended.values().flatten()).copied().collect();
        let fencing = self.steps.values().flat_map(|it| it.fencing.values());
        let asked = union(fencing.chain([&ended, &failing.all, &still_lost]));
        let mut engine = source.unproved_engine(asked.clone(), sweep.debts.swept, window).await?;
        // Safe steps have visits of their own, or a wave of them could leave none for the others.
        let (targets, mut spare_visits) = (sweep.targets(), MOST_VISITS);
        for placed in window.steps() {
            let (position, step) = (placed.position, &*placed.step);
            let (footprint, is_a_targets) = (step.footprint(), targets.is_written_by(step));
            let (mut own, visits) = match self.steps.remove(&position) {
                Some(own) => (own, &mut visits),
                None => {
                    let is_expecting = !sweep.own_expects(position, step).is_empty();
                    (Nomination { is_expecting, ..Nomination::default() }, &mut spare_visits)
                }
            };
            own.is_suspect |= has_failing && (is_a_targets || footprint.touches(&failing.all));
            if footprint.touches(&asked) || is_a_targets {
                yield_now().await;
                let said = own.apply(&mut engine, step, &failing, visits);
                all.extend((!said.is_empty()).then_some((position, said)));
            }
            if self.steps.is_empty() && !has_failing {
                break;
            }
        }
        Ok(all)
    }

    /// The part of the scope that a step may have lost everywhere. A safe one can only finish what others began.
    fn exposed(&self, sweep: &Sweep, window: &Window, scope: &Scope) -> Scope {
        if self.steps.values().any(|it| it.is_suspect) {
            return scope.clone();
        }
        let begun = union([&scope_of(&sweep.debts.excuses.current), &sweep.debts.losing]);
        let (begun, targets) = (intersection(&begun, scope), sweep.targets());
        let mut touched = Vec::new();
        for placed in window.steps().take_while(|_| !begun.ranges().is_empty()) {
            match placed.step.footprint() {
                Footprint::Routes(routes) if !targets.is_written_by(&placed.step) => touched
                    .extend(
                        routes.into_iter().flat_map(|it| begun.within(KeyRange::of(it.0, it.1))),
                    ),
                _ => return begun,
            }
        }
        touched.into_iter().collect()
    }

    /// A switch that denies its own packets can be fenced off by any other's deny too.
    fn block_guarded_claims(&mut self, now: &Engine, claims: &Claims) {
        if self.blocking.is_empty() {
            return;
        }
        let guards = claims.by_switch.iter().filter(|it| now.network().has_switch(*it.0));
        for (&switch, claimed) in guards.filter(|it| now.admits_by_port(*it.0)) {
            for (position, blocked) in &self.blocking {
                let own = intersection(blocked, claimed);
                if !own.ranges().is_empty() {
                    let step = self.steps.entry(*position).or_default();
                    let fencing = step.fencing.entry(switch).or_default();
                    *fencing = union([&*fencing, &own]);
                }
            }
        }
    }

    /// Of the destinations that each switch may have fenced off, the claims that are idle or have `ended`,
    /// and the rewritten prefixes that it denies by name.
    fn silent(
        &self,
        now: &mut Engine,
        (claims, ended): (&Claims, &BTreeMap<SwitchId, Scope>),
        visits: &mut usize,
    ) -> BTreeMap<SwitchId, Scope> {
        let mut fencing = BTreeMap::<_, Vec<&Scope>>::new();
        for (switch, own) in self.steps.values().flat_map(|it| &it.fencing) {
            fencing.entry(*switch).or_default().push(own);
        }
        let mut relayed = BTreeMap::<_, Vec<KeyRange>>::new();
        for &(switch, range) in &self.denied {
            if claims.rewriting.contains(&range) || self.rewriting.contains(&range) {
                relayed.entry(switch).or_default().extend(now.scope().within(range));
            }
        }
        let silent = |(switch, all): (SwitchId, Vec<&Scope>)| {
            let claimed = claims.by_switch.get(&switch).filter(|_| now.has_filters(switch));
            let mut idle = claimed.map(|it| intersection(it, &union(all))).unwrap_or_default();
            idle = union(relayed.remove(&switch).map(Scope::from_iter).iter().chain([&idle]));
            if !idle.ranges().is_empty() && now.network().has_switch(switch) {
                let used = now.delivered_by(switch, (Match::ANY, &idle), visits).found;
                idle = difference(&idle, &union(used.values()));
            }
            (switch, union(ended.get(&switch).into_iter().chain([&idle])))
        };
        fencing.into_iter().map(silent).collect()
    }

    fn failing(
        &self,
        now: &Engine,
        (claims, ended): (&Claims, &BTreeMap<SwitchId, Scope>),
        scope: &Scope,
    ) -> Failing {
        if scope.ranges().is_empty() {
            return Failing::default();
        }
        let indirect = self.indirect.iter().copied().collect();
        let diverted = claims.diverting.iter().map(|it| destinations(it, now.network()));
        let diverted = union(&Vec::from_iter(diverted));
        let rewritten = union([&claims.rewritten, &indirect]);
        let plain = difference(&union(claims.by_switch.values()), &claims.diverted);
        let mut all = vec![difference(&union([&diverted, &rewritten]), &plain)];
        let mut shadowed = Vec::from_iter(
            (claims.rewriting.iter().chain(&self.rewriting).flat_map(|&it| prefixes(it)))
                .filter(|&(vrf, dst)| {
                    claims.local.overlapping(vrf, dst).any(|it| it.dst.covers(dst))
                })
                .map(|(vrf, dst)| KeyRange::of(vrf, dst)),
        );
        let mut guarded = BTreeMap::<_, Scope>::new();
        let standing = claims.by_switch.iter().map(|it| (it, false));
        let former = ended.iter().map(|it| (it, self.refiltered.contains(it.0)));
        for ((&switch, claimed), is_refiltered) in standing.chain(former) {
            if claimed.ranges().is_empty() || !(is_refiltered || now.has_filters(switch)) {
                continue;
            }
            // A claim that a deny makes idle may lie under a rewrite.
            all.push(intersection(claimed, &rewritten));
            // If its own packets aren't let in, any switch on the way can end its delivery.
            let needy = match is_refiltered || now.admits_by_port(switch) {
                true => {
                    let own = guarded.entry(switch).or_default();
                    *own = union([&*own, claimed]);
                    claimed.clone()
                }
                false => intersection(claimed, &claims.diverted),
            };
            let mut own = Vec::new();
            for (vrf, dst) in needy.ranges().iter().copied().flat_map(prefixes) {
                let around =
                    || claims.local.declarations(vrf, dst).filter(|it| it.1.dst.covers(dst));
                if around().next().is_some() && around().all(|it| it.0 != switch) {
                    shadowed.push(KeyRange::of(vrf, dst));
                } else if !around().any(|it| it.0 == switch && it.1.is_link) {
                    own.push(KeyRange::of(vrf, dst));
                }
            }
            all.push(own.into_iter().collect());
        }
        let shadowed = Scope::from_iter(shadowed);
        let all = with_a_loss(now, &intersection(&union(all.iter().chain([&shadowed])), scope));
        guarded.values_mut().for_each(|it| *it = intersection(it, &all));
        guarded.retain(|_, it| !it.ranges().is_empty());
        Failing { shadowed: intersection(&shadowed, &all), all, guarded }
    }
}

/// What a switch would deliver of a part of the scope, but only if it came in by a link.
pub(super) fn admitted(
    engine: &mut Engine,
    switch: SwitchId,
    part: &Scope,
    visits: &mut usize,
) -> Scope {
    if part.ranges().is_empty()
        || !(engine.network().has_switch(switch) && engine.admits_by_port(switch))
    {
        return Scope::default();
    }
    union(engine.admitted_by(switch, part, visits).found.values())
}

/// The classes in a part of the scope that have a black hole or a loop, if all of it is wanted.
fn with_a_loss(engine: &Engine, part: &Scope) -> Scope {
    if part.ranges().is_empty() {
        return Scope::default();
    }
    let mut wanting = engine.fork();
    stand_in::want_all(&mut wanting, part);
    wanting.classes_with(part, |kind, _| matches!(kind, Kind::BlackHole | Kind::Loop))
}

impl Nomination {
    fn is_empty(&self) -> bool {
        !self.is_suspect
            && self.ended.is_empty()
            && self.fencing.is_empty()
            && self.denying.ranges().is_empty()
    }

    fn apply(
        self,
        engine: &mut Engine,
        step: &Step,
        failing: &Failing,
        visits: &mut usize,
    ) -> Said {
        let is_asked = self.is_suspect || !self.fencing.is_empty();
        if *visits == 0 && (is_asked || self.ended.keys().any(|&it| engine.has_filters(it))) {
            engine.apply(step);
            return Said::nothing();
        }
        let (mut said, mut delivered, mut unknown) = (Said::default(), Vec::new(), Vec::new());
        let (before, mut gone) = (self.is_expecting.then(|| engine.fork()), BTreeMap::new());
        let mut used_by = |engine: &mut Engine, switch, claimed: &Scope, visits: &mut usize| {
            let own = engine.delivered_by(switch, (Match::ANY, claimed), visits);
            let used = union(own.found.values().chain([&own.unknown]));
            unknown.push(own.unknown);
            used
        };
        for (switch, ranges) in self.ended {
            let claimed = Scope::from_iter(ranges);
            let used = match engine.has_filters(switch) {
                true => used_by(engine, switch, &claimed, visits),
                false => claimed.clone(),
            };
            said.idle.extend((used != claimed).then(|| (switch, difference(&claimed, &used))));
            gone.insert(switch, used.clone());
            delivered.push(used);
        }
        let delivered = union(&delivered);
        let fencing = self.fencing.iter().map(|(&switch, own)| {
            (switch, used_by(engine, switch, &difference(own, &delivered), visits))
        });
        let fencing = Vec::from_iter(fencing);
        match self.is_suspect {
            true => said.lost = failing.lost_by(engine, step, &delivered, visits),
            false => engine.apply(step),
        }
        let lost = union(said.lost.found.values());
        for (switch, before) in fencing {
            let denied =
                difference(&before, &union([&used_by(engine, switch, &before, visits), &lost]));
            said.fenced.extend((!denied.ranges().is_empty()).then_some((switch, denied)));
        }
        if let Some(mut before) = before {
            for (&switch, guarded) in &failing.guarded {
                let own = gone.entry(switch).or_default();
                *own = union([&*own, &intersection(guarded, &lost)]);
            }
            for (switch, gone) in gone {
                let open = admitted(&mut before, switch, &gone, visits);
                let closed = difference(&open, &admitted(engine, switch, &open, visits));
                said.paused.extend((!closed.ranges().is_empty()).then_some((switch, closed)));
            }
        }
        said.still_lost = with_a_loss(engine, &self.denying);
        said.lost.unknown = union(unknown.iter().chain([&said.lost.unknown]));
        said
    }
}

impl Failing {
    /// Applies a step, and returns what it loses everywhere beside the claims that it has `ended`.
    fn lost_by(
        &self,
        engine: &mut Engine,
        step: &Step,
        ended: &Scope,
        visits: &mut usize,
    ) -> Bounded {
        let [part, shadowed] = [&self.all, &self.shadowed].map(|it| difference(it, ended));
        let is_shadowed = !shadowed.ranges().is_empty() && step.footprint().touches(&shadowed);
        let before = is_shadowed.then(|| engine.delivered_beyond_local(&shadowed, visits));
        if part.ranges().is_empty() {
            engine.apply(step);
            return Bounded::default();
        }
        let mut lost = engine.apply_losing(step, &part, visits);
        if let Some(before) = before {
            let after = engine.delivered_beyond_local(&union(before.found.values()), visits);
            let left = union(after.found.values().chain([&after.unknown]));
            for (fields, within) in before.found {
                let own = lost.found.entry(fields).or_default();
                *own = union([&*own, &difference(&within, &left)]);
            }
            lost.found.retain(|_, it| !it.ranges().is_empty());
            lost.unknown = union([&lost.unknown, &before.unknown, &after.unknown]);
            lost.classes.extend(before.classes);
        }
        lost
    }
}
