//! Finding steps by switch, prefix, result, sender and time, the latest first.
//!
//! Each segment's index says which of its records may match, and only their pages are read. Every
//! record is then checked against the query itself, so a segment with no index is only slower.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Change, Masked, Name, Op, Outcome, Position, Prefix, SwitchId, Verdict};

use crate::history::StoredVerdicts;
use crate::pages::{Span, Stream, encoded_records};
use crate::part::Part;
use crate::terms::{self, Term, dst_of};
use crate::{Error, Ledger, Record};

/// One search decodes no more records than this, which takes about half a second.
const MOST_RECORDS: usize = 2_000_000;
/// A segment whose positions spread wider than this is read whole.
const MOST_CANDIDATES: u64 = 1 << 24;

/// A step must meet every condition that is given.
#[derive(Clone, Debug)]
pub struct Query {
    /// Searches the steps that the gate turned down. They have no position, so their numbers, which
    /// count from 1, stand in.
    pub turned_down: bool,
    pub positions: RangeInclusive<Position>,
    pub unix_us: Option<RangeInclusive<u64>>,
    pub switch: Option<SwitchId>,
    /// An operation names a prefix that overlaps this one, or with `exact`, that is this one.
    pub prefix: Option<Prefix>,
    pub exact: bool,
    pub sender: Option<Name>,
    /// Any of these. Empty for any at all.
    pub results: Vec<Outcome>,
    /// The results that notices give these steps beside their verdicts'. Such a step isn't `Safe`.
    pub also: BTreeMap<Position, Vec<Outcome>>,
}

impl Default for Query {
    fn default() -> Self {
        Self {
            turned_down: false,
            positions: Position(0)..=Position(u64::MAX),
            unix_us: None,
            switch: None,
            prefix: None,
            exact: false,
            sender: None,
            results: Vec::new(),
            also: BTreeMap::new(),
        }
    }
}

impl Query {
    pub fn picks_op(&self, op: &Op) -> bool {
        let meets = |wanted: Masked, it| wanted == it || (!self.exact && wanted.overlaps(it));
        self.prefix.is_none_or(|wanted| dst_of(op).is_some_and(|it| meets(wanted.into(), it)))
    }

    pub fn picks(&self, change: &Change) -> bool {
        self.switch.is_none_or(|it| it == change.switch)
            && (self.prefix.is_none() || change.ops.iter().any(|op| self.picks_op(op)))
    }

    fn picks_result(&self, position: Position, record: &Record) -> bool {
        let unchecked = record.stamp.is_some_and(|it| it.unchecked).then_some(Outcome::Unknown);
        let noticed = self.also.get(&position).into_iter().flatten().copied();
        let mut all = Vec::from_iter(noticed.chain(unchecked));
        let own = record.verdict.as_ref().map(|it| it.result);
        all.extend(own.filter(|&it| it != Outcome::Safe || all.is_empty()));
        self.results.is_empty() || all.iter().any(|it| self.results.contains(it))
    }

    /// All but the result.
    fn picks_record(&self, record: &Record) -> bool {
        let takes_any_change = self.switch.is_none() && self.prefix.is_none();
        (takes_any_change || record.step.changes.iter().any(|it| self.picks(it)))
            && (self.sender.is_none() || self.sender == record.sender)
            && (self.unix_us.as_ref())
                .is_none_or(|range| record.unix_us.is_some_and(|it| range.contains(&it)))
    }

    /// For each condition but the result, the terms that meet it. The cheapest comes first.
    fn terms(&self) -> Vec<Vec<RangeInclusive<Term>>> {
        let only = |term: Term| term.clone()..=term;
        let prefixes = |prefix: Prefix| {
            if self.exact {
                return vec![only(Term::Prefix(prefix))];
            }
            let shorter =
                (0..prefix.length()).map(|it| Prefix::new(prefix.family(), prefix.bits(), it));
            let last = Prefix::host(prefix.family(), prefix.last());
            let inside = Term::Prefix(prefix)..=Term::Prefix(last);
            shorter.map(Term::Prefix).map(only).chain([inside]).collect()
        };
        let conditions = [
            self.unix_us.as_ref().map(|it| vec![Term::time(*it.start())..=Term::time(*it.end())]),
            self.switch.map(|it| vec![only(Term::Switch(it))]),
            self.sender.clone().map(|it| vec![only(Term::Sender(it))]),
            self.prefix.map(prefixes),
        ];
        conditions.into_iter().flatten().collect()
    }

    /// `None` if safe steps are wanted, which no index lists.
    fn result_terms(&self) -> Option<Vec<RangeInclusive<Term>>> {
        let mut terms: Vec<_> = self.results.iter().copied().map(Term::result).collect();
        terms.sort();
        let is_narrow = !terms.is_empty() && !self.results.contains(&Outcome::Safe);
        is_narrow.then(|| terms.into_iter().map(|it| it.clone()..=it).collect())
    }
}

