//! Picks the steps and operations that a rewind of some scope has to take back.
//!
//! Either all the operations on one key are picked, or none, or doing them again would leave the
//! key as it once was. A route's key says which headers it is for. A filter can move into the
//! scope or out of it, a group serves whichever rules name it, and a `clear` writes every key of
//! its switch, so those pull in others. An edit of an imported rule's piece casts doubt on its
//! other pieces, so that is picked whatever it matches.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashSet;
use foldhash::fast::FixedState;
use hopcheck_engine::Spread;
use hopcheck_model::{Action, Change, KeyRange, Match, Name, Op, Scope, Step, SwitchId};

use crate::history::{Body, Past, Record};
use crate::reach;
use crate::rewrites::Rewritten;

/// How a step may be pulled in although it touches nothing in the scope, or may pull in others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ties {
    /// It writes one route, which names no group on either side. Its hull says all, as with most steps.
    Route,
    None,
    /// It writes one filter, group or unmodelled rule, whose [`key`] this is.
    One(u32),
    Several,
    Clears,
    Everything,
}

impl Ties {
    pub fn of(step: &Step, undo: &Step, spread: Spread) -> Self {
        let is_plain = |(_, op): (_, &Op)| op.route().is_some() && group_used_by(op).is_none();
        let mut keys = step.ops().filter_map(|(switch, op)| Some(key(switch, id_of(op)?)));
        match (keys.next(), keys.next()) {
            _ if spread == Spread::Everything => Self::Everything,
            _ if step.ops().any(|(_, op)| *op == Op::Clear) => Self::Clears,
            (None, _) if step.ops().count() == 1 && step.ops().chain(undo.ops()).all(is_plain) => {
                Self::Route
            }
            (None, _) => Self::None,
            (Some(key), None) => Self::One(key),
            _ => Self::Several,
        }
    }
}

/// In position order, with only the operations that matter.
pub(crate) fn gather<'a>(
    records: impl Iterator<Item = &'a Record>,
    scope: &Scope,
    rewritten: &Rewritten,
) -> Vec<Past> {
    if !rewritten.meets(scope) {
        return touching(records, scope);
    }
    let steps = touching(records, &reach::union(scope, &rewritten.passed));
    steps.into_iter().map(Past::widened).collect()
}

fn touching<'a>(records: impl Iterator<Item = &'a Record>, scope: &Scope) -> Vec<Past> {
    let ends = scope.ranges().first().zip(scope.ranges().last());
    let is_near = |hull: &KeyRange| {
        ends.is_some_and(|(first, last)| hull.first <= last.last && first.first <= hull.last)
    };
    let in_scope = |record: &Record| {
        let hull = record.hull.as_ref();
        hull.is_some_and(|hull| is_near(hull) && scope.within(*hull).next().is_some())
    };
    let records: Vec<_> = records.map(|it| (it, it.ties, in_scope(it))).collect();
    if records.iter().any(|&(_, ties, _)| ties == Ties::Everything) {
        return records.into_iter().map(|(record, ..)| record.unpack()).collect();
    }
    let touches =
        |op: &Op| reach::of_op(op).is_some_and(|matching| reach::touches(&[matching], scope));
    let (mut keys, mut cleared) = (HashSet::default(), HashSet::default());
    let tying = records.iter().filter(|&&(_, ties, in_scope)| in_scope && ties != Ties::Route);
    for past in tying.map(|it| it.0.unpack()).filter(|past| reach::touches(&past.reach, scope)) {
        let is_wide = past.reach.contains(&Match::ANY);
        for (switch, op) in past.step.ops().chain(past.undo.ops()) {
            let is_group = matches!(op, Op::SetGroup { .. } | Op::DeleteGroup { .. });
            let is_far = matches!(op, Op::SetFilter(it) if is_wide && it.concerns_every_shard());
            if is_group || is_far || touches(op) {
                keys.extend(
                    id_of(op).into_iter().chain(group_used_by(op)).map(|id| key(switch, id)),
                );
            }
            cleared.extend((*op == Op::Clear).then_some(switch));
        }
    }
    let is_tied = |ties| match ties {
        _ if !cleared.is_empty() => true,
        Ties::One(key) => keys.contains(&key),
        ties => ties == Ties::Several,
    };
    let matters = |switch, op: &Op| match id_of(op) {
        _ if cleared.contains(&switch) => true,
        Some(id) => keys.contains(&key(switch, id)),
        None => op.route().is_none() || touches(op),
    };
    let steps = records.into_iter().filter_map(|(record, ties, in_scope)| {
        let mut past = (in_scope || is_tied(ties)).then(|| record.unpack())?;
        if in_scope && ties == Ties::Route {
            return Some(past);
        }
        past.step.ops().any(|(switch, op)| matters(switch, op)).then_some(())?;
        if !past.step.ops().chain(past.undo.ops()).all(|(switch, op)| matters(switch, op)) {
            let Body { step, undo, .. } = Arc::make_mut(&mut past.body);
            for Change { switch, ops, .. } in step.changes.iter_mut().chain(&mut undo.changes) {
                ops.retain(|op| matters(*switch, op));
            }
        }
        Some(past)
    });
    steps.collect()
}

/// Two rules with one key are only picked together, which does no harm.
fn key(switch: SwitchId, id: &Name) -> u32 {
    FixedState::default().hash_one((switch, id)) as u32
}

pub(crate) fn id_of(op: &Op) -> Option<&Name> {
    match op {
        // It goes with a port's state.
        _ if op.writes_an_implied_key() => None,
        Op::SetFilter(filter) => Some(&filter.id),
        Op::SetUnmodelled(rule) => Some(&rule.id),
        Op::SetLocal(local) => Some(&local.id),
        Op::SetOwned(owned) => Some(&owned.id),
        Op::SetPremise(premise) => Some(&premise.id),
        Op::SetGroup { id, .. }
        | Op::DeletePremise { id }
        | Op::DeleteOwned { id }
        | Op::DeleteLocal { id }
        | Op::DeleteGroup { id }
        | Op::DeleteFilter { id }
        | Op::DeleteUnmodelled { id } => Some(id),
        Op::SetRoute { .. }
        | Op::DeleteRoute { .. }
        | Op::SetPort { .. }
        | Op::SetInterfaces(_)
        | Op::Clear => None,
    }
}

pub(crate) fn group_used_by(op: &Op) -> Option<&Name> {
    let action = match op {
        Op::SetRoute { action, .. } => action,
        Op::SetFilter(filter) => &filter.action,
        _ => return None,
    };
    if let Action::Group(id) = action.forwarding() { Some(id) } else { None }
}
