//! Cuts a failing case down to one from which nothing more can be taken.

use crate::{Case, Way};
use hopcheck_model::{Action, Change, Edit, Op};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Makes the `n`th simplification of one kind. `None` if there are no more than `n`.
type Simplify = fn(&mut Case, usize) -> Option<()>;

const SIMPLIFICATIONS: [Simplify; 15] = [
    |case, n| remove_turns(case, 16 * n, 16),
    |case, n| remove_turns(case, 4 * n, 4),
    |case, n| remove([&mut case.turns], n),
    |case, n| move_first_turn_to_the_base(case).filter(|()| n == 0),
    remove_routes_inside_a_prefix,
    |case, n| remove([&mut case.base], n),
    remove_a_change,
    |case, n| remove(changes(case).map(|change| &mut change.ops), n),
    |case, n| remove(changes(case).map(|change| &mut change.expect), n),
    |case, n| remove(case.turns.iter_mut().map(|turn| &mut turn.step.edits), n),
    |case, n| remove([&mut case.intents], n),
    |case, n| remove([&mut case.cuts], n),
    remove_from_the_network,
    remove_a_next_hop,
    raise_a_threshold,
];

pub fn shrink(mut case: Case, fails: impl Fn(&Case) -> bool) -> Case {
    let mut shrunk = true;
    while std::mem::take(&mut shrunk) {
        for simplify in SIMPLIFICATIONS {
            let mut n = 0;
            loop {
                let mut smaller = case.clone();
                if simplify(&mut smaller, n).is_none() {
                    break;
                }
                if smaller.networks().is_some() && fails(&smaller) {
                    (case, shrunk) = (smaller, true);
                } else {
                    n += 1;
                }
            }
        }
    }
    case
}

fn changes(case: &mut Case) -> impl Iterator<Item = &mut Change> {
    case.base.iter_mut().chain(case.turns.iter_mut().flat_map(|turn| &mut turn.step.changes))
}

/// Removes the `n`th item of the lists laid end to end.
fn remove<'a, T: 'a>(lists: impl IntoIterator<Item = &'a mut Vec<T>>, mut n: usize) -> Option<()> {
    for list in lists {
        if n < list.len() {
            list.remove(n);
            return Some(());
        }
        n -= list.len();
    }
    None
}

/// The last turn stays.
fn remove_turns(case: &mut Case, first: usize, count: usize) -> Option<()> {
    (first + count < case.turns.len()).then(|| drop(case.turns.drain(first..first + count)))
}

fn raise_a_threshold(case: &mut Case, n: usize) -> Option<()> {
    let bit = (0..u64::BITS).filter(|bit| case.low_thresholds >> bit & 1 == 1).nth(n)?;
    case.low_thresholds ^= 1 << bit;
    Some(())
}

fn remove_a_change(case: &mut Case, n: usize) -> Option<()> {
    let turns = case.turns.iter().enumerate();
    let mut all = turns.flat_map(|(turn, it)| (0..it.step.changes.len()).map(move |it| (turn, it)));
    let (turn, place) = all.nth(n)?;
    case.turns[turn].step.changes.remove(place);
    Some(())
}

fn move_first_turn_to_the_base(case: &mut Case) -> Option<()> {
    case.turns.first().filter(|turn| turn.way != Way::DryRun && turn.step.edits.is_empty())?;
    let changes = case.turns.remove(0).step.changes.into_iter();
    case.base
        .extend(changes.map(|change| Change::new(change.switch, Default::default(), change.ops)));
    Some(())
}

/// Shorter prefixes come first, so that a large base loses most of its routes in a few tries.
fn remove_routes_inside_a_prefix(case: &mut Case, n: usize) -> Option<()> {
    let routes = case.base.iter().flat_map(|line| &line.ops).filter_map(Op::route);
    let routes: BTreeSet<_> = routes.map(|(vrf, dst)| (dst.length(), vrf, dst)).collect();
    let (_, vrf, around) = routes.into_iter().nth(n)?;
    let is_inside = |op: &Op| op.route().is_some_and(|it| it.0 == vrf && around.covers(it.1));
    case.base.iter_mut().for_each(|line| line.ops.retain(|op| !is_inside(op)));
    Some(())
}

fn remove_from_the_network(case: &mut Case, n: usize) -> Option<()> {
    let network = &case.network;
    let in_base = |id| case.base.iter().any(|line| line.switch == id);
    let switches = network.switches().filter(|(id, _)| !in_base(*id));
    let switches = switches.map(|(id, _)| Edit::RemoveSwitch(id));
    let links = network.links().map(|ends| Edit::RemoveLink(ends.map(|(id, it)| (id, it.clone()))));
    let edge_ports = network.switches().flat_map(|(id, switch)| {
        switch.edge_ports().map(move |port| Edit::RemoveEdgePort(id, port.clone()))
    });
    let edit = switches.chain(links).chain(edge_ports).nth(n)?;
    Arc::make_mut(&mut case.network).apply(&edit).ok()
}

fn remove_a_next_hop(case: &mut Case, mut n: usize) -> Option<()> {
    for op in changes(case).flat_map(|change| &mut change.ops) {
        if let Op::SetRoute { action: Action::Ports(ports), .. } | Op::SetGroup { ports, .. } = op {
            if n < ports.len() {
                *ports = ports.iter().enumerate().filter(|it| it.0 != n).map(|it| it.1).collect();
                return Some(());
            }
            n -= ports.len();
        }
    }
    None
}
