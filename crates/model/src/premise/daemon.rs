//! Tells a Linux router's static routes from those of its daemon, which follows the ports' states.
//!
//! A route by hand is static, and no table says who wrote a route. So an import lists the daemon's. An
//! agent lists none, since it reports what becomes of each route.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Claim, Premise, Premises, Routing, ports_of};
use crate::{Name, Op, PortSet, Prefix, Tables, VrfId, limits, subnets_of};

/// Those of one VRF that leave by the same ports.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DaemonRoutes {
    pub vrf: VrfId,
    pub ports: PortSet,
    /// Sorted. As in a prefix list, each stands for all the prefixes of that length inside it.
    pub prefixes: Vec<(Prefix, u8)>,
}

impl DaemonRoutes {
    pub(super) fn has(&self, (vrf, dst): (VrfId, Prefix), ports: &PortSet) -> bool {
        let around = |length| (Prefix::new(dst.family(), dst.bits(), length), dst.length());
        (self.vrf, &self.ports) == (vrf, ports)
            && (0..=dst.length()).rev().any(|it| self.prefixes.binary_search(&around(it)).is_ok())
    }
}

impl Premises {
    pub(super) fn daemon_routes(&self) -> impl Iterator<Item = &DaemonRoutes> {
        self.of_daemon.values().filter_map(|it| match &it.claim {
            Claim::Daemon(routes) => Some(routes),
            _ => None,
        })
    }

    /// Whether the router has a daemon, and an agent that hasn't listed its routes.
    pub fn has_an_unlisted_daemon(&self) -> bool {
        self.of_daemon.is_empty()
            && self.dumped_ports().next().is_some_and(|it| it.routing == Routing::Daemon)
    }

    /// Says, of a route's key and ports, whether it stays away once a shut of this port has flushed it.
    pub fn static_routes(&self, port: &str) -> Option<impl Fn((VrfId, Prefix), &PortSet) -> bool> {
        let is_linux = match self.dumped(port)?.routing {
            Routing::Kernel => true,
            Routing::Flows => false,
            Routing::Daemon => !self.of_daemon.is_empty(),
            // Earlier releases didn't say, and made such a claim only for Linux with static routes.
            Routing::Configured => {
                self.of_ports.values().any(|it| matches!(it.claim, Claim::Multipath { .. }))
            }
        };
        is_linux
            .then_some(|key, ports: &PortSet| !self.daemon_routes().any(|it| it.has(key, ports)))
    }
}

impl Tables {
    /// Lists the routes for these prefixes as the daemon's.
    pub fn claim_daemon_routes(
        &mut self,
        is_the_daemons: impl Fn(Prefix) -> bool,
        vrf_name: impl Fn(VrfId) -> Name,
    ) {
        let mut all = BTreeMap::<_, BTreeMap<u8, Vec<Prefix>>>::new();
        for (&(vrf, dst), action) in self.routes.iter().filter(|it| is_the_daemons(it.0.1)) {
            let Some(ports) = ports_of(action, &self.groups).cloned() else { continue };
            aggregate(all.entry((vrf, ports)).or_default().entry(dst.length()).or_default(), dst);
        }
        if all.is_empty() {
            all.insert((VrfId(0), PortSet::default()), BTreeMap::new());
        }
        for ((vrf, ports), by_length) in all {
            let each =
                by_length.iter().flat_map(|(&length, own)| own.iter().map(move |&it| (it, length)));
            let mut prefixes = Vec::from_iter(each);
            prefixes.sort_unstable();
            let none = prefixes.is_empty().then_some(&[][..]);
            for (part, number) in prefixes.chunks(limits::ENTRIES).chain(none).zip(1..) {
                let id = format!(
                    "daemon's routes in {} by {:016x} ({number})",
                    vrf_name(vrf),
                    digest(&ports)
                );
                let routes = DaemonRoutes { vrf, ports: ports.clone(), prefixes: part.into() };
                let why = "its other routes are static".into();
                let premise = Premise { id: id.into(), claim: Claim::Daemon(routes), why };
                self.apply(&Op::SetPremise(premise.into()));
            }
        }
    }

    /// The static routes by this port, which a shut may flush.
    pub(crate) fn static_routes_by<'a>(&'a self, port: &'a Name) -> impl Iterator<Item = Op> {
        self.premises.static_routes(port).into_iter().flat_map(move |is_static| {
            self.routes.iter().filter_map(move |(&key @ (vrf, dst), action)| {
                let ports = ports_of(action, &self.groups)?;
                let is_connected = subnets_of(&self.interfaces, port).any(|it| it.covers(dst));
                (ports.contains(port) && !is_connected && is_static(key, ports))
                    .then(|| Op::SetRoute { vrf, dst, action: action.clone() })
            })
        })
    }
}

/// Adds a prefix that comes after all the others, and joins halves.
fn aggregate(all: &mut Vec<Prefix>, mut dst: Prefix) {
    let whole = |it: Prefix| Prefix::new(it.family(), it.bits(), it.length().saturating_sub(1));
    while all.pop_if(|last| last.length() == dst.length() && whole(*last) == whole(dst)).is_some() {
        dst = whole(dst);
    }
    all.push(dst);
}

/// FNV-1a. The ports' names may be too long for an id, which must be the same in each import.
fn digest(ports: &PortSet) -> u64 {
    let bytes = ports.iter().flat_map(|it| it.bytes().chain([0]));
    bytes.fold(0xcbf2_9ce4_8422_2325, |sum, it| (sum ^ u64::from(it)).wrapping_mul(0x100_0000_01b3))
}
