//! `hopcheck demo`.

use super::drive::{self, Driver, Moment};
use super::local::{LocalCluster, LocalOptions};
use super::waits::{Wait, Waits};
use crate::commands::block_on;
use crate::output::{Plain, Printer};
use hopcheck_client::{Client, Target};
use hopcheck_model::{Kind, Outcome, Verdict};
use hopcheck_workload::{Scenario, Shape, Spec, Wave, Workload};
use std::collections::BTreeSet;
use std::time::Duration;

const SPEC: Spec = Spec { shape: Shape::Larkspur, scale: 0.002, seed: 1 };
const RATE: f64 = 500.0;
const SECONDS: f64 = 10.0;

/// Start a small cluster, stream changes with planted faults through it, and show the verdicts
#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster and its stream of changes going until Ctrl-C
    #[arg(long)]
    stay: bool,
    #[command(flatten)]
    cluster: LocalOptions,
}

struct Demo {
    workload: Workload,
    wave: Wave,
    driver: Driver,
    /// The kinds of which a witness has been shown in full.
    shown: BTreeSet<Kind>,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let workload = Workload::new(SPEC);
        say(printer, "Starting a cluster on this machine, each node in a process of its own.")?;
        let cluster = LocalCluster::start(workload.network(), &self.cluster)?;
        let (server, target) = (&cluster.server, Target::new(&cluster.server)?);
        let rules = block_on(async { drive::load(&Client::new(&target), &workload).await })?;
        let switches = workload.network().switch_slots();
        say(
            printer,
            format!("Loaded {rules} rules of {switches} switches. Use it with --server {server}"),
        )?;
        let gateway = server.split(',').next().unwrap_or(server);
        say(printer, format!("Its web console is at http://{gateway}/"))?;
        say(printer, format!("\nThe switches now send {RATE} changes a second. A few are bad.\n"))?;

        let patience = Duration::from_secs(120);
        let driver =
            Driver { target, options: Default::default(), threads: 1, patience, halts: Vec::new() };
        let mut demo = Demo { wave: workload.wave(), workload, driver, shown: BTreeSet::new() };
        demo.stream(printer)?;
        if self.stay {
            say(
                printer,
                format!(
                    "\nChanges keep coming until Ctrl-C. Try `hopcheck status --server {server}`.\n"
                ),
            )?;
            loop {
                demo.stream(printer)?;
            }
        }
        drop(cluster);
        say(
            printer,
            "The cluster has been stopped and removed. `hopcheck demo --stay` keeps it running.",
        )
    }
}

impl Demo {
    fn stream(&mut self, printer: &mut Printer) -> anyhow::Result<()> {
        let scenario =
            Scenario { rate: RATE, broad: 0.004, faults: 0.001, ..Scenario::wave(SECONDS) };
        let events = self.wave.run(&scenario);
        let answers =
            self.driver.replay(self.workload.network(), &events, |moment| match moment {
                Moment::Alarm(verdict) => show(printer, &verdict, &mut self.shown),
                Moment::Start(_) => Ok(()),
            })?;
        let pairs = || events.iter().zip(&answers);
        let waits: Waits = pairs().map(|(event, answer)| Wait::of(event, answer)).collect();
        let planted = events.iter().filter(|event| !event.kinds.is_empty()).count();
        let labelled = pairs().zip(drive::labels(&events, &answers));
        let wrong =
            labelled.filter(|((event, answer), it)| !answer.agrees_with(event, *it)).count();
        anyhow::ensure!(wrong == 0, "{wrong} changes didn't get the answer that they should have");
        let json = serde_json::json!({"changes": events.len(), "unsafe": planted, "waits": waits});
        let plain = format_args!(
            "\n{} changes: all {planted} bad ones were caught, with no false alarm. Half were \
             answered within {}, and 99% within {}.",
            waits.count, waits.p50_ms, waits.p99_ms
        );
        printer.either(&json, plain)?;
        Ok(printer.flush()?)
    }
}

/// The first of each kind in full, and the rest in a line.
fn show(
    printer: &mut Printer,
    verdict: &Verdict,
    shown: &mut BTreeSet<Kind>,
) -> anyhow::Result<()> {
    let kinds = verdict.kinds();
    if verdict.result != Outcome::Unsafe || kinds.len() == 1 && shown.insert(kinds[0]) {
        printer.either(verdict, format_args!("{}\n", Plain(verdict)))?;
    } else {
        let found =
            verdict.violations.iter().map(|it| format!("{} for {}", it.kind, it.header.dst));
        let (switch, seq) =
            (verdict.switch.clone().unwrap_or_default(), verdict.seq.unwrap_or_default());
        let found = found.collect::<Vec<_>>().join(", ");
        printer.either(verdict, format_args!("unsafe: {switch} seq {seq}: {found}"))?;
    }
    Ok(printer.flush()?)
}

fn say(printer: &mut Printer, text: impl std::fmt::Display) -> anyhow::Result<()> {
    printer.text(text)?;
    Ok(printer.flush()?)
}
