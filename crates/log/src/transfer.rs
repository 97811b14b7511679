//! Sending a snapshot's files over a link, to a node that is far behind or into a backup.
//!
//! The receiver has the manifest already. It says which files it lacks, and gets their bytes in
//! order, in chunks. Both ends check each file, so damage is neither spread nor taken in.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopcheck_net::{Frame, Link, LinkError};
use tokio::time::timeout;

use crate::error::damaged;
use crate::host::{Lane, SharedHost};
use crate::replica::Replica;
use crate::snapshot::{FileSum, Manifest, Snapshot, as_damage, file_path};

const CHUNK_BYTES: u64 = 1 << 20;
/// Syncing as it goes keeps a large transfer from stalling the syncs of the log on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;
const STALL: Duration = Duration::from_secs(10);

async fn unless_stalled<T>(step: impl Future<Output = Result<T, LinkError>>) -> io::Result<T> {
    let broken = |cause: String| io::Error::new(io::ErrorKind::ConnectionAborted, cause);
    let ended = timeout(STALL, step).await.map_err(|_| broken("the peer has stalled".into()))?;
    ended.map_err(|error| broken(error.to_string()))
}

/// Whether a transfer has failed because of its link or its other end.
pub(crate) fn is_broken_off(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionAborted
}

/// Breaks off if this node's own copy is damaged, and notes that.
pub(crate) async fn send(
    replica: &Replica,
    snapshot: &Snapshot,
    link: &mut Link,
) -> io::Result<()> {
    let sent = send_files(&replica.host, snapshot, link).await;
    sent.inspect_err(|error| _ = replica.shared.damage.note_if_damage(error))
}

async fn send_files(host: &SharedHost, snapshot: &Snapshot, link: &mut Link) -> io::Result<()> {
    let wanted: Vec<String> = unless_stalled(link.receiver.recv()).await?;
    for name in wanted {
        let unlisted = || io::Error::other(format!("the snapshot has no file {name}"));
        let sum = snapshot.manifest.files.get(&name).ok_or_else(unlisted)?;
        let file = File::open(file_path(&snapshot.place.path, &name)?);
        let file = Arc::new(file.map_err(|error| as_damage(&name, error))?);
        let mut hasher = crc32fast::Hasher::new();
        for offset in (0..sum.bytes).step_by(CHUNK_BYTES as usize) {
            let (file, length) = (file.clone(), CHUNK_BYTES.min(sum.bytes - offset));
            let read = move || {
                let mut chunk = Vec::with_capacity(length as usize);
                file.take(length).read_to_end(&mut chunk).map(|_| Bytes::from(chunk))
            };
            let chunk = host.offload(Lane::Background, read).await;
            let chunk = chunk.map_err(|error| as_damage(&name, error))?;
            hasher.update(&chunk);
            let is_last = offset + length == sum.bytes;
            if chunk.len() as u64 != length || is_last && hasher.clone().finalize() != sum.crc32 {
                return Err(damaged(format!("snapshot file {name} fails its checksum")));
            }
            link.sender.feed_frame(&Frame::from(chunk));
            unless_stalled(link.sender.flush()).await?;
        }
    }
    Ok(())
}

/// Fills and completes `folder`. Files that `have` holds too are linked instead of sent.
pub(crate) async fn receive(
    host: &SharedHost,
    manifest: &Manifest,
    folder: &Path,
    have: Option<Arc<Snapshot>>,
    link: &mut Link,
    mut progress: impl FnMut(u64),
) -> io::Result<()> {
    let (listed, target) = (manifest.clone(), folder.to_path_buf());
    let link_known = move || {
        let mut wanted = Vec::new();
        for (name, sum) in listed.files {
            match have.as_ref().filter(|have| have.manifest.files.get(&name) == Some(&sum)) {
                Some(have) => fs::hard_link(have.files().join(&name), file_path(&target, &name)?)?,
                None => wanted.push(name),
            }
        }
        Ok(wanted)
    };
    let wanted = host.offload(Lane::Background, link_known).await?;
    unless_stalled(link.sender.send(&wanted)).await?;

    let mut linked = manifest.files.clone();
    for name in wanted {
        let sum = linked.remove(&name).expect("it is in the manifest");
        let path = file_path(folder, &name)?;
        let target = Arc::new((File::create(&path)?, path));
        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), 0);
        while offset < sum.bytes {
            let chunk = unless_stalled(link.receiver.recv_frame()).await?.bytes().clone();
            hasher.update(&chunk);
            let end = offset + chunk.len() as u64;
            progress(end - offset);
            let (disk, target) = (host.clone(), target.clone());
            let write = move || {
                let (file, path) = &*target;
                disk.write(path, file, offset, &chunk)?;
                let is_due = end >= sum.bytes || end.is_multiple_of(SYNC_EVERY_BYTES);
                if is_due { disk.sync(path, file) } else { Ok(()) }
            };
            host.offload(Lane::Background, write).await?;
            offset = end;
        }
        if offset != sum.bytes || hasher.finalize() != sum.crc32 {
            return Err(io::Error::other(format!("snapshot file {name} arrived damaged")));
        }
    }
    let (disk, manifest, folder) = (host.clone(), manifest.clone(), folder.to_path_buf());
    let complete = move || {
        // The sender wouldn't have waited for this.
        FileSum::check_all(&folder, &linked)?;
        manifest.write(&disk, &folder)
    };
    host.offload(Lane::Background, complete).await
}
