//! A folder of real files that remembers which writes were synced, and can lose the others.
//!
//! A sync can fail as Linux's does: what it covered can still be read, and no later sync writes it.
//! Creating, renaming and deleting a file count as durable at once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::Dice;

pub const FAILED_SYNC: &str = "a sync has failed";
/// Smaller than a real sector, so that even one small write can be torn.
const SECTOR_BYTES: usize = 64;

/// A write that isn't on the disk, with the bytes that are there in its place.
struct Unstored {
    inode: u64,
    file: Arc<File>,
    offset: u64,
    old: Vec<u8>,
}

impl Unstored {
    fn of_zeros(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        let (inode, old) = (file.metadata()?.ino(), vec![0; length]);
        Ok(Self { inode, file: file.try_clone()?.into(), offset, old })
    }

    /// The parts of it that `stored` hasn't written over.
    fn without(self, stored: &Self) -> Vec<Self> {
        if self.inode != stored.inode {
            return vec![self];
        }
        let at = |offset: u64| (offset.saturating_sub(self.offset) as usize).min(self.old.len());
        let after = at(stored.offset + stored.old.len() as u64);
        let parts = [0..at(stored.offset), after..self.old.len()].into_iter();
        let parts = parts.filter(|part| !part.is_empty()).map(|part| Self {
            inode: self.inode,
            file: self.file.clone(),
            offset: self.offset + part.start as u64,
            old: self.old[part].to_vec(),
        });
        parts.collect()
    }

    fn lose(&self, is_lost: impl Fn() -> bool) {
        let length = self.file.metadata().expect("an open file").len().saturating_sub(self.offset);
        let sectors = self.old[..self.old.len().min(length as usize)].chunks(SECTOR_BYTES);
        for (old, offset) in sectors.zip((self.offset..).step_by(SECTOR_BYTES)) {
            if is_lost() {
                self.file.write_all_at(old, offset).expect("a writable file");
            }
        }
    }
}

/// One sync that is to fail.
#[derive(Clone, Copy)]
pub struct FailingSync {
    /// How many of its kind succeed first.
    pub after: u64,
    /// It is that of a file whose path has this.
    pub within: &'static str,
    pub error: io::ErrorKind,
}

#[derive(Default)]
pub struct DiskState {
    pub is_full: bool,
    /// The most that its snapshots can take together.
    pub snapshot_room_bytes: Option<u64>,
    /// The writing thread hangs until this is cleared.
    pub is_stalled: bool,
    /// The most that a job on the writing thread takes.
    pub most_sync_ms: u64,
    /// What each takes on top of that.
    pub least_sync_ms: u64,
    /// The power fails after this many more writes and syncs.
    pub fuse: Option<u64>,
    /// The process is killed then, and the power stays on.
    pub fuse_kills_only: bool,
    pub failing_sync: Option<FailingSync>,
    /// How many jobs the writing thread has finished while the disk had room.
    pub writes_done: u64,
    unsynced: Vec<Unstored>,
    /// What failed syncs have covered.
    dropped: Vec<Unstored>,
    /// The inodes that have ever been synced. The state machine's writes bypass this disk.
    synced: BTreeSet<u64>,
    has_copy: bool,
}

#[derive(Clone)]
pub struct Disk {
    folder: PathBuf,
    dice: Dice,
    state: Arc<Mutex<DiskState>>,
}

