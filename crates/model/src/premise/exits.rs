//! Ports that the model follows wrongly for some of the rules that forward to them.
//!
//! Which ports those are depends on states, roles and premises, and seldom changes. Most switches
//! have none, and then no route has to be looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::bypass::Bypasses;
use super::flush::Flushed;
use super::{Claim, DaemonRoutes, DumpedPort, Groups, PortState, Ports, Premise, Routing, Subject};
use super::{far_end, is_cut, may_be_up, ports_of};
use crate::{Action, Filter, Hook, Interface, Match, Name, Network, Port, PortSet, Prefix, Role};
use crate::{Family, SwitchId, Target, Unmodelled, VrfId, management_reaches, subnets_of};

const MAY_BE_UP: &str = "it may be up, since a port that it waited for has been opened; \
    set all those ports up in one step, at both ends of a link";
const STATIC: &str =
    "Linux goes on using this port in a static multipath route while it has no carrier";

/// One switch's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DoubtedExits {
    /// The [`Claim::Multipath`]s whose ports have no carrier.
    carrierless: Vec<Arc<Premise>>,
    /// Beside a daemon's routes, the ports with no carrier that the static ones go on using, by family.
    carrierless_for_static: Vec<(Name, Family)>,
    /// The daemon's routes by those.
    daemon_routes: Vec<DaemonRoutes>,
    /// The switch's ports that are down, if any has no carrier.
    down: BTreeSet<Name>,
    /// Its management ports, unless it has premises that say where they lead.
    management: ManagementPorts,
    vrfs: Vec<VrfId>,
    flushed: Flushed,
    /// The ports that may be up after all, each with its link's subnets, which come and go with it.
    maybe_up: BTreeMap<Name, Vec<Prefix>>,
    pub bypasses: Bypasses,
}

/// All that a switch's interfaces have to say in a verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ManagementPorts {
    subnets: BTreeMap<Name, Vec<Prefix>>,
    /// The VRFs that they share with other ports. Any other carries none of the network's traffic.
    shared_vrfs: BTreeSet<Name>,
}

impl ManagementPorts {
    pub fn of(interfaces: &[Interface]) -> Self {
        let mut all = Self::default();
        let carries = |it: &&Interface| matches!(it.role, Role::Port | Role::Data | Role::Outside);
        for port in interfaces.iter().filter(|it| it.role == Role::Management) {
            let subnets = port.addresses.iter().map(|it| it.subnet());
            all.subnets.insert(port.name.clone(), subnets.collect());
            let shared = interfaces.iter().filter(carries).find(|it| it.vrf == port.vrf);
            all.shared_vrfs.extend(shared.map(|it| it.vrf.clone()));
        }
        all
    }
}

