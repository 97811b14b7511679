//! All that a device does to a packet besides routing it, as filters and unmodelled rules.
//!
//! A filter knows its arrival port or its leaving port, but not both. A policy that tells only
//! leaving ports apart becomes `out` filters. Any other that names them becomes `in` filters, in which
//! each leaving port is replaced by the destinations that are routed to it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;

use hopcheck_model::{
    Action, Family, Fields, Filter, Hook, Match, Name, Op, PortSet, Rewrite, Stage, Tables,
    Unmodelled,
};

use super::fib::{Effect, Fibs};
use super::lookup::{CHOICE, Choice, Lookup, reverse_path_rules};
use super::{Surroundings, add_unmodelled};
use crate::device::{Device, InterfaceKind, RouteRule, host, is_link_local};
use crate::policy::list::{self, Entry, Outcomes, expand, unknown};
use crate::policy::{
    Case, Condition, Exit, Field, Hooks, OWN, Packet, Rule, Step, TooMany, Value, Walk, both,
};

/// Returns whether the filters depend on more than the routes for the device's own addresses.
pub(super) fn install(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) -> bool {
    let mut read = BTreeSet::from([CHOICE]);
    let tested = |cases: &[Case]| {
        Vec::from_iter(cases.iter().flat_map(|it| &it.tests).map(|it| it.variable.clone()))
    };
    device.policy.visit(|rule| read.extend(tested(&rule.cases)));
    read.extend(
        device
            .route_rules
            .values()
            .flatten()
            .flat_map(|it| tested(it.selects.as_deref().unwrap_or_default())),
    );
    device.policy.visit(|rule| {
        for step in &rule.steps {
            if let Step::Assign { value: Value::Of(source), .. } = step {
                read.insert(source.clone());
            }
        }
    });
    let has_policy_routing = !device.route_rules.values().flatten().all(RouteRule::is_for_all);
    let (cases_tried, follows_routes, lookups) =
        (Cell::new(0), Cell::new(has_policy_routing), RefCell::default());
    let filters = Filters { device, around, fibs, read, cases_tried, follows_routes, lookups };
    let [arriving, leaving] = filters.lists().unwrap_or_else(|TooMany| {
        let why = "its rules are too many, or jump too deep, to put in one list";
        [unknown(&"policy".into(), &Condition::default(), why), Vec::new()]
    });
    filters.declare_inner_packets(&arriving, tables);
    filters.add(Stage::In, arriving, tables);
    filters.add(Stage::Out, leaving, tables);
    filters.follows_routes.get()
}

struct Filters<'a> {
    device: &'a Device,
    around: &'a Surroundings<'a>,
    fibs: &'a Fibs<'a>,
    read: BTreeSet<Name>,
    cases_tried: Cell<usize>,
    follows_routes: Cell<bool>,
    lookups: RefCell<BTreeMap<BTreeMap<Name, usize>, Rc<Lookup>>>,
}

/// What happens to packets on their way out of each interface.
struct Departures {
    class_of: BTreeMap<Name, usize>,
    /// By class. There is always one.
    outcomes: Vec<Outcomes>,
}

/// The packets that come to the route lookup in one way, and the rules that they meet around it.
struct Flow {
    packets: Condition,
    before: Vec<Rule>,
    after: Vec<Rule>,
}

