//! What is known of each change's verdict, once the order of the changes is.

use crate::Event;
use crate::kinds::{EVERY_KIND, Kinds, Upset};
use foldhash::HashMap;
use hopcheck_model::Kind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The kinds of which the change surely has a new finding.
    pub kinds: Kinds,
    /// Those of which it may have one.
    pub open: Kinds,
}

impl Label {
    pub fn allows(&self, kinds: &[Kind]) -> bool {
        self.kinds.iter().all(|kind| kinds.contains(kind))
            && kinds.iter().all(|kind| self.kinds.contains(kind) || self.open.contains(kind))
    }

    pub fn is_settled(&self) -> bool {
        self.open.is_empty()
    }
}

/// Where the upsets begin and end, in the order in which the events were judged.
pub struct Upsets {
    firsts: Vec<u64>,
    lasts: Vec<u64>,
}

impl Upsets {
    /// `place` gives each event's place in that order, if it is known.
    pub fn new(events: &[Event], place: impl Fn(usize) -> Option<u64>) -> Upsets {
        let mut spans = HashMap::<Upset, (u64, u64)>::default();
        let mut latest = HashMap::default();
        for (index, event) in events.iter().enumerate() {
            let earliest = latest.entry(event.change.switch).or_insert(0);
            *earliest = place(index).unwrap_or(*earliest);
            if let Some(upset) = event.upset {
                let span = spans.entry(upset).or_insert((u64::MAX, 0));
                *span = (span.0.min(*earliest), span.1.max(place(index).unwrap_or(u64::MAX)));
            }
        }
        let (mut firsts, mut lasts): (Vec<_>, Vec<_>) = spans.into_values().unzip();
        firsts.sort_unstable();
        lasts.sort_unstable();
        Upsets { firsts, lasts }
    }

    /// The event's label, if it is judged at this place.
    pub fn label(&self, event: &Event, place: Option<u64>) -> Label {
        let before = |all: &[u64], at| all.partition_point(|&it| it < at);
        match place {
            Some(at) if before(&self.firsts, at) > before(&self.lasts, at) => {
                Label { kinds: &[], open: EVERY_KIND }
            }
            _ => Label { kinds: event.kinds, open: event.open },
        }
    }
}

/// The events' labels, given each one's place in the order in which they were judged, if it is known.
pub fn labels(events: &[Event], place: impl Fn(usize) -> Option<u64>) -> Vec<Label> {
    let upsets = Upsets::new(events, &place);
    events.iter().enumerate().map(|(index, event)| upsets.label(event, place(index))).collect()
}
