//! Tells whether later changes have undone the gated steps that are sent again.
//!
//! A step may be as old as the history, so its switch's later changes are read one at a time, the
//! latest first. None is kept but those of the submission that is being sent again: they excuse the lines
//! before them, unless they have been undone themselves.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_gate::{KeyedLine, Retried, Sequel, Undoing, decode_shelved};
use hopcheck_ledger::{Error, Ledger, Placement, Query};
use hopcheck_model::{Change, Op, Outcome, Position, Seq, Shelf, Step, SwitchId, Tables, Written};

use crate::lookups::search_while;
use crate::message::Attempt;

/// For a recorded step that is a submission by itself.
pub fn undoing_of(
    ledger: &Ledger,
    step: Arc<Step>,
    through: Position,
) -> Result<Option<Undoing>, Error> {
    let (numbered, turned_down, origin, lines) = Default::default();
    let retried =
        Retried { numbered, turned_down, recorded: vec![(step, origin, true)], lines, through };
    Ok(undoings(ledger, &retried)?.remove(0))
}

/// One for each recorded step.
pub fn undoings(ledger: &Ledger, retried: &Retried) -> Result<Vec<Option<Undoing>>, Error> {
    let mut lines = Lines { ledger, latest: &retried.lines, shelved: None };
    let mut by_switch: BTreeMap<SwitchId, Vec<Original>> = BTreeMap::new();
    for (index, (step, origin, is_numbered)) in retried.recorded.iter().enumerate() {
        for (switch, original) in
            originals(ledger, (index, step, *origin, *is_numbered), &mut lines)?
        {
            by_switch.entry(switch).or_default().push(original);
        }
    }
    let mut undoings: Vec<Option<Undoing>> = vec![None; retried.recorded.len()];
    for (switch, mut originals) in by_switch {
        let span = (switch, retried.through);
        hold_against_later(ledger, span, &mut originals, &mut lines)?;
        hold_against_fallen(ledger, span, &mut originals, &mut lines)?;
        for Original { index, position, seq, undone_by, mut sequels, .. } in originals {
            let Some(by) = undone_by.or(sequels.first().map(|it| it.seq)) else { continue };
            match &mut undoings[index] {
                Some(other) if undone_by.is_none() && other.sequels.is_empty() => {}
                Some(other) if undone_by.is_none() => other.sequels.extend(sequels),
                undoing => {
                    sequels.retain(|_| undone_by.is_none());
                    *undoing = Some(Undoing { switch, undone: seq, position, by, sequels });
                }
            }
        }
    }
    Ok(undoings)
}

/// The numbered lines that first came before the `seq` below them, in one submission.
pub fn lines_ahead(ledger: &Ledger, retried: &Retried) -> Result<HashSet<(SwitchId, Seq)>, Error> {
    let mut lines = Lines { ledger, latest: &retried.lines, shelved: None };
    let mut line_of = |switch, seq| match ledger.find(switch, seq)? {
        Placement::Placed { position, .. } => lines.at(position),
        _ => Ok(None),
    };
    let mut ahead = HashSet::default();
    for &(switch, seq) in retried.numbered.iter().filter(|it| it.1 > Seq(1)) {
        let pair = line_of(switch, Seq(seq.0 - 1))?.zip(line_of(switch, seq)?);
        if pair.is_some_and(|(below, own)| below.follows(own)) {
            ahead.insert((switch, seq));
        }
    }
    Ok(ahead)
}

/// A step's position, and whether it has a verdict that passes the gate.
type Standing = (Position, bool);

/// One switch's part of a retried step.
struct Original<'a> {
    index: usize,
    /// The line that its copy is, and the one that it was recorded as.
    copy: KeyedLine,
    first: Option<KeyedLine>,
    /// Its copy came with `seq`s. Those give its submission's order, whatever the lines' places.
    is_numbered: bool,
    position: Position,
    /// Its first, and its last. The step that was recorded may have had later ones.
    seq: Seq,
    last: Seq,
    ops: Vec<&'a Op>,
    /// Where each key is among `ops`.
    places: HashMap<Option<Written<'a>>, Vec<usize>>,
    /// A change that undoes it, and that nothing can excuse.
    undone_by: Option<Seq>,
    /// For each of its keys, the last line that undoes it: of its first submission, and of its copy's.
    sequels: Vec<Sequel>,
    followers: Vec<Seq>,
    /// The keys that those write.
    rewritten: HashSet<Option<Written<'a>>>,
}

