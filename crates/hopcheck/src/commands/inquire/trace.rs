//! `hopcheck trace`.

use super::source::{Source, apply_changes};
use crate::commands::block_on;
use crate::output::{Escaped, Exit, Plain, Printer};
use hopcheck_api::TraceRequest;
use hopcheck_model::{At, Name, Trace, json};
use hopcheck_oracle::Oracle;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;

/// Show every path of a header, with the rule at each hop, in files or at any retained position
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The cluster's cut at this position or time [default: the latest]
    #[arg(long, value_name = "POSITION|TIME", conflicts_with = "network")]
    at: Option<At>,
    /// The switch where the packet starts
    #[arg(long, value_name = "SWITCH")]
    from: String,
    /// The port that it arrives on [default: none, as if the switch sent it]
    #[arg(long)]
    port: Option<String>,
    #[command(flatten)]
    header: HeaderArgs,
    /// List no more paths than this, but always one for each way and place of ending
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    most_paths: u32,
    /// With files, changes to apply to the base first
    #[arg(requires = "network")]
    changes: Option<PathBuf>,
}

#[derive(clap::Args, serde::Serialize)]
struct HeaderArgs {
    /// The destination address
    #[arg(long, value_name = "ADDRESS")]
    dst: IpAddr,
    /// The source address [default: all zeros]
    #[arg(long, value_name = "ADDRESS")]
    #[serde(skip_serializing_if = "Option::is_none")]
    src: Option<IpAddr>,
    /// The VRF that it starts in
    #[arg(long, default_value = "default")]
    vrf: String,
    /// The IP protocol, as a number
    #[arg(long, default_value_t = 0)]
    proto: u8,
    /// The source port
    #[arg(long, default_value_t = 0)]
    sport: u16,
    /// The destination port
    #[arg(long, default_value_t = 0)]
    dport: u16,
    /// The DSCP, from 0 to 63
    #[arg(long, default_value_t = 0)]
    dscp: u8,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let header = serde_json::to_string(&self.header)?;
        let trace = match self.source.server() {
            None => self.in_files(&header)?,
            Some(server) => block_on(async {
                let client = server.connect()?;
                let position = client.locate(self.at).await?;
                let (switch, port) = (self.from, self.port.unwrap_or_default());
                let request = TraceRequest {
                    position,
                    switch,
                    port,
                    header,
                    most_paths: self.most_paths,
                    ..TraceRequest::default()
                };
                let call =
                    async |mut stub: hopcheck_client::Stub| stub.trace(request.clone()).await;
                Ok(serde_json::from_str(&client.lines(call).await?.concat())?)
            })?,
        };
        for rule in &trace.unmodelled {
            eprintln!(
                "unknown: the real paths may differ at an unmodelled rule of {}",
                Escaped(rule)
            );
            printer.raise(Exit::Unknown);
        }
        if trace.too_complex {
            printer.raise(Exit::Unknown);
        }
        printer.admit_blind(trace.blind_spots.len(), trace.blind_spots.iter().cloned());
        Ok(printer.either(&trace, plain(&trace))?)
    }

    fn in_files(&self, header: &str) -> anyhow::Result<Trace> {
        let network = self.source.network()?;
        let (mut checker, mut cut) =
            self.source.load(&network, Vec::new(), || Oracle::new(network.clone()))?;
        if let Some(changes) = &self.changes {
            cut = apply_changes(changes, network, &mut checker)?;
        }
        let header = json::parse_header(checker.network(), header.as_bytes())?;
        let start =
            json::find_state(checker.network(), &self.from, self.port.as_deref().map(Name::new));
        let (mut trace, _) =
            checker.trace(&header, start.map_err(anyhow::Error::msg)?, self.most_paths as usize);
        for hop in trace.paths.iter_mut().flat_map(|path| &mut path.hops) {
            hop.seq = cut.get(&hop.switch).copied().unwrap_or_default();
        }
        Ok(trace)
    }
}

fn plain(trace: &Trace) -> String {
    let mut text = Plain(&trace.header).to_string();
    text += &trace.position.map(|at| format!(", at position {at}")).unwrap_or_default();
    let mut ends = BTreeMap::<_, usize>::new();
    for path in &trace.paths {
        text += &format!("\n    {}", Plain(path));
        *ends.entry(path.end).or_default() += 1;
    }
    let ends: Vec<String> = ends.iter().map(|(end, count)| format!("{count} {end}")).collect();
    let more = match (trace.complete, trace.too_complex) {
        (true, _) => "",
        (_, false) => " There are more, which end like these.",
        (_, true) => " There are more, through too many tunnels or rewrites to say how they end.",
    };
    format!("{text}\nPaths: {}.{more}", ends.join(", "))
}
