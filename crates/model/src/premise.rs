//! What a switch's rules take for granted about its routes, ports and filters.
//!
//! The model can't express some real rules, but can express what they come to while the routes and
//! ports are as they were dumped. A premise says how far those may change. One that holds has no
//! effect at all, and one that is broken stands for an unmodelled rule.

mod bypass;
mod daemon;
mod earlier;
mod exits;
mod flush;
mod lowered;
mod outside;
mod ports;
mod reopening;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::bypass::{Bypass, Way};
pub use self::daemon::DaemonRoutes;
pub use self::exits::{DoubtedExits, ManagementPorts};
pub use self::outside::Outside;
pub use self::ports::{DumpedPort, PortState, Routing};
use self::ports::{Ports, far_end, may_be_up};
pub use self::reopening::VolatilePorts;
use crate::{Action, Hook, Match, Name, Op, PortSet, Prefix, Stage, Unmodelled, VrfId};
use crate::{Filter, Interface, Network, SwitchId, Target};

/// This and its parts are stored formats.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Premise {
    pub id: Name,
    #[serde(deserialize_with = "earlier::deserialize")]
    pub claim: Claim,
    /// What rests on it, for people.
    pub why: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// One that is up counts as down if the far end of its link is, unless that end has a claim to
    /// be down. Then both were dumped, and their changes only come one after the other. One that is down
    /// counts as up once an opening by hand may have given it a carrier.
    Port { port: Name, up: bool },
    /// It speaks for the addresses of its prefix that have no longer one with the same subject.
    Routes { subject: Subject, vrf: VrfId, dst: Prefix, arrivals: Option<PortSet>, leads: Leads },
    /// The switch's filters were worked out from its own rules. Each is as a [`Claim::Filter`] says,
    /// or is a [deny on top](Filter::is_deny_on_top) of those.
    Lowered,
    /// The switch has this filter, whose id is the premise's too. It counts only beside `Lowered`.
    Filter(Arc<Filter>),
    /// A choice of several ports goes on using this one when it has no carrier, for all destinations
    /// or those `within` a prefix. So such a choice is in doubt while the far end of its link is down, as
    /// for [`Claim::Port`], or while it is down itself if it wasn't `up` when it was dumped.
    Multipath { port: Name, up: bool, within: Option<Prefix> },
    /// The port's state, and what becomes of its routes, as a dump or an agent last had them.
    Dumped(DumpedPort),
    /// The port is down whenever the other is.
    Carried { port: Name, by: Name },
    /// A daemon or a next-hop object keeps these routes. With any such claim, all others are static.
    Daemon(DaemonRoutes),
    /// What a shut takes away for good. With this claim, a dumped port that lacks the next has been shut.
    Volatile(VolatilePorts),
    /// The port that its id names hasn't been set down since its dump: see [`Op::implied`].
    Unshut,
    /// None of some flows passes the switch between two places that are joined without it.
    Bypass(Box<Bypass>),
    /// Nor between two places that the outside joins.
    Outside(Box<Outside>),
}

/// The packets that are in doubt where a route breaks a claim. `arrivals` may limit them further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Those for these addresses, whatever the filters say.
    Destinations,
    /// Those from them.
    Sources,
    /// Those that take the route. A filter that forwards them is held against `never` too.
    Route,
    /// Those for these other addresses. No longer premise takes its place, and a route around its
    /// prefix counts as one for that very prefix.
    Prefix(Prefix),
    /// The same, in another VRF than the route's.
    InVrf(VrfId, Prefix),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Leads {
    /// Out of a port of each set, and out of none of `never`. With `unrouted`, no route will do too.
    By { each: Vec<PortSet>, never: PortSet, unrouted: bool },
    /// The route is for this very prefix and has this action, or there is none.
    Exactly(Option<Action>),
    /// No route ends packets at the switch itself. With `subnet`, one for this very prefix may
    /// deliver, as a link's does for its spare addresses.
    Onward { subnet: bool },
}

/// The longest route that holds some addresses.
pub type Longest<'a> = Option<(Prefix, &'a Action)>;
type ById = BTreeMap<Name, Arc<Premise>>;
type Groups = BTreeMap<Name, PortSet>;

impl Subject {
    /// For other addresses, in a claim about the routes of the VRF `own`.
    pub fn of_others(own: VrfId, (vrf, dst): (VrfId, Prefix)) -> Subject {
        if vrf == own { Subject::Prefix(dst) } else { Subject::InVrf(vrf, dst) }
    }

