//! Moves the engine over many steps that aren't to be judged.
//!
//! Over seconds most operations are undone by others, and a broad one is dear even if it comes to
//! nothing, so only those that leave a mark are applied.

use foldhash::HashSet;
use hopcheck_engine::Engine;
use hopcheck_model::{Change, Name, Op, Prefix, Seq, Step, SwitchId, VrfId};

use crate::reach::is_global;

/// What an operation writes on its switch.
#[derive(PartialEq, Eq, Hash)]
enum Key<'a> {
    Route(VrfId, Prefix),
    Filter(&'a Name),
    Group(&'a Name),
    Unmodelled(&'a Name),
    Port(&'a Name),
}

impl<'a> Key<'a> {
    /// `None` for a `clear`.
    fn of(op: &'a Op) -> Option<Self> {
        Some(match op {
            &Op::SetRoute { vrf, dst, .. } | &Op::DeleteRoute { vrf, dst } => Self::Route(vrf, dst),
            Op::SetFilter(filter) => Self::Filter(&filter.id),
            Op::DeleteFilter { id } => Self::Filter(id),
            Op::SetGroup { id, .. } | Op::DeleteGroup { id } => Self::Group(id),
            Op::SetUnmodelled(rule) => Self::Unmodelled(&rule.id),
            Op::DeleteUnmodelled { id } => Self::Unmodelled(id),
            Op::SetPort { port, .. } => Self::Port(port),
            Op::Clear => return None,
        })
    }
}

/// Leaves the tables as they would be after these steps.
pub(crate) fn apply_net<'a>(engine: &mut Engine, steps: impl Iterator<Item = &'a Step>) {
    let mut changes = Vec::new();
    for step in steps {
        if is_global(step) || step.ops().any(|(_, op)| *op == Op::Clear) {
            apply_last_writes(engine, std::mem::take(&mut changes));
            engine.apply(step);
        } else {
            changes.extend(&step.changes);
        }
    }
    apply_last_writes(engine, changes);
}

/// Each change is a step of its own. In one step, every changed switch would be looked at for the
/// addresses of all the others.
fn apply_last_writes(engine: &mut Engine, changes: Vec<&Change>) {
    let mut written: HashSet<(SwitchId, Option<Key>)> = HashSet::default();
    written.reserve(changes.len());
    let last_writes =
        changes.into_iter().rev().filter_map(|&Change { switch, ref ops, .. }| {
            let last = ops.iter().rev().filter(|op| written.insert((switch, Key::of(op))));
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
