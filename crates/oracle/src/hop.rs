//! One hop: what a switch does with a packet, for all headers of a block at once.

use crate::bdd::Bdd;
use crate::blocks::{Block, in_vrf};
use crate::cut::Cut;
use crate::sets::Sets;
use foldhash::HashMap;
use hopcheck_model::{
    Action, End, Family, Fields, Header, Interval, Key, Masked, Match, Name, Port, Prefix, Rewrite,
    Stage, SwitchId,
};
use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::net::IpAddr;
use std::rc::Rc;

/// The limit on nested tunnels for questions about one header, which a cluster's leader answers. A
/// tunnel to N ends that is routed into itself has N^4 stacks.
pub(crate) const MOST_NESTED_MOVES: usize = 20_000;
/// What a state and a move take up, in a diagram's entries.
const STATE_ENTRIES: usize = 24;
const MOVE_ENTRIES: usize = 4;

/// One header of a stack. A field that isn't set is the starting header's. The VRF is always set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Layer {
    pub family: Family,
    pub fields: Fields,
}

/// One is hashed for every move, so its fields are packed first.
impl Hash for Layer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let bits = |address: Option<IpAddr>| address.map_or(0, |it| Family::split(it).1);
        let Fields { vrf, dst, src, proto, sport, dport, dscp } = self.fields;
        let numbers = [proto.map(u16::from), sport, dport, dscp.map(u16::from)];
        let numbers = numbers.iter().fold(0, |all, it| all << 16 | u64::from(it.unwrap_or(0)));
        (bits(dst) ^ bits(src).rotate_left(64), numbers, vrf.map_or(0, |it| it.0)).hash(hasher);
    }
}

impl Layer {
    /// The stack that a block's packets start with.
    pub fn first(block: &Block) -> Stack {
        let Key { vrf, family, .. } = block.range.first;
        [Layer { family, fields: Fields { vrf: Some(vrf), ..Fields::default() } }].into()
    }

    pub fn constant(header: &Header) -> Layer {
        Layer { family: header.family, fields: Fields::of(header) }
    }

    /// The header, with zero in each field that isn't set.
    pub fn header(&self) -> Header {
        self.fields.applied_to(&Header::to(Default::default(), self.family, 0))
    }

    /// What the starting header must match for this layer to meet `matching`, if it can.
    pub fn requires(&self, matching: &Match) -> Option<Match> {
        let address = |set: Option<IpAddr>, wanted: Option<Masked>| match set.zip(wanted) {
            Some((set, wanted)) => wanted.holds(self.family, Family::split(set).1).then_some(None),
            None => Some(wanted),
        };
        let number = |set: Option<u16>, wanted: Interval, any| match set {
            Some(set) => wanted.holds(set).then_some(any),
            None => Some(wanted),
        };
        let Fields { vrf, dst, src, proto, sport, dport, dscp } = self.fields;
        if matching.vrf.is_some_and(|wanted| Some(wanted) != vrf) {
            return None;
        }
        Some(Match {
            vrf: None,
            dst: address(dst, matching.dst)?,
            src: address(src, matching.src)?,
            proto: number(proto.map(u16::from), matching.proto, Interval::ANY_PROTO)?,
            sport: number(sport, matching.sport, Interval::ANY_PORT)?,
            dport: number(dport, matching.dport, Interval::ANY_PORT)?,
            dscp: number(dscp.map(u16::from), matching.dscp, Interval::ANY_DSCP)?,
        })
    }
}

/// The outermost header is last.
pub(crate) type Stack = Rc<[Layer]>;

pub(crate) fn outermost(stack: &[Layer]) -> &Layer {
    stack.last().expect("a packet has a header")
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Arrival {
    None,
    Port(Name),
    /// The switch has just rewritten the packet.
    Inside,
}

impl Arrival {
    pub fn port(&self) -> Option<&Name> {
        if let Arrival::Port(port) = self { Some(port) } else { None }
    }
}

impl From<Option<Name>> for Arrival {
    fn from(port: Option<Name>) -> Arrival {
        port.map_or(Arrival::None, Arrival::Port)
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub switch: SwitchId,
    pub arrival: Arrival,
    pub stack: Stack,
}

/// The headers in `when` take this way out of a state, beside any others that hold them.
pub(crate) struct Move<'a, To> {
    pub when: Bdd,
    pub action: Option<&'a Action>,
    /// Whether the action is that of an `in` filter.
    pub is_a_filters: bool,
    /// Whether its rule does. `action` has only the ports of a rewrite that names some.
    pub readdresses: bool,
    pub out: Option<&'a str>,
    /// The packet's headers as it goes out of that port. A graph keeps them only for deliveries.
    pub leaving: Option<Stack>,
    /// `Err(End::Loop)` is encapsulation without end.
    pub to: Result<To, End>,
}

impl<'a, To> Move<'a, To> {
    fn portless(when: Bdd, action: Option<&'a Action>, to: Result<To, End>) -> Self {
        Move { when, action, is_a_filters: false, readdresses: false, out: None, leaving: None, to }
    }
}

/// Actions, each with the headers that it acts on. The sets are disjoint and hold all headers.
type Choices<'a> = Rc<[(Bdd, Option<&'a Action>)]>;

