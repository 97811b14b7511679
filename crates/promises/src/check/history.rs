//! The steps that the cluster says it took, rebuilt from the lines that were sent.

use super::{Findings, Promise, show};
use crate::record::{Event, Id, Mode, Record, Way};
use crate::world;
use hopcheck_model::{Change, Expect, Name, Network, Notice, Position, Seq, Step, Verdict, json};
use hopcheck_oracle::Oracle;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The checker is kept after this many steps each, and taken on from there when it is needed.
const STRIDE: usize = 16;

/// Stands for a `seq` that was left out.
pub const UNNUMBERED: Seq = Seq(1 << 40);

pub type Seqs = BTreeMap<Name, Seq>;

pub struct History<'a> {
    pub record: &'a Record,
    pub entries: Vec<RecordedStep<'a>>,
    /// Late findings and withdrawals, each with its event.
    pub notices: Vec<(usize, &'a Notice)>,
    /// Each change's entry, and its place in that step.
    pub changes: BTreeMap<(Name, Seq), (usize, usize)>,
    /// The first entry of each request that was recorded.
    pub requests: BTreeMap<Id, usize>,
    /// As at the start. No change names what an edit adds or removes.
    pub network: Arc<Network>,
    /// Each holds for the steps after its position.
    waivers: Vec<(Position, Expect)>,
    kept: Vec<(Oracle, Seqs)>,
}

/// One position.
pub struct RecordedStep<'a> {
    pub position: Position,
    pub step: Step,
    /// The request that was recorded here.
    pub request: Id,
    /// Its lines in `watch`, each with its event.
    pub verdicts: Vec<(usize, &'a Verdict)>,
}

fn parse_change(network: &Network, line: &str) -> anyhow::Result<Change> {
    let line = match line.contains("\"seq\"") {
        true => line.into(),
        false => line.replacen('{', &format!("{{\"seq\":{UNNUMBERED},"), 1),
    };
    Ok(json::parse_change(network, line.as_bytes()).map_err(|it| it.error)?)
}

impl<'a> History<'a> {
    /// `None` if there is no history to speak of.
    pub fn read(record: &'a Record, findings: &Findings) -> Option<Self> {
        let network = json::parse_network(world::network_file().to_string().as_bytes());
        let network = Arc::new(network.expect("the network is well formed"));
        let (entries, notices, changes, requests, waivers, kept) = Default::default();
        let mut history =
            History { record, entries, notices, changes, requests, network, waivers, kept };
        let watch = record.requests().rfind(|(_, request)| request.way == Way::History);
        let Some((watch, _)) = watch else {
            findings.fail(Promise::OnlyTime, 0, "the history was never read");
            return None;
        };
        let mut verdicts = Vec::new();
        for (index, event) in record.iter() {
            match event {
                Event::Saw(id, verdict) if *id == watch => verdicts.push((index, &**verdict)),
                Event::Noticed(id, notice) if *id == watch => history.notices.push((index, notice)),
                Event::Replied(id, lines) if record.request(*id).way == Way::Waiver => {
                    history.waivers.push(history.waiver_of(*id, &lines.concat()));
                }
                _ => {}
            }
        }
        match history.take_steps(&verdicts, findings) {
            Ok(()) => Some(history),
            Err((event, problem)) => {
                findings.fail(Promise::NothingElse, event, problem);
                None
            }
        }
    }

    /// It holds for the steps after the position.
    pub fn waiver_of(&self, id: Id, reply: &str) -> (Position, Expect) {
        let expect = json::parse_expect(&self.network, self.record.request(id).lines[0].as_bytes());
        let reply: serde_json::Value = reply.parse().unwrap_or_default();
        let after = Position(reply["after_position"].as_u64().unwrap_or_default());
        (after, expect.expect("a waiver is well formed"))
    }

