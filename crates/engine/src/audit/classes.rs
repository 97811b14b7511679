//! Audits class by class, with sets of headers. It takes what the core gives up on.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_core::{Cause, Causes};
use hopcheck_model::{Fault, Match, Scope, Stage};
use hopcheck_tables::{Probe, Shelf};

use super::{Audit, Excuses, Standing, unfinished};
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Dest, Plane};
use crate::walk::{Class, Walker};

/// A class that has to be sampled gets a further sample for each of so many filters.
const MOST_AIMS: usize = 64;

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
        let faults = self.known.into_faults(&self.plane.tables);
        let is_whole = *self.plane.scope() == Scope::everything();
        let faults = if is_whole { Fault::merge(faults) } else { Fault::merge_some(faults) };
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
        if !is_hurried && self.one_header(class, Match::ANY) {
            return;
        }
        let mut sufficed = false;
        let look = |it: &mut Self| sufficed = it.one_header(class, Match::ANY);
        let lacks_some = Walker::sampling(self, |it| it.walker, look);
        for aim in (lacks_some && sufficed).then(|| aims(class)).into_iter().flatten() {
            Walker::sampling_towards(aim, self, |it| it.walker, |it| _ = it.one_header(class, aim));
        }
        if !is_hurried || lacks_some || !sufficed {
            self.give_up_on(class);
            self.hopeless = Some((class.dest, class.focus));
        }
    }

    /// Takes one that meets a match. Says whether the limits on work allowed it.
    fn one_header(&mut self, class: &Class, among: Match) -> bool {
        self.begin();
        let among = class.set_of(&mut self.walker.bdd, [&among]);
        let Some(header) = class.pick(&mut self.walker.bdd, among) else { return true };
        let only = class.only(&header);
        let standing = Standing::new(self.walker, &only);
        let causes = standing.causes(self.walker);
        self.record(&standing, causes, Some(class.dest));
        !self.walker.bdd.exhausted()
    }
}

/// The matches of filters that act on only some of a class's packets. Those that steer or discard come first.
fn aims(class: &Class) -> Vec<Match> {
    let (plane, mut all) = (class.plane, BTreeSet::new());
    let probe = Probe::from(hopcheck_tables::Cube::from(class.dest));
    for id in plane.tables.switch_ids().take_while(|_| !plane.budget.is_spent()) {
        let filters = &plane.tables.switch(id).filters;
        for list in filters.lists(Stage::In).chain(filters.lists(Stage::Out)) {
            for shelf in Shelf::ACTING {
                plane.budget.charge(list.slots(shelf).len() / 8);
                filters.overlapping((list, shelf), &probe, |_, cube| {
                    plane.budget.charge(1);
                    all.insert((!Shelf::FORWARDING.contains(&shelf), cube.matching()));
                });
            }
        }
    }
    let is_narrow = |it: &Match| Match { vrf: None, dst: None, ..*it } != Match::ANY;
    all.into_iter().map(|it| it.1).filter(is_narrow).take(MOST_AIMS).collect()
}
