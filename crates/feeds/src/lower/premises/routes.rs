//! Turns what some rules need of one table's routes into as few claims as will say it.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{
    Action, Claim, Family, Filter, Leads, Longest, Name, Op, PortSet, Prefix, Premise,
};
use hopcheck_model::{Subject, Tables, VrfId};

use super::Leaving;
use crate::device::{Device, InterfaceKind, ReversePath};
use crate::lower::fib::{Exits, Fib, Fibs, RouteEffect};
use crate::lower::lookup::longest_first;
use crate::lower::{DECAP_LINK, Surroundings};

/// The model's routes for one VRF and family, with what they were made from.
pub(super) struct VrfRoutes<'a> {
    device: &'a Device,
    has_decap_link: bool,
    pub name: &'a Name,
    pub vrf: VrfId,
    pub family: Family,
    pub fib: &'a Fib,
}

pub(super) fn each_table<'a>(
    device: &'a Device,
    around: &'a Surroundings,
    fibs: &'a Fibs,
) -> impl Iterator<Item = VrfRoutes<'a>> {
    fibs.merged().iter().filter_map(move |((name, family), fib)| {
        let (vrf, has_decap_link) = (around.vrf(name).ok()?, around.has_decap_link());
        Some(VrfRoutes { device, has_decap_link, name, vrf, family: *family, fib })
    })
}

const LEAVING: &str = "its filters for leaving ports were worked out from another route";

/// What a premise puts in doubt when it is broken.
pub struct AtStake {
    pub subject: Subject,
    /// `None` for packets that arrive by any port.
    pub arrivals: Option<PortSet>,
    pub why: &'static str,
}

/// The `each` and `never` of [`Leads::By`].
type Ports = (Vec<PortSet>, PortSet);

