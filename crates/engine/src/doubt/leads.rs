//! Whether a changed switch may lead some headers to one of a few others.
//!
//! It looks at switches, not states, with the rules of both sides, and denies count for nothing. So it
//! may find a way that no packet has, and never misses one, until a packet is rewritten.

use std::ops::ControlFlow::{self, Continue};

use foldhash::HashSet;
use hopcheck_model::{Stage, SwitchId};
use hopcheck_tables::{
    ActionId, Chain, Cube, Dest, LayerId, PortMask, Probe, Shelf, Side, Tables, User,
};
use smallvec::SmallVec;

/// With fewer classes than this in a cube, each is simply looked at.
const FEWEST_TO_SIFT: usize = 32;

/// Offers `visit` the classes of a cube for which a switch that alters them may be one of the goals, or
/// lead to one. Each is a cube, less its longer prefixes. The goals are sorted, and the step makes no edits.
pub(crate) fn classes_leading_to<B>(
    tables: &Tables,
    cube: &Cube,
    goals: &[SwitchId],
    mut visit: impl FnMut(&Cube) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut look = |cube: &Cube, layer| {
        let class = Headers { tables, probe: (*cube).into(), chain: tables.layers.chain(layer) };
        if class.may_lead_to(goals) { visit(cube) } else { Continue(()) }
    };
    let dest = cube.dest().expect("it has one VRF and one family");
    let (over, most) = (tables.layers.over(dest), FEWEST_TO_SIFT * goals.len());
    if tables.layers.count_inside(dest, over, most) < most
        || goals.iter().any(|&it| tables.switch(it).is_touched)
    {
        return each_class(tables, (cube, over), |_| true, &mut look);
    }
    // The last hop is a neighbour's, and few of its rules lead there.
    let mut seen = HashSet::default();
    for (switch, ports) in goals.iter().flat_map(|&it| links_to(tables, it)) {
        let own = tables.switch(switch);
        let sends =
            |action| Side::BOTH.iter().any(|&it| tables.ports(it, switch, action).meets(&ports));
        let actions = own.actions.iter().map(|it| it.0).filter(|&it| sends(it));
        let edits = tables.delta.routes.iter().filter(|it| it.switch == switch);
        let gone = edits.filter(|it| it.actions.before.is_some_and(sends));
        let users = actions.flat_map(|it| tables.unsorted_users(switch, it));
        for user in users.chain(gone.map(|it| User::Route(it.layer))) {
            let (rule, is_route) = match user {
                User::Route(layer) => (tables.layers[layer].dest.into(), true),
                User::Filter(slot) => (own.filters.cube(slot), false),
            };
            let Some(part) = rule.and(cube) else { continue };
            let is_hidden =
                |id| Side::BOTH.iter().all(|&it| tables.route(it, id, switch).is_some());
            let over = tables.layers.over(part.dest().expect("it is a part of the cube"));
            each_class(
                tables,
                (&part, over),
                |id| !is_route || !is_hidden(id),
                &mut |cube, id| {
                    if seen.insert(*cube) { look(cube, id) } else { Continue(()) }
                },
            )?;
        }
    }
    Continue(())
}

/// Visits the cube's own class, and its part in each layer inside it, but for those in one that doesn't count.
fn each_class<B>(
    tables: &Tables,
    (cube, over): (&Cube, LayerId),
    counts: impl Fn(LayerId) -> bool,
    visit: &mut impl FnMut(&Cube, LayerId) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(cube, over)?;
    let dest: Dest = cube.dest().expect("it has one VRF and one family");
    if dest.is_host() || tables.layers[over].inner == 0 {
        return Continue(());
    }
    let visited = tables.layers.visit_inside(dest, |id| {
        let part = cube.and(&tables.layers[id].dest.into()).filter(|_| counts(id));
        let Some(part) = part else { return Ok(false) };
        visit(&part, id).break_value().map_or(Ok(true), Err)
    });
    visited.map_or_else(ControlFlow::Break, Continue)
}