    /// The other addresses that it names, for a claim about this VRF's routes.
    pub fn others(self, own: VrfId) -> Option<(VrfId, Prefix)> {
        match self {
            Subject::Prefix(dst) => Some((own, dst)),
            Subject::InVrf(vrf, dst) => Some((vrf, dst)),
            _ => None,
        }
    }
}

impl Claim {
    pub fn key(&self) -> Option<(VrfId, Prefix)> {
        if let Claim::Routes { vrf, dst, .. } = *self { Some((vrf, dst)) } else { None }
    }

    /// The headers whose routes or filters it is about. A port may serve any.
    pub fn matching(&self) -> Match {
        match self {
            Claim::Routes { vrf, dst, .. } => Match::route(*vrf, *dst),
            Claim::Filter(filter) => filter.matching,
            Claim::Daemon(routes) => Match { vrf: Some(routes.vrf), ..Match::ANY },
            _ => Match::ANY,
        }
    }

    /// That of the switch's own routes which it is about.
    pub fn vrf(&self) -> Option<VrfId> {
        match self {
            Claim::Bypass(it) => Some(it.vrf),
            Claim::Outside(it) => Some(it.vrf),
            _ => self.matching().vrf,
        }
    }

    /// The other addresses that it puts in doubt.
    pub fn others(&self) -> Option<(VrfId, Prefix)> {
        if let Claim::Routes { subject, vrf, .. } = *self { subject.others(vrf) } else { None }
    }

    /// Whether a route that breaks it casts doubt on packets for other destinations than its own.
    pub fn reaches_far(&self) -> bool {
        matches!(self, Claim::Routes { subject: Subject::Sources, .. }) || self.others().is_some()
    }

    pub fn admits(&self, route: Longest, groups: &Groups) -> bool {
        let Claim::Routes { subject, dst, leads, .. } = self else { return true };
        let Some((prefix, action)) = route else {
            return !matches!(leads, Leads::Exactly(Some(_)) | Leads::By { unrouted: false, .. });
        };
        let ports = ports_of(action, groups);
        let meets = |set: &PortSet| ports.is_some_and(|it| it.iter().any(|it| set.contains(it)));
        let is_own = prefix == *dst || self.others().is_some();
        match (leads, action) {
            (Leads::Exactly(Some(Action::Ports(own))), Action::Group(_)) => {
                is_own && ports == Some(own)
            }
            (Leads::Exactly(own), _) => is_own && own.as_ref() == Some(action),
            (Leads::Onward { subnet }, Action::Deliver) => *subnet && is_own,
            (Leads::Onward { .. }, _) => !matches!(action, Action::Rewrite(it) if it.decap),
            // A real filter sees the port that the packet leaves by in the end.
            (Leads::By { .. }, Action::Rewrite(_)) if *subject != Subject::Route => false,
            (Leads::By { each, never, .. }, _) => each.iter().all(meets) && !meets(never),
        }
    }
}

fn ports_of<'a>(action: &'a Action, groups: &'a Groups) -> Option<&'a PortSet> {
    match action.forwarding() {
        Action::Ports(ports) => Some(ports),
        Action::Group(id) => groups.get(id),
        _ => None,
    }
}

/// Whether the far end of the port's link is down, with no claim to be.
fn is_cut<'a>(at: (&Network, SwitchId), port: &Name, of: impl Fn(SwitchId) -> Ports<'a>) -> bool {
    let Some((peer, far)) = far_end(at, port) else { return false };
    let ((down, premises), claim) = (of(peer), Claim::Port { port: far.clone(), up: false });
    down.contains(far) && !premises.of_ports.values().any(|it| it.claim == claim)
}

impl Filter {
    /// A rule that stands in its place, since it breaks the premise with this id.
    fn in_doubt(&self, premise: &Name, why: String) -> Unmodelled {
        let Filter { id, stage, priority, ports, matching, .. } = self.clone();
        let hook = Some(Hook::Filter { stage, priority, ports });
        Unmodelled { id: format!("{premise}, by filter {id}").into(), matching, hook, why }
    }
}

impl Op {
    /// Whether it sets a premise that [reaches far](Claim::reaches_far).
    pub fn reaches_far(&self) -> bool {
        matches!(self, Op::SetPremise(it) if it.claim.reaches_far())
    }
}

/// One switch's premises.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Premises {
    by_id: ById,
    of_routes: BTreeMap<(VrfId, Prefix), ById>,
    of_ports: ById,
    of_daemon: ById,
    of_bypasses: ById,
    of_outside: ById,
    lowered: ById,
    volatile: ById,
}

