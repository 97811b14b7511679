//! How the nodes of a cluster find, trust and talk to each other.
//!
//! A [`Config`] lists the nodes. A [`Transport`] opens [`Link`]s between them: TCP, mutual TLS when
//! the cluster has certificates, a greeting that names the cluster and the service wanted, and then
//! length-framed postcard messages. This crate knows nothing of what the messages mean.

mod authority;
mod caller;
mod config;
mod durable;
mod identity;
mod link;
mod named_log;
mod release;
mod revocations;
mod sign_on;
pub mod simulation;
mod socket;
mod standing;
mod tls;
mod transport;
mod warnings;

pub use authority::Authority;
pub use caller::{Caller, Lapse, unix_s};
pub use config::{
    Config, ConfigError, LogSettings, Node, Retention, Role, TimeSettings, check_name,
};
pub use durable::{
    create_durably, create_folder, create_private_folder, edit_durably, remove_drafts,
    replace_durably, replace_privately, sync_file,
};
pub use identity::{Access, Identity};
pub use link::{
    Appendix, Frame, Link, LinkError, LinkReceiver, LinkSender, MAX_FRAME_BYTES, sent_bytes,
};
pub use named_log::{HistoryId, NamedLog};
pub use release::{Format, Release, Releases};
pub use revocations::{REVOKE_SERVICE, Revocations, Revoked};
pub use sign_on::{Roles, SignOnSettings, is_private_url};
pub use standing::{FIRST_BYTE_OF_TLS, STANDING_SERVICE, StandingCheck};
pub use tls::{Credential, SERVER_NAME, TlsError, client_config_trusting};
pub use transport::{LINEAGE_SERVICE, LOG_SERVICE, Listener, Transport};
