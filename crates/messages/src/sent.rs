//! Sends a list of changes with their senders, which a change's own binary form leaves out.

use hopcheck_model::{Change, Senders};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub trait Line {
    fn change(&self) -> &Change;
    fn change_mut(&mut self) -> &mut Change;
}

impl<A> Line for (A, Change) {
    fn change(&self) -> &Change {
        &self.1
    }

    fn change_mut(&mut self) -> &mut Change {
        &mut self.1
    }
}

impl<A, B> Line for (A, B, Change) {
    fn change(&self) -> &Change {
        &self.2
    }

    fn change_mut(&mut self) -> &mut Change {
        &mut self.2
    }
}

pub fn serialize<T: Line + Serialize, S: Serializer>(
    lines: &[T],
    to: S,
) -> Result<S::Ok, S::Error> {
    let mut senders = Senders::default();
    lines.iter().for_each(|line| senders.push(line.change().sender.as_ref()));
    (lines, senders).serialize(to)
}

pub fn deserialize<'de, T: Line + Deserialize<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let (mut lines, senders) = <(Vec<T>, Senders)>::deserialize(from)?;
    for (line, sender) in lines.iter_mut().zip(senders.iter()) {
        line.change_mut().sender = sender.cloned();
    }
    Ok(lines)
}
