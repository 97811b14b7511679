//! What a filter list means within one class.
//!
//! Most of a long list concerns other destinations. What is left, relative to the class, is a
//! *guard*. Equal guards get one id, and a guard becomes sets of headers only when those are needed.

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Action, Family, Match, VrfId};
use smallvec::SmallVec;

use super::Class;
use crate::sets::{Bdd, Set};
use crate::store::{Acl, Dest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct GuardId(u32);

impl GuardId {
    /// Lets the whole class through.
    pub const PERMIT: Self = Self(0);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The first that matches acts. The last is never `Permit`.
type Clauses = Arc<[(Match, Action)]>;

/// Disjoint sets for the actions other than `Permit`, and their union.
#[derive(Clone, Default)]
pub(crate) struct Split {
    pub acted_on: Set,
    pub actions: SmallVec<[(Action, Set); 1]>,
}

struct Guard {
    clauses: Clauses,
    only_denies: bool,
    split: Option<Split>,
    /// Making its sets alone took more than the work limit.
    hopeless: bool,
}

/// All that a guard depends on, apart from the filters with a `dst` prefix.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Context {
    acl: u64,
    vrf: VrfId,
    family: Family,
    focus: u32,
}

/// The rank of each filter that names a `dst`, with how many leading bits the class decides.
type Specifics = SmallVec<[(u32, u8); 4]>;

pub(crate) struct Guards {
    guards: Vec<Guard>,
    ids: HashMap<Clauses, GuardId>,
    plain: HashMap<Context, GuardId>,
    specific: HashMap<(Context, Specifics), GuardId>,
    /// A number for each focus, from 1.
    foci: HashMap<Match, u32>,
    /// The focus last asked about, and its number.
    focus: (Match, u32),
    clause_count: usize,
}

impl Guards {
    pub fn new() -> Self {
        let mut guards = Self {
            guards: Vec::new(),
            ids: HashMap::default(),
            plain: HashMap::default(),
            specific: HashMap::default(),
            foci: HashMap::default(),
            focus: (Match::ANY, 0),
            clause_count: 0,
        };
        guards.intern(Vec::new());

        guards
    }

    pub fn items(&self) -> usize {
        self.clause_count + self.foci.len() + self.plain.len() + self.specific.len()
    }

    pub fn forget_sets(&mut self) {
        self.guards.iter_mut().for_each(|guard| guard.split = None);
    }

    /// Whether it does nothing but permit and deny.
    pub fn only_denies(&self, id: GuardId) -> bool {
        self.guards[id.index()].only_denies
    }

    pub fn actions(&self, id: GuardId) -> impl Iterator<Item = &Action> {
        self.guards[id.index()].clauses.iter().map(|(_, action)| action)
    }

    /// Whether it tells some of its class's destinations from others.
    pub fn names_dst(&self, id: GuardId) -> bool {
        self.guards[id.index()].clauses.iter().any(|(matching, _)| matching.dst.is_some())
    }

    pub fn within(&mut self, acl: &Acl, class: &Class) -> GuardId {
        let Dest { vrf, prefix } = class.dest;
        let focus = class.focus.as_ref().map_or(0, |focus| {
            if self.focus.0 != *focus {
                let next = self.foci.len() as u32 + 1;
                self.focus = (*focus, *self.foci.entry(*focus).or_insert(next));
            }
            self.focus.1
        });
        let context = Context { acl: acl.serial, vrf, family: prefix.family(), focus };
        let mut specifics: Specifics =
            acl.specific_ranks(prefix).filter_map(|rank| decided(acl, rank, class)).collect();
        if specifics.is_empty() {
            if let Some(&id) = self.plain.get(&context) {
                return id;
            }
            let id = self.restrict(acl, &[], class);
            self.plain.insert(context, id);
            return id;
        }
        class.plane.budget.charge(specifics.len());
        specifics.sort_unstable();
        let key = (context, specifics);
        self.specific.get(&key).copied().unwrap_or_else(|| {
            let id = self.restrict(acl, &key.1, class);
            self.specific.insert(key, id);
            id
        })
    }

    fn restrict(&mut self, acl: &Acl, specifics: &[(u32, u8)], class: &Class) -> GuardId {
        let mut ranks: Vec<u32> = acl
            .wide_ranks()
            .iter()
            .copied()
            .chain(specifics.iter().map(|&(rank, _)| rank))
            .collect();
        class.plane.budget.charge(ranks.len());
        ranks.sort();
        let filters = ranks.into_iter().map(|rank| &acl.filters[rank as usize]);
        self.of_clauses(filters.filter_map(|it| Some((class.restrict(&it.matching)?, &it.action))))
    }

    /// The guard whose clauses match what `translate` makes of this one's.
    pub fn translated(
        &mut self,
        id: GuardId,
        translate: impl Fn(&Match) -> Option<Match>,
    ) -> GuardId {
        let clauses = self.guards[id.index()].clauses.clone();
        self.of_clauses(
            clauses.iter().filter_map(|(matching, action)| Some((translate(matching)?, action))),
        )
    }

    fn of_clauses<'a>(&mut self, all: impl Iterator<Item = (Match, &'a Action)>) -> GuardId {
        let mut clauses = Vec::new();
        for (matching, action) in all {
            clauses.push((matching, action.clone()));
            if matching == Match::ANY {
                break;
            }
        }
        // What comes just before a catch-all, and does the same, makes no difference.
        let last = clauses
            .pop_if(|(matching, _)| *matching == Match::ANY)
            .map_or(Action::Permit, |(_, action)| action);
        while clauses.pop_if(|(_, action)| *action == last).is_some() {}
        clauses.extend((last != Action::Permit).then_some((Match::ANY, last)));
        self.intern(clauses)
    }

    fn intern(&mut self, clauses: Vec<(Match, Action)>) -> GuardId {
        if let Some(&id) = self.ids.get(&clauses[..]) {
            return id;
        }
        let (id, clauses) = (GuardId(self.guards.len() as u32), Clauses::from(clauses));
        let only_denies =
            clauses.iter().all(|(_, action)| matches!(action, Action::Permit | Action::Deny));
        self.clause_count += clauses.len();
        self.ids.insert(clauses.clone(), id);
        self.guards.push(Guard { clauses, only_denies, split: None, hopeless: false });
        id
    }

    /// Which headers each of the guard's actions takes.
    pub fn split(&mut self, bdd: &mut Bdd, id: GuardId, work_limit: u64) -> &Split {
        let guard = &mut self.guards[id.index()];
        if guard.hopeless {
            bdd.give_up();
        }
        guard.split.get_or_insert_with(|| {
            let start = bdd.steps();
            let actions = first_match(bdd, &guard.clauses).1;
            guard.hopeless |= bdd.steps() - start >= work_limit / 8 * 7 && bdd.exhausted();
            let sets: SmallVec<[Set; 2]> = actions.iter().map(|&(_, set)| set).collect();
            Split { acted_on: bdd.union(&sets), actions }
        })
    }
}

