//! What the log carries. This is a stored format: new variants go last, and fields keep their order.

use std::sync::Arc;

use bytes::Bytes;
use hopcheck_model::{Judgement, Name, Network, Notice, Outline, Position, Shelf, Step, Verdict};
use hopcheck_order::Stamp;
use serde::{Deserialize, Serialize};

use crate::{Error, Rules, Senders, file};

const FORMAT_VERSION: u8 = 1;
const LEFT_OVER: &str = "it has bytes left over";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Sets the network. Only the first counts, and it must come before any rules or steps.
    Start(Arc<Network>),
    /// Starts a load, and empties the tables of any earlier one. Ignored once there are steps.
    BaseBegin { load: u64 },
    /// Operations of the base, applied in order. Ignored unless a load is under way.
    BaseRules(Rules),
    /// Ends the load.
    BaseDone,
    /// A [`Self::SentBatch`] with no senders.
    Batch(Batch),
    /// Stores verdicts: every step up to `through` is safe unless it has an exception.
    ///
    /// An exception may be for a step above `through`. A verdict that is stored never changes, so
    /// the first exception for a step counts, and one at or below an earlier `through` doesn't.
    ///
    /// But `through` may pass a step whose exception is [`Judgement::owed`]. The next exception for that step
    /// settles it, and the ledger adds a notice that says so.
    Verdicts { through: Position, exceptions: Vec<(Position, Judgement)> },
    /// Lines for `watch`, which stand after the latest step.
    Notices(Vec<Notice>),
    /// Sets or removes a small named value, such as the shard map.
    Blob { name: Name, value: Option<Bytes> },
    /// Sets the intents at position 0, ahead of a base. Ignored once there are steps.
    BaseIntents(Arc<[hopcheck_model::Intent]>),
    /// Gives steps their positions. It also ends a load that is under way.
    SentBatch(Senders, Batch),
    /// Gated steps that weren't recorded. They are kept for retries and searches. Of an edit or a
    /// refused change only the verdict is kept, beside an empty step.
    TurnedDown(Vec<TurnedDown>),
    /// Entries, other than batches, that a change of leader mustn't come between.
    Together(Vec<Entry>),
    /// Values that the gate no longer keeps in memory, for [`Ledger::shelved`](crate::Ledger::shelved).
    Shelve { unix_us: u64, shelf: Shelf, values: Vec<(u64, Bytes)> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TurnedDown {
    pub unix_us: u64,
    pub sender: Option<Name>,
    pub step: Arc<Step>,
    pub verdict: Verdict,
}

/// Steps in rising positions, in which each switch's `seq` rises too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The leader's wall clock, which is the time of each of the steps.
    pub unix_us: u64,
    pub steps: Vec<Placed>,
}

/// A step with its place in the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub position: Position,
    pub step: Arc<Step>,
    pub stamp: Option<Stamp>,
}

impl Placed {
    /// Appends the encoding of one whose step is already encoded.
    pub fn encode_parts(position: Position, step: &[u8], stamp: Option<Stamp>, to: &mut Vec<u8>) {
        file::encode_into(to, &position);
        to.extend_from_slice(step);
        file::encode_into(to, &stamp);
    }
}

impl Batch {
    /// How [`Entry::Batch`] and [`Entry::SentBatch`] begin: the format, and the variant's index.
    const START: [u8; 2] = [FORMAT_VERSION, 4];
    const SENT_START: [u8; 2] = [FORMAT_VERSION, 9];

    /// The encoded [`Entry::SentBatch`] of `count` steps that are already encoded, back to back.
    pub fn entry_of_encoded(
        unix_us: u64,
        senders: &Senders,
        count: usize,
        pieces: &[&[u8]],
    ) -> Bytes {
        let start = file::encode(&(Self::SENT_START, senders, unix_us, count));
        [&[&start[..]], pieces].concat().concat().into()
    }

    /// If the entry is a batch, its time, its senders and its steps, which are decoded one at a time.
    pub(crate) fn open_entry(entry: &[u8]) -> Option<(u64, Senders, EncodedSteps<'_>)> {
        let (senders, batch) = match entry.strip_prefix(&Self::SENT_START) {
            Some(rest) => postcard::take_from_bytes(rest).ok()?,
            None => (Senders::default(), entry.strip_prefix(&Self::START)?),
        };
        let ((unix_us, left), rest) = postcard::take_from_bytes(batch).ok()?;
        Some((unix_us, senders, EncodedSteps { left, rest }))
    }
}

