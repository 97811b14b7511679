//! The switches that rewrite a class, and those whose rewrites bring its packets back.

use hopcheck_model::{Match, Rewrite, SwitchId};
use smallvec::SmallVec;

use crate::store::{Dest, Side, end_of, is_mark, only_tunnels};
use crate::walk::{Class, EcmpSets, Target};

type Switches = SmallVec<[SwitchId; 16]>;

/// The switches at which a rewrite may act on a class's packets as they start, on either side of
/// the open step, sorted and distinct. It may leave out those that only decapsulate.
pub(crate) fn rewriters(class: &Class) -> Switches {
    let plane = class.plane;
    let mut switches = Switches::new();
    if plane.rewrites.is_empty() {
        return switches;
    }
    for level in class.levels.iter().filter(|it| plane.rewrites.of_prefix(it.dest).is_some()) {
        let before = level.rerouted().filter_map(|switch| level.get(Side::Before, switch));
        let rules = level.rules().chain(before);
        switches.extend(rules.filter(|&it| plane.rewrite(it).is_some()).map(|it| it.switch));
    }
    let filters = plane.rewrites.filters_meeting(class.dest);
    switches.extend(filters.filter(|it| class.restrict(&it.1.matching).is_some()).map(|it| it.0));
    plane.budget.charge(switches.len());
    switches.sort_unstable();
    switches.dedup();
    switches.retain(|&mut switch| plane.is_edited() || plane.network().has_switch(switch));
    switches
}

/// Whether a rewrite may act on the class at one switch, on either side.
pub(crate) fn rewrites_at(class: &Class, switch: SwitchId) -> bool {
    let (plane, headers) = (class.plane, Match::route(class.dest.vrf, class.dest.prefix));
    Side::BOTH.into_iter().any(|side| {
        let steering = plane.view(side).steering(switch, &headers);
        route_rewrite(class, side, switch).is_some()
            || steering.iter().any(|filter| plane.rewrite(filter.rule).is_some())
    })
}

fn route_rewrite<'p>(class: &Class<'p>, side: Side, switch: SwitchId) -> Option<&'p Rewrite> {
    class.plane.rewrite(class.action(side, switch)?)
}

/// The switches whose rewrites may make the class's packets reappear, as they were, on one of these
/// after the open step. One that only hands them to its own routes isn't among them, and one may
/// come twice.
pub(crate) fn reappearing<'a>(
    class: &'a Class,
    ecmp_sets: &'a mut EcmpSets,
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
        level.rules().filter_map(move |rule| {
            let rewrite = plane.rewrite(rule)?;
            let may = match only_tunnels(rewrite, Some(class.dest.vrf)) {
                true => rewrite.encap.iter().any(|outer| landing.contains(&end_of(outer))),
                false => is_target,
            };
            let acts = may && class.action(Side::After, rule.switch) == Some(rule);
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
            let ecmp_set = ecmp_sets.of_action(view, switch, then, None);
            ecmp_sets.next_hops(ecmp_set).any(|next_hop| matches!(next_hop.to, Target::Ingress(_)))
        }
    };
    routes.chain(filters).filter(goes_on).map(|it| it.0)
}
