//! The numbered files that records are appended to.
//!
//! No record is ever changed: a truncation is a record too. Each start of the node ends the last
//! segment at its last good frame, and begins a new one. These steps are synced one by one:
//!
//! 1. At a start, the old segment's last write is made again. If its sync had failed, it can still
//!    be read, but no later sync would write it.
//! 2. The old segment is sealed. So one that has a successor and no seal has lost its tail.
//! 3. The new one gets its opening.
//! 4. The old one is sealed again. So one with two seals and no successor shows that one is lost.

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::contents::{Condition, Contents, Head, Record};
use super::frame::{self, FORMAT, Frames};
use super::lineage::Lineage;
use super::scan::Scan;
use crate::History;
use crate::folder::{Folder, Mark, Owner};
use crate::host::{Lane, is_disk_full};

const ZEROING_BYTES: usize = 512 << 10;

/// The first frame of a segment.
#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    format: u32,
    pub owner: Owner,
    pub head: Head,
}

impl Opening {
    fn push(&self, write: &mut Vec<u8>) {
        match self.head.history {
            Some(history) => frame::push(write, 0, &(self, history)),
            None => frame::push(write, 0, self),
        }
    }

    pub fn read(frames: &mut Frames) -> io::Result<Option<Self>> {
        let Ok(Some((mut opening, history))) = frames.read::<(Self, History)>() else {
            return frames.read();
        };
        opening.head.history = Some(history);
        Ok(Some(opening))
    }
}

/// The records that a segment has synced.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    pub number: u64,
    /// Its seals don't count.
    pub length: u64,
    /// One past the highest index of any entry in it.
    pub(super) end_index: u64,
}

impl Extent {
    pub(super) fn note(&mut self, record: &Record) {
        if let Record::Entry(entry) = record {
            self.end_index = self.end_index.max(entry.id.index + 1);
        }
    }
}

