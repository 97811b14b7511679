//! Records the inverse of a change, whatever its verdict.
//!
//! It is no report, so it is numbered only where it is placed, and a refusal leaves its switch known.
//! The ledger gives the inverse as of some position. What is placed while that is read is applied here.
//!
//! An installed change is undone only once the later pending changes of its rules have ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use hopcheck_messages::{Undo, UndoTerms};
use hopcheck_model::{Change, Expect, Inverse, Network, Op, Origin, Seq, Step, SwitchId, limits};

use crate::candidate::Candidate;
use crate::missing::Lack;
use crate::names::vrfs_of;
use crate::trial::Packed;
use crate::{Action, Asker, EditId, Gate, Lookup, View, stray};

/// How long an undo waits for a later change to end, or for a pause in an agent's reports, one of which
/// would lose its `seq`.
const PATIENCE_US: u64 = 10_000_000;

pub struct Undos<T>(BTreeMap<EditId, Pending<T>>);

struct Pending<T> {
    /// Its step is empty until it is placed.
    candidate: Candidate<T>,
    switch: SwitchId,
    seq: Seq,
    sender: Option<hopcheck_model::Name>,
    terms: UndoTerms,
    /// The switch's changes that have been placed since the ledger was asked.
    later: Vec<Change>,
    /// The change itself too.
    inverse: Option<(Inverse, Change)>,
    /// A later one of its rules that is pending.
    behind: Option<Seq>,
}

impl<T> Undos<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_placed(&mut self, step: &Step) {
        for pending in self.0.values_mut() {
            let own = step.changes.iter().filter(|it| it.switch == pending.switch);
            pending.later.extend(own.cloned());
        }
    }
}

/// Why there is no inverse.
pub fn not_recorded(switch: &str, seq: Seq) -> String {
    format!(
        "{switch:?} has no recorded change {seq}, or it is no longer retained, or it replaced \
             an undone change that isn't; set the rules by a change of their own"
    )
}

/// The change that it comes to. It can name no VRF that has been removed.
pub fn inverse_change(inverse: Inverse, seq: Seq, network: &Network) -> (Change, u64) {
    inverse.into_change(seq, |op| vrfs_of(op).all(|vrf| network.has_vrf(vrf)))
}

impl<T: Clone> Gate<T> {
    pub fn handle_undo(
        &mut self,
        id: EditId,
        switch: SwitchId,
        undo: Undo,
        terms: UndoTerms,
        view: &View<T>,
    ) {
        let Undo { seq, attempt, sender, .. } = undo;
        let candidate = self.new_candidate(Step::default(), Asker::Edit(id), attempt, view);
        let Some(candidate) = self.unless_decided(id, candidate) else { return };
        let (later, inverse, behind) = Default::default();
        self.ask_for_inverse(
            id,
            Pending { candidate, switch, seq, sender, terms, later, inverse, behind },
            view,
        );
    }

    fn ask_for_inverse(&mut self, id: EditId, pending: Pending<T>, view: &View<T>) {
        let change = (pending.switch, pending.seq);
        self.undos.0.insert(id, Pending { later: Vec::new(), inverse: None, ..pending });
        self.out.actions.push(Action::LookUp(Lookup::Inverse { id, change, through: view.last() }));
    }

    pub(crate) fn finish_inverse(
        &mut self,
        id: EditId,
        inverse: Option<(Inverse, Change)>,
        view: &View<T>,
    ) {
        let pending = self.undos.0.remove(&id).expect("it was asked");
        if inverse.is_some() {
            self.undos.0.insert(id, Pending { inverse, ..pending });
        } else if let Some(candidate) = self.unless_decided(id, pending.candidate) {
            let why = not_recorded(view.network.switch_name(pending.switch), pending.seq);
            self.refuse(candidate, why, view);
        }
    }

