//! Knows, after each step, exactly the root causes that an audit would list.
//!
//! A cause keeps one witness, and stands while no step touches what that rests on. One that loses its
//! witness is sought again in the whole scope. New ones are sought only among the headers that the step
//! touched. Both searches go by the [charts' sites](super::quest), so most steps need no walk at all.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Fault, Judgement, Match, Name, Step, Violation};

use super::header::class_of;
use super::hold::{Hold, start_of};
use super::quest::{Quest, Touch};
use super::{Audit, Auditor, Cause, Deniers};
use crate::judge::Area;
use crate::kinds::Kinds;
use crate::{Engine, intents, judge};

/// An engine, and the faults that stand in its scope.
pub struct Watch {
    engine: Engine,
    witnesses: BTreeMap<Cause, Violation>,
    broken: BTreeMap<Name, Violation>,
    holds: BTreeMap<Subject, Hold>,
    deniers: Option<Deniers>,
    too_complex: Vec<String>,
    pub ways: Ways,
}

/// How often each way of deciding was taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ways {
    /// The charts left no room in an area for a cause that was sought.
    pub cleared_by_charts: u64,
    /// A site was surveyed from only some switches.
    pub from_few_switches: u64,
    /// A cause that had lost its witness stood for another header.
    pub found_elsewhere: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Cause(Cause),
    Intent(Name),
}

impl Watch {
    /// It knows of no fault until its first [`Self::count`].
    pub fn new(engine: Engine) -> Self {
        let (witnesses, broken, holds, deniers, too_complex, ways) = Default::default();
        Self { engine, witnesses, broken, holds, deniers, too_complex, ways }
    }

    /// For questions only.
    pub fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    /// The faults that stand, each with as many addresses as it has been seen to have.
    pub fn faults(&self) -> impl Iterator<Item = Fault> {
        let causes = self.witnesses.iter().map(|(cause, witness)| {
            Fault::new(witness.clone(), cause.describe(self.engine.network()))
        });
        causes.chain(self.broken.values().cloned().map(intents::fault))
    }

    /// The destinations that were past the work limit since the last [`Self::count`].
    pub fn too_complex(&self) -> &[String] {
        &self.too_complex
    }

    /// Audits the whole scope afresh, and counts the prefixes of each fault.
    pub fn count(&mut self) -> Audit {
        let Engine { plane, walker, .. } = &mut self.engine;
        let quest = Quest { kinds: Kinds::all(), is_sought: &|_| true, touch: None };
        let areas: Vec<Area> = Area::of(plane, &Match::ANY).collect();
        let mut auditor = Auditor { deniers: self.deniers.take(), ..Auditor::new(plane, walker) };
        for area in &areas {
            match Auditor::sites(plane, auditor.walker, area, &quest) {
                Some(sites) => sites.into_iter().for_each(|site| auditor.site(area, site)),
                None => auditor.area(area),
            }
        }
        (self.deniers, self.witnesses) = (auditor.deniers.take(), auditor.witnesses.clone());
        let audit = auditor.finish();
        let broken = audit.faults.iter().map(|it| &it.witness);
        self.broken = broken.filter_map(|it| Some((it.intent.clone()?, it.clone()))).collect();
        self.too_complex.clone_from(&audit.too_complex);
        self.holds.clear();
        self.take_hold();
        audit
    }

    /// Applies a step, and says whether a fault may have come, gone or got another witness.
    pub fn follow(&mut self, step: &Step) -> bool {
        let deniers = &mut self.deniers;
        let (mut touch, judgement, rewrites) = self.engine.across(step, |plane, walker| {
            deniers.iter_mut().for_each(|it| it.follow(plane));
            // Every finding of an intent is new when it comes, so a verdict names each that breaks.
            let judgement = (!plane.intents.is_empty())
                .then(|| judge::judge(plane, walker, step, judge::Known::default()));
            (Touch::new(plane), judgement, plane.delta.entangled)
        });
        if !step.edits.is_empty() || step.intents.is_some() {
            self.deniers = None;
            self.count();
            return true;
        }
        touch.is_on_a_cycle = self.witnesses.keys().any(|cause| match cause {
            Cause::Cycle(on) => touch.switches().any(|it| on.binary_search(&it).is_ok()),
            _ => false,
        });
        let shaken =
            self.holds.iter().filter(|it| it.1.is_shaken(&self.engine.plane, &touch, rewrites));
        let shaken: Vec<Subject> = shaken.map(|it| it.0.clone()).collect();
        let lost: Vec<&Subject> = shaken.iter().filter(|it| !self.renew(it)).collect();
        let areas = touch.areas.clone();
        self.seek(&areas, Some(&touch).filter(|_| !rewrites), rewrites, None);
        self.seek_lost(&lost);
        judgement.into_iter().for_each(|it| self.take_broken(it));
        let has_news = self.holds.len() < self.witnesses.len() + self.broken.len();
        if has_news {
            self.take_hold();
        }
        has_news || !shaken.is_empty()
    }

