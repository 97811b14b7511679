//! A disk that an operator has chosen as the source of a new history, until that history has begun.
//!
//! It stands for a silent peer only if the operator gave that peer up, and only until it has sent an
//! entry, after which the others may go on without it. It may be a copy from before then. So those
//! that weren't given up must be a majority, and it must hear them all.

use std::io;

use crate::raft::LogId;
use crate::replica::Replica;
use crate::store::Synced;
use crate::{Condition, History};

/// The note of the nodes that a history may begin without. If it is lost, the node waits for all.
pub(crate) const GIVEN_UP: &str = "given-up";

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
