//! Carries the outbox and the pages across a restore or a recovery, which loses the log's own latest copies.
//!
//! Every log node keeps them beside its log, in a file for each generation. When the log goes on in
//! another generation, it hands the files to the leader, which takes their alerts and debts over.
//! A drill does neither, so its folders keep just what the real log left there.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use hopcheck_faults::stored;
use hopcheck_log::LeaderState;
use hopcheck_net::{Link, Transport, replace_privately};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::OUTBOX_BLOB;
use crate::log_node::{LogNode, pages, restores};
use crate::process::blocking;

/// Takes a blob's name and its copy, and answers once what that holds is in the log.
pub const SERVICE: &str = "lost-alerts";
/// Each is kept in a file called `NAME-GENERATION`. The debts go first, so that no alert ends for lack of them.
const BLOBS: [&str; 2] = [pages::BLOB, OUTBOX_BLOB];
/// Comes between a blob and its checksum. Files of release 0.7.0 and earlier end before it.
const TRAILER: &[u8] = b"checksum";
const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(30);

/// A copy from another generation, and who waits for it to be taken in.
pub type Handover<T> = (T, oneshot::Sender<()>);

pub async fn follow(node: &LogNode, transport: &Transport) -> Infallible {
    tokio::select! {
        biased;
        never = keep_copying(node) => never,
        never = hand_over_copies(node, transport) => never,
    }
}

/// Writes each blob to its generation's file, unless that is the copy which was `written` last.
pub async fn keep_copies(node: &LogNode, written: &mut BTreeMap<&'static str, Bytes>) {
    for name in BLOBS {
        // Read first, so that no restored blob replaces the file of the generation before.
        let head = node.ledger.head();
        let blob = head.blobs.get(name).filter(|_| !restores::is_drill_in(&head));
        let blob = blob.filter(|&it| written.get(name) != Some(it)).cloned();
        let Some((blob, (folder, generation))) = blob.zip(whereabouts(node)) else { continue };
        written.insert(name, blob.clone());
        let path = folder.join(format!("{name}-{generation}"));
        if let Ok(Err(error)) = blocking(move || write(&path, &blob)).await {
            tracing::warn!(%error, "can't keep a copy of the alerts beside the log");
        }
    }
}

pub async fn serve(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let (name, bytes): (String, Bytes) = link.receiver.recv().await?;
    take(&node, &name, bytes).await?;
    Ok(link.sender.send(&()).await?)
}

