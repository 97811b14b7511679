//! The losses that an audit doesn't count, except as dead ends.

use crate::bdd::Bdd;
use crate::blocks::in_vrf;
use crate::graph::Graph;
use crate::hop::{Layer, outermost};
use crate::sets::Sets;
use crate::table::Table;
use hopcheck_model::{
    Action, CONTAINER_ID_BEGINS, End, Family, Header, Key, KeyRange, Local, Match, Port, Prefix,
    Stage, SwitchId,
};
use std::collections::BTreeSet;

/// The headers whose loss in this way a local prefix excuses: some switch declares them, and none that
/// doesn't both delivers and claims them.
pub(crate) fn excused(graph: &Graph, sets: &mut Sets, end: End) -> Bdd {
    let switches = (0..graph.cut.tables.len() as u32).map(SwitchId);
    let local = Vec::from_iter(switches.clone().map(|it| excusing(graph, it, end)));
    let declared = switches.map(|it| declared_by(graph, sets, it, &local[it.index()]));
    let declared = Vec::from_iter(declared);
    let mut excused = sets.any(declared.iter().copied());
    if excused == Bdd::FALSE {
        return excused;
    }
    let by_switch = local.iter().map(|own| {
        let here = own.iter().filter(|it| it.vrf == sets.block.range.first.vrf);
        BTreeSet::from_iter(here.map(|it| it.dst))
    });
    let by_switch = Vec::from_iter(by_switch.filter(|it| !it.is_empty()));
    let prefixes = BTreeSet::from_iter(by_switch.iter().flatten().copied());
    let is_a_summary = |route: Prefix| {
        let (family, length) = (route.family(), route.length());
        length <= if family == Family::V4 { 16 } else { 48 }
            && !(0..=length).any(|it| prefixes.contains(&Prefix::new(family, route.bits(), it)))
            && !(add_up_to(&prefixes, route, 8)
                && by_switch.iter().any(|it| add_up_to(it, route, 8)))
    };
    let all = || local.iter().flatten();
    let narrow =
        all().filter(|it| it.dst.length() >= if it.dst.family() == Family::V4 { 24 } else { 64 });
    let narrow = sets.first_match(narrow.map(|it| (it.matching(), true)));
    let confirmed = confirmed_links(graph, sets, &local);
    let started = graph.reached(sets, graph.starts.iter().map(|it| it.node), excused);
    let mut undeclared = graph.ending(sets, |_, end, _| end == End::Delivered);
    for (node, here) in graph.nodes.iter().zip(&mut undeclared) {
        let own = sets.or(declared[node.state.switch.index()], confirmed);
        *here = sets.minus(*here, own);
    }
    let (onward, first) = (graph.leading_to(sets, &undeclared), Layer::first(&sets.block));
    for (id, node) in graph.nodes.iter().enumerate() {
        let moves = node.moves.iter().filter(|it| it.readdresses);
        let readdressed = sets.any(moves.map(|it| it.when));
        let (own, readdressed) = (outermost(&node.state.stack), sets.and(readdressed, onward[id]));
        for (layer, taken) in
            [(&first[0], undeclared[id]), (own, undeclared[id]), (own, readdressed)]
        {
            let taken = sets.and(taken, started[id]);
            if taken == Bdd::FALSE {
                continue;
            }
            let rules = naming(graph.cut.table(node.state.switch), layer, sets.block.range);
            let mut of = |sort: &dyn Fn(Prefix) -> bool| {
                sets.first_match(rules.iter().filter(|it| sort(it.0)).map(|it| (it.1, true)))
            };
            let (specific, summed_up) = (of(&|it| !is_a_summary(it)), of(&|it| it.length() > 0));
            let summed_up = sets.minus(summed_up, narrow);
            let claimed = sets.or(specific, summed_up);
            let anothers = sets.and(taken, claimed);
            excused = sets.minus(excused, anothers);
        }
    }
    excused
}

/// The prefixes of a switch's routes and policy routes, each with the starting headers that it holds and
/// whose packets its rule matches in this layer.
fn naming(table: &Table, layer: &Layer, range: KeyRange) -> Vec<(Prefix, Match)> {
    let header @ Header { vrf, family, .. } = layer.header();
    let seen = match layer.fields.dst {
        Some(_) => KeyRange { first: Key::of(&header), last: Key::of(&header) },
        None => in_vrf(range, vrf),
    };
    let filters = table.filters_for(Stage::In, [seen.first.dst, seen.last.dst]);
    let filters = filters.filter(|it| !matches!(it.action, Action::Permit | Action::Deny));
    let routes = table.routes.overlapping(seen).map(|it| Match::route(vrf, it.0));
    let named = |matching: Match| {
        let dst = matching.dst.unwrap_or(Prefix::all(family).into());
        let prefix = Prefix::new(family, dst.bits, dst.mask.leading_ones() as u8);
        let required = layer.requires(&matching)?;
        Some((prefix, Match { dst: required.dst.or(Some(prefix.into())), ..required }))
    };
    let fits =
        |it: &Match| family == range.first.family && it.family().is_none_or(|it| it == family);
    routes.chain(filters.map(|it| it.matching)).filter(fits).filter_map(named).collect()
}

