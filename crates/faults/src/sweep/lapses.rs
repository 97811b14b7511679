//! Brings excuses back once the mistake that overlapped them is mended.
//!
//! The present tables can't say which findings were meant. So a [`Lapse`] keeps the excuses as they were
//! before the mistake, and all that has changed since is taken as one step. Whatever has no finding that
//! wasn't meant then is excused again.
//!
//! That can't tell a finding that has lasted from one that has ended and come back. So a lapse is reviewed
//! before each step that begins a finding, and lasts only for the headers that a mistake still overlaps.

use std::collections::{BTreeMap, VecDeque};
use std::slice::from_ref;

use foldhash::HashSet;
use hopcheck_engine::{Carry, Engine};
use hopcheck_model::{Change, Kind, Op, Position, Scope, Seq, Step, SwitchId, Tables};

use super::excuses::{self, Excuse, Excuses, Lapse, Terms, scope_of};
use super::ranges::{difference, intersection, union};
use super::supply::{Source, Supplier, Unsupplied};
use super::{Sweep, Verdicts};

impl Excuses {
    /// Keeps some excuses as they were at a position, unless an earlier lapse has them.
    pub fn lapse(&mut self, since: Position, excuses: &[Excuse], due: &Scope) {
        let part = self.unlapsed(excuses.to_vec());
        if !part.ranges().is_empty() {
            let (excuses, due) = (excuses::within(excuses, &part), intersection(due, &part));
            self.lapses.push(Lapse { since, edits: Vec::new(), excuses, is_forgiving: false, due });
        }
    }

    /// Where the lapses lack some of these excuses.
    fn unlapsed(&self, mut own: Vec<Excuse>) -> Scope {
        let all = self.lapses.iter().flat_map(|it| it.excuses.iter().map(move |own| (it, own)));
        for (lapse, kept) in all {
            // A review finds the heirs again, and a lapse of their own would take the mistake for its start.
            let Terms { made, change, site, .. } = &kept.terms;
            let is_an_heir = |it: &Terms| {
                (it.made, it.change, it.site.topic()) == (*made, *change, site.topic())
            };
            let alike = own.iter_mut().filter(|it| {
                it.terms == kept.terms || !lapse.is_forgiving && is_an_heir(&it.terms)
            });
            for part in alike.flat_map(|it| &mut it.headers) {
                let wider = kept.headers.iter().filter(|it| it.has_the_fields_of(part));
                part.within = difference(&part.within, &union(wider.map(|it| &it.within)));
            }
        }
        scope_of(&own)
    }

    /// Keeps those that a step has just made beside a mistake. Once that is mended, more entries may come to them.
    pub fn lapse_as_made(&mut self, since: Position, part: &Scope) {
        let made = self.current.iter().filter(|it| it.terms.made == since);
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

    /// The destinations for which a review can bring back every excuse of a black hole.
    pub fn lapsed(&self) -> Scope {
        let is_a_loss = |it: &Excuse| it.terms.site.topic().0 == Kind::BlackHole;
        let own = self.lapses.iter().filter(|it| !it.is_forgiving).flat_map(|it| &it.excuses);
        let all = scope_of(own.filter(|it| is_a_loss(it)));
        let current = excuses::within(&self.current, &all).into_iter().filter(is_a_loss);
        difference(&all, &self.unlapsed(current.collect()))
    }

    /// Where a step begins a finding that a lapse would take for its own, if its mistake has ended since its
    /// last review. That may be so in the `part`.
    pub fn lapses_worsened_by(
        &self,
        (position, step): (Position, &Step),
        verdicts: &Verdicts,
        (before, part): (&Engine, &Scope),
    ) -> Scope {
        let part = &intersection(&union(self.lapses.iter().map(|it| &it.due)), part);
        if part.ranges().is_empty() {
            return Scope::default();
        }
        let all = self.lapses.iter().flat_map(|it| excuses::within(&it.excuses, &it.due));
        let (excuses, lapsed) = (&Vec::from_iter(all), &Scope::default());
        let may_break_intents = verdicts.may_break_intents(position);
        let carry = Carry {
            excuses,
            settled: &[],
            expects: &[],
            forgiving: &[],
            part,
            lapsed,
            may_break_intents,
            may_bring_dead_ends: true,
        };
        let carried = before.snapshot().apply_carrying(step, &carry);
        let doubted = verdicts.is_an_alarm(position, step).then_some(&carried.too_complex);
        union(doubted.into_iter().chain([&carried.worsened]))
    }

    /// Reviews what is due in a part, against the tables `at` a position. Says whether some class was too complex.
    pub async fn review(
        &mut self,
        sweep: &Sweep,
        source: &mut Source<'_, impl Supplier>,
        (part, at): (&Scope, Position),
    ) -> Result<bool, Unsupplied> {
        let is_due = |it: &mut Lapse| !intersection(&it.due, part).ranges().is_empty();
        let mut due = Vec::from_iter(self.lapses.extract_if(.., is_due));
        let parts = Vec::from_iter(due.iter().map(|it| intersection(&it.due, part)));
        let mut queue = VecDeque::from_iter(0..due.len());
        let mut has_given_up = false;
        while let Some(index) = queue.pop_front() {
            let lapse = &mut due[index];
            let part = intersection(&parts[index], &scope_of(&lapse.excuses));
            if part.ranges().is_empty() {
                continue;
            }
            let (engine, step) = net_change(sweep, source, lapse, (&part, at)).await?;
            let known = self.current.clone();
            self.current.extend(lapse.review((&engine, &step), (&part, &known), &mut has_given_up));
            excuses::tidy(&mut self.current);
            // Those before it may have taken what it brings back for their mistake.
            if self.current != known {
                let shares = |it: &usize| !intersection(&parts[*it], &part).ranges().is_empty();
                let again = (0..index).filter(shares).filter(|it| !queue.contains(it));
                queue.extend(Vec::from_iter(again));
            }
        }
        self.lapses.extend(due);
        excuses::tidy(&mut self.current);
        Ok(has_given_up)
    }
}

impl Lapse {
    /// Returns what holds after the step. It ends for the headers that no mistake overlaps any more.
    fn review(
        &mut self,
        (engine, step): (&Engine, &Step),
        (part, settled): (&Scope, &[Excuse]),
        has_given_up: &mut bool,
    ) -> Vec<Excuse> {
        let old = excuses::within(&self.excuses, part);
        let mut back = old.clone();
        let forgiving =
            (0..old.len()).filter(|&it| self.is_forgiving && old[it].terms.made == self.since);
        let forgiving = &Vec::from_iter(forgiving);
        let carry = Carry {
            excuses: &old,
            settled,
            expects: &[],
            forgiving,
            part,
            lapsed: &Scope::default(),
            may_break_intents: true,
            may_bring_dead_ends: true,
        };
        let mut carried = engine.snapshot().apply_carrying(step, &carry);
        // The mistake itself may have moved.
        carried.heirs.retain(|_, _| !self.is_forgiving);
        excuses::update(&mut back, &mut carried);
        excuses::remove(&mut back, &carried.too_complex, |_| true);
        *has_given_up |= !carried.too_complex.ranges().is_empty();
        excuses::remove(&mut self.excuses, &difference(part, &carried.too_complex), |_| true);
        let lapsed = carried.lapsed.into_iter();
        self.excuses.extend(lapsed.map(|(at, extent)| Excuse::new(old[at].terms.clone(), extent)));
        self.due = difference(&self.due, part);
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
