//! Puts a switch's verdicts back in `seq` order, after a resync was sent again ahead of held lines.
//!
//! Another client may have released those, and then they have verdicts of their own. A gateway orders
//! only the lines that it has read.

use std::collections::{BTreeMap, HashMap};

use hopcheck_model::{Name, Seq, Verdict};

use super::Event;

#[derive(Default)]
pub(super) struct Reorder {
    /// The lines of such switches that are still to be answered, by number.
    open: HashMap<u64, (Name, Seq)>,
    /// The same, with the answers that wait for them.
    lanes: HashMap<Name, BTreeMap<(Seq, u64), Option<Event>>>,
}

impl Reorder {
    pub fn expect(&mut self, number: u64, switch: Name, seq: Seq) {
        self.lanes.entry(switch.clone()).or_default().insert((seq, number), None);
        self.open.insert(number, (switch, seq));
    }

    /// Takes the verdict of a line that was answered `owed`. If that answer still waits, this takes its place.
    pub fn settle(&mut self, number: u64, id: u64, verdict: Verdict, events: &mut Vec<Event>) {
        let lane = verdict.switch.as_ref().and_then(|it| self.lanes.get_mut(it));
        match lane.zip(verdict.seq).and_then(|(lane, seq)| lane.get_mut(&(seq, number))) {
            Some(waiting) => {
                let verdict = Verdict { settles: false, ..verdict };
                *waiting = Some(Event::Answered { id, verdict });
            }
            None => {
                events.push(Event::Settled { id, verdict: Verdict { settles: true, ..verdict } })
            }
        }
    }

    /// Takes a line's one answer, and gives out those whose turn has come. Only that of a recorded
    /// line waits, since only then is every earlier line sure to get one.
    pub fn answer(
        &mut self,
        number: u64,
        recorded_as: Option<(Name, Seq)>,
        answer: Event,
        events: &mut Vec<Event>,
    ) {
        let is_recorded = recorded_as.is_some();
        let place = self.open.remove(&number).or(recorded_as);
        let Some((switch, seq)) = place.filter(|it| self.lanes.contains_key(&it.0)) else {
            return events.push(answer);
        };
        let lane = self.lanes.get_mut(&switch).expect("it was just found");
        if is_recorded {
            lane.insert((seq, number), Some(answer));
        } else {
            lane.remove(&(seq, number));
            events.push(answer);
        }
        while let Some(first) = lane.first_entry().filter(|it| it.get().is_some()) {
            events.extend(first.remove());
        }
        if lane.is_empty() {
            self.lanes.remove(&switch);
        }
    }
}
