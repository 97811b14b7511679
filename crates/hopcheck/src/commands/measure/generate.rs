//! `hopcheck gen`.

use super::options::{WaveOptions, WorkloadOptions};
use crate::output::{Folder, Printer, progress};
use flate2::Compression;
use flate2::write::GzEncoder;
use hopcheck_model::json::Json;
use hopcheck_model::{Network, Outcome};
use hopcheck_workload::{Event, Label, Shape, labels};
use rayon::prelude::*;
use serde::Serialize;
use std::io::Write;
use std::path::PathBuf;

type Labelled<'a> = (&'a Event, Label);

const LINES_PER_PIECE: usize = 10_000;
const FILES: [&str; 9] = [
    "network.json",
    "intents.jsonl",
    "edits.jsonl",
    "base.jsonl",
    "wave.jsonl",
    "labels.jsonl",
    "base.jsonl.gz",
    "wave.jsonl.gz",
    "labels.jsonl.gz",
];

/// Write a generated network, its base, and a wave of changes with their right answers
///
/// OUT gets network.json, base.jsonl, wave.jsonl (a trace, which `check` and `submit` take too) and
/// labels.jsonl, which has each change's result and kinds. At full size the base takes 6 GB, or
/// under a tenth of that with --gzip.
#[derive(clap::Args)]
pub struct Args {
    /// The shape of the network
    #[arg(value_enum, default_value = "larkspur")]
    shape: Shape,
    /// The folder to write to. An earlier run's files are replaced, unless they were edited
    #[arg(long)]
    out: PathBuf,
    /// Compress the large files, and add .gz to their names
    #[arg(long)]
    gzip: bool,
    #[command(flatten)]
    workload: WorkloadOptions,
    #[command(flatten)]
    wave: WaveOptions,
}

impl Args {
    pub fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let scenario = self.wave.scenario(self.workload.spec(self.shape), 120.0)?;
        let workload = self.workload.make(self.shape, &self.wave)?;
        let mut out = Folder::claim(&self.out, &FILES)?;
        let network = workload.network();
        out.write("network.json", [json_lines([Json(network, network)])])?;
        if self.workload.intents > 0 {
            let intents = workload.intents(self.workload.intents);
            out.write("intents.jsonl", [json_lines(intents.iter().map(|it| Json(network, it)))])?;
        }

        let bar = progress::bar("writing the base", workload.base_parts() as u64);
        let mut rules = 0;
        let parts = workload.map_base(|lines| {
            let text = json_lines(lines.iter().map(|line| Json(network, line)));
            (self.pack(text), lines.iter().map(|line| line.ops.len()).sum::<usize>())
        });
        let parts = bar.wrap_iter(parts).inspect(|part| rules += part.1).map(|part| part.0);
        out.write(&self.large("base"), parts)?;

        let _spinner = progress::spinner("writing the wave");
        let cablings = workload.wave().cablings(&scenario);
        if !cablings.is_empty() {
            out.write("edits.jsonl", [json_lines(super::cabling::lines(network, &cablings))])?;
        }
        let events = workload.wave().run(&scenario);
        let labelled: Vec<_> = events.iter().zip(labels(&events, |it| Some(it as u64))).collect();
        let pieces = |text: &(dyn Fn(&[Labelled]) -> Vec<u8> + Sync)| -> Vec<_> {
            labelled.par_chunks(LINES_PER_PIECE).map(|piece| self.pack(text(piece))).collect()
        };
        let wave = pieces(&|piece| json_lines(piece.iter().map(|it| Json(network, &it.0.change))));
        out.write(&self.large("wave"), wave)?;
        let labels = pieces(&|piece| json_lines(piece.iter().map(|it| label(network, it))));
        out.write(&self.large("labels"), labels)?;

        let switches = network.switch_slots();
        let (changes, broad) = (events.len(), events.iter().filter(|it| it.broad).count());
        let faults = events.iter().filter(|it| !it.kinds.is_empty()).count();
        let json = serde_json::json!({
            "switches": switches, "rules": rules, "changes": changes, "broad": broad, "unsafe": faults,
            "draw": workload.describe(),
        });
        let draw = workload.describe().map(|it| format!("Drew {it}.\n")).unwrap_or_default();
        let plain = format_args!(
            "{draw}Wrote {switches} switches, {rules} rules and {changes} changes ({broad} broad, \
             {faults} unsafe) to {}.",
            self.out.display()
        );
        Ok(printer.either(&json, plain)?)
    }

    fn large(&self, stem: &str) -> String {
        format!("{stem}.jsonl{}", if self.gzip { ".gz" } else { "" })
    }

    /// Each piece is a gzip member of its own, so that pieces are compressed on all cores.
    fn pack(&self, text: Vec<u8>) -> Vec<u8> {
        if !self.gzip {
            return text;
        }
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
        encoder.write_all(&text).and_then(|()| encoder.finish()).expect("memory takes any write")
    }
}

pub fn json_lines(values: impl IntoIterator<Item = impl Serialize>) -> Vec<u8> {
    let mut text = Vec::new();
    for value in values {
        serde_json::to_writer(&mut text, &value).expect("the model is plain data");
        text.push(b'\n');
    }
    text
}

fn label(network: &Network, (event, label): &Labelled) -> impl Serialize {
    let result = match label.kinds {
        [] => label.is_settled().then_some(Outcome::Safe),
        _ => Some(Outcome::Unsafe),
    };
    let mut json = serde_json::json!({
        "switch": network.switch_name(event.change.switch),
        "seq": event.change.seq,
        "result": result,
        "kinds": label.kinds,
        "broad": event.broad,
    });
    if event.incident {
        json["incident"] = true.into();
    }
    if let Some(upset) = event.upset {
        json["upset"] = upset.0.into();
    }
    if !event.tag.is_empty() {
        json["tag"] = event.tag.into();
    }
    if !label.is_settled() {
        json["open"] = serde_json::json!(label.open);
    }
    json
}
