//! The subnets that switches declare as their own. Each has a built-in intent: its packets are
//! delivered at an owner, if at all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Family, Intent, Match, Must, Name, Network, Op, Place, Prefix, SwitchId, VrfId};

/// It outlasts a `clear`. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owned {
    pub id: Name,
    pub vrf: VrfId,
    pub dst: Prefix,
}

type Subnet = (VrfId, Prefix);

/// All switches' declarations.
#[derive(Clone, Debug, Default)]
pub struct Owners {
    by_id: BTreeMap<(SwitchId, Name), Arc<Owned>>,
    /// A switch is listed once for each of its declarations.
    by_subnet: BTreeMap<Subnet, Vec<SwitchId>>,
}

/// The declarations on one side of a step, and the network there.
pub type Ownership<'a> = (&'a Owners, &'a Network);

impl Owners {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SwitchId, &Arc<Owned>)> {
        self.by_id.iter().map(|((switch, _), it)| (*switch, it))
    }

    /// The operation that leaves an id as it is now.
    pub fn restoring(&self, switch: SwitchId, id: &Name) -> Op {
        let own = self.by_id.get(&(switch, id.clone())).cloned();
        own.map_or(Op::DeleteOwned { id: id.clone() }, Op::SetOwned)
    }

    pub fn is_changed_by(&self, switch: SwitchId, op: &Op) -> bool {
        written(op).is_some_and(|(id, _)| self.restoring(switch, id) != *op)
    }

    /// Passes over operations on anything else. Returns the subnets that lost or gained a declaration.
    pub fn apply(&mut self, switch: SwitchId, op: &Op) -> Vec<Subnet> {
        let Some((id, new)) = written(op) else { return Vec::new() };
        let old = self.by_id.remove(&(switch, id.clone()));
        if let Some(key) = old.as_ref().map(|it| (it.vrf, it.dst)) {
            let all = self.by_subnet.entry(key).or_default();
            all.iter().position(|&it| it == switch).map(|place| all.remove(place));
            if all.is_empty() {
                self.by_subnet.remove(&key);
            }
        }
        if let Some(new) = new {
            self.by_id.insert((switch, id.clone()), new.clone());
            self.by_subnet.entry((new.vrf, new.dst)).or_default().push(switch);
        }
        old.iter().chain(new).map(|it| (it.vrf, it.dst)).collect()
    }

    /// Those that share an address with a prefix.
    pub fn overlapping(&self, (vrf, dst): Subnet) -> impl Iterator<Item = Subnet> {
        let shorter = 0..if self.is_empty() { 0 } else { dst.length() };
        let around = shorter.map(move |it| (vrf, Prefix::new(dst.family(), dst.bits(), it)));
        around.filter(|it| self.by_subnet.contains_key(it)).chain(self.within((vrf, dst)))
    }

    fn within(&self, (vrf, dst): Subnet) -> impl Iterator<Item = Subnet> {
        let last = Prefix::host(dst.family(), dst.last());
        self.by_subnet.range((vrf, dst)..=(vrf, last)).map(|it| *it.0)
    }

    /// The same, less those whose owners have all left the network.
    pub fn owned_in(&self, network: &Network, dest: Subnet) -> impl Iterator<Item = Match> {
        let has_one = |it: &Subnet| self.by_subnet[it].iter().any(|&it| network.has_switch(it));
        self.overlapping(dest).filter(has_one).map(|(vrf, dst)| Match::route(vrf, dst))
    }

    pub fn subnets(&self) -> impl Iterator<Item = Subnet> {
        self.by_subnet.keys().copied()
    }
}

fn written(op: &Op) -> Option<(&Name, Option<&Arc<Owned>>)> {
    match op {
        Op::SetOwned(it) => Some((&it.id, Some(it))),
        Op::DeleteOwned { id } => Some((id, None)),
        _ => None,
    }
}

impl Intent {
    /// The ids of the built-in intents begin with it, and no others may.
    pub const BUILT_IN: &str = "built-in:";

    /// Whether a delivery counts for a built-in one, if the packet has been given this destination. One that is
    /// translated out of its subnet is no longer the subnet's.
    pub fn still_holds(&self, translated: Option<IpAddr>) -> bool {
        let both = translated.map(Family::split).zip(self.matching.dst);
        both.is_none_or(|((family, bits), subnet)| subnet.holds(family, bits))
    }

    /// The one that a step is held to. Between steps, both sides are the same.
    ///
    /// A subnet needs an owner on both sides, and those of either count. So a declaration raises no finding
    /// of its own, and a subnet can move in one step. A longer subnet speaks for its own addresses.
    pub fn of_owners(sides: [Ownership; 2], subnet @ (vrf, dst): Subnet) -> Option<Intent> {
        fn owners<'a>(
            (all, network): Ownership<'a>,
            subnet: Subnet,
        ) -> impl Iterator<Item = &'a Name> {
            let own = all.by_subnet.get(&subnet).into_iter().flatten();
            own.filter(|&&it| network.has_switch(it)).map(|&it| network.switch_name(it))
        }
        let is_owned = |side, subnet| owners(side, subnet).next().is_some();
        sides.iter().all(|&it| it.1.has_vrf(vrf) && is_owned(it, subnet)).then_some(())?;
        let inner = sides.into_iter().flat_map(|side| {
            side.0.within(subnet).filter(move |&it| it != subnet && is_owned(side, it))
        });
        let names = BTreeSet::from_iter(sides.into_iter().flat_map(|it| owners(it, subnet)));
        Some(Intent {
            id: format!("{} owner of {dst} in {}", Self::BUILT_IN, sides[1].1.vrf_name(vrf)).into(),
            must: Must::Own,
            from: None,
            matching: Match::route(vrf, dst),
            except: BTreeSet::from_iter(inner).iter().map(|it| Match::route(vrf, it.1)).collect(),
            to: Some(
                names.into_iter().map(|it| Place { switch: it.clone(), port: None }).collect(),
            ),
            via: Vec::new(),
            ports: 0,
        })
    }
}
