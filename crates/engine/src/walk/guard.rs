//! What a filter list means within one class.
//!
//! Most of a long list concerns other destinations. What is left, relative to the class, is a
//! *guard*. Equal guards get one id, and a guard becomes sets of headers only when those are needed.

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Action, Family, Match, VrfId};
use hopcheck_tables::Slot;
use smallvec::SmallVec;

use super::Class;
use crate::sets::{Bdd, Set};
use crate::store::{Acl, Dest, LayerId, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct GuardId(u32);

impl GuardId {
    /// Lets the whole class through.
    pub const PERMIT: Self = Self(0);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Enough for the lists that one class meets in a large network.
const MOST_BY_CLASS: usize = 1 << 15;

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

/// The slot of each filter that names a `dst`, with how many leading bits the class decides.
type Specifics = SmallVec<[(Slot, u8); 4]>;

pub(crate) struct Guards {
    guards: Vec<Guard>,
    ids: HashMap<Clauses, GuardId>,
    specific: HashMap<(Context, Specifics), GuardId>,
    /// A walk asks about one list many times, and each answer takes a scan of it. These last only
    /// while the classes do.
    by_class: HashMap<(Context, LayerId, Dest, bool), GuardId>,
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
            by_class: HashMap::default(),
            specific: HashMap::default(),
            foci: HashMap::default(),
            focus: (Match::ANY, 0),
            clause_count: 0,
        };
        guards.intern(Vec::new());

        guards
    }

    pub fn items(&self) -> usize {
        self.clause_count + self.foci.len() + self.specific.len()
    }

    /// Call it when a step is opened or closed.
    pub fn forget_classes(&mut self) {
        if !self.by_class.is_empty() {
            self.by_class = HashMap::default();
        }
    }

    pub fn forget_sets(&mut self) {
        self.guards.iter_mut().for_each(|guard| guard.split = None);
    }

    pub fn len_of(&self, id: GuardId) -> usize {
        self.guards[id.index()].clauses.len()
    }

    /// Whether it does nothing but permit and deny.
    pub fn only_denies(&self, id: GuardId) -> bool {
        self.guards[id.index()].only_denies
    }

    pub fn within(&mut self, view: View, acl: &Acl, class: &Class) -> GuardId {
        let Dest { vrf, prefix } = class.dest;
        let focus = class.focus.as_ref().map_or(0, |focus| {
            if self.focus.0 != *focus {
                let next = self.foci.len() as u32 + 1;
                self.focus = (*focus, *self.foci.entry(*focus).or_insert(next));
            }
            self.focus.1
        });
        let context = Context { acl: acl.serial, vrf, family: prefix.family(), focus };
        let key = (context, class.id, class.dest, class.is_whole_prefix);
        if let Some(&id) = self.by_class.get(&key) {
            return id;
        }
        if self.by_class.len() >= MOST_BY_CLASS {
            self.by_class.clear();
        }
        let id = self.restrict(view, acl, class, context);
        self.by_class.insert(key, id);
        id
    }

    fn restrict(&mut self, view: View, acl: &Acl, class: &Class, context: Context) -> GuardId {
        let Some(headers) = class.cube() else { return GuardId::PERMIT };
        let (prefix, mut slots, mut specifics) = (class.dest.prefix, Vec::new(), Specifics::new());
        view.overlapping(acl, &headers, |slot, cube| {
            if cube.has_gaps() || cube.prefix(prefix.family()).length() > 0 {
                let matching = cube.matching();
                let Some(dst) = matching.dst.filter(|_| !class.is_hidden(&matching)) else {
                    return;
                };
                specifics.push((slot, prefix.length().min(128 - dst.mask.trailing_zeros() as u8)));
            }
            slots.push(slot);
        });
        class.plane.budget.charge(slots.len());
        specifics.sort_unstable();
        let key = (context, specifics);
        self.specific.get(&key).copied().unwrap_or_else(|| {
            let clauses = view.in_order(acl.switch, slots);
            let id = self.of_clauses(clauses.filter_map(|it| {
                Some((class.restrict(&it.matching)?, view.plane.action(it.rule)))
            }));
            self.specific.insert(key, id);
            id
        })
    }

    /// The guard whose clauses match what `translate` makes of this one's.
    pub fn translated(
        &mut self,
        id: GuardId,
        translate: impl Fn(&Match) -> Option<Match>,
    ) -> GuardId {
        let clauses = self.guards[id.index()].clauses.clone();
        self.of_clauses(
            clauses
                .iter()
                .filter_map(|(matching, action)| Some((translate(matching)?, action.clone()))),
        )
    }

    fn of_clauses(&mut self, all: impl Iterator<Item = (Match, Action)>) -> GuardId {
        let mut clauses = Vec::new();
        for (matching, action) in all {
            clauses.push((matching, action));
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
