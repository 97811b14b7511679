//! All that a device does to a packet besides routing it, as filters and unmodelled rules.
//!
//! A filter knows its arrival port or its leaving port, but not both. A policy that tells only
//! leaving ports apart becomes `out` filters. Any other that names them becomes `in` filters, in which
//! each leaving port is replaced by the destinations that are routed to it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;

use hopcheck_model::{Action, Family, Match, Name, Stage, Tables};

use super::decap::Arrivals;
use super::departures::{Departures, ended, rewriting};
use super::fib::Fibs;
use super::lookup::{CHOICE, Lookup, reverse_path_rules};
use super::next_hops::has_spare_addresses;
use super::outer_headers::doubt_filters;
use super::premises::{self, Leaving};
use super::{Surroundings, emit, nat};
use crate::device::{Device, InterfaceKind, RouteRule, host, is_link_local};
use crate::policy::list::{self, ListEntry, Outcomes, expand, unknown};
use crate::policy::{
    Case, ChainExit, ChainRule, Condition, Hooks, OWN, Packet, RuleStep, TooMany, Value, Walk,
    Walked, both,
};
use crate::special_addresses::is_forwarded;

/// Returns whether the filters depend on more than the routes for the device's own addresses.
pub(super) fn install(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) -> bool {
    let has_policy_routing = !device.route_rules.values().flatten().all(RouteRule::is_for_all);
    let (follows_routes, read) = (&Cell::new(has_policy_routing), &variables_read(device));
    let lists = |ignores_routes| {
        let (cases_tried, lookups, leaving) = Default::default();
        let filters = FilterLowering {
            device,
            around,
            fibs,
            read,
            ignores_routes,
            cases_tried,
            follows_routes,
            lookups,
            leaving,
        };
        let [arriving, leaving] = filters.lists()?;
        let mut second_passes = nat::SecondPasses::new(device, around, fibs);
        let mut arriving = second_passes.doubt(arriving);
        follows_routes.set(follows_routes.get() || second_passes.follow_routes);
        if around.has_decap_link() && !arriving.is_empty() {
            let arrivals = Arrivals::new(device, around);
            follows_routes.set(follows_routes.get() || arrivals.follow_routes);
            arriving = arrivals.extend(arriving)?;
        }
        let [arriving, leaving] = [arriving, leaving].map(|it| doubt_filters(around, it));
        Ok(([arriving?, leaving?], filters.leaving.into_inner(), Some(second_passes)))
    };
    let coarse = |TooMany| if follows_routes.get() { lists(true) } else { Err(TooMany) };
    let ([arriving, leaving], by_port, second_passes) =
        lists(false).or_else(coarse).unwrap_or_else(|TooMany| {
            let why = "its rules are too many, or jump too deep, to put in one list";
            (
                [unknown(&"policy".into(), &Condition::default(), why), Vec::new()],
                BTreeMap::new(),
                None,
            )
        });
    nat::doubt_targets(&arriving, tables);
    emit::doubts_of_tunnels(device, around, &arriving, tables);
    emit::filters(device, Stage::In, arriving, tables);
    emit::filters(device, Stage::Out, leaving, tables);
    premises::of_filters(device, around, fibs, &by_port, tables);
    second_passes.iter().for_each(|it| it.declare_premises(around, tables));
    follows_routes.get()
}

fn variables_read(device: &Device) -> BTreeSet<Name> {
    let selectors = device.route_rules.values().flatten().filter_map(|it| it.selects.as_ref());
    let (mut cases, mut read) = (Vec::from_iter(selectors.flatten()), BTreeSet::from([CHOICE]));
    device.policy.visit(|rule| {
        cases.extend(&rule.cases);
        for step in &rule.steps {
            if let RuleStep::Assign { value: Value::Of(source) | Value::Moved(source, _), .. } =
                step
            {
                read.insert(source.clone());
            }
        }
    });
    read.extend(cases.iter().flat_map(|it| &it.tests).map(|it| it.variable.clone()));
    read
}

pub(super) struct FilterLowering<'a> {
    pub device: &'a Device,
    pub around: &'a Surroundings,
    pub fibs: &'a Fibs<'a>,
    read: &'a BTreeSet<Name>,
    /// Takes any packet to leave by any port, since telling them apart by their routes made too many filters.
    ignores_routes: bool,
    cases_tried: Cell<usize>,
    pub follows_routes: &'a Cell<bool>,
    /// One for each way of putting the interfaces in classes.
    pub lookups: RefCell<BTreeMap<BTreeMap<Name, usize>, Rc<Lookup>>>,
    leaving: RefCell<BTreeMap<Family, Leaving>>,
}

/// The packets that come to the route lookup in one way, and the rules that they meet around it.
pub(super) struct Flow {
    pub packets: Condition,
    before: Vec<ChainRule>,
    pub after: Vec<ChainRule>,
}

