//! Writes down what the lowered rules take for granted, so that a change by hand can't outdate them unseen.
//!
//! Each premise is as loose as it can be: it tells ports apart only where some rule does.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Action, Claim, Family, Leads, Name, Op, PortSet, Prefix, Premise};
use hopcheck_model::{Subject, Tables, Target, VrfId};

use super::departures::{Departures, rewriting};
use super::fib::{Effect, Exits, Fib, Fibs};
use super::lookup::longest_first;
use super::next_hops::has_data_ports;
use super::{Surroundings, arp};
use crate::device::{DEFAULT_VRF, Device, InterfaceKind, ReversePath, host};
use crate::policy::{Case, Condition, Packet, list};

/// What a policy does differently by the interface that a family's packets leave by.
#[derive(Default)]
pub(super) struct Leaving {
    /// By interface: each time that some rule acts there, and which class it was in then.
    marks: BTreeMap<Name, Vec<(usize, usize)>>,
    times: usize,
    /// If not, the filters tell only the router's own addresses from the others.
    tells_ports_apart: bool,
    /// Some packets meet those rules alike on every port, and so do in the model if they have no route.
    acts_on_unrouted: bool,
    /// The longest prefix that holds every destination that those rules act on.
    destinations: Option<Prefix>,
    /// The interfaces by which the packets come that those rules act on.
    arrivals: BTreeSet<Name>,
    acts_on_any: bool,
    /// For each address that is written as a destination, a prefix that holds those which it replaces.
    mapped: BTreeMap<Prefix, Prefix>,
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

/// The longest prefix that holds both.
fn around(one: Prefix, other: Prefix) -> Prefix {
    let common = (one.bits() ^ other.bits()).leading_zeros() as u8;
    Prefix::new(one.family(), one.bits(), common.min(one.length()).min(other.length()))
}

/// The model's routes for one VRF and family, with what they were made from.
struct Routes<'a> {
    device: &'a Device,
    name: &'a Name,
    vrf: VrfId,
    family: Family,
    fib: &'a Fib,
}

fn each_table<'a>(
    device: &'a Device,
    around: &'a Surroundings,
    fibs: &'a Fibs,
) -> impl Iterator<Item = Routes<'a>> {
    fibs.merged().iter().filter_map(move |((name, family), fib)| {
        Some(Routes { device, name, vrf: around.vrf(name).ok()?, family: *family, fib })
    })
}

/// For the filters that were worked out from the routes.
pub(super) fn of_filters(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    leaving: &BTreeMap<Family, Leaving>,
    tables: &mut Tables,
) {
    for routes in each_table(device, around, fibs) {
        if fibs.is_copied_by_rules(routes.name, routes.family) {
            let why = "its policy routing was worked out from another route";
            routes.declare((Subject::Destinations, None, why), |_| None, tables);
        } else if let Some(leaving) = leaving.get(&routes.family) {
            let is_steered = !fibs.rules(routes.family).iter().all(|it| it.is_for_all());
            let is_by_port = leaving.tells_ports_apart || !leaving.subnets.is_empty();
            if is_by_port {
                routes.declare_leaving(leaving, tables);
            }
            if !tables.filters.is_empty() && (!is_by_port || is_steered || leaving.acts_on_unrouted)
            {
                routes.declare_own_addresses(leaving, is_steered, tables);
            }
        }
        if let Some(leaving) = leaving.get(&routes.family) {
            routes.declare_mapped(leaving, tables);
        }
        if routes.family == Family::V4 {
            routes.declare_reverse_paths(tables);
        }
    }
}

/// A management port is an edge port, but delivers only what the dumps route or steer to it.
pub(super) fn of_management(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) {
    let managing = device.ports().filter(|it| it.1.kind == InterfaceKind::Management);
    let never = PortSet::from_iter(managing.map(|it| it.0));
    for routes in each_table(device, around, fibs) {
        if never.is_empty() || !has_data_ports(device, routes.name) {
            continue;
        }
        let is_own = |action: &Action| matches!(action, Action::Ports(ports) if ports.iter().any(|it| never.contains(it)));
        let filters = tables.filters.values().filter(|it| is_own(it.action.forwarding()));
        let steered = filters.flat_map(|it| Target::around(&it.matching)).filter(|it| {
            it.vrf.is_none_or(|it| it == routes.vrf) && it.dst.family() == routes.family
        });
        let own = routes.of(tables).filter(|it| is_own(it.1)).map(|it| it.0);
        let own = own.chain(steered.map(|it| it.dst)).map(|it| (it, PortSet::default()));
        let root = (Prefix::all(routes.family), never.clone());
        for (dst, never) in Vec::from_iter([root].into_iter().chain(own)) {
            let leads = Leads::By { each: Vec::new(), never, unrouted: true };
            let why = "its route leaves by a management port, which reaches only its own subnet";
            routes.add(dst, leads, &(Subject::Route, None, why), tables);
        }
    }
}

