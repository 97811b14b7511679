//! The late findings about each step. They are logged after it, so they stand at later positions.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Name, Notice, Position, Seq};
use serde::Deserialize;

use crate::pages::{Stream, encoded_records};
use crate::part::Part;
use crate::{Error, Ledger, Placement};

/// Where a late finding is to be read.
#[derive(Clone, Copy, Debug)]
pub struct LateFinding {
    /// Of the step that it is about.
    step: Position,
    stands_at: Position,
    number: u64,
}

/// As much of a [`Notice`] as says what it is about. Most of one is its cut, which needn't be built.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Subject {
    late: bool,
    switch: Name,
    seq: Seq,
    edit: Option<Position>,
}

const ALL: RangeInclusive<Position> = Position(0)..=Position(u64::MAX);

impl Ledger {
    /// The steps in a range that have late findings, each with them in order.
    pub fn late_findings(
        &self,
        steps: &RangeInclusive<Position>,
    ) -> Result<BTreeMap<Position, Vec<LateFinding>>, Error> {
        let (state, since) = (self.state(), *steps.start()..=*ALL.end());
        let recent =
            state.recent().flat_map(|it| it.pages[Stream::Notices as usize].meeting(&since));
        let recent = Vec::from_iter(recent.map(|(_, page)| Ok(page)));
        let archive = state.archive.clone();
        drop(state);
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let mut add = |all: &[LateFinding]| {
            let wanted = all.iter().filter(|it| steps.contains(&it.step));
            wanted.for_each(|&it| found.entry(it.step).or_default().push(it));
        };
        for segment in &archive.segments {
            if segment.summary.spans[Stream::Notices as usize].is_some_and(|it| it.meets(&since)) {
                add(self.late_findings_of(segment)?);
            }
        }
        add(&self.late_findings_in(recent.into_iter())?);
        Ok(found)
    }

    /// `None` once retention has dropped it.
    pub fn read_late_finding(&self, it: LateFinding) -> Result<Option<Notice>, Error> {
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

    fn late_findings_of<'a>(&self, segment: &'a Arc<Part>) -> Result<&'a [LateFinding], Error> {
        if let Some(known) = segment.late_findings.get() {
            return Ok(known);
        }
        let read = self.late_findings_in(segment.clone().pages(Stream::Notices, ALL))?;
        Ok(segment.late_findings.get_or_init(|| read))
    }

    fn late_findings_in(
        &self,
        pages: impl Iterator<Item = Result<Bytes, Error>>,
    ) -> Result<Vec<LateFinding>, Error> {
        let (setup, mut found) = (self.head().setup, Vec::new());
        for page in pages {
            for record in encoded_records(&page?) {
                let (stands_at, record) = record?;
                let (number, text) = postcard::from_bytes(record).map_err(Error::bad_entry)?;
                let subject: Subject = serde_json::from_str(text).map_err(Error::bad_entry)?;
                if !subject.late {
                    continue;
                }
                let switch =
                    setup.as_ref().and_then(|it| it.network.past_switch_id(&subject.switch));
                let step = match switch.map(|it| self.find(it, subject.seq)).transpose()? {
                    Some(Placement::Placed { position, .. }) => Some(position),
                    _ => subject.edit,
                };
                found.extend(step.map(|step| LateFinding { step, stands_at, number }));
            }
        }
        Ok(found)
    }
}
