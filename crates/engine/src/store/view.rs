//! One side of the open step.

use hopcheck_model::{Action, Name, Network, Port, SwitchId};
use hopcheck_tables::Wiring;
use smallvec::SmallVec;

use super::config::entry_ports;
use super::{Config, Ingress, IngressAcl, Plane, Side};

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub plane: &'a Plane,
    pub side: Side,
    pub network: &'a Network,
}

impl<'a> View<'a> {
    #[inline]
    pub fn config(self, switch: SwitchId) -> &'a Config {
        self.plane.configs.get(self, switch)
    }

    #[inline]
    pub fn wiring(self, switch: SwitchId) -> &'a Wiring {
        self.plane.tables.switch(switch).wiring(self.side)
    }

    /// The switch at the other end of each of its links.
    pub fn far_ends(self, switch: SwitchId) -> impl Iterator<Item = SwitchId> + use<'a> {
        let wiring = self.wiring(switch);
        wiring.links.iter().map(|link| wiring.peer(link).0)
    }

    /// Whether the switch itself has reported the port down.
    pub fn is_down(self, switch: SwitchId, port: &str) -> bool {
        self.plane
            .tables
            .switch(switch)
            .port(port)
            .is_some_and(|it| self.wiring(switch).down.has(it))
    }

    /// The ingress of a state.
    pub fn ingress(self, switch: SwitchId, arrival: Option<&Name>) -> Ingress {
        Ingress { switch, index: self.config(switch).arrivals.index_of(arrival) }
    }

    #[inline]
    pub fn ingress_acl(self, ingress: Ingress) -> &'a IngressAcl {
        &self.config(ingress.switch).arrivals.ways[ingress.index as usize]
    }

    /// The arrival ports of all of a switch's entries.
    pub fn entry_ports(self, switch: SwitchId) -> impl Iterator<Item = Option<&'a Name>> {
        self.network
            .has_switch(switch)
            .then(|| entry_ports(self.network.switch(switch)))
            .into_iter()
            .flatten()
    }

    /// The ports that a forwarding action sends a packet out of, each with what it faces, if
    /// anything. `barred` is the arrival port on a switch without U-turns.
    pub fn live_ports<'s>(
        self,
        switch: SwitchId,
        action: &'s Action,
        barred: Option<&'s Name>,
    ) -> impl Iterator<Item = (&'s str, Option<&'a Port>)>
    where
        'a: 's,
    {
        let (own, dead) = (self.plane.tables.switch(switch), &self.wiring(switch).dead);
        let is_live = move |name| dead.is_empty() || !own.port(name).is_some_and(|it| dead.has(it));
        let names = self.ports_of(switch, action).into_iter();
        names
            .filter(move |&name| barred.is_none_or(|barred| barred != name) && is_live(name))
            .map(move |name| (name, self.network.switch(switch).ports.get(name)))
    }

    /// The ports that an action names, live or not, sorted.
    pub fn ports_of<'s>(self, switch: SwitchId, action: &'s Action) -> SmallVec<[&'s str; 8]>
    where
        'a: 's,
    {
        let (tables, own) = (&self.plane.tables, self.plane.tables.switch(switch));
        match action {
            Action::Ports(ports) => ports.iter().collect(),
            Action::Group(id) => {
                let ports = own.actions.group(id).map(|it| tables.ports(self.side, switch, it));
                let ports = ports.into_iter().flat_map(|ports| ports.iter());
                let mut names = SmallVec::from_iter(ports.map(|it| own.port_name(it).as_str()));
                names.sort_unstable();
                names
            }
            _ => SmallVec::new(),
        }
    }
}
