//! Moves the engine over many steps that aren't to be judged.
//!
//! Over seconds most operations are undone by others, and a broad one is dear even if it comes to
//! nothing, so only those that leave a mark are applied.

use foldhash::HashSet;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Op, Seq, Step, SwitchId, Written};

use crate::reach::is_global;

/// Leaves the tables as they would be after these steps.
pub(crate) fn apply_net<'a>(engine: &mut Engine, steps: impl Iterator<Item = &'a Step>) {
    let mut changes = Vec::new();
    for step in steps {
        if is_global(step) || step.ops().any(|(switch, op)| writes_several_keys(engine, switch, op))
        {
            apply_last_writes(engine, std::mem::take(&mut changes));
            engine.apply(step);
        } else {
            changes.extend(&step.changes);
        }
    }
    apply_last_writes(engine, changes);
}

fn writes_several_keys(engine: &Engine, switch: SwitchId, op: &Op) -> bool {
    *op == Op::Clear
        || matches!(op, Op::SetPort { up: false, .. }) && engine.remembers_shuts(switch)
}

/// Each change is a step of its own. In one step, every changed switch would be looked at for the
/// addresses of all the others.
fn apply_last_writes(engine: &mut Engine, changes: Vec<&Change>) {
    let mut written: HashSet<(SwitchId, Option<Written>)> = HashSet::default();
    written.reserve(changes.len());
    let last_writes =
        changes.into_iter().rev().filter_map(|&Change { switch, ref ops, .. }| {
            let last = ops.iter().rev().filter(|op| written.insert((switch, op.written())));
            let ops: Vec<&Op> = last.collect();
            (!ops.is_empty()).then_some((switch, ops))
        });
    for (switch, ops) in last_writes.collect::<Vec<_>>().into_iter().rev() {
        let news = ops.into_iter().rev().filter(|op| !engine.has(switch, op));
        let ops: Vec<Op> = news.cloned().collect();
        if !ops.is_empty() {
            engine.apply(&Change::new(switch, Seq(0), ops).into());
        }
    }
}
