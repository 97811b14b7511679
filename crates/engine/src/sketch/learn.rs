//! Works out the part that each filter of a list plays, afresh or from the list that it was.

use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_model::{Action, Filter, Match};
use smallvec::SmallVec;

use super::atoms::ByMatch;
use super::labels::Labels;
use super::outline::{Fenced, Outline, Role, is_blunt, sorted};
use crate::store::Acl;

/// How two filter lists compare, over all headers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Relation {
    Same,
    /// The second denies more, and is otherwise the same.
    Stricter,
    Other,
}

impl Labels {
    pub fn learn(&mut self, acl: &Acl) {
        if !self.is_table(acl) && !self.outlines.contains_key(&acl.serial) {
            let outline = self.outline(acl);
            self.outlines.insert(acl.serial, outline);
        }
    }

    #[cold]
    pub fn outline(&mut self, acl: &Acl) -> Outline {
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
                *denied |= denies && whole && matching.covers(fenced);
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
        if key[1..].iter().any(|shadow| shadow.0.matching.covers(matching)) {
            return (Role::Idle, false);
        }
        let (atom, whole) = (self.atoms.intern(&key), key.len() == 1);
        let role = if filter.action != Action::Deny || whole && is_blunt(matching) {
            Role::Alone(atom, self.atoms.union(&[atom]), whole)
        } else if self.fence.iter().any(|fenced| fenced.covers(matching)) {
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
            true => !self.fence.iter().any(|it| it.covers(matching) || matching.covers(it)),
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
