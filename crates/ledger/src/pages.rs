//! History in pages: records that each have a position, in the order in which they were logged.

use std::ops::RangeInclusive;

use bytes::Bytes;
use hopcheck_model::Position;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, file};

/// The three kinds of history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    Steps,
    /// The verdicts other than "safe". Only these may be out of position order.
    Exceptions,
    Notices,
}

/// One value for each [`Stream`].
pub(crate) type Streams<T> = [T; 3];

/// The lowest and highest position of some records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: Position,
    pub last: Position,
}

impl Span {
    pub fn meets(self, range: &RangeInclusive<Position>) -> bool {
        self.first <= *range.end() && *range.start() <= self.last
    }

    pub fn join(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }
}

/// The pages of one stream in memory.
#[derive(Default)]
pub(crate) struct Pages {
    full: Vec<(Span, Bytes)>,
    open: Vec<u8>,
    open_span: Option<Span>,
}

impl Pages {
    pub fn push(&mut self, position: Position, record: &impl Serialize, page_bytes: usize) {
        self.push_encoded(position, [&file::encode(record), &[]], page_bytes);
    }

    /// Takes one record in two pieces.
    pub fn push_encoded(&mut self, position: Position, record: [&[u8]; 2], page_bytes: usize) {
        file::encode_into(&mut self.open, &(position, record[0].len() + record[1].len()));
        record.iter().for_each(|piece| self.open.extend_from_slice(piece));
        let span = Span { first: position, last: position };
        self.open_span = Some(self.open_span.map_or(span, |open| open.join(span)));
        if self.open.len() >= page_bytes {
            self.full.extend(self.open_page());
            self.open.clear();
            self.open_span = None;
        }
    }

    fn open_page(&self) -> Option<(Span, Bytes)> {
        self.open_span.map(|span| (span, Bytes::copy_from_slice(&self.open)))
    }

    pub fn meeting(&self, range: &RangeInclusive<Position>) -> impl Iterator<Item = (Span, Bytes)> {
        let full = self.full.iter().filter(|(span, _)| span.meets(range)).cloned();
        let open = self.open_span.into_iter().filter(|span| span.meets(range));
        full.chain(open.filter_map(|_| self.open_page()))
    }
}

pub(crate) fn encoded_records(
    mut page: &[u8],
) -> impl Iterator<Item = Result<(Position, &[u8]), Error>> {
    std::iter::from_fn(move || {
        let taken = (!page.is_empty()).then(|| postcard::take_from_bytes(page))?;
        page = taken.as_ref().map_or(&[], |(_, rest)| rest);
        Some(taken.map(|(record, _)| record).map_err(Error::bad_entry))
    })
}

/// Decodes the records of a page that lie in `range`.
pub(crate) fn records<T: DeserializeOwned>(
    page: &[u8],
    range: &RangeInclusive<Position>,
) -> Result<Vec<(Position, T)>, Error> {
    let mut records = Vec::new();
    for record in encoded_records(page) {
        let (position, record) = record?;
        if range.contains(&position) {
            records.push((position, postcard::from_bytes(record).map_err(Error::bad_entry)?));
        }
    }
    Ok(records)
}