impl Disk {
    pub(super) fn new(folder: PathBuf, dice: Dice) -> Self {
        Self {
            folder,
            dice,
            state: Arc::new(Mutex::new(DiskState { most_sync_ms: 2, ..DiskState::default() })),
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock()
    }

    pub fn is_blown(&self) -> bool {
        self.state().fuse == Some(0)
    }

    fn burn_fuse(&self) -> io::Result<()> {
        self.state().fuse.iter_mut().for_each(|left| *left = left.saturating_sub(1));
        if self.is_blown() { Err(io::Error::other("the power has failed")) } else { Ok(()) }
    }

    fn has_room_for(&self, path: &Path, bytes: usize) -> bool {
        let (snapshots, state) = (self.folder.join("log/snapshots"), self.state());
        let size = |file: &PathBuf| fs::metadata(file).map_or(0, |it| it.len());
        let used = || files_under(&snapshots).iter().map(size).sum::<u64>();
        let room = state.snapshot_room_bytes.filter(|_| path.starts_with(&snapshots));
        !state.is_full && room.is_none_or(|room| used() + bytes as u64 <= room)
    }

    pub fn write(&self, path: &Path, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.burn_fuse()?;
        let is_full = !self.has_room_for(path, bytes.len());
        let bytes = if is_full { &bytes[..bytes.len() / 2] } else { bytes };
        let mut written = Unstored::of_zeros(file, offset, bytes.len())?;
        // `file` may be open for writing alone.
        _ = File::open(path).and_then(|file| file.read_at(&mut written.old, offset));
        file.write_all_at(bytes, offset)?;
        self.state().unsynced.push(written);
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    pub fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        self.burn_fuse()?;
        let (metadata, state) = (file.metadata()?, &mut *self.state());
        let mut covered =
            Vec::from_iter(state.unsynced.extract_if(.., |it| it.inode == metadata.ino()));
        let is_first = state.synced.insert(metadata.ino());
        let is_due = |it: &mut FailingSync| {
            let counts = metadata.is_file() && path.to_string_lossy().contains(it.within);
            counts && it.after.checked_sub(1).map(|left| it.after = left).is_none()
        };
        if let Some(failing) = state.failing_sync.take_if(is_due) {
            if is_first {
                covered = vec![Unstored::of_zeros(file, 0, metadata.len() as usize)?];
            }
            state.dropped.extend(covered);
            return Err(io::Error::new(failing.error, FAILED_SYNC));
        }
        for stored in covered {
            state.dropped = state.dropped.drain(..).flat_map(|it| it.without(&stored)).collect();
        }
        Ok(())
    }

    /// For planting a bug: a write of entries is made durable only by the next sync.
    pub fn sync_all_but_the_last_write(&self, path: &Path, file: &File) -> io::Result<()> {
        const SEAL_BYTES: usize = 17;
        let last = self.state().unsynced.pop_if(|it| it.old.len() > SEAL_BYTES);
        let synced = self.sync(path, file);
        self.state().unsynced.extend(last);
        synced
    }

    /// Each unsynced write is kept whole, lost whole, or kept in any of its sectors.
    pub(super) fn lose_unsynced(&self) {
        let mut state = self.state();
        state.fuse = None;
        for write in state.unsynced.drain(..).rev() {
            let loss_percent = self.dice.pick(&[0, 20, 100, 100]);
            write.lose(|| self.dice.percent(loss_percent));
        }
        state.dropped.drain(..).rev().for_each(|write| write.lose(|| true));
        for path in files_under(&self.folder.join("log/snapshots")) {
            if !state.synced.contains(&inode(&path)) {
                fs::write(path, []).expect("a writable file");
            }
        }
    }

    /// Takes a copy of the log's files as they are this instant, as a volume snapshot does.
    pub fn take_copy(&self) {
        copy(&self.folder.join("log"), &self.folder.with_extension("copy"));
        self.state().has_copy = true;
    }

    /// Replaces the disk with the last copy taken, if asked to and there is one, or an empty one.
    pub fn replace(&self, with_copy: bool) {
        _ = fs::remove_dir_all(&self.folder);
        let mut state = self.state();
        if with_copy && state.has_copy {
            copy(&self.folder.with_extension("copy"), &self.folder.join("log"));
        }
        state.unsynced.clear();
        state.dropped.clear();
        state.synced = files_under(&self.folder).iter().map(|path| inode(path)).collect();
    }

    /// Flips one bit near the start of a file, where a segment has its data, or deletes the file.
    pub fn damage(&self) {
        let parts =
            ["log/segments", "log/snapshots"].map(|part| files_under(&self.folder.join(part)));
        let files = self.dice.pick(&parts);
        if files.is_empty() {
            return;
        }
        let path = self.dice.pick(&files);
        let mut bytes = fs::read(&path).expect("a listed file");
        let used = bytes.iter().rposition(|byte| *byte != 0).filter(|_| self.dice.percent(80));
        match used {
            Some(last) => {
                bytes[self.dice.within(0, last as u64) as usize] ^= 1 << self.dice.within(0, 7);
                fs::write(path, bytes).expect("a writable file");
            }
            None => fs::remove_file(path).expect("a listed file"),
        }
    }
}

fn inode(path: &Path) -> u64 {
    fs::metadata(path).expect("a listed file").ino()
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> = paths
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    for file in files_under(from) {
        let target = to.join(file.strip_prefix(from).expect("a file under the folder"));
        fs::create_dir_all(target.parent().expect("a file's folder")).expect("a writable folder");
        fs::copy(file, target).expect("a writable folder");
    }
}
