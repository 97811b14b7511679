//! What an atomic notification replaces.
//!
//! The specification says all that is under its prefix, and OpenConfig makes each entry atomic. But some
//! switches cut the prefix above or below the entry, and still mean just that.

use super::tree::{depth_of_entry, is_above_entries, is_of_counters};
use crate::gnmi::{Edit, Notification, Path};

/// That of `network-instances/network-instance/afts`.
const DEPTH_OF_TABLES: usize = 3;

/// A [replacement](Edit::Replace) above the entries is left only where it may be meant. It then follows the
/// deletions of the entries that are written, so it covers just those that are left out.
pub fn edits(notification: Notification) -> Vec<(Path, Edit)> {
    let mut edits = Vec::from_iter(notification.into_edits());
    let Some(at) = edits.iter().position(|it| matches!(it.1, Edit::Replace)) else { return edits };
    let (prefix, depth) = (&edits[at].0, edits[at].0.elems.len());
    let sets = &edits[at + 1..];
    // Counters are exempt from their entries' atomicity.
    let mut written = sets.iter().map(|it| &it.0).filter(|it| !is_of_counters(it)).peekable();
    if !sets.is_empty() && written.peek().is_none() {
        edits.remove(at);
    } else if is_above_entries(prefix) {
        let mut entries =
            Vec::from_iter(written.filter_map(|it| Some(it.first(depth_of_entry(it)?))));
        entries.dedup();
        // It takes a route, a group and a next hop to forward, so one entry can't be all of a switch's tables.
        let is_about_one = !sets.is_empty() && entries.len() <= 1 && depth <= DEPTH_OF_TABLES;
        let deletions = entries.into_iter().map(|it| (it, Edit::Delete));
        edits.splice(at..at + usize::from(is_about_one), deletions);
    } else if depth_of_entry(prefix).is_some_and(|it| it < depth) {
        // The entry's other parts come by themselves, so a later deletion of this one leaves them.
        for (_, edit) in &mut edits {
            if let Edit::Set { is_atomic, .. } = edit {
                *is_atomic = false;
            }
        }
    }
    edits
}