impl FilterLowering<'_> {
    pub(super) fn walk<'s>(&'s self, chains: &'s [Vec<ChainRule>]) -> Walk<'s> {
        Walk { chains, read: self.read, departure: None, cases_tried: &self.cases_tried }
    }

    /// Those that routed packets come and go by, tunnels included.
    pub(super) fn interfaces(&self) -> impl Iterator<Item = &Name> {
        let is_inside = |kind| matches!(kind, InterfaceKind::Loopback | InterfaceKind::Vrf);
        let all = self.device.interfaces.iter();
        all.filter(move |(_, it)| {
            it.master.is_none() && it.part_of.is_none() && !is_inside(it.kind)
        })
        .map(|it| it.0)
    }

    /// The `in` filters, and the `out` filters.
    fn lists(&self) -> Result<[Outcomes; 2], TooMany> {
        let plain = [Hooks::default()];
        let orders = if self.device.policy.orders.is_empty() {
            &plain
        } else {
            &self.device.policy.orders[..]
        };
        // Policy routing picks the leaving port. `rp_filter` follows the routes too, but acts before the lookup.
        let may_use_both = orders.len() == 1 && !self.follows_routes.get();
        let flows = self.flows(&orders[0]);
        let [mut arriving, leaving] =
            match may_use_both.then(|| self.by_stage(&flows)).transpose()?.flatten() {
                Some(lists) => lists,
                None => {
                    let why = "it has the same priority as another, and their order matters";
                    let merge = |all, hooks| {
                        list::either(all, &self.all_on_arrival(&self.flows(hooks))?, why)
                    };
                    [orders[1..].iter().try_fold(self.all_on_arrival(&flows)?, merge)?, Vec::new()]
                }
            };
        let own = Some(Arc::new([OWN].into()));
        // Every other packet has met an earlier entry.
        arriving
            .iter_mut()
            .filter(|it| it.condition.arrivals == own)
            .for_each(|it| it.condition.arrivals = None);
        Ok([arriving, leaving].map(|it| list::without_needless(it, true)))
    }

    /// The packets that pass through, and then the device's own.
    fn flows(&self, hooks: &Hooks) -> Vec<Flow> {
        let device = self.device;
        let (mut before, mut after) = (hooks.arriving.clone(), Vec::new());
        if device.is_openflow {
            return vec![Flow { packets: Condition::default(), before, after }];
        }
        // Where IPv6 isn't forwarded anyway, the rule would only cost time.
        let deaf = device.interfaces.iter().filter(|(_, it)| {
            it.takes_no_ipv6 && !it.is_down && !it.does_not_forward.contains(&Family::V6)
        });
        let cases = both(&[Family::V6.into()], &[Case::arriving(deaf.map(|it| it.0.clone()))]);
        before.insert(
            0,
            ChainRule { id: "IPv6 is off".into(), cases, steps: vec![RuleStep::End(Action::Deny)] },
        );
        let reverse_path = reverse_path_rules(device, self.fibs, self.around);
        self.follows_routes.set(self.follows_routes.get() || !reverse_path.is_empty());
        before.extend(reverse_path);
        // Such a port mustn't make a spine a source of traffic, nor be a black hole where it doesn't route.
        let is_transit = self.around.network.switch(self.around.switch).transit;
        let managing = || device.ports().filter(|(_, it)| it.kind == InterfaceKind::Management);
        let unrouted = |family: Family| {
            let ports = managing().filter(|(_, it)| it.does_not_forward.contains(&family));
            both(&[family.into()], &[Case::arriving(ports.map(|it| it.0.clone()))])
        };
        let cases = match is_transit {
            true => vec![Case::arriving(managing().map(|it| it.0.clone()))],
            false => Family::ALL.into_iter().flat_map(unrouted).collect(),
        };
        let steps = vec![RuleStep::End(Action::Deny)];
        after.push(ChainRule { id: "management port".into(), cases, steps });
        for family in Family::ALL {
            let ports =
                device.interfaces.iter().filter(|(_, it)| it.does_not_forward.contains(&family));
            let cases = both(&[family.into()], &[Case::arriving(ports.map(|it| it.0.clone()))]);
            after.push(ChainRule {
                id: "forwarding is off".into(),
                cases,
                steps: vec![RuleStep::End(Action::Discard)],
            });
        }
        after.extend(hooks.forwarding.iter().chain(&hooks.leaving).cloned());
        let (through, own) = (Case::arriving(self.interfaces().cloned()), Case::arriving([OWN]));
        vec![
            Flow { packets: through.condition, before, after },
            Flow {
                packets: own.condition,
                before: hooks.originating.clone(),
                after: hooks.leaving.clone(),
            },
        ]
    }

    fn before_lookup(&self, flow: &Flow) -> Result<Walked, TooMany> {
        self.walk(&self.device.policy.chains).run(&flow.before, &flow.packets, &Packet::default())
    }

    fn all_on_arrival(&self, flows: &[Flow]) -> Result<Outcomes, TooMany> {
        let mut all = Vec::new();
        for flow in flows {
            let mut known: BTreeMap<Packet, Departures> = BTreeMap::new();
            let walked = self.before_lookup(flow)?;
            all.extend(expand(walked, |entry| {
                let (ChainExit::Next, packet) = &entry.then else { return Ok(vec![ended(entry)]) };
                if !known.contains_key(packet) {
                    let departures = self.departures(flow, packet)?;
                    let departures =
                        if self.ignores_routes { departures.merged()? } else { departures };
                    for family in Family::ALL {
                        let mut leaving = self.leaving.borrow_mut();
                        leaving.entry(family).or_default().note(family, packet, &departures);
                    }
                    known.insert(packet.clone(), departures);
                }
                if let Some(target) = packet.set.dst.map(host) {
                    let mut leaving = self.leaving.borrow_mut();
                    leaving
                        .entry(target.family())
                        .or_default()
                        .note_mapped(&entry.condition, target);
                }
                self.routed(&entry.condition, packet, &known[packet])
            })?);
        }
        Ok(all)
    }

    /// `None` unless what follows the lookup depends on the leaving port, and on no more than an `out` filter sees.
    fn by_stage(&self, flows: &[Flow]) -> Result<Option<[Outcomes; 2]>, TooMany> {
        let (mut arriving, mut leaving) = (Vec::new(), Vec::new());
        let (mut tells_ports_apart, mut pinned) = (false, Vec::new());
        let followed_routes = self.follows_routes.get();
        // An `out` filter tells the device's own packets by their source.
        let own_sources = Vec::from_iter(
            self.device.addresses().filter(|it| !it.is_loopback() && !is_link_local(*it)),
        );
        for (number, flow) in flows.iter().enumerate().rev() {
            let walked = self.before_lookup(flow)?;
            let packets = BTreeSet::from_iter(
                walked.iter().filter(|it| it.then.0 == ChainExit::Next).map(|it| &it.then.1),
            );
            let Some(&packet) = packets
                .first()
                .filter(|it| packets.len() == 1 && rewriting(it) == Ok(Action::Permit))
            else {
                return Ok(None);
            };
            let departures = self.departures(flow, packet)?;
            let Departures { class_of, outcomes } = &departures;
            let is_plain = |it: &ListEntry<_>| {
                it.condition.arrivals == flow.packets.arrivals
                    && (it.doubt.is_some()
                        || matches!(it.then, Some(Action::Permit | Action::Deny)))
            };
            if !outcomes.iter().flatten().all(is_plain) {
                return Ok(None);
            }
            tells_ports_apart |= outcomes.len() > 1;
            let from = |&src: &IpAddr| Match { src: Some(host(src).into()), ..Match::ANY };
            let sources =
                if number == 0 { vec![Match::ANY] } else { own_sources.iter().map(from).collect() };
            for (class, outcomes) in outcomes.iter().enumerate() {
                let ports = class_of.iter().filter(|it| *it.1 == class).map(|it| it.0.clone());
                let ports = Case::arriving(ports).condition.arrivals;
                for mut entry in sources.iter().flat_map(|&it| list::within(outcomes, &it.into())) {
                    entry.condition.arrivals = ports.clone();
                    leaving.push(entry);
                }
            }
            let subnets = self.filtered_link_subnets(&departures);
            pinned.extend(subnets.iter().filter_map(|it| it.matching.dst?.as_prefix()));
            let own = expand(walked.clone(), |entry| {
                let subnets = subnets.iter().filter(|_| entry.then.0 == ChainExit::Next);
                let mut all = Vec::new();
                for packets in subnets.filter_map(|it| it.and(&entry.condition)) {
                    all.extend(self.routed(&packets, packet, &departures)?);
                }
                Ok(all.into_iter().chain([ended(entry)]).collect())
            })?;
            // Only the routes inside those subnets have a say in them.
            self.follows_routes.set(followed_routes);
            arriving.splice(0..0, own);
        }
        // An `out` filter would take a tunnel's packets for forwarded ones, and never see those inside.
        let is_possible = tells_ports_apart
            && self.interfaces().all(|it| self.device.interfaces[it].is_port())
            && self.device.tunnels.is_empty();
        for subnet in pinned.into_iter().filter(|_| is_possible) {
            self.leaving.borrow_mut().entry(subnet.family()).or_default().subnets.insert(subnet);
        }
        Ok(is_possible.then_some([arriving, leaving]))
    }

    /// A link's spare addresses are delivered with no port, and so meet no `out` filter. These are
    /// the subnets in which one would act.
    fn filtered_link_subnets(&self, departures: &Departures) -> Vec<Condition> {
        let mut all = Vec::new();
        for (port, &class) in
            departures.class_of.iter().filter(|it| self.around.peers.contains_key(it.0))
        {
            let addresses =
                self.device.interfaces.get(port).into_iter().flat_map(|it| &it.addresses);
            let subnets = addresses
                .map(|it| it.subnet)
                .filter(|&it| has_spare_addresses(it) && is_forwarded(it));
            let acts = |subnet: &Condition| {
                let own = list::within(&departures.outcomes[class], subnet);
                own.iter().any(|it| it.doubt.is_some() || it.then != Some(Action::Permit))
            };
            all.extend(subnets.map(|it| Case::from(it).condition).filter(acts));
        }
        all
    }
}