    fn take_steps(
        &mut self,
        verdicts: &[(usize, &'a Verdict)],
        findings: &Findings,
    ) -> Result<(), (usize, String)> {
        let (mut oracle, mut seqs) = (self.base(), Seqs::new());
        let mut unnumbered = self.unnumbered_steps().into_iter();
        for lines in verdicts.chunk_by(|a, b| a.1.position == b.1.position) {
            let (event, first) = lines[0];
            let position = first.position.unwrap_or_default();
            if position <= self.last_position() {
                findings.fail(Promise::Watch, event, format!("position {position} doesn't rise"));
                continue;
            }
            let (request, step) = match first.switch {
                Some(_) => self.step_of_changes(lines, &seqs, findings)?,
                None => {
                    let unasked = || (event, format!("nobody asked for {}", show(first)));
                    let id = unnumbered.next().ok_or_else(unasked)?;
                    (id, self.step_of(id, oracle.network()).map_err(|problem| (event, problem))?)
                }
            };
            if self.entries.len().is_multiple_of(STRIDE) {
                self.kept.push((oracle.clone(), seqs.clone()));
            }
            for (place, change) in step.changes.iter().enumerate() {
                let key = (self.name(change), change.seq);
                if self.changes.insert(key, (self.entries.len(), place)).is_some() {
                    findings.fail(Promise::Repeat, event, "the change has two positions");
                }
            }
            if *self.requests.entry(request).or_insert(self.entries.len()) != self.entries.len() {
                findings.fail(Promise::Key, event, format!("request {request} is recorded twice"));
            }
            self.advance(&mut oracle, &mut seqs, &step);
            self.entries.push(RecordedStep { position, step, request, verdicts: lines.to_vec() });
        }
        if self.entries.len().is_multiple_of(STRIDE) {
            self.kept.push((oracle, seqs));
        }
        unnumbered.for_each(|id| findings.fail(Promise::Durable, id, "this step is lost"));
        findings.count("positions in the history", self.entries.len());
        Ok(())
    }

    /// The edits and sets of intents that were acknowledged, in order.
    fn unnumbered_steps(&self) -> Vec<Id> {
        let step = |(_, event): (usize, &Event)| match event {
            Event::Answered(id, _, verdict) if !verdict.leaves_gap() => {
                matches!(self.record.request(*id).way, Way::Edit(_)).then_some(*id)
            }
            Event::Replied(id, _) => (self.record.request(*id).way == Way::Intents).then_some(*id),
            _ => None,
        };
        self.record.iter().filter_map(step).collect()
    }

    /// Finds the request by the `meta` that `watch` echoes.
    fn step_of_changes(
        &self,
        lines: &[(usize, &Verdict)],
        seqs: &Seqs,
        findings: &Findings,
    ) -> Result<(Id, Step), (usize, String)> {
        let (event, first) = lines[0];
        let unsent = || (event, format!("nobody sent {}", show(first)));
        let meta = first.meta.as_ref().ok_or_else(unsent)?;
        let (id, _): (Id, usize) = serde_json::from_str(meta.json()).map_err(|_| unsent())?;
        let request = self.record.find_request(id).ok_or_else(unsent)?;
        if !matches!(request.way, Way::Changes { mode: Mode::Plain | Mode::Gated, .. }) {
            return Err((event, format!("request {id} was to record nothing")));
        }
        let mut step = self.step_of(id, &self.network).map_err(|problem| (event, problem))?;
        self.number(&mut step, seqs);
        let sent = step.changes.iter().map(|it| (Some(self.name(it)), Some(it.seq), &it.meta));
        if !sent.eq(lines.iter().map(|(_, it)| (it.switch.clone(), it.seq, &it.meta))) {
            let problem = format!("the lines at this position aren't those of request {id}");
            let promise = if request.is_unnumbered() { Promise::Key } else { Promise::Atomic };
            findings.fail(promise, event, problem);
        }
        Ok((id, step))
    }

    /// All the lines of a request as one step, on this network.
    pub fn step_of(&self, id: Id, network: &Network) -> Result<Step, String> {
        let request = self.record.request(id);
        let lines = request.lines.iter();
        let step = || -> anyhow::Result<Step> {
            Ok(match request.way {
                Way::Edit(_) => json::parse_edit_line(network, request.lines[0].as_bytes())?.step,
                Way::Intents => {
                    let intents = lines.map(|it| json::parse_intent(network, it.as_bytes()));
                    Step { intents: Some(intents.collect::<Result<_, _>>()?), ..Step::default() }
                }
                _ => {
                    let changes = lines.map(|line| parse_change(network, line));
                    Step { changes: changes.collect::<Result<_, _>>()?, ..Step::default() }
                }
            })
        };
        step().map_err(|error| format!("request {id} is malformed: {error}"))
    }

    /// Gives each change that has no `seq` its switch's next.
    pub fn number(&self, step: &mut Step, seqs: &Seqs) {
        let mut seqs = seqs.clone();
        for change in step.changes.iter_mut().filter(|it| it.seq == UNNUMBERED) {
            let last = seqs.entry(self.name(change)).or_default();
            *last = last.next();
            change.seq = *last;
        }
    }

    /// A line, with the `seq` that it was recorded under if it had none. `None` for an edit, or a
    /// malformed line.
    pub fn change(&self, id: Id, index: usize) -> Option<Change> {
        let change = parse_change(&self.network, &self.record.request(id).lines[index]).ok()?;
        match self.requests.get(&id).filter(|_| change.seq == UNNUMBERED) {
            Some(&entry) => Some(self.entries[entry].step.changes[index].clone()),
            None => Some(change),
        }
    }

    pub fn name(&self, change: &Change) -> Name {
        self.network.switch_name(change.switch).clone()
    }

    pub fn last_position(&self) -> Position {
        self.entries.last().map(|entry| entry.position).unwrap_or_default()
    }

    /// How many entries are at or before a position.
    pub fn count_through(&self, position: Position) -> usize {
        self.entries.partition_point(|entry| entry.position <= position)
    }

    /// The entry that has a change's switch and `seq`, and the change that was recorded there.
    pub fn find(&self, change: &Change) -> Option<(&RecordedStep<'a>, &Change)> {
        let &(entry, place) = self.changes.get(&(self.name(change), change.seq))?;
        Some((&self.entries[entry], &self.entries[entry].step.changes[place]))
    }

    pub fn base(&self) -> Oracle {
        let mut oracle = Oracle::new(self.network.clone());
        self.base_lines().for_each(|line| oracle.load(line.switch, &line.ops));
        oracle
    }

    pub fn base_lines(&self) -> impl Iterator<Item = Change> {
        let parse = |line: String| json::parse_base_line(&self.network, line.as_bytes());
        world::base(self.record.mix())
            .into_iter()
            .map(move |line| parse(line).expect("the base is well formed"))
    }

    /// The checker and the cut after this many entries.
    pub fn after(&self, count: usize) -> (Oracle, Seqs) {
        let (mut oracle, mut seqs) = self.kept[count / STRIDE].clone();
        for entry in &self.entries[count - count % STRIDE..count] {
            self.advance(&mut oracle, &mut seqs, &entry.step);
        }
        (oracle, seqs)
    }

    pub fn advance(&self, oracle: &mut Oracle, seqs: &mut Seqs, step: &Step) {
        oracle.apply(step);
        seqs.extend(step.changes.iter().map(|change| (self.name(change), change.seq)));
    }

    /// The step, with the waivers that were granted before this position.
    pub fn waived(&self, step: &Step, position: Position) -> Step {
        let waivers = self.waivers.iter().filter(|(after, _)| *after < position);
        let mut step = step.clone();
        step.expect.extend(waivers.map(|(_, expect)| expect.clone()));
        step
    }
}
