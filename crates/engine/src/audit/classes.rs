//! Audits class by class, with sets of headers. It takes what the core gives up on.

use std::collections::BTreeMap;

use hopcheck_core::{Cause, Causes};
use hopcheck_model::{Fault, Match};

use super::{Audit, Excuses, Standing, unfinished};
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Dest, Plane};
use crate::walk::{Class, Walker};

pub(super) struct Auditor<'a> {
    pub plane: &'a Plane,
    pub walker: &'a mut Walker,
    pub excuses: Option<&'a Excuses>,
    pub too_complex: Vec<String>,
    known: Causes,
    /// The last part in which even one header was too complex. It isn't tried again.
    hopeless: Option<(Dest, Option<Match>)>,
}

impl<'a> Auditor<'a> {
    pub fn new(
        plane: &'a Plane,
        walker: &'a mut Walker,
        excuses: Option<&'a Excuses>,
        known: Causes,
    ) -> Self {
        Self { plane, walker, excuses, too_complex: Vec::new(), known, hopeless: None }
    }

    /// One with more classes than are `affordable` is too complex.
    pub fn area(&mut self, area: &Area, affordable: &mut usize) {
        let plane = self.plane;
        let count = 1 + plane.classes_inside(area.dest).take(*affordable).count();
        let Some(left) = affordable.checked_sub(count) else {
            return self.too_complex.push(unfinished(plane, area.dest));
        };
        *affordable = left;
        let classes = area.classes(plane).take_while(|_| !plane.budget.is_spent());
        let own = classes.filter(|it| plane.scope().touches(it.dest.vrf, it.dest.prefix));
        own.for_each(|class| self.exactly(&class));
    }

    pub fn finish(self) -> Audit {
        let faults = Fault::merge(self.known.into_faults(&self.plane.tables));
        Audit { faults, too_complex: self.too_complex }
    }

    /// A cause stands in a class just if it does in one of its pieces. Sets get only half of an area's
    /// budget. The rest is for single headers, so that a few dear classes hide no plain fault.
    fn exactly(&mut self, class: &Class) {
        if self.is_hopeless(class) {
            return;
        }
        let omissions = self.walker.nesting.omissions;
        let (budget, mut is_cut_short) = (&self.plane.budget, false);
        let cuts = class.in_pieces(1, |piece, steps| {
            is_cut_short |= budget.is_half_spent();
            is_cut_short || self.attempt(piece, steps)
        });
        let cuts = cuts.filter(|_| !is_cut_short);
        if cuts.is_none() {
            self.probe(class);
        }
        if cuts.is_none() || self.walker.nesting.omissions > omissions {
            self.give_up_on(class);
        }
    }

    fn is_hopeless(&self, class: &Class) -> bool {
        self.hopeless == Some((class.dest, class.focus))
    }

    fn give_up_on(&mut self, class: &Class) {
        let own = unfinished(self.plane, class.dest);
        self.too_complex.extend((self.too_complex.last() != Some(&own)).then_some(own));
    }

    /// Records what is sought, and says whether that took no more than these steps.
    fn attempt(&mut self, class: &Class, steps: u64) -> bool {
        self.begin();
        self.walker.bdd.allow(steps);
        let standing = Standing::new(self.walker, class);
        if self.walker.bdd.exhausted() {
            return false;
        }
        let causes = standing.causes(self.walker);
        self.record(&standing, causes, None);
        !self.walker.bdd.exhausted()
    }

    fn begin(&mut self) {
        self.plane.forget_many_stacks();
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(self.plane.settings.work_limit);
    }

    /// `shown` is the prefix to name, if the class is one header that stands for more.
    fn record(&mut self, standing: &Standing, causes: BTreeMap<Cause, Set>, shown: Option<Dest>) {
        let class = standing.analysis.class;
        for (cause, whole) in causes {
            self.walker.bdd.spend(1);
            let Some(first) = class.pick(&mut self.walker.bdd, whole) else { continue };
            let set = self.unexcused(standing, &cause, whole);
            let bdd = &mut self.walker.bdd;
            let header = if set == whole { Some(first) } else { class.pick(bdd, set) };
            // Past the work limit a set means nothing, and the class is tried again in pieces.
            let Some(header) = header.filter(|_| set == whole || !bdd.exhausted()) else {
                continue;
            };
            let around = shown.unwrap_or_else(|| class.hull(bdd, &[set], &header));
            if !bdd.exhausted() {
                let witness = || standing.witness(bdd, &cause, header);
                self.known.add(&self.plane.tables, cause.clone(), (&header, around), witness);
            }
        }
    }

    /// Records the causes of one header of the class. Where even that is too complex, or work is
    /// running short, it records those that a sample of the header's paths shows.
    pub(super) fn probe(&mut self, class: &Class) {
        if self.is_hopeless(class) {
            return;
        }
        let is_hurried = self.plane.budget.is_half_spent();
        if !is_hurried && self.one_header(class) {
            return;
        }
        let mut sufficed = false;
        let lacks_some =
            Walker::sampling(self, |it| it.walker, |it| sufficed = it.one_header(class));
        if !is_hurried || lacks_some || !sufficed {
            self.give_up_on(class);
            self.hopeless = Some((class.dest, class.focus));
        }
    }

    /// Says whether the limits on work allowed it.
    fn one_header(&mut self, class: &Class) -> bool {
        self.begin();
        let Some(header) = class.pick(&mut self.walker.bdd, Set::ALL) else { return true };
        let only = class.only(&header);
        let standing = Standing::new(self.walker, &only);
        let causes = standing.causes(self.walker);
        self.record(&standing, causes, Some(class.dest));
        !self.walker.bdd.exhausted()
    }
}
