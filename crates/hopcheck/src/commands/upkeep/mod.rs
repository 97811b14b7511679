//! Commands that look after a cluster from its cluster file: certificates, the log and verifiers.

pub mod certs;
pub mod log;
mod revoke;
pub mod verifier;
