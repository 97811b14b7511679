//! What each filter list does, as a formula over [`Atoms`].

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_model::{Action, Filter, Match, Prefix};
use smallvec::SmallVec;

use super::atoms::{Atoms, ByMatch, FENCED, Leads};
use super::fence::covers;
use super::glance::Glance;
use super::outline::{
    Fenced, Outline, Quick, Role, add_filters, is_blunt, names, sorted, takes_all,
};
use super::sweep::Sweep;
use crate::sets::{Bdd, Set};
use crate::store::{Acl, Dest, Plane, count_while, steers};
use crate::walk::Class;

/// What a filter list does within a class and all the classes inside it.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Label {
    pub denied: Set,
    /// The filters that do something else, each with its atom. A deny wins over these.
    pub others: Vec<(Arc<Filter>, Set)>,
}

/// How much care goes into leaving out filters that don't bear on the classes at hand.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Detail<'a> {
    #[default]
    Rough,
    /// Only the filters that meet the class's focus and its prefix, less these sorted, disjoint ones.
    Without(&'a [Dest]),
    /// Only those that meet the class itself.
    OwnClass,
}

impl Detail<'_> {
    /// Whether the filter's `dst` lies in a part of the class's prefix that is of no interest.
    pub(super) fn hides(self, class: &Class, matching: &Match) -> bool {
        match self {
            Detail::Without(holes) => matching.dst.is_some_and(|dst| {
                let dest = Dest { prefix: dst.enclosing(), ..class.dest };
                holes[..holes.partition_point(|&hole| hole <= dest)]
                    .last()
                    .is_some_and(|hole| hole.contains(dest))
                    || class.dest.contains(dest) && class.is_elsewhere(dest)
            }),
            _ => class.is_hidden(matching),
        }
    }
}

/// How two filter lists compare, over all headers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    Same,
    /// The second denies more, and is otherwise the same.
    Stricter,
    Other,
}

#[derive(Default)]
pub(super) struct Labels {
    pub atoms: Atoms,
    fence: Vec<Match>,
    /// By the list's serial.
    outlines: HashMap<u64, Outline>,
    /// For [`Hits::edited_list`](crate::Hits).
    pub edited_lists: u64,
    /// For [`Hits::part_of_a_table`](crate::Hits).
    pub table_parts: u64,
    /// For [`Hits::freed_atom`](crate::Hits).
    pub freed_atoms: u64,
    pub sweep: Sweep,
    /// A list with more filters than this that neither permit nor deny is a *table*.
    most_steering: usize,
}

impl Labels {
    /// Forgets all lists and variables.
    pub fn restart(&mut self, fence: Vec<Match>) {
        (self.fence, self.atoms, self.outlines) = (fence, Atoms::default(), HashMap::default());
        self.sweep = Sweep::Fresh;
    }

    /// Call it between steps. Sketches give up on a table's short prefixes, whose classes are then
    /// judged one by one, so a table must have a filter for a fair share of all classes.
    pub fn fit_to(&mut self, plane: &Plane) {
        self.most_steering =
            (plane.settings.fewest_together * 2).max(plane.routes.class_count() / 64);
    }

    fn is_table(&self, acl: &Acl) -> bool {
        acl.steering.len() > self.most_steering
    }

    pub fn fence(&self) -> &[Match] {
        &self.fence
    }

    /// The headers inside the fence.
    pub fn fenced(&self, bdd: &mut Bdd) -> Set {
        if self.fence.is_empty() { Set::NONE } else { bdd.variable(FENCED) }
    }

    pub fn leads(&self, bdd: &Bdd, sets: &[Set]) -> Leads {
        self.atoms.leads(bdd, sets, &self.fence, None)
    }

    /// Leads that name a few of a prefix's addresses, if there are such: they clear more of its classes.
    pub fn narrowest_leads(&self, bdd: &Bdd, set: Set, prefix: Prefix) -> Leads {
        let narrow = self.atoms.leads(bdd, &[set], &self.fence, Some(prefix.length()));
        if narrow.anywhere { self.leads(bdd, &[set]) } else { narrow }
    }

