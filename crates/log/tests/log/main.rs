//! The log through restarts and lost disks, over real sockets and files.

mod admin;
mod cluster;
mod scrub;

use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Cluster, copy_folder, eventually, files_under, flip_a_bit};
use hopcheck_log::{Admin, Choice, Condition, Deposed, LogError, StoppedNode, Term};

const ALL: &[&str] = &["a", "b", "c"];

/// Begins a new log on a stopped node, and names it in the cluster file.
fn choose<T>(
    cluster: &Cluster,
    name: &str,
    begin: impl FnOnce(&mut StoppedNode) -> Result<T, LogError>,
) -> Result<(), LogError> {
    let mut node = StoppedNode::open(&cluster.config, name)?;
    begin(&mut node)?;
    cluster.config.log_id.set(node.history().map(hopcheck_log::History::id));
    Ok(())
}

#[tokio::test]
async fn entries_outlast_snapshots_and_a_restart_of_all() {
    let mut cluster = Cluster::start().await;
    for _ in 0..10 {
        cluster.write(300).await;
    }
    // A write needs only two nodes, and a snapshot has only what its node has applied.
    cluster.settle().await;
    for name in ALL {
        let log = cluster.log(name);
        log.request_snapshot();
        eventually("the log to shrink", || (log.status().log_bytes < 200_000).then_some(())).await;
    }
    cluster.down(ALL).await;
    cluster.up(ALL).await;
    assert!(cluster.settle().await.len() > 3001);
}

#[tokio::test]
async fn a_rolling_restart_loses_nothing() {
    let mut cluster = Cluster::start().await;
    for _ in 0..3 {
        cluster.settle().await;
        let (leader, term) = cluster.leader().await;
        cluster.down(&[&leader]).await;
        cluster.write(400).await;
        assert!(cluster.leader().await.1 > term);
        cluster.up(&[&leader]).await;
    }
    cluster.settle().await;
}

#[tokio::test]
async fn a_leader_can_end_its_term_even_if_it_is_alone() {
    for names in [ALL, &["a"]] {
        let mut cluster = Cluster::of(names).await;
        cluster.write(10).await;
        let (leader, term) = cluster.leader().await;
        cluster.log(&leader).end_term(term);
        eventually("a later term", || cluster.leader_now().filter(|it| it.1 > term)).await;
        cluster.write(10).await;
        cluster.settle().await;
    }
}

#[tokio::test]
async fn another_term_can_neither_propose_nor_read() {
    let mut cluster = Cluster::start().await;
    let (leader, Term(term)) = cluster.leader().await;
    let (log, stray) = (cluster.log(&leader), Bytes::from("stray"));
    assert_eq!(log.propose(Term(term - 1), stray.clone()).await, Err(Deposed));
    assert_eq!(log.read_index(Term(term - 1)).await, Err(Deposed));
    assert!(!cluster.settle().await.contains(&stray));
    loop {
        let (leader, term) = cluster.leader().await;
        if let Ok(index) = cluster.log(&leader).read_index(term).await {
            break assert!(index >= 2);
        }
    }
}

