//! Which switches have no live link to the rest of the network, and since when.
//!
//! It goes by the ports' states alone, so it waits for no verdict and no audit. The rest of the network is
//! the largest part that live links join, among the switches that cables would.

use std::collections::{BTreeMap, BTreeSet};

use hopcheck_cluster::following::{can_follow, follow};
use hopcheck_ledger::{Base, Error, Ledger};
use hopcheck_model::{Moment, Name, Network, Op, Parts, Port, Position, Prefix, Scope, SwitchId};
use serde::{Deserialize, Serialize};

use super::{NEAR_MS, id_of};
use crate::moments::before;

/// The ports that are down, each with when it went down.
pub struct DownPorts {
    base: Base,
    position: Position,
    down: BTreeMap<(SwitchId, Name), Moment>,
    /// The last edit of the network, which may have added a switch behind ports that were down.
    edited: Moment,
}

/// Switches that were cut off together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutOff {
    pub(super) id: Name,
    pub switches: BTreeSet<Name>,
    pub since: Moment,
    /// Those that took their last links down.
    pub(super) steps: BTreeSet<Position>,
    /// What they delivered then.
    pub subnets: Vec<Prefix>,
    /// Whether those are the subnets of just these switches.
    pub has_subnets: bool,
}

/// It is stored, so that a new leader has the same ids and dates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutOffs {
    pub base: Base,
    pub all: Vec<CutOff>,
}

impl DownPorts {
    /// Brings them up to date, or reads them afresh. Says whether any link may have changed. It blocks on files.
    pub fn of(ledger: &Ledger, old: Option<Self>, now_ms: u64) -> Result<(Self, bool), Error> {
        let (_held, head) = (ledger.hold_present(), ledger.head());
        let (base, position, network) = (head.base, head.position, crate::network_of(ledger)?);
        let Some(mut own) = old.filter(|it| can_follow(ledger, &head, it.base, it.position)) else {
            let edited = before(position, now_ms);
            let mut own = Self { base, position, down: BTreeMap::new(), edited };
            for rules in ledger.tables(&Scope::default(), position)? {
                rules?
                    .for_each(|switch, op| _ = own.apply(switch, op, || before(position, now_ms)));
            }
            return Ok((own, true));
        };
        let mut has_changed = false;
        follow(ledger, (own.position, position), |position, step| {
            let at = Moment { position, unix_ms: now_ms, ..Moment::default() };
            if !step.edits.is_empty() {
                (own.edited, has_changed) = (at.clone(), true);
            }
            for change in &step.changes {
                let moment = || Moment {
                    switch: Some(network.switch_name(change.switch).clone()),
                    seq: Some(change.seq),
                    meta: Moment::meta_of(change.meta.as_ref()),
                    ..at.clone()
                };
                change
                    .ops
                    .iter()
                    .for_each(|op| has_changed |= own.apply(change.switch, op, moment));
            }
        })?;
        own.position = own.position.max(position);
        Ok((own, has_changed))
    }

    pub fn is_behind(&self, base: Base, position: Position) -> bool {
        (self.base, self.position) != (base, position)
    }

    fn apply(&mut self, switch: SwitchId, op: &Op, moment: impl FnOnce() -> Moment) -> bool {
        let Op::SetPort { port, up } = op else { return false };
        let (key, count) = ((switch, port.clone()), self.down.len());
        match up {
            true => _ = self.down.remove(&key),
            false => _ = self.down.entry(key).or_insert_with(moment),
        }
        self.down.len() != count
    }

    /// When a link's first end went down.
    fn since(&self, ends: [(SwitchId, &Name); 2]) -> Option<&Moment> {
        let down = ends.into_iter().filter_map(|(id, port)| self.down.get(&(id, port.clone())));
        down.min_by_key(|it| it.position)
    }

