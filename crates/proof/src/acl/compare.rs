//! Compares ACLs by what they deny, however they are written.

use std::sync::OnceLock;

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{
    Budget, Cube, Entry, PortId, PortMask, Probe, Shelf, Side, Signature, Slices, Spent, Switch,
    Tables, header_outside,
};
use smallvec::SmallVec;

/// So few that it is quickest to look at each.
const FEW_ENTRIES: usize = 48;
/// Two ACLs with more entries than this that only one of them has aren't lined up.
const MOST_UNMATCHED: usize = 24;
/// One comparison may take as much work as is allowed for so many denies. The rest are then taken to differ.
const DENIES_WORTH: u64 = 250;
const ENTRIES_PER_STEP: usize = 64;
/// The shelves whose filters keep a packet from the denies below them.
const PASSING: &[Shelf] = &[Shelf::Permit, Shelf::Steer, Shelf::Closed];

/// An arbitrary header of a cube. Two ACLs that an edit of the cube has made differ mostly differ on it.
pub(crate) fn sample_of(cube: &Cube) -> Probe {
    Cube::from(&cube.pick(|| 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)).into()
}

/// Where an ACL is bound: one stage of one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Binding {
    pub switch: SwitchId,
    pub stage: Stage,
    pub port: PortId,
}

impl Binding {
    /// Whether one of the loud denies acts on a header after the step. It reads only entries that hold it.
    pub fn denies(self, tables: &Tables, header: &Probe) -> bool {
        let (filters, mut top) = (&tables.switch(self.switch).filters, None::<&Entry>);
        for shelves in [&[Shelf::Deny][..], PASSING] {
            for list in filters.lists_at(self.stage, Some(self.port)) {
                for &shelf in shelves {
                    filters.covering((list, shelf), header, |slot| {
                        let entry = filters.entry(slot);
                        if entry.exists.after && top.is_none_or(|it| entry.is_above(it)) {
                            top = Some(entry);
                        }
                    });
                }
            }
            if top.is_none() {
                break;
            }
        }
        top.is_some_and(|it| it.shelf == Shelf::Deny)
    }

    /// Sorts ports into those that the same lists bind, counting only the lists that `matters`.
    pub fn classes(
        switch: &Switch,
        stage: Stage,
        ports: &PortMask,
        mut matters: impl FnMut(&hopcheck_tables::List) -> bool,
    ) -> SmallVec<[PortMask; 2]> {
        let mut classes =
            SmallVec::<[PortMask; 2]>::from_iter((!ports.is_empty()).then(|| ports.clone()));
        for list in switch.filters.lists(stage) {
            let cuts = |own: &&PortMask| own.meets(ports) && !ports.is_within(own);
            if let Some(own) = list.ports.as_ref().filter(cuts).filter(|_| matters(list)) {
                let halves = classes.iter().flat_map(|class| [class.and(own), class.minus(own)]);
                classes = halves.filter(|half| !half.is_empty()).collect();
            }
        }
        classes
    }
}

/// The entries of a binding that overlap some cube after the step, in the order in which they act.
#[derive(Clone, Debug, Default)]
pub(crate) struct Acl {
    /// Each with whether it denies. A filter that forwards counts as a permit.
    entries: Vec<(Cube, bool)>,
    /// Made by the first search of a long one.
    slices: OnceLock<Slices>,
}

impl PartialEq for Acl {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl Acl {
    /// `denies` are the shelves whose denies count.
    pub fn of(tables: &Tables, binding: Binding, probe: &Probe, denies: &[Shelf]) -> Self {
        Self::on(Side::After, tables, binding, probe, denies)
    }