/// With `arp_filter` or `rp_filter`, a port answers a neighbour only while the route to that passes.
pub(super) fn of_arp_filters(
    device: &Device,
    around: &Surroundings,
    fibs: &Fibs,
    tables: &mut Tables,
) {
    for routes in each_table(device, around, fibs).filter(|it| it.family == Family::V4) {
        for (port, peer) in &around.peers {
            let name =
                device.interfaces.get(port).and_then(|it| it.part_of.as_ref()).unwrap_or(port);
            let own = device.interfaces.get(name).filter(|it| !it.is_down);
            let own = own.filter(|it| it.has_arp_filter || it.reverse_path.is_some());
            let Some(own) = own.filter(|it| it.vrf() == *routes.name) else { continue };
            let why = "whether it answers this neighbour's ARP was worked out from another route";
            let topic =
                (Subject::Prefix(Prefix::all(Family::V4)), Some([port].into_iter().collect()), why);
            let is_loose = !own.has_arp_filter && own.reverse_path == Some(ReversePath::Loose);
            for asker in arp::askers(own, &peer.askers).map(host) {
                let each = vec![routes.ports(|it| is_loose || it == name)];
                let never = routes.ports(|it| own.has_arp_filter && it != name);
                let leads = Leads::By { each, never, unrouted: false };
                let id = format!("ARP from {asker} on {port}");
                routes.add_if_true(id, (asker, leads), &topic, tables);
            }
        }
    }
}

/// A forwarding entry names the port for a tunnel's end, and the model follows the route to that.
pub(super) fn of_tunnel_exit(
    (device, around, fibs): (&Device, &Surroundings, &Fibs),
    (end, port): (Prefix, &Name),
    tables: &mut Tables,
) {
    let why = "its forwarding entry names a port that its route doesn't take";
    let mut all = each_table(device, around, fibs);
    if let Some(routes) = all.find(|it| *it.name == DEFAULT_VRF && it.family == end.family()) {
        let (each, never) = (vec![routes.ports(|it| it == port)], PortSet::default());
        let (id, leads) =
            (format!("tunnel to {end} via {port}"), Leads::By { each, never, unrouted: true });
        routes.add_if_true(id, (end, leads), &(Subject::Prefix(end), None, why), tables);
    }
}

pub(super) fn of_ports(device: &Device, tables: &mut Tables) {
    for port in &device.watched_ports {
        let claim = Claim::Port { port: port.clone(), up: !tables.down.contains(port) };
        let why = "its groups were worked out for another state of this port".into();
        let premise = Premise { id: id_of(port), claim, why };
        tables.apply(&Op::SetPremise(premise.into()));
    }
}

fn id_of(port: &Name) -> Name {
    format!("port {port}").into()
}

/// For the difference of two dumps, the second of which has these tables. An import of earlier dumps
/// may have claimed that a port is down, for a group that neither of these has any more.
pub(crate) fn end_premises_of_repaired_ports(tables: &Tables, ops: &mut Vec<Op>) {
    let repaired = ops.iter().filter_map(|op| match op {
        Op::SetPort { port, up: true } => Some(id_of(port)),
        _ => None,
    });
    let ended = repaired.filter(|id| !tables.premises.by_id().contains_key(id));
    let ends = ended.map(|id| Op::DeletePremise { id }).filter(|op| !ops.contains(op));
    ops.extend(Vec::from_iter(ends));
}