impl Original<'_> {
    /// Says whether earlier changes than this one still matter.
    fn hold_against(
        &mut self,
        (at, has_passed): Standing,
        later: &Change,
        line: Option<KeyedLine>,
    ) -> bool {
        if later.seq <= self.last {
            return false;
        }
        let follows = |earlier| line.is_some_and(|it| it.follows(earlier));
        let was_ahead = self.is_numbered
            && self.first.zip(line).is_some_and(|(first, later)| first.follows(later));
        // Release 0.5.0 kept no line for a step with no key, so any two such may be of one file.
        let may_be_own = at == self.position
            || was_ahead
            // A file with no key may have been recorded over several runs.
            || self.is_numbered && line.is_some() && has_passed
            || self.first.map_or(line.is_none() && has_passed, follows);
        let is_of_its_file =
            |it: KeyedLine| self.first == Some(self.copy) && it.key == self.copy.key;
        let is_follower = at > self.position
            && (follows(self.copy) || self.is_numbered && line.is_some_and(is_of_its_file));
        if !is_follower && !may_be_own {
            self.undone_by = undoes(&later.ops, &self.ops).then_some(later.seq);
            return self.undone_by.is_none();
        }
        if self.rewritten.len() == self.places.len() {
            return true;
        }
        // Each of a submission's lines may come here, so the work goes by `later`, not by a large resync.
        let written: HashSet<_> = later.ops.iter().map(Op::written).collect();
        let mut met = Vec::new();
        if written.contains(&None) {
            let is_met =
                |key: &Option<Written>| key.is_none_or(is_cleared) || written.contains(key);
            met.extend(self.places.iter().filter(|it| is_met(it.0)).flat_map(|it| it.1));
        } else {
            let keys = written.iter().chain([&None]);
            met.extend(keys.filter_map(|it| self.places.get(it)).flatten());
        }
        met.sort_unstable();
        let ops = Vec::from_iter(met.into_iter().map(|it: usize| self.ops[it]));
        let keys = ops.iter().map(|&op| op.written());
        if keys.clone().any(|it| !self.rewritten.contains(&it)) && undoes(&later.ops, &ops) {
            // Any change may undo a `clear`, until another has been met.
            self.rewritten.extend(keys.filter(|it| it.is_some() || written.contains(&None)));
            let (switch, seq) = (later.switch, later.seq);
            match is_follower {
                true => self.followers.push(seq),
                false => {
                    self.sequels.push(Sequel { switch, seq, digest: later.ops_digest(), was_ahead })
                }
            }
        }
        true
    }
}

fn is_cleared(key: Written) -> bool {
    !key.outlasts_a_clear()
}

/// There are none if the step isn't what has its `seq`s, and it is then refused as any repeat is.
fn originals<'a>(
    ledger: &Ledger,
    (index, step, origin, is_numbered): (usize, &'a Step, Attempt, bool),
    lines: &mut Lines,
) -> Result<BTreeMap<SwitchId, Original<'a>>, Error> {
    let mut parts = BTreeMap::new();
    for change in &step.changes {
        match ledger.find(change.switch, change.seq)? {
            Placement::Placed { position, digest } if digest == change.ops_digest() => {
                let (copy, first, seq) = (origin.into(), lines.at(position)?, change.seq);
                let new = Original {
                    index,
                    copy,
                    first,
                    is_numbered,
                    position,
                    seq,
                    last: seq,
                    ops: Vec::new(),
                    places: HashMap::default(),
                    undone_by: None,
                    sequels: Vec::new(),
                    followers: Vec::new(),
                    rewritten: HashSet::default(),
                };
                let part = parts.entry(change.switch).or_insert(new);
                (part.position, part.first, part.last) = (position, first, seq);
                for op in &change.ops {
                    part.places.entry(op.written()).or_default().push(part.ops.len());
                    part.ops.push(op);
                }
            }
            _ => return Ok(BTreeMap::new()),
        }
    }
    Ok(parts)
}

