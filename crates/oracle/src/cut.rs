//! The whole network at one cut.

use crate::table::Table;
use hopcheck_model::{Change, Fields, Intent, Key, Name, Network, Op, Step, SwitchId, VrfId};
use hopcheck_model::{DoubtedExits, Hook, Match, Owners, Port, Prefix, Premises, Unmodelled};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A clone shares each switch's tables until they change.
#[derive(Clone)]
pub(crate) struct Cut {
    pub network: Arc<Network>,
    pub tables: Vec<Arc<Table>>,
    pub intents: Arc<[Intent]>,
    pub owners: Arc<Owners>,
    pub rewrites: Rewrites,
}

/// What the rewrites do that have been installed so far, whether or not they still stand.
#[derive(Clone, Default)]
pub(crate) struct Rewrites {
    pub any: bool,
    /// Whether one does more than put on or take off an outer header.
    pub beyond_tunnels: bool,
    /// The VRFs that packets are moved to.
    pub lookup_vrfs: BTreeSet<VrfId>,
    /// The destinations of outer headers.
    pub tunnel_ends: Arc<BTreeSet<Key>>,
}

impl Rewrites {
    fn note(&mut self, ops: &[Op]) {
        for rewrite in ops.iter().filter_map(Op::rewrite) {
            self.any = true;
            self.beyond_tunnels |= rewrite.set != Fields::default() || rewrite.then.is_some();
            self.lookup_vrfs.extend(rewrite.set.vrf);
            for end in rewrite.encap.iter().map(Key::of) {
                if !self.tunnel_ends.contains(&end) {
                    Arc::make_mut(&mut self.tunnel_ends).insert(end);
                }
            }
        }
    }
}

impl Cut {
    pub fn new(network: Arc<Network>) -> Cut {
        let tables = vec![Arc::default(); network.switch_slots()];
        Cut {
            network,
            tables,
            intents: Arc::default(),
            owners: Arc::default(),
            rewrites: Rewrites::default(),
        }
    }

    pub fn has_intents(&self) -> bool {
        !self.intents.is_empty() || !self.owners.is_empty()
    }

    pub fn exits(&self, switch: SwitchId) -> DoubtedExits {
        let of = |at| (&self.table(at).down, &*self.table(at).premises);
        DoubtedExits::of((&self.network, switch), &self.table(switch).interfaces, of)
    }

