//! A broad root cause lists only some of its destinations, so what it gains is sought in the steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Action, Header, Name, Network, Op, Port, Position, Prefix, Scope, SwitchId};

use crate::cuts::MOST_REPLAYED;
use crate::network_of;

/// So many rules are read for the routes out of edge ports that have come up.
const MOST_READ: usize = 250_000;

/// A header for each of the `most` latest routes that may have begun to deliver it, and for as many
/// whose port has come up. Its losses elsewhere count from then on.
pub(super) fn delivered_anew(
    ledger: &Ledger,
    (since, now): (Position, Position),
    most: usize,
) -> Result<BTreeSet<Header>, Error> {
    let (network, mut latest) = (network_of(ledger)?, VecDeque::new());
    let mut raised = BTreeMap::<SwitchId, BTreeSet<Name>>::new();
    let last_of = |vrf, dst: Prefix| {
        Header::to(vrf, dst.family(), Prefix::host(dst.family(), dst.last()).bits())
    };
    let after = since.max(Position(now.0.saturating_sub(MOST_REPLAYED)));
    for placed in ledger.steps(after).take((now.0 - after.0) as usize) {
        for (switch, op) in placed?.step.ops() {
            match op {
                Op::SetRoute { vrf, dst, action } if may_deliver(&network, switch, action) => {
                    latest.push_back(last_of(*vrf, *dst));
                    latest.drain(..latest.len().saturating_sub(most));
                }
                Op::SetPort { port, up: true }
                    if network.switch(switch).edge_ports().any(|it| it == port) =>
                {
                    raised.entry(switch).or_default().insert(port.clone());
                }
                _ => {}
            }
        }
    }
    let (mut behind, mut read) = (BTreeSet::new(), 0);
    let tables = (!raised.is_empty()).then(|| ledger.tables(&Scope::everything(), now));
    for rules in tables.transpose()?.into_iter().flatten() {
        let rules = rules?;
        rules.for_each(|switch, op| {
            let (Some(own), Op::SetRoute { vrf, dst, action }) = (raised.get(&switch), op) else {
                return;
            };
            let may_take_one = match action {
                Action::Ports(ports) => ports.iter().any(|it| own.contains(it)),
                _ => matches!(action, Action::Group(_) | Action::Rewrite(_)),
            };
            behind.extend((may_take_one && behind.len() < most).then(|| last_of(*vrf, *dst)));
        });
        read += rules.len();
        if read > MOST_READ {
            break;
        }
    }
    Ok(latest.into_iter().chain(behind).collect())
}

pub(crate) fn may_deliver(network: &Network, switch: SwitchId, action: &Action) -> bool {
    let own = &network.switch(switch).ports;
    match action {
        Action::Ports(ports) => ports.iter().any(|it| matches!(own.get(it), Some(Port::Edge))),
        Action::Group(_) => network.switch(switch).edge_ports().next().is_some(),
        Action::Deliver | Action::Rewrite(_) => true,
        Action::Deny | Action::Discard | Action::Permit => false,
    }
}