/// Likewise. A premise is true only beside the longer ones inside it, and a base may have none of them.
pub(crate) fn restate_inner_premises(tables: &Tables, ops: &mut Vec<Op>) {
    let place = |premise: &Premise| match premise.claim {
        Claim::Routes { subject, vrf, dst, .. } => Some(((subject, vrf), dst)),
        Claim::Port { .. } => None,
    };
    let set = BTreeSet::from_iter(ops.iter().filter_map(|op| match op {
        Op::SetPremise(it) => place(it),
        _ => None,
    }));
    let is_inner = |own @ (topic, dst): (_, Prefix)| {
        let around = |length| (topic, Prefix::new(dst.family(), dst.bits(), length));
        !set.contains(&own) && (0..dst.length()).any(|it| set.contains(&around(it)))
    };
    let all = tables.premises.by_id().values().take_while(|_| !set.is_empty());
    ops.extend(all.filter(|it| place(it).is_some_and(is_inner)).cloned().map(Op::SetPremise));
}

const LEAVING: &str = "its filters for leaving ports were worked out from another route";

/// A premise's subject, arrivals and reason.
type Topic = (Subject, Option<PortSet>, &'static str);
/// The `each` and `never` of [`Leads::By`].
type Ports = (Vec<PortSet>, PortSet);

impl Routes<'_> {
    fn of<'t>(&self, tables: &'t Tables) -> impl Iterator<Item = (Prefix, &'t Action)> + use<'t> {
        let root = Prefix::all(self.family);
        let last = Prefix::host(self.family, root.last());
        tables.routes.range((self.vrf, root)..=(self.vrf, last)).map(|(key, it)| (key.1, it))
    }

    /// The model's ports for some interfaces, which include those for the neighbours on a segment.
    fn ports(&self, is_meant: impl Fn(&Name) -> bool) -> PortSet {
        let all = self.device.ports();
        all.filter(|(name, it)| is_meant(it.part_of.as_ref().unwrap_or(name)))
            .map(|it| it.0)
            .collect()
    }

    fn declare_leaving(&self, leaving: &Leaving, tables: &mut Tables) {
        let why = LEAVING;
        if leaving.marks.is_empty() {
            let inside =
                self.of(tables).filter(|it| leaving.subnets.iter().any(|own| own.covers(it.0)));
            for (dst, action) in Vec::from_iter(inside.map(|it| (it.0, it.1.clone()))) {
                self.add(
                    dst,
                    Leads::Exactly(Some(action)),
                    &(Subject::Destinations, None, why),
                    tables,
                );
            }
            return;
        }
        let ports = |exits: &Exits| {
            let used = match exits {
                Exits::By(all) => BTreeSet::from_iter(all.iter().map(|it| leaving.marks.get(it))),
                Exits::None | Exits::Local => BTreeSet::new(),
                Exits::Any => return None,
            };
            // Where no rule acts, the filters leave packets to whatever route they have.
            if used.iter().all(Option::is_none) {
                return Some((Vec::new(), self.ports(|it| leaving.marks.contains_key(it))));
            }
            let each = used.iter().map(|&marks| self.ports(|it| leaving.marks.get(it) == marks));
            Some((each.collect(), self.ports(|it| !used.contains(&leaving.marks.get(it)))))
        };
        self.declare((Subject::Destinations, self.arrivals(leaving), why), ports, tables);
    }

    fn arrivals(&self, leaving: &Leaving) -> Option<PortSet> {
        let is_port = |name| self.device.interfaces.get(name).is_some_and(|it| it.is_port());
        (!leaving.acts_on_any && leaving.arrivals.iter().all(is_port))
            .then(|| self.ports(|it| leaving.arrivals.contains(it)))
    }

    /// Packets for the router itself pass by the rules that follow the lookup, and by policy routing.
    fn declare_own_addresses(&self, leaving: &Leaving, is_steered: bool, tables: &mut Tables) {
        // Most routers forward nothing from such a port, and none of the network's traffic comes by it.
        let is_management = |it: &Name| self.device.kind_of(it) == InterfaceKind::Management;
        let acts = leaving.acts_on_any || !leaving.arrivals.iter().all(is_management);
        let root = Prefix::all(self.family);
        let keys = tables.premises.keys_within(self.vrf, root).map(|it| it.1);
        let by_port = Vec::from_iter(keys.filter(|&it| !self.longest(it, tables).is_empty()));
        let (whole, arrivals) = match leaving.destinations {
            _ if is_steered => (root, None),
            _ if acts && !by_port.is_empty() => (root, self.arrivals(leaving)),
            Some(whole) if acts => (whole, self.arrivals(leaving)),
            _ => return,
        };
        let why = "its filters were worked out for other addresses of its own";
        let topic = (Subject::Destinations, arrivals, why);
        let onward = Leads::Onward { subnet: false };
        let is_inside_own =
            |all: &[(Prefix, Leads)]| matches!(all.last(), Some((_, Leads::Exactly(_))));
        let (mut all, mut outer) = (BTreeMap::new(), Vec::<(Prefix, Leads)>::new());
        for (dst, action) in self.of(tables).filter(|it| whole.covers(it.0) || it.0.covers(whole)) {
            while outer.pop_if(|it| !it.0.covers(dst)).is_some() {}
            let fits = self.claim(dst, onward.clone(), &topic);
            let fits = fits.admits(Some((dst, action)), &tables.groups);
            let is_forwarded = self.fib.routes.get(&dst).is_some_and(|it| {
                matches!((&it.exits, &it.effect), (Exits::By(_), Effect::Act(Action::Deliver)))
            });
            let leads = match fits {
                true if is_inside_own(&outer) => onward.clone(),
                true => continue,
                false if is_forwarded => Leads::Onward { subnet: true },
                false => Leads::Exactly(Some(action.clone())),
            };
            outer.push((dst, leads.clone()));
            all.insert(dst, leads);
        }
        if !all.keys().any(|it| it.covers(whole)) {
            all.insert(whole, onward);
        }
        if by_port.is_empty() {
            return all.into_iter().for_each(|(dst, leads)| self.add(dst, leads, &topic, tables));
        }
        // A longer premise of either kind takes the place of both, so each prefix gets both.
        for dst in by_port {
            all.entry(dst).or_insert(Leads::Onward { subnet: false });
        }
        let both = all.into_iter().map(|(dst, own)| (dst, self.longest(dst, tables), own));
        for (dst, by_port, own) in Vec::from_iter(both) {
            for (leads, arrivals) in by_port {
                self.add(dst, leads, &(Subject::Destinations, arrivals, LEAVING), tables);
            }
            self.add_beside(dst, own, &topic, tables);
        }
    }

    /// The claims about destinations that speak for a prefix, with their arrivals.
    fn longest(&self, dst: Prefix, tables: &Tables) -> Vec<(Leads, Option<PortSet>)> {
        let all = tables.premises.around(self.vrf, dst).filter_map(|it| match &it.claim {
            Claim::Routes { subject: Subject::Destinations, dst, leads, arrivals, .. } => {
                Some((*dst, (leads.clone(), arrivals.clone())))
            }
            _ => None,
        });
        let mut first = None;
        all.take_while(|it| *first.get_or_insert(it.0) == it.0).map(|it| it.1).collect()
    }

    /// A filter denies a packet before it is rewritten, so the doubt about its target doesn't reach it.
    fn declare_mapped(&self, leaving: &Leaving, tables: &mut Tables) {
        for (&target, &mapped) in &leaving.mapped {
            let why = "its filters for a mapped address were worked out from another route";
            let topic = (Subject::Prefix(mapped), None, why);
            for (leads, _) in self.longest(target, tables) {
                self.add_beside(target, leads, &topic, tables);
            }
        }
    }

    fn declare_reverse_paths(&self, tables: &mut Tables) {
        let mode = |name: &Name| {
            let own = self.device.interfaces.get(name).filter(|it| it.master.is_none());
            own.filter(|it| it.is_port() || it.kind == InterfaceKind::Vxlan)
                .filter(|it| it.vrf() == *self.name)?
                .reverse_path
        };
        let checked = Vec::from_iter(self.device.interfaces.keys().filter(|it| mode(it).is_some()));
        if checked.is_empty() {
            return;
        }
        let has_tunnel = checked.iter().any(|it| self.device.kind_of(it) == InterfaceKind::Vxlan);
        let arrivals = (!has_tunnel).then(|| self.ports(|it| checked.contains(&it)));
        let is_strict = |name: &Name| mode(name) == Some(ReversePath::Strict);
        let has_loose = !checked.iter().all(|it| is_strict(it));
        let ports = |exits: &Exits| match exits {
            Exits::By(all) => {
                let strict = BTreeSet::from_iter(all.iter().filter(|it| is_strict(it)));
                let mut each = Vec::from_iter(strict.iter().map(|&own| self.ports(|it| it == own)));
                each.extend((has_loose && each.is_empty()).then(|| self.ports(|_| true)));
                Some((each, self.ports(|it| is_strict(it) && !strict.contains(it))))
            }
            Exits::None => Some((Vec::new(), self.ports(|it| has_loose || is_strict(it)))),
            Exits::Local | Exits::Any => None,
        };
        let why = "its `rp_filter` was worked out from another route";
        self.declare((Subject::Sources, arrivals, why), ports, tables);
    }

    /// `ports` says what a route must keep to, if it is to be treated like one with these exits. A
    /// route for which it has no answer, or one that doesn't fit, must stay just as it is.
    fn declare(&self, topic: Topic, ports: impl Fn(&Exits) -> Option<Ports>, tables: &mut Tables) {
        let root = Prefix::all(self.family);
        let exits = |dst| self.fib.routes.get(&dst).map_or(&Exits::None, |it| &it.exits);
        let has_default = tables.routes.contains_key(&(self.vrf, root));
        // A default by a management port is no route in the model, and is one to the kernel.
        let unrouted = ports(if has_default { &Exits::None } else { exits(root) });
        let (mut known, mut subnet) = (BTreeMap::new(), None::<Prefix>);
        let routes = self.of(tables).map(|(dst, action)| (dst, Some(action)));
        let all = (!has_default).then_some((root, None)).into_iter().chain(routes);
        let all = all.map(|(dst, action)| {
            let own = known.entry(exits(dst)).or_insert_with_key(|it| ports(it)).clone();
            let unrouted = own == unrouted;
            subnet = subnet.filter(|it| it.covers(dst));
            let fits = |leads: &Leads| {
                let claim = self.claim(dst, leads.clone(), &topic);
                let admits = |route| claim.admits(route, &tables.groups);
                // Without the route, its addresses would fall to the `deliver` of a subnet that a rule acts on.
                admits(action.map(|it| (dst, it)))
                    && !subnet.is_some_and(|it| admits(Some((it, &Action::Deliver))))
            };
            let leads = own.map(|(each, never)| Leads::By { each, never, unrouted }).filter(fits);
            let exact = leads.is_none().then_some(dst);
            subnet = subnet.or(exact.filter(|_| action == Some(&Action::Deliver)));
            (dst, Some((leads.unwrap_or_else(|| Leads::Exactly(action.cloned())), exact)))
        });
        for (dst, value) in longest_first(all, None) {
            value.into_iter().for_each(|it| self.add(dst, it.0, &topic, tables));
        }
    }

    fn claim(&self, dst: Prefix, leads: Leads, (subject, arrivals, _): &Topic) -> Claim {
        Claim::Routes { subject: *subject, vrf: self.vrf, dst, arrivals: arrivals.clone(), leads }
    }

    fn add(&self, dst: Prefix, leads: Leads, topic: &Topic, tables: &mut Tables) {
        tables.apply(&Op::SetPremise(self.premise(dst, leads, topic).into()));
    }

    /// Where the routes don't fit it, an unmodelled rule says so already.
    fn add_if_true(
        &self,
        id: String,
        (dst, leads): (Prefix, Leads),
        topic: &Topic,
        tables: &mut Tables,
    ) {
        let mut around =
            (0..=dst.length()).rev().map(|it| Prefix::new(self.family, dst.bits(), it));
        let route = around.find_map(|it| Some((it, tables.routes.get(&(self.vrf, it))?)));
        let premise = Premise { id: id.into(), ..self.premise(dst, leads, topic) };
        if premise.claim.admits(route, &tables.groups) {
            tables.apply(&Op::SetPremise(premise.into()));
        }
    }

    /// Keeps the one that the prefix may have for the same subject.
    fn add_beside(&self, dst: Prefix, leads: Leads, topic: &Topic, tables: &mut Tables) {
        let mut premise = self.premise(dst, leads, topic);
        if tables.premises.by_id().contains_key(&premise.id) {
            premise.id = format!("{} (2)", premise.id).into();
        }
        tables.apply(&Op::SetPremise(premise.into()));
    }

    fn premise(&self, dst: Prefix, leads: Leads, topic: &Topic) -> Premise {
        let word = match topic.0 {
            Subject::Destinations => "to",
            Subject::Sources => "from",
            Subject::Route => "route",
            Subject::Prefix(_) => "mapped to",
        };
        let (id, why) = (format!("{word} {} {dst}", self.name).into(), topic.2.into());
        Premise { id, claim: self.claim(dst, leads, topic), why }
    }
}
