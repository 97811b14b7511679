//! Every switch's interfaces, kept up with a ledger so that agents can ask often for what is new.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopcheck_ledger::{Base, Error, Ledger};
use hopcheck_model::{
    Edit, Interface, InterfacesHeading, Name, Network, Op, Port, Position, Scope,
};
use hopcheck_model::{SwitchId, SwitchInterfaces};

use crate::following::{can_follow, follow};

pub struct InterfaceIndex {
    /// Begins each cursor. Positions are used again after a restore, so no other index's are trusted.
    id: u64,
    base: Base,
    position: Position,
    /// That of the last edit of the topology since the index was read.
    edited: Option<Position>,
    /// Each with the position at which it last changed, or the index was read.
    switches: BTreeMap<SwitchId, (Position, Arc<[Interface]>)>,
    down: DownPorts,
}

#[derive(Default)]
struct DownPorts(BTreeSet<(SwitchId, Name)>);

impl DownPorts {
    fn apply(&mut self, switch: SwitchId, op: &Op) {
        match op {
            Op::SetPort { port, up: true } => _ = self.0.remove(&(switch, port.clone())),
            Op::SetPort { port, up: false } => _ = self.0.insert((switch, port.clone())),
            _ => {}
        }
    }

    /// By switch, the other ends of their links that aren't down too.
    fn far_ends_that_are_up(&self, network: &Network) -> BTreeMap<Name, Vec<Name>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (switch, port) in self.0.iter().filter(|it| network.has_switch(it.0)) {
            if let Some(Port::Link { peer, peer_port }) = network.switch(*switch).ports.get(port)
                && !self.0.contains(&(*peer, peer_port.clone()))
            {
                all.entry(network.switch_name(*peer).clone()).or_default().push(peer_port.clone());
            }
        }
        all
    }
}

impl InterfaceIndex {
    /// Brings an index up to date, or reads one afresh and gives it `id`. It blocks on files.
    pub fn of(ledger: &Ledger, old: Option<Self>, id: u64) -> Result<Self, Error> {
        let head = ledger.head();
        if head.is_loading() {
            return Err(Error::Loading);
        }
        if let Some(old) = old.filter(|it| can_follow(ledger, &head, it.base, it.position)) {
            return old.advanced(ledger, head.position);
        }
        let (position, mut switches) = (head.position, BTreeMap::new());
        let mut down = DownPorts::default();
        for rules in ledger.tables(&Scope::default(), position)? {
            rules?.for_each(|switch, op| {
                down.apply(switch, op);
                if let Op::SetInterfaces(all) = op {
                    switches.insert(switch, (position, all.clone()));
                }
            });
        }
        Ok(Self { id, base: head.base, position, edited: None, switches, down })
    }

    fn advanced(mut self, ledger: &Ledger, through: Position) -> Result<Self, Error> {
        follow(ledger, (self.position, through), |position, step| {
            for edit in &step.edits {
                self.edited = Some(position);
                if let Edit::AddSwitch { id, .. } | Edit::RemoveSwitch(id) = edit {
                    self.switches.entry(*id).or_default().0 = position;
                }
            }
            for (switch, op) in step.ops() {
                self.down.apply(switch, op);
                // Each resync lists them again.
                if let Op::SetInterfaces(all) = op
                    && self.switches.get(&switch).is_none_or(|known| known.1 != *all)
                {
                    self.switches.insert(switch, (position, all.clone()));
                }
            }
        })?;
        self.position = self.position.max(through);
        Ok(self)
    }

    /// What has changed since the answer that gave this cursor.
    pub fn since(
        &self,
        ledger: &Ledger,
        cursor: &str,
    ) -> Result<(InterfacesHeading, Vec<SwitchInterfaces>), Error> {
        let network = ledger.head().setup.ok_or(Error::NoNetwork)?.network;
        let prefix = format!("{:x}.", self.id);
        let after = cursor.strip_prefix(&prefix).and_then(|it| it.parse().ok()).map(Position);
        let changed = self.switches.iter().filter(|(_, (at, _))| Some(*at) > after);
        let switches = changed.map(|(&id, (_, all))| SwitchInterfaces {
            switch: network.switch_name(id).clone(),
            interfaces: if network.has_switch(id) { all.clone() } else { Arc::default() },
        });
        let next = format!("{prefix}{}", self.position);
        let (whole, edited) = (after.is_none(), after.is_some() && self.edited > after);
        let cut_off = self.down.far_ends_that_are_up(&network);
        let heading = InterfacesHeading { next, whole, edited, cut_off, reporting: Vec::new() };
        Ok((heading, switches.collect()))
    }
}
