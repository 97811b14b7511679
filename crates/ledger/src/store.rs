//! The folder that holds the files, with the cache of their blocks and the record of damage.

use std::any::{Any, TypeId};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::sync::watch;

use crate::file::Block;
use crate::{Error, Progress};

/// Counted before decoding. Decoded, the blocks take up to four times as much.
const CACHE_BYTES: u64 = 24 << 20;

type Cached = (u64, Arc<dyn Any + Send + Sync>);

#[derive(Clone)]
struct ByBytes;

impl<K> Weighter<K, Cached> for ByBytes {
    fn weight(&self, _: &K, (bytes, _): &Cached) -> u64 {
        *bytes + 64
    }
}

/// Each restore starts a new store, so that readers of the old state keep their files.
pub(crate) struct Store {
    pub dir: PathBuf,
    cache: Mutex<Cache<(u64, TypeId), Cached, ByBytes>>,
    damage: OnceLock<(PathBuf, String)>,
    progress: watch::Sender<Progress>,
}

impl Store {
    pub fn create(dir: PathBuf, progress: watch::Sender<Progress>) -> Result<Arc<Self>, Error> {
        std::fs::create_dir(&dir)?;
        let cache = Mutex::new(Cache::with_weighter(4096, CACHE_BYTES, ByBytes));
        Ok(Arc::new(Self { dir, cache, damage: OnceLock::new(), progress }))
    }

    pub fn cached<T: Send + Sync + 'static>(
        &self,
        block: Block,
        read: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Arc<T>, Error> {
        let key = (block.checksum, TypeId::of::<T>());
        if let Some((_, value)) = self.cache.lock().get(&key) {
            return Ok(value.clone().downcast().expect("the key names the type"));
        }
        let value = Arc::new(read()?);
        self.cache.lock().insert(key, (block.plain_bytes, value.clone()));
        Ok(value)
    }

    /// Passes an error on, and remembers it if it is damage.
    pub fn note(&self, error: Error) -> Error {
        if let Error::Damaged { path, cause } = &error
            && self.damage.set((path.clone(), cause.clone())).is_ok()
        {
            tracing::error!(path = %path.display(), cause, "a ledger file is damaged");
            self.progress.send_modify(|progress| progress.damaged = true);
        }
        error
    }

    pub fn require_intact(&self) -> Result<(), Error> {
        self.damage.get().map_or(Ok(()), |(path, cause)| Err(Error::damaged(path, cause)))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // If this fails, the next start removes the folder.
        _ = std::fs::remove_dir(&self.dir);
    }
}

/// Gives a file that never changes a second name, or copies it if the file system can't.
pub(crate) fn link(from: &Path, to: &Path) -> Result<(), Error> {
    use std::io::ErrorKind::{CrossesDevices, NotFound, PermissionDenied, Unsupported};
    match std::fs::hard_link(from, to) {
        Err(error) if matches!(error.kind(), CrossesDevices | PermissionDenied | Unsupported) => {
            std::fs::copy(from, to)?;
            Ok(hopcheck_net::sync_file(to, &std::fs::File::open(to)?)?)
        }
        Err(error) if error.kind() == NotFound && !from.exists() => {
            Err(Error::damaged(from, "it is missing"))
        }
        other => Ok(other?),
    }
}
