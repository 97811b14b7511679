//! What Linux takes away with a shut and doesn't put back, though the port's state is then as dumped.
//!
//! So the tables have to remember a shut. An import gives each port an *unshut* premise, and setting the
//! port down deletes that. An agent writes none, since it reports what becomes of the port.

use serde::{Deserialize, Serialize};

use super::ports::{Ports, far_end};
use super::{Claim, Premise, Premises};
use crate::{Family, Hook, Interface, Match, Name, Network, Op, PortSet, Prefix, Stage};
use crate::{SwitchId, TO, Unmodelled};

const UNSHUT: &str = "unshut ";

/// The ports of one switch that lose something for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolatilePorts {
    /// Their IPv6 addresses go when they are shut.
    pub addresses: PortSet,
    /// Their next-hop objects go when either end of their link is shut, and no daemon puts those back.
    pub next_hops: PortSet,
}

fn unshut_id(port: &str) -> Name {
    format!("{UNSHUT}{port}").into()
}

impl Premise {
    pub fn of_unshut(port: &str) -> Premise {
        Premise { id: unshut_id(port), claim: Claim::Unshut, why: "it is as it was dumped".into() }
    }

    pub fn of_volatile(ports: VolatilePorts) -> Premise {
        let why = "a port that is opened again may lack what it had".into();
        Premise { id: "volatile ports".into(), claim: Claim::Volatile(ports), why }
    }
}

impl Claim {
    /// Whether an agent writes no such claim.
    pub fn is_only_imported(&self) -> bool {
        matches!(self, Claim::Daemon(_) | Claim::Volatile(_) | Claim::Unshut)
    }
}

impl Op {
    /// What it does besides writing its own key. Whatever holds tables applies this too.
    pub fn implied(&self) -> Option<Op> {
        let Op::SetPort { port, up: false } = self else { return None };
        Some(Op::DeletePremise { id: unshut_id(port) })
    }

    /// Whether it writes a key that some [`Self::implied`] operation does.
    pub fn writes_an_implied_key(&self) -> bool {
        matches!(self.written(), Some(crate::Written::Premise(id)) if id.starts_with(UNSHUT))
    }
}

impl Premises {
    /// The operation that sets a port's unshut premise, if it has one.
    pub fn unshut(&self, port: &str) -> Option<Op> {
        let all = Some(&self.by_id).filter(|it| !it.is_empty())?;
        all.get(&unshut_id(port)).cloned().map(Op::SetPremise)
    }

    fn volatile_ports(&self) -> Option<&VolatilePorts> {
        self.volatile.values().find_map(|it| match &it.claim {
            Claim::Volatile(ports) => Some(ports),
            _ => None,
        })
    }

    pub fn remember_shuts(&self) -> bool {
        !self.volatile.is_empty()
    }

    /// Whether the port has been set down since it was imported.
    pub fn has_been_shut(&self, port: &str) -> bool {
        self.remember_shuts() && self.unshut(port).is_none() && self.dumped(port).is_some()
    }

    /// The rules for what a switch's ports may lack, now that they are up again.
    pub(super) fn broken_by_reopenings<'a>(
        at @ (network, switch): (&Network, SwitchId),
        interfaces: &[Interface],
        of: impl Fn(SwitchId) -> Ports<'a>,
    ) -> Vec<Unmodelled> {
        let Some(VolatilePorts { addresses, next_hops }) = of(switch).1.volatile_ports() else {
            return Vec::new();
        };
        let is_up = |switch, port: &str| !of(switch).0.contains(port);
        let is_reopened =
            |switch, port: &str| is_up(switch, port) && of(switch).1.has_been_shut(port);
        let why = |what: &str, (switch, port): (SwitchId, &str)| {
            format!(
                "Linux doesn't bring back the {what} that went with the shut of {} {port}; import again, or put \
                 them back and add {{\"op\": \"set_premise\", \"id\": {:?}, \"unshut\": true, \"why\": \"\"}} to its opening",
                network.switch_name(switch),
                unshut_id(port),
            )
        };
        let hook = |stage, port: &str| {
            Some(Hook::Filter {
                stage,
                priority: i64::MAX,
                ports: Some([port].into_iter().collect()),
            })
        };
        let mut rules = Vec::new();
        for port in addresses.iter().filter(|it| is_reopened(switch, it)) {
            let why = why("IPv6 addresses", (switch, port));
            let own = interfaces.iter().find(|it| port.split(TO).next() == Some(&it.name));
            let dst = own.is_none_or(|it| !it.needs_discovery_for_ipv4());
            let crossing = Match { dst: dst.then(|| Prefix::all(Family::V6).into()), ..Match::ANY };
            let ways = [(Stage::In, "into"), (Stage::Out, "out of")];
            let ways = ways
                .map(|(stage, way)| (format!("IPv6 {way} {port}"), crossing, hook(stage, port)));
            let own = own.filter(|it| it.name == port).into_iter();
            let subnets = own.flat_map(|it| it.routed_subnets(network));
            let subnets = subnets.filter(|it| it.1.family() == Family::V6).map(|(vrf, dst)| {
                (
                    format!("{dst} on {port}"),
                    Match::route(vrf, dst),
                    Some(Hook::Route { length: 128 }),
                )
            });
            rules.extend(ways.into_iter().chain(subnets).map(|(id, matching, hook)| Unmodelled {
                id: id.into(),
                matching,
                hook,
                why: why.clone(),
            }));
        }
        for port in next_hops.iter().filter(|it| is_up(switch, it)) {
            // On a LAN, one's carrier doesn't depend on another's.
            let far = far_end(at, port).filter(|_| !port.contains(TO)).map(|it| (it.0, &**it.1));
            let reopened =
                [(switch, port)].into_iter().chain(far).find(|it| is_reopened(it.0, it.1));
            rules.extend(reopened.map(|end| Unmodelled {
                id: format!("next hops on {port}").into(),
                matching: Match::ANY,
                hook: hook(Stage::Out, port),
                why: why("next-hop objects", end),
            }));
        }
        rules
    }
}
