//! Reads all of a node's files now and then, so that damage is mended while the peers' copies are good.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::error::damaged;
use crate::host::Lane;
use crate::replica::Replica;
use crate::snapshot::{FileSum, Manifest, as_damage, file_path};
use crate::store::{Extent, is_intact, numbered};

/// Slow enough to leave the disk to the log. The default `max_mib` takes nine minutes.
const CHUNK_BYTES: u64 = 1 << 20;
const CHUNK_REST: Duration = Duration::from_millis(32);

pub(crate) async fn scrub(replica: &Replica) -> Infallible {
    let (every, damage) =
        (Duration::from_secs(replica.config.log.scrub_every_s), &replica.shared.damage);
    // Nodes that started together aren't busy with this at the same moment.
    sleep(every.saturating_add(every / 256 * (replica.id % 64) as u32)).await;
    while !damage.is_found() {
        // The machine's newer files are checked as they join a snapshot.
        replica.shared.wants_snapshot.store(true, Ordering::Relaxed);
        if let Err(error) = check_files(replica).await
            && !damage.note_if_damage(&error)
        {
            tracing::warn!(%error, "can't check this node's files");
        }
        sleep(every).await;
    }
    std::future::pending().await
}

/// Checks all that a start would read.
pub(crate) async fn check_files(replica: &Replica) -> io::Result<()> {
    check_snapshot(replica).await.and(check_segments(replica).await)
}

async fn check_snapshot(replica: &Replica) -> io::Result<()> {
    let Some(first) = replica.snapshots.current() else { return Ok(()) };
    let names = Vec::from_iter(first.manifest.files.keys().cloned());
    let read_manifest = move || Manifest::read(&first.place.path);
    replica.host.offload(Lane::Background, read_manifest).await?;
    // Each is taken from the latest snapshot, so that none that retention has dropped is held.
    for name in names {
        let Some(snapshot) = replica.snapshots.current() else { break };
        let Some(&wanted) = snapshot.manifest.files.get(&name) else { continue };
        let found = sum_slowly(replica, &file_path(&snapshot.place.path, &name)?).await;
        if found.map_err(|error| as_damage(&name, error))? != wanted {
            return Err(damaged(format!("snapshot file {name} fails its checksum")));
        }
    }
    Ok(())
}

async fn sum_slowly(replica: &Replica, path: &Path) -> io::Result<FileSum> {
    let path = path.to_owned();
    let file = Arc::new(replica.host.offload(Lane::Background, move || open_cold(&path)).await?);
    let (mut hasher, mut bytes) = (crc32fast::Hasher::new(), 0);
    loop {
        let file = file.clone();
        let read = move || {
            let mut chunk = Vec::new();
            let length = file.take(CHUNK_BYTES).read_to_end(&mut chunk)? as u64;
            hasher.update(&chunk);
            Ok((hasher, length))
        };
        let length;
        (hasher, length) = replica.host.offload(Lane::Background, read).await?;
        bytes += length;
        if length < CHUNK_BYTES {
            return Ok(FileSum { bytes, crc32: hasher.finalize() });
        }
        sleep(CHUNK_REST).await;
    }
}

async fn check_segments(replica: &Replica) -> io::Result<()> {
    let folder = replica.root.join("segments");
    for (Extent { number, length, .. }, is_sealed) in replica.store.extents().await? {
        let (path, name) = (numbered(&folder, number), format!("segment {number}"));
        let check = move || match open_cold(&path).and_then(|_| fs::read(&path)) {
            Err(error) => Err(as_damage(&name, error)),
            Ok(bytes) if is_intact(&bytes, length, is_sealed)? => Ok(()),
            Ok(_) => Err(damaged(format!("{name} is damaged"))),
        };
        let checked = replica.host.offload(Lane::Background, check).await;
        // It may have been purged since.
        if checked.is_err() && replica.store.extents().await?.iter().any(|it| it.0.number == number)
        {
            return checked;
        }
        sleep(8 * CHUNK_REST).await;
    }
    Ok(())
}

/// What the kernel has cached says nothing of the disk.
fn open_cold(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).ok();
    Ok(file)
}
