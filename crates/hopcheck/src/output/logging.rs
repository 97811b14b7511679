//! The log of a command that runs until it is stopped: a node, the agent or the proxy.

use std::io::IsTerminal;
use tracing_subscriber::EnvFilter;

/// The Raft library reports each failed message to a dead peer, which the log sums up itself.
/// The HTTP/2 library warns of the answers to a gateway's own pings.
const DEFAULT_FILTER: &str = "info,openraft=off,h2::proto::ping_pong=off";

pub fn start_logging() {
    let filter = EnvFilter::try_from_env("HOPCHECK_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // It would report a failure to write to standard error there, and panic.
    let logger = logger.log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        logger.init();
    } else {
        logger.json().flatten_event(true).init();
    }
}
