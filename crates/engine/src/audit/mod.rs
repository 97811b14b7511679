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
pub(crate) use causes::{Cause, Standing};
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
    let (faults, areas) = match excuses.is_none() || plane.settings.shortcuts {
        true => by_the_core(plane, &mut walker.core, excuses),
        false => (Vec::new(), clip(plane, Area::of(plane, &Match::ANY).collect())),
    };
    let mut auditor = Auditor::new(plane, walker, excuses);
    let shares = plane.budget.shares(areas.len());
    for area in areas {
        let known = auditor.too_complex.len();
        let is_whole = shares.spend(|| auditor.area(&area));
        if !is_whole || auditor.too_complex.len() - known > MOST_UNFINISHED {
            auditor.too_complex.truncate(known);
            auditor.too_complex.push(unfinished(plane, area.dest));
        }
    }
    let mut audit = auditor.finish();
    audit.faults.retain(|own| faults.iter().all(|it| it.cause != own.cause));
    Audit { faults: Fault::merge(faults.into_iter().chain(audit.faults)), ..audit }
}

/// With the areas that are left to be walked.
fn by_the_core(plane: &Plane, core: &mut Core, excuses: Option<&Excuses>) -> (Vec<Fault>, Areas) {
    let excuser = excuses.map(|excuses| Excuser { plane, excuses });
    let ground = Ground { excuses: excuser.as_ref().map(|it| it as _), ..ground(plane) };
    let allowed = plane.budget.left() / 4;
    let mut asker =
        Asker { plane, ground, core, known: Causes::default(), allowed, left: Vec::new() };
    match &plane.proof {
        Some(proof) => proof.audit(&plane.tables, plane.scope(), &mut asker),
        None => {
            for root in Cube::ALL.dests(plane.tables.layers.vrf_slots()) {
                KINDS.into_iter().for_each(|kind| asker.ask(Inquiry::whole(root.into(), kind)));
            }
        }
    }
    // The core lets any declaration excuse a loss, also of an address that another switch claims.
    let declared = Vec::from_iter(plane.local.iter().map(|it| it.1.matching()));
    let declared = disjoint(plane, declared.iter().flat_map(|it| Area::of(plane, it)).collect());
    let disputed =
        declared.into_iter().filter(|it| it.classes(plane).any(|it| local::may_be_disputed(&it)));
    let left = asker.left.iter().flat_map(|it| Area::of(plane, it));
    let areas = disjoint(plane, left.chain(disputed).collect());
    (asker.known.into_faults(&plane.tables).collect(), areas)
}

/// An item of [`Audit::too_complex`].
pub(crate) fn unfinished(plane: &Plane, dest: Dest) -> String {
    format!("{} in {}", dest.prefix, plane.network().vrf_name(dest.vrf))
}

struct Asker<'a> {
    plane: &'a Plane,
    ground: Ground<'a>,
    core: &'a mut Core,
    known: Causes,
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
        let plane = self.plane;
        let (done, used) = plane.budget.lend(self.most(), |budget| {
            self.core.audit(&plane.tables, (self.ground, inquiry), &mut self.known, budget)
        });
        self.allowed -= used;
        self.left.extend(done.is_err().then(|| inquiry.cube.matching()));
    }

    fn may_add(&mut self, inquiry: Inquiry) -> bool {
        let plane = self.plane;
        let (may_add, used) = plane.budget.lend(self.most(), |budget| {
            self.core.may_add(&plane.tables, (self.ground, inquiry), &mut self.known, budget)
        });
        self.allowed -= used;
        may_add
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
        excuses: None,
        exits: plane.proof.as_ref().map(|proof| proof as _),
        fence: plane.fence(),
        fewest_broad: plane.settings.fewest_broad,
    }
}
