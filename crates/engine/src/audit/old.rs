//! The faults that stand, by root cause.

use std::collections::BTreeMap;

use foldhash::HashSet;
use hopcheck_model::{Fault, Violation};

use super::Audit;
use super::causes::{Cause, Standing};
use crate::sets::Set;
use crate::store::{LayerId, Plane};
use crate::suspects;
use crate::walk::{Class, Walker};

/// A fault lists at most this many of its prefixes.
const MOST_ADDRESSES: usize = 32;

pub(crate) fn audit(plane: &Plane, walker: &mut Walker) -> Audit {
    let mut auditor = Auditor { plane, walker, found: BTreeMap::new(), too_complex: Vec::new() };
    for area in suspects::standing(plane) {
        area.classes(plane).for_each(|class| auditor.class(&class));
    }
    auditor.finish()
}

struct Auditor<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    found: BTreeMap<Cause, Found>,
    too_complex: Vec<String>,
}

struct Found {
    witness: Violation,
    /// The classes that have the cause. One that several shards share counts in one of them.
    classes: HashSet<LayerId>,
}

impl Auditor<'_> {
    /// What it has found, and the broken intents.
    fn finish(self) -> Audit {
        let Auditor { plane, walker, found, mut too_complex } = self;
        let faults = found.into_iter().map(|(cause, Found { witness, classes })| {
            let listed = witness.addresses.len();
            let is_cut_short = listed >= MOST_ADDRESSES && classes.len() > listed;
            let prefixes = is_cut_short.then_some(classes.len() as u64);
            Fault { prefixes, ..Fault::new(witness, cause.describe(plane.network())) }
        });
        too_complex.dedup();
        let mut audit = Audit { faults: Fault::merge(faults), too_complex };
        crate::intents::audit(plane, walker, &mut audit);
        audit
    }

    /// A cause stands in a class just if it does in one of its pieces.
    fn class(&mut self, class: &Class) {
        match class.in_pieces(1, |piece, steps| self.attempt(piece, steps)) {
            Some(cuts) => self.walker.hits.audited_in_halves += cuts as u64,
            None => {
                let vrf = self.plane.network().vrf_name(class.dest.vrf);
                self.too_complex.push(format!("{} in {vrf}", class.dest.prefix));
            }
        }
    }

    /// Records every cause that stands, and says whether that took no more than these steps.
    fn attempt(&mut self, class: &Class, steps: u64) -> bool {
        self.walker.tidy(&self.plane.settings);
        self.walker.bdd.allow(steps);
        if class.pick(&mut self.walker.bdd, Set::ALL).is_some() {
            let standing = Standing::new(self.walker, class);
            if !self.walker.bdd.exhausted() {
                let causes = standing.causes(self.walker);
                self.record(&standing, causes);
            }
        }
        !self.walker.bdd.exhausted()
    }

    fn record(&mut self, standing: &Standing, causes: BTreeMap<Cause, Set>) {
        let (class, bdd) = (standing.analysis.class, &mut self.walker.bdd);
        let counts = self.plane.scope().holds(self.plane.dest_of(class.id).first());
        for (cause, set) in causes {
            let Some(header) = class.pick(bdd, set) else { continue };
            let Found { witness, classes } = self.found.entry(cause).or_insert_with_key(|cause| {
                Found { witness: standing.witness(bdd, cause, header), classes: HashSet::default() }
            });
            classes.extend(counts.then_some(class.id));
            if witness.addresses.len() < MOST_ADDRESSES {
                let addresses = class.addresses(bdd, set, &header);
                if !witness.addresses.contains(&addresses) {
                    witness.addresses.push(addresses);
                }
            }
        }
    }
}
