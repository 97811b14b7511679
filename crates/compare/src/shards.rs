//! Engines that share out the destinations, joined as a cluster joins them.

use crate::audits::AuditQuestion;
use crate::deferring::Deferring;
use crate::{Case, Tally};
use hopcheck_engine::{Audit, Blind, Depth, Engine, Settings};
use hopcheck_model::{
    Change, Fault, Judgement, Key, KeyRange, Kind, Reason, Scope, Seq, Step, SwitchId, Tables,
    Targets,
};
use std::collections::BTreeMap;

pub struct Shards {
    pub name: &'static str,
    /// Whether an audit's counts must be the true ones. A class that shards share counts in each.
    pub(crate) counts_exactly: bool,
    engines: Vec<Engine>,
    deferring: Option<Deferring>,
    /// If the engines are to have no history, those that they are loaded with.
    forgetful: Option<Settings>,
    /// The step that set the intents.
    intents: Option<Step>,
    /// What the log would know.
    tables: BTreeMap<SwitchId, Tables>,
    targets: Targets,
}

impl Shards {
    /// The ranges between `cuts` are dealt out in turn, so a shard may hold several.
    pub fn new(name: &'static str, case: &Case, settings: Settings, cuts: &[Key]) -> Shards {
        let ranges = KeyRange::cut_at(cuts.iter().copied());
        let count = ranges.len().min(3);
        let engines = (0..count).map(|first| {
            let scope: Scope = ranges.iter().copied().skip(first).step_by(count).collect();
            let engine = Engine::with_settings(case.network.clone(), scope, settings);
            loaded(engine, &case.base, case.intents_step().as_ref())
        });
        let (mut tables, mut targets) = (BTreeMap::<_, Tables>::new(), Targets::default());
        for line in &case.base {
            targets.note(&line.ops);
            line.ops.iter().for_each(|op| tables.entry(line.switch).or_default().apply(op));
        }
        let counts_exactly = count == 1 && settings.listing.counting_work == u64::MAX;
        Shards {
            name,
            counts_exactly,
            engines: engines.collect(),
            deferring: None,
            forgetful: None,
            intents: case.intents_step(),
            tables,
            targets,
        }
    }

    /// Has them judge on snapshots.
    pub fn off_the_line(self, seed: u64) -> Shards {
        Shards { deferring: Some(Deferring::new(seed)), ..self }
    }

    /// Has them loaded afresh before each step, as a replica is that has been rebuilt.
    pub(crate) fn forgetful(self, settings: Settings) -> Shards {
        Shards { forgetful: Some(settings), ..self }
    }

    pub(crate) fn reload_if_forgetful(&mut self) {
        let Some(settings) = self.forgetful else { return };
        let base = self.catch_up().changes;
        for engine in &mut self.engines {
            let empty =
                Engine::with_settings(engine.network().clone(), engine.scope().clone(), settings);
            *engine = loaded(empty, &base, self.intents.as_ref());
        }
    }

    /// Shows a fork of each engine that the step would go to, just before it would.
    pub(crate) fn try_aside(
        &self,
        step: &Step,
        mut look: impl FnMut(&Engine) -> Result<(), String>,
    ) -> Result<(), String> {
        let engines = self.engines.iter().map(Engine::fork).collect();
        let (tables, targets, mut outcome) = (self.tables.clone(), self.targets.clone(), Ok(()));
        let mut forks =
            Shards { engines, deferring: None, intents: None, tables, targets, ..*self };
        forks.send(step, false, |engine| outcome = outcome.clone().and_then(|()| look(engine)));
        outcome
    }

    fn catch_up(&self) -> Step {
        let changes =
            self.tables.iter().map(|(&id, tables)| Change::new(id, Seq(0), tables.to_ops()));
        Step { changes: changes.collect(), ..Step::default() }
    }

    pub fn apply(&mut self, step: &Step) {
        self.send(step, false, |engine| engine.apply(step));
    }

    pub fn judge(&mut self, step: &Step, take_back: bool) -> Judgement {
        if let Some(mut deferring) = self.deferring.take() {
            self.send(step, take_back, |engine| deferring.begin(engine, step));
            return self.deferring.insert(deferring).finish();
        }
        let mut judgement = Judgement::default();
        let is_gated = self.engines.len() > 1 && step.edits.is_empty() && step.intents.is_none();
        let judge = if is_gated { judge_as_for_the_gate } else { Engine::judge };
        self.send(step, take_back, |engine| judgement.merge(judge(engine, step)));
        judgement
    }

    /// Whether the gate would pass the step beside these blind switches. It is taken back.
    pub fn passes_beside(&mut self, step: &Step, blind: &[SwitchId]) -> bool {
        let may_tunnel = self.targets.may_tunnel() || self.targets.is_first_to_tunnel(step);
        let (blind, mut passes) = (Blind { switches: blind.to_vec(), may_tunnel }, true);
        self.send(step, true, |engine| {
            let (judgement, met) = engine.judge_and_meet(step, Depth::Alarm, &blind);
            passes &= met.is_none() && !judgement.unexpected && judgement.doubt.is_none();
        });
        passes
    }

