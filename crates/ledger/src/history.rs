//! Reading steps, verdicts and notices from a position.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Judgement, Notice, Outline, Position, Prefix, Step, SwitchId, VrfId};
use hopcheck_order::Stamp;

use crate::pages::{Stream, encoded_records, records};
use crate::state::State;
use crate::{Error, Ledger, Placed};

/// A notice, which stands after the verdict at its position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Noted {
    /// Notices count from 1, alike on all nodes, and their positions never fall.
    pub number: u64,
    pub position: Position,
    pub notice: Notice,
}

impl State {
    /// Picks the pages that may have records in `range`, in the order in which they were logged,
    /// from at most `limit` files and as many pages in memory. They are read after the lock is gone.
    pub fn pages(
        &self,
        stream: Stream,
        range: RangeInclusive<Position>,
        limit: usize,
    ) -> impl Iterator<Item = Result<Bytes, Error>> + use<> {
        let segments = self.archive.segments.iter().filter(|segment| {
            segment.summary.spans[stream as usize].is_some_and(|span| span.meets(&range))
        });
        let segments: Vec<_> = segments.take(limit).cloned().collect();
        let recent = self.recent().flat_map(|recent| recent.pages[stream as usize].meeting(&range));
        let recent: Vec<_> = recent.take(limit).map(|(_, page)| Ok(page)).collect();
        segments.into_iter().flat_map(move |it| it.pages(stream, range.clone())).chain(recent)
    }

    fn require_step(&self, position: Position) -> Result<(), Error> {
        let oldest = self.archive.oldest;
        if position <= oldest && oldest > Position(0) {
            return Err(Error::NotRetained { position, oldest: oldest.next() });
        }
        Ok(())
    }
}

pub(crate) fn steps_in(
    page: &[u8],
    range: &RangeInclusive<Position>,
) -> Result<Vec<Placed>, Error> {
    let steps = records::<(Arc<Step>, Option<Stamp>)>(page, range)?.into_iter();
    Ok(steps.map(|(position, (step, stamp))| Placed { position, step, stamp }).collect())
}

/// Each step's first exception, or the one that has settled that.
fn exceptions_in(
    pages: impl Iterator<Item = Result<Bytes, Error>>,
    is_wanted: impl Fn(Position) -> bool,
    keeps_owed: bool,
) -> Result<BTreeMap<Position, Judgement>, Error> {
    let mut exceptions = BTreeMap::<_, Judgement>::new();
    for page in pages {
        for record in encoded_records(&page?) {
            let (position, record) = record?;
            let gives_way = |earlier: &Judgement| earlier.is_owed() && !keeps_owed;
            if is_wanted(position) && exceptions.get(&position).is_none_or(gives_way) {
                exceptions
                    .insert(position, postcard::from_bytes(record).map_err(Error::bad_entry)?);
            }
        }
    }
    Ok(exceptions)
}

/// The verdicts of a range of steps, read together since they share their pages.
pub(crate) struct StoredVerdicts {
    pub first: Position,
    mark: Position,
    exceptions: BTreeMap<Position, Judgement>,
}

impl StoredVerdicts {
    /// `None` if it isn't stored yet.
    pub fn take(&mut self, position: Position) -> Option<Judgement> {
        self.exceptions
            .remove(&position)
            .or_else(|| (position <= self.mark).then(Judgement::default))
    }
}

impl Ledger {
    /// The steps after a position. The iterator pins nothing, and after it has returned `None` at
    /// the latest step it goes on with any that come later.
    pub fn steps(&self, after: Position) -> Steps {
        Steps { ledger: self.clone(), after, page: Vec::new().into_iter() }
    }