    pub fn forget_sets(&mut self) {
        self.outlines
            .values_mut()
            .filter_map(|outline| outline.quick.as_mut())
            .for_each(|quick| quick.base = None);
    }

    pub fn forget_list(&mut self, serial: u64) {
        self.outlines.remove(&serial);
    }

    pub fn mark_atoms(&mut self, acl: &Acl) {
        for role in self.outlines.get(&acl.serial).into_iter().flat_map(|outline| &outline.roles) {
            if let Role::Fenced(atom) | Role::Shared(atom) | Role::Alone(atom, ..) = *role {
                self.atoms.mark(atom);
            }
        }
    }

    /// A table is never outlined whole. Its short prefixes would be new atoms after every edit.
    pub fn learn(&mut self, acl: &Acl) {
        if !self.is_table(acl) && !self.outlines.contains_key(&acl.serial) {
            let outline = self.outline(acl);
            self.outlines.insert(acl.serial, outline);
        }
    }

    #[cold]
    fn outline(&mut self, acl: &Acl) -> Outline {
        let mut fence_denied = vec![false; self.fence.len()];
        // Each with its `dport`, the field that most often tells two matches apart.
        let mut acting_otherwise = Vec::new();
        let roles = acl.filters.iter().map(|filter| {
            let (matching, denies) = (&filter.matching, filter.action == Action::Deny);
            let earlier =
                acting_otherwise.iter().filter(|&&(dport, _)| matching.dport.overlaps(dport));
            let shadows = earlier
                .map(|&(_, earlier)| earlier)
                .filter(|earlier: &&Arc<Filter>| earlier.matching.overlaps(matching));
            let (role, whole) = self.role(filter, shadows);
            acting_otherwise.extend((!denies).then_some((matching.dport, filter)));
            for (denied, fenced) in fence_denied.iter_mut().zip(&self.fence) {
                *denied |= denies && whole && covers(matching, fenced);
            }
            role
        });
        let roles: Box<[Role]> = roles.collect();
        self.atoms.share(&sorted(&roles, |role| {
            if let Role::Shared(atom) = role { Some(atom) } else { None }
        }));
        let inside =
            sorted(&roles, |role| if let Role::Fenced(atom) = role { Some(atom) } else { None });
        let fenced = match inside.is_empty() {
            _ if !self.fence.is_empty() && fence_denied.iter().all(|&denied| denied) => {
                Fenced::Whole
            }
            true => Fenced::Nothing,
            false => Fenced::Part(self.atoms.union(&inside)),
        };
        let inside =
            acl.filters.iter().zip(&roles).filter(|(_, role)| matches!(role, Role::Fenced(_)));
        let (mut fenced_prefixes, mut fenced_others) = (Vec::new(), Vec::new());
        for Match { vrf, dst, .. } in inside.map(|(filter, _)| filter.matching) {
            match dst.and_then(|dst| dst.as_prefix()) {
                Some(prefix) => fenced_prefixes.push(prefix),
                None => fenced_others.push(Match { vrf, dst, ..Match::ANY }),
            }
        }
        fenced_prefixes.sort_unstable();
        fenced_prefixes.dedup_by(|inside, around| around.covers(*inside));
        fenced_others.sort_unstable();
        fenced_others.dedup();
        let (fenced_prefixes, fenced_others) = (fenced_prefixes.into(), fenced_others.into());
        Outline { roles, fenced, fenced_prefixes, fenced_others, quick: None }
    }

