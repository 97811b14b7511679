//! Why the ledger can't answer, or can't go on.

use std::io;
use std::path::{Path, PathBuf};

use hopcheck_model::Position;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("position {position} is no longer retained; ask for {oldest} or later")]
    NotRetained { position: Position, oldest: Position },
    #[error(
        "no retained step is known to be that old; ask for a later time, or for a position from {oldest}"
    )]
    TimeNotRetained { oldest: Position },
    #[error("position {position} has not been reached; the latest is {latest}")]
    NotReached { position: Position, latest: Position },
    #[error("the cluster is still starting; try again")]
    NoNetwork,
    #[error("a base is being loaded; wait for the load, or start it again if it failed")]
    Loading,
    #[error("the ledger is stopping, or being replaced by a peer's copy; try again")]
    Interrupted,
    #[error("{} is damaged: {cause}; restart the node, which mends it from its peers", path.display())]
    Damaged { path: PathBuf, cause: String },
    #[error("{} has format {version}, which this release can't read; run a newer one", path.display())]
    NewerFormat { path: PathBuf, version: u64 },
    #[error("a log entry can't be applied: {0}; check that no node runs a newer release")]
    BadEntry(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    pub(crate) fn damaged(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), cause: cause.to_string() }
    }

    pub(crate) fn bad_entry(cause: impl ToString) -> Self {
        Self::BadEntry(cause.to_string())
    }
}

/// Damage, and nothing else, becomes `InvalidData`, which tells the log to mend the node.
impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => error,
            Error::Damaged { .. } => Self::new(io::ErrorKind::InvalidData, error),
            Error::Interrupted => Self::new(io::ErrorKind::Interrupted, error),
            _ => Self::other(error),
        }
    }
}
