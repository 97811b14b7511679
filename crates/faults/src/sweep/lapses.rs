//! Brings excuses back once the mistake that overlapped them is mended.
//!
//! The present tables can't say which findings were meant. So a [`Lapse`] keeps the excuses as they were
//! before the mistake, and all that has changed since is taken as one step. Whatever has no finding that
//! wasn't meant then is excused again.
//!
//! That can't tell a finding that has lasted from one that has ended and come back. So a lapse is reviewed
//! before each step that begins a finding, and lasts only for the headers that a mistake still overlaps.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use foldhash::HashSet;
use hopcheck_engine::{Carry, Engine, Excused, Site};
use hopcheck_model::{
    Change, Expect, Header, KeyRange, Kind, Match, Name, Op, Position, Prefix, Reason, Scope, Seq,
    Step, SwitchId, Tables, Violation,
};

use super::excuses::{self, Excuse, Excuses, Lapse, scope_of};
use super::ranges::{difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied};
use super::{Sweep, stand_in};
use crate::probes::listed_prefixes;

/// With new findings in more prefixes than this, the verdict clears none, and all are walked.
const MOST_PREFIXES: usize = 32;
/// Each takes three readings of its tables. The rest wait for the next sweep.
const MOST_REVIEWS: usize = 32;

/// What is left for some reviews.
pub(super) struct Budget {
    reviews: usize,
    /// For walks from all starts, and from upstream of one site.
    visits: [usize; 2],
    pub has_given_up: bool,
}

impl Budget {
    pub fn new(visits: [usize; 2]) -> Self {
        Self { reviews: MOST_REVIEWS, visits, has_given_up: false }
    }
}

impl Excuses {
    /// Keeps the excuses of some destinations as they were at a position, unless an earlier lapse has them.
    pub fn lapse(&mut self, (since, excuses): (Position, &[Excuse]), part: &Scope, due: &Scope) {
        let mut own = excuses::within(excuses, part);
        for kept in self.lapses.iter().flat_map(|it| &it.excuses) {
            let alike = own.iter_mut().filter(|it| it.terms == kept.terms);
            for part in alike.flat_map(|it| &mut it.headers) {
                let wider = kept.headers.iter().filter(|it| it.has_the_fields_of(part));
                part.within = difference(&part.within, &union(wider.map(|it| &it.within)));
            }
        }
        let part = scope_of(&own);
        if !part.ranges().is_empty() {
            let (excuses, due) = (excuses::within(excuses, &part), intersection(due, &part));
            self.lapses.push(Lapse { since, edits: Vec::new(), excuses, is_forgiving: false, due });
        }
    }

    /// Keeps those that a step has just made beside a mistake. Once that is mended, more entries may come to them.
    pub fn lapse_as_made(&mut self, since: Position, part: &Scope) {
        let made = self.current.iter().filter(|it| it.terms.made == since && !it.terms.is_wide);
        let excuses = excuses::within(&self.current, &intersection(&scope_of(made), part));
        if !excuses.is_empty() {
            self.lapses.push(Lapse {
                since,
                edits: Vec::new(),
                excuses,
                is_forgiving: true,
                due: Scope::default(),
            });
        }
    }

    /// Where a step begins a finding that a lapse would take for its own, if its mistake has ended since its
    /// last review. A step that `is_an_alarm` is taken to do that wherever it isn't walked.
    pub fn lapses_worsened_by(
        &self,
        (step, is_an_alarm): (&Step, bool),
        before: &Engine,
        visits: &mut usize,
    ) -> Scope {
        let part = &union(self.lapses.iter().map(|it| &it.due));
        if part.ranges().is_empty() {
            return Scope::default();
        }
        let all = self.lapses.iter().flat_map(|it| excuses::within(&it.excuses, &it.due));
        let excuses = &Vec::from_iter(all);
        let carry = Carry { excuses, expects: &[], forgiving: &[], part, only: None };
        let carried = before.snapshot().apply_carrying(step, &carry, visits);
        let unwalked = [&carried.left, &carried.too_complex].into_iter().filter(|_| is_an_alarm);
        union(unwalked.chain([&carried.worsened]))
    }

    /// Reviews what is due in a part, against the tables `at` a position.
    pub async fn review(
        &mut self,
        sweep: &Sweep,
        source: &mut Source<'_, impl Supplier>,
        (part, at): (&Scope, Position),
        budget: &mut Budget,
    ) -> Result<(), Unsupplied> {
        let is_due = |it: &mut Lapse| !intersection(&it.due, part).ranges().is_empty();
        let due = Vec::from_iter(self.lapses.extract_if(.., is_due).take(budget.reviews));
        budget.reviews -= due.len();
        for mut lapse in due {
            let part = intersection(&lapse.due, part);
            let (engine, step) = net_change(sweep, source, &lapse, (&part, at)).await?;
            self.current.extend(lapse.review((&engine, &step), &part, budget));
            self.lapses.push(lapse);
        }
        excuses::tidy(&mut self.current);
        Ok(())
    }
}