    /// Deals with one whose inverse has been read, and says whether there was any.
    pub(crate) fn decide_undo(&mut self, view: &View<T>) -> bool {
        // A report that only waits for its time is about to take the next `seq`.
        let is_due = |_: &_, it: &mut Pending<T>| {
            let next = view.placed_seq(it.switch).next();
            let is_imminent = view.sequencer.has_taken(it.switch, next)
                && view.sequencer.waits_for(it.switch, next).is_none()
                && view.blind.lack_of(it.switch).is_none();
            let waits = view.now_us < it.candidate.asked.wall_us + PATIENCE_US
                && (self.pending.is_amid_a_burst(it.switch, view)
                    || it.behind.is_some_and(|seq| self.installs.expects_word_of(it.switch, seq)));
            let is_read = it.inverse.is_some()
                && self.installs.needs_whole_inverse(it.switch, it.seq).is_some();
            view.can_place && is_read && !is_imminent && !waits
        };
        let Some((id, mut pending)) = self.undos.0.extract_if(.., is_due).next() else {
            return false;
        };
        let (mut inverse, undone) = pending.inverse.take().expect("it is due");
        inverse.is_whole =
            self.installs.needs_whole_inverse(pending.switch, pending.seq) == Some(true);
        inverse.is_not_installed = pending.terms.is_not_installed;
        let unretained = inverse.earlier_needed();
        pending.later.iter().for_each(inverse.noter());
        // An earlier change has been undone meanwhile.
        if inverse.earlier_needed() != unretained {
            self.ask_for_inverse(id, pending, view);
            return true;
        }
        let Pending { switch, terms, .. } = pending;
        let next = view.placed_seq(switch).next();
        let (change, overtaken) = inverse_change(inverse.clone(), next, view.network);
        let mut step = Step::from(Change {
            sender: pending.sender.clone(),
            origin: Origin::Undo { is_not_installed: terms.is_not_installed },
            will_confirm: terms.will_confirm || undone.will_confirm && !terms.is_not_installed,
            ..change
        });
        let Some(mut candidate) = self.unless_decided(id, pending.candidate) else { return true };
        let behind = (overtaken > 0).then(|| {
            let written = HashSet::from_iter(step.changes[0].ops.iter().map(Op::written));
            let left = undone.ops.iter().filter(|op| !written.contains(&op.written()));
            self.installs.make_way_for_undo(&step, left, self.pending.confirms(switch, view))
        });
        let behind = behind.flatten();
        if behind.is_some() && view.now_us < candidate.asked.wall_us + PATIENCE_US {
            let inverse = Some((inverse, undone));
            self.undos.0.insert(id, Pending { candidate, inverse, behind, ..pending });
            return true;
        }
        step.expect = view.waived_for(&step);
        let is_amid_a_burst = self.pending.is_amid_a_burst(switch, view);
        let name = view.network.switch_name(switch);
        let busy = || format!("the agent of {name} is busy reporting; undo this again");
        let later = |seq| {
            format!(
                "{name} seq {seq} writes the same rule, and is pending; confirm or undo it first"
            )
        };
        let is_past_undoing = self.installs.is_past_undoing(switch, pending.seq);
        let unknown = || {
            format!(
                "{name} may have values that neither this inverse nor its change has; resync it, \
                 or look at it, install the inverse and confirm it"
            )
        };
        let problem = is_past_undoing.then(unknown).or(behind.map(later));
        let lacked_right =
            Expect::check_locals(&step.changes).err().filter(|_| !terms.may_expect_anything);
        let problem =
            lacked_right.map(String::from).or_else(|| problem_with(&step, view)).or(problem);
        match problem.or_else(|| is_amid_a_burst.then(busy)) {
            Some(problem) => self.refuse(candidate, problem, view),
            None => {
                // No later leader could tell from the step which changes it has left rules to.
                let states = (overtaken > 0).then(|| self.installs.take_new_states());
                self.out.actions.extend(states.filter(|it| !it.is_empty()).map(Action::Log));
                candidate.step = Arc::new(step);
                self.place(vec![(candidate, None)], view);
            }
        }
        true
    }

    /// Gives the candidate back, unless a copy of it has been recorded or refused.
    fn unless_decided(&mut self, id: EditId, candidate: Candidate<T>) -> Option<Candidate<T>> {
        if let Some(&(position, _)) = candidate.fate.recorded.get() {
            self.out.actions.push(Action::EditRepeats(id, position));
            return None;
        }
        self.unless_turned_down(candidate)
    }
}

fn problem_with<T>(step: &Step, view: &View<T>) -> Option<String> {
    let change = &step.changes[0];
    // Retiring a switch ends its blind spot, but its held reports keep their `seq`s.
    let held = || view.sequencer.held().filter(|it| it.0.switch == change.switch).last();
    let lack = view.blind.lack_of(change.switch).or_else(|| Some(Lack::Seq(held()?.0.seq)));
    if let Some(lack) = lack {
        // The next `seq` is that report's, which may also have altered the same rules.
        let name = view.network.switch_name(change.switch);
        let cure = match lack {
            Lack::Seq(Seq(seq)) => format!("seq {seq}"),
            Lack::Ops => "that report's ops under a new seq,".into(),
        };
        return Some(format!(
            "a report of {name} was refused or is held; it needs {cure} or a resync first"
        ));
    }
    let is_too_large =
        change.ops.len() > limits::OPS || Packed::new(step).bytes.len() > limits::LINE_BYTES;
    let advice = "the inverse is too large for one change; print it, and send it in parts";
    stray(change, view.network).or(is_too_large.then(|| advice.into()))
}
