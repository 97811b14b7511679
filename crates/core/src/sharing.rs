//! Sweeps many small suspects as one, where each would walk the same large part of the network.
//!
//! Their *union* takes nothing for granted that one of them doesn't. It has the hull of their cubes and all their
//! sites, which only tell it where an ACL is unlike its zone, since it has no floor. So a class that it clears is cleared in each. It alters no suspect:
//! one with a class that is left is afterwards taken by itself.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use hopcheck_model::SwitchId;
use hopcheck_tables::{Budget, LayerId, Spent};

use crate::sweep::{Sweep, Uncleared, classes_to_sweep};
use crate::{Bounds, Core, Kinds, Question, Site, Suspect};

/// So many suspects are looked at for each lane that a block has.
const SUSPECTS_PER_LANE: usize = 8;
/// The union may take as long as so many of them, and this much more for each.
const MOST_BLOCKS: usize = 64;
const SPARE_WORK: usize = 128;

/// A suspect's classes, if they are few and can be swept.
pub(crate) fn few_classes(question: Question, suspect: &Suspect) -> Option<Vec<LayerId>> {
    let (layers, dest) = (&question.tables.layers, suspect.cube.dest()?);
    let is_fit = suspect.rewriters.iter().all(|it| it.1.is_empty())
        && layers.has_fewer_inside(dest, question.sweeping?.most_members)
        && classes_to_sweep(question, suspect).is_some();
    let inner = is_fit.then(|| layers.inside(dest).map(|it| it.1))?;
    Some([layers.over(dest)].into_iter().chain(inner).collect())
}

/// They are of one VRF and family.
fn union<'a>(all: impl Iterator<Item = &'a Suspect> + Clone) -> Suspect {
    let cube = all.clone().map(|it| it.cube).reduce(|a, b| a.hull(&b)).expect("there are some");
    let bounds: Option<Vec<&Bounds>> = all.clone().map(|it| it.bounds.as_ref()).collect();
    let bounds = bounds.map(|all| {
        let mut sites = BTreeMap::<SwitchId, Kinds>::new();
        for site in all.iter().flat_map(|it| &it.sites) {
            *sites.entry(site.switch).or_default() |= site.kinds;
        }
        let lasting = |(switch, kinds)| Site { switch, kinds, is_dead_end: true, length: None };
        Bounds { sites: sites.into_iter().map(lasting).collect(), ..Bounds::default() }
    });
    Suspect { leaks: all.clone().any(|it| it.leaks), bounds, ..Suspect::whole(cube, Vec::new()) }
}

impl Core {
    /// Tries the first of some suspects together, given what a sweep of one has taken. Says of each that it has
    /// looked at whether it is cleared of some kinds.
    pub(crate) fn sweep_together(
        &mut self,
        question: Question,
        (places, kinds): (Range<usize>, Kinds),
        work_of_one: usize,
        budget: &mut Budget,
    ) -> Result<Vec<bool>, Spent> {
        let (layers, settings) = (&question.tables.layers, question.sweeping.unwrap_or_default());
        let space = |it: &Suspect| it.cube.dest().map(|dest| (dest.vrf, dest.family()));
        let suspects = &question.suspects[places];
        let alike = suspects.iter().take_while(|it| space(it) == space(&suspects[0]));
        let (mut own, mut classes) = (Vec::new(), HashSet::default());
        for suspect in alike.take(settings.most_lanes * SUSPECTS_PER_LANE) {
            if classes.len() >= settings.most_lanes {
                break;
            }
            let few = few_classes(question, suspect).filter(|_| suspect.kinds.intersects(kinds));
            classes.extend(few.iter().flatten().copied());
            own.push((suspect, few));
        }
        let members = own.iter().filter(|it| it.1.is_some()).map(|it| it.0);
        let (count, mut cleared) = (members.clone().count(), vec![false; own.len()]);
        if count < settings.few_classes.max(2) {
            return Ok(cleared);
        }
        let mut classes = Vec::from_iter(classes);
        classes.sort_unstable_by_key(|&it| layers[it].dest);
        let kinds = kinds & members.clone().map(|it| it.kinds).collect();
        let most_work =
            ((work_of_one + SPARE_WORK) * count.min(MOST_BLOCKS)).min(budget.0 as usize);
        let (union, only) = (union(members), Some((&classes[..], work_of_one)));
        let sweep = Sweep { only, ..Sweep::new(question, &union, classes.len(), most_work) };
        let (mut store, known) = (self.sweep.take().unwrap_or_default(), self.counts.swept_work);
        let mut left = HashMap::<LayerId, Kinds>::default();
        let note = &mut |Uncleared { class, kinds, .. }| {
            *left.entry(class).or_default() |= kinds;
            Ok(Some(Kinds::all()))
        };
        let outcome = sweep.run(&mut store, kinds, &mut self.counts, note);
        self.sweep = Some(store);
        budget.spend((self.counts.swept_work - known) as usize)?;
        if outcome?.is_ok() {
            for (is_cleared, (suspect, few)) in cleared.iter_mut().zip(&own) {
                let is_left =
                    |class| left.get(class).is_some_and(|it| it.intersects(suspect.kinds));
                *is_cleared = few.as_ref().is_some_and(|all| !all.iter().any(is_left));
            }
        }
        Ok(cleared)
    }
}
