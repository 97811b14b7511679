//! The dry run that looks for another witness of a step.

use hopcheck_model::{Change, Edit, Expect, Footprint, Network, Op, Seq, Step, SwitchId, Waiver};
use serde::{Deserialize, Serialize};

use crate::cuts::{Cut, Cuts};

/// A dry run on the latest cut, which takes back what is left of a step and then makes it again.
/// Whatever the second finds new is still that step's doing.
#[derive(Clone, Debug)]
pub struct Retrial {
    pub undo: Step,
    pub redo: Step,
    /// Those that were in force, and so are in the second's `expect`.
    pub(super) waivers: Vec<Waiver>,
    /// The witness stands, and the question is only how grave the step's other findings are.
    pub(super) weighs: bool,
}

impl Retrial {
    /// `before` is the cut before the step. Its `sequel` goes with it. If the step `was_undone` since,
    /// what is left of it is another's, and isn't made again.
    pub(super) fn new(
        (step, was_undone): (&Step, bool),
        [before, now]: [&Cut; 2],
        sequel: [Vec<Change>; 2],
        expect: Vec<Expect>,
        waivers: &[Waiver],
    ) -> Self {
        let [back, again] = edits_left(step, before, now);
        let [mut undo, mut redo] =
            [(now, before, back), (before, now, again)].map(|(from, to, edits)| Step {
                changes: from.changes_to(to, step).into(),
                edits,
                ..Step::default()
            });
        if was_undone {
            redo = Step::default();
        }
        for (step, changes) in [&mut undo, &mut redo].into_iter().zip(sequel) {
            for mut change in changes {
                match step.changes.iter_mut().find(|it| it.switch == change.switch) {
                    Some(own) => own.ops.append(&mut change.ops),
                    None => step.changes.push(change),
                }
            }
        }
        Self { undo, redo: Step { expect, ..redo }, waivers: waivers.to_vec(), weighs: false }
    }
}

/// What takes a step back, kept so that it can be retried once the ledger has dropped it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Kept {
    changes: Vec<(SwitchId, Vec<Op>)>,
    edits: Vec<Edit>,
    /// The step's own.
    pub expect: Vec<Expect>,
}

impl Kept {
    pub fn new(step: &Step, [before, now]: [&Cut; 2], expect: &[Expect]) -> Self {
        let changes = now.changes_to(before, step).into_iter().map(|it| (it.switch, it.ops));
        let [edits, _] = edits_left(step, before, now);
        Self { changes: changes.collect(), edits, expect: expect.to_vec() }
    }

    pub fn of_undo(changes: Vec<Change>) -> Self {
        let expect = changes.iter().flat_map(|it| it.expect.iter().cloned()).collect();
        let mut merged = std::collections::BTreeMap::<_, Vec<Op>>::new();
        changes.into_iter().for_each(|it| merged.entry(it.switch).or_default().extend(it.ops));
        Self { changes: merged.into_iter().collect(), edits: Vec::new(), expect }
    }

    pub fn size(&self) -> usize {
        self.changes.iter().map(|it| it.1.len()).sum::<usize>()
            + self.edits.len()
            + self.expect.len()
    }

    pub fn ops_of(&self, switch: SwitchId) -> impl Iterator<Item = &Op> {
        self.changes.iter().filter(move |it| it.0 == switch).flat_map(|it| &it.1)
    }

    /// It writes the same keys as the step.
    pub fn undo(&self) -> Step {
        let changes =
            self.changes.iter().map(|(switch, ops)| Change::new(*switch, Seq(0), ops.clone()));
        Step { changes: changes.collect(), ..Step::default() }
    }

    /// What stands in for the step and the cut before it: the latest cut, less the step.
    pub fn around(&self, now: &Cut) -> (Step, Cut) {
        let (back, again) = apply_all(now.oracle.network(), &self.edits);
        let undo = Step { edits: back, ..self.undo() };
        (Step { edits: again, ..self.undo() }, now.after(&undo))
    }
}

/// Whether nothing is left of a step at a cut.
pub(super) fn is_undone(step: &Step, before: &Cut, cut: &Cut) -> bool {
    cut.changes_to(before, step).is_empty() && edits_left(step, before, cut)[0].is_empty()
}

/// The black holes of link subnets that a step can make.
pub(super) fn link_excuses(step: &Step, cuts: &Cuts) -> Vec<Expect> {
    match step.footprint() {
        Footprint::Routes(routes) if !cuts.has_rewrites => {
            let local = routes.into_iter().flat_map(|(vrf, dst)| cuts.local.overlapping(vrf, dst));
            local.filter_map(|it| it.expectation()).collect()
        }
        _ => cuts.local.iter().filter_map(|(_, it)| it.expectation()).collect(),
    }
}

/// The edits that take back those of the step's which still hold, and those that make them again.
fn edits_left(step: &Step, before: &Cut, now: &Cut) -> [Vec<Edit>; 2] {
    if step.edits.is_empty() {
        return Default::default();
    }
    let (_, inverse) = apply_all(before.oracle.network(), &step.edits);
    apply_all(now.oracle.network(), &inverse).into()
}

/// The edits that the network admits, in turn, and their inverse.
fn apply_all(network: &Network, edits: &[Edit]) -> (Vec<Edit>, Vec<Edit>) {
    let (mut network, mut admitted, mut inverses) = (network.clone(), Vec::new(), Vec::new());
    for edit in edits {
        if network.admit(edit).is_ok() {
            admitted.push(edit.clone());
            inverses.push(network.inverse(edit));
            network.apply(edit).expect("it is admitted");
        }
    }
    (admitted, inverses.into_iter().rev().flatten().collect())
}
