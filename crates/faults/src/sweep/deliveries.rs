//! Has the engine say which deliveries the steps since the last sweep have ended.
//!
//! A claim of a switch with no filters is a delivery, so most steps need no engine. For the others, rules
//! only nominate destinations, and a replay asks about those that are not well now.
//!
//! | nominated | is asked about if | at |
//! |---|---|---|
//! | A claim that ended on a switch with filters | | That step |
//! | A claim that its switch may have come to deny | It has a loss, or all of it is denied | That step |
//! | What is [indirect](Nominations::indirect) | Likewise | Each step that may bear on it |
//!
//! For a class that is too complex, only rules and verdicts can tell, and the sweep says that it is unsure.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_engine::{Bounded, Engine, FieldSets, Fields, Piece};
use hopcheck_model::{
    Action, Edit, Fault, Footprint, KeyRange, Kind, Match, Network, Op, Position, Scope, Step,
    SwitchId,
};

use super::claims::{Claims, Handling, diverts};
use super::excuses::scope_of;
use super::headers::fields_of;
use super::moves::{Moves, Route};
use super::owing::Occasion;
use super::ranges::{RangeMap, destinations, difference, intersection, outside, prefixes, union};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::{Sweep, stand_in};
use crate::probes::listed_prefixes;

type BySwitch = BTreeMap<SwitchId, Scope>;

/// What the engine says of one step.
#[derive(Default)]
pub(super) struct Said {
    /// What the switches with filters delivered, of the claims that it ended.
    pub claimed: BTreeMap<SwitchId, Bounded<1>>,
    /// The rest, as [`Engine::apply_ending`] has it.
    pub ended: [Vec<Piece>; 3],
    /// Where it can't say.
    pub unknown: Scope,
    /// Any switch may have filters.
    pub has_no_engine: bool,
}

#[derive(Default)]
pub(super) struct Answers {
    pub by_step: BTreeMap<Position, Said>,
    pub sets: FieldSets,
    pub is_unsure: bool,
}

#[derive(Default)]
pub(super) struct Nominations {
    steps: BTreeMap<Position, Nomination>,
    /// The destinations of the rules that were altered, and rewrite or divert on either side of that.
    relayed: BTreeMap<SwitchId, Vec<KeyRange>>,
    /// The prefixes of the routes among those.
    rewriting: BTreeSet<KeyRange>,
    /// What some switch has come to deny, whatever the other fields.
    blocked: Vec<KeyRange>,
    /// Where a switch may have come to handle otherwise what it claims, if only for a while.
    altered: BTreeMap<SwitchId, Vec<KeyRange>>,
    has_edits: bool,
    /// These may have had filters that they no longer have.
    refiltered: BTreeSet<SwitchId>,
    /// What any step may have moved, and what the harmful ones may have.
    touched: Touched,
    harmed: Touched,
}

#[derive(Default)]
struct Nomination {
    /// The claims that ended.
    ended: BySwitch,
    /// Where a switch may have come to deny what it claims.
    denying: BySwitch,
    /// It is harmful, or alters a rule that rewrites or diverts.
    is_suspect: bool,
}

#[derive(Default)]
struct Touched(BTreeSet<KeyRange>);

impl Touched {
    fn note(&mut self, footprint: &Footprint) {
        match footprint {
            _ if self.0.contains(&KeyRange::ALL) => {}
            Footprint::Routes(all) => self.0.extend(all.iter().map(|it| KeyRange::of(it.0, it.1))),
            Footprint::Everything => self.0 = [KeyRange::ALL].into(),
        }
    }

    fn scope(&self) -> Scope {
        self.0.iter().copied().collect()
    }
}

impl Said {
    /// For a caller that has no engine to ask.
    pub fn nothing() -> Self {
        Self { unknown: Scope::everything(), has_no_engine: true, ..Self::default() }
    }

    fn is_empty(&self) -> bool {
        self.claimed.is_empty() && self.ended.iter().all(Vec::is_empty) && is_empty(&self.unknown)
    }

    pub fn destinations(&self) -> impl Iterator<Item = KeyRange> {
        self.ended.iter().flatten().map(|it| it.range)
    }
}

