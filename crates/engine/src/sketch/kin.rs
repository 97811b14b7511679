//! Sorts the classes inside a prefix into groups that one sketch each stands for.

use hopcheck_model::SwitchId;

use super::takeover::Takeover;
use super::{Detail, Digests, Sketch, Variant};
use crate::store::{Cell, ClassId, Dest, Plane, TrunkId};
use crate::walk::{Class, Walker};

/// Once this many more than half of the groups were too small to pay, the rest are left over.
const MOST_POOR_GROUPS: usize = 3;
/// How many leaves vote on the next group's exits.
const VOTERS: u32 = 24;

/// The classes inside a prefix. Every list of cells is in block order.
#[derive(Default)]
pub(crate) struct Kin {
    /// The trunks that the first sketch stands for, in address order.
    pub trunks: Vec<TrunkId>,
    /// Inner trunks that are dealt with elsewhere, with all that is inside them.
    pub apart: Vec<TrunkId>,
    /// The trunks that the first sketch turned out not to stand for. None lies inside another.
    pub strangers: Vec<TrunkId>,
    /// The leaves that the step changed by themselves, and that the first sketch stands for anyway.
    pub changed: Vec<Cell>,
    /// The other leaves that are in no group yet.
    leaves: Vec<Cell>,
    is_listed: bool,
    /// Leaves that fit a group's exits, but have an open route that matters.
    loners: Vec<Cell>,
    groups: usize,
    poor_groups: usize,
    last_was_poor: bool,
}

pub(crate) fn classes_of(cells: &[Cell]) -> impl Iterator<Item = ClassId> {
    cells.iter().flat_map(|cell| cell.leaves()).map(ClassId::Leaf)
}

pub(super) fn count(cells: &[Cell]) -> u32 {
    cells.iter().map(|cell| { cell.mask }.count_ones()).sum()
}

impl Kin {
    pub fn left_over(&self) -> impl Iterator<Item = ClassId> {
        classes_of(&self.loners).chain(classes_of(&self.leaves))
    }

    /// Leaves out each trunk that is inside another of these, since it is
    /// met again in that one's family.
    pub fn outermost(plane: &Plane, mut trunks: Vec<TrunkId>) -> Vec<TrunkId> {
        let dest = |id: TrunkId| plane.routes.trunk(id).dest;
        trunks.sort_by_key(|&id| dest(id));
        trunks.dedup_by(|inside, around| dest(*around).contains(dest(*inside)));
        trunks
    }

    /// Whether a trunk has so many routes that its own sketch is cheaper than looking at each.
    pub fn is_too_large(plane: &Plane, id: TrunkId) -> bool {
        let rules = &plane.routes.trunk(id).rules;
        rules.is_many() && rules.len() * 4 > plane.network().switch_slots()
    }

    /// The routes that most of the next leaves have. `None` once another group isn't worth a sketch.
    pub fn common_takeover(&self, digests: &Digests, fewest: usize) -> Option<Takeover> {
        let first = *self
            .leaves
            .first()
            .filter(|_| self.poor_groups < MOST_POOR_GROUPS + self.groups / 2)?;
        let voters = (1..self.leaves.len())
            .find(|&cells| count(&self.leaves[..cells]) >= VOTERS)
            .unwrap_or(self.leaves.len());
        if (count(&self.leaves[..voters]) as usize) < fewest.min(2) {
            return None;
        }
        let just_one = [Cell { mask: 1 << { first.mask }.trailing_zeros(), ..first }];
        Some(Takeover::of_most(digests, &self.leaves[..voters]))
            .filter(|most| !most.exits.is_empty() && !self.last_was_poor)
            .or_else(|| Some(Takeover::of_most(digests, &just_one)))
    }

    /// The prefixes that are set apart, sorted and disjoint.
    fn holes(&self, plane: &Plane) -> Vec<Dest> {
        let mut holes: Vec<Dest> =
            self.apart.iter().map(|&id| plane.routes.trunk(id).dest).collect();
        holes.sort();
        holes.dedup_by(|inside, around| around.contains(*inside));
        holes
    }

    /// Lists the head's leaves that aren't inside a trunk that is set apart.
    fn list_leaves(&mut self, sketch: &Sketch) {
        let Class { plane, dest, .. } = *sketch.class;
        let holes = self.holes(plane);
        for cell in plane.routes.leaves_between(dest, &holes) {
            let changed =
                sketch.sketcher.step.changed_leaves.get(&cell.block).copied().unwrap_or(0);
            append(&mut self.leaves, Cell { mask: cell.mask & !changed, ..cell });
            append(&mut self.changed, Cell { mask: cell.mask & changed, ..cell });
        }
        self.is_listed = true;
    }

    /// Sets trunks apart, with all that is inside them. They are in address order.
    fn estrange(&mut self, plane: &Plane, unfit: &[TrunkId]) {
        if unfit.is_empty() {
            return;
        }
        let dest = |id: TrunkId| plane.routes.trunk(id).dest;
        let (mut unfit, mut around, known) =
            (unfit.iter().peekable(), None::<Dest>, self.strangers.len());
        self.trunks.retain(|&id| {
            let is_unfit = unfit.next_if_eq(&&id).is_some();
            if around.is_some_and(|around| around.contains(dest(id))) {
                return false;
            }
            around = is_unfit.then(|| dest(id));
            self.strangers.extend(is_unfit.then_some(id));
            !is_unfit
        });
        for &id in self.strangers[known..].iter().filter(|&&id| plane.routes.trunk(id).inner) {
            self.apart.push(id);
            for cells in
                [&mut self.leaves, &mut self.changed].into_iter().filter(|cells| !cells.is_empty())
            {
                take_out(plane, cells, id);
            }
        }
    }

