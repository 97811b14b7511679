//! What a diff lists when far more classes shift than it could ever walk, as when an entry loses everything.
//!
//! It would be incomplete after all its work too. So it spends little, and first on what each change of the step
//! is about. A few classes that are spread over the step's areas tell whether it is such a diff.

use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use hopcheck_model::{Action, Match};
use hopcheck_tables::{ActionId, User};

use super::Diff;
use super::candidates::MOST_RANKED;
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Dest, Plane, Side};
use crate::suspects;
use crate::walk::{Class, Walker};

/// So many classes are tried, and at least so many of those must shift.
const PROBES: usize = 16;
const FEWEST_SHIFTING: usize = 4;
/// A filter or a route with no longer a prefix is tried on those classes, since its own class may be unused.
const BROAD_LENGTH: u8 = 8;
/// The examples get this share of a step's work, and a unit more for each so many rules.
const STEP_SHARE: u64 = 256;
const RULES_PER_UNIT: u64 = 2;
/// Once a class has taken more than this share of that, single headers stand for the classes.
const EXACT_SHARE: u64 = 32;

impl Diff {
    /// Does nothing and returns false, unless too many classes shift.
    pub(super) fn settles_for_examples(&mut self, plane: &Plane, walker: &mut Walker) -> bool {
        let (areas, layers) = (suspects::meets(plane), &plane.tables.layers);
        let inside = |it: &Area| layers.count_inside(it.dest, layers.over(it.dest), usize::MAX);
        let own: usize = areas.iter().map(|it| 1 + inside(it)).sum();
        // What concerns all of this shard is likely to concern the others too.
        let is_broad =
            plane.narrowed.is_none() && areas.iter().any(|it| it.dest.prefix.length() == 0);
        let share = own as f64 / layers.len().max(own).max(1) as f64;
        let touched = own.max((self.all_classes as f64 * share) as usize * usize::from(is_broad));
        if touched <= MOST_RANKED {
            return false;
        }
        let all = || {
            areas.iter().flat_map(|area| {
                let inside = plane.classes_inside(area.dest).map(|it| plane.dest_of(it));
                [area.dest].into_iter().chain(inside)
            })
        };
        let probes = all()
            .skip(own / PROBES / 2)
            .step_by(own.div_ceil(PROBES))
            .filter_map(|it| class_at(plane, &areas, it));
        let (probes, mut probed, mut kinds) =
            (Vec::from_iter(probes), Diff::default(), broad_matches(plane));
        let is_hopeless = kinds.any(|matching| {
            let (mut tried, mut shifting) = (0, 0);
            // Those that are far apart come first.
            for class in
                (0..FEWEST_SHIFTING).flat_map(|it| probes.iter().skip(it).step_by(FEWEST_SHIFTING))
            {
                if shifting == FEWEST_SHIFTING || shifting == 0 && tried == FEWEST_SHIFTING {
                    break;
                }
                tried += 1;
                shifting += usize::from(probed.try_a_header(walker, class, &matching));
            }
            shifting == FEWEST_SHIFTING && touched * shifting / tried > MOST_RANKED
        });
        if !is_hopeless {
            return false;
        }
        let allowed = plane.settings.step_work / STEP_SHARE + plane.size() as u64 / RULES_PER_UNIT;
        let end = plane.budget.left().saturating_sub(allowed / 2);
        for matching in kinds.take_while(|_| plane.budget.left() > end) {
            probes.iter().step_by(PROBES / 2).find(|it| probed.try_a_header(walker, it, &matching));
        }

        let (start, mut seen, mut tried) =
            (plane.budget.left(), HashSet::default(), HashSet::default());
        let (mut is_exact, mut is_cut_short) = (true, false);
        for (dest, matching) in named(plane).chain(all().map(|it| (it, Match::ANY))) {
            let spent = start - plane.budget.left();
            is_cut_short = spent > allowed || self.is_unwanted.load(Relaxed);
            if is_cut_short {
                break;
            }
            let Some(class) = class_at(plane, &areas, dest) else { continue };
            // Sets of headers take most of the work, where ACLs are long.
            is_exact = is_exact
                && spent < allowed / 2
                && (!seen.insert(class.dest)
                    || self.attempt(walker, &class, &class, allowed / EXACT_SHARE));
            if !is_exact && tried.insert((class.dest, matching)) {
                self.try_a_header(walker, &class, &matching);
            }
        }
        self.incomplete |= is_cut_short || !is_exact;
        // The probes show what is so for most classes.
        probed.shifts.retain(|key, _| self.incomplete && !self.shifts.contains_key(key));
        self.shifts.append(&mut probed.shifts);
        true
    }

