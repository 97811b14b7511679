//! The gate: changes that are recorded only if they are safe at their own position.
//!
//! Candidates leave the `queue` for a `line`, which the shards judge in each `round`, ahead of the
//! log, and whose head the leader then has to `decide`. Once other steps have got in the way, the line
//! is judged behind a `cordon`, which keeps those out. Its first candidate is then always decided, so
//! nothing starves. Further attempts for a `seq` wait among the `rivals`, and `cycles`
//! finds those that would wait for ever.
//!
//! A candidate that screening finds unsafe leaves the line, and `explain` works out its verdict. So
//! does a `slow` one, which comes back if it passes. One that relies on a `blind` switch doesn't pass.
//! A `dry_run` is judged like a line, but never placed.
//!
//! A candidate uses up nothing until it is placed, so a new leader needs only `memory`.

mod blind;
mod cordon;
mod cycles;
mod decide;
mod dry_run;
mod edit;
mod explain;
mod footprints;
mod line;
mod memory;
mod queue;
mod rivals;
mod round;
mod slow;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hopcheck_ledger::{Entry, Head};
use hopcheck_model::{Change, Position, Step, Verdict};
use smallvec::SmallVec;

use self::blind::Blind;
use self::cordon::Cordon;
use self::dry_run::DryRun;
pub use self::edit::{EditId, EditOutcome};
use self::explain::Explanation;
use self::line::Line;
use self::memory::Memory;
use self::queue::Queue;
use self::rivals::Rivals;
use self::round::Rounds;
use self::slow::Overtaken;
use super::batches::Proposed;
use super::intake::stray;
use super::{Leader, LinkId, Tag};
use crate::message::{self, Answer, GateMode, Ticket, ToLeader};

const MOST_DEFERRED: usize = 16_000;

/// A step that waits to be judged.
struct Candidate {
    step: Arc<Step>,
    asker: Asker,
    attempt: u64,
    /// Counts the candidates in the order that they came.
    arrival: u64,
    /// The last position that had been given out when it came.
    came_at: Position,
    /// Set when a blind switch first keeps it from passing.
    patient_until_us: Option<u64>,
    /// It is judged in full in the line, and not just screened for one unexpected finding.
    is_thorough: bool,
    /// If it is slow, it leaves the line. Only once, so that it can't starve.
    may_be_left: bool,
}

/// Who is told what became of a step.
enum Asker {
    /// One for each change.
    Gateway(SmallVec<[Tag; 1]>),
    Editor(edit::Editor),
    Barrier(Tag),
}

pub struct Gate {
    queue: Queue,
    rivals: Rivals,
    line: Line,
    rounds: Rounds,
    explanations: Vec<Explanation>,
    /// While a slow candidate is judged beside the line, what has been placed ahead of it.
    overtaken: Option<Overtaken>,
    /// The wide candidates that wait for it.
    yielding: Vec<Candidate>,
    cordon: Cordon,
    /// Messages that came while the cordon was up, and how many changes they have. Leaving them in
    /// the links' short queues would let only a few into each round.
    deferred: VecDeque<(LinkId, ToLeader)>,
    deferred_changes: usize,
    dry_runs: Vec<DryRun>,
    /// The answers that wait for the log, a list for each entry that the gate has proposed.
    unlogged: VecDeque<Vec<(Asker, Vec<Verdict>)>>,
    edits: BTreeMap<EditId, Option<EditOutcome>>,
    last_edit: u64,
    memory: Memory,
    blind: Blind,
}

impl Gate {
    pub fn new(head: &Head) -> Self {
        Self {
            queue: Queue::default(),
            rivals: Rivals::new(),
            line: Line::default(),
            rounds: Rounds::default(),
            explanations: Vec::new(),
            overtaken: None,
            yielding: Vec::new(),
            cordon: Cordon::default(),
            deferred: VecDeque::new(),
            deferred_changes: 0,
            dry_runs: Vec::new(),
            unlogged: VecDeque::new(),
            edits: BTreeMap::new(),
            last_edit: 0,
            memory: Memory::new(head),
            blind: Blind::new(head),
        }
    }

    /// Whether other steps must wait.
    pub fn is_cordoned(&self) -> bool {
        self.cordon.is_up()
    }

    pub fn can_defer(&self) -> bool {
        self.deferred_changes < MOST_DEFERRED
    }

    /// Gives the message back if it needn't wait.
    pub fn defer(&mut self, link: LinkId, message: ToLeader) -> Option<ToLeader> {
        if !self.is_cordoned() && self.deferred.is_empty() {
            return Some(message);
        }
        self.deferred_changes += size(&message);
        self.deferred.push_back((link, message));
        None
    }

    pub fn next_deferred(&mut self) -> Option<(LinkId, ToLeader)> {
        let is_down = !self.is_cordoned();
        let (link, message) = self.deferred.pop_front_if(|_| is_down)?;
        self.deferred_changes -= size(&message);
        Some((link, message))
    }

