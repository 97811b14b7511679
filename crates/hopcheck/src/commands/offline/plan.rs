//! `hopcheck plan`.

use crate::commands::block_on;
use crate::commands::inquire::Source;
use crate::commands::remote::{Server, status_of};
use crate::output::{Escaped, Exit, Plain, Printer, progress};
use hopcheck_api::{PlanRequest, WaiversRequest};
use hopcheck_client::{Proposal, Stub};
use hopcheck_engine::{Blind, Engine};
use hopcheck_model::input::{Input, Line};
use hopcheck_model::json::{self, FileError};
use hopcheck_model::{
    Change, Expect, Inventory, Network, Outcome, Scope, Seq, SwitchId, Tables, UnknownPorts,
};
use hopcheck_plan::{Blocked, Conclusion, DEFAULT_EFFORT, Local, Report, Wanted, list};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

/// A larger file takes so many questions of a cluster's shards that it is quicker to fetch the tables.
const MOST_REMOTE_LINES: usize = 256;
const MOST_REMOTE_BYTES: usize = 1 << 20;

/// Order a set of changes so that every step is safe, in as few rounds as can be found
///
/// Within a round, any order is safe. The output is a change file with `seq` and `after` filled in.
/// Exit status 1 means that the end state is unsafe or no order exists, and 3 that the search gave up
/// or the plan would rest on a blind spot.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Give up on a set of changes that affect each other after judging this many steps
    #[arg(long, value_name = "STEPS", default_value_t = DEFAULT_EFFORT)]
    effort: u64,
    /// The changes. They need no `seq`
    changes: PathBuf,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let (network, input) = (self.source.network()?, Input::open(&self.changes)?);
        let file = input.name().to_owned();
        let lines: Vec<Line> = input.collect::<Result<_, _>>()?;
        let read = lines.iter().map(|line| {
            let malformed =
                |error| FileError::Malformed { place: json::place(&file, line.number), error };
            let change = json::parse_proposal(&network, &line.bytes).map_err(malformed)?;
            change.check_ranges().map_err(malformed)?;
            Ok((change, line.number))
        });
        let changes: Vec<_> = read.collect::<Result<_, FileError>>()?;
        let Some(server) = self.source.server() else {
            let mut engine = self.load_and_check_ports(&changes, &network, &file)?;
            let wanted = Wanted::new(changes);
            let before = seqs_before(&wanted);
            let last_seq = |switch| before.get(&switch).copied().unwrap_or_default();
            let reports =
                self.plan_on(&mut engine, Default::default(), &wanted, &network, last_seq)?;
            return reports.iter().try_for_each(|report| print(report, printer));
        };
        let wanted = Wanted::new(changes);
        let is_small = lines.len() <= MOST_REMOTE_LINES
            && lines.iter().map(|line| line.bytes.len()).sum::<usize>() <= MOST_REMOTE_BYTES;
        let reports = match is_small {
            true => block_on(self.plan_there(&server, lines))?,
            false => self.plan_here(&server, lines, &wanted, &network)?,
        };
        reports.iter().try_for_each(|report| print(report, printer))
    }

    /// Reads the files. A cluster checks the ports itself.
    fn load_and_check_ports(
        &self,
        changes: &[(Change, u64)],
        network: &Arc<Network>,
        file: &str,
    ) -> anyhow::Result<Engine> {
        let mut unknown = UnknownPorts::of(changes.iter().map(|(change, _)| change), network);
        let mut inventory = Inventory::default();
        let wants_tables = !unknown.is_empty()
            || changes.iter().any(|(change, _)| Inventory::bears_on(change, network));
        let switches = changes.iter().filter(|_| wants_tables).map(|(change, _)| change.switch);
        let mut tables: BTreeMap<SwitchId, Tables> =
            switches.map(|it| (it, Tables::default())).collect();
        let mut engine = Engine::new(network.clone(), Scope::everything());
        self.source.files().load_and_show(network, &mut engine, |line| {
            if let Some(tables) = tables.get_mut(&line.switch) {
                line.ops.iter().for_each(|op| tables.apply(op));
            }
        })?;
        for (switch, tables) in tables {
            for op in tables.to_ops() {
                unknown.learn(switch, &op);
                inventory.learn(switch, &op);
            }
        }
        for (change, line) in changes {
            unknown
                .check(change, network)
                .and_then(|()| inventory.check(change, network))
                .map_err(|error| FileError::Malformed { place: json::place(file, *line), error })?;
        }
        Ok(engine)
    }

    async fn plan_there(&self, server: &Server, lines: Vec<Line>) -> anyhow::Result<Vec<Report>> {
        let change = |line: Line| hopcheck_api::Change { id: line.number, json: line.bytes.into() };
        let changes = lines.into_iter().map(change).collect();
        let request = PlanRequest { changes, effort: Some(self.effort) };
        let _spinner = progress::spinner("planning");
        let call = async |mut stub: Stub| stub.plan(request.clone()).await;
        let lines = server.connect()?.lines(call).await?;
        Ok(lines.iter().map(|line| serde_json::from_str(line)).collect::<Result<_, _>>()?)
    }

    /// Plans on tables that are fetched from the cluster.
    fn plan_here(
        &self,
        server: &Server,
        lines: Vec<Line>,
        wanted: &Wanted,
        network: &Arc<Network>,
    ) -> anyhow::Result<Vec<Report>> {
        let mut blind = block_on(blind_switches(server, network))?;
        if let Some(report) = block_on(blind_spot(server, lines, true))? {
            return Ok(vec![report]);
        }
        let empty = || Engine::new(network.clone(), Scope::everything());
        let (mut engine, cut) = self.source.load(network, destinations(wanted, network), empty)?;
        let last_seq = |switch| cut.get(network.switch_name(switch)).copied().unwrap_or_default();
        // The others have only stalled for a moment.
        let still = block_on(blind_switches(server, network))?;
        blind.retain(|it| still.contains(it));
        let waived = block_on(waived(server, network))?;
        let reports = self.plan_on(
            &mut engine,
            (blind.into_iter().collect(), waived),
            wanted,
            network,
            last_seq,
        )?;
        let [Report { changes: Some(ordered), .. }] = &reports[..] else { return Ok(reports) };
        let lines = (1..).zip(ordered).map(|(number, it)| Line { number, bytes: it.get().into() });
        Ok(block_on(blind_spot(server, lines.collect(), false))?.map_or(reports, |it| vec![it]))
    }

    fn plan_on(
        &self,
        engine: &mut Engine,
        (blind, waived): (Vec<SwitchId>, Vec<Expect>),
        wanted: &Wanted,
        network: &Network,
        last_seq: impl Fn(SwitchId) -> Seq,
    ) -> anyhow::Result<Vec<Report>> {
        let (_spinner, ground) = (progress::spinner("planning"), (network, engine.targets()));
        let blind = Blind { switches: blind, may_tunnel: !ground.1.is_empty() };
        let mut tables = Local::new(engine, blind);
        tables.waived = waived;
        let reports = wanted.plan(&mut tables, ground, self.effort, last_seq);
        reports.map_err(anyhow::Error::msg)
    }
}

