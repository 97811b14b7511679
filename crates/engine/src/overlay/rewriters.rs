//! The switches that rewrite a class, and those whose rewrites bring its packets back.

use hopcheck_model::{Rewrite, SwitchId};
use smallvec::SmallVec;

use crate::chart::steering;
use crate::store::{Dest, Side, end_of, is_mark, only_tunnels};
use crate::walk::{Class, Fans, Target};

pub(super) type Switches = SmallVec<[SwitchId; 16]>;

/// The switches at which a rewrite may act on a class's packets as they start, on either side of
/// the open step, sorted and distinct. It may leave out those that only decapsulate.
pub(crate) fn rewriters(class: &Class) -> Switches {
    let plane = class.plane;
    let mut switches = Switches::new();
    if plane.rewrites.is_empty() {
        return switches;
    }
    for level in class.levels.iter().filter(|it| plane.rewrites.of_prefix(it.dest).is_some()) {
        let before = level.edits.iter().filter_map(|edit| Some((edit.switch, edit.before?)));
        let rules = level.rules.iter().map(|rule| (rule.switch, rule.action)).chain(before);
        switches
            .extend(rules.filter(|it| plane.actions.get(it.1).rewrite().is_some()).map(|it| it.0));
    }
    let filters = plane.rewrites.filters_meeting(class.dest);
    switches.extend(filters.filter(|it| class.restrict(&it.1.matching).is_some()).map(|it| it.0));
    plane.budget.charge(switches.len());
    switches.sort_unstable();
    switches.dedup();
    switches.retain(|&mut switch| plane.delta.edited || plane.network().has_switch(switch));
    switches
}

/// Whether there are surely no more [`rewriters`] than this, at a cost that doesn't grow with them.
pub(crate) fn has_few_rewriters(class: &Class, most: usize) -> bool {
    let rewrites = &class.plane.rewrites;
    let levels = class.levels.iter().filter_map(|level| rewrites.of_prefix(level.dest));
    let routes: usize = levels.map(|own| own.rules as usize).sum();
    routes <= most && rewrites.filters_meeting(class.dest).nth(most - routes).is_none()
}

/// Whether a rewrite may act on the class at one switch, on either side.
pub(crate) fn rewrites_at(class: &Class, switch: SwitchId) -> bool {
    [Side::Before, Side::After].into_iter().any(|side| {
        let config = class.plane.view(side).config(switch);
        route_rewrite(class, side, switch).is_some()
            || !config.plain_doors
                && steering(config, class.dest).any(|filter| filter.action.rewrite().is_some())
    })
}

fn route_rewrite<'p>(class: &Class<'p>, side: Side, switch: SwitchId) -> Option<&'p Rewrite> {
    class.plane.actions.get(class.action(side, switch)?).rewrite()
}

/// The switches whose rewrites may make the class's packets reappear, as they were, on one of these
/// after the open step. One that only hands them to its own routes isn't among them, and one may
/// come twice.
pub(crate) fn reappearing<'a>(
    class: &'a Class,
    fans: &'a mut Fans,
    at: &'a [SwitchId],
) -> impl Iterator<Item = SwitchId> {
    let (plane, view) = (class.plane, class.plane.view(Side::After));
    // A header that has been changed is never the same again, unless something leads back to it.
    let is_target = plane.rewrites.ties_meeting(class.dest).next().is_some();
    let may_land = move |&end: &Dest| {
        plane.rewrites.meets(end) || {
            let underlay = Class::over(plane, end);
            at.iter().any(|&it| route_rewrite(&underlay, Side::After, it).is_some())
        }
    };
    let routes = class.levels.iter().filter_map(move |level| {
        let own = plane.rewrites.of_prefix(level.dest)?;
        let landing: SmallVec<[Dest; 2]> = own.ends().filter(may_land).collect();
        (!landing.is_empty() || is_target && own.others > 0).then_some((level, landing))
    });
    let routes = routes.flat_map(move |(level, landing)| {
        level.rules.iter().filter_map(move |rule| {
            let rewrite = plane.actions.get(rule.action).rewrite()?;
            let may = match only_tunnels(rewrite, Some(class.dest.vrf)) {
                true => rewrite.encap.iter().any(|outer| landing.contains(&end_of(outer))),
                false => is_target,
            };
            let acts = may && class.action(Side::After, rule.switch) == Some(rule.action);
            acts.then_some((rule.switch, rewrite))
        })
    });
    let filters = plane.rewrites.filters_meeting(class.dest).filter_map(move |(switch, filter)| {
        let rewrite = filter.action.rewrite().filter(|it| is_target || !it.encap.is_empty())?;
        (!is_mark(filter)).then_some(())?;
        class.restrict(&filter.matching).map(|_| (*switch, rewrite))
    });
    let goes_on = move |&(switch, rewrite): &(SwitchId, &Rewrite)| match &rewrite.then {
        _ if !view.network.has_switch(switch) => false,
        None => rewrite.set.vrf.is_some() || rewrite.set.dst.is_some() || !rewrite.encap.is_empty(),
        Some(then) => {
            let fan = fans.of_action(view, switch, then, None);
            fans.spokes(fan).any(|spoke| matches!(spoke.to, Target::Door(_)))
        }
    };
    routes.chain(filters).filter(goes_on).map(|it| it.0)
}
