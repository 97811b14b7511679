//! Snapshots: numbered folders of the machine's files, each with a manifest of checksums.
//!
//! A draft gets its number only when all of it is synced, and the highest number is the current
//! snapshot. A folder is deleted when it is replaced and nobody reads it any more.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::error::damaged;
use crate::folder::Folder;
use crate::host::{Lane, SharedHost};
use crate::raft::{LogId, Members};
use crate::store::frame::{self, FORMAT, Frames};
use crate::store::{numbered, numbers};

/// How far into the log a state goes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub last: Option<LogId>,
    pub members: Members,
    pub members_at: Option<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSum {
    pub bytes: u64,
    pub crc32: u32,
}

impl FileSum {
    /// Checks these files of the snapshot in `folder`.
    pub fn check_all(folder: &Path, files: &BTreeMap<String, Self>) -> io::Result<()> {
        files.par_iter().try_for_each(|(name, sum)| match Self::of(&file_path(folder, name)?) {
            Ok(found) if found == *sum => Ok(()),
            Ok(_) => Err(damaged(format!("{name} fails its checksum"))),
            Err(error) => Err(as_damage(name, error)),
        })
    }

    fn of(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::with_capacity(256 << 10, File::open(path)?);
        let (mut hasher, mut bytes) = (crc32fast::Hasher::new(), 0);
        while let read @ 1.. = reader.fill_buf()?.len() {
            hasher.update(reader.buffer());
            reader.consume(read);
            bytes += read as u64;
        }
        Ok(Self { bytes, crc32: hasher.finalize() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    format: u32,
    pub covers: Coverage,
    pub files: BTreeMap<String, FileSum>,
}

impl Manifest {
    pub fn total_bytes(&self) -> u64 {
        self.files.values().map(|sum| sum.bytes).sum()
    }

    /// Reads the manifest of a snapshot or backup.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let manifest: Option<Self> = Frames::new(&fs::read(folder.join("manifest"))?).read()?;
        manifest.ok_or_else(|| damaged("the manifest fails its checksum"))
    }

    /// The same, and checks every file against it.
    pub fn read_and_check(folder: &Path) -> io::Result<Self> {
        let manifest = Self::read(folder)?;
        FileSum::check_all(folder, &manifest.files)?;
        Ok(manifest)
    }

    /// Completes a folder whose files are synced.
    pub fn write(&self, host: &SharedHost, folder: &Path) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::push(&mut bytes, 0, self);
        let draft = folder.join("manifest.draft");
        let file = File::create(&draft)?;
        file.set_permissions(fs::Permissions::from_mode(0o600))?;
        host.write(&draft, &file, 0, &bytes)?;
        host.sync(&draft, &file)?;
        host.sync_path(&folder.join("files"))?;
        fs::rename(draft, folder.join("manifest"))?;
        host.sync_path(folder)?;
        host.sync_path(&folder.join(".."))
    }
}

/// For an error in reading a snapshot's file. One that is missing or unreadable is damage.
pub(crate) fn as_damage(name: &str, error: io::Error) -> io::Error {
    let is_lost = error.kind() == io::ErrorKind::NotFound
        || rustix::io::Errno::from_io_error(&error) == Some(rustix::io::Errno::IO);
    if is_lost { damaged(format!("{name}: {error}")) } else { error }
}

/// Where a snapshot keeps a file. Manifests also come from peers and backups, hence the check.
pub(crate) fn file_path(folder: &Path, name: &str) -> io::Result<PathBuf> {
    if Path::new(name).file_name() != Some(name.as_ref()) {
        return Err(damaged(format!("`{name}` is not a plain file name")));
    }
    Ok(folder.join("files").join(name))
}

/// A snapshot's folder, which is deleted with this value unless it is the current one.
pub(crate) struct Place {
    pub path: PathBuf,
    host: SharedHost,
    is_current: AtomicBool,
}

impl Drop for Place {
    fn drop(&mut self) {
        if !*self.is_current.get_mut() {
            let path = self.path.clone();
            drop(self.host.offload(Lane::Background, move || fs::remove_dir_all(path)));
        }
    }
}

pub(crate) struct Snapshot {
    pub place: Place,
    pub manifest: Manifest,
}

impl Snapshot {
    pub fn files(&self) -> PathBuf {
        self.place.path.join("files")
    }
}

/// A node's snapshots. All but [`Self::current`] block.
#[derive(Clone)]
pub(crate) struct Snapshots {
    folder: Folder,
    current: Arc<Mutex<Option<Arc<Snapshot>>>>,
    /// Held while one is made current, so that the highest complete number is always the latest.
    publishing: Arc<Mutex<()>>,
    epoch: u64,
}

impl Snapshots {
    /// Checks the latest complete snapshot and deletes all others.
    pub fn open(folder: &Folder) -> io::Result<Self> {
        fs::create_dir_all(folder.snapshots())?;
        folder.host.sync_path(folder.root())?;
        let last = numbers(&folder.snapshots())?.pop();
        let snapshots = Self {
            folder: folder.clone(),
            current: Arc::default(),
            publishing: Arc::default(),
            epoch: *folder.epoch.lock(),
        };
        folder.next_snapshot.fetch_max(last.map_or(0, |last| last + 1), Ordering::Relaxed);
        let latest = last.map(|number| numbered(&folder.snapshots(), number));
        if let Some(path) = latest.clone() {
            let unlisted = || damaged("the snapshot has no manifest");
            path.join("manifest").exists().then_some(()).ok_or_else(unlisted)?;
            let manifest = Manifest::read_and_check(&path)?;
            // The last run may have stopped between naming this one and syncing the name.
            folder.host.sync_path(&folder.snapshots())?;
            let place = Place { path, host: folder.host.clone(), is_current: true.into() };
            *snapshots.current.lock() = Some(Arc::new(Snapshot { place, manifest }));
        }
        for other in fs::read_dir(folder.snapshots())? {
            let path = other?.path();
            if Some(&path) != latest.as_ref() {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(snapshots)
    }

    pub fn current(&self) -> Option<Arc<Snapshot>> {
        self.current.lock().clone()
    }

    /// A number for a new folder. The guard keeps the node's folder from being emptied meanwhile,
    /// and once it has been, a build that was under way must leave nothing in it.
    fn next_number(&self) -> io::Result<(u64, MutexGuard<'_, u64>)> {
        let epoch = self.folder.epoch.lock();
        if *epoch != self.epoch {
            return Err(io::ErrorKind::Interrupted.into());
        }
        Ok((self.folder.next_snapshot.fetch_add(1, Ordering::Relaxed), epoch))
    }

    /// An empty folder to write or receive a snapshot in.
    pub fn draft(&self) -> io::Result<Place> {
        let (number, _epoch) = self.next_number()?;
        let path = self.folder.snapshots().join(format!("draft-{number}"));
        fs::create_dir_all(path.join("files"))?;
        Ok(Place { path, host: self.folder.host.clone(), is_current: false.into() })
    }

    /// Checksums and syncs what the machine has written, apart from the files that are hard links
    /// to those of the current snapshot. Also returns the size of the others.
    pub fn complete(&self, place: Place, covers: Coverage) -> io::Result<(Snapshot, u64)> {
        let current = self.current();
        let (mut files, mut new_bytes) = (BTreeMap::new(), 0);
        let listed: io::Result<Vec<_>> = fs::read_dir(place.path.join("files"))?.collect();
        let mut listed = listed?;
        listed.sort_by_key(fs::DirEntry::file_name);
        for file in listed {
            let name = file.file_name().to_string_lossy().into_owned();
            let inode = file.metadata()?.ino();
            let known = current.as_ref().and_then(|current| {
                let same = fs::metadata(current.files().join(&name)).ok()?.ino() == inode;
                current.manifest.files.get(&name).filter(|_| same).copied()
            });
            let sum = match known {
                Some(sum) => sum,
                None => {
                    self.folder.host.sync_path(&file.path())?;
                    FileSum::of(&file.path()).inspect(|sum| new_bytes += sum.bytes)?
                }
            };
            files.insert(name, sum);
        }
        let manifest = Manifest { format: FORMAT, covers, files };
        manifest.write(&self.folder.host, &place.path)?;
        Ok((Snapshot { place, manifest }, new_bytes))
    }

    /// Makes a copy of a checked snapshot or backup in another folder the current snapshot.
    pub fn adopt(&self, source: &Path, manifest: Manifest) -> io::Result<Arc<Snapshot>> {
        let place = self.draft()?;
        for name in manifest.files.keys() {
            let copy = file_path(&place.path, name)?;
            fs::copy(file_path(source, name)?, &copy)?;
            self.folder.host.sync_path(&copy)?;
        }
        manifest.write(&self.folder.host, &place.path)?;
        self.publish(Snapshot { place, manifest })
    }

    /// Makes a completed draft the current snapshot, unless that is later. Returns the current one.
    pub fn publish(&self, mut snapshot: Snapshot) -> io::Result<Arc<Snapshot>> {
        let _one_at_a_time = self.publishing.lock();
        let last = snapshot.manifest.covers.last;
        if let Some(later) = self.current().filter(|current| current.manifest.covers.last > last) {
            return Ok(later);
        }
        let (number, epoch) = self.next_number()?;
        let path = numbered(&self.folder.snapshots(), number);
        fs::rename(&snapshot.place.path, &path)?;
        drop(epoch);
        snapshot.place.path = path;
        snapshot.place.is_current = true.into();
        self.folder.host.sync_path(&self.folder.snapshots())?;
        let snapshot = Arc::new(snapshot);
        if let Some(old) = self.current.lock().replace(snapshot.clone()) {
            old.place.is_current.store(false, Ordering::Relaxed);
        }
        Ok(snapshot)
    }
}
