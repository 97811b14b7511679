//! The numbered files that records are appended to, and reading them back after a stop or a crash.
//!
//! Nothing is ever overwritten: a truncation is a record too. Each start of the node seals the
//! last segment at its last good frame and begins a new one.

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::contents::{Condition, Contents, Head, Record};
use super::frame::{self, FORMAT, Frames};
use super::lineage::Lineage;
use crate::History;
use crate::folder::{Folder, Owner};
use crate::host::{Lane, is_disk_full};

const ZEROING_BYTES: usize = 512 << 10;

/// The first frame of a segment.
#[derive(Serialize, Deserialize)]
struct Opening {
    format: u32,
    owner: Owner,
    head: Head,
}

impl Opening {
    fn push(&self, write: &mut Vec<u8>) {
        match self.head.history {
            Some(history) => frame::push(write, 0, &(self, history)),
            None => frame::push(write, 0, self),
        }
    }

    fn read(frames: &mut Frames) -> io::Result<Option<Self>> {
        let Ok(Some((mut opening, history))) = frames.read::<(Self, History)>() else {
            return frames.read();
        };
        opening.head.history = Some(history);
        Ok(Some(opening))
    }
}

/// One segment that is, or will be, written to.
pub(crate) struct Segment {
    number: u64,
    path: PathBuf,
    file: File,
    length: u64,
    /// One past the highest index of any entry in it.
    end_index: u64,
}

impl Segment {
    /// Zeroing ahead makes each later sync a write of data alone, with no file system journal.
    pub fn create(folder: &Folder, number: u64, zeroed_bytes: u64) -> io::Result<Self> {
        let path = segment_path(folder, number);
        let file = File::create(&path)?;
        let zeros = vec![0; ZEROING_BYTES.min(zeroed_bytes as usize)];
        // Small synced steps, so that the live segment's syncs never queue behind a large one.
        for offset in (0..zeroed_bytes).step_by(ZEROING_BYTES) {
            folder.host.write(&path, &file, offset, &zeros)?;
            folder.host.sync(&path, &file)?;
        }
        folder.host.sync_path(&folder.segments())?;
        Ok(Self { number, path, file, length: 0, end_index: 0 })
    }

    /// Writes and syncs. After a failure the same call can be made again.
    fn append(&mut self, folder: &Folder, write: &[u8]) -> io::Result<()> {
        folder.host.write(&self.path, &self.file, self.length, write)?;
        folder.host.sync(&self.path, &self.file)?;
        self.length += write.len() as u64;
        Ok(())
    }

    fn seal(&mut self, folder: &Folder) -> io::Result<()> {
        let mut write = Vec::new();
        frame::push(&mut write, self.length, &Record::Seal);
        self.append(folder, &write)
    }
}

fn segment_path(folder: &Folder, number: u64) -> PathBuf {
    numbered(&folder.segments(), number)
}

/// The segment or snapshot of this number in `folder`.
pub(crate) fn numbered(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:012}"))
}

/// The writing end of the segments. Its calls block.
pub(crate) struct Segments {
    folder: Folder,
    /// The number and end index of each sealed segment, oldest first.
    sealed: VecDeque<(u64, u64)>,
    /// The last run's live segment, until it is sealed. That takes room, as does the next one.
    torn: Option<Segment>,
    live: Option<Segment>,
    live_number: u64,
    /// What found no room at the start. It goes ahead of the next write.
    owed: Vec<Record>,
    head: Head,
    lineage: Lineage,
    write: Vec<u8>,
    /// The folder's epoch that began when these were opened.
    epoch: u64,
}

/// What a folder's segments hold, up to a torn write or damage.
#[derive(Default)]
pub(crate) struct Scan {
    pub contents: Contents,
    pub is_damaged: bool,
    /// The number and end index of each segment that was read.
    read: VecDeque<(u64, u64)>,
    /// Where the good frames of the last of those end, if it isn't sealed.
    torn_at: Option<u64>,
    /// The segments after that one.
    leftovers: Vec<PathBuf>,
}

