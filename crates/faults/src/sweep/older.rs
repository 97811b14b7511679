//! Keeps an `expect` from excusing a fault that is older than its change.
//!
//! One header speaks for others, which may have had its root cause all along. So the tables are
//! audited as they were before the step, and whatever had the cause then is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

use hopcheck_engine::{Engine, Excuses};
use hopcheck_model::{Header, Key, KeyRange, Match, Op, Position, Scope};

use super::debts::{Headers, other_fields};
use super::ranges::{difference, intersection, union};
use super::stand_in;
use super::supply::{Source, Supplier, Unsupplied, Window};
use super::trail::{Onset, has};

/// Each cause of a candidate gets one audit, and all share so many more to find the classes with older
/// faults, which takes a few for each. What those haven't cleared isn't accepted.
const AUDITS_FOR_CLASSES: usize = 1 << 16;
/// Likewise for the parts that filters cut those into, which may multiply. Each class adds one.
const AUDITS_FOR_PARTS: usize = 1024;
/// Filters cut a class into about this many parts at a time.
const MOST_PARTS: usize = 64;

/// Headers for which a cause is to be accepted, because it is meant for one of them.
pub(super) struct Candidate {
    pub header: Header,
    pub onsets: Vec<Onset>,
    pub parts: Vec<Headers>,
}

/// The tables before a step.
struct Earlier<'a> {
    engine: Engine,
    /// The matches of all filters so far.
    filters: BTreeSet<Match>,
    /// The first keys of the classes.
    cuts: &'a BTreeSet<Key>,
    audits_for_classes: usize,
    audits_for_parts: usize,
}

/// Takes out of each candidate the headers that had one of its causes before its own header did.
pub(super) async fn exclude(
    source: &mut Source<'_, impl Supplier>,
    (window, from): (&Window, Position),
    cuts: &BTreeSet<Key>,
    candidates: &mut [Candidate],
) -> Result<(), Unsupplied> {
    let mut onsets = BTreeMap::<Position, Vec<(usize, String)>>::new();
    for (index, candidate) in candidates.iter_mut().enumerate() {
        for Onset { position, cause } in candidate.onsets.drain(..) {
            onsets.entry(position).or_default().push((index, cause));
        }
    }
    if onsets.is_empty() {
        return Ok(());
    }
    let scope = scope_of(onsets.values().flatten().map(|(index, _)| &candidates[*index]));
    let setup = source.open(scope.clone(), from).await?;
    let engine = Engine::new(setup.network.clone(), scope);
    let mut earlier = Earlier {
        engine,
        filters: BTreeSet::new(),
        cuts,
        audits_for_classes: AUDITS_FOR_CLASSES,
        audits_for_parts: AUDITS_FOR_PARTS,
    };
    source
        .rules(|switch, op| {
            earlier.engine.load(switch, from_ref(op));
            earlier.note(op);
        })
        .await?;
    source.finish_load(&mut earlier.engine, (from, &setup), window, |_, _| {}).await?;
    for placed in window.steps() {
        if let Some(own) = onsets.remove(&placed.position) {
            earlier.exclude(&own, candidates);
        }
        if onsets.is_empty() {
            break;
        }
        stand_in::apply(&mut earlier.engine, &placed.step);
        placed.step.ops().for_each(|(_, op)| earlier.note(op));
    }
    Ok(())
}

fn scope_of<'a>(candidates: impl Iterator<Item = &'a Candidate>) -> Scope {
    union(candidates.flat_map(|it| &it.parts).map(|it| &it.within))
}

impl Earlier<'_> {
    fn note(&mut self, op: &Op) {
        if let Op::SetFilter(filter) = op {
            self.filters.insert(filter.matching);
        }
    }

    /// The next step begins these causes, each for the candidate with that index.
    fn exclude(&mut self, causes: &[(usize, String)], candidates: &mut [Candidate]) {
        let scope = scope_of(causes.iter().map(|(index, _)| &candidates[*index]));
        stand_in::want_all(&mut self.engine, &scope);
        let faults = self.engine.audit_within(&scope).faults;
        for (index, cause) in causes.iter().filter(|(_, cause)| has(&faults, cause)) {
            let Candidate { header, parts, .. } = &mut candidates[*index];
            *parts = self.free_of(cause, header, std::mem::take(parts));
        }
        stand_in::want(&mut self.engine, []);
    }

    /// Halves the parts that have the cause, down to single classes, and then cuts those by filters.
    /// The header `clear` is known not to have it.
    fn free_of(&mut self, cause: &str, clear: &Header, mut open: Vec<Headers>) -> Vec<Headers> {
        let (mut free, mut cut) = (Vec::new(), Vec::new());
        self.audits_for_classes += 1;
        while let Some(part) = open.pop_if(|_| self.audits_for_classes > 0) {
            self.audits_for_classes -= 1;
            let Some(witness) = self.witness(cause, &part) else {
                free.push(part);
                continue;
            };
            if let Some(halves) = self.halves(&part) {
                open.extend(halves);
            } else {
                self.audits_for_parts += 1;
                cut.extend(self.apart_from(&witness, clear, part));
            }
        }
        while let Some(part) = cut.pop_if(|_| self.audits_for_parts > 0) {
            self.audits_for_parts -= 1;
            match self.witness(cause, &part) {
                None => free.push(part),
                Some(witness) => cut.extend(self.apart_from(&witness, clear, part)),
            }
        }
        free
    }

    fn witness(&mut self, cause: &str, Headers { matching, within }: &Headers) -> Option<Header> {
        let own = [(cause.to_owned(), other_fields(Match::ANY, matching))].into();
        let audit = self.engine.audit_within_beyond(within, &Excuses { own, common: Vec::new() });
        audit.faults.first()?.witness.header.resolve(self.engine.network())
    }

    /// `None` for a single class.
    fn halves(&self, &Headers { matching, ref within }: &Headers) -> Option<[Headers; 2]> {
        let (ranges, first) = (within.ranges().iter(), within.ranges().first()?.first);
        let cuts = ranges.flat_map(|it| self.cuts.range(it.first..=it.last));
        let cuts = Vec::from_iter(cuts.filter(|it| **it != first));
        let upper = KeyRange { first: **cuts.get(cuts.len() / 2)?, ..KeyRange::ALL }.into();
        Some(
            [difference(within, &upper), intersection(within, &upper)]
                .map(|within| Headers { matching, within }),
        )
    }

    /// Those headers of a class that side with `clear` at the filters which tell it from the witness.
    fn apart_from(&self, witness: &Header, clear: &Header, class: Headers) -> Vec<Headers> {
        let Header { vrf, family, dst, .. } = *witness;
        let clear = match class.within.holds(Key::of(clear)) {
            true => *clear,
            false => Header { vrf, family, dst, ..*clear },
        };
        let (within, mut parts) = (class.within.clone(), vec![class]);
        for &matching in self.filters.iter().filter(|it| it.holds(witness) != it.holds(&clear)) {
            if matching.holds(&clear) {
                let inside =
                    |it: Headers| Some(Headers { matching: it.matching.and(&matching)?, ..it });
                parts = parts.into_iter().filter_map(inside).collect();
            } else if parts.len() < MOST_PARTS {
                let hole = Headers { matching, within: within.clone() };
                parts = parts.into_iter().flat_map(|it| it.without(&hole)).collect();
            }
        }
        parts.retain(|it| !it.hold(witness) && !it.within.ranges().is_empty());
        parts
    }
}
