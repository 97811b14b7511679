//! Steps that would wait for ever, because held ones wait for them in turn.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_model::{Change, Op, Seq, SwitchId};
use hopcheck_order::Sequencer;

/// For held steps in order of arrival, the indexes of some that close a cycle, and of at least one
/// if any does.
pub fn closing(sequencer: &Sequencer<impl Sized>, steps: &[&[Change]]) -> Vec<usize> {
    let owned = steps.iter().zip(0..).flat_map(|(step, index)| {
        as_lone_changes(step).into_iter().map(move |change| (change, index))
    });
    let (changes, owners): (Vec<Change>, Vec<usize>) = owned.unzip();
    let mut closing = Vec::new();
    for place in sequencer.closing_cycles(&Vec::from_iter(&changes)) {
        closing.push(owners[place]);
        // The rest of this step was taken as held, so later ones may only seem to close a cycle.
        if steps[owners[place]].len() > 1 {
            break;
        }
    }
    closing
}

/// A `seq` that lies between two of the step's own. It can come neither before the step nor after.
pub fn inner_gap(step: &[Change]) -> Option<(SwitchId, Seq)> {
    let mut last = BTreeMap::new();
    step.iter().find_map(|change| {
        let next = last.insert(change.switch, change.seq)?.next();
        (next < change.seq && !change.may_skip()).then_some((change.switch, next))
    })
}

/// Changes that wait as the step does. The first waits for all that any of them does outside the
/// step, and the others for the first.
fn as_lone_changes(step: &[Change]) -> Vec<Change> {
    let Some(first) = step.first() else { return Vec::new() };
    let last: BTreeMap<_, _> = step.iter().map(|it| (it.switch, it.seq)).collect();
    let (mut lone, mut outside, mut met) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for change in step {
        let is_outside = |&&(switch, seq): &&_| last.get(&switch).is_none_or(|&own| own < seq);
        outside.extend(change.after.iter().filter(is_outside));
        let joins = met.insert(change.switch) && change.switch != first.switch;
        if joins && !change.may_skip() {
            outside.insert((change.switch, Seq(change.seq.0.saturating_sub(1))));
        }
        let ops = Vec::from_iter(change.may_skip().then_some(Op::Clear));
        let after = Vec::from_iter(joins.then_some((first.switch, first.seq)));
        lone.push(Change {
            after,
            resync: change.resync,
            ..Change::new(change.switch, change.seq, ops)
        });
    }
    lone[0].after = outside.into_iter().collect();
    lone
}
