//! The second pass, over the classes that a rewrite may act on.

use std::ops::ControlFlow::{self, Continue};

use hopcheck_model::{Header, SwitchId, Violation};

use super::{Area, Comparison, Judge, changed_switches, clip, own_changed_switches};
use crate::overlay::{Underlay, direct_areas, goes_in_single_file, rewriters, riders};
use crate::walk::{Class, Finding, Tracer};

/// What it costs, in visits, to follow a tunnel to its ends.
const TUNNEL_VISITS: usize = 100;
/// And to see whether a step bears on the tunnels to one end.
const END_VISITS: usize = 20;

impl Judge<'_> {
    /// Whether the second pass looks at every class of the area that the step touches.
    pub(super) fn is_left_to_the_second_pass(&self, area: &Area) -> bool {
        let (rewrites, delta) = (&self.plane.rewrites, &self.plane.delta);
        !rewrites.is_empty()
            && !delta.edited
            && delta.refiltered.is_empty()
            && delta.replugged.is_empty()
            && rewrites.prefixes_meeting(area.dest).any(|prefix| prefix.covers(area.dest.prefix))
    }

    /// Whether no state takes other steps for any header, apart from entries that only deny more.
    fn is_idle(&self) -> bool {
        let delta = &self.plane.delta;
        self.plane.settings.shortcuts
            && !delta.edited
            && delta.routes.is_empty()
            && self.walker.sketcher.step.is_empty()
    }

    /// `areas` are the open step's own.
    pub(super) fn rewritten(&mut self, areas: &[Area]) -> ControlFlow<()> {
        let plane = self.plane;
        if plane.rewrites.is_empty() {
            return Continue(());
        }
        if self.is_idle() {
            self.walker.hits.overlay_undisturbed += 1;
            return Continue(());
        }
        for &area in areas.iter().filter(|area| plane.rewrites.meets(area.dest)) {
            let parts = direct_areas(plane, self.walker, area)?;
            for class in parts.iter().flat_map(|it| it.classes(plane)) {
                self.walker.hits.overlay_class += 1;
                self.rewritten_class(&class, &own_changed_switches(&class), [true; 3])?;
            }
        }
        let mut underlay = Underlay::default();
        if plane.delta.entangled && plane.delta.everywhere {
            self.walker.sketcher.pace.allow(plane.rewrites.target_count() * END_VISITS)?;
        }
        let riders = riders(plane, |end| {
            self.walker.sketcher.pace.allow(END_VISITS).continue_value()?;
            self.walker.sketcher.pace.spend(END_VISITS);
            underlay.harm_to(plane, self.walker, end)
        });
        self.walker.sketcher.pace.allow(0)?;
        for (dest, harm) in riders {
            if !plane.scope.touches(dest.vrf, dest.prefix) || self.search.has_settled(harm.kinds) {
                continue;
            }
            let parts = clip(plane, [Area { dest, focus: None }].into_iter().collect());
            for class in parts.iter().flat_map(|part| part.classes(plane)) {
                let may_pass =
                    |ingress: &Vec<_>| rewriters(&class).iter().any(|it| ingress.contains(it));
                if harm.ingress.as_ref().is_none_or(may_pass) {
                    self.walker.hits.rider_class += 1;
                    self.rewritten_class(&class, &changed_switches(&class), harm.kinds)?;
                }
            }
        }
        Continue(())
    }

    fn rewritten_class(
        &mut self,
        class: &Class,
        changed: &[SwitchId],
        kinds: [bool; 3],
    ) -> ControlFlow<()> {
        self.walker.sketcher.pace.allow(TUNNEL_VISITS)?;
        self.walker.sketcher.pace.spend(TUNNEL_VISITS);
        if !changed.is_empty() && goes_in_single_file(self.walker, class, changed) {
            self.walker.hits.single_file += 1;
            self.walker.sketcher.stirred += 1;
            return Continue(());
        }
        self.class_at(class, changed, kinds)
    }

    /// The witness of a finding that the header has. An abridged graph lacks some of its hops.
    pub(super) fn witness(
        &mut self,
        comparison: &Comparison,
        finding: &Finding,
        header: Header,
    ) -> Option<Violation> {
        let (walker, after) = (&mut *self.walker, &comparison.sides.after);
        if !self.plane.rewrites.meets(after.class.dest) {
            return comparison.witness(&Tracer::new(after, &walker.bdd, header), finding);
        }
        let (class, abridged) =
            (after.class.only(&header), std::mem::take(&mut walker.tunnels.abridged));
        let whole = Comparison::new(walker, &class, comparison.switches);
        walker.tunnels.abridged = abridged;
        whole.witness(&Tracer::new(&whole.sides.after, &walker.bdd, header), finding)
    }
}
