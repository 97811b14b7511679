//! The layout of a log node's folder, who it belongs to, and opening it.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use hopcheck_net::{Config, Role, create_private_folder};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::chosen::GIVEN_UP;
use crate::error::{damaged, is_damage, is_unreadable};
use crate::host::SharedHost;
use crate::raft::NodeId;
use crate::snapshot::Snapshots;
use crate::store::frame::{self, FORMAT, Frames};
use crate::store::{Contents, Segments};
use crate::{History, LogError};

const SEGMENT_BYTES: u64 = 8 << 20;
/// In the order of their removal: without snapshots the segments count as damaged, so a crash between is safe.
const PARTS: [&str; 2] = ["snapshots", "segments"];
const ASIDE: &str = "set-aside";
const DISCARDED: &str = "discarded";

/// An empty file that tells the next start what an interrupted one had found, or was doing.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// Made before the evidence of damage is removed.
    Damaged,
    SettingAside,
    /// The node has stopped for its peers to mend it, so it may give up files that it can't read.
    HasDonors,
}

/// The node that a folder was written by. Any other node is refused it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub cluster: String,
    pub name: String,
}

/// `DATA_DIR/log`, locked for as long as a clone of this lives.
#[derive(Clone)]
pub(crate) struct Folder {
    /// Dropped before `host`, so the folder is free once that is gone.
    _lock: Arc<File>,
    root: PathBuf,
    pub owner: Owner,
    pub host: SharedHost,
    pub segment_bytes: u64,
    /// Counts the times that the segments were opened or set aside. It is held while old ones are
    /// deleted in the background, and raising it calls off the deletions that haven't begun.
    pub epoch: Arc<Mutex<u64>>,
    /// It outlasts an emptying, so that a late deletion never meets a new snapshot of its number.
    pub next_snapshot: Arc<AtomicU64>,
}

/// What a folder holds, checked and made consistent.
pub(crate) struct Opened {
    pub segments: Segments,
    pub contents: Contents,
    pub snapshots: Snapshots,
    /// See [`crate::chosen`].
    pub given_up: BTreeSet<NodeId>,
}