/// Which positions of a span may match.
struct Candidates {
    first: Position,
    marks: Vec<bool>,
}

impl Candidates {
    fn slots(&self, range: &RangeInclusive<Position>) -> std::ops::Range<usize> {
        let slot = |at: u64| at.saturating_sub(self.first.0).min(self.marks.len() as u64) as usize;
        slot(range.start().0)..slot(range.end().0 + 1)
    }

    fn any_in(&self, range: &RangeInclusive<Position>) -> bool {
        self.marks[self.slots(range)].contains(&true)
    }

    /// Keeps those that `list` reports.
    fn keep(
        &mut self,
        list: impl FnOnce(&mut dyn FnMut(RangeInclusive<Position>)) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.marks.contains(&true) {
            let mut listed = vec![false; self.marks.len()];
            list(&mut |run| listed[self.slots(&run)].fill(true))?;
            self.marks.iter_mut().zip(listed).for_each(|(mark, is_listed)| *mark &= is_listed);
        }
        Ok(())
    }
}

/// One search, over the history as it was when the search began.
struct Search<'a, F> {
    ledger: &'a Ledger,
    query: &'a Query,
    segments: &'a [Arc<Part>],
    /// The results other than `safe` that no file has yet.
    recent_results: Vec<(Position, Outcome)>,
    decoded: usize,
    visit: F,
}

impl Ledger {
    /// Visits the matching steps, the latest first, until `visit` breaks or the search has taken
    /// long enough. Then it returns the position that it had come to: any that are left lie below.
    pub fn search(
        &self,
        query: &Query,
        visit: impl FnMut(Position, Record) -> ControlFlow<()>,
    ) -> Result<Option<Position>, Error> {
        if query.positions.is_empty() || query.unix_us.as_ref().is_some_and(|it| it.is_empty()) {
            return Ok(None);
        }
        let state = self.state();
        let archive = state.archive.clone();
        let recent = state.recent().map(|it| it.records(query.turned_down));
        let recent: Vec<(Span, Bytes)> =
            recent.flat_map(|it| it.meeting(&query.positions)).collect();
        let recent_results = state.recent().flat_map(|it| it.results.iter().copied()).collect();
        drop(state);
        let segments = &archive.segments;
        let mut search =
            Search { ledger: self, query, segments, recent_results, decoded: 0, visit };
        let not_safe = query.result_terms().filter(|_| !query.turned_down);
        let not_safe: Option<foldhash::HashSet<Position>> =
            not_safe.map(|_| search.recent_results.iter().map(|it| it.0).collect());
        for (_, page) in recent.iter().rev() {
            let may_match = |at| {
                not_safe.as_ref().is_none_or(|it| it.contains(&at) || query.also.contains_key(&at))
            };
            if let Some(reached) = search.page(page, may_match)? {
                return Ok(Some(reached));
            }
        }
        segments.iter().rev().find_map(|it| search.segment(it).transpose()).transpose()
    }

    /// When the step at a position was logged. `None` if it isn't retained, or is from a release
    /// that stored no times.
    pub fn logged_us(&self, position: Position) -> Result<Option<u64>, Error> {
        let (query, mut unix_us) =
            (Query { positions: position..=position, ..Query::default() }, None);
        self.search(&query, |_, record| {
            unix_us = record.unix_us;
            ControlFlow::Break(())
        })?;
        Ok(unix_us)
    }

    /// False once retention has dropped a change that was turned down.
    pub fn has_all_turned_down(&self) -> Result<bool, Error> {
        let state = self.state();
        let (archive, first) = (state.archive.clone(), Position(1));
        let is_recent =
            state.recent().any(|it| it.turned_down.meeting(&(first..=first)).next().is_some());
        if state.turned_down == 0 || is_recent {
            return Ok(true);
        }
        drop(state);
        for segment in &archive.segments {
            if let Some((span, _)) = segment.index()?.turned_down.first() {
                return Ok(span.first == first);
            }
        }
        Ok(false)
    }

    /// The latest position that was logged at a time or before it.
    pub fn position_at(&self, unix_us: u64) -> Result<Position, Error> {
        let (mut query, mut found) =
            (Query { unix_us: Some(0..=unix_us), ..Query::default() }, None);
        while found.is_none()
            && let Some(reached) = self.search(&query, |position, _| {
                found = Some(position);
                ControlFlow::Break(())
            })?
        {
            query.positions = Position(0)..=Position(reached.0 - 1);
        }
        if let Some(position) = found {
            return Ok(position);
        }
        // It is the base, if the first step of all is retained and is known to be later.
        let oldest = self.oldest();
        let mut pages = self.state().pages(Stream::Steps, Query::default().positions, 1);
        let first = pages.next().transpose()?.unwrap_or_default();
        let first = encoded_records(&first).next().map(|it| Record::decode(it?.1)).transpose()?;
        let is_base = oldest == Position(0) && first.is_none_or(|it| it.unix_us.is_some());
        is_base.then_some(oldest).ok_or(Error::TimeNotRetained { oldest })
    }
}

