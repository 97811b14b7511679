//! The classes with rewrites that a step touches as their packets start.

use std::ops::ControlFlow;

use hopcheck_model::{Action, SwitchId};

use crate::judge::Area;
use crate::store::{ActionId, ClassId, Dest, Plane, Sided};
use crate::walk::{Class, Target, Walker};

/// The parts of an area that a rewrite may act on. They may nest.
fn under_rewrites(plane: &Plane, area: Area) -> impl Iterator<Item = Area> {
    plane.rewrites.prefixes_meeting(area.dest).map(move |prefix| {
        match prefix.covers(area.dest.prefix) {
            true => area,
            false => Area { dest: Dest { prefix, ..area.dest }, ..area },
        }
    })
}

/// Disjoint parts of one of the open step's areas, outside which no path both passes a rewrite and
/// begins at an entry that can come to a changed state with the starting header.
pub(crate) fn direct_areas(
    plane: &Plane,
    walker: &mut Walker,
    area: Area,
) -> ControlFlow<(), Vec<Area>> {
    let is_many = under_rewrites(plane, area).nth(plane.settings.fewest_together * 4).is_some();
    if is_many {
        walker.sketcher.pace.allow_slow()?;
    }
    let narrower = (is_many && plane.settings.shortcuts && !plane.delta.edited)
        .then(|| in_use(plane, walker, area.dest));
    let dests = narrower.flatten().inspect(|_| walker.hits.overlay_by_switch += 1);
    let parts = dests.unwrap_or(vec![area.dest]).into_iter().filter_map(|dest| {
        match dest.contains(area.dest) {
            true => Some(area),
            false => area.dest.contains(dest).then_some(Area { dest, ..area }),
        }
    });
    let mut areas: Vec<Area> = parts.flat_map(|part| under_rewrites(plane, part)).collect();
    areas.sort_unstable_by_key(|area| area.dest);
    areas.dedup_by(|inside, around| around.dest.contains(inside.dest));
    ControlFlow::Continue(areas)
}

/// The prefixes that the step wrote, and those for which a switch with other filters or ports than it
/// had sends packets on, or is sent them. `None` if that may be so for any.
///
/// For any other destination such a switch ends every path itself, and only its own entries meet its
/// `in` filters. No rewrite has a part in that.
fn in_use(plane: &Plane, walker: &mut Walker, within: Dest) -> Option<Vec<Dest>> {
    let (delta, views) = (&plane.delta, Sided::from_fn(|side| plane.view(side)));
    let filters_forward = |switch: SwitchId| {
        [views.before, views.after].iter().any(|view| view.config(switch).may_steer(within))
    };
    let mut dests: Vec<Dest> = delta.routes.iter().map(|edit| edit.dest).collect();
    for &switch in &delta.replugged {
        (!filters_forward(switch)).then_some(())?;
        dests.extend(routes_of(plane, switch, within).filter_map(|(dest, action)| {
            let action = plane.actions.get(action).forwarding();
            let Sided { before, after } =
                Sided::from_fn(|side| views[side].live_ports(switch, action, None));
            (!before.eq(after)).then_some(dest)
        }));
    }
    for &switch in &delta.refiltered {
        (!filters_forward(switch)).then_some(())?;
        let ends_here =
            |action| matches!(action, &Action::Deliver | &Action::Deny | &Action::Discard);
        let own = routes_of(plane, switch, within).filter(|it| !ends_here(plane.actions.get(it.1)));
        dests.extend(own.map(|(dest, _)| dest));
        for &peer in views.after.config(switch).peers.iter() {
            (!filters_forward(peer)).then_some(())?;
            dests.extend(routes_of(plane, peer, within).filter_map(|(dest, action)| {
                let fan = walker.fans.of_route(views.after, peer, Some(action));
                let mut spokes = walker.fans.spokes(fan);
                let sends =
                    spokes.any(|it| matches!(it.to, Target::Door(door) if door.switch == switch));
                let rewrite = plane.actions.get(action).rewrite();
                (sends || rewrite.is_some_and(|it| it.then.is_some())).then_some(dest)
            }));
        }
    }
    Some(dests)
}

/// A switch's routes that hold the destinations or lie inside them, and perhaps a few more.
fn routes_of(
    plane: &Plane,
    switch: SwitchId,
    within: Dest,
) -> impl Iterator<Item = (Dest, ActionId)> {
    let (routes, leaves) = (&plane.routes, plane.routes.leaves());
    let ranks = leaves.ranks_between(within.first(), within.last());
    let column = leaves.column(switch);
    let column = &column[column.partition_point(|cell| leaves.rank(cell.block) < ranks.start)..];
    let cells = column.iter().take_while(move |cell| leaves.rank(cell.block) < ranks.end);
    let inside = cells.flat_map(|cell| cell.leaves()).map(ClassId::Leaf);
    let inside = inside.chain(routes.trunks_in(within).map(ClassId::Trunk));
    let around =
        Class::over(plane, within).levels.into_iter().map(|level| (level.dest, level.rules));
    let all = around.chain(inside.map(|id| routes.dest_and_rules(id)));
    all.filter_map(move |(dest, rules)| Some((dest, rules.get(switch)?)))
}
