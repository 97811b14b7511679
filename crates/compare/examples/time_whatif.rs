//! Times a what-if for every link and switch, on one thread: `time_whatif FOLDER`, for what `gen --gzip` wrote.

use hopcheck_engine::{Engine, Harms};
use hopcheck_model::input::Input;
use hopcheck_model::{Failures, Scope, json};
use std::sync::Arc;
use std::time::Instant;

fn main() -> anyhow::Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let network = Arc::new(json::read_network(format!("{}/network.json", args[0]))?);
    let mut engine = Engine::new(network.clone(), Scope::everything());
    for line in Input::open(format!("{}/base.jsonl.gz", args[0]))? {
        let line = json::parse_base_line(&network, &line?.bytes)?;
        engine.load(line.switch, &line.ops);
    }
    engine.finish_load();
    let (start, failures) = (Instant::now(), Failures::Each { link: true, switch: true });
    let (what_if, mut harms) = (engine.what_if(&failures, &[]), Harms::default());
    eprintln!("{} groups in {:.1?}", what_if.pieces(), start.elapsed());
    (0..what_if.pieces()).for_each(|it| what_if.work_on(it, &mut engine, &mut harms));
    let all = harms.into_consequences(&network, &failures);
    eprintln!("all in {:.1?}", start.elapsed());
    for alike in all.chunk_by(|a, b| (a.outcome, a.loses_packets) == (b.outcome, b.loses_packets)) {
        eprintln!("{} like {}", alike.len(), serde_json::to_string(&alike[0])?);
    }
    Ok(())
}
