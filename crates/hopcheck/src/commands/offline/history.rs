//! Puts the lines of a change file in order, and answers each, as a cluster without a clock would.

use crate::output::progress;
use foldhash::HashMap;
use hopcheck_model::input::{Input, Line};
use hopcheck_model::json::{self, StepMark};
use hopcheck_model::{
    Change, Judgement, Name, Network, Position, Reason, Seq, Step, SwitchId, Verdict,
};
use hopcheck_order::{Event, Refusal, Sequencer};
use std::fmt::Display;
use std::io;
use std::sync::Arc;

const SPOILT: &str = "another line of its step is refused, so none is judged";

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
    /// The last line's.
    mark: StepMark,
    /// The sound lines of the step that is being read, unless another has been refused.
    gathered: Option<Vec<(Change, u64)>>,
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
            mark: StepMark::Alone,
            gathered: None,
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
            let parse = |line: Line| {
                (json::parse_change(&network, &line.bytes).ok(), json::step_of(&line.bytes), line)
            };
            lines.into_iter().map(parse).collect::<Vec<_>>()
        });
        for batch in batches {
            for (change, step, line) in batch? {
                self.handle_line(
                    &line,
                    step,
                    change.filter(|_| Arc::ptr_eq(&first, &self.network)),
                );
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
    fn handle_line(&mut self, line: &Line, step: Option<u64>, parsed: Option<Change>) {
        let unmarked =
            || if parsed.is_some() { StepMark::Alone } else { StepMark::of(&line.bytes) };
        let mark = step.map_or_else(unmarked, StepMark::Of);
        if !std::mem::replace(&mut self.mark, mark).joins(mark) {
            self.end_gathering();
        }
        match parsed.map_or_else(|| json::parse_change(&self.network, &line.bytes), Ok) {
            Ok(change) if step.is_none() => self.put_in_order(change, line.number),
            Ok(change) => match &mut self.gathered {
                Some(lines) => lines.push((change, line.number)),
                None => self.answers.push(self.refuse(&change, SPOILT, line.number)),
            },
            Err(_) if json::is_edit_line(&line.bytes) && step.is_none() => {
                self.handle_edit_line(line)
            }
            Err(refusal) => {
                for (change, line) in self.gathered.take().unwrap_or_default() {
                    self.answers.push(self.refuse(&change, SPOILT, line));
                }
                self.answers.push(refusal.verdict(self.place(line.number)));
            }
        }
    }

    /// A step takes one position, at once or not at all.
    fn end_gathering(&mut self) {
        let lines = self.gathered.replace(Vec::new()).unwrap_or_default();
        if lines.len() < 2 {
            return lines.into_iter().for_each(|(change, line)| self.put_in_order(change, line));
        }
        let mut changes = Vec::from_iter(lines.iter().map(|it| it.0.clone()));
        changes.sort_by_key(|it| (it.switch, it.seq));
        let (index, obstacle) = match self.sequencer.place(&changes, 0) {
            Ok((position, _)) => {
                let judgement = self
                    .judge_changes(position, &Step { changes: changes.into(), ..Step::default() });
                for (change, _) in &lines {
                    self.answers.push(self.verdict(change, position, judgement.clone()));
                }
                return self.take_ordered();
            }
            Err(in_the_way) => in_the_way,
        };
        let repeats = Vec::from_iter(lines.iter().map(|(change, line)| self.repeat(change, *line)));
        if repeats.iter().all(|it| it.position.is_some() && it.position == repeats[0].position) {
            return self.answers.extend(repeats);
        }
        let (switch, seq) = (self.network.switch_name(changes[index].switch), changes[index].seq);
        let why = obstacle.describe(&self.network);
        let why = format!("{switch} seq {seq} {why}, so no line of its step is judged");
        for (change, line) in &lines {
            self.answers.push(self.refuse(change, &why, *line));
        }
    }

    fn put_in_order(&mut self, change: Change, line: u64) {
        self.sequencer.handle_change(change, line, 0);
        self.take_ordered();
    }

    fn take_ordered(&mut self) {
        while let Some(event) = self.sequencer.poll(0) {
            let verdict = match event {
                Event::Placed { position, change, .. } => {
                    let step = Step::from(change);
                    let judgement = self.judge_changes(position, &step);
                    self.verdict(&step.changes[0], position, judgement)
                }
                Event::PlacedPacked { .. } => unreachable!("none is packed"),
                Event::Repeat { change, tag } => self.repeat(&change, tag),
                Event::Refused { change, refusal, tag } => self.refuse(&change, refusal, tag),
            };
            self.answers.push(verdict);
        }
    }

    /// At the end of the file, answers the changes that are still held.
    fn handle_end(&mut self) {
        self.end_gathering();
        let mut held: Vec<_> = self.sequencer.held().collect();
        held.sort_by_key(|&(_, &line, _)| line);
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

    fn judge_changes(&mut self, position: Position, step: &Step) -> Judgement {
        for change in &step.changes {
            let placed = Placed { seq: change.seq, ops_digest: change.ops_digest(), position };
            self.placed.entry(change.switch).or_default().push(placed);
        }
        let judgement = self.judge_step(step);
        if !judgement.is_safe() {
            self.not_safe.insert(position, judgement.clone());
        }
        judgement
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

    fn refuse(&self, change: &Change, refusal: impl Display, line: u64) -> Verdict {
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
