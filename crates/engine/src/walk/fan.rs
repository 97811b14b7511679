//! Where an action sends a packet.
//!
//! A *fan* is the doors that an action leads to, with the ports forgotten. Many switches of a
//! network lead to the same doors, and a walk goes through their common fan once.

use std::ops::Range;

use foldhash::HashMap;
use hopcheck_model::{Action, End, Name, Port, PortSet, SwitchId};
use smallvec::SmallVec;

use super::ports::Ports;
use super::spokes::Spokes;
use crate::store::{ActionId, Closed, Door, View, make_room};

/// Valid until the step is closed or the [`Walker`](super::Walker) is tidied. Ids are reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FanId(pub(super) u32);

/// The first ids stand for actions that send the packet nowhere.
pub(super) const ENDS: [End; 5] =
    [End::NoRoute, End::Delivered, End::Denied, End::Discard, End::NoLivePort];

impl FanId {
    pub const NO_ROUTE: Self = Self(0);
    const UNKNOWN: Self = Self(u32::MAX);

    fn of(end: End) -> Self {
        Self(ENDS.iter().position(|&known| known == end).expect("an action can end in this way")
            as u32)
    }

    /// How the packet ends at the acting switch, if it leaves by no port.
    #[inline]
    pub fn end(self) -> Option<End> {
        ENDS.get(self.index()).copied()
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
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
    pub fn of(view: View, switch: SwitchId, port: &str, faces: Option<&Port>) -> Self {
        let departures = &view.config(switch).departures;
        let index = departures.index_of(Some(port));
        let to = match faces {
            Some(Port::Link { peer, peer_port }) => Target::Door(view.door(*peer, Some(peer_port))),
            Some(Port::Edge) => Target::Edge(switch),
            None => Target::Unlinked(switch),
        };
        Self {
            departure: departures.ways[index as usize]
                .acl
                .is_some()
                .then_some(Door { switch, index }),
            to,
        }
    }
}

/// A fan of up to three spokes that each lead to a door 0 and have no `out` filters. In a network
/// of low degree nearly every route has one, and a walk then reads nothing else for that hop.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub(crate) struct Short {
    switches: [u16; 3],
    len: u8,
}

impl Short {
    fn of(spokes: impl ExactSizeIterator<Item = Spoke>) -> Option<Self> {
        let mut short = Self { len: u8::try_from(spokes.len()).ok()?, ..Self::default() };
        for (place, spoke) in spokes.enumerate() {
            let Spoke { departure: None, to: Target::Door(Door { switch, index: 0 }) } = spoke
            else {
                return None;
            };
            *short.switches.get_mut(place)? = switch.0.try_into().ok()?;
        }
        Some(short)
    }

    #[inline]
    pub fn doors(self) -> impl Iterator<Item = Door> {
        self.switches
            .into_iter()
            .take(self.len.into())
            .map(|switch| Door { switch: SwitchId(switch.into()), index: 0 })
    }
}

pub(crate) struct Fans {
    spokes: Spokes,
    ports: Ports,
    /// By action, for the switches that the open step doesn't rewire. Each holds its fan.
    of_route: Vec<FanId>,
    /// Likewise. Empty if the fan isn't known, or isn't short.
    shorts: Vec<Short>,
    /// By switch. Each holds its fan too.
    of_action: Vec<HashMap<ActionKey, FanId>>,
    action_count: usize,
}

/// A switch's wiring, the action and the barred port.
type ActionKey = (u64, Action, Option<Name>);

impl Fans {
    pub fn new() -> Self {
        let (ports, of_route, shorts, of_action, action_count) = Default::default();
        Self { spokes: Spokes::new(), ports, of_route, shorts, of_action, action_count }
    }

    pub fn make_room(&mut self) {
        self.spokes.make_room();
        make_room(&mut self.shorts);
    }

