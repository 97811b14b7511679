//! Spends the disk's reserve on freeing room.
//!
//! What the machine has dropped stays on disk until the next snapshot, as do the entries that it has
//! applied. Snapshots come as the log grows, which it doesn't on a full disk.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::host::Lane;
use crate::replica::Replica;

const EVERY: Duration = Duration::from_secs(10);

/// Asks for a snapshot now and then, while the disk is too full for the log to grow.
pub(crate) async fn relieve(replica: &Replica) -> Infallible {
    loop {
        let (host, root) = (replica.host.clone(), replica.root.clone());
        let has_room = replica.host.offload(Lane::Background, move || Ok(host.has_room(&root)));
        if has_room.await.is_ok_and(|it| !it) {
            replica.shared.wants_snapshot.store(true, Ordering::Relaxed);
        }
        sleep(EVERY).await;
    }
}