    /// Likewise on either side of the step.
    pub fn on(
        side: Side,
        tables: &Tables,
        binding: Binding,
        probe: &Probe,
        denies: &[Shelf],
    ) -> Self {
        let filters = &tables.switch(binding.switch).filters;
        let mut found = Vec::new();
        for (shelves, is_deny) in [(denies, true), (PASSING, false)] {
            for list in filters.lists(binding.stage).filter(|list| list.binds(Some(binding.port))) {
                for &shelf in shelves {
                    filters.overlapping((list, shelf), probe, |slot, cube| {
                        let entry = filters.entry(slot);
                        found.extend(entry.exists[side].then_some((entry, *cube, is_deny)));
                    });
                }
            }
            if found.is_empty() {
                return Self::default();
            }
        }
        found.sort_unstable_by(|a, b| a.0.rank().cmp(&b.0.rank()));
        let covering = found.iter().position(|it| it.1.covers(&probe.cube));
        found.truncate(covering.map_or(found.len(), |place| place + 1));
        while found.pop_if(|it| !it.2).is_some() {}
        // Equal lists need no comparison. Cut down to the probe, and with ranges joined that a platform has
        // split, more of them are.
        let clip = |(_, cube, denies): (_, Cube, bool)| Some((cube.and(&probe.cube)?, denies));
        let mut acl = Self::from_iter(found.into_iter().filter_map(clip));
        acl.entries.dedup_by(|(cube, denies), (kept, is_deny)| {
            denies == is_deny && kept.extended_by(cube).map(|both| *kept = both).is_some()
        });
        acl
    }

    /// The entries that are left once the two are lined up, unless they are many. Any other header meets
    /// the same entries in the same order.
    fn unmatched(&self, other: &Self) -> Option<Vec<Cube>> {
        let are_as_long = self.entries.len().abs_diff(other.entries.len()) <= MOST_UNMATCHED;
        let sorted = || are_as_long.then(|| self.sorted().unmatched_in_order(&other.sorted()))?;
        self.unmatched_in_order(other).or_else(sorted)
    }

    /// The order means nothing within a run of entries that do the same.
    fn sorted(&self) -> Self {
        let mut entries = self.entries.clone();
        entries.chunk_by_mut(|a, b| a.1 == b.1).for_each(<[_]>::sort_unstable);
        entries.into_iter().collect()
    }

    fn unmatched_in_order(&self, other: &Self) -> Option<Vec<Cube>> {
        let (mut own, mut others, mut left) = (self.entries(), other.entries(), Vec::new());
        while !own.is_empty() || !others.is_empty() {
            let mut skips = (0..=MOST_UNMATCHED - left.len())
                .flat_map(|all| (0..=all).map(move |it| (it, all - it)));
            let (a, b) = skips.find(|&(a, b)| {
                a <= own.len() && b <= others.len() && own.get(a) == others.get(b)
            })?;
            left.extend(own[..a].iter().chain(&others[..b]).map(|&(cube, _)| cube));
            (own, others) =
                (own.get(a + 1..).unwrap_or_default(), others.get(b + 1..).unwrap_or_default());
        }
        Some(left)
    }

    pub fn entries(&self) -> &[(Cube, bool)] {
        &self.entries
    }

    pub fn denies(&self) -> impl Iterator<Item = &Cube> {
        self.entries.iter().filter(|it| it.1).map(|it| &it.0)
    }

    /// The places below `end` of the entries that overlap a cube.
    fn overlapping(&self, cube: &Cube, end: usize, mut visit: impl FnMut(usize)) {
        let look = |place: usize| {
            if self.entries[place].0.overlaps(cube) {
                visit(place);
            }
        };
        if end <= FEW_ENTRIES {
            return (0..end).for_each(look);
        }
        let signatures = || Vec::from_iter(self.entries.iter().map(|it| Signature::of(&it.0)));
        self.slices.get_or_init(|| Slices::of(&signatures())).scan(Signature::of(cube), end, look);
    }
}

impl FromIterator<(Cube, bool)> for Acl {
    fn from_iter<I: IntoIterator<Item = (Cube, bool)>>(entries: I) -> Self {
        Self { entries: entries.into_iter().collect(), slices: OnceLock::new() }
    }
}

/// That an entry of an ACL acts, or with its length that none does.
type Choice<'a> = (&'a Acl, usize);