    /// Says whether the least header of the class that meets a match shifts.
    fn try_a_header(&mut self, walker: &mut Walker, class: &Class, matching: &Match) -> bool {
        super::begin(walker, class);
        let header = class.meeting(matching).and_then(|it| it.pick(&mut walker.bdd, Set::ALL));
        header.is_some_and(|it| self.compare(walker, &class.only(&it), class))
    }
}

/// Any header, and then the matches of the first filters that the step wrote for many destinations.
fn broad_matches(plane: &Plane) -> impl Iterator<Item = Match> {
    let mut all = Vec::from_iter(plane.delta().filters.iter().map(|it| &it.filter));
    all.retain(|it| it.matching.dst.is_none_or(|it| it.enclosing().length() <= BROAD_LENGTH));
    all.sort_by_key(|it| it.action == Action::Permit);
    [Match::ANY].into_iter().chain(all.into_iter().take(PROBES).map(|it| it.matching))
}

/// The class that holds a prefix, as far as it lies in one of the areas. Those are in address order.
fn class_at<'a>(plane: &'a Plane, areas: &[Area], dest: Dest) -> Option<Class<'a>> {
    let area = *areas[..areas.partition_point(|it| it.dest <= dest)].last()?;
    let own = plane.dest_of(plane.class_over(dest));
    let dest = area.dest.contains(dest).then_some(own)?;
    Some(if dest.contains(area.dest) { area } else { Area { dest, ..area } }.first_class(plane))
}

/// In turn, the destinations of a filter that the step wrote, of a route that it wrote, and of a route that
/// delivers on a switch whose ports it changed. Of each sort, single hosts come last.
fn named(plane: &Plane) -> impl Iterator<Item = (Dest, Match)> {
    let (tables, delta) = (&plane.tables, plane.delta());
    let matches = delta.filters.iter().map(|it| &it.filter.matching);
    let filtered = matches.flat_map(|own| Area::of(plane, own).map(|it| (it.dest, *own)));
    let exits = tables.delta.rewired.iter().flat_map(|&id| {
        let (switch, edges) = (tables.switch(id), &tables.switch(id).wiring(Side::After).edges);
        let delivers = |it: &ActionId| {
            *it == ActionId::DELIVER || tables.ports(Side::After, id, *it).meets(edges)
        };
        let actions = Vec::from_iter(switch.actions.iter().map(|it| it.0).filter(delivers));
        actions.into_iter().flat_map(move |it| tables.unsorted_users(id, it))
    });
    let exits = exits.filter_map(|user| match user {
        User::Route(layer) => Some(plane.dest_of(layer)),
        User::Filter(_) => None,
    });
    let sorts: [Vec<(Dest, Match)>; 3] = [
        filtered.collect(),
        delta.routes.iter().map(|it| (it.dest, Match::ANY)).collect(),
        exits.map(|it| (it, Match::ANY)).collect(),
    ];
    let is_few_classes =
        |dest: Dest| !dest.is_root() && tables.layers.has_fewer_inside(dest, PROBES);
    let mut all = Vec::new();
    for mut own in sorts {
        own.sort_unstable_by_key(|it| (it.0.is_host(), *it));
        own.dedup();
        own.retain(|it| it.0.prefix.length() > BROAD_LENGTH || is_few_classes(it.0));
        all.extend(own.into_iter().enumerate());
    }
    all.sort_by_key(|it| it.0);
    all.into_iter().map(|it| it.1)
}