/// One segment that is, or will be, written to.
pub(crate) struct Segment {
    extent: Extent,
    path: PathBuf,
    file: File,
    /// Where the next write goes.
    offset: u64,
    seals: u32,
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
        let extent = Extent { number, length: 0, end_index: 0 };
        Ok(Self { extent, path, file, offset: 0, seals: 0 })
    }

    /// Writes and syncs. After a failure the same call can be made again.
    fn append(&mut self, folder: &Folder, write: &[u8]) -> io::Result<()> {
        folder.host.write(&self.path, &self.file, self.offset, write)?;
        folder.host.sync(&self.path, &self.file)?;
        self.offset += write.len() as u64;
        Ok(())
    }

    /// Makes sure that it has this many seals.
    fn seal(&mut self, folder: &Folder, seals: u32) -> io::Result<()> {
        while self.seals < seals {
            let mut write = Vec::new();
            frame::push(&mut write, self.offset, &Record::Seal);
            self.append(folder, &write)?;
            self.seals += 1;
        }
        Ok(())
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
    /// Those that are no longer written to, oldest first.
    sealed: VecDeque<Extent>,
    /// The one before the live one, until it has both its seals.
    ending: Option<Segment>,
    /// The last run's last write, until it has been made again.
    doubtful: Vec<u8>,
    /// Whether the folder has [`Mark::Damaged`], which it keeps until an opening says the same.
    is_marked: bool,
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

impl Segments {
    /// Reads the log back, cutting it at a torn write or at damage, and begins a new segment.
    pub fn open(folder: &Folder, zeroed_bytes: u64) -> io::Result<(Self, Contents)> {
        let epoch = folder.begin_epoch();
        fs::create_dir_all(folder.segments())?;
        folder.host.sync_path(folder.root())?;
        let Scan { mut contents, is_damaged, read: mut sealed, last_write, is_sealed, leftovers } =
            Scan::of(&folder.segments(), |owner| folder.check_owner(owner))?;
        let mut ending = None;
        if let Some(extent) = sealed.pop_back() {
            let path = segment_path(folder, extent.number);
            let file = OpenOptions::new().write(true).open(&path)?;
            let offset = extent.length - last_write.len() as u64;
            ending = Some(Segment { extent, path, file, offset, seals: 0 });
        }

        if is_damaged {
            tracing::error!("a segment of the log is damaged; what follows will come from peers");
            folder.mark(Mark::Damaged)?;
            let cut = ending.as_ref().filter(|_| !is_sealed);
            folder.keep_copies(&leftovers, cut.map(|it| &*it.path))?;
        }
        let is_marked = folder.has(Mark::Damaged)?;
        if is_marked {
            contents.head.condition = Condition::Damaged;
        }
        leftovers.iter().rev().try_for_each(fs::remove_file)?;
        folder.host.sync_path(&folder.segments())?;
        ending.iter().try_for_each(|it| it.file.set_len(it.extent.length))?;
        let mut segments = Self {
            folder: folder.clone(),
            live_number: ending.as_ref().map_or(0, |last| last.extent.number + 1),
            sealed,
            ending,
            doubtful: last_write,
            is_marked,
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

    /// Makes sure that there is a live segment. After a failure it goes on where it was.
    fn begin(&mut self, zeroed_bytes: u64) -> io::Result<()> {
        let folder = &self.folder;
        if let Some(ending) = &mut self.ending {
            if !self.doubtful.is_empty() {
                ending.append(folder, &self.doubtful)?;
                self.doubtful = Vec::new();
            }
            ending.seal(folder, 1)?;
        }
        let live = match &mut self.live {
            Some(live) => live,
            none => none.insert(Segment::create(folder, self.live_number, zeroed_bytes)?),
        };
        if live.offset == 0 {
            let (owner, mut write) = (folder.owner.clone(), Vec::new());
            Opening { format: FORMAT, owner, head: self.head }.push(&mut write);
            if self.lineage != Lineage::default() {
                frame::push(&mut write, 0, &Record::Lineage(self.lineage.clone().into()));
            }
            live.append(folder, &write)?;
            live.extent.length = live.offset;
        }
        self.ending.iter_mut().try_for_each(|ending| ending.seal(folder, 2))?;
        self.sealed.extend(self.ending.take().map(|ended| ended.extent));
        if self.is_marked {
            folder.unmark(Mark::Damaged)?;
            self.is_marked = false;
        }
        Ok(())
    }

    /// Whether all that was read at the start is known to be on the disk.
    pub fn is_settled(&self) -> bool {
        self.doubtful.is_empty()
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
        for record in self.owed.iter().chain(records) {
            frame::push(&mut self.write, live.offset, record);
        }
        live.append(&self.folder, &self.write)?;
        live.extent.length = live.offset;
        for record in std::mem::take(&mut self.owed).iter().chain(records) {
            self.lineage.apply(record, &self.head);
            self.head.apply(record);
            live.extent.note(record);
        }
        self.delete_purged();
        Ok(())
    }

    pub fn live_bytes(&self) -> u64 {
        self.live.as_ref().map_or(0, |live| live.offset)
    }

    /// What a start must find of each segment, and whether that includes a seal.
    pub fn extents(&self) -> Vec<(Extent, bool)> {
        let open = self.ending.iter().chain(&self.live).map(|it| (it.extent, it.seals > 0));
        self.sealed.iter().map(|it| (*it, true)).chain(open).collect()
    }

    pub fn next_number(&self) -> u64 {
        self.live_number + 1
    }

    /// Seals the live segment, to go on in `spare`, or in a new one that is not zeroed.
    pub fn roll(&mut self, spare: Option<Segment>) -> io::Result<()> {
        if !self.folder.host.has_room(self.folder.root()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let next =
            spare.map_or_else(|| Segment::create(&self.folder, self.next_number(), 0), Ok)?;
        let live = self.live.as_mut().expect("only one that has been written to is rolled");
        live.seal(&self.folder, 1)?;
        self.live_number = next.extent.number;
        self.ending = self.live.replace(next);
        Ok(())
    }

    /// A crash may undo some of these deletions and not others. So that the segments left never
    /// have a gap, one job at a time deletes them, oldest first, and syncs after each.
    fn delete_purged(&mut self) {
        let purged_end = self.head.purged.next_index();
        let count = self.sealed.iter().take_while(|it| it.end_index <= purged_end).count();
        let Some(last) = self.sealed.drain(..count).next_back() else { return };
        let folder = self.folder.clone();
        let queued_in = self.epoch;
        drop(self.folder.host.offload(Lane::Background, move || {
            let epoch = folder.epoch.lock();
            let is_due = |number: &u64| *number <= last.number && *epoch == queued_in;
            for number in numbers(&folder.segments())?.into_iter().take_while(is_due) {
                fs::remove_file(segment_path(&folder, number))?;
                folder.host.sync_path(&folder.segments())?;
            }
            Ok(())
        }));
    }
}

fn unless_full(error: io::Error) -> io::Result<()> {
    if is_disk_full(&error) { Ok(()) } else { Err(error) }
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