impl Nominations {
    /// `is_harmful` if the step's verdict may have a black hole or a loop.
    pub fn note(&mut self, occasion: &Occasion, moves: &Moves, is_harmful: bool) {
        let &Occasion { step, network, .. } = occasion;
        let [mut ended, mut denying, mut relayed] = <[BTreeMap<_, Vec<_>>; 3]>::default();
        for it in &moves.routes {
            let handling = |route: Option<Route>| route.map(|it| it.handling);
            let own = match [it.before, it.after].map(handling) {
                [Some(Handling::Claims), Some(Handling::Unmodelled)] => None,
                // Its new port may have another ACL.
                [Some(Handling::Claims), Some(Handling::Claims)] => Some(&mut denying),
                [Some(Handling::Claims), _] => Some(&mut ended),
                _ => None,
            };
            if let Some(own) = own {
                own.entry(it.switch).or_default().extend(occasion.beyond_links(it));
            }
            self.blocked.extend((handling(it.after) == Some(Handling::Denies)).then_some(it.range));
            for route in [it.before, it.after].iter().flatten().filter(|it| it.rewrites) {
                relayed.entry(it.switch).or_default().push(it.range);
                self.rewriting.insert(KeyRange::of(it.range.first.vrf, route.prefix));
            }
        }
        for it in &moves.filters {
            for matching in it.may_deny() {
                let own = destinations(&matching, network);
                denying.entry(it.switch).or_default().extend(own.ranges());
            }
            for (filter, _) in it.before.iter().chain(&it.after).filter(|it| diverts(&it.0)) {
                let own = destinations(&filter.matching, network);
                relayed.entry(it.switch).or_default().extend(own.ranges());
            }
            let denies = it.after.iter().map(|it| &it.0).filter(|it| it.action == Action::Deny);
            for filter in denies.filter(|it| fields_of(&it.matching) == Match::ANY) {
                self.blocked.extend(destinations(&filter.matching, network).ranges());
            }
        }
        for it in &moves.filters {
            for (filter, _) in it.before.iter().chain(&it.after) {
                let own = destinations(&filter.matching, network);
                self.altered.entry(it.switch).or_default().extend(own.ranges());
            }
        }
        for (&switch, own) in ended.iter().chain(&denying) {
            self.altered.entry(switch).or_default().extend(own);
        }
        self.has_edits |= !step.edits.is_empty();
        let refilters =
            |op: &Op| matches!(op, Op::SetFilter(_) | Op::DeleteFilter { .. } | Op::Clear);
        self.refiltered.extend(step.ops().filter(|it| refilters(it.1)).map(|it| it.0));
        self.refiltered.extend(step.edits.iter().filter_map(|it| match it {
            Edit::RemoveSwitch(id) | Edit::RemoveEdgePort(id, _) => Some(*id),
            _ => None,
        }));
        let footprint = step.footprint();
        self.touched.note(&footprint);
        if occasion.may_have_lost {
            self.harmed.note(&footprint);
        }
        let is_suspect = is_harmful || !relayed.is_empty();
        for (switch, own) in relayed {
            self.relayed.entry(switch).or_default().extend(own);
        }
        let own = Nomination { ended: scopes(ended), denying: scopes(denying), is_suspect };
        if !own.is_empty() {
            self.steps.insert(occasion.moment.position, own);
        }
    }

