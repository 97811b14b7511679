//! The second pass, over the classes that a rewrite may act on.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Continue};

use hopcheck_model::{Header, Kind, SwitchId, Violation};

use super::reach::disjoint;
use super::{Area, Comparison, Judge, changed_switches, clip, own_changed_switches};
use crate::kinds::Kinds;
use crate::overlay::{
    Direct, Harm, Marks, Probe, Prospects, has_few_rewriters, pieces, rewrites_at, riders,
};
use crate::store::Dest;
use crate::walk::{Class, Finding, Tracer};

/// What it costs, in visits, to follow a tunnel to its ends.
const TUNNEL_VISITS: usize = 100;

impl Judge<'_> {
    /// Both passes, in a shard with rewrites. `areas` are the open step's own.
    pub(super) fn with_rewrites(&mut self, areas: &[Area]) -> ControlFlow<()> {
        let plane = self.plane;
        if self.is_idle() {
            self.walker.hits.overlay_undisturbed += 1;
            return Continue(());
        }
        // Telling takes a look at every mark, which a single address doesn't repay.
        let marks = areas.iter().any(|it| !it.dest.is_host()).then(|| Marks::of(plane)).flatten();
        let mut rewritten = Vec::new();
        for area in areas {
            if !plane.rewrites.meets(area.dest) {
                self.area(area)?;
                continue;
            }
            let direct = Direct::of(plane, self.walker, *area)?;
            let sketched = if marks.is_some() { &[*area][..] } else { &direct.sketched };
            sketched.iter().try_for_each(|part| self.area(part))?;
            rewritten.extend(direct.rewritten);
        }
        let expects_loops = self.search.step.expectations().any(|it| it.kind == Kind::Loop);
        let riders =
            riders(plane, Probe::new(plane, self.walker, expects_loops, marks.is_some()).as_mut());
        self.walker.sketcher.pace.allow(0)?;
        // Such a rider is judged for all of its changed states.
        rewritten.retain(|part: &Area| riders.get(&part.dest) != Some(&Harm::ANY));
        let mut prospects = Prospects::new(marks.as_ref());
        for class in rewritten.iter().flat_map(|part| part.classes(plane)) {
            self.walker.hits.overlay_class += 1;
            let changed = own_changed_switches(&class);
            if marks.as_ref().is_some_and(|it| it.are_all_of(&class)) {
                self.walker.hits.only_marked += 1;
                self.walker.sketcher.stirred += 1;
                continue;
            }
            self.rewritten_class(&mut prospects, &class, Some(&changed), Kinds::all())?;
        }
        self.riders(&mut prospects, &riders)?;
        let Some(Marks { unmatched }) = marks.filter(|it| !it.unmatched.is_empty()) else {
            return Continue(());
        };
        let ridden = riders.keys().filter(|it| plane.scope.touches(it.vrf, it.prefix));
        let ridden = ridden.map(|&dest| Area { dest, focus: None });
        let touched = disjoint(plane, areas.iter().copied().chain(ridden).collect());
        for class in touched.iter().flat_map(|area| area.classes(plane)) {
            let marking = unmatched.iter().copied().filter(|&it| rewrites_at(&class, it));
            self.rewritten_class(
                &mut prospects,
                &class,
                Some(&Vec::from_iter(marking)),
                Kinds::all(),
            )?;
        }
        Continue(())
    }

    /// Whether no state takes other steps for any header, apart from entries that only deny more.
    fn is_idle(&self) -> bool {
        let delta = &self.plane.delta;
        self.plane.settings.shortcuts
            && !delta.edited
            && delta.routes.is_empty()
            && self.walker.sketcher.step.is_empty()
    }

    fn riders(
        &mut self,
        prospects: &mut Prospects,
        riders: &BTreeMap<Dest, Harm>,
    ) -> ControlFlow<()> {
        let plane = self.plane;
        for (dest, harm) in riders.iter().filter(|it| plane.scope.touches(it.0.vrf, it.0.prefix)) {
            let parts = clip(plane, [Area { dest: *dest, focus: None }].into_iter().collect());
            for class in parts.iter().flat_map(|part| part.classes(plane)) {
                if self.search.has_settled(harm.kinds) {
                    break;
                }
                let changed = match &harm.ingress {
                    Some(all) => {
                        Some(all.iter().copied().filter(|&it| rewrites_at(&class, it)).collect())
                    }
                    None => has_few_rewriters(&class, 4 * plane.settings.fewest_together)
                        .then(|| changed_switches(&class)),
                };
                self.walker.hits.rider_class +=
                    u64::from(changed.as_ref().is_none_or(|it| !it.is_empty()));
                self.rewritten_class(prospects, &class, changed.as_deref(), harm.kinds)?;
            }
        }
        Continue(())
    }

    /// For findings that come of the states of these switches, or else of any that changed or rewrite.
    fn rewritten_class(
        &mut self,
        prospects: &mut Prospects,
        class: &Class,
        changed: Option<&[SwitchId]>,
        kinds: Kinds,
    ) -> ControlFlow<()> {
        let Self { plane, .. } = self;
        // A narrowed scope's areas reach past it.
        let is_outside = plane.narrowed && !plane.scope.touches(class.dest.vrf, class.dest.prefix);
        if is_outside || changed.is_some_and(<[_]>::is_empty) && !plane.delta.edited {
            return self.walker.sketcher.pace.allow(0);
        }
        self.walker.sketcher.stirred += 1;
        let pieces = pieces(class);
        self.walker.hits.spread_in_pieces += u64::from(pieces.len() > 1);
        for piece in &pieces {
            self.walker.sketcher.pace.allow(TUNNEL_VISITS)?;
            self.walker.sketcher.pace.spend(TUNNEL_VISITS);
            let sought = self.sought_kinds(piece);
            let sought = kinds & sought;
            let left = prospects.kinds(self.walker, piece, changed, sought);
            self.walker.hits.course_kinds += u64::from(left != sought && !left.is_empty());
            match changed {
                _ if left.is_empty() => self.walker.hits.course_sound += 1,
                Some(changed) => self.class_at(piece, changed, left)?,
                None => self.class(piece, left)?,
            }
        }
        Continue(())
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
        let starts = match finding {
            Finding::Entry { entry, .. } => std::slice::from_ref(&entry.switch),
            _ => comparison.switches,
        };
        let whole = Comparison::new(walker, &class, starts);
        walker.tunnels.abridged = abridged;
        (!walker.bdd.exhausted()).then_some(())?;
        whole.witness(&Tracer::new(&whole.sides.after, &walker.bdd, header), finding)
    }
}
