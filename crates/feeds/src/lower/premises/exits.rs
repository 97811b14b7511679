//! Where a route by hand may lead, and which routes can't be changed by hand.
//!
//! These premises share a subject, so a longer one takes the place of all around it.

use std::collections::BTreeMap;

use hopcheck_model::{Action, Claim, Leads, PortSet, Prefix, Premise, Subject, Tables, Target};

use super::routes::{AtStake, each_table};
use crate::device::{Device, InterfaceKind};
use crate::lower::Surroundings;
use crate::lower::fib::Fibs;
use crate::lower::next_hops::{NextHops, has_data_ports};

const MANAGEMENT: &str = "its route leaves by a management port, which reaches only its own subnet";
const UNANSWERED: &str =
    "its route leaves by a link whose gateway may not answer, or by a management port";
const BACKUP: &str = "it alters a route that hides another, which may take over";
const EITHER: &str = "it deletes a default route that hides another, or its route leaves by a \
    management port or a link whose gateway may not answer";

pub(in crate::lower) fn of_exits(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) {
    for routes in each_table(device, around, fibs) {
        // A management port is an edge port, but delivers only what the dumps route or steer to it.
        let managing = device.ports().filter(|it| it.1.kind == InterfaceKind::Management);
        let managing = managing.map(|it| it.0).filter(|_| has_data_ports(device, routes.name));
        let unanswered = NextHops::new(device, around, routes.name).unanswered_links(routes.family);
        let why = if unanswered.is_empty() { MANAGEMENT } else { UNANSWERED };
        let never = PortSet::from_iter(managing.chain(unanswered));

        let by = |never| (Leads::By { each: Vec::new(), never, unrouted: true }, why);
        let mut claims = BTreeMap::new();
        claims.extend((!never.is_empty()).then(|| (Prefix::all(routes.family), by(never.clone()))));
        let primaries = routes.fib.primaries.iter().filter(|it| it.length() > 0);
        for &primary in primaries.clone() {
            let last = Prefix::host(routes.family, primary.last());
            let inside = tables.routes.range((routes.vrf, primary)..=(routes.vrf, last));
            claims.extend(inside.map(|(&(_, dst), _)| (dst, by(never.clone()))));
        }
        if !never.is_empty() {
            let is_own = |action: &Action| matches!(action.forwarding(), Action::Ports(ports) if ports.iter().any(|it| never.contains(it)));
            let filters = tables.filters.values().filter(|it| is_own(&it.action));
            let steered = filters.flat_map(|it| Target::around(&it.matching)).filter(|it| {
                it.vrf.is_none_or(|it| it == routes.vrf) && it.dst.family() == routes.family
            });
            let own = routes.of(tables).filter(|it| is_own(it.1)).map(|it| it.0);
            claims
                .extend(own.chain(steered.map(|it| it.dst)).map(|it| (it, by(PortSet::default()))));
        }
        for &dst in primaries {
            let action = tables.routes.get(&(routes.vrf, dst)).cloned();
            claims.extend(action.map(|it| (dst, (Leads::Exactly(Some(it)), BACKUP))));
        }
        // No shorter route takes a default route's packets, so it is enough to claim that they have one.
        let root = Prefix::all(routes.family);
        if routes.fib.primaries.contains(&root)
            && tables.routes.contains_key(&(routes.vrf, root))
            && let (Leads::By { never, unrouted, .. }, why) =
                claims.entry(root).or_insert_with(|| by(PortSet::default()))
        {
            (*unrouted, *why) = (false, if never.is_empty() { BACKUP } else { EITHER });
        }
        for (dst, (leads, why)) in claims {
            routes.add(
                dst,
                leads,
                &AtStake { subject: Subject::Route, arrivals: None, why },
                tables,
            );
        }
    }
}

/// Such a premise needs one for each route inside its prefix.
pub fn is_of_a_backup(premise: &Premise) -> bool {
    matches!(premise.claim, Claim::Routes { subject: Subject::Route, leads: Leads::Exactly(_), .. })
}
