//! `hopcheck node`.

use crate::output::start_logging;
use hopcheck_net::{Config, Role};
use std::path::PathBuf;

/// Run one node of a cluster, until SIGTERM or SIGINT
///
/// It logs to standard error: as JSON lines, unless that is a terminal. HOPCHECK_LOG sets the
/// level, for example to `debug`.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
    config: PathBuf,
    /// Which of its nodes to run
    #[arg(long, env = "HOPCHECK_NODE")]
    name: String,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        run(Config::load(&self.config)?, self.config, &self.name)
    }
}

/// `config` has been read from `file`.
pub fn run(config: Config, file: PathBuf, name: &str) -> anyhow::Result<()> {
    config.follow_log_id(file)?;
    let node = config.node(name)?;
    let role = node.role;
    // These threads only relay, and each one more is woken to look for work that isn't there.
    let relays = match role {
        Role::Log => node.threads.unwrap_or(4),
        Role::Verifier => 1,
        Role::Gateway => 4,
    };
    // What a verifier frees is a whole replica, which must not stay resident. And while it waits
    // for a page, its partner answers.
    if role != Role::Verifier {
        crate::allocator::keep_freed_memory();
        crate::allocator::use_small_pages();
    }
    start_logging();
    crate::commands::block_on_node(relays, async {
        match role {
            Role::Log => hopcheck_node::run_log(config, name).await,
            Role::Verifier => hopcheck_node::run_verifier(config, name).await,
            Role::Gateway => hopcheck_gateway::run(config, name).await,
        }
    })
}
