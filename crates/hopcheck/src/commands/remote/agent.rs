//! `hopcheck agent`.

use super::Server;
use crate::output::Printer;
use hopcheck_agent::Vty;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// Report this Linux router's routes, links and filters to a cluster, as they change
///
/// It prints the verdict of each change, and runs until SIGINT or SIGTERM. It needs CAP_NET_ADMIN,
/// and the `ip`, `tc` and `nft` commands.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: Server,
    /// This router's name in the network
    #[arg(long, value_name = "NAME", env = "HOPCHECK_SWITCH")]
    switch: String,
    /// Take routes from FRR instead of the kernel: listen here, such as on 127.0.0.1:2620
    // Off, since zebra can be wrong about what the kernel holds. Turn it on where the kernel isn't the
    // forwarding plane. See journal/agent-and-import.md.
    #[arg(long, value_name = "ADDRESS")]
    fpm: Option<SocketAddr>,
    /// The name or number of the user that zebra runs as. Only it and root may send routes [default: frr]
    #[arg(long, value_name = "USER", requires = "fpm")]
    fpm_user: Option<String>,
    /// Zebra's socket for commands, which shows whether it has sent all its routes. With 'none',
    /// a pause in them is taken for their end [default: where zebra listens]
    #[arg(long, value_name = "PATH", requires = "fpm")]
    fpm_vty: Option<PathBuf>,
    /// This router's management ports, or '' for none [default: as `import` finds them]
    #[arg(long, value_name = "PORTS")]
    management: Option<String>,
    /// How often to read everything again, and compare it with what the cluster has recorded
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    compare_every_s: u32,
    /// How long a change that a controller has recorded may take to show up here
    #[arg(long, value_name = "S", default_value_t = 30)]
    install_within_s: u32,
    /// When stopped, have the tables taken to be as last reported. Otherwise the switch is then a blind spot
    // That keeps the gate open, and pages nobody. Off, since the gate would pass a fault if the router
    // changed meanwhile. Turn it on where nothing changes while no agent runs. See journal/silent-switches.md.
    #[arg(long)]
    sign_off: bool,
    /// Start although this router's addresses aren't those that the cluster has for the switch
    // Off, since a wrong --switch would then replace another switch's tables. Turn it on for one start,
    // after a renumbering. See journal/bugs/two-agents-for-a-switch.md.
    #[arg(long)]
    renumbered: bool,
    /// Report nothing, and print the change that installing the edited dumps in this folder would be,
    /// such as an nft.json. Give that to `hopcheck submit --if-safe -`
    #[arg(long, value_name = "DIR", conflicts_with_all = ["fpm", "sign_off"])]
    propose: Option<PathBuf>,
    /// Take netfilter's hooks to have no BPF program if they can't be listed. Otherwise the switch is then unmodelled
    #[arg(long)]
    no_netfilter_bpf: bool,
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        crate::output::start_logging();
        let vty = match self.fpm_vty {
            Some(path) if path.as_os_str() == "none" => Vty::None,
            path => path.map_or(Vty::Found, Vty::At),
        };
        let settings = hopcheck_agent::Settings {
            switch: self.switch.into(),
            fpm: self.fpm.map(|address| hopcheck_agent::Fpm { address, user: self.fpm_user, vty }),
            management: self
                .management
                .map(|all| all.split_terminator(',').map(Into::into).collect()),
            compare_every: Duration::from_secs(self.compare_every_s.into()),
            install_within: Duration::from_secs(self.install_within_s.into()),
            signs_off: self.sign_off,
            is_renumbered: self.renumbered,
            has_no_netfilter_bpf: self.no_netfilter_bpf,
        };
        let client = self.server.connect()?;
        if let Some(dir) = self.propose {
            let change = hopcheck_agent::propose(&client, &settings, &dir).await?;
            return Ok(printer.either(&change, &change)?);
        }
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let stop = async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        };
        let tell = |verdict: &_| printer.verdict(verdict).and_then(|()| printer.flush());
        hopcheck_agent::run(&client, settings, stop, tell).await?;
        printer.forgive();
        Ok(())
    }
}