async fn blind_switches(server: &Server, network: &Network) -> anyhow::Result<BTreeSet<SwitchId>> {
    let spots = status_of(&server.connect()?).await?.blind_spots;
    Ok(spots.iter().filter_map(|it| network.switch_id(&it.switch)).collect())
}

/// What the waivers in force expect.
async fn waived(server: &Server, network: &Network) -> anyhow::Result<Vec<Expect>> {
    let call = async |mut stub: Stub| stub.waivers(WaiversRequest::default()).await;
    let mut waived = Vec::new();
    for line in server.connect()?.lines(call).await? {
        let waiver: serde_json::Value = line.parse()?;
        // One for unmodelled rules, or for a VRF that has been removed, expects nothing of a change.
        let expect = json::parse_expect(network, waiver["expect"].to_string().as_bytes());
        waived.extend(expect.ok().filter(|_| waiver["active"] == true));
    }
    Ok(waived)
}

async fn blind_spot(
    server: &Server,
    lines: Vec<Line>,
    atomic: bool,
) -> anyhow::Result<Option<Report>> {
    let lines: Vec<_> = lines.into_iter().map(|line| (line.number, line.bytes.into())).collect();
    let proposal = Proposal { dry_run: true, atomic, ..Proposal::default() };
    for (_, verdict) in server.connect()?.propose(proposal, &lines).await? {
        anyhow::ensure!(verdict.result != Outcome::Refused, verdict.reason.unwrap_or_default());
        if let Some(report) = Report::of_blind_spot(verdict) {
            return Ok(Some(report));
        }
    }
    Ok(None)
}

