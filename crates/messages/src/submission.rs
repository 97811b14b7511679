//! Changes to be recorded, which a gateway encodes as the log will hold them.

use bytes::Bytes;
use hopcheck_model::{Change, Name, Senders, Step};
use serde::{Deserialize, Serialize};

use crate::{Sending, Ticket};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Submission {
    /// Each with the length of its step.
    tickets: Vec<((Ticket, Sending), usize)>,
    senders: Senders,
    steps: Bytes,
}

/// One change of a [`Submission`].
#[derive(Clone, Copy)]
pub struct Submitted<'a> {
    pub ticket: Ticket,
    pub sending: Sending,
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
            move |(&((ticket, sending), length), sender)| Submitted {
                ticket,
                sending,
                sender,
                step: rest.split_off(..length).unwrap_or_default(),
            },
        )
    }
}

impl FromIterator<((Ticket, Sending), Change)> for Submission {
    fn from_iter<I: IntoIterator<Item = ((Ticket, Sending), Change)>>(changes: I) -> Self {
        let (mut all, mut steps) = (Self::default(), Vec::new());
        for (line, change) in changes {
            let start = steps.len();
            all.senders.push(change.sender.as_ref());
            postcard::to_io(&Step::from(change), &mut steps).expect("a step is plain data");
            all.tickets.push((line, steps.len() - start));
        }
        Self { steps: steps.into(), ..all }
    }
}

impl Submitted<'_> {
    pub fn decode(&self) -> Option<Change> {
        let change = postcard::from_bytes::<Step>(self.step).ok()?.changes.pop()?;
        Some(Change { sender: self.sender.cloned(), ..change })
    }
}