    /// Sorted and distinct.
    #[inline]
    pub fn spokes(&self, fan: FanId) -> impl ExactSizeIterator<Item = Spoke> + Clone + use<'_> {
        self.span(fan).map(|place| self.spoke(place))
    }

    /// The spokes that both fans have, and those that only one has.
    pub fn compare(&self, a: FanId, b: FanId) -> (SmallVec<[Spoke; 8]>, SmallVec<[Spoke; 8]>) {
        let (mut common, mut differing) = (SmallVec::new(), SmallVec::new());
        let mut first = self.spokes(a).peekable();
        for spoke in self.spokes(b) {
            differing.extend(std::iter::from_fn(|| first.next_if(|&other| other < spoke)));
            if first.next_if_eq(&spoke).is_some() { &mut common } else { &mut differing }
                .push(spoke);
        }
        differing.extend(first);
        (common, differing)
    }

    /// The places of a fan's spokes, for a walk that adds fans as it goes.
    #[inline]
    pub fn span(&self, fan: FanId) -> Range<usize> {
        self.spokes.span(fan)
    }

    #[inline(always)]
    pub fn spoke(&self, place: usize) -> Spoke {
        self.spokes.at(place)
    }

    /// Whether it delivers at once, unless an `out` filter denies.
    #[inline]
    pub fn delivers(&self, fan: FanId) -> bool {
        self.spokes.delivers(fan)
    }

    /// Drops what a closed step made invalid, and with it the fans that nothing else leads to.
    pub fn forget(&mut self, closed: &Closed) {
        for action in closed.stale_actions.iter().map(|action| action.index()) {
            if let Some(known) = self.of_route.get_mut(action).filter(|it| **it != FanId::UNKNOWN) {
                self.spokes.release(std::mem::replace(known, FanId::UNKNOWN));
                self.shorts[action] = Short::default();
            }
        }
        closed.switches.iter().for_each(|switch| self.forget_actions_of(switch.index()));
    }

    /// Only switches without U-turns have many of these: one for each route's action and port.
    /// Says whether it dropped them.
    pub fn limit_actions(&mut self, most: usize) -> bool {
        let is_over = self.action_count > most;
        if is_over {
            (0..self.of_action.len()).for_each(|switch| self.forget_actions_of(switch));
        }
        is_over
    }

    fn forget_actions_of(&mut self, switch: usize) {
        let Some(known) = self.of_action.get_mut(switch).filter(|it| !it.is_empty()) else {
            return;
        };
        self.action_count -= known.len();
        std::mem::take(known).into_values().for_each(|fan| self.spokes.release(fan));
    }

    /// The fan of a switch's route, or of its having none, for a packet that may take any port.
    #[inline(always)]
    pub fn of_route(&mut self, view: View, switch: SwitchId, action: Option<ActionId>) -> FanId {
        let Some(action) = action else { return FanId::NO_ROUTE };
        if view.plane.delta.is_rewired(switch) {
            return self.of_action(view, switch, view.plane.actions.get(action), None);
        }
        match self.of_route.get(action.index()) {
            Some(&known) if known != FanId::UNKNOWN => known,
            _ => self.learn_route(view, switch, action),
        }
    }

    /// A route's fan between steps, if it has been worked out.
    pub fn known(&self, action: ActionId) -> Option<FanId> {
        self.of_route.get(action.index()).copied().filter(|&known| known != FanId::UNKNOWN)
    }

    /// The route's fan, if it is known to be short.
    #[inline(always)]
    pub fn short(&self, view: View, switch: SwitchId, action: Option<ActionId>) -> Option<Short> {
        let short = *self.shorts.get(action?.index())?;
        (short.len > 0 && !view.plane.delta.is_rewired(switch)).then_some(short)
    }

    #[cold]
    fn learn_route(&mut self, view: View, switch: SwitchId, action: ActionId) -> FanId {
        let fan = self.resolve(view, switch, view.plane.actions.get(action), None);
        if action.index() >= self.of_route.len() {
            self.of_route.resize(action.index() + 1, FanId::UNKNOWN);
            self.shorts.resize(action.index() + 1, Short::default());
        }
        self.of_route[action.index()] = fan;
        self.shorts[action.index()] = Short::of(self.spokes(fan)).unwrap_or_default();
        fan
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
            return self.resolve(view, switch, action, barred);
        }
        view.plane.budget.charge(2);
        let key = (view.config(switch).wiring, action.clone(), barred.cloned());
        if switch.index() >= self.of_action.len() {
            self.of_action.resize_with(switch.index() + 1, HashMap::default);
        }
        self.of_action[switch.index()].get(&key).copied().unwrap_or_else(|| {
            let fan = self.resolve(view, switch, action, barred);
            self.of_action[switch.index()].insert(key, fan);
            self.action_count += 1;
            fan
        })
    }

    /// The caller holds the fan.
    fn resolve(
        &mut self,
        view: View,
        switch: SwitchId,
        action: &Action,
        barred: Option<&Name>,
    ) -> FanId {
        let named = view.ports_of(switch, action).into_iter().flat_map(PortSet::iter);
        let allowed = named.filter(|&port| barred.is_none_or(|barred| barred != port));
        let mut spokes: SmallVec<[Spoke; 16]> =
            allowed.filter_map(|port| self.ports.spoke(view, switch, port)).collect();
        if spokes.is_empty() {
            return FanId::of(end_of(action));
        }
        spokes.sort_unstable();
        spokes.dedup();
        self.spokes.acquire(&spokes)
    }
}

/// How a packet ends under an action that sends it out of no port.
pub(crate) fn end_of(action: &Action) -> End {
    match action {
        Action::Deliver | Action::Rewrite(_) => End::Delivered,
        Action::Deny => End::Denied,
        Action::Discard => End::Discard,
        Action::Ports(_) | Action::Group(_) => End::NoLivePort,
        Action::Permit => unreachable!("a permit hands the packet on to the routes"),
    }
}