pub(crate) struct Hops<'a, 's> {
    cut: &'a Cut,
    sets: &'s mut Sets,
    /// The headers whose moves are asked for.
    pub only: Bdd,
    /// After so many more moves in tunnels inside tunnels, a packet in a tunnel takes only one way.
    pub nested_moves_left: usize,
    /// Whether some were left out.
    pub has_omitted: bool,
    /// The switches that a move would have led to, but for their own ends of the links being down.
    pub shut_peers: BTreeSet<SwitchId>,
    filtered: HashMap<(SwitchId, Stage, Option<&'a Name>, Stack), Choices<'a>>,
    routed: HashMap<(SwitchId, Stack), Choices<'a>>,
}

impl<'a, 's> Hops<'a, 's> {
    pub fn new(cut: &'a Cut, sets: &'s mut Sets) -> Self {
        Hops {
            cut,
            sets,
            only: Bdd::TRUE,
            nested_moves_left: usize::MAX,
            has_omitted: false,
            shut_peers: BTreeSet::new(),
            filtered: HashMap::default(),
            routed: HashMap::default(),
        }
    }

    pub fn moves(&mut self, state: &State) -> Vec<Move<'a, State>> {
        let filters = match &state.arrival {
            Arrival::Inside => Rc::from([(Bdd::TRUE, None)]),
            arrival => {
                let port = arrival.port().map(Name::as_str);
                self.filter(state.switch, Stage::In, port, &state.stack)
            }
        };
        let mut moves = Vec::new();
        for &(filtered, action) in filters.iter() {
            if action.is_some() {
                let first = moves.len();
                self.act(state, filtered, action, &mut moves);
                moves[first..].iter_mut().for_each(|it| it.is_a_filters = true);
                continue;
            }
            for &(routed, action) in self.route(state).iter() {
                let when = self.sets.and(filtered, routed);
                self.act(state, when, action, &mut moves);
            }
        }
        moves.retain(|it| !it.when.is_empty());
        self.sets.meter.make(STATE_ENTRIES + moves.len() * MOVE_ENTRIES);
        if self.omits(&state.stack, moves.len()) {
            moves.truncate(1);
        }
        let nested = moves.iter().filter(|it| it.to.as_ref().is_ok_and(|to| to.stack.len() > 2));
        self.nested_moves_left = self.nested_moves_left.saturating_sub(nested.count());
        moves
    }

