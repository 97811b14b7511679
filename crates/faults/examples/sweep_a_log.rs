//! Times one sweep of all the steps in a log node's snapshot: the folder `log/snapshots/*/files` of a stopped node.

use std::path::PathBuf;
use std::time::Instant;

use hopcheck_faults::sweep::{Debts, Sweep};
use hopcheck_ledger::{LedgerMachine, Settings};
use hopcheck_log::Machine;

fn main() {
    let snapshot = PathBuf::from(std::env::args_os().nth(1).expect("name a snapshot's folder"));
    let dir = tempfile::tempdir().expect("there is a folder for temporary files");
    let mut machine = LedgerMachine::open_inline(dir.path(), Settings::default()).unwrap();
    machine.restore(Some(&snapshot)).unwrap();
    let (ledger, began) = (machine.ledger(), Instant::now());
    let sweep = Sweep::new(&ledger, Debts::default(), 0).unwrap();
    let found = sweep.run_on(&ledger, &[]).unwrap().found.len();
    println!("{} steps took {:.1?}, and leave {found} faults", sweep.at, began.elapsed());
}
