//! Tells apart the states that share a timestamp.
//!
//! A switch may send one state in several notifications, and with a coarse clock it gives several states
//! one timestamp. A leaf has one value in a state, so a notification that gives it another begins the next.

use std::collections::BTreeMap;

use crate::gnmi::{Edit, Notification};

/// A timestamp that is no multiple of this comes from a fine clock.
const COARSE_NS: i64 = 10_000_000;

/// The paths that one state's notifications have written, with their values. `None` is a deletion.
#[derive(Default)]
pub struct Written(BTreeMap<Vec<String>, Option<String>>);

/// Each path with its value, in order. `None` is a deletion.
pub(super) fn edits_of(
    notification: &Notification,
) -> impl Iterator<Item = (Vec<String>, Option<String>)> {
    super::atomic::edits(notification.clone()).into_iter().map(|(path, edit)| {
        let steps = path.elems.iter().flat_map(|it| [Some(it.name.clone()), it.key()]);
        let value = match edit {
            Edit::Set { value, .. } => Some(value.unwrap_or_default()),
            Edit::Delete | Edit::Replace => None,
        };
        (Vec::from_iter(steps.flatten()), value)
    })
}

impl Written {
    /// Adds it, unless it overwrites an earlier one.
    pub fn admit(&mut self, notification: &Notification) -> bool {
        let edits = BTreeMap::from_iter(edits_of(notification));
        let fits = !edits.iter().any(|(path, value)| self.contradicts(path, value));
        // At one instant, a deletion and then an update are a replacement.
        let may_be_replaced =
            notification.updates.is_empty() && notification.timestamp_ns % COARSE_NS != 0;
        if fits && !may_be_replaced {
            self.0.extend(edits);
        }
        fits
    }

    fn contradicts(&self, path: &Vec<String>, value: &Option<String>) -> bool {
        let mut within = self.0.range::<Vec<_>, _>(path..).take_while(|it| it.0.starts_with(path));
        let is_deleted = || (0..path.len()).any(|end| self.0.get(&path[..end]) == Some(&None));
        within.any(|it| it.1 != value)
            || value.is_some() && !self.0.contains_key(path) && is_deleted()
    }
}
