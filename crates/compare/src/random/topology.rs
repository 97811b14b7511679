//! Random topologies, their destinations, and edits.

use super::{Destination, Draw};
use hopcheck_model::{Edit, Family, Name, Prefix, SwitchId, VrfId};
use rand::prelude::*;

impl Draw {
    pub(super) fn topology(&mut self) {
        for name in ["default", "blue", "red"].iter().take(self.one_of(&[1, 1, 2, 3])) {
            self.network.add_vrf(name).expect("the names differ");
        }
        match self.below(4) {
            0 => drop(self.pod([2, 4], [1, 3])),
            1 => self.pods(),
            _ => self.mesh(),
        }
    }

    pub(super) fn add_switch(&mut self, transit: bool, edge_ports: usize) -> SwitchId {
        let edit = self.new_switch(transit);
        self.network.apply(&edit).expect("the name is new");
        let id = SwitchId(self.network.switch_slots() as u32 - 1);
        for _ in 0..edge_ports {
            self.network.add_edge_port(id, &self.free_port(id, "h")).expect("the port is free");
        }
        id
    }

    fn new_switch(&mut self, transit: bool) -> Edit {
        let name = Name::from(format!("s{}", self.network.switch_slots()));
        let share = if transit && self.has_few_u_turns { 0.7 } else { 0.02 + self.chaos / 8.0 };
        let u_turns = !self.chance(share);
        Edit::AddSwitch { id: self.network.id_for_switch(&name), name, transit, u_turns }
    }

    fn free_port(&self, switch: SwitchId, stem: &str) -> Name {
        let mut names = (0..).map(|number| Name::from(format!("{stem}{number}")));
        names.find(|name| !self.network.switch(switch).ports.contains_key(name)).expect("endless")
    }

    fn new_link(&self, a: SwitchId, b: SwitchId) -> Edit {
        let far = self.free_port(b, if a == b { "q" } else { "p" });
        Edit::AddLink([(a, self.free_port(a, "p")), (b, far)])
    }

    pub(super) fn link(&mut self, a: SwitchId, b: SwitchId) {
        self.network.apply(&self.new_link(a, b)).expect("the ports are free");
    }

    /// Racks, each linked to every switch above them. Returns the upper ones.
    fn pod(&mut self, racks: [usize; 2], uppers: [usize; 2]) -> Vec<SwitchId> {
        let uppers = self.several(uppers[0], uppers[1], |draw| draw.add_switch(true, 0));
        self.several(racks[0], racks[1], |draw| {
            let edge_ports = 1 + draw.below(2);
            let rack = draw.add_switch(false, edge_ports);
            uppers.iter().for_each(|&upper| draw.link(rack, upper));
        });
        uppers
    }

    fn pods(&mut self) {
        let spines = self.several(1, 2, |draw| draw.add_switch(true, 0));
        let border = self.add_switch(false, 1);
        let pods = self.several(2, 2, |draw| draw.pod([1, 2], [1, 2]));
        for lower in pods.concat().into_iter().chain([border]) {
            spines.iter().for_each(|&spine| self.link(lower, spine));
        }
    }

    /// A long tree with some more links, which may be parallel or from a switch to itself.
    fn mesh(&mut self) {
        let most = self.one_of(&[3, 5, 10]);
        let switches = self.several(2, most, |draw| {
            let (transit, edge_ports) = (draw.chance(0.4), draw.one_of(&[0, 0, 1, 2]));
            draw.add_switch(transit, edge_ports)
        });
        for (index, &switch) in switches.iter().enumerate().skip(1) {
            let earlier = self.one_of(&switches[index.saturating_sub(2)..index]);
            self.link(earlier, switch);
        }
        self.several(0, switches.len(), |draw| {
            let (a, b) = (draw.switch(), draw.switch());
            draw.link(a, b);
        });
    }

    /// Trees of nested prefixes. Most children belong where their parent does.
    pub(super) fn destinations(&mut self) {
        let family = self.one_of(&Family::ALL);
        let owner = self.owner();
        self.destinations.push(Destination { vrf: VrfId(0), prefix: Prefix::all(family), owner });
        let most = self.one_of(&[3, 8, 16, 30]);
        self.several(2, most, |draw| {
            let parent = draw.destination();
            let owner = if draw.chance(0.4) { parent.owner } else { draw.owner() };
            let (vrf, prefix) = match draw.below(12) {
                0 => (draw.vrf(), Prefix::all(draw.one_of(&Family::ALL))),
                1 => (draw.vrf(), parent.prefix),
                _ => (parent.vrf, draw.inside(parent.prefix)),
            };
            if !draw.destinations.iter().any(|it| (it.vrf, it.prefix) == (vrf, prefix)) {
                draw.destinations.push(Destination { vrf, prefix, owner });
            }
        });
    }

    pub(super) fn owner(&mut self) -> SwitchId {
        let sources = self.network.switches().filter(|(_, switch)| !switch.transit);
        let source = sources.map(|(id, _)| id).choose(&mut self.rng);
        source.unwrap_or_else(|| self.switch())
    }

    /// Often one half of the prefix, so that children cover their parent, and often at its very edge.
    pub(super) fn inside(&mut self, prefix: Prefix) -> Prefix {
        let more = self.one_of(&[1, 1, 1, 2, 3, 8, 8, 24, 128]);
        let length = prefix.length().saturating_add(more).min(prefix.family().width());
        let random: u128 = self.rng.random();
        let tail = self.one_of(&[0, u128::MAX, random, random]) & !prefix.mask();
        Prefix::new(prefix.family(), prefix.bits() | tail, length)
    }

    /// A new link, already added.
    pub(super) fn cable(&mut self) -> Option<Edit> {
        let (a, b) = (self.switch(), self.switch());
        Some(self.new_link(a, b)).filter(|edit| self.network.apply(edit).is_ok())
    }

    /// An edit, already applied, or `None` if the one that was drawn doesn't fit.
    pub(super) fn edit(&mut self) -> Option<Edit> {
        let (a, b) = (self.switch(), self.switch());
        let edit = match self.below(10) {
            0 if self.switches().len() > 2 => Edit::RemoveSwitch(a),
            1 => {
                let transit = self.chance(0.5);
                let slots = (0..self.network.switch_slots() as u32).map(SwitchId);
                match slots.into_iter().find(|&id| !self.network.has_switch(id)) {
                    Some(id) => {
                        let name = self.network.switch_name(id).clone();
                        Edit::AddSwitch { id, name, transit, u_turns: true }
                    }
                    None => self.new_switch(transit),
                }
            }
            2 | 3 => {
                let ends = self.network.links().choose(&mut self.rng)?;
                Edit::RemoveLink(ends.map(|(id, port)| (id, port.clone())))
            }
            4 => Edit::AddEdgePort(a, self.free_port(a, "h")),
            5 => {
                let port = self.network.switch(a).edge_ports().choose(&mut self.rng)?;
                Edit::RemoveEdgePort(a, port.clone())
            }
            6 => {
                let name = self.one_of(&["blue", "red"]);
                Edit::AddVrf { id: self.network.id_for_vrf(name), name: name.into() }
            }
            7 => Edit::RemoveVrf(Some(self.vrf()).filter(|&vrf| vrf != VrfId(0))?),
            _ => self.new_link(a, b),
        };
        self.network.apply(&edit).ok().map(|()| edit)
    }
}
