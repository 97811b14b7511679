//! Spares a step the suspects of a large outage, which has a mark for each route that it breaks.
//!
//! One witness settles black holes, and a few marks are enough to find one. A header with a loop or an
//! inconsistency meets a mark that is no plain loss, so only the headers of those are sifted after that.

use hopcheck_core::{Kinds, Suspect};
use hopcheck_model::SwitchId;
use hopcheck_tables::Cube;
use smallvec::SmallVec;

use super::rewritten::{Among, outermost};
use super::{Effect, Sifter, Suspects};
use crate::index::Effort;
use crate::marks::{Mark, NEWEST_LOSSES, Owner};

/// What may be spent on finding older losses under one touch, and on sifting one sample.
const SAMPLING_WORK: usize = 400;

/// So many losses at entries need no index.
const FEW: usize = 16;

impl Sifter<'_> {
    /// Each route that a step withdraws can be both a touch and a loss.
    pub(super) fn index_losses(&mut self) {
        let all = &self.proof.touches.losses;
        if all.len() > FEW && self.effort.spend(all.len()) {
            self.losses.get_or_insert_default().set((), all);
        }
    }

    pub(super) fn losses_at_entries(&self, touch: &Cube) -> SmallVec<[(&Cube, &SwitchId); 2]> {
        let (all, mut met) = (&self.proof.touches.losses, SmallVec::new());
        if let Some(index) = &self.losses {
            index.overlapping_within(touch, &self.effort, |(), cube, switch| {
                met.push((cube, switch))
            });
        } else {
            met.extend(all.iter().filter(|it| it.0.overlaps(touch)).map(|it| (&it.0, &it.1)));
        }
        met
    }

    /// Whether the mark of a switch's dead actions, which is on a cube, may stand for some of a touch.
    pub(super) fn meets_a_dead_route(&self, touch: &Cube, cube: &Cube, mark: &Mark) -> bool {
        let (marks, limits) = (&self.proof.marks, &self.proof.limits);
        let dest = cube.and(touch).and_then(|it| it.dest()).expect("it met the mark");
        marks.loud.is_within_reach(self.tables, mark) && {
            let meets = marks.dead.meets(self.tables, mark.switch, dest, limits.marked_routes + 2);
            // It then needs a sweep, so a black hole is first sought among a few of the routes.
            self.effort.spend(if meets.is_none() { Effort::MUCH } else { 1 });
            meets.unwrap_or(true)
        }
    }

    /// A few suspects that are likely to have a black hole, with those of the step's own marks first.
    pub fn sample_of_losses(mut self) -> Vec<Suspect> {
        let (marks, touches) = (&self.proof.marks, &self.proof.touches);
        let mut cubes = marks.newest_losses.to_vec();
        for part in touches.cubes().flat_map(|&it| self.parts(it)).take(NEWEST_LOSSES) {
            let mut older = Vec::new();
            let effort = Effort::new(SAMPLING_WORK);
            marks.loud.near(&part, true, &effort, |owner, cube, mark| {
                if mark.is_a_plain_loss() && marks.loud.is_within_reach(self.tables, mark) {
                    let mut add = |_, cube: &Cube, _| older.extend(cube.and(&part));
                    match owner {
                        Owner::Summary(id) => marks.loud.summaries.expand(id, &part, &effort, add),
                        Owner::Dead(id) => {
                            let routes =
                                marks.dead.routes(self.tables, id).take_while(|_| effort.spend(8));
                            older
                                .extend(routes.filter_map(|it| {
                                    part.and(&self.tables.layers[it].dest.into())
                                }));
                        }
                        _ => add(owner, cube, mark),
                    }
                }
            });
            cubes.extend(older.first().into_iter().chain(older.last()));
        }
        cubes.dedup();
        for cube in cubes {
            self.effort = Effort::new(SAMPLING_WORK);
            self.sift(&cube, Effect::Any, Among::All);
        }
        self.suspects.retain(|it| it.kinds.contains(Kinds::BLACK_HOLE));
        self.suspects
    }

    /// The step's suspects, less some that can only have black holes.
    pub fn of_step_past_losses(mut self, most: usize) -> Option<Suspects> {
        // A rewritten packet may bring a loss's flaw back to other headers, among others.
        self.minds_losses = !self.proof.marks.rewrites.is_empty();
        Some(Suspects { is_idle: false, stirred: None, ..self.of_step(most)? })
    }

    /// The parts of a touch that meet a mark which is no plain loss. A step that only takes paths away
    /// makes no inconsistency.
    pub(super) fn beyond_losses(&self, touch: &Cube) -> Vec<Cube> {
        let mut met = Vec::new();
        self.marks_of_sorts(touch, self.minds_quiet_marks(touch), false, &mut met);
        let others = met.iter().filter(|it| match self.proof.touches.only_narrows {
            true => it.mark.flaws.kinds().contains(Kinds::LOOP),
            false => !it.mark.is_a_plain_loss(),
        });
        outermost(others.map(|it| it.cube).collect())
    }
}
