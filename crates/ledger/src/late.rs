//! The late findings and other notices about each step. They are logged after it, so they stand at later positions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Name, Notice, Outcome, Position, Seq};
use serde::Deserialize;

use crate::pages::{Stream, encoded_records, records};
use crate::part::Part;
use crate::{Error, Ledger, Placement};

/// Where a notice about a step is to be read.
#[derive(Clone, Copy, Debug)]
pub struct StepNotice {
    /// Of the step that it is about.
    step: Position,
    stands_at: Position,
    number: u64,
    /// `Unsafe` for a late finding, and `Unknown` if it leaves the step unchecked.
    pub counts_as: Option<Outcome>,
}

/// As much of a [`Notice`] as says what it is about. Most of one is its cut, which needn't be built.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Subject {
    late: bool,
    unchecked: bool,
    expired: bool,
    switch: Name,
    seq: Seq,
    edit: Option<Position>,
    other_positions: Vec<[Position; 2]>,
}

const ALL: RangeInclusive<Position> = Position(0)..=Position(u64::MAX);

impl Ledger {
    /// The steps in a range that have notices, each with them in order.
    pub fn notices_about(
        &self,
        steps: &RangeInclusive<Position>,
    ) -> Result<BTreeMap<Position, Vec<StepNotice>>, Error> {
        let (state, since) = (self.state(), *steps.start()..=*ALL.end());
        let recent =
            state.recent().flat_map(|it| it.pages[Stream::Notices as usize].meeting(&since));
        let recent = Vec::from_iter(recent.map(|(_, page)| Ok(page)));
        let archive = state.archive.clone();
        drop(state);
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let mut add = |all: &[StepNotice]| {
            let wanted = all.iter().filter(|it| steps.contains(&it.step));
            wanted.for_each(|&it| found.entry(it.step).or_default().push(it));
        };
        for segment in &archive.segments {
            if segment.summary.spans[Stream::Notices as usize].is_some_and(|it| it.meets(&since)) {
                add(self.notices_of(segment)?);
            }
        }
        add(&self.notices_in(recent.into_iter())?);
        Ok(found)
    }

    /// `None` once retention has dropped it.
    pub fn read_notice(&self, it: StepNotice) -> Result<Option<Notice>, Error> {
        let pages = self.state().pages(Stream::Notices, it.stands_at..=it.stands_at, usize::MAX);
        for page in pages {
            for record in encoded_records(&page?) {
                let (number, notice) =
                    postcard::take_from_bytes::<u64>(record?.1).map_err(Error::bad_entry)?;
                if number == it.number {
                    return postcard::from_bytes(notice).map(Some).map_err(Error::bad_entry);
                }
            }
        }
        Ok(None)
    }

    /// All that stand at a position, in order.
    pub fn notices_at(&self, position: Position) -> Result<Vec<Notice>, Error> {
        let (range, mut all) = (position..=position, Vec::new());
        let pages = self.state().pages(Stream::Notices, range.clone(), usize::MAX);
        for page in pages {
            let numbered = records::<(u64, Notice)>(&page?, &range)?;
            all.extend(numbered.into_iter().map(|(_, (_, notice))| notice));
        }
        Ok(all)
    }

    fn notices_of<'a>(&self, segment: &'a Arc<Part>) -> Result<&'a [StepNotice], Error> {
        if let Some(known) = segment.step_notices.get() {
            return Ok(known);
        }
        let read = self.notices_in(segment.clone().pages(Stream::Notices, ALL))?;
        Ok(segment.step_notices.get_or_init(|| read))
    }

    fn notices_in(
        &self,
        pages: impl Iterator<Item = Result<Bytes, Error>>,
    ) -> Result<Vec<StepNotice>, Error> {
        let (setup, mut found) = (self.head().setup, Vec::new());
        for page in pages {
            for record in encoded_records(&page?) {
                let (stands_at, record) = record?;
                let (number, text) = postcard::from_bytes(record).map_err(Error::bad_entry)?;
                let subject: Subject = serde_json::from_str(text).map_err(Error::bad_entry)?;
                let doubt = (subject.unchecked || subject.expired).then_some(Outcome::Unknown);
                let counts_as = subject.late.then_some(Outcome::Unsafe).or(doubt);
                let switch =
                    setup.as_ref().and_then(|it| it.network.past_switch_id(&subject.switch));
                let step = match switch.map(|it| self.find(it, subject.seq)).transpose()? {
                    Some(Placement::Placed { position, .. }) => Some(position),
                    _ => subject.edit,
                };
                let others =
                    subject.other_positions.iter().flat_map(|[first, last]| first.0..=last.0);
                let steps = step.into_iter().chain(others.map(Position));
                found.extend(steps.map(|step| StepNotice { step, stands_at, number, counts_as }));
            }
        }
        Ok(found)
    }
}
