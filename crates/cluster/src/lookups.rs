//! Answers the gate's [`Lookup`]s from the ledger.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use hopcheck_gate::{LookedUp, Lookup};
use hopcheck_ledger::{Error, Ledger, Query, Record};
use hopcheck_model::{Inventory, Position, Scope, Step, UnknownPorts, Verdict};
use hopcheck_order::Stamp;

use crate::undoings::{lines_ahead, undoings};

/// For [`Output::ReadForGate`](crate::Output::ReadForGate).
pub fn for_gate(ledger: &Ledger, lookup: Lookup) -> Result<LookedUp, Error> {
    Ok(match lookup {
        Lookup::Ports { unknown, wants_inventory } => {
            let inventory =
                if wants_inventory { inventory(ledger) } else { Ok(Inventory::default()) };
            LookedUp::Ports(
                match inventory.and_then(|it| Ok((still_unknown(ledger, unknown)?, it))) {
                    Err(Error::Loading) => None,
                    read => Some(read?),
                },
            )
        }
        Lookup::Inverse { id, change, through } => {
            LookedUp::Inverse(id, crate::inverses::inverse(ledger, change, through)?)
        }
        Lookup::Installs(inherited) => LookedUp::Installs(
            inherited.rebuild(|positions, visit| visit_steps(ledger, positions, visit))?.into(),
        ),
        Lookup::Shelved(keys) => LookedUp::Shelved(ledger.shelved(&keys)?),
        Lookup::Retries(retried) => LookedUp::Retries {
            verdicts: verdicts(ledger, &retried.turned_down)?,
            undoings: undoings(ledger, &retried)?,
            ahead: lines_ahead(ledger, &retried)?,
        },
    })
}

/// Says whether they are all retained.
fn visit_steps(
    ledger: &Ledger,
    positions: RangeInclusive<Position>,
    visit: &mut dyn FnMut(Position, &Step, Option<Stamp>),
) -> Result<bool, Error> {
    let _held = ledger.hold_history();
    let (after, oldest) = (Position(positions.start().0 - 1), ledger.oldest());
    for placed in ledger.steps(after.max(oldest)) {
        match placed {
            Ok(placed) if placed.position > *positions.end() => break,
            Ok(placed) => visit(placed.position, &placed.step, placed.stamp),
            Err(Error::NotRetained { .. }) => return Ok(false),
            Err(error) => return Err(error),
        }
    }
    Ok(oldest <= after)
}

fn inventory(ledger: &Ledger) -> Result<Inventory, Error> {
    let mut inventory = Inventory::default();
    for rules in ledger.tables(&Scope::default(), ledger.head().position)? {
        rules?.for_each(|switch, op| inventory.learn(switch, op));
    }
    Ok(inventory)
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

pub(crate) fn search_all(
    ledger: &Ledger,
    query: Query,
    mut visit: impl FnMut(Position, Record),
) -> Result<(), Error> {
    search_while(ledger, query, |position, record| {
        visit(position, record);
        Ok(true)
    })
}

/// Visits the matching steps, the latest first, for as long as `visit` says to go on.
pub(crate) fn search_while(
    ledger: &Ledger,
    mut query: Query,
    mut visit: impl FnMut(Position, Record) -> Result<bool, Error>,
) -> Result<(), Error> {
    loop {
        let mut goes_on = Ok(true);
        let reached = ledger.search(&query, |position, record| {
            goes_on = visit(position, record);
            if matches!(goes_on, Ok(true)) {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        let (true, Some(reached)) = (goes_on?, reached) else { return Ok(()) };
        query.positions = *query.positions.start()..=Position(reached.0 - 1);
    }
}