    /// One for each part that live links join, apart from the rest of the network.
    fn parts(&self, network: &Network) -> Vec<CutOff> {
        let (mut live, mut dead) = (Vec::new(), Vec::new());
        for ends in network.links() {
            match self.since(ends) {
                Some(since) => dead.push((ends.map(|it| it.0), since)),
                None => live.push(ends.map(|it| it.0)),
            }
        }
        let indexes = |ends: &[SwitchId; 2]| ends.map(SwitchId::index);
        let parts = Parts::of(network.switch_slots(), live.iter().map(indexes));
        let all_links = live.iter().chain(dead.iter().map(|it| &it.0));
        let cabled = Parts::of(network.switch_slots(), all_links.map(indexes));
        let (mut rests, mut found) = (BTreeMap::new(), BTreeMap::<_, CutOff>::new());
        let mut members = parts.members();
        members.sort_by_key(|it| std::cmp::Reverse(it.len()));
        for all in members {
            if *rests.entry(cabled.part(all[0])).or_insert(all[0]) != all[0] {
                let names = all.iter().map(|&it| network.switch_name(SwitchId(it as u32)).clone());
                found.entry(parts.part(all[0])).or_default().switches.extend(names);
            }
        }
        for (ends, since) in dead {
            let sides = ends.map(|it| parts.part(it.index()));
            for side in sides.iter().filter(|_| sides[0] != sides[1]) {
                let Some(own) = found.get_mut(side) else { continue };
                own.steps.insert(since.position);
                if since.position >= own.since.position {
                    own.since = since.clone();
                }
            }
        }
        found.into_values().collect()
    }
}

impl CutOffs {
    /// Drops the switches that are back, and adds those that are newly cut off.
    pub fn update(&mut self, ports: &DownPorts, network: &Network) {
        if std::mem::replace(&mut self.base, ports.base) != ports.base {
            self.all.clear();
        }
        let mut parts = ports.parts(network);
        let gone = BTreeSet::from_iter(parts.iter().flat_map(|it| it.switches.iter().cloned()));
        for own in &mut self.all {
            let count = own.switches.len();
            own.switches.retain(|it| gone.contains(it));
            own.has_subnets &= own.switches.len() == count;
        }
        let known = BTreeSet::from_iter(self.all.iter().flat_map(|it| &it.switches));
        for part in &mut parts {
            part.switches.retain(|it| !known.contains(it));
            if ports.edited.position > part.since.position {
                part.since = ports.edited.clone();
            }
            let first = part.switches.first().map_or("", Name::as_str);
            part.id = id_of(first, part.since.position);
        }
        parts.sort_by_key(|it| it.since.position);
        self.all.append(&mut parts);
        self.all.retain(|it| !it.switches.is_empty());
        self.merge(network);
    }

    /// Joins those that are cabled to each other or to one switch, and began at about the same time. The
    /// earliest keeps its id.
    fn merge(&mut self, network: &Network) {
        let mut near = BTreeMap::<SwitchId, Vec<usize>>::new();
        for (index, own) in self.all.iter().enumerate() {
            let ids = own.switches.iter().filter_map(|it| network.switch_id(it));
            let around = ids.flat_map(|id| peers(network, id).chain([id]));
            BTreeSet::from_iter(around)
                .into_iter()
                .for_each(|it| near.entry(it).or_default().push(index));
        }
        let is_together = |&[a, b]: &[usize; 2]| {
            let [a, b] = [a, b].map(|it| &self.all[it].since);
            a.unix_ms.abs_diff(b.unix_ms) <= NEAR_MS && (a.position.0 == 0) == (b.position.0 == 0)
        };
        let pairs = near.values().flat_map(|it| it.windows(2)).map(|it| [it[0], it[1]]);
        let members = Parts::of(self.all.len(), pairs.filter(is_together)).members();
        let mut old = std::mem::take(&mut self.all);
        for all in members {
            let mut own = std::mem::take(&mut old[all[0]]);
            for &other in &all[1..] {
                own.switches.append(&mut old[other].switches);
                own.steps.append(&mut old[other].steps);
                own.subnets.append(&mut old[other].subnets);
                own.has_subnets = false;
            }
            self.all.push(own);
        }
    }
}

fn peers(network: &Network, id: SwitchId) -> impl Iterator<Item = SwitchId> {
    network.switch(id).ports.values().filter_map(|it| match it {
        Port::Link { peer, .. } => Some(*peer),
        Port::Edge => None,
    })
}
