//! Keeps the entries that a later leader overwrites.
//!
//! Mostly they are a dead leader's last, and were never acknowledged. But if most disks were rolled back
//! and ran on, they may have been, and nothing shows which it is. So each run of them goes to a file in
//! `set-aside`, before the record that drops it.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::contents::{Contents, Record};
use super::frame::{self, FORMAT, Frames};
use crate::LogError;
use crate::error::damaged;
use crate::folder::Folder;
use crate::raft::{Entry, Payload};

const EXTENSION: &str = "overwritten";

/// The machine's entries that `record` dooms, and that the leader isn't known to have.
pub(super) fn doomed_by(record: &Record, log: &Contents) -> Vec<Entry> {
    let (from, offered) = match record {
        Record::Truncate(from) => (*from, log.lineage.offered()),
        // A snapshot takes the place of all the entries, unless they have its last one.
        Record::Offered(tenures) if !tenures.last().is_some_and(|it| log.has(it.last)) => {
            (log.lineage.committed.map_or(0, |it| it.index + 1), &tenures[..])
        }
        _ => return Vec::new(),
    };
    let entries = log.entries.range(from..).map(|it| it.1);
    let is_offered = |entry: &Entry| offered.iter().any(|it| it.holds(entry.id));
    entries
        .filter(|it| matches!(it.payload, Payload::Data(_)) && !is_offered(it))
        .cloned()
        .collect()
}

/// Durable on return. It can be repeated.
pub(super) fn keep(folder: &Folder, entries: &[Entry]) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::push(&mut bytes, 0, &(FORMAT, entries));
    // Disks that were rolled back give the same ids out again.
    let name = format!("{:012}-{:016x}.{EXTENSION}", entries[0].id.index, xxh3_64(&bytes));
    let aside = folder.aside();
    fs::create_dir_all(&aside)?;
    let draft = aside.join("draft");
    let file = File::create(&draft)?;
    folder.host.write(&draft, &file, 0, &bytes)?;
    folder.host.sync(&draft, &file)?;
    fs::rename(draft, aside.join(name))?;
    folder.host.sync_path(&aside)?;
    folder.host.sync_path(folder.root())
}

/// Each run of the machine's entries that a `set-aside` folder has kept so, by where in the log it began.
pub fn overwritten_in(aside: &Path) -> Result<Vec<Vec<Bytes>>, LogError> {
    let data =
        |entry: Entry| if let Payload::Data(bytes) = entry.payload { Some(bytes) } else { None };
    let read = |path: &Path| {
        let run: Option<(u32, Vec<Entry>)> = Frames::new(&fs::read(path)?).read()?;
        let (_, entries) = run.ok_or_else(|| damaged("it fails its checksum"))?;
        Ok(entries.into_iter().filter_map(data).collect())
    };
    let listed = fs::read_dir(aside).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<std::path::PathBuf> = listed.map_err(LogError::disk(aside))?;
    paths.retain(|it| it.extension().is_some_and(|it| it == EXTENSION));
    paths.sort();
    paths.iter().map(|path| read(path).map_err(LogError::disk(path))).collect()
}
