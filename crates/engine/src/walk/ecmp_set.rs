//! Where an action sends a packet.
//!
//! An *ECMP set* is the ingresses that an action leads to, with the ports forgotten. Many switches of a
//! network lead to the same ingresses, and a walk goes through their common ECMP set once.

use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hopcheck_model::{Action, End, Name, SwitchId};
use hopcheck_tables::{ActionId, Does, Face, PortId};
use indexmap::IndexSet;
use smallvec::SmallVec;

use crate::store::{Ingress, Plane, Rule, Side, View};

/// Valid until the step is closed or the [`Walker`](super::Walker) is tidied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct EcmpSetId(u32);

/// The first ids stand for actions that send the packet nowhere.
const ENDS: [End; 5] = [End::NoRoute, End::Delivered, End::Denied, End::Discard, End::NoLivePort];

/// Keeping ECMP sets true costs each step a little, so they all go once this many have asked for none.
const MOST_UNUSED_STEPS: u32 = 256;

impl EcmpSetId {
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
    Ingress(Ingress),
    /// An edge port of this switch.
    Edge(SwitchId),
    /// A port of this switch that faces nothing.
    Unlinked(SwitchId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct NextHop {
    /// The departure ingress, if it has filters.
    pub departure: Option<Ingress>,
    pub to: Target,
}

impl NextHop {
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
            Some((peer, far)) => Target::Ingress(view.ingress(peer, name(peer, far))),
            None if face == Face::EDGE => Target::Edge(switch),
            None => Target::Unlinked(switch),
        };
        let is_filtered = departures.ways[index as usize].acl.is_some();
        Self { departure: is_filtered.then_some(Ingress { switch, index }), to }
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
pub(crate) struct EcmpSets {
    /// After the ends, by id. Each is sorted and distinct.
    next_hops: IndexSet<Arc<[NextHop]>, RandomState>,
    /// By switch. The side is `None` unless the open step rewires that switch.
    known: Vec<HashMap<(Option<Side>, Sender), EcmpSetId>>,
    /// Next hops and senders, including the senders that have been forgotten.
    items: usize,
    unused_steps: u32,
}

impl EcmpSets {
    pub fn items(&self) -> usize {
        self.items
    }

    /// Sorted and distinct.
    #[inline]
    pub fn next_hops(&self, ecmp_set: EcmpSetId) -> impl Iterator<Item = NextHop> + Clone + use<> {
        let next_hops =
            (ecmp_set.0 as usize).checked_sub(ENDS.len()).map(|it| self.next_hops[it].clone());
        next_hops.into_iter().flat_map(|all| (0..all.len()).map(move |place| all[place]))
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

    /// The ECMP set of a switch's route, or of its having none, for a packet that may take any port.
    #[inline]
    pub fn of_route(&mut self, view: View, route: Option<Rule>) -> EcmpSetId {
        let Some(Rule { switch, action }) = route else { return EcmpSetId::of(End::NoRoute) };
        let tables = &view.plane.tables;
        match tables.switch(switch).actions.get(action).does {
            Does::Forward => self.of_sender(view, switch, Sender::Route(action), || {
                let ports = tables.live_ports(view.side, switch, action);
                ports.iter().map(|port| NextHop::at(view, switch, port)).collect()
            }),
            _ => EcmpSetId::of(end_of(&tables.switch(switch).action(action))),
        }
    }

    /// The ECMP set of any action but `Permit`.
    pub fn of_action(
        &mut self,
        view: View,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
    ) -> EcmpSetId {
        if !matches!(action, Action::Ports(_) | Action::Group(_)) {
            return EcmpSetId::of(end_of(action));
        }
        view.plane.budget.charge(2);
        self.of_sender(view, switch, Sender::Action(action.clone(), barred.cloned()), || {
            let ports = view.live_ports(switch, action, barred);
            ports.map(|(port, _)| NextHop::of(view, switch, port)).collect()
        })
    }

    #[inline]
    fn of_sender(
        &mut self,
        view: View,
        switch: SwitchId,
        sender: Sender,
        resolve: impl FnOnce() -> SmallVec<[NextHop; 16]>,
    ) -> EcmpSetId {
        self.unused_steps = 0;
        if switch.index() >= self.known.len() {
            self.known.resize_with(switch.index() + 1, HashMap::default);
        }
        let side = view.plane.delta().is_rewired(switch).then_some(view.side);
        *self.known[switch.index()].entry((side, sender)).or_insert_with(|| {
            let mut next_hops = resolve();
            next_hops.sort_unstable();
            next_hops.dedup();
            self.items += 1;
            if next_hops.is_empty() {
                return EcmpSetId::of(End::NoLivePort);
            }
            let place = self.next_hops.get_index_of(&next_hops[..]).unwrap_or_else(|| {
                self.items += next_hops.len();
                self.next_hops.insert_full(next_hops[..].into()).0
            });
            EcmpSetId((ENDS.len() + place) as u32)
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
