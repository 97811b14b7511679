//! Puts the proof's inquiries to the core, on the audit's budget.
//!
//! It goes in rounds, so dear inquiries hide no plain fault even if the budget runs out.

use std::collections::BTreeSet;

use hopcheck_core::{Causes, Core, DenialSweeps, Ground, Inquiry, KINDS};
use hopcheck_model::{Kind, SwitchId};
use hopcheck_proof::Inquirer;
use hopcheck_tables::{Budget, Cube, Dest, Side, Tables};

use super::excuses::{Excuser, Excuses};
use crate::area::{Area, Areas, disjoint};
use crate::store::Plane;

/// The search gets a step's work, which takes 10 to 15 s, and as much again for each so many rules.
const RULES_PER_ALLOWANCE: u64 = 24_000_000;
/// Past so many unfinished inquiries, all of a further one's VRF and family is given up.
const MOST_LEFT: usize = 100_000;
/// Each round allows an inquiry this many times the work of the last.
const GROWTH: u64 = 8;
/// The first allows it this share of all the work.
const FIRST_SHARE: u64 = 512;

/// Adds the causes of some kinds in some areas, which hold the scope and are in address order. Returns the parts
/// that it gave up on.
pub(super) fn search(
    plane: &Plane,
    core: &mut Core,
    (areas, excuses): (&[Area], Option<&Excuses>),
    kinds: &[Kind],
    known: &mut Causes,
) -> Areas {
    let excuser = excuses.map(|excuses| Excuser::new(plane, excuses));
    let rules = (plane.tables.route_count() + plane.tables.filter_count()) as u64;
    let first = plane.settings.step_work;
    let allowed = first.saturating_add(first.saturating_mul(rules) / RULES_PER_ALLOWANCE);
    let sweeps = plane.proof.as_ref().zip(plane.settings.sweeping);
    let sweeps = sweeps.map(|(proof, sweeping)| DenialSweeps::new(proof, sweeping, allowed / 2));
    let ground = Ground {
        scope: plane.scope(),
        local: &plane.local,
        excuses: excuser.as_ref().map(|it| it as _),
        exits: plane.proof.as_ref().map(|proof| proof as _),
        fence: plane.fence(),
        fewest_broad: plane.settings.fewest_broad,
        sweeps: sweeps.as_ref(),
        is_entered: &entered(&plane.tables),
    };
    let (left, abandoned) = Default::default();
    let mut asker = Asker { plane, ground, areas, kinds, core, known, allowed, left, abandoned };
    match &plane.proof {
        Some(proof) => proof.audit(&plane.tables, plane.scope(), &mut asker),
        None => {
            for root in Cube::ALL.dests(plane.tables.layers.vrf_slots()) {
                KINDS.into_iter().for_each(|kind| asker.ask(Inquiry::whole(root.into(), kind)));
            }
        }
    }
    asker.finish();
    let left = asker
        .left
        .iter()
        .map(|it| it.inquiry.cube)
        .chain(asker.abandoned.into_iter().map(Cube::from));
    let left = Vec::from_iter(left.map(|it| it.matching()));
    disjoint(plane, left.iter().flat_map(|it| Area::of(plane, it)).collect())
}

/// By switch, whether live links join it to an entry.
fn entered(tables: &Tables) -> Vec<bool> {
    let wiring = |id| tables.switch(id).wiring(Side::After);
    let mut is_entered = Vec::from_iter(tables.switch_ids().map(|it| wiring(it).has_entries()));
    let mut rest = Vec::from_iter(tables.switch_ids().filter(|it| is_entered[it.index()]));
    while let Some(own) = rest.pop().map(wiring) {
        for (peer, _) in own.live_links().iter().map(|link| own.peer(link)) {
            rest.extend((!std::mem::replace(&mut is_entered[peer.index()], true)).then_some(peer));
        }
    }
    is_entered
}

struct Asker<'a> {
    plane: &'a Plane,
    ground: Ground<'a>,
    /// No fault names a wider prefix than these.
    areas: &'a [Area],
    kinds: &'a [Kind],
    core: &'a mut Core,
    known: &'a mut Causes,
    /// The work that is left for all inquiries. Each may use half.
    allowed: u64,
    /// Those that aren't finished.
    left: Vec<Unfinished>,
    abandoned: BTreeSet<Dest>,
}

struct Unfinished {
    inquiry: Inquiry,
    others: Vec<SwitchId>,
}

impl Asker<'_> {
    fn lend<T>(&mut self, most: u64, work: impl FnOnce(&mut Self, &mut Budget) -> T) -> T {
        let most = most.min(self.plane.settings.search_limit).min(self.allowed / 2);
        let (done, used) = self.plane.budget.lend(most, |budget| work(self, budget));
        let overrun = std::mem::take(&mut self.core.counts.overrun);
        self.allowed = self.allowed.saturating_sub(used + overrun);
        done
    }

    /// Says whether that much work sufficed.
    fn attempt(&mut self, inquiry: Inquiry, others: &[SwitchId], most: u64) -> bool {
        let done = self.lend(most, |it, budget| {
            it.core.audit(&it.plane.tables, (it.ground, inquiry), others, it.known, budget)
        });
        done.is_ok()
    }

    fn finish(&mut self) {
        let mut most = self.allowed / FIRST_SHARE;
        while !self.left.is_empty() && most <= self.allowed / 2 {
            most = most * GROWTH + 1;
            let mut left = std::mem::take(&mut self.left);
            left.retain(|it| !self.attempt(it.inquiry, &it.others, most));
            self.left = left;
        }
    }
}

impl Inquirer for Asker<'_> {
    fn ask_with(&mut self, whole: Inquiry, others: &[SwitchId]) {
        if !self.seeks(whole.kind) {
            return;
        }
        let dest = whole.cube.dest().expect("it has one VRF and one family");
        let first = self.areas.partition_point(|it| it.dest.last() < dest.first());
        let near = self.areas[first..].iter().take_while(|it| it.dest.first() <= dest.last());
        for cube in near.filter_map(|it| whole.cube.and(&it.dest.into())) {
            let inquiry = Inquiry { cube, ..whole };
            match self.attempt(inquiry, others, self.allowed / FIRST_SHARE) {
                true => {}
                false if self.left.len() < MOST_LEFT => {
                    self.left.push(Unfinished { inquiry, others: others.to_vec() })
                }
                false => _ = self.abandoned.insert(Dest::root(dest.vrf, dest.family())),
            }
        }
    }

    fn may_add(&mut self, inquiry: Inquiry) -> bool {
        self.lend(u64::MAX, |it, budget| {
            it.core.may_add(&it.plane.tables, (it.ground, inquiry), it.known, budget)
        })
    }

    fn deniers(&self, cube: &Cube) -> Option<Vec<SwitchId>> {
        self.ground.sweeps?.deniers(&self.plane.tables, cube, true)
    }

    fn can_afford(&mut self, work: usize) -> bool {
        self.lend(self.allowed / FIRST_SHARE, |_, budget| budget.spend(work).is_ok())
    }

    fn known(&mut self) -> &mut Causes {
        self.known
    }

    fn seeks(&self, kind: Kind) -> bool {
        self.kinds.contains(&kind)
    }
}