/// `None` if the filter's `dst` misses the class, as one with gaps in its mask may.
fn decided(acl: &Acl, rank: u32, class: &Class) -> Option<(u32, u8)> {
    let matching = &acl.filters[rank as usize].matching;
    let dst = matching.dst.filter(|dst| dst.overlaps(class.dest.prefix.into()))?;
    let relevant =
        matching.vrf.is_none_or(|vrf| vrf == class.dest.vrf) && !class.is_hidden(matching);
    relevant.then(|| (rank, class.dest.prefix.length().min(128 - dst.mask.trailing_zeros() as u8)))
}

/// The headers that match any clause, and those that each action other than `Permit` takes.
fn first_match(bdd: &mut Bdd, clauses: &[(Match, Action)]) -> (Set, SmallVec<[(Action, Set); 1]>) {
    match clauses {
        _ if clauses.is_empty() || bdd.exhausted() => Default::default(),
        [(matching, action)] => {
            let set = bdd.matching(matching);
            (set, (*action != Action::Permit).then(|| (action.clone(), set)).into_iter().collect())
        }
        _ => {
            let (early, late) = clauses.split_at(clauses.len() / 2);
            let ((early_any, mut actions), (late_any, late_actions)) =
                (first_match(bdd, early), first_match(bdd, late));
            let early_permits = early.iter().any(|(_, action)| *action == Action::Permit);
            for (action, set) in late_actions {
                match &mut actions[..] {
                    // The usual list of denies needs no subtraction.
                    [(only, taken)] if *only == action && !early_permits => {
                        *taken = bdd.or(*taken, set)
                    }
                    _ => {
                        let set = bdd.minus(set, early_any);
                        match actions.iter_mut().find(|(known, _)| *known == action) {
                            Some((_, taken)) => *taken = bdd.or(*taken, set),
                            None => actions.extend((!set.is_empty()).then_some((action, set))),
                        }
                    }
                }
            }
            (bdd.or(early_any, late_any), actions)
        }
    }
}
