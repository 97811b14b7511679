//! A running node finds the damage that a start would, and the start then mends it.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use tokio::time::timeout;

use crate::cluster::{Cluster, eventually, files_under};

async fn is_found_and_mended(damage: impl FnOnce(&Path) -> io::Result<()>) {
    let mut cluster = Cluster::start().await;
    cluster.write(10).await;
    cluster.settle().await;
    cluster.down(&["a"]).await;
    // No segment is purged.
    (cluster.config.log.scrub_every_s, cluster.config.log.snapshot_after_kib) = (1, 1024);
    cluster.up(&["a"]).await;
    cluster.settle().await;
    damage(&files_under(&cluster.data_dir("a").join("log/segments"))[0]).unwrap();
    let stopped = timeout(Duration::from_secs(120), cluster.log("a").failed()).await;
    assert!(stopped.expect("the damage wasn't found").to_string().contains("segment 0"));
    cluster.down(&["a"]).await;
    cluster.up(&["a"]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_sealed_segment_that_is_cut_short() {
    is_found_and_mended(|path| {
        let bytes = fs::read(path)?;
        fs::write(path, &bytes[..bytes.iter().rposition(|byte| *byte != 0).unwrap() / 2])
    })
    .await;
}

#[tokio::test]
async fn a_segment_that_is_missing() {
    is_found_and_mended(|path| fs::remove_file(path)).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_segment_that_cannot_be_read() {
    is_found_and_mended(|path| {
        // Nothing is mapped at address 0, so reading this gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", path.with_extension("new"))?;
        fs::rename(path.with_extension("new"), path)
    })
    .await;
}

#[tokio::test]
#[should_panic = "its log has grown"]
async fn known_issue_a_damaged_machine_keeps_every_entry_while_a_peer_is_down() {
    let mut cluster = Cluster::start().await;
    cluster.settle().await;
    cluster.down(&["c"]).await;
    let is_missed = || cluster.log("a").status().members.iter().any(|it| !it.reachable);
    eventually("c to be missed", || is_missed().then_some(())).await;
    *cluster.machine("a").2.lock() = true;
    cluster.write(3000).await;
    let status = || Some(cluster.log("a").status()).filter(|it| it.applied_index > 3000);
    let most_bytes = 10 * (cluster.config.log.snapshot_after_kib << 10);
    assert!(eventually("a's status", status).await.log_bytes < most_bytes, "its log has grown");
}
