//! Remembers where the busiest ports lead.
//!
//! Following one port by its name takes half a dozen look-ups at both ends of the link, and most new
//! actions are another choice among the same few switches' ports.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hopcheck_model::{Name, SwitchId};

use super::Spoke;
use crate::store::View;

const SLOTS: usize = 4096;

#[derive(Clone)]
struct Known {
    switch: SwitchId,
    wiring: u64,
    port: Name,
    spoke: Option<Spoke>,
}

/// Each port has one slot that it can be in, and takes it from whichever was there.
#[derive(Default)]
pub(super) struct Ports(Vec<Option<Known>>);

impl Ports {
    /// `None` if the port is down, at either end.
    #[inline]
    pub fn spoke(&mut self, view: View, switch: SwitchId, port: &str) -> Option<Spoke> {
        if self.0.is_empty() {
            self.0 = vec![None; SLOTS.min((view.network.switch_slots() * 32).next_power_of_two())];
        }
        let wiring = view.config(switch).wiring;
        let place = FixedState::default().hash_one((switch, port)) as usize & (self.0.len() - 1);
        match &mut self.0[place] {
            Some(it) if (it.switch, it.wiring) == (switch, wiring) && it.port == port => it.spoke,
            slot => {
                let faces = view.faces_if_live(switch, port);
                let spoke = faces.map(|faces| Spoke::of(view, switch, port, faces));
                slot.insert(Known { switch, wiring, port: port.into(), spoke }).spoke
            }
        }
    }
}
