//! The faults that stand, by root cause: the proof says where they can lie, and the core lists them.

mod header;

use hopcheck_core::{Causes, Core, Ground, Inquiry, KINDS};
use hopcheck_model::Fault;
use hopcheck_proof::Inquirer;
use hopcheck_tables::{Budget, Cube};
use serde::{Deserialize, Serialize};

use crate::store::Plane;
use crate::walk::Walker;

/// What stands in a scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// One for each root cause, in the order of [`Fault::merge`].
    pub faults: Vec<Fault>,
    /// The destinations that were past the work limit, and may have faults that aren't listed.
    pub too_complex: Vec<String>,
}

pub(crate) fn audit(plane: &Plane, walker: &mut Walker) -> Audit {
    let mut auditor = Auditor::new(plane, &mut walker.core);
    match &plane.proof {
        Some(proof) => proof.audit(&plane.tables, plane.scope(), &mut auditor),
        None => {
            let roots = Cube::ALL.dests(plane.tables.layers.vrf_slots());
            roots.for_each(|root| auditor.ask_all_of(root.into()));
        }
    }
    let mut audit = auditor.finish();
    crate::intents::audit(plane, walker, &mut audit);
    audit
}

struct Auditor<'a> {
    plane: &'a Plane,
    core: &'a mut Core,
    known: Causes,
    too_complex: Vec<String>,
}

impl<'a> Auditor<'a> {
    fn new(plane: &'a Plane, core: &'a mut Core) -> Self {
        Self { plane, core, known: Causes::default(), too_complex: Vec::new() }
    }

    fn ask_all_of(&mut self, cube: Cube) {
        KINDS.into_iter().for_each(|kind| self.ask(Inquiry::whole(cube, kind)));
    }

    fn finish(mut self) -> Audit {
        let faults = self.known.into_faults(&self.plane.tables);
        self.too_complex.sort_unstable();
        self.too_complex.dedup();
        Audit { faults: Fault::merge(faults), too_complex: self.too_complex }
    }
}

impl Inquirer for Auditor<'_> {
    fn ask(&mut self, inquiry: Inquiry) {
        let (plane, ground) = (self.plane, ground(self.plane));
        let budget = &mut Budget(plane.settings.search_limit);
        if self.core.audit(&plane.tables, (ground, inquiry), &mut self.known, budget).is_err() {
            let dest = inquiry.cube.dest().expect("an inquiry has one VRF and one family");
            self.too_complex.push(format!(
                "{} in {}",
                dest.prefix,
                plane.network().vrf_name(dest.vrf)
            ));
        }
    }

    fn may_add(&mut self, inquiry: Inquiry) -> bool {
        let (plane, budget) = (self.plane, &mut Budget(self.plane.settings.search_limit));
        self.core.may_add(&plane.tables, (ground(plane), inquiry), &mut self.known, budget)
    }

    fn known(&self) -> &Causes {
        &self.known
    }

    fn known_mut(&mut self) -> &mut Causes {
        &mut self.known
    }
}

fn ground(plane: &Plane) -> Ground<'_> {
    Ground {
        scope: plane.scope(),
        local: &plane.local,
        exits: plane.proof.as_ref().map(|proof| proof as _),
        fence: plane.fence(),
        fewest_broad: plane.settings.fewest_broad,
    }
}
