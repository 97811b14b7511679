//! Holds the ends of a class against each other.
//!
//! A null route or a denying route is a fault only if the class is delivered somewhere too. A colour
//! leaves out the ACLs of the exit, so all of a class's exits must deny the same.

use foldhash::HashMap;
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{Cube, Does, LayerId, Probe, Shelf, Side, Tables};
use smallvec::SmallVec;

use super::promises::{Exit, Promises};
use super::{Cause, Prover, View, flag, is_exit, local_flaws};
use crate::acl::{Colour, Gate};
use crate::marks::{Flaws, Mark, Owner};

/// A layer's number is 0 if it has no end, and otherwise one more than its one end's switch, or this.
const MANY: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Ends {
    /// Sorted.
    many: HashMap<LayerId, Vec<SwitchId>>,
    /// Each with the switch whose end has changed, if the layers inside have to know.
    stale: Vec<(LayerId, Option<SwitchId>)>,
    pub promises: Promises,
}

impl Ends {
    /// A layer's members whose rule may end a path otherwise than by a fault.
    pub fn of<'a>(
        &'a self,
        tables: &Tables,
        layer: LayerId,
    ) -> impl Iterator<Item = SwitchId> + use<'a> {
        let number = tables.layers[layer].notes.number;
        let many = (number == MANY).then(|| &self.many[&layer]).into_iter().flatten().copied();
        many.chain((number != 0 && number != MANY).then(|| SwitchId(number - 1)))
    }

    #[inline]
    pub fn has(&self, tables: &Tables, layer: LayerId, switch: SwitchId) -> bool {
        match tables.layers[layer].notes.number {
            MANY => self.many[&layer].binary_search(&switch).is_ok(),
            number => number == switch.0 + 1,
        }
    }

    pub fn has_any(tables: &Tables, layer: LayerId) -> bool {
        tables.layers[layer].notes.number != 0
    }

    #[cfg(test)]
    pub fn many_count(&self) -> usize {
        self.many.len()
    }

    pub fn queue(&mut self, layer: LayerId) {
        self.stale.push((layer, None));
    }

    /// Likewise for the layers inside it that its end at a switch is an end of too.
    pub fn queue_with_inner(&mut self, layer: LayerId, switch: SwitchId) {
        self.stale.push((layer, Some(switch)));
    }

    pub(super) fn clear(&mut self, tables: &mut Tables, layer: LayerId) {
        if std::mem::take(&mut tables.layers.notes_mut(layer).number) == MANY {
            self.many.remove(&layer);
        }
    }

    /// Notes whether a switch is one of a layer's ends.
    pub(super) fn note(
        &mut self,
        tables: &mut Tables,
        (layer, switch): (LayerId, SwitchId),
        is_end: bool,
        cause: Cause,
    ) {
        let was_end = self.has(tables, layer, switch);
        if was_end != is_end {
            let mut ends = match tables.layers[layer].notes.number {
                MANY => self.many.remove(&layer).expect("the number says so"),
                _ => self.of(tables, layer).collect(),
            };
            match ends.binary_search(&switch) {
                Ok(place) => drop(ends.remove(place)),
                Err(place) => ends.insert(place, switch),
            }
            tables.layers.notes_mut(layer).number = match ends[..] {
                [] => 0,
                [only] => only.0 + 1,
                _ => {
                    self.many.insert(layer, ends);
                    MANY
                }
            };
        }
        if was_end != is_end
            || cause == Cause::Action && is_end
            || cause == Cause::Rule
                && tables.layers.outward(layer).any(|it| self.has(tables, it, switch))
        {
            self.queue_with_inner(layer, switch);
        }
    }
}

