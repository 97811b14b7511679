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

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Bounded, Engine};
use hopcheck_model::{
    Action, Edit, KeyRange, Kind, Match, Network, Op, Position, Scope, Step, SwitchId,
};

use super::claims::{Claims, Handling, diverts};
use super::debts::fields_of;
use super::denials::may_deny;
use super::moves::Moves;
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
}

/// The destinations that may have been delivered with no claim, or not in spite of one, and have a loss.
#[derive(Default)]
struct Failing {
    all: Scope,
    /// Those that seem to be delivered whatever happens, since they lie in some other local prefix.
    shadowed: Scope,
}

impl Said {
    /// For a caller that has no engine to ask, or no visits left.
    pub fn nothing() -> Self {
        let lost = Bounded { unknown: Scope::everything(), ..Bounded::default() };
        Self { lost, still_lost: Scope::everything(), ..Self::default() }
    }

    fn is_empty(&self) -> bool {
        let Self { idle, fenced, still_lost, lost } = self;
        idle.is_empty()
            && fenced.is_empty()
            && lost.found.is_empty()
            && [still_lost, &lost.unknown].iter().all(|it| it.ranges().is_empty())
    }
}

impl Nominations {
    /// `is_harmful` if the step's verdict may have a black hole or a loop.
    pub fn note(
        &mut self,
        (position, step): (Position, &Step),
        moves: &Moves,
        is_harmful: bool,
        network: &Network,
    ) {
        let (mut own, known) = (Nomination::default(), self.indirect.len());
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
            for own in whole.map(|it| destinations(&it.matching, network)) {
                self.denied.extend(own.ranges().iter().map(|&range| (it.switch, range)));
            }
            // A deny for some headers leaves the address delivered, unless it takes a permit's place.
            let lets_less_in = it.before.as_ref().is_some_and(|it| it.0.action != Action::Deny);
            let wide = may_deny(it).filter(|it| lets_less_in || fields_of(it) == Match::ANY);
            wide.for_each(|own| {
                fencing.entry(it.switch).or_default().push(destinations(&own, network))
            });
        }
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
        let failing = self.failing(now, (claims, &ended), scope);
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
        if self.steps.is_empty() {
            return Ok(all);
        }
        let ended =
            self.steps.values().flat_map(|it| it.ended.values().flatten()).copied().collect();
        let fencing = self.steps.values().flat_map(|it| it.fencing.values());
        let asked = union(fencing.chain([&ended, &failing.all, &still_lost]));
        let mut engine = source.unproved_engine(asked.clone(), sweep.debts.swept, window).await?;
        let targets = sweep.targets();
        for placed in window.steps() {
            let own = self.steps.remove(&placed.position).unwrap_or_default();
            if placed.step.footprint().touches(&asked) || targets.is_written_by(&placed.step) {
                yield_now().await;
                let said = own.apply(&mut engine, &placed.step, &failing, &mut visits);
                all.extend((!said.is_empty()).then_some((placed.position, said)));
            }
            if self.steps.is_empty() {
                break;
            }
        }
        Ok(all)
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
        if !self.steps.values().any(|it| it.is_suspect) {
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
                true => claimed.clone(),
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
        Failing { shadowed: intersection(&shadowed, &all), all }
    }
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
