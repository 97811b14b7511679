//! The log that a connection's calls were made for.
//!
//! A call may have lain unread through a restore, and another log has forgotten that a copy of it was
//! answered, and perhaps undone since. So a connection alters only the log that it was opened under.

use std::sync::{Arc, OnceLock};

use hopcheck_uplink::{Directory, Lineage};
use hyper::header::HeaderValue;

#[derive(Clone)]
pub(crate) struct BoundLog(Arc<(Directory, OnceLock<Lineage>)>);

impl BoundLog {
    /// The one that the gateway has last followed, or else the first that it does.
    pub fn current(directory: &Directory) -> Self {
        let lineage = directory.followed().map(OnceLock::from).unwrap_or_default();
        Self(Arc::new((directory.clone(), lineage)))
    }

    /// `None` until the gateway has followed a log.
    pub fn name(&self) -> Option<HeaderValue> {
        let (directory, lineage) = &*self.0;
        let followed = directory.followed()?;
        let Lineage { founded_us, generation, began_us } = lineage.get_or_init(|| followed);
        format!("{founded_us}-{generation}-{began_us}").try_into().ok()
    }

    pub async fn lineage(&self) -> Lineage {
        let (directory, lineage) = &*self.0;
        let followed = directory.lineage_after(None).await;
        *lineage.get_or_init(|| followed)
    }

    /// Returns once the gateway follows another.
    pub async fn replaced(&self) {
        self.0.0.lineage_after(Some(self.lineage().await)).await;
    }
}
