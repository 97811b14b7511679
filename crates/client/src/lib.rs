//! A client of a running cluster.
//!
//! Every call keeps what has not been answered and sends it again, to another gateway if that
//! helps, so a failure shows only as a longer wait. A [`Client`] is meant to be shared by a whole
//! process: it alone listens to the gateways' pulses, for any number of [`Session`]s.

mod alter;
mod amend;
mod bare;
mod bearer;
mod clock;
mod error;
mod gateways;
mod installs;
mod lease;
mod load;
mod propose;
mod queries;
pub mod replay;
mod session;
mod span;
mod tables;
mod target;

use std::sync::Arc;

pub use alter::MeantLog;
pub use amend::UndoOptions;
pub use bearer::TokenSource;
pub use clock::{ClockOffset, ClusterClock};
pub use error::Error;
pub use gateways::Stub;
pub use hopcheck_api::Key;
pub use installs::Installer;
pub use load::{BadLine, Loaded};
pub use propose::Proposal;
pub use queries::Watched;
pub use session::{Event, Mark, Session, SessionOptions, USUAL_RELEASE};
pub use span::Span;
pub use target::Target;

use gateways::Gateways;

/// A process's connection to a cluster. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    gateways: Arc<Gateways>,
}

impl Client {
    /// Starts to dial the gateways, on the current Tokio runtime, and returns at once.
    pub fn new(target: &Target) -> Self {
        Self { gateways: Arc::new(Gateways::open(target)) }
    }

    /// Waits until the cluster has been out of reach for `length`, and says why it is.
    pub async fn outage_lasting(&self, length: std::time::Duration) -> String {
        self.gateways.long_outage(length).await
    }

    /// Waits until some gateway is in touch with a leader.
    pub async fn working(&self) -> Result<(), Error> {
        tokio::select! {
            () = self.gateways.working() => Ok(()),
            error = self.rejected() => Err(error),
        }
    }

    /// Returns once the gateways turn the credential down, even if nothing is being sent.
    pub async fn rejected(&self) -> Error {
        self.gateways.rejected().await
    }
}

/// A length of time as the API takes it.
fn millis(time: std::time::Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
