//! Who sent each of some steps or changes, in runs.

use crate::Name;
use serde::{Deserialize, Serialize};

/// A sender for each item of a list, in order. `None` is a client without a credential.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Senders(Vec<(u32, Option<Name>)>);

impl Senders {
    pub fn push(&mut self, sender: Option<&Name>) {
        match self.0.last_mut() {
            Some((count, last)) if last.as_ref() == sender => *count += 1,
            _ => self.0.push((1, sender.cloned())),
        }
    }

    /// Each item's sender, and then `None` without end.
    pub fn iter(&self) -> impl Iterator<Item = Option<&Name>> {
        let runs =
            self.0.iter().map(|(count, it)| std::iter::repeat_n(it.as_ref(), *count as usize));
        runs.flatten().chain(std::iter::repeat(None))
    }
}