    /// Takes the leaves that the sketch stands for. `unfit` are the trunks known to matter to it, as
    /// of when it had visited `sifted_at` switches.
    fn take_group(
        &mut self,
        sketch: &mut Sketch,
        digests: &Digests,
        variant: Variant,
        mut unfit: Vec<TrunkId>,
        mut sifted_at: usize,
    ) -> Vec<Cell> {
        let (plane, is_first) = (sketch.class.plane, self.groups == 0);
        let mut members = self.leaves.clone();
        let mut loners: Vec<Cell> = members.iter().map(|&cell| Cell { mask: 0, ..cell }).collect();
        loop {
            sketch.find_approaches();
            unfit.iter().for_each(|&id| take_out(plane, &mut members, id));
            for (member, loner) in
                members.iter_mut().zip(&mut loners).filter(|(member, _)| member.mask != 0)
            {
                let digest = digests.get(member.block);
                loner.mask |= member.mask & digest.bulky;
                member.mask = sketch.fitting_exits(digest, variant, member.mask & !digest.bulky);
                let odd = sketch.with_routes_that_matter(digest, member.mask);
                member.mask &= !odd;
                // The first sketch has no detours, and a later one may.
                loner.mask |= if is_first { odd & !digest.exiting } else { odd };
            }
            if is_first {
                self.estrange(plane, &unfit);
                self.changed
                    .iter_mut()
                    .for_each(|cell| cell.mask = sketch.fitting_changed_leaves(*cell));
            }
            // Looking at a route may have visited more switches, where others have routes too.
            if std::mem::replace(&mut sifted_at, sketch.visited_count) == sketch.visited_count {
                break;
            }
            unfit = sketch.sift_trunks(&self.trunks);
        }
        self.groups += 1;
        if sketch.gave_up() {
            self.poor_groups = usize::MAX;
            if is_first {
                self.estrange(plane, &self.trunks.clone());
                self.changed.clear();
            }
            return Vec::new();
        }
        for ((cell, member), loner) in self.leaves.iter_mut().zip(&members).zip(&mut loners) {
            loner.mask &= cell.mask;
            cell.mask &= !member.mask & !loner.mask;
        }
        for cells in [&mut self.leaves, &mut members, &mut loners] {
            cells.retain(|cell| cell.mask != 0);
        }
        self.loners.extend(loners);

        self.last_was_poor = !is_first && count(&members) < 2;
        self.poor_groups += usize::from(self.last_was_poor);
        members
    }
}

/// What to work out from a sketch.
pub(crate) struct Question<'a, T> {
    /// The switches whose route for the head the open step changed.
    pub rerouted: &'a [SwitchId],
    /// Must visit every switch that its answer rests on.
    pub ask: &'a dyn Fn(&mut Sketch) -> T,
    /// Whether an answer is worth asking for again, with more detail.
    pub is_doubtful: &'a dyn Fn(&T) -> bool,
}

impl Walker {
    /// Sketches one variant of the head, and takes from `kin` the leaves for which the answer holds
    /// too. The first call also sifts the trunks and the changed leaves.
    pub fn sketch_kin<T>(
        &mut self,
        head: &Class,
        variant: Variant,
        question: &Question<T>,
        kin: &mut Kin,
    ) -> (T, Vec<Cell>) {
        let plane = head.plane;
        let (mut holes, mut may_refine): (Option<Vec<Dest>>, _) = (None, true);
        loop {
            self.hits.sketches += 1;
            self.sketcher.tidy(&plane.settings);
            let variant = Variant {
                detail: holes.as_deref().map_or(Detail::Rough, Detail::Without),
                ..variant
            };
            let mut sketch =
                Sketch::new(&mut self.sketcher, &mut self.fans, head, question.rerouted, variant);
            let answer = (question.ask)(&mut sketch);
            if sketch.gave_up() && variant.detail != Detail::Rough {
                // A doubtful answer still spares the classes that its leads don't name.
                drop(sketch);
                holes = None;
                continue;
            }
            let sifted_at = sketch.visited_count;
            let mut unfit =
                if sketch.gave_up() { kin.trunks.clone() } else { sketch.sift_trunks(&kin.trunks) };
            if !kin.is_listed {
                kin.estrange(plane, &std::mem::take(&mut unfit));
                kin.list_leaves(&sketch);
            }
            if may_refine && (sketch.gave_up() || (question.is_doubtful)(&answer)) {
                drop(sketch);
                (holes, may_refine) = (Some(kin.holes(plane)), false);
            } else if kin.leaves.iter().any(|&cell| !self.digests.is_fresh(cell)) {
                // Digesting takes sketches of its own, so this one is made again afterwards.
                drop(sketch);
                kin.leaves.iter().for_each(|&cell| {
                    self.digests.refresh(&mut self.sketcher, &mut self.fans, plane, cell)
                });
            } else {
                return (
                    answer,
                    kin.take_group(&mut sketch, &self.digests, variant, unfit, sifted_at),
                );
            }
        }
    }
}

fn append(cells: &mut Vec<Cell>, cell: Cell) {
    match cells.last_mut() {
        Some(last) if last.block == cell.block => last.mask |= cell.mask,
        _ => cells.extend((cell.mask != 0).then_some(cell)),
    }
}

/// Clears the leaves inside a trunk.
fn take_out(plane: &Plane, cells: &mut [Cell], trunk: TrunkId) {
    let (leaves, dest) = (plane.routes.leaves(), plane.routes.trunk(trunk).dest);
    for inside in leaves.between(dest.first(), dest.last()) {
        if let Ok(place) =
            cells.binary_search_by_key(&leaves.rank(inside.block), |cell| leaves.rank(cell.block))
        {
            cells[place].mask &= !inside.mask;
        }
    }
}