    /// The filter's role, and whether its atom is its whole match. `shadows` are the earlier filters
    /// that overlap it and don't deny.
    fn role<'f>(
        &mut self,
        filter: &'f Arc<Filter>,
        shadows: impl Iterator<Item = &'f Arc<Filter>>,
    ) -> (Role, bool) {
        let matching = &filter.matching;
        if filter.action == Action::Permit {
            return (Role::Idle, false);
        }
        let key: SmallVec<[ByMatch; 4]> =
            [filter].into_iter().chain(shadows).cloned().map(ByMatch).collect();
        if key[1..].iter().any(|shadow| covers(&shadow.0.matching, matching)) {
            return (Role::Idle, false);
        }
        let (atom, whole) = (self.atoms.intern(&key), key.len() == 1);
        let role = if filter.action != Action::Deny || whole && is_blunt(matching) {
            Role::Alone(atom, self.atoms.union(&[atom]), whole)
        } else if self.fence.iter().any(|fenced| covers(fenced, matching)) {
            Role::Fenced(atom)
        } else {
            Role::Shared(atom)
        };
        (role, whole)
    }

    /// Learns a list from the one that it was made from, if its edit alters no other filter's role
    /// and has nothing to do with the fence.
    fn learn_edit(&mut self, old: &Acl, new: &Acl) -> Option<Relation> {
        let (longer, rank) = new.edit_of(old)?;
        let came = longer.serial == new.serial;
        let (filter, later) =
            (&longer.filters[rank as usize], rank + 1..longer.filters.len() as u32);
        let (matching, denies) = (&filter.matching, filter.action == Action::Deny);
        let is_apart = match denies {
            true => !self.fence.iter().any(|it| covers(it, matching) || covers(matching, it)),
            false => longer.overlapping(rank, later, |it| *it != Action::Permit).is_empty(),
        };
        is_apart.then(|| self.learn(old))?;
        let role = match came {
            true if filter.action == Action::Permit => Role::Idle,
            true => {
                let shadows = new.overlapping(rank, 0..rank, |it| *it != Action::Deny);
                self.role(filter, shadows.iter().map(|&it| &new.filters[it as usize])).0
            }
            false => self.outlines[&old.serial].roles[rank as usize],
        };
        // Both lists are then unions of variables.
        if let Role::Shared(atom) = role {
            self.atoms.share(&[atom]);
        }
        let known = &self.outlines[&old.serial];
        let (earlier, later) = known.roles.split_at(rank as usize);
        let outline = Outline {
            roles: if came {
                [earlier, &[role], later].concat()
            } else {
                [earlier, &later[1..]].concat()
            }
            .into(),
            fenced: known.fenced,
            fenced_prefixes: known.fenced_prefixes.clone(),
            fenced_others: known.fenced_others.clone(),
            quick: known.quick.as_ref().and_then(|quick| quick.edited(filter, role, came)),
        };
        self.outlines.insert(new.serial, outline);
        self.edited_lists += 1;
        Some(match role {
            Role::Idle => Relation::Same,
            _ if came && denies => Relation::Stricter,
            _ => Relation::Other,
        })
    }

    /// Whether one of the list's denies inside the fence may name some of the class's prefix.
    pub fn fences_off_some(&self, acl: &Acl, class: &Class) -> bool {
        self.outlines.get(&acl.serial).is_none_or(|outline| {
            let (prefixes, own) = (&outline.fenced_prefixes, class.dest.prefix);
            let next = count_while(prefixes, |&prefix| prefix < own);
            prefixes[next.saturating_sub(1)..].iter().take(2).any(|prefix| prefix.overlaps(own))
                || outline.fenced_others.iter().any(|matching| names(class, matching))
        })
    }

    /// The list's denies inside the fence that name the class. Lists that differ only for other
    /// destinations get the same variable.
    pub fn fenced_part(&mut self, bdd: &mut Bdd, acl: &Acl, class: &Class) -> Option<Set> {
        let roles = &self.outlines.get(&acl.serial)?.roles;
        let ranks = acl.wide_ranks().iter().copied().chain(acl.specific_ranks(class.dest.prefix));
        let atoms = ranks.filter_map(|rank| match roles[rank as usize] {
            Role::Fenced(atom) if names(class, &acl.filters[rank as usize].matching) => Some(atom),
            _ => None,
        });
        Some(Fenced::part(&mut self.atoms, atoms.collect()).set(bdd))
    }

    pub fn denies_the_fence(&mut self, acl: &Acl) -> bool {
        self.learn(acl);
        self.outlines.get(&acl.serial).is_some_and(|outline| outline.fenced == Fenced::Whole)
    }

    /// Ask for a rough label first.
    pub fn glance(&self, acl: &Acl) -> Option<Glance> {
        let quick = self.outlines.get(&acl.serial)?.quick.as_ref()?;
        Glance::new(
            quick.base?,
            quick.rare.filters.iter().map(|filter| filter.matching.dst.map(|dst| dst.enclosing())),
        )
    }

    #[inline]
    pub fn label(&mut self, bdd: &mut Bdd, acl: &Acl, class: &Class, detail: Detail) -> Label {
        let Some(outline) = self.outlines.get_mut(&acl.serial) else {
            if self.is_table(acl) {
                return self.table_label(bdd, acl, class, detail);
            }
            self.learn(acl);
            return self.label(bdd, acl, class, detail);
        };
        if detail != Detail::Rough {
            return outline.precise_label(&mut self.atoms, bdd, acl, class, detail);
        }
        let (quick, denied) = match &outline.quick {
            Some(quick @ Quick { base: Some(base), .. })
                if quick.splits == self.atoms.wide_splits =>
            {
                (quick, *base)
            }
            _ => outline.renew_quick(&self.atoms, bdd, acl),
        };
        let mut label = Label { denied, others: Vec::new() };
        if !quick.rare_roles.is_empty() {
            let ranks = quick.rare.ranks_near(class.dest.prefix);
            let filters = ranks
                .map(|rank| (&quick.rare.filters[rank as usize], quick.rare_roles[rank as usize]));
            add_filters(&self.atoms, bdd, filters, class, &mut label);
        }

        label
    }

    /// Outlines only the filters that bear on the class. If those still make a table the sketch
    /// gives up, since with a free variable for each it would rule nothing out.
    #[cold]
    fn table_label(&mut self, bdd: &mut Bdd, acl: &Acl, class: &Class, detail: Detail) -> Label {
        let taken_by = |filter: &Arc<Filter>| Label {
            denied: Set::NONE,
            others: vec![(filter.clone(), Set::ALL)],
        };
        // It means nothing, but mustn't pass for the label of a list that only denies.
        let given_up = || taken_by(&acl.filters[acl.steering[0] as usize]);
        if bdd.exhausted() {
            return given_up();
        }
        self.table_parts += 1;
        let mut ranks: SmallVec<[u32; 8]> = acl.ranks_near(class.dest.prefix).collect();
        ranks.sort_unstable();
        let detail = if detail == Detail::Rough { Detail::Without(&[]) } else { detail };
        let (mut bearing, mut steering) = (Vec::new(), 0);
        for filter in ranks.into_iter().map(|rank| &acl.filters[rank as usize]) {
            if !names(class, &filter.matching) || detail.hides(class, &filter.matching) {
                continue;
            }
            let is_last = takes_all(&filter.matching, class);
            if is_last && bearing.is_empty() && steers(filter) {
                return taken_by(filter);
            }
            bearing.push(filter.clone());
            steering += usize::from(steers(filter));
            if steering > self.most_steering {
                bdd.give_up();
                return given_up();
            }
            if is_last {
                break;
            }
        }
        let part = Acl::new(acl.serial, bearing.into_iter().collect());
        self.outline(&part).precise_label(&mut self.atoms, bdd, &part, class, detail)
    }

    pub fn relation(&mut self, first: Option<&Acl>, second: Option<&Acl>) -> Relation {
        if first.map(|acl| acl.serial) == second.map(|acl| acl.serial) {
            return Relation::Same;
        }
        if first.into_iter().chain(second).any(|acl| self.is_table(acl)) {
            return Relation::Other;
        }
        if let Some(relation) = first.zip(second).and_then(|(old, new)| self.learn_edit(old, new)) {
            return relation;
        }
        first.into_iter().chain(second).for_each(|acl| self.learn(acl));
        let [first, second] = [first, second].map(|acl| {
            let parts = acl
                .into_iter()
                .flat_map(|acl| self.outlines[&acl.serial].roles.iter().zip(&acl.filters));
            parts
                .filter(|(role, _)| **role != Role::Idle)
                .map(|(role, filter)| (role, &filter.action))
                .collect::<HashSet<_>>()
        });
        match second.difference(&first).all(|(_, action)| **action == Action::Deny)
            && first.is_subset(&second)
        {
            true if first.len() == second.len() => Relation::Same,
            true => Relation::Stricter,
            false => Relation::Other,
        }
    }
}