impl Filters<'_> {
    fn walk<'s>(&'s self, chains: &'s [Vec<Rule>]) -> Walk<'s> {
        Walk { chains, read: &self.read, departure: None, cases_tried: &self.cases_tried }
    }

    /// Those that routed packets come and go by, tunnels included.
    fn interfaces(&self) -> impl Iterator<Item = &Name> {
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
        let flows = self.flows(&orders[0]);
        let mut lists = match orders.len() == 1 && !self.follows_routes.get() {
            true => self.by_stage(&flows)?,
            false => None,
        };
        if lists.is_none() {
            let mut arriving = self.all_on_arrival(&flows)?;
            for hooks in &orders[1..] {
                let why = "it has the same priority as another, and their order matters";
                arriving = list::either(arriving, &self.all_on_arrival(&self.flows(hooks))?, why)?;
            }
            lists = Some([arriving, Vec::new()]);
        }
        let [mut arriving, leaving] = lists.expect("it was just made");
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
        let reverse_path = reverse_path_rules(device, self.fibs, self.around);
        self.follows_routes.set(self.follows_routes.get() || !reverse_path.is_empty());
        before.extend(reverse_path);
        for family in Family::ALL {
            let ports =
                device.interfaces.iter().filter(|(_, it)| it.does_not_forward.contains(&family));
            let cases = both(&[family.into()], &[Case::arriving(ports.map(|it| it.0.clone()))]);
            after.push(Rule {
                id: "forwarding is off".into(),
                cases,
                steps: vec![Step::End(Action::Discard)],
            });
        }
        // Otherwise this port alone would make a spine a source of traffic.
        if self.around.network.switch(self.around.switch).transit {
            let ports = device.ports().filter(|(_, it)| it.kind == InterfaceKind::Management);
            after.insert(
                0,
                Rule::new(
                    "management port",
                    Case::arriving(ports.map(|it| it.0.clone())),
                    [Step::End(Action::Deny)],
                ),
            );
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

    fn all_on_arrival(&self, flows: &[Flow]) -> Result<Outcomes, TooMany> {
        let mut all = Vec::new();
        for flow in flows {
            let mut known: BTreeMap<Packet, Departures> = BTreeMap::new();
            let walked = self.walk(&self.device.policy.chains).run(
                &flow.before,
                &flow.packets,
                &Packet::default(),
            )?;
            all.extend(expand(walked, |entry| {
                let (Exit::Next, packet) = &entry.then else { return Ok(vec![ended(entry)]) };
                if !known.contains_key(packet) {
                    known.insert(packet.clone(), self.departures(flow, packet)?);
                }
                self.routed(&entry.condition, packet, &known[packet])
            })?);
        }
        Ok(all)
    }

    /// `None` unless what follows the lookup depends on the leaving port, and on no more than an `out` filter sees.
    fn by_stage(&self, flows: &[Flow]) -> Result<Option<[Outcomes; 2]>, TooMany> {
        let (mut arriving, mut leaving) = (Vec::new(), Vec::new());
        let mut tells_ports_apart = false;
        // An `out` filter tells the device's own packets by their source.
        let own_sources = Vec::from_iter(
            self.device.addresses().filter(|it| !it.is_loopback() && !is_link_local(*it)),
        );
        for (number, flow) in flows.iter().enumerate().rev() {
            let walked = self.walk(&self.device.policy.chains).run(
                &flow.before,
                &flow.packets,
                &Packet::default(),
            )?;
            let packets = BTreeSet::from_iter(
                walked.iter().filter(|it| it.then.0 == Exit::Next).map(|it| &it.then.1),
            );
            let Some(&packet) = packets
                .first()
                .filter(|it| packets.len() == 1 && rewriting(it) == Ok(Action::Permit))
            else {
                return Ok(None);
            };
            let Departures { class_of, outcomes } = self.departures(flow, packet)?;
            let is_plain = |it: &Entry<_>| {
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
            arriving.splice(0..0, walked.iter().map(ended));
        }
        // An `out` filter would take a tunnel's packets for forwarded ones, and never see those inside.
        let is_possible = tells_ports_apart
            && self.interfaces().all(|it| self.device.interfaces[it].is_port())
            && self.device.tunnels.is_empty();
        Ok(is_possible.then_some([arriving, leaving]))
    }

    fn departures(&self, flow: &Flow, packet: &Packet) -> Result<Departures, TooMany> {
        let (mut named, mut rewrites) = (Vec::new(), false);
        self.device.policy.visit(|rule| {
            named.extend(rule.cases.iter().filter_map(|it| it.departures.as_ref()));
            rewrites |= rule
                .steps
                .iter()
                .any(|it| matches!(it, Step::Set(_) | Step::Masquerade(_) | Step::Scramble(_)));
        });
        named.sort();
        named.dedup();
        let (mut departures, mut alike) =
            (Departures { class_of: BTreeMap::new(), outcomes: Vec::new() }, HashMap::new());
        let mut names = Vec::from_iter(self.interfaces());
        let nowhere = Name::default();
        names.extend(names.is_empty().then_some(&nowhere));
        for name in names {
            let interface = self.device.interfaces.get(name).cloned().unwrap_or_default();
            let mut parts =
                self.device.interfaces.iter().filter(|(_, it)| it.part_of.as_ref() == Some(name));
            let stays_inside = self.around.peers.contains_key(name)
                || parts.next().is_some()
                || !interface.is_port()
                || !self.device.tunnels.is_empty();
            let key = (
                Vec::from_iter(named.iter().map(|it| it.contains(name))),
                rewrites.then_some(name),
            );
            if !alike.contains_key(&key) {
                let addresses = Vec::from_iter(
                    interface.addresses.iter().map(|it| it.ip).filter(|&it| !is_link_local(it)),
                );
                let walk = Walk {
                    departure: Some((name, &addresses)),
                    ..self.walk(&self.device.policy.chains)
                };
                let outcomes = expand(walk.run(&flow.after, &flow.packets, packet)?, |entry| {
                    Ok(match &entry.then {
                        // Nothing sees what is written into a packet as it leaves the network.
                        (Exit::Next, left) => {
                            self.sent(entry, packet, if stays_inside { left } else { packet })
                        }
                        _ => vec![ended(entry)],
                    })
                })?;
                let outcomes = list::without_needless(outcomes, false);
                let class =
                    departures.outcomes.iter().position(|it| list::are_alike(it, &outcomes));
                alike.insert(key.clone(), class.unwrap_or(departures.outcomes.len()));
                departures.outcomes.extend(class.is_none().then_some(outcomes));
            }
            departures.class_of.insert(name.clone(), alike[&key]);
        }
        Ok(departures)
    }

    /// The model rewrites a packet before it looks up the route, so that mustn't alter the route.
    fn sent<T>(&self, entry: &Entry<T>, routed: &Packet, left: &Packet) -> Outcomes {
        let is_selective = || self.fibs.merged().values().any(|it| !it.selective.is_empty());
        match rewriting(left) {
            Err(rule) => unknown(rule, &entry.condition, "the dump doesn't tell what it writes"),
            Ok(_) if left.set.dst != routed.set.dst || left.set != routed.set && is_selective() => {
                unknown(&entry.id, &entry.condition, "it rewrites what the route was chosen by")
            }
            Ok(action) => vec![Entry::new("", entry.condition.clone(), Some(action))],
        }
    }

    fn routed(
        &self,
        packets: &Condition,
        packet: &Packet,
        departures: &Departures,
    ) -> Result<Outcomes, TooMany> {
        if let Some(rule) = packet.scrambled.get(&Field::Dst) {
            return Ok(unknown(
                rule,
                packets,
                "the dump doesn't tell the destination that it writes",
            ));
        }
        self.follows_routes.set(self.follows_routes.get() || departures.outcomes.len() > 1);
        let new = || Lookup::new(self.fibs, self.around, departures.class_of.clone()).into();
        let lookup = self
            .lookups
            .borrow_mut()
            .entry(departures.class_of.clone())
            .or_insert_with(new)
            .clone();
        let walked = self.walk(&lookup.chains).run(&lookup.chains[0], packets, packet)?;
        expand(walked, |entry| {
            let (Exit::Accept, chosen) = &entry.then else { return Ok(vec![ended(entry)]) };
            let Choice { effect, classes } = &lookup.choices[chosen.variable(&CHOICE) as usize];
            let mut lists =
                classes.iter().map(|&it| list::within(&departures.outcomes[it], &entry.condition));
            let first = lists.next().unwrap_or_else(|| self.sent(entry, packet, packet));
            let why = "it treats the next hops of one route differently";
            let outcomes = lists.try_fold(first, |all, other| list::either(all, &other, why))?;
            expand(outcomes, |own| {
                let action = match (effect, &own.then) {
                    (Some(effect), Some(Action::Permit | Action::Rewrite(_))) => match effect {
                        Effect::Act(action) => {
                            Some(after_rewrite(own.then.as_ref().expect("it matched"), action))
                        }
                        Effect::Unmodelled(why) => {
                            return Ok(unknown(&entry.id, &own.condition, why));
                        }
                        Effect::Missing | Effect::Throw => Some(Action::Discard),
                    },
                    _ => own.then.clone(),
                };
                let id = if effect.is_some() && action != own.then { &entry.id } else { &own.id };
                Ok(vec![Entry::new(id.clone(), own.condition.clone(), action)])
            })
        })
    }

    /// No `in` filter sees a packet that has just come out of a tunnel, though the real rules do.
    fn declare_inner_packets(&self, arriving: &Outcomes, tables: &mut Tables) {
        let device = self.device;
        let is_vxlan = |name: &Name| device.kind_of(name) == InterfaceKind::Vxlan;
        let ends_tunnels = |name: &&Name| {
            let mut carriers =
                [Some(*name), device.interfaces[*name].parent.as_ref()].into_iter().flatten();
            is_vxlan(name) || carriers.any(|it| device.members(it).any(is_vxlan))
        };
        let mut inner = BTreeSet::new();
        for name in self.interfaces().filter(ends_tunnels) {
            let Ok(vrf) = self.around.vrf(&device.interfaces[name].vrf()) else { continue };
            let packets = Condition {
                matching: Match { vrf: Some(vrf), ..Match::ANY },
                ..Case::arriving([name.clone()]).condition
            };
            let acting = list::within(arriving, &packets)
                .into_iter()
                .filter(|it| it.doubt.is_some() || it.then != Some(Action::Permit));
            inner.extend(
                acting
                    .map(|it| (it.doubt.map_or(it.id, |doubt| doubt.rule), it.condition.matching)),
            );
        }
        for ((id, matching), number) in inner.into_iter().zip(1..) {
            let (id, hook) =
                (format!("{id} after a tunnel {number}").into(), Some(Hook::Route { length: 128 }));
            add_unmodelled(
                tables,
                Unmodelled {
                    id,
                    matching,
                    hook,
                    why: "it acts on packets that come out of a tunnel".into(),
                },
            );
        }
    }

    fn add(&self, stage: Stage, list: Outcomes, tables: &mut Tables) {
        let ports = Vec::from_iter(
            self.device.ports().map(|(name, it)| (name, it.part_of.as_ref().unwrap_or(name))),
        );
        let mut uses = HashMap::<Name, u32>::new();
        for (Entry { id, condition, doubt, then }, priority) in
            list.into_iter().zip((i64::MIN..=0).rev())
        {
            let own = |named: Arc<BTreeSet<Name>>| {
                PortSet::from_iter(ports.iter().filter(|it| named.contains(it.1)).map(|it| it.0))
            };
            let (matching, ports) = (condition.matching, condition.arrivals.map(own));
            if ports.as_ref().is_some_and(PortSet::is_empty) {
                continue;
            }
            let id = doubt.as_ref().map_or(id, |it| it.rule.clone());
            let id = format!(
                "{}{}",
                if id.is_empty() { "accepted" } else { &id },
                if stage == Stage::Out { ", leaving" } else { "" }
            );
            let id = match *uses.entry((&id).into()).and_modify(|count| *count += 1).or_insert(1) {
                1 => id.into(),
                count => format!("{id} ({count})").into(),
            };
            match (doubt, then) {
                (None, Some(action)) => tables.apply(&Op::SetFilter(
                    Filter { id, stage, priority, ports, matching, action }.into(),
                )),
                (doubt, _) => {
                    let (hook, why) = (
                        Some(Hook::Filter { stage, priority, ports }),
                        doubt.map(|it| it.why).unwrap_or_default(),
                    );
                    add_unmodelled(tables, Unmodelled { id, matching, hook, why: why.into() });
                }
            }
        }
    }
}

/// The outcome of an entry whose packets go no further in the policy.
fn ended(entry: &Entry<(Exit, Packet)>) -> Entry<Option<Action>> {
    let then = match &entry.then {
        (Exit::End(Some(Action::Permit)), packet) => rewriting(packet).ok(),
        (Exit::End(action), _) => action.clone(),
        _ => Some(Action::Permit),
    };
    Entry {
        id: entry.id.clone(),
        condition: entry.condition.clone(),
        doubt: entry.doubt.clone(),
        then,
    }
}

/// The action that makes an arriving packet into this one and routes it, or a rule that makes that unknown.
fn rewriting(packet: &Packet) -> Result<Action, &Name> {
    match packet.scrambled.values().next() {
        Some(rule) => Err(rule),
        None if packet.set == Fields::default() => Ok(Action::Permit),
        None => Ok(Rewrite { set: packet.set, ..Rewrite::default() }.into()),
    }
}

/// `first` is what [`rewriting`] gives, and `action` takes the place of the routes.
fn after_rewrite(first: &Action, action: &Action) -> Action {
    match (first, action) {
        (Action::Rewrite(first), Action::Ports(_)) => {
            Rewrite { then: Some(action.clone()), ..(**first).clone() }.into()
        }
        (Action::Rewrite(first), Action::Rewrite(then)) => {
            Rewrite { set: Fields { vrf: then.set.vrf, ..first.set }, ..(**then).clone() }.into()
        }
        _ => action.clone(),
    }
}
