//! What a running node does about damage to its files, whoever has found it.
//!
//! It goes on voting, which is safe: its vote and entries are in memory, new ones are synced as ever,
//! and a start that can't read them back counts the disk as lost. Every read of a file is checked, so
//! nothing damaged is served or sent. It leads only if no healthy peer can.
//!
//! It mends itself as at any start, which takes it out of the log until its peers have answered and
//! it has caught up. So it stops for that only while all the other voters are whole.

use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::error::is_damage;
use crate::folder::Mark;
use crate::host::Lane;
use crate::replica::Replica;
use crate::scrub::check_files;
use crate::{Condition, LogError};

const REST: Duration = Duration::from_millis(500);

/// What has been found since the folder was opened.
#[derive(Default)]
pub(crate) struct Damage {
    first: Mutex<Option<String>>,
    /// Set once the machine has failed to write a snapshot because of it.
    pub prevents_snapshots: AtomicBool,
}

impl Damage {
    pub fn note(&self, damage: impl Display) {
        self.first.lock().get_or_insert_with(|| {
            tracing::error!(%damage, "this node will stop to be mended, once all its peers are whole");
            damage.to_string()
        });
    }

    /// Notes an error if it is damage, and says whether it was.
    pub fn note_if_damage(&self, error: &io::Error) -> bool {
        is_damage(error).then(|| self.note(error)).is_some()
    }

    pub fn is_found(&self) -> bool {
        self.first.lock().is_some()
    }

    pub fn forget(&self) {
        self.first.lock().take();
        self.prevents_snapshots.store(false, Ordering::Relaxed);
    }
}

/// Returns only once damage has been found, and a restart would mend it.
pub(crate) async fn await_mending(replica: &Replica) -> LogError {
    let mut is_log_whole = None;
    loop {
        let found = replica.shared.damage.first.lock().clone();
        // Two nodes that find damage at once hear of each other's before either decides.
        sleep(REST).await;
        let Some(damage) = found.filter(|_| has_turn(replica)) else { continue };
        if has_donors(replica) {
            // If this fails, so does a start that can't read a file.
            let folder = replica.snapshots.folder.clone();
            _ = replica.host.offload(Lane::Background, move || folder.mark(Mark::HasDonors)).await;
            return LogError::stopped(damage);
        }
        if is_log_whole == Some(true) {
            return LogError::stopped(damage);
        }
        // The machine's files that are in no snapshot yet are made again from the node's own log.
        if is_log_whole.is_none() {
            is_log_whole = Some(check_files(replica).await.is_ok());
        }
    }
}

/// Whether all the other voters take part. Of several with damage, the lowest id goes first.
fn has_turn(replica: &Replica) -> bool {
    let stays = |id| {
        replica.recent_report(id).is_some_and(|it| {
            it.can_vote() && it.condition == Condition::Whole && (!it.has_damage || id > replica.id)
        })
    };
    replica.latest_members().voter_ids().all(|id| id == replica.id || stays(id))
}

/// Whether the others can go on without this node, and one of them has a good copy for it.
fn has_donors(replica: &Replica) -> bool {
    replica.latest_members().is_quorum(|id| id != replica.id) && replica.has_healthy_peer()
}
