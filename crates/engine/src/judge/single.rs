//! Judges one class: a sketch first, and the exact core only where the sketch leaves room.

use std::ops::ControlFlow::{self, Break, Continue};

use hopcheck_model::{Kind, SwitchId};

use super::{HALVING_FACTOR, Judge, changed_switches};
use crate::kinds::Kinds;
use crate::sketch::{Changes, Detail, MOST_LEADS, Sketch, Sought, Suspicion, Variant};
use crate::store::ClassId;
use crate::walk::{Class, Walker};

const MOST_PROBED_FILTERS: usize = 2;
/// Classes in one step whose pieces together take more than the work limit.
const MOST_OVERSIZED: usize = 4;
/// A fault that looks glaring, but isn't new, usually looks so in many classes.
const MOST_PROBES_IN_VAIN: usize = 4;

/// In a full table, the filters for the longer prefixes would make a rough sketch of a short one give up.
fn first_detail(class: &Class) -> Detail<'static> {
    match matches!(class.id, ClassId::Trunk(_))
        && class.plane.routes.is_full_table(&class.plane.settings)
    {
        true => Detail::OwnClass,
        false => Detail::Rough,
    }
}

impl<'a> Judge<'a> {
    pub(super) fn single(&mut self, class: &Class<'a>) -> ControlFlow<()> {
        // A narrowed scope's areas reach past it, where no header could settle a suspicion.
        if self.plane.narrowed && !self.plane.scope.touches(class.dest.vrf, class.dest.prefix) {
            return Continue(());
        }
        self.walker.sketcher.pace.allow(1)?;
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, class);
        if changes.is_empty() {
            self.walker.hits.unchanged_class += 1;
            return Continue(());
        }
        if self.seeks_loops_in_vain(class, &changes) {
            return Continue(());
        }
        let unwanted = self.walker.sketcher.is_unwanted(&mut self.walker.fans, class);
        let (variant, sought) = (
            Variant { unwanted, detail: first_detail(class), ..Variant::default() },
            self.sought(class),
        );
        let first = match self.probes_in_vain < MOST_PROBES_IN_VAIN {
            true => self
                .new_sketch(class, &changes, variant)
                .suspicion_unless_glaring(&changes, &sought),
            false => Ok(self.sketch(class, &changes, variant)),
        };
        let suspicion = match first {
            Ok(suspicion) => suspicion,
            Err(glaring) => {
                self.probe_nearby(class, glaring)?;
                self.sketch(class, &changes, variant)
            }
        };
        self.walker.hits.sketched_class += u64::from(suspicion.is_empty());
        self.confirm(class, &changes, unwanted, &suspicion)
    }

    pub(super) fn sketch(
        &mut self,
        class: &Class,
        changes: &Changes,
        variant: Variant,
    ) -> Suspicion {
        let sought = self.sought(class);
        self.new_sketch(class, changes, variant).suspicion(changes, &sought)
    }

    pub(super) fn new_sketch<'s>(
        &'s mut self,
        class: &'s Class,
        changes: &Changes,
        variant: Variant<'s>,
    ) -> Sketch<'s> {
        let Walker { sketcher, fans, hits, .. } = &mut *self.walker;
        hits.sketches += 1;
        sketcher.tidy(&self.plane.settings);
        Sketch::new(sketcher, fans, class, &changes.rerouted, variant)
    }

    /// Settles the kinds that are plain to see, so that the head's family needn't be searched for them.
    pub(super) fn probe_glaring(&mut self, head: &Class) -> ControlFlow<()> {
        if self.probes_in_vain >= MOST_PROBES_IN_VAIN {
            return Continue(());
        }
        let changes = self.walker.sketcher.changes(&mut self.walker.fans, head);
        if changes.is_empty() {
            return Continue(());
        }
        self.walker.sketcher.pace.allow_family(self.plane, head.dest)?;
        let unwanted = self.walker.sketcher.is_unwanted(&mut self.walker.fans, head);
        let variant = Variant { unwanted, detail: first_detail(head), ..Variant::default() };
        let glaring = self.new_sketch(head, &changes, variant).glaring(&changes);
        let sought = self.sought_kinds(head);
        self.probe_nearby(head, glaring & sought)
    }

    /// Tries one header for each of these kinds, from a few entries near the change. It rules nothing out.
    fn probe_nearby(&mut self, class: &Class, kinds: Kinds) -> ControlFlow<()> {
        // A fault may be only for the headers of a filter that was written beside a route.
        let filters = self.plane.delta.matches.iter().take(MOST_PROBED_FILTERS);
        let parts = filters.filter(|_| class.focus.is_none()).filter_map(|it| class.meeting(it));
        let parts: Vec<Class> = [class.clone()].into_iter().chain(parts).collect();
        for kind in kinds.when(!self.plane.delta.edited).members() {
            for part in &parts {
                self.with_one_header(part, kind, |judge, one, kinds| {
                    judge.walker.hits.exact_classes += 1;
                    judge.nearby(one, &changed_switches(one), kinds);
                    judge.walker.hits.glaring_fault += u64::from(judge.search.is_settled(kind));
                    if judge.search.is_over() { Break(()) } else { Continue(()) }
                })?;
            }
        }
        self.probes_in_vain +=
            usize::from(!kinds.is_empty() && self.search.unsettled(kinds) == kinds);
        Continue(())
    }

    /// What to ask a sketch of the class.
    pub(super) fn sought(&mut self, class: &Class) -> Sought {
        Sought { kinds: self.sought_kinds(class), only_from: self.search.only_from.clone() }
    }

    /// The kinds of which a new finding within the class's prefix could alter the judgement.
    pub(super) fn sought_kinds(&mut self, class: &Class) -> Kinds {
        if self.search.is_blank() {
            return Kinds::all();
        }
        self.walker.tidy(&self.plane.settings);
        let bdd = &mut self.walker.bdd;
        bdd.allow(self.plane.settings.work_limit);
        Kinds::all()
            .those(|kind| !self.search.sought(bdd, class, kind).is_empty() || bdd.exhausted())
    }

    /// Shows or rules out each kind that a sketch of the class suspects, by ever dearer means.
    pub(super) fn confirm(
        &mut self,
        class: &Class<'a>,
        changes: &Changes,
        unwanted: bool,
        rough: &Suspicion,
    ) -> ControlFlow<()> {
        let rough = &Suspicion::from_fn(|kind| {
            rough[kind].as_ref().filter(|it| self.is_real(it, class, class.dest)).cloned()
        });
        if rough.is_empty() {
            return Continue(());
        }
        // Once a rough sketch has misled a few times, the precise one is the cheaper next try.
        let probes_first = !self.unreal.is_misleading(&self.plane.settings);
        self.walker.hits.unprobed_suspicion += u64::from(!probes_first);
        for (kind, leads) in rough.present().filter(|_| probes_first) {
            if leads.anywhere {
                self.probe(class, kind)?;
            } else if leads.matches.len() == 1 && !leads.fenced {
                leads.parts_of(class).iter().try_for_each(|part| self.probe(part, kind))?;
            }
        }
        if self.still_sought(class, rough).is_empty() {
            return Continue(());
        }
        self.unreal.note_unconfirmed();
        if self.seeks_only_loops(class) && self.rules_out_cycles(class) {
            return Continue(());
        }
        let suspicion = self.sketch(
            class,
            changes,
            Variant { unwanted, detail: Detail::OwnClass, ..Variant::default() },
        );
        self.walker.hits.precise_sketch += u64::from(suspicion.is_empty());
        for (kind, leads) in suspicion.present().filter(|&(kind, _)| rough[kind].is_some()) {
            let mut parts = leads.parts_of(class);
            if leads.anywhere && !probes_first {
                self.probe(class, kind)?;
            }
            parts.iter().take(MOST_LEADS).try_for_each(|part| self.probe(part, kind))?;
            if leads.anywhere || parts.len() > MOST_LEADS {
                parts = vec![class.clone()];
            }
            for part in &parts {
                if self.sought_kinds(part).has(kind) {
                    self.walker.hits.followed_lead += u64::from(!leads.anywhere);
                    self.class(part, Kinds::only(kind))?;
                }
            }
        }
        Continue(())
    }

    /// Tries one header for one kind. That needs no symbolic work, and usually shows what there is.
    fn probe(&mut self, class: &Class, kind: Kind) -> ControlFlow<()> {
        self.with_one_header(class, kind, |judge, one, kinds| {
            let flow = judge.class(one, kinds);
            judge.walker.hits.probed_header += u64::from(judge.search.is_settled(kind));
            flow
        })
    }

    /// Gives `look` a header of the class for which one kind is still sought, if there is one.
    fn with_one_header(
        &mut self,
        class: &Class,
        kind: Kind,
        look: impl FnOnce(&mut Self, &Class, Kinds) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.walker.tidy(&self.plane.settings);
        let bdd = &mut self.walker.bdd;
        bdd.allow(self.plane.settings.work_limit);
        let sought = self.search.sought(bdd, class, kind);
        let Some(header) = class.pick(bdd, sought) else { return Continue(()) };
        self.shown = Some(class.addresses(bdd, sought, &header));
        let flow = look(self, &class.only(&header), Kinds::only(kind));
        self.shown = None;
        flow
    }

    /// Shows what to suspect in a class that is too complex. It rules nothing out.
    fn sample(&mut self, class: &Class, changed: &[SwitchId], kinds: Kinds) {
        let shown = self.shown.take();
        for kind in kinds.members() {
            let _ = self.with_one_header(class, kind, |judge, one, kinds| {
                judge.shown = shown.clone().or(judge.shown.take());
                let look = |it: &mut Self| _ = it.as_a_last_resort(one, changed, kinds);
                Walker::sampling(judge, |it| it.walker, look);
                Continue(())
            });
        }
        self.shown = shown;
    }

    /// Runs the exact core for these kinds. Breaks off when no other class can alter the judgement.
    pub(super) fn class(&mut self, class: &Class, kinds: Kinds) -> ControlFlow<()> {
        self.class_at(class, &changed_switches(class), kinds)
    }

    /// Likewise, for findings that come of the states of these switches.
    pub(super) fn class_at(
        &mut self,
        class: &Class,
        changed: &[SwitchId],
        kinds: Kinds,
    ) -> ControlFlow<()> {
        if changed.is_empty() && !self.plane.delta.edited {
            return self.walker.sketcher.pace.allow(0);
        }
        self.walker.sketcher.stirred += 1;
        self.walker.sketcher.pace.allow_slow()?;
        self.walker.hits.exact_classes += 1;
        let steps = self.walker.bdd.steps();
        let cuts = class.in_pieces(HALVING_FACTOR, |piece, steps| {
            self.walker.tidy(&self.plane.settings);
            self.walker.bdd.allow(steps);
            if !self.search.has_settled(kinds) {
                self.exactly(piece, changed, kinds);
            }
            !self.walker.bdd.exhausted()
        });
        let tries_again =
            cuts.is_none() && self.plane.settings.shortcuts && !self.plane.budget.is_spent();
        let again = tries_again && self.as_a_last_resort(class, changed, kinds);
        let cuts = cuts.or(again.then_some(0));
        if cuts.is_none() && !self.plane.budget.is_spent() {
            self.sample(class, changed, kinds);
        }
        match cuts {
            Some(cuts) => {
                self.walker.hits.judged_in_halves += cuts as u64;
                // Each takes about a second, and a step mustn't hold up its shard for minutes.
                if self.walker.bdd.steps() - steps > self.plane.settings.work_limit {
                    self.oversized += 1;
                }
                let is_spent = self.oversized > MOST_OVERSIZED || self.walker.nesting.omissions > 0;
                if is_spent && !self.search.is_over() {
                    self.search.give_up();
                }
            }
            None if self.oversized < MOST_OVERSIZED && self.walker.nesting.omissions == 0 => {
                self.oversized += 1;
                self.search.pass_over_a_class();
            }
            None => self.search.give_up(),
        }
        if self.search.is_over() { Break(()) } else { Continue(()) }
    }
}