impl Scan {
    /// Changes nothing in the folder.
    pub fn of(segments: &Path, check: impl Fn(&Owner) -> io::Result<()>) -> io::Result<Self> {
        let (mut scan, mut ended) = (Self::default(), false);
        for number in numbers(segments)? {
            let path = numbered(segments, number);
            let bytes = fs::read(&path)?;
            let mut frames = Frames::new(&bytes);
            let opening = Opening::read(&mut frames)?;
            opening.as_ref().map(|opening| check(&opening.owner)).transpose()?;
            ended |= scan.read.back().is_some_and(|(last, _)| last + 1 != number);
            let Some(opening) = opening.as_ref().filter(|_| !ended) else {
                scan.is_damaged |= opening.is_some() || frames.stopped_at_damage();
                ended = true;
                scan.leftovers.push(path);
                continue;
            };
            if let Some(purged) = opening.head.purged {
                scan.contents.lineage.apply(&Record::Purge(purged), &scan.contents.head);
            }
            scan.contents.head = opening.head;
            let (end_index, is_sealed) = replay(&mut frames, &mut scan.contents)?;
            scan.read.push_back((number, end_index));
            if !is_sealed {
                scan.is_damaged |= frames.stopped_at_damage();
                (ended, scan.torn_at) = (true, Some(frames.offset()));
            }
        }
        Ok(scan)
    }
}

impl Segments {
    /// Reads the log back, cutting it at a torn write or at damage, and begins a new segment.
    pub fn open(folder: &Folder, zeroed_bytes: u64) -> io::Result<(Self, Contents)> {
        let epoch = folder.begin_epoch();
        fs::create_dir_all(folder.segments())?;
        folder.host.sync_path(folder.root())?;
        let Scan { mut contents, is_damaged, read: sealed, torn_at, leftovers } =
            Scan::of(&folder.segments(), |owner| folder.check_owner(owner))?;
        let mut torn = None;
        if let Some((length, &(number, end_index))) = torn_at.zip(sealed.back()) {
            let path = segment_path(folder, number);
            let file = OpenOptions::new().write(true).open(&path)?;
            torn = Some(Segment { number, path, file, length, end_index });
        }

        if is_damaged {
            tracing::error!("a segment of the log is damaged; what follows will come from peers");
            folder.keep_copies(leftovers.iter().chain(torn.iter().map(|torn| &torn.path)))?;
            contents.head.condition = Condition::Damaged;
        }
        leftovers.iter().rev().try_for_each(fs::remove_file)?;
        folder.host.sync_path(&folder.segments())?;
        if let Some(torn) = &torn {
            torn.file.set_len(torn.length)?;
            // What was read may only be in the page cache, and must be synced before the seal is.
            folder.host.sync(&torn.path, &torn.file)?;
        }
        let mut segments = Self {
            folder: folder.clone(),
            live_number: sealed.back().map_or(0, |(last, _)| last + 1),
            sealed,
            torn,
            live: None,
            owed: Vec::new(),
            head: contents.head,
            lineage: contents.lineage.clone(),
            write: Vec::new(),
            epoch,
        };
        segments.begin(zeroed_bytes).or_else(unless_full)?;
        segments.append_when_there_is_room(&[])?;
        Ok((segments, contents))
    }

    /// Makes sure that there is a live segment.
    fn begin(&mut self, zeroed_bytes: u64) -> io::Result<()> {
        self.torn.iter_mut().try_for_each(|torn| torn.seal(&self.folder))?;
        self.torn = None;
        if self.live.is_none() {
            self.live = Some(Segment::create(&self.folder, self.live_number, zeroed_bytes)?);
        }
        Ok(())
    }

    /// For what the next start would work out again. Peers need a node's report, so it must start
    /// even on a full disk.
    pub fn append_when_there_is_room(&mut self, records: &[Record]) -> io::Result<()> {
        self.owed.extend_from_slice(records);
        self.append(&[]).or_else(unless_full)
    }

