//! Carries the cluster's time over a restart of all log nodes, if their machines stay up.
//!
//! A new leader that is handed no time can't tell late reports from clocks that have been set meanwhile.
//! So each node notes how the last leader's time stands to its machine's boot clock, which nobody sets.
//! The note means nothing after a reboot, so it is never synced.

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use hopcheck_net::simulation;
use hopcheck_uplink::{Steady, ToldTime};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::log_node::LogNode;
use crate::process::blocking;

const FILE: &str = "time";
const WRITE_EVERY: Duration = Duration::from_millis(500);
/// Clocks drift, and other leaders may have come and gone.
const MOST_AGE_US: u64 = 120_000_000;

#[derive(Serialize, Deserialize)]
struct NotedTime {
    boot_id: String,
    boot_us: u64,
    cluster_us: u64,
    note: Vec<u8>,
}

/// This boot's id, and its clock.
fn boot() -> Option<(String, u64)> {
    (!simulation::is_active()).then_some(())?;
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let since = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
    Some((id, since.as_micros() as u64))
}

/// The time that this node last knew of, held against `clock`.
pub fn read(folder: &Path, clock: Steady) -> Option<ToldTime> {
    let noted: NotedTime = postcard::from_bytes(&std::fs::read(folder.join(FILE)).ok()?).ok()?;
    let ((boot_id, boot_us), now_us) = (boot()?, clock.now_us());
    let age_us = boot_us.checked_sub(noted.boot_us).filter(|&it| it <= MOST_AGE_US)?;
    let ahead_us = noted.cluster_us.checked_add(age_us)?.checked_signed_diff(now_us)?;
    (boot_id == noted.boot_id).then_some(ToldTime { ahead_us, note: noted.note })
}

pub async fn keep(node: &LogNode) -> Infallible {
    loop {
        if let Some((boot_id, boot_us)) = boot()
            && let Some((cluster_us, note)) = node.presence.told_now()
        {
            let noted = NotedTime { boot_id, boot_us, cluster_us, note };
            let bytes = postcard::to_stdvec(&noted).expect("it is plain data");
            let (path, draft) = (node.data_dir.join(FILE), node.data_dir.join("time.new"));
            // Without it, the next leader only has more doubts.
            let write = move || {
                let mut options = File::options();
                options.write(true).create(true).truncate(true).mode(0o600);
                options.open(&draft)?.write_all(&bytes)?;
                std::fs::rename(draft, path)
            };
            drop(blocking(write).await);
        }
        tokio::time::sleep(WRITE_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_shows_that_the_clock_was_set_unless_it_is_of_another_boot() {
        let (folder, clock) = (tempfile::tempdir().unwrap(), Steady::default());
        let ahead_s = |id: &str| {
            let (boot_us, cluster_us) = (boot().unwrap().1, clock.now_us() + 3_600_000_000);
            let noted = NotedTime { boot_id: id.into(), boot_us, cluster_us, note: Vec::new() };
            std::fs::write(folder.path().join(FILE), postcard::to_stdvec(&noted).unwrap()).unwrap();
            read(folder.path(), clock).map(|it| it.ahead_us / 1_000_000)
        };
        assert!(ahead_s(&boot().unwrap().0).is_some_and(|it| it.abs_diff(3600) < 60));
        assert_eq!(ahead_s("another"), None);
    }
}