    /// The steps in `(after, through]`, as far as there are any, and how far that is. One that has an
    /// [`Outline`] is left out, and isn't decoded, unless `is_wanted` accepts one of its routes.
    /// It stops short once it has a few megabytes.
    pub fn sift_steps(
        &self,
        mut after: Position,
        through: Position,
        is_wanted: impl Fn(SwitchId, VrfId, Prefix) -> bool,
    ) -> Result<(Vec<Placed>, Position), Error> {
        const MOST_BYTES: usize = 4 << 20;
        let (mut steps, mut bytes) = (Vec::new(), 0);
        while bytes < MOST_BYTES
            && let Some((page, range)) =
                self.next_page(after, |state| state.head.position.min(through))?
        {
            for record in encoded_records(&page) {
                let (position, record) = record?;
                if !range.contains(&position) {
                    continue;
                }
                after = position;
                let is_foreign = |it: Outline| {
                    !it.routes.iter().any(|&(vrf, dst)| is_wanted(it.switch, vrf, dst))
                };
                if !Outline::read(record).is_some_and(|(outline, _)| is_foreign(outline)) {
                    let (step, stamp) = postcard::from_bytes(record).map_err(Error::bad_entry)?;
                    steps.push(Placed { position, step, stamp });
                    bytes += record.len();
                }
            }
            if after < *range.start() {
                break;
            }
        }
        Ok((steps, after))
    }

    /// The steps after a position, as far as their verdicts are stored. It goes on like `steps`.
    pub fn verdicts(&self, after: Position) -> Verdicts {
        Verdicts { ledger: self.clone(), after, keeps_owed: false, page: Vec::new().into_iter() }
    }

    /// The same, but one that was ever owed is given as that, even if it has been settled.
    pub fn first_verdicts(&self, after: Position) -> Verdicts {
        Verdicts { keeps_owed: true, ..self.verdicts(after) }
    }

    /// Those of the steps at these rising positions that are retained. No other is decoded.
    pub fn steps_at(&self, mut positions: &[Position]) -> Result<Vec<Placed>, Error> {
        let mut steps = Vec::new();
        while let Some(&first) = positions.first() {
            let page = match self.next_page(Position(first.0 - 1), |state| state.head.position) {
                Err(Error::NotRetained { .. }) => None,
                read => read?,
            };
            let mut reached = first;
            for record in page.iter().flat_map(|(page, _)| encoded_records(page)) {
                let (position, record) = record?;
                if positions.binary_search(&position).is_ok() {
                    let (step, stamp) = postcard::from_bytes(record).map_err(Error::bad_entry)?;
                    steps.push(Placed { position, step, stamp });
                }
                reached = reached.max(position);
            }
            positions = &positions[positions.partition_point(|&it| it <= reached)..];
        }
        Ok(steps)
    }

    /// The verdicts that a notice has [`settled`](Notice::settled). They may be retained for longer than their steps.
    pub fn settled_by(&self, notice: &Notice) -> Result<BTreeMap<Position, Judgement>, Error> {
        let Some((&first, &last)) = notice.settled.first().zip(notice.settled.last()) else {
            return Ok(BTreeMap::new());
        };
        let pages = self.state().pages(Stream::Exceptions, first..=last, usize::MAX);
        exceptions_in(pages, |position| notice.settled.binary_search(&position).is_ok(), false)
    }

    /// The verdict of the step at a position, or `None` if it isn't stored yet. It may be owed.
    pub fn verdict(&self, position: Position) -> Result<Option<Judgement>, Error> {
        Ok(self.stored_verdicts(position..=position)?.take(position))
    }

    pub(crate) fn stored_verdicts(
        &self,
        range: RangeInclusive<Position>,
    ) -> Result<StoredVerdicts, Error> {
        // Read first, the mark can't pass an exception that the search misses.
        let mark = self.state().head.stored;
        Ok(StoredVerdicts { first: *range.start(), mark, exceptions: self.exceptions(range)? })
    }

    /// The stored verdicts in a range that aren't plainly safe, and the safe ones that were stored ahead of
    /// the mark or behind it.
    pub fn exceptions(
        &self,
        range: RangeInclusive<Position>,
    ) -> Result<BTreeMap<Position, Judgement>, Error> {
        self.read_exceptions(range, false)
    }

