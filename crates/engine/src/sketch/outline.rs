//! The part that each filter of one list plays, and the labels that follow from that.

use std::sync::Arc;

use hopcheck_model::{Action, Filter, Match, Prefix};
use smallvec::SmallVec;

use super::atoms::{AtomId, Atoms, FENCED};
use super::labels::{Detail, Label};
use crate::sets::{Bdd, Level, Set};
use crate::store::Acl;
use crate::walk::Class;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fenced {
    Nothing,
    /// Some of the fence, for which this variable stands.
    Part(Level),
    Whole,
}

/// The part that a filter plays in its list.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Role {
    /// A permit, or a filter that an earlier one hides.
    Idle,
    /// Denies something inside the fence.
    Fenced(AtomId),
    /// Denies, and shares a variable with the atoms that always come with it.
    Shared(AtomId),
    /// Has a variable of its own, since it doesn't deny, or may take whole classes. The flag says
    /// that the atom is the filter's whole match.
    Alone(AtomId, Level, bool),
}

pub(super) struct Outline {
    /// By rank.
    pub roles: Box<[Role]>,
    pub fenced: Fenced,
    /// Where the denies inside the fence lie: disjoint prefixes in order, and those with other masks.
    pub fenced_prefixes: Arc<[Prefix]>,
    pub fenced_others: Arc<[Match]>,
    pub quick: Option<Quick>,
}

/// Gives a rough label with few look-ups. A variable with an atom that leaves `dst` open is taken
/// to bear on every class, which is sound since it is free to be false.
pub(super) struct Quick {
    /// [`Atoms::wide_splits`] when `always` were last known to be current.
    pub splits: u32,
    always: Vec<Level>,
    /// The union of `always` and of what is fenced.
    pub base: Option<Set>,
    /// The other filters that play a part, and their roles.
    pub rare: Arc<Acl>,
    pub rare_roles: Vec<Role>,
}

impl Quick {
    /// For the list with one filter more or less. Its atom shares its variable with no other.
    pub fn edited(&self, filter: &Arc<Filter>, role: Role, came: bool) -> Option<Self> {
        let (mut rare_roles, always) = (self.rare_roles.clone(), self.always.clone());
        let rare = match role {
            Role::Idle => self.rare.clone(),
            _ if filter.matching.dst.is_none_or(|dst| dst.mask == 0) => return None,
            _ if came => {
                rare_roles.push(role);
                self.rare.edited(0, self.rare_roles.len() as u32, Some(filter)).into()
            }
            _ => {
                let rank = self.rare.filters.iter().position(|it| Arc::ptr_eq(it, filter))?;
                rare_roles.remove(rank);
                self.rare.edited(0, rank as u32, None).into()
            }
        };
        Some(Self { always, rare, rare_roles, ..*self })
    }
}

impl Outline {
    #[cold]
    pub fn renew_quick(&mut self, atoms: &Atoms, bdd: &mut Bdd, acl: &Acl) -> (&Quick, Set) {
        let level =
            |role: Role| if let Role::Shared(atom) = role { Some(atoms.level(atom)) } else { None };
        let current = self
            .quick
            .take()
            .filter(|quick| quick.always.iter().all(|&level| atoms.is_current(level)));
        let quick = self.quick.insert(current.unwrap_or_else(|| {
            let wide: Vec<Role> =
                acl.wide_ranks().iter().map(|&rank| self.roles[rank as usize]).collect();
            let always = sorted(&wide, level);
            let is_rare = |(role, _): &(&Role, _)| match **role {
                Role::Shared(atom) => always.binary_search(&atoms.level(atom)).is_err(),
                role => matches!(role, Role::Alone(..)),
            };
            let (rare_roles, rare): (Vec<Role>, Vec<Arc<Filter>>) = self
                .roles
                .iter()
                .zip(acl.filters.iter())
                .filter(is_rare)
                .map(|(&role, filter)| (role, filter.clone()))
                .unzip();
            Quick {
                splits: 0,
                always,
                base: None,
                rare: Acl::new(acl.serial, rare.into_iter().collect()).into(),
                rare_roles,
            }
        }));
        let (always, fenced) = (any_of(bdd, &quick.always), self.fenced.set(bdd));
        let base = bdd.or(always, fenced);
        (quick.splits, quick.base) = (atoms.wide_splits, Some(base));
        (quick, base)
    }

