//! All that the clients sent and got, in the order in which it happened.
//!
//! A request is noted before it is sent, and a reply after it has come. So if a reply stands before
//! a request here, it really came first. A request's id is its own index.

use crate::world::Mix;
use hopcheck_model::{Fault, Notice, Position, Verdict};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

#[derive(Clone, Default)]
pub struct Record {
    /// Each with the milliseconds since the start, which are for people.
    pub(crate) events: Vec<(u64, Event)>,
}

pub type Id = usize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The base is that of this mix.
    Loaded(Mix),
    Sent(Request),
    Acked(Id, Position),
    /// The verdict of the request's line with this index.
    Answered(Id, usize, Box<Verdict>),
    /// An entry of a watch.
    Saw(Id, Box<Verdict>),
    Noticed(Id, Box<Notice>),
    Audited(Id, Vec<Fault>),
    /// The end of any other request, with its lines of JSON.
    Replied(Id, Vec<String>),
    /// A question was given up in an outage.
    Unreachable(Id),
    /// When a timed change was really installed, in microseconds since 1970.
    Installed(Id, u64),
    /// Something that was done to the cluster, and to which nodes.
    Hurt(String, String),
    /// The shards are now other ones, or on other verifiers.
    Moved(String),
    /// How many of something the relays have passed on.
    Relayed(String, usize),
    /// Something didn't end, failed for good, or stopped by itself.
    Trouble(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub client: String,
    pub way: Way,
    /// Each change has `"meta": [id, index]`, by which it is known again in `watch`.
    pub lines: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    Changes {
        mode: Mode,
        atomic: bool,
        deadline: bool,
    },
    Edit(Mode),
    Intents,
    Waiver,
    /// The next `Withdrawal` ends it, before another is granted.
    BriefWaiver,
    Withdrawal,
    Audit,
    Faults,
    ClearedFaults,
    Cut(Position),
    Tables(Position),
    Watch {
        from: Position,
        until: Option<Position>,
    },
    /// The watch of everything, once the faults are over.
    History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Plain,
    Gated,
    DryRun,
}

impl Way {
    pub fn mode(self) -> Option<Mode> {
        match self {
            Way::Changes { mode, .. } | Way::Edit(mode) => Some(mode),
            _ => None,
        }
    }
}

impl Event {
    /// The position that this shows to be acknowledged.
    pub fn acknowledges(&self) -> Option<Position> {
        match self {
            Event::Acked(_, position) => Some(*position),
            Event::Answered(_, _, verdict) | Event::Saw(_, verdict) => verdict.position,
            _ => None,
        }
    }
}

impl Record {
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (usize, &Event)> {
        self.events.iter().map(|(_, event)| event).enumerate()
    }

    pub(crate) fn mix(&self) -> Mix {
        match self.events.first() {
            Some((_, Event::Loaded(mix))) => *mix,
            _ => Mix::default(),
        }
    }

    pub(crate) fn requests(&self) -> impl DoubleEndedIterator<Item = (Id, &Request)> {
        self.iter().filter_map(|(id, _)| Some((id, self.find_request(id)?)))
    }

    pub(crate) fn find_request(&self, id: Id) -> Option<&Request> {
        match self.events.get(id)? {
            (_, Event::Sent(request)) => Some(request),
            _ => None,
        }
    }

    pub(crate) fn request(&self, id: Id) -> &Request {
        self.find_request(id).expect("an event names a request")
    }

    /// One event a line, so that event N is on line N + 1.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for event in &self.events {
            serde_json::to_writer(&mut file, event)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }

    pub fn read(path: &Path) -> anyhow::Result<Record> {
        let events = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
        Ok(Record { events: events.into_iter().collect::<Result<_, _>>()? })
    }
}
