//! Cuts a workload into shards as the leader does, and writes each one's base and wave to a file.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use hopcheck_model::{Action, KeyRange, Op, Prefix, Scope, Step, SwitchId, VrfId};
use hopcheck_workload::{Scenario, Spec, Workload};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub const SHARDS: u64 = 15;
const ROUTES_PER_RECORD: usize = 50_000;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Range(KeyRange),
    /// Actions, and for each prefix its switches with the numbers of theirs.
    Routes(Vec<Action>, Vec<(VrfId, Prefix, Vec<(SwitchId, u32)>)>),
    Other(SwitchId, Op),
    Loaded,
    /// With whether it is broad, and whether it is safe.
    Step(Step, bool, bool),
}

fn write(file: &mut impl Write, record: &Record) {
    let bytes = postcard::to_stdvec(record).unwrap();
    file.write_all(&(bytes.len() as u32).to_le_bytes()).unwrap();
    file.write_all(&bytes).unwrap();
}

pub fn cut(spec: Spec, seconds: f64, shards: &[u64], folder: &Path) {
    std::fs::create_dir_all(folder).unwrap();
    let workload = Workload::new(spec);
    let network = postcard::to_stdvec(workload.network()).unwrap();
    std::fs::write(folder.join("network"), network).unwrap();
    let (mut routes, mut others) = (Vec::new(), Vec::new());
    for change in workload.base() {
        for op in change.ops {
            match op {
                Op::SetRoute { vrf, dst, action } => routes.push((vrf, dst, change.switch, Some(action))),
                Op::DeleteRoute { vrf, dst } => routes.push((vrf, dst, change.switch, None)),
                op => others.push(Record::Other(change.switch, op)),
            }
        }
    }
    routes.par_sort_by_key(|route| (route.0, route.1, route.2));
    routes.dedup_by(|later, first| {
        let same = (later.0, later.1, later.2) == (first.0, first.1, first.2);
        if same {
            first.3 = later.3.take();
        }
        same
    });
    routes.retain(|route| route.3.is_some());
    let rows: Vec<_> = routes.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).collect();
    let ranges = common::shards(&workload, SHARDS);
    let write_base = |&number: &u64| {
        let range = ranges[number as usize];
        let mut written = BufWriter::new(File::create(folder.join(number.to_string())).unwrap());
        let file = &mut written;
        let scope = Scope::from(range);
        write(file, &Record::Range(range));
        let mut own = rows.iter().filter(|row| scope.touches(row[0].0, row[0].1)).peekable();
        while own.peek().is_some() {
            let (mut numbers, mut actions, mut batch, mut count) = (HashMap::new(), vec![], vec![], 0);
            while let Some(row) = own.next_if(|_| count < ROUTES_PER_RECORD) {
                let cells = row.iter().map(|(_, _, switch, action)| {
                    let number = numbers.entry(action).or_insert_with(|| {
                        actions.extend(action.clone());
                        actions.len() as u32 - 1
                    });
                    (*switch, *number)
                });
                batch.push((row[0].0, row[0].1, cells.collect()));
                count += row.len();
            }
            write(file, &Record::Routes(actions, batch));
        }
        others.iter().for_each(|record| write(file, record));
        write(file, &Record::Loaded);
        (scope, written)
    };
    let mut files: Vec<_> = shards.par_iter().map(write_base).collect();
    drop(routes);
    let (mut wave, waves) = (workload.wave(), (seconds / 60.0).ceil());
    for event in (0..waves as usize).flat_map(|_| wave.run(&Scenario::wave(seconds / waves))) {
        let step = Step::from(event.change);
        let footprint = step.footprint();
        let record = Record::Step(step, event.broad, event.kinds.is_empty());
        for (_, file) in files.iter_mut().filter(|(scope, _)| footprint.touches(scope)) {
            write(file, &record);
        }
    }
}
