//! A stateful router's rules need both directions of a flow. Both surely pass it unless its ends lie on
//! one **side**: a part of the network that stays connected without the router.
//!
//! Such a flow's packets go from a neighbour to the router, and back to that side. So the router claims
//! that no neighbour sends it what it would send back, and their routes are held against that.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Claim, Groups, Longest, Ports, Premise, Premises, far_end, ports_of};
use crate::{Action, Stage, TO, Unmodelled, VrfId};
use crate::{Filter, Hook, Interface, Match, Name, Network, Port, PortSet, Prefix, SwitchId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bypass {
    pub vrf: VrfId,
    /// The links by which the flows come.
    pub ports: PortSet,
    /// Those that the rules harm if the other direction goes round the router.
    pub flows: Vec<Match>,
    /// All the router's links to that side.
    pub side: PortSet,
    /// They all lead to one neighbour. Its routes could only make a loop, so just its filters count.
    pub is_hairpin: bool,
    /// Where the router's routes lead. Sorted, and the longest prefix decides.
    pub destinations: Vec<(Prefix, Way)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// To another side, or nowhere.
    #[default]
    Away,
    Back,
    /// Nothing is claimed.
    Any,
}

impl Network {
    /// These switches, and all that links join to them without the router.
    pub fn side_of(
        &self,
        router: SwitchId,
        first: impl IntoIterator<Item = SwitchId>,
    ) -> BTreeSet<SwitchId> {
        let mut open = Vec::from_iter(first);
        let mut all = BTreeSet::from_iter(open.iter().copied());
        while let Some(switch) = open.pop() {
            let peers = self.switch(switch).ports.values().filter_map(|it| match it {
                Port::Link { peer, .. } => Some(*peer),
                Port::Edge => None,
            });
            open.extend(peers.filter(|&it| it != router && all.insert(it)));
        }
        all
    }
}

impl Bypass {
    pub fn way(&self, dst: Prefix) -> Way {
        let all = &self.destinations;
        let around = (0..=dst.length()).rev().map(|it| Prefix::new(dst.family(), dst.bits(), it));
        let mut found = around.filter_map(|it| all.binary_search_by_key(&it, |own| own.0).ok());
        found.next().map_or(Way::Away, |it| all[it].1)
    }

    /// Whether an edit has joined another of the router's links to the side.
    fn is_outgrown(&self, network: &Network, router: SwitchId) -> bool {
        let peers = |is_of_the_side| {
            let own = network.switch(router).ports.keys();
            let own = own.filter(move |it| self.side.contains(it) == is_of_the_side);
            own.filter_map(|it| Some(far_end((network, router), it)?.0)).filter(|&it| it != router)
        };
        peers(false).next().is_some() && {
            let side = network.side_of(router, peers(true));
            peers(false).any(|it| side.contains(&it))
        }
    }

    /// The listed prefixes that this one covers.
    pub fn within(&self, dst: Prefix) -> impl Iterator<Item = Prefix> {
        let rest = &self.destinations[self.destinations.partition_point(|it| it.0 < dst)..];
        rest.iter().map(|it| it.0).take_while(move |&it| dst.covers(it))
    }
}

/// A claim, as it binds the router or one of its neighbours.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Bound {
    premise: Arc<Premise>,
    /// The router's name, unless it is this switch.
    router: Option<Name>,
    vrf: VrfId,
    exits: PortSet,
}

/// The claims that bind one switch's routes and filters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bypasses {
    bound: Vec<Bound>,
    /// The rules for its own claims whose sides have gained one of its links.
    pub(super) outgrown: Vec<Unmodelled>,
}

impl Premises {
    pub fn bypasses(&self) -> impl Iterator<Item = (&Arc<Premise>, &Bypass)> {
        self.of_bypasses.values().filter_map(|premise| match &premise.claim {
            Claim::Bypass(it) => Some((premise, &**it)),
            _ => None,
        })
    }
}

