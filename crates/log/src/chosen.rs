//! A disk that an operator has chosen as the source of a new history, until that history has begun.
//!
//! It stands for a silent peer only if the operator gave that peer up, and only until it has sent an
//! entry, after which the others may go on without it. It may be a copy from before then. So those
//! that weren't given up must be a majority, and it must hear them all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;

use crate::folder::Folder;
use crate::raft::{LogId, NodeId};
use crate::replica::Replica;
use crate::store::Synced;
use crate::store::frame::{self, FORMAT, Frames};
use crate::{Condition, History};

const FILE_NAME: &str = "given-up";

/// Whether a log with this last entry has had a leader since its source was chosen.
pub(crate) fn has_begun(last: Option<LogId>, history: History) -> bool {
    last.is_some_and(|it| it.leader_id.term > history.first_term())
}

/// Must return before a node sends entries. A leader otherwise sends them before it has synced them.
pub(crate) async fn note_beginning(replica: &Replica) -> io::Result<()> {
    let is_noted = || {
        let Synced { head, last } = replica.store.synced();
        head.condition != Condition::Chosen || head.history.is_none_or(|it| has_begun(last, it))
    };
    if !is_noted() {
        replica.store.write(Vec::new()).await?;
    }
    is_noted().then_some(()).ok_or_else(|| io::Error::other("this term has no entry yet"))
}

/// The nodes that a history may begin without.
pub(crate) fn store_given_up(
    folder: &Folder,
    history: History,
    nodes: &BTreeSet<NodeId>,
) -> io::Result<()> {
    let (path, mut bytes) = (folder.root().join(FILE_NAME), Vec::new());
    frame::push(&mut bytes, 0, &(FORMAT, history, nodes));
    let file = File::create(&path)?;
    folder.host.write(&path, &file, 0, &bytes)?;
    folder.host.sync(&path, &file)?;
    folder.host.sync_path(folder.root())
}

/// A file that is missing, damaged or of another history names nobody, so the node waits for all.
pub(crate) fn read_given_up(folder: &Folder, history: Option<History>) -> BTreeSet<NodeId> {
    let bytes = fs::read(folder.root().join(FILE_NAME)).unwrap_or_default();
    match Frames::new(&bytes).read::<(u32, History, _)>() {
        Ok(Some((_, of, nodes))) if Some(of) == history => nodes,
        _ => BTreeSet::new(),
    }
}
