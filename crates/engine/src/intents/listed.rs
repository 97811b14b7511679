//! All of one intent's findings in one class, by name.

use hopcheck_model::{Name, Row, SwitchId, Violation};

use super::findings::{Case, Entry, Sought};
use super::spread;
use crate::area::Area;
use crate::sets::Set;
use crate::store::{Side, Sided};
use crate::walk::{Class, State, Walker};

/// A finding of a known intent, less its header.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Breach {
    Entry(Row, State),
    /// The switch has no more than this many ports.
    Spread(SwitchId, usize),
}

pub(crate) struct Breaches<'a> {
    case: Case<'a>,
    entries: Vec<Entry>,
}

impl<'a> Breaches<'a> {
    /// `None` if the intent isn't about the class. One entry stands for all behind its ingress, except
    /// at the switches in `detailed`, which is sorted.
    pub fn of(class: &'a Class<'a>, id: &Name, detailed: &[SwitchId]) -> Option<Self> {
        let plane = class.plane;
        let mut around = plane.intents.within(Area { dest: class.dest, focus: class.focus });
        let (watched, _) = around.find(|(watched, _)| watched.intent.id == *id)?;
        let (view, from) = (plane.view(Side::After), &watched.from);
        let mut entries = Vec::new();
        for switch in from.switches() {
            let arrivals: Vec<_> = match detailed.binary_search(&switch) {
                Err(_) if from.has_whole(switch) => {
                    view.config(switch).entries.iter().map(|it| it.1.as_ref()).collect()
                }
                _ => view.entry_ports(switch).collect(),
            };
            for arrival in arrivals.into_iter().filter(|&it| from.holds(view.network, switch, it)) {
                // An edit may be adding the entry.
                let ingresses = Sided::from_fn(|side| {
                    let view = plane.view(side);
                    let exists = view.network.has_switch(switch)
                        && view.entry_ports(switch).any(|it| it == arrival);
                    exists.then(|| view.ingress(switch, arrival))
                });
                entries.push((State { switch, arrival: arrival.cloned() }, ingresses));
            }
        }
        Some(Self { case: Case { class, watched, only_new: true, rules: None }, entries })
    }

    /// The headers of each finding on one side.
    pub fn on(&self, walker: &mut Walker, side: Side) -> Vec<(Breach, Set)> {
        let Case { class, watched, .. } = self.case;
        let mut found = Vec::new();
        if watched.intent.must.counts_ports() {
            let network = class.plane.view(side).network;
            for switch in watched.from.switches().filter(|&it| network.has_switch(it)) {
                let sets = spread::too_few(self.case, walker, side, switch).into_iter();
                found.extend(sets.enumerate().map(|(n, set)| (Breach::Spread(switch, n), set)));
            }
        } else {
            let rows = self.case.side(walker, side, &self.entries).1.into_iter();
            let named =
                |(row, place): (Row, usize)| Breach::Entry(row, self.entries[place].0.clone());
            found.extend(rows.map(|(finding, set)| (named(finding), set)));
        }
        let headers = watched.headers(&mut walker.bdd, class);
        found.iter_mut().for_each(|(_, set)| *set = walker.bdd.and(*set, headers));
        found
    }

    /// Shows a finding that all of the class has after the open step.
    pub fn witness(&self, walker: &mut Walker, breach: &Breach) -> Option<Violation> {
        let (any, class) = (Sought { any: Set::ALL, preferred: Set::NONE }, self.case.class);
        let (witness, _) = match breach {
            &Breach::Spread(switch, _) => {
                let choice = any.choose(&mut walker.bdd, class, vec![(switch, Set::ALL)])?;
                spread::witness(self.case, walker, choice)?
            }
            Breach::Entry(row, entry) => {
                let place = self.entries.iter().position(|(own, _)| own == entry)?;
                let (after, _) = self.case.side(walker, Side::After, &self.entries);
                let choice = any.choose(&mut walker.bdd, class, vec![((*row, place), Set::ALL)])?;
                self.case.witness(&walker.bdd, &after, &self.entries, choice)
            }
        };
        Some(witness)
    }
}