    /// Those intents that are only about sources which routers may drop as forged.
    pub fn forged<'a>(&self, intents: &'a [Intent]) -> BTreeSet<&'a Name> {
        let declared = || {
            let switches = self.network.switches();
            switches.map(|(id, it)| (&it.name, &*self.table(id).interfaces))
        };
        let own = intents.iter().filter(|it| it.is_of_forged_sources(&self.network, declared()));
        own.map(|it| &it.id).collect()
    }

    /// The rules that stand for a switch's premises which its ports or filters break, or its routes at these prefixes.
    /// Of edited filters, only those count whose match `matters`.
    pub fn outdated(
        &self,
        switch: SwitchId,
        places: impl IntoIterator<Item = (VrfId, Prefix)>,
        matters: impl Fn(&Match) -> bool,
    ) -> impl Iterator<Item = Unmodelled> {
        let Table { premises, routes, groups, interfaces, .. } = self.table(switch);
        let of = |at| (&self.table(at).down, &*self.table(at).premises);
        let exits = self.exits(switch);
        let mut by_filters = premises.broken_by_filters(self.table(switch).filters(), groups);
        by_filters.extend(exits.taken_by_filters(self.table(switch).filters(), groups));
        let checks_routes = premises.bear_on_routes() || !exits.is_empty();
        let by_routes = places.into_iter().take_while(move |_| checks_routes).flat_map(move |at| {
            let route = routes.longest(at.0, at.1);
            let own = |dst| Some(routes.longest(at.0, dst).filter(|it| it.0 == dst)?.1.clone());
            let taken =
                route.and_then(|(dst, it)| exits.taken_by_route((at.0, dst), it, groups, own));
            let bypassed = exits.bypasses.broken_at(at, route, groups);
            premises.broken_at(at, route, groups).into_iter().chain(taken).chain(bypassed)
        });
        let by_ports = Premises::broken_by_ports((&self.network, switch), interfaces, of);
        let by_edits = premises.broken_by_edits(self.table(switch).filters(), matters);
        let filters = self.table(switch).filters().take_while(|_| !premises.is_empty());
        by_filters.extend(
            filters.flat_map(|it| premises.broken_by_deny(it, interfaces, (&self.network, switch))),
        );
        by_filters.extend(premises.broken_by_exits((&self.network, switch), |(vrf, dst)| {
            let all = self.network.switches().filter(|&(id, it)| {
                let Table { routes, groups, interfaces, .. } = self.table(id);
                routes
                    .longest(vrf, dst)
                    .is_some_and(|own| it.leads_outside(interfaces, own.1, groups))
            });
            all.map(|it| it.0).collect()
        }));
        by_ports.into_iter().chain(by_filters).chain(by_edits).chain(by_routes)
    }

    /// The rules that stand for the routes which came or went with a switch's ports. Only traces meet them.
    pub fn connected_doubts(&self, switch: SwitchId) -> impl Iterator<Item = Unmodelled> {
        let Table { premises, interfaces, down, .. } = self.table(switch);
        self.missing_routes(switch).chain(premises.lost_addresses(&self.network, down, interfaces))
    }

    /// Those of them that came. An audit doesn't allow for these, and says so.
    pub fn missing_routes(&self, switch: SwitchId) -> impl Iterator<Item = Unmodelled> {
        let Table { premises, routes, interfaces, down, .. } = self.table(switch);
        let route = |(vrf, dst)| Some(routes.longest(vrf, dst).filter(|it| it.0 == dst)?.1.clone());
        let opened =
            premises.opened(down).filter_map(|port| interfaces.iter().find(|it| it.name == *port));
        opened.flat_map(move |it| it.missing_routes(&self.network, route))
    }

    /// The rule for a choice of ports that has one whose far end is reported as down, while this end has
    /// yet to say what it makes of that. Only traces meet it.
    pub fn disputed_choice(
        &self,
        switch: SwitchId,
        (vrf, host): (VrfId, Prefix),
    ) -> Option<Unmodelled> {
        let (own, of) =
            (self.table(switch), |at| (&self.table(at).down, &*self.table(at).premises));
        let (dst, action) = own.routes.longest(vrf, host).filter(|_| !own.premises.is_empty())?;
        let exits =
            Vec::from_iter(own.ports_of(action.forwarding()).filter(|it| !own.down.contains(*it)));
        let is_disputed = |port: &&&str| match self.network.switch(switch).ports.get(**port) {
            Some(Port::Link { peer, peer_port }) => {
                Premises::is_disputed((&self.network, *peer), peer_port, of)
            }
            _ => false,
        };
        let port = exits.iter().filter(|_| exits.len() > 1).find(is_disputed)?;
        Some(Unmodelled {
            id: format!("route {dst} by {port}").into(),
            matching: Match::route(vrf, dst),
            hook: Some(Hook::Route { length: dst.length() }),
            why: "the port's far end is down, and it may still take its share; if not, set it down too".into(),
        })
    }

    pub fn table(&self, switch: SwitchId) -> &Table {
        &self.tables[switch.index()]
    }

    pub fn apply_ops(&mut self, switch: SwitchId, ops: &[Op]) {
        Arc::make_mut(&mut self.tables[switch.index()]).apply(ops);
        self.note(switch, ops);
    }

    fn note(&mut self, switch: SwitchId, ops: &[Op]) {
        self.rewrites.note(ops);
        for op in ops {
            if self.owners.is_changed_by(switch, op) {
                Arc::make_mut(&mut self.owners).apply(switch, op);
            }
        }
    }

    /// Applies each switch's changes in their order, and different switches' on all cores.
    pub fn apply_all(&mut self, changes: Vec<Change>) {
        let mut by_switch = vec![Vec::new(); self.tables.len()];
        for change in changes {
            self.note(change.switch, &change.ops);
            by_switch[change.switch.index()].push(change.ops);
        }
        self.tables.par_iter_mut().zip(by_switch).with_max_len(1).for_each(|(table, lines)| {
            lines.into_iter().for_each(|ops| Arc::make_mut(table).apply(&ops));
        });
    }

    /// Panics on an edit that the network refuses, since no such step gets a position.
    pub fn apply(&mut self, step: &Step) {
        for edit in &step.edits {
            Arc::make_mut(&mut self.network).apply(edit).expect("a step's edits are valid");
        }
        self.tables.resize_with(self.network.switch_slots(), Arc::default);
        for change in &step.changes {
            self.apply_ops(change.switch, &change.ops);
        }
        if let Some(intents) = &step.intents {
            self.intents = intents.clone();
        }
    }
}
