//! Judges a full table: a great many prefixes that most switches have, routed in few ways.
//!
//! A sketch knows a class only by each switch's route on each side, and by its filters. So one
//! sketch of a prefix around them stands for all classes with the same routes, and for the classes
//! inside those whose own few routes it is indifferent to.

use std::ops::ControlFlow::{self, Continue};

use foldhash::HashMap;
use hopcheck_model::Prefix;

use super::Judge;
use crate::sketch::{Changes, Detail, Suspicion, Variant};
use crate::store::{ActionId, ClassId, Dest, Plane, RowId, Rules, Side, Sided};
use crate::walk::Class;

/// By switch, the route that acts.
type Acting = Vec<Sided<Option<ActionId>>>;

/// Each list of classes is in address order.
struct Group {
    acting: Acting,
    /// The classes with just these routes.
    alike: Vec<ClassId>,
    /// Those with a few more, each with the place here of the one around it, if that is one too.
    near: Vec<(ClassId, Option<usize>)>,
    /// The prefix that holds them all.
    around: Dest,
}

struct Sorter<'a> {
    plane: &'a Plane,
    groups: Vec<Group>,
    by_acting: HashMap<Acting, usize>,
    /// By a row and the group that it falls back to.
    by_row: HashMap<(RowId, usize), usize>,
    /// The prefixes around the one being sorted, outermost first.
    around: Vec<Sorted<'a>>,
}

#[derive(Clone, Copy)]
struct Sorted<'a> {
    dest: Dest,
    rules: &'a Rules,
    group: usize,
    /// Its place among the group's `near`, if it is one of them.
    near: Option<usize>,
}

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
        let mut sorter = Sorter::new(head);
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
            } else {
                self.group(head, group, apart.get_or_insert_with(|| named_by_filters(head)))?;
            }
        }
        Continue(())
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
        let (suspicion, unfit) = self.sketch_group(&widened, &changes, &group.near, apart);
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
        apart: &[Dest],
    ) -> (Suspicion, Vec<bool>) {
        let unwanted = self.walker.sketcher.is_unwanted(&mut self.walker.fans, widened);
        // A focus leaves out nearly every filter too.
        let is_precise = widened.focus.is_some() || !apart.is_empty();
        let detail = if is_precise { Detail::Without(apart) } else { Detail::Rough };
        let (sought, routes) = (self.sought_kinds(widened), &self.plane.routes);
        let mut sketch =
            self.new_sketch(widened, changes, Variant { unwanted, detail, ..Variant::default() });
        let suspicion = sketch.suspicion(changes, sought);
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

/// The outermost prefixes strictly inside the head that some filter's `dst` lies in, sorted.
fn named_by_filters(head: &Class) -> Vec<Dest> {
    let view = head.plane.view(Side::After);
    let filters = view.network.switches().flat_map(|(switch, _)| head.plane.filters(switch).iter());
    let own = filters.filter(|it| it.matching.vrf.is_none_or(|vrf| vrf == head.dest.vrf));
    let named =
        own.filter_map(|it| Some(Dest { prefix: it.matching.dst?.enclosing(), ..head.dest }));
    let mut named: Vec<Dest> =
        named.filter(|&it| it != head.dest && head.dest.contains(it)).collect();
    named.sort_unstable();
    named.dedup_by(|inside, around| around.contains(*inside));
    named
}

impl<'a> Sorter<'a> {
    fn new(head: &Class<'a>) -> Self {
        let (plane, (groups, by_acting, by_row, around)) = (head.plane, Default::default());
        let mut sorter = Self { plane, groups, by_acting, by_row, around };
        let mut acting = vec![Sided::default(); plane.network().switch_slots()];
        head.levels
            .iter()
            .rev()
            .for_each(|level| sorter.overlay(&mut acting, level.dest, level.rules));
        let group = sorter.group_of(acting, head.dest);
        sorter.groups[group].alike.push(head.id);
        sorter.around.push(Sorted {
            dest: head.dest,
            rules: head.levels[0].rules,
            group,
            near: None,
        });
        sorter
    }

    /// Takes the classes in address order. One is plain if the step left its own routes as they
    /// were, or if they are a row that it didn't write to.
    fn add(&mut self, id: ClassId, dest: Dest, rules: &'a Rules, is_plain: bool) {
        while self.around.pop_if(|around| !around.dest.contains(dest)).is_some() {}
        let parent = *self.around.last().expect("the head holds every class");
        let is_near = is_plain && rules.row().is_none();
        let key = rules
            .row()
            .filter(|_| is_plain && parent.near.is_none())
            .map(|row| (row, parent.group));
        let group = match key.and_then(|key| self.by_row.get(&key)) {
            Some(&group) => group,
            None if is_near => parent.group,
            None => {
                let mut acting = self.groups[parent.group].acting.clone();
                let near = self.around.iter().rev().take_while(|it| it.near.is_some()).count();
                for around in &self.around[self.around.len() - near..] {
                    self.overlay(&mut acting, around.dest, around.rules);
                }
                self.overlay(&mut acting, dest, rules);
                let group = self.group_of(acting, dest);
                self.by_row.extend(key.map(|key| (key, group)));
                group
            }
        };
        let Group { alike, near, around, .. } = &mut self.groups[group];
        if is_near {
            near.push((id, parent.near))
        } else {
            alike.push(id)
        }
        if !around.contains(dest) {
            let common = (around.prefix.bits() ^ dest.prefix.bits()).leading_zeros() as u8;
            let length = common.min(around.prefix.length()).min(dest.prefix.length());
            around.prefix = Prefix::new(dest.family(), dest.prefix.bits(), length);
        }
        if matches!(id, ClassId::Trunk(_)) {
            self.around.push(Sorted { dest, rules, group, near: is_near.then(|| near.len() - 1) });
        }
    }

    /// Lays a prefix's routes over those of the prefixes around it.
    fn overlay(&self, acting: &mut Acting, dest: Dest, rules: &Rules) {
        let edits = self.plane.edits_of(dest);
        let before: Vec<_> =
            edits.iter().map(|it| it.before.or(acting[it.switch.index()].before)).collect();
        rules.iter().for_each(|it| acting[it.switch.index()] = Sided::from_fn(|_| Some(it.action)));
        edits.iter().zip(before).for_each(|(it, before)| acting[it.switch.index()].before = before);
    }

    fn group_of(&mut self, acting: Acting, around: Dest) -> usize {
        *self.by_acting.entry(acting).or_insert_with_key(|acting| {
            self.groups.push(Group {
                acting: acting.clone(),
                alike: Vec::new(),
                near: Vec::new(),
                around,
            });
            self.groups.len() - 1
        })
    }
}
