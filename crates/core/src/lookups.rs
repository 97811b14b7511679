//! Cuts a broad suspect in two at a VRF lookup, such as a leaked default route, and clears each half by itself.
//!
//! The search follows a packet across the lookup, and so has a cube for every class of the other VRF. But a
//! state's ends are those of its own VRF, together with those of the lookups that it comes to. So a header has no
//! new finding if both of these hold:
//!
//! 1. In its own VRF no changed state [gains](Core::any_gain) an end or loses its delivery, where each lookup is an
//!    end that may be neither gained nor lost.
//! 2. In the other VRF no changed state does, for the header that the lookup makes. Unless the suspect is a
//!    [preimage](Suspect::is_preimage), that is another's concern.
//!
//! All that is left of either goes to the search. The conditions:
//!
//! - The suspect has bounds, and all that rewrites it is routes that name another VRF, keep `dst`, and do no more.
//! - The step edits no filter and no link, and no changed switch has a rewrite.
//! - No floor stands for a lookup, and the first half also looks inside the fence.
//! - Headers that may be rewritten again are left.

use hopcheck_model::{Fields, KeyRange, Rewrite, Scope, Stage};
use hopcheck_tables::{ActionId, Budget, Cube, Dest, Does, LayerId, Shelf, Side, Spent, Tables};
use smallvec::SmallVec;

use crate::gains::shows_all_its_states;
use crate::sweep::{Sweep, Uncleared};
use crate::{Core, Counts, Kinds, Question, Suspect};

/// A class whose addresses take more prefixes than this is searched with all that lies inside it.
const MOST_GAPS: usize = 256;

/// Some of a suspect's headers: those of a class, or of any, that lie in a cube.
pub(crate) type Left = (Option<LayerId>, Cube);

