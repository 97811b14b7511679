//! Steps that come as calls of their own: edits, undos, sets of intents, and the dry runs of plans.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use hopcheck_gate::{Asker, EditId, Gate, Ground, View};
use hopcheck_ledger::Base;
use hopcheck_model::{Change, Intent, Name, Position, Verdict};

use super::edit_reports::EditReports;
use super::gating::Reply;
use super::orders::StepKind;
use super::recalling::sending_of;
use super::{Leader, Tag, Taken};
use crate::message::{EditFile, GateMode, Undo, UndoTerms};

#[derive(Clone, Debug)]
pub enum EditOutcome {
    /// Its verdict is the one that gets stored for this position in this term.
    Placed(Position),
    NotRecorded(Box<Verdict>),
}

/// The caller keeps the outcome, so none is lost while it waits, or left over once it has gone.
#[derive(Clone, Default)]
pub struct PendingEdit(Arc<OnceLock<EditOutcome>>);

impl PendingEdit {
    pub fn outcome(&self) -> Option<EditOutcome> {
        self.0.get().cloned()
    }
}

/// Those that have no outcome yet.
#[derive(Default)]
pub struct Edits {
    pending: BTreeMap<EditId, PendingEdit>,
    last: u64,
    pub reports: EditReports,
}

impl Edits {
    fn begin(&mut self) -> (EditId, PendingEdit) {
        self.last += 1;
        (EditId(self.last), self.pending.entry(EditId(self.last)).or_default().clone())
    }

    pub fn end(&mut self, id: EditId, outcome: EditOutcome) {
        self.reports.undecided.remove(&id);
        if let Some(PendingEdit(slot)) = self.pending.remove(&id) {
            slot.get_or_init(|| outcome);
        }
    }
}

impl Leader {
    pub fn edit(&mut self, mut file: EditFile) -> PendingEdit {
        if file.mode != Some(GateMode::DryRun) {
            file.attempt = self.attempt_in_gate(StepKind::Edit, file.attempt);
        }
        if file.mode.is_none() && self.earlier_refusal(sending_of(file.attempt)).is_none() {
            let Edits { last, reports, .. } = &mut self.gating.edits;
            reports.undecided.insert(EditId(*last + 1), file.clone());
        }
        self.begin_file(file)
    }

    fn begin_file(&mut self, file: EditFile) -> PendingEdit {
        let attempt = Some(file.attempt).filter(|_| file.mode != Some(GateMode::DryRun));
        self.begin_edit(attempt, |gate, id, view| gate.handle_edit(id, file, view))
    }

    pub fn undo(&mut self, mut undo: Undo, terms: UndoTerms) -> Result<PendingEdit, String> {
        undo.attempt = self.attempt_in_gate(StepKind::Undo, undo.attempt);
        // A copy of an undo that is recorded gets its verdict, whatever an edit has removed since.
        let switch = self.network.past_switch_id(&undo.switch);
        let switch = switch.ok_or_else(|| format!("there is no switch {:?}", undo.switch))?;
        Ok(self.begin_edit(Some(undo.attempt), |gate, id, view| {
            gate.handle_undo(id, switch, undo, terms, view)
        }))
    }

    /// Replaces the intents. `read` has them and the base, if that was empty, or the file's problem.
    pub fn declare(
        &mut self,
        attempt: u64,
        read: Result<(Arc<[Intent]>, Option<Base>), String>,
        sender: Option<Name>,
    ) -> Result<Taken, String> {
        if self.base.is_spent(attempt) {
            return Ok(Taken::Done);
        }
        let in_gate = self.attempt_in_gate(StepKind::Intents, attempt);
        if let Some((position, _)) = self.gating.gate.memory.recorded(in_gate) {
            return Ok(Taken::AsStep(PendingEdit(Arc::new(EditOutcome::Placed(position).into()))));
        }
        if let Some(refusal) = self.earlier_refusal(sending_of(in_gate)) {
            return Err(refusal.reason.unwrap_or_default());
        }
        let (intents, empty) = read?;
        if self.declare_before_base(intents.clone(), empty, attempt) {
            return Ok(Taken::Done);
        }
        let (lines, intents) = (Vec::new(), Some(intents));
        Ok(Taken::AsStep(self.begin_file(EditFile {
            mode: None,
            attempt: in_gate,
            lines,
            sender,
            intents,
        })))
    }

    /// A dry run of each change on top of those before it. Its outcome has the first verdict that
    /// rests on a blind switch, if one does.
    pub fn try_in_order(&mut self, changes: Vec<Change>) -> PendingEdit {
        self.begin_edit(None, |gate, id, view| gate.handle_plan(id, changes, view))
    }

    /// `attempt` is that of one that would be recorded.
    fn begin_edit(
        &mut self,
        attempt: Option<u64>,
        begin: impl FnOnce(&mut Gate<Tag>, EditId, &View<Tag>),
    ) -> PendingEdit {
        let (id, pending) = self.gating.edits.begin();
        let sending = attempt.map(sending_of);
        let refusal = sending.and_then(|it| self.earlier_refusal(it)).or_else(|| {
            let problem = self.refusal_without_base()?;
            sending.into_iter().for_each(|it| self.gating.gate.memory.refuse(it, Ground::NoBase));
            Some(Verdict::refused(None, None, problem))
        });
        match refusal {
            Some(it) => self.gating.untold.push(Reply::Verdicts(Asker::Edit(id), vec![it])),
            None => self.with_gate(|gate, view| begin(gate, id, view)),
        }
        pending
    }
}
