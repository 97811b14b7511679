//! The *riders* of a step: destinations whose packets may be rewritten into what it touches.

use std::collections::BTreeMap;

use hopcheck_model::{Match, SwitchId, Target};

use super::Probe;
use crate::judge::Area;
use crate::kinds::Kinds;
use crate::store::{Dest, Plane};

/// What a step may do to some riders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Harm {
    /// Those of which it may bring a new finding.
    pub kinds: Kinds,
    /// If known, the only switches whose rewrites may lead to a changed state, sorted.
    pub ingress: Option<Vec<SwitchId>>,
}

impl Harm {
    pub const ANY: Harm = Harm { kinds: Kinds::all(), ingress: None };

    /// Says whether it grew.
    fn add(&mut self, other: &Harm) -> bool {
        let had = (self.kinds, self.ingress.as_ref().map(Vec::len));
        self.kinds |= other.kinds;
        match (&mut self.ingress, &other.ingress) {
            (Some(own), Some(more)) if own != more => {
                own.extend(more);
                own.sort_unstable();
                own.dedup();
            }
            (own, None) => *own = None,
            _ => {}
        }
        had != (self.kinds, self.ingress.as_ref().map(Vec::len))
    }
}

/// What the open step touches, in the shard's scope or not.
fn touched(plane: &Plane) -> Vec<Area> {
    let delta = &plane.delta;
    let matches = if delta.everywhere { &[Match::ANY][..] } else { &delta.matches };
    let mut areas: Vec<Area> = matches.iter().flat_map(|it| areas_of(plane, it)).collect();
    let routes = delta.routes.chunk_by(|a, b| a.dest == b.dest).filter(|_| !delta.everywhere);
    areas.extend(routes.map(|edits| Area { dest: edits[0].dest, focus: None }));
    areas
}

fn areas_of(plane: &Plane, matching: &Match) -> impl Iterator<Item = Area> {
    let focus = Some(Match { vrf: None, dst: None, ..*matching });
    let dests = Target::around(matching).flat_map(|target| dests(plane, target));
    dests.map(move |dest| Area { dest, focus })
}

fn dests(plane: &Plane, target: Target) -> impl Iterator<Item = Dest> + use<> {
    target.vrfs(plane.network().vrf_slots()).map(move |vrf| Dest { vrf, prefix: target.dst })
}

/// Whether the area holds one of the network's outer headers, going by their other fields.
fn may_hold_outer(plane: &Plane, area: &Area) -> bool {
    let outer = plane.rewrites.outer_fields(area.dest.family());
    outer.is_some_and(|outer| area.focus.is_none_or(|focus| focus.overlaps(&outer)))
}

/// Whether a rewrite may give a packet a header in the area.
fn is_target(plane: &Plane, area: &Area) -> bool {
    may_hold_outer(plane, area) && plane.rewrites.ends_in(area.dest).next().is_some()
        || plane.rewrites.ties_meeting(area.dest).next().is_some()
}

/// Whether the open step may alter what happens to a packet after a rewrite.
pub(crate) fn is_entangled(plane: &Plane) -> bool {
    touched(plane).iter().any(|area| is_target(plane, area))
}

/// The open step's riders, in the shard's scope or not. Without a probe, it harms all that it touches.
pub(crate) fn riders(plane: &Plane, probe: Option<&mut Probe>) -> BTreeMap<Dest, Harm> {
    if !plane.delta.entangled {
        return BTreeMap::new();
    }
    close_over(plane, touched(plane), probe)
}

/// Areas of the scope that hold all of the open step's riders.
pub(crate) fn rider_areas(plane: &Plane) -> impl Iterator<Item = Area> {
    in_scope(plane, riders(plane, None))
}

/// The open step's riders, less those that meet it only in tunnels to ends that don't count.
pub(crate) fn riders_through(
    plane: &Plane,
    mut counts: impl FnMut(Dest) -> bool,
) -> impl Iterator<Item = Dest> {
    let mut parts = Vec::new();
    for area in touched(plane).into_iter().take_while(|_| plane.delta.entangled) {
        let ends = plane.rewrites.ends_in(area.dest).map(|it| it.0).filter(|&end| counts(end));
        let ties = plane.rewrites.ties_meeting(area.dest);
        let ties = ties.map(|(prefix, _)| area.dest.max(Dest { prefix, ..area.dest }));
        parts.extend(ends.chain(ties).map(|dest| Area { dest, ..area }));
    }
    close_over(plane, parts, None).into_keys()
}

