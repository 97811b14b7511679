//! A step: what takes one position, and is judged as one.

use crate::{Change, Edit, Expect, Intent, Name, Op, Prefix, Scope, SwitchId, VrfId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;

/// Usually one change. The edits apply first, then the changes in order, and the states just before
/// and after the whole step are compared. A new set of intents takes effect last, and raises no
/// finding of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub changes: SmallVec<[Change; 1]>,
    pub edits: Vec<Edit>,
    pub intents: Option<Arc<[Intent]>>,
    /// Holds for the step beside the changes' own.
    pub expect: Vec<Expect>,
    /// Its routes may act on packets that start outside their prefixes, by way of a rewrite.
    /// [`Targets::note_step`](crate::Targets::note_step) decides that.
    pub entangled: bool,
    /// Who sent an edit or a set of intents. It is carried like a change's.
    #[serde(skip)]
    pub sender: Option<Name>,
}

impl Step {
    pub fn sender(&self) -> Option<&Name> {
        self.sender.as_ref().or_else(|| self.changes.first()?.sender.as_ref())
    }

    pub fn ops(&self) -> impl Iterator<Item = (SwitchId, &Op)> {
        self.changes.iter().flat_map(|change| change.ops.iter().map(|op| (change.switch, op)))
    }

    /// Everything that is expected of the step. The entries cover findings jointly.
    pub fn expectations(&self) -> impl Iterator<Item = &Expect> {
        self.expect.iter().chain(self.changes.iter().flat_map(|change| &change.expect))
    }

    pub fn footprint(&self) -> Footprint {
        if !self.edits.is_empty() || self.intents.is_some() || self.entangled {
            return Footprint::Everything;
        }
        Footprint::of(self.ops().map(|(_, op)| op))
    }
}

impl From<Change> for Step {
    fn from(change: Change) -> Step {
        Step { changes: SmallVec::from_buf([change]), ..Step::default() }
    }
}

/// The destinations whose handling a step may alter, as far as can be told without the tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footprint {
    /// Filters count as this too, since one replaces whatever had its id.
    Everything,
    /// Empty if the step has no operations.
    Routes(SmallVec<[(VrfId, Prefix); 1]>),
}

impl Footprint {
    pub fn of<'a>(ops: impl IntoIterator<Item = &'a Op>) -> Footprint {
        let routes: Option<_> = ops.into_iter().map(Op::route).collect();
        routes.map_or(Footprint::Everything, Footprint::Routes)
    }

    pub fn touches(&self, scope: &Scope) -> bool {
        match self {
            Footprint::Everything => true,
            Footprint::Routes(routes) => routes.iter().any(|&(vrf, dst)| scope.touches(vrf, dst)),
        }
    }
}
