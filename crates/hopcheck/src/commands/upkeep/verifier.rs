//! `hopcheck verifier`: adding a verifier to a running cluster, and taking one out.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use hopcheck_cluster::message::Request;
use hopcheck_net::{Config, Node, Role};
use serde_json::json;

use super::certs::ADMIN;
use crate::commands::block_on;
use crate::commands::operate::node;
use crate::output::{Printer, progress};

/// Add a verifier to a running cluster, or take one out
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Run a verifier that the cluster file doesn't list, until SIGTERM or SIGINT
    ///
    /// The cluster moves a share of its shards to it. One that the file does list is started with
    /// `hopcheck node`, and joins in the same way.
    Join {
        /// The cluster file
        #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
        config: PathBuf,
        /// A name that no other node has. With TLS, its credential is NAME.pem in the `tls` folder
        name: String,
        /// A free port on this machine
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Replicas of a shard are kept on different machines [default: the host of --address]
        #[arg(long, value_name = "NAME")]
        machine: Option<String>,
        /// How many replicas it can keep busy [default: by the machine's cores, at most 10]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
        threads: Option<u16>,
    },
    /// Move every replica off a verifier, and return once it can be stopped
    Retire {
        /// The cluster file
        #[arg(long, value_name = "FILE", env = "HOPCHECK_CONFIG")]
        config: PathBuf,
        /// The verifier, as `hopcheck status` names it
        name: String,
        /// With TLS, the administrator's credential to use from the `tls` folder
        #[arg(long = "as", value_name = "NAME", default_value = ADMIN)]
        holder: String,
    },
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        match self.action {
            Action::Join { config: file, name, address, machine, threads } => {
                let mut config = Config::load(&file)?;
                ensure!(
                    config.node(&name).is_err(),
                    "the cluster file lists `{name}`; start it with `hopcheck node`"
                );
                let node = Node::new(&name, Role::Verifier, address);
                config.nodes.push(Node { machine, threads: threads.map(usize::from), ..node });
                config.check().map_err(anyhow::Error::msg)?;
                node::run(config, file, &name)
            }
            Action::Retire { config, name, holder } => {
                let config = Config::load(&config)?;
                let spinner = progress::spinner(&format!("moving replicas off {name}"));
                let request = Request::Retire { verifier: name.clone(), attempt: rand::random() };
                let retired = block_on(hopcheck_node::order(&config, &holder, request));
                spinner.finish_and_clear();
                retired.with_context(|| format!("can't retire `{name}`"))?;
                let plain = format!("{name} runs no replicas now, and can be stopped.");
                Ok(printer.either(&json!({"retired": name}), plain)?)
            }
        }
    }
}
