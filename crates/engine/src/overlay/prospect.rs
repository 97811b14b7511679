//! Rules kinds out for a class with rewrites, from the starts that can have a new finding.
//!
//! A new finding needs a path that passes a changed state after the step. So the [`Course`] is walked
//! from the switches upstream of those states. If they are many, as under a default route into a tunnel,
//! it is walked from all that send the class on. Most of those do so by a route that many classes
//! share, and one stands in for all whose routes lead to the same places.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use hopcheck_model::SwitchId;

use super::Marks;
use super::course::{Course, Crossings, Exits};
use crate::chart::steering;
use crate::judge::{Upstream, changed_pairs, own_changed_switches, suspected_kinds};
use crate::kinds::Kinds;
use crate::store::{ActionId, Dest, Door, Side, StackId, is_mark};
use crate::walk::{Class, FanId, Walker};

/// A switch, and perhaps a route of its own to take whether or not that acts.
type Start = (SwitchId, Option<ActionId>);

#[derive(PartialEq, Eq, Hash)]
enum Lead {
    Links(FanId),
    Tunnels(Exits),
}

/// Lasts for one step.
#[derive(Default)]
pub(crate) struct Prospects {
    crossings: Crossings,
    /// By the longest of the shared prefixes.
    stand_ins: HashMap<Dest, Rc<[Start]>>,
    /// How many classes have had too many switches upstream.
    crowded: usize,
    /// If most marks needn't be followed, the switches whose marks must be.
    unmatched: Option<Vec<SwitchId>>,
}

impl Prospects {
    pub fn new(marks: Option<&Marks>) -> Self {
        Self { unmatched: marks.map(|it| it.unmatched.clone()), ..Self::default() }
    }

    /// Those of these kinds of which the class may have a new finding. `changed` are the switches that
    /// it may come of, or else any that rewrite.
    pub fn kinds(
        &mut self,
        walker: &mut Walker,
        class: &Class,
        changed: Option<&[SwitchId]>,
        mut kinds: Kinds,
    ) -> Kinds {
        let (plane, together) = (class.plane, class.plane.settings.fewest_together);
        if plane.delta.edited || !plane.settings.shortcuts {
            return kinds;
        }
        walker.tidy(&plane.settings);
        if let Some(changed) = changed {
            let mut upstream = Upstream::of(changed);
            if upstream.extend(walker, class, 4 * together) {
                let starts = upstream.switches.into_iter().map(|switch| (switch, None));
                return self.walk(walker, class, starts, kinds);
            }
            self.crowded += 1;
            // For a few classes, it is cheaper to look downstream of the change first.
            if self.crowded <= together && walker.sketcher.pace.allow_slow().is_continue() {
                walker.bdd.allow(plane.settings.steps_before_halving);
                let pairs = changed_pairs(walker, class, changed);
                let suspected = suspected_kinds(walker, class, &pairs);
                if !walker.bdd.exhausted() {
                    kinds &= suspected;
                }
                walker.tidy(&plane.settings);
            }
        }
        if kinds.is_empty() || walker.sketcher.pace.allow_slow().is_break() {
            return kinds;
        }
        walker.hits.course_from_all_senders += 1;
        let own = class.levels.iter().position(|level| level.rules.is_many());
        let (own, shared) = class.levels.split_at(own.unwrap_or(class.levels.len() - 1));
        let stand_ins = self.stand_ins.get(&shared[0].dest).cloned().unwrap_or_else(|| {
            let stand_ins = self.stand_ins_for(walker, &Class::over(plane, shared[0].dest));
            self.stand_ins.entry(shared[0].dest).or_insert(stand_ins).clone()
        });
        let routed = own.iter().flat_map(|level| level.rules.iter()).map(|rule| rule.switch);
        let edited = class.levels.iter().flat_map(|level| level.edits).map(|edit| edit.switch);
        let own: Vec<SwitchId> = routed.chain(edited).chain(own_changed_switches(class)).collect();
        let starts = own.iter().map(|&switch| (switch, None)).chain(stand_ins.iter().copied());
        self.walk(walker, class, starts, kinds)
    }

    fn walk(
        &mut self,
        walker: &mut Walker,
        class: &Class,
        starts: impl Iterator<Item = Start> + Clone,
        kinds: Kinds,
    ) -> Kinds {
        let view = class.plane.view(Side::After);
        let starts = starts.filter(|start| view.network.has_switch(start.0));
        walker.bdd.allow(class.plane.settings.work_limit);
        let mut course = Course::new(walker, &mut self.crossings, class, kinds);
        for (switch, route) in starts.clone() {
            for &(index, _) in view.config(switch).leading_entries() {
                match route {
                    Some(route) => course.start_by(switch, route),
                    None => course.start_at(Door { switch, index }),
                }
            }
        }
        // The other starts count only for loops.
        let from_entries = course.room;
        course.room |= !Kinds::LOOP;
        for (switch, route) in starts {
            match route {
                Some(route) if view.config(switch).entries.is_empty() => {
                    course.start_by(switch, route)
                }
                Some(_) => {}
                None => course.start_at(Door { switch, index: 0 }),
            }
        }
        let room = (course.room & Kinds::LOOP) | (from_entries - Kinds::LOOP);
        if walker.bdd.exhausted() { kinds } else { kinds & room }
    }

    /// Starts that have all the paths of the switches that steer the class or send it on by its routes.
    fn stand_ins_for(&mut self, walker: &mut Walker, class: &Class) -> Rc<[Start]> {
        let (plane, view) = (class.plane, class.plane.view(Side::After));
        let mut leads = HashSet::default();
        let starts = view.network.switches().filter_map(|(switch, _)| {
            let config = view.config(switch);
            let only_marks = || {
                self.unmatched.as_ref().is_some_and(|it| it.binary_search(&switch).is_err())
                    && steering(config, class.dest).all(is_mark)
            };
            if config.may_steer(class.dest) && !only_marks() {
                return Some((switch, None));
            }
            let route = class.action(Side::After, switch)?;
            let fan = walker.fans.of_route(view, switch, Some(route));
            let lead = match plane.actions.get(route).rewrite() {
                None => Some(fan.end().is_none().then_some(Lead::Links(fan))?),
                Some(_) => self
                    .crossings
                    .of(walker, class, switch, route, StackId::PLAIN)
                    .map(Lead::Tunnels),
            };
            match lead.filter(|_| config.u_turns) {
                Some(lead) => {
                    leads.insert((lead, config.entries.is_empty())).then_some((switch, Some(route)))
                }
                None => Some((switch, None)),
            }
        });
        starts.collect()
    }
}
