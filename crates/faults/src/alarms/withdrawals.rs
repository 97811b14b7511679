//! A route that a change wrote, expecting its loss, excuses that only until it is put back.

use std::collections::{BTreeMap, BTreeSet};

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
        let groups = BTreeMap::from_iter(change.ops.iter().filter_map(|op| match op {
            Op::SetGroup { id, ports } => Some((id, ports)),
            _ => None,
        }));
        let leads_nowhere = |action: &Action| match action {
            Action::Ports(ports) => ports.is_empty(),
            Action::Group(id) => groups.get(id).is_some_and(|it| it.is_empty()),
            _ => matches!(action, Action::Discard | Action::Deny),
        };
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
                Op::SetRoute { action, .. } if leads_nowhere(action) => _ = all.remove(&null),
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
