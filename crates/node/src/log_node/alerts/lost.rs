//! Carries the outbox across a restore or a recovery, which loses the log's own latest copy.
//!
//! Every log node keeps one beside its log, in a file for each generation. When the log goes on in
//! another generation, it hands the file to the leader, which takes its alerts over.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use hopcheck_faults::{Outbox, stored};
use hopcheck_log::Leadership;
use hopcheck_net::{Link, Transport};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::OUTBOX_BLOB;
use crate::log_node::LogNode;
use crate::process::blocking;

/// Takes a stored outbox, and answers once its alerts are in the log.
pub const SERVICE: &str = "lost-alerts";
const FILE_PREFIX: &str = "outbox-";
const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(30);

/// An outbox of another generation, and who waits for it to be taken in.
pub type Handover = (Outbox, oneshot::Sender<()>);

pub async fn follow(node: &LogNode, transport: &Transport) -> Infallible {
    tokio::select! {
        biased;
        never = keep_copies(node) => never,
        never = hand_over_copies(node, transport) => never,
    }
}

/// Writes the outbox to its generation's file, unless that is the copy which was `written` last.
pub async fn keep_copy(node: &LogNode, written: &mut Option<Bytes>) {
    // Read first, so that no restored outbox replaces the file of the generation before.
    let outbox = node.ledger.head().blobs.get(OUTBOX_BLOB).cloned();
    let Some(outbox) = outbox.filter(|it| written.as_ref() != Some(it)) else { return };
    let Some((folder, generation)) = whereabouts(node) else { return };
    *written = Some(outbox.clone());
    let path = folder.join(format!("{FILE_PREFIX}{generation}"));
    if let Ok(Err(error)) = blocking(move || write(&path, &outbox)).await {
        tracing::warn!(%error, "can't keep a copy of the alerts beside the log");
    }
}

pub async fn serve(node: Arc<LogNode>, mut link: Link) -> anyhow::Result<()> {
    let bytes: Bytes = link.receiver.recv().await?;
    take(&node, bytes).await?;
    Ok(link.sender.send(&()).await?)
}

async fn keep_copies(node: &LogNode) -> Infallible {
    let mut written = None;
    loop {
        keep_copy(node, &mut written).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn hand_over_copies(node: &LogNode, transport: &Transport) -> Infallible {
    let mut done = None;
    loop {
        if let Some((folder, generation)) = whereabouts(node).filter(|it| Some(it.1) != done) {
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
    for (path, bytes) in blocking(move || others(&folder, generation)).await?? {
        let leadership = node.log.leadership().borrow().clone();
        if let Leadership::Following(leader) = leadership {
            let mut link = transport.connect(&leader, SERVICE).await?;
            link.sender.send(&bytes).await?;
            link.receiver.recv::<()>().await?;
        } else {
            take(node, bytes).await?;
        }
        blocking(move || fs::remove_file(path)).await??;
    }
    Ok(())
}

async fn take(node: &LogNode, bytes: Bytes) -> anyhow::Result<()> {
    let Some(outbox) = blocking(move || stored::decode(&bytes)).await? else {
        tracing::warn!("a log node's copy of the alerts is damaged, and is passed over");
        return Ok(());
    };
    let office = node.office.borrow().clone().context("this node doesn't lead")?;
    let (giver, taken) = oneshot::channel();
    office.desk.delivery.lost.lock().push((outbox, giver));
    tokio::select! {
        biased;
        taken = taken => Ok(taken?),
        () = office.ended() => anyhow::bail!("this node no longer leads"),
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
    let draft = path.with_file_name("outbox.new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)
}

fn others(folder: &Path, own: u64) -> io::Result<Vec<(PathBuf, Bytes)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let number = path.file_name().and_then(|it| it.to_str()?.strip_prefix(FILE_PREFIX));
        if number.and_then(|it| it.parse::<u64>().ok()).is_some_and(|it| it != own) {
            found.push((path.clone(), fs::read(path)?.into()));
        }
    }
    Ok(found)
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
    let bytes = fs::read(path).unwrap();
    assert!(bytes == [1; 1 << 16] || bytes == [2; 1 << 8]);
}
