//! The ways in which a call fails, and which of them are worth another try.

use hopcheck_model::input::ReadError;
use hopcheck_net::TlsError;
use tonic::{Code, Status};

/// A failure that trying again would not mend.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("`{0}` is not a gateway's address; write host:port, with commas between several")]
    Address(String),
    #[error(transparent)]
    Credential(#[from] TlsError),
    #[error("the cluster doesn't answer: {0}")]
    Unreachable(String),
    /// The cluster said no, for this reason.
    #[error("{0}")]
    Rejected(String),
    #[error("the gateway's answer can't be read: {0}")]
    Garbled(#[from] serde_json::Error),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// How one attempt at a call ended, other than well.
#[derive(Debug)]
pub(crate) enum Failure {
    Passing(String),
    Final(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Failure::Final(error)
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let mut cause: &(dyn std::error::Error + 'static) = &status;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        let tls = cause.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref());
        if let Some(error) = tls.and_then(|it| it.downcast_ref::<tokio_rustls::rustls::Error>()) {
            let problem = format!("TLS failed ({error}); is the credential one of this cluster's?");
            return Error::Rejected(problem).into();
        }
        if std::error::Error::source(&status).is_some() {
            return Failure::Passing(cause.to_string());
        }
        let message = status.message().to_owned();
        match status.code() {
            // A session sorts what it sends again.
            _ if status.metadata().contains_key(hopcheck_api::REORDER_HEADER) => {
                Failure::Passing(message)
            }
            // The gateway's monitor gets a newer token, or else finds that there is none.
            _ if status.metadata().contains_key(hopcheck_api::EXPIRED_HEADER) => {
                Failure::Passing(message)
            }
            Code::InvalidArgument
            | Code::NotFound
            | Code::OutOfRange
            | Code::FailedPrecondition
            | Code::PermissionDenied
            | Code::Unauthenticated
            | Code::Unimplemented => Error::Rejected(message).into(),
            _ => Failure::Passing(message),
        }
    }
}

impl Failure {
    pub(crate) fn ended_early() -> Self {
        Failure::Passing("the gateway ended the call early".into())
    }
}
