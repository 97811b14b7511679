//! Picks the steps and operations that a rewind of some scope has to take back.
//!
//! Either all the operations on one key are picked, or none, or doing them again would leave the
//! key as it once was. A route's key says which headers it is for. A filter can move into the
//! scope or out of it, a group serves whichever rules name it, and a `clear` writes every key of
//! its switch, so those pull in others.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::fast::FixedState;
use hopcheck_engine::Spread;
use hopcheck_model::{Action, KeyRange, Name, Op, Scope, Step, SwitchId};

use crate::history::{Past, Record};
use crate::reach;

/// How a step may be pulled in although it touches nothing in the scope, or may pull in others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ties {
    None,
    /// It writes one filter, group or unmodelled rule, whose [`key`] this is.
    One(u32),
    Several,
    Clears,
    Everything,
}

impl Ties {
    pub fn of(step: &Step, spread: Spread) -> Self {
        let mut keys = step.ops().filter_map(|(switch, op)| Some(key(switch, id_of(op)?)));
        match (keys.next(), keys.next()) {
            _ if spread == Spread::Everything => Self::Everything,
            _ if step.ops().any(|(_, op)| *op == Op::Clear) => Self::Clears,
            (None, _) => Self::None,
            (Some(key), None) => Self::One(key),
            _ => Self::Several,
        }
    }
}

/// In position order, with only the operations that matter.
pub(crate) fn gather(records: Vec<&Record>, scope: &Scope) -> Vec<Past> {
    if records.iter().any(|record| record.ties == Ties::Everything) {
        return records.into_iter().map(Record::unpack).collect();
    }
    let (Some(first), Some(last)) = (scope.ranges().first(), scope.ranges().last()) else {
        return Vec::new();
    };
    let is_near = |hull: &KeyRange| hull.first <= last.last && first.first <= hull.last;
    let in_scope = |record: &Record| {
        record
            .hull
            .as_ref()
            .is_some_and(|hull| is_near(hull) && scope.within(*hull).next().is_some())
    };
    let unpacked: Vec<Past> =
        records.iter().filter(|record| in_scope(record)).map(|record| record.unpack()).collect();
    let touches =
        |op: &Op| reach::of_op(op).is_some_and(|matching| reach::touches(&[matching], scope));
    let (mut keys, mut cleared) = (HashSet::default(), HashSet::default());
    for past in unpacked.iter().filter(|past| reach::touches(&past.reach, scope)) {
        for (switch, op) in past.step.ops().chain(past.undo.ops()) {
            let is_group = matches!(op, Op::SetGroup { .. } | Op::DeleteGroup { .. });
            if is_group || touches(op) {
                keys.extend(
                    id_of(op).into_iter().chain(group_used_by(op)).map(|id| key(switch, id)),
                );
            }
            cleared.extend((*op == Op::Clear).then_some(switch));
        }
    }
    let is_tied = |record: &Record| match record.ties {
        _ if !cleared.is_empty() => true,
        Ties::One(key) => keys.contains(&key),
        ties => ties == Ties::Several,
    };
    let mut unpacked = unpacked.into_iter().peekable();
    let steps = records.into_iter().filter_map(|record| {
        let past = unpacked.next_if(|past| past.position == record.position);
        let mut past = past.or_else(|| is_tied(record).then(|| record.unpack()))?;
        let changes = past.step.changes.iter_mut().chain(&mut past.undo.changes);
        for change in changes.filter(|change| !cleared.contains(&change.switch)) {
            let switch = change.switch;
            change.ops.retain(|op| match id_of(op) {
                Some(id) => keys.contains(&key(switch, id)),
                None => op.route().is_none() || touches(op),
            });
        }
        let is_empty = past.step.ops().next().is_none();
        (!is_empty).then_some(past)
    });
    steps.collect()
}

/// Two rules with one key are only picked together, which does no harm.
fn key(switch: SwitchId, id: &Name) -> u32 {
    FixedState::default().hash_one((switch, id)) as u32
}

pub(crate) fn id_of(op: &Op) -> Option<&Name> {
    match op {
        Op::SetFilter(filter) => Some(&filter.id),
        Op::SetUnmodelled(rule) => Some(&rule.id),
        Op::SetGroup { id, .. }
        | Op::DeleteGroup { id }
        | Op::DeleteFilter { id }
        | Op::DeleteUnmodelled { id } => Some(id),
        Op::SetRoute { .. } | Op::DeleteRoute { .. } | Op::SetPort { .. } | Op::Clear => None,
    }
}

fn group_used_by(op: &Op) -> Option<&Name> {
    let action = match op {
        Op::SetRoute { action, .. } => action,
        Op::SetFilter(filter) => &filter.action,
        _ => return None,
    };
    if let Action::Group(id) = action { Some(id) } else { None }
}