impl DoubtedExits {
    /// `of` gives any switch's ports that are down, and its premises.
    pub fn of<'a>(
        at @ (network, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Self {
        let (down, premises) = of(switch);
        let lacks_carrier = |premise: &&Arc<Premise>| match &premise.claim {
            // A port that has been shut since it was dumped is one that the device passes over too.
            Claim::Multipath { port, up, .. } if down.contains(port) => !up,
            Claim::Multipath { port, .. } => is_cut(at, port, &of),
            _ => false,
        };
        let carrierless = Vec::from_iter(premises.of_ports.values().filter(lacks_carrier).cloned());
        let mut exits =
            Self { carrierless, flushed: Flushed::of(at, interfaces, &of), ..Self::default() };
        exits.bypasses = Bypasses::of(at, interfaces, &of);
        for own @ DumpedPort { port, state, .. } in premises.dumped_ports() {
            let is_linked = far_end(at, port).is_some();
            if may_be_up(at, port, &of) {
                let subnets = subnets_of(interfaces, port).filter(|_| is_linked);
                exits.maybe_up.insert(port.clone(), subnets.collect());
            }
            let lacks_carrier = || match down.contains(port) {
                true => is_linked && *state == PortState::NoCarrier,
                false => is_cut(at, port, &of),
            };
            if own.routing == Routing::Daemon && !premises.of_daemon.is_empty() && lacks_carrier() {
                let families = Family::ALL.into_iter().filter(|it| !own.needs_carrier.contains(it));
                exits.carrierless_for_static.extend(families.map(|it| (port.clone(), it)));
            }
        }
        let uses_one = |it: &&DaemonRoutes| {
            it.ports.len() > 1
                && exits.carrierless_for_static.iter().any(|own| it.ports.contains(&own.0))
        };
        exits.daemon_routes = premises.daemon_routes().filter(uses_one).cloned().collect();
        if !exits.carrierless.is_empty() || !exits.carrierless_for_static.is_empty() {
            exits.down = down.clone();
        }

        let mut management = ManagementPorts::of(interfaces);
        let ports = &network.switch(switch).ports;
        management.subnets.retain(|name, _| ports.get(name) == Some(&Port::Edge));
        let is_about_exits =
            |it: &Arc<Premise>| matches!(it.claim, Claim::Routes { subject: Subject::Route, .. });
        if !management.subnets.is_empty() && !premises.about_routes().any(is_about_exits) {
            exits.vrfs =
                management.shared_vrfs.iter().filter_map(|it| network.vrf_id(it)).collect();
            exits.management = management;
        }
        exits
    }

    pub fn is_empty(&self) -> bool {
        self.carrierless.is_empty()
            && self.carrierless_for_static.is_empty()
            && self.vrfs.is_empty()
            && self.flushed.is_empty()
            && self.maybe_up.is_empty()
            && self.bypasses.is_empty()
    }

    pub fn has_flushed_any(&self) -> bool {
        !self.flushed.is_empty()
    }

    /// Whether the device has dropped this route with its ports. Its rule then depends on the routes around it.
    pub fn has_flushed(&self, key: (VrfId, Prefix), action: &Action, groups: &Groups) -> bool {
        self.flushed.has_route(key, action, groups)
    }

    /// The rule that stands for a route which leaves by such a port. `routes` has the switch's in that VRF.
    pub fn taken_by_route(
        &self,
        key @ (vrf, dst): (VrfId, Prefix),
        action: &Action,
        groups: &Groups,
        routes: impl Fn(Prefix) -> Option<Action>,
    ) -> Option<Unmodelled> {
        let (id, why) = if self.has_flushed(key, action, groups) {
            let falls_back =
                self.flushed.falls_back(key, groups, routes).then(|| Flushed::doubt(dst));
            falls_back.or_else(|| self.doubt_opened(dst, ports_of(action, groups)?))?
        } else {
            let exits = ports_of(action, groups)?;
            self.doubt(Target { vrf: Some(vrf), dst }, exits)
                .or_else(|| self.doubt_static(key, exits))?
        };
        let hook = Some(Hook::Route { length: dst.length() });
        Some(Unmodelled { id, matching: Match::route(vrf, dst), hook, why })
    }

    /// Likewise for filters, with the rules that stand whatever the routes are.
    pub fn taken_by_filters<'a>(
        &self,
        filters: impl IntoIterator<Item = &'a Filter>,
        groups: &Groups,
    ) -> Vec<Unmodelled> {
        let mut rules = self.bypasses.outgrown.clone();
        for filter in filters.into_iter().take_while(|_| !self.is_empty()) {
            rules.extend(self.bypasses.broken_by_filter(filter, groups));
            let Some(exits) = ports_of(&filter.action, groups) else { continue };
            let doubt = Target::around(&filter.matching).find_map(|it| self.doubt(it, exits));
            rules.extend(doubt.map(|(id, why)| filter.in_doubt(&id, why)));
        }
        rules
    }

    fn doubt_opened(&self, dst: Prefix, exits: &PortSet) -> Option<(Name, String)> {
        let (port, _) = self.maybe_up.iter().find(|(port, subnets)| {
            exits.contains(port) && !subnets.iter().any(|it| it.covers(dst))
        })?;
        Some((format!("route by {port}").into(), MAY_BE_UP.into()))
    }

    /// Whether a choice of ports has this one, and another that isn't down.
    fn shares(&self, port: &Name, exits: &PortSet) -> bool {
        exits.contains(port) && exits.iter().any(|it| it != port && !self.down.contains(it))
    }

    fn doubt_static(&self, key: (VrfId, Prefix), exits: &PortSet) -> Option<(Name, String)> {
        let mut all = self.carrierless_for_static.iter();
        let (port, _) = all.find(|it| it.1 == key.1.family() && self.shares(&it.0, exits))?;
        let is_static = !self.daemon_routes.iter().any(|it| it.has(key, exits));
        is_static.then(|| (format!("multipath {port}").into(), STATIC.into()))
    }

    /// The id and the reason of a rule for these destinations, if they leave by these ports.
    fn doubt(&self, Target { vrf, dst }: Target, exits: &PortSet) -> Option<(Name, String)> {
        if let Some(doubt) = self.doubt_opened(dst, exits) {
            return Some(doubt);
        }
        if self.flushed.has_all(exits, dst) {
            return Some(Flushed::doubt(dst));
        }
        let shares_with_a_dead_port = |premise: &&Arc<Premise>| {
            let Claim::Multipath { port, within, .. } = &premise.claim else { return false };
            within.is_none_or(|it| it.overlaps(dst)) && self.shares(port, exits)
        };
        if let Some(premise) = self.carrierless.iter().find(shares_with_a_dead_port) {
            return Some((premise.id.clone(), premise.why.clone()));
        }
        self.vrfs.iter().find(|&&it| vrf.is_none_or(|own| own == it))?;
        let (port, _) = self.management.subnets.iter().find(|(port, subnets)| {
            exits.contains(port) && !management_reaches(subnets.iter().copied(), dst)
        })?;
        let why = "it leaves by a management port, which reaches only its own subnet";
        Some((format!("management port {port}").into(), why.into()))
    }
}
