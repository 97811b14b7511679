//! Edits of the topology. They all go through the gate's queue, gated or not, so that the network
//! never changes under a round.

use std::sync::Arc;

use hopcheck_model::{Expect, KeyRange, Network, Position, Step, Verdict, json};

use super::{Asker, Candidate};
use crate::leader::Leader;
use crate::message::{EditFile, GateMode, ToGateway};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EditId(u64);

#[derive(Debug)]
pub enum EditOutcome {
    /// Its verdict is the one that gets stored for this position in this term.
    Placed(Position),
    NotRecorded(Box<Verdict>),
}

pub struct Editor {
    pub id: EditId,
    file: EditFile,
    /// The network after its step.
    edited: Arc<Network>,
    /// What waivers have added to its step's `expect`.
    pub waived: Vec<Expect>,
}

impl Leader {
    pub fn edit(&mut self, file: EditFile) -> EditId {
        self.gate.last_edit += 1;
        let id = EditId(self.gate.last_edit);
        self.gate.edits.insert(id, None);
        let (attempt, edited) = (file.attempt, self.network.clone());
        let asker = Asker::Editor(Editor { id, file, edited, waived: Vec::new() });
        match self.refusal_while_loading() {
            Some(problem) => self.refuse_asker(asker, problem),
            None => self.enqueue(Step::default(), asker, attempt),
        }
        id
    }

    pub fn take_edit_outcome(&mut self, id: EditId) -> Option<EditOutcome> {
        self.gate.edits.get(&id)?.as_ref()?;
        self.gate.edits.remove(&id)?
    }

    pub(super) fn end_edit(&mut self, id: EditId, outcome: EditOutcome) {
        /// Outcomes that nobody has come for are dropped past this many.
        const KEPT: usize = 1024;
        self.gate.edits.insert(id, Some(outcome));
        if self.gate.edits.len() > KEPT {
            self.gate.edits.pop_first();
        }
    }

    /// Reads an edit against the network as it is now. Gives it back if it needs a round.
    pub(super) fn refresh_edit(&mut self, mut candidate: Candidate) -> Option<Candidate> {
        let Asker::Editor(editor) = &mut candidate.asker else { return Some(candidate) };
        if let Some(position) = self.gate.memory.position_of_edit(candidate.attempt) {
            self.end_edit(editor.id, EditOutcome::Placed(position));
            return None;
        }
        let mut step = match read(&self.network, &editor.file) {
            Ok((step, edited)) => {
                editor.edited = Arc::new(edited);
                step
            }
            Err(problem) => {
                self.refuse_asker(candidate.asker, problem);
                return None;
            }
        };
        let mode = editor.file.mode;
        if mode == Some(GateMode::DryRun) {
            self.start_dry_run(candidate.asker, step, true);
            return None;
        }
        editor.waived = self.waived_for(&step);
        step.expect.extend_from_slice(&editor.waived);
        candidate.step = Arc::new(step);
        if mode.is_none() && self.sequencer.can_place(&candidate.step.changes).is_ok() {
            self.gate.overtaken.iter_mut().for_each(|it| it.add([KeyRange::ALL].into_iter()));
            self.place_candidate(candidate, None);
            self.settle();
            return None;
        }
        Some(candidate)
    }

    pub(super) fn note_edit_placed(&mut self, editor: Editor, attempt: u64, position: Position) {
        let entry = self.gate.memory.note_edit(attempt, position);
        self.log(&entry);
        self.network = editor.edited;
        self.unannounced.push_back((position, self.network.clone()));
        self.end_edit(editor.id, EditOutcome::Placed(position));
    }

    /// Gateways hear of a network only once it is committed: a lost edit's ids may be used again.
    pub(in crate::leader) fn announce_edits(&mut self) {
        let committed = self.committed();
        while let Some((_, network)) = self.unannounced.pop_front_if(|(at, _)| *at <= committed) {
            for &link in self.gateways.keys() {
                self.outbox.tell_gateway(link, ToGateway::Network(network.clone()));
            }
            self.announced = network;
        }
    }

    /// What a new leader logs before any step.
    pub(in crate::leader) fn correct_gate_memory(&mut self) {
        if let Some(entry) = self.gate.memory.correction() {
            self.log(&entry);
        }
    }
}

/// The file's step, and the network after it.
fn read(network: &Network, file: &EditFile) -> Result<(Step, Network), String> {
    let parse_change =
        |network: &_, line: &_| json::parse_change(network, line).map_err(|it| it.error);
    let (step, network) = json::parse_step(network, &file.lines, parse_change)?;
    Ok((Step { intents: file.intents.clone(), sender: file.sender.clone(), ..step }, network))
}
