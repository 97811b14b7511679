//! Puts the lines of a change file in order, and answers each, as a cluster without a clock would.

use crate::output::progress;
use foldhash::HashMap;
use hopcheck_model::input::{Input, Line};
use hopcheck_model::json;
use hopcheck_model::{
    Change, Judgement, Name, Network, Position, Reason, Seq, Step, SwitchId, Verdict,
};
use hopcheck_order::{Event, Refusal, Sequencer};
use std::io;
use std::sync::Arc;

/// What a repeat is answered from.
struct Placed {
    seq: Seq,
    ops_digest: u64,
    position: Position,
}

/// `J` applies each step as it gets its position, and says what it brought.
pub struct History<J> {
    file: String,
    network: Arc<Network>,
    judge: J,
    /// Its tags are line numbers.
    sequencer: Sequencer<u64>,
    /// For each switch, in `seq` order.
    placed: HashMap<SwitchId, Vec<Placed>>,
    not_safe: HashMap<Position, Judgement>,
    answers: Vec<Verdict>,
}

impl<J: FnMut(&Step) -> Judgement> History<J> {
    pub fn new(file: &str, network: Arc<Network>, judge: J) -> Self {
        let seqs = vec![Seq(0); network.switch_slots()];
        History {
            file: file.into(),
            sequencer: Sequencer::without_clock(seqs, Position(0)),
            network,
            judge,
            placed: HashMap::default(),
            not_safe: HashMap::default(),
            answers: Vec::new(),
        }
    }

    /// Takes a whole input, and hands on the answers whenever reading more might mean waiting.
    pub fn read(
        &mut self,
        input: Input,
        mut answer: impl FnMut(&[Verdict]) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let _bar = progress::reading_while_printing("reading the changes", &input);
        let first = self.network.clone();
        let network = first.clone();
        let batches = input.map_batches(move |lines| {
            let parse = |line: Line| (json::parse_change(&network, &line.bytes).ok(), line);
            lines.into_iter().map(parse).collect::<Vec<_>>()
        });
        for batch in batches {
            for (change, line) in batch? {
                self.handle_line(&line, change.filter(|_| Arc::ptr_eq(&first, &self.network)));
            }
            answer(&self.answers)?;
            self.answers.clear();
        }
        self.handle_end();
        Ok(answer(&std::mem::take(&mut self.answers))?)
    }

    /// Each switch's last `seq`, where it has one.
    pub fn into_cut(self) -> HashMap<Name, Seq> {
        let last = |(id, placed): (&SwitchId, &Vec<Placed>)| {
            Some((self.network.switch_name(*id).clone(), placed.last()?.seq))
        };
        self.placed.iter().filter_map(last).collect()
    }

    /// `parsed` is the line's change, if it has been read already with the present network.
    fn handle_line(&mut self, line: &Line, parsed: Option<Change>) {
        match parsed.map_or_else(|| json::parse_change(&self.network, &line.bytes), Ok) {
            Ok(change) => _ = self.sequencer.handle_change(change, line.number, 0),
            Err(_) if json::is_edit_line(&line.bytes) => self.handle_edit_line(line),
            Err(refusal) => self.answers.push(refusal.verdict(self.place(line.number))),
        }
        while let Some(event) = self.sequencer.poll(0) {
            let verdict = match event {
                Event::Placed { position, change, .. } => self.judge_change(position, change),
                Event::Repeat { change, tag } => self.repeat(&change, tag),
                Event::Refused { change, refusal, tag } => self.refuse(&change, refusal, tag),
            };
            self.answers.push(verdict);
        }
    }

    /// At the end of the file, answers the changes that are still held.
    fn handle_end(&mut self) {
        let mut held: Vec<_> = self.sequencer.held().collect();
        held.sort_by_key(|(_, line, _)| **line);
        for (change, _, wait) in held {
            let switch = self.network.switch_name(change.switch).clone();
            self.answers.push(Verdict {
                detail: Some(wait.describe(&self.network)),
                meta: change.meta.clone(),
                ..Verdict::unknown(switch, change.seq, Reason::Held)
            });
        }
    }

    fn seq_of(&self, switch: &str) -> Seq {
        let placed =
            self.network.past_switch_id(switch).and_then(|id| self.placed.get(&id)?.last());
        placed.map_or(Seq(0), |placed| placed.seq)
    }

    fn handle_edit_line(&mut self, line: &Line) {
        let verdict = match json::parse_edit_line(&self.network, &line.bytes) {
            Ok(edits) => {
                let (position, _) =
                    self.sequencer.place(&[], 0).expect("a step of no changes waits for none");
                self.network = Arc::new(edits.network);
                Verdict {
                    meta: edits.meta,
                    ..Verdict::of_step(position, self.judge_step(&edits.step))
                }
            }
            Err(error) => {
                Verdict::refused(None, None, format_args!("{}: {error}", self.place(line.number)))
            }
        };
        self.answers.push(verdict);
    }

    fn judge_change(&mut self, position: Position, change: Change) -> Verdict {
        let placed = Placed { seq: change.seq, ops_digest: change.ops_digest(), position };
        self.placed.entry(change.switch).or_default().push(placed);
        let step = Step::from(change);
        let judgement = self.judge_step(&step);
        if !judgement.is_safe() {
            self.not_safe.insert(position, judgement.clone());
        }
        self.verdict(&step.changes[0], position, judgement)
    }

    fn judge_step(&mut self, step: &Step) -> Judgement {
        let mut judgement = (self.judge)(step);
        judgement.fill_seqs(|switch| self.seq_of(switch));
        judgement
    }

    fn repeat(&self, change: &Change, line: u64) -> Verdict {
        let placed = self.placed.get(&change.switch).map_or(&[][..], Vec::as_slice);
        match placed.binary_search_by_key(&change.seq, |it| it.seq).map(|index| &placed[index]) {
            Ok(first) if first.ops_digest == change.ops_digest() => {
                let judgement = self.not_safe.get(&first.position).cloned().unwrap_or_default();
                self.verdict(change, first.position, judgement)
            }
            Ok(_) => self.refuse(change, Refusal::OtherOps, line),
            Err(_) => self.refuse(change, Refusal::Skipped, line),
        }
    }

    fn verdict(&self, change: &Change, position: Position, judgement: Judgement) -> Verdict {
        let switch = self.network.switch_name(change.switch).clone();

        Verdict {
            meta: change.meta.clone(),
            ..Verdict::judged(switch, change.seq, position, judgement)
        }
    }

    fn refuse(&self, change: &Change, refusal: Refusal, line: u64) -> Verdict {
        let switch = self.network.switch_name(change.switch).clone();
        let reason = format!("{}: {refusal}", self.place(line));
        Verdict {
            meta: change.meta.clone(),
            ..Verdict::refused(Some(switch), Some(change.seq), reason)
        }
    }

    fn place(&self, line: u64) -> String {
        json::place(&self.file, line)
    }
}
