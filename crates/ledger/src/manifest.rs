//! A snapshot: a manifest, and a second name for each segment and checkpoint that it lists.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use hopcheck_model::{Position, Scope, Seq};
use serde::{Deserialize, Deserializer, Serialize};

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
    /// That of the head's targets. Earlier releases' manifests end before it.
    #[serde(deserialize_with = "unless_ended")]
    has_tunnel_end: Option<bool>,
    /// Those of 0.8.0 and before end before this too.
    #[serde(deserialize_with = "unless_ended")]
    owed: BTreeSet<Position>,
}

fn unless_ended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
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
        has_tunnel_end: Some(state.head.targets.has_tunnel_end),
        owed: state.owed.clone(),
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

/// Reads only the head of a snapshot, which then has no `setup`.
pub fn head_of_snapshot(snapshot: &Path) -> Result<Head, Error> {
    let Manifest { head, owed, .. } = FileReader::open(&snapshot.join(FILE_NAME))?.read_root()?;
    Ok(Head { first_owed: owed.first().copied(), ..head })
}

/// Reads a snapshot, and links its files into the store. No history is replayed. Also says whether
/// the snapshot is too old to tell if the network has a tunnel end.
pub(crate) fn restore(snapshot: &Path, store: &Arc<Store>) -> Result<(State, bool), Error> {
    let file = FileReader::open(&snapshot.join(FILE_NAME))?;
    let Manifest {
        mut head,
        cut,
        clock,
        oldest,
        last_segment,
        parts,
        turned_down,
        has_tunnel_end,
        owed,
    } = file.read_root()?;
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
    head.targets.has_tunnel_end = has_tunnel_end.unwrap_or_default();
    head.first_owed = owed.first().copied();
    let archive = Arc::new(archive);
    let mut state =
        State { head, cut, owed, clock, archive, last_segment, turned_down, ..State::default() };
    state.reopen();
    Ok((state, has_tunnel_end.is_none()))
}

#[cfg(test)]
mod tests {
    use hopcheck_log::Machine;
    use hopcheck_model::{Action, Network, Op, Rewrite};

    use super::*;
    use crate::{Entry, LedgerMachine, Rules, Settings};

    #[test]
    fn a_tunnel_end_is_known_from_a_snapshot_whether_or_not_that_says_so() {
        for (action, is_end) in
            [(Action::Rewrite(Rewrite::decap().into()), true), (Action::Deliver, false)]
        {
            let mut network = Network::default();
            let (switch, vrf) =
                (network.add_switch("a", false).unwrap(), network.add_vrf("default").unwrap());
            let op = Op::SetRoute { vrf, dst: "10.0.0.1".parse().unwrap(), action };
            let (dir, snapshot) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
            let mut machine = LedgerMachine::open(dir.path(), Settings::default()).unwrap();
            machine.restore(None).unwrap();
            let rules = Entry::BaseRules(Rules::from_iter([(switch, &op)]));
            let entries = [
                Entry::Start(network.into()),
                Entry::BaseBegin { load: 1 },
                rules,
                Entry::BaseDone,
            ];
            entries
                .iter()
                .zip(1..)
                .for_each(|(it, index)| machine.apply(index, it.encode()).unwrap());
            machine.snapshot().unwrap()(snapshot.path()).unwrap();
            let mut may_tunnel = || {
                machine.restore(Some(snapshot.path())).unwrap();
                machine.ledger().head().targets.may_tunnel()
            };
            assert_eq!(may_tunnel(), is_end);

            let path = snapshot.path().join(FILE_NAME);
            let manifest = FileReader::open(&path).unwrap().read_root().unwrap();
            let Manifest { head, cut, clock, oldest, last_segment, parts, turned_down, .. } =
                manifest;
            std::fs::remove_file(&path).unwrap();
            let mut file = FileWriter::create(path.clone()).unwrap();
            let root =
                file.write(&(head, cut, clock, oldest, last_segment, parts, turned_down)).unwrap();
            file.finish(root, &path).unwrap();
            assert_eq!(may_tunnel(), is_end, "from an earlier release");
        }
    }
}