impl Lapse {
    /// Returns what holds after the step. It ends for the headers that no mistake overlaps any more.
    fn review(
        &mut self,
        (engine, step): (&Engine, &Step),
        part: &Scope,
        budget: &mut Budget,
    ) -> Vec<Excuse> {
        let old = excuses::within(&self.excuses, part);
        let (mut back, [spare, visits]) = (old.clone(), &mut budget.visits);
        let forgiving =
            (0..old.len()).filter(|&it| self.is_forgiving && old[it].terms.made == self.since);
        let forgiving = &Vec::from_iter(forgiving);
        let carry = Carry { excuses: &old, expects: &[], forgiving, part, only: None };
        let mut carried = engine.snapshot().apply_carrying(step, &carry, spare);
        // The mistake itself may have moved.
        carried.heirs.retain(|_, _| !self.is_forgiving);
        excuses::update(&mut back, &mut carried);
        // Only a walk from all starts finds heirs.
        let narrow = scope_of(old.iter().filter(|it| !it.terms.is_wide));
        let (mut due, mut lasting) = (vec![intersection(&carried.left, &narrow)], Vec::new());

        let rest = union([&carried.left, &carried.too_complex]);
        let (unwalked, mut cleared) = (excuses::within(&old, &rest), BTreeMap::new());
        for site in BTreeSet::from_iter(unwalked.iter().map(Excuse::site)) {
            let mut part = scope_of(unwalked.iter().filter(|it| it.site() == site));
            if *site != Site::DeadEnd {
                let cleared = cleared.entry(site.topic()).or_insert_with(|| {
                    without_new_findings((engine, step), site.topic(), scope_of(&unwalked))
                });
                let carry = Carry { part: &difference(&part, cleared), only: Some(site), ..carry };
                let mut own = engine.snapshot().apply_carrying(step, &carry, visits);
                excuses::update(&mut back, &mut own);
                budget.has_given_up |= !own.too_complex.ranges().is_empty();
                part = union([&own.left, &own.too_complex]);
                due.push(own.left);
                lasting.push(own.overlapped);
            }
            excuses::remove(&mut back, &part, |it| it.site == *site);
            lasting.push(part);
        }
        excuses::remove(
            &mut self.excuses,
            &difference(part, &union(lasting.iter().chain(&due))),
            |_| true,
        );
        let lapsed = carried.lapsed.into_iter();
        self.excuses.extend(lapsed.map(|(at, extent)| Excuse::new(old[at].terms.clone(), extent)));
        self.due = union(due.iter().chain([&difference(&self.due, part)]));
        back
    }
}

/// The tables as they were before the lapse, and one step that leads to those `at` a position.
async fn net_change(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
    Lapse { since, edits, .. }: &Lapse,
    (part, at): (&Scope, Position),
) -> Result<(Engine, Step), Unsupplied> {
    let now = source.open(Scope::default(), at).await?;
    let scope = union([part, &sweep.targets().scope(now.network.vrf_slots())]);
    let then = source.open_logged(scope.clone(), *since).await?;
    let (mut engine, mut gone) = (Engine::new(then.network, part.clone()), HashSet::default());
    engine.mirror(&sweep.targets());
    source
        .rules(|switch, op| {
            engine.load(switch, from_ref(op));
            gone.insert(digest(switch, op));
        })
        .await?;
    engine.finish_load();
    engine.apply(&Step { intents: Some(then.intents), ..Step::default() });

    // Only the rules that differ are kept, since a shard may have millions.
    let mut differing = BTreeMap::<SwitchId, Difference>::new();
    source.open_logged(scope.clone(), at).await?;
    source
        .rules(|switch, op| {
            if !gone.remove(&digest(switch, op)) {
                differing.entry(switch).or_default().new.apply(op);
            }
        })
        .await?;
    source.open_logged(scope, *since).await?;
    source
        .rules(|switch, op| {
            if gone.contains(&digest(switch, op)) {
                differing.entry(switch).or_default().old.apply(op);
            }
        })
        .await?;
    let changes =
        differing.into_iter().map(|(id, it)| Change::new(id, Seq(0), it.old.ops_to_reach(&it.new)));
    let step = Step {
        changes: changes.collect(),
        edits: edits.clone(),
        intents: Some(now.intents),
        entangled: true,
        ..Step::default()
    };
    Ok((engine, step))
}

#[derive(Default)]
struct Difference {
    old: Tables,
    new: Tables,
}

fn digest(switch: SwitchId, op: &Op) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&postcard::to_allocvec(&(switch, op)).expect("it is plain data"))
}

/// Each witness's prefix is set aside as expected, until no other has a new finding.
fn without_new_findings(
    (engine, step): (&Engine, &Step),
    topic: (Kind, Option<&Name>),
    part: Scope,
) -> Scope {
    let (mut left, mut step) = (part.clone(), step.clone());
    // A mistake counts even while nothing delivers its packets.
    let mut after = engine.network().as_ref().clone();
    step.edits.iter().for_each(|it| after.apply(it).expect("the log's edits were admitted"));
    let stand_in = stand_in::wanting_all(&after, &part);
    step.edits.extend(stand_in.edits);
    step.changes.extend(stand_in.changes);
    for _ in 0..MOST_PREFIXES {
        let mut copy = engine.snapshot();
        let judgement = copy.judge_within(&step, &part, &[]);
        if judgement.doubt == Some(Reason::TooComplex) {
            break;
        }
        // Audits take no notice of unmodelled rules, so a finding that is in doubt counts.
        let all = judgement.violations.iter().chain(&judgement.suspected);
        let (own, others): (Vec<_>, Vec<_>) = all.partition(|it| it.topic() == topic);
        let is_sure = judgement.doubt.is_none();
        if own.is_empty() || is_sure && !judgement.unexpected {
            return left;
        }
        let expect = |it: &Violation, matching| Expect {
            kind: it.kind,
            matching,
            intent: it.intent.clone(),
        };
        step.expect.extend(others.into_iter().map(|it| expect(it, Match::ANY)));
        for witness in own {
            let Header { vrf, family, dst, .. } =
                witness.header.resolve(copy.network()).expect("the engine named it");
            let named = listed_prefixes(witness).find(|it| it.holds(family, dst));
            let prefix = named.unwrap_or(Prefix::host(family, dst));
            left = difference(&left, &KeyRange::of(vrf, prefix).into());
            step.expect.push(expect(witness, Match::route(vrf, prefix)));
        }
    }
    Scope::default()
}
