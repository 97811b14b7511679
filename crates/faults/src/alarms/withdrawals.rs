//! A route that a change wrote, expecting its loss, excuses that only until it is put back.

use std::collections::BTreeSet;

use hopcheck_model::{Action, Change, Kind, Match, Op, Prefix, SwitchId, VrfId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Withdrawal {
    pub switch: SwitchId,
    vrf: VrfId,
    dst: Prefix,
    is_a_deletion: bool,
}

impl Withdrawal {
    pub fn by(switch: SwitchId, op: &Op) -> Option<Self> {
        let is_a_deletion = matches!(op, Op::DeleteRoute { .. });
        op.route().map(|(vrf, dst)| Self { switch, vrf, dst, is_a_deletion })
    }

    pub fn matching(&self) -> Match {
        Match::route(self.vrf, self.dst)
    }

    /// On the switch that had the prefix, deleting its null route only tidies up.
    pub fn at_home(self) -> Self {
        Self { is_a_deletion: true, ..self }
    }

    /// Those that the change takes back: by a route that leads on, or by removing a null route.
    pub fn put_back_by(change: &Change, known: &BTreeSet<Self>) -> BTreeSet<Self> {
        let mut all = BTreeSet::new();
        for op in &change.ops {
            if *op == Op::Clear {
                all.extend(
                    known.iter().filter(|it| it.switch == change.switch && !it.is_a_deletion),
                );
            }
            let Some(own) = Self::by(change.switch, op) else { continue };
            let null = Self { is_a_deletion: false, ..own };
            match op {
                Op::SetRoute { action: Action::Discard | Action::Deny, .. } => {
                    _ = all.remove(&null)
                }
                Op::SetRoute { action: Action::Ports(ports), .. } if ports.is_empty() => {
                    all.remove(&null);
                }
                Op::SetRoute { .. } => all.extend([null, own.at_home()]),
                _ => _ = all.insert(null),
            }
        }
        all.retain(|own| {
            let mut meant = change.expect.iter().filter(|it| it.kind == Kind::BlackHole);
            known.contains(own) && !meant.any(|it| it.matching.overlaps(&own.matching()))
        });
        all
    }
}
