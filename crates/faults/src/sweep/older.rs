//! Keeps an `expect` from excusing a fault that is older than its change.
//!
//! One header speaks for others, which may have had its root cause all along. So the tables are
//! audited as they were before the step, and whatever had the cause then is left out.

use std::collections::BTreeMap;

use hopcheck_engine::Engine;
use hopcheck_model::{Fault, Header, Position, Scope};

use super::headers::Headers;
use super::ranges::{difference, union};
use super::stand_in;
use super::supply::{Source, Supplier, Unsupplied, Window};
use super::trail::Onset;

/// Telling a class's headers apart takes a visit to each switch, and so many take about a minute.
/// After that, a class that had the cause for some headers is left out whole.
const MOST_VISITS: usize = 4_000_000;

/// Headers for which a cause is to be accepted, because it is meant for one of them.
pub(super) struct Candidate {
    pub header: Header,
    pub onsets: Vec<Onset>,
    pub parts: Vec<Headers>,
}

/// Takes out of each candidate the headers that had one of its causes before its own header did.
/// Says whether its visits were enough.
pub(super) async fn exclude(
    source: &mut Source<'_, impl Supplier>,
    (window, from): (&Window, Position),
    candidates: &mut [Candidate],
) -> Result<bool, Unsupplied> {
    let mut onsets = BTreeMap::<(Position, bool), BTreeMap<String, Vec<usize>>>::new();
    for (index, candidate) in candidates.iter_mut().enumerate() {
        for Onset { position, cause, was_latent } in candidate.onsets.drain(..) {
            onsets.entry((position, was_latent)).or_default().entry(cause).or_default().push(index);
        }
    }
    if onsets.is_empty() {
        return Ok(true);
    }
    let scope = scope_of(candidates, onsets.values().flat_map(|it| it.values().flatten()));
    let (mut engine, mut visits) = (source.engine(scope, from, window).await?, MOST_VISITS);
    for placed in window.steps() {
        for was_latent in [false, true] {
            let Some(causes) = onsets.remove(&(placed.position, was_latent)) else { continue };
            let scope = scope_of(candidates, causes.values().flatten());
            if !was_latent {
                stand_in::want_all(&mut engine, &scope);
            }
            for fault in engine.audit_within(&scope).faults {
                if let Some(indices) = causes.get(&fault.cause) {
                    take_out(&mut engine, &fault, (candidates, indices), &mut visits);
                }
            }
            stand_in::want(&mut engine, []);
        }
        if onsets.is_empty() {
            break;
        }
        stand_in::apply(&mut engine, &placed.step);
    }
    Ok(visits >= engine.network().switch_slots())
}

fn scope_of<'a>(all: &[Candidate], indices: impl IntoIterator<Item = &'a usize>) -> Scope {
    union(indices.into_iter().flat_map(|&index| &all[index].parts).map(|it| &it.within))
}

/// Takes the headers that have a fault out of some candidates.
fn take_out(
    engine: &mut Engine,
    fault: &Fault,
    (candidates, indices): (&mut [Candidate], &[usize]),
    visits: &mut usize,
) {
    let mut suspect = scope_of(candidates, indices);
    if fault.witness.intent.is_none() {
        suspect = engine.classes_with(&suspect, |_, cause| cause == fault.cause);
    }
    let spared = engine.headers_without(fault, &suspect, visits);
    for &index in indices {
        let parts = &mut candidates[index].parts;
        for part in std::mem::take(parts) {
            parts.push(part.to(difference(&part.within, &suspect)));
            parts.extend(spared.iter().filter_map(|it| part.and(it)));
        }
        parts.retain(|it| !it.within.ranges().is_empty());
    }
}
