//! Tells whether later changes have undone the gated steps that are sent again.
//!
//! A step may be as old as the history, so its switch's later changes are read one at a time, the
//! latest first, and none is kept.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hopcheck_gate::{KeyedLine, Retried, Undoing, decode_shelved};
use hopcheck_ledger::{Error, Ledger, Placement, Query};
use hopcheck_model::{Change, Op, Position, Seq, Shelf, Step, SwitchId, Tables, Written};

use crate::lookups::search_while;
use crate::message::Attempt;

/// For a recorded step that is a submission by itself.
pub fn undoing_of(
    ledger: &Ledger,
    step: Arc<Step>,
    through: Position,
) -> Result<Option<Undoing>, Error> {
    let (turned_down, origin, lines) = Default::default();
    let retried = Retried { turned_down, recorded: vec![(step, origin)], lines, through };
    Ok(undoings(ledger, &retried)?.remove(0))
}

/// One for each recorded step.
pub fn undoings(ledger: &Ledger, retried: &Retried) -> Result<Vec<Option<Undoing>>, Error> {
    let mut lines = Lines { ledger, latest: &retried.lines, shelved: None };
    let mut by_switch: BTreeMap<SwitchId, Vec<Original>> = BTreeMap::new();
    for (index, (step, origin)) in retried.recorded.iter().enumerate() {
        for (switch, original) in originals(ledger, (index, step, *origin), &mut lines)? {
            by_switch.entry(switch).or_default().push(original);
        }
    }
    let mut undoings: Vec<Option<Undoing>> = vec![None; retried.recorded.len()];
    for (switch, mut originals) in by_switch {
        hold_against_later(ledger, (switch, retried.through), &mut originals, &mut lines)?;
        for Original { index, seq, undone_by, .. } in originals {
            if let Some((by, is_own)) = undone_by {
                let is_own = is_own && undoings[index].is_none();
                undoings[index] = Some(Undoing { switch, undone: seq, by, is_own });
            }
        }
    }
    Ok(undoings)
}

/// One switch's part of a retried step.
struct Original<'a> {
    index: usize,
    /// The line that its copy is, and the one that it was recorded as.
    copy: KeyedLine,
    first: Option<KeyedLine>,
    position: Position,
    seq: Seq,
    ops: Vec<&'a Op>,
    /// The last change of another submission that undoes it, or else, with `true`, the last of its own.
    undone_by: Option<(Seq, bool)>,
}

impl Original<'_> {
    /// Says whether earlier changes than this one still matter.
    fn hold_against(&mut self, at: Position, later: &Change, line: Option<KeyedLine>) -> bool {
        if at <= self.position {
            return false;
        }
        if line.is_some_and(|it| it.follows(self.copy)) {
            return true;
        }
        let is_own = line.zip(self.first).is_some_and(|(line, first)| line.follows(first));
        if !(is_own && self.undone_by.is_some()) && undoes(&later.ops, &self.ops) {
            self.undone_by = Some((later.seq, is_own));
            return is_own;
        }
        true
    }
}

/// There are none if the step isn't what has its `seq`s, and it is then refused as any repeat is.
fn originals<'a>(
    ledger: &Ledger,
    (index, step, origin): (usize, &'a Step, Attempt),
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
                    position,
                    seq,
                    ops: Vec::new(),
                    undone_by: None,
                };
                let part = parts.entry(change.switch).or_insert(new);
                (part.position, part.first) = (position, first);
                part.ops.extend(&change.ops);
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
    // Those that write each key. `None` stands for `clear`, which any change may undo.
    let mut lists: HashMap<Option<Written>, usize> = HashMap::default();
    let mut writers: Vec<Vec<usize>> = Vec::new();
    for (index, original) in originals.iter().enumerate() {
        for &op in &original.ops {
            let list = *lists.entry(op.written()).or_insert(writers.len());
            writers.resize_with(lists.len(), Vec::new);
            writers[list].push(index);
        }
    }
    let (mut is_open, mut open) = (vec![true; originals.len()], originals.len());
    let first = originals.iter().map(|it| it.position).min().expect("it has one");
    let query =
        Query { switch: Some(switch), positions: first.next()..=through, ..Query::default() };
    search_while(ledger, query, |at, record| {
        for later in record.step.changes.iter().rev().filter(|it| it.switch == switch) {
            let mut suspects = Vec::new();
            if later.ops.contains(&Op::Clear) {
                suspects.extend((0..originals.len()).filter(|&it| is_open[it]));
            } else {
                for key in later.ops.iter().map(Op::written).chain([None]) {
                    let Some(&list) = lists.get(&key) else { continue };
                    writers[list].retain(|&it| is_open[it]);
                    suspects.extend(&writers[list]);
                }
                suspects.sort_unstable();
                suspects.dedup();
            }
            let line = if suspects.is_empty() { None } else { lines.at(at)? };
            for index in suspects {
                is_open[index] = originals[index].hold_against(at, later, line);
                open -= usize::from(!is_open[index]);
            }
        }
        Ok(open > 0)
    })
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
