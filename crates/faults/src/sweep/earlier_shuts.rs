//! Makes debts of what was behind the edge ports that were shut with an `expect` under an earlier release.
//!
//! Up to 0.8.0 that retired it. So only the history tells of it, or an acceptance while its route stands.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_ledger::{Error, Ledger};
use hopcheck_model::{KeyRange, Match, Name, Network, Op, Port, Position, Scope, SwitchId};

use super::ahead::debts_of;
use super::claims::{Handling, View};
use super::owed::{Demand, Names, Owed, Part};
use super::ranges::{intersection, prefixes, union};
use super::{Debts, Sweep};
use crate::moments::before;

/// By switch.
type Ports = BTreeMap<SwitchId, BTreeSet<Name>>;

impl Debts {
    /// Call it before the acceptances are upgraded, and while the history is held.
    pub(super) fn upgrade_shuts(
        &mut self,
        ledger: &Ledger,
        network: &Network,
        now_ms: u64,
    ) -> Result<(), Error> {
        // No earlier release has swept for a new record, or stored what it is made from.
        if self.has_shuts || self.load.is_none() && self.unread.is_none() {
            return Ok(());
        }
        let at = self.swept.max(ledger.oldest()).min(ledger.head().stored);
        let down = dead_edge_ports(ledger, at)?;
        if down.is_empty() {
            return Ok(());
        }
        // Of two debts for one header, the later counts.
        let mut all = self.behind_accepted_ports(&down, (ledger, at), network)?;
        let shuts = expected_shuts(&down, ledger, at)?;
        if let Some(first) = shuts.values().min() {
            let debts = Debts::starting_at(Position(first.0 - 1));
            let sweep = Sweep::up_to(at, ledger, debts, now_ms)?;
            let owed = debts_of(&shuts.keys().copied().collect(), ledger, &sweep)?.owed;
            all.extend(owed.into_iter().filter(|it| !it.shut.is_empty()));
        }
        self.owed.splice(..0, all);
        Ok(())
    }

    fn behind_accepted_ports(
        &self,
        down: &Ports,
        (ledger, at): (&Ledger, Position),
        network: &Network,
    ) -> Result<Vec<Owed>, Error> {
        let mut accepted = BTreeMap::<_, Vec<&Scope>>::new();
        for it in self.accepted.iter().filter(|it| it.headers.matching == Match::ANY) {
            let switch = it.edge_switch(network).filter(|it| down.contains_key(it));
            switch.inspect(|&id| accepted.entry(id).or_default().push(&it.headers.within));
        }
        let mut all = Vec::new();
        for (id, scopes) in accepted {
            let (tables, scope) = (&ledger.switch_tables(id, at)?, union(scopes));
            let (view, switch) = (View { network, id, tables }, network.switch_name(id));
            for (&(vrf, route), action) in &tables.routes {
                let ports = view.ports(action).into_iter().flat_map(|it| it.iter());
                let ports = ports.filter(|&it| down[&id].contains(it));
                let shut = Vec::from_iter(ports.map(|it| (switch.clone(), it.into())));
                if shut.is_empty() || view.route((vrf, route), action) != Handling::Drops {
                    continue;
                }
                let own = intersection(&scope, &KeyRange::of(vrf, route).into());
                let parts = own.ranges().iter().copied().flat_map(prefixes);
                let parts = parts.map(|(vrf, dst)| Part { vrf, dst, names: Names::only(route) });
                let (since, demand) = (before(at, self.swept_ms), Demand::Delivery(Match::ANY));
                let owed = Owed::new(since, demand, parts.collect());
                all.push(Owed { switch: Some(switch.clone()), shut, ..owed });
            }
        }
        Ok(all)
    }
}

fn dead_edge_ports(ledger: &Ledger, at: Position) -> Result<Ports, Error> {
    let (tables, mut all) = (ledger.tables(&Scope::default(), at)?, Ports::new());
    let network = tables.setup.network.clone();
    for rules in tables {
        rules?.for_each(|switch, op| {
            if let Op::SetPort { port, up: false } = op
                && network.switch(switch).ports.get(port) == Some(&Port::Edge)
            {
                all.entry(switch).or_default().insert(port.clone());
            }
        });
    }
    Ok(all)
}

/// For each switch, the first retained step that shuts one of those ports with an `expect`.
fn expected_shuts(
    down: &Ports,
    ledger: &Ledger,
    at: Position,
) -> Result<BTreeMap<SwitchId, Position>, Error> {
    let (mut all, mut after) = (BTreeMap::new(), ledger.oldest());
    while after < at {
        let sifted;
        (sifted, after) = ledger.sift_steps(after, at, |_, _, _| false)?;
        for placed in sifted.iter().filter(|it| it.step.expectations().next().is_some()) {
            for (switch, op) in placed.step.ops() {
                if let Op::SetPort { port, up: false } = op
                    && down.get(&switch).is_some_and(|it| it.contains(port))
                {
                    all.entry(switch).or_insert(placed.position);
                }
            }
        }
    }
    Ok(all)
}
