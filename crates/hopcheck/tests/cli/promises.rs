//! A short run of the promise check: each kind of fault once, under load, and the set scenes.

use crate::harness::free_ports;
use hopcheck_promises::{Load, Mix, Record, check, record_local, record_scenes, tamper};
use std::path::Path;
use std::time::Duration;

const LOAD: Load = Load { seed: 1, length: Duration::ZERO, haste: 1, mix: Mix::Full };

/// Demands that the record is sound, has some of each of `counts`, and has every lie caught.
async fn check_and_tamper(
    make: impl AsyncFnOnce(&Path, &Path, u16) -> anyhow::Result<Record>,
    counts: [&str; 2],
) {
    let (mut dir, (port, _claim)) = (tempfile::tempdir().unwrap(), free_ports());
    // A failure leaves the record and the nodes' logs behind.
    dir.disable_cleanup(true);
    let record = make(Path::new(env!("CARGO_BIN_EXE_hopcheck")), dir.path(), port).await.unwrap();
    record.write(&dir.path().join("record.jsonl")).unwrap();
    let report = check(&record);
    assert!(report.broken.is_empty(), "{report}see {}", dir.path().display());
    for what in counts {
        assert!(report.counts[what] > 0, "{report}");
    }
    for (lie, promise, is_caught) in tamper(&record) {
        assert!(
            is_caught,
            "the check of {promise:?} didn't see that {lie}: {}",
            dir.path().display()
        );
    }
    dir.disable_cleanup(false);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_under_every_fault_and_every_check_can_fail() {
    let make =
        async |hopcheck: &Path, dir: &Path, port| record_local(hopcheck, dir, port, 3, LOAD).await;
    check_and_tamper(make, ["relayed: connections without HTTP/2", "relayed: datagrams"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_call_of_the_scenes_has_its_one_answer_and_no_late_copy_alters_anything() {
    let make =
        async |hopcheck: &Path, dir: &Path, port| record_scenes(hopcheck, dir, port, 3).await;
    check_and_tamper(make, ["scenes: late copies", "fault: the leader dies in mid-answer"]).await;
}