    /// `now` has the sweep's tables, and `scope` its destinations.
    pub async fn ask(
        mut self,
        (sweep, window): (&Sweep, &Window),
        source: &mut Source<'_, impl Supplier>,
        (now, claims): (&mut Engine, &Claims),
        scope: &Scope,
    ) -> Result<Answers, Unsupplied> {
        let ended = joined(self.steps.values().flat_map(|it| &it.ended));
        let relayed = scopes(std::mem::take(&mut self.relayed));
        let homes = Homes::new(claims, [&ended, &relayed]);
        let relayed = union(relayed.values());
        let covered = self.covered(claims);
        let indirect = self.indirect(now, (claims, &ended), &relayed);
        let indirect = intersection(&union([&indirect, &covered]), scope);

        // A safe step can only finish what others began.
        let touched =
            intersection(&claims.with_sources(&self.touched.scope(), now.network()), &indirect);
        let exposed = match self.steps.values().any(|it| it.is_suspect) {
            true => touched.clone(),
            false => intersection(
                &touched,
                &union([&scope_of(&sweep.debts.excuses.current), &sweep.debts.losing]),
            ),
        };
        let failing = with_a_loss(now, &exposed);
        self.narrow_denials(now, (claims, &ended), sweep, &homes);
        let blocked = claims.with_sources(&self.blocked.iter().copied().collect(), now.network());
        let blocked = difference(&intersection(&blocked, &touched), &failing);
        let blocked = difference(&blocked, &homes.deliver(now, &blocked));
        let mut silent = Scope::default();
        let has_filters = now.network().switches().any(|it| now.has_filters(it.0));
        if has_filters || !self.refiltered.is_empty() || !is_empty(&claims.denied) {
            let others = difference(&touched, &union([&failing, &blocked]));
            silent = difference(&others, &homes.deliver(now, &others));
        }

        let mut watched = union([&failing, &blocked, &silent]);
        let plain = difference(&watched, &union(ended.values().chain([&relayed, &covered])));
        watched = difference(&watched, &self.fully_served(now, claims, &plain));
        self.steps.retain(|_, it| {
            it.is_suspect &= !is_empty(&watched);
            it.ended.retain(|id, _| {
                self.refiltered.contains(id) || now.has_filters(*id) || it.is_suspect
            });
            !it.is_empty()
        });
        if self.steps.is_empty() && is_empty(&watched) {
            return Ok(Answers::default());
        }
        let nominated =
            self.steps.values().flat_map(|it| it.ended.values().chain(it.denying.values()));
        let asked = union(nominated.chain([&watched]));
        let mut engine = source.unproved_engine(asked.clone(), sweep.debts.swept, window).await?;
        let (delivered, unknown) = homes.reach(&mut engine, &silent);
        let idle = difference(&silent, &union([&delivered, &unknown, &relayed]));
        watched = difference(&watched, &idle);

        let covered = intersection(&covered, &watched);
        let mut replay =
            Replay { engine, covered, watched, sets: FieldSets::default(), is_unsure: false };
        let (mut by_step, targets) = (BTreeMap::new(), sweep.targets());
        for placed in window.steps() {
            if self.steps.is_empty() && is_empty(&replay.watched) {
                break;
            }
            let (position, step) = (placed.position, &*placed.step);
            let own = self.steps.remove(&position);
            if step.footprint().touches(&asked) || targets.is_written_by(step) {
                yield_now().await;
                let said = replay.apply(step, own.unwrap_or_default());
                by_step.extend((!said.is_empty()).then_some((position, said)));
            }
        }
        Ok(Answers { by_step, sets: replay.sets, is_unsure: replay.is_unsure })
    }

    /// Leaves of the denials those that may matter.
    fn narrow_denials(
        &mut self,
        now: &mut Engine,
        (claims, ended): (&Claims, &BySwitch),
        sweep: &Sweep,
        homes: &Homes,
    ) {
        let mut all = joined(self.steps.values().flat_map(|it| &it.denying));
        all.retain(|&id, own| {
            *own = intersection(
                own,
                &union(claims.by_switch.get(&id).into_iter().chain(ended.get(&id))),
            );
            self.refiltered.contains(&id) || now.has_filters(id)
        });
        let whole = union(all.values());
        let delivered = homes.deliver(now, &whole);
        let losing = intersection(&delivered, &union([&sweep.debts.losing, &self.harmed.scope()]));
        let well = difference(&delivered, &with_a_loss(now, &losing));
        let ill = difference(&whole, &well);
        all.values_mut().for_each(|it| *it = intersection(it, &ill));
        for Nomination { denying, .. } in self.steps.values_mut() {
            denying.retain(|id, own| {
                *own = all.get(id).map(|it| intersection(own, it)).unwrap_or_default();
                !is_empty(own)
            });
        }
    }

    /// The destinations in a part of which all that can have been delivered since the last sweep is delivered
    /// now: only their own switches' routes deliver them, those are as they were, and all that they admit comes.
    fn fully_served(&mut self, now: &mut Engine, claims: &Claims, part: &Scope) -> Scope {
        if self.has_edits {
            return Scope::default();
        }
        let altered = scopes(std::mem::take(&mut self.altered));
        let (mut all, mut others) = (Vec::new(), Vec::new());
        for (&switch, claimed) in &claims.by_switch {
            let own = intersection(claimed, part);
            if !is_empty(&own) {
                let Bounded { found: [withheld], unknown } =
                    now.withheld_from(switch, &own, &mut FieldSets::default());
                others.extend([withheld.iter().map(|it| it.range).collect(), unknown]);
                others.extend(altered.get(&switch).map(|it| intersection(it, &own)));
                all.push(own);
            }
        }
        let indirect = [&claims.rewritten, &claims.diverting];
        difference(&union(&all), &union(others.iter().chain(indirect)))
    }

