//! What each filter list does, as a formula over [`Atoms`].

use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_model::{Filter, Match};
use smallvec::SmallVec;

use super::atoms::{Atoms, FENCED, Leads};
use super::glance::Glance;
use super::outline::{Fenced, Outline, Quick, Role, add_filters, takes_all};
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
    /// Likewise, but rare filters for these sorted, disjoint prefixes are left out.
    RoughWithout(&'a [Dest]),
    /// Only the filters that meet the class's focus and its prefix, less these sorted, disjoint ones.
    Without(&'a [Dest]),
    /// Only those that meet the class itself.
    OwnClass,
}

impl Detail<'_> {
    pub(super) fn is_rough(self) -> bool {
        matches!(self, Self::Rough | Self::RoughWithout(_))
    }

    /// Whether the filter's `dst` lies in a part of the class's prefix that is of no interest.
    pub(super) fn hides(self, class: &Class, matching: &Match) -> bool {
        match self {
            Detail::Without(holes) | Detail::RoughWithout(holes) => {
                matching.dst.is_some_and(|dst| {
                    let dest = Dest { prefix: dst.enclosing(), ..class.dest };
                    holes[..holes.partition_point(|&hole| hole <= dest)]
                        .last()
                        .is_some_and(|hole| hole.contains(dest))
                        || class.dest.contains(dest) && class.is_elsewhere(dest)
                })
            }
            _ => class.is_hidden(matching),
        }
    }
}

#[derive(Default)]
pub(super) struct Labels {
    pub atoms: Atoms,
    pub fence: Vec<Match>,
    /// By the list's serial.
    pub outlines: HashMap<u64, Outline>,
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

    /// A table is never outlined whole. Its short prefixes would be new atoms after every edit.
    pub fn is_table(&self, acl: &Acl) -> bool {
        acl.steering.len() > self.most_steering
    }

    pub fn fence(&self) -> &[Match] {
        &self.fence
    }

    /// The headers inside the fence.
    pub fn fenced(&self, bdd: &mut Bdd) -> Set {
        if self.fence.is_empty() { Set::NONE } else { bdd.variable(FENCED) }
    }

    pub fn leads(&self, bdd: &Bdd, sets: &[Set], dest: Dest) -> Leads {
        self.atoms.leads(bdd, sets, &self.fence, dest, false)
    }

    /// Leads that name a few of a prefix's addresses, if there are such: they clear more of its classes.
    pub fn narrowest_leads(&self, bdd: &Bdd, set: Set, dest: Dest) -> Leads {
        let narrow = self.atoms.leads(bdd, &[set], &self.fence, dest, true);
        if narrow.anywhere { self.leads(bdd, &[set], dest) } else { narrow }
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

    /// Whether one of the list's denies inside the fence may name some of the class's prefix.
    pub fn fences_off_some(&self, acl: &Acl, dest: Dest) -> bool {
        self.outlines.get(&acl.serial).is_none_or(|outline| {
            let (prefixes, own) = (&outline.fenced_prefixes, dest.prefix);
            let next = count_while(prefixes, |&prefix| prefix < own);
            prefixes[next.saturating_sub(1)..].iter().take(2).any(|prefix| prefix.overlaps(own))
                || outline.fenced_others.iter().any(|matching| dest.is_named_by(matching))
        })
    }

    /// The list's denies inside the fence that name the class. Lists that differ only for other
    /// destinations get the same variable.
    pub fn fenced_part(&mut self, bdd: &mut Bdd, acl: &Acl, class: &Class) -> Option<Set> {
        let roles = &self.outlines.get(&acl.serial)?.roles;
        let ranks = acl.wide_ranks().iter().copied().chain(acl.specific_ranks(class.dest.prefix));
        let atoms = ranks.filter_map(|rank| match roles[rank as usize] {
            Role::Fenced(atom) if class.dest.is_named_by(&acl.filters[rank as usize].matching) => {
                Some(atom)
            }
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
        if !detail.is_rough() {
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
            let ranks =
                quick.rare.ranks_near(class.dest.prefix).inspect(|_| class.plane.budget.charge(1));
            let filters = ranks
                .map(|rank| (&quick.rare.filters[rank as usize], quick.rare_roles[rank as usize]));
            let filters = filters.filter(|(filter, _)| {
                detail == Detail::Rough || !detail.hides(class, &filter.matching)
            });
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
        class.plane.budget.charge(ranks.len());
        ranks.sort_unstable();
        let detail = if detail == Detail::Rough { Detail::Without(&[]) } else { detail };
        let (mut bearing, mut steering) = (Vec::new(), 0);
        for filter in ranks.into_iter().map(|rank| &acl.filters[rank as usize]) {
            if !class.dest.is_named_by(&filter.matching) || detail.hides(class, &filter.matching) {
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
}
