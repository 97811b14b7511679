//! Waivers that are withdrawn. A withdrawal has no position, so for the steps that raced with it,
//! a verdict may have the waiver or not.

use super::history::History;
use super::order::acknowledged_before;
use crate::record::{Event, Way};
use hopcheck_model::{Expect, Position};
use std::ops::Range;

pub struct BriefWaivers(Vec<Brief>);

struct Brief {
    expect: Expect,
    /// The events between which it was surely in force, and those between which it may have been.
    events: [Range<usize>; 2],
    /// Likewise, the positions.
    positions: [Range<Position>; 2],
}

impl BriefWaivers {
    pub fn read(history: &History) -> Self {
        let (record, known) = (history.record, acknowledged_before(history));
        let mut all = Vec::<Brief>::new();
        for (index, event) in record.iter() {
            let Event::Replied(id, lines) = event else { continue };
            let request = record.request(*id);
            match request.way {
                Way::BriefWaiver => {
                    let (after, expect) = history.waiver_of(*id, &lines.concat());
                    let first = after.next();
                    if let Some(Brief { positions: [_, perhaps], .. }) = all.last_mut() {
                        perhaps.end = perhaps.end.min(first);
                    }
                    let positions = [first..first, first..Position(u64::MAX)];
                    all.push(Brief { expect, events: [index..index, *id..usize::MAX], positions });
                }
                Way::Withdrawal => {
                    let Brief { events, positions, .. } = all.last_mut().expect("it was granted");
                    let later = history.entries.iter().find(|entry| entry.request > index);
                    (events[0].end, events[1].end) = (*id, index);
                    positions[0].end = known[*id].next();
                    positions[1].end = later.map_or(Position(u64::MAX), |entry| entry.position);
                }
                _ => {}
            }
        }
        Self(all)
    }

    /// Those of the step at this position. Where that is open, its verdict decides.
    pub fn at(&self, position: Position, is_expected: bool) -> impl Iterator<Item = Expect> {
        self.those(move |it| it.positions[usize::from(is_expected)].contains(&position))
    }

    /// Likewise for a step that wasn't recorded, from its request to its answer.
    pub fn during(&self, span: Range<usize>, is_expected: bool) -> impl Iterator<Item = Expect> {
        self.those(move |Brief { events: [surely, perhaps], .. }| match is_expected {
            true => perhaps.start < span.end && span.start < perhaps.end,
            false => surely.start < span.start && span.end < surely.end,
        })
    }

    fn those(&self, holds: impl Fn(&Brief) -> bool) -> impl Iterator<Item = Expect> {
        self.0.iter().filter(move |it| holds(it)).map(|it| it.expect.clone())
    }
}
