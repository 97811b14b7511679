//! Edits of the topology, and new sets of intents. Each is read only when its turn has come, against
//! the network as it is then.

use std::sync::Arc;

use hopcheck_messages::{EditFile, GateMode};
use hopcheck_model::{Expect, Network, Step, json};

use crate::candidate::Candidate;
use crate::typos::DryRun;
use crate::{Action, Asker, Gate, View};

/// Far longer than the log's dates leave a waiver's end in doubt.
const LATELY_US: u64 = 60_000_000;

pub struct Edit {
    pub file: EditFile,
    /// The network after its step.
    pub network: Arc<Network>,
    /// What waivers have added to its step's `expect`.
    pub waived: Vec<Expect>,
}

impl<T: Clone> Gate<T> {
    /// Gives the candidate its step, and gives it back unless it is dealt with.
    pub(crate) fn read_edit(
        &mut self,
        mut candidate: Candidate<T>,
        view: &View<T>,
    ) -> Option<Candidate<T>> {
        let (Some(edit), &Asker::Edit(id)) = (&mut candidate.edit, &candidate.asker) else {
            return Some(candidate);
        };
        if let Some(&(position, _)) = candidate.fate.recorded.get() {
            self.out.actions.push(Action::EditRepeats(id, position));
            return None;
        }
        let (mut step, network) = match read(view.network, &edit.file) {
            Ok(read) => read,
            Err(problem) if edit.file.mode == Some(GateMode::DryRun) => {
                self.out.refuse(candidate.asker, problem);
                return None;
            }
            Err(problem) => {
                self.refuse(candidate, problem, view);
                return None;
            }
        };
        if edit.file.mode == Some(GateMode::DryRun) {
            let Candidate { asker, asked, .. } = candidate;
            let run = DryRun { asker, step, atomic: true, asked, network: network.into() };
            self.check_dry_run(run, view);
            self.dry_runs.advance(&self.pending, view, &mut self.out);
            return None;
        }
        (edit.network, edit.waived) = (network.into(), view.waived_for(&step));
        // The log doesn't say which entries are the edit's own, so its readers take one off for each
        // waiver that may still have been in force. A second copy of its own alters no verdict.
        let ended = view.waivers.iter().filter(|it| {
            !it.is_in_force(view.now_us) && view.now_us <= it.expires_us.saturating_add(LATELY_US)
        });
        let copies = ended.map(|it| &it.expect).filter(|it| step.expect.contains(it));
        step.expect.extend(Vec::from_iter(copies.cloned()));
        step.expect.extend_from_slice(&edit.waived);
        candidate.step = Arc::new(step);
        Some(candidate)
    }
}

/// The file's step, and the network after it.
fn read(network: &Network, file: &EditFile) -> Result<(Step, Network), String> {
    let parse_change = |network: &_, line: &_| {
        let change = match file.mode {
            Some(GateMode::DryRun) => json::parse_proposal(network, line)?,
            _ => json::parse_change(network, line).map_err(|it| it.error)?,
        };
        file.mode.map_or(Ok(()), |_| change.check_ranges()).map(|()| change)
    };
    let (step, network) = json::parse_step(network, &file.lines, parse_change)?;
    Ok((Step { intents: file.intents.clone(), sender: file.sender.clone(), ..step }, network))
}
