//! What can become of a packet, as formulas over atoms. Equal outcomes have one id.

use foldhash::HashMap;

use super::atoms::FENCED;
use crate::sets::{Bdd, Set};
use crate::walk::Fate;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Outcome {
    pub fate: Fate,
    /// Each loss and each dead end, joined with its [`Mark`](super::marks::Mark).
    pub causes: Set,
    /// The losses that are dead ends, or will be once a link has been crossed on the way to them, marked.
    pub stuck: Set,
    /// The loops that pass a door other than 0. No start on such a cycle need reach it.
    pub hidden: Set,
}

impl Outcome {
    fn zip(self, other: Self, mut join: impl FnMut(Set, Set) -> Set) -> Self {
        let (a, b) = (self.fate, other.fate);
        Self {
            fate: Fate {
                delivered: join(a.delivered, b.delivered),
                denied: join(a.denied, b.denied),
                lost: join(a.lost, b.lost),
                looping: join(a.looping, b.looping),
            },
            causes: join(self.causes, other.causes),
            stuck: join(self.stuck, other.stuck),
            hidden: join(self.hidden, other.hidden),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct OutcomeId(u32);

impl OutcomeId {
    /// No path at all.
    pub const NOTHING: Self = Self(0);
    pub const DELIVERED: Self = Self(1);
    pub const DENIED: Self = Self(2);
    pub const LOOPING: Self = Self(3);
}

#[derive(Clone, Copy)]
struct Traits {
    denies_the_fence: bool,
    is_stuck: bool,
}

pub(super) struct Outcomes {
    pub bdd: Bdd,
    pub clearings: u64,
    outcomes: Vec<Outcome>,
    /// By outcome: what walks ask most, kept small.
    traits: Vec<Traits>,
    ids: HashMap<Outcome, OutcomeId>,
    joins: HashMap<(OutcomeId, OutcomeId), OutcomeId>,
    /// By the two outcomes and the headers that get the first.
    choices: HashMap<(OutcomeId, OutcomeId, Set), OutcomeId>,
}

/// Enough for all but an audit's sketches.
const KEPT_NODES: usize = 1 << 18;

impl Outcomes {
    pub fn new() -> Self {
        let (clearings, outcomes, traits, ids, joins, choices) = Default::default();
        let mut outcomes =
            Self { bdd: Bdd::new(), clearings, outcomes, traits, ids, joins, choices };
        outcomes.clear();
        outcomes
    }

    /// Leaves only the constants, and keeps the memory.
    pub fn clear(&mut self) {
        self.bdd.clear(KEPT_NODES);
        self.clearings += 1;
        self.outcomes.clear();
        self.traits.clear();
        self.ids.clear();
        self.joins.clear();
        self.choices.clear();
        let none = Fate::default();
        for fate in [
            none,
            Fate { delivered: Set::ALL, ..none },
            Fate { denied: Set::ALL, ..none },
            Fate { looping: Set::ALL, ..none },
        ] {
            self.intern(Outcome { fate, ..Outcome::default() });
        }
    }

    pub fn items(&self) -> usize {
        self.bdd.node_count() + 4 * self.outcomes.len() + self.joins.len() + self.choices.len()
    }

    #[inline]
    pub fn get(&self, id: OutcomeId) -> &Outcome {
        &self.outcomes[id.0 as usize]
    }

    pub fn intern(&mut self, outcome: Outcome) -> OutcomeId {
        *self.ids.entry(outcome).or_insert_with(|| {
            let fenced = outcome.zip(outcome, |set, _| self.bdd.branches(set, FENCED).1);
            let denied = Outcome {
                fate: Fate { denied: Set::ALL, ..Fate::default() },
                ..Outcome::default()
            };
            self.traits.push(Traits {
                denies_the_fence: fenced == denied,
                is_stuck: !outcome.stuck.is_empty(),
            });
            self.outcomes.push(outcome);
            OutcomeId(self.outcomes.len() as u32 - 1)
        })
    }

    /// The paths of both.
    #[inline]
    pub fn join(&mut self, a: OutcomeId, b: OutcomeId) -> OutcomeId {
        let (a, b) = (a.min(b), a.max(b));
        if a == b || a == OutcomeId::NOTHING { b } else { self.join_distinct(a, b) }
    }

    fn join_distinct(&mut self, a: OutcomeId, b: OutcomeId) -> OutcomeId {
        self.joins.get(&(a, b)).copied().unwrap_or_else(|| {
            let joined = self.get(a).zip(*self.get(b), |a, b| self.bdd.or(a, b));
            let id = self.intern(joined);
            self.joins.insert((a, b), id);
            id
        })
    }

    /// `inside` for these headers, and `outside` for the rest.
    #[inline]
    pub fn choose(&mut self, headers: Set, inside: OutcomeId, outside: OutcomeId) -> OutcomeId {
        match headers {
            Set::ALL => inside,
            _ if headers.is_empty() || inside == outside => outside,
            _ => self.choose_distinct(headers, inside, outside),
        }
    }

    /// Whether every path of a fenced header is denied.
    #[inline]
    pub fn denies_the_fence(&self, id: OutcomeId) -> bool {
        self.traits[id.0 as usize].denies_the_fence
    }

    fn choose_distinct(
        &mut self,
        headers: Set,
        inside: OutcomeId,
        outside: OutcomeId,
    ) -> OutcomeId {
        self.choices.get(&(inside, outside, headers)).copied().unwrap_or_else(|| {
            let chosen = self.get(inside).zip(*self.get(outside), |inside, outside| {
                let (inside, outside) =
                    (self.bdd.and(headers, inside), self.bdd.minus(outside, headers));
                self.bdd.or(inside, outside)
            });
            let id = self.intern(chosen);
            self.choices.insert((inside, outside, headers), id);
            id
        })
    }

    /// The outcome as seen from the near end of a link.
    #[inline]
    pub fn across_link(&mut self, id: OutcomeId) -> OutcomeId {
        if self.traits[id.0 as usize].is_stuck { self.with_dead_ends(id) } else { id }
    }

    fn with_dead_ends(&mut self, id: OutcomeId) -> OutcomeId {
        let mut outcome = *self.get(id);
        self.bdd.grow_by(&mut outcome.causes, outcome.stuck);
        self.intern(outcome)
    }

    /// Adds to the loops that may be hidden.
    pub fn hiding(&mut self, id: OutcomeId, loops: Set) -> OutcomeId {
        let mut outcome = *self.get(id);
        if self.bdd.grow_by(&mut outcome.hidden, loops) { self.intern(outcome) } else { id }
    }
}
