//! Where a tunnel ends.

use hopcheck_model::{Rewrite, SwitchId};
use hopcheck_tables::{ActionId, Cube, Dest, Does, Side, Switch, Tables};
use smallvec::SmallVec;

use crate::flows::Flows;
use crate::routes::{Routes, View, inner_members, is_exit};

/// An outer header that can be given more destinations than this is taken to have several ends.
const MOST_RELAYS: usize = 16;

/// The parts of the proof that know the exits.
pub(crate) type Ends<'a> = (&'a Routes, &'a Flows);

/// The exits of the outer headers that have one destination.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Landing {
    /// Those that take the header off, and hand the packet to their routes.
    pub switches: SmallVec<[SwitchId; 2]>,
    /// Whether one delivers the packet as it is.
    pub delivers: bool,
    /// Whether one rewrites it otherwise, or is a filter that takes the header off.
    pub is_unknown: bool,
    /// Whether one of those leaves the header on, so that another class's routes may choose its end.
    pub is_relayed: bool,
    /// The destinations that those give it which only set its fields. Sorted.
    pub relays: SmallVec<[Dest; 1]>,
    /// In how many ways the others may take it.
    pub other_ways: usize,
}

impl Landing {
    pub(super) fn of(tables: &Tables, (routes, flows): Ends, end: Dest) -> Self {
        let (over, mut landing) = (tables.layers.over(end), Self::default());
        flows.ends.overlapping(&end.into(), |(id, slot), _, &delivers| {
            let switch = tables.switch(id);
            let action = switch.filters.entry(slot).action;
            if switch.actions.get(action).does == Does::Rewrite {
                landing.note_unknown(end, switch, action);
            }
            landing.delivers |= delivers;
        });
        let view = View::new(tables, &routes.steers, Some(over));
        let all = tables.layers.outward(over).flat_map(|it| routes.ends.of(tables, it));
        let mut all = SmallVec::<[SwitchId; 8]>::from_iter(all);
        all.sort_unstable();
        all.dedup();
        for id in all {
            let switch = tables.switch(id);
            for action in view.parts(id).into_iter().map(|it| it.action) {
                match switch.actions.get(action).does {
                    Does::Rewrite if switch.actions.rewrite(action).only_decaps() => {
                        landing.switches.push(id);
                    }
                    Does::Rewrite => landing.note_unknown(end, switch, action),
                    _ => landing.delivers |= is_exit(switch, action),
                }
            }
        }
        landing.switches.sort_unstable();
        landing.switches.dedup();
        landing
    }

    pub(super) fn note_unknown(&mut self, end: Dest, switch: &Switch, action: ActionId) {
        let Rewrite { decap, set, encap, then } = &**switch.actions.rewrite(action);
        self.is_unknown = true;
        self.is_relayed |= !decap;
        if *decap {
            // Without U-turns, it also matters by which port a packet comes.
            self.other_ways +=
                1 + usize::from(then.is_some() && !switch.wiring(Side::After).u_turns);
        } else if !encap.is_empty() {
            // It goes on from wherever that tunnel ends, in any VRF.
            self.other_ways += 2;
        } else {
            let next = Cube::from(end).with_set(set).dest().expect("it is one address");
            if let Err(place) = self.relays.binary_search(&next) {
                self.relays.insert(place, next);
            }
        }
    }

    /// Whether all its relays lead on to one end, so that no choice of paths gives a packet another.
    pub fn has_one_last_end(&self, tables: &Tables, ends: Ends) -> bool {
        let (mut all, mut place) = (self.clone(), 0);
        while let Some(&relay) = all.relays.get(place).filter(|_| all.relays.len() <= MOST_RELAYS) {
            let mut next = Self::of(tables, ends, relay);
            next.relays.retain(|it| !all.relays.contains(it));
            next.switches.retain(|it| !all.switches.contains(it));
            all.relays.extend(next.relays);
            all.switches.extend(next.switches);
            all.delivers |= next.delivers;
            all.other_ways += next.other_ways;
            place += 1;
        }
        place == all.relays.len()
            && all.switches.len() + usize::from(all.delivers) + all.other_ways <= 1
    }

    /// Whether it is all one which exit a packet comes to.
    pub fn is_sure(&self) -> bool {
        !self.is_unknown && self.switches.len() + usize::from(self.delivers) <= 1
    }
}

/// Whether a switch has one route for all of a cube, which takes it to no link and doesn't rewrite it.
pub(crate) fn only_exits(tables: &Tables, cube: &Cube, id: SwitchId) -> bool {
    let Some(dest) = cube.dest() else { return false };
    let (over, switch) = (tables.layers.over(dest), tables.switch(id));
    tables.longest(Side::After, &tables.layers.chain(over), id).is_some_and(|(_, action)| {
        let act = switch.actions.get(action);
        act.does != Does::Rewrite
            && is_exit(switch, action)
            && !act.ports.meets(&switch.wiring(Side::After).links)
            && inner_members(tables, (dest, over), id, false).is_empty()
    })
}
