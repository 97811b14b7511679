//! Dry runs: steps that are judged on the latest cut, in the order given, and never recorded.
//!
//! A long one goes to one replica of each shard, so the other hides it. Their `seq`s order nothing:
//! under a running wave, an engineer can't know a switch's next one.

use std::sync::Arc;

use hopcheck_model::{Position, Seq, Step, SwitchId, Verdict};

use super::Asker;
use super::decide::Outcomes;
use crate::leader::fleet::Fleet;
use crate::leader::{Leader, QuestionId, Responses};
use crate::message::{Packed, Question, Role, Trial};

/// A run with no more than this is shared between the replicas, like a recorded change.
const FEW_CHANGES: usize = 16;

pub struct DryRun {
    question: QuestionId,
    asker: Asker,
    steps: Vec<Arc<Step>>,
    /// How many of each step's `expect` are its own. The rest are waivers'.
    own_expects: usize,
    /// The cut that it is judged on, which a long run outlasts the window's memory of.
    cut: Option<(Position, Vec<Seq>)>,
}

impl Leader {
    pub(super) fn start_dry_run(&mut self, asker: Asker, step: Step, atomic: bool) {
        let own_expects = if atomic { step.expect.len() } else { 0 };
        let steps = match atomic {
            true => vec![Arc::new(step)],
            false => step.changes.into_iter().map(|it| Arc::new(it.into())).collect(),
        };
        self.ask_dry_run(asker, steps, own_expects);
    }

    fn ask_dry_run(&mut self, asker: Asker, mut steps: Vec<Arc<Step>>, own_expects: usize) {
        // This comes first, since it widens the footprints that waivers go by.
        self.entangle_trial(&mut steps);
        for step in steps.iter_mut().map(Arc::make_mut) {
            step.expect.truncate(own_expects);
            step.expect.extend(self.waived_for(step));
        }
        let cast = steps.iter().zip(0..).map(|(step, id)| (Packed::new(step), Role::Judged(id)));
        let trial = Trial { steps: cast.collect(), ..Trial::default() };
        let changes: usize = steps.iter().map(|step| step.changes.len()).sum();
        let ask = if changes <= FEW_CHANGES { Fleet::ask_urgently } else { Fleet::ask };
        let question = ask(&mut self.fleet, Question::Try(trial));
        self.gate.dry_runs.push(DryRun { question, asker, steps, own_expects, cut: None });
    }

    /// Comes right after the fleet's turn, in which questions get their positions.
    pub(in crate::leader) fn note_dry_run_cuts(&mut self) {
        for run in &mut self.gate.dry_runs {
            if let Some(position) = self.fleet.position_of(run.question)
                && run.cut.as_ref().is_none_or(|(known, _)| *known != position)
            {
                let switches = (0..self.network.switch_slots() as u32).map(SwitchId);
                run.cut =
                    Some((position, switches.map(|it| self.window.seq_at(it, position)).collect()));
            }
        }
    }

    pub(super) fn finish_dry_runs(&mut self) {
        let mut answers = Vec::new();
        for run in std::mem::take(&mut self.gate.dry_runs) {
            match self.fleet.take_responses(run.question) {
                Some(Responses { position, .. })
                    if !self.has_waivers_of_its_cut(&run, position) =>
                {
                    self.ask_dry_run(run.asker, run.steps, run.own_expects);
                }
                Some(responses) => answers.push(self.conclude(run, responses)),
                None => self.gate.dry_runs.push(run),
            }
        }
        if !answers.is_empty() {
            self.tell_once_logged(Vec::new(), answers);
        }
    }

    /// False if one has come or gone meanwhile, or was granted on a later cut than this.
    fn has_waivers_of_its_cut(&self, run: &DryRun, position: Position) -> bool {
        run.steps.iter().all(|step| {
            let waivers = self.waivers_of(step);
            waivers.iter().all(|it| it.after <= position)
                && waivers.iter().map(|it| &it.expect).eq(&step.expect[run.own_expects..])
        })
    }

    fn conclude(
        &self,
        run: DryRun,
        Responses { position, parts }: Responses,
    ) -> (Asker, Vec<Verdict>) {
        let mut outcomes = match Outcomes::join(parts) {
            Ok(outcomes) => outcomes,
            Err(reason) => return (run.asker, vec![Verdict::refused(None, None, reason)]),
        };
        let mut seqs = run.cut.map(|(_, seqs)| seqs).unwrap_or_default();
        let verdicts = run.steps.iter().enumerate().map(|(index, step)| {
            for change in &step.changes {
                seqs.get_mut(change.switch.index()).into_iter().for_each(|seq| *seq = change.seq);
            }
            let mut judgement = outcomes.judgements.remove(&index).unwrap_or_default();
            let seq_of = |switch: SwitchId| seqs.get(switch.index()).copied();
            judgement.fill_seqs(|name| {
                self.network.past_switch_id(name).and_then(seq_of).unwrap_or_default()
            });
            Verdict { recorded: Some(false), ..Verdict::of_step(position, judgement) }
        });
        (run.asker, verdicts.collect())
    }
}
