//! All that the clients sent and got, in the order in which it happened.
//!
//! A request is noted before it is sent, and a reply after it has come. So if a reply stands before
//! a request here, it really came first. A request's id is its own index.

use crate::world::Mix;
use hopcheck_model::{Fault, Notice, Outcome, Position, Seq, Verdict};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

#[derive(Clone, Default)]
pub struct Record {
    /// Each with the milliseconds since the start. No check of order uses those.
    pub(crate) events: Vec<(u64, Event)>,
}

pub type Id = usize;

/// The clients that ask to be told `owed`.
pub const RELEASED: [&str; 5] = ["orderly", "hurried", "disorderly", "ring", "gate4"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The base is that of this mix.
    Loaded(Mix),
    Sent(Request),
    Acked(Id, Position),
    /// The verdict of the request's line with this index.
    Answered(Id, usize, Box<Verdict>),
    /// The verdict that a line got when its request was made again, under the same key.
    Retried(Id, usize, Box<Verdict>),
    Copied(LateCopy),
    /// An entry of a watch.
    Saw(Id, Box<Verdict>),
    Noticed(Id, Box<Notice>),
    /// What settles an answer of `owed`, for a change or in a watch.
    Settled(Id, Box<Verdict>),
    Audited(Id, Vec<Fault>),
    /// The end of any other request, with its lines of JSON.
    Replied(Id, Vec<String>),
    /// The line about blind spots that the request's list is about to end with.
    Incomplete(Id, String),
    /// The cluster turned a question down.
    Rejected(Id),
    /// The cluster has been shown that it lacks this change of `far`, and trusts `far` no longer.
    Blind(Seq, String),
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
    /// The load goes on past its end, since the record lacks these things.
    Wanting(Vec<String>),
    /// Something didn't end, failed for good, or stopped by itself.
    Trouble(String),
    /// A part of the set scenes, which have a cluster of their own.
    Scene(crate::calls::SceneEntry),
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
    /// Retires `far`, or vouches for it.
    Trust,
    /// Its line is a [`Search`], and the reply has all its pages.
    Search,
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

/// A call that was made again after it had been answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateCopy {
    pub of: Id,
    /// How many events there were when it was sent.
    pub sent_at: usize,
    pub has_key: bool,
    /// Only steps and edits have any.
    pub verdicts: Vec<Verdict>,
}

/// A search of the history. Both bounds are inclusive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    pub switch: Option<String>,
    pub prefix: Option<String>,
    pub result: Option<Outcome>,
    pub positions: Option<(Position, Position)>,
    pub turned_down: bool,
}

impl Request {
    /// Whether it leaves its `seq`s to the gate.
    pub fn is_unnumbered(&self) -> bool {
        matches!(self.way, Way::Changes { .. }) && !self.lines[0].contains("\"seq\"")
    }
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

    /// The scenes name no event by its index, so they can follow a load.
    pub fn append(&mut self, scenes: Record) {
        self.events.extend(scenes.events);
    }

    pub(crate) fn has_load(&self) -> bool {
        self.requests().next().is_some()
    }

    pub(crate) fn has_scenes(&self) -> bool {
        self.iter().any(|(_, event)| matches!(event, Event::Scene(_)))
    }

    pub(crate) fn mix(&self) -> Mix {
        self.loaded().1
    }

    /// The event that says that the base is loaded, and its mix.
    pub(crate) fn loaded(&self) -> (usize, Mix) {
        let loaded = self.iter().find_map(|(index, event)| match event {
            Event::Loaded(mix) => Some((index, *mix)),
            _ => None,
        });
        loaded.unwrap_or_default()
    }

    pub(crate) fn requests(&self) -> impl DoubleEndedIterator<Item = (Id, &Request)> {
        self.iter().filter_map(|(id, _)| Some((id, self.find_request(id)?)))
    }

    /// Each with its request, and the index of its line.
    pub(crate) fn answers(&self) -> impl Iterator<Item = (Id, usize, &Verdict)> {
        self.iter().filter_map(|(_, event)| match event {
            Event::Answered(id, line, verdict) => Some((*id, *line, &**verdict)),
            _ => None,
        })
    }

    pub(crate) fn answers_to(&self, client: &str) -> impl Iterator<Item = (Id, usize, &Verdict)> {
        self.answers().filter(move |(id, ..)| self.request(*id).client == client)
    }

    /// The earliest change or edit that has no verdict.
    pub(crate) fn first_unanswered(&self) -> Option<Id> {
        let answered: BTreeSet<Id> = self.answers().map(|it| it.0).collect();
        let judged = self.requests().filter(|(_, it)| it.way.mode().is_some());
        judged.map(|it| it.0).find(|id| !answered.contains(id))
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
