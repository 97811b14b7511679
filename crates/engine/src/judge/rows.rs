//! Judges a full table: a great many prefixes that most switches have, routed in few ways.
//!
//! A sketch knows a class only by each switch's route on each side, and by its filters. So one
//! sketch of a prefix around them stands for all classes with the same routes, and for the classes
//! inside those whose own few routes it is indifferent to.

use std::ops::ControlFlow::{self, Continue};

use hopcheck_model::Filter;

use super::Judge;
use super::sorter::{Group, Sorter};
use crate::sketch::{Changes, Detail, Suspicion, Variant};
use crate::store::{ClassId, Dest, Side, steers};
use crate::walk::Class;

impl<'a> Judge<'a> {
    /// Judges the head and every class inside it.
    pub(super) fn by_rows(&mut self, head: &Class<'a>) -> ControlFlow<()> {
        let plane = self.plane;
        let is_edited_inside = plane.is_edited_inside(head.dest);
        if self.walker.sketcher.step.is_empty()
            && !is_edited_inside
            && self.walker.sketcher.changes(&mut self.walker.fans, head).is_empty()
        {
            return Continue(());
        }
        self.walker.sketcher.pace.allow_family(plane, head.dest)?;
        let steered = if head.focus.is_none() { named_by(head, steers) } else { Vec::new() };
        let mut sorter = Sorter::new(head, &steered);
        for (id, dest, rules) in plane.routes.classes_inside(head.dest) {
            let is_edited = is_edited_inside && !plane.edits_of(dest).is_empty();
            let is_plain = !is_edited && (rules.row().is_some() || !self.leads_elsewhere(rules));
            sorter.add(id, dest, rules, is_plain);
        }
        let mut apart = None;
        for group in &sorter.groups {
            let mut members =
                group.alike.iter().copied().chain(group.near.iter().map(|near| near.0));
            if group.alike.len() + group.near.len() <= plane.settings.fewest_together {
                members.try_for_each(|id| self.single(&class_of(head, id)))?;
            } else if head.focus.is_some() {
                self.group(head, group, &[])?;
            } else if !self.clears_roughly(head, group, &steered)? {
                self.group(head, group, apart.get_or_insert_with(|| named_by(head, |_| true)))?;
            }
        }
        Continue(())
    }

    /// Says whether a rough sketch, without the filters for the `steered` prefixes, clears the group.
    /// If so, this judges the few classes that it doesn't stand for.
    fn clears_roughly(
        &mut self,
        head: &Class<'a>,
        group: &Group,
        steered: &[Dest],
    ) -> ControlFlow<(), bool> {
        self.walker.sketcher.pace.allow(1)?;
        let widened = Class { dest: group.around, ..class_of(head, group.alike[0]) };
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, &widened);
        if changes.is_empty() {
            return Continue(true);
        }
        let (suspicion, unfit) =
            self.sketch_group(&widened, &changes, &group.near, Detail::RoughWithout(steered));
        self.walker.sketcher.pace.allow(1)?;
        if !suspicion.is_empty() {
            return Continue(false);
        }
        self.walker.hits.routed_alike_roughly += 1;
        let unfit = group.near.iter().zip(unfit).filter(|it| it.1).map(|(near, _)| near.0);
        unfit
            .chain(group.marked.iter().copied())
            .try_for_each(|id| self.single(&class_of(head, id)))?;
        Continue(true)
    }

    /// The sketch leaves out the filters for the prefixes `apart`, whose hundreds of variables would
    /// make it give up. It then stands for no class that overlaps one of them.
    fn group(&mut self, head: &Class<'a>, group: &Group, apart: &[Dest]) -> ControlFlow<()> {
        let first = class_of(head, group.alike[0]);
        self.walker.sketcher.pace.allow(1)?;
        let widened = Class { dest: group.around, ..first.clone() };
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, &widened);
        if changes.is_empty() {
            return Continue(());
        }
        self.unreal.begin_family(&widened);
        // A focus leaves out nearly every filter too.
        let is_precise = widened.focus.is_some() || !apart.is_empty();
        let detail = if is_precise { Detail::Without(apart) } else { Detail::Rough };
        let (suspicion, unfit) = self.sketch_group(&widened, &changes, &group.near, detail);
        self.walker.sketcher.pace.allow(1)?;
        self.walker.hits.routed_alike += group.alike.len() as u64 - 1;
        self.walker.hits.routed_nearly_alike += unfit.iter().filter(|&&it| !it).count() as u64;
        let routes = &self.plane.routes;
        let is_apart = |dest: Dest| {
            let next = apart.partition_point(|&it| it < dest);
            apart[next.saturating_sub(1)..].iter().take(2).any(|it| it.prefix.overlaps(dest.prefix))
        };
        let open = self.still_sought(&first, &suspicion);
        if is_apart(first.dest) || open.iter().any(|leads| leads.may_name(first.dest)) {
            self.single(&first)?;
        }
        let alike = group.alike[1..].iter().map(|&id| (id, false));
        let (mut together, mut alone) = (Vec::new(), Vec::new());
        for (id, is_unfit) in alike.chain(group.near.iter().map(|near| near.0).zip(unfit)) {
            let is_named = !apart.is_empty() && is_apart(routes.dest_and_rules(id).0);
            self.walker.hits.routed_alike_but_named += u64::from(is_named);
            if is_unfit || is_named { &mut alone } else { &mut together }.push(id);
        }
        self.suspects_among(&widened, &suspicion, together.into_iter())?;
        alone.into_iter().try_for_each(|id| self.single(&head.inside(id)))
    }

    /// What a sketch suspects, and for each of the classes `near`, whether its routes matter to that.
    fn sketch_group(
        &mut self,
        widened: &Class,
        changes: &Changes,
        near: &[(ClassId, Option<usize>)],
        detail: Detail,
    ) -> (Suspicion, Vec<bool>) {
        let unwanted = self.walker.sketcher.is_unwanted(&mut self.walker.fans, widened);
        let (sought, routes) = (self.sought(widened), &self.plane.routes);
        let mut sketch =
            self.new_sketch(widened, changes, Variant { unwanted, detail, ..Variant::default() });
        let suspicion = sketch.suspicion(changes, &sought);
        let mut unfit = sketch.sift(near.iter().map(|&(id, _)| routes.dest_and_rules(id).1));
        for (place, &(_, around)) in near.iter().enumerate() {
            unfit[place] |= around.is_some_and(|around| unfit[around]);
        }
        (suspicion, unfit)
    }
}

fn class_of<'a>(head: &Class<'a>, id: ClassId) -> Class<'a> {
    if id == head.id { head.clone() } else { head.inside(id) }
}

/// The outermost prefixes strictly inside the head that the `dst` of such a filter lies in, sorted.
fn named_by(head: &Class, counts: impl Fn(&Filter) -> bool) -> Vec<Dest> {
    let view = head.plane.view(Side::After);
    let filters = view.network.switches().flat_map(|(switch, _)| head.plane.filters(switch).iter());
    let own =
        filters.filter(|it| counts(it) && it.matching.vrf.is_none_or(|vrf| vrf == head.dest.vrf));
    let named =
        own.filter_map(|it| Some(Dest { prefix: it.matching.dst?.enclosing(), ..head.dest }));
    let mut named: Vec<Dest> =
        named.filter(|&it| it != head.dest && head.dest.contains(it)).collect();
    named.sort_unstable();
    named.dedup_by(|inside, around| around.contains(*inside));
    named
}
