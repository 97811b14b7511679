//! Writes first-match lists into a switch's tables.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use hopcheck_model::{
    Action, Filter, Hook, Interval, Match, Name, Op, PortSet, Stage, Tables, Unmodelled,
};

use super::{DECAP_LINK, Surroundings, add_unmodelled};
use crate::device::{DEFAULT_VRF, Device};
use crate::policy::list::{self, ListEntry, Outcomes};
use crate::policy::{Case, Condition, OWN};

/// The priorities of unmodelled rules are this far apart, which is more than a list is long.
const STRIDE: i64 = 1_000_000;

/// Priorities count down from -1, below any deny by hand. An entry in doubt becomes an unmodelled rule.
/// That keeps its priority when filters come or go above it, since a change that alters it is `unknown`.
pub(super) fn filters(device: &Device, stage: Stage, list: Outcomes, tables: &mut Tables) {
    let ports = device.ports().map(|(name, it)| (name, it.part_of.as_ref().unwrap_or(name)));
    let link = DECAP_LINK;
    let ports = Vec::from_iter(ports.chain(link.iter().zip(&link)));
    let own = |named: Arc<BTreeSet<Name>>| {
        PortSet::from_iter(ports.iter().filter(|it| named.contains(it.1)).map(|it| it.0))
    };
    let (mut uses, mut priority) = (HashMap::<String, u32>::new(), 0_i64);
    for ListEntry { id, condition, doubt, then } in list {
        let (matching, ports) = (condition.matching, condition.arrivals.map(own));
        if ports.as_ref().is_some_and(PortSet::is_empty) {
            continue;
        }
        let rule = doubt.as_ref().map_or(&id, |it| &it.rule);
        let rule = if rule.is_empty() { "accepted" } else { rule };
        let number = uses.entry(rule.into()).and_modify(|count| *count += 1).or_insert(1);
        let id = Filter::piece_id(rule, stage, *number);
        priority -= 1;
        if let (None, Some(action)) = (&doubt, then) {
            let filter = Filter { id, stage, priority, ports, matching, action };
            tables.apply(&Op::SetFilter(filter.into()));
            continue;
        }
        priority = priority.div_euclid(STRIDE) * STRIDE;
        let (hook, why) =
            (Some(Hook::Filter { stage, priority, ports }), doubt.map(|it| it.why.into()));
        add_unmodelled(tables, Unmodelled { id, matching, hook, why: why.unwrap_or_default() });
    }
}

/// No `in` filter sees the packet that takes another into a tunnel, nor without [`DECAP_LINK`] one that comes out.
/// The real rules do, the first as the device's own and the second as it arrives by the tunnel's interface.
pub(super) fn doubts_of_tunnels(
    device: &Device,
    around: &Surroundings,
    arriving: &Outcomes,
    tables: &mut Tables,
) {
    let inner = device.interfaces.iter().filter(|_| !around.has_decap_link());
    let inner = inner.filter(|it| device.is_over_vxlan(it.0));
    let mut unseen = Vec::from_iter(inner.map(|(name, it)| (name.clone(), it.vrf(), Match::ANY)));
    for tunnel in &device.tunnels {
        let (proto, dport) =
            (Interval::only(17), tunnel.udp_port.map_or(Interval::ANY_PORT, Interval::only));
        unseen.push((OWN, DEFAULT_VRF, Match { proto, dport, ..Match::ANY }));
    }
    let mut met = BTreeSet::new();
    for (arrival, vrf, matching) in unseen {
        let Ok(vrf) = around.vrf(&vrf) else { continue };
        let packets = Condition {
            matching: Match { vrf: Some(vrf), ..matching },
            ..Case::arriving([arrival]).condition
        };
        let acting = list::within(arriving, &packets)
            .into_iter()
            .filter(|it| it.doubt.is_some() || it.then != Some(Action::Permit));
        met.extend(
            acting.map(|it| (it.doubt.map_or(it.id, |doubt| doubt.rule), it.condition.matching)),
        );
    }
    for ((id, matching), number) in met.into_iter().zip(1..) {
        let (id, hook) =
            (format!("{id}, at a tunnel ({number})").into(), Some(Hook::Route { length: 128 }));
        let why = "it acts on packets that go into a tunnel, or come out of one".into();
        add_unmodelled(tables, Unmodelled { id, matching, hook, why });
    }
}