/// Each neighbour, with its port.
fn links_to(tables: &Tables, switch: SwitchId) -> impl Iterator<Item = (SwitchId, PortMask)> {
    let wiring = tables.switch(switch).wiring(Side::After);
    wiring.links.iter().map(|link| wiring.peer(link)).map(|(peer, far)| (peer, PortMask::only(far)))
}

/// Some headers of one class.
struct Headers<'a> {
    tables: &'a Tables,
    probe: Probe,
    chain: Chain,
}

impl Headers<'_> {
    /// Searches from both ends, since most goals are sent a prefix from nowhere, or else from everywhere.
    fn may_lead_to(&self, goals: &[SwitchId]) -> bool {
        let is_goal = |switch: &SwitchId| goals.binary_search(switch).is_ok();
        let changed = self.tables.delta.switches.iter().copied();
        let mut ahead = SmallVec::<[SwitchId; 8]>::from_iter(changed.filter(|&it| self.alters(it)));
        if ahead.iter().any(is_goal) {
            return true;
        }
        let (roots, mut behind) = (ahead.clone(), Vec::new());
        let (mut reached, mut leading) = (HashSet::default(), HashSet::default());
        let mut goals_left = goals.iter().copied();
        while !ahead.is_empty() {
            let Some(to) = goals_left.next().or_else(|| behind.pop()) else { return false };
            for (peer, port) in links_to(self.tables, to) {
                if !leading.contains(&peer) && self.ports(peer).meets(&port) {
                    if roots.binary_search(&peer).is_ok() || reached.contains(&peer) {
                        return true;
                    }
                    leading.insert(peer);
                    behind.push(peer);
                }
            }
            let Some(from) = ahead.pop().filter(|_| !behind.is_empty() || goals_left.len() > 0)
            else {
                return false;
            };
            let wiring = self.tables.switch(from).wiring(Side::After);
            for (peer, _) in self.ports(from).and(&wiring.links).iter().map(|it| wiring.peer(it)) {
                if is_goal(&peer) || leading.contains(&peer) {
                    return true;
                }
                ahead.extend(reached.insert(peer).then_some(peer));
            }
        }
        false
    }

    /// Whether the step wrote a rule that a changed switch has for the headers, or a port that one names.
    fn alters(&self, id: SwitchId) -> bool {
        let (tables, filters) = (self.tables, &self.tables.switch(id).filters);
        let [before, after] = Side::BOTH.map(|side| tables.longest(side, &self.chain, id));
        let mut edits = tables.delta.filters_of(id).iter();
        let mut is_altered =
            before != after || edits.any(|it| filters.cube(it.slot).overlaps(&self.probe.cube));
        if tables.delta.rewired.contains(&id) || !tables.delta.groups_of(id).is_empty() {
            self.each_action(id, |_, action| {
                let [before, after] = Side::BOTH.map(|side| tables.live_ports(side, id, action));
                is_altered |= before != after;
            });
        }
        is_altered
    }

    fn ports(&self, id: SwitchId) -> PortMask {
        let mut ports = PortMask::NONE;
        self.each_action(id, |side, it| ports = ports.or(&self.tables.live_ports(side, id, it)));
        ports
    }

    /// Those of the switch's route and of its filters that forward.
    fn each_action(&self, id: SwitchId, mut visit: impl FnMut(Side, ActionId)) {
        let switch = self.tables.switch(id);
        for &side in &Side::BOTH[usize::from(!switch.is_touched)..] {
            self.tables.longest(side, &self.chain, id).into_iter().for_each(|it| visit(side, it.1));
            let filters = &switch.filters;
            for shelf in [Shelf::Steer, Shelf::Closed] {
                for list in
                    filters.lists(Stage::In).take_while(|_| filters.count(Stage::In, shelf) > 0)
                {
                    let own = |slot, _: &Cube| visit(side, filters.entry(slot).action);
                    filters.overlapping((list, shelf), &self.probe, own);
                }
            }
        }
    }
}
