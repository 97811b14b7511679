//! The classes that a diff has to walk, and their order.
//!
//! A header that no changed filter matches meets the same filters on both sides. So an area is swept once
//! as if none had changed, and then once for each one's match. In a single sweep, one changed entry would
//! leave every class that passes its ACL.

use std::cmp::Reverse;

use foldhash::HashMap;
use hopcheck_core::FilterEdits;
use hopcheck_model::Match;
use hopcheck_tables::{ActionId, Cube};

use crate::area::Area;
use crate::moved::Moved;
use crate::store::{Dest, LayerId, Plane, Rule, Side};
use crate::suspects;
use crate::walk::{Class, Walker};

/// An area's sweeps get this share of what is left of the step's budget.
const SWEEP_SHARE: u64 = 16;
/// The work suffices for so many classes, which therefore stay in address order.
const MOST_UNRANKED: usize = 256;
/// It would never suffice for more than these.
const MOST_RANKED: usize = 20_000;

struct Candidate {
    class: LayerId,
    /// The place of an area that holds all its headers that may shift.
    area: usize,
    /// How many classes the narrowest change that bears on it has left.
    breadth: usize,
}

/// Every class that may shift, once. If they are many, those of narrow changes come first, so that a dead
/// rack's own prefixes are listed before all that its entries have lost.
pub(super) fn classes<'a>(
    plane: &'a Plane,
    walker: &mut Walker,
) -> impl Iterator<Item = Class<'a>> + use<'a> {
    let mut search =
        Search { plane, walker, moved: Moved::new(plane), areas: Vec::new(), allowed: 0 };
    let mut all = Vec::from_iter(suspects::meets(plane).into_iter().flat_map(|it| search.area(it)));
    if all.len() > MOST_UNRANKED {
        all.sort_by_cached_key(|it| {
            if it.breadth < usize::MAX && is_singled_out(plane, it.class) { 1 } else { it.breadth }
        });
    }
    let areas = search.areas;
    all.into_iter().map(move |it| {
        let (dest, area) = (plane.dest_of(it.class), areas[it.area]);
        if dest.contains(area.dest) { area } else { Area { dest, ..area } }.first_class(plane)
    })
}

/// Whether the step wrote a route for this very prefix, or changed the ports of a switch that delivers it.
fn is_singled_out(plane: &Plane, class: LayerId) -> bool {
    let tables = &plane.tables;
    let is_replugged_exit = |Rule { switch, action }| {
        let edges = &tables.switch(switch).wiring(Side::After).edges;
        plane.delta().is_replugged(switch)
            && (action == ActionId::DELIVER
                || tables.ports(Side::After, switch, action).meets(edges))
    };
    !tables.delta.routes_of(class).is_empty() || plane.rules(class).any(is_replugged_exit)
}

struct Search<'a> {
    plane: &'a Plane,
    walker: &'a mut Walker,
    moved: Moved<'a>,
    areas: Vec<Area>,
    /// The work that is left for the sweeps of the present area.
    allowed: u64,
}

