//! A class is walked from all starts, unless one of these gives the same answer for less:
//!
//! | if | then |
//! |---|---|
//! | The sites that matter have few switches upstream, and share no finding with others | Only those are walked |
//! | The step leads nothing new to an excused site, alters no delivery, and ends no mistake | The excuses stay as they are |

use std::collections::BTreeSet;

use hopcheck_core::Cause;
use hopcheck_model::{Kind, Scope, SwitchId};

use super::{Excused, Outcome, Outcomes, Walk, Work, get};
use crate::area::changed_switches;
use crate::audit::sites::{Mark, Root, Site};
use crate::audit::vicinity::{Shift, States, is_isolated, switch_of, upstream};
use crate::sets::Bdd;
use crate::store::Side;
use crate::walk::{Finding, Walker};

impl<E: Excused> Walk<'_, E> {
    /// The outcomes, if they can be had without a walk from all starts.
    pub(super) fn nearby(
        &self,
        walker: &mut Walker,
        work @ (class, excused, topics): Work,
        own: &Scope,
        states: &mut States,
    ) -> Option<Outcomes> {
        // What is forgiven depends on mistakes anywhere.
        self.carry.forgiving.is_empty().then_some(())?;
        let (network, has) = (class.plane.network(), |kind| topics.contains(&(kind, None)));
        let is_expected = |kind| self.carry.expects.iter().any(|it| it.kind == kind);
        let spared = |bdd: &mut Bdd, cause: &Cause| {
            let site = Site::Loss(network.switch_name(switch_of(cause)).clone());
            let own = excused.iter().map(|it| (&self.carry.excuses[it.0], it.1));
            let own =
                own.filter(|it| *it.0.site() == site && it.0.covers(&cause.describe(network)));
            bdd.union(&Vec::from_iter(own.map(|it| it.1)))
        };
        let (mut shift, mut expected) = (None, Vec::new());
        if topics.iter().any(|it| is_expected(it.0)) {
            let own = shift.insert(Shift::of(walker, class, states, spared)?);
            (!(own.has_a_loop && is_expected(Kind::Loop))).then_some(())?;
            expected.extend(own.gaining.iter().filter(|it| is_expected(it.kind())).map(switch_of));
            expected.extend(own.delivering.iter().filter(|_| is_expected(Kind::Inconsistent)));
        }
        let sites = Vec::from_iter(excused.iter().map(|it| self.carry.excuses[it.0].site()));
        let switches = sites.iter().filter(|it| it.topic().1.is_none());
        let switches = Vec::from_iter(switches.map(|it| network.switch_id(it.switch()?)));
        if switches.iter().all(Option::is_some)
            && let Some(near) =
                upstream(walker, class, switches.iter().flatten().chain(&expected).copied())
            && let Some(outcomes) = self.walk_upstream(walker, work, &near)
        {
            return Some(outcomes);
        }

        expected.is_empty().then_some(())?;
        let shift = shift.or_else(|| Shift::of(walker, class, states, spared))?;
        let is_excused = |switch| switches.contains(&Some(switch));
        let is_lapsed =
            Scope::from_iter(own.ranges().iter().flat_map(|&it| self.carry.lapsed.within(it)))
                == *own;
        // Only a walk from all starts shows that a dead end has lasted.
        let is_lapsed =
            is_lapsed && !(self.carry.may_bring_dead_ends && sites.contains(&&Site::DeadEnd));
        let matters = |it: &Cause| match it.kind() {
            Kind::BlackHole => has(Kind::BlackHole) && (!is_lapsed || is_excused(switch_of(it))),
            kind => has(kind),
        };
        let may_alter = !shift.delivering.is_empty()
            || shift.delivers_less
            || shift.has_a_loop && has(Kind::Loop)
            // An excused cause may inherit the blame for an entry that is cut off.
            || shift.ends_a_mistake && has(Kind::BlackHole)
            || shift.gaining.iter().any(matters)
            || shift.losing.iter().any(|it| it.kind() == Kind::Inconsistent && matters(it))
            || changed_switches(class).into_iter().any(is_excused);
        (!may_alter).then(|| Outcomes { is_deepened: is_lapsed, ..Outcomes::default() })
    }

    /// `None` unless all the findings that bear on the outcomes are those of these switches and their entries.
    fn walk_upstream(
        &self,
        walker: &mut Walker,
        work @ (class, ..): Work,
        near: &BTreeSet<SwitchId>,
    ) -> Option<Outcomes> {
        // All roots share the finding `dead end`.
        let fits = |side, root: &Root| match root.switches.iter().all(|it| near.contains(it)) {
            true => get(&root.marks, &Mark::Other(Finding::DeadEnd)).is_empty(),
            false => side == Side::Before,
        };
        let outcomes = self.walk(walker, work, &Vec::from_iter(near.iter().copied()), fits)?;
        // A mistake anywhere may be keeping entries from a new cause, unless none can come to it.
        let view = class.plane.view(Side::After);
        let is_sealed = |site: &Site| {
            let switch = site.switch().and_then(|it| view.network.switch_id(it));
            switch.is_some_and(|it| is_isolated(view, it))
        };
        let is_open = |it: &Outcome| matches!(it, Outcome::Brought(own) if !is_sealed(&own.site));
        (!outcomes.sets.iter().any(|it| is_open(&it.0))).then_some(outcomes)
    }
}
