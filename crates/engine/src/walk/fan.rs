//! Where an action sends a packet.
//!
//! A *fan* is the doors that an action leads to, with the ports forgotten. Many switches of a
//! network lead to the same doors, and a walk goes through their common fan once.

use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hopcheck_model::{Action, End, Name, SwitchId};
use hopcheck_tables::{ActionId, Does, Face, PortId};
use indexmap::IndexSet;
use smallvec::SmallVec;

use crate::store::{Door, Plane, Rule, Side, View};

/// Valid until the step is closed or the [`Walker`](super::Walker) is tidied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FanId(u32);

/// The first ids stand for actions that send the packet nowhere.
const ENDS: [End; 5] = [End::NoRoute, End::Delivered, End::Denied, End::Discard, End::NoLivePort];

/// Keeping fans true costs each step a little, so they all go once this many have asked for none.
const MOST_UNUSED_STEPS: u32 = 256;

impl FanId {
    fn of(end: End) -> Self {
        Self(ENDS.iter().position(|&known| known == end).expect("an action can end in this way")
            as u32)
    }

    /// How the packet ends at the acting switch, if it leaves by no port.
    #[inline]
    pub fn end(self) -> Option<End> {
        ENDS.get(self.0 as usize).copied()
    }
}

/// What lies beyond a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Target {
    Door(Door),
    /// An edge port of this switch.
    Edge(SwitchId),
    /// A port of this switch that faces nothing.
    Unlinked(SwitchId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Spoke {
    /// The departure door, if it has filters.
    pub departure: Option<Door>,
    pub to: Target,
}

impl Spoke {
    /// Of a port that [`View::live_ports`] gave.
    pub fn of(view: View, switch: SwitchId, port: &str) -> Self {
        let port = view.plane.tables.switch(switch).port(port);
        Self::at(view, switch, port.expect("a port that a rule names has a number"))
    }

    fn at(view: View, switch: SwitchId, port: PortId) -> Self {
        let name = |switch, port| Some(view.plane.tables.switch(switch).port_name(port));
        let (departures, face) = (&view.config(switch).departures, view.wiring(switch).face(port));
        let index = departures.index_of(name(switch, port));
        let to = match face.peer() {
            Some((peer, far)) => Target::Door(view.door(peer, name(peer, far))),
            None if face == Face::EDGE => Target::Edge(switch),
            None => Target::Unlinked(switch),
        };
        let is_filtered = departures.ways[index as usize].acl.is_some();
        Self { departure: is_filtered.then_some(Door { switch, index }), to }
    }
}

#[derive(PartialEq, Eq, Hash)]
enum Sender {
    Route(ActionId),
    /// With the barred port.
    Action(Action, Option<Name>),
}

/// Those that have been asked for.
#[derive(Default)]
pub(crate) struct Fans {
    /// After the ends, by id. Each is sorted and distinct.
    spokes: IndexSet<Arc<[Spoke]>, RandomState>,
    /// By switch. The side is `None` unless the open step rewires that switch.
    known: Vec<HashMap<(Option<Side>, Sender), FanId>>,
    /// Spokes and senders, including the senders that have been forgotten.
    items: usize,
    unused_steps: u32,
}

impl Fans {
    pub fn items(&self) -> usize {
        self.items
    }

    /// Sorted and distinct.
    #[inline]
    pub fn spokes(&self, fan: FanId) -> impl Iterator<Item = Spoke> + Clone + use<> {
        let spokes = (fan.0 as usize).checked_sub(ENDS.len()).map(|it| self.spokes[it].clone());
        spokes.into_iter().flat_map(|all| (0..all.len()).map(move |place| all[place]))
    }

    /// Drops what the open step makes invalid. Call it just before that is closed.
    pub fn forget(&mut self, plane: &Plane) {
        if self.known.is_empty() {
            return;
        }
        self.unused_steps += 1;
        if self.unused_steps > MOST_UNUSED_STEPS {
            return *self = Self::default();
        }
        for switch in plane.tables.delta.switches.iter().chain(&plane.delta().rewired) {
            self.known.get_mut(switch.index()).map(std::mem::take);
        }
    }

    /// The fan of a switch's route, or of its having none, for a packet that may take any port.
    #[inline]
    pub fn of_route(&mut self, view: View, route: Option<Rule>) -> FanId {
        let Some(Rule { switch, action }) = route else { return FanId::of(End::NoRoute) };
        let tables = &view.plane.tables;
        match tables.switch(switch).actions.get(action).does {
            Does::Forward => self.of_sender(view, switch, Sender::Route(action), || {
                let ports = tables.live_ports(view.side, switch, action);
                ports.iter().map(|port| Spoke::at(view, switch, port)).collect()
            }),
            _ => FanId::of(end_of(&tables.switch(switch).action(action))),
        }
    }

    /// The fan of any action but `Permit`.
    pub fn of_action(
        &mut self,
        view: View,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
    ) -> FanId {
        if !matches!(action, Action::Ports(_) | Action::Group(_)) {
            return FanId::of(end_of(action));
        }
        view.plane.budget.charge(2);
        self.of_sender(view, switch, Sender::Action(action.clone(), barred.cloned()), || {
            let ports = view.live_ports(switch, action, barred);
            ports.map(|(port, _)| Spoke::of(view, switch, port)).collect()
        })
    }

    #[inline]
    fn of_sender(
        &mut self,
        view: View,
        switch: SwitchId,
        sender: Sender,
        resolve: impl FnOnce() -> SmallVec<[Spoke; 16]>,
    ) -> FanId {
        self.unused_steps = 0;
        if switch.index() >= self.known.len() {
            self.known.resize_with(switch.index() + 1, HashMap::default);
        }
        let side = view.plane.delta().is_rewired(switch).then_some(view.side);
        *self.known[switch.index()].entry((side, sender)).or_insert_with(|| {
            let mut spokes = resolve();
            spokes.sort_unstable();
            spokes.dedup();
            self.items += 1;
            if spokes.is_empty() {
                return FanId::of(End::NoLivePort);
            }
            let place = self.spokes.get_index_of(&spokes[..]).unwrap_or_else(|| {
                self.items += spokes.len();
                self.spokes.insert_full(spokes[..].into()).0
            });
            FanId((ENDS.len() + place) as u32)
        })
    }
}

/// How a packet ends under an action that sends it out of no port.
fn end_of(action: &Action) -> End {
    match action {
        Action::Deliver | Action::Rewrite(_) => End::Delivered,
        Action::Deny => End::Denied,
        Action::Discard => End::Discard,
        Action::Ports(_) | Action::Group(_) => End::NoLivePort,
        Action::Permit => unreachable!("a permit hands the packet on to the routes"),
    }
}
