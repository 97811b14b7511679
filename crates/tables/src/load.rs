//! Takes in the base.
//!
//! Routes come switch by switch and are kept prefix by prefix. Putting each in its place at once would
//! cost a search and a move, so they are only noted, and laid out in address order at the end.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hopcheck_model::{Action, Family, Network, Op, PortSet, Scope, SwitchId, Targets, VrfId};

use crate::{ActionId, Delta, Dest, Label, Layer, Layers, Member, Sided, Tables, User};

const RECENT_ACTIONS: usize = 1 << 12;

pub(crate) struct Loading {
    numbers: HashMap<Dest, u32>,
    /// For each switch, the prefixes that it wrote, in order. A ghost deletes.
    writes: Vec<Vec<(u32, ActionId)>>,
    /// Reading a set of ports name by name is most of the work, and most sets repeat.
    recent: Vec<Option<(SwitchId, PortSet, ActionId)>>,
}

impl Tables {
    pub fn new(network: Arc<Network>, scope: Scope) -> Self {
        let slots = network.switch_slots();
        let recent = vec![None; RECENT_ACTIONS.min(slots.next_power_of_two() * 4)];
        let loading =
            Loading { numbers: HashMap::default(), writes: vec![Vec::new(); slots], recent };
        let mut tables = Self {
            scope,
            mirrored: Targets::default(),
            layers: Layers::default(),
            delta: Delta::default(),
            switches: vec![Default::default(); slots],
            networks: Sided::from_fn(|_| network.clone()),
            route_count: 0,
            filter_count: 0,
            loading: Some(loading),
        };
        for (id, switch) in network.switches() {
            switch.ports.keys().for_each(|name| _ = tables.switches[id.index()].number(name));
        }
        tables.switch_ids().for_each(|id| tables.read_wiring(id));
        tables
    }

    pub fn is_loading(&self) -> bool {
        self.loading.is_some()
    }

    /// Adds to the starting state, in any order of switches.
    pub fn load(&mut self, switch: SwitchId, ops: &[Op]) {
        let mut loading = self.loading.take().expect("the base is loaded before finish_load");
        for op in ops {
            match op {
                Op::SetRoute { vrf, dst, action } => {
                    self.note_route(
                        &mut loading,
                        switch,
                        Dest { vrf: *vrf, prefix: *dst },
                        Some(action),
                    );
                }
                &Op::DeleteRoute { vrf, dst } => {
                    self.note_route(&mut loading, switch, Dest { vrf, prefix: dst }, None);
                }
                Op::Clear => {
                    let writes = loading.writes[switch.index()].drain(..);
                    self.delta.released.extend(writes.map(|(_, action)| (switch, action)));
                    self.write(switch, op);
                }
                _ => self.write(switch, op),
            }
        }
        // `recent` may name any action, so none is released yet.
        for edit in std::mem::take(&mut self.delta.filters) {
            let gone = self.settle_filter(edit);
            self.delta.released.extend(gone.map(|action| (edit.switch, action)));
        }
        self.delta.groups.clear();
        self.loading = Some(loading);
    }

    fn note_route(
        &mut self,
        loading: &mut Loading,
        id: SwitchId,
        dest: Dest,
        action: Option<&Action>,
    ) {
        if !self.holds(dest.into()) {
            return;
        }
        let switch = &mut self.switches[id.index()];
        let action = match action {
            Some(action @ Action::Ports(ports)) => {
                let hash = FixedState::default().hash_one((id, ports)) as usize;
                let place = hash & (loading.recent.len() - 1);
                match &mut loading.recent[place] {
                    Some((own, set, action)) if *own == id && set == ports => {
                        switch.actions.hold(*action);
                        *action
                    }
                    other => other.insert((id, ports.clone(), switch.hold(action))).2,
                }
            }
            Some(action) => switch.hold(action),
            None => {
                switch.actions.hold(ActionId::GHOST);
                ActionId::GHOST
            }
        };
        let next = loading.numbers.len() as u32;
        loading.writes[id.index()].push((*loading.numbers.entry(dest).or_insert(next), action));
    }

    /// Ends loading. Call it once before any step, even if nothing was loaded.
    pub fn finish_load(&mut self) {
        let Some(Loading { mut numbers, writes, .. }) = self.loading.take() else { return };
        for vrf in (0..self.networks.after.vrf_slots() as u32).map(VrfId) {
            for family in Family::ALL {
                let next = numbers.len() as u32;
                numbers.entry(Dest::root(vrf, family)).or_insert(next);
            }
        }
        let mut dests: Vec<(Dest, u32)> = numbers.into_iter().collect();
        dests.sort_unstable();
        let mut sizes = vec![0u32; dests.len()];
        writes.iter().flatten().for_each(|&(number, _)| sizes[number as usize] += 1);
        let mut members: Vec<Vec<Member>> = vec![Vec::new(); dests.len()];
        for &(_, number) in &dests {
            members[number as usize].reserve_exact(sizes[number as usize] as usize);
        }
        for (switch, writes) in self.switch_ids().zip(writes) {
            for (number, action) in writes {
                let members = &mut members[number as usize];
                let replaced = members.pop_if(|last| last.switch() == switch).map(Member::action);
                let is_route = action != ActionId::GHOST;
                members.extend(is_route.then(|| Member::new(switch, action, Label::NONE)));
                let gone = replaced.into_iter().chain((!is_route).then_some(action));
                self.delta.released.extend(gone.map(|action| (switch, action)));
            }
        }
        let slots = self.switches.len();
        let layers = dests.into_iter().map(|(dest, number)| {
            let mut layer = Layer::default();
            (layer.dest, layer.members) = (dest, std::mem::take(&mut members[number as usize]));
            layer.finish_load(slots);
            layer
        });
        let kept = layers.filter(|layer| layer.dest.is_root() || !layer.is_empty());
        self.layers = Layers::from_sorted(kept.collect());
        self.delta.switches = self.switch_ids().collect();
        self.close();
        for switch in &mut self.switches {
            switch.actions.reserve_users();
            switch.filters.shrink_to_fit();
        }
        for (_, id) in self.layers.iter() {
            for member in self.layers[id].members() {
                let actions = &mut self.switches[member.switch().index()].actions;
                actions.list_user(member.action(), User::Route(id));
            }
            self.route_count += self.layers[id].len();
        }
        self.delta = Delta::default();
    }
}