    /// Routes the step as the leader does, and has each engine mirror what the step needs first.
    fn send(&mut self, step: &Step, take_back: bool, mut take: impl FnMut(&mut Engine)) {
        let mut marked = step.clone();
        let mut targets = self.targets.clone();
        marked.entangled = targets.note_step(step);
        for index in 0..self.engines.len() {
            if !marked.footprint().touches(self.engines[index].scope()) {
                continue;
            }
            let tables = (!self.engines[index].lacks_for(step).is_empty()).then(|| self.catch_up());
            // What only a trial needs is given to a fork.
            let mut fork = (take_back && tables.is_some()).then(|| self.engines[index].fork());
            let engine = fork.as_mut().unwrap_or(&mut self.engines[index]);
            if let Some(tables) = tables {
                // A replica does so if the tables are large.
                if tables.ops().count() % 2 == 0 {
                    engine.drop_proof();
                }
                mirror(engine, step, |engine| engine.apply(&tables));
                engine.restore_proof();
            }
            let inverse = take_back.then(|| engine.inverse(step));
            take(engine);
            if let Some(inverse) = inverse {
                engine.apply(&inverse);
            }
        }
        if !take_back {
            self.targets = targets;
            if step.intents.is_some() {
                self.intents = Some(Step { intents: step.intents.clone(), ..Step::default() });
            }
            step.ops().for_each(|(switch, op)| self.tables.entry(switch).or_default().apply(op));
        }
    }

    /// `None` if part of it was too complex.
    pub fn audit(&mut self) -> Option<Vec<Fault>> {
        self.merged(Engine::audit)
    }

    pub(crate) fn audit_as_asked(&mut self, question: &AuditQuestion) -> Option<Vec<Fault>> {
        self.merged(|engine| {
            let ranges = question.part.ranges().iter();
            let part = ranges.flat_map(|&range| engine.scope().within(range)).collect();
            match &question.excuses {
                Some(excuses) => engine.audit_within_beyond(&part, excuses),
                None => engine.audit_within(&part),
            }
        })
    }

    pub(crate) fn declares_a_link(&self) -> bool {
        self.tables.values().flat_map(|it| it.local.values()).any(|it| it.is_link)
    }

    fn merged(&mut self, audit: impl FnMut(&mut Engine) -> Audit) -> Option<Vec<Fault>> {
        let audits = Vec::from_iter(self.engines.iter_mut().map(audit));
        let whole = audits.iter().all(|audit| audit.too_complex.is_empty());
        whole.then(|| Fault::merge(audits.into_iter().flat_map(|audit| audit.faults)))
    }

    pub(crate) fn recheck_proofs(&self) -> Result<(), String> {
        self.engines.iter().try_for_each(Engine::recheck_proof)
    }

    pub fn count_hits(&self, tally: &mut Tally) {
        for (name, count) in self.engines.iter().flat_map(|engine| engine.hits().named()) {
            tally.add(format!("engine: {name}"), count);
        }
    }
}

fn loaded(mut engine: Engine, base: &[Change], intents: Option<&Step>) -> Engine {
    engine.leave_out_later_vrfs();
    let supply = |engine: &mut Engine| base.iter().for_each(|it| engine.load(it.switch, &it.ops));
    supply(&mut engine);
    mirror(&mut engine, &Step::default(), supply);
    engine.finish_load();
    intents.inspect(|step| engine.apply(step));
    engine
}

/// It also screens the step, judges it in parts, and by the search alone.
fn judge_as_for_the_gate(engine: &mut Engine, step: &Step) -> Judgement {
    let inverse = engine.inverse(step);
    let screened = engine.judge_and_meet(step, Depth::Alarm, &Default::default()).0;
    engine.apply(&inverse);
    let pieced = judge_in_two_parts(engine, step, &inverse);
    let rechecked = engine.snapshot().recheck_as_far_as_possible(step, 100_000);
    let judgement = engine.judge(step);
    if let Some((mut rechecked, true)) = rechecked.filter(|_| judgement.doubt.is_none()) {
        // On a low budget, the work may run out after the search.
        if rechecked.doubt == Some(Reason::TooComplex) {
            rechecked.violations.append(&mut rechecked.suspected);
        }
        let has = |it: &Judgement| {
            [Kind::Loop, Kind::BlackHole, Kind::Inconsistent].map(|kind| it.kinds().contains(&kind))
        };
        assert_eq!(has(&rechecked), has(&judgement), "the search alone differs");
    }
    let is_decided = screened.doubt.is_none() && judgement.doubt.is_none();
    assert!(!is_decided || screened.unexpected == judgement.unexpected, "screening differs");
    let gist = |it: &Judgement| (it.kinds(), it.unexpected);
    let is_decided = pieced.doubt.is_none() && judgement.doubt.is_none();
    assert!(!is_decided || gist(&pieced) == gist(&judgement), "the parts differ");
    judgement
}

/// As the gate does when a step has been overtaken: the second part is told what the first has
/// shown. The step is taken back.
fn judge_in_two_parts(engine: &mut Engine, step: &Step, inverse: &Step) -> Judgement {
    let (ranges, mut whole) = (KeyRange::cut_at(engine.split_keys(6)), Judgement::default());
    for first in 0..2 {
        let own = ranges.iter().skip(first).step_by(2);
        let part: Scope = own.flat_map(|&range| engine.scope().within(range)).collect();
        let depth = Depth::VerdictWithin(&part, &whole.kinds());
        whole.merge(engine.judge_and_meet(step, depth, &Default::default()).0);
        engine.apply(inverse);
    }
    whole
}

/// Mirrors all that the engine needs for the step. `supply` gives it the whole of the tables again.
fn mirror(engine: &mut Engine, step: &Step, supply: impl Fn(&mut Engine)) {
    loop {
        let mut lacking = engine.unmirrored();
        lacking.extend(engine.lacks_for(step).iter());
        if lacking.is_empty() {
            return;
        }
        engine.mirror(&lacking);
        supply(engine);
    }
}
