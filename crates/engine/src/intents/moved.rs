//! The classes of a prefix in which a step may alter what is delivered.
//!
//! This is worked out once for all intents, with a few sketches for each family of classes.

use hopcheck_model::Match;

use crate::sketch::{Changes, Kin, Leads, Moves, Question, Sketch, Variant, classes_of};
use crate::store::{Cell, ClassId, Sided, TrunkId};
use crate::walk::{Class, Walker};

/// Shows `visit` each class within the head's prefix whose fate may move, and how. One may come twice.
pub(crate) fn moved_classes<'a>(
    walker: &mut Walker,
    head: &Class<'a>,
    visit: &mut dyn FnMut(&mut Walker, &Class<'a>, &Moves),
) {
    let mut search = Search { walker, visit };
    search.family(head);
    if !matches!(head.id, ClassId::Leaf(_)) {
        for leaf in search.walker.sketcher.step.changed_leaves_in(head.plane, head.dest) {
            search.single(&head.inside(ClassId::Leaf(leaf)));
        }
    }
}

/// Whether some header of the match may be among these.
pub(super) fn may_meet(leads: Option<&Leads>, matching: &Match) -> bool {
    leads.is_some_and(|it| it.anywhere || it.matches.iter().any(|lead| lead.overlaps(matching)))
}

struct Search<'s, 'a> {
    walker: &'s mut Walker,
    visit: &'s mut dyn FnMut(&mut Walker, &Class<'a>, &Moves),
}

impl<'a> Search<'_, 'a> {
    fn single(&mut self, class: &Class<'a>) {
        let Walker { sketcher, fans, .. } = &mut *self.walker;
        let changes = sketcher.changes(fans, class);
        if !changes.is_empty() && sketcher.pace.allow(1).is_continue() {
            sketcher.tidy(&class.plane.settings);
            let moves = Sketch::new(sketcher, fans, class, &changes.rerouted, Variant::default())
                .moves(&changes);
            if is_any(&moves) {
                (self.visit)(self.walker, class, &moves);
            }
        }
    }

    /// Leaves that the step wrote to or rewired are left to the caller.
    fn family(&mut self, head: &Class<'a>) {
        let (plane, routes) = (head.plane, &head.plane.routes);
        if !matches!(head.id, ClassId::Trunk(trunk) if routes.trunk(trunk).inner) {
            return self.single(head);
        }
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, head);
        if self.walker.sketcher.pace.allow_family(plane, head.dest).is_break() {
            return;
        }
        let (mut kin, mut own_sketches) = (Kin::default(), Vec::new());
        routes.visit_trunks_inside(head.dest, |id| {
            let is_kin = !self.is_changed_itself(head, id)
                && (changes.is_empty() || !Kin::is_too_large(plane, id));
            if is_kin { &mut kin.trunks } else { &mut own_sketches }.push(id);
            kin.apart.extend((!is_kin && routes.trunk(id).inner).then_some(id));
            is_kin
        });
        if !changes.is_empty() {
            let (moves, plain) = self.sketch(head, &changes, Variant::default(), &mut kin);
            let trunks = kin.trunks.iter().map(|&id| ClassId::Trunk(id));
            self.report(
                head,
                &moves,
                [head.id].into_iter().chain(trunks).chain(classes_of(&plain)),
            );
            while let Some(takeover) =
                kin.common_takeover(&self.walker.digests, plane.settings.fewest_together)
            {
                let (moves, group) = self.sketch(head, &changes, takeover.variant(), &mut kin);
                self.report(head, &moves, classes_of(&group));
            }
            kin.left_over().for_each(|leaf| self.single(&head.inside(leaf)));
        }
        for id in Kin::outermost(head.plane, [own_sketches, kin.strangers].concat()) {
            self.family(&head.inside(ClassId::Trunk(id)));
        }
    }

    fn is_changed_itself(&mut self, head: &Class, id: TrunkId) -> bool {
        let (plane, Walker { sketcher, fans, .. }) = (head.plane, &mut *self.walker);
        let trunk = plane.routes.trunk(id);
        !plane.edits_of(trunk.dest).is_empty()
            || (0..sketcher.step.switch_count()).any(|place| {
                let switch = sketcher.step.switch(place);
                sketcher.route_differs(
                    plane,
                    fans,
                    switch,
                    Sided::from_fn(|_| trunk.rules.get(switch)),
                )
            })
    }

    fn sketch(
        &mut self,
        head: &Class,
        changes: &Changes,
        variant: Variant,
        kin: &mut Kin,
    ) -> (Moves, Vec<Cell>) {
        let question = Question {
            rerouted: &changes.rerouted,
            ask: &|sketch| sketch.moves(changes),
            is_doubtful: &is_any,
        };
        self.walker.sketch_kin(head, variant, &question, kin)
    }

    fn report(&mut self, head: &Class<'a>, moves: &Moves, classes: impl Iterator<Item = ClassId>) {
        if !is_any(moves) {
            self.walker.hits.intent_family_unmoved += 1;
            return;
        }
        for id in classes {
            let dest =
                if id == head.id { head.dest } else { head.plane.routes.dest_and_rules(id).0 };
            if moves.worse.iter().chain(&moves.better).any(|leads| leads.may_name(dest)) {
                (self.visit)(
                    self.walker,
                    &if id == head.id { head.clone() } else { head.inside(id) },
                    moves,
                );
            }
        }
    }
}

fn is_any(moves: &Moves) -> bool {
    moves.worse.is_some() || moves.better.is_some()
}
