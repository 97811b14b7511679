//! A short run of the promise check: each kind of fault once, under load.

use crate::harness::free_ports;
use hopcheck_promises::{Load, Mix, check, record_local, tamper};
use std::path::Path;
use std::time::Duration;

const LOAD: Load = Load { seed: 1, length: Duration::ZERO, haste: 1, mix: Mix::Full };

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_under_every_fault_and_every_check_can_fail() {
    let (mut dir, (port, _claim)) = (tempfile::tempdir().unwrap(), free_ports());
    // A failure leaves the record and the nodes' logs behind.
    dir.disable_cleanup(true);
    let hopcheck = Path::new(env!("CARGO_BIN_EXE_hopcheck"));
    let record = record_local(hopcheck, dir.path(), port, 3, LOAD).await.unwrap();
    record.write(&dir.path().join("record.jsonl")).unwrap();
    let report = check(&record);
    assert!(report.broken.is_empty(), "{report}see {}", dir.path().display());
    for path in ["relayed: connections without HTTP/2", "relayed: datagrams"] {
        assert!(report.counts[path] > 0, "{report}");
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
