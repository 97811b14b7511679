//! Lists the paths of one header.

use crate::Oracle;
use crate::cut::Cut;
use crate::hop::{Arrival, Hops, Layer, MOST_NESTED_MOVES, Move, State, outermost};
use crate::sets::Sets;
use crate::table::Table;
use crate::witness::headers;
use foldhash::{HashMap, HashSet};
use hopcheck_model::{
    Action, End, Filter, Header, Hook, Hop, Key, KeyRange, Name, Path, Port, PortSet, Prefix,
    Scope, Stage, SwitchId, Trace, Unmodelled,
};
use std::collections::BTreeSet;

/// Rewrites can give a packet more headers than any table has rules, so a trace ends after this many
/// moves of a rewritten one.
const MOST_REWRITTEN_MOVES: usize = 500_000;
/// No further path is listed once the others have so many hops in all.
const MOST_HOPS: usize = 250_000;

/// One way out of a state, to the state of that number or to an end.
struct Step {
    hop: Hop,
    to: Result<usize, End>,
}

/// Every state that the header can come to, the nearest first. The start is number 0.
struct States {
    steps: Vec<Vec<Step>>,
    /// The state and step from which each was first come to.
    came_by: Vec<Option<Choice>>,
    looked_up: Vec<Key>,
    unmodelled: BTreeSet<String>,
    /// The switches that it comes to from outside and that may take its source for forged.
    forged_at: BTreeSet<Name>,
    shut_peers: Vec<Name>,
    too_complex: bool,
    /// Whether the farthest states have been given no steps.
    is_cut_off: bool,
}

/// The numbers of a state and of one of its steps.
type Choice = (usize, usize);

impl Oracle {
    /// The header's paths from a state: one for each way and place of ending, and others until
    /// there are `most`. Also the destinations whose routes they depend on.
    pub fn trace(
        &self,
        header: &Header,
        (switch, arrival): (SwitchId, Option<Name>),
        most: usize,
    ) -> (Trace, Scope) {
        let stack = [Layer::constant(header)].into();
        let states =
            States::new(&self.cut, header, State { switch, arrival: arrival.into(), stack });
        // Countless ways may lead to where the states are cut off, and none to an end.
        let (mut ways, are_all) =
            if states.is_cut_off { Default::default() } else { states.first_ways(most) };
        let (too_complex, complete) = (states.too_complex, are_all && !states.too_complex);
        if !complete {
            let mut chosen = states.one_for_each_ending();
            let known: HashSet<Vec<Choice>> = chosen.iter().cloned().collect();
            let mut hops: usize = chosen.iter().map(Vec::len).sum();
            let others = ways.into_iter().filter(|way| !known.contains(way)).take_while(|way| {
                hops += way.len();
                hops <= MOST_HOPS
            });
            chosen.extend(others.take(most.saturating_sub(known.len())));
            ways = chosen;
        }
        let paths = ways.iter().map(|way| states.path(way)).collect();
        let forged = states.forged_at.iter().map(|switch| {
            format!("{switch}: its check of sources (a router may drop a packet from its own address, or one that no host can have)")
        });
        let unmodelled = Vec::from_iter(states.unmodelled.into_iter().chain(forged));
        let header = header.named(self.network());
        let trace = Trace {
            position: None,
            header,
            complete,
            too_complex,
            paths,
            unmodelled,
            blind_spots: Vec::new(),
            shut_peers: states.shut_peers,
        };
        (trace, states.looked_up.iter().map(|&key| KeyRange { first: key, last: key }).collect())
    }

    /// The ports by which a header that starts at a switch leaves it, and the unmodelled rules that
    /// it can come to from there.
    pub fn onward(&self, header: &Header, switch: SwitchId) -> (BTreeSet<Name>, BTreeSet<String>) {
        let (arrival, stack) = (None.into(), [Layer::constant(header)].into());
        let States { steps, unmodelled, .. } =
            States::new(&self.cut, header, State { switch, arrival, stack });
        let leaving = steps[0].iter().filter(|it| it.to != Err(End::Denied));
        (leaving.filter_map(|it| it.hop.out.clone()).collect(), unmodelled)
    }
}

