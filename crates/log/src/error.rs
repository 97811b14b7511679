//! Why the log can't do what was asked.

use std::io;
use std::path::PathBuf;

use hopcheck_net::{ConfigError, LinkError};

/// This node no longer leads in that term. A proposal that ends so may still be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node no longer leads the log")]
pub struct Deposed;

/// Why the log can't start, has stopped, or can't carry out an operator's request.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("`{0}` is not a log node with a `data_dir`")]
    NotALogNode(String),
    #[error("{}: {error}", path.display())]
    Disk { path: PathBuf, error: io::Error },
    #[error("{} is in use by a running node; stop that first", .0.display())]
    Locked(PathBuf),
    #[error("the log stopped: {0}")]
    Stopped(String),
    #[error("another log has taken the place of this node's; start this one again")]
    Displaced,
    #[error("{0}")]
    Refused(String),
}

impl LogError {
    pub(crate) fn disk(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| LogError::Disk { path: path.into(), error }
    }

    pub(crate) fn stopped(reason: impl ToString) -> Self {
        LogError::Stopped(reason.to_string())
    }
}

/// Stored data failed a check. This kind alone is mended from peers.
pub(crate) fn damaged(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}

/// Damage that may pass: a file that the disk fails to read.
#[derive(Debug, thiserror::Error)]
#[error(
    "can't read {0}. If that lasts, and other log nodes have the log, give this one an empty `data_dir`"
)]
pub(crate) struct Unreadable(pub String);

pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|it| it.is::<Unreadable>())
}

pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