impl Bypasses {
    pub(super) fn of<'a>(
        (network, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Self {
        let own = of(switch).1.bypasses().map(|(premise, it)| Bound {
            premise: premise.clone(),
            router: None,
            vrf: it.vrf,
            exits: it.side.clone(),
        });
        let (outgrown, mut all): (Vec<_>, _) =
            own.partition(|it| it.claim().is_outgrown(network, switch));
        all.retain(|it: &Bound| !it.claim().is_hairpin);
        let hook = || Hook::Filter { stage: Stage::In, priority: i64::MAX, ports: None };
        let outgrown = outgrown.iter().flat_map(|it| {
            it.rules(Match { vrf: Some(it.vrf), ..Match::ANY }, hook(), ", by a new link".into())
        });
        for (name, port) in &network.switch(switch).ports {
            let Port::Link { peer, peer_port } = port else { continue };
            for (premise, _) in of(*peer).1.bypasses().filter(|it| it.1.ports.contains(peer_port)) {
                let whole = name.split_once(TO).map_or(&**name, |it| it.0);
                let vrf = interfaces.iter().find(|it| it.name == whole).map(|it| &*it.vrf);
                all.extend(network.vrf_id(vrf.unwrap_or("default")).map(|vrf| Bound {
                    premise: premise.clone(),
                    router: Some(network.switch_name(*peer).clone()),
                    vrf,
                    exits: [name].into_iter().collect(),
                }));
            }
        }
        Self { bound: all, outgrown: outgrown.collect() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bound.is_empty() && self.outgrown.is_empty()
    }

    /// As [`Premises::keys`].
    pub fn keys(&self) -> impl Iterator<Item = (VrfId, Prefix)> {
        self.bound.iter().flat_map(|own| own.claim().destinations.iter().map(|it| (own.vrf, it.0)))
    }

    /// As [`Premises::keys_within`], but in no order.
    pub fn keys_within(&self, vrf: VrfId, dst: Prefix) -> impl Iterator<Item = (VrfId, Prefix)> {
        let own = self.bound.iter().filter(move |it| it.vrf == vrf);
        own.flat_map(move |it| it.claim().within(dst)).map(move |it| (vrf, it))
    }

    /// As [`Premises::broken_at`].
    pub fn broken_at(
        &self,
        (vrf, at): (VrfId, Prefix),
        route: Longest,
        groups: &Groups,
    ) -> Vec<Unmodelled> {
        let is_broken = |it: &&Bound| {
            route.is_some_and(|own| it.may_take(own.1, groups))
                && !it.claim().is_hairpin
                && (it.router.is_some() || it.vrf == vrf)
                && it.forbids(at)
        };
        let hook = Hook::Route { length: at.length() };
        let broken = self.bound.iter().filter(is_broken);
        broken.flat_map(|it| it.rules(Match::route(vrf, at), hook.clone(), String::new())).collect()
    }

    pub(super) fn broken_by_filter(&self, filter: &Filter, groups: &Groups) -> Vec<Unmodelled> {
        let Filter { id, stage, priority, ports, matching, .. } = filter;
        let is_broken = |own: &&Bound| {
            let is_met = |it: &PortSet| it.iter().any(|port| own.claim().ports.contains(port));
            let mut places = crate::Target::around(matching)
                .flat_map(|it| own.claim().within(it.dst).chain([it.dst]));
            own.may_take(&filter.action, groups)
                && (own.router.is_some() || ports.as_ref().is_none_or(is_met))
                && places.any(|it| own.forbids(it))
        };
        let hook = || Hook::Filter { stage: *stage, priority: *priority, ports: ports.clone() };
        let broken = self.bound.iter().filter(is_broken);
        broken.flat_map(|it| it.rules(*matching, hook(), format!(", by filter {id}"))).collect()
    }
}

impl Bound {
    fn claim(&self) -> &Bypass {
        let Claim::Bypass(claim) = &self.premise.claim else { unreachable!("it was picked so") };
        claim
    }

    /// A tunnel that begins at the router may lead to any side.
    fn may_take(&self, action: &Action, groups: &Groups) -> bool {
        ports_of(action, groups).is_some_and(|all| all.iter().any(|it| self.exits.contains(it)))
            || self.router.is_none() && action.rewrite().is_some_and(|it| !it.encap.is_empty())
    }

    /// The router itself mustn't send back what its neighbours were told that it doesn't.
    fn forbids(&self, dst: Prefix) -> bool {
        self.claim().way(dst) == if self.router.is_some() { Way::Back } else { Way::Away }
    }

    fn rules(&self, within: Match, hook: Hook, by: String) -> impl Iterator<Item = Unmodelled> {
        let Premise { id, why, .. } = &*self.premise;
        let at = self.router.iter().zip(self.exits.iter());
        let at = String::from_iter(at.map(|(router, port)| format!(", at {router} past {port}")));
        let flows = self.claim().flows.iter().filter_map(move |it| it.and(&within));
        flows.zip(1..).map(move |(matching, number)| Unmodelled {
            id: format!("{id}{at}{by} ({number})").into(),
            matching,
            hook: Some(hook.clone()),
            why: why.clone(),
        })
    }
}
