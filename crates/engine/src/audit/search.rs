//! Puts the proof's inquiries to the core, on the audit's budget.

use foldhash::{HashMap, HashSet};
use hopcheck_core::{Causes, Core, DenialQuestion, Denials, Ground, Inquiry, KINDS, Place};
use hopcheck_model::{Kind, Match};
use hopcheck_proof::Inquirer;
use hopcheck_tables::{Budget, Cube};

use super::excuses::{Excuser, Excuses};
use crate::area::{Area, Areas, disjoint};
use crate::store::Plane;

/// A sweep for denies is given up at this many times the work that was reckoned for it.
const SWEEP_OVERRUN: u64 = 256;

/// Adds the causes in some areas, which hold the scope and are in address order. Returns the parts
/// that it gave up on.
pub(super) fn search(
    plane: &Plane,
    core: &mut Core,
    (areas, excuses): (&[Area], Option<&Excuses>),
    known: &mut Causes,
) -> Areas {
    let excuser = excuses.map(|excuses| Excuser::new(plane, excuses));
    let ground = Ground {
        scope: plane.scope(),
        local: &plane.local,
        excuses: excuser.as_ref().map(|it| it as _),
        exits: plane.proof.as_ref().map(|proof| proof as _),
        fence: plane.fence(),
        fewest_broad: plane.settings.fewest_broad,
    };
    let (allowed, (asked, denials, left)) = (plane.budget.left() / 4, Default::default());
    let mut asker = Asker { plane, ground, areas, core, known, allowed, asked, denials, left };
    match &plane.proof {
        Some(proof) => proof.audit(&plane.tables, plane.scope(), &mut asker),
        None => {
            for root in Cube::ALL.dests(plane.tables.layers.vrf_slots()) {
                KINDS.into_iter().for_each(|kind| asker.ask(Inquiry::whole(root.into(), kind)));
            }
        }
    }
    disjoint(plane, asker.left.iter().flat_map(|it| Area::of(plane, it)).collect())
}

struct Asker<'a> {
    plane: &'a Plane,
    ground: Ground<'a>,
    /// No fault names a wider prefix than these.
    areas: &'a [Area],
    core: &'a mut Core,
    known: &'a mut Causes,
    /// The work that is left for all inquiries. Each may use half.
    allowed: u64,
    asked: HashSet<Inquiry>,
    /// By cube, and whether zones are trusted.
    denials: HashMap<(Cube, bool), DenialSweep>,
    /// What the core gave up on.
    left: Vec<Match>,
}

/// A cube is swept for its denies once searching for them has cost as much as that would.
enum DenialSweep {
    DueAfter(u64),
    Done(Denials),
}

impl Asker<'_> {
    fn lend<T>(&mut self, most: u64, work: impl FnOnce(&mut Self, &mut Budget) -> T) -> T {
        let most = most.min(self.plane.settings.search_limit).min(self.allowed / 2);
        let (done, used) = self.plane.budget.lend(most, |budget| work(self, budget));
        self.allowed -= used;
        done
    }

    /// Says whether that much work sufficed.
    fn attempt(&mut self, inquiry: Inquiry, most: u64) -> bool {
        let done = self.lend(most, |it, budget| {
            it.core.audit(&it.plane.tables, (it.ground, inquiry), it.known, budget)
        });
        done.is_ok()
    }

    fn search(&mut self, inquiry: Inquiry) {
        if !self.attempt(inquiry, u64::MAX) {
            self.left.push(inquiry.cube.matching());
        }
    }

    /// The inquiries that are left of one for a switch's denies. `None` leaves it as it is.
    fn narrowed(&mut self, inquiry: Inquiry) -> Option<Vec<Inquiry>> {
        let Inquiry {
            cube,
            kind: Kind::Inconsistent,
            place: Place::At(switch),
            is_outside: true,
            ..
        } = inquiry
        else {
            return None;
        };
        let (plane, key) = (self.plane, (cube, inquiry.trusts_zones));
        let (proved, sweeping) = plane.proof.as_ref().zip(plane.settings.sweeping)?;
        let question = DenialQuestion { cube, scope: plane.scope(), proved, unlike: &[], sweeping };
        let due = || DenialSweep::DueAfter(question.work(&plane.tables));
        if let DenialSweep::DueAfter(work) = *self.denials.entry(key).or_insert_with(due) {
            let allowed = self.allowed;
            if self.attempt(inquiry, work) {
                self.denials.insert(key, DenialSweep::DueAfter(work - (allowed - self.allowed)));
                return Some(Vec::new());
            }
            let unlike =
                &if inquiry.trusts_zones { Vec::new() } else { proved.unlike_their_zones(&cube) };
            let question = DenialQuestion { unlike, ..question };
            let most = question.work(&plane.tables) * SWEEP_OVERRUN;
            let swept =
                self.lend(most, |it, budget| it.core.denials(&plane.tables, question, budget));
            self.denials
                .insert(key, swept.map_or(DenialSweep::DueAfter(u64::MAX), DenialSweep::Done));
        }
        let DenialSweep::Done(denials) = &self.denials[&key] else { return None };
        let parts = denials.at(switch)?.into_iter().filter_map(|it| cube.and(&it.into()));
        let outside = parts.map(|cube| Inquiry { cube, is_inside: false, ..inquiry });
        Some(
            outside
                .chain(inquiry.is_inside.then_some(Inquiry { is_outside: false, ..inquiry }))
                .collect(),
        )
    }
}

impl Inquirer for Asker<'_> {
    fn ask(&mut self, whole: Inquiry) {
        let dest = whole.cube.dest().expect("it has one VRF and one family");
        let first = self.areas.partition_point(|it| it.dest.last() < dest.first());
        let near = self.areas[first..].iter().take_while(|it| it.dest.first() <= dest.last());
        for cube in near.filter_map(|it| whole.cube.and(&it.dest.into())) {
            let inquiry = Inquiry { cube, ..whole };
            if self.asked.insert(inquiry) {
                let parts = self.narrowed(inquiry).unwrap_or_else(|| vec![inquiry]);
                parts.into_iter().for_each(|part| self.search(part));
            }
        }
    }

    fn may_add(&mut self, inquiry: Inquiry) -> bool {
        self.lend(u64::MAX, |it, budget| {
            it.core.may_add(&it.plane.tables, (it.ground, inquiry), it.known, budget)
        })
    }

    fn known(&mut self) -> &mut Causes {
        self.known
    }
}