impl States {
    fn new(cut: &Cut, header: &Header, start: State) -> States {
        let mut sets = Sets::of_one(header);
        let mut hops = Hops::new(cut, &mut sets);
        hops.nested_moves_left = MOST_NESTED_MOVES;
        let mut states = States {
            steps: Vec::new(),
            came_by: vec![None],
            looked_up: Vec::new(),
            unmodelled: BTreeSet::new(),
            forged_at: BTreeSet::new(),
            shut_peers: Vec::new(),
            too_complex: false,
            is_cut_off: false,
        };
        // No state from before the first link is the same as one after it.
        let ports = &cut.network.switch(start.switch).ports;
        let arrival = start.arrival.port().and_then(|it| ports.get(it));
        let mut found = vec![(start, matches!(arrival, Some(Port::Link { .. })))];
        let mut numbers: HashMap<(State, bool), usize> =
            [(found[0].clone(), 0)].into_iter().collect();
        let (first, mut rewritten) = (found[0].0.stack.clone(), 0);
        while let Some((state, crossed)) = found.get(states.steps.len()).cloned() {
            if rewritten > MOST_REWRITTEN_MOVES {
                states.is_cut_off = true;
                states.steps.resize_with(found.len(), Vec::new);
                break;
            }
            let outer = state.stack.last().expect("a packet has a header").header();
            states.looked_up.push(Key::of(&outer));
            let hop = Hop {
                switch: cut.network.switch_name(state.switch).clone(),
                arrival: state.arrival.port().cloned(),
                headers: headers(&cut.network, &state, header),
                ..Hop::default()
            };
            let moves = hops.moves(&state);
            rewritten += if state.stack == first { 0 } else { moves.len() };
            let table = cut.table(state.switch);
            if table.premises.bear_on_sources() {
                states.looked_up.push(Key::of(&Header { dst: outer.src, ..outer }));
            }
            let hosts =
                [outer.dst, outer.src].map(|it| (outer.vrf, Prefix::host(outer.family, it)));
            let others = Vec::from_iter(table.premises.keys_for(outer.vrf, hosts[0].1));
            states.looked_up.extend(others.iter().map(|it| Key::first_of(it.0, it.1)));
            // A rule with no hook also meets the packet as a rewrite sends it out.
            let may_act = |matching: &hopcheck_model::Match| {
                let mut leaving = moves.iter().filter_map(|it| it.leaving.as_ref());
                matching.holds(&outer) || leaving.any(|it| matching.holds(&outermost(it).header()))
            };
            let outdated = cut.outdated(state.switch, others.into_iter().chain(hosts), may_act);
            let outdated = outdated.chain(cut.connected_doubts(state.switch));
            let outdated =
                Vec::from_iter(outdated.chain(cut.disputed_choice(state.switch, hosts[0])));
            let rules = table.unmodelled.values().map(|it| &**it).chain(&outdated);
            let met = rules.filter(|rule| comes_to(rule, cut, &state, &moves));
            states
                .unmodelled
                .extend(met.map(|it| format!("{}: {} ({})", hop.switch, it.id, it.why)));
            if state.arrival.port().is_some() && takes_for_forged(cut, state.switch, &outer) {
                states.forged_at.insert(hop.switch.clone());
            }
            let mut steps = Vec::new();
            for way in moves {
                let denying = way.out.filter(|_| way.to == Err(End::Denied));
                let rule = rule(cut, &state, &outer, denying);
                let to = way.to.map(|next| {
                    *numbers.entry((next, crossed || way.out.is_some())).or_insert_with_key(|key| {
                        found.push(key.clone());
                        states.came_by.push(Some((states.steps.len(), steps.len())));
                        found.len() - 1
                    })
                });
                steps.push(Step {
                    hop: Hop { out: way.out.map(Name::new), rule, ..hop.clone() },
                    to,
                });
            }
            states.steps.push(steps);
        }
        states
            .shut_peers
            .extend(hops.shut_peers.iter().map(|&it| cut.network.switch_name(it).clone()));
        States { too_complex: hops.has_omitted || states.is_cut_off, ..states }
    }

    /// Up to `most` paths, depth first, and whether those are all.
    fn first_ways(&self, most: usize) -> (Vec<Vec<Choice>>, bool) {
        let (mut ways, mut hops, mut are_all) = (Vec::new(), 0, true);
        self.search(false, |way, _| {
            hops += way.len();
            are_all = ways.len() < most && hops <= MOST_HOPS;
            ways.extend(are_all.then(|| way.to_vec()));
            are_all
        });
        (ways, are_all)
    }

    /// A shortest path for each switch, port and end, and one that loops if any does. Past
    /// [`MOST_HOPS`], there is one only for each end.
    fn one_for_each_ending(&self) -> Vec<Vec<Choice>> {
        let (mut ways, mut hops) = (Vec::new(), 0);
        let (mut places, mut ends) = (HashSet::default(), HashSet::default());
        for (state, steps) in self.steps.iter().enumerate() {
            for (number, Step { hop, to }) in steps.iter().enumerate().filter(|it| it.1.to.is_err())
            {
                if places.insert((&hop.switch, &hop.out, to))
                    && (ends.insert(to) || hops < MOST_HOPS)
                {
                    let back =
                        std::iter::successors(Some((state, number)), |it| self.came_by[it.0]);
                    let mut way = Vec::from_iter(back);
                    way.reverse();
                    hops += way.len();
                    ways.push(way);
                }
            }
        }
        self.search(true, |way, loops| {
            ways.extend(loops.then(|| way.to_vec()));
            !loops
        });
        ways
    }