/// A switch's declarations that excuse this end. If it lists its interfaces, only the subnets of its
/// linked ports and its bridges for containers are links'. If not, a subnet that others declare too is a
/// link's only while a link leads to one of those.
fn excusing(graph: &Graph, switch: SwitchId, end: End) -> Vec<Local> {
    let (table, network) = (graph.cut.table(switch), &graph.cut.network);
    let is_on_a_link = |local: &Local| {
        let all = table.interfaces.iter();
        all.filter(|port| port.addresses.iter().any(|it| it.subnet().overlaps(local.dst)))
            .filter(|port| port.vrf == *network.vrf_name(local.vrf))
            .any(|port| {
                network.switch(switch).ports.get(&port.name).is_some_and(|it| *it != Port::Edge)
            })
    };
    let meets_its_declarers = |local: &Local| {
        let declares = |other: SwitchId| {
            let mut all = graph.cut.table(other).local.values();
            all.any(|it| it.is_link && (it.vrf, it.dst) == (local.vrf, local.dst))
        };
        let mut ports = network.switch(switch).ports.values();
        let mut all = (0..graph.cut.tables.len() as u32).map(SwitchId);
        ports.any(|it| matches!(it, Port::Link { peer, .. } if declares(*peer)))
            || all.all(|it| it == switch || !declares(it))
    };
    let is_a_links = |local: &Local| match table.interfaces.is_empty() {
        _ if local.id.starts_with(CONTAINER_ID_BEGINS) => true,
        true => meets_its_declarers(local),
        false => is_on_a_link(local),
    };
    let counted = table
        .local
        .values()
        .map(|it| Local { is_link: it.is_link && is_a_links(it), ..Local::clone(it) });
    let all = counted.chain(from_other_vrfs(graph, switch));
    all.filter(|it| it.excuses(end) && network.has_switch(switch)).collect()
}

/// The declarations of its links' subnets that their far ends make in other VRFs.
fn from_other_vrfs(graph: &Graph, switch: SwitchId) -> Vec<Local> {
    let (network, mut all) = (&graph.cut.network, Vec::new());
    for own in graph.cut.table(switch).interfaces.iter() {
        let Some(Port::Link { peer, peer_port }) = network.switch(switch).ports.get(&own.name)
        else {
            continue;
        };
        let Table { interfaces, local, .. } = graph.cut.table(*peer);
        for far in interfaces.iter().filter(|it| it.name == *peer_port && it.vrf != own.vrf) {
            let is_on_both =
                |dst| [own, far].iter().all(|it| it.addresses.iter().any(|it| it.subnet() == dst));
            let links = local.values().filter(|it| it.is_link && is_on_both(it.dst));
            all.extend(
                links.filter(|it| *network.vrf_name(it.vrf) == far.vrf).map(|it| Local::clone(it)),
            );
        }
    }
    all
}

/// A link's subnet doesn't count where its switch sends just that subnet out of a live edge port.
fn declared_by(graph: &Graph, sets: &mut Sets, switch: SwitchId, declared: &[Local]) -> Bdd {
    let (table, mut all) = (graph.cut.table(switch), Bdd::FALSE);
    for local in declared {
        let mut own = sets.first_match([(local.matching(), true)]);
        let route = table.routes.longest(local.vrf, local.dst).filter(|it| it.0 == local.dst);
        let ports = route.and_then(|(_, action)| match action.forwarding() {
            Action::Ports(ports) => Some(ports),
            Action::Group(id) => table.groups.get(id),
            _ => None,
        });
        let is_edge = |port: &str| {
            !table.down.contains(port)
                && graph.cut.network.switch(switch).ports.get(port) == Some(&Port::Edge)
        };
        if local.is_link
            && !local.id.starts_with(CONTAINER_ID_BEGINS)
            && own != Bdd::FALSE
            && ports.is_some_and(|it| it.iter().any(is_edge))
        {
            let routes =
                table.routes.overlapping(sets.block.range).map(|it| (it.0, it.0 == local.dst));
            for (headers, _) in
                sets.longest_match(routes).into_iter().filter(|it| it.1 == Some(true))
            {
                own = sets.minus(own, headers);
            }
        }
        all = sets.or(all, own);
    }
    all
}

/// The subnets of two or four addresses that both ends of some link declare as a link's.
fn confirmed_links(graph: &Graph, sets: &mut Sets, local: &[Vec<Local>]) -> Bdd {
    let subnets = |switch: SwitchId| {
        let own = local[switch.index()].iter().filter(|it| it.is_link);
        let small = own.filter(|it| (1..=2).contains(&(it.dst.family().width() - it.dst.length())));
        BTreeSet::from_iter(small.map(|it| it.matching()))
    };
    let links = graph.cut.network.links().filter(|[a, b]| a.0 != b.0);
    let shared = links.flat_map(|[a, b]| &subnets(a.0) & &subnets(b.0));
    sets.first_match(shared.map(|it| (it, true)))
}

/// Whether those of the parts that are at most `bits` longer make the whole.
fn add_up_to(parts: &BTreeSet<Prefix>, whole: Prefix, bits: u8) -> bool {
    let half = |address| Prefix::new(whole.family(), address, whole.length() + 1);
    parts.contains(&whole)
        || bits > 0
            && [whole.last(), whole.bits()].iter().all(|&it| add_up_to(parts, half(it), bits - 1))
}
