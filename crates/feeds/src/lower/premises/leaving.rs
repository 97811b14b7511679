//! Notes how a policy tells leaving ports apart, while its filters are worked out.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Family, Name, Prefix};

use crate::device::around;
use crate::lower::departures::{Departures, rewriting};
use crate::policy::{Case, Condition, Packet, list};

/// What a policy does differently by the interface that a family's packets leave by.
#[derive(Default)]
pub(in crate::lower) struct Leaving {
    /// By interface: each time that some rule acts there, and which class it was in then.
    pub(super) marks: BTreeMap<Name, Vec<(usize, usize)>>,
    times: usize,
    /// If not, the filters tell only the router's own addresses from the others.
    pub(super) tells_ports_apart: bool,
    /// Some packets meet those rules alike on every port, and so do in the model if they have no route.
    pub(super) acts_on_unrouted: bool,
    /// The longest prefix that holds every destination that those rules act on.
    pub(super) destinations: Option<Prefix>,
    /// The interfaces by which the packets come that those rules act on.
    pub(super) arrivals: BTreeSet<Name>,
    pub(super) acts_on_any: bool,
    /// For each address that is written as a destination, a prefix that holds those which it replaces.
    pub(super) mapped: BTreeMap<Prefix, Prefix>,
    /// Where it has become `out` filters, the links' subnets for which `in` filters stand in.
    pub subnets: BTreeSet<Prefix>,
}

impl Leaving {
    /// These packets come to the lookup like that.
    pub fn note_mapped(&mut self, packets: &Condition, target: Prefix) {
        let dst = packets.matching.dst.and_then(|it| it.as_prefix());
        let dst = dst.filter(|it| it.family() == target.family());
        let dst = dst.unwrap_or(Prefix::all(target.family()));
        self.mapped.entry(target).and_modify(|it| *it = around(*it, dst)).or_insert(dst);
    }

    pub fn note(&mut self, family: Family, packet: &Packet, departures: &Departures) {
        let Departures { class_of, outcomes } = departures;
        let untouched = rewriting(packet).ok();
        for (class, own) in outcomes.iter().enumerate() {
            let mut acting = list::within(own, &Case::from(family).condition);
            acting.retain(|it| it.doubt.is_some() || it.then != untouched);
            for (name, _) in class_of.iter().filter(|it| *it.1 == class && !acting.is_empty()) {
                self.marks.entry(name.clone()).or_default().push((self.times, class));
            }
            self.tells_ports_apart |= outcomes.len() > 1 && !acting.is_empty();
            self.acts_on_unrouted |= outcomes.len() == 1 && !acting.is_empty();
            for Condition { arrivals, matching, .. } in acting.into_iter().map(|it| it.condition) {
                let dst = matching.dst.filter(|_| packet.set.dst.is_none());
                let dst = dst.and_then(|it| it.as_prefix()).unwrap_or(Prefix::all(family));
                self.destinations = Some(self.destinations.map_or(dst, |it| around(it, dst)));
                // A rewritten packet gets its new destination only after it has arrived.
                self.acts_on_any |= arrivals.is_none() || packet.set.dst.is_some();
                self.arrivals.extend(arrivals.iter().flat_map(|it| it.iter().cloned()));
            }
        }
        self.times += 1;
    }
}