impl Search<'_> {
    /// In address order.
    fn area(&mut self, area: Area) -> Vec<Candidate> {
        let (plane, whole) = (self.plane, self.areas.len());
        let Some(cube) = area.first_class(plane).cube() else { return Vec::new() };
        self.areas.push(area);
        self.allowed = plane.budget.left() / SWEEP_SHARE;
        let edits = plane.delta().filters.iter();
        let mut parts =
            Vec::from_iter(edits.filter_map(|it| Cube::of(&it.filter.matching)?.and(&cube)));
        parts.sort_by_key(|it| (Reverse(it.prefix(area.dest.family()).length()), *it));
        parts.dedup();

        let mut found = HashMap::<LayerId, Candidate>::default();
        let mut add = |classes: Vec<LayerId>, area| {
            let breadth = classes.len();
            for class in classes {
                let widen =
                    |it: &mut Candidate| (it.area, it.breadth) = (whole, it.breadth.min(breadth));
                found.entry(class).and_modify(widen).or_insert(Candidate { class, area, breadth });
            }
        };
        if parts.contains(&cube) || !are_narrow(plane, &parts, &cube) {
            add(self.left(cube, FilterEdits::Seen), whole);
            for part in parts {
                let breadth = class_count(plane, &part);
                for class in classes_of(plane, &part).take_while(|_| breadth <= MOST_RANKED) {
                    found.entry(class).and_modify(|it| it.breadth = it.breadth.min(breadth));
                }
            }
        } else {
            add(self.left(cube, FilterEdits::Overlooked), whole);
            for part in parts {
                add(self.left(part, FilterEdits::Seen), self.areas.len());
                self.areas.push(Area { focus: focus_of(&part), ..area });
            }
        }
        // A sweep tells only whether anything is delivered, so it misses partial losses and moves.
        if class_count(plane, &cube) <= plane.settings.most_unswept {
            for class in classes_of(plane, &cube) {
                found
                    .entry(class)
                    .or_insert(Candidate { class, area: whole, breadth: usize::MAX })
                    .area = whole;
            }
        } else {
            let written = plane.delta().routes_within(area.dest).iter();
            for class in written.map(|it| plane.class_over(it.dest)) {
                found.entry(class).or_insert(Candidate { class, area: whole, breadth: usize::MAX });
            }
        }
        let mut found = Vec::from_iter(found.into_values());
        found.sort_by_cached_key(|it| plane.dest_of(it.class));
        found
    }

    /// Those of a cube's classes that a sweep leaves, or else the proof.
    fn left(&mut self, cube: Cube, edits: FilterEdits) -> Vec<LayerId> {
        let dest = dest_of(&cube);
        let mut classes = self.swept(cube, edits).unwrap_or_else(|| {
            self.moved.classes(Area { dest, focus: None }, cube, |_| true).map(|it| it.id).collect()
        });
        classes.sort_unstable();
        classes.dedup();
        classes
    }

    /// `None` if it can't be swept.
    fn swept(&mut self, cube: Cube, edits: FilterEdits) -> Option<Vec<LayerId>> {
        let plane = self.plane;
        let is_plain =
            plane.settings.shortcuts && !plane.is_edited() && !plane.rewrites.meets(dest_of(&cube));
        let sweeping = plane.settings.sweeping.filter(|_| is_plain && self.allowed > 0)?;
        let proof = plane.proof.as_ref()?;
        let (ground, leaks) = ((&plane.tables, plane.scope(), proof as _), proof.leaks(&cube));
        let (layers, used) = plane.budget.lend(self.allowed, |budget| {
            self.walker.core.shifting_classes(ground, (cube, &leaks), edits, sweeping, budget)
        });
        self.allowed -= used;
        Some(layers.ok()?.iter().map(|&it| plane.class_over(plane.dest_of(it))).collect())
    }
}

/// Whether sweeping each part costs no more than sweeping the whole twice.
fn are_narrow(plane: &Plane, parts: &[Cube], whole: &Cube) -> bool {
    let classes: usize = parts.iter().map(|it| class_count(plane, it)).sum();
    classes <= 2 * (class_count(plane, whole) + plane.settings.fewest_broad)
}

fn class_count(plane: &Plane, cube: &Cube) -> usize {
    let (layers, dest) = (&plane.tables.layers, dest_of(cube));
    1 + layers.count_inside(dest, layers.over(dest), usize::MAX)
}

fn classes_of(plane: &Plane, cube: &Cube) -> impl Iterator<Item = LayerId> {
    [plane.class_over(dest_of(cube))].into_iter().chain(plane.classes_inside(dest_of(cube)))
}

fn dest_of(cube: &Cube) -> Dest {
    cube.dest().expect("it lies in an area")
}

/// `None` if it limits only the VRF and `dst`.
fn focus_of(cube: &Cube) -> Option<Match> {
    let all = cube.matching();
    let src = all.src.filter(|it| it.mask != 0);
    Some(Match { vrf: None, dst: None, src, ..all }).filter(|it| *it != Match::ANY)
}