    /// What is rewritten inside some local prefix, and so seems to be delivered whatever happens.
    fn covered(&self, claims: &Claims) -> Scope {
        let rewriting = claims.relays.keys().chain(&self.rewriting).flat_map(|&it| prefixes(it));
        let is_covered =
            |&(vrf, dst): &_| claims.local.overlapping(vrf, dst).any(|it| it.dst.covers(dst));
        rewriting.filter(is_covered).map(|(vrf, dst)| KeyRange::of(vrf, dst)).collect()
    }

    /// The destinations whose delivery any switch on their way can end: what is rewritten or diverted, and
    /// the claims of a switch that may deny its own packets.
    fn indirect(
        &self,
        now: &Engine,
        (claims, ended): (&Claims, &BySwitch),
        relayed: &Scope,
    ) -> Scope {
        let rewritten = union([&claims.rewritten, relayed]);
        let plain = difference(&union(claims.by_switch.values()), &claims.diverted);
        let mut all = vec![difference(&union([&claims.diverting, &rewritten]), &plain)];
        let mut guarded = Vec::new();
        let standing = claims.by_switch.iter().map(|it| (it, false));
        let former = ended.iter().map(|it| (it, self.refiltered.contains(it.0)));
        for ((&switch, claimed), is_refiltered) in standing.chain(former) {
            if is_empty(claimed) || !(is_refiltered || now.has_filters(switch)) {
                continue;
            }
            // A claim that a deny makes idle may lie under a rewrite.
            all.push(intersection(claimed, &rewritten));
            let needy = match is_refiltered || now.admits_by_port(switch) {
                true => claimed.clone(),
                false => intersection(claimed, &claims.diverted),
            };
            for (vrf, dst) in needy.ranges().iter().copied().flat_map(prefixes) {
                let mut own = claims.local.declarations(vrf, dst).filter(|it| it.0 == switch);
                let is_a_links = own.any(|it| it.1.is_link && it.1.dst.covers(dst));
                guarded.extend((!is_a_links).then(|| KeyRange::of(vrf, dst)));
            }
        }
        union(all.iter().chain([&Scope::from_iter(guarded)]))
    }
}

impl Nomination {
    fn is_empty(&self) -> bool {
        !self.is_suspect && self.ended.is_empty() && self.denying.is_empty()
    }
}

/// The switches that claim or relay each destination, or have since the last sweep.
struct Homes<'a> {
    claims: &'a Claims,
    others: BySwitch,
}

impl<'a> Homes<'a> {
    fn new(claims: &'a Claims, former: [&BySwitch; 2]) -> Self {
        let others = joined(former.into_iter().flatten().chain(&claims.relayed));
        Self { claims, others }
    }

    /// The destinations in a part of the scope for which one of them surely delivers some header, though
    /// not as a local prefix around another's.
    fn deliver(&self, engine: &mut Engine, part: &Scope) -> Scope {
        self.reach(engine, part).0
    }

    /// The same, and then the others that are too complex.
    fn reach(&self, engine: &mut Engine, part: &Scope) -> (Scope, Scope) {
        let sets = &mut FieldSets::default();
        let (mut left, mut found, mut unknown) = (RangeMap::default(), Vec::new(), Vec::new());
        part.ranges().iter().for_each(|&it| left.insert(it, ()));
        for (&switch, own) in self.claims.by_switch.iter().chain(&self.others) {
            let own = own.ranges().iter().flat_map(|&it| left.within(it)).map(|it| it.0).collect();
            let own = difference(&own, &self.claims.links_of(switch, &own));
            if is_empty(&own) || !engine.network().has_switch(switch) {
                continue;
            }
            let Bounded { found: [pieces], unknown: others } =
                engine.reached_near(switch, &own, sets);
            pieces.iter().for_each(|it| left.remove(it.range));
            found.extend(pieces.iter().map(|it| it.range));
            unknown.extend_from_slice(others.ranges());
        }
        (
            found.into_iter().collect(),
            unknown.into_iter().flat_map(|it| left.within(it)).map(|it| it.0).collect(),
        )
    }
}

