//! Brings a shard's excuses up to date, step by step, and audits it with those.
//!
//! The engine walks each class that a step bears on, and no header speaks for another. Past a budget:
//!
//! | the step | its other classes |
//! |---|---|
//! | Expects something | Get their excuses from audits (`older`) |
//! | Has an unexpected finding | Are walked only upstream of each excused site. Any that are left lapse, and page until `lapses` has reviewed them |
//! | Has none | Keep their excuses, and all but wide ones are reviewed once, at the end |

use std::collections::BTreeSet;
use std::slice::from_ref;

use hopcheck_engine::{Carried, Carry, Engine, Excused, Site};
use hopcheck_ledger::Placed;
use hopcheck_model::{
    Expect, Footprint, Intent, KeyRange, Kind, Match, Network, Position, Scope, Step, Targets,
};

use super::audits::{self, Agenda, Findings};
use super::excuses::{self, Excuse, Excuses, Terms, Unread, scope_of};
use super::headers::fields_of;
use super::lapses::Budget;
use super::ranges::{destinations, difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::writes::Alteration;
use super::{Sweep, older, stand_in};

/// Walks from all starts get this share of a sweep's visits, since audits and verdicts can do without them.
const SPARE_SHARE: usize = 8;
/// With more expected steps than this in a sweep, it pays to ask first which destinations end with a fault.
const FEW_STEPS: usize = 64;

pub(super) struct Audited {
    pub findings: Findings,
    pub excuses: Excuses,
    /// A page may be for a fault that was expected.
    pub is_unsure: bool,
}

/// Fills in what the agenda excuses. What is `wanted` counts even if nothing delivers it.
pub(super) async fn audit(
    (sweep, window): (&Sweep, &Window),
    source: &mut Source<'_, impl Supplier>,
    engine: &mut Engine,
    agenda: &Agenda<'_>,
    wanted: &Scope,
) -> Result<Audited, Unsupplied> {
    let (own, visits) = (Scope::from(source.assignment.range), sweep.visits_for_excuses);
    let visits = [visits.div_ceil(SPARE_SHARE), visits];
    let new = |excuses, through| Replay {
        sweep,
        targets: sweep.targets(),
        rewritten: &agenda.claims.rewritten,
        wanted,
        through,
        excuses,
        visits,
        reviews: Budget::new(visits),
        has_given_up: false,
    };
    let mut excuses = sweep.debts.excuses.within(&own);
    let unread = (!excuses.unread.is_empty()).then(|| excuses.unread.remove(0));
    let mut replay = new(excuses, sweep.at);
    replay.run(source, (sweep.debts.swept, window), (&own, engine)).await?;
    let (mut excuses, mut has_given_up) = replay.finish();
    if let Some(Unread { after, through, within }) = unread {
        let window = source.window(after, sweep.at, sweep.targets()).await?;
        let mut replay = new(Excuses::default(), through);
        replay.run(source, (after, &window), (&within, engine)).await?;
        let (more, gives_up) = replay.finish();
        excuses.merge(more);
        has_given_up |= gives_up;
    }
    let mut reviews = Budget::new(visits);
    excuses.review(sweep, source, (&own, sweep.at), &mut reviews).await?;

    let mut usable = excuses.current.clone();
    let missed = agenda.owed.iter().filter(|it| it.is_due()).map(|it| it.scope());
    let missed =
        union(Vec::from_iter(missed).iter().chain(agenda.fenced.iter().map(|it| &it.within)));
    excuses::remove(&mut usable, &missed, |it| it.site == Site::DeadEnd);
    let findings = audits::audit(engine, &Agenda { excuses: &usable, ..*agenda });
    if findings.too_complex.is_empty() {
        excuses.end(agenda.scope, |it| it.lacks_a_route && !findings.counted.contains(&it.site));
    }
    excuses.tidy();
    let is_waiting = excuses.is_unfinished() && !findings.standing.is_empty();
    let is_unsure = is_waiting || has_given_up || reviews.has_given_up || sweep.has_lost_a_lapse;
    Ok(Audited { findings, excuses, is_unsure })
}

struct Replay<'a> {
    sweep: &'a Sweep,
    targets: Targets,
    rewritten: &'a Scope,
    wanted: &'a Scope,
    /// Later steps make no excuses, since another replay has seen to that.
    through: Position,
    excuses: Excuses,
    /// For walks from all starts, and from upstream of one site.
    visits: [usize; 2],
    reviews: Budget,
    has_given_up: bool,
}

