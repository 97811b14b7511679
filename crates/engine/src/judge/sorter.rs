//! Sorts the classes of a full table into groups for which every switch has the same route.

use foldhash::HashMap;
use hopcheck_model::Prefix;

use crate::store::{ActionId, ClassId, Dest, Plane, RowId, Rules, Sided};
use crate::walk::Class;

/// By switch, the route that acts.
type Acting = Vec<Sided<Option<ActionId>>>;

/// Each list of classes is in address order.
pub(super) struct Group {
    acting: Acting,
    /// The classes with just these routes.
    pub alike: Vec<ClassId>,
    /// Those with a few more, each with the place here of the one around it, if that is one too.
    pub near: Vec<(ClassId, Option<usize>)>,
    /// The prefix that holds them all.
    pub around: Dest,
    /// Those of both lists that overlap one of the sorter's `marked` prefixes.
    pub marked: Vec<ClassId>,
}

pub(super) struct Sorter<'a> {
    plane: &'a Plane,
    pub groups: Vec<Group>,
    /// Sorted and disjoint prefixes, less those that lie before the last class.
    marked: &'a [Dest],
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

impl<'a> Sorter<'a> {
    pub fn new(head: &Class<'a>, marked: &'a [Dest]) -> Self {
        let (plane, (groups, by_acting, by_row, around)) = (head.plane, Default::default());
        let mut sorter = Self { plane, groups, marked, by_acting, by_row, around };
        let mut acting = vec![Sided::default(); plane.network().switch_slots()];
        head.levels
            .iter()
            .rev()
            .for_each(|level| sorter.overlay(&mut acting, level.dest, level.rules));
        let group = sorter.group_of(acting, head.dest);
        sorter.groups[group].alike.push(head.id);
        sorter.groups[group].marked.extend(marked.first().map(|_| head.id));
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
    pub fn add(&mut self, id: ClassId, dest: Dest, rules: &'a Rules, is_plain: bool) {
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
        let Group { alike, near, around, marked, .. } = &mut self.groups[group];
        while let [passed, rest @ ..] = self.marked
            && *passed < dest
            && !passed.contains(dest)
        {
            self.marked = rest;
        }
        marked.extend(
            self.marked
                .first()
                .filter(|&&next| next.contains(dest) || dest.contains(next))
                .map(|_| id),
        );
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
                marked: Vec::new(),
            });
            self.groups.len() - 1
        })
    }
}
