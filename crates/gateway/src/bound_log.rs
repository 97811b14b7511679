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

    /// What clients are told to name in their calls. A gateway with no leader may have missed a
    /// restore, so it tells them nothing.
    pub fn offer(&self) -> Option<HeaderValue> {
        let (directory, lineage) = &*self.0;
        let present = directory.present()?;
        (*lineage.get_or_init(|| present) == present).then(|| name_of(present))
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

pub(crate) fn name_of(Lineage { founded_us, generation, began_us }: Lineage) -> HeaderValue {
    format!("{founded_us}-{generation}-{began_us}").try_into().expect("it is digits and dashes")
}