    /// Shows `visit` each whole path, and whether it loops, for as long as it returns true.
    fn search(&self, each_state_once: bool, mut visit: impl FnMut(&[Choice], bool) -> bool) {
        let (mut on_way, mut left) = (vec![false; self.steps.len()], vec![false; self.steps.len()]);
        let mut way = vec![(0, 0)];
        while let Some(&(state, number)) = way.last() {
            on_way[state] = true;
            match self.steps[state].get(number).map(|step| step.to) {
                None => {
                    (on_way[state], left[state]) = (false, each_state_once);
                    way.pop();
                }
                Some(Ok(next)) if left[next] => {}
                Some(Ok(next)) if !on_way[next] => {
                    way.push((next, 0));
                    continue;
                }
                Some(to) if !visit(&way, to.is_ok()) => return,
                Some(_) => {}
            }
            way.last_mut().into_iter().for_each(|choice| choice.1 += 1);
        }
    }

    fn path(&self, way: &[Choice]) -> Path {
        let step = |&(state, number): &Choice| &self.steps[state][number];
        let mut hops: Vec<Hop> = way.iter().map(|choice| step(choice).hop.clone()).collect();
        let end = match step(&way[way.len() - 1]).to {
            Ok(again) => {
                hops.push(Hop { out: None, rule: None, ..self.steps[again][0].hop.clone() });
                End::Loop
            }
            Err(end) => end,
        };
        Path { end, hops }
    }
}

fn takes_for_forged(cut: &Cut, switch: SwitchId, header: &Header) -> bool {
    let (vrf, src) = (cut.network.vrf_name(header.vrf), Prefix::host(header.family, header.src));
    cut.table(switch).interfaces.iter().any(|it| it.takes_for_forged(Some(vrf), src))
}

fn is_among(port: Option<&str>, ports: &Option<PortSet>) -> bool {
    ports.as_ref().is_none_or(|all| port.is_some_and(|it| all.contains(it)))
}

fn first_filter<'a>(
    table: &'a Table,
    stage: Stage,
    port: Option<&str>,
    header: &Header,
) -> Option<&'a Filter> {
    table
        .filters()
        .find(|it| it.stage == stage && it.matching.holds(header) && is_among(port, &it.ports))
}

/// Whether the packet in this state, which has these moves, comes to an unmodelled rule.
fn comes_to(rule: &Unmodelled, cut: &Cut, state: &State, moves: &[Move<State>]) -> bool {
    let (table, header) = (cut.table(state.switch), outermost(&state.stack).header());
    let (arrival, is_inside) =
        (state.arrival.port().map(Name::as_str), state.arrival == Arrival::Inside);
    let mut leaving =
        moves.iter().filter_map(|it| Some((it.out?, outermost(it.leaving.as_ref()?).header())));
    match &rule.hook {
        None => rule.matching.holds(&header) || leaving.any(|it| rule.matching.holds(&it.1)),
        Some(Hook::Filter { stage, priority, ports }) => {
            let meets = |port, header: &Header| {
                rule.matching.holds(header)
                    && is_among(port, ports)
                    && first_filter(table, *stage, port, header)
                        .is_none_or(|it| it.priority <= *priority)
            };
            match stage {
                Stage::In => !is_inside && meets(arrival, &header),
                Stage::Out => leaving.any(|(port, header)| meets(Some(port), &header)),
            }
        }
        Some(Hook::Route { length }) => {
            let filter = first_filter(table, Stage::In, arrival, &header).filter(|_| !is_inside);
            let route = table.routes.longest(header.vrf, Prefix::host(header.family, header.dst));
            rule.matching.holds(&header)
                && filter.is_none_or(|it| it.action == Action::Permit)
                && route.is_none_or(|(dst, _)| dst.length() <= *length)
        }
    }
}

/// The rule that acts in a state, or the one that denies the header on its way out of a port.
fn rule(cut: &Cut, state: &State, header: &Header, denying: Option<&str>) -> Option<String> {
    let table = cut.table(state.switch);
    let filter = |stage, port| first_filter(table, stage, port, header);
    if denying.is_some() {
        let named = filter(Stage::Out, denying).filter(|it| it.action == Action::Deny);
        return Some(
            named.map_or("out filter: deny".into(), |it| format!("out filter {}: deny", it.id)),
        );
    }
    let arriving = filter(Stage::In, state.arrival.port().map(Name::as_str));
    let (rule, action) = match arriving.filter(|_| state.arrival != Arrival::Inside) {
        Some(it) if it.action != Action::Permit => (format!("filter {}", it.id), &it.action),
        _ => {
            let (dst, action) =
                table.routes.longest(header.vrf, Prefix::host(header.family, header.dst))?;
            (format!("route {dst}"), action)
        }
    };
    Some(if matches!(action, Action::Ports(_)) { rule } else { format!("{rule}: {action}") })
}
