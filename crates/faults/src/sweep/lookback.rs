//! Says whether some destinations already had a fault at an earlier position.
//!
//! No one header can tell, since the fault may have been for only a few of their ports or hosts. So
//! the tables are audited as they were.

use hopcheck_model::{Kind, Name, Position, Scope};
use serde::{Deserialize, Serialize};

use super::ranges::{intersection, union};
use super::supply::{Source, Supplier, Unsupplied};
use super::{Sweep, stand_in};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookback {
    pub at: Position,
    pub within: Scope,
    pub kind: Kind,
    pub intent: Option<Name>,
}

/// Those of a sweep's lookbacks that find a fault in the shard. In doubt they do: if that is too
/// complex, or retention has dropped the tables.
pub(super) async fn broken(sweep: &Sweep, source: &mut Source<'_, impl Supplier>) -> Vec<Lookback> {
    let range = source.assignment.range;
    let mut own = sweep.lookbacks.clone();
    own.retain(|it| it.within.within(range).next().is_some());
    own.sort_by_key(|it| it.at);
    replay(sweep, source, &own).await.unwrap_or(own)
}

async fn replay(
    sweep: &Sweep,
    source: &mut Source<'_, impl Supplier>,
    all: &[Lookback],
) -> Result<Vec<Lookback>, Unsupplied> {
    let Some((first, last)) = all.first().zip(all.last()) else { return Ok(Vec::new()) };
    let scope = union(all.iter().map(|it| &it.within));
    let scope = intersection(&scope, &source.assignment.range.into());
    let window = source.window(first.at, last.at, sweep.targets()).await?;
    let mut engine = source.engine(scope.clone(), first.at, &window).await?;

    let (mut steps, mut broken) = (window.steps().peekable(), Vec::new());
    for lookback in all {
        while let Some(placed) = steps.next_if(|it| it.position <= lookback.at) {
            stand_in::apply(&mut engine, &placed.step);
        }
        let part = intersection(&lookback.within, &scope);
        stand_in::want_all(&mut engine, &part);
        let (audit, topic) =
            (engine.audit_within(&part), (lookback.kind, lookback.intent.as_ref()));
        if !audit.too_complex.is_empty()
            || audit.faults.iter().any(|it| it.witness.topic() == topic)
        {
            broken.push(lookback.clone());
        }
    }
    Ok(broken)
}