impl Core {
    /// All of a suspect that may have a new finding. `None` if it isn't of this sort, or nothing is gained.
    pub(crate) fn left_beside_lookups(
        &mut self,
        question: Question,
        suspect: &Suspect,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Left>>, Spent> {
        let Question { tables, fewest_broad, .. } = question;
        let is_broad = |cube: &Cube| !tables.layers.has_fewer_inside(dest_of(cube), fewest_broad);
        let Some(lookups) = lookups_of(question, suspect).filter(|all| {
            all.iter().any(|it| is_broad(&suspect.cube) || is_broad(&suspect.cube.with_set(it)))
        }) else {
            return Ok(None);
        };
        let Some(classes) = self.left_before(question, suspect, budget)? else { return Ok(None) };
        let mut left = Vec::from_iter(classes.into_iter().map(|it| (Some(it), Cube::ALL)));
        for set in lookups.iter().filter(|_| suspect.is_preimage) {
            let beyond = left_beyond(question, &suspect.cube.with_set(set), budget)?;
            left.extend(beyond.iter().map(|it| (None, it.with_unset(set))));
        }
        Ok((!left.iter().any(|it| it.0.is_none() && it.1.covers(&suspect.cube))).then_some(left))
    }

    /// The classes of the first half. `None` if the suspect's own is one, since all of the other VRF lies in that.
    fn left_before(
        &mut self,
        question: Question,
        suspect: &Suspect,
        budget: &mut Budget,
    ) -> Result<Option<Vec<LayerId>>, Spent> {
        let (layers, dest) = (&question.tables.layers, dest_of(&suspect.cube));
        let (over, mut classes) = (layers.over(dest), Vec::new());
        let inner = layers.count_inside(dest, over, usize::MAX);
        let sweep = Sweep::new(question, suspect, inner, budget.0 as usize).up_to_rewrites();
        let (store, mut counts) = (self.sweep.get_or_insert_default(), Counts::default());
        let outcome =
            sweep.run(store, Kinds::all(), &mut counts, &mut |Uncleared { class, .. }| {
                classes.push(class);
                Ok((class != over).then_some(Kinds::all()))
            });
        self.counts.add(&counts);
        budget.spend(counts.swept_work as usize)?;
        Ok(outcome?.ok().map(|()| classes))
    }
}

fn dest_of(cube: &Cube) -> Dest {
    cube.dest().expect("a part of a suspect has one VRF and one family")
}

/// What each lookup sets, if the conditions hold.
fn lookups_of(question: Question, suspect: &Suspect) -> Option<SmallVec<[Fields; 1]>> {
    let (Question { tables, proved, sweeping, .. }, cube) = (question, &suspect.cube);
    let may_change = |&id| {
        tables.switch(id).actions.rewrites().next().is_none()
            && shows_all_its_states(tables, id, cube)
    };
    (!suspect.rewriters.is_empty() && proved.is_some() && sweeping.is_some()).then_some(())?;
    (suspect.bounds.is_some() && !tables.delta.edited).then_some(())?;
    tables.delta.switches.iter().all(may_change).then_some(())?;
    let (dest, mut lookups) = (dest_of(cube), SmallVec::new());
    let chain = tables.layers.chain(tables.layers.over(dest));
    for &id in suspect.rewriters.iter().flat_map(|it| &it.1) {
        let (switch, mut has_filters) = (tables.switch(id), false);
        let rewrites = |action: ActionId| switch.actions.get(action).does == Does::Rewrite;
        for list in switch.filters.lists(Stage::In) {
            for shelf in Shelf::FORWARDING {
                switch.filters.overlapping((list, shelf), &(*cube).into(), |slot, _| {
                    has_filters |= rewrites(switch.filters.entry(slot).action)
                });
            }
        }
        (!has_filters).then_some(())?;
        let route = tables.longest(Side::After, &chain, id).filter(|it| rewrites(it.1));
        let Some((_, action)) = route else { continue };
        let Rewrite { decap, set, encap, then } = &**switch.actions.rewrite(action);
        let only_sets = !decap && encap.is_empty() && then.is_none() && set.dst.is_none();
        set.vrf.filter(|&it| only_sets && it != dest.vrf)?;
        lookups.extend((!lookups.contains(set)).then_some(*set));
    }
    Some(lookups)
}

/// Cubes that hold all of the second half.
fn left_beyond(question: Question, image: &Cube, budget: &mut Budget) -> Result<Vec<Cube>, Spent> {
    let (tables, everything) = (question.tables, Scope::everything());
    let question = Question { scope: &everything, ..question };
    // The caller's graph has the last search's settings.
    let (mut core, mut left) = (Core::default(), Vec::new());
    for suspect in question.proved.expect("it is a condition").ends_moved(tables, image) {
        budget.spend(16)?;
        left.extend(suspect.rewriters.iter().filter_map(|it| it.0.and(&suspect.cube)));
        if left.iter().any(|it| it.covers(&suspect.cube)) {
            continue;
        }
        core.any_gain(question, &suspect, budget, &mut |cube| {
            let dest = dest_of(cube);
            let gaps = gaps(tables, dest).unwrap_or_else(|| vec![dest]);
            left.extend(gaps.into_iter().filter_map(|it| cube.and(&it.into())));
            false
        })?;
    }
    left.sort_unstable();
    left.dedup();
    Ok(left)
}

/// The addresses of a prefix that lie in no longer one, unless they take too many prefixes.
fn gaps(tables: &Tables, dest: Dest) -> Option<Vec<Dest>> {
    let (mut gaps, mut next) = (Vec::new(), Some(dest.first()));
    let mut add = |first: Option<_>, last: Option<_>| {
        let range = first.zip(last).filter(|it| it.0 <= it.1);
        let range =
            range.and_then(|(first, last)| KeyRange { first, last }.intersection(&dest.range()));
        gaps.extend(range.into_iter().flat_map(|it| dest.pieces(it)));
        if gaps.len() <= MOST_GAPS { Ok(false) } else { Err(()) }
    };
    let visited = tables.layers.visit_inside(dest, |id| {
        let own = tables.layers[id].dest;
        add(std::mem::replace(&mut next, own.last().next()), own.first().previous())
    });
    visited.and_then(|()| add(next, Some(dest.last()))).ok().map(|_| gaps)
}