/// A step, with the tables before it.
pub(super) struct Turn<'a> {
    pub position: Position,
    pub step: &'a Step,
    pub expects: &'a [Expect],
    pub before: Engine,
    /// As they were before it.
    pub excuses: Vec<Excuse>,
}

impl Replay<'_> {
    /// Goes through the steps after a position, for a part of the shard. `now` has the sweep's tables.
    async fn run(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        (from, window): (Position, &Window),
        (part, now): (&Scope, &mut Engine),
    ) -> Result<(), Unsupplied> {
        let (scope, is_broad) = self.scope(window, now);
        let scope = intersection(&scope, part);
        if scope.ranges().is_empty()
            || !window.steps().any(|it| it.step.footprint().touches(&scope))
        {
            self.excuses.lapses.iter_mut().for_each(|it| it.edits.extend(window.edits_after(from)));
            return Ok(());
        }
        // The whole shard has a snapshot.
        let loaded = if is_broad { source.assignment.range.into() } else { scope.clone() };
        let mut engine = source.engine(loaded, from, window).await?;
        let mut narrow = scope_of(self.followed(false));
        for Placed { position, step, .. } in window.steps() {
            yield_now().await;
            let expects = self.sweep.own_expects(position, &step);
            let concerned =
                if self.is_eventful(position, &step, &expects) { &scope } else { &narrow };
            if !step.footprint().touches(concerned) {
                engine.apply(&step);
                continue;
            }
            let expected = intersection(&expected_by(&step, &expects, now.network()), &scope);
            let at = Position(position.0 - 1);
            let alarm = (&*step, self.sweep.verdicts.is_an_alarm(position, &step));
            let worsened = self.excuses.lapses_worsened_by(alarm, &engine, &mut self.visits[0]);
            let due = union([&expected, &worsened]);
            self.excuses.review(self.sweep, source, (&due, at), &mut self.reviews).await?;
            let excuses = self.excuses.current.clone();
            let turn = Turn {
                position,
                step: &step,
                expects: &expects,
                before: engine.snapshot(),
                excuses,
            };
            self.take(&turn, &mut engine, &expected);
            narrow = scope_of(self.followed(false));
        }
        Ok(())
    }

    /// Whether even wide excuses have to be carried across a step.
    fn is_eventful(&self, position: Position, step: &Step, expects: &[Expect]) -> bool {
        !expects.is_empty()
            || step.intents.is_some()
            || self.sweep.verdicts.is_an_alarm(position, step)
            || self.excuses.writes.may_be_taken_back_by(step)
    }

    fn followed(&self, is_eventful: bool) -> impl Iterator<Item = &Excuse> {
        let own = self.excuses.current.iter().filter(move |it| is_eventful || !it.terms.is_wide);
        own.chain(self.excuses.lapses.iter().flat_map(|it| &it.excuses))
    }

    fn finish(self) -> (Excuses, bool) {
        (self.excuses, self.has_given_up || self.reviews.has_given_up)
    }

    /// The destinations whose excuses the steps may alter, and whether those may be most of the shard.
    fn scope(&self, window: &Window, now: &Engine) -> (Scope, bool) {
        let (mut routed, mut others, mut is_eventful, mut is_broad) =
            (Vec::new(), Vec::new(), false, false);
        for Placed { position, step, .. } in window.steps() {
            let expects = self.sweep.own_expects(position, &step);
            is_eventful |= self.is_eventful(position, &step, &expects);
            if !expects.is_empty() && position <= self.through {
                let is_routed = step.footprint() != Footprint::Everything;
                let is_plain = is_routed && expects.iter().all(|it| it.kind != Kind::Intent);
                is_broad |= !is_routed && Expect::is_blanket(&expects);
                if is_plain { &mut routed } else { &mut others }.push(expected_by(
                    &step,
                    &expects,
                    now.network(),
                ));
            }
        }
        let routed = if routed.len() > FEW_STEPS {
            self.with_a_fault(now, &union(&routed))
        } else {
            union(&routed)
        };
        is_broad |= self.followed(is_eventful).any(|it| it.terms.is_wide);
        (union(others.iter().chain([&routed, &scope_of(self.followed(is_eventful))])), is_broad)
    }

    /// The classes in which the sweep would keep an excuse.
    fn with_a_fault(&self, now: &Engine, part: &Scope) -> Scope {
        let (mut engine, part) = (now.snapshot(), &intersection(part, now.scope()));
        let counted = engine.classes_with(part, |_, _| true);
        stand_in::want_all(&mut engine, part);
        let faults = engine.audit_within(part).faults;
        let rules = BTreeSet::from_iter(
            faults.iter().filter(|it| !audits::lacks_a_route(it)).map(|it| &*it.cause),
        );
        let by_rules = engine.classes_with(part, |_, cause| rules.contains(cause));
        union([&counted, &by_rules, &intersection(self.wanted, part)])
    }

    /// Applies a step, whose `expect` may be about these destinations.
    fn take(&mut self, turn: &Turn, engine: &mut Engine, expected: &Scope) {
        let &Turn { position, step, expects, ref before, ref excuses } = turn;
        let is_an_alarm = self.sweep.verdicts.is_an_alarm(position, step);
        let watched = scope_of(excuses.iter().filter(|it| is_an_alarm || !it.terms.is_wide));
        let carry = Carry {
            excuses,
            expects,
            forgiving: &[],
            part: &union([&watched, expected]),
            only: None,
        };
        let mut carried = engine.apply_carrying(step, &carry, &mut self.visits[0]);
        let known = self.excuses.current.len();
        self.take_in(position, &mut carried);

        let rest = union([&carried.left, &carried.too_complex]);
        let (mut lapsing, mut due, mut beside) =
            (carried.overlapped, Scope::default(), carried.beside_a_mistake);
        if !rest.ranges().is_empty() {
            let (overlapped, doubted) = self.carry_the_rest(turn, &rest, is_an_alarm);
            due = doubted;
            lapsing = union([&lapsing, &overlapped, &due]);
            beside = union([
                &beside,
                &self.excuse_the_rest(turn, engine, &intersection(&rest, expected)),
            ]);
        }
        for lapse in &mut self.excuses.lapses {
            lapse.due =
                union([&lapse.due, &intersection(&carried.touched, &scope_of(&lapse.excuses))]);
        }
        self.excuses.lapse((Position(position.0 - 1), excuses), &lapsing, &due);
        self.excuses.lapses.iter_mut().for_each(|it| it.edits.extend(step.edits.iter().cloned()));
        self.excuses.lapse_as_made(position, &beside);

        let has_made = self.excuses.current[known..].iter().any(|it| it.terms.made == position);
        if has_made || self.excuses.writes.may_be_taken_back_by(step) {
            let (alteration, network) = (Alteration::of(step, before), engine.network());
            self.end_what_is_taken_back(&alteration, expects, engine);
            let touched = intersection(&carried.touched, expected);
            self.excuses.writes.add(
                position.0,
                (&alteration, network),
                &touched,
                (&self.targets, self.rewritten),
            );
        }
        if let Some(intents) = &step.intents {
            self.end_for_other_intents(before.declared_intents(), intents);
        }
        if self.excuses.current != *excuses || !self.excuses.lapses.is_empty() {
            self.excuses.tidy();
        }
    }

    fn take_in(&mut self, position: Position, carried: &mut Carried) {
        excuses::update(&mut self.excuses.current, carried);
        let brought =
            std::mem::take(&mut carried.brought).into_iter().filter(|_| position <= self.through);
        let brought =
            brought.map(|(causes, extent)| Excuse::new(Terms::new(position, causes), extent));
        self.excuses.current.extend(brought);
    }

    fn walk_upstream(&mut self, turn: &Turn, site: &Site, part: &Scope) -> Carried {
        let carry = Carry {
            excuses: &turn.excuses,
            expects: turn.expects,
            forgiving: &[],
            part,
            only: Some(site),
        };
        let mut carried =
            turn.before.snapshot().apply_carrying(turn.step, &carry, &mut self.visits[1]);
        self.take_in(turn.position, &mut carried);
        self.has_given_up |= !carried.too_complex.ranges().is_empty();
        carried
    }

    /// Deals with the excuses of classes that weren't walked from all starts. Returns where a mistake
    /// overlaps them, and where only a review can tell.
    fn carry_the_rest(&mut self, turn: &Turn, rest: &Scope, is_an_alarm: bool) -> (Scope, Scope) {
        let unwalked = excuses::within(&turn.excuses, rest);
        let (mut overlapped, mut due) =
            (Vec::new(), vec![scope_of(unwalked.iter().filter(|it| !it.terms.is_wide))]);
        for site in BTreeSet::from_iter(unwalked.iter().map(Excuse::site)) {
            let mut part = scope_of(unwalked.iter().filter(|it| it.site() == site));
            if *site != Site::DeadEnd {
                let own = turn.expects.iter().filter(|it| site.is_meant_by(it));
                part = difference(&part, &wholly_covered(own, turn.before.network()));
                if !is_an_alarm || part.ranges().is_empty() {
                    continue;
                }
                let carried = self.walk_upstream(turn, site, &part);
                part = union([&carried.left, &carried.too_complex]);
                overlapped.push(carried.overlapped);
            }
            excuses::remove(&mut self.excuses.current, &part, |it| {
                it.site == *site && it.made != turn.position
            });
            due.push(part);
        }
        (union(&overlapped), union(&due))
    }

    /// Returns where a mistake may stand beside what it excuses.
    fn excuse_the_rest(&mut self, turn: &Turn, after: &Engine, part: &Scope) -> Scope {
        if part.ranges().is_empty() || turn.position > self.through {
            return Scope::default();
        }
        let audited = older::audit(turn, after, part, self.wanted);
        let beside = scope_of(audited.excuses.iter().filter(|it| it.terms.hides_a_mistake));
        for excuse in audited.excuses {
            excuses::add_audited(&mut self.excuses.current, excuse);
        }
        let mut left = Vec::new();
        for (site, shared) in audited.shared {
            let own =
                turn.excuses.iter().filter(|it| *it.site() == site).flat_map(|it| &it.headers);
            let whole = own.filter(|it| it.has_all_fields());
            let part = difference(&shared, &union(whole.map(|it| &it.within)));
            if !part.ranges().is_empty() {
                left.push(self.walk_upstream(turn, &site, &part).left);
            }
        }
        let (within, through) = (union(&left), turn.position);
        let unread = Unread { after: Position(through.0 - 1), through, within };
        self.excuses.unread.extend((!unread.within.ranges().is_empty()).then_some(unread));
        beside
    }

    /// An excuse covers only its own causes once any write is taken back, and ends with the last. A step
    /// that expects just some destinations' faults says that those are still meant.
    fn end_what_is_taken_back(
        &mut self,
        alteration: &Alteration,
        expects: &[Expect],
        after: &Engine,
    ) {
        for (change, writes) in self.excuses.writes.take_back(alteration, after) {
            let standing = self.excuses.writes.reach_of(change);
            for all in self.excuses.lists() {
                for excuse in Vec::from_iter(all.extract_if(.., |it| it.terms.change == change)) {
                    let site = excuse.site();
                    let near =
                        union(writes.iter().filter(|it| it.bears_on(site)).map(|it| &it.reach));
                    let ended = difference(&union(writes.iter().map(|it| &it.reach)), &standing);
                    let named = expects
                        .iter()
                        .filter(|it| site.is_meant_by(it) && !Expect::is_blanket(from_ref(it)));
                    let back = difference(
                        &union([&near, &ended]),
                        &wholly_covered(named, after.network()),
                    );
                    all.extend(excuse.cut(|it| difference(it, &back)));
                    let part = excuse.cut(|it| intersection(&intersection(it, &back), &standing));
                    let part = part.filter(|it| !it.terms.causes.is_empty());
                    all.extend(
                        part.map(|it| Excuse {
                            terms: Terms { is_whole: false, ..it.terms },
                            ..it
                        }),
                    );
                }
            }
        }
    }

    /// Setting intents raises no finding, so nothing says that an altered one is broken only as was expected.
    fn end_for_other_intents(&mut self, old: &[Intent], new: &[Intent]) {
        let is_the_same = |id| {
            let [old, new] = [old, new].map(|all| all.iter().find(|it| it.id == id));
            old == new
        };
        let is_altered =
            |it: &Terms| matches!(&it.site, Site::Intent(id) if !is_the_same(id.clone()));
        self.excuses.end(&Scope::everything(), is_altered);
    }
}

/// The destinations for which a step may bring a fault that it expects.
fn expected_by(step: &Step, expects: &[Expect], network: &Network) -> Scope {
    let all = union(&Vec::from_iter(expects.iter().map(|it| destinations(&it.matching, network))));
    match step.footprint() {
        Footprint::Routes(routes) => {
            intersection(&all, &routes.iter().map(|&(vrf, dst)| KeyRange::of(vrf, dst)).collect())
        }
        Footprint::Everything => all,
    }
}

/// The destinations of which these entries have all headers.
fn wholly_covered<'a>(expects: impl Iterator<Item = &'a Expect>, network: &Network) -> Scope {
    let is_whole = |it: &&Match| {
        fields_of(it) == Match::ANY && it.dst.is_none_or(|it| it.as_prefix().is_some())
    };
    let whole = expects.map(|it| &it.matching).filter(is_whole);
    union(&Vec::from_iter(whole.map(|it| destinations(it, network))))
}