    pub fn precise_label(
        &self,
        atoms: &mut Atoms,
        bdd: &mut Bdd,
        acl: &Acl,
        class: &Class,
        detail: Detail,
    ) -> Label {
        let ranks = acl.ranks_near(class.dest.prefix).inspect(|_| class.plane.budget.charge(1));
        let playing = ranks
            .map(|rank| (&acl.filters[rank as usize], self.roles[rank as usize]))
            .filter(|(_, role)| *role != Role::Idle);
        let mut inside = Vec::new();
        let meeting = playing
            .filter(|(filter, _)| class.focus.is_none_or(|focus| focus.overlaps(&filter.matching)));
        let meeting = meeting.filter(|(filter, _)| !detail.hides(class, &filter.matching));
        let meeting = meeting.inspect(|(filter, role)| {
            if let Role::Fenced(atom) = role
                && class.dest.is_named_by(&filter.matching)
            {
                inside.push(*atom);
            }
        });
        let mut label = Label::default();
        add_filters(atoms, bdd, meeting, class, &mut label);
        // Lists that differ only for other destinations get the same variable here.
        let fenced = match self.fenced {
            Fenced::Part(_) => Fenced::part(atoms, inside),
            fenced => fenced,
        };
        let fenced = fenced.set(bdd);
        bdd.grow_by(&mut label.denied, fenced);
        label
    }
}

impl Fenced {
    pub fn part(atoms: &mut Atoms, mut inside: Vec<AtomId>) -> Self {
        inside.sort_unstable();
        inside.dedup();
        if inside.is_empty() { Fenced::Nothing } else { Fenced::Part(atoms.union(&inside)) }
    }

    pub fn set(self, bdd: &mut Bdd) -> Set {
        let inside = match self {
            Fenced::Nothing => Set::NONE,
            Fenced::Part(level) => bdd.variable(level),
            Fenced::Whole => Set::ALL,
        };
        bdd.branch(FENCED, Set::NONE, inside)
    }
}

#[inline]
pub(super) fn add_filters<'a>(
    atoms: &Atoms,
    bdd: &mut Bdd,
    filters: impl Iterator<Item = (&'a Arc<Filter>, Role)>,
    class: &Class,
    label: &mut Label,
) {
    let mut denies: SmallVec<[Level; 8]> = SmallVec::new();
    filters.filter(|(filter, _)| class.dest.is_named_by(&filter.matching)).for_each(
        |(filter, role)| match role {
            Role::Idle | Role::Fenced(_) => {}
            Role::Shared(atom) => denies.push(atoms.level(atom)),
            Role::Alone(_, level, whole) => {
                let everything = whole && takes_all(&filter.matching, class);
                match filter.action {
                    Action::Deny if everything => label.denied = Set::ALL,
                    Action::Deny => denies.push(level),
                    _ => label.others.push((
                        filter.clone(),
                        if everything { Set::ALL } else { bdd.variable(level) },
                    )),
                }
            }
        },
    );
    if !denies.is_empty() {
        denies.sort_unstable();
        denies.dedup();
        let any = any_of(bdd, &denies);
        bdd.grow_by(&mut label.denied, any);
    }
}

/// Whether it takes every header to the destinations that it names.
pub(super) fn is_blunt(matching: &Match) -> bool {
    matching.intervals() == Match::ANY.intervals() && matching.src.is_none_or(|src| src.mask == 0)
}

/// Whether a match that names the class takes all of its prefix.
pub(super) fn takes_all(matching: &Match, class: &Class) -> bool {
    is_blunt(matching) && matching.dst.is_none_or(|dst| dst.mask & !class.dest.prefix.mask() == 0)
}

/// `levels` are sorted and distinct.
pub(super) fn any_of(bdd: &mut Bdd, levels: &[Level]) -> Set {
    levels.iter().rev().fold(Set::NONE, |below, &level| bdd.branch(level, below, Set::ALL))
}

pub(super) fn sorted(roles: &[Role], pick: impl Fn(Role) -> Option<u32>) -> Vec<u32> {
    let mut picked: Vec<u32> = roles.iter().copied().filter_map(pick).collect();
    picked.sort_unstable();
    picked.dedup();
    picked
}