impl Folder {
    pub fn lock(config: &Config, name: &str, host: SharedHost) -> Result<Self, LogError> {
        let node = config.node(name)?;
        let data_dir = node.data_dir.as_ref().filter(|_| node.role == Role::Log);
        let data_dir = data_dir.ok_or_else(|| LogError::NotALogNode(name.into()))?;
        let root = std::path::absolute(data_dir.join("log")).map_err(LogError::disk(data_dir))?;
        let lock = create_private_folder(&root).and_then(|()| File::open(&root));
        let lock = lock.map_err(LogError::disk(&root))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => LogError::Locked(root.clone()),
            TryLockError::Error(error) => LogError::disk(&root)(error),
        })?;
        Ok(Self {
            root,
            owner: Owner { cluster: config.cluster.clone(), name: name.into() },
            host,
            segment_bytes: SEGMENT_BYTES.min(config.log.snapshot_after_kib << 8),
            epoch: Arc::default(),
            next_snapshot: Arc::default(),
            _lock: Arc::new(lock),
        })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn segments(&self) -> PathBuf {
        self.root.join("segments")
    }

    pub fn snapshots(&self) -> PathBuf {
        self.root.join("snapshots")
    }

    pub fn aside(&self) -> PathBuf {
        self.root.join(ASIDE)
    }

    /// Returns once nothing that was queued earlier can touch the segments.
    pub fn begin_epoch(&self) -> u64 {
        let mut epoch = self.epoch.lock();
        *epoch += 1;
        *epoch
    }

    pub fn check_owner(&self, found: &Owner) -> io::Result<()> {
        if *found == self.owner {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "this folder belongs to node `{}` of cluster `{}`, not to `{}` of `{}`",
            found.name, found.cluster, self.owner.name, self.owner.cluster
        )))
    }

    /// Reads and checks everything, and has `restore` load the snapshot. If the snapshot turns
    /// out to be damaged, the node starts again from nothing, marked as damaged.
    pub fn open(
        &self,
        mut restore: impl FnMut(Option<&Path>) -> io::Result<()>,
    ) -> io::Result<Opened> {
        self.delete_discarded()?;
        if self.has(Mark::SettingAside)? {
            self.finish_setting_aside()?;
        }
        match self.read(&mut restore) {
            Err(error) if is_unreadable(&error) && !self.has(Mark::HasDonors)? => Err(error),
            Err(error) if is_damage(&error) => {
                tracing::error!(%error, "the snapshot is damaged; the log will come from peers");
                self.mark(Mark::Damaged)?;
                self.set_aside()?;
                self.read(&mut restore)
            }
            // The backup's members are those of the cluster that it was taken of.
            Ok(opened) if opened.contents.is_restore_unfinished() => {
                tracing::warn!("a restore into this folder was cut short, and is undone");
                drop(opened);
                self.set_aside()?;
                self.read(&mut restore)
            }
            opened => opened,
        }
    }

    fn read(
        &self,
        restore: &mut impl FnMut(Option<&Path>) -> io::Result<()>,
    ) -> io::Result<Opened> {
        let (mut segments, mut contents) = Segments::open(self, self.segment_bytes)?;
        let snapshots = Snapshots::open(self)?;
        let current = snapshots.current();
        let covered = current.as_ref().and_then(|snapshot| snapshot.manifest.covers.last);
        if contents.head.purged > covered {
            return Err(damaged("the snapshot that the log starts from is missing"));
        }
        restore(current.as_ref().map(|snapshot| snapshot.files()).as_deref())?;
        let records = contents.fit_to(covered);
        segments.append_when_there_is_room(&records)?;
        records.iter().for_each(|record| drop(contents.apply(record)));
        if self.has(Mark::HasDonors)? {
            self.unmark(Mark::HasDonors)?;
        }
        let given_up = self.read_note(GIVEN_UP, contents.history()).unwrap_or_default();
        Ok(Opened { segments, contents, snapshots, given_up })
    }

    /// Empties the folder. What it held is kept, in case an operator finds that no better copy is
    /// left.
    pub fn set_aside(&self) -> io::Result<()> {
        self.begin_epoch();
        self.fresh_aside()?;
        self.mark(Mark::SettingAside)?;
        self.finish_setting_aside()
    }

    fn finish_setting_aside(&self) -> io::Result<()> {
        let aside = self.aside();
        fs::create_dir_all(&aside)?;
        self.move_parts(|part| aside.join(part))?;
        self.unmark(Mark::SettingAside)
    }

    fn path_of(&self, mark: Mark) -> PathBuf {
        self.root.join(match mark {
            Mark::Damaged => "damaged",
            Mark::SettingAside => "setting-aside",
            Mark::HasDonors => "has-donors",
        })
    }

    pub fn has(&self, mark: Mark) -> io::Result<bool> {
        self.path_of(mark).try_exists()
    }

    pub fn mark(&self, mark: Mark) -> io::Result<()> {
        File::create(self.path_of(mark))?;
        self.host.sync_path(&self.root)
    }

    pub fn unmark(&self, mark: Mark) -> io::Result<()> {
        if self.has(mark)? {
            fs::remove_file(self.path_of(mark))?;
        }
        self.host.sync_path(&self.root)
    }

    /// Writes a small file about this history.
    pub fn store_note(
        &self,
        name: &str,
        history: History,
        note: &impl Serialize,
    ) -> io::Result<()> {
        let (path, mut bytes) = (self.root.join(name), Vec::new());
        frame::push(&mut bytes, 0, &(FORMAT, history, note));
        let file = File::create(&path)?;
        self.host.write(&path, &file, 0, &bytes)?;
        self.host.sync(&path, &file)?;
        self.host.sync_path(&self.root)
    }

    /// `None` if it is missing, damaged or of another history.
    pub fn read_note<T: DeserializeOwned>(
        &self,
        name: &str,
        history: Option<History>,
    ) -> Option<T> {
        let bytes = fs::read(self.root.join(name)).ok()?;
        let (_, of, note): (u32, History, T) = Frames::new(&bytes).read().ok()??;
        (Some(of) == history).then_some(note)
    }

    /// Empties the folder, and frees its room. If that is cut short, the next opening frees it.
    pub fn discard(&self) -> io::Result<()> {
        self.begin_epoch();
        // A new folder to move them to would need room.
        self.move_parts(|part| self.discarded(part))?;
        self.delete_discarded()
    }

    fn move_parts(&self, to: impl Fn(&str) -> PathBuf) -> io::Result<()> {
        for part in PARTS.into_iter().filter(|it| self.root.join(it).exists()) {
            let target = to(part);
            // A power cut may leave it under both names.
            if target.exists() {
                fs::remove_dir_all(&target)?;
            }
            fs::rename(self.root.join(part), &target)?;
            self.host.sync_path(&target.join(".."))?;
            self.host.sync_path(&self.root)?;
        }
        Ok(())
    }

    fn discarded(&self, part: &str) -> PathBuf {
        self.root.join(part).with_extension(DISCARDED)
    }

    fn delete_discarded(&self) -> io::Result<()> {
        let parts = PARTS.into_iter().map(|it| self.discarded(it));
        parts.filter(|it| it.exists()).try_for_each(fs::remove_dir_all)
    }

    /// Sets aside, durably, files that are about to be `deleted`, and one that is about to be `cut`.
    pub fn keep_copies(&self, deleted: &[PathBuf], cut: Option<&Path>) -> io::Result<()> {
        let aside = self.fresh_aside()?;
        let kept = |path: &Path| aside.join(path.file_name().unwrap_or_default());
        // A link takes no room, and can be made of a file that can't be read.
        deleted.iter().try_for_each(|path| fs::hard_link(path, kept(path)))?;
        if let Some(path) = cut {
            fs::copy(path, kept(path))?;
            self.host.sync_path(&kept(path))?;
        }
        self.host.sync_path(&aside)
    }

    fn fresh_aside(&self) -> io::Result<PathBuf> {
        let aside = self.aside();
        if aside.exists() {
            let mut older = (1u64..).map(|number| aside.with_extension(number.to_string()));
            fs::rename(&aside, older.find(|it| !it.exists()).expect("a free name"))?;
        }
        fs::create_dir(&aside)?;
        self.host.sync_path(&self.root)?;
        Ok(aside)
    }
}
