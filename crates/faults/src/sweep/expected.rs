//! Brings a shard's excuses up to date, step by step, and audits it with those.
//!
//! The engine carries each class that a step bears on, and no header speaks for another. A step is passed over
//! only for excuses that it can't alter: an intent's if it breaks none, and those of a switch that has no live link.

use std::collections::BTreeSet;
use std::slice::from_ref;

use hopcheck_engine::{Carry, Engine, Excused, Isolated, Site};
use hopcheck_ledger::Placed;
use hopcheck_model::{
    Expect, Footprint, Intent, KeyRange, Kind, Match, Network, Position, Scope, Step, Targets,
};

use super::audits::{self, Agenda, Findings};
use super::excuses::{self, Excuse, Excuses, Terms, Unread, scope_of};
use super::headers::fields_of;
use super::ranges::{destinations, difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied, Window, yield_now};
use super::writes::Alteration;
use super::{Sweep, stand_in};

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
    let own = Scope::from(source.assignment.range);
    let new = |excuses, through| Replay {
        sweep,
        targets: sweep.targets(),
        rewritten: &agenda.claims.rewritten,
        wanted,
        present: agenda.scope,
        through,
        excuses,
        mended: union(sweep.debts.excuses.lapses.iter().map(|it| &it.due)),
        has_given_up: false,
    };
    let mut excuses = sweep.debts.excuses.within(&own);
    let unread = std::mem::take(&mut excuses.unread);
    let mut replay = new(excuses, sweep.at);
    replay.run(source, (sweep.debts.swept, window), (&own, engine)).await?;
    let (mut excuses, mut has_given_up) = replay.finish();
    for Unread { after, through, within } in unread {
        let window = source.window(after, sweep.at, sweep.targets()).await?;
        let mut replay = new(Excuses::default(), through);
        replay.run(source, (after, &window), (&within, engine)).await?;
        let (more, gives_up) = replay.finish();
        excuses.merge(more);
        has_given_up |= gives_up;
    }
    has_given_up |= excuses.review(sweep, source, (&own, sweep.at)).await?;

    let mut usable = excuses.current.clone();
    let missed = agenda.owed.iter().filter(|it| it.is_due()).map(|it| it.scope());
    let missed =
        union(Vec::from_iter(missed).iter().chain(agenda.fenced.iter().map(|it| &it.within)));
    excuses::remove(&mut usable, &missed, |it| it.site == Site::DeadEnd);
    let findings = audits::audit(engine, &Agenda { excuses: &usable, ..*agenda });
    if findings.too_complex.is_empty() {
        excuses.end(agenda.scope, |it| {
            (it.lacks_a_route || matches!(it.site, Site::Intent(_)))
                && !findings.counted.contains(&it.site)
        });
    }
    excuses.tidy();
    let is_unsure = has_given_up || sweep.has_lost_a_lapse;
    Ok(Audited { findings, excuses, is_unsure })
}

struct Replay<'a> {
    sweep: &'a Sweep,
    targets: Targets,
    rewritten: &'a Scope,
    wanted: &'a Scope,
    /// The shard, less removed VRFs.
    present: &'a Scope,
    /// Later steps make no excuses, since another replay has seen to that.
    through: Position,
    excuses: Excuses,
    /// Where a lapse's mistake may have ended since its last review.
    mended: Scope,
    has_given_up: bool,
}

/// The destinations of the excuses, by the steps that can alter them.
#[derive(Default)]
struct Watch {
    any: Vec<Scope>,
    intents: Vec<Scope>,
    isolated: Vec<(Isolated, Scope)>,
}

impl Watch {
    fn new(excuses: &Excuses, engine: &Engine) -> Self {
        let mut own = Self::default();
        for excuse in &excuses.current {
            match (excuse.site(), excuse.site().switch().and_then(|it| engine.isolated(it))) {
                (Site::Intent(_), _) => own.intents.push(excuse.scope()),
                (_, Some(switch)) => own.isolated.push((switch, excuse.scope())),
                (_, None) => own.any.push(excuse.scope()),
            }
        }
        let lapsed = scope_of(excuses.lapses.iter().flat_map(|it| &it.excuses));
        Self { any: vec![union(own.any.iter().chain([&lapsed]))], ..own }
    }

    fn for_step(&self, step: &Step, may_break_intents: bool) -> impl Iterator<Item = &Scope> {
        let isolated = self.isolated.iter().filter(|it| !it.0.is_untouched_by(step));
        let intents = self.intents.iter().filter(move |_| may_break_intents);
        self.any.iter().chain(intents).chain(isolated.map(|it| &it.1))
    }
}

