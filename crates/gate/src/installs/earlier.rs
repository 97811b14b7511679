//! Reads the pending changes' states as release 0.8.0 stored them.

use hopcheck_model::{Footprint, Position, Seq, SwitchId};
use serde::Deserialize;

use super::state::{Before, Stage, State};
use super::stored::StoredState;
use crate::blobs;

/// A page's first position and index follow.
pub const FACTS: &str = "gate.install-facts.";

type Named = (SwitchId, Seq, Footprint);

#[derive(Deserialize)]
struct Facts {
    position: Position,
    index: u32,
    is_awaited: bool,
    was_clear: bool,
    is_overwritten: bool,
    is_rollback: bool,
    follows_a_rollback: bool,
    overdue: Option<Named>,
}

/// The numbers are indexes in the page.
#[derive(Default, Deserialize)]
struct MoreFacts {
    /// One for each change that isn't overdue.
    names: Vec<Named>,
    may_have_been_clear: Vec<usize>,
}

/// `are_current` is false if a leader of 0.7.0 has since cleared changes without noting that.
pub fn read_page(page: &[u8], are_current: bool) -> Vec<StoredState> {
    let (all, more, undoes_an_install): (Vec<Facts>, MoreFacts, Vec<usize>) =
        blobs::decode_extended_twice(FACTS, page);
    let mut names = more.names.into_iter();
    let convert = |(at, it): (usize, Facts)| {
        let is_unsure = !it.was_clear && (!are_current || more.may_have_been_clear.contains(&at));
        let stage = match (it.was_clear, it.is_overwritten) {
            (true, true) => Stage::Overwritten,
            (true, false) => Stage::Clear,
            _ if it.is_awaited && !is_unsure => Stage::HeldBack,
            _ => Stage::Recorded,
        };
        let before = match it.is_rollback && !undoes_an_install.contains(&at) {
            _ if it.follows_a_rollback || is_unsure => Before::Unknown,
            true => Before::EitherSideOfUncleared,
            false => Before::AsRecorded,
        };
        let needs_evidence = it.is_awaited || it.is_rollback && it.follows_a_rollback;
        StoredState {
            position: it.position,
            index: it.index,
            state: State { stage, before, is_rollback: it.is_rollback, needs_evidence },
            is_overdue: it.overdue.is_some(),
            name: it.overdue.or_else(|| names.next()),
        }
    };
    all.into_iter().enumerate().map(convert).collect()
}
