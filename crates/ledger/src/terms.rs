//! A segment's inverted index: for each switch, prefix, sender, time and result, the records that
//! have it. It only narrows a search, so it may list too many records but never too few.

use std::ops::RangeInclusive;

use hopcheck_model::{Masked, Name, Op, Outcome, Position, Prefix, SwitchId};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::file::{Block, FileReader, FileWriter};
use crate::record::Record;

/// Times are indexed in units of about 65 ms.
const TIME_SHIFT: u32 = 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Term {
    Switch(SwitchId),
    Prefix(Prefix),
    Sender(Name),
    Time(u64),
    Result(u8),
}

impl Term {
    pub fn time(unix_us: u64) -> Self {
        Self::Time(unix_us >> TIME_SHIFT)
    }

    pub fn result(outcome: Outcome) -> Self {
        Self::Result(outcome as u8)
    }
}

/// The destinations that an operation names: a route's prefix, or the `dst` of a match.
pub(crate) fn dst_of(op: &Op) -> Option<Masked> {
    match op {
        Op::SetFilter(filter) => filter.matching.dst,
        Op::SetUnmodelled(rule) => rule.matching.dst,
        op => Some(op.route()?.1.into()),
    }
}

/// Each block of an index, with its first and last term.
pub(crate) type Directory = Vec<((Term, Term), Block)>;

/// A block begins with runs of positions, each as the distance from the start of the one before
/// and its length less one. Then come the terms, each with its number of runs.
type Runs = Vec<(i64, u32)>;
type Terms = Vec<(Term, u32)>;

/// Runs of consecutive positions that have the same key.
struct Postings<K>(Vec<(K, Position, u32)>);

impl<K> Default for Postings<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord> Postings<K> {
    fn add(&mut self, key: K, position: Position) {
        match self.0.last_mut() {
            Some((last, first, more))
                if *last == key && first.0 + u64::from(*more) == position.0 => {}
            Some((last, first, more))
                if *last == key && first.0 + u64::from(*more) + 1 == position.0 =>
            {
                *more += 1;
            }
            _ => self.0.push((key, position, 0)),
        }
    }

    fn sorted(mut self, term: fn(K) -> Term) -> impl Iterator<Item = (Term, Position, u32)> {
        self.0.sort_by(|a, b| a.0.cmp(&b.0));
        self.0.into_iter().map(move |(key, first, more)| (term(key), first, more))
    }
}

#[derive(Default)]
pub(crate) struct Indexer {
    switches: Postings<SwitchId>,
    prefixes: Postings<Prefix>,
    senders: Postings<Name>,
    times: Postings<u64>,
    results: Postings<u8>,
}

impl Indexer {
    pub fn add(&mut self, position: Position, record: Record) {
        for change in &record.step.changes {
            self.switches.add(change.switch, position);
            change
                .ops
                .iter()
                .filter_map(dst_of)
                .for_each(|it| self.prefixes.add(it.enclosing(), position));
        }
        record.sender.into_iter().for_each(|it| self.senders.add(it, position));
        record.unix_us.into_iter().for_each(|it| self.times.add(it >> TIME_SHIFT, position));
        record.verdict.into_iter().for_each(|it| self.add_result(position, it.result));
    }

    pub fn add_result(&mut self, position: Position, outcome: Outcome) {
        self.results.add(outcome as u8, position);
    }

    pub fn sort(self) -> Sorted {
        let postings = (self.switches.sorted(Term::Switch))
            .chain(self.prefixes.sorted(Term::Prefix))
            .chain(self.senders.sorted(Term::Sender))
            .chain(self.times.sorted(Term::Time))
            .chain(self.results.sorted(Term::Result));
        Sorted(postings.collect())
    }
}

/// An index that is ready to be written.
pub(crate) struct Sorted(Vec<(Term, Position, u32)>);

impl Sorted {
    pub fn write(&self, file: &mut FileWriter, runs_per_block: usize) -> Result<Directory, Error> {
        let mut postings = self.0.iter().cloned();
        let mut directory = Directory::new();
        loop {
            let (mut runs, mut terms, mut before) = (Runs::new(), Terms::new(), 0);
            for (term, first, more) in postings.by_ref().take(runs_per_block) {
                runs.push((first.0.wrapping_sub(before) as i64, more));
                before = first.0;
                match terms.last_mut() {
                    Some((last, count)) if *last == term => *count += 1,
                    _ => terms.push((term, 1)),
                }
            }
            let (Some(first), Some(last)) = (terms.first(), terms.last()) else {
                return Ok(directory);
            };
            directory.push(((first.0.clone(), last.0.clone()), file.write(&(&runs, &terms))?));
        }
    }
}

/// Reports the runs of positions that have a term in any of these ranges, which are in order.
pub(crate) fn look_up(
    file: &FileReader,
    directory: &Directory,
    wanted: &[RangeInclusive<Term>],
    mut report: impl FnMut(RangeInclusive<Position>),
) -> Result<(), Error> {
    let mut read_through = 0;
    for range in wanted {
        let start = directory.partition_point(|((_, last), _)| last < range.start());
        let end = directory.partition_point(|((first, _), _)| first <= range.end());
        for ((first, last), block) in directory.get(start.max(read_through)..end).unwrap_or(&[]) {
            let mut at = 0u64;
            let mut advance = |(distance, more): (i64, u32)| {
                at = at.wrapping_add(distance as u64);
                Position(at)..=Position(at + u64::from(more))
            };
            // The terms are most of a block, and needn't be decoded if all are wanted.
            if range.contains(first) && range.contains(last) {
                file.read::<Runs>(*block)?.into_iter().for_each(|run| report(advance(run)));
                continue;
            }
            let (runs, terms): (Runs, Terms) = file.read(*block)?;
            let mut runs = runs.into_iter().map(advance);
            for (term, count) in terms {
                let next = wanted.get(wanted.partition_point(|it| *it.end() < term));
                let is_wanted = next.is_some_and(|it| it.contains(&term));
                runs.by_ref().take(count as usize).filter(|_| is_wanted).for_each(&mut report);
            }
        }
        read_through = read_through.max(end);
    }
    Ok(())
}
