//! Which log the cluster file names: the one setting that a running node reads again.
//!
//! A restore or a recovery begins a new log, and writes its id into the file as `log_id`. Only that
//! makes a node give up one log for another.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fmt, fs, io, thread};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Config, edit_durably};

const KEY: &str = "log_id";
const REREAD: Duration = Duration::from_millis(100);

/// When a log began, in Unix microseconds. One that is begun with a cluster file gets a greater id
/// than that file names, whatever the clock says, so an out-of-date file can be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

impl HistoryId {
    /// The line of a cluster file that names this log.
    pub fn line(self) -> String {
        format!("{KEY} = \"{self}\"")
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The value of `log_id`. Clones share it, so that all parts of a node see an edit of the file.
#[derive(Clone, Debug, Default)]
pub struct NamedLog(Arc<AtomicU64>);

impl NamedLog {
    pub fn get(&self) -> Option<HistoryId> {
        Some(HistoryId(self.0.load(Ordering::Relaxed))).filter(|id| id.0 > 0)
    }

    pub fn set(&self, id: Option<HistoryId>) {
        self.0.store(id.map_or(0, |id| id.0), Ordering::Relaxed);
    }

    pub(crate) fn is_unset(&self) -> bool {
        self.get().is_none()
    }
}

impl PartialEq for NamedLog {
    fn eq(&self, other: &Self) -> bool {
        self.get() == other.get()
    }
}

impl Serialize for NamedLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().map(|id| id.to_string()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for NamedLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let problem = "`log_id` must be as `hopcheck log restore` or `log recover` printed it";
        let id = String::deserialize(deserializer)?.parse::<NonZeroU64>();
        Ok(Self(Arc::new(id.map_err(|_| serde::de::Error::custom(problem))?.get().into())))
    }
}

impl Config {
    /// Keeps [`Self::log_id`] as the file at `path` has it, for as long as the process runs. It has a
    /// thread, since the file's disk may hang.
    pub fn follow_log_id(&self, path: PathBuf) -> io::Result<()> {
        let (cluster, named) = (self.cluster.clone(), self.log_id.clone());
        let follow = move || {
            let mut known = String::new();
            loop {
                // A file that is half copied, or missing for a moment, changes nothing.
                if let Ok(text) = fs::read_to_string(&path)
                    && text != known
                {
                    let config = Self::parse(&text).ok().filter(|it| it.cluster == cluster);
                    config.inspect(|it| named.set(it.log_id.get()));
                    known = text;
                }
                thread::sleep(REREAD);
            }
        };
        thread::Builder::new().name("cluster-file".into()).spawn(follow).map(drop)
    }

    /// Sets `log_id` in a cluster file. Its other lines, its owner and its mode stay as they are.
    pub fn write_log_id(path: &Path, id: HistoryId) -> io::Result<()> {
        let unusual = || io::Error::other("its layout is unusual");
        edit_durably(path, |text| with_log_id(text, id).ok_or_else(unusual))
    }
}

/// `None` if the edit would change the meaning of anything else.
fn with_log_id(text: &str, id: HistoryId) -> Option<String> {
    let sets = |line: &str, key| line.split('=').next().is_some_and(|it| it.trim() == key);
    let mut lines = Vec::from_iter(text.lines().filter(|line| !sets(line, KEY)));
    let (place, line) = (lines.iter().position(|line| sets(line, "cluster")), id.line());
    lines.insert(place.map_or(0, |it| it + 1), &line);
    let (edited, wanted) = (lines.join("\n") + "\n", Config::parse(text).ok()?);
    wanted.log_id.set(Some(id));
    (Config::parse(&edited).ok()? == wanted).then_some(edited)
}