struct Replay {
    engine: Engine,
    /// The indirect destinations that are asked about.
    watched: Scope,
    /// Those of them inside some local prefix.
    covered: Scope,
    sets: FieldSets,
    is_unsure: bool,
}

impl Replay {
    fn apply(&mut self, step: &Step, own: Nomination) -> Said {
        let Self { engine, watched, covered, sets, is_unsure } = self;
        let (mut said, mut wholly) = (Said::default(), Vec::<KeyRange>::new());
        for (switch, claimed) in own.ended {
            if !engine.has_filters(switch) {
                wholly.extend(claimed.ranges());
                continue;
            }
            let delivered = engine.delivered_by(switch, &claimed, sets);
            wholly.extend(
                delivered.found[0].iter().filter(|it| it.fields == Fields::ALL).map(|it| it.range),
            );
            said.claimed.insert(switch, delivered);
        }
        let denying = union(own.denying.values());
        let near = match step.footprint() {
            Footprint::Routes(all) => {
                all.iter().flat_map(|it| watched.within(KeyRange::of(it.0, it.1))).collect()
            }
            Footprint::Everything => watched.clone(),
        };
        let part = difference(&union([&near, &denying]), &wholly.into_iter().collect());
        if is_empty(&part) {
            engine.apply(step);
        } else {
            let covered = intersection(covered, &part);
            let before = (!is_empty(&covered)).then(|| engine.delivered(&covered, sets));
            Bounded { found: said.ended, unknown: said.unknown } =
                engine.apply_ending(step, &part, sets);
            if let Some(Bounded { found: [before], unknown }) = before {
                let after = engine.delivered(&before.iter().map(|it| it.range).collect(), sets);
                let left = after.found[0].iter().map(|it| it.range).collect();
                said.unknown = union([&said.unknown, &unknown, &after.unknown]);
                let left = union([&left, &after.unknown]);
                for it in before {
                    said.ended[0].extend(
                        outside(it.range, &left).into_iter().map(|range| Piece { range, ..it }),
                    );
                }
            }
        }
        *is_unsure |= said
            .claimed
            .values()
            .map(|it| &it.unknown)
            .chain([&said.unknown])
            .any(|it| !is_empty(it));
        // Only a suspect's rules and verdict can say more, and a wave must leave nothing behind.
        if !own.is_suspect {
            said.unknown = Scope::default();
        }
        said
    }
}

/// The classes in a part of the scope that have a black hole or a loop, if all of it is wanted.
pub(super) fn with_a_loss(engine: &Engine, part: &Scope) -> Scope {
    if is_empty(part) {
        return Scope::default();
    }
    let mut wanting = engine.fork();
    stand_in::want_all(&mut wanting, part);
    wanting.classes_with_a_loss(part)
}

/// Holds every destination for which one of the faults is a black hole or a loop.
pub(super) fn losing<'a>(faults: impl Iterator<Item = &'a Fault>, network: &Network) -> Scope {
    let mut listed = BTreeSet::new();
    for fault in faults.filter(|it| matches!(it.witness.kind, Kind::BlackHole | Kind::Loop)) {
        if fault.prefixes.is_some() {
            return Scope::everything();
        }
        listed.extend(listed_prefixes(&fault.witness));
    }
    // A list names no VRFs.
    network
        .vrfs()
        .flat_map(|(vrf, _)| listed.iter().map(move |&dst| KeyRange::of(vrf, dst)))
        .collect()
}

fn is_empty(scope: &Scope) -> bool {
    scope.ranges().is_empty()
}

fn scopes(all: BTreeMap<SwitchId, Vec<KeyRange>>) -> BySwitch {
    let all = all.into_iter().filter(|it| !it.1.is_empty());
    all.map(|(switch, own)| (switch, own.into_iter().collect())).collect()
}

fn joined<'a>(all: impl Iterator<Item = (&'a SwitchId, &'a Scope)>) -> BySwitch {
    let mut ranges = BTreeMap::<_, Vec<KeyRange>>::new();
    all.for_each(|(&switch, own)| ranges.entry(switch).or_default().extend(own.ranges()));
    scopes(ranges)
}