fn hold_against_later(
    ledger: &Ledger,
    (switch, through): (SwitchId, Position),
    originals: &mut [Original],
    lines: &mut Lines,
) -> Result<(), Error> {
    let mut open = Open::new(originals.iter().map(|it| it.ops.iter().copied()));
    let (position, last) =
        originals.iter().map(|it| (it.position, it.last)).min().expect("it has one");
    // A step may be huge, so it is read only if the copy is a part of it.
    let first = match ledger.find(switch, last.next())? {
        Placement::Placed { position: next, .. } if next == position => position,
        _ => position.next(),
    };
    read_later(ledger, (switch, through), first, |standing, later| {
        let suspects = open.suspects(later);
        let line = if suspects.is_empty() { None } else { lines.at(standing.0)? };
        for index in suspects {
            if !originals[index].hold_against(standing, later, line) {
                open.close(index);
            }
        }
        Ok(open.count > 0)
    })
}

/// Takes the excuse from those whose followers have been undone.
fn hold_against_fallen(
    ledger: &Ledger,
    span: (SwitchId, Position),
    originals: &mut [Original],
    lines: &mut Lines,
) -> Result<(), Error> {
    let mut by_submission: BTreeMap<(u64, bool), Vec<&mut Original>> = BTreeMap::new();
    for it in originals.iter_mut().filter(|it| it.undone_by.is_none() && !it.followers.is_empty()) {
        by_submission.entry((it.copy.key, it.is_numbered)).or_default().push(it);
    }
    for (submission, excused) in by_submission {
        let first = excused.iter().map(|it| it.position).min().expect("it has one");
        let fallen = fallen_lines(ledger, span, submission, first.next(), lines)?;
        for it in excused {
            it.undone_by = it.followers.iter().copied().find(|seq| fallen.contains(seq));
        }
    }
    Ok(())
}

/// A submission's changes from a position on that anything has undone but a later line of it that stands.
fn fallen_lines(
    ledger: &Ledger,
    span: (SwitchId, Position),
    (submission, is_numbered): (u64, bool),
    first: Position,
    lines: &mut Lines,
) -> Result<HashSet<Seq>, Error> {
    let mut own: Vec<(u64, Change)> = Vec::new();
    read_later(ledger, span, first, |(at, _), later| {
        let line = lines.at(at)?.filter(|it| it.key == submission);
        own.extend(line.map(|it| (if is_numbered { later.seq.0 } else { it.line }, later.clone())));
        Ok(true)
    })?;
    // Whether each comes further on in the submission than all that were recorded before it.
    let (mut is_in_order, mut highest) = (vec![false; own.len()], None);
    for (index, (line, _)) in own.iter().enumerate().rev() {
        is_in_order[index] = Some(line) > highest;
        highest = highest.max(Some(line));
    }
    let mut open = Open::new(own.iter().map(|it| it.1.ops.iter()));
    let (mut fallen, mut passed) = (HashSet::default(), 0);
    read_later(ledger, span, first, |_, later| {
        let mut excuses_below = 0;
        if let Some((line, _)) = own.get(passed).filter(|it| it.1.seq == later.seq) {
            open.close(passed);
            passed += 1;
            if !fallen.contains(&later.seq) {
                if is_in_order[passed - 1] {
                    return Ok(open.count > 0);
                }
                excuses_below = *line;
            }
        }
        for index in open.suspects(later) {
            let (line, change) = &own[index];
            if *line >= excuses_below && undoes(&later.ops, &Vec::from_iter(&change.ops)) {
                fallen.insert(change.seq);
                open.close(index);
            }
        }
        Ok(open.count > 0)
    })?;
    Ok(fallen)
}