struct Comparison {
    /// For the deny at hand, and for all of them.
    budget: Budget,
    total: Budget,
    found: Vec<Cube>,
    /// If they are known, the cubes that hold all the differences.
    unmatched: Option<Vec<Cube>>,
}

impl Comparison {
    /// Finds the parts of a cube on which the choices hold, and the other ACLs permit.
    fn permitted<'s>(
        &mut self,
        cube: Cube,
        choices: &mut Vec<Choice<'s>>,
        others: &[&'s Acl],
    ) -> Result<(), Spent> {
        if self.unmatched.as_ref().is_some_and(|all| !all.iter().any(|it| it.overlaps(&cube))) {
            return Ok(());
        }
        let Some((&acl, others)) = others.split_first() else {
            let mut holes = Vec::new();
            for &(acl, chosen) in choices.iter() {
                let denies = acl.entries.get(chosen).is_some_and(|it| it.1);
                let unlike = |place: usize| {
                    holes
                        .extend(Some(acl.entries[place]).filter(|it| it.1 != denies).map(|it| it.0))
                };
                acl.overlapping(&cube, chosen, unlike);
            }
            let scans: usize = choices.iter().map(|it| it.1 / ENTRIES_PER_STEP).sum();
            let (allowed, header) =
                (self.budget.0, header_outside(&cube, &mut holes, &mut self.budget));
            self.total.spend(scans + (allowed - self.budget.0) as usize)?;
            self.found.extend(header?.map(|_| cube));
            return Ok(());
        };
        self.total.spend(1 + acl.entries.len() / ENTRIES_PER_STEP)?;
        let mut places = Vec::new();
        acl.overlapping(&cube, acl.entries.len(), |place| places.push(place));
        let covering = places.iter().position(|&place| acl.entries[place].0.covers(&cube));
        places.truncate(covering.map_or(places.len(), |place| place + 1));
        let permits = places.into_iter().filter(|&place| !acl.entries[place].1);
        for place in permits.chain(covering.is_none().then_some(acl.entries.len())) {
            let own = acl.entries.get(place).map_or(Some(cube), |it| it.0.and(&cube));
            choices.push((acl, place));
            self.permitted(own.expect("they overlap"), choices, others)?;
            choices.pop();
        }
        Ok(())
    }
}

/// Cubes that hold all the headers of `within` that a packet can pass all the
/// ACLs of one side with and not all those of the other. It stops once it has more than `most`.
pub(crate) fn differences(
    sides: [&[&Acl]; 2],
    within: &Cube,
    (work, most): (u64, usize),
) -> Vec<Cube> {
    let unmatched = match sides {
        [[a], [b]] => a.unmatched(b),
        [[shared, a], [b]] if shared == b => a.unmatched(b),
        [[a, shared], [b, other]] | [[shared, a], [other, b]] if shared == other => a.unmatched(b),
        _ => None,
    };
    let total = Budget(work.saturating_mul(DENIES_WORTH));
    let mut comparison = Comparison { budget: Budget(0), total, found: Vec::new(), unmatched };
    for [own, others] in [sides, [sides[1], sides[0]]] {
        for &acl in own.iter().filter(|acl| !others.contains(acl)) {
            for (place, _) in acl.entries.iter().enumerate().filter(|it| it.1.1) {
                let Some(cube) = acl.entries[place].0.and(within) else { continue };
                let known = comparison.found.len();
                comparison.budget = Budget(
                    work * (1 + others.iter().map(|it| it.entries.len() as u64 / 64).sum::<u64>()),
                );
                if comparison.permitted(cube, &mut vec![(acl, place)], others).is_err() {
                    comparison.found.truncate(known);
                    comparison.found.push(cube);
                }
                // The other side's last word takes in what its permits do.
                if comparison.found[known..].contains(&cube) {
                    comparison.found.truncate(known);
                    comparison.found.push(cube);
                }
                if comparison.found.len() > most {
                    return comparison.found;
                }
            }
        }
    }
    comparison.found
}
