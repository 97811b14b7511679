//! What notifications have written that are older than their subscription's first reading.
//!
//! That reading may have outdated them, or been stamped after it was taken. Each such write is
//! **unconfirmed** until a newer notification replaces it, or another reading has it too.

use std::collections::BTreeMap;

use super::written::edits_of;
use crate::gnmi::Notification;

type Steps = Vec<String>;

#[derive(Default)]
pub struct Unconfirmed {
    /// `None` is a deletion.
    writes: BTreeMap<Steps, Option<String>>,
    /// Some have come since the last reading.
    is_unread: bool,
    /// The leaves at or under those paths, in the reading that is under way.
    read: BTreeMap<Steps, String>,
}

fn within<'a, T>(
    map: &'a BTreeMap<Steps, T>,
    path: &'a Steps,
) -> impl Iterator<Item = (&'a Steps, &'a T)> {
    map.range::<Steps, _>(path..).take_while(|it| it.0.starts_with(path))
}

fn remove_within<T>(map: &mut BTreeMap<Steps, T>, path: &Steps) {
    for path in Vec::from_iter(within(map, path).map(|it| it.0.clone())) {
        map.remove(&path);
    }
}

impl Unconfirmed {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn needs_reading(&self) -> bool {
        self.is_unread && !self.is_empty()
    }

    pub fn handle_older(&mut self, notification: &Notification) {
        self.is_unread = true;
        for (path, value) in edits_of(notification) {
            remove_within(&mut self.writes, &path);
            self.writes.insert(path, value);
        }
    }

    pub fn handle_newer(&mut self, notification: &Notification) {
        if self.is_empty() {
            return;
        }
        for (path, _) in edits_of(notification) {
            remove_within(&mut self.writes, &path);
            (0..path.len()).for_each(|end| _ = self.writes.remove(&path[..end]));
        }
    }

    /// Takes a part of another reading.
    pub fn handle_read(&mut self, notification: &Notification) {
        for (path, value) in edits_of(notification) {
            remove_within(&mut self.read, &path);
            let matters = (0..=path.len()).any(|end| self.writes.contains_key(&path[..end]));
            self.read.extend(value.filter(|_| matters).map(|it| (path, it)));
        }
    }

    /// Keeps only the writes that this reading contradicts.
    pub fn finish_reading(&mut self) {
        let (read, writes) = (std::mem::take(&mut self.read), std::mem::take(&mut self.writes));
        let differs = |(path, value): &(&Steps, &Option<String>)| match value {
            Some(value) => read.get(*path) != Some(value),
            None => within(&read, path).any(|it| writes.get(it.0).is_none_or(Option::is_none)),
        };
        self.writes =
            writes.iter().filter(differs).map(|it| (it.0.clone(), it.1.clone())).collect();
        self.is_unread = false;
    }
}
