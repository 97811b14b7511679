//! What notifications have written that are older than their subscription's first reading.
//!
//! That reading may have outdated them, or been stamped after it was taken. Each such write is
//! **unconfirmed** until another reading has it too. If a notification replaces it first, nothing will ever
//! tell whether the switch had it.

use std::collections::BTreeMap;

use super::written::edits_of;
use crate::gnmi::Notification;

type Steps = Vec<String>;

#[derive(Default)]
pub struct Unconfirmed {
    /// `None` is a deletion.
    writes: BTreeMap<Steps, Option<String>>,
    /// The leaves under those deletions that newer notifications have set again.
    renewed: BTreeMap<Steps, ()>,
    has_replaced_one: bool,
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

/// Says whether there was any.
fn remove_within<T>(map: &mut BTreeMap<Steps, T>, path: &Steps) -> bool {
    let paths = Vec::from_iter(within(map, path).map(|it| it.0.clone()));
    paths.iter().for_each(|it| _ = map.remove(it));
    !paths.is_empty()
}

impl Unconfirmed {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn needs_reading(&self) -> bool {
        self.is_unread && !self.is_empty()
    }

    /// Whether one has been replaced since the last call.
    pub fn take_replaced(&mut self) -> bool {
        std::mem::take(&mut self.has_replaced_one)
    }

    pub fn handle_older(&mut self, notification: &Notification) {
        self.is_unread = true;
        for (path, value) in edits_of(notification) {
            self.replace(&path);
            self.writes.insert(path, value);
        }
    }

    pub fn handle_newer(&mut self, notification: &Notification) {
        if self.is_empty() {
            return;
        }
        for (path, value) in edits_of(notification) {
            self.replace(&path);
            if value.is_some() && self.has_write_at_or_over(&path) {
                self.has_replaced_one = true;
                self.renewed.insert(path, ());
            }
        }
    }

    fn replace(&mut self, path: &Steps) {
        self.has_replaced_one |= remove_within(&mut self.writes, path);
        remove_within(&mut self.renewed, path);
    }

    fn has_write_at_or_over(&self, path: &Steps) -> bool {
        (0..=path.len()).any(|end| self.writes.contains_key(&path[..end]))
    }

    /// Takes a part of another reading.
    pub fn handle_read(&mut self, notification: &Notification) {
        for (path, value) in edits_of(notification) {
            remove_within(&mut self.read, &path);
            let matters = self.has_write_at_or_over(&path) && !self.renewed.contains_key(&path);
            self.read.extend(value.filter(|_| matters).map(|it| (path, it)));
        }
    }

    /// Keeps only the writes that this reading contradicts. A deletion becomes one for each leaf that is
    /// there, since a newer notification explains only the leaves that it writes.
    pub fn finish_reading(&mut self) {
        let read = std::mem::take(&mut self.read);
        let deleted = read.keys().filter(|&it| self.writes.get(it).is_none_or(Option::is_none));
        let deleted = Vec::from_iter(deleted.map(|it| (it.clone(), None)));
        self.writes.retain(|path, value| value.is_some() && read.get(path) != value.as_ref());
        self.writes.extend(deleted);
        self.renewed.clear();
        self.is_unread = false;
    }
}