/// Shows a switch's changes from a position on, the latest first, while `visit` asks for more.
fn read_later(
    ledger: &Ledger,
    (switch, through): (SwitchId, Position),
    first: Position,
    mut visit: impl FnMut(Standing, &Change) -> Result<bool, Error>,
) -> Result<(), Error> {
    let query = Query { switch: Some(switch), positions: first..=through, ..Query::default() };
    search_while(ledger, query, |at, record| {
        let has_passed = record.verdict.is_some_and(|it| it.result == Outcome::Safe || it.expected);
        for later in record.step.changes.iter().rev().filter(|it| it.switch == switch) {
            if !visit((at, has_passed), later)? {
                return Ok(false);
            }
        }
        Ok(true)
    })
}

/// The changes that are still held against later ones, by their indices.
struct Open<'a> {
    /// Those that write each key. `None` stands for `clear`, which any change may undo.
    lists: HashMap<Option<Written<'a>>, usize>,
    writers: Vec<Vec<usize>>,
    is_open: Vec<bool>,
    count: usize,
}

impl<'a> Open<'a> {
    fn new(changes: impl ExactSizeIterator<Item = impl Iterator<Item = &'a Op>>) -> Self {
        let (mut lists, mut writers, count) = (HashMap::default(), Vec::new(), changes.len());
        for (index, ops) in changes.enumerate() {
            for op in ops {
                let list = *lists.entry(op.written()).or_insert(writers.len());
                writers.resize_with(lists.len(), Vec::new);
                writers[list].push(index);
            }
        }
        Self { lists, writers, is_open: vec![true; count], count }
    }

    /// Those that this change may undo.
    fn suspects(&mut self, later: &Change) -> Vec<usize> {
        if later.ops.contains(&Op::Clear) {
            return (0..self.is_open.len()).filter(|&it| self.is_open[it]).collect();
        }
        let mut suspects = Vec::new();
        for key in later.ops.iter().map(Op::written).chain([None]) {
            let Some(&list) = self.lists.get(&key) else { continue };
            self.writers[list].retain(|&it| self.is_open[it]);
            suspects.extend(&self.writers[list]);
        }
        suspects.sort_unstable();
        suspects.dedup();
        suspects
    }

    fn close(&mut self, index: usize) {
        self.count -= usize::from(std::mem::take(&mut self.is_open[index]));
    }
}

/// Tells which line of which submission a step was.
struct Lines<'a> {
    ledger: &'a Ledger,
    latest: &'a HashMap<u64, KeyedLine>,
    /// The stretch that was read last, and its first position.
    shelved: Option<(u64, Vec<Option<KeyedLine>>)>,
}

impl Lines<'_> {
    /// A retry asks about many steps that are near each other.
    const STRETCH: u64 = 64;

    /// `None` for a step that wasn't gated.
    fn at(&mut self, Position(at): Position) -> Result<Option<KeyedLine>, Error> {
        if let Some(line) = self.latest.get(&at) {
            return Ok(Some(*line));
        }
        let first = at - at % Self::STRETCH;
        let lines = match self.shelved.take().filter(|it| it.0 == first) {
            Some((_, lines)) => lines,
            None => {
                let keys =
                    Vec::from_iter((first..first + Self::STRETCH).map(|it| (Shelf::Lines, it)));
                self.ledger
                    .shelved(&keys)?
                    .into_iter()
                    .map(|it| Some(decode_shelved(&it?)))
                    .collect()
            }
        };
        Ok(self.shelved.insert((first, lines)).1[(at - first) as usize])
    }
}

/// Whether installing `earlier` again, on top of `later`, would alter the tables. A resync that
/// restates its rules doesn't undo it.
fn undoes(later: &[Op], earlier: &[&Op]) -> bool {
    let after: Tables = earlier.iter().copied().chain(later).collect();
    let mut again = after.clone();
    earlier.iter().for_each(|op| again.apply(op));
    again != after
}
