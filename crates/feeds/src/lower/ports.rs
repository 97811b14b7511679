//! Makes a device's ports the network's, or declares the difference unmodelled.

use hopcheck_model::{Hook, Match, Name, Stage, Unmodelled};

use super::{DECAP_LINK, Surroundings};
use crate::cabling;
use crate::device::{Device, Interface, InterfaceKind, TO};

impl Surroundings {
    pub(super) fn has_port(&self, name: &str) -> bool {
        self.network.switch(self.switch).ports.contains_key(name)
    }

    /// A port that the device has lost is down. But a link may have gone on under another name, if
    /// its port has become a member of a bond or bridge, or the device has a port that the network lacks.
    pub(super) fn add_lost_ports(&self, device: &mut Device) {
        let is_new = |(name, it): (&Name, &Interface)| {
            it.kind == InterfaceKind::Port && !it.is_down && !self.has_port(name)
        };
        let has_new_port = device.ports().any(is_new);
        let (mut lost, mut parts) = (Vec::new(), Vec::new());
        for port in
            self.network.switch(self.switch).ports.keys().filter(|it| !DECAP_LINK.contains(it))
        {
            let whole = port.split_once(TO).map_or(&port[..], |it| it.0);
            let may_be_renamed = match device.interfaces.get(whole) {
                Some(it) => !it.is_port() && !it.is_down,
                None => device.lists_interfaces && has_new_port,
            };
            let is_link = self.peers.contains_key(port);
            if is_link && may_be_renamed {
                let why = "the router doesn't route by this name, and may by another; \
                    bring the network up to date with `hopcheck edit`";
                device.doubt_port(port, Stage::In, Match::ANY, format!("port {port}"), why);
                continue;
            }
            if device.lists_interfaces && !device.interfaces.contains_key(whole) {
                lost.push(whole);
            }
            parts.extend(is_link.then_some(port));
        }
        // Filters must know such a port too, since an edge port stays an entry.
        lost.into_iter().for_each(|port| device.interface(port).is_down = true);
        parts.into_iter().for_each(|port| cabling::add_part(device, port));
    }
}

impl Device {
    /// What is on a port is also on those that stand for the neighbours on its segment.
    pub(super) fn with_parts(&self, mut rule: Unmodelled) -> Unmodelled {
        if let Some(Hook::Filter { ports: Some(ports), .. }) = &mut rule.hook {
            let is_inside = |whole: &Name| ports.iter().any(|it| it == whole);
            let parts = self.ports().filter(|it| it.1.part_of.as_ref().is_some_and(is_inside));
            *ports = ports.iter().chain(parts.map(|it| it.0.as_str())).collect();
        }
        rule
    }
}