    /// The action is `None` where a filter permits or none matches.
    fn filter(
        &mut self,
        switch: SwitchId,
        stage: Stage,
        port: Option<&str>,
        stack: &Stack,
    ) -> Choices<'a> {
        let table = self.cut.table(switch);
        let port = port.and_then(|port| table.stand_in(stage, port));
        let key = (switch, stage, port, stack.clone());
        if let Some(known) = self.filtered.get(&key) {
            return known.clone();
        }
        let dsts = match outermost(stack).fields.dst {
            Some(dst) => [Family::split(dst).1; 2],
            None => self.sets.block.dsts(),
        };
        let entries: Vec<(Match, &Action)> = table
            .filters_for(stage, dsts)
            .inspect(|_| self.sets.meter.spend(1))
            .filter_map(|it| Some((outermost(stack).requires(&it.matching)?, it)))
            .filter(|(matching, _)| self.sets.block.may_meet(matching))
            .filter(|(_, it)| {
                it.ports.as_ref().is_none_or(|ports| port.is_some_and(|port| ports.contains(port)))
            })
            .map(|(matching, it)| (matching, &it.action))
            .collect();
        let mut actions: Vec<&Action> = entries.iter().map(|&(_, action)| action).collect();
        actions.sort_unstable();
        actions.dedup();
        let mut choices = Vec::new();
        let mut rest = Bdd::TRUE;
        for action in actions.into_iter().filter(|&action| *action != Action::Permit) {
            if self.sets.meter.has_run_out() {
                break;
            }
            self.sets.meter.spend(entries.len());
            let acts = self.sets.first_match(entries.iter().map(|&(it, own)| (it, own == action)));
            choices.push((self.sets.and(rest, acts), Some(action)));
            rest = self.sets.minus(rest, acts);
        }
        choices.push((rest, None));
        self.filtered.entry(key).or_insert(choices.into()).clone()
    }

    /// The action is `None` where there is no route.
    fn route(&mut self, state: &State) -> Choices<'a> {
        let table = self.cut.table(state.switch);
        let known = self.routed.entry((state.switch, state.stack.clone())).or_insert_with(|| {
            let layer = outermost(&state.stack);
            let Header { vrf, family, dst, .. } = layer.header();
            if !self.cut.network.has_vrf(vrf) {
                return [(Bdd::TRUE, None)].into();
            }
            if layer.fields.dst.is_some() {
                let longest = table.routes.longest(vrf, Prefix::host(family, dst));
                return [(Bdd::TRUE, longest.map(|it| it.1))].into();
            }
            let (mut actions, mut numbers) = (Vec::new(), HashMap::default());
            let routes = table.routes.overlapping(in_vrf(self.sets.block.range, vrf));
            let numbered = routes.map(|(dst, action)| {
                let number = numbers.entry(std::ptr::from_ref(action)).or_insert_with(|| {
                    actions.push(action);
                    actions.len() - 1
                });
                (dst, *number)
            });
            let choices = self.sets.longest_match(numbered).into_iter();
            choices.map(|(when, number)| (when, number.map(|it| actions[it]))).collect()
        });
        known.clone()
    }

    fn act(
        &mut self,
        state: &State,
        when: Bdd,
        action: Option<&'a Action>,
        moves: &mut Vec<Move<'a, State>>,
    ) {
        let when = self.sets.and(when, self.only);
        let end = match action {
            _ if when.is_empty() => return,
            None => End::NoRoute,
            Some(Action::Deliver) => End::Delivered,
            Some(Action::Deny) => End::Denied,
            Some(Action::Discard) => End::Discard,
            Some(Action::Permit) => unreachable!("only filters permit"),
            Some(own @ Action::Rewrite(rewrite)) => {
                let first = moves.len();
                for stack in rewritten(&state.stack, rewrite, self.ends(&state.stack, rewrite)) {
                    let next = stack.map(|stack| State { stack, ..state.clone() });
                    match (next, &rewrite.then) {
                        (Ok(next), Some(then)) => self.forward(&next, when, then, moves),
                        (next, _) => {
                            let to = next.map(|next| State { arrival: Arrival::Inside, ..next });
                            moves.push(Move::portless(when, action, to));
                        }
                    }
                }
                moves[first..].iter_mut().for_each(|it| it.readdresses = own.readdresses());
                return;
            }
            Some(forward) => return self.forward(state, when, forward, moves),
        };
        moves.push(Move::portless(when, action, Err(end)));
    }

    /// Whether the limit is past, and leaves a packet in a tunnel only one of so many ways.
    fn omits(&mut self, stack: &[Layer], ways: usize) -> bool {
        let omits = self.nested_moves_left == 0 && stack.len() > 1 && ways > 1;
        self.has_omitted |= omits;
        omits
    }

    /// Past the limit, only the end that the packet is already bound for, or else the first.
    fn ends(&mut self, stack: &[Layer], rewrite: &'a Rewrite) -> &'a [Header] {
        if !self.omits(stack, rewrite.encap.len()) {
            return &rewrite.encap;
        }
        let again = rewrite.encap.iter().position(|it| Layer::constant(it) == *outermost(stack));
        &rewrite.encap[again.unwrap_or(0)..][..1]
    }

    fn forward(
        &mut self,
        state: &State,
        when: Bdd,
        action: &'a Action,
        moves: &mut Vec<Move<'a, State>>,
    ) {
        let cut = self.cut;
        let (switch, table) = (cut.network.switch(state.switch), cut.table(state.switch));
        let ports = table.ports_of(action);
        let action = Some(action);
        let mut any_live = false;
        for port in ports {
            let u_turn = state.arrival.port().is_some_and(|arrival| arrival == port);
            if table.down.contains(port) || (u_turn && !switch.u_turns) {
                continue;
            }
            let to = match switch.ports.get(port) {
                Some(Port::Link { peer, peer_port }) => {
                    if cut.table(*peer).down.contains(peer_port) {
                        self.shut_peers.insert(*peer);
                        continue;
                    }
                    let arrival = Arrival::Port(peer_port.clone());
                    Ok(State { switch: *peer, arrival, stack: state.stack.clone() })
                }
                Some(Port::Edge) => Err(End::Delivered),
                None => Err(End::UnlinkedPort),
            };
            any_live = true;
            let out = Some(port);
            for &(filtered, deny) in self.filter(state.switch, Stage::Out, out, &state.stack).iter()
            {
                let to = if deny.is_some() { Err(End::Denied) } else { to.clone() };
                moves.push(Move {
                    when: self.sets.and(when, filtered),
                    action,
                    is_a_filters: false,
                    readdresses: false,
                    out,
                    leaving: Some(state.stack.clone()),
                    to,
                });
            }
        }
        if !any_live {
            moves.push(Move::portless(when, action, Err(End::NoLivePort)));
        }
    }
}

/// The stack on each path after a rewrite, or how the path ends instead.
fn rewritten(stack: &[Layer], rewrite: &Rewrite, ends: &[Header]) -> Vec<Result<Stack, End>> {
    let mut stack = stack[..stack.len() - usize::from(rewrite.decap)].to_vec();
    let Some(layer) = stack.last_mut() else { return vec![Err(End::Delivered)] };
    layer.fields = layer.fields.then(&rewrite.set, layer.family);
    if rewrite.encap.is_empty() {
        return vec![Ok(stack.into())];
    }
    if stack.len() > Rewrite::MOST_OUTER_HEADERS {
        return vec![Err(End::Loop)];
    }
    let under = |outer| Ok(stack.iter().copied().chain([Layer::constant(outer)]).collect());
    ends.iter().map(under).collect()
}