    /// The link has closed, and its gateway will send again whatever is unanswered.
    pub fn forget_link(&mut self, link: LinkId) {
        self.deferred.retain(|(from, _)| *from != link);
        self.deferred_changes = self.deferred.iter().map(|(_, message)| size(message)).sum();
    }
}

fn size(message: &ToLeader) -> usize {
    match message {
        ToLeader::Submit(changes) => changes.len(),
        ToLeader::Gate(gate) => gate.changes.len(),
        ToLeader::IfSafe(changes) => changes.len(),
        _ => 1,
    }
}

impl Leader {
    pub(super) fn handle_gate(&mut self, link: LinkId, gate: message::Gate) {
        let message::Gate { mode, atomic, attempt, mut changes } = gate;
        if atomic && !is_in_seq_order(&changes) {
            // A line would otherwise wait for ever for one that comes later in its own step.
            changes.sort_by_key(|(_, change)| (change.switch, change.seq));
        }
        let (tags, changes): (SmallVec<_>, SmallVec<_>) =
            changes.into_iter().map(|(ticket, change)| (Tag { link, ticket }, change)).unzip();
        let asker = Asker::Gateway(tags);
        let step = Step { changes, ..Step::default() };
        if let Some(problem) = self.problem_with(&step) {
            self.refuse_asker(asker, problem);
        } else if mode == GateMode::DryRun {
            self.start_dry_run(asker, step, atomic);
        } else if let Some((switch, seq)) = cycles::inner_gap(&step.changes) {
            let name = self.network.switch_name(switch);
            let problem = format!(
                "this step has {name}'s changes before and after seq {seq}, but not that one"
            );
            self.refuse_asker(asker, problem);
        } else {
            self.enqueue(step, asker, attempt);
        }
    }

    pub(super) fn handle_if_safe(&mut self, tag: Tag, attempt: u64, change: Change) {
        let (step, asker) = (Step::from(change), Asker::Gateway(SmallVec::from_buf([tag])));
        match self.problem_with(&step) {
            Some(problem) => self.refuse_asker(asker, problem),
            None => self.enqueue(step, asker, attempt),
        }
    }

    /// Drops the link's candidates that wait for another change: all, or those with these tickets.
    pub(super) fn withdraw(&mut self, link: LinkId, tickets: Option<Vec<Ticket>>) {
        let tickets: Option<foldhash::HashSet<Ticket>> =
            tickets.map(Vec::into_iter).map(Iterator::collect);
        self.gate.queue.withdraw(|tag| {
            tag.link == link && tickets.as_ref().is_none_or(|all| all.contains(&tag.ticket))
        });
    }

    /// Comes before the fleet's turn, so that a new round's questions go out at once.
    pub(super) fn advance_gate(&mut self) {
        self.finish_rounds();
        self.decide();
        self.finish_explanations();
        // A cordon also falls when no candidate is left for the round that it went up for.
        for _ in 0..2 {
            self.take_deferred();
            self.take_sequenced();
            self.start_rounds();
        }
        self.refuse_cycles();
        self.finish_dry_runs();
        self.log_blind_spots();
    }

    /// An entry that the gate proposed is committed.
    pub(super) fn note_gate_logged(&mut self) {
        for (asker, verdicts) in self.gate.unlogged.pop_front().expect("the gate proposed it") {
            self.tell(asker, verdicts);
        }
    }

    /// Gives these answers once `entries` are committed. That also shows that this node led when
    /// they were decided, so that no acknowledged change can be missing from their cut.
    fn tell_once_logged(&mut self, mut entries: Vec<Entry>, answers: Vec<(Asker, Vec<Verdict>)>) {
        let last = entries.pop().unwrap_or(Entry::Blob { name: "gate".into(), value: None });
        self.propose_batch();
        entries.iter().for_each(|entry| self.log(entry));
        self.propose(last.encode(), Proposed::Gate);
        self.gate.unlogged.push_back(answers);
    }

    /// `verdicts` has one for each change, or one for all.
    fn tell(&mut self, asker: Asker, mut verdicts: Vec<Verdict>) {
        match asker {
            Asker::Gateway(tags) => {
                for (tag, verdict) in tags.into_iter().zip(verdicts.into_iter().cycle()) {
                    self.outbox.answer(tag, Answer::Judged(Box::new(verdict)));
                }
            }
            Asker::Barrier(tag) => self.answer_barrier(tag),
            Asker::Editor(editor) => {
                self.end_edit(editor.id, EditOutcome::NotRecorded(verdicts.swap_remove(0).into()));
            }
        }
    }

    fn refuse_asker(&mut self, asker: Asker, reason: impl ToString) {
        self.tell(asker, vec![Verdict::refused(None, None, reason)]);
    }

    fn problem_with(&self, step: &Step) -> Option<&'static str> {
        let strays = || step.changes.iter().find_map(|change| stray(change, &self.network));
        self.refusal_while_loading().or_else(strays)
    }
}

fn is_in_seq_order(changes: &[(Ticket, Change)]) -> bool {
    let mut last = foldhash::HashMap::default();
    changes.iter().all(|(_, it)| last.insert(it.switch, it.seq).is_none_or(|last| last <= it.seq))
}
