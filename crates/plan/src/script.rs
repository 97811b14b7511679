//! What the planner asks of the tables, in batches, so that they can be in shards elsewhere.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use hopcheck_engine::{Blind, Depth, Engine};
use hopcheck_model::{Expect, Judgement, Reason, Step, SwitchId};
use serde::{Deserialize, Serialize};

pub fn passes(judgement: &Judgement) -> bool {
    judgement.is_safe() || judgement.is_expected()
}

/// Changes are named by their index in the input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Move {
    Apply(usize),
    /// Changes that write the same key are taken back in the reverse of their order. All others
    /// commute, so each can be taken back alone.
    TakeBack(usize),
    /// Judges these as one step, and leaves them unapplied.
    Judge(Vec<usize>),
    /// The same for one, but unless it passes the rest of the moves may be left out.
    Require(usize),
    /// Finds the switches whose changes keep a round from being safe in any order, given those whose
    /// changes aren't idle.
    Sift(Vec<usize>, Vec<SwitchId>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// By the count of `Judge`s before it: each one's judgement, and whether it stirs the ends of its
    /// switch's paths.
    pub judged: Vec<(Judgement, bool)>,
    /// Some `Require` didn't pass, or a `Sift` could show nothing.
    pub has_failed: bool,
    pub left_out: Vec<SwitchId>,
}

impl Results {
    /// Adds another shard's.
    pub fn merge(&mut self, other: Results) {
        self.judged.resize_with(self.judged.len().max(other.judged.len()), Default::default);
        for (own, (judgement, stirs)) in self.judged.iter_mut().zip(other.judged) {
            own.0.merge(judgement);
            own.1 |= stirs;
        }
        self.has_failed |= other.has_failed;
        self.left_out.extend(other.left_out);
    }
}

/// Where the tables are.
pub trait Tables {
    /// `applied` are the changes that earlier moves have left applied, in their order.
    fn run(&mut self, steps: &[Step], applied: &[usize], moves: &[Move]) -> Results;

    /// What the waivers in force expect of every step.
    fn waived(&self) -> &[Expect];

    /// Until this is called, a step that depends on a blind switch doesn't pass. Says whether there was any.
    fn overlook_blind(&mut self) -> bool;
}

/// A change to more classes is taken to stir, unless the proof shows that it doesn't.
const MOST_WALKED_CLASSES: usize = 16;

/// An engine that stays as the moves leave it.
pub struct Local<'a> {
    engine: &'a mut Engine,
    blind: Blind,
    pub waived: Vec<Expect>,
    /// For each applied change, what takes it back.
    undo: HashMap<usize, Step>,
}

impl<'a> Local<'a> {
    pub fn new(engine: &'a mut Engine, blind: Blind) -> Self {
        Self { engine, blind, waived: Vec::new(), undo: HashMap::default() }
    }