pub(crate) struct EncodedSteps<'a> {
    left: usize,
    rest: &'a [u8],
}

/// A [`Placed`] that isn't shared.
pub(crate) struct DecodedStep<'a> {
    pub position: Position,
    pub step: Read,
    pub stamp: Option<Stamp>,
    /// The step and the stamp, as they were encoded.
    pub record: &'a [u8],
}

pub(crate) enum Read {
    Outline(Outline),
    Whole(Step),
}

impl<'a> EncodedSteps<'a> {
    pub fn is_empty(&self) -> bool {
        self.left == 0
    }

    pub fn next(&mut self) -> Result<Option<DecodedStep<'a>>, Error> {
        let Some(left) = self.left.checked_sub(1) else {
            return if self.rest.is_empty() { Ok(None) } else { Err(Error::bad_entry(LEFT_OVER)) };
        };
        let (position, record) = postcard::take_from_bytes(self.rest).map_err(Error::bad_entry)?;
        let (step, rest) = match Outline::read(record) {
            Some((outline, rest)) => (Read::Outline(outline), rest),
            None => postcard::take_from_bytes(record)
                .map(|(step, rest)| (Read::Whole(step), rest))
                .map_err(Error::bad_entry)?,
        };
        let (stamp, rest) = postcard::take_from_bytes(rest).map_err(Error::bad_entry)?;
        (self.left, self.rest) = (left, rest);
        Ok(Some(DecodedStep {
            position,
            step,
            stamp,
            record: &record[..record.len() - rest.len()],
        }))
    }
}

impl Entry {
    /// Sets a small named value, behind the version of its format. [`crate::Head::value`] reads it.
    pub fn value(name: &str, version: u8, value: &impl Serialize) -> Self {
        Entry::Blob { name: name.into(), value: Some(file::encode(&(version, value)).into()) }
    }

    /// The encoded [`Entry::BaseRules`] of rules that are already encoded.
    pub fn of_encoded_rules(rules: &[u8]) -> Bytes {
        [&[FORMAT_VERSION, 2], rules].concat().into()
    }

    /// The encoded [`Entry::Together`] of some entries, and last ones that are already encoded.
    pub fn together_with(first: &[Entry], last: &[Bytes]) -> Bytes {
        let mut bytes = file::encode(&([FORMAT_VERSION, 11], first.len() + last.len()));
        first.iter().for_each(|entry| file::encode_into(&mut bytes, entry));
        last.iter().for_each(|entry| bytes.extend_from_slice(&entry[1..]));
        bytes.into()
    }

    pub fn encode(&self) -> Bytes {
        file::encode(&(FORMAT_VERSION, self)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let Some((&FORMAT_VERSION, bytes)) = bytes.split_first() else {
            return Err(Error::bad_entry("its format is unknown"));
        };
        match postcard::take_from_bytes(bytes).map_err(Error::bad_entry)? {
            (entry, []) => Ok(entry),
            _ => Err(Error::bad_entry(LEFT_OVER)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_together_with_an_encoded_one_are_the_same_entry() {
        let all = vec![Entry::BaseBegin { load: 300 }, Entry::BaseDone];
        let entry = Entry::together_with(&all[..1], &[all[1].encode()]);
        assert_eq!(entry, Entry::Together(all).encode());
    }

    #[test]
    fn a_batch_of_encoded_steps_is_the_same_entry() {
        let placed = |at| Placed { position: Position(at), step: Arc::default(), stamp: None };
        let batch = Batch { unix_us: 1 << 50, steps: vec![placed(7), placed(300)] };
        let pieces: Vec<_> = batch.steps.iter().map(file::encode).collect();
        let mut senders = Senders::default();
        senders.push(Some(&"ann".into()));
        let entry = Batch::entry_of_encoded(batch.unix_us, &senders, 2, &[&pieces[0], &pieces[1]]);
        assert_eq!(entry, Entry::SentBatch(senders, batch).encode());
    }
}
