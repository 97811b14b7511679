//! Lets the many switches of a roll-out share one [`Met`].
//!
//! A deny or a default route that is half rolled out leaves the same mark on hundreds of switches, and every
//! step in its VRF meets them all. Past the first few, such marks form a *run*, which is cut, sorted and split
//! as one. A test that drops marks drops a run only if it would drop each of them.

use hopcheck_model::SwitchId;
use hopcheck_tables::Cube;
use smallvec::SmallVec;

use super::{Met, Sifter};
use crate::marks::{Flaws, Mark, Owner};

/// A mark is held against so many of the latest sorts.
const OPEN_SORTS: usize = 4;

pub(super) type Run = Vec<(Owner, SwitchId)>;

/// Marks that differ only in their switches.
struct Sort<'a> {
    cube: &'a Cube,
    mark: &'a Mark,
    count: usize,
    run: Run,
}

pub(super) struct Gatherer<'a> {
    /// How many of a sort stay by themselves.
    fewest: usize,
    sorts: SmallVec<[Sort<'a>; OPEN_SORTS]>,
}

impl<'a> Gatherer<'a> {
    pub fn new(fewest: usize) -> Self {
        Self { fewest, sorts: SmallVec::new() }
    }

    /// Says whether the mark has joined a run. Losses never do, since most of an outage's are out of reach.
    #[inline]
    pub fn takes(&mut self, owner: Owner, cube: &'a Cube, mark: &'a Mark) -> bool {
        if !matches!(owner, Owner::Acl(..) | Owner::Member(..))
            || !(Flaws::UPHILL | Flaws::UNEVEN).contains(mark.flaws)
        {
            return false;
        }
        let is_alike = |it: &&mut Sort| {
            it.mark.flaws == mark.flaws && it.mark.length == mark.length && it.cube == cube
        };
        if let Some(sort) = self.sorts.iter_mut().find(is_alike) {
            sort.count += 1;
            sort.run.extend((sort.count > self.fewest).then_some((owner, mark.switch)));
            return sort.count > self.fewest;
        }
        if self.sorts.len() == OPEN_SORTS {
            let Some(place) = self.sorts.iter().position(|it| it.run.is_empty()) else {
                return false;
            };
            self.sorts.remove(place);
        }
        self.sorts.push(Sort { cube, mark, count: 1, run: Run::new() });
        false
    }

    /// Adds a [`Met`] for each run, on its part of the touch.
    pub fn finish(self, touch: &Cube, all: &mut Vec<Met>) -> Vec<Run> {
        let sorts = self.sorts.into_iter().filter(|it| !it.run.is_empty());
        let add = |(Sort { cube, mark, run, .. }, place): (Sort, u8)| {
            let ((owner, switch), cube) = (run[0], cube.and(touch).expect("they overlap"));
            let mark = Mark { switch, ..*mark };
            all.push(Met { cube, mark, owner: Some(owner), run: Some(place) });
            run
        };
        sorts.zip(0..).map(add).collect()
    }
}

impl Sifter<'_> {
    /// The marks that it stands for.
    #[inline]
    pub(super) fn each<'m>(&'m self, met: &'m Met) -> impl Iterator<Item = Met> + Clone + 'm {
        let runs = self.runs.get().zip(met.run);
        let others = runs.map_or(&[][..], |(runs, place)| &runs[usize::from(place)][1..]);
        let others = others.iter().map(|&(owner, switch)| (Some(owner), switch));
        let all = std::iter::once((met.owner, met.mark.switch)).chain(others);
        all.map(|(owner, switch)| Met::new(met.cube, Mark { switch, ..met.mark }, owner))
    }

    /// Keeps those that stand for any mark which passes.
    pub(super) fn keep(&self, all: &mut Vec<Met>, mut passes: impl FnMut(Met) -> bool) {
        all.retain(|it| self.each(it).any(&mut passes));
    }
}