impl Replay<'_> {
    /// Goes through the steps after a position, for a part of the shard. `now` has the sweep's tables.
    async fn run(
        &mut self,
        source: &mut Source<'_, impl Supplier>,
        (from, window): (Position, &Window),
        (part, now): (&Scope, &mut Engine),
    ) -> Result<(), Unsupplied> {
        let scope = intersection(&self.scope(window, now), part);
        if scope.ranges().is_empty()
            || !window.steps().any(|it| it.step.footprint().touches(&scope))
        {
            self.excuses.lapses.iter_mut().for_each(|it| it.edits.extend(window.edits_after(from)));
            return Ok(());
        }
        let mut engine = source.unproved_engine(scope.clone(), from, window).await?;
        let mut watch = Watch::new(&self.excuses, &engine);
        for Placed { position, step, .. } in window.steps() {
            yield_now().await;
            let (expects, footprint) = (self.sweep.own_expects(position, &step), step.footprint());
            let watched = || watch.for_step(&step, self.sweep.verdicts.may_break_intents(position));
            let is_concerned = match self.is_eventful(&step, &expects) {
                true => footprint.touches(&scope),
                false => watched().any(|it| footprint.touches(it)),
            };
            if !is_concerned {
                engine.apply(&step);
                continue;
            }
            let expected = intersection(&expected_by(&step, &expects, now.network()), &scope);
            let verdicts = &self.sweep.verdicts;
            let worsened = self.excuses.lapses_worsened_by(
                (position, &step),
                verdicts,
                (&engine, &self.mended),
            );
            let (at, due) = (Position(position.0 - 1), union([&expected, &worsened]));
            self.has_given_up |= self.excuses.review(self.sweep, source, (&due, at)).await?;
            self.mended = difference(&self.mended, &due);
            let part = union(watched().chain([&expected]));
            self.take((position, &step, &expects), &mut engine, [&part, &expected]);
            watch = Watch::new(&self.excuses, &engine);
        }
        Ok(())
    }

    /// Whether a step may make or end excuses, whatever becomes of their faults.
    fn is_eventful(&self, step: &Step, expects: &[Expect]) -> bool {
        !expects.is_empty()
            || !step.edits.is_empty()
            || step.intents.is_some()
            || self.excuses.writes.may_be_taken_back_by(step)
    }

    fn finish(self) -> (Excuses, bool) {
        (self.excuses, self.has_given_up)
    }

    /// The destinations whose excuses the steps may alter.
    fn scope(&self, window: &Window, now: &Engine) -> Scope {
        let (mut plain, mut all) = (Vec::new(), Vec::new());
        for Placed { position, step, .. } in window.steps().filter(|it| it.position <= self.through)
        {
            let expects = self.sweep.own_expects(position, &step);
            if !expects.is_empty() {
                let is_breaking = self.sweep.verdicts.may_break_intents(position)
                    && expects.iter().any(|it| it.kind == Kind::Intent);
                let own = expected_by(&step, &expects, now.network());
                if is_breaking { &mut all } else { &mut plain }.push(own);
            }
        }
        all.extend((!plain.is_empty()).then(|| self.with_a_fault(now, &union(&plain))));
        let lapsed = self.excuses.lapses.iter().flat_map(|it| &it.excuses);
        union(all.iter().chain([&scope_of(self.excuses.current.iter().chain(lapsed))]))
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
        // What is excused in a removed VRF waits for that to be back.
        let removed = difference(part, self.present);
        union([&counted, &by_rules, &intersection(self.wanted, part), &removed])
    }

    /// Applies a step. It may alter the excuses of a `part`, and its `expect` may be about some of that.
    fn take(
        &mut self,
        (position, step, expects): (Position, &Step, &[Expect]),
        engine: &mut Engine,
        [part, expected]: [&Scope; 2],
    ) {
        let (verdicts, before) = (&self.sweep.verdicts, &engine.snapshot());
        let excuses = &self.excuses.current.clone();
        let lapsed = &self.excuses.lapsed();
        let may_bring_dead_ends = !verdicts.is_safe(position);
        let may_break_intents = verdicts.may_break_intents(position);
        let carry = Carry {
            excuses,
            settled: &[],
            expects,
            forgiving: &[],
            part,
            lapsed,
            may_break_intents,
            may_bring_dead_ends,
        };
        let mut carried = engine.apply_carrying(step, &carry);
        let known = self.excuses.current.len();
        excuses::update(&mut self.excuses.current, &mut carried);
        let brought = carried.brought.into_iter().filter(|_| position <= self.through);
        let brought =
            brought.map(|(causes, extent)| Excuse::new(Terms::new(position, causes), extent));
        self.excuses.current.extend(brought);

        // For a class that is too complex, only the verdict can vouch.
        self.has_given_up |= !carried.too_complex.ranges().is_empty();
        let due = if verdicts.is_an_alarm(position, step) {
            carried.too_complex
        } else {
            Scope::default()
        };
        excuses::remove(&mut self.excuses.current, &due, |_| true);
        let overlapped = carried.lapsed.into_iter();
        let mut lapsing = excuses::within(excuses, &due);
        lapsing.extend(overlapped.map(|(at, own)| Excuse::new(excuses[at].terms.clone(), own)));
        for lapse in &mut self.excuses.lapses {
            lapse.due =
                union([&lapse.due, &intersection(&carried.touched, &scope_of(&lapse.excuses))]);
        }
        if !self.excuses.lapses.is_empty() {
            self.mended = union([&self.mended, &difference(&carried.touched, &carried.deepened)]);
        }
        self.excuses.lapse(Position(position.0 - 1), &lapsing, &due);
        self.excuses.lapses.iter_mut().for_each(|it| it.edits.extend(step.edits.iter().cloned()));
        self.excuses.lapse_as_made(position, &carried.beside_a_mistake);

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
