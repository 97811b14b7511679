//! What the last hops of a class show about its deliveries, with no sets of headers. One long ACL's set takes milliseconds.
//!
//! Every switch's own packets are a start. If a switch neither steers a class nor admits by port, whatever it passes on
//! from a port it also passes on as its own. So the path up to there has no say in whether a header is delivered at all.
//! An edge port that is down is still an entry, so shutting one takes no start away.

use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{ActionId, Does};

use crate::altered::altered_switches;
use crate::overlay::rewriters;
use crate::store::{Ingress, Side, View};
use crate::walk::{Class, GuardId, NextHop, Target, Walker};

/// Whether a switch may let in by some port what it denies to its own packets.
pub(super) fn admits_by_port(view: View, switch: SwitchId) -> bool {
    let ways = &view.config(switch).arrivals.ways;
    let filters = &view.plane.tables.switch(switch).filters;
    let has = |is_bound: bool, is_a_deny: bool| {
        filters.iter(view.side).any(|(_, entry)| {
            let list = filters.list(entry.list);
            (list.stage, list.ports.is_some(), entry.action == ActionId::DENY)
                == (Stage::In, is_bound, is_a_deny)
        })
    };
    ways.len() > 1 && ways[0].acl.is_some() && has(false, true) && has(true, false)
}

fn passes_on_as_its_own(view: View, class: &Class, switch: SwitchId) -> bool {
    !class.may_be_steered(view, switch) && !admits_by_port(view, switch)
}

/// True only if whatever comes to one of these switches over a link also comes there from a neighbour's own start.
pub(super) fn neighbours_send_all(view: View, class: &Class, switches: &[SwitchId]) -> bool {
    let mut peers = switches.iter().flat_map(|&it| view.far_ends(it));
    class.plane.settings.shortcuts
        && !class.plane.is_edited()
        && rewriters(class).is_empty()
        && peers.all(|it| passes_on_as_its_own(view, class, it))
}

/// True only if every header that was delivered before the open step still is.
///
/// Take the last altered switch on a path that delivered. If it only relayed, and to a switch whose own packets
/// take the rest of that path, then those still do.
pub(super) fn ends_no_last_delivery(walker: &mut Walker, class: &Class) -> bool {
    let (plane, view) = (class.plane, class.plane.view(Side::Before));
    let starts_anew = |hop: NextHop| match hop.to {
        Target::Ingress(Ingress { switch, .. }) => passes_on_as_its_own(view, class, switch),
        Target::Edge(_) => false,
        Target::Unlinked(_) => true,
    };
    let mut only_relayed = |switch| {
        let route = class.action(Side::Before, switch);
        let does = route.map(|it| plane.tables.switch(switch).actions.get(it.action).does);
        let ecmp_set = walker.ecmp_sets.of_route(view, route);
        !matches!(does, Some(Does::Deliver | Does::Rewrite))
            && !class.may_be_steered(view, switch)
            && walker.ecmp_sets.next_hops(ecmp_set).all(starts_anew)
    };
    plane.settings.shortcuts
        && !plane.is_edited()
        && altered_switches(class).into_iter().all(&mut only_relayed)
}

/// True only if each of a switch's ingresses gets all of the class: it is a start, or some neighbour's own packets
/// come to it past no filter.
pub(super) fn gets_every_header(walker: &mut Walker, class: &Class, switch: SwitchId) -> bool {
    let view = class.plane.view(Side::After);
    if !class.plane.settings.shortcuts || !view.network.has_switch(switch) {
        return false;
    }
    let config = view.config(switch);
    let mut lacking = Vec::from_iter(1..config.arrivals.ways.len() as u32);
    lacking.retain(|index| config.leading_entries().iter().all(|it| it.0 != *index));
    for &peer in &config.peers {
        let own = Ingress { switch: peer, index: 0 };
        if lacking.is_empty() || walker.guard(view, class, Stage::In, own) != GuardId::PERMIT {
            continue;
        }
        let ecmp_set = walker.ecmp_sets.of_route(view, class.action(Side::After, peer));
        for NextHop { departure, to } in walker.ecmp_sets.next_hops(ecmp_set) {
            if departure
                .is_none_or(|it| walker.guard(view, class, Stage::Out, it) == GuardId::PERMIT)
            {
                lacking.retain(|&index| to != Target::Ingress(Ingress { switch, index }));
            }
        }
    }
    lacking.is_empty()
}