async fn keep_copying(node: &LogNode) -> Infallible {
    let mut written = BTreeMap::new();
    loop {
        keep_copies(node, &mut written).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn hand_over_copies(node: &LogNode, transport: &Transport) -> Infallible {
    let mut done = None;
    loop {
        if let Some((folder, generation)) = whereabouts(node).filter(|it| Some(it.1) != done)
            && !restores::is_drill(node)
        {
            match timeout(PATIENCE, hand_over(node, transport, folder, generation)).await {
                Ok(Ok(())) => done = Some(generation),
                Ok(Err(error)) => tracing::debug!(%error, "lost alerts weren't handed over yet"),
                Err(_) => {}
            }
        }
        sleep(RETRY).await;
    }
}

async fn hand_over(
    node: &LogNode,
    transport: &Transport,
    folder: PathBuf,
    generation: u64,
) -> anyhow::Result<()> {
    for (name, path) in blocking(move || others(&folder, generation)).await?? {
        let own = path.clone();
        let bytes = Bytes::from(blocking(move || read(&own)).await??);
        let leadership = node.log.leadership().borrow().clone();
        if let LeaderState::Following(leader) = leadership {
            let mut link = transport.connect(&leader, SERVICE).await?;
            link.sender.send(&(name, bytes)).await?;
            link.receiver.recv::<()>().await?;
        } else {
            take(node, name, bytes).await?;
        }
        blocking(move || fs::remove_file(path)).await??;
    }
    Ok(())
}

async fn take(node: &LogNode, name: &str, bytes: Bytes) -> anyhow::Result<()> {
    let leadership = node.leadership.borrow().clone().context("this node doesn't lead")?;
    anyhow::ensure!(!restores::is_drill(node), "this cluster is a drill");
    let (giver, taken) = oneshot::channel();
    let is_whole = if name == OUTBOX_BLOB {
        let outbox = blocking(move || stored::decode(&bytes)).await?;
        outbox.map(|it| leadership.desk.delivery.lost.lock().push((it, giver))).is_some()
    } else {
        let pages = blocking(move || stored::decode(&bytes)).await?;
        pages.map(|it| leadership.desk.pager.hand_over(it, giver)).is_some()
    };
    if !is_whole {
        tracing::warn!("a log node's copy of the alerts is damaged, and is passed over");
        return Ok(());
    }
    tokio::select! {
        biased;
        taken = taken => Ok(taken?),
        () = leadership.ended() => anyhow::bail!("this node no longer leads"),
    }
}

/// The node's folder and the log's generation. `None` while its ledger may be behind or set aside.
fn whereabouts(node: &LogNode) -> Option<(PathBuf, u64)> {
    let status = Some(node.log.status()).filter(|it| it.has_recovered)?;
    Some((node.config.node(&node.name).ok()?.data_dir.clone()?, status.generation()))
}

/// It has the webhooks' URLs, which other users may not read.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // The last copy at a stop may overlap a routine one.
    static DRAFT: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _turn = DRAFT.lock();
    replace_privately(path, &[bytes, TRAILER, &xxh3_64(bytes).to_le_bytes()].concat())
}

/// A damaged copy reads as an empty one, which the leader passes over.
fn read(path: &Path) -> io::Result<Vec<u8>> {
    let file = fs::read(path)?;
    let parts =
        file.split_last_chunk().and_then(|(rest, sum)| Some((rest.strip_suffix(TRAILER)?, sum)));
    Ok(match parts {
        Some((bytes, sum)) if xxh3_64(bytes).to_le_bytes() == *sum => bytes.to_vec(),
        Some(_) => Vec::new(),
        None => file,
    })
}

/// The blob and the generation that a file of this name is a copy of.
fn copy_named(file: &str) -> Option<(&'static str, u64)> {
    let (name, generation) = file.rsplit_once('-')?;
    Some((BLOBS.into_iter().find(|it| *it == name)?, generation.parse().ok()?))
}

pub fn is_copy(file: &str) -> bool {
    copy_named(file).is_some()
}

/// The files of other generations, each with its blob's name.
fn others(folder: &Path, own: u64) -> io::Result<Vec<(&'static str, PathBuf)>> {
    let paths: Vec<PathBuf> =
        fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
    let other = |path: PathBuf| {
        let (name, generation) = copy_named(path.file_name()?.to_str()?)?;
        (generation != own).then_some((name, path))
    };
    let mut others = Vec::from_iter(paths.into_iter().filter_map(other));
    others.sort_by_key(|(name, _)| BLOBS.iter().position(|it| it == name));
    Ok(others)
}

#[test]
fn two_copies_at_once_leave_one_of_them_whole() {
    let folder = tempfile::tempdir().unwrap();
    let path = &folder.path().join("copy");
    std::thread::scope(|scope| {
        for copy in [vec![1; 1 << 16], vec![2; 1 << 8]] {
            scope.spawn(move || (0..100).for_each(|_| write(path, &copy).unwrap()));
        }
    });
    let bytes = read(path).unwrap();
    assert!(bytes == [1; 1 << 16] || bytes == [2; 1 << 8]);
}

#[test]
fn a_damaged_copy_is_passed_over_and_one_without_a_checksum_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let path = &folder.path().join("copy");
    write(path, b"alerts").unwrap();
    let mut bytes = fs::read(path).unwrap();
    bytes[2] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(read(path).unwrap(), b"");
    fs::write(path, "alerts of an earlier release").unwrap();
    assert_eq!(read(path).unwrap(), b"alerts of an earlier release");
}