    /// After a `Require` that fails, the moves only apply and take back.
    fn make<'s>(&mut self, step: impl Fn(usize) -> &'s Step, moves: &[Move]) -> Results {
        let mut results = Results::default();
        let joined = |all: &[usize]| Step {
            changes: all.iter().flat_map(|&it| &step(it).changes).cloned().collect(),
            entangled: all.iter().any(|&it| step(it).entangled),
            expect: all.first().map(|&it| step(it).expect.clone()).unwrap_or_default(),
            ..Step::default()
        };
        for next in moves {
            match next {
                &Move::Apply(change) => {
                    self.undo.insert(change, self.engine.inverse(step(change)));
                    self.engine.apply(step(change));
                }
                Move::TakeBack(change) => {
                    self.engine.apply(&self.undo.remove(change).expect("it is applied"))
                }
                Move::Judge(all) => results.judged.push(self.judge(&joined(all), &step)),
                &Move::Require(change) => {
                    results.has_failed =
                        results.has_failed || !passes(&self.judge(step(change), &step).0);
                }
                Move::Sift(round, stirring) => {
                    let stirring: HashSet<_> = stirring.iter().copied().collect();
                    let left_out =
                        self.engine.left_out_of_round(&joined(round), &stirring, &self.blind);
                    results.has_failed |= left_out.is_none();
                    results.left_out.extend(left_out.into_iter().flatten());
                }
            }
        }
        results
    }

    fn judge<'s>(&mut self, step: &Step, steps: impl Fn(usize) -> &'s Step) -> (Judgement, bool) {
        let applied = self.undo.keys().map(|&it| steps(it));
        let (mut doubt, met) =
            self.engine.doubt_by_hand(step, applied, &self.blind).unwrap_or_default();
        doubt.doubt = met.map(|_| Reason::BlindSpot).or(doubt.doubt);
        let (undo, stirs) = (self.engine.inverse(step), self.engine.stirs());
        let mut judgement = match self.blind.switches.is_empty() {
            true => self.engine.judge(step),
            false => match self.engine.judge_and_meet(step, Depth::Alarm, &self.blind) {
                (judgement, met) if met.is_none() || judgement.unexpected => judgement,
                _ => Judgement { doubt: Some(Reason::BlindSpot), ..Judgement::default() },
            },
        };
        judgement.merge(doubt);
        let is_proved_idle = stirs == self.engine.stirs();
        // The proof can't tell beside a loss, and a round is the smaller for each change in doubt.
        let is_plain =
            step.ops().all(|(_, op)| op.route().is_some()) && !self.engine.has_rewrites();
        let is_idle = if !is_proved_idle && is_plain && passes(&judgement) {
            self.engine.apply_and_is_idle(&undo, MOST_WALKED_CLASSES)
        } else {
            self.engine.apply(&undo);
            is_proved_idle
        };
        (judgement, stirs.is_none() || !is_idle)
    }
}

impl Tables for Local<'_> {
    fn run(&mut self, steps: &[Step], _: &[usize], moves: &[Move]) -> Results {
        self.make(|change| &steps[change], moves)
    }

    fn waived(&self) -> &[Expect] {
        &self.waived
    }

    fn overlook_blind(&mut self) -> bool {
        !std::mem::take(&mut self.blind).switches.is_empty()
    }
}

/// Moves with all that they need, which leave an engine as they found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    pub steps: BTreeMap<usize, Step>,
    moves: Vec<Move>,
    blind: Blind,
}

impl Script {
    /// As in [`Tables::run`].
    pub fn new(steps: &[Step], applied: &[usize], moves: &[Move], blind: Blind) -> Self {
        let mut moves =
            Vec::from_iter(applied.iter().copied().map(Move::Apply).chain(moves.iter().cloned()));
        let left = left_applied(Vec::new(), &moves);
        moves.extend(left.into_iter().rev().map(Move::TakeBack));
        let named = moves.iter().flat_map(|it| match it {
            Move::Apply(one) | Move::TakeBack(one) | Move::Require(one) => {
                std::slice::from_ref(one)
            }
            Move::Judge(all) | Move::Sift(all, _) => all,
        });
        let named: HashSet<usize> = named.copied().collect();
        Self { steps: named.into_iter().map(|it| (it, steps[it].clone())).collect(), moves, blind }
    }

    pub fn moves(&self) -> usize {
        self.moves.len()
    }

    pub fn run(&self, engine: &mut Engine) -> Results {
        Local::new(engine, self.blind.clone()).make(|change| &self.steps[&change], &self.moves)
    }
}

/// The changes that are applied after these moves, in their order.
pub(crate) fn left_applied(mut applied: Vec<usize>, moves: &[Move]) -> Vec<usize> {
    for next in moves {
        match *next {
            Move::Apply(change) => applied.push(change),
            Move::TakeBack(change) => {
                applied
                    .remove(applied.iter().rposition(|&it| it == change).expect("it is applied"));
            }
            _ => {}
        }
    }
    applied
}