    /// Records the causes in these areas that aren't known, or `only` some of them.
    fn seek(
        &mut self,
        areas: &[Area],
        touch: Option<&Touch>,
        rewrites: bool,
        only: Option<&BTreeSet<Cause>>,
    ) {
        let Engine { plane, walker, .. } = &mut self.engine;
        let kinds =
            Kinds::all().those(|kind| only.is_none_or(|it| it.iter().any(|it| it.kind() == kind)));
        for area in areas.iter().filter(|it| plane.network().has_vrf(it.dest.vrf)) {
            let is_sought = |cause: &Cause| {
                only.map_or_else(|| !self.witnesses.contains_key(cause), |it| it.contains(cause))
            };
            let quest = Quest { kinds, is_sought: &is_sought, touch };
            let sites = Auditor::sites(plane, walker, area, &quest);
            if sites.as_ref().is_some_and(Vec::is_empty) {
                self.ways.cleared_by_charts += 1;
                continue;
            }
            let mut auditor = Auditor {
                witnesses: std::mem::take(&mut self.witnesses),
                deniers: self.deniers.take(),
                only,
                ..Auditor::new(plane, walker).without_counts()
            };
            match sites {
                Some(sites) => {
                    for site in sites {
                        if only.is_none_or(|it| {
                            it.iter().any(|it| !auditor.witnesses.contains_key(it))
                        }) {
                            self.ways.from_few_switches += u64::from(site.from.is_some());
                            auditor.site(area, site);
                        }
                    }
                }
                // A rewritten packet meets filters under other fields than it starts with.
                None => auditor.area(&Area { focus: area.focus.filter(|_| !rewrites), ..*area }),
            }
            (self.witnesses, self.deniers) = (auditor.witnesses, auditor.deniers);
            self.too_complex.extend(auditor.too_complex);
            self.too_complex.sort_unstable();
            self.too_complex.dedup();
        }
    }

    /// Looks for other witnesses, in the whole scope.
    fn seek_lost(&mut self, lost: &[&Subject]) {
        let mut causes = BTreeSet::new();
        for subject in lost {
            match subject {
                Subject::Cause(cause) if self.witnesses.contains_key(cause) => {}
                Subject::Cause(cause) => _ = causes.insert(cause.clone()),
                Subject::Intent(id) => self.seek_broken(|own| own == id),
            }
        }
        if !causes.is_empty() {
            let areas: Vec<Area> = Area::of(&self.engine.plane, &Match::ANY).collect();
            self.seek(&areas, None, false, Some(&causes));
            let is_found = causes.iter().any(|it| self.witnesses.contains_key(it));
            self.ways.found_elsewhere += u64::from(is_found);
        }
    }

    fn seek_broken(&mut self, is_sought: impl Fn(&Name) -> bool) {
        let Engine { plane, walker, .. } = &mut self.engine;
        self.broken.extend(intents::broken(plane, walker, is_sought, &mut self.too_complex));
    }

    fn take_broken(&mut self, judgement: Judgement) {
        if judgement.doubt.is_some() {
            let known: BTreeSet<Name> = self.broken.keys().cloned().collect();
            self.seek_broken(|id| !known.contains(id));
        }
        for witness in judgement.violations {
            if let Some(id) = witness.intent.clone() {
                self.broken.entry(id).or_insert(witness);
            }
        }
    }

    /// Finds out what each new witness rests on.
    fn take_hold(&mut self) {
        let causes = self.witnesses.iter().map(|(cause, it)| (Subject::Cause(cause.clone()), it));
        let broken = self.broken.iter().map(|(id, it)| (Subject::Intent(id.clone()), it));
        let network = self.engine.network().clone();
        let new = causes.chain(broken).filter(|it| !self.holds.contains_key(&it.0));
        let new = new.map(|(subject, it)| {
            (subject, it.header.resolve(&network), start_of(&network, it.hops()))
        });
        for (subject, header, start) in new.collect::<Vec<_>>() {
            let header = header.expect("the engine named its VRF");
            // Only another start may show that a lost header is wanted.
            let is_shown = [Some(Vec::from_iter(start)), None]
                .into_iter()
                .any(|starts| self.show(&subject, Hold::new(header, starts)));
            assert!(is_shown, "a witness shows its fault");
        }
    }

    /// Gives a fault a new witness for the same header and starts, or forgets it.
    fn renew(&mut self, subject: &Subject) -> bool {
        let hold = self.holds.remove(subject).expect("it stood");
        self.show(subject, hold) || {
            match subject {
                Subject::Cause(cause) => self.witnesses.remove(cause),
                Subject::Intent(id) => self.broken.remove(id),
            };
            false
        }
    }

    /// If the hold's header shows the fault, takes its witness from there.
    fn show(&mut self, subject: &Subject, hold: Hold) -> bool {
        let Engine { plane, walker, .. } = &mut self.engine;
        let Some(class) = class_of(plane, walker, &hold.header) else { return false };
        let (known, shown) = match subject {
            Subject::Cause(cause) => {
                (self.witnesses.get_mut(cause), hold.of_cause(walker, &class, cause))
            }
            Subject::Intent(id) => (self.broken.get_mut(id), hold.of_intent(walker, &class, id)),
        };
        let Some((known, (witness, hold))) = known.zip(shown) else { return false };
        *known = Violation { addresses: std::mem::take(&mut known.addresses), ..witness };
        self.holds.insert(subject.clone(), hold);
        true
    }
}
