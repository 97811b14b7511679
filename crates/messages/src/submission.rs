//! Changes to be recorded, which a gateway encodes as the log will hold them.

use bytes::Bytes;
use hopcheck_model::{Change, Name, Senders, Step};
use serde::{Deserialize, Serialize};

use crate::{Sending, Ticket};

/// When a line was sent and when it came, by its gateway's clock, which counts from the start of the link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transit {
    pub sent_us: Option<u64>,
    /// Only for one that has waited for a leader, or that its client has sent before.
    pub came_us: Option<i64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Submission {
    /// As in [`Transit`].
    pub sent_us: Option<u64>,
    /// Each with its `came_us`, and the length of its step.
    tickets: Vec<((Ticket, Sending), Option<i64>, usize)>,
    senders: Senders,
    steps: Bytes,
}

/// One change of a [`Submission`].
#[derive(Clone, Copy)]
pub struct Submitted<'a> {
    pub ticket: Ticket,
    pub sending: Sending,
    pub came_us: Option<i64>,
    pub sender: Option<&'a Name>,
    /// A [`Step`] in postcard, unless the message is garbled.
    pub step: &'a [u8],
}

impl Submission {
    pub fn len(&self) -> usize {
        self.tickets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tickets.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Submitted<'_>> {
        let mut rest = &self.steps[..];
        self.tickets.iter().zip(self.senders.iter()).map(
            move |(&((ticket, sending), came_us, length), sender)| Submitted {
                ticket,
                sending,
                came_us,
                sender,
                step: rest.split_off(..length).unwrap_or_default(),
            },
        )
    }
}

/// Encodes each change as it comes, while its memory is still in the cache.
#[derive(Default)]
pub struct SubmissionWriter {
    tickets: Vec<((Ticket, Sending), Option<i64>, usize)>,
    senders: Senders,
    steps: Vec<u8>,
}

impl SubmissionWriter {
    pub fn push(&mut self, line: (Ticket, Sending), came_us: Option<i64>, change: Change) {
        let start = self.steps.len();
        self.senders.push(change.sender.as_ref());
        postcard::to_io(&Step::from(change), &mut self.steps).expect("a step is plain data");
        self.tickets.push((line, came_us, self.steps.len() - start));
    }

    /// Begins the next one.
    pub fn take(&mut self) -> Submission {
        let Self { tickets, senders, steps } = std::mem::take(self);
        Submission { sent_us: None, tickets, senders, steps: steps.into() }
    }
}

impl FromIterator<((Ticket, Sending), Change)> for Submission {
    fn from_iter<I: IntoIterator<Item = ((Ticket, Sending), Change)>>(changes: I) -> Self {
        let mut writer = SubmissionWriter::default();
        changes.into_iter().for_each(|(line, change)| writer.push(line, None, change));
        writer.take()
    }
}

impl Submitted<'_> {
    pub fn decode(&self) -> Option<Change> {
        let change = postcard::from_bytes::<Step>(self.step).ok()?.changes.pop()?;
        Some(Change { sender: self.sender.cloned(), ..change })
    }
}
