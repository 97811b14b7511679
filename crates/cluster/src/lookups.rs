//! Answers the gate's [`Lookup`]s from the ledger.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopcheck_gate::{KeyedLine, LookedUp, Lookup, Retried, Undoing, decode_shelved};
use hopcheck_ledger::{Error, Ledger, Placement, Query, Record};
use hopcheck_model::{
    Change, Op, PortRoles, Position, Scope, Shelf, Step, SwitchId, Tables, UnknownPorts, Verdict,
    Written,
};

use crate::message::Attempt;

/// For [`Output::ReadForGate`](crate::Output::ReadForGate).
pub fn for_gate(ledger: &Ledger, lookup: Lookup) -> Result<LookedUp, Error> {
    Ok(match lookup {
        Lookup::Ports { unknown, wants_roles } => {
            let roles = if wants_roles { roles(ledger) } else { Ok(PortRoles::default()) };
            LookedUp::Ports(match roles.and_then(|it| Ok((still_unknown(ledger, unknown)?, it))) {
                Err(Error::Loading) => None,
                read => Some(read?),
            })
        }
        Lookup::Inverse { id, change, through } => {
            LookedUp::Inverse(id, crate::inverses::inverse(ledger, change, through)?)
        }
        Lookup::Shelved(keys) => LookedUp::Shelved(ledger.shelved(&keys)?),
        Lookup::Retries(retried) => LookedUp::Retries {
            verdicts: verdicts(ledger, &retried.turned_down)?,
            undoings: undoings(ledger, &retried)?,
        },
    })
}

fn roles(ledger: &Ledger) -> Result<PortRoles, Error> {
    let mut roles = PortRoles::default();
    for rules in ledger.tables(&Scope::default(), ledger.head().position)? {
        rules?.for_each(|switch, op| roles.learn(switch, op));
    }
    Ok(roles)
}

/// Routes come last, so most ports are found without reading any.
fn still_unknown(ledger: &Ledger, mut unknown: UnknownPorts) -> Result<UnknownPorts, Error> {
    let mut tables = ledger.tables(&Scope::everything(), ledger.head().position)?;
    while !unknown.is_empty()
        && let Some(rules) = tables.next()
    {
        rules?.for_each(|switch, op| unknown.learn(switch, op));
    }
    Ok(unknown)
}

fn verdicts(ledger: &Ledger, numbers: &[u64]) -> Result<Vec<Option<Verdict>>, Error> {
    let mut found: BTreeMap<_, _> = numbers.iter().map(|&it| (Position(it), None)).collect();
    if let Some((&first, &last)) = found.keys().next().zip(found.keys().next_back()) {
        let query = Query { turned_down: true, positions: first..=last, ..Query::default() };
        search_all(ledger, query, |number, record| {
            found.entry(number).and_modify(|verdict| *verdict = record.verdict);
        })?;
    }
    Ok(numbers.iter().map(|&it| found[&Position(it)].clone()).collect())
}

/// For a recorded step that is a submission by itself.
pub(crate) fn undoing_of(
    ledger: &Ledger,
    step: Arc<Step>,
    through: Position,
) -> Result<Option<Undoing>, Error> {
    let (turned_down, origin, lines) = Default::default();
    let retried = Retried { turned_down, recorded: vec![(step, origin)], lines, through };
    Ok(undoings(ledger, &retried)?.remove(0))
}

fn undoings(ledger: &Ledger, retried: &Retried) -> Result<Vec<Option<Undoing>>, Error> {
    let mut by_switch: BTreeMap<SwitchId, Vec<Original>> = BTreeMap::new();
    for (index, (step, origin)) in retried.recorded.iter().enumerate() {
        for original in originals(ledger, index, step, *origin)? {
            by_switch.entry(original.changes[0].switch).or_default().push(original);
        }
    }
    let mut undoings: Vec<Option<Undoing>> = vec![None; retried.recorded.len()];
    let mut lines = Lines { ledger, latest: &retried.lines, shelved: HashMap::default() };
    for (switch, originals) in by_switch {
        let first = originals.iter().map(|it| it.position).min().expect("it has one");
        let later = changes_at(ledger, switch, first.next()..=retried.through)?;
        let writers = Writers::of(&later);
        for original in originals {
            if let Some(found) = original.undoing(&later, &writers, &mut lines)? {
                let earlier = undoings[original.index];
                undoings[original.index] =
                    Some(Undoing { is_own: found.is_own && earlier.is_none(), ..found });
            }
        }
    }
    Ok(undoings)
}

/// Tells which line of which submission a step was.
struct Lines<'a> {
    ledger: &'a Ledger,
    latest: &'a HashMap<u64, KeyedLine>,
    shelved: HashMap<Position, Option<KeyedLine>>,
}

