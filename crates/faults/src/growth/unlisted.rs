//! A broad root cause lists only some of its destinations, so what it gains is sought in the steps.

use std::collections::BTreeSet;

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{Action, Header, Network, Op, Port, Position, Prefix, SwitchId};

use crate::cuts::MOST_REPLAYED;
use crate::network_of;

/// A header for each of the `most` latest routes that may have begun to deliver it. Its losses
/// elsewhere count from then on.
pub(super) fn delivered_anew(
    ledger: &Ledger,
    (since, now): (Position, Position),
    most: usize,
) -> Result<BTreeSet<Header>, Error> {
    let (network, mut latest) = (network_of(ledger)?, std::collections::VecDeque::new());
    let after = since.max(Position(now.0.saturating_sub(MOST_REPLAYED)));
    for placed in ledger.steps(after).take((now.0 - after.0) as usize) {
        for (switch, op) in placed?.step.ops() {
            if let Op::SetRoute { vrf, dst, action } = op
                && may_deliver(&network, switch, action)
            {
                let last = Prefix::host(dst.family(), dst.last());
                latest.push_back(Header::to(*vrf, dst.family(), last.bits()));
                latest.drain(..latest.len().saturating_sub(most));
            }
        }
    }
    Ok(latest.into_iter().collect())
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
