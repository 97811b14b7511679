//! A snapshot: a manifest, and a second name for each segment and checkpoint that it lists.

use std::path::Path;
use std::sync::Arc;

use hopcheck_model::{Position, Scope, Seq};
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::file::{FileReader, FileWriter};
use crate::head::Clock;
use crate::part::{Kind, Needs, Part, Summary, latest_setup};
use crate::state::State;
use crate::store::Store;
use crate::{Error, Head};

const FILE_NAME: &str = "manifest";

#[derive(Serialize, Deserialize)]
struct Manifest {
    head: Head,
    cut: Vec<Seq>,
    clock: Clock,
    oldest: Position,
    last_segment: u64,
    parts: Vec<Summary>,
    turned_down: u64,
}

/// Captures a state whose open segment is empty, and returns what writes it into a folder.
pub(crate) fn capture(state: &State) -> impl FnOnce(&Path) -> Result<(), Error> + Send + use<> {
    let mut manifest = Manifest {
        head: state.head.clone(),
        cut: state.cut.clone(),
        clock: state.clock,
        oldest: state.archive.oldest,
        last_segment: state.last_segment,
        parts: Vec::new(),
        turned_down: state.turned_down,
    };
    let archive = state.archive.clone();
    let unwritten: Vec<_> = state.sealed.iter().map(|sealed| sealed.file.clone()).collect();
    move |dir| {
        for part in archive.parts().cloned().map(Ok).chain(unwritten.iter().map(|it| it.wait())) {
            let part = part?;
            part.share(dir)?;
            manifest.parts.push(part.summary.clone());
        }
        let mut file = FileWriter::create(dir.join(FILE_NAME))?;
        let root = file.write(&manifest)?;
        file.finish(root, &dir.join(FILE_NAME))?;
        Ok(())
    }
}

/// Reads a snapshot, and links its files into the store. No history is replayed.
pub(crate) fn restore(snapshot: &Path, store: &Arc<Store>) -> Result<State, Error> {
    let file = FileReader::open(&snapshot.join(FILE_NAME))?;
    let Manifest { mut head, cut, clock, oldest, last_segment, parts, turned_down } =
        file.read_root()?;
    let mut archive = Archive { oldest, ..Archive::default() };
    for summary in parts {
        let parts = match summary.kind {
            Kind::Segment => &mut archive.segments,
            Kind::Checkpoint => &mut archive.checkpoints,
        };
        parts.push(Part::adopt(store, snapshot, summary)?);
    }
    head.setup = latest_setup(&archive.latest_runs())?;
    for part in archive.latest_runs() {
        for rules in part.source(&Needs::of(&Scope::default()))?.named {
            head.targets.note_followed(rules?.others.iter().map(|(_, switch, op)| (*switch, op)));
        }
    }
    let archive = Arc::new(archive);
    let mut state =
        State { head, cut, clock, archive, last_segment, turned_down, ..State::default() };
    state.reopen();
    Ok(state)
}
