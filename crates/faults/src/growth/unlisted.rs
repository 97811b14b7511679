//! A broad root cause lists only some of its destinations, so what it gains is sought in the steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{
    Action, Header, Name, Network, Op, Port, Position, Prefix, Scope, SwitchId, VrfId,
};

use crate::cuts::MOST_REPLAYED;
use crate::network_of;

/// So many rules are read for the routes behind [`Openings`].
const MOST_READ: usize = 250_000;

/// A header for each of the `most` latest routes that may have begun to deliver it, and for as many
/// whose port, group or filter has changed. Its losses elsewhere count from then on.
pub(super) fn delivered_anew(
    ledger: &Ledger,
    (since, now): (Position, Position),
    most: usize,
) -> Result<BTreeSet<Header>, Error> {
    let (network, mut latest) = (network_of(ledger)?, VecDeque::new());
    let mut openings = Openings::default();
    let after = since.max(Position(now.0.saturating_sub(MOST_REPLAYED)));
    for placed in ledger.steps(after).take((now.0 - after.0) as usize) {
        for (switch, op) in placed?.step.ops() {
            match op {
                Op::SetRoute { vrf, dst, action } if may_deliver(&network, switch, action) => {
                    latest.push_back(last_of(*vrf, *dst));
                    latest.drain(..latest.len().saturating_sub(most));
                }
                _ if op.route().is_some() => {}
                _ => openings.note(&network, switch, op),
            }
        }
    }
    Ok(latest.into_iter().chain(openings.headers_behind(ledger, now, most)?).collect())
}

fn last_of(vrf: VrfId, dst: Prefix) -> Header {
    Header::to(vrf, dst.family(), Prefix::host(dst.family(), dst.last()).bits())
}

/// What may have made a route deliver that is as it was.
#[derive(Default)]
struct Openings {
    /// Edge ports that have come up.
    ports: BTreeSet<(SwitchId, Name)>,
    /// Groups that have been given an edge port.
    groups: BTreeSet<(SwitchId, Name)>,
    /// Switches with edge ports, whose filters have changed.
    filtering: BTreeSet<SwitchId>,
}

impl Openings {
    fn note(&mut self, network: &Network, switch: SwitchId, op: &Op) {
        match op {
            Op::SetPort { port, up: true } if is_edge(network, switch, port) => {
                self.ports.insert((switch, port.clone()));
            }
            Op::SetGroup { id, ports } if ports.iter().any(|it| is_edge(network, switch, it)) => {
                self.groups.insert((switch, id.clone()));
            }
            Op::SetFilter(_) | Op::DeleteFilter { .. } => {
                self.filtering.extend(network.switch(switch).edge_ports().next().map(|_| switch));
            }
            _ => {}
        }
    }

    /// One for each of `most` routes that may take them. Those of a port or a group come first.
    fn headers_behind(
        &self,
        ledger: &Ledger,
        now: Position,
        most: usize,
    ) -> Result<Vec<Header>, Error> {
        let named = self.ports.iter().chain(&self.groups).map(|it| it.0);
        let switches = BTreeSet::from_iter(named.chain(self.filtering.iter().copied()));
        if switches.is_empty() {
            return Ok(Vec::new());
        }
        let (mut routes, mut groups, mut read) = (Vec::new(), BTreeMap::new(), 0);
        for rules in ledger.tables(&Scope::everything(), now)? {
            let rules = rules?;
            rules.for_each(|switch, op| match op {
                _ if !switches.contains(&switch) => {}
                Op::SetRoute { vrf, dst, action } => {
                    routes.push((switch, last_of(*vrf, *dst), action.clone()));
                }
                Op::SetGroup { id, ports } => {
                    _ = groups.insert((switch, id.clone()), ports.clone())
                }
                _ => {}
            });
            read += rules.len();
            if read > MOST_READ {
                break;
            }
        }
        let (network, mut first, mut others) = (network_of(ledger)?, Vec::new(), Vec::new());
        for (switch, header, action) in routes {
            let key = |name: &str| (switch, Name::from(name));
            let (ports, is_regrouped) = match &action {
                Action::Ports(ports) => (Some(ports), false),
                Action::Group(id) => (groups.get(&key(id)), self.groups.contains(&key(id))),
                _ => (None, false),
            };
            let ports = || ports.iter().flat_map(|it| it.iter());
            let delivers =
                action == Action::Deliver || ports().any(|it| is_edge(&network, switch, it));
            if is_regrouped || ports().any(|it| self.ports.contains(&key(it))) {
                first.push(header);
            } else if delivers && self.filtering.contains(&switch)
                || matches!(action, Action::Rewrite(_))
            {
                others.push(header);
            }
        }
        Ok(first.into_iter().chain(others).take(most).collect())
    }
}

fn is_edge(network: &Network, switch: SwitchId, port: &str) -> bool {
    matches!(network.switch(switch).ports.get(port), Some(Port::Edge))
}

pub(crate) fn may_deliver(network: &Network, switch: SwitchId, action: &Action) -> bool {
    match action {
        Action::Ports(ports) => ports.iter().any(|it| is_edge(network, switch, it)),
        Action::Group(_) => network.switch(switch).edge_ports().next().is_some(),
        Action::Deliver | Action::Rewrite(_) => true,
        Action::Deny | Action::Discard | Action::Permit => false,
    }
}