impl VrfRoutes<'_> {
    pub fn of<'t>(
        &self,
        tables: &'t Tables,
    ) -> impl Iterator<Item = (Prefix, &'t Action)> + use<'t> {
        let root = Prefix::all(self.family);
        let last = Prefix::host(self.family, root.last());
        tables
            .routes
            .range((self.vrf, root)..=(self.vrf, last))
            .map(|(&(_, dst), action)| (dst, action))
    }

    /// The model's ports for some interfaces, which include those for the neighbours on a segment.
    pub fn ports(&self, is_meant: impl Fn(&Name) -> bool) -> PortSet {
        let all = self.device.ports();
        all.filter(|(name, it)| is_meant(it.part_of.as_ref().unwrap_or(name)))
            .map(|it| it.0)
            .collect()
    }

    /// Those by which the packets of some interfaces arrive.
    fn entrances(&self, is_meant: impl Fn(&Name) -> bool) -> PortSet {
        let mut meant = self.device.interfaces.keys().filter(|it| is_meant(it));
        let by_link = self.has_decap_link && meant.any(|it| self.device.is_over_vxlan(it));
        let (ports, [_, link]) = (self.ports(&is_meant), DECAP_LINK);
        ports.iter().chain(by_link.then_some(link.as_str())).collect()
    }

    pub fn declare_leaving(&self, leaving: &Leaving, tables: &mut Tables) {
        let why = LEAVING;
        if leaving.marks.is_empty() {
            let at_stake = AtStake { subject: Subject::Destinations, arrivals: None, why };
            return self.declare_exactly(&leaving.subnets, &at_stake, tables);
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
        self.declare(
            AtStake { subject: Subject::Destinations, arrivals: self.arrivals(leaving), why },
            ports,
            tables,
        );
    }

    /// Filters stand in for the routes where a select group has the arrival port, and for all
    /// packets that come to the routing table rewritten.
    pub fn declare_copied_flows(&self, tables: &mut Tables) {
        let why = "its filters have a copy of the flows that its routes were made from";
        let at_stake = AtStake { subject: Subject::Destinations, arrivals: None, why };
        let is_copy = |it: &&Filter| self.device.routing_flows.contains(Filter::rule_of(&it.id));
        let copies = || tables.filters.values().map(|it| &**it).filter(is_copy);
        if copies().any(|it| matches!(it.action, Action::Rewrite(_))) {
            return self.declare(at_stake, |_| None, tables);
        }
        let copied = copies().filter_map(|it| Some(it.matching.dst?.enclosing()));
        self.declare_exactly(&copied.collect(), &at_stake, tables);
    }

    /// Claims that the routes inside these prefixes stay just as they are.
    fn declare_exactly(&self, within: &BTreeSet<Prefix>, at_stake: &AtStake, tables: &mut Tables) {
        let is_inside = |dst: Prefix| {
            (0..=dst.length()).any(|it| within.contains(&Prefix::new(self.family, dst.bits(), it)))
        };
        let inside = self.of(tables).filter(|it| !within.is_empty() && is_inside(it.0));
        for (dst, action) in Vec::from_iter(inside.map(|(dst, action)| (dst, action.clone()))) {
            self.add(dst, Leads::Exactly(Some(action)), at_stake, tables);
        }
    }

    fn arrivals(&self, leaving: &Leaving) -> Option<PortSet> {
        let is_port = |name| self.device.interfaces.get(name).is_some_and(|it| it.is_port());
        (!leaving.acts_on_any && leaving.arrivals.iter().all(is_port))
            .then(|| self.entrances(|it| leaving.arrivals.contains(it)))
    }

    /// Packets for the router itself pass by the rules that follow the lookup, and by policy routing.
    pub fn declare_own_addresses(&self, leaving: &Leaving, is_steered: bool, tables: &mut Tables) {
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
        let at_stake = AtStake { subject: Subject::Destinations, arrivals, why };
        let onward = Leads::Onward { subnet: false };
        let is_inside_own =
            |all: &[(Prefix, Leads)]| matches!(all.last(), Some((_, Leads::Exactly(_))));
        let (mut all, mut outer) = (BTreeMap::new(), Vec::<(Prefix, Leads)>::new());
        for (dst, action) in
            self.of(tables).filter(|&(dst, _)| whole.covers(dst) || dst.covers(whole))
        {
            while outer.pop_if(|(wider, _)| !wider.covers(dst)).is_some() {}
            let fits = self.claim(dst, onward.clone(), &at_stake);
            let fits = fits.admits(Some((dst, action)), &tables.groups);
            let is_forwarded = self.fib.routes.get(&dst).is_some_and(|it| {
                matches!((&it.exits, &it.effect), (Exits::By(_), RouteEffect::Act(Action::Deliver)))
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
            return all
                .into_iter()
                .for_each(|(dst, leads)| self.add(dst, leads, &at_stake, tables));
        }
        // A longer premise of either kind takes the place of both, so each prefix gets both.
        for dst in by_port {
            all.entry(dst).or_insert(Leads::Onward { subnet: false });
        }
        let both = all.into_iter().map(|(dst, own)| (dst, self.longest(dst, tables), own));
        for (dst, by_port, own) in Vec::from_iter(both) {
            for (leads, arrivals) in by_port {
                self.add(
                    dst,
                    leads,
                    &AtStake { subject: Subject::Destinations, arrivals, why: LEAVING },
                    tables,
                );
            }
            self.add_beside(dst, own, &at_stake, tables);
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
        all.take_while(|&(dst, _)| *first.get_or_insert(dst) == dst)
            .map(|(_, claim)| claim)
            .collect()
    }

    /// A filter denies a packet before it is rewritten, so the doubt about its target doesn't reach it.
    pub fn declare_mapped(&self, leaving: &Leaving, tables: &mut Tables) {
        for (&target, &mapped) in &leaving.mapped {
            let why = "its filters for a mapped address were worked out from another route";
            let at_stake = AtStake { subject: Subject::Prefix(mapped), arrivals: None, why };
            for (leads, _) in self.longest(target, tables) {
                self.add_beside(target, leads, &at_stake, tables);
            }
        }
    }

    pub fn declare_reverse_paths(&self, tables: &mut Tables) {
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
        let arrivals = (!has_tunnel).then(|| self.entrances(|it| checked.contains(&it)));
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
        self.declare(AtStake { subject: Subject::Sources, arrivals, why }, ports, tables);
    }

    /// `ports` says what a route must keep to, if it is to be treated like one with these exits. A
    /// route for which it has no answer, or one that doesn't fit, must stay just as it is.
    pub fn declare(
        &self,
        at_stake: AtStake,
        ports: impl Fn(&Exits) -> Option<Ports>,
        tables: &mut Tables,
    ) {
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
                let claim = self.claim(dst, leads.clone(), &at_stake);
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
            value.into_iter().for_each(|(leads, _)| self.add(dst, leads, &at_stake, tables));
        }
    }

    fn claim(
        &self,
        dst: Prefix,
        leads: Leads,
        AtStake { subject, arrivals, .. }: &AtStake,
    ) -> Claim {
        Claim::Routes { subject: *subject, vrf: self.vrf, dst, arrivals: arrivals.clone(), leads }
    }

    pub fn add(&self, dst: Prefix, leads: Leads, at_stake: &AtStake, tables: &mut Tables) {
        tables.apply(&Op::SetPremise(self.premise(dst, leads, at_stake).into()));
    }

    pub fn longest_route<'t>(&self, dst: Prefix, tables: &'t Tables) -> Longest<'t> {
        let mut around =
            (0..=dst.length()).rev().map(|it| Prefix::new(self.family, dst.bits(), it));
        around.find_map(|it| Some((it, tables.routes.get(&(self.vrf, it))?)))
    }

    /// Where the routes don't fit it, an unmodelled rule says so already.
    pub fn add_if_true(
        &self,
        id: String,
        (dst, leads): (Prefix, Leads),
        at_stake: &AtStake,
        tables: &mut Tables,
    ) {
        let route = self.longest_route(dst, tables);
        let premise = Premise { id: id.into(), ..self.premise(dst, leads, at_stake) };
        if premise.claim.admits(route, &tables.groups) {
            tables.apply(&Op::SetPremise(premise.into()));
        }
    }

    /// Keeps the one that the prefix may have for the same subject.
    fn add_beside(&self, dst: Prefix, leads: Leads, at_stake: &AtStake, tables: &mut Tables) {
        let mut premise = self.premise(dst, leads, at_stake);
        if tables.premises.by_id().contains_key(&premise.id) {
            premise.id = format!("{} (2)", premise.id).into();
        }
        tables.apply(&Op::SetPremise(premise.into()));
    }

    fn premise(&self, dst: Prefix, leads: Leads, at_stake: &AtStake) -> Premise {
        let word = match at_stake.subject {
            Subject::Destinations => "to",
            Subject::Sources => "from",
            Subject::Route => "route",
            Subject::Prefix(_) | Subject::InVrf(..) => "mapped to",
        };
        let (id, why) = (format!("{word} {} {dst}", self.name).into(), at_stake.why.into());
        Premise { id, claim: self.claim(dst, leads, at_stake), why }
    }
}
