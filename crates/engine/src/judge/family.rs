//! Judges a prefix together with the classes inside it, its *family*.
//!
//! One sketch of the prefix stands for every class inside whose own routes it is indifferent to.
//! Leaves with exits get a few more sketches, one for each set of switches at which many of them
//! take over. Whatever is left over is judged on its own, so a sick class slows only itself.

use std::ops::ControlFlow::{self, Continue};

use super::Judge;
use crate::sketch::{Changes, Kin, Leads, Question, Suspicion, Variant, classes_of};
use crate::store::{Cell, ClassId, Rules, Sided, TrunkId};
use crate::walk::Class;

impl<'a> Judge<'a> {
    /// Leaves that the step wrote to or rewired are left to the caller.
    pub(super) fn family(&mut self, head: &Class<'a>) -> ControlFlow<()> {
        let routes = &self.plane.routes;
        if !matches!(head.id, ClassId::Trunk(trunk) if routes.trunk(trunk).inner) {
            return self.single(head);
        }
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, head);
        let is_edited_inside = self.plane.is_edited_inside(head.dest);
        let only_this_route = self.walker.sketcher.step.is_empty() && !is_edited_inside;
        if changes.is_empty() && only_this_route {
            return Continue(());
        }

        if !changes.is_empty() {
            self.walker.sketcher.pace.allow_family(self.plane, head.dest)?;
        }
        let mut kin = Kin::default();
        let mut own_sketches = Vec::new();
        routes.visit_trunks_inside(head.dest, |id| {
            let rules = &routes.trunk(id).rules;
            if self.walker.charts.is_head(routes.trunk(id).dest) {
                // Its chart has cleared it, or it is a suspect of its own.
            } else if only_this_route
                && changes.rerouted.iter().all(|&switch| rules.get(switch).is_some())
            {
                self.walker.hits.shadowed_trunk += 1;
            } else if self.is_changed_itself(id, is_edited_inside)
                || !changes.is_empty() && Kin::is_too_large(self.plane, id)
            {
                own_sketches.push(id);
            } else {
                kin.trunks.extend((!changes.is_empty()).then_some(id));
                return true;
            }
            kin.apart.extend(routes.trunk(id).inner.then_some(id));
            false
        });
        if !changes.is_empty() {
            own_sketches.extend(self.together(head, &changes, kin)?);
        }
        Kin::outermost(self.plane, own_sketches)
            .into_iter()
            .try_for_each(|id| self.family(&head.inside(ClassId::Trunk(id))))
    }

    /// Whether the step wrote to one of the trunk's own routes, or changed where one leads.
    fn is_changed_itself(&mut self, id: TrunkId, may_be_edited: bool) -> bool {
        let trunk = self.plane.routes.trunk(id);
        may_be_edited && !self.plane.edits_of(trunk.dest).is_empty()
            || self.leads_elsewhere(&trunk.rules)
    }

    /// Whether the step changed where one of these routes leads.
    pub(super) fn leads_elsewhere(&mut self, rules: &Rules) -> bool {
        let walker = &mut *self.walker;
        (0..walker.sketcher.step.switch_count()).any(|place| {
            let switch = walker.sketcher.step.switch(place);
            let route = rules.get(switch);
            walker.sketcher.route_differs(
                self.plane,
                &mut walker.fans,
                switch,
                Sided::from_fn(|_| route),
            )
        })
    }

    /// Judges the head and its kin, and returns the trunks that need sketches of their own.
    fn together(
        &mut self,
        head: &Class<'a>,
        changes: &Changes,
        mut kin: Kin,
    ) -> ControlFlow<(), Vec<TrunkId>> {
        self.unreal.begin_family(head);
        let variant = self.walker.sketcher.first_variant(&mut self.walker.fans, head);
        self.walker.hits.kin_by_home += u64::from(variant.home.is_some());
        let (suspicion, plain) = self.sketch_kin(head, changes, variant, &mut kin);
        for cell in kin.changed.iter().filter(|cell| cell.mask != 0) {
            self.walker.hits.kin_changed_leaf += 1;
            *self.covered.entry(cell.block).or_default() |= cell.mask;
        }
        self.walker.hits.unwanted_class += u64::from(variant.unwanted);
        self.walker.hits.kin_by_open_routes += u64::from(!plain.is_empty());
        self.walker.hits.kin_trunk += u64::from(!kin.trunks.is_empty());
        self.walker.sketcher.pace.allow(1)?;
        if !suspicion.is_empty() && self.has_headers(head) {
            self.confirm(head, changes, variant.unwanted, &suspicion)?;
        }
        let trunks = kin.trunks.iter().map(|&id| ClassId::Trunk(id));
        self.suspects_among(
            head,
            &suspicion,
            trunks.chain(classes_of(&plain)).chain(classes_of(&kin.changed)),
        )?;

        while let Some(takeover) =
            kin.common_takeover(&self.walker.digests, self.plane.settings.fewest_together)
        {
            self.walker.hits.kin_by_detours += u64::from(!takeover.detours.is_empty());
            let (suspicion, group) = self.sketch_kin(head, changes, takeover.variant(), &mut kin);
            self.walker.hits.kin_by_exits += u64::from(!group.is_empty());
            self.suspects_among(head, &suspicion, classes_of(&group))?;
        }
        for leaf in kin.left_over() {
            self.walker.hits.left_over_leaf += 1;
            self.single(&head.inside(leaf))?;
        }
        Continue(kin.strangers)
    }

    fn sketch_kin(
        &mut self,
        head: &Class,
        changes: &Changes,
        variant: Variant,
        kin: &mut Kin,
    ) -> (Suspicion, Vec<Cell>) {
        let sought = self.sought(head);
        let question = Question {
            rerouted: &changes.rerouted,
            ask: &|sketch| sketch.suspicion(changes, &sought),
            is_doubtful: &|suspicion: &Suspicion| !suspicion.is_empty(),
        };
        self.walker.sketch_kin(head, variant, &question, kin)
    }

    /// Judges those of a sketch's classes in which it leaves room for a finding that is still sought.
    pub(super) fn suspects_among(
        &mut self,
        head: &Class<'a>,
        suspicion: &Suspicion,
        classes: impl Iterator<Item = ClassId>,
    ) -> ControlFlow<()> {
        let mut open = self.still_sought(head, suspicion);
        for id in classes {
            if open.is_empty() {
                break;
            }
            let (dest, _) = self.plane.routes.dest_and_rules(id);
            if open.iter().any(|leads| leads.may_name(dest) && self.is_real(leads, head, dest)) {
                self.single(&head.inside(id))?;
                open = self.still_sought(head, suspicion);
            } else {
                self.walker.hits.kin_off_the_leads += 1;
            }
        }
        Continue(())
    }

    pub(super) fn still_sought<'s>(
        &mut self,
        head: &Class,
        suspicion: &'s Suspicion,
    ) -> Vec<&'s Leads> {
        if suspicion.is_empty() {
            return Vec::new();
        }
        self.sought_kinds(head).members().filter_map(|kind| suspicion[kind].as_ref()).collect()
    }
}