    /// Makes `records` durable with one write and one sync. After a failure it can be repeated.
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        self.begin(0)?;
        let live = self.live.as_mut().expect("one has just been begun");
        self.write.clear();
        if live.length == 0 {
            let owner = self.folder.owner.clone();
            Opening { format: FORMAT, owner, head: self.head }.push(&mut self.write);
            if self.lineage != Lineage::default() {
                frame::push(&mut self.write, 0, &Record::Lineage(self.lineage.clone().into()));
            }
        }
        for record in self.owed.iter().chain(records) {
            frame::push(&mut self.write, live.length, record);
        }
        live.append(&self.folder, &self.write)?;
        for record in std::mem::take(&mut self.owed).iter().chain(records) {
            self.lineage.apply(record, &self.head);
            self.head.apply(record);
            live.end_index = live.end_index.max(end_index(record));
        }
        self.delete_purged();
        Ok(())
    }

    pub fn live_bytes(&self) -> u64 {
        self.live.as_ref().map_or(0, |live| live.length)
    }

    pub fn next_number(&self) -> u64 {
        self.live_number + 1
    }

    /// Seals the live segment and goes on in `spare`, or in a new one that is not zeroed.
    pub fn roll(&mut self, spare: Option<Segment>) -> io::Result<()> {
        if !self.folder.host.has_room(self.folder.root()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let next =
            spare.map_or_else(|| Segment::create(&self.folder, self.next_number(), 0), Ok)?;
        let live = self.live.as_mut().expect("only one that has been written to is rolled");
        live.seal(&self.folder)?;
        self.live_number = next.number;
        let old = std::mem::replace(live, next);
        self.sealed.push_back((old.number, old.end_index));
        Ok(())
    }

    /// A crash may undo some of these deletions and not others. So that the segments left never
    /// have a gap, one job at a time deletes them, oldest first, and syncs after each.
    fn delete_purged(&mut self) {
        let purged_end = self.head.purged.next_index();
        let count = self.sealed.iter().take_while(|(_, end)| *end <= purged_end).count();
        let Some((last, _)) = self.sealed.drain(..count).next_back() else { return };
        let folder = self.folder.clone();
        let queued_in = self.epoch;
        drop(self.folder.host.offload(Lane::Background, move || {
            let epoch = folder.epoch.lock();
            let is_due = |number: &u64| *number <= last && *epoch == queued_in;
            for number in numbers(&folder.segments())?.into_iter().take_while(is_due) {
                fs::remove_file(segment_path(&folder, number))?;
                folder.host.sync_path(&folder.segments())?;
            }
            Ok(())
        }));
    }
}

/// Whether a write to this segment that is known to have been synced fails its checksum.
pub(crate) fn has_damage(segment: &[u8]) -> io::Result<bool> {
    let mut frames = Frames::new(segment);
    if Opening::read(&mut frames)?.is_some() {
        while frames.read::<Record>()?.is_some() {}
    }
    Ok(frames.stopped_at_damage())
}

fn unless_full(error: io::Error) -> io::Result<()> {
    if is_disk_full(&error) { Ok(()) } else { Err(error) }
}

/// Applies a segment's records. Returns its end index, and whether it was sealed.
fn replay(frames: &mut Frames, contents: &mut Contents) -> io::Result<(u64, bool)> {
    let mut end = 0;
    while let Some(record) = frames.read()? {
        if record == Record::Seal {
            return Ok((end, true));
        }
        end = end.max(end_index(&record));
        contents.apply(&record);
    }
    Ok((end, false))
}

fn end_index(record: &Record) -> u64 {
    match record {
        Record::Entry(entry) => entry.id.index + 1,
        _ => 0,
    }
}

/// The numbers that name the files or folders in `folder`, in order.
pub(crate) fn numbers(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for file in fs::read_dir(folder)? {
        numbers.extend(file?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}