impl Lines<'_> {
    /// A retry asks about many steps that are near each other.
    const READ_AT_ONCE: u64 = 256;

    /// `None` for a step that wasn't gated.
    fn at(&mut self, position: Position) -> Result<Option<KeyedLine>, Error> {
        if let Some(line) = self.latest.get(&position.0) {
            return Ok(Some(*line));
        }
        if !self.shelved.contains_key(&position) {
            let first = position.0 - position.0 % Self::READ_AT_ONCE;
            let keys =
                Vec::from_iter((first..first + Self::READ_AT_ONCE).map(|it| (Shelf::Lines, it)));
            let lines =
                self.ledger.shelved(&keys)?.into_iter().map(|it| Some(decode_shelved(&it?)));
            self.shelved.extend((first..).map(Position).zip(lines));
        }
        Ok(self.shelved[&position])
    }
}

/// One switch's part of a retried step.
struct Original<'a> {
    index: usize,
    /// The copy's.
    origin: Attempt,
    position: Position,
    changes: Vec<&'a Change>,
}

impl<'a> Original<'a> {
    /// The first change of another submission that undoes it, or else the last of its own.
    fn undoing(
        &self,
        later: &[(Position, Change)],
        writers: &Writers<'a>,
        lines: &mut Lines,
    ) -> Result<Option<Undoing>, Error> {
        let ops: Vec<&Op> = self.changes.iter().flat_map(|it| &it.ops).collect();
        let (switch, undone) = (self.changes[0].switch, self.changes[0].seq);
        let undoing = |by: &Change, is_own| {
            undoes(&by.ops, &ops).then_some(Undoing { switch, undone, by: by.seq, is_own })
        };
        let mut own = Vec::new();
        let suspects = writers.of_any(&ops).into_iter().map(|index| &later[index]);
        for (at, by) in suspects.filter(|(at, _)| *at > self.position) {
            match lines.at(*at)? {
                Some(line) if line.follows(self.origin.into()) => {}
                Some(line) if lines.at(self.position)?.is_some_and(|it| line.follows(it)) => {
                    own.push(by)
                }
                _ if let Some(found) = undoing(by, false) => return Ok(Some(found)),
                _ => {}
            }
        }
        Ok(own.into_iter().rev().find_map(|by| undoing(by, true)))
    }
}

/// There are none if the step isn't what has its `seq`s, and it is then refused as any repeat is.
fn originals<'a>(
    ledger: &Ledger,
    index: usize,
    step: &'a Step,
    origin: Attempt,
) -> Result<Vec<Original<'a>>, Error> {
    let mut parts = BTreeMap::new();
    for change in &step.changes {
        match ledger.find(change.switch, change.seq)? {
            Placement::Placed { position, digest } if digest == change.ops_digest() => {
                let new = Original { index, origin, position, changes: Vec::new() };
                let part = parts.entry(change.switch).or_insert(new);
                part.position = position;
                part.changes.push(change);
            }
            _ => return Ok(Vec::new()),
        }
    }
    Ok(parts.into_values().collect())
}

/// In order.
fn changes_at(
    ledger: &Ledger,
    switch: SwitchId,
    positions: RangeInclusive<Position>,
) -> Result<Vec<(Position, Change)>, Error> {
    let mut changes = Vec::new();
    search_all(ledger, Query { switch: Some(switch), positions, ..Query::default() }, |at, it| {
        let own = it.step.changes.into_iter().rev().filter(|it| it.switch == switch);
        changes.extend(own.map(|change| (at, change)));
    })?;
    changes.reverse();
    Ok(changes)
}

pub(crate) fn search_all(
    ledger: &Ledger,
    mut query: Query,
    mut visit: impl FnMut(Position, Record),
) -> Result<(), Error> {
    let mut visit = |position, record| {
        visit(position, record);
        ControlFlow::Continue(())
    };
    while let Some(reached) = ledger.search(&query, &mut visit)? {
        query.positions = *query.positions.start()..=Position(reached.0 - 1);
    }
    Ok(())
}

/// Which of a switch's changes write each key. `None` stands for `clear`.
struct Writers<'a> {
    by_key: HashMap<Option<Written<'a>>, Vec<usize>>,
    count: usize,
}

impl<'a> Writers<'a> {
    fn of(changes: &'a [(Position, Change)]) -> Self {
        let mut by_key: HashMap<_, Vec<usize>> = HashMap::default();
        for (index, (_, change)) in changes.iter().enumerate() {
            change.ops.iter().for_each(|op| by_key.entry(op.written()).or_default().push(index));
        }
        Self { by_key, count: changes.len() }
    }

    /// Those that may write what these operations do, in order.
    fn of_any(&self, ops: &[&'a Op]) -> Vec<usize> {
        let keys: HashSet<_> = ops.iter().map(|op| op.written()).collect();
        if keys.contains(&None) {
            return (0..self.count).collect();
        }
        let lists = keys.iter().chain([&None]).filter_map(|key| self.by_key.get(key));
        let mut writers: Vec<usize> = lists.flatten().copied().collect();
        writers.sort_unstable();
        writers.dedup();
        writers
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
