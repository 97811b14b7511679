//! Moves the tables between the states that subsets of the changes make. Moves are saved up until an
//! answer is needed.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Change, Judgement, Step, SwitchId};

use crate::relations::{Awaited, Relations};
use crate::script::{Move, Results, Tables, left_applied};

pub struct Trial<'a> {
    tables: &'a mut dyn Tables,
    relations: &'a Relations,
    steps: Vec<Step>,
    is_applied: Vec<bool>,
    /// By change, its place in the relations' queue, and the places of those that aren't applied.
    places: HashMap<usize, usize>,
    unapplied: BTreeSet<usize>,
    /// What the tables have applied, and the moves that they have yet to make.
    applied: Vec<usize>,
    moves: Vec<Move>,
    pub judged: u64,
}

impl<'a> Trial<'a> {
    pub fn new(tables: &'a mut dyn Tables, changes: &[Change], relations: &'a Relations) -> Self {
        let step = |it: &Change| Step { expect: tables.waived().into(), ..Step::from(it.clone()) };
        let steps = changes.iter().map(step).collect();
        let (is_applied, applied, moves) = (vec![false; changes.len()], Vec::new(), Vec::new());
        let places = HashMap::from_iter(relations.queue().zip(0..));
        let unapplied = (0..places.len()).collect();
        Trial { tables, relations, steps, is_applied, places, unapplied, applied, moves, judged: 0 }
    }

    pub fn relations(&self) -> &'a Relations {
        self.relations
    }

    /// Whether it isn't applied, and all that must come before it are.
    pub fn is_ready(&self, change: usize) -> bool {
        !self.is_applied[change]
            && self.relations.before(change).all(|it| match it {
                Awaited::Change(other) => self.is_applied[other],
                Awaited::Queued(places) => self.unapplied.range(places).next().is_none(),
            })
    }

    pub fn apply(&mut self, change: usize) {
        debug_assert!(self.is_ready(change));
        self.is_applied[change] = true;
        self.places.get(&change).inspect(|it| _ = self.unapplied.remove(it));
        self.moves.push(Move::Apply(change));
    }

    pub fn take_back(&mut self, change: usize) {
        if std::mem::take(&mut self.is_applied[change]) {
            self.unapplied.extend(self.places.get(&change));
            self.moves.push(Move::TakeBack(change));
        }
    }

    /// Has exactly those of `changes` applied whose place in the list is `wanted`. The list has
    /// each change after those that must come before it.
    pub fn set(&mut self, changes: &[usize], wanted: impl Fn(usize) -> bool) {
        for (_, &change) in changes.iter().enumerate().rev().filter(|(place, _)| !wanted(*place)) {
            self.take_back(change);
        }
        for (place, &change) in changes.iter().enumerate() {
            if wanted(place) && !self.is_applied[change] {
                self.apply(change);
            }
        }
    }

    /// What each of some ready changes would bring now, and whether it isn't idle.
    pub fn judge_each(&mut self, changes: &[usize]) -> Vec<(Judgement, bool)> {
        debug_assert!(changes.iter().all(|&it| self.is_ready(it)));
        self.judged += changes.len() as u64;
        self.moves.extend(changes.iter().map(|&it| Move::Judge(vec![it])));
        let mut judged = self.flush().judged;
        // No shard has answered for a change with no operations.
        judged.resize_with(changes.len(), Default::default);
        judged
    }

    pub fn judge(&mut self, change: usize) -> Judgement {
        self.judge_each(&[change]).swap_remove(0).0
    }

    /// What all the changes would bring as one step, while none is applied.
    pub fn judge_whole(&mut self) -> Judgement {
        self.moves.push(Move::Judge((0..self.steps.len()).collect()));
        self.flush().judged.pop().unwrap_or_default().0
    }

    /// Has the next [`Self::all_passed`] tell whether this ready change passes now.
    pub fn require(&mut self, change: usize) {
        debug_assert!(self.is_ready(change));
        self.judged += 1;
        self.moves.push(Move::Require(change));
    }

    pub fn all_passed(&mut self) -> bool {
        !self.flush().has_failed
    }

    pub fn switch_of(&self, change: usize) -> SwitchId {
        self.steps[change].changes[0].switch
    }

    /// The switches whose changes keep the others from being safe in any order, as far as is known.
    pub fn left_out(
        &mut self,
        round: &[usize],
        stirring: Vec<SwitchId>,
    ) -> Option<HashSet<SwitchId>> {
        self.moves.push(Move::Sift(round.into(), stirring));
        let Results { has_failed, left_out, .. } = self.flush();
        (!has_failed).then(|| left_out.into_iter().collect())
    }

    pub fn flush(&mut self) -> Results {
        let results = self.tables.run(&self.steps, &self.applied, &self.moves);
        self.applied = left_applied(std::mem::take(&mut self.applied), &self.moves);
        self.moves.clear();
        results
    }
}