impl Prover<'_> {
    pub fn check_ends(&mut self) {
        if self.routes.ends.stale.is_empty() {
            return;
        }
        self.routes.has_moved = true;
        let (layers, mut stale) = (&self.tables.layers, SmallVec::<[LayerId; 4]>::new());
        self.routes.ends.stale.sort_unstable();
        self.routes.ends.stale.dedup();
        for (layer, switch) in self.routes.ends.stale.drain(..) {
            stale.push(layer);
            switch.into_iter().for_each(|it| self.marks.rewrites.note_ends(layers[layer].dest, it));
            let Some(switch) =
                switch.filter(|_| layers[layer].inner > 0 && !self.routes.scratch.is_relabelling)
            else {
                continue;
            };
            let _ = layers.visit_inside(layers[layer].dest, |inner| {
                let inherits = layers[inner].get(switch).is_none();
                stale.extend((inherits && Ends::has_any(self.tables, inner)).then_some(inner));
                Ok::<_, ()>(inherits)
            });
        }
        stale.sort_unstable();
        stale.dedup();
        stale.into_iter().for_each(|layer| self.check_class(layer));
    }

    /// A layer with no end of its own has only some of those around it, whose marks cover it. Those
    /// also hold an outer layer's ends against each other, so one of its exits can stand for them all.
    fn check_class(&mut self, layer: LayerId) {
        let (tables, dest) = (&*self.tables, self.tables.layers[layer].dest);
        let (view, cube) = (View::new(tables, &self.routes.steers, Some(layer)), Cube::from(dest));
        let probe = std::cell::LazyCell::new(|| Probe::from(cube));
        let (mut quiet, mut exits, mut marks) =
            (Vec::new(), SmallVec::<[Exit; 2]>::new(), Vec::new());
        let (mut may_deliver, mark) =
            (false, |switch, flaws| Mark { switch, flaws, length: Some(dest.prefix.length()) });
        let (chain, mut forks, mut has_more) = (tables.layers.chain(layer), Vec::new(), false);
        let mut rewriting = Vec::new();
        for (depth, &own) in chain.iter().enumerate().filter(|_| Ends::has_any(tables, layer)) {
            if depth > 0 && tables.layers[chain[depth - 1]].len() == tables.switch_ids().len() {
                break;
            }
            let is_left = |&switch: &SwitchId| {
                chain[..depth].iter().all(|&it| tables.layers[it].get(switch).is_none())
            };
            let known = exits.len();
            for (id, part) in self
                .routes
                .ends
                .of(tables, own)
                .filter(is_left)
                .flat_map(|id| view.parts(id).into_iter().map(move |it| (id, it)))
            {
                // An exit inside a switch may be an even leak for the outer class, and not for this one.
                let stands_for_all = |exit: &Exit| {
                    exit.switch != id && (exit.edge.is_some() || self.acls.fence.cubes().is_empty())
                };
                if depth > 0 && exits[known..].last().is_some_and(stands_for_all) {
                    has_more = true;
                    break;
                }
                let switch = tables.switch(id);
                let (flaws, act, wiring) = (
                    local_flaws(switch, part.action),
                    switch.actions.get(part.action),
                    switch.wiring(Side::After),
                );
                quiet.extend(
                    flaws.contains(Flaws::QUIET).then(|| (cube, mark(id, flaws - Flaws::QUIET))),
                );
                may_deliver |= is_exit(switch, part.action);
                if flaws.contains(Flaws::REWRITE) && part.access().is_by_links() {
                    let link =
                        wiring.links.first().filter(|_| Colour::of(part.label) == Colour::EXIT);
                    let zone = link.map(|link| self.acls.zones.of(id, Stage::In, link));
                    rewriting.push((
                        id,
                        (own, part.access(), zone, switch.actions.rewrite(part.action)),
                    ));
                }
                if !is_exit(switch, part.action) || flaws.contains(Flaws::REWRITE) {
                    continue;
                }
                let edges = (act.does == Does::Forward).then(|| act.ports.and(&wiring.edges));
                marks.extend(
                    self.acls
                        .fence
                        .leaks(id, edges.as_ref())
                        .then(|| (cube, mark(id, Flaws::LEAK))),
                );
                let link = wiring.links.first().filter(|_| Colour::of(part.label) == Colour::EXIT);
                let matters = |list: &hopcheck_tables::List| {
                    let mut is_met = false;
                    [Shelf::Deny, Shelf::Permit].into_iter().for_each(|shelf| {
                        switch.filters.overlapping((list, shelf), &probe, |_, _| is_met = true)
                    });
                    is_met
                };
                let first = exits.len();
                match edges {
                    None => exits.push(Exit { switch: id, link, edge: None }),
                    Some(edges) => exits.extend(
                        Gate::classes(switch, Stage::Out, &edges, matters)
                            .iter()
                            .map(|class| Exit { switch: id, link, edge: class.first() }),
                    ),
                }
                // The switch's own packets pass no link's ACL.
                for &other in exits[first..].iter().skip(1).filter(|_| link.is_some()) {
                    let pair = [exits[first], other].map(|it| Exit { link: None, ..it });
                    forks.push(pair);
                }
            }
        }
        drop(view);
        let is_even =
            exits.iter().all(|it| it.edge.is_none() && (it.link.is_none() || exits.len() == 1));
        marks.iter_mut().for_each(|leak| leak.1.flaws |= Flaws::EVEN.when(is_even));
        // Whether the new headers of one rewrite fare alike from all its switches is left to the sifter.
        if !exits.is_empty() || rewriting.iter().any(|it| it.1 != rewriting[0].1) {
            marks.extend(rewriting.iter().map(|it| (cube, mark(it.0, Flaws::UNEVEN))));
        }
        marks.extend(quiet.into_iter().filter(|_| may_deliver));
        exits.dedup();
        let mut switches: SmallVec<[SwitchId; 4]> = exits.iter().map(|it| it.switch).collect();
        switches.dedup();
        for pair in exits.iter().skip(1).map(|&other| [exits[0], other]).chain(forks) {
            for differing in self.routes.ends.promises.differences(tables, self.limits, pair, dest)
            {
                marks.extend(
                    switches.iter().map(|&switch| (differing, mark(switch, Flaws::UNEVEN))),
                );
            }
        }
        marks.sort_unstable_by_key(|it| (it.0, it.1.switch, it.1.flaws.bits()));
        marks.dedup();
        let notes = self.tables.layers.notes_mut(layer);
        if notes.flags & flag::END_MARKS != 0 || !marks.is_empty() {
            self.marks.set(Owner::Ends(layer), &marks);
        }
        notes.flags &= !(flag::END_MARKS | flag::MANY_EXITS);
        notes.flags |= if marks.is_empty() { 0 } else { flag::END_MARKS }
            | if switches.len() > 1 || has_more { flag::MANY_EXITS } else { 0 };
    }

    /// Has the classes checked again that leave at a switch, whose filters have changed inside a cube.
    pub fn note_exit_edit(&mut self, id: SwitchId, cube: &Cube) {
        let (tables, switch) = (&*self.tables, self.tables.switch(id));
        let exits = || switch.actions.iter().filter(|it| is_exit(switch, it.0));
        let most: usize = exits().map(|it| it.1.user_bound()).sum();
        let near = cube.dest().map(|dest| (dest, tables.layers.over(dest)));
        let layers: Vec<LayerId> = match near
            .filter(|&(dest, over)| tables.layers.count_inside(dest, over, most) < most)
        {
            Some((dest, over)) => tables
                .layers
                .outward(over)
                .chain(tables.layers.inside(dest).map(|it| it.1))
                .collect(),
            None if self.routes.steers.has_any_at(id) => super::view::members_at(tables, id),
            None => exits()
                .flat_map(|it| tables.layers_with(id, it.0))
                .chain(tables.layers_with(id, hopcheck_tables::ActionId::GHOST))
                .collect(),
        };
        for layer in layers {
            let dest = tables.layers[layer].dest;
            if self.routes.ends.has(tables, layer, id) && cube.overlaps(&dest.into()) {
                self.routes.ends.queue(layer);
                // Only those inside the cube can have changed.
                let part = cube.dest().filter(|&own| dest.contains(own)).unwrap_or(dest);
                let around =
                    tables.layers.outward(tables.layers.over(part)).take_while(|&it| it != layer);
                let inherits = |inner: LayerId| tables.layers[inner].get(id).is_none();
                let mut heirs: Vec<LayerId> = around.collect();
                let _ = tables.layers.visit_inside(part, |inner| {
                    heirs.push(inner);
                    Ok::<_, ()>(inherits(inner))
                });
                heirs
                    .into_iter()
                    .filter(|&it| inherits(it) && Ends::has_any(tables, it))
                    .for_each(|it| self.routes.ends.queue(it));
            }
        }
    }
}
