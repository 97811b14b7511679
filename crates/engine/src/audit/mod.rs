//! The faults that stand, by root cause: the proof says where they can lie, and the core lists them.

mod causes;
mod classes;
mod excuses;
mod header;
mod local;

use hopcheck_core::{Causes, Core, Ground, Inquiry, KINDS};
use hopcheck_model::{Fault, Match};
use hopcheck_proof::Inquirer;
use hopcheck_tables::Cube;
use serde::{Deserialize, Serialize};

use crate::area::{Area, Areas, clip, disjoint};
use crate::budget::Job;
use crate::store::{Dest, Plane};
use crate::walk::Walker;
use causes::Standing;
use classes::Auditor;
use excuses::Excuser;
pub use excuses::Excuses;

/// An area with more classes than this that are too complex is listed as a whole.
const MOST_UNFINISHED: usize = 64;

/// What stands in a scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// One for each root cause, in the order of [`Fault::merge`].
    pub faults: Vec<Fault>,
    /// The destinations that were past the work limit, and may have faults that aren't listed.
    pub too_complex: Vec<String>,
}

pub(crate) fn audit(plane: &Plane, walker: &mut Walker) -> Audit {
    audit_with(plane, walker, None)
}

fn audit_with(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    let mut audit = Job::Audit.run(plane, walker, |plane, walker| causes(plane, walker, excuses));
    crate::intents::audit(plane, walker, excuses, &mut audit);
    audit
}

/// All but the broken intents.
fn causes(plane: &Plane, walker: &mut Walker, excuses: Option<&Excuses>) -> Audit {
    let mut known = Causes::new(plane.settings.listing);
    let mut areas = clip(plane, Area::of(plane, &Match::ANY).collect());
    if excuses.is_none() || plane.settings.shortcuts {
        areas = by_the_core(plane, &mut walker.core, (&areas, excuses), &mut known);
    }
    let mut auditor = Auditor::new(plane, walker, excuses, known);
    let shares = plane.budget.shares(areas.len());
    for area in areas {
        let known = auditor.too_complex.len();
        let is_whole = shares.spend(|| auditor.area(&area));
        if !is_whole || auditor.too_complex.len() - known > MOST_UNFINISHED {
            auditor.too_complex.truncate(known);
            auditor.too_complex.push(unfinished(plane, area.dest));
        }
    }
    auditor.finish()
}

/// Returns the areas that are left to be walked.
fn by_the_core(
    plane: &Plane,
    core: &mut Core,
    (areas, excuses): (&[Area], Option<&Excuses>),
    known: &mut Causes,
) -> Areas {
    let excuser = excuses.map(|excuses| Excuser::new(plane, excuses));
    let ground = Ground { excuses: excuser.as_ref().map(|it| it as _), ..ground(plane) };
    let allowed = plane.budget.left() / 4;
    let mut asker = Asker { plane, ground, areas, core, known, allowed, left: Vec::new() };
    match &plane.proof {
        Some(proof) => proof.audit(&plane.tables, plane.scope(), &mut asker),
        None => {
            for root in Cube::ALL.dests(plane.tables.layers.vrf_slots()) {
                KINDS.into_iter().for_each(|kind| asker.ask(Inquiry::whole(root.into(), kind)));
            }
        }
    }
    let left = asker.left.iter().flat_map(|it| Area::of(plane, it));
    disjoint(plane, left.collect())
}

/// An item of [`Audit::too_complex`].
pub(crate) fn unfinished(plane: &Plane, dest: Dest) -> String {
    format!("{} in {}", dest.prefix, plane.network().vrf_name(dest.vrf))
}

struct Asker<'a> {
    plane: &'a Plane,
    ground: Ground<'a>,
    /// They hold the scope, and are in address order. No fault names a wider prefix.
    areas: &'a [Area],
    core: &'a mut Core,
    known: &'a mut Causes,
    /// The work that is left for all inquiries. Each may use half.
    allowed: u64,
    /// What the core gave up on.
    left: Vec<Match>,
}

impl Asker<'_> {
    fn most(&self) -> u64 {
        self.plane.settings.search_limit.min(self.allowed / 2)
    }
}

impl Inquirer for Asker<'_> {
    fn ask(&mut self, inquiry: Inquiry) {
        let (plane, dest) = (self.plane, inquiry.cube.dest().expect("it has one VRF and family"));
        let first = self.areas.partition_point(|it| it.dest.last() < dest.first());
        let near = self.areas[first..].iter().take_while(|it| it.dest.first() <= dest.last());
        for cube in near.filter_map(|it| inquiry.cube.and(&it.dest.into())) {
            let part = (self.ground, Inquiry { cube, ..inquiry });
            let (done, used) = plane.budget.lend(self.most(), |budget| {
                self.core.audit(&plane.tables, part, self.known, budget)
            });
            self.allowed -= used;
            self.left.extend(done.is_err().then(|| cube.matching()));
        }
    }

    fn may_add(&mut self, inquiry: Inquiry) -> bool {
        let plane = self.plane;
        let (may_add, used) = plane.budget.lend(self.most(), |budget| {
            self.core.may_add(&plane.tables, (self.ground, inquiry), self.known, budget)
        });
        self.allowed -= used;
        may_add
    }

    fn known(&mut self) -> &mut Causes {
        self.known
    }
}

fn ground(plane: &Plane) -> Ground<'_> {
    Ground {
        scope: plane.scope(),
        local: &plane.local,
        excuses: None,
        exits: plane.proof.as_ref().map(|proof| proof as _),
        fence: plane.fence(),
        fewest_broad: plane.settings.fewest_broad,
    }
}