impl Premises {
    pub fn by_id(&self) -> &BTreeMap<Name, Arc<Premise>> {
        &self.by_id
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn bear_on_routes(&self) -> bool {
        !self.of_routes.is_empty()
    }

    fn about_routes(&self) -> impl Iterator<Item = &Arc<Premise>> {
        self.of_routes.values().flat_map(BTreeMap::values)
    }

    /// Whether any [reaches far](Claim::reaches_far).
    pub fn reach_far(&self) -> bool {
        self.about_routes().any(|it| it.claim.reaches_far())
    }

    pub fn bear_on_sources(&self) -> bool {
        let mut claims = self.about_routes().map(|it| &it.claim);
        claims.any(|it| matches!(it, Claim::Routes { subject: Subject::Sources, .. }))
    }

    /// The other prefixes whose routes have a say in what becomes of packets for this one.
    pub fn keys_for(&self, vrf: VrfId, host: Prefix) -> impl Iterator<Item = (VrfId, Prefix)> {
        let bears = move |it: &&Arc<Premise>| {
            it.claim.others().is_some_and(|other| other.0 == vrf && other.1.covers(host))
        };
        self.about_routes().filter(bears).filter_map(|it| it.claim.key())
    }

    /// Sets or deletes one, and says whether that made a difference.
    pub fn put(&mut self, id: &Name, new: Option<&Arc<Premise>>) -> bool {
        let old = self.by_id.remove(id);
        if let Some(old) = &old {
            self.index_for(&old.claim).map(|alike| alike.remove(id));
            if let Some(key) = old.claim.key().filter(|it| self.of_routes[it].is_empty()) {
                self.of_routes.remove(&key);
            }
        }
        if let Some(new) = new {
            self.by_id.insert(id.clone(), new.clone());
            self.index_for(&new.claim).map(|alike| alike.insert(id.clone(), new.clone()));
        }
        old.as_ref() != new
    }

    /// A filter's premise is found by its id, and so is an unshut port's.
    fn index_for(&mut self, claim: &Claim) -> Option<&mut ById> {
        match *claim {
            Claim::Routes { vrf, dst, .. } => Some(self.of_routes.entry((vrf, dst)).or_default()),
            Claim::Port { .. }
            | Claim::Multipath { .. }
            | Claim::Dumped(_)
            | Claim::Carried { .. } => Some(&mut self.of_ports),
            Claim::Daemon(_) => Some(&mut self.of_daemon),
            Claim::Bypass(_) => Some(&mut self.of_bypasses),
            Claim::Outside(_) => Some(&mut self.of_outside),
            Claim::Lowered => Some(&mut self.lowered),
            Claim::Volatile(_) => Some(&mut self.volatile),
            Claim::Filter(_) | Claim::Unshut => None,
        }
    }

    /// The operation that leaves an id as it is now.
    pub fn restoring(&self, id: &Name) -> Op {
        self.by_id.get(id).cloned().map_or(Op::DeletePremise { id: id.clone() }, Op::SetPremise)
    }

    /// The prefixes that have a claim. If all claims hold at these and at the routes' prefixes, they
    /// hold everywhere.
    pub fn keys(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.of_routes.keys().copied()
    }

    /// Those of [`Self::keys`] that a prefix covers.
    pub fn keys_within(&self, vrf: VrfId, dst: Prefix) -> impl Iterator<Item = (VrfId, Prefix)> {
        let last = Prefix::host(dst.family(), dst.last());
        self.of_routes.range((vrf, dst)..=(vrf, last)).map(|it| *it.0)
    }

    /// The rules that stand at a prefix, given the longest route that holds all of it.
    pub fn broken_at(
        &self,
        (vrf, at): (VrfId, Prefix),
        route: Longest,
        groups: &Groups,
    ) -> Vec<Unmodelled> {
        let (mut rules, mut lengths) = (Vec::new(), [None; 3]);
        for premise in self.around(vrf, at) {
            let Claim::Routes { subject, dst, ref arrivals, .. } = premise.claim else { continue };
            let mut is_first = |at: usize| *lengths[at].get_or_insert(dst.length()) == dst.length();
            let is_longest = match subject {
                Subject::Destinations => is_first(0),
                Subject::Sources => is_first(1),
                Subject::Route => is_first(2),
                Subject::Prefix(_) | Subject::InVrf(..) => true,
            };
            if !is_longest || premise.claim.admits(route, groups) {
                continue;
            }
            let matching = match subject {
                Subject::Sources => Match { vrf: Some(vrf), src: Some(at.into()), ..Match::ANY },
                Subject::Prefix(other) => Match::route(vrf, other),
                Subject::InVrf(vrf, other) => Match::route(vrf, other),
                _ => Match::route(vrf, at),
            };
            let hook = match arrivals.clone() {
                ports @ Some(_) => {
                    Some(Hook::Filter { stage: Stage::In, priority: i64::MAX, ports })
                }
                None => (subject == Subject::Route).then_some(Hook::Route { length: at.length() }),
            };
            rules.push(premise.rule(matching, hook));
        }
        rules
    }

    /// The rules that stand for a switch's claims about ports. `of` gives any switch's ports that are
    /// down, and its premises.
    pub fn broken_by_ports<'a>(
        at @ (_, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Vec<Unmodelled> {
        let (down, own) = of(switch);
        let is_broken = |premise: &&Arc<Premise>| match &premise.claim {
            Claim::Port { port, up: true } => down.contains(port) || is_cut(at, port, &of),
            Claim::Port { port, up: false } => !down.contains(port) || may_be_up(at, port, &of),
            claim => claim.is_broken_by_shuts(down),
        };
        let rules = own.of_ports.values().filter(is_broken).map(|it| it.rule(Match::ANY, None));
        rules.chain(Self::broken_by_reopenings(at, interfaces, &of)).collect()
    }

    /// The rules that stand for filters which send packets out of a port that their routes may not take.
    pub fn broken_by_filters<'a>(
        &self,
        filters: impl IntoIterator<Item = &'a Filter>,
        groups: &Groups,
    ) -> Vec<Unmodelled> {
        let (mut rules, mut of_routes) = (Vec::new(), None);
        for filter in filters.into_iter().take_while(|_| self.bear_on_routes()) {
            let Some(ports) = ports_of(&filter.action, groups) else { continue };
            let all = of_routes.get_or_insert_with(|| {
                Vec::from_iter(self.about_routes().filter_map(|it| match &it.claim {
                    Claim::Routes { subject: Subject::Route, vrf, dst, leads, .. } => {
                        Some((*vrf, *dst, leads, it))
                    }
                    _ => None,
                }))
            });
            let is_broken = |&&(vrf, dst, leads, _): &&(VrfId, Prefix, &Leads, _)| {
                let speaks_for = |own: Target| {
                    let is_nearer = |it: Prefix| it.length() > dst.length() && it.covers(own.dst);
                    own.vrf.is_none_or(|it| it == vrf)
                        && own.dst.overlaps(dst)
                        && !all.iter().any(|it| it.0 == vrf && is_nearer(it.1))
                };
                matches!(leads, Leads::By { never, .. } if ports.iter().any(|it| never.contains(it)))
                    && Target::around(&filter.matching).any(speaks_for)
            };
            if let Some((.., premise)) = all.iter().find(is_broken) {
                rules.push(filter.in_doubt(&premise.id, premise.why.clone()));
            }
        }
        rules
    }

    /// Whether a claim admits a route by one of these values of a group, and not by the other.
    pub fn tell_apart(&self, values: [Option<&PortSet>; 2]) -> bool {
        let actions = values.map(|it| Action::Ports(it.cloned().unwrap_or_default()));
        self.about_routes().any(|it| {
            let admits =
                |action| it.claim.admits(it.claim.key().map(|it| it.1).zip(action), &[].into());
            admits(Some(&actions[0])) != admits(Some(&actions[1]))
        })
    }

    /// Those whose prefixes cover this one, the longest first.
    pub fn around(&self, vrf: VrfId, dst: Prefix) -> impl Iterator<Item = &Arc<Premise>> {
        let root = Bound::Included((vrf, Prefix::all(dst.family())));
        let mut last = Bound::Included((vrf, dst));
        let next = move || loop {
            let (key, alike) = self.of_routes.range((root, last)).next_back()?;
            let (_, own) = *key;
            if own.covers(dst) {
                last = Bound::Excluded(*key);
                return Some(alike.values());
            }
            let common = (own.bits() ^ dst.bits()).leading_zeros() as u8;
            last = Bound::Included((vrf, Prefix::new(dst.family(), dst.bits(), common)));
        };
        std::iter::from_fn(next).flatten()
    }
}

impl Premise {
    fn rule(&self, matching: Match, hook: Option<Hook>) -> Unmodelled {
        Unmodelled { id: self.id.clone(), matching, hook, why: self.why.clone() }
    }
}
