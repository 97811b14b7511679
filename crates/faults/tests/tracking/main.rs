//! Histories and pages on random networks, against audits and the from-scratch checker.

mod history;
mod paging;

use std::sync::Arc;

use hopcheck_compare::{Case, Way};
use hopcheck_engine::{Audit, Engine};
use hopcheck_ledger::{Batch, Entry, LedgerMachine, Placed, Rules, Settings};
use hopcheck_log::Machine;
use hopcheck_model::{Position, Scope, Seq, Targets};
use tempfile::TempDir;

/// The ledger's entries, and an audit at each position.
fn play(case: &Case) -> (Vec<Entry>, Vec<Audit>) {
    let (mut rules, mut targets) = (Rules::default(), Targets::default());
    let mut engine = Engine::new(case.network.clone(), Scope::everything());
    for line in &case.base {
        line.ops.iter().for_each(|op| rules.push(line.switch, op));
        targets.note(&line.ops);
        engine.load(line.switch, &line.ops);
    }
    engine.finish_load();
    let start = [Entry::Start(case.network.clone()), Entry::BaseBegin { load: 1 }];
    let mut entries = [start, [Entry::BaseRules(rules), Entry::BaseDone]].concat();
    let turns = case.turns.iter().filter(|it| it.way != Way::DryRun).map(|it| it.step.clone());
    let (mut audits, mut seq) = (vec![engine.audit()], 0);
    for (position, mut step) in
        (1..).map(Position).zip(case.intents_step().into_iter().chain(turns))
    {
        for change in &mut step.changes {
            seq += 1;
            change.seq = Seq(seq);
        }
        step.entangled = targets.note_step(&step);
        let exceptions = Some((position, engine.judge(&step))).filter(|it| !it.1.is_safe());
        audits.push(engine.audit());
        let steps = vec![Placed { position, step: Arc::new(step), stamp: None }];
        entries.push(Entry::Batch(Batch { unix_us: 0, steps }));
        entries.push(Entry::Verdicts { through: position, exceptions: Vec::from_iter(exceptions) });
    }
    (entries, audits)
}

fn store(entries: Vec<Entry>) -> (TempDir, LedgerMachine) {
    store_with(entries, Settings::default())
}

fn store_with(entries: Vec<Entry>, settings: Settings) -> (TempDir, LedgerMachine) {
    let dir = tempfile::tempdir().unwrap();
    let mut machine = LedgerMachine::open_inline(dir.path(), settings).unwrap();
    machine.restore(None).unwrap();
    (1..).zip(entries).for_each(|(index, entry)| machine.apply(index, entry.encode()).unwrap());
    (dir, machine)
}