    fn read_exceptions(
        &self,
        range: RangeInclusive<Position>,
        keeps_owed: bool,
    ) -> Result<BTreeMap<Position, Judgement>, Error> {
        let state = self.state();
        state.require_step(*range.start())?;
        let pages = state.pages(Stream::Exceptions, range.clone(), usize::MAX);
        drop(state);
        exceptions_in(pages, |position| range.contains(&position), keeps_owed)
    }

    /// Up to `limit` retained notices that stand at `from` or later and have a number above `seen`.
    pub fn notices(&self, from: Position, seen: u64, limit: usize) -> Result<Vec<Noted>, Error> {
        let state = self.state();
        if seen >= state.head.notices {
            return Ok(Vec::new());
        }
        let range = from..=state.head.position;
        let mut pages = state.pages(Stream::Notices, range.clone(), usize::MAX);
        drop(state);
        let mut notices = Vec::new();
        while notices.len() < limit
            && let Some(page) = pages.next()
        {
            let page = records(&page?, &range)?.into_iter();
            let page = page.map(|(position, (number, notice))| Noted { number, position, notice });
            notices.extend(page.filter(|noted| noted.number > seen));
        }
        notices.truncate(limit);
        Ok(notices)
    }

    /// The next page's worth of steps, up to a position that is picked under the lock.
    fn next_steps(
        &self,
        after: Position,
        through: fn(&State) -> Position,
    ) -> Result<Vec<Placed>, Error> {
        let page = self.next_page(after, through)?;
        page.map_or(Ok(Vec::new()), |(page, range)| steps_in(&page, &range))
    }

    fn next_page(
        &self,
        after: Position,
        through: impl Fn(&State) -> Position,
    ) -> Result<Option<(Bytes, RangeInclusive<Position>)>, Error> {
        let state = self.state();
        if after >= through(&state) {
            return Ok(None);
        }
        state.require_step(after.next())?;
        let range = after.next()..=through(&state);
        let mut pages = state.pages(Stream::Steps, range.clone(), 1);
        drop(state);
        Ok(pages.next().transpose()?.map(|page| (page, range)))
    }
}

/// See [`Ledger::steps`]. After an error, the next call tries the same place again.
pub struct Steps {
    ledger: Ledger,
    after: Position,
    page: std::vec::IntoIter<Placed>,
}

impl Iterator for Steps {
    type Item = Result<Placed, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.page.len() == 0 {
            match self.ledger.next_steps(self.after, |state| state.head.position) {
                Ok(page) => self.page = page.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.page.next().inspect(|placed| self.after = placed.position).map(Ok)
    }
}

/// See [`Ledger::verdicts`]. After an error, the next call tries the same place again.
pub struct Verdicts {
    ledger: Ledger,
    after: Position,
    keeps_owed: bool,
    page: std::vec::IntoIter<(Placed, Judgement)>,
}

impl Verdicts {
    fn next_page(&self) -> Result<Vec<(Placed, Judgement)>, Error> {
        let steps = self.ledger.next_steps(self.after, |state| state.head.stored)?;
        let (Some(first), Some(last)) = (steps.first(), steps.last()) else {
            return Ok(Vec::new());
        };
        let mut exceptions =
            self.ledger.read_exceptions(first.position..=last.position, self.keeps_owed)?;
        let judged = steps.into_iter().map(|placed| {
            let judgement = exceptions.remove(&placed.position).unwrap_or_default();
            (placed, judgement)
        });
        Ok(judged.collect())
    }
}

impl Iterator for Verdicts {
    type Item = Result<(Placed, Judgement), Error>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.page.len() == 0 {
            match self.next_page() {
                Ok(page) => self.page = page.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        self.page.next().inspect(|(placed, _)| self.after = placed.position).map(Ok)
    }
}