/// The prefixes whose routes the plan depends on. None, which means all, if it has other rules.
fn destinations(wanted: &Wanted, network: &Network) -> Vec<hopcheck_api::Destination> {
    let ops = wanted.changes.iter().flat_map(|change| &change.ops);
    let routes: Option<BTreeSet<_>> =
        ops.map(|op| op.route().filter(|_| op.rewrite().is_none())).collect();
    let named = routes.into_iter().flatten().map(|(vrf, dst)| hopcheck_api::Destination {
        vrf: network.vrf_name(vrf).to_string(),
        prefix: dst.to_string(),
    });
    named.collect()
}

/// Where each switch must stand, going by the lowest `seq` that it is given.
fn seqs_before(wanted: &Wanted) -> foldhash::HashMap<SwitchId, Seq> {
    let numbered = wanted.changes.iter().rev().filter(|change| change.seq > Seq(0));
    numbered.map(|change| (change.switch, Seq(change.seq.0 - 1))).collect()
}

fn print(report: &Report, printer: &mut Printer) -> anyhow::Result<()> {
    let (exit, plain) = match report.plan {
        Conclusion::Found => return print_rounds(report, printer),
        Conclusion::UnsafeEnd => {
            (Exit::Unsafe, "There is no plan, since the end state isn't safe:")
        }
        Conclusion::Unknown => {
            (Exit::Unknown, "There is no plan, since it would rest on a blind spot:")
        }
        Conclusion::NoneExists => (Exit::Unsafe, "No safe order exists."),
        Conclusion::GaveUp => {
            (Exit::Unknown, "Gave up: a safe order may exist. Try a higher --effort.")
        }
    };
    printer.raise(report.verdict.as_ref().map_or(exit, Exit::of));
    let mut plain = plain.to_owned();
    plain.extend(report.verdict.iter().map(|verdict| format!("\n{}", Plain(verdict))));
    plain.extend(report.done.iter().map(|done| match done.len() {
        0 => " None of these can go first:".to_owned(),
        _ => format!(" After lines {}, none of these can go next:", list(done)),
    }));
    for Blocked { line, verdict } in report.blocked.iter().flatten() {
        let switch = verdict.switch.clone().unwrap_or_default();
        plain += &format!("\nline {line}, for {}:\n{}", Escaped(switch), Plain(verdict));
    }
    Ok(printer.either(report, plain)?)
}

fn print_rounds(report: &Report, printer: &mut Printer) -> anyhow::Result<()> {
    report.changes.iter().flatten().try_for_each(|change| printer.either(change, change))?;
    for (round, number) in report.rounds.iter().flatten().zip(1..) {
        eprintln!("round {number}: lines {}", list(round));
    }
    match report.fewest {
        Some(true) => eprintln!("No plan has fewer rounds."),
        _ => eprintln!("A plan with fewer rounds may exist."),
    }
    Ok(())
}