/// `a` and `b` alone have the last entries. Then `a` is down, and `b` has forgotten them.
async fn spring_the_trap(forget: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::start().await;
    cluster.write(20).await;
    cluster.settle().await;
    cluster.down(&["b"]).await;
    copy_folder(&cluster.data_dir("b"), &cluster.data_dir("old-b"));
    cluster.up(&["b"]).await;
    cluster.settle().await;
    cluster.down(&["c"]).await;
    cluster.write(50).await;
    cluster.down(&["b", "a"]).await;
    forget(&cluster);

    cluster.up(&["b", "c"]).await;
    cluster.expect_waiting("b", "no answer yet from a,").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.leader_now(), None);
    cluster.up(&["a"]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_waits_for_the_one_that_knows() {
    spring_the_trap(|cluster| cluster.wipe("b")).await;
}

#[tokio::test]
async fn a_node_with_an_old_disk_waits_for_the_one_that_knows() {
    spring_the_trap(|cluster| {
        cluster.wipe("b");
        fs::rename(cluster.data_dir("old-b"), cluster.data_dir("b")).unwrap();
    })
    .await;
}

/// All three run on from old copies of their disks. Then `a` and `b` get their current ones back.
async fn leave_an_old_copy_in_place(run_on: impl AsyncFnOnce(&mut Cluster)) {
    let mut cluster = Cluster::start().await;
    cluster.settle().await;
    cluster.down(ALL).await;
    let folders: Vec<_> = ALL.iter().map(|name| cluster.data_dir(name)).collect();
    folders.iter().for_each(|folder| copy_folder(folder, &folder.with_extension("old")));
    cluster.up(ALL).await;
    cluster.write(20).await;
    cluster.settle().await;
    cluster.down(ALL).await;

    let acknowledged = std::mem::take(&mut cluster.acknowledged);
    for folder in &folders {
        fs::rename(folder, folder.with_extension("current")).unwrap();
        fs::rename(folder.with_extension("old"), folder).unwrap();
    }
    cluster.up(ALL).await;
    cluster.settle().await;
    run_on(&mut cluster).await;
    cluster.settle().await;
    cluster.down(ALL).await;

    cluster.acknowledged = acknowledged;
    for folder in &folders[..2] {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("current"), folder).unwrap();
    }
    cluster.up(ALL).await;
    let old = cluster.log("c");
    let is_left_out = eventually("c to join or to be left out", || {
        let status = old.status();
        let is_left_out = status.waiting_for.is_some_and(|why| why.contains("contradicts"));
        (is_left_out || status.caught_up).then_some(is_left_out)
    });
    assert!(is_left_out.await);
    cluster.write(1).await;
    cluster.down(&["c"]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn an_old_copy_that_has_purged_past_the_current_disks_leaves_them_alone() {
    leave_an_old_copy_in_place(async |cluster| write_past_snapshots(cluster).await).await;
}

#[tokio::test]
async fn so_does_one_that_caught_up_by_a_snapshot() {
    leave_an_old_copy_in_place(async |cluster| {
        cluster.down(&["c"]).await;
        cluster.wipe("c");
        write_past_snapshots(cluster).await;
        cluster.up(&["c"]).await;
    })
    .await;
}

async fn write_past_snapshots(cluster: &mut Cluster) {
    for _ in 0..40 {
        cluster.write(200).await;
    }
}

#[tokio::test]
async fn damaged_files_are_mended_from_peers() {
    let mut cluster = Cluster::start().await;
    cluster.write(1000).await;
    for part in ["log/snapshots", "log/segments"] {
        cluster.settle().await;
        let log = cluster.log("b");
        log.request_snapshot();
        eventually("a snapshot", || (log.status().snapshot_index > 0).then_some(())).await;
        cluster.down(&["b"]).await;
        for file in files_under(&cluster.data_dir("b").join(part)) {
            if fs::metadata(&file).unwrap().len() > 20 {
                flip_a_bit(&file, 20);
            }
        }
        cluster.up(&["b"]).await;
        assert!(!files_under(&cluster.data_dir("b").join("log/set-aside")).is_empty());
        cluster.settle().await;
        let log = cluster.log("b");
        eventually("the mending", || (log.status().condition == Condition::Whole).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn nodes_that_find_damage_at_once_stop_one_at_a_time() {
    let mut cluster = Cluster::start().await;
    cluster.settle().await;
    let [a, b] = ["a", "b"].map(|name| cluster.log(name));
    cluster.down(&["c"]).await;
    [&a, &b].iter().for_each(|log| log.note_damage("rot"));
    cluster.write(10).await;
    cluster.up(&["c"]).await;
    let [first, second] = tokio::select! {
        _ = a.failed() => ["a", "b"],
        _ = b.failed() => ["b", "a"],
        never = eventually("one to stop", || None) => never,
    };
    cluster.write(10).await;
    cluster.up(&[first]).await;
    let log = cluster.log(second);
    tokio::select! {
        _ = log.failed() => cluster.up(&[second]).await,
        () = eventually("the other to stop", || None) => {}
    }
    cluster.settle().await;
}

#[tokio::test]
async fn a_sole_node_stops_for_damage_that_its_own_log_can_mend() {
    let mut cluster = Cluster::of(&["a"]).await;
    cluster.write(1000).await;
    let log = cluster.log("a");
    log.note_damage("rot");
    tokio::select! {
        _ = log.failed() => cluster.up(&["a"]).await,
        () = eventually("it to stop", || None) => {}
    }
    cluster.settle().await;
}

#[tokio::test]
async fn an_interrupted_snapshot_is_taken_later() {
    let mut cluster = Cluster::start().await;
    cluster.settle().await;
    *cluster.machine("b").1.lock() = 2;
    let log = cluster.log("b");
    eventually("a snapshot", || {
        log.request_snapshot();
        (log.status().snapshot_index > 0).then_some(())
    })
    .await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_backup_that_meets_damage_stops_that_leader_and_comes_from_the_next() {
    for spoil in [|file: &Path| flip_a_bit(file, 9), |file: &Path| fs::remove_file(file).unwrap()] {
        let mut cluster = Cluster::start().await;
        cluster.write(10).await;
        let admin = Admin::new(&cluster.config, "admin").unwrap();
        // With nothing new, the next backup of the same leader is of the same snapshot.
        let mut tries = 0..;
        let (leader, backup) = loop {
            let backup = cluster.data_dir(&format!("backup{}", tries.next().unwrap()));
            let before = cluster.leader().await;
            admin.backup(&backup.with_extension("first"), |_, _| {}).await.unwrap();
            let files = files_under(&cluster.data_dir(&before.0).join("log/snapshots"));
            files.iter().filter(|file| file.ends_with("entries")).for_each(|file| spoil(file));
            admin.backup(&backup, |_, _| {}).await.unwrap();
            let stopped = tokio::time::timeout(Duration::from_secs(30), async {
                cluster.log(&before.0).failed().await
            });
            if let Ok(error) = stopped.await {
                assert!(error.to_string().contains("entries"), "{error}");
                break (before.0, backup);
            }
            assert_ne!(cluster.leader().await, before, "it has gone on with a damaged snapshot");
        };
        assert!(backup.join("manifest").exists());
        cluster.up(&[&leader]).await;
        cluster.settle().await;
    }
}

#[tokio::test]
async fn two_lost_disks_stop_the_log_until_it_is_recovered() {
    let mut cluster = Cluster::start().await;
    cluster.write(700).await;
    cluster.settle().await;
    cluster.down(ALL).await;
    cluster.wipe("b");
    cluster.wipe("c");
    cluster.up(ALL).await;
    cluster.expect_waiting("a", "the data of b and c is empty or damaged").await;
    assert!(matches!(StoppedNode::open(&cluster.config, "a"), Err(LogError::Locked(_))));
    cluster.down(&["a", "b"]).await;
    assert!(StoppedNode::open(&cluster.config, "b").unwrap().recover(Choice::default()).is_err());
    choose(&cluster, "a", |node| node.recover(Choice::default())).unwrap();
    cluster.up(&["a", "b"]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_node_that_missed_a_recovery_gives_up_its_own_history() {
    let mut cluster = Cluster::start().await;
    cluster.write(10).await;
    cluster.settle().await;
    cluster.down(&["a"]).await;
    let kept = cluster.acknowledged.len();
    cluster.write(1000).await;
    cluster.down(&["b", "c"]).await;
    let given_up = cluster.acknowledged.split_off(kept);

    choose(&cluster, "a", |node| {
        node.recover(Choice { gone: vec!["c".into()], ..Choice::default() })
    })
    .unwrap();
    cluster.up(&["a", "b"]).await;
    cluster.write(10).await;
    cluster.up(&["c"]).await;
    assert!(!cluster.settle().await.iter().any(|entry| given_up.contains(entry)));
}

#[tokio::test]
async fn a_backup_restores_into_another_cluster() {
    let mut first = Cluster::start().await;
    first.write(500).await;
    let backup = first.data_dir("backup");
    let admin = Admin::new(&first.config, "admin").unwrap();
    admin.backup(&backup, |_, _| {}).await.unwrap();
    assert!(admin.backup(&backup, |_, _| {}).await.is_err(), "it overwrote a backup");

    let mut second = Cluster::start().await;
    second.settle().await;
    second.down(ALL).await;
    let restore =
        |cluster: &Cluster| choose(cluster, "c", |node| node.restore(&backup, Choice::default()));
    assert!(restore(&second).unwrap_err().to_string().contains("holds a log already"));
    second.wipe("c");
    flip_a_bit(&backup.join("files/entries"), 9);
    assert!(restore(&second).unwrap_err().to_string().contains("fails its checksum"));
    flip_a_bit(&backup.join("files/entries"), 9);
    restore(&second).unwrap();
    second.acknowledged = first.acknowledged.clone();
    second.up(ALL).await;
    second.settle().await;
}

#[tokio::test]
async fn a_restore_that_was_cut_short_is_undone() {
    let mut cluster = Cluster::start().await;
    cluster.write(10).await;
    let backup = cluster.data_dir("backup");
    Admin::new(&cluster.config, "admin").unwrap().backup(&backup, |_, _| {}).await.unwrap();
    cluster.down(ALL).await;
    cluster.wipe("c");
    StoppedNode::open(&cluster.config, "c").unwrap().restore(&backup, Choice::default()).unwrap();
    // Its last write is torn.
    let segment = files_under(&cluster.data_dir("c").join("log/segments")).pop().unwrap();
    let bytes = fs::read(&segment).unwrap();
    fs::write(segment, &bytes[..bytes.iter().rposition(|byte| *byte != 0).unwrap()]).unwrap();

    let node = StoppedNode::open(&cluster.config, "c").unwrap();
    assert_eq!((node.holdings(), node.voters()), (None, Vec::new()));
    drop(node);
    choose(&cluster, "c", |node| node.restore(&backup, Choice::default())).unwrap();
    cluster.up(ALL).await;
    cluster.settle().await;
}

#[tokio::test]
async fn nodes_are_replaced_while_the_log_runs() {
    let mut cluster = Cluster::start().await;
    for new in ["d", "e"] {
        cluster.write(600).await;
        cluster.settle().await;
        let (old, _) = cluster.leader().await;
        let is_dead = new == "d";
        if is_dead {
            cluster.down(&[&old]).await;
        }
        cluster.config.nodes.retain(|node| node.name != old);
        cluster.list(new).await;
        cluster.up(&[new]).await;
        let admin = Admin::new(&cluster.config, "admin").unwrap();
        let (changed, ()) = tokio::join!(admin.set_members(), cluster.write(100));
        changed.unwrap();
        if !is_dead {
            cluster.down(&[&old]).await;
        }
    }
    cluster.settle().await;
    let names: Vec<_> = cluster.config.nodes.iter().map(|node| node.name.clone()).collect();
    let members = cluster.log("e").status().members;
    assert_eq!(members.iter().map(|member| member.name.clone()).collect::<Vec<_>>(), names);
    cluster.down(&[&names[0]]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_folder_of_another_node_or_cluster_is_refused() {
    let mut cluster = Cluster::start().await;
    cluster.down(ALL).await;
    cluster.wipe("b");
    copy_folder(&cluster.data_dir("a"), &cluster.data_dir("b"));
    let refusal = cluster.try_up("b").await.unwrap_err().to_string();
    assert!(refusal.contains("belongs to node `a` of cluster `test`"), "{refusal}");
    cluster.config.cluster = "other".into();
    assert!(cluster.try_up("a").await.is_err());
}
