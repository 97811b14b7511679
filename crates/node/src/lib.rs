//! The log node and the verifier, as processes.
//!
//! These are shells: they own the sockets, threads and clocks, and relay between them and the state
//! machines of `hopcheck-cluster`, which make every decision.

mod admin;
mod log_node;
mod process;
mod verifier;

pub use admin::order;
pub use hopcheck_engine::contained_panics;
pub use log_node::{
    Kept, Listed, check_format_of, cluster_named_in, drill_mark, has_webhooks, kept_by, lost_lines,
    run_log, run_log_with,
};
pub use verifier::run_verifier;