impl<F: FnMut(Position, Record) -> ControlFlow<()>> Search<'_, F> {
    fn segment(&mut self, segment: &Arc<Part>) -> Result<Option<Position>, Error> {
        let query = self.query;
        let steps = segment.summary.spans[Stream::Steps as usize];
        if !query.turned_down && !steps.is_some_and(|it| it.meets(&query.positions)) {
            return Ok(None);
        }
        let index = segment.index()?;
        let (pages, directory) = match query.turned_down {
            true => (&index.turned_down, &index.turned_down_terms),
            false => (&index.pages[Stream::Steps as usize], &index.terms),
        };
        let (Some((first, _)), Some((last, _))) = (pages.first(), pages.last()) else {
            return Ok(None);
        };
        // Format 1 has no index, and neither times nor senders.
        let is_indexed = !directory.is_empty();
        if !is_indexed && (query.unix_us.is_some() || query.sender.is_some()) {
            return Ok(None);
        }
        let (span, width) = (first.first..=last.last, last.last.0 - first.first.0 + 1);
        let mut candidates = (width <= MOST_CANDIDATES)
            .then(|| Candidates { first: first.first, marks: vec![true; width as usize] });
        if let Some(candidates) = &mut candidates {
            let look_up = |wanted: &[_], report: &mut dyn FnMut(_)| {
                segment.with_file(|file| terms::look_up(&file, directory, wanted, report))
            };
            if let Some(wanted) = query.result_terms() {
                candidates.keep(|report| match query.turned_down {
                    true => look_up(&wanted, report),
                    false => self.results(&span, &wanted, report),
                })?;
            }
            for wanted in query.terms().iter().filter(|_| is_indexed) {
                candidates.keep(|report| look_up(wanted, report))?;
            }
        }
        let may_match = |range| candidates.as_ref().is_none_or(|it| it.any_in(&range));
        for (span, block) in pages.iter().rev() {
            if span.meets(&query.positions) && may_match(span.first..=span.last) {
                let page = segment.with_file(|file| file.read_bytes(*block))?;
                if let Some(reached) = self.page(&page, |at| may_match(at..=at))? {
                    return Ok(Some(reached));
                }
            }
        }
        Ok(None)
    }

    /// A step's verdict is stored later than the step, so it may be in a later segment.
    fn results(
        &self,
        span: &RangeInclusive<Position>,
        wanted: &[RangeInclusive<Term>],
        report: &mut dyn FnMut(RangeInclusive<Position>),
    ) -> Result<(), Error> {
        self.query.also.range(span.clone()).for_each(|(&it, _)| report(it..=it));
        let recent = self.recent_results.iter().filter(|(at, _)| span.contains(at));
        recent.filter(|it| self.query.results.contains(&it.1)).for_each(|it| report(it.0..=it.0));
        for segment in self.segments {
            let spans =
                [Stream::Exceptions, Stream::Steps].map(|it| segment.summary.spans[it as usize]);
            if !spans.into_iter().flatten().any(|it| it.meets(span)) {
                continue;
            }
            let index = segment.index()?;
            if !index.terms.is_empty() {
                segment
                    .with_file(|file| terms::look_up(&file, &index.terms, wanted, &mut *report))?;
                continue;
            }
            for page in segment.clone().pages(Stream::Exceptions, span.clone()) {
                encoded_records(&page?).try_for_each(|it| it.map(|(at, _)| report(at..=at)))?;
            }
        }
        Ok(())
    }

    fn page(
        &mut self,
        page: &[u8],
        may_match: impl Fn(Position) -> bool,
    ) -> Result<Option<Position>, Error> {
        let query = self.query;
        let records: Vec<_> = encoded_records(page).collect::<Result<_, _>>()?;
        let lowest = records.first().map_or(Position(0), |it| it.0).max(*query.positions.start());
        let mut verdicts: Option<StoredVerdicts> = None;
        for (position, bytes) in records.into_iter().rev() {
            if !query.positions.contains(&position) || !may_match(position) {
                continue;
            }
            self.decoded += 1;
            let mut record = Record::decode(bytes)?;
            if query.picks_record(&record) {
                if !query.turned_down {
                    if verdicts.as_ref().is_none_or(|it| position < it.first) {
                        let first = lowest.max(self.ledger.oldest().next()).min(position);
                        verdicts = match self.ledger.stored_verdicts(first..=position) {
                            // Retention has overtaken the search.
                            Err(Error::NotRetained { .. }) => return Ok(None),
                            read => Some(read?),
                        };
                    }
                    let judged = verdicts.as_mut().and_then(|it| it.take(position));
                    record.verdict = judged.map(|it| Verdict::of_step(position, it));
                }
                let is_wanted = query.picks_result(position, &record);
                if is_wanted && (self.visit)(position, record).is_break() {
                    return Ok(Some(position));
                }
            }
            if self.decoded >= MOST_RECORDS {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }
}
