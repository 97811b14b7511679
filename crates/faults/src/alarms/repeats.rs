//! A flap makes the same few changes very often, and each of its alarms would read them all.
//!
//! Between two changes of a switch that have an `expect`, a sequel depends only on which changes it
//! made, and on the order in which it last made them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopcheck_model::{Change, Op, Position, Seq, SwitchId};

/// So many operations are held back.
const MOST_HELD: usize = 100_000;

#[derive(Default)]
pub(super) struct Repeats {
    /// Where each change was last made.
    last: BTreeMap<SwitchId, HashMap<Vec<Op>, Position>>,
    held: usize,
}

impl Repeats {
    /// Returns the changes that can't be held back any longer. Each switch's are in order.
    pub fn push(&mut self, position: Position, change: &Change) -> Vec<(Position, Change)> {
        if !change.expect.is_empty() {
            let mut own = self.take(change.switch);
            own.push((position, change.clone()));
            return own;
        }
        let own = self.last.entry(change.switch).or_default();
        if let Some(last) = own.get_mut(&change.ops) {
            *last = position;
        } else {
            own.insert(change.ops.clone(), position);
            self.held += change.ops.len();
        }
        if self.held > MOST_HELD { self.take_all() } else { Vec::new() }
    }

    pub fn take_all(&mut self) -> Vec<(Position, Change)> {
        let switches = Vec::from_iter(self.last.keys().copied());
        switches.into_iter().flat_map(|it| self.take(it)).collect()
    }

    fn take(&mut self, switch: SwitchId) -> Vec<(Position, Change)> {
        let own = self.last.remove(&switch).into_iter().flatten();
        let mut own =
            Vec::from_iter(own.map(|(ops, last)| (last, Change::new(switch, Seq(0), ops))));
        self.held -= own.iter().map(|it| it.1.ops.len()).sum::<usize>();
        own.sort_by_key(|it| it.0);
        own
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_model::{Expect, Kind, Match};

    use super::*;

    #[test]
    fn of_a_flap_only_the_last_changes_before_an_expect_and_before_its_end_are_read() {
        let (mut repeats, mut read) = (Repeats::default(), Vec::new());
        for position in 1..=1000 {
            let op = Op::SetPort { port: "h".into(), up: position % 2 == 0 };
            let mut change = Change::new(SwitchId(0), Seq(position), vec![op]);
            let expect = Expect { kind: Kind::BlackHole, matching: Match::ANY, intent: None };
            change.expect.extend((position == 501).then_some(expect));
            read.append(&mut repeats.push(Position(position), &change));
        }
        read.append(&mut repeats.take_all());
        assert_eq!(Vec::from_iter(read.iter().map(|it| it.0.0)), [499, 500, 501, 999, 1000]);
    }
}