/// Areas of the scope that hold all headers that may be rewritten into the match.
pub(crate) fn riding_on(plane: &Plane, matching: &Match) -> impl Iterator<Item = Area> {
    let areas = areas_of(plane, matching).take_while(|_| !plane.rewrites.is_empty());
    in_scope(plane, close_over(plane, areas.collect(), None))
}

fn in_scope(plane: &Plane, riders: BTreeMap<Dest, Harm>) -> impl Iterator<Item = Area> {
    let dests = riders.into_keys().filter(|dest| plane.scope.touches(dest.vrf, dest.prefix));
    dests.map(|dest| Area { dest, focus: None })
}

fn close_over(
    plane: &Plane,
    touched: Vec<Area>,
    probe: Option<&mut Probe>,
) -> BTreeMap<Dest, Harm> {
    let mut closure = Closure { plane, probe, riders: BTreeMap::new(), pending: Vec::new() };
    touched.iter().for_each(|area| closure.follow(area, None));
    while let Some(dest) = closure.pending.pop() {
        let ridden = closure.riders[&dest].clone();
        closure.follow(&Area { dest, focus: None }, Some(&ridden));
    }
    closure.riders
}

struct Closure<'a, 'w, 'p> {
    plane: &'a Plane,
    probe: Option<&'a mut Probe<'w, 'p>>,
    riders: BTreeMap<Dest, Harm>,
    /// The riders whose harm has grown since their own riders were found.
    pending: Vec<Dest>,
}

impl Closure<'_, '_, '_> {
    /// Adds those that are rewritten into an area. It is touched by the step, or else a rider with this harm.
    fn follow(&mut self, area: &Area, ridden: Option<&Harm>) {
        let rewrites = &self.plane.rewrites;
        let parts = may_hold_outer(self.plane, area).then(|| {
            let probe = self.probe.as_mut().filter(|_| ridden.is_none());
            probe.and_then(|it| it.tunnelled_parts(area.dest)).unwrap_or(vec![area.dest])
        });
        for (end, sources) in parts.into_iter().flatten().flat_map(|part| rewrites.ends_in(part)) {
            let harm = self.probe.as_mut().map_or(Some(Harm::ANY), |it| it.harm_to(end, ridden));
            if let Some(harm) = harm {
                sources.for_each(|source| self.add(source, &harm));
            }
        }
        let ignores_marks = self.probe.as_ref().is_some_and(|it| it.ignores_marks);
        for (prefix, ties) in rewrites.ties_meeting(area.dest) {
            let ties = ties.filter(|tie| !(ignores_marks && tie.is_mark));
            if ties.clone().next().is_none() {
                continue;
            }
            let part = area.dest.max(Dest { prefix, ..area.dest });
            let harmed = match &mut self.probe {
                Some(probe) => probe.harm_within(part, ridden),
                None => vec![(part, Harm::ANY)],
            };
            for (harmed, harm) in &harmed {
                for tie in ties.clone() {
                    let dst = if tie.keeps_address { harmed.prefix } else { tie.source.dst };
                    // A filter for any VRF leaves a packet in the one that it had.
                    let vrf = tie.source.vrf.or(tie.keeps_vrf.then_some(harmed.vrf));
                    let anywhere = tie.is_carried.then_some(Harm { ingress: None, ..*harm });
                    self.add(Target { vrf, dst }, anywhere.as_ref().unwrap_or(harm));
                }
            }
        }
    }

    fn add(&mut self, source: Target, harm: &Harm) {
        for dest in dests(self.plane, source) {
            self.plane.budget.charge(1);
            let grew = self.riders.get_mut(&dest).is_none_or(|known| known.add(harm));
            self.riders.entry(dest).or_insert_with(|| harm.clone());
            self.pending.extend(grew.then_some(dest));
        }
    }
}
